//! The retention, the history of earlier formats, and `slotdb purge`.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb_checkpoint::{CheckpointBucket, decode_block, read_newest, read_retained};
use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::Slot;
use slotdb_lsm::table::{TableCursor, TableStore};

use crate::process::{Output, Server};
use crate::store::*;
use crate::zonal::{BUCKET_NAMES, create_zonal_flag};

const BACKUP: &str = "s3://test/backup";
const KINDS: [&str; 9] =
    ["tombstone", "idempotency", "deleted", "overwritten", "indexed", "dropped", "conflict", "rejected", "retained"];

/// It has no repetition, so compression leaves it readable in a disk cache.
pub fn create_secret(kind: &str) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(kind.as_bytes()))
}

fn find_kinds(contents: &[u8]) -> BTreeSet<&'static str> {
    let text = String::from_utf8_lossy(contents);
    KINDS.into_iter().filter(|kind| text.contains(&create_secret(kind)[8..24])).collect()
}

fn read_cache(directory: &Path) -> BTreeSet<&'static str> {
    find_kinds(&std::fs::read(directory.join("table-chunks")).unwrap())
}

/// The kinds of secrets in the objects under `url`, raw or decoded.
/// A table that no retained checkpoint has cannot be decoded, so its path is returned.
pub fn read_objects(store: &Store, url: &str) -> (BTreeSet<&'static str>, Vec<String>) {
    let client = store.open_client(url);
    store.runtime.block_on(async {
        let objects: Vec<_> = client.list_objects("", None).try_collect().await.unwrap();
        let (mut contents, mut tables) = (Vec::new(), Vec::new());
        let newest = read_newest(&client).await.unwrap().record;
        for checkpoint in newest.iter_retained() {
            tables.extend(read_retained(&client, &checkpoint).await.unwrap().decode_manifest().unwrap().runs.concat());
        }
        let mut undecoded_paths = Vec::new();
        for path in objects.into_iter().map(|object| object.path) {
            let Some(mut bytes) = client.get_object(&path).await.unwrap().map(|object| object.bytes) else { continue };
            contents.extend_from_slice(&bytes);
            if let Some(table) = tables.iter().find(|(name, _)| name.to_string() == path) {
                let table_store: Arc<dyn TableStore> = Arc::new(client.clone());
                let mut cursor = TableCursor::new(table_store, std::slice::from_ref(table), None, None);
                while let Some(block) = cursor.read_block().await.unwrap() {
                    contents.extend(block.indexes.flat_map(|index| block.rows.get_encoded_entry(index).to_vec()));
                }
            } else if path.starts_with("tables/") {
                // A running compaction writes only what its checkpoint has.
                undecoded_paths
                    .extend((path < format!("tables/{:020}", newest.engine.settled_below.0)).then(|| path.clone()));
            } else if (path.starts_with("log/") || path.contains("zonal/")) && !path.contains("probe") {
                let slot = Slot::decode(SlotNumber(path.rsplit('/').next().unwrap().parse().unwrap()), &bytes).unwrap();
                for batch in slot.get_batches() {
                    contents.extend_from_slice(batch.clone().decode().unwrap().batch.entries.as_encoded());
                }
            }
            while path.starts_with("archive/") && !bytes.is_empty() {
                let section = bytes.split_to(19 + u32::from_le_bytes(bytes[7..11].try_into().unwrap()) as usize);
                for batch in decode_block(&section).unwrap_or_default() {
                    contents.extend_from_slice(batch.batch.entries.as_encoded());
                }
            }
        }
        (find_kinds(&contents), undecoded_paths)
    })
}

fn commit_transaction(node: &Server, transaction: &Value) -> Value {
    let mut command = node.create_client_command(&["transaction", "--json"]);
    Output::collect(&mut command, transaction.to_string().as_bytes()).parse_lines().remove(0)
}

