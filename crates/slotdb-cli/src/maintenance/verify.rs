//! `slotdb verify`.

use std::process::ExitCode;

use serde::Serialize;
use slotdb::Position;
use slotdb_backup::verify_database;
use slotdb_store::ObjectClient;

use super::Source;
use crate::data::output::{Printer, escape_controls};
use crate::mirror::WitnessAccessArgs;

#[derive(Serialize)]
struct JsonReport {
    first_position: Option<Position>,
    last_position: Option<Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unconfirmed_after: Option<Position>,
    checkpoint_count: u64,
    table_count: u64,
    table_entry_count: u64,
    inbox_object_count: u64,
    problems: Vec<String>,
}

pub async fn run_verify(access: WitnessAccessArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let mut report = verify_database(&source.client).await?;
    if let Some((url, _)) = &report.third_witness {
        let bucket = access.open_bucket(&source.args.to_options(), url)?;
        report.verify_third_witness(&ObjectClient::from_bucket(&bucket)).await;
    }
    let report = JsonReport {
        first_position: report.log_positions.as_ref().map(|positions| *positions.start()),
        last_position: report.log_positions.as_ref().map(|positions| *positions.end()),
        unconfirmed_after: report.unconfirmed_after,
        checkpoint_count: report.checkpoint_count,
        table_count: report.table_count,
        table_entry_count: report.table_entry_count,
        inbox_object_count: report.inbox_object_count,
        problems: report.problems.iter().map(ToString::to_string).collect(),
    };
    printer.print_item(&report, format_report)?;
    Ok(if report.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn format_report(report: &JsonReport) -> String {
    let positions = report.first_position.zip(report.last_position);
    let mut lines = vec![
        positions.map_or("log: damaged".to_owned(), |(first, last)| format!("log: positions {first} to {last}")),
        format!("checkpoints: {}", report.checkpoint_count),
        format!("table objects: {}, with {} entries", report.table_count, report.table_entry_count),
        format!("inbox objects: {}", report.inbox_object_count),
        format!("problems: {}", report.problems.len()),
    ];
    lines.splice(1..1, report.unconfirmed_after.map(describe_unconfirmed));
    lines.extend(report.problems.iter().map(|problem| format!("  {}", escape_controls(problem))));
    lines.join("\n")
}

pub(super) fn describe_unconfirmed(after: Position) -> String {
    format!("the entries after position {after} were only in the zonal buckets, and may end in unacknowledged writes")
}
