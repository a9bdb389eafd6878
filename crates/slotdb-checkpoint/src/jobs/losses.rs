//! When a checkpointer records that a segment is lost. Only its own attempts do, never a job on another node.
//!
//! Invariant: in a mirror, a miss counts only if it follows the primary's answer to a request for a repair, and a
//! segment is declared lost only after the PUT of [`LOSS_NOTICE_PATH`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::segment::SegmentName;
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::stored::witness::{Witness, WitnessStatus};
use slotdb_format::time::Timestamp;

use super::JobNetwork;
use crate::lost_values::{LOSS_NOTICE_PATH, LossPolicy, MissDurations, REPAIR_REQUEST_PATH};
use crate::ports::{CheckpointBucket, StorageError};

#[derive(Default)]
pub(crate) struct FlushLossPolicy {
    /// A checkpointer without one has no clock, and records no loss.
    network: Option<Arc<dyn JobNetwork>>,
    durations: Mutex<MissDurations>,
    /// The log has raised the cluster version to one whose nodes all read a marker.
    is_marker_allowed: AtomicBool,
    /// The latest expiry of a segment that was declared lost, or 0.
    last_marker_time: AtomicU64,
    /// Since the last call of [`Self::request_repair`].
    has_miss: AtomicBool,
    has_requested_repair: AtomicBool,
    /// The primary of this mirror may have the values.
    awaits_primary: AtomicBool,
    is_mirror: AtomicBool,
    /// A segment has been missed for the timeout.
    has_timed_out: AtomicBool,
    has_written_notice: AtomicBool,
}

impl FlushLossPolicy {
    pub fn new(network: Option<Arc<dyn JobNetwork>>) -> Self {
        Self { network, ..Self::default() }
    }

    /// `checkpoint_time` is the log time of the newest checkpoint, and `version` that of any committed entry.
    pub fn observe_log(&self, checkpoint_time: Timestamp, version: ClusterVersion) {
        self.durations.lock().remove_segments(|name| name.get_expiry() < checkpoint_time);
        self.is_marker_allowed.fetch_or(version >= ClusterVersion::V6, Relaxed);
    }

    /// Call it before each attempt. `is_mirror` says that the newest checkpoint is that of a mirror. Its log does not grow
    /// while the primary is silent, so it waits for an answer until it is promoted or removed. It then still asks.
    pub async fn request_repair(&self, bucket: &impl CheckpointBucket, is_mirror: bool) -> Result<(), StorageError> {
        self.is_mirror.store(is_mirror, Relaxed);
        if self.has_timed_out.load(Relaxed) && self.lacks_notice() {
            bucket.put_object(LOSS_NOTICE_PATH, Bytes::new(), PutCondition::Overwrite).await?;
            self.has_written_notice.store(true, Relaxed);
        }
        self.awaits_primary.store(is_mirror, Relaxed);
        if !(self.has_miss.swap(false, Relaxed) && is_mirror) {
            self.has_requested_repair.store(false, Relaxed);
            return Ok(());
        }
        let mut is_answered = false;
        if bucket.get_object(REPAIR_REQUEST_PATH).await?.is_none() {
            bucket.put_object(REPAIR_REQUEST_PATH, Bytes::new(), PutCondition::Overwrite).await?;
            is_answered = self.has_requested_repair.swap(true, Relaxed);
        }
        self.awaits_primary.store(!is_answered && is_attached(bucket).await?, Relaxed);
        Ok(())
    }

    fn lacks_notice(&self) -> bool {
        self.is_mirror.load(Relaxed) && !self.has_written_notice.load(Relaxed)
    }

    /// The latest log time of a marker that a finished flush may have written.
    pub fn find_last_marker_time(&self) -> Option<Timestamp> {
        Some(Timestamp(self.last_marker_time.load(Relaxed))).filter(|time| time.0 > 0)
    }
}

/// A witness that is missing or damaged shows no promotion.
async fn is_attached(mirror: &impl CheckpointBucket) -> Result<bool, StorageError> {
    let witness = mirror
        .get_object(&ObjectName::Witness.to_string())
        .await?
        .and_then(|object| Witness::decode(&object.bytes).ok());
    Ok(witness.is_none_or(|witness| witness.status == WitnessStatus::Attached))
}

