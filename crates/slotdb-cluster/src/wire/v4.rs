//! Peer protocol 4, that of release 0.4.0. It differs from version 5 in the ping, the heartbeat and the barrier.
//!
//! Release 0.3.0 has the same version number and layout. Only the marks that 0.4.0 hides in the first two tell the
//! two apart.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::{LogCursor, LogHead};
use slotdb_format::time::Instant;
use slotdb_txn::WriteSummary;

use super::fields::deserialize_duration;
use super::{CreditGrant, PeerMessage};

/// Release 0.4.0 always sets this bit of a heartbeat's `resend_token`.
const RELEASE_FLAG: u64 = 1 << 63;
/// In the bits from the last of these up, it also reports which of its requests to the store fail.
const BLOCKED_FLAG: u64 = 1 << 62;
const LOWEST_FLAG: u64 = 1 << 59;
/// Release 0.4.0 adds this to the `interval` of a ping, which is otherwise whole milliseconds.
const RELEASE_MARK_NANOS: u64 = 1;

/// The sender has release 0.3.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has release 0.3.0")]
pub struct OlderRelease;

/// See [`super::Heartbeat`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    ping_sent_at: Instant,
    cursor: Option<LogCursor>,
    current_at: Option<Instant>,
    #[serde(deserialize_with = "deserialize_duration")]
    stall: Duration,
    next_slot: SlotNumber,
    rank: u32,
    standby_addresses: Vec<String>,
    is_checkpointer: bool,
    follower_count: u32,
    #[serde(deserialize_with = "deserialize_duration")]
    store_silence: Duration,
    relay_address: Option<String>,
    #[serde(deserialize_with = "deserialize_duration")]
    put_latency: Duration,
    #[serde(deserialize_with = "deserialize_duration")]
    longest_delay: Duration,
    grant: CreditGrant,
}

/// See [`super::Barrier`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    requested_at: Instant,
    committed_position: Position,
    uncommitted: Option<(LogHead, Arc<WriteSummary>)>,
}

/// The form of `message` on a link of version 4. `None` if that version has no such message.
pub fn encode_message(message: PeerMessage) -> Option<PeerMessage> {
    use PeerMessage::*;
    Some(match message {
        Ping { address, position, sent_at, interval } => {
            Ping { address, position, sent_at, interval: interval + Duration::from_nanos(RELEASE_MARK_NANOS) }
        }
        Heartbeat(heartbeat) => V4Heartbeat(Box::new((*heartbeat).into())),
        Barrier(super::Barrier { requested_at, committed_position, uncommitted, .. }, keys) => {
            V4Barrier(self::Barrier { requested_at, committed_position, uncommitted }, keys)
        }
        Forward { .. }
        | RequestBarrier { .. }
        | NotLeader { .. }
        | Committed { .. }
        | Subscribe { .. }
        | Subscribed
        | PreVote { .. }
        | TakingOver { .. }
        | NotReceiving
        | Receiving
        | RequestLogTime { .. }
        | LogTime { .. }
        | AdvanceLog { .. }
        | Uncommitted { .. }
        | Confirmed { .. }
        | ReportLoad(_)
        | AssignLoad(_)
        | ReportUsage(_)
        | ReserveKeys { .. }
        | Reservation { .. }
        | ReportAccess(_)
        | ClockVote { .. } => message,
        _ => return None,
    })
}

/// The inverse of [`encode_message`].
pub fn decode_message(mut message: PeerMessage) -> Result<PeerMessage, OlderRelease> {
    if let PeerMessage::Ping { interval, .. } = &mut message {
        if u64::from(interval.subsec_nanos()) % 1000 != RELEASE_MARK_NANOS {
            return Err(OlderRelease);
        }
        *interval -= Duration::from_nanos(RELEASE_MARK_NANOS);
    }
    match message {
        PeerMessage::V4Heartbeat(heartbeat) => Ok(PeerMessage::Heartbeat(Box::new((*heartbeat).try_into()?))),
        PeerMessage::V4Barrier(Barrier { requested_at, committed_position, uncommitted }, keys) => {
            let barrier = super::Barrier { requested_at, committed_position, uncommitted, written_heads: Vec::new() };
            Ok(PeerMessage::Barrier(barrier, keys))
        }
        message => Ok(message),
    }
}

