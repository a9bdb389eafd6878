//! The steps of the mirror's model, and the conditions under which the rules allow each action.

use slotdb_format::ids::SlotNumber;
use slotdb_format::time::Instant;
use slotdb_log::LogWriter;

use super::bounds::{Action, Log, MirrorBug, Mode};
use super::claim::{Candidate, Purpose};
use super::history::BatchId;
use super::state::{Read, ReadStage, State};
use super::witness::{Record, Status};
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
    LandRecord {
        witness_index: usize,
        record: Record,
    },
}

/// What an action does. It reads the witness in the same step, which omits nothing, since its PUTs may be delayed.
#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Follow { log: Log, leader_index: usize },
    StartRound(Log),
    StartTakeover(Log, Purpose, Assumption),
    WriteBatch(BatchId),
    StartRead(ReadStage),
    SendRecord { witness_index: usize, record: Record },
    AcknowledgeInsert,
    None,
}

/// The steps of one class are all frequent or all rare in a part of a random walk.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum StepClass {
    Log(usize, system::StepClass),
    Actions,
    Node(usize),
    Copy,
    Witness,
    None,
}

impl Step {
    pub fn get_classes(self) -> [StepClass; 2] {
        match self {
            Self::Log { region, step } => step.get_classes().map(|class| StepClass::Log(region, class)),
            Self::Act { node_index, .. } => [StepClass::Node(node_index), StepClass::Actions],
            Self::CopyBatch { .. } | Self::CopySegment(_) => [StepClass::Copy, StepClass::None],
            Self::LandRecord { .. } => [StepClass::Witness, StepClass::None],
        }
    }
}