#[test]
fn a_purge_erases_every_bucket_and_cache_and_survives_a_killed_leader() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    let caches = ["leader", "running", "absent"].map(|name| directory.path().join(name));
    let start_node = |cache: &Path| {
        let flags = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "100", "--disk-cache-mib", "4"];
        Server::start(store.create_command(LIVE, &flags).arg(create_zonal_flag()).arg("--cache-directory").arg(cache))
    };
    let mut leader = start_node(&caches[0]);
    for arguments in [&["users"][..], &["dropped"], &["orders", "--direct"]] {
        run_client(&leader, &[&["create-table"], arguments].concat());
    }
    let (running, mut absent) = (start_node(&caches[1]), start_node(&caches[2]));
    run_client(&leader, &["create-index", "users", "by_email", "email"]);
    let quote = |kind| json!(create_secret(kind)).to_string();
    put_row(&leader, &["orders", "first", "1"]);
    put_row(&leader, &["orders", &create_secret("tombstone"), "1"]);
    run_client(&leader, &["delete", "orders", &create_secret("tombstone")]);
    for kind in ["deleted", "overwritten", "retained"] {
        put_row(&leader, &["users", kind, &quote(kind)]);
    }
    put_row(&leader, &["users", "indexed", &json!({ "email": create_secret("indexed") }).to_string()]);
    put_row(&leader, &["dropped", "1", &quote("dropped")]);
    let duplicate_keys = [create_secret("deleted"), create_secret("overwritten")];
    duplicate_keys.iter().for_each(|key| _ = put_row(&leader, &["users", key, r#"{"n":1}"#]));
    leader.run_client(&["create-index", "users", "by_n", "n", "--unique"]).expect_error(&duplicate_keys[0]);
    duplicate_keys.iter().for_each(|key| _ = run_client(&leader, &["delete", "users", key]));
    let check = json!({ "condition": "exists", "table": "users", "key": create_secret("rejected") });
    let rejected = json!({ "idempotency_key": create_secret("idempotency"), "checks": [check], "mutations": [] });
    let verdict = commit_transaction(&leader, &rejected);
    assert_eq!(verdict["outcome"], "rejected");
    store.write_inbox_object(1, "first", json!(create_secret("conflict")));
    store.wait_for_fold();
    let early_position = put_row(&leader, &["users", "other", "1"]);
    store.wait_for_checkpoint(&early_position);
    for (node, cache) in [(&running, &caches[1]), (&absent, &caches[2])] {
        wait_until("the node has cached the rows", || {
            run_client(node, &["scan", "users"]);
            read_cache(cache).contains("deleted")
        });
    }
    absent.stop(Signal::KILL);
    run_client(&leader, &["delete", "users", "deleted"]);
    put_row(&leader, &["users", "overwritten", "0"]);
    put_row(&leader, &["users", "indexed", "{}"]);
    run_client(&leader, &["drop-table", "dropped"]);
    assert_eq!(read_objects(&store, LIVE).0, KINDS.into());
    assert!(!run_client(&leader, &["conflicts"]).is_empty());
    assert!(read_objects(&store, &format!("s3://{}", BUCKET_NAMES[0])).0.contains("deleted"));

    let addresses = [&running.addresses, &leader.addresses, &absent.addresses].map(String::as_str).join(",");
    let mut command = running.create_client_command(&["purge", "--json", "--timeout-ms", "15000"]);
    // Otherwise the purge could finish before the leader is killed.
    for operation in [Operation::Delete, Operation::BulkDelete] {
        let (operation, key_substring) = (Some(operation), Some("/tables/".to_owned()));
        store.emulator.add_fault(Fault { operation, key_substring, ..Fault::new(FaultKind::Hold) }).unwrap();
    }
    let purge = command.env("SLOTDB_NODES", addresses).spawn().unwrap();
    wait_until("the purge has started", || run_client(&running, &["retention"])[0]["purge_position"] != 0);
    leader.stop(Signal::KILL);
    store.emulator.clear_faults();
    let result = Output::from(purge.wait_with_output().unwrap()).expect_exit_code(0).parse_lines().remove(0);
    assert_eq!(result["absent_nodes"].as_array().unwrap().len(), 2);

    assert_eq!(read_objects(&store, LIVE), (["retained"].into(), Vec::new()));
    for name in BUCKET_NAMES {
        assert_eq!(read_objects(&store, &format!("s3://{name}")).0, [].into(), "{name}");
    }
    assert!(read_cache(&caches[1]).is_subset(&["retained"].into()));
    assert!(read_cache(&caches[2]).contains("deleted"));
    let returned = start_node(&caches[2]);
    assert!(read_cache(&caches[2]).is_subset(&["retained"].into()));

    let position = result["position"].to_string();
    store.run_command(LIVE, &["backup", "--to", BACKUP, "--from-position", &position]).expect_exit_code(0);
    assert_eq!(read_objects(&store, BACKUP), (["retained"].into(), Vec::new()));
    store.run_command(LIVE, &["backup", "--to", BACKUP, "--incremental"]).expect_exit_code(0);
    for node in [&running, &returned] {
        let early_position = early_position.to_string();
        node.run_client(&["get", "users", "deleted", "--at-position", &early_position])
            .expect_error("no longer retained");
        node.run_client(&["watch", "users", "--after", &early_position, "--limit", "1"])
            .expect_error("no longer retained");
        assert_eq!(run_client(node, &["scan", "users", "--at-position", &position]).len(), 4);
        assert_eq!(run_client(node, &["conflicts"]), [] as [Value; 0]);
    }
    let repeated = commit_transaction(&returned, &rejected);
    assert_eq!((&repeated["outcome"], &repeated["position"]), (&verdict["outcome"], &verdict["position"]));
    assert!(find_kinds(repeated.to_string().as_bytes()).is_empty());
    store.write_inbox_object(9, &create_secret("tombstone"), json!(1));
    store.wait_for_fold();
    assert_eq!(scan_values(&returned, &["orders"]), json!([1]));
    running.run_client(&["purge", "--before-position", "1000000"]).expect_error("past the end of the log");
}

#[test]
fn a_purge_at_an_earlier_position_succeeds_only_without_the_text_of_an_expired_key() {
    let store = Store::start();
    let flags = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "100"];
    let node = Server::start(&mut store.create_command(LIVE, &flags));
    run_client(&node, &["set-retention", "--idempotency-key-seconds", "1"]);
    let key = create_secret("idempotency");
    let use_and_expire_key = || {
        let verdict = commit_transaction(&node, &json!({ "idempotency_key": key, "mutations": [] }));
        let database = store.runtime.block_on(slotdb::Database::connect([&node.addresses])).unwrap();
        wait_until("the key has expired", || store.runtime.block_on(database.lookup_key(&key)).unwrap().is_none());
        verdict["position"].to_string()
    };
    let output = node.run_client(&["purge", "--before-position", &use_and_expire_key()]).expect_exit_code(4);
    output.expect_error("has the text of idempotency keys in their expiries; a purge before position");
    run_client(&node, &["purge", "--before-position", &use_and_expire_key()]);
    assert_eq!(read_objects(&store, LIVE).0, BTreeSet::new());
}

#[test]
fn a_purge_fails_while_a_running_node_cannot_confirm_it() {
    let store = Store::start();
    let start_node = |access_key_id: &str| {
        let mut command =
            store.create_command(LIVE, &["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "100"]);
        Server::start(command.env("AWS_ACCESS_KEY_ID", access_key_id))
    };
    let leader = start_node("leader");
    run_client(&leader, &["create-table", "rows"]);
    let follower = start_node("follower");
    run_client(&follower, &["scan", "rows"]);
    let fault = Fault { key_substring: Some("/floor".to_owned()), ..Fault::new(FaultKind::InternalError) };
    store.emulator.add_fault(fault.clone().with_client("follower")).unwrap();
    // The follower would read the floor through the leader.
    store.emulator.add_fault(fault.with_client("leader")).unwrap();
    // Every node has erased the history before position 0, so the command has only to confirm that.
    let mut command = leader.create_client_command(&["purge", "--before-position", "0", "--timeout-ms", "5000"]);
    command.env("SLOTDB_NODES", format!("{},{}", leader.addresses, follower.addresses));
    let output = Output::collect(&mut command, b"").expect_exit_code(4);
    let is_named = |node: &Server| output.stderr.contains(&format!("{} has not confirmed the erasure", node.addresses));
    assert!(is_named(&leader) || is_named(&follower), "{output:?}");
}

/// Opening a FIFO without a peer blocks, as any access to a stalled disk does.
#[test]
fn a_node_with_a_stalled_cache_disk_starts_and_a_purge_names_it() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    let [running_cache, starting_cache] = ["running", "starting"].map(|name| directory.path().join(name));
    let start_node = |cache: &Path| {
        let flags = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "100", "--disk-cache-mib", "4"];
        Server::start(store.create_command(LIVE, &flags).arg("--cache-directory").arg(cache))
    };
    std::fs::create_dir(&starting_cache).unwrap();
    let leader = store.start_node(LIVE, "100");
    run_client(&leader, &["create-table", "rows"]);
    let follower = start_node(&running_cache);
    let paths = [&running_cache, &starting_cache].map(|cache| cache.join("erasure-generation"));
    let mut mkfifo = std::process::Command::new("mkfifo");
    assert!(mkfifo.args(paths).arg(starting_cache.join("last-database")).status().unwrap().success());
    std::thread::scope(|scope| {
        scope.spawn(|| run_client(&start_node(&starting_cache), &["scan", "rows"]));
        let mut command = leader.create_client_command(&["purge", "--timeout-ms", "5000"]);
        command.env("SLOTDB_NODES", format!("{},{}", leader.addresses, follower.addresses));
        let output = Output::collect(&mut command, b"").expect_exit_code(4);
        assert!(output.stderr.contains("cannot clear its disk cache"), "{output:?}");
        output.expect_error(&format!("{} has not confirmed the erasure", follower.addresses));
    });
}

#[test]
fn the_retention_is_seven_days_until_it_is_set() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    store.wait_for_checkpoint(&put_row(&node, &["rows", "1", "1"]));
    let history = run_client(&node, &["status", "--sample-ms", "10"]).remove(0)["history"].take();
    assert_eq!((&history["history_ms"], &history["oldest_position"]), (&json!(604_800_000), &json!(0)));
    let objects: Vec<_> = store.runtime.block_on(store.client.list_objects("archive", None).try_collect()).unwrap();
    assert_eq!(history["archive_bytes"], objects.iter().map(|object| object.byte_count).sum::<u64>());

    run_client(&node, &["set-retention", "--history-seconds", "60", "--idempotency-key-seconds", "90"]);
    let retention = run_client(&node, &["retention"]).remove(0);
    assert_eq!((&retention["history_ms"], &retention["idempotency_key_ms"]), (&json!(60_000), &json!(90_000)));
}

