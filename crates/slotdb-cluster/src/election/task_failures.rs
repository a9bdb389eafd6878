//! Tells a lasting failure of a node's checkpoint tasks from a sporadic one.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::store::CheckpointTask;
use slotdb_format::time::Instant;

/// A task that has only failed for this long does not work on this node.
const TASK_FAILURE_TIMEOUT: Duration = Duration::from_secs(20);
/// A move of checkpoint duty cancels the running compactions. So the timeout doubles, up to this many times, whenever
/// the duty returns and the task still fails, as it does if the fault is the store's. The limit exceeds any compaction.
const MAX_TIMEOUT_DOUBLINGS: u32 = 16;

#[derive(Default)]
struct TaskFailure {
    /// From the first failure to the last. Of a task of the duty, only the time with the duty counts. A takeover removes
    /// the duty for a moment, so the earlier time is kept.
    duration: Duration,
    /// `None` if the node has been without the duty since.
    last_failed_at: Option<Instant>,
    decline_count: u32,
}

/// Holds the tasks whose latest attempt has failed.
#[derive(Default)]
pub(crate) struct TaskFailures(BTreeMap<CheckpointTask, TaskFailure>);

impl TaskFailures {
    /// Returns whether this node should give up checkpoint duty.
    pub fn record_result(&mut self, now: Instant, task: CheckpointTask, is_success: bool) -> bool {
        if is_success {
            self.0.remove(&task);
            return false;
        }
        let failure = self.0.entry(task).or_default();
        let timeout = TASK_FAILURE_TIMEOUT * (1 << failure.decline_count.min(MAX_TIMEOUT_DOUBLINGS));
        failure.duration += now - failure.last_failed_at.replace(now).unwrap_or(now);
        let is_declining = failure.duration >= timeout && task != CheckpointTask::Open;
        if is_declining {
            *failure = TaskFailure { decline_count: failure.decline_count + 1, ..TaskFailure::default() };
        }
        is_declining
    }

    /// Some node has published a checkpoint, so the store accepts its writes.
    pub fn record_new_checkpoint(&mut self) {
        self.0
            .entry(CheckpointTask::Write)
            .and_modify(|failure| (failure.duration, failure.decline_count) = Default::default());
    }

    /// This node does not have checkpoint duty.
    pub fn discard_duty_failures(&mut self) {
        let duty_failures = self.0.iter_mut().filter(|(task, _)| **task != CheckpointTask::Open);
        duty_failures.for_each(|(_, failure)| failure.last_failed_at = None);
    }

    pub fn is_open_failing(&self, now: Instant) -> bool {
        self.0.get(&CheckpointTask::Open).is_some_and(|failure| {
            failure.duration + (now - failure.last_failed_at.unwrap_or(now)) >= TASK_FAILURE_TIMEOUT
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a checkpointer declines, if its collection ends every 10 s.
    fn list_declines(is_success: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut failures = TaskFailures::default();
        let is_declining = |second: &u64| {
            failures.record_result(Instant(second * 1_000_000), CheckpointTask::Collect, is_success(*second))
        };
        (0..200).step_by(10).filter(is_declining).collect()
    }

    #[test]
    fn duty_is_declined_only_for_lasting_failures_and_less_often_each_time() {
        assert_eq!(list_declines(|second| second % 30 == 0), Vec::<u64>::new());
        assert_eq!(list_declines(|_| false), [20, 70, 160]);
    }

    #[test]
    fn takeovers_do_not_restart_the_timeout() {
        let mut failures = TaskFailures::default();
        let is_declining = |second: &u64| {
            if second.is_multiple_of(15) {
                failures.discard_duty_failures();
            }
            failures.record_result(Instant(second * 1_000_000), CheckpointTask::Write, false)
        };
        assert_eq!((0..100).find(is_declining), Some(21));
    }

    #[test]
    fn new_checkpoint_restores_the_timeout_of_writes() {
        let mut failures = TaskFailures::default();
        let fail_write = |failures: &mut TaskFailures, time_s: u64| {
            failures.record_result(Instant(time_s * 1_000_000), CheckpointTask::Write, false)
        };
        assert_eq!([0, 20, 30, 50].map(|time_s| fail_write(&mut failures, time_s)), [false, true, false, false]);
        failures.discard_duty_failures();
        failures.record_new_checkpoint();
        assert_eq!([100, 120].map(|time_s| fail_write(&mut failures, time_s)), [false, true]);
    }
}
