//! Sessions of directory buckets. A token names its bucket and its expiry, so the emulator stores nothing.

use hyper::StatusCode;

use super::error::S3Error;
use super::request::S3Request;
use super::response::{Response, XmlDocument, format_iso_date};
use crate::model::is_zonal_bucket;
use crate::storage::Storage;

const SESSION_LIFETIME_MS: u64 = 300_000;

/// The session keeps the client's access key id, by which faults select it.
pub fn create_session(storage: &Storage, request: &S3Request) -> Result<Response, S3Error> {
    if !is_zonal_bucket(&request.bucket) {
        return Err(S3Error::create_not_implemented("CreateSession on a bucket that is not named *--x-s3"));
    }
    let expiry_ms = storage.clock.get_time_ms() + SESSION_LIFETIME_MS;
    let mut document = XmlDocument::new("CreateSessionResult");
    document.add_element("Credentials", |credentials| {
        credentials
            .add_text("SessionToken", &format!("{}/{expiry_ms}", request.bucket))
            .add_text("SecretAccessKey", "session")
            .add_text("AccessKeyId", &request.client)
            .add_text("Expiration", &format_iso_date(expiry_ms / 1000));
    });
    Ok(document.into_response())
}

/// Accepts a request without a token, since the emulator checks no signature.
pub fn check_token(storage: &Storage, request: &S3Request) -> Result<(), S3Error> {
    let Some(token) = request.get_header("x-amz-s3session-token") else { return Ok(()) };
    let expiry = token.strip_prefix(&request.bucket).and_then(|remainder| remainder.strip_prefix('/'));
    match expiry.and_then(|expiry| expiry.parse::<u64>().ok()) {
        Some(expiry_ms) if storage.clock.get_time_ms() < expiry_ms => Ok(()),
        Some(_) => Err(S3Error::create_bad_request("ExpiredToken", "the session has expired")),
        None => Err(S3Error::new(StatusCode::FORBIDDEN, "AccessDenied", "the session is not for this bucket")),
    }
}
