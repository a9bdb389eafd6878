//! The judge of a run. It shares only the object decoders with the product.
//!
//! It sees every change to the bucket, every operation that a client starts and every response. From
//! the slots it derives the committed log, which it evaluates again on a naive model. Each response
//! is checked at the instant at which it leaves a node, and again when the client reports it.

mod archive;
mod drops;
mod evaluator;
mod log;
mod mirror;
mod objects;
mod races;
mod reads;
mod rejections;
mod replay;
mod schemas;
mod segments;
mod selection;
mod statistics;
mod tables;
mod time;
mod violation;
mod watches;
mod zonal;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use self::mirror::{LATE_READ_CONNECTION, MirrorModel};
use evaluator::{Evaluator, is_same_verdict};
pub use log::CommittedLog;
use objects::ObjectIndex;
pub use objects::parse_slot_number;
pub use reads::{Session, StartedRead};
use slotdb_client::{Acknowledgement, ClientError};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::log::{CommittedBatch, EncodedBatch, LogHead, Origin, StoredOutcome, StoredValue};
use slotdb_format::model::{Check, Operation, Outcome, Route, Verdict};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::ClientResponse;
use slotdb_format::writer_day::WriterDay;
use slotdb_txn::create_hashed_key;
use slotdb_txn::keyspace::IDEMPOTENCY_KEYS;
pub use statistics::Statistics;
pub use tables::{Document, encode_document, parse_document};
pub use time::{ClockId, TimeModel};
pub use violation::{CheckResult, Property, Violation};
pub(crate) use violation::{fail, require};
use zonal::FullLog;

#[derive(Debug)]
struct IntentRecord {
    operation: Operation,
    route: Route,
    started_at: Instant,
    /// The highest position that any response had reflected then.
    revealed_position: Position,
    /// The client's stored inserts that were not in the log when it started this transaction.
    preceding_inserts: Vec<IntentId>,
    is_abort_requested: bool,
    /// The client reported that the intent was not applied and never will be.
    is_refused: bool,
    /// When a node first acknowledged it on the direct path.
    stored_at: Option<Instant>,
    /// A test has acknowledged it as a node of an earlier release would, so it may lose a race.
    is_unreserved: bool,
    entry: Option<(Position, Verdict)>,
}

#[derive(Debug, Default)]
pub struct Oracle {
    /// True time. The simulation sets it before each event.
    pub now: Instant,
    pub statistics: Statistics,
    pub time_model: TimeModel,
    pub mirror: MirrorModel,
    /// What the regional bucket alone has.
    log: CommittedLog,
    full_log: FullLog,
    /// Those of `full_log`.
    batches: Vec<CommittedBatch>,
    /// That of the last entry that expires an idempotency key by its hash.
    hashed_expiry_position: Option<Position>,
    evaluator: Evaluator,
    objects: ObjectIndex,
    segments: segments::SegmentIndex,
    removals: watches::Removals,
    intents: BTreeMap<IntentId, IntentRecord>,
    /// The inserts that are acknowledged as stored and not logged.
    unfolded_ids: BTreeSet<IntentId>,
    /// That of the last retirement in the log.
    pub first_writer_day: WriterDay,
    /// The writes that clients have sent again under a new id.
    pub reissued_count: u64,
    /// Each rise of the highest position that any response has reflected.
    revealed_positions: Vec<(Instant, Position)>,
}

impl Oracle {
    /// A node starts, and so continues log time from what is stored.
    pub fn record_clock_resumption(&mut self) {
        if self.evaluator.cluster_version < ClusterVersion::V5 {
            self.time_model.record_resumption_without_clock_log();
        }
    }

    pub fn get_position(&self) -> Position {
        self.full_log.get_head().position
    }

    pub fn get_log_time(&self) -> Timestamp {
        self.full_log.get_head().time
    }

    pub fn record_write(
        &mut self,
        intent_id: IntentId,
        operation: Operation,
        route: Route,
        session: &Session,
    ) -> CheckResult {
        let is_transaction = matches!(operation, Operation::Transaction(_));
        let unfolded = session.stored_inserts.iter().filter(|id| is_transaction && self.intents[id].entry.is_none());
        let preceding_inserts = unfolded.copied().collect();
        let record = IntentRecord {
            operation,
            route,
            started_at: self.now,
            revealed_position: self.get_revealed_position(self.now),
            preceding_inserts,
            is_abort_requested: false,
            is_refused: false,
            stored_at: None,
            is_unreserved: false,
            entry: None,
        };
        require!(self.intents.insert(intent_id, record).is_none(), ExactlyOnce, "intent id {intent_id} was used twice");
        Ok(())
    }

