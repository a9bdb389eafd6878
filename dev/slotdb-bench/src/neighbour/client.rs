//! The neighbour's HTTP client, which counts the answers and collects the wrong ones.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::{NeighbourReport, wait_for_start};
use crate::history::{Clock, Schedule};
use crate::report::{Distribution, round_number};

pub const TABLE: &str = "neighbour";
pub const ROWS_PATH: &str = "tables/neighbour/rows";
pub const COMMITTED: u16 = 200;
pub const REJECTED: u16 = 409;
const REFUSED: u16 = 503;
/// Also stands for a lost connection.
const UNKNOWN: u16 = 504;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request outside the measurement is repeated.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const STREAM_DURATION: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const LOAD_CONNECTION_COUNT: usize = 24;
const LOAD_TRANSACTION_BYTES: usize = 1_000_000;
const TEXT_POOL_BYTES: usize = 12 << 20;

pub struct Client {
    pub clock: Clock,
    http: reqwest::Client,
    url: String,
    /// Random characters, of which each generated text is a slice.
    text_pool: String,
    /// Of the requests that were answered as expected.
    latencies: RefCell<Distribution>,
    refused_count: Cell<u64>,
    unknown_count: Cell<u64>,
    report: RefCell<NeighbourReport>,
}

pub fn create_put(key: u64, value: Value) -> Value {
    json!({"op": "put", "table": TABLE, "key": key, "value": value})
}

impl Client {
    /// Creates the table. `security_directory` has the cluster's authority and admin token.
    pub async fn connect(url: &str, security_directory: Option<&Path>) -> anyhow::Result<Self> {
        let mut builder = reqwest::Client::builder().no_proxy().timeout(RESPONSE_TIMEOUT);
        if let Some(directory) = security_directory {
            let authorities = reqwest::Certificate::from_pem_bundle(&std::fs::read(directory.join("ca.pem"))?)?;
            let header = format!("Bearer {}", std::fs::read_to_string(directory.join("admin.token"))?.trim());
            let headers = [(reqwest::header::AUTHORIZATION, header.try_into()?)].into_iter().collect();
            builder = builder.tls_certs_only(authorities).default_headers(headers);
        }
        let mut random_bytes = vec![0_u8; TEXT_POOL_BYTES];
        SmallRng::seed_from_u64(0).fill(&mut random_bytes[..]);
        let client = Self {
            clock: Clock::start(),
            http: builder.build()?,
            url: url.to_owned(),
            text_pool: BASE64_STANDARD.encode(random_bytes),
            latencies: RefCell::default(),
            refused_count: Cell::new(0),
            unknown_count: Cell::new(0),
            report: RefCell::default(),
        };
        client.send_until_answered(Method::PUT, &format!("tables/{TABLE}"), &Value::Null).await?;
        Ok(client)
    }

    /// Incompressible text that is a function of `seed`.
    pub fn get_text(&self, seed: u64, length: usize) -> &str {
        let start = xxh3_64(&seed.to_le_bytes()) as usize % (self.text_pool.len() - length);
        &self.text_pool[start..start + length]
    }

    /// Returns the status and the body. A null `body` is not sent.
    pub async fn send_request(&self, method: Method, path: &str, body: &Value) -> (u16, Value) {
        Self::read_answer(self.create_request(method, path, body)).await
    }

    pub fn create_request(&self, method: Method, path: &str, body: &Value) -> RequestBuilder {
        let request = self.http.request(method, format!("{}/v1/{path}", self.url));
        if body.is_null() { request } else { request.body(body.to_string()) }
    }

    /// Reads and discards the response to a GET of `path` for `STREAM_DURATION`.
    pub async fn read_stream(&self, path: &str) {
        let request = self.create_request(Method::GET, path, &Value::Null).timeout(STREAM_DURATION);
        let Ok(mut response) = request.send().await else { return };
        while let Ok(Some(_)) = response.chunk().await {}
    }

    pub async fn read_answer(request: RequestBuilder) -> (u16, Value) {
        let exchange = async {
            let response = request.send().await?;
            anyhow::Ok((response.status().as_u16(), serde_json::from_slice(&response.bytes().await?)?))
        };
        exchange.await.unwrap_or_else(|error| (UNKNOWN, error.to_string().into()))
    }

