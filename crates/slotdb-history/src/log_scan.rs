//! Reads committed batches from the slots in the bucket without joining the cluster. It writes nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use slotdb_checkpoint::{CheckpointBucket, SlotStep, StorageError, UnarchivedLog, read_newest};
use slotdb_format::ids::SlotNumber;
use slotdb_format::latency::LatencyEstimator;
use slotdb_format::log::{BatchHeader, EncodedBatch, LogCursor, SealedBatch, ZonalBucketId};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::decode_complete_below;
use slotdb_format::time::Instant;
use slotdb_log::{LogError, LogReader, LogTail, ReaderEvent, ReaderTag};
use slotdb_txn::decode_batch;

use crate::ports::HistoryBucket;

type Response = (ReaderTag, ObjectName, Result<StoreResponse, StorageError>);

/// A leader copies zonal commits to the regional log ten times a second, and a successor takes over within a second.
/// A scan fails if it finds no new batch and no zonal slot for this long, or gets answers from too few zonal buckets.
const ZONAL_TIMEOUT: Duration = Duration::from_secs(5);
/// [`ZONAL_TIMEOUT`] spans at least this many passes over the regional log. A zonal scan needs the regional bucket to
/// find the zonal ones and to verify its result, so a regional outage shows nothing about them or about the leader.
const MIN_PASS_COUNT: u32 = 5;

/// One step of [`read_slot_step`] ends at either limit, so that it delays its checkpoint by about a second.
const MAX_STEP_BATCHES: usize = 4096;
const MAX_STEP_BYTES: usize = 32 << 20;

/// What a scan does with batches that are only in zonal buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UncopiedBatches {
    /// It waits for their regional copy, and fails with [`StorageError::Unavailable`] if none comes.
    Await,
    /// It waits likewise, and then returns them. The last ones may be unacknowledged, and a takeover may discard those.
    Include,
    /// It reads no zonal bucket, so it can miss the latest commits.
    Ignore,
}

/// The slot below which the lease or `resume-slot` shows every slot to have landed. A damaged one shows nothing.
pub async fn read_complete_below(client: &impl CheckpointBucket) -> Result<SlotNumber, StorageError> {
    let read_slot = |name| async move {
        match read_recorded_slot(client, name).await {
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!(%error, "ignoring a damaged record of the end of the log");
                Ok(SlotNumber(0))
            }
            result => result,
        }
    };
    let slots = futures::future::try_join(read_slot(ObjectName::Lease), read_slot(ObjectName::ResumeSlot)).await?;
    Ok(slots.0.max(slots.1))
}

/// The resume slot in the object `name`, which has the encoding of a lease. It is 0 if the object is absent.
pub async fn read_recorded_slot(client: &impl CheckpointBucket, name: ObjectName) -> Result<SlotNumber, StorageError> {
    let path = name.to_string();
    let Some(object) = client.get_object(&path).await? else { return Ok(SlotNumber(0)) };
    decode_complete_below(&object.bytes).map_err(|source| StorageError::Damaged { path, source })
}

/// The first batches of `unarchived`.
pub async fn read_slot_step(client: &impl HistoryBucket, unarchived: UnarchivedLog) -> Result<SlotStep, StorageError> {
    let mut scanner = LogScanner::new(client.clone(), unarchived.start, UncopiedBatches::Ignore);
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while batches.len() < MAX_STEP_BATCHES
        && byte_count < MAX_STEP_BYTES
        && scanner.get_cursor().head.position < unarchived.end
        && let Some(sealed) = scanner.read_batch().await?
    {
        byte_count += sealed.batch.entries.get_byte_count();
        batches.push((&sealed).into());
    }
    Ok(SlotStep { start: unarchived.start, batches, end: scanner.get_cursor() })
}

/// The time that counts towards [`ZONAL_TIMEOUT`]. It advances only when a pass reaches the end of the regional log.
struct ZonalTimer {
    elapsed: Duration,
    updated_at: Instant,
    /// The scan has found a batch or a zonal slot since the timer's start.
    has_progress: bool,
    answered_bucket_ids: BTreeSet<ZonalBucketId>,
}

impl ZonalTimer {
    fn new(now: Instant) -> Self {
        Self { elapsed: Duration::ZERO, updated_at: now, has_progress: false, answered_bucket_ids: BTreeSet::new() }
    }

    fn record_response(&mut self, name: ObjectName, response: &StoreResponse) {
        if let ObjectName::Zonal { bucket_id, .. } = name
            && *response != StoreResponse::Failed
        {
            self.answered_bucket_ids.insert(bucket_id);
            self.has_progress |= matches!(response, StoreResponse::Found(_));
        }
    }

