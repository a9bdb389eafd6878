//! Calls of the HTTP API, each to a random node. Requests and responses follow `docs/reference/http.md`.
//!
//! A lost connection leaves no intent id. Transactions therefore have idempotency keys, by which the final
//! recovery repeats them, and an insert is found by its row.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use slotdb::model::{Operation, Transaction, Verdict};
use slotdb::{Consistency, FailedCheck, FailureReason, Key, KeyRange, Outcome, Position, Row};
use tokio_util::sync::CancellationToken;

use super::client::Recorder;
use super::workload::{COUNTER_CEILING, COUNTER_COUNT, ORDER_PERIOD_US, create_increment, create_order};
use crate::history::{Call, Filter, Read, Selection, Write, WriteResult};
use crate::schema::{COUNTERS, INDEXED_FIELD, ORDERS, TAG_FIELD};

/// Ends a request to a paused node.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);

struct Caller {
    client: reqwest::Client,
    urls: Vec<String>,
    recorder: Arc<Recorder>,
    rng: StdRng,
    client_index: usize,
    /// The highest position that `client_index` has received.
    last_position: Position,
}

#[derive(Deserialize)]
struct HttpRow {
    key: [i64; 1],
    value: Json,
    version: Position,
}

impl From<HttpRow> for Row {
    fn from(HttpRow { key: [key], value, version }: HttpRow) -> Self {
        Self { key: key.into(), value: value.into(), version, expires_at: None }
    }
}

pub async fn run_caller(recorder: Arc<Recorder>, urls: Vec<String>, rng: StdRng, stop: CancellationToken) {
    let run_calls = async {
        let authority = recorder.connect_options.ca_certificate_pem.as_deref().map(reqwest::Certificate::from_pem);
        let builder = reqwest::Client::builder().no_proxy().timeout(RESPONSE_TIMEOUT);
        let client = builder.tls_certs_only(authority.transpose()?).build()?;
        let (client_index, recorder) = (recorder.allocate_client_index(), recorder.clone());
        let mut caller = Caller { client, urls, recorder, rng, client_index, last_position: Position(0) };
        while !stop.is_cancelled() {
            match caller.rng.random_range(0..3) {
                0 => caller.increment_counter().await?,
                1 => caller.insert_order().await?,
                _ => caller.scan_counters().await?,
            }
            tokio::time::sleep(Duration::from_millis(caller.rng.random_range(1..20))).await;
        }
        anyhow::Ok(())
    };
    if let Err(error) = run_calls.await {
        recorder.add_failure(format!("an HTTP caller failed: {error:#}"));
    }
}

impl Caller {
    async fn increment_counter(&mut self) -> anyhow::Result<()> {
        let (counter, delta) = (self.rng.random_range(0..COUNTER_COUNT), self.rng.random_range(-5..=5));
        let tag = self.recorder.allocate_tag();
        let key = format!("http-{tag}");
        let body = json!({"idempotency_key": key, "mutations": [
            {"op": "increment", "table": COUNTERS, "key": counter, "path": "count", "delta": delta,
             "floor": 0, "ceiling": COUNTER_CEILING},
            {"op": "update", "table": COUNTERS, "key": counter, "set": {TAG_FIELD: tag}}]});
        let mutations = create_increment(counter, delta, tag);
        let transaction = Transaction { checks: Vec::new(), mutations, idempotency_key: Some(key) };
        // A refused transaction is not repeated, so any effect of it is a violation.
        for _ in 0..self.rng.random_range(1..3) {
            let result = self.submit_write("transactions?", &body, Operation::Transaction(transaction.clone())).await?;
            if matches!(result, WriteResult::NotApplied(_)) {
                break;
            }
        }
        Ok(())
    }

    async fn insert_order(&mut self) -> anyhow::Result<()> {
        let (tag, period) = (self.recorder.allocate_tag(), (self.recorder.get_time_us() / ORDER_PERIOD_US) as i64);
        let route = ["log", "auto", "direct"][self.rng.random_range(0..3)];
        let path = format!("tables/{ORDERS}/rows?route={route}&");
        let body = json!({"key": [period, tag], "value": {TAG_FIELD: tag, INDEXED_FIELD: period}});
        self.submit_write(&path, &body, create_order((period, tag), period, tag)).await?;
        Ok(())
    }

