//! Which rows of its range a scan returns, and how much of each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::json::{Document, MemberFinder, ParsedValue, compare_values};
use super::{Comparison, Value};

/// What the lookup of one field costs, in bytes of text that could be scanned meanwhile.
const LOOKUP_COST_BYTES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// A row must pass all of them.
    pub filters: Vec<FieldFilter>,
    pub output: ScanOutput,
}

/// Passes the rows that pass [`super::Condition::Field`] with the same arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct FieldFilter {
    /// Member names, separated by dots.
    pub path: String,
    pub comparison: Comparison,
    /// JSON text.
    pub operand: Bytes,
    /// See [`Self::keep_other_types`].
    pub keeps_other_types: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanOutput {
    #[default]
    Rows,
    /// Each value is an object with those of these fields that the row has. An element is the member names of one path.
    Fields(Vec<Vec<String>>),
    /// The number of rows, as [`super::QueryResult::Count`].
    Count,
}

impl FieldFilter {
    /// `operand` is JSON text.
    pub fn new(path: &str, comparison: Comparison, operand: impl Into<Bytes>) -> Self {
        Self { path: path.to_owned(), comparison, operand: operand.into(), keeps_other_types: false }
    }

    /// Also passes a row whose field is not null and has another JSON type than the operand, so that the reader can
    /// report it.
    pub fn keep_other_types(self) -> Self {
        Self { keeps_other_types: true, ..self }
    }
}

impl Selection {
    /// Whether the result depends on the rows' values.
    pub fn reads_values(&self) -> bool {
        !self.filters.is_empty()
            || match &self.output {
                ScanOutput::Rows => true,
                ScanOutput::Fields(paths) => !paths.is_empty(),
                ScanOutput::Count => false,
            }
    }
}

/// Applies a valid [`Selection`] to values.
pub struct RowSelector<'a> {
    filters: Vec<(&'a FieldFilter, ParsedValue<'a>)>,
    /// For the first filter.
    finder: Option<MemberFinder>,
    /// `None` keeps the whole value.
    members: Option<Vec<SelectedMember<'a>>>,
    evaluated_bytes: usize,
}

/// A member of the object that [`ScanOutput::Fields`] builds.
struct SelectedMember<'a> {
    /// The path of the member.
    names: &'a [String],
    quoted_name: String,
    /// Empty if the whole member is selected.
    children: Vec<Self>,
}

impl<'a> RowSelector<'a> {
    pub fn new(selection: &'a Selection) -> Self {
        let parse_operand = |filter: &'a FieldFilter| ParsedValue::new(str::from_utf8(&filter.operand).unwrap_or(""));
        let filters = selection.filters.iter().map(|filter| (filter, parse_operand(filter))).collect();
        let members = match &selection.output {
            ScanOutput::Fields(paths) => Some(group_paths(&Vec::from_iter(paths.iter().map(Vec::as_slice)), 0)),
            ScanOutput::Rows | ScanOutput::Count => None,
        };
        Self {
            filters,
            finder: selection.filters.first().map(|filter| MemberFinder::new(&filter.path)),
            members,
            evaluated_bytes: 0,
        }
    }

    /// `false` only if a row fails a filter. `bytes` contains its value.
    #[inline]
    pub fn may_pass(&mut self, bytes: &[u8]) -> bool {
        let Some((finder, (filter, operand))) = self.finder.as_ref().zip(self.filters.first()) else { return true };
        finder.may_have_member(bytes, |token| {
            self.evaluated_bytes += LOOKUP_COST_BYTES + token.len();
            match (filter.comparison, token, filter.operand.trim_ascii()) {
                (Comparison::Equal, [b'"', ..], operand @ [b'"', ..]) if !operand.contains(&b'\\') => token == operand,
                _ => str::from_utf8(token).ok().is_none_or(|text| passes_filter(text, filter, operand)),
            }
        })
    }

    /// The selected part of `value`, or `None` if its row fails a filter.
    pub fn select_value(&mut self, value: Value) -> Option<Value> {
        if self.filters.is_empty() && self.members.is_none() {
            return Some(value);
        }
        let mut document = Document::new(&value);
        for (filter, operand) in &self.filters {
            let text = document.get_field(&filter.path)?;
            self.evaluated_bytes += LOOKUP_COST_BYTES + text.len();
            passes_filter(&text, filter, operand).then_some(())?;
        }
        let Some(members) = &self.members else { return Some(value) };
        let mut text = Vec::new();
        self.evaluated_bytes += append_object(members, &mut document, &mut text) * LOOKUP_COST_BYTES;
        Some(Value::Json(text.into()))
    }

    /// The work so far, apart from one scan of each value's text.
    pub fn get_evaluated_bytes(&self) -> usize {
        self.evaluated_bytes
    }
}

fn passes_filter(text: &str, filter: &FieldFilter, operand: &ParsedValue<'_>) -> bool {
    let field = ParsedValue::new(text);
    filter.keeps_other_types && field.has_other_type(operand) || compare_values(&field, filter.comparison, operand)
}

/// The JSON object that [`ScanOutput::Fields`] with `paths` makes of `document`.
pub fn select_fields(paths: &[Vec<String>], document: &mut Document) -> Vec<u8> {
    let mut text = Vec::new();
    append_object(&group_paths(&Vec::from_iter(paths.iter().map(Vec::as_slice)), 0), document, &mut text);
    text
}

