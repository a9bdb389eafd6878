//! Runs an [`Epoch`] in a mirror's log.
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use slotdb_checkpoint::StorageError;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::log::{EpochMode, LogCursor, SealedBatch};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::time::Instant;
use slotdb_history::{HistoryBucket, LogScanner, UncopiedBatches, read_recorded_slot};
use slotdb_log::{Candidacy, Epoch, EpochEvent, EpochTag, HedgeDelays, LogError, LogTail, LogWriter, SlotPolicy};

/// A takeover fails once the bucket has answered nothing for this many renewal intervals.
const TAKEOVER_TIMEOUT_FACTOR: u32 = 20;

pub trait MirrorBucket: HistoryBucket {
    /// One attempt.
    fn start_request(&self, request: StoreRequest) -> BoxFuture<'static, StoreResponse>;
}

/// Dropping it cancels its requests.
pub(crate) struct MirrorEpoch<B> {
    bucket: B,
    tail: LogTail,
    epoch: Epoch,
    requests: FuturesUnordered<BoxFuture<'static, (EpochTag, StoreResponse)>>,
    answered_at: Instant,
}

pub(crate) enum TakeoverResult<B> {
    Active(Box<MirrorEpoch<B>>),
    /// The log's epoch at this cursor permits no claim in the mode, or another process has taken over first.
    Refused(LogCursor),
}

/// Reads the log from `cursor` to its end, and gives `on_batch` its committed batches. `None` if the floor has passed `cursor`.
pub(crate) async fn read_log<B: MirrorBucket>(
    bucket: &B,
    cursor: LogCursor,
    on_batch: impl FnMut(SealedBatch),
) -> Result<Option<LogTail>, StorageError> {
    let mut scanner = LogScanner::new(bucket.clone(), cursor, UncopiedBatches::Ignore);
    Ok(continue_scan(&mut scanner, None, on_batch).await?.map(|_| scanner.into_tail()))
}

/// Reads to the end of the log or to the slot `goal`, and returns whether it has found the end. `None` if the floor has
/// passed `scanner`. The future may be dropped.
pub(crate) async fn continue_scan<B: MirrorBucket>(
    scanner: &mut LogScanner<B>,
    goal: Option<SlotNumber>,
    mut on_batch: impl FnMut(SealedBatch),
) -> Result<Option<bool>, StorageError> {
    while goal.is_none_or(|goal| scanner.get_cursor().resume_slot < goal) {
        match scanner.read_batch().await {
            Ok(Some(batch)) => on_batch(batch),
            Ok(None) => return Ok(Some(true)),
            Err(StorageError::NotRetained { .. }) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
    Ok(Some(false))
}

/// Returns a resume slot that the log's writer has recorded after this call, and so never while the log does not grow.
/// A reader that is slower than that writer finds no end of the log.
pub(crate) async fn wait_for_later_slot(bucket: &impl MirrorBucket) -> SlotNumber {
    let mut slots = Vec::new();
    // The PUT of the second value may have started before this call.
    while slots.len() < 3 {
        // The caller's own reads report a failing store.
        slots.extend(read_recorded_slot(bucket, ObjectName::ResumeSlot).await);
        slots.dedup();
        bucket.start_timer(RENEWAL_INTERVAL / 4).await;
    }
    slots[2]
}

impl<B: MirrorBucket> MirrorEpoch<B> {
    /// Claims the log whose end [`read_log`] has put in `tail`. `on_batch` gets the batches that have committed since.
    /// `node_id` must be new, since the epoch does not know the claims of an earlier one.
    ///
    /// Without that read, a claim could choose the slot of an epoch that has no data, and the fences could depose the
    /// leader of a promoted mirror.
    pub async fn take_over(
        bucket: B,
        tail: LogTail,
        (node_id, mode, policy): (NodeId, EpochMode, SlotPolicy),
        on_batch: impl FnMut(SealedBatch),
    ) -> Result<TakeoverResult<B>, StorageError> {
        if tail.get_cursor().get_role().get_successor(mode).is_none() {
            return Ok(TakeoverResult::Refused(tail.get_cursor()));
        }
        let started_below = tail.get_end_slot();
        let mut epoch = Epoch::new(
            &tail,
            Candidacy { node_id, policy, mode, started_below, is_leader_alive: true, ..Candidacy::default() },
        );
        epoch.raise_cluster_version(ClusterVersion::V5);
        let mut epoch =
            Box::new(Self { answered_at: bucket.read_clock(), bucket, tail, epoch, requests: FuturesUnordered::new() });
        let is_active = epoch.claim_log(on_batch).await?;
        Ok(if is_active { TakeoverResult::Active(epoch) } else { TakeoverResult::Refused(epoch.get_read_cursor()) })
    }

    /// Returns whether the claim is valid.
    async fn claim_log(&mut self, mut on_batch: impl FnMut(SealedBatch)) -> Result<bool, StorageError> {
        loop {
            while let Some(batch) = self.tail.poll_committed()? {
                on_batch(batch);
            }
            if let Some((_, seal)) = self.tail.get_seal() {
                return Err(LogError::Sealed(seal.clone()).into());
            }
            if self.epoch.is_active() {
                return Ok(true);
            }
            let (now, timeout) = (self.bucket.read_clock(), RENEWAL_INTERVAL * TAKEOVER_TIMEOUT_FACTOR);
            if now - self.answered_at >= timeout {
                return Err(StorageError::Unavailable(format!("the mirror has answered no request for {timeout:?}")));
            }
            if self.epoch.is_claim_due(&self.tail) {
                match self.epoch.send_claim(now, &mut self.tail) {
                    Err(LogError::WrongMode(_)) => return Ok(false),
                    result => result?,
                }
            }
            if !self.run_step().await? {
                return Ok(false);
            }
        }
    }

    /// Sends the due requests, and handles one response or timeout. Returns whether the epoch continues.
    /// The future may be dropped.
    pub async fn run_step(&mut self) -> Result<bool, LogError> {
        let now = self.bucket.read_clock();
        while let Some((tag, request)) = self.epoch.poll_request(now, &mut self.tail, HedgeDelays::default()) {
            self.requests.push(self.bucket.start_request(request).map(move |response| (tag, response)).boxed());
        }
        let (tag, response) = tokio::select! {
            biased;
            Some(result) = self.requests.next() => result,
            () = self.bucket.start_timer((self.epoch.get_deadline() - now).min(RENEWAL_INTERVAL)) => return Ok(true),
        };
        let now = self.bucket.read_clock();
        if response != StoreResponse::Failed {
            self.answered_at = now;
        }
        let event = self.epoch.handle_response(now, &mut self.tail, tag, response)?;
        while self.epoch.poll_committed().is_some() {}
        Ok(!matches!(event, Some(EpochEvent::Ended(_))))
    }

    /// The end of the slots that the takeover has read.
    pub fn get_read_cursor(&self) -> LogCursor {
        self.tail.get_cursor()
    }

    pub fn get_writer(&mut self) -> &mut LogWriter {
        self.epoch.get_writer_mut().expect("an active epoch has a writer")
    }
}
