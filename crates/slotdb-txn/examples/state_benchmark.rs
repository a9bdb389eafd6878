//! Measures the state machine on one thread: `cargo run --release -p slotdb-txn --example state_benchmark`.
//!
//! Batches stay in flight, and layers are sealed and released, as on a loaded leader. Checkpoints
//! hold no rows, so the storage engine's lookup is not included, and neither is encoding the batch.
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::executor::block_on;
use slotdb_format::ids::{IntentId, Position, Sequence, WriterId};
use slotdb_format::log::{Batch, LogCursor, LogHead, StoredOutcome};
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;
use slotdb_txn::{BatchWrites, Checkpoint, KeyProbe, LoadedRecords, Sequencer, State, WriteSummary};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITER_COUNT: u64 = 4000;
const INTENTS_PER_BATCH: u64 = 1500;
const BATCHES_IN_FLIGHT: usize = 12;
const LAYER_BYTES: usize = 64 << 20;
const MAX_SEALED_LAYERS: usize = 2;
const INTENT_COUNT: u64 = 900_000;
/// Few enough that no layer is released.
const HOLD_COUNT: u64 = 105_000;
const SCAN_ROWS: u64 = 200;

fn main() {
    let (orders, seats) = (Name::from("orders"), Name::from("seats"));
    let create_insert =
        |key: Key| Operation::Insert(Insert { table: orders.clone(), table_id: None, key, value: create_value(256) });
    let hash_number = |number: u64| xxh3_128(&number.to_le_bytes());
    measure_writes("insert, 16-byte random key", INTENT_COUNT, |number| {
        create_insert(hash_number(number).to_le_bytes()[..].into())
    });
    measure_writes("insert, 32-character random key", INTENT_COUNT, |number| {
        create_insert(format!("{:032x}", hash_number(number)).into())
    });
    measure_writes("increment of one counter", INTENT_COUNT, |_| {
        let kind = MutationKind::Increment { path: "left".into(), delta: -1, floor: Some(-1_000_000), ceiling: None };
        let mutations = vec![Mutation { table: seats.clone(), key: 1.into(), kind }];
        Operation::Transaction(Transaction { mutations, ..Transaction::default() })
    });
    let state = measure_writes("hold of 2 seats with expiry and idempotency key", HOLD_COUNT, |number| {
        // Multiplying by a prime permutes the seat pairs, so each event's seats are spread over all layers.
        let first_seat = 2 * (number * 104_729 % HOLD_COUNT);
        let mutations = (first_seat..first_seat + 2).map(|seat| Mutation {
            table: seats.clone(),
            key: ((seat / SCAN_ROWS) as i64, "A", (seat % SCAN_ROWS) as i64).into(),
            kind: MutationKind::Create { value: create_value(40), ttl_ms: Some(600_000) },
        });
        let idempotency_key = Some(format!("{:032x}", hash_number(number)));
        Operation::Transaction(Transaction { checks: Vec::new(), mutations: mutations.collect(), idempotency_key })
    });
    measure_scans(&state, 20);
    measure_scans(&state, 2 * HOLD_COUNT / SCAN_ROWS);
}

