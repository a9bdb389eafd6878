//! Each command that ends a primary or changes a mirror leaves exactly one database that can commit, and its exit status
//! says whether it has changed anything.
use slotdb::model::{MirrorSetting, MirrorStatus};
use slotdb_format::stored::witness::{WITNESS_LEASE, WitnessStatus};
use slotdb_mirror::{read_witness, revoke_settings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::security::{run_init, run_with_token};

const WITNESS: &str = "s3://third/witness";
const RESTORED: &str = "s3://test/restored";
/// The access key id of the primary's nodes in the mirror's and the third bucket. Commands have another.
const NODE_CLIENT: &str = "primary-node";

/// All three buckets are in one emulator, so a command reaches each unless a fault prevents that.
struct Deployment {
    store: Store,
    witness_url: Option<&'static str>,
}

impl Deployment {
    fn start_without_mirror(witness_url: Option<&'static str>) -> (Self, Server) {
        let deployment = Self { store: Store::start(), witness_url };
        let primary = deployment.start_node(LIVE, NODE_CLIENT);
        run_client(&primary, &["create-table", "seats"]);
        (deployment, primary)
    }

    fn start(witness_url: Option<&'static str>, mode: &str) -> (Self, Server) {
        let (deployment, primary) = Self::start_without_mirror(witness_url);
        deployment.run_mirror_command(&primary.addresses, &deployment.list_add_arguments()).expect_exit_code(0);
        if mode != "async" {
            run_client(&primary, &["mirror", "set", "--mode", mode]);
        }
        (deployment, primary)
    }

    fn list_add_arguments(&self) -> Vec<&'static str> {
        let witness_arguments = self.witness_url.into_iter().flat_map(|url| ["--witness", url]);
        ["add", MIRROR, "--bucket", LIVE].into_iter().chain(witness_arguments).collect()
    }

    fn start_node(&self, url: &str, access_key_id: &str) -> Server {
        let mut command =
            self.store.create_command(url, &["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "200"]);
        Server::start(command.env("AWS_ACCESS_KEY_ID", access_key_id))
    }

    fn create_mirror_command(&self, addresses: &str, arguments: &[&str]) -> Command {
        let mut command = crate::process::create_command(&[&["mirror"], arguments, &["--json"]].concat());
        command.env("SLOTDB_NODES", addresses).env("SLOTDB_ENDPOINT", self.store.emulator.get_endpoint());
        command
    }

    fn run_mirror_command(&self, addresses: &str, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_mirror_command(addresses, arguments), b"")
    }

    /// The default endpoint of the old primary is replaced by that of an empty emulator.
    fn promote_without_primary(&self, arguments: &[&str]) -> Output {
        let other_store = Store::start();
        let mut command = self.store.create_command(MIRROR, &[&["promote", "--accept-loss"], arguments].concat());
        Output::collect(command.env("SLOTDB_PRIMARY_ENDPOINT", other_store.emulator.get_endpoint()), b"")
    }

    fn cut_off_nodes(&self, bucket_name: &str) {
        self.store
            .emulator
            .add_fault(Fault::new(FaultKind::Refuse).with_bucket(bucket_name).with_client(NODE_CLIENT))
            .unwrap();
    }

    fn read_witness_status(&self, url: &str) -> WitnessStatus {
        self.store.runtime.block_on(read_witness(&self.store.open_client(url))).unwrap().unwrap().0.status
    }

    fn read_setting(&self, node: &Server) -> Option<MirrorSetting> {
        let read_status = async { Database::connect([node.addresses.clone()]).await?.get_mirror_status().await };
        match self.store.runtime.block_on(read_status).unwrap() {
            MirrorStatus::Primary(status) => Some(status.setting),
            _ => None,
        }
    }
}

/// Each read of the command takes longer than a write, so it never finds the end of the log while the primary runs.
#[test]
fn promotion_ends_although_the_log_grows_faster_than_it_reads() {
    for (mode, arguments, exit_code) in [("sync", &[][..], 0), ("async", &["--accept-loss", "--primary-stopped"], 1)] {
        let (deployment, primary) = Deployment::start(None, mode);
        let (store, address) = (&deployment.store, primary.addresses.clone());
        let writer = store.runtime.spawn(async move {
            let database = Database::connect([address]).await.unwrap();
            while database.transaction().put("seats", 1, vec![1]).commit().await.is_ok() {}
        });
        let delay = Fault::new(FaultKind::Delay { delay_ms: 300 }).with_operation(slotdb_emulator::Operation::Get);
        store.emulator.add_fault(delay.with_client("operator").with_key_substring("log/")).unwrap();
        let mut command = store.create_command(MIRROR, &[&["promote"], arguments].concat());
        let promotion = std::cell::RefCell::new(command.env("AWS_ACCESS_KEY_ID", "operator").spawn().unwrap());
        wait_until("the primary has stopped, or the command has ended", || {
            writer.is_finished() || promotion.borrow_mut().try_wait().unwrap().is_some()
        });
        store.emulator.clear_faults();
        Output::from(promotion.into_inner().wait_with_output().unwrap()).expect_exit_code(exit_code);
    }
}

#[test]
fn promotion_seals_a_primary_that_reaches_no_witness_or_changes_nothing() {
    let (deployment, primary) = Deployment::start(None, "async");
    deployment.cut_off_nodes("west");
    deployment.promote_without_primary(&[]).expect_exit_code(1).expect_error("--primary-stopped");
    assert_eq!(deployment.read_witness_status(MIRROR), WitnessStatus::Attached);
    put_row(&primary, &["seats", "1", "10"]);

    // A mirror of release 0.5.0 lacks this object.
    let mirror = deployment.store.open_client(MIRROR);
    deployment.store.runtime.block_on(mirror.delete_objects(vec!["primary".to_owned()])).unwrap();
    deployment.store.run_command(MIRROR, &["promote", "--accept-loss"]).expect_exit_code(1).expect_error("--primary");
    deployment.store.run_command(MIRROR, &["promote", "--accept-loss", "--primary", LIVE]).expect_exit_code(0);
    assert_ne!(put_briefly(&primary, "2").exit_code, Some(0));
    wait_until("the old primary names the mirror", || put_briefly(&primary, "2").stderr.contains(MIRROR));
    put_row(&deployment.start_node(MIRROR, "west"), &["seats", "2", "20"]);
}

#[test]
fn promotion_finds_the_primary_by_itself() {
    let (deployment, primary) = Deployment::start(None, "async");
    deployment.cut_off_nodes("west");
    deployment.store.run_command(MIRROR, &["promote", "--accept-loss"]).expect_exit_code(0);
    assert_ne!(put_briefly(&primary, "2").exit_code, Some(0));
}

#[test]
fn promotion_outlasts_the_lease_of_a_primary_that_it_cannot_seal() {
    let (deployment, primary) = Deployment::start(Some(WITNESS), "async");
    deployment.cut_off_nodes("west");
    std::thread::sleep(WITNESS_LEASE * 3 / 2);
    put_row(&primary, &["seats", "1", "10"]);

    deployment.cut_off_nodes("third");
    deployment.promote_without_primary(&[]).expect_exit_code(0);
    put_briefly(&primary, "2").expect_error("witness");
}

#[test]
fn nodes_without_access_to_a_new_mirror_keep_serving() {
    let (deployment, primary) = Deployment::start_without_mirror(Some(WITNESS));
    ["west", "third"].into_iter().for_each(|bucket_name| deployment.cut_off_nodes(bucket_name));
    let arguments = [&deployment.list_add_arguments()[..], &["--timeout-ms", "5000"]].concat();
    deployment.run_mirror_command(&primary.addresses, &arguments).expect_exit_code(4);
    primary.run_client(&["mirror", "set", "--no-max-lag"]).expect_exit_code(1).expect_error("has not reached");
    std::thread::sleep(WITNESS_LEASE);
    put_row(&primary, &["seats", "1", "10"]);
    // That primary has no lease.
    deployment.promote_without_primary(&[]).expect_exit_code(1).expect_error("--primary-stopped");
}

#[test]
fn cut_over_removes_the_mirror_in_every_mode() {
    let cases = [
        (None, "async", false),
        (None, "sync", true),
        (Some(WITNESS), "automatic", false),
        (Some(WITNESS), "automatic", true),
    ];
    for (witness_url, mode, has_position) in cases {
        let (deployment, primary) = Deployment::start(witness_url, mode);
        let position = put_row(&primary, &["seats", "1", "10"]).to_string();
        let mut arguments = vec!["restore", "--to", RESTORED, "--seal-source"];
        arguments.extend(["--position", &position].into_iter().filter(|_| has_position));
        deployment.store.run_command(LIVE, &arguments).expect_exit_code(0);
        let promotion = deployment.store.run_command(MIRROR, &["promote", "--accept-loss"]);
        promotion.expect_exit_code(1).expect_error("has been removed");
        assert_eq!(scan_values(&deployment.start_node(RESTORED, "restored"), &["seats"]), json!([10]), "{mode}");
    }
}

#[test]
fn cut_over_to_the_url_of_the_mirror_on_another_server_removes_the_mirror() {
    let ((deployment, _primary), other_store) = (Deployment::start(Some(WITNESS), "automatic"), Store::start());
    let arguments = ["restore", "--to", MIRROR, "--to-endpoint", &other_store.emulator.get_endpoint(), "--seal-source"];
    deployment.store.run_command(LIVE, &arguments).expect_exit_code(0);
    assert_eq!(deployment.read_witness_status(WITNESS), WitnessStatus::Detached);
}

#[test]
fn cut_over_changes_nothing_unless_it_can_remove_the_mirror() {
    let (deployment, primary) = Deployment::start(Some(WITNESS), "sync");
    let (arguments, other_store) = (["restore", "--to", RESTORED, "--seal-source"], Store::start());
    let mut command = deployment.store.create_command(LIVE, &arguments);
    let output = Output::collect(command.env("SLOTDB_WITNESS_ENDPOINT", other_store.emulator.get_endpoint()), b"");
    output.expect_exit_code(1).expect_error("no witness");
    put_row(&primary, &["seats", "1", "10"]);

    drop(primary);
    deployment.store.run_command(MIRROR, &["promote"]).expect_exit_code(0);
    deployment.store.run_command(LIVE, &arguments).expect_exit_code(1).expect_error("has been promoted");
}

#[test]
fn seal_leaves_the_mirror_promotable_only_if_no_other_database_can_follow() {
    let cases: [(_, &[&str], _); 4] = [
        ("automatic", &["--no-successor"], WitnessStatus::Detached),
        ("sync", &["--successor", RESTORED], WitnessStatus::Detached),
        ("sync", &["--no-successor"], WitnessStatus::Attached),
        ("automatic", &["--successor", "s3://west/mirror/"], WitnessStatus::Attached),
    ];
    for (mode, arguments, expected) in cases {
        let (deployment, _primary) = Deployment::start(Some(WITNESS), mode);
        deployment.store.run_command(LIVE, &[&["seal"], arguments].concat()).expect_exit_code(0);
        assert_eq!(deployment.read_witness_status(WITNESS), expected, "{mode} {arguments:?}");
    }
}

#[test]
fn every_seal_warns_of_stored_inserts_that_the_mirror_lacks() {
    let (deployment, primary) = Deployment::start(None, "async");
    let run_seal = || deployment.store.run_command(LIVE, &["seal", "--successor", MIRROR]).expect_exit_code(0).stderr;
    assert!(!run_seal().contains("warning"));
    drop(primary);
    deployment.store.write_inbox_object(7, "stored", json!(70));
    assert!(run_seal().contains("warning: no leader has logged 1 stored inserts"));
}

#[test]
fn copy_of_a_sealed_source_records_its_predecessor() {
    let (deployment, primary) = Deployment::start_without_mirror(None);
    let (store, position) = (&deployment.store, put_row(&primary, &["seats", "1", "10"]).to_string());
    let has_predecessor =
        |url| store.runtime.block_on(store.open_client(url).get_object("predecessor")).unwrap().is_some();
    store.run_command(LIVE, &["restore", "--to", "s3://test/early"]).expect_exit_code(0);
    store
        .run_command(LIVE, &["restore", "--to", RESTORED, "--seal-source", "--position", &position])
        .expect_exit_code(0);
    store.run_command(LIVE, &["restore", "--to", "s3://test/late"]).expect_exit_code(0);
    assert_eq!(["s3://test/early", RESTORED, "s3://test/late"].map(has_predecessor), [false, true, true]);

    let arguments = ["seal", "--successor", "s3://test/early"];
    store.run_command("s3://test/late", &arguments).expect_exit_code(0);
    assert!(has_predecessor("s3://test/early"));
}

#[test]
fn forced_removal_marks_any_witness_that_it_reaches() {
    for reaches_third_bucket in [true, false] {
        let (deployment, primary) = Deployment::start(Some(WITNESS), "automatic");
        let (mut command, other_store) =
            (deployment.create_mirror_command(&primary.addresses, &["remove", "--force"]), Store::start());
        if !reaches_third_bucket {
            command.env("SLOTDB_WITNESS_ENDPOINT", other_store.emulator.get_endpoint());
        }
        Output::collect(&mut command, b"").expect_exit_code(0);
        deployment.store.run_command(MIRROR, &["promote"]).expect_exit_code(1).expect_error("has been removed");
        put_row(&primary, &["seats", "1", "10"]);
    }
}

#[test]
fn forced_removal_without_a_witness_leaves_no_second_database() {
    let ((deployment, primary), other_store) = (Deployment::start(Some(WITNESS), "automatic"), Store::start());
    let remove_mirror = || {
        let mut command = deployment.create_mirror_command(&primary.addresses, &["remove", "--force"]);
        Output::collect(command.env("SLOTDB_ENDPOINT", other_store.emulator.get_endpoint()), b"")
    };
    remove_mirror().expect_exit_code(1).expect_error("--mode async");
    run_client(&primary, &["mirror", "set", "--mode", "async"]);
    wait_until("the removal is refused since the nodes reach the mirror", || {
        remove_mirror().expect_exit_code(1).stderr.contains("the primary's nodes reach it")
    });
    deployment.cut_off_nodes("west");
    wait_until("the nodes report an error", || get_status(&primary)["error"].is_string());
    remove_mirror().expect_exit_code(0);
    deployment.store.run_command(MIRROR, &["promote", "--accept-loss"]).expect_error("has been removed");
    put_row(&primary, &["seats", "1", "10"]);
}

#[test]
fn synchronous_mirror_that_a_forced_removal_has_not_marked_is_not_promoted_beside_its_primary() {
    let ((deployment, primary), other_store) = (Deployment::start(None, "sync"), Store::start());
    deployment.cut_off_nodes("west");
    wait_until("the nodes report an error", || get_status(&primary)["error"].is_string());
    let mut command = deployment.create_mirror_command(&primary.addresses, &["remove", "--force"]);
    Output::collect(command.env("SLOTDB_ENDPOINT", other_store.emulator.get_endpoint()), b"").expect_exit_code(0);
    put_row(&primary, &["seats", "1", "10"]);
    deployment.store.run_command(MIRROR, &["promote"]).expect_exit_code(1).expect_error("has been removed");
    assert_eq!(deployment.read_witness_status(MIRROR), WitnessStatus::Attached);
}

#[test]
fn primary_stopped_is_refused_while_a_node_renews_the_lease_or_copies_the_log() {
    let (deployment, primary) = Deployment::start(None, "async");
    let is_done = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            deployment.store.runtime.block_on(async {
                let database = Database::connect([primary.addresses.clone()]).await.unwrap();
                while !is_done.load(Ordering::Relaxed) {
                    _ = database.transaction().put("seats", 1, vec![0]).commit().await;
                }
            })
        });
        let output = deployment.promote_without_primary(&["--primary-stopped"]);
        is_done.store(true, Ordering::Relaxed);
        output
    });
    output.expect_exit_code(1).expect_error("is copying its log");

    deployment.cut_off_nodes("west");
    let promote = || deployment.store.run_command(MIRROR, &["promote", "--accept-loss", "--primary-stopped"]);
    promote().expect_exit_code(1).expect_error("is renewing its lease");
    assert_eq!(deployment.read_witness_status(MIRROR), WitnessStatus::Attached);
    drop(primary);
    promote().expect_exit_code(0);
}

