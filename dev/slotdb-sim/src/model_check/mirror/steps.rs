//! The steps of the mirror's model, and the conditions under which the rules allow each action.

use slotdb_format::log::EpochMode;
use slotdb_format::time::Instant;
use slotdb_log::LogWriter;

use super::bounds::{Action, Log, MirrorBug};
use super::claim::Candidate;
use super::history::BatchId;
use super::state::State;
use crate::model_check::process::Decision;
use crate::model_check::search::Model;
use crate::model_check::system;
use crate::model_check::{Assumption, Bounds};
use crate::oracle::CheckResult;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// A request takes effect, or the floor rises.
    Log {
        region: usize,
        step: system::Step,
    },
    /// `action_index` is an index into the node's remaining actions.
    Act {
        node_index: usize,
        action_index: usize,
        effect: Effect,
    },
    CopyBatch {
        node_index: usize,
        batch_id: BatchId,
    },
    CopySegment(BatchId),
}

/// What an action does.
#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Follow { log: Log, leader_index: usize },
    StartRound(Log),
    StartTakeover(Log, EpochMode, Assumption),
    WriteBatch(BatchId),
    StartRead,
}

/// The steps of one class are all frequent or all rare in a part of a random walk.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum StepClass {
    Log(usize, system::StepClass),
    Actions,
    Node(usize),
    Copy,
    None,
}

impl Step {
    pub fn get_classes(self) -> [StepClass; 2] {
        match self {
            Self::Log { region, step } => step.get_classes().map(|class| StepClass::Log(region, class)),
            Self::Act { node_index, .. } => [StepClass::Node(node_index), StepClass::Actions],
            Self::CopyBatch { .. } | Self::CopySegment(_) => [StepClass::Copy, StepClass::None],
        }
    }
}

/// [`Model::list_steps`] replaces the assumption with each one of the bounds.
fn create_takeover(log: Log, mode: EpochMode) -> Effect {
    Effect::StartTakeover(log, mode, Assumption::default())
}

fn can_start_slot(writer: &LogWriter) -> bool {
    writer.get_next_slot_time() != Instant::NEVER
}

impl State {
    /// `None` while the rules do not allow `action`.
    fn find_effect(&self, node_index: usize, action: Action) -> Option<Effect> {
        let (region, is_idle) = (self.nodes[node_index].region, |log| self.get_process(node_index, log).is_idle());
        match action {
            Action::Follow(log) => {
                let process = self.get_process(node_index, log);
                let system = &self.logs[self.nodes[node_index].get_region(log)];
                let leader_index =
                    (0..self.nodes.len()).rfind(|&index| process.can_follow(system.get_process(index)))?;
                Some(Effect::Follow { log, leader_index })
            }
            Action::ReadLog(log) => is_idle(log).then_some(Effect::StartRound(log)),
            Action::TakeOver => {
                self.find_takeover(node_index, EpochMode::Async, EpochMode::Async).filter(|_| is_idle(Log::Own))
            }
            Action::StartCopy => {
                (self.get_leader(node_index).is_some() && region == 0 && self.can_take_over(node_index, Log::Other))
                    .then_some(create_takeover(Log::Other, EpochMode::Copy))
            }
            Action::Write => {
                let (writer, role) = self.get_writer(node_index, Log::Own)?;
                let batch_id =
                    BatchId::new(writer.get_written_head().position.0 as usize, writer.get_epoch_id(), region);
                (role.mode == EpochMode::Async && can_start_slot(writer)).then_some(Effect::WriteBatch(batch_id))
            }
            Action::Read => {
                let has_old_proof =
                    [Log::Own, Log::Other].iter().any(|&log| self.get_process(node_index, log).has_proof());
                let is_reading = self.nodes[node_index].expected_read_count.is_some();
                (self.get_leader(node_index).is_some() && !has_old_proof && !is_reading).then_some(Effect::StartRead)
            }
            Action::EndLog => self.find_takeover(node_index, EpochMode::Copy, EpochMode::Promoting),
            Action::ContinueLog => self.find_takeover(node_index, EpochMode::Promoting, EpochMode::Async),
        }
    }

    /// A takeover in `mode` of the node's own log, if it knows that log to be in `known_mode`.
    fn find_takeover(&self, node_index: usize, known_mode: EpochMode, mode: EpochMode) -> Option<Effect> {
        (self.get_known_end(node_index, Log::Own).role.mode == known_mode && self.can_take_over(node_index, Log::Own))
            .then_some(create_takeover(Log::Own, mode))
    }

    /// A takeover replaces the node's own epoch in `log`, but not a round or a candidacy without a claim.
    fn can_take_over(&self, node_index: usize, log: Log) -> bool {
        self.get_process(node_index, log).is_idle() || self.get_writer(node_index, log).is_some()
    }

