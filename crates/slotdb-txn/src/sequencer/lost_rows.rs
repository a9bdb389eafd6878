//! Writes of rows whose values are lost. Their index entries cannot be computed, so a load searches for them.

use slotdb_format::collections::HashMap;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::{InvalidInput, Key};

use super::rows::RowWrite;
use super::view::{Stop, View};
use crate::load::ValueNeed;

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
