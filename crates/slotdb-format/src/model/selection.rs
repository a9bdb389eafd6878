//! Which rows of its range a scan returns, and how much of each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::json::{
    CandidateSearch, Document, MemberFinder, ParsedValue, compare_values, find_quote_or_backslash, visit_members,
};
use super::{Comparison, Value};

/// What the lookup of one field costs, in bytes of text that could be scanned meanwhile.
const LOOKUP_COST_BYTES: usize = 32;
/// A selection of at most this many top-level fields, and no nested one, compares each member's name with all of them.
const MAX_FLAT_FIELDS: usize = 16;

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
    /// The names of the filters and then of `members`, if [`MAX_FLAT_FIELDS`] applies.
    flat_names: Option<Vec<&'a [u8]>>,
    /// If so, the next row probably does too, and `finder` would be wasted on it.
    has_last_row_passed: bool,
    output: Vec<u8>,
    evaluated_bytes: usize,
}

/// What a selection keeps of a row that passes.
pub enum SelectedValue<'a> {
    Whole,
    /// The text of a JSON object.
    Fields(&'a [u8]),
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
        let filters = Vec::from_iter(selection.filters.iter().map(|filter| (filter, parse_operand(filter))));
        let finder = filters.first().map(|(filter, operand)| {
            MemberFinder::new(&filter.path, operand.get_string().filter(|_| filter.comparison == Comparison::Equal))
        });
        let members = match &selection.output {
            ScanOutput::Fields(paths) => Some(group_paths(&Vec::from_iter(paths.iter().map(Vec::as_slice)), 0)),
            ScanOutput::Rows | ScanOutput::Count => None,
        };
        let filter_names = selection.filters.iter().map(|filter| (!filter.path.contains('.')).then_some(&filter.path));
        let member_names = members.iter().flatten().map(|member| member.children.is_empty().then(|| &member.names[0]));
        let flat_names: Option<Vec<_>> = filter_names.chain(member_names).map(|name| Some(name?.as_bytes())).collect();
        Self {
            flat_names: flat_names.filter(|names| names.len() <= MAX_FLAT_FIELDS),
            has_last_row_passed: false,
            output: Vec::new(),
            filters,
            finder,
            members,
            evaluated_bytes: 0,
        }
    }

    /// The rows of `search` from offset `start` to before the returned offset fail a filter.
    #[inline]
    pub fn find_candidate(&mut self, search: &mut CandidateSearch<'_>, start: usize) -> usize {
        match (&self.finder, self.filters.first()) {
            (Some(finder), Some((filter, operand))) if !self.has_last_row_passed => {
                finder.find_candidate(search, start, |token| {
                    self.evaluated_bytes += LOOKUP_COST_BYTES + token.len();
                    passes_filter(token, filter, operand)
                })
            }
            _ => start,
        }
    }

    /// The selected part of `value`, or `None` if its row fails a filter.
    pub fn select_value(&mut self, value: Value) -> Option<Value> {
        Some(match self.select_text(if let Value::Json(text) = &value { text } else { &[] })? {
            SelectedValue::Whole => value,
            SelectedValue::Fields(text) => Value::Json(Bytes::copy_from_slice(text)),
        })
    }

    /// As [`Self::select_value`], for a JSON `text`, which is empty for a byte value.
    #[inline]
    pub fn select_text(&mut self, text: &[u8]) -> Option<SelectedValue<'_>> {
        self.output.clear();
        self.has_last_row_passed = match self.flat_names.as_deref() {
            Some([]) if self.members.is_none() => true,
            Some(_) => self.select_flat_fields(text).is_some(),
            None => self.select_nested_fields(&Value::Json(Bytes::copy_from_slice(text))).is_some(),
        };
        let selected = if self.members.is_some() { SelectedValue::Fields(&self.output) } else { SelectedValue::Whole };
        self.has_last_row_passed.then_some(selected)
    }

    fn select_flat_fields(&mut self, text: &[u8]) -> Option<()> {
        let (names, mut fields) = (self.flat_names.as_deref()?, [None; MAX_FLAT_FIELDS]);
        visit_members(text, |name, text| {
            for (expected, field) in names.iter().zip(&mut fields) {
                if expected.len() == name.len() && expected.first() == name.first() && *expected == name {
                    *field = Some(text);
                }
            }
        });
        for ((filter, operand), field) in self.filters.iter().zip(&fields) {
            self.evaluated_bytes += LOOKUP_COST_BYTES + (*field)?.len();
            passes_filter((*field)?, filter, operand).then_some(())?;
        }
        let Some(members) = &self.members else { return Some(()) };
        self.evaluated_bytes += members.len() * LOOKUP_COST_BYTES;
        self.output.push(b'{');
        for (member, field) in members.iter().zip(&fields[self.filters.len()..]) {
            let Some(field) = field else { continue };
            append_name(member, 0, &mut self.output);
            self.output.extend_from_slice(field);
        }
        self.output.push(b'}');
        Some(())
    }

    fn select_nested_fields(&mut self, value: &Value) -> Option<()> {
        let mut document = Document::new(value);
        for (filter, operand) in &self.filters {
            let text = document.get_field(&filter.path)?;
            self.evaluated_bytes += LOOKUP_COST_BYTES + text.len();
            passes_filter(text.as_bytes(), filter, operand).then_some(())?;
        }
        if let Some(members) = &self.members {
            self.evaluated_bytes += append_object(members, &mut document, &mut self.output) * LOOKUP_COST_BYTES;
        }
        Some(())
    }

    /// The work so far, apart from one scan of each value's text.
    #[inline]
    pub fn get_evaluated_bytes(&self) -> usize {
        self.evaluated_bytes
    }
}

