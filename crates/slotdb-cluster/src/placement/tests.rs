//! Three advisors, of which the first leads, and clients that follow their advice at once.

use super::*;
use crate::node::io::Output;

const PUT_LATENCY: Duration = Duration::from_millis(128);

#[derive(Default)]
struct Cluster {
    advisors: [Advisor; 3],
    now: Instant,
    /// Added to the round trip of each follower's report but the first.
    queueing_delay: Duration,
    stale_index: Option<usize>,
    connection_count: u64,
    move_count: usize,
}

fn take_placements(effects: &mut Effects) -> Vec<(ConnectionId, Placement)> {
    let extract_placement = |output| match output {
        Output::Respond { connection_id, response: ClientResponse::Advice(advice) } => {
            (connection_id, advice.placement)
        }
        _ => panic!("expected advice"),
    };
    effects.outputs.drain(..).map(extract_placement).collect()
}

impl Cluster {
    fn new(client_counts: [usize; 3]) -> Self {
        let mut cluster = Self::default();
        for (index, count) in client_counts.into_iter().enumerate() {
            (0..count).for_each(|_| _ = cluster.connect_client(index));
        }
        cluster
    }

    fn connect_client(&mut self, index: usize) -> (ConnectionId, Placement) {
        let mut effects = Effects::default();
        self.connection_count += 1;
        self.advisors[index].add_subscriber(ConnectionId(self.connection_count), true, &mut effects);
        take_placements(&mut effects)[0]
    }

    fn move_client(&mut self, index: usize, connection_id: ConnectionId) {
        for other_index in [(index + 1) % 3, (index + 2) % 3] {
            let (probe_id, placement) = self.connect_client(other_index);
            if placement == Placement::Join {
                self.move_count += 1;
                return self.advisors[index].handle_closed(connection_id);
            }
            self.advisors[other_index].handle_closed(probe_id);
        }
    }

    /// Returns each node's number of clients.
    fn run_seconds(&mut self, seconds: u32) -> [usize; 3] {
        for index in (0..seconds * 100).flat_map(|_| 0..3) {
            self.now = self.now + Duration::from_millis(10) / 3;
            let view = LeaderView { follower_count: 2, is_local: index == 0, ..LeaderView::default() };
            let (mut effects, is_current) = (Effects::default(), self.stale_index != Some(index));
            let report = self.advisors[index].run_due_work(self.now, &view, is_current, PUT_LATENCY, &mut effects);
            take_placements(&mut effects).into_iter().for_each(|(id, _)| self.move_client(index, id));
            if let Some(PeerMessage::ReportLoad(report)) = report {
                self.advisors[0].handle_report(
                    self.now,
                    PeerLink::Inbound(ConnectionId(index as u64)),
                    report,
                    &mut effects,
                );
                if let Some(Output::Send { message: PeerMessage::AssignLoad(assignment), .. }) =
                    effects.outputs.pop_front()
                {
                    let advisor = &mut self.advisors[index];
                    let delay = if advisor.target_count.is_some() { self.queueing_delay } else { Duration::ZERO };
                    advisor.handle_assignment(self.now + Duration::from_millis(30) + delay, assignment);
                }
            }
        }
        self.advisors.each_ref().map(|advisor| advisor.movable_clients.len())
    }
}

#[track_caller]
fn assert_balanced(client_counts: [usize; 3]) {
    let [leader_count, follower_counts @ ..] = client_counts;
    let are_followers_balanced = follower_counts.iter().all(|count| (135..=159).contains(count));
    assert!((87..=106).contains(&leader_count) && are_followers_balanced, "{client_counts:?}");
}

#[test]
fn clients_return_to_a_restarted_node_once_it_is_current_and_then_stay() {
    let queueing_delay = Duration::from_millis(5);
    let mut cluster = Cluster { stale_index: Some(2), queueing_delay, ..Cluster::new([175, 225, 0]) };
    assert_eq!(cluster.run_seconds(2), [175, 225, 0]);
    cluster.stale_index = None;
    let client_counts = cluster.run_seconds(1);
    assert_balanced(client_counts);
    let move_count = cluster.move_count;
    assert_eq!((cluster.run_seconds(20), cluster.move_count), (client_counts, move_count));
}

#[test]
fn clients_use_the_leader_and_send_at_once_unless_messages_queue() {
    let mut cluster = Cluster::new([16, 16, 16]);
    let list_intervals_ms =
        |cluster: &Cluster| cluster.advisors.each_ref().map(|advisor| advisor.send_interval.as_millis());
    assert_eq!((cluster.run_seconds(5), list_intervals_ms(&cluster)), ([48, 0, 0], [0; 3]));
    cluster.queueing_delay = Duration::from_millis(40);
    assert!(cluster.run_seconds(3).iter().all(|count| (14..=17).contains(count)));
    assert!(list_intervals_ms(&cluster).iter().all(|interval_ms| (1..=2).contains(interval_ms)));
    cluster.queueing_delay = Duration::ZERO;
    assert_eq!((cluster.run_seconds(15), list_intervals_ms(&cluster)), ([48, 0, 0], [0; 3]));
}

