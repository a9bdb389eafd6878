//! What the names of a query refer to, by PostgreSQL's rules.

use std::cell::{Cell, RefCell};

use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::{Column, SchemaError, TableReference};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, Cte, Ident};

use crate::engine::{CATALOG_NAME, INFORMATION_SCHEMA, SCHEMA_NAME};
use crate::error::{ErrorKind, Result, SqlError};

/// The names of a column in a select list.
#[derive(Clone)]
pub struct Label {
    /// By which the statement refers to it.
    pub name: String,
    /// In the statement's result.
    pub title: String,
}

impl Label {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), title: name.to_owned() }
    }
}

/// A column of FROM.
#[derive(Clone)]
pub struct NamedColumn {
    pub table: Option<String>,
    pub label: Label,
    /// The column of the plan.
    pub field: FieldRef,
    /// USING has merged it with another one, so only `table.name` refers to it.
    pub is_merged: bool,
    /// Its table can have fields that were not sampled.
    pub is_stored: bool,
}

impl NamedColumn {
    pub fn to_expression(&self) -> Expr {
        Column::new_unqualified(self.field.name()).into()
    }
}

/// The names that one level of a statement defines.
#[derive(Clone, Copy, Default)]
pub struct Namespace<'a> {
    pub columns: &'a [NamedColumn],
    /// Each with whether it has been used.
    pub with_queries: &'a [(&'a Cte, Cell<bool>)],
    /// The subqueries of the select list and of the clauses after WHERE. Equal ones get one plan, so they are equal keys.
    pub subqueries: Option<&'a RefCell<Vec<(ast::Expr, Expr)>>>,
    pub outer: Option<&'a Namespace<'a>>,
}

impl<'a> Namespace<'a> {
    pub fn create_inner(&'a self, columns: &'a [NamedColumn]) -> Self {
        Self { columns, outer: Some(self), ..Self::default() }
    }

    fn list_levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |level| level.outer)
    }

    /// Returns the query, and the namespace of its definition.
    pub fn use_with_query(&self, name: &str) -> Option<(&'a Cte, Self)> {
        self.list_levels().find_map(|level| {
            let index = level.with_queries.iter().position(|(table, _)| table.alias.name.value == name)?;
            let (table, is_used) = &level.with_queries[index];
            is_used.set(true);
            Some((*table, Self { with_queries: &level.with_queries[..index], ..*level }))
        })
    }

    /// Whether the search for the column `name` passes a stored table that lacks it.
    pub fn has_table_without(&self, name: &str) -> bool {
        let has_name = |columns: &[NamedColumn]| columns.iter().any(|column| column.label.name == name);
        for level in self.list_levels() {
            let mut tables = level.columns.chunk_by(|first, second| first.table == second.table);
            if tables.any(|columns| columns[0].is_stored && !has_name(columns)) {
                return true;
            } else if has_name(level.columns) {
                break;
            }
        }
        false
    }

    pub fn resolve_column(&self, identifiers: &[Ident]) -> Result<Expr> {
        let (name, qualifier) = identifiers.split_last().expect("a name has a part");
        let table = (!qualifier.is_empty()).then(|| get_table_name(qualifier)).transpose()?;
        for (depth, level) in self.list_levels().enumerate() {
            match find_column(level.columns, table, &name.value)? {
                Some(column) if depth == 0 => return Ok(column.to_expression()),
                Some(NamedColumn { field, .. }) => {
                    let outer_field = field.as_ref().clone().with_nullable(true);
                    return Ok(Expr::OuterReferenceColumn(outer_field.into(), Column::new_unqualified(field.name())));
                }
                // A table hides an outer one of the same name.
                None if table.is_some() && level.columns.iter().any(|column| column.table.as_deref() == table) => break,
                None => {}
            }
        }
        Err(create_missing_column_error(self.columns, table, &name.value))
    }
}

pub fn create_missing_column_error(columns: &[NamedColumn], table: Option<&str>, name: &str) -> SqlError {
    let create_column = |table: Option<&str>, name: &str| Column::new(table.map(TableReference::bare), name);
    let valid_fields =
        columns.iter().map(|column| create_column(column.table.as_deref(), &column.label.name)).collect();
    let error = SchemaError::FieldNotFound { field: create_column(table, name).into(), valid_fields };
    DataFusionError::SchemaError(error.into(), None.into()).into()
}

pub fn find_column<'a>(columns: &'a [NamedColumn], table: Option<&str>, name: &str) -> Result<Option<&'a NamedColumn>> {
    let mut matches = columns.iter().filter(|column| {
        column.label.name == name && if table.is_some() { column.table.as_deref() == table } else { !column.is_merged }
    });
    match (matches.next(), matches.next()) {
        (_, Some(_)) => Err(ErrorKind::Planning.with_message(format!("the column name {name} is ambiguous"))),
        (column, None) => Ok(column),
    }
}

/// Removes the schema and the database from the name of a table.
pub fn get_table_name(identifiers: &[Ident]) -> Result<&str> {
    match Vec::from_iter(identifiers.iter().map(|part| &part.value[..]))[..] {
        [name] | [SCHEMA_NAME | INFORMATION_SCHEMA, name] | [CATALOG_NAME, SCHEMA_NAME | INFORMATION_SCHEMA, name] => {
            Ok(name)
        }
        ref parts => Err(create_missing_table_error(&parts.join("."))),
    }
}

pub fn create_missing_table_error(name: &str) -> SqlError {
    ErrorKind::Planning.with_message(format!("table '{name}' not found"))
}
