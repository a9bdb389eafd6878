//! One process of the zonal model: the real reader and epoch, connected as a node connects them.

use std::rc::Rc;
use std::time::Duration;

use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{LogCursor, SealedBatch, Slot, ZonalBucketId, ZonalQuorum};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{
    Candidacy, Epoch, EpochEvent, HedgeDelays, LogReader, LogWriter, ReaderEvent, WriterEvent, ZonalPolicy,
};

use super::history::History;
use crate::model_check::process::{Tag, convert_error, create_entries, create_policy, get_object_name};
use crate::oracle::{CheckResult, require};

/// Enough deadlines in a row for every silent bucket to become unreachable.
const TIMEOUT_DEADLINE_COUNT: usize = 100;
/// A round that waits for the regional copy repeats its pass without end.
const MAX_PASS_COUNT: u8 = 3;

/// A defect in how a node uses the state machines, which their code cannot express.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CallerBug {
    /// A copy of the leader continues in the epoch that it has ended without a scan.
    FallbackKeepsWriting,
    ReaderAppliesScan,
}

/// What one process may do. The counts decrease as it acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ZonalProcessBounds {
    /// `None` for a node without zonal buckets in its settings.
    pub write_quorum: Option<u8>,
    /// Of its zonal epochs.
    pub window: u32,
    pub repeats_batches: bool,
    /// Without copies, the regional log stays at the claim.
    pub copies_batches: bool,
    pub takeover_count: u8,
    /// How far it overestimates the old leader's next regional slot.
    pub extra_fence_count: u64,
    pub data_slot_count: u8,
    pub read_round_count: u8,
    pub strong_read_count: u8,
    /// How often it catches up from a leader's stream and announcements.
    pub follow_count: u8,
    /// How often it starts again from the newest checkpoint.
    pub restart_count: u8,
    /// How often its next deadline passes.
    pub retry_count: u8,
    /// How often its deadlines pass until every silent bucket is unreachable.
    pub timeout_count: u8,
    pub caller_bug: Option<CallerBug>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    ReadRound,
    Restart,
    TakeOver,
    WriteSlot,
    StartStrongRead,
    Retry,
    TimeOut,
}

/// What had taken effect when a read arrived.
#[derive(Clone, Copy, Debug, Hash)]
struct StartedRead {
    started_at: Instant,
    position: Position,
    epoch_id: Option<EpochId>,
    pass_count: u8,
}

#[derive(Clone, Debug, Hash)]
pub struct Process {
    node_id: NodeId,
    pub bounds: ZonalProcessBounds,
    now: Instant,
    reader: LogReader,
    epoch: Option<Box<Epoch>>,
    /// A leader's strong read, or else a round of reading.
    read: Option<StartedRead>,
    pub has_completed_read: bool,
    /// The applied batches, which a leader streams to followers.
    backlog: Vec<SealedBatch>,
    /// A leader's batches in flight and its next regional slot.
    announced: (Vec<SealedBatch>, SlotNumber),
    /// Sorted by object name, so that the order of sending does not distinguish states.
    pub requests: Vec<(Tag, StoreRequest)>,
}

impl Process {
    pub fn new(node_id: NodeId, bounds: ZonalProcessBounds) -> Self {
        Self {
            node_id,
            bounds,
            now: Instant(0),
            reader: LogReader::new(LogCursor::default()),
            epoch: None,
            read: None,
            has_completed_read: false,
            backlog: Vec::new(),
            announced: Default::default(),
            requests: Vec::new(),
        }
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.reader.tail.get_cursor()
    }

    pub fn get_writer(&self) -> Option<&LogWriter> {
        self.epoch.as_ref()?.get_writer()
    }

    fn is_idle(&self) -> bool {
        self.epoch.is_none() && !self.reader.is_reading()
    }

    fn get_deadline(&self) -> Instant {
        self.epoch.as_ref().map_or(self.reader.get_deadline(), |epoch| epoch.get_deadline())
    }

