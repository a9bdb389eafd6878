//! Lower bounds on positions: the highest position that had been reported before a given time.

use std::time::Duration;

use slotdb_format::ids::Position;

use crate::history::{History, ReadResult, UnixMicros};

/// The times at which the highest reported position rose, in ascending order.
#[derive(Default)]
struct Frontier(Vec<(UnixMicros, Position)>);

impl Frontier {
    fn new(mut reports: Vec<(UnixMicros, Position)>) -> Self {
        reports.sort_unstable();
        reports.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(reports)
    }

    fn get_position_before(&self, time: UnixMicros, margin: Duration) -> Position {
        let count = self.0.partition_point(|&(reported_at, _)| reported_at + margin < time);
        self.0[..count].last().map_or(Position(0), |&(_, position)| position)
    }
}

pub struct PositionBounds {
    global: Frontier,
    by_client: Vec<Frontier>,
    clock_tolerance: Duration,
}

impl PositionBounds {
    pub fn new(history: &History, clock_tolerance: Duration) -> Self {
        let mut reports = vec![Vec::new(); history.clients.len()];
        for record in &history.writes {
            let report = record.result.get_position().map(|position| (record.timing.completed_at, position));
            reports[record.client_index].extend(report);
        }
        for record in &history.reads {
            if let ReadResult::Page(page) = &record.result {
                reports[record.client_index].push((record.timing.completed_at, page.position));
            }
        }
        let by_client: Vec<Frontier> = reports.into_iter().map(Frontier::new).collect();
        let global = Frontier::new(by_client.iter().flat_map(|frontier| &frontier.0).copied().collect());
        Self { global, by_client, clock_tolerance }
    }

    /// What this client had seen: the bound of a `local` read.
    pub fn get_session_bound(&self, client_index: usize, started_at: UnixMicros) -> Position {
        self.by_client[client_index].get_position_before(started_at, Duration::ZERO)
    }

    /// What any client had seen: the bound of a write and of a `strong` read.
    pub fn get_real_time_bound(&self, client_index: usize, started_at: UnixMicros) -> Position {
        let global = self.global.get_position_before(started_at, self.clock_tolerance);
        global.max(self.get_session_bound(client_index, started_at))
    }
}