#[test]
fn partitioned_node_advises_subscribers_and_disconnects_only_other_writers() {
    let (mut advisor, mut effects) = (Advisor::default(), Effects::default());
    let [movable_id, pinned_id, unsubscribed_id] = [1, 2, 3].map(ConnectionId);
    advisor.add_subscriber(movable_id, true, &mut effects);
    advisor.add_subscriber(pinned_id, false, &mut effects);
    [movable_id, pinned_id, unsubscribed_id].into_iter().for_each(|id| advisor.record_submissions(id, &mut effects));
    effects.outputs.clear();
    let view = LeaderView { is_partitioned: true, ..LeaderView::default() };
    for now in [Instant(0), Instant(1000)] {
        advisor.run_due_work(now, &view, true, PUT_LATENCY, &mut effects);
    }
    assert_eq!(take_placements(&mut effects), [(movable_id, Placement::Leave)]);
    assert_eq!([advisor.poll_disconnect(), advisor.poll_disconnect()], [Some(unsubscribed_id), None]);
}

#[test]
fn new_send_interval_is_advised_once_when_a_subscriber_writes() {
    let (mut advisor, mut effects) = (Advisor::default(), Effects::default());
    advisor.add_subscriber(ConnectionId(1), false, &mut effects);
    advisor.add_subscriber(ConnectionId(2), false, &mut effects);
    effects.outputs.clear();
    advisor.send_interval = Duration::from_millis(8);
    [1, 1, 3].into_iter().for_each(|id| advisor.record_submissions(ConnectionId(id), &mut effects));
    assert_eq!(take_placements(&mut effects), [(ConnectionId(1), Placement::Stay)]);
}

#[test]
fn leader_gathers_at_most_64_clients() {
    assert!((60..=64).contains(&Cluster::new([40, 40, 40]).run_seconds(10)[0]));
    assert_eq!(Cluster::new([100, 150, 150]).run_seconds(10), [100, 150, 150]);
    assert_balanced(Cluster::new([134, 133, 133]).run_seconds(10));
}

#[test]
fn send_interval_of_many_clients_is_limited_by_the_put_latency() {
    let mut cluster = Cluster { queueing_delay: Duration::from_millis(40), ..Cluster::new([400; 3]) };
    cluster.run_seconds(2);
    assert!(cluster.advisors.iter().all(|advisor| (12..=16).contains(&advisor.send_interval.as_millis())));
}

#[test]
fn drained_node_advises_groups_after_the_takeover_and_then_disconnects_those_that_stay() {
    let mut advisor = Cluster::new([80, 0, 0]).advisors.into_iter().next().unwrap();
    let mut run_advisor = |time_ms: u64, health| {
        let view = LeaderView { health, is_shedding: true, is_drained: true, ..LeaderView::default() };
        let mut effects = Effects::default();
        advisor.run_due_work(Instant(time_ms * 1000), &view, true, PUT_LATENCY, &mut effects);
        let disconnect_count = std::iter::from_fn(|| advisor.poll_disconnect()).count();
        [take_placements(&mut effects).len(), disconnect_count, advisor.count_movable_clients()]
    };
    assert_eq!(run_advisor(0, LeaderHealth::Unresponsive), [0, 0, 80]);
    let counts = [100, 105, 110, 120, 130, 3000, 4500].map(|time_ms| run_advisor(time_ms, LeaderHealth::Responsive));
    assert_eq!(counts, [[32, 0, 80], [0, 0, 80], [32, 0, 80], [16, 0, 80], [0, 0, 80], [0, 80, 80], [0, 0, 0]]);
}

#[test]
fn starting_node_turns_clients_away_until_it_is_current_unless_no_leader_serves() {
    let mut cluster = Cluster::default();
    let (responsive, unresponsive) = (LeaderHealth::Responsive, LeaderHealth::Unresponsive);
    let steps = [(unresponsive, false), (responsive, false), (responsive, true), (responsive, false)];
    let placements = steps.map(|(health, is_current)| {
        let view = LeaderView { health, ..LeaderView::default() };
        cluster.advisors[0].run_due_work(Instant(0), &view, is_current, PUT_LATENCY, &mut Effects::default());
        cluster.connect_client(0).1
    });
    assert_eq!(placements, [Placement::Stay, Placement::Leave, Placement::Stay, Placement::Stay]);
}

#[test]
fn crowded_leader_of_a_large_cluster_tells_clients_to_leave_although_no_follower_reports() {
    for (follower_count, expected_count, expected_placement) in [(7, 1000, Placement::Stay), (8, 272, Placement::Leave)]
    {
        let (mut cluster, mut effects) = (Cluster::new([1000, 0, 0]), Effects::default());
        let view = LeaderView { follower_count, is_local: true, ..LeaderView::default() };
        for round in 0..50 {
            let advisor = &mut cluster.advisors[0];
            advisor.run_due_work(Instant(round * 100_000), &view, true, PUT_LATENCY, &mut effects);
            for (connection_id, placement) in take_placements(&mut effects) {
                assert_eq!(placement, Placement::Leave);
                advisor.handle_closed(connection_id);
            }
        }
        assert_eq!(cluster.advisors[0].movable_clients.len(), expected_count);
        assert_eq!(cluster.connect_client(0).1, expected_placement);
    }
}
