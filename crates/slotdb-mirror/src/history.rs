//! How the first checkpoint of a mirror, a promoted mirror or a restore differs from that of its source.
use std::ops::RangeInclusive;

use slotdb_checkpoint::{CheckpointRecord, PurgeProgress, RetainedHistory};
use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{EpochMode, EpochRole, LiveEpoch, LogCursor};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

/// Positions stay below this, so that JavaScript and JSON tools read them exactly.
const POSITION_LIMIT: u64 = 1 << 53;
/// Several times the highest rate of any log, fences included.
const SLOTS_PER_MS: u64 = 16;
/// The name of a reserved inbox object needs a claim slot below 2^48. [`get_first_slot`] reaches this in the year 2248.
const MAX_FIRST_SLOT: u64 = 1 << 47;

/// The number at which the log of a mirror or a restore starts that is created at `time`. It is above every slot of an
/// earlier database in the same prefix, so the writes of that one's paused leaders land below the floor, where no reader
/// looks. If `time` is wrong, the two logs are still far apart unless the earlier one ends just above this slot.
pub fn get_first_slot(time: Timestamp) -> SlotNumber {
    let time_ms = if is_planted(PlantedBug::ReuseSlotNumbersOfPrefix) { 0 } else { time.0 };
    SlotNumber(time_ms.saturating_mul(SLOTS_PER_MS).min(MAX_FIRST_SLOT))
}

/// The gap is random, so that two restores of one source do not share positions either. It is 2^40 to 2^44 after a small
/// `source_position`, and shrinks with the remaining positions, so that no chain of restores exhausts them.
pub fn draw_start_position(source_position: Position, draw_gap: impl FnOnce(RangeInclusive<u64>) -> u64) -> Position {
    let max_gap = POSITION_LIMIT.saturating_sub(source_position.0) / 512;
    source_position + draw_gap(max_gap / 16..=max_gap)
}

/// Makes `record` retain nothing before itself. No object of its prefix may have a value that a purge up to
/// `erased_position` has erased. A later purge of its catalog starts again.
pub fn restart_history(record: &mut CheckpointRecord, erased_position: Position) {
    let position = erased_position.min(record.catalog.get_purge_position());
    let purge = PurgeProgress { position, finished_position: position, ..PurgeProgress::default() };
    record.history = RetainedHistory { purge, ..RetainedHistory::default() };
    record.engine.last_marker_time = Timestamp(0);
    // The erasure must continue even if the database gets no write.
    record.engine.next_due_at = Some(record.cursor.head.time);
}

/// The start of the log of a mirror whose first checkpoint is that of the primary at `source`. Its epoch has no slot.
/// It gives the log its mode, and the first claim a predecessor. `first_slot` is from [`get_first_slot`].
pub fn create_seed_cursor(source: &LogCursor, first_slot: SlotNumber) -> LogCursor {
    let epoch = LiveEpoch {
        id: EpochId { claim_slot: first_slot, node_id: NodeId(0) },
        format_version: MAX_FORMAT_VERSION,
        zonal: None,
        role: EpochRole { mode: EpochMode::Copy, ..source.get_role() },
        resume_head: source.head,
        resume_zonal_slot: None,
    };
    LogCursor { head: source.head, resume_slot: first_slot.next(), window: 1, epoch: Some(epoch) }
}
