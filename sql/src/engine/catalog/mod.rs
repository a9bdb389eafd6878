//! The tables of `pg_catalog` and `information_schema`, as in a PostgreSQL database that has only the snapshot's tables.
//!
//! They are bound like any other table. A table or a column whose value would not be PostgreSQL's does not exist.

mod views;

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, Int32Array, RecordBatch, StringViewArray};
use datafusion::catalog::empty::EmptyTable;
use datafusion::catalog::{CatalogProviderList, MemTable, MemoryCatalogProviderList, SchemaProvider};
use datafusion::error::DataFusionError;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{PgCatalogSchemaProvider, PgCatalogStaticTables};
use views::VIEWS;

use super::binder::{Table, Tables};
use super::syntax::{EMPTY_TABLES, TABLE_LIST, parse_view};
use crate::error::Result;
use crate::functions::{FIRST_USER_OID, SqlType, get_type_oid, refuse};

/// A row for each column of each table. Reading it samples all tables.
const COLUMN_LIST: &str = "(columns)";
/// These describe what is built into PostgreSQL.
const BUILT_IN_TABLES: [&str; 5] = ["pg_am", "pg_collation", "pg_range", "pg_tablespace", "pg_type"];

/// An export of a new PostgreSQL database. Nothing else of that library is used, since it makes values up.
static EXPORT: LazyLock<Arc<dyn SchemaProvider>> = LazyLock::new(|| {
    let tables = Arc::new(PgCatalogStaticTables::try_new().expect("the tables are part of the program"));
    let catalogs: Arc<dyn CatalogProviderList> = Arc::new(MemoryCatalogProviderList::new());
    let schema = PgCatalogSchemaProvider::try_new(catalogs, tables, EmptyContextProvider);
    Arc::new(schema.expect("the tables are part of the program"))
});

pub fn is_catalog_name(name: &str) -> bool {
    name.starts_with("pg_") || name.starts_with("information_schema.") || name == TABLE_LIST
}

/// Adds the catalog's table `name` to `tables`, with the tables that it reads. `public` has the snapshot's tables.
pub async fn load_catalog_table(name: &str, public: &dyn SchemaProvider, tables: &mut Tables) -> Result<()> {
    let mut names = vec![name];
    while let Some(name) = names.pop() {
        if tables.contains_key(name) {
            continue;
        }
        let table = if let Some((_, dependencies, text)) = VIEWS.iter().find(|(view_name, ..)| *view_name == name) {
            names.extend(*dependencies);
            Table::View(parse_view(text)?)
        } else if name == TABLE_LIST {
            let (table_names, oids): (Vec<_>, Vec<_>) = assign_oids(public).into_iter().unzip();
            create_table([
                ("(oid)", Arc::new(Int32Array::from(oids))),
                ("(name)", Arc::new(StringViewArray::from(table_names))),
            ])?
        } else if name == COLUMN_LIST {
            create_column_list(public).await?
        } else if (BUILT_IN_TABLES.contains(&name) || EMPTY_TABLES.contains(&name))
            && let Some(table) = EXPORT.table(name).await?
        {
            Table::Provider(if EMPTY_TABLES.contains(&name) {
                Arc::new(EmptyTable::new(table.schema()))
            } else {
                table
            })
        } else {
            return refuse(format!("the catalog's table {name} is not supported"));
        };
        tables.insert(name.to_owned(), table);
    }
    Ok(())
}

/// Tools pass an id from one statement to the next, so it is a hash of the table's name.
fn assign_oids(public: &dyn SchemaProvider) -> Vec<(String, i32)> {
    let (mut names, mut oids) = (public.table_names(), HashSet::new());
    names.sort();
    Vec::from_iter(names.into_iter().map(|name| {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        let first_oid = FIRST_USER_OID + (hasher.finish() % (1 << 30)) as i32;
        (name, (first_oid..i32::MAX).find(|oid| oids.insert(*oid)).expect("there are fewer tables than ids"))
    }))
}

async fn create_column_list(public: &dyn SchemaProvider) -> Result<Table> {
    let (mut table_oids, mut positions, mut names, mut type_oids) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (table_name, table_oid) in assign_oids(public) {
        let schema = public.table(&table_name).await?.expect("the snapshot lists it").schema();
        for (position, field) in (1..).zip(schema.fields()) {
            table_oids.push(table_oid);
            positions.push(position);
            names.push(field.name().clone());
            type_oids.push(SqlType::from_arrow(field.data_type()).map(get_type_oid));
        }
    }
    create_table([
        ("table_oid", Arc::new(Int32Array::from(table_oids))),
        ("number", Arc::new(Int32Array::from(positions))),
        ("name", Arc::new(StringViewArray::from(names))),
        ("type_oid", Arc::new(Int32Array::from(type_oids))),
    ])
}

fn create_table<const N: usize>(columns: [(&str, ArrayRef); N]) -> Result<Table> {
    let batch = RecordBatch::try_from_iter(columns).map_err(DataFusionError::from)?;
    Ok(Table::Provider(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?)))
}
