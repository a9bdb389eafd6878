//! Infers the types of the parameters that the client has not declared.
//!
//! In PostgreSQL the first use of a parameter decides its type. The binder reads a query in another order, so it reports
//! the type that each use implies. Only if those differ is the first use bound as a parameter of its own.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::ptr::from_ref;

use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, LimitClause, Query, SetExpr, Value, Visit, Visitor,
    WindowType, visit_expressions_mut,
};

use super::QueryPlan;
use super::binder::{Parameters, get_parameter_index};
use super::syntax::{CALL_FUNCTION, remove_parentheses};
use crate::error::{ErrorKind, Result, SqlError};
use crate::functions::{FUNCTIONS, SqlType, refuse};

/// No statement has this parameter.
const MARKER_NAME: &str = "$65536";

/// By a parameter's index, the distinct types that its uses imply.
pub type ImpliedTypes = BTreeMap<usize, Vec<SqlType>>;

impl QueryPlan {
    /// `values` has a NULL of each declared type. Returns the type of each parameter, if it is not declared and its
    /// context implies one.
    pub fn infer_parameter_types(&self, mut values: Vec<Option<ScalarValue>>) -> Result<Vec<Option<SqlType>>> {
        let Some(query) = &self.query else { return Ok(Vec::new()) };
        let uses = list_uses(query);
        values.resize(uses.iter().map(|usage| usage.index + 1).fold(values.len(), usize::max), None);
        let (mut types, mut use_counts) = (vec![None; values.len()], vec![0; values.len()]);
        let mut first_uses = Vec::new();
        for (position, usage) in uses.iter().enumerate().filter(|(_, usage)| values[usage.index].is_none()) {
            use_counts[usage.index] += 1;
            if use_counts[usage.index] == 1 {
                types[usage.index] = usage.cast_type;
                first_uses.push((usage.index, position));
            }
        }
        if first_uses.is_empty() {
            return Ok(types);
        }
        // Those whose first use cannot be bound alone, as in a copy of a group key. Their uses may still agree.
        let mut deferred_indexes = BTreeSet::new();
        loop {
            for (index, _) in &first_uses {
                values[*index] = types[*index].map(|sql_type| sql_type.to_arrow().try_into()).transpose()?;
            }
            let (implied_types, error) = self.list_implied_types(query, &values)?;
            let has_conflict = |index| implied_types.get(&index).is_some_and(|types| types.len() > 1);
            let is_repeated = |index: usize| use_counts[index] > 1 || has_conflict(index);
            // After an error, some uses have not been bound.
            let is_ambiguous = |index| {
                has_conflict(index) || error.is_some() && is_repeated(index) && !deferred_indexes.contains(&index)
            };
            let next_use = first_uses.iter().find(|(index, _)| types[*index].is_none() && is_ambiguous(*index));
            if let Some(&(index, position)) = next_use {
                // Later parameters may have got their types from a deferred one, so its uses must agree.
                if !deferred_indexes.contains(&index) {
                    types[index] = self.infer_use_type(query, position, &values)?;
                }
                if types[index].is_none() {
                    if has_conflict(index) {
                        let message = format!("the uses of ${} imply different types; cast its first use", index + 1);
                        return error.map_or_else(|| refuse(message), Err);
                    }
                    deferred_indexes.insert(index);
                } else if let list_address @ Some(_) = uses[position].list_address {
                    for (item_index, _) in first_uses.iter().filter(|item| uses[item.1].list_address == list_address) {
                        types[*item_index] = types[*item_index].or(types[index]);
                    }
                }
                continue;
            }
            // Binding the values reports other errors, but it gives each use of a text the type of its context.
            let is_repeated_text = |index| types[index] == Some(SqlType::Text) && is_repeated(index);
            if let Some(error) =
                error.filter(|_| !deferred_indexes.is_empty() || (0..types.len()).any(is_repeated_text))
            {
                return Err(error);
            }
            implied_types.into_iter().for_each(|(index, implied_types)| types[index] = Some(implied_types[0]));
            return Ok(types);
        }
    }

    /// Also returns the error that ended the binding, which another type of a parameter may avoid.
    fn list_implied_types(
        &self,
        query: &Query,
        values: &[Option<ScalarValue>],
    ) -> Result<(ImpliedTypes, Option<SqlError>)> {
        use ErrorKind::{Cancelled, OutOfMemory, TooComplex, UndefinedColumn};
        let binder = self.create_binder(Parameters::Types(values));
        match binder.bind_statement(query).err() {
            Some(error) if matches!(error.kind, UndefinedColumn | Cancelled | OutOfMemory | TooComplex) => Err(error),
            error => Ok((binder.into_implied_types(), error)),
        }
    }

