//! The clauses of a query.

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArg, FunctionArgExpr, GroupByExpr, Ident, JoinConstraint, JoinOperator, LimitClause,
    OrderByKind, Query, Select, SelectFlavor, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator,
    SetQuantifier, TableAlias, TableFactor, TableWithJoins, Value, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::names::name_subquery_columns;
use super::{CALL_FUNCTION, refuse_if};
use crate::error::Result;
use crate::functions::refuse;

pub fn check_query(query: &mut Query) -> Result<()> {
    let Query { with, body, order_by, limit_clause, fetch, locks, for_clause, settings, format_clause, pipe_operators } =
        query;
    refuse_if(fetch.is_some(), "FETCH is not supported; use LIMIT")?;
    let has_other_clause = !locks.is_empty()
        || for_clause.is_some()
        || settings.is_some()
        || format_clause.is_some()
        || !pipe_operators.is_empty()
        || matches!(limit_clause, Some(LimitClause::OffsetCommaLimit { .. }))
        || order_by.as_ref().is_some_and(|order| !matches!(order.kind, OrderByKind::Expressions(_)));
    refuse_if(has_other_clause, "a query can end only with ORDER BY, LIMIT and OFFSET")?;
    if let Some(with) = with {
        refuse_if(with.recursive, "WITH RECURSIVE is not supported; generate_series creates a sequence")?;
        with.cte_tables.iter_mut().try_for_each(|table| prepare_subquery(&mut table.query))?;
    }
    let mut operands = vec![&**body];
    while let Some(operand) = operands.pop() {
        match operand {
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                // DataFusion plans EXCEPT and INTERSECT as semi-joins, which do not count duplicates.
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
    name_subquery_columns(&mut query.body);
    // DataFusion removes the sort, whereas PostgreSQL passes the order on.
    let selects_first_rows = query.limit_clause.is_some()
        || query.body.as_select().is_some_and(|select| matches!(select.distinct, Some(Distinct::On(_))));
    let message =
        "ORDER BY in a subquery without LIMIT has no effect; move it to the outer query or into the aggregate";
    refuse_if(query.order_by.is_some() && !selects_first_rows, message)
}

pub fn has_wildcard(select: &Select) -> bool {
    select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)))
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
    select.from.iter().try_for_each(|table| check_joins(table, has_wildcard(select)))
}

fn check_joins(table: &TableWithJoins, has_wildcard: bool) -> Result<()> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for relation in table.joins.iter().map(|join| &join.relation).chain([&table.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = relation {
            check_joins(table_with_joins, has_wildcard)?;
        }
    }
    // DataFusion does not merge the two columns of USING, but selects one, which can be on the side that is NULL.
    let admits_using = !has_wildcard
        && table.joins.iter().all(|join| !matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_)));
    table.joins.iter().try_for_each(|join| match &join.join_operator {
        CrossJoin(JoinConstraint::None) => Ok(()),
        Join(constraint)
        | Inner(constraint)
        | Left(constraint)
        | LeftOuter(constraint)
        | Right(constraint)
        | RightOuter(constraint)
        | FullOuter(constraint) => match constraint {
            JoinConstraint::On(_) => Ok(()),
            JoinConstraint::Using(_) if admits_using => Ok(()),
            _ => refuse("write ON instead of NATURAL, and instead of USING beside * or a RIGHT or FULL join"),
        },
        _ => refuse(format!("{:.60} is not supported", join.to_string().trim())),
    })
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

/// DataFusion's series is always of `bigint`, and its column is named `value`.
pub fn rewrite_series(table: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, alias, args: Some(arguments), .. } = table else { return Ok(()) };
    let bounds = arguments.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(value)))
            if let Value::Number(text, _) = &value.value =>
        {
            text.parse::<i64>().ok()
        }
        _ => None,
    });
    let is_series = name.to_string().eq_ignore_ascii_case("generate_series");
    let Some(&[start, end]) = bounds.collect::<Option<Vec<_>>>().as_deref().filter(|_| is_series) else {
        return refuse("the only function in FROM is generate_series(start, end) of integer literals");
    };
    let default_alias = TableAlias { explicit: true, name: "generate_series".into(), columns: Vec::new(), at: None };
    let alias = alias.take().unwrap_or(default_alias);
    let cast = if i32::try_from(start).is_ok() && i32::try_from(end).is_ok() { "::integer" } else { "::bigint" };
    let text = format!("SELECT {CALL_FUNCTION}('{cast}', value) AS value FROM generate_series({start}, {end})");
    let mut subquery = Parser::new(&PostgreSqlDialect {}).try_with_sql(&text)?.parse_query()?;
    if let SetExpr::Select(select) = &mut *subquery.body
        && let [SelectItem::ExprWithAlias { alias: column_name, .. }] = &mut select.projection[..]
    {
        *column_name = alias.name.clone();
    }
    *table = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
    Ok(())
}
