//! Tools ask the catalog for kinds of objects that slotdb does not have, with arrays and functions that are not
//! supported. No expression of such a query is ever evaluated, so it can be replaced with one that has no rows.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, JoinOperator, Query, SelectItem, SetExpr, SetOperator, TableFactor, TableWithJoins,
    Value, Visit, Visitor,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::names::find_item_name;

pub const EMPTY_TABLES: [&str; 22] = [
    "pg_attrdef",
    "pg_constraint",
    "pg_depend",
    "pg_description",
    "pg_enum",
    "pg_event_trigger",
    "pg_foreign_data_wrapper",
    "pg_foreign_server",
    "pg_foreign_table",
    "pg_index",
    "pg_inherits",
    "pg_matviews",
    "pg_partitioned_table",
    "pg_policy",
    "pg_publication",
    "pg_publication_namespace",
    "pg_publication_rel",
    "pg_rewrite",
    "pg_sequence",
    "pg_statistic_ext",
    "pg_trigger",
    "pg_views",
];
/// Besides those of `pg_catalog` whose names start with `pg_`, the functions that are known not to be aggregates.
const SCALAR_FUNCTIONS: [&str; 8] = [
    "array",
    "coalesce",
    "generate_subscripts",
    "json_build_object",
    "pg_catalog.array_to_string",
    "pg_catalog.format_type",
    "information_schema._pg_expandarray",
    "unnest",
];

/// Does nothing unless `query` is known to have no rows. The columns of the replacement are of the type `text`.
pub fn replace_empty_query(query: &mut Query) {
    let Some(items) = find_empty_select_list(&query.body).filter(|_| !has_aggregate(&query.order_by)) else { return };
    let items = items.iter().map(|item| {
        let alias = Ident::with_quote('"', find_item_name(item).unwrap_or_else(|| "?column?".to_owned()));
        SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias }
    });
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1 WHERE false");
    let mut replacement = parser.and_then(|mut parser| parser.parse_query()).expect("the text is valid");
    if let SetExpr::Select(select) = &mut *replacement.body {
        select.projection = items.collect();
    }
    *query = *replacement;
}

fn find_empty_select_list(body: &SetExpr) -> Option<&[SelectItem]> {
    match body {
        SetExpr::SetOperation { op: SetOperator::Union, left, right, .. } => {
            find_empty_select_list(right).and(find_empty_select_list(left))
        }
        SetExpr::Select(select) => {
            let has_one_group = match &select.group_by {
                GroupByExpr::Expressions(keys, _) if keys.is_empty() => {
                    select.having.is_some() || has_aggregate(&select.projection)
                }
                GroupByExpr::Expressions(keys, _) => {
                    !keys.iter().any(|key| matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
                }
                GroupByExpr::All(_) => true,
            };
            let has_wildcard = select
                .projection
                .iter()
                .any(|item| !matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. }));
            let is_filtered = select.selection == Some(Expr::value(Value::Boolean(false)));
            let is_empty = is_filtered || select.from.iter().any(is_empty_join);
            (is_empty && !has_one_group && !has_wildcard).then_some(&select.projection)
        }
        _ => None,
    }
}

fn is_empty_join(table: &TableWithJoins) -> bool {
    use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
    table.joins.iter().fold(is_empty_table(&table.relation), |is_empty, join| match join.join_operator {
        Join(_) | Inner(_) | CrossJoin(_) => is_empty || is_empty_table(&join.relation),
        Left(_) | LeftOuter(_) => is_empty,
        _ => false,
    })
}

fn is_empty_table(table: &TableFactor) -> bool {
    match table {
        TableFactor::Table { name, args: None, .. } => EMPTY_TABLES.contains(&&*name.to_string()),
        TableFactor::Derived { subquery, .. } => {
            !has_aggregate(&subquery.order_by) && find_empty_select_list(&subquery.body).is_some()
        }
        _ => false,
    }
}

/// Whether `syntax` can have an aggregate outside its subqueries.
fn has_aggregate(syntax: &impl Visit) -> bool {
    struct AggregateFinder {
        query_depth: usize,
    }

    impl Visitor for AggregateFinder {
        type Break = ();

        fn pre_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
            self.query_depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
            self.query_depth -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
            let is_scalar = |name: String| name.starts_with("pg_catalog.pg_") || SCALAR_FUNCTIONS.contains(&&*name);
            match expression {
                Expr::Function(call) if self.query_depth == 0 && !is_scalar(call.name.to_string()) => {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }

    syntax.visit(&mut AggregateFinder { query_depth: 0 }).is_break()
}
