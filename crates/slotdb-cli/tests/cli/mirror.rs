//! A mirror on real processes. Each region has its own emulator, which refuses the other region's credentials.
mod commands;

use std::pin::pin;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb::{ConnectOptions, Database, Error, Position};
use slotdb_checkpoint::{CheckpointBucket, REPAIR_REQUEST_PATH, overwrite_segment, read_newest};
use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::PutCondition;
use slotdb_format::time::Timestamp;
use slotdb_mirror::{REPAIR_POLL_INTERVAL, read_witness};
use slotdb_store::{SegmentFetcher, SegmentRepair};

use crate::history::{create_secret, read_objects};
use crate::process::{Output, SECRET_ACCESS_KEY, Server};
use crate::store::*;

const MIRROR: &str = "s3://west/mirror";
/// The access key id with which one region's processes reach the other's bucket.
const REMOTE_CLIENT: &str = "remote";
const SHORT_TIMEOUT: [&str; 2] = ["--timeout-ms", "1500"];

struct Regions {
    east: Store,
    west: Store,
}

/// A command in the region of `own`, whose mirror is in that of `other`.
fn create_command(own: &Store, other: &Store, url: &str, arguments: &[&str]) -> Command {
    let mut command = own.create_command(url, arguments);
    command
        .env("SLOTDB_MIRROR_ENDPOINT", other.emulator.get_endpoint())
        .env("SLOTDB_MIRROR_AWS_ACCESS_KEY_ID", REMOTE_CLIENT);
    command.env("SLOTDB_MIRROR_AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY);
    command
}

fn start_node(own: &Store, other: &Store, url: &str) -> Server {
    Server::start(&mut create_command(
        own,
        other,
        url,
        &["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "200"],
    ))
}

fn add_mirror(own: &Store, other: &Store, node: &Server, [url, mirror_url]: [&str; 2]) -> Output {
    let mut command = create_command(own, other, url, &["mirror", "add", mirror_url, "--json"]);
    Output::collect(command.env("SLOTDB_NODES", &node.addresses), b"")
}

fn get_status(node: &Server) -> Value {
    run_client(node, &["mirror", "status"]).remove(0)
}

fn put_briefly(node: &Server, key: &str) -> Output {
    node.run_client(&[&["put", "seats", key, "0"], &SHORT_TIMEOUT[..]].concat())
}

impl Regions {
    /// A primary with seat 1 and a mirror.
    fn start() -> (Self, Server) {
        let regions = Self { east: Store::start(), west: Store::start() };
        let node = regions.start_primary_node();
        run_client(&node, &["create-table", "seats"]);
        put_row(&node, &["seats", "1", "10"]);
        add_mirror(&regions.east, &regions.west, &node, [LIVE, MIRROR]).expect_exit_code(0);
        (regions, node)
    }

    fn start_primary_node(&self) -> Server {
        start_node(&self.east, &self.west, LIVE)
    }

    fn start_mirror_node(&self) -> Server {
        start_node(&self.west, &self.east, MIRROR)
    }

    /// Has no effect unless the primary uses the mirror's own credentials.
    fn cut_off_mirror(&self) {
        self.west.emulator.add_fault(Fault::new(FaultKind::Refuse).with_client(REMOTE_CLIENT)).unwrap();
    }

    /// Leaves it to the witness to stop a primary that runs.
    fn run_promote(&self) -> Output {
        self.west.run_command(MIRROR, &["promote", "--accept-loss", "--primary-stopped", "--json"])
    }

    fn remove_mirror(&self, node: &Server, arguments: &[&str]) -> Output {
        let mut command = node.create_client_command(&[&["mirror", "remove"], arguments].concat());
        Output::collect(command.env("SLOTDB_MIRROR_ENDPOINT", self.west.emulator.get_endpoint()), b"")
    }

    fn wait_until_mirrored(&self, node: &Server, position: &Value, timeout_s: u64) -> slotdb::Result<()> {
        self.east.runtime.block_on(async {
            let options =
                ConnectOptions { timeout: Duration::from_secs(60), discover_nodes: false, ..Default::default() };
            let database = Database::connect_with_options([&node.addresses], options).await?;
            database
                .with_timeout(Duration::from_secs(timeout_s))
                .wait_until_mirrored(Position(position.as_u64().unwrap()))
                .await
        })
    }

    fn send_http_request(&self, node: &Server, method: reqwest::Method, path: &str) -> (u16, String) {
        self.east.runtime.block_on(async {
            let client = reqwest::Client::builder().no_proxy().build().unwrap();
            let response = client.request(method, format!("{}{path}", node.http_urls)).send().await.unwrap();
            (response.status().as_u16(), response.text().await.unwrap())
        })
    }
}

#[test]
fn promotion_keeps_the_mirrored_writes_and_lists_the_others() {
    let (regions, primary) = Regions::start();
    let (follower, mirror) = (regions.start_primary_node(), regions.start_mirror_node());
    let kept_position = put_row(&follower, &["seats", "2", "20"]);
    regions.wait_until_mirrored(&follower, &kept_position, 60).unwrap();
    wait_until("the mirror's node has seat 2", || scan_values(&mirror, &["seats", "--stale"]) == json!([10, 20]));
    put_briefly(&mirror, "9").expect_error("serves a mirror");
    for flags in [&["scan", "seats"][..], &["scan", "seats", "--local"]] {
        mirror.run_client(&[flags, &SHORT_TIMEOUT].concat()).expect_error("serves a mirror");
    }

    regions.cut_off_mirror();
    let lost_position = put_row(&primary, &["seats", "3", "30"]);
    assert!(matches!(regions.wait_until_mirrored(&follower, &lost_position, 2), Err(Error::Refused(_))));
    regions.west.run_command(MIRROR, &["promote"]).expect_error("--accept-loss");
    let promotion = regions.run_promote().expect_exit_code(0).parse_lines().remove(0);
    assert!((kept_position.as_u64()..lost_position.as_u64()).contains(&promotion["fork_position"].as_u64()));
    assert_eq!(
        regions.run_promote().expect_exit_code(0).parse_lines()[0]["start_position"],
        promotion["start_position"]
    );
    assert_eq!(scan_values(&mirror, &["seats"]), json!([10, 20]));
    assert!(put_row(&mirror, &["seats", "3", "31"]).as_u64() > Some(1 << 40));

    regions.west.emulator.clear_faults();
    for node in [&primary, &follower] {
        wait_until("the old primary stops", || {
            node.run_client(&[&["scan", "seats"], &SHORT_TIMEOUT[..]].concat()).stderr.contains(MIRROR)
        });
        put_briefly(node, "4").expect_error("sealed");
    }
    regions.east.write_inbox_object(7, "stored", json!(70));
    let lost_writes =
        Output::collect(&mut create_command(&regions.east, &regions.west, LIVE, &["lost-writes", "--json"]), b"");
    let lost_writes = lost_writes.expect_exit_code(0).parse_lines();
    assert_eq!(lost_writes.len(), 2, "{lost_writes:?}");
    assert_eq!((&lost_writes[0]["position"], &lost_writes[0]["rows"][0]["value"]), (&lost_position, &json!(30)));
    assert_eq!(lost_writes[1]["value"], 70);

    // The seal needs no witness.
    drop((primary, follower));
    regions.cut_off_mirror();
    let restarted = regions.start_primary_node();
    wait_until("the restarted node reads the seal", || put_briefly(&restarted, "4").stderr.contains("sealed"));

    const RETURNED: &str = "s3://test/returned";
    add_mirror(&regions.west, &regions.east, &mirror, [MIRROR, RETURNED]).expect_exit_code(0);
    let result = regions.wait_until_mirrored(&mirror, &lost_position, 60);
    assert!(matches!(&result, Err(Error::InvalidInput(cause)) if cause.0.contains("is lost")), "{result:?}");
    let arguments = ["promote", "--accept-loss", "--primary-endpoint", &regions.west.emulator.get_endpoint()];
    regions.east.run_command(RETURNED, &arguments).expect_exit_code(0);
    assert_eq!(scan_values(&start_node(&regions.east, &regions.west, RETURNED), &["seats"]), json!([10, 20, 31]));
    regions.east.run_command(RETURNED, &["verify"]).expect_exit_code(0);
    regions.west.run_command(MIRROR, &["verify"]).expect_exit_code(0);
}

#[test]
fn outage_of_the_mirror_stops_only_a_restarted_cluster() {
    let (regions, mut first) = Regions::start();
    regions.cut_off_mirror();
    let mut second = regions.start_primary_node();
    put_row(&second, &["seats", "2", "20"]);
    wait_until("the lag is over 3 s", || get_status(&second)["lag_ms"].as_u64() > Some(3000));
    put_row(&first, &["seats", "3", "30"]);
    let (_, metrics) = regions.send_http_request(&second, reqwest::Method::GET, "/metrics");
    assert!(metrics.contains("slotdb_mirror_failing 1") && metrics.contains("slotdb_mirror_lag_seconds "), "{metrics}");

    first.stop(Signal::KILL);
    second.stop(Signal::KILL);
    let mut restarted = regions.start_primary_node();
    wait_until("the node waits for the witness", || get_status(&restarted)["is_awaiting_witness"] == true);
    put_briefly(&restarted, "4").expect_error("witness");
    assert_eq!(regions.send_http_request(&restarted, reqwest::Method::GET, "/readyz").0, 503);

    // The new process has the missing batches only in the bucket.
    regions.west.emulator.clear_faults();
    let position = put_row(&restarted, &["seats", "4", "40"]);
    let path = format!("/v1/wait-until-mirrored?position={position}&timeout_ms=60000");
    assert_eq!(regions.send_http_request(&restarted, reqwest::Method::POST, &path).0, 200);
    let mirror = regions.start_mirror_node();
    assert_eq!(scan_values(&mirror, &["seats", "--stale"]), json!([10, 20, 30, 40]));
    assert_eq!(
        regions.send_http_request(&mirror, reqwest::Method::GET, "/v1/tables/seats/rows/4?consistency=stale").0,
        200
    );
    regions.west.run_command(MIRROR, &["verify"]).expect_exit_code(0);

    restarted.stop(Signal::KILL);
    regions.cut_off_mirror();
    let restarted = regions.start_primary_node();
    regions.remove_mirror(&restarted, &["--force"]).expect_exit_code(0);
    let position = put_row(&restarted, &["seats", "5", "50"]);
    assert!(matches!(regions.wait_until_mirrored(&restarted, &position, 60), Err(Error::InvalidInput(_))));
}

#[test]
fn maximum_lag_stops_writes_but_not_reads() {
    let (regions, node) = Regions::start();
    node.run_client(&["mirror", "set", "--max-lag", "10ms"]).expect_error("at least 1000 ms");
    run_client(&node, &["mirror", "set", "--max-lag", "2s"]);
    regions.cut_off_mirror();
    put_briefly(&node, "2");
    wait_until("the lag is over the limit", || get_status(&node)["lag_ms"].as_u64() > Some(2000));
    put_briefly(&node, "3").expect_error("the maximum lag is 2000 ms");
    assert_eq!(scan_values(&node, &["seats"])[0], 10);
    run_client(&node, &["mirror", "set", "--no-max-lag"]);
    put_row(&node, &["seats", "3", "30"]);
}

#[test]
fn purge_erases_the_mirror_or_fails() {
    let (regions, node) = Regions::start();
    let _mirror = regions.start_mirror_node();
    let position = put_row(&node, &["seats", "2", &json!(create_secret("deleted")).to_string()]);
    regions.wait_until_mirrored(&node, &position, 60).unwrap();
    wait_until("the mirror has a checkpoint", || {
        get_status(&node)["checkpoint_position"].as_u64() >= position.as_u64()
    });
    regions.cut_off_mirror();
    run_client(&node, &["delete", "seats", "2"]);
    node.run_client(&[&["purge", "--yes"], &SHORT_TIMEOUT[..]].concat()).expect_error("cannot purge while the mirror");
    assert_eq!(run_client(&node, &["retention"])[0]["purge_position"], 0);
    assert!(read_objects(&regions.west, MIRROR).0.contains("deleted"));

    regions.west.emulator.clear_faults();
    wait_until("the mirror follows", || get_status(&node)["error"].is_null());
    run_client(&node, &["purge", "--yes"]);
    for (store, url) in [(&regions.west, MIRROR), (&regions.east, LIVE)] {
        assert!(read_objects(store, url).0.is_empty(), "{url}");
    }
}

#[test]
fn commands_refuse_a_prefix_of_the_wrong_kind() {
    let (regions, node) = Regions::start();
    add_mirror(&regions.east, &regions.west, &node, [LIVE, MIRROR]).expect_exit_code(0);
    add_mirror(&regions.east, &regions.west, &node, [LIVE, "s3://west/other"]).expect_error("remove it first");
    regions.east.run_command(LIVE, &["promote", "--accept-loss"]).expect_error("is not a mirror");
    regions.west.run_command(MIRROR, &["seal", "--no-successor", "--yes"]).expect_error("is a mirror");
    Output::collect(&mut create_command(&regions.east, &regions.west, LIVE, &["lost-writes"]), b"")
        .expect_error("has not been promoted");

    // Neither a copy of the primary nor one of the mirror writes to the mirror, or is one.
    for (store, other, url) in [(&regions.east, &regions.west, LIVE), (&regions.west, &regions.east, MIRROR)] {
        store.run_command(url, &["restore", "--to", "s3://test/restored"]).expect_exit_code(0);
        let restored = start_node(store, other, "s3://test/restored");
        put_row(&restored, &["seats", "2", "20"]);
        assert_eq!(
            (get_status(&restored), scan_values(&restored, &["seats"])),
            (json!({"role": "unmirrored"}), json!([10, 20]))
        );
    }

    regions.remove_mirror(&node, &[]).expect_exit_code(0);
    regions.run_promote().expect_error("has been removed");
    add_mirror(&regions.east, &regions.west, &node, [LIVE, MIRROR]).expect_error("not empty");
    put_row(&node, &["seats", "3", "30"]);
}

#[test]
fn deleted_mirror_confirms_no_position() {
    let (regions, node) = Regions::start();
    regions.west.emulator.empty_bucket("west").unwrap();
    wait_until("the node notices", || {
        get_status(&node)["error"].as_str().is_some_and(|error| error.contains("no object witness"))
    });
    let position = put_row(&node, &["seats", "2", "20"]);
    assert!(matches!(regions.wait_until_mirrored(&node, &position, 2), Err(Error::Refused(_))));
}

#[test]
fn mirror_node_keeps_a_watch_open_but_gives_no_lease_for_a_view() {
    let (regions, primary) = Regions::start();
    let mirror = regions.start_mirror_node();
    let runtime = &regions.west.runtime;
    let database = runtime.block_on(Database::connect([mirror.addresses.clone()])).unwrap();
    let mut watch = database
        .with_consistency(slotdb::Consistency::Stale)
        .watch_from_snapshot(slotdb::WatchOptions::new().table("seats", slotdb::KeyRange::all()));
    runtime.block_on(watch.next_change_set()).unwrap();
    let position = put_row(&primary, &["seats", "2", "20"]);
    assert_eq!(runtime.block_on(watch.next_change_set()).unwrap().position.0, position);
    let local = database.with_consistency(slotdb::Consistency::Local);
    let progress = runtime.block_on(local.query(slotdb::model::Query::WatchProgress)).unwrap().result;
    assert!(matches!(progress, slotdb::model::QueryResult::WatchProgress { fresh_duration: None, .. }), "{progress:?}");
}

#[test]
fn seal_completes_a_lagging_mirror() {
    let (regions, primary) = Regions::start();
    add_mirror(&regions.east, &regions.west, &primary, [LIVE, &format!("{LIVE}/tables")]).expect_error("own prefix");
    regions.cut_off_mirror();
    put_row(&primary, &["seats", "2", "20"]);
    let run_seal = || {
        let mut command = create_command(&regions.east, &regions.west, LIVE, &["seal", "--successor", MIRROR]);
        Output::collect(&mut command, b"")
    };
    run_seal().expect_exit_code(4).expect_error("its mirror may lack writes");
    put_briefly(&primary, "3").expect_error("sealed");
    drop(primary);

    regions.west.emulator.clear_faults();
    run_seal().expect_exit_code(0);
    regions.run_promote().expect_exit_code(0);
    assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([10, 20]));
    assert!(run_seal().expect_exit_code(0).stderr.contains("has been promoted"));
}

#[test]
fn seal_copies_no_marker_to_the_mirror() {
    let (regions, primary, _) = write_mirrored_segments("600000");
    run_client(&primary, &["mirror", "set", "--mode", "async"]);
    regions.cut_off_mirror();
    put_row(&primary, &["seats", "4", "4"]);
    drop(primary);
    regions.west.emulator.clear_faults();
    let segments = Vec::from_iter(
        regions.east.list_paths("segments").into_iter().map(|path| (regions.east.read_object(&path), path)),
    );
    delete_segments(&regions.east, LIVE);
    let run_seal = || {
        let mut command = create_command(&regions.east, &regions.west, LIVE, &["seal", "--successor", MIRROR]);
        Output::collect(&mut command, b"")
    };
    let output = run_seal().expect_exit_code(4);
    assert!(output.stderr.contains("`slotdb restore --to NEW_URL`"), "{output:?}");
    output.expect_error("segments/");

    // The writer returns.
    segments.into_iter().for_each(|(bytes, path)| regions.east.write_object(&path, bytes));
    run_seal().expect_exit_code(0);
    regions.run_promote().expect_exit_code(0);
    assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([1, 2, 3, 4]));
}

