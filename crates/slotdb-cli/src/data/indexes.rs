//! The progress of index builds, and `slotdb index-violations`.

use std::convert::Infallible;
use std::process::ExitCode;

use indicatif::HumanCount;
use serde_json::json;
use slotdb::json::JsonKey;
use slotdb::{Consistency, Database, IndexBuildInfo};

use super::POLL_INTERVAL;
use super::index_comparison::is_index_damaged;
use super::output::{EXIT_NEGATIVE, Printer, escape_controls};

#[derive(clap::Args)]
pub struct ViolationArgs {
    table: String,
    index: String,
    /// The most values, and the most rows of each, to list. The totals cover all.
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

pub async fn list_violations(
    args: ViolationArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let violations = database.find_index_violations(&args.table, &args.index, args.limit).await?;
    let is_damaged = is_index_damaged(database, &args.table, &args.index).await?;
    let duplicates = violations.duplicates.iter().map(|group| {
        let row_keys = Vec::from_iter(group.row_keys.iter().cloned().map(JsonKey));
        json!({ "values": JsonKey(group.values.clone()), "row_count": group.row_count, "row_keys": row_keys })
    });
    let result = json!({
        "duplicate_value_count": violations.duplicate_value_count,
        "duplicate_row_count": violations.duplicate_row_count,
        "duplicates": Vec::from_iter(duplicates),
        "unindexable_row_count": violations.unindexable_row_count,
        "unindexable_rows": violations.unindexable_rows,
        "is_damaged": is_damaged,
    });
    printer.print_item(&result, |_| match violations.to_string().trim_start() {
        _ if is_damaged => format!("index {} differs from its table; drop it and create it again", args.index),
        "" => format!("index {} can hold every row", args.index),
        text => Vec::from_iter(text.lines().map(escape_controls)).join("\n"),
    })?;
    Ok(if is_damaged { ExitCode::from(EXIT_NEGATIVE) } else { ExitCode::SUCCESS })
}

/// Prints the progress of one build to standard error until it is dropped. The wait for the build reports errors.
pub(super) async fn report_build_progress(database: &Database, table: &str, index: &str) -> Infallible {
    let database = database.with_consistency(Consistency::Local);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let builds = database.list_index_builds().await.unwrap_or_default();
        for build in builds.iter().filter(|build| *build.table == *table && *build.index == *index) {
            eprintln!("{}", format_build(build));
        }
    }
}

pub(super) fn format_build(build: &IndexBuildInfo) -> String {
    let IndexBuildInfo { table, index, is_migration, scanned_row_count } = build;
    let activity = if *is_migration { "migrating from format 1" } else { "building" };
    escape_controls(&format!(
        "index {index} of table {table}: {activity}, {} rows read",
        HumanCount(*scanned_row_count)
    ))
}
