//! The leader's end of the messages to and from its scheduler, which runs on another thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{Batch, CompressedEntries};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::SubmissionGroup;
use slotdb_log::LogWriter;
use slotdb_txn::scheduler::{
    BACKGROUND_INTERVAL, BacklogStatus, Command, LeaderClock, QueuedBytes, Scheduler, SchedulerLimits,
};
use slotdb_txn::{Sequencer, Snapshot, State};

use crate::node::effects::Effects;
use crate::{OperationId, Output};

/// Bounds each part of [`QueuedBytes`]. Credit keeps it far lower. A submission that does not fit stays
/// in the inbox, or at its node until `resend_token` changes.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// No batch is requested while this much is written and not committed.
const MAX_UNCOMMITTED_BYTES: usize = 64 << 20;
/// Under load, the round trip to the scheduler takes longer than the interval between two slots.
const MAX_REQUESTED_BATCH_COUNT: usize = 4;

/// The fields of a [`slotdb_txn::scheduler::Report::Batch`].
pub(super) struct ClosedBatch {
    pub closed_at: Instant,
    pub time: Timestamp,
    pub entries: CompressedEntries,
}

pub(super) struct SchedulerLink {
    pub operation_id: OperationId,
    /// Sent by the next [`Self::send_commands`], after the log time.
    commands: Vec<Command>,
    /// Writes, and the commands that release writes, while the leader's clock is not current.
    held_commands: Vec<Command>,
    /// A tick has been sent for `held_commands`, and no batch has followed.
    is_tick_requested: bool,
    queued_bytes: QueuedBytes,
    /// The arrival time and the unreleased bytes of the groups in `queued_bytes.forwarded`, oldest first.
    arrivals: VecDeque<(Instant, usize)>,
    /// Submissions have been discarded since `resend_token` last changed.
    has_overflowed: bool,
    resend_token: u64,
    /// The state that the scheduler has, and the end of this leader's committed batches. `None` before the start.
    sent_state: Option<(Snapshot, Position)>,
    sent_at: Instant,
    is_congested: bool,
    is_memory_low: bool,
    /// The batches that [`Self::poll_batch`] has yet to return, and the number of the first.
    requested_batch_count: usize,
    next_batch_number: u64,
    closed_batches: BTreeMap<u64, ClosedBatch>,
}

impl SchedulerLink {
    pub fn start_scheduler(now: Instant, limits: SchedulerLimits, effects: &mut Effects) -> Self {
        let operation_id = effects.allocate_operation_id();
        effects.push(Output::StartScheduler { operation_id, scheduler: Box::new(Scheduler::new(limits)) });
        Self {
            operation_id,
            commands: Vec::new(),
            held_commands: Vec::new(),
            is_tick_requested: false,
            queued_bytes: QueuedBytes::default(),
            arrivals: VecDeque::new(),
            has_overflowed: false,
            resend_token: now.0,
            sent_state: None,
            sent_at: Instant(0),
            is_congested: false,
            is_memory_low: false,
            requested_batch_count: 0,
            next_batch_number: 0,
            closed_batches: BTreeMap::new(),
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.queued_bytes.forwarded.max(self.queued_bytes.inbox) < MAX_QUEUED_BYTES
    }

    /// Each doubling of the submissions' mean size lowers the limit, so larger ones never keep smaller ones out.
    pub fn has_capacity_for(&self, submissions: &SubmissionGroup, inbox_name: Option<InboxName>) -> bool {
        let queued_bytes = if inbox_name.is_some() { self.queued_bytes.inbox } else { self.queued_bytes.forwarded };
        let mean_bytes = submissions.get_byte_count() / submissions.len().max(1);
        queued_bytes < MAX_QUEUED_BYTES - MAX_QUEUED_BYTES / 64 * mean_bytes.max(1).ilog2() as usize
    }

    pub fn submit_group(&mut self, now: Instant, submissions: SubmissionGroup, inbox_name: Option<InboxName>) {
        let QueuedBytes { forwarded, inbox } = &mut self.queued_bytes;
        *if inbox_name.is_some() { inbox } else { forwarded } += submissions.get_byte_count();
        match self.arrivals.back_mut() {
            _ if inbox_name.is_some() => {}
            Some((received_at, byte_count)) if *received_at == now => *byte_count += submissions.get_byte_count(),
            _ => self.arrivals.push_back((now, submissions.get_byte_count())),
        }
        self.commands.push(Command::Submit { submissions, inbox_name, received_at: now });
    }

    pub fn fold_objects(&mut self, objects: Vec<(InboxName, SubmissionGroup)>) {
        if !objects.is_empty() {
            self.queued_bytes.inbox +=
                objects.iter().map(|(_, submissions)| submissions.get_byte_count()).sum::<usize>();
            self.commands.push(Command::Fold(objects));
        }
    }

    pub fn finish_search(&mut self, started_at: Instant, has_damaged_object: bool) {
        self.commands.push(Command::FinishSearch { started_at, has_damaged_object });
    }

    pub fn finish_listing(&mut self, started_at: Instant, log_time: Timestamp) {
        self.commands.push(Command::FinishListing { started_at, log_time });
    }

    /// The leader's first batch follows `state` and then the `inherited` batches.
    pub fn start_sequencer(&mut self, database_id: DatabaseId, state: &State, inherited: Vec<Arc<Batch>>) {
        self.sent_state = Some((state.get_snapshot(), state.get_position()));
        let sequencer = Box::new(Sequencer::new(state).with_database_id(database_id));
        self.commands.push(Command::Start { sequencer, inherited });
    }

    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        self.commands.push(Command::RaiseClusterVersion(version));
    }

