//! `slotdb mirror set`.
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use slotdb::model::{MirrorMode, MirrorSetting, PrimaryStatus};
use slotdb::{Database, Position};

use super::setting::{commit_change, read_current_position, require_mirror, wait_for_catch_up};
use super::status::{describe_max_lag, describe_mode};
use crate::data::output::{Incomplete, Printer};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct SetArgs {
    /// With sync, every answer waits until the mirror has what it reveals, so a promotion loses nothing. An outage of the
    /// mirror then stops reads and writes. With automatic, which needs a witness in a third bucket, the primary stops waiting
    /// for a silent mirror, and the mirror's nodes promote it if the primary is silent.
    #[arg(long)]
    mode: Option<ModeName>,
    /// Accept no write while the mirror lacks a commit of this age, such as 5s. An outage of the mirror then stops writes.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_lag: Option<Duration>,
    /// Accept writes at any lag, as a new mirror does.
    #[arg(long)]
    no_max_lag: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum ModeName {
    Async,
    Sync,
    Automatic,
}

pub(super) async fn change_setting(
    args: SetArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let PrimaryStatus { setting: current, mirrored_position, .. } = require_mirror(database).await?;
    // Nodes that reach no witness would stop at the start of the lease.
    ensure!(
        current.has_witness_lease() == current.to_next_revision().has_witness_lease()
            || mirrored_position > Position(0),
        "the leader has not reached the new mirror; give every node access to it, and run `slotdb mirror add` again"
    );
    if let Some(name) = args.mode {
        let (setting, position) = set_mode(name, current, database).await?;
        let result = json!({ "mode": setting.mode, "is_automatic": setting.is_automatic, "position": position });
        printer.print_item(&result, |_| describe_mode(&setting))?;
        return Ok(ExitCode::SUCCESS);
    }
    let max_lag_ms = args.max_lag.map(slotdb_format::time::convert_to_ms);
    let (_, position) = commit_change(database, current.mirror_id, |next| MirrorSetting { max_lag_ms, ..next }).await?;
    let result = json!({ "max_lag_ms": max_lag_ms, "position": position });
    printer.print_item(&result, |_| describe_max_lag(max_lag_ms))?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the committed setting with the mode `name`, and its position. `known` may be outdated.
async fn set_mode(
    name: ModeName,
    known: MirrorSetting,
    database: &Database,
) -> anyhow::Result<(MirrorSetting, Position)> {
    let (mode, is_automatic) =
        (if name == ModeName::Async { MirrorMode::Async } else { MirrorMode::Sync }, name == ModeName::Automatic);
    let mirror_id = known.mirror_id;
    MirrorSetting { is_automatic, ..known }.validate()?;
    read_current_position(database).await.context("cannot change the mode")?;
    let wait_for_mirror = async |(setting, position): &(MirrorSetting, Position), previous_mode| {
        // An asynchronous primary needs no mirror to stop its leader from changing the mode.
        if [previous_mode, setting.mode, mode] == [MirrorMode::Async; 3] {
            return Ok(());
        }
        wait_for_catch_up(database, *position).await.context("cannot change the mode while the mirror does not follow")
    };
    // This revision changes nothing. It shows that the setting is current, and that the mirror of an idle primary follows.
    let mut committed = commit_change(database, mirror_id, |next| next).await?;
    wait_for_mirror(&committed, committed.0.mode).await?;
    let change_mode = async {
        while (committed.0.mode, committed.0.is_automatic) != (mode, is_automatic) {
            let mirrored = committed.0.clone();
            let next_mode =
                if [mode, MirrorMode::Transition].contains(&mirrored.mode) { mode } else { MirrorMode::Transition };
            // A step follows only a setting that the mirror has. The leader would compete with this command for the steps.
            let take_step = |next: MirrorSetting| match next.revision == mirrored.revision + 1 {
                true => MirrorSetting { mode: next_mode, is_automatic: is_automatic && next_mode == mode, ..next },
                false => next,
            };
            committed = commit_change(database, mirror_id, take_step).await?;
            wait_for_mirror(&committed, mirrored.mode).await?;
        }
        anyhow::Ok(committed)
    };
    let advice =
        "the change of the mode has begun; run the command again, or `slotdb mirror remove` if the mirror is lost";
    change_mode.await.map_err(|error| Incomplete::new(&error, advice).into())
}
