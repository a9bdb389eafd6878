//! Nodes that commit in zonal buckets, and the operator's commands on their database.

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb_backup::find_log_goal;
use slotdb_backup::verify_database;
use slotdb_checkpoint::{get_checkpoint_path, read_newest};
use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::FENCE_OBJECT;
use slotdb_format::store::ObjectName;
use slotdb_store::{Bucket, BucketOptions, ObjectClient};

use crate::process::{Output, Server, create_command};
use crate::store::*;

pub const BUCKET_NAMES: [&str; 3] = ["test--az1--x-s3", "test--az2--x-s3", "test--az3--x-s3"];

pub fn create_zonal_flag() -> String {
    format!("--zonal-buckets={}", BUCKET_NAMES.map(|name| format!("s3://{name}/live")).join(","))
}

/// A scan of zonal buckets opens up to about 1,200 connections to an emulator, and all emulators share the descriptors
/// of this process. These tests therefore run one at a time.
fn start_exclusive_store() -> (MutexGuard<'static, ()>, Store) {
    static LOCK: Mutex<()> = Mutex::new(());
    (LOCK.lock(), Store::start())
}

fn start_node(store: &Store, arguments: &[&str]) -> Server {
    Server::start(store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]).args(arguments))
}

fn read_zonal_status(node: &Server) -> Value {
    node.run_client(&["status", "--json", "--sample-ms", "10"]).parse_lines().remove(0)["zonal"].take()
}

fn read_metrics(node: &Server) -> String {
    let mut stream = TcpStream::connect(node.http_urls.trim_start_matches("http://")).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn wait_until_zonal(node: &Server) {
    wait_until("the node commits in zonal buckets", || read_zonal_status(node)["is_committing"] == true);
}

fn start_zonal_leader(store: &Store, arguments: &[&str]) -> Server {
    let node = start_node(store, &[&[create_zonal_flag().as_str()], arguments].concat());
    run_client(&node, &["create-table", "seats"]);
    wait_until_zonal(&node);
    node
}

fn cut_off_buckets(store: &Store, indexes: &[usize]) {
    for index in indexes {
        store.emulator.add_fault(Fault::new(FaultKind::Refuse).with_bucket(BUCKET_NAMES[*index])).unwrap();
    }
}

/// The database then has two rows, of which the second is in the zonal buckets alone, and no node.
fn kill_leader_before_its_regional_copy(store: &Store) {
    let mut node = start_zonal_leader(store, &["--layer-age-ms", "100"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "\"copied\""]));
    wait_until_zonal(&node);
    let fault = Fault::new(FaultKind::Hang).with_key_substring("live/log/").with_operation(Operation::Put);
    store.emulator.add_fault(fault).unwrap();
    put_row(&node, &["seats", "2", "\"zonal\""]);
    node.stop(Signal::KILL);
    store.emulator.clear_faults();
}

fn count_objects_with(store: &Store, bucket_name: &str, text: &str) -> usize {
    let options = BucketOptions::new(format!("s3://{bucket_name}"));
    let options = options.with_endpoint(store.emulator.get_endpoint()).with_credentials("test", "test");
    let bucket = Bucket::open(&options).unwrap();
    store.runtime.block_on(async {
        let mut count = 0;
        let objects: Vec<_> = bucket.get_object_store().list(None).try_collect().await.unwrap();
        // The erasure of tables takes minutes, and has its own tests.
        for object in objects.iter().filter(|object| !object.location.as_ref().contains("/tables/")) {
            let object = bucket.get_object(&object.location).await.unwrap();
            count += usize::from(object.is_some_and(|object| String::from_utf8_lossy(&object.bytes).contains(text)));
        }
        count
    })
}

/// Two buckets decide the scan. The third answers within the request timeout, so its requests keep their connections.
#[test]
fn takeover_does_not_wait_for_a_zonal_bucket_that_answers_late() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    store.emulator.add_fault(Fault::new(FaultKind::Delay { delay_ms: 2000 }).with_bucket(BUCKET_NAMES[0])).unwrap();
    let nodes = [(); 2].map(|()| start_node(&store, &[&create_zonal_flag()]));
    put_row(&nodes[0], &["seats", "3", "\"late\""]);
    assert_eq!(scan_values(&nodes[1], &["seats"]), json!(["copied", "zonal", "late"]));
}

