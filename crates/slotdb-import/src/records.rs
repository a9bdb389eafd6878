//! Splits text into records of cells: CSV, the text format of PostgreSQL's `COPY`, or MySQL's formats.
//!
//! A cell keeps whether it was quoted, because that is how a file tells NULL from an empty string.

use std::io::BufRead;
use std::ops::Range;

use anyhow::{Context, bail, ensure};
use csv_core::ReadFieldResult;

use super::Format;
use super::cell::{Cell, CellForm, quote_cell};
use super::decode::parse_utf8;
use super::mysql;
use super::row::{MAX_RECORD_BYTES, read_line};

/// The line that ends the data in the output of `pg_dump`.
const END_OF_DATA: &[u8] = br"\.";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Default)]
pub struct Record {
    /// The 1-based line on which the record starts.
    pub line_number: u64,
    /// How many cells followed their delimiter after spaces, which were skipped, and how many others have text.
    pub spaced_count: usize,
    pub unspaced_count: usize,
    text: String,
    cells: Vec<(Range<usize>, CellForm)>,
}

impl Record {
    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    pub fn get_cell(&self, index: usize) -> Cell<'_> {
        let (range, form) = &self.cells[index];
        Cell { text: &self.text[range.clone()], form: *form }
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = Cell<'_>> {
        (0..self.cells.len()).map(|index| self.get_cell(index))
    }

    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }

    fn push_cell(&mut self, bytes: &[u8], form: CellForm) -> anyhow::Result<()> {
        let start = self.text.len();
        self.text.push_str(parse_utf8(bytes)?);
        self.cells.push((start..self.text.len(), form));
        Ok(())
    }
}

pub struct RecordReader<R> {
    input: R,
    format: Format,
    delimiter: u8,
    /// The cells, as they are written in the file, that become [`CellForm::Null`].
    null_markers: Vec<String>,
    next_line_number: u64,
    skips_spaces: bool,
    csv_parser: csv_core::Reader,
    mysql_parser: mysql::CellParser,
    /// The current CSV cell or line of text, as it is written in the file.
    raw: Vec<u8>,
    /// The current cell without quotes and escapes.
    unescaped: Vec<u8>,
}

impl<R: BufRead> RecordReader<R> {
    /// `null_texts` are further NULL markers of a database's format. In PostgreSQL's CSV they replace the empty cell, which
    /// is the empty string once `COPY` has its `NULL` option. No format writes its own marker for a string.
    pub fn new(input: R, format: Format, delimiter: u8, null_texts: &[String], first_line_number: u64) -> Self {
        let own_markers: &[&str] = match format {
            Format::PostgresText | Format::MysqlText => &[r"\N"],
            Format::PostgresCsv if null_texts.is_empty() => &[""],
            Format::MysqlCsv => &[r"\N", "NULL"],
            _ => &[],
        };
        let further_markers = null_texts.iter().filter(|_| format.is_dump()).cloned();
        let null_markers = own_markers.iter().map(|marker| marker.to_string()).chain(further_markers).collect();
        Self {
            input,
            format,
            delimiter,
            null_markers,
            next_line_number: first_line_number,
            csv_parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            skips_spaces: false,
            mysql_parser: mysql::CellParser { delimiter, has_quotes: format == Format::MysqlCsv, has_crlf: None },
            raw: Vec::new(),
            unescaped: Vec::new(),
        }
    }

    /// Whether spaces after a delimiter of CSV belong to the delimiter, so that a quoted cell may follow them.
    pub fn with_skipped_spaces(self, skips_spaces: bool) -> Self {
        Self { skips_spaces: skips_spaces && self.format == Format::Csv, ..self }
    }

