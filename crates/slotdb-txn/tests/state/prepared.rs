//! Workers probe and evaluate on a state that changes before their submissions are sequenced. Each batch must be,
//! byte for byte, what a second sequencer gets by evaluating the same intents one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::ids::IntentId;
use slotdb_format::log::{Entries, StoredOutcome};
use slotdb_format::model::*;
use slotdb_format::segment::SEGMENT_LIFETIME_MS;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::EncodedSubmission;
use slotdb_txn::Sequencer;
use slotdb_txn::scheduler::*;

use crate::harness::*;
use crate::steps::{Step, generate_step};

/// The test plays the node and the workers. It runs no background job.
struct Scenario {
    /// Evaluates each batch again. The scheduler reads its state.
    serial: TestDatabase,
    scheduler: Scheduler,
    now: Instant,
    time: Timestamp,
    jobs: Vec<Job>,
    intents: BTreeMap<IntentId, Intent>,
    /// Each of `intents` as its node has forwarded it.
    forwarded: BTreeMap<IntentId, EncodedSubmission>,
    outcomes: Vec<(IntentId, StoredOutcome)>,
}

impl Scenario {
    fn start(serial: TestDatabase) -> Self {
        Self::start_with_limits(serial, SchedulerLimits { max_unawaited_bytes: 0, ..Default::default() })
    }

    fn start_with_limits(serial: TestDatabase, limits: SchedulerLimits) -> Self {
        let limits = SchedulerLimits { min_prepared_bytes: 0, min_compressed_bytes: usize::MAX, ..limits };
        let (sequencer, time) = (Box::new(Sequencer::new(&serial.state)), serial.time);
        let (now, jobs, intents, forwarded, outcomes) = Default::default();
        let mut scenario =
            Self { serial, scheduler: Scheduler::new(limits), now, time, jobs, intents, forwarded, outcomes };
        scenario.send_command(Command::FinishSearch { started_at: Instant::NEVER, has_damaged_object: false });
        scenario.send_command(Command::Start { sequencer, inherited: Vec::new() });
        scenario
    }

    fn send_command(&mut self, command: Command) {
        let advance_time =
            Command::AdvanceTime { time: self.time, awaited_time: Timestamp(0), clock: Default::default() };
        self.send_input(SchedulerInput::Commands(vec![advance_time, command]));
    }

