//! The nodes for GROUP BY, HAVING and windows. Each replaces its calls in the select list with its columns.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::expr::{Exists, InSubquery, WindowFunction};
use datafusion::logical_expr::{Case, Expr, GroupingSet, LogicalPlan, SortExpr, Window, WindowFrameUnits, lit};
use datafusion::sql::sqlparser::ast::{self, GroupByExpr, Select};

use super::names::{Label, Namespace};
use super::{Binder, MAX_COLUMN_COUNT, MAX_ROLLUP_KEY_COUNT, MAX_SORT_ITEM_COUNT, Scope, check_list_length};
use crate::engine::operators::{create_aggregate, create_projection, remove_duplicates};
use crate::error::{ErrorKind, Result, SqlError};
use crate::functions::refuse;
use crate::limits::check_limits;

impl Binder<'_> {
    /// The first of `values` are the outputs, which have `labels`.
    pub(super) fn bind_grouping(
        &self,
        mut input: LogicalPlan,
        select: &Select,
        labels: &[Label],
        values: &mut [Expr],
        input_order: &[SortExpr],
        namespace: &Namespace<'_>,
    ) -> Result<LogicalPlan> {
        let (key_syntax, set_lengths) = list_group_keys(select)?;
        let keys = key_syntax.iter().map(|key| self.resolve_group_key(key, labels, &values[..labels.len()], namespace));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let mut condition = select.having.as_ref().map(|condition| self.resolve(condition, namespace)).transpose()?;
        let is_aggregate = |part: &Expr| matches!(part, Expr::AggregateFunction(_));
        let (mut calls, call_columns) = self.extract_calls(values.iter_mut().chain(&mut condition), is_aggregate)?;
        if keys.is_empty() && calls.is_empty() && condition.is_none() {
            return Ok(input);
        }
        let input_schema = input.schema().clone();
        let mut key_values = keys.clone();
        self.join_subqueries(std::slice::from_mut(&mut input), key_values.iter_mut().chain(&mut calls))?;
        let scope = &Scope { schema: input.schema() };
        let key_values = self.bind_all(key_values, scope)?;
        if set_lengths.len() > 1 {
            values
                .iter()
                .chain(&condition)
                .try_for_each(|value| self.check_spelling(value, &keys, &key_values, scope))?;
        }
        let key_values = key_values.into_iter().map(|key| self.check_key(key, scope));
        let key_values = key_values.collect::<Result<Vec<_>>>()?;
        if key_values[set_lengths[0]..].iter().any(|key| !key.any_column_refs()) {
            return refuse("a constant in ROLLUP is not supported");
        }
        let calls = calls.into_iter().zip(&call_columns).map(|(call, column)| match call {
            Expr::AggregateFunction(mut call) => {
                if call.params.order_by.is_empty() && !call.params.distinct {
                    call.params.order_by = input_order.to_vec();
                }
                Ok(self.bind_aggregate(call, scope)?.alias(&column.name))
            }
            _ => unreachable!("only aggregates were extracted"),
        });
        let mut calls = calls.collect::<Result<Vec<_>>>()?;
        if calls.is_empty() && keys.is_empty() {
            // An aggregate needs a key or a call. This one is dropped with the other unused columns.
            calls.push(count(lit(1)).alias(self.names.create_column("count").name));
        }
        let key_columns = self.names.append_columns(&mut input, key_values)?;
        if set_lengths.len() > 1 {
            check_dependent_keys(&keys, &key_columns, &input_schema, namespace)?;
            check_foldable_keys(&keys)?;
        }
        for value in values.iter_mut().chain(&mut condition) {
            *value = replace_keys(std::mem::take(value), &keys, &key_columns, &input_schema, namespace)?;
        }
        let key_columns = Vec::from_iter(key_columns.into_iter().map(Expr::Column));
        let plan = if set_lengths.len() == 1 {
            create_aggregate(input, key_columns, calls)?
        } else {
            let sets = set_lengths.iter().map(|length| remove_duplicates(key_columns[..*length].to_vec())).collect();
            let plan = create_aggregate(input, [Expr::GroupingSet(GroupingSet::GroupingSets(sets))], calls)?;
            // Without the column of DataFusion that identifies the set, whose name is not unique.
            create_projection(
                plan,
                remove_duplicates(key_columns.into_iter().chain(call_columns.into_iter().map(Expr::Column))),
            )?
        };
        condition.into_iter().try_fold(plan, |plan, condition| self.bind_where(plan, condition))
    }

    /// PostgreSQL takes some spellings, such as `n + 1` and `n + 1::integer`, for one key, and others for two. That decides
    /// where ROLLUP makes the value NULL, so a part of `value` that computes a key must be written as that key.
    fn check_spelling(&self, value: &Expr, keys: &[Expr], bound_keys: &[Expr], scope: &Scope<'_>) -> Result<()> {
        let copied_bytes = self.copied_bytes.get();
        value.apply(|part| {
            if keys.contains(part) || !part.any_column_refs() {
                return Ok(TreeNodeRecursion::Jump);
            }
            // A part with an aggregate or a subquery fails here, and is no key.
            let bound_part = self.bind(part.clone(), scope).ok().filter(|bound_part| bound_part.try_as_col().is_none());
            self.copied_bytes.set(copied_bytes);
            if bound_part.is_some_and(|bound_part| bound_keys.contains(&bound_part)) {
                refuse::<()>("with ROLLUP, write a key exactly as in GROUP BY, with the same casts")?;
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(())
    }

    pub(super) fn bind_windows(
        &self,
        mut plan: LogicalPlan,
        values: &mut [Expr],
        input_order: &[SortExpr],
    ) -> Result<LogicalPlan> {
        let (mut calls, columns) = self.extract_calls(values, |part| matches!(part, Expr::WindowFunction(_)))?;
        self.join_subqueries(std::slice::from_mut(&mut plan), &mut calls)?;
        let calls = calls.into_iter().map(|call| match call {
            Expr::WindowFunction(mut call) => {
                // For RANGE and for a rank, rows without ORDER BY are all peers.
                let counts_rows =
                    call.params.window_frame.units == WindowFrameUnits::Rows && !call.fun.name().ends_with("rank");
                if call.params.order_by.is_empty() && counts_rows {
                    call.params.order_by = input_order.to_vec();
                }
                self.bind_window_function(*call, &Scope { schema: plan.schema() })
            }
            _ => unreachable!("only window functions were extracted"),
        });
        let mut calls = calls.collect::<Result<Vec<WindowFunction>>>()?;
        let keys = calls.iter_mut().flat_map(|WindowFunction { params, .. }| {
            params.partition_by.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr))
        });
        let keys = Vec::from_iter(keys);
        check_list_length("the list of the keys of all window functions", keys.len(), MAX_COLUMN_COUNT)?;
        let key_columns = self.names.append_columns(&mut plan, keys.iter().map(|key| Expr::clone(key)))?;
        keys.into_iter().zip(key_columns).for_each(|(key, column)| *key = column.into());
        // The functions of one node have the same keys.
        let mut calls = Vec::from_iter(calls.into_iter().zip(columns));
        let mut window_count = 0;
        while let Some((WindowFunction { params, .. }, _)) = calls.first().cloned() {
            window_count += 1;
            check_list_length("the list of windows", window_count, MAX_SORT_ITEM_COUNT)?;
            let node_calls = calls.extract_if(.., |(call, _)| {
                (&call.params.partition_by, &call.params.order_by) == (&params.partition_by, &params.order_by)
            });
            let node_calls = node_calls.map(|(call, column)| Expr::from(call).alias(column.name)).collect();
            plan = LogicalPlan::Window(Window::try_new(node_calls, Arc::new(plan))?);
        }
        Ok(plan)
    }

    /// Replaces the outermost calls in `values` with new columns. Returns each distinct call, and its column.
    fn extract_calls<'v>(
        &self,
        values: impl IntoIterator<Item = &'v mut Expr>,
        is_call: impl Fn(&Expr) -> bool,
    ) -> Result<(Vec<Expr>, Vec<Column>)> {
        let (mut calls, mut columns) = (Vec::new(), Vec::new());
        for value in values {
            let result = std::mem::take(value).transform_down(|part| {
                if !is_call(&part) {
                    return Ok(Transformed::no(part));
                }
                let index = calls.iter().position(|call| *call == part).unwrap_or_else(|| {
                    calls.push(part);
                    columns.push(self.names.create_column("call"));
                    columns.len() - 1
                });
                check_list_length("the list of aggregates or window functions", calls.len(), MAX_COLUMN_COUNT)?;
                Ok(Transformed::yes(columns[index].clone().into()))
            });
            *value = result?.data;
        }
        Ok((calls, columns))
    }
}

