//! The question before a command that cannot be undone. Only a terminal is asked, so unattended scripts never wait.

use std::io::IsTerminal;

use anyhow::ensure;

#[derive(clap::Args)]
pub struct ConfirmationArgs {
    /// Do not ask for confirmation. The command asks only if standard input is a terminal.
    #[arg(long, short)]
    yes: bool,
}

impl ConfirmationArgs {
    /// Fails unless `prompt` is answered with yes, or is not asked.
    pub async fn require_confirmation(&self, prompt: &str) -> anyhow::Result<()> {
        if self.yes || !std::io::stdin().is_terminal() {
            return Ok(());
        }
        eprint!("{prompt} [y/N] ");
        let answer = tokio::task::spawn_blocking(|| std::io::stdin().lines().next().transpose()).await??;
        let is_confirmed = answer.is_some_and(|answer| matches!(&*answer.trim().to_lowercase(), "y" | "yes"));
        ensure!(is_confirmed, "the command was not confirmed; nothing has changed");
        Ok(())
    }
}
