//! The fold task: copies inbox objects into the log, and deletes each only after the log has
//! committed every one of its intents.
//!
//! It tells the scheduler when a search has ended, since a submission that uses a direct table waits for one that
//! started less than [`MAX_SEARCH_AGE`] before its arrival. A new leader's first search runs beside its fences.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::collections::HashSet;
use slotdb_format::ids::Position;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{InboxName, ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::SubmissionGroup;

use super::scheduler_link::SchedulerLink;
use crate::effects::Effects;
use crate::inbox::MAX_SEARCH_AGE;
use crate::inbox::deletion::InboxDeletes;
use crate::inbox_search::{FoldOrder, FoundObject, InboxSearch, SearchError, get_fold_order};
use crate::operation::{FoldTag, LeaderTag, Operation};

/// Finds the objects of nodes that died or cannot reach the leader, within a second in all.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// The same second still leaves 100 ms each for the listing, the GET and the slot's PUT, but nothing for a retry.
const IDLE_SEARCH_INTERVAL: Duration = MAX_SEARCH_AGE.saturating_sub(Duration::from_millis(300));
/// While searches find such objects, their writers are waiting for it. A writer's next object follows its verdict,
/// which can take longer, so this interval lasts for `SEARCH_INTERVAL`.
const BUSY_SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// Past this size, a search's objects are queued up to the first unread one, and only that one is read.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct FoldTask {
    /// The objects that the scheduler has been given and that are not deleted.
    queued: HashSet<InboxName>,
    /// Objects to delete once the position has committed.
    uncommitted: VecDeque<(Position, InboxName)>,
    deletes: InboxDeletes,
    search: Option<InboxSearch>,
    search_count: u64,
    next_search_at: Instant,
    /// A search that starts before this time is followed by the next after `BUSY_SEARCH_INTERVAL`.
    busy_until: Instant,
    pub is_idle: bool,
    found: BTreeMap<FoldOrder, FoundObject>,
    found_bytes: usize,
    /// The scheduler holds what arrives from this time on, until another search has finished.
    covered_until: Instant,
}

impl FoldTask {
    /// Forgets everything that a discarded scheduler was given. Responses to earlier searches are ignored.
    pub fn restart(&mut self) {
        *self = Self { search_count: self.search_count, ..Self::default() };
    }

    /// Takes forwarded submissions. `inbox_name` is the landed object that holds exactly these.
    pub fn handle_forward(
        &mut self,
        now: Instant,
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        scheduler: &mut SchedulerLink,
    ) {
        // Objects that the search finds overtake held submissions, so it must find this one too.
        let inbox_name = inbox_name.filter(|name| now < self.covered_until || self.queued.contains(name));
        if !scheduler.has_capacity_for(&submissions, inbox_name) {
            scheduler.record_overflow();
        } else if inbox_name.is_none_or(|name| self.queued.insert(name)) {
            scheduler.submit_group(now, submissions, inbox_name);
        }
    }

    /// Every intent of `objects` is applied once `position` has committed.
    pub fn record_sequenced(&mut self, objects: Vec<InboxName>, position: Position) {
        self.uncommitted.extend(objects.into_iter().map(|name| (position, name)));
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: FoldTag,
        response: StoreResponse,
        scheduler: &mut SchedulerLink,
    ) {
        let (tag, search) = match (tag, &mut self.search) {
            (FoldTag::Delete(delete), _) => {
                let is_deleted = response == StoreResponse::Done;
                if is_deleted {
                    self.queued.remove(&delete.name);
                }
                return self.deletes.record_result(now, delete, is_deleted);
            }
            (FoldTag::Search(tag), Some(search)) => (tag, search),
            (FoldTag::Search(_), None) => return,
        };
        let is_queued = |name: &InboxName| self.queued.contains(name);
        if let Some(object) = search.handle_response(now, tag, response, is_queued) {
            self.next_search_at = self.next_search_at.min(search.started_at + BUSY_SEARCH_INTERVAL);
            self.busy_until = search.started_at + SEARCH_INTERVAL;
            self.found_bytes += object.submissions.get_byte_count();
            self.found.insert(get_fold_order(object.name), object);
        }
        if search.is_finished() || self.found_bytes >= MAX_BUFFERED_BYTES {
            let first_unread = search.get_first_unread();
            self.queue_found_objects(first_unread, scheduler);
        }
        if let Some(search) = self.search.take_if(|search| search.is_finished()) {
            self.finish_search(&search, scheduler);
        }
    }

    /// Queues the found objects that precede `first_unread`, or all of them.
    fn queue_found_objects(&mut self, first_unread: Option<FoldOrder>, scheduler: &mut SchedulerLink) {
        let later = first_unread.map(|order| self.found.split_off(&order)).unwrap_or_default();
        self.found_bytes = later.values().map(|object| object.submissions.get_byte_count()).sum();
        let objects = std::mem::replace(&mut self.found, later).into_values();
        let objects = objects.filter(|object| self.queued.insert(object.name));
        scheduler.fold_objects(objects.map(|object| (object.name, object.submissions)).collect());
    }

