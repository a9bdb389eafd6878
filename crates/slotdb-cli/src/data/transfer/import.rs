//! `slotdb import`: checks the whole file, then commits it in batches.
//!
//! Nothing is written unless every row is valid and every key is distinct, so the order in which
//! concurrent batches commit does not matter. Batch boundaries depend on the rows alone, so every
//! run of an import has the same batches.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, Hash, RandomState};
use std::path::PathBuf;
use std::process::ExitCode;
use std::task::Poll;
use std::time::SystemTime;

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::RangedU64ValueParser;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use slotdb::json::JsonKey;
use slotdb::limits::{MAX_EVALUATED_BYTES, MAX_MUTATIONS, MAX_TTL_MS, MAX_VALUE_BYTES};
use slotdb::model::{Mutation, MutationKind, TableInfo, Transaction};
use slotdb::{Database, Error, FailedCheck, FailureReason, Outcome, RefusalReason};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::Xxh3;

use super::attempts::{AttemptId, StateFile, WINDOW_BATCHES};
use super::constraints::list_unique_values;
use super::create_progress_bar;
use crate::data::output::{Incomplete, Printer, format_key};
use crate::data::pinned_table::PinnedTable;
use slotdb_import::SourceRow;
use slotdb_import::{Source, SourceArgs};

/// A batch ends with the row that takes it to this size.
pub(super) const BATCH_BYTES: usize = 256 << 10;
/// A part of a batch stays within the limits of a transaction, whatever rows it replaces. Resumed runs rely on its size.
const PART_ROWS: usize = 16;
const _: () = assert!(2 * PART_ROWS * MAX_VALUE_BYTES <= MAX_EVALUATED_BYTES);
const CHANGED_FILE_MESSAGE: &str = "the file changed after it was checked";
const NAMED_TOKEN_ADVICE: &str = "run it again with a token that has --allow-resolve to continue where it stopped, or \
                                  pass --restart to send all rows";

#[derive(clap::Args)]
pub struct ImportArgs {
    table: String,
    /// Overwrite rows that exist. Without it, the import stops at the first one.
    #[arg(long)]
    replace: bool,
    /// Check the file and write nothing.
    #[arg(long)]
    dry_run: bool,
    /// Send all rows, even those that an interrupted run committed.
    #[arg(long)]
    restart: bool,
    /// Batches in flight. A lower number is slower, and delays other writers less.
    // journal/import-and-http.md has the measurements.
    #[arg(long, default_value_t = WINDOW_BATCHES, value_name = "COUNT")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=WINDOW_BATCHES as u64))]
    concurrency: usize,
    /// Where the progress of imports is recorded [default: $XDG_STATE_HOME/slotdb or ~/.local/state/slotdb].
    #[arg(long, env = "SLOTDB_STATE_DIRECTORY", value_name = "PATH")]
    state_directory: Option<PathBuf>,
    #[command(flatten)]
    pub source: SourceArgs,
}

#[derive(Default, Serialize)]
struct Summary {
    row_count: u64,
    imported_count: u64,
    /// Rows of the batches that an earlier run committed.
    resumed_count: u64,
    expired_count: u64,
}

/// What the check found about one batch.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct BatchDigest {
    row_count: u64,
    hash: u128,
}

struct Batch {
    index: usize,
    rows: Vec<SourceRow>,
    digest: BatchDigest,
}

struct Writer<'a> {
    table: &'a PinnedTable<'a>,
    attempt_id: AttemptId,
    replaces_rows: bool,
    concurrency: usize,
    /// Whether a transaction of this run, or of one that it resumes, has committed or has an unknown outcome.
    may_have_written: Cell<bool>,
}

