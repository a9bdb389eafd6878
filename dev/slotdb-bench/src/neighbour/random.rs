//! A neighbour whose request shapes, sizes, rates and connection counts are drawn from a seed.
//!
//! It is one to three groups of connections, each on its own table. Every write keeps the `text` and the
//! members of a loaded row, so each read and each check has one right answer.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use serde::Serialize;
use serde_json::{Map, Value, json};
use slotdb_format::limits::{MAX_INDEXES_PER_TABLE, MAX_MUTATIONS};
use xxhash_rust::xxh3::xxh3_64;

use super::client::{COMMITTED, Client, REJECTED};
use super::wait_for_start;
use crate::history::Schedule;

const MAX_GROUP_COUNT: u64 = 3;
const MAX_CONNECTION_COUNT: u64 = 1_300;
const MAX_ROW_BYTES: u64 = 900_000;
const MAX_ROW_COUNT: u64 = 300_000;
const MAX_KEYS_PER_REQUEST: u64 = 10_000;
const MAX_TABLE_BYTES: u64 = 256 << 20;
/// Below the limits on what a transaction may write and a get may return.
const MAX_REQUEST_ROW_BYTES: u64 = 6 << 20;
/// Bounds the neighbour's own memory.
const MAX_IN_FLIGHT_BYTES: u64 = 256 << 20;
/// A member of a row, or one check or mutation, in JSON.
const ITEM_BYTES: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Shape {
    Put,
    PutWithTtl,
    Insert,
    Delete,
    Update,
    Increment,
    FieldChecks,
    ExistsChecks,
    RejectedCreate,
    RangeCheck,
    Get,
    Scan,
    Watch,
    Resolve,
    CreateAndDropTable,
    CreateAndDropIndex,
}

const SHAPES: [Shape; 16] = [
    Shape::Put,
    Shape::PutWithTtl,
    Shape::Insert,
    Shape::Delete,
    Shape::Update,
    Shape::Increment,
    Shape::FieldChecks,
    Shape::ExistsChecks,
    Shape::RejectedCreate,
    Shape::RangeCheck,
    Shape::Get,
    Shape::Scan,
    Shape::Watch,
    Shape::Resolve,
    Shape::CreateAndDropTable,
    Shape::CreateAndDropIndex,
];

#[derive(Debug, Serialize)]
struct Group {
    table: String,
    shape: Shape,
    row_count: u64,
    row_bytes: u64,
    member_count: u64,
    keys_per_request: u64,
    connection_count: u64,
    /// The connections appear to come from this many machines.
    caller_count: u64,
    /// Between an answer and the connection's next request.
    delay_ms: u64,
    is_indexed: bool,
    has_idempotency_keys: bool,
}

/// Each order of magnitude in `1..=maximum` is equally likely.
fn draw_size(random: &mut SmallRng, maximum: u64) -> u64 {
    ((maximum as f64 + 1.0).powf(random.random()) as u64).clamp(1, maximum.max(1))
}

impl Group {
    fn draw(random: &mut SmallRng, group_index: u64) -> Self {
        let shape = *SHAPES.choose(random).expect("SHAPES is not empty");
        let row_bytes = ITEM_BYTES * draw_size(random, MAX_ROW_BYTES / ITEM_BYTES);
        let row_count = draw_size(random, MAX_ROW_COUNT.min(MAX_TABLE_BYTES / row_bytes));
        let (max_keys, key_bytes) = match shape {
            Shape::ExistsChecks => (MAX_KEYS_PER_REQUEST, ITEM_BYTES),
            Shape::Get | Shape::Scan | Shape::RangeCheck | Shape::FieldChecks => (MAX_KEYS_PER_REQUEST, row_bytes),
            _ => (MAX_MUTATIONS as u64 / 2, row_bytes),
        };
        let keys_per_request = draw_size(random, max_keys.min(MAX_REQUEST_ROW_BYTES / (key_bytes + ITEM_BYTES)));
        let max_connections = match shape {
            Shape::CreateAndDropIndex => MAX_INDEXES_PER_TABLE as u64 / 4,
            Shape::CreateAndDropTable | Shape::Watch => 128,
            _ => MAX_CONNECTION_COUNT.min(MAX_IN_FLIGHT_BYTES / (keys_per_request * key_bytes)),
        };
        // The larger of two samples, since few connections are the easy case.
        let connection_count = draw_size(random, max_connections).max(draw_size(random, max_connections));
        Self {
            table: format!("random{group_index}"),
            shape,
            row_count,
            row_bytes,
            member_count: draw_size(random, row_bytes / ITEM_BYTES),
            keys_per_request,
            connection_count,
            caller_count: draw_size(random, connection_count),
            delay_ms: if random.random_bool(0.25) { draw_size(random, 1_000) } else { 0 },
            is_indexed: random.random_bool(0.3),
            has_idempotency_keys: random.random_bool(0.3),
        }
    }

