//! The evidence that no earlier write has the key of a direct insert. It is gathered while the insert's PUT
//! is in flight, in this order:
//!
//! 1. A search of the inbox that started less than [`MAX_SEARCH_AGE`] before the insert arrived has no other
//!    insert with the key, and this node has acknowledged none.
//! 2. A barrier, from the leader or from a read to the end of the log, was requested after that. It covers every
//!    write that had been reported, and every object that the search missed because it had been folded.
//! 3. The state at that barrier still has no record with the key.
//!
//! See `journal/direct-insert-races.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::model::{Insert, Key, Name, Query};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;
use slotdb_format::wire::EncodedSubmission;
use slotdb_log::{LogTail, ReaderTag};
use slotdb_txn::{DirectAdmission, LoadedRecords, State};

use super::log_probe::LogProbe;
use super::pending::{Pending, Stage, decode_insert};
use crate::effects::Effects;
use crate::inbox::MAX_SEARCH_AGE;
use crate::inbox_search::InboxSearch;
use crate::leader_view::LeaderHealth;
use crate::operation::{Operation, SearchTag};
use crate::wire::{Barrier, PeerMessage};

type PendingMap = super::pending_table::PendingTable<Pending>;
type InsertKeys = BTreeSet<(Name, Key, IntentId)>;

/// Where this node gets barriers now, besides any read of the log that it makes anyway.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum BarrierSource {
    #[default]
    Leader,
    LogProbe,
    /// A probe costs at least 65 GETs, so in a failover only the standbys make one. Other nodes wait for verdicts.
    Unavailable,
}

#[derive(Default)]
pub(crate) struct KeyChecks {
    /// Inserts before step 1, and before step 2, each with the time at which it got there.
    unsearched: VecDeque<(Instant, IntentId)>,
    without_barrier: VecDeque<(Instant, IntentId)>,
    /// The search in progress, with the inserts that it has found.
    search: Option<(InboxSearch, InsertKeys)>,
    search_count: u64,
    next_search_at: Instant,
    /// The start of the latest search that succeeded.
    searched_at: Option<Instant>,
    /// The inserts that it found, and those that this node has acknowledged and not seen folded.
    inbox_keys: InsertKeys,
    /// Requests to fold landed inbox objects, each with its inserts that had no barrier yet.
    fold_requests: VecDeque<(Vec<IntentId>, PeerMessage)>,
    barrier_requested_at: Instant,
    log_probe: LogProbe,
    source: BarrierSource,
    /// The node was no standby when a leader last responded. A candidate ranks its followers anew.
    is_probe_excluded: bool,
}

impl KeyChecks {
    /// `is_standby` includes a leader and a candidate. A node that `is_partitioned` reads the log anyway.
    pub fn update_source(&mut self, health: LeaderHealth, is_standby: bool, is_partitioned: bool) {
        if health == LeaderHealth::Responsive {
            self.is_probe_excluded = !is_standby;
        }
        self.source = match health {
            LeaderHealth::Responsive => BarrierSource::Leader,
            _ if is_standby && !self.is_probe_excluded => BarrierSource::LogProbe,
            _ if is_partitioned => BarrierSource::Leader,
            _ => BarrierSource::Unavailable,
        };
    }

    pub(super) fn add_insert(&mut self, received_at: Instant, intent_id: IntentId) {
        self.unsearched.push_back((received_at, intent_id));
    }

    pub(super) fn record_acknowledgement(&mut self, submission: &EncodedSubmission) {
        self.inbox_keys.extend(get_insert_key(submission));
    }

    pub(super) fn add_fold_request(&mut self, unchecked_ids: Vec<IntentId>, request: PeerMessage) {
        self.fold_requests.push_back((unchecked_ids, request));
    }

    /// A fold request follows the leader's barrier, which would otherwise show an insert's own fold as a write of its key.
    pub(super) fn poll_fold_request(&mut self, pending: &PendingMap) -> Option<PeerMessage> {
        let lacks_barrier = |intent_id: &IntentId| pending.get(intent_id).is_some_and(Pending::lacks_barrier);
        let is_due = |(intent_ids, _): &mut (Vec<IntentId>, _)| {
            self.source != BarrierSource::Leader || !intent_ids.iter().any(lacks_barrier)
        };
        self.fold_requests.pop_front_if(is_due).map(|(_, request)| request)
    }

    pub fn handle_search_response(&mut self, now: Instant, tag: SearchTag, response: StoreResponse) {
        if let Some((search, keys)) = &mut self.search
            && let Some(object) = search.handle_response(now, tag, response, |_| false)
        {
            keys.extend(object.submissions.iter().filter_map(get_insert_key));
        }
    }

    pub(super) fn handle_barrier(&mut self, barrier: &Barrier, pending: &mut PendingMap) {
        while let Some((_, intent_id)) = self.without_barrier.pop_front_if(|(time, _)| *time < barrier.requested_at) {
            if let Some(Pending { stage: Stage::Storing { barrier: insert_barrier, .. }, .. }) =
                pending.get_mut(&intent_id)
            {
                *insert_barrier = Some(Box::new(barrier.clone()));
            }
        }
    }

