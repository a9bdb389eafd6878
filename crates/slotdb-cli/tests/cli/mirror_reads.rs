//! What a mirror's node serves, through each interface.
use std::io::{BufRead, BufReader};

use slotdb_emulator::{Fault, FaultKind};

use crate::access::add_token;
use crate::process::{Output, Server};
use crate::security::{run_init, run_with_token};
use crate::store::*;

const MIRROR: &str = "s3://west/db";

/// A node of the primary and one of its mirror.
fn start_nodes(store: &Store) -> [Server; 2] {
    let start_node = |url| Server::start(&mut store.create_command(url, &["bench", "node", "--listen", "127.0.0.1:0"]));
    let primary = start_node(LIVE);
    run_client(&primary, &["create-table", "seats"]);
    store.run_command(LIVE, &["mirror", "add", MIRROR, "--nodes", &primary.addresses]).expect_exit_code(0);
    [primary, start_node(MIRROR)]
}

/// Returns the status, and the body up to `end_text` or to its end.
fn send_get(store: &Store, node: &Server, path: &str, header: (&str, &str), end_text: &str) -> (u16, String) {
    store.runtime.block_on(async {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.get(format!("{}{path}", node.http_urls)).header(header.0, header.1);
        let (mut response, mut body) = (request.send().await.unwrap(), String::new());
        while !body.contains(end_text)
            && let Some(chunk) = response.chunk().await.unwrap()
        {
            body += std::str::from_utf8(&chunk).unwrap();
        }
        (response.status().as_u16(), body)
    })
}

#[test]
fn mirror_serves_an_http_watch_from_a_position() {
    let store = Store::start();
    let [primary, mirror] = start_nodes(&store);
    let after = put_row(&primary, &["seats", "1", "10"]).to_string();
    put_row(&primary, &["seats", "2", "\"second\""]);
    for (query, header) in [(format!("?after={after}"), ("accept", "*/*")), (String::new(), ("last-event-id", &*after))]
    {
        let path = format!("/v1/tables/seats/watch{query}");
        let (status, body) = send_get(&store, &mirror, &path, header, "second");
        assert!(status == 200 && body.contains("second"), "{status} {body}");
    }
}

#[test]
fn http_caller_with_the_id_of_the_primary_is_served_only_after_a_synchronous_promotion() {
    let store = Store::start();
    let [primary, mirror] = start_nodes(&store);
    run_client(&primary, &["mirror", "set", "--mode", "sync"]);
    put_row(&primary, &["seats", "1", "10"]);
    let status = run_client(&primary, &["status"]).remove(0);
    let get_status = |database_id: &str| {
        let path = "/v1/tables/seats/rows/1?consistency=stale&timeout_ms=60000";
        send_get(&store, &mirror, path, ("slotdb-database-id", database_id), "}").0
    };
    wait_until("the mirror's node has seat 1", || scan_values(&mirror, &["seats", "--stale"])[0] == 10);
    assert_eq!(get_status(status["database_id"].as_str().unwrap()), 421);
    store.run_command(MIRROR, &["promote"]).expect_exit_code(0);
    put_row(&mirror, &["seats", "2", "20"]);
    assert_eq!(get_status(status["database_id"].as_str().unwrap()), 200);
    assert_eq!(get_status(&"1".repeat(32)), 421);
}

#[test]
fn watch_command_on_a_mirror_continues_after_an_outage_and_needs_a_position() {
    let store = Store::start();
    let [primary, mirror] = start_nodes(&store);
    let after = put_row(&primary, &["seats", "1", "10"]).to_string();
    wait_until("the mirror's node has seat 1", || scan_values(&mirror, &["seats", "--stale"])[0] == 10);
    let arguments = ["watch", "seats", "--after", &after, "--limit", "1", "--timeout-ms", "1500"];
    let mut process = mirror.create_client_command(&arguments).spawn().unwrap();
    let mut messages = BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap);
    store.emulator.add_fault(Fault::new(FaultKind::Refuse).with_bucket("west")).unwrap();
    let is_waiting = messages.any(|message| message.contains("the watch waits"));
    store.emulator.clear_faults();
    put_row(&primary, &["seats", "2", "\"second\""]);
    let process = std::cell::RefCell::new(process);
    wait_until("the command has ended", || process.borrow_mut().try_wait().unwrap().is_some());
    let output = Output::from(process.into_inner().wait_with_output().unwrap());
    assert!(is_waiting && output.stdout.contains("second"), "{output:?} {:?}", Vec::from_iter(messages));

    mirror.run_client(&["watch", "seats", "--timeout-ms", "1500"]).expect_error("pass --after");
}

