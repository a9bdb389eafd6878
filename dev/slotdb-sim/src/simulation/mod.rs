//! One deterministic run: the event loop over nodes, clients and their environment.
//!
//! Everything derives from the scenario's seed, so a run replays identically.

mod erasure;
mod faults;
mod mirror;
mod recovery;
mod scenario;
mod segments;
mod upgrade;
mod zonal;

use std::fmt::Debug;
use std::hash::Hash;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

pub use faults::{Fault, NodeFault, Target, ZoneFault, list_unannounced_kill_faults};
pub use mirror::{MirrorEnding, MirrorReport, run_mirror_scenario};
pub use scenario::Scenario;
use slotdb_checkpoint::TABLE_DIRECTORY;
use slotdb_cluster::wire::PeerMessage;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::encode_value;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ControlStatus, NodeControl, NodeRole};
use slotdb_routes::RouteCounts;
use xxhash_rust::xxh3::Xxh3Default;

use crate::environment::{
    Bucket, Environment, Event, EventQueue, Host, Network, Packet, Random, RequestFault, RequestFaults, SocketId,
    Store, StoreFaults, SubsetFault,
};
use crate::mutations::Mutator;
use crate::oracle::{CheckResult, Oracle, Statistics, fail, require};
use crate::process::{ClientProcess, ClientSettings, Context, Machine};
use crate::workload::Workload;

/// More events than this in one run mean that some process is spinning.
const MAX_EVENT_COUNT: u64 = 5_000_000;
const MAX_TRACE_LINE_CHARACTERS: usize = 600;
/// Starts the message of the violation that reports a panic.
pub const PANIC_PREFIX: &str = "panicked: ";
/// If this environment variable is set, every simulation is traced.
pub const TRACE_VARIABLE: &str = "SLOTDB_SIM_TRACE";

