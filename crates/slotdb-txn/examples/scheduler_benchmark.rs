//! Measures the scheduler's thread on the on-sale mix: `cargo run --release -p slotdb-txn --example scheduler_benchmark`.
//!
//! As on a leader, workers prepare and compress, and another thread applies, so the scheduler finds little in
//! its cache. A batch has 6 ms of a million writes a second, and commits 12 batches later. Holds compete for
//! the seats of a few venues as those of `slotdb bench onsale` do, so most rejections are due to an uncommitted hold.
//!
//! The arguments are the percentage of holds, and `national`: every write then has an idempotency key, and an order
//! has two indexes and its value in a segment.
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock and starts threads")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_format::ids::{IntentId, NodeId, Sequence, WriterId};
use slotdb_format::log::{Batch, LogCursor, LogHead};
use slotdb_format::model::*;
use slotdb_format::segment::SegmentName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_txn::scheduler::*;
use slotdb_txn::{Catalog, Checkpoint, KeyProbe, LoadedRecords, Sequencer, State, build_segment};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITE_COUNT: u64 = 2_000_000;
const WRITES_PER_BATCH: u64 = 6000;
const PARTS_PER_BATCH: u64 = 6;
const WRITES_PER_GROUP: u64 = 50;
const WRITER_COUNT: u64 = 12;
const UNCOMMITTED_BATCH_COUNT: usize = 12;
const WORKER_COUNT: usize = 4;
const LAYER_BYTES: usize = 64 << 20;
const VENUE_COUNT: f64 = 3000.0;
const WINDOW_SEAT_COUNT: u64 = 32;
const SEATS_RELEASED_PER_HOLD: f64 = 4.0;

fn main() {
    let selected_percent =
        std::env::args().nth(1).map(|text| text.parse().expect("the argument is a percentage of holds"));
    let is_national = std::env::args().nth(2).is_some_and(|text| text == "national");
    for hold_percent in selected_percent.map_or(vec![0, 13, 100], |percent| vec![percent]) {
        let to_write_ns = |time: Duration| time.as_nanos() / u128::from(WRITE_COUNT);
        let mut times_ns = [(); 3].map(|()| measure_scheduler(hold_percent, is_national).map(to_write_ns));
        times_ns.sort_unstable();
        println!("{hold_percent}% holds: {times_ns:?} ns a write of the scheduler and of the workers");
    }
}

/// Returns the times for which the scheduler's thread and all workers were busy.
fn measure_scheduler(hold_percent: u64, is_national: bool) -> [Duration; 2] {
    let state = create_state(is_national);
    let catalog = is_national.then(|| &**state.get_catalog());
    let groups =
        (0..WRITE_COUNT / WRITES_PER_GROUP).map(|number| create_group(number, hold_percent, catalog)).collect();
    let ((input_sender, inputs), (report_sender, reports)) = (mpsc::channel(), mpsc::channel());
    let (job_sender, jobs) = mpsc::channel::<Job>();
    let (jobs, worker_time) = (Mutex::new(jobs), &Mutex::new(Duration::ZERO));
    let scheduler_time = std::thread::scope(|scope| {
        for _ in 0..WORKER_COUNT {
            let (jobs, input_sender, report_sender) = (&jobs, input_sender.clone(), report_sender.clone());
            scope.spawn(move || {
                for job in std::iter::from_fn(|| jobs.lock().recv().ok()) {
                    let (started_at, result) = (std::time::Instant::now(), job.execute());
                    *worker_time.lock() += started_at.elapsed();
                    match result {
                        JobResult::Completion(result) => {
                            _ = input_sender.send(Some(SchedulerInput::Completion(result)))
                        }
                        JobResult::Report(report) => _ = report_sender.send(report),
                    }
                }
            });
        }
        scope.spawn(move || run_node(state, groups, &input_sender, &reports));
        run_scheduler(&inputs, job_sender, &report_sender)
    });
    [scheduler_time, *worker_time.lock()]
}

