//! `slotdb log`: committed entries with their verdicts and the rows that they wrote.

use std::fmt::Write as _;
use std::process::ExitCode;

use serde::Serialize;
use slotdb::json::{JsonKey, JsonValue, JsonVerdict};
use slotdb::{Key, Position, Verdict};
use slotdb_backup::{LogEntry, scan_log};
use slotdb_format::log::{Effect, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::Name;
use slotdb_txn::Catalog;

use super::Source;
use crate::data::output::{Printer, escape_controls, format_key, format_time, format_value};

#[derive(clap::Args)]
pub struct LogArgs {
    /// Start after this position [default: the oldest retained one].
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// Print at most this many entries.
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct JsonEntry {
    position: Position,
    time_ms: u64,
    /// The slot in which the entry's leader claimed the log.
    epoch: u64,
    /// Absent if the leader made the entry itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    verdict: Option<JsonVerdict>,
    rows: Vec<JsonRowWrite>,
    /// Writes to indexes, the catalog and other bookkeeping.
    internal_write_count: usize,
}

#[derive(Serialize)]
struct JsonRowWrite {
    table: Name,
    key: JsonKey,
    /// Absent if the row was deleted, or if its value is lost.
    #[serde(flatten)]
    value: Option<JsonValue>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_value_lost: bool,
    /// The entry is no new write, but has the lost value of this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    recovered_version: Option<Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
}

pub async fn print_log(args: LogArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let print_entry = |entry: LogEntry<'_>| anyhow::Ok(printer.print_item(&describe_entry(entry), format_entry)?);
    scan_log(&source.client, args.after.map(Position), args.limit.unwrap_or(u64::MAX), print_entry).await?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn describe_entry(LogEntry { position, entry, batch, catalog }: LogEntry<'_>) -> JsonEntry {
    let verdict = entry.origin.as_ref().map(|origin| {
        let slotdb_format::model::Verdict { position, outcome, results, are_results_lost } =
            origin.to_verdict(position);
        Verdict { position, outcome, results, are_results_lost, intent_id: origin.intent_id }.into()
    });
    let logged = batch.batch.entries.get_entry((position.0 - batch.batch.first_position.0) as usize);
    let effects = entry.effects.iter().zip(logged.iter_effects().map(|effect| effect.get_recovered_version()));
    let rows = Vec::from_iter(effects.filter_map(|(effect, version)| describe_row_write(catalog, effect, version)));
    JsonEntry {
        position,
        time_ms: batch.batch.time.0,
        epoch: batch.header.epoch_id.claim_slot.0,
        verdict,
        internal_write_count: entry.effects.len() - rows.len(),
        rows,
    }
}

fn describe_row_write(catalog: &Catalog, effect: &Effect, recovered_version: Option<Position>) -> Option<JsonRowWrite> {
    let table = catalog.get_table_name(effect.key.keyspace)?.clone();
    let (mut value, expires_at) = match effect.value.clone() {
        Some(StoredValue::Live { value, expires_at }) => (Some(JsonValue(value)), expires_at),
        Some(StoredValue::Tombstone) | None => (None, None),
    };
    let is_value_lost = value.take_if(|value| is_lost_value(&value.0)).is_some();
    let key = JsonKey(Key::from_encoded(effect.key.key.clone()));
    Some(JsonRowWrite {
        table,
        key,
        value,
        is_value_lost,
        recovered_version,
        expires_at_ms: expires_at.map(|time| time.0),
    })
}

pub(super) fn format_entry(entry: &JsonEntry) -> String {
    let origin = entry
        .verdict
        .as_ref()
        .map_or("leader".to_owned(), |verdict| format!("{}\t{}", verdict.outcome, verdict.intent_id));
    let mut text = format!("{}\t{}\tepoch {}\t{origin}", entry.position, format_time(entry.time_ms), entry.epoch);
    for row in &entry.rows {
        let absence = if row.is_value_lost { "value lost" } else { "deleted" };
        let value = row.value.as_ref().map_or(absence.to_owned(), |value| format_value(&value.0));
        let _ = write!(text, "\n\t{}\t{}\t{value}", escape_controls(&row.table), format_key(&row.key));
        if let Some(version) = row.recovered_version {
            let _ = write!(text, "\trecovered from position {version}");
        }
    }
    text
}
