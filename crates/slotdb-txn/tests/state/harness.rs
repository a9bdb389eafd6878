//! A leader with a sequencer, a follower that writes checkpoints, and a checkpoint with no cache.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, ready};
use slotdb_format::block::{BlockSlice, Record, RowBlock};
use slotdb_format::codec::{decode_value, encode_value};
use slotdb_format::ids::{IntentId, KeyspaceId, NodeId, Position, Sequence, WriterId};
use slotdb_format::log::{Batch, Entries, Entry, LogCursor, LogHead, StateKey};
use slotdb_format::lost_value::create_lost_value;
use slotdb_format::model::*;
use slotdb_format::segment::{SegmentName, ValueReference};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{EncodedSubmission, RequestError};
use slotdb_lsm::segments::{MemorySegments, SegmentReader};
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, LoadError, ScanRequest};
use slotdb_txn::*;

/// Every read needs a load, and blocks and pages are short.
#[derive(Clone, Default)]
pub struct UncachedBase {
    pub records: BTreeMap<StateKey, Record>,
    pub has_hashed_keys: bool,
}

const BLOCK_RECORDS: usize = 3;

impl UncachedBase {
    /// Returns the checkpoint that `changes` lead to.
    pub fn apply_changes(
        &mut self,
        changes: slotdb_txn::CheckpointChanges,
        cursor: LogCursor,
        catalog: &Catalog,
    ) -> Checkpoint {
        for (source, index) in
            changes.sources.iter().flat_map(|source| (0..source.get_row_count()).map(move |index| (source, index)))
        {
            let (keyspace, key) = source.get_key(index);
            let mut builder = slotdb_format::block::RowBlockBuilder::with_capacity(1, 0);
            builder.append_entry(keyspace, key, source.get_record(index));
            let key = StateKey { keyspace, key: key.to_vec().into() };
            match builder.finish().get_record(0) {
                Some(record) => self.records.insert(key, record),
                None => self.records.remove(&key),
            };
        }
        let (mut catalog, extension): (Catalog, _) =
            decode_value(&encode_value(&(catalog, catalog.get_extension()))).unwrap();
        catalog.set_extension(extension);
        let catalog = Arc::new(catalog);
        let tombstones = catalog.get_range_tombstones();
        self.records.retain(|key, record| !tombstones.is_deleted((key.keyspace, &key.key), record.version));
        self.has_hashed_keys |= changes.has_hashed_keys;
        let reader = Arc::new(self.clone());
        Checkpoint { cursor, catalog, reader, next_due_at: None }.with_hashed_keys()
    }
}

impl BaseReader for UncachedBase {
    fn get_cached(&self, _key: &StateKey) -> Option<Option<Record>> {
        None
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        _priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        ready(Ok(self.records.get(key).cloned())).boxed()
    }

    fn get_load_page_limit(&self) -> usize {
        BLOCK_RECORDS
    }

    fn get_run_count(&self) -> usize {
        1
    }

    fn read_block<'a>(
        &'a self,
        _run_index: usize,
        request: &'a ScanRequest,
        _is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        let records: Vec<_> = (self.records.iter())
            .filter(|(key, _)| key.keyspace == request.keyspace && request.range.contains_encoded(&key.key))
            .map(|(key, record)| (&key.key, record))
            .collect();
        let skipped_count = if request.is_reverse { records.len().saturating_sub(BLOCK_RECORDS) } else { 0 };
        let is_last = records.len() <= BLOCK_RECORDS;
        let block =
            RowBlock::from_records(request.keyspace, records.into_iter().skip(skipped_count).take(BLOCK_RECORDS));
        ready(Ok(BlockSlice::new(Arc::new(block), request.keyspace, &request.range, is_last))).boxed()
    }
}

pub struct TestDatabase {
    pub state: State,
    pub sequencer: Sequencer,
    pub time: Timestamp,
    pub uncommitted: VecDeque<Arc<Batch>>,
    pub committed: Vec<Arc<Batch>>,
    pub base: UncachedBase,
    pub load_count: usize,
    pub segments: Arc<MemorySegments>,
    /// If set, values of at least this size are submitted in segments.
    pub min_separated_bytes: Option<usize>,
    /// How far the name of a segment is ahead of `time`.
    pub segment_lead_ms: i64,
    segment_count: u64,
    lost_segments: BTreeSet<SegmentName>,
    follower: State,
    next_sequence: Sequence,
}

