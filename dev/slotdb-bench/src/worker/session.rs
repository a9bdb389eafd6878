//! A client whose every request is recorded in a history file.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;

use anyhow::{bail, ensure};
use futures::{StreamExt, TryStreamExt};
use slotdb::{Acknowledgement, Database, Error, IndexDefinition, Watch};
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_MUTATIONS;
use slotdb_format::model::{
    Consistency, KeyRange, Mutation, MutationKind, Name, Operation, Outcome, Query, QueryResult, Route, Row,
    TableOptions, Transaction, Value,
};

use super::page_summary::PageSummary;
use super::{HoldCheck, LoadArgs};
use crate::history::{
    BALANCE_FIELD, ClientInfo, Clock, Event, FrameFileWriter, Page, ReadKind, ReadRecord, ReadResult,
    STADIUM_ROW_COUNT, Table, TableNames, Timing, UnixMicros, Write, WriteRecord, WriteResult, create_history_file,
    parse_integer_field,
};
use crate::workload::{Order, SEATS_PER_ROW};

#[derive(Clone, Debug)]
pub struct Scan {
    pub table: Table,
    pub range: KeyRange,
    pub is_reverse: bool,
    pub limit: u32,
    pub is_strong: bool,
    /// When a read of `--read-rate` was scheduled.
    pub scheduled_at: Option<UnixMicros>,
}

impl Scan {
    /// A `strong` forward scan.
    pub fn new(table: Table, range: KeyRange) -> Self {
        Self { table, range, is_reverse: false, limit: 10_000, is_strong: true, scheduled_at: None }
    }
}

pub struct ScanPage {
    /// Empty unless the table is that of the accounts.
    pub rows: Vec<Row>,
    pub row_count: usize,
    pub max_row_bytes: Option<usize>,
    pub remaining: Option<KeyRange>,
}

pub struct Session {
    pub clock: Clock,
    /// With its table.
    pub hold_check: Option<(HoldCheck, Name)>,
    database: Database,
    local_database: Database,
    /// The consistency that `Database::scan` gives a strong scan of one page.
    page_database: Database,
    tables: TableNames,
    /// The highest position in the recorded events.
    seen_position: Cell<Position>,
    file: Rc<RefCell<FrameFileWriter<Event>>>,
}

impl Session {
    pub fn create(database: Database, directory: &Path, name: &str, info: ClientInfo) -> anyhow::Result<Self> {
        Ok(Self {
            clock: Clock::start(),
            hold_check: None,
            local_database: database.with_consistency(Consistency::Local),
            page_database: database.with_consistency(Consistency::StrongPage),
            database,
            tables: TableNames::new(&info.table_prefix),
            seen_position: Cell::default(),
            file: Rc::new(RefCell::new(create_history_file(directory, name, info)?)),
        })
    }

    /// Another client, which records in the same file.
    pub fn with_database(&self, database: Database) -> Self {
        Self {
            clock: self.clock,
            hold_check: self.hold_check.clone(),
            local_database: database.with_consistency(Consistency::Local),
            page_database: database.with_consistency(Consistency::StrongPage),
            database,
            tables: self.tables.clone(),
            seen_position: Cell::default(),
            file: self.file.clone(),
        }
    }

    /// Completes the history file.
    pub fn finish(&self) -> anyhow::Result<()> {
        self.record_event(Event::End)?;
        self.file.borrow_mut().finish()
    }

    pub async fn record_node_address(&self) -> anyhow::Result<()> {
        let Ok(status) = self.database.get_status().await else { return Ok(()) };
        self.record_event(Event::NodeAddress(status.address))
    }

    pub async fn create_tables(&self, args: &LoadArgs) -> anyhow::Result<()> {
        let creations = Table::ALL.map(|table| {
            let options = TableOptions { direct: table == Table::Orders && args.accepts_direct_orders() };
            self.execute_setup(Operation::CreateTable { name: self.tables.get_name(table), options })
        });
        futures::future::try_join_all(creations).await?;
        for &index in args.get_indexes() {
            let name = index.get_index_name().expect("it is an index");
            let definition = IndexDefinition::new(name, [name]);
            let definition = if index == Table::ReferenceIndex { definition.unique() } else { definition };
            self.database.create_index(&self.tables.get_name(index), definition).await?;
        }
        Ok(())
    }