    pub(super) fn handle_probe_response(
        &mut self,
        now: Instant,
        tag: ReaderTag,
        response: StoreResponse,
        pending: &mut PendingMap,
    ) {
        let Some(result) = self.log_probe.handle_response(now, tag, response) else { return };
        for (_, intent_id) in self.without_barrier.iter().take_while(|(time, _)| *time < result.started_at) {
            if let Some(pending) = pending.get_mut(intent_id)
                && let Some(insert) = pending.decode_insert()
                // The catalog has a table under its name.
                && [insert.key.as_bytes(), insert.table.as_bytes()].iter().any(|key| result.written_keys.contains(*key))
                && !is_planted(PlantedBug::AcknowledgeWithoutKeyCheck)
            {
                pending.require_verdict();
            }
        }
        let barrier =
            Barrier { requested_at: result.started_at, committed_position: result.position, uncommitted: None };
        self.handle_barrier(&barrier, pending);
    }

    /// A lost request is not repeated: the next one covers its inserts, or they get their verdicts.
    pub(super) fn poll_barrier_request(
        &mut self,
        now: Instant,
        interval: Duration,
        effects: &mut Effects,
    ) -> Option<PeerMessage> {
        let unrequested_index = self.without_barrier.partition_point(|(time, _)| *time < self.barrier_requested_at);
        let (unrequested_since, _) = *self.without_barrier.get(unrequested_index)?;
        let due_at = (self.barrier_requested_at + interval).max(unrequested_since + Duration::from_micros(1));
        effects.poll_deadline(now, due_at).then(|| {
            self.barrier_requested_at = now;
            effects.wake_at(now + interval);
            PeerMessage::RequestBarrier { requested_at: now, keyspaces: Vec::new() }
        })
    }

    pub(super) fn run_due_work(
        &mut self,
        now: Instant,
        tail: &LogTail,
        pending: &mut PendingMap,
        effects: &mut Effects,
    ) {
        if let Some((search, mut keys)) = self.search.take_if(|(search, _)| search.is_finished())
            && search.get_error().is_none()
        {
            keys.extend(std::mem::take(&mut self.inbox_keys).into_iter().filter(|(.., id)| pending.contains_key(id)));
            (self.searched_at, self.inbox_keys) = (Some(search.started_at), keys);
        }
        let is_storing =
            |pending: &PendingMap, intent_id: &IntentId| pending.get(intent_id).is_some_and(Pending::is_storing);
        // A search is renewed at half of its maximum age, so that a stream of inserts never waits for one.
        if self.source != BarrierSource::Unavailable
            && !self.unsearched.is_empty()
            && self.search.is_none()
            && effects.poll_deadline(now, self.next_search_at)
        {
            self.search_count += 1;
            self.next_search_at = now + MAX_SEARCH_AGE / 2;
            self.search = Some((InboxSearch::new(now, self.search_count), InsertKeys::new()));
        }
        let expires_at = self.searched_at.map_or(Instant(0), |searched_at| searched_at + MAX_SEARCH_AGE);
        while let Some((_, id)) =
            self.unsearched.pop_front_if(|(time, id)| *time < expires_at || !is_storing(pending, id))
        {
            match pending.get_mut(&id).filter(|pending| pending.is_storing()) {
                Some(pending) if self.has_other_insert(&pending.submission) => pending.require_verdict(),
                Some(_) => self.without_barrier.push_back((now, id)),
                None => {}
            }
        }
        while self.without_barrier.pop_front_if(|(_, id)| !is_storing(pending, id)).is_some() {}
        match self.without_barrier.front() {
            None => drop(self.log_probe.stop_probe()),
            Some((time, _)) if self.source == BarrierSource::LogProbe => {
                self.log_probe.start_probe(now, *time + Duration::from_micros(1), tail, effects)
            }
            Some(_) => {}
        }
        self.log_probe.start_due_requests(now, effects);
        if let Some((search, _)) = &mut self.search {
            search.start_due_requests(now, Operation::CheckKeys, effects);
        }
    }

    /// Step 3. `state` must have reached the committed position of the insert's barrier.
    pub(super) fn is_key_unused(&self, pending: &Pending, state: &State) -> bool {
        let Stage::Storing { admitted_position, barrier: Some(barrier) } = &pending.stage else { return false };
        let Some(insert) = pending.decode_insert() else { return false };
        let may_be_written = barrier.uncommitted.as_ref().is_some_and(|(head, summary)| {
            let create_query = || Query::Get { keys: vec![(insert.table.clone(), insert.key.clone())] };
            state.get_position() < head.position && summary.affects_query(state, &create_query())
        });
        let is_absent = match state.admit_direct_insert(&insert, &LoadedRecords::default()) {
            Ok(admission) => matches!(admission, DirectAdmission::Allowed(_)),
            // Memory has no record, and the checkpoint has none unless it is later than the first lookup.
            Err(_) => state.get_checkpoint().cursor.head.position <= *admitted_position,
        };
        is_absent && !may_be_written && !self.has_other_insert(&pending.submission)
    }

    fn has_other_insert(&self, submission: &EncodedSubmission) -> bool {
        let Some((table, key, intent_id)) = get_insert_key(submission) else { return false };
        let first = (table, key, IntentId { writer_id: WriterId(0), sequence: Sequence(0) });
        let mut same_key =
            self.inbox_keys.range(&first..).take_while(|(table, key, _)| (table, key) == (&first.0, &first.1));
        same_key.any(|(.., other_id)| *other_id != intent_id)
    }
}

fn get_insert_key(submission: &EncodedSubmission) -> Option<(Name, Key, IntentId)> {
    decode_insert(submission).map(|Insert { table, key, .. }| (table, key, submission.get_id()))
}