impl TestDatabase {
    /// Has the tables `seats` and, with the direct option, `orders`.
    pub fn new() -> Self {
        let (mut state, segments) =
            (State::new(Checkpoint::empty_at_latest_version()), Arc::<MemorySegments>::default());
        state.set_segment_reader(segments.clone());
        let mut database = Self {
            segments,
            min_separated_bytes: None,
            segment_lead_ms: 0,
            segment_count: 0,
            lost_segments: BTreeSet::new(),
            sequencer: Sequencer::new(&state),
            state,
            time: Timestamp(1000),
            uncommitted: VecDeque::new(),
            committed: Vec::new(),
            base: UncachedBase::default(),
            load_count: 0,
            follower: State::new(Checkpoint::empty_at_latest_version()),
            next_sequence: Sequence(0),
        };
        for (name, direct) in [("seats", false), ("orders", true)] {
            database.commit(Operation::CreateTable { name: name.into(), options: TableOptions { direct } });
        }
        database
    }

    /// Sequences and commits `operation`, and requires the outcome `Committed`.
    #[track_caller]
    pub fn commit(&mut self, operation: Operation) -> Position {
        let verdict = self.execute(operation);
        assert_eq!(verdict.outcome, Outcome::Committed);
        verdict.position
    }

    pub fn execute(&mut self, operation: Operation) -> Verdict {
        let intent_id = self.submit(operation);
        self.commit_all();
        self.get_verdict(intent_id)
    }

    /// The verdict as a resolver gets it.
    pub fn get_verdict(&mut self, intent_id: IntentId) -> Verdict {
        match self.get_status(intent_id) {
            IntentStatus::Decided(verdict) => block_on(self.state.get_snapshot().complete_verdict(&verdict)).unwrap(),
            status => panic!("intent {intent_id} has status {status:?}"),
        }
    }

    /// Sequences `operation` without committing it.
    pub fn submit(&mut self, operation: Operation) -> IntentId {
        self.next_sequence = self.next_sequence.next();
        let intent = create_intent(0, self.next_sequence.0, 0, operation);
        self.sequence(Vec::new(), &intent);
        intent.id
    }

    pub fn sequence(&mut self, unfolded: Vec<Intent>, intent: &Intent) {
        let submission = Submission { unfolded, intent: intent.clone() };
        submission.validate().unwrap();
        let forwarded = self.separate_values(&submission);
        self.sequence_forwarded(&forwarded);
    }

    /// `submission` as its node forwards it, after the PUT of a segment if `min_separated_bytes` calls for one.
    pub fn separate_values(&mut self, submission: &Submission) -> EncodedSubmission {
        let encoded = EncodedSubmission::from(submission);
        let Some(min_bytes) = self.min_separated_bytes else { return encoded };
        let segment = build_segment(self.state.get_catalog(), std::slice::from_ref(&encoded), min_bytes);
        let Some(separated) = &segment.submissions[0] else { return encoded };
        self.segment_count += 1;
        let name = SegmentName::new(self.time.add_offset_ms(self.segment_lead_ms), NodeId(1), self.segment_count);
        self.segments.objects.lock().insert(name, segment.object);
        separated.to_encoded(name)
    }

    pub fn sequence_forwarded(&mut self, forwarded: &EncodedSubmission) {
        self.run_with_loads(|this, loaded| this.sequencer.sequence_forwarded(forwarded, loaded, this.time));
    }

    /// Deletes the segments of the batches that the newest checkpoint covers, as if they had expired.
    pub fn collect_segments(&mut self) {
        let position = self.follower.get_checkpoint().cursor.head.position;
        for batch in self.committed.iter().filter(|batch| batch.get_last_position() <= position) {
            batch
                .entries
                .iter_references()
                .for_each(|reference| _ = self.segments.objects.lock().remove(&reference.segment));
        }
    }

    pub fn inline_entries(&self, entries: &Entries) -> Entries {
        let read_value = |reference: ValueReference| match self.lost_segments.contains(&reference.segment) {
            true => create_lost_value(&reference),
            false => block_on(self.segments.read_values(&[reference], ReadPriority::Background)).unwrap().remove(0),
        };
        entries.inline_values(&mut entries.iter_references().map(read_value))
    }

    /// Deletes every segment. A later checkpoint has markers for their values.
    pub fn lose_segments(&mut self) {
        self.lost_segments.extend(std::mem::take(&mut *self.segments.objects.lock()).into_keys());
    }

    pub fn get_status(&mut self, intent_id: IntentId) -> IntentStatus {
        self.run_with_loads(|this, loaded| this.state.get_intent_status(intent_id, loaded))
    }

    /// Runs one step, and then the jobs that it starts.
    pub fn run_background_step(&mut self) {
        for load in self.sequencer.run_background_step(self.time).loads {
            block_on(load.execute()).unwrap();
            self.load_count += 1;
        }
    }

    /// Runs and commits background steps until several in a row append nothing.
    pub fn finish_background_work(&mut self) {
        let mut idle_step_count = 0;
        while idle_step_count < 4 {
            self.run_background_step();
            idle_step_count = if self.sequencer.get_open_bytes() == 0 { idle_step_count + 1 } else { 0 };
            self.commit_all();
        }
    }

