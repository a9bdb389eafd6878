//! One admitted request: its parameters, headers and body.
//!
//! A parameter or a guard header that the endpoint does not use is an error, because ignoring a
//! misspelled one would change the meaning of the request.

use std::fmt::Display;
use std::net::IpAddr;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{BodyDataStream, HttpBody};
use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE, ETAG, VARY};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb::json::{ObjectWriter, append_object};
use slotdb::{Consistency, Database, Position, Timestamp};
use slotdb_format::limits::DEFAULT_TIMEOUT;
use slotdb_node::security::Grant;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::body_queue::{MAX_BODY_BYTES, MAX_UNQUEUED_BYTES};
use crate::budget::Reservation;
use crate::callers::Caller;
use crate::connection_permit::ConnectionPermit;
use crate::context::Context;
use crate::error::ApiError;
use crate::representation::{
    COMPRESSION_COST_FACTOR, MIN_COMPRESSED_BYTES, accepts_gzip, compress_body, has_entity_tag,
};

pub const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
pub const IF_MATCH: &str = "If-Match";
pub const IF_NONE_MATCH: &str = "If-None-Match";
pub const LAST_EVENT_ID: &str = "Last-Event-ID";
/// A body that takes longer than this fraction of the stall timeout to arrive returns its permits to the other requests.
const SLOW_BODY_DIVISOR: u32 = 256;
/// A write occupies the node's client until its timeout, even if its caller has gone.
const MAX_TIMEOUT_MS: u64 = 3_600_000;
/// What an undecided write holds besides its body.
const WRITE_OVERHEAD_BYTES: usize = 1 << 10;

pub type CallResult = Result<Response, ApiError>;

pub struct Call {
    pub context: Arc<Context>,
    pub caller: Arc<Caller>,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// `None` for a connection past the limit.
    pub connection_permit: Option<ConnectionPermit>,
    /// From the path and the query, percent-decoded.
    parameters: Vec<(String, String)>,
    body_reservation: Reservation,
    body_permits: Vec<OwnedSemaphorePermit>,
    /// The wait for `body_permits`, which counts against the request's timeout.
    queue_time: Duration,
}

impl Call {
    /// `query_names` and `header_names` are those that the endpoint uses.
    pub async fn receive_request(
        context: Arc<Context>,
        mut parts: Parts,
        body: &mut BodyDataStream,
        grant: &Grant,
        query_names: &[&str],
        header_names: &[&str],
    ) -> Result<Self, ApiError> {
        let mut parameters = parse_query(parts.uri.query().unwrap_or_default(), query_names)?;
        let path_parameters = RawPathParams::from_request_parts(&mut parts, &()).await;
        let path_parameters = path_parameters.map_err(|error| ApiError::for_invalid_input(error.body_text()))?;
        parameters.extend(path_parameters.iter().map(|(name, value)| (name.to_owned(), value.to_owned())));
        let mut guard_names =
            [IDEMPOTENCY_KEY, IF_MATCH, IF_NONE_MATCH, "If-Unmodified-Since", "Content-Range"].into_iter();
        if !Method::is_safe(&parts.method)
            && let Some(name) =
                guard_names.find(|name| !header_names.contains(name) && parts.headers.contains_key(*name))
        {
            return Err(ApiError::for_invalid_input(format!("the header {name} does not apply to this request")));
        }
        let source_address = parts.extensions.get::<Option<IpAddr>>().copied().flatten();
        let caller = context.callers.get_caller(grant, source_address, &parts.headers);
        let mut call = Self {
            context,
            caller,
            connection_permit: parts.extensions.remove(),
            headers: parts.headers,
            body: Bytes::new(),
            parameters,
            body_reservation: Reservation::default(),
            body_permits: Vec::new(),
            queue_time: Duration::ZERO,
        };
        if !body.is_end_stream() {
            call.check_body_encoding()?;
            call.receive_body(body).await?;
        }
        Ok(call)
    }

    /// A compressed body would otherwise be stored as the value.
    fn check_body_encoding(&self) -> Result<(), ApiError> {
        for (name, expected) in [("Content-Encoding", "identity"), ("Transfer-Encoding", "chunked")] {
            if self.get_header(name)?.is_some_and(|value| !value.is_empty() && !value.eq_ignore_ascii_case(expected)) {
                return Err(ApiError::for_invalid_input(format!("the header {name} must be absent or {expected}")));
            }
        }
        Ok(())
    }

