//! The state of the zonal model: processes, four buckets and the history.
//!
//! The loss or deletion of an object is only observable by the next request for it, so it is a variant of that
//! request's step. A stalled collector may delete what an object's first content allowed, whatever it holds now.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use slotdb_format::ids::{EpochId, NodeId, Position};
use slotdb_format::log::{FENCE_OBJECT, LogCursor, Slot};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_log::{LogWriter, ZonalGarbage};

use super::ZonalBounds;
use super::history::History;
use super::process::{CallerBug, Decision, Process, ZonalProcessBounds};
use crate::model_check::goal::ObservedModel;
use crate::model_check::process::{Tag, get_object_name};
use crate::model_check::search::Model;
use crate::model_check::system::{create_floor_response, create_response};
use crate::oracle::CheckResult;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Answer,
    /// The object is deleted or lost just before.
    AnswerAfterDeletion,
    FailBeforeEffect,
    FailAfterEffect,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Decide(Decision),
    Follow {
        leader_index: usize,
        gets_announcements: bool,
    },
    /// Publishes a checkpoint at the process's cursor and raises the floor to its resume slot.
    RaiseFloor,
    Serve {
        request_index: usize,
        outcome: Outcome,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    process_index: usize,
    action: Action,
}

/// Steps that a random walk slows down together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StepClass {
    Process(usize),
    Decision(usize, Decision),
    /// From a process to a zonal bucket, or to the regional one.
    Path(usize, Option<u64>),
    Outcome(Outcome),
    Follow(bool),
    RaiseFloor,
    None,
}

#[derive(Clone, Debug, Hash)]
struct Object {
    /// Empty if the object is deleted.
    bytes: Bytes,
    /// The epoch of its first content; `None` for a fence.
    first_epoch: Option<EpochId>,
}

#[derive(Clone, Debug, Hash)]
pub struct System {
    processes: Vec<Rc<Process>>,
    objects: Rc<BTreeMap<ObjectName, Object>>,
    history: Rc<History>,
    checkpoint: LogCursor,
    floor_raise_count: u8,
    failure_count: u8,
}

