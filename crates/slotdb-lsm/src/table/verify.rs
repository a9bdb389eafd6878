//! Reads one table in full and checks it.

use std::sync::Arc;

use slotdb_format::codec::DecodeError;

use super::filter::TableFilter;
use super::index::TableIndex;
use super::open_table::slice_extent;
use super::{ReadPriority, TableCursor, TableError, TableFormat, TableInfo, TableName, TableStore};
use crate::KeyHash;

/// Checks every checksum and the order of the keys, and that the filter, the index and `info` account for
/// every key. Returns the number of entries.
pub async fn verify_table(store: Arc<dyn TableStore>, name: TableName, info: TableInfo) -> Result<u64, TableError> {
    let tail = store.get_range(name, info.get_metadata_range(), ReadPriority::Background).await?;
    let get_section = |extent| slice_extent(&tail, info.get_metadata_range().start, extent);
    let filter =
        TableFilter::decode(&info, get_section(info.filter)).map_err(|error| TableError::Damaged(name, error))?;
    let index = TableIndex::decode(&info, get_section(info.index)).map_err(|error| TableError::Damaged(name, error))?;
    let to_error = |message: String| TableError::Damaged(name, DecodeError::Malformed(message));
    let bounds = (info.first_key.keyspace, &info.first_key.key[..])..=(info.last_key.keyspace, &info.last_key.key[..]);
    let mut cursor = TableCursor::new(store, &[(name, info.clone())], None, None);
    let (mut previous_keyspace, mut previous_key, mut entry_count) = (None, Vec::new(), 0);
    while let Some(block) = cursor.read_block().await? {
        for entry_index in block.indexes {
            let (keyspace, key) = (block.rows.get_keyspace(entry_index), block.rows.get_key(entry_index));
            let is_ordered =
                (previous_keyspace, &previous_key[..]) < (Some(keyspace), key) && bounds.contains(&(keyspace, key));
            let is_indexed = filter.may_contain(keyspace, key, KeyHash::new(keyspace, key))
                && index.find_block(keyspace, key) == block.block_index;
            if !is_ordered || !is_indexed {
                return Err(to_error(format!("entry {entry_count} is out of order or not indexed")));
            }
            previous_keyspace = Some(keyspace);
            key.clone_into(&mut previous_key);
            entry_count += 1;
        }
    }
    if info.format == TableFormat::Format2 && entry_count != info.entry_count {
        return Err(to_error(format!("it has {entry_count} entries, and its checkpoint lists {}", info.entry_count)));
    }
    Ok(entry_count)
}
