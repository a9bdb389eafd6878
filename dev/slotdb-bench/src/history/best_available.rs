//! Holds that name an event and a number of seats. All buyers want the same event, and the next one follows its sale.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotdb_format::model::{Allocation, Key, KeyPart, KeyRange, MutationResult, Name, Value};

use crate::workload::{Hold, SEATS_PER_ROW, Seats, WorkloadArgs};

pub const STADIUM_ROW_COUNT: u32 = 1000;
/// One buyer in this many abandons the seats, which then go to a later one.
const BUYERS_PER_ABANDONMENT: u64 = 16;
const ABANDONED_TTL_MS: u32 = 2_000;
const KEPT_TTL_MS: u32 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BestAvailable {
    pub cart_id: u64,
    pub event_id: u32,
    pub seat_count: u32,
    pub has_idempotency_key: bool,
    /// The row and the first seat that the client was told.
    pub granted: Option<[u32; 2]>,
}

impl BestAvailable {
    /// The event that is on sale `elapsed` after the start of the load.
    pub fn get_event_id(args: &WorkloadArgs, elapsed: Duration) -> u32 {
        let seat_count = f64::from(args.rate) * args.hold_share * elapsed.as_secs_f64() * args.seat_supply;
        (seat_count / f64::from(STADIUM_ROW_COUNT * SEATS_PER_ROW)) as u32
    }

    pub fn get_ttl_ms(&self) -> u32 {
        if (self.cart_id >> 32).is_multiple_of(BUYERS_PER_ABANDONMENT) { ABANDONED_TTL_MS } else { KEPT_TTL_MS }
    }

    pub fn to_allocation(self, pool: Name, value: Value) -> Allocation {
        let (ranges, ttl_ms) = (vec![KeyRange::prefix(self.event_id)], Some(self.get_ttl_ms().into()));
        Allocation { pool, ranges, count: self.seat_count, is_adjacent: true, value, ttl_ms }
    }

    /// The hold that has the same effect as a grant of these seats.
    pub fn to_hold(self, [row, first_seat]: [u32; 2]) -> Hold {
        Hold {
            cart_id: self.cart_id,
            seats: Seats { event_id: self.event_id, row, first_seat, seat_count: self.seat_count },
        }
    }

    /// The row and the first seat in `results`, unless they are not the adjacent seats that were requested.
    pub fn parse_results(self, results: &[MutationResult]) -> Option<[u32; 2]> {
        let [MutationResult::Keys(keys)] = results else { return None };
        let [_, KeyPart::Integer(row), KeyPart::Integer(seat)] = keys.first()?.to_parts().ok()?[..] else {
            return None;
        };
        let granted = [row.try_into().ok()?, seat.try_into().ok()?];
        (*keys == self.to_hold(granted).iter_keys().collect::<Vec<Key>>()).then_some(granted)
    }
}