#[test]
fn named_token_reads_and_watches_a_mirror_within_its_rights() {
    let (store, directory) = (Store::start(), tempfile::tempdir().unwrap());
    run_init(directory.path()).expect_exit_code(0);
    add_token(directory.path(), &["reports", "--allow", "seats=read"]);
    store.emulator.set_clock_offset_ms(1000).unwrap();
    let start_node = |url| {
        // The log time of an entry from before a grant can then be later than the grant.
        let clock_offset = if url == LIVE { "--clock-offset-ms=1900" } else { "--clock-offset-ms=0" };
        let mut command = store.create_command(url, &["bench", "node", clock_offset, "--listen", "127.0.0.1:0"]);
        Server::start(command.arg("--security-directory").arg(directory.path()))
    };
    let primary = start_node(LIVE);
    let run_as_admin =
        |arguments: &[&str]| run_with_token(&primary, directory.path(), "admin", arguments).expect_exit_code(0);
    let put_seat = || {
        run_as_admin(&["create-table", "seats"]);
        run_as_admin(&["put", "seats", "1", "\"sold\"", "--json"]).parse_lines()[0]["position"].as_u64().unwrap()
    };
    run_as_admin(&["mirror", "add", MIRROR, "--bucket", LIVE, "--endpoint", &store.emulator.get_endpoint()]);
    // A mirror serves a token only after an entry that follows its grant by the permitted clock skew.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let dropped_position = put_seat().to_string();
    run_as_admin(&["drop-table", "seats", "--yes"]);
    let (position, mirror) = (put_seat(), start_node(MIRROR));

    let run_as_reports = |arguments: &[&str]| run_with_token(&mirror, directory.path(), "reports", arguments);
    for arguments in [
        &["get", "seats", "1", "--at-position", &position.to_string()][..],
        &["get", "seats", "1", "--stale"],
        &["watch", "seats", "--after", &(position - 1).to_string(), "--limit", "1"],
    ] {
        assert!(run_as_reports(arguments).expect_exit_code(0).stdout.contains("sold"), "{arguments:?}");
    }
    run_as_reports(&["get", "seats", "1", "--at-position", &dropped_position]).expect_error("was dropped");
    run_as_reports(&["get", "seats", "1", "--local", "--timeout-ms", "1500"]).expect_error("serves a mirror");

    // The mirror then has an entry from just before the grant, and lacks a drop between the two.
    let position = run_as_admin(&["put", "seats", "2", "\"new\"", "--json"]).parse_lines()[0]["position"].to_string();
    run_as_reports(&["get", "seats", "2", "--at-position", &position]).expect_exit_code(0);
    let fault = Fault::new(FaultKind::Refuse).with_bucket("west").with_key_substring("/log/");
    store.emulator.add_fault(fault.with_operation(slotdb_emulator::Operation::Put)).unwrap();
    run_as_admin(&["drop-table", "seats", "--yes"]);
    run_as_admin(&["create-table", "seats"]);
    add_token(directory.path(), &["partner", "--allow", "seats=read"]);
    let get_seat = |node: &Server| {
        run_with_token(node, directory.path(), "partner", &["get", "seats", "1", "--stale", "--timeout-ms", "1500"])
    };
    for node in [&mirror, &start_node(MIRROR)] {
        wait_until("the node has refused the token for its age", || {
            let output = get_seat(node);
            assert_eq!(output.stdout, "");
            output.stderr.contains("after the token was issued")
        });
    }
    store.emulator.clear_faults();
    wait_until("the mirror serves the token", || {
        run_as_admin(&["put", "seats", "1", "\"free\""]);
        get_seat(&mirror).stdout.contains("free")
    });
}

#[test]
fn watch_from_a_position_that_the_mirror_lacks_waits_for_it() {
    let store = Store::start();
    let [primary, mirror] = start_nodes(&store);
    scan_values(&mirror, &["seats", "--stale"]);
    let fault = Fault::new(FaultKind::Refuse).with_bucket("west").with_key_substring("/log/");
    store.emulator.add_fault(fault.with_operation(slotdb_emulator::Operation::Put)).unwrap();
    let after = slotdb::Position(put_row(&primary, &["seats", "1", "10"]).as_u64().unwrap());
    let position = put_row(&primary, &["seats", "2", "20"]);
    store.runtime.block_on(async {
        let database = slotdb::Database::connect([mirror.addresses.clone()]).await.unwrap();
        let open_watch = |timeout_s| {
            database.with_timeout(std::time::Duration::from_secs(timeout_s)).watch(
                "seats",
                slotdb::KeyRange::all(),
                after,
            )
        };
        let result = open_watch(2).next_change_set().await;
        assert!(matches!(result, Err(slotdb::Error::Refused(_))), "{result:?}");
        store.emulator.clear_faults();
        assert_eq!(open_watch(60).next_change_set().await.unwrap().position.0, position);
    });
}
