//! What the readers of all formats share: the row that they produce, and the size limit of its record.

use std::io::{BufRead, Read};

use anyhow::ensure;
use slotdb::limits::MAX_VALUE_BYTES;
use slotdb::{Key, Value};

/// Holds the largest value with every byte a doubled quote, and its key.
pub const MAX_RECORD_BYTES: u64 = 4 * MAX_VALUE_BYTES as u64;

pub struct SourceRow {
    /// The 1-based line on which the record starts.
    pub line_number: u64,
    pub key: Key,
    pub value: Value,
    pub expires_at_ms: Option<u64>,
}

pub type RowConsumer<'a> = &'a mut dyn FnMut(SourceRow) -> anyhow::Result<()>;

/// Reads the next line, with its line break, into `line`. Returns `false` at the end.
pub fn read_line(text: &mut impl BufRead, line: &mut Vec<u8>) -> anyhow::Result<bool> {
    line.clear();
    let size_bytes = text.take(MAX_RECORD_BYTES + 1).read_until(b'\n', line)? as u64;
    ensure!(size_bytes <= MAX_RECORD_BYTES, "the line exceeds the limit of {MAX_RECORD_BYTES} bytes");
    Ok(size_bytes > 0)
}
