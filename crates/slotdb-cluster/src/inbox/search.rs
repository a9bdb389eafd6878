//! One pass over the inbox: a listing, then a read of each listed object.
//!
//! A search that succeeds has returned every object that existed when it started, unless the object was
//! deleted meanwhile, which happens only after its intents have committed. An object that cannot be
//! decoded is never taken for an empty one: it is read again, and then fails the search.

use std::collections::BTreeMap;

use slotdb_format::store::{InboxName, MAX_LISTED_INBOX_OBJECTS, ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::inbox::{FoldOrder, decode_inbox_object, get_fold_order};
use slotdb_format::time::Instant;
use slotdb_format::wire::EncodedSubmission;
use slotdb_format::wire::SubmissionGroup;
use slotdb_log::{Backoff, LogError};

use crate::node::effects::Effects;
use crate::node::operation::{Operation, SearchTag};

const MAX_CONCURRENT_READS: usize = 64;
/// Tells a damaged object from a damaged response.
const MAX_DECODE_ATTEMPTS: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SearchError {
    #[error("{0}; put back an intact version of that object, or delete it to give up its inserts")]
    Damaged(LogError),
    #[error("the inbox has {MAX_LISTED_INBOX_OBJECTS} or more objects")]
    TruncatedListing,
}

pub(crate) struct FoundObject {
    pub name: InboxName,
    pub submissions: SubmissionGroup,
}

#[derive(Default)]
struct UnreadObject {
    retry: Backoff,
    decode_attempt_count: u32,
}

pub(crate) struct InboxSearch {
    pub started_at: Instant,
    search_number: u64,
    /// `None` once the listing has arrived.
    listing: Option<Backoff>,
    unread: BTreeMap<FoldOrder, UnreadObject>,
    /// While set, only the first unread object is requested.
    pub is_throttled: bool,
    error: Option<SearchError>,
}

impl InboxSearch {
    /// `search_number` must differ from that of the caller's earlier searches.
    pub fn new(now: Instant, search_number: u64) -> Self {
        Self {
            started_at: now,
            search_number,
            listing: Some(Backoff::default()),
            unread: BTreeMap::new(),
            is_throttled: false,
            error: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.listing.is_none() && self.unread.is_empty()
    }

    pub fn get_first_unread(&self) -> Option<FoldOrder> {
        self.unread.keys().next().copied()
    }

    /// Why the search has missed objects, if it has.
    pub fn get_error(&self) -> Option<&SearchError> {
        self.error.as_ref()
    }

    pub fn start_due_requests(
        &mut self,
        now: Instant,
        to_operation: fn(SearchTag) -> Operation,
        effects: &mut Effects,
    ) {
        let listing = self.listing.as_mut().map(|retry| (None, retry));
        let reads = self.unread.iter_mut().map(|(order, object)| (Some(order.get_name()), &mut object.retry));
        let read_count = if self.is_throttled { 1 } else { MAX_CONCURRENT_READS };
        for (name, retry) in listing.into_iter().chain(reads.take(read_count)) {
            if effects.poll_deadline(now, retry.due_at) {
                let latency = if name.is_some() { &effects.store_latency.get } else { &effects.store_latency.list };
                retry.start_hedged_attempt(now, latency.get_hedge_delay());
                effects.wake_at(retry.due_at);
                let request = name.map_or(StoreRequest::ListInbox, |name| StoreRequest::Get(ObjectName::Inbox(name)));
                effects
                    .start_store_request(to_operation(SearchTag { search_number: self.search_number, name }), request);
            }
        }
    }

    /// Returns each object once. Listed objects for which `is_known` holds are not read.
    /// As [`Self::handle_response`], for a search that reads every object. Returns the inserts that the response has.
    pub fn find_inserts(
        &mut self,
        now: Instant,
        tag: SearchTag,
        response: StoreResponse,
    ) -> impl Iterator<Item = EncodedSubmission> + use<> {
        let found = self.handle_response(now, tag, response, |_| false);
        found.into_iter().flat_map(|object| object.submissions).filter(EncodedSubmission::is_insert)
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: SearchTag,
        response: StoreResponse,
        is_known: impl Fn(&InboxName) -> bool,
    ) -> Option<FoundObject> {
        match (tag.name, response) {
            _ if tag.search_number != self.search_number => {}
            (Some(name), response) => return self.handle_object(now, name, response),
            (None, StoreResponse::Listed(names)) => {
                self.listing.take()?;
                if names.len() >= MAX_LISTED_INBOX_OBJECTS {
                    self.record_error(SearchError::TruncatedListing);
                }
                let unknown_names = names.into_iter().filter(|name| !is_known(name));
                self.unread = unknown_names.map(|name| (get_fold_order(name), UnreadObject::default())).collect();
            }
            (None, _) => self.listing.as_mut()?.record_failure(now),
        }
        None
    }

    fn handle_object(&mut self, now: Instant, name: InboxName, response: StoreResponse) -> Option<FoundObject> {
        let unread = self.unread.get_mut(&get_fold_order(name))?;
        unread.retry.record_failure(now);
        let found = match response {
            StoreResponse::NotFound => None,
            StoreResponse::Found(object) => match decode_inbox_object(&object.bytes) {
                Ok(submissions) => Some(FoundObject { name, submissions }),
                Err(source) => {
                    unread.decode_attempt_count += 1;
                    if unread.decode_attempt_count < MAX_DECODE_ATTEMPTS {
                        return None;
                    }
                    self.record_error(SearchError::Damaged(LogError::Damaged {
                        name: ObjectName::Inbox(name),
                        source,
                    }));
                    None
                }
            },
            _ => return None,
        };
        self.unread.remove(&get_fold_order(name));
        found
    }

    /// The first error stays. The listing precedes every read, so no damaged object, which the fold task
    /// tolerates, hides a truncated listing, which it must not.
    fn record_error(&mut self, error: SearchError) {
        self.error.get_or_insert(error);
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::NodeId;
    use slotdb_format::store::StoredObject;

    use super::*;

    /// Lists `listed_count` objects, of which the first two are unknown and damaged.
    fn search_damaged_inbox(listed_count: usize) -> SearchError {
        let names: Vec<_> = (0..listed_count as u64).map(|number| InboxName { node_id: NodeId(1), number }).collect();
        let mut search = InboxSearch::new(Instant(0), 1);
        let mut respond = |name, response| {
            search.handle_response(Instant(0), SearchTag { search_number: 1, name }, response, |name| name.number > 1)
        };
        respond(None, StoreResponse::Listed(names.clone()));
        for name in names[..2].iter().flat_map(|name| [*name; MAX_DECODE_ATTEMPTS as usize]) {
            let (version, modified_at) = Default::default();
            respond(Some(name), StoreResponse::Found(StoredObject { bytes: "damaged".into(), version, modified_at }));
        }
        assert!(search.is_finished());
        search.get_error().expect("the search has missed objects").clone()
    }

    #[test]
    fn damaged_object_replaces_no_earlier_error() {
        assert_eq!(search_damaged_inbox(MAX_LISTED_INBOX_OBJECTS), SearchError::TruncatedListing);
        let message = search_damaged_inbox(2).to_string();
        let first_name = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 0 });
        assert!(message.contains(&first_name.to_string()), "{message}");
    }
}
