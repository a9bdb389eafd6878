//! The event queue. Events run in order of true time, and of insertion at equal times.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::time::Instant;

pub struct EventQueue<E> {
    now: Instant,
    insertion_count: u64,
    events: BTreeMap<(Instant, u64), Box<E>>,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self { now: Instant(0), insertion_count: 0, events: BTreeMap::new() }
    }
}

impl<E> EventQueue<E> {
    pub fn get_time(&self) -> Instant {
        self.now
    }

    pub fn schedule_after(&mut self, delay: Duration, event: E) {
        self.schedule_at(self.now + delay, event);
    }

    pub fn schedule_at(&mut self, time: Instant, event: E) {
        self.insertion_count += 1;
        self.events.insert((time.max(self.now), self.insertion_count), Box::new(event));
    }

    /// Advances to the next event, or to `deadline` if no event is due by then.
    pub fn pop_event(&mut self, deadline: Instant) -> Option<E> {
        let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline) else {
            self.now = self.now.max(deadline);
            return None;
        };
        self.now = entry.key().0;
        Some(*entry.remove())
    }
}
