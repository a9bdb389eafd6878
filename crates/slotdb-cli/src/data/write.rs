//! Writes and their verdicts.

use std::fmt::Write;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail, ensure};
use slotdb::json::{FromObject, JsonBound, JsonKey, JsonMutationResult, JsonTransaction, JsonVerdict};
use slotdb::limits::{MAX_FRAME_BYTES, MAX_VALUE_BYTES};
use slotdb::model::{Mutation, MutationKind, RangeDeletion, Transaction};
use slotdb::{Database, Key, KeyPart, KeyRange, MutationResult, Position, Scan, TransactionBuilder, Value, WriteId};

use super::output::{EXIT_NEGATIVE, Incomplete, Printer, escape_controls, format_key, format_row};
use super::pinned_table::PinnedTable;
use super::read::RowArgs;

#[derive(clap::Args)]
pub struct PutArgs {
    #[command(flatten)]
    row: RowArgs,
    /// JSON text, or - to read standard input.
    #[arg(allow_negative_numbers = true)]
    pub(super) value: String,
    /// Store the value as opaque bytes instead of JSON.
    #[arg(long)]
    bytes: bool,
    /// The row expires after this time.
    #[arg(long, value_name = "MS")]
    ttl_ms: Option<u64>,
    /// Reject the write if the row exists.
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    #[command(flatten)]
    guards: GuardArgs,
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    row: RowArgs,
    #[command(flatten)]
    guards: GuardArgs,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("bounds").args(["prefix", "start", "end"]).required(true).multiple(true)))]
pub struct DeleteRangeArgs {
    table: String,
    /// Only this key and the keys that extend it with more parts.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY", value_parser = parse_deletion_bound)]
    prefix: Option<DeletionBound>,
    /// The first key, inclusive.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY", value_parser = parse_deletion_bound)]
    start: Option<DeletionBound>,
    /// The last key, exclusive.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY", value_parser = parse_deletion_bound)]
    end: Option<DeletionBound>,
    /// Delete a range of any size, in transactions of this many rows (at most 10,000). It is then not atomic.
    #[arg(long, value_name = "COUNT")]
    batch_size: Option<u32>,
}

#[derive(Clone)]
struct DeletionBound {
    key: Key,
    is_unquoted: bool,
}

