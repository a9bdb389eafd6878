//! Errors of the HTTP layer.

use std::error::Error;

use object_store::client::{HttpError, HttpErrorKind};

/// The message of a `reqwest` error omits its cause, such as a refused connection or an unknown certificate. The errors
/// above the transport each quote the one below.
pub(super) fn add_causes(error: HttpError) -> HttpError {
    let message = error.source().map_or_else(|| error.to_string(), format_causes);
    HttpError::new(error.kind(), std::io::Error::other(message))
}

/// Joins the messages of `error` and its sources, without those that an earlier one quotes.
pub(super) fn format_causes(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(error.source(), |&cause| cause.source()).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}

pub(super) fn create_invalid_request_error(error: impl Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::InvalidRequest, error)
}
