//! Entries that a worker evaluates on the committed state, and their validation by the sequencer.
//!
//! An entry is a function of its intent, the catalog, the log time and the keys that its evaluation looked up.
//! Most entries are the same for a range of log times. The sequencer appends one if nothing else has changed, and otherwise evaluates the intent itself, so every
//! entry is that of serial execution. An intent whose entry depends on anything else, such as its position or a
//! range, is not prepared. See `journal/worker-evaluation.md`.

use std::ops::{Range, RangeInclusive};

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Entries, EntriesBuilder, Entry, InsertRef, KeyHash, LoggedValue, SeparatedInsertRef};
use slotdb_format::model::{Check, Mutation, MutationKind, Operation, Outcome, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use super::background::find_queue_time;
use super::field_cache::FieldCache;
use super::{EvaluationBudget, ForwardedSubmission, KeyProbe, KeyProber, Sequencer};
use crate::LoadedRecords;
use crate::catalog::Table;
use crate::load::Loader;

/// A group has a few hundred submissions, and its evaluator allocates all slots at once.
const FIELD_SLOT_COUNT: usize = 32;

/// The entries of one group of submissions, with what each depends on.
pub(crate) struct PreparedEntries<E = Entries> {
    entries: E,
    /// One for each entry.
    conditions: Vec<EntryCondition>,
    read_hashes: Vec<KeyHash>,
    /// The times of the keys that the entries add to the queues of the background work.
    queue_times: Vec<(KeyspaceId, Timestamp)>,
    position: Position,
    catalog_position: Position,
}

struct EntryCondition {
    /// The log times at which the entry is the same. `None` for an entry without an evaluation, which fits any.
    times: Option<RangeInclusive<Timestamp>>,
    read_indexes: Range<u32>,
    queue_time_indexes: Range<u32>,
}

pub(crate) struct EntryPreparer<'a> {
    prober: &'a KeyProber,
    prepared: PreparedEntries<EntriesBuilder>,
    last_table: Option<&'a Table>,
    /// A buffer of [`Self::prepare_separated_insert`].
    index_keys: Vec<(KeyspaceId, &'a [u8])>,
    /// A sequencer without uncommitted entries, from the first evaluation on.
    evaluator: Option<Sequencer>,
    /// Of the keys that the transactions so far write, without their tables.
    written_hashes: HashSet<u64>,
}

impl<'a> EntryPreparer<'a> {
    pub fn new(prober: &'a KeyProber, submission_count: usize, byte_count: usize) -> Self {
        let prepared = PreparedEntries {
            entries: EntriesBuilder::with_capacity(submission_count, byte_count),
            conditions: Vec::with_capacity(submission_count),
            read_hashes: Vec::with_capacity(2 * submission_count),
            queue_times: Vec::new(),
            position: prober.get_position(),
            catalog_position: prober.catalog_position,
        };
        Self {
            prober,
            prepared,
            last_table: None,
            index_keys: Vec::new(),
            evaluator: None,
            written_hashes: HashSet::default(),
        }
    }

    /// Returns the index of the entry if `probe` found the row absent and its table has no index. That needs no evaluation.
    pub fn prepare_new_insert(&mut self, insert: InsertRef<'_>, probe: KeyProbe) -> Option<usize> {
        let table = self.find_table(insert.table).filter(|table| table.indexes.is_empty() && probe.are_all_absent())?;
        let PreparedEntries { entries, read_hashes, .. } = &mut self.prepared;
        entries.append_insert(table.keyspace, insert);
        read_hashes.extend(entries.get_effect_locations().last().map(|effect| effect.hash));
        Some(self.prepared.push_condition(None))
    }

    /// Returns the index of the entry if `probe` found the row and its unique keys absent, and the node has forwarded a
    /// plain key for each index. That needs no evaluation either.
    pub fn prepare_separated_insert(&mut self, insert: &SeparatedInsertRef<'a>, probe: KeyProbe) -> Option<usize> {
        let is_allowed = probe.are_all_absent() && self.prober.catalog.get_cluster_version() >= ClusterVersion::V5;
        let table = self.find_table(insert.table).filter(|_| is_allowed)?;
        self.index_keys.clear();
        // An evaluation logs the entries of unique indexes last.
        let mut ordinary_count = 0;
        for index in table.iter_maintained_indexes() {
            match *insert.get_index_keys().iter().find(|(keyspace, _)| *keyspace == index.keyspace)? {
                (_, []) => {}
                _ if index.options.is_some() => return None,
                index_key if index.is_unique => self.index_keys.push(index_key),
                index_key => {
                    self.index_keys.insert(ordinary_count, index_key);
                    ordinary_count += 1;
                }
            }
        }
        let PreparedEntries { entries, read_hashes, .. } = &mut self.prepared;
        let first_read_index = entries.get_effect_locations().len() + ordinary_count;
        entries.append_separated_insert(table.keyspace, insert, &self.index_keys);
        read_hashes.extend(entries.get_effect_locations()[first_read_index..].iter().map(|effect| effect.hash));
        Some(self.prepared.push_condition(Some(Timestamp(0)..=insert.reference.segment.get_expiry())))
    }

    fn find_table(&mut self, name: &str) -> Option<&'a Table> {
        let last_table = self.last_table.filter(|table| *table.name == *name);
        self.last_table = last_table.or_else(|| self.prober.catalog.get_table(name).ok());
        self.last_table
    }

    /// Evaluates `submission` at log time `time`, and returns the index of its entry. `None` if it needs a load,
    /// scans or writes over `max_bytes`, or would probably be evaluated again.
    pub fn prepare_evaluated(
        &mut self,
        submission: ForwardedSubmission<'_>,
        probe: KeyProbe,
        time: Timestamp,
        max_bytes: usize,
    ) -> Option<usize> {
        let mutations = get_preparable_mutations(submission.0)?;
        let iter_hashes = || mutations.iter().map(|mutation| KeyHash::new(KeyspaceId(0), mutation.key.as_bytes()).0);
        if iter_hashes().any(|hash| self.written_hashes.contains(&hash)) {
            return None;
        }
        let evaluator = self.evaluator.get_or_insert_with(|| create_evaluator(self.prober));
        let (entry, last_valid_time) = evaluator.evaluate_without_position(submission, probe, time, max_bytes)?;
        if !entry.effects.is_empty() {
            self.written_hashes.extend(iter_hashes());
        }
        let PreparedEntries { entries, read_hashes, queue_times, .. } = &mut self.prepared;
        entries.append(&entry);
        evaluator.overlay.take_lookups(read_hashes);
        let mut last_time = None;
        let times = entry.effects.iter().filter_map(find_queue_time);
        queue_times.extend(times.filter(|queue_time| last_time.replace(*queue_time) != Some(*queue_time)));
        Some(self.prepared.push_condition(Some(evaluator.get_batch_time(time)..=last_valid_time)))
    }

    pub fn finish(self) -> PreparedEntries {
        let PreparedEntries { entries, conditions, read_hashes, queue_times, position, catalog_position } =
            self.prepared;
        PreparedEntries { entries: entries.finish(), conditions, read_hashes, queue_times, position, catalog_position }
    }
}

