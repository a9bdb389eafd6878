//! The JSON text of results that hold rows.

use slotdb::json::{JsonChangeSet, JsonObject, JsonRow, ObjectWriter, append_array, append_object, estimate_row_bytes};
use slotdb::{Page, Position, Result, Row, TableChange, TableChangeSet, Value};

use crate::text::{INITIAL_CAPACITY_BYTES, write_json};

/// A part of a result ends with the row or change that reaches this size.
const PART_BYTES: usize = 4 << 20;

/// An absent row is `null`.
pub fn encode_rows(rows: Vec<Option<Row>>) -> Result<String> {
    write_json(estimate_row_bytes(rows.iter().flatten()), |text| {
        append_array(text, rows.into_iter().map(|row| row.map(ReadRow::from)))
    })
}

/// The range check is opaque to the caller.
pub fn encode_page(page: Page, is_last: bool, cursor: Option<String>) -> Result<String> {
    write_json(estimate_row_bytes(&page.rows) + INITIAL_CAPACITY_BYTES, |text| {
        append_object(text, |object| {
            object.add_field("position", page.position)?;
            object.add_field("range_check", serde_json::to_string(&page.to_check())?)?;
            object.add_field("is_last", is_last)?;
            object.add_field("cursor", cursor)?;
            append_array(object.start_field("rows"), page.rows.into_iter().map(|row| Some(ReadRow::from(row))))
        })
    })
}

/// Arrays of consecutive rows.
pub fn encode_row_parts(rows: Vec<Option<Row>>) -> Result<Vec<String>> {
    encode_parts(rows, |row| estimate_row_bytes(row), |part, _| encode_rows(part))
}

/// Change sets with consecutive parts of the changes.
pub fn encode_change_set(TableChangeSet { position, time, changes }: TableChangeSet) -> Result<Vec<String>> {
    encode_parts(changes, TableChange::get_byte_count, |changes, size_bytes| {
        let part = JsonChangeSet::new(TableChangeSet { position, time, changes }, true);
        write_json(INITIAL_CAPACITY_BYTES + 2 * size_bytes, |text| part.append_to(text))
    })
}

/// Returns at least one part. The text of all `items` can exceed the engine's longest string.
fn encode_parts<T>(
    items: Vec<T>,
    count_bytes: impl Fn(&T) -> usize,
    encode_part: impl Fn(Vec<T>, usize) -> Result<String>,
) -> Result<Vec<String>> {
    let (mut items, mut parts) = (items.into_iter().peekable(), Vec::new());
    while parts.is_empty() || items.peek().is_some() {
        let mut size_bytes = 0;
        let part = Vec::from_iter(std::iter::from_fn(|| {
            items.next_if(|_| size_bytes < PART_BYTES).inspect(|item| size_bytes += count_bytes(item))
        }));
        parts.push(encode_part(part, size_bytes)?);
    }
    Ok(parts)
}

/// A folded row with a JSON value has the fields of the public `Row`, so that `JSON.parse` creates the
/// object that the caller gets. `lib/wire.ts` converts any other row.
struct ReadRow(JsonRow);

impl From<Row> for ReadRow {
    fn from(row: Row) -> Self {
        Self(row.into())
    }
}

impl JsonObject for ReadRow {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> serde_json::Result<()> {
        let row = &self.0;
        let Value::Json(text) = &row.value.0 else { return row.write_fields(object) };
        if row.version == Position(0) {
            object.add_field("unfolded_text", String::from_utf8_lossy(text))?;
            return row.write_fields(object);
        }
        object.add_field("key", &row.key)?;
        row.value.write_fields(object)?;
        object.add_field("version", row.version)?;
        object.add_field("expiresAtMs", row.expires_at_ms)
    }
}
