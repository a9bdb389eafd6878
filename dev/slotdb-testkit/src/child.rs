//! Child processes that talk over pipes. None outlives its owner: each is killed on drop and, on Linux,
//! also when the parent is killed.

use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal};
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

pub struct ChildProcess {
    name: String,
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl ChildProcess {
    /// Call it on the main thread: the parent-death signal is tied to the thread that forks.
    pub fn spawn(name: String, command: std::process::Command) -> anyhow::Result<Self> {
        let mut command = Command::from(command);
        // In its own process group the child does not get the terminal's Ctrl-C, which the parent handles.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
        #[cfg(target_os = "linux")]
        request_kill_on_parent_death(&mut command);
        let mut child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let input = child.stdin.take().expect("standard input is piped");
        let output = BufReader::with_capacity(256, child.stdout.take().expect("standard output is piped")).lines();
        Ok(Self { name, child, input, output })
    }

    /// `None` once the process has been waited for.
    pub fn get_id(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.input.write_all(line.as_bytes()).await.with_context(|| format!("cannot write to {}", self.name))
    }

    /// Returns the rest of the next output line that starts with `prefix`.
    pub async fn wait_for_line(&mut self, prefix: &str, timeout: Duration) -> anyhow::Result<String> {
        let search = async {
            while let Some(line) = self.output.next_line().await? {
                if let Some(rest) = line.strip_prefix(prefix) {
                    return Ok(rest.to_owned());
                }
            }
            bail!("{} ended with {} before it printed {prefix:?}", self.name, self.child.wait().await?)
        };
        let result = tokio::time::timeout(timeout, search).await;
        result.with_context(|| format!("{} did not print {prefix:?} within {timeout:?}", self.name))?
    }

    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let id = self.get_id().and_then(|id| Pid::from_raw(id as i32));
        Ok(rustix::process::kill_process(id.with_context(|| format!("{} has exited", self.name))?, signal)?)
    }

    pub fn get_exit_status(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    pub async fn wait_for_exit(mut self, timeout: Duration) -> anyhow::Result<ExitStatus> {
        let result = tokio::time::timeout(timeout, self.child.wait()).await;
        Ok(result.with_context(|| format!("{} did not exit within {timeout:?}", self.name))??)
    }

    pub async fn kill(mut self) -> anyhow::Result<()> {
        Ok(self.child.kill().await?)
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn request_kill_on_parent_death(command: &mut Command) {
    let parent_id = rustix::process::getpid();
    let set_signal = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the call above.
        if rustix::process::getppid() == Some(parent_id) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls and neither allocates nor takes a lock.
    unsafe { command.pre_exec(set_signal) };
}
