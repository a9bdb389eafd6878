//! A command writes only to the database and table that it started with, and deletes only what was named.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Child;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::json;
use slotdb_emulator::{Fault, FaultKind};

use crate::process::{Output, Server};
use crate::store::{self, Store, put_row, run_client, scan_values, wait_until};
use crate::transfer::Fixture;

const ROW_COUNT: usize = 100_000;

fn start_with_rows() -> (Fixture, u64) {
    let fixture = Fixture::start(&["t"]);
    fixture.write_numbered_rows(ROW_COUNT);
    fixture.run_command("import t rows.jsonl --key id").expect_exit_code(0);
    let position = fixture.run_command("create-table other --json").parse_lines()[0]["position"].as_u64().unwrap();
    (fixture, position)
}

fn stop_process(process: &Child) {
    kill_process(Pid::from_child(process), Signal::STOP).unwrap();
    waitid(WaitId::Pid(Pid::from_child(process)), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT).unwrap();
}

/// Suspends `command` once `table` has changed after `position`, and resumes it after `while_suspended`.
fn suspend_command(
    fixture: &Fixture,
    command: Child,
    (table, position): (&str, u64),
    while_suspended: impl FnOnce(),
) -> Output {
    let watch = format!("watch {table} --after {position} --limit 1");
    wait_until("the table exists", || fixture.run_command(&watch).exit_code == Some(0));
    stop_process(&command);
    while_suspended();
    kill_process(Pid::from_child(&command), Signal::CONT).unwrap();
    command.wait_with_output().unwrap().into()
}

#[test]
fn import_and_restore_table_write_nothing_into_a_later_table() {
    let (fixture, position) = start_with_rows();
    for (table, command_line) in [
        ("other", "import other rows.jsonl --key id --concurrency 1".to_owned()),
        ("copy", format!("restore-table t --as copy --at-position {position} --concurrency 1")),
    ] {
        let command = fixture.create_command(&command_line).spawn().unwrap();
        let output = suspend_command(&fixture, command, (table, position), || fixture.recreate_table(table));
        assert_eq!(fixture.export_table(table).stdout.lines().count(), 0, "{command_line}");
        output.expect_exit_code(4).expect_error("was dropped and created again");
    }
}

#[test]
fn restore_table_creates_no_index_on_a_later_table() {
    const INDEX: &str = "by_seat_number";
    let fixture = Fixture::start(&["t"]);
    fixture.run_command(&format!("create-index t {INDEX} n --unique")).expect_exit_code(0);
    let position = fixture.run_command("put t 1 {} --json").parse_lines()[0]["position"].clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let command_line =
        format!("restore-table t --as copy --at-position {position} --nodes {}", listener.local_addr().unwrap());
    let command = fixture.create_command(&command_line).spawn().unwrap();
    let node_address = fixture.server.addresses.split(',').next().unwrap();

    // Forwards the requests, and replaces the table just before the first that names the index.
    let (mut client, mut node) = (listener.accept().unwrap().0, TcpStream::connect(node_address).unwrap());
    let (mut client_writer, mut node_reader) = (client.try_clone().unwrap(), node.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut node_reader, &mut client_writer));
    let (mut buffer, mut requests, mut is_replaced) = ([0; 4096], String::new(), false);
    while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
        requests += &String::from_utf8_lossy(&buffer[..byte_count]);
        if !is_replaced && requests.contains(INDEX) {
            fixture.recreate_table("copy");
            is_replaced = true;
        }
        node.write_all(&buffer[..byte_count]).unwrap();
    }
    let output = Output::from(command.wait_with_output().unwrap());
    let tables = fixture.run_command("tables --json").parse_lines();
    assert_eq!(tables.iter().find(|table| table["name"] == "copy").unwrap()["indexes"], json!([]));
    output.expect_exit_code(4).expect_error("was dropped and created again");
}

#[test]
fn batched_deletion_removes_nothing_from_a_later_table() {
    let (fixture, position) = start_with_rows();
    let command = fixture.create_command("delete-range t --start 0 --batch-size 2").spawn().unwrap();
    let output = suspend_command(&fixture, command, ("t", position), || {
        fixture.recreate_table("t");
        fixture.run_command("put t 99999 1").expect_exit_code(0);
    });
    fixture.run_command("get t 99999").expect_exit_code(0);
    output.expect_error("was dropped and created again");
}

#[test]
fn import_into_another_database_keeps_the_progress_of_an_interrupted_one() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1 --json";
    let (live, staging) = (Fixture::start(&["t"]), Fixture::start(&["t"]));
    live.write_numbered_rows(3000);
    live.run_command("put t 2000 0").expect_exit_code(0);
    live.run_command(IMPORT).expect_error("already has a row [2000]");
    live.run_command("put t 7 \"sold\"").expect_exit_code(0);
    let run_replace = |options: &str| {
        let output = live.run_command(&format!("{IMPORT} --replace {options}")).expect_exit_code(0);
        output.parse_lines()[0]["resumed_count"].clone()
    };
    for options in ["", "--restart"] {
        assert_eq!(run_replace(&format!("--nodes {} {options}", staging.server.addresses)), 0);
    }
    // No copy exists, so the manual permits this.
    let paths = std::fs::read_dir(live.directory.path().join("state")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some()).for_each(|path| std::fs::remove_file(path).unwrap());
    assert_eq!(run_replace(""), 2000);
    assert_eq!(live.run_command("get t 7 --json").parse_lines()[0]["value"], "sold");
    assert_eq!(live.list_state_extensions(), ["archive"]);
}

