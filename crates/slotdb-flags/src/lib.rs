//! The command-line flags that `slotdb` and `slotdb-sql` share.

mod connection;
mod snapshot;

pub use connection::{ConnectArgs, DEFAULT_PORT};
pub use snapshot::{SnapshotArgs, convert_time};