    /// The type that the use at `position` of [`list_uses`] implies, if the binding reaches it.
    fn infer_use_type(
        &self,
        query: &Query,
        position: usize,
        values: &[Option<ScalarValue>],
    ) -> Result<Option<SqlType>> {
        let mut marked_query = query.clone();
        let usage = list_uses(&marked_query).swap_remove(position);
        let _ = visit_expressions_mut(&mut marked_query, |part| {
            if std::ptr::eq(part, usage.address) {
                *part = Expr::value(Value::Placeholder(MARKER_NAME.to_owned()));
            }
            ControlFlow::<()>::Continue(())
        });
        let (implied_types, _) = self.list_implied_types(&marked_query, values)?;
        Ok(implied_types.get(&get_parameter_index(MARKER_NAME)).map(|types| types[0]))
    }
}

struct ParameterUse {
    index: usize,
    /// Identifies the use within its syntax tree.
    address: *const Expr,
    /// Set if the parameter is the operand of a cast.
    cast_type: Option<SqlType>,
    /// Set if the parameter is an item of an IN list. All such items of one list get the same type.
    list_address: Option<*const Expr>,
}

/// In the order in which PostgreSQL analyzes them.
fn list_uses(query: &Query) -> Vec<ParameterUse> {
    let mut collector = UseCollector::default();
    collector.collect_uses(query);
    collector.uses
}

#[derive(Default)]
struct UseCollector {
    uses: Vec<ParameterUse>,
    /// Those in the window definitions of the current SELECT, which come after its other clauses.
    window_uses: Vec<ParameterUse>,
    /// The number of enclosing nodes whose uses are collected already, so that the default traversal must skip them.
    skipped_depth: usize,
    /// By the address of an item, that of its IN list.
    list_addresses: HashMap<*const Expr, *const Expr>,
}

impl UseCollector {
    fn collect_uses(&mut self, syntax: &impl Visit) {
        let _ = syntax.visit(self);
    }

    fn collect_from_query(&mut self, query: &Query) {
        let outer_window_uses = std::mem::take(&mut self.window_uses);
        self.collect_uses(&query.with);
        self.collect_from_body(&query.body, &query.order_by);
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            self.collect_uses(offset);
            self.collect_uses(limit);
        }
        self.uses.append(&mut std::mem::replace(&mut self.window_uses, outer_window_uses));
    }

    fn collect_from_body(&mut self, body: &SetExpr, order: &impl Visit) {
        match body {
            SetExpr::Select(select) => {
                self.collect_uses(&select.from);
                self.collect_uses(&select.projection);
                self.collect_uses(&select.selection);
                self.collect_uses(&select.having);
                self.collect_uses(order);
                self.collect_uses(&select.group_by);
                self.collect_uses(&select.distinct);
            }
            SetExpr::SetOperation { left, right, .. } => {
                for operand in [left, right] {
                    self.collect_from_body(operand, &None::<Expr>);
                    self.uses.append(&mut self.window_uses);
                }
            }
            body => self.collect_uses(body),
        }
    }

    fn collect_from_expression(&mut self, expression: &Expr) {
        match expression {
            Expr::Value(_) => self.add_use(expression, None),
            Expr::InList { list, .. } => {
                self.list_addresses.extend(list.iter().map(|item| (from_ref(item), from_ref(expression))));
            }
            Expr::InSubquery { subquery, expr, .. } => {
                self.collect_uses(subquery);
                self.collect_uses(expr);
            }
            Expr::Function(call) if let FunctionArguments::List(list) = &call.args => {
                if let [name, operand] = &list.args[..]
                    && let FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(name))) = name
                    && let FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) = operand
                    && let Value::SingleQuotedString(name) = &name.value
                    && name.starts_with("::")
                    && call.name.to_string() == CALL_FUNCTION
                    && let operand @ Expr::Value(_) = remove_parentheses(operand)
                {
                    let cast = FUNCTIONS.iter().find(|function| function.name == name);
                    return self.add_use(operand, cast.map(|cast| cast.result));
                }
                self.collect_uses(&list.args);
                self.collect_uses(&call.filter);
                self.collect_uses(&list.clauses);
                if let Some(WindowType::WindowSpec(window)) = &call.over {
                    let use_count = self.uses.len();
                    self.collect_uses(&window.order_by);
                    self.collect_uses(&window.partition_by);
                    self.window_uses.extend(self.uses.drain(use_count..));
                }
            }
            _ => {}
        }
    }

    fn add_use(&mut self, operand: &Expr, cast_type: Option<SqlType>) {
        if let Expr::Value(value) = operand
            && let Value::Placeholder(name) = &value.value
        {
            let list_address = self.list_addresses.get(&from_ref(operand)).copied();
            self.uses.push(ParameterUse {
                index: get_parameter_index(name),
                address: operand,
                cast_type,
                list_address,
            });
        }
    }
}

impl Visitor for UseCollector {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        if self.skipped_depth == 0 {
            self.collect_from_query(query);
        }
        self.skipped_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
        self.skipped_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        if self.skipped_depth == 0 {
            self.collect_from_expression(expression);
        }
        self.skipped_depth += usize::from(has_own_order(expression));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.skipped_depth -= usize::from(has_own_order(expression));
        ControlFlow::Continue(())
    }
}

fn has_own_order(expression: &Expr) -> bool {
    matches!(expression, Expr::InSubquery { .. } | Expr::Function(_))
}
