//! When the leader deletes the inbox objects that it has folded.
//!
//! Every search reads every object, so they are deleted at once if the store allows it. Some stores refuse to
//! delete an object within a second of its PUT. After a failure, deletes therefore wait that long, except for
//! occasional ones whose success ends the waiting. A store that stalls or refuses all deletes gets few requests.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, KEY_WRITE_INTERVAL};

use crate::node::effects::Effects;
use crate::node::operation::InboxDelete;

/// A deferred delete that has failed counts as in flight for another `KEY_WRITE_INTERVAL`.
const MAX_DELETES_IN_FLIGHT: usize = 64;

#[derive(Default)]
pub(crate) struct InboxDeletes {
    due: VecDeque<InboxName>,
    deferred: VecDeque<(Instant, InboxName)>,
    /// The shortest time between two deletes that are not deferred.
    immediate_interval: Duration,
    next_immediate_at: Instant,
    in_flight_count: usize,
    /// When each failed delete stops counting as in flight.
    failed_until: VecDeque<Instant>,
}

impl InboxDeletes {
    pub fn add_object(&mut self, now: Instant, name: InboxName) {
        if now >= self.next_immediate_at {
            self.next_immediate_at = now + self.immediate_interval;
            self.due.push_back(name);
        } else {
            self.deferred.push_back((now + KEY_WRITE_INTERVAL, name));
        }
    }

    pub fn poll_delete(&mut self, now: Instant, effects: &mut Effects) -> Option<InboxDelete> {
        while self.failed_until.pop_front_if(|time| *time <= now).is_some() {}
        if self.in_flight_count + self.failed_until.len() >= MAX_DELETES_IN_FLIGHT {
            return None;
        }
        let delete = match self.deferred.pop_front_if(|(due_at, _)| effects.poll_deadline(now, *due_at)) {
            Some((_, name)) => InboxDelete { name, is_deferred: true },
            None => InboxDelete { name: self.due.pop_front()?, is_deferred: false },
        };
        self.in_flight_count += 1;
        Some(delete)
    }

    /// A delete that has failed is repeated.
    pub fn record_result(&mut self, now: Instant, delete: InboxDelete, is_deleted: bool) {
        self.in_flight_count -= 1;
        if !is_deleted {
            self.failed_until.extend(delete.is_deferred.then_some(now + KEY_WRITE_INTERVAL));
            (self.immediate_interval, self.next_immediate_at) = (KEY_WRITE_INTERVAL, now + KEY_WRITE_INTERVAL);
            self.deferred.push_back((now + KEY_WRITE_INTERVAL, delete.name));
        } else if !delete.is_deferred {
            self.immediate_interval /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::NodeId;

    use super::*;

    /// Folds one object in each 10 ms of `steps`, 100 ms after its PUT. Returns the numbers of deletes that the
    /// store refused because the object was younger than `min_age_ms`, and of those that were deferred.
    fn count_deletes(deletes: &mut InboxDeletes, steps: std::ops::Range<u64>, min_age_ms: u64) -> [usize; 2] {
        let (mut effects, mut counts) = (Effects::default(), [0, 0]);
        for step in steps {
            let now = Instant(step * 10_000);
            deletes.add_object(now, InboxName { node_id: NodeId(1), number: step });
            while let Some(delete) = deletes.poll_delete(now, &mut effects) {
                let is_deleted = (step - delete.name.number) * 10 + 100 >= min_age_ms;
                deletes.record_result(now, delete, is_deleted);
                counts = [counts[0] + usize::from(!is_deleted), counts[1] + usize::from(delete.is_deferred)];
            }
        }
        counts
    }

    #[test]
    fn store_that_stalls_or_refuses_every_delete_gets_few_requests() {
        let mut deletes = InboxDeletes::default();
        (0..5000).for_each(|number| deletes.add_object(Instant(0), InboxName { node_id: NodeId(1), number }));
        let stalled = std::iter::from_fn(|| deletes.poll_delete(Instant(0), &mut Effects::default()));
        assert_eq!(stalled.count(), MAX_DELETES_IN_FLIGHT);
        let mut deletes = InboxDeletes::default();
        count_deletes(&mut deletes, 0..3000, u64::MAX);
        let [refused_count, _] = count_deletes(&mut deletes, 3000..3100, u64::MAX);
        assert_eq!(refused_count, MAX_DELETES_IN_FLIGHT);
    }

    #[test]
    fn deletes_wait_only_while_the_store_refuses_early_ones() {
        let mut deletes = InboxDeletes::default();
        assert_eq!(count_deletes(&mut deletes, 0..1000, 0), [0, 0]);
        assert_eq!(count_deletes(&mut deletes, 1000..4000, 1000), [30, 2900]);
        count_deletes(&mut deletes, 4000..4500, 0);
        assert_eq!(count_deletes(&mut deletes, 4500..5000, 0), [0, 0]);
    }
}