#[test]
fn forced_removal_does_not_revive_the_primary_of_a_promoted_mirror() {
    let (deployment, primary) = Deployment::start(None, "sync");
    deployment.cut_off_nodes("west");
    deployment.store.run_command(MIRROR, &["promote"]).expect_exit_code(0);
    let output = deployment.run_mirror_command(&primary.addresses, &["remove", "--force"]);
    output.expect_exit_code(1).expect_error("has been promoted");
    assert_ne!(put_briefly(&primary, "1").exit_code, Some(0));
}

#[test]
fn commands_with_the_wrong_token_change_nothing() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    run_init(directory.path()).expect_exit_code(0);
    let (node, endpoint) =
        (crate::security::start_node(&store.emulator, directory.path()), store.emulator.get_endpoint());
    let run_command = |token_name, arguments: &[&str]| {
        run_with_token(
            &node,
            directory.path(),
            token_name,
            &[&["mirror"], arguments, &["--endpoint", &endpoint]].concat(),
        )
    };
    let (add_arguments, mirror) = (["add", MIRROR, "--bucket", "s3://test/db"], store.open_client(MIRROR));
    let read_status = || store.runtime.block_on(read_witness(&mirror)).unwrap().map(|(witness, _)| witness.status);
    run_command("read-write", &add_arguments).expect_exit_code(1).expect_error("does not permit");
    assert_eq!(read_status(), None);
    run_command("admin", &add_arguments).expect_exit_code(0);
    for arguments in [&["remove"][..], &["remove", "--force"]] {
        run_command("read-write", arguments).expect_exit_code(1).expect_error("does not permit");
        assert_eq!(read_status(), Some(WitnessStatus::Attached));
    }
}