impl PreparedEntries<EntriesBuilder> {
    /// Gives the last entry the hashes and times that no earlier one has. Returns its index.
    fn push_condition(&mut self, times: Option<RangeInclusive<Timestamp>>) -> usize {
        let (first_read_index, first_time_index) =
            self.conditions.last().map_or((0, 0), |last| (last.read_indexes.end, last.queue_time_indexes.end));
        self.conditions.push(EntryCondition {
            times,
            read_indexes: first_read_index..self.read_hashes.len() as u32,
            queue_time_indexes: first_time_index..self.queue_times.len() as u32,
        });
        self.conditions.len() - 1
    }
}

impl PreparedEntries {
    /// Whether the entry at `entry_index` is the result of an evaluation.
    pub fn is_evaluated(&self, entry_index: usize) -> bool {
        self.conditions[entry_index].times.is_some()
    }
}

impl Sequencer {
    /// Loads what validating and appending `prepared` reads of the overlay and the writers into the cache.
    pub(crate) fn prefetch_entries(&self, prepared: &PreparedEntries) {
        self.writers
            .prefetch_writers(prepared.entries.iter().filter_map(|entry| Some(entry.get_intent()?.0.writer_id)));
        let written_hashes = prepared.entries.get_effect_locations().iter().map(|effect| effect.hash);
        self.overlay.prefetch_hashes(written_hashes.chain(prepared.read_hashes.iter().copied()));
    }

    /// Whether a key that the entry at `entry_index` depends on may have been written since its evaluation.
    #[inline]
    pub(crate) fn has_conflict(&self, prepared: &PreparedEntries, entry_index: usize) -> bool {
        let Range { start, end } = prepared.conditions[entry_index].read_indexes;
        let end = if is_planted(PlantedBug::ValidateFirstReadOnly) { end.min(start + 1) } else { end };
        prepared.read_hashes[start as usize..end as usize].iter().any(|hash| self.overlay.may_contain_hash(*hash))
    }