    pub fn change_mirror(&mut self, setting: slotdb_format::model::MirrorSetting) {
        self.commands.push(Command::ChangeMirror(Box::new(setting)));
    }

    pub fn append_tick(&mut self) {
        self.commands.push(Command::AppendTick);
    }

    /// Keeps back what would be sequenced at the scheduler's old log time. If `is_log_idle` and a write or a read waits,
    /// it appends a tick, since the response to that PUT is a sample of the store's clock.
    pub fn hold_writes(&mut self, is_log_idle: bool, is_read_waiting: bool) {
        let is_write = |command: &Command| matches!(command, Command::Submit { .. } | Command::Fold(_));
        self.held_commands.extend(self.commands.extract_if(.., |command| {
            is_write(command) || matches!(command, Command::FinishSearch { .. } | Command::FinishListing { .. })
        }));
        if is_log_idle && !self.is_tick_requested && (is_read_waiting || self.held_commands.iter().any(is_write)) {
            self.is_tick_requested = true;
            self.append_tick();
        }
    }

    pub fn release_writes(&mut self) {
        self.commands.splice(..0, self.held_commands.drain(..));
    }

    pub fn has_sequencer(&self) -> bool {
        self.sent_state.is_some()
    }

    /// Requests a batch for each slot that `writer` may start. A leader with zonal buckets may replace its writer, whose
    /// window might then not hold several batches, so it passes `false` as `may_request_ahead`.
    pub fn request_batches(
        &mut self,
        now: Instant,
        writer: &LogWriter,
        may_request_ahead: bool,
        effects: &mut Effects,
    ) {
        let has_capacity = || {
            let sizes = writer.iter_uncommitted().map(|batch| batch.encoded.header.uncompressed_bytes as usize);
            sizes.sum::<usize>() < MAX_UNCOMMITTED_BYTES
        };
        if self.requested_batch_count == 0 && effects.poll_deadline(now, writer.get_next_slot_time()) && has_capacity()
        {
            if writer.needs_repeat_slot(now) {
                self.append_tick();
            }
            self.request_batch(Command::CloseBatch);
        }
        while may_request_ahead
            && (1..MAX_REQUESTED_BATCH_COUNT).contains(&self.requested_batch_count)
            && writer.needs_repeat_slot(now)
            && let Some(interval) = writer.get_further_interval(self.requested_batch_count).filter(|_| has_capacity())
        {
            self.request_batch(Command::CloseFurtherBatch { interval });
        }
    }

    fn request_batch(&mut self, command: Command) {
        self.requested_batch_count += 1;
        self.commands.push(command);
    }

    pub fn record_batch(&mut self, number: u64, batch: ClosedBatch) {
        self.closed_batches.insert(number, batch);
    }

    /// The recorded batches in log order.
    pub fn poll_batch(&mut self) -> Option<ClosedBatch> {
        let batch = self.closed_batches.remove(&self.next_batch_number)?;
        self.next_batch_number += 1;
        (self.requested_batch_count, self.is_tick_requested) = (self.requested_batch_count.saturating_sub(1), false);
        Some(batch)
    }

    pub fn record_commit(&mut self, position: Position) {
        self.sent_state.iter_mut().for_each(|(_, committed_position)| *committed_position = position);
    }

    pub fn record_progress(&mut self, released_bytes: QueuedBytes, backlog: BacklogStatus) {
        self.queued_bytes.forwarded -= released_bytes.forwarded;
        self.queued_bytes.inbox -= released_bytes.inbox;
        let mut remaining_bytes = released_bytes.forwarded;
        while let Some((_, byte_count)) = self.arrivals.pop_front_if(|(_, byte_count)| *byte_count <= remaining_bytes) {
            remaining_bytes -= byte_count;
        }
        self.arrivals.front_mut().into_iter().for_each(|(_, byte_count)| *byte_count -= remaining_bytes);
        self.has_overflowed |= backlog.has_overflowed;
        if self.has_overflowed && !backlog.is_nearly_full && self.queued_bytes.forwarded < MAX_QUEUED_BYTES / 2 {
            (self.has_overflowed, self.resend_token) = (false, self.resend_token + 1);
        }
    }

