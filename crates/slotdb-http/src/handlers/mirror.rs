//! The database's mirror.
use axum::Json;
use axum::response::IntoResponse;
use serde_json::json;
use slotdb::Position;
use slotdb::json::JsonMirrorStatus;

use crate::call::{Call, CallResult};
use crate::error::ApiError;

pub async fn wait_until_mirrored(call: Call) -> CallResult {
    let position = call.parse_parameter("position")?.map(Position);
    let position = position.ok_or_else(|| ApiError::for_invalid_input("the parameter position is required"))?;
    call.get_database()?.wait_until_mirrored(position).await?;
    Ok(Json(json!({ "position": position })).into_response())
}

pub async fn get_mirror_status(call: Call) -> CallResult {
    Ok(Json(JsonMirrorStatus::from(call.get_database()?.get_mirror_status().await?)).into_response())
}