    /// Appends the entry at `entry_index`, without reading its bytes, if evaluating its submission now would give the
    /// same. Otherwise it returns `false`, and the caller sequences that submission.
    #[inline]
    pub(crate) fn append_prepared(&mut self, prepared: &PreparedEntries, entry_index: usize, time: Timestamp) -> bool {
        let (condition, time) = (&prepared.conditions[entry_index], self.get_batch_time(time));
        let entry = prepared.entries.get_entry(entry_index);
        let (intent_id, settled_below) = entry.get_intent().expect("a prepared entry has an origin");
        let is_valid = self.has_writes_after(prepared.position, prepared.catalog_position)
            && (condition.times.as_ref().is_none_or(|times| times.contains(&time))
                || is_planted(PlantedBug::IgnorePreparedTime))
            && !self.has_conflict(prepared, entry_index)
            && !self.contended_rows.affects_entry(entry, time)
            && !self.is_writer_retired(intent_id)
            && self.writers.is_known_new(intent_id);
        if is_valid {
            self.last_time = time;
            self.record_intent(intent_id, settled_below);
            let Range { start, end } = condition.queue_time_indexes;
            for (keyspace, queue_time) in &prepared.queue_times[start as usize..end as usize] {
                self.background.observe_time(*keyspace, *queue_time, self.overlay.get_next_position());
            }
            self.overlay.append_shared_entry(&prepared.entries, entry_index);
        }
        is_valid
    }

    /// `None` unless the entry of `submission` would be the same at any later position. Also returns the last log time at
    /// which it would be.
    fn evaluate_without_position(
        &mut self,
        (submission, separated): ForwardedSubmission<'_>,
        probe: KeyProbe,
        time: Timestamp,
        max_bytes: usize,
    ) -> Option<(Entry<LoggedValue>, Timestamp)> {
        if separated.is_some_and(|separated| !self.may_reference(separated, time)) {
            return None;
        }
        let (loaded, mut budget) = (LoadedRecords::default(), EvaluationBudget::new(max_bytes, max_bytes, None));
        self.overlay.record_lookups();
        let intent = &submission.intent;
        let decision = self
            .evaluate_within_budget((intent, separated), probe, &mut Loader::new(&loaded), time, &mut budget)
            .ok()?;
        let has_no_position = match (&decision.outcome, &intent.operation) {
            (Outcome::Committed, _) => true,
            // A rejection may show a row that its own transaction wrote. A rejected insert is stored with its position.
            (Outcome::Rejected(check), Operation::Transaction(_)) => {
                check.row.as_ref().is_none_or(|row| row.version < self.overlay.get_next_position())
            }
            _ => false,
        };
        let mut mutations =
            intent.operation.get_transaction().into_iter().flat_map(|transaction| &transaction.mutations);
        let is_committed = decision.outcome == Outcome::Committed;
        let last_valid_time = match mutations.any(|mutation| depends_on_time(&mutation.kind, is_committed)) {
            true => self.get_batch_time(time),
            false => decision
                .last_valid_time
                .min(separated.map_or(Timestamp::MAX, |separated| separated.segment.get_expiry())),
        };
        has_no_position.then(|| (decision.into_entry(intent), last_valid_time))
    }
}

/// Whether the entry of a transaction with `kind` depends on the log time other than through the rows that it reads.
fn depends_on_time(kind: &MutationKind, is_committed: bool) -> bool {
    match kind {
        // A row with a TTL is live at the time of its own entry, so only the logged expiry differs.
        MutationKind::Create { ttl_ms, .. } | MutationKind::Put { ttl_ms, .. } | MutationKind::SetExpiry { ttl_ms } => {
            is_committed && ttl_ms.is_some()
        }
        MutationKind::CreateUntil { .. } | MutationKind::Allocate(_) | MutationKind::DeleteRange(_) => true,
        MutationKind::Delete
        | MutationKind::Update(_)
        | MutationKind::Increment { .. }
        | MutationKind::Replace { .. } => false,
    }
}

fn create_evaluator(prober: &KeyProber) -> Sequencer {
    Sequencer {
        catalog: prober.catalog.clone(),
        catalog_position: prober.catalog_position,
        fields: FieldCache::new(FIELD_SLOT_COUNT).into(),
        ..Sequencer::from_view(prober.state.clone(), Default::default())
    }
}

/// `None` unless evaluating `submission` reads the state only by key.
fn get_preparable_mutations(submission: &Submission) -> Option<&[Mutation]> {
    match &submission.intent.operation {
        _ if !submission.unfolded.is_empty() => None,
        Operation::Insert(_) => Some(&[]),
        Operation::Transaction(transaction) | Operation::KeyedInsert(transaction) => {
            let has_only_row_checks = transaction.checks.iter().all(|check| matches!(check, Check::Row { .. }));
            (has_only_row_checks && !transaction.has_unnamed_rows()).then_some(&transaction.mutations)
        }
        _ => None,
    }
}
