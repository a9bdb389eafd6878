//! A listing of tables, which in version 3 has no schemas and no included fields.

use crate::codec::{DecodeError, append_value, decode_value};
use crate::model::{IndexInfo, Name, TableInfo, TableOptions};

type Table = (Name, TableOptions, Vec<Index>);
type Index = (Name, Vec<String>, bool, bool, Option<String>);

/// Appends the tables that `fields` has in version 4 to `head`.
pub fn convert_tables(head: &[u8], fields: &[u8]) -> Option<Vec<u8>> {
    let convert_index =
        |index: IndexInfo| (index.name, index.paths, index.is_unique, index.is_ready, index.build_error);
    let convert_table =
        |table: TableInfo| (table.name, table.options, table.indexes.into_iter().map(convert_index).collect());
    let tables: Vec<Table> = decode_value::<Vec<TableInfo>>(fields).ok()?.into_iter().map(convert_table).collect();
    Some(append_value(&tables, head.to_vec()))
}

/// The inverse of [`convert_tables`].
pub fn restore_tables(head: &[u8], fields: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let restore_index = |(name, paths, is_unique, is_ready, build_error): Index| IndexInfo {
        name,
        paths,
        is_unique,
        is_ready,
        build_error,
        included_paths: Vec::new(),
    };
    let restore_table = |(name, options, indexes): Table| {
        let indexes = indexes.into_iter().map(restore_index).collect();
        TableInfo { name, options, indexes, declared_fields: Vec::new(), pending_schema: None }
    };
    let tables = Vec::from_iter(decode_value::<Vec<Table>>(fields)?.into_iter().map(restore_table));
    Ok(append_value(&tables, head.to_vec()))
}
