//! Adds `Content-MD5` to the PUTs of Google Cloud Storage and Azure, for which `object_store` sends no checksum.
//!
//! Both stores refuse a body that does not match it, so an object that was damaged in transit is never stored.

use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};
use reqwest::header::AUTHORIZATION;

use super::transport::create_invalid_request_error;

pub(super) async fn add_content_md5(request: &mut HttpRequest) -> Result<(), HttpError> {
    let (mut body, mut digest) = (request.body().clone(), Md5::new());
    while let Some(frame) = body.frame().await {
        digest.update(frame?.into_data().unwrap_or_default());
    }
    let value = BASE64_STANDARD.encode(digest.finalize()).parse().map_err(create_invalid_request_error)?;
    request.headers_mut().insert("content-md5", value);
    Ok(())
}

/// A Shared Key signature covers `Content-MD5`. Azure's other kinds of authorization do not.
pub(super) async fn renew_azure_signature(
    request: &mut HttpRequest,
    credentials: &AzureCredentialProvider,
) -> Result<(), HttpError> {
    let authorization = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let Some((account, _)) = authorization.and_then(|value| value.strip_prefix("SharedKey ")?.split_once(':')) else {
        return Ok(());
    };
    let account = account.to_owned();
    let credential =
        credentials.get_credential().await.map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
    request.headers_mut().remove(AUTHORIZATION);
    AzureAuthorizer::new(&credential, &account).try_authorize(request).map_err(create_invalid_request_error)
}
