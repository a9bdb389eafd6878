//! Tables, indexes and retention.

use std::time::Duration;

use slotdb_format::cluster_version::{ClusterVersion, PURGE_VERSION_MESSAGE};
use slotdb_format::model::{Name, Operation, Query, QueryResult};
use slotdb_format::writer_day::WriterDay;

use super::polling::PollTimer;
use super::subscriptions::CommittedChange;
use super::{Database, convert_to_ms, create_mismatch_error};
use crate::{
    Consistency, Error, IndexBuildInfo, IndexInfo, InvalidInput, Position, Result, RetentionStatus, TableInfo,
    TableOptions, Timestamp, Verdict,
};

/// The most duplicated values, and the most rows of each, in the error of a failed build.
const MAX_LISTED_VIOLATIONS: usize = 20;

/// A secondary index on JSON fields.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct IndexDefinition {
    name: Name,
    paths: Vec<String>,
    is_unique: bool,
    included_paths: Vec<String>,
    table_position: Option<Position>,
}

impl IndexDefinition {
    /// `paths` are dot-separated; the index's keys are the tuples of those fields.
    pub fn new(name: &str, paths: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let paths = paths.into_iter().map(Into::into).collect();
        Self { name: name.into(), paths, is_unique: false, included_paths: Vec::new(), table_position: None }
    }

    pub fn unique(self) -> Self {
        Self { is_unique: true, ..self }
    }

    /// Stores these fields in the index too. A scan that selects and filters only them and the indexed ones reads no row.
    pub fn include(self, paths: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { included_paths: paths.into_iter().map(Into::into).collect(), ..self }
    }

    /// Makes the creation invalid unless the table was created at `table_position`.
    #[doc(hidden)]
    pub fn pin_table(self, table_position: Position) -> Self {
        Self { table_position: Some(table_position), ..self }
    }
}

impl Database {
    /// Succeeds without effect if the table exists with the same options.
    pub async fn create_table(&self, table: &str, options: TableOptions) -> Result<Position> {
        self.change_schema(Operation::CreateTable { name: table.into(), options }).await
    }

    /// Builds an index on a live table and waits until it is ready, however long the build takes.
    /// If the wait fails or is dropped, the build continues, and the same call waits again. A failed wait is
    /// [`Error::OutcomeUnknown`], with the id of the committed change.
    /// The error of a failed build lists the first results of [`Self::find_index_violations`].
    /// The call is invalid too if the index is dropped meanwhile, or replaced by one with another definition.
    pub async fn create_index(&self, table: &str, index: IndexDefinition) -> Result<()> {
        let IndexDefinition { name, paths, is_unique, included_paths, table_position } = index;
        if !included_paths.is_empty() {
            if is_unique {
                return Err(InvalidInput::new("a unique index cannot include fields").into());
            }
            self.require_cluster_version("an index with included fields").await?;
        }
        let operation = {
            let (table, name, paths) = (table.into(), name.clone(), paths.clone());
            match table_position {
                _ if !included_paths.is_empty() => {
                    let included_paths = included_paths.clone();
                    Operation::CreateCoveringIndex { table, table_position, name, paths, included_paths }
                }
                Some(table_position) => Operation::CreatePinnedIndex { table, table_position, name, paths, is_unique },
                None => Operation::CreateIndex { table, name, paths, is_unique },
            }
        };
        let intent_id = self.commit_schema_change(operation).await?.intent_id;
        let convert_error = |error| Error::OutcomeUnknown {
            intent_id: intent_id.into(),
            cause: format!(
                "index {name:?} was created, but the wait for its build failed; create it again to wait ({error})"
            ),
        };
        let database = self.with_consistency(Consistency::Local);
        let mut timer = PollTimer::default();
        loop {
            let index = database.find_index(table, &name).await.map_err(convert_error)?;
            let is_same = |index: &IndexInfo| {
                index.paths == paths && index.is_unique == is_unique && index.included_paths == included_paths
            };
            let Some(index) = index.filter(is_same) else {
                let message = format!("index {name:?} of table {table:?} was dropped or replaced after its creation");
                return Err(InvalidInput(message).into());
            };
            match index {
                IndexInfo { build_error: Some(cause), .. } => {
                    let mut message = format!("index {name:?} cannot be built: {cause}");
                    match self.find_index_violations(table, &name, MAX_LISTED_VIOLATIONS).await {
                        Ok(violations) => message += &violations.to_string(),
                        Err(error) => message += &format!("; the scan for those rows failed: {error}"),
                    }
                    return Err(InvalidInput(message).into());
                }
                IndexInfo { is_ready: true, .. } => return Ok(()),
                _ => timer.wait_for_next_poll().await,
            }
        }
    }

