//! When a checkpointer records that a segment is lost. Only its own attempts do, never a job on another node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::segment::SegmentName;
use slotdb_format::time::Timestamp;

use super::JobNetwork;
use crate::lost_values::{LossPolicy, MissDurations};

pub(crate) struct FlushLossPolicy {
    /// A checkpointer without one has no clock, and records no loss.
    network: Option<Arc<dyn JobNetwork>>,
    durations: Mutex<MissDurations>,
    /// The log has raised the cluster version to one whose nodes all read a marker.
    is_marker_allowed: AtomicBool,
    has_declared_loss: AtomicBool,
}

impl FlushLossPolicy {
    pub fn new(network: Option<Arc<dyn JobNetwork>>) -> Self {
        let (durations, is_marker_allowed, has_declared_loss) = Default::default();
        Self { network, durations, is_marker_allowed, has_declared_loss }
    }

    /// `checkpoint_time` is the log time of the newest checkpoint, and `version` that of any committed entry.
    pub fn observe_log(&self, checkpoint_time: Timestamp, version: ClusterVersion) {
        self.durations.lock().remove_segments(|name| name.get_expiry() < checkpoint_time);
        self.is_marker_allowed.fetch_or(version >= ClusterVersion::V6, Relaxed);
    }

    /// Whether a finished flush may have written a marker.
    pub fn has_declared_loss(&self) -> bool {
        self.has_declared_loss.load(Relaxed)
    }
}

impl LossPolicy for FlushLossPolicy {
    fn record_miss(&self, name: SegmentName) -> bool {
        let Some(network) = &self.network else { return false };
        let is_lost =
            self.durations.lock().record_miss(name, network.read_clock()) && self.is_marker_allowed.load(Relaxed);
        self.has_declared_loss.fetch_or(is_lost, Relaxed);
        is_lost
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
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
