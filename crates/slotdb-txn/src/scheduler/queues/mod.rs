//! The scheduler's queues, and the step that selects what runs next.

mod attempt;
mod batching;

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::{Instant, Timestamp};

use super::arrivals::{Arrivals, Stage};
use super::background_share::BackgroundShare;
use super::backlog::Backlog;
use super::batch_requests::BatchRequests;
use super::class_queues::ClassQueues;
use super::cost::{CostClass, CostClock, CostHistory, EFFECT_COST, get_max_cost};
use super::direct_order::{DirectOrder, FinishedSearch};
use super::io::{Command, Completed, Load, Report, SchedulerCounters, SchedulerOutput};
use super::limits::SchedulerLimits;
use super::loads::LoadPools;
use super::log_share::LogShare;
use super::preparation::{Arrival, Item, Source};
use super::progress::ProgressTracker;
use super::queued::QueuedSubmission;
use super::usage::{SampledEntries, WriterCosts};
use crate::sequencer::{JsonMemo, LeaderClock};
use crate::{LoadRequest, Sequencer};

/// The work between two looks at the inputs: about a quarter of a millisecond, since most of the cost is bytes.
const STEP_COST: usize = 384 << 10;
/// The base class runs this much in one turn, so that selecting a class is a small part of its time.
const BASE_TURN_COST: usize = 32 << 10;
const LOAD_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct Queues {
    arrivals: Arrivals,
    /// Released by `direct_order`. They take their keys, in this order, before anything else runs.
    released: VecDeque<Box<QueuedSubmission>>,
    classes: ClassQueues,
    history: CostHistory,
    backlog: Backlog,
    log_share: LogShare,
    load_pools: LoadPools,
    failed_loads: VecDeque<(Instant, Box<QueuedSubmission>)>,
    /// Each waits until the rows that had expired at its `purge_time` are reclaimed.
    held_purges: VecDeque<Box<QueuedSubmission>>,
    /// The position of the state that a worker evaluates on, until `evaluated` has run.
    evaluating_at: Option<Position>,
    evaluated: Option<(Box<QueuedSubmission>, Result<JsonMemo, LoadRequest>)>,
    direct_order: DirectOrder,
    background: BackgroundShare,
    progress: ProgressTracker,
    batch_requests: BatchRequests,
    /// [`BatchRequests::is_slot_free`] for the current step.
    is_slot_free: bool,
    /// Since when the requested batch has waited for its stages.
    batch_awaited_at: Option<Instant>,
    leader_time: Timestamp,
    /// That of `leader_time`, until the next step has logged it.
    leader_clock: Option<LeaderClock>,
    limits: SchedulerLimits,
    pub clock: CostClock,
    pub counters: SchedulerCounters,
    pub writer_costs: WriterCosts,
    pub sampled_entries: SampledEntries,
    pub outputs: VecDeque<SchedulerOutput>,
}

