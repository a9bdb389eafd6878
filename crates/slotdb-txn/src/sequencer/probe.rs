//! Looks up the rows of many submissions together, and encodes the entries of new inserts, on any thread.
//!
//! A [`Prober`] reads a snapshot. Its results hold for as long as the overlay has every later write.
//! A probe only saves work: without one, or with an outdated one, an intent gets the same entry.
//! See `journal/sequencer-thread.md`.

use std::sync::Arc;

use slotdb_format::ids::Position;
use slotdb_format::log::{Entries, EntriesBuilder, KeyHash};
use slotdb_format::model::{Key, Name, Operation, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use super::Sequencer;
use super::insert::create_insert_entry;
use crate::load::Loader;
use crate::{Catalog, LoadedRecords, Snapshot};

/// A larger transaction is not probed, which bounds the work that a probe can waste.
const MAX_PROBED_MUTATIONS: usize = 16;

/// What a probe found for one submission. The default is that nothing is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probe {
    /// None of the rows that the submission's own intent writes is stored, unless a later position wrote it.
    absent_at: Option<Position>,
    /// The `Sequencer::catalog_position` by which the tables were resolved.
    catalog_position: Position,
}

pub struct Prober {
    snapshot: Snapshot,
    catalog: Arc<Catalog>,
    catalog_position: Position,
}

impl Prober {
    pub fn get_position(&self) -> Position {
        self.snapshot.get_position()
    }

    /// One result for each of `submissions`, in order.
    pub fn probe_rows<'a>(&self, submissions: impl Iterator<Item = &'a Submission>) -> Vec<Probe> {
        let (mut probes, mut keys, mut probe_indexes) = (Vec::new(), Vec::new(), Vec::new());
        for (index, submission) in submissions.enumerate() {
            let (key_count, mut are_tables_known) = (keys.len(), true);
            for (table, key) in iter_written_rows(submission) {
                match self.catalog.get_table(table) {
                    Ok(table) => keys.push((table.keyspace, &key.as_bytes()[..])),
                    Err(_) => are_tables_known = false,
                }
            }
            probe_indexes.resize(keys.len(), index);
            let absent_at = (are_tables_known && keys.len() > key_count).then(|| self.get_position());
            probes.push(Probe { absent_at, catalog_position: self.catalog_position });
        }
        let hashes: Vec<KeyHash> = keys.iter().map(|(keyspace, key)| KeyHash::new(*keyspace, key)).collect();
        for (index, may_exist) in probe_indexes.into_iter().zip(self.snapshot.probe_keys(&keys, &hashes)) {
            probes[index].absent_at.take_if(|_| may_exist);
        }
        probes
    }

    /// Appends the entry of `submission` to `entries` if it is a lone insert that `probe` found absent,
    /// into a table without indexes. Returns whether it did.
    pub fn prepare_insert(&self, submission: &Submission, probe: Probe, entries: &mut EntriesBuilder) -> bool {
        let is_new = probe.absent_at.is_some() && submission.unfolded.is_empty();
        let entry = is_new.then(|| create_insert_entry(&self.catalog, &submission.intent)).flatten();
        entry.inspect(|entry| entries.append(entry)).is_some()
    }
}

impl Sequencer {
    pub fn create_prober(&self) -> Prober {
        Prober {
            snapshot: self.state.head.clone(),
            catalog: self.catalog.clone(),
            catalog_position: self.catalog_position,
        }
    }

    /// Loads the overlay's slots for `entries` into the cache. A short loop of independent loads overlaps their misses.
    pub fn prefetch_entries(&self, entries: &Entries) {
        self.overlay.prefetch_hashes(entries.get_effect_locations().iter().map(|effect| effect.hash));
    }

    /// Appends an entry of [`Prober::prepare_insert`], without decoding it, if evaluating its submission now
    /// would give the same. Otherwise it returns `false`, and the caller sequences that submission.
    pub fn append_prepared(&mut self, entries: &Entries, index: usize, probe: Probe, time: Timestamp) -> bool {
        let (entry, loaded) = (entries.get_entry(index), LoadedRecords::default());
        let (intent_id, settled_below) = entry.get_intent().expect("the entry of an insert has an origin");
        let is_current = self.are_written_rows_absent(probe)
            && entry.get_effect_locations().iter().all(|effect| !self.overlay.contains_hash(effect.hash))
            && matches!(self.is_new_intent(intent_id, &mut Loader::new(&loaded)), Ok(true));
        if is_current {
            self.last_time = self.get_batch_time(time);
            self.record_intent(intent_id, settled_below);
            self.overlay.append_shared_entry(entries, index);
        }
        is_current
    }

    /// Whether the probed rows are absent, unless the overlay has them.
    pub(super) fn are_written_rows_absent(&self, probe: Probe) -> bool {
        let oldest_position =
            if is_planted(PlantedBug::TrustStaleProbe) { Position(0) } else { self.overlay.get_released_position() };
        probe.absent_at >= Some(oldest_position) && probe.catalog_position == self.catalog_position
    }
}

fn iter_written_rows(submission: &Submission) -> impl Iterator<Item = (&Name, &Key)> {
    let (insert, mutations) = match &submission.intent.operation {
        Operation::Insert(insert) => (Some(insert), &[][..]),
        Operation::Transaction(transaction) if transaction.mutations.len() <= MAX_PROBED_MUTATIONS => {
            (None, &transaction.mutations[..])
        }
        _ => (None, &[][..]),
    };
    let inserted_row = insert.map(|insert| (&insert.table, &insert.key));
    inserted_row.into_iter().chain(mutations.iter().map(|mutation| (&mutation.table, &mutation.key)))
}
