//! The state of the model: processes, the bucket and the oracle's log.
//!
//! Garbage collection is only observable by the next request for a slot, so it is a variant of that
//! request's step. A slot below the floor is deletable if its first content was of a valid epoch, whatever
//! it holds now, since a stalled collector may delete it at any time. Any slot below the floor may read as a fence.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use slotdb_format::ids::{NodeId, Position, SlotNumber};
use slotdb_format::log::{BatchHeader, FENCE_OBJECT, Floor, LogCursor, Slot};
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::Timestamp;

use super::Bounds;
use super::goal::ObservedModel;
use super::observation::{Observation, Observer};
use super::old_release::{OldDecision, OldRelease, find_old_cursor};
use super::process::{Decision, Process, ProcessBounds, Tag, get_object_name};
use super::search::{Model, Shared};
use crate::oracle::{CheckResult, CommittedLog};

/// What the collector has done to a slot just before a request for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collection {
    None,
    Delete,
    Fence,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Decide {
        process_index: usize,
        decision: Decision,
    },
    DecideOld(OldDecision),
    Follow {
        process_index: usize,
        leader_index: usize,
    },
    /// Publishes a checkpoint at `cursor`, and may raise the floor to its resume slot.
    Checkpoint {
        cursor: LogCursor,
        raises_floor: bool,
    },
    Serve {
        process_index: usize,
        request_index: usize,
        collection: Collection,
        loses_response: bool,
    },
}

/// The steps of one class are all frequent or all rare in a part of a random walk.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum StepClass {
    Process(usize),
    Decision(usize),
    Request { process_index: usize, is_oldest: bool },
    OldRelease,
    Follow,
    Checkpoint,
    None,
}

impl Step {
    pub fn get_classes(self) -> [StepClass; 2] {
        match self {
            Self::Decide { process_index, .. } => {
                [StepClass::Process(process_index), StepClass::Decision(process_index)]
            }
            Self::DecideOld(_) => [StepClass::OldRelease, StepClass::None],
            Self::Follow { process_index, .. } => [StepClass::Process(process_index), StepClass::Follow],
            Self::Checkpoint { .. } => [StepClass::Checkpoint, StepClass::None],
            Self::Serve { process_index, request_index, .. } => {
                [StepClass::Process(process_index), StepClass::Request { process_index, is_oldest: request_index == 0 }]
            }
        }
    }
}

#[derive(Clone, Debug, Hash)]
struct SlotObject {
    /// Empty if the slot is deleted.
    bytes: Bytes,
    was_first_fence: bool,
}

/// The part of a [`System`] that only the steps of one process change.
#[derive(Clone, Debug, Hash)]
pub(super) struct ProcessState {
    pub process: Shared<Process>,
    old_release: Option<OldRelease>,
}

#[derive(Clone, Debug, Hash)]
pub struct System {
    /// With `old_release`, the last one only holds its PUTs.
    processes: Vec<Shared<Process>>,
    old_release: Option<OldRelease>,
    slots: Shared<BTreeMap<SlotNumber, SlotObject>>,
    log: Shared<CommittedLog>,
    /// Those that `log` has committed, in order.
    batches: Shared<Vec<BatchHeader>>,
    checkpoint: LogCursor,
    floor_slot: SlotNumber,
    floor_raise_count: u8,
    checkpoint_count: u8,
    lost_response_count: u8,
}