#[derive(clap::Args)]
struct GuardArgs {
    /// Reject the write unless the row has this version.
    #[arg(long, value_name = "POSITION")]
    if_version: Option<u64>,
    /// A repeat with this key returns the first verdict and has no effect.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

impl GuardArgs {
    fn create_transaction(self, database: &Database, row: RowArgs, kind: MutationKind) -> TransactionBuilder {
        let mut transaction = database.transaction();
        if let Some(version) = self.if_version {
            transaction = transaction.check_version(&row.table, &row.key.0, Position(version));
        }
        if let Some(idempotency_key) = self.idempotency_key {
            transaction = transaction.idempotency_key(idempotency_key);
        }
        transaction.add_mutation(&row.table, row.key.0, kind)
    }
}

#[derive(clap::Args)]
pub struct TransactionArgs {
    /// A JSON file with `checks`, `mutations` and optionally `idempotency_key`, or - for standard input.
    #[arg(default_value = "-")]
    pub(super) file: PathBuf,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ResolveArgs {
    /// The id in an "outcome is unknown" error. The write, and its idempotency key, is aborted unless it is applied.
    #[arg(long, value_name = "ID")]
    intent_id: Option<WriteId>,
    /// The write's idempotency key. The key is aborted unless it is already used.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(clap::Args)]
pub struct LookupKeyArgs {
    idempotency_key: String,
}

pub async fn put_row(args: PutArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let bytes = if args.value == "-" { read_input(Path::new("-"), MAX_VALUE_BYTES)? } else { args.value.into_bytes() };
    let value = if args.bytes { Value::Bytes(bytes.into()) } else { Value::Json(bytes.into()) };
    let ttl_ms = args.ttl_ms;
    let kind =
        if args.if_absent { MutationKind::Create { value, ttl_ms } } else { MutationKind::Put { value, ttl_ms } };
    print_verdict(args.guards.create_transaction(database, args.row, kind).commit().await?, printer)
}

pub async fn delete_row(args: DeleteArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    print_verdict(args.guards.create_transaction(database, args.row, MutationKind::Delete).commit().await?, printer)
}

pub async fn delete_range(
    args: DeleteRangeArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let unquoted_start = args.start.clone().filter(|start| start.is_unquoted && is_string(&start.key));
    let unquoted_end = args.end.clone().filter(|end| end.is_unquoted && !is_string(&end.key));
    let [prefix, start, end] = [args.prefix, args.start, args.end].map(|bound| Some(bound?.key));
    let (range, mut row_count) = (slotdb::create_deleted_range(prefix, start, end)?, 0);
    let scan = Scan::new(&args.table, range.clone()).limit(1);
    for (flag, bound, scan) in [("--start", unquoted_start, scan.clone().reverse()), ("--end", unquoted_end, scan)] {
        if let Some(bound) = bound
            && let Some(farthest_row) = database.scan(scan).await?.rows.pop()
        {
            ensure!(
                is_string(&farthest_row.key) == is_string(&bound.key),
                "{flag} is read as {}, and every string sorts before every number, so row {} would be deleted too; \
                 pass the bound as a JSON array",
                format_key(&JsonKey(bound.key)),
                format_key(&JsonKey(farthest_row.key))
            );
        }
    }
    let position = match args.batch_size {
        None => {
            let verdict = database.transaction().delete_range(&args.table, range, None).commit().await?;
            row_count = get_deleted_count(&verdict.results)?;
            verdict.position
        }
        Some(batch_size) => {
            let table = PinnedTable::open(database, &args.table).await?;
            let result = delete_batches(&table, range, batch_size, &mut row_count).await;
            result.map_err(|error| match row_count {
                0 => error,
                _ => {
                    let advice = format!("at least {row_count} rows were deleted before the command failed");
                    Incomplete::new(&error, &advice).into()
                }
            })?
        }
    };
    let summary = serde_json::json!({ "deleted": row_count, "position": position });
    printer.print_item(&summary, |_| format!("deleted {row_count} rows at position {position}"))?;
    Ok(ExitCode::SUCCESS)
}

/// Adds each batch's rows to `row_count`, and returns the position of the last batch.
async fn delete_batches(
    table: &PinnedTable<'_>,
    mut range: KeyRange,
    batch_size: u32,
    row_count: &mut i64,
) -> anyhow::Result<Position> {
    loop {
        let kind = MutationKind::DeleteRange(Box::new(RangeDeletion { range: range.clone(), limit: Some(batch_size) }));
        let mutations = vec![Mutation { table: table.name.into(), key: Key::default(), kind }];
        let verdict = table.commit_transaction(Transaction { mutations, ..Transaction::default() }).await?;
        let batch_count = get_deleted_count(&verdict.results)?;
        *row_count += batch_count;
        if batch_count < batch_size.into() {
            return Ok(verdict.position);
        }
        // The next batch starts at its first row, so that it passes none of the keys deleted so far.
        match table.database.scan(Scan::new(table.name, range.clone()).limit(1)).await?.rows.first() {
            Some(row) => range.start = row.key.as_bytes().clone(),
            None => return table.verify_identity().await.map(|()| verdict.position),
        }
    }
}

fn is_string(key: &Key) -> bool {
    key.to_parts().is_ok_and(|parts| matches!(parts[..], [KeyPart::String(_), ..]))
}

fn get_deleted_count(results: &[MutationResult]) -> anyhow::Result<i64> {
    let [MutationResult::Counter(row_count)] = results else {
        bail!(Incomplete::new(&anyhow!("the verdict has no number of deleted rows"), "run the command again"));
    };
    Ok(*row_count)
}

/// Strings sort before integers, so text that was meant as another value would widen the deletion.
fn parse_deletion_bound(text: &str) -> anyhow::Result<DeletionBound> {
    let key = text.parse::<JsonBound>()?.into_key(false);
    let is_unquoted_string = key == Key::from(text);
    let word = text.trim().to_ascii_lowercase();
    let is_ambiguous = word.len() != text.len()
        || word.replace([',', '_', ' '], "").parse::<f64>().is_ok()
        || ["", "true", "false", "null", "none", "nil", "undefined"].contains(&word.as_str());
    ensure!(
        !(is_ambiguous && is_unquoted_string),
        "the bound is ambiguous; pass an integer in its shortest form, JSON such as '[true]', or '{}' for the string",
        serde_json::Value::from(text)
    );
    Ok(DeletionBound { key, is_unquoted: !text.starts_with(['[', '"', '{']) })
}

pub async fn commit_transaction(
    args: TransactionArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let FromObject::<JsonTransaction>(transaction) =
        serde_json::from_slice(&read_input(&args.file, MAX_FRAME_BYTES)?).context("invalid transaction")?;
    print_verdict(transaction.into_builder(database).context("invalid transaction")?.commit().await?, printer)
}

pub async fn resolve_outcome(
    args: ResolveArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let verdict = match args.intent_id {
        Some(intent_id) => database.resolve_intent(intent_id).await?,
        None => database.resolve_key(&args.idempotency_key.unwrap_or_default()).await?,
    };
    print_verdict(verdict, printer)
}

pub async fn lookup_key(args: LookupKeyArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let Some(verdict) = database.lookup_key(&args.idempotency_key).await? else {
        printer.print_item(&serde_json::json!({ "outcome": "unused" }), |_| "unused".to_owned())?;
        return Ok(ExitCode::from(EXIT_NEGATIVE));
    };
    print_verdict(verdict, printer)
}

/// Reads a file, or standard input for `-`.
fn read_input(path: &Path, limit_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let source: Box<dyn Read> = if path == Path::new("-") {
        Box::new(std::io::stdin())
    } else {
        Box::new(File::open(path).with_context(describe_failure)?)
    };
    let mut bytes = Vec::new();
    source.take(limit_bytes as u64 + 1).read_to_end(&mut bytes).with_context(describe_failure)?;
    ensure!(bytes.len() <= limit_bytes, "the input exceeds the limit of {limit_bytes} bytes");
    Ok(bytes)
}

fn print_verdict(verdict: impl Into<JsonVerdict>, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let verdict = verdict.into();
    let exit_code = if verdict.outcome == "committed" { ExitCode::SUCCESS } else { ExitCode::from(EXIT_NEGATIVE) };
    printer.print_item(&verdict, format_verdict)?;
    Ok(exit_code)
}

fn format_verdict(verdict: &JsonVerdict) -> String {
    let mut text = format!("{} at position {}", verdict.outcome, verdict.position);
    if let Some(message) = &verdict.message {
        let _ = write!(text, ": {}", escape_controls(message));
    }
    if verdict.are_results_lost {
        text += "; its results are no longer retained";
    }
    for result in &verdict.results {
        let _ = match result {
            JsonMutationResult::Counter(value) => write!(text, "\n{value}"),
            JsonMutationResult::Keys(keys) => {
                write!(text, "\n{}", Vec::from_iter(keys.iter().map(format_key)).join("\t"))
            }
        };
    }
    if let Some(check) = &verdict.failed_check {
        let detail = check.path.as_deref().or(check.index.as_deref()).map(|name| format!(" ({name})"));
        let reason = escape_controls(&(check.reason.replace('_', " ") + &detail.unwrap_or_default()));
        let _ = write!(text, ": {} {}: {reason}", check.table, format_key(&check.key));
        if let Some(row) = &check.row {
            let _ = write!(text, "\n{}", format_row(row));
        }
    }
    text
}
