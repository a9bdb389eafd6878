//! Measures how long messages queue between a follower and its leader, and derives how often clients should send.
//!
//! A packet costs a machine about as much as a few kilobytes, so many clients that send each write at once fill a link
//! long before its bandwidth is used. Writes that are sent together also commit together, so their verdicts share a
//! packet too. See `journal/network-roofline.md`.

use std::time::Duration;

/// A longer delay shows a queue. Waking the threads on a message's path can take this long.
pub(super) const QUEUE_THRESHOLD: Duration = Duration::from_millis(1);
/// The estimate moves by this fraction of its difference from a longer sample, and from a shorter one. It falls slowly,
/// since a queue that the send interval has emptied would return without it.
const RISE_DIVISOR: u32 = 8;
const FALL_DIVISOR: u32 = 64;
/// The send interval is this multiple of the queueing delay.
const INTERVAL_FACTOR: u32 = 2;
/// It is at most this fraction of the hedge delay of a PUT.
const MAX_INTERVAL_DIVISOR: u32 = 8;
/// It also leaves the clients of a node this many messages a second. Fewer would gain nothing, since a queue that
/// remains then consists of bytes.
const MIN_MESSAGE_RATE: u32 = 8000;

#[derive(Default)]
pub(super) struct QueueingDelay {
    shortest_round_trip: Option<Duration>,
    previous_sample: Duration,
    delay: Duration,
}

impl QueueingDelay {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let shortest = self.shortest_round_trip.map_or(round_trip, |shortest| shortest.min(round_trip));
        self.shortest_round_trip = Some(shortest);
        // One sample alone can be late because a thread was briefly not scheduled.
        let sample = std::mem::replace(&mut self.previous_sample, round_trip - shortest).min(round_trip - shortest);
        self.delay += sample.saturating_sub(self.delay) / RISE_DIVISOR;
        self.delay -= self.delay.saturating_sub(sample) / FALL_DIVISOR;
    }

    /// The next leader may be further away.
    pub fn discard_shortest_round_trip(&mut self) {
        self.shortest_round_trip = None;
    }
}

/// `put_latency` is the hedge delay of a PUT. Every change costs a message to each client, so a small one is not made.
pub(super) fn select_send_interval(
    current: Duration,
    queueing_delay: Duration,
    put_latency: Duration,
    client_count: usize,
) -> Duration {
    let min_delay = if current.is_zero() { QUEUE_THRESHOLD * 2 } else { QUEUE_THRESHOLD };
    if queueing_delay < min_delay {
        return Duration::ZERO;
    }
    let max_interval =
        (put_latency / MAX_INTERVAL_DIVISOR).min(Duration::from_secs(client_count as u64) / MIN_MESSAGE_RATE);
    let interval = (queueing_delay * INTERVAL_FACTOR).min(max_interval);
    if interval.abs_diff(current) < current / 4 { current } else { interval }
}