impl System {
    pub fn new(bounds: &Bounds) -> Self {
        let process_bounds =
            bounds.processes.iter().copied().chain(bounds.old_release.map(|_| ProcessBounds::default()));
        let mut system = Self {
            processes: (1..)
                .zip(process_bounds)
                .map(|(id, bounds)| Shared::new(Process::new(NodeId(id), bounds)))
                .collect(),
            old_release: None,
            slots: Shared::default(),
            log: Shared::default(),
            batches: Shared::default(),
            checkpoint: LogCursor::default(),
            floor_slot: SlotNumber(0),
            floor_raise_count: 0,
            checkpoint_count: 0,
            lost_response_count: 0,
        };
        if let Some((old_release, claim)) = bounds.old_release.map(OldRelease::new) {
            system.old_release = Some(old_release);
            system
                .serve_request(&create_put(SlotNumber(0), &claim), Collection::None)
                .expect("the first claim is valid");
        }
        // Takes the first request of the first process until it leads.
        while bounds.starts_with_leader && system.processes[0].get_cursor().epoch.is_none() {
            let step = match system.processes[0].requests.is_empty() {
                true => Step::Decide { process_index: 0, decision: Decision::TakeOver },
                false => Step::Serve {
                    process_index: 0,
                    request_index: 0,
                    collection: Collection::None,
                    loses_response: false,
                },
            };
            system.apply_step(step).expect("a takeover without a rival is safe");
        }
        system
    }