#[test]
fn seal_waits_until_the_stored_inserts_are_logged() {
    let (regions, primary) = Regions::start();
    run_client(&primary, &["create-table", "orders", "--direct"]);
    regions.east.write_inbox_object(7, "stored", json!(70));
    let mut command = create_command(&regions.east, &regions.west, LIVE, &["seal", "--successor", MIRROR]);
    Output::collect(&mut command, b"").expect_exit_code(0);
    regions.run_promote().expect_exit_code(0);
    assert_eq!(scan_values(&regions.start_mirror_node(), &["orders"]), json!([70]));
}

#[test]
fn mirror_has_the_values_of_segments() {
    let regions = Regions { east: Store::start(), west: Store::start() };
    // No checkpoint has the values, so the seed reads them from the segments.
    let arguments = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "600000", "--segments", "only"];
    let primary = Server::start(&mut create_command(&regions.east, &regions.west, LIVE, &arguments));
    run_client(&primary, &["create-table", "seats"]);
    let put_referenced_row = |key: &str| {
        let segment_count = regions.east.list_paths("segments").len();
        let position = put_row(&primary, &["seats", key, key]);
        assert!(regions.east.list_paths("segments").len() > segment_count);
        position
    };
    put_referenced_row("1");
    add_mirror(&regions.east, &regions.west, &primary, [LIVE, MIRROR]).expect_exit_code(0);
    regions.wait_until_mirrored(&primary, &put_referenced_row("2"), 60).unwrap();
    drop(primary);
    regions.run_promote().expect_exit_code(0);
    assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([1, 2]));
}