    /// Returns `false` at the end of the data. An error names the line.
    pub fn read_record(&mut self, record: &mut Record) -> anyhow::Result<bool> {
        record.text.clear();
        record.cells.clear();
        (record.spaced_count, record.unspaced_count) = (0, 0);
        if !matches!(self.format, Format::PostgresText | Format::MysqlText) {
            self.skip_line_breaks()?;
        }
        // Joined files have a byte order mark before each header.
        while self.format == Format::Csv && self.input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
            self.input.consume(BYTE_ORDER_MARK.len());
            self.skip_line_breaks()?;
        }
        record.line_number = self.next_line_number;
        if self.input.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let result = match self.format {
            Format::PostgresText => self.read_text_record(record),
            Format::MysqlText | Format::MysqlCsv => self.read_mysql_record(record),
            _ => self.read_csv_record(record),
        };
        result.with_context(|| format!("line {}", record.line_number))?;
        if self.format.is_postgres() && record.cells.len() == 1 && self.raw.trim_ascii_end() == END_OF_DATA {
            self.skip_line_breaks()?;
            ensure!(
                self.input.fill_buf()?.is_empty(),
                r"line {}: there is text after \., which ends the data; remove it",
                self.next_line_number
            );
            return Ok(false);
        }
        Ok(true)
    }

    fn skip_line_breaks(&mut self) -> anyhow::Result<()> {
        while let Some(&byte @ (b'\r' | b'\n')) = self.input.fill_buf()?.first() {
            self.next_line_number += u64::from(byte == b'\n');
            self.input.consume(1);
        }
        Ok(())
    }

    fn read_csv_record(&mut self, record: &mut Record) -> anyhow::Result<()> {
        let (mut chunk, mut record_bytes, mut is_spaced) = ([0; 1024], 0, false);
        self.raw.clear();
        self.unescaped.clear();
        loop {
            let input = self.input.fill_buf()?;
            let (result, read_bytes, written_bytes) = self.csv_parser.read_field(input, &mut chunk);
            self.raw.extend_from_slice(&input[..read_bytes]);
            self.unescaped.extend_from_slice(&chunk[..written_bytes]);
            self.input.consume(read_bytes);
            record_bytes += read_bytes as u64;
            ensure!(
                record_bytes <= MAX_RECORD_BYTES,
                "the record exceeds the limit of {MAX_RECORD_BYTES} bytes; is a quote not closed?"
            );
            let is_record_end = match result {
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => continue,
                ReadFieldResult::Field { record_end } => record_end,
                ReadFieldResult::End => true,
            };
            self.next_line_number += self.raw.iter().filter(|byte| **byte == b'\n').count() as u64;
            // Except at the end of the input, the last byte is the delimiter or line break.
            let raw_cell = &self.raw[..self.raw.len() - usize::from(read_bytes > 0)];
            let form = match raw_cell.starts_with(b"\"") {
                true => check_quotes(raw_cell).map(|()| CellForm::Quoted)?,
                false => self.classify_unquoted_cell(raw_cell),
            };
            record.spaced_count += usize::from(is_spaced);
            record.unspaced_count += usize::from(!is_spaced && !record.cells.is_empty() && !raw_cell.is_empty());
            record.push_cell(&self.unescaped, form)?;
            if is_record_end {
                return Ok(());
            }
            self.raw.clear();
            self.unescaped.clear();
            is_spaced = false;
            while self.skips_spaces && self.delimiter != b' ' && self.input.fill_buf()?.starts_with(b" ") {
                self.input.consume(1);
                is_spaced = true;
            }
        }
    }

    fn read_mysql_record(&mut self, record: &mut Record) -> anyhow::Result<()> {
        let (mut is_record_end, mut record_bytes) = (false, 0);
        while !is_record_end {
            self.raw.clear();
            self.unescaped.clear();
            is_record_end = self.mysql_parser.read_cell(&mut self.input, &mut self.raw, &mut self.unescaped)?;
            record_bytes += self.raw.len() as u64 + 1;
            ensure!(record_bytes <= MAX_RECORD_BYTES, "the record exceeds the limit of {MAX_RECORD_BYTES} bytes");
            self.next_line_number +=
                self.raw.iter().filter(|byte| **byte == b'\n').count() as u64 + u64::from(is_record_end);
            let is_quoted = self.mysql_parser.has_quotes && self.raw.starts_with(b"\"");
            let form = if is_quoted { CellForm::Quoted } else { self.classify_unquoted_cell(&self.raw) };
            record.push_cell(&self.unescaped, form)?;
        }
        Ok(())
    }

    fn read_text_record(&mut self, record: &mut Record) -> anyhow::Result<()> {
        read_line(&mut self.input, &mut self.raw)?;
        self.next_line_number += 1;
        let line = self.raw.strip_suffix(b"\n").unwrap_or(&self.raw);
        let mut rest = line.strip_suffix(b"\r").unwrap_or(line);
        ensure!(!rest.contains(&b'\r'), r"there is a CR inside the line; write it as \r, and end lines with LF");
        loop {
            let (raw_cell, remainder) = rest.split_at(unescape_cell(rest, self.delimiter, &mut self.unescaped)?);
            record.push_cell(&self.unescaped, self.classify_unquoted_cell(raw_cell))?;
            let Some((_, next_cells)) = remainder.split_first() else { return Ok(()) };
            rest = next_cells;
        }
    }

    fn classify_unquoted_cell(&self, raw_cell: &[u8]) -> CellForm {
        let is_null = self.null_markers.iter().any(|marker| marker.as_bytes() == raw_cell);
        if is_null { CellForm::Null } else { CellForm::Unquoted }
    }
}