    fn finish_search(&mut self, search: &InboxSearch, scheduler: &mut SchedulerLink) {
        match search.get_error() {
            Some(SearchError::TruncatedListing) => return,
            // The object stays, and every search reads it again. Waiting for it would stop all direct tables.
            Some(SearchError::Damaged(error)) => tracing::error!(%error, "an inbox object cannot be folded"),
            None => {}
        }
        self.covered_until = search.started_at + MAX_SEARCH_AGE;
        scheduler.finish_search(self.covered_until);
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
            self.deletes.add_object(now, name);
        }
        while let Some(delete) = self.deletes.poll_delete(now, effects) {
            let operation = Operation::Lead(LeaderTag::Fold(FoldTag::Delete(delete)));
            effects.start_store_request(operation, StoreRequest::Delete(ObjectName::Inbox(delete.name)));
        }
        if self.search.is_none() && effects.poll_deadline(now, self.next_search_at) {
            self.search_count += 1;
            self.next_search_at = now
                + match () {
                    () if now < self.busy_until => BUSY_SEARCH_INTERVAL,
                    () if self.is_idle => IDLE_SEARCH_INTERVAL,
                    () => SEARCH_INTERVAL,
                };
            self.search = Some(InboxSearch::new(now, self.search_count));
        }
        if let Some(search) = self.search.as_mut().filter(|_| has_capacity) {
            search.is_throttled = self.found_bytes >= MAX_BUFFERED_BYTES;
            search.start_due_requests(now, |tag| Operation::Lead(LeaderTag::Fold(FoldTag::Search(tag))), effects);
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{IntentId, NodeId, Sequence, WriterId};
    use slotdb_format::model::{self, Insert, Intent, Submission};
    use slotdb_format::store::StoredObject;
    use slotdb_format::time::Timestamp;
    use slotdb_format::wire::EncodedSubmission;
    use slotdb_txn::scheduler::{Command, SchedulerLimits};

    use super::*;
    use crate::Output;

    /// Their numbers ascend, and their node ids descend.
    const NAMES: [InboxName; 3] = [
        InboxName { node_id: NodeId(3), number: 1 },
        InboxName { node_id: NodeId(2), number: 2 },
        InboxName { node_id: NodeId(1), number: 3 },
    ];

    /// Runs a leader's first search, whose GETs are answered last to first. Each object has a value of `value_bytes`.
    /// The leader has had a request to fold `forwarded_name`. Returns the objects in the order of their folds.
    fn list_folded_objects(forwarded_name: Option<InboxName>, value_bytes: usize) -> Vec<InboxName> {
        let insert =
            Insert { table: "orders".into(), table_id: None, key: 1.into(), value: vec![1; value_bytes].into() };
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
        let intent = Intent { id, settled_below: Sequence(0), operation: model::Operation::Insert(insert) };
        let group = SubmissionGroup::from(vec![EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })]);
        let (mut task, mut effects, now) = (FoldTask::default(), Effects::default(), Instant(1));
        let mut scheduler = SchedulerLink::start_scheduler(now, SchedulerLimits::default(), &mut effects);
        task.handle_forward(now, group.clone(), forwarded_name, &mut scheduler);
        task.run_due_work(now, Position(0), true, &mut effects);
        while let Some(Output::Store { operation_id, request }) = effects.outputs.pop_back() {
            let Some(Operation::Lead(LeaderTag::Fold(tag))) = effects.finish_operation(operation_id) else {
                panic!("{request:?} has no fold tag")
            };
            let (version, modified_at) = Default::default();
            let response = match request {
                StoreRequest::ListInbox => StoreResponse::Listed(NAMES.into()),
                _ => StoreResponse::Found(StoredObject { bytes: group.encode_inbox_object(), version, modified_at }),
            };
            task.handle_response(now, tag, response, &mut scheduler);
            task.run_due_work(now, Position(0), true, &mut effects);
        }
        scheduler.send_commands(now, Timestamp(0), Timestamp(0), &mut effects);
        let Some(Output::Schedule(commands)) = effects.outputs.pop_back() else { panic!("expected commands") };
        let get_objects = |command| if let Command::Fold(objects) = command { objects } else { Vec::new() };
        commands.into_iter().flat_map(get_objects).map(|(name, _)| name).collect()
    }

    #[test]
    fn search_finds_an_object_whose_fold_request_is_held() {
        assert_eq!(list_folded_objects(Some(NAMES[0]), 1), NAMES);
    }

    #[test]
    fn search_past_the_buffer_size_folds_in_order() {
        assert_eq!(list_folded_objects(None, MAX_BUFFERED_BYTES / 2), NAMES);
    }
}
