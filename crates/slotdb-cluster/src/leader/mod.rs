//! A node that leads, from the first fence of its takeover until it is deposed.

mod announcer;
mod barriers;
mod epoch;
mod fold;
mod followers;
mod isolation;
mod link_delay;
mod member_list;
mod path_record;
mod relays;
mod reservations;
mod resume_record;
mod scheduler_link;
mod takeover_listings;

use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::LogCursor;
use slotdb_format::store::{PutCondition, StoreRequest, StoreResponse};
use slotdb_format::store_proxy::StoreAccess;
use slotdb_format::stored::lease::{IDLE_RENEWAL_INTERVAL, Lease, RENEWAL_INTERVAL};
use slotdb_format::time::{Instant, Now, Timestamp};
use slotdb_format::write_stage::WriteStage;
use slotdb_log::{EpochEvent, EpochTag, HedgeDelays, LogError, LogWriter, MAX_LINK_DELAY, WriterEvent, ZonalStatus};
use slotdb_txn::scheduler::Report;

use self::barriers::Barriers;
use self::epoch::LeaderEpoch;
use self::fold::{ActiveEpoch, FoldTask};
use self::followers::{Followers, WriterProgress};
use self::isolation::Isolation;
use self::member_list::MemberList;
use self::resume_record::ResumeRecord;
use self::scheduler_link::{ClosedBatch, SchedulerLink};
use super::clock::LogClock;
use super::follower::TakeoverPlan;
use super::replica::Replica;
use super::{NodeConfig, OperationId, Output, PeerLink};
use crate::credit_control::{CreditControl, LoadSample};
use crate::election::leader_view::{LeaderHealth, LeaderView};
use crate::election::store_silence::StoreSilence;
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{LeaderTag, Operation};
use crate::wire::requests::Member;
use crate::wire::{Barrier, BarrierKeys, CreditGrant, PeerMessage, ReservationReply};

pub(super) struct LeaderContext<'a> {
    pub now: Now,
    pub replica: &'a mut Replica,
    pub clock: &'a mut LogClock,
    pub timeouts: &'a Timeouts,
    pub effects: &'a mut Effects,
}

pub(super) struct Leader {
    config: NodeConfig,
    epoch: LeaderEpoch,
    scheduler: SchedulerLink,
    credits: CreditControl,
    fold: FoldTask,
    followers: Followers,
    member_list: MemberList,
    isolation: Isolation,
    barriers: Barriers,
    /// Of its PUTs to the regional bucket.
    put_silence: StoreSilence,
    pub routes: StoreAccess,
    /// As in [`crate::wire::Heartbeat`].
    pub is_blocked: bool,
    /// How long a class of the reads that its writes need has had no answer on any route. Zero below the silence limit.
    pub blocked_duration: Duration,
    /// See [`Lease::is_blocked`].
    pub is_lease_blocked: bool,
    log_time: Timestamp,
    /// The highest value that this node's estimate of log time has had while it was current and the sequencer ran.
    max_estimate: Timestamp,
    resume_record: ResumeRecord,
    renew_lease_at: Instant,
    /// The latest lease that was sent has [`Lease::is_idle`] set, and its PUT has not failed.
    is_lease_idle: bool,
    committed_at: Option<Instant>,
}

