//! What the manifest records of each table so that compactions can be chosen without reading it.

use bytes::Bytes;
use slotdb_format::block::RecordRef;
use slotdb_format::log::StateKey;

use super::{Table, to_key_ref};
use crate::table::{Sample, TableInfo};
use crate::{KeyRef, RangeTombstones};

/// A removal takes a few bytes, but every scan of its range passes it. With this weight, the 100,000
/// that end a page outweigh a full table, so they have most of their table's samples.
const REMOVAL_WEIGHT: u64 = 512;
/// A table has from half this many samples to this many.
const MAX_TABLE_SAMPLES: usize = 16;
/// A run with many tables keeps fewer samples of each, and at least one.
const MAX_RUN_SAMPLES: usize = 2048;
const FIRST_SAMPLE_INTERVAL: u64 = 8;

/// Takes the samples of one table, whose final size it need not know.
pub(super) struct Sampler {
    samples: Vec<Sample>,
    interval: u64,
    removal_count: u64,
}

impl Sampler {
    pub fn new() -> Self {
        Self { samples: Vec::new(), interval: FIRST_SAMPLE_INTERVAL, removal_count: 0 }
    }

    /// `table_bytes` is the table's size with this entry.
    #[inline]
    pub fn observe_entry(&mut self, (keyspace, key): KeyRef<'_>, record: RecordRef<'_>, table_bytes: u64) {
        self.removal_count += u64::from(matches!(record, RecordRef::Removed));
        while table_bytes + self.removal_count * REMOVAL_WEIGHT >= (self.samples.len() as u64 + 1) * self.interval {
            let key = StateKey { keyspace, key: Bytes::copy_from_slice(key) };
            self.samples.push(Sample { key, version: record.get_header().map(|header| header.version) });
            if self.samples.len() == MAX_TABLE_SAMPLES {
                halve_samples(&mut self.samples);
                self.interval *= 2;
            }
        }
    }

    pub fn finish(self) -> Vec<Sample> {
        self.samples
    }
}

/// Keeps the manifest's size from growing with 16 keys for each table.
pub(super) fn limit_samples(run: &mut [Table]) {
    let max_sample_count = (MAX_RUN_SAMPLES / run.len().max(1)).max(1);
    for (_, info) in run {
        while info.summary.samples.len() > max_sample_count {
            halve_samples(&mut info.summary.samples);
        }
    }
}

fn halve_samples(samples: &mut Vec<Sample>) {
    *samples = samples.drain(..).skip(1).step_by(2).collect();
}

/// The table's size plus the cost of its removals. Its samples have equal shares of this.
pub(super) fn get_weight(info: &TableInfo) -> u64 {
    info.byte_count + info.removal_count * REMOVAL_WEIGHT
}

/// Whether the table may have a record that one of `tombstones` deletes.
pub(super) fn has_pending_tombstone(info: &TableInfo, tombstones: &RangeTombstones) -> bool {
    let overlapping = tombstones.get_overlapping(to_key_ref(&info.first_key), to_key_ref(&info.last_key));
    overlapping.iter().any(|tombstone| tombstone.position > info.summary.filtered_through.max(info.lowest_version))
}