fn run_scheduler(inputs: &Receiver<Option<SchedulerInput>>, jobs: Sender<Job>, reports: &Sender<Report>) -> Duration {
    let (mut scheduler, origin) = (Scheduler::new(SchedulerLimits::default()), std::time::Instant::now());
    scheduler.set_cost_clock(CostClock::new(move || origin.elapsed()));
    let (mut busy_time, mut deadline) = (Duration::ZERO, Instant::NEVER);
    loop {
        let timeout = (deadline - (Instant(0) + origin.elapsed())).min(Duration::from_secs(1));
        let first_input = inputs.recv_timeout(timeout).ok();
        let started_at = origin.elapsed();
        for input in first_input.into_iter().chain(inputs.try_iter()) {
            let Some(input) = input else { return busy_time };
            scheduler.handle_input(Instant(0) + started_at, input);
        }
        deadline = scheduler.run_step(Instant(0) + started_at);
        busy_time += origin.elapsed() - started_at;
        while let Some(output) = scheduler.poll_output() {
            match output {
                SchedulerOutput::Report(report) => _ = reports.send(report),
                SchedulerOutput::Compute(job) => _ = jobs.send(job),
                SchedulerOutput::Load(load) => _ = futures::executor::block_on(load.execute()),
            }
        }
    }
}

fn run_node(
    mut state: State,
    mut groups: VecDeque<SubmissionGroup>,
    inputs: &Sender<Option<SchedulerInput>>,
    reports: &Receiver<Report>,
) {
    let send_commands = |commands| _ = inputs.send(Some(SchedulerInput::Commands(commands)));
    let start = Command::Start { sequencer: Box::new(Sequencer::new(&state)), inherited: Vec::new() };
    send_commands(vec![start, Command::FinishSearch { started_at: Instant::NEVER, has_damaged_object: false }]);
    let (mut uncommitted, mut submitted_count, mut sequenced_count) = (VecDeque::new(), 0, 0);
    let origin = std::time::Instant::now();
    let advance_time = || {
        let time = Timestamp(1 + origin.elapsed().as_millis() as u64);
        Command::AdvanceTime { time, awaited_time: Timestamp(0), clock: Default::default() }
    };
    while sequenced_count < WRITE_COUNT {
        // The request for the batch follows the last submissions at once, so some jobs are running then.
        for part_count in 1..=PARTS_PER_BATCH {
            std::thread::sleep(Duration::from_micros(WRITES_PER_BATCH / PARTS_PER_BATCH));
            let max_count = sequenced_count + WRITES_PER_BATCH * (PARTS_PER_BATCH + part_count) / PARTS_PER_BATCH;
            let mut commands = vec![advance_time()];
            let max_count = max_count.min(submitted_count + WRITES_PER_BATCH / PARTS_PER_BATCH);
            while let Some(submissions) = groups.pop_front_if(|_| submitted_count < max_count) {
                submitted_count += WRITES_PER_GROUP;
                commands.push(Command::Submit { submissions, inbox_name: None, received_at: Instant(0) });
            }
            send_commands(commands);
        }
        send_commands(vec![Command::CloseBatch]);
        let get_batch = |report| {
            if let Report::Batch { time, entries, .. } = report { Some((time, entries.entries)) } else { None }
        };
        let (time, entries) = reports.iter().find_map(get_batch).expect("the scheduler answers a request for a batch");
        sequenced_count += entries.len() as u64;
        uncommitted.push_back((time, entries));
        if uncommitted.len() > UNCOMMITTED_BATCH_COUNT
            && let Some((time, entries)) = uncommitted.pop_front()
        {
            state.apply_batch(&Arc::new(Batch { first_position: state.get_position().next(), time, entries }));
            if state.get_unsealed_bytes() >= LAYER_BYTES {
                let head = LogHead { position: state.get_position(), time, ..LogHead::default() };
                state.seal_layer(LogCursor { head, ..LogCursor::default() });
            }
            send_commands(vec![Command::AdvanceState(state.get_view())]);
        }
    }
    _ = inputs.send(None);
}

