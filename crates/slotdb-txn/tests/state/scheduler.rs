//! The order in which the scheduler gives submissions to the sequencer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::executor::block_on;
use slotdb_format::ids::{NodeId, WriterId};
use slotdb_format::log::Batch;
use slotdb_format::model::*;
use slotdb_format::segment::{MAX_REFERENCED_BYTES, SEGMENT_LIFETIME_MS};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::EncodedSubmission;
use slotdb_txn::scheduler::*;
use slotdb_txn::{Sequencer, State};

use crate::harness::*;

/// The test plays the node, the workers and the store.
struct Scenario {
    state: State,
    scheduler: Scheduler,
    now: Instant,
    /// Of the next submissions.
    timeout_ms: u32,
    loads: Vec<Load>,
    jobs: Vec<Job>,
    batches: Vec<Arc<Batch>>,
    /// A report has made the nodes send their submissions again.
    has_overflowed: bool,
    are_loads_full: bool,
}

impl Scenario {
    fn start(database: TestDatabase) -> Self {
        Self::start_with_limits(database, SchedulerLimits::default())
    }

    fn start_with_limits(database: TestDatabase, limits: SchedulerLimits) -> Self {
        let limits = SchedulerLimits { min_prepared_bytes: usize::MAX, min_compressed_bytes: usize::MAX, ..limits };
        let (loads, jobs, batches) = Default::default();
        let mut scenario = Self {
            state: database.state,
            scheduler: Scheduler::new(limits),
            now: Instant(1),
            timeout_ms: u32::MAX,
            loads,
            jobs,
            batches,
            has_overflowed: false,
            are_loads_full: false,
        };
        scenario.send_command(Command::AdvanceTime {
            time: database.time,
            awaited_time: Timestamp(0),
            clock: Default::default(),
        });
        scenario.send_command(Command::FinishSearch { started_at: Instant::NEVER, has_damaged_object: false });
        scenario.send_command(Command::Start {
            sequencer: Box::new(Sequencer::new(&scenario.state)),
            inherited: Vec::new(),
        });
        scenario
    }

    fn send_command(&mut self, command: Command) {
        self.send_input(SchedulerInput::Commands(vec![command]));
    }

    fn send_input(&mut self, input: SchedulerInput) {
        self.scheduler.handle_input(self.now, input);
        while self.scheduler.run_step(self.now) <= self.now {}
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                SchedulerOutput::Report(Report::Batch { time, entries, .. }) => {
                    let position =
                        self.batches.last().map_or(self.state.get_position(), |last| last.get_last_position());
                    self.batches.push(Arc::new(Batch {
                        first_position: position.next(),
                        time,
                        entries: entries.entries,
                    }));
                }
                SchedulerOutput::Report(Report::Progress { backlog, .. }) => {
                    self.are_loads_full = backlog.are_loads_full;
                    self.has_overflowed |= backlog.has_overflowed
                }
                SchedulerOutput::Report(_) => {}
                SchedulerOutput::Compute(job) => self.jobs.push(job),
                SchedulerOutput::Load(load) => self.loads.push(load),
            }
        }
    }

    /// Each operation comes with its writer and sequence number.
    fn submit(&mut self, inbox_name: Option<InboxName>, operations: impl IntoIterator<Item = (u128, u64, Operation)>) {
        let encode = |(writer, sequence, operation)| {
            let intent = create_intent(writer, sequence, 0, operation);
            EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent }).with_timeout_ms(self.timeout_ms)
        };
        let submissions = operations.into_iter().map(encode).collect();
        self.send_command(Command::Submit { submissions, inbox_name, received_at: self.now });
    }

    /// Returns the writer of each entry of the next batch.
    fn close_batch(&mut self) -> Vec<u128> {
        let batch_count = self.batches.len();
        self.send_command(Command::CloseBatch);
        let intents = self.batches[batch_count..].iter().flat_map(|batch| batch.entries.iter());
        intents
            .filter_map(|entry| entry.get_intent())
            .map(|(intent_id, _)| intent_id.writer_id)
            .map(|WriterId(id)| id)
            .collect()
    }

    /// Closes a batch in each millisecond, and commits none. Returns the writer of each entry.
    fn close_batches(&mut self, duration_ms: u64) -> Vec<u128> {
        let mut writers = Vec::new();
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            writers.extend(self.close_batch());
        }
        writers
    }

    fn commit_batches(&mut self) {
        self.batches.drain(..).for_each(|batch| self.state.apply_batch(&batch));
        self.send_command(Command::AdvanceState(self.state.get_view()));
    }

    fn finish_loads(&mut self) {
        while let Some(load) = self.loads.pop() {
            self.send_input(SchedulerInput::Completion(block_on(load.execute())));
        }
    }

    /// Returns the number of jobs.
    fn finish_jobs(&mut self) -> usize {
        let mut job_count = 0;
        while let Some(job) = self.jobs.pop() {
            let JobResult::Completion(completion) = job.execute() else { panic!("expected a completion") };
            self.send_input(SchedulerInput::Completion(completion));
            job_count += 1;
        }
        job_count
    }

    fn get_text(&self, table: &str, key: i64) -> String {
        let query = Query::Get { keys: vec![(table.into(), key.into())] };
        let result = block_on(self.state.get_snapshot().execute_query(&query, &[])).unwrap().result;
        let QueryResult::Rows(rows) = result else { panic!("{result:?}") };
        String::from_utf8(rows[0].as_ref().unwrap().value.as_bytes().to_vec()).unwrap()
    }
}

