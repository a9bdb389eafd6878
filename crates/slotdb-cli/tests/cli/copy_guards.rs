//! What the bucket commands and a starting node refuse, and that `verify` reports whatever stops a node.

use rustix::process::Signal;
use serde_json::json;
use slotdb_checkpoint::{CheckpointBucket, get_checkpoint_path, read_newest};
use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_format::codec::{ObjectKind, decode_object, encode_object};
use slotdb_format::ids::{CheckpointNumber, DatabaseId, IntentId, NodeId, Sequence, SlotNumber, WriterId};
use slotdb_format::log::Floor;
use slotdb_format::model::{self, Intent, MirrorSetting, Submission};
use slotdb_format::store::{InboxName, ObjectName};

use crate::process::{Output, create_command};
use crate::store::*;

const COPY: &str = "s3://test/copy";

fn assert_node_refused(store: &Store, message: &str) {
    let read_objects = || store.list_paths("").iter().map(|path| store.read_object(path)).collect::<Vec<_>>();
    let (objects, slot_paths) = (read_objects(), store.list_paths("log"));
    let mut node = store.create_command(LIVE, &["bench", "node"]).args(ISOLATION).spawn().unwrap();
    let node_cell = std::cell::RefCell::new(&mut node);
    let has_exited = || node_cell.borrow_mut().try_wait().unwrap().is_some();
    wait_until("the node exits or leads", || has_exited() || store.list_paths("log") != slot_paths);
    node.kill().unwrap();
    Output::from(node.wait_with_output().unwrap()).expect_error(message);
    assert_eq!(read_objects(), objects);
}

#[test]
fn a_destination_that_is_not_the_named_bucket_is_refused() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    for arguments in [&["backup"][..], &["restore", "--seal-source"]] {
        store.run_command(LIVE, &[arguments, &["--to", "memory"]].concat()).expect_error("invalid bucket URL");
    }
    // The emulator has no host names for buckets, so the endpoint names the bucket in its path.
    let endpoint = format!("{}/test", store.emulator.get_endpoint());
    let back_up = |arguments: &[&str]| {
        let mut command = create_command(&[&["backup", "--bucket", LIVE, "--endpoint", &endpoint], arguments].concat());
        Output::collect(command.env("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"), b"")
    };
    back_up(&["--to", "s3://backups/daily"]).expect_error("--to-endpoint");
    back_up(&["--to", COPY]).expect_exit_code(0);
    let other_endpoint = format!("{}/backups", store.emulator.get_endpoint());
    back_up(&["--to", "s3://backups/daily", "--to-endpoint", &other_endpoint]).expect_exit_code(0);
    store.run_command("s3://backups/daily", &["verify"]).expect_exit_code(0);
    run_client(&node, &["create-table", "seats"]);
}

#[test]
fn a_bucket_command_refuses_another_database_than_the_pinned_one() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    let summary = store.run_command(LIVE, &["restore", "--to", COPY, "--json"]).expect_exit_code(0).parse_lines();
    let run_pinned = |url, arguments| {
        let mut command = store.create_command(url, arguments);
        Output::collect(command.env("SLOTDB_DATABASE_ID", summary[0]["database_id"].as_str().unwrap()), b"")
    };
    let seal = &["seal", "--no-successor"][..];
    for arguments in [seal, &["restore", "--to", "s3://test/a", "--seal-source"], &["backup", "--to", "s3://test/b"]] {
        run_pinned(LIVE, arguments).expect_error("holds database");
    }
    run_pinned(COPY, seal).expect_exit_code(0);
    run_client(&node, &["create-table", "seats"]);
}

#[test]
fn a_cut_over_of_a_source_with_another_successor_says_how_to_continue() {
    let store = Store::start();
    run_client(&store.start_node(LIVE, "100"), &["create-table", "seats"]);
    store.run_command(LIVE, &["seal", "--successor", "s3://test/interrupted"]).expect_exit_code(0);
    store.run_command(LIVE, &["restore", "--to", COPY, "--seal-source"]).expect_error("without --seal-source");
    store.run_command(LIVE, &["restore", "--to", COPY]).expect_exit_code(0);
}

