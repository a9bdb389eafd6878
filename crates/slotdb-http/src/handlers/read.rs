//! Gets, scans and the conflicts listing. Every result carries the position of its snapshot.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotdb::json::{
    FromObject, JsonBound, JsonConflict, JsonFilters, JsonKey, JsonObject, JsonRow, append_array, encode_range_token,
    estimate_row_bytes, select_fields, write_page_fields,
};
use slotdb::limits::MAX_PAGE_ROWS;
use slotdb::model::{Name, Query, QueryResult};
use slotdb::{Count, KeyRange, Position, Scan, create_key_range};

use crate::call::{Call, CallResult};
use crate::error::ApiError;
use crate::representation::create_page_tag;

const DEFAULT_PAGE_ROWS: u32 = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GetBody {
    keys: Vec<FromObject<RowAddress>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowAddress {
    table: Name,
    key: JsonKey,
}

#[derive(Serialize)]
struct ConflictsResult {
    conflicts: Vec<JsonConflict>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_more: bool,
    position: Position,
}

#[derive(Serialize)]
struct SplitResult {
    keys: Vec<JsonKey>,
}

pub async fn get_row(call: Call) -> CallResult {
    let JsonKey(key) = call.require_parameter("key")?;
    let lookup = call.get_database()?.get(call.get_table(), key).await?;
    let Some(row) = lookup.row else {
        let message = format!("table {:?} has no row {}", lookup.table, lookup.key);
        return Err(ApiError::new(StatusCode::NOT_FOUND, "row_absent", message).with_position(lookup.position));
    };
    let entity_tag = format!("\"{}\"", row.version);
    let response = call.create_row_response(estimate_row_bytes([&row]), move |object| {
        JsonRow::from(row).write_fields(object)?;
        object.add_field("position", lookup.position)
    });
    call.respond_if_modified(entity_tag, response).await
}

pub async fn get_rows(call: Call) -> CallResult {
    let collect_keys =
        |body: GetBody| Ok(body.keys.into_iter().map(|FromObject(address)| (address.table, address.key.0)).collect());
    let keys = call.convert_body(collect_keys).await?;
    let response = call.get_database()?.query(Query::Get { keys }).await?;
    let QueryResult::Rows(rows) = response.result else { return Err(create_mismatch_error()) };
    call.create_row_response(estimate_row_bytes(rows.iter().flatten()), move |object| {
        append_array(object.start_field("rows"), rows.into_iter().map(|row| row.map(JsonRow::from)))?;
        object.add_field("position", response.position)
    })
    .await
}

pub async fn count_rows(call: Call) -> CallResult {
    let Count { row_count, position } = call.get_database()?.count(parse_scan(&call)?).await?;
    call.create_read_response(&json!({ "row_count": row_count, "position": position }))
}

pub async fn split_range(call: Call) -> CallResult {
    let keys = call.get_database()?.find_split_keys(&parse_scan(&call)?, call.require_parameter("parts")?).await?;
    call.create_read_response(&SplitResult { keys: keys.into_iter().map(JsonKey).collect() })
}

pub fn parse_field_paths(call: &Call) -> Result<Option<Vec<String>>, ApiError> {
    let paths = call.get_parameter("fields").map(serde_json::from_str).transpose();
    paths.map_err(|error| ApiError::for_invalid_input(format!("fields must be an array of paths: {error}")))
}

pub async fn scan_rows(call: Call) -> CallResult {
    let paths = parse_field_paths(&call)?;
    let scan = parse_scan(&call)?.limit(parse_limit(&call)? as usize);
    let mut scan =
        select_fields(scan, paths, call.parse_parameter("keys_only")?.unwrap_or(false)).map_err(slotdb::Error::from)?;
    if call.parse_parameter("reverse")? == Some(true) {
        scan = scan.reverse();
    }
    let result = call.get_database()?.scan_page(scan, call.get_parameter("cursor")).await?;
    let (entity_tag, range_check) = (create_page_tag(&result), encode_range_token(&result.page.to_check()));
    let response = call.create_row_response(estimate_row_bytes(&result.page.rows), move |object| {
        write_page_fields(object, result)?;
        object.add_field("range_check", range_check)
    });
    call.respond_if_modified(entity_tag, response).await
}

pub async fn list_conflicts(call: Call) -> CallResult {
    let after = Position(call.parse_parameter("after")?.unwrap_or(0));
    let database = call.get_database()?;
    let page = database.read_conflict_page(after, parse_limit(&call)?).await?;
    let has_more = match page.conflicts.last() {
        Some(last_conflict) => !database.read_conflict_page(last_conflict.position, 1).await?.conflicts.is_empty(),
        None => false,
    };
    let conflicts = page.conflicts.into_iter().map(JsonConflict::from).collect();
    call.create_read_response(&ConflictsResult { conflicts, has_more, position: page.position })
}

/// The range, the index and the filters.
fn parse_scan(call: &Call) -> Result<Scan, ApiError> {
    let scan =
        call.get_parameter("index").into_iter().fold(Scan::new(call.get_table(), parse_range(call)?), Scan::index);
    let JsonFilters(filters) = call.parse_parameter("where")?.unwrap_or_default();
    Ok(filters.into_iter().fold(scan, Scan::filter))
}

pub fn parse_range(call: &Call) -> Result<KeyRange, ApiError> {
    let is_index_scan = call.get_parameter("index").is_some();
    let parse_bound =
        |name| call.parse_parameter(name).map(|bound| bound.map(|bound: JsonBound| bound.into_key(is_index_scan)));
    Ok(create_key_range(parse_bound("prefix")?, parse_bound("start")?, parse_bound("end")?))
}

fn parse_limit(call: &Call) -> Result<u32, ApiError> {
    match call.parse_parameter("limit")?.unwrap_or(DEFAULT_PAGE_ROWS) {
        limit if (1..=MAX_PAGE_ROWS).contains(&(limit as usize)) => Ok(limit),
        limit => Err(ApiError::for_invalid_input(format!("limit is {limit}, but must be from 1 to {MAX_PAGE_ROWS}"))),
    }
}

fn create_mismatch_error() -> ApiError {
    ApiError::for_unavailability("the node's response does not match the request")
}