/// Seats 1 to 3 are in segments of both regions, and in no checkpoint for `layer_age_ms`. Returns the last position.
fn write_mirrored_segments(layer_age_ms: &str) -> (Regions, Server, Value) {
    let regions = Regions { east: Store::start(), west: Store::start() };
    let arguments = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", layer_age_ms, "--segments", "only"];
    let primary = Server::start(&mut create_command(&regions.east, &regions.west, LIVE, &arguments));
    run_client(&primary, &["create-table", "seats"]);
    add_mirror(&regions.east, &regions.west, &primary, [LIVE, MIRROR]).expect_exit_code(0);
    run_client(&primary, &["mirror", "set", "--mode", "sync"]);
    let [.., position] = ["1", "2", "3"].map(|key| put_row(&primary, &["seats", key, key]));
    (regions, primary, position)
}

fn delete_segments(store: &Store, url: &str) {
    let client = store.open_client(url);
    let paths =
        store.runtime.block_on(client.list_objects("segments", None).map_ok(|object| object.path).try_collect());
    store.runtime.block_on(client.delete_objects(paths.unwrap())).unwrap();
}

#[test]
fn checkpoint_takes_a_lost_segment_from_a_synchronous_mirror() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.east, LIVE);
    let primary = regions.start_primary_node();
    regions.east.wait_for_checkpoint(&position);
    assert_eq!(scan_values(&primary, &["seats"]), json!([1, 2, 3]));
}

