//! Thousands of clients that obey their limits, one node's credit, and a leader that is the bottleneck.

use slotdb_format::ids::{Sequence, WriterId};
use slotdb_format::model::{Insert, Intent, Operation, Submission};
use slotdb_format::wire::{ClientResponse, INITIAL_CREDIT_LIMIT};

use super::*;
use crate::credit_control::{CreditControl, LoadSample};
use crate::node::io::Output;

const CLIENT_COUNT: usize = 4000;
const ORDER_BYTES: usize = 2400;
/// Orders in each millisecond.
const CAPACITY: usize = 10;
const COMMIT_LATENCY_MS: usize = 60;

#[derive(Clone)]
struct Client {
    limit: usize,
    backlog_count: usize,
    in_flight_count: usize,
}

struct Model {
    credits: Credits,
    clients: Vec<Client>,
    /// By sequence number.
    usages: Vec<AccountedUsage>,
    bottleneck: VecDeque<AccountedUsage>,
    committing: VecDeque<Vec<AccountedUsage>>,
    /// A client refuses a further order.
    max_backlog_count: usize,
    /// Otherwise the bottleneck is a thread or the link of the node, whose queue the leader cannot measure.
    is_leader_bottleneck: bool,
    offered_count: usize,
    control: CreditControl,
    now: Instant,
}

impl Model {
    fn new(max_backlog_count: usize) -> Self {
        let credits = Credits::new(&NodeTuning::default());
        Self {
            credits,
            clients: vec![Client { limit: INITIAL_CREDIT_LIMIT, backlog_count: 0, in_flight_count: 0 }; CLIENT_COUNT],
            usages: Vec::new(),
            bottleneck: VecDeque::new(),
            committing: vec![Vec::new(); COMMIT_LATENCY_MS].into(),
            max_backlog_count,
            is_leader_bottleneck: true,
            offered_count: 0,
            control: CreditControl::new(Instant(0), MAX_CREDIT_LIMIT),
            now: Instant(0),
        }
    }

    /// Offers `order_count` orders in each millisecond. Returns how many were answered, and the bottleneck's longest queue.
    fn run_load(&mut self, order_count: usize, duration_ms: usize) -> (usize, usize) {
        let steps = (0..duration_ms).map(|_| (self.run_step(order_count), self.bottleneck.len()));
        steps.fold((0, 0), |(sum, longest), (answered_count, length)| (sum + answered_count, longest.max(length)))
    }

    fn run_step(&mut self, order_count: usize) -> usize {
        self.now = self.now + Duration::from_millis(1);
        let answered = self.committing.pop_front().unwrap();
        self.credits.release_usages(&answered);
        for accounted in &answered {
            self.clients[accounted.connection_id.0 as usize].in_flight_count -= 1;
            self.send_backlog(accounted.connection_id.0 as usize);
        }
        for _ in 0..order_count {
            self.offered_count += 1;
            let client = &mut self.clients[self.offered_count % CLIENT_COUNT];
            client.backlog_count = (client.backlog_count + 1).min(self.max_backlog_count);
            self.send_backlog(self.offered_count % CLIENT_COUNT);
        }
        let leader_queue_length = if self.is_leader_bottleneck { self.bottleneck.len() } else { 0 };
        let sample = LoadSample {
            queue_delay: Duration::from_millis((leader_queue_length / CAPACITY) as u64),
            link_delay: Duration::ZERO,
            put_latency: Duration::from_millis(COMMIT_LATENCY_MS as u64),
            is_memory_low: false,
        };
        if let Some(PeerMessage::ReportUsage(usage)) = self.credits.poll_report(self.now) {
            self.control.record_usage(None, usage);
        }
        self.control.record_sample(self.now, sample);
        self.credits.set_leader_limit(Some(self.control.get_limit()), 1);
        let mut effects = Effects::default();
        while let Some(intent_id) = self.credits.poll_released(&mut effects) {
            let accounted = &mut self.usages[intent_id.sequence.0 as usize];
            self.credits.force_credit(accounted);
            self.bottleneck.push_back(*accounted);
        }
        for output in effects.outputs {
            let Output::Respond { connection_id, response } = output else { panic!("expected a response") };
            self.clients[connection_id.0 as usize].limit = match response {
                ClientResponse::CreditLimit(limit) => limit as usize,
                ClientResponse::CreditLimits(limits) => limits.bulk,
                response => panic!("expected a credit limit, got {response:?}"),
            };
        }
        self.committing.push_back(self.bottleneck.drain(..self.bottleneck.len().min(CAPACITY)).collect());
        answered.len()
    }

