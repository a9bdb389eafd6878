//! Finds the column names and the delimiter of a CSV or `COPY` file.

use anyhow::{Context, bail, ensure};

use super::cell::{Cell, CellForm};
use super::decode::parse_utf8;
use super::notation::{is_marked_header, unescape_text};
use super::records::{Record, RecordReader};
use super::{EXPORT_COLUMNS, Format};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must start within this many lines and end within this many bytes.
const MAX_HEADER_LINES: usize = 20;
pub const MAX_HEADER_BYTES: u64 = super::row::MAX_RECORD_BYTES;

pub struct Header {
    pub names: Vec<String>,
    /// The cells of the header, for recognizing a repetition of it.
    cells: Vec<(String, CellForm)>,
    /// It has the mark of `slotdb export`.
    pub is_marked: bool,
    pub delimiter: u8,
    pub skipped_line_count: u64,
    /// Where the first line that is not skipped starts.
    pub offset: usize,
}

impl Header {
    /// The header is the first line of `head`, the start of the file, that names all `key_columns`.
    pub fn find(head: &[u8], format: Format, key_columns: &[String], delimiter: Option<char>) -> anyhow::Result<Self> {
        ensure!(!head.is_empty(), "the file is empty; expected a header");
        let delimiters = list_delimiters(format, delimiter)?;
        let required_names: Vec<&str> = match key_columns {
            [] => vec![EXPORT_COLUMNS[0]],
            _ => key_columns.iter().map(String::as_str).collect(),
        };
        // A database writes nothing above its header.
        let line_count = if format.is_dump() { 1 } else { MAX_HEADER_LINES };
        let lines = head.split_inclusive(|byte| *byte == b'\n').take(line_count);
        let mut offset = 0;
        for (skipped_line_count, line) in (0..).zip(lines.clone()) {
            let candidates: Vec<Self> = (delimiters.iter())
                .map(|&delimiter| Self {
                    skipped_line_count,
                    offset,
                    ..Self::parse(&head[offset..], format, delimiter)
                })
                .filter(|header| required_names.iter().all(|required| !header.list_matches(required).is_empty()))
                .collect();
            // Every delimiter fits a header of one column; the first of them is used.
            let split_count = candidates.iter().filter(|header| header.names.len() > 1).count();
            let line_number = skipped_line_count + 1;
            ensure!(split_count <= 1, "line {line_number}: the header fits more than one delimiter; pass --delimiter");
            if let Some(header) = candidates.into_iter().next().filter(|_| !line.trim_ascii().is_empty()) {
                header.check_skipped_lines(head, format)?;
                return Ok(header);
            }
            offset += line.len();
        }
        for (line_number, line) in (1..).zip(lines) {
            parse_utf8(line).with_context(|| format!("line {line_number}"))?;
        }
        let first_line: String =
            String::from_utf8_lossy(head).trim_start().lines().next().unwrap_or("").chars().take(200).collect();
        bail!(
            "found no header with the columns {required_names:?}; name the key columns with --key, and all columns \
             of a file without a header with --columns. The first line is {first_line:?}"
        )
    }

    /// A record can have a cell that equals the name of a key column. The lines above it then are records too.
    fn check_skipped_lines(&self, head: &[u8], format: Format) -> anyhow::Result<()> {
        let count_names = |header: &Self| header.names.iter().filter(|name| !name.is_empty()).count();
        let lines = head[..self.offset].split_inclusive(|byte| *byte == b'\n').rev();
        let counts = lines.map(|line| count_names(&Self::parse(line, format, self.delimiter)));
        ensure!(
            counts.take_while(|count| *count > 0).all(|count| count < count_names(self).max(2)),
            "line {} has the key columns, but may be a record, because a line above it has as many cells; \
             correct --key, or put an empty line before the header",
            self.skipped_line_count + 1
        );
        Ok(())
    }