impl Queues {
    pub fn new(limits: SchedulerLimits) -> Self {
        Self {
            arrivals: Arrivals::new(limits),
            released: VecDeque::new(),
            classes: ClassQueues::default(),
            history: CostHistory::default(),
            backlog: Backlog::new(limits.max_backlog_bytes),
            log_share: LogShare::new(limits.min_log_bytes_per_second),
            load_pools: LoadPools::new(limits),
            failed_loads: VecDeque::new(),
            held_purges: VecDeque::new(),
            evaluating_at: None,
            evaluated: None,
            direct_order: DirectOrder::default(),
            background: BackgroundShare::default(),
            progress: ProgressTracker::default(),
            batch_requests: BatchRequests::default(),
            is_slot_free: false,
            batch_awaited_at: None,
            leader_time: Timestamp(0),
            leader_clock: None,
            limits,
            clock: CostClock::new(|| Duration::ZERO),
            counters: SchedulerCounters::default(),
            writer_costs: WriterCosts::default(),
            sampled_entries: SampledEntries::default(),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_command(&mut self, now: Instant, command: Command, sequencer: &mut Option<Box<Sequencer>>) {
        match (command, sequencer) {
            (Command::Start { sequencer: mut started, inherited }, sequencer) => {
                inherited.iter().for_each(|batch| started.inherit_batch(batch));
                self.direct_order.record_start(started.get_catalog(), started.get_last_time());
                *sequencer = Some(started);
            }
            (Command::Submit { submissions, inbox_name, received_at }, _) => {
                inbox_name.into_iter().for_each(|name| self.progress.add_object(name, submissions.len()));
                self.arrivals.push(Arrival::Forwarded { submissions, inbox_name, received_at });
            }
            (Command::Fold(objects), _) => {
                for (name, submissions) in &objects {
                    self.progress.add_object(*name, submissions.len());
                    // A takeover folds each object only after the reserved ones that precede it are sequenced.
                    self.direct_order.raise_max_time(name.get_reservation_time().unwrap_or(Timestamp::MAX));
                }
                self.arrivals.push(Arrival::Found(objects));
            }
            (Command::FinishSearch { started_at, has_damaged_object }, _) => {
                self.direct_order.raise_max_time(Timestamp::MAX);
                self.arrivals.push(Arrival::SearchFinished(FinishedSearch { started_at, has_damaged_object }))
            }
            (Command::FinishListing { started_at, log_time }, _) => {
                self.direct_order.raise_max_time(log_time);
                self.released.append(&mut self.direct_order.finish_listing(started_at))
            }
            (Command::SetCongested { is_congested, is_memory_low }, _) => {
                (self.log_share.is_congested, self.background.is_memory_low) = (is_congested, is_memory_low)
            }
            (Command::AdvanceTime { time, awaited_time, clock }, sequencer) => {
                (self.leader_time, self.leader_clock) = (time, Some(clock));
                sequencer.iter_mut().for_each(|sequencer| sequencer.advance_time(awaited_time, self.get_time()));
            }
            (Command::AdvanceState(state), Some(sequencer)) => {
                self.log_share.record_commit(now, state.get_position());
                sequencer.advance_state(state, self.get_oldest_used_position());
            }
            (Command::AppendTick, Some(sequencer)) if sequencer.get_open_bytes() == 0 => {
                sequencer.append_tick(self.get_time())
            }
            (Command::RaiseClusterVersion(version), sequencer) => {
                sequencer.as_mut().expect("the command follows Start").raise_cluster_version(version, self.get_time())
            }
            (Command::CloseBatch, _) => self.batch_requests.request_open_batch(),
            (Command::CloseFurtherBatch { interval }, _) => self.batch_requests.request_further_batch(interval),
            (Command::ChangeMirror(setting), sequencer) => {
                sequencer.as_mut().expect("the command follows Start").change_mirror(&setting, self.get_time())
            }
            (Command::AdvanceState(_) | Command::AppendTick, _) => {}
        }
    }

    /// The log time of the next batch.
    fn get_time(&self) -> Timestamp {
        self.leader_time.min(self.direct_order.get_max_time())
    }

    /// The overlay must keep every write after this position.
    fn get_oldest_used_position(&self) -> Option<Position> {
        let probed_position = self.arrivals.get_oldest_position().filter(|_| !is_planted(PlantedBug::TrustStaleProbe));
        probed_position.into_iter().chain(self.evaluating_at).min()
    }

    pub fn handle_completed(&mut self, now: Instant, completed: Completed) {
        if matches!(completed, Completed::Loaded { loaded: None, .. }) {
            self.outputs.push_back(SchedulerOutput::Report(Report::LoadFailed));
        }
        match completed {
            Completed::Prepared { stage_number, group } => self.arrivals.handle_prepared(stage_number, group),
            Completed::Evaluated { queued, result, cost } => self.handle_evaluated(queued, result, cost),
            Completed::Loaded { queued: Some(queued), loaded: Some(loaded), cost } => {
                self.handle_loaded(queued, loaded, cost)
            }
            Completed::Loaded { queued: Some(queued), loaded: None, .. } => {
                self.failed_loads.push_back((now + LOAD_RETRY_DELAY, queued));
            }
            Completed::Loaded { queued: None, .. } => self.background.record_finished_job(now),
        }
    }

    pub fn run_step(&mut self, now: Instant, sequencer: &mut Sequencer) -> Instant {
        if let Some(clock) = self.leader_clock.take() {
            sequencer.log_clock(clock, self.get_next_batch_time(sequencer));
        }
        while let Some((_, queued)) = self.failed_loads.pop_front_if(|(retry_at, _)| *retry_at <= now) {
            self.classes.push_submission(queued);
        }
        self.is_slot_free = self.batch_requests.is_slot_free(now);
        self.start_stages(now, sequencer);
        let (mut step_cost, mut is_closing) = (0, false);
        while step_cost < STEP_COST
            && self.has_batch_capacity(sequencer)
            && let Some(class) = self.find_next_class(now)
        {
            // A requested batch leaves before anything that would delay it by more than a turn of the base class.
            let is_long_turn = get_max_cost(class.level, self.limits.base_class_cost) > BASE_TURN_COST;
            is_closing = self.is_batch_awaited(sequencer) && (is_long_turn || self.is_next_batch_first(sequencer));
            if is_closing {
                break;
            }
            step_cost += self.run_turn(now, class, sequencer);
        }
        if now >= self.batch_requests.get_deadline() && sequencer.get_open_bytes() == 0 {
            sequencer.append_tick(self.get_tick_time(sequencer));
        }
        let is_due = is_closing || self.is_batch_due(sequencer);
        self.batch_awaited_at = self.batch_awaited_at.or(self.is_batch_awaited(sequencer).then_some(now));
        if is_due {
            self.close_batch(now, sequencer);
        } else if self.has_batch_capacity(sequencer) {
            self.run_background_step(now, sequencer);
        }
        while let Some(queued) = self
            .held_purges
            .pop_front_if(|queued| queued.purge_time.is_none_or(|time| sequencer.has_reclaimed_rows(time)))
        {
            self.released.push_back(queued);
        }
        while let Some(queued) = self.load_pools.poll_permitted() {
            self.counters.delayed_load_count += 1;
            self.classes.push_submission(queued);
        }
        self.outputs.extend(
            self.progress
                .poll_report(
                    sequencer.get_last_position(),
                    self.backlog.take_status(self.load_pools.is_base_class_waiting()),
                )
                .map(SchedulerOutput::Report),
        );
        let batch_deadline = if self.is_slot_free { Instant::NEVER } else { self.batch_requests.get_deadline() };
        self.get_deadline(now, sequencer).min(batch_deadline.max(now))
    }

    fn find_next_class(&self, now: Instant) -> Option<CostClass> {
        if !self.released.is_empty() {
            return Some(CostClass::BASE);
        }
        // Its class was selected before the worker started, and the other exclusive classes wait for it.
        if let Some((queued, _)) = &self.evaluated {
            return Some(queued.class);
        }
        let classes = self.iter_ready_classes().filter(|class| self.log_share.get_allowed_time(now, *class) <= now);
        self.classes.find_next_class(classes)
    }

    /// The classes with a submission that waits only for its turn and for the log.
    fn iter_ready_classes(&self) -> impl Iterator<Item = CostClass> {
        let classes = self.classes.iter_nonempty_classes();
        let classes = classes.filter(|class| !class.is_exclusive || self.evaluating_at.is_none());
        self.arrivals.has_ready_stage().then_some(CostClass::BASE).into_iter().chain(classes)
    }

    fn get_deadline(&self, now: Instant, sequencer: &Sequencer) -> Instant {
        let has_work =
            !self.released.is_empty() || self.evaluated.is_some() || self.background.is_ready(now, sequencer);
        if self.is_batch_due(sequencer) || (has_work && self.has_batch_capacity(sequencer)) {
            return now;
        }
        let allowed_times = self.iter_ready_classes().map(|class| self.log_share.get_allowed_time(now, class));
        let deadline = allowed_times.chain(self.failed_loads.front().map(|(retry_at, _)| *retry_at)).min();
        deadline.filter(|_| self.has_batch_capacity(sequencer)).map_or(Instant::NEVER, |deadline| deadline.max(now))
    }

    /// Runs one submission of `class`, or several of the base class, and charges it. Returns the cost.
    fn run_turn(&mut self, now: Instant, class: CostClass, sequencer: &mut Sequencer) -> usize {
        self.classes.start_turn(class);
        let (open_bytes, effect_count) = (sequencer.get_open_bytes(), sequencer.get_open_effect_count());
        let cost = if class == CostClass::BASE {
            self.run_base_turn(now, sequencer)
        } else if let Some((queued, result)) = self.evaluated.take() {
            self.evaluating_at = None;
            self.run_evaluated(now, queued, result, sequencer)
        } else {
            let queued = self.classes.pop_submission(class).expect("a selected class has a submission");
            self.run_queued(now, queued, None, sequencer)
        };
        if sequencer.get_open_bytes() > open_bytes {
            let effect_cost = (sequencer.get_open_effect_count() - effect_count) * EFFECT_COST;
            self.log_share.record_entries(now, class, sequencer.get_open_bytes() - open_bytes + effect_cost);
        }
        self.classes.charge_class(class, cost);
        cost
    }

    fn run_base_turn(&mut self, now: Instant, sequencer: &mut Sequencer) -> usize {
        let mut cost = 0;
        while cost < BASE_TURN_COST && self.may_reference_more(sequencer) {
            cost += if let Some(queued) = self.released.pop_front() {
                self.start_released(now, queued, sequencer)
            } else if let Some(queued) = self.classes.pop_submission(CostClass::BASE) {
                self.run_queued(now, queued, None, sequencer)
            } else {
                match self.arrivals.get_first_stage() {
                    Some(Stage::Prepared(group)) if group.next_index == group.items.len() => {
                        self.arrivals.remove_first_stage();
                        // The next stage may belong to the next batch.
                        break;
                    }
                    Some(Stage::Prepared(_)) => self.run_next_item(sequencer),
                    Some(&mut Stage::SearchFinished(search)) => {
                        self.arrivals.remove_first_stage();
                        self.released.append(&mut self.direct_order.finish_search(search));
                        0
                    }
                    Some(Stage::Preparing) => break,
                    None => {
                        self.start_stages(now, sequencer);
                        if self.arrivals.has_ready_stage() { continue } else { break }
                    }
                }
            };
        }
        cost
    }

    /// Takes the next item of the first stage, which is prepared and has one. Returns the cost.
    fn run_next_item(&mut self, sequencer: &mut Sequencer) -> usize {
        let time = self.get_next_batch_time(sequencer);
        let Some(Stage::Prepared(group)) = self.arrivals.get_first_stage() else { return 0 };
        if group.next_index == 0 {
            group.prefetch(sequencer);
        }
        let item_index = group.next_index;
        group.next_index += 1;
        let Item { byte_count, entry_index } = group.items[item_index];
        if let Some(entry_index) = entry_index.map(|index| index as usize)
            && self.direct_order.is_open(group.received_at)
        {
            let (open_bytes, effect_count) = (sequencer.get_open_bytes(), sequencer.get_open_effect_count());
            let evaluated_count = u64::from(group.entries.is_evaluated(entry_index));
            if sequencer.append_prepared(&group.entries, entry_index, time) {
                self.counters.valid_entry_count += evaluated_count;
                self.sampled_entries.record_entry(sequencer.get_last_position(), || {
                    let (submission, _, received_at) = &group.submissions[item_index];
                    (*received_at, submission.is_insert() || submission.borrow_separated_insert().is_some())
                });
                self.progress.record_arrival(byte_count, None);
                let effect_count = sequencer.get_open_effect_count() - effect_count;
                return sequencer.get_open_bytes() - open_bytes + (effect_count + 1) * EFFECT_COST;
            }
            self.counters.invalid_entry_count += evaluated_count;
        }
        let (submission, inbox_name, _) = &group.submissions[item_index];
        if inbox_name.is_none() && sequencer.is_repeat(submission) {
            self.arrivals.record_repeat();
            self.progress.record_arrival(byte_count, None);
            return EFFECT_COST;
        }
        let (mut queued, probe) = match group.sources[item_index] {
            (Source::Encoded, probe) => {
                let queued = QueuedSubmission::decode(&group.submissions[item_index].0, None, group.received_at);
                (queued.expect("a prepared submission decodes"), probe)
            }
            (Source::Decoded(ref mut queued), probe) => (queued.take().expect("an item runs once"), probe),
            (Source::Ignored { inbox_name }, _) => {
                self.progress.record_arrival(byte_count, inbox_name);
                self.progress.record_finished(byte_count, inbox_name);
                return 0;
            }
        };
        self.progress.record_arrival(queued.byte_count, queued.inbox_name);
        queued.probe = probe;
        self.start_submission(queued, sequencer)
    }

    fn run_background_step(&mut self, now: Instant, sequencer: &mut Sequencer) {
        if self.background.is_ready(now, sequencer) {
            sequencer.set_index_builds_paused(self.background.is_memory_low);
            for request in self.background.run_step(now, self.get_next_batch_time(sequencer), sequencer) {
                self.outputs.push_back(SchedulerOutput::Load(Load {
                    queued: None,
                    request,
                    clock: self.clock.clone(),
                }));
            }
        }
    }
}
