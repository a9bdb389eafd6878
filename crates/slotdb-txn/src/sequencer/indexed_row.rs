//! The index entries of rows that predate their index, for the entry that creates it and for each step of its build.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::collections::HashMap;
use slotdb_format::log::{Effect, LoggedValue, StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::json::Document;
use slotdb_format::model::{InvalidInput, Value, encode_entry_value};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use crate::catalog::index::{DUPLICATE_ERROR, Index, LOST_VALUE_ERROR, UNINDEXABLE_ERROR};
use crate::load::omit_referenced_value;

/// A row that the index does not omit.
pub(super) struct IndexedRow {
    pub key: StateKey,
    expires_at: Option<Timestamp>,
    pub entry_value: Value,
    /// The error is that of the build.
    pub entry_key: Result<StateKey, &'static str>,
    /// What a unique index has under `entry_key` at the job's snapshot.
    pub stored_entry: Option<StoredValue>,
}

impl IndexedRow {
    /// `None` if `record`, the row under `key`, is a tombstone or `index` omits it.
    pub fn new(index: &Index, key: StateKey, record: &Record) -> Option<Self> {
        let StoredValue::Live { value, expires_at } = &record.value else { return None };
        let entry = match is_lost_value(value) {
            true => Err(LOST_VALUE_ERROR),
            false => {
                index.compute_entry(&key.key, &mut Document::new(value)).map_err(|_| UNINDEXABLE_ERROR).transpose()?
            }
        };
        let entry = entry.map(|entry| index.split_entry(entry));
        let fields = entry.as_ref().ok().and_then(|(_, fields)| fields.as_deref());
        let version = (!is_planted(PlantedBug::ReturnEntryVersion)).then_some(record.version);
        let entry_value = encode_entry_value(&key.key, fields, version);
        Some(Self {
            key,
            expires_at: *expires_at,
            entry_value,
            entry_key: entry.map(|(key, _)| key),
            stored_entry: None,
        })
    }
}

/// The entries of `rows` in an entry at log time `time`, or why the build fails.
/// `get_later_write` gives the record of a key that has been written since `rows` were read.
pub(super) fn create_entry_effects(
    index: &Index,
    rows: Vec<IndexedRow>,
    time: Timestamp,
    get_later_write: impl Fn(&StateKey) -> Option<Option<Record<LoggedValue>>>,
) -> Result<Vec<Effect>, InvalidInput> {
    let mut effects = Vec::with_capacity(rows.len() + 1);
    let mut owners: HashMap<Bytes, Bytes> = HashMap::default();
    for IndexedRow { key, expires_at, entry_value, entry_key, stored_entry } in rows {
        if get_later_write(&key).is_some() {
            continue;
        }
        if expires_at.is_some_and(|expires_at| expires_at <= time) {
            // The removal shows the expiry to a range check. A unique entry may belong to another row.
            effects.extend(entry_key.ok().filter(|_| !index.is_unique).map(|key| Effect { key, value: None }));
            continue;
        }
        let entry_key = entry_key.map_err(InvalidInput::new)?;
        if index.is_unique {
            let entry =
                get_later_write(&entry_key).map_or(stored_entry, |record| Some(omit_referenced_value(record?.value)));
            let stored_owner = entry.and_then(|entry| Some(entry.get_live_value(time)?.as_bytes().clone()));
            let owner = owners.insert(entry_key.key.clone(), key.key.clone()).or(stored_owner);
            if owner.is_some_and(|owner| owner != key.key) {
                return Err(InvalidInput::new(DUPLICATE_ERROR));
            }
        }
        effects.push(Effect { key: entry_key, value: Some(StoredValue::Live { value: entry_value, expires_at }) });
    }
    Ok(effects)
}
