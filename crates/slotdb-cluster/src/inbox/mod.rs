//! The writer that packs the submissions of a node without a leader into inbox objects.
//!
//! Every attempt uses a new name, so an ambiguous PUT needs no read and no object is overwritten.
//! A duplicate is folded as a no-op. An object without a submission asks the leader for an entry at the present log time.

pub(crate) mod abort_list_reader;
pub(crate) mod abort_list_writer;
pub(super) mod deletion;
pub(crate) mod direct_path;
pub(crate) mod resolver;
pub(crate) mod retirement;
pub(crate) mod search;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use slotdb_format::ids::{IntentId, NodeId};
use slotdb_format::limits::MAX_FOLD_AGE;
use slotdb_format::store::{InboxName, ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_log::{Backoff, get_transfer_time};

use crate::node::effects::Effects;
use crate::node::operation::{InboxTag, Operation};

/// Unreserved objects are folded in the order of their numbers. Those that releases up to 0.3.0 have left may hold
/// acknowledged inserts, and have lower numbers than this.
const FIRST_OBJECT_NUMBER: u64 = 1 << 48;
const MAX_OBJECTS_IN_FLIGHT: usize = 32;
/// Every search reads each object, and more objects would shorten a write by only a small share of its PUT.
const MAX_OBJECTS_PER_PUT_LATENCY: u32 = 8;
/// An inbox object, a segment or a forwarded message ends before the submission that would exceed this size.
pub(super) const GROUP_BYTES: usize = 1 << 20;

/// The shortest time between two empty objects of one node. A leader finds each within this time.
const EMPTY_OBJECT_INTERVAL: Duration = MAX_FOLD_AGE;

/// The time between two inbox objects of one node.
pub(super) fn get_object_interval(min_interval: Duration, effects: &Effects) -> Duration {
    min_interval.max(effects.store_latency.put.get_typical() / MAX_OBJECTS_PER_PUT_LATENCY)
}

/// Submissions in arrival order, taken in groups of bounded size.
#[derive(Default)]
pub(super) struct SubmissionQueue(VecDeque<SubmissionGroup>);

impl SubmissionQueue {
    pub fn push(&mut self, submission: EncodedSubmission) {
        match self.0.back_mut() {
            Some(group) if group.get_byte_count() + submission.get_byte_count() <= GROUP_BYTES => {
                group.push(submission)
            }
            _ => self.0.push_back(vec![submission].into()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_full_group(&self) -> bool {
        self.0.len() > 1
    }

    pub fn take_group(&mut self) -> Option<SubmissionGroup> {
        self.0.pop_front()
    }

    /// Drops the submissions that are no longer pending.
    pub fn retain_pending(&mut self, is_pending: impl Fn(&IntentId) -> bool) {
        let submissions = std::mem::take(&mut self.0).into_iter().flatten();
        submissions.filter(|submission| is_pending(&submission.get_id())).for_each(|submission| self.push(submission));
    }
}

struct UnstoredObject {
    submissions: SubmissionGroup,
    bytes: Bytes,
    retry: Backoff,
}

pub(super) struct InboxWriter {
    node_id: NodeId,
    pub queue: SubmissionQueue,
    unstored: BTreeMap<u64, UnstoredObject>,
    last_number: u64,
    next_object_at: Instant,
    next_empty_object_at: Instant,
}

impl InboxWriter {
    pub fn new(node_id: NodeId) -> Self {
        Self {
            node_id,
            queue: SubmissionQueue::default(),
            unstored: BTreeMap::new(),
            last_number: FIRST_OBJECT_NUMBER,
            next_object_at: Instant(0),
            next_empty_object_at: Instant(0),
        }
    }

    /// Queues an empty object. The caller repeats the call for as long as it needs the entry.
    pub fn request_entry(&mut self, now: Instant) {
        if now >= self.next_empty_object_at && self.queue.is_empty() {
            self.next_empty_object_at = now + EMPTY_OBJECT_INTERVAL;
            self.queue.0.push_back(SubmissionGroup::default());
        }
    }

    /// `object_interval` is the shortest time between two objects.
    pub fn run_due_work(&mut self, now: Instant, object_interval: Duration, effects: &mut Effects) {
        if !self.queue.is_empty()
            && self.unstored.len() < MAX_OBJECTS_IN_FLIGHT
            && effects.poll_deadline(now, self.next_object_at)
            && let Some(submissions) = self.queue.take_group()
        {
            let bytes = submissions.encode_inbox_object();
            let object = UnstoredObject { submissions, bytes, retry: Backoff::default() };
            self.last_number += 1;
            self.unstored.insert(self.last_number, object);
            self.next_object_at = now + get_object_interval(object_interval, effects);
            effects.wake_at(self.next_object_at);
        }
        for (&object_number, object) in &mut self.unstored {
            if effects.poll_deadline(now, object.retry.due_at) {
                let hedge_delay = effects.store_latency.put.get_hedge_delay();
                object.retry.start_hedged_attempt(now, hedge_delay + get_transfer_time(object.bytes.len()));
                self.last_number += 1;
                let name = InboxName { node_id: self.node_id, number: self.last_number };
                let (chunks, condition) = (vec![object.bytes.clone()], PutCondition::CreateOnly);
                let request = StoreRequest::Put { name: ObjectName::Inbox(name), chunks, condition };
                effects.start_store_request(Operation::WriteInbox(InboxTag { object_number, name }), request);
            }
        }
    }

    /// Returns the submissions that have just become durable, and the object that holds them.
    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: InboxTag,
        response: &StoreResponse,
    ) -> Option<(InboxName, SubmissionGroup)> {
        let InboxTag { object_number, name } = tag;
        if *response == StoreResponse::Done {
            return Some((name, self.unstored.remove(&object_number)?.submissions));
        }
        self.unstored.get_mut(&object_number)?.retry.record_failure(now);
        None
    }

    /// Stops working on submissions that nobody waits for, which bounds memory in an outage.
    pub fn retain_pending(&mut self, is_pending: impl Fn(&IntentId) -> bool) {
        let has_pending = |group: &SubmissionGroup| group.iter().any(|submission| is_pending(&submission.get_id()));
        self.queue.retain_pending(&is_pending);
        self.unstored.retain(|_, object| has_pending(&object.submissions));
    }
}