fn create_large_text(count: i64) -> String {
    format!(r#"{{"count":{count},"padding":"{}"}}"#, "x".repeat(1_000_000))
}

fn put_large_row(key: i64) -> Operation {
    write_rows([put_seat(key, &create_large_text(0))])
}

fn put_small_row(key: i64) -> Operation {
    write_rows([put_seat(key, "1")])
}

fn increment_seat(key: i64) -> Mutation {
    mutate_seat(key, MutationKind::Increment { path: "count".into(), delta: 1, floor: None, ceiling: None })
}

#[test]
fn small_submission_passes_large_ones_and_writers_alternate_among_those() {
    let mut scenario = Scenario::start(TestDatabase::new());
    let large = |writer| (0..3).map(move |sequence| (writer, sequence, put_large_row(1)));
    scenario.submit(None, large(1).chain(large(2)).chain([(3, 0, put_small_row(2))]));
    let mut writers = scenario.close_batch();
    assert!(writers.len() <= 3 && writers.contains(&3), "the first batch has {writers:?}");
    writers.extend(scenario.close_batches(200));
    writers.retain(|writer| *writer != 3);
    assert_eq!(writers, [1, 2, 1, 2, 1, 2]);
}

#[test]
fn many_writers_of_one_class_get_the_share_of_one() {
    let mut scenario = Scenario::start(TestDatabase::new());
    let put_row = |byte_count| write_rows([put_seat(1, &format!("\"{}\"", "x".repeat(byte_count)))]);
    scenario.submit(None, (2..400).map(|writer| (writer, 0, put_row(50_000))));
    scenario.close_batch();
    scenario.submit(None, (0..1000).map(|sequence| (1, sequence, put_row(10_000))));
    scenario.close_batches(200);
    let writers = scenario.close_batches(100);
    let small_count = writers.iter().filter(|writer| **writer == 1).count();
    let (small_bytes, large_bytes) = (small_count * 10_000, (writers.len() - small_count) * 50_000);
    assert!((1_500_000..1_800_000).contains(&small_bytes), "small_bytes is {small_bytes}");
    assert!((1_500_000..1_800_000).contains(&large_bytes), "large_bytes is {large_bytes}");
}

#[test]
fn short_submissions_that_take_long_leave_the_base_class() {
    let count_predecessors = |attempt_us: u64| {
        let (mut scenario, reading_count) = (Scenario::start(TestDatabase::new()), AtomicU64::new(0));
        let read_clock = move || Duration::from_micros(reading_count.fetch_add(1, Relaxed) * attempt_us);
        scenario.scheduler.set_cost_clock(CostClock::new(read_clock));
        let slow = (0..1000).map(|index| (2 + u128::from(index % 10), index / 10, put_small_row(1)));
        scenario.submit(None, slow.chain([(1, 0, put_small_row(2))]));
        scenario.close_batches(2).iter().position(|writer| *writer == 1).unwrap()
    };
    assert_eq!(count_predecessors(0), 1000);
    assert!(count_predecessors(200) < 100, "{} submissions precede it", count_predecessors(200));
}

#[test]
fn short_submissions_that_take_long_do_not_wait_for_writers_of_large_rows() {
    let (mut scenario, reading_count) = (Scenario::start(TestDatabase::new()), AtomicU64::new(0));
    // Every attempt takes as long as 25 kB cost, so both kinds have the same level.
    let read_clock = move || Duration::from_micros(reading_count.fetch_add(1, Relaxed) * 100);
    scenario.scheduler.set_cost_clock(CostClock::new(read_clock));
    let put_row = || write_rows([put_seat(1, &format!("\"{}\"", "x".repeat(30_000)))]);
    scenario.submit(None, (2..400).map(|writer| (writer, 0, put_row())));
    scenario.submit(None, (0..500).map(|sequence| (1, sequence, put_small_row(2))));
    let writers = scenario.close_batches(2);
    assert_eq!(writers.iter().filter(|writer| **writer == 1).count(), 500);
    assert!(writers.len() < 550, "the large rows are not paced: {} entries", writers.len());
}

#[test]
fn submission_does_not_get_the_log_time_of_a_stalled_batch() {
    let limits = SchedulerLimits { max_batch_age: Duration::from_millis(40), ..SchedulerLimits::default() };
    let database = TestDatabase::new();
    let start_time = database.time;
    let mut scenario = Scenario::start_with_limits(database, limits);
    for (writer, elapsed_ms) in [(1, 0), (2, 40), (3, 800)] {
        let time = start_time.add_offset_ms(elapsed_ms);
        scenario.send_command(Command::AdvanceTime { time, awaited_time: Timestamp(0), clock: Default::default() });
        scenario.submit(None, [(writer, 0, write_rows([create_seat(writer as i64, "1", Some(1000))]))]);
    }
    assert_eq!([scenario.close_batch(), scenario.close_batch()], [vec![1, 2], vec![3]]);
    let times = Vec::from_iter(scenario.batches.iter().map(|batch| batch.time));
    assert_eq!(times, [start_time, start_time.add_offset_ms(800)]);
}

#[test]
fn full_class_keeps_no_other_class_out() {
    let limits = SchedulerLimits { max_backlog_bytes: 3_500_000, ..SchedulerLimits::default() };
    let mut scenario = Scenario::start_with_limits(TestDatabase::new(), limits);
    scenario.submit(None, [(1, 0, put_small_row(2))]);
    scenario.submit(None, (0..10).map(|sequence| (2, sequence, put_large_row(1))));
    scenario.submit(None, [(3, 0, write_rows([put_seat(3, &format!("\"{}\"", "x".repeat(10_000)))]))]);
    assert_eq!(scenario.close_batches(300), [1, 2, 3, 2, 2, 2]);
    assert_eq!(scenario.scheduler.take_counters().overflow_count, 6);
}

#[test]
fn submission_that_expires_among_the_arrivals_is_not_evaluated_unless_it_is_in_the_inbox() {
    let mut scenario = Scenario::start(TestDatabase::new());
    scenario.timeout_ms = 0;
    scenario.submit(None, [(1, 0, put_small_row(1))]);
    scenario.submit(Some(InboxName { node_id: NodeId(1), number: 1 }), [(2, 0, put_small_row(2))]);
    assert_eq!(scenario.close_batch(), [2]);
}

#[test]
fn retry_with_an_idempotency_key_takes_the_turn_of_its_expired_attempt() {
    let Operation::Transaction(transaction) = put_large_row(2) else { unreachable!() };
    let attempt = Operation::Transaction(Transaction { idempotency_key: Some("key".into()), ..transaction });
    let mut scenario = Scenario::start(TestDatabase::new());
    scenario.submit(None, (10..14).map(|writer| (writer, 0, put_large_row(1))));
    scenario.timeout_ms = 5;
    scenario.submit(None, [(1, 0, attempt.clone()), (2, 0, attempt.clone())]);
    scenario.timeout_ms = 1000;
    scenario.submit(None, (14..17).map(|writer| (writer, 0, put_large_row(1))));
    scenario.submit(None, [(3, 0, attempt.clone()), (4, 0, attempt)]);
    assert_eq!(scenario.close_batches(500), [10, 11, 12, 13, 3, 14, 15, 16, 4]);
    let mut effect_counts =
        scenario.batches.iter().map(|batch| batch.entries.iter().flat_map(|entry| entry.iter_effects()).count());
    assert_eq!(effect_counts.next_back(), Some(0), "the repeat has effects");
}

#[test]
fn loads_of_one_class_leave_a_share_to_another() {
    let mut database = TestDatabase::new();
    database.commit(put_small_row(0));
    database.flush_to_checkpoint();
    let mut scenario = Scenario::start(database);
    scenario.finish_loads();
    let check_rows = |count| create_transaction((0..count).map(|key| check_seat(key, Condition::Exists)).collect(), []);
    scenario.submit(None, [(1, 0, check_rows(1)), (2, 0, check_rows(1))]);
    scenario.finish_loads();
    scenario.submit(None, (1..100).map(|sequence| (2, sequence, check_rows(1000))));
    assert_eq!(scenario.loads.len(), 8);
    scenario.submit(None, (1..100).map(|sequence| (1, sequence, check_rows(1))));
    assert_eq!(scenario.loads.len(), 8 + 99);
}

#[test]
fn row_with_many_short_members_is_scanned_by_a_worker() {
    let mut database = TestDatabase::new();
    let members: String = (0..10_000).map(|index| format!(r#""s{index}":0,"#)).collect();
    database.commit(write_rows([put_seat(1, &format!(r#"{{{members}"count":0}}"#))]));
    let mut scenario = Scenario::start(database);
    scenario.submit(None, [(1, 0, write_rows([increment_seat(1)]))]);
    assert_eq!((scenario.close_batch(), scenario.jobs.len()), (vec![], 1));
}

#[test]
fn short_request_for_a_large_row_is_paced_and_its_uncommitted_bytes_are_bounded() {
    let mut database = TestDatabase::new();
    database.commit(put_large_row(1));
    let mut scenario = Scenario::start(database);
    scenario.submit(None, [(2, 0, put_small_row(2))]);
    let extend = || write_rows([mutate_seat(1, MutationKind::SetExpiry { ttl_ms: None })]);
    scenario.submit(None, (0..40).map(|sequence| (1, sequence, extend())));
    assert_eq!(scenario.close_batches(100), [2, 1, 1, 1, 1]);
    assert_eq!(scenario.close_batches(900).len(), 8);
    scenario.submit(None, [(2, 1, put_small_row(2))]);
    assert_eq!(scenario.batches.last().unwrap().entries.iter().count(), 1);
    scenario.commit_batches();
    // Those commits took a second, so the class drains for a round before it gets its rate again.
    assert_eq!(scenario.close_batches(100), [1]);
    for _ in 0..10 {
        scenario.close_batches(50);
        scenario.commit_batches();
    }
    assert!(scenario.close_batches(100).len() >= 3);
}

#[test]
fn much_json_is_scanned_by_a_worker_while_small_writes_continue() {
    let mut database = TestDatabase::new();
    (1..=3).for_each(|key| _ = database.commit(put_large_row(key)));
    database.commit(write_rows([put_seat(4, r#"{"count":0}"#)]));
    let mut scenario = Scenario::start(database);
    scenario.submit(None, [(1, 0, write_rows([1, 2, 3, 4].map(increment_seat)))]);
    scenario.submit(None, [(2, 0, write_rows([increment_seat(4)]))]);
    assert_eq!((scenario.close_batch(), scenario.jobs.len()), (vec![2], 1));
    let JobResult::Completion(completion) = scenario.jobs.remove(0).execute() else { panic!("expected a completion") };
    scenario.send_input(SchedulerInput::Completion(completion));
    assert_eq!(scenario.close_batch(), [1]);
    scenario.commit_batches();
    assert!(scenario.get_text("seats", 3) == create_large_text(1));
    assert_eq!(scenario.get_text("seats", 4), r#"{"count":2}"#);
}

#[test]
fn checked_row_is_scanned_once_for_each_version() {
    let mut database = TestDatabase::new();
    database.commit(put_large_row(1));
    let mut scenario = Scenario::start(database);
    let hold = |sequence: u64, count: &'static str| {
        let condition = Condition::Field { path: "count".into(), comparison: Comparison::Equal, operand: count.into() };
        (1, sequence, create_transaction(vec![check_seat(1, condition)], [put_seat(2, &sequence.to_string())]))
    };
    scenario.submit(None, [hold(0, "0")]);
    assert_eq!(scenario.finish_jobs(), 1);
    scenario.submit(None, (1..100).map(|sequence| hold(sequence, "0")));
    assert_eq!((scenario.finish_jobs(), scenario.close_batch().len()), (0, 100));
    scenario.submit(None, [(2, 0, write_rows([increment_seat(1)]))]);
    assert_eq!(scenario.finish_jobs(), 1);
    scenario.close_batch();
    scenario.now = scenario.now + Duration::from_millis(100);
    scenario.commit_batches();
    scenario.submit(None, [hold(100, "1")]);
    assert_eq!(scenario.finish_jobs(), 1);
    scenario.submit(None, [hold(101, "1"), hold(102, "0")]);
    assert_eq!((scenario.finish_jobs(), scenario.close_batch().len()), (0, 3));
    scenario.commit_batches();
    assert_eq!(scenario.get_text("seats", 2), "101");
}

#[test]
fn committed_batches_are_released_between_evaluations_on_workers() {
    let mut database = TestDatabase::new();
    (1..=3).for_each(|key| _ = database.commit(put_large_row(key)));
    let mut scenario = Scenario::start(database);
    scenario.submit(None, (0..4).map(|sequence| (1, sequence, write_rows([1, 2, 3].map(increment_seat)))));
    let mut committed_position = scenario.state.get_position();
    for _ in 0..3 {
        let JobResult::Completion(completion) = scenario.jobs.remove(0).execute() else {
            panic!("expected a completion")
        };
        scenario.send_input(SchedulerInput::Completion(completion));
        scenario.now = scenario.now + Duration::from_millis(20);
        assert_eq!((scenario.close_batch(), scenario.jobs.len()), (vec![1], 1));
        assert_eq!(scenario.scheduler.get_released_position(), Some(committed_position));
        scenario.commit_batches();
        committed_position = scenario.state.get_position();
    }
}

#[test]
fn waiting_submission_is_dropped_unless_its_node_sends_it_again() {
    let mut scenario = Scenario::start(TestDatabase::new());
    scenario.timeout_ms = 10_000;
    // The class's rate admits five within the first 8 s. The others still wait when they are 16 s old.
    scenario.submit(None, (1..=9).map(|writer| (writer, 0, put_large_row(1))));
    scenario.now = scenario.now + Duration::from_secs(8);
    scenario.submit(None, [(8, 0, put_large_row(1))]);
    scenario.now = scenario.now + Duration::from_secs(8);
    assert_eq!(scenario.close_batches(100), [1, 2, 3, 4, 5, 8]);
    scenario.commit_batches();
    assert!(scenario.close_batches(1000).is_empty());
}

#[test]
fn write_waits_for_an_inbox_insert_of_its_key_that_waits_for_a_load() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    let mut scenario = Scenario::start(database);
    let insert = |text| Operation::Insert(create_insert("orders", 1, text));
    scenario.finish_loads();
    scenario.submit(Some(InboxName { node_id: NodeId(1), number: 1 }), [(1, 0, insert("\"stored\""))]);
    scenario.submit(None, [(2, 0, insert("\"later\""))]);
    assert_eq!(scenario.loads.len(), 1);
    scenario.finish_loads();
    assert_eq!(scenario.close_batch(), [1, 2]);
    scenario.commit_batches();
    assert_eq!(scenario.get_text("orders", 1), "\"stored\"");
}

#[test]
fn range_deletion_waits_for_an_inbox_insert_in_its_range_that_waits_for_a_load() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    let mut scenario = Scenario::start(database);
    let kind = MutationKind::DeleteRange(Box::new(RangeDeletion { range: KeyRange::between(0, 5), limit: None }));
    let insert = Operation::Insert(create_insert("orders", 1, "1"));
    scenario.finish_loads();
    scenario.submit(Some(InboxName { node_id: NodeId(1), number: 1 }), [(1, 0, insert)]);
    scenario.submit(None, [(2, 0, write_rows([Mutation { table: "orders".into(), key: Key::default(), kind }]))]);
    assert_eq!(scenario.loads.len(), 1);
    scenario.finish_loads();
    assert_eq!(scenario.close_batch(), [1, 2]);
}

#[test]
fn purge_follows_the_removal_of_the_rows_that_had_expired_at_its_arrival() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..1000).map(|key| create_seat(key, "1", Some(1000)))));
    database.commit(write_rows([create_seat(1000, "1", Some(60_000))]));
    let time = database.time + Duration::from_secs(2);
    let mut scenario = Scenario::start(database);
    scenario.send_command(Command::AdvanceTime { time, awaited_time: Timestamp(0), clock: Default::default() });
    scenario.submit(None, [(1, 0, Operation::Purge { position: None })]);
    let (keyspace, mut removal_count) = (scenario.state.get_catalog().find_keyspace(&"seats".into(), None).unwrap(), 0);
    for _ in 0..100 {
        scenario.now = scenario.now + BACKGROUND_INTERVAL;
        scenario.finish_loads();
        scenario.close_batch();
        for (_, entry) in scenario.batches.iter().flat_map(|batch| batch.iter_entries()) {
            if entry.origin.is_some() {
                assert_eq!(removal_count, 1000);
                return;
            }
            removal_count += entry.effects.iter().filter(|effect| effect.key.keyspace == keyspace).count();
        }
        scenario.commit_batches();
    }
    panic!("the purge has no entry");
}

#[test]
fn background_work_keeps_its_rate_in_short_batches_and_yields_to_other_writes() {
    let mut database = TestDatabase::new();
    for first_key in (0..40_000).step_by(1000) {
        database.commit(write_rows((first_key..first_key + 1000).map(|key| put_seat(key, r#"{"n":1}"#))));
    }
    let mut scenario = Scenario::start(database);
    scenario.submit(None, [(1, 0, create_index("seats", "n", false))]);
    scenario.finish_loads();
    assert_eq!(scenario.close_batch(), [1]);
    scenario.now = scenario.now + BACKGROUND_INTERVAL;
    scenario.commit_batches();
    scenario.finish_loads();
    // Beside a small write in each batch, and then alone.
    let [busy_count, idle_count] = [true, false].map(|is_busy| {
        let batch_count = scenario.batches.len();
        for sequence in 0..40 {
            scenario.submit(
                None,
                is_busy.then(|| (2, sequence, Operation::Insert(create_insert("orders", sequence as i64, "1")))),
            );
            scenario.close_batches(1);
            scenario.finish_loads();
        }
        scenario.batches[batch_count..].iter().map(|batch| batch.entries.get_effect_locations().len()).sum::<usize>()
    });
    assert!((2000..7000).contains(&busy_count), "40 ms beside other writes have {busy_count} effects");
    assert!((12_000..28_000).contains(&idle_count), "40 ms alone have {idle_count} effects");
}

/// The new scheduler has had no search of the inbox.
fn restart_scheduler(scenario: &mut Scenario) {
    scenario.scheduler = Scheduler::new(SchedulerLimits { min_compressed_bytes: usize::MAX, ..Default::default() });
    let sequencer = Box::new(Sequencer::new(&scenario.state));
    scenario.send_command(Command::Start { sequencer, inherited: Vec::new() });
}

#[test]
fn allocation_from_a_direct_pool_waits_for_a_search_of_the_inbox() {
    let mut scenario = Scenario::start(TestDatabase::new());
    restart_scheduler(&mut scenario);
    let kind = MutationKind::Allocate(Box::new(Allocation::new("orders", 1, create_json("{}"))));
    scenario.submit(None, [(1, 0, write_rows([mutate_seat(Key::default(), kind)]))]);
    scenario.finish_loads();
    let intent = create_intent(2, 0, 0, Operation::Insert(create_insert("orders", 7, "{}")));
    let submissions = [EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })].into_iter().collect();
    scenario.send_command(Command::Fold(vec![(InboxName { node_id: NodeId(1), number: 1 }, submissions)]));
    scenario.finish_loads();
    scenario.send_command(Command::FinishSearch { started_at: Instant::NEVER, has_damaged_object: false });
    scenario.finish_loads();
    assert_eq!(scenario.close_batch(), [2, 1]);
    scenario.commit_batches();
    assert_eq!(scenario.get_text("seats", 7), "{}");
}

/// Returns the writers of the entries that follow.
fn finish_search(scenario: &mut Scenario, started_at: Instant, has_damaged_object: bool) -> Vec<u128> {
    scenario.send_command(Command::FinishSearch { started_at, has_damaged_object });
    scenario.finish_loads();
    // Without an entry, the request for a batch would remain.
    scenario.send_command(Command::AppendTick);
    scenario.close_batch()
}

#[test]
fn name_of_a_direct_table_is_reused_only_after_a_later_search_of_every_object() {
    for is_found in [false, true] {
        let mut scenario = Scenario::start(TestDatabase::new());
        scenario.submit(None, [(1, 0, Operation::DropTable { name: "orders".into() })]);
        assert_eq!(finish_search(&mut scenario, Instant(0), false), [1]);
        let operation = Operation::CreateTable { name: "orders".into(), options: Default::default() };
        let intent = create_intent(2, 0, 0, operation);
        let submissions = [EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })].into_iter().collect();
        scenario.send_command(match is_found {
            true => Command::Fold(vec![(InboxName { node_id: NodeId(1), number: 1 }, submissions)]),
            false => Command::Submit { submissions, inbox_name: None, received_at: scenario.now },
        });
        assert_eq!(finish_search(&mut scenario, Instant(500_000), false), [], "is_found is {is_found}");
        assert_eq!(finish_search(&mut scenario, Instant(2_000_000), true), [], "is_found is {is_found}");
        assert_eq!(finish_search(&mut scenario, Instant(2_000_000), false), [2], "is_found is {is_found}");
    }
}

#[test]
fn listing_in_a_takeover_releases_only_earlier_writes_of_ordinary_tables() {
    let mut scenario = Scenario::start(TestDatabase::new());
    restart_scheduler(&mut scenario);
    let insert_seat = |key| Operation::Insert(create_insert("seats", key, "{}"));
    scenario.submit(None, [(1, 0, Operation::DropTable { name: "orders".into() }), (2, 0, insert_seat(1))]);
    scenario.now = Instant(2);
    scenario.submit(None, [(3, 0, insert_seat(2))]);
    scenario.finish_loads();
    scenario.send_command(Command::FinishListing { started_at: Instant(2), log_time: Timestamp::MAX });
    scenario.finish_loads();
    assert_eq!(scenario.close_batch(), [2]);
    assert_eq!(finish_search(&mut scenario, Instant::NEVER, false), [1, 3]);
}

/// Writer 1 has a queue of 200 bulk rows of 10 kB, and then sends `operation`. Returns how many of them precede it.
fn count_bulk_rows_before(operation: Operation) -> usize {
    let mut scenario = Scenario::start(TestDatabase::new());
    let text = format!("\"{}\"", "x".repeat(10_000));
    scenario.submit(None, [(2, 0, put_small_row(2))]);
    scenario.submit(None, (0..200).map(|sequence| (1, sequence, write_rows([put_seat(1, &text)]))));
    scenario.submit(None, [(1, 200, operation)]);
    scenario.close_batches(200);
    let entries = scenario.batches.iter().flat_map(|batch| batch.iter_entry_refs());
    entries.take_while(|(_, entry)| entry.get_intent().is_none_or(|(id, _)| id.sequence.0 != 200)).count() - 1
}

#[test]
fn confirmation_passes_the_bulk_rows_of_its_own_writer() {
    let create_confirmation = |check_count: i64, value_bytes: usize| {
        let create_check =
            |key: i64| Check::Row { table: "seats".into(), key: key.into(), condition: Condition::Absent };
        let mutations = vec![put_seat(3, &format!("\"{}\"", "x".repeat(value_bytes)))];
        let checks = (100..100 + check_count).map(create_check).collect();
        Operation::Transaction(Transaction { checks, mutations, idempotency_key: None })
    };
    assert_eq!(count_bulk_rows_before(create_confirmation(0, 10_000)), 200);
    for (check_count, value_bytes) in [(1, 10_000), (40, 1)] {
        let row_count = count_bulk_rows_before(create_confirmation(check_count, value_bytes));
        assert!(row_count < 100, "row_count is {row_count} for check_count {check_count}");
    }
}

#[test]
fn values_that_a_node_has_admitted_in_urgent_writes_are_not_paced_again() {
    for (min_admitted_value_bytes, ttl_ms, is_paced) in
        [(256, Some(1000), false), (256, None, true), (usize::MAX, Some(1000), true)]
    {
        let limits = SchedulerLimits { min_admitted_value_bytes, ..Default::default() };
        let mut scenario = Scenario::start_with_limits(TestDatabase::new(), limits);
        let text = format!("\"{}\"", "x".repeat(10_000));
        scenario.submit(None, [(2, 0, put_small_row(1000))]);
        scenario.submit(None, (0..300).map(|key| (1, key as u64, write_rows([create_seat(key, &text, ttl_ms)]))));
        assert_eq!(scenario.close_batch().len() < 301, is_paced, "{min_admitted_value_bytes} and {ttl_ms:?}");
    }
}

/// `operation` is intent `sequence` of writer 1, with all values in a segment.
fn separate_operation(database: &mut TestDatabase, sequence: u64, operation: Operation) -> EncodedSubmission {
    database.min_separated_bytes = Some(1);
    database.separate_values(&Submission { unfolded: Vec::new(), intent: create_intent(1, sequence, 0, operation) })
}

#[test]
fn batch_references_at_most_its_limit_and_separated_values_are_not_paced() {
    let mut database = TestDatabase::new();
    let submissions = (0..70).map(|key| separate_operation(&mut database, key as u64, put_large_row(key))).collect();
    let mut scenario = Scenario::start(database);
    scenario.send_command(Command::Submit { submissions, inbox_name: None, received_at: scenario.now });
    assert_eq!(scenario.close_batches(3).len(), 70);
    let sizes = Vec::from_iter(scenario.batches.iter().map(|batch| batch.entries.get_referenced_bytes()));
    assert!(sizes.iter().all(|size| (1..=MAX_REFERENCED_BYTES).contains(size)), "{sizes:?}");
}

/// A worker evaluates it, so its loads are requested by a copy of the sequencer.
#[test]
fn large_range_deletion_finishes_although_each_load_is_followed_by_a_new_reference_in_its_range() {
    const MAX_LOAD_COUNT: i64 = 10;
    let (mut database, text) = (TestDatabase::new(), format!(r#"{{"a":1,"padding":"{}"}}"#, "x".repeat(1000)));
    database.commit(create_index("seats", "a", false));
    database.min_separated_bytes = Some(1);
    for first_key in [0, 1000, 2000, 3000] {
        database.commit(write_rows((first_key..first_key + 1000).map(|key| put_seat(key, &text))));
    }
    let separate_put = |key: i64| separate_operation(&mut database, key as u64, write_rows([put_seat(-key, &text)]));
    let puts = Vec::from_iter((1..=MAX_LOAD_COUNT).map(separate_put));
    let mut scenario = Scenario::start(database);
    let deletion = MutationKind::DeleteRange(RangeDeletion { range: KeyRange::all(), limit: None }.into());
    scenario.submit(None, [(77, 0, write_rows([mutate_seat(Key::from_encoded(Default::default()), deletion)]))]);
    let mut job_count = 0;
    for put in puts {
        let deletion_loads = std::mem::take(&mut scenario.loads);
        scenario.send_command(Command::Submit {
            submissions: vec![put].into(),
            inbox_name: None,
            received_at: scenario.now,
        });
        scenario.finish_loads();
        for load in deletion_loads {
            scenario.send_input(SchedulerInput::Completion(block_on(load.execute())));
        }
        job_count += scenario.finish_jobs();
        if scenario.close_batches(100).contains(&77) {
            return assert!(job_count > 0);
        }
    }
    panic!("the deletion needs more than {MAX_LOAD_COUNT} loads");
}

#[test]
fn copy_with_a_new_segment_is_not_merged_into_an_expired_one() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    let expiring = separate_operation(&mut database, 0, put_small_row(1));
    let later_time = Timestamp(database.time.0 + SEGMENT_LIFETIME_MS + 1);
    database.segment_lead_ms = later_time.get_offset_ms(database.time);
    let renewed = separate_operation(&mut database, 0, put_small_row(1));
    let mut scenario = Scenario::start(database);
    let submit = |submission| Command::Submit {
        submissions: vec![submission].into(),
        inbox_name: None,
        received_at: Instant(1),
    };
    scenario.send_command(submit(expiring));
    scenario.send_command(Command::AdvanceTime {
        time: later_time,
        awaited_time: Timestamp(0),
        clock: Default::default(),
    });
    scenario.send_command(submit(renewed));
    scenario.finish_loads();
    assert_eq!((scenario.close_batch(), scenario.has_overflowed), (vec![1], false));
    scenario.commit_batches();
    assert_eq!(scenario.get_text("seats", 1), "1");
}

#[test]
fn hold_passes_a_backlog_of_forwarded_orders_but_no_inbox_object() {
    let mut scenario = Scenario::start(TestDatabase::new());
    let text = format!(r#""{}""#, "x".repeat(1000));
    let create_order = |key: i64| Operation::Insert(create_insert("orders", key, &text));
    let create_command = |writer: u128, inbox_name, operations: Vec<Operation>| {
        let intents = (0..).zip(operations).map(|(sequence, operation)| create_intent(writer, sequence, 0, operation));
        let submissions = intents.map(|intent| EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent }));
        Command::Submit { submissions: submissions.collect(), inbox_name, received_at: Instant(1) }
    };
    scenario.send_input(SchedulerInput::Commands(vec![
        create_command(1, None, (0..100).map(create_order).collect()),
        create_command(2, None, vec![create_order(100)]),
        create_command(3, None, vec![put_small_row(1)]),
        create_command(4, None, vec![put_small_row(2)]),
        create_command(5, Some(InboxName { node_id: NodeId(1), number: 1 }), vec![create_order(101)]),
        create_command(6, None, vec![create_order(102)]),
        create_command(7, None, vec![put_small_row(3)]),
    ]));
    let mut writers = scenario.close_batch();
    writers.dedup();
    assert_eq!(writers, [1, 3, 4, 2, 5, 7, 6]);
}

#[test]
fn hold_passes_the_orders_that_wait_for_their_loads_and_the_leader_learns_of_the_wait() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..5).map(|key| put_seat(key, "1"))));
    database.flush_to_checkpoint();
    let mut scenario =
        Scenario::start_with_limits(database, SchedulerLimits { max_load_bytes: 1, ..Default::default() });
    let orders = (0..4).map(|key| (key as u128 + 1, 0, Operation::Insert(create_insert("seats", key, "2"))));
    scenario.submit(None, orders.chain([(5, 0, write_rows([create_seat(4, "2", Some(1000))]))]));
    assert!(scenario.are_loads_full);
    scenario.finish_loads();
    assert_eq!((scenario.close_batch(), scenario.are_loads_full), (vec![1, 5, 2, 3, 4], false));
}
