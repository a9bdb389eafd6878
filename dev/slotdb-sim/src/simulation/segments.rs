//! Values in segments, beside a scenario's other faults.

use std::time::Duration;

use slotdb_cluster::SegmentPolicy;

use super::{Fault, Scenario};
use crate::environment::Random;
use crate::process::{CommandKind, Interruption, Trigger};

impl Scenario {
    /// Every node puts every value into a segment.
    pub fn add_segments(self) -> Self {
        self.draw_segment_policies(|_| SegmentPolicy::EVERY_VALUE)
    }

    /// Each node puts some values into segments, by their size or its token buckets.
    pub fn add_mixed_segments(self) -> Self {
        self.draw_segment_policies(|random| SegmentPolicy {
            min_value_bytes: random.choose(&[0, 20, 256]),
            inline_bytes_per_second: random.choose(&[0, 300, 3000]),
            ..SegmentPolicy::EVERY_VALUE
        })
    }

    /// Most runs backdate the names, so that segments expire and are collected within one pause. Nodes are also
    /// interrupted at the PUT of a segment.
    fn draw_segment_policies(mut self, draw_policy: impl Fn(&mut Random) -> SegmentPolicy) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(16));
        let lifetime_ms = random.choose(&[500, 500, 1500, SegmentPolicy::EVERY_VALUE.lifetime_ms]);
        for node in &mut self.nodes {
            node.tuning.segment_policy = Some(SegmentPolicy { lifetime_ms, ..draw_policy(random) });
        }
        for _ in 0..random.draw_integer(0..=2) * u64::from(self.duration > Duration::ZERO) {
            let interruption =
                random.choose(&[Interruption::PauseBefore, Interruption::PauseAfter, Interruption::Kill]);
            let trigger =
                Trigger { kind: CommandKind::PutSegment, interruption, duration: random.draw_duration(0..=3000) };
            self.faults.push((random.draw_duration(0..=self.duration.as_millis() as u64), Fault::Arm(trigger)));
        }
        self
    }
}
