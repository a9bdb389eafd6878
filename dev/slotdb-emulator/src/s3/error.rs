//! S3 error responses.

use std::fmt::Display;
use std::io;

use hyper::StatusCode;

use super::response::{Response, XmlDocument};
use crate::storage::StorageError;

#[derive(Debug)]
pub struct S3Error {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl S3Error {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self { status, code, message: message.to_string() }
    }

    pub fn create_bad_request(code: &'static str, message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn create_internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", message)
    }

    pub fn create_slow_down() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "the request was throttled")
    }

    pub fn create_not_implemented(feature: impl Display) -> Self {
        Self::new(
            StatusCode::NOT_IMPLEMENTED,
            "NotImplemented",
            format_args!("the emulator does not implement {feature}"),
        )
    }
}

impl From<StorageError> for S3Error {
    fn from(error: StorageError) -> Self {
        let (status, code) = match error {
            StorageError::NoSuchKey => (StatusCode::NOT_FOUND, "NoSuchKey"),
            StorageError::PreconditionFailed => (StatusCode::PRECONDITION_FAILED, "PreconditionFailed"),
            StorageError::NoSuchUpload => (StatusCode::NOT_FOUND, "NoSuchUpload"),
            StorageError::InvalidPart(_) => (StatusCode::BAD_REQUEST, "InvalidPart"),
            StorageError::InvalidPartOrder => (StatusCode::BAD_REQUEST, "InvalidPartOrder"),
            StorageError::PartTooSmall(_) => (StatusCode::BAD_REQUEST, "EntityTooSmall"),
            StorageError::TooManyUploads => (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
            StorageError::Io(_) => return Self::create_internal(error),
        };
        Self::new(status, code, error)
    }
}

impl From<io::Error> for S3Error {
    fn from(error: io::Error) -> Self {
        StorageError::Io(error).into()
    }
}

impl From<S3Error> for Response {
    fn from(error: S3Error) -> Self {
        let mut document = XmlDocument::new("Error");
        document.add_text("Code", error.code).add_text("Message", &error.message);
        let mut response = document.into_response();
        *response.status_mut() = error.status;
        response
    }
}
