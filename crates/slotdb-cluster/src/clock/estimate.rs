//! The one function that computes log time, for a running leader, a follower, a takeover and a restart.
//!
//! Log time advances by the slower of this machine and the store, and ignores a step of one clock. While real time is
//! known, it keeps its distance to real time instead. Readings that fit two faults therefore make rows expire late.

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::clock_log::{ClockRecord, RECORD_TOLERANCE_MS};
use slotdb_format::time::{Instant, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, Now, Timestamp};

use super::time_range::{TimeRange, count_periods};

/// A wall clock that gains or loses more than this on the monotonic clock has stepped.
pub(super) const MAX_WALL_ERROR_MS: i64 = 2 * RECORD_TOLERANCE_MS;
/// Two clocks that differ by at most this much confirm each other.
const AGREEMENT_MS: i64 = MAX_CLOCK_SKEW_MS / 4;
/// The largest step that returns log time to its last known distance from real time.
const MAX_CORRECTION_MS: i64 = MAX_CLOCK_SKEW_MS - AGREEMENT_MS;
/// A lag closes by 1 ms in this many, which bounds the error of a TTL meanwhile.
const SLEW_DIVISOR: i64 = 100;
/// One call closes at most this much of a lag, so that the end of a downtime is no step.
const MAX_SLEW_MS: i64 = 40;

/// All clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockSample {
    pub now: Now,
    pub store_time: TimeRange,
    /// The median wall clock of the other machines.
    pub peer_time: Option<TimeRange>,
}

/// Log time at `instant`, and the other clocks as offsets from it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    pub time: Timestamp,
    pub record: ClockRecord,
    /// It may be from another boot or machine.
    pub instant: Instant,
    /// What all samples since the last step of the store's clock allow.
    pub store_range: TimeRange,
}

impl Estimate {
    /// The start of a new database.
    pub fn new(ClockSample { now, store_time, .. }: ClockSample) -> Self {
        let time = store_time.clamp(now.wall_clock);
        let record = ClockRecord { wall_offset_ms: now.wall_clock.get_offset_ms(time), ..ClockRecord::default() };
        Self { time, record, instant: now.instant, store_range: store_time }
    }

    pub fn get_store_time(&self) -> Timestamp {
        self.time.add_offset_ms(self.record.store_offset_ms)
    }

    /// Changes log time, and no other clock.
    pub fn shift_time(&mut self, offset_ms: i64) {
        self.time = self.time.add_offset_ms(offset_ms);
        self.record.wall_offset_ms -= offset_ms;
        self.record.store_offset_ms -= offset_ms;
    }
}

/// How much time has passed between two samples, without a third clock.
struct Advance {
    /// The lowest value that one wrong clock explains.
    elapsed_ms: i64,
    /// The values that any clock explains.
    min_elapsed_ms: i64,
    max_elapsed_ms: i64,
    /// `None` if the store's clock has stepped, or if the monotonic clock is not that of the previous sample.
    store_range: Option<TimeRange>,
}

pub(super) fn compute_log_time(previous: &Estimate, current: &ClockSample) -> Estimate {
    compute_slewed_time(previous, current, MAX_SLEW_MS)
}

/// Closes at most `max_slew_ms` of a lag.
pub(super) fn compute_slewed_time(previous: &Estimate, current: &ClockSample, max_slew_ms: i64) -> Estimate {
    let (wall_clock, advance) = (current.now.wall_clock, measure_advance(previous, current));
    let store_range = advance.store_range.unwrap_or(current.store_time);
    let store_time = select_store_time(previous.get_store_time().add_offset_ms(advance.elapsed_ms), &advance, current);

    let (mut time, mut lag_ms) = (previous.time.add_offset_ms(advance.elapsed_ms), previous.record.lag_ms);
    // The range of the peers widens between two votes. Either end of it would make an idle leader log records.
    let peer_time = current.peer_time.map(|range| range.clamp(time.add_offset_ms(lag_ms)));
    let real_time = find_real_time(wall_clock, store_time, peer_time);
    if let Some(real_time) = real_time {
        let (min_ms, max_ms) = match previous.record.is_confirmed {
            true => (advance.min_elapsed_ms, advance.max_elapsed_ms),
            // A step must not hide that the lag has exceeded the skew, since that makes times invalid.
            false => (advance.elapsed_ms, advance.elapsed_ms - lag_ms.clamp(0, MAX_CORRECTION_MS)),
        };
        let elapsed_ms = real_time.get_offset_ms(previous.time) - lag_ms;
        if (min_ms - MAX_CORRECTION_MS..=max_ms + MAX_CORRECTION_MS).contains(&elapsed_ms)
            || is_planted(PlantedBug::StepToRealTime)
        {
            time = previous.time.add_offset_ms(elapsed_ms);
        }
        lag_ms = real_time.get_offset_ms(time);
    }

    let (wall_offset_ms, store_offset_ms) = (wall_clock.get_offset_ms(time), store_time.get_offset_ms(time));
    // One of the two clocks is right, so a last known lag that both exclude is outdated.
    let (min_offset_ms, max_offset_ms) = (wall_offset_ms.min(store_offset_ms), wall_offset_ms.max(store_offset_ms));
    let lag_ms = lag_ms.clamp(min_offset_ms - MAX_CLOCK_SKEW_MS, max_offset_ms + MAX_CLOCK_SKEW_MS);
    let record = ClockRecord { wall_offset_ms, store_offset_ms, lag_ms, is_confirmed: real_time.is_some() };
    let mut estimate = Estimate { time, record, instant: current.now.instant, store_range };
    if advance.store_range.is_some() && !record.is_ambiguous() {
        let max_slew_ms = count_periods(previous.instant, current.now.instant, SLEW_DIVISOR).min(max_slew_ms);
        let offset_ms = if record.is_confirmed { lag_ms } else { wall_offset_ms };
        let slew_ms = get_median([0, offset_ms, store_offset_ms]).clamp(-max_slew_ms, max_slew_ms);
        estimate.shift_time(slew_ms);
        estimate.record.lag_ms -= get_median([0, slew_ms, lag_ms]);
    }
    estimate
}

