//! What the rows of an import must satisfy by themselves and among each other, so that none fails after the first write.

use slotdb::json::JsonKey;
use slotdb::model::json::Document;
use slotdb::model::{Key, TableInfo, check_declared_fields};
use slotdb_import::SourceRow;

use crate::data::output::format_key;

/// A value that only one row may have.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum UniqueValue<'a> {
    RowKey(Key),
    IndexEntry { index_name: &'a str, entry_key: Key },
}

impl UniqueValue<'_> {
    pub fn describe(&self) -> String {
        match self {
            Self::RowKey(key) => format!("key {}", format_key(&JsonKey(key.clone()))),
            Self::IndexEntry { index_name, .. } => format!("values in unique index {index_name:?}"),
        }
    }
}

/// Fails if `row` does not fit a schema or an index of `table`. A row that has expired by `now_ms` is not written.
pub(super) fn list_unique_values<'a>(
    table: &'a TableInfo,
    row: &SourceRow,
    now_ms: u64,
) -> anyhow::Result<Vec<UniqueValue<'a>>> {
    let mut values = vec![UniqueValue::RowKey(row.key.clone())];
    if row.expires_at_ms.is_some_and(|time_ms| time_ms <= now_ms) {
        return Ok(values);
    }
    let add_line_number = |error| anyhow::anyhow!("line {}: {error}", row.line_number);
    let pending_fields = table.pending_schema.iter().filter(|schema| !schema.has_failed).map(|schema| &schema.fields);
    let mut document = Document::new(&row.value);
    for fields in pending_fields.chain([&table.declared_fields]) {
        check_declared_fields(fields, row.key.as_bytes(), &mut document).map_err(add_line_number)?;
    }
    for index in table.indexes.iter().filter(|index| index.is_ready) {
        let entry_key = index.create_entry_key(&row.key, &row.value).map_err(add_line_number)?;
        let entry_key = entry_key.filter(|_| index.is_unique);
        values.extend(entry_key.map(|entry_key| UniqueValue::IndexEntry { index_name: &index.name, entry_key }));
    }
    Ok(values)
}