    fn send_input(&mut self, input: SchedulerInput) {
        self.now = self.now + Duration::from_millis(1);
        let now = self.now;
        self.scheduler.handle_input(now, input);
        while self.scheduler.run_step(now) <= now {}
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                SchedulerOutput::Report(Report::Batch { time, entries, .. }) => {
                    self.check_batch(time, &entries.entries)
                }
                SchedulerOutput::Compute(job) => self.jobs.push(job),
                SchedulerOutput::Load(load) if !load.is_background() => {
                    self.send_input(SchedulerInput::Completion(block_on(load.execute())));
                }
                SchedulerOutput::Report(_) | SchedulerOutput::Load(_) => {}
            }
        }
    }

    fn check_batch(&mut self, time: Timestamp, entries: &Entries) {
        self.serial.time = time;
        for entry in entries.iter() {
            match entry.get_origin() {
                Some(origin) => {
                    self.serial.sequence_forwarded(&self.forwarded[&origin.intent_id]);
                    self.outcomes.push((origin.intent_id, origin.outcome));
                }
                None => self.serial.sequencer.append_tick(time),
            }
        }
        self.serial.close_batch();
        let expected = self.serial.uncommitted.back().unwrap();
        // Only a sequencer whose load was overtaken by a write logs that row inline.
        let inlined = [entries, &expected.entries].map(|entries| self.serial.inline_entries(entries));
        assert_eq!((time, &inlined[0]), (expected.time, &inlined[1]));
    }

    fn submit_intents(&mut self, intents: Vec<Intent>) {
        self.intents.extend(intents.iter().map(|intent| (intent.id, intent.clone())));
        let encode = |intent: Intent| {
            let forwarded = self.forwarded.entry(intent.id);
            forwarded
                .or_insert_with(|| self.serial.separate_values(&Submission { unfolded: Vec::new(), intent }))
                .clone()
        };
        let submissions = intents.into_iter().map(encode).collect();
        self.send_command(Command::Submit { submissions, inbox_name: None, received_at: self.now });
    }

    /// The operations are one group, of the writer that `TestDatabase::new` has used.
    fn submit_operations(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let numbered = (1000 + self.intents.len() as u64..).zip(operations);
        self.submit_intents(numbered.map(|(sequence, operation)| create_intent(0, sequence, 0, operation)).collect());
    }

    fn finish_job(&mut self) {
        if let Some(JobResult::Completion(completion)) = self.jobs.pop().map(Job::execute) {
            self.send_input(SchedulerInput::Completion(completion));
        }
    }

    fn finish_jobs(&mut self) {
        while !self.jobs.is_empty() {
            self.finish_job();
        }
    }

    fn change_state(&mut self, change: impl FnOnce(&mut TestDatabase)) {
        change(&mut self.serial);
        self.send_command(Command::AdvanceState(self.serial.state.get_view()));
    }

    /// Sequences `operations`, and leaves them in the open batch.
    fn sequence_operations(&mut self, operations: impl IntoIterator<Item = Operation>) {
        self.submit_operations(operations);
        self.finish_jobs();
    }

    fn commit_all(&mut self) {
        self.finish_jobs();
        self.send_command(Command::CloseBatch);
        self.change_state(TestDatabase::commit_all);
    }

    /// The numbers of valid and of invalid entries of workers since the last call.
    fn take_counts(&mut self) -> (u64, u64) {
        let counters = self.scheduler.take_counters();
        (counters.valid_entry_count, counters.invalid_entry_count)
    }

    fn is_last_committed(&self) -> bool {
        self.outcomes.last().unwrap().1 == StoredOutcome::Committed
    }
}

/// The sequencer has looked the writer's record up, which a worker's entry needs.
fn start_with_known_writer(serial: TestDatabase) -> Scenario {
    let mut scenario = Scenario::start(serial);
    scenario.sequence_operations([write_rows([])]);
    scenario.commit_all();
    scenario.take_counts();
    scenario
}

fn insert_seat(key: i64, text: &str) -> Operation {
    Operation::Insert(create_insert("seats", key, text))
}

fn hold_seats<const N: usize>(keys: [i64; N]) -> Operation {
    write_rows(keys.map(|key| create_seat(key, "2", Some(1000))))
}

#[test]
fn only_a_hold_that_read_an_uncommitted_row_is_evaluated_again() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    scenario.sequence_operations([hold_seats([1, 2])]);
    scenario.commit_all();
    scenario.sequence_operations([hold_seats([3, 4]), hold_seats([0, 1])]);
    assert_eq!(scenario.take_counts(), (3, 0));
    scenario.sequence_operations([hold_seats([5, 4]), hold_seats([6, 7])]);
    assert_eq!(scenario.take_counts(), (1, 1));
    scenario.commit_all();
    let are_committed = scenario.outcomes.iter().map(|(_, outcome)| *outcome == StoredOutcome::Committed);
    assert_eq!(Vec::from_iter(are_committed), [true, true, true, false, false, true]);
}

#[test]
fn entry_of_a_worker_is_appended_only_until_its_segment_expires() {
    // The delays are before the worker starts, and before the batch does.
    for (delays_ms, expected_count) in
        [([SEGMENT_LIFETIME_MS - 5, 5], 1), ([SEGMENT_LIFETIME_MS + 1, 0], 0), ([SEGMENT_LIFETIME_MS, 1], 0)]
    {
        let mut scenario = start_with_known_writer(TestDatabase::new());
        scenario.serial.min_separated_bytes = Some(1);
        scenario.outcomes.clear();
        scenario.time.0 += delays_ms[0];
        scenario.submit_operations([insert_seat(1, "[1]")]);
        scenario.time.0 += delays_ms[1];
        scenario.send_command(Command::AppendTick);
        scenario.commit_all();
        assert_eq!(
            (scenario.outcomes.len(), scenario.take_counts().0),
            (expected_count, expected_count as u64),
            "{delays_ms:?}"
        );
    }
}

