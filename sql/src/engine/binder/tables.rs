//! FROM: tables, subqueries and joins.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::catalog::{TableFunctionArgs, TableProvider};
use datafusion::common::TableReference;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, SortExpr, lit};
use datafusion::sql::sqlparser::ast::{
    Cte, Ident, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableFunctionArgs as Arguments,
    TableWithJoins,
};

use super::names::{
    Label, NamedColumn, Namespace, create_missing_column_error, create_missing_table_error, find_column, get_table_name,
};
use super::{Binder, Scope, Selection, Table};
use crate::engine::INFORMATION_SCHEMA;
use crate::engine::operators::{create_filter, create_join, create_projection, list_columns, remove_duplicates};
use crate::engine::syntax::{SERIES_FUNCTION, parse_series_bounds};
use crate::error::{ErrorKind, Result};
use crate::functions::{SqlType, refuse};

pub struct Relation {
    pub plan: LogicalPlan,
    pub columns: Vec<NamedColumn>,
    /// See [`Selection::order`].
    pub order: Vec<SortExpr>,
}

impl Binder<'_> {
    pub(super) fn bind_from(&self, tables: &[TableWithJoins], outer: &Namespace<'_>) -> Result<Relation> {
        let Some((first_table, other_tables)) = tables.split_first() else {
            self.count_table()?;
            return Ok(Relation {
                plan: LogicalPlanBuilder::empty(true).build()?,
                columns: Vec::new(),
                order: Vec::new(),
            });
        };
        other_tables.iter().try_fold(self.bind_joins(first_table, outer)?, |left, table| {
            self.bind_join(left, self.bind_joins(table, outer)?, JoinType::Inner, &JoinConstraint::None, outer)
        })
    }

    fn bind_joins(&self, table: &TableWithJoins, outer: &Namespace<'_>) -> Result<Relation> {
        use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        table.joins.iter().try_fold(self.bind_table(&table.relation, outer)?, |left, join| {
            let (join_type, constraint) = match &join.join_operator {
                CrossJoin(constraint) | Join(constraint) | Inner(constraint) => (JoinType::Inner, constraint),
                Left(constraint) | LeftOuter(constraint) => (JoinType::Left, constraint),
                Right(constraint) | RightOuter(constraint) => (JoinType::Right, constraint),
                FullOuter(constraint) => (JoinType::Full, constraint),
                _ => return refuse(format!("{:.60} is not supported", join.to_string().trim())),
            };
            let is_cross_join = matches!(join.join_operator, CrossJoin(_));
            match (constraint, join_type) {
                (JoinConstraint::None, _) if is_cross_join => {}
                (JoinConstraint::On(_), _) | (JoinConstraint::Using(_), JoinType::Inner | JoinType::Left)
                    if !is_cross_join => {}
                _ => return refuse("write ON instead of NATURAL, and instead of USING in a RIGHT or FULL join"),
            }
            self.bind_join(left, self.bind_table(&join.relation, outer)?, join_type, constraint, outer)
        })
    }

    fn bind_join(
        &self,
        mut left: Relation,
        mut right: Relation,
        join_type: JoinType,
        constraint: &JoinConstraint,
        outer: &Namespace<'_>,
    ) -> Result<Relation> {
        let left_tables: HashSet<_> = left.columns.iter().filter_map(|column| column.table.as_ref()).collect();
        if let Some(table) =
            right.columns.iter().filter_map(|column| column.table.as_ref()).find(|table| left_tables.contains(table))
        {
            return Err(
                ErrorKind::Planning.with_message(format!("FROM has the table name {table} twice; use an alias"))
            );
        }
        let (mut columns, mut terms) = (Vec::new(), Vec::new());
        if let JoinConstraint::Using(names) = constraint {
            for name in names {
                let (left_key, right_key) =
                    (merge_column(&mut left.columns, name)?, merge_column(&mut right.columns, name)?);
                // The merged column is the left one, whereas PostgreSQL's has the common type.
                if left_key.field.data_type() != right_key.field.data_type() {
                    return refuse("the columns of USING differ in type or scale; cast them");
                }
                let key = self.check_key(left_key.to_expression(), &Scope { schema: left.plan.schema() })?;
                terms.push(key.eq(right_key.to_expression()));
                columns.push(NamedColumn { table: None, is_stored: false, ..left_key });
            }
        }
        columns.extend(left.columns.into_iter().chain(right.columns));
        let mut inputs = [left.plan, right.plan];
        let mut condition = match constraint {
            JoinConstraint::On(condition) => Some(self.resolve(condition, &outer.create_inner(&columns))?),
            _ => None,
        };
        // The subqueries of an inner join's condition can use both inputs.
        if let Some(condition) = condition.take_if(|_| join_type != JoinType::Inner) {
            terms.push(self.bind_predicate(&mut inputs, condition)?);
        }
        let [left, right] = inputs;
        let mut plan = LogicalPlan::Join(create_join(left, right, join_type, terms)?);
        let condition =
            condition.map(|condition| self.bind_predicate(std::slice::from_mut(&mut plan), condition)).transpose()?;
        Ok(Relation { plan: create_filter(plan, condition)?, columns, order: Vec::new() })
    }

    fn bind_table(&self, table: &TableFactor, outer: &Namespace<'_>) -> Result<Relation> {
        let mut is_stored = false;
        let (selection, name, alias) = match table {
            TableFactor::NestedJoin { table_with_joins, .. } => return self.bind_joins(table_with_joins, outer),
            TableFactor::Derived { subquery, alias, .. } => (self.bind_query(subquery, outer)?, None, alias),
            TableFactor::Table { name, args: Some(arguments), alias, .. } => {
                let column_name = alias.as_ref().map_or(SERIES_FUNCTION, |alias| &alias.name.value);
                (self.bind_series(name, arguments, column_name)?, Some(SERIES_FUNCTION.to_owned()), alias)
            }
            TableFactor::Table { name, alias, .. } => {
                let identifiers = list_identifiers(name);
                let name = get_table_name(&identifiers)?;
                let selection = match (identifiers.len() == 1).then(|| outer.use_with_query(name)).flatten() {
                    Some((table, namespace)) => self.bind_with_query(table, &namespace)?,
                    None => {
                        let key = match &identifiers[..] {
                            [.., schema, _] if schema.value == INFORMATION_SCHEMA => {
                                &format!("{INFORMATION_SCHEMA}.{name}")
                            }
                            _ => name,
                        };
                        match self.tables.get(key).ok_or_else(|| create_missing_table_error(key))? {
                            Table::Provider(table) => {
                                is_stored = true;
                                self.create_scan(name, table)?
                            }
                            Table::View(query) => self.bind_query(query, &Namespace::default())?,
                        }
                    }
                };
                (selection, Some(name.to_owned()), alias)
            }
            _ => return refuse(format!("FROM {:.60} is not supported", table.to_string())),
        };
        self.count_table()?;
        let table = alias.as_ref().map(|alias| alias.name.value.clone()).or(name);
        let selection = match alias {
            Some(alias) => rename_outputs(selection, alias)?,
            None => selection,
        };
        // Each output gets a column of its own, since ROLLUP can set one of two equal ones to NULL.
        let outputs = self.resolve_outputs(&selection)?.into_iter().zip(&selection.labels);
        let outputs = outputs.map(|(value, label)| value.alias(self.names.create_column(&label.name).name)).collect();
        let sort_columns = remove_duplicates(selection.order.iter().map(|key| key.expr.clone()));
        let plan = create_projection(selection.plan, [outputs, sort_columns].concat())?;
        let columns = selection.labels.into_iter().zip(plan.schema().fields());
        let columns = columns.map(|(label, field)| NamedColumn {
            table: table.clone(),
            label,
            field: field.clone(),
            is_merged: false,
            is_stored,
        });
        Ok(Relation { columns: columns.collect(), plan, order: selection.order })
    }

    /// Each use has a plan of its own.
    pub(super) fn bind_with_query(&self, table: &Cte, namespace: &Namespace<'_>) -> Result<Selection> {
        rename_outputs(self.bind_query(&table.query, namespace)?, &table.alias)
    }

    fn create_scan(&self, name: &str, table: &Arc<dyn TableProvider>) -> Result<Selection> {
        let plan =
            LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(table.clone()), None)?.build()?;
        let labels = plan.schema().fields().iter().map(|field| Label::new(field.name())).collect();
        let outputs = self.bind_all(list_columns(&plan), &Scope { schema: plan.schema() })?;
        Ok(Selection { outputs, labels, plan, order: Vec::new() })
    }

    /// DataFusion's series is always of `bigint`.
    fn bind_series(&self, name: &ObjectName, arguments: &Arguments, column_name: &str) -> Result<Selection> {
        let bounds = parse_series_bounds(name, arguments)?;
        let function = &self.state.table_functions()[SERIES_FUNCTION];
        let table = function.create_table_provider_with_args(TableFunctionArgs::new(&bounds.map(lit), self.state))?;
        let Selection { plan, mut outputs, .. } = self.create_scan(SERIES_FUNCTION, &table)?;
        let is_integer = bounds.iter().all(|bound| i32::try_from(*bound).is_ok());
        let sql_type = if is_integer { SqlType::Integer } else { SqlType::Bigint };
        let outputs: Vec<Expr> = vec![self.cast(outputs.remove(0), sql_type, &Scope { schema: plan.schema() })?];
        Ok(Selection { plan, outputs, labels: vec![Label::new(column_name)], order: Vec::new() })
    }
}

