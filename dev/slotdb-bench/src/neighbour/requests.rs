//! The neighbours that send costly requests in a closed loop.

use std::cell::RefCell;
use std::collections::BTreeMap;

use reqwest::Method;
use serde_json::{Map, Value, json};

use super::client::{COMMITTED, Client, REJECTED, ROWS_PATH, TABLE, create_put};

const LARGE_ROW_BYTES: usize = 1_000_000;
/// Their row has 99 kB.
const MEMBER_COUNT: u64 = 10_000;
const FIELDS_PER_REQUEST: u64 = 250;
const REPLACED_ROW_BYTES: usize = 1000;
const REPLACED_ROWS_PER_REQUEST: u64 = 500;
const ROWS_PER_GET: u64 = 15;
const SMALL_ROWS_PER_REQUEST: u64 = 10;
/// One acknowledged request in this many is read back.
const REQUESTS_PER_READ_BACK: u64 = 32;

/// For each group of rows or fields, the position and the index of the last request that committed a write of it.
#[derive(Default)]
struct LastWrites(RefCell<BTreeMap<u64, (u64, u64)>>);

impl LastWrites {
    fn record_verdict(&self, group: u64, request_index: u64, verdict: Option<Value>) {
        if let Some(position) = verdict.and_then(|verdict| verdict["position"].as_u64()) {
            let mut writes = self.0.borrow_mut();
            let last_write = writes.entry(group).or_default();
            *last_write = (position, request_index).max(*last_write);
        }
    }

    /// Each group and its last request index. Empty if a request with an unknown outcome may have come later.
    fn list_groups(self, client: &Client) -> Vec<(u64, u64)> {
        let writes = self.0.into_inner().into_iter().filter(|_| client.get_unknown_count() == 0);
        writes.map(|(group, (_, request_index))| (group, request_index)).collect()
    }
}

async fn load_wide_row(client: &Client) -> anyhow::Result<()> {
    let members: Map<String, Value> = (0..MEMBER_COUNT).map(|index| (format!("s{index}"), 0.into())).collect();
    client.mutate_rows(0..1, 1, |key| create_put(key, members.clone().into())).await
}

async fn load_large_rows(client: &Client, row_count: u64) -> anyhow::Result<()> {
    client.mutate_rows(0..row_count, LARGE_ROW_BYTES, |key| create_put(key, create_large_value(client, key))).await
}

fn create_large_value(client: &Client, key: u64) -> Value {
    json!({"count": 0, "text": client.get_text(key, LARGE_ROW_BYTES)})
}

/// The members of `group`, which are spread over the row.
fn iter_member_names(group: u64) -> impl Iterator<Item = String> {
    (group..MEMBER_COUNT).step_by((MEMBER_COUNT / FIELDS_PER_REQUEST) as usize).map(|index| format!("s{index}"))
}

pub async fn update_fields(client: &Client) -> anyhow::Result<()> {
    load_wide_row(client).await?;
    let (last_writes, group_count) = (LastWrites::default(), MEMBER_COUNT / FIELDS_PER_REQUEST);
    let get_digit = |request_index: u64| Value::from(request_index / group_count % 9 + 1);
    let send = async |index| {
        let fields: Map<String, Value> =
            iter_member_names(index % group_count).map(|name| (name, get_digit(index))).collect();
        let transaction = json!({"mutations": [{"op": "update", "table": TABLE, "key": 0, "set": fields}]});
        last_writes.record_verdict(
            index % group_count,
            index,
            client.measure_transaction(&transaction, COMMITTED).await,
        );
    };
    client.run_closed_loop(300, send).await?;
    let row = client.get_value(0).await?;
    for (group, index) in last_writes.list_groups(client) {
        let is_right = iter_member_names(group).all(|name| row[name] == get_digit(index));
        client.check_answer(is_right, format_args!("the fields of group {group} are not those of request {index}"));
    }
    Ok(())
}

/// The last check of every other request fails.
pub async fn check_fields(client: &Client) -> anyhow::Result<()> {
    load_wide_row(client).await?;
    let send = async |index: u64| {
        let create_check = |path| json!({"table": TABLE, "key": 0, "condition": "equal", "path": path, "value": 0});
        let mut checks: Vec<Value> =
            iter_member_names(index % (MEMBER_COUNT / FIELDS_PER_REQUEST)).map(create_check).collect();
        checks[FIELDS_PER_REQUEST as usize - 1]["value"] = (index % 2).into();
        let transaction = json!({"checks": checks, "mutations": [create_put(index + 1, index.into())]});
        client.measure_transaction(&transaction, [COMMITTED, REJECTED][index as usize % 2]).await;
    };
    client.run_closed_loop(300, send).await
}

/// The last check of every other request fails.
pub async fn check_existence(client: &Client, row_count: u64) -> anyhow::Result<()> {
    load_large_rows(client, row_count).await?;
    let send = async |index: u64| {
        let create_check = |key| json!({"table": TABLE, "key": key, "condition": "exists"});
        let checks: Vec<Value> = (0..row_count + index % 2).map(create_check).collect();
        let transaction = json!({"checks": checks, "mutations": [create_put(row_count + 1, index.into())]});
        client.measure_transaction(&transaction, [COMMITTED, REJECTED][index as usize % 2]).await;
    };
    client.run_closed_loop(16, send).await
}

