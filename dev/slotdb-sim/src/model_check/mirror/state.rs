//! The state of the mirror's model, what follows from a step without a decision, and the properties of every state.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::ids::EpochId;
use slotdb_format::log::{BatchHeader, EpochMode, EpochRole};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_log::{EpochTag, LogWriter};

use super::bounds::{Action, Event, Log, MirrorBounds, MirrorBug};
use super::claim::{Candidate, LogEnd};
use super::history::{BatchId, History};
use crate::model_check::Bounds;
use crate::model_check::goal::ObservedModel;
use crate::model_check::process::{Decision, Process, Tag, get_object_name};
use crate::model_check::search::Shared;
use crate::model_check::system::{self, Collection, System};
use crate::oracle::{CheckResult, require};

#[derive(Clone, Debug, Hash)]
pub struct Node {
    pub region: usize,
    pub remaining_actions: Vec<Action>,
    /// By the region of the log. `Some` until the claim is valid or the candidacy ends.
    pub candidates: [Option<Candidate>; 2],
    /// While a strong read waits for its proofs, the number of batches that were revealed at its start.
    pub expected_read_count: Option<usize>,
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
    /// That of every claim that was sent, by its region and epoch.
    roles: Shared<BTreeMap<(usize, EpochId), EpochRole>>,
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
        let create_role = |region, mode| ((region, epoch_id), EpochRole { view: 0, mode });
        let nodes = bounds.nodes.iter().map(|node| Node {
            region: node.region,
            remaining_actions: node.actions.clone(),
            candidates: [None; 2],
            expected_read_count: None,
        });
        Self {
            bounds: Shared::new(bounds.clone()),
            logs: [log.clone(), log],
            roles: Shared::new([create_role(0, EpochMode::Async), create_role(1, EpochMode::Copy)].into()),
            copied_segments: BTreeSet::new(),
            nodes: nodes.map(Shared::new).collect(),
            history: History::default(),
        }
    }

    pub fn get_process(&self, node_index: usize, log: Log) -> &Process {
        self.logs[self.nodes[node_index].get_region(log)].get_process(node_index)
    }

    /// The node's writer and the role of its claim, which may be undecided.
    pub fn get_writer(&self, node_index: usize, log: Log) -> Option<(&LogWriter, EpochRole)> {
        let writer = self.get_process(node_index, log).get_writer()?;
        Some((writer, self.roles[&(self.nodes[node_index].get_region(log), writer.get_epoch_id())]))
    }

    /// The node's writer, if it leads a primary.
    pub fn get_leader(&self, node_index: usize) -> Option<(&LogWriter, EpochRole)> {
        self.get_writer(node_index, Log::Own)
            .filter(|(writer, role)| writer.is_active() && role.mode == EpochMode::Async)
    }

    /// The batches up to the head of the node's tail.
    pub fn get_known_batches(&self, node_index: usize, log: Log) -> &[BatchHeader] {
        let head = self.get_process(node_index, log).get_cursor().head;
        &self.logs[self.nodes[node_index].get_region(log)].get_batches()[..head.position.0 as usize]
    }

    pub fn get_known_end(&self, node_index: usize, log: Log) -> LogEnd {
        let epoch_id = self.get_process(node_index, log).get_cursor().epoch.expect("every node has followed").id;
        // A tail returns a batch whose slot proves its epoch valid even if the claim, and so the role, is unknown.
        let batches = self.get_known_batches(node_index, log);
        let batch_count = batches.partition_point(|header| header.epoch_id.claim_slot <= epoch_id.claim_slot);
        LogEnd { role: self.roles[&(self.nodes[node_index].get_region(log), epoch_id)], batch_count }
    }

    fn get_true_end(&self, region: usize) -> LogEnd {
        let epoch_id = self.logs[region].get_log().get_epoch_id().expect("each log starts with an epoch");
        LogEnd { role: self.roles[&(region, epoch_id)], batch_count: self.logs[region].get_batches().len() }
    }

    pub fn has_segment(&self, region: usize, batch_id: BatchId) -> bool {
        !self.bounds.has_segments || batch_id.get_region() == region || self.copied_segments.contains(&batch_id)
    }

    pub fn apply_decision(&mut self, node_index: usize, log: Log, decision: Decision) -> CheckResult {
        let region = self.nodes[node_index].get_region(log);
        self.apply_log_step(region, system::Step::Decide { process_index: node_index, decision })
    }

    pub fn apply_log_step(&mut self, region: usize, step: system::Step) -> CheckResult {
        let log = &self.logs[region];
        let (epoch_id, had_gap) = (log.get_log().get_epoch_id(), log.get_log().has_uncommitted_batches());
        let previous_end = self.get_true_end(region);
        self.logs[region].apply_step(step)?;
        if self.logs[region].get_log().get_epoch_id() != epoch_id {
            self.record_valid_claim(region, previous_end, had_gap)?;
        }
        (0..self.nodes.len()).for_each(|node_index| self.update_candidate(node_index, region));
        Ok(())
    }

    fn record_valid_claim(&mut self, region: usize, previous_end: LogEnd, had_gap: bool) -> CheckResult {
        let (role, log) = (self.get_true_end(region).role, self.logs[region].get_log());
        let start_count =
            self.logs[region].get_batches().partition_point(|header| Some(header.epoch_id) != log.get_epoch_id());
        let events = &mut self.history.events;
        events.extend((had_gap && start_count == previous_end.batch_count).then_some(Event::DiscardedBatch { region }));
        events.extend((role == previous_end.role).then_some(Event::Succession { region }));
        require!(role.view >= previous_end.role.view, Promotion, "a claim with {role:?} follows the promotion");
        if role.mode == EpochMode::Promoting {
            require!(previous_end.role.mode == EpochMode::Copy, Promotion, "the mirror is promoted twice");
            self.history.record_promotion(self.logs[region].get_batches(), self.bounds.is_asynchronous)?;
        }
        Ok(())
    }

    /// Gives a new claim of the node its role, or withdraws it.
    pub fn update_candidate(&mut self, node_index: usize, region: usize) {
        let Some(candidate) = self.nodes[node_index].candidates[region] else { return };
        if let Some(writer) = self.logs[region].get_process(node_index).get_writer()
            && !self.roles.contains_key(&(region, writer.get_epoch_id()))
        {
            let predecessor_id = writer.get_predecessor().expect("every node has followed");
            match candidate.select_role(self.roles[&(region, predecessor_id)], &self.bounds) {
                Some(role) => _ = self.roles.make_mut().insert((region, writer.get_epoch_id()), role),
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

    /// Reveals what each node may answer with, and what a node could that knew both logs exactly.
    fn reveal_batches(&mut self) -> CheckResult {
        for region in 0..2 {
            self.reveal_released_batches(region, self.get_true_end(region), self.get_true_end(1 - region))?;
        }
        (0..self.nodes.len()).try_for_each(|node_index| {
            let leader = self
                .get_leader(node_index)
                .filter(|_| self.bounds.is_planted(MirrorBug::SuccessorReleasesEarlierBatches));
            if let Some((epoch_id, view)) = leader.map(|(writer, role)| (writer.get_epoch_id(), role.view)) {
                let batches = self.get_known_batches(node_index, Log::Own);
                let earlier_batches = batches[..batches.partition_point(|header| header.epoch_id != epoch_id)].to_vec();
                self.history.reveal_batches(view, &earlier_batches)?;
            }
            let [end, other_end] = [Log::Own, Log::Other].map(|log| self.get_known_end(node_index, log));
            self.reveal_released_batches(self.nodes[node_index].region, end, other_end)
        })
    }

    fn is_mirror_awaited(&self, region: usize) -> bool {
        region == 0 && !self.bounds.is_asynchronous
    }

    fn reveal_released_batches(&mut self, region: usize, end: LogEnd, other_end: LogEnd) -> CheckResult {
        let released_count =
            match self.is_mirror_awaited(region) && !self.bounds.is_planted(MirrorBug::ReleaseBeforeCopy) {
                true if other_end.role.mode == EpochMode::Copy => end.batch_count.min(other_end.batch_count),
                true => 0,
                false => end.batch_count,
            };
        self.history.reveal_batches(end.role.view, &self.logs[region].get_batches()[..released_count])
    }

    fn advance_read(&mut self, node_index: usize) -> CheckResult {
        let Some(expected_count) = self.nodes[node_index].expected_read_count else { return Ok(()) };
        let has_proof = |&log| self.get_process(node_index, log).has_proof();
        let answer = match self.get_leader(node_index) {
            Some(_) if !self.get_proof_logs(node_index).iter().all(has_proof) => return Ok(()),
            // The read waits for the batches that are in flight or not released.
            leader => leader.map(|(writer, role)| (role.view, writer.get_written_head().position.0 as usize)),
        };
        self.nodes[node_index].make_mut().expected_read_count = None;
        answer.map_or(Ok(()), |(view, batch_count)| self.history.check_read(view, batch_count, expected_count))
    }

    /// The logs from which the node needs a proof for a read.
    pub fn get_proof_logs(&self, node_index: usize) -> &'static [Log] {
        match (self.is_mirror_awaited(self.nodes[node_index].region), self.bounds.bug) {
            (_, Some(MirrorBug::ProofFromMirrorOnly)) => &[Log::Other],
            (false, _) | (_, Some(MirrorBug::ProofFromPrimaryOnly)) => &[Log::Own],
            _ => &[Log::Own, Log::Other],
        }
    }

    fn check_log(&mut self, region: usize) -> CheckResult {
        let (role, batches) = (self.get_true_end(region).role, self.logs[region].get_batches());
        let iter_batch_ids = |region: usize| self.logs[region].get_batches().iter().map(BatchId::from_header);
        let is_prefix = iter_batch_ids(region).eq(iter_batch_ids(1 - region).take(batches.len()));
        require!(role.mode == EpochMode::Async || is_prefix, LogOrder, "the mirror is not a prefix");
        let has_segments = iter_batch_ids(region).all(|batch_id| self.has_segment(region, batch_id));
        require!(has_segments, Durability, "region {region} has a batch without its segment");

        let log = self.logs[region].get_log();
        let events = [
            (log.get_void_claim_count() > 0, Event::VoidClaim { region }),
            (log.get_inherited_batch_count() > 0, Event::InheritedBatch { region }),
        ];
        self.history
            .events
            .extend(events.into_iter().filter_map(|(has_occurred, event)| has_occurred.then_some(event)));
        Ok(())
    }
}
