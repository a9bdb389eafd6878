//! Gets, scans, watches and the conflicts listing.

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use slotdb::WatchOptions;
use slotdb::json::{JsonBound, JsonChangeSet, JsonConflict, JsonKey, JsonRow, JsonWatchRanges, select_fields};
use slotdb::model::Query;
use slotdb::{Consistency, Count, CursorPage, Database, FieldFilter, KeyRange, Position, Scan};
use slotdb_flags::SnapshotArgs;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use super::output::{EXIT_NEGATIVE, Printer, format_key, format_row, format_value, print_message};
use super::watch_start::{WatchStart, wait_for_change_set};

const CONFLICT_PAGE_ROWS: u32 = 1000;
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RowArgs {
    pub table: String,
    /// A JSON array such as '[7,"A",11]', an integer, or a string.
    #[arg(allow_negative_numbers = true)]
    pub key: JsonKey,
}

#[derive(clap::Args)]
pub struct GetArgs {
    #[command(flatten)]
    row: RowArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
}

#[derive(clap::Args)]
pub struct ScannedRangeArgs {
    table: String,
    #[command(flatten)]
    range: RangeArgs,
    /// Scan in the order of this index. The range then bounds the indexed values.
    #[arg(long)]
    index: Option<String>,
}

impl ScannedRangeArgs {
    fn into_scan(self) -> Scan {
        let scan = Scan::new(&self.table, self.range.into_range(self.index.is_some()));
        self.index.as_deref().into_iter().fold(scan, Scan::index)
    }
}

#[derive(clap::Args)]
pub struct FilterArgs {
    /// Only the rows whose field passes this comparison, such as: --where state == '"paid"'. It can be repeated.
    #[arg(long = "where", num_args = 3, allow_hyphen_values = true, value_names = ["PATH", "OPERATOR", "JSON"])]
    filters: Vec<String>,
}

impl FilterArgs {
    fn apply_to(self, scan: Scan) -> anyhow::Result<Scan> {
        self.filters.as_chunks().0.iter().try_fold(scan, |scan, [path, operator, operand]| {
            Ok(scan.filter(FieldFilter::new(path, operator.parse()?, operand.clone())))
        })
    }
}

#[derive(clap::Args)]
pub struct CountArgs {
    #[command(flatten)]
    range: ScannedRangeArgs,
    #[command(flatten)]
    filters: FilterArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
}

#[derive(clap::Args)]
pub struct SplitArgs {
    #[command(flatten)]
    range: ScannedRangeArgs,
    /// The most parts.
    #[arg(long, value_name = "COUNT")]
    parts: u32,
    #[command(flatten)]
    snapshot: SnapshotArgs,
}

#[derive(clap::Args)]
pub struct ScanArgs {
    #[command(flatten)]
    range: ScannedRangeArgs,
    #[command(flatten)]
    filters: FilterArgs,
    /// Print only this field of each value. It can be repeated.
    #[arg(long = "field", value_name = "PATH")]
    fields: Option<Vec<String>>,
    /// Print {} in place of each value.
    #[arg(long)]
    keys_only: bool,
    /// Scan from the last key to the first.
    #[arg(long)]
    reverse: bool,
    /// Stop after this many rows.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Read one page of at most --limit rows [default: 1000], then print the cursor of the next.
    #[arg(long)]
    page: bool,
    /// Read the page that follows the one with this cursor, from the same snapshot. Repeat the other arguments.
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    snapshot: SnapshotArgs,
}

#[derive(clap::Args)]
pub struct WatchArgs {
    /// The range applies to each of them.
    #[arg(value_name = "TABLE", required_unless_present = "tables")]
    names: Vec<String>,
    /// Tables with ranges of their own, such as '["orders",{"table":"seats","prefix":7}]'.
    #[arg(long, value_name = "JSON", conflicts_with_all = ["names", "prefix", "start", "end"])]
    tables: Option<JsonWatchRanges>,
    /// Also print the row that each change replaced or removed.
    #[arg(long)]
    previous: bool,
    #[command(flatten)]
    range: RangeArgs,
    /// Start with the first transaction after this position [default: the current position].
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// First print every row, as one transaction.
    #[arg(long, conflicts_with = "after")]
    snapshot: bool,
    /// Print only this field of each value. It can be repeated.
    #[arg(long = "field", value_name = "PATH")]
    fields: Option<Vec<String>>,
    /// Print at most this often, with the last change of each row.
    #[arg(long, value_name = "MS")]
    coalesce_ms: Option<u64>,
    /// Stop after this many transactions.
    #[arg(long, value_name = "COUNT")]
    limit: Option<u64>,
}