fn create_state(is_national: bool) -> State {
    let mut state = State::new(Checkpoint::empty_at_latest_version());
    let mut sequencer = Sequencer::new(&state);
    let tables =
        ["orders", "seats"].map(|name| Operation::CreateTable { name: name.into(), options: TableOptions::default() });
    let indexes = [("customer", false), ("code", true)].map(|(path, is_unique)| Operation::CreateIndex {
        table: "orders".into(),
        name: path.into(),
        paths: vec![path.to_owned()],
        is_unique,
    });
    for (sequence, operation) in (0..).zip(tables.into_iter().chain(indexes.into_iter().filter(|_| is_national))) {
        let submission = create_submission(WRITER_COUNT, sequence, operation);
        let result =
            sequencer.sequence_submission(&submission, KeyProbe::default(), &LoadedRecords::default(), Timestamp(1));
        result.expect("an empty state needs no load");
    }
    let (time, entries) = sequencer.take_batch().expect("the tables have entries");
    state.apply_batch(&Arc::new(Batch { first_position: state.get_position().next(), time, entries }));
    state
}

/// `catalog` is that of a national run.
fn create_group(group_number: u64, hold_percent: u64, catalog: Option<&Catalog>) -> SubmissionGroup {
    let encode_write = |index: u64| {
        let number = group_number * WRITES_PER_GROUP + index;
        let (hash, hold_count) = (xxh3_64(&number.to_le_bytes()), number * hold_percent / 100);
        let mut operation = match catalog {
            _ if hash % 100 < hold_percent => create_hold(hash / 100, hold_count),
            Some(_) => create_json_order(hash),
            None => create_order(hash),
        };
        if let (Operation::Transaction(transaction), Some(_)) = (&mut operation, catalog) {
            transaction.idempotency_key = Some(format!("seats-{hash:x}"));
        }
        let sequence = group_number / WRITER_COUNT * WRITES_PER_GROUP + index;
        EncodedSubmission::from(&create_submission(group_number % WRITER_COUNT, sequence, operation))
    };
    let submissions = Vec::from_iter((0..WRITES_PER_GROUP).map(encode_write));
    let Some(catalog) = catalog else { return submissions.into() };
    // No run lasts until this name expires.
    let name = SegmentName::new(Timestamp(1 << 40), NodeId(1), group_number);
    let separated = build_segment(catalog, &submissions, 256).submissions;
    submissions
        .into_iter()
        .zip(separated)
        .map(|(inline, other)| other.map_or(inline, |other| other.to_encoded(name)))
        .collect()
}

fn create_json_order(hash: u64) -> Operation {
    let text = format!(r#"{{"customer":{},"code":"{hash:x}","note":"{:300}"}}"#, hash as u32, "");
    let kind = MutationKind::Create { value: Value::Json(text.into()), ttl_ms: None };
    let mutations = vec![Mutation { table: "orders".into(), key: hash.cast_signed().into(), kind }];
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}

fn create_submission(writer: u64, sequence: u64, operation: Operation) -> Submission {
    let id = IntentId { writer_id: WriterId(writer.into()), sequence: Sequence(sequence) };
    let intent = Intent { id, settled_below: Sequence(sequence.saturating_sub(8000)), operation };
    Submission { unfolded: Vec::new(), intent }
}

fn create_order(hash: u64) -> Operation {
    let value: Vec<u8> =
        (0..16).flat_map(|index| xxh3_128(&hash.wrapping_add(index).to_le_bytes()).to_le_bytes()).collect();
    Operation::Insert(Insert::new("orders", hash.cast_signed(), value))
}

/// One to eight adjacent seats, in a window that moves through a venue. A venue's demand is inverse to its rank.
fn create_hold(hash: u64, earlier_hold_count: u64) -> Operation {
    let rank = VENUE_COUNT.powf(f64::from((hash >> 8) as u32) / f64::from(u32::MAX)).floor();
    let venue_share = (1.0 + 1.0 / rank).log(VENUE_COUNT);
    let window_start = (earlier_hold_count as f64 * venue_share * SEATS_RELEASED_PER_HOLD) as u64;
    let first_seat = window_start + hash / 8 % WINDOW_SEAT_COUNT;
    let create_seat = |seat: u64| Mutation {
        table: "seats".into(),
        key: (rank as i64, seat.cast_signed()).into(),
        kind: MutationKind::Create { value: hash.to_le_bytes().to_vec().into(), ttl_ms: Some(600_000) },
    };
    let mutations = (first_seat..=first_seat + hash % 8).map(create_seat).collect();
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}
