//! The vote by which a leader detects that its machine's clock runs at a wrong rate.
//!
//! A frequency error or a slewing time daemon changes the wall clock and the monotonic clock alike, so a machine has
//! one vote. Each follower and the store report how far their clocks have drifted from the leader's machine. The
//! median of the machines corrects log time if the store's clock admits it, and the store breaks a tie.
//! While the store's clock cannot be read, the machines alone can slow log time, and the slower clock wins a tie.
//!
//! The votes measure the drift within one term. The followers' wall clocks show what earlier terms have left.
//!
//! Every drift is a range that covers the round trips of its readings, so delays cause no correction.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use slotdb_format::time::{
    Instant, MAX_CLOCK_SAMPLE_DURATION, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, Now, STORE_RESOLUTION, Timestamp,
};

use crate::PeerLink;
use crate::clock::{LogClock, SAMPLE_INTERVAL, TIE_SAMPLE_INTERVAL, get_common_offset_ms};

/// A drift of this size makes the leader read the store's clock, which is when it corrects log time.
const MAX_UNCHECKED_DRIFT_MS: i64 = MAX_CLOCK_SKEW_MS / 4;
/// Both readings of both clocks are rounded down to a millisecond.
const ROUNDING_ERROR_MS: i64 = 2;
/// Each process of a machine takes its origin from an uptime that is rounded to 10 ms, and may be preempted meanwhile.
const ORIGIN_ERROR_MS: i64 = 100;

/// How far a voter's clock was ahead of each of the leader's corrected clocks, from an arbitrary origin.
#[derive(Clone, Copy)]
struct Offsets {
    monotonic_ms: i64,
    wall_ms: i64,
    /// Both offsets may be higher by this much.
    uncertainty_ms: i64,
}

impl Offsets {
    fn subtract_ms(self, offset_ms: i64) -> Self {
        Self { monotonic_ms: self.monotonic_ms - offset_ms, wall_ms: self.wall_ms - offset_ms, ..self }
    }
}

struct Voter {
    baseline: Offsets,
    latest: Offsets,
    read_at: Instant,
}

impl Voter {
    /// A new voter agrees with the present log time, which includes `correction_ms`.
    fn new(now: Instant, offsets: Offsets, correction_ms: i64) -> Self {
        Self { baseline: offsets.subtract_ms(correction_ms), latest: offsets, read_at: now }
    }

    /// How far the voter has gained on the leader since `baseline`. If only one of the leader's clocks departs from
    /// the voter's, the range includes 0: `LogClock` handles that case.
    fn get_drift_ms(&self) -> RangeInclusive<i64> {
        let monotonic_ms = self.latest.monotonic_ms - self.baseline.monotonic_ms;
        let wall_ms = self.latest.wall_ms - self.baseline.wall_ms;
        monotonic_ms.min(wall_ms) - self.baseline.uncertainty_ms - ROUNDING_ERROR_MS
            ..=monotonic_ms.max(wall_ms) + self.latest.uncertainty_ms + ROUNDING_ERROR_MS
    }

    /// Whether a drift since the latest reading explains `offsets`.
    fn is_same_clock(&self, now: Instant, offsets: Offsets) -> bool {
        let max_drift_ms = (now - self.read_at).as_millis() as i64 / MAX_DRIFT_DIVISOR;
        let uncertainty_ms = self.latest.uncertainty_ms + offsets.uncertainty_ms + ORIGIN_ERROR_MS;
        (offsets.monotonic_ms - self.latest.monotonic_ms).abs() <= max_drift_ms + uncertainty_ms
    }

    fn get_vote_ms(&self) -> i64 {
        let drift_ms = self.get_drift_ms();
        0.clamp(*drift_ms.start(), *drift_ms.end())
    }
}

#[derive(Default)]
pub(crate) struct ClockVotes {
    followers: BTreeMap<PeerLink, Voter>,
    /// They have no vote, and are kept for `SAMPLE_INTERVAL`.
    former_followers: Vec<Voter>,
    store: Option<Voter>,
    /// The sum of all corrections up to the latest sample of the store's clock.
    correction_ms: i64,
    /// The sum of the corrections since that sample, which is never positive. The votes do not include it.
    unconfirmed_correction_ms: i64,
    /// The lower median after that sample, which the store's clock has overruled.
    overruled_median_ms: i64,
    overruled_upper_median_ms: i64,
    /// The latest reading of each follower's wall clock, with the time of its arrival and its round trip.
    wall_clocks: BTreeMap<PeerLink, (Timestamp, Instant, Duration)>,
    is_inherited_drift_checked: bool,
}

