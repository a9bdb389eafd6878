//! The clauses of a query.

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArg, FunctionArgExpr, GroupByExpr, Ident, LimitClause, ObjectName, OrderByKind, Query,
    Select, SelectFlavor, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier,
    TableFactor, TableFunctionArgs, UnaryOperator, Value, Values, WildcardAdditionalOptions,
};

use super::{refuse_if, remove_parentheses};
use crate::error::Result;
use crate::functions::refuse;

pub const SERIES_FUNCTION: &str = "generate_series";

/// PostgreSQL reads `(SELECT ... LIMIT 3) ORDER BY x` as one query, which sorts first.
pub fn merge_nested_query(query: &mut Query) -> Result<()> {
    fn merge_clause<T>(outer: &mut Option<T>, inner: Option<T>) -> Result<()> {
        refuse_if(
            outer.is_some() && inner.is_some(),
            "WITH, ORDER BY or LIMIT is both inside and outside the parentheses of a query",
        )?;
        *outer = outer.take().or(inner);
        Ok(())
    }
    while let SetExpr::Query(inner) = &mut *query.body {
        check_endings(inner)?;
        merge_clause(&mut query.with, inner.with.take())?;
        merge_clause(&mut query.order_by, inner.order_by.take())?;
        merge_clause(&mut query.limit_clause, inner.limit_clause.take())?;
        let empty_body = SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows: Vec::new() });
        *query.body = std::mem::replace(&mut *inner.body, empty_body);
    }
    Ok(())
}

fn check_endings(query: &Query) -> Result<()> {
    let Query {
        with: _,
        body: _,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    refuse_if(fetch.is_some(), "FETCH is not supported; use LIMIT")?;
    let has_other_clause = !locks.is_empty()
        || for_clause.is_some()
        || settings.is_some()
        || format_clause.is_some()
        || !pipe_operators.is_empty()
        || matches!(limit_clause, Some(LimitClause::OffsetCommaLimit { .. }))
        || matches!(limit_clause, Some(LimitClause::LimitOffset { limit_by, .. }) if !limit_by.is_empty())
        || order_by.as_ref().is_some_and(|order| {
            !matches!(&order.kind, OrderByKind::Expressions(keys) if keys.iter().all(|key| key.with_fill.is_none()))
        });
    refuse_if(has_other_clause, "a query can end only with ORDER BY, LIMIT and OFFSET")
}

/// A literal in ORDER BY, GROUP BY or DISTINCT ON must be a position.
fn check_key(key: &Expr) -> Result<()> {
    let (mut operand, mut is_negated) = (remove_parentheses(key), false);
    while let Expr::UnaryOp { op: UnaryOperator::Minus, expr } = operand {
        (operand, is_negated) = (remove_parentheses(expr), true);
    }
    let is_valid = match operand {
        Expr::Rollup(levels) => return levels.iter().flatten().try_for_each(check_key),
        Expr::Value(value) => match &value.value {
            Value::Number(text, _) => !is_negated && text.parse::<i32>().is_ok(),
            value => matches!(value, Value::Placeholder(_)),
        },
        _ => true,
    };
    refuse_if(!is_valid, &format!("the key {:.60} is a constant, but not a position", key.to_string()))
}

pub fn check_query(query: &mut Query) -> Result<()> {
    check_endings(query)?;
    let Query { with, body, order_by, .. } = query;
    if let Some(OrderByKind::Expressions(keys)) = order_by.as_ref().map(|order| &order.kind) {
        keys.iter().try_for_each(|key| check_key(&key.expr))?;
    }
    if let Some(with) = with {
        refuse_if(with.recursive, "WITH RECURSIVE is not supported; generate_series creates a sequence")?;
        with.cte_tables.iter_mut().try_for_each(|table| prepare_subquery(&mut table.query))?;
    }
    let mut operands = vec![&**body];
    while let Some(operand) = operands.pop() {
        match operand {
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                // EXCEPT and INTERSECT are semi-joins, which do not count duplicates.
                let is_supported = matches!(set_quantifier, SetQuantifier::None | SetQuantifier::Distinct)
                    || (*op, *set_quantifier) == (SetOperator::Union, SetQuantifier::All);
                refuse_if(
                    !is_supported || *op == SetOperator::Minus,
                    &format!("{op} {set_quantifier} is not supported"),
                )?;
                operands.extend([&**left, &**right]);
            }
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => {}
            _ => return refuse("slotdb-sql is read-only; a query consists of SELECT and VALUES"),
        }
    }
    Ok(())
}

