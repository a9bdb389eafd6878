//! Lists the live keys at the start of a range in a snapshot, on another thread. It reads no value.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{HeaderReader, LoadError, ScanRequest, Scanner, break_if, get_successor};

use crate::state::view::RangeWatch;
use crate::{Snapshot, StateView};

/// One listing ends after this many entries, those of deleted and expired rows included.
const MAX_LISTING_ENTRIES: usize = 1 << 20;

pub(crate) type ListedRange = (KeyspaceId, KeyRange);

pub(crate) struct ListingRequest {
    pub listed: ListedRange,
    snapshot: Snapshot,
    max_key_count: usize,
    watch: Arc<RangeWatch>,
    earlier_count: usize,
}

/// The rows from the start of a range up to `end`, at `snapshot_position`.
pub(crate) struct KeyListing {
    pub snapshot_position: Position,
    /// In ascending order, each with its expiry.
    pub keys: Vec<(Bytes, Option<Timestamp>)>,
    pub end: Bytes,
    /// Includes the entries of deleted and expired rows.
    pub entry_count: usize,
    pub watch: Arc<RangeWatch>,
    /// The listings of the same range that this one replaces.
    pub earlier_count: usize,
}

impl ListingRequest {
    pub fn new(listed: ListedRange, state: &StateView, max_key_count: usize, earlier_count: usize) -> Self {
        let watch = Arc::new(RangeWatch::new(listed.0, listed.1.clone(), state.get_position()));
        state.key_watches.add_watch(&watch);
        Self { listed, snapshot: state.head.clone(), max_key_count, watch, earlier_count }
    }

    pub(super) async fn execute(self) -> Result<(ListedRange, KeyListing), LoadError> {
        let Self { listed: (keyspace, range), snapshot, max_key_count, watch, earlier_count } = self;
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: max_key_count };
        let reader = HeaderReader(&*snapshot.stack.checkpoint.reader);
        let mut scanner = Scanner::new(snapshot.get_visible_layers(), snapshot.position, &reader, &request);
        let (mut keys, mut entry_count) = (Vec::new(), 0);
        let visit = |block: &RowBlock, index| {
            let header = block.get_header(index).filter(|header| header.is_live(snapshot.time));
            keys.extend(header.map(|header| (Bytes::copy_from_slice(block.get_key(index)), header.expires_at)));
            entry_count += 1;
            break_if(keys.len() >= max_key_count || entry_count >= MAX_LISTING_ENTRIES)
        };
        let last_key = scanner.visit_entries(visit).await?;
        scanner.finish(last_key.as_ref());
        let end = last_key.map_or_else(|| request.range.end.clone(), |key| get_successor(&key));
        let listing = KeyListing { snapshot_position: snapshot.position, keys, end, entry_count, watch, earlier_count };
        Ok(((keyspace, request.range), listing))
    }
}

impl KeyListing {
    pub(super) fn count_key_bytes(&self) -> usize {
        self.keys.iter().map(|(key, _)| key.len()).sum()
    }
}
