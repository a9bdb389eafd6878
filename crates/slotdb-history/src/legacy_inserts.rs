//! Refuses a time at which an acknowledged insert of release 0.3.0 or earlier may have been missing from the log.
//!
//! Such an insert has the time of its fold. A running leader folds it within [`FOLD_MS`], and otherwise the next one
//! does within that time of its first batch. The log shows neither the release nor whether an entry is a fold, so every
//! write of a direct table at that point counts, until the database has cluster version 5.

use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointRecord, StorageError};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{EpochId, Position};
use slotdb_format::log::{LogHead, LogPoint};
use slotdb_format::store::INBOX_DIRECTORY;
use slotdb_format::time::{MAX_CLOCK_SKEW_MS, Timestamp};
use slotdb_txn::Catalog;

use crate::ports::HistoryBucket;
use crate::replays::apply_catalog_effects;
use crate::scanner::HistoryScanner;

/// The bound that those releases state.
const FOLD_MS: i64 = 1000;

/// Follows the epochs of a log.
struct FoldTracker {
    /// The first batch of a scan counts as a takeover.
    epoch_id: Option<EpochId>,
    epoch_started_at: Timestamp,
    last_time: Timestamp,
    /// Set during a takeover and its first fold.
    unfolded_since: Option<Timestamp>,
}

impl FoldTracker {
    /// The earliest time at which an insert of the next batch, of `epoch_id` and `time`, may have been acknowledged.
    fn record_batch(&mut self, epoch_id: EpochId, time: Timestamp) -> Timestamp {
        if self.epoch_id.replace(epoch_id) != Some(epoch_id) {
            // Nothing precedes the first batch of a log.
            let previous_time = if self.last_time == Timestamp(0) { time } else { self.last_time };
            self.unfolded_since.get_or_insert(previous_time.add_offset_ms(-FOLD_MS));
            self.epoch_started_at = time;
        }
        self.unfolded_since.take_if(|_| time.get_offset_ms(self.epoch_started_at) > FOLD_MS);
        self.last_time = time;
        self.unfolded_since.unwrap_or(time.add_offset_ms(-FOLD_MS))
    }
}

/// Whether the log shows that a time omits no insert.
#[derive(PartialEq, Eq)]
enum FoldStatus {
    Finished,
    /// The log ends during a takeover's first fold.
    Running,
}

/// Fails if the state at `time` could omit such an insert. `base` is a position at or before `time` with its catalog, and
/// `create_scanner` reads the log of `newest` after its argument. Damage outside the selected entries causes no refusal.
pub async fn check_legacy_inserts<B: HistoryBucket>(
    client: &B,
    newest: &CheckpointRecord,
    base: (Position, &Arc<Catalog>),
    time: Timestamp,
    create_scanner: impl Fn(LogHead) -> HistoryScanner<B>,
) -> Result<(), StorageError> {
    // The scan begins with the last entry of a checkpoint, which shows the epoch before `time`.
    let (earlier, oldest) = (LogPoint::Time(time.add_offset_ms(-FOLD_MS)), newest.get_oldest_head());
    let mut start = newest.find_checkpoint(earlier).map_or(oldest, |checkpoint| checkpoint.cursor.head);
    start.position.0 -= u64::from(start.position > oldest.position);
    if scan_folds(create_scanner(start), base, time).await? == FoldStatus::Finished {
        return Ok(());
    }
    if let Some(object) = pin!(client.list_objects(INBOX_DIRECTORY, None)).try_next().await? {
        return Err(StorageError::Unavailable(format!(
            "time {} could omit an earlier write: no leader ran then, and the next one has not logged object {} yet",
            time.0, object.path
        )));
    }
    // An inbox object is deleted only after its fold, which may have followed the first scan.
    scan_folds(create_scanner(start), base, time).await.map(drop)
}

async fn scan_folds<B: HistoryBucket>(
    scanner: HistoryScanner<B>,
    (base_position, catalog): (Position, &Arc<Catalog>),
    time: Timestamp,
) -> Result<FoldStatus, StorageError> {
    let (start_time, mut scanner) = (scanner.get_head().time, scanner.keep_references());
    let mut tracker =
        FoldTracker { epoch_id: None, epoch_started_at: start_time, last_time: start_time, unfolded_since: None };
    let (mut catalog, mut selected) = (catalog.clone(), base_position);
    while catalog.get_cluster_version() < ClusterVersion::V5 {
        let committed = match scanner.read_batch().await {
            Ok(Some(committed)) => committed,
            Ok(None) if tracker.last_time > time && catalog.has_direct_table() => return Ok(FoldStatus::Running),
            Err(error @ StorageError::Unavailable(_)) => return Err(error),
            Ok(None) | Err(_) => break,
        };
        let LogHead { position, time: batch_time, .. } = committed.get_head();
        let acknowledged_from = tracker.record_batch(committed.header.epoch_id, batch_time);
        let mut effects = committed.batch.entries.get_effect_locations().iter();
        if batch_time <= time {
            selected = selected.max(position);
        } else if time.get_offset_ms(acknowledged_from) <= MAX_CLOCK_SKEW_MS {
            break;
        } else if effects.any(|effect| catalog.iter_direct_keyspaces().any(|keyspace| keyspace == effect.keyspace)) {
            return Err(StorageError::InvalidArgument(format!(
                "time {} could omit an earlier write: no leader ran then, and the next one wrote a direct table at \
                 position {position}, which may be an insert that release 0.3.0 or earlier had acknowledged; that \
                 time selects position {selected}, so use that position or a later one",
                time.0
            )));
        }
        if position > base_position {
            apply_catalog_effects(&mut catalog, &committed.batch);
        }
    }
    Ok(FoldStatus::Finished)
}
