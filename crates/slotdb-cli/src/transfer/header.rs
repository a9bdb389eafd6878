//! Finds the column names and the delimiter of a CSV or `COPY` file.

use anyhow::{Context, bail, ensure};

use super::decode::parse_utf8;
use super::records::{Record, RecordReader};
use super::{EXPORT_COLUMNS, Format};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must start within this many lines and end within this many bytes.
const MAX_HEADER_LINES: usize = 20;
pub const MAX_HEADER_BYTES: u64 = super::source::MAX_RECORD_BYTES;

pub struct Header {
    pub names: Vec<String>,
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
        // `COPY` writes nothing above its header.
        let line_count = if format.is_postgres() { 1 } else { MAX_HEADER_LINES };
        let lines = head.split_inclusive(|byte| *byte == b'\n').take(line_count);
        let mut offset = 0;
        for (skipped_line_count, line) in (0..).zip(lines.clone()) {
            let candidates: Vec<Self> = (delimiters.iter())
                .map(|&delimiter| {
                    let names = split_first_record(&head[offset..], format, delimiter);
                    Self { names, delimiter, skipped_line_count, offset }
                })
                .filter(|header| required_names.iter().all(|required| header.names.iter().any(|name| name == required)))
                .collect();
            // Every delimiter fits a header of one column; the first of them is used.
            let split_count = candidates.iter().filter(|header| header.names.len() > 1).count();
            let line_number = skipped_line_count + 1;
            ensure!(split_count <= 1, "line {line_number}: the header fits more than one delimiter; pass --delimiter");
            if let Some(header) = candidates.into_iter().next().filter(|_| !line.trim_ascii().is_empty()) {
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
            "found no header with the columns {required_names:?}; name the key columns with --key, with their exact \
             case, and all columns of a file without a header with --columns. The first line is {first_line:?}"
        )
    }

    /// For a file without a header. The delimiter is the one that gives the first record a cell for each of `names`.
    pub fn from_names(head: &[u8], format: Format, names: &[String], delimiter: Option<char>) -> anyhow::Result<Self> {
        let delimiters = list_delimiters(format, delimiter)?;
        let fitting_delimiters: Vec<u8> = (delimiters.iter().copied())
            .filter(|delimiter| split_first_record(head, format, *delimiter).len() == names.len())
            .collect();
        let delimiter = match fitting_delimiters[..] {
            _ if format.is_postgres() || names.len() == 1 => delimiters[0],
            // Reading the first record reports what is wrong with it.
            [] => delimiters[0],
            [delimiter] => delimiter,
            _ => bail!("line 1: the record fits more than one delimiter; pass --delimiter"),
        };
        Ok(Self { names: names.to_vec(), delimiter, skipped_line_count: 0, offset: 0 })
    }
}

/// The format's default is first.
fn list_delimiters(format: Format, delimiter: Option<char>) -> anyhow::Result<Vec<u8>> {
    Ok(match delimiter {
        Some(delimiter) if delimiter.is_ascii() => vec![delimiter as u8],
        Some(_) => bail!("--delimiter must be an ASCII character"),
        None if format == Format::PostgresText => vec![b'\t'],
        None => DELIMITERS.to_vec(),
    })
}

/// Returns the trimmed cells, or none if the record is invalid with this `delimiter`.
fn split_first_record(text: &[u8], format: Format, delimiter: u8) -> Vec<String> {
    let mut record = Record::default();
    match RecordReader::new(text, format, delimiter, &[], 1).read_record(&mut record) {
        Ok(_) => record.iter_cells().map(|cell| cell.text.trim().to_owned()).collect(),
        Err(_) => Vec::new(),
    }
}
