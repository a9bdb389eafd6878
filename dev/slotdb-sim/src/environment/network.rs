//! Ordered connections between hosts, with delays and one-way partitions.
//!
//! As with TCP, a packet is never lost or reordered within an open connection: a partition or a
//! paused receiver only holds it back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use slotdb_cluster::wire::PeerMessage;
use slotdb_cluster::wire::requests::{PeerRequest, PeerResult};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientRequest, ClientResponse};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Node(usize),
    Client(usize),
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub usize);

impl SocketId {
    pub fn get_remote(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub enum Packet {
    Open,
    Accepted,
    Closed {
        is_refused: bool,
    },
    Request(ClientRequest),
    Response(ClientResponse),
    Peer(PeerMessage),
    /// The only packets of their connection, unless it closes early.
    PeerRequest(Box<PeerRequest>),
    PeerResponse(Box<PeerResult>),
}

struct Socket {
    host: Host,
    /// The connecting side has received [`Packet::Accepted`].
    is_established: bool,
    /// Packets sent to this socket, each with its earliest arrival time.
    incoming: VecDeque<(Instant, Packet)>,
}

#[derive(Default)]
pub struct Network {
    sockets: Vec<Socket>,
    /// Pairs of sender and receiver.
    blocked_paths: BTreeSet<(Host, Host)>,
    /// Pairs of dialer and listener whose request connections deliver nothing, although their links work.
    pub silent_request_paths: BTreeSet<(Host, Host)>,
    path_delays: BTreeMap<(Host, Host), Duration>,
    /// The result that the requests of a node to other nodes get instead of their own. `Ok` is only for store requests.
    pub forced_results: BTreeMap<Host, PeerResult>,
    /// The highest version of each node's latest process.
    pub host_versions: BTreeMap<Host, ClusterVersion>,
}

impl Network {
    /// Returns the socket of `source`.
    pub fn create_connection(&mut self, source: Host, destination: Host) -> SocketId {
        self.sockets.extend([source, destination].map(|host| Socket {
            host,
            is_established: false,
            incoming: VecDeque::new(),
        }));
        SocketId(self.sockets.len() - 2)
    }

    pub fn get_host(&self, socket_id: SocketId) -> Host {
        self.sockets[socket_id.0].host
    }

    /// The dialer and the listener of the connection of `socket_id`.
    fn get_endpoints(&self, socket_id: SocketId) -> (Host, Host) {
        (self.sockets[socket_id.0 & !1].host, self.sockets[socket_id.0 | 1].host)
    }

    /// Whether a ping on the request connection of `socket_id` would get no answer.
    pub fn is_request_connection_silent(&self, socket_id: SocketId) -> bool {
        let (dialer, listener) = self.get_endpoints(socket_id);
        self.silent_request_paths.contains(&(dialer, listener))
            || [(dialer, listener), (listener, dialer)].iter().any(|path| self.blocked_paths.contains(path))
    }

    /// Whether the connection of `socket_id` has peer protocol 4.
    pub fn is_outdated(&self, socket_id: SocketId) -> bool {
        self.get_link_version(socket_id) == ClusterVersion::V4
    }

    /// The highest version that both ends of the connection of `socket_id` speak.
    pub fn get_link_version(&self, socket_id: SocketId) -> ClusterVersion {
        let versions = [socket_id, socket_id.get_remote()].map(|end| self.host_versions.get(&self.get_host(end)));
        versions.into_iter().flatten().copied().fold(ClusterVersion::LATEST, Ord::min)
    }

    pub fn send_packet(&mut self, source: SocketId, packet: Packet, arrival_time: Instant) {
        self.sockets[source.get_remote().0].incoming.push_back((arrival_time, packet));
    }

    /// Takes the next packet for `socket_id` if it has arrived and no partition holds it back.
    pub fn receive_packet(&mut self, socket_id: SocketId, now: Instant) -> Option<Packet> {
        if self.blocked_paths.contains(&(self.get_host(socket_id.get_remote()), self.get_host(socket_id))) {
            return None;
        }
        let is_established =
            self.sockets[socket_id.0].is_established || self.sockets[socket_id.get_remote().0].is_established;
        let is_silenced = self.silent_request_paths.contains(&self.get_endpoints(socket_id));
        let is_ready = |(arrival_time, packet): &mut (Instant, Packet)| {
            if is_silenced && matches!(packet, Packet::PeerRequest(_) | Packet::PeerResponse(_)) {
                return false;
            }
            // A node queues its messages until the handshake ends, which takes both directions.
            *arrival_time <= now && (is_established || !matches!(packet, Packet::Peer(_)))
        };
        let (_, packet) = self.sockets[socket_id.0].incoming.pop_front_if(is_ready)?;
        self.sockets[socket_id.0].is_established |= matches!(packet, Packet::Accepted);
        Some(packet)
    }

    /// Discards the packets in flight in both directions.
    pub fn discard_packets(&mut self, socket_id: SocketId) {
        for socket_id in [socket_id, socket_id.get_remote()] {
            self.sockets[socket_id.0].incoming.clear();
        }
    }

    pub fn list_sockets_with_backlog(&self) -> Vec<SocketId> {
        (0..self.sockets.len()).filter(|index| !self.sockets[*index].incoming.is_empty()).map(SocketId).collect()
    }

    pub fn block_path(&mut self, sender: Host, receiver: Host) {
        self.blocked_paths.insert((sender, receiver));
    }

    pub fn set_path_delay(&mut self, sender: Host, receiver: Host, delay: Duration) {
        self.path_delays.insert((sender, receiver), delay);
    }

    pub fn get_path_delay(&self, source: SocketId) -> Duration {
        let path = (self.get_host(source), self.get_host(source.get_remote()));
        self.path_delays.get(&path).copied().unwrap_or_default()
    }

    pub fn unblock_paths(&mut self) {
        self.blocked_paths.clear();
        self.silent_request_paths.clear();
        self.forced_results.clear();
    }
}