#[test]
fn change_of_the_mode_does_not_trust_an_outdated_node() {
    let (deployment, first) = Deployment::start(None, "sync");
    let outdated = deployment.start_node(LIVE, "outdated");
    put_row(&outdated, &["seats", "1", "10"]);
    deployment.store.emulator.add_fault(Fault::new(FaultKind::Refuse).with_client("outdated")).unwrap();
    drop(first);
    let leader = deployment.start_node(LIVE, NODE_CLIENT);
    wait_until("the new node leads", || put_briefly(&leader, "1").exit_code == Some(0));
    // The command selects one of its addresses at random.
    for _ in 0..8 {
        run_client(&leader, &["mirror", "set", "--mode", "async"]);
        assert_eq!(run_client(&outdated, &["mirror", "status", "--no-discovery"])[0]["mode"], "sync");
        let addresses = format!("{},{}", outdated.addresses, leader.addresses);
        deployment.run_mirror_command(&addresses, &["set", "--mode", "sync"]).expect_exit_code(0);
        assert_eq!(get_status(&leader)["mode"], "sync");
    }
}

#[test]
fn change_of_the_mode_during_an_outage_of_the_mirror_leaves_an_idle_primary_serving() {
    let (deployment, primary) = Deployment::start(None, "async");
    wait_until("the mirror has the whole log", || get_status(&primary)["lag_ms"] == 0);
    deployment.cut_off_nodes("west");
    let output = deployment.run_mirror_command(&primary.addresses, &["set", "--mode", "sync", "--timeout-ms", "5000"]);
    output.expect_exit_code(1).expect_error("does not follow");
    assert_eq!(get_status(&primary)["mode"], "async");
    put_row(&primary, &["seats", "1", "10"]);
}

