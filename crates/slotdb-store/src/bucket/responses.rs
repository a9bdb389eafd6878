//! Inspects a store's error responses before `object_store` reduces them to their status.

use object_store::client::{HttpError, HttpErrorKind, HttpResponse};
use reqwest::header::LOCATION;

/// The codes with which S3, Google Cloud Storage and Azure report a missing object.
const MISSING_OBJECT_CODES: [&str; 3] = ["NoSuchKey", "BlobNotFound", "PathNotFound"];

#[derive(Debug, thiserror::Error)]
#[error("status 404 with {0} does not report a missing object; check the bucket name and the endpoint")]
struct UnexpectedNotFound(String);

#[derive(Debug, thiserror::Error)]
#[error("status {0} is a redirect, which is never followed; check the endpoint and the region")]
struct Redirect(u16);

/// The error is transient, because a load balancer can redirect to an error page during an outage.
pub(super) fn check_redirect(response: &HttpResponse) -> Result<(), HttpError> {
    if response.status().is_redirection() && response.headers().contains_key(LOCATION) {
        return Err(HttpError::new(HttpErrorKind::Unknown, Redirect(response.status().as_u16())));
    }
    Ok(())
}

/// Fails for a 404 that is not the store's own report of a missing object.
///
/// The absence of a slot proves that a leader is current, and the absence of the floor that nothing
/// was deleted, and a deletion of an absent object has succeeded. A missing bucket, or a proxy
/// without a route to the store, answers 404 too.
pub(super) async fn check_not_found(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if response.status().as_u16() != 404 {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = body.bytes().await?;
    let text = String::from_utf8_lossy(&bytes);
    let azure_code = parts.headers.get("x-ms-error-code").and_then(|code| code.to_str().ok());
    match azure_code.or_else(|| find_element_text(&text, "Code")) {
        Some(code) if MISSING_OBJECT_CODES.contains(&code) => Ok(HttpResponse::from_parts(parts, bytes.into())),
        code => {
            let description = code.map_or("no error code".to_owned(), |code| format!("the error code {code:?}"));
            Err(HttpError::new(HttpErrorKind::InvalidRequest, UnexpectedNotFound(description)))
        }
    }
}

/// Reduces the XML body of an authentication failure to its `Code` and `Message` elements. The rest
/// may echo the session token or the signed request, and would end up in errors and logs.
pub(super) async fn redact_response(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if !matches!(response.status().as_u16(), 400 | 401 | 403) {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = body.bytes().await?;
    let text = String::from_utf8_lossy(&bytes);
    let message = find_element_text(&text, "Message").unwrap_or_default();
    let body = match find_element_text(&text, "Code") {
        Some(code) => format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>").into(),
        None => bytes.into(),
    };
    Ok(HttpResponse::from_parts(parts, body))
}

/// Returns the content of the first element called `name`.
pub(super) fn find_element_text<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, remainder) = xml.split_once(&format!("<{name}>"))?;
    Some(remainder.split_once(&format!("</{name}>"))?.0)
}