    /// `checkpoint` is the cursor of the newest published checkpoint.
    pub fn list_decisions(&self, checkpoint: &LogCursor) -> impl Iterator<Item = Decision> {
        let (bounds, writer) = (&self.bounds, self.get_writer());
        let can_start_slot = writer.is_some_and(|writer| writer.get_next_slot_time() != Instant::NEVER);
        let is_behind = checkpoint.resume_slot > self.get_cursor().resume_slot;
        let has_deadline = self.get_deadline() != Instant::NEVER;
        [
            (Decision::ReadRound, self.is_idle() && bounds.read_round_count > 0),
            (Decision::Restart, self.is_idle() && is_behind && bounds.restart_count > 0),
            (Decision::TakeOver, self.epoch.is_none() && bounds.takeover_count > 0),
            (Decision::WriteSlot, can_start_slot && bounds.data_slot_count > 0),
            (Decision::StartStrongRead, writer.is_some() && bounds.strong_read_count > 0),
            (Decision::Retry, has_deadline && bounds.retry_count > 0),
            (Decision::TimeOut, has_deadline && bounds.timeout_count > 0),
        ]
        .into_iter()
        .filter_map(|(decision, is_enabled)| is_enabled.then_some(decision))
    }

    pub fn apply_decision(
        &mut self,
        decision: Decision,
        checkpoint: LogCursor,
        history: &mut Rc<History>,
    ) -> CheckResult {
        match decision {
            Decision::ReadRound => {
                self.bounds.read_round_count -= 1;
                self.start_read(history);
                self.reader.start_round(self.now);
            }
            Decision::Restart => {
                self.bounds.restart_count -= 1;
                self.reload_checkpoint(checkpoint);
            }
            Decision::TakeOver => {
                self.bounds.takeover_count -= 1;
                self.become_idle();
                let candidacy = self.create_candidacy();
                self.epoch = Some(Epoch::new(&self.reader.tail, candidacy).into());
            }
            Decision::WriteSlot => {
                self.bounds.data_slot_count -= 1;
                let writer = self.epoch.as_mut().and_then(|epoch| epoch.get_writer_mut()).expect("the claim is sent");
                writer.start_slot(self.now, Timestamp(0), create_entries(1).into());
            }
            Decision::StartStrongRead => {
                self.bounds.strong_read_count -= 1;
                self.start_read(history);
                self.epoch
                    .iter_mut()
                    .filter_map(|epoch| epoch.get_writer_mut())
                    .for_each(|writer| writer.start_probe(self.now));
            }
            Decision::Retry => {
                self.bounds.retry_count -= 1;
                return self.pass_deadlines(1, history);
            }
            Decision::TimeOut => {
                self.bounds.timeout_count -= 1;
                return self.pass_deadlines(TIMEOUT_DEADLINE_COUNT, history);
            }
        }
        self.poll_outputs(history)
    }

    fn start_read(&mut self, history: &History) {
        self.now = self.now + Duration::from_micros(1);
        let epoch_id = history.iter_epochs().next_back().map(|(epoch_id, _)| epoch_id);
        self.read =
            Some(StartedRead { started_at: self.now, position: history.get_position(), epoch_id, pass_count: 0 });
    }

    /// Stops early once a claim is sent.
    fn pass_deadlines(&mut self, deadline_count: usize, history: &mut Rc<History>) -> CheckResult {
        let epoch_id = self.get_writer().map(LogWriter::get_epoch_id);
        for _ in 0..deadline_count {
            if self.get_deadline() == Instant::NEVER || epoch_id != self.get_writer().map(LogWriter::get_epoch_id) {
                break;
            }
            self.now = self.now.max(self.get_deadline());
            self.poll_outputs(history)?;
        }
        Ok(())
    }

