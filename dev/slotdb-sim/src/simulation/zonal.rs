//! Gives a scenario zonal buckets, and faults of them within the documented failure assumptions.
//!
//! Any buckets may be unreachable. Only one ever loses objects. Some nodes write with a quorum of two, as earlier releases
//! did. The scan of such an epoch needs all three buckets, so no bucket is then lost for good.

use std::time::Duration;

use slotdb_format::log::ZonalBucketId;
use slotdb_log::ZonalPolicy;

use super::faults::{Fault, NodeFault, Target, ZoneFault};
use super::scenario::Scenario;
use crate::environment::{Random, ZONAL_BUCKET_IDS};
use crate::process::{CommandKind, Interruption, Trigger};

const ZONAL_FAULT_KIND_COUNT: usize = 9;

struct ZonalDraw {
    random: Random,
    node_count: usize,
    /// What the nodes' settings are drawn from.
    policies: Vec<Option<ZonalPolicy>>,
    lossy_bucket: ZonalBucketId,
}

impl Scenario {
    /// Every node commits with `policy`. It adds no fault.
    #[must_use]
    pub fn with_zonal_policy(mut self, policy: ZonalPolicy) -> Self {
        for node in &mut self.nodes {
            (node.tuning.zonal_policy, node.has_zones) = (Some(policy), true);
        }
        self
    }

    #[must_use]
    pub fn add_zonal_buckets(mut self) -> Self {
        let mut draw = ZonalDraw::new(Random::new(self.seed.rotate_left(32)), self.nodes.len());
        for node in &mut self.nodes {
            (node.tuning.zonal_policy, node.has_zones) = (draw.random.choose(&draw.policies), true);
        }
        // The steps of a takeover at which the scenario pauses a node have counterparts in the zonal buckets.
        for (_, fault) in &mut self.faults {
            if let Fault::Arm(Trigger { kind, .. }) = fault
                && draw.random.draw_bool(0.6)
            {
                *kind = match *kind {
                    CommandKind::PutFence => CommandKind::PutZonalFence,
                    CommandKind::PutData => CommandKind::PutZonalData,
                    CommandKind::GetSlot => CommandKind::GetZonal,
                    other => other,
                };
            }
        }
        let kinds: Vec<usize> =
            (0..draw.random.draw_integer(1..=4)).map(|_| draw.random.draw_index(ZONAL_FAULT_KIND_COUNT)).collect();
        for _ in 0..draw.random.draw_integer(0..=8) {
            let start = draw.random.draw_duration(0..=self.duration.as_millis() as u64);
            let kind = draw.random.choose(&kinds);
            self.faults.extend(draw.draw_faults(kind).into_iter().map(|(delay, fault)| (start + delay, fault)));
        }
        self
    }
}

impl ZonalDraw {
    fn new(mut random: Random, node_count: usize) -> Self {
        let write_quorums = random.choose(&[[3, 3], [3, 3], [3, 3], [2, 2], [2, 3]]);
        let mut policies = Vec::new();
        for index in 0..random.choose(&[1, 1, 2, 3]) {
            let mut bucket_ids = ZONAL_BUCKET_IDS;
            let shuffled_count = if random.draw_bool(0.2) { 4 } else { 3 };
            random.shuffle(&mut bucket_ids[..shuffled_count]);
            let [first, second, third, _] = bucket_ids;
            let mut policy = ZonalPolicy::new([first, second, third], 3).expect("the buckets differ");
            policy.quorum.write_quorum = write_quorums[index % 2];
            policy.quorum.window = random.choose(&[1, 2, 2, 3, 4, 8, policy.quorum.window]);
            policy.copy_interval =
                random.choose(&[Duration::from_millis(10), policy.copy_interval, policy.copy_interval]);
            policies.push(Some(policy));
        }
        policies.extend(random.draw_bool(0.3).then_some(None));
        Self { lossy_bucket: random.choose(&ZONAL_BUCKET_IDS[..3]), random, node_count, policies }
    }

