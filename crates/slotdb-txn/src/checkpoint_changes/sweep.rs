//! Rewrites stored records that no entry changes any more, a bounded number in each checkpoint.
//!
//! A periodic pass over the writer records discards the verdicts of writers that have ended, and the records
//! of retired ones. An erasure pass
//! follows the upgrade from an earlier format, and each drop of a table and each purge; see [`crate::erasure`]. Neither
//! changes what the sequencer decides, so neither is logged, and each record keeps its version.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::block::Record;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{KeyspaceId, Position, WriterId};
use slotdb_format::limits::VERDICT_RETENTION_MS;
use slotdb_format::log::{LogHead, StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_format::writer_day::WriterDay;
use slotdb_lsm::compaction::Change;
use slotdb_lsm::{BaseReader, LoadError, ScanRequest, get_successor, scan_records};

use crate::Catalog;
use crate::erasure::{ERASED_KEYSPACES, FIRST_DROP_KEYSPACE, erase_copies};
use crate::keyspace::{EXPIRIES, WRITERS, decode_stored_value, encode_stored_value, try_decode_stored_value};
use crate::writer_record::WriterRecord;

/// Log time from the end of one pass over the writer records to the start of the next.
const WRITER_PASS_INTERVAL_MS: u64 = VERDICT_RETENTION_MS / 24;
/// What one checkpoint reads of each keyspace. A record counts as its size plus `RECORD_OVERHEAD_BYTES`.
const MAX_STEP_BYTES: usize = 64 << 20;
const RECORD_OVERHEAD_BYTES: usize = 1024;
/// An expiry entry is not decoded, and a checkpoint must pass more of them than it adds.
const EXPIRY_OVERHEAD_BYTES: usize = 128;
const PAGE_RECORDS: usize = 4096;
/// Holds the [`SweepProgress`]. It sorts before every writer id.
const PROGRESS_KEY: StateKey = StateKey { keyspace: WRITERS, key: Bytes::new() };

/// Part of the stored format. A checkpoint of format 1 has none, which means the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SweepProgress {
    writer_pass_due_at: Timestamp,
    /// The last key that each pass has read; empty before the first.
    last_writer_key: Bytes,
    last_erased_key: Bytes,
    erasure: ErasurePass,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum ErasurePass {
    /// Format 2 has a flag here, for a pass over the idempotency records alone.
    #[default]
    Format2Running,
    Format2Finished,
    Running(Coverage, KeyspaceId),
    Finished(Coverage),
}

/// A pass covers the drops and the purges up to these positions. A new `first_writer_day` needs both passes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Coverage {
    drop_position: Position,
    purge_position: Position,
    first_writer_day: WriterDay,
}

pub(crate) struct SweepStep {
    /// The changes of log entries take precedence over them.
    pub changes: Vec<Change>,
    /// A pass needs another step.
    pub is_pending: bool,
    /// Unless a pass is running, the position of the last purge that the passes have covered.
    pub swept_position: Option<Position>,
}

pub(crate) fn validate_sweep_progress(stored: &StoredValue) -> Result<(), DecodeError> {
    try_decode_stored_value::<SweepProgress>(stored).map(drop)
}

