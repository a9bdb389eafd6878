//! A leader's scheduler thread and its workers. Every message between them and the node is delayed at random.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use slotdb_cluster::{Input, OperationId};
use slotdb_format::time::Instant;
use slotdb_txn::scheduler::{
    Command, Completion, CostClock, JobResult, Report, Scheduler, SchedulerInput, SchedulerOutput,
};

use super::tasks::{TaskResult, Tasks};
use crate::environment::Random;
use crate::oracle::Statistics;

/// All instants are true times, except `now`.
pub struct SchedulerThread {
    operation_id: OperationId,
    scheduler: Box<Scheduler>,
    commands: VecDeque<(Instant, Vec<Command>)>,
    job_results: Vec<(Instant, JobResult)>,
    loaded: Rc<RefCell<Vec<Completion>>>,
}

impl SchedulerThread {
    pub fn new(operation_id: OperationId, mut scheduler: Box<Scheduler>) -> Self {
        scheduler.set_cost_clock(create_cost_clock());
        Self { operation_id, scheduler, commands: VecDeque::new(), job_results: Vec::new(), loaded: Rc::default() }
    }

    pub fn send_commands(&mut self, commands: Vec<Command>, true_time: Instant, random: &mut Random) {
        self.commands.push_back((true_time + draw_delay(random, 100, 0.002), commands));
    }

    /// Returns the reports that have reached the node, and the scheduler's deadline on the machine's clock.
    pub fn run_step(
        &mut self,
        now: Instant,
        true_time: Instant,
        tasks: &Tasks,
        random: &mut Random,
    ) -> (Vec<Input>, Instant) {
        let mut reports = Vec::new();
        while let Some((_, commands)) = self.commands.pop_front_if(|(due_at, _)| *due_at <= true_time) {
            self.scheduler.handle_input(now, SchedulerInput::Commands(commands));
        }
        let results = self.job_results.extract_if(.., |(due_at, _)| *due_at <= true_time).map(|(_, result)| result);
        for result in results.chain(self.loaded.take().into_iter().map(JobResult::Completion)) {
            match result {
                JobResult::Completion(completion) => {
                    self.scheduler.handle_input(now, SchedulerInput::Completion(completion))
                }
                JobResult::Report(report) => reports.push(report),
            }
        }
        let deadline = self.scheduler.run_step(now).max(now + Duration::from_micros(50));
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                SchedulerOutput::Report(report) => {
                    self.job_results.push((true_time + draw_delay(random, 100, 0.002), JobResult::Report(report)));
                }
                SchedulerOutput::Compute(job) => {
                    self.job_results.push((true_time + draw_delay(random, 1000, 0.05), job.execute()))
                }
                SchedulerOutput::Load(load) => {
                    let loaded = self.loaded.clone();
                    tasks.start_task(load.execute().map(move |completion| {
                        loaded.borrow_mut().push(completion);
                        TaskResult::Wake
                    }));
                }
            }
        }
        let to_input = |report: Report| Input::Scheduled { operation_id: self.operation_id, report };
        (reports.into_iter().map(to_input).collect(), deadline)
    }

    pub fn add_counts(&mut self, statistics: &mut Statistics) {
        let counters = self.scheduler.take_counters();
        statistics.queued_turn_count += counters.queued_turn_count;
        statistics.worker_evaluation_count += counters.worker_evaluation_count;
        statistics.valid_entry_count += counters.valid_entry_count;
        statistics.invalid_entry_count += counters.invalid_entry_count;
        statistics.oversized_load_count += counters.oversized_load_count;
        statistics.overflow_count += counters.overflow_count;
        statistics.delayed_load_count += counters.delayed_load_count;
    }

    /// When the next message arrives.
    pub fn get_next_arrival(&self) -> Instant {
        let results = self.job_results.iter().map(|(due_at, _)| *due_at);
        results.chain(self.commands.front().map(|(due_at, _)| *due_at)).min().unwrap_or(Instant::NEVER)
    }
}

/// Most measurements take a microsecond, and some a hundred, so that submissions change their classes.
fn create_cost_clock() -> CostClock {
    let reading_count = AtomicU64::new(0);
    CostClock::new(move || {
        let count = reading_count.fetch_add(1, Relaxed);
        Duration::from_micros(count + 100 * (count / 37))
    })
}

/// Up to `max_delay_us`, or with `stall_probability` up to 30 ms.
fn draw_delay(random: &mut Random, max_delay_us: u64, stall_probability: f64) -> Duration {
    let max_delay_us = if random.draw_bool(stall_probability) { 30_000 } else { max_delay_us };
    Duration::from_micros(random.draw_integer(0..=max_delay_us))
}
