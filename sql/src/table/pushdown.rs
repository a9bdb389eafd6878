//! What the nodes do for a scan: its ranges, its filters and its fields.
//!
//! A value of another type than its column makes a comparison an error, not false. So beside the values that a
//! filter asks for, the ranges and the nodes' filters admit those of all other types, of which there are normally none.

use std::ops::Bound;

use slotdb::limits::{MAX_KEY_BYTES, MAX_NAME_BYTES, MAX_SCAN_FIELDS, MAX_SCAN_FILTERS, MAX_SCAN_OPERAND_BYTES};
use slotdb::model::{Name, ScanOutput, Selection};
use slotdb::{Comparison, FieldFilter, IndexInfo, Key, KeyPart, KeyRange};

use super::batch::BatchEncoder;
use super::columns::{Column, ColumnType, Source};
use super::constraints::{Constraint, Constraints, get_bound_value};

/// Each prefix costs up to three requests.
const MAX_PREFIX_COUNT: usize = 1024;

/// Disjoint ranges of `index`, or of the table.
#[derive(Debug)]
pub struct AccessPath {
    pub index: Option<Name>,
    pub ranges: Vec<KeyRange>,
}

pub fn choose_access_path(
    columns: &[Column],
    indexes: &[IndexInfo],
    constraints: &Constraints<'_>,
    encoder: &BatchEncoder,
) -> AccessPath {
    let key_columns = columns.iter().filter(|column| matches!(column.source, Source::KeyPart(_)));
    let (mut best_score, ranges) = create_ranges(key_columns.map_while(|column| constraints.get(&column.name[..])));
    let mut path = AccessPath { index: None, ranges };
    for index in indexes.iter().filter(|index| index.is_ready) {
        // An index omits a row that lacks any of its fields, so the filter must reject NULL in all of them.
        let find_constraint = |path: &String| {
            constraints.get(&path[..]).filter(|(column, _)| column.source == Source::Field && !path.contains('.'))
        };
        let Some(fields) = index.paths.iter().map(find_constraint).collect::<Option<Vec<_>>>() else { continue };
        let (score, ranges) = create_ranges(fields);
        let is_stored = |name: &str| index.paths.iter().chain(&index.included_paths).any(|path| path == name);
        let is_covering = !index.included_paths.is_empty()
            && !encoder.reads_whole_value()
            && encoder.iter_field_names().all(is_stored);
        // Each row of any other index costs a lookup, and one bound alone often selects most of the table.
        if score > best_score.max(usize::from(!is_covering)) {
            (best_score, path) = (score, AccessPath { index: Some(index.name.clone()), ranges });
        }
    }
    path
}

/// The ranges for constraints on the leading parts of a key. Their score is 3 for each equality and 1 for each bound.
fn create_ranges<'a>(parts: impl IntoIterator<Item = &'a (&'a Column, Constraint)>) -> (usize, Vec<KeyRange>) {
    let (mut score, mut ranges, mut prefixes) = (0, Vec::new(), vec![Key::default()]);
    for (column, constraint) in parts {
        let Some((type_start, type_end)) = get_type_bounds(column.column_type) else { break };
        let values = constraint.values.as_ref().filter(|values| values.len() * prefixes.len() <= MAX_PREFIX_COUNT);
        let bound_values = [&constraint.lower, &constraint.upper].into_iter().filter_map(get_bound_value);
        let part_lengths = values
            .into_iter()
            .flatten()
            .chain(bound_values)
            .map(|part| get_part_range(&Key::default(), part).end.len());
        let Some(part_length) = part_lengths.max() else { break };
        // Leaves room for the bounds of the type.
        if prefixes.iter().any(|prefix| prefix.as_bytes().len() + part_length > MAX_KEY_BYTES / 2) {
            break;
        }
        for prefix in std::mem::take(&mut prefixes) {
            let whole = KeyRange::prefix(prefix.clone());
            let type_start = get_part_range(&prefix, &type_start).start;
            let type_end = type_end.as_ref().map_or(whole.end.clone(), |part| get_part_range(&prefix, part).start);
            if let Some(values) = values {
                prefixes.extend(values.iter().map(|value| Key::from_prefix(prefix.as_bytes(), value)));
            } else {
                let start = match &constraint.lower {
                    Bound::Included(value) => get_part_range(&prefix, value).start,
                    Bound::Excluded(value) => get_part_range(&prefix, value).end,
                    Bound::Unbounded => type_start.clone(),
                };
                let end = match &constraint.upper {
                    Bound::Included(value) => get_part_range(&prefix, value).end,
                    Bound::Excluded(value) => get_part_range(&prefix, value).start,
                    Bound::Unbounded => type_end.clone(),
                };
                ranges.push(KeyRange { start, end });
            }
            ranges.push(KeyRange { start: whole.start, end: type_start });
            ranges.push(KeyRange { start: type_end, end: whole.end });
        }
        if values.is_none() {
            score += constraint.count_bounds();
            break;
        }
        score += 3;
    }
    ranges.extend(prefixes.into_iter().map(KeyRange::prefix));
    ranges.retain(|range| !range.is_empty());
    (score, ranges)
}