    /// The batch that follows the written head of the node's `copy` epoch. A deposed leader goes on copying.
    fn find_batch_to_copy(&self, node_index: usize) -> Option<BatchId> {
        let (copy_writer, _) = self.get_writer(node_index, Log::Other).filter(|(writer, _)| can_start_slot(writer))?;
        let writer = self.get_process(node_index, Log::Own).get_writer();
        let uncommitted = writer.filter(|_| self.bounds.is_planted(MirrorBug::CopyUncommittedBatch));
        let uncommitted =
            uncommitted.into_iter().flat_map(LogWriter::iter_uncommitted).map(|batch| &batch.encoded.header);
        let mut headers = self.get_known_batches(node_index, Log::Own).iter().chain(uncommitted);
        headers
            .find(|header| header.previous_position == copy_writer.get_written_head().position)
            .map(BatchId::from_header)
    }

    fn apply_effect(&mut self, node_index: usize, effect: Effect) -> CheckResult {
        match effect {
            Effect::Follow { log, leader_index } => {
                let step = system::Step::Follow { process_index: node_index, leader_index };
                self.apply_log_step(self.nodes[node_index].get_region(log), step)
            }
            Effect::StartRound(log) => self.apply_decision(node_index, log, Decision::ReadRound),
            Effect::StartTakeover(log, mode, assumption) => {
                let (region, first_role) =
                    (self.nodes[node_index].get_region(log), self.get_known_end(node_index, log).role);
                self.logs[region]
                    .update_process(node_index, |process, observer| process.take_over(assumption, observer))?;
                self.nodes[node_index].make_mut().candidates[region] = Some(Candidate { mode, first_role });
                self.update_candidate(node_index, region);
                Ok(())
            }
            Effect::WriteBatch(batch_id) => self.write_batch(node_index, Log::Own, batch_id),
            Effect::StartRead => {
                self.nodes[node_index].make_mut().expected_read_count = Some(self.history.revealed.len());
                for &log in self.get_proof_logs(node_index) {
                    if self.get_writer(node_index, log).is_some_and(|(writer, _)| writer.is_active()) {
                        self.apply_decision(node_index, log, Decision::Probe)?;
                    }
                }
                Ok(())
            }
        }
    }

    fn write_batch(&mut self, node_index: usize, log: Log, batch_id: BatchId) -> CheckResult {
        let region = self.nodes[node_index].get_region(log);
        self.logs[region].update_process(node_index, |process, observer| process.write_batch(batch_id.0, observer))
    }
}

impl Model for State {
    /// Those of each log.
    type Bounds = Bounds;
    type Step = Step;

    fn list_steps(&self, log_bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        for (region, log) in self.logs.iter().enumerate() {
            let is_store_step = |step: &_| matches!(step, system::Step::Serve { .. } | system::Step::Checkpoint { .. });
            steps.extend(
                log.list_steps(log_bounds).into_iter().filter(is_store_step).map(|step| Step::Log { region, step }),
            );
        }
        for (node_index, node) in self.nodes.iter().enumerate() {
            if let Some(batch_id) = self.find_batch_to_copy(node_index) {
                steps.push(
                    match self.has_segment(1 - node.region, batch_id)
                        || self.bounds.is_planted(MirrorBug::CopyBeforeSegment)
                    {
                        true => Step::CopyBatch { node_index, batch_id },
                        false => Step::CopySegment(batch_id),
                    },
                );
            }
            for (action_index, &action) in
                node.remaining_actions.iter().enumerate().take(self.bounds.lookahead_count + 1)
            {
                let create_step = |effect| Step::Act { node_index, action_index, effect };
                match self.find_effect(node_index, action) {
                    Some(Effect::StartTakeover(log, mode, _)) => {
                        let assumptions = self.bounds.assumptions.iter();
                        steps.extend(
                            assumptions.map(|&assumption| create_step(Effect::StartTakeover(log, mode, assumption))),
                        );
                    }
                    effect => steps.extend(effect.map(create_step)),
                }
            }
        }
        steps
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::Log { region, step } => self.apply_log_step(region, step)?,
            Step::Act { node_index, action_index, effect } => {
                self.nodes[node_index].make_mut().remaining_actions.remove(action_index);
                self.apply_effect(node_index, effect)?;
            }
            Step::CopyBatch { node_index, batch_id } => self.write_batch(node_index, Log::Other, batch_id)?,
            Step::CopySegment(batch_id) => _ = self.copied_segments.insert(batch_id),
        }
        self.finish_step()
    }

    fn describe_step(&self, step: Step) -> String {
        match step {
            Step::Log { region, step } => format!("in region {region}, {}", self.logs[region].describe_step(step)),
            _ => format!("{step:?}"),
        }
    }
}