#[test]
fn writer_stores_a_segment_again_that_only_the_mirror_has_lost() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    delete_segments(&regions.west, MIRROR);
    assert_mirrored_values(&regions, &primary, &position, Duration::ZERO);
}

#[test]
fn primary_repairs_a_segment_of_the_mirror_after_its_writer_has_ended() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    assert_mirrored_values(&regions, &regions.start_primary_node(), &position, Duration::ZERO);
}

/// The writer lists the mirror's segments, which shows no flipped bit.
#[test]
fn primary_repairs_a_damaged_segment_of_the_mirror() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    let client = regions.west.open_client(MIRROR);
    regions.west.runtime.block_on(async {
        for object in client.list_objects("segments", None).try_collect::<Vec<_>>().await.unwrap() {
            let mut bytes = client.get_object(&object.path).await.unwrap().unwrap().bytes.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            client.put_object(&object.path, bytes.into(), PutCondition::Overwrite).await.unwrap();
        }
    });
    assert_mirrored_values(&regions, &primary, &position, Duration::ZERO);
}

#[test]
fn mirror_records_no_loss_while_its_primary_is_silent() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    let _mirror = regions.start_mirror_node();
    std::thread::sleep(slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT * 3 / 2);
    assert_mirrored_values(&regions, &regions.start_primary_node(), &position, Duration::ZERO);
}

/// Starts a node of the mirror, and after `delay` waits for its checkpoint of `position`.
fn assert_mirrored_values(regions: &Regions, primary: &Server, position: &Value, delay: Duration) {
    let mirror = regions.start_mirror_node();
    std::thread::sleep(delay);
    wait_until("the mirror has a checkpoint", || {
        get_status(primary)["checkpoint_position"].as_u64() >= position.as_u64()
    });
    assert_eq!(scan_values(&mirror, &["seats", "--stale"]), json!([1, 2, 3]));
}

/// The primary's first node has ended, so no node has the segments in memory, and a purge has given up their history.
#[test]
fn primary_repairs_a_segment_of_the_mirror_after_a_purge() {
    let (regions, primary, _) = write_mirrored_segments("600000");
    put_row(&primary, &["seats", "4", &json!(create_secret("deleted")).to_string()]);
    let position = run_client(&primary, &["delete", "seats", "4"])[0]["position"].clone();
    drop(primary);
    let primary = regions.start_primary_node();
    let purge_position = regions.east.runtime.block_on(async {
        Database::connect([primary.addresses.clone()]).await.unwrap().start_purge(None).await.unwrap()
    });
    wait_until("the primary has given up its history", || {
        let record = regions.east.runtime.block_on(read_newest(&regions.east.open_client(LIVE))).unwrap().record;
        record.get_oldest_head().position >= purge_position
    });
    delete_segments(&regions.west, MIRROR);
    assert_mirrored_values(&regions, &primary, &position, Duration::ZERO);
    assert!(!read_objects(&regions.west, MIRROR).0.contains("deleted"));
    assert_eq!(get_status(&primary)["error"], Value::Null);
    regions.west.run_command(MIRROR, &["verify"]).expect_exit_code(0);
    assert_eq!(
        regions.west.run_command(MIRROR, &["promote", "--json"]).expect_exit_code(0).parse_lines()[0]["is_lossless"],
        true
    );
}