    fn get_text<'a>(&self, client: &'a Client, key: u64) -> &'a str {
        client.get_text(key, (self.row_bytes - self.member_count * ITEM_BYTES / 4) as usize)
    }

    fn create_value(&self, client: &Client, key: u64) -> Value {
        let mut members: Map<String, Value> =
            (0..self.member_count).map(|index| (format!("m{index}"), 0.into())).collect();
        members.extend([("rank".to_owned(), key.into()), ("text".to_owned(), self.get_text(client, key).into())]);
        members.into()
    }

    fn create_write(&self, client: &Client, operation: &str, key: u64) -> Value {
        json!({"op": operation, "table": self.table, "key": key, "value": self.create_value(client, key)})
    }

    async fn load_rows(&self, client: &Client) -> anyhow::Result<()> {
        client.send_until_answered(Method::PUT, &format!("tables/{}", self.table), &Value::Null).await?;
        if self.is_indexed {
            let path = format!("tables/{}/indexes/rank", self.table);
            client.send_until_answered(Method::PUT, &path, &json!({"paths": ["rank"]})).await?;
        }
        client
            .mutate_rows(0..self.row_count, self.row_bytes as usize, |key| self.create_write(client, "put", key))
            .await
    }

    async fn run_connections(&self, client: &Client, schedule: Schedule) {
        let next_index = Cell::new(0);
        let run_connection = async |connection_index: u64| {
            let caller_index = connection_index % self.caller_count;
            // From the range that is reserved for benchmarks. It is only a header's text.
            let caller_address = format!("198.18.{}.{}", caller_index / 256, caller_index % 256);
            while client.clock.now() < schedule.end {
                let index = next_index.replace(next_index.get() + 1);
                Request { group: self, client, caller_address: &caller_address, index }.send_shape().await;
                tokio::time::sleep(Duration::from_millis(self.delay_ms)).await;
            }
        };
        join_all((0..self.connection_count).map(run_connection)).await;
    }
}

/// One step of a connection. Its keys are a function of `index`.
struct Request<'a> {
    group: &'a Group,
    client: &'a Client,
    caller_address: &'a str,
    index: u64,
}

