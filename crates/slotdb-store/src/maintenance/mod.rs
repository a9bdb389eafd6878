//! Operator tasks that work on the bucket alone. They only read their source, which may be live.

mod backup;
mod copy;
mod destination;
mod fallback;
mod inbox;
mod increment;
mod log;
mod restore;
mod retry;
mod scan;
mod time_lags;
mod verify;

pub use backup::{back_up_database, check_history_start};
pub use copy::CopySummary;
pub use destination::{PrefixKind, classify_prefix, has_log, is_backup, validate_destination};
pub(crate) use fallback::find_readable_checkpoint;
pub use increment::extend_backup;
pub use log::{LogEntry, scan_log};
pub use restore::{cut_over_database, restore_database};
pub use slotdb_format::log::LogPoint;
pub use time_lags::read_clock_reading;
pub use verify::{VerifyReport, verify_database};
