//! Classifies the errors of `object_store`.

use std::error::Error as StdError;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, RetryError};

use super::responses::find_element_text;
use super::success::UnexpectedSuccess;

/// With status 400, these report an upload that the store has not received whole, and so has not verified.
pub(super) const INCOMPLETE_UPLOAD_CODES: [&str; 2] = ["RequestTimeout", "IncompleteBody"];

/// With status 400, stores report an upload that was damaged in transit.
pub(super) const DAMAGED_UPLOAD_CODES: [&str; 4] =
    ["BadDigest", "XAmzContentSHA256Mismatch", "XAmzContentChecksumMismatch", "Md5Mismatch"];

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct ThrottledAtPeer(pub String);

/// Status 409 means "send it again" on S3, and "the object exists" on Azure.
pub(super) async fn is_put_conflict(store: &dyn ObjectStore, path: &Path, is_create: bool, error: &Error) -> bool {
    find_status(error) == Some(409) && !(is_create && store.head(path).await.is_ok())
}

pub(super) fn is_transient(error: &Error) -> bool {
    match find_status(error) {
        Some(408 | 409 | 429) => true,
        Some(400) => find_error_code(error)
            .is_some_and(|code| DAMAGED_UPLOAD_CODES.contains(&code) || INCOMPLETE_UPLOAD_CODES.contains(&code)),
        Some(300..=499 | 501) => false,
        // S3 can also report an internal error in the body of a response with status 200.
        Some(_) => true,
        None => {
            let is_invalid =
                find_source::<HttpError>(error).map(HttpError::kind) == Some(HttpErrorKind::InvalidRequest);
            matches!(error, Error::Generic { .. }) && !is_invalid && !matches!(find_key_status(error), Some(401 | 403))
        }
    }
}

pub(super) fn is_throttled(error: &Error) -> bool {
    matches!(find_status(error).or_else(|| find_key_status(error)), Some(429 | 503))
        || matches!(error, Error::Generic { source, .. } if source.is::<ThrottledAtPeer>())
        // S3 can throttle a bulk delete after it has sent status 200.
        || find_source::<UnexpectedSuccess>(error).is_some_and(|response| response.code.as_deref() == Some("SlowDown"))
}

/// The status of one key of a bulk delete, which `object_store` reports only as text.
fn find_key_status(error: &Error) -> Option<u16> {
    let Error::Generic { source, .. } = error else { return None };
    let text = source.to_string();
    let code = match text.strip_prefix("Bulk delete failed for ") {
        // Google Cloud Storage has "PATH: STATUS MESSAGE".
        Some(result) => result.split_once(": ")?.1.split(' ').next()?,
        None => text.rsplit_once("(code: ")?.1.strip_suffix(')')?,
    };
    match code {
        "AccessDenied" => Some(403),
        "SlowDown" => Some(503),
        status => status.parse().ok(),
    }
}

pub(super) fn find_status(error: &Error) -> Option<u16> {
    Some(find_source::<RetryError>(error)?.status()?.as_u16())
}

pub(super) fn find_error_code(error: &Error) -> Option<&str> {
    find_element_text(find_source::<RetryError>(error)?.body()?, "Code")
}

fn find_source<T: StdError + 'static>(error: &Error) -> Option<&T> {
    std::iter::successors(error.source(), |&error| error.source()).find_map(|error| error.downcast_ref())
}
