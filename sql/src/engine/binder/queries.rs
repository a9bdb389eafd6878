//! WITH, VALUES, set operations, ORDER BY and LIMIT.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{
    Expr, JoinType, Limit, LogicalPlan, Operator, Sort, SortExpr, Union, Values, binary_expr,
};
use datafusion::sql::sqlparser::ast::{
    self, LimitClause, OrderByExpr, OrderByKind, Query, SetExpr, SetOperator, SetQuantifier,
};

use super::keys::find_output_index;
use super::names::{Label, Namespace};
use super::references::create_sort_key;
use super::{Binder, MAX_COLUMN_COUNT, Scope, Selection, check_list_length};
use crate::engine::operators::{create_aggregate, create_join, create_projection, list_columns};
use crate::error::{ErrorKind, Result};
use crate::functions::{SqlType, refuse};

impl Binder<'_> {
    pub(super) fn bind_query(&self, query: &Query, outer: &Namespace<'_>) -> Result<Selection> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let with_queries = Vec::from_iter(tables.map(|table| (table, Cell::new(false))));
        let mut names = HashSet::new();
        if let Some((table, _)) = with_queries.iter().find(|(table, _)| !names.insert(&table.alias.name.value)) {
            return Err(ErrorKind::Planning.with_message(format!("WITH has the name {} twice", table.alias.name)));
        }
        let namespace = &Namespace { with_queries: &with_queries, ..outer.create_inner(&[]) };
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            _ => &[],
        };
        let mut selection = self.bind_body(&query.body, order, namespace)?;
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            let bind_count = |count| self.bind_row_count(count, namespace).map(Box::new);
            let skip = offset.as_ref().map(|offset| bind_count(&offset.value)).transpose()?;
            let fetch = limit.as_ref().map(bind_count).transpose()?;
            selection.plan = LogicalPlan::Limit(Limit { skip, fetch, input: Arc::new(selection.plan) });
        }
        // PostgreSQL checks the names and types of a WITH query that nothing uses, but does not evaluate it.
        for (index, (table, _)) in with_queries.iter().enumerate().rev().filter(|(_, (_, is_used))| !is_used.get()) {
            match self.bind_with_query(table, &Namespace { with_queries: &with_queries[..index], ..*namespace }) {
                Err(error) if error.kind != ErrorKind::Data => return Err(error),
                _ => {}
            }
        }
        Ok(selection)
    }

    fn bind_row_count(&self, syntax: &ast::Expr, namespace: &Namespace<'_>) -> Result<Expr> {
        let scope = &Scope { schema: &DFSchema::empty() };
        let count =
            self.convert_implicitly(self.bind(self.resolve(syntax, namespace)?, scope)?, SqlType::Bigint, scope)?;
        if count.as_literal().is_some() { Ok(count) } else { refuse("LIMIT and OFFSET take only constants") }
    }

    fn bind_body(&self, body: &SetExpr, order: &[OrderByExpr], namespace: &Namespace<'_>) -> Result<Selection> {
        let mut selection = match body {
            SetExpr::Select(select) => return self.bind_select(select, order, namespace),
            SetExpr::Query(query) => self.bind_query(query, namespace)?,
            SetExpr::Values(values) => self.bind_values(values, namespace)?,
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                let (left, right) = (self.bind_body(left, &[], namespace)?, self.bind_body(right, &[], namespace)?);
                self.bind_set_operation(*op, *set_quantifier == SetQuantifier::All, left, right)?
            }
            _ => return refuse("a query consists of SELECT and VALUES"),
        };
        let keys = order.iter().map(|key| match find_output_index(&key.expr, &selection.labels, &selection.outputs)? {
            Some(index) => Ok(create_sort_key(selection.outputs[index].clone(), key)),
            None => refuse("ORDER BY after VALUES, UNION, INTERSECT or EXCEPT takes only output names and positions"),
        });
        if !order.is_empty() {
            selection.order = keys.collect::<Result<_>>()?;
            selection.plan = self.create_sort(selection.plan, selection.order.clone())?;
        }
        Ok(selection)
    }

    /// `keys` are columns of `input`.
    pub(super) fn create_sort(&self, input: LogicalPlan, mut keys: Vec<SortExpr>) -> Result<LogicalPlan> {
        if keys.is_empty() {
            return Ok(input);
        }
        self.bind_sort_keys(&mut keys, &Scope { schema: input.schema() })?;
        Ok(LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(input), fetch: None }))
    }

    /// `keys` are columns of `input`.
    pub(super) fn create_distinct(&self, input: LogicalPlan, keys: Vec<Expr>, calls: Vec<Expr>) -> Result<LogicalPlan> {
        let scope = &Scope { schema: input.schema() };
        let keys = keys.into_iter().map(|key| self.check_key(key, scope)).collect::<Result<Vec<_>>>()?;
        create_aggregate(input, keys, calls)
    }

    fn bind_set_operation(
        &self,
        operator: SetOperator,
        keeps_duplicates: bool,
        left: Selection,
        right: Selection,
    ) -> Result<Selection> {
        if left.outputs.len() != right.outputs.len() {
            return Err(
                ErrorKind::Planning.with_message(format!("the queries of {operator} differ in their column count"))
            );
        }
        let scopes = [&left.plan, &right.plan].map(|plan| Scope { schema: plan.schema() });
        let (mut left_outputs, mut right_outputs) = (Vec::new(), Vec::new());
        for ((left_value, right_value), label) in left.outputs.into_iter().zip(right.outputs).zip(&left.labels) {
            let operands = vec![(left_value, &scopes[0]), (right_value, &scopes[1])];
            let mut values = self.unify_in_scopes(operands, &operator.to_string(), false)?;
            let left_name = self.names.create_column(&label.name).name;
            let right_name = match operator {
                SetOperator::Union => left_name.clone(),
                _ => self.names.create_column(&label.name).name,
            };
            left_outputs.push(values.remove(0).alias(left_name));
            right_outputs.push(values.remove(0).alias(right_name));
        }
        let inputs = [create_projection(left.plan, left_outputs)?, create_projection(right.plan, right_outputs)?];
        let outputs = list_columns(&inputs[0]);
        let mut plan = if operator == SetOperator::Union {
            LogicalPlan::Union(Union::try_new_with_loose_types(inputs.map(Arc::new).into())?)
        } else {
            let join_type = if operator == SetOperator::Intersect { JoinType::LeftSemi } else { JoinType::LeftAnti };
            let terms = outputs.iter().cloned().zip(list_columns(&inputs[1]));
            let terms = terms.map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right)).collect();
            // The join buffers its left input, so the duplicates are removed first.
            let [left_input, right_input] = inputs;
            let left_input = self.create_distinct(left_input, outputs.clone(), Vec::new())?;
            LogicalPlan::Join(create_join(left_input, right_input, join_type, terms)?)
        };
        if operator == SetOperator::Union && !keeps_duplicates {
            plan = self.create_distinct(plan, outputs.clone(), Vec::new())?;
        }
        Ok(Selection { plan, outputs, labels: left.labels, order: Vec::new() })
    }

    fn bind_values(&self, values: &ast::Values, namespace: &Namespace<'_>) -> Result<Selection> {
        self.count_table()?;
        let column_count = values.rows[0].len();
        check_list_length("a row of VALUES", column_count, MAX_COLUMN_COUNT)?;
        if column_count == 0 || values.rows.iter().any(|row| row.len() != column_count) {
            return Err(ErrorKind::Planning.with_message("the rows of VALUES must have the same number of columns"));
        }
        let scope = &Scope { schema: &DFSchema::empty() };
        let bind_operand = |syntax| {
            let operand = self.bind(self.resolve(syntax, namespace)?, scope)?;
            // DataFusion evaluates VALUES before any subquery.
            if operand.contains_scalar_subquery() {
                refuse("a subquery in VALUES is not supported; use SELECT")
            } else {
                Ok(operand)
            }
        };
        let (mut rows, mut fields, mut labels) = (vec![Vec::new(); values.rows.len()], Vec::new(), Vec::new());
        for index in 0..column_count {
            let operands = values.rows.iter().map(|row| bind_operand(&row[index]));
            let operands = self.unify(operands.collect::<Result<_>>()?, "VALUES", scope)?;
            let label = Label::new(&format!("column{}", index + 1));
            fields.push(Field::new(
                self.names.create_column(&label.name).name,
                scope.get_arrow_type(&operands[0])?,
                true,
            ));
            labels.push(label);
            rows.iter_mut().zip(operands).for_each(|(row, operand)| row.push(operand));
        }
        let schema = Arc::new(DFSchema::from_unqualified_fields(fields.into(), Default::default())?);
        let plan = LogicalPlan::Values(Values { schema, values: rows });
        Ok(Selection { outputs: list_columns(&plan), labels, plan, order: Vec::new() })
    }
}
