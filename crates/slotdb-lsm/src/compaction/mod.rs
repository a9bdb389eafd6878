//! Writing tables: a checkpoint's changes become a new run, and compactions merge runs in the background.
//!
//! - `flush` sorts references to the changed rows and builds tables from them, in parallel by key range.
//! - `tiers` bounds the number of runs by merging those of similar size.
//! - `reclaim` selects key ranges with much garbage, or with old garbage, to merge into the oldest run.
//! - `job` and `merge` execute either kind of compaction.
//! - [`RunWriter`] executes a flush or a merge for any node's tree.
//! - [`TreeWriter`] starts compactions and puts their results in the next checkpoint's manifest.
//!
//! Every decision follows from a published manifest, so any node can continue another's work.
//! Nothing here deletes an object, reads a clock or needs a particular runtime. All times are log times.
//!
//! An expired row stays until the log removes it: the sequencer needs it to find its index entries.

mod config;
mod flush;
mod job;
mod merge;
mod output;
mod reclaim;
mod rows;
mod run_writer;
mod summary;
mod tiers;
mod writer;

use std::ops::Range;

use bytes::Bytes;
pub use config::{Spawner, TreeConfig, TreeHead};
pub use rows::{Change, RowSource, select_rows};
pub use run_writer::{MergeDispatcher, MergeJob, RunWriter};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;
pub use writer::{TreeWriter, WrittenTree};

use crate::table::{TableInfo, TableName};
use crate::{KeyRef, get_successor};

type Table = (TableName, TableInfo);
/// Sorted tables that do not overlap.
pub type TableRun = Vec<Table>;
type KeySpan = Range<StateKey>;

/// No keyspace has the highest id, which would take that many log entries.
const ALL_KEYS: KeySpan = StateKey { keyspace: KeyspaceId(0), key: Bytes::new() }..StateKey {
    keyspace: KeyspaceId(u64::MAX),
    key: Bytes::new(),
};

fn to_key_ref(key: &StateKey) -> KeyRef<'_> {
    (key.keyspace, &key.key)
}

/// The tables of `run` whose key ranges overlap `span`.
fn get_overlapping<'a>(run: &'a [Table], span: &KeySpan) -> &'a [Table] {
    let following = &run[run.partition_point(|(_, info)| info.last_key < span.start)..];
    &following[..following.partition_point(|(_, info)| info.first_key < span.end)]
}

fn sum_table_bytes<'a>(tables: impl IntoIterator<Item = &'a Table>) -> u64 {
    tables.into_iter().map(|(_, info)| info.byte_count).sum()
}

/// The smallest span with all keys of `tables`, or `None` if there is no table.
fn get_span<'a>(tables: impl Iterator<Item = &'a TableInfo>) -> Option<KeySpan> {
    let bounds = tables.map(|info| (&info.first_key, &info.last_key));
    let (first_key, last_key) = bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))?;
    Some(first_key.clone()..get_next_key(last_key))
}

fn get_next_key(key: &StateKey) -> StateKey {
    StateKey { keyspace: key.keyspace, key: get_successor(&key.key) }
}
