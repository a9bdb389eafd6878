//! `slotdb restore-table`: copies a table from the history into a new table of the same database.
//!
//! The snapshot never changes, so every run has the same batches. Each batch has an idempotency key that names the
//! new table, the snapshot and its index, so the database alone records the progress. A further key, committed
//! before any batch, marks the new table as this copy's, and two around its creation let a rerun adopt a table that
//! has no mark yet. No row is ever replaced. See `journal/table-restore.md`.

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use clap::builder::RangedU64ValueParser;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use slotdb::json::JsonKey;
use slotdb::limits::MAX_MUTATIONS;
use slotdb::model::{Mutation, MutationKind, Transaction};
use slotdb::{
    Consistency, Database, Error, IndexDefinition, IndexInfo, KeyRange, Outcome, Page, Pages, Position, RefusalReason,
    Row, Scan, TableInfo, UnavailabilityCode, Value,
};
use slotdb_client::MAX_INTERRUPTION_COUNT;
use slotdb_flags::SnapshotArgs;
use xxhash_rust::xxh3::xxh3_128;

use super::attempts::WINDOW_BATCHES;
use super::create_progress_bar;
use super::import::BATCH_BYTES;
use crate::data::output::{EXIT_NEGATIVE, Incomplete, Printer, format_key, print_message};
use crate::data::pinned_table::PinnedTable;
use crate::data::read::read_current_position;
use crate::data::retries::commit_with_retries;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("point").args(["at_position", "at_time"]).required(true)))]
#[command(mut_arg("local", |argument| argument.hide(true)))]
pub struct RestoreTableArgs {
    /// The table's name at that position or time. It may have been dropped since.
    table: String,
    /// The table to create. It must not exist, unless an interrupted run of the same command created it.
    #[arg(long = "as", value_name = "TABLE")]
    destination: String,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    /// Batches in flight. A lower number is slower, and delays other writers less.
    #[arg(long, default_value_t = WINDOW_BATCHES, value_name = "COUNT")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=WINDOW_BATCHES as u64))]
    concurrency: usize,
}

#[derive(Default, Serialize)]
struct Summary {
    position: Position,
    /// At `position`. Those that have expired since are not written.
    row_count: u64,
    /// Rows of the batches that an earlier run committed.
    resumed_count: u64,
    index_count: usize,
    /// Rows whose JSON text only format 1 accepted. The copy has that text as bytes.
    converted_count: u64,
}

/// A table at one position.
struct Source {
    snapshot: Database,
    table: TableInfo,
    position: Position,
    creation_position: Position,
}

/// The new table.
struct Destination<'a> {
    table: PinnedTable<'a>,
    /// The key that marks the table as this copy's. The keys of the batches extend it.
    idempotency_key: String,
    is_resumed: bool,
}

pub async fn restore_table(
    args: RestoreTableArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    if let Some(position) = args.snapshot.at_position {
        let last_position = read_current_position(database).await?;
        ensure!(position <= last_position.0, "position {position} is past the end of the log, {last_position}");
    }
    let source = Source::open(database, &args.snapshot.apply_to(database), &args.table).await?;
    let destination = Destination::open(database, &args.destination, &source).await?;
    let result = copy_table(&source, &destination, args.concurrency).await;
    let summary = result.map_err(|error| report_incomplete_copy(&error, &args.destination))?;
    printer.print_item(&summary, |Summary { position, row_count, resumed_count, index_count, .. }| {
        let note = (*resumed_count > 0).then(|| format!("; an earlier run had committed {resumed_count} of the rows"));
        format!(
            "restored {row_count} rows and {index_count} indexes as of position {position}{}",
            note.unwrap_or_default()
        )
    })?;
    Ok(if summary.converted_count == 0 { ExitCode::SUCCESS } else { ExitCode::from(EXIT_NEGATIVE) })
}

fn report_incomplete_copy(cause: &anyhow::Error, name: &str) -> anyhow::Error {
    let advice = format!("the copy into table {name:?} is incomplete; run the command again to continue");
    Incomplete::new(cause, &advice).into()
}

async fn copy_table(source: &Source, destination: &Destination<'_>, concurrency: usize) -> anyhow::Result<Summary> {
    let (database, mut summary) =
        (destination.table.database, Summary { position: source.position, ..Summary::default() });
    let progress = create_progress_bar(None, "restoring {spinner} {human_pos} rows {per_sec:0} {elapsed}")?;
    let pages = source.snapshot.scan_incrementally(Scan::new(&source.table.name, KeyRange::all()));
    let batches = read_batches(database, pages).enumerate();
    let results = batches.map(async |(batch_index, rows)| {
        let mut rows = rows?;
        let (row_count, converted_count) = (rows.len() as u64, convert_invalid_values(&mut rows));
        destination.commit_batch(batch_index, rows).await.map(|is_resumed| (row_count, converted_count, is_resumed))
    });
    let mut results = std::pin::pin!(results.buffer_unordered(concurrency));
    while let Some((row_count, converted_count, is_resumed)) = results.try_next().await? {
        summary.converted_count += converted_count;
        summary.row_count += row_count;
        summary.resumed_count += if is_resumed { row_count } else { 0 };
        progress.inc(row_count);
    }
    // After the rows, so that no batch can pass the limit on the size of its index entries.
    for IndexInfo { name, paths, is_unique, is_ready, included_paths, .. } in
        source.table.indexes.iter().filter(|index| index.build_error.is_none())
    {
        let index = IndexDefinition::new(name, paths).include(included_paths);
        let index = if *is_unique { index.unique() } else { index };
        match destination.table.create_index(index).await? {
            Ok(()) => summary.index_count += 1,
            Err(error) if !is_ready => {
                print_message(format_args!("index {name:?} was still being built at that point, and fails: {error}"));
            }
            Err(error) => return Err(Error::from(error).into()),
        }
    }
    if !source.table.declared_fields.is_empty() {
        destination.table.verify_identity().await?;
        database.set_schema(destination.table.name, source.table.declared_fields.clone()).await?;
    }
    destination.table.verify_identity().await?;
    Ok(summary)
}

