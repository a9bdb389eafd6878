//! Lower bounds on positions: the highest position that had been reported before a given time.

use std::time::Duration;

use slotdb_format::ids::Position;

use super::UnixMicros;

/// Reports are compacted when their count has doubled and is at least this.
const MIN_COMPACTED_COUNT: usize = 1 << 16;

/// Collects the positions that clients were told, with the time of each report.
#[derive(Default)]
pub struct FrontierBuilder {
    reports: Vec<(UnixMicros, Position)>,
    compacted_count: usize,
}

impl FrontierBuilder {
    /// Discards the reports that do not raise the highest position.
    fn compact(&mut self) {
        self.reports.sort();
        self.reports.dedup_by(|later, earlier| later.1 <= earlier.1);
        self.compacted_count = self.reports.len();
    }

    pub fn add_reports(&mut self, reports: impl IntoIterator<Item = (UnixMicros, Position)>) {
        self.reports.extend(reports);
        if self.reports.len() >= MIN_COMPACTED_COUNT.max(2 * self.compacted_count) {
            self.compact();
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.add_reports(other.reports);
    }

    pub fn finish(mut self) -> Frontier {
        self.compact();
        Frontier(self.reports)
    }
}

/// The times at which the highest reported position rose, in ascending order.
#[derive(Default)]
pub struct Frontier(Vec<(UnixMicros, Position)>);

impl Frontier {
    /// The highest position that was reported more than `margin` before `time`.
    pub fn get_position_before(&self, time: UnixMicros, margin: Duration) -> Position {
        let count = self.0.partition_point(|&(reported_at, _)| reported_at + margin < time);
        self.0[..count].last().map_or(Position(0), |&(_, position)| position)
    }
}
