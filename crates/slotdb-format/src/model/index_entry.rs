//! The value of an index entry. Part of the stored format.
//!
//! It is the row's key as bytes, or, if it includes fields of the row, the JSON array `[length, version, fields]`. The
//! row's key is then the last `length` bytes of the entry's, and a `version` of 0 stands for the entry's own.

use bytes::Bytes;

use super::{Key, Row, Value};
use crate::ids::Position;

/// `included_fields` is a JSON object. `row_version` is `None` if the entry is written together with its row.
pub fn encode_entry_value(row_key: &Bytes, included_fields: Option<&[u8]>, row_version: Option<Position>) -> Value {
    let Some(fields) = included_fields else { return Value::Bytes(row_key.clone()) };
    let header = format!("[{},{},", row_key.len(), row_version.unwrap_or_default().0);
    Value::Json([header.as_bytes(), fields, b"]"].concat().into())
}

impl Row {
    /// For an index entry: the key of its row.
    pub fn get_indexed_key(&self) -> Bytes {
        self.get_included_row().map_or_else(|| self.value.as_bytes().clone(), |row| row.key.as_bytes().clone())
    }

    /// For an index entry that includes fields: its row, with only those.
    pub fn get_included_row(&self) -> Option<Self> {
        let Value::Json(text) = &self.value else { return None };
        let mut parts = text.get(1..text.len().checked_sub(1)?)?.splitn(3, |byte| *byte == b',');
        let mut parse_number = || str::from_utf8(parts.next()?).ok()?.parse::<u64>().ok();
        let (key_length, version, entry_key) = (parse_number()?, parse_number()?, self.key.as_bytes());
        Some(Self {
            key: Key::from_encoded(entry_key.slice(entry_key.len().checked_sub(key_length as usize)?..)),
            value: Value::Json(text.slice_ref(parts.next()?)),
            version: if version == 0 { self.version } else { Position(version) },
            expires_at: self.expires_at,
        })
    }
}
