//! Everything outside the product: true time, randomness, the network and the object store.
//!
//! This layer knows nothing of the protocol. It schedules what happens to each packet and request.

mod bucket;
mod clock;
mod mirror;
mod network;
mod queue;
mod random;
mod request_faults;
mod store;
mod subset_fault;
mod zones;

use std::time::Duration;

pub use bucket::{Bucket, BucketChange, Command, CommandResult};
pub use clock::{Clock, get_true_timestamp};
pub use mirror::{THIRD_WITNESS_PATH, WRONG_BUCKET_PREFIX, join_mirror_path, split_mirror_path};
pub use network::{Host, Network, Packet, SocketId};
pub use queue::EventQueue;
pub use random::Random;
pub use request_faults::{REQUEST_TIMEOUTS, RequestFailure, RequestFault, RequestFaults};
use slotdb_format::time::Instant;
pub use store::{RetryPolicy, Store, StoreCall, StoreCallId, StoreFaults};
pub use subset_fault::{SubsetEffect, SubsetFault};
pub use zones::{Outage, ZONAL_BUCKET_IDS, ZONES_DIRECTORY, Zones, join_zone_path, split_zone_path};

#[derive(Debug)]
pub enum Event {
    /// A packet may have arrived at the socket.
    Receive(SocketId),
    /// A command reaches the store.
    ApplyCommand(StoreCall),
    /// A command's result reaches its sender.
    CompleteCommand { call_id: StoreCallId, result: CommandResult },
    /// A timer of the host may be due.
    Wake(Host),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    /// A packet, and so every later one of its connection, is delayed by up to 400 ms.
    pub delay_probability: f64,
}

pub struct Environment {
    pub queue: EventQueue<Event>,
    pub random: Random,
    pub network: Network,
    pub network_faults: NetworkFaults,
    pub store: Store,
    pub request_faults: RequestFaults,
}

impl Environment {
    pub fn get_time(&self) -> Instant {
        self.queue.get_time()
    }

    /// Returns the socket of `source`.
    pub fn open_connection(&mut self, source: Host, node_index: usize) -> SocketId {
        let socket_id = self.network.create_connection(source, Host::Node(node_index));
        self.send_packet(socket_id, Packet::Open);
        socket_id
    }

    pub fn send_packet(&mut self, source: SocketId, packet: Packet) {
        let is_delayed = self.random.draw_bool(self.network_faults.delay_probability);
        let delay = Duration::from_micros(50) + self.random.draw_duration(if is_delayed { 1..=400 } else { 0..=1 });
        let delay = delay + self.network.get_path_delay(source);
        self.network.send_packet(source, packet, self.get_time() + delay);
        self.queue.schedule_after(delay, Event::Receive(source.get_remote()));
    }

    /// Offers held-back packets to their receivers again, after a partition or a pause.
    pub fn release_packets(&mut self) {
        for socket_id in self.network.list_sockets_with_backlog() {
            self.queue.schedule_after(self.random.draw_duration(0..=3), Event::Receive(socket_id));
        }
    }

    pub fn send_command(&mut self, call_id: StoreCallId, command: Command, retry_policy: RetryPolicy) {
        let is_misconfigured = self.store.misconfigured_nodes.contains(&call_id.node_index);
        let command = if is_misconfigured { command.redirect_to_wrong_bucket() } else { command };
        self.request_faults.send_command(
            call_id,
            (command, retry_policy),
            &self.store,
            &mut self.queue,
            &mut self.random,
        );
    }

    /// Offers a result again to a sender that was paused when it arrived.
    pub fn repeat_result(&mut self, call_id: StoreCallId, result: CommandResult) {
        self.queue.schedule_after(self.random.draw_duration(0..=3), Event::CompleteCommand { call_id, result });
    }
}

/// Requests [`Event::Wake`] for one host without queueing an event for each change of its deadline.
pub struct Timer {
    host: Host,
    wake_time: Instant,
}

impl Timer {
    pub fn new(host: Host) -> Self {
        Self { host, wake_time: Instant::NEVER }
    }

    /// Ensures a wake-up at or before the true time `deadline`, but after the current instant.
    pub fn set_deadline(&mut self, deadline: Instant, environment: &mut Environment) {
        let deadline = deadline.max(environment.get_time() + Duration::from_micros(10));
        if deadline < self.wake_time {
            self.wake_time = deadline;
            environment.queue.schedule_at(deadline, Event::Wake(self.host));
        }
    }

    /// Whether the timer has fired. The caller then sets the next deadline.
    pub fn take_expiration(&mut self, now: Instant) -> bool {
        let is_due = self.wake_time <= now;
        if is_due {
            self.wake_time = Instant::NEVER;
        }
        is_due
    }
}