    /// Creates the pool of seats, for the events up to `last_event_id`.
    pub async fn create_stadium(&self, last_event_id: u32) -> anyhow::Result<()> {
        const ROWS_PER_TRANSACTION: u32 = MAX_MUTATIONS as u32 / SEATS_PER_ROW;
        const CONCURRENT_TRANSACTIONS: usize = 16;
        let table = self.tables.get_pool_name();
        self.execute_setup(Operation::CreateTable { name: table.clone(), options: TableOptions::default() }).await?;
        let put_rows = |first_index: u32| {
            let rows = (first_index..first_index + ROWS_PER_TRANSACTION)
                .map(|index| (index / STADIUM_ROW_COUNT, index % STADIUM_ROW_COUNT));
            let keys =
                rows.flat_map(|(event_id, row)| (0..SEATS_PER_ROW).map(move |seat| (event_id, row, seat).into()));
            let kind = MutationKind::Put { value: Value::Json(r#"{"cents":9800}"#.into()), ttl_ms: None };
            let mutations = keys.map(|key| Mutation { table: table.clone(), key, kind: kind.clone() }).collect();
            self.execute_setup(Operation::Transaction(Transaction { mutations, ..Transaction::default() }))
        };
        let first_indexes = (0..(last_event_id + 1) * STADIUM_ROW_COUNT).step_by(ROWS_PER_TRANSACTION as usize);
        futures::stream::iter(first_indexes).map(put_rows).buffer_unordered(CONCURRENT_TRANSACTIONS).try_collect().await
    }

    /// Commits an operation that writes no benchmark row, and so needs no record.
    pub async fn execute_setup(&self, operation: Operation) -> anyhow::Result<()> {
        let acknowledgement = self.database.submit(operation.clone()).await.result?;
        let is_committed =
            matches!(&acknowledgement, Acknowledgement::Decided(verdict) if verdict.outcome == Outcome::Committed);
        ensure!(is_committed, "{operation:?} was answered with {acknowledgement:?}");
        Ok(())
    }

    /// Fails only if the request was invalid or could not be recorded.
    pub async fn execute_write(&self, mut write: Write, scheduled_at: UnixMicros) -> anyhow::Result<WriteResult> {
        let mut operation = write.to_operation(&self.tables);
        if let (Some((hold_check, table)), Write::Hold { hold, .. }, Operation::Transaction(transaction)) =
            (&self.hold_check, write, &mut operation)
        {
            transaction.checks.extend(hold_check.create_check(table.clone(), hold, self.seen_position.get()));
        }
        let submission = self.database.submit(operation);
        let (started_at, seen_position) = (self.clock.now(), self.seen_position.get());
        let report = submission.await;
        let timing = Timing { scheduled_at, started_at, completed_at: self.clock.now() };
        let result = match report.result {
            Ok(Acknowledgement::Stored) if self.database.get_route() == Route::Direct => WriteResult::Stored,
            Ok(Acknowledgement::Stored) => bail!("{write:?} is not on route direct, but got no verdict"),
            Ok(Acknowledgement::Decided(verdict)) => match verdict.outcome {
                Outcome::Committed => {
                    if let Write::BestAvailable(request) = &mut write {
                        request.granted = request.parse_results(&verdict.results);
                        ensure!(request.granted.is_some(), "{request:?} was answered with {verdict:?}");
                    }
                    WriteResult::Committed(verdict.position)
                }
                Outcome::Rejected(_) => WriteResult::Rejected(verdict.position),
                Outcome::Aborted => WriteResult::Refused,
                Outcome::Invalid(error) => bail!("{write:?} is invalid: {error}"),
            },
            Err(Error::Refused(_)) => WriteResult::Refused,
            Err(Error::OutcomeUnknown { .. }) => WriteResult::Unknown,
            Err(error) => bail!("{write:?} failed: {error}"),
        };
        let record = WriteRecord { client_index: 0, timing, seen_position, write, intent_id: report.intent_id, result };
        self.record_event(Event::Write(record))?;
        Ok(result)
    }

    /// The inner error is a refusal, which is recorded. The range must not hold an unfolded order of this client.
    pub async fn execute_scan(&self, scan: Scan) -> anyhow::Result<Result<ScanPage, Error>> {
        let Scan { table, mut range, is_reverse, limit, is_strong, scheduled_at } = scan;
        let name = self.tables.get_name(table);
        let query = Query::Scan {
            table: name,
            index: table.get_index_name().map(Name::from),
            range: range.clone(),
            is_reverse,
            limit,
            selection: None,
        };
        let (started_at, seen_position) = (self.clock.now(), self.seen_position.get());
        let database = match (is_strong, scheduled_at) {
            (true, Some(_)) => &self.page_database,
            (true, None) => &self.database,
            (false, _) => &self.local_database,
        };
        let mut summary = PageSummary::new(table, is_reverse);
        let response = database.query_rows(query, |row| summary.add_row(row)).await;
        let timing =
            Timing { scheduled_at: scheduled_at.unwrap_or(started_at), started_at, completed_at: self.clock.now() };
        let record_result = |result| {
            self.record_event(Event::Read(ReadRecord {
                client_index: 0,
                timing,
                seen_position,
                kind: if scheduled_at.is_some() { ReadKind::SeatMap } else { ReadKind::Probe },
                result,
            }))
        };
        let response = match response {
            Ok(response) => response,
            Err(error @ Error::Refused(_)) => return record_result(ReadResult::Failed).map(|()| Err(error)),
            Err(error) => bail!("a scan of {table:?} failed: {error}"),
        };
        let QueryResult::Page { remaining, .. } = response.result else { bail!("a scan returned no page") };
        match &remaining {
            Some(remaining) if is_reverse => range.start = remaining.end.clone(),
            Some(remaining) => range.end = remaining.start.clone(),
            None => {}
        }
        let PageSummary { digest, is_sorted, max_row_bytes, mut rows, .. } = summary;
        if is_reverse {
            rows.reverse();
        }
        let has_all_accounts = table == Table::Accounts && range == KeyRange::all() && !rows.is_empty();
        let balance_total = has_all_accounts.then(|| rows.iter().map(get_balance).sum());
        let position = response.position;
        record_result(ReadResult::Page(Page { table, range, is_strong, position, digest, is_sorted, balance_total }))?;
        Ok(Ok(ScanPage { rows, row_count: digest.row_count as usize, max_row_bytes, remaining }))
    }

    /// Reads an order that was acknowledged to this client, or one of `--stored-rows` if `is_stored`.
    pub async fn read_order(
        &self,
        order: Order,
        is_stored: bool,
        kind: ReadKind,
        scheduled_at: UnixMicros,
    ) -> anyhow::Result<()> {
        let create_query = || Query::Get { keys: vec![(self.tables.get_name(Table::Orders), order.get_key())] };
        let (started_at, seen_position) = (self.clock.now(), self.seen_position.get());
        let mut result = self.local_database.query(create_query()).await.map(|response| response.result);
        if is_stored && matches!(&result, Ok(QueryResult::Rows(rows)) if rows[..] == [None]) {
            // Another client wrote it, so a `local` read may be too early.
            result = self.database.query(create_query()).await.map(|response| response.result);
        }
        let timing = Timing { scheduled_at, started_at, completed_at: self.clock.now() };
        let result = result.map_or(ReadResult::Failed, |result| {
            let is_intact = matches!(&result, QueryResult::Rows(rows)
                if matches!(&rows[..], [Some(row)] if *row.value.as_bytes() == order.generate_body()));
            ReadResult::OwnOrder { order_id: order.id, is_intact }
        });
        self.record_event(Event::Read(ReadRecord { client_index: 0, timing, seen_position, kind, result }))
    }

    /// Records a write that was never sent as refused.
    pub fn record_unsent_write(&self, write: Write, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let (timing, seen_position) = (self.create_unsent_timing(scheduled_at), self.seen_position.get());
        let result = WriteResult::Refused;
        self.record_event(Event::Write(WriteRecord {
            client_index: 0,
            timing,
            seen_position,
            write,
            intent_id: None,
            result,
        }))
    }

    /// Records a read that was never sent as failed.
    pub fn record_unsent_read(&self, kind: ReadKind, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let (timing, seen_position) = (self.create_unsent_timing(scheduled_at), self.seen_position.get());
        self.record_event(Event::Read(ReadRecord {
            client_index: 0,
            timing,
            seen_position,
            kind,
            result: ReadResult::Failed,
        }))
    }

    fn create_unsent_timing(&self, scheduled_at: UnixMicros) -> Timing {
        let now = self.clock.now();
        Timing { scheduled_at, started_at: now, completed_at: now }
    }

    pub async fn get_node_position(&self) -> anyhow::Result<Position> {
        Ok(self.database.get_status().await?.position)
    }

    /// The caller records what the watch delivers.
    pub fn watch_seats(&self, event_id: u32, after: Position) -> Watch {
        self.database.watch(&self.tables.get_name(Table::Seats), KeyRange::prefix(event_id), after)
    }

    pub fn record_event(&self, event: Event) -> anyhow::Result<()> {
        if let Some((_, position)) = event.get_report() {
            self.seen_position.update(|seen_position| seen_position.max(position));
        }
        self.file.borrow_mut().append(&event)
    }
}

pub fn get_balance(row: &Row) -> i64 {
    parse_integer_field(row.value.as_bytes(), BALANCE_FIELD).unwrap_or(0)
}
