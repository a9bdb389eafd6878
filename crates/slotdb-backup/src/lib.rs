//! Operator tasks that work on the bucket alone. Except for a seal and a promotion, they only read their source, which may be live.

mod backup;
mod copy;
mod destination;
mod fallback;
mod fencing;
mod inbox;
mod increment;
mod inventory;
mod legacy_clock;
mod legacy_inserts;
mod log;
mod log_goal;
mod mirror;
mod restore;
mod restore_time;
mod retry;
mod scan;
mod seal;
mod verify;

pub use backup::{back_up_database, check_history_start};
pub use copy::CopySummary;
pub use destination::{
    DATABASE_PATH, PrefixKind, classify_prefix, has_log, is_backup, read_predecessor_id, record_predecessor,
    refuse_lost_id, validate_destination,
};
pub use increment::extend_backup;
pub use legacy_clock::read_legacy_clock;
pub use log::{LogEntry, scan_log};
pub use log_goal::find_log_goal;
pub use mirror::{
    complete_mirror, drain_inbox, list_unfolded_inserts, promote_database, read_mirror_setting, read_primary_url,
    read_promotion, reserve_mirror, seed_mirror, write_primary_url,
};
pub use restore::{cut_over_database, restore_database};
pub use seal::{check_sealable, seal_and_read_catalog, seal_database, validate_seal};
pub use slotdb_format::log::LogPoint;
pub use verify::{VerifyReport, verify_database};
