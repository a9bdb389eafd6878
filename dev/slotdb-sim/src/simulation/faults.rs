//! The faults of processes, links, storage access and clocks.

use std::time::Duration;

use slotdb_client::Request;
use slotdb_cluster::wire::requests::{PeerError, PeerResponse};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::log::ZonalBucketId;
use slotdb_format::model::Operation;
use slotdb_format::store_proxy::{ProxyResponse, ProxyResult};
use slotdb_format::wire::NodeRole;
use slotdb_format::writer_day::WriterDay;
use slotdb_log::ZonalPolicy;

use super::Simulation;
use crate::environment::get_true_timestamp;
use crate::environment::{Host, Outage, Packet, Random, SocketId, Store};
use crate::oracle::ClockId;
use crate::process::{ClientProcess, CommandKind, Interruption, Trigger};
use crate::workload::create_write;
use crate::workload::{Continuation, Step, Workload};

/// The nodes that a fault applies to, chosen when it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Every node that considers itself the leader.
    Leaders,
    /// Every node that considers itself a follower of a leader.
    Followers,
    Node(usize),
    AllNodes,
}

#[derive(Clone, Copy, Debug)]
pub enum NodeFault {
    /// The node restarts with no local state after `downtime`.
    Kill {
        downtime: Duration,
        closes_sockets: bool,
    },
    Pause(Duration),
    /// A pause of the whole machine. A hypervisor may stop even the clock that counts a suspension, which breaks the
    /// staleness bound of `local` reads but must not shorten a TTL.
    Suspend {
        duration: Duration,
        stops_monotonic_clock: bool,
    },
    /// A graceful shutdown and a restart.
    Shutdown,
    /// One request of an operator.
    Control(slotdb_format::wire::NodeControl),
    /// The release with which the node next starts.
    SetRelease(ClusterVersion),
    /// Holds back packets between the node and other nodes, and its clients if `includes_clients`.
    Partition {
        blocks_incoming: bool,
        blocks_outgoing: bool,
        includes_clients: bool,
    },
    /// Holds back the packets that the node sends to one other node.
    BlockPathTo(usize),
    /// The packets that the node sends to one other node take this much longer. It replaces an earlier delay.
    DelayPathTo(usize, Duration),
    /// Closes each of its connections, dropping the packets in flight.
    ResetConnections,
    /// Until [`Fault::HealNetwork`], the node cannot open connections for requests, although its links work.
    RefuseRequests,
    /// Until [`Fault::HealNetwork`], its connection for requests to that node delivers nothing, although their link works.
    SilenceRequestsTo(usize),
    /// Until [`Fault::HealNetwork`], the requests that it sends to the store through other nodes fail there.
    FailForwarding,
    DisconnectStore,
    LosePutReplies,
    /// PUTs time out without effect, while reads work.
    LosePuts,
    /// Requests of one kind, such as `GET` or `LIST inbox`, get an error until [`Fault::ReconnectStore`].
    FailRequests(&'static str),
    /// That percentage of the requests of `kind` take `delay` longer. It replaces an earlier delay of `kind`.
    DelayRequests {
        kind: &'static str,
        delay: Duration,
        percentage: u8,
    },
    /// Each command starts this much later, as behind a saturated network link.
    DelayStore(Duration),
    SetWallClockOffset {
        offset_ms: i64,
    },
    SetClockRate {
        rate_ppm: u64,
    },
    /// One bucket does not answer the node. `None` is the regional bucket.
    DisconnectBucket(Option<ZonalBucketId>),
    /// The node's setting from its next start.
    SetZonalPolicy(Option<ZonalPolicy>),
}

#[derive(Clone, Copy, Debug)]
pub enum ZoneFault {
    /// The bucket answers no node until [`Fault::ReconnectStore`].
    Disconnect,
    TakeSnapshot,
    /// The bucket returns to its last snapshot, or becomes empty, and keeps answering.
    RollBack,
    /// The bucket loses its objects and never answers again.
    Destroy,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Node(Target, NodeFault),
    Arm(Trigger),
    /// Kills a client. Its successor resolves the intents that were in flight.
    RestartClient(usize),
    /// The client resolves every insert that any client has started and that is not in the log.
    ResolveOpenInserts(usize),
    /// The client with this index retires the writer ids in use.
    RetireWriters(usize),
    SetStoreClockOffset {
        offset_ms: i64,
    },
    /// The clocks of the store and of all nodes, which were right, step forward together. Log time may follow them.
    StepAllClocks {
        step_ms: i64,
    },
    Zone(ZonalBucketId, ZoneFault),
    HealNetwork,
    ReconnectStore,
}

pub(super) const FAULT_KIND_COUNT: usize = 15;

/// One fault of the numbered kind and, if it needs one, its repair, each with a delay.
pub(super) fn draw_faults(
    kind: usize,
    node_count: usize,
    client_count: usize,
    random: &mut Random,
) -> Vec<(Duration, Fault)> {
    let [first_node, second_node] = [(); 2].map(|()| random.draw_index(node_count));
    let target = random.choose(&[Target::Leaders, Target::Node(first_node)]);
    let wide_target = random.choose(&[target, target, Target::AllNodes]);
    let max_duration_ms = random.choose(&[300, 2000, 6000]);
    let duration = random.draw_duration(10..=max_duration_ms);
    let (fault, repair) = match kind {
        0 => (
            Fault::Node(wide_target, NodeFault::Kill { downtime: duration / 2, closes_sockets: random.draw_bool(0.6) }),
            None,
        ),
        1 => (Fault::Node(target, NodeFault::Pause(duration)), None),
        2 => (Fault::Node(target, NodeFault::Suspend { duration, stops_monotonic_clock: false }), None),
        3 => (Fault::Node(target, NodeFault::Shutdown), None),
        4 | 5 => {
            let (blocks_incoming, blocks_outgoing) =
                random.choose(&[(true, true), (true, true), (true, false), (false, true)]);
            let partition =
                NodeFault::Partition { blocks_incoming, blocks_outgoing, includes_clients: random.draw_bool(0.3) };
            let fault = random.choose(&[partition, partition, NodeFault::BlockPathTo(second_node)]);
            (Fault::Node(wide_target, fault), Some(Fault::HealNetwork))
        }
        6 => (Fault::Node(wide_target, NodeFault::ResetConnections), None),
        7 => (Fault::Node(wide_target, NodeFault::DisconnectStore), Some(Fault::ReconnectStore)),
        8 => {
            let max_offset_ms = random.choose(&[2000, 2000, 100_000_000]);
            let offset =
                NodeFault::SetWallClockOffset { offset_ms: random.draw_signed(-max_offset_ms..=max_offset_ms) };
            let rate = NodeFault::SetClockRate { rate_ppm: random.draw_integer(900_000..=1_100_000) };
            (Fault::Node(target, random.choose(&[offset, offset, rate])), None)
        }
        9 => (Fault::RestartClient(random.draw_index(client_count)), None),
        14 => {
            // A node without peers keeps its inserts out of the log for longer.
            let partition =
                NodeFault::Partition { blocks_incoming: true, blocks_outgoing: true, includes_clients: false };
            let mut faults = vec![(Duration::ZERO, Fault::Node(target, partition)), (duration, Fault::HealNetwork)];
            for _ in 0..8 {
                let delay = random.draw_duration(0..=duration.as_millis() as u64);
                faults.push((delay, Fault::ResolveOpenInserts(random.draw_index(client_count))));
            }
            return faults;
        }
        _ => {
            let interruption = random.choose(&[
                Interruption::PauseBefore,
                Interruption::PauseBefore,
                Interruption::PauseAfter,
                Interruption::Kill,
            ]);
            let trigger = Trigger { kind: random.choose(&CommandKind::ALL), interruption, duration };
            // Fences and claims are only written in a takeover, so one is provoked.
            let is_takeover = matches!(trigger.kind, CommandKind::PutFence | CommandKind::PutClaim);
            let pause = Fault::Node(Target::Leaders, NodeFault::Pause(random.draw_duration(300..=1000)));
            return [Fault::Arm(trigger)]
                .into_iter()
                .chain(is_takeover.then_some(pause))
                .map(|fault| (Duration::ZERO, fault))
                .collect();
        }
    };
    [(Duration::ZERO, fault)].into_iter().chain(repair.map(|repair| (duration, repair))).collect()
}

/// Faults that start a takeover and pause its participants for several seconds, each with a delay.
pub(super) fn draw_stale_takeover(node_count: usize, random: &mut Random) -> Vec<(Duration, Fault)> {
    use CommandKind::{GetFloor, GetSlot, PutClaim, PutData, PutFence};
    let draw_trigger = |kinds: &[CommandKind], random: &mut Random| {
        let interruption = if random.draw_bool(0.85) { Interruption::PauseBefore } else { Interruption::PauseAfter };
        Fault::Arm(Trigger { kind: random.choose(kinds), interruption, duration: random.draw_duration(4000..=8000) })
    };
    let kill = NodeFault::Kill { downtime: Duration::from_millis(100), closes_sockets: true };
    let stop_leader =
        if random.draw_bool(0.6) { Fault::Node(Target::Leaders, kill) } else { draw_trigger(&[PutData], random) };
    let mut faults = vec![(Duration::ZERO, stop_leader)];
    if random.draw_bool(0.4) {
        faults = list_unannounced_kill_faults(random.draw_duration(5..=50));
    }
    if random.draw_bool(0.7) {
        faults.push((Duration::ZERO, draw_trigger(&[PutClaim, PutClaim, PutFence], random)));
    }
    let delay = random.draw_duration(0..=150);
    match random.draw_index(3) {
        0 => faults.push((delay, Fault::Node(Target::Followers, kill))),
        1 if node_count > 2 => faults.push((delay, draw_trigger(&[GetSlot, GetSlot, GetFloor, PutFence], random))),
        _ => {}
    }
    faults
}

/// Kills the leader, and loses the messages of its last `duration`. The standby's first claim is then void.
pub fn list_unannounced_kill_faults(duration: Duration) -> Vec<(Duration, Fault)> {
    let partition = NodeFault::Partition { blocks_incoming: false, blocks_outgoing: true, includes_clients: false };
    let kill = NodeFault::Kill { downtime: Duration::from_secs(1), closes_sockets: true };
    vec![
        (Duration::ZERO, Fault::Node(Target::Leaders, partition)),
        (duration, Fault::Node(Target::Leaders, NodeFault::ResetConnections)),
        (duration, Fault::Node(Target::Leaders, kill)),
        (duration, Fault::HealNetwork),
    ]
}

/// A fault of one node that nothing repairs. The node's clients can still reach it.
pub(super) fn draw_lasting_fault(node_count: usize, random: &mut Random) -> (usize, NodeFault) {
    let duration = Duration::from_secs(3600);
    let (blocks_incoming, blocks_outgoing) = random.choose(&[(true, true), (true, false), (false, true)]);
    let faults = [
        NodeFault::Kill { downtime: duration, closes_sockets: random.draw_bool(0.5) },
        NodeFault::Pause(duration),
        NodeFault::DisconnectStore,
        NodeFault::Partition { blocks_incoming, blocks_outgoing, includes_clients: false },
        NodeFault::BlockPathTo(random.draw_index(node_count)),
    ];
    (random.draw_index(node_count), random.choose(&faults))
}

impl Simulation {
    pub fn inject_fault(&mut self, fault: Fault) {
        self.trace_event(&fault);
        self.context.oracle.statistics.fault_count +=
            u64::from(!matches!(fault, Fault::HealNetwork | Fault::ReconnectStore));
        match fault {
            Fault::Node(target, fault) => {
                let node_indexes = match target {
                    Target::Leaders => self.list_nodes(NodeRole::Leader),
                    Target::Followers => self.list_nodes(NodeRole::Follower),
                    Target::Node(node_index) => vec![node_index],
                    Target::AllNodes => (0..self.machines.len()).collect(),
                };
                node_indexes.into_iter().for_each(|node_index| self.inject_node_fault(node_index, fault));
            }
            Fault::Arm(trigger) => self.context.triggers.push(trigger),
            Fault::RestartClient(index) => {
                let mut successor = ClientProcess::new(
                    index,
                    self.scenario.clients[index].clone(),
                    Workload::from_seed(self.scenario.seed),
                    &mut self.context,
                );
                std::mem::swap(&mut self.clients[index], &mut successor);
                for intent_id in successor.kill_process(&mut self.context) {
                    let step = Step::new(Request::Resolve(intent_id), Continuation::RequireSuccess);
                    self.clients[index].schedule_step(step, Duration::ZERO, &mut self.context);
                }
            }
            Fault::ResolveOpenInserts(index) => {
                for intent_id in self.context.oracle.list_open_inserts() {
                    let step = Step::new(Request::Resolve(intent_id), Continuation::Done);
                    self.clients[index].schedule_step(step, Duration::ZERO, &mut self.context);
                }
            }
            Fault::RetireWriters(index) => {
                let today = WriterDay::from_time(get_true_timestamp(self.get_time()));
                let first_day = WriterDay(today.max(self.context.oracle.first_writer_day).0 + 1);
                let step = Step::new(create_write(Operation::RetireWriters { first_day }), Continuation::Done);
                self.clients[index].schedule_step(step, Duration::ZERO, &mut self.context);
            }
            Fault::SetStoreClockOffset { offset_ms } => {
                self.context.oracle.time_model.record_store_offset(self.context.environment.get_time(), offset_ms);
                self.context.environment.store.clock_offset_ms = offset_ms;
            }
            Fault::StepAllClocks { step_ms } => {
                self.context.oracle.time_model.record_common_step(step_ms);
                self.context.environment.store.clock_offset_ms = step_ms;
                self.machines.iter_mut().for_each(|machine| machine.clock.set_wall_offset(step_ms));
            }
            Fault::Zone(bucket_id, fault) => self.inject_zone_fault(bucket_id, fault),
            Fault::HealNetwork => {
                self.context.environment.network.unblock_paths();
                self.context.environment.release_packets();
            }
            Fault::ReconnectStore => {
                self.context.environment.request_faults.node_faults.clear();
                self.context.environment.request_faults.node_delays.clear();
                self.set_subset_faults(Vec::new());
                let store = &mut self.context.environment.store;
                store.disconnected_nodes.clear();
                store.reply_losing_nodes.clear();
                store.put_losing_nodes.clear();
                store.link_delays.clear();
                store.zones.outages.clear();
            }
        }
    }

