//! How exported CSV keeps types and keeps formulas inert. Export and import both use these rules.
//!
//! Numbers and booleans are unquoted, and null is an empty cell. Strings, arrays and objects are quoted. A string
//! that a spreadsheet would evaluate, or that would be read as an array or object, gets a leading apostrophe.
//!
//! The header marks a file in this notation: exactly one name is unquoted, although another is quoted without need.
//! Every CSV reader ignores that, and writers that quote all cells, or only where needed, never produce it.
//! See `journal/csv-round-trip.md`.

use std::borrow::Cow;

use slotdb::json::JsonText;

/// Some spreadsheets also evaluate the full-width forms.
const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

pub fn is_formula(text: &str) -> bool {
    text.starts_with(['\t', '\r']) || text.trim_start().starts_with(FORMULA_STARTS)
}

pub fn is_json_container(text: &str) -> bool {
    text.starts_with(['[', '{']) && serde_json::from_str::<JsonText<&str>>(text).is_ok()
}

/// A JSON number or boolean.
pub fn is_json_scalar(text: &str) -> bool {
    let has_number_bounds = text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
        && text.ends_with(|last: char| last.is_ascii_digit());
    matches!(text, "true" | "false") || (has_number_bounds && serde_json::from_str::<JsonText<&str>>(text).is_ok())
}

/// Leading apostrophes are ignored, so that text that looks escaped is escaped again.
fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    is_formula(text) || is_json_container(text)
}

pub fn escape_text(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// The inverse of [`escape_text`].
pub fn unescape_text(text: &str) -> &str {
    text.strip_prefix('\'').filter(|rest| needs_escape(rest)).unwrap_or(text)
}

pub fn quote_text(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

/// No writer needs quotes for it.
fn is_plain_name(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|character| character.is_alphanumeric() || character == '_')
}

/// It needs no quotes, and no record has it as an unquoted cell.
fn can_be_unquoted(name: &str) -> bool {
    let is_safe = |character: char| character.is_alphanumeric() || " _-.".contains(character);
    !name.is_empty() && name == name.trim() && name.chars().all(is_safe) && !needs_escape(name) && !is_json_scalar(name)
}

/// Whether `names[index]` marks the header as the only unquoted name.
fn is_mark_index(names: &[&str], index: usize) -> bool {
    let has_other_plain_name = (0..names.len()).any(|other| other != index && is_plain_name(names[other]));
    can_be_unquoted(names[index]) && (names.len() == 1 || has_other_plain_name)
}

/// The cells of a marked header. If `names` cannot carry the mark, two unnamed columns follow them and carry it.
pub fn format_header(names: &[&str]) -> Vec<String> {
    let mut cells: Vec<String> = names.iter().map(|name| quote_text(&escape_text(name))).collect();
    match (0..names.len()).rfind(|index| is_mark_index(names, *index)) {
        Some(index) => cells[index] = names[index].to_owned(),
        None => cells.extend([quote_text(""), String::new()]),
    }
    cells
}

/// `names` are the texts of the header's cells.
pub fn is_marked_header(names: &[&str], unquoted_indexes: &[usize]) -> bool {
    match *unquoted_indexes {
        [index] => is_mark_index(names, index) || (index + 1 == names.len() && names.ends_with(&["", ""])),
        _ => false,
    }
}
