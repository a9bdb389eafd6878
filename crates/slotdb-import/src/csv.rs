//! Converts the records of a CSV file, or of a database's dump, to rows.
//!
//! Input with two plausible meanings is an error that names the option to choose one. A dump and an
//! exported file have one meaning, so none of the rules for spreadsheets applies to them.

use std::io::{BufRead, Read};

use anyhow::{Context, anyhow, bail, ensure};
use slotdb::json::{JsonKey, parse_value_fields};
use slotdb::{Key, Value};

use super::cell::{
    Cell, CellForm, CellRules, CellType, Quoting, TotalRows, Whitespace, get_exported_type, is_canonical_integer,
    quote_cell,
};
use super::csv_args::CsvArgs;
use super::header::{Header, MAX_HEADER_BYTES};
use super::header_inference::HeaderInference;
use super::inference::{TypeInference, infer_quoting};
use super::jsonl::restore_white_space;
use super::key_inference::{KeyInference, is_formatted_integer};
use super::notation::{is_json_scalar, unescape_text};
use super::records::{Record, RecordReader};
use super::row::{RowConsumer, SourceRow};
use super::{EXPORT_COLUMNS, Format};

const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];

/// What is known about a file before its rows are read.
pub struct Layout {
    format: Format,
    /// A column without a name must be empty, as a spreadsheet's unused columns are.
    header: Header,
    /// Each column's name as JSON, with a colon.
    member_prefixes: Vec<String>,
    /// After [`Self::infer_types`], only a key column, and a column of an exported file, can lack a type.
    types: Vec<Option<CellType>>,
    /// Empty for an exported file.
    key_indexes: Vec<usize>,
    skips_spaces: bool,
    args: CsvArgs,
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
        let mut header = match args.columns.is_empty() {
            true => Header::find(&head, format, key_columns, args.delimiter)?,
            false => Header::from_names(&head, format, &args.columns, args.delimiter)?,
        };
        // A column that an option names in another letter case gets the option's spelling.
        let mut find_column = |name: &str| match header.list_matches(name)[..] {
            [index] => {
                header.names[index] = name.to_owned();
                Ok(index)
            }
            [] => Err(anyhow!("there is no column {name:?}; the columns are {:?}", header.names)),
            _ => Err(anyhow!("{name:?} fits several of the columns {:?}; spell it with its exact case", header.names)),
        };
        let typed_indexes = args.types.iter().map(|(name, _)| find_column(name)).collect::<Result<Vec<_>, _>>()?;
        let key_indexes = key_columns.iter().map(|name| find_column(name)).collect::<Result<Vec<_>, _>>()?;
        if key_columns.is_empty() {
            header.names.iter_mut().for_each(|name| name.make_ascii_lowercase());
        }
        let names = &header.names;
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
        for (index, (_, cell_type)) in typed_indexes.into_iter().zip(&args.types) {
            types[index] = Some(*cell_type);
        }
        Ok(Self {
            format,
            member_prefixes: names.iter().map(|name| format!("{}:", serde_json::json!(name))).collect(),
            types,
            key_indexes,
            skips_spaces: match args.whitespace {
                Some(whitespace) => whitespace == Whitespace::Trim,
                None => header.has_spaced_delimiters(&head, format),
            },
            args: args.clone(),
            rules: args.create_rules(format, &header, header.is_marked),
            header,
        })
    }

    /// Reads the whole file if a column needs a type. Returns notices of what was skipped and chosen.
    pub fn infer_types<R: BufRead>(
        &mut self,
        open_text: impl Fn() -> anyhow::Result<R>,
    ) -> anyhow::Result<Vec<String>> {
        let mut notices = Vec::new();
        if self.header.skipped_line_count > 0 {
            let line_number = self.header.skipped_line_count + 1;
            notices.push(format!("the header is on line {line_number}; the lines above it are skipped"));
        }
        if self.key_indexes.is_empty() {
            return Ok(notices);
        } else if self.rules.is_exported {
            let mut ambiguity = None;
            let result = self.read_records(open_text()?, |record| {
                match (&ambiguity, self.check_only_key(record).transpose()) {
                    (None, found) | (Some(Ok(_)), found @ Some(Err(_))) => ambiguity = found,
                    _ => {}
                }
                self.check_exported_record(record)
            });
            let Err(error) = result else {
                notices.extend(ambiguity.transpose()?);
                return Ok(notices);
            };
            if self.header.names.len() > 1 {
                notices.push(format!("the file is read as ordinary CSV, not as an export, because of {error:#}"));
            }
            self.rules = self.args.create_rules(self.format, &self.header, false);
        }
        let mut inferences: Vec<(usize, TypeInference)> = (0..self.types.len())
            .filter(|index| self.types[*index].is_none() && !self.is_unnamed(*index))
            .map(|index| (index, TypeInference::default()))
            .collect();
        if inferences.is_empty() {
            return Ok(notices);
        }
        let untyped_key_indexes = self.key_indexes.iter().filter(|index| self.types[**index].is_none());
        let mut key_inferences = Vec::from_iter(untyped_key_indexes.map(|index| (*index, KeyInference::default())));
        let (mut quoting, mut header_inference) = (Quoting::default(), HeaderInference::default());
        let starts_with_header = self.read_records(open_text()?, |record| {
            header_inference.observe_record(record, &self.rules);
            let has_unquoted_cell =
                record.iter_cells().any(|cell| cell.form == CellForm::Unquoted && !cell.text.is_empty());
            if quoting != Quoting::Minimal {
                quoting = record.iter_cells().map(|cell| infer_quoting(cell, &self.rules)).fold(quoting, Quoting::max);
            }
            for (index, inference) in &mut inferences {
                inference.observe_cell(record.get_cell(*index), record.line_number, has_unquoted_cell, &self.rules);
            }
            for (index, inference) in &mut key_inferences {
                inference.observe_cell(record.get_cell(*index), record.line_number, has_unquoted_cell, &self.rules);
            }
            Ok(())
        })?;
        if !starts_with_header && !self.args.columns.is_empty() {
            header_inference.check_first_record(&self.header.names)?;
        }
        self.rules.quoting = quoting;
        for (index, inference) in inferences {
            let name = &self.header.names[index];
            inference.check_cells(name, self.format)?;
            if self.key_indexes.contains(&index) {
                notices.extend(inference.describe_key_choice(name, quoting));
            } else {
                let cell_type = inference.select_type(name, self.format)?;
                self.types[index] = Some(cell_type);
                notices.extend(inference.describe_choice(name, cell_type, &self.rules));
            }
        }
        for (index, inference) in key_inferences {
            notices.extend(inference.check_column(&self.header.names[index], &self.rules)?);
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
        })?;
        Ok(())
    }

    /// Passes each record that holds data, and has a cell for each named column, to `consume_record`. Returns whether a
    /// header precedes the first.
    fn read_records(
        &self,
        mut text: impl BufRead,
        mut consume_record: impl FnMut(&Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<bool> {
        let Header { delimiter, skipped_line_count, offset, .. } = &self.header;
        std::io::copy(&mut text.by_ref().take(*offset as u64), &mut std::io::sink())?;
        let mut reader =
            RecordReader::new(text, self.format, *delimiter, &self.rules.null_texts, skipped_line_count + 1)
                .with_skipped_spaces(self.skips_spaces);
        let mut record = Record::default();
        // All lines are data in a dump, or a file of one column, that starts without a header.
        let (mut may_be_header, mut has_header, mut is_first_record) = (true, false, true);
        while reader.read_record(&mut record)? {
            let describe_line = || format!("line {}", record.line_number);
            let is_header = may_be_header && self.header.is_equal_to(&record, self.rules.is_exported);
            has_header |= is_header && is_first_record;
            let is_skipped = match self.format.is_dump() {
                true => is_header && record.line_number == 1,
                false if self.rules.is_exported => is_header || record.iter_cells().all(is_absent),
                false => is_header || record.is_blank(),
            };
            if !is_skipped && !self.is_skipped_total(&record).with_context(describe_line)? {
                if self.format.is_dump() {
                    ensure!(
                        !(may_be_header && self.header.has_same_names(&record)),
                        "{}: this may be a record, or a header; import each part of a joined file by itself, or pass \
                         --columns and a file that starts with another record",
                        describe_line()
                    );
                    may_be_header &= record.line_number > 1;
                } else if !self.rules.is_exported {
                    self.header.check_distinct(&record).with_context(describe_line)?;
                    may_be_header &= has_header || self.args.columns.len() != 1;
                }
                if std::mem::take(&mut is_first_record) && !has_header && self.args.columns.len() > 1 {
                    self.header.check_first_record(&record).with_context(describe_line)?;
                }
                self.check_cell_count(&record).with_context(describe_line)?;
                consume_record(&record)?;
            }
        }
        Ok(has_header)
    }

    /// An export leaves only numbers and booleans unquoted, and a number in a key is a canonical integer.
    fn check_exported_record(&self, record: &Record) -> anyhow::Result<()> {
        for (index, cell) in record.iter_cells().enumerate() {
            let is_key_scalar = || is_canonical_integer(cell.text) || matches!(cell.text, "true" | "false");
            let is_scalar = if self.key_indexes.contains(&index) { is_key_scalar() } else { is_json_scalar(cell.text) };
            ensure!(
                cell.form != CellForm::Unquoted || is_absent(cell) || is_scalar,
                "line {}: {} is text without quotes",
                record.line_number,
                quote_cell(cell.text)
            );
        }
        Ok(())
    }

    /// A header of one name cannot show whether `slotdb export` wrote the file. Fails if a spreadsheet would write a
    /// number as this key, and returns a notice if only some other writer might.
    fn check_only_key(&self, record: &Record) -> anyhow::Result<Option<String>> {
        let Cell { text, form } = record.get_cell(0);
        if self.header.names.len() > 1 || self.types[0].is_some() || form != CellForm::Quoted {
            return Ok(None);
        }
        let (name, line_number) = (&self.header.names[0], record.line_number);
        ensure!(
            !(text.contains(',') && is_formatted_integer(text)),
            "line {line_number}: column {name:?}: {} may be a formatted integer or a string; pass --type {name}=integer or \
             {name}=string",
            quote_cell(text)
        );
        let is_ambiguous =
            text.is_empty() || text != text.trim() || is_canonical_integer(text) || is_formatted_integer(text);
        Ok(is_ambiguous.then(|| {
            format!("line {line_number}: the key {} is read as that string, as in an export", quote_cell(text))
        }))
    }

    /// A spreadsheet's summary row is a valid record, so only the user can tell it from data.
    fn is_skipped_total(&self, record: &Record) -> anyhow::Result<bool> {
        let get_text =
            |index: usize| if index < record.count_cells() { record.get_cell(index).text.trim() } else { "" };
        let find_label = |index: usize| {
            let text = get_text(index).trim_end_matches(':');
            TOTAL_LABELS.iter().any(|known| known.eq_ignore_ascii_case(text)).then_some(text)
        };
        let key_index = self.key_indexes.first().copied().unwrap_or(0);
        let outer_label = find_label(0).or_else(|| find_label(key_index));
        let first_text_index = (0..record.count_cells()).find(|index| !get_text(*index).is_empty());
        let Some(label) = outer_label.or_else(|| find_label(first_text_index?)) else { return Ok(false) };
        // The key may be the sum of its column, or that of a record whose first cells are empty.
        let has_key = outer_label.is_none() && self.key_indexes.iter().all(|index| !get_text(*index).is_empty());
        ensure!(
            !has_key || self.rules.total_rows == Some(TotalRows::Keep),
            "{label:?} may be a summary row, but the record has a key; remove the summary rows, and pass --total-rows keep"
        );
        let choice = self
            .rules
            .total_rows
            .with_context(|| format!("{label:?} may be a summary row; pass --total-rows skip or keep"))?;
        Ok(choice == TotalRows::Skip)
    }

    /// In an exported file, the empty string is the name of a field like any other.
    fn is_unnamed(&self, index: usize) -> bool {
        match self.rules.is_exported {
            true => index >= self.header.count_exported_columns(),
            false => self.header.names.get(index).is_none_or(String::is_empty),
        }
    }

    fn check_cell_count(&self, record: &Record) -> anyhow::Result<()> {
        let column_count =
            (0..self.header.names.len()).rfind(|index| !self.is_unnamed(*index)).map_or(0, |index| index + 1);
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
            let cell = record.get_cell(index);
            let part = self.get_cell_type(index, cell).and_then(|cell_type| self.rules.parse_key(cell, cell_type));
            key.extend_from_slice(part.with_context(describe_column(index))?.as_bytes());
        }
        let mut json = Vec::with_capacity(32 * record.count_cells());
        for (index, cell) in record.iter_cells().enumerate().filter(|(index, _)| !self.is_unnamed(*index)) {
            json.push(if json.is_empty() { b'{' } else { b',' });
            json.extend_from_slice(self.member_prefixes[index].as_bytes());
            let cell_type = self.get_cell_type(index, cell).with_context(describe_column(index))?;
            self.rules.append_json(cell, cell_type, &mut json).with_context(describe_column(index))?;
        }
        json.push(b'}');
        let (key, value) = (Key::from_encoded(key.into()), Value::Json(json.into()));
        Ok(SourceRow { line_number: record.line_number, key, value, expires_at_ms: None })
    }

    /// A key cell has one type in both the key and the value.
    fn get_cell_type(&self, index: usize, cell: Cell<'_>) -> anyhow::Result<CellType> {
        match self.types[index] {
            Some(cell_type) => Ok(cell_type),
            None if self.key_indexes.contains(&index) => self.rules.infer_key_type(cell),
            None => Ok(get_exported_type(cell)),
        }
    }

    fn convert_exported_record(&self, record: &Record) -> anyhow::Result<SourceRow> {
        let cells = EXPORT_COLUMNS.map(|name| {
            let cell = record.get_cell(self.header.names.iter().position(|known| known == name)?);
            Some(cell).filter(|cell| cell.form != CellForm::Null && !cell.text.trim().is_empty())
        });
        let [key, value, value_base64, expires_at_ms] = cells.map(|cell| cell.map(|cell| cell.text.trim()));
        let key: JsonKey = key.context("the key is empty")?.parse()?;
        let value = value.map(serde_json::from_str).transpose();
        let value = value.context("the column value must hold JSON; for a file of plain records, pass --key COLUMN")?;
        // Empty bytes are exported as padding alone, because an empty cell means an absent field.
        let value = parse_value_fields(
            value,
            value_base64.map(unescape_text).map(|text| if text == "=" { "" } else { text }.to_owned()),
        )?;
        // The white space within the quotes of a cell belongs to the value.
        let value =
            restore_white_space(value, cells[1].filter(|cell| cell.form == CellForm::Quoted).map(|cell| cell.text));
        let expires_at_ms = expires_at_ms.map(str::parse).transpose().context("invalid expires_at_ms")?;
        Ok(SourceRow { line_number: record.line_number, key: key.0, value, expires_at_ms })
    }
}

fn is_absent(cell: Cell<'_>) -> bool {
    cell.form == CellForm::Unquoted && cell.text.is_empty()
}
