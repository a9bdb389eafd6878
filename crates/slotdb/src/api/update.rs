//! The fields of an update that a caller gives as a map, whose order not every language keeps.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use slotdb_format::model::FieldUpdate;

use crate::InvalidInput;

/// Sets the paths to their JSON texts in sorted order, so that an idempotency key recognizes the update from any
/// client, and then removes `removed_paths`. Refuses a path that a later one would overwrite, which sorting would change.
pub fn create_field_updates(
    fields: impl IntoIterator<Item = (String, Bytes)>,
    removed_paths: impl IntoIterator<Item = String>,
) -> Result<Vec<FieldUpdate>, InvalidInput> {
    let mut sorted_fields = BTreeMap::<String, Bytes>::new();
    for (path, text) in fields {
        let prefix = format!("{path}.");
        let child = sorted_fields.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded)).next();
        let child = child.filter(|(child_path, _)| child_path.starts_with(&prefix));
        if let Some((earlier_path, _)) = sorted_fields.get_key_value(&path).or(child) {
            return Err(InvalidInput(format!(
                "the update sets {earlier_path:?} and then overwrites it with {path:?}; omit the first, or give it last"
            )));
        }
        sorted_fields.insert(path, text);
    }
    let sets = sorted_fields.into_iter().map(|(path, text)| FieldUpdate { path, value: Some(text) });
    Ok(sets.chain(removed_paths.into_iter().map(|path| FieldUpdate { path, value: None })).collect())
}
