//! Builds the plan of a query: resolves its names, gives every expression PostgreSQL's type, and replaces each call with
//! a function of the allowlist.
//!
//! Afterwards the operands of every comparison, CASE, UNION and key have one Arrow type, so DataFusion converts
//! nothing. A form that is not named here is refused.

mod aggregates;
mod calls;
mod conversions;
mod correlation;
mod expressions;
mod grouping;
mod keys;
mod names;
mod queries;
mod references;
mod row_ids;
mod select;
mod subqueries;
mod tables;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use chrono::NaiveDateTime;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::{DFSchema, ScalarValue, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr};
use datafusion::sql::sqlparser::ast::Query;
pub use expressions::get_parameter_index;
use names::{Label, Namespace};

use super::operators::{ColumnNames, create_projection};
use super::parameters::ImpliedTypes;
use super::rewrite::rewrite_plan;
use crate::error::{ErrorKind, Result};
use crate::functions::{Operation, SqlType, refuse};
use crate::limits::check_limits;

/// Twice the limit of a statement's text, since a table in WITH counts with each use, and so does that use.
const MAX_EXPANDED_TABLE_COUNT: usize = 2 * super::statement::MAX_TABLE_COUNT;
/// As in PostgreSQL, for a select list and the lists without a lower limit. Each `*` of a nested query could multiply the columns.
const MAX_COLUMN_COUNT: usize = 1664;
/// The keys of a sort, and the windows of a query, of which each sorts. The time of planning grows faster than these.
const MAX_SORT_ITEM_COUNT: usize = 128;
/// DataFusion plans each function of a window without a call of [`check_limits`], in cubic time of its keys.
const MAX_WINDOW_KEY_COUNT: usize = 32;
/// DataFusion's limit, which it checks only after it has built every grouping set.
const MAX_ROLLUP_KEY_COUNT: usize = 64;

/// The tables that a statement names. Only those of `information_schema` have the schema in their key.
pub type Tables = HashMap<String, Table>;

pub enum Table {
    Provider(Arc<dyn TableProvider>),
    View(Box<Query>),
}

/// A `Utf8` value or a NULL without a type gets its type from its context.
#[derive(Clone, Copy)]
pub enum Parameters<'a> {
    Values(&'a [ScalarValue]),
    /// A NULL of each type that is known. The binder collects the types that the uses of the others imply.
    Types(&'a [Option<ScalarValue>]),
}

pub struct Binder<'a> {
    state: &'a SessionState,
    tables: &'a Tables,
    parameters: Parameters<'a>,
    start_time: NaiveDateTime,
    /// The session's, if it is not UTC.
    unsupported_time_zone: Option<&'a str>,
    names: ColumnNames,
    implied_types: RefCell<ImpliedTypes>,
    /// The size of the parameters and operands that were written more than once.
    copied_bytes: Cell<usize>,
    table_count: Cell<usize>,
    /// The unqualified names that a field which was not sampled would hide, or make ambiguous.
    resolved_names: RefCell<BTreeSet<String>>,
    /// The value of each correlated subquery that has been joined, by the name of its column.
    joined_values: RefCell<HashMap<String, Expr>>,
}

/// A query whose select list is not projected yet, since its context decides which outputs it needs, and their types.
struct Selection {
    plan: LogicalPlan,
    /// Bound to the columns of `plan`. A string literal or NULL may have no type yet.
    outputs: Vec<Expr>,
    labels: Vec<Label>,
    /// The columns of `plan` by which its rows are sorted. The operators above it run in parallel, so one that depends
    /// on the order of rows sorts by them again.
    order: Vec<SortExpr>,
}

/// The columns that an expression can refer to.
#[derive(Clone, Copy)]
struct Scope<'a> {
    schema: &'a DFSchema,
}

impl Scope<'_> {
    fn get_arrow_type(&self, expression: &Expr) -> Result<DataType> {
        Ok(expression.get_type(self.schema)?)
    }

    fn get_type(&self, expression: &Expr) -> Result<Option<SqlType>> {
        Ok(SqlType::from_arrow(&self.get_arrow_type(expression)?))
    }
}

impl<'a> Binder<'a> {
    pub fn new(
        state: &'a SessionState,
        tables: &'a Tables,
        parameters: Parameters<'a>,
        start_time: NaiveDateTime,
        unsupported_time_zone: Option<&'a str>,
    ) -> Self {
        let (names, implied_types, copied_bytes, table_count, resolved_names, joined_values) = Default::default();
        Self {
            state,
            tables,
            parameters,
            start_time,
            unsupported_time_zone,
            names,
            implied_types,
            copied_bytes,
            table_count,
            joined_values,
            resolved_names,
        }
    }