#[test]
fn the_history_that_earlier_formats_keep_in_slots_is_archived() {
    for format_version in [1, 2] {
        let (store, directory) = (Store::start(), get_fixture_directory(format_version));
        store.upload_directory(&directory, &directory);
        let read_log =
            || store.run_command(LIVE, &["log", "--json", "--limit", "1000000"]).expect_exit_code(0).parse_lines();
        let read_record = || store.runtime.block_on(read_newest(&store.client)).unwrap().record;
        let (entries, old) = (read_log(), read_record());
        assert!(old.history.unarchived.is_some(), "format {format_version}");

        // The fixture may be older than the default retention.
        run_client(&store.start_node(LIVE, "3600000"), &["set-retention", "--history-seconds", "4000000000"]);
        let _node = store.start_node(LIVE, "100");
        wait_until("the floor has passed the old slots", || read_record().to_floor().slot >= old.cursor.resume_slot);
        assert_eq!(read_record().history.unarchived, None);
        assert_eq!(read_log()[..entries.len()], entries);
        store.run_command(LIVE, &["verify"]).expect_exit_code(0);
    }
}

#[test]
fn a_client_whose_writer_id_is_retired_writes_once_under_a_new_id() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let retire_writers = |age_days| run_client(&node, &["retire-writers", "--age-days", age_days]);
    let get_time = |results: Vec<Value>| results[0]["retired_before_ms"].as_u64().unwrap();
    let (week_time, day_time) = (get_time(retire_writers("7")), get_time(retire_writers("0")));
    assert!(day_time - week_time >= 7 * 86_400_000);
    assert_eq!(put_row(&node, &["rows", "1", "1"]), 5);
    assert_eq!(put_row(&node, &["rows", "2", "1"]), 6);
    let intent_id = "da7ed1d5000100000000000000000001-0";
    node.run_client(&["resolve", "--intent-id", intent_id]).expect_error("is retired");
}

