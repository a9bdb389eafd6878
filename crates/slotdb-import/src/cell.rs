//! Converts one CSV cell to JSON or to a key part. Digits are copied, never rounded.

use anyhow::{Context, anyhow, bail, ensure};
use slotdb::Key;
use slotdb::json::JsonKey;
use slotdb::json::JsonText;

use super::notation::{is_formula, is_json_container, is_json_scalar, unescape_text};
use super::number::{may_be_rounded_integer, parse_number, remove_number_format};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum CellType {
    String,
    Integer,
    Number,
    Boolean,
    Json,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Whitespace {
    Trim,
    Keep,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum EmptyCells {
    Null,
    String,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Backslashes {
    Keep,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Apostrophes {
    Strip,
    Keep,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum TotalRows {
    Skip,
    Keep,
}

/// What the unquoted cells of a file say about its quotes. Each variant overrides those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quoting {
    /// Every cell that has a value is quoted, so quotes say nothing about types.
    #[default]
    AllCells,
    /// Only numbers and booleans are unquoted, so quotes mark strings.
    Strings,
    /// Some text is unquoted.
    Minimal,
}

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    /// Without quotes and escapes.
    pub text: &'a str,
    pub form: CellForm,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CellForm {
    Unquoted,
    Quoted,
    /// The NULL marker of a database's format.
    Null,
}

#[derive(Default)]
pub struct CellRules {
    /// The format marks every null, so no other cell is one.
    pub is_dump: bool,
    /// In PostgreSQL's CSV with `--null`, an unquoted empty cell is NULL unless `COPY` had that text as its option.
    pub has_ambiguous_empty_cells: bool,
    /// The file is in the notation of `slotdb export`, so each cell shows its own type.
    pub is_exported: bool,
    /// Every name is quoted, as by `slotdb export --verbatim`, which escapes nothing inside quotes.
    pub has_quoted_header: bool,
    pub quoting: Quoting,
    pub apostrophes: Option<Apostrophes>,
    pub total_rows: Option<TotalRows>,
    pub delimiter: u8,
    pub decimal_separator: Option<char>,
    pub whitespace: Option<Whitespace>,
    pub backslashes: Option<Backslashes>,
    pub empty_cells: Option<EmptyCells>,
    pub null_texts: Vec<String>,
}

impl CellRules {
    pub fn append_json(&self, cell: Cell<'_>, cell_type: CellType, json: &mut Vec<u8>) -> anyhow::Result<()> {
        ensure!(
            !(self.has_ambiguous_empty_cells && cell.form == CellForm::Unquoted && cell.text.is_empty()),
            "the empty cell may be NULL or an empty string; add --null '' if it is NULL, \
             or pass --empty-cells string if COPY had a NULL option"
        );
        match (cell_type, cell.text.trim()) {
            (cell_type, _) if self.is_null(cell, cell_type) => json.extend_from_slice(b"null"),
            (CellType::String, _) => serde_json::to_writer(json, self.parse_string(cell)?)?,
            (CellType::Integer, text) => serde_json::to_writer(json, &self.parse_integer(text)?)?,
            (CellType::Number, text) => json.extend_from_slice(self.normalize_number(text)?.as_bytes()),
            (CellType::Boolean, text) => serde_json::to_writer(json, &parse_boolean(text)?)?,
            (CellType::Json, text) => {
                let value = serde_json::from_str::<JsonText<&str>>(text);
                let value = value.with_context(|| format!("{} is not valid JSON", quote_cell(text)))?;
                self.check_backslashes(cell)?;
                json.extend_from_slice(value.get().as_bytes());
            }
        }
        Ok(())
    }

    pub fn is_null(&self, cell: Cell<'_>, cell_type: CellType) -> bool {
        let is_string = cell_type == CellType::String;
        let text = if is_string && self.whitespace != Some(Whitespace::Trim) { cell.text } else { cell.text.trim() };
        match self.empty_cells {
            _ if cell.form == CellForm::Null => true,
            Some(choice) if is_string && text.is_empty() => choice == EmptyCells::Null,
            _ if self.is_dump || (is_string && cell.form == CellForm::Quoted) => false,
            _ => text.is_empty() || self.null_texts.iter().any(|null_text| null_text == text),
        }
    }

    pub fn parse_key(&self, cell: Cell<'_>, cell_type: CellType) -> anyhow::Result<Key> {
        let text = cell.text.trim();
        ensure!(cell.form != CellForm::Null, "the key cell is NULL; every row needs a key");
        ensure!(!text.is_empty() || (self.is_exported && cell.form == CellForm::Quoted), "the key cell is empty");
        ensure!(
            !self.is_null(cell, cell_type),
            "the key cell {} is a text of --null; quote it if it is a string",
            quote_cell(text)
        );
        Ok(match cell_type {
            CellType::String => self.parse_string(cell)?.into(),
            CellType::Integer => self.parse_integer(text)?.into(),
            CellType::Boolean => parse_boolean(text)?.into(),
            CellType::Json => serde_json::from_str::<JsonKey>(text)?.0,
            CellType::Number => bail!("a key cannot hold a fraction; use the type integer or string"),
        })
    }

    /// A canonical decimal integer is an integer, as in `slotdb get TABLE 42`, unless quotes mark it as a string.
    pub fn infer_key_type(&self, cell: Cell<'_>) -> anyhow::Result<CellType> {
        let is_quoted = cell.form == CellForm::Quoted;
        let is_typed = self.is_exported || (self.has_quoted_header && self.quoting == Quoting::Strings);
        if is_quoted && self.is_exported && is_json_container(cell.text) && cell.text.starts_with('{') {
            return Ok(CellType::Json);
        } else if is_quoted && (self.is_exported || self.quoting == Quoting::Strings) {
            return Ok(CellType::String);
        } else if is_typed && matches!(cell.text, "true" | "false") {
            return Ok(CellType::Boolean);
        }
        let text = self.parse_string(cell)?;
        let is_needlessly_quoted = is_quoted && self.quoting == Quoting::Minimal && is_canonical_integer(text);
        // A data frame writes 42 as 42.0 once its column has had an empty cell.
        let has_zero_fraction = text.split_once(['.', ',']).is_some_and(|(whole, fraction)| {
            is_canonical_integer(whole) && !fraction.is_empty() && fraction.bytes().all(|byte| byte == b'0')
        });
        // R and printf's %g write 100000 as 1e+05, and Java writes 1.0E7. With neither a sign nor a point, it may be a
        // hexadecimal id.
        let is_integer_form = |(mantissa, exponent): (&str, &str)| {
            exponent.starts_with('+') || (mantissa.contains('.') && !exponent.starts_with('-'))
        };
        let has_exponent = text.split_once(['e', 'E']).is_some_and(is_integer_form)
            && !may_be_rounded_integer(text)
            && is_json_scalar(&text.replace(',', "."));
        ensure!(
            !has_zero_fraction && !has_exponent && !is_needlessly_quoted,
            "the key cell {} may be an integer or a string; pass --type COLUMN=integer or COLUMN=string",
            quote_cell(cell.text)
        );
        Ok(if is_canonical_integer(text) { CellType::Integer } else { CellType::String })
    }

    fn parse_string<'a>(&self, cell: Cell<'a>) -> anyhow::Result<&'a str> {
        self.check_backslashes(cell)?;
        let text = match (self.whitespace, cell.text.trim()) {
            (Some(Whitespace::Trim), trimmed) => trimmed,
            (None, trimmed) if trimmed.len() < cell.text.len() => {
                bail!("{} starts or ends with white space; pass --whitespace trim or keep", quote_cell(cell.text))
            }
            _ => cell.text,
        };
        match self.apostrophes {
            Some(Apostrophes::Strip) => Ok(unescape_text(text)),
            None if text.strip_prefix('\'').is_some_and(is_formula) && !self.is_verbatim(cell) => bail!(
                "the apostrophe of {} may be text or may escape a formula; pass --apostrophes keep or strip",
                quote_cell(text)
            ),
            _ => Ok(text),
        }
    }

    fn is_verbatim(&self, cell: Cell<'_>) -> bool {
        self.has_quoted_header && cell.form == CellForm::Quoted && !self.null_texts.iter().any(|text| text == r"\N")
    }

    /// A file in a format of PostgreSQL or MySQL is often also valid CSV, with another meaning.
    fn check_backslashes(&self, cell: Cell<'_>) -> anyhow::Result<()> {
        if self.backslashes.is_some() || !cell.text.contains('\\') || self.is_verbatim(cell) {
            return Ok(());
        }
        let is_escape = |pair: &[u8]| pair[0] == b'\\' && br"\bfnrtv|".contains(&pair[1]);
        let has_escape = matches!(self.delimiter, b'\t' | b'|') && cell.text.as_bytes().windows(2).any(is_escape);
        ensure!(
            cell.form == CellForm::Quoted || !(cell.text == r"\N" || has_escape),
            "{} may be escaped by PostgreSQL or MySQL; pass --format postgres-text, mysql-text or mysql-csv, \
             --null '\\N' or --backslashes keep",
            quote_cell(cell.text)
        );
        ensure!(
            !may_be_escaped_by_mysql(cell.text),
            "the backslashes of {} may be text or may be MySQL's escapes; pass --format mysql-csv or --backslashes keep",
            quote_cell(cell.text)
        );
        Ok(())
    }

    /// Accepts a fraction of zeros, which spreadsheets and data frames add.
    fn parse_integer(&self, text: &str) -> anyhow::Result<i64> {
        if let Ok(integer) = text.parse() {
            return Ok(integer);
        }
        let number = self.normalize_number(text)?;
        let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
        let integer = whole.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'));
        integer.ok_or_else(|| anyhow!("{} is not a signed 64-bit integer", quote_cell(text)))
    }

    /// The number as JSON text.
    fn normalize_number(&self, text: &str) -> anyhow::Result<String> {
        let amount = remove_number_format(text);
        let number = parse_number(&amount, self.decimal_separator.unwrap_or('.'));
        // A delimiter other than a comma suggests a locale that writes 1.234 for 1234.
        let is_ambiguous = self.decimal_separator.is_none()
            && ((text.contains(',') && !(text.contains('.') && number.is_some()))
                || (text.contains('.')
                    && (self.delimiter != b',' || number.is_none())
                    && !text.contains(['e', 'E'])
                    && parse_number(&amount, ',').is_some()));
        ensure!(
            !is_ambiguous,
            "{} depends on the decimal separator; pass --decimal-separator . or --decimal-separator , \
             or --type COLUMN=string",
            quote_cell(text)
        );
        number.with_context(|| {
            format!(
                "{} is not a number; --null names the texts that mean no value, and --type COLUMN=string keeps the text",
                quote_cell(text)
            )
        })
    }
}

/// The type of a cell in the notation of `slotdb export`.
pub fn get_exported_type(cell: Cell<'_>) -> CellType {
    match (cell.form, cell.text) {
        (CellForm::Quoted, text) if is_json_container(text) => CellType::Json,
        (CellForm::Quoted, _) => CellType::String,
        (_, "true" | "false") => CellType::Boolean,
        _ => CellType::Number,
    }
}

pub fn is_canonical_integer(text: &str) -> bool {
    text.parse::<i64>().is_ok_and(|value| value.to_string() == text)
}

/// MySQL escapes every backslash and quote, so any other use of them shows that it did not write `text`.
fn may_be_escaped_by_mysql(text: &str) -> bool {
    let mut bytes = text.bytes();
    while let Some(byte) = bytes.next() {
        if byte == b'"' || (byte == b'\\' && !matches!(bytes.next(), Some(b'\\' | b'0' | b'\n' | b'\r'))) {
            return false;
        }
    }
    true
}

fn parse_boolean(text: &str) -> anyhow::Result<bool> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => bail!("{} is not a boolean; expected true, false, yes, no, 1 or 0, or a text of --null", quote_cell(text)),
    }
}

