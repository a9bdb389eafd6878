use slotdb_format::ids::{Sequence, WriterId};
use slotdb_format::model::{Insert, Intent, Operation, Submission};
use slotdb_format::wire::INITIAL_CREDIT_LIMIT;

use super::*;
use crate::node::io::Output;

const FLOODING: ConnectionId = ConnectionId(1);
const OTHER: ConnectionId = ConnectionId(2);
const SMALL_BYTES: usize = 700;
const LARGE_BYTES: usize = 100_000;
/// So many nodes that `MIN_CLUSTER_COST` raises no limit.
const NODE_COUNT: usize = MIN_CLUSTER_COST;

struct Scenario {
    credits: Credits,
    /// By sequence number.
    usages: Vec<AccountedUsage>,
    /// Of the next submissions.
    is_urgent: bool,
}

impl Scenario {
    fn new(leader_limit: usize) -> Self {
        let mut credits = Credits::new(&NodeTuning::default());
        credits.set_leader_limit(Some(leader_limit), NODE_COUNT);
        Self { credits, usages: Vec::new(), is_urgent: false }
    }

    /// Returns how many of the submissions have credit. Refused ones get no sequence number.
    fn submit_writes(&mut self, connection_id: ConnectionId, count: usize, value_bytes: usize) -> usize {
        let (account, usage) = self.credits.open_account(connection_id);
        account.accepts_credit = connection_id == OTHER;
        let first_index = self.usages.len();
        for _ in 0..count {
            let id = IntentId { writer_id: WriterId(1), sequence: Sequence(self.usages.len() as u64) };
            let operation = Operation::Insert(Insert::new("orders", 1, vec![0; value_bytes]));
            let intent = Intent { id, settled_below: Sequence(0), operation };
            let submission = EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent });
            let charge = WriteCharge::new(submission.get_byte_count(), self.is_urgent);
            if account.find_exceeded_limit(&submission, charge).is_none() {
                self.usages.push(account.add_submission(connection_id, &submission, charge, usage));
            }
        }
        self.usages[first_index..].iter().filter(|accounted| accounted.has_credit()).count()
    }

    /// Returns the sequence numbers that get credit, and a description of each output.
    fn run_step(&mut self) -> (Vec<u64>, Vec<String>) {
        let (mut effects, mut released) = (Effects::default(), Vec::new());
        while let Some(intent_id) = self.credits.poll_released(&mut effects) {
            self.credits.force_credit(&mut self.usages[intent_id.sequence.0 as usize]);
            released.push(intent_id.sequence.0);
        }
        let describe_output = |output| match output {
            Output::Respond { connection_id, response } => format!("{connection_id} {response:?}"),
            _ => panic!("unexpected output"),
        };
        (released, effects.outputs.into_iter().map(describe_output).collect())
    }
}

#[test]
fn write_within_the_windows_waits_only_for_answers_to_its_own_connection_and_size_class() {
    let mut scenario = Scenario::new(9000);
    assert_eq!(scenario.submit_writes(FLOODING, 2, LARGE_BYTES), 1);
    assert_eq!(scenario.submit_writes(FLOODING, 20, SMALL_BYTES), 10);
    assert_eq!(scenario.submit_writes(OTHER, 1, SMALL_BYTES), 1);
    let (released, outputs) = scenario.run_step();
    assert!(released.is_empty() && outputs.len() == 1 && outputs[0].contains("bulk: 9000"), "{outputs:?}");
    scenario.credits.release_usages(&scenario.usages[2..5]);
    assert_eq!(scenario.run_step(), (vec![12, 13, 14], vec![]));
    scenario.credits.release_usages(&scenario.usages[..1]);
    assert_eq!(scenario.run_step(), (vec![1], vec![]));
}

#[test]
fn connections_take_turns_at_a_full_window() {
    let mut scenario = Scenario::new(9000);
    let credit_counts = [(FLOODING, 2), (OTHER, 1)].map(|(id, count)| scenario.submit_writes(id, count, LARGE_BYTES));
    assert_eq!((credit_counts, scenario.run_step().0), ([1, 0], vec![]));
    let released = [0, 2].map(|index| {
        scenario.credits.release_usages(&scenario.usages[index..=index]);
        scenario.run_step().0
    });
    assert_eq!(released, [[2], [1]]);
}

#[test]
fn unanswered_writes_of_one_connection_fill_no_window_when_the_limit_falls() {
    for (value_bytes, is_urgent) in [(SMALL_BYTES, true), (SMALL_BYTES, false), (10_000, true), (LARGE_BYTES, true)] {
        let mut scenario = Scenario { is_urgent, ..Scenario::new(MAX_CREDIT_LIMIT) };
        let count = 2 * MIN_CLUSTER_COST / value_bytes;
        assert_eq!(scenario.submit_writes(FLOODING, count, value_bytes), count);
        scenario.credits.set_leader_limit(Some(1), 3);
        assert_eq!(scenario.submit_writes(OTHER, 1, value_bytes), 1, "{value_bytes} bytes, is_urgent {is_urgent}");
    }
}

