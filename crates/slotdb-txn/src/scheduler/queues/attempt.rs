//! The attempts to sequence one submission, and what it waits for between them.
//!
//! An attempt has the budget of the submission's known cost. If it needs more, it stops before the work and the
//! submission moves to a higher class. So a class's turn is short, whatever its submissions turn out to read.

use std::collections::VecDeque;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::model::Operation;
use slotdb_format::time::Instant;

use super::Queues;
use crate::scheduler::cost::{CostClass, EFFECT_COST, KEY_COST, MAX_BASE_CHARGE_FACTOR, get_max_cost};
use crate::scheduler::io::{Completed, Completion, Job, JobResult, Load, SchedulerOutput};
use crate::scheduler::queued::QueuedSubmission;
use crate::sequencer::{Deferral, EvaluationBudget, JsonMemo};
use crate::{LoadRequest, LoadedRecords, Sequencer};

impl Queues {
    /// Sequences `queued` if it is in the base class and need not wait. Returns the cost.
    pub(super) fn start_submission(&mut self, mut queued: Box<QueuedSubmission>, sequencer: &mut Sequencer) -> usize {
        if self.backlog.merge_duplicate(&queued) {
            return KEY_COST;
        }
        let operation = &queued.submission.intent.operation;
        if queued.write_cost > self.limits.base_class_cost
            && queued.inbox_name.is_none()
            && operation.is_urgent()
            && sequencer.get_catalog().get_cluster_version() >= ClusterVersion::V5
        {
            queued.admitted_bytes = operation.get_separable_bytes(self.limits.min_admitted_value_bytes);
        }
        queued.update_class(&self.history, &self.limits);
        if self.backlog.has_earlier_attempt(&queued) {
            if self.add_to_backlog(&mut queued) {
                self.backlog.hold_attempt(queued);
            }
            return KEY_COST;
        }
        match self.admit_submission(queued, sequencer) {
            Some(queued) if queued.class == CostClass::BASE => return self.run_attempt(queued, None, sequencer),
            Some(queued) => self.enqueue_submission(queued),
            None => {}
        }
        KEY_COST
    }

    /// `queued` has waited outside the queues. Returns the cost.
    pub(super) fn start_released(
        &mut self,
        now: Instant,
        mut queued: Box<QueuedSubmission>,
        sequencer: &mut Sequencer,
    ) -> usize {
        if !self.backlog.is_expired(now, &queued) {
            return self.start_submission(queued, sequencer);
        }
        let attempts = self.finish_submission(&mut queued);
        self.released.extend(attempts);
        KEY_COST
    }

    /// `queued` has waited for the turn of its class. Returns the cost.
    pub(super) fn run_queued(
        &mut self,
        now: Instant,
        mut queued: Box<QueuedSubmission>,
        mut memo: Option<JsonMemo>,
        sequencer: &mut Sequencer,
    ) -> usize {
        self.counters.queued_turn_count += 1;
        if self.backlog.is_expired(now, &queued) {
            let Some(successor) = self.replace_expired(now, queued) else { return KEY_COST };
            (queued, memo) = (successor, None);
        }
        match self.admit_submission(queued, sequencer) {
            Some(queued) => self.run_attempt(queued, memo, sequencer),
            None => KEY_COST,
        }
    }

    /// Drops `expired`. Returns the next attempt with its idempotency key that has not expired.
    fn replace_expired(&mut self, now: Instant, mut expired: Box<QueuedSubmission>) -> Option<Box<QueuedSubmission>> {
        let mut attempts = self.finish_submission(&mut expired);
        while let Some(mut attempt) = attempts.pop_front_if(|attempt| self.backlog.is_expired(now, attempt)) {
            self.finish_submission(&mut attempt);
        }
        let mut successor = attempts.pop_front()?;
        successor.inherit_cost(&expired);
        self.backlog.add_submission(&mut successor);
        attempts.into_iter().for_each(|attempt| self.backlog.hold_attempt(attempt));
        Some(successor)
    }

    /// Returns `queued` unless it must wait for an insert in the inbox, or is a purge that must wait for expiries.
    fn admit_submission(
        &mut self,
        mut queued: Box<QueuedSubmission>,
        sequencer: &Sequencer,
    ) -> Option<Box<QueuedSubmission>> {
        // An expired row is absent to reads, but a purge erases only what an earlier entry has removed.
        if matches!(queued.submission.intent.operation, Operation::Purge { .. } | Operation::ForcePurge { .. })
            && !sequencer
                .has_reclaimed_rows(*queued.purge_time.get_or_insert(self.get_time().max(sequencer.get_last_time())))
        {
            if self.add_to_backlog(&mut queued) {
                self.held_purges.push_back(queued);
            }
            return None;
        }
        let Some(reason) = self.direct_order.find_wait_reason(&queued, sequencer.get_catalog()) else {
            return Some(queued);
        };
        // The insert that `queued` waits for may need a permit of the same class.
        self.load_pools.release_permit(&mut queued);
        queued.loaded = LoadedRecords::default();
        if self.add_to_backlog(&mut queued) {
            self.direct_order.hold_submission(queued, reason);
        }
        None
    }

