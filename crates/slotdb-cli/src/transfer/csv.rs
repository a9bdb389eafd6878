//! Converts the records of a CSV or `COPY` file to rows.
//!
//! Input with two plausible meanings is an error that names the option to choose one. PostgreSQL's
//! formats have one meaning, so none of the rules for spreadsheets applies to them.

use std::io::{BufRead, Read};

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::value::RawValue;
use slotdb::json::{JsonKey, parse_value_fields};
use slotdb::{Key, Value};

use super::cell::{Backslashes, CellForm, CellRules, CellType, EmptyCells, Whitespace, quote_cell};
use super::header::{Header, MAX_HEADER_BYTES};
use super::inference::TypeInference;
use super::records::{Record, RecordReader};
use super::source::{RowConsumer, SourceRow};
use super::{EXPORT_COLUMNS, Format};

const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "CSV and PostgreSQL's formats")]
pub struct CsvArgs {
    /// The names of all columns, in order, of a file without a header.
    #[arg(long, value_delimiter = ',', value_name = "COLUMN")]
    columns: Vec<String>,
    /// The JSON type of a column: string, integer, number, boolean or json [default: number or
    /// boolean if all its cells are, else string].
    #[arg(long = "type", value_delimiter = ',', value_parser = parse_column_type, value_name = "COLUMN=TYPE")]
    types: Vec<(String, CellType)>,
    /// [default: the one of , ; tab and | that separates the key columns in the header]
    #[arg(long, value_name = "CHARACTER")]
    delimiter: Option<char>,
    /// Numbers use this decimal separator, and may group thousands with another character.
    #[arg(long, value_parser = [".", ","])]
    decimal_separator: Option<String>,
    /// What to do with white space around a string cell [default: stop].
    #[arg(long, value_enum)]
    whitespace: Option<Whitespace>,
    /// Texts that mean null, such as NA,n/a. A quoted cell of a string column is never null.
    #[arg(long = "null", value_delimiter = ',', value_name = "TEXT")]
    null_texts: Vec<String>,
    /// What an empty cell of a string column is [default: null, but "" if it is quoted].
    #[arg(long, value_enum)]
    empty_cells: Option<EmptyCells>,
    /// What to do with a CSV cell that looks like an escape of PostgreSQL's text format [default: stop].
    #[arg(long, value_enum)]
    backslashes: Option<Backslashes>,
    /// What to do with a record whose first cell is "Total" or the like [default: stop].
    #[arg(long, value_enum)]
    total_rows: Option<TotalRows>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum TotalRows {
    Skip,
    Keep,
}

impl CsvArgs {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// What is known about a file before its rows are read.
pub struct Layout {
    format: Format,
    /// A column without a name must be empty, as a spreadsheet's unused columns are.
    header: Header,
    /// Each column's name as JSON, with a colon.
    member_prefixes: Vec<String>,
    /// After [`Self::infer_types`], only a key column can lack a type.
    types: Vec<Option<CellType>>,
    /// Empty for an exported file.
    key_indexes: Vec<usize>,
    total_rows: Option<TotalRows>,
    rules: CellRules,
}

impl Layout {
    pub fn read_header(
        text: impl BufRead,
        format: Format,
        key_columns: &[String],
        args: &CsvArgs,
    ) -> anyhow::Result<Self> {
        let mut head = Vec::new();
        text.take(MAX_HEADER_BYTES).read_to_end(&mut head)?;
        let header = match args.columns.is_empty() {
            true => Header::find(&head, format, key_columns, args.delimiter)?,
            false => Header::from_names(&head, format, &args.columns, args.delimiter)?,
        };
        let names = &header.names;
        let find_column = |name: &String| {
            let index = names.iter().position(|known| known == name);
            index.ok_or_else(|| anyhow!("there is no column {name:?}; the columns are {names:?}"))
        };
        let mut sorted_names: Vec<&String> = names.iter().filter(|name| !name.is_empty()).collect();
        sorted_names.sort();
        if let Some(pair) = sorted_names.windows(2).find(|pair| pair[0] == pair[1]) {
            bail!("the header has the column {:?} twice", pair[0]);
        }
        if key_columns.is_empty() {
            let is_exported = sorted_names.iter().all(|name| EXPORT_COLUMNS.contains(&name.as_str()));
            ensure!(is_exported && args.types.is_empty(), "for a file of plain records, pass --key COLUMN");
        }
        let mut types = vec![None; names.len()];
        for (name, cell_type) in &args.types {
            types[find_column(name)?] = Some(*cell_type);
        }
        let is_postgres = format.is_postgres();
        let decimal_separator = args.decimal_separator.as_ref().and_then(|text| text.chars().next());
        Ok(Self {
            format,
            member_prefixes: names.iter().map(|name| format!("{}:", serde_json::json!(name))).collect(),
            types,
            key_indexes: key_columns.iter().map(find_column).collect::<Result<_, _>>()?,
            total_rows: args.total_rows.or(is_postgres.then_some(TotalRows::Keep)),
            rules: CellRules {
                is_postgres,
                delimiter: header.delimiter,
                decimal_separator: decimal_separator.or(is_postgres.then_some('.')),
                whitespace: args.whitespace.or(is_postgres.then_some(Whitespace::Keep)),
                backslashes: args.backslashes.or(is_postgres.then_some(Backslashes::Keep)),
                empty_cells: args.empty_cells,
                null_texts: args.null_texts.clone(),
            },
            header,
        })
    }