pub async fn import_rows(args: ImportArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let mut source = Source::open(args.source)?;
    let Some(info) = database.list_tables().await?.into_iter().find(|info| *info.name == *args.table) else {
        bail!("table {:?} does not exist; create it with `slotdb create-table`", args.table);
    };
    let table = PinnedTable::open(database, &args.table).await?;
    let digests = check_rows(&mut source, &info).context("nothing was imported")?;
    let mut summary = Summary { row_count: digests.iter().map(|digest| digest.row_count).sum(), ..Summary::default() };
    if args.dry_run {
        printer.print_item(&summary, |summary| format!("{} rows are valid", summary.row_count))?;
        return Ok(ExitCode::SUCCESS);
    }

    let mut fingerprint = Xxh3::new();
    (table.name, &digests).hash(&mut fingerprint);
    let database_id = database.get_status().await?.database_id;
    let mut state_file = StateFile::open(args.state_directory, fingerprint.digest128(), database_id)?;
    if args.restart {
        state_file.end_attempts(database).await?;
    }
    let remaining = (state_file.find_remaining_batches(&table, digests.len()).await).map_err(|error| {
        match error.downcast_ref().is_some_and(is_denial) {
            true => anyhow!("{error:#}\nan earlier import of these rows is incomplete; {NAMED_TOKEN_ADVICE}"),
            false => error,
        }
    })?;
    // Asked before the first write, because no node may answer after a failure.
    let advice = match database.lookup_key("import").await {
        Err(error) if is_denial(&error) => NAMED_TOKEN_ADVICE,
        result => result.map(|_| "run it again to continue where it stopped")?,
    };
    let remaining_counts =
        remaining.iter().map(|(index, parts)| digests[*index].row_count - (parts * PART_ROWS) as u64);
    summary.resumed_count = summary.row_count - remaining_counts.sum::<u64>();
    let writer = Writer {
        table: &table,
        attempt_id: state_file.begin_attempt(&table).await?,
        replaces_rows: args.replace,
        concurrency: args.concurrency,
        may_have_written: Cell::new(summary.resumed_count > 0),
    };
    let result = match writer.commit_batches(source, digests, remaining, &mut summary).await {
        Err(error) if !writer.may_have_written.get() => {
            state_file.remove_attempt().with_context(|| format!("nothing was imported: {error:#}"))?;
            return Err(error.context("nothing was imported"));
        }
        result => result,
    };
    let result = async {
        result?;
        table.verify_identity().await?;
        state_file.finish_import(database).await
    };
    (result.await).map_err(|error| Incomplete::new(&error, &format!("the import is incomplete; {advice}")))?;
    printer.print_item(&summary, format_summary)?;
    Ok(ExitCode::SUCCESS)
}

fn is_denial(error: &Error) -> bool {
    matches!(error, Error::Refused(RefusalReason::PermissionDenied(_)))
}