/// No checkpoint passes the name of the segment, and no run lasts until a copy is dropped for its age.
#[test]
fn writer_drops_its_copies_of_a_mirrors_segments_at_a_purge() {
    let (regions, primary) = Regions::start();
    let _mirror = regions.start_mirror_node();
    let client = regions.west.open_client(MIRROR);
    let mirror_id = regions.west.runtime.block_on(read_witness(&client)).unwrap().unwrap().0.mirror_id;
    let segments = SegmentFetcher::new(Arc::new(client.clone()), 1 << 20);
    segments.insert_segment(SegmentName { time: Timestamp(1 << 50), source: 1, number: 1 }, "values".into());
    let is_dropped_within = |timeout| {
        regions.west.runtime.block_on(async {
            let rounds = SegmentRepair::new(client.clone(), segments.clone(), mirror_id, true).run_rounds(|| false);
            let eviction = async {
                while segments.get_cached_bytes() > 0 {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(timeout, futures::future::select(pin!(rounds), pin!(eviction))).await.is_ok()
        })
    };
    assert!(!is_dropped_within(REPAIR_POLL_INTERVAL * 5 / 4));
    run_client(&primary, &["purge", "--yes"]);
    assert!(is_dropped_within(slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT));
}

#[test]
fn repair_that_a_purge_overtakes_stores_no_value() {
    let store = Store::start();
    let (client, name) = (store.open_client(MIRROR), SegmentName { time: Default::default(), source: 1, number: 1 });
    for is_collected in [true, false] {
        // The collector runs just after the last check of the repair.
        let is_unpurged = async {
            if is_collected {
                client.delete_objects(vec![name.to_string()]).await?;
            }
            Ok(true)
        };
        let result = store.runtime.block_on(overwrite_segment(
            &client,
            (name, "values".into()),
            Default::default(),
            is_unpurged,
        ));
        let stored = store.runtime.block_on(client.get_object(&name.to_string())).unwrap();
        assert_eq!(
            (result == Ok(true), stored.map(|object| object.bytes)),
            (!is_collected, (!is_collected).then(|| "values".into()))
        );
    }
}

/// A promotion without the primary's settings repairs nothing, like one that the mirror's nodes make.
fn promote_without_segments() -> Regions {
    let (regions, primary, _) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    regions.west.run_command(MIRROR, &["promote"]).expect_exit_code(4);
    regions
}

fn assert_repaired_values(node: &Server) {
    wait_until("the rows are readable or lost", || {
        let output = node.run_client(&[&["scan", "seats"], &SHORT_TIMEOUT[..]].concat());
        output.exit_code == Some(0) || output.stderr.contains("was lost")
    });
    assert_eq!(scan_values(node, &["seats"]), json!([1, 2, 3]));
}

#[test]
fn promoted_mirror_takes_a_lost_segment_from_the_bucket_of_its_old_primary() {
    let regions = promote_without_segments();
    let mut command =
        regions.west.create_command(MIRROR, &["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "200"]);
    assert_repaired_values(&Server::start(
        command.env("SLOTDB_PRIMARY_ENDPOINT", regions.east.emulator.get_endpoint()),
    ));
}

#[test]
fn old_primary_repairs_a_segment_of_its_promoted_mirror() {
    let regions = promote_without_segments();
    let _primary = regions.start_primary_node();
    assert_repaired_values(&regions.start_mirror_node());
}

#[test]
fn mirror_that_has_lost_values_continues_and_its_status_verification_and_promotion_say_so() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    let (mirror, client) = (regions.start_mirror_node(), regions.west.open_client(MIRROR));
    // These are the answers of a primary that cannot repair the segments.
    let answer_request = || {
        regions.west.runtime.block_on(client.delete_objects(vec![REPAIR_REQUEST_PATH.to_owned()])).unwrap();
        Some(regions.west.runtime.block_on(read_newest(&client)).unwrap().record.cursor.head.position.0)
            >= position.as_u64()
    };
    for _ in 0..slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT.as_secs() {
        answer_request();
        std::thread::sleep(Duration::from_secs(1));
    }
    wait_until("the mirror has recorded the loss", answer_request);
    let primary = regions.start_primary_node();
    wait_until("the mirror has a checkpoint", || {
        get_status(&primary)["checkpoint_position"].as_u64() >= position.as_u64()
    });
    regions.wait_until_mirrored(&primary, &put_row(&primary, &["seats", "4", "4"]), 60).unwrap();
    assert!(get_status(&primary)["error"].to_string().contains("has lost values"));
    mirror.run_client(&["get", "seats", "2", "--stale"]).expect_error("row (2) of table \"seats\" was lost");
    regions.west.run_command(MIRROR, &["verify"]).expect_exit_code(1);
    regions.west.run_command(MIRROR, &["promote"]).expect_error("the mirror has lost values");
    assert_eq!(regions.run_promote().expect_exit_code(0).parse_lines()[0]["is_lossless"], false);
}

#[test]
fn promotion_takes_a_lost_segment_from_the_old_primary() {
    for arguments in [&["promote", "--json"][..], &["promote", "--json", "--accept-loss"]] {
        let (regions, primary, _) = write_mirrored_segments("600000");
        let is_lossless = arguments.len() == 2;
        if !is_lossless {
            run_client(&primary, &["mirror", "set", "--mode", "async"]);
        }
        drop(primary);
        delete_segments(&regions.west, MIRROR);
        let mut command = regions.west.create_command(MIRROR, arguments);
        let output = Output::collect(command.env("SLOTDB_PRIMARY_ENDPOINT", regions.east.emulator.get_endpoint()), b"");
        assert_eq!(output.expect_exit_code(0).parse_lines()[0]["is_lossless"], is_lossless);
        assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([1, 2, 3]));
    }
}

#[test]
fn promotion_reports_a_lost_segment_before_and_after_a_checkpoint_has_recorded_it() {
    let (regions, primary, position) = write_mirrored_segments("600000");
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    let assert_loss = || {
        let output = regions.west.run_command(MIRROR, &["promote", "--json"]).expect_exit_code(4);
        assert_eq!(output.parse_lines()[0]["is_lossless"], false);
    };
    // Until the promotion, this node waits for the primary.
    let node = regions.start_mirror_node();
    assert_loss();
    let fault = Fault::new(FaultKind::Hold).with_key_substring("/floor").with_operation(Operation::Put);
    let fault_id = regions.west.emulator.add_fault(fault).unwrap();
    std::thread::sleep(slotdb_checkpoint::SEGMENT_LOSS_TIMEOUT);
    wait_until("the publication of the markers is held", || {
        regions.west.emulator.get_fault_status(fault_id).unwrap().blocked_count > 0
    });
    // This command repairs the segments, too late for that checkpoint.
    let mut command = regions.west.create_command(MIRROR, &["promote", "--json"]);
    let output = Output::collect(command.env("SLOTDB_PRIMARY_ENDPOINT", regions.east.emulator.get_endpoint()), b"");
    output.expect_exit_code(4).expect_error("may be recording values as lost");
    delete_segments(&regions.west, MIRROR);
    regions.west.emulator.clear_faults();
    wait_until("a checkpoint has the markers", || {
        let record = regions.west.runtime.block_on(read_newest(&regions.west.open_client(MIRROR))).unwrap().record;
        Some(record.cursor.head.position.0) >= position.as_u64()
    });
    node.run_client(&["get", "seats", "2"]).expect_error("row (2) of table \"seats\" was lost");
    assert_loss();
}

#[test]
fn promotion_passes_a_lost_segment_and_keeps_its_rows() {
    let (regions, primary, _) = write_mirrored_segments("600000");
    run_client(&primary, &["mirror", "set", "--mode", "async"]);
    regions.wait_until_mirrored(&primary, &put_row(&primary, &["seats", "4", "4"]), 60).unwrap();
    drop(primary);
    delete_segments(&regions.west, MIRROR);
    regions.run_promote().expect_exit_code(0);
    let node = regions.start_mirror_node();
    node.run_client(&["get", "seats", "2"]).expect_error("row (2) of table \"seats\" was lost");
    assert_eq!(run_client(&node, &["get", "seats", "4"])[0]["value"], 4);
}

#[test]
fn promotion_reads_the_segments_that_were_written_to_a_synchronous_mirror() {
    for is_lossless in [true, false] {
        let (regions, primary, _) = write_mirrored_segments("5000");
        if !is_lossless {
            run_client(&primary, &["mirror", "set", "--mode", "async"]);
        }
        drop(primary);
        let client = regions.west.open_client(MIRROR);
        let segments: Vec<_> =
            regions.west.runtime.block_on(client.list_objects("segments", None).try_collect()).unwrap();
        assert!(segments.len() >= 3, "{segments:?}");
        let fork = regions.run_promote().expect_exit_code(0).parse_lines().remove(0);
        assert_eq!(fork["start_position"] == fork["fork_position"], is_lossless);
        assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([1, 2, 3]));
    }
}

#[test]
fn leader_that_alone_loses_the_mirror_copies_through_a_follower() {
    let (regions, leader) = Regions::start();
    let mut command = create_command(&regions.east, &regions.west, LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]);
    let follower = Server::start(command.env("SLOTDB_MIRROR_AWS_ACCESS_KEY_ID", "follower"));
    put_row(&follower, &["seats", "2", "20"]);
    regions.cut_off_mirror();
    // An asynchronous leader does not hand over for lack of the mirror.
    regions.wait_until_mirrored(&leader, &put_row(&leader, &["seats", "3", "30"]), 60).unwrap();
}

