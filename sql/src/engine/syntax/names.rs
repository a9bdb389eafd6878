//! The names of output columns, which depend on the syntax before it is rewritten.

use std::collections::{HashMap, HashSet};

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Ident, Select, SelectItem, TimezoneInfo, TrimWhereField, TypedString,
};

use super::remove_parentheses;

/// The name that PostgreSQL gives `expression` as an output column, unless [`get_default_name`] applies.
fn find_implicit_name(expression: &Expr) -> Option<String> {
    Some(match expression {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(names) => names.last()?.value.clone(),
        Expr::Nested(operand) | Expr::Cast { expr: operand, .. } | Expr::Case { else_result: Some(operand), .. } => {
            find_implicit_name(operand)?
        }
        Expr::Subquery(query) => find_item_name(query.body.as_select()?.projection.first()?)?,
        Expr::Function(call) => call.name.0.last()?.as_ident()?.value.to_ascii_lowercase(),
        Expr::Exists { negated: false, .. } => "exists".to_owned(),
        Expr::Extract { .. } => "extract".to_owned(),
        Expr::Ceil { .. } => "ceil".to_owned(),
        Expr::Floor { .. } => "floor".to_owned(),
        Expr::Position { .. } => "position".to_owned(),
        Expr::AtTimeZone { .. } => "timezone".to_owned(),
        Expr::Substring { shorthand, .. } => if *shorthand { "substr" } else { "substring" }.to_owned(),
        Expr::Trim { trim_where, .. } => get_trim_function(*trim_where).to_owned(),
        _ => return None,
    })
}

pub fn get_trim_function(side: Option<TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

fn get_default_name(expression: &Expr) -> &'static str {
    use DataType::*;
    match remove_parentheses(expression) {
        Expr::Case { .. } => "case",
        Expr::Interval(_) => "interval",
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => match data_type {
            Boolean | Bool => "bool",
            Int(_) | Integer(_) | Int4(_) => "int4",
            BigInt(_) | Int8(_) => "int8",
            Numeric(_) | Decimal(_) => "numeric",
            Text => "text",
            Varchar(_) => "varchar",
            Bytea => "bytea",
            Date => "date",
            Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => "timestamptz",
            Timestamp(..) => "timestamp",
            Interval { .. } => "interval",
            _ => "float8",
        },
        _ => "?column?",
    }
}

pub fn find_item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expression) => find_implicit_name(expression),
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.clone()),
        _ => None,
    }
}

/// Gives each expression without an alias two: the name by which the statement refers to it, and its title in a result.
/// A file needs distinct titles, so that of a computed column is its text unless its implicit name is unique.
pub fn name_columns(select: &mut Select) {
    let has_wildcard = select
        .projection
        .iter()
        .any(|item| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)));
    let mut counts = HashMap::<_, usize>::new();
    select.projection.iter().filter_map(find_item_name).for_each(|name| *counts.entry(name).or_default() += 1);
    let mut texts = HashSet::new();
    for (index, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expression) = item else { continue };
        let is_column = matches!(expression, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let name = find_implicit_name(expression);
        let title = name.clone().filter(|name| is_column || counts[name] == 1 && !has_wildcard);
        let title = title.unwrap_or_else(|| match format!("{:.200}", expression.to_string()) {
            text if texts.insert(text.clone()) => text,
            text => format!("{text} ({})", index + 1),
        });
        let name = name.unwrap_or_else(|| get_default_name(expression).to_owned());
        let aliases = [name, title].map(|alias| Ident::with_quote('"', alias)).into();
        *item = SelectItem::ExprWithAliases { expr: expression.clone(), aliases };
    }
}
