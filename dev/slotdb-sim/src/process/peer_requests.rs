//! Requests between nodes on the simulated network. Each has a connection of its own, since they are not ordered.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, BoxFuture, abortable};
use parking_lot::Mutex;
use slotdb_cluster::wire::requests::{Members, PEER_SILENCE_TIMEOUT, PeerClient, PeerError, PeerRequest, PeerResult};
use slotdb_format::time::Instant;

use super::tasks::{TaskResult, Tasks};
use crate::environment::{Environment, Host, Packet, SocketId};

/// Queues the requests of one node's tasks until its driver sends them.
#[derive(Default)]
pub struct QueueingPeerClient {
    requests: Mutex<Vec<(usize, PeerRequest, oneshot::Sender<PeerResult>)>>,
    pub members: Mutex<Arc<Members>>,
}

impl PeerClient for QueueingPeerClient {
    fn send_request(&self, address: &str, request: PeerRequest) -> BoxFuture<'static, PeerResult> {
        let (sender, receiver) = oneshot::channel();
        self.requests.lock().push((address.parse().expect("an address is a node index"), request, sender));
        receiver.map(|result| result.unwrap_or(Err(PeerError::Unreachable))).boxed()
    }

    fn get_members(&self) -> Arc<Members> {
        self.members.lock().clone()
    }
}

/// The open connections of one process.
#[derive(Default)]
pub struct PeerExchanges {
    /// Each with the latest time at which its connection was not silent.
    outbound: BTreeMap<SocketId, (oneshot::Sender<PeerResult>, Instant)>,
    inbound: BTreeMap<SocketId, AbortHandle>,
}

impl PeerExchanges {
    pub fn iter_sockets(&self) -> impl Iterator<Item = SocketId> {
        self.outbound.keys().chain(self.inbound.keys()).copied()
    }

    /// Sends the queued requests of `client`, and ends those whose futures have been dropped or whose peer is silent.
    pub fn send_requests(&mut self, node_index: usize, client: &QueueingPeerClient, environment: &mut Environment) {
        let now = environment.get_time();
        for (socket_id, (_, responsive_at)) in &mut self.outbound {
            if !environment.network.is_request_connection_silent(*socket_id) {
                *responsive_at = now;
            }
        }
        let has_ended = |_: &SocketId, (sender, responsive_at): &mut (oneshot::Sender<PeerResult>, Instant)| {
            sender.is_canceled() || now - *responsive_at >= PEER_SILENCE_TIMEOUT
        };
        for (socket_id, _) in self.outbound.extract_if(.., has_ended) {
            environment.send_packet(socket_id, Packet::Closed { is_refused: false });
        }
        for (destination, request, sender) in client.requests.lock().drain(..) {
            let socket_id = environment.network.create_connection(Host::Node(node_index), Host::Node(destination));
            let forced_result = environment.network.forced_results.get(&Host::Node(node_index)).cloned();
            match forced_result.filter(|result| result.is_err() || matches!(request, PeerRequest::Store(_))) {
                Some(result) => environment.send_packet(socket_id.get_remote(), Packet::PeerResponse(Box::new(result))),
                None => environment.send_packet(socket_id, Packet::PeerRequest(Box::new(request))),
            }
            self.outbound.insert(socket_id, (sender, now));
        }
    }

    /// Returns `packet` if it belongs to another kind of connection.
    pub fn handle_packet(
        &mut self,
        (socket_id, packet): (SocketId, Packet),
        tasks: &Tasks,
        environment: &mut Environment,
    ) -> Option<Packet> {
        match packet {
            Packet::PeerRequest(_) if environment.network.is_outdated(socket_id) => {
                environment.send_packet(socket_id, Packet::PeerResponse(Box::new(Err(PeerError::Unsupported))));
            }
            Packet::PeerRequest(request) => {
                let (handler, handle) = abortable(tasks.handle_peer_request(*request));
                self.inbound.insert(socket_id, handle);
                tasks.start_task(handler.map(move |response| TaskResult::PeerResponse(socket_id, response.ok())));
            }
            // The request may have been cancelled.
            Packet::PeerResponse(result) => {
                _ = self.outbound.remove(&socket_id).map(|(sender, _)| sender.send(*result).ok())
            }
            Packet::Closed { .. } if self.outbound.remove(&socket_id).is_some() => {}
            Packet::Closed { .. } if self.inbound.contains_key(&socket_id) => self.inbound.remove(&socket_id)?.abort(),
            packet => return Some(packet),
        }
        None
    }

    pub fn send_response(&mut self, socket_id: SocketId, result: PeerResult, environment: &mut Environment) {
        if self.inbound.remove(&socket_id).is_some() {
            environment.send_packet(socket_id, Packet::PeerResponse(Box::new(result)));
        }
    }
}
