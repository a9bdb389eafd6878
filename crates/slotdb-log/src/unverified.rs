//! Bounds the slots that a reader or a takeover collects before it checks the floor, which lets the tail release them.

pub(crate) const MAX_UNVERIFIED_SLOTS: u64 = 512;
/// It includes the reads in flight, at the mean size of the slots found.
pub(crate) const MAX_UNVERIFIED_BYTES: u64 = 256 << 20;

/// The slots that were found since the last floor check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct UnverifiedSlots {
    pub slot_count: u64,
    pub byte_count: u64,
}

impl UnverifiedSlots {
    pub fn record_slot(&mut self, byte_count: usize) {
        self.slot_count += 1;
        self.byte_count += byte_count as u64;
    }

    pub fn estimate_bytes(&self, in_flight_count: usize) -> u64 {
        in_flight_count as u64 * self.byte_count / self.slot_count.max(1)
    }

    /// Whether another read may start beside `in_flight_count` others.
    pub fn has_capacity(&self, in_flight_count: usize, max_slot_count: u64) -> bool {
        self.slot_count + (in_flight_count as u64) < max_slot_count
            && self.byte_count + self.estimate_bytes(in_flight_count) < MAX_UNVERIFIED_BYTES
    }
}
