//! Joins the entries of a block with their separated values, a bounded number of bytes at a time.

use std::ops::Range;

use slotdb_format::block::{Extent, RowBlock, RowBlockBuilder};

/// The first of `indexes` in scan order, up to the one that takes their separated values to `max_bytes`.
pub fn take_entries(block: &RowBlock, indexes: Range<usize>, is_reverse: bool, max_bytes: usize) -> Range<usize> {
    let (mut entry_count, mut value_bytes) = (0, 0);
    while entry_count < indexes.len() && value_bytes < max_bytes {
        let index = if is_reverse { indexes.end - 1 - entry_count } else { indexes.start + entry_count };
        value_bytes += block.get_separated_record(index).map_or(0, |record| record.value_bytes);
        entry_count += 1;
    }
    if is_reverse { indexes.end - entry_count..indexes.end } else { indexes.start..indexes.start + entry_count }
}

/// Where the value of an entry is in the object, if it is separated. `block_extent` is that of `block`.
pub fn locate_value(block: &RowBlock, block_extent: Extent, index: usize) -> Option<Extent> {
    let extent = block.get_separated_record(index)?.extent;
    Some(Extent { offset: block_extent.get_range().end + extent.offset, ..extent })
}

/// The results of [`locate_value`] for `indexes`, in ascending order.
pub fn locate_values(block: &RowBlock, block_extent: Extent, indexes: Range<usize>) -> Vec<Extent> {
    indexes.filter_map(|index| locate_value(block, block_extent, index)).collect()
}

/// A block of the entries `indexes`. `values` are their separated values, in order.
pub fn join_values(block: &RowBlock, indexes: Range<usize>, values: &[impl AsRef<[u8]>]) -> RowBlock {
    let entry_bytes = indexes.clone().map(|index| block.get_encoded_entry(index).len());
    let payload_bytes = entry_bytes.chain(values.iter().map(|value| value.as_ref().len())).sum();
    let mut builder = RowBlockBuilder::with_capacity(indexes.len(), payload_bytes);
    let mut values = values.iter();
    for index in indexes {
        let record = match block.get_separated_record(index) {
            Some(record) => record.with_value(values.next().expect("each separated record has a value").as_ref()),
            None => block.get_record_ref(index),
        };
        builder.append_entry(block.get_keyspace(index), block.get_key(index), record);
    }
    builder.finish()
}
