//! Serves the watches whose positions are in the node's memory, off the node's thread.
//!
//! A watch first catches up, in one pass over the batches that it shares with all that have arrived meanwhile. It then
//! joins the current set, which matches each new batch once. A stream stays there and is *live*; a plain read waits for
//! its first change. A page that is large or needs a load ends the request, and a [`crate::ReadJob`] builds it.
//!
//! Invariant: when a progress message is sent, every live stream has been sent all its changes up to that position.

mod delivery;
mod range_index;
#[cfg(test)]
mod tests;
pub(crate) mod update;
mod watch_set;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::MAX_WATCH_WAIT;
use slotdb_format::model::{InvalidInput, ReadResponse};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_txn::Catalog;

use self::delivery::Delivery;
pub use self::delivery::{PageKind, WatchSink};
use self::update::{WatchRequests, WatchUpdate};
use self::watch_set::{WatchId, WatchSet};
use crate::ReadRetry;

/// The effects of old batches that one step matches, which delays the current watches by about a millisecond. A watch
/// that is behind by fewer catches up in the step in which it arrives.
const STEP_EFFECTS: usize = 8192;

/// What a `ClientRequest::OpenWatch` adds to a read.
#[derive(Clone, Copy)]
pub(crate) struct WatchStream {
    /// The size of the pages that may still be pushed.
    pub window_bytes: usize,
    /// The client has been told that progress messages apply to it.
    pub is_live: bool,
}

pub struct WatchHub {
    step_effects: usize,
    /// The batches that a set has yet to match. `None` while there is no watch.
    log: Option<WatchUpdate>,
    /// That of the last step.
    catalog: Option<Arc<Catalog>>,
    /// At the end of the log after each step.
    current: WatchSet,
    /// The pass that is under way, and the watches for the next one.
    catching_up: WatchSet,
    waiting: WatchSet,
    /// Of the plain reads in `current`.
    deadlines: BTreeSet<(Instant, WatchId)>,
}

impl Default for WatchHub {
    fn default() -> Self {
        Self::new(STEP_EFFECTS)
    }
}

impl WatchHub {
    /// `step_effects` must be positive.
    pub fn new(step_effects: usize) -> Self {
        let [current, catching_up, waiting] = Default::default();
        Self { step_effects, log: None, catalog: None, current, catching_up, waiting, deadlines: BTreeSet::new() }
    }

    /// An idle hub ignores an update unless [`WatchUpdate::has_reads`].
    pub fn is_idle(&self) -> bool {
        self.log.is_none()
    }

    /// How many watches are catching up, and how far the latest is behind in log time.
    pub fn measure_lag(&self) -> (usize, Duration) {
        let measure_lag = |log: &WatchUpdate| Some(log.snapshot.get_time().0 - log.batches.front()?.time.0);
        let lag = Duration::from_millis(self.log.as_ref().and_then(measure_lag).unwrap_or(0));
        (self.catching_up.count_watches() + self.waiting.count_watches(), lag)
    }

    pub fn handle_update(&mut self, update: WatchUpdate) {
        match &mut self.log {
            Some(log) => log.merge_update(update),
            None => self.log = update.has_reads().then_some(update),
        }
    }

    /// Call it after each run of updates, and at the deadline that it returns.
    pub fn run_step(&mut self, now: Instant, sink: &mut dyn WatchSink) -> Instant {
        let Some(mut log) = self.log.take() else { return Instant::NEVER };
        let WatchRequests { opened, progress_reads, closed, is_reset } = log.take_requests();
        let delivery = &mut Delivery { sink, snapshot: &log.snapshot, pushed_connections: BTreeSet::new() };
        let end = (log.snapshot.get_position(), log.snapshot.get_time());
        self.release_watches(&log, is_reset, delivery);
        self.advance_current(&log, delivery);
        for connection_id in std::mem::take(&mut delivery.pushed_connections) {
            delivery.sink.send_progress(connection_id, end.0, end.1);
        }
        match is_reset {
            true => opened.into_iter().for_each(|read| delivery.sink.retry_read(Box::new(read))),
            false => self.open_watches(opened, &log, delivery),
        }
        // A client that has sent a watch and then such a read finds the watch open, unless it is far behind.
        for (read, result) in progress_reads {
            match is_reset {
                true => delivery.sink.retry_read(Box::new(read)),
                false => delivery.respond(&read, Ok(ReadResponse { position: end.0, time: end.1, result })),
            }
        }
        if self.catching_up.count_watches() == 0 {
            self.catching_up = std::mem::take(&mut self.waiting);
        }
        let mut catching_up = std::mem::take(&mut self.catching_up);
        self.catch_up(&mut catching_up, self.step_effects, &log, delivery);
        self.catching_up = catching_up;
        for (connection_id, request_id) in closed {
            for set in [&mut self.current, &mut self.catching_up, &mut self.waiting] {
                let ids = request_id
                    .map_or_else(|| set.list_connection_watches(connection_id), |id| vec![(connection_id, id)]);
                for read in ids.into_iter().filter_map(|id| set.remove_watch(id)) {
                    delivery.end_watch(&read, (Position(0), end.1));
                }
            }
        }
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_first();
            self.current.remove_watch(id).into_iter().for_each(|read| delivery.end_watch(&read, end));
        }

