//! The pass that moves records to their [hashed keys](crate::erasure::hashed_keys) for a purge, one step in each checkpoint.
//!
//! Release 0.3.0 cannot read its result. So only a request in the purge's entry starts it, which a leader of that
//! release does not log: a rolling upgrade replaces the leader last.
//!
//! The pass reads idempotency records before their times, so a hashed time shows that its record is hashed too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::block::{Record, RowBlock};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_lsm::compaction::Change;
use slotdb_lsm::{BaseReader, HeaderReader, LoadError, ScanRequest, Scanner, break_if, get_successor};

use crate::erasure::erase_copies;
use crate::key_hash::{create_hashed_key, is_hashed_key};
use crate::keyspace::{
    FIRST_USER_KEYSPACE, IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, KEY_HASHING, create_effect, create_ordered_key,
    decode_stored_value, encode_stored_value, get_creation_position, split_ordered_key, try_decode_stored_value,
};
use crate::{Catalog, Checkpoint, Snapshot};

/// Holds the position up to which keys are to be hashed.
const REQUEST_KEY: StateKey = StateKey { keyspace: KEY_HASHING, key: Bytes::from_static(&[0]) };
/// Holds the [`HashingProgress`].
const PROGRESS_KEY: StateKey = StateKey { keyspace: KEY_HASHING, key: Bytes::from_static(&[1]) };
/// Holds a position after which no entry expires an idempotency key by its text. Only a checkpoint that release 0.3.0
/// cannot open has it, so it permits the leader to expire every key by its hash.
const TEXT_EXPIRY_KEY: StateKey = StateKey { keyspace: KEY_HASHING, key: Bytes::from_static(&[2]) };
/// Holds the position of the last purge that finished its rewrite before its keys were hashed, as under release 0.3.0.
/// No compaction need follow such a pass, so the tables may keep the keys' text until a later purge.
const UNHASHED_PURGE_KEY: StateKey = StateKey { keyspace: KEY_HASHING, key: Bytes::from_static(&[3]) };
/// What one step writes, and the least that it may read. Each counts an entry as its size plus an overhead.
const MAX_STEP_BYTES: usize = 64 << 20;
const READ_OVERHEAD_BYTES: usize = 32;
const WRITE_OVERHEAD_BYTES: usize = 256;

/// Part of the stored format.
#[derive(Clone, Default, Serialize, Deserialize)]
struct HashingProgress {
    finished_position: Position,
    pass: Option<Pass>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Pass {
    position: Position,
    next_key: StateKey,
}

#[derive(Default)]
pub(crate) struct HashingStep {
    /// They override those of the sweep, and the changes of log entries override them.
    pub changes: Vec<Change>,
    pub has_hashed_keys: bool,
    /// If another step is needed, the position up to which no key is left.
    pub unfinished_after: Option<Position>,
}

/// The effect that asks for the hashing of the keys up to `position`.
pub(crate) fn create_hashing_request(position: Position) -> Effect {
    create_effect(REQUEST_KEY, &position)
}

impl Checkpoint {
    /// The position up to which a purge has asked for keys to be hashed, or 0.
    pub async fn read_hashing_request(&self) -> Result<Position, LoadError> {
        Ok(decode_request(self.reader.get(&REQUEST_KEY).await?))
    }

    /// The position up to which every key is hashed.
    pub async fn read_hashed_position(&self) -> Result<Position, LoadError> {
        Ok(decode_progress(self.reader.get(&PROGRESS_KEY).await?).finished_position)
    }

    /// See [`UNHASHED_PURGE_KEY`].
    pub(crate) async fn read_unhashed_purge_position(&self) -> Result<Option<Position>, LoadError> {
        Ok(self.reader.get(&UNHASHED_PURGE_KEY).await?.map(|record| decode_stored_value(&record.value)))
    }

    /// The purge at `position` has finished its rewrite. If this checkpoint has yet to hash its keys, returns the change
    /// that records this in the next one.
    pub async fn mark_unhashed_purge(&self, position: Position) -> Result<Option<Change>, LoadError> {
        let is_unhashed = position > Position(0)
            && self.read_hashed_position().await? < self.read_hashing_request().await?.min(position);
        Ok(is_unhashed.then(|| {
            (UNHASHED_PURGE_KEY, Some(Record { version: self.get_position(), value: encode_stored_value(&position) }))
        }))
    }

