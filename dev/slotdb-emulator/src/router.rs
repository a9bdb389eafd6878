//! Presents several emulators as one store, so that no single machine carries all of its bytes.
//!
//! Each key has one shard, so its conditions stay atomic. The large objects are spread by a hash of their key. All others are on
//! the first shard, so that listing them is one request. The shards apply latency, limits and faults; the router adds none.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use http_body_util::{BodyExt, Either, Full};
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::http::uri::{Authority, Scheme};
use hyper::{Method, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::{Deserialize, Serialize};

use crate::s3::error::S3Error;
use crate::s3::request::{COPY_SOURCE_HEADER, parse_path, read_body};
use crate::s3::response::{Response, create_response};

const SPREAD_DIRECTORIES: [&str; 3] = ["archive", "segments", "tables"];

type ShardResponse = hyper::Response<Bytes>;

pub struct Router {
    shards: Vec<Authority>,
    client: Client<HttpConnector, Full<Bytes>>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "ListBucketResult", rename_all = "PascalCase", default)]
struct ListPage {
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    contents: BTreeSet<ListedObject>,
    common_prefixes: BTreeSet<CommonPrefix>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedObject {
    key: String,
    last_modified: String,
    e_tag: String,
    size: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

impl Router {
    /// Returns `None` if `shards` is empty.
    pub fn new(shards: Vec<Authority>) -> Option<Self> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        (!shards.is_empty()).then(|| Self { shards, client: Client::builder(TokioExecutor::new()).build(connector) })
    }

    pub async fn forward_request(&self, request: hyper::Request<Incoming>) -> Result<Response, S3Error> {
        let (head, body) = request.into_parts();
        if head.headers.contains_key(COPY_SOURCE_HEADER) {
            return Err(S3Error::create_not_implemented("a copy with --shards"));
        }
        let ((_, key), body) = (parse_path(head.uri.path())?, read_body(body).await?);
        let shards = self.select_shards(&head, &key);
        let mut responses = try_join_all(shards.iter().map(|shard| self.send_request(shard, &head, &body))).await?;
        let failure_index = responses.iter().position(|response| !response.status().is_success());
        if failure_index.is_none() && shards.len() > 1 && head.method == Method::GET {
            return merge_pages(&responses);
        }
        Ok(responses.swap_remove(failure_index.unwrap_or(0)).map(|body| Either::Left(Full::new(body))))
    }

    fn select_shards(&self, head: &Parts, key: &str) -> &[Authority] {
        let is_spread = |key: &str| key.rsplit('/').nth(1).is_some_and(|name| SPREAD_DIRECTORIES.contains(&name));
        if key.is_empty() {
            // A bulk delete, or a listing. One of `PREFIX/log/` or `PREFIX/inbox/` has no spread directory below it.
            let mut parameters = form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
            let is_on_first_shard = parameters.any(|(name, value)| {
                name == "session" || name == "prefix" && matches!(value.rsplit('/').nth(1), Some("log" | "inbox"))
            });
            return if is_on_first_shard { &self.shards[..1] } else { &self.shards };
        }
        let other_shard_count = self.shards.len() as u64 - 1;
        let offset = xxhash_rust::xxh3::xxh3_64(key.as_bytes()).checked_rem(other_shard_count);
        let index = offset.filter(|_| is_spread(key)).map_or(0, |offset| offset as usize + 1);
        &self.shards[index..=index]
    }

    async fn send_request(&self, shard: &Authority, head: &Parts, body: &Bytes) -> Result<ShardResponse, S3Error> {
        let exchange = async {
            let (mut head, mut uri) = (head.clone(), head.uri.clone().into_parts());
            (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(shard.clone()));
            head.uri = Uri::from_parts(uri)?;
            let request = hyper::Request::from_parts(head, Full::new(body.clone()));
            let (head, body) = self.client.request(request).await?.into_parts();
            Ok(hyper::Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        exchange.await.map_err(|error: Box<dyn std::error::Error + Send + Sync>| {
            S3Error::create_internal(format_args!("shard {shard} did not answer: {error}"))
        })
    }
}

/// The page ends where the first truncated one does. A continuation token holds only a key, so it is valid on every shard.
fn merge_pages(responses: &[ShardResponse]) -> Result<Response, S3Error> {
    let (mut merged, mut ends) = (ListPage::default(), Vec::new());
    for response in responses {
        let mut page: ListPage = quick_xml::de::from_reader(&response.body()[..]).map_err(S3Error::create_internal)?;
        let last_key = page.contents.last().map(|object| object.key.clone());
        let end = last_key.max(page.common_prefixes.last().map(|entry| entry.prefix.clone()));
        ends.extend(end.zip(page.next_continuation_token));
        merged.contents.append(&mut page.contents);
        merged.common_prefixes.append(&mut page.common_prefixes);
    }
    if let Some((end, token)) = ends.into_iter().min() {
        merged.contents.retain(|object| object.key <= end);
        merged.common_prefixes.retain(|entry| entry.prefix <= end);
        (merged.is_truncated, merged.next_continuation_token) = (true, Some(token));
    }
    let text = quick_xml::se::to_string(&merged).map_err(S3Error::create_internal)?;
    Ok(create_response(StatusCode::OK, "application/xml", text))
}