#[test]
fn insert_with_a_reference_gets_its_index_entries_unless_its_unique_key_is_taken() {
    let mut serial = TestDatabase::new();
    serial.commit(create_index("seats", "code", true));
    serial.commit(create_index("seats", "cart", false));
    serial.finish_background_work();
    serial.commit_all();
    let mut scenario = start_with_known_writer(serial);
    scenario.serial.min_separated_bytes = Some(1);
    scenario.outcomes.clear();
    let create_row = |key, code: u32| insert_seat(key, &format!(r#"{{"cart":7,"code":{code}}}"#));
    scenario.sequence_operations([create_row(1, 10), insert_seat(2, "{}"), create_row(3, 10), create_row(1, 11)]);
    assert_eq!(scenario.take_counts(), (2, 2));
    scenario.commit_all();
    scenario.sequence_operations([create_row(4, 10), create_row(5, 12)]);
    scenario.commit_all();
    let are_committed = scenario.outcomes.iter().map(|(_, outcome)| *outcome == StoredOutcome::Committed);
    assert_eq!(Vec::from_iter(are_committed), [true, true, false, false, false, true]);
    for index in ["code", "cart"] {
        assert_eq!(scenario.serial.scan_keys("seats", Some(index), KeyRange::all()), [Key::from(1), Key::from(5)]);
    }
}

#[test]
fn entry_of_a_worker_is_valid_at_later_times_until_its_result_changes() {
    let mutations = vec![put_seat(2, "1")];
    let keyed_put =
        Operation::Transaction(Transaction { mutations, idempotency_key: Some("k".into()), ..Default::default() });
    // The hold of seat 1 expires at log time 2000, to which the time of the idempotency key is rounded up too.
    for (operation, batch_time, expected_counts) in [
        (hold_seats([0, 1]), 1999, (1, 0)),
        (hold_seats([0, 1]), 2000, (0, 1)),
        (hold_seats([2]), 1501, (0, 1)),
        (keyed_put.clone(), 2000, (1, 0)),
        (keyed_put, 2001, (0, 1)),
    ] {
        let mut serial = TestDatabase::new();
        serial.commit(hold_seats([1]));
        let mut scenario = start_with_known_writer(serial);
        scenario.time = Timestamp(1500);
        scenario.submit_operations([operation.clone()]);
        scenario.time = Timestamp(batch_time);
        scenario.send_command(Command::AppendTick);
        scenario.commit_all();
        assert_eq!(scenario.take_counts(), expected_counts, "{operation:?} at {batch_time}");
    }
}

#[test]
fn worker_evaluates_one_write_of_a_hot_row_in_each_group() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    let increment = MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None };
    scenario.sequence_operations(vec![write_rows([mutate_seat(1, increment)]); 50]);
    scenario.commit_all();
    assert_eq!(scenario.take_counts(), (1, 0));
    assert_eq!(scenario.serial.get_text("seats", 1).unwrap(), r#"{"n":50}"#);
}

#[test]
fn batch_waits_for_the_stages_that_assume_its_time_and_later_stages_assume_the_next() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    scenario.time.0 += 5;
    let first_time = scenario.time;
    scenario.sequence_operations([hold_seats([1])]);
    scenario.time.0 += 5;
    scenario.submit_operations([hold_seats([2])]);
    scenario.send_command(Command::CloseBatch);
    assert!(scenario.serial.uncommitted.is_empty());
    scenario.submit_operations([hold_seats([3])]);
    let second_time = scenario.time;
    scenario.finish_job();
    scenario.time.0 += 5;
    scenario.finish_jobs();
    scenario.send_command(Command::CloseBatch);
    let batches = scenario.serial.uncommitted.iter().map(|batch| (batch.time, batch.entries.len()));
    assert_eq!(Vec::from_iter(batches), [(first_time, 2), (second_time, 1)]);
    assert_eq!(scenario.take_counts(), (3, 0));
}

