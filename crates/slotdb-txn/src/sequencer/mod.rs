//! The leader's evaluator. It decides intents in order against committed state plus its own
//! uncommitted entries, and never waits for I/O.
//!
//! Evaluation only reads, through a [`View`]. Its result is an entry, and appending that entry is
//! the only mutation, so an evaluation that needs a load can be repeated from the start.

mod allocation;
mod background;
mod budget;
mod clock_record;
mod contended_rows;
mod field_cache;
mod idempotency;
mod indexed_row;
mod insert;
mod json_evaluator;
mod lost_rows;
mod overlay;
mod payload_hash;
mod pools;
mod prepared;
mod probe;
mod range;
mod range_deletion;
mod references;
mod rows;
mod schema;
mod subscriptions;
mod transaction;
mod view;

use std::cell::RefCell;
use std::sync::Arc;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, IntentId, Position, Sequence};
use slotdb_format::limits::MAX_INTENT_BYTES;
use slotdb_format::log::{Batch, Effect, Entries, Entry, LoggedValue, Origin, StoredOutcome, StoredVerdict};
use slotdb_format::model::{Intent, MutationResult, Operation, Outcome, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{EncodedSubmission, SeparatedValues};

pub use self::background::BackgroundStep;
use self::background::{BackgroundWork, find_queue_time};
pub(crate) use self::budget::{Deferral, EvaluationBudget};
pub use self::clock_record::LeaderClock;
use self::contended_rows::ContendedRows;
use self::field_cache::FieldCache;
use self::json_evaluator::JsonEvaluator;
pub(crate) use self::json_evaluator::JsonMemo;
use self::overlay::{EntryRanges, Overlay};
pub(crate) use self::payload_hash::compute_payload_hash;
use self::pools::Pools;
pub(crate) use self::prepared::{EntryPreparer, PreparedEntries};
pub use self::probe::KeyProbe;
pub(crate) use self::probe::{KeyProber, ProbeGroup};
use self::transaction::Commit;
use self::view::{Stop, View};
use super::keyspace::{CATALOG, RANGE_TOMBSTONES};
use super::load::{Deferred, Loader};
use super::writers::WriterRecords;
use super::{Catalog, IntentStatus, LoadRequest, LoadedRecords, State, StateView};

/// A leader's evaluator: committed state plus its own uncommitted entries. Dropped on step-down.
pub struct Sequencer {
    database_id: DatabaseId,
    state: Arc<StateView>,
    /// Includes the uncommitted entries.
    writers: WriterRecords,
    overlay: Overlay,
    catalog: Arc<Catalog>,
    /// The position of this sequencer's last change to `catalog`, or 0.
    catalog_position: Position,
    background: BackgroundWork,
    fields: RefCell<FieldCache>,
    contended_rows: ContendedRows,
    /// `None` in a copy.
    pools: Option<RefCell<Pools>>,
    /// The log time of the last entry appended.
    last_time: Timestamp,
    /// The end of the inherited batches. Background work waits until the state has them.
    inherited_position: Position,
}

/// An intent with the values that are empty in its operation, because they are in a segment.
type ForwardedIntent<'a> = (&'a Intent, Option<&'a SeparatedValues>);
/// The same for the last intent of a submission.
pub(crate) type ForwardedSubmission<'a> = (&'a Submission, Option<&'a SeparatedValues>);

/// The result of evaluating an intent.
struct Decision {
    outcome: Outcome,
    effects: Vec<Effect<LoggedValue>>,
    results: Vec<MutationResult>,
    /// The first verdict of an idempotency key, which is logged instead of `outcome`.
    first_verdict: Option<StoredVerdict>,
    /// [`View::last_valid_time`] after the evaluation.
    last_valid_time: Timestamp,
}

impl Sequencer {
    /// `state` must be at the end of the log that the first batch extends.
    pub fn new(state: &State) -> Self {
        Self::from_view(state.get_view().into(), state.get_writer_records().clone())
    }

    /// A sequencer accepts only the mirror settings that name `database_id` as their primary.
    pub fn with_database_id(self, database_id: DatabaseId) -> Self {
        Self { database_id, ..self }
    }

    fn from_view(state: Arc<StateView>, writers: WriterRecords) -> Self {
        Self {
            database_id: DatabaseId::default(),
            writers,
            overlay: Overlay::new(state.head.position),
            catalog: state.head.catalog.clone(),
            catalog_position: Position(0),
            background: BackgroundWork::new(&state.head.catalog),
            fields: RefCell::default(),
            contended_rows: ContendedRows::default(),
            pools: Some(RefCell::default()),
            last_time: state.head.time,
            inherited_position: Position(0),
            state,
        }
    }

    /// Takes an uncommitted batch of the previous leader, as if it were this sequencer's own closed batch.
    /// Call it before anything is appended.
    pub fn inherit_batch(&mut self, batch: &Batch) {
        assert_eq!(batch.first_position, self.overlay.get_next_position(), "batches are inherited without gaps");
        for (_, entry) in batch.iter_entries() {
            // `append_entry` omits range tombstones, because a sequencer's queues know of their own.
            let tombstones = entry.effects.iter().filter(|effect| effect.key.keyspace == RANGE_TOMBSTONES);
            tombstones.for_each(|effect| self.apply_catalog_effect(effect));
            self.append_entry(entry, batch.time);
        }
        self.background = BackgroundWork::new(&self.catalog);
        self.overlay.close_batch();
        self.inherited_position = batch.get_last_position();
    }

    /// Appends to the open batch an entry for each of the submission's intents that is neither
    /// applied nor in flight, unfolded inserts first. On `Err`, the caller retries it later.
    /// `time` never decreases; the open batch keeps the time of its first entry.
    /// `probe` is the result of a probe for `submission`, or the default.
    ///
    /// One call stops, with a request that reads nothing, once it has appended `MAX_INTENT_BYTES`.
    pub fn sequence_submission(
        &mut self,
        submission: &Submission,
        probe: KeyProbe,
        loaded: &LoadedRecords,
        time: Timestamp,
    ) -> Result<(), LoadRequest> {
        self.sequence_without_budget((submission, None), probe, loaded, time)
    }

    /// As [`Self::sequence_submission`], for bytes that a node has forwarded. If their segment has expired, it appends
    /// no entry for their last intent.
    pub fn sequence_forwarded(
        &mut self,
        forwarded: &EncodedSubmission,
        loaded: &LoadedRecords,
        time: Timestamp,
    ) -> Result<(), LoadRequest> {
        let (submission, separated) = forwarded.decode_forwarded().expect("a node has validated the submission");
        self.sequence_without_budget((&submission, separated.as_ref()), KeyProbe::default(), loaded, time)
    }

    fn sequence_without_budget(
        &mut self,
        submission: ForwardedSubmission<'_>,
        probe: KeyProbe,
        loaded: &LoadedRecords,
        time: Timestamp,
    ) -> Result<(), LoadRequest> {
        match self.sequence_within_budget(
            submission,
            probe,
            loaded,
            time,
            &mut EvaluationBudget::new(usize::MAX, usize::MAX, None),
        ) {
            Ok(()) => Ok(()),
            Err(Deferral::Load(request)) => Err(request),
            Err(Deferral::OverBudget(_)) => unreachable!("the budget is unlimited"),
        }
    }

    /// As [`Self::sequence_submission`], but stops at the intent that exceeds `budget`.
    pub(crate) fn sequence_within_budget(
        &mut self,
        (submission, separated): ForwardedSubmission<'_>,
        probe: KeyProbe,
        loaded: &LoadedRecords,
        time: Timestamp,
        budget: &mut EvaluationBudget,
    ) -> Result<(), Deferral> {
        let (mut loader, max_open_bytes) = (Loader::new(loaded), self.get_open_bytes() + MAX_INTENT_BYTES);
        let unfolded = submission.unfolded.iter().map(|intent| ((intent, None), KeyProbe::default()));
        let mut intents = unfolded.chain([((&submission.intent, separated), probe)]);
        while let Some((intent, probe)) = intents.next() {
            if self.get_open_bytes() > max_open_bytes {
                return Err(Deferral::Load(loader.into_request(self.state.get_checkpoint())));
            }
            match self.sequence_intent(intent, probe, &mut loader, time, budget) {
                Ok(()) => {}
                Err(Deferred) if budget.is_exceeded() => return Err(Deferral::OverBudget(budget.get_spent_bytes())),
                Err(Deferred) => {
                    let mut view = self.create_view(&mut loader, time);
                    for ((intent, separated), probe) in [(intent, probe)].into_iter().chain(intents) {
                        (view.probe, view.separated) = (self.validate_probe(probe), separated);
                        request_rows(&mut view, &intent.operation);
                    }
                    let request = loader.into_request(self.state.get_checkpoint());
                    self.record_contention(&request, &intent.0.operation, time);
                    return Err(Deferral::Load(request));
                }
            }
        }
        Ok(())
    }

    /// Lowers the limit on the indexes of pools, so that a test can reach it.
    #[doc(hidden)]
    pub fn set_max_pool_bytes(&mut self, max_bytes: usize) {
        self.pools.iter_mut().for_each(|pools| pools.get_mut().max_bytes = Some(max_bytes));
    }

    /// Appends an entry without effects.
    pub fn append_tick(&mut self, time: Timestamp) {
        self.append_entry(Entry { origin: None, effects: Vec::new() }, time);
    }

    /// Appends the entry that raises the database to `version`, unless it has that version.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion, time: Timestamp) {
        if self.catalog.get_cluster_version() < version {
            self.append_entry(Entry { origin: None, effects: vec![version.to_effect().into_logged()] }, time);
        }
    }

    /// Appends the leader's own change of the mirror's setting, unless another change has preceded it.
    pub fn change_mirror(&mut self, setting: &slotdb_format::model::MirrorSetting, time: Timestamp) {
        if let Ok(effect) = self.catalog.create_mirror_effect(self.database_id, setting.mirror_id, false, Some(setting))
        {
            self.append_entry(Entry { origin: None, effects: vec![effect.into_logged()] }, time);
        }
    }

    /// Encoded size of the open batch; 0 if and only if it is empty.
    pub fn get_open_bytes(&self) -> usize {
        self.overlay.get_open_bytes()
    }

    /// The size of the values that the open batch holds by reference.
    pub(crate) fn get_open_referenced_bytes(&self) -> usize {
        self.overlay.get_open_referenced_bytes()
    }

    pub(crate) fn get_open_effect_count(&self) -> usize {
        self.overlay.get_open_effect_count()
    }

    /// Includes the uncommitted changes.
    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The position of the last entry appended, which may be in the open batch.
    pub fn get_last_position(&self) -> Position {
        Position(self.overlay.get_next_position().0 - 1)
    }

    pub(crate) fn get_committed_position(&self) -> Position {
        self.state.get_position()
    }

    /// The `probed_position` of [`Self::advance_state`] that keeps everything that is kept now.
    pub(crate) fn get_released_position(&self) -> Position {
        self.overlay.get_released_position()
    }

    /// Closes the open batch and returns its time and entries.
    pub fn take_batch(&mut self) -> Option<(Timestamp, Entries)> {
        self.close_batch().map(|(time, ranges)| (time, ranges.join_entries()))
    }

    /// As [`Self::take_batch`], but leaves the copying to the caller.
    pub(crate) fn close_batch(&mut self) -> Option<(Timestamp, Arc<EntryRanges>)> {
        Some((self.last_time, self.overlay.close_batch()?))
    }

    /// Moves to a later committed state, which ends with one of this sequencer's batches or has a newer checkpoint.
    /// Probes from `probed_position` on stay usable.
    pub fn advance_state(&mut self, state: StateView, probed_position: Option<Position>) {
        let checkpoint_position = state.get_checkpoint().get_position();
        if checkpoint_position > self.state.get_checkpoint().get_position() {
            self.writers.evict_idle(checkpoint_position, self.last_time);
            self.contended_rows.remove_expired(self.last_time);
        }
        self.state = state.into();
        self.release_committed(probed_position);
    }

    /// Removes the committed entries from the overlay, except those after `probed_position`.
    pub(crate) fn release_committed(&mut self, probed_position: Option<Position>) {
        self.pools.iter_mut().for_each(|pools| pools.get_mut().observe_writes(&self.overlay, self.last_time));
        self.overlay.release_batches(probed_position.unwrap_or(self.state.get_position()));
    }

    fn sequence_intent(
        &mut self,
        (intent, separated): ForwardedIntent<'_>,
        probe: KeyProbe,
        loader: &mut Loader<'_>,
        time: Timestamp,
        budget: &mut EvaluationBudget,
    ) -> Result<(), Deferred> {
        if separated.is_some_and(|separated| !self.may_reference(separated, time))
            || !self.check_intent_is_new(intent.id, loader)?
        {
            return Ok(());
        }
        let decision = self.evaluate_within_budget((intent, separated), probe, loader, time, budget)?;
        self.append_entry(decision.into_entry(intent), time);
        Ok(())
    }

    fn evaluate_within_budget(
        &self,
        (intent, separated): ForwardedIntent<'_>,
        probe: KeyProbe,
        loader: &mut Loader<'_>,
        time: Timestamp,
        budget: &mut EvaluationBudget,
    ) -> Result<Decision, Deferred> {
        let view = &mut self.create_view(loader, time);
        (view.probe, view.separated) = (self.validate_probe(probe), separated);
        std::mem::swap(&mut view.json, &mut budget.json);
        let decision = evaluate_intent(view, intent);
        std::mem::swap(&mut view.json, &mut budget.json);
        let decision = Decision { last_valid_time: view.last_valid_time, ..decision? };
        let written_bytes =
            decision.effects.iter().map(|effect| effect.get_payload_bytes() - effect.get_referenced_bytes()).sum();
        if written_bytes > budget.max_written_bytes {
            budget.refused_bytes = written_bytes;
            return Err(Deferred);
        }
        Ok(decision)
    }

    /// Whether `submission` is known to get no entry, because an earlier copy has one.
    #[inline]
    pub(crate) fn is_repeat(&self, submission: &EncodedSubmission) -> bool {
        self.writers.is_known_applied(submission.get_id()) && !submission.has_unfolded()
    }

    fn check_intent_is_new(&mut self, intent_id: IntentId, loader: &mut Loader<'_>) -> Result<bool, Deferred> {
        if self.is_writer_retired(intent_id) {
            return Ok(false);
        }
        let status = self.writers.get_status(intent_id, self.last_time, self.state.get_checkpoint(), loader)?;
        Ok(status == IntentStatus::NotApplied)
    }

    #[inline]
    fn is_writer_retired(&self, intent_id: IntentId) -> bool {
        self.catalog.is_writer_retired(intent_id.writer_id) && !is_planted(PlantedBug::AcceptRetiredWriter)
    }

    /// Records that the next entry has this intent. `last_time` is that entry's time.
    fn record_intent(&mut self, intent_id: IntentId, settled_below: Sequence) {
        self.writers.record_sequenced(intent_id, settled_below, self.overlay.get_next_position(), self.last_time);
    }

    fn append_entry(&mut self, entry: Entry<LoggedValue>, time: Timestamp) {
        self.last_time = self.get_batch_time(time);
        if let Some(Origin { intent_id, settled_below, outcome, .. }) = &entry.origin
            && !(is_planted(PlantedBug::ForgetRejection) && matches!(outcome, StoredOutcome::Rejected(_)))
        {
            self.record_intent(*intent_id, *settled_below);
        }
        for effect in &entry.effects {
            if let Some((keyspace, queue_time)) = find_queue_time(effect) {
                self.background.observe_time(keyspace, queue_time, self.overlay.get_next_position());
            }
            if effect.key.keyspace == CATALOG {
                self.apply_catalog_effect(effect);
                self.catalog_position = self.overlay.get_next_position();
            }
        }
        self.overlay.append_entry(&entry);
    }

    fn apply_catalog_effect(&mut self, effect: &Effect<LoggedValue>) {
        let effect = effect.clone().into_inline().expect("a reserved keyspace has no reference");
        Arc::make_mut(&mut self.catalog).apply_effect(&effect);
    }

    /// The log time of the last entry appended.
    pub(crate) fn get_last_time(&self) -> Timestamp {
        self.last_time
    }

    /// The log time that the next entry gets if the caller's time is `time`.
    pub(crate) fn get_batch_time(&self, time: Timestamp) -> Timestamp {
        if self.get_open_bytes() == 0 { self.last_time.max(time) } else { self.last_time }
    }

    fn create_view<'a, 'b>(&'a self, loader: &'a mut Loader<'b>, time: Timestamp) -> View<'a, 'b> {
        View {
            database_id: self.database_id,
            state: &self.state,
            overlay: &self.overlay,
            catalog: &self.catalog,
            first_expiry_key: self.background.expiries.get_first_key(),
            earliest_expiry: self.background.expiries.get_earliest_time(),
            fields: &self.fields,
            pools: self.pools.as_ref(),
            loader,
            position: self.overlay.get_next_position(),
            time: self.get_batch_time(time),
            last_valid_time: Timestamp::MAX,
            evaluated_bytes: 0,
            json: JsonEvaluator::default(),
            probe: KeyProbe::default(),
            separated: None,
            contended_rows: &self.contended_rows,
        }
    }
}