    pub fn run_with_loads<T>(&mut self, mut run: impl FnMut(&mut Self, &LoadedRecords) -> Result<T, LoadRequest>) -> T {
        let mut loaded = LoadedRecords::default();
        for _ in 0..100 {
            match run(self, &loaded) {
                Ok(result) => return result,
                Err(request) => loaded = block_on(request.execute()).unwrap(),
            }
            self.load_count += 1;
        }
        panic!("the operation still requests a load after 100 attempts");
    }

    pub fn close_batch(&mut self) {
        if let Some((time, entries)) = self.sequencer.take_batch() {
            let last_position =
                self.uncommitted.back().map_or(self.state.get_position(), |batch| batch.get_last_position());
            self.uncommitted.push_back(Arc::new(Batch { first_position: last_position.next(), time, entries }));
        }
    }

    pub fn commit_batch(&mut self) {
        if let Some(batch) = self.uncommitted.pop_front() {
            self.state.apply_batch(&batch);
            self.follower.apply_batch(&batch);
            self.sequencer.advance_state(self.state.get_view(), None);
            self.committed.push(batch);
        }
    }

    pub fn commit_all(&mut self) {
        self.close_batch();
        (0..self.uncommitted.len()).for_each(|_| self.commit_batch());
    }

    pub fn seal_layers(&mut self, is_leader: bool) {
        let head = LogHead {
            position: self.state.get_position(),
            time: self.state.get_snapshot().get_time(),
            ..LogHead::default()
        };
        let state = if is_leader { &mut self.state } else { &mut self.follower };
        state.seal_layer(LogCursor { head, ..LogCursor::default() });
        self.sequencer.advance_state(self.state.get_view(), None);
    }

    /// Writes a checkpoint from one node's sealed layers. Only the follower installs it.
    pub fn write_checkpoint(&mut self, is_leader: bool) {
        let layers = if is_leader { &self.state } else { &self.follower }.get_sealed_layers();
        let base = self.follower.get_checkpoint();
        let is_newer = |layer: &&Arc<SealedLayer>| layer.get_cursor().head.position > base.cursor.head.position;
        let Some(last_layer) = layers.last().filter(is_newer) else { return };
        let mut changes = block_on(collect_changes(base, &layers)).unwrap();
        let positions = base.cursor.head.position.next()..=last_layer.get_cursor().head.position;
        let batches = self.committed.iter().filter(|batch| positions.contains(&batch.first_position));
        let batches =
            Vec::from_iter(batches.map(|batch| Batch { entries: self.inline_entries(&batch.entries), ..**batch }));
        changes.sources.extend(collect_table_rows(batches.iter()));
        let checkpoint = self.base.apply_changes(changes, last_layer.get_cursor(), &last_layer.get_catalog());
        self.follower.install_checkpoint(checkpoint);
    }

    pub fn install_checkpoint(&mut self) {
        self.state.install_checkpoint(self.follower.get_checkpoint().clone());
        self.sequencer.advance_state(self.state.get_view(), None);
    }

    /// Moves all committed state out of the leader's layers.
    pub fn flush_to_checkpoint(&mut self) {
        self.seal_layers(true);
        self.write_checkpoint(true);
        self.install_checkpoint();
    }

    /// Replaces the leader with a node that opens the newest checkpoint. Uncommitted entries are lost.
    pub fn replace_leader(&mut self) {
        self.state = State::new(self.follower.get_checkpoint().clone());
        self.state.set_segment_reader(self.segments.clone());
        let checkpoint_position = self.state.get_position();
        for batch in self.committed.iter().filter(|batch| batch.first_position > checkpoint_position) {
            self.state.apply_batch(batch);
        }
        self.sequencer = Sequencer::new(&self.state);
        self.uncommitted.clear();
    }

    /// Restarts both nodes on the newest checkpoint, with the records that `base` has now.
    pub fn reopen_checkpoint(&mut self) {
        let reader = Arc::new(self.base.clone());
        self.follower = State::new(Checkpoint { reader, ..self.follower.get_checkpoint().clone() }.with_hashed_keys());
        self.replace_leader();
    }

    /// Commits an entry of another leader.
    pub fn commit_entry(&mut self, entry: Entry) {
        let first_position = self.state.get_position().next();
        let batch = Arc::new(Batch { first_position, time: self.time, entries: [entry].into() });
        self.follower.apply_batch(&batch);
        self.committed.push(batch);
        self.replace_leader();
    }

    /// A key of the checkpoint that belongs to a row, an index entry, an expiry or an idempotency key.
    pub fn find_stored_row(&self) -> Option<&StateKey> {
        self.base.records.keys().find(|key| key.keyspace != keyspace::WRITERS && !Catalog::is_stored_in(key.keyspace))
    }

