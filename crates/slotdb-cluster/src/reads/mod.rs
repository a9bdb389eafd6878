//! Decides when each read may run, and on which snapshot.
//!
//! A strong read waits for a barrier that was requested after it arrived: from the leader, or from
//! a round of reading the bucket. It waits for the leader's uncommitted batches only if they write
//! something that it covers. What a `StrongPage` scan covers is known only once it has run, so it
//! runs first, and again after those batches if they write one of its keys.
//!
//! Log time advances only with commits. A read as of a time that the log has not passed, or one that
//! has found a row overdue for expiry, therefore asks the leader for a commit and waits for it.
//!
//! A purge does not wait for a node that is paused or cut off, so a read of the past, or a `Stale` one, needs a state
//! that would show it.

pub(crate) mod client_clock;
pub(crate) mod purge_check;
pub(crate) mod read_job;
pub(crate) mod read_view;
pub(crate) mod verdict_job;

use std::collections::BTreeSet;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, KeyspaceId, Position, RequestId};
use slotdb_format::limits::MAX_WATCH_WAIT;
use slotdb_format::log::{EpochMode, LogHead};
use slotdb_format::model::{
    Consistency, InvalidInput, Query, QueryResult, ReadRequest, ReadResponse, Recency, WrittenHead,
};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::clock_log::ReadTimeError;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::Refusal;
use slotdb_txn::{Snapshot, State};

use super::clock::LogClock;
use super::replica::Replica;
use super::{Output, ReadJob, ReadRetry};
use crate::ingress::pacing::scale_to_commit_latency;
use crate::node::effects::Effects;
use crate::reads::client_clock::{AwaitedProof, SuspectedPause};
use crate::reads::purge_check::PurgeCheck;
use crate::reads::read_view::is_index_rebuilding;
use crate::watches::WatchStream;
use crate::watches::update::WatchPublisher;
use crate::wire::{BARRIER_INTERVAL, Barrier, BarrierKeys, PeerMessage};

/// A read as of a time further ahead of log time than this is invalid. It covers the skew of a client's clock.
const MAX_TIME_LEAD: Duration = Duration::from_secs(5);
const BARRIER_RETRY_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const SCAN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_WAITING_READS: usize = 65_536;

enum Plan {
    Wait(&'static str),
    Execute(Snapshot),
    OpenWatch,
    ReadHistory,
    Respond(QueryResult),
    Reject(InvalidInput),
}

#[derive(Default)]
pub(super) struct Reads {
    waiting: Vec<ReadRetry>,
    /// Closed since `waiting` was last examined.
    closed_connections: BTreeSet<ConnectionId>,
    /// The arrival of the first read that no barrier request covers.
    unrequested_since: Option<Instant>,
    requested_at: Instant,
    oldest_barrier_read_at: Option<Instant>,
    /// When `waiting` was last examined, and the position then. `None` forces a scan.
    last_scan: Option<(Instant, Position)>,
    watches: WatchPublisher,
    suspected_pauses: HashMap<ConnectionId, SuspectedPause>,
    /// The latest log time that is due and that a read waits for, until the leader is told.
    awaited_time: Option<Timestamp>,
    advance_requested_at: Instant,
    /// A read as of a time waits for the object `time-lags`.
    pub needs_time_lags: bool,
    /// A read waits for a checkpoint that has the values of a collected segment.
    pub needs_checkpoint: bool,
}

impl Reads {
    /// `window_bytes` is that of a `ClientRequest::OpenWatch`.
    pub fn handle_read(
        &mut self,
        (now, clock): (Instant, &LogClock),
        (connection_id, request_id): (ConnectionId, RequestId),
        request: ReadRequest,
        window_bytes: Option<u32>,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        effects.counters.read_count += 1;
        let awaited_proof = self.suspected_pauses.get(&connection_id).and_then(|&pause| {
            let hidden_age = pause.get_hidden_age(replica.get_earliest_proof_time());
            let is_too_old = !hidden_age.is_zero() && replica.get_fresh_until() < Some(now + hidden_age);
            is_too_old.then_some(AwaitedProof { pause, position: None })
        });
        let needs_barrier = match (request.query.get_watch_position(), request.consistency.get_rules().recency) {
            _ if awaited_proof.is_some() => true,
            // The barrier shows whether this node is behind, or `after` is a position of another database.
            (Some(after), _) => is_watch_ahead(&request.query, after, &replica.state),
            (_, Recency::Barrier) => {
                !(is_planted(PlantedBug::StrongReadTrustsLease) && replica.get_staleness(now).is_some())
            }
            (_, Recency::Bounded | Recency::Unpurged) => false,
        };
        let read = ReadRetry {
            needs_barrier,
            awaited_proof,
            stream: window_bytes.map(|bytes| WatchStream { window_bytes: bytes as usize, is_live: false }),
            ..ReadRetry::new(connection_id, request_id, request, (now, clock.get_time(now)))
        };
        if needs_barrier {
            self.unrequested_since.get_or_insert(now);
            self.oldest_barrier_read_at.get_or_insert(now);
        }
        self.handle_retry((now, clock), read, replica, effects);
    }

