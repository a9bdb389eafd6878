//! Measures the emulator's capacity and latency accuracy through the `object_store` S3 client.
//!
//! Usage: `cargo run --release -p slotdb-emulator --example capacity [DATA_DIRECTORY]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile, create_s3_builder};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    slotdb_net::reserve_descriptors();
    let data_directory = std::env::args_os().nth(1).map(Into::into);
    let key_count = if data_directory.is_some() { 50_000 } else { 1_000_000 };
    let emulator = Emulator::start(EmulatorConfig { data_directory, ..EmulatorConfig::default() })?;
    let store =
        create_s3_builder(&emulator.get_endpoint(), "bucket", "capacity").with_unsigned_payload(true).build()?;

    emulator.set_profile(StorageProfile::Brief);
    measure_puts(&store, "brief, 4 kB", 50, 5_000, 4_000).await?;
    measure_puts(&store, "brief, 4 kB, new connections", 2_000, 20_000, 4_000).await?;
    measure_puts(&store, "brief, 4 kB, open connections", 2_000, 100_000, 4_000).await?;
    emulator.set_profile(StorageProfile::None);
    measure_puts(&store, "none, one client", 1, 5_000, 4_000).await?;
    measure_puts(&store, "none, 1 MB", 16, 2_000, 1_000_000).await?;
    measure_requests(&store, "GET none, 1 MB", 16, 2_000, 1_000_000, |store, index| async move {
        let body = store.get(&create_path("none, 1 MB", index)).await?.bytes().await?;
        assert_eq!(body.len(), 1_000_000);
        Ok(())
    })
    .await?;
    measure_puts(&store, "none, 16 B", 128, key_count, 16).await?;
    measure_requests(&store, "LIST none, one page at an offset", 1, 200, 0, move |store, index| async move {
        let offset = create_path("none, 16 B", index * (key_count / 400));
        let page: Vec<_> = store.list_with_offset(None, &offset).take(1_000).try_collect().await?;
        assert_eq!(page.len(), 1_000);
        Ok(())
    })
    .await
}

fn create_path(directory: &str, index: usize) -> Path {
    Path::from(format!("{directory}/{index:08}"))
}

async fn measure_puts(
    store: &AmazonS3,
    name: &'static str,
    concurrency: usize,
    request_count: usize,
    body_bytes: usize,
) -> Result<()> {
    let body = Bytes::from(vec![1; body_bytes]);
    measure_requests(store, &format!("PUT {name}"), concurrency, request_count, body_bytes, move |store, index| {
        let body = body.clone();
        async move { store.put(&create_path(name, index), body.into()).await.map(drop) }
    })
    .await
}

/// Runs a closed loop of `concurrency` clients and prints its throughput and latency.
async fn measure_requests<F: Future<Output = object_store::Result<()>> + Send>(
    store: &AmazonS3,
    name: &str,
    concurrency: usize,
    request_count: usize,
    body_bytes: usize,
    send_request: impl Fn(AmazonS3, usize) -> F + Send + Sync + 'static,
) -> Result<()> {
    let send_request = Arc::new(send_request);
    let start = Instant::now();
    let clients = (0..concurrency).map(|first_index| {
        let (store, send_request) = (store.clone(), send_request.clone());
        tokio::spawn(async move {
            let mut latencies: Vec<Duration> = Vec::new();
            for index in (first_index..request_count).step_by(concurrency) {
                let start = Instant::now();
                send_request(store.clone(), index).await?;
                latencies.push(start.elapsed());
            }
            object_store::Result::Ok(latencies)
        })
    });
    let results: object_store::Result<Vec<Vec<Duration>>> = try_join_all(clients).await?.into_iter().collect();
    let rate = request_count as f64 / start.elapsed().as_secs_f64();
    let mut latencies = results?.concat();
    latencies.sort();
    let [minimum, p50, p99, maximum] = [0, 50, 99, 100].map(|percent| latencies[(request_count - 1) * percent / 100]);
    println!(
        "{name}: {concurrency} clients, {rate:.0} requests/s, {:.0} MB/s, min {minimum:.2?}, p50 {p50:.2?}, p99 {p99:.2?}, max {maximum:.2?}",
        rate * body_bytes as f64 / 1e6
    );
    Ok(())
}
