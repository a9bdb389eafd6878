//! The fold task: copies inbox objects into the log, and deletes each only after the log has
//! committed every one of its intents.
//!
//! It tells the scheduler when a search has ended, since a submission that uses a direct table waits for the first.
//!
//! The first search starts when the epoch is active, so it finds every insert that an earlier leader has confirmed.
//! Each of its reserved objects is sequenced before the next is queued, and all of them before anything else.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotdb_format::collections::HashSet;
use slotdb_format::ids::{IntentId, Position, SlotNumber};
use slotdb_format::limits::MAX_FOLD_AGE;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{InboxName, ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::inbox::{FoldOrder, get_fold_order};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::SubmissionGroup;
use slotdb_log::LogWriter;

use super::reservations::Reservations;
use super::scheduler_link::SchedulerLink;
use super::takeover_listings::TakeoverListings;
use crate::inbox::deletion::InboxDeletes;
use crate::inbox::search::{FoundObject, InboxSearch, SearchError};
use crate::node::effects::Effects;
use crate::node::operation::{FoldTag, LeaderTag, Operation};

/// Finds the objects of nodes that died or cannot reach the leader, within a second in all.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// The same second still leaves 99 ms each for the listing, the GET and the slot's PUT, but nothing for a retry.
/// These listings are most of an idle database's bill.
const IDLE_SEARCH_INTERVAL: Duration = MAX_FOLD_AGE.saturating_sub(Duration::from_millis(297));
/// While searches find such objects, their writers are waiting for it. A writer's next object follows its verdict,
/// which can take longer, so this interval lasts for `SEARCH_INTERVAL`.
const BUSY_SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// Past this size, a search's objects are queued up to the first unread one, and only that one is read.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// A successor reads every object, so no keys are reserved while this many are not deleted.
const MAX_UNDELETED_OBJECTS: usize = 4096;

/// An epoch whose claim is valid. Until then, the replica may apply another leader's entries at the sequencer's positions.
#[derive(Clone, Copy, Default)]
pub(super) struct ActiveEpoch {
    claim_slot: SlotNumber,
    /// The claim slot of the epoch before it, unless that has format 1 or 2.
    predecessor_slot: Option<SlotNumber>,
    committed_position: Position,
    current_at: Option<Instant>,
}

impl ActiveEpoch {
    pub fn from_writer(writer: &LogWriter) -> Option<Self> {
        let committed_position = writer.get_cursor().filter(|_| writer.is_active())?.head.position;
        Some(Self {
            claim_slot: writer.get_epoch_id().claim_slot,
            predecessor_slot: writer.get_predecessor().map(|epoch_id| epoch_id.claim_slot),
            committed_position,
            current_at: writer.get_current_at(),
        })
    }
}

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
    /// A search has found an empty object, with which a node that cannot reach this one asks for an entry.
    pub is_entry_requested: bool,
    found: BTreeMap<FoldOrder, FoundObject>,
    found_bytes: usize,
    /// The first search has been queued, and its reserved objects have been sequenced.
    pub is_recovered: bool,
    /// The reserved object of the first search that the scheduler is working on.
    awaited_name: Option<InboxName>,
    pub listings: TakeoverListings,
    pub reservations: Reservations,
    /// A mirror gets no inbox, so no insert is then reserved or confirmed.
    pub is_mirror_awaited: bool,
    /// Otherwise no keys are reserved, and every insert waits for its verdict.
    is_fold_timely: bool,
}

impl FoldTask {
    pub fn new(is_fold_timely: bool) -> Self {
        Self { is_fold_timely, ..Self::default() }
    }

    /// Forgets everything that a discarded scheduler was given. Responses to earlier searches are ignored.
    pub fn restart(&mut self) {
        let (deletes, reservations) = (std::mem::take(&mut self.deletes), self.reservations.restart());
        let initial = Self::new(self.is_fold_timely);
        *self = Self { search_count: self.search_count, deletes, reservations, ..initial };
    }

    /// Takes forwarded submissions. `inbox_name` is the landed object that holds exactly these.
    pub fn handle_forward(
        &mut self,
        now: Instant,
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        scheduler: &mut SchedulerLink,
    ) {
        self.listings.record_arrival(now);
        inbox_name.into_iter().for_each(|name| self.reservations.record_landed(now, name));
        // Objects that the search finds overtake held submissions, so it must find this one too.
        let inbox_name = inbox_name.filter(|name| self.is_recovered || self.queued.contains(name));
        if !scheduler.has_capacity_for(&submissions, inbox_name) {
            scheduler.record_overflow();
        } else if inbox_name.is_none_or(|name| self.queued.insert(name)) {
            scheduler.submit_group(now, submissions, inbox_name);
        }
    }

