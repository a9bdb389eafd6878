//! Decides what to send to the leader for an id that is being resolved: an abort, or the insert that
//! the inbox holds under that id and that may have been acknowledged.
//!
//! An abort is released only after its id is in the abort list and a search of the whole inbox that
//! started afterwards has not found the insert. An object that disappears meanwhile has committed,
//! and then the leader ignores the abort.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::abort_list::{AbortList, AbortListReader, ListCheck};
use super::effects::{Effects, Operation};
use super::inbox::decode_inbox_object;
use super::replica::Replica;
use crate::ids::{IntentId, Sequence};
use crate::log::Backoff;
use crate::model::{self, Intent, SizedSubmission, Submission};
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::state::{IntentStatus, LoadedRecords};
use crate::store::{InboxName, MAX_LISTED_INBOX_OBJECTS, ObjectName, StoreRequest, StoreResponse};
use crate::time::Instant;

const HEDGE_DELAY: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_READS: usize = 64;
/// Further ids wait until listed ones are decided.
const MAX_LISTED_IDS: usize = 16_384;
/// An id stays listed while its writer's record is not in memory. With more such ids than this, the
/// next version waits for the records, which the replica loads once they have been asked for.
const MAX_UNLOADED_IDS: usize = 64;

pub(super) enum ResolverTag {
    WriteList { version: u64, list: AbortList },
    ListInbox { search_number: u64 },
    ReadInbox { search_number: u64, name: InboxName },
}

/// One pass over the inbox.
struct Search {
    /// What to send for each id, unless the search finds otherwise.
    submissions: BTreeMap<IntentId, SizedSubmission>,
    /// `None` once the listing has arrived.
    listing: Option<Backoff>,
    unread: BTreeMap<InboxName, Backoff>,
}

#[derive(Default)]
pub(super) struct Resolver {
    waiting: BTreeSet<IntentId>,
    /// The list is read again after an attempt to write it that did not succeed.
    list_check: Option<ListCheck>,
    write_retry: Backoff,
    search: Option<Search>,
    search_number: u64,
}

impl Resolver {
    pub fn add_id(&mut self, intent_id: IntentId) {
        self.waiting.insert(intent_id);
    }

    pub fn retain_pending(&mut self, is_pending: impl Fn(&IntentId) -> bool) {
        self.waiting.retain(is_pending);
    }