    /// Reads all of `text` if a column needs a type. Returns notices of what was skipped and chosen.
    pub fn infer_types(&mut self, text: impl BufRead) -> anyhow::Result<Vec<String>> {
        let mut notices = Vec::new();
        if self.header.skipped_line_count > 0 {
            let line_number = self.header.skipped_line_count + 1;
            notices.push(format!("the header is on line {line_number}; the lines above it are skipped"));
        }
        let mut inferences: Vec<(usize, TypeInference)> = (0..self.types.len())
            .filter(|index| {
                self.types[*index].is_none() && !self.is_unnamed(*index) && !self.key_indexes.contains(index)
            })
            .map(|index| (index, TypeInference::default()))
            .collect();
        if self.key_indexes.is_empty() || inferences.is_empty() {
            return Ok(notices);
        }
        self.read_records(text, |record| {
            let has_unquoted_cell =
                record.iter_cells().any(|cell| cell.form == CellForm::Unquoted && !cell.text.is_empty());
            for (index, inference) in &mut inferences {
                inference.observe_cell(record.get_cell(*index), record.line_number, has_unquoted_cell, &self.rules);
            }
            Ok(())
        })?;
        for (index, inference) in inferences {
            self.types[index] = Some(inference.select_type());
            notices.extend(inference.describe_choice(&self.header.names[index]));
        }
        Ok(notices)
    }

    pub fn read_rows(&self, text: impl BufRead, consume_row: RowConsumer<'_>) -> anyhow::Result<()> {
        self.read_records(text, |record| {
            let row = match self.key_indexes.is_empty() {
                true => self.convert_exported_record(record),
                false => self.convert_record(record),
            };
            consume_row(row.with_context(|| format!("line {}", record.line_number))?)
        })
    }