pub fn is_literal(value: &Expr) -> bool {
    matches!(value, Expr::Literal(..) | Expr::Placeholder(_))
}

/// Returns the keys, of which those of ROLLUP are the last. Each grouping set is a prefix of them, and has one of the
/// returned lengths.
fn list_group_keys(select: &Select) -> Result<(Vec<&ast::Expr>, Vec<usize>)> {
    let GroupByExpr::Expressions(items, _) = &select.group_by else { return refuse("GROUP BY ALL is not supported") };
    let (rollups, mut keys): (Vec<_>, Vec<_>) = items.iter().partition(|item| matches!(item, ast::Expr::Rollup(_)));
    let mut set_lengths = vec![keys.len()];
    match rollups[..] {
        [] => {}
        [ast::Expr::Rollup(levels)] if levels.iter().all(|level| !level.is_empty()) => {
            for level in levels {
                keys.extend(level);
                set_lengths.push(keys.len());
            }
        }
        _ => return refuse("GROUP BY takes at most one ROLLUP, which has no empty list"),
    }
    match set_lengths.len() {
        1 => check_list_length("GROUP BY", keys.len(), MAX_COLUMN_COUNT)?,
        _ => check_list_length("GROUP BY with ROLLUP", keys.len(), MAX_ROLLUP_KEY_COUNT)?,
    }
    Ok((keys, set_lengths))
}

