//! Tables, indexes and retention. Each change is idempotent by itself, except that a repeated drop is invalid.

use std::time::Duration;

use axum::Json;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::json;
use slotdb::{IndexDefinition, TableOptions};

use crate::call::{Call, CallResult};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TableBody {
    #[serde(default)]
    direct: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IndexBody {
    paths: Vec<String>,
    #[serde(default)]
    unique: bool,
    include: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SchemaBody {
    #[serde(with = "slotdb::model::field_map")]
    fields: Vec<slotdb::DeclaredField>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RetentionBody {
    history_ms: Option<u64>,
    idempotency_key_ms: Option<u64>,
}

pub async fn list_tables(call: Call) -> CallResult {
    call.create_read_response(&json!({ "tables": call.get_database()?.list_tables().await? }))
}

pub async fn create_table(call: Call) -> CallResult {
    let TableBody { direct } = call.parse_body()?;
    let position = call.get_database()?.create_table(call.get_table(), TableOptions { direct }).await?;
    Ok(Json(json!({ "position": position })).into_response())
}

pub async fn create_index(call: Call) -> CallResult {
    let IndexBody { paths, unique, include } = call.parse_body()?;
    let definition =
        IndexDefinition::new(&call.require_parameter::<String>("index")?, paths).include(include.unwrap_or_default());
    let database = call.get_database()?;
    database.create_index(call.get_table(), if unique { definition.unique() } else { definition }).await?;
    Ok(Json(json!({ "position": database.get_last_position() })).into_response())
}

pub async fn set_schema(call: Call) -> CallResult {
    let (SchemaBody { fields }, database) = (call.parse_body()?, call.get_database()?);
    database.set_schema(call.get_table(), fields).await?;
    Ok(Json(json!({ "position": database.get_last_position() })).into_response())
}

pub async fn drop_table(call: Call) -> CallResult {
    let position = call.get_database()?.drop_table(call.get_table()).await?;
    Ok(Json(json!({ "position": position })).into_response())
}

pub async fn drop_index(call: Call) -> CallResult {
    let index = call.require_parameter::<String>("index")?;
    let position = call.get_database()?.drop_index(call.get_table(), &index).await?;
    Ok(Json(json!({ "position": position })).into_response())
}

pub async fn get_retention(call: Call) -> CallResult {
    Ok(Json(call.get_database()?.get_retention().await?).into_response())
}

pub async fn set_retention(call: Call) -> CallResult {
    let RetentionBody { history_ms, idempotency_key_ms } = call.parse_body()?;
    let [history, idempotency_keys] = [history_ms, idempotency_key_ms].map(|ms| ms.map(Duration::from_millis));
    let position = call.get_database()?.set_retention(history, idempotency_keys).await?;
    Ok(Json(json!({ "position": position })).into_response())
}
