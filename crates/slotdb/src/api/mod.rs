//! The public types. Each method builds requests and interprets replies; none holds protocol state.

pub(crate) mod cursor;
mod database;
mod declared_fields;
#[cfg(feature = "embedded")]
mod embedded;
mod index_violations;
mod keyed_run;
mod keys;
mod mirror;
mod polling;
mod read;
mod scan;
mod schema;
mod serializable;
pub(crate) mod subscriptions;
mod transaction;
mod update;
mod verdict;
mod view;
mod watch;
mod watch_snapshot;
mod write;

pub use cursor::CursorPage;
pub use database::Database;
pub use index_violations::{DuplicateGroup, IndexViolations};
pub use keyed_run::KeyedRun;
pub use read::{Conflicts, Lookup};
pub use scan::{Count, Page, Pages, Scan, create_deleted_range, create_key_range};
pub use schema::IndexDefinition;
pub use serializable::ReadWriteTransaction;
use slotdb_format::time::convert_to_ms;
pub use transaction::TransactionBuilder;
pub use update::create_field_updates;
pub use verdict::{KeyVerdict, Verdict};
pub use view::View;
pub use watch::{Watch, WatchItem, WatchOptions};
pub use write::{InsertReceipt, WriteReport};

use crate::{Error, RefusalReason};

/// The error for a read whose result is of another kind than its query.
fn create_mismatch_error() -> Error {
    RefusalReason::Unavailable("the node's response does not match the request".into()).into()
}
