//! Turns a mirror into a primary, with nothing but the mirror's bucket.
//!
//! A promotion raises the witness, ends the log with a claim in mode `Promoting`, and publishes the state at that claim
//! as a checkpoint at a much later position. The old primary may have given the positions in between to other entries.
//! Any number of processes may run it at once, and any of them completes an interrupted one.
use std::ops::RangeInclusive;
use std::sync::Arc;

use slotdb_checkpoint::{
    CheckpointRecord, Engine, Newest, REPLAY_STEP_BYTES, StorageError, publish_record, read_newest,
};
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::{EpochMode, EpochRole, LiveEpoch, LogCursor, LogHead};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::witness::WitnessStatus;

use crate::epoch::{MirrorBucket, MirrorEpoch, TakeoverResult};
use crate::history::{draw_start_position, restart_history};
use crate::source::{BatchQueue, BatchSource};
use crate::witness::raise_witness;

/// A longer tail of the log is read twice.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// Each further attempt means that another process has claimed the log or published a checkpoint.
const MAX_ATTEMPTS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Promotion {
    /// The promoted database has exactly the primary's entries up to this position.
    pub fork_position: Position,
    /// The position at which it has that state.
    pub start_position: Position,
}

/// `record` is a checkpoint of a prefix that has a witness. `None` unless its promotion has finished.
pub fn find_promotion(record: &CheckpointRecord) -> Option<Promotion> {
    let gap =
        record.catalog.get_position_gaps().last().filter(|_| record.cursor.get_role().mode == EpochMode::Async)?;
    Some(Promotion { fork_position: gap.start, start_position: gap.end })
}

/// Promotes the mirror `mirror_id` unless it has been. Also returns its newest checkpoint.
/// `third_bucket` is the prefix that the mirror's witness names. `create_engine` gives an engine on `mirror`, and `draw_integer` a random element of its argument.
pub async fn promote_mirror<B: MirrorBucket>(
    (mirror, third_bucket): (&B, Option<&B>),
    mirror_id: DatabaseId,
    create_engine: impl Fn() -> Result<Engine, StorageError>,
    mut draw_integer: impl FnMut(RangeInclusive<u64>) -> u64,
) -> Result<(Promotion, CheckpointRecord), StorageError> {
    let third_bucket = third_bucket.filter(|_| !is_planted(PlantedBug::PromoteWithoutThirdWitness));
    for bucket in third_bucket.into_iter().chain([mirror]).filter(|_| !is_planted(PlantedBug::PromoteWithoutWitness)) {
        raise_witness(bucket, mirror_id, WitnessStatus::Promoted).await?;
    }
    let mut log_end = None;
    for _ in 0..MAX_ATTEMPTS {
        let Newest { record, floor_condition } = read_newest(mirror).await?;
        if let Some(promotion) = find_promotion(&record) {
            return Ok((promotion, record));
        }
        let Some((fork, queue)) = &log_end else {
            let node_id = NodeId(u128::from(draw_integer(0..=u64::MAX)) << 64 | u128::from(draw_integer(0..=u64::MAX)));
            log_end = end_log(mirror, record.cursor, node_id).await?;
            continue;
        };
        let number = record.number;
        let source = BatchSource::new(mirror.clone(), queue.clone(), record.cursor.head);
        match write_state(record, source, create_engine()?, fork).await {
            Ok(record) => {
                let start_position = draw_start_position(fork.head.position, &mut draw_integer);
                publish_record(mirror, skip_positions(record, fork, start_position), floor_condition).await?;
            }
            // The objects of the parent may have been collected.
            Err(_) if read_newest(mirror).await?.record.number != number => {}
            Err(error) => return Err(error),
        }
    }
    Err(StorageError::Unavailable(format!("other processes have changed the mirror during {MAX_ATTEMPTS} attempts")))
}

/// Returns the cursor just after the promoting claim, which may be another process's, and the last batches before it.
async fn end_log<B: MirrorBucket>(
    mirror: &B,
    cursor: LogCursor,
    node_id: NodeId,
) -> Result<Option<(LogCursor, BatchQueue)>, StorageError> {
    let queue = BatchQueue::new(cursor.head.position, MAX_QUEUED_BYTES);
    let on_batch = |batch| queue.push_batch(batch);
    let end = match MirrorEpoch::take_over(mirror.clone(), cursor, (node_id, EpochMode::Promoting), on_batch).await? {
        TakeoverResult::Active(epoch) => epoch.get_read_cursor(),
        TakeoverResult::Refused(cursor) => cursor,
    };
    Ok((end.get_role().mode == EpochMode::Promoting).then_some((end, queue)))
}

/// The unpublished successor of `parent` that has the state at `fork`.
async fn write_state<B: MirrorBucket>(
    parent: CheckpointRecord,
    mut source: BatchSource<B>,
    mut engine: Engine,
    fork: &LogCursor,
) -> Result<CheckpointRecord, StorageError> {
    let (number, settled_below, mut record) = (parent.number, parent.engine.settled_below, parent);
    while record.cursor.head.position < fork.head.position {
        let (batches, _) = source.read_step(REPLAY_STEP_BYTES).await?;
        if batches.is_empty() {
            let (position, end) = (record.cursor.head.position, fork.head.position);
            return Err(StorageError::Engine(format!(
                "the mirror's log ends at position {position}, before the fork {end}"
            )));
        }
        record = engine.apply_batches(record, batches.iter().map(Into::into).collect()).await?;
        // The tables of every step get the generation of the one checkpoint that is published.
        (record.number, record.engine.settled_below) = (number, settled_below);
    }
    Ok(CheckpointRecord { number: number.next(), ..record })
}

/// The floor passes the resume slot of `fork`, so every process that has read the mirror's log reloads before it
/// judges a later slot.
fn skip_positions(mut record: CheckpointRecord, fork: &LogCursor, start_position: Position) -> CheckpointRecord {
    let head = LogHead { position: start_position, ..fork.head };
    let role = EpochRole { mode: EpochMode::Async, ..fork.get_role() };
    let epoch = fork.epoch.map(|epoch| LiveEpoch { role, resume_head: head, ..epoch });
    record.cursor = LogCursor { head, resume_slot: fork.resume_slot.next(), window: fork.window, epoch };
    let erased_position = record.history.purge.finished_position;
    restart_history(&mut record, erased_position);
    record.history.floor_cursor = record.cursor;
    Arc::make_mut(&mut record.catalog).skip_positions(fork.head.position..start_position);
    record
}