impl LossPolicy for FlushLossPolicy {
    fn record_miss(&self, name: SegmentName) -> bool {
        let Some(network) = &self.network else { return false };
        self.has_miss.store(true, Relaxed);
        let has_timed_out = match self.awaits_primary.load(Relaxed) {
            true => self.durations.lock().has_timed_out(name),
            false => self.durations.lock().record_miss(name, network.read_clock()),
        };
        let is_overdue = has_timed_out && self.is_marker_allowed.load(Relaxed);
        self.has_timed_out.fetch_or(is_overdue, Relaxed);
        let is_lost = is_overdue && !self.lacks_notice();
        self.last_marker_time.fetch_max(if is_lost { name.get_expiry().0 } else { 0 }, Relaxed);
        is_lost
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::executor::block_on;
    use futures::future::{BoxFuture, pending};
    use slotdb_format::ids::NodeId;
    use slotdb_format::lost_value::is_lost_value;
    use slotdb_format::model::Value;
    use slotdb_format::segment::{SegmentError, ValueReference, encode_segment};
    use slotdb_format::time::Instant;
    use slotdb_lsm::segments::{MemorySegments, NoSegments, SegmentReader};
    use slotdb_lsm::table::ReadPriority;

    use super::*;
    use crate::lost_values::{LostValueReader, SEGMENT_LOSS_TIMEOUT};

    const TIMEOUT_SECONDS: u64 = SEGMENT_LOSS_TIMEOUT.as_secs();

    #[derive(Default)]
    struct TestClock(Mutex<Instant>);

    impl JobNetwork for TestClock {
        fn list_workers(&self) -> Vec<String> {
            Vec::new()
        }

        fn send_job(&self, _: &str, _: Bytes) -> BoxFuture<'static, Result<Bytes, String>> {
            Box::pin(pending())
        }

        fn read_clock(&self) -> Instant {
            *self.0.lock()
        }

        fn start_timer(&self, _: Duration) -> BoxFuture<'static, ()> {
            Box::pin(pending())
        }
    }

    /// Three segments of two blocks each: an intact one, one whose last block is damaged, and a missing one.
    struct Fixture {
        clock: Arc<TestClock>,
        reader: LostValueReader<FlushLossPolicy>,
        references: Vec<ValueReference>,
    }

    impl Fixture {
        fn new(version: ClusterVersion) -> Self {
            let (segments, clock) = (Arc::<MemorySegments>::default(), Arc::<TestClock>::default());
            let (object, locations) = encode_segment(&[1, 2].map(|byte| Value::from(vec![byte; 20_000])));
            let names = [0, 1, 2].map(|number| SegmentName::new(Timestamp(1), NodeId(1), number));
            segments.objects.lock().extend([(names[0], object.clone()), (names[1], object.slice(..object.len() - 1))]);
            let list_references = |segment| locations.iter().map(move |&location| ValueReference { segment, location });
            let reader = LostValueReader { segments, policy: FlushLossPolicy::new(Some(clock.clone())) };
            reader.policy.observe_log(Timestamp(0), version);
            Self { clock, reader, references: names.into_iter().flat_map(list_references).collect() }
        }

        /// Whether each value is a marker.
        fn read_at(&self, seconds: u64) -> Result<Vec<bool>, SegmentError> {
            *self.clock.0.lock() = Instant(0) + Duration::from_secs(seconds);
            let values = block_on(self.reader.read_values(&self.references, ReadPriority::Background))?;
            Ok(values.iter().map(is_lost_value).collect())
        }

        fn assert_reads_fail(&self, seconds: impl IntoIterator<Item = u64>) {
            assert!(seconds.into_iter().all(|seconds| self.read_at(seconds).is_err()));
        }
    }

    #[test]
    fn only_the_blocks_that_stay_unreadable_for_the_timeout_are_lost() {
        let fixture = Fixture::new(ClusterVersion::LATEST);
        fixture.assert_reads_fail(0..TIMEOUT_SECONDS);
        assert_eq!(fixture.read_at(TIMEOUT_SECONDS), Ok(vec![false, false, false, true, true, true]));
    }

    #[test]
    fn a_pause_between_two_misses_does_not_end_the_timeout() {
        Fixture::new(ClusterVersion::LATEST).assert_reads_fail([0, 3600, 3601]);
    }

    #[test]
    fn an_unavailable_store_or_writer_is_never_a_loss() {
        let mut fixture = Fixture::new(ClusterVersion::LATEST);
        fixture.assert_reads_fail(0..TIMEOUT_SECONDS);
        fixture.reader.segments = Arc::new(NoSegments);
        fixture.assert_reads_fail(TIMEOUT_SECONDS..10 * TIMEOUT_SECONDS);
    }

    #[test]
    fn no_loss_is_recorded_while_a_node_may_not_read_its_marker() {
        Fixture::new(ClusterVersion::V5).assert_reads_fail(0..2 * TIMEOUT_SECONDS);
    }
}
