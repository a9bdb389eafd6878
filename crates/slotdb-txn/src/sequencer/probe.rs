//! Looks up the written rows of many submissions together, on any thread.
//!
//! A [`Prober`] reads the committed state. Its results hold for as long as the overlay has every later write.
//! A probe only saves work: without one, or with an outdated one, an intent gets the same entry.
//! See `journal/sequencer-thread.md`.

use std::sync::Arc;

use slotdb_format::ids::Position;
use slotdb_format::log::KeyHash;
use slotdb_format::model::{Key, Name, Operation, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::Sequencer;
use crate::{Catalog, StateView};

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

pub(crate) struct Prober {
    pub(super) state: Arc<StateView>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) catalog_position: Position,
}

impl Probe {
    pub(super) fn is_absent(self) -> bool {
        self.absent_at.is_some()
    }
}

impl Prober {
    pub fn get_position(&self) -> Position {
        self.state.get_position()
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
        for (index, may_exist) in probe_indexes.into_iter().zip(self.state.head.probe_keys(&keys, &hashes)) {
            probes[index].absent_at.take_if(|_| may_exist);
        }
        probes
    }
}

impl Sequencer {
    pub(crate) fn create_prober(&self) -> Prober {
        Prober { state: self.state.clone(), catalog: self.catalog.clone(), catalog_position: self.catalog_position }
    }

    /// Whether the probed rows are absent, unless the overlay has them.
    pub(super) fn are_written_rows_absent(&self, probe: Probe) -> bool {
        probe.absent_at.is_some_and(|position| self.has_writes_after(position, probe.catalog_position))
    }

    /// Whether the overlay has every write after `position`, and the last change of the catalog is at `catalog_position`.
    #[inline]
    pub(super) fn has_writes_after(&self, position: Position, catalog_position: Position) -> bool {
        (position >= self.overlay.get_released_position() || is_planted(PlantedBug::TrustStaleProbe))
            && catalog_position == self.catalog_position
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
