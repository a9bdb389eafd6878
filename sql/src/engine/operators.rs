//! Creates the nodes of a logical plan.
//!
//! DataFusion finds a column by its name. So every column of a statement gets a name of its own, which it keeps through
//! the nodes that pass it on. Only a scan and the statement's result have the names that users see.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Projection, lit};

use crate::error::Result;
use crate::limits::check_limits;

#[derive(Default)]
pub struct ColumnNames(Cell<usize>);

impl ColumnNames {
    /// `prefix` is for the readers of EXPLAIN.
    pub fn create_column(&self, prefix: &str) -> Column {
        self.0.set(self.0.get() + 1);
        Column::new_unqualified(format!("{prefix:.40}#{}", self.0.get()))
    }

    /// Returns a column of `plan` for each of `values`. Those that are not columns yet are appended to `plan`.
    pub fn append_columns(
        &self,
        plan: &mut LogicalPlan,
        values: impl IntoIterator<Item = Expr>,
    ) -> Result<Vec<Column>> {
        let (mut outputs, mut appended_columns) = (list_columns(plan), HashMap::new());
        let columns = Vec::from_iter(values.into_iter().map(|value| match value {
            Expr::Column(column) => column,
            value => Column::clone(appended_columns.entry(value).or_insert_with_key(|value| {
                let column = self.create_column("value");
                outputs.push(value.clone().alias(&column.name));
                column
            })),
        }));
        if !appended_columns.is_empty() {
            *plan = create_projection(std::mem::take(plan), outputs)?;
        }
        Ok(columns)
    }
}

pub fn list_columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

pub fn has_all_columns(schema: &DFSchema, expression: &Expr) -> bool {
    expression.column_refs().into_iter().all(|column| schema.has_column(column))
}

/// `find_value` returns the replacement of a column, if it has one.
pub fn replace_columns(expression: Expr, find_value: impl Fn(&Column) -> Option<Expr>) -> Result<Expr> {
    let replace_column = |part: Expr| {
        check_limits()?;
        Ok(part.try_as_col().and_then(&find_value).map_or(Transformed::no(part), Transformed::yes))
    };
    Ok(expression.transform_up(replace_column)?.data)
}

/// Keeps the first of equal expressions.
pub fn remove_duplicates(expressions: impl IntoIterator<Item = Expr>) -> Vec<Expr> {
    let mut earlier_expressions = std::collections::HashSet::new();
    expressions.into_iter().filter(|expression| earlier_expressions.insert(expression.clone())).collect()
}

pub fn create_projection(input: LogicalPlan, outputs: Vec<Expr>) -> Result<LogicalPlan> {
    check_limits()?;
    Ok(LogicalPlan::Projection(Projection::try_new(outputs, Arc::new(input))?))
}

pub fn create_filter(input: LogicalPlan, condition: Option<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = condition else { return Ok(input) };
    Ok(LogicalPlan::Filter(Filter::try_new(condition, Arc::new(input))?))
}

/// DataFusion's schema has one column for a repeated key, but its operator has two.
pub fn create_aggregate(
    input: LogicalPlan,
    keys: impl IntoIterator<Item = Expr>,
    calls: Vec<Expr>,
) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), remove_duplicates(keys), calls)?))
}

/// A join on the conjunction of `terms`, whose keys are not chosen yet.
pub fn create_join(left: LogicalPlan, right: LogicalPlan, join_type: JoinType, terms: Vec<Expr>) -> Result<Join> {
    check_limits()?;
    let condition = conjunction(terms).or((join_type != JoinType::Inner).then(|| lit(true)));
    let (constraint, null_equality) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
    Ok(Join::try_new(left.into(), right.into(), Vec::new(), condition, join_type, constraint, null_equality, false)?)
}
