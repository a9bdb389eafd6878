//! Drives the emulator through the S3 client of `object_store`.

mod checksums;
mod control;
mod disk;
mod faults;
mod latency;
mod protocol;
mod shards;

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig};
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, Operation, StorageProfile, create_s3_builder};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_emulator() -> Emulator {
    Emulator::start(EmulatorConfig::default()).unwrap()
}

fn start_on_disk(directory: &std::path::Path) -> Emulator {
    Emulator::start(EmulatorConfig { data_directory: Some(directory.to_owned()), ..EmulatorConfig::default() }).unwrap()
}

/// Retries are disabled, so that each call is exactly one request.
fn create_builder(emulator: &Emulator, client: &str) -> AmazonS3Builder {
    create_s3_builder(&emulator.get_endpoint(), "bucket", client)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
}

fn connect_store(emulator: &Emulator, client: &str) -> AmazonS3 {
    create_builder(emulator, client).build().unwrap()
}

async fn create_object(store: &AmazonS3, key: &str, body: &str) -> Result<PutResult, Error> {
    store.put_opts(&Path::from(key), body.to_owned().into(), PutMode::Create.into()).await
}

async fn read_object(store: &AmazonS3, key: &str) -> Option<Bytes> {
    match store.get(&Path::from(key)).await {
        Ok(result) => Some(result.bytes().await.unwrap()),
        Err(Error::NotFound { .. }) => None,
        Err(error) => panic!("GET {key} failed: {error}"),
    }
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition did not hold before the timeout");
}

/// Sends `request` verbatim and returns the whole response.
async fn send_raw_request(emulator: &Emulator, request: &str) -> String {
    let mut stream = TcpStream::connect(emulator.get_address()).await.unwrap();
    let request = request.replacen("\r\n", "\r\nConnection: close\r\n", 1);
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

async fn list_keys(store: &AmazonS3) -> Vec<String> {
    store.list(None).map_ok(|object| object.location.into()).try_collect().await.unwrap()
}
