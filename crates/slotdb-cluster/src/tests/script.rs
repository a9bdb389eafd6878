//! Runs one node in steps of a millisecond, against a bucket in memory and peers with a scripted behaviour.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{ConnectionId, EpochId, IntentId, NodeId, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{LiveEpoch, LogCursor, LogHead};
use slotdb_format::model::{Intent, Operation, Route, Submission};
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::stored::lease::Lease;
use slotdb_format::time::{Instant, Now, Timestamp};
use slotdb_format::wire::{ClientRequest, ClientResponse, NodeRole};
use slotdb_log::LogError;
use slotdb_txn::Checkpoint;
use slotdb_txn::scheduler::Report;

use crate::wire::{CreditGrant, Heartbeat, PeerMessage};
use crate::{CloseCause, Input, Node, NodeConfig, NodeTuning, OperationId, Output, PeerLink};

pub const OWN_ADDRESS: &str = "own";
pub const LEADER: &str = "leader";
pub const OTHER: &str = "other";
const START_MS: u64 = 1_000_000;
const GET_LATENCY_MS: u64 = 20;
const PUT_LATENCY_MS: u64 = 50;

/// How the node at an address behaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    /// Leads `followers`, which are in order of rank.
    Leading { followers: &'static [&'static str] },
    /// Runs, does not lead, and hears no leader.
    Following,
    /// Hears `LEADER`.
    LeaderResponsive,
    /// Last heard `LEADER` at this time, and its timeout has not passed.
    LastMessageAt(Instant),
    /// Has led and was replaced.
    Deposed,
    /// Accepts connections and sends nothing.
    Paused,
    /// Refuses connections.
    Stopped,
    /// Denies the node's protocol version.
    OtherRelease,
}

pub struct Script {
    pub node: Node,
    time_ms: u64,
    peers: BTreeMap<String, Peer>,
    links: BTreeMap<PeerLink, String>,
    pub bucket: BTreeMap<ObjectName, StoredObject>,
    /// Each request with the time at which it is answered.
    requests: Vec<(u64, OperationId, StoreRequest)>,
    scheduler_id: Option<OperationId>,
    /// Requests for this object get no response.
    pub hanging_name: Option<ObjectName>,
    pub deleted_names: Vec<ObjectName>,
    /// Every request of the node fails while this is set.
    pub is_store_failing: bool,
    /// Since when the store has answered no PUT of `LEADER`.
    pub has_leader_peer_route: bool,
    pub is_leader_blocked: bool,
    pub leader_store_lost_at: Option<Instant>,
    /// As in the heartbeats of `LEADER`.
    pub leader_put_latency: Duration,
    pub resend_token: u64,
    /// Another follower sends a `PreVote` every 10 ms.
    pub is_other_voting: bool,
    /// The objects of the node's PUTs, in order.
    pub put_names: Vec<ObjectName>,
    pub responses: Vec<ClientResponse>,
    /// The node's forwards and requests for reservations.
    pub write_messages: Vec<PeerMessage>,
    pub stop_error: Option<LogError>,
    /// Encodes the lease that `LEADER` writes once a second, if it does.
    pub lease_encoder: Option<fn(Instant) -> Bytes>,
}

impl Script {
    /// A node that has just started, without a checkpoint.
    pub fn new() -> Self {
        Self::with_tuning(NodeTuning::default())
    }

    pub fn with_tuning(tuning: NodeTuning) -> Self {
        Self::with_startup(tuning, 0)
    }

    /// The process has checked the store for `startup_ms` before the node starts.
    pub fn with_startup(tuning: NodeTuning, startup_ms: u64) -> Self {
        let now = Now { instant: Instant(START_MS * 1000), wall_clock: Timestamp(START_MS) };
        let config = NodeConfig {
            database_id: slotdb_format::ids::DatabaseId(1),
            node_id: NodeId(1),
            address: OWN_ADDRESS.to_owned(),
            started_at: now.instant - Duration::from_millis(startup_ms),
            store_clock: slotdb_format::time::StoreClockSample {
                sent_at: now.instant,
                answered_at: now.instant,
                store_time: now.wall_clock,
            },
            tuning,
        };
        Self {
            node: Node::new(now, config, Checkpoint::empty(), Default::default()),
            time_ms: START_MS,
            peers: BTreeMap::new(),
            links: BTreeMap::new(),
            bucket: BTreeMap::new(),
            requests: Vec::new(),
            scheduler_id: None,
            hanging_name: None,
            deleted_names: Vec::new(),
            is_store_failing: false,
            has_leader_peer_route: false,
            is_leader_blocked: false,
            leader_store_lost_at: None,
            leader_put_latency: Duration::from_millis(2 * PUT_LATENCY_MS),
            resend_token: 0,
            is_other_voting: false,
            put_names: Vec::new(),
            responses: Vec::new(),
            write_messages: Vec::new(),
            stop_error: None,
            lease_encoder: None,
        }
    }

