//! Named subscriptions.

use axum::Json;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::json;
use slotdb::Position;

use crate::call::{Call, CallResult};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OpenBody {
    tables: Vec<String>,
    start: Option<Position>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AcknowledgeBody {
    position: Position,
}

pub async fn list_subscriptions(call: Call) -> CallResult {
    call.create_read_response(&json!({ "subscriptions": call.get_database()?.list_subscriptions().await? }))
}

pub async fn open_subscription(call: Call) -> CallResult {
    let (OpenBody { tables, start }, name) = (call.parse_body()?, call.require_parameter::<String>("name")?);
    let position = call.get_database()?.open_subscription(&name, tables, start).await?;
    Ok(Json(json!({ "position": position })).into_response())
}

pub async fn acknowledge_subscription(call: Call) -> CallResult {
    let (AcknowledgeBody { position }, database) = (call.parse_body()?, call.get_database()?);
    database.acknowledge_subscription(&call.require_parameter::<String>("name")?, position).await?;
    Ok(Json(json!({ "position": database.get_last_position() })).into_response())
}

pub async fn drop_subscription(call: Call) -> CallResult {
    let database = call.get_database()?;
    database.drop_subscription(&call.require_parameter::<String>("name")?).await?;
    Ok(Json(json!({ "position": database.get_last_position() })).into_response())
}
