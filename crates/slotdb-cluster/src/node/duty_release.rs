//! Decides when a former checkpointer cancels its work, which its successor repeats.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;

/// A new leader needs a few heartbeats to assign the duty, often to the node that had it.
const MIN_RELEASE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DutyRelease {
    /// While this node may have work, when it last had the duty or no leader.
    held_at: Option<Instant>,
    /// The position of the checkpoint at the latest release, and the number of releases there. Each doubles the delay,
    /// so a duty that keeps moving does not cancel every checkpoint.
    releases: (Position, u32),
}

impl DutyRelease {
    /// Returns `true` once for each loss of the duty. `has_duty` is `None` while no leader assigns it.
    pub fn poll_release(&mut self, now: Instant, has_duty: Option<bool>, checkpoint_position: Position) -> bool {
        if has_duty.unwrap_or(self.held_at.is_some()) {
            self.held_at = Some(now);
        }
        let count = if self.releases.0 == checkpoint_position { self.releases.1 } else { 0 };
        let is_due = |held_at: &mut Instant| now - *held_at >= MIN_RELEASE_DELAY * 2u32.saturating_pow(count);
        let is_released = self.held_at.take_if(is_due).is_some();
        self.releases = (checkpoint_position, count + u32::from(is_released));
        is_released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_starts_at_a_leader_and_doubles_until_a_checkpoint_is_published() {
        let mut release = DutyRelease::default();
        // In each 20 s, the node has the duty, then no leader until second 5, and then a successor.
        let release_times = (0..80).filter(|seconds| {
            let has_duty = (!(1..=5).contains(&(seconds % 20))).then_some(seconds % 20 == 0);
            release.poll_release(Instant(seconds * 1_000_000), has_duty, Position(seconds / 60))
        });
        assert_eq!(Vec::from_iter(release_times), [6, 27, 49, 66]);
    }
}
