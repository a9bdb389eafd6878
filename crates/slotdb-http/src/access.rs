//! Decides whether a request may run, before its body is read.
//!
//! A node with tokens requires one. A node without them listens on loopback, where any page in a
//! local browser can reach it, so it refuses the requests that a browser sends for a page.

use std::net::Ipv4Addr;

use axum::body::{Body, HttpBody};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures::StreamExt;
use slotdb_net::check_request_origin;
use slotdb_node::security::Grant;
use slotdb_node::{Access, Permission, Security};

use crate::error::ApiError;

/// `required` is `None` for an endpoint that needs no token. If no token was checked, the result permits everything.
pub fn check_access(
    security: Option<&Security>,
    required: Option<Permission>,
    headers: &HeaderMap,
) -> Result<Grant, ApiError> {
    match (security, required) {
        (None, _) => check_request_origin(headers, Ipv4Addr::LOCALHOST.into())
            .map(|()| Access::ADMIN.into())
            .map_err(ApiError::for_denial),
        (Some(security), Some(required)) => check_token(security, required, headers),
        (Some(_), None) => Ok(Access::ADMIN.into()),
    }
}

/// Ends a response of unknown length, such as a watch, when its token is removed or loses a right.
pub fn end_on_revocation(response: Response, Grant { rights_loss, .. }: Grant) -> Response {
    match response.body().size_hint().exact() {
        None => response.map(|body| {
            Body::from_stream(body.into_data_stream().take_until(rights_loss.child_token().cancelled_owned()))
        }),
        Some(_) => response,
    }
}

fn check_token(security: &Security, required: Permission, headers: &HeaderMap) -> Result<Grant, ApiError> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer")).map(|(_, token)| token.trim());
    match security.find_client_grant(token) {
        Some(grant) if grant.access.get_level() >= required => Ok(grant),
        Some(_) => {
            Err(ApiError::for_denial(format!("this request requires a token from {}", required.get_token_file_name())))
        }
        None if token.is_some() => Err(create_invalid_token_error()),
        None => Err(create_authentication_error("a token is required; send the header Authorization: Bearer TOKEN")),
    }
}

pub fn create_invalid_token_error() -> ApiError {
    create_authentication_error("the token is not valid")
}

fn create_authentication_error(message: &str) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "unauthenticated", message)
}