fn measure_writes(description: &str, intent_count: u64, create_operation: impl Fn(u64) -> Operation) -> State {
    let mut state = State::new(Checkpoint::empty());
    let mut sequencer = Sequencer::new(&state);
    let mut in_flight: VecDeque<Arc<Batch>> = VecDeque::new();
    let (mut last_position, loaded) = (Position(0), LoadedRecords::default());
    let (mut validate_times, mut sequence_times, mut apply_times) = (Vec::new(), Vec::new(), Vec::new());
    for (number, (name, direct)) in (0..).zip([("orders", true), ("seats", false)]) {
        let operation = Operation::CreateTable { name: name.into(), options: TableOptions { direct } };
        sequencer
            .sequence_submission(&create_submission(number, operation), KeyProbe::default(), &loaded, Timestamp(0))
            .unwrap();
    }
    for first_number in (0..intent_count).step_by(INTENTS_PER_BATCH as usize) {
        let numbers = first_number..first_number + INTENTS_PER_BATCH;
        let submissions: Vec<_> =
            numbers.map(|number| create_submission(number + 2, create_operation(number))).collect();
        validate_times.push(measure_time(|| submissions.iter().for_each(|submission| submission.validate().unwrap())));
        sequence_times.push(measure_time(|| {
            for submission in &submissions {
                sequencer
                    .sequence_submission(submission, KeyProbe::default(), &loaded, Timestamp(first_number / 300))
                    .unwrap();
            }
        }));
        let (time, entries) = sequencer.take_batch().unwrap();
        assert!(
            entries
                .iter()
                .flat_map(|entry| entry.get_origin())
                .all(|origin| origin.outcome == StoredOutcome::Committed)
        );
        in_flight.push_back(Arc::new(Batch { first_position: last_position.next(), time, entries }));
        last_position = in_flight[in_flight.len() - 1].get_last_position();
        let is_last = first_number + INTENTS_PER_BATCH == intent_count;
        if is_last {
            let writes: Vec<_> = in_flight.iter().cloned().map(BatchWrites::new).collect();
            let summary_time = measure_time(|| drop(WriteSummary::new(&writes)));
            println!("{description}\n  summary of {} batches: {summary_time:.0?}", in_flight.len());
        }
        let commit_count = if is_last { in_flight.len() } else { in_flight.len().saturating_sub(BATCHES_IN_FLIGHT) };
        for batch in in_flight.drain(..commit_count) {
            apply_times.push(measure_time(|| commit_batch(&mut state, &mut sequencer, batch)));
            release_layers(&mut state);
        }
    }
    assert_eq!(state.get_position(), Position(intent_count + 2));
    let mean = sequence_times.iter().chain(&apply_times).sum::<Duration>() / intent_count as u32;
    let [validate, sequence, apply] =
        [validate_times, sequence_times, apply_times].map(|times| get_median(times) / INTENTS_PER_BATCH as u32);
    println!(
        "  median: validate {validate:?}, sequence {sequence:?} + apply {apply:?} = {:?}; mean {mean:?}",
        sequence + apply
    );
    state
}

fn commit_batch(state: &mut State, sequencer: &mut Sequencer, batch: Arc<Batch>) {
    state.apply_batch(&batch);
    sequencer.advance_state(state.get_view(), None);
    let position = state.get_position();
    if state.get_unsealed_bytes() >= LAYER_BYTES {
        let head = LogHead { position, time: batch.time, ..LogHead::default() };
        state.seal_layer(LogCursor { head, ..LogCursor::default() });
    }
}

/// Not timed, because a node frees released layers on another thread.
fn release_layers(state: &mut State) {
    if let Some(layer) = state.get_sealed_layers().iter().rev().nth(MAX_SEALED_LAYERS) {
        state.install_checkpoint(Checkpoint {
            next_due_at: None,
            cursor: layer.get_cursor(),
            catalog: layer.get_catalog(),
            ..Checkpoint::empty()
        });
    }
}

fn measure_scans(state: &State, event_count: u64) {
    let times = (0..20_000u32).map(|number| {
        let range = KeyRange::prefix((xxh3_64(&number.to_le_bytes()) % event_count) as i64);
        let query =
            Query::Scan { table: "seats".into(), index: None, range, is_reverse: false, limit: 1000, selection: None };
        measure_time(|| {
            let result = block_on(state.get_snapshot().execute_query(&query, &[])).unwrap().result;
            assert!(matches!(result, QueryResult::Page { rows, remaining: None } if rows.len() as u64 == SCAN_ROWS));
        })
    });
    let layer_count = state.get_sealed_layers().len() + 1;
    println!(
        "scan of {SCAN_ROWS} rows in {layer_count} layers, {event_count} events: median {:.1?}",
        get_median(times.collect())
    );
}

fn get_median(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times[times.len() / 2]
}

fn create_submission(number: u64, operation: Operation) -> Submission {
    let writer_id = WriterId(xxh3_128(&(number % WRITER_COUNT).to_le_bytes()));
    let sequence = number / WRITER_COUNT;
    let id = IntentId { writer_id, sequence: Sequence(sequence) };
    let intent = Intent { id, settled_below: Sequence(sequence.saturating_sub(6)), operation };
    Submission { unfolded: Vec::new(), intent }
}

fn create_value(length: usize) -> Value {
    let text = format!(r#"{{"cart":"c-1","total":9800,"note":"{}"}}"#, "x".repeat(length - 37));
    Value::Json(Bytes::copy_from_slice(text.as_bytes()))
}

fn measure_time(run: impl FnOnce()) -> Duration {
    let start = Instant::now();
    run();
    start.elapsed()
}
