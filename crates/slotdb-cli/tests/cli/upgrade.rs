//! The upgrade from format 1, on a database that the release wrote. See `fixtures/write_format_1_upgrade.py`.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};
use slotdb_checkpoint::{CheckpointRecord, get_checkpoint_path, read_newest};
use slotdb_format::codec::{FORMAT_VERSION, get_format_version};
use slotdb_format::ids::CheckpointNumber;

use crate::process::{Output, Server, create_command};
use crate::store::*;

/// Each mostly waits for a takeover.
const CONCURRENT_UPGRADES: usize = 8;

#[test]
fn an_upgrade_that_is_killed_at_any_write_continues_with_all_data() {
    let (next_limit, completed_limit) = (AtomicUsize::new(0), AtomicUsize::new(usize::MAX));
    let run_upgrades = || {
        while let write_limit = next_limit.fetch_add(1, Ordering::Relaxed)
            && write_limit < completed_limit.load(Ordering::Relaxed)
        {
            let store = upload_fixture("live");
            if run_upgrade_until_write(&store, write_limit) {
                completed_limit.fetch_min(write_limit, Ordering::Relaxed);
            }
            let node = store.start_node(LIVE, "100");
            check_data(&node);
            wait_until("the upgrade is complete", || is_upgraded(&store));
            drop(node);
            store.run_command(LIVE, &["verify"]).expect_exit_code(0);
        }
    };
    std::thread::scope(|scope| (0..CONCURRENT_UPGRADES).for_each(|_| drop(scope.spawn(run_upgrades))));
    let write_count = completed_limit.into_inner();
    println!("the upgrade takes {write_count} writes");
    // A lease, a fence, a claim, a table, a checkpoint and a floor.
    assert!(write_count >= 6);
}

#[test]
fn a_format_1_backup_is_restored_and_upgraded() {
    let (backup, restored) = (upload_fixture("backup"), "s3://test/restored");
    let paths = backup.list_paths("");
    backup.run_command(LIVE, &["verify"]).expect_exit_code(0);
    backup.run_command(LIVE, &["restore", "--to", restored]).expect_exit_code(0);
    for _ in 0..2 {
        check_data(&backup.start_node(restored, "100"));
        backup.run_command(restored, &["verify"]).expect_exit_code(0);
    }
    assert_eq!(backup.list_paths(""), paths);
}

/// An idle database of format 2 schedules no checkpoint, but only a checkpoint erases what that format has copied.
#[test]
fn a_checkpoint_of_an_earlier_format_makes_the_next_one_due_at_once() {
    for format_version in [1, 2] {
        let directory = get_fixture_directory(format_version);
        for entry in std::fs::read_dir(directory.join("checkpoints")).unwrap() {
            let number = CheckpointNumber(entry.unwrap().file_name().to_str().unwrap().parse().unwrap());
            let bytes = std::fs::read(directory.join(get_checkpoint_path(number))).unwrap();
            let CheckpointRecord { cursor, engine, .. } = CheckpointRecord::decode(number, &bytes).unwrap();
            assert!(engine.next_due_at.is_some_and(|due_at| due_at <= cursor.head.time), "format {format_version}");
        }
    }
}

fn get_fixture_path(name: &str) -> PathBuf {
    get_fixture_directory(1).with_file_name("format-1-upgrade").join(name)
}

fn upload_fixture(name: &str) -> Store {
    let (store, directory) = (Store::start(), get_fixture_path(name));
    store.upload_directory(&directory, &directory);
    store
}

/// Starts a node, and kills it when it sends a write after the first `write_limit`. Returns `true` if the
/// upgrade is complete before that.
fn run_upgrade_until_write(store: &Store, write_limit: usize) -> bool {
    let write_count = Arc::new(AtomicUsize::new(0));
    let endpoint = format!("http://{}", start_proxy(store.emulator.get_address(), write_limit, write_count.clone()));
    let mut command =
        create_command(&["bench", "node", "--bucket", LIVE, "--endpoint", &endpoint, "--layer-age-ms", "100"]);
    let mut node = command.args(ISOLATION).args(["--window", "2", "--log", "error"]).spawn().unwrap();
    let is_at_limit = || write_count.load(Ordering::Relaxed) > write_limit;
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        wait_until("the node reaches the write limit", || is_at_limit() || is_upgraded(store));
    }));
    node.kill().unwrap();
    assert!(result.is_ok(), "{:?}", node.wait_with_output());
    node.wait().unwrap();
    is_upgraded(store)
}