    /// One fault of the numbered kind and its repair, each with a delay.
    fn draw_faults(&mut self, kind: usize) -> Vec<(Duration, Fault)> {
        let Self { random, lossy_bucket, .. } = self;
        let node = Target::Node(random.draw_index(self.node_count));
        let target = random.choose(&[Target::Leaders, node]);
        let max_duration_ms = random.choose(&[100, 1000, 4000]);
        let duration = random.draw_duration(10..=max_duration_ms);
        let [first_bucket, second_bucket] = [(); 2].map(|()| random.choose(&ZONAL_BUCKET_IDS[..3]));
        let has_quorum_two = self.policies.iter().flatten().any(|policy| policy.quorum.write_quorum == 2);
        let loss = if !has_quorum_two && random.draw_bool(0.1) { ZoneFault::Destroy } else { ZoneFault::RollBack };
        let loss = Fault::Zone(*lossy_bucket, loss);
        let kill = NodeFault::Kill { downtime: duration, closes_sockets: random.draw_bool(0.5) };
        let stop_leader = Fault::Node(Target::Leaders, random.choose(&[kill, NodeFault::Pause(duration)]));
        let disconnect = |bucket_id| Fault::Zone(bucket_id, ZoneFault::Disconnect);
        let (first_faults, last_faults) = match kind {
            0 => (vec![disconnect(first_bucket)], vec![Fault::ReconnectStore]),
            1 => (vec![disconnect(first_bucket), disconnect(second_bucket), stop_leader], vec![Fault::ReconnectStore]),
            2 => (vec![disconnect(*lossy_bucket), stop_leader], vec![loss, Fault::ReconnectStore]),
            // A candidate hears from a bucket that has lost objects, and from only one other.
            3 => (vec![loss, disconnect(first_bucket), stop_leader], vec![loss, Fault::ReconnectStore]),
            4 => (vec![Fault::Zone(*lossy_bucket, ZoneFault::TakeSnapshot), stop_leader], vec![loss]),
            // Nodes reach different buckets.
            5 => {
                let bucket_id = random.choose(&[Some(first_bucket), Some(first_bucket), None]);
                let other = Fault::Node(Target::Followers, NodeFault::DisconnectBucket(Some(second_bucket)));
                (vec![Fault::Node(target, NodeFault::DisconnectBucket(bucket_id)), other], vec![Fault::ReconnectStore])
            }
            6 => {
                let target = random.choose(&[target, Target::AllNodes]);
                let policy = random.choose(&self.policies).filter(|_| random.draw_bool(0.7));
                let faults = [NodeFault::SetZonalPolicy(policy), random.choose(&[NodeFault::Shutdown, kill])];
                (faults.map(|fault| Fault::Node(target, fault)).to_vec(), Vec::new())
            }
            // The old leader keeps running, and learns of its successor only from the buckets.
            7 => {
                let partition =
                    NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
                let faults =
                    [partition, NodeFault::DisconnectBucket(None)].map(|fault| Fault::Node(Target::Leaders, fault));
                (faults.to_vec(), vec![Fault::HealNetwork, Fault::ReconnectStore])
            }
            _ => {
                let interruption =
                    random.choose(&[Interruption::PauseBefore, Interruption::PauseAfter, Interruption::Kill]);
                let trigger = Trigger { kind: random.choose(&CommandKind::ZONAL), interruption, duration };
                let is_takeover = trigger.kind != CommandKind::PutZonalData;
                ([Fault::Arm(trigger)].into_iter().chain(is_takeover.then_some(stop_leader)).collect(), Vec::new())
            }
        };
        let first_faults = first_faults.into_iter().map(|fault| (Duration::ZERO, fault));
        first_faults.chain(last_faults.into_iter().map(|fault| (duration, fault))).collect()
    }
}
