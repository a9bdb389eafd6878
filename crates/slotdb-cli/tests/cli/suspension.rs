//! Nodes on a machine that resumes from a suspension.

use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use slotdb_emulator::{Fault, FaultKind};

use crate::process::Server;
use crate::store::*;

const SUSPENSION_MS: i64 = 3_600_000;

/// Once the file `RESUMED_FILE` exists, the clocks that count a suspension are an hour ahead of the others.
const LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *reading) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int is_shifted = (clock_id == CLOCK_BOOTTIME || clock_id == CLOCK_REALTIME) && access(RESUMED_FILE, F_OK) == 0;
    int status = read_clock(clock_id, reading);
    if (status == 0 && is_shifted) reading->tv_sec += 3600;
    return status;
}
"#;

struct SuspendableNode {
    node: Server,
    resumed_path: PathBuf,
    _directory: tempfile::TempDir,
}

impl SuspendableNode {
    fn start(store: &Store) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [source_path, library_path, resumed_path] =
            ["clock.c", "clock.so", "resumed"].map(|name| directory.path().join(name));
        std::fs::write(&source_path, LIBRARY_SOURCE).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", &format!("-DRESUMED_FILE={resumed_path:?}"), "-o"]);
        assert!(compiler.args([&library_path, &source_path]).arg("-ldl").status().unwrap().success());
        let mut command = store.create_command(LIVE, &["bench", "node"]);
        let node = Server::start(command.args(ISOLATION).env("LD_PRELOAD", library_path));
        run_client(&node, &["create-table", "seats"]);
        Self { node, resumed_path, _directory: directory }
    }

    /// `on_suspension` runs while the node is stopped.
    fn suspend_and_resume(&self, store: &Store, on_suspension: impl FnOnce()) {
        self.node.send_signal(Signal::STOP);
        std::fs::write(&self.resumed_path, "").unwrap();
        store.emulator.set_clock_offset_ms(SUSPENSION_MS).unwrap();
        on_suspension();
        self.node.send_signal(Signal::CONT);
    }
}

/// The node can neither renew its lease nor read an object, so only a commit shows it the store's clock.
#[test]
fn ttl_starts_after_the_suspension() {
    let store = Store::start();
    let machine = SuspendableNode::start(&store);
    machine.suspend_and_resume(&store, || {
        store.emulator.add_fault(Fault::new(FaultKind::InternalError).with_key_substring("/lease")).unwrap();
    });
    let sent_at = slotdb_store::read_wall_clock().add_offset_ms(SUSPENSION_MS);
    put_row(&machine.node, &["seats", "1", "1", "--ttl-ms", "600000"]);
    let expires_at_ms = run_client(&machine.node, &["get", "seats", "1"])[0]["expires_at_ms"].as_u64().unwrap();
    assert!(expires_at_ms + 100 >= sent_at.0 + 600_000, "expires_at_ms is {expires_at_ms}, sent_at is {sent_at:?}");
}

/// A purge may have finished during the suspension.
#[test]
fn resumed_node_serves_neither_the_past_nor_a_local_read_before_it_is_current() {
    let store = Store::start();
    let machine = SuspendableNode::start(&store);
    let position = put_row(&machine.node, &["seats", "1", "1"]).to_string();
    run_client(&machine.node, &["delete", "seats", "1"]);
    machine.suspend_and_resume(&store, || _ = store.emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap());
    for arguments in [&["--at-position", &position][..], &["--local"]] {
        let output = machine.node.run_client(&[&["get", "seats", "1", "--timeout-ms", "3000"], arguments].concat());
        assert!(output.stdout.is_empty() && output.stderr.contains("cannot confirm"), "{arguments:?}: {output:?}");
    }
}