/// For messages: short, and without control characters.
pub fn quote_cell(cell: &str) -> String {
    format!("{:?}", cell.chars().take(80).collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_normalized_or_refused_with_the_cause() {
        for (text, decimal_separator, expected) in [
            ("+007.50", None, Ok("7.50")),
            ("-.5", None, Ok("-0.5")),
            ("1.5E+3", None, Ok("1.5E+3")),
            ("0.125", None, Ok("0.125")),
            ("12345678901234567890.1", None, Ok("12345678901234567890.1")),
            ("1\u{a0}234.5", None, Ok("1234.5")),
            ("1.234", None, Err("--decimal-separator")),
            ("1,234", None, Err("--decimal-separator")),
            ("1.234", Some('.'), Ok("1.234")),
            ("1.234,5", Some(','), Ok("1234.5")),
            ("1,234.5", Some('.'), Ok("1234.5")),
            ("$1,200.00", None, Ok("1200.00")),
            ("($7.75)", None, Ok("-7.75")),
            ("-$7", None, Ok("-7")),
            ("7,75- €", Some(','), Ok("-7.75")),
            ("(-7)", None, Err("not a number")),
            ("15%", None, Err("not a number")),
            ("1,5", Some('.'), Err("not a number")),
            ("1.5", Some(','), Err("not a number")),
            ("NaN", None, Err("not a number")),
            ("-", None, Err("not a number")),
            ("1e", None, Err("not a number")),
        ] {
            let rules = CellRules { decimal_separator, delimiter: b';', ..CellRules::default() };
            match (rules.normalize_number(text), expected) {
                (Ok(number), Ok(expected)) => assert_eq!(number, expected),
                (Err(error), Err(expected)) => assert!(error.to_string().contains(expected), "{text}: {error}"),
                (result, _) => panic!("{text}: expected {expected:?}, got {result:?}"),
            }
        }
    }
}
