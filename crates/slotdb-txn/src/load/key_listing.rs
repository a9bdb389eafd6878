//! Lists the live keys at the start of a range in a snapshot, on another thread. It reads no value.

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{HeaderReader, LoadError, ScanRequest, Scanner, break_if, get_successor};

use crate::Snapshot;

/// One listing ends after this many entries, those of deleted and expired rows included.
const MAX_LISTING_ENTRIES: usize = 1 << 20;

pub(crate) type ListedRange = (KeyspaceId, KeyRange);

pub(crate) struct ListingRequest {
    pub listed: ListedRange,
    pub snapshot: Snapshot,
    pub max_key_count: usize,
}

/// The rows from the start of a range up to `end`, at `snapshot_position`.
pub(crate) struct KeyListing {
    pub snapshot_position: Position,
    /// In ascending order, each with its expiry.
    pub keys: Vec<(Bytes, Option<Timestamp>)>,
    pub end: Bytes,
    /// Includes the entries of deleted and expired rows.
    pub entry_count: usize,
}

impl ListingRequest {
    pub(super) async fn execute(self) -> Result<(ListedRange, KeyListing), LoadError> {
        let Self { listed: (keyspace, range), snapshot, max_key_count } = self;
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
        Ok(((keyspace, request.range), KeyListing { snapshot_position: snapshot.position, keys, end, entry_count }))
    }
}

impl KeyListing {
    pub(super) fn count_key_bytes(&self) -> usize {
        self.keys.iter().map(|(key, _)| key.len()).sum()
    }
}