/// Memory is 8 bytes for each row, and as many for each of its unique index entries. Equal hashes are confirmed against
/// the values in a second read.
fn check_rows(source: &mut Source, table: &TableInfo) -> anyhow::Result<Vec<BatchDigest>> {
    let progress =
        create_progress_bar(Some(source.get_size_bytes()?), "checking {wide_bar} {bytes}/{total_bytes} {eta}")?;
    let (mut digests, mut key_hashes) = (Vec::new(), Vec::new());
    let (hasher, now_ms) = (RandomState::new(), SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
    for notice in source.read_layout(&progress)? {
        progress.suspend(|| eprintln!("{notice}"));
    }
    read_batches(source, &progress, |batch| {
        for row in &batch.rows {
            key_hashes.extend(list_unique_values(table, row, now_ms)?.iter().map(|value| hasher.hash_one(value)));
        }
        digests.push(batch.digest);
        Ok(())
    })?;
    key_hashes.sort_unstable();
    let repeated: HashSet<u64> = key_hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect();
    if !repeated.is_empty() {
        let mut line_numbers = HashMap::new();
        source.read_rows(&ProgressBar::hidden(), &mut |row| {
            for value in list_unique_values(table, &row, now_ms)? {
                if let Some(first_line_number) = line_numbers.get(&value) {
                    bail!("lines {first_line_number} and {} have the same {}", row.line_number, value.describe());
                } else if repeated.contains(&hasher.hash_one(&value)) {
                    line_numbers.insert(value, row.line_number);
                }
            }
            Ok(())
        })?;
    }
    Ok(digests)
}

fn read_batches(
    source: &mut Source,
    progress: &ProgressBar,
    mut consume_batch: impl FnMut(Batch) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut batch_count = 0;
    let mut finish_batch = |rows: Vec<SourceRow>| {
        let mut hasher = Xxh3::new();
        rows.iter().for_each(|row| (&row.key, &row.value, row.expires_at_ms).hash(&mut hasher));
        let digest = BatchDigest { row_count: rows.len() as u64, hash: hasher.digest128() };
        batch_count += 1;
        consume_batch(Batch { index: batch_count - 1, rows, digest })
    };
    let (mut rows, mut size_bytes) = (Vec::new(), 0);
    source.read_rows(progress, &mut |row| {
        size_bytes += row.key.as_bytes().len() + row.value.as_bytes().len();
        rows.push(row);
        if rows.len() == MAX_MUTATIONS || size_bytes >= BATCH_BYTES {
            size_bytes = 0;
            finish_batch(std::mem::take(&mut rows))?;
        }
        Ok(())
    })?;
    if !rows.is_empty() {
        finish_batch(rows)?;
    }
    Ok(())
}

impl Writer<'_> {
    /// Reads the file again on another thread, and sends only batches that equal the checked ones.
    /// It leaves a batch in flight only if `may_have_written` is set.
    async fn commit_batches(
        &self,
        mut source: Source,
        digests: Vec<BatchDigest>,
        mut remaining: BTreeMap<usize, usize>,
        summary: &mut Summary,
    ) -> anyhow::Result<()> {
        let template = "importing {wide_bar} {human_pos}/{human_len} rows {per_sec:0} {eta}";
        let progress = create_progress_bar(Some(summary.row_count), template)?.with_position(summary.resumed_count);
        let (sender, mut receiver) = mpsc::channel(self.concurrency);
        let reader = tokio::task::spawn_blocking(move || {
            read_batches(&mut source, &ProgressBar::hidden(), |batch| {
                ensure!(digests.get(batch.index) == Some(&batch.digest), CHANGED_FILE_MESSAGE);
                if let Some(first_part) = remaining.remove(&batch.index) {
                    sender.blocking_send((batch, first_part)).map_err(|_| anyhow!("the import has stopped"))?;
                }
                Ok(())
            })?;
            ensure!(remaining.is_empty(), CHANGED_FILE_MESSAGE);
            Ok(())
        });
        let has_failed = &Cell::new(false);
        // `buffered` starts a batch only after the one `concurrency` before it has succeeded.
        let batches = stream::poll_fn(move |context| match has_failed.get() {
            true => Poll::Ready(None),
            false => receiver.poll_recv(context),
        });
        let mut results =
            batches.map(|(batch, first_part)| self.commit_batch(batch, first_part)).buffered(self.concurrency);
        while let Some(result) = results.next().await {
            if result.is_err() {
                has_failed.set(true);
                while !self.may_have_written.get() && results.next().await.is_some() {}
            }
            let (imported_count, expired_count) = result?;
            summary.imported_count += imported_count;
            summary.expired_count += expired_count;
            progress.inc(imported_count + expired_count);
        }
        reader.await?
    }

    /// Commits `batch` from part `first_part` on. Returns the numbers of written and of expired rows.
    async fn commit_batch(&self, batch: Batch, first_part: usize) -> anyhow::Result<(u64, u64)> {
        let batch_key = self.attempt_id.create_idempotency_key(batch.index);
        if first_part == 0 {
            // The limits of a transaction also count the rows that it replaces, whose size only the leader knows.
            match self.commit_rows(&batch.rows, batch_key.clone()).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::InvalidInput(_))) => {}
                result => return result,
            }
        }
        let (parts, mut totals) = (batch.rows.chunks(PART_ROWS), (0, 0));
        let last_part = parts.len() - 1;
        for (part_index, rows) in parts.enumerate().skip(first_part) {
            let key = match part_index == last_part {
                true => batch_key.clone(),
                false => self.attempt_id.create_part_key(batch.index, part_index),
            };
            let (imported_count, expired_count) = self.commit_rows(rows, key).await?;
            totals = (totals.0 + imported_count, totals.1 + expired_count);
        }
        Ok(totals)
    }

    /// Commits `rows` in one transaction, with the result of [`Self::commit_batch`].
    async fn commit_rows(&self, rows: &[SourceRow], idempotency_key: String) -> anyhow::Result<(u64, u64)> {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let mut transaction = Transaction { idempotency_key: Some(idempotency_key), ..Transaction::default() };
        for row in rows.iter().filter(|row| row.expires_at_ms.is_none_or(|time_ms| time_ms > now_ms)) {
            let (value, ttl_ms) =
                (row.value.clone(), row.expires_at_ms.map(|time_ms| (time_ms - now_ms).min(MAX_TTL_MS)));
            let kind = match self.replaces_rows {
                true => MutationKind::Put { value, ttl_ms },
                false => MutationKind::Create { value, ttl_ms },
            };
            transaction.mutations.push(Mutation { table: self.table.name.into(), key: row.key.clone(), kind });
        }
        let imported_count = transaction.mutations.len() as u64;
        let describe_batch = || format!("the batch that starts on line {}", rows[0].line_number);
        let result = self.table.commit_transaction(transaction).await;
        let may_be_applied = match &result {
            Ok(verdict) => verdict.is_committed(),
            Err(error) => matches!(error.downcast_ref(), Some(Error::OutcomeUnknown { .. })),
        };
        self.may_have_written.set(self.may_have_written.get() || may_be_applied);
        let verdict = result.with_context(describe_batch)?;
        if let Outcome::Rejected(failed_check) = &verdict.outcome {
            let row = rows.iter().find(|row| row.key == failed_check.key);
            let location = row.map_or_else(describe_batch, |row| format!("line {}", row.line_number));
            bail!("{location}: {}", describe_rejection(failed_check));
        }
        ensure!(verdict.is_committed(), "{} was aborted by another run of this import", describe_batch());
        Ok((imported_count, rows.len() as u64 - imported_count))
    }
}

fn describe_rejection(check: &FailedCheck) -> String {
    let key = format_key(&JsonKey(check.key.clone()));
    match &check.reason {
        FailureReason::UniqueViolation { index } => {
            format!("a row has the same values in unique index {index:?} as row {key}")
        }
        _ => format!("the table already has a row {key}; pass --replace to overwrite existing rows"),
    }
}

fn format_summary(summary: &Summary) -> String {
    let notes = [(summary.resumed_count, "were committed by an earlier run"), (summary.expired_count, "had expired")];
    let notes = notes.iter().filter(|(count, _)| *count > 0).map(|(count, note)| format!("; {count} more {note}"));
    format!("imported {} rows{}", summary.imported_count, notes.collect::<String>())
}
