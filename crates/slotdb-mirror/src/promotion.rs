//! Turns a mirror into a primary, with nothing but the mirror's bucket.
//!
//! A promotion raises the witnesses, and ends the log with a claim in mode `Promoting`. If the log then says that the mirror
//! is synchronous, no client has seen a later position, and another claim continues the log as a primary's. Otherwise the
//! old primary may have given the next positions to other entries, so the state at the fork is published as a checkpoint at
//! a much later position, once the old primary can acknowledge nothing more. Any number of processes may run it at once, and any of them completes an interrupted one.
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::{
    CheckpointRecord, Engine, Newest, REPLAY_STEP_BYTES, StorageError, ValueLoss, publish_record, read_newest,
};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::{EpochMode, EpochRole, LiveEpoch, LogCursor, LogHead, SealedBatch};
use slotdb_format::model::MirrorMode;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::witness::{Witness, WitnessStatus};
use slotdb_format::time::Timestamp;
use slotdb_history::{LogScanner, UncopiedBatches, apply_catalog_effects};
use slotdb_log::SlotPolicy;
use slotdb_txn::Catalog;

use crate::epoch::{MirrorBucket, MirrorEpoch, TakeoverResult, continue_scan, read_log, wait_for_later_slot};
use crate::fence::{OldPrimary, fence_primary, has_witness_lease};
use crate::history::{draw_start_position, restart_history};
use crate::identity::read_mirror_checkpoint;
use crate::source::{BatchQueue, BatchSource};
use crate::witness::{raise_status, read_witness, read_witness_with_fork, record_lossless_fork, update_witness};

/// A longer tail of the log is read twice.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// Each further attempt means that another process has claimed the log or published a checkpoint.
const MAX_ATTEMPTS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Promotion {
    /// The promoted database has exactly the primary's entries up to this position.
    pub fork_position: Position,
    /// The position at which it has that state. It is `fork_position` if and only if nothing is lost.
    pub start_position: Position,
    /// The log time of the fork, unless an earlier promoter has finished.
    pub fork_time: Option<Timestamp>,
}

/// The end of a mirror's log.
struct Fork {
    /// Just after the promoting claim.
    cursor: LogCursor,
    is_lossless: bool,
    catalog: Arc<Catalog>,
    /// The last batches before it.
    queue: BatchQueue,
    /// The end of the last of those that refers to a segment.
    last_reference_position: Position,
}

pub struct Promoter<'a, B, E, R> {
    pub mirror: &'a B,
    /// The prefix that the mirror's witness names.
    pub third_bucket: Option<&'a B>,
    pub mirror_id: DatabaseId,
    /// Without it, a promotion that could lose a write fails, if possible before it has changed anything.
    pub old_primary: Option<&'a dyn OldPrimary>,
    /// Gives an engine on `mirror`.
    pub create_engine: E,
    /// Gives a random element of its argument.
    pub draw_integer: R,
}

impl Promotion {
    pub fn is_lossless(&self) -> bool {
        self.start_position == self.fork_position
    }

    fn new_lossless(fork_position: Position, fork_time: Option<Timestamp>) -> Self {
        Self { fork_position, start_position: fork_position, fork_time }
    }
}

/// `record` is a checkpoint of a mirror, and `witness` was read after it. `None` until the fork and the start are final.
pub fn find_promotion(record: &CheckpointRecord, witness: &Witness) -> Option<Promotion> {
    if let Some(fork_position) = witness.lossless_fork {
        return Some(Promotion::new_lossless(fork_position, None));
    }
    let gap =
        record.catalog.get_position_gaps().last().filter(|_| record.cursor.get_role().mode == EpochMode::Async)?;
    let fork_time = Some(record.get_oldest_head()).filter(|head| head.position == gap.end).map(|head| head.time);
    Some(Promotion { fork_position: gap.start, start_position: gap.end, fork_time })
}

