//! The ranges of a watch and its changes as JSON.

use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};

use super::{
    FromObject, JsonKey, JsonObject, JsonRow, JsonText, JsonValue, ObjectWriter, append_array, deserialize_present,
};
use crate::model::Name;
use crate::{InvalidInput, KeyRange, Position, TableChangeKind, TableChangeSet, WatchOptions, create_key_range};

/// An array whose elements are a table's name, or an object with `table` and optionally `prefix`, `start` and `end`.
#[derive(Clone, Debug)]
pub struct JsonWatchRanges(pub WatchOptions);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TableRange {
    table: Name,
    #[serde(default, deserialize_with = "deserialize_present")]
    prefix: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    start: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    end: Option<JsonKey>,
}

impl<'de> Deserialize<'de> for JsonWatchRanges {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let add_range = |options: WatchOptions, json: JsonText| {
            if json.get().starts_with('"') {
                return Ok(options.table(&serde_json::from_str::<Name>(json.get())?, KeyRange::all()));
            }
            let FromObject(TableRange { table, prefix, start, end }) = serde_json::from_str(json.get())?;
            let [prefix, start, end] = [prefix, start, end].map(|key| Some(key?.0));
            serde_json::Result::Ok(options.table(&table, create_key_range(prefix, start, end)))
        };
        let mut elements = Vec::deserialize(deserializer)?.into_iter();
        elements.try_fold(WatchOptions::new(), add_range).map(Self).map_err(de::Error::custom)
    }
}

impl FromStr for JsonWatchRanges {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        serde_json::from_str(text)
            .map_err(|error| InvalidInput(format!("expected a JSON array of tables, each a name or a range: {error}")))
    }
}

#[derive(Clone, Debug)]
pub struct JsonChangeSet {
    pub position: Position,
    pub time_ms: u64,
    pub changes: Vec<JsonChange>,
}

#[derive(Clone, Debug)]
pub struct JsonChange {
    /// `put` or `delete`.
    pub op: &'static str,
    pub table: Option<Name>,
    pub key: JsonKey,
    pub value: Option<JsonValue>,
    pub expires_at_ms: Option<u64>,
    /// Whether a `delete` is an expiry.
    pub is_expired: bool,
    pub previous: Option<JsonRow>,
}

impl JsonChangeSet {
    /// `names_tables` is whether each change has `table`.
    pub fn new(change_set: TableChangeSet, names_tables: bool) -> Self {
        let changes = change_set.changes.into_iter().map(|change| {
            let is_expired = change.kind == TableChangeKind::Expire;
            let (op, value, expires_at) = match change.kind {
                TableChangeKind::Put { value, expires_at } => ("put", Some(JsonValue(value)), expires_at),
                TableChangeKind::Delete | TableChangeKind::Expire => ("delete", None, None),
            };
            JsonChange {
                op,
                table: names_tables.then_some(change.table),
                key: JsonKey(change.key),
                value,
                expires_at_ms: expires_at.map(|time| time.0),
                is_expired,
                previous: change.previous.map(JsonRow::from),
            }
        });
        Self { position: change_set.position, time_ms: change_set.time.0, changes: changes.collect() }
    }
}

impl JsonObject for JsonChangeSet {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> serde_json::Result<()> {
        object.add_field("position", self.position)?;
        object.add_field("time_ms", self.time_ms)?;
        append_array(object.start_field("changes"), self.changes.iter().map(Some))
    }
}

impl JsonObject for JsonChange {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> serde_json::Result<()> {
        object.add_field("op", self.op)?;
        object.add_optional_field("table", self.table.as_ref())?;
        object.add_field("key", &self.key)?;
        self.value.iter().try_for_each(|value| value.write_fields(object))?;
        object.add_optional_field("expires_at_ms", self.expires_at_ms)?;
        object.add_optional_field("expired", self.is_expired.then_some(true))?;
        self.previous.iter().try_for_each(|row| row.append_to(object.start_field("previous")))
    }
}
