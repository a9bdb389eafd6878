//! `slotdb restore-table`: copies a table from the history into a new table of the same database.
//!
//! The snapshot never changes, so every run has the same batches. Each batch has an idempotency key that names the
//! new table, the snapshot and its index, so the database alone records the progress. A further key, committed
//! before any batch, marks the new table as this copy's. No row is ever replaced. See `journal/table-restore.md`.

use std::process::ExitCode;

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::RangedU64ValueParser;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use slotdb::json::JsonKey;
use slotdb::limits::MAX_MUTATIONS;
use slotdb::model::MutationKind;
use slotdb::{
    Consistency, Database, Error, IndexDefinition, IndexInfo, KeyRange, Page, Pages, Position, RefusalReason, Row,
    Scan, TableInfo,
};

use super::attempts::WINDOW_BATCHES;
use super::create_progress_bar;
use super::import::{BATCH_BYTES, commit_with_retries};
use crate::data::output::{Printer, format_key};
use crate::data::read::SnapshotArgs;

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
    database: &'a Database,
    table: &'a str,
    creation_position: Position,
    /// The key that marks the table as this copy's. The keys of the batches extend it.
    idempotency_key: String,
    is_resumed: bool,
}

pub async fn restore_table(
    args: RestoreTableArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let source = Source::open(database, &args.snapshot.apply_to(database), &args.table).await?;
    let destination = Destination::open(database, &args.destination, &source).await?;
    // Not `context`: resolving a batch's unknown outcome is the next run's job, not the user's.
    let summary = copy_table(&source, &destination, args.concurrency).await.map_err(|error| {
        anyhow!("{error:#}\ntable {:?} is incomplete; run the command again to continue, or drop it", args.destination)
    })?;
    printer.print_item(&summary, |Summary { position, row_count, resumed_count, index_count }| {
        let note = (*resumed_count > 0).then(|| format!("; an earlier run had committed {resumed_count} of the rows"));
        format!(
            "restored {row_count} rows and {index_count} indexes as of position {position}{}",
            note.unwrap_or_default()
        )
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn copy_table(source: &Source, destination: &Destination<'_>, concurrency: usize) -> anyhow::Result<Summary> {
    let (database, mut summary) = (destination.database, Summary { position: source.position, ..Summary::default() });
    let progress = create_progress_bar(None, "restoring {spinner} {human_pos} rows {per_sec:0} {elapsed}")?;
    let pages = source.snapshot.scan_incrementally(Scan::new(&source.table.name, KeyRange::all()));
    let batches = read_batches(database, pages).enumerate();
    let results = batches.map(async |(batch_index, rows)| destination.commit_batch(batch_index, rows?).await);
    let mut results = std::pin::pin!(results.buffer_unordered(concurrency));
    while let Some((row_count, is_resumed)) = results.try_next().await? {
        summary.row_count += row_count;
        summary.resumed_count += if is_resumed { row_count } else { 0 };
        progress.inc(row_count);
    }
    // After the rows, so that no batch can pass the limit on the size of its index entries.
    for IndexInfo { name, paths, is_unique, .. } in
        source.table.indexes.iter().filter(|index| index.build_error.is_none())
    {
        let index = IndexDefinition::new(name, paths);
        let index = if *is_unique { index.unique() } else { index };
        commit_with_retries(|| database.create_index(destination.table, index.clone())).await?;
        summary.index_count += 1;
    }
    let creation_position = database.get_table_creation_position(destination.table).await?;
    ensure!(creation_position == destination.creation_position, "the table was dropped and created again meanwhile");
    Ok(summary)
}

impl Source {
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
    async fn open(database: &'a Database, table: &'a str, source: &Source) -> anyhow::Result<Self> {
        // Creating a table that exists has no effect, so only its creation position shows who created it.
        let own_position = match database.list_tables().await?.iter().any(|info| *info.name == *table) {
            true => None,
            false => Some(database.create_table(table, source.table.options).await?),
        };
        let creation_position = database.get_table_creation_position(table).await?;
        let idempotency_key =
            format!("restore-table:{creation_position}:{}:{}", source.creation_position, source.position);
        let is_resumed = own_position != Some(creation_position);
        let is_marked = match is_resumed {
            true => database.lookup_key(&idempotency_key).await?.is_some_and(|verdict| verdict.is_committed()),
            false => commit_with_retries(|| database.transaction().idempotency_key(&idempotency_key).commit())
                .await?
                .is_committed(),
        };
        ensure!(
            is_marked,
            "table {table:?} exists, and is not a copy of table {:?} at position {}; choose another name, or drop it",
            source.table.name,
            source.position
        );
        Ok(Self { database, table, creation_position, idempotency_key, is_resumed })
    }

    /// Returns the number of `rows`, and whether an earlier run has committed them.
    async fn commit_batch(&self, batch_index: usize, rows: Vec<Row>) -> anyhow::Result<(u64, bool)> {
        let (idempotency_key, row_count) = (format!("{}:{batch_index}", self.idempotency_key), rows.len() as u64);
        if self.is_resumed
            && self.database.lookup_key(&idempotency_key).await?.is_some_and(|verdict| verdict.is_committed())
        {
            return Ok((row_count, true));
        }
        let mut transaction = self.database.transaction().idempotency_key(idempotency_key);
        for Row { key, value, expires_at, .. } in rows {
            let kind = match expires_at {
                Some(expires_at) => MutationKind::CreateUntil { value, expires_at },
                None => MutationKind::Create { value, ttl_ms: None },
            };
            transaction = transaction.add_mutation(self.table, key, kind);
        }
        let verdict = commit_with_retries(|| transaction.clone().commit()).await?;
        if let Some(failed_check) = verdict.get_failed_check() {
            let key = format_key(&JsonKey(failed_check.key.clone()));
            bail!("another writer has created row {key} in the new table, so this copy cannot be completed");
        }
        ensure!(verdict.is_committed(), "batch {batch_index} was aborted, so this copy cannot be completed");
        Ok((row_count, false))
    }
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
/// So `read` is repeated for as long as the nodes answer other reads.
async fn read_history<T>(database: &Database, mut read: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match read().await {
            Err(Error::Refused(RefusalReason::Unavailable(cause))) if database.list_tables().await.is_ok() => {
                eprintln!("still reading the history: {cause}");
            }
            result => return result,
        }
    }
}
