//! What the processes have acknowledged or applied. It judges them by that alone, and knows no rule of the protocol.

use std::collections::BTreeMap;

use slotdb_format::ids::{EpochId, Position};
use slotdb_format::log::{BatchHeader, LogHead, Slot};

use crate::oracle::{CheckResult, require};

#[derive(Clone, Copy, Debug, Hash)]
struct Claim {
    predecessor: Option<EpochId>,
    start: Position,
    is_zonal: bool,
    /// A process has acted on the claim as a valid one.
    is_used: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    claims: BTreeMap<EpochId, Claim>,
    /// Every batch that any process has acknowledged or applied.
    batches: BTreeMap<Position, (EpochId, LogHead)>,
}

impl History {
    /// Call it when a process sends `slot`.
    pub fn record_claim(&mut self, slot: &Slot) {
        if let &Slot::Claim { header, start, predecessor, zonal, .. } = slot {
            let claim = Claim { predecessor, start: start.position, is_zonal: zonal.is_some(), is_used: false };
            self.claims.entry(header.epoch_id).or_insert(claim);
        }
    }

    pub fn is_used(&self, epoch_id: EpochId) -> bool {
        self.claims[&epoch_id].is_used
    }

    /// Call it when a process acts on the epoch as one that has taken effect.
    pub fn record_epoch(&mut self, epoch_id: EpochId) -> CheckResult {
        let mut next_id = Some(epoch_id);
        while let Some(claim) = next_id.map(|id| self.claims.get_mut(&id).expect("an epoch has a claim")) {
            (claim.is_used, next_id) = (true, claim.predecessor);
        }
        let mut previous_id = None;
        for (&id, claim) in self.claims.iter().filter(|(_, claim)| claim.is_used) {
            require!(claim.predecessor == previous_id, LogOrder, "epoch {id:?} does not follow {previous_id:?}");
            let lost = self.batches.range(claim.start.next()..).find(|(_, (owner_id, _))| *owner_id < id);
            require!(lost.is_none(), Durability, "epoch {id:?} starts before the applied batch {lost:?}");
            previous_id = Some(id);
        }
        Ok(())
    }

    pub fn record_batch(&mut self, batch: &BatchHeader) -> CheckResult {
        let (_, head) = *self.batches.entry(batch.head.position).or_insert((batch.epoch_id, batch.head));
        require!(head == batch.head, Durability, "two batches were applied at position {}", head.position);
        self.record_epoch(batch.epoch_id)
    }

    /// The highest position that any process has acknowledged or applied.
    pub fn get_position(&self) -> Position {
        self.batches.last_key_value().map_or(Position(0), |(position, _)| *position)
    }

    /// The epochs that have taken effect, in log order, and whether each has zonal buckets.
    pub fn iter_epochs(&self) -> impl DoubleEndedIterator<Item = (EpochId, bool)> {
        self.claims.iter().filter(|(_, claim)| claim.is_used).map(|(id, claim)| (*id, claim.is_zonal))
    }
}
