//! Persistence of the data directory.

use std::process::Stdio;

use futures::future::join_all;
use object_store::{Attribute, Attributes, PutOptions};
use slotdb_emulator::{EmulatorArgs, run_emulator};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::*;

const CHILD_DIRECTORY_VARIABLE: &str = "EMULATOR_TEST_DATA_DIRECTORY";

#[tokio::test]
async fn restart_keeps_bodies_metadata_and_deletions() {
    let directory = tempfile::tempdir().unwrap();
    let emulator = start_on_disk(directory.path());
    let store = connect_store(&emulator, "client");
    let body: Bytes = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let attributes = Attributes::from_iter([(Attribute::Metadata("put-id".into()), "7")]);
    let path = Path::from("a/large");
    store.put_opts(&path, body.clone().into(), PutOptions::from(attributes.clone())).await.unwrap();
    create_object(&store, "a", "deleted").await.unwrap();
    store.delete(&Path::from("a")).await.unwrap();
    let expected_meta = store.head(&path).await.unwrap();
    emulator.shutdown();

    let emulator = start_on_disk(directory.path());
    let store = connect_store(&emulator, "client");
    assert_eq!(list_keys(&store).await, ["a/large"]);
    let result = store.get(&path).await.unwrap();
    assert_eq!((&result.meta, &result.attributes), (&expected_meta, &attributes));
    assert!(result.bytes().await.unwrap() == body);
    assert!(store.get_range(&path, 5..2_500_000).await.unwrap() == body[5..2_500_000]);
    assert_eq!(emulator.get_counters().object_bytes, 3_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn sigkill_keeps_every_acknowledged_put() {
    let directory = tempfile::tempdir().unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "disk::run_child_emulator", "--ignored", "--nocapture"])
        .env(CHILD_DIRECTORY_VARIABLE, directory.path())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let endpoint = loop {
        let line = lines.next_line().await.unwrap().expect("the child exited before listening");
        if let Some((_, endpoint)) = line.split_once("listening on ") {
            break endpoint.to_owned();
        }
    };
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let store = &create_s3_builder(&endpoint, "bucket", "client").with_retry(retry).build().unwrap();
    let acknowledged_keys = &parking_lot::Mutex::new(Vec::new());
    let writers = join_all((0..8).map(|writer| async move {
        for key in (0..).map(|index| format!("{writer}/{index}")) {
            match create_object(store, &key, &key.repeat(10_000)).await {
                Ok(_) => acknowledged_keys.lock().push(key),
                Err(_) => break,
            }
        }
    }));
    tokio::join!(writers, async {
        wait_until(|| acknowledged_keys.lock().len() >= 200).await;
        child.kill().await.unwrap();
    });

    let emulator = start_on_disk(directory.path());
    let store = connect_store(&emulator, "client");
    let keys = list_keys(&store).await;
    assert!(acknowledged_keys.lock().iter().all(|key| keys.contains(key)));
    for key in keys {
        assert!(read_object(&store, &key).await.unwrap() == key.repeat(10_000), "{key}");
    }
}

#[tokio::test]
#[ignore = "the child process of sigkill_keeps_every_acknowledged_put"]
async fn run_child_emulator() {
    if let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) {
        let args = EmulatorArgs {
            shards: Vec::new(),
            round_trip_ms: Vec::new(),
            unlimited_client: None,
            listen: EmulatorConfig::default().listen_address,
            storage_profile: StorageProfile::None,
            data_directory: Some(directory.into()),
            seed: 0,
        };
        run_emulator(args).await.unwrap();
    }
}

#[tokio::test]
async fn locked_foreign_and_corrupt_directories_are_refused() {
    let get_start_error = |directory: &tempfile::TempDir| {
        let config = EmulatorConfig { data_directory: Some(directory.path().to_owned()), ..EmulatorConfig::default() };
        Emulator::start(config).err().unwrap().to_string()
    };
    let directory = tempfile::tempdir().unwrap();
    let emulator = start_on_disk(directory.path());
    assert!(get_start_error(&directory).contains("another emulator"));
    emulator.shutdown();
    std::fs::write(directory.path().join("objects/damaged"), "damaged").unwrap();
    assert!(get_start_error(&directory).contains("objects/damaged"));

    let foreign = tempfile::tempdir().unwrap();
    std::fs::write(foreign.path().join("staging"), "user data").unwrap();
    assert!(get_start_error(&foreign).contains("did not create"));
}