/// Forwards to `address` until the client has sent `frame_count` frames, and from then on closes every connection.
/// Returns its own address, and whether it has closed one.
fn start_failing_proxy(store: &Store, address: String, frame_count: u64) -> (String, Arc<AtomicBool>) {
    let listener = store.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (own_address, has_failed) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicBool::new(false)));
    let task_has_failed = has_failed.clone();
    store.runtime.spawn(async move {
        let mut forwarded_count = 0;
        while let Ok((mut client, _)) = listener.accept().await {
            let mut node = tokio::net::TcpStream::connect(&address).await.unwrap();
            let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
                (client.split(), node.split());
            let forward_requests = async {
                while let Ok(byte_count) = client_reader.read_u32_le().await {
                    let mut body = vec![0; byte_count as usize];
                    _ = client_reader.read_exact(&mut body).await;
                    // Only a ping has one byte, and the number of pings varies.
                    if byte_count > 1 && forwarded_count == frame_count {
                        return task_has_failed.store(true, Ordering::Relaxed);
                    }
                    forwarded_count += u64::from(byte_count > 1);
                    _ = node_writer.write_all(&[&byte_count.to_le_bytes()[..], &body].concat()).await;
                }
            };
            tokio::select! {
                () = forward_requests => {}
                _ = tokio::io::copy(&mut node_reader, &mut client_writer) => {}
            }
        }
    });
    (own_address, has_failed)
}

