//! Finds the block of one run at which a scan continues. The core merges the runs.

use slotdb_checkpoint::StorageError;
use slotdb_format::block::BlockSlice;
use slotdb_lsm::ScanRequest;

use super::encoding::encode_key;
use super::readahead::Direction;
use super::reader::Run;

/// See [`slotdb_lsm::BaseReader::read_block`].
pub async fn read_first_block(
    run: &Run,
    request: &ScanRequest,
    is_sequential: bool,
) -> Result<Option<BlockSlice>, StorageError> {
    let ScanRequest { keyspace, ref range, is_reverse, .. } = *request;
    let (start, end) = (encode_key(keyspace, &range.start), encode_key(keyspace, &range.end));
    let tables = &run[run.partition_point(|table| table.descriptor.last_key[..] < start[..])..];
    let mut tables = tables[..tables.partition_point(|table| table.descriptor.first_key[..] < end[..])].iter();
    let direction = is_sequential.then_some(if is_reverse { Direction::Reverse } else { Direction::Forward });
    while let Some(table) = take_next(&mut tables, is_reverse) {
        let metadata = table.load_metadata().await?;
        // Only the first and the last of these can lack an entry in the range.
        let mut block_indexes = metadata.find_block(&start)..metadata.find_block(&end) + 1;
        while let Some(block_index) = take_next(&mut block_indexes, is_reverse) {
            let block = table.load_block(block_index, direction).await?;
            let is_last = block_indexes.is_empty() && tables.len() == 0;
            if let Some(slice) = BlockSlice::new(block, keyspace, range, is_last) {
                return Ok(Some(slice));
            }
        }
    }
    Ok(None)
}

fn take_next<I: DoubleEndedIterator>(items: &mut I, is_reverse: bool) -> Option<I::Item> {
    if is_reverse { items.next_back() } else { items.next() }
}