/// The keys that continue `prefix` with `part`.
fn get_part_range(prefix: &Key, part: &KeyPart) -> KeyRange {
    KeyRange::prefix(Key::from_prefix(prefix.as_bytes(), part))
}

/// The least key part of a column's type, and that of the next type. Strings sort before numbers, then booleans.
fn get_type_bounds(column_type: ColumnType) -> Option<(KeyPart, Option<KeyPart>)> {
    let below_all_numbers = KeyPart::Decimal("-1e999".parse().expect("the text is a number"));
    match column_type {
        ColumnType::Text => Some((KeyPart::String(String::new()), Some(below_all_numbers))),
        ColumnType::Integer | ColumnType::Decimal { .. } => Some((below_all_numbers, Some(KeyPart::Boolean(false)))),
        ColumnType::Boolean => Some((KeyPart::Boolean(false), None)),
        ColumnType::Json | ColumnType::Bytes | ColumnType::Time => None,
    }
}

/// Omits what exceeds a node's limits, and a filter on a name that a path cannot express.
pub fn create_selection(constraints: &Constraints<'_>, encoder: &BatchEncoder) -> Selection {
    let is_valid_name = |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len());
    let fields = constraints.values().filter(|(column, _)| {
        column.source == Source::Field && is_valid_name(&column.name) && !column.name.contains('.')
    });
    let filters = fields.flat_map(|(column, constraint)| {
        list_comparisons(constraint).into_iter().filter_map(|(comparison, operand)| {
            let operand = match operand {
                KeyPart::String(text) => serde_json::Value::from(&text[..]).to_string(),
                KeyPart::Integer(integer) => integer.to_string(),
                KeyPart::Decimal(decimal) => decimal.to_string(),
                // A node does not order booleans.
                KeyPart::Boolean(boolean) if comparison == Comparison::Equal => boolean.to_string(),
                KeyPart::Boolean(_) | KeyPart::Bytes(_) => return None,
            };
            let is_short = operand.len() <= MAX_SCAN_OPERAND_BYTES / MAX_SCAN_FILTERS;
            is_short.then(|| FieldFilter::new(&column.name, comparison, operand).keep_other_types())
        })
    });
    let names = Vec::from_iter(encoder.iter_field_names());
    let output = if names.is_empty() && encoder.schema.fields().is_empty() {
        ScanOutput::Count
    } else if encoder.reads_whole_value() || names.len() > MAX_SCAN_FIELDS || !names.iter().copied().all(is_valid_name)
    {
        ScanOutput::Rows
    } else {
        ScanOutput::Fields(names.into_iter().map(|name| vec![name.to_owned()]).collect())
    };
    Selection { filters: filters.take(MAX_SCAN_FILTERS).collect(), output }
}

/// Every value that `constraint` admits passes all of them.
fn list_comparisons(constraint: &Constraint) -> Vec<(Comparison, &KeyPart)> {
    let (lower, upper) = match constraint.values.as_ref().and_then(|values| values.first().zip(values.last())) {
        Some((first, last)) if first == last => return vec![(Comparison::Equal, first)],
        Some((first, last)) => (Bound::Included(first), Bound::Included(last)),
        None => (constraint.lower.as_ref(), constraint.upper.as_ref()),
    };
    let bounds =
        [(lower, Comparison::GreaterOrEqual, Comparison::Greater), (upper, Comparison::LessOrEqual, Comparison::Less)];
    let comparisons = bounds.into_iter().filter_map(|(bound, inclusive, exclusive)| match bound {
        Bound::Included(value) => Some((inclusive, value)),
        Bound::Excluded(value) => Some((exclusive, value)),
        Bound::Unbounded => None,
    });
    comparisons.collect()
}