impl From<super::Heartbeat> for Heartbeat {
    fn from(heartbeat: super::Heartbeat) -> Self {
        let flags = RELEASE_FLAG | (u64::from(heartbeat.is_blocked) * BLOCKED_FLAG);
        Self {
            ping_sent_at: heartbeat.ping_sent_at,
            cursor: heartbeat.cursor,
            current_at: heartbeat.current_at,
            stall: heartbeat.stall,
            next_slot: heartbeat.next_slot,
            rank: heartbeat.rank,
            standby_addresses: heartbeat.standby_addresses,
            is_checkpointer: heartbeat.is_checkpointer,
            follower_count: heartbeat.follower_count,
            // A standby of release 0.4.0 then tests its own access once `stall` is long.
            store_silence: Duration::ZERO,
            relay_address: heartbeat.relay_address,
            put_latency: heartbeat.put_latency,
            longest_delay: heartbeat.longest_delay,
            grant: CreditGrant { resend_token: heartbeat.grant.resend_token | flags, ..heartbeat.grant },
        }
    }
}

impl TryFrom<Heartbeat> for super::Heartbeat {
    type Error = OlderRelease;

    fn try_from(heartbeat: Heartbeat) -> Result<Self, OlderRelease> {
        if heartbeat.grant.resend_token & RELEASE_FLAG == 0 {
            return Err(OlderRelease);
        }
        Ok(Self {
            ping_sent_at: heartbeat.ping_sent_at,
            cursor: heartbeat.cursor,
            current_at: heartbeat.current_at,
            stall: heartbeat.stall,
            next_slot: heartbeat.next_slot,
            rank: heartbeat.rank,
            standby_addresses: heartbeat.standby_addresses,
            is_checkpointer: heartbeat.is_checkpointer,
            follower_count: heartbeat.follower_count,
            relay_address: heartbeat.relay_address,
            put_latency: heartbeat.put_latency,
            longest_delay: heartbeat.longest_delay,
            longest_delay_age: None,
            grant: CreditGrant { resend_token: heartbeat.grant.resend_token % LOWEST_FLAG, ..heartbeat.grant },
            has_peer_route: false,
            is_blocked: heartbeat.grant.resend_token & BLOCKED_FLAG != 0,
            node_addresses: Vec::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::codec::{decode_value, encode_value};

    use super::*;

    fn decode_bytes(bytes: &[u8]) -> Result<PeerMessage, OlderRelease> {
        decode_message(decode_value(bytes).unwrap())
    }

    /// The variant index, 13 fields of which four are durations, and the grant.
    fn create_heartbeat_bytes(resend_token: u64) -> Vec<u8> {
        [&[4][..], &[0; 17], &encode_value(&(9_usize, resend_token))].concat()
    }

    #[test]
    fn resend_token_has_the_flags_of_the_release_and_of_a_blocked_leader() {
        let grant = CreditGrant { limit: 9, resend_token: 7 };
        for is_blocked in [false, true] {
            let message =
                PeerMessage::Heartbeat(Box::new(crate::wire::Heartbeat { grant, is_blocked, ..Default::default() }));
            let token = 1 << 63 | u64::from(is_blocked) << 62 | 7;
            assert_eq!(encode_value(&encode_message(message.clone()).unwrap()), create_heartbeat_bytes(token));
            for other_flags in [0, 1 << 61, 1 << 59] {
                assert_eq!(decode_bytes(&create_heartbeat_bytes(token | other_flags)), Ok(message.clone()));
            }
        }
    }

    #[test]
    fn barrier_has_no_written_heads() {
        let create_message = |written_heads| {
            let (requested_at, committed_position) = (Instant(5), Position(6));
            let barrier = crate::wire::Barrier { requested_at, committed_position, uncommitted: None, written_heads };
            PeerMessage::Barrier(barrier, Default::default())
        };
        let (message, bytes) = (create_message(vec![LogHead::default().into()]), [3, 5, 6, 0, 0]);
        assert_eq!(encode_value(&encode_message(message).unwrap()), bytes);
        assert_eq!(decode_bytes(&bytes), Ok(create_message(Vec::new())));
    }

    #[test]
    fn ping_has_the_mark_of_its_release() {
        let interval = Duration::from_millis(10);
        let ping = PeerMessage::Ping { address: String::new(), position: Position(0), sent_at: Instant(0), interval };
        let bytes = encode_value(&(0_u8, "", 0_u8, 0_u8, Duration::from_nanos(10_000_001)));
        assert_eq!(encode_value(&encode_message(ping.clone()).unwrap()), bytes);
        assert_eq!(decode_bytes(&bytes), Ok(ping.clone()));
        assert_eq!(decode_message(ping), Err(OlderRelease));
    }

    #[test]
    fn heartbeat_without_the_release_flag_is_refused() {
        assert_eq!(decode_bytes(&create_heartbeat_bytes(7)), Err(OlderRelease));
    }
}