/// Fails each request of a command in turn. Returns the exit statuses.
fn interrupt_command(start_deployment: impl Fn() -> (Deployment, Server), arguments: &[&str]) -> Vec<i32> {
    let (mut exit_codes, mut unchanged) = (Vec::new(), None);
    for frame_count in 1.. {
        let (deployment, primary) = unchanged.take().unwrap_or_else(&start_deployment);
        let read_state = || {
            let witness =
                deployment.store.runtime.block_on(read_witness(&deployment.store.open_client(MIRROR))).unwrap();
            let setting = deployment.read_setting(&primary).map(|setting| MirrorSetting { revision: 0, ..setting });
            (witness.map(|(witness, _)| witness), setting)
        };
        let (previous_state, (address, has_failed)) =
            (read_state(), start_failing_proxy(&deployment.store, primary.addresses.clone(), frame_count));
        let output =
            deployment.run_mirror_command(&address, &[arguments, &["--no-discovery", "--timeout-ms", "1000"]].concat());
        exit_codes.push(output.exit_code.unwrap());
        match output.exit_code {
            Some(0) => break,
            Some(1) => {
                assert_eq!(read_state(), previous_state, "after {frame_count} frames: {output:?}");
                unchanged = Some((deployment, primary));
            }
            _ => {
                let output = output.expect_exit_code(4);
                let repeated = deployment.run_mirror_command(&primary.addresses, arguments);
                assert!(
                    repeated.exit_code == Some(0) || repeated.stderr.contains("has no mirror"),
                    "{output:?}, then {repeated:?}"
                );
                put_row(&primary, &["seats", "1", "10"]);
            }
        }
        // On a busy machine the short timeout can end a command before the proxy does.
        if !has_failed.load(Ordering::Relaxed) && exit_codes.contains(&4) {
            break;
        }
    }
    exit_codes
}

