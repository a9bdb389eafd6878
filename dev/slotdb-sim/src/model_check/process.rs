//! One process of the model: the real reader and epoch, connected as a node connects them.

use std::num::NonZeroU64;
use std::time::Duration;

use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{Entries, Entry, LogCursor, SealedBatch};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{
    Candidacy, Epoch, EpochEvent, EpochTag, HedgeDelays, LogError, LogReader, LogWriter, ReaderEvent, ReaderTag,
    SlotPolicy, WriterEvent,
};

use super::observation::Observer;
use crate::oracle::{CheckResult, Property, Violation, require};

/// Time stands still, so no retry or hedge becomes due.
const NOW: Instant = Instant(0);
/// Distinguishes the probe's proof of leadership from the proofs that landed slots give.
const PROBE_TIME: Instant = Instant(1);

/// What a candidate assumes about the old leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Assumption {
    /// Nothing, so it sends its claim after its fences.
    #[default]
    None,
    /// That it still writes, so the candidate sends a window of fences more.
    LeaderAlive,
    /// That the leader has created no slot since this process last followed it, or past its cursor.
    NoLaterSlot,
    /// The same, and wrongly that the slots in flight then held no new batch.
    NoBatchInFlight,
}

/// A defect: the candidate uses a floor that it read before the condition for its floor check held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EarlyFloorRead {
    BesidePuts,
    BeforeClaimLands,
    BeforeFencesLand,
}

/// What one process may do. The counts decrease as it acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ProcessBounds {
    pub window: u32,
    pub repeats_batches: bool,
    pub assumption: Assumption,
    pub takeover_count: u8,
    pub data_slot_count: u8,
    pub read_round_count: u8,
    /// How often it catches up from a leader's stream and announcements.
    pub follow_count: u8,
    /// How often it starts again from the newest checkpoint.
    pub restart_count: u8,
    pub probe_count: u8,
    pub early_floor_read: Option<EarlyFloorRead>,
    /// As in [`Candidacy`].
    pub yields_to_rivals: bool,
    pub pass_slot_count: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    ReadRound,
    Restart,
    TakeOver,
    WriteSlot,
    Probe,
    ReadFloorEarly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tag {
    Reader(ReaderTag),
    Epoch(EpochTag),
    /// A PUT whose sender no longer waits for it. It may still land.
    Abandoned,
}

#[derive(Clone, Debug, Hash)]
enum Role {
    Idle,
    /// Holds the committed position at the start of the round.
    Reading(Position),
    /// `probed_log` is the log's epoch and position when the probe started.
    Leading {
        epoch: Box<Epoch>,
        probed_log: Option<(Option<EpochId>, Position)>,
    },
}

/// What a follower learns from an active leader. The fields are those of [`Process`].
#[derive(Hash)]
pub struct LeaderStream {
    backlog: Vec<SealedBatch>,
    cursor: LogCursor,
    announced: (Vec<SealedBatch>, SlotNumber),
}

#[derive(Clone, Debug, Hash)]
pub struct Process {
    node_id: NodeId,
    bounds: ProcessBounds,
    reader: LogReader,
    role: Role,
    /// The applied batches, which a leader streams to followers.
    backlog: Vec<SealedBatch>,
    /// A leader's batches in flight and its next slot.
    announced: (Vec<SealedBatch>, SlotNumber),
    /// The result of [`Decision::ReadFloorEarly`], which replaces that of the floor check.
    pub early_floor: Option<SlotNumber>,
    /// Sorted by object name, so that the order of sending does not distinguish states.
    pub requests: Vec<(Tag, StoreRequest)>,
}

impl Process {
    pub fn new(node_id: NodeId, bounds: ProcessBounds) -> Self {
        Self {
            node_id,
            bounds,
            reader: LogReader::new(LogCursor::default()),
            role: Role::Idle,
            backlog: Vec::new(),
            announced: Default::default(),
            early_floor: None,
            requests: Vec::new(),
        }
    }

