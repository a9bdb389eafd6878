//! Starts `slotdb` with a clean environment and dummy credentials.

use std::io::Write;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
pub use slotdb_testkit::SECRET_ACCESS_KEY;
use slotdb_testkit::{ServerAddresses, ServerProcess, Signal, set_credentials};
use tokio::net::TcpSocket;

const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_slotdb"));
    command.args(arguments).env_clear().stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    set_credentials(&mut command, "dummy");
    command.env("SLOTDB_TIMEOUT_MS", "60000");
    command
}

#[derive(Debug)]
pub struct Output {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }
}

impl Output {
    pub fn collect(command: &mut Command, input: &[u8]) -> Self {
        let mut child = command.spawn().unwrap();
        // The command may exit before it has read all its input.
        let _ = child.stdin.take().unwrap().write_all(input);
        child.wait_with_output().unwrap().into()
    }

    #[track_caller]
    pub fn expect_exit_code(self, exit_code: i32) -> Self {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        self
    }

    #[track_caller]
    pub fn expect_error(self, message: &str) {
        assert!(self.exit_code != Some(0) && self.stderr.contains(message), "expected {message:?} in {self:?}");
    }

    pub fn parse_lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// A `serve` or `dev` process, which is killed on drop.
pub struct Server {
    process: Mutex<ServerProcess>,
    _log_directory: tempfile::TempDir,
    reserved_port: Option<TcpSocket>,
    /// What follows `listening on`.
    pub addresses: String,
    /// What follows `http on`.
    pub http_urls: String,
}

impl Server {
    pub fn start(command: &mut Command) -> Self {
        let log_directory = tempfile::tempdir().unwrap();
        let mut process = ServerProcess::spawn(command, &log_directory.path().join("server.log")).unwrap();
        loop {
            if let Some(ServerAddresses { addresses, http_urls }) = process.poll_addresses().unwrap() {
                let process = Mutex::new(process);
                return Self { process, _log_directory: log_directory, reserved_port: None, addresses, http_urls };
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn start_dev(data_directory: &std::path::Path) -> Self {
        Self::start(create_command(&["dev", "--port", "0"]).env("SLOTDB_DATA_DIRECTORY", data_directory))
    }

    pub fn create_client_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("SLOTDB_NODES", &self.addresses);
        command
    }

    pub fn run_client(&self, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_client_command(arguments), b"")
    }

    #[cfg(target_os = "linux")]
    pub fn count_descriptors(&self) -> usize {
        std::fs::read_dir(format!("/proc/{}/fd", self.process.lock().get_id())).unwrap().count()
    }

    /// The nice level of each thread whose name starts with `name_prefix`.
    #[cfg(target_os = "linux")]
    pub fn list_nice_levels(&self, name_prefix: &str) -> Vec<i32> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.process.lock().get_id())).unwrap();
        let parse_level = |text: String| {
            let (name, fields) = text.split_once('(')?.1.rsplit_once(')')?;
            fields.split_whitespace().nth(16).filter(|_| name.starts_with(name_prefix))?.parse().ok()
        };
        threads
            .filter_map(|thread| parse_level(std::fs::read_to_string(thread.ok()?.path().join("stat")).ok()?))
            .collect()
    }

    pub fn send_signal(&self, signal: Signal) {
        let mut process = self.process.lock();
        process.send_signal(signal).unwrap();
        if signal == Signal::STOP {
            process.wait_until_stopped().unwrap();
        }
    }

    /// The port then refuses connections, and Linux assigns it to no other test. A server can still bind it by number.
    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        let status = self.process.get_mut().wait_for_exit().unwrap();
        if cfg!(target_os = "linux")
            && let Ok(address) = self.addresses.parse()
        {
            let socket = TcpSocket::new_v4().unwrap();
            self.reserved_port =
                socket.set_reuseaddr(true).and_then(|()| socket.bind(address)).is_ok().then_some(socket);
        }
        status
    }

    pub fn read_log(&mut self) -> String {
        self.process.get_mut().read_log()
    }
}