    fn inject_zone_fault(&mut self, bucket_id: ZonalBucketId, fault: ZoneFault) {
        let Store { zones, bucket, .. } = &mut self.context.environment.store;
        let lost_count = &mut self.context.oracle.statistics.lost_zonal_object_count;
        match fault {
            ZoneFault::Disconnect => _ = zones.outages.insert(Outage { bucket_id: Some(bucket_id), node_index: None }),
            ZoneFault::TakeSnapshot => _ = zones.snapshots.insert(bucket_id, bucket.copy_zone(bucket_id)),
            ZoneFault::RollBack => {
                *lost_count +=
                    bucket.replace_zone(bucket_id, zones.snapshots.remove(&bucket_id).unwrap_or_default()) as u64;
            }
            ZoneFault::Destroy => {
                zones.destroyed_bucket = Some(bucket_id);
                zones.snapshots.remove(&bucket_id);
                *lost_count += bucket.replace_zone(bucket_id, Vec::new()) as u64;
            }
        }
    }

    fn inject_node_fault(&mut self, node_index: usize, fault: NodeFault) {
        let (node_count, client_count) = (self.machines.len(), self.clients.len());
        let (machine, context, host) = (&mut self.machines[node_index], &mut self.context, Host::Node(node_index));
        match fault {
            NodeFault::Kill { downtime, closes_sockets } => machine.kill_process(downtime, closes_sockets, context),
            NodeFault::Pause(duration) => machine.pause_process(duration, context),
            NodeFault::Suspend { duration, stops_monotonic_clock } => {
                machine.suspend_machine(duration, stops_monotonic_clock, context)
            }
            NodeFault::Control(control) => _ = machine.control_node(control, context),
            NodeFault::Shutdown => machine.request_shutdown(context),
            NodeFault::Partition { blocks_incoming, blocks_outgoing, includes_clients } => {
                let clients = (0..client_count).map(Host::Client).filter(|_| includes_clients);
                for other in (0..node_count).map(Host::Node).chain(clients) {
                    let paths = [blocks_incoming.then_some((other, host)), blocks_outgoing.then_some((host, other))];
                    paths
                        .into_iter()
                        .flatten()
                        .for_each(|(sender, receiver)| context.environment.network.block_path(sender, receiver));
                }
            }
            NodeFault::BlockPathTo(other) => context.environment.network.block_path(host, Host::Node(other)),
            NodeFault::DelayPathTo(other, delay) => {
                context.environment.network.set_path_delay(host, Host::Node(other), delay)
            }
            NodeFault::ResetConnections => {
                for socket_id in machine.list_sockets() {
                    context.environment.network.discard_packets(socket_id);
                    let close = |socket_id: SocketId| {
                        context.environment.send_packet(socket_id, Packet::Closed { is_refused: false })
                    };
                    [socket_id, socket_id.get_remote()].into_iter().for_each(close);
                }
            }
            NodeFault::RefuseRequests => {
                _ = context
                    .environment
                    .network
                    .forced_results
                    .insert(Host::Node(node_index), Err(PeerError::Unreachable))
            }
            NodeFault::SilenceRequestsTo(other) => {
                context.environment.network.silent_request_paths.insert((host, Host::Node(other)));
            }
            NodeFault::FailForwarding => {
                let result = ProxyResult::Failed { message: String::new(), is_throttled: false };
                let response = PeerResponse::Store(ProxyResponse { result, store_time: None });
                context.environment.network.forced_results.insert(Host::Node(node_index), Ok(response));
            }
            NodeFault::DisconnectStore => _ = context.environment.store.disconnected_nodes.insert(node_index),
            NodeFault::DisconnectBucket(bucket_id) => {
                context.environment.store.zones.outages.insert(Outage { bucket_id, node_index: Some(node_index) });
            }
            NodeFault::SetRelease(version) => machine.set_max_cluster_version(version),
            NodeFault::SetZonalPolicy(policy) => machine.set_zonal_policy(policy),
            NodeFault::LosePutReplies => _ = context.environment.store.reply_losing_nodes.insert(node_index),
            NodeFault::LosePuts => _ = context.environment.store.put_losing_nodes.insert(node_index),
            NodeFault::FailRequests(kind) => context.environment.request_faults.node_faults.push((node_index, kind)),
            NodeFault::DelayRequests { kind, delay, percentage } => {
                context.environment.request_faults.node_delays.insert((node_index, kind), (delay, percentage));
            }
            NodeFault::DelayStore(delay) => _ = context.environment.store.link_delays.insert(node_index, delay),
            NodeFault::SetWallClockOffset { offset_ms } => {
                context.oracle.time_model.record_wrong_clock(context.environment.get_time(), ClockId::Wall(node_index));
                machine.clock.set_wall_offset(offset_ms);
            }
            NodeFault::SetClockRate { rate_ppm } => {
                context
                    .oracle
                    .time_model
                    .record_wrong_clock(context.environment.get_time(), ClockId::Monotonic(node_index));
                machine.clock.set_rate(context.environment.get_time(), rate_ppm);
            }
        }
    }
}