    fn create_candidacy(&mut self) -> Candidacy {
        let zonal_policy = self.bounds.write_quorum.map(|write_quorum| ZonalPolicy {
            quorum: ZonalQuorum { bucket_ids: [0, 1, 2].map(ZonalBucketId), write_quorum, window: self.bounds.window },
            copy_interval: Duration::ZERO,
        });
        let (in_flight, started_below) = std::mem::take(&mut self.announced);
        Candidacy {
            node_id: self.node_id,
            policy: create_policy(1, self.bounds.repeats_batches),
            zonal_policy,
            started_below: started_below + self.bounds.extra_fence_count,
            announced: self.backlog.iter().cloned().chain(in_flight).collect(),
            announced_below: started_below,
            ..Candidacy::default()
        }
    }

    pub fn can_follow(&self, leader: &Self) -> bool {
        self.is_idle() && self.bounds.follow_count > 0 && leader.get_writer().is_some_and(LogWriter::is_active)
    }

    pub fn follow_leader(&mut self, leader: &Self, gets_announcements: bool, history: &mut Rc<History>) -> CheckResult {
        self.bounds.follow_count -= 1;
        self.backlog.extend(leader.backlog.iter().filter(|batch| self.reader.tail.accept_committed(batch)).cloned());
        self.reader.tail.adopt_resume_slot(&leader.get_cursor());
        let writer = leader.get_writer().expect("only an active leader is followed");
        let in_flight = writer.iter_uncommitted().filter(|_| gets_announcements).cloned().collect();
        self.announced = (in_flight, writer.get_next_slot());
        self.poll_outputs(history)
    }

    pub fn handle_response(
        &mut self,
        (tag, response): (Tag, StoreResponse),
        checkpoint: LogCursor,
        history: &mut Rc<History>,
    ) -> CheckResult {
        match (tag, &mut self.epoch) {
            (Tag::Reader(tag), _) => self.reader.handle_response(self.now, tag, response).map_err(convert_error)?,
            (Tag::Epoch(tag), Some(epoch)) => {
                match epoch.handle_response(self.now, &mut self.reader.tail, tag, response).map_err(convert_error)? {
                    Some(EpochEvent::Ended(WriterEvent::Deposed)) => self.become_idle(),
                    Some(EpochEvent::Ended(WriterEvent::BelowFloor)) => self.reload_checkpoint(checkpoint),
                    Some(EpochEvent::Active | EpochEvent::ClaimVoid) | None => {}
                }
            }
            _ => {}
        }
        self.poll_outputs(history)?;
        while let Some(event) = self.reader.poll_event() {
            self.handle_reader_event(&event, checkpoint, history)?;
        }
        Ok(())
    }

    fn handle_reader_event(
        &mut self,
        event: &ReaderEvent,
        checkpoint: LogCursor,
        history: &mut Rc<History>,
    ) -> CheckResult {
        let (position, Some(read)) = (self.get_cursor().head.position, &mut self.read) else { return Ok(()) };
        match event {
            ReaderEvent::Current { .. } => {
                require!(
                    position >= read.position,
                    Linearizability,
                    "a round ended at {position}, before {}",
                    read.position
                );
                self.has_completed_read = true;
                self.become_idle();
            }
            ReaderEvent::AwaitingCopy => {
                let end = self.reader.iter_uncopied().last().map_or(position, |batch| batch.header.head.position);
                require!(
                    end >= read.position,
                    Linearizability,
                    "a reader's run ends at {end}, before {}",
                    read.position
                );
                if self.bounds.caller_bug == Some(CallerBug::ReaderAppliesScan) {
                    self.reader
                        .iter_uncopied()
                        .try_for_each(|batch| Rc::make_mut(history).record_batch(&batch.header))?;
                }
            }
            ReaderEvent::ReachedEnd { .. } if read.pass_count == MAX_PASS_COUNT => self.become_idle(),
            ReaderEvent::ReachedEnd { .. } => read.pass_count += 1,
            ReaderEvent::BelowFloor => self.reload_checkpoint(checkpoint),
            ReaderEvent::SlotFound(_) => {}
        }
        Ok(())
    }

    fn reload_checkpoint(&mut self, checkpoint: LogCursor) {
        self.reader.reset(checkpoint);
        self.backlog.clear();
        self.become_idle();
    }