    pub fn add_pause(&mut self, now: Instant, connection_id: ConnectionId, duration: Duration, replica: &Replica) {
        self.suspected_pauses.entry(connection_id).or_default().add_pause(
            now,
            duration,
            replica.get_earliest_proof_time(),
        );
    }

    /// Runs, refuses or queues the read.
    pub fn handle_retry(
        &mut self,
        (now, clock): (Instant, &LogClock),
        mut read: ReadRetry,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        let (log_time, wait) = (clock.get_time(now), now - read.received_at);
        // The estimate may have been corrected since the read arrived.
        read.received_log_time = log_time.add_offset_ms(-(wait.as_millis() as i64));
        let may_wait = wait < get_max_wait(&read);
        let checkpoint_position = replica.state.get_checkpoint().cursor.head.position;
        let mut load_error = None;
        let plan = match (plan_read((now, clock), &read, replica), &read.missed_segment) {
            // The job then omits the row of a rejection.
            (plan @ Plan::Execute(_), Some(_))
                if !may_wait && matches!(read.request.query, Query::KeyVerdict { .. }) =>
            {
                plan
            }
            (Plan::Execute(_) | Plan::OpenWatch, Some((position, error))) if *position >= checkpoint_position => {
                (self.needs_checkpoint, load_error) = (true, Some(error));
                Plan::Wait("it has found no checkpoint with the values of a missing segment")
            }
            (Plan::OpenWatch, Some(_)) if read.get_watch_position() < checkpoint_position => Plan::ReadHistory,
            (plan, _) => plan,
        };
        match plan {
            Plan::Reject(error) => effects.respond(read.connection_id, read.to_response(Err(error.into()))),
            Plan::Wait(_) if self.waiting.len() >= MAX_WAITING_READS => {
                effects.counters.refusal_count += 1;
                effects.respond(read.connection_id, read.to_response(Err(Refusal::Overloaded.into())));
            }
            Plan::Wait(_) if may_wait => {
                if read.min_time > replica.get_cursor().head.time && read.min_time <= log_time {
                    self.awaited_time = self.awaited_time.max(Some(read.min_time));
                    effects.wake_at(now + BARRIER_INTERVAL);
                }
                self.needs_time_lags |= matches!(read.request.consistency, Consistency::AtTime(_))
                    && !clock.has_time_lags_at(read.received_at);
                read.permits = None;
                self.waiting.push(read);
            }
            Plan::Wait(reason) => {
                effects.counters.refusal_count += 1;
                let cause = load_error.map_or_else(|| reason.to_owned(), |error| format!("{reason}: {error}"));
                effects.respond(read.connection_id, read.to_response(Err(Refusal::Unavailable(cause).into())));
            }
            Plan::Execute(_)
                if read.request.query == Query::WatchProgress && read.request.consistency == Consistency::Local =>
            {
                let pause = self.suspected_pauses.get(&read.connection_id).copied().unwrap_or_default();
                let fresh_until = replica.get_fresh_until().unwrap_or_default()
                    - pause.get_hidden_age(replica.get_earliest_proof_time());
                let is_primary = replica.get_cursor().get_role().mode == EpochMode::Async;
                let (fresh_duration, overdue_time) =
                    (is_primary.then(|| fresh_until - read.received_at), read.get_overdue_time());
                self.watches
                    .requests
                    .progress_reads
                    .push((read, QueryResult::WatchProgress { fresh_duration, overdue_time }));
            }
            Plan::Execute(snapshot) => {
                effects.push(Output::ExecuteRead(Box::new(ReadJob { read, snapshot, batches: Vec::new() })));
            }
            Plan::OpenWatch => self.watches.requests.opened.push(ReadRetry { needs_barrier: false, ..read }),
            Plan::Respond(result) => {
                let LogHead { position, time, .. } = replica.get_cursor().head;
                effects.respond(read.connection_id, read.to_response(Ok(ReadResponse { position, time, result })));
            }
            Plan::ReadHistory => {
                let head = replica.get_cursor().head;
                effects.push(Output::ReadHistory {
                    connection_id: read.connection_id,
                    request_id: read.request_id,
                    request: read.request,
                    catalog: replica.state.get_catalog().clone(),
                    head,
                    log_time: if clock.is_provisional() { head.time } else { log_time },
                });
            }
        }
    }

