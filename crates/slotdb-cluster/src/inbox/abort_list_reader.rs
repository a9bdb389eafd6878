//! Finds the latest version of the [abort list](crate::abort_list).

use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::time::Instant;
use slotdb_log::{Backoff, LogError};

use crate::node::effects::Effects;
use crate::node::operation::{AbortListTag, ListCheck, Operation};

#[derive(Default)]
pub(crate) struct AbortListReader {
    /// A version of the object `object_count - 1`.
    list: AbortList,
    object_count: u64,
    /// The store's token for `list`. `None` from this node's write of it until it has been read.
    object_version: Option<ObjectVersion>,
    /// Grows with each object found, so that a new node reaches the latest in logarithmic time.
    stride_exponent: u32,
    requested: ListCheck,
    completed: ListCheck,
    retry: Backoff,
}

impl AbortListReader {
    pub fn get_list(&self) -> &AbortList {
        &self.list
    }

    /// Once the check is complete, `get_list` includes every version that exists now.
    pub fn request_check(&mut self) -> ListCheck {
        self.requested.0 += 1;
        self.retry = Backoff::default();
        self.requested
    }

    pub fn is_complete(&self, check: ListCheck) -> bool {
        check <= self.completed
    }

    /// The object and the condition of the next version. `None` until a check has completed.
    pub fn get_write_target(&self) -> Option<(u64, PutCondition)> {
        match self.find_last_number() {
            Some(number) => Some((number, PutCondition::IfMatch(self.object_version.clone()?))),
            None => Some((self.object_count, PutCondition::CreateOnly)),
        }
    }

    /// Takes a version that this node has written, unless a later one is known.
    pub fn record_write(&mut self, number: u64, list: AbortList) {
        if list.revision > self.list.revision {
            (self.list, self.object_count, self.object_version) = (list, number + 1, None);
            self.request_check();
        }
    }

    /// The object that is replaced in place, once it is known.
    fn find_last_number(&self) -> Option<u64> {
        (self.list.revision > 0).then(|| self.object_count - 1)
    }

    pub fn run_due_work(&mut self, now: Instant, effects: &mut Effects) {
        if self.completed < self.requested && effects.poll_deadline(now, self.retry.due_at) {
            self.retry.start_hedged_attempt(now, effects.store_latency.get.get_hedge_delay());
            let number = self.find_last_number().unwrap_or(self.object_count + (1 << self.stride_exponent) / 4);
            let operation = Operation::ReadAbortList(AbortListTag { number, check: self.requested });
            effects.start_store_request(operation, StoreRequest::Get(ObjectName::AbortList(number)));
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: AbortListTag,
        response: StoreResponse,
    ) -> Result<(), LogError> {
        match response {
            StoreResponse::Found(object)
                if self.find_last_number() == Some(tag.number)
                    && self.object_version.as_ref() == Some(&object.version) =>
            {
                self.completed = self.completed.max(tag.check);
            }
            StoreResponse::Found(object) => {
                let name = ObjectName::AbortList(tag.number);
                let list = AbortList::decode(&object.bytes).map_err(|source| LogError::Damaged { name, source })?;
                if list.revision > 0 {
                    self.completed = self.completed.max(tag.check);
                }
                if (tag.number + 1, list.revision) >= (self.object_count, self.list.revision) {
                    (self.list, self.object_count, self.object_version) = (list, tag.number + 1, Some(object.version));
                    (self.stride_exponent, self.retry) = ((self.stride_exponent + 1).min(32), Backoff::default());
                }
            }
            // The absence of an object after the last one says nothing about the last one's versions.
            StoreResponse::NotFound if tag.number <= self.find_last_number().unwrap_or(self.object_count) => {
                self.completed = self.completed.max(tag.check);
                self.stride_exponent = 0;
            }
            StoreResponse::NotFound => {
                self.stride_exponent = self.stride_exponent.saturating_sub(2);
                self.retry = Backoff::default();
            }
            _ => self.retry.record_failure(now),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;
    use slotdb_format::codec::{ObjectKind, encode_object};
    use slotdb_format::ids::Position;
    use slotdb_format::store::StoredObject;
    use slotdb_format::time::Timestamp;

    /// An object of format 2 if `revision` is 0.
    fn create_object(position: u64, revision: u64) -> StoreResponse {
        let list = AbortList { position: Position(position), revision, ..AbortList::default() };
        let mut bytes = encode_object(ObjectKind::AbortList, &list).to_vec();
        if revision == 0 {
            bytes = encode_object(ObjectKind::AbortList, &(list.position, list.intent_ids)).to_vec();
            bytes.truncate(bytes.len() - 8);
            bytes[4] = 2;
            bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
        }
        let version = ObjectVersion { etag: Some(format!("{position}-{revision}")), version: None };
        StoreResponse::Found(StoredObject { bytes: bytes.into(), version, modified_at: Timestamp(0) })
    }

    /// Returns the number of GETs.
    fn complete_check(reader: &mut AbortListReader, get_object: impl Fn(u64) -> StoreResponse) -> u64 {
        let (check, mut request_count, mut effects) = (reader.request_check(), 0, Effects::default());
        while !reader.is_complete(check) {
            reader.run_due_work(Instant(1), &mut effects);
            let Some(Output::Store { operation_id, .. }) = effects.outputs.pop_front() else { panic!("no GET") };
            let Some(Operation::ReadAbortList(tag)) = effects.finish_operation(operation_id) else { panic!() };
            reader.handle_response(Instant(1), tag, get_object(tag.number)).unwrap();
            request_count += 1;
        }
        request_count
    }

    #[test]
    fn objects_of_format_2_are_passed_in_logarithmic_time_and_the_next_one_is_replaced_in_place() {
        for old_count in [0, 1, 2, 3, 100, 1_000_000] {
            let get_object = |number: u64, revision| match number {
                _ if number < old_count => create_object(number + 1, 0),
                _ if number == old_count && revision > 0 => create_object(old_count + revision, revision),
                _ => StoreResponse::NotFound,
            };
            let mut reader = AbortListReader::default();
            assert!(complete_check(&mut reader, |number| get_object(number, 0)) <= 80);
            assert_eq!(reader.get_list().position, Position(old_count));
            assert_eq!(reader.get_write_target(), Some((old_count, PutCondition::CreateOnly)));
            for revision in [1, 1, 5] {
                assert_eq!(complete_check(&mut reader, |number| get_object(number, revision)), 1);
                assert_eq!(reader.get_list().position, Position(old_count + revision));
                assert!(
                    matches!(reader.get_write_target(), Some((number, PutCondition::IfMatch(_))) if number == old_count)
                );
            }
            let mut new_reader = AbortListReader::default();
            assert!(complete_check(&mut new_reader, |number| get_object(number, 5)) <= 80);
            assert_eq!(new_reader.get_list(), reader.get_list());
        }
    }

    #[test]
    fn late_responses_neither_lower_the_list_nor_complete_a_later_check() {
        let mut reader = AbortListReader::default();
        complete_check(&mut reader, |_| create_object(2, 2));
        let (old_check, check) = (reader.completed, reader.request_check());
        reader.handle_response(Instant(1), AbortListTag { number: 0, check: old_check }, create_object(1, 1)).unwrap();
        reader.handle_response(Instant(1), AbortListTag { number: 1, check }, StoreResponse::NotFound).unwrap();
        assert_eq!((reader.get_list().revision, reader.is_complete(check)), (2, false));
    }
}
