//! Every timeout by which a node judges another, derived from two estimates: how late that peer's messages have
//! been, and how long the store takes for a PUT.
//!
//! Replacing a leader that is only late makes every write later, and on like machines its successor is as late. So
//! a delay that has ended without a failure lengthens the timeouts at once, and is forgotten after 13 s. A node counts
//! its own stalls as such delays. See `journal/election-rule.md`.

use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;
use slotdb_format::time::Instant;

/// The tolerance for a peer that has never been late. An operating system may not schedule a thread for this long.
const MIN_TOLERANCE: Duration = Duration::from_millis(40);
const MAX_TOLERANCE: Duration = MIN_TOLERANCE.saturating_mul(50);
/// The longest delay in each such period is one sample of the estimator.
const SAMPLE_PERIOD: Duration = MIN_TOLERANCE.saturating_mul(10);
/// The estimator keeps the samples of this long a time.
const DELAY_RETENTION: Duration = SAMPLE_PERIOD.saturating_mul(32);
/// A longer delay was a pause or a partition, unless it began within two sample periods of the end of another.
const MAX_SINGLE_DELAY: Duration = MIN_TOLERANCE.saturating_mul(8);
/// For this long after a failover, the leader may be later by `MAX_SINGLE_DELAY`.
const BACKLOG_DURATION: Duration = MAX_SINGLE_DELAY.saturating_mul(3);

/// By how much one peer's messages have been later than scheduled.
#[derive(Clone, Copy)]
pub(crate) struct PeerDelay {
    estimator: LatencyEstimator,
    period_started_at: Instant,
    period_longest: Duration,
    /// The longest delay that an earlier leader has reported, and when it is forgotten. As a sample it would be renewed
    /// by each takeover.
    inherited: (Duration, Instant),
    /// What stands for the unknown delay of a peer that was replaced, and when it is forgotten.
    assumed: (Duration, Instant),
    /// The longest of the estimator's samples and the current period, and when it became that.
    observed: (Duration, Instant),
    /// Of `observed`, `inherited` and `assumed`.
    longest: Duration,
    /// The end of the latest delay above `MIN_TOLERANCE`.
    delay_ended_at: Option<Instant>,
}

impl PeerDelay {
    pub fn new(now: Instant) -> Self {
        Self {
            estimator: LatencyEstimator::new(Duration::ZERO),
            period_started_at: now,
            period_longest: Duration::ZERO,
            inherited: (Duration::ZERO, now),
            assumed: (Duration::ZERO, now),
            observed: (Duration::ZERO, now),
            longest: Duration::ZERO,
            delay_ended_at: None,
        }
    }

    /// `delay` has ended at `now`.
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        if now - self.period_started_at >= SAMPLE_PERIOD {
            self.estimator.record_sample(std::mem::take(&mut self.period_longest));
            if self.estimator.get_longest() != self.observed.0 {
                self.observed = (self.estimator.get_longest(), now);
            }
            self.period_started_at = now;
            self.update_longest(now);
        }
        let is_repeated = delay > MIN_TOLERANCE && self.record_long_delay(now, delay);
        if delay <= MAX_SINGLE_DELAY || is_repeated {
            self.add_to_period(now, delay.min(self.get_max_sample()));
        }
    }

    fn update_longest(&mut self, now: Instant) {
        self.longest = self.observed.0.max(get_unexpired(self.inherited, now)).max(get_unexpired(self.assumed, now));
    }

    fn inherit_delay(&mut self, now: Instant, delay: Duration, expires_at: Instant) {
        // A successor reports the same value back to this node.
        if delay != self.inherited.0 && delay > get_unexpired(self.inherited, now) {
            self.inherited = (delay, expires_at);
            self.update_longest(now);
        }
    }

    /// The peer was replaced after `delay`, so its whole delay is not known. It counts only if it follows another.
    fn record_timeout(&mut self, now: Instant, delay: Duration) {
        if self.record_long_delay(now, delay) {
            self.assumed = (self.get_max_sample(), now + DELAY_RETENTION);
            self.update_longest(now);
        }
    }

    /// The peer that was replaced was at most `max_delay` late.
    fn limit_assumed_delay(&mut self, now: Instant, max_delay: Duration) {
        self.assumed.0 = self.assumed.0.min(max_delay);
        self.update_longest(now);
    }

    /// Returns whether `delay` began soon after the end of the previous long delay.
    fn record_long_delay(&mut self, now: Instant, delay: Duration) -> bool {
        self.delay_ended_at.replace(now).is_some_and(|end| (end..end + SAMPLE_PERIOD * 2).contains(&(now - delay)))
    }

    /// Lasting slowness soon passes this limit, while a few pauses do not.
    fn get_max_sample(&self) -> Duration {
        (self.longest * 2 + MAX_SINGLE_DELAY).min(MAX_TOLERANCE)
    }

    fn add_to_period(&mut self, now: Instant, delay: Duration) {
        self.period_longest = self.period_longest.max(delay);
        self.observed = self.observed.max((delay, now));
        self.longest = self.longest.max(delay);
    }

    /// The time since the end of the longest delay. An inherited one keeps the age at which it was reported.
    fn get_longest_age(&self, now: Instant) -> Duration {
        match self.observed {
            (delay, ended_at) if delay >= self.longest => now - ended_at,
            _ if self.assumed.0 == self.longest => DELAY_RETENTION.saturating_sub(self.assumed.1 - now),
            _ => DELAY_RETENTION.saturating_sub(self.inherited.1 - now),
        }
    }

    /// How long after its scheduled time a message shows that the peer has failed.
    pub fn get_tolerance(&self) -> Duration {
        self.get_tolerance_for(self.longest)
    }

    fn get_tolerance_for(&self, longest: Duration) -> Duration {
        let above_longest = (longest + longest.min(MIN_TOLERANCE)).max(MIN_TOLERANCE);
        (above_longest + self.estimator.get_high() * 2).min(MAX_TOLERANCE)
    }
}