    /// A node that has followed `LEADER` for some seconds. The other `followers` run.
    pub fn new_follower(followers: &'static [&'static str]) -> Self {
        let mut script = Self::new();
        followers.iter().for_each(|address| script.set_peer(address, Peer::Following));
        script.set_peer(LEADER, Peer::Leading { followers });
        script.lease_encoder = Some(|now| encode_lease(now, true));
        script.run_for(20_000);
        assert_eq!(script.get_role(), NodeRole::Follower);
        script
    }

    pub fn get_now(&self) -> Now {
        Now { instant: Instant(self.time_ms * 1000), wall_clock: Timestamp(self.time_ms) }
    }

    pub fn get_role(&self) -> NodeRole {
        self.node.get_role().0
    }

    pub fn set_peer(&mut self, address: &str, peer: Peer) {
        self.peers.insert(address.to_owned(), peer);
        if peer == Peer::Stopped {
            let closed: Vec<_> = self.links.extract_if(.., |_, other| other == address).collect();
            closed
                .into_iter()
                .for_each(|(link, _)| self.give_input(Input::PeerClosed { link, cause: CloseCause::Broken }));
        }
    }

    /// `LEADER` behaves as `peer` from now on, and no longer renews the lease.
    pub fn fail_leader(&mut self, peer: Peer) {
        self.lease_encoder = None;
        self.set_peer(LEADER, peer);
    }

    /// Sends `message` on each link that the node has opened to `address`.
    pub fn send_from(&mut self, address: &str, message: PeerMessage) {
        let links: Vec<_> = self.links.iter().filter(|(_, other)| *other == address).map(|(link, _)| *link).collect();
        links.into_iter().for_each(|link| self.give_input(Input::Peer { link, message: message.clone() }));
    }

    pub fn store_object(&mut self, name: ObjectName, bytes: Bytes) {
        let version = ObjectVersion { etag: Some(self.time_ms.to_string()), version: None };
        self.bucket.insert(name, StoredObject { bytes, version, modified_at: Timestamp(self.time_ms) });
    }

    /// Submits `operation` from a client.
    pub fn submit_operation(&mut self, sequence: u64, operation: Operation) {
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(sequence) };
        let submission =
            Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
        let request = ClientRequest::Submit { submission: submission.into(), route: Route::Direct };
        self.give_input(Input::Client { connection_id: ConnectionId(1), request });
    }

    /// The test plays the leader's scheduler too.
    pub fn send_report(&mut self, report: Report) {
        self.give_input(Input::Scheduled { operation_id: self.scheduler_id.expect("the node has led"), report });
    }

    /// The node does not run for `duration_ms`.
    pub fn stall_node(&mut self, duration_ms: u64) {
        self.time_ms += duration_ms;
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    /// The time until the node starts a takeover, or `None` if it starts none within `timeout_ms`.
    pub fn wait_for_takeover(&mut self, timeout_ms: u64) -> Option<u64> {
        (1..=timeout_ms).find(|_| {
            self.run_step();
            self.get_role() == NodeRole::Candidate
        })
    }

    /// Requires a takeover to start within `expected_ms` from now.
    #[track_caller]
    pub fn expect_takeover(&mut self, expected_ms: std::ops::RangeInclusive<u64>) {
        let duration_ms = self.wait_for_takeover(10_000);
        assert!(duration_ms.is_some_and(|duration_ms| expected_ms.contains(&duration_ms)), "after {duration_ms:?} ms");
    }

    #[track_caller]
    pub fn expect_no_takeover(&mut self) {
        assert_eq!(self.wait_for_takeover(20_000), None);
    }

    fn give_input(&mut self, input: Input) {
        self.node.handle_input(self.get_now(), input);
    }

    fn run_step(&mut self) {
        if let Some(encode_lease) = self.lease_encoder.filter(|_| self.time_ms.is_multiple_of(1000)) {
            self.store_object(ObjectName::Lease, encode_lease(self.get_now().instant));
        }
        if self.is_other_voting && self.time_ms.is_multiple_of(10) {
            let message = PeerMessage::PreVote { leader_address: LEADER.to_owned() };
            self.give_input(Input::Peer { link: PeerLink::Inbound(ConnectionId(1)), message });
        }
        self.time_ms += 1;
        let due: Vec<_> = self.requests.extract_if(.., |(due_ms, ..)| *due_ms <= self.time_ms).collect();
        for (_, operation_id, request) in due {
            let response = self.execute_request(request);
            if response != StoreResponse::Failed {
                let Now { instant, wall_clock: store_time } = self.get_now();
                let sample =
                    slotdb_format::time::StoreClockSample { sent_at: instant, answered_at: instant, store_time };
                self.give_input(Input::StoreClock(sample));
            }
            self.give_input(Input::Store { operation_id, response });
        }
        self.node.handle_timeout(self.get_now());
        while let Some(output) = self.node.poll_output() {
            self.handle_output(output);
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Connect { link, address } => match self.peers[&address] {
                Peer::Stopped => self.give_input(Input::PeerClosed { link, cause: CloseCause::Refused }),
                Peer::OtherRelease => self.give_input(Input::PeerClosed { link, cause: CloseCause::Denied }),
                _ => drop(self.links.insert(link, address)),
            },
            Output::Disconnect(link) => drop(self.links.remove(&link)),
            Output::Send { link, message: PeerMessage::Ping { sent_at, .. } } => {
                let message = match self.links.get(&link).map(|address| self.peers[address]) {
                    Some(Peer::Leading { followers }) => {
                        PeerMessage::Heartbeat(self.create_heartbeat(followers, sent_at).into())
                    }
                    Some(Peer::LastMessageAt(last_message_at)) => PeerMessage::NotLeader {
                        leader: Some((LEADER.to_owned(), sent_at - last_message_at)),
                        is_deposed: false,
                    },
                    Some(peer @ (Peer::Following | Peer::LeaderResponsive | Peer::Deposed)) => {
                        let leader = (peer == Peer::LeaderResponsive).then(|| (LEADER.to_owned(), Duration::ZERO));
                        PeerMessage::NotLeader { leader, is_deposed: peer == Peer::Deposed }
                    }
                    _ => return,
                };
                self.give_input(Input::Peer { link, message });
            }
            Output::Send {
                message: message @ (PeerMessage::Forward { .. } | PeerMessage::ReserveKeys { .. }), ..
            } => self.write_messages.push(message),
            Output::BuildSegment(job) => self.give_input(Input::SegmentBuilt(job.execute())),
            Output::StartScheduler { operation_id, .. } => self.scheduler_id = Some(operation_id),
            Output::Store { request: StoreRequest::Get(name) | StoreRequest::Put { name, .. }, .. }
                if self.hanging_name == Some(name) => {}
            Output::Store { operation_id, request } => {
                let mut latency_ms = GET_LATENCY_MS;
                if let StoreRequest::Put { name, .. } = request {
                    self.put_names.push(name);
                    latency_ms = PUT_LATENCY_MS;
                }
                self.requests.push((self.time_ms + latency_ms, operation_id, request));
            }
            Output::Stopped(result) => self.stop_error = result.err(),
            Output::Respond { response, .. } => self.responses.push(response),
            Output::RespondCommitted { run, .. } => self.responses.extend(run.iter_responses()),
            _ => {}
        }
    }

    fn create_heartbeat(&self, followers: &[&str], ping_sent_at: Instant) -> Heartbeat {
        let rank = followers.iter().position(|address| *address == OWN_ADDRESS).expect("the node is a follower");
        let stall = self.leader_store_lost_at.map_or(Duration::ZERO, |lost_at| self.get_now().instant - lost_at);
        Heartbeat {
            ping_sent_at,
            cursor: Some(create_cursor()),
            current_at: Some(ping_sent_at),
            stall,
            has_peer_route: self.has_leader_peer_route,
            is_blocked: self.is_leader_blocked,
            rank: rank as u32,
            standby_addresses: followers.iter().take(2).map(|address| address.to_string()).collect(),
            put_latency: self.leader_put_latency,
            follower_count: followers.len() as u32,
            grant: CreditGrant { limit: 0, resend_token: self.resend_token },
            ..Heartbeat::default()
        }
    }

    fn execute_request(&mut self, request: StoreRequest) -> StoreResponse {
        match request {
            _ if self.is_store_failing => StoreResponse::Failed,
            StoreRequest::Get(name) | StoreRequest::GetPrefix { name, .. } => {
                self.bucket.get(&name).cloned().map_or(StoreResponse::NotFound, StoreResponse::Found)
            }
            StoreRequest::Put { name, chunks, condition } => {
                let version = self.bucket.get(&name).map(|object| &object.version);
                match condition {
                    PutCondition::CreateOnly if version.is_some() => return StoreResponse::ConditionFailed,
                    PutCondition::IfMatch(expected) if version != Some(&expected) => {
                        return StoreResponse::ConditionFailed;
                    }
                    _ => self.store_object(name, chunks.concat().into()),
                }
                StoreResponse::Done
            }
            StoreRequest::Delete(name) => {
                self.deleted_names.push(name);
                StoreResponse::Done
            }
            StoreRequest::ListInbox => StoreResponse::Listed(Vec::new()),
        }
    }
}

/// The lease of `LEADER`.
pub fn encode_lease(renewed_at: Instant, has_followers: bool) -> Bytes {
    Lease {
        node_id: NodeId(2),
        address: LEADER.to_owned(),
        renewed_at,
        has_followers,
        resume_slot: SlotNumber(0),
        is_idle: false,
        is_blocked: false,
    }
    .encode(None)
}

/// The cursor of `LEADER`, whose claim has this release's format.
pub fn create_cursor() -> LogCursor {
    let epoch = LiveEpoch {
        role: Default::default(),
        id: EpochId { claim_slot: SlotNumber(0), node_id: NodeId(2) },
        format_version: MAX_FORMAT_VERSION,
        zonal: None,
        resume_head: LogHead::default(),
        resume_zonal_slot: None,
    };
    LogCursor { head: LogHead::default(), resume_slot: SlotNumber(1), window: 4, epoch: Some(epoch) }
}
