//! The forwarded submissions that wait for their turn, a load or the inbox: their memory, and their copies.
//!
//! A node resends an unanswered submission. A copy only shows that the caller still waits. A submission that
//! does not fit is reported and stays at its node, and only a class above its equal share can be full.

use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::IntentId;
use slotdb_format::model::Operation;
use slotdb_format::time::Instant;

use super::cost::CLASS_COUNT;
use super::io::BacklogStatus;
use super::queued::QueuedSubmission;

/// A node sends an unanswered submission again at least every 8 s while its caller is connected.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Backlog {
    max_bytes: usize,
    class_bytes: [usize; CLASS_COUNT],
    /// When the latest copy of each submission arrived.
    received_at: HashMap<IntentId, Instant>,
    has_overflowed: bool,
}

impl Backlog {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, class_bytes: [0; CLASS_COUNT], received_at: HashMap::default(), has_overflowed: false }
    }

    pub fn take_status(&mut self) -> BacklogStatus {
        let is_nearly_full = self.class_bytes.iter().sum::<usize>() > self.max_bytes / 4 * 3;
        BacklogStatus { is_nearly_full, has_overflowed: std::mem::take(&mut self.has_overflowed) }
    }

    /// Counts `queued` against its current class. Returns `false` if it is new here and does not fit.
    pub fn add_submission(&mut self, queued: &mut QueuedSubmission) -> bool {
        let Some(received_at) = get_resend_time(queued) else { return true };
        let (index, byte_count) = (queued.class.get_index(), queued.get_memory_bytes());
        match queued.backlog_class {
            Some(previous) => self.class_bytes[previous.get_index()] -= byte_count,
            None if self.is_full(index) => {
                self.has_overflowed = true;
                return false;
            }
            None => _ = self.received_at.insert(queued.submission.intent.id, received_at),
        }
        self.class_bytes[index] += byte_count;
        queued.backlog_class = Some(queued.class);
        true
    }

    fn is_full(&self, class_index: usize) -> bool {
        let class_count = self.class_bytes.iter().filter(|byte_count| **byte_count > 0).count();
        self.class_bytes.iter().sum::<usize>() >= self.max_bytes
            && self.class_bytes[class_index] * class_count >= self.max_bytes
    }

    /// Returns whether `queued` is a copy of a waiting submission, and records its arrival if so.
    pub fn merge_duplicate(&mut self, queued: &QueuedSubmission) -> bool {
        let received_at = get_resend_time(queued).filter(|_| queued.backlog_class.is_none());
        let times = received_at.zip(self.received_at.get_mut(&queued.submission.intent.id));
        times.map(|(received_at, latest)| *latest = received_at.max(*latest)).is_some()
    }

    /// Whether no node waits for the verdict of `queued` any more.
    pub fn is_abandoned(&self, now: Instant, queued: &QueuedSubmission) -> bool {
        queued.backlog_class.is_some() && now - self.received_at[&queued.submission.intent.id] >= ABANDONED_AFTER
    }

    pub fn remove_submission(&mut self, queued: &QueuedSubmission) {
        if let Some(class) = queued.backlog_class {
            self.class_bytes[class.get_index()] -= queued.get_memory_bytes();
            self.received_at.remove(&queued.submission.intent.id);
        }
    }
}

/// `None` for a submission of an inbox object, which no node need resend, and for an abort, which has the id of
/// another submission.
fn get_resend_time(queued: &QueuedSubmission) -> Option<Instant> {
    let is_abort = matches!(queued.submission.intent.operation, Operation::Abort);
    queued.received_at.filter(|_| queued.inbox_name.is_none() && !is_abort)
}
