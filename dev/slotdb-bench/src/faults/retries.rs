//! A retry storm: the workers' recent holds, sent again from this process with the same idempotency keys.

use std::iter::Peekable;
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;

use crate::history::WriteResult;
use crate::worker::{LoadArgs, Session, TransactionKind};
use crate::workload::{Action, Hold, Workload, WorkloadArgs};

/// At the default write rate or above. A lower rate scales it down.
const RETRIES_PER_SECOND: f64 = 10_000.0;
/// The holds of this interval on each side of the fault's start are retried.
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

/// Regenerates the workers' requests from the seed.
pub struct RecentHolds {
    workloads: Vec<Peekable<Workload>>,
}

impl RecentHolds {
    pub fn new(load: &LoadArgs) -> Self {
        // Only plain holds are retried: no later request of a worker depends on their verdicts.
        let worker_count = if load.transactions == TransactionKind::Hold { load.workers } else { 0 };
        let workloads = (0..worker_count).map(|index| Workload::new(&load.workload, index, load.workers).peekable());
        Self { workloads: workloads.collect() }
    }

    /// The holds scheduled around `elapsed`, which counts from the start of the load and never decreases.
    pub fn collect_holds(&mut self, elapsed: Duration) -> Vec<Hold> {
        let mut holds = Vec::new();
        for workload in &mut self.workloads {
            while let Some(request) = workload.next_if(|request| request.scheduled_at < elapsed + RETRY_INTERVAL) {
                if let Action::Hold(hold) = request.action
                    && request.scheduled_at + RETRY_INTERVAL >= elapsed
                {
                    holds.push(hold);
                }
            }
        }
        holds
    }
}

/// Cycles through `holds` for `duration`, open loop.
pub async fn send_retries(
    session: &Session,
    load: &LoadArgs,
    holds: &[Hold],
    duration: Duration,
) -> anyhow::Result<()> {
    let rate = RETRIES_PER_SECOND * (f64::from(load.workload.rate) / f64::from(WorkloadArgs::default().rate)).min(1.0);
    let start = session.clock.now();
    let retries = holds.iter().cycle().take((rate * duration.as_secs_f64()) as usize).enumerate();
    let retries: FuturesUnordered<_> = retries
        .map(|(index, &hold)| async move {
            let scheduled_at = start + Duration::from_secs_f64(index as f64 / rate);
            session.clock.sleep_until(scheduled_at).await;
            session.execute_write(load.create_hold(hold, None), scheduled_at).await
        })
        .collect();
    retries.try_collect::<Vec<WriteResult>>().await?;
    session.clock.sleep_until(start + duration).await;
    Ok(())
}