#[test]
fn restarted_cluster_serves_without_its_mirror_if_a_third_bucket_has_a_witness() {
    const WITNESS: &str = "s3://third/witness";
    let regions = Regions { east: Store::start(), west: Store::start() };
    let node = regions.start_primary_node();
    run_client(&node, &["create-table", "seats"]);
    let add_mirror = |arguments: &[&str]| {
        let mut command = create_command(&regions.east, &regions.west, LIVE, &["mirror", "add", MIRROR]);
        Output::collect(command.args(arguments).env("SLOTDB_NODES", &node.addresses), b"")
    };
    add_mirror(&["--witness", &format!("{MIRROR}/witness")]).expect_error("overlaps");
    add_mirror(&["--witness", WITNESS]).expect_exit_code(0);
    add_mirror(&[]).expect_error(WITNESS);
    drop(node);
    regions.cut_off_mirror();
    put_row(&regions.start_primary_node(), &["seats", "1", "10"]);

    let promote = |endpoint: &str| {
        regions.west.run_command(MIRROR, &["promote", "--accept-loss", "--witness-endpoint", endpoint])
    };
    promote(&regions.west.emulator.get_endpoint()).expect_error("no witness of that mirror");
    promote(&regions.east.emulator.get_endpoint()).expect_exit_code(0);
    let restarted = regions.start_primary_node();
    wait_until("the restarted node reads of the promotion", || {
        let output = put_briefly(&restarted, "2");
        assert!(!output.stderr.is_empty(), "the old primary has accepted a write");
        output.stderr.contains("sealed")
    });
}

#[test]
fn interrupted_add_continues_in_its_prefix() {
    let regions = Regions { east: Store::start(), west: Store::start() };
    let node = regions.start_primary_node();
    run_client(&node, &["create-table", "seats"]);
    regions.east.wait_for_checkpoint(&put_row(&node, &["seats", "1", "10"]));
    let fault = Fault::new(FaultKind::Hang).with_key_substring("/checkpoints/");
    regions.west.emulator.add_fault(fault).unwrap();
    let mut command = create_command(&regions.east, &regions.west, LIVE, &["mirror", "add", MIRROR]);
    let mut process = command.env("SLOTDB_NODES", &node.addresses).spawn().unwrap();
    let mirror = regions.west.open_client(MIRROR);
    wait_until("the first copy lacks only its checkpoint", || {
        regions.west.runtime.block_on(mirror.get_object("database")).unwrap().is_some()
    });
    process.kill().and_then(|()| process.wait()).unwrap();
    wait_until("the status names the unfinished copy", || {
        get_status(&node)["error"].as_str().is_some_and(|error| error.contains("mirror add"))
    });
    regions.run_promote().expect_error("`slotdb mirror add` on its primary continues it");
    put_row(&node, &["seats", "2", "20"]);

    regions.west.emulator.clear_faults();
    add_mirror(&regions.east, &regions.west, &node, [LIVE, MIRROR]).expect_exit_code(0);
    regions.run_promote().expect_exit_code(0);
    assert_eq!(scan_values(&regions.start_mirror_node(), &["seats"]), json!([10, 20]));
    regions.west.run_command(MIRROR, &["verify"]).expect_exit_code(0);
}