    /// How long the oldest read has waited for a barrier.
    pub fn get_oldest_barrier_wait(&self, now: Instant) -> Duration {
        now - self.oldest_barrier_read_at.unwrap_or(now)
    }

    /// The next scan discards the waiting reads of `connection_id`, which no longer count against any budget.
    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.watches.requests.closed.push((connection_id, None));
        self.suspected_pauses.remove(&connection_id);
        if !self.waiting.is_empty() {
            self.closed_connections.insert(connection_id);
        }
    }

    pub fn close_watch(&mut self, connection_id: ConnectionId, request_id: RequestId) {
        self.watches.requests.closed.push((connection_id, Some(request_id)));
    }

    /// Makes the hub give up its watches, which then reach the node again.
    pub fn reset_watches(&mut self, (now, clock): (Instant, &LogClock), replica: &Replica, effects: &mut Effects) {
        self.watches.requests.is_reset = true;
        self.watches.publish_update((now, clock.get_time(now)), replica, effects);
    }

    pub fn take_waiting(&mut self) -> Vec<ReadRetry> {
        std::mem::take(&mut self.waiting)
    }

    pub fn request_barrier_again(&mut self) {
        self.unrequested_since = self.oldest_barrier_read_at;
    }

    pub fn poll_barrier_request(
        &mut self,
        now: Instant,
        replica: &Replica,
        effects: &mut Effects,
    ) -> Option<PeerMessage> {
        self.oldest_barrier_read_at?;
        let (state, interval) = (&replica.state, scale_to_commit_latency(BARRIER_INTERVAL, &replica.get_cursor()));
        let due_at = match self.unrequested_since {
            Some(arrived_at) => (self.requested_at + interval).max(arrived_at + Duration::from_micros(1)),
            None => self.requested_at + BARRIER_RETRY_INTERVAL,
        };
        effects.poll_deadline(now, due_at).then(|| {
            // A barrier covers only reads that arrived strictly before it was requested.
            self.unrequested_since = self.waiting.last().filter(|read| read.received_at == now).map(|_| now);
            self.requested_at = now;
            effects.wake_at(now + interval);
            let reads = self.waiting.iter().filter(|read| read.needs_barrier);
            let keyspaces: BTreeSet<_> = reads.filter_map(|read| find_page_keyspace(&read.request, state)).collect();
            PeerMessage::RequestBarrier { requested_at: now, keyspaces: Vec::from_iter(keyspaces) }
        })
    }