impl System {
    /// The first process leads an epoch without buckets, finds them reachable, and changes to a zonal epoch.
    pub fn new(bounds: &ZonalBounds) -> Self {
        let mut processes: Vec<_> =
            (1..).zip(&bounds.processes).map(|(id, bounds)| Process::new(NodeId(id), *bounds)).collect();
        processes[0].bounds = ZonalProcessBounds {
            takeover_count: 1,
            retry_count: 1,
            data_slot_count: bounds.initial_batch_count,
            ..bounds.processes[0]
        };
        let mut system = Self {
            processes: processes.into_iter().map(Rc::new).collect(),
            objects: Rc::default(),
            history: Rc::default(),
            checkpoint: LogCursor::default(),
            floor_raise_count: 0,
            failure_count: 0,
        };
        loop {
            let leader = &system.processes[0];
            let request_index = leader.requests.iter().position(|(_, request)| !is_regional_copy(request));
            let action = match (request_index, leader.get_cursor().epoch) {
                (Some(request_index), _) => Action::Serve { request_index, outcome: Outcome::Answer },
                (None, None) => Action::Decide(Decision::TakeOver),
                (None, Some(epoch)) if epoch.zonal.is_none() => Action::Decide(Decision::Retry),
                (None, Some(_)) if leader.bounds.data_slot_count > 0 => Action::Decide(Decision::WriteSlot),
                (None, Some(_)) => break,
            };
            system.apply_step(Step { process_index: 0, action }).expect("a leader without a rival is safe");
        }
        Rc::make_mut(&mut system.processes[0]).bounds = bounds.processes[0];
        system
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    pub fn has_completed_read(&self) -> bool {
        self.processes.iter().any(|process| process.has_completed_read)
    }

    pub fn classify_step(&self, Step { process_index, action }: Step) -> [StepClass; 3] {
        let (class, detail) = match action {
            Action::Decide(decision) => (StepClass::Decision(process_index, decision), StepClass::None),
            Action::Follow { gets_announcements, .. } => (StepClass::Follow(gets_announcements), StepClass::None),
            Action::RaiseFloor => (StepClass::RaiseFloor, StepClass::None),
            Action::Serve { request_index, outcome } => {
                let bucket_id = get_bucket_id(&self.processes[process_index].requests[request_index].1);
                let detail = if outcome == Outcome::Answer { StepClass::None } else { StepClass::Outcome(outcome) };
                (StepClass::Path(process_index, bucket_id), detail)
            }
        };
        [StepClass::Process(process_index), class, detail]
    }

    fn list_actions(&self, process: &Process, bounds: &ZonalBounds) -> Vec<Action> {
        let mut actions: Vec<_> = process.list_decisions(&self.checkpoint).map(Action::Decide).collect();
        for (leader_index, leader) in self.processes.iter().enumerate().filter(|(_, leader)| process.can_follow(leader))
        {
            let has_batch_in_flight =
                leader.get_writer().is_some_and(|writer| writer.iter_uncommitted().next().is_some());
            actions.push(Action::Follow { leader_index, gets_announcements: false });
            actions.extend(has_batch_in_flight.then_some(Action::Follow { leader_index, gets_announcements: true }));
        }
        let cursor = process.get_cursor();
        if self.floor_raise_count < bounds.floor_raise_count
            && cursor.resume_slot > self.checkpoint.resume_slot
            && cursor.head.position >= self.checkpoint.head.position
            && cursor.epoch.is_some_and(|epoch| epoch.resume_head == cursor.head)
        {
            actions.push(Action::RaiseFloor);
        }
        let mut has_regional_request = false;
        for (request_index, (tag, request)) in process.requests.iter().enumerate() {
            let (name, is_abandoned) = (get_object_name(request), *tag == Tag::Abandoned);
            let is_copy = is_regional_copy(request);
            let is_ordered =
                bounds.is_regional_ordered && get_bucket_id(request).is_none() && !is_copy && !is_abandoned;
            let is_waiting = is_ordered && has_regional_request;
            has_regional_request |= is_ordered;
            if is_waiting || (is_copy && !process.bounds.copies_batches) {
                continue;
            }
            let exists = self.objects.get(&name).is_some_and(|object| !object.bytes.is_empty());
            let is_lossy = get_bucket_id(request).is_some_and(|bucket_id| bucket_id < bounds.lossy_bucket_count);
            let may_fail = self.failure_count < bounds.failure_count && !is_abandoned;
            let outcomes = [
                (Outcome::Answer, !is_abandoned || !exists),
                (Outcome::AnswerAfterDeletion, exists && (is_lossy || self.is_collectable(name))),
                (Outcome::FailBeforeEffect, may_fail),
                (Outcome::FailAfterEffect, may_fail && !exists && matches!(request, StoreRequest::Put { .. })),
            ];
            let outcomes = outcomes.into_iter().filter(|(_, is_enabled)| *is_enabled);
            actions.extend(outcomes.map(|(outcome, _)| Action::Serve { request_index, outcome }));
        }
        actions
    }

    fn is_collectable(&self, name: ObjectName) -> bool {
        match (name, self.objects[&name].first_epoch) {
            (ObjectName::Slot(slot_number), Some(epoch_id)) => {
                slot_number < self.checkpoint.resume_slot && self.history.is_used(epoch_id)
            }
            (ObjectName::Zonal { epoch_id, slot_number, .. }, first_epoch) => {
                ZonalGarbage::from_floor(&self.checkpoint, epoch_id).includes_slot(slot_number, first_epoch.is_none())
            }
            _ => false,
        }
    }

    fn serve_request(&mut self, request: &StoreRequest, outcome: Outcome) -> StoreResponse {
        let name = get_object_name(request);
        if outcome == Outcome::AnswerAfterDeletion {
            Rc::make_mut(&mut self.objects).entry(name).and_modify(|object| object.bytes.clear());
        }
        let existing = self.objects.get(&name).map(|object| &object.bytes).filter(|bytes| !bytes.is_empty());
        let response = match (request, existing) {
            _ if outcome == Outcome::FailBeforeEffect => StoreResponse::Failed,
            _ if name == ObjectName::Floor => create_floor_response(self.checkpoint.resume_slot),
            (StoreRequest::Put { condition: PutCondition::CreateOnly, .. }, Some(_)) => StoreResponse::ConditionFailed,
            (StoreRequest::Put { chunks, .. }, _) => {
                let first_epoch = decode_slot(name, chunks).get_header().map(|header| header.epoch_id);
                let object =
                    Rc::make_mut(&mut self.objects).entry(name).or_insert(Object { bytes: Bytes::new(), first_epoch });
                object.bytes =
                    if first_epoch.is_none() { Bytes::from_static(FENCE_OBJECT) } else { chunks.concat().into() };
                StoreResponse::Done
            }
            (_, Some(bytes)) => create_response(bytes.clone()),
            (_, None) => StoreResponse::NotFound,
        };
        if outcome == Outcome::FailAfterEffect { StoreResponse::Failed } else { response }
    }
}

impl Model for System {
    type Bounds = ZonalBounds;
    type Step = Step;

    fn list_steps(&self, bounds: &ZonalBounds) -> Vec<Step> {
        let list_process_steps = |(process_index, process): (usize, &Rc<Process>)| {
            self.list_actions(process, bounds).into_iter().map(move |action| Step { process_index, action })
        };
        self.processes.iter().enumerate().flat_map(list_process_steps).collect()
    }