#[test]
fn mirror_catches_up_after_an_outage_that_is_longer_than_the_retention() {
    let (regions, node) = Regions::start();
    run_client(&node, &["set-retention", "--history-seconds", "5"]);
    regions.cut_off_mirror();
    let first_position = put_row(&node, &["seats", "2", "20"]);
    let read_head = || regions.east.runtime.block_on(read_newest(&regions.east.client)).unwrap().record.cursor.head;
    regions.east.wait_for_checkpoint(&first_position);
    let expiry_time = read_head().time + Duration::from_secs(7);
    wait_until("the retention has passed the first missing write", || {
        put_row(&node, &["seats", "3", "30"]);
        read_head().time > expiry_time
    });
    // The new process has the missing batches only in the bucket.
    drop(node);
    regions.west.emulator.clear_faults();
    let node = regions.start_primary_node();
    regions.wait_until_mirrored(&node, &put_row(&node, &["seats", "4", "40"]), 60).unwrap();
    assert_eq!(scan_values(&regions.start_mirror_node(), &["seats", "--stale"]), json!([10, 20, 30, 40]));
}

#[test]
fn synchronous_primary_reveals_nothing_that_its_mirror_lacks() {
    let (regions, node) = Regions::start();
    regions.west.run_command(MIRROR, &["promote"]).expect_error("--accept-loss");
    run_client(&node, &["mirror", "set", "--mode", "sync"]);
    node.run_client(&["mirror", "set", "--mode", "automatic"]).expect_error("--witness");
    assert_eq!(get_status(&node)["mode"], "sync");
    let position = put_row(&node, &["seats", "2", "20"]);
    assert!(get_status(&node)["mirrored_position"].as_u64() >= position.as_u64());

    regions.cut_off_mirror();
    assert_ne!(put_briefly(&node, "3").exit_code, Some(0));
    for flags in [&["get", "seats", "3"][..], &["get", "seats", "3", "--local"], &["get", "seats", "3", "--stale"]] {
        let output = node.run_client(&[flags, &SHORT_TIMEOUT].concat());
        assert!(output.stdout.is_empty() && output.exit_code != Some(0), "{output:?}");
    }
    put_briefly(&node, "4").expect_error("synchronous mirror");

    regions.west.emulator.clear_faults();
    wait_until("the primary serves again", || put_briefly(&node, "3").exit_code == Some(0));
    run_client(&node, &["mirror", "set", "--mode", "async"]);
    regions.cut_off_mirror();
    put_row(&node, &["seats", "5", "50"]);
    regions.west.run_command(MIRROR, &["promote"]).expect_error("--accept-loss");
}

#[test]
fn forced_removal_ends_the_wait_for_a_lost_synchronous_mirror() {
    let (regions, node) = Regions::start();
    run_client(&node, &["mirror", "set", "--mode", "sync"]);
    regions.cut_off_mirror();
    wait_until("the node refuses writes", || put_briefly(&node, "2").stderr.contains("synchronous mirror"));
    regions.remove_mirror(&node, &["--force"]).expect_exit_code(0);
    put_row(&node, &["seats", "2", "20"]);
}

