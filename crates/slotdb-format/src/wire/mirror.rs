//! What a leader's copy task knows of the mirror. The leader passes it on to its followers.
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{DatabaseId, Position};
use crate::log::LogCursor;
use crate::stored::lease::RENEWAL_INTERVAL;
use crate::time::{Instant, Timestamp};

/// The time between two slots of an asynchronous mirror that has caught up.
pub const MIRROR_SLOT_INTERVAL: Duration = RENEWAL_INTERVAL.checked_div(10).expect("the divisor is not 0");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorProgress {
    pub mirror_id: DatabaseId,
    /// A committed prefix of the mirror's log.
    pub cursor: Option<LogCursor>,
    /// No promotion had ended the mirror's log at this time, which is on the clock of the node that has the report.
    pub current_at: Option<Instant>,
    /// The position of the mirror's newest checkpoint.
    pub checkpoint_position: Position,
    /// The mirror needs an entry with this log time for its next checkpoint, and cannot make one itself.
    pub next_due_at: Option<Timestamp>,
    /// The purges up to this position have finished in the mirror's bucket.
    pub erased_position: Position,
    /// Why the copy does not advance.
    pub error: Option<String>,
}

impl MirrorProgress {
    /// Takes the `report` of any leader, which may know less than an earlier one.
    pub fn merge_report(&mut self, report: Self) {
        let get_order = |cursor: &Option<LogCursor>| cursor.map(|cursor| (cursor.head.position, cursor.resume_slot));
        self.cursor = std::cmp::max_by_key(self.cursor, report.cursor, get_order);
        self.current_at = self.current_at.max(report.current_at);
        if report.checkpoint_position >= self.checkpoint_position {
            (self.checkpoint_position, self.next_due_at) = (report.checkpoint_position, report.next_due_at);
        }
        (self.erased_position, self.error) = (self.erased_position.max(report.erased_position), report.error);
    }
}
