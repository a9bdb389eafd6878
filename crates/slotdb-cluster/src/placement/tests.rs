//! Three advisors, of which the first leads, and clients that follow their advice at once.

use std::time::Duration;

use super::*;
use crate::io::Output;

#[derive(Default)]
struct Cluster {
    advisors: [Advisor; 3],
    now: Instant,
    is_leader_saturated: bool,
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
            let (is_local, is_saturated) = (index == 0, self.is_leader_saturated);
            let view = LeaderView { follower_count: 2, is_local, is_saturated, ..LeaderView::default() };
            let (mut effects, is_current) = (Effects::default(), self.stale_index != Some(index));
            let report = self.advisors[index].run_due_work(self.now, &view, is_current, &mut effects);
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
                    self.advisors[index].handle_assignment(assignment);
                }
            }
        }
        self.advisors.each_ref().map(|advisor| advisor.movable_clients.len())
    }
}

#[track_caller]
fn assert_even(client_counts: [usize; 3]) {
    assert!(client_counts.iter().all(|count| (116..=142).contains(count)), "{client_counts:?}");
}

#[test]
fn clients_return_to_a_restarted_node_once_it_is_current_and_then_stay() {
    let mut cluster = Cluster { stale_index: Some(2), ..Cluster::new([200, 200, 0]) };
    assert_eq!(cluster.run_seconds(2), [200, 200, 0]);
    cluster.stale_index = None;
    let client_counts = cluster.run_seconds(1);
    assert_even(client_counts);
    assert_eq!((cluster.run_seconds(20), cluster.move_count), (client_counts, client_counts[2]));
}

#[test]
fn clients_leave_a_saturated_leader_and_return_when_it_has_capacity() {
    let mut cluster = Cluster { is_leader_saturated: true, ..Cluster::new([134, 133, 133]) };
    assert_eq!(cluster.run_seconds(5)[0], 0);
    cluster.is_leader_saturated = false;
    assert_even(cluster.run_seconds(40));
}

#[test]
fn partitioned_node_advises_subscribers_and_disconnects_only_other_writers() {
    let (mut advisor, mut effects) = (Advisor::default(), Effects::default());
    let [movable_id, pinned_id, unsubscribed_id] = [1, 2, 3].map(ConnectionId);
    advisor.add_subscriber(movable_id, true, &mut effects);
    advisor.add_subscriber(pinned_id, false, &mut effects);
    [movable_id, pinned_id, unsubscribed_id].into_iter().for_each(|id| advisor.record_submissions(id));
    effects.outputs.clear();
    let view = LeaderView { is_partitioned: true, ..LeaderView::default() };
    for now in [Instant(0), Instant(1000)] {
        advisor.run_due_work(now, &view, true, &mut effects);
    }
    assert_eq!(take_placements(&mut effects), [(movable_id, Placement::Leave)]);
    assert_eq!([advisor.poll_disconnect(), advisor.poll_disconnect()], [Some(unsubscribed_id), None]);
}
