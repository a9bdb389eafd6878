//! Reads the next part of a pool's index from a snapshot, on another thread. It reads no value.

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{HeaderReader, LoadError, ScanRequest, Scanner, break_if, get_successor};

use super::runs::{ENTRY_OVERHEAD_BYTES, Run};
use crate::Snapshot;

/// One step reads this many entries of each table. A page ends once it has as many, which bounds the sequencer's work.
const STEP_ENTRIES: usize = 4096;

/// The table that has the keys, and the table whose rows claim them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TablePair {
    pub pool: KeyspaceId,
    pub claims: KeyspaceId,
}

/// The keys of a pool, up to `end`, that are available or will be. Those that are claimed for ever are omitted.
#[derive(Default)]
pub struct PoolPage {
    pub runs: Vec<Run>,
    /// The claimed keys, with the expiry of each claim.
    pub expiries: Vec<(Bytes, Timestamp)>,
    pub end: Bytes,
    pub step_count: usize,
}

impl PoolPage {
    /// What it adds to an index.
    pub fn count_bytes(&self) -> usize {
        let key_sizes = self.runs.iter().map(|run| run.get_first_key().len());
        key_sizes.chain(self.expiries.iter().map(|(key, _)| key.len())).map(|size| size + ENTRY_OVERHEAD_BYTES).sum()
    }
}

impl TablePair {
    /// Whether a write to `keyspace`, which stores a value or removes one, can make its key available.
    pub fn may_release_key(self, keyspace: KeyspaceId, has_value: bool) -> bool {
        keyspace == if has_value { self.pool } else { self.claims }
    }
}

pub async fn scan_pool(
    snapshot: Snapshot,
    tables: TablePair,
    mut range: KeyRange,
    max_step_count: usize,
) -> Result<PoolPage, LoadError> {
    let mut page = PoolPage::default();
    while page.step_count < max_step_count {
        page.step_count += 1;
        let ((members, members_end), (claims, claims_end)) = futures::try_join!(
            list_live_keys(&snapshot, tables.pool, range.clone()),
            list_live_keys(&snapshot, tables.claims, range.clone()),
        )?;
        range.start = members_end.min(claims_end);
        for (key, _) in members.into_iter().take_while(|(key, _)| *key < range.start) {
            match claims.binary_search_by(|(claimed_key, _)| claimed_key.cmp(&key)) {
                Ok(index) => page.expiries.extend(claims[index].1.map(|expires_at| (key, expires_at))),
                Err(_) => {
                    let run = Run::from_key(&key);
                    if !page.runs.last_mut().is_some_and(|last| last.try_extend(&run)) {
                        page.runs.push(run);
                    }
                }
            }
        }
        if range.is_empty() || page.runs.len() + page.expiries.len() >= STEP_ENTRIES {
            break;
        }
    }
    Ok(PoolPage { end: range.start, ..page })
}

/// The first live keys in `range` with their expiries, and the end of the part of `range` that they cover.
async fn list_live_keys(
    snapshot: &Snapshot,
    keyspace: KeyspaceId,
    range: KeyRange,
) -> Result<(Vec<(Bytes, Option<Timestamp>)>, Bytes), LoadError> {
    let request = ScanRequest { keyspace, range, is_reverse: false, limit: STEP_ENTRIES };
    let reader = HeaderReader(&*snapshot.stack.checkpoint.reader);
    let mut scanner =
        Scanner::new(snapshot.get_visible_layers(), snapshot.position, &reader, &request).with_readahead();
    let (mut keys, mut entry_count) = (Vec::new(), 0);
    let visit = |block: &RowBlock, index| {
        let header = block.get_header(index).filter(|header| header.is_live(snapshot.time));
        keys.extend(header.map(|header| (Bytes::copy_from_slice(block.get_key(index)), header.expires_at)));
        entry_count += 1;
        break_if(entry_count >= STEP_ENTRIES)
    };
    let last_key = scanner.visit_entries(visit).await?;
    scanner.finish(last_key.as_ref());
    Ok((keys, last_key.map_or_else(|| request.range.end.clone(), |key| get_successor(&key))))
}
