//! Health, readiness, status, metrics and the API description.

use std::time::Duration;

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde_json::json;
use slotdb::NodeStatus;

use crate::call::{Call, CallResult};
use crate::error::ApiError;

pub const OPENAPI_DOCUMENT: &str = include_str!("../../openapi.json");
/// Longer than a takeover, so that a leader's failure does not remove all nodes from a load balancer.
const MAX_READY_STALENESS_MS: u64 = 5000;

/// Succeeds while the node's thread responds, whatever the state of the bucket.
pub async fn get_health(call: Call) -> CallResult {
    read_status(&call).await?;
    Ok(Json(json!({ "status": "ok" })).into_response())
}

pub async fn get_readiness(call: Call) -> CallResult {
    // The cause names databases, which a caller without a token must not learn.
    call.context.node.check_serving().map_err(|error| match call.context.node.get_security() {
        Some(_) => ApiError::for_unavailability("the node refuses clients; a request with a token gives the cause"),
        None => ApiError::for_unavailability(error.to_string()),
    })?;
    if let Some(security) = call.context.node.get_security() {
        security.get_certificate_expiry().check_remaining_time().map_err(ApiError::for_unavailability)?;
    }
    let staleness_ms = read_status(&call).await?.staleness_ms;
    if let Some(older_format) = call.context.node.get_older_format() {
        return Err(ApiError::for_unavailability(older_format.to_string()));
    }
    if matches!(call.context.node.get_mirror_status(), slotdb::model::MirrorStatus::Primary(status) if status.is_awaiting_witness)
    {
        return Err(ApiError::for_unavailability("the node has not read its mirror's witness"));
    }
    if call.context.node.is_drained() {
        return Err(ApiError::for_unavailability("the node is drained"));
    }
    if call.context.node.is_store_lost() {
        return Err(ApiError::for_unavailability("the node cannot use the store"));
    }
    match staleness_ms {
        Some(..=MAX_READY_STALENESS_MS) if call.context.node.has_rebuilding_index() => Err(
            ApiError::for_unavailability("indexes are being rebuilt from format 1; `slotdb status` shows the progress"),
        ),
        Some(..=MAX_READY_STALENESS_MS) => Ok(Json(json!({ "status": "ok" })).into_response()),
        Some(age_ms) => Err(ApiError::for_unavailability(format!("the node was last current {age_ms} ms ago"))),
        None => Err(ApiError::for_unavailability("the node has not caught up with the log yet")),
    }
}

pub async fn get_status(call: Call) -> CallResult {
    call.create_read_response(&read_status(&call).await?)
}

pub async fn get_metrics(call: Call) -> CallResult {
    let (status, node) = (read_status(&call).await?, &call.context.node);
    let text = call.context.metrics.encode_text(&status, node);
    let text = text.map_err(|error| ApiError::for_unavailability(format!("cannot encode the metrics: {error}")))?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response())
}

pub async fn get_openapi(_: Call) -> CallResult {
    Ok(([(CONTENT_TYPE, "application/json")], OPENAPI_DOCUMENT).into_response())
}

/// Bypasses the client, whose queue is full just when the status matters most.
/// A node whose thread is silent for longer than the staleness limit is not ready, whatever it would answer.
async fn read_status(call: &Call) -> Result<NodeStatus, ApiError> {
    let result =
        tokio::time::timeout(Duration::from_millis(MAX_READY_STALENESS_MS), call.context.node.get_status()).await;
    let result = result.map_err(|_| ApiError::for_unavailability("the node's thread does not respond"))?;
    result.map_err(|error| ApiError::for_unavailability(error.to_string()))
}