    /// Passes each record that holds data, and has a cell for each named column, to `consume_record`.
    fn read_records(
        &self,
        mut text: impl BufRead,
        mut consume_record: impl FnMut(&Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Header { names, delimiter, skipped_line_count, offset } = &self.header;
        std::io::copy(&mut text.by_ref().take(*offset as u64), &mut std::io::sink())?;
        let mut reader =
            RecordReader::new(text, self.format, *delimiter, &self.rules.null_texts, skipped_line_count + 1);
        let mut record = Record::default();
        while reader.read_record(&mut record)? {
            let describe_line = || format!("line {}", record.line_number);
            let is_header = record.iter_cells().map(|cell| cell.text.trim()).eq(names);
            let is_skipped = match self.format.is_postgres() {
                true => is_header && record.line_number == 1,
                false => is_header || record.is_blank(),
            };
            if !is_skipped && !self.is_skipped_total(&record).with_context(describe_line)? {
                self.check_cell_count(&record).with_context(describe_line)?;
                consume_record(&record)?;
            }
        }
        Ok(())
    }

    /// A spreadsheet's summary row is a valid record, so only the user can tell it from data.
    fn is_skipped_total(&self, record: &Record) -> anyhow::Result<bool> {
        let label = record.get_cell(0).text.trim().trim_end_matches(':');
        if !TOTAL_LABELS.iter().any(|known| known.eq_ignore_ascii_case(label)) {
            return Ok(false);
        }
        let choice = self
            .total_rows
            .with_context(|| format!("{label:?} may be a summary row; pass --total-rows skip or keep"))?;
        Ok(choice == TotalRows::Skip)
    }

    fn is_unnamed(&self, index: usize) -> bool {
        self.header.names.get(index).is_none_or(String::is_empty)
    }

    fn check_cell_count(&self, record: &Record) -> anyhow::Result<()> {
        let column_count = self.header.names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
        ensure!(
            record.count_cells() >= column_count,
            "the record has {} cells, but there are {column_count} columns; its first cell is {}",
            record.count_cells(),
            quote_cell(record.get_cell(0).text)
        );
        let mut cells = record.iter_cells().map(|cell| cell.text).enumerate();
        if let Some((index, text)) = cells.find(|(index, text)| self.is_unnamed(*index) && !text.trim().is_empty()) {
            bail!("cell {} is {}, but its column has no name; is a delimiter not quoted?", index + 1, quote_cell(text));
        }
        Ok(())
    }

    fn convert_record(&self, record: &Record) -> anyhow::Result<SourceRow> {
        let describe_column = |index: usize| move || format!("column {:?}", self.header.names[index]);
        let mut key = Vec::new();
        for &index in &self.key_indexes {
            let part = self.rules.parse_key(record.get_cell(index), self.types[index]);
            key.extend_from_slice(part.with_context(describe_column(index))?.as_bytes());
        }
        let mut json = Vec::with_capacity(32 * record.count_cells());
        for (index, cell) in record.iter_cells().enumerate().filter(|(index, _)| !self.is_unnamed(*index)) {
            json.push(if json.is_empty() { b'{' } else { b',' });
            json.extend_from_slice(self.member_prefixes[index].as_bytes());
            self.rules.append_json(cell, self.types[index], &mut json).with_context(describe_column(index))?;
        }
        json.push(b'}');
        let (key, value) = (Key::from_encoded(key.into()), Value::Json(json.into()));
        Ok(SourceRow { line_number: record.line_number, key, value, expires_at_ms: None })
    }

    fn convert_exported_record(&self, record: &Record) -> anyhow::Result<SourceRow> {
        let [key, value, value_base64, expires_at_ms] = EXPORT_COLUMNS.map(|name| {
            let cell = record.get_cell(self.header.names.iter().position(|known| known == name)?);
            Some(cell.text.trim()).filter(|text| cell.form != CellForm::Null && !text.is_empty())
        });
        let key: JsonKey = key.context("the key is empty")?.parse()?;
        let value = value.map(|text| RawValue::from_string(text.to_owned())).transpose();
        let value = value.context("the column value must hold JSON; for a file of plain records, pass --key COLUMN")?;
        // Empty bytes are exported as padding alone, because an empty cell means an absent field.
        let value = parse_value_fields(value, value_base64.map(|text| if text == "=" { "" } else { text }.to_owned()))?;
        let expires_at_ms = expires_at_ms.map(str::parse).transpose().context("invalid expires_at_ms")?;
        Ok(SourceRow { line_number: record.line_number, key: key.0, value, expires_at_ms })
    }
}

fn parse_column_type(text: &str) -> anyhow::Result<(String, CellType)> {
    let (column, type_name) = text.rsplit_once('=').context("expected COLUMN=TYPE")?;
    let cell_type = clap::ValueEnum::from_str(type_name, true);
    Ok((column.to_owned(), cell_type.map_err(|_| anyhow!("the types are string, integer, number, boolean and json"))?))
}
