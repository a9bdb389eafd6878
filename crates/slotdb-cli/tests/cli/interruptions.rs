//! A command of several steps exits with 1 only if it has changed nothing, and after 4 its repeat finishes it.
//!
//! A relay cuts the command off from its node after one more message in each run, so every step fails in turn, both
//! before the node has got its request and after.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use serde_json::json;
use slotdb::{ConnectOptions, Database, Error, KeyRange, Position, Row, Scan, TableInfo};

use crate::process::{Output, Server, create_command};
use crate::store::*;

/// Far more than any of the commands exchanges.
const MAX_MESSAGE_COUNT: usize = 1000;

#[derive(Debug, PartialEq)]
struct State {
    tables: Vec<(TableInfo, Vec<Row>)>,
    purge_position: Position,
}

impl State {
    async fn read(database: &Database) -> Self {
        let mut tables = Vec::new();
        for table in database.list_tables().await.unwrap() {
            let rows = database.scan(Scan::new(&table.name, KeyRange::all())).await.unwrap().rows;
            tables.push((table, rows));
        }
        Self { tables, purge_position: database.get_retention().await.unwrap().purge_position }
    }

    /// What does not depend on positions.
    fn list_keys(&self) -> Vec<(&TableInfo, Vec<&slotdb::Key>)> {
        Vec::from_iter(self.tables.iter().map(|(table, rows)| (table, Vec::from_iter(rows.iter().map(|row| &row.key)))))
    }
}

/// Returns the address of a relay to `node` that closes every connection after `message_count` reads in all.
fn start_relay(node: &Server, message_count: usize) -> String {
    let (listener, node_address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.addresses.clone());
    let (address, remaining_count) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(message_count)));
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&node_address) else { return };
            for (reader, writer) in [(&client, &server), (&server, &client)] {
                let (mut reader, mut writer) = (reader.try_clone().unwrap(), writer.try_clone().unwrap());
                let remaining_count = remaining_count.clone();
                std::thread::spawn(move || {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(byte_count @ 1..) = reader.read(&mut buffer)
                        && remaining_count
                            .fetch_update(Ordering::SeqCst, Ordering::SeqCst, |count| count.checked_sub(1))
                            .is_ok()
                        && writer.write_all(&buffer[..byte_count]).is_ok()
                    {}
                    _ = (reader.shutdown(Shutdown::Both), writer.shutdown(Shutdown::Both));
                });
            }
        }
    });
    address.to_string()
}

/// The circumstances of one call.
struct Call<'a> {
    store: &'a Store,
    directory: &'a Path,
    address: &'a str,
    timeout_ms: u64,
    /// The end of the log after the setup.
    position: Position,
}

impl Call<'_> {
    /// `POSITION` in `command_line` stands for `self.position`. Returns the exit status and the error.
    fn run_command(&self, command_line: &str) -> (i32, String) {
        let line = format!("{command_line} --nodes {} --no-discovery --timeout-ms {}", self.address, self.timeout_ms);
        let line = line.replace("POSITION", &self.position.to_string());
        let mut command = create_command(&Vec::from_iter(line.split_whitespace()));
        let output = Output::collect(command.current_dir(self.directory).env("SLOTDB_STATE_DIRECTORY", "state"), b"");
        (output.exit_code.unwrap(), output.stderr)
    }
}

/// Calls `run_call` on the table `orders` with three rows, each time after the commands `setup_lines`.
fn fail_each_step(setup_lines: &[&str], run_call: impl Fn(&Call<'_>) -> (i32, String)) {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    let node = store.start_node(LIVE, "100");
    let database = store.runtime.block_on(Database::connect([&node.addresses])).unwrap();
    let database = database.with_timeout(Duration::from_secs(60));
    let read_state = || store.runtime.block_on(State::read(&database));
    std::fs::write(directory.path().join("rows.csv"), "id,cents\n7,1\n8,2\n").unwrap();
    let reset_state = || {
        store.runtime.block_on(async {
            for table in database.list_tables().await.unwrap() {
                database.drop_table(&table.name).await.unwrap();
            }
            database.create_table("orders", Default::default()).await.unwrap();
            let rows = (1..=3).fold(database.transaction(), |rows, key| rows.put("orders", key, json!({"cents": key})));
            assert!(rows.commit().await.unwrap().is_committed());
        });
        setup_lines.iter().for_each(|line| drop(run_client(&node, &Vec::from_iter(line.split(' ')))));
        let (state, position) = (read_state(), database.get_last_position());
        let call =
            Call { store: &store, directory: directory.path(), address: &node.addresses, timeout_ms: 60_000, position };
        (state, call)
    };
    let finish_call = |call: &Call<'_>| {
        let (exit_code, error) = run_call(call);
        assert_eq!(exit_code, 0, "{error}");
    };
    finish_call(&reset_state().1);
    let (expected, mut exit_codes) = (read_state(), BTreeSet::new());
    for message_count in 0..MAX_MESSAGE_COUNT {
        let ((initial, call), address) = (reset_state(), start_relay(&node, message_count));
        let (exit_code, error) = run_call(&Call { address: &address, timeout_ms: 300, ..call });
        exit_codes.insert(exit_code);
        if exit_code == 1 {
            assert_eq!(read_state(), initial, "after {message_count} messages: {error}");
            continue;
        } else if exit_code != 0 {
            finish_call(&call);
        }
        assert_eq!(read_state().list_keys(), expected.list_keys(), "after {message_count} messages: {error}");
        if exit_code == 0 {
            break;
        }
    }
    assert_eq!(exit_codes, [0, 1, 4].into());
}

#[test]
fn open_subscription_reports_its_changes() {
    fail_each_step(&[], |call| call.run_command("open-subscription warehouse orders --start POSITION"));
}

/// The command then waits for the erasure, which takes too long to repeat for each step.
#[test]
fn start_of_a_purge_reports_its_changes() {
    fail_each_step(&["open-subscription warehouse orders", "create-table seats"], |call| {
        let timeout = Duration::from_millis(call.timeout_ms);
        let options = ConnectOptions { timeout, discover_nodes: false, ..ConnectOptions::default() };
        let start_purge =
            async { Database::connect_with_options([call.address], options).await?.start_purge(None).await };
        match call.store.runtime.block_on(start_purge) {
            Ok(_) => (0, String::new()),
            Err(error) => (if matches!(error, Error::OutcomeUnknown { .. }) { 4 } else { 1 }, error.to_string()),
        }
    });
}

#[test]
fn set_schema_reports_its_changes() {
    fail_each_step(&[], |call| call.run_command("set-schema orders cents:integer"));
}

#[test]
fn create_index_reports_its_changes() {
    fail_each_step(&[], |call| call.run_command("create-index orders by_cents cents"));
}

#[test]
fn import_reports_its_changes() {
    fail_each_step(&[], |call| call.run_command("import orders rows.csv --key id"));
}

#[test]
fn restore_table_reports_its_changes() {
    let setup_lines = ["create-index orders by_cents cents", "set-schema orders cents:integer"];
    fail_each_step(&setup_lines, |call| call.run_command("restore-table orders --as copy --at-position POSITION"));
}

#[test]
fn delete_range_in_batches_reports_its_changes() {
    fail_each_step(&[], |call| call.run_command("delete-range orders --prefix [] --batch-size 2"));
}
