//! Converts a file's bytes to UTF-8 without replacing any.

use std::io::{self, BufRead, Read};

use anyhow::anyhow;
use encoding_rs::{Decoder, DecoderResult, Encoding};

use super::cell::quote_cell;

/// Stands for a malformed sequence. It is invalid in UTF-8, so [`parse_utf8`] reports it with its record.
const MALFORMED_BYTE: u8 = 0xff;
/// Characters of context before a malformed sequence in a message.
const EXCERPT_CHARACTERS: usize = 40;

/// Its `read` requires a buffer of at least 5 bytes.
pub struct DecodingReader<R> {
    input: R,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
}

impl<R: BufRead> DecodingReader<R> {
    /// A byte order mark overrides `encoding`, and is removed.
    pub fn new(input: R, encoding: &'static Encoding) -> Self {
        Self { input, decoder: Some(encoding.new_decoder()) }
    }
}

impl<R: BufRead> Read for DecodingReader<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        assert!(output.len() >= 5, "the buffer must hold one character and MALFORMED_BYTE");
        let text_capacity = output.len() - 1;
        while let Some(decoder) = &mut self.decoder {
            let input = self.input.fill_buf()?;
            let is_end = input.is_empty();
            let (result, read_bytes, written_bytes) =
                decoder.decode_to_utf8_without_replacement(input, &mut output[..text_capacity], is_end);
            self.input.consume(read_bytes);
            match result {
                DecoderResult::Malformed(..) => {
                    output[written_bytes] = MALFORMED_BYTE;
                    return Ok(written_bytes + 1);
                }
                DecoderResult::InputEmpty if is_end => self.decoder = None,
                _ => {}
            }
            if written_bytes > 0 {
                return Ok(written_bytes);
            }
        }
        Ok(0)
    }
}

/// The error quotes the text around the first invalid byte.
pub fn parse_utf8(bytes: &[u8]) -> anyhow::Result<&str> {
    std::str::from_utf8(bytes).map_err(|error| {
        let text = String::from_utf8_lossy(bytes);
        let start =
            text[..error.valid_up_to()].char_indices().rev().nth(EXCERPT_CHARACTERS).map_or(0, |(index, _)| index);
        anyhow!(
            "{} has bytes that are invalid in the encoding, which is UTF-8 by default; \
             pass the file's encoding, such as --encoding windows-1252",
            quote_cell(&text[start..])
        )
    })
}
