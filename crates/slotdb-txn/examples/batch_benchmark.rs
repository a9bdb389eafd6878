//! Measures what a batch costs after it is sequenced: `cargo run --release -p slotdb-txn --example batch_benchmark`.
//!
//! As on a follower, one thread decodes and another applies, so the applying thread finds nothing in its
//! cache. Further threads probe the layers meanwhile. Each batch has 4 ms of a million writes a second.
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock and starts threads")]

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotdb_format::ids::{EpochId, IntentId, KeyspaceId, NodeId, Position, Sequence, SlotNumber, WriterId};
use slotdb_format::log::*;
use slotdb_format::model::Value;
use slotdb_format::time::Timestamp;
use slotdb_lsm::Layer;
use slotdb_txn::{BatchWrites, Checkpoint, State, WriteSummary};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITES_PER_BATCH: u64 = 4000;
const BATCH_COUNT: u64 = 750;
const LAYER_BYTES: usize = 128 << 20;
const PROBED_LAYER_COUNT: usize = 8;
const PROBER_COUNT: usize = 2;
const KEYS_PER_PROBE: u64 = 256;

/// `key_count` distinct keys are written at random, by `writer_count` writers that each send `run_length` in a row.
struct Workload {
    key_count: u64,
    writer_count: u64,
    run_length: u64,
}

fn main() {
    for (description, key_count, writer_count, run_length) in [
        ("new keys, 24 writers", u64::MAX, 24, 16),
        ("new keys, 4,000 writers", u64::MAX, 4000, 1),
        ("new keys, 100,000 writers", u64::MAX, 100_000, 1),
        ("overwrites of 50,000 keys, 24 writers", 50_000, 24, 16),
    ] {
        println!("{description}");
        let batches = encode_batches(&Workload { key_count, writer_count, run_length });
        measure_state(&batches);
        measure_layers(&batches);
    }
}

fn encode_batches(workload: &Workload) -> Vec<EncodedBatch> {
    let (mut head, mut times) = (LogHead::default(), Vec::new());
    let encode_batch = |batch_number: u64| {
        let numbers = batch_number * WRITES_PER_BATCH..(batch_number + 1) * WRITES_PER_BATCH;
        let entries = Entries::from(numbers.map(|number| create_entry(workload, number)).collect::<Vec<_>>());
        let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(0) };
        let sealed = measure_time(&mut times, || SealedBatch::seal(epoch_id, head, Timestamp(batch_number), entries));
        head = sealed.get_head();
        sealed.encoded
    };
    let batches: Vec<_> = (0..BATCH_COUNT).map(encode_batch).collect();
    println!("  {} bytes a batch, {} compressed", batches[0].header.uncompressed_bytes, batches[0].payload.len());
    print_times("compress and hash", times, WRITES_PER_BATCH);
    batches
}

fn measure_state(batches: &[EncodedBatch]) {
    let (mut state, mut apply_times, mut seal_times) = (State::new(Checkpoint::empty()), Vec::new(), Vec::new());
    let (mut summary_times, mut recent) = (Vec::new(), VecDeque::new());
    let decode_times = visit_decoded_batches(batches, |sealed| {
        measure_time(&mut apply_times, || state.apply_batch(&sealed.batch));
        measure_time(&mut summary_times, || {
            recent.push_back(BatchWrites::new(sealed.batch.clone()));
            black_box(WriteSummary::new(recent.make_contiguous()));
        });
        recent.drain(..recent.len().saturating_sub(12));
        if state.get_unsealed_bytes() >= LAYER_BYTES {
            let cursor = LogCursor { head: sealed.get_head(), ..LogCursor::default() };
            measure_time(&mut seal_times, || state.seal_layer(cursor));
            state.install_checkpoint(Checkpoint { cursor, ..Checkpoint::empty() });
        }
    });
    assert_eq!(state.get_position(), Position(BATCH_COUNT * WRITES_PER_BATCH));
    print_times("verify, decompress and index", decode_times, WRITES_PER_BATCH);
    print_times("apply to the state", apply_times, WRITES_PER_BATCH);
    print_times("summarize for a barrier", summary_times, WRITES_PER_BATCH);
    print_times("seal a layer", seal_times, 1);
}