    fn record_pass(&mut self, now: Instant) {
        self.elapsed += (now - self.updated_at).min(ZONAL_TIMEOUT / MIN_PASS_COUNT);
        self.updated_at = now;
    }
}

/// Reads the committed batches after a cursor. Damage is reported after every batch that precedes
/// it, so that a restore reaches any position before it.
pub struct LogScanner<B> {
    client: B,
    reader: LogReader,
    requests: FuturesUnordered<BoxFuture<'static, Response>>,
    /// A round has ended, and the caller has not yet been told.
    is_current: bool,
    has_read_lease: bool,
    last_slot_number: Option<SlotNumber>,
    /// The first damage found. The reader takes a damaged slot for a hole.
    damage: Option<LogError>,
    uncopied_batches: UncopiedBatches,
    /// The current round has scanned the zonal buckets, and the regional log lacks some of their batches.
    is_awaiting_copy: bool,
    /// Runs from the first zonal request of a round.
    zonal_timer: Option<ZonalTimer>,
    /// Once the scan has stopped waiting for their copy: those batches, and the ones that it has not yet returned.
    zonal_run: Option<(Vec<EncodedBatch>, VecDeque<EncodedBatch>)>,
}

impl<B: HistoryBucket> LogScanner<B> {
    pub fn new(client: B, cursor: LogCursor, uncopied_batches: UncopiedBatches) -> Self {
        Self {
            client,
            reader: match uncopied_batches {
                UncopiedBatches::Ignore => LogReader::new_regional(cursor),
                UncopiedBatches::Await | UncopiedBatches::Include => LogReader::new(cursor),
            },
            uncopied_batches,
            is_awaiting_copy: false,
            zonal_timer: None,
            zonal_run: None,
            requests: FuturesUnordered::new(),
            is_current: false,
            has_read_lease: false,
            last_slot_number: None,
            damage: None,
        }
    }

    /// The batches at the end of the scan that the regional log lacks. Only [`UncopiedBatches::Include`] gives any.
    pub fn get_zonal_run(&self) -> &[EncodedBatch] {
        self.zonal_run.as_ref().map_or(&[], |(run, _)| run)
    }

    /// The end of the batches returned so far, without those of [`Self::get_zonal_run`].
    pub fn get_cursor(&self) -> LogCursor {
        self.reader.tail.get_cursor()
    }

    /// The regional slot of the batch that [`Self::read_batch`] has just returned.
    pub(crate) fn get_last_slot_number(&self) -> Option<SlotNumber> {
        self.last_slot_number
    }

    /// The scan takes `slot_number` for the result of [`read_complete_below`].
    pub fn with_complete_below(mut self, slot_number: SlotNumber) -> Self {
        self.reader.tail.expect_slots_below(slot_number);
        Self { has_read_lease: true, ..self }
    }

    pub fn into_tail(self) -> LogTail {
        self.reader.tail
    }

    /// Returns `None` at the end of the log; a later call continues from there. So does a call
    /// after [`StorageError::Unavailable`], or after this future was dropped. A zonal run ends the scan for good.
    pub async fn read_batch(&mut self) -> Result<Option<SealedBatch>, StorageError> {
        if !self.has_read_lease {
            self.reader.tail.expect_slots_below(read_complete_below(&self.client).await?);
            self.has_read_lease = true;
        }
        loop {
            if let Some((_, remaining_batches)) = &mut self.zonal_run {
                return remaining_batches.pop_front().map(decode_zonal_batch).transpose();
            }
            let next_batch = self.reader.tail.find_batch_after(self.get_cursor().head);
            self.last_slot_number = next_batch.map(|(slot_number, _)| slot_number);
            if let Some(batch) = self.reader.tail.poll_committed_with(|encoded| decode_batch(encoded.clone()))? {
                self.zonal_timer.iter_mut().for_each(|timer| timer.has_progress = true);
                return Ok(Some(batch));
            }
            if let Some(damage) = self.damage.as_ref().filter(|_| !self.reader.is_reading()) {
                return Err(damage.clone().into());
            }
            if std::mem::take(&mut self.is_current) {
                return Ok(None);
            }
            if !self.reader.is_reading() {
                self.requests.clear();
                (self.is_awaiting_copy, self.zonal_timer) = (false, None);
                self.reader.start_round(self.get_now());
            }
            self.restart_timer_after_progress();
            if self.zonal_timer.take_if(|timer| timer.elapsed >= ZONAL_TIMEOUT).is_some() {
                self.stop_waiting_for_copy()?;
                continue;
            }
            let has_zonal_request = self.start_requests();
            if has_zonal_request || self.is_awaiting_copy {
                self.zonal_timer.get_or_insert_with(|| ZonalTimer::new(self.client.read_clock()));
            }
            self.wait_for_response().await?;
            while let Some(event) = self.reader.poll_event() {
                match event {
                    ReaderEvent::ReachedEnd { .. } => {
                        self.zonal_timer.iter_mut().for_each(|timer| timer.record_pass(self.client.read_clock()))
                    }
                    ReaderEvent::Current { .. } => self.is_current = true,
                    ReaderEvent::AwaitingCopy => self.is_awaiting_copy = true,
                    ReaderEvent::BelowFloor => {
                        self.damage = None;
                        let oldest_position = read_newest(&self.client).await?.record.get_oldest_head().position;
                        return Err(StorageError::NotRetained { oldest_position });
                    }
                    _ => {}
                }
            }
        }
    }