/// Forwards requests to `target`, but only the first `write_limit` writes. A later write gets no response.
fn start_proxy(target: SocketAddr, write_limit: usize, write_count: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let forward_requests = move |mut client: TcpStream| -> std::io::Result<()> {
        let mut server = TcpStream::connect(target)?;
        let (mut responses, mut response_sink) = (server.try_clone()?, client.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut responses, &mut response_sink));
        let (mut buffer, mut is_blocked) = (vec![0; 64 << 10], false);
        // The client sends a request only after the previous response, so each one starts a read.
        while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
            let is_write = ["PUT /", "POST /", "DELETE /"].iter().any(|method| buffer.starts_with(method.as_bytes()));
            if is_write {
                is_blocked |= write_count.fetch_add(1, Ordering::Relaxed) >= write_limit;
            }
            if !is_blocked {
                server.write_all(&buffer[..byte_count])?;
            }
        }
        server.shutdown(Shutdown::Write)
    };
    std::thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            let forward_requests = forward_requests.clone();
            std::thread::spawn(move || forward_requests(client));
        }
    });
    address
}

/// Whether the inbox is folded, the ordinary index is rebuilt, and the newest checkpoint has no table of format 1.
fn is_upgraded(store: &Store) -> bool {
    let record = store.runtime.block_on(read_newest(&store.client)).unwrap().record;
    let is_format_1 = |path: String| get_fixture_path("live").join(path).exists();
    get_format_version(&store.read_object("floor")) == Ok(FORMAT_VERSION)
        && record.catalog.list_tables().iter().flat_map(|table| &table.indexes).all(|index| index.is_ready)
        && !record.engine.tables.iter().map(ToString::to_string).any(is_format_1)
        && store.list_paths("inbox").is_empty()
}

fn check_data(node: &Server) {
    let keys = (0..60).filter(|key| key % 10 != 3);
    let scan = |arguments: &[&str]| -> Vec<_> {
        let rows = run_client(node, &[&["scan", "seats"], arguments].concat()).into_iter();
        let parse_row = |row: Value| {
            let (value, has_expiry) = (&row["value"], row["expires_at_ms"].is_u64());
            (
                row["key"][0].as_i64().unwrap(),
                value["cart"].as_i64().unwrap(),
                value["price"].as_f64().unwrap(),
                has_expiry,
            )
        };
        rows.map(parse_row).collect()
    };
    let mut expected: Vec<_> = keys.map(|key| (key, 99 - key, key as f64 / 2.0, key % 20 >= 10)).collect();
    wait_until("the rows from 60 on have expired", || scan(&["--start", "60"]).is_empty());
    assert_eq!(scan(&[]), expected);
    assert_eq!(scan(&["--index", "by_price"]), expected);
    expected.reverse();
    assert_eq!(scan(&["--index", "by_cart"]), expected);
    node.run_client(&["put", "seats", "other", r#"{"cart":99}"#]).expect_exit_code(3);

    wait_until("the inserts are folded", || scan_values(node, &["orders"]) == json!(["logged", "direct", "direct"]));
    assert_eq!(run_client(node, &["conflicts"]), [] as [Value; 0]);
    let retries: Vec<Value> =
        serde_json::from_slice(&std::fs::read(get_fixture_path("retries.json")).unwrap()).unwrap();
    for retry in retries {
        let mut command = node.create_client_command(&["transaction", "--json"]);
        let verdict = &Output::collect(&mut command, retry["transaction"].to_string().as_bytes()).parse_lines()[0];
        assert_eq!((&verdict["outcome"], &verdict["position"]), (&retry["outcome"], &retry["position"]));
    }
    assert_eq!(scan_values(node, &["counters"]), json!([{"count": 2}]));
}
