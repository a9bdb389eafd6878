//! Finds the latest version of the [abort list](crate::abort_list).

use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_log::{Backoff, LogError};

use crate::abort_list::AbortList;
use crate::effects::Effects;
use crate::operation::{AbortListTag, ListCheck, Operation};

#[derive(Default)]
pub(super) struct AbortListReader {
    /// Version `version_count - 1`.
    list: AbortList,
    version_count: u64,
    /// Grows with each version found, so that a new node reaches the latest in logarithmic time.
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

    /// The version after the one that `get_list` returns.
    pub fn get_next_version(&self) -> u64 {
        self.version_count
    }

    /// Takes a version that is known to exist, unless a later one is known.
    pub fn record_version(&mut self, version: u64, list: AbortList) {
        if version >= self.version_count {
            (self.list, self.version_count, self.retry) = (list, version + 1, Backoff::default());
        }
    }

    pub fn run_due_work(&mut self, now: Instant, effects: &mut Effects) {
        if self.completed < self.requested && effects.is_due(now, self.retry.due_at) {
            self.retry.start_hedged_attempt(now, effects.store_latency.get.get_hedge_delay());
            let version = self.version_count + (1 << self.stride_exponent) / 4;
            let operation = Operation::ReadAbortList(AbortListTag { version, check: self.requested });
            effects.start_store_request(operation, StoreRequest::Get(ObjectName::AbortList(version)));
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        tag: AbortListTag,
        response: StoreResponse,
    ) -> Result<(), LogError> {
        match response {
            StoreResponse::Found(object) if tag.version >= self.version_count => {
                let name = ObjectName::AbortList(tag.version);
                let list = AbortList::decode(&object.bytes).map_err(|source| LogError::Damaged { name, source })?;
                self.record_version(tag.version, list);
                self.stride_exponent = (self.stride_exponent + 1).min(32);
            }
            StoreResponse::Found(_) => {}
            StoreResponse::NotFound if tag.version <= self.version_count => {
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

    #[test]
    fn latest_version_is_found_in_logarithmic_time() {
        for version_count in [0, 1, 2, 3, 100, 1_000_000] {
            let (mut reader, mut effects) = (AbortListReader::default(), Effects::default());
            let (check, mut request_count) = (reader.request_check(), 0);
            while !reader.is_complete(check) {
                reader.run_due_work(Instant(1), &mut effects);
                let Some(Output::Store { operation_id, .. }) = effects.outputs.pop_front() else { panic!("no GET") };
                let Some(Operation::ReadAbortList(tag)) = effects.finish_operation(operation_id) else { panic!() };
                let list = AbortList { position: Position(tag.version + 1), ..AbortList::default() };
                let bytes = encode_object(ObjectKind::AbortList, &list);
                let object = StoredObject { bytes, version: Default::default(), modified_at: Timestamp(0) };
                let response =
                    if tag.version < version_count { StoreResponse::Found(object) } else { StoreResponse::NotFound };
                reader.handle_response(Instant(1), tag, response).unwrap();
                request_count += 1;
            }
            assert_eq!(reader.get_list().position, Position(version_count));
            assert!(request_count <= 80, "{request_count} GETs for {version_count} versions");
        }
    }
}
