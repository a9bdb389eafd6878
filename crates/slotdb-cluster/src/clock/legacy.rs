//! The clock log of a database at cluster version 4, which cannot log one. Each node keeps it in memory, and the
//! leader that raises the version logs its own.

use slotdb_format::ids::NodeId;
use slotdb_format::legacy::clock::{LegacyClock, convert_reading, select_latest_reading};
use slotdb_format::store::StoredObject;
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord};
use slotdb_format::stored::lease::{decode_clock_reading, decode_holder};
use slotdb_format::time::Timestamp;

use super::estimate::ClockSample;

pub(super) struct UnloggedClock {
    pub log: ClockLog,
    /// Its lease is the latest of another node, until this node has reached a leader or leads.
    stored: LegacyClock,
}

impl UnloggedClock {
    pub fn new(stored: LegacyClock) -> Self {
        Self { log: stored.to_clock_log(), stored }
    }

    /// Returns the object with the latest reading.
    pub fn record_lease(&mut self, lease: &StoredObject, own_node_id: NodeId) -> Option<&StoredObject> {
        if decode_holder(&lease.bytes) != Some(own_node_id) {
            self.stored.lease = Some(select_latest_reading(lease.clone(), self.stored.lease.take()));
        }
        self.stored.lease.as_ref()
    }

    /// The record from which log time resumes.
    pub fn get_stored_record(&self, current: &ClockSample) -> ClockRecord {
        let reading = self.stored.lease.as_ref().and_then(|lease| decode_clock_reading(&lease.bytes));
        let record = reading.map(convert_reading).unwrap_or_default();
        match record.is_confirmed && current.store_time.contains(current.now.wall_clock) {
            true => ClockRecord { store_offset_ms: record.wall_offset_ms, ..record },
            false => record,
        }
    }

    /// `log` and the period for which the last leader has stored no reading.
    pub fn get_complete_log(&self, head_time: Timestamp, present_time: Timestamp) -> ClockLog {
        let mut log = self.log.clone();
        log.invalid_times.add_ranges(self.stored.find_unrecorded_period(head_time, present_time));
        log
    }

    /// From now on this node's own records cover the log.
    pub fn discard_lease(&mut self) {
        self.stored.lease = None;
    }
}