/// The node cannot tell that those writes wait for loads, which the other connection's write does not need.
#[test]
#[should_panic(expected = "the write waits for those of other connections")]
fn known_issue_unanswered_writes_of_many_connections_fill_no_window_when_the_limit_falls() {
    let mut scenario = Scenario::new(MAX_CREDIT_LIMIT);
    assert!((1000..1300).all(|index| scenario.submit_writes(ConnectionId(index), 4, 3000) == 4));
    scenario.credits.set_leader_limit(Some(1), 3);
    assert_eq!(scenario.submit_writes(OTHER, 1, SMALL_BYTES), 1, "the write waits for those of other connections");
}

#[test]
fn small_urgent_write_waits_for_no_other_connection() {
    let mut scenario = Scenario { is_urgent: true, ..Scenario::new(1) };
    assert!((0..4000).all(|index| scenario.submit_writes(ConnectionId(index), 1, SMALL_BYTES) == 1));
}

#[test]
fn client_is_refused_beyond_its_credit_and_what_it_may_have_had_in_transit() {
    for (connection_id, expected_count) in [(FLOODING, 1 + 1), (OTHER, 1 + INITIAL_CREDIT_LIMIT.div_ceil(LARGE_BYTES))]
    {
        let mut scenario = Scenario::new(9000);
        assert_eq!(scenario.submit_writes(connection_id, 10, LARGE_BYTES), 1);
        assert_eq!(scenario.usages.len(), expected_count);
        assert_eq!(scenario.submit_writes(connection_id, 1, SMALL_BYTES), 1);
    }
}

#[test]
fn small_load_has_credit_whatever_the_leader_grants_and_a_lost_leader_changes_nothing() {
    let mut scenario = Scenario::new(1);
    scenario.credits.set_leader_limit(None, 2);
    assert_eq!(scenario.credits.compute_limits().bulk, MIN_CLUSTER_COST / 2);
    assert_eq!([FLOODING, OTHER].map(|id| scenario.submit_writes(id, 100, SMALL_BYTES)), [100; 2]);
    assert_eq!(scenario.credits.compute_limits().bulk, MIN_CLUSTER_COST / 4);
    assert_eq!(scenario.credits.poll_report(Instant(1_000_000)), None);
    scenario.credits.usage.pending_bytes = scenario.credits.usage.max_pending_bytes;
    assert_eq!(scenario.credits.compute_limits().bulk, MIN_CLUSTER_COST / 4);
}

#[test]
fn account_of_a_closed_connection_ends_with_its_last_submission() {
    let mut scenario = Scenario::new(9000);
    scenario.submit_writes(OTHER, 2, SMALL_BYTES);
    assert!(scenario.credits.handle_closed(OTHER));
    assert_eq!(scenario.run_step(), (vec![], vec![]));
    scenario.credits.release_usages(&scenario.usages);
    scenario.run_step();
    assert!(scenario.credits.accounts.is_empty());
    assert_eq!((scenario.credits.usage.pending_bytes, scenario.credits.usage.base_class.flow_count), (0, 0));
}

#[test]
fn urgent_writes_wait_for_no_bulk_write_and_are_limited_once_they_are_most_of_the_load() {
    let mut scenario = Scenario::new(1000);
    assert_eq!(scenario.submit_writes(OTHER, 5, SMALL_BYTES), 2);
    assert_eq!(scenario.submit_writes(OTHER, 1, LARGE_BYTES), 1);
    scenario.is_urgent = true;
    assert_eq!(scenario.submit_writes(OTHER, 100, SMALL_BYTES), 100);
    assert!(scenario.submit_writes(OTHER, 100, SMALL_BYTES) < 10);
    scenario.credits.release_usages(&scenario.usages[..6]);
    assert_eq!(scenario.credits.compute_limits(), CreditLimits::from_single(1000));
}

#[test]
fn end_of_each_limit_is_left_to_urgent_and_to_small_writes() {
    let mut usage = Scenario::new(1).credits.usage;
    let (max_state_bytes, max_bytes) = (usage.max_state_bytes, usage.max_pending_bytes);
    let list_admitted = |usage: &NodeUsage, state_bytes| {
        [(SMALL_BYTES, true), (LARGE_BYTES, true), (SMALL_BYTES, false), (LARGE_BYTES, false)].map(
            |(size, is_urgent)| usage.find_exceeded_limit(WriteCharge::new(size, is_urgent), state_bytes).is_none(),
        )
    };
    assert_eq!(list_admitted(&usage, max_state_bytes / 4 * 3), [true; 4]);
    assert_eq!(list_admitted(&usage, max_state_bytes / 4 * 3 + 1), [true, true, true, false]);
    assert_eq!(list_admitted(&usage, max_state_bytes), [true, false, false, false]);
    assert_eq!(list_admitted(&usage, max_state_bytes + 1), [false; 4]);
    usage.pending_bytes = max_bytes / 16 * 15 - LARGE_BYTES;
    assert_eq!(list_admitted(&usage, 0), [true, true, true, false]);
    usage.pending_bytes = max_bytes / 32 * 31;
    assert_eq!(list_admitted(&usage, 0), [true, false, false, false]);
    (usage.pending_bytes, usage.pending_count) = (0, usage.max_pending_count / 16 * 15);
    assert_eq!(list_admitted(&usage, 0), [true, true, false, false]);
}