pub fn list_identifiers(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().map(|part| part.as_ident().cloned().unwrap_or_else(|| Ident::new(part.to_string()))).collect()
}

/// Returns the column of `columns` that USING names, and hides it from unqualified names.
fn merge_column(columns: &mut [NamedColumn], name: &ObjectName) -> Result<NamedColumn> {
    let [Ident { value: name, .. }] = &list_identifiers(name)[..] else {
        return Err(ErrorKind::Syntax.with_message(format!("USING takes column names, but has {name}")));
    };
    let key =
        find_column(columns, None, name)?.ok_or_else(|| create_missing_column_error(columns, None, name))?.clone();
    columns.iter_mut().filter(|column| column.label.name == *name).for_each(|column| column.is_merged = true);
    Ok(key)
}

fn rename_outputs(mut selection: Selection, alias: &TableAlias) -> Result<Selection> {
    if alias.columns.len() > selection.labels.len() || alias.columns.iter().any(|column| column.data_type.is_some()) {
        let message = format!("{alias} must have at most {} column names, without types", selection.labels.len());
        return Err(ErrorKind::Planning.with_message(message));
    }
    selection.labels.iter_mut().zip(&alias.columns).for_each(|(label, column)| *label = Label::new(&column.name.value));
    Ok(selection)
}
