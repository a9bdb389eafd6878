//! Gets, scans and the conflicts listing. Every result carries the position of its snapshot.

use std::sync::atomic::Ordering;

use axum::http::StatusCode;
use axum::http::header::ETAG;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use slotdb::json::{
    JsonBound, JsonConflict, JsonKey, JsonObject, JsonRow, append_array, decode_range_token, encode_range_token,
    estimate_row_bytes,
};
use slotdb::limits::MAX_PAGE_ROWS;
use slotdb::model::{Name, Query, QueryResult};
use slotdb::{Check, Consistency, Database, KeyRange, Position, Row, Scan, create_key_range};

use crate::call::{Call, CallResult};
use crate::error::ApiError;

/// No range token contains a dot.
const REVERSE_CURSOR_PREFIX: &str = "r.";
const DEFAULT_PAGE_ROWS: u32 = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GetBody {
    keys: Vec<RowAddress>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowAddress {
    table: Name,
    key: JsonKey,
}

struct ScanResult {
    rows: Vec<Row>,
    position: Position,
    /// The rest of the range and the snapshot; `None` on the last page.
    cursor: Option<String>,
    range_check: String,
}

#[derive(Serialize)]
struct ConflictsResult {
    conflicts: Vec<JsonConflict>,
    position: Position,
}

pub async fn get_row(call: Call) -> CallResult {
    let JsonKey(key) = call.require_parameter("key")?;
    let lookup = call.get_database()?.get(call.get_table(), key).await?;
    let Some(row) = lookup.row else {
        let message = format!("table {:?} has no row {}", lookup.table, lookup.key);
        return Err(ApiError::new(StatusCode::NOT_FOUND, "row_absent", message).with_position(lookup.position));
    };
    let etag = [(ETAG, format!("\"{}\"", row.version))];
    let response = call.create_row_response(estimate_row_bytes([&row]), move |object| {
        JsonRow::from(row).write_fields(object)?;
        object.add_field("position", lookup.position)
    });
    Ok((etag, response.await?).into_response())
}

pub async fn get_rows(call: Call) -> CallResult {
    let collect_keys =
        |body: GetBody| Ok(body.keys.into_iter().map(|address| (address.table, address.key.0)).collect());
    let keys = call.convert_body(collect_keys).await?;
    let response = call.get_database()?.query(Query::Get { keys }).await?;
    let QueryResult::Rows(rows) = response.result else { return Err(create_mismatch_error()) };
    call.create_row_response(estimate_row_bytes(rows.iter().flatten()), move |object| {
        append_array(object.start_field("rows"), rows.into_iter().map(|row| row.map(JsonRow::from)))?;
        object.add_field("position", response.position)
    })
    .await
}

pub async fn scan_rows(call: Call) -> CallResult {
    let (mut database, mut range) = (call.get_database()?, parse_range(&call)?);
    let cursor = call.get_parameter("cursor");
    if let Some(cursor) = cursor {
        let position;
        (range, position) = parse_cursor(&call, cursor)?;
        database = database.with_consistency(Consistency::AtPosition(position));
    }
    let mut result = read_page(&call, &database, &range).await?;
    // The first page may include unfolded inserts, which the pages at its position would lack.
    let is_current = cursor.or(call.get_parameter("at_position")).or(call.get_parameter("at_time_ms")).is_none();
    if is_current && result.cursor.is_some() && call.context.has_direct_inserts.load(Ordering::Acquire) {
        let position = database.wait_until_folded().await?;
        result = read_page(&call, &database.with_consistency(Consistency::AtPosition(position)), &range).await?;
    }
    call.create_row_response(estimate_row_bytes(&result.rows), move |object| {
        append_array(object.start_field("rows"), result.rows.into_iter().map(|row| Some(JsonRow::from(row))))?;
        object.add_field("position", result.position)?;
        object.add_field("cursor", result.cursor)?;
        object.add_field("range_check", result.range_check)
    })
    .await
}

pub async fn list_conflicts(call: Call) -> CallResult {
    let after = Position(call.parse_parameter("after")?.unwrap_or(0));
    let page = call.get_database()?.list_conflicts(after, parse_limit(&call)?).await?;
    let conflicts = page.conflicts.into_iter().map(JsonConflict::from).collect();
    call.create_read_response(&ConflictsResult { conflicts, position: page.position })
}

pub fn parse_range(call: &Call) -> Result<KeyRange, ApiError> {
    let is_index_scan = call.get_parameter("index").is_some();
    let parse_bound =
        |name| call.parse_parameter(name).map(|bound| bound.map(|bound: JsonBound| bound.into_key(is_index_scan)));
    Ok(create_key_range(parse_bound("prefix")?, parse_bound("start")?, parse_bound("end")?))
}

fn parse_cursor(call: &Call, cursor: &str) -> Result<(KeyRange, Position), ApiError> {
    let token = cursor.strip_prefix(REVERSE_CURSOR_PREFIX);
    if token.is_some() != call.parse_parameter("reverse")?.unwrap_or(false) {
        return Err(ApiError::for_invalid_input("the cursor is not from a scan with this value of reverse"));
    }
    match decode_range_token(token.unwrap_or(cursor)) {
        Ok(Check::RangeUnchanged { table, index, range, position })
            if *table == *call.get_table() && index.as_deref() == call.get_parameter("index") =>
        {
            Ok((range, position))
        }
        _ => Err(ApiError::for_invalid_input("the cursor is not from a scan of this table and index")),
    }
}

fn parse_limit(call: &Call) -> Result<u32, ApiError> {
    match call.parse_parameter("limit")?.unwrap_or(DEFAULT_PAGE_ROWS) {
        limit if (1..=MAX_PAGE_ROWS).contains(&(limit as usize)) => Ok(limit),
        limit => Err(ApiError::for_invalid_input(format!("limit is {limit}, but must be from 1 to {MAX_PAGE_ROWS}"))),
    }
}

async fn read_page(call: &Call, database: &Database, range: &KeyRange) -> Result<ScanResult, ApiError> {
    let mut scan = Scan::new(call.get_table(), range.clone()).page_rows(parse_limit(call)? as usize);
    if let Some(index) = call.get_parameter("index") {
        scan = scan.index(index);
    }
    let is_reverse = call.parse_parameter("reverse")?.unwrap_or(false);
    let mut pages = database.scan_pages(if is_reverse { scan.reverse() } else { scan });
    let page = pages.next_page().await?.ok_or_else(create_mismatch_error)?;
    let check = page.to_check();
    let range_check = encode_range_token(&check);
    let Check::RangeUnchanged { table, index, range: covered, position } = check else {
        return Err(create_mismatch_error());
    };
    let remaining = match is_reverse {
        true => KeyRange { start: range.start.clone(), end: covered.start },
        false => KeyRange { start: covered.end, end: range.end.clone() },
    };
    let cursor = (!remaining.is_empty()).then(|| {
        let token = encode_range_token(&Check::RangeUnchanged { table, index, range: remaining, position });
        if is_reverse { format!("{REVERSE_CURSOR_PREFIX}{token}") } else { token }
    });
    Ok(ScanResult { rows: page.rows, position, cursor, range_check })
}

fn create_mismatch_error() -> ApiError {
    ApiError::for_unavailability("the node's response does not match the request")
}