#[test]
fn a_cut_over_needs_no_request_after_its_last_put() {
    let store = Store::start();
    run_client(&store.start_node(LIVE, "100"), &["create-table", "seats"]);
    let hold_put = |key_substring: &str| {
        let fault = Fault::new(FaultKind::Hold).with_operation(Operation::Put).with_key_substring(key_substring);
        store.emulator.add_fault(fault).unwrap()
    };
    let wait_until_blocked = |fault_id| {
        wait_until("the PUT is held", || store.emulator.get_fault_status(fault_id).unwrap().blocked_count > 0);
    };
    let checkpoint_fault = hold_put("copy/checkpoints/");
    let command = store.create_command(LIVE, &["restore", "--to", COPY, "--seal-source", "--json"]).spawn().unwrap();
    wait_until_blocked(checkpoint_fault);
    let floor_fault = hold_put("copy/floor");
    store.emulator.remove_fault(checkpoint_fault).unwrap();
    wait_until_blocked(floor_fault);
    store.emulator.add_fault(Fault::new(FaultKind::SlowDown).with_operation(Operation::Get)).unwrap();
    store.emulator.remove_fault(floor_fault).unwrap();
    let summary = Output::from(command.wait_with_output().unwrap()).expect_exit_code(0).parse_lines().remove(0);

    store.emulator.clear_faults();
    store.run_command(COPY, &["verify", "--database-id", summary["database_id"].as_str().unwrap()]).expect_exit_code(0);
}

#[test]
fn a_backup_and_a_database_of_an_earlier_format_are_not_sealed() {
    let backup = Store::start();
    run_client(&backup.start_node(COPY, "100"), &["create-table", "seats"]);
    backup.run_command(COPY, &["backup", "--to", LIVE]).expect_exit_code(0);
    let earlier_stores = [1, 2].map(|format_version| {
        let (store, directory) = (Store::start(), get_fixture_directory(format_version));
        store.upload_directory(&directory, &directory);
        (store, "upgrade the nodes first")
    });
    for (store, message) in earlier_stores.into_iter().chain([(backup, "holds a backup")]) {
        let paths = store.list_paths("");
        store.run_command(LIVE, &["seal", "--no-successor"]).expect_error(message);
        store.run_command(LIVE, &["restore", "--to", "s3://test/new", "--seal-source"]).expect_error(message);
        assert_eq!(store.list_paths(""), paths);
    }
}

#[test]
fn a_restore_into_a_directory_bucket_is_refused_before_the_seal() {
    let store = Store::start();
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    for flags in [&[][..], &["--seal-source"]] {
        let arguments = [&["restore", "--to", "s3://next--az1--x-s3/live"], flags].concat();
        store.run_command(LIVE, &arguments).expect_exit_code(1).expect_error("is a directory bucket");
    }
    put_row(&node, &["seats", "1", "1"]);
}

#[test]
fn a_node_refuses_a_backup_of_an_earlier_format() {
    let (store, directory) = (Store::start(), get_fixture_directory(1).with_file_name("format-1-upgrade/backup"));
    store.upload_directory(&directory, &directory);
    assert_node_refused(&store, "holds a backup of format 1 or 2, or a restore of such a release");
}

#[test]
fn a_node_refuses_a_restored_copy_without_its_floor_or_its_id() {
    for (path, message) in [("floor", "object floor is missing"), ("database", "has not finished")] {
        let store = Store::start();
        run_client(&store.start_node(COPY, "100"), &["create-table", "seats"]);
        store.run_command(COPY, &["restore", "--to", LIVE]).expect_exit_code(0);
        store.runtime.block_on(store.client.delete_objects(vec![path.to_owned()])).unwrap();
        assert_node_refused(&store, message);
    }
}

#[test]
fn a_node_deletes_an_inbox_object_that_a_copy_has_only_reserved() {
    let store = Store::start();
    store.write_inbox_object(1, "a", json!(1));
    store.write_object(
        &store.list_paths("inbox")[0],
        encode_object(ObjectKind::Inbox, &Vec::<Submission>::new()).into(),
    );
    let node = store.start_node(LIVE, "100");
    store.wait_for_fold();
    run_client(&node, &["create-table", "seats"]);
}