impl Leader {
    pub fn new(
        now: Instant,
        config: &NodeConfig,
        plan: TakeoverPlan,
        credit_limit: usize,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Self {
        let mut config = config.clone();
        // The bytes of the first repeats grow with this latency, and a node's own may be that of its catch-up.
        let max_put_latency = plan.put_latency.map_or(Duration::MAX, |hedge_delay| hedge_delay / 2);
        config.tuning.slot_policy.initial_put_latency = effects.store_latency.put.get_typical().min(max_put_latency);
        Self {
            epoch: LeaderEpoch::new(now, &config, &plan, replica),
            scheduler: SchedulerLink::start_scheduler(now, config.tuning.get_scheduler_limits(), effects),
            credits: CreditControl::new(now, credit_limit),
            fold: FoldTask::new(config.tuning.is_fold_timely()),
            followers: Followers::new(now, config.tuning.min_direct_followers).with_stream_windows(plan.stream_windows),
            put_silence: StoreSilence::default(),
            routes: StoreAccess { has_peer_route: true, ..StoreAccess::default() },
            is_blocked: false,
            blocked_duration: Duration::ZERO,
            is_lease_blocked: false,
            member_list: MemberList::default(),
            isolation: Isolation::default(),
            barriers: Barriers::default(),
            log_time: Timestamp(0),
            max_estimate: Timestamp(0),
            // Some stores refuse to overwrite an object more often.
            renew_lease_at: if plan.is_lease_won { now + RENEWAL_INTERVAL } else { now },
            is_lease_idle: false,
            resume_record: ResumeRecord::new(now),
            committed_at: None,
            config,
        }
    }

    pub fn get_writer(&self) -> Option<&LogWriter> {
        self.epoch.log.get_writer()
    }

    pub fn is_active(&self) -> bool {
        self.epoch.log.is_active()
    }

    pub fn get_start_time(&self) -> Instant {
        self.epoch.started_at
    }

    /// When it last probed its log for a successor.
    pub fn get_probe_time(&self) -> Instant {
        self.barriers.probed_at
    }

    pub fn is_sequencing(&self) -> bool {
        self.scheduler.has_sequencer()
    }

    pub fn has_reached_time(&self, time: Timestamp) -> bool {
        time <= self.max_estimate
    }

    pub fn get_zonal_status(&self) -> Option<ZonalStatus> {
        self.epoch.log.get_zonal_status()
    }

    /// The version of this leader's slots. It is ahead of the state's until a raise has committed.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.epoch.log.get_cluster_version()
    }