    /// For a file without a header. The delimiter is the one that gives the first record a cell for each of `names`.
    pub fn from_names(head: &[u8], format: Format, names: &[String], delimiter: Option<char>) -> anyhow::Result<Self> {
        let delimiters = list_delimiters(format, delimiter)?;
        let fitting_delimiters: Vec<u8> = (delimiters.iter().copied())
            .filter(|delimiter| Self::parse(head, format, *delimiter).names.len() == names.len())
            .collect();
        let delimiter = match fitting_delimiters[..] {
            _ if format.is_dump() || names.len() == 1 => delimiters[0],
            // Reading the first record reports what is wrong with it.
            [] => delimiters[0],
            [delimiter] => delimiter,
            _ => bail!("line 1: the record fits more than one delimiter; pass --delimiter"),
        };
        let cells = names.iter().map(|name| (name.clone(), CellForm::Unquoted)).collect();
        Ok(Self { names: names.to_vec(), cells, is_marked: false, delimiter, skipped_line_count: 0, offset: 0 })
    }

    /// Takes the first record of `text` as a header. It has no names if the record is invalid with this `delimiter`.
    fn parse(text: &[u8], format: Format, delimiter: u8) -> Self {
        let mut record = Record::default();
        if RecordReader::new(text, format, delimiter, &[], 1)
            .with_skipped_spaces(true)
            .read_record(&mut record)
            .is_err()
        {
            record = Record::default();
        }
        let texts: Vec<&str> = record.iter_cells().map(|cell| cell.text).collect();
        let unquoted_indexes: Vec<usize> =
            (0..texts.len()).filter(|index| record.get_cell(*index).form != CellForm::Quoted).collect();
        let is_marked = format == Format::Csv
            && delimiter == b','
            && record.spaced_count == 0
            && is_marked_header(&texts, &unquoted_indexes);
        let names =
            texts.iter().map(|text| if is_marked { unescape_text(text) } else { text.trim() }.to_owned()).collect();
        let cells = record.iter_cells().map(|cell| (cell.text.to_owned(), cell.form)).collect();
        Self { names, cells, is_marked, delimiter, skipped_line_count: 0, offset: 0 }
    }

    /// The indexes of the columns called `name`, or else of those that differ from it in letter case alone.
    pub fn list_matches(&self, name: &str) -> Vec<usize> {
        match self.names.iter().position(|known| known == name) {
            Some(index) => vec![index],
            None => {
                (0..self.names.len()).filter(|index| self.names[*index].to_lowercase() == name.to_lowercase()).collect()
            }
        }
    }

    /// The number of columns of a marked header, without the two that only carry the mark.
    pub fn count_exported_columns(&self) -> usize {
        let has_mark_columns =
            self.cells.last().is_some_and(|(text, form)| text.is_empty() && *form != CellForm::Quoted);
        self.cells.len() - if has_mark_columns { 2 } else { 0 }
    }

    pub fn is_all_quoted(&self) -> bool {
        self.cells.iter().all(|(_, form)| *form == CellForm::Quoted)
    }

    /// Whether `record` has the header's names. Unless `is_exact`, white space, quotes and empty cells at the end may differ.
    pub fn is_equal_to(&self, record: &Record, is_exact: bool) -> bool {
        if is_exact {
            let cells = self.cells.iter().map(|(text, form)| (text.as_str(), *form));
            return record.iter_cells().map(|cell| (cell.text, cell.form)).eq(cells);
        }
        self.compare_cells(record, |text, name| text == name)
    }

    /// Fails if `record`, which does not equal the header, has its several names in another order, or in another letter
    /// case and without quotes.
    pub fn check_distinct(&self, record: &Record) -> anyhow::Result<()> {
        ensure!(
            self.cells.len() == 1
                || record.iter_cells().any(|cell| cell.form == CellForm::Quoted)
                || !self.compare_cells(record, is_equal_ignoring_case),
            "this may be a record, or the header in another letter case; quote a cell of a record, or remove a header"
        );
        ensure!(
            !self.has_reordered_names(record),
            "this may be a record, or the header in another order; import each part of a joined file by itself"
        );
        Ok(())
    }