fn prepare_subquery(query: &mut Query) -> Result<()> {
    merge_nested_query(query)?;
    // The operators above it run in parallel, whereas PostgreSQL passes the order on.
    let selects_first_rows = query.limit_clause.is_some()
        || query.body.as_select().is_some_and(|select| matches!(select.distinct, Some(Distinct::On(_))));
    let message =
        "ORDER BY in a subquery without LIMIT has no effect; move it to the outer query or into the aggregate";
    refuse_if(query.order_by.is_some() && !selects_first_rows, message)
}

pub fn check_select(select: &Select) -> Result<()> {
    refuse_if(select.into.is_some(), "slotdb-sql is read-only; SELECT INTO is not supported")?;
    let has_other_clause = select.select_modifiers.is_some()
        || select.top.is_some()
        || select.exclude.is_some()
        || select.prewhere.is_some()
        || select.qualify.is_some()
        || select.value_table_mode.is_some()
        || select.flavor != SelectFlavor::Standard
        || select.projection.is_empty()
        || !matches!(&select.group_by, GroupByExpr::Expressions(_, modifiers) if modifiers.is_empty())
        || !(select.lateral_views.is_empty() && select.connect_by.is_empty() && select.cluster_by.is_empty())
        || !(select.distribute_by.is_empty() && select.sort_by.is_empty());
    refuse_if(has_other_clause, "SELECT takes only DISTINCT, columns, FROM, WHERE, GROUP BY and HAVING")?;
    refuse_if(!select.named_window.is_empty(), "WINDOW is not supported; write each window after OVER")?;
    let is_null_test = |alias: &Ident| ["isnull", "notnull"].contains(&&*alias.value.to_ascii_lowercase());
    for item in &select.projection {
        match item {
            SelectItem::ExprWithAlias { alias, .. } if alias.quote_style.is_none() && is_null_test(alias) => {
                return refuse("write ISNULL as IS NULL, and NOTNULL as IS NOT NULL");
            }
            SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                return refuse(format!("the alias {alias} is a string; join strings with ||, or quote it with \""));
            }
            SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. } => {}
            SelectItem::Wildcard(options)
            | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options)
                if *options == WildcardAdditionalOptions::default() => {}
            _ => return refuse(format!("{item} is not supported")),
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &select.group_by {
        keys.iter().try_for_each(check_key)?;
    }
    if let Some(Distinct::On(keys)) = &select.distinct {
        keys.iter().try_for_each(check_key)?;
    }
    Ok(())
}

pub fn check_table(table: &mut TableFactor) -> Result<()> {
    match table {
        TableFactor::Table {
            version: None, with_ordinality: false, json_path: None, sample: None, with_hints, ..
        } if with_hints.is_empty() => Ok(()),
        TableFactor::Derived { lateral: false, subquery, sample: None, .. } => prepare_subquery(subquery),
        TableFactor::NestedJoin { alias: None, .. } => Ok(()),
        _ => refuse(format!(
            "FROM {:.60} is not supported; use tables, joins, subqueries without LATERAL and generate_series",
            table.to_string()
        )),
    }
}

pub fn parse_series_bounds(name: &ObjectName, arguments: &TableFunctionArgs) -> Result<[i64; 2]> {
    let bounds = arguments.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(value)))
            if let Value::Number(text, _) = &value.value =>
        {
            text.parse::<i64>().ok()
        }
        _ => None,
    });
    match bounds.collect::<Option<Vec<_>>>().as_deref() {
        Some(&[start, end]) if name.to_string().eq_ignore_ascii_case(SERIES_FUNCTION) => Ok([start, end]),
        _ => refuse("the only function in FROM is generate_series(start, end) of integer literals"),
    }
}