    /// Every intent of `objects` is applied once `position` has committed.
    pub fn record_sequenced(
        &mut self,
        objects: Vec<InboxName>,
        created: Vec<(InboxName, IntentId)>,
        position: Position,
    ) {
        self.awaited_name.take_if(|name| objects.contains(name));
        self.reservations.record_sequenced(&objects, created, position);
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
            (FoldTag::PathRecord { request_number }, _) => {
                if self.reservations.path_record.handle_response(now, request_number, response) {
                    self.listings.is_stopped = true;
                    scheduler.finish_listing(Instant::NEVER, Timestamp::MAX);
                }
                return;
            }
            (FoldTag::PeekPath { started_at, log_time }, _) => {
                if !self.is_recovered && self.listings.handle_path_response(started_at, &response) {
                    scheduler.finish_listing(started_at, log_time);
                }
                return;
            }
            (FoldTag::List { started_at, log_time }, _) => {
                if self.listings.handle_response(started_at, &response) {
                    scheduler.finish_listing(started_at, log_time);
                }
                return;
            }
            (FoldTag::Search(tag), Some(search)) => (tag, search),
            (FoldTag::Search(_), None) => return,
        };
        let is_queued = |name: &InboxName| self.queued.contains(name);
        if let Some(object) = search.handle_response(now, tag, response, is_queued) {
            self.next_search_at = self.next_search_at.min(search.started_at + BUSY_SEARCH_INTERVAL);
            self.busy_until = search.started_at + SEARCH_INTERVAL;
            self.is_entry_requested |= object.submissions.is_empty();
            self.found_bytes += object.submissions.get_byte_count();
            self.found.insert(get_fold_order(object.name), object);
        }
    }

    fn advance_search(&mut self, scheduler: &mut SchedulerLink) {
        let Some(search) = self.search.as_ref().filter(|_| self.awaited_name.is_none()) else { return };
        let (first_unread, is_finished) = (search.get_first_unread(), search.is_finished());
        let is_next = |order: &FoldOrder| first_unread.is_none_or(|unread| *order < unread);
        if let Some(entry) =
            self.found.first_entry().filter(|entry| !self.is_recovered && entry.get().name.is_reserved())
        {
            if is_next(entry.key()) {
                let FoundObject { name, submissions } = entry.remove();
                self.found_bytes -= submissions.get_byte_count();
                self.queued.insert(name);
                self.awaited_name = Some(name);
                scheduler.fold_objects(vec![(name, submissions)]);
            }
            return;
        }
        if is_finished || self.found_bytes >= MAX_BUFFERED_BYTES {
            self.queue_found_objects(first_unread, scheduler);
        }
        if let Some(search) = self.search.take_if(|_| is_finished) {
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
        self.is_recovered = true;
        scheduler.finish_search(search.started_at, search.get_error().is_some());
    }

    fn may_confirm(&self) -> bool {
        use slotdb_format::planted_bugs::{PlantedBug, is_planted};
        !self.is_mirror_awaited || is_planted(PlantedBug::ConfirmInsertWithSynchronousMirror)
    }

    fn advance_reservations(&mut self, now: Instant, epoch: ActiveEpoch, effects: &mut Effects) {
        let ActiveEpoch { claim_slot, predecessor_slot, committed_position, current_at } = epoch;
        if self.is_recovered {
            self.reservations.start_term(claim_slot, committed_position);
        }
        let should_be_open = self.reservations.should_open_path(now, committed_position);
        self.reservations.path_record.run_due_work(now, (claim_slot, predecessor_slot), should_be_open, effects);
        let opened_at = self.reservations.path_record.get_opened_at();
        let current_at = current_at.filter(|_| self.may_confirm());
        current_at.into_iter().for_each(|current_at| self.reservations.confirm_objects(current_at, opened_at));
    }

    /// `epoch` is `None` during a takeover. No reservation or listing gets `log_time` unless `is_time_recorded`.
    pub fn run_due_work(
        &mut self,
        (now, log_time, is_time_recorded): (Instant, Timestamp, bool),
        epoch: Option<ActiveEpoch>,
        scheduler: &mut SchedulerLink,
        effects: &mut Effects,
    ) {
        self.advance_search(scheduler);
        if !self.is_recovered && is_time_recorded {
            self.listings.run_due_work(now, log_time, effects);
        }
        let has_capacity = self.is_fold_timely && self.is_recovered && self.queued.len() < MAX_UNDELETED_OBJECTS;
        self.reservations.answer_requests(now, log_time, has_capacity && is_time_recorded && self.may_confirm());
        epoch.into_iter().for_each(|epoch| self.advance_reservations(now, epoch, effects));
        let committed_position = epoch.unwrap_or_default().committed_position;
        let is_committed =
            |position: Position| position <= committed_position || is_planted(PlantedBug::DeleteInboxBeforeCommit);
        while let Some((_, name)) = self.uncommitted.pop_front_if(|(position, _)| is_committed(*position)) {
            self.deletes.add_object(now, name);
        }
        while let Some(delete) = self.deletes.poll_delete(now, effects) {
            let operation = Operation::Lead(LeaderTag::Fold(FoldTag::Delete(delete)));
            effects.start_store_request(operation, StoreRequest::Delete(ObjectName::Inbox(delete.name)));
        }
        let may_search = self.is_recovered || epoch.is_some();
        if self.search.is_none() && may_search && effects.poll_deadline(now, self.next_search_at) {
            self.search_count += 1;
            self.next_search_at = now
                + match () {
                    () if now < self.busy_until => BUSY_SEARCH_INTERVAL,
                    () if self.is_idle => IDLE_SEARCH_INTERVAL,
                    () => SEARCH_INTERVAL,
                };
            self.search = Some(InboxSearch::new(now, self.search_count));
        }
        let is_buffer_full = self.found_bytes >= MAX_BUFFERED_BYTES;
        let has_capacity = scheduler.has_capacity() && !(is_buffer_full && self.awaited_name.is_some());
        if let Some(search) = self.search.as_mut().filter(|_| has_capacity) {
            search.is_throttled = is_buffer_full;
            search.start_due_requests(now, |tag| Operation::Lead(LeaderTag::Fold(FoldTag::Search(tag))), effects);
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{NodeId, Sequence, WriterId};
    use slotdb_format::model::{self, Insert, Intent, Submission};
    use slotdb_format::store::StoredObject;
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
        task.run_due_work((now, Timestamp(0), true), Some(ActiveEpoch::default()), &mut scheduler, &mut effects);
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
            task.run_due_work((now, Timestamp(0), true), Some(ActiveEpoch::default()), &mut scheduler, &mut effects);
        }
        let commands = take_commands(&mut scheduler, &mut effects);
        let get_objects = |command| if let Command::Fold(objects) = command { objects } else { Vec::new() };
        commands.into_iter().flat_map(get_objects).map(|(name, _)| name).collect()
    }

    fn take_commands(scheduler: &mut SchedulerLink, effects: &mut Effects) -> Vec<Command> {
        scheduler.send_commands(Instant(1), Default::default(), Timestamp(1), effects);
        let Some(Output::Schedule(commands)) = effects.outputs.pop_back() else { panic!("expected commands") };
        commands.into_iter().filter(|command| !matches!(command, Command::AdvanceTime { .. })).collect()
    }

    #[test]
    fn first_search_follows_the_claim_and_queues_one_reserved_object_at_a_time() {
        let reserved_names =
            [(9, 1), (9, 2), (5, 1)].map(|(slot, number)| InboxName::new_reserved(SlotNumber(slot), 1, number));
        let (mut task, mut effects, now) = (FoldTask::default(), Effects::default(), Instant(1));
        let mut scheduler = SchedulerLink::start_scheduler(now, SchedulerLimits::default(), &mut Effects::default());
        task.run_due_work((now, Timestamp(0), true), None, &mut scheduler, &mut effects);
        assert!(effects.outputs.is_empty());
        let mut run_task = |task: &mut FoldTask| {
            loop {
                task.run_due_work(
                    (now, Timestamp(0), true),
                    Some(ActiveEpoch::default()),
                    &mut scheduler,
                    &mut effects,
                );
                let Some(Output::Store { operation_id, request }) = effects.outputs.pop_back() else { break };
                let Some(Operation::Lead(LeaderTag::Fold(tag))) = effects.finish_operation(operation_id) else { break };
                let (bytes, version, modified_at) =
                    (SubmissionGroup::default().encode_inbox_object(), Default::default(), Timestamp(0));
                let response = match request {
                    StoreRequest::ListInbox => StoreResponse::Listed([NAMES, reserved_names].concat()),
                    _ => StoreResponse::Found(StoredObject { bytes, version, modified_at }),
                };
                task.handle_response(now, tag, response, &mut scheduler);
            }
            take_commands(&mut scheduler, &mut effects)
        };
        for name in reserved_names {
            assert!(
                matches!(&run_task(&mut task)[..], [Command::Fold(objects)] if objects.len() == 1 && objects[0].0 == name)
            );
            task.record_sequenced(vec![name], Vec::new(), Position(1));
        }
        assert!(
            matches!(&run_task(&mut task)[..], [Command::Fold(objects), Command::FinishSearch { .. }] if objects.len() == 3)
        );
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
