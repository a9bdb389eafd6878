//! Detects, by a client's clock, a pause that a hypervisor has hidden from the node's. To a leader, the pings of
//! each follower are such reports too.
//!
//! Invariant: for a connection's reads, the age of a proof includes the time that the client's clock has gained on the
//! node's since. A proof from before the connection's first report has no known age.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;
use slotdb_format::wire::CLOCK_REPORT_INTERVAL;

use super::purge_check::MIN_PURGE_DURATION;
use crate::replica::Replica;

/// A report that arrives this much faster than the earlier ones counts as a pause.
const MAX_CLOCK_GAIN: Duration = CLOCK_REPORT_INTERVAL.saturating_mul(2);
/// A follower can date a proof this much too late, because its leader tolerates a gain in each of two periods.
pub(crate) const MAX_PROOF_ERROR: Duration = MAX_CLOCK_GAIN.saturating_mul(2);

/// The reports of one connection. Each gives an offset: the node's clock minus the client's, plus the report's delay.
#[derive(Default)]
pub struct ClientClock {
    /// The lowest offset in microseconds of the previous period. `None` before the first report.
    previous_offset: Option<i128>,
    /// The same for the period since `period_start`. Periods end, so that drift cannot accumulate and hide a pause.
    current_offset: i128,
    period_start: Instant,
}

impl ClientClock {
    /// Records a [`slotdb_format::wire::ClientRequest::ReportClock`] that arrived at `now`. Returns the duration of a
    /// possible pause, which the driver passes as [`crate::Input::SuspectedPause`] before the connection's next request.
    pub fn record_report(&mut self, now: Instant, client_time: Instant) -> Option<Duration> {
        let offset = i128::from(now.0) - i128::from(client_time.0);
        let is_new_period = now - self.period_start >= MIN_PURGE_DURATION;
        let previous_offset = self.previous_offset.map(|previous_offset| match is_new_period {
            true => self.current_offset,
            false => previous_offset,
        });
        let gain = previous_offset
            .map_or(Duration::MAX, |lowest| Duration::from_micros((lowest - offset).clamp(0, u64::MAX.into()) as u64));
        let pause = Some(gain).filter(|gain| *gain > MAX_CLOCK_GAIN);
        self.previous_offset = if pause.is_some() { Some(offset) } else { previous_offset };
        if pause.is_some() || is_new_period {
            (self.current_offset, self.period_start) = (offset, now);
        }
        self.current_offset = self.current_offset.min(offset);
        pause
    }
}

/// The results of [`ClientClock::record_report`] since the last proof.
#[derive(Clone, Copy, Default)]
pub(crate) struct SuspectedPause {
    /// When the last of them was reported.
    pub reported_at: Instant,
    duration: Duration,
}

impl SuspectedPause {
    /// `proof_time` is the last instant at which the node's state was known to be current.
    pub fn add_pause(&mut self, now: Instant, duration: Duration, proof_time: Option<Instant>) {
        *self = Self { reported_at: now, duration: self.get_hidden_age(proof_time).saturating_add(duration) };
    }

    /// How much older the proof at `proof_time` may be than the node's clock shows.
    pub fn get_hidden_age(self, proof_time: Option<Instant>) -> Duration {
        if proof_time > Some(self.reported_at) { Duration::ZERO } else { self.duration }
    }
}

/// A read that relies on no proof from before `pause`.
pub(crate) struct AwaitedProof {
    pub pause: SuspectedPause,
    /// From the barrier that stands in for a later proof.
    pub position: Option<Position>,
}

impl AwaitedProof {
    pub fn is_reached(&self, replica: &Replica) -> bool {
        replica.get_earliest_proof_time() > Some(self.pause.reported_at)
            || self.position.is_some_and(|position| position <= replica.state.get_position())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is the node's time and the client's, in ms. Returns the indexes of those that count as a pause.
    fn list_pauses(reports: impl IntoIterator<Item = (u64, u64)>) -> Vec<usize> {
        let mut clock = ClientClock::default();
        let results =
            reports.into_iter().map(|(node, client)| clock.record_report(Instant(node * 1000), Instant(client * 1000)));
        results.enumerate().filter_map(|(index, pause)| pause.map(|_| index)).collect()
    }

    #[test]
    fn first_report_and_a_gain_of_the_client_count_as_pauses() {
        assert_eq!(list_pauses([(100, 7000), (200, 7100), (300, 7221), (400, 7321)]), [0, 2]);
        assert_eq!(list_pauses([(100, 0), (3_600_100, 3_600_021)]), [0, 1]);
    }

    #[test]
    fn delayed_reports_do_not_count() {
        assert_eq!(list_pauses((0..1000).map(|step| (step * 100 + step % 7 * 90, step * 100))), [0]);
    }

    #[test]
    fn short_pauses_add_up() {
        assert_eq!(list_pauses((0..7).map(|step| (step * 100, step * 107))), [0, 3, 6]);
    }

    #[test]
    fn earlier_suspension_of_the_client_hides_no_pause() {
        let reports = (0..100).map(|step| (step * 100 + if step > 0 { 60_000 } else { 0 }, step * 100));
        assert_eq!(list_pauses(reports.chain([(70_000, 10_500)])), [0, 100]);
    }

    #[test]
    fn any_reported_time_is_accepted() {
        let mut clock = ClientClock::default();
        let results = [0, u64::MAX, 0].map(|time| clock.record_report(Instant(5), Instant(time)));
        assert_eq!(results, [Some(Duration::MAX), Some(Duration::from_micros(u64::MAX)), None]);
    }
}