impl<'a, B, E, R> Promoter<'a, B, E, R>
where
    B: MirrorBucket,
    E: Fn() -> Result<Engine, StorageError>,
    R: FnMut(RangeInclusive<u64>) -> u64,
{
    /// Promotes the mirror unless it has been.
    pub async fn promote_mirror(mut self) -> Result<Promotion, StorageError> {
        let (mirror, mut lossy_fork, mut is_fenced) = (self.mirror, None, false);
        for _ in 0..MAX_ATTEMPTS {
            let Newest { record, floor_condition } = read_mirror_checkpoint(mirror, self.mirror_id).await?;
            if record.cursor.get_role().mode == EpochMode::Async {
                return self.read_promotion(&record).await;
            }
            self.require_intact_values(&record).await?;
            let Some(Fork { cursor: fork, queue, last_reference_position, catalog, .. }) = &lossy_fork else {
                match self.end_log(&record).await? {
                    Some(fork) if fork.cursor.get_role().mode == EpochMode::Async => {
                        return self.read_promotion(&record).await;
                    }
                    Some(Fork { cursor, catalog, is_lossless: true, .. })
                        if self.continue_log(cursor, catalog.get_cluster_version()).await? =>
                    {
                        return Ok(Promotion::new_lossless(cursor.head.position, Some(cursor.head.time)));
                    }
                    fork => lossy_fork = fork.filter(|fork| !fork.is_lossless),
                }
                continue;
            };
            let old_primary = self.require_accepted_loss()?;
            let number = record.number;
            let mut source = BatchSource::new(mirror.clone(), queue.clone(), record.cursor.head);
            source.min_queued_position = *last_reference_position;
            let fencing = async {
                if !is_fenced {
                    fence_primary(old_primary, has_witness_lease(catalog), mirror).await?;
                }
                Ok::<_, StorageError>(())
            };
            let (fenced, written) = futures::join!(fencing, write_state(record, source, (self.create_engine)()?, fork));
            fenced.map(|()| is_fenced = true)?;
            match written {
                Ok(record) => {
                    let start_position = draw_start_position(fork.head.position, &mut self.draw_integer);
                    publish_record(mirror, skip_positions(record, fork, start_position), floor_condition).await?;
                }
                // The objects of the parent may have been collected.
                Err(_) if read_newest(mirror).await?.record.number != number => {}
                Err(error) => return Err(error),
            }
        }
        Err(StorageError::Unavailable(format!(
            "other processes have changed the mirror during {MAX_ATTEMPTS} attempts"
        )))
    }

    async fn read_promotion(&self, record: &CheckpointRecord) -> Result<Promotion, StorageError> {
        let promotion = read_witness_with_fork(self.mirror).await?.and_then(|witness| find_promotion(record, &witness));
        promotion
            .ok_or_else(|| StorageError::InvalidArgument("the prefix holds a database that is no mirror".to_owned()))
    }

    /// A promotion that has begun must finish, so only the first promoter refuses.
    async fn require_intact_values(&self, record: &CheckpointRecord) -> Result<(), StorageError> {
        if record.engine.value_loss != ValueLoss::MarkedByMirror || self.old_primary.is_some() {
            return Ok(());
        }
        let witness = read_witness(self.third_bucket.unwrap_or(self.mirror)).await?;
        if witness.is_none_or(|(witness, _)| witness.status != WitnessStatus::Attached) {
            return Ok(());
        }
        let problem = "the mirror has lost values that its primary may still have; remove the mirror and add it again, or pass --accept-loss";
        Err(StorageError::InvalidArgument(problem.to_owned()))
    }

    fn require_accepted_loss(&self) -> Result<&'a dyn OldPrimary, StorageError> {
        let problem = "the mirror is not synchronous, or its primary has stopped waiting for it, so a promotion loses the writes that it lacks; pass --accept-loss";
        self.old_primary.ok_or_else(|| StorageError::InvalidArgument(problem.to_owned()))
    }

    fn create_claim(&mut self, mode: EpochMode) -> (NodeId, EpochMode, SlotPolicy) {
        let [high, low] = [(); 2].map(|()| u128::from((self.draw_integer)(0..=u64::MAX)));
        (NodeId(high << 64 | low), mode, SlotPolicy { window: 1, ..SlotPolicy::default() })
    }

    /// Returns the revoked revision, which is final from then on. It changes nothing if a promotion with `catalog` could
    /// lose a write, unless that is accepted and the old primary can be stopped.
    async fn raise_witnesses(&self, catalog: &Catalog) -> Result<u64, StorageError> {
        let primary_without_lease =
            self.old_primary.filter(|_| !is_synchronous(catalog, 0) && !has_witness_lease(catalog));
        // A removal is the first cause to report, and a forced one may have detached only the mirror's witness.
        if (self.third_bucket.is_some() || primary_without_lease.is_some())
            && let Some((witness, _)) = read_witness(self.mirror).await?
        {
            raise_status(&witness, WitnessStatus::Promoted)?;
        }
        if let Some(old_primary) = primary_without_lease {
            old_primary.check_stoppable().await?;
        }
        let raise = |witness: &Witness| {
            if witness.status == WitnessStatus::Attached && !is_synchronous(catalog, witness.revoked_revision) {
                self.require_accepted_loss()?;
            }
            raise_status(witness, WitnessStatus::Promoted)
        };
        let third_bucket = self.third_bucket.filter(|_| !is_planted(PlantedBug::PromoteWithoutThirdWitness));
        let mut revoked_revision = 0;
        for bucket in third_bucket.into_iter().chain([self.mirror]) {
            if !is_planted(PlantedBug::PromoteWithoutWitness) {
                revoked_revision =
                    update_witness(bucket, self.mirror_id, raise).await?.revoked_revision.max(revoked_revision);
            }
        }
        Ok(revoked_revision)
    }

    /// Reads the log after `record`, and ends it unless another process has. If that has also continued it, the cursor is in
    /// mode `Async`. `None` if another process has prevented the claim.
    async fn end_log(&mut self, record: &CheckpointRecord) -> Result<Option<Fork>, StorageError> {
        let (queue, catalog) =
            (BatchQueue::new(record.cursor.head.position, MAX_QUEUED_BYTES), Mutex::new(record.catalog.clone()));
        let last_reference_position = Mutex::new(Position(0));
        let on_batch = |batch: SealedBatch| {
            if batch.batch.entries.has_references() {
                *last_reference_position.lock() = batch.get_head().position;
            }
            apply_catalog_effects(&mut catalog.lock(), &batch.batch);
            queue.push_batch(batch);
        };
        let mut scanner = LogScanner::new(self.mirror.clone(), record.cursor, UncopiedBatches::Ignore);
        let scan = tokio::select! {
            biased;
            scan = continue_scan(&mut scanner, None, on_batch) => scan,
            goal = wait_for_later_slot(self.mirror) => continue_scan(&mut scanner, Some(goal), on_batch).await,
        };
        let Some(has_found_end) = scan? else { return Ok(None) };
        let read_catalog = catalog.lock().clone();
        let revoked_revision = self.raise_witnesses(&read_catalog).await?;
        // The witnesses end the primary's copy. The leader of a promoted mirror continues, but its log permits no claim.
        let needs_end = !has_found_end && scanner.get_cursor().get_role().mode != EpochMode::Async;
        if needs_end && continue_scan(&mut scanner, None, on_batch).await?.is_none() {
            return Ok(None);
        }
        let tail = scanner.into_tail();
        let claim = self.create_claim(EpochMode::Promoting);
        let cursor = match MirrorEpoch::take_over(self.mirror.clone(), tail, claim, on_batch).await? {
            TakeoverResult::Active(epoch) => epoch.get_read_cursor(),
            TakeoverResult::Refused(cursor) => cursor,
        };
        let catalog = catalog.into_inner();
        let is_lossless = is_synchronous(&catalog, revoked_revision);
        let fork =
            Fork { cursor, is_lossless, catalog, queue, last_reference_position: last_reference_position.into_inner() };
        Ok((cursor.get_role().mode != EpochMode::Copy).then_some(fork))
    }

    /// Makes the log after `fork` that of a primary, whose nodes then elect a leader. Returns whether it is one.
    async fn continue_log(&mut self, fork: LogCursor, cluster_version: ClusterVersion) -> Result<bool, StorageError> {
        let recording = record_lossless_fork(self.mirror, self.mirror_id, (fork.head.position, cluster_version));
        let Some(tail) = futures::try_join!(read_log(self.mirror, fork, drop), recording)?.0 else { return Ok(false) };
        if tail.get_cursor().get_role().mode == EpochMode::Async {
            return Ok(true);
        }
        let result =
            MirrorEpoch::take_over(self.mirror.clone(), tail, self.create_claim(EpochMode::Async), drop).await?;
        Ok(matches!(result, TakeoverResult::Active(_)))
    }
}

fn is_synchronous(catalog: &Catalog, revoked_revision: u64) -> bool {
    let revoked_revision = if is_planted(PlantedBug::PromoteRevokedAsLossless) { 0 } else { revoked_revision };
    catalog.get_mirror().is_some_and(|setting| setting.mode == MirrorMode::Sync && setting.revision > revoked_revision)
        || is_planted(PlantedBug::PromoteAsynchronousAsLossless)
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
