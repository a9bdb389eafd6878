//! A progress bar on standard error. It is hidden when that is not a terminal.

use std::time::Duration;

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use crate::cluster::{Cluster, Node};
use crate::history::{Clock, Schedule};
use crate::worker::LoadArgs;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub struct Progress {
    bar: ProgressBar,
    clock: Clock,
}

impl Progress {
    pub fn start(load: &LoadArgs) -> Self {
        let style =
            ProgressStyle::with_template("{spinner} {bar:16} {pos}/{len} s  {wide_msg}").expect("a valid template");
        let length = u64::from(load.warmup) + u64::from(load.duration);
        let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
        bar.set_message("starting the cluster");
        bar.enable_steady_tick(Duration::from_millis(100));
        Self { bar, clock: Clock::start() }
    }

    pub fn set_phase(&self, phase: &'static str) {
        self.bar.set_message(phase);
    }

    pub fn print_event(&self, schedule: Schedule, event: &str) {
        let elapsed_s = (self.clock.now() - schedule.load_start).as_secs_f64();
        self.bar.suspend(|| eprintln!("{elapsed_s:6.1} s  {event}"));
    }

    /// Shows the log's growth and the leader until the load ends.
    pub async fn follow_load(&self, cluster: &Cluster, schedule: Schedule) {
        self.set_phase("running the load");
        let mut previous = (self.clock.now(), 0);
        while !self.bar.is_hidden() && self.clock.now() < schedule.end {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            let statuses = futures::future::join_all(cluster.nodes.iter().map(Node::get_status)).await;
            let now = self.clock.now();
            self.bar.set_position((now - schedule.load_start).as_secs());
            let Some(status) = statuses.into_iter().flatten().max_by_key(|status| status.position) else { continue };
            let rate = status.position.0.saturating_sub(previous.1) as f64 / (now - previous.0).as_secs_f64();
            previous = (now, status.position.0);
            let leader = cluster.nodes.iter().find(|node| Some(node.get_address()) == status.leader_address);
            let leader_name = leader.map_or("none", |node| &node.name);
            let (total, rate) = (HumanCount(status.position.0), HumanCount(rate as u64));
            self.bar.set_message(format!("{total} writes, {rate} per second, leader {leader_name}"));
        }
    }
}