    /// No entry between the result and this checkpoint expires an idempotency key by its text.
    pub(crate) async fn read_text_expiry_position(&self) -> Result<Position, LoadError> {
        let stored = self.reader.get(&TEXT_EXPIRY_KEY).await?;
        Ok(stored.map_or(get_last_expiry_position(&self.catalog), |record| decode_stored_value(&record.value)))
    }
}

impl Snapshot {
    /// As [`Checkpoint::read_hashing_request`].
    pub(crate) async fn read_hashing_request(&self) -> Result<Position, LoadError> {
        Ok(decode_request(self.get_record(&REQUEST_KEY).await?))
    }

    /// Whether the checkpoint has the result of [`end_text_expiries`].
    pub(crate) async fn permits_hashed_expiries(&self) -> Result<bool, LoadError> {
        Ok(self.get_record(&TEXT_EXPIRY_KEY).await?.is_some())
    }
}

/// The change that stores [`TEXT_EXPIRY_KEY`] in the checkpoint after `base`, which has `catalog`. It is due once
/// `base` has a `requested_position` and keys expire. A later purge cannot rewrite the expiries after its position.
/// With `has_hashed_keys` it is due at once, so that the expiries of a later retention need not wait for it.
pub(crate) async fn end_text_expiries(
    base: &Checkpoint,
    catalog: &Catalog,
    requested_position: Position,
    has_hashed_keys: bool,
) -> Result<Option<Change>, LoadError> {
    let is_due = requested_position > Position(0)
        && (has_hashed_keys || catalog.get_idempotency_key_retention_ms().is_some())
        && base.reader.get(&TEXT_EXPIRY_KEY).await?.is_none();
    Ok(is_due.then(|| {
        let value = encode_stored_value(&get_last_expiry_position(catalog));
        (TEXT_EXPIRY_KEY, Some(Record { version: base.get_position(), value }))
    }))
}

fn get_last_expiry_position(catalog: &Catalog) -> Position {
    let tombstone = catalog.get_range_tombstones().find_covering((IDEMPOTENCY_KEY_TIMES, &[]));
    tombstone.map_or(Position(0), |tombstone| tombstone.position)
}

/// For the record of `key` in [`KEY_HASHING`].
pub(crate) fn validate_hashing_record(key: &[u8], stored: &StoredValue) -> Result<(), DecodeError> {
    match key == PROGRESS_KEY.key {
        true => try_decode_stored_value::<HashingProgress>(stored).map(drop),
        false => try_decode_stored_value::<Position>(stored).map(drop),
    }
}

fn decode_progress(record: Option<Record>) -> HashingProgress {
    record.map(|record| decode_stored_value(&record.value)).unwrap_or_default()
}

fn decode_request(record: Option<Record>) -> Position {
    record.map(|record| decode_stored_value(&record.value)).unwrap_or_default()
}

/// The next step on `base` towards `requested_position`, for a checkpoint that has `catalog` and adds `added_bytes`.
/// It reads more than that, so the pass ends however fast the tables grow.
pub(crate) async fn hash_keys(
    base: &Checkpoint,
    catalog: &Catalog,
    requested_position: Position,
    added_bytes: usize,
) -> Result<HashingStep, LoadError> {
    if requested_position == Position(0) {
        return Ok(HashingStep::default());
    }
    let mut progress = decode_progress(base.reader.get(&PROGRESS_KEY).await?);
    if progress.finished_position >= requested_position {
        return Ok(HashingStep::default());
    }
    // No running pass is restarted, or frequent purges would let none finish.
    let first_key = StateKey { keyspace: IDEMPOTENCY_KEYS, key: Bytes::new() };
    let Pass { position, next_key } =
        progress.pass.take().unwrap_or(Pass { position: requested_position, next_key: first_key });
    let tables = catalog.iter_direct_keyspaces().filter(|keyspace| get_creation_position(*keyspace) <= position);
    let mut keyspaces = Vec::from_iter(tables.chain([IDEMPOTENCY_KEYS, IDEMPOTENCY_KEY_TIMES]));
    keyspaces.sort_unstable();

    let mut hasher = KeyHasher {
        catalog,
        position,
        changes: Vec::new(),
        readable_bytes: MAX_STEP_BYTES + 2 * added_bytes,
        writable_bytes: MAX_STEP_BYTES,
    };
    for keyspace in keyspaces.into_iter().filter(|keyspace| *keyspace >= next_key.keyspace) {
        let start = if keyspace == next_key.keyspace { next_key.key.clone() } else { Bytes::new() };
        if let Some(last_key) = hasher.hash_keyspace(&*base.reader, keyspace, start).await? {
            progress.pass = Some(Pass { position, next_key: StateKey { keyspace, key: get_successor(&last_key) } });
            break;
        }
    }
    if progress.pass.is_none() {
        progress.finished_position = position;
    }
    let (has_hashed_keys, mut changes) = (!hasher.changes.is_empty(), hasher.changes);
    let record = Record { version: base.get_position(), value: encode_stored_value(&progress) };
    changes.push((PROGRESS_KEY, Some(record)));
    let unfinished_after = Some(progress.finished_position).filter(|finished| *finished < requested_position);
    Ok(HashingStep { changes, has_hashed_keys, unfinished_after })
}

struct KeyHasher<'a> {
    catalog: &'a Catalog,
    /// Records of a later version keep their keys.
    position: Position,
    changes: Vec<Change>,
    readable_bytes: usize,
    writable_bytes: usize,
}