impl ClockVotes {
    /// The follower's clocks read `clocks` at some moment since `requested_at`. Returns the correction of log time,
    /// or `None` if the reading is no vote.
    pub fn record_follower(&mut self, now: Now, link: PeerLink, requested_at: Instant, clocks: Now) -> Option<i64> {
        let round_trip = now.instant - requested_at;
        let own_readings_ms =
            convert_to_ms(requested_at) - ORIGIN_ERROR_MS..=convert_to_ms(now.instant) + ORIGIN_ERROR_MS;
        let is_own_machine = own_readings_ms.contains(&convert_to_ms(clocks.instant));
        if round_trip > MAX_CLOCK_SAMPLE_DURATION || is_own_machine {
            return None;
        }
        self.remove_stale_voters(now.instant);
        self.wall_clocks.insert(link, (clocks.wall_clock, now.instant, round_trip));
        let offsets = self.compute_offsets(now, convert_to_ms(clocks.instant), round_trip);
        let mut new_voter = Voter::new(now.instant, offsets, self.unconfirmed_correction_ms);
        // A restarted follower has its machine's clock. With a new baseline, it would side with a wrong leader each time.
        let mut known_voters = self.followers.values().chain(&self.former_followers);
        if let Some(known_voter) = known_voters.find(|voter| voter.is_same_clock(now.instant, offsets)) {
            new_voter.baseline = known_voter.baseline;
        }
        let voter = self.followers.entry(link).or_insert(new_voter);
        // A suspended follower loses more time than any wrong rate explains.
        let max_drift_ms = (now.instant - voter.read_at).as_millis() as i64 / MAX_DRIFT_DIVISOR;
        (voter.latest, voter.read_at) = (offsets, now.instant);
        let baseline = voter.baseline;
        for voter in self.followers.values_mut().filter(|voter| voter.is_same_clock(now.instant, offsets)) {
            (voter.baseline, voter.latest) = (baseline, offsets);
        }
        let drift_ms = self.get_medians_ms()[0] - self.overruled_median_ms - self.unconfirmed_correction_ms;
        let correction_ms = (drift_ms + MAX_UNCHECKED_DRIFT_MS).clamp(-max_drift_ms, 0);
        self.unconfirmed_correction_ms += correction_ms;
        Some(correction_ms)
    }

    pub fn has_voters(&self) -> bool {
        !self.followers.is_empty()
    }

    /// How far half of the machines have gained on this one without a sample to confirm it, or 0 within the skew.
    pub fn get_unconfirmed_lag_ms(&self) -> i64 {
        let lag_ms = self.get_medians_ms()[1] - self.overruled_upper_median_ms.max(0);
        if lag_ms > MAX_CLOCK_SKEW_MS { lag_ms } else { 0 }
    }

    pub fn needs_sample(&mut self, now: Instant) -> bool {
        self.remove_stale_voters(now);
        !self.is_inherited_drift_checked && self.has_voters()
            || self.get_medians_ms().iter().any(|median_ms| median_ms.abs() > MAX_UNCHECKED_DRIFT_MS)
    }

    /// `modified_at` belongs to an object whose PUT was sent at `sent_at`. Returns the correction of log time.
    pub fn record_sample(&mut self, now: Now, sent_at: Instant, modified_at: Timestamp) -> i64 {
        let sample_duration = now.instant - sent_at;
        if sample_duration > MAX_CLOCK_SAMPLE_DURATION {
            return 0;
        }
        let offsets = self.compute_offsets(now, modified_at.0 as i64, STORE_RESOLUTION + sample_duration);
        let [lower_ms, upper_ms] = self.get_medians_ms();
        let store = self.store.get_or_insert(Voter::new(now.instant, offsets, self.unconfirmed_correction_ms));
        store.latest = offsets;
        let (store_drift_ms, store_vote_ms) = (store.get_drift_ms(), store.get_vote_ms());
        let correction_ms = [0.clamp(lower_ms, upper_ms), lower_ms, upper_ms]
            .into_iter()
            .find(|candidate_ms| store_drift_ms.contains(candidate_ms))
            .unwrap_or(get_common_offset_ms(store_vote_ms.clamp(lower_ms, upper_ms), store_vote_ms));
        self.correction_ms += correction_ms;
        for voter in self.followers.values_mut().chain(&mut self.former_followers).chain(&mut self.store) {
            voter.latest = voter.latest.subtract_ms(correction_ms);
            // The error of an outvoted clock must not combine with a later one of another clock. A step of one of the
            // leader's clocks must not widen the range for ever.
            let drift_ms = voter.get_drift_ms();
            let uncertainty_ms = voter.baseline.uncertainty_ms + voter.latest.uncertainty_ms;
            if voter.get_vote_ms().abs().max(drift_ms.end() - drift_ms.start() - uncertainty_ms) > MAX_CLOCK_SKEW_MS {
                voter.baseline = voter.latest;
            }
        }
        [self.overruled_median_ms, self.overruled_upper_median_ms] = self.get_medians_ms();
        // A step forward shortens the TTL of live rows, so `LogClock` closes the rest of a large refuted correction slowly.
        (correction_ms - std::mem::take(&mut self.unconfirmed_correction_ms))
            .min(correction_ms.max(MAX_CLOCK_SKEW_MS / 2))
    }