    /// Each scan of the waiting reads makes the request due again, so a lost one is repeated.
    pub fn poll_advance_request(&mut self, now: Instant, effects: &mut Effects) -> Option<PeerMessage> {
        let min_time = self.awaited_time?;
        effects.poll_deadline(now, self.advance_requested_at + BARRIER_INTERVAL).then(|| {
            (self.awaited_time, self.advance_requested_at) = (None, now);
            PeerMessage::AdvanceLog { min_time }
        })
    }

    pub fn handle_barrier(&mut self, barrier: &Barrier, keys: &BarrierKeys, state: &State) {
        for read in self.waiting.iter_mut().filter(|read| read.needs_barrier && read.received_at < barrier.requested_at)
        {
            read.needs_barrier = false;
            let request = &mut read.request;
            let (recency, after) = (request.consistency.get_rules().recency, request.query.get_watch_position());
            if let Some(proof) = &mut read.awaited_proof {
                // No purge has finished in a batch that is in flight.
                let head = barrier.uncommitted.as_ref().filter(|_| recency == Recency::Bounded && after.is_none());
                proof.position = Some(head.map_or(barrier.committed_position, |(head, _)| head.position));
                if !after.map_or(recency == Recency::Barrier, |after| is_watch_ahead(&request.query, after, state)) {
                    continue;
                }
            }
            request.min_position = request.min_position.max(barrier.committed_position);
            if request.query == Query::WrittenHeads && !barrier.written_heads.is_empty() {
                read.written_heads.clone_from(&barrier.written_heads);
            } else if let Some((head, summary)) = &barrier.uncommitted {
                // A state that lacks committed entries may also lack the table that the summary names.
                let may_skip = matches!(request.consistency, Consistency::Strong | Consistency::StrongPage)
                    && request.query != Query::WrittenHeads
                    && state.get_position() >= barrier.committed_position;
                read.skipped_keys =
                    find_page_keyspace(request, state).and_then(|keyspace| keys.get(&keyspace)).cloned();
                if may_skip && (read.skipped_keys.is_some() || !summary.affects_query(state, &request.query)) {
                    read.skipped_head = Some(*head);
                } else {
                    request.min_position = request.min_position.max(head.position);
                }
            }
        }
        self.last_scan = None;
    }

    /// The state holds everything that was committed at `current_at`.
    pub fn handle_current(&mut self, current_at: Instant) {
        self.waiting
            .iter_mut()
            .filter(|read| read.received_at < current_at)
            .for_each(|read| read.needs_barrier = false);
        self.last_scan = None;
    }

    pub fn run_due_work(&mut self, (now, clock): (Instant, &LogClock), replica: &Replica, effects: &mut Effects) {
        self.scan_waiting((now, clock), replica, effects);
        self.watches.publish_update((now, clock.get_time(now)), replica, effects);
    }

    fn scan_waiting(&mut self, (now, clock): (Instant, &LogClock), replica: &Replica, effects: &mut Effects) {
        let position = replica.state.get_position();
        if self.last_scan.is_some_and(|(scanned_at, scanned)| scanned == position && now - scanned_at < SCAN_INTERVAL) {
            return;
        }
        self.last_scan = Some((now, position));
        let closed_connections = std::mem::take(&mut self.closed_connections);
        self.waiting.retain(|read| !closed_connections.contains(&read.connection_id));
        let capacity = self.waiting.len();
        for read in std::mem::replace(&mut self.waiting, Vec::with_capacity(capacity)) {
            self.handle_retry((now, clock), read, replica, effects);
        }
        self.oldest_barrier_read_at =
            self.waiting.iter().filter(|read| read.needs_barrier).map(|read| read.received_at).min();
    }
}

/// Whether a watch names a position or a table that `state` lacks, and that a current state may have.
fn is_watch_ahead(query: &Query, after: Position, state: &State) -> bool {
    let mut tables = query.iter_watched_ranges().map(|(table, _)| table);
    after > state.get_position() || tables.any(|table| state.get_catalog().find_keyspace(table, None).is_none())
}