impl KeyHasher<'_> {
    /// Returns the last key that it has read, unless it has reached the end of `keyspace`.
    async fn hash_keyspace(
        &mut self,
        reader: &dyn BaseReader,
        keyspace: KeyspaceId,
        start: Bytes,
    ) -> Result<Option<Bytes>, LoadError> {
        // The consumed times are still stored, and a hashed one could sort after their range tombstone.
        let tombstone = self.catalog.get_range_tombstones().find_covering((keyspace, &[]));
        let start = tombstone.map_or(Bytes::new(), |tombstone| tombstone.end.key.clone()).max(start);
        let range = KeyRange { start, ..KeyRange::all() };
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: usize::MAX };
        let header_reader = HeaderReader(reader);
        let reader = if keyspace >= FIRST_USER_KEYSPACE { &header_reader } else { reader };
        let visit = |block: &RowBlock, index| {
            let entry_bytes = block.get_encoded_entry(index).len();
            self.readable_bytes = self.readable_bytes.saturating_sub(entry_bytes + READ_OVERHEAD_BYTES);
            if let Some((hashed_key, record)) = self.hash_record(keyspace, block, index) {
                let key = StateKey { keyspace, key: Bytes::copy_from_slice(block.get_key(index)) };
                self.changes.extend([(key, None), (hashed_key, Some(record))]);
                self.writable_bytes = self.writable_bytes.saturating_sub(entry_bytes + WRITE_OVERHEAD_BYTES);
            }
            break_if(self.readable_bytes == 0 || self.writable_bytes == 0)
        };
        Scanner::new(&[], Position(0), reader, &request).with_readahead().visit_entries(visit).await
    }

    /// The replacement of one entry of `block`, if it needs one. It keeps its version.
    fn hash_record(&self, keyspace: KeyspaceId, block: &RowBlock, index: usize) -> Option<(StateKey, Record)> {
        let header = block.get_header(index).filter(|header| header.version <= self.position)?;
        let (key, version) = (block.get_key(index), header.version);
        let (hashed_key, value) = match keyspace {
            IDEMPOTENCY_KEYS => {
                let stored = block.get_record(index)?.value;
                let value = erase_copies(self.catalog, (keyspace, key), version, &stored).unwrap_or(Some(stored))?;
                (create_hashed_key(keyspace, key), value)
            }
            IDEMPOTENCY_KEY_TIMES => {
                let (time, text) =
                    Some(split_ordered_key(&block.share_key(index))).filter(|(_, text)| !is_hashed_key(text))?;
                let key = create_ordered_key(time, &create_hashed_key(IDEMPOTENCY_KEYS, &text).key);
                (StateKey { keyspace, key }, encode_stored_value(&()))
            }
            _ if header.value_bytes.is_none() => (create_hashed_key(keyspace, key), StoredValue::Tombstone),
            _ => return None,
        };
        Some((hashed_key, Record { version, value }))
    }
}