/// Turns each JSON value that a write cannot carry into bytes, and returns their number.
fn convert_invalid_values(rows: &mut [Row]) -> u64 {
    let mut converted_count = 0;
    for row in rows {
        if let (Value::Json(text), Err(error)) = (&row.value, row.value.validate()) {
            let key = format_key(&JsonKey(row.key.clone()));
            print_message(format_args!(
                "row {key} is copied as bytes, because its JSON is no longer accepted: {error}"
            ));
            row.value = Value::Bytes(text.clone());
            converted_count += 1;
        }
    }
    converted_count
}

impl Source {
    fn get_snapshot_id(&self) -> String {
        format!("{}:{}", self.creation_position, self.position)
    }

    async fn open(database: &Database, snapshot: &Database, name: &str) -> anyhow::Result<Self> {
        let find_position = async || snapshot.scan(Scan::new(name, KeyRange::between(0, 0))).await;
        let position =
            read_history(database, find_position).await.context("cannot read the table at that point")?.position;
        let snapshot = database.with_consistency(Consistency::AtPosition(position));
        let table = snapshot.list_tables().await?.into_iter().find(|table| *table.name == *name);
        let table = table.with_context(|| format!("table {name:?} does not exist at position {position}"))?;
        Ok(Self { creation_position: snapshot.get_table_creation_position(name).await?, snapshot, table, position })
    }
}

impl<'a> Destination<'a> {
    async fn open(database: &'a Database, name: &'a str, source: &Source) -> anyhow::Result<Self> {
        let creation_key = find_creation_key(database, name, &source.get_snapshot_id()).await?;
        let existing = database.list_tables().await?.into_iter().find(|info| *info.name == *name);
        if existing.is_some() {
            return Self::adopt_table(database, name, source, &creation_key, existing, None).await;
        }
        commit_key(database, &creation_key).await?;
        // An error is that of the last send, so an earlier one may have created the table even if that was refused.
        let mut send_count = 0;
        let create_table = || {
            send_count += 1;
            database.create_table(name, source.table.options)
        };
        let result = match commit_with_retries(create_table).await {
            Ok(position) => Self::adopt_table(database, name, source, &creation_key, None, Some(position)).await,
            Err(error @ (Error::Refused(_) | Error::InvalidInput(_))) if send_count == 1 => return Err(error.into()),
            Err(error) => Err(error.into()),
        };
        result.map_err(|error| report_incomplete_copy(&error, name))
    }

    /// `own_position` is the position at which this run has asked for the table's creation.
    async fn adopt_table(
        database: &'a Database,
        name: &'a str,
        source: &Source,
        creation_key: &str,
        existing: Option<TableInfo>,
        own_position: Option<Position>,
    ) -> anyhow::Result<Self> {
        let table = PinnedTable::open(database, name).await?;
        let idempotency_key = format!("restore-table:{}:{}", table.creation_position, source.get_snapshot_id());
        // Creating a table that exists has no effect, so only its creation position shows who created it.
        let is_resumed = own_position != Some(table.creation_position);
        if is_resumed && find_commit(database, &idempotency_key).await?.is_none() {
            let announced_position = find_commit(database, creation_key).await?;
            ensure!(
                announced_position.is_some_and(|position| position < table.creation_position)
                    && existing.is_none_or(|info| info.options == source.table.options && info.indexes.is_empty())
                    && database.scan(Scan::new(name, KeyRange::all()).limit(1)).await?.rows.is_empty(),
                "table {name:?} exists, and is not a copy of table {:?} at position {}; choose another name, or drop it",
                source.table.name,
                source.position
            );
        }
        commit_key(database, &idempotency_key).await?;
        commit_key(database, &format!("{creation_key}:end")).await?;
        Ok(Self { table, idempotency_key, is_resumed })
    }

