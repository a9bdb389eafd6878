//! Rewrites or refuses the syntax to which DataFusion gives another meaning than PostgreSQL.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Distinct, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgumentList,
    FunctionArguments, Ident, JoinConstraint, JoinOperator, OrderByKind, Query, Select, SelectItem, SetExpr,
    SetOperator, SetQuantifier, TableFactor, TableWithJoins, UnaryOperator, Value, Visit, VisitorMut,
    visit_expressions, visit_relations,
};

use super::macros::Macro;

/// Breaks with the reason for a refusal.
#[derive(Default)]
pub struct DialectRewriter {
    /// The `WITH` queries that call a volatile function, directly or through another one.
    volatile_tables: Vec<String>,
}

const VOLATILE_FUNCTIONS: [&str; 3] = ["rand", "random", "uuid"];

impl DialectRewriter {
    /// DataFusion evaluates a `WITH` query for each use, and PostgreSQL once.
    fn check_volatile_tables(&mut self, query: &Query) -> Outcome {
        let Some(with) = &query.with else { return ControlFlow::Continue(()) };
        for table in &with.cte_tables {
            let name = &table.alias.name.value;
            let self_reference_count = count_references(&table.query, name);
            let reads_volatile_table = self.volatile_tables.iter().any(|name| count_references(&table.query, name) > 0);
            let reason = "a WITH query that calls random or uuid cannot be used twice, or in a recursive query";
            refuse_if(reads_volatile_table && with.recursive && self_reference_count > 0, reason)?;
            if reads_volatile_table || has_volatile_call(&table.query) {
                refuse_if(count_references(query, name) - self_reference_count > 1, reason)?;
                self.volatile_tables.push(name.clone());
            }
        }
        ControlFlow::Continue(())
    }
}