fn measure_advance(previous: &Estimate, current: &ClockSample) -> Advance {
    let wall_ms = current.now.wall_clock.get_offset_ms(previous.time) - previous.record.wall_offset_ms;
    let monotonic_ms = count_periods(previous.instant, current.now.instant, 1);
    let get_store_ms = |time: Timestamp| time.get_offset_ms(previous.get_store_time());
    let store_range = Some(previous.store_range.advance(previous.instant, current.now.instant))
        .filter(|_| monotonic_ms >= 0)
        .and_then(|range| range.intersect(current.store_time));
    let TimeRange { start, end } = store_range.unwrap_or(current.store_time);
    let (min_store_ms, max_store_ms) = (get_store_ms(start), get_store_ms(end));

    let is_wall_steady = monotonic_ms >= 0 && (wall_ms - monotonic_ms).abs() <= MAX_WALL_ERROR_MS;
    if is_wall_steady || store_range.is_some() {
        let machine_ms = match is_wall_steady || is_planted(PlantedBug::FollowWallClockStep) {
            true => wall_ms,
            false => get_median([monotonic_ms, wall_ms, monotonic_ms.clamp(min_store_ms, max_store_ms)]),
        };
        let is_limited = store_range.is_some() && !is_planted(PlantedBug::FollowFasterClock);
        let elapsed_ms = if is_limited { machine_ms.min(max_store_ms) } else { machine_ms };
        let max_drift_ms = monotonic_ms / MAX_DRIFT_DIVISOR;
        let (min_elapsed_ms, max_elapsed_ms) = (elapsed_ms.min(machine_ms - max_drift_ms), machine_ms + max_drift_ms);
        return Advance { elapsed_ms, min_elapsed_ms, max_elapsed_ms, store_range };
    }
    // No clock matches the monotonic one, so only a clock that has gone back is known to have stepped.
    let elapsed_ms = match [wall_ms, max_store_ms].map(|elapsed_ms| elapsed_ms >= -MAX_CLOCK_SKEW_MS) {
        [false, false] => 0,
        [true, false] => wall_ms,
        [true, true] if wall_ms - max_store_ms <= MAX_CLOCK_SKEW_MS + wall_ms / MAX_DRIFT_DIVISOR => {
            wall_ms.min(max_store_ms)
        }
        [_, true] => min_store_ms.max(0),
    };
    // The wall clock may be another machine's, so only the store can show that more time has passed.
    Advance { elapsed_ms, min_elapsed_ms: elapsed_ms, max_elapsed_ms: elapsed_ms.max(min_store_ms), store_range }
}

/// The store's time stays at `predicted_time` unless a sample excludes that, so right clocks give exact times, and a
/// constant skew gives a constant record. After a step it starts low, since only a fall of it slows log time.
fn select_store_time(predicted_time: Timestamp, advance: &Advance, current: &ClockSample) -> Timestamp {
    let range = advance.store_range.unwrap_or(current.store_time);
    let is_wall_in_range = range.contains(current.now.wall_clock);
    let peer_time = current.peer_time.filter(|time| !is_wall_in_range && !time.contains(current.now.wall_clock));
    match peer_time.and_then(|peer_time| peer_time.intersect(range)) {
        Some(common_range) => common_range.clamp(predicted_time),
        None if advance.store_range.is_some() || range.contains(predicted_time) => range.clamp(predicted_time),
        None if is_wall_in_range => current.now.wall_clock,
        None => range.start,
    }
}

fn find_real_time(wall_clock: Timestamp, store_time: Timestamp, peer_time: Option<Timestamp>) -> Option<Timestamp> {
    match peer_time {
        Some(peer_time) => Some(get_median([wall_clock, store_time, peer_time])),
        None => (wall_clock.get_offset_ms(store_time).abs() <= AGREEMENT_MS).then(|| wall_clock.min(store_time)),
    }
}

fn get_median<T: Ord + Copy>([first, second, third]: [T; 3]) -> T {
    first.clamp(second.min(third), second.max(third))
}