    /// Returns the submissions that may now be sent. They include those for ids that other nodes have
    /// listed, so that the id of a resolver that died leaves the list too.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        reader: &mut AbortListReader,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Vec<SizedSubmission> {
        if let Some(search) = self.search.take_if(|search| search.listing.is_none() && search.unread.is_empty()) {
            self.waiting.retain(|intent_id| !search.submissions.contains_key(intent_id));
            effects.wake_at(now);
            return search.submissions.into_values().collect();
        }
        if !self.waiting.is_empty() && (self.search.is_none() || !self.waiting.is_subset(&reader.get_list().intent_ids))
        {
            self.list_waiting_ids(now, reader, replica, effects);
        }
        let (Some(search), search_number) = (&mut self.search, self.search_number) else { return Vec::new() };
        let listing = (ResolverTag::ListInbox { search_number }, StoreRequest::ListInbox);
        let reads = search.unread.iter_mut().take(MAX_CONCURRENT_READS).map(|(&name, retry)| {
            (retry, (ResolverTag::ReadInbox { search_number, name }, StoreRequest::Get(ObjectName::Inbox(name))))
        });
        for (retry, (tag, request)) in search.listing.as_mut().map(|retry| (retry, listing)).into_iter().chain(reads) {
            if effects.is_due(now, retry.due_at) {
                retry.start_hedged_attempt(now, HEDGE_DELAY);
                effects.start_store_request(Operation::Resolve(tag), request);
            }
        }
        Vec::new()
    }

    /// Starts a search for the waiting ids that are listed, and writes a version with the others.
    fn list_waiting_ids(
        &mut self,
        now: Instant,
        reader: &mut AbortListReader,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        let may_write = effects.is_due(now, self.write_retry.due_at)
            && self.list_check.is_none_or(|check| reader.is_complete(check));
        if !may_write && (self.search.is_some() || self.waiting.is_disjoint(&reader.get_list().intent_ids)) {
            return;
        }
        let listed = reader.get_list();
        let mut unloaded_count = 0;
        let mut may_be_undecided = |intent_id: &IntentId| {
            let status = replica.state.get_intent_status(*intent_id, &LoadedRecords::default());
            unloaded_count += usize::from(status.is_err());
            status.map_or(true, |status| status == IntentStatus::NotApplied)
        };
        self.waiting.retain(&mut may_be_undecided);
        if self.waiting.is_empty() {
            return;
        }
        let mut intent_ids = listed.intent_ids.clone();
        intent_ids.retain(may_be_undecided);
        let is_full = intent_ids.len() >= MAX_LISTED_IDS;
        if self.search.is_none() && (!self.waiting.is_disjoint(&intent_ids) || (is_full && may_write)) {
            self.start_search(intent_ids.clone());
        }
        if !may_write || self.waiting.is_subset(&intent_ids) {
            return;
        }
        self.write_retry.start_hedged_attempt(now, HEDGE_DELAY);
        if !is_full && unloaded_count <= MAX_UNLOADED_IDS {
            intent_ids.extend(self.waiting.difference(&listed.intent_ids).take(MAX_LISTED_IDS - intent_ids.len()));
            let list = AbortList { position: listed.position.max(replica.state.get_position()), intent_ids };
            let version = reader.get_next_version();
            let request = list.to_request(version);
            effects.start_store_request(Operation::Resolve(ResolverTag::WriteList { version, list }), request);
        }
    }

    fn start_search(&mut self, intent_ids: BTreeSet<IntentId>) {
        let create_abort = |id| {
            let intent = Intent { id, settled_below: Sequence(0), operation: model::Operation::Abort };
            (id, Arc::new(Submission { unfolded: Vec::new(), intent }).into())
        };
        self.search_number += 1;
        self.search = Some(Search {
            submissions: intent_ids.into_iter().map(create_abort).collect(),
            listing: (!is_planted(PlantedBug::AbortWithoutInboxSearch)).then(Backoff::default),
            unread: BTreeMap::new(),
        });
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: ResolverTag,
        response: StoreResponse,
        reader: &mut AbortListReader,
    ) {
        match (tag, &mut self.search) {
            (ResolverTag::WriteList { version, list }, _) if response == StoreResponse::Done => {
                reader.record_version(version, list);
                self.write_retry = Backoff::default();
            }
            (ResolverTag::WriteList { .. }, _) => {
                self.list_check = Some(reader.request_check());
                self.write_retry.record_failure(now);
            }
            (ResolverTag::ListInbox { search_number }, Some(search)) if search_number == self.search_number => {
                search.handle_listing(now, response)
            }
            (ResolverTag::ReadInbox { search_number, name }, Some(search)) if search_number == self.search_number => {
                search.handle_object(now, name, response)
            }
            _ => {}
        }
    }
}

impl Search {
    fn handle_listing(&mut self, now: Instant, response: StoreResponse) {
        match (&mut self.listing, response) {
            (None, _) => {}
            (Some(_), StoreResponse::Listed(names)) if names.len() < MAX_LISTED_INBOX_OBJECTS => {
                self.listing = None;
                self.unread = names.into_iter().map(|name| (name, Backoff::default())).collect();
            }
            (Some(retry), _) => retry.record_failure(now),
        }
    }

    fn handle_object(&mut self, now: Instant, name: InboxName, response: StoreResponse) {
        let Some(retry) = self.unread.get_mut(&name) else { return };
        let stored = match response {
            // The fold task reports a damaged object, and never folds it.
            StoreResponse::Found(object) => decode_inbox_object(&object.bytes).unwrap_or_default(),
            StoreResponse::NotFound => Vec::new(),
            _ => return retry.record_failure(now),
        };
        self.unread.remove(&name);
        for insert in stored.into_iter().filter(|stored| matches!(stored.intent.operation, model::Operation::Insert(_)))
        {
            self.submissions.entry(insert.intent.id).and_modify(|submission| *submission = insert);
        }
    }
}
