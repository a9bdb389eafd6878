//! Adds a command that searches for the end of its scan, with the real [`GoalSearch`], to the regional or the zonal model.
//!
//! The command starts at any time by finding any slot absent, and reads the floor at any later time. From then on, no
//! slot may give a goal below a write that was acknowledged before that start. Further absent slots add no case, since
//! only the lowest counts. The model reads the buckets of a zonal slot at one moment: a slot that each lacks at some
//! time was absent at the start, and one that each has at some time has landed by the end. Any one zonal bucket
//! may fail to answer.

use std::ops::Range;

use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::store::{ObjectName, StoreResponse};
use slotdb_log::{CommitLog, GoalSearch, SlotProbe};

use super::search::{Counterexample, Model, sample_states, search_states};
use crate::oracle::{CheckResult, require};

/// What a command can observe of a model, and what it must not miss.
pub(super) trait ObservedModel: Model {
    /// At least that of every acknowledged write.
    fn get_acknowledged_position(&self) -> Position;
    fn get_floor_cursor(&self) -> LogCursor;
    /// The cursors at which a checkpoint could be published now.
    fn list_cursors(&self) -> Vec<LogCursor>;
    /// The number after the highest slot that any bucket has had.
    fn get_slot_count(&self) -> u64;
    fn read_object(&self, name: ObjectName) -> StoreResponse;
    /// Whether the collector may have deleted the object, or its bucket may have lost it.
    fn may_be_deleted(&self, name: ObjectName, bounds: &Self::Bounds) -> bool;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GoalReport {
    /// Of walks, their steps.
    pub state_count: usize,
    /// The states with a goal; of walks, the last states.
    pub goal_count: usize,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Command {
    search: GoalSearch,
    expected_position: Position,
    /// The absent slot, until the floor is read.
    unchecked_slot: Option<SlotNumber>,
}

#[derive(Clone, Hash)]
struct State<M> {
    system: M,
    command: Option<Command>,
}

#[derive(Clone, Copy)]
enum Step<S> {
    System(S),
    FindAbsentSlot(CommitLog, SlotNumber),
    ReadFloor,
}

impl<M: ObservedModel> State<M> {
    fn list_absent_slots(&self, bounds: &M::Bounds) -> Vec<Step<M::Step>> {
        // An older checkpoint may name the regional log.
        let mut logs = vec![CommitLog::Regional];
        for (log, _) in self.system.list_cursors().iter().map(CommitLog::from_cursor) {
            logs.extend((!logs.contains(&log)).then_some(log));
        }
        let is_absent = |&(log, slot_number): &(CommitLog, SlotNumber)| {
            let read_object = |name| match self.system.may_be_deleted(name, bounds) {
                true => StoreResponse::NotFound,
                false => self.system.read_object(name),
            };
            let responses: Vec<_> = log.list_names(slot_number).into_iter().map(read_object).collect();
            (0..=responses.len()).any(|failed_index| {
                let responses = fail_response(responses.clone(), failed_index);
                GoalSearch::new(log).record_responses(slot_number, &responses) == SlotProbe::Absent
            })
        };
        // A command probes only past a resume slot, so never slot 0, which a zonal log does not have. A higher slot than
        // these admits only a subset of the goals.
        let slot_numbers = (1..=self.system.get_slot_count()).map(SlotNumber);
        let slots = logs.into_iter().flat_map(|log| slot_numbers.clone().map(move |number| (log, number)));
        slots.filter(is_absent).map(|(log, number)| Step::FindAbsentSlot(log, number)).collect()
    }

    /// The lowest goal that probes can find now.
    fn find_goal(&self) -> Option<Position> {
        let search = self.command?.search;
        let bucket_count = search.get_log().list_names(SlotNumber(0)).len();
        (0..=bucket_count).filter_map(|failed_index| self.probe_slots(search, failed_index)).min()
    }

    fn probe_slots(&self, mut search: GoalSearch, failed_index: usize) -> Option<Position> {
        let probe_slot = |slot_number| {
            let names = search.get_log().list_names(slot_number).into_iter();
            let responses = fail_response(names.map(|name| self.system.read_object(name)).collect(), failed_index);
            if let SlotProbe::Found { goal } = search.record_responses(slot_number, &responses) { goal } else { None }
        };
        (0..self.system.get_slot_count()).map(SlotNumber).filter_map(probe_slot).min()
    }
}

/// A `failed_index` past the end changes nothing.
fn fail_response(mut responses: Vec<StoreResponse>, failed_index: usize) -> Vec<StoreResponse> {
    if let Some(response) = responses.get_mut(failed_index) {
        *response = StoreResponse::Failed;
    }
    responses
}

impl<M: ObservedModel> Model for State<M> {
    type Bounds = M::Bounds;
    type Step = Step<M::Step>;

    fn list_steps(&self, bounds: &M::Bounds) -> Vec<Self::Step> {
        let mut steps = match self.command {
            None => self.list_absent_slots(bounds),
            Some(command) => Vec::from_iter(command.unchecked_slot.map(|_| Step::ReadFloor)),
        };
        steps.extend(self.system.list_steps(bounds).into_iter().map(Step::System));
        steps
    }

    fn apply_step(&mut self, step: Self::Step) -> CheckResult {
        match step {
            Step::System(step) => self.system.apply_step(step)?,
            Step::FindAbsentSlot(log, slot_number) => {
                let (search, expected_position) = (GoalSearch::new(log), self.system.get_acknowledged_position());
                self.command = Some(Command { search, expected_position, unchecked_slot: Some(slot_number) });
            }
            Step::ReadFloor => {
                let command = self.command.as_mut().expect("only a started command lists this step");
                let slot_number = command.unchecked_slot.take().expect("the floor is read once");
                command.search.record_absent_slot(slot_number, &self.system.get_floor_cursor());
            }
        }
        if let Some((goal, Command { expected_position, .. })) = self.find_goal().zip(self.command) {
            require!(goal >= expected_position, Linearizability, "a scan stops at {goal}, before {expected_position}");
        }
        Ok(())
    }

    fn describe_step(&self, step: Self::Step) -> String {
        match step {
            Step::System(step) => self.system.describe_step(step),
            Step::FindAbsentSlot(log, slot_number) => format!("the command finds slot {slot_number} of {log:?} absent"),
            Step::ReadFloor => "the command reads the floor".to_owned(),
        }
    }
}

pub(super) fn search_goals<M: ObservedModel>(system: M, bounds: &M::Bounds) -> Result<GoalReport, Counterexample> {
    let mut goal_count = 0;
    let count_goal = |state: &State<M>| goal_count += usize::from(state.find_goal().is_some());
    let state_count = search_states(State { system, command: None }, bounds, count_goal)?;
    Ok(GoalReport { state_count, goal_count })
}

/// As [`sample_states`]. The command's steps have a class of their own.
pub(super) fn sample_goals<M: ObservedModel, Class: Ord, const CLASS_COUNT: usize>(
    system: M,
    bounds: &M::Bounds,
    seeds: Range<u64>,
    classify_step: impl Fn(&M, M::Step) -> [Class; CLASS_COUNT],
) -> Result<GoalReport, Counterexample> {
    let mut goal_count = 0;
    let count_goal = |state: &State<M>| goal_count += usize::from(state.find_goal().is_some());
    let classify_step = |state: &State<M>, step| match step {
        Step::System(step) => classify_step(&state.system, step).map(Some),
        Step::FindAbsentSlot(..) | Step::ReadFloor => std::array::from_fn(|_| None),
    };
    let state_count = sample_states(State { system, command: None }, bounds, seeds, classify_step, count_goal)?;
    Ok(GoalReport { state_count, goal_count })
}
