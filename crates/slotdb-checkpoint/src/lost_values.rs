//! Substitutes markers for the values of which no copy exists. See `docs/design/segments.md`.
//!
//! Invariant: a value gets a marker only if its own block is missing or damaged in that very read. An error that a retry
//! may repair fails the read, however long it lasts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slotdb_format::lost_value::create_lost_value;
use slotdb_format::model::Value;
use slotdb_format::segment::{SegmentError, SegmentName, ValueReference};
use slotdb_format::time::Instant;
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::ReadPriority;

use crate::segment_fetcher::read_groups;

/// How long a segment must stay missing or damaged before its values count as lost. Its writer, or the object, may return
/// meanwhile. It is shorter than the time after which a node that publishes nothing loses checkpoint duty.
pub const SEGMENT_LOSS_TIMEOUT: Duration = Duration::from_secs(45);
/// An empty object in a mirror. Its checkpointer writes it after a miss, and the primary's leader deletes it once it has
/// repaired every segment that it can.
pub const REPAIR_REQUEST_PATH: &str = "repair-request";
/// An empty object in a mirror, which is never deleted. Its checkpointer writes it before the read that gives a marker, so
/// whoever reads every value and then finds no notice knows that no checkpoint with a marker is about to be published.
pub const LOSS_NOTICE_PATH: &str = "loss-notice";
/// One interval between two misses counts for at most this part of the timeout, since nothing was observed during it.
const MAX_INTERVAL_DIVISOR: u32 = 4;

/// Decides whether a segment is lost.
pub trait LossPolicy: Send + Sync {
    /// Called for each read that finds `name` missing or damaged. If it returns `false`, that read fails.
    fn record_miss(&self, name: SegmentName) -> bool;
}

/// Reads as `segments` does, except for the segments that `policy` declares lost.
pub struct LostValueReader<P> {
    pub segments: Arc<dyn SegmentReader>,
    pub policy: P,
}

/// For each segment, how long reads have kept missing it.
#[derive(Default)]
pub(crate) struct MissDurations(BTreeMap<SegmentName, (Instant, Duration)>);

impl MissDurations {
    /// Returns whether `name` has been missed for [`SEGMENT_LOSS_TIMEOUT`].
    pub fn record_miss(&mut self, name: SegmentName, now: Instant) -> bool {
        let (missed_at, duration) = self.0.entry(name).or_insert((now, Duration::ZERO));
        *duration += (now - std::mem::replace(missed_at, now)).min(SEGMENT_LOSS_TIMEOUT / MAX_INTERVAL_DIVISOR);
        *duration >= SEGMENT_LOSS_TIMEOUT
    }

    /// As [`Self::record_miss`], for a miss that does not count.
    pub fn has_timed_out(&self, name: SegmentName) -> bool {
        self.0.get(&name).is_some_and(|(_, duration)| *duration >= SEGMENT_LOSS_TIMEOUT)
    }

    /// Forgets the segments for which `is_obsolete` is true.
    pub fn remove_segments(&mut self, is_obsolete: impl Fn(SegmentName) -> bool) {
        self.0.retain(|name, _| !is_obsolete(*name));
    }
}

impl<P: LossPolicy> LostValueReader<P> {
    /// `references` are those of one lost segment. Its intact blocks still give their values.
    async fn read_lost_segment(
        &self,
        references: &[ValueReference],
        priority: ReadPriority,
    ) -> Result<Vec<Value>, SegmentError> {
        let read_block = |block: Vec<ValueReference>| async move {
            match self.segments.read_values(&block, priority).await {
                Err(error @ (SegmentError::Missing(_) | SegmentError::Damaged(..))) => {
                    tracing::error!(%error, value_count = block.len(), "values are lost, and reads of their rows will fail");
                    Ok(block.iter().map(create_lost_value).collect())
                }
                result => result,
            }
        };
        read_groups(references, |reference| reference.location.block, read_block).await
    }
}

impl<P: LossPolicy> SegmentReader for LostValueReader<P> {
    fn read_values<'a>(
        &'a self,
        references: &'a [ValueReference],
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Vec<Value>, SegmentError>> {
        async move {
            // The read continues past a miss, so that the timeouts of all its segments run together.
            let first_miss = &Mutex::new(None);
            let read_segment = |group: Vec<ValueReference>| async move {
                match self.segments.read_values(&group, priority).await {
                    Err(error @ (SegmentError::Missing(name) | SegmentError::Damaged(name, _))) => {
                        if self.policy.record_miss(name) {
                            return self.read_lost_segment(&group, priority).await;
                        }
                        first_miss.lock().get_or_insert(error);
                        Ok(Vec::new())
                    }
                    result => result,
                }
            };
            let values = read_groups(references, |reference| reference.segment, read_segment).await?;
            first_miss.lock().take().map_or(Ok(values), Err)
        }
        .boxed()
    }
}
