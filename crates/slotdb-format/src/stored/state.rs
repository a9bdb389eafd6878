//! The stored forms of the API types that the state holds, so that a field added to the API changes no stored byte.

use serde::{Deserialize, Serialize};

use crate::ids::{IntentId, Position};
use crate::model::{Conflict, Insert, Key, Name, TableOptions, Value};

/// The value of a row in the conflicts keyspace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredConflict {
    pub position: Position,
    pub intent_id: IntentId,
    pub table: Name,
    pub key: Key,
    pub value: Value,
}

impl StoredConflict {
    pub fn new(position: Position, intent_id: IntentId, insert: Insert) -> Self {
        let Insert { table, table_id: _, key, value } = insert;
        Self { position, intent_id, table, key, value }
    }
}

impl From<StoredConflict> for Conflict {
    fn from(StoredConflict { position, intent_id, table, key, value }: StoredConflict) -> Self {
        Self { position, intent_id, insert: Insert { table, table_id: None, key, value } }
    }
}

/// Part of a table's entry in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTableOptions {
    pub direct: bool,
}

impl From<TableOptions> for StoredTableOptions {
    fn from(TableOptions { direct }: TableOptions) -> Self {
        Self { direct }
    }
}

impl From<StoredTableOptions> for TableOptions {
    fn from(StoredTableOptions { direct }: StoredTableOptions) -> Self {
        Self { direct }
    }
}