    /// A scan that reaches too few zonal buckets still finds new batches, but never the end of the log.
    fn restart_timer_after_progress(&mut self) {
        let required_count = if self.needs_all_buckets() { 3 } else { 2 };
        if let Some(timer) = &mut self.zonal_timer
            && timer.has_progress
            && (self.is_awaiting_copy || timer.answered_bucket_ids.len() >= required_count)
        {
            *timer = ZonalTimer::new(self.client.read_clock());
        }
    }

    fn needs_all_buckets(&self) -> bool {
        self.reader.tail.get_live_epoch().and_then(|epoch| epoch.zonal).is_some_and(|quorum| quorum.write_quorum < 3)
    }

    fn stop_waiting_for_copy(&mut self) -> Result<(), StorageError> {
        let cause = match self.uncopied_batches {
            _ if !self.is_awaiting_copy && self.needs_all_buckets() => {
                "the log continues in zonal buckets with a write quorum of 2, so all three are needed, \
                 and at least one has not answered"
            }
            _ if !self.is_awaiting_copy => "the log continues in zonal buckets, and two of them have not answered",
            UncopiedBatches::Include => {
                let run: Vec<_> = self.reader.iter_uncopied().cloned().collect();
                self.zonal_run = Some((run.clone(), run.into()));
                return Ok(());
            }
            _ => "no leader has copied the last commits from the zonal buckets to the regional log",
        };
        Err(StorageError::Unavailable(format!("{cause} in {} s", ZONAL_TIMEOUT.as_secs())))
    }

    /// Returns whether any of them reads a zonal bucket.
    fn start_requests(&mut self) -> bool {
        let (hedge_delay, mut has_zonal_request) = (LatencyEstimator::default().get_hedge_delay(), false);
        while let Some((tag, request)) = self.reader.poll_request(self.get_now(), hedge_delay) {
            let StoreRequest::Get(name) = request else { unreachable!("a log reader only issues GETs") };
            let to_response = |object: Option<_>| object.map_or(StoreResponse::NotFound, StoreResponse::Found);
            let response = match name {
                ObjectName::Zonal { .. } => {
                    has_zonal_request = true;
                    self.client.start_zonal_get(name).map(Ok).boxed()
                }
                _ => self.client.start_get(name.to_string()).map_ok(to_response).boxed(),
            };
            self.requests.push(response.map(move |result| (tag, name, result)).boxed());
        }
        has_zonal_request
    }

    async fn wait_for_response(&mut self) -> Result<(), StorageError> {
        let retry_delay = (self.reader.get_deadline() - self.get_now()).min(Duration::from_secs(1));
        tokio::select! {
            biased;
            Some((tag, name, result)) = self.requests.next() => {
                let response = result?;
                self.zonal_timer.iter_mut().for_each(|timer| timer.record_response(name, &response));
                Ok(self.handle_response(tag, response)?)
            }
            () = self.client.start_timer(retry_delay) => Ok(()),
        }
    }

    fn handle_response(&mut self, tag: ReaderTag, response: StoreResponse) -> Result<(), LogError> {
        let Err(error) = self.reader.handle_response(self.get_now(), tag, response) else { return Ok(()) };
        match error {
            LogError::Damaged { name: ObjectName::Slot(_), .. } => {
                self.reader.handle_response(self.get_now(), tag, StoreResponse::NotFound)?
            }
            LogError::Missing { .. } => {}
            _ => return Err(error),
        }
        self.damage.get_or_insert(error);
        Ok(())
    }

    fn get_now(&self) -> Instant {
        self.client.read_clock()
    }
}

fn decode_zonal_batch(batch: EncodedBatch) -> Result<SealedBatch, StorageError> {
    let BatchHeader { epoch_id, zonal_slot, .. } = batch.header;
    let name = ObjectName::Zonal { bucket_id: ZonalBucketId(0), epoch_id, slot_number: zonal_slot.unwrap_or_default() };
    decode_batch(batch).map_err(|source| StorageError::Damaged { path: name.to_string(), source })
}
