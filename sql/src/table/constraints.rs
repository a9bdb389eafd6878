//! What a filter requires of single columns, in terms that a node compares as SQL does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use slotdb::{Decimal, KeyPart};

use super::columns::{Column, ColumnType};

/// By the name of the column.
pub type Constraints<'a> = BTreeMap<&'a str, (&'a Column, Constraint)>;

/// A superset of the values of one column that pass the filter. NULL is never among them.
#[derive(Clone, Debug)]
pub struct Constraint {
    pub values: Option<BTreeSet<KeyPart>>,
    pub lower: Bound<KeyPart>,
    pub upper: Bound<KeyPart>,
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

    pub fn count_bounds(&self) -> usize {
        [&self.lower, &self.upper].into_iter().filter_map(get_bound_value).count()
    }
}

pub fn get_bound_value(bound: &Bound<KeyPart>) -> Option<&KeyPart> {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => Some(value),
        Bound::Unbounded => None,
    }
}

/// `filters` are the terms of a conjunction.
pub fn collect_constraints<'a>(columns: &'a [Column], filters: &[Expr]) -> Constraints<'a> {
    let mut constraints = Constraints::new();
    for (column, constraint) in filters.iter().filter_map(|filter| parse_filter(filter, columns)) {
        let (_, merged) = constraints.entry(&column.name[..]).or_insert((column, Constraint::NOT_NULL));
        merged.add_constraint(constraint);
    }
    constraints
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