    async fn receive_body(&mut self, body: &mut BodyDataStream) -> Result<(), ApiError> {
        let (size_bytes, stall_timeout) =
            (check_body_size(HttpBody::size_hint(body).lower())?, self.context.stall_timeout);
        if size_bytes > MAX_UNQUEUED_BYTES {
            let (started_at, max_wait) = (Instant::now(), self.parse_timeout()? / 2);
            let [own, shared] = &self.caller.body_queues;
            let acquire = async { vec![own.acquire_permit(size_bytes).await, shared.acquire_permit(size_bytes).await] };
            let Ok(permits) = timeout(max_wait, acquire).await else {
                return Err(ApiError::for_overload("the body waited for earlier ones for half of its timeout"));
            };
            (self.body_permits, self.queue_time) = (permits, started_at.elapsed().min(max_wait));
        }
        let mut read = pin!(timeout(stall_timeout, read_body(&self.caller, body, &mut self.body_reservation)));
        let result = match timeout(stall_timeout / SLOW_BODY_DIVISOR, &mut read).await {
            Ok(result) => result,
            Err(_) => {
                self.body_permits.clear();
                read.await
            }
        };
        self.body = result.map_err(|_| {
            let message = format!("the body did not arrive within {} ms", stall_timeout.as_millis());
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })??;
        Ok(())
    }

    /// Runs `write`, which counts against the caller's budget until it ends, even if this future is dropped.
    pub async fn run_write<T: Send + 'static>(
        &self,
        write: impl Future<Output = slotdb::Result<T>> + Send + 'static,
    ) -> Result<T, ApiError> {
        let mut reservation = Reservation::default();
        self.caller.write_budget.reserve_all_bytes(&mut reservation, self.body.len() + WRITE_OVERHEAD_BYTES)?;
        let task = tokio::spawn(async move {
            let _reservation = reservation;
            write.await
        });
        Ok(task.await.expect("a write does not panic, and the runtime outlives its tasks")?)
    }

    fn parse_timeout(&self) -> Result<Duration, ApiError> {
        let Some(timeout_ms) = self.parse_parameter("timeout_ms")? else { return Ok(DEFAULT_TIMEOUT) };
        if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
            let message = format!("timeout_ms is {timeout_ms}, but must be from 1 to {MAX_TIMEOUT_MS}");
            return Err(ApiError::for_invalid_input(message));
        }
        Ok(Duration::from_millis(timeout_ms))
    }

    /// The client with the request's `timeout_ms` and snapshot parameters.
    pub fn get_database(&self) -> Result<Database, ApiError> {
        let database = self.caller.database.with_timeout(self.parse_timeout()? - self.queue_time);
        let min_position = self.parse_parameter("min_position")?.map(Position);
        let snapshot = (self.parse_parameter("at_position")?, self.parse_parameter("at_time_ms")?);
        let consistency = match (self.get_parameter("consistency"), min_position, snapshot) {
            (None, None, (None, None)) => return Ok(database),
            (None | Some("strong"), _, (None, None)) => Consistency::Strong,
            (Some("strong_snapshot"), _, (None, None)) => Consistency::StrongSnapshot,
            (Some("local"), _, (None, None)) => Consistency::Local,
            (Some("stale"), _, (None, None)) => Consistency::Stale,
            (Some(_), _, (None, None)) => {
                return Err(ApiError::for_invalid_input("consistency must be strong, strong_snapshot, local or stale"));
            }
            (None, None, (Some(position), None)) => Consistency::AtPosition(Position(position)),
            (None, None, (None, Some(time_ms))) => Consistency::AtTime(Timestamp(time_ms)),
            _ => {
                let message = "at_position and at_time_ms exclude each other, consistency and min_position";
                return Err(ApiError::for_invalid_input(message));
            }
        };
        Ok(database.with_consistency(consistency).with_min_position(min_position.unwrap_or_default()))
    }

    pub fn get_table(&self) -> &str {
        self.get_parameter("table").unwrap_or_default()
    }

    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.iter().find(|(known, _)| known == name).map(|(_, value)| value.as_str())
    }

    pub fn parse_parameter<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>, ApiError> {
        let value = self.get_parameter(name).map(str::parse).transpose();
        value.map_err(|error| ApiError::for_invalid_input(format!("invalid parameter {name}: {error}")))
    }

    pub fn require_parameter<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T, ApiError> {
        self.parse_parameter(name)?.ok_or_else(|| ApiError::for_invalid_input(format!("{name} is required")))
    }

    pub fn get_header(&self, name: &str) -> Result<Option<&str>, ApiError> {
        let mut values = self.headers.get_all(name).iter().map(|value| std::str::from_utf8(value.as_bytes()));
        match (values.next().transpose(), values.next()) {
            (Ok(value), None) => Ok(value),
            _ => Err(ApiError::for_invalid_input(format!("the header {name} must appear once and be UTF-8"))),
        }
    }

    /// Parses a JSON object, whatever the content type, so `curl -d` needs no header. An empty body is `{}`.
    pub fn parse_body<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        parse_json(&self.body)
    }

    /// Like [`Self::parse_body`] followed by `convert`, for a body that may be large.
    pub async fn convert_body<T: DeserializeOwned, R: Send + 'static>(
        &self,
        convert: impl FnOnce(T) -> Result<R, ApiError> + Send + 'static,
    ) -> Result<R, ApiError> {
        let body = self.body.clone();
        self.caller.run_json_work(body.len(), move || convert(parse_json(&body)?)).await
    }

    /// The response to a read. It may be refused for its size, so a write must not use it.
    pub fn create_read_response(&self, result: &impl Serialize) -> CallResult {
        self.create_json_response(serde_json::to_vec(result)?, Reservation::default())
    }

    /// The object with the fields that `write_fields` adds, compressed if the caller accepts that. `size_bytes`
    /// estimates its size.
    pub async fn create_row_response(
        &self,
        size_bytes: usize,
        write_fields: impl FnOnce(&mut ObjectWriter<'_>) -> serde_json::Result<()> + Send + 'static,
    ) -> CallResult {
        let mut reservation = Reservation::default();
        self.caller.response_budget.reserve_bytes(&mut reservation, size_bytes)?;
        let is_compressed = size_bytes >= MIN_COMPRESSED_BYTES && accepts_gzip(&self.headers);
        let encode_object = move || {
            let mut text = Vec::with_capacity(size_bytes);
            append_object(&mut text, write_fields)?;
            if is_compressed { compress_body(&text).map_err(serde_json::Error::io) } else { Ok(text) }
        };
        let work_bytes = size_bytes * if is_compressed { COMPRESSION_COST_FACTOR } else { 1 };
        let body = self.caller.run_json_work(work_bytes, encode_object).await?;
        let encoding = is_compressed.then_some([(CONTENT_ENCODING, "gzip")]);
        Ok(([(VARY, "Accept-Encoding")], encoding, self.create_json_response(body, reservation)?).into_response())
    }

    /// `response` with the header `ETag`, or status 304 without running it if `If-None-Match` has `entity_tag`.
    pub async fn respond_if_modified(
        &self,
        entity_tag: String,
        response: impl Future<Output = CallResult>,
    ) -> CallResult {
        let response = match has_entity_tag(&self.headers, &entity_tag) {
            true => (StatusCode::NOT_MODIFIED, [(VARY, "Accept-Encoding")]).into_response(),
            false => response.await?,
        };
        Ok(([(ETAG, entity_tag)], response).into_response())
    }

    fn create_json_response(&self, text: Vec<u8>, reservation: Reservation) -> CallResult {
        let body = self.caller.response_budget.track_buffer(text, reservation)?;
        Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
    }
}

