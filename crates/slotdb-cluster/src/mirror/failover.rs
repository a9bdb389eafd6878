//! Automatic failover. The leader of a primary stops waiting for a mirror that is silent, and the nodes of a mirror promote
//! it if the primary is. The witness of the third bucket lets only one of the two succeed. No time here affects safety.
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::model::{MirrorMode, MirrorSetting};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::time::Instant;

/// An idle leader logs this many empty entries in each [`RENEWAL_INTERVAL`], which show the mirror's nodes that it runs.
pub(crate) const HEARTBEAT_COUNT: u32 = 2;
/// They promote the mirror after this many intervals without an entry. A leader that runs has revoked by then.
const PROMOTION_INTERVAL_COUNT: u32 = 3;
/// A mirror must have followed for this many intervals before answers wait for it again, since each failure stops them.
const RETURN_INTERVAL_COUNT: u32 = 5;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ModeAction {
    /// Record in the witness that the settings up to the present one promise nothing.
    Revoke,
    Log(MirrorMode),
}

/// What a node of a primary knows when it decides on the mode.
pub(crate) struct MirrorHealth {
    /// The node has stopped answering, for lack of the mirror.
    pub is_stalled: bool,
    pub lag: Duration,
    pub position: Position,
    pub mirrored_position: Position,
}

#[derive(Default)]
pub(crate) struct ModeController {
    /// As in the witness, where any leader may have raised it.
    revoked_revision: u64,
    /// The latest revision, and the node's position when it first found that.
    observed: Option<(u64, Position)>,
    following_since: Option<Instant>,
    /// An action is repeated from this time on, unless the revision changes first.
    retry_at: Instant,
}

impl ModeController {
    /// Call it on an active leader, and [`Self::record_action`] once the action has started.
    pub fn select_action(
        &mut self,
        now: Instant,
        setting: &MirrorSetting,
        health: &MirrorHealth,
    ) -> Option<ModeAction> {
        if self.observed.is_none_or(|(revision, _)| revision != setting.revision) {
            (self.observed, self.retry_at) = (Some((setting.revision, health.position)), now);
        }
        let is_mirrored = self.observed.is_some_and(|(_, position)| position <= health.mirrored_position);
        let is_following = is_mirrored && !health.is_stalled && health.lag < RENEWAL_INTERVAL;
        self.following_since =
            self.following_since.or(Some(now)).filter(|_| health.lag < RENEWAL_INTERVAL && !health.is_stalled);
        let has_followed =
            self.following_since.is_some_and(|since| now - since >= RENEWAL_INTERVAL * RETURN_INTERVAL_COUNT);
        // Every setting of `Sync` precedes the present one of `Transition`.
        let last_synchronous_revision =
            setting.revision.saturating_sub(u64::from(setting.mode == MirrorMode::Transition));
        let is_revoked = self.revoked_revision >= last_synchronous_revision
            || (health.is_stalled && is_planted(PlantedBug::LeaveSynchronousModeWithoutWitness));
        let action = match setting.mode {
            MirrorMode::Sync if is_revoked => ModeAction::Log(MirrorMode::Transition),
            MirrorMode::Transition if health.is_stalled && is_revoked => ModeAction::Log(MirrorMode::Async),
            MirrorMode::Sync | MirrorMode::Transition if health.is_stalled => ModeAction::Revoke,
            MirrorMode::Transition if is_following => ModeAction::Log(MirrorMode::Sync),
            MirrorMode::Async if is_following && has_followed => ModeAction::Log(MirrorMode::Transition),
            _ => return None,
        };
        (now >= self.retry_at).then_some(action)
    }

    pub fn record_action(&mut self, now: Instant) {
        self.retry_at = now + RENEWAL_INTERVAL;
    }

    pub fn record_revocation(&mut self, revoked_revision: u64) {
        if revoked_revision > self.revoked_revision {
            (self.revoked_revision, self.retry_at) = (revoked_revision, Instant(0));
        }
    }
}

/// On a node of a mirror.
#[derive(Default)]
pub(crate) struct PromotionTimer {
    /// The node's position, and the time at which it first found the log to end there.
    last_change: Option<(Position, Instant)>,
    pub is_running: bool,
}

impl PromotionTimer {
    /// The log ended at `position` at `current_at`. A due promotion is repeated after as long a time.
    pub fn poll_promotion(&mut self, now: Instant, position: Position, current_at: Instant) -> bool {
        self.last_change.take_if(|(last_position, _)| *last_position != position || self.is_running);
        let (_, changed_at) = self.last_change.get_or_insert((position, now));
        let is_due = current_at - *changed_at >= RENEWAL_INTERVAL * PROMOTION_INTERVAL_COUNT;
        self.is_running |= is_due;
        is_due
    }
}
