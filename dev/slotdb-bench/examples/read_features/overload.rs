//! Offers more scans than a node can execute, open-loop, and times writes beside them.
//!
//! Each scan skips many deleted rows, so it costs the node far more than the client.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{try_join, try_join_all};
use slotdb::{Consistency, Database, Error, KeyRange, RefusalReason, Route, Scan};
use tokio::time::{Instant, sleep_until};

use crate::{SURVIVOR_INTERVAL, connect_client};

const CLIENT_COUNT: usize = 40;
const SKIPPED_ROW_COUNT: u32 = 50_000;
const WRITES_PER_SECOND: u32 = 1000;
const DURATION_S: u32 = 4;

pub async fn measure_overload(address: &str) -> Result<()> {
    let readers = try_join_all((0..CLIENT_COUNT).map(|_| connect_client(address))).await?;
    scan_sparse_rows(readers[0].clone()).await?;
    for reads_per_second in [0, 20_000] {
        let reads = run_open_loop(reads_per_second, |number| {
            scan_sparse_rows(readers[number as usize % CLIENT_COUNT].with_consistency(Consistency::Local))
        });
        // The scans can saturate this thread, and that must not count as the latency of writes.
        let address = address.to_owned();
        let writes = async { tokio::task::spawn_blocking(move || run_writes(&address)).await? };
        let (reads, writes) = try_join(reads, writes).await?;
        println!("{reads_per_second} scans/s offered");
        print_latencies("writes", &writes, true);
        print_latencies("scans served", &reads, true);
        print_latencies("scans refused", &reads, false);
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn run_writes(address: &str) -> Result<Vec<(bool, Duration)>> {
    let writer = connect_client(address).await?.with_route(Route::Log);
    run_open_loop(WRITES_PER_SECOND, |number| {
        let commit = writer.transaction().put("events", ("overload", number), vec![0; 100]).commit();
        async { Ok(commit.await?.is_committed()) }
    })
    .await
}

/// Returns `false` if the scan was refused as overloaded.
async fn scan_sparse_rows(database: Database) -> Result<bool> {
    let row_count = match database.scan(Scan::new("deleted", KeyRange::between(0, SKIPPED_ROW_COUNT))).await {
        Err(Error::Refused(RefusalReason::Overloaded)) => return Ok(false),
        result => result?.rows.len() as u32,
    };
    ensure!(row_count == SKIPPED_ROW_COUNT / SURVIVOR_INTERVAL, "a scan returned {row_count} rows");
    Ok(true)
}

/// Each request's result, and its latency from its scheduled start.
async fn run_open_loop<F>(rate: u32, create_request: impl Fn(u32) -> F) -> Result<Vec<(bool, Duration)>>
where
    F: Future<Output = Result<bool>> + Send + 'static,
{
    let (start, mut tasks) = (Instant::now(), tokio::task::JoinSet::new());
    for number in 0..rate * DURATION_S {
        let (scheduled_at, request) = (start + Duration::from_secs(number.into()) / rate, create_request(number));
        sleep_until(scheduled_at).await;
        tasks.spawn(async move { Ok((request.await?, scheduled_at.elapsed())) });
    }
    tasks.join_all().await.into_iter().collect()
}

fn print_latencies(name: &str, results: &[(bool, Duration)], selected: bool) {
    let mut latencies: Vec<_> = results.iter().filter(|result| result.0 == selected).map(|result| result.1).collect();
    latencies.sort_unstable();
    if !latencies.is_empty() {
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("  {name:<16}{:>8} p50 {p50:>9.1?} p99 {p99:>9.1?}", latencies.len());
    }
}
