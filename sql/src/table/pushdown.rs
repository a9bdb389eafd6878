//! Chooses the ranges of a table or of an index that hold every row for which a filter may be true.
//!
//! A value of another type than its column makes a comparison an error, not false. So beside the values that a
//! filter asks for, the ranges cover those of all other types, which are normally empty.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound;

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use slotdb::limits::MAX_KEY_BYTES;
use slotdb::model::Name;
use slotdb::{Decimal, IndexInfo, Key, KeyPart, KeyRange};

use super::columns::{Column, ColumnType, Source};

/// Each prefix costs up to three requests.
const MAX_PREFIX_COUNT: usize = 1024;

/// Disjoint ranges of `index`, or of the table.
#[derive(Debug)]
pub struct AccessPath {
    pub index: Option<Name>,
    pub ranges: Vec<KeyRange>,
}

/// A superset of the values of one column that pass the filter. NULL is never among them.
#[derive(Clone, Debug)]
struct Constraint {
    values: Option<BTreeSet<KeyPart>>,
    lower: Bound<KeyPart>,
    upper: Bound<KeyPart>,
}

impl Constraint {
    const NOT_NULL: Self = Self { values: None, lower: Bound::Unbounded, upper: Bound::Unbounded };

    fn add_constraint(&mut self, other: Self) {
        self.values = self.values.take().or(other.values);
        let is_lower_tighter = get_bound_value(&other.lower) > get_bound_value(&self.lower);
        let upper_values = (get_bound_value(&other.upper), get_bound_value(&self.upper));
        let is_upper_tighter = upper_values.0.is_some_and(|value| upper_values.1.is_none_or(|own| value < own));
        if is_lower_tighter {
            self.lower = other.lower;
        }
        if is_upper_tighter {
            self.upper = other.upper;
        }
    }

    fn count_bounds(&self) -> usize {
        [&self.lower, &self.upper].into_iter().filter_map(get_bound_value).count()
    }
}

fn get_bound_value(bound: &Bound<KeyPart>) -> Option<&KeyPart> {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => Some(value),
        Bound::Unbounded => None,
    }
}

/// `filters` are the terms of a conjunction.
pub fn choose_access_path(columns: &[Column], indexes: &[IndexInfo], filters: &[Expr]) -> AccessPath {
    let mut constraints = HashMap::new();
    for (column, constraint) in filters.iter().filter_map(|filter| parse_filter(filter, columns)) {
        let (_, merged) = constraints.entry(&column.name[..]).or_insert((column, Constraint::NOT_NULL));
        merged.add_constraint(constraint);
    }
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
        // Each row of an index costs a lookup, and one bound alone often selects most of the table.
        if score > best_score.max(1) {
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

/// `None` unless `filter` compares a bare column with literals of its type.
fn parse_filter<'a>(filter: &Expr, columns: &'a [Column]) -> Option<(&'a Column, Constraint)> {
    let find_column = |expression: &Expr| {
        let name = &expression.try_as_col()?.name;
        columns.iter().find(|column| column.name == *name)
    };
    let with_values = |values| Constraint { values: Some(values), ..Constraint::NOT_NULL };
    match filter {
        Expr::Column(_) => Some((find_column(filter)?, with_values([KeyPart::Boolean(true)].into()))),
        Expr::Not(operand) => Some((find_column(operand)?, with_values([KeyPart::Boolean(false)].into()))),
        Expr::IsNotNull(operand) => Some((find_column(operand)?, Constraint::NOT_NULL)),
        Expr::InList(in_list) if !in_list.negated => {
            let column = find_column(&in_list.expr)?;
            Some((
                column,
                with_values(in_list.list.iter().map(|item| convert_literal(item, column)).collect::<Option<_>>()?),
            ))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((column, left), (right_column, right)) = (parse_filter(left, columns)?, parse_filter(right, columns)?);
            (column.name == right_column.name).then_some((column, with_values(&left.values? | &right.values?)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            let (column, operator, literal) = match find_column(left) {
                Some(column) => (column, *op, right),
                None => (find_column(right)?, op.swap()?, left),
            };
            let value = convert_literal(literal, column)?;
            let constraint = match operator {
                Operator::Eq => with_values([value].into()),
                Operator::NotEq => Constraint::NOT_NULL,
                Operator::Gt => Constraint { lower: Bound::Excluded(value), ..Constraint::NOT_NULL },
                Operator::GtEq => Constraint { lower: Bound::Included(value), ..Constraint::NOT_NULL },
                Operator::Lt => Constraint { upper: Bound::Excluded(value), ..Constraint::NOT_NULL },
                Operator::LtEq => Constraint { upper: Bound::Included(value), ..Constraint::NOT_NULL },
                _ => return None,
            };
            Some((column, constraint))
        }
        _ => None,
    }
}

fn convert_literal(literal: &Expr, column: &Column) -> Option<KeyPart> {
    match (column.column_type, literal.as_literal()?) {
        (ColumnType::Integer, ScalarValue::Int64(integer)) => integer.map(KeyPart::Integer),
        (ColumnType::Decimal { .. }, ScalarValue::Decimal128(Some(mantissa), _, scale)) => {
            format!("{mantissa}e{}", -i32::from(*scale)).parse::<Decimal>().ok().map(KeyPart::from)
        }
        (ColumnType::Text, literal) => Some(KeyPart::String(literal.try_as_str()??.to_owned())),
        (ColumnType::Boolean, ScalarValue::Boolean(boolean)) => boolean.map(KeyPart::Boolean),
        _ => None,
    }
}
