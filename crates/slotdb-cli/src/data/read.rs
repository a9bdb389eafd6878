//! Gets, scans, watches and the conflicts listing.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use slotdb::json::{JsonBound, JsonChangeSet, JsonConflict, JsonKey, JsonRow};
use slotdb::model::Query;
use slotdb::{Consistency, Database, KeyRange, Position, Scan, Timestamp, Watch};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use super::output::{EXIT_NEGATIVE, Printer, format_key, format_row, format_value};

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
pub struct ScanArgs {
    table: String,
    #[command(flatten)]
    range: RangeArgs,
    /// Scan in the order of this index. The range then bounds the indexed values.
    #[arg(long)]
    index: Option<String>,
    /// Scan from the last key to the first.
    #[arg(long)]
    reverse: bool,
    /// Stop after this many rows.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    snapshot: SnapshotArgs,
}

#[derive(clap::Args)]
pub struct WatchArgs {
    table: String,
    #[command(flatten)]
    range: RangeArgs,
    /// Start with the first transaction after this position [default: the current position].
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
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

/// Without a flag, a read is linearizable.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct SnapshotArgs {
    /// Read the node's own state, which is at most 300 ms old.
    #[arg(long)]
    local: bool,
    /// Read as of this retained position.
    #[arg(long, value_name = "POSITION")]
    at_position: Option<u64>,
    /// Read as of this retained time, such as 2027-01-07T13:00:00Z.
    #[arg(long, value_name = "TIME")]
    at_time: Option<chrono::DateTime<chrono::FixedOffset>>,
}

impl SnapshotArgs {
    pub fn apply_to(&self, database: &Database) -> Database {
        database.with_consistency(match (self.at_position, self.at_time) {
            (Some(position), _) => Consistency::AtPosition(Position(position)),
            (_, Some(time)) => Consistency::AtTime(Timestamp(time.timestamp_millis().try_into().unwrap_or(0))),
            _ if self.local => Consistency::Local,
            _ => Consistency::Strong,
        })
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

pub async fn scan_rows(args: ScanArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let mut scan = Scan::new(&args.table, args.range.into_range(args.index.is_some()));
    if let Some(index) = &args.index {
        scan = scan.index(index);
    }
    if let Some(limit) = args.limit {
        scan = scan.limit(limit);
    }
    let mut pages =
        args.snapshot.apply_to(database).scan_incrementally(if args.reverse { scan.reverse() } else { scan });
    while let Some(page) = pages.next_page().await? {
        for row in page.rows {
            printer.print_object(&JsonRow::from(row), format_row)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn watch_changes(args: WatchArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let after = match args.after {
        Some(position) => Position(position),
        None => database.query(Query::Tables).await?.position,
    };
    let mut stop_signal = register_stop_signals()?;
    eprintln!("watching table {} after position {after}", args.table);
    let mut watch = database.watch(&args.table, args.range.into_range(false), after);
    let describe_stop = |watch: &Watch| format!("the watch stopped at --after {}", watch.get_resume_position());
    for _ in 0..args.limit.unwrap_or(u64::MAX) {
        let result = tokio::select! {
            biased;
            exit_status = &mut stop_signal => {
                eprintln!("{}", describe_stop(&watch));
                return Ok(ExitCode::from(exit_status?));
            }
            result = watch.next_change_set() => result,
        };
        let change_set = result.with_context(|| describe_stop(&watch))?;
        printer.print_object(&JsonChangeSet::from(change_set), format_change_set)?;
        printer.flush()?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The receiver gets the shell's exit status for the first SIGINT or SIGTERM. A caller that is
/// blocked in a write to a full pipe cannot react, so the process exits `STOP_TIMEOUT` later anyway.
fn register_stop_signals() -> std::io::Result<oneshot::Receiver<u8>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let exit_status = tokio::select! {
            _ = interrupt.recv() => 130,
            _ = terminate.recv() => 143,
        };
        let _ = sender.send(exit_status);
        tokio::time::sleep(STOP_TIMEOUT).await;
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
        let conflicts = database.list_conflicts(after, CONFLICT_PAGE_ROWS).await?.conflicts;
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
        let value = change.value.as_ref().map(|value| format!("\t{}", format_value(&value.0))).unwrap_or_default();
        format!("{}\t{}\t{}{value}", change_set.position, change.op, format_key(&change.key))
    });
    lines.collect::<Vec<_>>().join("\n")
}