    /// The client has given up `previous_id`, which must never be logged, and sends its operation as `intent_id`.
    pub fn record_reissue(&mut self, previous_id: IntentId, intent_id: IntentId, session: &Session) -> CheckResult {
        require!(
            self.intents[&previous_id].entry.is_none() || self.is_aborted(previous_id),
            ExactlyOnce,
            "{previous_id} is logged, but was sent again as {intent_id}"
        );
        self.reissued_count += 1;
        let record = self.intents.get_mut(&previous_id).expect("the write was recorded");
        record.is_refused = true;
        let (operation, route) = (record.operation.clone(), record.route);
        let (started_at, revealed_position) = (record.started_at, record.revealed_position);
        let preceding_inserts = record.preceding_inserts.clone();
        self.record_write(intent_id, operation, route, session)?;
        let record = self.intents.get_mut(&intent_id).expect("the write was just recorded");
        (record.started_at, record.revealed_position, record.preceding_inserts) =
            (started_at, revealed_position, preceding_inserts);
        Ok(())
    }

    pub fn is_writer_retired(&self, intent_id: IntentId) -> bool {
        intent_id.writer_id.is_dated_before(self.first_writer_day)
    }

    pub fn record_resolve(&mut self, intent_id: IntentId) {
        self.intents.entry(intent_id).and_modify(|record| record.is_abort_requested = true);
    }

    pub fn check_applied_head(&self, node_index: usize, head: LogHead) -> CheckResult {
        require!(self.full_log.is_committed(&head), Durability, "node {node_index} applied the uncommitted {head:?}");
        Ok(())
    }