fn measure_layers(batches: &[EncodedBatch]) {
    let layers = Mutex::new(vec![Arc::new(Layer::new(Position(0), 0))]);
    let (is_finished, mut append_times, mut overhead_bytes) = (AtomicBool::new(false), Vec::new(), 0);
    let probe_layers = || {
        let mut times = Vec::new();
        for round in (0..).take_while(|_| !is_finished.load(Relaxed)) {
            let numbers = round * KEYS_PER_PROBE..(round + 1) * KEYS_PER_PROBE;
            let hashes: Vec<_> = numbers.map(|number| KeyHash::new(KeyspaceId(0), &number.to_le_bytes())).collect();
            let (layers, mut is_present) = (layers.lock().clone(), vec![false; hashes.len()]);
            let start = Instant::now();
            layers.iter().for_each(|layer| layer.mark_present(&hashes, &mut is_present));
            times.extend((layers.len() == PROBED_LAYER_COUNT).then(|| start.elapsed()));
            black_box(is_present);
        }
        times
    };
    let probe_times = std::thread::scope(|scope| {
        let probers = [(); PROBER_COUNT].map(|()| scope.spawn(probe_layers));
        let mut buffer_bytes = 0;
        visit_decoded_batches(batches, |sealed| {
            let layer = layers.lock()[0].clone();
            measure_time(&mut append_times, || layer.append_batch(&sealed.batch));
            buffer_bytes += sealed.batch.entries.get_byte_count();
            if layer.get_memory_bytes() >= LAYER_BYTES / 2 {
                let write_count = (sealed.get_head().position.0 - layer.start_position.0) as usize;
                overhead_bytes = (layer.get_memory_bytes() - std::mem::take(&mut buffer_bytes)) / write_count;
                let mut layers = layers.lock();
                layers.insert(0, Arc::new(Layer::new(sealed.get_head().position, layer.get_key_count())));
                layers.truncate(PROBED_LAYER_COUNT);
            }
        });
        is_finished.store(true, Relaxed);
        probers.into_iter().flat_map(|prober| prober.join().unwrap()).collect()
    });
    print_times("append to a layer beside probes", append_times, WRITES_PER_BATCH);
    print_times(&format!("probe {PROBED_LAYER_COUNT} layers for an absent key"), probe_times, KEYS_PER_PROBE);
    println!("  layer memory beyond the buffers: {overhead_bytes} bytes a row");
}

/// Decodes on another thread, and returns the times of that.
fn visit_decoded_batches(batches: &[EncodedBatch], visit: impl FnMut(SealedBatch)) -> Vec<Duration> {
    let (sender, receiver) = mpsc::sync_channel(4);
    let decode_batches = move || {
        let mut times = Vec::new();
        for batch in batches {
            sender.send(measure_time(&mut times, || batch.clone().decode().unwrap())).unwrap();
        }
        times
    };
    std::thread::scope(|scope| {
        let decoder = scope.spawn(decode_batches);
        receiver.into_iter().for_each(visit);
        decoder.join().unwrap()
    })
}

fn create_entry(workload: &Workload, number: u64) -> Entry {
    let (run_number, random) = (number / workload.run_length, xxh3_128(&number.to_le_bytes()));
    let writer_id = WriterId(xxh3_128(&(run_number % workload.writer_count).to_le_bytes()));
    let sequence = run_number / workload.writer_count * workload.run_length + number % workload.run_length;
    let origin = Origin {
        intent_id: IntentId { writer_id, sequence: Sequence(sequence) },
        // 80 ms of writes are unsettled.
        settled_below: Sequence(sequence.saturating_sub(80_000 / workload.writer_count)),
        outcome: StoredOutcome::Committed,
        first_position: None,
    };
    let key = xxh3_128(&(xxh3_64(&number.to_le_bytes()) % workload.key_count).to_le_bytes()).to_le_bytes();
    let notes = [1u128, 3, 5].map(|factor| format!("{:032x}", random.wrapping_mul(factor))).concat();
    let text = format!(r#"{{"cart":"c-{number}","total":9800,"token":"{notes}","note":"{}"}}"#, "x".repeat(130));
    let value = Some(StoredValue::Live { value: Value::Json(text.into()), expires_at: None });
    let key = StateKey { keyspace: KeyspaceId(20), key: key.to_vec().into() };
    Entry { origin: Some(origin), effects: vec![Effect { key, value }] }
}

fn measure_time<T>(times: &mut Vec<Duration>, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run();
    times.push(start.elapsed());
    result
}

/// Each of `times` covers `item_count` items.
fn print_times(description: &str, mut times: Vec<Duration>, item_count: u64) {
    times.sort_unstable();
    let mean = times.iter().sum::<Duration>() / times.len() as u32 / item_count as u32;
    let (median, longest) = (times[times.len() / 2] / item_count as u32, times[times.len() - 1]);
    println!("  {description}: median {median:.0?}, mean {mean:.0?} each; longest call {longest:.1?}");
}
