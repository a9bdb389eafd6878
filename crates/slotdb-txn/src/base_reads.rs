//! How many keys of a checkpoint one operation reads at a time, and at which priority.

use futures::{StreamExt, TryStreamExt, stream};
use slotdb_format::block::Record;
use slotdb_format::log::StateKey;
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, LoadError};

/// Reads of the checkpoint that one operation has in flight, for each of headers and values.
pub(crate) const MAX_CONCURRENT_READS: usize = 128;
/// An operation that reads more keys waits for the bucket behind those that read fewer.
const MAX_INTERACTIVE_KEYS: usize = 16;
/// A write that loads at most this many keys waits behind no reader and no larger write. It covers a hold of 8
/// seats, with its idempotency key and its writer's record.
const MAX_SMALL_WRITE_KEYS: usize = 10;

/// One result for each of `keys`, in order.
pub(crate) async fn load_records(reader: &dyn BaseReader, keys: &[StateKey]) -> Result<Vec<Option<Record>>, LoadError> {
    stream::iter(0..keys.len()).map(|index| reader.get(&keys[index])).buffered(MAX_CONCURRENT_READS).try_collect().await
}

pub(crate) fn select_load_priority(key_count: usize) -> ReadPriority {
    if key_count > MAX_SMALL_WRITE_KEYS { select_priority(key_count) } else { ReadPriority::SmallWrite }
}

pub(crate) fn select_priority(key_count: usize) -> ReadPriority {
    if key_count > MAX_INTERACTIVE_KEYS { ReadPriority::Bulk } else { ReadPriority::Interactive }
}
