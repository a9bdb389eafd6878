//! When a node tries to win the lease: it hears no leader, and has no rank or no second node's agreement.
//!
//! The log must have had no new slot for a takeover timeout, and the lease must have missed a renewal. The
//! conditional PUT then picks one of the nodes that try. If the lease's holder has stopped, the node only gives a
//! standby the time to land a fence.

use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::{Lease, RENEWAL_INTERVAL};
use slotdb_format::time::Instant;

use super::access_probe::AccessProbe;
use super::lease_watch::LeaseWatch;
use crate::election::timeouts::Timeouts;

/// What a node has observed of leaders that it does not hear.
#[derive(Default)]
pub(super) struct LeaderActivity {
    /// The latest new slot, or other evidence that some leader works. An outage of this node's store counts too,
    /// since it could have hidden one.
    pub seen_at: Instant,
    /// The node at each known address refuses connections or says that it does not lead.
    pub is_absent: bool,
    /// The lease's holder, and the number of leases read, when `is_absent` last became true.
    pub absent_holder: Option<(NodeId, u64)>,
    /// When the program at the lease's address last denied this node's handshake. It need not be a node of this database.
    pub denied_at: Instant,
    /// This node has led, and has not heard its successor.
    pub was_deposed: bool,
    /// See [`super::Follower::blocked_until`].
    pub blocked_until: Instant,
    /// See [`super::Follower::record_impairment`].
    pub is_impaired: bool,
    pub probe: AccessProbe,
}

impl LeaderActivity {
    pub fn set_absent(&mut self, is_absent: bool, watch: &LeaseWatch) {
        let holder = watch.get_lease().map(|lease| (lease.node_id, watch.version_count));
        (self.is_absent, self.absent_holder) = (is_absent, self.absent_holder.or(holder).filter(|_| is_absent));
    }

    /// One renewal may have been in flight. A holder that renews the lease again has advertised a wrong address.
    pub fn has_holder_stopped(&self, watch: &LeaseWatch) -> bool {
        let holder = watch.get_lease().filter(|lease| !lease.address.is_empty() && !self.was_deposed);
        holder.zip(self.absent_holder).is_some_and(|(lease, (node_id, version_count))| {
            lease.node_id == node_id && watch.version_count <= version_count + 1
        })
    }
}

fn get_lease_timeout(watch: &LeaseWatch, timeouts: &Timeouts) -> Duration {
    watch.get_lease().map_or(RENEWAL_INTERVAL, Lease::get_renewal_interval) + timeouts.get_takeover_timeout()
}

/// The time from which this node may replace a leader that is blocked or has no followers, once its probe has passed.
pub(super) fn get_isolation_expiry(
    activity: &LeaderActivity,
    watch: &LeaseWatch,
    timeouts: &Timeouts,
) -> Option<Instant> {
    let lease_timeout = get_lease_timeout(watch, timeouts);
    // Every other node writes through the inbox while a leader has no followers. A node that has led leaves that leader
    // alone, or the two would replace each other in turn.
    // A blocked leader has tried every node that it reaches, so this one may be the only node whose reads work.
    let (may_replace, timeout) = match watch.get_lease().is_some_and(|lease| lease.is_blocked) {
        true => (!activity.is_impaired, lease_timeout),
        false => (!activity.was_deposed || is_planted(PlantedBug::DeposedLeaderReplacesSuccessor), lease_timeout * 2),
    };
    (watch.followerless_since.filter(|_| may_replace)).map(|since| (since + timeout).max(activity.blocked_until))
}

/// The earliest start of a round of reading the log after which this node may try, if the round finds no slot.
///
/// `startup_duration` counts towards the log's timeout, except for half a store timeout. Within that, a standby
/// that is taking over lands a fence. `ends_with_fence` says that the log shows such a takeover.
pub(super) fn get_acquisition_time(
    activity: &LeaderActivity,
    watch: &LeaseWatch,
    (startup_duration, ends_with_fence): (Duration, bool),
    timeouts: &Timeouts,
) -> Instant {
    let takeover_timeout = timeouts.get_takeover_timeout();
    let lease_timeout = get_lease_timeout(watch, timeouts);
    let has_holder_stopped = activity.has_holder_stopped(watch);
    let lease_expiry = if has_holder_stopped { Instant(0) } else { watch.changed_at + lease_timeout };
    let isolation_expiry = get_isolation_expiry(activity, watch, timeouts).filter(|_| activity.probe.has_passed(watch));
    let store_timeout = timeouts.get_store_timeout();
    let skipped_duration = if has_holder_stopped && !ends_with_fence { store_timeout * 2 } else { Duration::ZERO };
    let log_timeout = takeover_timeout - (skipped_duration + startup_duration).min(store_timeout * 5 / 2);
    lease_expiry.max(activity.seen_at + log_timeout).min(isolation_expiry.unwrap_or(Instant::NEVER))
}

/// The same while the leader may be of an unsupported release. It would go on as a follower, so it must have shown no
/// sign of life for two lease timeouts, or for one if its address refuses connections. A refusal alone may be a proxy's.
pub(super) fn get_upgrade_time(activity: &LeaderActivity, watch: &LeaseWatch, timeouts: &Timeouts) -> Instant {
    let lease_timeout = RENEWAL_INTERVAL + timeouts.get_takeover_timeout();
    let active_at = activity.seen_at.max(activity.denied_at).max(watch.changed_at);
    active_at + lease_timeout * if activity.is_absent { 1 } else { 2 }
}