#[test]
fn invalid_settings_are_refused() {
    let (_lock, store) = start_exclusive_store();
    let run_node =
        |arguments: &[&str]| store.run_command(LIVE, &[&["serve", "--listen", "127.0.0.1:0"], arguments].concat());
    run_node(&["--zonal-buckets", "s3://a,s3://b"]).expect_error("takes 3 URLs");
    run_node(&["--zonal-buckets", "s3://a/1,s3://b,s3://a/2"]).expect_error("a is named twice");
    run_node(&["--zonal-buckets", "s3://a,s3://b,s3://test/zonal"]).expect_error("test is the regional bucket");
    run_node(&[&create_zonal_flag(), "--zonal-write-quorum", "2"]).expect_error("must be 3");
    run_node(&["--zonal-write-quorum", "3"]).expect_error("--zonal-buckets");
    assert_eq!(store.list_paths(""), [""; 0]);

    // This endpoint names the regional bucket, which would then receive the requests of all three.
    let mut command = create_command(&["serve", "--listen", "127.0.0.1:0", "--bucket", LIVE, &create_zonal_flag()]);
    command.args(["--endpoint", &format!("{}/test", store.emulator.get_endpoint())]);
    Output::collect(command.env("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"), b"").expect_error("names one bucket");

    let mut command = store.create_command(LIVE, &["serve", "--listen", "127.0.0.1:0", &create_zonal_flag()]);
    for name in BUCKET_NAMES {
        store.emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly).with_bucket(name)).unwrap();
    }
    Output::collect(&mut command, b"").expect_error("does not enforce create-only");
}

#[test]
fn node_without_the_setting_recovers_zonal_commits_after_a_zone_is_lost() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    store.emulator.empty_bucket(BUCKET_NAMES[0]).unwrap();
    cut_off_buckets(&store, &[1]);
    let mut node = start_node(&store, &[]);
    assert_eq!(scan_values(&node, &["seats"]), json!(["copied", "zonal"]));
    put_row(&node, &["seats", "3", "\"regional\""]);
    assert_eq!(read_zonal_status(&node), Value::Null);
    node.stop(Signal::KILL);

    // The setting is off, so the database no longer depends on any zonal bucket.
    cut_off_buckets(&store, &[0, 2]);
    store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    let node = start_node(&store, &[&create_zonal_flag()]);
    assert_eq!(scan_values(&node, &["seats"]), json!(["copied", "zonal", "regional"]));
    store.emulator.clear_faults();
    wait_until_zonal(&node);
}

#[test]
fn status_and_metrics_show_a_lost_bucket() {
    let (_lock, store) = start_exclusive_store();
    let node = start_zonal_leader(&store, &["--zonal-write-quorum", "3"]);
    cut_off_buckets(&store, &[1]);
    wait_until("the status shows the lost bucket", || {
        put_row(&node, &["seats", "1", "1"]);
        let status = read_zonal_status(&node);
        let health: Vec<_> = (0..3).map(|index| status["buckets"][index]["is_reachable"].as_bool()).collect();
        health == [true, false, true].map(Some) && status["is_committing"] == false
    });
    let text = node.run_client(&["status", "--sample-ms", "10"]).expect_exit_code(0).stdout;
    assert!(text.lines().any(|line| line.contains(BUCKET_NAMES[1]) && line.contains("unreachable")), "{text}");
    let metrics = read_metrics(&node);
    let is_unreachable = |line: &str| {
        line.starts_with("slotdb_zonal_bucket_reachable") && line.contains(BUCKET_NAMES[1]) && line.ends_with(" 0")
    };
    assert!(metrics.lines().any(is_unreachable) && metrics.contains("slotdb_zonal_puts_total"), "{metrics}");
}

