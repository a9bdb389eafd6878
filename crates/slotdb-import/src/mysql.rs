//! Reads the cells that MySQL's `SELECT ... INTO OUTFILE` and `mysql --batch` write.
//!
//! A backslash escapes the next byte, which may be a delimiter or a line break, so a record may span lines.

use std::io::BufRead;

use anyhow::{Context, ensure};

use super::row::MAX_RECORD_BYTES;

pub struct CellParser {
    pub delimiter: u8,
    /// A cell may be enclosed in quotes.
    pub has_quotes: bool,
    /// Whether records end in CR LF, as the first one shows. Otherwise a CR is data, which MySQL does not escape.
    pub has_crlf: Option<bool>,
}

impl CellParser {
    /// Appends the next cell to `raw` as it is written, and to `unescaped` as its value. Returns whether it ends the record.
    pub fn read_cell(
        &mut self,
        input: &mut impl BufRead,
        raw: &mut Vec<u8>,
        unescaped: &mut Vec<u8>,
    ) -> anyhow::Result<bool> {
        let (mut is_inside_quotes, mut is_after_quotes) = (false, false);
        while let Some(byte) = read_byte(input)? {
            ensure!(raw.len() as u64 <= MAX_RECORD_BYTES, "the record exceeds the limit of {MAX_RECORD_BYTES} bytes");
            if !is_inside_quotes {
                let is_crlf = byte == b'\r' && self.has_crlf != Some(false) && input.fill_buf()?.starts_with(b"\n");
                if is_crlf || byte == b'\n' {
                    input.consume(usize::from(is_crlf));
                    self.has_crlf.get_or_insert(is_crlf);
                    return Ok(true);
                } else if byte == self.delimiter {
                    return Ok(false);
                }
                ensure!(!is_after_quotes || byte == b'"', "there is text after a closing quote");
            }
            raw.push(byte);
            match byte {
                b'\\' => {
                    let escaped_byte = read_byte(input)?.context("the file ends with a backslash")?;
                    raw.push(escaped_byte);
                    unescaped.push(unescape_byte(escaped_byte));
                }
                b'"' if is_inside_quotes => (is_inside_quotes, is_after_quotes) = (false, true),
                b'"' if is_after_quotes || (self.has_quotes && raw.len() == 1) => {
                    // A doubled quote stands for one.
                    unescaped.extend(is_after_quotes.then_some(b'"'));
                    (is_inside_quotes, is_after_quotes) = (true, false);
                }
                _ => unescaped.push(byte),
            }
        }
        ensure!(!is_inside_quotes, "a quote is not closed");
        Ok(true)
    }
}

fn read_byte(input: &mut impl BufRead) -> std::io::Result<Option<u8>> {
    let byte = input.fill_buf()?.first().copied();
    input.consume(usize::from(byte.is_some()));
    Ok(byte)
}

fn unescape_byte(byte: u8) -> u8 {
    match byte {
        b'0' => 0,
        b'b' => 0x08,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'Z' => 0x1a,
        _ => byte,
    }
}