    fn send_backlog(&mut self, client_index: usize) {
        let (client, charge) = (&mut self.clients[client_index], WriteCharge::new(ORDER_BYTES, false));
        while client.backlog_count > 0 && client.in_flight_count * charge.get_cost() < client.limit {
            (client.backlog_count, client.in_flight_count) = (client.backlog_count - 1, client.in_flight_count + 1);
            let id = IntentId { writer_id: WriterId(1), sequence: Sequence(self.usages.len() as u64) };
            let operation = Operation::Insert(Insert::new("orders", 1, Vec::new()));
            let intent = Intent { id, settled_below: Sequence(0), operation };
            let submission = EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent });
            let connection_id = ConnectionId(client_index as u64);
            let (account, usage) = self.credits.open_account(connection_id);
            account.accepts_credit = true;
            let accounted = account.add_submission(connection_id, &submission, charge, usage);
            self.usages.push(accounted);
            self.bottleneck.extend(accounted.has_credit().then_some(accounted));
        }
    }
}

fn check_overload_and_recovery(max_backlog_count: usize) {
    for factor in [2, 4] {
        let mut model = Model::new(max_backlog_count);
        assert_eq!(model.run_load(CAPACITY * 7 / 10, 1000).1, 0);
        model.run_load(CAPACITY * factor, 1000);
        let (answered_count, longest_queue) = model.run_load(CAPACITY * factor, 5000);
        assert!(answered_count >= CAPACITY * 5000 * 9 / 10, "{answered_count} answers at factor {factor}");
        assert!(longest_queue <= CAPACITY * COMMIT_LATENCY_MS * 3 / 2, "a queue of {longest_queue} at factor {factor}");
        model.run_load(CAPACITY * 7 / 10, 5000);
        let unanswered = model.clients.iter().map(|client| client.backlog_count + client.in_flight_count);
        assert_eq!(
            unanswered.sum::<usize>(),
            CAPACITY * 7 / 10 * COMMIT_LATENCY_MS,
            "a backlog remains at factor {factor}"
        );
    }
}

#[test]
fn overload_from_thousands_of_connections_keeps_the_bottleneck_busy_and_short_and_leaves_no_backlog() {
    check_overload_and_recovery(2);
}

/// A hold waits behind that queue. The bound is that of a queue at the leader.
#[test]
#[should_panic(expected = "the node has a queue of")]
fn known_issue_overload_of_a_node_that_the_leader_cannot_measure_keeps_its_queue_short() {
    let mut model = Model { is_leader_bottleneck: false, ..Model::new(2) };
    model.run_load(CAPACITY * 2, 1000);
    let (_, longest_queue) = model.run_load(CAPACITY * 2, 2000);
    assert!(longest_queue <= CAPACITY * COMMIT_LATENCY_MS * 3 / 2, "the node has a queue of {longest_queue} orders");
}

/// Clients send the oldest order first, and with the default timeout they keep those of the last 5 s.
#[test]
#[should_panic(expected = "a backlog remains")]
fn known_issue_backlog_of_half_the_default_timeout_ends_within_five_seconds() {
    check_overload_and_recovery(CAPACITY * 7 / 10 * 5000 / CLIENT_COUNT);
}