#[test]
fn tools_find_the_commits_that_no_leader_has_copied() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    cut_off_buckets(&store, &[2]);
    let [backup, restored, from_backup, regional] =
        ["backup", "restored", "from-backup", "regional"].map(|name| format!("s3://test/{name}"));
    let commands: [&[&str]; 3] = [&["verify"], &["backup", "--to", &backup], &["restore", "--to", &restored]];
    std::thread::scope(|scope| {
        for arguments in commands {
            let store = &store;
            scope.spawn(move || {
                let output = store.run_command(LIVE, &[arguments, &["--json"]].concat()).expect_exit_code(0);
                assert!(output.parse_lines()[0]["unconfirmed_after"].is_u64(), "{output:?}");
            });
        }
        store.run_command(LIVE, &["log"]).expect_error("no leader has copied");
    });

    cut_off_buckets(&store, &[0, 1]);
    store.run_command(LIVE, &["verify"]).expect_error("two of them have not answered");
    store.run_command(LIVE, &["seal", "--no-successor", "--yes", "--regional-only"]).expect_error("--regional-only");
    store.run_command(LIVE, &["restore", "--to", &regional, "--regional-only"]).expect_exit_code(0);
    store.run_command(&backup, &["restore", "--to", &from_backup]).expect_exit_code(0);
    let all_rows = json!(["copied", "zonal"]);
    for (url, expected) in [(restored, all_rows.clone()), (from_backup, all_rows), (regional, json!(["copied"]))] {
        assert_eq!(scan_values(&store.start_node(&url, "100"), &["seats"]), expected, "{url}");
    }
}

#[test]
fn regional_copy_has_no_insert_that_follows_an_omitted_commit() {
    let (_lock, store) = start_exclusive_store();
    let count_copied_inserts = |command, prefix: &str| {
        let url = format!("s3://test/{prefix}-{command}");
        store.run_command(LIVE, &[command, "--to", &url, "--regional-only"]).expect_exit_code(0);
        let output = store.run_command(&url, &["verify", "--json"]).expect_exit_code(0);
        output.parse_lines()[0]["inbox_object_count"].as_u64().unwrap()
    };
    run_client(&store.start_node(LIVE, "100"), &["create-table", "orders", "--direct"]);
    store.write_inbox_object(1, "first", json!(1));
    assert_eq!(["backup", "restore"].map(|command| count_copied_inserts(command, "regional")), [1, 1]);

    kill_leader_before_its_regional_copy(&store);
    store.write_inbox_object(2, "second", json!({"seat": 2}));
    assert_eq!(["backup", "restore"].map(|command| count_copied_inserts(command, "zonal")), [0, 0]);

    store.write_object(&store.list_paths("inbox")[0], b"damaged".to_vec());
    let output = store.run_command(LIVE, &["verify", "--regional-only"]);
    assert!(output.exit_code != Some(0) && output.stdout.contains("inbox/"), "{output:?}");
}

#[test]
fn regional_increment_deletes_a_folded_insert_unless_it_omits_commits() {
    let (_lock, store) = start_exclusive_store();
    let count_inserts_after_increment = || {
        let url = "s3://test/backup";
        store.run_command(LIVE, &["backup", "--to", url, "--incremental", "--regional-only"]).expect_exit_code(0);
        store.run_command(url, &["verify", "--json"]).expect_exit_code(0).parse_lines()[0]["inbox_object_count"].take()
    };
    run_client(&store.start_node(LIVE, "100"), &["create-table", "orders", "--direct"]);
    store.write_inbox_object(1, "first", json!(1));
    assert_eq!(count_inserts_after_increment(), 1);
    let node = store.start_node(LIVE, "100");
    store.wait_for_fold();
    drop(node);
    assert_eq!(count_inserts_after_increment(), 0);

    store.write_inbox_object(2, "second", json!(2));
    assert_eq!(count_inserts_after_increment(), 1);
    let _node = start_zonal_leader(&store, &[]);
    store.wait_for_fold();
    assert_eq!(count_inserts_after_increment(), 1);
}

#[test]
fn backup_after_an_interrupted_takeover_has_no_missing_slot() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    let last_path = store.list_paths("log").into_iter().max().unwrap();
    let last_number: u64 = last_path.trim_start_matches("log/").parse().unwrap();
    for number in last_number + 1..=last_number + 2 {
        store.write_object(&ObjectName::Slot(SlotNumber(number)).to_string(), FENCE_OBJECT.to_vec());
    }
    store.run_command(LIVE, &["backup", "--to", "s3://test/backup"]).expect_exit_code(0);
    cut_off_buckets(&store, &[0, 1, 2]);
    store.run_command("s3://test/backup", &["restore", "--to", "s3://test/restored"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node("s3://test/restored", "100"), &["seats"]), json!(["copied", "zonal"]));
}

