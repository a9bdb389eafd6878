//! The thread that runs a leader's scheduler, from the start of its takeover until it steps down.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use slotdb_cluster::{Input, OperationId};
use slotdb_txn::scheduler::{Command, CostClock, Job, JobResult, Report, Scheduler, SchedulerInput, SchedulerOutput};

use super::workers::Workers;
use crate::NodeError;
use crate::clock::convert_deadline;
use crate::context::Context;
use crate::cpu_clock::read_thread_cpu_time;
use crate::inputs::Event;
use crate::statistics::StageMeter;

/// Dropping it ends the thread, which frees the scheduler.
pub struct SchedulerThread(Arc<Channels>);

struct Channels {
    context: Arc<Context>,
    operation_id: OperationId,
    /// `None` ends the thread. The node bounds the submissions that it sends.
    inputs: Sender<Option<SchedulerInput>>,
}

impl SchedulerThread {
    pub fn start(context: &Arc<Context>, operation_id: OperationId, scheduler: Box<Scheduler>) -> Self {
        let (inputs, receiver) = mpsc::channel();
        let channels = Arc::new(Channels { context: context.clone(), operation_id, inputs });
        let thread_channels = channels.clone();
        let run_thread = move || {
            // The storage engine's calls may spawn tasks.
            let _runtime = thread_channels.context.runtimes.background.enter();
            thread_channels.run_essential("the scheduler", || thread_channels.run_scheduler(scheduler, &receiver));
        };
        if let Err(error) = std::thread::Builder::new().name("slotdb-sequence".to_owned()).spawn(run_thread) {
            context.stop(Err(NodeError::Internal(format!("cannot start the scheduler's thread: {error}"))));
        }
        Self(channels)
    }

    pub fn send_commands(&self, commands: Vec<Command>) {
        self.0.send_input(SchedulerInput::Commands(commands));
    }
}

impl Drop for SchedulerThread {
    fn drop(&mut self) {
        _ = self.0.inputs.send(None);
    }
}

impl Channels {
    fn run_scheduler(self: &Arc<Self>, mut scheduler: Box<Scheduler>, inputs: &Receiver<Option<SchedulerInput>>) {
        let (origin, workers) = (std::time::Instant::now(), Workers::default());
        scheduler.set_cost_clock(CostClock::new(read_thread_cpu_time));
        let (counters, mut meter, mut busy_since) = (&self.context.statistics.stages, StageMeter::default(), origin);
        loop {
            let deadline = convert_deadline(scheduler.run_step(slotdb_store::read_monotonic_clock()));
            while let Some(output) = scheduler.poll_output() {
                self.dispatch_output(output, &workers);
            }
            let now = std::time::Instant::now();
            if let Some(status) = scheduler.get_pipeline_status() {
                meter.record_step(
                    slotdb_store::read_monotonic_clock(),
                    status,
                    scheduler.drain_sampled_entries(),
                    counters,
                );
            }
            counters.record_writer_costs(scheduler.drain_writer_costs());
            counters.sequencer_busy.add_duration(now - busy_since);
            let timeout = deadline.saturating_duration_since(now);
            let first_input = if timeout.is_zero() { None } else { inputs.recv_timeout(timeout).ok() };
            busy_since = if timeout.is_zero() { now } else { std::time::Instant::now() };
            for input in first_input.into_iter().chain(inputs.try_iter()) {
                let Some(input) = input else { return };
                scheduler.handle_input(slotdb_store::read_monotonic_clock(), input);
            }
        }
    }

    fn dispatch_output(self: &Arc<Self>, output: SchedulerOutput, workers: &Workers) {
        let (context, channels) = (&self.context, self.clone());
        match output {
            SchedulerOutput::Report(report) => self.send_report(report),
            SchedulerOutput::Compute(job) => {
                if let Err(error) = workers.start_task(move || channels.run_job(job)) {
                    context.stop(Err(NodeError::Internal(format!("cannot start a thread for the scheduler: {error}"))));
                }
            }
            SchedulerOutput::Load(load) => {
                let (is_background, started_at) = (load.is_background(), std::time::Instant::now());
                let runtime = if is_background { &context.runtimes.read } else { &context.runtimes.client };
                context.spawn_essential_task(runtime, "load", async move {
                    let completion = load.execute().await;
                    channels.send_input(SchedulerInput::Completion(completion));
                    if !is_background {
                        channels.context.statistics.stages.record_load(started_at.elapsed());
                    }
                })
            }
        }
    }

    fn run_job(&self, job: Job) {
        let _runtime = self.context.runtimes.background.enter();
        self.run_essential("a job of the scheduler", || match job.execute() {
            JobResult::Completion(completion) => self.send_input(SchedulerInput::Completion(completion)),
            JobResult::Report(report) => self.send_report(report),
        });
    }

    /// A panic of `run` stops the node.
    fn run_essential(&self, name: &str, run: impl FnOnce()) {
        if std::panic::catch_unwind(AssertUnwindSafe(run)).is_err() {
            self.context.stop(Err(NodeError::Internal(format!("{name} panicked"))));
        }
    }

    fn send_input(&self, input: SchedulerInput) {
        _ = self.inputs.send(Some(input));
    }

    fn send_report(&self, report: Report) {
        // The node's thread runs at least once for each slot, which is soon enough to count the sequenced bytes.
        let is_urgent = !matches!(&report, Report::Progress { objects, .. } if objects.is_empty());
        let event = Event::Input(Input::Scheduled { operation_id: self.operation_id, report });
        if is_urgent {
            self.context.inputs.push_completion(event)
        } else {
            self.context.inputs.push_without_wake(event)
        }
    }
}
