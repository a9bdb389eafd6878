//! A page with its cursor as JSON, which HTTP returns and which the language bindings offer to relay undecoded.

use super::{JsonRow, ObjectWriter, append_array, append_object, estimate_row_bytes};
use crate::{CursorPage, InvalidInput, Position};

/// A page whose rows are not decoded.
pub struct JsonPage {
    /// An object with the fields of [`write_page_fields`].
    pub body: Vec<u8>,
    pub position: Position,
    pub cursor: Option<String>,
}

impl TryFrom<CursorPage> for JsonPage {
    type Error = InvalidInput;

    fn try_from(result: CursorPage) -> Result<Self, InvalidInput> {
        let (position, cursor) = (result.page.position, result.cursor.clone());
        let mut body = Vec::with_capacity(estimate_row_bytes(&result.page.rows));
        append_object(&mut body, |object| write_page_fields(object, result))
            .map_err(|error| InvalidInput(error.to_string()))?;
        Ok(Self { body, position, cursor })
    }
}

/// Adds `rows`, `position` and `cursor`.
pub fn write_page_fields(
    object: &mut ObjectWriter<'_>,
    CursorPage { page, cursor }: CursorPage,
) -> serde_json::Result<()> {
    append_array(object.start_field("rows"), page.rows.into_iter().map(|row| Some(JsonRow::from(row))))?;
    object.add_field("position", page.position)?;
    object.add_field("cursor", cursor)
}
