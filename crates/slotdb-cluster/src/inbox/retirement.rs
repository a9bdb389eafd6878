//! Holds a retirement of writers until no acknowledged insert of theirs can be outside the log.
//!
//! The leader ignores the intents of a retired writer, so such an insert would be lost. As for an abort, the day is
//! first written to the [abort list](crate::abort_list), which ends their direct acknowledgements. A search of the whole
//! inbox that starts afterwards must then find none of their inserts. An object that disappears has committed.

use std::collections::BTreeMap;

use slotdb_format::ids::IntentId;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::time::Instant;
use slotdb_format::writer_day::WriterDay;

use crate::inbox::abort_list_reader::AbortListReader;
use crate::inbox::abort_list_writer::AbortListWriter;
use crate::inbox::search::InboxSearch;
use crate::node::effects::Effects;
use crate::node::operation::{Operation, ResolverTag};

#[derive(Default)]
pub(crate) struct Retirements {
    waiting: BTreeMap<IntentId, WriterDay>,
    writer: AbortListWriter,
    search: Option<Search>,
    search_number: u64,
}

struct Search {
    /// That of the abort list when the search started.
    first_day: WriterDay,
    has_insert: bool,
    inbox: InboxSearch,
}

impl Retirements {
    pub fn add_retirement(&mut self, intent_id: IntentId, first_day: WriterDay) {
        self.waiting.insert(intent_id, first_day);
    }

    pub fn retain_pending(&mut self, is_pending: impl Fn(&IntentId) -> bool) {
        self.waiting.retain(|intent_id, _| is_pending(intent_id));
    }

    /// Returns the retirements that may now be sent, or why they must be tried again.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        reader: &mut AbortListReader,
        effects: &mut Effects,
    ) -> Vec<(IntentId, Result<(), String>)> {
        if let Some(search) = self.search.take_if(|search| search.inbox.is_finished()) {
            effects.wake_at(now);
            let result = match search.inbox.get_error() {
                Some(error) => Err(format!("it cannot search the whole inbox: {error}")),
                None if search.has_insert => Err("the inbox still has inserts of those writers".to_owned()),
                None => Ok(()),
            };
            let searched = self.waiting.extract_if(.., |_, first_day| *first_day <= search.first_day);
            return searched.map(|(intent_id, _)| (intent_id, result.clone())).collect();
        }
        let Some(&first_writer_day) = self.waiting.values().max() else { return Vec::new() };
        let is_listed = first_writer_day <= reader.get_list().first_writer_day;
        if !is_listed && self.writer.is_ready(now, reader, effects) {
            let list = AbortList { first_writer_day, ..reader.get_list().clone() };
            self.writer.start_attempt(now, Some(list), reader, Operation::Retire, effects);
        } else if is_listed && self.search.is_none() {
            self.search_number += 1;
            let inbox = InboxSearch::new(now, self.search_number);
            self.search = Some(Search { first_day: reader.get_list().first_writer_day, has_insert: false, inbox });
        }
        if let Some(search) = &mut self.search {
            search.inbox.start_due_requests(now, |tag| Operation::Retire(ResolverTag::Search(tag)), effects);
        }
        Vec::new()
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
                let mut inserts = search.inbox.find_inserts(now, tag, response);
                search.has_insert |= !is_planted(PlantedBug::RetireWithoutInboxSearch)
                    && inserts.any(|insert| insert.get_id().writer_id.is_dated_before(search.first_day));
            }
            (ResolverTag::Search(_), None) => {}
        }
    }
}
