//! The state of the model: processes, the bucket and the oracle's log.
//!
//! A deletion is only observable by the next request for that slot, so it is a variant of that
//! request's step. A slot below the floor is deletable if its first content was not a fence, whatever
//! it holds now, since a stalled collector may delete it at any time.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::log::{Floor, LogCursor, Slot};
use slotdb_format::store::{ObjectName, ObjectVersion, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::Timestamp;

use super::Bounds;
use super::process::{Decision, Process, Tag, get_object_name};
use crate::oracle::{CheckResult, CommittedLog};

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Decide {
        process_index: usize,
        decision: Decision,
    },
    Follow {
        process_index: usize,
        leader_index: usize,
    },
    /// Publishes a checkpoint at the process's cursor and raises the floor to its resume slot.
    RaiseFloor {
        process_index: usize,
    },
    Serve {
        process_index: usize,
        request_index: usize,
        deletes_first: bool,
        loses_response: bool,
    },
}

#[derive(Clone, Debug, Hash)]
struct SlotObject {
    bytes: Bytes,
    was_first_fence: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct System {
    processes: Vec<Rc<Process>>,
    slots: Rc<BTreeMap<SlotNumber, SlotObject>>,
    log: Rc<CommittedLog>,
    checkpoint: LogCursor,
    floor_raise_count: u8,
    lost_response_count: u8,
}

impl System {
    pub fn new(bounds: &Bounds) -> Self {
        Self {
            processes: (1..)
                .zip(&bounds.processes)
                .map(|(id, bounds)| Process::new(NodeId(id), *bounds).into())
                .collect(),
            slots: Rc::default(),
            log: Rc::default(),
            checkpoint: LogCursor::default(),
            floor_raise_count: 0,
            lost_response_count: 0,
        }
    }

    pub fn list_steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        for (process_index, process) in self.processes.iter().enumerate() {
            steps.extend(process.list_decisions().map(|decision| Step::Decide { process_index, decision }));
            let leaders = self.processes.iter().enumerate().filter(|(_, leader)| process.can_follow(leader));
            steps.extend(leaders.map(|(leader_index, _)| Step::Follow { process_index, leader_index }));
            let cursor = process.get_cursor();
            if self.floor_raise_count < bounds.floor_raise_count
                && cursor.resume_slot > self.checkpoint.resume_slot
                && cursor.head.position >= self.checkpoint.head.position
            {
                steps.push(Step::RaiseFloor { process_index });
            }
            for request_index in 0..process.requests.len() {
                self.append_serve_steps(bounds, process_index, request_index, &mut steps);
            }
        }
        steps
    }

    fn append_serve_steps(&self, bounds: &Bounds, process_index: usize, request_index: usize, steps: &mut Vec<Step>) {
        let (tag, request) = &self.processes[process_index].requests[request_index];
        let is_put = matches!(request, StoreRequest::Put { .. });
        let (mut exists, mut is_deletable) = (false, false);
        if let ObjectName::Slot(slot_number) = get_object_name(request) {
            if is_put && slot_number.0 >= bounds.slot_count {
                return;
            }
            if let Some(object) = self.slots.get(&slot_number) {
                exists = !object.bytes.is_empty();
                let is_protected = object.was_first_fence && !bounds.deletes_fences;
                is_deletable = exists && slot_number < self.checkpoint.resume_slot && !is_protected;
            }
        }
        for deletes_first in [false, true].into_iter().filter(|deletes_first| is_deletable || !deletes_first) {
            let creates_slot = is_put && (deletes_first || !exists);
            let step = |loses_response| Step::Serve { process_index, request_index, deletes_first, loses_response };
            if creates_slot || *tag != Tag::Abandoned {
                steps.push(step(false));
            }
            if creates_slot && self.lost_response_count < bounds.lost_response_count {
                steps.push(step(true));
            }
        }
    }

    pub fn apply_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::Decide { process_index, decision } => {
                Rc::make_mut(&mut self.processes[process_index]).apply_decision(decision, &self.log)
            }
            Step::Follow { process_index, leader_index } => {
                let leader = self.processes[leader_index].clone();
                Rc::make_mut(&mut self.processes[process_index]).follow_leader(&leader, &self.log)
            }
            Step::RaiseFloor { process_index } => {
                self.floor_raise_count += 1;
                self.checkpoint = self.processes[process_index].get_cursor();
                Ok(())
            }
            Step::Serve { process_index, request_index, deletes_first, loses_response } => {
                let (tag, request) = self.processes[process_index].requests[request_index].clone();
                let response = self.serve_request(&request, deletes_first)?;
                if loses_response {
                    self.lost_response_count += 1;
                    return Ok(());
                }
                let process = Rc::make_mut(&mut self.processes[process_index]);
                process.requests.remove(request_index);
                process.handle_response(tag, response, self.checkpoint, &self.log)
            }
        }
    }

    /// A deleted slot is kept with empty bytes.
    fn serve_request(&mut self, request: &StoreRequest, deletes_first: bool) -> CheckResult<StoreResponse> {
        let ObjectName::Slot(slot_number) = get_object_name(request) else {
            return Ok(create_response(Floor { slot: self.checkpoint.resume_slot, ..Floor::default() }.encode()));
        };
        if deletes_first {
            Rc::make_mut(&mut self.slots).entry(slot_number).and_modify(|object| object.bytes.clear());
        }
        let existing = self.slots.get(&slot_number).map(|object| &object.bytes).filter(|bytes| !bytes.is_empty());
        Ok(match (request, existing) {
            (StoreRequest::Put { .. }, Some(_)) => StoreResponse::ConditionFailed,
            (StoreRequest::Put { chunks, .. }, None) => {
                let bytes = Bytes::from(chunks.concat());
                Rc::make_mut(&mut self.log).handle_slot_written(slot_number, &bytes)?;
                let first = SlotObject { bytes: Bytes::new(), was_first_fence: *chunks == Slot::Fence.encode() };
                Rc::make_mut(&mut self.slots).entry(slot_number).or_insert(first).bytes = bytes;
                StoreResponse::Done
            }
            (_, Some(bytes)) => create_response(bytes.clone()),
            (_, None) => StoreResponse::NotFound,
        })
    }

    pub fn get_epoch_count(&self) -> usize {
        self.log.get_epoch_count()
    }

    pub fn describe_step(&self, step: Step) -> String {
        let Step::Serve { process_index, request_index, .. } = step else { return format!("{step:?}") };
        let (tag, request) = &self.processes[process_index].requests[request_index];
        format!("{step:?}: {tag:?} for {}", get_object_name(request))
    }
}

fn create_response(bytes: Bytes) -> StoreResponse {
    StoreResponse::Found(StoredObject { bytes, version: ObjectVersion::default(), modified_at: Timestamp(0) })
}
