//! The list of conflicts. It omits those of dropped tables and purged ones, which the sweep removes later.

use std::ops::ControlFlow;

use slotdb_format::block::RowBlock;
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::model::{Conflict, KeyRange};
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_lsm::{ScanRequest, break_if};

use super::rows::ReserveBytes;
use crate::Snapshot;
use crate::keyspace::{CONFLICTS, create_ordered_key, decode_stored_value};

impl Snapshot {
    /// The first conflicts after `after`. The result is empty only if there is none.
    pub(super) async fn list_conflicts(
        &self,
        after: Position,
        limit: usize,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<Vec<Conflict>, RequestError> {
        let range = KeyRange { start: create_ordered_key((after + 1).0, &[]), ..KeyRange::all() };
        let request = ScanRequest { keyspace: CONFLICTS, range, is_reverse: false, limit };
        let (mut conflicts, mut page_bytes, mut is_reserved) = (Vec::new(), 0, true);
        let visit = |block: &RowBlock, index| {
            let conflict = block.get_record(index).map(|record| decode_stored_value(&record.value));
            let Some(conflict) = conflict.filter(|conflict| self.catalog.retains_conflict(conflict)) else {
                return ControlFlow::Continue(());
            };
            conflicts.push(conflict.into());
            page_bytes += block.get_encoded_entry(index).len();
            is_reserved = reserve_bytes(page_bytes);
            break_if(!is_reserved || conflicts.len() >= limit || page_bytes > MAX_PAGE_BYTES)
        };
        self.create_scanner(&request).visit_entries(visit).await?;
        if is_reserved { Ok(conflicts) } else { Err(Refusal::Overloaded.into()) }
    }
}
