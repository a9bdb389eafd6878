//! The model of a scan's filters and fields.

use slotdb_format::model::{Condition, FieldFilter, Row, ScanOutput, Selection};

use super::evaluator::find_failure;
use super::tables::Index;
use super::{encode_document, parse_document};

/// Whether the entries of `index` have every field of `selection`, so that its scan reads no row.
pub fn is_covered(index: &Index, selection: Option<&Selection>) -> bool {
    let Some(Selection { filters, output }) = selection else { return false };
    let is_stored = |path: &String| *path == index.path || index.included_paths.contains(path);
    let covers_output = match output {
        ScanOutput::Rows => false,
        ScanOutput::Fields(paths) => paths.iter().all(|names| is_stored(&names[0])),
        ScanOutput::Count => true,
    };
    !index.included_paths.is_empty() && covers_output && filters.iter().all(|filter| is_stored(&filter.path))
}

/// The rows that pass a field check for each filter, with the selected fields.
pub fn select_rows(mut rows: Vec<Row>, selection: Option<&Selection>) -> Vec<Row> {
    let Some(Selection { filters, output }) = selection else { return rows };
    for FieldFilter { path, comparison, operand, .. } in filters.iter().cloned() {
        let condition = Condition::Field { path, comparison, operand };
        rows.retain(|row| find_failure(&condition, Some(row)).is_none());
    }
    if let ScanOutput::Fields(paths) = output {
        for row in &mut rows {
            let mut document = parse_document(&row.value);
            document.retain(|name, _| paths.iter().any(|names| names[0] == *name));
            row.value = encode_document(&document);
        }
    }
    rows
}
