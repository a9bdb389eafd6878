//! Tells the node which of the submissions that it has sent no longer count against its limits.

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::store::InboxName;

use super::io::{BacklogStatus, QueuedBytes, Report};

/// Smaller amounts are reported only with a batch, which saves the node a wake-up for each write.
const MIN_REPORTED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct ProgressTracker {
    /// For each inbox object, how many of its submissions have not been sequenced.
    unsequenced_counts: HashMap<InboxName, usize>,
    /// What the next report holds.
    released_bytes: QueuedBytes,
    finished_objects: Vec<InboxName>,
    pub created: Vec<(InboxName, IntentId)>,
    pub is_report_requested: bool,
    reported_backlog: BacklogStatus,
}

impl ProgressTracker {
    pub fn add_object(&mut self, name: InboxName, submission_count: usize) {
        match submission_count {
            0 => self.finished_objects.push(name),
            _ => _ = self.unsequenced_counts.insert(name, submission_count),
        }
    }

    /// The submission has left the arrivals. If it was forwarded and waits, the backlog counts it from here on.
    pub fn record_arrival(&mut self, byte_count: usize, inbox_name: Option<InboxName>) {
        if inbox_name.is_none() {
            self.released_bytes.forwarded += byte_count;
        }
    }

    pub fn record_finished(&mut self, byte_count: usize, inbox_name: Option<InboxName>) {
        let Some(name) = inbox_name else { return };
        self.released_bytes.inbox += byte_count;
        if let Some(count) = self.unsequenced_counts.remove(&name) {
            self.add_object(name, count - 1);
        }
    }

    /// `position` is that of the last entry appended.
    pub fn poll_report(&mut self, position: Position, backlog: BacklogStatus) -> Option<Report> {
        let is_due = std::mem::take(&mut self.is_report_requested)
            | (std::mem::replace(&mut self.reported_backlog, backlog) != backlog)
            || !self.finished_objects.is_empty()
            || self.released_bytes.forwarded >= MIN_REPORTED_BYTES;
        is_due.then(|| Report::Progress {
            released_bytes: std::mem::take(&mut self.released_bytes),
            backlog,
            objects: std::mem::take(&mut self.finished_objects),
            created: std::mem::take(&mut self.created),
            position,
        })
    }
}
