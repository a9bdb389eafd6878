//! Connects a leader's [`Epoch`] to its replica and its scheduler, from the first fence on.

use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::SlotNumber;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{InboxName, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::SubmissionGroup;
use slotdb_log::{Candidacy, Epoch, EpochEvent, EpochTag, LogError, LogWriter, StreamTag};

use super::scheduler_link::SchedulerLink;
use crate::NodeConfig;
use crate::follower::TakeoverPlan;
use crate::replica::Replica;

/// About a quarter of a millisecond. One slot can commit dozens of batches, and the oldest of them, whose writes are
/// the slowest, are streamed and answered before the others are applied.
const MAX_STEP_BYTES: usize = 64 << 10;

/// The times from the start of a takeover to its steps. After a void claim they are those of the next one.
#[derive(Default)]
struct TakeoverSteps {
    void_claim_count: u32,
    inherited_batch_count: usize,
    claim_sent: Duration,
    claim_landed: Option<Duration>,
    fenced: Option<Duration>,
}

pub(super) struct LeaderEpoch {
    pub log: Epoch,
    /// What was forwarded before the epoch became active. After a void claim it is sequenced again.
    pub early_forwards: Vec<(SubmissionGroup, Option<InboxName>)>,
    /// The slot of this node's first valid claim.
    pub first_claim_slot: Option<SlotNumber>,
    pub started_at: Instant,
    /// When that claim became valid.
    pub activated_at: Instant,
    /// When the store last completed a step of the takeover.
    progress_at: Instant,
    steps: TakeoverSteps,
    /// As last logged.
    is_zonal: bool,
    max_cluster_version: ClusterVersion,
    /// The last [`Self::apply_committed`] may have left committed batches.
    pub is_applying: bool,
    step_bytes: usize,
}

impl LeaderEpoch {
    pub fn new(now: Instant, config: &NodeConfig, plan: &TakeoverPlan, replica: &mut Replica) -> Self {
        replica.reader.cancel_round();
        let (announced, announced_below) = replica.announcements.take_batches_after(replica.get_streamed_head());
        let candidacy = Candidacy {
            node_id: config.node_id,
            address: config.address.clone(),
            policy: config.tuning.slot_policy,
            zonal_policy: config.tuning.zonal_policy,
            started_below: plan.started_below,
            is_leader_alive: plan.is_leader_alive,
            announced: replica.iter_uncopied().cloned().chain(announced).collect(),
            announced_below,
            duplicates_puts: plan.has_spare_capacity,
            yields_to_rivals: !is_planted(PlantedBug::CandidateNeverYields),
            mode: slotdb_format::log::EpochMode::Async,
            pass_slot_count: config.tuning.takeover_pass_slot_count,
        };
        let log = Epoch::new(&replica.reader.tail, candidacy);
        Self {
            log,
            early_forwards: Vec::new(),
            first_claim_slot: None,
            started_at: now,
            activated_at: Instant::NEVER,
            progress_at: now,
            steps: TakeoverSteps::default(),
            is_zonal: false,
            max_cluster_version: config.tuning.max_cluster_version,
            is_applying: false,
            step_bytes: config.tuning.apply_step_bytes.min(MAX_STEP_BYTES),
        }
    }

    /// How long this node has been waiting for the store.
    pub fn get_stall(&self, now: Instant) -> Duration {
        now - self.log.get_writer().and_then(|writer| writer.get_complete_at()).unwrap_or(self.progress_at)
    }

    /// Call it after the epoch's requests are polled, since a timeout there can complete a zonal scan.
    pub fn get_deadline(&self, now: Instant, replica: &Replica) -> Instant {
        if self.log.is_claim_due(&replica.reader.tail) && !replica.is_replaying() {
            now
        } else {
            self.log.get_deadline()
        }
    }

    /// Sends the claim when it is due and the replica has applied what it holds, and starts the sequencer after it.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        replica: &mut Replica,
        scheduler: &mut SchedulerLink,
    ) -> Result<(), LogError> {
        if let Some(status) = self.log.get_zonal_status().filter(|status| status.is_committing != self.is_zonal) {
            self.is_zonal = status.is_committing;
            match self.is_zonal {
                true => tracing::info!("committing in the zonal buckets"),
                false => {
                    tracing::warn!(is_reachable = ?status.is_reachable, "committing in the regional bucket, because too few zonal buckets answer")
                }
            }
        }
        let is_claim_due = self.log.is_claim_due(&replica.reader.tail);
        if is_claim_due || replica.is_replaying() {
            self.progress_at = now;
        }
        if is_claim_due && !replica.is_replaying() && !replica.is_streamed_batch_next() {
            // No node of an earlier release has led a new database, so none is waited for.
            let is_new = replica.get_cursor().get_claim_format_version().is_none();
            self.log.raise_cluster_version(if is_new {
                self.max_cluster_version
            } else {
                replica.state.get_catalog().get_cluster_version()
            });
            self.log.send_claim_with(now, &mut replica.reader.tail, slotdb_txn::decode_batch)?;
            let batches = self.log.get_writer().into_iter().flat_map(|writer| writer.iter_uncommitted());
            let inherited: Vec<_> = batches.map(|sealed| sealed.batch.clone()).collect();
            (self.steps.claim_sent, self.steps.inherited_batch_count) = (now - self.started_at, inherited.len());
            scheduler.start_sequencer(replica.mirror.database_id, &replica.state, inherited);
            scheduler.raise_cluster_version(self.log.get_cluster_version());
        }
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        (tag, response): (EpochTag, StoreResponse),
        replica: &mut Replica,
    ) -> Result<Option<EpochEvent>, LogError> {
        // Each arriving write starts an early data slot, which brings the claim no closer to its decision.
        let is_early_data =
            self.log.get_writer().filter(|writer| !writer.is_active()).is_some_and(|writer| match tag {
                EpochTag::Writer(StreamTag::Put { slot_number, .. }) => slot_number != writer.get_epoch_id().claim_slot,
                tag => matches!(tag, EpochTag::Zonal(_)),
            });
        if matches!(response, StoreResponse::Done | StoreResponse::Found(_)) && !is_early_data {
            self.progress_at = now;
        }
        let event = self.log.handle_response(now, &mut replica.reader.tail, tag, response)?;
        if !self.log.is_active() || event == Some(EpochEvent::Active) {
            self.record_steps(now - self.started_at, event, replica);
        }
        if event == Some(EpochEvent::Active) {
            (self.early_forwards, self.activated_at) = (Vec::new(), self.activated_at.min(now));
            self.first_claim_slot = self.log.get_writer().map(|writer| writer.get_epoch_id().claim_slot);
            replica.discard_streamed();
        }
        Ok(event)
    }

    fn record_steps(&mut self, elapsed: Duration, event: Option<EpochEvent>, replica: &Replica) {
        let steps = &mut self.steps;
        steps.fenced = self.log.is_fenced(&replica.reader.tail).then(|| steps.fenced.unwrap_or(elapsed));
        steps.claim_landed = self.log.has_claim_landed().then(|| steps.claim_landed.unwrap_or(elapsed));
        match (event, self.log.get_writer()) {
            (Some(EpochEvent::ClaimVoid), _) => {
                steps.void_claim_count += 1;
                tracing::info!(?elapsed, "the claim met slots that were not announced, and another follows");
            }
            (Some(EpochEvent::Active), Some(writer)) => tracing::info!(
                claim_slot = %writer.get_epoch_id().claim_slot,
                void_claims = steps.void_claim_count,
                inherited_batches = steps.inherited_batch_count,
                claim_sent = ?steps.claim_sent,
                claim_landed = ?steps.claim_landed.unwrap_or(elapsed),
                fenced = ?steps.fenced.unwrap_or(elapsed),
                takeover = ?elapsed,
                "leading"
            ),
            _ => {}
        }
    }

    /// Applies one step of the committed batches. Until a later step, the others count as uncommitted.
    pub fn apply_committed(&mut self, replica: &mut Replica, scheduler: &mut SchedulerLink) {
        let mut applied_bytes = 0;
        self.is_applying = false;
        while !self.is_applying
            && let Some(sealed) = self.log.poll_committed()
        {
            applied_bytes += sealed.get_memory_bytes();
            // The writer's cursor already includes every inherited batch.
            let cursor = self.log.get_writer().and_then(LogWriter::get_cursor);
            self.is_applying =
                applied_bytes > self.step_bytes && cursor.is_some_and(|cursor| cursor.head == sealed.get_head());
            scheduler.record_commit(sealed.get_head().position);
            replica.accept_committed(sealed);
        }
        let Some(writer) = self.log.get_writer() else { return };
        if let Some(cursor) = writer.get_cursor() {
            assert_eq!(cursor.head, replica.get_cursor().head, "the leader has applied exactly its committed batches");
            replica.reader.tail.adopt_resume_slot(&cursor);
        }
        if let Some(complete_at) = writer.get_complete_at() {
            replica.mark_current_by_store(complete_at);
        }
    }
}
