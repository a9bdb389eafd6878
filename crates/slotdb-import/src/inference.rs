//! Chooses the type of a column without `--type`, from all of its cells.
//!
//! A column is a number or a boolean only if no cell contradicts that, so `02134` keeps a column of
//! postal codes as strings. A cell that may be a number in another notation, or a marker for a missing
//! one, contradicts nothing. Such a cell, and any other with two plausible meanings, stops the import
//! with the option that resolves it.

use anyhow::bail;

use super::Format;
use super::cell::{Cell, CellForm, CellRules, CellType, Quoting, is_canonical_integer, quote_cell};
use super::number::{CURRENCY_SYMBOLS, is_full_width, may_be_rounded_integer, parse_number, remove_number_format};

const MISSING_VALUE_MARKERS: [&str; 11] =
    ["NA", "N/A", "#N/A", "NaN", "NULL", "None", "-", "inf", "-inf", "Infinity", "-Infinity"];

/// The first cell of some kind in a column.
pub struct Sample {
    pub line_number: u64,
    pub quoted_text: String,
}

#[derive(Default)]
pub struct TypeInference {
    has_number: bool,
    has_boolean: bool,
    has_unquoted_empty_cell: bool,
    /// A formatted number has more than the parentheses or hyphen that a code may have too.
    has_number_symbol: bool,
    string: Option<Sample>,
    formatted_number: Option<Sample>,
    rounded_integer: Option<Sample>,
    quoted_integer: Option<Sample>,
    quoted_empty_cell: Option<Sample>,
    /// `t` or `f`, as PostgreSQL writes booleans.
    letter: Option<Sample>,
    /// An unquoted `NULL`, as `mysql --batch` writes both NULL and that string.
    null_word: Option<Sample>,
}

impl TypeInference {
    /// `has_unquoted_cell` tells whether the record has an unquoted cell that is not empty.
    pub fn observe_cell(&mut self, cell: Cell<'_>, line_number: u64, has_unquoted_cell: bool, rules: &CellRules) {
        let record_sample = |sample: &mut Option<Sample>| {
            sample.get_or_insert_with(|| Sample { line_number, quoted_text: quote_cell(cell.text) });
        };
        let text = if rules.is_dump { cell.text } else { cell.text.trim() };
        let is_quoted = cell.form == CellForm::Quoted;
        if is_quoted && self.quoted_integer.is_none() && is_canonical_integer(text) {
            record_sample(&mut self.quoted_integer);
        } else if is_quoted && text.is_empty() {
            record_sample(&mut self.quoted_empty_cell);
        }
        self.has_unquoted_empty_cell |= !is_quoted && text.is_empty();
        // A writer that quotes only some cells, and needs no quotes for this one, marks it as a string.
        let is_marked_as_string = is_quoted && has_unquoted_cell && !text.contains(',');
        match text {
            _ if is_marked_as_string => record_sample(&mut self.string),
            _ if rules.is_null(cell, CellType::Number) => {}
            _ if !rules.is_dump && may_be_rounded_integer(text) => record_sample(&mut self.rounded_integer),
            _ if may_be_number(text, rules.is_dump) => self.has_number = true,
            _ if is_boolean(text) => self.has_boolean = true,
            "t" | "f" => record_sample(&mut self.letter),
            "NULL" | "null" if !is_quoted => record_sample(&mut self.null_word),
            _ if is_missing_value_marker(text) => {}
            _ if is_quoted && has_unquoted_cell && rules.has_quoted_header => record_sample(&mut self.string),
            _ if is_formatted_number(text, rules.is_dump) => {
                self.has_number_symbol |=
                    text.contains(CURRENCY_SYMBOLS) || text.contains(is_full_width) || text.ends_with('%');
                record_sample(&mut self.formatted_number);
            }
            _ => record_sample(&mut self.string),
        }
    }

    /// Fails if the column `name`, whether of keys or of values, has a cell that may stand for something else.
    pub fn check_cells(&self, name: &str, format: Format) -> anyhow::Result<()> {
        if let Some(sample) = &self.rounded_integer {
            bail!(
                "{} may be a long integer that a spreadsheet has rounded; format the column as text and save the \
                 file again, or accept the cell with --type {name}=number or {name}=string",
                sample.describe(name)
            );
        } else if let Some(sample) = self.null_word.as_ref().filter(|_| !format.is_postgres()) {
            bail!(
                "{} may be null or text; pass --null {} or --type {name}=string",
                sample.describe(name),
                sample.quoted_text
            );
        }
        Ok(())
    }