#[test]
fn interrupted_addition_reports_whether_it_has_begun() {
    let exit_codes = interrupt_command(|| Deployment::start_without_mirror(None), &["add", MIRROR, "--bucket", LIVE]);
    assert!(exit_codes.contains(&1) && exit_codes.contains(&4), "{exit_codes:?}");
}

#[test]
fn interrupted_change_of_the_mode_reports_whether_it_has_begun() {
    let exit_codes = interrupt_command(|| Deployment::start(None, "async"), &["set", "--mode", "sync"]);
    assert!(exit_codes.contains(&1) && exit_codes.contains(&4), "{exit_codes:?}");
}

#[test]
fn interrupted_removal_reports_whether_it_has_begun() {
    let exit_codes = interrupt_command(|| Deployment::start(None, "sync"), &["remove"]);
    assert!(exit_codes.contains(&1) && exit_codes.contains(&4), "{exit_codes:?}");
}

#[test]
fn addition_waits_for_the_writes_during_its_first_copy() {
    let (deployment, primary) = Deployment::start_without_mirror(None);
    let (store, mirror) = (&deployment.store, deployment.store.open_client(MIRROR));
    store
        .emulator
        .add_fault(Fault::new(FaultKind::Refuse).with_bucket("west").with_key_substring("/checkpoints/"))
        .unwrap();
    let process =
        deployment.create_mirror_command(&primary.addresses, &deployment.list_add_arguments()).spawn().unwrap();
    wait_until("the first copy lacks only its checkpoint", || {
        store.runtime.block_on(mirror.get_object("database")).unwrap().is_some()
    });
    let position = put_row(&primary, &["seats", "1", "10"]);
    store.emulator.clear_faults();
    let result = Output::from(process.wait_with_output().unwrap()).expect_exit_code(0).parse_lines().remove(0);
    assert!(result["position"].as_u64() >= position.as_u64(), "{result} is before {position}");
}

#[test]
fn maximum_lag_holds_across_a_restart() {
    let (deployment, primary) = Deployment::start(Some(WITNESS), "async");
    run_client(&primary, &["mirror", "set", "--max-lag", "5s"]);
    deployment.cut_off_nodes("west");
    // The restarted node has only a checkpoint that is newer than the first write which the mirror lacks.
    let mut position = put_row(&primary, &["seats", "1", "10"]);
    while let Some(verdict) =
        primary.run_client(&[&["put", "seats", "1", "10", "--json"], &SHORT_TIMEOUT[..]].concat()).parse_lines().pop()
    {
        position = verdict["position"].clone();
    }
    deployment.store.wait_for_checkpoint(&position);
    drop(primary);
    let restarted = deployment.start_node(LIVE, NODE_CLIENT);
    assert_eq!(scan_values(&restarted, &["seats"]), json!([10]));
    put_briefly(&restarted, "2").expect_error("has not reached its mirror");
    deployment.store.emulator.clear_faults();
    put_row(&restarted, &["seats", "2", "20"]);
}

