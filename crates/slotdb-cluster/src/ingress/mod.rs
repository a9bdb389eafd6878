//! The submissions of this node's clients, from arrival until their verdict is applied here.
//!
//! A pending submission is answered by the first of: its entry in an applied batch, or a lookup
//! that finds it already applied. From when it has credit until then, or until its deadline, it is sent to each
//! new leader, and to the inbox when its route or the leader's health calls for that. An abort is sent
//! nowhere until the resolver releases it.

mod credits;
mod direct_writer;
mod inbox_results;
pub(crate) mod inline_budget;
pub(crate) mod pacing;
mod pending;
mod pending_table;
mod routing;
pub(crate) mod segment_writer;
mod stage_times;
mod sweep;
mod verdicts;
pub(crate) mod write_runs;

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::{ConnectionId, IntentId, Position};
use slotdb_format::log::{Batch, StoredVerdict};
use slotdb_format::time::Instant;
use slotdb_format::wire::{
    ClientResponse, EncodedSubmission, FlowStatus, SizeClass, SubmissionGroup, WriteCharge, WriteLimit, get_timeout_ms,
    v3,
};
use slotdb_format::write_stage::is_sampled;
use slotdb_format::writer_day::WriterDay;
use slotdb_txn::{IntentStatus, LoadedRecords, Snapshot};

use self::credits::{AccountedUsage, Credits};
use self::direct_writer::DirectWriter;
use self::inline_budget::SeparableValues;
use self::pending::{ForwardQueue, Lookup, Pending, Stage, ValuePlacement};
use self::pending_table::PendingTable;
use self::segment_writer::SegmentWriter;
use self::stage_times::ForwardTimes;
use self::sweep::{MAX_STEP_SUBMISSIONS, Sweep};
use self::verdicts::send_verdict;
use super::inbox::InboxWriter;
use super::replica::Replica;
use super::{NodeConfig, Output, RepeatedVerdict};
use crate::election::leader_view::{LeaderHealth, LeaderView};
use crate::inbox::abort_list_reader::AbortListReader;
use crate::inbox::direct_path::DirectPath;
use crate::inbox::resolver::{MAX_LISTED_IDS, Resolver};
use crate::inbox::retirement::Retirements;
use crate::ingress::pacing::Pacing;
use crate::ingress::write_runs::{CommittedRun, ReceivedSubmission};
use crate::node::effects::Effects;
use crate::reads::purge_check::PurgeCheck;
use crate::wire::PeerMessage;

pub(super) struct Ingress {
    pub credits: Credits,
    /// Buffers of `answer_batch`.
    answered_usages: Vec<AccountedUsage>,
    committed_run: Vec<(EncodedSubmission, Position)>,
    pending: PendingTable<Pending>,
    /// See [`ReceivedSubmission::with_checked_repeats`].
    checked_connections: HashSet<ConnectionId>,
    /// Incremented when every id must be looked up again.
    state_generation: u32,
    /// When the state last skipped entries.
    skipped_at: Option<Instant>,
    /// That of the state when every id was last looked up.
    first_writer_day: WriterDay,
    /// The time that each write acknowledged since the last report spent on this node.
    write_durations: Vec<Duration>,
    health: LeaderHealth,
    forward_queue: ForwardQueue,
    is_forward_due: bool,
    forward_times: ForwardTimes,
    /// That of the last step's [`Pacing`].
    pub poll_interval: Duration,
    fold_requests: VecDeque<PeerMessage>,
    inbox: InboxWriter,
    direct_writer: DirectWriter,
    direct_path: DirectPath,
    pub abort_list: AbortListReader,
    pub resolver: Resolver,
    pub retirements: Retirements,
    sweep: Sweep,
    /// Only the fields that count writes are used.
    counters: FlowStatus,
}

