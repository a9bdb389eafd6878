//! A client that records its calls. A call starts before the request is made and ends after its
//! result is available. A failed read promises nothing and is not recorded.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use slotdb::model::{Mutation, Operation, Query, QueryResult, Transaction, Verdict};
use slotdb::{
    Acknowledgement, ConnectOptions, Consistency, Database, Error, IndexDefinition, IntentId, Key, KeyRange, Outcome,
    Position, RefusalReason, Route, Row, Scan, Timestamp,
};
use tokio_util::sync::CancellationToken;

use crate::history::{
    Backup, Call, Delivery, FaultWindow, Filter, History, KeyLookup, Read, ReportedResults, Selection, Write,
    WriteResult,
};
use crate::schema::INDEXED_FIELD;

pub struct Recorder {
    start_us: u64,
    history: Mutex<History>,
    client_count: AtomicUsize,
    tag_count: AtomicI64,
    /// The token and the certificate authority of every client.
    pub connect_options: ConnectOptions,
    /// While set, new clients name this database, and so follow it to its synchronous mirror.
    pub pinned_id: Mutex<Option<slotdb::DatabaseId>>,
    /// Intents that some client should resolve while the load runs.
    pub resolve_queue: Mutex<Vec<IntentId>>,
}

impl Recorder {
    pub fn new(connect_options: ConnectOptions) -> Self {
        let start_time = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        Self {
            start_us: get_monotonic_time_us(),
            history: Mutex::new(History { start_time, ..History::default() }),
            client_count: AtomicUsize::new(0),
            tag_count: AtomicI64::new(0),
            connect_options,
            pinned_id: Mutex::default(),
            resolve_queue: Mutex::default(),
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.convert_time_us(get_monotonic_time_us())
    }

    /// From `CLOCK_MONOTONIC`, which other processes share, to the time of the history.
    pub fn convert_time_us(&self, monotonic_us: u64) -> u64 {
        monotonic_us - self.start_us
    }

    pub fn add_write(&self, write: Write) {
        self.history.lock().writes.push(write);
    }

    pub fn set_burst_writer_id_count(&self, count: usize) {
        self.history.lock().burst_writer_id_count = count as u64;
    }

    pub fn allocate_tag(&self) -> i64 {
        self.tag_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn allocate_client_index(&self) -> usize {
        self.client_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn increment_count(&self, name: &str) {
        *self.history.lock().counts.entry(name.to_owned()).or_default() += 1;
    }

    pub fn add_backup(&self, backup: Backup) {
        self.history.lock().backups.push(backup);
    }

    pub fn add_read(&self, read: Read) {
        self.history.lock().reads.push(read);
    }

    pub fn add_final_read(&self, read: Read) {
        self.add_read(Read { is_final: true, ..read });
    }

    pub fn add_fault(&self, fault: FaultWindow) {
        self.history.lock().faults.push(fault);
    }

    pub fn add_failure(&self, message: String) {
        self.history.lock().failures.push(message);
    }

    pub fn update_history<T>(&self, update: impl FnOnce(&mut History) -> T) -> T {
        update(&mut self.history.lock())
    }

    pub fn clone_writes(&self) -> Vec<Write> {
        self.history.lock().writes.clone()
    }

    pub fn take_history(&self) -> History {
        std::mem::take(&mut self.history.lock())
    }
}

pub struct ScanOptions {
    pub page_rows: usize,
    pub is_reverse: bool,
    /// A strong scan is a `StrongPage` if this is at most `page_rows`.
    pub limit: usize,
    /// Replaces the name of the index that `Filter::Indexed` reads.
    pub index: Option<String>,
}

impl Default for ScanOptions {
    fn default() -> Self {
        Self { page_rows: 10_000, is_reverse: false, limit: usize::MAX, index: None }
    }
}

#[derive(Clone)]
pub struct Client {
    pub database: Database,
    pub recorder: Arc<Recorder>,
    index: usize,
    route: Route,
}

impl Client {
    pub fn new(recorder: &Arc<Recorder>, database: Database) -> Self {
        Self { database, recorder: recorder.clone(), index: recorder.allocate_client_index(), route: Route::default() }
    }

    pub fn connect(recorder: &Arc<Recorder>, addresses: Vec<String>, timeout: Duration) -> slotdb::Result<Self> {
        Self::connect_with_options(recorder, addresses, ConnectOptions { timeout, ..recorder.connect_options.clone() })
    }

    pub fn connect_with_options(
        recorder: &Arc<Recorder>,
        addresses: Vec<String>,
        options: ConnectOptions,
    ) -> slotdb::Result<Self> {
        let options = ConnectOptions { database_id: *recorder.pinned_id.lock(), ..options };
        Ok(Self::new(recorder, Database::connect_lazily(addresses, options)?))
    }

    pub fn with_route(&self, route: Route) -> Self {
        Self { database: self.database.with_route(route), route, ..self.clone() }
    }

    pub async fn submit(&self, operation: Operation) -> WriteResult {
        self.submit_with_id(operation).await.1
    }

    pub async fn submit_with_id(&self, operation: Operation) -> (Option<IntentId>, WriteResult) {
        let start_us = self.recorder.get_time_us();
        let report = self.database.submit(operation.clone()).await;
        (report.intent_id, self.record_write(start_us, operation, report.intent_id, Vec::new(), report.result))
    }

    pub async fn resolve_intent(&self, intent_id: IntentId) -> WriteResult {
        let start_us = self.recorder.get_time_us();
        let result = self.database.resolve_intent(intent_id).await;
        let result = result.map(|slotdb::Verdict { position, outcome, results, .. }| {
            Acknowledgement::Decided(Verdict { results, ..Verdict::new(position, outcome) })
        });
        self.record_write(start_us, Operation::Abort, Some(intent_id), Vec::new(), result)
    }

    pub async fn lookup_key(&self, key: &str) {
        let start_us = self.recorder.get_time_us();
        let Ok(verdict) = self.database.lookup_key(key).await else { return };
        let call = self.end_call(start_us);
        let verdict = verdict.map(|slotdb::KeyVerdict { position, outcome, results, .. }| Verdict {
            results,
            ..Verdict::new(position, outcome)
        });
        verdict.iter().for_each(|verdict| self.record_results(call, verdict));
        self.recorder
            .update_history(|history| history.key_lookups.push(KeyLookup { call, key: key.to_owned(), verdict }));
    }

    /// Records every conflict. Returns a position up to which they are complete.
    pub async fn export_conflicts(&self) -> slotdb::Result<Position> {
        let mut after = Position(0);
        loop {
            let listing = self.database.list_conflicts(after, 1000).await?;
            let Some(last) = listing.conflicts.last() else { return Ok(listing.position) };
            after = last.position;
            self.recorder.update_history(|history| history.conflicts.extend(listing.conflicts));
        }
    }

    pub fn record_read_error(&self, consistency: Consistency, error: &Error) {
        if let (Consistency::AtPosition(position), Error::Refused(RefusalReason::NotRetained { .. })) =
            (consistency, error)
        {
            let time_us = self.recorder.get_time_us();
            self.recorder.update_history(|history| history.retention_refusals.push((position, time_us)));
        }
    }

    /// Retries until the index is ready.
    pub async fn build_index(&self, table: &str, index: IndexDefinition) {
        while self.database.create_index(table, index.clone()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Records the result of `ReadWriteTransaction::commit`.
    pub fn record_commit(
        &self,
        start_us: u64,
        read_set: Vec<Selection>,
        mutations: Vec<Mutation>,
        result: slotdb::Result<Option<Position>>,
    ) {
        if let (true, Ok(Some(position))) = (mutations.is_empty(), &result) {
            for selection in read_set {
                self.recorder.add_read(self.create_read(start_us, Consistency::Strong, *position, selection));
            }
            return;
        }
        let result = result.and_then(|position| {
            let position = position.ok_or(RefusalReason::Contention { attempt_count: 1 })?;
            Ok(Acknowledgement::Decided(Verdict::new(position, Outcome::Committed)))
        });
        let operation = Operation::Transaction(Transaction { mutations, ..Transaction::default() });
        self.record_write(start_us, operation, None, read_set, result);
    }

    /// Returns the rows that exist, or `None` if the read failed.
    pub async fn get_rows(&self, table: &str, mut keys: Vec<Key>, consistency: Consistency) -> Option<Vec<Row>> {
        keys.sort();
        keys.dedup();
        let start_us = self.recorder.get_time_us();
        let query = Query::Get { keys: keys.iter().map(|key| (table.into(), key.clone())).collect() };
        let response = self.database.with_consistency(consistency).query(query).await;
        let response = response.inspect_err(|error| self.record_read_error(consistency, error)).ok()?;
        let QueryResult::Rows(rows) = response.result else { return None };
        let rows: Vec<Row> = rows.into_iter().flatten().collect();
        let selection = Selection { table: table.into(), filter: Filter::Keys(keys), rows: rows.clone() };
        let read = self.create_read(start_us, consistency, response.position, selection);
        self.recorder.add_read(Read { time: Some(response.time), ..read });
        Some(rows)
    }

    /// Reads every page. The result has the position of the first, and the caller records it.
    pub async fn scan_rows(
        &self,
        table: &str,
        filter: Filter,
        consistency: Consistency,
        ScanOptions { page_rows, is_reverse, limit, index }: ScanOptions,
    ) -> slotdb::Result<Read> {
        let start_us = self.recorder.get_time_us();
        let scan = create_scan(table, &filter).page_rows(page_rows).limit(limit);
        let scan = if let Some(index) = index { scan.index(&index) } else { scan };
        let scan = if is_reverse { scan.reverse() } else { scan };
        let mut pages = self.database.with_consistency(consistency).scan_pages(scan);
        let (mut rows, mut position) = (Vec::new(), None);
        while let Some(page) =
            pages.next_page().await.inspect_err(|error| self.record_read_error(consistency, error))?
        {
            position.get_or_insert(page.position);
            rows.extend(page.rows);
        }
        let filter = match rows.last() {
            Some(last_row) if rows.len() >= limit => restrict_filter(filter, &last_row.key, is_reverse),
            _ => filter,
        };
        if is_reverse {
            rows.reverse();
        }
        let selection = Selection { table: table.into(), filter, rows };
        Ok(self.create_read(start_us, consistency, position.unwrap_or_default(), selection))
    }

    /// Continues after errors, and skips ahead only when the history is no longer retained.
    pub async fn run_watch(self, table: &str, stop: CancellationToken) {
        let mut after = Position(0);
        let mut watch = self.database.watch(table, KeyRange::all(), after);
        while let Some(result) = stop.run_until_cancelled(watch.next_change_set()).await {
            match result {
                Ok(change_set) => {
                    let after = std::mem::replace(&mut after, change_set.position);
                    self.recorder.history.lock().deliveries.push(Delivery { table: table.into(), after, change_set });
                }
                Err(Error::Refused(RefusalReason::NotRetained { oldest_position })) => {
                    after = oldest_position;
                    watch = self.database.watch(table, KeyRange::all(), after);
                }
                Err(_) => {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    watch = self.database.watch(table, KeyRange::all(), watch.get_resume_position());
                }
            }
        }
    }

    fn record_write(
        &self,
        start_us: u64,
        operation: Operation,
        mut intent_id: Option<IntentId>,
        read_set: Vec<Selection>,
        result: slotdb::Result<Acknowledgement>,
    ) -> WriteResult {
        let call = self.end_call(start_us);
        let result = match result {
            Ok(Acknowledgement::Decided(verdict)) => {
                self.record_results(call, &verdict);
                WriteResult::Decided(verdict)
            }
            Ok(Acknowledgement::Stored) => {
                if self.route != Route::Direct {
                    self.recorder.add_failure(format!("{operation:?} has route {:?}, but got no verdict", self.route));
                }
                WriteResult::Stored
            }
            Err(Error::OutcomeUnknown { intent_id: unknown_id, .. }) => {
                self.recorder.resolve_queue.lock().push(*intent_id.get_or_insert(unknown_id.intent_id));
                WriteResult::Unknown
            }
            Err(error) => WriteResult::NotApplied(error.to_string()),
        };
        self.recorder.add_write(Write { call, operation, intent_id, read_set, result: result.clone() });
        result
    }

    fn record_results(&self, call: Call, Verdict { position, outcome, results, .. }: &Verdict) {
        if *outcome == Outcome::Committed {
            let reported = ReportedResults { call, position: *position, results: results.clone() };
            self.recorder.update_history(|history| history.results.push(reported));
        }
    }

    pub fn create_read(
        &self,
        start_us: u64,
        consistency: Consistency,
        position: Position,
        selection: Selection,
    ) -> Read {
        Read { call: self.end_call(start_us), consistency, is_final: false, position, time: None, selection }
    }

    fn end_call(&self, start_us: u64) -> Call {
        Call { client_index: self.index, start_us, end_us: self.recorder.get_time_us() }
    }
}

pub fn create_scan(table: &str, filter: &Filter) -> Scan {
    match filter {
        Filter::Range(range) => Scan::new(table, range.clone()),
        Filter::Indexed(value) => Scan::new(table, KeyRange::prefix(*value)).index(INDEXED_FIELD),
        Filter::Keys(_) | Filter::IndexedRange(..) => unreachable!("no scan requests {filter:?}"),
    }
}

/// What a scan covers if it reached its limit at `last_key`.
fn restrict_filter(filter: Filter, last_key: &Key, is_reverse: bool) -> Filter {
    let restrict_range = |range: KeyRange| match is_reverse {
        true => KeyRange { start: last_key.as_bytes().clone(), ..range },
        false => KeyRange { end: [&last_key.as_bytes()[..], &[0]].concat().into(), ..range },
    };
    match filter {
        Filter::Range(range) => Filter::Range(restrict_range(range)),
        Filter::Indexed(value) => Filter::IndexedRange(value, restrict_range(KeyRange::all())),
        Filter::Keys(_) | Filter::IndexedRange(..) => unreachable!("no scan requests {filter:?}"),
    }
}

fn get_monotonic_time_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}