#[derive(clap::Args)]
pub struct ConflictsArgs {
    /// List the conflicts after this position.
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    after: u64,
}

#[derive(clap::Args)]
pub struct RangeArgs {
    /// Only this key and the keys that extend it with more parts.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY")]
    prefix: Option<JsonBound>,
    /// The first key, inclusive.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY")]
    start: Option<JsonBound>,
    /// The last key, exclusive.
    #[arg(long, allow_negative_numbers = true, value_name = "KEY")]
    end: Option<JsonBound>,
}

impl RangeArgs {
    /// With `is_index_scan`, an unquoted bound such as `49.5` is a number.
    pub fn into_range(self, is_index_scan: bool) -> KeyRange {
        let [prefix, start, end] =
            [self.prefix, self.start, self.end].map(|bound| Some(bound?.into_key(is_index_scan)));
        slotdb::create_key_range(prefix, start, end)
    }
}

pub async fn get_row(args: GetArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let RowArgs { table, key } = args.row;
    let lookup = args.snapshot.apply_to(database).get(&table, &key.0).await?;
    let Some(row) = lookup.row else {
        eprintln!("table {table} has no row {} at position {}", format_key(&key), lookup.position);
        return Ok(ExitCode::from(EXIT_NEGATIVE));
    };
    printer.print_object(&JsonRow::from(row), format_row)?;
    Ok(ExitCode::SUCCESS)
}

pub async fn count_rows(args: CountArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let scan = args.filters.apply_to(args.range.into_scan())?;
    let Count { row_count, position } = args.snapshot.apply_to(database).count(scan).await?;
    printer
        .print_item(&serde_json::json!({"row_count": row_count, "position": position}), |_| row_count.to_string())?;
    Ok(ExitCode::SUCCESS)
}

pub async fn split_range(args: SplitArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let keys = args.snapshot.apply_to(database).find_split_keys(&args.range.into_scan(), args.parts).await?;
    keys.into_iter().try_for_each(|key| printer.print_item(&JsonKey(key), format_key))?;
    Ok(ExitCode::SUCCESS)
}

