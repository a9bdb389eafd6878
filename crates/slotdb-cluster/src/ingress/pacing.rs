//! How often one node writes to the inbox and forwards to the leader. A large cluster needs longer
//! intervals, which bound the totals that the store and the leader see.

use std::time::Duration;

use slotdb_format::log::LogCursor;

const MIN_INBOX_INTERVAL: Duration = Duration::from_millis(8);
/// All nodes together write about 800 inbox objects a second at most.
const INBOX_INTERVAL_PER_NODE: Duration = Duration::from_micros(1250);
const MAX_INBOX_INTERVAL: Duration = Duration::from_millis(250);
/// Up to this many followers forward each submission at once.
const MAX_UNPACED_FOLLOWERS: usize = 8;
/// In a larger cluster a relay, and the leader, each get about this many messages a second from all their senders.
const MAX_RECEIVED_MESSAGE_RATE: u32 = 8000;
/// Up to this many followers, the wait for that rate is shorter than the way through a relay.
pub(crate) const MAX_DIRECT_SENDERS: usize = 32;
/// With this much in flight, a packet for each submission would cost the leader more than a short wait costs them.
const BUSY_BYTES: usize = 480 << 10;
const BUSY_FORWARD_INTERVAL: Duration = Duration::from_millis(1);

/// Shortens `interval`, which is small beside a regional commit, while the epoch of `cursor` commits in zonal buckets.
pub(crate) fn scale_to_commit_latency(interval: Duration, cursor: &LogCursor) -> Duration {
    let is_zonal = cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some());
    if is_zonal { interval.min(BUSY_FORWARD_INTERVAL) } else { interval }
}

#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    /// The shortest time between two inbox objects.
    pub inbox_interval: Duration,
    /// The shortest time between two runs of forwarded submissions.
    pub forward_interval: Duration,
    /// How long a submission may wait for the node's thread at no further cost.
    pub poll_interval: Duration,
}

impl Pacing {
    pub fn new(follower_count: usize, is_leader: bool, in_flight_bytes: usize, cursor: &LogCursor) -> Self {
        let node_count = (follower_count as u32).saturating_add(1);
        Self {
            inbox_interval: (INBOX_INTERVAL_PER_NODE * node_count).clamp(MIN_INBOX_INTERVAL, MAX_INBOX_INTERVAL),
            poll_interval: if in_flight_bytes >= BUSY_BYTES { BUSY_FORWARD_INTERVAL } else { Duration::ZERO },
            forward_interval: match () {
                () if is_leader => Duration::ZERO,
                () if follower_count > MAX_UNPACED_FOLLOWERS => {
                    let sender_count =
                        if follower_count > MAX_DIRECT_SENDERS { follower_count.isqrt() } else { follower_count };
                    let interval = Duration::from_secs(sender_count as u64) / MAX_RECEIVED_MESSAGE_RATE;
                    scale_to_commit_latency(interval.max(BUSY_FORWARD_INTERVAL), cursor)
                }
                () if in_flight_bytes >= BUSY_BYTES => BUSY_FORWARD_INTERVAL,
                () => Duration::ZERO,
            },
        }
    }
}