    /// For the value column `name`.
    pub fn select_type(&self, name: &str, format: Format) -> anyhow::Result<CellType> {
        Ok(match (self.has_number, self.has_boolean, &self.letter, &self.formatted_number) {
            _ if self.string.is_some() => CellType::String,
            (has_number, false, None, Some(sample)) if has_number || self.has_number_symbol => {
                match sample.quoted_text.contains('%') {
                    true => bail!(
                        "{} is not a number as it is written, and may mean a percentage or a fraction; save the column \
                     without the percent format, or keep the text with --type {name}=string",
                        sample.describe(name)
                    ),
                    false => bail!(
                        "{} is not a number as it is written, and may be a formatted one or text; pass --type {name}=number \
                     or {name}=string",
                        sample.describe(name)
                    ),
                }
            }
            (true, false, None, None) => CellType::Number,
            (false, true, None, _) => CellType::Boolean,
            (false, false, Some(_), None) if format.is_postgres() => CellType::Boolean,
            (false, false, Some(sample), None) if format == Format::Csv => bail!(
                "{} may be a boolean of PostgreSQL or text; pass --type {name}=boolean or {name}=string",
                sample.describe(name)
            ),
            _ => CellType::String,
        })
    }

    /// Returns a notice for the value column `name`, unless it plainly holds strings.
    pub fn describe_choice(&self, name: &str, cell_type: CellType, rules: &CellRules) -> Option<String> {
        match (cell_type, self.string.as_ref().or(self.letter.as_ref())) {
            (CellType::Number, _) => Some(format!("column {name:?} holds numbers; --type changes that")),
            (CellType::Boolean, _) => Some(format!("column {name:?} holds booleans; --type changes that")),
            (_, Some(Sample { line_number, quoted_text })) if self.has_number || self.has_boolean => Some(format!(
                "column {name:?} holds strings, because line {line_number} has {quoted_text}; --type changes that"
            )),
            _ if rules.quoting == Quoting::AllCells && !rules.is_dump && rules.empty_cells.is_none() => {
                let sample = self.quoted_empty_cell.as_ref().filter(|_| !self.has_unquoted_empty_cell)?;
                Some(format!(
                    "{} is an empty string, but may mean null in a file that quotes every cell; --empty-cells null changes that",
                    sample.describe(name)
                ))
            }
            _ => None,
        }
    }

    /// Returns a notice if the key column `name` has a quoted integer.
    pub fn describe_key_choice(&self, name: &str, quoting: Quoting) -> Option<String> {
        let choice = match quoting {
            Quoting::AllCells => "an integer, because the file quotes every cell",
            Quoting::Strings => "a string, because the file quotes only strings",
            Quoting::Minimal => return None,
        };
        Some(format!("{} is {choice}; --type changes that", self.quoted_integer.as_ref()?.describe(name)))
    }
}

impl Sample {
    pub fn describe(&self, name: &str) -> String {
        format!("line {}: column {name:?}: {}", self.line_number, self.quoted_text)
    }
}

/// What `cell` alone shows about the file's use of quotes.
pub fn infer_quoting(cell: Cell<'_>, rules: &CellRules) -> Quoting {
    match cell.text.trim() {
        _ if cell.form != CellForm::Unquoted || rules.is_null(cell, CellType::Number) => Quoting::AllCells,
        text if text.is_empty() || is_missing_value_marker(text) => Quoting::AllCells,
        text if may_be_number(text, false) || is_boolean(text) => Quoting::Strings,
        _ => Quoting::Minimal,
    }
}

fn is_boolean(text: &str) -> bool {
    text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false")
}

/// Excludes what usually identifies something: a leading zero or plus sign, spaces, or digits beyond 64 bits.
fn may_be_number(text: &str, is_dump: bool) -> bool {
    // The usual key cell needs no allocation.
    if matches!(text.as_bytes(), [b'1'..=b'9', ..]) && text.parse::<u64>().is_ok() {
        return true;
    }
    let unsigned = text.strip_prefix(['-', '\u{2212}']).unwrap_or(text);
    let is_identifier = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'+', ..])
        || unsigned.contains(' ')
        || (unsigned.bytes().all(|byte| byte.is_ascii_digit()) && unsigned.parse::<u64>().is_err());
    match is_dump {
        _ if is_identifier => false,
        true => parse_number(text, '.').is_some_and(|number| number == text),
        false => ['.', ','].into_iter().any(|separator| parse_number(text, separator).is_some()),
    }
}

/// Includes a spreadsheet's errors, such as `#DIV/0!` and `#NAME?`.
pub fn is_missing_value_marker(text: &str) -> bool {
    MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
        || (text.starts_with('#') && text.ends_with(['!', '?']))
}

/// Such as `$5`, `(7.75)`, `7.75-` or `15%`. A database formats only amounts of money.
fn is_formatted_number(text: &str, is_dump: bool) -> bool {
    (!is_dump || text.contains(CURRENCY_SYMBOLS))
        && may_be_number(&remove_number_format(text.trim_end_matches('%')), false)
}
