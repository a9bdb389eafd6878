//! Gives every expression of a plan PostgreSQL's type, and replaces each call with a function of the allowlist.
//!
//! Afterwards the operands of every comparison, CASE, UNION and key have one Arrow type, so DataFusion converts
//! nothing. A plan node or an expression that is not named here is refused.

mod aggregates;
mod calls;
mod conversions;
mod expressions;
mod subqueries;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

pub use calls::create_call_function;
use chrono::NaiveDateTime;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprSchemable, GroupingSet, LogicalPlan, Projection, SortExpr, Union, Values,
};

use crate::error::{Result, SqlError};
use crate::functions::{Operation, SqlType, refuse};

pub struct Binder<'a> {
    /// A `Utf8` value or NULL gets its type from its context. `None` infers the types of the parameters instead.
    parameters: Option<&'a [ScalarValue]>,
    start_time: NaiveDateTime,
    memory_pool: Arc<dyn MemoryPool>,
    /// By the parameter's index.
    inferred_types: RefCell<BTreeMap<usize, Option<SqlType>>>,
    /// The size of the parameters and operands that were written more than once.
    copied_bytes: Cell<usize>,
}

/// The columns that an expression can refer to.
#[derive(Clone, Copy)]
struct Scope<'a> {
    schema: &'a DFSchema,
    outer: Option<&'a Scope<'a>>,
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
    pub fn new(parameters: Option<&'a [ScalarValue]>, start_time: NaiveDateTime, pool: Arc<dyn MemoryPool>) -> Self {
        Self { parameters, start_time, memory_pool: pool, inferred_types: RefCell::default(), copied_bytes: 0.into() }
    }

    pub fn bind_statement(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        subqueries::check_subqueries(&plan)?;
        self.bind_plan(plan, None)
    }

    /// The type of each parameter, if its context implies one.
    pub fn into_parameter_types(self) -> Vec<Option<SqlType>> {
        let types = self.inferred_types.into_inner();
        let count = types.last_key_value().map_or(0, |(index, _)| index + 1);
        (0..count).map(|index| types.get(&index).copied().flatten()).collect()
    }

    fn bind_plan(&self, plan: LogicalPlan, outer: Option<&Scope<'_>>) -> Result<LogicalPlan> {
        let is_union = matches!(plan, LogicalPlan::Union(_));
        let mut plan = plan
            .map_children(|input| match input {
                // The other branches decide the type of a string literal.
                LogicalPlan::Projection(projection) if is_union => {
                    Ok(Transformed::yes(self.bind_branch(projection, outer)?))
                }
                input => Ok(Transformed::yes(self.bind_plan(input, outer)?)),
            })?
            .data;
        let schema = merge_schema(&plan.inputs());
        let scope = &Scope { schema: &schema, outer };
        match &mut plan {
            LogicalPlan::Projection(projection) => {
                self.bind_outputs(&mut projection.expr, scope, |output| self.resolve_literal(output, scope))?;
            }
            LogicalPlan::Filter(filter) => filter.predicate = self.bind_condition(filter.predicate.clone(), scope)?,
            LogicalPlan::Window(window) => self.bind_outputs(&mut window.window_expr, scope, Ok)?,
            LogicalPlan::Aggregate(aggregate) => {
                for key in &mut aggregate.group_expr {
                    let keys = match key {
                        Expr::GroupingSet(GroupingSet::Rollup(keys)) => keys,
                        key => std::slice::from_mut(key),
                    };
                    self.bind_outputs(keys, scope, |key| self.check_key(key, scope))?;
                }
                self.bind_outputs(&mut aggregate.aggr_expr, scope, Ok)?;
            }
            LogicalPlan::Sort(sort) => self.bind_sort_keys(&mut sort.expr, scope)?,
            LogicalPlan::Join(join) => {
                let (left_scope, right_scope) =
                    (Scope { schema: join.left.schema(), outer }, Scope { schema: join.right.schema(), outer });
                for (left, right) in &mut join.on {
                    let types = [left_scope.get_arrow_type(left)?, right_scope.get_arrow_type(right)?];
                    // The output has the left column, whereas PostgreSQL's has the common type.
                    if types[0] != types[1] {
                        return refuse("the columns of USING, INTERSECT or EXCEPT differ in type or scale; cast them");
                    }
                    self.check_key(left.clone(), &left_scope)?;
                }
                join.filter = join.filter.take().map(|filter| self.bind_condition(filter, scope)).transpose()?;
            }
            LogicalPlan::Distinct(Distinct::All(_)) => {
                schema.columns().into_iter().try_for_each(|column| self.check_key(column.into(), scope).map(drop))?;
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => return self.bind_distinct_on(distinct.clone(), scope),
            LogicalPlan::Limit(limit) => {
                for count in [&mut limit.skip, &mut limit.fetch].into_iter().flatten() {
                    **count = self.convert_implicitly(self.bind((**count).clone(), scope)?, SqlType::Bigint, scope)?;
                }
            }
            LogicalPlan::Union(union) => return self.unify_branches(&union.inputs, &union.schema),
            LogicalPlan::Values(values) => return self.bind_values(values, scope),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::TableScan(_) | LogicalPlan::EmptyRelation(_) => {}
            LogicalPlan::Explain(_) | LogicalPlan::Analyze(_) | LogicalPlan::DescribeTable(_) => {}
            plan => return refuse(format!("{} is not supported", plan.display())),
        }
        Ok(plan.recompute_schema()?)
    }

    fn bind_branch(&self, projection: Projection, outer: Option<&Scope<'_>>) -> Result<LogicalPlan> {
        let Projection { mut expr, input, .. } = projection;
        let input = Arc::new(self.bind_plan(Arc::unwrap_or_clone(input), outer)?);
        let scope = &Scope { schema: input.schema(), outer };
        self.bind_outputs(&mut expr, scope, Ok)?;
        Ok(LogicalPlan::Projection(Projection::try_new(expr, input)?))
    }

    /// Keeps the names by which the parent node refers to `outputs`.
    fn bind_outputs(
        &self,
        outputs: &mut [Expr],
        scope: &Scope<'_>,
        finish: impl Fn(Expr) -> Result<Expr>,
    ) -> Result<()> {
        for output in outputs {
            let name = NamePreserver::new_for_projection().save(output);
            *output = name.restore(finish(self.bind(std::mem::take(output), scope)?)?);
        }
        Ok(())
    }

    fn bind_sort_keys(&self, keys: &mut Vec<SortExpr>, scope: &Scope<'_>) -> Result<()> {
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

    fn bind_distinct_on(&self, distinct: DistinctOn, scope: &Scope<'_>) -> Result<LogicalPlan> {
        let DistinctOn { on_expr, mut select_expr, mut sort_expr, input, .. } = distinct;
        let keys = on_expr.into_iter().map(|key| self.check_key(self.bind(key, scope)?, scope));
        let keys = keys.collect::<Result<_>>()?;
        self.bind_outputs(&mut select_expr, scope, |output| self.resolve_literal(output, scope))?;
        sort_expr.iter_mut().try_for_each(|keys| self.bind_sort_keys(keys, scope))?;
        Ok(LogicalPlan::Distinct(Distinct::On(DistinctOn::try_new(keys, select_expr, sort_expr, input)?)))
    }

    fn unify_branches(&self, branches: &[Arc<LogicalPlan>], names: &DFSchema) -> Result<LogicalPlan> {
        let branches = Vec::from_iter(branches.iter().map(|branch| match &**branch {
            LogicalPlan::Projection(projection) => (projection.expr.clone(), projection.input.clone()),
            _ => (branch.schema().columns().into_iter().map(Expr::Column).collect(), branch.clone()),
        }));
        let scopes = Vec::from_iter(branches.iter().map(|(_, input)| Scope { schema: input.schema(), outer: None }));
        let mut outputs = vec![Vec::new(); branches.len()];
        for (index, field) in names.fields().iter().enumerate() {
            let operands =
                branches.iter().zip(&scopes).map(|((outputs, _), scope)| (outputs[index].clone().unalias(), scope));
            for (outputs, operand) in
                outputs.iter_mut().zip(self.unify_in_scopes(operands.collect(), "UNION", false)?)
            {
                outputs.push(operand.alias(field.name()));
            }
        }
        let inputs = outputs.into_iter().zip(&branches).map(|(outputs, (_, input))| {
            Ok::<_, SqlError>(Arc::new(LogicalPlan::Projection(Projection::try_new(outputs, input.clone())?)))
        });
        Ok(LogicalPlan::Union(Union::try_new_with_loose_types(inputs.collect::<Result<_>>()?)?))
    }

    fn bind_values(&self, values: &Values, scope: &Scope<'_>) -> Result<LogicalPlan> {
        let (mut rows, mut fields) = (vec![Vec::new(); values.values.len()], Vec::new());
        for (index, field) in values.schema.fields().iter().enumerate() {
            // Every cast of the statement is a call, so this one is the planner's.
            let operands = values.values.iter().map(|row| match &row[index] {
                Expr::Cast(cast) => self.bind((*cast.expr).clone(), scope),
                operand => self.bind(operand.clone(), scope),
            });
            let operands = self.unify(operands.collect::<Result<_>>()?, "VALUES", scope)?;
            fields.push(Field::new(field.name(), scope.get_arrow_type(&operands[0])?, true));
            rows.iter_mut().zip(operands).for_each(|(row, operand)| row.push(operand));
        }
        let schema = Arc::new(DFSchema::from_unqualified_fields(fields.into(), Default::default())?);
        Ok(LogicalPlan::Values(Values { schema, values: rows }))
    }
}