fn plan_commit_check(head: WrittenHead, replica: &Replica) -> Plan {
    let batch = replica.iter_backlog(Position(head.position.0.saturating_sub(1))).next();
    // The first batch in memory also names the end of its predecessor.
    let (position, hash) = match batch.map(|batch| &batch.encoded.header) {
        Some(header) if header.previous_position >= head.position => (header.previous_position, header.previous_hash),
        Some(header) => return Plan::Respond(QueryResult::IsCommitted(head == header.head.into())),
        None => (replica.get_cursor().head.position, replica.get_cursor().head.hash),
    };
    if position > head.position {
        return Plan::ReadHistory;
    }
    Plan::Respond(QueryResult::IsCommitted(head == WrittenHead { position, hash: hash.0 }))
}

fn get_max_wait(read: &ReadRetry) -> Duration {
    match read.request.query {
        Query::Changes { .. } | Query::Watch(_) => MAX_WATCH_WAIT,
        _ => read.request.timeouts.catch_up.saturating_add(get_time_lead(read)),
    }
}

/// How far the log time that `read` needs was in the future when it arrived.
fn get_time_lead(read: &ReadRetry) -> Duration {
    Duration::from_millis(read.min_time.0.saturating_sub((read.received_log_time + Duration::from_millis(1)).0))
}

/// The keyspace of a `StrongPage` scan.
fn find_page_keyspace(request: &ReadRequest, state: &State) -> Option<KeyspaceId> {
    match (&request.query, request.consistency) {
        (Query::Scan { table, index, .. }, Consistency::StrongPage) => {
            state.get_catalog().find_keyspace(table, index.as_ref())
        }
        _ => None,
    }
}