    /// `checkpoint` is the cursor of the newest published checkpoint.
    pub fn list_decisions(&self, checkpoint: &LogCursor) -> impl Iterator<Item = Decision> {
        let (is_idle, writer) = (matches!(self.role, Role::Idle), self.get_writer());
        let can_start_slot = writer.is_some_and(|writer| writer.get_next_slot_time() != Instant::NEVER);
        let is_behind = checkpoint.resume_slot > self.get_cursor().resume_slot;
        [
            (Decision::ReadRound, is_idle && self.bounds.read_round_count > 0),
            (Decision::Restart, is_idle && is_behind && self.bounds.restart_count > 0),
            (Decision::TakeOver, is_idle && self.bounds.takeover_count > 0),
            (Decision::WriteSlot, can_start_slot && self.bounds.data_slot_count > 0),
            (Decision::Probe, writer.is_some_and(LogWriter::is_active) && self.bounds.probe_count > 0),
            (Decision::ReadFloorEarly, self.can_read_floor_early()),
        ]
        .into_iter()
        .filter_map(|(decision, is_enabled)| is_enabled.then_some(decision))
    }

    fn can_read_floor_early(&self) -> bool {
        let (Role::Leading { epoch, .. }, Some(kind), None) =
            (&self.role, self.bounds.early_floor_read, self.early_floor)
        else {
            return false;
        };
        let is_allowed = match kind {
            EarlyFloorRead::BesidePuts => true,
            EarlyFloorRead::BeforeClaimLands => epoch.is_fenced(&self.reader.tail),
            EarlyFloorRead::BeforeFencesLand => epoch.has_claim_landed(),
        };
        is_allowed && epoch.get_writer().is_some() && !epoch.is_active()
    }

    pub fn apply_decision(&mut self, decision: Decision, log: &Observer) -> CheckResult {
        match (decision, &mut self.role) {
            (Decision::ReadRound, _) => {
                self.bounds.read_round_count -= 1;
                self.reader.start_round(NOW);
                self.role = Role::Reading(log.get_head().position);
            }
            (Decision::Restart, _) => {
                self.bounds.restart_count -= 1;
                self.reload_checkpoint(log.get_checkpoint());
            }
            (Decision::TakeOver, _) => {
                self.bounds.takeover_count -= 1;
                let candidacy = self.create_candidacy();
                self.role = Role::Leading { epoch: Epoch::new(&self.reader.tail, candidacy).into(), probed_log: None };
            }
            (Decision::WriteSlot, Role::Leading { epoch, .. }) => {
                self.bounds.data_slot_count -= 1;
                let writer = epoch.get_writer_mut().expect("the claim is sent");
                // The batches of two candidacies differ.
                writer.start_slot(
                    NOW,
                    Timestamp(0),
                    create_entries(1 + usize::from(self.bounds.takeover_count)).into(),
                );
            }
            (Decision::Probe, Role::Leading { epoch, probed_log }) => {
                self.bounds.probe_count -= 1;
                *probed_log = Some((log.get_epoch_id(), log.get_head().position));
                epoch.get_writer_mut().expect("the epoch is active").start_probe(PROBE_TIME);
            }
            (decision, _) => unreachable!("{decision:?} is not listed in this role, or is a step of the system"),
        }
        self.poll_outputs(log)
    }

    fn create_candidacy(&mut self) -> Candidacy {
        let policy = create_policy(self.bounds.window, self.bounds.repeats_batches);
        let ProcessBounds { yields_to_rivals, pass_slot_count, .. } = self.bounds;
        let candidacy =
            Candidacy { node_id: self.node_id, policy, yields_to_rivals, pass_slot_count, ..Candidacy::default() };
        let (announced, announced_below) = std::mem::take(&mut self.announced);
        let started_below = announced_below.max(self.get_cursor().resume_slot);
        match self.bounds.assumption {
            Assumption::None => candidacy,
            Assumption::LeaderAlive => Candidacy { is_leader_alive: true, ..candidacy },
            Assumption::NoLaterSlot => Candidacy { started_below, announced, announced_below, ..candidacy },
            Assumption::NoBatchInFlight => Candidacy { started_below, announced_below, ..candidacy },
        }
    }

    pub fn can_follow(&self, leader: &Self) -> bool {
        let is_leader_active = leader.get_writer().is_some_and(LogWriter::is_active);
        matches!(self.role, Role::Idle) && self.bounds.follow_count > 0 && is_leader_active
    }

