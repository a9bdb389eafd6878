//! The control API: `POST /_emulator` with one JSON command.
//!
//! No bucket name starts with an underscore. Faults and latency never apply to this path.

pub mod client;

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::pipeline::Pipeline;
use crate::s3::response::{Response, create_response};
use crate::{EmulatorError, Fault, FaultId, StorageProfile};

pub const CONTROL_PATH: &str = "/_emulator";
const MAX_COMMAND_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
enum Command {
    SetProfile { profile: StorageProfile },
    SetClockOffset { offset_ms: i64 },
    AddFault { fault: Fault },
    RemoveFault { id: FaultId },
    ClearFaults,
    GetFaultStatus { id: FaultId },
    GetCounters,
    EmptyBucket { bucket: String },
}

/// Answers 200 with the command's JSON result, or 400 with an error message as plain text.
pub async fn handle_request(pipeline: &Pipeline, request: hyper::Request<Incoming>) -> Response {
    let result = match read_command(request).await {
        Ok(command) => execute_command(pipeline, command).map_err(|error| error.to_string()),
        Err(error) => Err(format!("invalid control command: {error}")),
    };
    match result {
        Ok(value) => create_response(StatusCode::OK, "application/json", value.to_string()),
        Err(message) => create_response(StatusCode::BAD_REQUEST, "text/plain", message),
    }
}

async fn read_command(request: hyper::Request<Incoming>) -> Result<Command, Box<dyn std::error::Error + Send + Sync>> {
    if request.method() != Method::POST {
        return Err(format!("expected method POST, got {}", request.method()).into());
    }
    let body = Limited::new(request.into_body(), MAX_COMMAND_BYTES).collect().await?;
    Ok(serde_json::from_slice(&body.to_bytes())?)
}

fn execute_command(pipeline: &Pipeline, command: Command) -> Result<Value, EmulatorError> {
    match command {
        Command::AddFault { fault } => return Ok(json!(pipeline.faults.add_fault(fault)?)),
        Command::GetFaultStatus { id } => return Ok(json!(pipeline.faults.get_status(id)?)),
        Command::GetCounters => return Ok(json!(pipeline.get_counters())),
        Command::SetProfile { profile } => pipeline.latency.set_profile(profile),
        Command::SetClockOffset { offset_ms } => pipeline.storage.clock.set_offset_ms(offset_ms)?,
        Command::RemoveFault { id } => pipeline.faults.remove_fault(id)?,
        Command::EmptyBucket { bucket } => {
            pipeline.storage.empty_bucket(&bucket).map_err(EmulatorError::EmptyBucket)?
        }
        Command::ClearFaults => pipeline.faults.clear_faults(),
    }
    Ok(Value::Null)
}
