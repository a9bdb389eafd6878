//! When a node tries to win the lease: it hears no leader, and has no rank or no second node's agreement.
//!
//! The log must have had no new slot for a takeover timeout, and the lease must have missed a renewal. The
//! conditional PUT then picks one of the nodes that try.

use slotdb_format::stored::lease::{Lease, RENEWAL_INTERVAL};
use slotdb_format::time::Instant;

use super::lease_watch::LeaseWatch;
use crate::timeouts::Timeouts;

/// What a node has observed of leaders that it does not hear.
pub(super) struct LeaderActivity {
    /// The latest new slot, or other evidence that some leader works. An outage of this node's store counts too,
    /// since it could have hidden one.
    pub seen_at: Instant,
    /// Since when the node at each known address has refused connections or said that it does not lead.
    pub absent_since: Option<Instant>,
    /// The lease's holder has denied this node's protocol version, so a later refusal shows that it has stopped.
    pub was_denied: bool,
    /// This node has led, and has not heard its successor.
    pub was_deposed: bool,
}

/// The earliest start of a round of reading the log after which this node may try, if the round finds no slot.
pub(super) fn get_acquisition_time(activity: &LeaderActivity, watch: &LeaseWatch, timeouts: &Timeouts) -> Instant {
    let takeover_timeout = timeouts.get_takeover_timeout();
    let lease_timeout = watch.get_lease().map_or(RENEWAL_INTERVAL, Lease::get_renewal_interval) + takeover_timeout;
    // A holder that renews the lease although its address refuses connections has advertised a wrong address.
    let has_holder_stopped = activity.absent_since.is_some()
        && !activity.was_deposed
        && !watch.is_renewed()
        && watch.get_lease().is_some_and(|lease| !lease.address.is_empty());
    let lease_expiry = if has_holder_stopped { Instant(0) } else { watch.changed_at + lease_timeout };
    // Every other node writes through the inbox while a leader has no followers. A node that has led leaves that leader
    // alone, or the two would replace each other in turn.
    let isolation_expiry =
        watch.followerless_since.filter(|_| !activity.was_deposed).map(|since| since + lease_timeout * 2);
    lease_expiry.max(activity.seen_at + takeover_timeout).min(isolation_expiry.unwrap_or(Instant::NEVER))
}

/// The same while the last claim has an older format. That takeover cannot be undone, so the leader must have stopped,
/// or have shown no sign of life for two lease timeouts.
pub(super) fn get_upgrade_time(activity: &LeaderActivity, watch: &LeaseWatch, timeouts: &Timeouts) -> Instant {
    let lease_timeout = RENEWAL_INTERVAL + timeouts.get_takeover_timeout();
    let has_standby = watch.get_lease().is_some_and(|lease| lease.has_followers);
    match activity.absent_since {
        None => activity.seen_at.max(watch.changed_at) + lease_timeout * 2,
        Some(_) if !activity.was_denied => (watch.changed_at + lease_timeout).max(activity.seen_at),
        // The old leader's standby takes over at once, and each of its steps is a slot in the log.
        Some(since) if has_standby => since.max(activity.seen_at) + timeouts.get_store_timeout() * 2,
        Some(since) => since,
    }
}