    /// The tables and indexes that have a record in the checkpoint.
    pub fn collect_user_keyspaces(&self) -> BTreeSet<KeyspaceId> {
        self.base.records.keys().map(|key| key.keyspace).filter(|id| *id >= keyspace::FIRST_USER_KEYSPACE).collect()
    }

    pub fn summarize_uncommitted(&self) -> WriteSummary {
        WriteSummary::new(&self.uncommitted.iter().cloned().map(BatchWrites::new).collect::<Vec<_>>())
    }

    pub fn execute_query(&self, query: &Query) -> Result<QueryResult, RequestError> {
        block_on(self.state.get_snapshot().execute_query(query, &[])).map(|response| response.result)
    }

    pub fn get_row(&self, table: &str, key: impl Into<Key>) -> Option<Row> {
        let result = self.execute_query(&Query::Get { keys: vec![(table.into(), key.into())] });
        let Ok(QueryResult::Rows(mut rows)) = result else { panic!("unexpected result {result:?}") };
        rows.remove(0)
    }

    pub fn get_text(&self, table: &str, key: impl Into<Key>) -> Option<String> {
        self.get_row(table, key).map(|row| String::from_utf8(row.value.as_bytes().to_vec()).unwrap())
    }

    pub fn scan_keys(&self, table: &str, index: Option<&str>, range: KeyRange) -> Vec<Key> {
        let rows = scan_all_pages(&self.state.get_snapshot(), create_scan(table, index, range), &[]).unwrap();
        rows.into_iter().map(|row| row.key).collect()
    }
}

pub fn scan_all_pages(snapshot: &Snapshot, mut query: Query, unfolded: &[Insert]) -> Result<Vec<Row>, RequestError> {
    let mut all_rows = Vec::new();
    loop {
        let result = block_on(snapshot.execute_query(&query, unfolded))?.result;
        let (QueryResult::Page { rows, remaining }, Query::Scan { range, limit, .. }) = (result, &mut query) else {
            panic!("expected a scan and a page");
        };
        assert!(rows.len() <= *limit as usize);
        all_rows.extend(rows);
        let Some(remaining) = remaining else { return Ok(all_rows) };
        assert_ne!(remaining, *range, "a page must make progress");
        *range = remaining;
    }
}

pub fn create_scan(table: &str, index: Option<&str>, range: KeyRange) -> Query {
    Query::Scan {
        table: table.into(),
        index: index.map(Name::from),
        range,
        is_reverse: false,
        limit: 100,
        selection: None,
    }
}

pub fn create_intent(writer: u128, sequence: u64, settled_below: u64, operation: Operation) -> Intent {
    let id = IntentId { writer_id: WriterId(writer), sequence: Sequence(sequence) };
    Intent { id, settled_below: Sequence(settled_below), operation }
}

pub fn create_json(text: &str) -> Value {
    Value::Json(Bytes::copy_from_slice(text.as_bytes()))
}

pub fn create_index(table: &str, path: &str, is_unique: bool) -> Operation {
    Operation::CreateIndex { table: table.into(), name: path.into(), paths: vec![path.into()], is_unique }
}

pub fn create_insert(table: &str, key: impl Into<Key>, text: &str) -> Insert {
    Insert { table: table.into(), table_id: None, key: key.into(), value: create_json(text) }
}

pub fn create_transaction(checks: Vec<Check>, mutations: impl IntoIterator<Item = Mutation>) -> Operation {
    Operation::Transaction(Transaction { checks, mutations: mutations.into_iter().collect(), idempotency_key: None })
}

pub fn write_rows(mutations: impl IntoIterator<Item = Mutation>) -> Operation {
    create_transaction(Vec::new(), mutations)
}

pub fn mutate_seat(key: impl Into<Key>, kind: MutationKind) -> Mutation {
    Mutation { table: "seats".into(), key: key.into(), kind }
}

pub fn create_seat(key: impl Into<Key>, text: &str, ttl_ms: Option<u64>) -> Mutation {
    mutate_seat(key, MutationKind::Create { value: create_json(text), ttl_ms })
}

pub fn put_seat(key: impl Into<Key>, text: &str) -> Mutation {
    mutate_seat(key, MutationKind::Put { value: create_json(text), ttl_ms: None })
}

pub fn check_seat(key: impl Into<Key>, condition: Condition) -> Check {
    Check::Row { table: "seats".into(), key: key.into(), condition }
}

#[track_caller]
pub fn expect_rejection(verdict: Verdict) -> FailedCheck {
    let Outcome::Rejected(failed_check) = verdict.outcome else { panic!("expected a rejection, got {verdict:?}") };
    *failed_check
}

#[track_caller]
pub fn assert_invalid(verdict: Verdict, expected_text: &str) {
    assert!(matches!(&verdict.outcome, Outcome::Invalid(error) if error.0.contains(expected_text)), "{verdict:?}");
}
