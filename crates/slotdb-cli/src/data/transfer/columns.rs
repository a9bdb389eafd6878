//! Writes rows as CSV with a column for each key part and each top-level field.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail, ensure};
use slotdb::json::{JsonKey, JsonMembers, JsonText};
use slotdb::{Pages, Position, Row, Value};

use crate::data::output::format_key;
use slotdb_import::notation::{escape_text, format_header, quote_text};

/// The most that a spreadsheet opens. It bounds the output for values that use data as field names.
const MAX_COLUMNS: usize = 16_384;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "CSV")]
pub struct ColumnArgs {
    /// Write a column for each key part, with these names, and one for each field of the values.
    #[arg(long = "key", value_delimiter = ',', value_name = "COLUMN")]
    pub key_names: Vec<String>,
    /// Write a column for only these fields of the values, after those of --key.
    #[arg(long = "columns", value_delimiter = ',', value_name = "FIELD")]
    pub field_names: Vec<String>,
    /// With --key or --columns, write strings without the apostrophe that keeps a spreadsheet from evaluating
    /// them. For loading into another database; `slotdb import` must then infer the types.
    #[arg(long)]
    verbatim: bool,
}

impl ColumnArgs {
    pub fn is_empty(&self) -> bool {
        self.key_names.is_empty() && self.field_names.is_empty()
    }

    /// Sets `field_names` to the fields of all rows, in order of appearance. Returns the position of `pages`.
    pub async fn collect_field_names(&mut self, mut pages: Pages) -> anyhow::Result<Option<Position>> {
        let (mut known_names, mut position) = (HashSet::new(), None);
        while let Some(page) = pages.next_page().await? {
            position = Some(page.position);
            for row in &page.rows {
                for (name, _) in parse_fields(row).with_context(|| describe_row(row))? {
                    if known_names.insert(name.clone()) {
                        self.field_names.push(name);
                    }
                }
                ensure!(known_names.len() <= MAX_COLUMNS, "the rows have over {MAX_COLUMNS} fields; pass --columns");
            }
        }
        Ok(position)
    }

    pub fn encode_rows(&self, rows: &[Row], has_header: bool) -> anyhow::Result<Vec<u8>> {
        let field_names: Vec<&String> = self.field_names.iter().filter(|name| !self.key_names.contains(name)).collect();
        let names: Vec<&str> = self.key_names.iter().chain(field_names.iter().copied()).map(String::as_str).collect();
        let header =
            if self.verbatim { names.iter().map(|name| quote_text(name)).collect() } else { format_header(&names) };
        let mut text = String::new();
        if has_header {
            append_record(&mut text, &header);
        }
        for row in rows {
            let mut cells = self.format_cells(row, &field_names).with_context(|| describe_row(row))?;
            cells.resize(header.len(), String::new());
            append_record(&mut text, &cells);
        }
        Ok(text.into_bytes())
    }

    fn format_cells(&self, row: &Row, field_names: &[&String]) -> anyhow::Result<Vec<String>> {
        let fields: HashMap<String, JsonText<&str>> = parse_fields(row)?.into_iter().collect();
        let mut cells = Vec::new();
        if !self.key_names.is_empty() {
            let key_text = serde_json::to_string(&JsonKey(row.key.clone()))?;
            let parts: Vec<JsonText<&str>> = serde_json::from_str(&key_text)?;
            let (part_count, name_count) = (parts.len(), self.key_names.len());
            ensure!(part_count == name_count, "the key has {part_count} parts, but --key names {name_count}");
            for (name, part) in self.key_names.iter().zip(parts) {
                let cell = self.format_cell(&part)?;
                if let Some(field) = fields.get(name) {
                    ensure!(
                        self.format_cell(field)? == cell,
                        "the field {name:?} is {:.80}, but the key part is {}; give the part another name in --key",
                        field.get(),
                        part.get()
                    );
                }
                cells.push(cell);
            }
        }
        for name in field_names {
            cells.push(fields.get(*name).map_or(Ok(String::new()), |field| self.format_cell(field))?);
        }
        Ok(cells)
    }

    fn format_cell(&self, json: &JsonText<&str>) -> anyhow::Result<String> {
        Ok(match json.get() {
            "null" => String::new(),
            text if text.starts_with('"') => {
                let string = serde_json::from_str::<String>(text)?;
                if self.verbatim { quote_text(&string) } else { quote_text(&escape_text(&string)) }
            }
            text if text.starts_with(['[', '{']) => quote_text(text),
            text => text.to_owned(),
        })
    }
}

fn describe_row(row: &Row) -> String {
    format!("row {}", format_key(&JsonKey(row.key.clone())))
}

fn append_record(text: &mut String, cells: &[String]) {
    text.push_str(&cells.join(","));
    text.push('\n');
}

/// The top-level fields of the row's value, in their stored order.
fn parse_fields(row: &Row) -> anyhow::Result<Vec<(String, JsonText<&str>)>> {
    match &row.value {
        Value::Json(json) if json.trim_ascii_start().starts_with(b"{") => {
            Ok(serde_json::from_slice::<JsonMembers<&str>>(json)?.0)
        }
        _ => bail!("the value is not a JSON object, so it has no columns; export without --key and --columns"),
    }
}
