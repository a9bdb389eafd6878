//! Row values and rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Key;
use crate::codec::deserialize_shared;
use crate::ids::Position;
use crate::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// UTF-8 JSON text, stored as given.
    Json(#[serde(deserialize_with = "deserialize_shared")] Bytes),
    Bytes(#[serde(deserialize_with = "deserialize_shared")] Bytes),
}

impl Value {
    pub fn as_bytes(&self) -> &Bytes {
        match self {
            Self::Json(bytes) | Self::Bytes(bytes) => bytes,
        }
    }
}

impl From<serde_json::Value> for Value {
    fn from(json: serde_json::Value) -> Self {
        Self::Json(json.to_string().into())
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub key: Key,
    pub value: Value,
    /// The position of the row's last write. It is 0 for the reader's own unfolded row.
    pub version: Position,
    /// The row is absent at every log time from this one on.
    pub expires_at: Option<Timestamp>,
}
