//! Looks up the written rows, the idempotency keys and the forwarded unique keys of many submissions together, on any thread.
//!
//! A [`KeyProber`] reads the committed state. Its results hold for as long as the overlay has every later write.
//! A probe only saves work: without one, or with an outdated one, an intent gets the same entry.
//! See `journal/sequencer-thread.md`.

use std::sync::Arc;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{KeyHash, SeparatedInsertRef};
use slotdb_format::model::Operation;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::{ForwardedSubmission, Sequencer};
use crate::catalog::Table;
use crate::keyspace::IDEMPOTENCY_KEYS;
use crate::{Catalog, StateView};

/// A larger transaction is not probed, which bounds the work that a probe can waste.
const MAX_PROBED_MUTATIONS: usize = 16;

/// What a probe found for one submission. The default is that nothing is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyProbe {
    /// The state in which the keys that the submission's own intent writes were looked up: its rows, its idempotency key,
    /// and each key of a unique index that its node has forwarded.
    position: Option<Position>,
    /// Has [`get_key_bit`] of each of those keys that may be stored. The others are absent at `position`.
    present_bits: u64,
    /// The `Sequencer::catalog_position` by which the tables were resolved.
    catalog_position: Position,
}

pub(crate) struct KeyProber {
    pub(super) state: Arc<StateView>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) catalog_position: Position,
}

/// The rows of several submissions, whose lookups overlap their cache misses.
pub(crate) struct ProbeGroup<'a> {
    prober: &'a KeyProber,
    last_table: Option<&'a Table>,
    probes: Vec<KeyProbe>,
    keys: Vec<(KeyspaceId, &'a [u8])>,
    /// One for each of `keys`.
    probe_indexes: Vec<usize>,
}

impl KeyProbe {
    pub(super) fn has_position(self) -> bool {
        self.position.is_some()
    }

    pub(super) fn are_all_absent(self) -> bool {
        self.position.is_some() && self.present_bits == 0
    }

    /// A position at which one of the keys that were looked up was not stored, if one is known.
    pub(super) fn find_absent_position(self, keyspace: KeyspaceId, key: &[u8]) -> Option<Position> {
        let is_absent = self.present_bits == 0 || self.present_bits & get_key_bit(KeyHash::new(keyspace, key)) == 0;
        self.position.filter(|_| is_absent)
    }
}

impl KeyProber {
    pub fn get_position(&self) -> Position {
        self.state.get_position()
    }
}

impl<'a> ProbeGroup<'a> {
    pub fn new(prober: &'a KeyProber, submission_count: usize) -> Self {
        let (keys, probe_indexes) =
            (Vec::with_capacity(2 * submission_count), Vec::with_capacity(2 * submission_count));
        Self { prober, last_table: None, probes: Vec::with_capacity(submission_count), keys, probe_indexes }
    }

    /// Adds a submission that writes `rows`, each given by its table and its key.
    pub fn add_rows(&mut self, rows: impl IntoIterator<Item = (&'a str, &'a [u8])>) {
        let (key_count, mut are_tables_known) = (self.keys.len(), true);
        for (name, key) in rows {
            let table = self.find_table(name);
            are_tables_known &= table.is_some();
            self.keys.extend(table.map(|table| (table.keyspace, key)));
        }
        self.probe_indexes.resize(self.keys.len(), self.probes.len());
        let position = (are_tables_known && self.keys.len() > key_count).then(|| self.prober.get_position());
        self.probes.push(KeyProbe { position, present_bits: 0, catalog_position: self.prober.catalog_position });
    }

    pub fn add_submission(&mut self, (submission, separated): ForwardedSubmission<'a>) {
        match &submission.intent.operation {
            Operation::Insert(insert) => self.add_rows([(&*insert.table, &insert.key.as_bytes()[..])]),
            Operation::Transaction(transaction) | Operation::KeyedInsert(transaction)
                if transaction.mutations.len() <= MAX_PROBED_MUTATIONS && !transaction.has_unnamed_rows() =>
            {
                let mutations = transaction.mutations.iter();
                self.add_rows(mutations.map(|mutation| (&*mutation.table, &mutation.key.as_bytes()[..])));
                self.keys.extend(transaction.idempotency_key.iter().map(|key| (IDEMPOTENCY_KEYS, key.as_bytes())));
            }
            _ => return self.add_rows([]),
        }
        let operation = &submission.intent.operation;
        for value in
            separated.iter().flat_map(|separated| &separated.values).filter(|value| !value.index_keys.is_empty())
        {
            let name = match operation {
                Operation::Insert(insert) => Some(&insert.table),
                _ => operation.get_transaction().map(|transaction| &transaction.mutations[value.mutation_index].table),
            };
            if let Some(name) = name {
                self.add_unique_keys(name, value.index_keys.iter().map(|key| (key.keyspace, &key.key[..])));
            }
        }
        self.probe_indexes.resize(self.keys.len(), self.probes.len() - 1);
    }

    pub fn add_separated_insert(&mut self, insert: &SeparatedInsertRef<'a>) {
        self.add_rows([(insert.table, insert.key)]);
        self.add_unique_keys(insert.table, insert.get_index_keys().iter().copied());
        self.probe_indexes.resize(self.keys.len(), self.probes.len() - 1);
    }

    /// Adds those of `index_keys` that are in a unique index of the table `name`.
    fn add_unique_keys(&mut self, name: &str, index_keys: impl Iterator<Item = (KeyspaceId, &'a [u8])>) {
        let indexes = self.find_table(name).map_or(&[][..], |table| &table.indexes);
        let is_unique = |keyspace| indexes.iter().any(|index| index.is_unique && index.keyspace == keyspace);
        self.keys.extend(index_keys.filter(|(keyspace, _)| is_unique(*keyspace)));
    }

    fn find_table(&mut self, name: &str) -> Option<&'a Table> {
        let last_table = self.last_table.filter(|table| *table.name == *name);
        self.last_table = last_table.or_else(|| self.prober.catalog.get_table(name).ok());
        self.last_table
    }

    /// One result for each submission, in order.
    pub fn probe_rows(mut self) -> Vec<KeyProbe> {
        let hashes: Vec<KeyHash> = self.keys.iter().map(|(keyspace, key)| KeyHash::new(*keyspace, key)).collect();
        let may_exist = self.prober.state.head.probe_keys(&self.keys, &hashes);
        for ((probe_index, hash), may_exist) in self.probe_indexes.into_iter().zip(hashes).zip(may_exist) {
            self.probes[probe_index].present_bits |= if may_exist { get_key_bit(hash) } else { 0 };
        }
        self.probes
    }
}

impl Sequencer {
    pub(crate) fn create_prober(&self) -> KeyProber {
        KeyProber { state: self.state.clone(), catalog: self.catalog.clone(), catalog_position: self.catalog_position }
    }

    /// `probe`, unless the catalog has changed since.
    pub(super) fn validate_probe(&self, probe: KeyProbe) -> KeyProbe {
        if probe.catalog_position == self.catalog_position { probe } else { KeyProbe::default() }
    }

    /// Whether the overlay has every write after `position`, and the last change of the catalog is at `catalog_position`.
    #[inline]
    pub(super) fn has_writes_after(&self, position: Position, catalog_position: Position) -> bool {
        (position >= self.overlay.get_released_position() || is_planted(PlantedBug::TrustStaleProbe))
            && catalog_position == self.catalog_position
    }
}

fn get_key_bit(hash: KeyHash) -> u64 {
    1 << (hash.0 % u64::from(u64::BITS))
}
