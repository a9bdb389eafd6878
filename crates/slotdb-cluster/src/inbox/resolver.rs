//! Decides what to send to the leader for an id that is being resolved: an abort, or the insert that
//! the inbox holds under that id and that may have been acknowledged.
//!
//! An abort is released only after its id is in the abort list and a search of the whole inbox that
//! started afterwards has not found the insert. An object that disappears meanwhile has committed,
//! and then the leader ignores the abort. A search that could not decode an object releases no abort,
//! unless the database has no direct table, and so no acknowledged insert outside the log.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::ids::{IntentId, Sequence};
use slotdb_format::model::{self, Intent, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::time::Instant;
use slotdb_format::wire::EncodedSubmission;
use slotdb_txn::{IntentStatus, LoadedRecords};

use super::abort_list_reader::AbortListReader;
use crate::inbox::abort_list_writer::AbortListWriter;
use crate::inbox::search::{InboxSearch, SearchError};
use crate::node::effects::Effects;
use crate::node::operation::{Operation, ResolverTag};
use crate::replica::Replica;

/// Further ids wait until listed ones are decided.
pub(crate) const MAX_LISTED_IDS: usize = 16_384;
/// An id stays listed while its writer's record is not in memory. With more such ids than this, the
/// next version waits for the records, which the replica loads once they have been asked for.
const MAX_UNLOADED_IDS: usize = 64;

/// What to send for an id, or why the search could not rule out its insert.
pub(crate) type Resolution = (IntentId, Result<EncodedSubmission, SearchError>);

struct Search {
    /// What to send for each id, unless the search finds otherwise.
    submissions: BTreeMap<IntentId, EncodedSubmission>,
    inbox: InboxSearch,
}

#[derive(Default)]
pub(crate) struct Resolver {
    waiting: BTreeSet<IntentId>,
    writer: AbortListWriter,
    /// This node has added ids since the list was last short.
    has_listed_ids: bool,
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
    ) -> Vec<Resolution> {
        // Only a state from after the start of the search shows that no direct table existed then.
        let has_direct_table = || replica.state.get_catalog().has_direct_table();
        let is_decided = |search: &mut Search| {
            search.is_finished()
                && (search.inbox.get_error().is_none()
                    || has_direct_table()
                    || replica.get_staleness(now).is_some_and(|staleness| staleness < now - search.inbox.started_at))
        };
        if let Some(search) = self.search.take_if(is_decided) {
            self.waiting.retain(|intent_id| !search.submissions.contains_key(intent_id));
            effects.wake_at(now);
            return search.into_resolutions(has_direct_table());
        }
        if !self.waiting.is_empty() && (self.search.is_none() || !self.waiting.is_subset(&reader.get_list().intent_ids))
        {
            self.list_waiting_ids(now, reader, replica, effects);
        } else if self.waiting.is_empty() && self.has_listed_ids {
            self.shorten_list(now, reader, replica, effects);
        }
        if let Some(search) = &mut self.search {
            search.inbox.start_due_requests(now, |tag| Operation::Resolve(ResolverTag::Search(tag)), effects);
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
        let may_write = self.writer.is_ready(now, reader, effects);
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
            self.start_search(now, intent_ids.clone());
        }
        if !may_write || self.waiting.is_subset(&intent_ids) {
            return;
        }
        let list = (!is_full && unloaded_count <= MAX_UNLOADED_IDS).then(|| {
            intent_ids.extend(self.waiting.difference(&listed.intent_ids).take(MAX_LISTED_IDS - intent_ids.len()));
            self.has_listed_ids = true;
            AbortList { position: listed.position.max(replica.state.get_position()), intent_ids, ..*listed }
        });
        self.writer.start_attempt(now, list, reader, Operation::Resolve, effects);
    }

    /// Every direct acknowledgement reads the list, so a long one is written again once half of its ids are decided.
    fn shorten_list(
        &mut self,
        now: Instant,
        reader: &mut AbortListReader,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        self.has_listed_ids = reader.get_list().intent_ids.len() > MAX_UNLOADED_IDS;
        if self.has_listed_ids && self.writer.is_ready(now, reader, effects) {
            let listed = reader.get_list();
            let mut intent_ids = listed.intent_ids.clone();
            intent_ids.retain(|intent_id| {
                let status = replica.state.get_intent_status(*intent_id, &LoadedRecords::default());
                status.map_or(true, |status| status == IntentStatus::NotApplied)
            });
            let position = listed.position.max(replica.state.get_position());
            let is_shorter = intent_ids.len() <= listed.intent_ids.len() / 2;
            let list = is_shorter.then_some(AbortList { position, intent_ids, ..*listed });
            self.writer.start_attempt(now, list, reader, Operation::Resolve, effects);
        }
    }

    fn start_search(&mut self, now: Instant, intent_ids: BTreeSet<IntentId>) {
        self.search_number += 1;
        self.search = Some(Search {
            submissions: intent_ids.into_iter().map(|intent_id| (intent_id, create_abort(intent_id))).collect(),
            inbox: InboxSearch::new(now, self.search_number),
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
            (ResolverTag::WriteList(write), _) => self.writer.handle_response(now, write, &response, reader),
            (ResolverTag::Search(tag), Some(search)) => {
                for insert in search.inbox.find_inserts(now, tag, response) {
                    search.submissions.entry(insert.get_id()).and_modify(|submission| *submission = insert);
                }
            }
            (ResolverTag::Search(_), None) => {}
        }
    }
}

pub(crate) fn create_abort(id: IntentId) -> EncodedSubmission {
    let intent = Intent { id, settled_below: Sequence(0), operation: model::Operation::Abort };
    EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })
}

