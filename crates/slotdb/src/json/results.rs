//! Rows, verdicts and conflicts as JSON. Each serializes to a single line.

use std::borrow::Cow;

use serde::ser::Error;
use serde::{Serialize, Serializer};

use super::writer::serialize_object;
use super::{JsonKey, JsonMutationResult, JsonObject, JsonText, ObjectWriter, encode_base64};
use crate::model::Name;
use crate::{Conflict, FailedCheck, FailureReason, KeyVerdict, Outcome, Position, Row, Value, Verdict};

/// The names, punctuation, version and expiry of a row.
const ROW_OVERHEAD_BYTES: usize = 64;

/// An object with one field, `value` or `value_base64`. It is meant to be flattened.
#[derive(Clone, Debug)]
pub struct JsonValue(pub Value);

impl JsonValue {
    /// The field's name and its JSON text.
    fn get_field(&self) -> (&'static str, Cow<'_, [u8]>) {
        match &self.0 {
            Value::Bytes(bytes) => ("value_base64", format!("\"{}\"", encode_base64(bytes)).into_bytes().into()),
            Value::Json(text) => ("value", convert_to_single_line(text)),
        }
    }
}

/// Trims `json`, and replaces each CR and LF by a space.
pub fn convert_to_single_line(json: &[u8]) -> Cow<'_, [u8]> {
    let text = json.trim_ascii();
    if memchr::memchr2(b'\n', b'\r', text).is_none() {
        return text.into();
    }
    // In valid JSON, a line break can only be white space between tokens.
    text.iter().map(|&byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }).collect()
}

impl JsonObject for JsonValue {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> serde_json::Result<()> {
        let (name, text) = self.get_field();
        object.start_field(name).extend_from_slice(&text);
        Ok(())
    }
}

impl Serialize for JsonValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (name, text) = self.get_field();
        serializer.collect_map([(name, serde_json::from_slice::<JsonText<&str>>(&text).map_err(Error::custom)?)])
    }
}

#[derive(Clone, Debug)]
pub struct JsonRow {
    pub key: JsonKey,
    pub value: JsonValue,
    pub version: Position,
    pub expires_at_ms: Option<u64>,
}

impl JsonObject for JsonRow {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> serde_json::Result<()> {
        object.add_field("key", &self.key)?;
        self.value.write_fields(object)?;
        object.add_field("version", self.version)?;
        object.add_optional_field("expires_at_ms", self.expires_at_ms)
    }
}

impl Serialize for JsonRow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_object(self, serializer)
    }
}

/// A capacity that usually holds the JSON text of `rows` and a few other fields, so that it is not copied as it grows.
pub fn estimate_row_bytes<'a>(rows: impl IntoIterator<Item = &'a Row>) -> usize {
    let estimate_bytes = |row: &Row| row.key.as_bytes().len() * 2 + row.value.as_bytes().len() + ROW_OVERHEAD_BYTES;
    rows.into_iter().map(estimate_bytes).sum::<usize>() + ROW_OVERHEAD_BYTES
}

impl From<Row> for JsonRow {
    fn from(row: Row) -> Self {
        let expires_at_ms = row.expires_at.map(|time| time.0);
        Self { key: JsonKey(row.key), value: JsonValue(row.value), version: row.version, expires_at_ms }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct JsonVerdict {
    /// `committed`, `rejected`, `invalid` or `aborted`.
    pub outcome: &'static str,
    pub position: Position,
    /// Empty for the verdict of an idempotency key.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub intent_id: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<JsonMutationResult>,
    #[serde(rename = "results_lost", skip_serializing_if = "std::ops::Not::not")]
    pub are_results_lost: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failed_check: Option<JsonFailedCheck>,
    /// Why the intent was invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

impl From<Verdict> for JsonVerdict {
    fn from(verdict: Verdict) -> Self {
        Self { intent_id: verdict.intent_id.to_string(), ..KeyVerdict::from(verdict).into() }
    }
}

impl From<KeyVerdict> for JsonVerdict {
    fn from(verdict: KeyVerdict) -> Self {
        let (outcome, failed_check, message) = match verdict.outcome {
            Outcome::Committed => ("committed", None, None),
            Outcome::Rejected(failed_check) => ("rejected", Some((*failed_check).into()), None),
            Outcome::Invalid(error) => ("invalid", None, Some(error.0)),
            Outcome::Aborted => ("aborted", None, None),
        };
        let results = verdict.results.into_iter().map(Into::into).collect();
        let KeyVerdict { position, are_results_lost, .. } = verdict;
        Self { outcome, position, intent_id: String::new(), results, are_results_lost, failed_check, message }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct JsonFailedCheck {
    pub table: Name,
    pub key: JsonKey,
    pub reason: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<Name>,
    pub row: Option<JsonRow>,
}

impl From<FailedCheck> for JsonFailedCheck {
    fn from(check: FailedCheck) -> Self {
        let (reason, path, index) = match check.reason {
            FailureReason::RowExists => ("row_exists", None, None),
            FailureReason::RowAbsent if check.is_exhausted() => ("exhausted", None, None),
            FailureReason::RowAbsent => ("row_absent", None, None),
            FailureReason::VersionMismatch => ("version_mismatch", None, None),
            FailureReason::FieldMismatch { path } => ("field_mismatch", Some(path), None),
            FailureReason::BelowFloor { path } => ("below_floor", Some(path), None),
            FailureReason::AboveCeiling { path } => ("above_ceiling", Some(path), None),
            FailureReason::UniqueViolation { index } => ("unique_violation", None, Some(index)),
            FailureReason::RangeChanged => ("range_changed", None, None),
        };
        Self { table: check.table, key: JsonKey(check.key), reason, path, index, row: check.row.map(Into::into) }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct JsonConflict {
    pub position: Position,
    pub intent_id: String,
    pub table: Name,
    pub key: JsonKey,
    #[serde(flatten)]
    pub value: JsonValue,
}

impl From<Conflict> for JsonConflict {
    fn from(Conflict { position, intent_id, insert }: Conflict) -> Self {
        let (key, value) = (JsonKey(insert.key), JsonValue(insert.value));
        Self { position, intent_id: intent_id.to_string(), table: insert.table, key, value }
    }
}
