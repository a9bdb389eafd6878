//! The forwarded submissions that wait for their turn, a load or the inbox: their memory, deadlines and copies.
//!
//! A copy of a waiting submission only extends its deadline. A later transaction with its idempotency key waits for it
//! outside the queues, and gets its turn if it expires. A submission that does not fit is reported and stays at its
//! node, and only a class above its equal share can be full.

use std::collections::VecDeque;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::IntentId;
use slotdb_format::model::Operation;
use slotdb_format::segment::SegmentName;
use slotdb_format::time::Instant;

use super::cost::CLASS_COUNT;
use super::io::BacklogStatus;
use super::queued::QueuedSubmission;

/// An attempt with another segment is no copy: its node has sent it because the first one's segment has expired.
type CopyKey = (IntentId, Option<SegmentName>);

pub(super) struct Backlog {
    max_bytes: usize,
    class_bytes: [usize; CLASS_COUNT],
    deadlines: HashMap<CopyKey, Instant>,
    /// For each idempotency key, the attempt that is queued and the later ones.
    keys: HashMap<String, (IntentId, VecDeque<Box<QueuedSubmission>>)>,
    has_overflowed: bool,
}

impl Backlog {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            class_bytes: [0; CLASS_COUNT],
            deadlines: HashMap::default(),
            keys: HashMap::default(),
            has_overflowed: false,
        }
    }

    pub fn take_status(&mut self, are_loads_full: bool) -> BacklogStatus {
        let is_nearly_full = self.class_bytes.iter().sum::<usize>() > self.max_bytes / 4 * 3;
        BacklogStatus { is_nearly_full, are_loads_full, has_overflowed: std::mem::take(&mut self.has_overflowed) }
    }

    /// Counts `queued` against its current class. Returns `false` if it is new here and does not fit.
    pub fn add_submission(&mut self, queued: &mut QueuedSubmission) -> bool {
        let Some(deadline) = get_deadline(queued) else { return true };
        let (index, byte_count) = (queued.class.get_index(), queued.get_memory_bytes());
        match queued.backlog_class {
            Some(previous) => self.class_bytes[previous.get_index()] -= byte_count,
            None if self.is_full(index) => {
                self.has_overflowed = true;
                return false;
            }
            None => _ = self.deadlines.insert(get_copy_key(queued), deadline),
        }
        self.class_bytes[index] += byte_count;
        queued.backlog_class = Some(queued.class);
        if let Some(key) = get_idempotency_key(queued).filter(|key| !self.keys.contains_key(*key)) {
            self.keys.insert(key.clone(), (queued.submission.intent.id, VecDeque::new()));
        }
        true
    }

    fn is_full(&self, class_index: usize) -> bool {
        let class_count = self.class_bytes.iter().filter(|byte_count| **byte_count > 0).count();
        self.class_bytes.iter().sum::<usize>() >= self.max_bytes
            && self.class_bytes[class_index] * class_count >= self.max_bytes
    }

    /// Returns whether `queued` is a copy of a waiting submission, and extends that one's deadline if so.
    pub fn merge_duplicate(&mut self, queued: &QueuedSubmission) -> bool {
        let deadline = get_deadline(queued).filter(|_| queued.backlog_class.is_none());
        let deadlines = deadline.zip(self.deadlines.get_mut(&get_copy_key(queued)));
        deadlines.map(|(deadline, latest)| *latest = deadline.max(*latest)).is_some()
    }

    /// Whether another attempt with the idempotency key of `queued` is queued.
    pub fn has_earlier_attempt(&self, queued: &QueuedSubmission) -> bool {
        let first = get_idempotency_key(queued).filter(|_| !self.keys.is_empty()).and_then(|key| self.keys.get(key));
        get_deadline(queued).is_some() && first.is_some_and(|(intent_id, _)| *intent_id != queued.submission.intent.id)
    }

    /// `queued` has been added and has an earlier attempt, whose removal returns it.
    pub fn hold_attempt(&mut self, queued: Box<QueuedSubmission>) {
        let attempts = get_idempotency_key(&queued).and_then(|key| self.keys.get_mut(key));
        attempts.expect("the key has an earlier attempt").1.push_back(queued);
    }

    /// Whether nobody waits for the verdict of `queued` any more.
    pub fn is_expired(&self, now: Instant, queued: &QueuedSubmission) -> bool {
        queued.backlog_class.is_some() && now >= self.deadlines[&get_copy_key(queued)]
    }

    /// Returns the attempts that have waited for `queued`, oldest first. They are still counted.
    pub fn remove_submission(&mut self, queued: &QueuedSubmission) -> VecDeque<Box<QueuedSubmission>> {
        let Some(class) = queued.backlog_class else { return VecDeque::new() };
        self.class_bytes[class.get_index()] -= queued.get_memory_bytes();
        self.deadlines.remove(&get_copy_key(queued));
        let own_key = get_idempotency_key(queued).filter(|_| !self.has_earlier_attempt(queued));
        own_key.and_then(|key| self.keys.remove(key)).map(|(_, attempts)| attempts).unwrap_or_default()
    }
}

/// `None` for a submission of an inbox object, which no node need resend, and for an abort, which has the id of
/// another submission.
fn get_deadline(queued: &QueuedSubmission) -> Option<Instant> {
    let is_abort = matches!(queued.submission.intent.operation, Operation::Abort);
    (queued.inbox_name.is_none() && !is_abort).then_some(queued.deadline)
}

fn get_copy_key(queued: &QueuedSubmission) -> CopyKey {
    (queued.submission.intent.id, queued.separated.as_ref().map(|separated| separated.segment))
}

fn get_idempotency_key(queued: &QueuedSubmission) -> Option<&String> {
    match &queued.submission.intent.operation {
        Operation::Transaction(transaction) | Operation::KeyedInsert(transaction) => {
            transaction.idempotency_key.as_ref()
        }
        _ => None,
    }
}
