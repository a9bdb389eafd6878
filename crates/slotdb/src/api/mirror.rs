//! The database's mirror in another bucket.
use slotdb_format::model::{MirrorStatus, Query, QueryResult};

use super::{Database, create_mismatch_error};
use crate::{Consistency, Position, RefusalReason, Result};

impl Database {
    /// Returns once the mirror has every entry up to `position`, so that a promotion keeps them. Call it with the position
    /// of a verdict before an effect that cannot be undone, such as sending a ticket.
    ///
    /// It is invalid if the database has no mirror, or if a promotion or a restore has lost `position`.
    pub async fn wait_until_mirrored(&self, position: Position) -> Result<()> {
        self.query_mirror(Some(position)).await.map(drop)
    }

    /// What the connected node knows of the mirror.
    pub async fn get_mirror_status(&self) -> Result<MirrorStatus> {
        self.query_mirror(None).await
    }

    /// A purge gives up the history that a mirror which is behind would need.
    pub(super) async fn require_current_mirror(&self) -> Result<()> {
        let response = self.query(Query::Mirror { position: None }).await?;
        let QueryResult::Mirror(MirrorStatus::Primary(status)) = response.result else { return Ok(()) };
        let error = match self.wait_until_mirrored(response.position).await {
            Ok(()) => status.error,
            Err(error) => Some(error.to_string()),
        };
        error.map_or(Ok(()), |error| {
            let cause = format!("cannot purge while the mirror {} does not follow: {error}", status.setting.url);
            Err(RefusalReason::Unavailable(cause.into()).into())
        })
    }

    async fn query_mirror(&self, position: Option<Position>) -> Result<MirrorStatus> {
        match self.with_consistency(Consistency::Local).query(Query::Mirror { position }).await?.result {
            QueryResult::Mirror(status) => Ok(status),
            _ => Err(create_mismatch_error()),
        }
    }
}