fn evaluate_intent(view: &mut View<'_, '_>, intent: &Intent) -> Result<Decision, Deferred> {
    match &intent.operation {
        Operation::Transaction(transaction) => match &transaction.idempotency_key {
            Some(key) => idempotency::evaluate_with_key(view, key, Some(transaction)),
            None => Decision::from_transaction(transaction::evaluate_transaction(view, transaction)),
        },
        Operation::Attempt(transaction) => idempotency::evaluate_attempt(view, transaction),
        Operation::KeyedInsert(transaction) => idempotency::evaluate_keyed_insert(view, intent.id, transaction),
        Operation::Insert(insert) => insert::evaluate_insert(view, intent.id, insert),
        Operation::RecoverValues(rows) => {
            let result = lost_rows::recover_values(view, rows);
            Decision::from_transaction(result.map(|effects| Commit { effects, results: Vec::new() }))
        }
        Operation::CreateTable { name, options } => Decision::from_result(schema::create_table(view, name, *options)),
        Operation::CreateIndex { table, name, paths, is_unique } => {
            Decision::from_result(schema::create_index(view, table, None, name, paths, *is_unique, &[]))
        }
        Operation::CreatePinnedIndex { table, table_position, name, paths, is_unique } => Decision::from_result(
            schema::create_index(view, table, Some(*table_position), name, paths, *is_unique, &[]),
        ),
        Operation::CreateCoveringIndex { table, table_position, name, paths, included_paths } => Decision::from_result(
            schema::create_index(view, table, *table_position, name, paths, false, included_paths),
        ),
        Operation::SetSchema { table, fields } => Decision::from_result(schema::set_schema(view, table, fields)),
        Operation::DropTable { name } => Decision::from_result(schema::drop_table(view, name)),
        Operation::DropIndex { table, name } => Decision::from_result(schema::drop_index(view, table, name)),
        Operation::Abort => Ok(Outcome::Aborted.into()),
        Operation::ResolveKey(key) => idempotency::evaluate_with_key(view, key, None),
        Operation::Purge { position } => Decision::from_result(schema::start_purge(view, *position, false)),
        Operation::ForcePurge { position } => Decision::from_result(schema::start_purge(view, *position, true)),
        Operation::SetMirror { mirror_id, is_new, setting } => {
            let effect = view.catalog.create_mirror_effect(view.database_id, *mirror_id, *is_new, setting.as_deref());
            Decision::from_result(effect.map(|effect| vec![effect]).map_err(Into::into))
        }
        Operation::RetireWriters { first_day } => Decision::from_result(Ok(schema::retire_writers(view, *first_day))),
        Operation::SetRetention { history_ms, idempotency_key_ms } => {
            Decision::from_result(Ok(vec![schema::set_retention(view, *history_ms, *idempotency_key_ms)]))
        }
    }
}