    fn apply_step(&mut self, Step { process_index, action }: Step) -> CheckResult {
        match action {
            Action::Decide(decision) => {
                let before =
                    self.processes[process_index].bounds.caller_bug.map(|_| self.processes[process_index].clone());
                let process = Rc::make_mut(&mut self.processes[process_index]);
                process.apply_decision(decision, self.checkpoint, &mut self.history)?;
                let get_epoch_id = |process: &Process| process.get_writer().map(LogWriter::get_epoch_id);
                if let Some(mut before) =
                    before.filter(|before| before.bounds.caller_bug == Some(CallerBug::FallbackKeepsWriting))
                    && get_epoch_id(&before) != get_epoch_id(process)
                {
                    Rc::make_mut(&mut before).bounds.timeout_count = 0;
                    self.processes.push(before);
                }
                Ok(())
            }
            Action::Follow { leader_index, gets_announcements } => {
                let leader = self.processes[leader_index].clone();
                Rc::make_mut(&mut self.processes[process_index]).follow_leader(
                    &leader,
                    gets_announcements,
                    &mut self.history,
                )
            }
            Action::RaiseFloor => {
                self.floor_raise_count += 1;
                self.checkpoint = self.processes[process_index].get_cursor();
                Ok(())
            }
            Action::Serve { request_index, outcome } => {
                let (tag, request) = Rc::make_mut(&mut self.processes[process_index]).requests.remove(request_index);
                let response = self.serve_request(&request, outcome);
                self.failure_count += u8::from(response == StoreResponse::Failed);
                Rc::make_mut(&mut self.processes[process_index]).handle_response(
                    (tag, response),
                    self.checkpoint,
                    &mut self.history,
                )
            }
        }
    }

    fn describe_step(&self, Step { process_index, action }: Step) -> String {
        let Action::Serve { request_index, outcome } = action else {
            return format!("process {process_index}: {action:?}");
        };
        let request = &self.processes[process_index].requests[request_index].1;
        let (name, bucket_id) = (get_object_name(request), get_bucket_id(request));
        let method = match request {
            StoreRequest::Put { chunks, .. } => match decode_slot(name, chunks) {
                Slot::Claim { start, zonal, .. } => {
                    format!("PUT claim at {}, zonal: {}", start.position, zonal.is_some())
                }
                Slot::Fence => "PUT fence".to_owned(),
                _ => "PUT data".to_owned(),
            },
            _ => "GET".to_owned(),
        };
        format!("process {process_index}: {method} {name} in bucket {bucket_id:?}: {outcome:?}")
    }
}

impl ObservedModel for System {
    fn get_acknowledged_position(&self) -> Position {
        self.history.get_position()
    }

    fn get_floor_cursor(&self) -> LogCursor {
        self.checkpoint
    }

    fn list_cursors(&self) -> Vec<LogCursor> {
        self.processes.iter().map(|process| process.get_cursor()).chain([self.checkpoint]).collect()
    }

    fn get_slot_count(&self) -> u64 {
        let get_count = |name: &ObjectName| match name {
            ObjectName::Slot(slot_number) | ObjectName::Zonal { slot_number, .. } => slot_number.0 + 1,
            _ => 0,
        };
        self.objects.keys().map(get_count).max().unwrap_or(0)
    }

    fn read_object(&self, name: ObjectName) -> StoreResponse {
        let object = self.objects.get(&name).filter(|object| !object.bytes.is_empty());
        object.map_or(StoreResponse::NotFound, |object| create_response(object.bytes.clone()))
    }

    fn may_be_deleted(&self, name: ObjectName, bounds: &ZonalBounds) -> bool {
        let is_lossy = matches!(name, ObjectName::Zonal { bucket_id, .. } if bucket_id.0 < bounds.lossy_bucket_count);
        is_lossy || (self.objects.contains_key(&name) && self.is_collectable(name))
    }
}

/// `None` for the regional bucket.
fn get_bucket_id(request: &StoreRequest) -> Option<u64> {
    if let ObjectName::Zonal { bucket_id, .. } = get_object_name(request) { Some(bucket_id.0) } else { None }
}

fn decode_slot(name: ObjectName, chunks: &[Bytes]) -> Slot {
    let (ObjectName::Slot(slot_number) | ObjectName::Zonal { slot_number, .. }) = name else {
        unreachable!("{name} is no slot")
    };
    Slot::decode(slot_number, &chunks.concat().into()).expect("a process writes valid slots")
}

/// Whether `request` writes zonal batches to a data slot of the regional log.
fn is_regional_copy(request: &StoreRequest) -> bool {
    let StoreRequest::Put { name: name @ ObjectName::Slot(_), chunks, .. } = request else { return false };
    matches!(decode_slot(*name, chunks), Slot::Data { batches, .. } if batches[0].header.zonal_slot.is_some())
}