/// Bytes that are not UTF-8 pass. Only [`MemberFinder`] finds such a token.
#[inline(always)]
fn passes_filter(token: &[u8], filter: &FieldFilter, operand: &ParsedValue<'_>) -> bool {
    if let (Comparison::Equal, [b'"', content @ .., b'"'], Some(expected)) =
        (filter.comparison, token, operand.get_string())
        && find_quote_or_backslash(&token[1..]) == Some(content.len())
    {
        return content == expected;
    }
    str::from_utf8(token).ok().map(ParsedValue::new).is_none_or(|field| {
        filter.keeps_other_types && field.has_other_type(operand) || compare_values(&field, filter.comparison, operand)
    })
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

/// Starts `member` in the object that begins at `object_start` of `text`.
#[inline]
fn append_name(member: &SelectedMember<'_>, object_start: usize, text: &mut Vec<u8>) {
    if text.len() > object_start + 1 {
        text.push(b',');
    }
    text.extend_from_slice(member.quoted_name.as_bytes());
    text.push(b':');
}

/// Appends an object with the `members` that `document` has. Returns the number of lookups.
fn append_object(members: &[SelectedMember<'_>], document: &mut Document, text: &mut Vec<u8>) -> usize {
    let (start, mut lookup_count) = (text.len(), members.len());
    text.push(b'{');
    for member @ SelectedMember { names, children, .. } in members {
        let member_start = text.len();
        append_name(member, start, text);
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
    use crate::model::json::evaluate_comparison;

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
                    if selector.find_candidate(&mut CandidateSearch::new(text.as_bytes()), 0) == text.len() {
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
    fn one_search_of_many_rows_finds_each_that_passes_whatever_precedes_it() {
        let values = [r#"{"a":"x"}"#, r#"{"a":"xy"}"#, r#"{"\u0061":"x"}"#, r#"{"a":"\u0078"}"#, r#"{"a":1}"#, "{}"];
        let keys = ["", "\"", r#""a"#, r#""a":"#, r#""a":""#, r#""a":7"#, "\\"];
        let rows = Vec::from_iter(keys.iter().flat_map(|key| values.map(|value| (format!("{key}{value}"), value))));
        let rows = Vec::from_iter(rows.iter().flat_map(|first| rows.iter().flat_map(move |second| [first, second])));
        let bytes = Vec::from_iter(rows.iter().flat_map(|(entry, _)| entry.bytes()));
        for (comparison, operand) in
            [(Comparison::Equal, r#""x""#), (Comparison::Less, r#""xa""#), (Comparison::Equal, "1")]
        {
            let filter = FieldFilter::new("a", comparison, operand);
            for filter in [filter.clone(), filter.keep_other_types()] {
                let selection = Selection { filters: vec![filter], output: ScanOutput::Rows };
                let (mut selector, mut search) = (RowSelector::new(&selection), CandidateSearch::new(&bytes));
                let (mut start, mut excluded_count) = (0, 0);
                for (entry, value) in &rows {
                    if selector.find_candidate(&mut search, start) >= start + entry.len() {
                        excluded_count += 1;
                        assert_eq!(select_text(&selection, value), None, "{entry} at {start}, {selection:?}");
                    }
                    start += entry.len();
                }
                assert!(excluded_count > rows.len() / 20, "{excluded_count} of {}", rows.len());
            }
        }
    }

    #[test]
    fn flat_selection_agrees_with_a_document() {
        let long_text = format!(r#""{}\\\"}}""#, "x".repeat(39));
        let values = ["1", "-1.5e3 ", "null", r#""a""#, r#""\u0061""#, r#""é, }""#, &long_text, r#"{"a":"}"}"#, "[[]]"];
        let names = [r#""a""#, r#""\u0061""#, r#""b""#, r#""""#, r#""q\"""#];
        let members = Vec::from_iter(names.iter().flat_map(|name| values.map(|value| format!("{name} :{value}"))));
        let objects =
            members.iter().flat_map(|first| members.iter().map(move |second| format!(" {{{first}, {second}}}")));
        let texts = objects.chain(["{}", "1", r#"["a"]"#, r#""a""#].map(str::to_owned));
        let rows =
            Vec::from_iter(texts.map(|text| Value::Json(text.into())).chain([Value::Bytes(r#"{"a":1}"#.into())]));
        let output = ScanOutput::Fields(["q\"", "a", ""].map(|name| vec![name.to_owned()]).into());
        for operand in values.map(Some).into_iter().chain([None]) {
            let filter = operand.map(|operand| FieldFilter::new("a", Comparison::Equal, operand.to_owned()));
            let selection = Selection { filters: Vec::from_iter(filter), output: output.clone() };
            let mut flat = RowSelector::new(&selection);
            let mut nested = RowSelector { flat_names: None, ..RowSelector::new(&selection) };
            assert!(flat.flat_names.is_some());
            for row in &rows {
                let selected = flat.select_value(row.clone());
                assert_eq!(selected, nested.select_value(row.clone()), "{row:?} {selection:?}");
                let is_equal = |operand| {
                    let mut document = Document::new(row);
                    document.get_field("a").is_some_and(|field| evaluate_comparison(&field, Comparison::Equal, operand))
                };
                assert_eq!(selected.is_some(), operand.is_none_or(is_equal), "{row:?} {selection:?}");
            }
        }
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
