//! A rolling upgrade from an earlier cluster version beside a scenario's other faults.
//!
//! A node of an earlier release is a current one that logs no later version, speaks that release's peer protocol, and
//! stops when it reads an object of a later format.

use slotdb_format::cluster_version::ClusterVersion;

use super::{Fault, NodeFault, Scenario, Target};
use crate::environment::Random;

impl Scenario {
    /// Every node starts with the release of `old_version`. Each is upgraded, rolled back, or left alone, in any order. The delay of
    /// the raise is so short that a paused or partitioned node often misses it.
    pub fn add_upgrade(mut self, old_version: ClusterVersion) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(32));
        let (raise_delay, end_ms) = (random.draw_duration(0..=1000), self.duration.as_millis() as u64);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            (node.tuning.max_cluster_version, node.tuning.version_raise_delay) = (old_version, raise_delay);
            let changes = [(ClusterVersion::LATEST, 0.9, 0..=end_ms / 2), (old_version, 0.2, end_ms / 4..=end_ms)];
            for (version, probability, times_ms) in changes {
                let (time, downtime) = (random.draw_duration(times_ms), random.draw_duration(0..=500));
                let restart = random.choose(&[NodeFault::Shutdown, NodeFault::Kill { downtime, closes_sockets: true }]);
                let faults = [NodeFault::SetRelease(version), restart]
                    .map(|fault| (time, Fault::Node(Target::Node(index), fault)));
                self.faults.extend(random.draw_bool(probability).then_some(faults).into_iter().flatten());
            }
        }
        self
    }
}
