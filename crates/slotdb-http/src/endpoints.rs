//! The table of routes, and the steps that every request passes.
//!
//! The router is built from the table alone, and a test compares the table with `openapi.json`.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::body::BodyDataStream;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{MethodFilter, on};
use futures::future::BoxFuture;
use slotdb_node::Permission::{self, Admin, ReadOnly, ReadWrite};
use slotdb_node::security::Grant;

use crate::access::{check_access, create_invalid_token_error, end_on_revocation};
use crate::call::{Call, CallResult, IDEMPOTENCY_KEY, IF_MATCH, IF_NONE_MATCH, LAST_EVENT_ID, discard_body};
use crate::context::Context;
use crate::error::ApiError;
use crate::handlers::{mirror, operations, read, schema, subscriptions, watch, write};
use crate::identity::{check_expected_database, check_serving};
use crate::request_log::OperationName;

struct Endpoint {
    method: Method,
    path: &'static str,
    /// The handler's name. It is the OpenAPI operation id and the label in metrics.
    name: &'static str,
    /// `None` if no token is required.
    permission: Option<Permission>,
    query_names: &'static [&'static str],
    header_names: &'static [&'static str],
    handler: fn(Call) -> BoxFuture<'static, CallResult>,
}

impl Endpoint {
    fn takes_body(&self) -> bool {
        ![Method::GET, Method::DELETE].contains(&self.method) && !self.path.starts_with("/v1/wait-until-")
    }
}

/// Ignoring a field, such as a key in the body of a DELETE, would widen the request.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

macro_rules! define_endpoints {
    ($($method:ident $path:literal => $module:ident::$name:ident, $permission:expr, $query:expr, $headers:expr;)*) => {
        static ENDPOINTS: &[Endpoint] = &[$(Endpoint {
            method: Method::$method,
            path: $path,
            name: stringify!($name),
            permission: $permission,
            query_names: $query,
            header_names: $headers,
            handler: |call| Box::pin($module::$name(call)),
        }),*];
    };
}

const TIMEOUT: &[&str] = &["timeout_ms"];
const SNAPSHOT: &[&str] = &["timeout_ms", "consistency", "min_position", "at_position", "at_time_ms"];
#[rustfmt::skip]
const SCAN: &[&str] = &[
    "timeout_ms", "consistency", "min_position", "at_position", "at_time_ms",
    "prefix", "start", "end", "index", "where", "fields", "keys_only", "reverse", "limit", "cursor",
];
#[rustfmt::skip]
const COUNT: &[&str] = &[
    "timeout_ms", "consistency", "min_position", "at_position", "at_time_ms", "prefix", "start", "end", "index", "where",
];
#[rustfmt::skip]
const SPLIT: &[&str] = &[
    "timeout_ms", "consistency", "min_position", "at_position", "at_time_ms", "prefix", "start", "end", "index", "parts",
];
const CONFLICTS: &[&str] = &["timeout_ms", "consistency", "min_position", "after", "limit"];

