//! Takes direct inserts from their admission to the point at which they may be acknowledged. For each group:
//!
//! 1. The leader reserves the keys and names the inbox object.
//! 2. The node creates that object, in one attempt.
//! 3. The leader sequences the inserts and confirms those that created their rows. Meanwhile the node reads the abort list.
//!
//! An insert that fails a step, or whose object has not landed within the hedge delay of a PUT, takes the log instead.
//! `leader/reservations.rs` has the reason why a confirmed insert keeps its row.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{InboxName, ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_log::get_transfer_time;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::pending::{Forwarding, Pending, decode_insert};
use super::pending_table::PendingTable;
use crate::inbox::abort_list_reader::AbortListReader;
use crate::inbox::{SubmissionQueue, get_object_interval};
use crate::node::effects::Effects;
use crate::node::operation::{ListCheck, Operation};
use crate::wire::{PeerMessage, ReservationReply};

enum Step {
    Reserving,
    Writing(InboxName),
    /// `confirmed_ids` is `None` until the leader has replied.
    Landed {
        check: ListCheck,
        confirmed_ids: Option<Vec<IntentId>>,
    },
}

struct Group {
    submissions: SubmissionGroup,
    step: Step,
    /// By when the object must have landed.
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct DirectWriter {
    /// The least time that an object has to land, since a fast store's hedge delay is shorter than a thread's stall.
    min_timeout: Duration,
    /// The longest, since a few stalled PUTs of a node that sends few set its hedge delay.
    max_timeout: Duration,
    pub queue: SubmissionQueue,
    /// By request number.
    groups: BTreeMap<u64, Group>,
    request_count: u64,
    next_request_at: Instant,
    /// For the leader.
    pub messages: VecDeque<PeerMessage>,
    /// The inserts that will not be acknowledged.
    pub failed_ids: Vec<IntentId>,
}

impl DirectWriter {
    pub fn new(max_fold_delay: Duration) -> Self {
        Self { min_timeout: max_fold_delay / 8, max_timeout: max_fold_delay, ..Self::default() }
    }

    /// `min_interval` is the shortest time between two objects, or `None` without a leader.
    pub fn run_due_work(&mut self, now: Instant, min_interval: Option<Duration>, effects: &mut Effects) {
        while !self.queue.is_empty()
            && (min_interval.is_none() || effects.poll_deadline(now, self.next_request_at))
            && let Some(submissions) = self.queue.take_group()
        {
            let Some(min_interval) = min_interval else {
                self.failed_ids.extend(iter_ids(&submissions));
                continue;
            };
            (self.request_count, self.next_request_at) =
                (self.request_count + 1, now + get_object_interval(min_interval, effects));
            let key_hashes = submissions.iter().map(hash_key).collect();
            self.messages.push_back(PeerMessage::ReserveKeys { request_number: self.request_count, key_hashes });
            let timeout = effects.store_latency.put.get_hedge_delay().clamp(self.min_timeout, self.max_timeout)
                + get_transfer_time(submissions.get_byte_count());
            self.groups
                .insert(self.request_count, Group { submissions, step: Step::Reserving, deadline: now + timeout });
        }
        let overdue = self.groups.extract_if(.., |_, group| {
            !matches!(group.step, Step::Landed { .. }) && effects.poll_deadline(now, group.deadline)
        });
        overdue.for_each(|(_, group)| self.failed_ids.extend(iter_ids(&group.submissions)));
    }

