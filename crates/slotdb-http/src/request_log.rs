//! Gives each request an id, returns it, and logs it with the request's result.
//!
//! A line names the operation and never the path, whose keys must not outlive a purge.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use axum::response::Response;
use parking_lot::Mutex;

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const MAX_ID_BYTES: usize = 200;
/// A slower request is logged as a warning. So is one that fails with a status of 500 or above.
const SLOW_REQUEST_DURATION: Duration = Duration::from_secs(1);
/// Further warnings are logged at the debug level, so that an overload does not push other lines out of the log's queue.
const MAX_WARNINGS_PER_SECOND: u32 = 100;

/// An extension of a response: the name of its endpoint.
#[derive(Clone, Copy)]
pub struct OperationName(pub &'static str);

/// An extension of an error response.
#[derive(Clone)]
pub struct LoggedError {
    pub kind: &'static str,
    pub intent_id: Option<String>,
}

pub struct RequestLog {
    started_at: Instant,
    /// A second since `started_at`, and its number of warnings.
    warnings: Mutex<(u64, u32)>,
}

pub struct LoggedRequest {
    id: HeaderValue,
    source_address: Option<IpAddr>,
    started_at: Instant,
}

impl LoggedRequest {
    /// An id that is empty, too long or not printable ASCII is replaced, since it is no reason to fail a request.
    pub fn new(headers: &HeaderMap, source_address: Option<IpAddr>) -> Self {
        let is_valid = |id: &&HeaderValue| {
            (1..=MAX_ID_BYTES).contains(&id.len()) && id.as_bytes().iter().all(|byte| matches!(byte, b' '..=b'~'))
        };
        let id = headers.get(REQUEST_ID).filter(is_valid).cloned().unwrap_or_else(|| {
            HeaderValue::try_from(format!("{:032x}", rand::random::<u128>())).expect("digits are a valid header")
        });
        Self { id, source_address, started_at: Instant::now() }
    }
}

impl Default for RequestLog {
    fn default() -> Self {
        Self { started_at: Instant::now(), warnings: Mutex::default() }
    }
}

impl RequestLog {
    pub fn finish_request(&self, request: LoggedRequest, response: &mut Response) {
        let (duration, status) = (request.started_at.elapsed(), response.status());
        let error = response.extensions().get::<LoggedError>();
        macro_rules! log_request {
            ($level:ident, $message:literal) => {
                tracing::$level!(
                    request_id = request.id.to_str().ok(),
                    operation = response.extensions().get::<OperationName>().map(|name| name.0),
                    status = status.as_u16(),
                    error = error.map(|error| error.kind),
                    intent_id = error.and_then(|error| error.intent_id.as_deref()),
                    duration_ms = duration.as_millis() as u64,
                    source_address = request.source_address.map(tracing::field::display),
                    $message
                )
            };
        }
        match (status.is_server_error() || duration >= SLOW_REQUEST_DURATION) && self.admit_warning() {
            true => log_request!(warn, "an HTTP request failed or was slow"),
            false => log_request!(debug, "answered an HTTP request"),
        }
        response.headers_mut().insert(REQUEST_ID, request.id);
    }

    fn admit_warning(&self) -> bool {
        let (second, mut warnings) = (self.started_at.elapsed().as_secs(), self.warnings.lock());
        *warnings = (second, if warnings.0 == second { warnings.1 + 1 } else { 1 });
        warnings.1 <= MAX_WARNINGS_PER_SECOND
    }
}
