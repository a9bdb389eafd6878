//! A node does not depend on the reader of its standard output.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use rustix::process::{Pid, Signal, kill_process};

use crate::identity::wait_until;
use crate::process::{Output, create_command};
use crate::security::run_init;

/// Kills the process if the test fails.
struct ChildGuard(std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::test]
async fn node_stops_on_sigterm_while_its_standard_output_is_full_or_closed() {
    for is_closed in [false, true] {
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0; 64]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let _reader = (!is_closed).then_some(reader);
        let mut command = create_command(&["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
        let mut child = ChildGuard(command.stdout(OwnedFd::from(writer)).spawn().unwrap());
        let mut log_lines = BufReader::new(child.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        let line = log_lines.find(|line| line.contains("starting the node")).unwrap();
        let port: u16 = line.rsplit_once("127.0.0.1:").unwrap().1.trim().parse().unwrap();
        let database = slotdb::Database::connect([format!("127.0.0.1:{port}")]).await.unwrap();
        wait_until("the node has started", async || database.get_status().await.unwrap().uptime_ms >= 1000).await;
        kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
        wait_until("the node has exited", async || child.0.try_wait().unwrap().is_some()).await;
        assert_eq!(child.0.wait().unwrap().code(), Some(0));
    }
}

#[test]
fn add_token_reports_a_token_that_it_cannot_print() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    let (reader, writer) = UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Both).unwrap();
    let mut command = create_command(&["security", "add-token"]);
    let output = Output::collect(command.arg(directory.path()).arg("shop").stdout(OwnedFd::from(writer)), b"");
    output.expect_exit_code(4).expect_error("cannot print it");
}

#[test]
fn init_succeeds_although_it_cannot_print_its_instructions() {
    let (directory, output) = (tempfile::tempdir().unwrap(), std::fs::File::create("/dev/full").unwrap());
    Output::collect(create_command(&["security", "init"]).arg(directory.path()).stdout(output), b"")
        .expect_exit_code(0);
    assert!(directory.path().join("admin.token").exists());
}