#[test]
fn batch_waits_only_for_large_stages() {
    for (row_count, expected_batch_count) in [(1, 1), (300, 0)] {
        let mut scenario = Scenario::start_with_limits(TestDatabase::new(), SchedulerLimits::default());
        scenario.sequence_operations([hold_seats([0])]);
        scenario.time.0 += 5;
        scenario.submit_operations((1..=row_count).map(|key| write_rows([put_seat(key, &"1".repeat(250))])));
        scenario.send_command(Command::CloseBatch);
        assert_eq!(scenario.serial.uncommitted.len(), expected_batch_count);
        scenario.commit_all();
        assert_eq!(scenario.outcomes.len(), 1 + row_count as usize);
    }
}

#[test]
fn batch_waits_for_its_stages_behind_one_that_assumes_no_time() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    scenario.time.0 += 5;
    scenario.sequence_operations([hold_seats([1])]);
    scenario.time.0 += 5;
    scenario.submit_operations([insert_seat(0, &format!("\"{}\"", "x".repeat(5000)))]);
    // While a job runs, a few submissions would start no other.
    scenario.submit_operations((2..402).map(|key| write_rows([put_seat(key, &"1".repeat(250))])));
    assert_eq!(scenario.jobs.len(), 2);
    scenario.send_command(Command::CloseBatch);
    scenario.finish_jobs();
    let (valid_count, invalid_count) = scenario.take_counts();
    assert!(valid_count + invalid_count == 401 && invalid_count < 5, "invalid_count is {invalid_count}");
}

#[test]
fn row_committed_while_a_worker_runs_is_found_wherever_it_is_stored() {
    let changes: [fn(&mut TestDatabase); 3] =
        [|_| {}, |database| database.seal_layers(true), TestDatabase::flush_to_checkpoint];
    for operation in [insert_seat(1, "2"), hold_seats([0, 1, 2])] {
        for change in changes {
            let mut scenario = start_with_known_writer(TestDatabase::new());
            scenario.sequence_operations([insert_seat(1, "1")]);
            scenario.send_command(Command::CloseBatch);
            scenario.submit_operations([operation.clone()]);
            let JobResult::Completion(completion) = scenario.jobs.remove(0).execute() else { panic!("no completion") };
            scenario.change_state(TestDatabase::commit_all);
            scenario.change_state(change);
            scenario.send_input(SchedulerInput::Completion(completion));
            scenario.commit_all();
            assert!(!scenario.is_last_committed());
        }
    }
}

