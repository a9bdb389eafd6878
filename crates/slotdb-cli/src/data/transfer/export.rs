//! `slotdb export`: one snapshot of a table, in a form that `slotdb import` reads back.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use slotdb::json::{JsonKey, JsonObject, JsonValue, append_object, convert_to_single_line, estimate_row_bytes};
use slotdb::{Consistency, Database, Error, Pages, Position, RefusalReason, Row, Scan, Value};
use slotdb_flags::SnapshotArgs;

use super::columns::ColumnArgs;
use super::create_progress_bar;
use super::destination::Destination;
use crate::data::output::Printer;
use crate::data::read::RangeArgs;
use slotdb_import::notation::escape_text;
use slotdb_import::{EXPORT_COLUMNS, Format};

/// Pages that are encoded on other threads while the next one is read.
const ENCODING_PAGES: usize = 4;

#[derive(clap::Args)]
pub struct ExportArgs {
    table: String,
    /// The file to write, or - for standard output.
    #[arg(default_value = "-")]
    file: PathBuf,
    /// [default: by the file's extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    #[command(flatten)]
    range: RangeArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    columns: ColumnArgs,
}

#[derive(Default, Serialize)]
struct Summary {
    row_count: u64,
    position: Position,
}

pub async fn export_rows(args: ExportArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let (path, format) = (args.file.as_path(), Format::select_for_path(args.format, &args.file)?);
    ensure!(!format.is_dump(), "export writes --format jsonl or csv");
    let scan = Scan::new(&args.table, args.range.into_range(false));
    let (mut snapshot, mut columns) = (args.snapshot.apply_to(database), args.columns);
    ensure!(format == Format::Csv || columns.is_empty(), "--key and --columns require --format csv");
    let describe_failure = || format!("cannot write {}", path.display());
    let mut destination = Destination::open(path).with_context(describe_failure)?;
    if !columns.is_empty() && columns.field_names.is_empty() {
        let position = columns.collect_field_names(snapshot.scan_incrementally(scan.clone())).await?;
        snapshot = position.map_or(snapshot, |position| database.with_consistency(Consistency::AtPosition(position)));
    }
    let write_text = |text: &[u8]| destination.file.write_all(text).with_context(describe_failure);
    let summary = write_pages(snapshot.scan_incrementally(scan), format, &columns, write_text).await?;
    if destination.is_standard_output() {
        return Ok(ExitCode::SUCCESS);
    }
    destination.finish().with_context(describe_failure)?;
    printer.print_item(&summary, |Summary { row_count, position }| {
        format!("exported {row_count} rows at position {position}")
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn write_pages(
    pages: Pages,
    format: Format,
    columns: &ColumnArgs,
    mut write_text: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<Summary> {
    let progress = create_progress_bar(None, "exporting {spinner} {human_pos} rows {per_sec:0} {elapsed}")?;
    let pages =
        stream::try_unfold(pages, async |mut pages| Ok::<_, Error>(pages.next_page().await?.map(|page| (page, pages))));
    let encoded_pages = pages.enumerate().map(async |(page_index, page)| {
        let page = page.map_err(|error| match error {
            Error::Refused(RefusalReason::NotRetained { .. }) if page_index > 0 => {
                anyhow!("the export outlasted the retained history; raise it with `slotdb set-retention`")
            }
            error => error.into(),
        })?;
        let (row_count, position) = (page.rows.len() as u64, page.position);
        let columns = columns.clone();
        let text = tokio::task::spawn_blocking(move || match format {
            Format::Jsonl => encode_json_lines(page.rows),
            _ if columns.is_empty() => encode_csv(page.rows, page_index == 0),
            _ => columns.encode_rows(&page.rows, page_index == 0),
        });
        anyhow::Ok((text.await??, row_count, position))
    });
    let mut encoded_pages = std::pin::pin!(encoded_pages.buffered(ENCODING_PAGES));
    let mut summary = Summary::default();
    while let Some((text, row_count, position)) = encoded_pages.try_next().await? {
        write_text(&text)?;
        summary = Summary { row_count: summary.row_count + row_count, position };
        progress.inc(row_count);
    }
    Ok(summary)
}

/// A line has no version, so that equal tables give equal files.
fn encode_json_lines(rows: Vec<Row>) -> anyhow::Result<Vec<u8>> {
    let mut text = Vec::with_capacity(estimate_row_bytes(&rows));
    for Row { key, value, expires_at, .. } in rows {
        append_object(&mut text, |object| {
            object.add_field("key", JsonKey(key))?;
            let value = JsonValue(value);
            value.write_fields(object)?;
            if let Value::Json(json) = &value.0
                && *convert_to_single_line(json) != **json
            {
                object.add_field("value_text", String::from_utf8_lossy(json))?;
            }
            object.add_optional_field("expires_at_ms", expires_at.map(|time| time.0))
        })?;
        text.push(b'\n');
    }
    Ok(text)
}

fn encode_csv(rows: Vec<Row>, has_header: bool) -> anyhow::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    if has_header {
        writer.write_record(EXPORT_COLUMNS)?;
    }
    for Row { key, value, expires_at, .. } in rows {
        let (json, base64) = match &value {
            Value::Json(json) => (&json[..], String::new()),
            Value::Bytes(bytes) if bytes.is_empty() => (&[][..], escape_text("=").into_owned()),
            Value::Bytes(bytes) => (&[][..], escape_text(&BASE64_STANDARD.encode(bytes)).into_owned()),
        };
        let expires_at_ms = expires_at.map(|time| time.0.to_string()).unwrap_or_default();
        let key = serde_json::to_vec(&JsonKey(key))?;
        let cells = [&key, json, base64.as_bytes(), expires_at_ms.as_bytes()];
        if json.trim_ascii().len() == json.len() {
            writer.write_record(cells)?;
        } else {
            // An import trims an unquoted cell.
            let mut quoting_writer =
                csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(writer.into_inner()?);
            quoting_writer.write_record(cells)?;
            writer = csv::Writer::from_writer(quoting_writer.into_inner()?);
        }
    }
    Ok(writer.into_inner()?)
}