    pub fn bind_statement(&self, query: &Query) -> Result<LogicalPlan> {
        let selection = self.bind_query(query, &Namespace::default())?;
        // The qualifiers let two columns have one title.
        let outputs = self.resolve_outputs(&selection)?.into_iter().zip(selection.labels).enumerate();
        let outputs = outputs.map(|(index, (value, label))| {
            value.alias_qualified(Some(TableReference::bare(format!("output{index}"))), label.title)
        });
        rewrite_plan(create_projection(selection.plan, outputs.collect())?, &self.names)
    }

    pub fn into_resolved_names(self) -> BTreeSet<String> {
        self.resolved_names.into_inner()
    }

    fn record_name(&self, name: &str, namespace: &Namespace<'_>) {
        if namespace.has_table_without(name) {
            self.resolved_names.borrow_mut().insert(name.to_owned());
        }
    }

    pub fn into_implied_types(self) -> ImpliedTypes {
        self.implied_types.into_inner()
    }

    /// Whether `operand` is a constant other than NULL, or a parameter whose value is not known yet.
    fn is_non_null_constant(&self, operand: &Expr) -> bool {
        operand.as_literal().is_some_and(|value| !value.is_null() || matches!(self.parameters, Parameters::Types(_)))
    }

    fn resolve_outputs(&self, selection: &Selection) -> Result<Vec<Expr>> {
        let scope = &Scope { schema: selection.plan.schema() };
        selection.outputs.iter().map(|output| self.resolve_literal(output.clone(), scope)).collect()
    }

    /// `form` gives another result in another time zone.
    fn require_utc(&self, form: &str) -> Result<()> {
        self.unsupported_time_zone.map_or(Ok(()), |name| {
            refuse(format!(
                "{form} depends on the time zone, and the connection's is {name:?}; only UTC is supported, so run SET \
                 TIME ZONE 'UTC'"
            ))
        })
    }

    fn count_table(&self) -> Result<()> {
        check_limits()?;
        self.table_count.set(self.table_count.get() + 1);
        if self.table_count.get() > MAX_EXPANDED_TABLE_COUNT {
            return Err(ErrorKind::TooComplex.with_message(format!(
                "the statement has more than {MAX_EXPANDED_TABLE_COUNT} tables and subqueries when each use of a WITH \
                 query is expanded"
            )));
        }
        Ok(())
    }

    fn bind_sort_keys(&self, keys: &mut Vec<SortExpr>, scope: &Scope<'_>) -> Result<()> {
        check_list_length("ORDER BY", keys.len(), MAX_SORT_ITEM_COUNT)?;
        for key in &mut *keys {
            let bound_key = self.resolve_literal(self.bind(std::mem::take(&mut key.expr), scope)?, scope)?;
            key.expr = self.make_comparable(self.count_text(bound_key, scope)?, scope)?;
        }
        // DataFusion's ordered aggregates panic on a repeated key.
        let mut earlier_keys = HashSet::new();
        keys.retain(|key| earlier_keys.insert(key.expr.clone()));
        Ok(())
    }

    /// For a key that is compared for equality, and is also returned.
    fn check_key(&self, key: Expr, scope: &Scope<'_>) -> Result<Expr> {
        // Arrow would tell 1 day from 24 hours.
        if scope.get_type(&key)? == Some(SqlType::Interval) {
            return refuse("grouping, DISTINCT or matching of intervals is not supported; use extract(epoch FROM x)");
        }
        self.count_text(self.resolve_literal(key, scope)?, scope)
    }

    /// An operator copies a key or an aggregate's argument for each row. A kernel counts that copy first.
    fn count_text(&self, operand: Expr, scope: &Scope<'_>) -> Result<Expr> {
        match scope.get_type(&operand)? {
            Some(sql_type @ (SqlType::Text | SqlType::Bytea)) if operand.try_as_col().is_none() => {
                self.call_kernel(Operation::Argument, vec![operand], sql_type.to_arrow())
            }
            _ => Ok(operand),
        }
    }
}

fn check_list_length(list_name: &str, length: usize, max_length: usize) -> Result<()> {
    if length > max_length {
        return Err(ErrorKind::TooComplex.with_message(format!("{list_name} has more than {max_length} items")));
    }
    Ok(())
}