/// Each increment must apply once, and the watch must see each once, without an error.
#[test]
fn client_follows_a_switch_over_and_back() {
    const RETURNED: &str = "s3://test/returned";
    const WRITER_COUNT: u64 = 8;
    let (regions, first) = Regions::start();
    let (east, west) = (&regions.east, &regions.west);
    let second = regions.start_mirror_node();
    run_client(&first, &["mirror", "set", "--mode", "sync"]);
    // The address of the last node is known before that can start.
    let proxy = east.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let addresses = [first.addresses.clone(), second.addresses.clone(), proxy.local_addr().unwrap().to_string()];
    let third_address = Arc::new(OnceLock::<String>::new());
    east.runtime.spawn(forward_connections(proxy, third_address.clone()));
    let start_position = Position(put_row(&first, &["seats", "count", r#"{"sold": 0}"#]).as_u64().unwrap());
    let database_id = run_client(&first, &["status"])[0]["database_id"].as_str().map(|id| id.parse().unwrap());
    let options = ConnectOptions { timeout: Duration::from_secs(120), database_id, ..Default::default() };
    let database = east.runtime.block_on(Database::connect_with_options(addresses, options)).unwrap();
    let (stop, commit_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let writers = Vec::from_iter((0..WRITER_COUNT).map(|_| {
        let (database, stop, commit_count) = (database.clone(), stop.clone(), commit_count.clone());
        east.runtime.spawn(async move {
            while !stop.load(Ordering::Relaxed) {
                let verdict = database.transaction().increment("seats", "count", "sold", 1).commit().await.unwrap();
                assert_eq!(verdict.outcome, slotdb::Outcome::Committed);
                commit_count.fetch_add(1, Ordering::Relaxed);
            }
        })
    }));
    let mut watch = database.watch("seats", slotdb::KeyRange::all(), start_position);
    let change_count = Arc::new(AtomicU64::new(0));
    let watcher = east.runtime.spawn({
        let change_count = change_count.clone();
        async move {
            while let Ok(change_set) = watch.next_change_set().await.inspect_err(|error| println!("watch: {error}")) {
                change_count.fetch_add(change_set.changes.len() as u64, Ordering::Relaxed);
            }
        }
    });
    let wait_for_commits = || {
        let expected = commit_count.load(Ordering::Relaxed) + WRITER_COUNT * 10;
        wait_until("the writers continue", || commit_count.load(Ordering::Relaxed) >= expected);
    };
    wait_for_commits();
    let promotion = west.run_command(MIRROR, &["promote", "--json"]).expect_exit_code(0).parse_lines().remove(0);
    assert_eq!((&promotion["is_lossless"], &promotion["start_position"]), (&json!(true), &promotion["fork_position"]));
    wait_for_commits();

    add_mirror(west, east, &second, [MIRROR, RETURNED]).expect_exit_code(0);
    let third = start_node(east, west, RETURNED);
    third_address.set(third.addresses.clone()).unwrap();
    run_client(&second, &["mirror", "set", "--mode", "sync"]);
    wait_for_commits();
    east.run_command(RETURNED, &["promote"]).expect_exit_code(0);
    wait_for_commits();
    stop.store(true, Ordering::Relaxed);
    writers.into_iter().for_each(|writer| east.runtime.block_on(writer).unwrap());
    let commit_count = commit_count.load(Ordering::Relaxed);
    assert_eq!(run_client(&third, &["get", "seats", "count"])[0]["value"]["sold"], commit_count);
    wait_until("the watch has every change", || {
        watcher.is_finished() || change_count.load(Ordering::Relaxed) >= commit_count
    });
    assert_eq!(change_count.load(Ordering::Relaxed), commit_count);
    east.run_command(RETURNED, &["verify"]).expect_exit_code(0);
}

/// Closes each connection until `address` is set.
async fn forward_connections(listener: tokio::net::TcpListener, address: Arc<OnceLock<String>>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let Some(address) = address.get().cloned() else { continue };
        tokio::spawn(async move {
            let mut node = tokio::net::TcpStream::connect(address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut node).await
        });
    }
}

#[test]
fn client_of_both_regions_waits_for_a_silent_address_beside_the_sealed_primary() {
    let (regions, primary) = Regions::start();
    let runtime = &regions.east.runtime;
    let database_id = run_client(&primary, &["status"])[0]["database_id"].as_str().map(|id| id.parse().unwrap());
    run_client(&primary, &["mirror", "set", "--mode", "sync"]);
    regions.run_promote().expect_exit_code(0);
    wait_until("the primary is sealed", || put_briefly(&primary, "2").stderr.contains("sealed"));
    let proxy = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (addresses, mirror_address) =
        ([primary.addresses.clone(), proxy.local_addr().unwrap().to_string()], Arc::new(OnceLock::new()));
    runtime.spawn(forward_connections(proxy, mirror_address.clone()));
    let options = ConnectOptions { timeout: Duration::from_secs(120), database_id, ..Default::default() };
    let write = runtime.spawn(async move {
        let database = Database::connect_lazily(addresses, options)?;
        database.create_table("orders", Default::default()).await.map(drop)
    });
    let mirror = regions.start_mirror_node();
    assert_eq!(scan_values(&mirror, &["seats"]), json!([10]));
    mirror_address.set(mirror.addresses.clone()).unwrap();
    runtime.block_on(write).unwrap().unwrap();
}

#[test]
fn automatic_failover_survives_the_loss_of_either_region() {
    let (regions, third) = (Regions { east: Store::start(), west: Store::start() }, Store::start());
    let create_command = |own: &Store, other: &Store, url: &str, arguments: &[&str]| {
        let mut command = create_command(own, other, url, arguments);
        command.env("SLOTDB_WITNESS_ENDPOINT", third.emulator.get_endpoint());
        command
    };
    let (east, west, arguments) = (&regions.east, &regions.west, ["bench", "node", "--listen", "127.0.0.1:0"]);
    let mut primary = Server::start(&mut create_command(east, west, LIVE, &arguments));
    run_client(&primary, &["create-table", "seats"]);
    let mut command = create_command(east, west, LIVE, &["mirror", "add", MIRROR, "--witness", "s3://third/witness"]);
    Output::collect(command.env("SLOTDB_NODES", &primary.addresses), b"").expect_exit_code(0);
    run_client(&primary, &["mirror", "set", "--mode", "automatic"]);

    regions.cut_off_mirror();
    wait_until("the primary stops waiting for the mirror", || put_briefly(&primary, "1").exit_code == Some(0));
    assert_eq!(get_status(&primary)["mode"], "async");
    // Its log says that it is synchronous, but it lacks seat 1.
    let mirror = Server::start(&mut create_command(west, east, MIRROR, &arguments));
    Output::collect(&mut create_command(west, east, MIRROR, &["promote"]), b"").expect_error("stopped waiting");

    west.emulator.clear_faults();
    wait_until("the mirror is synchronous again", || get_status(&primary)["mode"] == "sync");
    put_row(&primary, &["seats", "2", "20"]);
    primary.stop(Signal::KILL);
    wait_until("the mirror accepts writes", || put_briefly(&mirror, "3").exit_code == Some(0));
    assert_eq!(scan_values(&mirror, &["seats"]), json!([0, 20, 0]));
}

#[test]
fn synchronous_leader_that_alone_loses_the_mirror_hands_over() {
    let (regions, leader) = Regions::start();
    let mut command = create_command(&regions.east, &regions.west, LIVE, &["bench", "node", "--listen", "127.0.0.1:0"]);
    let follower = Server::start(command.env("SLOTDB_MIRROR_AWS_ACCESS_KEY_ID", "follower"));
    run_client(&leader, &["mirror", "set", "--mode", "sync"]);
    put_row(&follower, &["seats", "2", "20"]);
    regions.cut_off_mirror();
    for node in [&follower, &leader] {
        wait_until("the node serves without the first one's access", || put_briefly(node, "3").exit_code == Some(0));
    }
}

#[test]
fn mirror_serves_no_watch_of_a_client_that_names_its_primary() {
    let (regions, primary) = Regions::start();
    let mirror = regions.start_mirror_node();
    run_client(&primary, &["mirror", "set", "--mode", "sync"]);
    let database_id = run_client(&primary, &["status"])[0]["database_id"].as_str().map(|id| id.parse().unwrap());
    let position = Position(put_row(&primary, &["seats", "2", "20"]).as_u64().unwrap());
    put_row(&primary, &["seats", "3", "30"]);
    wait_until("the mirror's node has seat 3", || scan_values(&mirror, &["seats", "--stale"]) == json!([10, 20, 30]));
    regions.west.runtime.block_on(async {
        let options = ConnectOptions { database_id, ..Default::default() };
        let database = Database::connect_lazily([mirror.addresses.clone()], options).unwrap();
        let mut watch = database.watch("seats", slotdb::KeyRange::all(), position);
        let result = tokio::time::timeout(Duration::from_secs(2), watch.next_change_set()).await;
        assert!(result.is_err(), "the watch must wait for a primary, but has returned {result:?}");
    });
}