    fn enqueue_submission(&mut self, mut queued: Box<QueuedSubmission>) {
        if self.add_to_backlog(&mut queued) {
            self.direct_order.reserve_key(&mut queued);
            self.classes.push_submission(queued);
        }
    }

    /// Returns `false` if `queued` is left to its node, which the leader tells to send it again.
    fn add_to_backlog(&mut self, queued: &mut QueuedSubmission) -> bool {
        let is_added = self.backlog.add_submission(queued);
        if !is_added {
            self.counters.overflow_count += 1;
            if self.counters.overflow_count.is_power_of_two() {
                let (overflow_count, level) = (self.counters.overflow_count, queued.class.level);
                tracing::warn!(overflow_count, level, "a cost class is full; its new writes wait at their nodes");
            }
        }
        is_added
    }

    /// Returns the cost for which the class of `queued` is charged.
    fn run_attempt(
        &mut self,
        mut queued: Box<QueuedSubmission>,
        memo: Option<JsonMemo>,
        sequencer: &mut Sequencer,
    ) -> usize {
        let (base_cost, known_level) = (self.limits.base_class_cost, queued.get_known_level(&self.limits));
        let (max_cost, max_inline_bytes) =
            (get_max_cost(known_level, base_cost), self.limits.max_inline_json_bytes.max(base_cost));
        let mut budget = match memo {
            Some(memo) => EvaluationBudget::new(usize::MAX, usize::MAX, Some(memo)),
            None if queued.class.is_exclusive => EvaluationBudget::new(max_inline_bytes, max_cost, None),
            None if queued.class.is_paced => {
                EvaluationBudget::new(max_cost.min(max_inline_bytes), max_cost.min(max_inline_bytes), None)
            }
            None => EvaluationBudget::new(max_cost.min(max_inline_bytes), base_cost + queued.admitted_bytes, None),
        };
        let (open_bytes, effect_count) = (sequencer.get_open_bytes(), sequencer.get_open_effect_count());
        let time = self.get_next_batch_time(sequencer);
        let was_row_unwritten = find_row_write(&queued, sequencer) == Some(false);
        let (result, time_cost) = self.clock.measure_cost(|| {
            sequencer.sequence_within_budget(queued.as_forwarded(), queued.probe, &queued.loaded, time, &mut budget)
        });
        let log_cost =
            sequencer.get_open_bytes() - open_bytes + (sequencer.get_open_effect_count() - effect_count) * EFFECT_COST;
        let (mut cost, is_base_class) = (KEY_COST.max(time_cost + log_cost), queued.class == CostClass::BASE);
        queued.measured_cost += cost;
        queued.write_cost = queued.write_cost.max(budget.refused_bytes);
        match result {
            Ok(()) => {
                if log_cost > 0 {
                    self.sampled_entries.record_entry(sequencer.get_last_position(), || {
                        (queued.received_at, matches!(queued.submission.intent.operation, Operation::Insert(_)))
                    });
                }
                if was_row_unwritten && find_row_write(&queued, sequencer) == Some(true) {
                    self.progress.created.extend(queued.inbox_name.map(|name| (name, queued.submission.intent.id)));
                }
                self.history.record_cost(queued.get_kind_hash(&self.limits), queued.known_cost, queued.measured_cost);
                if !is_base_class {
                    self.writer_costs.record_cost(queued.submission.intent.id.writer_id, queued.measured_cost);
                }
                let is_small = is_base_class && queued.load_permit.is_none();
                for mut attempt in self.finish_submission(&mut queued) {
                    attempt.mark_as_repeat();
                    self.released.push_back(attempt);
                }
                if is_small {
                    self.arrivals.free_later(queued);
                }
            }
            Err(Deferral::Load(request)) => self.start_load(queued, request),
            Err(Deferral::OverBudget(spent_cost)) if queued.class.is_exclusive && spent_cost <= max_cost => {
                cost += self.start_evaluation(queued, sequencer);
            }
            Err(Deferral::OverBudget(spent_cost)) => self.raise_cost(queued, spent_cost),
        }
        if is_base_class { cost.min(base_cost * MAX_BASE_CHARGE_FACTOR) } else { cost }
    }

