//! Read responses in encoded form. The bytes are those of the derived [`ClientResponse`] codec, but
//! the rows of a page are copied from row blocks when it is encoded and share one buffer when it is decoded.

use serde::{Deserialize, Serialize};

use super::page_rows::decode_rows;
use super::{ClientResponse, RequestError, UndecodedPage, decompress_response};
use crate::block::RecordRef;
use crate::codec::{BorrowedBytes, DecodeError, append_value, decode_value, encode_value, take_value};
use crate::ids::{Position, RequestId};
use crate::model::{KeyRange, QueryResult, ReadResponse, Row};
use crate::time::Timestamp;

/// The variant indexes of `ClientResponse::Read`, `Result::Ok` and `QueryResult::Page`.
pub(super) const PAGE_VARIANTS: [u32; 3] = [3, 0, 1];
/// The variant index of `ClientResponse::WatchPage`.
const WATCH_PAGE_VARIANT: u32 = 13;

/// The body of a frame that holds a [`ClientResponse::Read`] or a [`ClientResponse::WatchPage`].
pub struct EncodedResponse {
    pub request_id: RequestId,
    pub bytes: Vec<u8>,
}

/// The result of a scan.
pub struct EncodedPage {
    rows: Vec<u8>,
    row_count: usize,
    /// Set if the scan counts its rows, and returns none.
    pub counted_rows: Option<u64>,
    /// All rows are visible before this log time.
    pub visible_until: Timestamp,
    pub remaining: Option<KeyRange>,
}

/// What precedes the rows in a response that holds a page.
#[derive(Serialize, Deserialize)]
pub(super) struct PageHeader {
    pub response_variant: u32,
    pub request_id: RequestId,
    pub result_variant: u32,
    pub position: Position,
    pub time: Timestamp,
    pub query_variant: u32,
    pub row_count: usize,
}

/// Decodes the body of a frame from a node.
pub fn decode_client_response(bytes: &[u8]) -> Result<ClientResponse, DecodeError> {
    let bytes = &*decompress_response(bytes)?;
    match UndecodedPage::from_response(bytes, |_| true) {
        Some((request_id, page)) => Ok(ClientResponse::Read { request_id, result: Ok(page.decode()?) }),
        None => decode_value(bytes),
    }
}

impl EncodedResponse {
    pub fn new(request_id: RequestId, result: Result<ReadResponse, RequestError>) -> Self {
        Self { request_id, bytes: encode_value(&ClientResponse::Read { request_id, result }) }
    }

    /// `page` is an encoded [`ReadResponse`]. The last one of a request is a `Read`, and any other a `WatchPage`.
    pub fn from_watch_page(request_id: RequestId, page: &[u8], is_last: bool) -> Self {
        let [response_variant, result_variant, _] = PAGE_VARIANTS;
        let bytes = Vec::with_capacity(size_of::<PageHeader>() + page.len());
        let mut bytes = match is_last {
            true => append_value(&(response_variant, request_id, result_variant), bytes),
            false => append_value(&(WATCH_PAGE_VARIANT, request_id), bytes),
        };
        bytes.extend_from_slice(page);
        Self { request_id, bytes }
    }

    /// The position of a result, whose rows are not decoded. `None` for an error.
    pub fn decode_position(&self) -> Option<Position> {
        const RESULT_VARIANT: u32 = 0;
        match take_value::<(u32, RequestId, u32)>(&self.bytes).ok()? {
            ((_, _, RESULT_VARIANT), response) => take_value(response).ok().map(|(position, _)| position),
            _ => None,
        }
    }

    /// `None` for a result, which is not decoded.
    pub fn decode_error(&self) -> Option<RequestError> {
        const ERROR_VARIANT: u32 = 1;
        match take_value::<(u32, RequestId, u32)>(&self.bytes).ok()? {
            ((_, _, ERROR_VARIANT), error) => decode_value(error).ok(),
            _ => None,
        }
    }
}

impl EncodedPage {
    pub fn with_capacity(size_bytes: usize) -> Self {
        Self {
            rows: Vec::with_capacity(size_bytes),
            row_count: 0,
            counted_rows: None,
            visible_until: Timestamp(u64::MAX),
            remaining: None,
        }
    }

    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn append_encoded_row(&mut self, encoded: &[u8], visible_until: Timestamp) {
        self.append_encoded_rows(encoded, 1, visible_until);
    }

    #[inline]
    pub fn append_encoded_rows(&mut self, encoded: &[u8], row_count: usize, visible_until: Timestamp) {
        self.rows.extend_from_slice(encoded);
        self.row_count += row_count;
        self.visible_until = self.visible_until.min(visible_until);
    }

    pub fn get_encoded_rows(&self) -> &[u8] {
        &self.rows
    }

    /// Appends a row whose value is the JSON `text`.
    #[inline]
    pub fn append_json_row(&mut self, key: &[u8], text: &[u8], version: Position, expires_at: Option<Timestamp>) {
        let record = RecordRef::Json { value: BorrowedBytes(text), version, expires_at };
        self.rows = append_value(&(BorrowedBytes(key), record), std::mem::take(&mut self.rows));
        self.append_encoded_row(&[], expires_at.unwrap_or(Timestamp(u64::MAX)));
    }

