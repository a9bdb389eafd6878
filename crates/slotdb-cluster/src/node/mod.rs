//! [`Node`], which owns every component and runs them in order.

pub(crate) mod config;
mod duty_release;
pub(crate) mod effects;
mod handover;
pub(crate) mod inputs;
pub(crate) mod io;
mod mirroring;
pub(crate) mod older_format;
pub(crate) mod operation;
pub(crate) mod own_access;
pub(crate) mod refusals;
pub(crate) mod seal_wait;
pub(crate) mod status;
mod synchronous;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::legacy::clock::LegacyClock;
use slotdb_format::log::{LogHead, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::{Instant, Now};
use slotdb_log::{LogError, ReaderEvent, WriterEvent};
use slotdb_lsm::segments::SegmentReader;
use slotdb_txn::Checkpoint;

use crate::clock::LogClock;
use crate::election::leader_view::{LeaderHealth, LeaderView};
use crate::election::timeouts::Timeouts;
use crate::follower::Follower;
use crate::ingress::Ingress;
use crate::leader::{Leader, LeaderContext};
use crate::node::duty_release::DutyRelease;
use crate::node::effects::Effects;
use crate::node::operation::Operation;
use crate::node::own_access::OwnAccess;
use crate::node::seal_wait::SealWait;
use crate::node::versions::PeerVersions;
use crate::placement::Advisor;
use crate::placement::directory::Directory;
use crate::reads::Reads;
use crate::replica::Replica;
use crate::wire::PeerMessage;
use crate::wire::requests::Members;
use crate::{Input, NodeConfig, OlderFormat, Output, ReadView};

/// `handle_timeout` runs at least this often, so coarse timers need no deadline of their own.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

enum Role {
    Follower(Box<Follower>),
    /// Includes a candidate that is still taking over.
    Leader(Box<Leader>),
    Stopped,
}

pub struct Node {
    config: NodeConfig,
    started_at: Instant,
    /// The latest input or timeout.
    ran_at: Instant,
    /// The node should have run again by this time.
    due_at: Instant,
    role: Role,
    pub(crate) replica: Replica,
    pub(crate) ingress: Ingress,
    advisor: Advisor,
    directory: Directory,
    members: Arc<Members>,
    pub(crate) reads: Reads,
    pub(crate) clock: LogClock,
    timeouts: Timeouts,
    older_format: Option<OlderFormat>,
    peer_versions: PeerVersions,
    seal_wait: SealWait,
    mirroring: mirroring::Mirroring,
    own_access: OwnAccess,
    duty_release: DutyRelease,
    is_drained: bool,
    effects: Effects,
}

impl Node {
    /// `legacy_clock` counts only if `checkpoint` has cluster version 4.
    pub fn new(now: Now, config: NodeConfig, checkpoint: Checkpoint, legacy_clock: LegacyClock) -> Self {
        let mut node = Self {
            started_at: now.instant,
            ran_at: now.instant,
            due_at: now.instant,
            role: Role::Follower(Box::new(Follower::new(now.instant, &config))),
            clock: LogClock::new(
                now,
                config.store_clock,
                legacy_clock,
                checkpoint.cursor.head.time,
                &checkpoint.catalog,
            ),
            replica: Replica::new(now.instant, config.tuning.clone(), checkpoint),
            ingress: Ingress::new(&config),
            advisor: Advisor::default(),
            directory: Directory::default(),
            members: Arc::new(Members { own_address: config.address.clone(), all: Vec::new() }),
            reads: Reads::default(),
            timeouts: Timeouts::new(now.instant),
            older_format: None,
            peer_versions: PeerVersions::default(),
            seal_wait: SealWait::default(),
            mirroring: Default::default(),
            own_access: OwnAccess::default(),
            duty_release: DutyRelease::default(),
            is_drained: false,
            effects: Effects::default(),
            config,
        };
        node.replica.mirror.database_id = node.config.database_id;
        node.update_older_format();
        node.update_mirroring(now.instant);
        node
    }

    /// The driver calls this before the first input. Until then, reading a value that the log holds by reference fails.
    pub fn set_segment_reader(&mut self, segments: Arc<dyn SegmentReader>) {
        self.replica.state.set_segment_reader(segments);
    }

    /// Makes a missing slot below `slot_number` stop the node before it answers anything. The
    /// driver calls this at start-up with `decode_complete_below` of the lease.
    pub fn expect_slots_below(&mut self, slot_number: SlotNumber) {
        self.replica.reader.tail.expect_slots_below(slot_number);
    }

    pub fn handle_input(&mut self, now: Now, input: Input) {
        if self.handle_mirror_input(now, &input) || self.refuse_input(&input) {
            return;
        }
        if self.get_seal().is_some() {
            self.handle_input_after_seal(now, input);
        } else if !matches!(self.role, Role::Stopped)
            && let Err(error) = self.dispatch_input(now, input)
        {
            self.stop(Err(error));
        }
    }

    /// Does the work that is due and returns the next deadline. Call it after each run of inputs,
    /// and at the deadline; then drain `poll_output`.
    pub fn handle_timeout(&mut self, now: Now) -> Instant {
        if matches!(self.role, Role::Stopped) {
            return Instant::NEVER;
        }
        self.effects.deadline = now.instant + TICK_INTERVAL;
        if let Err(error) = self.run_due_work(now) {
            self.stop(Err(error));
        }
        self.run_synchronous_work(now.instant);
        self.due_at = self.effects.deadline.max(now.instant);
        self.effects.deadline
    }

    /// The state for `local` reads on other threads. `None` if the node has never been current, or serves no reads.
    pub fn get_read_view(&self) -> Option<ReadView> {
        let is_serving =
            !matches!(self.role, Role::Stopped) && self.older_format.is_none() && !self.mirroring.is_withholding();
        self.get_released_view().filter(|_| is_serving)
    }

    fn create_read_view(&self) -> Option<ReadView> {
        ReadView::new(&self.replica, &self.clock)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        loop {
            let output = self.poll_released_output()?;
            match &output {
                Output::Store { operation_id, request } => {
                    self.effects.store_latency.record_request(self.ran_at, *operation_id, request)
                }
                Output::Send { link, .. } if self.is_link_refused(*link) => continue,
                Output::Disconnect(link) => _ = self.peer_versions.outdated_links.remove(link),
                _ => {}
            }
            return Some(if self.mirroring.is_withholding() { self.withhold_verdict(output) } else { output });
        }
    }

    /// The allocation changes with the contents, as long as the driver holds a clone.
    pub fn get_members(&self) -> &Arc<Members> {
        &self.members
    }

    /// Whether this node could be asked to take over at short notice. Most nodes of a large cluster cannot.
    pub fn is_potential_standby(&self) -> bool {
        !matches!(&self.role, Role::Follower(follower) if !follower.is_potential_standby())
    }

    /// How many store requests would overlap if this node took over now.
    pub fn get_takeover_request_count(&self) -> usize {
        let (cursor, next_slot) = (self.replica.get_cursor(), self.replica.announcements.get_next_slot());
        slotdb_log::get_takeover_request_count(cursor.window, next_slot.0.saturating_sub(cursor.resume_slot.0))
    }

    /// How long the driver may collect submissions before it gives them to the node. A busy node forwards no sooner.
    pub fn get_poll_interval(&self) -> Duration {
        self.ingress.poll_interval
    }

    /// The size of the memory layers that no checkpoint covers.
    pub fn get_memory_state_bytes(&self) -> usize {
        self.replica.state.get_memory_bytes()
    }

    /// The size of the values in segments that wait for a checkpoint.
    pub fn get_unflushed_bytes(&self) -> usize {
        self.replica.get_unflushed_bytes()
    }

    /// What waits for a checkpoint, as a share of the size at which writes start to wait or are refused.
    pub fn get_backlog_share(&self) -> f64 {
        self.ingress.get_backlog_share()
    }

    /// The end of the log that this node has applied.
    pub fn get_log_head(&self) -> LogHead {
        self.replica.get_cursor().head
    }

    fn run_due_work(&mut self, now: Now) -> Result<(), LogError> {
        let instant = now.instant;
        self.discount_own_stall(instant);
        self.clock.observe_clocks(now);
        if let Role::Leader(_) = self.role {
            self.timeouts.set_put_latency(self.effects.store_latency.put.get_rising_hedge_delay());
        }
        self.update_store_access(instant);
        let replay_result = self.replica.apply_from_tail(instant, &mut self.effects);
        self.update_mirroring(instant);
        replay_result?;
        self.answer_committed();
        self.update_older_format();
        self.handle_reader_events(instant);
        if self.replica.install_offered_checkpoint(!matches!(self.role, Role::Leader(_)), &mut self.effects) {
            self.ingress.handle_skipped_entries(instant);
        }
        self.update_clock(now);
        self.update_mirroring(instant);
        self.run_mirror_work(instant);
        if let Role::Leader(leader) = &self.role
            && let Some(successor_address) = leader.find_unannounced_successor(instant, &self.timeouts)
        {
            self.step_down(instant, WriterEvent::Deposed, Some(&successor_address));
        }
        self.hand_over_if_due(instant);
        if let (Role::Follower(follower), None) = (&mut self.role, &self.mirroring.follower) {
            let barrier_wait = self.reads.get_oldest_barrier_wait(instant);
            self.seal_wait.run_due_work(instant, follower.get_leader_address().is_some(), &mut self.ingress.abort_list);
            let may_take_over =
                !self.clock.is_provisional() && !self.seal_wait.is_waiting(instant, &self.ingress.abort_list);
            if let Some(plan) = follower.run_due_work(
                instant,
                &self.clock,
                (barrier_wait, self.ingress.get_pending_count() > 0, may_take_over),
                &mut self.timeouts,
                &mut self.replica,
                &mut self.effects,
            ) {
                self.effects.cancel_role_operations();
                let credit_limit = self.ingress.credits.get_leader_limit();
                let leader =
                    Leader::new(instant, &self.config, plan, credit_limit, &mut self.replica, &mut self.effects);
                self.role = Role::Leader(Box::new(leader));
                self.handle_leader_change(instant);
            } else if follower.take_relay_loss() {
                self.ingress.forward_pending();
            }
        }
        self.raise_version_if_due(instant);
        self.run_role(now)?;
        self.reads.run_due_work((instant, &self.clock), &self.replica, &mut self.effects);
        if std::mem::take(&mut self.reads.needs_checkpoint) {
            self.replica.handle_failed_load(instant, &mut self.effects);
        }
        if std::mem::take(&mut self.reads.needs_time_lags) {
            self.request_time_lags(instant);
        }
        let is_sequencing = matches!(&self.role, Role::Leader(leader) if leader.is_sequencing());
        if let Some((tag, request)) = self.clock.poll_time_lags_write(instant, is_sequencing) {
            self.effects.start_store_request(Operation::TimeLags(tag), request);
        }
        if let Some(request) = self.replica.get_staleness(instant).and_then(|_| self.clock.poll_lease_check(instant)) {
            self.effects.start_store_request(Operation::CheckLease, request);
        }
        let is_checkpointer = match &self.role {
            _ if let Some(follower) = &self.mirroring.follower => follower.is_checkpointer(instant),
            // No leader may exist until a replay has ended.
            _ if self.replica.is_replay_paused() => true,
            Role::Leader(leader) => leader.is_checkpointer(),
            Role::Follower(follower) => follower.is_checkpointer(),
            Role::Stopped => false,
        };
        let has_leader = self.mirroring.follower.is_none() && self.get_role().1.is_some();
        let has_duty = (is_checkpointer || has_leader).then_some(is_checkpointer);
        if self.duty_release.poll_release(instant, has_duty, self.replica.state.get_checkpoint().cursor.head.position) {
            self.effects.push(Output::StopCheckpoints);
        }
        let log_time = self.clock.get_time(instant);
        self.replica.log_time = if self.clock.is_provisional() { Default::default() } else { log_time };
        self.replica.run_due_work((instant, log_time), is_checkpointer, &mut self.effects);
        Ok(())
    }

    fn update_clock(&mut self, now: Now) {
        let (head_time, catalog) = (self.get_log_head().time, self.replica.state.get_catalog());
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        self.clock.follow_log(now, (head_time, catalog), leader.is_some_and(|leader| leader.is_sequencing()));
        // A leader's own batches would undo each correction of its estimate that exceeds the skew.
        if !leader.is_some_and(|leader| leader.has_reached_time(head_time)) {
            self.clock.raise_time(now.instant, head_time);
        }
    }

    fn request_time_lags(&mut self, now: Instant) {
        if let Some((tag, request)) = self.clock.poll_time_lags_read(now) {
            self.effects.start_store_request(Operation::TimeLags(tag), request);
        }
    }

    /// Passes this node's submissions and barrier requests to the leader, which may be itself.
    fn run_role(&mut self, now: Now) -> Result<(), LogError> {
        let view = self.get_leader_view(now.instant);
        if view.is_taking_over {
            self.timeouts.extend_failover(now.instant);
        }
        let (instant, replica, effects) = (now.instant, &mut self.replica, &mut self.effects);
        let is_current = replica.get_fresh_until().is_some_and(|fresh_until| fresh_until > instant);
        let load_report =
            self.advisor.run_due_work(instant, &view, is_current, self.timeouts.get_put_latency(), effects);
        while let Some(connection_id) = self.advisor.poll_disconnect() {
            effects.push(Output::DisconnectClient(connection_id));
            self.directory.handle_closed(connection_id);
            self.reads.handle_closed(connection_id);
            self.ingress.handle_closed(connection_id);
        }
        let advance_request = self.reads.poll_advance_request(instant, effects);
        if matches!(advance_request, Some(PeerMessage::AdvanceLog { min_time }) if min_time <= replica.log_time) {
            self.ingress.request_entry(instant, &view);
        }
        self.ingress.run_due_work(instant, &view, replica, effects);
        let barrier_request = self.reads.poll_barrier_request(instant, replica, effects);
        let requests = [barrier_request, advance_request].into_iter().flatten();
        let messages = std::iter::from_fn(|| self.ingress.poll_forward(instant)).chain(requests);
        match &mut self.role {
            Role::Leader(leader) => {
                if self.directory.poll_refresh(instant, view.follower_count) {
                    self.directory.record_list(instant, &leader.list_node_addresses(), effects);
                }
                if let Some(members) = leader.poll_members(instant, effects) {
                    Arc::make_mut(&mut self.members).all = members;
                }
                messages.for_each(|message| leader.handle_request(instant, None, message));
                let context = LeaderContext { now, replica, clock: &mut self.clock, timeouts: &self.timeouts, effects };
                for (barrier, keys) in leader.run_due_work(context)? {
                    effects.wake_at(instant);
                    self.reads.handle_barrier(&barrier, &keys, &replica.state);
                }
                while let Some((request_number, reply)) = leader.poll_own_reservation(effects) {
                    self.ingress.handle_reservation(request_number, reply, effects);
                    effects.wake_at(instant);
                }
            }
            Role::Follower(follower) => messages
                .chain(self.clock.poll_request(instant))
                .chain(load_report)
                .for_each(|message| follower.send_to_leader(message, effects)),
            Role::Stopped => {}
        }
        self.answer_committed();
        Ok(())
    }

    fn get_leader_view(&self, now: Instant) -> LeaderView {
        let view = match &self.role {
            _ if self.mirroring.follower.is_some() => LeaderView::default(),
            Role::Leader(leader) => leader.get_view(now, &self.timeouts),
            Role::Follower(follower) => follower.get_view(now, &self.timeouts),
            Role::Stopped => LeaderView { health: LeaderHealth::Unreachable, ..LeaderView::default() },
        };
        // Without a checkpoint, only the log can show whether it has a claim.
        let is_log_unread =
            self.replica.get_cursor().get_claim_format_version().is_none() && self.replica.get_staleness(now).is_none();
        LeaderView {
            is_partitioned: view.is_partitioned || self.older_format.is_some() || self.lacks_mirror_reports(now),
            detection_delay: self.timeouts.get_detection_delay(),
            is_access_impaired: self.own_access.is_impaired && !is_planted(PlantedBug::KeepClientsWithoutStore),
            is_shedding: self.own_access.is_degraded() || self.is_drained,
            is_drained: self.is_drained,
            is_format_unconfirmed: self.replica.find_older_format().is_some() || is_log_unread,
            ..view
        }
    }

    fn handle_reader_events(&mut self, now: Instant) {
        while !self.replica.is_replaying()
            && let Some(event) = self.replica.reader.poll_event()
        {
            match &event {
                ReaderEvent::Current { started_at } => {
                    self.replica.mark_current_by_store(*started_at);
                    self.replica
                        .limit_proof(Some(*started_at))
                        .into_iter()
                        .for_each(|time| self.reads.handle_current(time));
                }
                ReaderEvent::BelowFloor => self.effects.push(Output::ReloadCheckpoint),
                ReaderEvent::SlotFound(slot) if **slot == Slot::Fence => self.seal_wait.record_fence(now),
                ReaderEvent::SlotFound(_) | ReaderEvent::ReachedEnd { .. } | ReaderEvent::AwaitingCopy => {}
            }
            if let Role::Follower(follower) = &mut self.role {
                follower.handle_reader_event(now, &event, &self.timeouts);
            }
        }
    }

    fn answer_committed(&mut self) {
        while let Some(batch) = self.replica.poll_applied() {
            self.ingress.answer_batch(self.ran_at, &batch, &self.replica, &mut self.effects);
        }
    }

    fn handle_leader_change(&mut self, now: Instant) {
        if self.replica.get_staleness(now).is_some() {
            self.timeouts.record_failover(now);
        }
        self.ingress.forward_pending();
        self.reads.request_barrier_again();
        self.clock.request_again(now);
    }

    fn step_down(&mut self, now: Instant, event: WriterEvent, successor_address: Option<&str>) {
        tracing::warn!(reason = ?event, "no longer leading");
        if event == WriterEvent::BelowFloor {
            self.effects.push(Output::ReloadCheckpoint);
        }
        self.seal_wait.record_own_deposal(now);
        let is_partitioned = successor_address.is_none()
            && matches!(&self.role, Role::Leader(leader) if leader.is_partitioned(now, &self.timeouts));
        let follower = Follower::new_deposed(now, &self.config, successor_address, is_partitioned);
        self.leave_role(Role::Follower(Box::new(follower)), true);
    }

    fn stop(&mut self, result: Result<(), LogError>) {
        if let Err(LogError::Sealed(seal)) = &result {
            return self.handle_seal(seal);
        }
        self.leave_role(Role::Stopped, false);
        self.effects.push(Output::Stopped(result));
    }

    fn leave_role(&mut self, next_role: Role, is_deposed: bool) {
        self.stop_mirror_copy();
        self.effects.cancel_role_operations();
        if let Role::Leader(leader) = std::mem::replace(&mut self.role, next_role) {
            leader.announce_step_down(is_deposed, &mut self.effects);
        }
    }
}