    fn raise_cost(&mut self, mut queued: Box<QueuedSubmission>, known_cost: usize) {
        queued.known_cost = queued.known_cost.max(known_cost);
        queued.update_class(&self.history, &self.limits);
        self.load_pools.move_permit(&mut queued);
        self.enqueue_submission(queued);
    }

    fn start_load(&mut self, mut queued: Box<QueuedSubmission>, request: LoadRequest) {
        if !self.add_to_backlog(&mut queued) {
            return;
        }
        self.direct_order.reserve_key(&mut queued);
        if let Some(queued) = self.load_pools.acquire_permit(queued, request.get_key_count()) {
            let request = match self.load_pools.get_byte_limit(&queued) {
                Some(byte_limit) => request.with_byte_limit(byte_limit),
                None => request,
            };
            let load = Load { queued: Some(queued), request, clock: self.clock.clone() };
            self.outputs.push_back(SchedulerOutput::Load(load));
        }
    }

    pub(super) fn handle_loaded(&mut self, mut queued: Box<QueuedSubmission>, loaded: LoadedRecords, time_cost: usize) {
        let byte_count = loaded.get_byte_count();
        let cost = time_cost + byte_count.saturating_sub(queued.loaded.get_byte_count());
        queued.loaded = loaded;
        self.charge_submission(&mut queued, cost);
        if self.load_pools.get_byte_limit(&queued).is_some_and(|byte_limit| byte_count > byte_limit) {
            self.counters.oversized_load_count += 1;
            let max_cost = get_max_cost(queued.get_known_level(&self.limits), self.limits.base_class_cost);
            self.raise_cost(queued, byte_count.max(max_cost + 1));
        } else {
            self.classes.push_submission(queued);
        }
    }

    /// Returns the cost of copying the sequencer.
    fn start_evaluation(&mut self, queued: Box<QueuedSubmission>, sequencer: &mut Sequencer) -> usize {
        self.counters.worker_evaluation_count += 1;
        // Nothing is released during an evaluation, and the next one may start before any other commit.
        sequencer.release_committed(self.get_oldest_used_position());
        self.evaluating_at = Some(sequencer.get_released_position());
        let ((copy, copy_cost), time, clock) =
            (self.clock.measure_cost(|| sequencer.create_copy()), self.get_time(), self.clock.clone());
        self.outputs.push_back(SchedulerOutput::Compute(Job::new(move || {
            let (result, cost) = clock.measure_cost(|| copy.fill_memo(queued.as_forwarded(), &queued.loaded, time));
            JobResult::Completion(Completion(Completed::Evaluated { queued, result, cost }))
        })));
        copy_cost
    }

    pub(super) fn handle_evaluated(
        &mut self,
        mut queued: Box<QueuedSubmission>,
        result: Result<JsonMemo, LoadRequest>,
        cost: usize,
    ) {
        self.charge_submission(&mut queued, cost);
        self.evaluated = Some((queued, result));
    }

    /// `result` is that of a worker's evaluation of `queued`. Returns the cost.
    pub(super) fn run_evaluated(
        &mut self,
        now: Instant,
        queued: Box<QueuedSubmission>,
        result: Result<JsonMemo, LoadRequest>,
        sequencer: &mut Sequencer,
    ) -> usize {
        match result {
            Ok(memo) => self.run_queued(now, queued, Some(memo), sequencer),
            Err(request) => {
                sequencer.record_contention(&request, &queued.submission.intent.operation, self.get_time());
                self.start_load(queued, request);
                KEY_COST
            }
        }
    }

    /// For work on other threads. The base class is not charged, since its arrivals would wait for that of others.
    fn charge_submission(&mut self, queued: &mut QueuedSubmission, cost: usize) {
        queued.measured_cost += cost;
        if queued.class != CostClass::BASE {
            self.classes.charge_class(queued.class, cost);
        }
    }

    /// Returns the later attempts with the idempotency key of `queued`.
    fn finish_submission(&mut self, queued: &mut QueuedSubmission) -> VecDeque<Box<QueuedSubmission>> {
        self.load_pools.release_permit(queued);
        if queued.has_reserved_key {
            self.direct_order
                .release_key(queued)
                .into_iter()
                .rev()
                .for_each(|waiting| self.released.push_front(waiting));
        }
        self.progress.record_finished(queued.byte_count, queued.inbox_name);
        self.backlog.remove_submission(queued)
    }
}

/// [`Sequencer::find_row_write`] for an insert of a reserved object, and `None` for anything else.
fn find_row_write(queued: &QueuedSubmission, sequencer: &Sequencer) -> Option<bool> {
    match (&queued.submission.intent.operation, queued.inbox_name) {
        (Operation::Insert(insert), Some(name)) if name.is_reserved() => sequencer.find_row_write(insert),
        _ => None,
    }
}