#[test]
fn index_created_earlier_in_the_group_gets_the_rows() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    let put_row = write_rows([put_seat(2, r#"{"cart":8}"#)]);
    scenario.sequence_operations([create_index("seats", "cart", false), insert_seat(1, r#"{"cart":7}"#), put_row]);
    scenario.commit_all();
    assert_eq!(scenario.serial.scan_keys("seats", Some("cart"), KeyRange::all()), [Key::from(1), Key::from(2)]);
}

#[test]
fn range_check_sees_an_uncommitted_write() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    let position = scenario.serial.state.get_position();
    let check = Check::RangeUnchanged { table: "seats".into(), index: None, range: KeyRange::all(), position };
    scenario.sequence_operations([insert_seat(1, "1"), create_transaction(vec![check], [put_seat(2, "2")])]);
    scenario.commit_all();
    assert!(!scenario.is_last_committed());
}

#[test]
fn intent_aborted_while_a_worker_runs_writes_nothing() {
    for operation in [insert_seat(1, "1"), hold_seats([1])] {
        let mut scenario = start_with_known_writer(TestDatabase::new());
        let abort = create_intent(0, 2000, 0, Operation::Abort);
        scenario.submit_intents(vec![abort.clone(), create_intent(0, 2000, 0, operation)]);
        scenario.intents.insert(abort.id, abort.clone());
        scenario.commit_all();
        assert_eq!(scenario.outcomes[1..], [(abort.id, StoredOutcome::Aborted)]);
    }
}

proptest! {
    #[test]
    fn batches_equal_those_of_serial_evaluation(steps in vec(generate_step(), 1..300)) {
        run_history(steps, None);
    }

    #[test]
    fn batches_with_references_equal_those_of_serial_evaluation(steps in vec(generate_step(), 1..300)) {
        run_history(steps, Some(1));
    }
}

#[cfg(debug_assertions)]
#[test]
fn the_comparison_detects_planted_bugs() {
    use proptest::strategy::ValueTree;
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    for bug in [PlantedBug::ValidateFirstReadOnly, PlantedBug::IgnorePreparedTime, PlantedBug::TrustStaleProbe] {
        set_planted_bug(Some(bug));
        let mut runner = proptest::test_runner::TestRunner::deterministic();
        let mut histories = (0..200).map(|_| vec(generate_step(), 300).new_tree(&mut runner).unwrap().current());
        let is_detected = histories.any(|steps| std::panic::catch_unwind(|| run_history(steps, None)).is_err());
        assert!(is_detected, "{bug:?} was not detected");
    }
}

/// The steps that read or replace the leader finish a job here.
fn run_history(steps: Vec<Step>, min_separated_bytes: Option<usize>) {
    let mut serial = TestDatabase::new();
    // No node stores the values of an expired segment again here.
    (serial.min_separated_bytes, serial.segment_lead_ms) = (min_separated_bytes, 1 << 40);
    serial.commit(create_index("seats", "u", true));
    let mut scenario = Scenario::start(serial);
    for step in steps {
        match step {
            Step::Submit { writer, operation, .. } | Step::SubmitOldId { writer, operation, .. } => {
                let sequence = scenario.intents.len() as u64;
                scenario.submit_intents(vec![create_intent(writer, sequence, 0, remove_range_reads(operation))]);
            }
            Step::Repeat { .. } if scenario.intents.is_empty() => {}
            Step::Repeat { intent, has_new_id } => {
                let intent = scenario.intents.values().nth(intent.index(scenario.intents.len())).unwrap().clone();
                match has_new_id {
                    true => scenario.submit_operations([intent.operation]),
                    false => scenario.submit_intents(vec![intent]),
                }
            }
            Step::CloseBatch => scenario.send_command(Command::CloseBatch),
            Step::CommitBatch => scenario.change_state(TestDatabase::commit_batch),
            Step::CommitAll => scenario.commit_all(),
            Step::SealLayer { is_leader } => scenario.change_state(|serial| serial.seal_layers(is_leader)),
            Step::WriteCheckpoint { is_leader } => scenario.serial.write_checkpoint(is_leader),
            Step::InstallCheckpoint => scenario.change_state(TestDatabase::install_checkpoint),
            Step::AdvanceTime { duration_ms } => scenario.time.0 += duration_ms,
            // A tick starts a batch at the current time, whatever the stages assume.
            Step::RunBackgroundWork => scenario.send_command(Command::AppendTick),
            _ => scenario.finish_job(),
        }
    }
    (0..3).for_each(|_| scenario.commit_all());
    let logged_ids = BTreeSet::from_iter(scenario.outcomes.iter().map(|(intent_id, _)| intent_id));
    assert_eq!(logged_ids, BTreeSet::from_iter(scenario.intents.keys()));
}

/// The entry of an operation that reads a range may depend on the checkpoint, which the two sequencers get at
/// different positions. No worker evaluates it.
fn remove_range_reads(mut operation: Operation) -> Operation {
    match &mut operation {
        Operation::Transaction(transaction) => transaction.checks.retain(|check| matches!(check, Check::Row { .. })),
        Operation::CreateIndex { .. } => operation = Operation::Abort,
        _ => {}
    }
    operation
}

#[test]
fn copies_of_sequenced_submissions_are_not_evaluated_once_one_was_found() {
    let mut scenario = start_with_known_writer(TestDatabase::new());
    let intents = Vec::from_iter((1..=50).map(|key| create_intent(0, 2000 + key as u64, 0, hold_seats([key]))));
    let counts = [(); 3].map(|()| {
        scenario.submit_intents(intents.clone());
        scenario.commit_all();
        scenario.take_counts()
    });
    assert_eq!(counts, [(50, 0), (0, 50), (0, 0)]);
}
