//! The state of a mirror: as text, and as the condition of a purge.
use std::process::ExitCode;
use std::time::Instant;

use anyhow::ensure;
use slotdb::model::{MirrorMode, MirrorSetting, MirrorStatus, PrimaryStatus};
use slotdb::{Database, Position};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_store::RETRY_TIMEOUT;

use crate::data::NoArgs;
use crate::data::output::{Printer, format_time};

/// A mirror's checkpointer is replaced, and has published, within this multiple of the store's retry timeout.
const CHECKPOINT_TIMEOUT_FACTOR: u32 = 2;

pub async fn show_status(_: NoArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let status = database.get_mirror_status().await?;
    printer.print_item(&slotdb::json::JsonMirrorStatus::from(status.clone()), |_| describe_status(&status))?;
    Ok(ExitCode::SUCCESS)
}

fn describe_status(status: &MirrorStatus) -> String {
    match status {
        MirrorStatus::Absent => "mirror: none".to_owned(),
        MirrorStatus::Primary(status) => {
            let PrimaryStatus { setting, mirrored_position, lag_ms, checkpoint_position, .. } = &**status;
            let lines = [
                Some(format!(
                    "mirror: {}, {lag_ms} ms behind, at position {mirrored_position} (checkpoint {checkpoint_position})",
                    setting.url
                )),
                setting.witness_url.as_ref().map(|url| format!("witness: {url}")),
                Some(describe_mode(setting)),
                Some(describe_max_lag(setting.max_lag_ms)),
                status.error.as_ref().map(|error| format!("mirror error: {error}")),
                status
                    .is_awaiting_witness
                    .then(|| "the node serves no request until it has read the mirror's witness".to_owned()),
            ];
            Vec::from_iter(lines.into_iter().flatten()).join("\n")
        }
        MirrorStatus::Mirror { position, time_ms, is_promoting } => {
            let note = if *is_promoting { "\na promotion has not finished; `slotdb promote` completes it" } else { "" };
            format!("this database is a mirror, at position {position} of {}{note}", format_time(time_ms.0))
        }
    }
}

pub(super) fn describe_mode(setting: &MirrorSetting) -> String {
    let name = match setting.mode {
        MirrorMode::Sync if setting.is_automatic => "automatic, and synchronous now",
        _ if setting.is_automatic => "automatic, and not synchronous now",
        MirrorMode::Async => "async",
        MirrorMode::Transition => "changing; `slotdb mirror set --mode` completes that",
        MirrorMode::Sync => "sync",
    };
    format!("mirror mode: {name}")
}

pub(super) fn describe_max_lag(max_lag_ms: Option<u64>) -> String {
    format!("maximum mirror lag: {}", max_lag_ms.map_or("none".to_owned(), |max_lag_ms| format!("{max_lag_ms} ms")))
}

/// Returns once the purge at `position` has finished in the mirror's bucket, or the database has no mirror.
pub async fn wait_for_mirror_erasure(database: &Database, position: Position) -> anyhow::Result<()> {
    let (mut checkpoint_position, mut advanced_at) = (Position(0), Instant::now());
    while let MirrorStatus::Primary(status) = database.get_mirror_status().await?
        && status.erased_position < position
    {
        if std::mem::replace(&mut checkpoint_position, status.checkpoint_position) < checkpoint_position {
            advanced_at = Instant::now();
        }
        let (url, timeout) = (status.setting.url, RETRY_TIMEOUT * CHECKPOINT_TIMEOUT_FACTOR);
        let cause = status.error.unwrap_or_else(|| "at least one node must run on it".to_owned());
        ensure!(
            advanced_at.elapsed() < timeout,
            "the mirror {url} has written no checkpoint for {timeout:?}, and is not erased: {cause}"
        );
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    }
    Ok(())
}
