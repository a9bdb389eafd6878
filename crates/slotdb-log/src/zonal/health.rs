//! Decides which zonal buckets are unreachable, from the responses to one kind of request.
//!
//! A bucket is unreachable after several consecutive timeouts, each of a request that was sent after the
//! previous timeout. One slow request, or one pause of this process, therefore counts once. An error is no answer.

use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::backoff::get_transfer_time;

pub(super) const BUCKET_COUNT: usize = 3;
/// A bucket is unreachable after this many timeouts while another bucket has none.
const MAX_TIMEOUT_COUNT: u32 = 3;
/// Silence of all buckets is more often a delay of this node, so it must last this many times as long.
const COMMON_SILENCE_FACTOR: u32 = 4;
const UNREACHABLE_SCORE: u32 = MAX_TIMEOUT_COUNT * COMMON_SILENCE_FACTOR;
/// Leaving the zonal buckets costs two regional round trips, which a silence of less than three of these does not justify.
const MIN_TIMEOUT: Duration = Duration::from_millis(15);
/// A pause of this process makes every answer in flight a slow sample. A scan that then waits for one silent bucket gets
/// no later sample.
const MAX_TIMEOUT: Duration = MIN_TIMEOUT.saturating_mul(32);

/// One request to one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Attempt {
    pub bucket_index: usize,
    pub sent_at: Instant,
    pub byte_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct BucketState {
    latency: LatencyEstimator,
    /// When the transfer of the first request since the last answer or timeout should have ended.
    awaited_since: Option<Instant>,
    /// `COMMON_SILENCE_FACTOR` for each timeout while another bucket had none, and 1 for each other.
    timeout_score: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct BucketHealth {
    buckets: [BucketState; BUCKET_COUNT],
}

impl BucketHealth {
    pub fn is_reachable(&self, bucket_index: usize) -> bool {
        self.buckets[bucket_index].timeout_score < UNREACHABLE_SCORE
    }

    pub fn count_reachable(&self) -> usize {
        (0..BUCKET_COUNT).filter(|&bucket_index| self.is_reachable(bucket_index)).count()
    }

    /// The hedge delay of the median bucket, so that one slow bucket does not raise it.
    pub fn get_timeout(&self) -> Duration {
        let mut delays = self.buckets.each_ref().map(|bucket| bucket.latency.get_hedge_delay());
        delays.sort_unstable();
        delays[BUCKET_COUNT / 2].clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// When `expire_requests` next has a timeout to count.
    pub fn get_deadline(&self) -> Instant {
        let awaited_since = self.buckets.iter().filter_map(|bucket| bucket.awaited_since).min();
        awaited_since.map_or(Instant::NEVER, |since| since + self.get_timeout())
    }

    pub fn record_request(&mut self, attempt: Attempt) {
        let transferred_at = attempt.sent_at + get_transfer_time(attempt.byte_count);
        self.buckets[attempt.bucket_index].awaited_since.get_or_insert(transferred_at);
    }

    /// Returns whether `response` makes its bucket reachable: it is an answer, and took less than all the timeouts together.
    pub fn record_response(&mut self, now: Instant, attempt: Attempt, response: &StoreResponse) -> bool {
        if *response == StoreResponse::Failed {
            return false;
        }
        let latency = now - attempt.sent_at;
        self.buckets[attempt.bucket_index].latency.record_sample(latency);
        let is_timely = latency <= self.get_timeout() * MAX_TIMEOUT_COUNT + get_transfer_time(attempt.byte_count);
        if is_timely {
            let bucket = &mut self.buckets[attempt.bucket_index];
            (bucket.awaited_since, bucket.timeout_score) = (None, 0);
        }
        is_timely
    }

    pub fn expire_requests(&mut self, now: Instant) {
        let timeout = self.get_timeout();
        let has_expired = |bucket: &BucketState| bucket.awaited_since.is_some_and(|since| since + timeout <= now);
        let is_any_answering = self.buckets.iter().any(|bucket| bucket.timeout_score == 0 && !has_expired(bucket));
        let score = if is_any_answering { COMMON_SILENCE_FACTOR } else { 1 };
        for bucket in self.buckets.iter_mut().filter(|bucket| has_expired(bucket)) {
            (bucket.awaited_since, bucket.timeout_score) =
                (None, (bucket.timeout_score + score).min(UNREACHABLE_SCORE));
        }
    }
}
