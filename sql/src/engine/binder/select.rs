//! One SELECT, in the order in which its clauses apply.

use std::cell::RefCell;

use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use datafusion::sql::sqlparser::ast::{Distinct, OrderByExpr, Select, SelectItem, SelectItemQualifiedWildcardKind};

use super::grouping::is_literal;
use super::names::{Label, NamedColumn, Namespace, create_missing_table_error, get_table_name};
use super::references::create_sort_key;
use super::row_ids::append_row_ids;
use super::tables::{Relation, list_identifiers};
use super::{Binder, MAX_COLUMN_COUNT, Scope, Selection, check_list_length};
use crate::engine::operators::{create_filter, has_all_columns, remove_duplicates};
use crate::error::{ErrorKind, Result};
use crate::functions::{SqlType, refuse};

impl Binder<'_> {
    pub(super) fn bind_select(
        &self,
        select: &Select,
        order: &[OrderByExpr],
        outer: &Namespace<'_>,
    ) -> Result<Selection> {
        let Relation { mut plan, columns, order: mut input_order } = self.bind_from(&select.from, outer)?;
        let namespace = &outer.create_inner(&columns);
        if let Some(condition) = &select.selection {
            plan = self.bind_where(plan, self.resolve(condition, namespace)?)?;
        }
        let subqueries = RefCell::default();
        let namespace = &Namespace { subqueries: Some(&subqueries), ..*namespace };
        // The outputs come first in `values`, and then the keys that are not among them.
        let (labels, mut values) = self.resolve_items(&select.projection, namespace)?;
        let mut add_key = |key| {
            let key = self.resolve_sort_key(key, &labels, &values[..labels.len()], namespace)?;
            let index = values.iter().position(|value| *value == key).unwrap_or_else(|| {
                values.push(key);
                values.len() - 1
            });
            check_list_length("a select list with its sort keys", values.len(), MAX_COLUMN_COUNT).map(|()| index)
        };
        let sort_indexes = order.iter().map(|key| add_key(&key.expr)).collect::<Result<Vec<_>>>()?;
        let distinct_indexes = match &select.distinct {
            Some(Distinct::On(keys)) => keys.iter().map(add_key).collect::<Result<Vec<_>>>()?,
            _ => Vec::new(),
        };
        plan = self.bind_grouping(plan, select, &labels, &mut values, &input_order, namespace)?;
        if !input_order.iter().all(|key| has_all_columns(plan.schema(), &key.expr)) {
            input_order.clear();
        }
        plan = self.bind_windows(plan, &mut values, &input_order)?;
        self.join_subqueries(std::slice::from_mut(&mut plan), &mut values)?;
        let mut values = self.bind_all(values, &Scope { schema: plan.schema() })?;
        if order.is_empty() && matches!(select.distinct, None | Some(Distinct::All)) {
            return Ok(Selection {
                plan: self.create_sort(plan, input_order.clone())?,
                outputs: values,
                labels,
                order: input_order,
            });
        }
        // A literal that is not a key stays, since a set operation can still decide its type.
        let is_key = |index| {
            select.distinct == Some(Distinct::Distinct)
                || sort_indexes.contains(&index)
                || distinct_indexes.contains(&index)
        };
        let computed_values =
            values.iter_mut().enumerate().filter(|(index, value)| is_key(*index) || !is_literal(value));
        let computed_values = Vec::from_iter(computed_values.map(|(_, value)| value));
        let scope = &Scope { schema: plan.schema() };
        let typed_values = computed_values.iter().map(|value| self.resolve_literal(Expr::clone(value), scope));
        let typed_values = typed_values.collect::<Result<Vec<_>>>()?;
        let value_columns = self.names.append_columns(&mut plan, typed_values)?;
        computed_values.into_iter().zip(value_columns).for_each(|(value, column)| *value = column.into());
        let mut sort_keys = Vec::from_iter(
            sort_indexes.iter().zip(order).map(|(index, key)| create_sort_key(values[*index].clone(), key)),
        );
        match &select.distinct {
            Some(Distinct::Distinct) if values.len() > labels.len() => {
                return Err(
                    ErrorKind::Planning.with_message("with DISTINCT, each key of ORDER BY must be in the select list")
                );
            }
            Some(Distinct::Distinct) => plan = self.create_distinct(plan, values.clone(), Vec::new())?,
            Some(Distinct::On(_)) => {
                let prefix_length = sort_indexes.iter().take_while(|index| distinct_indexes.contains(index)).count();
                let is_prefix = distinct_indexes.iter().all(|index| sort_indexes[..prefix_length].contains(index));
                if prefix_length < order.len() && !is_prefix {
                    return Err(ErrorKind::Planning.with_message("ORDER BY must start with the keys of DISTINCT ON"));
                }
                let keys = distinct_indexes.iter().map(|index| values[*index].clone()).collect();
                plan = self.select_first_rows(
                    plan,
                    keys,
                    [sort_keys.split_off(prefix_length), input_order].concat(),
                    &mut values[..labels.len()],
                )?;
            }
            _ => {}
        }
        values.truncate(labels.len());
        Ok(Selection { plan: self.create_sort(plan, sort_keys.clone())?, outputs: values, labels, order: sort_keys })
    }

    /// Also for HAVING.
    pub(super) fn bind_where(&self, mut input: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let condition = self.bind_predicate(std::slice::from_mut(&mut input), condition)?;
        create_filter(input, Some(condition))
    }

    fn resolve_items(&self, items: &[SelectItem], namespace: &Namespace<'_>) -> Result<(Vec<Label>, Vec<Expr>)> {
        let expand_wildcard = |is_selected: &dyn Fn(&NamedColumn) -> bool| {
            let columns = namespace.columns.iter().filter(|column| is_selected(column));
            Vec::from_iter(columns.map(|column| (column.label.clone(), column.to_expression())))
        };
        let mut outputs = Vec::new();
        for item in items {
            outputs.extend(match item {
                SelectItem::ExprWithAlias { expr, alias } => {
                    vec![(Label::new(&alias.value), self.resolve(expr, namespace)?)]
                }
                SelectItem::ExprWithAliases { expr, aliases } if let [name, title] = &aliases[..] => {
                    vec![(
                        Label { name: name.value.clone(), title: title.value.clone() },
                        self.resolve(expr, namespace)?,
                    )]
                }
                SelectItem::Wildcard(_) if !namespace.columns.is_empty() => {
                    expand_wildcard(&|column| !column.is_merged)
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    let identifiers = list_identifiers(name);
                    let table = get_table_name(&identifiers)?;
                    let columns = expand_wildcard(&|column| column.table.as_deref() == Some(table));
                    if columns.is_empty() {
                        return Err(create_missing_table_error(table));
                    }
                    columns
                }
                _ => return refuse(format!("SELECT {item} is not supported here")),
            });
            check_list_length("a select list", outputs.len(), MAX_COLUMN_COUNT)?;
        }
        Ok(outputs.into_iter().unzip())
    }

    /// DISTINCT ON. Replaces each of `outputs`, which are literals or columns of `input`, with a column of the result.
    fn select_first_rows(
        &self,
        mut input: LogicalPlan,
        keys: Vec<Expr>,
        mut order: Vec<SortExpr>,
        outputs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        self.bind_sort_keys(&mut order, &Scope { schema: input.schema() })?;
        // The first of tied rows is chosen.
        order.push(append_row_ids(&mut input, &self.names)?.sort(true, false));
        let mut calls = Vec::new();
        for value in remove_duplicates(outputs.to_vec()).into_iter().filter(|value| !is_literal(value)) {
            // The floats -0 and 0 are one key.
            if keys.contains(&value) && (Scope { schema: input.schema() }).get_type(&value)? != Some(SqlType::Float) {
                continue;
            }
            let column = self.names.create_column("first");
            outputs.iter_mut().filter(|output| **output == value).for_each(|output| *output = column.clone().into());
            calls.push(first_value(value, order.clone()).alias(column.name));
        }
        self.create_distinct(input, keys, calls)
    }
}
