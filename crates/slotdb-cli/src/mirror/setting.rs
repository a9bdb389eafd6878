//! Reads and changes the mirror's setting through the nodes of its primary.
use std::time::Instant;

use anyhow::{bail, ensure};
use slotdb::model::{MirrorSetting, MirrorStatus, PrimaryStatus, Query};
use slotdb::{Database, DatabaseId, Error, Position, RefusalReason};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_store::RETRY_TIMEOUT;

/// As one node knows it, which is at least as new as every position that `database` has seen.
pub(super) async fn require_mirror(database: &Database) -> anyhow::Result<PrimaryStatus> {
    match database.get_mirror_status().await? {
        MirrorStatus::Primary(status) => Ok(*status),
        MirrorStatus::Absent => bail!("the database has no mirror"),
        MirrorStatus::Mirror { .. } => bail!("the node serves a mirror; run the command on a node of its primary"),
    }
}

/// The end of the log, by a strong read. It is the end of a batch, unlike the position of a verdict.
pub(super) async fn read_current_position(database: &Database) -> anyhow::Result<Position> {
    Ok(database.query(Query::Tables).await?.position)
}

/// Fails if the token of `database` permits no change of the mirror, or if the database is sealed. It changes nothing:
/// no leader accepts revision 0 for a mirror that is not new.
pub(super) async fn check_change_permission(database: &Database, setting: &MirrorSetting) -> anyhow::Result<()> {
    let invalid_setting = MirrorSetting { revision: 0, ..setting.clone() };
    // A node denies the request at once, but withholds the leader's answer while it waits for a synchronous mirror.
    let database = database.with_timeout(RENEWAL_INTERVAL * 2);
    match database.set_mirror(setting.mirror_id, false, Some(invalid_setting)).await {
        Err(error @ Error::Refused(RefusalReason::PermissionDenied(_) | RefusalReason::Sealed(_))) => Err(error.into()),
        _ => Ok(()),
    }
}

/// Commits `change` of the current setting of `mirror_id` as its next revision. Returns that and its position.
pub(super) async fn commit_change(
    database: &Database,
    mirror_id: DatabaseId,
    change: impl Fn(MirrorSetting) -> MirrorSetting,
) -> anyhow::Result<(MirrorSetting, Position)> {
    let mut current = require_mirror(database).await?.setting;
    loop {
        ensure!(current.mirror_id == mirror_id, "another command has replaced the mirror by {}", current.url);
        let next = change(current.to_next_revision());
        let error = match database.set_mirror(mirror_id, false, Some(next.clone())).await {
            Ok(position) => return Ok((next, position)),
            Err(error @ Error::InvalidInput(_)) => error,
            Err(error) => return Err(error.into()),
        };
        // `current` came from a node that is behind, or the leader has since changed the mode.
        read_current_position(database).await?;
        if std::mem::replace(&mut current, require_mirror(database).await?.setting) == current {
            return Err(error.into());
        }
    }
}

/// Waits for as long as the mirror advances.
pub(super) async fn wait_for_catch_up(database: &Database, position: Position) -> anyhow::Result<()> {
    let (mut mirrored_position, mut advanced_at) = (Default::default(), Instant::now());
    loop {
        let error = match database.wait_until_mirrored(position).await {
            Err(error @ Error::Refused(_)) => error,
            result => return Ok(result?),
        };
        let status = require_mirror(database).await?;
        if std::mem::replace(&mut mirrored_position, status.mirrored_position) < mirrored_position {
            advanced_at = Instant::now();
        } else if status.error.is_some() || advanced_at.elapsed() >= RETRY_TIMEOUT {
            return Err(status.error.map_or(error.into(), anyhow::Error::msg));
        }
    }
}
