//! Limits the parts of the archive that are read at once, and chooses the next one.
//!
//! Half of the turns go to the earliest part in the log. Its watches then reach those that wait for the next part, so
//! watches at many positions merge into one group, and each part is read about once. The others go in the order of
//! arrival, so that no watch waits for all earlier ones to catch up.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use slotdb_format::ids::Position;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// Of each of the two kinds.
pub(crate) const TURN_COUNT: usize = 2;

/// The log after the first position, up to the second.
pub(crate) type PartRange = (Position, Position);

pub(crate) struct LoadTurns {
    earliest_permits: Semaphore,
    arrival_permits: Semaphore,
    waiting_parts: Mutex<BTreeSet<PartRange>>,
    changed: Notify,
}

/// A request for a turn, which is granted once it has a permit.
pub(crate) struct LoadTurn<'a> {
    turns: &'a LoadTurns,
    part: PartRange,
    permit: Option<SemaphorePermit<'a>>,
}

impl LoadTurns {
    pub fn new() -> Self {
        let [earliest_permits, arrival_permits] = [TURN_COUNT; 2].map(Semaphore::new);
        Self { earliest_permits, arrival_permits, waiting_parts: Mutex::default(), changed: Notify::new() }
    }

    /// At most one caller at a time may ask for `part`.
    pub async fn acquire_turn(&self, part: PartRange) -> LoadTurn<'_> {
        let mut turn = LoadTurn { turns: self, part, permit: None };
        self.waiting_parts.lock().insert(part);
        turn.permit = Some(tokio::select! {
            biased;
            permit = self.acquire_as_earliest(part) => permit,
            permit = self.arrival_permits.acquire() => permit.expect("the semaphore is never closed"),
        });
        self.remove_waiting_part(part);
        turn
    }

    /// A turn that no part waits for.
    pub fn try_acquire_spare_turn(&self, part: PartRange) -> Option<LoadTurn<'_>> {
        self.waiting_parts.lock().is_empty().then_some(())?;
        let permit = self.arrival_permits.try_acquire().or_else(|_| self.earliest_permits.try_acquire()).ok()?;
        Some(LoadTurn { turns: self, part, permit: Some(permit) })
    }

    async fn acquire_as_earliest(&self, part: PartRange) -> SemaphorePermit<'_> {
        loop {
            let changed = self.changed.notified();
            if self.waiting_parts.lock().first() == Some(&part)
                && let Ok(permit) = self.earliest_permits.try_acquire()
            {
                return permit;
            }
            changed.await;
        }
    }

    fn remove_waiting_part(&self, part: PartRange) {
        self.waiting_parts.lock().remove(&part);
        self.changed.notify_waiters();
    }
}

impl Drop for LoadTurn<'_> {
    fn drop(&mut self) {
        self.permit = None;
        self.turns.remove_waiting_part(self.part);
    }
}