    /// Fails if `record`, the first of a file whose names `--columns` gives, has some of them, as a header would whose
    /// other columns that option renames.
    pub fn check_first_record(&self, record: &Record) -> anyhow::Result<()> {
        let is_name =
            |(name, cell): &(&String, Cell<'_>)| !name.is_empty() && is_equal_ignoring_case(cell.text.trim(), name);
        match self.names.iter().zip(record.iter_cells()).find(is_name) {
            Some((name, _)) if !self.compare_cells(record, is_equal_ignoring_case) => bail!(
                "this may be a record, or a header, because column {name:?} holds its name; replace a header by the \
                 names of --columns, or put those above a record"
            ),
            _ => Ok(()),
        }
    }

    /// Whether `record` has the header's names. If there are several, their order and letter case may differ.
    pub fn has_same_names(&self, record: &Record) -> bool {
        match self.cells.len() {
            // A dump's reader keeps a byte order mark, which may be data, and the quotes after it.
            _ if record.get_cell(0).text.starts_with('\u{feff}') => self.names.iter().all(|name| {
                let is_padding = |character: char| character.is_whitespace() || matches!(character, '\u{feff}' | '"');
                record.iter_cells().any(|cell| is_equal_ignoring_case(cell.text.trim_matches(is_padding), name.trim()))
            }),
            1 => self.is_equal_to(record, false),
            _ => self.compare_cells(record, is_equal_ignoring_case) || self.has_reordered_names(record),
        }
    }

    fn has_reordered_names(&self, record: &Record) -> bool {
        let names = || self.cells.iter().map(|(text, _)| text.trim()).filter(|name| !name.is_empty());
        let texts = || record.iter_cells().map(|cell| cell.text.trim()).filter(|text| !text.is_empty());
        names().all(|name| texts().any(|text| is_equal_ignoring_case(text, name)))
            && names().count() > 1
            && names().count() == texts().count()
            && !self.compare_cells(record, is_equal_ignoring_case)
    }

    fn compare_cells(&self, record: &Record, is_match: impl Fn(&str, &str) -> bool) -> bool {
        (0..self.cells.len().max(record.count_cells())).all(|index| {
            let name = self.cells.get(index).map_or("", |(text, _)| text.trim());
            let text = if index < record.count_cells() { record.get_cell(index).text.trim() } else { "" };
            is_match(text, name)
        })
    }

    /// Whether spaces follow every delimiter of the header, or of all the other records in `head`.
    pub fn has_spaced_delimiters(&self, head: &[u8], format: Format) -> bool {
        let mut reader =
            RecordReader::new(&head[self.offset..], format, self.delimiter, &[], 1).with_skipped_spaces(true);
        let (mut record, mut has_spaces) = (Record::default(), false);
        // `head` may end inside a record.
        while reader.read_record(&mut record).unwrap_or(false) {
            match (self.is_equal_to(&record, false), record.spaced_count, record.unspaced_count) {
                (true, 1.., 0) => return true,
                (true, ..) => {}
                (false, _, 1..) => return false,
                (false, spaced_count, 0) => has_spaces |= spaced_count > 0,
            }
        }
        has_spaces
    }
}

/// The format's default is first.
fn list_delimiters(format: Format, delimiter: Option<char>) -> anyhow::Result<Vec<u8>> {
    Ok(match delimiter {
        Some(delimiter) if delimiter.is_ascii() => vec![delimiter as u8],
        Some(_) => bail!("--delimiter must be an ASCII character"),
        None if format == Format::MysqlCsv => vec![b','],
        None if matches!(format, Format::PostgresText | Format::MysqlText) => vec![b'\t'],
        None => DELIMITERS.to_vec(),
    })
}

fn is_equal_ignoring_case(text: &str, name: &str) -> bool {
    text.chars().flat_map(char::to_uppercase).eq(name.chars().flat_map(char::to_uppercase))
}
