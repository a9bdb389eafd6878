//! The oracle of the mirror's model: what may have been revealed, and the last promotion.

use std::collections::BTreeSet;

use slotdb_format::ids::EpochId;
use slotdb_format::log::BatchHeader;
use slotdb_format::time::Timestamp;

use super::bounds::Event;
use super::claim::Claim;
use crate::oracle::{CheckResult, require};

/// Identifies a batch in both logs. It is the batch's log time, which a copy keeps, and increases with the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub Timestamp);

impl BatchId {
    pub fn new(batch_index: usize, epoch_id: EpochId, region: usize, folds_insert: bool) -> Self {
        let (claim_slot, node_id) = (epoch_id.claim_slot.0 as u8, epoch_id.node_id.0 as u8);
        let bytes = [0, 0, 0, batch_index as u8, claim_slot, node_id, region as u8, folds_insert.into()];
        Self(Timestamp(u64::from_be_bytes(bytes)))
    }

    pub fn from_header(header: &BatchHeader) -> Self {
        Self(header.head.time)
    }

    /// Where the batch was first written.
    pub fn get_region(self) -> usize {
        self.0.0.to_be_bytes()[6].into()
    }

    pub fn folds_insert(self) -> bool {
        self.0.0.to_be_bytes()[7] == 1
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// A batch counts as revealed as soon as the rules would let any node apply it.
    pub revealed: Vec<BatchId>,
    /// That of the last promotion, as is `fork_count`.
    pub view: u8,
    fork_count: usize,
    /// That of the last lossy promotion. Nothing is promised about what lower views reveal after it.
    pub lossy_view: u8,
    /// The region whose inbox has the acknowledged insert.
    pub insert_region: Option<usize>,
    pub events: BTreeSet<Event>,
}

impl History {
    pub fn reveal_batches(&mut self, view: u8, batches: &[BatchHeader]) -> CheckResult {
        if view < self.lossy_view {
            return Ok(());
        }
        let (position, fork_count) = (batches.len(), self.fork_count);
        let is_fenced = view >= self.view || position <= fork_count;
        require!(is_fenced, Durability, "view {view} reveals position {position}, past the fork at {fork_count}");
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

    /// `batches` are those before `claim`, which is the first valid one of its view.
    pub fn record_promotion(&mut self, claim: &Claim, batches: &[BatchHeader]) -> CheckResult {
        if claim.is_lossy {
            self.events.extend((batches.len() < self.revealed.len()).then_some(Event::Loss));
            self.revealed.truncate(batches.len());
            (self.lossy_view, self.insert_region) = (claim.view, None);
        }
        require!(self.is_complete(batches), Durability, "the promotion to view {} loses a write", claim.view);
        (self.view, self.fork_count) = (claim.view, batches.len());
        self.events.insert(Event::Promotion { view: claim.view, fork_count: batches.len() });
        Ok(())
    }

    /// Whether `batches` have everything that was revealed or acknowledged.
    pub fn is_complete(&self, batches: &[BatchHeader]) -> bool {
        let batch_ids = batches.iter().map(BatchId::from_header);
        batch_ids.take(self.revealed.len()).eq(self.revealed.iter().copied()) && self.is_insert_folded(batches)
    }

    pub fn is_insert_folded(&self, batches: &[BatchHeader]) -> bool {
        self.insert_region.is_none() || batches.iter().any(|header| BatchId::from_header(header).folds_insert())
    }

    /// `expected_count` batches were revealed when the read started, and it includes `batch_count`.
    pub fn check_read(&mut self, view: u8, batch_count: usize, expected_count: usize) -> CheckResult {
        require!(
            view < self.lossy_view || batch_count >= expected_count,
            Linearizability,
            "a strong read in view {view} ends at position {batch_count}, before {expected_count}"
        );
        self.events.insert(Event::StrongRead { view });
        Ok(())
    }
}
