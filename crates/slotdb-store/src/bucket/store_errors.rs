//! Classifies the errors of `object_store`.

use std::error::Error as StdError;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, RetryError};

use super::responses::find_element_text;

/// With status 400, these report an upload that the store has not received whole, and so has not verified.
pub(super) const INCOMPLETE_UPLOAD_CODES: [&str; 2] = ["RequestTimeout", "IncompleteBody"];

/// With status 400, stores report an upload that was damaged in transit.
pub(super) const DAMAGED_UPLOAD_CODES: [&str; 4] =
    ["BadDigest", "XAmzContentSHA256Mismatch", "XAmzContentChecksumMismatch", "Md5Mismatch"];

/// `object_store` reports the result of one key of a bulk delete only as text. These endings are denials.
const DENIED_KEY_SUFFIXES: [&str; 3] = ["(code: AccessDenied)", "(code: 401)", "(code: 403)"];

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
            let is_denied = || DENIED_KEY_SUFFIXES.iter().any(|suffix| error.to_string().ends_with(suffix));
            matches!(error, Error::Generic { .. }) && !is_invalid && !is_denied()
        }
    }
}

pub(super) fn is_throttled(error: &Error) -> bool {
    matches!(find_status(error), Some(429 | 503))
        || matches!(error, Error::Generic { source, .. } if source.is::<ThrottledAtPeer>())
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