    pub fn get_stream(&self) -> Option<LeaderStream> {
        let writer = self.get_writer().filter(|writer| writer.is_active())?;
        let announced = (writer.iter_uncommitted().cloned().collect(), writer.get_next_slot());
        Some(LeaderStream { backlog: self.backlog.clone(), cursor: self.get_cursor(), announced })
    }

    pub fn follow_leader(&mut self, leader: LeaderStream, log: &Observer) -> CheckResult {
        self.bounds.follow_count -= 1;
        self.backlog.extend(leader.backlog.iter().filter(|batch| self.reader.tail.accept_committed(batch)).cloned());
        self.reader.tail.adopt_resume_slot(&leader.cursor);
        if self.bounds.assumption != Assumption::None {
            self.announced = leader.announced;
        }
        self.poll_outputs(log)
    }

    pub fn handle_response(&mut self, tag: Tag, response: StoreResponse, log: &Observer) -> CheckResult {
        match (tag, &mut self.role) {
            (Tag::Reader(tag), _) => self.reader.handle_response(NOW, tag, response).map_err(convert_error)?,
            (Tag::Epoch(tag), Role::Leading { epoch, .. }) => {
                match epoch.handle_response(NOW, &mut self.reader.tail, tag, response).map_err(convert_error)? {
                    Some(EpochEvent::Active) => {
                        self.abandon_requests(|tag| matches!(tag, Tag::Epoch(EpochTag::Takeover(_))))
                    }
                    Some(EpochEvent::ClaimVoid) => self.early_floor = None,
                    Some(EpochEvent::Ended(WriterEvent::Deposed)) => self.become_idle(),
                    Some(EpochEvent::Ended(WriterEvent::BelowFloor)) => self.reload_checkpoint(log.get_checkpoint()),
                    None => {}
                }
            }
            _ => {}
        }
        self.poll_outputs(log)?;
        while let Some(event) = self.reader.poll_event() {
            match (event, &self.role) {
                (ReaderEvent::Current { .. }, &Role::Reading(expected)) => {
                    let position = self.get_cursor().head.position;
                    require!(position >= expected, Linearizability, "a round ended at {position}, before {expected}");
                    self.become_idle();
                }
                (ReaderEvent::BelowFloor, _) => self.reload_checkpoint(log.get_checkpoint()),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.reader.tail.get_cursor()
    }

    pub fn get_writer(&self) -> Option<&LogWriter> {
        if let Role::Leading { epoch, .. } = &self.role { epoch.get_writer() } else { None }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.role, Role::Idle)
    }

    /// Whether the probe of [`Decision::Probe`] has shown that the present epoch had no successor.
    pub fn has_proof(&self) -> bool {
        self.get_writer().is_some_and(|writer| writer.get_current_at() == Some(PROBE_TIME))
    }

    /// Starts a slot with a new batch of one entry, whose log time is `time`.
    pub fn write_batch(&mut self, time: Timestamp, log: &Observer) -> CheckResult {
        let Role::Leading { epoch, .. } = &mut self.role else { unreachable!("only a leader writes a batch") };
        epoch.get_writer_mut().expect("the claim is sent").start_slot(NOW, time, create_entries(1).into());
        self.poll_outputs(log)
    }

    /// Starts a candidacy with `assumption`. It replaces the present epoch, if any, and knows that epoch's batches in flight.
    pub fn take_over(&mut self, assumption: Assumption, log: &Observer) -> CheckResult {
        if let Some(stream) = self.get_stream() {
            self.announced = stream.announced;
        }
        self.become_idle();
        let usual_assumption = std::mem::replace(&mut self.bounds.assumption, assumption);
        self.apply_decision(Decision::TakeOver, log)?;
        self.bounds.assumption = usual_assumption;
        Ok(())
    }

    /// Ends the candidacy without the claim that the last step created, whose PUT no step has served yet.
    pub fn withdraw_claim(&mut self) {
        let name = ObjectName::Slot(self.get_writer().expect("the claim is sent").get_epoch_id().claim_slot);
        self.requests.retain(|(tag, request)| {
            !matches!(tag, Tag::Epoch(EpochTag::Writer(_))) || get_object_name(request) != name
        });
        self.become_idle();
    }

    fn reload_checkpoint(&mut self, checkpoint: LogCursor) {
        self.reader.reset(checkpoint);
        self.backlog.clear();
        self.become_idle();
    }

    pub fn become_idle(&mut self) {
        (self.role, self.early_floor) = (Role::Idle, None);
        self.abandon_requests(|_| true);
    }

    fn abandon_requests(&mut self, is_abandoned: impl Fn(&Tag) -> bool) {
        self.requests.retain(|(tag, request)| !is_abandoned(tag) || matches!(request, StoreRequest::Put { .. }));
        self.requests.iter_mut().filter(|(tag, _)| is_abandoned(tag)).for_each(|(tag, _)| *tag = Tag::Abandoned);
    }

    fn poll_outputs(&mut self, log: &Observer) -> CheckResult {
        self.apply_own_commits(log)?;
        while let Some(batch) = self.reader.tail.poll_committed().map_err(convert_error)? {
            let head = batch.get_head();
            require!(log.is_committed(&head), LogOrder, "a reader applied {head:?}, which is uncommitted");
            self.backlog.push(batch);
        }
        log.check_cursor(&self.get_cursor())?;
        if let Role::Leading { epoch, .. } = &mut self.role
            && epoch.is_claim_due(&self.reader.tail)
        {
            epoch.send_claim(NOW, &mut self.reader.tail).map_err(convert_error)?;
        }
        while let Some(request) = self.poll_request() {
            // Copies of a request that race add nothing to the orders in which one can take effect.
            if !self.requests.contains(&request) {
                self.requests.push(request);
            }
        }
        self.requests.sort_by_key(|(_, request)| get_object_name(request));
        Ok(())
    }

    fn apply_own_commits(&mut self, log: &Observer) -> CheckResult {
        let (Role::Leading { epoch, probed_log }, tail) = (&mut self.role, &mut self.reader.tail) else {
            return Ok(());
        };
        while let Some(batch) = epoch.poll_committed() {
            let head = batch.get_head();
            require!(log.is_committed(&head), Durability, "the leader acknowledged {head:?}, which is uncommitted");
            if tail.accept_committed(&batch) {
                self.backlog.push(batch);
            }
        }
        let Some(writer) = epoch.get_writer() else { return Ok(()) };
        if let Some(cursor) = writer.get_cursor() {
            log.check_cursor(&cursor)?;
            tail.adopt_resume_slot(&cursor);
        }
        if let Some((epoch_id, position)) = *probed_log {
            let is_current = writer.get_current_at() == Some(PROBE_TIME);
            let was_deposed = epoch_id != Some(writer.get_epoch_id());
            require!(!(is_current && was_deposed), Linearizability, "a probe confirmed a deposed leader");
            let is_complete = writer.get_complete_at() == Some(PROBE_TIME);
            let is_behind = tail.get_cursor().head.position < position;
            require!(!(is_complete && is_behind), Freshness, "a leader without position {position} counts as complete");
        }
        Ok(())
    }

    fn poll_request(&mut self) -> Option<(Tag, StoreRequest)> {
        match &mut self.role {
            Role::Idle => None,
            Role::Reading(_) => {
                let (tag, request) = self.reader.poll_request(NOW, Duration::from_secs(1))?;
                Some((Tag::Reader(tag), request))
            }
            Role::Leading { epoch, .. } => {
                let (tag, request) = epoch.poll_request(NOW, &mut self.reader.tail, HedgeDelays::default())?;
                Some((Tag::Epoch(tag), request))
            }
        }
    }
}

pub fn get_object_name(request: &StoreRequest) -> ObjectName {
    match request {
        StoreRequest::Put { name, .. } | StoreRequest::Get(name) | StoreRequest::GetPrefix { name, .. } => *name,
        _ => unreachable!("the log state machines only PUT and GET, but sent {request:?}"),
    }
}

pub fn create_policy(window: u32, repeats_batches: bool) -> SlotPolicy {
    SlotPolicy {
        window,
        slot_interval: Duration::ZERO,
        max_slot_wait: Duration::ZERO,
        max_bytes_per_second: if repeats_batches { u64::MAX } else { 0 },
        ..SlotPolicy::default()
    }
}

pub fn create_entries(entry_count: usize) -> Entries {
    vec![Entry { origin: None, effects: Vec::new() }; entry_count].into()
}

pub fn convert_error(error: LogError) -> Violation {
    Violation { property: Property::NoCrash, message: format!("damage was reported in an intact bucket: {error}") }
}
