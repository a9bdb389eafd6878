//! Measures for how long some node transfers a table for the first time.
//!
//! A seed's tables may have 400 bytes, so one scan or merge takes hundreds of requests in sequence. A node's further
//! GETs of a table do not count, so work that is repeated gains no time.

use std::collections::BTreeSet;
use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_lsm::table::TABLE_DIRECTORY;

use crate::environment::{Command, StoreCallId};

#[derive(Debug, Default)]
pub struct TableTransfers {
    /// Each with the index of the node that has read or written it.
    paths: BTreeSet<(usize, String)>,
    /// The unanswered calls that count.
    call_ids: Vec<StoreCallId>,
    /// Up to `updated_at`.
    duration: Duration,
    updated_at: Instant,
}

impl TableTransfers {
    pub fn record_request(&mut self, now: Instant, call_id: StoreCallId, command: &Command) {
        if let Command::Get { path, .. } | Command::Put { path, .. } = command
            && path.starts_with(TABLE_DIRECTORY)
            && self.paths.insert((call_id.node_index, path.clone()))
        {
            (self.duration, self.updated_at) = (self.get_duration(now), now);
            self.call_ids.push(call_id);
        }
    }

    pub fn record_response(&mut self, now: Instant, call_id: StoreCallId) {
        (self.duration, self.updated_at) = (self.get_duration(now), now);
        self.call_ids.retain(|open_id| *open_id != call_id);
    }

    pub fn get_duration(&self, now: Instant) -> Duration {
        self.duration + if self.call_ids.is_empty() { Duration::ZERO } else { now - self.updated_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parallel_requests_count_once_and_repeats_and_other_objects_do_not_count() {
        let mut transfers = TableTransfers::default();
        // Each group of GETs starts at a full second and takes 10 ms.
        let groups: [&[&str]; 4] = [&["tables/1", "tables/2"], &["tables/1"], &["log/1"], &["tables/3"]];
        for (paths, start) in groups.into_iter().zip((0..).map(|second| Instant(second * 1_000_000))) {
            let call_ids = (0..paths.len() as u64).map(|number| StoreCallId { node_index: 0, number });
            for (call_id, path) in call_ids.clone().zip(paths) {
                transfers.record_request(start, call_id, &Command::Get { path: path.to_string(), max_bytes: 1 });
            }
            call_ids.for_each(|call_id| transfers.record_response(start + Duration::from_millis(10), call_id));
        }
        assert_eq!(transfers.get_duration(Instant(9_000_000)), Duration::from_millis(20));
    }
}
