//! Reads JSON Lines. A value keeps its text, so no number is rounded and no field is reordered.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use slotdb::json::{JsonKey, JsonText, convert_to_single_line, deserialize_present, parse_value_fields};
use slotdb::{Key, Value};

use super::cell::quote_cell;
use super::decode::parse_utf8;
use super::row::{RowConsumer, SourceRow, read_line};

/// A line that `slotdb export` writes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportedRow {
    key: JsonKey,
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<JsonText>,
    value_base64: Option<String>,
    /// The stored text, if `value` lacks some of its white space.
    value_text: Option<String>,
    expires_at_ms: Option<u64>,
    /// `slotdb scan --json` prints it. An imported row gets a new version.
    #[serde(default, rename = "version")]
    _version: IgnoredAny,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct FieldName<'a>(#[serde(borrow)] Cow<'a, str>);

/// Blank lines are skipped.
pub fn read_json_lines(
    mut text: impl BufRead,
    key_fields: &[String],
    consume_row: RowConsumer<'_>,
) -> anyhow::Result<()> {
    let mut line = Vec::new();
    for line_number in 1.. {
        let describe_line = || format!("line {line_number}");
        if !read_line(&mut text, &mut line).with_context(describe_line)? {
            break;
        } else if !line.trim_ascii().is_empty() {
            consume_row(parse_line(line_number, line.trim_ascii(), key_fields).with_context(describe_line)?)?;
        }
    }
    Ok(())
}

fn parse_line(line_number: u64, line: &[u8], key_fields: &[String]) -> anyhow::Result<SourceRow> {
    let line = parse_utf8(line)?;
    ensure!(
        !line.starts_with('['),
        "expected an object, found an array; `jq -c '.[]'` converts an array to JSON Lines"
    );
    if key_fields.is_empty() {
        let row: ExportedRow = serde_json::from_str(line).map_err(|error| convert_error(&error, line))?;
        let value = restore_white_space(parse_value_fields(row.value, row.value_base64)?, row.value_text.as_deref());
        return Ok(SourceRow { line_number, key: row.key.0, value, expires_at_ms: row.expires_at_ms });
    }
    let fields: BTreeMap<FieldName<'_>, JsonText<&str>> =
        serde_json::from_str(line).map_err(|error| convert_error(&error, line))?;
    let mut encoded_key = Vec::new();
    for name in key_fields {
        let Some(field) = fields.get(&FieldName(name.into())) else { bail!("the key field {name:?} is missing") };
        let part: JsonKey = serde_json::from_str(field.get()).map_err(|_| {
            anyhow!("the key field {name:?} is {:.80}, not a string, 64-bit integer or boolean", field.get())
        })?;
        encoded_key.extend_from_slice(part.0.as_bytes());
    }
    let value = Value::Json(Bytes::copy_from_slice(line.as_bytes()));
    Ok(SourceRow { line_number, key: Key::from_encoded(encoded_key.into()), value, expires_at_ms: None })
}

/// Returns `text` if it is `value` with other line breaks and surrounding white space. So an edited `value` counts.
pub(super) fn restore_white_space(value: Value, text: Option<&str>) -> Value {
    match (&value, text) {
        (Value::Json(json), Some(text))
            if convert_to_single_line(text.as_bytes()) == convert_to_single_line(json)
                && serde_json::from_str::<IgnoredAny>(text).is_ok() =>
        {
            Value::Json(Bytes::copy_from_slice(text.as_bytes()))
        }
        _ => value,
    }
}

/// Replaces the parser's line number, which is always 1, with a hint.
fn convert_error(error: &serde_json::Error, line: &str) -> anyhow::Error {
    let message = error.to_string().replace("at line 1 column", "at column");
    match error.is_data() {
        true if message.contains(" field ") => anyhow!("{message}; for a file of plain records, pass --key FIELD"),
        true => anyhow!(message),
        false if line.contains("}\r{") => anyhow!("the lines end in CR alone; `tr '\\r' '\\n'` converts them"),
        false => {
            let excerpt = quote_cell(&line[line.floor_char_boundary(error.column().saturating_sub(1))..]);
            anyhow!("{message}, at {excerpt}; each line must hold one complete JSON object")
        }
    }
}