        let late_sets = [&self.catching_up, &self.waiting].into_iter().filter(|set| set.count_watches() > 0);
        let late_position = late_sets.map(|set| set.position).min();
        while log.batches.pop_front_if(|batch| batch.get_last_position() <= late_position.unwrap_or(end.0)).is_some() {}
        if late_position.is_none() && self.current.count_watches() == 0 {
            self.deadlines.clear();
            return Instant::NEVER;
        }
        self.log = Some(log);
        late_position.map(|_| now).or(self.deadlines.first().map(|(deadline, _)| *deadline)).unwrap_or(Instant::NEVER)
    }

    /// Gives up the watches that have missed a batch or lost a table, and all of them if `is_reset`.
    fn release_watches(&mut self, log: &WatchUpdate, is_reset: bool, delivery: &mut Delivery<'_>) {
        let catalog = log.snapshot.get_catalog();
        let has_new_catalog = self.catalog.replace(catalog.clone()).is_none_or(|last| !Arc::ptr_eq(&last, catalog));
        let current_end = (self.current.position, self.current.time);
        let sets = [
            (&mut self.current, current_end),
            (&mut self.catching_up, Default::default()),
            (&mut self.waiting, Default::default()),
        ];
        for (set, end) in sets {
            let has_gap = set.position < log.get_start() && !is_planted(PlantedBug::PushSkipsGap);
            if is_reset || has_gap {
                set.take_watches().for_each(|read| delivery.release_watch(read, end));
            }
            for id in if has_new_catalog { set.list_dropped_watches(catalog) } else { Vec::new() } {
                set.remove_watch(id).into_iter().for_each(|read| delivery.release_watch(read, end));
            }
        }
    }

    fn advance_current(&mut self, log: &WatchUpdate, delivery: &mut Delivery<'_>) {
        let start = (self.current.position, self.current.time);
        if self.current.count_watches() > 0 {
            log.iter_batches_after(start.0).for_each(|batch| _ = self.current.match_batch(batch));
            let deadlines = &mut self.deadlines;
            self.current.deliver_matches(false, |matches, watches| {
                // Every plain read ends with this page.
                if !deadlines.is_empty() {
                    watches.values().for_each(|read| _ = deadlines.remove(&get_deadline(read)));
                }
                delivery.deliver_group(start, matches, watches)
            });
        }
        (self.current.position, self.current.time) = (log.snapshot.get_position(), log.snapshot.get_time());
    }

    fn open_watches(&mut self, reads: Vec<ReadRetry>, log: &WatchUpdate, delivery: &mut Delivery<'_>) {
        if reads.is_empty() {
            return;
        }
        let (mut effect_count, mut near) = (0, WatchSet::default());
        let far_batch = log.batches.iter().rev().find(|batch| {
            effect_count += 1 + batch.entries.get_effect_locations().len();
            effect_count > self.step_effects
        });
        for read in reads.into_iter().map(Box::new) {
            let after = read.get_watch_position();
            match list_keyspaces(&read, log) {
                Err(error) => delivery.respond(&read, Err(error.into())),
                Ok(_) if after < log.get_start() => delivery.sink.retry_read(read),
                Ok(_) if after == log.snapshot.get_position() => self.make_current(read, log, delivery),
                Ok(keyspaces) => {
                    let is_far = far_batch.is_some_and(|batch| after < batch.get_last_position());
                    let set = if is_far { &mut self.waiting } else { &mut near };
                    set.position = if set.count_watches() == 0 { after } else { set.position.min(after) };
                    set.insert_watch(read, keyspaces.into_iter());
                }
            }
        }
        self.catch_up(&mut near, usize::MAX, log, delivery);
    }

    /// Matches about `max_effects`. At the end of the log, the watches of `set` become current.
    fn catch_up(&mut self, set: &mut WatchSet, max_effects: usize, log: &WatchUpdate, delivery: &mut Delivery<'_>) {
        let mut deliver_matches = |set: &mut WatchSet, is_full_only| {
            set.deliver_matches(is_full_only, |matches, watches| {
                delivery.deliver_group((Position(0), Timestamp(0)), matches, watches)
            })
        };
        let mut effect_count = 0;
        for batch in log.iter_batches_after(set.position) {
            if effect_count >= max_effects || set.count_watches() == 0 {
                return;
            }
            // An effect of a table without watches costs far less than a lookup.
            effect_count += 1 + set.match_batch(batch) + batch.entries.get_effect_locations().len() / 16;
            deliver_matches(set, true);
        }
        deliver_matches(set, false);
        set.take_watches().for_each(|read| self.make_current(read, log, delivery));
    }

    /// `read` has got every change up to the end of `log`.
    fn make_current(&mut self, mut read: Box<ReadRetry>, log: &WatchUpdate, delivery: &mut Delivery<'_>) {
        read.request.query.advance_watch(log.snapshot.get_position());
        let keyspaces = list_keyspaces(&read, log).expect("the watches of dropped tables were released");
        read.permits = None;
        match read.stream {
            None => _ = self.deadlines.insert(get_deadline(&read)),
            Some(WatchStream { is_live: true, .. }) => {}
            Some(stream) if delivery.announce_stream(&read) => {
                read.stream = Some(WatchStream { is_live: true, ..stream })
            }
            Some(_) => return,
        }
        self.current.insert_watch(read, keyspaces.into_iter());
    }
}

/// The keyspace of each range of `read`.
fn list_keyspaces(read: &ReadRetry, log: &WatchUpdate) -> Result<Vec<KeyspaceId>, InvalidInput> {
    let (catalog, after) = (log.snapshot.get_catalog(), read.get_watch_position());
    read.request.query.iter_watched_ranges().map(|(table, _)| catalog.get_watched_keyspace(table, after)).collect()
}

fn get_deadline(read: &ReadRetry) -> (Instant, WatchId) {
    (read.received_at + MAX_WATCH_WAIT, read.get_watch_id())
}
