//! The fold task: copies inbox objects into the log, and deletes each only after the log has
//! committed every one of its intents.
//!
//! It also keeps later writes from overtaking an acknowledged insert. A submission that uses a direct table
//! is held until the results of a search that started less than [`MAX_SEARCH_AGE`] before its arrival are
//! queued. A new leader's first search runs beside its fences.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::Position;
use slotdb_format::model::{self, Check, Name, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{InboxName, ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_txn::Catalog;

use super::LeaderTag;
use super::queue::WorkQueue;
use crate::effects::{Effects, Operation};
use crate::inbox_search::{FoundObject, InboxSearch, MAX_SEARCH_AGE, SearchError, SearchTag};

/// Finds the objects of nodes that died or cannot reach the leader, within a second in all.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// While searches find such objects, their writers are waiting for it.
const BUSY_SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// Past this size, a search's objects are queued before it has finished, and further submissions that would be
/// held are dropped; their nodes send them again.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

#[derive(Clone, Copy)]
pub(crate) enum FoldTag {
    Search(SearchTag),
    Delete(InboxName),
}

struct HeldSubmissions {
    received_at: Instant,
    submissions: SubmissionGroup,
    inbox_name: Option<InboxName>,
}

#[derive(Default)]
pub(super) struct FoldTask {
    /// For each object that is queued and not deleted, how many of its submissions have not been sequenced.
    unsequenced_counts: HashMap<InboxName, usize>,
    /// Objects whose last submission has been sequenced since `record_position` last ran.
    sequenced: Vec<InboxName>,
    /// Objects to delete once the position has committed.
    uncommitted: VecDeque<(Position, InboxName)>,
    search: Option<InboxSearch>,
    search_count: u64,
    next_search_at: Instant,
    found: Vec<FoundObject>,
    found_bytes: usize,
    /// The start of the latest search whose results are queued.
    searched_at: Option<Instant>,
    held: VecDeque<HeldSubmissions>,
    held_bytes: usize,
}

impl FoldTask {
    /// Takes forwarded submissions. `inbox_name` is the landed object that holds exactly these.
    pub fn handle_forward(
        &mut self,
        now: Instant,
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        catalog: &Catalog,
        queue: &mut WorkQueue,
    ) {
        if !queue.has_capacity() {
            return;
        }
        if is_search_recent(self.searched_at, now) || is_planted(PlantedBug::DecideBeforeInboxSearch) {
            return self.queue_submissions(submissions, inbox_name, queue);
        }
        // An object is held whole. Its other submissions get a second entry in the queue, which is ignored.
        let is_held = |submission: &EncodedSubmission| {
            submission.decode().is_ok_and(|decoded| may_use_direct_table(&decoded, catalog))
        };
        let (held, unrelated): (SubmissionGroup, SubmissionGroup) = match inbox_name {
            Some(_) => (submissions.clone(), submissions.into_iter().filter(|queued| !is_held(queued)).collect()),
            None => {
                let (held, unrelated): (Vec<_>, Vec<_>) = submissions.into_iter().partition(is_held);
                (held.into(), unrelated.into())
            }
        };
        self.queue_submissions(unrelated, None, queue);
        if !held.is_empty() && self.held_bytes < MAX_BUFFERED_BYTES {
            self.held_bytes += count_bytes(&held);
            self.held.push_back(HeldSubmissions { received_at: now, submissions: held, inbox_name });
        }
    }

    fn queue_submissions(
        &mut self,
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        queue: &mut WorkQueue,
    ) {
        if inbox_name.is_none_or(|name| !self.unsequenced_counts.contains_key(&name)) {
            inbox_name.into_iter().for_each(|name| self.start_object(name, submissions.len()));
            submissions.into_iter().for_each(|submission| queue.push_submission(submission, inbox_name));
        }
    }

    fn start_object(&mut self, name: InboxName, submission_count: usize) {
        self.unsequenced_counts.insert(name, submission_count);
        self.sequenced.extend((submission_count == 0).then_some(name));
    }

    /// One submission of the object is now applied, in flight or in the open batch.
    pub fn record_sequenced(&mut self, name: InboxName) {
        if let Some(count) = self.unsequenced_counts.get_mut(&name) {
            *count -= 1;
            self.sequenced.extend((*count == 0).then_some(name));
        }
    }

    /// Everything sequenced so far is at or before `position`, which may be in the open batch.
    pub fn record_position(&mut self, position: Position) {
        self.uncommitted.extend(self.sequenced.drain(..).map(|name| (position, name)));
    }

    pub fn handle_response(&mut self, now: Instant, tag: FoldTag, response: StoreResponse, queue: &mut WorkQueue) {
        let (tag, search) = match (tag, &mut self.search) {
            // If the DELETE failed, the next search finds the object again.
            (FoldTag::Delete(name), _) => {
                self.unsequenced_counts.remove(&name);
                return;
            }
            (FoldTag::Search(tag), Some(search)) => (tag, search),
            (FoldTag::Search(_), None) => return,
        };
        let is_queued = |name: &InboxName| self.unsequenced_counts.contains_key(name);
        if let Some(object) = search.handle_response(now, tag, response, is_queued) {
            self.next_search_at = self.next_search_at.min(search.started_at + BUSY_SEARCH_INTERVAL);
            self.found_bytes += count_bytes(&object.submissions);
            self.found.push(object);
        }
        if let Some(search) = self.search.take_if(|search| search.is_finished()) {
            self.queue_found_objects(queue);
            self.finish_search(&search, queue);
        } else if self.found_bytes >= MAX_BUFFERED_BYTES {
            self.queue_found_objects(queue);
        }
    }

    /// Queues the inserts first, since only they can have been acknowledged, and the oldest of those first.
    fn queue_found_objects(&mut self, queue: &mut WorkQueue) {
        let mut objects = std::mem::take(&mut self.found);
        self.found_bytes = 0;
        objects.retain(|object| !self.unsequenced_counts.contains_key(&object.name));
        objects.sort_by_key(|object| (object.modified_at, object.name));
        let mut submissions = Vec::new();
        for object in objects {
            self.start_object(object.name, object.submissions.len());
            submissions.extend(object.submissions.into_iter().map(|submission| (submission, object.name)));
        }
        submissions.sort_by_key(|(submission, _)| !submission.is_insert());
        submissions.into_iter().for_each(|(submission, name)| queue.push_submission(submission, Some(name)));
    }

    fn finish_search(&mut self, search: &InboxSearch, queue: &mut WorkQueue) {
        match search.get_error() {
            Some(SearchError::TruncatedListing) => return,
            // The object stays, and every search reads it again. Waiting for it would stop all direct tables.
            Some(SearchError::Damaged(error)) => tracing::error!(%error, "an inbox object cannot be folded"),
            None => {}
        }
        let searched_at = Some(search.started_at);
        self.searched_at = searched_at;
        while let Some(held) = self.held.pop_front_if(|held| is_search_recent(searched_at, held.received_at)) {
            self.held_bytes -= count_bytes(&held.submissions);
            self.queue_submissions(held.submissions, held.inbox_name, queue);
        }
    }

    /// `has_capacity` says that the leader's queue can take more submissions.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        committed_position: Position,
        has_capacity: bool,
        effects: &mut Effects,
    ) {
        let is_committed =
            |position: Position| position <= committed_position || is_planted(PlantedBug::DeleteInboxBeforeCommit);
        while let Some((_, name)) = self.uncommitted.pop_front_if(|(position, _)| is_committed(*position)) {
            let operation = Operation::Lead(LeaderTag::Fold(FoldTag::Delete(name)));
            effects.start_store_request(operation, StoreRequest::Delete(ObjectName::Inbox(name)));
        }
        if self.search.is_none() && effects.is_due(now, self.next_search_at) {
            self.search_count += 1;
            self.next_search_at = now + SEARCH_INTERVAL;
            self.search = Some(InboxSearch::new(now, self.search_count));
        }
        if let Some(search) = self.search.as_mut().filter(|_| has_capacity) {
            search.start_due_requests(now, |tag| Operation::Lead(LeaderTag::Fold(FoldTag::Search(tag))), effects);
        }
    }
}

fn is_search_recent(searched_at: Option<Instant>, received_at: Instant) -> bool {
    searched_at.is_some_and(|searched_at| received_at < searched_at + MAX_SEARCH_AGE)
}

fn count_bytes(submissions: &SubmissionGroup) -> usize {
    submissions.get_byte_count()
}

fn may_use_direct_table(submission: &Submission, catalog: &Catalog) -> bool {
    let may_be_direct = |name: &Name| catalog.may_be_direct(name);
    let is_checked = |(Check::Row { table, .. } | Check::RangeUnchanged { table, .. }): &Check| may_be_direct(table);
    !submission.unfolded.is_empty()
        || match &submission.intent.operation {
            model::Operation::Insert(insert) => may_be_direct(&insert.table),
            model::Operation::CreateIndex { table, .. } => may_be_direct(table),
            model::Operation::Transaction(transaction) => {
                transaction.checks.iter().any(is_checked)
                    || transaction.mutations.iter().any(|mutation| may_be_direct(&mutation.table))
            }
            _ => false,
        }
}
