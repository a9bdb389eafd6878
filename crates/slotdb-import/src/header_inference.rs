//! Finds a header in a file that `--columns` declares to have none, if it shares no name with that option.
//!
//! The evidence is a first record of only words, above a column whose other cells all have a digit.

use anyhow::bail;

use super::cell::{Cell, CellRules, CellType, quote_cell};
use super::inference::is_missing_value_marker;
use super::records::Record;

#[derive(Default)]
pub struct HeaderInference {
    first_line_number: Option<u64>,
    /// The columns that start with a word, and have had no second one.
    candidates: Vec<Candidate>,
}

struct Candidate {
    column_index: usize,
    quoted_word: String,
    has_later_digit: bool,
}

impl HeaderInference {
    pub fn observe_record(&mut self, record: &Record, rules: &CellRules) {
        let is_missing = |cell: Cell<'_>| {
            let text = cell.text.trim();
            text.is_empty() || rules.is_null(cell, CellType::Number) || is_missing_value_marker(text)
        };
        let has_digit = |cell: Cell<'_>| cell.text.contains(|character: char| character.is_ascii_digit());
        if self.first_line_number.is_some() {
            self.candidates.retain_mut(|candidate| {
                let cell = record.get_cell(candidate.column_index);
                candidate.has_later_digit |= has_digit(cell);
                has_digit(cell) || is_missing(cell)
            });
            return;
        }
        self.first_line_number = Some(record.line_number);
        if record.iter_cells().all(|cell| is_missing(cell) || cell.text.contains(char::is_alphabetic)) {
            let words = record.iter_cells().enumerate().filter(|(_, cell)| !is_missing(*cell) && !has_digit(*cell));
            self.candidates = Vec::from_iter(words.map(|(column_index, cell)| Candidate {
                column_index,
                quoted_word: quote_cell(cell.text),
                has_later_digit: false,
            }));
        }
    }

    pub fn check_first_record(&self, names: &[String]) -> anyhow::Result<()> {
        match self.first_line_number.zip(self.candidates.iter().find(|candidate| candidate.has_later_digit)) {
            Some((line_number, candidate)) => bail!(
                "line {line_number}: this may be a record, or a header, because {} is the only cell of column {:?} without \
                 a digit; replace a header by the names of --columns, or put those above a record",
                candidate.quoted_word,
                names[candidate.column_index]
            ),
            None => Ok(()),
        }
    }
}