define_endpoints! {
    GET "/healthz" => operations::get_health, None, &[], &[];
    GET "/readyz" => operations::get_readiness, None, &[], &[];
    GET "/metrics" => operations::get_metrics, Some(ReadOnly), &[], &[];
    GET "/openapi.json" => operations::get_openapi, Some(ReadOnly), &[], &[];
    GET "/v1/status" => operations::get_status, Some(ReadOnly), &[], &[];
    GET "/v1/tables" => schema::list_tables, Some(ReadOnly), SNAPSHOT, &[];
    PUT "/v1/tables/{table}" => schema::create_table, Some(Admin), TIMEOUT, &[];
    PUT "/v1/tables/{table}/indexes/{index}" => schema::create_index, Some(Admin), TIMEOUT, &[];
    DELETE "/v1/tables/{table}" => schema::drop_table, Some(Admin), TIMEOUT, &[];
    DELETE "/v1/tables/{table}/indexes/{index}" => schema::drop_index, Some(Admin), TIMEOUT, &[];
    PUT "/v1/tables/{table}/schema" => schema::set_schema, Some(Admin), TIMEOUT, &[];
    GET "/v1/subscriptions" => subscriptions::list_subscriptions, Some(ReadOnly), TIMEOUT, &[];
    PUT "/v1/subscriptions/{name}" => subscriptions::open_subscription, Some(ReadWrite), TIMEOUT, &[];
    PATCH "/v1/subscriptions/{name}" => subscriptions::acknowledge_subscription, Some(ReadWrite), TIMEOUT, &[];
    DELETE "/v1/subscriptions/{name}" => subscriptions::drop_subscription, Some(ReadWrite), TIMEOUT, &[];
    GET "/v1/retention" => schema::get_retention, Some(ReadOnly), TIMEOUT, &[];
    PATCH "/v1/retention" => schema::set_retention, Some(Admin), TIMEOUT, &[];
    GET "/v1/tables/{table}/rows" => read::scan_rows, Some(ReadOnly), SCAN, &[IF_NONE_MATCH];
    GET "/v1/tables/{table}/count" => read::count_rows, Some(ReadOnly), COUNT, &[];
    GET "/v1/tables/{table}/split" => read::split_range, Some(ReadOnly), SPLIT, &[];
    POST "/v1/tables/{table}/rows" => write::insert_row, Some(ReadWrite), &["timeout_ms", "route"], &[IDEMPOTENCY_KEY];
    GET "/v1/tables/{table}/rows/{key}" => read::get_row, Some(ReadOnly), SNAPSHOT, &[IF_NONE_MATCH];
    PUT "/v1/tables/{table}/rows/{key}" => write::put_row,
        Some(ReadWrite), &["timeout_ms", "ttl_ms"], &[IDEMPOTENCY_KEY, IF_MATCH, IF_NONE_MATCH];
    DELETE "/v1/tables/{table}/rows/{key}" => write::delete_row, Some(ReadWrite), TIMEOUT, &[IDEMPOTENCY_KEY, IF_MATCH];
    GET "/v1/tables/{table}/watch" => watch::watch_changes,
        Some(ReadOnly), &["prefix", "start", "end", "after", "previous", "snapshot", "fields", "coalesce_ms"], &[LAST_EVENT_ID];
    GET "/v1/watch" => watch::watch_tables,
        Some(ReadOnly), &["tables", "after", "previous", "snapshot", "fields", "coalesce_ms"], &[LAST_EVENT_ID];
    POST "/v1/get" => read::get_rows, Some(ReadOnly), SNAPSHOT, &[];
    POST "/v1/transactions" => write::commit_transaction, Some(ReadWrite), TIMEOUT, &[IDEMPOTENCY_KEY];
    POST "/v1/resolve" => write::resolve_outcome, Some(ReadWrite), TIMEOUT, &[];
    GET "/v1/verdict" => write::lookup_key, Some(ReadOnly), &["timeout_ms", "consistency", "min_position", "idempotency_key"], &[];
    POST "/v1/wait-until-folded" => write::wait_until_folded, Some(ReadWrite), TIMEOUT, &[];
    POST "/v1/wait-until-mirrored" => mirror::wait_until_mirrored, Some(ReadOnly), &["timeout_ms", "position"], &[];
    GET "/v1/mirror" => mirror::get_mirror_status, Some(ReadOnly), TIMEOUT, &[];
    GET "/v1/conflicts" => read::list_conflicts, Some(ReadOnly), CONFLICTS, &[];
}

pub fn create_router(context: &Arc<Context>) -> Router {
    let mut router = Router::new();
    for endpoint in ENDPOINTS {
        let (context, metrics) = (context.clone(), Arc::new(context.metrics.create_endpoint_metrics(endpoint.name)));
        let handler = move |request: Request| async move {
            let start = Instant::now();
            let mut response = run_endpoint(context, endpoint, request).await.into_response();
            metrics.record_response(response.status(), start.elapsed());
            response.extensions_mut().insert(OperationName(endpoint.name));
            response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
            response
        };
        let filter = MethodFilter::try_from(endpoint.method.clone()).expect("the table has only standard methods");
        router = router.route(endpoint.path, on(filter, handler));
    }
    router
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, "unknown_path", "no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", "the Allow header lists the methods")
        })
        // Builds the routes once instead of for each request.
        .with_state(())
}