    pub fn record_overflow(&mut self) {
        self.has_overflowed = true;
    }

    pub fn get_resend_token(&self) -> u64 {
        self.resend_token
    }

    /// How long the oldest forwarded submission has waited to be classified. Exact right after `record_progress`.
    pub fn get_queueing_delay(&self, now: Instant) -> Duration {
        self.arrivals.front().map_or(Duration::ZERO, |(received_at, _)| now - *received_at)
    }

    pub fn update_state(&mut self, state: &State, is_congested: bool, is_memory_low: bool) {
        if let Some((sent, committed_position)) = &mut self.sent_state
            && state.get_position() == *committed_position
            && *sent != state.get_snapshot()
        {
            *sent = state.get_snapshot();
            self.commands.push(Command::AdvanceState(state.get_view()));
        }
        if (is_congested, is_memory_low) != (self.is_congested, self.is_memory_low) {
            (self.is_congested, self.is_memory_low) = (is_congested, is_memory_low);
            self.commands.push(Command::SetCongested { is_congested, is_memory_low });
        }
    }

    /// Sends the log time `time`, and keeps the other commands for [`Self::send_commands`].
    pub fn send_time(&mut self, now: Instant, time: (Timestamp, LeaderClock), effects: &mut Effects) {
        let commands = std::mem::take(&mut self.commands);
        self.send_commands(now, time, Timestamp(0), effects);
        self.commands = commands;
    }

    /// `time` is the log time, and `awaited_time` the latest one that a read has asked for since the last call.
    pub fn send_commands(
        &mut self,
        now: Instant,
        (time, clock): (Timestamp, LeaderClock),
        awaited_time: Timestamp,
        effects: &mut Effects,
    ) {
        if !self.commands.is_empty() || awaited_time > Timestamp(0) || now - self.sent_at >= BACKGROUND_INTERVAL {
            self.sent_at = now;
            self.commands.insert(0, Command::AdvanceTime { time, awaited_time, clock });
            effects.push(Output::Schedule(std::mem::take(&mut self.commands)));
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{IntentId, Sequence, WriterId};
    use slotdb_format::model::{Intent, Operation, Submission};
    use slotdb_format::wire::EncodedSubmission;

    use super::*;

    fn start_link() -> SchedulerLink {
        SchedulerLink::start_scheduler(Instant(0), SchedulerLimits::default(), &mut Effects::default())
    }

    #[test]
    fn queueing_delay_is_the_age_of_the_oldest_unreleased_submission() {
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
        let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Abort };
        let submission = EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent });
        let mut link = start_link();
        for time_us in [1000, 3000] {
            link.submit_group(Instant(time_us), vec![submission.clone(); 2].into(), None);
        }
        let delays_ms = [1, 2, 1].map(|released_count| {
            let released_bytes = QueuedBytes { forwarded: submission.get_byte_count() * released_count, inbox: 0 };
            link.record_progress(released_bytes, BacklogStatus::default());
            link.get_queueing_delay(Instant(10_000)).as_millis()
        });
        assert_eq!(delays_ms, [9, 7, 0]);
    }

    #[test]
    fn batch_whose_report_is_early_waits_for_the_previous_one() {
        let mut link = start_link();
        (0..2).for_each(|_| link.request_batch(Command::CloseBatch));
        let times = [1, 0].map(|number| {
            let entries = vec![slotdb_format::log::Entry { origin: None, effects: Vec::new() }].into();
            link.record_batch(number, ClosedBatch { closed_at: Instant(0), time: Timestamp(number), entries });
            Vec::from_iter(std::iter::from_fn(|| link.poll_batch()).map(|batch| batch.time.0))
        });
        assert_eq!((times, link.requested_batch_count), ([vec![], vec![0, 1]], 0));
    }

    #[test]
    fn resend_token_changes_once_when_the_backlog_has_room_after_an_overflow() {
        let mut link = start_link();
        let tokens = [(true, false), (true, true), (true, false), (false, false), (false, false)].map(
            |(is_nearly_full, has_overflowed)| {
                link.record_progress(
                    QueuedBytes::default(),
                    BacklogStatus { is_nearly_full, has_overflowed, ..BacklogStatus::default() },
                );
                link.get_resend_token()
            },
        );
        assert_eq!(tokens, [0, 0, 0, 1, 1]);
    }
}
