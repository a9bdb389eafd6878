//! Replaces the subqueries of an expression with columns of joins. One that needs no outer row and has one value stays.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{Exists, InSubquery, WindowFunction};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_binary, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, Window, lit,
};

use super::correlation::{extract_correlation, extract_from_aggregate};
use super::expressions::{create_case, mark_as_bound};
use super::references::create_subquery;
use super::row_ids::append_row_ids;
use super::{Binder, Scope};
use crate::engine::operators::{
    create_filter, create_join, create_projection, has_all_columns, list_columns, replace_columns,
};
use crate::error::Result;
use crate::functions::{SINGLE_ROW_CHECK, refuse};

/// DataFusion's name for the column of a mark join, which tells whether a row has a match.
const MARK_NAME: &str = "mark";

impl Binder<'_> {
    /// Binds the condition of WHERE, HAVING or ON, for which false and NULL are the same. Its subqueries are joined to
    /// `inputs`. If there is only one input, it may lose rows that fail the condition.
    pub(super) fn bind_predicate(&self, inputs: &mut [LogicalPlan], condition: Expr) -> Result<Expr> {
        let has_subquery = |term: &Expr| {
            term.exists(|part| Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::ScalarSubquery(_))))
        };
        let (mut terms, mut later_terms) = (Vec::new(), Vec::new());
        for term in split_conjunction_owned(condition) {
            if has_subquery(&term)? || term.contains_outer() { &mut later_terms } else { &mut terms }.push(term);
        }
        // The other terms come first, since a filter cannot move below every join of a subquery.
        if let [input] = inputs
            && !later_terms.is_empty()
            && let Some(condition) = conjunction(terms.drain(..))
        {
            let condition = self.bind_condition(condition, &Scope { schema: input.schema() })?;
            *input = create_filter(std::mem::take(input), Some(condition))?;
        }
        for term in later_terms {
            match (term, &mut *inputs) {
                (Expr::Exists(Exists { subquery, negated }), [input]) if !subquery.outer_ref_columns.is_empty() => {
                    let join_type = if negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
                    *input = LogicalPlan::Join(self.join_subquery(
                        input,
                        Arc::unwrap_or_clone(subquery.subquery),
                        None,
                        join_type,
                    )?);
                }
                (Expr::InSubquery(mut test), [input])
                    if !test.negated || test.subquery.outer_ref_columns.is_empty() =>
                {
                    self.join_subqueries(std::slice::from_mut(input), [&mut *test.expr])?;
                    let (null_aware, join_type) =
                        (test.negated, if test.negated { JoinType::LeftAnti } else { JoinType::LeftSemi });
                    *input = LogicalPlan::Join(Join { null_aware, ..self.join_members(input, test, join_type)? });
                }
                (term, _) => {
                    check_memberships(&term)?;
                    terms.push(self.replace_subqueries(inputs, term)?);
                }
            }
        }
        let schema = merge_schema(&Vec::from_iter(&*inputs));
        self.bind_condition(conjunction(terms).unwrap_or(lit(true)), &Scope { schema: &schema })
    }

    /// Prepares `values` for binding.
    pub(super) fn join_subqueries<'v>(
        &self,
        inputs: &mut [LogicalPlan],
        values: impl IntoIterator<Item = &'v mut Expr>,
    ) -> Result<()> {
        for value in values {
            let joined_value = self.replace_subqueries(inputs, value.clone())?;
            refuse_memberships(value)?;
            *value = joined_value;
        }
        Ok(())
    }

    fn replace_subqueries(&self, inputs: &mut [LogicalPlan], expression: Expr) -> Result<Expr> {
        let result = expression.transform_up(|part| {
            Ok(Transformed::yes(match part {
                Expr::Exists(Exists { subquery, negated }) if subquery.outer_ref_columns.is_empty() => {
                    let plan = LogicalPlanBuilder::from(subquery.subquery).limit(0, Some(1))?.build()?;
                    let plan = create_projection(plan, vec![lit(true).alias(self.names.create_column("exists").name)])?;
                    let value = Expr::ScalarSubquery(create_subquery(plan));
                    if negated { value.is_null() } else { value.is_not_null() }
                }
                Expr::Exists(Exists { subquery, negated }) => {
                    let input = choose_input(inputs, &subquery, None)?;
                    let join =
                        self.join_subquery(input, Arc::unwrap_or_clone(subquery.subquery), None, JoinType::LeftMark)?;
                    let mark = self.rename_mark(input, join)?;
                    if negated { !mark } else { mark }
                }
                Expr::InSubquery(test) => {
                    let input = choose_input(inputs, &test.subquery, Some(&test.expr))?;
                    let join = self.join_members(input, test, JoinType::LeftMark)?;
                    self.rename_mark(input, join)?
                }
                Expr::ScalarSubquery(subquery) if !subquery.outer_ref_columns.is_empty() => {
                    mark_as_bound(self.join_value_once(choose_input(inputs, &subquery, None)?, subquery)?)
                }
                part => part,
            }))
        });
        Ok(result?.data)
    }

    /// Takes `input`, and joins it to `subquery` on the latter's conditions and on `term`.
    fn join_subquery(
        &self,
        input: &mut LogicalPlan,
        subquery: LogicalPlan,
        term: Option<Expr>,
        join_type: JoinType,
    ) -> Result<Join> {
        let (subquery, terms) = extract_correlation(allow_duplicates(subquery), &self.names)?;
        join_on_outer_columns(input, subquery, join_type, terms.into_iter().chain(term))
    }

    fn join_members(&self, input: &mut LogicalPlan, test: InSubquery, join_type: JoinType) -> Result<Join> {
        let (subquery, member) = split_value(test.subquery);
        let mut subquery = allow_duplicates(subquery);
        let (scope, inner_scope) = (&Scope { schema: input.schema() }, &Scope { schema: subquery.schema() });
        let operands = vec![(self.bind(*test.expr, scope)?, scope), (member, inner_scope)];
        let mut operands = self.unify_in_scopes(operands, "IN", true)?;
        let operand = self.check_key(operands.remove(0), scope)?;
        let member = operands.remove(0);
        // As columns, even constants are keys of the join. Only for a key does NOT IN take NULL into account.
        let operand = Expr::from(self.names.append_columns(input, [operand])?.remove(0));
        let member = Expr::from(self.names.append_columns(&mut subquery, [member])?.remove(0));
        self.join_subquery(input, subquery, Some(operand.eq(member)), join_type)
    }

    /// Puts `join` into `output`, and returns its mark.
    fn rename_mark(&self, output: &mut LogicalPlan, join: Join) -> Result<Expr> {
        let (mut columns, mark) = (list_columns(&join.left), self.names.create_column(MARK_NAME));
        columns.push(Expr::from(Column::new_unqualified(MARK_NAME)).alias(&mark.name));
        *output = create_projection(LogicalPlan::Join(join), columns)?;
        Ok(mark.into())
    }

    /// A second join of one plan would repeat the names of its columns.
    fn join_value_once(&self, input: &mut LogicalPlan, subquery: Subquery) -> Result<Expr> {
        let mut joined_values = self.joined_values.borrow_mut();
        let name = subquery.subquery.schema().field(0).name().clone();
        match joined_values.get(&name) {
            Some(value) if value.any_column_refs() && has_all_columns(input.schema(), value) => {
                self.copy_operand(value)
            }
            _ => {
                let value = self.join_value(input, subquery)?;
                joined_values.insert(name, value.clone());
                Ok(value)
            }
        }
    }

    /// Joins `input` to `subquery` without changing its rows, and returns the subquery's value for each of them.
    fn join_value(&self, input: &mut LogicalPlan, subquery: Subquery) -> Result<Expr> {
        let (plan, value) = split_value(subquery);
        let null = lit(ScalarValue::try_from(Scope { schema: plan.schema() }.get_arrow_type(&value)?)?);
        let (mut conditions, mut source) = (Vec::new(), &plan);
        while let LogicalPlan::Filter(having) = source {
            conditions.insert(0, having.predicate.clone());
            source = &having.input;
        }
        let create_value = |conditions: Vec<Expr>| {
            conditions
                .into_iter()
                .rfold(value, |value, condition| create_case(vec![condition], vec![value, null.clone()]))
        };
        let value = match source {
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                self.join_aggregate(input, aggregate.clone(), create_value(conditions))?
            }
            _ => create_value(vec![self.join_single_row(input, plan)?]),
        };
        resolve_outer_columns(value, input.schema())
    }

    /// `aggregate` has no keys, so it has one row for each row of `input`. Returns `value` for that row.
    fn join_aggregate(&self, input: &mut LogicalPlan, aggregate: Aggregate, value: Expr) -> Result<Expr> {
        // An outer row without a match gets NULL for every aggregate. That is right for all of them but `count`.
        let mut values_without_match = HashMap::new();
        for call in &aggregate.aggr_expr {
            if matches!(call.clone().unalias(), Expr::AggregateFunction(call) if call.func.name() == "count") {
                let column = Column::new_unqualified(call.qualified_name().1);
                let count = Expr::from(column.clone());
                values_without_match
                    .insert(column, create_case(vec![count.clone().is_null()], vec![lit(0_i64), count]));
            }
        }
        let (plan, terms) = extract_from_aggregate(aggregate, &self.names)?;
        *input = LogicalPlan::Join(join_on_outer_columns(input, plan, JoinType::Left, terms)?);
        replace_columns(value, |column| values_without_match.get(column).cloned())
    }

    /// Keeps one match in `subquery` for each row of `input`. Returns a condition that tells whether there was one, and
    /// fails if there were more.
    fn join_single_row(&self, input: &mut LogicalPlan, subquery: LogicalPlan) -> Result<Expr> {
        let (mut subquery, terms) = extract_correlation(subquery, &self.names)?;
        let marker = Expr::from(self.names.append_columns(&mut subquery, [lit(true)])?.remove(0));
        let row_id = append_row_ids(input, &self.names)?;
        let join = LogicalPlan::Join(join_on_outer_columns(input, subquery, JoinType::Left, terms)?);
        let [match_count, match_number] = ["count", "number"].map(|name| self.names.create_column(name));
        let calls = [
            (WindowFunction::new(count_udaf(), vec![marker]), &match_count),
            (WindowFunction::new(row_number_udwf(), Vec::new()), &match_number),
        ];
        let calls = calls.map(|(mut call, column)| {
            call.params.partition_by = vec![row_id.clone()];
            Expr::from(call).alias(&column.name)
        });
        let window = LogicalPlan::Window(Window::try_new(calls.into(), Arc::new(join))?);
        *input = create_filter(window, Some(Expr::from(match_number).eq(lit(1_u64))))?;
        self.call_function(SINGLE_ROW_CHECK, vec![match_count.into()], &Scope { schema: input.schema() })
    }
}