/// The parser accepts any quoting, and would silently drop quotes or join records.
fn check_quotes(raw_cell: &[u8]) -> anyhow::Result<()> {
    let inner = raw_cell[1..].trim_ascii_end().strip_suffix(b"\"");
    let has_paired_quotes = |inner: &[u8]| inner.split(|byte| *byte != b'"').all(|quotes| quotes.len() % 2 == 0);
    ensure!(
        inner.is_some_and(has_paired_quotes),
        "a quote is not closed in {}; a quoted cell ends with a quote, and doubles each quote inside it. \
         For a database's own format, pass --format postgres-text, mysql-text or mysql-csv",
        quote_cell(&String::from_utf8_lossy(raw_cell))
    );
    Ok(())
}

/// Writes the first cell of `line` to `cell` without its backslash escapes, and returns its length in `line`.
fn unescape_cell(line: &[u8], delimiter: u8, cell: &mut Vec<u8>) -> anyhow::Result<usize> {
    cell.clear();
    let mut offset = 0;
    loop {
        let (byte, length) = match &line[offset..] {
            [] => return Ok(offset),
            [byte, ..] if *byte == delimiter => return Ok(offset),
            [b'\\'] => bail!(r"the line ends with a backslash; write a backslash as \\ and a line break as \n"),
            [b'\\', b'0'..=b'7', ..] => {
                let (byte, digit_count) = parse_byte(&line[offset + 1..], 8, 3);
                (byte, 1 + digit_count)
            }
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                let (byte, digit_count) = parse_byte(&line[offset + 2..], 16, 2);
                (byte, 2 + digit_count)
            }
            [b'\\', b'b', ..] => (0x08, 2),
            [b'\\', b'f', ..] => (0x0c, 2),
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', b'v', ..] => (0x0b, 2),
            [b'\\', byte, ..] => (*byte, 2),
            [byte, ..] => (*byte, 1),
        };
        cell.push(byte);
        offset += length;
    }
}

/// Returns the low byte of the number that starts `text`, and its digit count.
fn parse_byte(text: &[u8], radix: u32, max_digit_count: usize) -> (u8, usize) {
    let digits = text.iter().take(max_digit_count).map_while(|byte| char::from(*byte).to_digit(radix));
    let (value, digit_count) = digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
    (value as u8, digit_count)
}
