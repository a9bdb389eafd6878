//! How the operator's tasks read a log that may continue in zonal buckets.

use std::sync::Arc;

use futures::FutureExt;
use slotdb_checkpoint::CheckpointRecord;
use slotdb_format::log::LogHead;
use slotdb_history::UncopiedBatches;

use crate::find_log_goal;
use slotdb_store::{HistoryScanner, ObjectClient};

/// As [`create_strict_scanner`], but the values of a segment that stays missing or damaged become markers.
pub(super) fn create_scanner(
    client: &ObjectClient,
    newest: CheckpointRecord,
    start: LogHead,
    uncopied_batches: UncopiedBatches,
) -> HistoryScanner {
    create_strict_scanner(client, newest, start, uncopied_batches).mark_lost_values()
}

/// Uses `uncopied_batches` unless `client` ignores zonal buckets. The scan of a growing log ends too, after every write
/// that was acknowledged before the call.
pub(super) fn create_strict_scanner(
    client: &ObjectClient,
    newest: CheckpointRecord,
    start: LogHead,
    uncopied_batches: UncopiedBatches,
) -> HistoryScanner {
    let uncopied_batches = if client.is_regional_only { UncopiedBatches::Ignore } else { uncopied_batches };
    let goal = client.spawn_request(find_log_goal(client.clone())).map(Result::ok).boxed();
    HistoryScanner::new(client.clone(), Arc::new(newest), start, uncopied_batches).with_goal(goal)
}
