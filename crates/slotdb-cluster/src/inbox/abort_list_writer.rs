//! Writes the next version of the [abort list](crate::abort_list), on the version that the reader knows.

use slotdb_format::store::StoreResponse;
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::time::Instant;
use slotdb_log::Backoff;

use crate::inbox::abort_list_reader::AbortListReader;
use crate::node::effects::Effects;
use crate::node::operation::{ListCheck, ListWrite, Operation, ResolverTag};

#[derive(Default)]
pub(crate) struct AbortListWriter {
    /// The list is read again after an attempt to write it that did not succeed.
    check: Option<ListCheck>,
    retry: Backoff,
    /// An attempt has failed, and its retry delay has not been seen to end.
    is_delayed: bool,
}

impl AbortListWriter {
    pub fn is_ready(&mut self, now: Instant, reader: &mut AbortListReader, effects: &mut Effects) -> bool {
        if !effects.poll_deadline(now, self.retry.due_at) {
            return false;
        }
        // A version from before the delay would lose to a node that writes continuously, in every attempt.
        if std::mem::take(&mut self.is_delayed) && self.check.is_some_and(|check| reader.is_complete(check)) {
            self.check = Some(reader.request_check());
        }
        self.check.is_none_or(|check| reader.is_complete(check)) && reader.get_write_target().is_some()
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
            let list = AbortList { revision: reader.get_list().revision.saturating_add(1), ..list };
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
            (self.retry, self.is_delayed) = (Backoff::default(), false);
        } else {
            (self.check, self.is_delayed) = (Some(reader.request_check()), true);
            self.retry.record_failure(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use slotdb_format::codec::{ObjectKind, encode_object};
    use slotdb_format::store::{ObjectVersion, PutCondition, StoredObject};
    use slotdb_format::time::Timestamp;

    use super::*;
    use crate::node::operation::AbortListTag;

    fn create_version(revision: u64) -> ObjectVersion {
        ObjectVersion { etag: Some(revision.to_string()), version: None }
    }

    /// Completes every requested check of `reader` with the list's `revision`.
    fn complete_checks(reader: &mut AbortListReader, revision: u64) {
        let bytes = encode_object(ObjectKind::AbortList, &AbortList { revision, ..AbortList::default() });
        let object = StoredObject { bytes, version: create_version(revision), modified_at: Timestamp(0) };
        let tag = AbortListTag { number: 0, check: reader.request_check() };
        reader.handle_response(Instant(0), tag, StoreResponse::Found(object)).unwrap();
    }

    #[test]
    fn a_retry_replaces_a_version_that_was_read_after_its_delay() {
        let (mut writer, mut reader, mut effects) = <(AbortListWriter, AbortListReader, Effects)>::default();
        let write = ListWrite { number: 0, list: AbortList::default() };
        writer.handle_response(Instant(0), write, &StoreResponse::ConditionFailed, &mut reader);
        complete_checks(&mut reader, 1);
        assert!(!writer.is_ready(Instant(0), &mut reader, &mut effects), "the delay has not ended");

        let now = Instant(0) + Duration::from_secs(1);
        assert!(!writer.is_ready(now, &mut reader, &mut effects), "revision 1 is from before the delay");
        complete_checks(&mut reader, 9);
        assert!(writer.is_ready(now, &mut reader, &mut effects));
        assert_eq!(reader.get_write_target(), Some((0, PutCondition::IfMatch(create_version(9)))));
    }
}
