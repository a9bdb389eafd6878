//! Divides a range for parallel scans.
//!
//! The checkpoint's samples give the sizes without I/O. A range with too few of them is small, or still in memory, so
//! its first keys are scanned. Each result is the key of a live row, never that of a deleted one.

use bytes::Bytes;
use futures::future::try_join_all;
use slotdb_format::block::RowBlock;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::model::{Key, KeyRange};
use slotdb_lsm::{HeaderReader, LoadError, ScanRequest, Scanner, break_if};

use super::page::MAX_SCANNED_BYTES;
use crate::Snapshot;

const MIN_SAMPLES_PER_PART: usize = 4;
/// A scan keeps from half this many samples to this many.
const MAX_SCANNED_SAMPLES: usize = 4096;

impl Snapshot {
    /// Answers `Query::SplitKeys`.
    pub(super) async fn find_split_keys(
        &self,
        keyspace: KeyspaceId,
        range: &KeyRange,
        part_count: usize,
    ) -> Result<Vec<Key>, LoadError> {
        let mut samples = self.stack.checkpoint.reader.list_samples(keyspace, range);
        if samples.len() < part_count * MIN_SAMPLES_PER_PART {
            let (scanned, last_key) = self.scan_samples(keyspace, range).await?;
            samples.retain(|(key, _)| last_key.as_ref().is_some_and(|last_key| key > last_key));
            samples.extend(scanned);
        }
        samples.sort_unstable();
        let total_bytes: u64 = samples.iter().map(|(_, byte_count)| byte_count).sum();
        let (mut starts, mut passed_bytes, mut part_index) = (Vec::new(), 0, 0);
        for (key, byte_count) in samples {
            // A sample belongs to the part that has its middle.
            let index = (passed_bytes + byte_count / 2) * part_count as u64 / total_bytes.max(1);
            starts.extend((index > part_index && passed_bytes > 0).then_some(key));
            (part_index, passed_bytes) = (index, passed_bytes + byte_count);
        }
        let find_key = async |start| {
            let mut found = None;
            let range = KeyRange { start, end: range.end.clone() };
            let visit = |block: &RowBlock, index| {
                found = Some(Key::from_encoded(Bytes::copy_from_slice(block.get_key(index))));
                false
            };
            self.visit_live_keys(keyspace, range, MAX_SCANNED_BYTES / part_count, visit).await.map(|_| found)
        };
        let lookups = Vec::from_iter(starts.into_iter().take(part_count - 1).map(find_key));
        let mut keys = Vec::from_iter(try_join_all(lookups).await?.into_iter().flatten());
        keys.dedup();
        Ok(keys)
    }

    /// Keys at the start of `range`, each with the size of the rows up to the next. Also returns the last key that was
    /// read, unless that ended the range.
    async fn scan_samples(
        &self,
        keyspace: KeyspaceId,
        range: &KeyRange,
    ) -> Result<(Vec<(Bytes, u64)>, Option<Bytes>), LoadError> {
        let (mut samples, mut interval, mut row_count) = (Vec::<(Bytes, u64)>::new(), 1, 0usize);
        let visit = |block: &RowBlock, index| {
            if row_count.is_multiple_of(interval) {
                if samples.len() == MAX_SCANNED_SAMPLES {
                    samples = samples.chunks(2).map(|pair| (pair[0].0.clone(), pair[0].1 + pair[1].1)).collect();
                    interval *= 2;
                }
                samples.push((Bytes::copy_from_slice(block.get_key(index)), 0));
            }
            let value_bytes = block.get_header(index).and_then(|header| header.value_bytes).unwrap_or(0);
            samples.last_mut().expect("the first row is a sample").1 +=
                (block.get_key(index).len() + value_bytes) as u64;
            row_count += 1;
            true
        };
        let last_key = self.visit_live_keys(keyspace, range.clone(), MAX_SCANNED_BYTES, visit).await?;
        Ok((samples, last_key))
    }

    /// Calls `visit` until it returns `false` or the scan has crossed `byte_limit`. Returns the key at which it ended.
    async fn visit_live_keys(
        &self,
        keyspace: KeyspaceId,
        range: KeyRange,
        byte_limit: usize,
        mut visit: impl FnMut(&RowBlock, usize) -> bool,
    ) -> Result<Option<Bytes>, LoadError> {
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: usize::MAX };
        let reader = HeaderReader(&*self.stack.checkpoint.reader);
        let mut scanner =
            Scanner::new(self.get_visible_layers(), self.position, &reader, &request).with_byte_limit(byte_limit);
        scanner
            .visit_entries(|block, index| break_if(self.time < block.get_visible_until(index) && !visit(block, index)))
            .await
    }
}