    /// Checks a response as it leaves a node.
    pub fn check_response(&mut self, response: &ClientResponse) -> CheckResult {
        match response {
            ClientResponse::Stored { intent_id, table_id } => {
                self.record_table_id(*intent_id, *table_id)?;
                self.check_stored(*intent_id)
            }
            // A connection that has closed no longer asks for results, so only what its client reports must have them.
            ClientResponse::Decided { intent_id, verdict } => {
                let entry = self.intents.get(intent_id).and_then(|record| record.entry.as_ref());
                let results = entry.map(|(_, logged)| logged.results.clone()).unwrap_or_default();
                self.check_verdict(*intent_id, &Verdict { results, ..verdict.clone() })
            }
            ClientResponse::DecidedWithResults { intent_id, position, results } => {
                let (results, are_results_lost) = (results.clone(), results.is_empty());
                let verdict = Verdict { position: *position, outcome: Outcome::Committed, results, are_results_lost };
                self.check_verdict(*intent_id, &verdict)
            }
            ClientResponse::Read { result: Ok(response), .. } | ClientResponse::WatchPage { response, .. } => {
                require!(response.position <= self.get_position(), Durability, "{response:?} is uncommitted");
                self.reveal_position(response.position);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Checks what a client reports for a write that it started, or for its fold.
    pub fn check_write_result(
        &mut self,
        intent_id: IntentId,
        result: Result<&Acknowledgement, &ClientError>,
        session: &mut Session,
    ) -> CheckResult {
        match result {
            Ok(Acknowledgement::Stored) => {
                self.statistics.direct_insert_count += 1;
                session.stored_inserts.push(intent_id);
                self.check_stored(intent_id)
            }
            Ok(Acknowledgement::Decided(verdict)) => {
                session.last_position = session.last_position.max(verdict.position);
                self.check_verdict(intent_id, verdict)
            }
            Err(ClientError::OutcomeUnknown { .. }) => {
                self.statistics.unknown_outcome_count += 1;
                Ok(())
            }
            Err(error) => {
                self.statistics.refused_count += 1;
                require!(
                    !self.is_durable(intent_id) || self.is_aborted(intent_id),
                    ExactlyOnce,
                    "{intent_id} is durable, but was reported as {error}"
                );
                self.intents.entry(intent_id).and_modify(|record| record.is_refused = true);
                Ok(())
            }
        }
    }

    /// Requires the fold of every direct insert that was acknowledged after `start` and at least `timeout` ago.
    pub fn check_folded(&self, start: Instant, timeout: Duration) -> CheckResult {
        for (intent_id, record) in self.intents.iter().filter(|(_, record)| record.entry.is_none()) {
            let is_overdue = record.stored_at.is_some_and(|time| time >= start && self.now - time >= timeout);
            require!(!is_overdue, Freshness, "{intent_id} is not in the log {timeout:?} after its acknowledgement");
        }
        Ok(())
    }

    fn check_stored(&mut self, intent_id: IntentId) -> CheckResult {
        require!(self.is_durable(intent_id), Durability, "{intent_id} was acknowledged, but is not in the bucket");
        require!(!self.is_aborted(intent_id), Durability, "{intent_id} was acknowledged after its abort");
        require!(
            !intent_id.writer_id.is_dated_before(self.first_writer_day) || self.intents[&intent_id].entry.is_some(),
            Durability,
            "{intent_id} was acknowledged after its writer was retired"
        );
        let route = self.intents[&intent_id].route;
        require!(route == Route::Direct, VerdictAgreement, "{intent_id} has route {route:?}, but got no verdict");
        self.intents.entry(intent_id).and_modify(|record| _ = record.stored_at.get_or_insert(self.now));
        self.check_entered_table(intent_id)?;
        self.check_race(intent_id)
    }

    fn check_verdict(&mut self, intent_id: IntentId, verdict: &Verdict) -> CheckResult {
        let Some((_, logged)) = self.intents.get(&intent_id).and_then(|record| record.entry.as_ref()) else {
            fail!(Durability, "{intent_id} was reported as {verdict:?}, but is not in the committed log");
        };
        require!(
            self.is_permitted_report(verdict, logged),
            VerdictAgreement,
            "{intent_id} was reported as {verdict:?}, but logged as {logged:?}"
        );
        self.statistics.expired_result_count += u64::from(verdict.results != logged.results);
        self.reveal_position(verdict.position);
        Ok(())
    }

    /// Whether a resolver has aborted the id.
    fn is_aborted(&self, intent_id: IntentId) -> bool {
        self.intents.get(&intent_id).is_some_and(|record| {
            record.is_abort_requested
                && record.entry.as_ref().is_some_and(|(_, verdict)| verdict.outcome == Outcome::Aborted)
        })
    }

    /// The inserts that are started and not in the log, whether or not they are acknowledged.
    pub fn list_open_inserts(&self) -> Vec<IntentId> {
        let is_open = |record: &IntentRecord| {
            matches!(record.operation, Operation::Insert(_)) && record.entry.is_none() && !record.is_refused
        };
        self.intents.iter().filter(|(_, record)| is_open(record)).map(|(intent_id, _)| *intent_id).collect()
    }

    fn is_durable(&self, intent_id: IntentId) -> bool {
        self.intents.get(&intent_id).is_some_and(|record| record.entry.is_some()) || self.objects.is_in_inbox(intent_id)
    }

    fn apply_batch(&mut self, encoded: EncodedBatch) -> CheckResult {
        let CommittedBatch { header, batch } = match encoded.decode() {
            Ok(sealed) => self.inline_batch((&sealed).into())?,
            Err(error) => fail!(LogOrder, "a committed batch is undecodable: {error}"),
        };
        self.time_model.check_batch_time(self.now, batch.time)?;
        let origins = batch.iter_entries().filter_map(|(_, entry)| entry.origin);
        let start_times = origins.filter_map(|origin| Some(self.intents.get(&origin.intent_id)?.started_at));
        self.time_model.record_batch(self.now, batch.time, start_times.max().unwrap_or_default())?;
        self.batches.push(CommittedBatch { header, batch: batch.clone() });
        for (position, entry) in batch.iter_inline_entries() {
            self.evaluator.tables.times.push(batch.time);
            self.removals.record_entry(position, &entry);
            rejections::check_no_row_copy(position, &entry)?;
            for effect in entry.effects.iter().filter(|effect| effect.key.keyspace == IDEMPOTENCY_KEYS) {
                let key = match effect.value {
                    None => String::from_utf8_lossy(&effect.key.key).into_owned(),
                    Some(StoredValue::Live { .. }) => continue,
                    Some(StoredValue::Tombstone) => {
                        self.hashed_expiry_position = Some(position);
                        let has_hash =
                            |key: &&String| create_hashed_key(IDEMPOTENCY_KEYS, key.as_bytes()) == effect.key;
                        let key = self.evaluator.tables.key_verdicts.keys().find(has_hash);
                        let Some(key) = key else { fail!(Retention, "no key has the hash that expires at {position}") };
                        key.clone()
                    }
                };
                require!(self.evaluator.remove_key(&key), Retention, "key {key:?} is dropped early, at {position}");
            }
            if let (None, [effect]) = (&entry.origin, &entry.effects[..]) {
                self.evaluator.next_mirror_revision += u64::from(slotdb_txn::decode_mirror_effect(effect).is_some());
            }
            for version in [ClusterVersion::V5, ClusterVersion::V6] {
                if entry.effects == [version.to_effect()] {
                    self.evaluator.cluster_version = version;
                }
            }
            entry.origin.iter().try_for_each(|origin| self.apply_origin(position, origin, entry.effects.is_empty()))?;
            self.evaluator.schemas.apply_effects(&entry.effects, &self.evaluator.tables)?;
        }
        Ok(())
    }

    fn apply_origin(&mut self, position: Position, origin: &Origin, is_effect_free: bool) -> CheckResult {
        let (intent_id, mut logged) = (origin.intent_id, origin.to_verdict(position));
        if let Some(Operation::RetireWriters { first_day }) =
            self.intents.get(&intent_id).map(|record| &record.operation)
            && origin.outcome == StoredOutcome::Committed
        {
            for (id, record) in self.intents.iter().filter(|(id, _)| id.writer_id.is_dated_before(*first_day)) {
                require!(
                    record.stored_at.is_none() || record.entry.is_some(),
                    Durability,
                    "{id} is acknowledged and unfolded, but is retired at {position}"
                );
            }
            self.first_writer_day = self.first_writer_day.max(*first_day);
        }
        let Some(record) = self.intents.get_mut(&intent_id) else { fail!(ExactlyOnce, "nobody started {origin:?}") };
        require!(record.entry.is_none(), ExactlyOnce, "{intent_id} is logged at {position}, after {:?}", record.entry);
        // An abort of the id has no effects, so it must not be taken for an abort of an idempotency key.
        let is_abort = record.is_abort_requested
            && origin.outcome == StoredOutcome::Aborted
            && origin.first_position.is_none()
            && is_effect_free;
        require!(
            is_abort || !record.is_refused,
            ExactlyOnce,
            "{intent_id} is logged at {position}, but was reported as refused"
        );
        require!(
            !is_abort || record.stored_at.is_none(),
            Durability,
            "{intent_id} is aborted after its acknowledgement"
        );
        let operation = if is_abort { &Operation::Abort } else { &record.operation };
        let mut expected = self.evaluator.apply_operation(operation, origin, !is_effect_free);
        let is_drop = matches!(operation, Operation::DropTable { .. }) && expected.outcome == Outcome::Committed;
        self.statistics.dropped_table_count += u64::from(is_drop);
        let seen_row = rejections::take_row(&mut expected);
        self.statistics.large_rejection_count += u64::from(seen_row.as_ref().is_some_and(rejections::is_large));
        let seen_version = seen_row.map(|row| row.version);
        require!(
            (is_same_verdict(&logged, &expected) && rejections::get_logged_version(origin) == seen_version)
                || (origin.first_position.is_some()
                    && rejections::is_purged_report(&self.evaluator.tables, &logged, &expected)),
            VerdictAgreement,
            "{operation:?} is logged as {origin:?}; expected {expected:?} with row version {seen_version:?}"
        );
        // Only the first entry may hold the results.
        let expected_results = if origin.first_position.is_none() { &expected.results[..] } else { &[] };
        require!(
            logged.results == expected_results && origin.outcome.has_results() != expected.results.is_empty(),
            VerdictAgreement,
            "{operation:?} is logged as {origin:?}; expected {expected:?}"
        );
        self.statistics.count_allocations(operation, &logged);
        logged.results = expected.results;
        let has_range_check = matches!(operation, Operation::Transaction(transaction)
            if transaction.checks.iter().any(|check| matches!(check, Check::RangeUnchanged { .. })));
        *match &logged.outcome {
            _ if origin.first_position.is_some() => &mut self.statistics.repeated_verdict_count,
            Outcome::Committed if has_range_check => &mut self.statistics.serializable_commit_count,
            Outcome::Committed => &mut self.statistics.committed_count,
            Outcome::Rejected(_) | Outcome::Invalid(_) => &mut self.statistics.rejected_count,
            Outcome::Aborted => &mut self.statistics.aborted_count,
        } += 1;
        if seen_version.is_some() {
            rejections::add_expected_row(&mut logged, &self.evaluator.tables, position);
        }
        record.entry = Some((position, logged));
        for insert_id in std::mem::take(&mut record.preceding_inserts) {
            let is_ordered = is_abort || self.intents[&insert_id].entry.is_some();
            require!(is_ordered, ReadYourWrites, "{intent_id} is logged before its client's stored insert {insert_id}");
        }
        self.check_entered_table(intent_id)?;
        self.check_race(intent_id)?;
        self.check_order_of_stored_inserts(intent_id)
    }

    fn reveal_position(&mut self, position: Position) {
        if position > self.get_revealed_position(self.now) {
            self.revealed_positions.push((self.now, position));
        }
    }

    fn get_revealed_position(&self, time: Instant) -> Position {
        let revealed = self.revealed_positions.iter().rev().find(|(revealed_at, _)| *revealed_at <= time);
        revealed.map_or(Position(0), |(_, position)| *position)
    }
}