/// Adds every missing row that `operation` names to the pending load.
fn request_rows(view: &mut View<'_, '_>, operation: &Operation) {
    match operation {
        Operation::Insert(insert) => {
            if let Ok(table) = view.catalog.get_table(&insert.table) {
                let need = insert::get_insert_need(view, table, &view.get_written_value(0, &insert.value));
                _ = view.get_row(&table.create_row_key(&insert.key), need);
            }
        }
        Operation::Transaction(transaction) | Operation::Attempt(transaction) | Operation::KeyedInsert(transaction) => {
            transaction::request_transaction_rows(view, transaction);
            if let Some(key) = &transaction.idempotency_key {
                _ = view.get(&idempotency::create_state_key(key));
            }
        }
        _ => {}
    }
}

impl Decision {
    fn into_entry(self, intent: &Intent) -> Entry<LoggedValue> {
        let Self { outcome, effects, results, first_verdict, .. } = self;
        let first_position = first_verdict.as_ref().map(|verdict| verdict.position);
        let outcome = match first_verdict {
            Some(verdict) => verdict.outcome,
            None if results.is_empty() => outcome.into(),
            None => StoredOutcome::CommittedWithResults(results),
        };
        let origin = Origin { intent_id: intent.id, settled_below: intent.settled_below, outcome, first_position };
        Entry { origin: Some(origin), effects }
    }

    fn from_result(result: Result<Vec<Effect>, Stop>) -> Result<Self, Deferred> {
        let convert_effects = |effects: Vec<Effect>| effects.into_iter().map(Effect::into_logged).collect();
        Self::from_transaction(result.map(|effects| Commit { effects: convert_effects(effects), results: Vec::new() }))
    }

    fn from_transaction(result: Result<Commit, Stop>) -> Result<Self, Deferred> {
        match result {
            Ok(Commit { effects, results }) => Ok(Self { effects, results, ..Outcome::Committed.into() }),
            Err(Stop::Decided(outcome)) => Ok(outcome.into()),
            Err(Stop::Deferred) => Err(Deferred),
        }
    }
}

impl From<Outcome> for Decision {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, effects: Vec::new(), results: Vec::new(), first_verdict: None, last_valid_time: Timestamp::MAX }
    }
}