pub async fn scan_rows(args: ScanArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let mut scan = select_fields(args.filters.apply_to(args.range.into_scan())?, args.fields, args.keys_only)?;
    if let Some(limit) = args.limit {
        scan = scan.limit(limit);
    }
    let (database, scan) = (args.snapshot.apply_to(database), if args.reverse { scan.reverse() } else { scan });
    if args.page || args.cursor.is_some() {
        let CursorPage { page, cursor } = database.scan_page(scan, args.cursor.as_deref()).await?;
        page.rows.into_iter().try_for_each(|row| printer.print_object(&JsonRow::from(row), format_row))?;
        let format_end = |_: &_| cursor.as_ref().map_or("last page".to_owned(), |cursor| format!("cursor\t{cursor}"));
        printer.print_item(&serde_json::json!({"position": page.position, "cursor": cursor}), format_end)?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut pages = database.scan_incrementally(scan);
    while let Some(page) = pages.next_page().await? {
        for row in page.rows {
            printer.print_object(&JsonRow::from(row), format_row)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn watch_changes(args: WatchArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let start = WatchStart::read(database, args.after.or(args.snapshot.then_some(0)).map(Position)).await?;
    let printed_position = Arc::new(AtomicU64::new(start.committed_position.0));
    let mut stop_signal = register_stop_signals(printed_position.clone())?;
    let (names_tables, range) = (args.names.len() != 1, args.range.into_range(false));
    let options = args.tables.map(|tables| tables.0).unwrap_or_default().include_previous(args.previous);
    let options = args.names.iter().fold(options, |options, name| options.table(name, range.clone()));
    let options = args.fields.into_iter().fold(options, WatchOptions::fields);
    let options = args.coalesce_ms.map(Duration::from_millis).into_iter().fold(options, WatchOptions::coalesce);
    let names = Vec::from_iter(options.get_ranges().iter().map(|(name, _)| &**name)).join(", ");
    match args.snapshot {
        true => eprintln!("watching table {names} from a snapshot"),
        false => eprintln!("watching table {names} after position {}", start.get_expected_position()),
    }
    if args.limit == Some(0) {
        return Ok(ExitCode::SUCCESS);
    }
    let stop_message = describe_stop(start.committed_position.0);
    let after = tokio::select! {
        exit_status = &mut stop_signal => {
            print_message(stop_message);
            return Ok(ExitCode::from(exit_status?));
        }
        result = start.wait_for_position(database) => result.context(stop_message)?,
    };
    if after != start.get_expected_position() {
        print_message(format!("a write in flight was discarded; watching table {names} after position {after}"));
    }
    printed_position.store(after.0, Relaxed);
    let mut watch =
        if args.snapshot { database.watch_from_snapshot(options) } else { database.watch_tables(options, after) };
    for index in 0..args.limit.unwrap_or(u64::MAX) {
        let start_position = watch.get_resume_position().0;
        let result = tokio::select! {
            biased;
            exit_status = &mut stop_signal => {
                print_message(describe_stop(watch.get_resume_position().0));
                return Ok(ExitCode::from(exit_status?));
            }
            result = wait_for_change_set(database, &mut watch) => result,
        };
        let change_set = result.with_context(|| describe_stop(watch.get_resume_position().0))?;
        let position = change_set.position.0;
        // Any earlier position may have left the history while the range had no change.
        let is_one_transaction = args.coalesce_ms.is_none() && !(args.snapshot && index == 0);
        let resume_position = if is_one_transaction { position - 1 } else { start_position };
        printed_position.store(resume_position, Relaxed);
        let result = printer.print_object(&JsonChangeSet::new(change_set, names_tables), format_change_set);
        result.and_then(|()| printer.flush()).inspect_err(|_| print_message(describe_stop(resume_position)))?;
        printed_position.store(position, Relaxed);
    }
    print_message(describe_stop(watch.get_resume_position().0));
    Ok(ExitCode::SUCCESS)
}

/// At or after every position that a client has read. That of a merely strong read is current only for its query.
pub(super) async fn read_current_position(database: &Database) -> slotdb::Result<Position> {
    Ok(database.with_consistency(Consistency::StrongSnapshot).query(Query::Tables).await?.position)
}

fn describe_stop(resume_position: u64) -> String {
    format!("the watch stopped at --after {resume_position}")
}

/// The receiver gets the shell's exit status for the first SIGINT or SIGTERM. A caller that is
/// blocked in a write to a full pipe cannot react, so the process exits `STOP_TIMEOUT` later anyway.
fn register_stop_signals(printed_position: Arc<AtomicU64>) -> std::io::Result<oneshot::Receiver<u8>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let exit_status = tokio::select! {
            _ = interrupt.recv() => 130,
            _ = terminate.recv() => 143,
        };
        let _ = sender.send(exit_status);
        tokio::time::sleep(STOP_TIMEOUT).await;
        // Standard error may be the same full pipe.
        let report = tokio::task::spawn_blocking(move || print_message(describe_stop(printed_position.load(Relaxed))));
        _ = tokio::time::timeout(STOP_TIMEOUT / 4, report).await;
        std::process::exit(exit_status.into())
    });
    Ok(receiver)
}

pub async fn list_conflicts(
    args: ConflictsArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let mut after = Position(args.after);
    loop {
        let conflicts = database.read_conflict_page(after, CONFLICT_PAGE_ROWS).await?.conflicts;
        let Some(last_conflict) = conflicts.last() else { return Ok(ExitCode::SUCCESS) };
        after = last_conflict.position;
        for conflict in conflicts {
            printer.print_item(
                &JsonConflict::from(conflict),
                |JsonConflict { position, table, key, value, .. }| {
                    format!("{position}\t{table}\t{}\t{}", format_key(key), format_value(&value.0))
                },
            )?;
        }
    }
}

fn format_change_set(change_set: &JsonChangeSet) -> String {
    let lines = change_set.changes.iter().map(|change| {
        let columns = [
            Some(change_set.position.to_string()),
            change.table.as_deref().map(str::to_owned),
            Some(change.op.to_owned()),
            Some(format_key(&change.key)),
            change.value.as_ref().map(|value| format_value(&value.0)),
            change.is_expired.then(|| "expired".to_owned()),
            change.previous.as_ref().map(|row| format!("previous {}", format_value(&row.value.0))),
        ];
        Vec::from_iter(columns.into_iter().flatten()).join("\t")
    });
    lines.collect::<Vec<_>>().join("\n")
}