#[test]
fn resolving_many_ids_leaves_one_short_abort_list() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    store.runtime.block_on(async {
        let database = slotdb::Database::connect([&node.addresses]).await.unwrap();
        for round in 1..=3 {
            let create_id = |number| format!("{round:016x}{number:016x}-0").parse::<slotdb::IntentId>().unwrap();
            let resolves = (0..500).map(|number| database.resolve_intent(create_id(number)));
            let verdicts = futures::future::try_join_all(resolves).await.unwrap();
            assert!(verdicts.iter().all(|verdict| verdict.outcome == slotdb::Outcome::Aborted));
        }
    });
    let [path] = &store.list_paths("aborts")[..] else { panic!("{:?}", store.list_paths("aborts")) };
    wait_until("the list has at most 64 ids", || store.read_object(path).len() < 65 * 17 + 32);
}

#[test]
fn a_lagging_node_does_not_deny_the_table_of_a_watch() {
    let store = Store::start();
    let leader = store.start_node(LIVE, "3600000");
    run_client(&leader, &["create-table", "first"]);
    let mut command = store.create_command(LIVE, &["bench", "node"]);
    let follower = crate::process::Server::start(command.args(ISOLATION).env("AWS_ACCESS_KEY_ID", "follower"));
    run_client(&follower, &["tables"]);
    let delay = Fault::new(FaultKind::Delay { delay_ms: 3000 }).with_client("follower").with_operation(Operation::Get);
    store.emulator.add_fault(delay.with_key_substring("/log/")).unwrap();
    run_client(&leader, &["create-table", "seats"]);
    let position = put_row(&leader, &["seats", "1", "1"]);
    let watch = follower.create_client_command(&["watch", "seats", "--after", "0", "--limit", "1", "--json"]).spawn();
    std::thread::sleep(std::time::Duration::from_secs(1));
    store.emulator.clear_faults();
    let output = crate::process::Output::from(watch.unwrap().wait_with_output().unwrap());
    assert_eq!(output.expect_exit_code(0).parse_lines()[0]["position"], position);
}