    /// Returns whether an earlier run has committed the batch.
    async fn commit_batch(&self, batch_index: usize, rows: Vec<Row>) -> anyhow::Result<bool> {
        let idempotency_key = format!("{}:{batch_index}", self.idempotency_key);
        if self.is_resumed && find_commit(self.table.database, &idempotency_key).await?.is_some() {
            return Ok(true);
        }
        let mutations = rows.into_iter().map(|Row { key, value, expires_at, .. }| {
            let kind = match expires_at {
                Some(expires_at) => MutationKind::CreateUntil { value, expires_at },
                None => MutationKind::Create { value, ttl_ms: None },
            };
            Mutation { table: self.table.name.into(), key, kind }
        });
        let transaction =
            Transaction { checks: Vec::new(), mutations: mutations.collect(), idempotency_key: Some(idempotency_key) };
        match self.table.commit_transaction(transaction).await?.outcome {
            Outcome::Committed => Ok(false),
            Outcome::Rejected(failed_check) => {
                let key = format_key(&JsonKey(failed_check.key));
                bail!("another writer has created row {key} in the new table; delete that row, or drop the table")
            }
            _ => bail!("batch {batch_index} was aborted; drop the table"),
        }
    }
}

/// The key that announces the next creation of table `name` as a copy of `snapshot_id`. With the suffix `:end` it
/// records that the table has its mark, after which no other table of that name is adopted.
async fn find_creation_key(database: &Database, name: &str, snapshot_id: &str) -> Result<String, Error> {
    let mut generation = 0;
    loop {
        let key = format!("restore-table:{:032x}:{snapshot_id}:{generation}", xxh3_128(name.as_bytes()));
        if find_commit(database, &format!("{key}:end")).await?.is_none() {
            return Ok(key);
        }
        generation += 1;
    }
}

async fn find_commit(database: &Database, idempotency_key: &str) -> Result<Option<Position>, Error> {
    let verdict = database.lookup_key(idempotency_key).await?;
    Ok(verdict.filter(|verdict| verdict.is_committed()).map(|verdict| verdict.position))
}

async fn commit_key(database: &Database, idempotency_key: &str) -> anyhow::Result<()> {
    let verdict = commit_with_retries(|| database.transaction().idempotency_key(idempotency_key).commit()).await?;
    ensure!(verdict.is_committed(), "idempotency key {idempotency_key:?} was aborted; choose another name");
    Ok(())
}

/// The boundaries depend on the rows alone. Those of pages also depend on how a node stores them.
fn read_batches(database: &Database, pages: Pages) -> impl Stream<Item = Result<Vec<Row>, Error>> {
    stream::try_unfold((pages, Vec::<Row>::new().into_iter()), async move |(mut pages, mut page_rows)| {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while rows.len() < MAX_MUTATIONS && byte_count < BATCH_BYTES {
            if let Some(row) = page_rows.next() {
                byte_count += row.key.as_bytes().len() + row.value.as_bytes().len();
                rows.push(row);
            } else if let Some(Page { rows, .. }) = read_history(database, async || pages.next_page().await).await? {
                page_rows = rows.into_iter();
            } else {
                break;
            }
        }
        Ok((!rows.is_empty()).then_some((rows, (pages, page_rows))))
    })
}

/// A node's replay of the log can outlast any timeout, and continues when its read is repeated.
/// So `read` is repeated for as long as the nodes answer other reads, unless they refuse it twice in a row
/// or the connection fails during each response. A pong cannot pass a response that is stuck on the link, so only
/// a timeout with answered pings counts as a replay.
async fn read_history<T>(database: &Database, mut read: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (mut was_refused, mut failure_count) = (false, 0);
    loop {
        let result = read().await;
        let (code, cause) = match &result {
            Err(Error::Refused(RefusalReason::Unavailable(cause))) => (cause.code, &**cause),
            // This is also the node's answer if its own timer for the read expires before the client's.
            Err(Error::Refused(RefusalReason::Overloaded)) => (UnavailabilityCode::NodeBusy, "the node is busy"),
            _ => return result,
        };
        let is_refused = code == UnavailabilityCode::NodeRefused;
        failure_count = if code == UnavailabilityCode::NodeBusy { 0 } else { failure_count + 1 };
        let is_interrupted = code == UnavailabilityCode::Interrupted || failure_count > MAX_INTERRUPTION_COUNT;
        if is_interrupted || is_refused && was_refused || database.list_tables().await.is_err() {
            return result;
        }
        was_refused = is_refused;
        print_message(format_args!("still reading the history: {cause}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn read_is_repeated_after_the_timeout_of_its_node() {
        let database = Database::open("memory").await.unwrap();
        let mut refusals = (0..10).map(|_| Error::Refused(RefusalReason::Overloaded));
        assert_eq!(read_history(&database, async || refusals.next().map_or(Ok(7), Err)).await.unwrap(), 7);
    }

    #[test]
    fn json_that_only_format_1_accepted_keeps_its_text_as_bytes() {
        let create_row = |value| Row { key: 1.into(), value, version: Position(1), expires_at: None };
        let (valid, invalid) = (r#""\ud83d\ude00""#, r#""\ud83d""#);
        let mut rows = [Value::Json(valid.into()), Value::Json(invalid.into())].map(create_row);
        assert_eq!(convert_invalid_values(&mut rows), 1);
        assert_eq!(rows.map(|row| row.value), [Value::Json(valid.into()), Value::Bytes(invalid.into())]);
    }
}
