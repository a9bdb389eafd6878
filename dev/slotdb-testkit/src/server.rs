//! A process of `slotdb serve`, `slotdb bench node` or `slotdb dev`, with its output in files.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// What a server prints once it is ready. Each field is a list that commas separate.
pub struct ServerAddresses {
    pub addresses: String,
    /// Empty with `--no-http`.
    pub http_urls: String,
}

/// The process is killed on drop.
pub struct ServerProcess {
    child: Child,
    log_path: PathBuf,
}

impl ServerProcess {
    /// Standard error replaces the file at `log_path`, and standard output the one with the extension `out`.
    pub fn spawn(command: &mut Command, log_path: &Path) -> anyhow::Result<Self> {
        let create_file = |path: &Path| File::create(path).with_context(|| format!("cannot create {}", path.display()));
        command.stdout(create_file(&log_path.with_extension("out"))?).stderr(create_file(log_path)?);
        let child = command.stdin(Stdio::null()).spawn();
        let child = child.with_context(|| format!("cannot run {}", command.get_program().display()))?;
        Ok(Self { child, log_path: log_path.to_owned() })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn get_log_path(&self) -> &Path {
        &self.log_path
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.log_path).unwrap_or_default()).into_owned()
    }

    /// `None` until the server is ready.
    pub fn read_addresses(&self) -> Option<ServerAddresses> {
        let output = std::fs::read_to_string(self.log_path.with_extension("out")).ok()?;
        let find_line =
            |prefix| output.split_inclusive('\n').find_map(|line| line.strip_prefix(prefix)?.strip_suffix('\n'));
        let addresses = find_line("listening on ")?.to_owned();
        Some(ServerAddresses { addresses, http_urls: find_line("http on ").unwrap_or_default().to_owned() })
    }

    /// As [`Self::read_addresses`], but fails if the process has ended without becoming ready.
    pub fn poll_addresses(&mut self) -> anyhow::Result<Option<ServerAddresses>> {
        let is_running = self.get_exit_status()?.is_none();
        let addresses = self.read_addresses();
        ensure!(is_running || addresses.is_some(), "the server did not start: {}", self.read_log());
        Ok(addresses)
    }

    /// Does nothing if the process has ended, since another may have its id by now.
    pub fn send_signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        if self.get_exit_status()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// After SIGSTOP, the other threads keep running until the one that takes the signal is scheduled.
    pub fn wait_until_stopped(&self) -> anyhow::Result<()> {
        waitid(WaitId::Pid(Pid::from_child(&self.child)), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT)?;
        Ok(())
    }

    pub fn get_exit_status(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    pub fn wait_for_exit(&mut self) -> anyhow::Result<ExitStatus> {
        Ok(self.child.wait()?)
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