    pub fn list_steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        for (process_index, process) in self.processes.iter().enumerate() {
            let decisions = process.list_decisions(&self.checkpoint);
            steps.extend(decisions.map(|decision| Step::Decide { process_index, decision }));
            let leaders = self.processes.iter().enumerate().filter(|(_, leader)| process.can_follow(leader));
            steps.extend(leaders.map(|(leader_index, _)| Step::Follow { process_index, leader_index }));
            for request_index in 0..process.requests.len() {
                self.append_serve_steps(bounds, process_index, request_index, &mut steps);
            }
        }
        steps.extend(self.old_release.iter().flat_map(|old| old.list_decisions(&self.log)).map(Step::DecideOld));
        for cursor in self.processes.iter().map(|process| process.get_cursor()).chain(find_old_cursor(&self.log)) {
            if cursor.resume_slot > self.checkpoint.resume_slot && cursor.head.position >= self.checkpoint.head.position
            {
                let may_raise_floor = self.floor_raise_count < bounds.floor_raise_count;
                steps.extend(may_raise_floor.then_some(Step::Checkpoint { cursor, raises_floor: true }));
                let may_leave_floor = self.checkpoint_count < bounds.checkpoint_count;
                steps.extend(may_leave_floor.then_some(Step::Checkpoint { cursor, raises_floor: false }));
            }
        }
        steps
    }

    fn append_serve_steps(&self, bounds: &Bounds, process_index: usize, request_index: usize, steps: &mut Vec<Step>) {
        let (tag, request) = &self.processes[process_index].requests[request_index];
        let is_put = matches!(request, StoreRequest::Put { .. });
        let (mut exists, mut is_deletable, mut is_replaceable) = (false, false, false);
        if let ObjectName::Slot(slot_number) = get_object_name(request) {
            if is_put && slot_number.0 >= bounds.slot_count {
                return;
            }
            if let Some(object) = self.slots.get(&slot_number) {
                let is_below_floor = slot_number < self.floor_slot;
                let is_unprotected = self.log.is_of_valid_epoch(slot_number)
                    || if object.was_first_fence { bounds.deletes_fences } else { bounds.deletes_void_slots };
                exists = !object.bytes.is_empty();
                is_deletable = is_below_floor && exists && is_unprotected;
                is_replaceable = is_below_floor && !is_put && object.bytes != FENCE_OBJECT[..];
            }
        }
        let collections =
            [(Collection::None, true), (Collection::Delete, is_deletable), (Collection::Fence, is_replaceable)];
        for (collection, _) in collections.into_iter().filter(|(_, is_enabled)| *is_enabled) {
            let creates_slot = is_put && (collection == Collection::Delete || !exists);
            let step = |loses_response| Step::Serve { process_index, request_index, collection, loses_response };
            if creates_slot || *tag != Tag::Abandoned {
                steps.push(step(false));
            }
            if creates_slot && self.lost_response_count < bounds.lost_response_count {
                steps.push(step(true));
            }
        }
    }

    /// Leaves only the state that the processes share.
    pub(super) fn take_processes(&mut self) -> Vec<ProcessState> {
        let processes = std::mem::take(&mut self.processes).into_iter();
        let mut states: Vec<_> = processes.map(|process| ProcessState { process, old_release: None }).collect();
        states.last_mut().expect("the bounds have a process").old_release = self.old_release.take();
        states
    }

    pub(super) fn set_processes(&mut self, state: &ProcessState, leader: Option<&ProcessState>) {
        self.processes.clear();
        self.processes.extend([state].into_iter().chain(leader).map(|state| state.process.clone()));
        self.old_release.clone_from(&state.old_release);
    }

    /// A deleted slot keeps its entry in `slots`.
    pub fn count_irreversible_steps(&self) -> usize {
        self.slots.len() + usize::from(self.floor_raise_count + self.checkpoint_count + self.lost_response_count)
    }

    pub fn confirms_observation(&self, observation: &Observation) -> bool {
        observation.is_true_of(&self.log, &self.checkpoint)
    }

    pub fn apply_step(&mut self, step: Step) -> CheckResult {
        self.run_step(step, &mut None, None)
    }

    /// Returns the response that the process of `step` received, if any, and its observations.
    pub fn apply_recorded_step(&mut self, step: Step) -> CheckResult<(Option<StoreResponse>, Vec<Observation>)> {
        let (mut response, observations) = (None, RefCell::default());
        self.run_step(step, &mut response, Some(&observations))?;
        Ok((response, observations.into_inner()))
    }

    fn run_step(
        &mut self,
        step: Step,
        delivered_response: &mut Option<StoreResponse>,
        observations: Option<&RefCell<Vec<Observation>>>,
    ) -> CheckResult {
        match step {
            Step::Decide { process_index, decision: Decision::ReadFloorEarly } => {
                self.processes[process_index].make_mut().early_floor = Some(self.floor_slot);
                Ok(())
            }
            Step::Decide { process_index, decision } => self.processes[process_index]
                .make_mut()
                .apply_decision(decision, &Observer::new(&self.log, self.checkpoint, observations)),
            Step::DecideOld(decision) => {
                let old_release = self.old_release.as_mut().expect("only an old release lists this step");
                let (slot_number, slot) = old_release.apply_decision(decision, &self.log);
                let sender = self.processes.last_mut().expect("an old release has a process").make_mut();
                sender.requests.push((Tag::Abandoned, create_put(slot_number, &slot)));
                sender.requests.sort_by_key(|(_, request)| get_object_name(request));
                Ok(())
            }
            Step::Follow { process_index, leader_index } => {
                let leader = self.processes[leader_index].get_stream().expect("the leader is active");
                self.processes[process_index]
                    .make_mut()
                    .follow_leader(leader, &Observer::new(&self.log, self.checkpoint, observations))
            }
            Step::Checkpoint { cursor, raises_floor } => {
                match raises_floor {
                    true => {
                        (self.floor_slot, self.floor_raise_count) = (cursor.resume_slot, self.floor_raise_count + 1)
                    }
                    false => self.checkpoint_count += 1,
                }
                self.checkpoint = cursor;
                Ok(())
            }
            Step::Serve { process_index, request_index, collection, loses_response } => {
                let (tag, request) = self.processes[process_index].requests[request_index].clone();
                let response = match self.processes[process_index].early_floor {
                    Some(floor_slot) if request == StoreRequest::Get(ObjectName::Floor) => {
                        create_floor_response(floor_slot)
                    }
                    _ => self.serve_request(&request, collection)?,
                };
                if loses_response {
                    self.lost_response_count += 1;
                    return Ok(());
                }
                let process = self.processes[process_index].make_mut();
                process.requests.remove(request_index);
                *delivered_response = Some(response.clone());
                process.handle_response(tag, response, &Observer::new(&self.log, self.checkpoint, observations))
            }
        }
    }

    fn serve_request(&mut self, request: &StoreRequest, collection: Collection) -> CheckResult<StoreResponse> {
        let ObjectName::Slot(slot_number) = get_object_name(request) else {
            return Ok(create_floor_response(self.floor_slot));
        };
        match collection {
            Collection::None => {}
            Collection::Delete => {
                _ = self.slots.make_mut().entry(slot_number).and_modify(|object| object.bytes.clear())
            }
            Collection::Fence => return Ok(create_response(Bytes::from_static(FENCE_OBJECT))),
        }
        let existing = self.slots.get(&slot_number).map(|object| &object.bytes).filter(|bytes| !bytes.is_empty());
        Ok(match (request, existing) {
            (StoreRequest::Put { .. }, Some(_)) => StoreResponse::ConditionFailed,
            (StoreRequest::Put { chunks, .. }, None) => {
                let bytes = Bytes::from(chunks.concat());
                for batch in self.log.make_mut().handle_slot_written(slot_number, &bytes)? {
                    self.batches.make_mut().push(batch.header);
                }
                let first = SlotObject { bytes: Bytes::new(), was_first_fence: bytes == FENCE_OBJECT[..] };
                self.slots.make_mut().entry(slot_number).or_insert(first).bytes = bytes;
                StoreResponse::Done
            }
            (_, Some(bytes)) => create_response(bytes.clone()),
            (_, None) => StoreResponse::NotFound,
        })
    }

    pub fn get_log(&self) -> &CommittedLog {
        &self.log
    }

    pub fn get_batches(&self) -> &[BatchHeader] {
        &self.batches
    }

    pub fn get_process(&self, process_index: usize) -> &Process {
        &self.processes[process_index]
    }

    pub fn update_process<T>(&mut self, process_index: usize, update: impl FnOnce(&mut Process, &Observer) -> T) -> T {
        update(self.processes[process_index].make_mut(), &Observer::new(&self.log, self.checkpoint, None))
    }

    pub fn describe_step(&self, step: Step) -> String {
        let Step::Serve { process_index, request_index, .. } = step else { return format!("{step:?}") };
        let (tag, request) = &self.processes[process_index].requests[request_index];
        format!("{step:?}: {tag:?} for {}", get_object_name(request))
    }
}