/// Takes `input`, whose columns are outer ones in `terms`.
fn join_on_outer_columns(
    input: &mut LogicalPlan,
    subquery: LogicalPlan,
    join_type: JoinType,
    terms: impl IntoIterator<Item = Expr>,
) -> Result<Join> {
    let terms = terms.into_iter().map(|term| resolve_outer_columns(term, input.schema())).collect::<Result<_>>()?;
    create_join(std::mem::take(input), subquery, join_type, terms)
}

/// Returns the rows of a subquery that has one column, and the value of that column.
fn split_value(subquery: Subquery) -> (LogicalPlan, Expr) {
    let LogicalPlan::Projection(mut projection) = Arc::unwrap_or_clone(subquery.subquery) else {
        unreachable!("`bind_value_query` returns a projection")
    };
    (Arc::unwrap_or_clone(projection.input), projection.expr.remove(0).unalias())
}

/// EXISTS and IN ignore duplicates, and without its DISTINCT a correlated `subquery` can have any condition.
fn allow_duplicates(subquery: LogicalPlan) -> LogicalPlan {
    match subquery {
        LogicalPlan::Aggregate(distinct)
            if distinct.aggr_expr.is_empty()
                && matches!(distinct.group_expr[..], [Expr::Column(_), ..])
                && !distinct.input.all_out_ref_exprs().is_empty() =>
        {
            Arc::unwrap_or_clone(distinct.input)
        }
        subquery => subquery,
    }
}