    /// Logs `version`. The leader must be active.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        self.epoch.log.raise_cluster_version(version);
        self.scheduler.raise_cluster_version(version);
    }

    /// Logs `setting` if every insert that an earlier leader has confirmed is sequenced. Returns whether it has.
    pub fn change_mirror(&mut self, setting: slotdb_format::model::MirrorSetting) -> bool {
        let is_ready = self.is_active() && self.fold.is_recovered;
        is_ready.then(|| self.scheduler.change_mirror(setting)).is_some()
    }

    pub fn are_writes_awaiting_listing(&self) -> bool {
        !self.fold.is_recovered && self.fold.listings.is_listing_needed()
    }

    pub fn get_follower_count(&self) -> usize {
        self.followers.get_count()
    }

    pub fn is_checkpointer(&self) -> bool {
        self.is_active() && self.followers.is_leader_checkpointing()
    }

    /// The address of the standby if this leader should hand over now, because `is_leaving` or the standby has asked.
    /// It first commits the writes that have waited for its own takeover.
    pub fn find_successor(&self, now: Instant, is_leaving: bool, timeouts: &Timeouts) -> Option<&str> {
        let is_due = self.is_active()
            && now - self.epoch.activated_at >= timeouts.get_store_timeout()
            && (is_leaving || self.followers.has_standby_asked(now, timeouts));
        self.followers.find_ready_standby(now).filter(|_| is_due)
    }

    pub fn get_view(&self, now: Instant, timeouts: &Timeouts) -> LeaderView {
        let follower_count = self.get_follower_count();
        LeaderView {
            health: self.get_health(now, timeouts),
            grant: Some(self.get_grant()),
            follower_count,
            is_local: true,
            is_taking_over: !self.is_active(),
            is_partitioned: self.isolation.is_awaiting_takeover(now, timeouts) && self.is_partitioned(now, timeouts),
            ..LeaderView::default()
        }
    }

    fn get_grant(&self) -> CreditGrant {
        CreditGrant { limit: self.credits.get_limit(), resend_token: self.scheduler.get_resend_token() }
    }

    /// How long the store has kept the log from advancing.
    pub fn get_store_wait(&self, now: Instant) -> Duration {
        self.epoch.get_stall(now)
    }

    fn get_health(&self, now: Instant, timeouts: &Timeouts) -> LeaderHealth {
        let is_responsive = self.is_active() && self.get_store_wait(now) < timeouts.get_commit_timeout();
        if is_responsive { LeaderHealth::Responsive } else { LeaderHealth::Unresponsive }
    }

    fn get_progress(&self, now: Instant) -> WriterProgress {
        let writer = self.get_writer();
        WriterProgress {
            cursor: writer.and_then(LogWriter::get_cursor),
            current_at: writer.and_then(LogWriter::get_complete_at),
            stall: self.epoch.get_stall(now),
            next_slot: self.epoch.log.get_next_slot(),
            grant: self.get_grant(),
            has_peer_route: self.routes.has_peer_route,
            is_blocked: self.is_blocked,
        }
    }

    /// The follower on `link` is no route if a request has failed to reach it during the current stall of the log or of
    /// a class of reads. It may be the only node for which those requests work, so it must take over.
    fn get_follower_progress(&self, now: Instant, link: PeerLink) -> WriterProgress {
        let progress = self.get_progress(now);
        let is_unreachable_within = |duration: Duration| {
            self.routes.unreachable_peers.iter().any(|(address, failure_age)| {
                *failure_age < duration
                    && self.followers.iter_ranked_addresses(now).any(|follower| follower == (link, &**address))
            })
        };
        WriterProgress {
            has_peer_route: progress.has_peer_route
                && !is_unreachable_within(progress.stall.max(self.blocked_duration)),
            is_blocked: progress.is_blocked || is_unreachable_within(self.blocked_duration),
            ..progress
        }
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        link: PeerLink,
        message: PeerMessage,
        timeouts: &Timeouts,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        self.isolation.record_message(now, self.followers.has_several_ranked(now));
        let PeerMessage::Ping { address, position, sent_at, interval } = message else {
            self.followers.record_message(now, link, effects);
            return self.handle_request(now, Some(link), message);
        };
        let progress = self.get_follower_progress(now, link);
        self.followers.record_ping(now, link, (address, interval), position, replica.state.get_position());
        // A node that has heard no heartbeat reads the same batches from the bucket.
        self.followers.send_heartbeat(now, (link, sent_at), &self.config.address, progress, timeouts, effects);
        self.followers.stream_batches(replica, progress, effects);
    }

    pub fn record_queueing_delay(&mut self, link: PeerLink, delay: Duration) {
        self.followers.record_queueing_delay(link, delay);
    }

    pub fn list_node_addresses(&self) -> Vec<String> {
        self.followers.list_node_addresses(&self.config.address)
    }

    /// Returns the members if they have changed. A candidate lists none until it has a follower.
    pub fn poll_members(&mut self, now: Instant, effects: &mut Effects) -> Option<Vec<Member>> {
        let ranked =
            (self.is_active() || self.member_list.has_follower()).then(|| self.followers.iter_ranked_addresses(now))?;
        self.member_list.poll_change(&self.config, ranked, effects)
    }

    /// Takes submissions or a barrier request from a follower, or from this node if `link` is `None`.
    pub fn handle_request(&mut self, now: Instant, link: Option<PeerLink>, message: PeerMessage) {
        match message {
            PeerMessage::Forward { submissions, inbox_name } => {
                if !self.is_active() && self.scheduler.has_capacity() {
                    self.epoch.early_forwards.push((submissions.clone(), inbox_name));
                }
                self.fold.handle_forward(now, submissions, inbox_name, &mut self.scheduler)
            }
            PeerMessage::ReserveKeys { request_number, key_hashes } => {
                self.fold.reservations.add_request(link, request_number, key_hashes)
            }
            PeerMessage::ReportAccess(report) => self.followers.record_access(link, report),
            PeerMessage::Introduce { node_id } => {
                self.member_list.retain_links(|link| self.followers.has_link(link));
                link.into_iter().for_each(|link| self.member_list.record_node_id(link, node_id));
            }
            PeerMessage::RequestLeadership => {
                link.into_iter().for_each(|link| self.followers.promote_follower(now, link))
            }
            PeerMessage::ReportUsage(usage) => self.credits.record_usage(link, usage),
            message => self.barriers.add_request(
                now,
                link,
                message,
                self.epoch.log.get_writer().filter(|writer| writer.is_active()),
            ),
        }
    }

    /// Call it after each `run_due_work` until it returns `None`. It also sends the replies for other nodes.
    pub fn poll_own_reservation(&mut self, effects: &mut Effects) -> Option<(u64, ReservationReply)> {
        self.fold.reservations.poll_own_reply(effects)
    }

    /// The address of a standby that has probably taken over, although its announcement was lost. A leader that has
    /// lost the store sees no fence.
    pub fn find_unannounced_successor(&self, now: Instant, timeouts: &Timeouts) -> Option<String> {
        let stall = Some(self.get_store_wait(now)).filter(|stall| *stall >= timeouts.get_commit_timeout() * 2)?;
        self.followers.find_departed_standby(now - stall).map(str::to_owned)
    }

    /// Whether the node on `link`, which last heard of the slots below `started_below`, was following this leader.
    pub fn is_own_follower(&self, link: PeerLink, started_below: SlotNumber) -> bool {
        let claim_slot =
            self.epoch.first_claim_slot.or(self.get_writer().map(|writer| writer.get_epoch_id().claim_slot));
        self.followers.has_link(link)
            && claim_slot.map_or(self.epoch.log.is_known_to_successor(started_below), |slot| slot < started_below)
    }

    /// Whether this node had followers, and hears none of them now.
    pub fn is_partitioned(&self, now: Instant, timeouts: &Timeouts) -> bool {
        self.isolation.is_partitioned(now, timeouts)
    }

    pub fn handle_closed(&mut self, now: Instant, link: PeerLink) {
        self.followers.handle_closed(now, link);
        if self.followers.get_count() == 0 {
            self.isolation.record_links_closed();
        }
    }

    pub fn discount_own_stall(&mut self, now: Instant, stall: Duration, timeouts: &Timeouts) {
        // This node has probably been replaced, and a renewal would delay an election if its successor has failed.
        if stall >= RENEWAL_INTERVAL {
            self.renew_lease_at = self.renew_lease_at.max(now + timeouts.get_store_timeout());
        }
        self.followers.discount_own_stall(stall);
        self.isolation.discount_own_stall(stall);
    }

    /// Ignores a report from the scheduler of an earlier candidacy.
    pub fn handle_report(
        &mut self,
        now: Instant,
        (operation_id, report): (OperationId, Report),
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        match report {
            _ if operation_id != self.scheduler.operation_id => {}
            Report::Batch { number, closed_at, time, entries } => {
                self.scheduler.record_batch(number, ClosedBatch { closed_at, time, entries });
                while let Some(batch) = self.scheduler.poll_batch() {
                    effects.push(Output::RecordStage(WriteStage::SlotStart.create_sample(now - batch.closed_at)));
                    self.start_slot(now, batch);
                }
            }
            Report::Progress { released_bytes, backlog, objects, created, position } => {
                self.scheduler.record_progress(released_bytes, backlog);
                let sample = LoadSample {
                    queue_delay: self.scheduler.get_queueing_delay(now),
                    link_delay: self.followers.get_link_delay(now),
                    put_latency: effects.store_latency.put.get_typical(),
                    is_memory_low: backlog.is_nearly_full
                        || backlog.are_loads_full
                        || replica.is_memory_above(self.config.tuning.max_memory_state_bytes / 4 * 3),
                };
                self.credits.record_sample(now, sample);
                self.fold.record_sequenced(objects, created, position);
            }
            Report::LoadFailed => replica.handle_failed_load(now, effects),
        }
    }

    fn start_slot(&mut self, now: Instant, ClosedBatch { closed_at, time, entries }: ClosedBatch) {
        let writer = self.epoch.log.get_writer_mut().expect("the scheduler closes a batch only on request");
        writer.set_link_delay(self.followers.get_link_delay(now));
        // The writer needs only a lower bound of the time at which a slot is created.
        writer.start_slot(closed_at, time, entries);
    }

    /// Discards the verdicts that followed a void claim, and queues their submissions again.
    fn restart_scheduler(&mut self, now: Instant, effects: &mut Effects) {
        effects.push(Output::StopScheduler);
        self.scheduler = SchedulerLink::start_scheduler(now, self.config.tuning.get_scheduler_limits(), effects);
        self.fold.restart();
        for (submissions, inbox_name) in std::mem::take(&mut self.epoch.early_forwards) {
            self.handle_request(now, None, PeerMessage::Forward { submissions, inbox_name });
        }
    }

    /// Returns an event if this node must step down.
    pub fn handle_store_response(
        &mut self,
        tag: LeaderTag,
        response: StoreResponse,
        context: LeaderContext<'_>,
    ) -> Result<Option<WriterEvent>, LogError> {
        let now = context.now.instant;
        // A DELETE is answered like a PUT. The epoch watches its zonal buckets itself.
        if !matches!(tag, LeaderTag::Fold(_) | LeaderTag::Epoch(EpochTag::Zonal(_)))
            && matches!(response, StoreResponse::Done | StoreResponse::ConditionFailed)
            && self.put_silence.record_response(now, &response) >= context.timeouts.get_commit_timeout()
        {
            self.epoch.log.cancel_backoff();
        }
        match tag {
            LeaderTag::Epoch(tag) => {
                let event = self.epoch.handle_response(now, (tag, response), context.replica)?;
                context.effects.counters.epoch_count += u64::from(event == Some(EpochEvent::Active));
                if event == Some(EpochEvent::ClaimVoid) {
                    self.restart_scheduler(now, context.effects);
                }
                self.apply_committed(now, context.replica, context.effects);
                if let Some(EpochEvent::Ended(event)) = event {
                    return Ok(Some(event));
                }
            }
            LeaderTag::RecordResumeSlot(slot) => self.resume_record.handle_response(now, slot, &response),
            LeaderTag::Fold(tag) => self.fold.handle_response(now, tag, response, &mut self.scheduler),
            LeaderTag::RenewLease => {
                let is_renewed = response == StoreResponse::Done;
                self.is_lease_idle &= is_renewed;
                self.renew_lease_at =
                    now + if is_renewed { RENEWAL_INTERVAL } else { context.timeouts.get_store_timeout() };
            }
        }
        Ok(None)
    }

    fn apply_committed(&mut self, now: Instant, replica: &mut Replica, effects: &mut Effects) {
        let position = replica.state.get_position();
        self.epoch.apply_committed(replica, &mut self.scheduler);
        if replica.state.get_position() > position {
            self.followers.record_commit(now, replica.state.get_position());
            let progress = self.get_progress(now);
            self.committed_at = Some(now);
            self.followers.stream_batches(replica, progress, effects);
        }
    }

    /// Returns the barriers for this node's own reads.
    pub fn run_due_work(&mut self, context: LeaderContext<'_>) -> Result<Vec<(Barrier, BarrierKeys)>, LogError> {
        let LeaderContext { now: Now { instant: now, .. }, replica, clock, timeouts, effects } = context;
        if self.epoch.is_applying {
            self.apply_committed(now, replica, effects);
            effects.wake_at(now);
        }
        self.epoch.run_due_work(now, replica, &mut self.scheduler)?;
        self.followers.run_due_work(now, timeouts, replica, effects);
        for ping in self.followers.bypass_failed_relays(now) {
            let progress = self.get_follower_progress(now, ping.0);
            self.followers.stream_batches(replica, progress, effects);
            self.followers.send_heartbeat(now, ping, &self.config.address, progress, timeouts, effects);
        }
        self.resume_record.run_due_work(now, replica.get_cursor().resume_slot, timeouts, effects);
        self.renew_lease(now, &replica.get_cursor(), clock, timeouts, effects);
        self.update_log_time(now, clock, replica);
        self.fold.is_idle = self.is_idle(now);
        self.barriers.idle_probe_interval = self.fold.is_idle.then(|| self.get_idle_probe_interval(effects));
        let epoch = self.get_writer().and_then(ActiveEpoch::from_writer);
        let is_time_recorded = clock.may_sequence(now) && clock.is_record_committed();
        let time = (now, self.log_time.max(clock.get_time(now)), is_time_recorded);
        self.fold.listings.predecessor_slot =
            self.get_writer().and_then(LogWriter::get_predecessor).map(|id| id.claim_slot);
        self.fold.is_mirror_awaited = replica.is_mirror_awaited();
        self.fold.run_due_work(time, epoch, &mut self.scheduler, effects);
        self.barriers.awaited_proof_at = self.fold.reservations.get_awaited_time();
        self.update_scheduler(now, clock, timeouts, replica, effects);
        let writer = self.epoch.log.get_writer_mut();
        let barriers = writer.map(|writer| self.barriers.run_due_work(now, writer, replica, effects));
        if let Some(writer) = self.epoch.log.get_writer().filter(|writer| writer.is_active()) {
            let standby_link = self.followers.find_announcement_link(now, replica);
            self.followers.announcer.announce_batches(standby_link, writer, effects);
        }
        let delays = HedgeDelays::new(&effects.store_latency.get, &effects.store_latency.put);
        while let Some((tag, request)) = self.epoch.log.poll_request(now, &mut replica.reader.tail, delays) {
            if !matches!(tag, EpochTag::Zonal(_)) && matches!(request, StoreRequest::Put { .. }) {
                self.put_silence.record_request(now);
            }
            effects.start_store_request(Operation::Lead(LeaderTag::Epoch(tag)), request);
        }
        effects.wake_at(self.epoch.get_deadline(now, replica));
        Ok(barriers.unwrap_or_default())
    }

    /// Log time stands still while the clock allows no write, unless the log has no time yet.
    fn update_log_time(&mut self, now: Instant, clock: &mut LogClock, replica: &Replica) {
        let head_time = replica.get_cursor().head.time;
        if !self.is_sequencing() {
            // The slots that a candidate has yet to read may correct its estimate.
            self.max_estimate = Timestamp(0);
        } else {
            if self.max_estimate == Timestamp(0) {
                let inherited = self.get_writer().and_then(|writer| writer.iter_uncommitted().last());
                clock.start_sequencing(inherited.map_or(head_time, |sealed| sealed.encoded.header.head.time));
            }
            if clock.may_sequence(now) || head_time == Timestamp(0) {
                self.max_estimate = self.max_estimate.max(clock.get_time(now));
            }
        }
        self.log_time = self.max_estimate.max(head_time);
    }

    fn update_scheduler(
        &mut self,
        now: Instant,
        clock: &LogClock,
        timeouts: &Timeouts,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        if self.isolation.is_awaiting_takeover(now, timeouts) {
            // Any other command could fill a batch that was requested earlier, and so start a slot.
            return self.scheduler.send_time(
                now,
                (self.log_time, clock.get_leader_clock(self.epoch.started_at)),
                effects,
            );
        }
        let is_memory_low = replica.is_memory_above(self.config.tuning.max_memory_state_bytes / 16 * 3);
        let is_congested = is_memory_low || self.followers.get_link_delay(now) > MAX_LINK_DELAY;
        self.scheduler.update_state(&replica.state, is_congested, is_memory_low);
        let mut awaited_time = Timestamp(0);
        if let Some(writer) = self.epoch.log.get_writer() {
            // Without writes, only an empty entry leads to the checkpoint that compaction or collection needs.
            let pending_times = replica.state.get_snapshot().get_time().add_offset_ms(1)..=self.log_time;
            let due_at = replica.state.get_checkpoint().next_due_at.filter(|due_at| pending_times.contains(due_at));
            awaited_time = self.barriers.take_awaited_time().max(due_at.unwrap_or_default());
            if std::mem::take(&mut self.fold.is_entry_requested) {
                awaited_time = awaited_time.max(self.log_time);
            }
            self.scheduler.request_batches(now, writer, self.config.tuning.zonal_policy.is_none(), effects);
        }
        // A write that waited in the scheduler for the claim would get whichever time the clock allows then.
        if clock.may_sequence(now) && self.is_sequencing() {
            self.scheduler.release_writes();
        } else {
            let writer = self.get_writer().filter(|writer| writer.is_active());
            let is_log_idle = writer.is_some_and(|writer| writer.iter_uncommitted().next().is_none());
            self.scheduler.hold_writes(is_log_idle, awaited_time > Timestamp(0));
        }
        self.scheduler.send_commands(
            now,
            (self.log_time, clock.get_leader_clock(self.epoch.started_at)),
            awaited_time,
            effects,
        );
    }

    /// An idle leader sends its periodic requests to the store as rarely as its guarantees allow.
    fn is_idle(&self, now: Instant) -> bool {
        self.committed_at.is_some_and(|committed_at| now - committed_at >= IDLE_RENEWAL_INTERVAL)
            && self.get_writer().is_some_and(|writer| writer.get_oldest_write_time().is_none())
    }

    /// The longest interval at which each probe's result reaches every follower before the previous one is too old.
    fn get_idle_probe_interval(&self, effects: &Effects) -> Duration {
        let delivery_delay =
            effects.store_latency.get.get_hedge_delay() + self.followers.get_longest_ping_interval() * 3;
        self.config.tuning.max_staleness.saturating_sub(delivery_delay)
    }

    /// A leader that commits nothing lets its lease expire.
    fn renew_lease(
        &mut self,
        now: Instant,
        cursor: &LogCursor,
        clock: &LogClock,
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        let is_idle = !self.is_lease_blocked && self.is_idle(now) && self.followers.has_several_ranked(now);
        let extension =
            if is_idle && self.is_lease_idle { IDLE_RENEWAL_INTERVAL - RENEWAL_INTERVAL } else { Duration::ZERO };
        if now >= self.renew_lease_at + extension
            && (self.committed_at.is_some_and(|committed_at| now - committed_at < timeouts.get_commit_timeout())
                || self.get_health(now, timeouts) == LeaderHealth::Responsive)
        {
            self.renew_lease_at = now + timeouts.get_store_timeout() * 2;
            let has_followers = self.followers.get_count() > 0;
            let (renewed_at, reading) = clock.get_lease_clock(now, cursor);
            let lease = Lease {
                node_id: self.config.node_id,
                address: self.config.address.clone(),
                renewed_at,
                has_followers,
                resume_slot: cursor.resume_slot,
                is_idle,
                is_blocked: self.is_lease_blocked,
            };
            self.is_lease_idle = is_idle;
            let request = lease.to_request(PutCondition::Overwrite, Some(reading));
            self.put_silence.record_request(now);
            effects.start_store_request(Operation::Lead(LeaderTag::RenewLease), request);
        }
    }

    /// Unless `is_deposed`, the standby takes over at once, and its claim carries the batches in flight.
    pub fn announce_step_down(&self, is_deposed: bool, effects: &mut Effects) {
        self.followers.announce_step_down(is_deposed, effects);
        effects.push(Output::StopScheduler);
    }
}
