//! Chooses the type of a column without `--type`, from all of its cells.
//!
//! A column is a number or a boolean only if no cell contradicts that, so `02134` keeps a column of
//! postal codes as strings. A cell that may be a number in another notation, or a marker for a missing
//! one, contradicts nothing: its conversion then fails with the option that resolves it.

use super::cell::{Cell, CellForm, CellRules, CellType, parse_number, quote_cell};

const MISSING_VALUE_MARKERS: [&str; 11] =
    ["NA", "N/A", "#N/A", "NaN", "NULL", "None", "-", "inf", "-inf", "Infinity", "-Infinity"];
/// What a spreadsheet's number formats put around the digits.
const NUMBER_AFFIXES: [char; 10] = ['(', ')', '-', '%', '$', '€', '£', '¥', ' ', '\u{a0}'];

#[derive(Clone, Default)]
pub struct TypeInference {
    number_count: u64,
    boolean_count: u64,
    string_count: u64,
    /// The line number and the quoted text of the first cell that is a string.
    first_string: Option<(u64, String)>,
}

impl TypeInference {
    /// `has_unquoted_cell` tells whether the record has an unquoted cell that is not empty.
    pub fn observe_cell(&mut self, cell: Cell<'_>, line_number: u64, has_unquoted_cell: bool, rules: &CellRules) {
        let text = if rules.is_postgres { cell.text } else { cell.text.trim() };
        // A writer that quotes only some cells, and needs no quotes for this one, marks it as a string.
        let is_marked_as_string = cell.form == CellForm::Quoted && has_unquoted_cell && !text.contains(',');
        match text {
            _ if rules.is_null(cell, CellType::Number) && !is_marked_as_string => {}
            _ if is_marked_as_string => self.record_string(cell, line_number),
            _ if may_be_number(text, rules) => self.number_count += 1,
            _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => self.boolean_count += 1,
            _ if is_missing_value_marker(text) || (!rules.is_postgres && is_formatted_number(text, rules)) => {}
            _ => self.record_string(cell, line_number),
        }
    }

    fn record_string(&mut self, cell: Cell<'_>, line_number: u64) {
        self.string_count += 1;
        self.first_string.get_or_insert_with(|| (line_number, quote_cell(cell.text)));
    }

    pub fn select_type(&self) -> CellType {
        match (self.number_count, self.boolean_count, self.string_count) {
            (1.., 0, 0) => CellType::Number,
            (0, 1.., 0) => CellType::Boolean,
            _ => CellType::String,
        }
    }

    /// Returns a notice for the column `name`, unless it plainly holds strings.
    pub fn describe_choice(&self, name: &str) -> Option<String> {
        match (self.select_type(), &self.first_string) {
            (CellType::Number, _) => Some(format!("column {name:?} holds numbers; --type changes that")),
            (CellType::Boolean, _) => Some(format!("column {name:?} holds booleans; --type changes that")),
            (_, Some((line_number, text))) if self.number_count + self.boolean_count > 0 => Some(format!(
                "column {name:?} holds strings, because line {line_number} has {text}; --type changes that"
            )),
            _ => None,
        }
    }
}

/// Excludes what usually identifies something: a leading zero or plus sign, spaces, or digits beyond 64 bits.
fn may_be_number(text: &str, rules: &CellRules) -> bool {
    let unsigned = text.strip_prefix(['-', '\u{2212}']).unwrap_or(text);
    let is_identifier = matches!(unsigned.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'+', ..])
        || unsigned.contains(' ')
        || (unsigned.bytes().all(|byte| byte.is_ascii_digit()) && unsigned.parse::<u64>().is_err());
    match rules.is_postgres {
        _ if is_identifier => false,
        true => parse_number(text, '.').is_some_and(|number| number == text),
        false => ['.', ','].into_iter().any(|separator| parse_number(text, separator).is_some()),
    }
}

/// Includes a spreadsheet's errors, such as `#DIV/0!` and `#NAME?`.
fn is_missing_value_marker(text: &str) -> bool {
    MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
        || (text.starts_with('#') && text.ends_with(['!', '?']))
}

/// Such as `$5`, `(7.75)` or `7.75-`.
fn is_formatted_number(text: &str, rules: &CellRules) -> bool {
    may_be_number(text.trim_matches(NUMBER_AFFIXES), rules)
}
