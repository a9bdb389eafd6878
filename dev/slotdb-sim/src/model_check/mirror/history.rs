//! The oracle of the mirror's model: what may have been revealed, and the promotion.

use std::collections::BTreeSet;

use slotdb_format::ids::EpochId;
use slotdb_format::log::BatchHeader;
use slotdb_format::time::Timestamp;

use super::bounds::Event;
use crate::oracle::{CheckResult, require};

/// Identifies a batch in both logs. It is the batch's log time, which a copy keeps, and increases with the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub Timestamp);

impl BatchId {
    pub fn new(batch_index: usize, epoch_id: EpochId, region: usize) -> Self {
        let (claim_slot, node_id) = (epoch_id.claim_slot.0 as u8, epoch_id.node_id.0 as u8);
        let bytes = [0, 0, 0, 0, batch_index as u8, claim_slot, node_id, region as u8];
        Self(Timestamp(u64::from_be_bytes(bytes)))
    }

    pub fn from_header(header: &BatchHeader) -> Self {
        Self(header.head.time)
    }

    /// Where the batch was first written.
    pub fn get_region(self) -> usize {
        self.0.0.to_be_bytes()[7].into()
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// A batch counts as revealed as soon as the rules would let any node answer with it.
    pub revealed: Vec<BatchId>,
    /// Set by the promotion.
    fork_count: Option<usize>,
    /// The promotion has accepted loss, so nothing is promised about what view 0 reveals after it.
    is_lossy: bool,
    pub events: BTreeSet<Event>,
}

impl History {
    pub fn reveal_batches(&mut self, view: u32, batches: &[BatchHeader]) -> CheckResult {
        if view == 0 && self.is_lossy {
            return Ok(());
        }
        let (position, fork_count) = (batches.len(), self.fork_count);
        let is_fenced = view > 0 || fork_count.is_none_or(|fork_count| position <= fork_count);
        require!(is_fenced, Durability, "view 0 reveals position {position}, past the fork at {fork_count:?}");
        for (batch_index, batch_id) in batches.iter().map(BatchId::from_header).enumerate() {
            if batch_index == self.revealed.len() {
                self.revealed.push(batch_id);
                self.events.insert(Event::Reveal { view, position: batch_index + 1 });
            }
            let is_same = self.revealed[batch_index] == batch_id;
            require!(is_same, LogOrder, "two batches are revealed at position {}", batch_index + 1);
        }
        Ok(())
    }

    /// `batches` are those before the valid claim in mode `Promoting`.
    pub fn record_promotion(&mut self, batches: &[BatchHeader], is_lossy: bool) -> CheckResult {
        if is_lossy {
            self.events.extend((batches.len() < self.revealed.len()).then_some(Event::Loss));
            self.revealed.truncate(batches.len());
        }
        let kept_ids = batches.iter().map(BatchId::from_header).take(self.revealed.len());
        require!(kept_ids.eq(self.revealed.iter().copied()), Durability, "the promotion loses a write");
        (self.fork_count, self.is_lossy) = (Some(batches.len()), is_lossy);
        self.events.insert(Event::Promotion { fork_count: batches.len() });
        Ok(())
    }

    /// `expected_count` batches were revealed when the read started, and it includes `batch_count`.
    pub fn check_read(&mut self, view: u32, batch_count: usize, expected_count: usize) -> CheckResult {
        require!(
            (view == 0 && self.is_lossy) || batch_count >= expected_count,
            Linearizability,
            "a strong read in view {view} ends at position {batch_count}, before {expected_count}"
        );
        self.events.insert(Event::StrongRead { view });
        Ok(())
    }
}