/// The columns of queries that are further out remain outer ones.
fn resolve_outer_columns(expression: Expr, schema: &DFSchema) -> Result<Expr> {
    let result = expression.transform_up(|part| match part {
        Expr::OuterReferenceColumn(_, column) if schema.has_column(&column) => Ok(Transformed::yes(column.into())),
        part => Ok(Transformed::no(part)),
    });
    Ok(result?.data)
}

/// The one of `inputs` that has all the columns that `subquery` and `operand` take from any of them.
fn choose_input<'a>(
    inputs: &'a mut [LogicalPlan],
    subquery: &Subquery,
    operand: Option<&Expr>,
) -> Result<&'a mut LogicalPlan> {
    let schema = merge_schema(&Vec::from_iter(&*inputs));
    let references =
        subquery.outer_ref_columns.iter().chain(operand).map(|value| resolve_outer_columns(value.clone(), &schema));
    let references = references.collect::<Result<Vec<_>>>()?;
    match inputs.iter_mut().rfind(|input| references.iter().all(|value| has_all_columns(input.schema(), value))) {
        Some(input) => Ok(input),
        None => refuse("a subquery in the ON of an outer join can use only one side of the join"),
    }
}

/// The join makes IN false where it should be NULL, which only AND and OR cannot tell apart.
fn check_memberships(condition: &Expr) -> Result<()> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: operator @ (Operator::And | Operator::Or), .. }) => {
            split_binary(condition, *operator).into_iter().try_for_each(check_memberships)
        }
        Expr::InSubquery(InSubquery { negated: false, expr, .. }) => refuse_memberships(expr),
        _ => refuse_memberships(condition),
    }
}

fn refuse_memberships(value: &Expr) -> Result<()> {
    if value.exists(|part| Ok(matches!(part, Expr::InSubquery(_))))? {
        return refuse("this use of IN or NOT IN with a subquery is not supported; use EXISTS or NOT EXISTS");
    }
    Ok(())
}