fn has_volatile_call(query: &Query) -> bool {
    let is_volatile = |call: &Function| {
        VOLATILE_FUNCTIONS.iter().any(|name| call.name.to_string().trim_matches('"').eq_ignore_ascii_case(name))
    };
    let result = visit_expressions(query, |expression| match expression {
        Expr::Function(call) if is_volatile(call) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    result.is_break()
}

fn count_references(syntax: &impl Visit, table_name: &str) -> usize {
    let mut reference_count = 0;
    let _ = visit_relations(syntax, |relation| {
        let is_match =
            matches!(&relation.0[..], [part] if part.as_ident().is_some_and(|name| name.value == table_name));
        reference_count += usize::from(is_match);
        ControlFlow::<()>::Continue(())
    });
    reference_count
}

type Outcome = ControlFlow<&'static str>;

impl VisitorMut for DialectRewriter {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> Outcome {
        query.with.iter().flat_map(|with| &with.cte_tables).try_for_each(|table| check_subquery_order(&table.query))?;
        check_order_aliases(query)?;
        self.check_volatile_tables(query)?;
        let mut operands = vec![&*query.body];
        while let Some(operand) = operands.pop() {
            if let SetExpr::SetOperation { op, set_quantifier, left, right } = operand {
                // DataFusion plans them as semi-joins, which do not count duplicates.
                let is_multiset = *op != SetOperator::Union && *set_quantifier == SetQuantifier::All;
                refuse_if(is_multiset, "EXCEPT ALL and INTERSECT ALL are not supported")?;
                operands.extend([&**left, &**right]);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> Outcome {
        let is_null_test = |alias: &Ident| ["isnull", "notnull"].contains(&&*alias.value.to_ascii_lowercase());
        let has_null_test = iter_aliases(select).any(|(_, alias)| alias.quote_style.is_none() && is_null_test(alias));
        refuse_if(has_null_test, "write ISNULL as IS NULL, and NOTNULL as IS NOT NULL")?;
        let has_wildcard = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
        select.from.iter().try_for_each(|table| check_merged_columns(table, has_wildcard))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> Outcome {
        match table {
            // DataFusion ignores it.
            TableFactor::Table { sample: Some(_), .. } => ControlFlow::Break("TABLESAMPLE is not supported"),
            TableFactor::Derived { subquery, .. } => check_subquery_order(subquery),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> Outcome {
        check_expression(expression)?;
        *expression = rewrite_expression(std::mem::replace(expression, Expr::value(Value::Null)));
        ControlFlow::Continue(())
    }
}

fn refuse_if(condition: bool, reason: &'static str) -> Outcome {
    if condition { ControlFlow::Break(reason) } else { ControlFlow::Continue(()) }
}

fn iter_aliases(select: &Select) -> impl Iterator<Item = (&Expr, &Ident)> {
    select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, alias)),
        _ => None,
    })
}

/// DataFusion removes the sort, whereas PostgreSQL passes the order on.
fn check_subquery_order(query: &Query) -> Outcome {
    let selects_first_rows = query.limit_clause.is_some()
        || query.body.as_select().is_some_and(|select| matches!(select.distinct, Some(Distinct::On(_))));
    let reason = "ORDER BY in a subquery without LIMIT has no effect; move it to the outer query or into the aggregate";
    refuse_if(query.order_by.is_some() && !selects_first_rows, reason)
}

/// Inside an expression of ORDER BY, PostgreSQL takes a name for an input column, and DataFusion for an alias.
fn check_order_aliases(query: &Query) -> Outcome {
    let (Some(select), Some(OrderByKind::Expressions(keys))) =
        (query.body.as_select(), query.order_by.as_ref().map(|order| &order.kind))
    else {
        return ControlFlow::Continue(());
    };
    let is_named = |expression: &Expr, name: &Ident| match expression {
        Expr::Identifier(identifier) => identifier.value == name.value,
        _ => false,
    };
    keys.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_))).try_for_each(|key| {
        visit_expressions(&key.expr, |part| {
            let is_alias = iter_aliases(select).any(|(item, alias)| is_named(part, alias) && !is_named(item, alias));
            refuse_if(is_alias, "an expression in ORDER BY names an alias; use the alias alone, or qualify the column")
        })
    })
}

/// DataFusion does not merge the two columns of USING, but selects one, which can be on the side that is NULL.
fn check_merged_columns(table: &TableWithJoins, has_wildcard: bool) -> Outcome {
    use JoinOperator::{FullOuter, Left, LeftOuter, Right, RightOuter};
    for relation in table.joins.iter().map(|join| &join.relation).chain([&table.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = relation {
            check_merged_columns(table_with_joins, has_wildcard)?;
        }
    }
    let is_affected = table.joins.iter().any(|join| {
        let constraint = match &join.join_operator {
            Right(constraint) | RightOuter(constraint) | FullOuter(constraint) => constraint,
            Left(constraint) | LeftOuter(constraint) if has_wildcard => constraint,
            _ => return false,
        };
        matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural)
    });
    refuse_if(is_affected, "write ON instead of USING or NATURAL in a RIGHT or FULL join, and in a LEFT join with *")
}

fn check_expression(expression: &Expr) -> Outcome {
    use BinaryOperator::{And, Or, PGExp};
    use DataType::{Char, CharVarying, Character, CharacterVarying, Timestamp, Varchar};
    let is_row = |operand: &Expr| matches!(operand, Expr::Tuple(_));
    let get_operator = |operand: &Expr| match operand {
        Expr::BinaryOp { op, .. } => Some(op.clone()),
        _ => None,
    };
    ControlFlow::Break(match expression {
        // The parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`.
        Expr::IsDistinctFrom(_, right) | Expr::IsNotDistinctFrom(_, right)
            if matches!(get_operator(right), Some(And | Or)) =>
        {
            "put parentheses around an IS DISTINCT FROM comparison that AND or OR follows"
        }
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if get_operator(expr) == Some(PGExp) => {
            "put parentheses into -a ^ b"
        }
        // DataFusion compares rows as structs, in which NULL is a value.
        Expr::BinaryOp { left: operand, .. }
        | Expr::InList { expr: operand, .. }
        | Expr::Between { expr: operand, .. }
        | Expr::IsNull(operand)
        | Expr::IsNotNull(operand)
            if is_row(operand) =>
        {
            "a comparison of rows is not supported; compare their columns"
        }
        // DataFusion takes the pattern for an unanchored regular expression.
        Expr::SimilarTo { .. } => "SIMILAR TO is not supported; use LIKE or ~",
        Expr::Cast {
            data_type:
                Char(_)
                | Character(_)
                | Varchar(Some(_))
                | CharVarying(Some(_))
                | CharacterVarying(Some(_))
                | Timestamp(Some(..6), _),
            ..
        } => "a cast that shortens text or a time is not supported; use left or date_trunc",
        _ => return ControlFlow::Continue(()),
    })
}

fn rewrite_expression(expression: Expr) -> Expr {
    use DataType::{BigInt, Decimal, Int, Int2, Int4, Int8, Integer, Numeric, SmallInt};
    match expression {
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type: Numeric(ExactNumberInfo::None) | Decimal(ExactNumberInfo::None),
            ..
        } => call_macro(Macro::CastNumeric, [*expr]),
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type:
                data_type @ (Numeric(_) | Decimal(_) | SmallInt(_) | Int(_) | Integer(_) | BigInt(_) | Int2(_) | Int4(_)
                | Int8(_)),
            ..
        } => call_macro(Macro::CastNumber, [*expr, create_cast(Expr::value(Value::Null), data_type)]),
        Expr::AtTimeZone { timestamp, time_zone } => call_macro(Macro::AtTimeZone, [*timestamp, *time_zone]),
        Expr::Extract { field, expr, .. } => {
            let part = field.to_string().trim_matches('\'').to_owned();
            call_macro(Macro::Extract, [Expr::value(Value::SingleQuotedString(part)), *expr])
        }
        // DataFusion's ranks are unsigned, and so become decimals beside any other integer.
        Expr::Function(function)
            if ["row_number", "rank", "dense_rank", "ntile"]
                .contains(&&*function.name.to_string().to_ascii_lowercase()) =>
        {
            create_cast(Expr::Function(function), BigInt(None))
        }
        expression => expression,
    }
}

fn create_cast(operand: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(operand), data_type, array: false, format: None }
}

fn call_macro(kind: Macro, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(argument.into())).collect();
    Expr::Function(Function {
        name: Ident::new(kind.get_name()).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