    /// For a request that is idempotent and not measured. Fails unless it succeeds.
    pub async fn send_until_answered(&self, method: Method, path: &str, body: &Value) -> anyhow::Result<Value> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.send_request(method.clone(), path, body).await {
                (COMMITTED, answer) => return Ok(answer),
                (REFUSED | UNKNOWN, _) if Instant::now() < deadline => tokio::time::sleep(RETRY_DELAY).await,
                (status, answer) => bail!("{method} {path} was answered with status {status}: {answer}"),
            }
        }
    }

    /// Counts the answer, whose latency runs from `start`. Returns its body if it has `expected_status`.
    pub fn record_answer(&self, start: Instant, expected_status: u16, (status, answer): (u16, Value)) -> Option<Value> {
        match status {
            REFUSED => self.refused_count.update(|count| count + 1),
            UNKNOWN => self.unknown_count.update(|count| count + 1),
            _ if status == expected_status => self.latencies.borrow_mut().add_sample(start.elapsed()),
            _ => self.check_answer(false, format_args!("expected status {expected_status}, got {status}: {answer}")),
        }
        (status == expected_status).then_some(answer)
    }

    /// Sends one measured request; see [`Self::record_answer`].
    pub async fn measure_request(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        expected_status: u16,
    ) -> Option<Value> {
        let start = Instant::now();
        self.record_answer(start, expected_status, self.send_request(method, path, body).await)
    }

    pub async fn measure_transaction(&self, transaction: &Value, expected_status: u16) -> Option<Value> {
        self.measure_request(Method::POST, "transactions", transaction, expected_status).await
    }

    /// Waits for the start, then calls `send` with consecutive request indexes on each connection until the end.
    pub async fn run_closed_loop(&self, connection_count: usize, send: impl AsyncFn(u64)) -> anyhow::Result<()> {
        let (schedule, next_index) = (wait_for_start(self).await?, Cell::new(0));
        let run_connection = async |_| {
            while self.clock.now() < schedule.end {
                send(next_index.replace(next_index.get() + 1)).await;
            }
        };
        futures::future::join_all((0..connection_count).map(run_connection)).await;
        self.add_request_figures(schedule);
        Ok(())
    }

    /// Commits one idempotent mutation of about `mutation_bytes` for each of `keys`.
    pub async fn mutate_rows(
        &self,
        keys: Range<u64>,
        mutation_bytes: usize,
        create_mutation: impl Fn(u64) -> Value,
    ) -> anyhow::Result<()> {
        let group_length = (LOAD_TRANSACTION_BYTES / mutation_bytes).clamp(1, slotdb_format::limits::MAX_MUTATIONS);
        let commit_group = async |first_key: u64| {
            let mutations: Vec<Value> = (first_key..keys.end).take(group_length).map(&create_mutation).collect();
            self.send_until_answered(Method::POST, "transactions", &json!({"mutations": mutations})).await.map(drop)
        };
        let groups = futures::stream::iter(keys.clone().step_by(group_length));
        groups.map(commit_group).buffer_unordered(LOAD_CONNECTION_COUNT).try_collect().await
    }

    pub async fn get_value(&self, key: u64) -> anyhow::Result<Value> {
        Ok(self.send_until_answered(Method::GET, &format!("{ROWS_PATH}/{key}"), &Value::Null).await?["value"].take())
    }

    /// Passes the rows of a scan with the query string `parameters` to `visit`, until it returns `false`.
    /// Returns the number of pages.
    pub async fn scan_rows(&self, parameters: &str, mut visit: impl FnMut(&Value) -> bool) -> anyhow::Result<u64> {
        let (mut path, mut page_count) = (format!("{ROWS_PATH}?{parameters}"), 0);
        loop {
            let page = self.send_until_answered(Method::GET, &path, &Value::Null).await?;
            page_count += 1;
            ensure!(page["rows"].is_array(), "a page has no rows: {page}");
            let is_continued = page["rows"].as_array().into_iter().flatten().all(&mut visit);
            let Some(cursor) = page["cursor"].as_str().filter(|_| is_continued) else { return Ok(page_count) };
            path = format!("{ROWS_PATH}?{parameters}&cursor={cursor}");
        }
    }

    pub fn check_answer(&self, is_right: bool, description: std::fmt::Arguments<'_>) {
        if !is_right {
            self.report.borrow_mut().wrong_answers.push(format!("{:.300}", description.to_string()));
        }
    }

    pub fn get_answered_count(&self) -> u64 {
        self.latencies.borrow().summarize().count
    }

    pub fn get_unknown_count(&self) -> u64 {
        self.unknown_count.get()
    }

    pub fn add_figure(&self, name: &str, value: Value) {
        self.report.borrow_mut().figures.insert(format!("neighbour_{name}"), value);
    }

    /// Call it when the last measured request has ended. The figures include the warm-up.
    pub fn add_request_figures(&self, schedule: Schedule) {
        let (summary, duration) = (self.latencies.borrow().summarize(), self.clock.now() - schedule.load_start);
        self.add_figure("answered_per_second", round_number(summary.count as f64 / duration.as_secs_f64()));
        self.add_figure("p50_ms", summary.p50_ms.into());
        self.add_figure("p99_ms", summary.p99_ms.into());
        self.add_figure("refused_count", self.refused_count.get().into());
        self.add_figure("unknown_count", self.unknown_count.get().into());
    }

    pub fn into_report(self) -> NeighbourReport {
        self.report.into_inner()
    }
}