#[test]
fn regional_outage_does_not_count_towards_the_zonal_timeout() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    // The outage starts during the GET of a zonal slot, or of the URL of a zonal bucket.
    for key_substring in ["zonal/", "zonal-buckets/"] {
        let fault = Fault::new(FaultKind::Hang).with_key_substring(key_substring).with_operation(Operation::Get);
        let fault_id = store.emulator.add_fault(fault).unwrap();
        let url = format!("s3://test/restored-{}", key_substring.len());
        let command = store.create_command(LIVE, &["restore", "--to", &url]).spawn().unwrap();
        wait_until("the zonal scan starts", || store.emulator.get_fault_status(fault_id).unwrap().injected_count > 0);
        store.emulator.add_fault(Fault::new(FaultKind::SlowDown).with_bucket("test")).unwrap();
        store.emulator.remove_fault(fault_id).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(6));
        store.emulator.clear_faults();
        Output::from(command.wait_with_output().unwrap()).expect_exit_code(0);
    }
}

#[test]
fn backup_of_a_running_database_needs_no_zonal_bucket() {
    let (_lock, store) = start_exclusive_store();
    let node = start_zonal_leader(&store, &[]);
    put_row(&node, &["seats", "1", "\"acknowledged\""]);
    let output = store.run_command(LIVE, &["backup", "--to", "s3://test/backup", "--json"]).expect_exit_code(0);
    assert_eq!(output.parse_lines()[0]["unconfirmed_after"], Value::Null);
    cut_off_buckets(&store, &[0, 1, 2]);
    store.run_command("s3://test/backup", &["restore", "--to", "s3://test/restored"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node("s3://test/restored", "100"), &["seats"]), json!(["acknowledged"]));
}

#[test]
fn seal_keeps_the_commits_of_a_dead_leader() {
    let (_lock, store) = start_exclusive_store();
    kill_leader_before_its_regional_copy(&store);
    cut_off_buckets(&store, &[0]);
    store.run_command(LIVE, &["seal", "--no-successor", "--yes"]).expect_exit_code(0);
    cut_off_buckets(&store, &[1, 2]);
    store.run_command(LIVE, &["restore", "--to", "s3://test/restored"]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node("s3://test/restored", "100"), &["seats"]), json!(["copied", "zonal"]));
}

#[test]
fn seal_of_a_running_cluster_keeps_every_acknowledged_write() {
    let (_lock, store) = start_exclusive_store();
    let leader = start_zonal_leader(&store, &[]);
    let _followers = [(); 2].map(|()| start_node(&store, &[&create_zonal_flag()]));
    let acknowledged_count = std::thread::scope(|scope| {
        let put_key = |key: &usize| leader.run_client(&["put", "seats", &key.to_string(), "1"]).exit_code == Some(0);
        assert!(put_key(&0));
        let writer = scope.spawn(move || (0..).take_while(put_key).count());
        store.run_command(LIVE, &["restore", "--to", "s3://test/next", "--seal-source", "--yes"]).expect_exit_code(0);
        writer.join().unwrap().max(1)
    });
    leader.run_client(&["get", "seats", "0"]).expect_error("sealed");
    let row_count = run_client(&store.start_node("s3://test/next", "100"), &["scan", "seats"]).len();
    assert!((acknowledged_count..=acknowledged_count + 1).contains(&row_count), "{row_count} of {acknowledged_count}");
}

#[test]
fn values_leave_each_zonal_bucket_after_the_setting_is_turned_off() {
    const SECRET: &str = "q7Zx9Kp2";
    let (_lock, store) = start_exclusive_store();
    let mut node = start_zonal_leader(&store, &[]);
    wait_until("every zonal bucket has the value", || {
        put_row(&node, &["seats", "1", &format!("\"{SECRET}\"")]);
        (0..3).all(|index| count_objects_with(&store, BUCKET_NAMES[index], SECRET) > 0)
    });
    node.stop(Signal::TERM);

    let outage = store.emulator.add_fault(Fault::new(FaultKind::Hang).with_bucket(BUCKET_NAMES[0])).unwrap();
    let node = start_node(&store, &["--layer-age-ms", "100", "--history-retention-ms", "0"]);
    wait_until("the buckets that answer are collected", || {
        put_row(&node, &["seats", "1", "0"]);
        (1..3).all(|index| count_objects_with(&store, BUCKET_NAMES[index], SECRET) == 0)
            && count_objects_with(&store, "test", SECRET) == 0
    });
    store.emulator.remove_fault(outage).unwrap();
    wait_until("the bucket that has returned is collected", || {
        count_objects_with(&store, BUCKET_NAMES[0], SECRET) == 0
    });
}