    pub fn handle_reply(
        &mut self,
        request_number: u64,
        reply: ReservationReply,
        pending: &mut PendingTable<Pending>,
        effects: &mut Effects,
    ) {
        let Some(group) = self.groups.get_mut(&request_number) else { return };
        match (reply, &mut group.step) {
            (ReservationReply::Granted { name, are_reserved }, Step::Reserving) => {
                let mut are_reserved = are_reserved.into_iter();
                for submission in std::mem::take(&mut group.submissions) {
                    let is_reserved = are_reserved.next() == Some(true);
                    match pending.get_mut(&submission.get_id()).filter(|pending| is_reserved && pending.is_storing()) {
                        Some(pending) => {
                            pending.has_direct_put = true;
                            group.submissions.push(submission);
                        }
                        None => self.failed_ids.push(submission.get_id()),
                    }
                }
                if group.submissions.is_empty() {
                    return self.fail_group(request_number);
                }
                group.step = Step::Writing(name);
                let (chunks, condition) = (vec![group.submissions.encode_inbox_object()], PutCondition::CreateOnly);
                let request = StoreRequest::Put { name: ObjectName::Inbox(name), chunks, condition };
                effects.start_store_request(Operation::WriteReserved { request_number }, request);
            }
            (ReservationReply::Confirmed(intent_ids), Step::Landed { confirmed_ids, .. }) => {
                *confirmed_ids = Some(intent_ids)
            }
            _ => self.fail_group(request_number),
        }
    }

    /// The fold request forwards the inserts, so it sets their `forwarding`.
    pub fn handle_put_response(
        &mut self,
        (request_number, response): (u64, &StoreResponse),
        forwarding: Forwarding,
        pending: &mut PendingTable<Pending>,
        abort_list: &mut AbortListReader,
    ) {
        let Some(group) = self.groups.get_mut(&request_number) else { return };
        let (&Step::Writing(name), StoreResponse::Done) = (&group.step, response) else {
            return self.fail_group(request_number);
        };
        for intent_id in iter_ids(&group.submissions) {
            if let Some(pending) = pending.get_mut(&intent_id).filter(|pending| pending.is_storing()) {
                pending.forwarding = forwarding;
            }
        }
        self.messages
            .push_back(PeerMessage::Forward { submissions: group.submissions.clone(), inbox_name: Some(name) });
        let confirmed_ids =
            is_planted(PlantedBug::AcknowledgeWithoutConfirmation).then(|| iter_ids(&group.submissions).collect());
        group.step = Step::Landed { check: abort_list.request_check(), confirmed_ids };
    }

    /// The confirmed inserts for which `abort_list` has been read since their object landed.
    pub fn take_confirmed_ids(&mut self, abort_list: &AbortListReader) -> Vec<IntentId> {
        let is_finished = |_: &u64, group: &mut Group| {
            matches!(group.step, Step::Landed { check, confirmed_ids: Some(_) }
                if abort_list.is_complete(check))
        };
        let mut intent_ids = Vec::new();
        for (_, group) in self.groups.extract_if(.., is_finished) {
            let Step::Landed { confirmed_ids: Some(mut confirmed_ids), .. } = group.step else { continue };
            confirmed_ids.sort_unstable();
            for intent_id in iter_ids(&group.submissions) {
                let is_confirmed = confirmed_ids.binary_search(&intent_id).is_ok();
                if is_confirmed { &mut intent_ids } else { &mut self.failed_ids }.push(intent_id);
            }
        }
        intent_ids
    }

    /// Forgets the groups whose inserts have all been answered or have left the direct path.
    pub fn retain_storing(&mut self, pending: &PendingTable<Pending>) {
        let is_storing = |intent_id| pending.get(&intent_id).is_some_and(Pending::is_storing);
        self.groups.retain(|_, group| iter_ids(&group.submissions).any(is_storing));
    }

    fn fail_group(&mut self, request_number: u64) {
        if let Some(group) = self.groups.remove(&request_number) {
            self.failed_ids.extend(iter_ids(&group.submissions));
        }
    }
}

fn iter_ids(submissions: &SubmissionGroup) -> impl Iterator<Item = IntentId> {
    submissions.iter().map(EncodedSubmission::get_id)
}

/// Every node must compute the same hash. A collision only sends an insert through the log.
fn hash_key(submission: &EncodedSubmission) -> u64 {
    let insert = decode_insert(submission).expect("the direct path admits only inserts");
    xxh3_64_with_seed(insert.key.as_bytes(), xxh3_64(insert.table.as_bytes()))
}