pub async fn replace_rows(client: &Client, row_count: u64) -> anyhow::Result<()> {
    let create_value = |key: u64, version: u64| Value::from(client.get_text(version << 32 | key, REPLACED_ROW_BYTES));
    client.mutate_rows(0..row_count, REPLACED_ROW_BYTES, |key| create_put(key, create_value(key, 0))).await?;
    let (last_writes, group_count) = (LastWrites::default(), row_count.div_ceil(REPLACED_ROWS_PER_REQUEST));
    let send = async |index: u64| {
        let keys = (index % group_count..row_count).step_by(group_count as usize);
        let mutations: Vec<Value> = keys.map(|key| create_put(key, create_value(key, index + 1))).collect();
        let verdict = client.measure_transaction(&json!({"mutations": mutations}), COMMITTED).await;
        last_writes.record_verdict(index % group_count, index, verdict);
    };
    client.run_closed_loop(64, send).await?;
    for (group, index) in last_writes.list_groups(client) {
        let is_right = client.get_value(group).await? == create_value(group, index + 1);
        client.check_answer(is_right, format_args!("row {group} is not that of request {index}"));
    }
    Ok(())
}

pub async fn increment_large_row(client: &Client) -> anyhow::Result<()> {
    load_large_rows(client, 1).await?;
    let transaction =
        json!({"mutations": [{"op": "increment", "table": TABLE, "key": 0, "path": "count", "delta": 1}]});
    client.run_closed_loop(300, async |_| drop(client.measure_transaction(&transaction, COMMITTED).await)).await?;
    let (count, committed_count) = (client.get_value(0).await?["count"].as_u64(), client.get_answered_count());
    let expected = committed_count..=committed_count + client.get_unknown_count();
    let is_right = count.is_some_and(|count| expected.contains(&count));
    client.check_answer(is_right, format_args!("the count is {count:?}, not in {expected:?}"));
    Ok(())
}

pub async fn create_existing_row(client: &Client) -> anyhow::Result<()> {
    load_large_rows(client, 1).await?;
    let transaction = json!({"mutations": [{"op": "create", "table": TABLE, "key": 0, "value": 1}]});
    client.run_closed_loop(300, async |_| drop(client.measure_transaction(&transaction, REJECTED).await)).await?;
    let is_right = client.get_value(0).await? == create_large_value(client, 0);
    client.check_answer(is_right, format_args!("a rejected create changed the row"));
    Ok(())
}

pub async fn insert_large_rows(client: &Client) -> anyhow::Result<()> {
    let send = async |key| {
        let row = json!({"key": key, "value": create_large_value(client, key)});
        if client.measure_request(Method::POST, ROWS_PATH, &row, COMMITTED).await.is_some() {
            read_back_row(client, key, key, &row["value"]).await;
        }
    };
    client.run_closed_loop(64, send).await
}

pub async fn put_small_rows(client: &Client) -> anyhow::Result<()> {
    let send = async |index: u64| {
        let first_key = index * SMALL_ROWS_PER_REQUEST;
        let mutations: Vec<Value> =
            (first_key..first_key + SMALL_ROWS_PER_REQUEST).map(|key| create_put(key, index.into())).collect();
        if client.measure_transaction(&json!({"mutations": mutations}), COMMITTED).await.is_some() {
            read_back_row(client, index, first_key, &index.into()).await;
        }
    };
    client.run_closed_loop(2000, send).await
}

async fn read_back_row(client: &Client, request_index: u64, key: u64, expected: &Value) {
    if request_index.is_multiple_of(REQUESTS_PER_READ_BACK) {
        let value = client.get_value(key).await;
        client.check_answer(
            value.as_ref().is_ok_and(|value| value == expected),
            format_args!("row {key} reads as {value:?}"),
        );
    }
}

pub async fn read_large_rows(client: &Client, row_count: u64) -> anyhow::Result<()> {
    load_large_rows(client, row_count).await?;
    let send = async |index: u64| {
        let keys = index * ROWS_PER_GET % row_count..row_count;
        let answer = if index.is_multiple_of(2) {
            client
                .measure_request(Method::GET, &format!("{ROWS_PATH}?start={}", keys.start), &Value::Null, COMMITTED)
                .await
        } else {
            let keys: Vec<Value> =
                keys.clone().take(ROWS_PER_GET as usize).map(|key| json!({"table": TABLE, "key": key})).collect();
            client.measure_request(Method::POST, "get", &json!({"keys": keys}), COMMITTED).await
        };
        let Some(answer) = answer else { return };
        let is_intact = |(row, key): (&Value, u64)| row["value"]["text"] == client.get_text(key, LARGE_ROW_BYTES);
        let is_right = answer["rows"].as_array().is_some_and(|rows| rows.iter().zip(keys.start..).all(is_intact));
        client.check_answer(is_right, format_args!("the rows from key {} differ from those written", keys.start));
    };
    client.run_closed_loop(64, send).await
}