fn get_unexpired((delay, expires_at): (Duration, Instant), now: Instant) -> Duration {
    if now < expires_at { delay } else { Duration::ZERO }
}

pub(crate) struct Timeouts {
    /// The delays of each leader that this node has followed, and its own.
    delay: PeerDelay,
    /// Only those of the leaders' messages.
    message_delay: PeerDelay,
    /// The longest delay in the latest heartbeat. It covers the time before this node followed that leader.
    reported_delay: Duration,
    /// When that delay expires. Without its age, that counts from the first heartbeat with its value.
    reported_until: Instant,
    /// The hedge delay of the leader's PUTs.
    put_latency: Duration,
    /// The leader that this node has replaced for its silence, and when its first missing message was due.
    predecessor: Option<(String, Instant)>,
    /// Until this time, the leader may be working off the backlog of a failover.
    backlog_until: Option<Instant>,
}

impl Timeouts {
    pub fn new(now: Instant) -> Self {
        Self {
            delay: PeerDelay::new(now),
            message_delay: PeerDelay::new(now),
            reported_delay: Duration::ZERO,
            reported_until: now,
            put_latency: Duration::ZERO,
            predecessor: None,
            backlog_until: None,
        }
    }

    /// `delay` has just ended: a message of the leader was that late, or this node ran that late.
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        self.delay.record_delay(now, self.discount_backlog(now, delay));
        self.backlog_until.take_if(|until| *until <= now);
    }

    /// A message of the leader was `delay` late, not counting this node's own stalls.
    pub fn record_message_delay(&mut self, now: Instant, delay: Duration) {
        self.message_delay.record_delay(now, self.discount_backlog(now, delay));
        self.record_delay(now, delay);
    }

    fn discount_backlog(&self, now: Instant, delay: Duration) -> Duration {
        let is_backlog =
            delay <= MAX_SINGLE_DELAY && self.backlog_until.is_some_and(|until| now + BACKLOG_DURATION / 2 < until);
        if is_backlog { Duration::ZERO } else { delay }
    }

    /// A new leader gets every node's resent writes and many new connections at once. For a while it may therefore be
    /// later, and the delays of the first half of that time do not slow the next failover.
    pub fn record_failover(&mut self, now: Instant) {
        self.backlog_until = Some(now + BACKLOG_DURATION);
    }

    /// The takeover is still in progress, so its backlog has yet to come.
    pub fn extend_failover(&mut self, now: Instant) {
        self.backlog_until = self.backlog_until.map(|_| now + BACKLOG_DURATION);
    }

    fn get_backlog_allowance(&self) -> Duration {
        self.backlog_until.map_or(Duration::ZERO, |_| MAX_SINGLE_DELAY)
    }

    /// Another node has replaced a leader whose message was `delay` late.
    pub fn record_timeout(&mut self, now: Instant, delay: Duration) {
        self.delay.record_timeout(now, delay);
    }

    pub fn set_reported_delay(&mut self, now: Instant, delay: Duration, age: Option<Duration>) {
        // Only a successor learns the whole delay of its predecessor.
        self.delay.limit_assumed_delay(now, delay);
        if age.is_some() || delay != self.reported_delay {
            (self.reported_delay, self.reported_until) =
                (delay, now + DELAY_RETENTION.saturating_sub(age.unwrap_or_default()));
        }
    }

    pub fn set_put_latency(&mut self, put_latency: Duration) {
        self.put_latency = put_latency;
    }

    /// This node takes over, and reports the delays from now on.
    pub fn record_takeover(&mut self, now: Instant, silent_leader: Option<(String, Instant)>) {
        silent_leader.iter().for_each(|(_, due_at)| self.delay.record_timeout(now, now - *due_at));
        self.delay.inherit_delay(now, std::mem::take(&mut self.reported_delay), self.reported_until);
        self.predecessor = silent_leader;
    }

    /// A predecessor that pings soon after the takeover was only late.
    pub fn record_ping(&mut self, now: Instant, address: &str) {
        if let Some((_, due_at)) = self.predecessor.take_if(|(predecessor, _)| predecessor == address) {
            self.delay.limit_assumed_delay(now, now - due_at);
            self.delay.record_delay(now, now - due_at);
        }
    }

    pub fn get_longest_delay(&self) -> Duration {
        self.delay.longest
    }

    pub fn get_longest_delay_age(&self, now: Instant) -> Duration {
        self.delay.get_longest_age(now)
    }

    pub fn get_put_latency(&self) -> Duration {
        self.put_latency
    }

    /// How long after its scheduled time a message shows that the leader has failed.
    pub fn get_tolerance(&self) -> Duration {
        MIN_TOLERANCE + self.get_detection_delay() + self.get_backlog_allowance()
    }

    /// The tolerance before a pre-vote. It omits this node's own stalls, which are long while it catches up after a start.
    /// The standby applies its own tolerance too.
    pub fn get_vote_tolerance(&self) -> Duration {
        self.message_delay.get_tolerance_for(self.message_delay.longest.max(self.reported_delay))
            + self.get_backlog_allowance()
    }

    /// The part of the tolerance that observed delays have added.
    pub fn get_detection_delay(&self) -> Duration {
        self.delay.get_tolerance_for(self.delay.longest.max(self.reported_delay)) - MIN_TOLERANCE
    }

    /// A working leader has an answer to some PUT within this time.
    pub fn get_store_timeout(&self) -> Duration {
        self.put_latency.max(MIN_TOLERANCE * 2)
    }

    /// A working leader commits a write within this time.
    pub fn get_commit_timeout(&self) -> Duration {
        self.get_store_timeout() * 4 + self.get_detection_delay()
    }

    /// A node whose requests have no answer on any route for this long has lost the store. Only an answer lowers the
    /// estimate of the latency, so the limit stops a little above the time after which a request fails anyway.
    pub fn get_silence_limit(&self) -> Duration {
        (self.get_commit_timeout() * 2).clamp(MAX_TOLERANCE, MAX_TOLERANCE * 2)
    }

    /// A standby notices a failure and completes its takeover within this time.
    pub fn get_takeover_timeout(&self) -> Duration {
        self.get_store_timeout() * 3 + MIN_TOLERANCE + self.get_detection_delay()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every other message in the 10 ms steps up to `time_ms` is on time.
    fn get_tolerance_ms(delays_ms: &[(u64, u64)], time_ms: u64) -> u128 {
        let mut delay = PeerDelay::new(Instant(0));
        for now_ms in (0..=time_ms).step_by(10) {
            let delay_ms = delays_ms.iter().find(|(end_ms, _)| *end_ms == now_ms).map_or(0, |(_, delay_ms)| *delay_ms);
            delay.record_delay(Instant(now_ms * 1000), Duration::from_millis(delay_ms));
        }
        delay.get_tolerance().as_millis()
    }

    #[test]
    fn one_delay_raises_the_tolerance_at_once_and_is_forgotten() {
        let tolerances_ms = [19_990, 20_000, 32_000, 34_000].map(|time_ms| get_tolerance_ms(&[(20_000, 100)], time_ms));
        assert_eq!(tolerances_ms, [42, 142, 142, 42]);
    }

    #[test]
    fn frequent_delays_raise_the_tolerance_to_three_times_their_length() {
        assert_eq!(get_tolerance_ms(&[20_000, 21_000, 22_000, 23_000].map(|end_ms| (end_ms, 100)), 24_000), 340);
    }

    #[test]
    fn long_pauses_count_only_if_one_follows_another() {
        assert_eq!(get_tolerance_ms(&[(20_000, 5000), (20_010, 5000), (23_000, 1000)], 23_000), 42);
        assert_eq!(get_tolerance_ms(&[(20_000, 1000), (21_100, 1000)], 21_100), 42 + 2 + 320);
    }

    #[test]
    fn leaders_that_time_out_in_quick_succession_raise_the_tolerance() {
        let mut timeouts = Timeouts::new(Instant(0));
        let tolerances_ms = [5000, 10_000, 10_300, 10_900].map(|time_ms| {
            timeouts.record_timeout(Instant(time_ms * 1000), timeouts.get_tolerance());
            timeouts.get_tolerance().as_millis()
        });
        assert_eq!(tolerances_ms, [44, 44, 364, 1004]);
    }

    #[test]
    fn predecessor_that_returns_soon_was_only_late() {
        for (delay_ms, expected_ms) in [(100, 100), (5000, 1)] {
            let mut timeouts = Timeouts::new(Instant(0));
            timeouts.record_takeover(Instant(50_000), Some(("predecessor".to_owned(), Instant(0))));
            timeouts.record_ping(Instant(60_000), "follower");
            timeouts.record_ping(Instant(delay_ms * 1000), "predecessor");
            assert_eq!(timeouts.get_longest_delay().as_millis(), expected_ms);
        }
    }

    #[test]
    fn real_delay_of_a_predecessor_replaces_the_assumed_one() {
        let (mut successor, mut follower) = (Timeouts::new(Instant(0)), Timeouts::new(Instant(0)));
        for timeouts in [&mut successor, &mut follower] {
            timeouts.record_delay(Instant(1_000_000), Duration::from_millis(200));
        }
        successor.record_takeover(Instant(1_350_000), Some(("predecessor".to_owned(), Instant(1_100_000))));
        follower.record_timeout(Instant(1_350_000), Duration::from_millis(250));
        assert_eq!([&successor, &follower].map(|timeouts| timeouts.get_longest_delay().as_millis()), [720; 2]);
        successor.record_ping(Instant(1_400_000), "predecessor");
        follower.set_reported_delay(Instant(1_410_000), successor.get_longest_delay(), None);
        assert_eq!([&successor, &follower].map(|timeouts| timeouts.get_longest_delay().as_millis()), [300; 2]);
    }

    /// The longest delay 60 s after one of 250 ms, if a process that has followed the leader for `restart_interval_ms`
    /// replaces it at the end of each such interval.
    fn get_longest_delay_after_restarts(restart_interval_ms: u64) -> Duration {
        let [mut leader, mut follower] = [(); 2].map(|()| Timeouts::new(Instant(0)));
        leader.record_delay(Instant(250_000), Duration::from_millis(250));
        for now_ms in (260..=60_250).step_by(10) {
            let now = Instant(now_ms * 1000);
            leader.record_delay(now, Duration::ZERO);
            follower.record_delay(now, Duration::ZERO);
            follower.set_reported_delay(now, leader.get_longest_delay(), Some(leader.get_longest_delay_age(now)));
            if now_ms.is_multiple_of(restart_interval_ms) {
                follower.record_takeover(now, None);
                leader = std::mem::replace(&mut follower, Timeouts::new(now));
            }
        }
        leader.get_longest_delay()
    }

    #[test]
    fn delay_expires_between_infrequent_restarts() {
        assert!(get_longest_delay_after_restarts(20_000) < MIN_TOLERANCE);
    }

    #[test]
    fn inherited_delay_expires_while_replaced_leaders_restart() {
        let longest_delay = get_longest_delay_after_restarts(5000);
        assert!(longest_delay < MIN_TOLERANCE, "longest_delay is still {longest_delay:?}");
    }

    #[test]
    fn slow_answers_raise_the_silence_limit_to_4_s_at_most() {
        let mut timeouts = Timeouts::new(Instant(0));
        let limits_s = [50, 400, 3000].map(|put_latency_ms| {
            timeouts.set_put_latency(Duration::from_millis(put_latency_ms));
            timeouts.get_silence_limit().as_secs()
        });
        assert_eq!(limits_s, [2, 3, 4]);
    }
}
