//! Checks that a response with a success status is the store's complete answer to its request.
//!
//! `object_store` takes any XML document for a listing, any omitted key for a deleted one, and any page with an ETag for
//! a stored object. A proxy's error page has status 200 too, and so has an error that S3 meets after it sent the status.

use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use reqwest::header::{CONTENT_TYPE, ETAG};

use super::request_kind::{RequestKind, get_parameter};
use super::responses::find_element_text;

/// slotdb stores no object with one of these types.
pub(super) const DOCUMENT_TYPES: [&str; 4] = ["text/html", "text/xml", "application/xml", "application/json"];
/// Starts a header of each part of a batch and of its response, in Google Cloud Storage and Azure.
const BATCH_PART_MARKER: &str = "\ncontent-id:";

#[derive(Debug, thiserror::Error)]
#[error("the response with status {status} is not the store's answer to the request: {reason}")]
pub(super) struct UnexpectedSuccess {
    status: u16,
    reason: String,
    /// The error code in the body.
    pub code: Option<String>,
}

/// What a successful response must be.
#[derive(Clone, Copy, Debug)]
pub(super) enum ExpectedResponse {
    Object {
        is_range: bool,
    },
    Stored,
    Deleted,
    /// Of S3 or Google Cloud Storage.
    BucketListing,
    AzureListing,
    BulkDeletion {
        key_count: usize,
    },
    BatchDeletion {
        key_count: usize,
    },
    /// Its reader fails unless it has every part of a credential.
    Credentials,
}

impl ExpectedResponse {
    pub fn from_request(request: &HttpRequest, kind: RequestKind) -> Self {
        use RequestKind as Kind;
        let has_parameter = |name| get_parameter(request, name).is_some();
        let read_body = || String::from_utf8_lossy(request.body().as_bytes().map_or(&[], |bytes| bytes));
        match kind {
            Kind::Create | Kind::Replace | Kind::Overwrite => Self::Stored,
            Kind::Get | Kind::GetRange | Kind::Head => Self::Object { is_range: kind == Kind::GetRange },
            Kind::Delete => Self::Deleted,
            Kind::BulkDelete if has_parameter("delete") => {
                Self::BulkDeletion { key_count: read_body().matches("<Key>").count() }
            }
            Kind::BulkDelete => Self::BatchDeletion { key_count: count_batch_parts(&read_body()) },
            Kind::List | Kind::ListAfter | Kind::ListNextPage if has_parameter("comp") => Self::AzureListing,
            Kind::List | Kind::ListAfter | Kind::ListNextPage => Self::BucketListing,
            Kind::CreateSession => Self::Credentials,
        }
    }

    /// The error is transient, and leaves the outcome of a write unknown.
    pub async fn check_response(self, response: HttpResponse) -> Result<HttpResponse, HttpError> {
        let status = response.status().as_u16();
        let create_error =
            |reason, code| HttpError::new(HttpErrorKind::Decode, UnexpectedSuccess { status, reason, code });
        if !response.status().is_success() || matches!(self, Self::Credentials) {
            return Ok(response);
        }
        self.check_head(&response).map_err(|reason| create_error(reason.to_owned(), None))?;
        if matches!(self, Self::Object { .. }) {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let bytes = body.bytes().await?;
        let text = String::from_utf8_lossy(&bytes);
        self.check_body(text.trim()).map_err(|reason| match find_element_text(&text, "Code") {
            Some(code) => create_error(format!("{reason}, and it has the error code {code:?}"), Some(code.to_owned())),
            None => create_error(reason.to_owned(), None),
        })?;
        Ok(HttpResponse::from_parts(parts, bytes.into()))
    }

    fn check_head(self, response: &HttpResponse) -> Result<(), &'static str> {
        let statuses: &[u16] = match self {
            Self::Object { is_range: true } => &[200, 206],
            Self::Stored => &[200, 201],
            Self::Deleted => &[202, 204],
            Self::BatchDeletion { .. } => &[200, 202],
            _ => &[200],
        };
        require(statuses.contains(&response.status().as_u16()), "the store reports success with another status")?;
        if matches!(self, Self::Object { .. } | Self::Stored) {
            require(response.headers().contains_key(ETAG), "it has no ETag")?;
        }
        let content_type = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let is_document = content_type.is_some_and(|value| DOCUMENT_TYPES.iter().any(|name| value.starts_with(name)));
        require(!(is_document && matches!(self, Self::Object { .. })), "its Content-Type is HTML, XML or JSON")
    }

    /// The store escapes `<` in keys, so each tag in `text` is an element. `object_store` then parses the document.
    fn check_body(self, text: &str) -> Result<(), &'static str> {
        match self {
            Self::Object { .. } | Self::Credentials => Ok(()),
            Self::Stored | Self::Deleted => require(text.is_empty(), "it has a body"),
            Self::BucketListing => {
                require(text.ends_with("</ListBucketResult>"), "its root element is not ListBucketResult")?;
                let has_token = find_element_text(text, "NextContinuationToken").is_some_and(|token| !token.is_empty());
                require(
                    has_token || find_element_text(text, "IsTruncated") == Some("false"),
                    "it has no NextContinuationToken and IsTruncated is not false; the store must implement ListObjectsV2",
                )
            }
            Self::AzureListing => {
                require(text.ends_with("</EnumerationResults>"), "its root element is not EnumerationResults")?;
                require(text.contains("<NextMarker"), "it has no NextMarker element")
            }
            Self::BulkDeletion { key_count } => {
                require(text.ends_with("</DeleteResult>"), "its root element is not DeleteResult")?;
                require(text.matches("<Key>").count() >= key_count, "it lacks the result of a key")
            }
            Self::BatchDeletion { key_count } => {
                require(count_batch_parts(text) >= key_count, "it lacks the result of a key")
            }
        }
    }
}

fn count_batch_parts(text: &str) -> usize {
    text.to_ascii_lowercase().matches(BATCH_PART_MARKER).count()
}

fn require(condition: bool, reason: &'static str) -> Result<(), &'static str> {
    if condition { Ok(()) } else { Err(reason) }
}