#[test]
fn dev_commits_in_zonal_buckets_and_keeps_its_rows() {
    let directory = tempfile::tempdir().unwrap();
    let start_dev = |profile| {
        let mut command = create_command(&["dev", "--port", "0", "--storage-profile", profile]);
        Server::start(command.env("SLOTDB_DATA_DIRECTORY", directory.path()))
    };
    let mut server = start_dev("zonal");
    run_client(&server, &["create-table", "seats"]);
    wait_until_zonal(&server);
    put_row(&server, &["seats", "1", "\"zonal\""]);
    server.stop(Signal::KILL);
    assert_eq!(scan_values(&start_dev("none"), &["seats"]), json!(["zonal"]));
}

/// Runs `task` beside a zonal leader that keeps writing. Only its requests to the buckets at `indexes` get `fault_kind`.
/// Also returns the position of the last write before it.
fn run_beside_writes<T>(
    fault_kind: FaultKind,
    indexes: &[usize],
    task: impl AsyncFnOnce(ObjectClient) -> T,
) -> (T, u64) {
    let (_lock, store) = start_exclusive_store();
    let node = start_zonal_leader(&store, &["--layer-age-ms", "100"]);
    let position = put_row(&node, &["seats", "1", "1"]).as_u64().unwrap();
    for index in indexes {
        let fault = Fault::new(fault_kind).with_bucket(BUCKET_NAMES[*index]).with_client("command");
        store.emulator.add_fault(fault).unwrap();
    }
    (run_task_during_writes(&store, &node, task), position)
}

fn run_task_during_writes<T>(store: &Store, node: &Server, task: impl AsyncFnOnce(ObjectClient) -> T) -> T {
    let options = BucketOptions::new(LIVE).with_endpoint(store.emulator.get_endpoint());
    let bucket = Bucket::open(&options.with_credentials("command", "dummy")).unwrap();
    std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stop_receiver.recv_timeout(Duration::from_millis(50)) == Err(mpsc::RecvTimeoutError::Timeout) {
                put_row(node, &["seats", "1", "1"]);
            }
        });
        let task =
            async { tokio::time::timeout(Duration::from_secs(60), task(ObjectClient::from_bucket(&bucket))).await };
        store.runtime.block_on(task).expect("the task ends")
    })
}

#[test]
fn scan_that_reaches_too_few_zones_fails_while_writes_continue() {
    let (result, _) = run_beside_writes(FaultKind::Refuse, &[1, 2], async |client| verify_database(&client).await);
    let error = result.unwrap_err();
    assert!(error.to_string().contains("two of them have not answered"), "{error}");
}

#[test]
fn goal_is_found_while_one_zone_hangs() {
    let (goal, acknowledged_position) = run_beside_writes(FaultKind::Hang, &[0], find_log_goal);
    assert!(goal.0 > acknowledged_position, "{goal}");
}

#[test]
fn goal_is_found_in_an_epoch_after_a_damaged_checkpoint() {
    let (_lock, store) = start_exclusive_store();
    let mut node = start_zonal_leader(&store, &["--layer-age-ms", "100"]);
    for _ in 0..2 {
        store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    }
    node.stop(Signal::TERM);
    let node = start_node(&store, &[&create_zonal_flag(), "--layer-age-ms", "600000"]);
    wait_until_zonal(&node);
    let acknowledged_position = put_row(&node, &["seats", "1", "1"]).as_u64().unwrap();
    let newest = store.runtime.block_on(read_newest(&store.client)).unwrap().record;
    store.write_object(&get_checkpoint_path(newest.number), Vec::new());
    let goal = run_task_during_writes(&store, &node, find_log_goal);
    assert!(goal.0 > acknowledged_position, "{goal}");
}
