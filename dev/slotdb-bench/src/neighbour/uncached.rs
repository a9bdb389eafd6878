//! Checked writes to uniformly random rows of a table that is larger than the cache.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use futures::StreamExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use reqwest::Method;
use serde_json::json;
use slotdb_emulator::{EmulatorClient, Operation};
use slotdb_net::PreciseTimer;

use super::client::{COMMITTED, Client, REJECTED, TABLE, create_put};
use super::wait_for_start;
use crate::cluster::BUCKET_PREFIX;
use crate::report::{Distribution, round_number};

const WRITES_PER_SECOND: f64 = 5_000.0;
const MIN_TEXT_BYTES: u64 = 280;
const MAX_TEXT_BYTES: u64 = 1_480;
/// The check of one write in this many fails.
const WRITES_PER_REJECTION: u32 = 16;
/// Below a node's limit of HTTP connections. A write that waits for one is timed from its schedule all the same.
const MAX_CONNECTION_COUNT: usize = 3_000;
/// The loaded rows are taken to be checkpointed and compacted after this long without a PUT of a table.
const SETTLE_TIME: Duration = Duration::from_secs(3);

pub async fn write_random_rows(client: &Client, row_count: u64, endpoint: &str) -> anyhow::Result<()> {
    let create_row = |key: u64, version: u64| {
        let length = MIN_TEXT_BYTES + key.wrapping_mul(7919) % (MAX_TEXT_BYTES - MIN_TEXT_BYTES);
        create_put(key, json!({"id": key, "text": client.get_text(key ^ version, length as usize)}))
    };
    client.mutate_rows(0..row_count, MAX_TEXT_BYTES as usize, |key| create_row(key, 0)).await?;
    let (emulator, directory) = (EmulatorClient::new(endpoint)?, format!("{BUCKET_PREFIX}/tables"));
    let get_counters =
        async |operation| anyhow::Ok(emulator.get_counters().await?.get_directory_operation(&directory, operation));
    loop {
        let puts = get_counters(Operation::Put).await?;
        tokio::time::sleep(SETTLE_TIME).await;
        if get_counters(Operation::Put).await? == puts {
            break;
        }
    }
    let schedule = wait_for_start(client).await?;
    let (gets_before, start) = (get_counters(Operation::Get).await?, Instant::now());
    let state = (SmallRng::seed_from_u64(1), PreciseTimer::create(), start);
    let writes = futures::stream::unfold(state, async |(mut random, mut timer, previous)| {
        let scheduled_at = previous + Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / WRITES_PER_SECOND);
        while Instant::now() < scheduled_at {
            timer.sleep(scheduled_at.saturating_duration_since(Instant::now())).await;
        }
        let (key, is_rejected) = (random.random_range(0..row_count), random.random_ratio(1, WRITES_PER_REJECTION));
        let write = (scheduled_at, key, is_rejected, random.random::<u64>());
        (scheduled_at - start < schedule.end - schedule.load_start).then_some((write, (random, timer, scheduled_at)))
    });
    let (send_lags, warm_latencies) = (RefCell::<Distribution>::default(), RefCell::<Distribution>::default());
    let send = async |(scheduled_at, key, is_rejected, version): (Instant, u64, bool, u64)| {
        send_lags.borrow_mut().add_sample(scheduled_at.elapsed());
        let check = json!({"table": TABLE, "key": key, "condition": "equal", "path": "id", "value": key + u64::from(is_rejected)});
        let transaction = json!({"checks": [check], "mutations": [create_row(key, version)]});
        let answer = client.send_request(Method::POST, "transactions", &transaction).await;
        let answer = client.record_answer(scheduled_at, if is_rejected { REJECTED } else { COMMITTED }, answer);
        if answer.is_some() && scheduled_at - start >= schedule.measure_start - schedule.load_start {
            warm_latencies.borrow_mut().add_sample(scheduled_at.elapsed());
        }
    };
    writes.for_each_concurrent(MAX_CONNECTION_COUNT, send).await;
    client.add_request_figures(schedule);
    client.add_figure("p99_after_warmup_ms", warm_latencies.borrow().summarize().p99_ms.into());
    client.add_figure("generator_lag_p99_ms", send_lags.borrow().summarize().p99_ms.into());
    let (gets, write_count) = (get_counters(Operation::Get).await?, client.get_answered_count().max(1) as f64);
    client.add_figure(
        "table_gets_per_write",
        round_number((gets.request_count - gets_before.request_count) as f64 / write_count),
    );
    client.add_figure(
        "table_kib_per_write",
        round_number((gets.sent_bytes - gets_before.sent_bytes) as f64 / 1024.0 / write_count),
    );
    Ok(())
}
