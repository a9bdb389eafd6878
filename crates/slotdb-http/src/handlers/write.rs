//! Writes and their verdicts.
//!
//! An insert takes the log on every route. A caller has no client that could carry an unfolded row to another node,
//! so only the position of a verdict gives it read-your-writes there.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::json;
use slotdb::json::{
    JsonKey, JsonText, JsonTransaction, JsonVerdict, deserialize_present, estimate_row_bytes, parse_value_fields,
};
use slotdb::model::{Insert, MutationKind, Outcome};
use slotdb::{FailureReason, Position, Route, TransactionBuilder, Value, Verdict};

use crate::budget::Reservation;
use crate::call::{Call, CallResult, IDEMPOTENCY_KEY, IF_MATCH, IF_NONE_MATCH};
use crate::error::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InsertBody {
    key: JsonKey,
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<JsonText>,
    value_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ResolveBody {
    intent_id: Option<String>,
    idempotency_key: Option<String>,
}

pub async fn commit_transaction(call: Call) -> CallResult {
    let (database, header_key) = (call.get_database()?, get_idempotency_key(&call)?.map(str::to_owned));
    let build_transaction = move |transaction: JsonTransaction| {
        if transaction.idempotency_key.as_ref().zip(header_key).is_some_and(|(field, header)| *field != header) {
            return Err(ApiError::for_invalid_input("the field idempotency_key and the header Idempotency-Key differ"));
        }
        Ok(transaction.into_builder(&database)?)
    };
    let verdict = commit_with_key(&call, call.convert_body(build_transaction).await?).await?;
    create_verdict_response(&call, verdict, StatusCode::CONFLICT).await
}

pub async fn put_row(call: Call) -> CallResult {
    let media_type = call.get_header(CONTENT_TYPE.as_str())?.and_then(|value| value.split(';').next());
    let value = match media_type.is_some_and(|name| name.trim().eq_ignore_ascii_case("application/octet-stream")) {
        true => Value::Bytes(call.body.clone()),
        false => Value::Json(call.body.slice_ref(call.body.trim_ascii())),
    };
    mutate_row(&call, MutationKind::Put { value, ttl_ms: call.parse_parameter("ttl_ms")? }).await
}

pub async fn delete_row(call: Call) -> CallResult {
    mutate_row(&call, MutationKind::Delete).await
}

pub async fn insert_row(call: Call) -> CallResult {
    let parse_row = |body: InsertBody| Ok((body.key, parse_value_fields(body.value, body.value_base64)?));
    let (key, value) = call.convert_body(parse_row).await?;
    if call.get_parameter("route").is_some_and(|route| !["log", "auto", "direct"].contains(&route)) {
        return Err(ApiError::for_invalid_input("route must be log, auto or direct"));
    }
    if let Some(idempotency_key) = get_idempotency_key(&call)?.map(str::to_owned) {
        let (database, insert) = (call.get_database()?, Insert::new(call.get_table(), key.0, value));
        let cluster_version = call.context.get_cluster_version(&database).await?;
        let write = async move { database.insert_once(insert, idempotency_key, cluster_version).await };
        return create_verdict_response(&call, call.run_write(write).await?, StatusCode::CONFLICT).await;
    }
    let (database, table) = (call.get_database()?.with_route(Route::Log), call.get_table().to_owned());
    let receipt = call.run_write(async move { database.insert(&table, key.0, value).await }).await?;
    let verdict = receipt.verdict.expect("an insert on route `log` ends with its verdict");
    create_verdict_response(&call, verdict, StatusCode::CONFLICT).await
}

pub async fn resolve_outcome(call: Call) -> CallResult {
    let database = call.get_database()?;
    let verdict = match call.convert_body(Ok).await? {
        ResolveBody { intent_id: Some(text), idempotency_key: None } => {
            let intent_id = text.parse::<slotdb::WriteId>()?;
            call.run_write(async move { database.resolve_intent(intent_id).await }).await?
        }
        ResolveBody { intent_id: None, idempotency_key: Some(key) } => {
            call.run_write(async move { database.resolve_key(&key).await }).await?
        }
        _ => return Err(ApiError::for_invalid_input("exactly one of intent_id and idempotency_key is required")),
    };
    create_verdict_response(&call, verdict, StatusCode::OK).await
}

pub async fn lookup_key(call: Call) -> CallResult {
    match call.get_database()?.lookup_key(&call.require_parameter::<String>("idempotency_key")?).await? {
        Some(verdict) => call.create_read_response(&JsonVerdict::from(verdict)),
        None => call.create_read_response(&json!({ "outcome": "unused" })),
    }
}

/// The node has applied every write that it has answered.
pub async fn wait_until_folded(call: Call) -> CallResult {
    let position = call.get_database()?.get_status().await?.position.max(call.caller.database.get_last_position());
    Ok(Json(json!({ "position": position })).into_response())
}

/// Commits one mutation under the request's `If-Match` and `If-None-Match`.
async fn mutate_row(call: &Call, kind: MutationKind) -> CallResult {
    let (table, JsonKey(key)) = (call.get_table(), call.require_parameter("key")?);
    let mut transaction = call.get_database()?.transaction();
    transaction = match call.get_header(IF_MATCH)? {
        None => transaction,
        Some("*") => transaction.check_exists(table, &key),
        Some(etag) => {
            let version = remove_quotes(etag).parse().map_err(|_| {
                ApiError::for_invalid_input(r#"If-Match must be * or one version in quotes, such as "17""#)
            })?;
            transaction.check_version(table, &key, Position(version))
        }
    };
    transaction = match call.get_header(IF_NONE_MATCH)? {
        None => transaction,
        Some("*") => transaction.check_absent(table, &key),
        Some(_) => return Err(ApiError::for_invalid_input("If-None-Match must be *")),
    };
    let verdict = commit_with_key(call, transaction.add_mutation(table, key, kind)).await?;
    let failure_status = match verdict.get_failed_check().map(|check| &check.reason) {
        None | Some(FailureReason::UniqueViolation { .. }) => StatusCode::CONFLICT,
        Some(_) => StatusCode::PRECONDITION_FAILED,
    };
    create_verdict_response(call, verdict, failure_status).await
}

async fn commit_with_key(call: &Call, mut transaction: TransactionBuilder) -> Result<Verdict, ApiError> {
    if let Some(key) = get_idempotency_key(call)? {
        transaction = transaction.idempotency_key(key);
    }
    call.run_write(transaction.commit()).await
}

/// The IETF draft quotes the key and most callers do not. Both mean the same key.
fn get_idempotency_key(call: &Call) -> Result<Option<&str>, ApiError> {
    Ok(call.get_header(IDEMPOTENCY_KEY)?.map(remove_quotes))
}

fn remove_quotes(text: &str) -> &str {
    text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text)
}

/// A verdict is never refused. If the caller's budget has no room for the row of a rejection, that is left out.
async fn create_verdict_response(call: &Call, mut verdict: Verdict, failure_status: StatusCode) -> CallResult {
    let status = if verdict.is_committed() { StatusCode::OK } else { failure_status };
    let (mut reservation, mut row_bytes) = (Reservation::default(), 0);
    if let Outcome::Rejected(failed_check) = &mut verdict.outcome {
        // Base64 adds a third.
        row_bytes = estimate_row_bytes(&failed_check.row) * 4 / 3;
        if call.caller.response_budget.reserve_bytes(&mut reservation, row_bytes).is_err() {
            failed_check.row = None;
        }
    }
    let text = call.caller.run_json_work(row_bytes, move || serde_json::to_vec(&JsonVerdict::from(verdict))).await?;
    Ok((status, [(CONTENT_TYPE, "application/json")], reservation.attach_buffer(text)).into_response())
}