    /// The PUTs in flight may still land.
    fn become_idle(&mut self) {
        (self.epoch, self.read) = (None, None);
        self.reader.cancel_round();
        self.requests.retain(|(_, request)| matches!(request, StoreRequest::Put { .. }));
        self.requests.iter_mut().for_each(|(tag, _)| *tag = Tag::Abandoned);
    }

    fn poll_outputs(&mut self, history: &mut Rc<History>) -> CheckResult {
        self.apply_commits(history)?;
        self.check_strong_read()?;
        let written_head = self.get_writer().filter(|writer| writer.is_active()).map(LogWriter::get_written_head);
        while let Some((tag, request)) = self.poll_request()? {
            if let StoreRequest::Put { name: ObjectName::Slot(slot_number), chunks, .. } = &request
                && let Ok(claim @ Slot::Claim { .. }) = Slot::decode(*slot_number, &chunks.concat().into())
            {
                Rc::make_mut(history).record_claim(&claim);
            }
            // A copy of a request adds nothing to the orders in which it can take effect.
            self.requests.retain(|(_, earlier)| *earlier != request);
            self.requests.push((tag, request));
        }
        let is_kept = written_head.is_none() || written_head == self.get_writer().map(LogWriter::get_written_head);
        require!(is_kept, LogOrder, "a leader's next epoch lacks batches on which its later verdicts depend");
        self.requests.sort_by_key(|(_, request)| get_object_name(request));
        Ok(())
    }

    fn apply_commits(&mut self, history: &mut Rc<History>) -> CheckResult {
        let tail = &mut self.reader.tail;
        while let Some(batch) = self.epoch.as_mut().and_then(|epoch| epoch.poll_committed()) {
            Rc::make_mut(history).record_batch(&batch.encoded.header)?;
            self.backlog.extend(tail.accept_committed(&batch).then_some(batch));
        }
        if let Some(cursor) = self.epoch.as_ref().and_then(|epoch| epoch.get_writer()?.get_cursor()) {
            tail.adopt_resume_slot(&cursor);
            require!(
                cursor.head == tail.get_cursor().head,
                LogOrder,
                "a leader has applied other than its committed batches"
            );
        }
        while let Some(batch) = tail.poll_committed().map_err(convert_error)? {
            Rc::make_mut(history).record_batch(&batch.encoded.header)?;
            self.backlog.push(batch);
        }
        match tail.get_cursor().epoch {
            Some(epoch) if !history.is_used(epoch.id) => Rc::make_mut(history).record_epoch(epoch.id),
            _ => Ok(()),
        }
    }

    fn check_strong_read(&mut self) -> CheckResult {
        let (Some(read), Some(writer)) = (self.read, self.get_writer()) else { return Ok(()) };
        if writer.get_current_at() < Some(read.started_at) {
            return Ok(());
        }
        require!(
            read.epoch_id <= Some(writer.get_epoch_id()),
            Linearizability,
            "a deposed leader proved a strong read"
        );
        let is_behind = self.get_cursor().head.position < read.position;
        let is_complete = writer.get_complete_at() >= Some(read.started_at);
        require!(
            !(is_complete && is_behind),
            Freshness,
            "a leader without position {} counts as complete",
            read.position
        );
        self.has_completed_read = true;
        Ok(())
    }

    fn poll_request(&mut self) -> CheckResult<Option<(Tag, StoreRequest)>> {
        let Some(epoch) = &mut self.epoch else {
            let request = self.reader.poll_request(self.now, Duration::from_secs(1));
            return Ok(request.map(|(tag, request)| (Tag::Reader(tag), request)));
        };
        let tail = &mut self.reader.tail;
        let mut request = epoch.poll_request(self.now, tail, HedgeDelays::default());
        if request.is_none() && epoch.is_claim_due(tail) {
            epoch.send_claim(self.now, tail).map_err(convert_error)?;
            request = epoch.poll_request(self.now, tail, HedgeDelays::default());
        }
        Ok(request.map(|(tag, request)| (Tag::Epoch(tag), request)))
    }
}
