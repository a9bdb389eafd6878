//! The neighbours whose cost is background work: index builds, expiry and the reclamation of deleted rows.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::{Value, json};
use slotdb_format::limits::MAX_INDEXES_PER_TABLE;
use slotdb_store::Bucket;

use super::client::{COMMITTED, Client, TABLE, create_put};
use super::wait_for_start;
use crate::cluster::create_bucket_options;
use crate::report::round_number;

const SMALL_ROW_BYTES: usize = 100;
const DELETED_ROW_BYTES: usize = 1000;
/// From `ready` to the expiry. It leaves time to start the workers and for the default warm-up.
const EXPIRY_DELAY: Duration = Duration::from_secs(7);
/// One row in this many is not deleted.
const ROWS_PER_SURVIVOR: u64 = 10;
/// The deleted rows must leave the history within the run.
const RECLAMATION_HISTORY_MS: u64 = 60_000;
const SIZE_SAMPLE_COUNT: u32 = 12;
const QUEUE_LENGTH: u64 = 24_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The field `rank` orders the rows in reverse.
async fn load_small_rows(client: &Client, row_count: u64) -> anyhow::Result<()> {
    let create_row =
        |key| create_put(key, json!({"rank": row_count - key, "text": client.get_text(key, SMALL_ROW_BYTES)}));
    client.mutate_rows(0..row_count, SMALL_ROW_BYTES, create_row).await
}

fn create_delete(key: u64) -> Value {
    json!({"op": "delete", "table": TABLE, "key": key})
}

/// Checks that a scan with `parameters` returns exactly `keys`. Returns its page count.
async fn check_scan(client: &Client, parameters: &str, mut keys: impl Iterator<Item = u64>) -> anyhow::Result<u64> {
    let mut is_right = true;
    let compare_row = |row: &Value| {
        is_right = keys.next().is_some_and(|key| row["key"][0] == key);
        is_right
    };
    let page_count = client.scan_rows(&format!("limit=10000{parameters}"), compare_row).await?;
    let next_key = keys.next();
    client.check_answer(
        is_right && next_key.is_none(),
        format_args!("scan {parameters:?} is wrong near key {next_key:?}"),
    );
    Ok(page_count)
}

