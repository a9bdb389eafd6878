//! Command lines of `slotdb` that do not depend on the user's database and storage settings.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Context;

/// The emulator checks no signature.
pub const SECRET_ACCESS_KEY: &str = "dummy-secret-access-key";

pub fn get_running_binary() -> anyhow::Result<PathBuf> {
    let path = std::env::current_exe().context("cannot find the running binary")?;
    // On Linux the second path stays valid when a build replaces the binary during the run.
    Ok(if path.exists() { path } else { "/proc/self/exe".into() })
}

/// The process inherits no variable of AWS, and of slotdb's only `SLOTDB_LOG`.
pub fn create_command(binary: &Path) -> Command {
    let mut command = Command::new(binary);
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if ["AWS_", "SLOTDB_"].iter().any(|prefix| text.starts_with(prefix)) && text != "SLOTDB_LOG" {
            command.env_remove(&name);
        }
    }
    command
}

/// Runs a node that takes the flags of `slotdb serve` and those that inject faults.
///
/// That is `slotdb bench node`. A `binary` before version 0.3.0 has no such subcommand and takes both in `serve`.
pub fn create_node_command(binary: &Path) -> anyhow::Result<Command> {
    let is_running_binary = binary == get_running_binary()?;
    let has_bench_node = is_running_binary || {
        let mut help = create_command(binary);
        help.args(["bench", "node", "--help"]).stdout(Stdio::null()).stderr(Stdio::null());
        help.status().with_context(|| format!("cannot run {}", binary.display()))?.success()
    };
    let mut command = create_command(binary);
    command.args(if has_bench_node { &["bench", "node"][..] } else { &["serve"] });
    Ok(command)
}

/// The emulator's faults and counters select a client by its `access_key_id`.
pub fn set_credentials<'a>(command: &'a mut Command, access_key_id: &str) -> &'a mut Command {
    command.env("AWS_ACCESS_KEY_ID", access_key_id).env("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
}