/// Reads the rest of a refused request, because a caller that is still sending might not read the refusal.
pub fn discard_body(body: BodyDataStream, stall_timeout: Duration) {
    if !body.is_end_stream() {
        tokio::spawn(timeout(stall_timeout, body.try_for_each(|_| async { Ok(()) })));
    }
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    let create_error = |cause: &dyn Display| ApiError::for_invalid_input(format!("invalid request body: {cause}"));
    let json = match body.trim_ascii_start() {
        [] => b"{}",
        [b'{', ..] => body,
        _ => return Err(create_error(&"expected a JSON object")),
    };
    // Tracking the path of a field is slower, so it is done only to describe a failure.
    serde_json::from_slice(json).map_err(|error| {
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(json)) {
            Err(error_with_path) => create_error(&error_with_path),
            Ok(_) => create_error(&error),
        }
    })
}

fn parse_query(query: &str, known_names: &[&str]) -> Result<Vec<(String, String)>, ApiError> {
    // The parser below would replace invalid bytes, and so read another key.
    if percent_encoding::percent_decode_str(query).decode_utf8().is_err() {
        return Err(ApiError::for_invalid_input("the query is not percent-encoded UTF-8"));
    }
    let mut parameters: Vec<(String, String)> = Vec::new();
    for (name, value) in form_urlencoded::parse(query.as_bytes()).into_owned() {
        if !known_names.contains(&name.as_str()) {
            let message = format!("unknown parameter {name:?}; expected one of [{}]", known_names.join(", "));
            return Err(ApiError::for_invalid_input(message));
        } else if parameters.iter().any(|(earlier, _)| *earlier == name) {
            return Err(ApiError::for_invalid_input(format!("the parameter {name} appears more than once")));
        }
        parameters.push((name, value));
    }
    Ok(parameters)
}

fn check_body_size(size_bytes: u64) -> Result<usize, ApiError> {
    if size_bytes > MAX_BODY_BYTES as u64 {
        let message = format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(size_bytes as usize)
}

/// Reserves bytes as they arrive, so a declared length alone takes nothing from other callers.
async fn read_body(
    caller: &Caller,
    chunks: &mut BodyDataStream,
    reservation: &mut Reservation,
) -> Result<Bytes, ApiError> {
    let mut buffer = Vec::new();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| ApiError::for_invalid_input(format!("cannot read the body: {error}")))?;
        let size_bytes = buffer.len() + chunk.len();
        check_body_size(size_bytes as u64)?;
        caller.request_budget.reserve_bytes(reservation, size_bytes)?;
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer.into())
}
