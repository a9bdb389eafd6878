//! The checkpoints of formats 1 and 2.

use std::sync::Arc;

use serde::Deserialize;
use slotdb_format::codec::{DecodeError, ObjectKind, decode_object};
use slotdb_format::ids::{CheckpointNumber, SlotNumber};
use slotdb_format::log::{Format2Cursor, LogCursor};
use slotdb_format::time::Timestamp;
use slotdb_txn::{Catalog, Format1Catalog, Format2Catalog};

use super::{CheckpointRecord, EngineState};
use crate::retained::{RetainedCheckpoint, RetainedHistory, UnarchivedLog};

pub(super) fn decode_record(version: u16, bytes: &[u8]) -> Result<CheckpointRecord, DecodeError> {
    if version == 1 {
        return Ok(decode_object::<Format2Record<Format1Catalog>>(ObjectKind::Checkpoint, bytes)?.convert());
    }
    let (record, _next_due_at): (Format2Record<Format2Catalog>, Option<Timestamp>) =
        decode_object(ObjectKind::Checkpoint, bytes)?;
    Ok(record.convert())
}

/// A record of format 1 or 2. It retains every checkpoint from `oldest_number` on, and the slots after that one.
#[derive(Deserialize)]
struct Format2Record<StoredCatalog> {
    number: CheckpointNumber,
    cursor: Format2Cursor,
    oldest_number: CheckpointNumber,
    oldest_cursor: Format2Cursor,
    collected_below: SlotNumber,
    catalog: StoredCatalog,
    engine: EngineState,
}

impl<StoredCatalog: Into<Catalog>> Format2Record<StoredCatalog> {
    fn convert(self) -> CheckpointRecord {
        let Self { number, oldest_number, collected_below, catalog, engine, .. } = self;
        let (cursor, start): (LogCursor, LogCursor) = (self.cursor.into(), self.oldest_cursor.into());
        let mut history = RetainedHistory { floor_cursor: start, ..RetainedHistory::default() };
        if start.head.position < cursor.head.position {
            let oldest = RetainedCheckpoint {
                number: oldest_number,
                base_id: None,
                cursor: start,
                log_bytes: 0,
                checksum: None,
            };
            history.checkpoints.push(oldest);
            history.unarchived = Some(UnarchivedLog { start, end: cursor.head.position });
        }
        CheckpointRecord { number, cursor, collected_below, catalog: Arc::new(catalog.into()), engine, history }
    }
}