    /// Corrects `clock` at most once, and no later than the first sample with voters. Call it after each vote and sample.
    pub fn check_inherited_drift(&mut self, now: Instant, clock: &mut LogClock) {
        let sample_age = clock.get_sample_age(now);
        if self.is_inherited_drift_checked || !self.has_voters() || sample_age > TIE_SAMPLE_INTERVAL {
            return;
        }
        self.is_inherited_drift_checked = sample_age.is_zero();
        let offsets_ms = self.wall_clocks.values().map(|&(wall_clock, read_at, round_trip)| {
            let wall_clock = wall_clock + (now - read_at);
            clock.get_confirmed_offset_ms(now, wall_clock..=wall_clock + round_trip)
        });
        let offset_ms = offsets_ms.reduce(get_common_offset_ms).unwrap_or(0);
        if offset_ms.abs() > MAX_UNCHECKED_DRIFT_MS {
            self.is_inherited_drift_checked = true;
            clock.correct_inherited_drift(offset_ms);
            // `offset_ms` includes the drift that the votes have measured so far.
            for voter in self.followers.values_mut().chain(&mut self.former_followers).chain(&mut self.store) {
                voter.baseline = voter.latest.subtract_ms(self.unconfirmed_correction_ms);
            }
            (self.overruled_median_ms, self.overruled_upper_median_ms) = (0, 0);
        }
    }

    fn remove_stale_voters(&mut self, now: Instant) {
        let stale_voters = self.followers.extract_if(.., |_, voter| now - voter.read_at > MAX_CLOCK_SAMPLE_DURATION);
        self.former_followers.extend(stale_voters.map(|(_, voter)| voter));
        self.former_followers.retain(|voter| now - voter.read_at <= SAMPLE_INTERVAL);
        self.wall_clocks.retain(|link, _| self.followers.contains_key(link));
    }

    /// The two middle votes of the machines, which are the same vote if their count is odd. The leader votes 0.
    fn get_medians_ms(&self) -> [i64; 2] {
        let is_latest_of_machine = |(link, voter): &(&PeerLink, &Voter)| {
            !self.followers.iter().any(|(other_link, other)| {
                (other.read_at, other_link) > (voter.read_at, *link) && voter.is_same_clock(other.read_at, other.latest)
            })
        };
        let machines = self.followers.iter().filter(is_latest_of_machine);
        let mut votes_ms = Vec::from_iter(machines.map(|(_, voter)| voter.get_vote_ms()).chain([0]));
        votes_ms.sort_unstable();
        [votes_ms[(votes_ms.len() - 1) / 2], votes_ms[votes_ms.len() / 2]]
    }

    fn compute_offsets(&self, now: Now, time_ms: i64, uncertainty: Duration) -> Offsets {
        Offsets {
            monotonic_ms: time_ms - convert_to_ms(now.instant) - self.correction_ms,
            wall_ms: time_ms - now.wall_clock.0 as i64 - self.correction_ms,
            uncertainty_ms: uncertainty.as_millis() as i64,
        }
    }
}

fn convert_to_ms(instant: Instant) -> i64 {
    (instant - Instant(0)).as_millis() as i64
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::ConnectionId;

    use super::*;

    /// A machine is the origin and the rate in percent of its monotonic clock. The first is the leader's.
    fn collect_votes(machines: &[(u64, u64)]) -> ClockVotes {
        let mut votes = ClockVotes::default();
        for second in 0..=10 {
            for (index, machine) in (0..).zip(machines).skip(1) {
                let read_clocks = |(origin_ms, rate): (u64, u64)| {
                    let elapsed_ms = (second * 1000 + index * 100) * rate / 100;
                    Now { instant: Instant((origin_ms + elapsed_ms) * 1000), wall_clock: Timestamp(elapsed_ms) }
                };
                let now = read_clocks(machines[0]);
                votes.record_follower(now, PeerLink::Inbound(ConnectionId(index)), now.instant, read_clocks(*machine));
            }
        }
        votes
    }

    /// A sample resets each baseline by its own vote, so unequal votes would make that of the machine alternate.
    #[test]
    fn nodes_of_one_machine_have_equal_votes() {
        let votes = collect_votes(&[(0, 100), (50_000, 92), (50_009, 92)]);
        let votes_ms = Vec::from_iter(votes.followers.values().map(Voter::get_vote_ms));
        assert_eq!(votes_ms[0], votes_ms[1]);
    }

    #[test]
    fn nodes_of_one_machine_have_one_vote() {
        let [fast, right, other] = [(0, 108), (50_000, 100), (90_000, 100)];
        assert!(!collect_votes(&[fast, fast, (9, 108)]).has_voters());
        assert!(!collect_votes(&[(9, 108), fast]).has_voters());
        assert_eq!(collect_votes(&[fast, fast, right]).get_medians_ms(), [-800 + ROUNDING_ERROR_MS, 0]);
        assert_eq!(collect_votes(&[right, fast, fast, fast, other]).get_medians_ms(), [0, 0]);
    }
}
