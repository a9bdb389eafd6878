//! `slotdb mirror`: the commands that add, change and remove the mirror of a running database.
//!
//! Each checks its token and its preconditions before its first effect, reports a later failure as incomplete, and
//! succeeds only after a commit of its own, since the status of one node may be of any age.
mod access;
mod add;
mod detachment;
mod remove;
mod set;
mod setting;
mod status;

use std::process::ExitCode;

pub use self::access::{MirrorAccessArgs, WitnessAccessArgs, parse_endpoint};
pub use self::detachment::{Detachment, PromotedMirror};
pub use self::status::wait_for_mirror_erasure;
use crate::data::Invocation;
use crate::logging::start_maintenance_logging;

#[derive(clap::Subcommand)]
pub enum MirrorCommand {
    /// Copy the database into an empty prefix, and make the leader copy each later commit there.
    Add(Invocation<add::AddArgs>),
    /// Change whether answers wait for the mirror, or how far it may lag.
    Set(Invocation<set::SetArgs>),
    /// Stop copying. The mirror's prefix stays, and can no longer be promoted.
    Remove(Invocation<remove::RemoveArgs>),
    /// Show the mirror's position and lag.
    Status(Invocation<crate::data::NoArgs>),
}

pub fn run_mirror_command(command: MirrorCommand) -> anyhow::Result<ExitCode> {
    start_maintenance_logging()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            MirrorCommand::Add(invocation) => invocation.run_write(add::add_mirror).await,
            MirrorCommand::Set(invocation) => invocation.run_write(set::change_setting).await,
            MirrorCommand::Remove(invocation) => invocation.run_write(remove::remove_mirror).await,
            MirrorCommand::Status(invocation) => invocation.run(status::show_status).await,
        }
    })
}