/// A key that the others can compute is NULL in a subtotal only where PostgreSQL recognizes it. That cannot be predicted
/// for conditions, which its parser rewrites, nor for a call that returns its argument.
fn check_dependent_keys(
    keys: &[Expr],
    key_columns: &[Column],
    input_schema: &DFSchema,
    namespace: &Namespace<'_>,
) -> Result<()> {
    for (key, column) in keys.iter().zip(key_columns).filter(|(key, _)| key.try_as_col().is_none()) {
        check_limits()?;
        let other_pairs = keys.iter().cloned().zip(key_columns.iter().cloned()).filter(|(other, _)| other != key);
        let (other_keys, other_columns): (Vec<_>, Vec<_>) = other_pairs.unzip();
        let has_condition =
            key.exists(|part| Ok(!matches!(part, Expr::ScalarFunction(_) | Expr::Column(_)) && !is_literal(part)))?;
        if other_columns.contains(column)
            || has_condition && replace_keys(key.clone(), &other_keys, &other_columns, input_schema, namespace).is_ok()
        {
            return refuse(
                "with ROLLUP, a key that is a copy of another key, or a condition on other keys, is not supported",
            );
        }
    }
    Ok(())
}

/// PostgreSQL folds constants and negations after it has bound the keys. If two then are equal, it sorts by only one,
/// although a subtotal makes the other NULL.
fn check_foldable_keys(keys: &[Expr]) -> Result<()> {
    let is_foldable = |part: &Expr| match part {
        Expr::Not(_) | Expr::Literal(ScalarValue::Null | ScalarValue::Boolean(_), _) => true,
        Expr::Case(Case { expr: Some(operand), .. }) => !operand.any_column_refs(),
        Expr::Case(case) => case.when_then_expr.iter().any(|(condition, _)| !condition.any_column_refs()),
        _ => !is_literal(part) && !part.any_column_refs(),
    };
    for key in keys {
        check_limits()?;
        let columns = key.column_refs();
        if key.exists(|part| Ok(is_foldable(part)))?
            && keys.iter().any(|other| other != key && !other.column_refs().is_disjoint(&columns))
        {
            return refuse(
                "with ROLLUP, a key with NOT, NULL, a boolean or a constant expression cannot share a column with another key",
            );
        }
    }
    Ok(())
}

/// Replaces each of `keys` in `value` with its column. No other column of `input_schema` may remain.
fn replace_keys(
    value: Expr,
    keys: &[Expr],
    key_columns: &[Column],
    input_schema: &DFSchema,
    namespace: &Namespace<'_>,
) -> Result<Expr> {
    let check_column = |column: &Column| {
        if !input_schema.has_column(column) || key_columns.contains(column) {
            return Ok(());
        }
        let named_column = namespace.columns.iter().find(|other| *other.field.name() == column.name);
        let name = named_column.map_or(&column.name, |other| &other.label.name);
        Err::<(), SqlError>(
            ErrorKind::Planning.with_message(format!("the column {name} must be in GROUP BY or in an aggregate")),
        )
    };
    let result = value.transform_down(|part| {
        match &part {
            // Some functions take only a literal.
            _ if is_literal(&part) => {}
            _ if let Some(index) = keys.iter().position(|key| *key == part) => {
                return Ok(Transformed::new(key_columns[index].clone().into(), true, TreeNodeRecursion::Jump));
            }
            Expr::Column(column) => check_column(column)?,
            Expr::ScalarSubquery(subquery)
            | Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. }) => {
                for reference in &subquery.outer_ref_columns {
                    if let Expr::OuterReferenceColumn(_, column) = reference {
                        check_column(column)?;
                    }
                }
            }
            _ => {}
        }
        Ok(Transformed::no(part))
    });
    Ok(result?.data)
}