/// Runs the scenario's workload and faults, ends the faults, and checks progress and recovery.
pub fn run_scenario(scenario: Scenario) -> CheckResult<RunReport> {
    Simulation::new(scenario).run_to_end()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunReport {
    pub statistics: Statistics,
    /// A hash of every event's time and of every change to the bucket.
    pub digest: u64,
}

pub struct Simulation {
    scenario: Scenario,
    context: Context,
    machines: Vec<Machine>,
    /// Their indexes follow those of `machines`.
    mirror_machines: Vec<Machine>,
    clients: Vec<ClientProcess>,
    hasher: Xxh3Default,
    /// Prints each event to standard error.
    pub is_traced: bool,
    /// How often a wait checks its condition, which rounds up the duration of `run_scripts`.
    pub poll_interval: Duration,
    /// If present, collects the encoding of every delivered message and written object.
    pub samples: Option<Vec<Vec<u8>>>,
    pub mutator: Option<Mutator>,
}

impl Simulation {
    pub fn new(scenario: Scenario) -> Self {
        let environment = Environment {
            queue: EventQueue::default(),
            random: Random::new(scenario.seed),
            network: Network::default(),
            network_faults: scenario.network_faults,
            request_faults: RequestFaults::default(),
            store: Store {
                bucket: Bucket::default(),
                zones: Default::default(),
                faults: scenario.store_faults,
                disconnected_nodes: Default::default(),
                mirrorless_nodes: Default::default(),
                misconfigured_nodes: Default::default(),
                reply_losing_nodes: Default::default(),
                put_losing_nodes: Default::default(),
                link_delays: Default::default(),
                clock_offset_ms: 0,
                response_dates: Default::default(),
                put_latency_ms: scenario.put_latency_ms,
                is_listing_ordered: scenario.is_listing_ordered,
            },
        };
        let mut context = Context { environment, oracle: Oracle::default(), triggers: Vec::new() };
        let machines = (scenario.nodes.iter().enumerate())
            .map(|(index, settings)| Machine::new(index, settings.clone(), &mut context))
            .collect();
        let clients = (scenario.clients.iter().enumerate())
            .map(|(index, settings)| {
                ClientProcess::new(index, settings.clone(), Workload::from_seed(scenario.seed), &mut context)
            })
            .collect();
        context.environment.request_faults.fault = scenario.request_fault.clone();
        Self {
            scenario,
            context,
            machines,
            mirror_machines: Vec::new(),
            clients,
            hasher: Xxh3Default::new(),
            is_traced: std::env::var_os(TRACE_VARIABLE).is_some(),
            poll_interval: recovery::POLL_INTERVAL,
            samples: None,
            mutator: None,
        }
    }

    /// A panic in the product is reported as a violation.
    pub fn run_to_end(&mut self) -> CheckResult<RunReport> {
        self.catch_panic(|simulation| simulation.run_faults().and_then(|()| simulation.check_recovery()))?;
        Ok(RunReport { statistics: self.get_statistics(), digest: self.hasher.digest() })
    }

    /// As [`Self::run_to_end`], without the checks of recovery.
    pub fn run_workload(&mut self) -> CheckResult {
        self.catch_panic(Self::run_faults)
    }

    fn catch_panic(&mut self, run: impl FnOnce(&mut Self) -> CheckResult) -> CheckResult {
        match catch_unwind(AssertUnwindSafe(|| run(self))) {
            Ok(result) => result,
            Err(payload) => {
                let message =
                    payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
                fail!(NoCrash, "{PANIC_PREFIX}{}", message.unwrap_or("no message"));
            }
        }
    }

    fn run_faults(&mut self) -> CheckResult {
        let mut faults = self.scenario.faults.clone();
        faults.retain(|(time, _)| *time < self.scenario.duration);
        faults.sort_by_key(|(time, _)| *time);
        let start = self.get_time();
        for (time, fault) in faults {
            self.run_until(start + time)?;
            self.inject_fault(fault);
        }
        self.run_until(start + self.scenario.duration)
    }

    pub fn run_for(&mut self, duration: Duration) -> CheckResult {
        self.run_until(self.get_time() + duration)
    }

    fn run_until(&mut self, deadline: Instant) -> CheckResult {
        while let Some(event) = self.context.environment.queue.pop_event(deadline) {
            let (now, oracle) = (self.get_time(), &mut self.context.oracle);
            oracle.now = now;
            oracle.statistics.event_count += 1;
            require!(
                oracle.statistics.event_count < MAX_EVENT_COUNT,
                Progress,
                "a process spins; the last event is {event:?}"
            );
            now.hash(&mut self.hasher);
            self.handle_event(event)?;
        }
        self.context.oracle.now = self.get_time();
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> CheckResult {
        if matches!(event, Event::ApplyCommand(_) | Event::CompleteCommand { .. }) {
            self.trace_event(&event);
        }
        let (context, mut machines) = (&mut self.context, self.machines.iter_mut().chain(&mut self.mirror_machines));
        let mut get_machine = |index| machines.nth(index).expect("the event is of a machine");
        match event {
            Event::Receive(socket_id) => self.receive_packets(socket_id)?,
            Event::ApplyCommand(call) => {
                let Environment { store, queue, random, .. } = &mut context.environment;
                for change in store.apply_command(call, queue, random) {
                    (&change.path, &change.bytes).hash(&mut self.hasher);
                    // A table is decoded only in parts, after their checksums have matched.
                    let sample = change.bytes.as_deref().filter(|_| !change.path.starts_with(TABLE_DIRECTORY));
                    self.samples.iter_mut().for_each(|samples| samples.extend(sample.map(Vec::from)));
                    context.oracle.check_bucket_change(change, &store.bucket)?;
                }
            }
            Event::CompleteCommand { call_id, result } => {
                let mut result = context.environment.request_faults.replace_result(call_id, result);
                self.mutator.iter_mut().for_each(|mutator| mutator.mutate_result(&mut result));
                get_machine(call_id.node_index).handle_command_result(call_id.number, result, context);
            }
            Event::Wake(Host::Node(index)) => get_machine(index).handle_wake(context)?,
            Event::Wake(Host::Client(index)) => self.clients[index].handle_wake(context)?,
        }
        Ok(())
    }

    fn receive_packets(&mut self, socket_id: SocketId) -> CheckResult {
        let (now, network) = (self.get_time(), &self.context.environment.network);
        let (sender, receiver) = (network.get_host(socket_id.get_remote()), network.get_host(socket_id));
        if matches!(receiver, Host::Node(index) if !self.get_machine_mut(index).0.can_receive(now)) {
            return Ok(());
        }
        while let Some(mut packet) = self.context.environment.network.receive_packet(socket_id, now) {
            self.mutator.iter_mut().for_each(|mutator| mutator.mutate_packet(&mut packet));
            self.trace_event(&format_args!("{sender:?} to {receiver:?} on {socket_id:?}: {packet:?}"));
            if let Some(samples) = &mut self.samples {
                match &packet {
                    Packet::Request(request) => samples.push(encode_value(request)),
                    Packet::Response(response) => samples.push(encode_value(response)),
                    Packet::Peer(message @ PeerMessage::Committed { batch, .. }) => {
                        samples.extend([encode_value(message), batch.batch.entries.as_encoded().to_vec()])
                    }
                    Packet::Peer(message) => samples.push(encode_value(message)),
                    Packet::PeerRequest(request) => samples.push(encode_value(request)),
                    Packet::PeerResponse(response) => samples.push(encode_value(response)),
                    Packet::Open | Packet::Accepted | Packet::Closed { .. } => {}
                }
            }
            if matches!(packet, Packet::Accepted) {
                self.context.environment.queue.schedule_at(now, Event::Receive(socket_id.get_remote()));
            }
            match receiver {
                Host::Node(index) => {
                    let (machine, context) = self.get_machine_mut(index);
                    machine.handle_packet(socket_id, packet, context)
                }
                Host::Client(index) => self.clients[index].handle_packet(socket_id, packet, &mut self.context)?,
            }
        }
        Ok(())
    }

    fn get_machine_mut(&mut self, index: usize) -> (&mut Machine, &mut Context) {
        let mut machines = self.machines.iter_mut().chain(&mut self.mirror_machines);
        (machines.nth(index).expect("the index is of a machine"), &mut self.context)
    }

    pub fn add_client(&mut self, settings: ClientSettings, workload: Workload) {
        self.clients.push(ClientProcess::new(self.clients.len(), settings, workload, &mut self.context));
    }

    pub fn get_time(&self) -> Instant {
        self.context.environment.get_time()
    }

    /// Changes made through it bypass the oracle, as damage to the bucket would.
    pub fn get_bucket_mut(&mut self) -> &mut Bucket {
        &mut self.context.environment.store.bucket
    }

    /// Makes the store faster or slower from now on.
    pub fn set_put_latency(&mut self, put_latency_ms: u64) {
        self.context.environment.store.put_latency_ms = put_latency_ms;
    }

    pub fn set_store_faults(&mut self, faults: StoreFaults) {
        self.context.environment.store.faults = faults;
    }

    pub fn set_request_fault(&mut self, fault: Option<RequestFault>) {
        self.context.environment.request_faults.fault = fault;
    }

    /// They last until [`Fault::ReconnectStore`].
    pub fn set_subset_faults(&mut self, faults: Vec<SubsetFault>) {
        self.context.environment.request_faults.subset_faults = faults;
    }

    /// The longest duration of a client's request since the last call, and that request. Unfinished ones count too.
    pub fn take_slowest_request(&mut self) -> (Duration, String) {
        let now = self.get_time();
        self.clients.iter_mut().map(|client| client.take_slowest_request(now)).max().unwrap_or_default()
    }

    /// The sums for the running processes.
    pub fn get_route_counts(&self) -> RouteCounts {
        self.machines.iter().filter_map(Machine::get_route_counts).fold(RouteCounts::default(), |sum, counts| {
            RouteCounts {
                request_count: sum.request_count + counts.request_count,
                repeat_count: sum.repeat_count + counts.repeat_count,
                won_repeat_count: sum.won_repeat_count + counts.won_repeat_count,
                peer_attempt_count: sum.peer_attempt_count + counts.peer_attempt_count,
            }
        })
    }

    /// `None` if the node does not run, or refuses.
    pub fn control_node(&mut self, node_index: usize, control: NodeControl) -> Option<ControlStatus> {
        self.machines[node_index].control_node(control, &mut self.context)
    }

    pub fn get_request_faults(&self) -> &RequestFaults {
        &self.context.environment.request_faults
    }

    /// The node of the client's current connection.
    pub fn get_client_node(&self, client_index: usize) -> Option<Host> {
        let socket_id = self.clients[client_index].get_socket()?;
        Some(self.context.environment.network.get_host(socket_id.get_remote()))
    }

    pub fn get_oracle(&self) -> &Oracle {
        &self.context.oracle
    }

    pub fn get_oracle_mut(&mut self) -> &mut Oracle {
        &mut self.context.oracle
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics { simulated_ms: self.get_time().0 / 1000, ..self.context.oracle.statistics }
    }

    /// The nodes that consider themselves to have `role`.
    pub fn get_node_status(&self, node_index: usize) -> Option<slotdb_format::wire::NodeStatus> {
        self.machines[node_index].get_status(self.get_time())
    }

    /// `None` while the node is down.
    pub fn get_cluster_version(&self, node_index: usize) -> Option<ClusterVersion> {
        self.machines[node_index].get_cluster_version()
    }

    pub fn count_running_jobs(&self, node_index: usize) -> u64 {
        self.machines[node_index].count_running_jobs()
    }

    pub fn list_nodes(&self, role: NodeRole) -> Vec<usize> {
        (0..self.machines.len()).filter(|index| self.machines[*index].get_role(self.get_time()) == Some(role)).collect()
    }

    /// The initial of each node's role, or `-` for a node that is down.
    pub fn format_roles(&self) -> String {
        let roles = self.machines.iter().map(|machine| machine.get_role(self.get_time()));
        roles.filter_map(|role| role.map_or(Some('-'), |role| format!("{role:?}").chars().next())).collect()
    }

    /// The time in seconds, the roles and the committed position.
    pub fn describe_state(&self) -> String {
        let (time_s, position) = (self.get_time().0 as f64 / 1e6, self.context.oracle.get_position());
        format!("{time_s:10.6} {} @{position}", self.format_roles())
    }

    fn trace_event(&self, event: &dyn Debug) {
        if self.is_traced {
            let line: String = format!("{event:?}").chars().take(MAX_TRACE_LINE_CHARACTERS).collect();
            eprintln!("{} {line}", self.describe_state());
        }
    }
}
