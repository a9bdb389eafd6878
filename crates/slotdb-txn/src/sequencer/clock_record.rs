//! Logs the leader's clock record ahead of the writes that it covers.

use bytes::Bytes;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::log::{Entry, StateKey};
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord};
use slotdb_format::time::Timestamp;

use super::Sequencer;
use crate::catalog::CLOCK_LOG_KEY;
use crate::keyspace::{CATALOG, create_effect};

/// The clocks behind a leader's log time.
#[derive(Clone, Debug, Default)]
pub struct LeaderClock {
    pub record: ClockRecord,
    /// The log time at which the takeover began. A batch at an earlier time has no write that `record` covers.
    pub takeover_time: Timestamp,
    /// What the leader has kept in memory at cluster version 4. It is logged in the batch that raises the version.
    pub unlogged: Option<ClockLog>,
}

impl Sequencer {
    /// Appends an entry to the open batch unless the log already describes `clock`.
    pub fn log_clock(&mut self, clock: LeaderClock, time: Timestamp) {
        if self.catalog.get_cluster_version() < ClusterVersion::V5 {
            return;
        }
        let logged = self.catalog.get_clock_log();
        let mut log = clock.unlogged.filter(|_| *logged == ClockLog::default()).unwrap_or_else(|| logged.clone());
        log.apply_record(clock.record, self.last_time, self.get_batch_time(time).max(clock.takeover_time));
        if !log.is_equivalent_to(logged) {
            let effect = create_effect(StateKey { keyspace: CATALOG, key: Bytes::from_static(CLOCK_LOG_KEY) }, &log);
            self.append_entry(Entry { origin: None, effects: vec![effect.into_logged()] }, time);
        }
    }
}