#[test]
fn ambiguous_bound_deletes_nothing() {
    let fixture = Fixture::start(&["t"]);
    for key in ["1", "30000", "2027-01-01", "2027-02-01", "\"3e4\""] {
        fixture.run_command(&format!("put t {key} 0")).expect_exit_code(0);
    }
    let delete_range =
        |bounds: &[&str]| fixture.server.run_client(&[&["delete-range", "t", "--json"], bounds].concat());
    for bound in ["30000.0", "", "030000", "3e4", "+30000", "30000\r", " 30000", "30,000", "None", "true", "NaN"] {
        for flag in ["--start", "--end", "--prefix"] {
            delete_range(&[flag, bound]).expect_exit_code(2).expect_error("ambiguous");
        }
    }
    for bound in ["2000,A", "(2000,)", "2000L", "$START"] {
        delete_range(&["--start", bound]).expect_exit_code(1).expect_error("row [30000] would be deleted too");
    }
    delete_range(&["--end", "2027"]).expect_exit_code(1).expect_error("row [\"2027-01-01\"] would be deleted too");
    for bounds in [&["--prefix", "\"3e4\""][..], &["--end", "2027-01-15"], &["--start", "30000"]] {
        assert_eq!(delete_range(bounds).parse_lines()[0]["deleted"], 1, "{bounds:?}");
    }
    assert_eq!(fixture.export_table("t").stdout.lines().count(), 2);
}

#[test]
fn restore_table_adopts_only_the_table_that_its_killed_run_created() {
    let store = Store::start();
    let node = store.start_node(store::LIVE, "100");
    run_client(&node, &["create-table", "seats"]);
    let position = put_row(&node, &["seats", "1", "7"]).to_string();
    let arguments = ["restore-table", "seats", "--as", "copy", "--at-position", &position];
    let hold_log = || store.emulator.add_fault(Fault::new(FaultKind::Hold).with_key_substring("/log/0")).unwrap();
    let mut fault_id = hold_log();
    let mut first_run = node.create_client_command(&arguments).spawn().unwrap();
    // Lets one commit pass at a time, until the one that creates the table.
    loop {
        wait_until("a slot is held", || store.emulator.get_fault_status(fault_id).unwrap().blocked_count > 0);
        stop_process(&first_run);
        store.emulator.clear_faults();
        put_row(&node, &["seats", "2", "0"]);
        if run_client(&node, &["tables"]).len() == 2 {
            break;
        }
        fault_id = hold_log();
        kill_process(Pid::from_child(&first_run), Signal::CONT).unwrap();
    }
    first_run.kill().and_then(|()| first_run.wait()).unwrap();
    run_client(&node, &arguments);
    assert_eq!(scan_values(&node, &["copy"]), json!([7]));

    run_client(&node, &["drop-table", "copy"]);
    run_client(&node, &["create-table", "copy"]);
    node.run_client(&arguments).expect_error("exists, and is not a copy");
}

#[test]
fn import_that_a_successor_finished_is_not_resumed_in_a_later_copy() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    let rows: String = (0..3000).map(|id| format!("{{\"id\":{id}}}\n")).collect();
    let run_import = |node: &Server| {
        let mut command =
            node.create_client_command(&["import", "t", "-", "--key", "id", "--concurrency", "1", "--json"]);
        Output::collect(command.env("SLOTDB_STATE_DIRECTORY", directory.path()), rows.as_bytes())
    };
    let copy_database = |source: &str, destination: &str| {
        store.run_command(source, &["restore", "--to", destination]).expect_exit_code(0);
        store.start_node(destination, "100")
    };
    let node = store.start_node(store::LIVE, "100");
    run_client(&node, &["create-table", "t"]);
    put_row(&node, &["t", "2000", "0"]);
    run_import(&node).expect_error("already has a row [2000]");
    let node = copy_database(store::LIVE, "s3://test/second");
    run_client(&node, &["delete", "t", "2000"]);
    assert_eq!(run_import(&node).expect_exit_code(0).parse_lines()[0]["resumed_count"], 2000);
    run_client(&node, &["delete-range", "t", "--start", "0"]);
    let node = copy_database("s3://test/second", "s3://test/third");
    assert_eq!(run_import(&node).expect_exit_code(0).parse_lines()[0]["imported_count"], 3000);
}

#[test]
fn import_replaces_large_indexed_rows_in_parts_and_repeats_none() {
    const IMPORT: &str = "import t - --key id --replace --json";
    let fixture = Fixture::start(&["t"]);
    fixture.run_command("create-index t by_seat seat --unique").expect_exit_code(0);
    let create_rows = |first_seat: u32, map: &str| -> String {
        (0..100).map(|id| json!({"id": id, "seat": first_seat + id, "map": map}).to_string() + "\n").collect()
    };
    fixture.run_with_input(IMPORT, create_rows(0, &"x".repeat(400_000)).as_bytes()).expect_exit_code(0);
    let run_import = || fixture.run_with_input(IMPORT, create_rows(1000, "new").as_bytes());
    let put_seat =
        |key: u32, seat: u32| fixture.run_command(&format!("put t {key} {{\"seat\":{seat}}}")).expect_exit_code(0);
    // Two runs stop within the only batch.
    for seat in [1040, 1070] {
        put_seat(500, seat);
        run_import().expect_error("as row [500]");
        put_seat(seat - 1020, seat + 1000);
    }
    put_seat(500, 500);
    let summary = run_import().expect_exit_code(0).parse_lines().remove(0);
    assert_eq!([&summary["resumed_count"], &summary["imported_count"]], [64, 36]);
    let rows = fixture.export_table("t").parse_lines();
    let seats = Vec::from_iter(rows.iter().map(|row| row["value"]["seat"].as_u64().unwrap()));
    let expected = (0..100).map(|id| if [20, 50].contains(&id) { id + 2020 } else { id + 1000 });
    assert_eq!(seats, Vec::from_iter(expected.chain([500])));
}