impl Ingress {
    pub fn new(config: &NodeConfig) -> Self {
        // Finding the latest version now keeps that search out of the first acknowledgement.
        let mut abort_list = AbortListReader::default();
        abort_list.request_check();
        Self {
            credits: Credits::new(&config.tuning),
            answered_usages: Vec::new(),
            committed_run: Vec::new(),
            pending: PendingTable::default(),
            checked_connections: HashSet::default(),
            state_generation: 0,
            skipped_at: None,
            first_writer_day: WriterDay::default(),
            write_durations: Vec::new(),
            health: LeaderHealth::default(),
            forward_queue: ForwardQueue {
                submissions: Default::default(),
                segments: SegmentWriter::new(config),
                generation: 0,
                is_leader_unreachable: false,
            },
            is_forward_due: false,
            forward_times: ForwardTimes::default(),
            poll_interval: Duration::ZERO,
            fold_requests: VecDeque::new(),
            inbox: InboxWriter::new(config.node_id),
            direct_writer: DirectWriter::new(config.tuning.max_fold_delay),
            direct_path: DirectPath::new(config.tuning.max_fold_delay),
            abort_list,
            resolver: Resolver::default(),
            retirements: Retirements::default(),
            sweep: Sweep::default(),
            counters: FlowStatus::default(),
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_flow_status(&self) -> FlowStatus {
        FlowStatus { credit_limit: self.credits.compute_limits().bulk as u64, ..self.counters }
    }

    /// `accepts_credit` says that the client knows credit limits. A new write on the log's route takes only the loop.
    pub fn handle_submissions(
        &mut self,
        now: Instant,
        (connection_id, accepts_credit): (ConnectionId, bool),
        submissions: Vec<ReceivedSubmission>,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        let state_bytes = if replica.is_memory_above(0) { replica.state.get_memory_bytes() } else { 0 };
        let (account, usage) = self.credits.open_account(connection_id);
        account.accepts_credit |= accepts_credit;
        let (mut duplicates, mut unrouted_ids, loaded) = (Vec::new(), Vec::new(), LoadedRecords::default());
        if submissions.first().is_some_and(|submission| submission.checks_repeats) {
            self.checked_connections.insert(connection_id);
        }
        let has_v4_peers = replica.state.get_catalog().get_cluster_version() < ClusterVersion::V5;
        for ReceivedSubmission {
            mut submission,
            mut copy,
            route,
            is_never_stored,
            is_urgent,
            separable_bytes,
            read_at,
            ..
        } in submissions
        {
            if let Some(read_at) = read_at {
                let timeout_ms = get_timeout_ms(now, submission.get_deadline(read_at));
                submission = submission.with_timeout_ms(timeout_ms);
            }
            if has_v4_peers && let Some(converted) = v3::convert_for_peers(&submission) {
                (submission, copy) = (converted.clone(), converted);
            }
            let intent_id = submission.get_id();
            account.has_dated_writer |= intent_id.writer_id.is_dated() && !submission.is_abort();
            if self.pending.contains_key(&intent_id) {
                duplicates.push(submission);
                continue;
            }
            let charge = WriteCharge::new(submission.get_byte_count(), is_urgent);
            // One round of the resolver decides this many ids, however low the limit for writes is.
            let is_exempt = |limit: &WriteLimit| {
                matches!(limit, WriteLimit::PendingCount(_))
                    && submission.is_abort()
                    && self.pending.len() < MAX_LISTED_IDS
            };
            let node_limit = usage.find_exceeded_limit(charge, state_bytes).filter(|limit| !is_exempt(limit));
            let mut limit = node_limit.or_else(|| account.find_exceeded_limit(&submission, charge));
            let (segments, mut is_inline) = (&mut self.forward_queue.segments, separable_bytes == 0);
            if let Some(stalled_limit) = segments.find_stalled_limit(now, is_urgent)
                && limit.is_none()
                && !is_inline
            {
                is_inline = !segments.needs_segment(now, SeparableValues { byte_count: separable_bytes, is_urgent });
                limit = Some(stalled_limit).filter(|_| !is_inline);
            }
            if let Some(limit) = limit {
                effects.counters.refusal_count += 1;
                self.counters.record_refusal(limit);
                let error = account.create_refusal(limit).into();
                effects.respond(connection_id, ClientResponse::SubmitFailed { intent_id, error });
                continue;
            }
            let accounted = account.add_submission(connection_id, &submission, charge, usage);
            if !accounted.has_credit() {
                submission.detach_from_arena();
            }
            let mut pending = Pending::new(now, connection_id, submission, route, accounted);
            (pending.is_never_stored, pending.is_urgent) = (is_never_stored, is_urgent);
            if !is_inline {
                pending.values = ValuePlacement::Undecided { separable_bytes };
            }
            if accounted.has_credit() && matches!(pending.stage, Stage::LogOnly) {
                pending.forward_copy(now, copy, &mut self.forward_queue);
                if self.health < LeaderHealth::Unreachable
                    && matches!(replica.state.get_intent_status(intent_id, &loaded), Ok(IntentStatus::NotApplied))
                {
                    pending.lookup = Lookup::NotApplied { state_generation: self.state_generation };
                }
            }
            if pending.lookup == Lookup::Needed && accounted.has_credit() {
                unrouted_ids.push(intent_id);
            }
            self.pending.insert(intent_id, pending);
        }
        duplicates.iter().for_each(|submission| self.handle_duplicate(now, connection_id, submission, effects));
        unrouted_ids.into_iter().for_each(|intent_id| self.advance_pending(now, intent_id, &loaded, replica, effects));
    }

    fn handle_duplicate(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        submission: &EncodedSubmission,
        effects: &mut Effects,
    ) {
        let intent_id = submission.get_id();
        let Some(pending) = self.pending.get_mut(&intent_id) else { return };
        if pending.iter_connections().all(|known_id| known_id != connection_id) {
            pending.other_connections.push(connection_id);
        }
        pending.deadline = pending.deadline.max(submission.get_deadline(now));
        if submission.is_abort() && !pending.is_withheld() {
            // The resolver needs a verdict, so nobody is told `Stored` from here on.
            pending.require_verdict();
            self.credits.force_credit(&mut pending.accounted);
            pending.forward(now, &mut self.forward_queue);
        } else if pending.is_attempt_ending(now) {
            pending.forward(now, &mut self.forward_queue);
        } else if pending.is_stored()
            && let Some(response) = pending.create_acknowledgement()
        {
            effects.respond(connection_id, response);
        }
    }

    fn remove_pending(&mut self, intent_id: IntentId) -> Option<Pending> {
        self.pending.remove(&intent_id).inspect(|pending| self.credits.release_usages(&[pending.accounted]))
    }

    /// `get_snapshot` gives the state that a rejection's row is read from. `entry_position` is that of the id's entry, if
    /// that has just been applied.
    fn answer_with_verdict(
        &mut self,
        now: Instant,
        pending: &Pending,
        (verdict, entry_position): (&StoredVerdict, Option<Position>),
        get_snapshot: impl Fn() -> Snapshot,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        if !pending.is_stored() {
            self.write_durations.push(now - pending.received_at);
        }
        // A new entry has all of its verdict, except for the results of an idempotency key's first use.
        let purge = match entry_position.is_some() && !verdict.outcome.has_results() {
            true => PurgeCheck::Excluded,
            false => replica.check_purge(Position(verdict.position.0.saturating_sub(1)), now, replica.log_time),
        };
        for connection_id in pending.iter_connections() {
            let has_results = verdict.outcome.has_results();
            let is_checked =
                entry_position != Some(verdict.position) && self.checked_connections.contains(&connection_id);
            let repeat = is_checked.then(|| RepeatedVerdict {
                is_resolve: pending.submission.is_abort() || pending.submission.is_key_resolve(),
                batch: replica.find_batch(verdict.position).filter(|_| purge == PurgeCheck::Excluded).cloned(),
            });
            send_verdict(
                connection_id,
                pending.submission.get_id(),
                (verdict, purge, repeat),
                &get_snapshot,
                (replica, has_results),
                effects,
            );
        }
    }

    /// `replica` has applied `batch`, and has installed no checkpoint since.
    pub fn answer_batch(&mut self, now: Instant, batch: &Batch, replica: &Replica, effects: &mut Effects) {
        let mut run_connection_id = ConnectionId(0);
        for (position, entry) in batch.iter_entry_refs() {
            let Some((intent_id, _)) = entry.get_intent() else { continue };
            effects.counters.applied_intent_count += 1;
            let Some(pending) = self.pending.remove(&intent_id) else { continue };
            self.answered_usages.push(pending.accounted);
            if is_sampled(position) {
                self.forward_times.report_stages(now, &pending, effects);
            }
            // Any other submission may be slow by its own cost, and so says nothing about how soon a fold would come.
            if pending.submission.is_insert() && pending.submission.get_size_class() == SizeClass::BASE {
                self.direct_path.record_answer(pending.received_at);
            }
            if entry.is_committed_without_results() && pending.other_connections.is_empty() && !pending.is_stored() {
                if pending.connection_id != run_connection_id {
                    self.send_committed_run(std::mem::replace(&mut run_connection_id, pending.connection_id), effects);
                }
                self.write_durations.push(now - pending.received_at);
                self.committed_run.push((pending.submission, position));
                continue;
            }
            let verdict = entry.get_origin().expect("the entry has an intent").to_stored_verdict(position);
            let get_snapshot =
                || replica.state.get_snapshot_at(position).expect("no checkpoint passes an unanswered batch");
            self.answer_with_verdict(now, &pending, (&verdict, Some(position)), get_snapshot, replica, effects);
        }
        self.send_committed_run(run_connection_id, effects);
        self.forward_queue.segments.budget.record_batch(batch.entries.len(), self.answered_usages.len());
        self.credits.release_usages(&self.answered_usages);
        self.answered_usages.clear();
        self.report_write_durations(effects);
    }

    fn send_committed_run(&mut self, connection_id: ConnectionId, effects: &mut Effects) {
        if !self.committed_run.is_empty() {
            let run = CommittedRun(self.committed_run.drain(..).collect());
            effects.push(Output::RespondCommitted { connection_id, run });
        }
    }

    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.sweep.record_closed(connection_id);
        self.checked_connections.remove(&connection_id);
        // While many connections close, a sweep of a long table for each would occupy the node's thread.
        if self.credits.handle_closed(connection_id) && self.pending.len() <= MAX_STEP_SUBMISSIONS {
            self.sweep.request_sweep();
        }
    }

    /// Sends another node's submissions to the leader once, with this node's own.
    pub fn relay_submissions(&mut self, submissions: SubmissionGroup) {
        submissions.into_iter().for_each(|submission| self.forward_queue.submissions.push(submission));
    }

    /// Does through the inbox what [`PeerMessage::AdvanceLog`] does, if this node cannot reach the leader.
    pub fn request_entry(&mut self, now: Instant, view: &LeaderView) {
        if view.health == LeaderHealth::Unreachable {
            self.inbox.request_entry(now);
        }
    }

    /// Sends every forwarded submission again.
    pub fn forward_pending(&mut self) {
        self.forward_queue.generation = self.forward_queue.generation.wrapping_add(1);
        self.sweep.request_sweep();
    }

    pub fn handle_skipped_entries(&mut self, now: Instant) {
        self.skipped_at = Some(now);
        self.recheck_pending();
    }

    /// Looks every id up again.
    fn recheck_pending(&mut self) {
        self.state_generation = self.state_generation.wrapping_add(1);
        self.sweep.request_sweep();
    }

    pub fn poll_forward(&mut self, now: Instant) -> Option<PeerMessage> {
        let submissions = if self.is_forward_due { self.forward_queue.submissions.take_group() } else { None };
        submissions
            .map(|submissions| PeerMessage::Forward { submissions, inbox_name: None })
            .or_else(|| self.fold_requests.pop_front())
            .or_else(|| self.direct_writer.messages.pop_front())
            .or_else(|| self.credits.poll_report(now))
    }

    pub fn run_due_work(&mut self, now: Instant, view: &LeaderView, replica: &mut Replica, effects: &mut Effects) {
        let health = view.health;
        let pacing = Pacing::new(
            view.follower_count,
            view.is_local,
            self.credits.get_base_class_cost() / 2,
            &replica.get_cursor(),
        );
        self.poll_interval = pacing.poll_interval;
        self.forward_queue.segments.update_state(now, view.follower_count + 1, replica);
        self.direct_path.detection_delay = view.detection_delay;
        self.credits.set_leader_limit(view.grant.map(|grant| grant.limit), view.follower_count + 1);
        view.grant.into_iter().for_each(|grant| self.sweep.record_resend_token(now, grant.resend_token));
        let first_writer_day = replica.state.get_catalog().get_first_writer_day();
        if std::mem::replace(&mut self.first_writer_day, first_writer_day) != first_writer_day {
            self.recheck_pending();
        }
        self.acknowledge_confirmed(now, replica, effects);
        let is_unreachable = health == LeaderHealth::Unreachable;
        if std::mem::replace(&mut self.forward_queue.is_leader_unreachable, is_unreachable) != is_unreachable {
            self.sweep.request_sweep();
        }
        self.health = health;
        let is_pending = |intent_id: &IntentId| self.pending.contains_key(intent_id);
        self.direct_path.update_state(
            now,
            is_unreachable,
            replica.get_staleness(now),
            &effects.store_latency.put,
            is_pending,
        );
        self.run_sweep_step(now, replica, effects);
        while let Some(intent_id) = self.credits.poll_released(effects) {
            if !self.drop_if_unawaited(now, intent_id)
                && let Some(pending) = self.pending.get_mut(&intent_id)
            {
                self.credits.force_credit(&mut pending.accounted);
                self.advance_pending(now, intent_id, &LoadedRecords::default(), replica, effects);
            }
        }
        self.direct_writer.run_due_work(now, view.grant.map(|_| pacing.inbox_interval), effects);
        self.reroute_failed_inserts(now, replica, effects);
        if !view.is_format_unconfirmed {
            self.release_aborts(now, replica, effects);
            self.release_retirements(now, replica, effects);
            self.inbox.run_due_work(now, pacing.inbox_interval, effects);
        }
        self.abort_list.run_due_work(now, effects);
        self.run_segment_writer(now, view.follower_count + 1, replica, effects);
        self.is_forward_due = !self.forward_queue.submissions.is_empty()
            && effects.poll_deadline(now, self.forward_times.get_latest() + pacing.forward_interval);
        if self.is_forward_due {
            self.forward_times.record_forward(now);
        }
        self.report_write_durations(effects);
    }

    pub fn get_segment_writer(&mut self) -> &mut SegmentWriter {
        &mut self.forward_queue.segments
    }

    pub fn get_backlog_share(&self) -> f64 {
        self.forward_queue.segments.backlog_share
    }

    /// Forwards the writes that have left the segment writer.
    fn run_segment_writer(&mut self, now: Instant, node_count: usize, replica: &Replica, effects: &mut Effects) {
        self.forward_queue.segments.run_due_work(now, node_count, replica, effects);
        while let Some((intent_id, stored)) = self.forward_queue.segments.finished.pop_front() {
            if let Some(pending) = self.pending.get_mut(&intent_id)
                && matches!(pending.values, ValuePlacement::Storing)
            {
                pending.values = stored.map_or(ValuePlacement::Inline, ValuePlacement::Stored);
                pending.forward(now, &mut self.forward_queue);
            }
        }
    }

    fn report_write_durations(&mut self, effects: &mut Effects) {
        if !self.write_durations.is_empty() {
            effects.push(Output::RecordWriteDurations(self.write_durations.split_off(0)));
        }
    }
}