fn plan_read((now, clock): (Instant, &LogClock), read: &ReadRetry, replica: &Replica) -> Plan {
    const BEHIND: &str = "it has not reached the requested position";
    const STALE: &str = "it cannot confirm that its state is current";
    let (state, request) = (&replica.state, &read.request);
    // On a slow store every proof is older than the staleness bound when it arrives, but a later one covers the read.
    let is_fresh = replica.get_fresh_until().is_some_and(|fresh_until| read.received_at <= fresh_until);
    if read.awaited_proof.as_ref().is_some_and(|proof| !proof.is_reached(replica)) {
        return Plan::Wait(STALE);
    }
    let check_purge = |position| match read.awaited_proof.is_some() {
        true => replica.check_purge(position, read.received_at, clock.get_time(now)),
        false => replica.check_past_read(position, read.received_at, clock.get_time(now)),
    };
    let plan_at = |position: Option<Position>| match check_purge(position.unwrap_or_default()) {
        PurgeCheck::Unknown => Plan::Wait(STALE),
        PurgeCheck::Requested => Plan::ReadHistory,
        PurgeCheck::Excluded => {
            position.and_then(|position| state.get_snapshot_at(position)).map_or(Plan::ReadHistory, Plan::Execute)
        }
    };
    if let Some(after) = request.query.get_watch_position() {
        let position = state.get_position();
        let lacks_previous_rows = read.lacks_previous_rows(state.get_checkpoint().cursor.head.position);
        let purge = if after < position { check_purge(after) } else { PurgeCheck::Excluded };
        return match replica.iter_batches_after(after) {
            _ if position < request.min_position => Plan::Wait(BEHIND),
            _ if read.needs_barrier && is_watch_ahead(&request.query, after, state) => Plan::Wait(BEHIND),
            // A mirror's log ends before that of the database.
            _ if position < after && replica.get_cursor().get_role().mode != EpochMode::Async => Plan::Wait(BEHIND),
            _ if position < after => Plan::Reject(InvalidInput(format!(
                "position {after} is past the end of the log, position {position}; it may be from another database"
            ))),
            _ if purge == PurgeCheck::Unknown => Plan::Wait(STALE),
            Some(_) if !lacks_previous_rows && purge == PurgeCheck::Excluded => Plan::OpenWatch,
            _ if after < position => {
                let mut tables = request.query.iter_watched_ranges().map(|(table, _)| table);
                let error = tables.find_map(|table| state.get_catalog().get_watched_keyspace(table, after).err());
                error.filter(|_| !is_planted(PlantedBug::HistoryPassesDrop)).map_or(Plan::ReadHistory, Plan::Reject)
            }
            _ if !is_fresh => Plan::Wait(STALE),
            _ => Plan::OpenWatch,
        };
    }
    if matches!(request.query, Query::IsDecided { intent_id } if state.is_decided_in_memory(intent_id)) {
        return Plan::Respond(QueryResult::IsDecided(true));
    }
    if let Query::Results { position, ref idempotency_key } = request.query {
        let purge = check_purge(Position(position.0.saturating_sub(1)));
        return match replica.find_results(position, idempotency_key.as_deref()) {
            _ if position > state.get_position() => Plan::Wait(BEHIND),
            _ if purge == PurgeCheck::Unknown => Plan::Wait(STALE),
            Some(results) if purge == PurgeCheck::Excluded => Plan::Respond(QueryResult::Results(results)),
            _ => Plan::ReadHistory,
        };
    }
    let describes_history = matches!(request.query, Query::Retention | Query::KeyErasure { .. });
    match request.consistency {
        consistency if read.needs_barrier && consistency.get_rules().recency == Recency::Barrier => Plan::Wait(STALE),
        _ if describes_history && state.get_position() >= request.min_position => Plan::ReadHistory,
        Consistency::AtPosition(position) if position <= state.get_position() => plan_at(Some(position)),
        Consistency::AtPosition(_) => Plan::Wait(BEHIND),
        _ if state.get_position() < request.min_position => Plan::Wait(BEHIND),
        _ if request.query == Query::WrittenHeads => {
            let heads = read.written_heads.iter().filter(|head| head.position > state.get_position());
            Plan::Respond(QueryResult::WrittenHeads(heads.copied().collect()))
        }
        _ if let Query::IsCommitted { head } = request.query => plan_commit_check(head, replica),
        _ if is_index_rebuilding(request, state.get_catalog()) => {
            Plan::Wait("it is rebuilding the index from format 1")
        }
        _ if clock.is_provisional() => Plan::Wait("it does not know the present log time yet"),
        Consistency::AtTime(time) if let Err(error) = clock.check_read_time(time, state.get_catalog()) => match error {
            ReadTimeError::Invalid { .. } => Plan::Reject(InvalidInput(error.to_string())),
            ReadTimeError::Unconfirmed { .. } => Plan::Wait(
                "the leader's clock or the store's differs from log time by more than 2 s, so a time could select a \
                 later write or omit an earlier one; read at a position instead",
            ),
        },
        Consistency::AtTime(time) if get_time_lead(read) > MAX_TIME_LEAD => Plan::Reject(InvalidInput(format!(
            "time {} is more than {} ms after the present log time, {}; both are in ms since the Unix epoch",
            time.0,
            MAX_TIME_LEAD.as_millis(),
            clock.get_time(now).0
        ))),
        _ if replica.get_cursor().head.time < read.min_time => {
            Plan::Wait("no leader has advanced the log to the time that the read needs")
        }
        Consistency::AtTime(_) if !clock.has_time_lags_at(read.received_at) => {
            Plan::Wait("it has not read the object time-lags")
        }
        Consistency::AtTime(time) => {
            // Only the history shows the takeovers that may have logged an insert of release 0.3.0 late.
            let is_complete = |position: &Position| {
                state.get_snapshot_at(*position).is_some_and(|past| !past.get_catalog().may_lack_legacy_insert())
            };
            plan_at(state.find_position_at(time).filter(is_complete))
        }
        consistency => {
            let is_recent = match consistency.get_rules().recency {
                Recency::Barrier => true,
                Recency::Bounded => is_fresh,
                Recency::Unpurged => check_purge(state.get_position()) != PurgeCheck::Unknown,
            };
            if is_recent { Plan::Execute(state.get_snapshot()) } else { Plan::Wait(STALE) }
        }
    }
}