/// Groups `paths` by their name at `depth`, in the order of first occurrence. A path includes those that extend it.
fn group_paths<'a>(paths: &[&'a [String]], depth: usize) -> Vec<SelectedMember<'a>> {
    let mut members: Vec<SelectedMember<'a>> = Vec::new();
    for names in paths.iter().filter_map(|names| names.get(..=depth)) {
        if members.iter().all(|member| member.names != names) {
            let group = Vec::from_iter(paths.iter().copied().filter(|path| path.starts_with(names)));
            let children = if group.contains(&names) { Vec::new() } else { group_paths(&group, depth + 1) };
            let quoted_name = serde_json::Value::from(names[depth].as_str()).to_string();
            members.push(SelectedMember { names, quoted_name, children });
        }
    }
    members
}

/// Appends an object with the `members` that `document` has. Returns the number of lookups.
fn append_object(members: &[SelectedMember<'_>], document: &mut Document, text: &mut Vec<u8>) -> usize {
    let (start, mut lookup_count) = (text.len(), members.len());
    text.push(b'{');
    for SelectedMember { names, quoted_name, children } in members {
        let member_start = text.len();
        text.extend((member_start > start + 1).then_some(b','));
        text.extend_from_slice(quoted_name.as_bytes());
        text.push(b':');
        let value_start = text.len();
        let is_present = if children.is_empty() {
            let field = document.get_nested_field(names.iter().map(String::as_str));
            field.map(|field| text.extend_from_slice(field.as_bytes())).is_some()
        } else {
            lookup_count += append_object(children, document, text);
            text[value_start..] != *b"{}"
        };
        if !is_present {
            text.truncate(member_start);
        }
    }
    text.push(b'}');
    lookup_count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_text(selection: &Selection, text: &'static str) -> Option<String> {
        let value = RowSelector::new(selection).select_value(Value::Json(text.into()))?;
        Some(String::from_utf8(value.as_bytes().to_vec()).unwrap())
    }

    #[test]
    fn fields_keep_their_nesting_and_text_and_omit_what_is_absent() {
        let text = r#"{"a": {"b": 1.50, "c": [2]}, "a.b": "\u0041", "q\"": null, "n": 7}"#;
        for (paths, expected) in [
            (&[][..], "{}"),
            (&[&["n"][..], &["absent"], &["a", "b"], &["n"]], r#"{"n":7,"a":{"b":1.50}}"#),
            (&[&["a", "c"], &["a"]], r#"{"a":{"b": 1.50, "c": [2]}}"#),
            (&[&["a", "absent"], &["n", "x"], &["a.b"], &["q\""]], r#"{"a.b":"\u0041","q\"":null}"#),
        ] {
            let paths = paths.iter().map(|names| names.iter().map(|name| (*name).to_owned()).collect()).collect();
            let selection = Selection { filters: Vec::new(), output: ScanOutput::Fields(paths) };
            assert_eq!(select_text(&selection, text).as_deref(), Some(expected));
        }
    }

    #[test]
    fn the_search_of_the_text_rules_out_no_row_that_passes() {
        let values =
            ["1", "1.0 ", "2", "null", "true", r#""1""#, r#""a""#, r#""\u0061""#, r#""a,}""#, r#"{"a":1}"#, "[1]"];
        let names = [r#""a""#, r#""\u0061""#, r#""b""#, r#"",""#];
        let members = Vec::from_iter(names.iter().flat_map(|name| values.map(|value| format!("{name} : {value}"))));
        let mut excluded_count = 0;
        for (path, operand) in ["a", "b.a", ","].into_iter().flat_map(|path| values.map(|operand| (path, operand))) {
            for (comparison, keeps_other_types) in [
                (Comparison::Equal, true),
                (Comparison::Equal, false),
                (Comparison::Less, true),
                (Comparison::NotEqual, false),
            ] {
                let filters = vec![FieldFilter { keeps_other_types, ..FieldFilter::new(path, comparison, operand) }];
                let selection = Selection { filters, output: ScanOutput::Rows };
                let mut selector = RowSelector::new(&selection);
                for text in
                    members.iter().flat_map(|first| members.iter().map(move |second| format!("{{{first},{second}}}")))
                {
                    if !selector.may_pass(text.as_bytes()) {
                        excluded_count += 1;
                        assert_eq!(
                            selector.select_value(Value::Json(text.clone().into())),
                            None,
                            "{text} {selection:?}"
                        );
                    }
                }
            }
        }
        assert!(excluded_count > 50_000, "{excluded_count}");
    }

    #[test]
    fn filter_keeps_another_type_only_on_request() {
        let texts = [r#"{"n":9}"#, r#"{"n":1}"#, r#"{"n":"9"}"#, r#"{"n":true}"#, r#"{"n":null}"#, "{}", "9"];
        let filter = FieldFilter::new("n", Comparison::Greater, "5.0");
        for (filter, expected) in [
            (filter.clone(), &texts[..1]),
            (filter.keep_other_types(), &[texts[0], texts[2], texts[3]]),
            (FieldFilter::new("n", Comparison::NotEqual, "9"), &texts[1..5]),
            (FieldFilter::new("n", Comparison::Equal, "false").keep_other_types(), &texts[..3]),
        ] {
            let selection = Selection { filters: vec![filter], output: ScanOutput::Rows };
            assert_eq!(Vec::from_iter(texts.iter().filter_map(|text| select_text(&selection, text))), expected);
        }
    }
}
