//! Looks up the rows of many submissions together, before they are sequenced one by one.
//!
//! A [`Prober`] reads only immutable data, the checkpoint and the sealed layers, so any thread may
//! run it. The sequencer then refreshes the result against the layers that have been written since.
//! A probe only saves work: without one, or with an outdated one, an intent gets the same entry.
//! See `journal/sequencer-throughput.md`.

use std::hint::black_box;
use std::sync::Arc;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::Entry;
use slotdb_format::model::{Intent, Key, Name, Operation, Submission};
use slotdb_lsm::{KeyHash, prefetch_bytes};

use super::Sequencer;
use super::insert::create_insert_entry;
use crate::{Catalog, Snapshot, StateView};

/// A larger transaction is not probed, which bounds the work that a probe can waste.
const MAX_PROBED_MUTATIONS: usize = 16;

/// What a probe found for one submission.
#[derive(Debug, Default)]
pub struct Probe {
    /// None of the rows that the submission's own intent writes is stored, unless a later position wrote it.
    absent_at: Option<Position>,
    prepared: Option<PreparedInsert>,
}

/// The entry of a lone insert whose row is absent, with all that the sequencer needs to know of its
/// one effect. Appending it reads neither the submission nor the effect.
#[derive(Debug)]
pub(super) struct PreparedInsert {
    pub entry: Entry,
    pub keyspace: KeyspaceId,
    pub hash: KeyHash,
    pub payload_bytes: usize,
    /// The `Sequencer::catalog_position` that the entry assumes.
    catalog_position: Position,
}

pub struct Prober {
    snapshot: Snapshot,
    catalog: Arc<Catalog>,
    catalog_position: Position,
}

impl Prober {
    /// One result for each of `submissions`, in order.
    pub fn probe_rows<'a>(&self, submissions: impl Iterator<Item = &'a Submission> + Clone) -> Vec<Probe> {
        let mut probes = Vec::with_capacity(submissions.size_hint().0);
        let mut rows = Vec::with_capacity(2 * probes.capacity());
        for (index, submission) in submissions.clone().enumerate() {
            let row_count = rows.len();
            rows.extend(iter_written_rows(submission).map(|row| (index, row)));
            let absent_at = (rows.len() > row_count).then(|| self.snapshot.get_sealed_position());
            probes.push(Probe { absent_at, ..Probe::default() });
        }
        rows.iter().for_each(|(_, row)| prefetch_row(*row));
        let (mut keys, mut probe_indexes) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
        for (index, (table, key)) in rows {
            match self.catalog.get_table(table) {
                Ok(table) => {
                    keys.push((table.keyspace, &key.as_bytes()[..]));
                    probe_indexes.push(index);
                }
                Err(_) => probes[index].absent_at = None,
            }
        }
        let hashes: Vec<KeyHash> = keys.iter().map(|(keyspace, key)| KeyHash::new(*keyspace, key)).collect();
        let may_exist = self.snapshot.probe_sealed_keys(&keys, &hashes);
        for (index, may_exist) in probe_indexes.into_iter().zip(may_exist) {
            probes[index].absent_at.take_if(|_| may_exist);
        }
        for (probe, submission) in probes.iter_mut().zip(submissions) {
            if probe.absent_at.is_some() && submission.unfolded.is_empty() {
                probe.prepared = self.prepare_insert(&submission.intent);
            }
        }
        probes
    }

    fn prepare_insert(&self, intent: &Intent) -> Option<PreparedInsert> {
        let entry = create_insert_entry(&self.catalog, intent)?;
        let effect = entry.effects.first()?;
        let (keyspace, payload_bytes) = (effect.key.keyspace, effect.get_payload_bytes());
        let hash = KeyHash::new(keyspace, &effect.key.key);
        Some(PreparedInsert { entry, keyspace, hash, payload_bytes, catalog_position: self.catalog_position })
    }
}

impl Probe {
    pub(super) fn are_written_rows_absent(&self, state: &StateView) -> bool {
        self.absent_at == Some(state.get_position())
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

    /// Advances each probe to the state's position, and prefetches what sequencing its submission reads.
    pub fn refresh_probes(&self, group: &mut [(&Submission, &mut Probe)]) {
        let unprepared = group.iter().filter(|(_, probe)| probe.prepared.is_none());
        let rows: Vec<_> = unprepared.flat_map(|(submission, _)| iter_written_rows(submission)).collect();
        rows.into_iter().for_each(prefetch_row);
        let (mut hashes, mut probe_indexes) =
            (Vec::with_capacity(2 * group.len()), Vec::with_capacity(2 * group.len()));
        for (index, (submission, probe)) in group.iter().enumerate().filter(|(_, (_, probe))| probe.absent_at.is_some())
        {
            match &probe.prepared {
                Some(prepared) => hashes.push(prepared.hash),
                None => hashes.extend(iter_written_rows(submission).map(|(table, key)| {
                    let table = self.catalog.get_table(table).expect("a probed table exists, and none is ever dropped");
                    KeyHash::new(table.keyspace, key.as_bytes())
                })),
            }
            probe_indexes.resize(hashes.len(), index);
        }
        black_box(hashes.iter().filter(|hash| self.overlay.contains_hash(**hash)).count());
        let Some(oldest_position) = group.iter().filter_map(|(_, probe)| probe.absent_at).min() else { return };
        let (covered_position, is_written) = self.state.head.probe_keys_after(oldest_position, &hashes);
        for (index, is_written) in probe_indexes.into_iter().zip(is_written) {
            let probe = &mut group[index].1;
            let is_absent = probe.absent_at >= Some(covered_position) && !is_written;
            probe.absent_at = is_absent.then(|| self.state.get_position());
        }
    }

    /// The prepared insert, if evaluating it now would give the same entry.
    pub(super) fn take_prepared_insert(&self, probe: &mut Probe) -> Option<PreparedInsert> {
        let is_absent = probe.are_written_rows_absent(&self.state);
        probe.prepared.take_if(|prepared| {
            is_absent
                && prepared.catalog_position == self.catalog_position
                && !self.overlay.contains_hash(prepared.hash)
        })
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

fn prefetch_row((table, key): (&Name, &Key)) {
    prefetch_bytes(table.as_bytes());
    prefetch_bytes(key.as_bytes());
}
