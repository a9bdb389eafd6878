//! Checks a key column without `--type` as a whole.
//!
//! Each cell of such a column gets its own type, as a key on the command line does. A cell that only looks unlike the
//! column's integers would then be a string key that no lookup of the integer finds, so it stops the import.

use anyhow::bail;

use super::cell::{Cell, CellForm, CellRules, TotalRows, is_canonical_integer, quote_cell};
use super::inference::{Sample, is_missing_value_marker};
use super::number::{parse_number, remove_number_format};

#[derive(Default)]
pub struct KeyInference {
    integer_count: u64,
    integer: Option<Sample>,
    /// Such as `1,001` or `$5`.
    formatted_integer: Option<Sample>,
    missing_value: Option<Sample>,
    text_count: u64,
    text: Option<Sample>,
    /// The last cell so far is text without a digit, as the label of a summary row is in any language.
    ends_with_label: bool,
}

impl KeyInference {
    /// `has_unquoted_cell` tells whether the record has an unquoted cell that is not empty.
    pub fn observe_cell(&mut self, cell: Cell<'_>, line_number: u64, has_unquoted_cell: bool, rules: &CellRules) {
        let text = cell.text.trim();
        // A comma needs quotes in any cell, unless the quoted header shows that the writer quotes by type.
        let is_marked_as_string =
            cell.form == CellForm::Quoted && has_unquoted_cell && (rules.has_quoted_header || !text.contains(','));
        let is_exact = rules.is_dump || is_marked_as_string;
        self.ends_with_label = false;
        let sample = match text {
            // Converting the cell reports that.
            "" => return,
            _ if is_canonical_integer(text) => {
                self.integer_count += 1;
                &mut self.integer
            }
            _ if !is_exact && is_formatted_integer(text) => &mut self.formatted_integer,
            _ if !is_exact && is_missing_value_marker(text) => &mut self.missing_value,
            _ => {
                self.text_count += 1;
                self.ends_with_label = !rules.is_dump && !text.contains(|character: char| character.is_ascii_digit());
                &mut self.text
            }
        };
        sample.get_or_insert_with(|| Sample { line_number, quoted_text: quote_cell(cell.text) });
    }

    /// Fails if the column `name` may be one of integers. Returns a notice if it has both integers and strings.
    pub fn check_column(&self, name: &str, rules: &CellRules) -> anyhow::Result<Option<String>> {
        let has_only_label = self.text_count == 1 && self.ends_with_label;
        let has_integer = self.integer.is_some();
        if let Some(sample) =
            self.formatted_integer.as_ref().filter(|_| has_integer || self.text.is_none() || has_only_label)
        {
            bail!(
                "{} may be a formatted integer or a string; pass --type {name}=integer or {name}=string",
                sample.describe(name)
            );
        }
        if let Some(sample) = self.missing_value.as_ref().filter(|_| has_integer) {
            bail!(
                "{} may stand for a missing key in a column of integers; correct the record, or pass --type {name}=string",
                sample.describe(name)
            );
        }
        let (Some(integer), Some(text)) = (&self.integer, &self.text) else { return Ok(None) };
        if has_only_label && self.integer_count > 1 && rules.total_rows != Some(TotalRows::Keep) {
            bail!(
                "{} is the last key, and the only one that is no integer, so it may be a summary row; remove that \
                 line, or pass --total-rows keep",
                text.describe(name)
            );
        }
        Ok(Some(format!(
            "the key column {name:?} holds both integers, as {} on line {}, and strings, as {} on line {}; \
             --type {name}=string makes all of them strings",
            integer.quoted_text, integer.line_number, text.quoted_text, text.line_number
        )))
    }
}

/// Excludes what usually identifies something: a leading zero or plus sign.
pub fn is_formatted_integer(text: &str) -> bool {
    let amount = remove_number_format(text);
    !text.starts_with(['0', '+'])
        && ['.', ',']
            .into_iter()
            .filter_map(|separator| parse_number(&amount, separator))
            .any(|number| is_canonical_integer(&number))
}
