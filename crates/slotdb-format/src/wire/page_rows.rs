//! A client's view of a page: its rows are borrowed from the response, one at a time.

use bytes::Bytes;

use super::page::{PAGE_VARIANTS, PageHeader};
use crate::block::RecordRef;
use crate::codec::{BorrowedBytes, DecodeError, decode_value, take_value};
use crate::ids::{Position, RequestId};
use crate::model::{Key, QueryResult, ReadResponse, Row, Value};
use crate::time::Timestamp;

/// An empty key, a value tag, an empty value, a version and no expiry.
const MIN_ROW_BYTES: usize = 5;

/// A [`Row`] that borrows its key and value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowRef<'a> {
    /// As [`Key::as_bytes`].
    pub key: &'a [u8],
    /// As [`Value::as_bytes`].
    pub value: &'a [u8],
    pub is_json: bool,
    pub version: Position,
    pub expires_at: Option<Timestamp>,
}

/// A response that holds a page, of which only the header has been decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UndecodedPage {
    pub position: Position,
    pub time: Timestamp,
    row_count: usize,
    /// The rows, followed by the remaining range.
    body: Bytes,
}

impl RowRef<'_> {
    /// Copies the key and the value.
    pub fn to_row(self) -> Row {
        self.convert_slices(Bytes::copy_from_slice)
    }

    #[inline]
    fn convert_slices(self, convert_slice: impl Fn(&[u8]) -> Bytes) -> Row {
        let value = convert_slice(self.value);
        let value = if self.is_json { Value::Json(value) } else { Value::Bytes(value) };
        Row {
            key: Key::from_encoded(convert_slice(self.key)),
            value,
            version: self.version,
            expires_at: self.expires_at,
        }
    }
}

impl UndecodedPage {
    /// `None` unless `frame_body` is a response with a page, and `is_selected` accepts its request.
    pub fn from_response(frame_body: &[u8], is_selected: impl FnOnce(RequestId) -> bool) -> Option<(RequestId, Self)> {
        let (header, body) = postcard::take_from_bytes::<PageHeader>(frame_body).ok()?;
        let PageHeader { request_id, position, time, row_count, .. } = header;
        let is_page = [header.response_variant, header.result_variant, header.query_variant] == PAGE_VARIANTS;
        (is_page && is_selected(request_id))
            .then(|| (request_id, Self { position, time, row_count, body: Bytes::copy_from_slice(body) }))
    }

    /// The rows share one buffer.
    pub fn decode(&self) -> Result<ReadResponse, DecodeError> {
        let (rows, tail) = decode_rows(&self.body, self.row_count)?;
        self.create_response(rows, tail)
    }

    /// Passes each row to `visit_row`, and returns the response without them.
    pub fn visit_rows(&self, visit_row: impl FnMut(RowRef<'_>)) -> Result<ReadResponse, DecodeError> {
        self.create_response(Vec::new(), visit_encoded_rows(&self.body, self.row_count, visit_row)?)
    }

    fn create_response(&self, rows: Vec<Row>, tail: &[u8]) -> Result<ReadResponse, DecodeError> {
        let result = QueryResult::Page { rows, remaining: decode_value(tail)? };
        Ok(ReadResponse { position: self.position, time: self.time, result })
    }
}

/// Returns the rows at the start of `buffer`, which they share, and the bytes after them.
pub(super) fn decode_rows(buffer: &Bytes, row_count: usize) -> Result<(Vec<Row>, &[u8]), DecodeError> {
    let mut rows = Vec::with_capacity(row_count.min(buffer.len() / MIN_ROW_BYTES));
    let tail =
        visit_encoded_rows(buffer, row_count, |row| rows.push(row.convert_slices(|part| buffer.slice_ref(part))))?;
    Ok((rows, tail))
}

/// Returns the bytes after the rows.
#[inline]
fn visit_encoded_rows(
    mut bytes: &[u8],
    row_count: usize,
    mut visit_row: impl FnMut(RowRef<'_>),
) -> Result<&[u8], DecodeError> {
    for _ in 0..row_count {
        let (row, rest) = match take_common_row(bytes) {
            Some(result) => result,
            None => take_any_row(bytes)?,
        };
        visit_row(row);
        bytes = rest;
    }
    Ok(bytes)
}

#[cold]
fn take_any_row(bytes: &[u8]) -> Result<(RowRef<'_>, &[u8]), DecodeError> {
    let ((key, record), rest) = take_value::<(BorrowedBytes<'_>, RecordRef<'_>)>(bytes)?;
    let (RecordRef::Json { value, version, expires_at } | RecordRef::Bytes { value, version, expires_at }) = record
    else {
        return Err(DecodeError::Malformed("a row has an unknown value tag".to_owned()));
    };
    let is_json = matches!(record, RecordRef::Json { .. });
    Ok((RowRef { key: key.0, value: value.0, is_json, version, expires_at }, rest))
}

/// As [`take_any_row`], in a fraction of its time. `None` also for some valid rows, such as the last one.
#[inline]
fn take_common_row(bytes: &[u8]) -> Option<(RowRef<'_>, &[u8])> {
    let (key, rest) = take_slice(bytes)?;
    let (&tag @ (0 | 1), rest) = rest.split_first()? else { return None };
    let (value, rest) = take_slice(rest)?;
    let (version, rest) = take_varint(rest)?;
    let (expires_at, rest) = match rest.split_first()? {
        (0, rest) => (None, rest),
        (1, rest) => take_varint(rest).map(|(time, rest)| (Some(Timestamp(time)), rest))?,
        _ => return None,
    };
    Some((RowRef { key, value, is_json: tag == 0, version: Position(version), expires_at }, rest))
}

#[inline]
fn take_slice(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match *bytes {
        [length @ ..0x80, ref rest @ ..] => rest.split_at_checked(length.into()),
        [low, high @ ..0x80, ref rest @ ..] => rest.split_at_checked(usize::from(low & 0x7f) | usize::from(high) << 7),
        _ => None,
    }
}

/// Decodes a varint of up to 8 bytes without a branch for each. `None` if `bytes` is shorter than that.
#[inline]
fn take_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let word = u64::from_le_bytes(*bytes.first_chunk()?);
    let end_bits = std::num::NonZero::new(!word & 0x8080_8080_8080_8080)?;
    let bits = word & (end_bits.get() ^ (end_bits.get() - 1));
    let bits = (bits & 0x007f_007f_007f_007f) | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
    let bits = (bits & 0x0000_3fff_0000_3fff) | (bits & 0x3fff_0000_3fff_0000) >> 2;
    let bits = (bits & 0x0000_0000_0fff_ffff) | (bits & 0x0fff_ffff_0000_0000) >> 4;
    Some((bits, &bytes[end_bits.trailing_zeros() as usize / 8 + 1..]))
}
