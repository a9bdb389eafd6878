//! Secondary indexes and the encoding of their entries.
//!
//! An entry's key is the tuple of the indexed values, followed by the row key unless the index is
//! unique. Its value names the row (see `encode_entry_value`), and it has the row's expiry. Every write of a row rewrites its
//! entries, so an entry's version is never older than its row's.
//!
//! Only a row with a missing or `null` field is omitted. A field without an order, such as an array,
//! is the empty byte string in an ordinary index, and is invalid under a unique one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::json::Document;
use slotdb_format::model::{DeclaredField, IndexBuildInfo, IndexInfo, InvalidInput, Name, Value};
use slotdb_format::time::Timestamp;

/// The errors of a build. Every token may read them and no purge erases them, so they name no row.
pub(crate) const DUPLICATE_ERROR: &str = "some rows have the same indexed values";
pub(crate) const UNINDEXABLE_ERROR: &str =
    "the indexed values of some rows are too long, or are arrays or objects under a unique index";
pub(crate) const LOST_VALUE_ERROR: &str = "the values of some rows are lost; a scan of the table names the first";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Index {
    pub name: Name,
    pub keyspace: KeyspaceId,
    pub paths: Vec<String>,
    pub is_unique: bool,
    pub status: IndexStatus,
    /// The catalog's extension stores them.
    #[serde(skip)]
    pub options: Option<Arc<IndexOptions>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum IndexStatus {
    /// Format 1 had entries only for strings, booleans and 64-bit integers. Those are still valid.
    Format1Building {
        next_key: Bytes,
    },
    Format1Ready,
    /// [`DUPLICATE_ERROR`], [`UNINDEXABLE_ERROR`] or [`LOST_VALUE_ERROR`].
    Failed(#[serde(deserialize_with = "deserialize_build_error")] String),
    /// `Scanning` in format 2.
    Building {
        next_key: Bytes,
    },
    Ready,
    /// `Scanning` with `is_rebuild` in format 2.
    Rebuilding {
        next_key: Bytes,
    },
    /// The `row_count` rows below `next_key`, and the rows written since the build started, have their entries.
    Scanning {
        next_key: Bytes,
        row_count: u64,
        /// The index was ready in format 1. Programs use it already, so its scans wait.
        is_rebuild: bool,
    },
}

/// The messages of formats 1 and 2 named rows and indexed values.
fn deserialize_build_error<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let message = String::deserialize(deserializer)?;
    if message == LOST_VALUE_ERROR {
        return Ok(message);
    }
    let is_duplicate = message == DUPLICATE_ERROR || message.starts_with("rows ");
    Ok(if is_duplicate { DUPLICATE_ERROR } else { UNINDEXABLE_ERROR }.to_owned())
}

impl Index {
    /// Whether every row has its entry. A unique index of format 1 refused the rows that an ordinary one omitted.
    pub fn is_ready(&self) -> bool {
        self.status == IndexStatus::Ready || (self.status == IndexStatus::Format1Ready && self.is_unique)
    }

    /// Whether the index was ready in format 1 and is not ready yet.
    pub fn is_rebuilding(&self) -> bool {
        match self.status {
            IndexStatus::Format1Ready | IndexStatus::Rebuilding { .. } => !self.is_ready(),
            IndexStatus::Scanning { is_rebuild, .. } => is_rebuild,
            _ => false,
        }
    }

    /// The row key at which the next build step starts. `None` if the index is ready or its build has failed.
    pub fn get_next_build_key(&self) -> Option<Bytes> {
        match &self.status {
            IndexStatus::Building { next_key }
            | IndexStatus::Rebuilding { next_key }
            | IndexStatus::Scanning { next_key, .. } => Some(next_key.clone()),
            IndexStatus::Format1Building { .. } | IndexStatus::Format1Ready if !self.is_ready() => Some(Bytes::new()),
            _ => None,
        }
    }

    /// The status once the build has reached `next_key`, or the end of the table, after `row_count` rows.
    pub fn create_build_status(&self, next_key: Option<Bytes>, row_count: u64) -> IndexStatus {
        let is_rebuild = self.is_rebuilding();
        next_key.map_or(IndexStatus::Ready, |next_key| IndexStatus::Scanning { next_key, row_count, is_rebuild })
    }

    pub fn get_scanned_row_count(&self) -> u64 {
        if let IndexStatus::Scanning { row_count, .. } = self.status { row_count } else { 0 }
    }

    /// `None` if the index is ready or its build has failed.
    pub fn to_build_info(&self, table: &Name) -> Option<IndexBuildInfo> {
        self.get_next_build_key().filter(|_| !self.is_schema()).map(|_| IndexBuildInfo {
            table: table.clone(),
            index: self.name.clone(),
            is_migration: self.is_rebuilding(),
            scanned_row_count: self.get_scanned_row_count(),
        })
    }

    pub fn to_info(&self) -> IndexInfo {
        IndexInfo {
            name: self.name.clone(),
            paths: self.paths.clone(),
            is_unique: self.is_unique,
            is_ready: self.is_ready(),
            build_error: if let IndexStatus::Failed(error) = &self.status { Some(error.clone()) } else { None },
            included_paths: self.get_included_paths().to_vec(),
        }
    }

    /// The key of a row's entry, or `None` if the index omits the row.
    pub fn create_entry_key(&self, row_key: &Bytes, value: &Value) -> Result<Option<StateKey>, InvalidInput> {
        Ok(self.compute_entry(row_key, &mut Document::new(value))?.map(|entry| self.split_entry(entry).0))
    }
}

pub(crate) fn create_entry_value(row_key: &Bytes, expires_at: Option<Timestamp>) -> StoredValue {
    StoredValue::Live { value: Value::Bytes(row_key.clone()), expires_at }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum IndexOptions {
    Include {
        paths: Vec<String>,
        /// The member names of each indexed and each included path.
        stored_names: Vec<Vec<String>>,
    },
    Schema(Vec<DeclaredField>),
}

impl IndexOptions {
    /// `None` if there are no `included_paths`.
    pub fn include(indexed_paths: &[String], included_paths: &[String]) -> Option<Self> {
        let split_path = |path: &String| path.split('.').map(str::to_owned).collect();
        let stored_names = indexed_paths.iter().chain(included_paths).map(split_path).collect();
        (!included_paths.is_empty()).then(|| Self::Include { paths: included_paths.to_vec(), stored_names })
    }
}
