//! Writes of rows whose values are lost. Their index entries cannot be computed, so a load searches for them,
//! except for a recovery, which changes none.

use std::collections::BTreeMap;

use slotdb_format::block::Record;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::collections::HashMap;
use slotdb_format::log::{Effect, LoggedValue, RecoveredValue, StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::{InvalidInput, Key, RecoverableRow};

use super::rows::RowWrite;
use super::view::{Stop, View};
use crate::load::ValueNeed;

/// The effects that give `rows` their values back. Each row keeps its version, its expiry and its index entries.
pub(super) fn recover_values(
    view: &mut View<'_, '_>,
    rows: &[RecoverableRow],
) -> Result<Vec<Effect<LoggedValue>>, Stop> {
    if view.catalog.get_cluster_version() < ClusterVersion::V6 {
        return Err(InvalidInput::new("recovering a lost value needs cluster version 6").into());
    }
    let (mut values, mut load_result) = (BTreeMap::new(), Ok(()));
    for RecoverableRow { table, key, version, value } in rows {
        let Ok(key) = view.catalog.get_table(table).map(|table| table.create_row_key(key)) else { continue };
        // Evaluation continues past a missing row, so that one load reads all of them.
        let record = view.get_row(&key, ValueNeed::if_same_size(value.as_bytes().len(), view.time));
        let record = record.inspect_err(|missing| load_result = Err(*missing)).ok().flatten();
        let Some(Record { value: stored, .. }) = record.filter(|record| record.version == *version) else { continue };
        // A leader that has not loaded the checkpoint with the marker may have the value from its own copy.
        let is_recoverable = stored.get_live_value(view.time).is_some_and(|stored| {
            stored == value || is_lost_value(stored) && stored.as_bytes().len() == value.as_bytes().len()
        });
        if is_recoverable {
            let recovered = RecoveredValue { version: *version, value: value.clone() };
            values.insert(key, stored.map_value(|_| LoggedValue::Recovered(recovered.into())));
        }
    }
    load_result?;
    Ok(values.into_iter().map(|(key, value)| Effect { key, value: Some(value) }).collect())
}

/// For each of `writes` that replaces a lost value, the keys of the index entries that its row has.
pub(super) fn find_lost_entries<'w>(
    view: &mut View<'_, '_>,
    writes: &'w [RowWrite<'_>],
) -> Result<HashMap<&'w StateKey, Vec<StateKey>>, Stop> {
    let (mut entry_keys, mut load_result) = (HashMap::default(), Ok(()));
    for RowWrite { table, key, old, .. } in writes {
        if !matches!(old, Some(StoredValue::Live { value, .. }) if is_lost_value(value)) {
            continue;
        }
        let indexes = Vec::from_iter(table.iter_maintained_indexes().filter(|index| !index.is_schema()));
        // A build may still append an entry that it has computed from the last copy of the value.
        if let Some(index) = indexes.iter().find(|index| !index.is_ready()) {
            return Err(InvalidInput(format!(
                "the value of row {} of table {:?} is lost; write that row once the build of index {:?} has ended",
                Key::from_encoded(key.key.clone()),
                table.name,
                index.name
            ))
            .into());
        }
        let version = view.get_row(key, ValueNeed::NEVER)?.map(|record| record.version);
        let entries = view.loader.get_row_entries(key).filter(|entries| {
            version <= Some(entries.position)
                && indexes.iter().all(|index| entries.ready_keyspaces.contains(&index.keyspace))
        });
        match entries {
            Some(entries) => _ = entry_keys.insert(key, entries.keys.clone()),
            None if indexes.is_empty() => _ = entry_keys.insert(key, Vec::new()),
            None => load_result = Err(view.loader.request_index_search(view.state, key)),
        }
    }
    Ok(load_result.map(|()| entry_keys)?)
}