#[test]
fn verify_names_each_kind_of_object_unless_a_node_works_without_it() {
    let original = Store::start();
    let mut node = original.start_node(LIVE, "100");
    run_client(&node, &["create-table", "orders", "--direct"]);
    run_client(&node, &["retire-writers"]);
    (1..3).for_each(|key| original.wait_for_checkpoint(&put_row(&node, &["orders", &key.to_string(), "1"])));
    node.stop(Signal::KILL);
    let mut node = original.start_node(LIVE, "600000");
    (3..5).for_each(|key| drop(put_row(&node, &["orders", &key.to_string(), "1"])));
    node.stop(Signal::KILL);
    original.write_inbox_object(1, "unfolded", json!(1));

    let newest = original.runtime.block_on(read_newest(&original.client)).unwrap().record;
    let mut paths = Vec::from(["database", "floor", "lease"].map(str::to_owned));
    paths.extend(["aborts", "inbox"].map(|directory| original.list_paths(directory).remove(0)));
    paths.extend([get_checkpoint_path(newest.number), newest.history.checkpoints.last().unwrap().to_path()]);
    paths.push(newest.engine.tables[0].to_string());
    paths.push(newest.history.archive.iter_roots().next().unwrap().name.to_string());
    paths.push(slotdb_format::store::ObjectName::Slot(newest.cursor.resume_slot).to_string());
    let objects = Vec::from_iter(original.list_paths("").into_iter().map(|path| (original.read_object(&path), path)));
    for (path, is_deleted) in paths.iter().flat_map(|path| [(path, false), (path, true)]) {
        let store = Store::start();
        for (mut bytes, object_path) in objects.iter().filter(|(_, other)| !is_deleted || other != path).cloned() {
            bytes[10] ^= u8::from(object_path == *path);
            store.write_object(&object_path, bytes);
        }
        let output = store.run_command(LIVE, &["verify"]);
        // The bucket then looks as it does in a database that never had the object.
        if is_deleted && ["lease", "aborts/", "inbox/"].iter().any(|prefix| path.starts_with(prefix)) {
            output.expect_exit_code(0);
            let node = store.start_node(LIVE, "100");
            put_row(&node, &["orders", "5", "1"]);
            assert_eq!(scan_values(&node, &["orders", "--start", "1", "--end", "9"]), json!([1, 1, 1, 1, 1]), "{path}");
        } else {
            let Output { stdout, stderr, .. } = output.expect_exit_code(1);
            assert!(stdout.contains(path) || stderr.contains(path), "{path}: {stdout}{stderr}");
        }
    }
}

#[test]
fn verify_prints_the_cause_of_damage_once() {
    let store = Store::start();
    store.start_node(LIVE, "100").stop(Signal::TERM);
    let floor = Floor { checkpoint_number: CheckpointNumber(1), ..Floor::default() };
    store.write_object("floor", floor.encode().into());
    store.write_object(&get_checkpoint_path(floor.checkpoint_number), Vec::new());
    let stderr = store.run_command(LIVE, &["verify"]).expect_exit_code(1).stderr;
    assert_eq!(stderr.matches("the data is truncated").count(), 1, "{stderr}");
}

#[test]
fn a_cut_over_with_a_damaged_floor_names_the_restore_that_succeeds() {
    let store = Store::start();
    let mut node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    store.wait_for_checkpoint(&put_row(&node, &["seats", "1", "1"]));
    put_row(&node, &["seats", "2", "2"]);
    node.stop(Signal::KILL);
    store.write_object("floor", Vec::new());
    store.run_command(LIVE, &["restore", "--to", COPY, "--seal-source"]).expect_error(
        "object floor cannot be read: the data is truncated; stop the nodes, and run `slotdb restore` without",
    );
    store.run_command(LIVE, &["restore", "--to", COPY]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node(COPY, "100"), &["seats"]), json!([1, 2]));
}

#[test]
fn a_command_warns_of_damage_but_not_of_retries() {
    let store = Store::start();
    run_client(&store.start_node(LIVE, "600000"), &["create-table", "seats"]);
    let run_backup = || store.run_command(LIVE, &["backup", "--to", COPY, "--incremental"]).expect_exit_code(0).stderr;
    store.emulator.add_fault(Fault::new(FaultKind::InternalError).with_count(1)).unwrap();
    assert_eq!([run_backup(), run_backup()], ["", ""]);

    store.wait_for_checkpoint(&put_row(&store.start_node(LIVE, "100"), &["seats", "1", "1"]));
    store.write_object("floor", Vec::new());
    let stderr = store.run_command(LIVE, &["restore", "--to", "s3://test/restored"]).expect_exit_code(0).stderr;
    assert!(stderr.contains("object floor cannot be read"), "{stderr:?}");
}

/// Under a new id, the database would ignore its mirror and its clients.
#[test]
fn a_database_without_its_id_gets_no_new_one_and_can_be_restored() {
    // The first slot shows the database, or the floor does.
    for has_checkpoint in [false, true] {
        let store = Store::start();
        let node = store.start_node(LIVE, if has_checkpoint { "100" } else { "600000" });
        run_client(&node, &["create-table", "seats"]);
        let position = put_row(&node, &["seats", "1", "1"]);
        if has_checkpoint {
            store.wait_for_checkpoint(&position);
            wait_until("the first slot is collected", || {
                put_row(&node, &["seats", "1", "1"]);
                !store.list_paths("log").contains(&ObjectName::Slot(SlotNumber(0)).to_string())
            });
        }
        wait_until("the node holds the lease", || store.list_paths("").contains(&"lease".to_owned()));
        drop(node);
        store.delete_object("database");
        assert_node_refused(&store, "object database is missing");
        for arguments in [&["verify"][..], &["restore", "--to", COPY, "--seal-source"]] {
            store
                .run_command(LIVE, arguments)
                .expect_exit_code(1)
                .expect_error("object database is missing; stop the nodes");
        }
        store.run_command(LIVE, &["restore", "--to", COPY]).expect_exit_code(0);
        assert_eq!(scan_values(&store.start_node(COPY, "100"), &["seats"]), json!([1]));
    }
}

