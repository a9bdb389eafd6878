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
use slotdb_node::security::Grant;
use slotdb_node::{Permission, Security};
use slotdb_origin::check_request_origin;

use crate::error::ApiError;

/// `required` is `None` for an endpoint that needs no token. The result is `None` if no token was checked.
pub fn check_access(
    security: Option<&Security>,
    required: Option<Permission>,
    headers: &HeaderMap,
) -> Result<Option<Grant>, ApiError> {
    match (security, required) {
        (None, _) => {
            check_request_origin(headers, Ipv4Addr::LOCALHOST.into()).map(|()| None).map_err(ApiError::for_denial)
        }
        (Some(security), Some(required)) => check_token(security, required, headers).map(Some),
        (Some(_), None) => Ok(None),
    }
}

/// Ends a response of unknown length, such as a watch, when its token is revoked.
pub fn end_on_revocation(response: Response, grant: Option<Grant>) -> Response {
    match grant {
        Some(Grant { revocation, .. }) if response.body().size_hint().exact().is_none() => response.map(|body| {
            Body::from_stream(body.into_data_stream().take_until(revocation.child_token().cancelled_owned()))
        }),
        _ => response,
    }
}

fn check_token(security: &Security, required: Permission, headers: &HeaderMap) -> Result<Grant, ApiError> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer")).map(|(_, token)| token.trim());
    let refuse_caller = |message| Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthenticated", message));
    match security.find_client_grant(token) {
        Some(grant) if grant.access.get_level() >= required => Ok(grant),
        Some(_) => {
            Err(ApiError::for_denial(format!("this request requires a token from {}", required.get_token_file_name())))
        }
        None if token.is_some() => refuse_caller("the token is not valid"),
        None => refuse_caller("a token is required; send the header Authorization: Bearer TOKEN"),
    }
}
