//! Idempotency keys. A key keeps its first verdict, whatever the outcome, and a hash of the payload.
//! The attempts of a closure are the exception: one that does not commit leaves the key unused.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::IntentId;
use slotdb_format::log::{Effect, StateKey, StoredOutcome, StoredVerdict};
use slotdb_format::model::{FailedCheck, FailureReason, Insert, InvalidInput, Key, Outcome, Transaction};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use super::Decision;
use super::insert::evaluate_insert;
use super::transaction::evaluate_transaction;
use super::view::View;
use crate::erasure::hashed_keys::filter_expired_key;
use crate::keyspace::{
    IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, KeyRecord, create_effect, create_ordered_key, decode_stored_value,
};
use crate::load::{Deferred, ValueNeed};

/// The time of a key's first use is rounded up to this part of its retention, and by less than `MAX_TIME_STEP_MS`.
/// So a worker's entry stays valid if its batch gets a later log time than the worker has assumed.
const RETENTION_STEP_COUNT: u64 = 64;
const MAX_TIME_STEP_MS: u64 = 1000;

/// Evaluates `transaction` unless `key` has a verdict. Without a transaction, resolves the key.
pub(super) fn evaluate_with_key(
    view: &mut View<'_, '_>,
    key: &str,
    transaction: Option<&Transaction>,
) -> Result<Decision, Deferred> {
    evaluate_once(view, key, transaction, |view| match transaction {
        Some(transaction) => Decision::from_transaction(evaluate_transaction(view, transaction)),
        None => Ok(Outcome::Aborted.into()),
    })
}

/// Evaluates `transaction` as an insert, unless its key has a verdict.
pub(super) fn evaluate_keyed_insert(
    view: &mut View<'_, '_>,
    intent_id: IntentId,
    transaction: &Transaction,
) -> Result<Decision, Deferred> {
    let (insert, key) = Insert::from_transaction(transaction).expect("a valid keyed insert has this form");
    evaluate_once(view, key, Some(transaction), |view| evaluate_insert(view, intent_id, &insert))
}

/// Returns the first verdict of `key`, or else records the result of `evaluate` as that, with the hash of `transaction`.
fn evaluate_once(
    view: &mut View<'_, '_>,
    key: &str,
    transaction: Option<&Transaction>,
    evaluate: impl FnOnce(&mut View<'_, '_>) -> Result<Decision, Deferred>,
) -> Result<Decision, Deferred> {
    let state_key = create_state_key(key);
    let payload_hash = transaction.map(|transaction| view.get_payload_hash(transaction));
    if let Some(record) = get_key_record(view, &state_key)? {
        let mut first: KeyRecord = decode_stored_value(&record.value);
        if first.payload_hash.zip(payload_hash).is_some_and(|(first_hash, hash)| first_hash != hash) {
            let position = record.version;
            let message =
                format!("idempotency key {key:?} was used at position {position} with a different transaction");
            return Ok(Outcome::Invalid(InvalidInput(message)).into());
        }
        // The entry repeats the outcome, and the sweep may not have erased the record yet.
        view.catalog.erase_outcome(record.version, &mut first.outcome);
        let verdict = StoredVerdict { position: record.version, outcome: first.outcome };
        let outcome = verdict.to_verdict(None).outcome;
        return Ok(Decision { first_verdict: Some(verdict), ..outcome.into() });
    }
    let mut decision = evaluate(view)?;
    if !(is_planted(PlantedBug::ForgetRejection) && matches!(decision.outcome, Outcome::Rejected(_))) {
        record_verdict(view, state_key, payload_hash, &mut decision);
    }
    Ok(decision)
}

pub(super) fn evaluate_attempt(view: &mut View<'_, '_>, transaction: &Transaction) -> Result<Decision, Deferred> {
    let state_key = create_state_key(transaction.idempotency_key.as_deref().expect("a valid attempt has a key"));
    if get_key_record(view, &state_key)?.is_some() {
        let conflict =
            FailedCheck { table: "".into(), key: Key::default(), reason: FailureReason::RangeChanged, row: None };
        return Ok(Outcome::Rejected(Box::new(conflict)).into());
    }
    let mut decision = Decision::from_transaction(evaluate_transaction(view, transaction))?;
    if decision.outcome == Outcome::Committed {
        record_verdict(view, state_key, Some(view.get_payload_hash(transaction)), &mut decision);
    }
    Ok(decision)
}

fn get_key_record(view: &mut View<'_, '_>, state_key: &StateKey) -> Result<Option<Record>, Deferred> {
    let record = view.get_written_row(state_key, ValueNeed::ALWAYS)?;
    Ok(filter_expired_key(view.catalog, &state_key.key, record, |key| match view.overlay.get(key.keyspace, &key.key) {
        Some(write) => write.to_record(),
        None => view.state.head.get_from_memory(key).flatten(),
    }))
}

/// Adds the effects that make `decision` the verdict of the key `state_key`.
fn record_verdict(
    view: &mut View<'_, '_>,
    state_key: StateKey,
    payload_hash: Option<[u8; 16]>,
    decision: &mut Decision,
) {
    let step_ms = view.catalog.retention.idempotency_key_ms.unwrap_or(u64::MAX) / RETENTION_STEP_COUNT;
    let time = Timestamp(view.time.0.next_multiple_of(step_ms.clamp(1, MAX_TIME_STEP_MS)));
    view.last_valid_time = view.last_valid_time.min(time);
    let time_key = StateKey { keyspace: IDEMPOTENCY_KEY_TIMES, key: create_ordered_key(time.0, &state_key.key) };
    let outcome = match decision.results.is_empty() {
        true => decision.outcome.clone().into(),
        false => StoredOutcome::CommittedWithResults(Vec::new()),
    };
    let record = KeyRecord { payload_hash, outcome };
    decision.effects.extend([create_effect(state_key, &record), create_effect(time_key, &())].map(Effect::into_logged));
}

pub(super) fn create_state_key(key: &str) -> StateKey {
    StateKey { keyspace: IDEMPOTENCY_KEYS, key: Bytes::copy_from_slice(key.as_bytes()) }
}