fn create_put(slot_number: SlotNumber, slot: &Slot) -> StoreRequest {
    StoreRequest::Put {
        name: ObjectName::Slot(slot_number),
        chunks: slot.encode(),
        condition: PutCondition::CreateOnly,
    }
}

pub fn create_floor_response(slot: SlotNumber) -> StoreResponse {
    create_response(Floor { slot, ..Floor::default() }.encode())
}

pub fn create_response(bytes: Bytes) -> StoreResponse {
    StoreResponse::Found(StoredObject { bytes, version: ObjectVersion::default(), modified_at: Timestamp(0) })
}

impl Model for System {
    type Bounds = Bounds;
    type Step = Step;

    fn list_steps(&self, bounds: &Bounds) -> Vec<Step> {
        self.list_steps(bounds)
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        self.apply_step(step)
    }

    fn describe_step(&self, step: Step) -> String {
        self.describe_step(step)
    }
}

impl ObservedModel for System {
    fn get_acknowledged_position(&self) -> Position {
        self.log.get_head().position
    }

    fn get_floor_cursor(&self) -> LogCursor {
        LogCursor { resume_slot: self.floor_slot, ..LogCursor::default() }
    }

    fn list_cursors(&self) -> Vec<LogCursor> {
        self.processes.iter().map(|process| process.get_cursor()).collect()
    }

    fn get_slot_count(&self) -> u64 {
        self.slots.last_key_value().map_or(0, |(slot_number, _)| slot_number.0 + 1)
    }

    fn read_object(&self, name: ObjectName) -> StoreResponse {
        let ObjectName::Slot(slot_number) = name else { return StoreResponse::NotFound };
        let object = self.slots.get(&slot_number).filter(|object| !object.bytes.is_empty());
        object.map_or(StoreResponse::NotFound, |object| create_response(object.bytes.clone()))
    }

    fn may_be_deleted(&self, name: ObjectName, _: &Bounds) -> bool {
        matches!(name, ObjectName::Slot(slot_number) if slot_number < self.floor_slot)
    }
}