/// Builds one index after another until the end, and checks the last one that was completed.
pub async fn build_indexes(client: &Client, row_count: u64) -> anyhow::Result<()> {
    load_small_rows(client, row_count).await?;
    let (schedule, definition) = (wait_for_start(client).await?, json!({"paths": ["rank"]}));
    let (mut durations, mut start) = (Vec::new(), Instant::now());
    while client.clock.now() < schedule.end && durations.len() < MAX_INDEXES_PER_TABLE {
        let path = format!("tables/{TABLE}/indexes/rank{}", durations.len());
        if client.measure_request(Method::PUT, &path, &definition, COMMITTED).await.is_some() {
            durations.push(round_number(std::mem::replace(&mut start, Instant::now()).elapsed().as_secs_f64()));
        } else {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    if let Some(index) = durations.len().checked_sub(1) {
        check_scan(client, &format!("&index=rank{index}"), (0..row_count).rev()).await?;
    }
    client.add_figure("index_build_s", durations.into());
    Ok(())
}

/// Gives every row the same expiry, and times a scan of the table at the end.
pub async fn expire_rows(client: &Client, row_count: u64) -> anyhow::Result<()> {
    let start = Instant::now();
    load_small_rows(client, row_count).await?;
    // Setting the expiry reads each row and queues it, so it is slower than the load.
    let ready_at = Instant::now() + 4 * start.elapsed() + EXPIRY_DELAY;
    let set_expiry = |key: u64| {
        let ttl_ms = (ready_at.saturating_duration_since(Instant::now()) + EXPIRY_DELAY).as_millis() as u64;
        json!({"op": "set_expiry", "table": TABLE, "key": key, "ttl_ms": ttl_ms})
    };
    client.mutate_rows(0..row_count, SMALL_ROW_BYTES, set_expiry).await?;
    ensure!(Instant::now() < ready_at, "setting the expiries took over four times as long as loading the rows");
    let last_row = client
        .send_until_answered(Method::GET, &format!("tables/{TABLE}/rows/{}", row_count - 1), &Value::Null)
        .await?;
    client.check_answer(last_row["value"]["rank"] == 1, format_args!("before its expiry the last row is {last_row}"));
    // A time to live counts from its commit, which is later than its computation.
    let last_expiry = ready_at + EXPIRY_DELAY + (Instant::now() - start).min(EXPIRY_DELAY);
    tokio::time::sleep_until(ready_at.into()).await;
    let schedule = wait_for_start(client).await?;
    client.clock.sleep_until(schedule.end).await;
    tokio::time::sleep_until(last_expiry.into()).await;
    let start = Instant::now();
    client.add_figure("scan_page_count", check_scan(client, "", std::iter::empty()).await?.into());
    client.add_figure("scan_ms", round_number(start.elapsed().as_secs_f64() * 1e3));
    Ok(())
}

/// Samples the size of all tables in the bucket, as a multiple of the surviving rows' values.
pub async fn follow_reclamation(client: &Client, row_count: u64, endpoint: &str) -> anyhow::Result<()> {
    client.send_until_answered(Method::PATCH, "retention", &json!({"history_ms": RECLAMATION_HISTORY_MS})).await?;
    let create_row = |key| create_put(key, client.get_text(key, DELETED_ROW_BYTES).into());
    client.mutate_rows(0..row_count, DELETED_ROW_BYTES, create_row).await?;
    let survivors = (0..row_count).step_by(ROWS_PER_SURVIVOR as usize);
    let live_count = survivors.clone().count() as u64;
    let delete_row = |index| create_delete(index + index / (ROWS_PER_SURVIVOR - 1) + 1);
    client.mutate_rows(0..row_count - live_count, SMALL_ROW_BYTES, delete_row).await?;
    let store = Bucket::open(&create_bucket_options(endpoint, "neighbour"))?.get_object_store();
    let (schedule, mut ratios) = (wait_for_start(client).await?, Vec::new());
    for index in 1..=SIZE_SAMPLE_COUNT {
        client
            .clock
            .sleep_until(schedule.load_start + (schedule.end - schedule.load_start) * index / SIZE_SAMPLE_COUNT)
            .await;
        let table_bytes =
            store.list(Some(&"tables".into())).try_fold(0, async |total, object| Ok(total + object.size)).await?;
        ratios.push(round_number(table_bytes as f64 / (live_count * DELETED_ROW_BYTES as u64) as f64));
    }
    client.add_figure("table_to_live_ratios", ratios.into());
    client.add_figure("scan_page_count", check_scan(client, "", survivors).await?.into());
    Ok(())
}

/// Passes `deleted_count` rows through a queue, then scans for its first row again and again.
pub async fn find_queue_head(client: &Client, deleted_count: u64) -> anyhow::Result<()> {
    let push_rows = async |keys| client.mutate_rows(keys, SMALL_ROW_BYTES, |key| create_put(key, key.into())).await;
    push_rows(0..QUEUE_LENGTH).await?;
    for head in (0..deleted_count).step_by(QUEUE_LENGTH as usize) {
        let next_head = (head + QUEUE_LENGTH).min(deleted_count);
        let pop_rows = client.mutate_rows(head..next_head, SMALL_ROW_BYTES, create_delete);
        tokio::try_join!(push_rows(head + QUEUE_LENGTH..next_head + QUEUE_LENGTH), pop_rows)?;
    }
    let (schedule, mut samples) = (wait_for_start(client).await?, Vec::new());
    while samples.is_empty() || client.clock.now() < schedule.end {
        let (start, mut head) = (Instant::now(), Value::Null);
        let take_head = |row: &Value| {
            head = row["key"][0].clone();
            false
        };
        let page_count = client.scan_rows("limit=1", take_head).await?;
        samples.push((page_count, round_number(start.elapsed().as_secs_f64() * 1e3)));
        client.check_answer(head == deleted_count, format_args!("the head is {head}, not {deleted_count}"));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    for (name, (page_count, duration_ms)) in [("first", &samples[0]), ("last", &samples[samples.len() - 1])] {
        client.add_figure(&format!("{name}_head_page_count"), (*page_count).into());
        client.add_figure(&format!("{name}_head_ms"), duration_ms.clone());
    }
    Ok(())
}

/// What a node does for the scans of `slotdb-sql`. The first filter passes every row, so each is parsed.
pub async fn count_matches(client: &Client, row_count: u64) -> anyhow::Result<()> {
    load_small_rows(client, row_count).await?;
    let send = async |index: u64| {
        let rank = 1 + index % row_count.saturating_sub(1).max(1);
        let path = format!("tables/{TABLE}/count?where={}", json!([["rank", "!=", null], ["rank", "==", rank]]));
        let Some(answer) = client.measure_request(Method::GET, &path, &Value::Null, COMMITTED).await else { return };
        client.check_answer(answer["row_count"] == 1, format_args!("the count of the rank {rank} is {answer}"));
    };
    client.run_closed_loop(8, send).await
}