/// The next step on `reader`, for the checkpoint that ends at `head` with `catalog`. Without `has_intents`, a periodic
/// pass that changed nothing is not recorded, so it does not make an idle database write tables.
pub(crate) async fn sweep_records(
    reader: &dyn BaseReader,
    head: LogHead,
    catalog: &Catalog,
    has_intents: bool,
) -> Result<SweepStep, LoadError> {
    let stored = reader.get(&PROGRESS_KEY).await?;
    let previous: SweepProgress = stored.map(|record| decode_stored_value(&record.value)).unwrap_or_default();
    let (mut progress, mut changes) = (previous.clone(), Vec::new());
    let required = Coverage {
        drop_position: catalog.get_last_drop_position(),
        purge_position: catalog.get_purge_position(),
        first_writer_day: catalog.get_first_writer_day(),
    };
    progress.start_erasure(required);
    if head.time >= progress.writer_pass_due_at {
        let expire_verdicts = |key: &[u8], _, stored: &StoredValue| {
            let writer_id = WriterId(u128::from_be_bytes(key.try_into().expect("a writer id has 16 bytes")));
            if catalog.is_writer_retired(writer_id) {
                return Some(None);
            }
            let mut record = WriterRecord::decode(stored);
            record.expire_verdicts(head.time);
            record.erase_user_text(catalog);
            Some(record.encode()).filter(|encoded| encoded != stored).map(Some)
        };
        if rewrite_records(reader, WRITERS, &mut progress.last_writer_key, expire_verdicts, &mut changes).await? {
            progress.writer_pass_due_at = Timestamp(head.time.0.saturating_add(WRITER_PASS_INTERVAL_MS));
        }
    }
    while let ErasurePass::Running(coverage, keyspace) = progress.erasure {
        let erase_record =
            |key: &[u8], version, stored: &StoredValue| erase_copies(catalog, (keyspace, key), version, stored);
        if !rewrite_records(reader, keyspace, &mut progress.last_erased_key, erase_record, &mut changes).await? {
            break;
        }
        progress.erasure = match ERASED_KEYSPACES.into_iter().find(|next| *next > keyspace) {
            Some(keyspace) => ErasurePass::Running(coverage, keyspace),
            None => ErasurePass::Finished(coverage),
        };
    }
    let is_pending = !progress.last_writer_key.is_empty() || progress.erasure != ErasurePass::Finished(required);
    let is_due_time_alone =
        progress == SweepProgress { writer_pass_due_at: progress.writer_pass_due_at, ..previous.clone() };
    if progress != previous && (has_intents || !changes.is_empty() || !is_due_time_alone) {
        changes.push((PROGRESS_KEY, Some(Record { version: head.position, value: encode_stored_value(&progress) })));
    }
    let swept_position = match progress.erasure {
        ErasurePass::Finished(covered) if progress.last_writer_key.is_empty() => Some(covered.purge_position),
        _ => None,
    };
    Ok(SweepStep { changes, is_pending, swept_position })
}

impl SweepProgress {
    /// Starts a pass unless the last one has the `required` coverage. No running pass is restarted, or frequent
    /// purges would let none finish.
    fn start_erasure(&mut self, required: Coverage) {
        let lacks_only_drops = |covered| Coverage { drop_position: required.drop_position, ..covered } == required;
        match self.erasure {
            ErasurePass::Finished(covered) if lacks_only_drops(covered) => {
                if covered.drop_position < required.drop_position {
                    self.erasure = ErasurePass::Running(required, FIRST_DROP_KEYSPACE);
                }
            }
            ErasurePass::Finished(_) if !self.last_writer_key.is_empty() => {}
            ErasurePass::Running(..) => {}
            _ => *self = Self { erasure: ErasurePass::Running(required, ERASED_KEYSPACES[0]), ..Self::default() },
        }
    }
}

/// Reads the records after `last_key`, advances it, and adds each result of `rewrite` to `changes`.
/// Returns whether it reached the end of `keyspace`, and then clears `last_key`.
async fn rewrite_records(
    reader: &dyn BaseReader,
    keyspace: KeyspaceId,
    last_key: &mut Bytes,
    rewrite: impl Fn(&[u8], Position, &StoredValue) -> Option<Option<StoredValue>>,
    changes: &mut Vec<Change>,
) -> Result<bool, LoadError> {
    let overhead_bytes = if keyspace == EXPIRIES { EXPIRY_OVERHEAD_BYTES } else { RECORD_OVERHEAD_BYTES };
    // A writer id may start with 0xFF, which is past the end of `KeyRange::all()`.
    let end = Bytes::from_static(&[0xFF; 17]);
    let mut step_bytes = 0;
    while step_bytes < MAX_STEP_BYTES {
        let range = KeyRange { start: get_successor(last_key), end: end.clone() };
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: PAGE_RECORDS };
        let page = scan_records(reader, &request).await?;
        for (key, Record { version, value }) in page.records {
            step_bytes += key.len() + value.get_value_bytes() + overhead_bytes;
            // The key may be a slice of the block that holds the value.
            *last_key = Bytes::copy_from_slice(&key);
            if let Some(value) = rewrite(&key, version, &value) {
                changes
                    .push((StateKey { keyspace, key: last_key.clone() }, value.map(|value| Record { version, value })));
            }
        }
        if page.is_complete {
            last_key.clear();
            return Ok(true);
        }
    }
    Ok(false)
}