/// [`Model::list_steps`] replaces the assumption with each one of the bounds.
fn create_takeover(log: Log, purpose: Purpose) -> Effect {
    Effect::StartTakeover(log, purpose, Assumption::default())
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
            Action::TakeOver => (is_idle(Log::Own) && self.get_known_end(node_index, Log::Own).claim.is_primary())
                .then_some(create_takeover(Log::Own, Purpose::Succeed)),
            Action::StartCopy => {
                let purpose = Purpose::Copy { view: self.get_leader(node_index)?.1.view };
                self.can_take_over(node_index, Log::Other).then_some(create_takeover(Log::Other, purpose))
            }
            Action::Write | Action::FoldInsert => {
                let (writer, claim) = self.get_writer(node_index, Log::Own)?;
                let (folds_insert, batch_index) = (action == Action::FoldInsert, writer.get_written_head().position.0);
                let is_allowed = !folds_insert || self.history.insert_region == Some(region);
                let batch_id = BatchId::new(batch_index as usize, writer.get_epoch_id(), region, folds_insert);
                (is_allowed && claim.is_primary() && can_start_slot(writer)).then_some(Effect::WriteBatch(batch_id))
            }
            Action::Read if self.nodes[node_index].read.is_some() => None,
            Action::Read if self.get_leader(node_index).is_some() => {
                let has_old_proof =
                    [Log::Own, Log::Other].iter().any(|&log| self.get_process(node_index, log).has_proof());
                (!has_old_proof).then_some(Effect::StartRead(ReadStage::Probes))
            }
            Action::Read => {
                (is_idle(Log::Own) && is_idle(Log::Other)).then_some(Effect::StartRead(ReadStage::Round(Log::Own)))
            }
            Action::RecordSynchronized => self.find_status_put(node_index, Status::Synchronized),
            Action::RecordDetached => self.find_status_put(node_index, Status::Detached),
            Action::WaitUntil(event) => self.history.events.contains(&event).then_some(Effect::None),
            Action::RecordPromoted => self.find_promotion_put(node_index),
            Action::ChangeMode(mode) => self.find_mode_change(node_index, mode),
            Action::Promote(mode) => self.find_promotion(node_index, mode),
            Action::AcknowledgeInsert => {
                let (writer, claim) = self.get_leader(node_index)?;
                let is_current = self.logs[region].get_log().get_epoch_id() == Some(writer.get_epoch_id());
                let is_tracked = self.history.insert_region.is_none() && claim.view >= self.history.lossy_view;
                (claim.mode == Mode::Async && is_current && is_tracked).then_some(Effect::AcknowledgeInsert)
            }
        }
    }

    /// A takeover replaces the node's own epoch in `log`, but not a round or a candidacy without a claim.
    fn can_take_over(&self, node_index: usize, log: Log) -> bool {
        self.get_process(node_index, log).is_idle() || self.get_writer(node_index, log).is_some()
    }

    fn find_record_put(&self, mirror_region: usize, record: Record) -> Option<Effect> {
        let witness_index = self.get_witness_index(mirror_region);
        let current = self.witnesses[witness_index].record;
        let may_decrease = self.bounds.is_planted(MirrorBug::WitnessRecordDecreases) && current.view == record.view;
        (current < record || may_decrease).then_some(Effect::SendRecord { witness_index, record })
    }

    fn find_status_put(&self, node_index: usize, status: Status) -> Option<Effect> {
        let (writer, claim) = self.get_writer(node_index, Log::Own)?;
        let is_planted = |bug| self.bounds.is_planted(bug);
        let copied_count = self.get_known_end(node_index, Log::Other).get_copied_count(claim.view);
        let is_caught_up =
            copied_count >= Some(claim.released_count) || is_planted(MirrorBug::SynchronizedBeforeCatchUp);
        let is_allowed = (writer.is_active() || is_planted(MirrorBug::RecordBeforeClaimIsValid))
            && (claim.mode == Mode::Sync || is_planted(MirrorBug::SynchronizedInAsyncEpoch))
            && (status == Status::Detached || is_caught_up);
        let record = Record { view: claim.view, claim_slot: writer.get_epoch_id().claim_slot, status };
        self.find_record_put(1 - self.nodes[node_index].region, record).filter(|_| is_allowed)
    }

    /// The record that would promote the node's log from the view that the node knows.
    fn create_promotion_record(&self, node_index: usize) -> Option<Record> {
        let claim = self.get_known_end(node_index, Log::Own).claim;
        let current = self.witnesses[self.get_witness_index(self.nodes[node_index].region)].record;
        let is_lossy = (current.view, current.status) != (claim.view, Status::Synchronized);
        let record = Record { view: claim.view + 1, claim_slot: SlotNumber(0), status: Status::Promoted { is_lossy } };
        let is_allowed = claim.mode == Mode::Copy && current.view <= claim.view;
        (is_allowed && (!is_lossy || self.bounds.allows_loss)).then_some(record)
    }

    fn find_promotion_put(&self, node_index: usize) -> Option<Effect> {
        self.find_record_put(self.nodes[node_index].region, self.create_promotion_record(node_index)?)
    }

    fn find_promotion(&self, node_index: usize, mode: Mode) -> Option<Effect> {
        let record = match self.bounds.bug {
            Some(MirrorBug::PromoteWithoutWitness | MirrorBug::LossyPromotionSkipsWitness) => {
                self.create_promotion_record(node_index)?
            }
            _ => self.witnesses[self.get_witness_index(self.nodes[node_index].region)].record,
        };
        let Record { view, status: Status::Promoted { is_lossy }, .. } = record else { return None };
        let is_next_view = self.get_known_end(node_index, Log::Own).claim.is_copy_of(view - 1);
        (is_next_view && self.can_take_over(node_index, Log::Own))
            .then_some(create_takeover(Log::Own, Purpose::Promote { view, mode, is_lossy }))
    }

    fn find_mode_change(&self, node_index: usize, mode: Mode) -> Option<Effect> {
        let (writer, claim) = self.get_leader(node_index)?;
        let (epoch_id, is_planted) = (writer.get_epoch_id(), |bug| self.bounds.is_planted(bug));
        let record = self.witnesses[self.get_witness_index(1 - self.nodes[node_index].region)].record;
        let copied_count = self.get_known_end(node_index, Log::Other).get_copied_count(claim.view);
        let batches = self.get_known_batches(node_index, Log::Own);
        let is_allowed = match (claim.mode, mode) {
            (Mode::Sync, Mode::Async) => {
                let is_own_record =
                    record.claim_slot == epoch_id.claim_slot || is_planted(MirrorBug::DetachOnEarlierRecord);
                let is_detached = (record.view, record.status) == (claim.view, Status::Detached) && is_own_record;
                is_detached || is_planted(MirrorBug::DetachWithoutWitness)
            }
            (Mode::Async, Mode::Sync) => {
                self.history.is_insert_folded(batches) || is_planted(MirrorBug::ReturnBeforeFold)
            }
            (Mode::Sync, Mode::Copy) => copied_count >= Some(batches.len()),
            (_, Mode::Sealed) => record.view > claim.view,
            _ => false,
        };
        let purpose = Purpose::ChangeMode { epoch_id, mode, copied_count: copied_count.filter(|_| mode == Mode::Copy) };
        is_allowed.then_some(create_takeover(Log::Own, purpose))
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
            Effect::None => Ok(()),
            Effect::StartRound(log) => self.apply_decision(node_index, log, Decision::ReadRound),
            Effect::StartTakeover(log, purpose, assumption) => {
                let (region, first_end) = (self.nodes[node_index].get_region(log), self.get_known_end(node_index, log));
                self.logs[region]
                    .update_process(node_index, |process, observer| process.take_over(assumption, observer))?;
                self.nodes[node_index].make_mut().candidates[region] = Some(Candidate { purpose, first_end });
                self.update_candidate(node_index, region);
                Ok(())
            }
            Effect::WriteBatch(batch_id) => self.write_batch(node_index, Log::Own, batch_id),
            Effect::StartRead(stage) => {
                self.nodes[node_index].make_mut().read =
                    Some(Read { stage, expected_count: self.history.revealed.len() });
                if let ReadStage::Round(log) = stage {
                    return self.apply_decision(node_index, log, Decision::ReadRound);
                }
                for &log in self.get_proof_logs(self.get_known_end(node_index, Log::Own).claim.mode) {
                    if self.get_writer(node_index, log).is_some_and(|(writer, _)| writer.is_active()) {
                        self.apply_decision(node_index, log, Decision::Probe)?;
                    }
                }
                Ok(())
            }
            Effect::SendRecord { witness_index, record } => {
                self.witnesses[witness_index].puts.insert(record);
                Ok(())
            }
            Effect::AcknowledgeInsert => {
                self.history.insert_region = Some(self.nodes[node_index].region);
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
        for (witness_index, witness) in self.witnesses.iter().enumerate() {
            steps.extend(witness.puts.iter().map(|&record| Step::LandRecord { witness_index, record }));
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
            if node.read.is_some_and(|read| read.stage != ReadStage::Probes) {
                continue;
            }
            for (action_index, &action) in
                node.remaining_actions.iter().enumerate().take(self.bounds.lookahead_count + 1)
            {
                let create_step = |effect| Step::Act { node_index, action_index, effect };
                match self.find_effect(node_index, action) {
                    Some(Effect::StartTakeover(log, purpose, _)) => {
                        let assumptions = self.bounds.assumptions.iter();
                        steps.extend(
                            assumptions.map(|&assumption| create_step(Effect::StartTakeover(log, purpose, assumption))),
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
            Step::LandRecord { witness_index, record } => self.witnesses[witness_index].land_put(record),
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