    /// Half of the scans start a new client, which has no position that could hide a stale node.
    async fn scan_counters(&mut self) -> anyhow::Result<()> {
        if self.rng.random() {
            (self.client_index, self.last_position) = (self.recorder.allocate_client_index(), Position(0));
        }
        let (name, consistency) =
            if self.rng.random() { ("strong", Consistency::Strong) } else { ("local", Consistency::Local) };
        let path = format!("tables/{COUNTERS}/rows?consistency={name}&min_position={}&", self.last_position.0);
        let url = self.create_url(&path);
        let (call, response) = self.send_request(self.client.get(url)).await;
        let mut body = match response {
            Ok((200, body)) => serde_json::from_slice::<Json>(&body)?,
            // 404 comes from a local snapshot that precedes the table.
            Ok((404 | 503, _)) | Err(_) => return Ok(()),
            Ok((status, body)) => anyhow::bail!("a scan got status {status}: {}", String::from_utf8_lossy(&body)),
        };
        let position = serde_json::from_value(body["position"].take())?;
        self.last_position = self.last_position.max(position);
        // A page may be short, and then covers only a part of the range.
        if body["cursor"].is_null() {
            let rows = serde_json::from_value::<Vec<HttpRow>>(body["rows"].take())?.into_iter().map(Row::from);
            let (table, filter) = (COUNTERS.into(), Filter::Range(KeyRange::all()));
            let selection = Selection { table, filter, rows: rows.collect() };
            self.recorder.add_read(Read { call, consistency, is_final: false, position, time: None, selection });
        }
        Ok(())
    }

    async fn submit_write(&mut self, path: &str, body: &Json, operation: Operation) -> anyhow::Result<WriteResult> {
        let url = self.create_url(path);
        let (call, response) = self.send_request(self.client.post(url).body(body.to_string())).await;
        let (intent_id, result) = match response {
            Ok((status, body)) => {
                let body: Json = serde_json::from_slice(&body)?;
                let result = parse_result(status, &body).with_context(|| format!("status {status} with {body}"))?;
                (
                    body["intent_id"].as_str().map(str::parse::<slotdb::WriteId>).transpose()?.map(|id| id.intent_id),
                    result,
                )
            }
            Err(error) if error.is_connect() => (None, WriteResult::NotApplied(error.to_string())),
            Err(_) => (None, WriteResult::Unknown),
        };
        if let WriteResult::Decided(verdict) = &result {
            self.last_position = self.last_position.max(verdict.position);
        }
        self.recorder.add_write(Write { call, operation, intent_id, read_set: Vec::new(), result: result.clone() });
        Ok(result)
    }

    /// `path` ends with `?` or `&`.
    fn create_url(&mut self, path: &str) -> String {
        let timeout_ms = [150, 1000, 3000][self.rng.random_range(0..3)];
        format!("{}/v1/{path}timeout_ms={timeout_ms}", self.urls[self.rng.random_range(0..self.urls.len())])
    }

    /// Returns the status and the body.
    async fn send_request(&self, request: reqwest::RequestBuilder) -> (Call, reqwest::Result<(u16, Vec<u8>)>) {
        let request = self.recorder.connect_options.token.iter().fold(request, reqwest::RequestBuilder::bearer_auth);
        let start_us = self.recorder.get_time_us();
        let receive_response = async {
            let response = request.send().await?;
            Ok((response.status().as_u16(), response.bytes().await?.into()))
        };
        let response = receive_response.await;
        self.recorder.increment_count(if response.is_ok() { "http_responses" } else { "http_connection_errors" });
        (Call { client_index: self.client_index, start_us, end_us: self.recorder.get_time_us() }, response)
    }
}

fn parse_result(status: u16, body: &Json) -> anyhow::Result<WriteResult> {
    let outcome = match (status, body["outcome"].as_str()) {
        (200, Some("committed")) => Outcome::Committed,
        (409, Some("rejected")) => Outcome::Rejected(parse_failed_check(&body["failed_check"])?.into()),
        (503, None) => return Ok(WriteResult::NotApplied(body["message"].to_string())),
        (504, None) if body["intent_id"].is_string() => return Ok(WriteResult::Unknown),
        _ => anyhow::bail!("the response is not a documented result of this write"),
    };
    Ok(WriteResult::Decided(Verdict::new(Position::deserialize(&body["position"])?, outcome)))
}

fn parse_failed_check(check: &Json) -> anyhow::Result<FailedCheck> {
    let path = String::deserialize(&check["path"])?;
    let reason = match check["reason"].as_str() {
        Some("below_floor") => FailureReason::BelowFloor { path },
        Some("above_ceiling") => FailureReason::AboveCeiling { path },
        reason => anyhow::bail!("an increment cannot fail with the reason {reason:?}"),
    };
    let (table, [key]) = (String::deserialize(&check["table"])?, <[i64; 1]>::deserialize(&check["key"])?);
    let row = Option::<HttpRow>::deserialize(&check["row"])?.map(Row::from);
    Ok(FailedCheck { table: table.into(), key: Key::from(key), reason, row })
}
