//! Rewrites stored records that no entry changes any more, a bounded number in each checkpoint.
//!
//! A periodic pass over the writer records discards the verdicts of writers that have ended. One
//! pass over the idempotency records removes the rows that format 1 copied into them. Neither
//! changes what the sequencer decides, so neither is logged, and each record keeps its version.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::block::Record;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::limits::VERDICT_RETENTION_MS;
use slotdb_format::log::{LogHead, StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::Change;
use slotdb_lsm::{BaseReader, LoadError, ScanRequest, get_successor, scan_records};

use super::Checkpoint;
use super::keyspace::{IDEMPOTENCY_KEYS, WRITERS, decode_stored_value, encode_stored_value};
use super::sequencer::remove_row_copy;
use super::writer_record::WriterRecord;

/// Log time from the end of one pass over the writer records to the start of the next.
const WRITER_PASS_INTERVAL_MS: u64 = VERDICT_RETENTION_MS / 24;
/// What one checkpoint reads of each keyspace. A record counts as its size plus `RECORD_OVERHEAD_BYTES`.
const MAX_STEP_BYTES: usize = 64 << 20;
const RECORD_OVERHEAD_BYTES: usize = 1024;
const PAGE_RECORDS: usize = 4096;
/// Holds the [`Progress`]. It sorts before every writer id.
const PROGRESS_KEY: StateKey = StateKey { keyspace: WRITERS, key: Bytes::new() };

/// Part of the stored format. A checkpoint of format 1 has none, which means the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    writer_pass_due_at: Timestamp,
    /// The last key that each pass has read; empty before the first.
    last_writer_key: Bytes,
    last_idempotency_key: Bytes,
    are_row_copies_removed: bool,
}

/// The next step's changes to `base`, for the checkpoint that ends at `head`. The changes of log
/// entries take precedence over them. Without `has_intents` a periodic pass that changed nothing is not recorded, so an idle database comes to rest.
pub(super) async fn sweep_records(
    base: &Checkpoint,
    head: LogHead,
    has_intents: bool,
) -> Result<Vec<Change>, LoadError> {
    let reader = &*base.reader;
    let stored = reader.get(&PROGRESS_KEY).await?;
    let previous: Progress = stored.map(|record| decode_stored_value(&record.value)).unwrap_or_default();
    let (mut progress, mut changes) = (previous.clone(), Vec::new());
    if head.time >= progress.writer_pass_due_at {
        let expire_verdicts = |stored: &StoredValue| {
            let mut record = WriterRecord::decode(stored);
            record.expire_verdicts(head.time);
            Some(record.encode()).filter(|encoded| encoded != stored)
        };
        if rewrite_records(reader, WRITERS, &mut progress.last_writer_key, expire_verdicts, &mut changes).await? {
            progress.writer_pass_due_at = Timestamp(head.time.0.saturating_add(WRITER_PASS_INTERVAL_MS));
        }
    }
    if !progress.are_row_copies_removed {
        let last_key = &mut progress.last_idempotency_key;
        progress.are_row_copies_removed =
            rewrite_records(reader, IDEMPOTENCY_KEYS, last_key, remove_row_copy, &mut changes).await?;
    }
    let is_due_time_alone =
        progress == Progress { writer_pass_due_at: progress.writer_pass_due_at, ..previous.clone() };
    if progress != previous && (has_intents || !changes.is_empty() || !is_due_time_alone) {
        changes.push((PROGRESS_KEY, Some(Record { version: head.position, value: encode_stored_value(&progress) })));
    }
    Ok(changes)
}

/// Reads the records after `last_key`, advances it, and adds each result of `rewrite` to `changes`.
/// Returns whether it reached the end of `keyspace`, and then clears `last_key`.
async fn rewrite_records(
    reader: &dyn BaseReader,
    keyspace: KeyspaceId,
    last_key: &mut Bytes,
    rewrite: impl Fn(&StoredValue) -> Option<StoredValue>,
    changes: &mut Vec<Change>,
) -> Result<bool, LoadError> {
    // A writer id may start with 0xFF, which is past the end of `KeyRange::all()`.
    let end = Bytes::from_static(&[0xFF; 17]);
    let mut step_bytes = 0;
    while step_bytes < MAX_STEP_BYTES {
        let range = KeyRange { start: get_successor(last_key), end: end.clone() };
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: PAGE_RECORDS };
        let page = scan_records(reader, &request).await?;
        for (key, Record { version, value }) in page.records {
            step_bytes += value.get_value_bytes() + RECORD_OVERHEAD_BYTES;
            // The key may be a slice of the block that holds the value.
            *last_key = Bytes::copy_from_slice(&key);
            if let Some(value) = rewrite(&value) {
                changes.push((StateKey { keyspace, key: last_key.clone() }, Some(Record { version, value })));
            }
        }
        if page.is_complete {
            last_key.clear();
            return Ok(true);
        }
    }
    Ok(false)
}
