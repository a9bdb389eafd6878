//! The names of output columns, and the references to them.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, Visit, visit_expressions,
};

use super::refuse_if;
use crate::error::Result;

/// The name that PostgreSQL gives `expression` as an output column, unless it is `?column?` or a type's.
fn find_implicit_name(expression: &Expr) -> Option<String> {
    Some(match expression {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(names) => names.last()?.value.clone(),
        Expr::Nested(operand) | Expr::Cast { expr: operand, .. } | Expr::Case { else_result: Some(operand), .. } => {
            find_implicit_name(operand)?
        }
        Expr::Subquery(query) => find_item_name(query.body.as_select()?.projection.first()?)?,
        Expr::Function(call) => call.name.0.last()?.as_ident()?.value.to_ascii_lowercase(),
        Expr::Extract { .. } => "extract".to_owned(),
        Expr::Ceil { .. } => "ceil".to_owned(),
        Expr::Floor { .. } => "floor".to_owned(),
        Expr::Position { .. } => "position".to_owned(),
        Expr::AtTimeZone { .. } => "timezone".to_owned(),
        Expr::Substring { shorthand, .. } => if *shorthand { "substr" } else { "substring" }.to_owned(),
        _ => return None,
    })
}

fn find_item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expression) => find_implicit_name(expression),
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.clone()),
        _ => None,
    }
}

fn is_column(expression: &Expr) -> bool {
    matches!(expression, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

fn collect_names(syntax: &impl Visit) -> HashSet<String> {
    let mut names = HashSet::new();
    let _ = visit_expressions(syntax, |expression| {
        names.extend(Some(expression).filter(|expression| is_column(expression)).and_then(find_implicit_name));
        ControlFlow::<()>::Continue(())
    });
    names
}

/// Inside an expression, PostgreSQL takes a name for an input column, and DataFusion for an alias.
fn check_alias_uses(select: &Select, syntax: &impl Visit) -> Result<()> {
    let aliases = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr: Expr::Identifier(name), alias } if name.value == alias.value => None,
        SelectItem::ExprWithAlias { alias, .. } => Some(&alias.value),
        _ => None,
    });
    let aliases = HashSet::<_>::from_iter(aliases);
    let result = visit_expressions(syntax, |part| match part {
        Expr::Identifier(name) if aliases.contains(&name.value) => ControlFlow::Break(name.value.clone()),
        _ => ControlFlow::Continue(()),
    });
    let Some(name) = result.break_value() else { return Ok(()) };
    refuse_if(
        true,
        &format!("{name} is an alias, but is used in an expression; write table.{name}, or rename the alias"),
    )
}

/// Makes each key of ORDER BY and DISTINCT ON refer to what it does in PostgreSQL.
pub fn resolve_sort_keys(query: &mut Query) -> Result<()> {
    let mut keys = match query.order_by.as_mut().map(|order| &mut order.kind) {
        Some(OrderByKind::Expressions(keys)) => Vec::from_iter(keys.iter_mut().map(|key| &mut key.expr)),
        _ => Vec::new(),
    };
    let SetExpr::Select(select) = &mut *query.body else {
        let is_simple = keys.iter().all(|key| matches!(key, Expr::Identifier(_) | Expr::Value(_)));
        return refuse_if(!is_simple, "ORDER BY after UNION, VALUES or parentheses takes only names and positions");
    };
    keys.iter_mut().try_for_each(|key| resolve_key(select, key))?;
    let names = collect_names(&Vec::from_iter(keys.into_iter().map(|key| key.clone())));
    add_aliases(select, |name| !names.contains(name), false);
    Ok(())
}

fn resolve_key(select: &Select, key: &mut Expr) -> Result<()> {
    while let Expr::Nested(operand) = key {
        *key = (**operand).clone();
    }
    let Expr::Identifier(name) = key else { return check_alias_uses(select, key) };
    let differs_in_case = |other: String| other != name.value && other.eq_ignore_ascii_case(&name.value);
    let is_unclear =
        name.quote_style.is_none() && select.projection.iter().filter_map(find_item_name).any(differs_in_case);
    refuse_if(is_unclear, &format!("{name} differs from the name of an output column only in case; quote it"))?;
    let mut items = select.projection.iter().filter(|item| find_item_name(item).as_ref() == Some(&name.value));
    let (item, is_ambiguous) = (items.next(), items.next().is_some());
    refuse_if(is_ambiguous, &format!("several output columns are named {name}; rename them with AS"))?;
    if let Some(SelectItem::UnnamedExpr(expression)) = item {
        check_alias_uses(select, expression)?;
        *key = expression.clone();
    }
    Ok(())
}

/// Gives the columns of a subquery in FROM their implicit names, since the outer query can refer to them.
pub fn name_subquery_columns(body: &mut SetExpr) {
    match body {
        SetExpr::Select(select) => add_aliases(select, |_| true, true),
        SetExpr::Query(query) => name_subquery_columns(&mut query.body),
        SetExpr::SetOperation { left, .. } => name_subquery_columns(left),
        _ => {}
    }
}

pub fn name_columns(select: &mut Select) -> Result<()> {
    add_aliases(select, |_| true, false);
    check_alias_uses(select, &select.having)?;
    if let GroupByExpr::Expressions(keys, _) = &select.group_by {
        let mut expressions = keys.iter().filter(|key| !matches!(key, Expr::Identifier(_)));
        expressions.try_for_each(|key| check_alias_uses(select, key))?;
    }
    if let Some(Distinct::On(mut keys)) = select.distinct.clone() {
        refuse_if(keys.iter().any(|key| matches!(key, Expr::Value(_))), "DISTINCT ON takes no positions")?;
        keys.iter_mut().try_for_each(|key| resolve_key(select, key))?;
        select.distinct = Some(Distinct::On(keys));
    }
    Ok(())
}

/// A computed column gets its implicit name if that is unique and hides no input column, and otherwise its text.
fn add_aliases(select: &mut Select, is_unused: impl Fn(&str) -> bool, may_hide_input: bool) {
    let has_wildcard = super::clauses::has_wildcard(select);
    let input_names = if may_hide_input { HashSet::new() } else { collect_names(select) };
    let mut counts = HashMap::<_, usize>::new();
    select.projection.iter().filter_map(find_item_name).for_each(|name| *counts.entry(name).or_default() += 1);
    let mut texts = HashSet::new();
    for (index, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expression) = item else { continue };
        if is_column(expression) {
            continue;
        }
        let name = find_implicit_name(expression)
            .filter(|name| counts[name] == 1 && !has_wildcard && !input_names.contains(name) && is_unused(name));
        let name = name.unwrap_or_else(|| match format!("{:.200}", expression.to_string()) {
            text if texts.insert(text.clone()) => text,
            text => format!("{text} ({})", index + 1),
        });
        *item = SelectItem::ExprWithAlias { expr: expression.clone(), alias: Ident::with_quote('"', name) };
    }
}