impl Search {
    fn is_finished(&self) -> bool {
        self.inbox.is_finished() || is_planted(PlantedBug::AbortWithoutInboxSearch)
    }

    fn into_resolutions(self, has_direct_table: bool) -> Vec<Resolution> {
        let to_resolution = |(intent_id, submission): (IntentId, EncodedSubmission)| match self.inbox.get_error() {
            Some(error) if submission.is_abort() && has_direct_table => (intent_id, Err(error.clone())),
            _ => (intent_id, Ok(submission)),
        };
        self.submissions.into_iter().map(to_resolution).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Output;
    use slotdb_format::codec::{ObjectKind, encode_object};
    use slotdb_format::ids::{NodeId, WriterId};
    use slotdb_format::store::{InboxName, ObjectName, StoreRequest, StoredObject};

    const NAME: InboxName = InboxName { node_id: NodeId(1), number: 1 };

    /// Resolves an id whose insert is in the only inbox object. The first `damaged_count` GETs return it with
    /// a bit of the byte at `byte_index` flipped.
    fn resolve_stored_insert(byte_index: usize, mut damaged_count: usize) -> Result<model::Operation, String> {
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
        let insert = model::Insert { table: "orders".into(), table_id: None, key: 1.into(), value: vec![1].into() };
        let intent = Intent { id, settled_below: Sequence(0), operation: model::Operation::Insert(insert) };
        let bytes = encode_object(ObjectKind::Inbox, &vec![Submission { unfolded: Vec::new(), intent }]);
        let (mut resolver, mut effects, mut now) = (Resolver::default(), Effects::default(), Instant(0));
        resolver.start_search(now, [id].into());
        while let Some(search) = resolver.search.as_mut().filter(|search| !search.is_finished()) {
            now = now + Duration::from_secs(10);
            search.inbox.start_due_requests(now, |tag| Operation::Resolve(ResolverTag::Search(tag)), &mut effects);
            let Some(Output::Store { operation_id, request }) = effects.outputs.pop_front() else {
                panic!("no request")
            };
            let Some(Operation::Resolve(tag)) = effects.finish_operation(operation_id) else { panic!("no tag") };
            let response = if request == StoreRequest::ListInbox {
                StoreResponse::Listed(vec![NAME])
            } else {
                let mut bytes = bytes.to_vec();
                bytes[byte_index] ^= u8::from(damaged_count > 0);
                damaged_count = damaged_count.saturating_sub(1);
                let (version, modified_at) = Default::default();
                StoreResponse::Found(StoredObject { bytes: bytes.into(), version, modified_at })
            };
            resolver.handle_response(now, tag, response, &mut AbortListReader::default());
        }
        let (_, result) = resolver.search.unwrap().into_resolutions(true).remove(0);
        result.map(|submission| submission.decode().unwrap().intent.operation).map_err(|error| error.to_string())
    }

    #[test]
    fn undecodable_object_is_read_again_and_then_named() {
        // A byte of the format version, and one of the body.
        for byte_index in [5, 20] {
            assert!(matches!(resolve_stored_insert(byte_index, 1), Ok(model::Operation::Insert(_))));
            let message = resolve_stored_insert(byte_index, usize::MAX).unwrap_err();
            assert!(message.contains(&format!("{} cannot be read", ObjectName::Inbox(NAME))), "{message}");
        }
    }
}
