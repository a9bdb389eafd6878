//! The state of the mirror's model, what follows from a step without a decision, and the properties of every state.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::ids::EpochId;
use slotdb_format::log::BatchHeader;
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_log::{EpochTag, LogWriter};

use super::bounds::{Action, Event, Log, MirrorBounds, MirrorBug, Mode};
use super::claim::{Candidate, Claim, LogEnd};
use super::history::{BatchId, History};
use super::witness::{Status, Witness};
use crate::model_check::Bounds;
use crate::model_check::goal::ObservedModel;
use crate::model_check::process::{Decision, Process, Tag, get_object_name};
use crate::model_check::search::Shared;
use crate::model_check::system::{self, Collection, System};
use crate::oracle::{CheckResult, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadStage {
    Probes,
    Round(Log),
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Read {
    pub stage: ReadStage,
    /// How many batches were revealed when the read started.
    pub expected_count: usize,
}

#[derive(Clone, Debug, Hash)]
pub struct Node {
    pub region: usize,
    pub remaining_actions: Vec<Action>,
    /// By the region of the log. `Some` until the claim is valid or the candidacy ends.
    pub candidates: [Option<Candidate>; 2],
    pub read: Option<Read>,
}

impl Node {
    pub fn get_region(&self, log: Log) -> usize {
        if log == Log::Own { self.region } else { 1 - self.region }
    }
}

#[derive(Clone, Hash)]
pub struct State {
    pub bounds: Shared<MirrorBounds>,

    pub logs: [System; 2],
    /// Every claim that was sent, by its region and epoch.
    claims: Shared<BTreeMap<(usize, EpochId), Claim>>,
    /// By the region of the mirror. With a third bucket, only the last is used.
    pub witnesses: [Witness; 2],
    /// The batches whose segment is in both regions.
    pub copied_segments: BTreeSet<BatchId>,
    pub nodes: Vec<Shared<Node>>,
    pub history: History,
}

impl State {
    /// Every node has followed node 0 in both logs.
    pub fn new(bounds: &MirrorBounds, log_bounds: &Bounds) -> Self {
        let mut log = System::new(log_bounds);
        for process_index in 1..bounds.nodes.len() {
            log.apply_step(system::Step::Follow { process_index, leader_index: 0 }).expect("the log has no batch");
        }
        let epoch_id = log.get_log().get_epoch_id().expect("the first process leads");
        let create_claim = |region, mode| ((region, epoch_id), Claim { mode, ..Claim::default() });
        let status = if bounds.initial_mode == Mode::Sync { Status::Synchronized } else { Status::Detached };
        let nodes = bounds.nodes.iter().map(|node| Node {
            region: node.region,
            remaining_actions: node.actions.clone(),
            candidates: [None; 2],
            read: None,
        });
        Self {
            bounds: Shared::new(bounds.clone()),
            logs: [log.clone(), log],
            claims: Shared::new([create_claim(0, bounds.initial_mode), create_claim(1, Mode::Copy)].into()),
            witnesses: [Status::Detached, status].map(|status| Witness::new(epoch_id.claim_slot, status)),
            copied_segments: BTreeSet::new(),
            nodes: nodes.map(Shared::new).collect(),
            history: History::default(),
        }
    }

    pub fn get_process(&self, node_index: usize, log: Log) -> &Process {
        self.logs[self.nodes[node_index].get_region(log)].get_process(node_index)
    }

    /// The node's writer and its claim, which may be undecided.
    pub fn get_writer(&self, node_index: usize, log: Log) -> Option<(&LogWriter, Claim)> {
        let writer = self.get_process(node_index, log).get_writer()?;
        Some((writer, self.claims[&(self.nodes[node_index].get_region(log), writer.get_epoch_id())]))
    }

    /// The node's writer, if it leads the primary.
    pub fn get_leader(&self, node_index: usize) -> Option<(&LogWriter, Claim)> {
        self.get_writer(node_index, Log::Own).filter(|(writer, claim)| writer.is_active() && claim.is_primary())
    }

    /// The batches up to the head of the node's tail.
    pub fn get_known_batches(&self, node_index: usize, log: Log) -> &[BatchHeader] {
        let head = self.get_process(node_index, log).get_cursor().head;
        &self.logs[self.nodes[node_index].get_region(log)].get_batches()[..head.position.0 as usize]
    }

    /// A tail returns a batch whose slot proves its epoch valid even if the claim is unknown. Such a batch has no
    /// known view and mode, so it does not count.
    pub fn get_known_end(&self, node_index: usize, log: Log) -> LogEnd {
        let epoch_id = self.get_process(node_index, log).get_cursor().epoch.expect("every node has followed").id;
        let batch_count = self.get_known_batches(node_index, log).partition_point(|header| {
            header.epoch_id.claim_slot <= epoch_id.claim_slot
                || self.bounds.is_planted(MirrorBug::BatchTakesModeFromCursor)
        });
        LogEnd { claim: self.claims[&(self.nodes[node_index].get_region(log), epoch_id)], batch_count }
    }

    fn get_true_end(&self, region: usize) -> LogEnd {
        let epoch_id = self.logs[region].get_log().get_epoch_id().expect("each log starts with an epoch");
        LogEnd { claim: self.claims[&(region, epoch_id)], batch_count: self.logs[region].get_batches().len() }
    }

    pub fn get_witness_index(&self, mirror_region: usize) -> usize {
        if self.bounds.has_third_bucket { 1 } else { mirror_region }
    }

    pub fn has_segment(&self, region: usize, batch_id: BatchId) -> bool {
        let is_inline = !self.bounds.has_segments || batch_id.folds_insert();
        is_inline || batch_id.get_region() == region || self.copied_segments.contains(&batch_id)
    }

    pub fn apply_decision(&mut self, node_index: usize, log: Log, decision: Decision) -> CheckResult {
        let region = self.nodes[node_index].get_region(log);
        self.apply_log_step(region, system::Step::Decide { process_index: node_index, decision })
    }

    pub fn apply_log_step(&mut self, region: usize, step: system::Step) -> CheckResult {
        let log = &self.logs[region];
        let (epoch_id, had_gap) = (log.get_log().get_epoch_id(), log.get_log().has_uncommitted_batches());
        let previous_end = self.get_true_end(region);
        if let system::Step::Serve { process_index, .. } = step
            && log.get_floor_cursor().resume_slot > log.get_process(process_index).get_cursor().resume_slot
        {
            // The round will end with the reload of a checkpoint, which does not make the node current.
            self.nodes[process_index].make_mut().read.take_if(|read| read.stage != ReadStage::Probes);
        }
        self.logs[region].apply_step(step)?;
        if self.logs[region].get_log().get_epoch_id() != epoch_id {
            self.record_valid_claim(region, previous_end, had_gap)?;
        }
        (0..self.nodes.len()).for_each(|node_index| self.update_candidate(node_index, region));
        Ok(())
    }

    fn record_valid_claim(&mut self, region: usize, previous_end: LogEnd, had_gap: bool) -> CheckResult {
        let (claim, events) = (self.get_true_end(region).claim, &mut self.history.events);
        let is_gap_final = had_gap && claim.start_count == previous_end.batch_count;
        events.extend(is_gap_final.then_some(Event::DiscardedBatch { region }));
        if claim.mode == previous_end.claim.mode {
            events.insert(Event::Succession(claim.mode));
        } else if previous_end.claim.is_primary() {
            events.insert(Event::ModeChange(claim.mode));
        }
        if claim.is_primary() && claim.view > self.history.view {
            self.history.record_promotion(&claim, &self.logs[region].get_batches()[..claim.start_count])?;
            // A lossy promotion also cancels what the reads in progress must include.
            let revealed_count = self.history.revealed.len();
            for read in self.nodes.iter_mut().filter_map(|node| node.make_mut().read.as_mut()) {
                read.expected_count = read.expected_count.min(revealed_count);
            }
        }
        Ok(())
    }

    /// Gives a new claim of the node its view and mode, or withdraws it.
    pub fn update_candidate(&mut self, node_index: usize, region: usize) {
        let Some(candidate) = self.nodes[node_index].candidates[region] else { return };
        if let Some(writer) = self.logs[region].get_process(node_index).get_writer()
            && !self.claims.contains_key(&(region, writer.get_epoch_id()))
        {
            let predecessor_id = writer.get_predecessor().expect("every node has followed");
            let predecessor = (predecessor_id, self.claims[&(region, predecessor_id)]);
            match candidate.create_claim(predecessor, writer.get_written_head().position.0 as usize, &self.bounds) {
                Some(claim) => _ = self.claims.make_mut().insert((region, writer.get_epoch_id()), claim),
                None => {
                    self.logs[region].update_process(node_index, |process, _| process.withdraw_claim());
                    self.history.events.insert(Event::WithdrawnClaim);
                }
            }
        }
        let process = self.logs[region].get_process(node_index);
        if process.is_idle() || process.get_writer().is_some_and(LogWriter::is_active) {
            self.nodes[node_index].make_mut().candidates[region] = None;
        }
        // A switch-over and a seal end the node's leadership. Its `copy` epoch stays, as that of a deposed leader does.
        if self
            .get_writer(node_index, Log::Own)
            .is_some_and(|(writer, claim)| writer.is_active() && !claim.is_primary())
        {
            self.logs[self.nodes[node_index].region].update_process(node_index, |process, _| process.become_idle());
        }
    }

    /// Call it after each step.
    pub fn finish_step(&mut self) -> CheckResult {
        loop {
            self.reveal_batches()?;
            (0..self.nodes.len()).try_for_each(|node_index| self.advance_read(node_index))?;
            let Some((region, step)) = self.find_decided_request() else {
                break;
            };
            self.apply_log_step(region, step)?;
        }
        (0..2).try_for_each(|region| self.check_log(region))
    }

    /// A request for the floor or for a slot that exists, other than a writer's PUT whose response was lost.
    fn find_decided_request(&self) -> Option<(usize, system::Step)> {
        if self.bounds.delays_responses {
            return None;
        }
        let is_decided = |log: &System, (tag, request): &(Tag, StoreRequest)| {
            let name = get_object_name(request);
            match (log.read_object(name), tag, request) {
                (StoreResponse::Found(object), Tag::Epoch(EpochTag::Writer(_)), StoreRequest::Put { chunks, .. }) => {
                    object.bytes != chunks.concat()
                }
                (response, ..) => name == ObjectName::Floor || response != StoreResponse::NotFound,
            }
        };
        self.logs.iter().enumerate().find_map(|(region, log)| {
            (0..self.nodes.len()).find_map(|process_index| {
                let mut requests = log.get_process(process_index).requests.iter();
                let (request_index, collection) =
                    (requests.position(|request| is_decided(log, request))?, Collection::None);
                Some((region, system::Step::Serve { process_index, request_index, collection, loses_response: false }))
            })
        })
    }

    /// Reveals what each node may apply, and what a node could that knew both logs exactly.
    fn reveal_batches(&mut self) -> CheckResult {
        for region in 0..2 {
            self.reveal_released_batches(region, self.get_true_end(region), self.get_true_end(1 - region))?;
        }
        for node_index in 0..self.nodes.len() {
            let ends = [Log::Own, Log::Other].map(|log| self.get_known_end(node_index, log));
            self.reveal_released_batches(self.nodes[node_index].region, ends[0], ends[1])?;
            for (log, end) in [Log::Own, Log::Other].into_iter().zip(ends) {
                if end.batch_count < self.get_known_batches(node_index, log).len() {
                    self.history
                        .events
                        .insert(Event::BatchBeforeClaim { region: self.nodes[node_index].get_region(log) });
                }
            }
        }
        Ok(())
    }

    fn reveal_released_batches(&mut self, region: usize, end: LogEnd, other_end: LogEnd) -> CheckResult {
        let released_count = end.get_released_count(&other_end, &self.bounds);
        self.history.reveal_batches(end.claim.view, &self.logs[region].get_batches()[..released_count])
    }

    fn advance_read(&mut self, node_index: usize) -> CheckResult {
        let Some(Read { stage, expected_count }) = self.nodes[node_index].read else { return Ok(()) };
        let end = self.get_known_end(node_index, Log::Own);
        let has_proof = |&log| self.get_process(node_index, log).has_proof();
        let batch_count = match stage {
            ReadStage::Round(log) if !self.get_process(node_index, log).is_idle() => return Ok(()),
            ReadStage::Round(Log::Own) if end.claim.mode == Mode::Sync => {
                self.nodes[node_index].make_mut().read =
                    Some(Read { stage: ReadStage::Round(Log::Other), expected_count });
                return self.apply_decision(node_index, Log::Other, Decision::ReadRound);
            }
            ReadStage::Round(Log::Own) => (end.claim.mode == Mode::Async).then_some(end.batch_count),
            ReadStage::Round(Log::Other) => self.get_current_count(node_index, end),
            ReadStage::Probes => match self.get_leader(node_index) {
                Some((_, claim)) if !self.get_proof_logs(claim.mode).iter().all(has_proof) => return Ok(()),
                // The read waits for the batches that are in flight or not released.
                leader => leader.map(|(writer, _)| writer.get_written_head().position.0 as usize),
            },
        };
        self.nodes[node_index].make_mut().read = None;
        batch_count.map_or(Ok(()), |batch_count| self.history.check_read(end.claim.view, batch_count, expected_count))
    }

    /// What a node without a leader may answer from, once it has read the primary to `end` and then the mirror.
    fn get_current_count(&self, node_index: usize, mut end: LogEnd) -> Option<usize> {
        let (region, mirror_end) = (self.nodes[node_index].region, self.get_known_end(node_index, Log::Other));
        if self.bounds.is_planted(MirrorBug::ReadMissesAsyncClaim) {
            let is_released = |header: &BatchHeader| self.claims[&(region, header.epoch_id)].mode != Mode::Sync;
            let last_index = self.get_known_batches(node_index, Log::Own).iter().rposition(is_released);
            end.claim.released_count = last_index.map_or(0, |batch_index| batch_index + 1);
        }
        (mirror_end.claim.is_copy_of(end.claim.view) || self.bounds.is_planted(MirrorBug::ReadIgnoresPromotion))
            .then(|| end.get_released_count(&mirror_end, &self.bounds))
    }

    /// The logs from which the leader of an epoch in `mode` needs a proof for a read.
    pub fn get_proof_logs(&self, mode: Mode) -> &'static [Log] {
        match (mode, self.bounds.bug) {
            (Mode::Async, _) | (_, Some(MirrorBug::ProofFromPrimaryOnly)) => &[Log::Own],
            (_, Some(MirrorBug::ProofFromMirrorOnly)) => &[Log::Other],
            _ => &[Log::Own, Log::Other],
        }
    }

    fn check_log(&mut self, region: usize) -> CheckResult {
        let (claim, batches) = (self.get_true_end(region).claim, self.logs[region].get_batches());
        let iter_batch_ids = |region: usize| self.logs[region].get_batches().iter().map(BatchId::from_header);
        let is_prefix = iter_batch_ids(region).eq(iter_batch_ids(1 - region).take(batches.len()));
        require!(claim.mode != Mode::Copy || is_prefix, LogOrder, "the mirror in region {region} is not a prefix");
        let has_segments = iter_batch_ids(region).all(|batch_id| self.has_segment(region, batch_id));
        require!(has_segments, Durability, "region {region} has a batch without its segment");

        let record = self.witnesses[self.get_witness_index(1 - region)].record;
        if record.status == Status::Synchronized && record.view == self.history.view {
            let has_two_copies = self.logs.iter().all(|log| self.history.is_complete(log.get_batches()));
            require!(has_two_copies, Durability, "the witness has {record:?}, but a write has one copy");
        }
        // That bug would fail here at once, which would hide the loss that it also causes.
        if claim.is_primary()
            && claim.view < self.history.view
            && !self.bounds.is_planted(MirrorBug::PromoteWithoutWitness)
        {
            require!(record.view > claim.view, Freshness, "a node that starts in region {region} misses the promotion");
        }

        let log = self.logs[region].get_log();
        let events = [
            (log.get_void_claim_count() > 0, Event::VoidClaim { region }),
            (log.get_inherited_batch_count() > 0, Event::InheritedBatch { region }),
            (iter_batch_ids(region).any(BatchId::folds_insert), Event::FoldedInsert),
        ];
        self.history
            .events
            .extend(events.into_iter().filter_map(|(has_occurred, event)| has_occurred.then_some(event)));
        Ok(())
    }
}