    pub fn append_row(&mut self, row: &Row) {
        self.rows = append_value(row, std::mem::take(&mut self.rows));
        self.append_encoded_row(&[], row.expires_at.unwrap_or(Timestamp(u64::MAX)));
    }

    pub fn into_response(mut self, request_id: RequestId, position: Position, time: Timestamp) -> EncodedResponse {
        if self.counted_rows.is_some() {
            return EncodedResponse::new(request_id, Ok(ReadResponse { position, time, result: self.into_result() }));
        }
        let ([response_variant, result_variant, query_variant], row_count) = (PAGE_VARIANTS, self.row_count);
        let header =
            PageHeader { response_variant, request_id, result_variant, position, time, query_variant, row_count };
        // Moving the rows within their buffer is cheaper than faulting in another of up to 5 MiB.
        self.rows.splice(..0, encode_value(&header));
        EncodedResponse { request_id, bytes: append_value(&self.remaining, self.rows) }
    }

    pub fn into_result(self) -> QueryResult {
        match (self.counted_rows, self.into_rows()) {
            (Some(row_count), (_, remaining)) => QueryResult::Count { row_count, remaining },
            (None, (rows, remaining)) => QueryResult::Page { rows, remaining },
        }
    }

    pub fn into_rows(self) -> (Vec<Row>, Option<KeyRange>) {
        (decode_rows(&self.rows.into(), self.row_count).expect("the page holds encoded rows").0, self.remaining)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::block::{Record, RowBlock};
    use crate::ids::KeyspaceId;
    use crate::log::StoredValue;
    use crate::model::{Key, Value};

    fn generate_row() -> impl Strategy<Value = Row> {
        let parts = (vec(any::<u8>(), 0..300), vec(any::<u8>(), 0..300), any::<(bool, u64, Option<u64>)>(), 0..64);
        parts.prop_map(|(key, value, (is_json, version, expires_at), shift)| Row {
            key: Key::from_encoded(key.into()),
            value: if is_json { Value::Json(value.into()) } else { Value::Bytes(value.into()) },
            version: Position(version >> shift),
            expires_at: expires_at.map(|time| Timestamp(time >> shift)),
        })
    }

    #[test]
    fn a_watch_page_has_the_bytes_of_the_derived_codec() {
        let response =
            ReadResponse { position: Position(300), time: Timestamp(7), result: QueryResult::Changes(Vec::new()) };
        let (request_id, page) = (RequestId(200), encode_value(&response));
        let decode_page =
            |is_last| decode_client_response(&EncodedResponse::from_watch_page(request_id, &page, is_last).bytes);
        assert_eq!(decode_page(true), Ok(ClientResponse::Read { request_id, result: Ok(response.clone()) }));
        assert_eq!(decode_page(false), Ok(ClientResponse::WatchPage { request_id, response }));
    }

    proptest! {
        #[test]
        fn a_page_has_the_bytes_of_the_derived_codec(rows in vec(generate_row(), 0..5), is_complete: bool, number: u64) {
            let mut page = EncodedPage::with_capacity(0);
            for Row { key, value, version, expires_at } in rows.clone() {
                let record = Record { version, value: StoredValue::Live { value, expires_at } };
                let block = RowBlock::from_records(KeyspaceId(16), [(key.as_bytes(), &record)].into_iter());
                prop_assert_eq!(block.find_record(KeyspaceId(16), key.as_bytes()), Some(Some(record)));
                page.append_encoded_row(block.get_encoded_entry(0), Timestamp(0));
            }
            page.remaining = (!is_complete).then(KeyRange::all);
            let (request_id, position, time) = (RequestId(number), Position(number / 3), Timestamp(number / 999));
            let result = QueryResult::Page { rows: rows.clone(), remaining: page.remaining.clone() };
            let expected = ClientResponse::Read { request_id, result: Ok(ReadResponse { position, time, result }) };
            let bytes = page.into_response(request_id, position, time).bytes;
            prop_assert_eq!(&bytes, &encode_value(&expected));
            prop_assert_eq!(decode_client_response(&bytes), Ok(expected));
            let (mut visited_rows, (_, page)) = (Vec::new(), UndecodedPage::from_response(&bytes, |_| true).unwrap());
            let response = page.visit_rows(|row| visited_rows.push(row.to_row())).unwrap();
            let remaining = (!is_complete).then(KeyRange::all);
            prop_assert_eq!((visited_rows, response.result), (rows, QueryResult::Page { rows: Vec::new(), remaining }));
        }

        #[test]
        fn a_damaged_page_decodes_as_with_the_derived_codec(rows in vec(generate_row(), 0..3), index: usize, byte: u8) {
            let result = QueryResult::Page { rows, remaining: None };
            let response = ReadResponse { position: Position(1), time: Timestamp(1), result };
            let mut bytes = EncodedResponse::new(RequestId(1), Ok(response)).bytes;
            let index = index % bytes.len();
            prop_assert!(decode_client_response(&bytes[..index]).is_err());
            bytes[index] = byte;
            prop_assert_eq!(decode_client_response(&bytes).ok(), decode_value(&bytes).ok());
        }
    }
}