#[test]
fn maximum_lag_stops_the_writes_of_a_node_without_a_leader() {
    let ((deployment, leader), directory) = (Deployment::start(None, "async"), tempfile::tempdir().unwrap());
    let block_path = directory.path().join("block");
    let arguments =
        ["bench", "node", "--listen", "127.0.0.1:0", "--block-peers-while-exists", block_path.to_str().unwrap()];
    let follower = Server::start(&mut deployment.store.create_command(LIVE, &arguments));
    run_client(&leader, &["mirror", "set", "--max-lag", "1s"]);
    put_row(&follower, &["seats", "1", "10"]);
    // Its own state then has nothing that the mirror lacks.
    wait_until("the follower knows that the mirror has the whole log", || {
        run_client(&follower, &["mirror", "status", "--no-discovery"])[0]["lag_ms"] == 0
    });
    std::fs::write(block_path, "").unwrap();
    // Either node may lead afterwards.
    let find_detached_node = || {
        [&leader, &follower].into_iter().find(|node| {
            let output = node.run_client(&["status", "--no-discovery", "--json", "--sample-ms", "10"]);
            output.parse_lines()[0]["nodes"][0]["status"]["role"] == "Detached"
        })
    };
    wait_until("a node has been detached for longer than the maximum lag", || {
        find_detached_node().is_some() && {
            std::thread::sleep(Duration::from_secs(3));
            find_detached_node().is_some()
        }
    });
    let arguments = [&["put", "seats", "2", "20", "--no-discovery"], &SHORT_TIMEOUT[..]].concat();
    let output = find_detached_node().unwrap().run_client(&arguments);
    output.expect_exit_code(1).expect_error("no leader has told it");
}

#[test]
fn promotion_refuses_the_mirror_of_a_primary_with_another_successor() {
    let (deployment, _primary) = Deployment::start(None, "async");
    // As release 0.5.0 seals.
    let (store, seal) = (&deployment.store, slotdb_format::log::DatabaseSeal { successor: Some(RESTORED.to_owned()) });
    store.runtime.block_on(slotdb_backup::seal_database(&store.client, &seal)).unwrap();
    store.run_command(MIRROR, &["promote", "--accept-loss"]).expect_exit_code(1).expect_error(RESTORED);
}

#[test]
fn promotion_without_loss_writes_the_witness_once() {
    let (deployment, primary) = Deployment::start(None, "sync");
    drop(primary);
    let store = &deployment.store;
    let fault = Fault::new(FaultKind::Delay { delay_ms: 1 }).with_operation(slotdb_emulator::Operation::Put);
    let fault_id = store.emulator.add_fault(fault.with_key_substring("/witness")).unwrap();
    let run_promote = || store.run_command(MIRROR, &["promote", "--json"]).expect_exit_code(0).parse_lines().remove(0);
    let (first, second) = (run_promote(), run_promote());
    assert_eq!(store.emulator.get_fault_status(fault_id).unwrap().injected_count, 1);
    assert_eq!((&second["is_lossless"], &second["fork_position"]), (&json!(true), &first["fork_position"]));
    store.run_command(LIVE, &["lost-writes"]).expect_exit_code(0);
}

#[test]
fn late_revocation_of_a_deposed_leader_is_followed_by_a_new_synchronous_revision() {
    let (deployment, primary) = Deployment::start(Some(WITNESS), "automatic");
    let revoked = deployment.read_setting(&primary).unwrap();
    let third_bucket = deployment.store.open_client(WITNESS);
    deployment.store.runtime.block_on(revoke_settings(&third_bucket, revoked.mirror_id, revoked.revision)).unwrap();
    wait_until("the leader has logged a later synchronous setting", || {
        let setting = deployment.read_setting(&primary).unwrap();
        setting.mode == slotdb::model::MirrorMode::Sync && setting.revision > revoked.revision
    });
    put_row(&primary, &["seats", "1", "10"]);
    drop(primary);
    let mirror = deployment.start_node(MIRROR, "west");
    wait_until("the mirror's node has promoted it", || put_briefly(&mirror, "2").exit_code == Some(0));
    assert_eq!(scan_values(&mirror, &["seats"]), json!([10, 0]));
}
