//! The witness object, which changes only by `If-Match`, and the PUTs of it that are in flight.

use std::collections::BTreeSet;

use slotdb_format::ids::SlotNumber;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    Promoted { is_lossy: bool },
    Synchronized,
    Detached,
}

/// A node replaces a record only with one that is greater in the derived order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub view: u8,
    pub claim_slot: SlotNumber,
    pub status: Status,
}

#[derive(Clone, Debug, Hash)]
pub struct Witness {
    pub record: Record,
    /// Each is conditional on `record`, and may land at any later time. No sender waits for the response.
    pub puts: BTreeSet<Record>,
}

impl Witness {
    pub fn new(claim_slot: SlotNumber, status: Status) -> Self {
        Self { record: Record { view: 0, claim_slot, status }, puts: BTreeSet::new() }
    }

    /// The condition of every other PUT in flight then fails.
    pub fn land_put(&mut self, record: Record) {
        *self = Self { record, puts: BTreeSet::new() };
    }
}
