//! Writes the next version of the [abort list](crate::abort_list), on the version that the reader knows.

use slotdb_format::store::StoreResponse;
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::time::Instant;
use slotdb_log::Backoff;

use crate::abort_list_reader::AbortListReader;
use crate::effects::Effects;
use crate::operation::{ListCheck, ListWrite, Operation, ResolverTag};

#[derive(Default)]
pub(super) struct AbortListWriter {
    /// The list is read again after an attempt to write it that did not succeed.
    check: Option<ListCheck>,
    retry: Backoff,
}

impl AbortListWriter {
    pub fn is_ready(&self, now: Instant, reader: &AbortListReader, effects: &mut Effects) -> bool {
        effects.poll_deadline(now, self.retry.due_at)
            && self.check.is_none_or(|check| reader.is_complete(check))
            && reader.get_write_target().is_some()
    }

    /// Starts an attempt, which writes `list` if there is one, and delays the next.
    pub fn start_attempt(
        &mut self,
        now: Instant,
        list: Option<AbortList>,
        reader: &AbortListReader,
        create_operation: fn(ResolverTag) -> Operation,
        effects: &mut Effects,
    ) {
        self.retry.start_hedged_attempt(now, effects.store_latency.put.get_hedge_delay());
        if let Some((list, (number, condition))) = list.zip(reader.get_write_target()) {
            let list = AbortList { revision: reader.get_list().revision + 1, ..list };
            let request = list.to_request(number, condition);
            effects.start_store_request(create_operation(ResolverTag::WriteList(ListWrite { number, list })), request);
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        write: ListWrite,
        response: &StoreResponse,
        reader: &mut AbortListReader,
    ) {
        if *response == StoreResponse::Done {
            reader.record_write(write.number, write.list);
            self.retry = Backoff::default();
        } else {
            self.check = Some(reader.request_check());
            self.retry.record_failure(now);
        }
    }
}