impl Request<'_> {
    async fn send_shape(&self) {
        let Self { group, client, index, .. } = *self;
        let (table, rows_path) = (&group.table, format!("tables/{}/rows", group.table));
        let loaded_keys =
            (0..group.keys_per_request).map(|offset| xxh3_64(&(index << 16 | offset).to_le_bytes()) % group.row_count);
        let first_new_key = group.row_count + index * group.keys_per_request;
        let new_keys = first_new_key..first_new_key + group.keys_per_request;
        let create_delete = |key| json!({"op": "delete", "table": table, "key": key});
        let scan_path = format!("{rows_path}?start={}&limit={}", index % group.row_count, group.keys_per_request);
        let (checks, mutations): (Vec<Value>, Vec<Value>) = match group.shape {
            Shape::Put => (vec![], loaded_keys.map(|key| group.create_write(client, "put", key)).collect()),
            Shape::PutWithTtl => {
                let mut puts: Vec<Value> = new_keys.map(|key| group.create_write(client, "put", key)).collect();
                puts.iter_mut().for_each(|put| put["ttl_ms"] = (1 + index % 3_000).into());
                (vec![], puts)
            }
            Shape::Delete => {
                let earlier_keys =
                    new_keys.clone().filter_map(|key| key.checked_sub(group.keys_per_request * group.connection_count));
                let deletes = earlier_keys.filter(|&key| key >= group.row_count).map(create_delete);
                (vec![], new_keys.map(|key| group.create_write(client, "put", key)).chain(deletes).collect())
            }
            Shape::Update => {
                let create_update = |key| json!({"op": "update", "table": table, "key": key, "set": {"rank": index}});
                (vec![], loaded_keys.map(create_update).collect())
            }
            Shape::Increment => {
                let create_increment =
                    |key| json!({"op": "increment", "table": table, "key": key, "path": "count", "delta": 1});
                (vec![], loaded_keys.map(create_increment).collect())
            }
            Shape::FieldChecks => {
                let create_check = |key: u64| {
                    let path = format!("m{}", (key + index) % group.member_count);
                    json!({"table": table, "key": key, "condition": "equal", "path": path, "value": 0})
                };
                (loaded_keys.map(create_check).collect(), vec![create_delete(first_new_key)])
            }
            Shape::ExistsChecks => {
                let create_check = |key| json!({"table": table, "key": key, "condition": "exists"});
                (loaded_keys.map(create_check).collect(), vec![create_delete(first_new_key)])
            }
            Shape::RejectedCreate => {
                let creates: Vec<Value> = loaded_keys.map(|key| group.create_write(client, "create", key)).collect();
                return drop(
                    self.send(Method::POST, "transactions", &json!({"mutations": creates}), &[REJECTED]).await,
                );
            }
            Shape::Insert => {
                let row = json!({"key": first_new_key, "value": group.create_value(client, first_new_key)});
                return drop(self.send(Method::POST, &rows_path, &row, &[COMMITTED]).await);
            }
            Shape::RangeCheck => {
                let Some(page) = self
                    .read_rows(Method::GET, &format!("{scan_path}&consistency=strong_snapshot"), &Value::Null)
                    .await
                else {
                    return;
                };
                let put = group.create_write(client, "put", index % group.row_count);
                let transaction = json!({"range_checks": [page["range_check"]], "mutations": [put]});
                return drop(self.send(Method::POST, "transactions", &transaction, &[COMMITTED, REJECTED]).await);
            }
            Shape::Get => {
                let keys: Vec<Value> = loaded_keys.map(|key| json!({"table": table, "key": key})).collect();
                return drop(self.read_rows(Method::POST, "get", &json!({"keys": keys})).await);
            }
            Shape::Scan => {
                let index_parameter = if group.is_indexed { "&index=rank" } else { "" };
                return drop(self.read_rows(Method::GET, &format!("{scan_path}{index_parameter}"), &Value::Null).await);
            }
            Shape::Watch if index % 2 == 1 => return client.read_stream(&format!("tables/{table}/watch")).await,
            Shape::Watch => (vec![], loaded_keys.map(|key| group.create_write(client, "put", key)).collect()),
            Shape::Resolve => {
                let body = json!({"idempotency_key": format!("{table}-{index}")});
                return drop(self.send(Method::POST, "resolve", &body, &[COMMITTED, REJECTED]).await);
            }
            Shape::CreateAndDropTable => {
                return self.create_and_drop(&format!("tables/{table}_{index}"), &Value::Null).await;
            }
            Shape::CreateAndDropIndex => {
                return self
                    .create_and_drop(&format!("tables/{table}/indexes/i{index}"), &json!({"paths": ["rank"]}))
                    .await;
            }
        };
        self.send(Method::POST, "transactions", &json!({"checks": checks, "mutations": mutations}), &[COMMITTED]).await;
    }

    async fn create_and_drop(&self, path: &str, definition: &Value) {
        self.send(Method::PUT, path, definition, &[COMMITTED]).await;
        // After a refusal or an unknown outcome, there may be nothing to drop.
        self.send(Method::DELETE, path, &Value::Null, &[COMMITTED, 400]).await;
    }

    async fn read_rows(&self, method: Method, path: &str, body: &Value) -> Option<Value> {
        let answer = self.send(method, path, body, &[COMMITTED]).await?;
        let is_intact = |row: &Value| {
            row["key"][0].as_u64().is_some_and(|key| row["value"]["text"] == self.group.get_text(self.client, key))
        };
        let is_right = answer["rows"].as_array().is_some_and(|rows| rows.iter().all(is_intact));
        self.client.check_answer(is_right, format_args!("the rows of {path} differ from those written"));
        Some(answer)
    }

    async fn send(&self, method: Method, path: &str, body: &Value, expected_statuses: &[u16]) -> Option<Value> {
        let (start, mut request) = (Instant::now(), self.client.create_request(method, path, body));
        if self.group.has_idempotency_keys && path == "transactions" {
            request = request.header("Idempotency-Key", format!("{}-{}", self.group.table, self.index));
        }
        let (status, answer) = Client::read_answer(request.header("X-Forwarded-For", self.caller_address)).await;
        let expected_status = if expected_statuses.contains(&status) { status } else { expected_statuses[0] };
        self.client.record_answer(start, expected_status, (status, answer))
    }
}

pub async fn send_random_requests(client: &Client, seed: u64) -> anyhow::Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    let groups: Vec<Group> =
        (0..random.random_range(1..=MAX_GROUP_COUNT)).map(|index| Group::draw(&mut random, index)).collect();
    for group in &groups {
        group.load_rows(client).await?;
    }
    let schedule = wait_for_start(client).await?;
    join_all(groups.iter().map(|group| group.run_connections(client, schedule))).await;
    client.add_request_figures(schedule);
    client.add_figure("groups", serde_json::to_value(&groups)?);
    Ok(())
}