#[test]
fn a_database_with_a_damaged_id_is_restored_unless_the_id_is_needed() {
    let store = Store::start();
    store.write_object("database", Vec::new());
    store.run_command(LIVE, &["restore", "--to", COPY]).expect_error("there is no database");
    store.runtime.block_on(store.client.delete_objects(vec!["database".to_owned()])).unwrap();
    let node = store.start_node(LIVE, "600000");
    run_client(&node, &["create-table", "seats"]);
    put_row(&node, &["seats", "1", "1"]);
    store.write_object("database", Vec::new());
    let database_id = DatabaseId(1).to_string();
    for arguments in [&["--seal-source"][..], &["--database-id", &database_id]] {
        store.run_command(LIVE, &[&["restore", "--to", COPY], arguments].concat()).expect_error(
            "object database cannot be read: the data is truncated; stop the nodes, and run `slotdb restore` without",
        );
    }
    store.run_command(LIVE, &["restore", "--to", COPY]).expect_exit_code(0);
    assert_eq!(scan_values(&store.start_node(COPY, "100"), &["seats"]), json!([1]));
}

#[test]
fn a_damaged_abort_list_fails_a_cut_over_before_its_copy() {
    let store = Store::start();
    run_client(&store.start_node(LIVE, "100"), &["create-table", "seats"]);
    let path = ObjectName::AbortList(0).to_string();
    store.write_object(&path, b"damaged".to_vec());
    store.run_command(LIVE, &["seal", "--no-successor"]).expect_exit_code(1).expect_error(&path);
    store.run_command(LIVE, &["restore", "--to", COPY, "--seal-source"]).expect_exit_code(1).expect_error(&path);
    store.run_command(LIVE, &["restore", "--to", COPY]).expect_exit_code(0);
}

#[test]
fn a_seal_that_fails_after_its_first_write_exits_with_4() {
    let store = Store::start();
    run_client(&store.start_node(LIVE, "100"), &["create-table", "seats"]);
    store.run_command(LIVE, &["seal", "--successor", &"x".repeat(2049)]).expect_exit_code(1);
    let fault = Fault::new(FaultKind::ErrorAfterApply).with_key_substring("live/log/");
    store.emulator.add_fault(fault).unwrap();
    store.run_command(LIVE, &["seal", "--no-successor"]).expect_exit_code(4).expect_error("may be sealed");
    store.emulator.clear_faults();
    store.run_command(LIVE, &["seal", "--no-successor"]).expect_exit_code(0);
    store.run_command(LIVE, &["seal", "--successor", COPY]).expect_exit_code(1);
}

#[test]
fn restored_copy_refuses_the_mirror_that_the_inbox_of_its_source_adds() {
    let (store, backup_url) = (Store::start(), "s3://test/backup");
    let node = store.start_node(LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    drop(node);
    let primary_id = decode_object(ObjectKind::Database, &store.read_object("database")).unwrap();
    let setting = MirrorSetting::new(primary_id, "s3://west/live".to_owned(), DatabaseId(7));
    let operation =
        model::Operation::SetMirror { mirror_id: setting.mirror_id, is_new: true, setting: Some(setting.into()) };
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
    let submission = Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
    let path = ObjectName::Inbox(InboxName { node_id: NodeId(1), number: 1 }).to_string();
    store.write_object(&path, encode_object(ObjectKind::Inbox, &vec![submission]).into());
    store.run_command(LIVE, &["backup", "--to", backup_url]).expect_exit_code(0);
    store.run_command(backup_url, &["restore", "--to", COPY]).expect_exit_code(0);

    let staging = store.start_node(COPY, "100");
    let client = store.open_client(COPY);
    wait_until("the copy has folded its inbox", || {
        store.runtime.block_on(futures::StreamExt::count(client.list_objects("inbox", None))) == 0
    });
    let output = staging.run_client(&["mirror", "status"]);
    assert!(!output.stdout.contains("s3://west/live"), "{}", output.stdout);
    let arguments = ["mirror", "add", "s3://west/staging", "--nodes", &staging.addresses];
    store.run_command(COPY, &arguments).expect_exit_code(0);
}
