//! Decides when the node of an open connection has stopped responding.
//!
//! No timer runs while the node owes nothing. Time that the client itself was stalled, and time
//! that a large request needs on the network, is not counted as the node's silence.

use std::time::Duration;

use slotdb_format::time::Instant;

/// Silence after which a ping is sent.
pub(super) const PING_DELAY: Duration = Duration::from_millis(50);
/// With the silence before the ping, a client leaves a paused leader before its successor's first commit.
pub(super) const PING_TIMEOUT: Duration = Duration::from_millis(50);
pub(super) const MAX_PING_TIMEOUT: Duration = PING_TIMEOUT.saturating_mul(32);
/// A bulk write that waits for a segment takes longer than `PING_DELAY`, and a ping would double its packets.
/// The silence may therefore last somewhat longer than such writes do, up to this multiple.
const MAX_PING_DELAY_FACTOR: u32 = 4;
/// Pings are rare, so a late pong is forgotten by time: after this multiple of its delay.
const PONG_DELAY_RETENTION_FACTOR: u32 = 16;
/// A timer that fires later than this shows that the client was stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(20);
/// Requests of at least this size get time to upload, at 10 MB/s.
const LARGE_REQUEST_BYTES: usize = 32 << 10;
const UPLOAD_BYTES_PER_MICROSECOND: usize = 10;
const MAX_UPLOAD_ALLOWANCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Liveness {
    ping_state: PingState,
    is_ping_queued: bool,
    /// When the oldest unanswered ping was queued.
    ping_time: Option<Instant>,
    /// The shortest handshake, ping or request of this connection.
    round_trip: Duration,
    /// When a request was last sent while no other was in flight.
    first_sent_at: Option<Instant>,
    /// When every late pong is forgotten. A node that answers late is busy, and moving its clients would add to its work.
    pub busy_until: Instant,
    /// When the large requests sent so far should have reached the node.
    upload_end: Instant,
    /// When the first and the latest part of a message crossed the connection, in either direction, since a request
    /// was last answered.
    transfer_times: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy)]
enum PingState {
    Idle,
    Waiting { ping_deadline: Instant },
    Pinged { deadline: Instant, is_extended: bool },
}

impl Liveness {
    pub fn new(handshake_duration: Duration) -> Self {
        let (ping_state, upload_end) = (PingState::Idle, Instant::default());
        Self {
            ping_state,
            is_ping_queued: false,
            ping_time: None,
            round_trip: handshake_duration,
            first_sent_at: None,
            busy_until: Instant::default(),
            upload_end,
            transfer_times: None,
        }
    }

    /// `expected_latency` is that of the requests in flight, this one included.
    pub fn handle_sent(&mut self, now: Instant, size_bytes: usize, expected_latency: Duration) {
        if size_bytes >= LARGE_REQUEST_BYTES {
            let duration = Duration::from_micros((size_bytes / UPLOAD_BYTES_PER_MICROSECOND) as u64);
            self.upload_end = (self.upload_end.max(now) + duration).min(now + MAX_UPLOAD_ALLOWANCE);
        }
        let deadline = get_ping_deadline(now, expected_latency);
        match &mut self.ping_state {
            PingState::Idle => {
                self.end_transfer();
                self.first_sent_at = Some(now);
                self.ping_state = PingState::Waiting { ping_deadline: deadline };
            }
            PingState::Waiting { ping_deadline } => *ping_deadline = deadline.min(*ping_deadline),
            PingState::Pinged { .. } => {}
        }
    }

    /// The node sent bytes, or accepted bytes that it had not accepted before.
    /// `expected_latency` is `None` if it owes no response.
    pub fn handle_activity(&mut self, now: Instant, expected_latency: Option<Duration>) {
        self.ping_state = expected_latency
            .map_or(PingState::Idle, |latency| PingState::Waiting { ping_deadline: get_ping_deadline(now, latency) });
    }

    /// A request has been answered. A handshake can take many round trips, and the first ping may follow a failure.
    pub fn record_answer(&mut self, now: Instant) {
        self.round_trip = self.round_trip.min(self.first_sent_at.map_or(Duration::MAX, |sent_at| now - sent_at));
    }

    /// Returns the length of the silence that the pong ends. `None` if it answers no ping, and so reports that a part of
    /// a request has arrived.
    pub fn handle_pong(&mut self, now: Instant) -> Option<Duration> {
        let Some(ping_time) = self.ping_time.take() else {
            self.record_transfer(now);
            return None;
        };
        let latest_round_trip = now - ping_time;
        // During an upload the node may have sent this pong before it got the ping.
        if self.transfer_times.is_none() {
            self.round_trip = self.round_trip.min(latest_round_trip);
        }
        let delay = latest_round_trip.saturating_sub(self.round_trip).min(MAX_PING_TIMEOUT);
        self.busy_until = self.busy_until.max(now + delay * PONG_DELAY_RETENTION_FACTOR);
        Some(PING_DELAY + latest_round_trip)
    }

    pub fn record_transfer(&mut self, now: Instant) {
        self.transfer_times.get_or_insert((now, now)).1 = now;
    }

    pub fn end_transfer(&mut self) {
        self.transfer_times = None;
    }

    /// Returns `false` once a ping is unanswered for `ping_timeout` or twice the delay of recent pings, plus two round trips.
    /// A transfer raises `ping_timeout` to the time that another connection would need to repeat it.
    pub fn check_responsive(&mut self, now: Instant, ping_timeout: Duration) -> bool {
        let transfer_duration = self.transfer_times.map_or(Duration::ZERO, |(first, latest)| latest - first);
        let ping_timeout = transfer_duration.clamp(ping_timeout, MAX_PING_TIMEOUT);
        match self.ping_state {
            _ if now < self.get_deadline() => {}
            PingState::Idle => {}
            PingState::Waiting { .. } => self.queue_ping(now, ping_timeout),
            // The pong may be waiting in the socket. One extension bounds the delay on a busy client.
            PingState::Pinged { deadline, is_extended: false } if is_stalled(now, deadline) => {
                self.ping_state = PingState::Pinged { deadline: now + ping_timeout, is_extended: true };
            }
            PingState::Pinged { .. } => return false,
        }
        true
    }

    pub fn queue_ping(&mut self, now: Instant, ping_timeout: Duration) {
        self.is_ping_queued = true;
        self.ping_time.get_or_insert(now);
        let queueing = (self.busy_until - now) / PONG_DELAY_RETENTION_FACTOR;
        let deadline = now.max(self.upload_end) + ping_timeout.max(queueing * 2) + self.round_trip * 2;
        self.ping_state = PingState::Pinged { deadline, is_extended: false };
    }

    pub fn take_queued_ping(&mut self) -> bool {
        std::mem::take(&mut self.is_ping_queued)
    }

    pub fn get_deadline(&self) -> Instant {
        match self.ping_state {
            PingState::Idle => Instant::NEVER,
            PingState::Waiting { ping_deadline: deadline } | PingState::Pinged { deadline, .. } => deadline,
        }
    }
}

fn get_ping_deadline(now: Instant, expected_latency: Duration) -> Instant {
    now + (expected_latency * 5 / 4).clamp(PING_DELAY, get_max_ping_delay().max(expected_latency))
}

pub(super) fn get_max_ping_delay() -> Duration {
    PING_DELAY * MAX_PING_DELAY_FACTOR
}

fn is_stalled(now: Instant, deadline: Instant) -> bool {
    now - deadline > STALL_THRESHOLD
}