#[test]
fn history_past_a_lowered_retention_is_refused_before_any_checkpoint() {
    let store = Store::start();
    let node = store.start_node(LIVE, "3600000");
    run_client(&node, &["create-table", "rows"]);
    let position = put_row(&node, &["rows", "1", "1"]).to_string();
    let next_position = put_row(&node, &["rows", "1", "2"]);
    run_client(&node, &["set-retention", "--history-seconds", "5"]);
    std::thread::sleep(std::time::Duration::from_secs(7));
    for is_idle in [true, false] {
        if !is_idle {
            put_row(&node, &["rows", "2", "1"]);
        }
        node.run_client(&["get", "rows", "1", "--at-position", &position]).expect_error("no longer retained");
        node.run_client(&["watch", "rows", "--after", &position, "--limit", "1"]).expect_error("no longer retained");
        let oldest_position = run_client(&node, &["retention"])[0]["oldest_position"].take();
        assert!(oldest_position.as_u64() > next_position.as_u64(), "{oldest_position}");
        assert_eq!(
            scan_values(&node, &["rows", "--at-position", &oldest_position.to_string(), "--limit", "1"]),
            json!([2])
        );
    }
}

#[test]
fn a_retry_and_a_resolve_report_results_past_the_retention_as_lost() {
    let store = Store::start();
    let node = store.start_node(LIVE, "3600000");
    run_client(&node, &["create-table", "rows"]);
    let increment = json!({"op": "increment", "table": "rows", "key": 1, "path": "n", "delta": 7});
    let transaction = json!({"mutations": [increment], "idempotency_key": "key"}).to_string();
    let run_transaction = || {
        let output = Output::collect(&mut node.create_client_command(&["transaction"]), transaction.as_bytes());
        output.expect_exit_code(0).stdout
    };
    let first = run_transaction();
    assert_eq!(run_transaction(), first);
    run_client(&node, &["set-retention", "--history-seconds", "5"]);
    std::thread::sleep(std::time::Duration::from_secs(7));
    let expected = format!("{}; its results are no longer retained\n", first.strip_suffix("\n7\n").unwrap());
    assert_eq!(run_transaction(), expected);
    assert_eq!(node.run_client(&["resolve", "--idempotency-key", "key"]).expect_exit_code(0).stdout, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_with_results_share_their_reads_of_the_newest_checkpoint() {
    const WRITE_COUNT: u64 = 1000;
    let store = tokio::task::block_in_place(Store::start);
    let run_increments = async |node: &Server| {
        let options = slotdb::ConnectOptions { timeout: std::time::Duration::from_secs(60), ..Default::default() };
        let database = slotdb::Database::connect_lazily([&node.addresses], options).unwrap();
        let commits = (0..WRITE_COUNT as i64)
            .map(|key| database.transaction().idempotency_key(key.to_string()).increment("rows", key, "n", 1).commit());
        futures::future::try_join_all(commits)
            .await
            .unwrap()
            .into_iter()
            .map(|verdict| verdict.results)
            .collect::<Vec<_>>()
    };
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "rows"]);
    let first_results = run_increments(&node).await;
    tokio::task::block_in_place(|| store.wait_for_checkpoint(&put_row(&node, &["rows", "last", "1"])));
    drop(node);
    let node = store.start_node(LIVE, "3600000");
    put_row(&node, &["rows", "last", "2"]);
    let delay = Fault::new(FaultKind::Delay { delay_ms: 1000 }).with_operation(Operation::Get);
    let fault_id = store.emulator.add_fault(delay.with_key_substring("/floor")).unwrap();
    assert_eq!(run_increments(&node).await, first_results);
    let get_count = store.emulator.get_fault_status(fault_id).unwrap().injected_count;
    assert!(get_count < WRITE_COUNT / 2, "get_count is {get_count}");
    tokio::task::block_in_place(|| drop(store));
}