    /// Deletes a table with its rows and indexes, in one log entry whatever its size. Fails if it does not exist.
    /// Its watches end with an error. Snapshots at earlier positions still have it.
    pub async fn drop_table(&self, table: &str) -> Result<Position> {
        self.change_schema(Operation::DropTable { name: table.into() }).await
    }

    /// Deletes an index, or cancels its build. Fails if it does not exist.
    pub async fn drop_index(&self, table: &str, index: &str) -> Result<Position> {
        self.change_schema(Operation::DropIndex { table: table.into(), name: index.into() }).await
    }

    pub async fn list_tables(&self) -> Result<Vec<TableInfo>> {
        match self.query(Query::Tables).await?.result {
            QueryResult::Tables(tables) => Ok(tables),
            _ => Err(create_mismatch_error()),
        }
    }

    /// The progress of the indexes that are being built, or migrated from format 1.
    pub async fn list_index_builds(&self) -> Result<Vec<IndexBuildInfo>> {
        match self.query(Query::IndexBuilds).await?.result {
            QueryResult::IndexBuilds(builds) => Ok(builds),
            _ => Err(create_mismatch_error()),
        }
    }

    /// The position that created `table`. It changes if the table is dropped and created again.
    pub async fn get_table_creation_position(&self, table: &str) -> Result<Position> {
        match self.query(Query::TableCreation { table: table.into() }).await?.result {
            QueryResult::TableCreation(position) => Ok(position),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Sets how long history stays readable and idempotency keys are kept. `None` leaves a setting unchanged.
    pub async fn set_retention(
        &self,
        history: Option<Duration>,
        idempotency_keys: Option<Duration>,
    ) -> Result<Position> {
        let (history_ms, idempotency_key_ms) = (history.map(convert_to_ms), idempotency_keys.map(convert_to_ms));
        self.change_schema(Operation::SetRetention { history_ms, idempotency_key_ms }).await
    }

    /// The retention settings, the oldest readable position and time, and the size of the history.
    pub async fn get_retention(&self) -> Result<RetentionStatus> {
        match self.query(Query::Retention).await?.result {
            QueryResult::Retention(status) => Ok(*status),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Gives up the history before `position`, or before now, and returns that position. The values that were deleted or
    /// overwritten up to it are erased once [`RetentionStatus::erased_position`] has reached it.
    /// With a `position`, the text of an idempotency key that expired after it can stay; only `slotdb purge` reports that.
    /// It is invalid until an upgraded cluster has reached cluster version 5, and is refused while a mirror does not follow.
    /// It waits up to the timeout until every subscription has acknowledged its changes up to that position, and is
    /// invalid otherwise. It then moves the subscriptions there, and a failure after that is [`Error::OutcomeUnknown`].
    pub async fn start_purge(&self, position: Option<Position>) -> Result<Position> {
        self.check_purge(position).await?;
        self.require_current_mirror().await?;
        let mut change = CommittedChange::default();
        let result = async {
            let position = self.advance_subscriptions(position, &mut change).await?;
            self.commit_purge(position, Operation::Purge { position }).await
        };
        result.await.map_err(|error| change.convert_error(error))
    }

    /// As [`Self::start_purge`], although a subscription may then be unable to continue.
    pub async fn force_purge(&self, position: Option<Position>) -> Result<Position> {
        self.check_purge(position).await?;
        self.commit_purge(position, Operation::ForcePurge { position }).await
    }

    async fn commit_purge(&self, position: Option<Position>, operation: Operation) -> Result<Position> {
        self.require_current_mirror().await?;
        let own_position = self.change_schema(operation).await?;
        Ok(position.unwrap_or(own_position))
    }

    /// Fails with [`Error::InvalidInput`] if the node knows that a purge at `position` would erase less than it promises.
    #[doc(hidden)]
    pub async fn check_purge(&self, position: Option<Position>) -> Result<()> {
        // A node of release 0.4.0 passes the check itself.
        if !self.has_cluster_version_5().await? {
            return Err(InvalidInput::new(PURGE_VERSION_MESSAGE).into());
        }
        let query = Query::PurgeCheck { position: position.unwrap_or_default() };
        self.with_consistency(Consistency::Local).query(query).await.map(drop)
    }

    /// Logs the setting of the mirror `mirror_id`, or its removal. The `slotdb mirror` commands also prepare its prefix.
    #[doc(hidden)]
    pub async fn set_mirror(
        &self,
        mirror_id: crate::DatabaseId,
        is_new: bool,
        setting: Option<crate::model::MirrorSetting>,
    ) -> Result<Position> {
        self.change_schema(Operation::SetMirror { mirror_id, is_new, setting: setting.map(Box::new) }).await
    }

    /// Retires the writer ids that are dated `age_days` or more days ago, so that checkpoints delete their records.
    /// Their unknown outcomes can no longer be resolved. Returns the start of the first day that it keeps.
    pub async fn retire_writers(&self, age_days: u16) -> Result<Timestamp> {
        let today = WriterDay::from_time(self.query(Query::Tables).await?.time);
        let first_day = WriterDay(today.0.saturating_add(1).saturating_sub(age_days));
        self.change_schema(Operation::RetireWriters { first_day }).await?;
        Ok(first_day.get_start_time())
    }

    pub(super) async fn get_index(&self, table: &str, index: &str) -> Result<IndexInfo> {
        let found = self.find_index(table, index).await?;
        found.ok_or_else(|| InvalidInput(format!("table {table:?} has no index {index:?}")).into())
    }

    async fn find_index(&self, table: &str, index: &str) -> Result<Option<IndexInfo>> {
        let tables = self.list_tables().await?.into_iter().filter(|info| *info.name == *table);
        Ok(tables.flat_map(|info| info.indexes).find(|info| *info.name == *index))
    }

    pub(super) async fn change_schema(&self, operation: Operation) -> Result<Position> {
        Ok(self.commit_schema_change(operation).await?.position)
    }

    /// A leader of release 0.4.0 could not decode the operation.
    pub(super) async fn require_cluster_version(&self, feature: &str) -> Result<()> {
        Ok(if self.has_cluster_version_5().await? { ClusterVersion::V5 } else { ClusterVersion::V4 }
            .require_v5(feature)?)
    }

    /// A node reports an earlier version until it has replayed the log, which a strong read waits for.
    #[doc(hidden)]
    pub async fn has_cluster_version_5(&self) -> Result<bool> {
        let is_reported =
            async || self.get_status().await.map(|status| status.cluster_version >= ClusterVersion::V5.to_number());
        if is_reported().await? {
            return Ok(true);
        }
        self.with_consistency(Consistency::Strong).query(Query::Get { keys: Vec::new() }).await?;
        is_reported().await
    }

    pub(super) async fn commit_schema_change(&self, operation: Operation) -> Result<Verdict> {
        match self.commit_operation(operation).await? {
            verdict if verdict.is_committed() => Ok(verdict),
            verdict => Err(InvalidInput(format!("the change was not applied: {:?}", verdict.outcome)).into()),
        }
    }
}
