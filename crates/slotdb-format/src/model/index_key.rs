//! The key under which an index holds a row.

use bytes::Bytes;

use super::json::Document;
use super::{IndexInfo, InvalidInput, Key, KeyPart, Value, json};
use crate::limits::MAX_KEY_BYTES;

impl IndexInfo {
    /// The key that orders a row in this index and that scan ranges bound; `None` if the index omits the row.
    pub fn create_entry_key(&self, row_key: &Key, value: &Value) -> Result<Option<Key>, InvalidInput> {
        Ok(encode_entry_key(&self.name, &self.paths, self.is_unique, row_key.as_bytes(), value)?.map(Key::from_encoded))
    }
}

/// `None` if the index omits the row.
pub fn encode_entry_key(
    name: &str,
    paths: &[String],
    is_unique: bool,
    row_key: &Bytes,
    value: &Value,
) -> Result<Option<Bytes>, InvalidInput> {
    encode_document_entry_key(name, paths, is_unique, row_key, &mut Document::new(value))
}

/// Like [`encode_entry_key`], for a value whose scan other reads share.
pub fn encode_document_entry_key(
    name: &str,
    paths: &[String],
    is_unique: bool,
    row_key: &Bytes,
    document: &mut Document,
) -> Result<Option<Bytes>, InvalidInput> {
    let create_error = |problem: String| {
        let key = Key::from_encoded(row_key.clone());
        InvalidInput(format!("row {key} cannot be added to index {:?}: {problem}", name))
    };
    let mut values = Vec::with_capacity(32 + row_key.len());
    for path in paths {
        let Some(field) = document.get_field(path).filter(|field| field != "null") else { return Ok(None) };
        if json::append_key_part(&field, &mut values).is_none() {
            if is_unique {
                return Err(create_error(format!("field {path:?} is not a string, number or boolean")));
            }
            values.extend_from_slice(Key::from_parts([KeyPart::Bytes(Vec::new())]).as_bytes());
        }
    }
    if values.len() > MAX_KEY_BYTES {
        let problem = format!("the indexed values have {} bytes; the limit is {MAX_KEY_BYTES}", values.len());
        return Err(create_error(problem));
    }
    if !is_unique {
        values.extend_from_slice(row_key);
    }
    Ok(Some(values.into()))
}
