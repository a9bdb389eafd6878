//! Read barriers, and the probes that show this leader to be current without a clock or a write.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::LogWriter;
use slotdb_txn::{BatchWrites, SortBudget, WriteSummary, WrittenKeys};

use crate::PeerLink;
use crate::node::effects::Effects;
use crate::wire::{BARRIER_INTERVAL, Barrier, BarrierKeys, PeerMessage};

/// Keeps the local reads of every node current while no slots are written.
const PROBE_INTERVAL: Duration = Duration::from_millis(80);
const MAX_REQUESTS: usize = 65_536;
/// A barrier lists the keys of at most this many keyspaces, each up to this size.
const MAX_LISTED_KEYSPACES: usize = 8;
const MAX_LISTED_KEY_BYTES: usize = 32 << 10;

struct BarrierRequest {
    /// `None` for this node's own reads.
    link: Option<PeerLink>,
    requested_at: Instant,
    received_at: Instant,
    /// The keyspaces whose uncommitted keys it asks for.
    keyspaces: Vec<KeyspaceId>,
    /// No later batch can have landed when the request arrived. `None` during a takeover.
    written_position: Option<Position>,
}

#[derive(Default)]
pub(super) struct Barriers {
    requests: VecDeque<BarrierRequest>,
    pub probed_at: Instant,
    /// Replaces a shorter `PROBE_INTERVAL` while the leader is idle.
    pub idle_probe_interval: Option<Duration>,
    /// A proof from after this time is needed besides those for the requests.
    pub awaited_proof_at: Option<Instant>,
    /// The first uncommitted batches, each indexed by the first barrier that covers it.
    batches: Vec<BatchWrites>,
    /// The latest log time that a read has waited for since `take_awaited_time`.
    awaited_time: Timestamp,
}

impl Barriers {
    pub fn take_awaited_time(&mut self) -> Timestamp {
        std::mem::take(&mut self.awaited_time)
    }

    /// Ignores a message that is not a request for a barrier or for a log time.
    pub fn add_request(
        &mut self,
        now: Instant,
        link: Option<PeerLink>,
        message: PeerMessage,
        writer: Option<&LogWriter>,
    ) {
        let (requested_at, mut keyspaces) = match message {
            PeerMessage::RequestBarrier { requested_at, keyspaces } => (requested_at, keyspaces),
            PeerMessage::AdvanceLog { min_time } => {
                self.awaited_time = self.awaited_time.max(min_time);
                return;
            }
            _ => return,
        };
        keyspaces.truncate(MAX_LISTED_KEYSPACES);
        if self.requests.len() < MAX_REQUESTS {
            let written_position = writer.map(|writer| writer.get_written_head().position);
            self.requests.push_back(BarrierRequest {
                link,
                requested_at,
                received_at: now,
                keyspaces,
                written_position,
            });
        }
    }

    /// Answers the requests that arrived before the writer was last current. Returns this node's own.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        writer: &mut LogWriter,
        replica: &crate::replica::Replica,
        effects: &mut Effects,
    ) -> Vec<(Barrier, BarrierKeys)> {
        let Some(own_current_at) = writer.get_current_at() else { return Vec::new() };
        let (state, current_at) = (&replica.state, replica.limit_proof(Some(own_current_at)).unwrap_or_default());
        let mut own_barriers = Vec::new();
        let (mut uncommitted, mut listed_keys, mut budget) = (None, BTreeMap::new(), SortBudget::default());
        let first_uncommitted = writer.iter_uncommitted().next().map(|sealed| &sealed.batch);
        let is_committed =
            |writes: &&BatchWrites| first_uncommitted.is_none_or(|first| !Arc::ptr_eq(first, writes.get_batch()));
        self.batches.drain(..self.batches.iter().take_while(is_committed).count());
        while let Some(request) = self.requests.pop_front_if(|request| request.received_at < current_at) {
            let batches = || {
                let written_position = request.written_position.unwrap_or(Position(u64::MAX));
                writer.iter_uncommitted().take_while(move |batch| batch.get_head().position <= written_position)
            };
            let head = batches().last().map(|batch| batch.get_head());
            self.batches.extend(batches().skip(self.batches.len()).map(|batch| BatchWrites::new(batch.batch.clone())));
            let writes = &self.batches[..batches().count()];
            if uncommitted.as_ref().map(|(head, _)| *head) != head {
                uncommitted = head.map(|head| (head, Arc::new(WriteSummary::new(writes))));
                listed_keys.clear();
            }
            let list_keys = |&keyspace: &KeyspaceId| {
                let create_keys =
                    || WrittenKeys::new(writes, keyspace, MAX_LISTED_KEY_BYTES, &mut budget).map(Arc::new);
                Some((keyspace, listed_keys.entry(keyspace).or_insert_with(create_keys).clone()?))
            };
            let keys: BarrierKeys = request.keyspaces.iter().filter_map(list_keys).collect();
            let barrier = Barrier {
                requested_at: request.requested_at,
                committed_position: state.get_position(),
                uncommitted: uncommitted.clone(),
                written_heads: batches().map(|batch| batch.get_head().into()).collect(),
            };
            match request.link {
                Some(link) => effects.send(link, PeerMessage::Barrier(barrier, keys)),
                None => own_barriers.push((barrier, keys)),
            }
        }
        let mut awaited_times = self.requests.iter().map(|request| request.received_at).chain(self.awaited_proof_at);
        let due_at = match awaited_times.find(|time| *time >= self.probed_at) {
            Some(time) => (self.probed_at + BARRIER_INTERVAL).max(time + Duration::from_micros(1)),
            None => self.probed_at.max(current_at) + self.idle_probe_interval.unwrap_or_default().max(PROBE_INTERVAL),
        };
        if effects.poll_deadline(now, due_at) {
            self.probed_at = now;
            writer.start_probe(now);
        }
        own_barriers
    }
}