async fn run_endpoint(context: Arc<Context>, endpoint: &Endpoint, request: Request) -> CallResult {
    let grant = check_access(context.node.get_security(), endpoint.permission, request.headers())?;
    let ((parts, body), stall_timeout) = (request.into_parts(), context.stall_timeout);
    let mut body = body.into_data_stream();
    // From here on, a loss of rights disconnects the caller's client, which reports a write in flight as unknown.
    let admission = admit_request(context, endpoint, parts, &mut body, &grant);
    let call = grant.rights_loss.run_until_cancelled(admission).await.ok_or_else(create_invalid_token_error)?;
    let call = call.inspect_err(|error| {
        if !error.is_request_timeout() {
            discard_body(body, stall_timeout);
        }
    })?;
    Ok(end_on_revocation((endpoint.handler)(call).await?, grant))
}

async fn admit_request(
    context: Arc<Context>,
    endpoint: &Endpoint,
    parts: Parts,
    body: &mut BodyDataStream,
    grant: &Grant,
) -> Result<Call, ApiError> {
    // The database id is shown only to callers that have a token.
    if endpoint.permission.is_some() {
        check_expected_database(&context.node, &parts.headers)?;
    }
    if endpoint.path.starts_with("/v1/") && endpoint.path != "/v1/status" {
        check_serving(&context.node)?;
    }
    let call = Call::receive_request(context, parts, body, grant, endpoint.query_names, endpoint.header_names).await?;
    if !endpoint.takes_body() {
        let EmptyBody {} = call.convert_body(Ok).await?;
    }
    Ok(call)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use serde_json::Value;

    use super::*;

    /// The operation id, the token file and the parameters as `location:name`, by method and path.
    type Operations = BTreeMap<(String, String), (String, Option<String>, BTreeSet<String>)>;

    #[test]
    fn openapi_document_describes_exactly_the_routes() {
        let document: Value = serde_json::from_str(operations::OPENAPI_DOCUMENT).unwrap();
        let get_text = |value: &Value| value.as_str().unwrap().to_owned();
        let mut described = Operations::new();
        for (path, methods) in document["paths"].as_object().unwrap() {
            for (method, operation) in methods.as_object().unwrap() {
                let parameters = operation["parameters"].as_array().into_iter().flatten().map(|parameter| {
                    let target = parameter["$ref"].as_str().map(|pointer| document.pointer(&pointer[1..]).unwrap());
                    let parameter = target.unwrap_or(parameter);
                    format!("{}:{}", get_text(&parameter["in"]), get_text(&parameter["name"]))
                });
                let endpoint = ENDPOINTS.iter().find(|endpoint| operation["operationId"] == endpoint.name).unwrap();
                assert_eq!(operation["requestBody"].is_object(), endpoint.takes_body(), "{method} {path}");
                let token_file = operation["x-token"].as_str().map(|level| format!("{level}.token"));
                let description = (get_text(&operation["operationId"]), token_file, parameters.collect());
                described.insert((method.to_uppercase(), path.clone()), description);
            }
        }
        let routed = ENDPOINTS.iter().map(|endpoint| {
            let path_names =
                endpoint.path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
            let parameters = (path_names.map(|name| format!("path:{name}")))
                .chain(endpoint.query_names.iter().map(|name| format!("query:{name}")))
                .chain(endpoint.header_names.iter().map(|name| format!("header:{name}")));
            let token_file = endpoint.permission.map(|permission| permission.get_token_file_name().to_owned());
            let route = (endpoint.method.to_string(), endpoint.path.to_owned());
            (route, (endpoint.name.to_owned(), token_file, parameters.collect()))
        });
        assert_eq!(described, routed.collect::<Operations>());
    }
}
