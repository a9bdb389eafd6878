//! The rows whose values are logged inline because of contention.

use slotdb_format::collections::HashMap;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{EntryRef, KeyHash};
use slotdb_format::model::{Check, Condition, Key, KeyRange, MutationKind, Operation};
use slotdb_format::segment::SEGMENT_LIFETIME_MS;
use slotdb_format::time::Timestamp;

use super::rows::is_indexed;
use crate::{Catalog, LoadRequest, Sequencer};

/// The rows whose values an intent may read, once one of them has been written while it loaded others. They are logged
/// inline for a while, since that intent would otherwise wait for as long as any is written more often than a load takes.
#[derive(Clone, Default)]
pub(super) struct ContendedRows {
    /// By [`KeyHash`], the last log time at which each counts.
    end_times: HashMap<u64, Timestamp>,
    /// The same for the ranges of deletions.
    range_end_times: HashMap<(KeyspaceId, KeyRange), Timestamp>,
}

impl Sequencer {
    /// `request` is the next load of `operation`, from an attempt on this sequencer or on a copy of it.
    pub(crate) fn record_contention(&mut self, request: &LoadRequest, operation: &Operation, time: Timestamp) {
        if request.iter_rewritten_rows().next().is_some() {
            let time = self.get_batch_time(time);
            self.contended_rows.insert_rows(request.iter_rewritten_rows(), time);
            self.contended_rows.insert_operation(&self.catalog, operation, time);
        }
    }
}

impl ContendedRows {
    fn insert_rows(&mut self, hashes: impl Iterator<Item = KeyHash>, time: Timestamp) {
        self.end_times.extend(hashes.map(|hash| (hash.0, compute_end_time(time))));
    }

    /// Adds the rows whose fields `operation` checks or that it writes, and the ranges that it deletes from indexed tables.
    fn insert_operation(&mut self, catalog: &Catalog, operation: &Operation, time: Timestamp) {
        let Some(transaction) = operation.get_transaction() else { return };
        let compute_hash =
            |table: &str, key: &Key| Some(KeyHash::new(catalog.get_table(table).ok()?.keyspace, key.as_bytes()));
        let checked = transaction.checks.iter().filter_map(|check| match check {
            Check::Row { table, key, condition: Condition::Field { .. } } => compute_hash(table, key),
            _ => None,
        });
        self.insert_rows(checked, time);
        for mutation in &transaction.mutations {
            if let MutationKind::DeleteRange(deletion) = &mutation.kind {
                let table = catalog.get_table(&mutation.table).ok().filter(|table| is_indexed(table));
                self.range_end_times
                    .extend(table.map(|table| ((table.keyspace, deletion.range.clone()), compute_end_time(time))));
            } else {
                self.insert_rows(compute_hash(&mutation.table, &mutation.key).into_iter(), time);
            }
        }
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        self.end_times.retain(|_, end_time| *end_time >= time);
        self.range_end_times.retain(|_, end_time| *end_time >= time);
    }

    /// Whether `entry` has a reference, and writes one of the rows at log time `time`.
    #[inline]
    pub fn affects_entry(&self, entry: EntryRef<'_>, time: Timestamp) -> bool {
        !self.is_empty()
            && entry.get_referenced_bytes() > 0
            && entry.iter_effects().any(|effect| self.contains_row(effect.keyspace, effect.key, time))
    }

    pub fn contains_row(&self, keyspace: KeyspaceId, key: &[u8], time: Timestamp) -> bool {
        let is_in_range = |((other, range), end_time): (&(KeyspaceId, KeyRange), &Timestamp)| {
            *other == keyspace && *end_time >= time && range.contains_encoded(key)
        };
        !self.is_empty()
            && (self.end_times.get(&KeyHash::new(keyspace, key).0).is_some_and(|end_time| *end_time >= time)
                || self.range_end_times.iter().any(is_in_range))
    }

    #[inline]
    fn is_empty(&self) -> bool {
        self.end_times.is_empty() && self.range_end_times.is_empty()
    }
}

fn compute_end_time(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_add(SEGMENT_LIFETIME_MS))
}
