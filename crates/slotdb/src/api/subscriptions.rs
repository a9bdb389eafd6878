//! Named subscriptions: the positions up to which consumers have processed the changes of some tables.
//!
//! Each is a row of an ordinary table, so tokens, backups and mirrors treat it as any other row.
//!
//! Opening one and purging take several writes. Each call checks what it can before its first one, and
//! reports any later failure as [`Error::OutcomeUnknown`], since the other errors mean that nothing was applied.

use std::collections::HashSet;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use slotdb_format::limits::{MAX_MUTATIONS, MAX_WATCH_WAIT};
use slotdb_format::model::{Insert, Operation, Query, QueryResult, SUBSCRIPTION_TABLE, WatchQuery};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::polling::PollTimer;
use super::{Database, create_mismatch_error};
use crate::{
    Comparison, Consistency, Error, IntentId, InvalidInput, KeyRange, Outcome, Position, RefusalReason, Result, Row,
    Scan, TableOptions, Timestamp,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SubscriptionStatus {
    pub name: String,
    pub tables: Vec<String>,
    /// The last acknowledged one.
    pub position: Position,
    /// The age of the first change that is not acknowledged, or 0. `None` if there is an `error`.
    pub lag_ms: Option<u64>,
    /// Why a watch with the caller's token cannot continue after `position`.
    pub error: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
struct Subscription {
    #[serde(skip)]
    name: String,
    /// That of its row.
    #[serde(skip)]
    version: Position,
    tables: Vec<String>,
    position: Position,
}

impl Subscription {
    fn parse(row: &Row) -> Result<Self> {
        let name = row.key.decode_parts().next().and_then(|part| match part {
            Ok(slotdb_format::model::KeyPartRef::String(name)) => Some(name.to_string()),
            _ => None,
        });
        match (name, serde_json::from_slice(row.value.as_bytes())) {
            (Some(name), Ok(subscription)) => Ok(Self { name, version: row.version, ..subscription }),
            _ => {
                Err(InvalidInput(format!("row {} of table {SUBSCRIPTION_TABLE:?} is not a subscription", row.key))
                    .into())
            }
        }
    }

    fn create_query(&self) -> WatchQuery {
        let ranges = self.tables.iter().map(|table| (table[..].into(), KeyRange::all())).collect();
        WatchQuery::new(ranges, self.position)
    }
}

/// The last change that a call of several steps has committed, with a description of it and of the way to finish.
#[derive(Default)]
pub(super) struct CommittedChange(Option<(IntentId, String)>);

impl CommittedChange {
    fn record_change(&mut self, intent_id: IntentId, advice: String) {
        self.0 = Some((intent_id, advice));
    }

    /// The error of the whole call, one of whose steps has failed with `error`.
    pub(super) fn convert_error(self, error: Error) -> Error {
        match self.0 {
            Some((intent_id, advice)) => {
                Error::OutcomeUnknown { intent_id: intent_id.into(), cause: format!("{advice} ({error})") }
            }
            None => error,
        }
    }
}

impl Database {
    /// Returns the position after which a watch of `tables` continues. A subscription that does not exist is created at
    /// `start`, or at the current position. The first one creates [`SUBSCRIPTION_TABLE`], which needs an admin token.
    /// A failure after either creation is [`Error::OutcomeUnknown`], whose cause says how to finish.
    pub async fn open_subscription(
        &self,
        name: &str,
        tables: impl IntoIterator<Item = impl Into<String>>,
        start: Option<Position>,
    ) -> Result<Position> {
        let mut tables = Vec::from_iter(tables.into_iter().map(Into::into));
        tables.sort();
        tables.dedup();
        let (database, end) = (self.with_consistency(Consistency::Strong), self.read_log_end().await?);
        let position = start.unwrap_or(end);
        let new = Subscription { name: name.to_owned(), version: Position(0), tables, position };
        new.create_query().validate()?;
        Insert::new(SUBSCRIPTION_TABLE, name, serde_json::json!(new)).validate()?;
        check_position(new.position, end)?;
        let existing_tables = database.list_tables().await?;
        let exists = |name: &str| existing_tables.iter().any(|table| *table.name == *name);
        if let Some(table) = new.tables.iter().find(|table| !exists(table) || *table == SUBSCRIPTION_TABLE) {
            return Err(InvalidInput(format!("table {table:?} does not exist, or holds the subscriptions")).into());
        }
        let mut change = CommittedChange::default();
        let result = async {
            if !exists(SUBSCRIPTION_TABLE) {
                self.require_subscription_support().await?;
                select_start(new.position, start, database.get_retention().await?.purge_position)?;
                let (table, options) = (SUBSCRIPTION_TABLE.into(), TableOptions::default());
                let verdict = self.commit_schema_change(Operation::CreateTable { name: table, options }).await?;
                let advice = format!("table {SUBSCRIPTION_TABLE:?} was created; open subscription {name:?} again");
                change.record_change(verdict.intent_id, advice);
            }
            database.find_or_create_subscription(new, start, &mut change).await
        };
        result.await.map_err(|error| change.convert_error(error))
    }

    /// A leader of release 0.4.0 would purge the changes that a subscription has not acknowledged.
    async fn require_subscription_support(&self) -> Result<()> {
        self.require_cluster_version("a subscription").await
    }

    /// `self` must have strong consistency.
    async fn find_or_create_subscription(
        &self,
        mut new: Subscription,
        start: Option<Position>,
        change: &mut CommittedChange,
    ) -> Result<Position> {
        let name = &new.name.clone()[..];
        loop {
            if let Some(row) = self.get(SUBSCRIPTION_TABLE, name).await?.row {
                let Subscription { tables, position, .. } = Subscription::parse(&row)?;
                if tables != new.tables {
                    return Err(InvalidInput(format!("subscription {name:?} exists for the tables {tables:?}")).into());
                }
                return Ok(position);
            }
            self.require_subscription_support().await?;
            new.position = select_start(new.position, start, self.get_retention().await?.purge_position)?;
            let verdict = self.transaction().create(SUBSCRIPTION_TABLE, name, serde_json::json!(new)).commit().await?;
            if !verdict.is_committed() {
                continue;
            }
            let earlier_change = std::mem::take(change);
            let advice = format!(
                "subscription {name:?} was created at position {}, which a concurrent purge may have passed; \
                 open it again, and drop it first if the listing shows that it cannot continue",
                new.position
            );
            change.record_change(verdict.intent_id, advice);
            // The leader checks only the subscriptions that exist when it logs a purge.
            match select_start(new.position, start, self.get_retention().await?.purge_position) {
                Ok(position) if position == new.position => return Ok(position),
                Ok(position) => return self.acknowledge_subscription(name, position).await.map(|()| position),
                Err(error) => {
                    let deletion = self.transaction().check_version(SUBSCRIPTION_TABLE, name, verdict.position);
                    if deletion.delete(SUBSCRIPTION_TABLE, name).commit().await?.is_committed() {
                        *change = earlier_change;
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Records that every change up to `position` is processed. An earlier position than the stored one has no effect.
    pub async fn acknowledge_subscription(&self, name: &str, position: Position) -> Result<()> {
        if position > self.get_last_position() {
            check_position(position, self.read_log_end().await?)?;
        }
        let transaction =
            self.transaction().check_field(SUBSCRIPTION_TABLE, name, "position", Comparison::Less, position);
        let verdict = transaction.set_field(SUBSCRIPTION_TABLE, name, "position", position).commit().await?;
        match verdict.outcome {
            Outcome::Committed => Ok(()),
            Outcome::Rejected(check) if check.reason != crate::FailureReason::RowAbsent => Ok(()),
            _ => Err(create_missing_error(name)),
        }
    }

    /// Fails if it does not exist.
    pub async fn drop_subscription(&self, name: &str) -> Result<()> {
        let transaction = self.transaction().check_exists(SUBSCRIPTION_TABLE, name).delete(SUBSCRIPTION_TABLE, name);
        if transaction.commit().await?.is_committed() { Ok(()) } else { Err(create_missing_error(name)) }
    }

    /// It reads the log after each position, up to the first change. A subscription whose lag cannot be read, as one
    /// of a table that the token may not read, has an `error`. So has a row that is no subscription.
    pub async fn list_subscriptions(&self) -> Result<Vec<SubscriptionStatus>> {
        let (rows, end) = (self.scan_subscription_rows().await?, self.read_log_end().await?);
        let log_time = OnceCell::new();
        let create_status = async |row: &Row| {
            let (subscription, result) = match Subscription::parse(row) {
                Ok(subscription) => {
                    let result = self.find_first_change(&subscription, end).await;
                    (subscription, result)
                }
                Err(error) => (Subscription { name: row.key.to_string(), ..Subscription::default() }, Err(error)),
            };
            let (lag_ms, error) = match result {
                Ok(None) => (Some(0), None),
                Ok(Some(time)) => {
                    let now = log_time.get_or_try_init(|| self.read_log_time()).await?;
                    (Some(now.0.saturating_sub(time.0).max(1)), None)
                }
                Err(error) if is_permanent(&error) => (None, Some(error.to_string())),
                Err(error) => return Err(error),
            };
            let Subscription { name, tables, position, .. } = subscription;
            Ok(SubscriptionStatus { name, tables, position, lag_ms, error })
        };
        try_join_all(rows.iter().map(create_status)).await
    }

    /// Waits until no subscription lacks a change up to `position`, or up to now, and only then moves each to that
    /// position. Returns the position that a purge may name; `None`, for its own, only if there is no subscription.
    pub(super) async fn advance_subscriptions(
        &self,
        position: Option<Position>,
        change: &mut CommittedChange,
    ) -> Result<Option<Position>> {
        if let Some(position) = position {
            check_position(position, self.read_log_end().await?)?;
        }
        if self.scan_subscription_rows().await?.is_empty() {
            return Ok(position);
        }
        // This purge changes nothing. It shows that the token may purge, and follows the removal of the expired rows.
        let empty_purge_position = self.change_schema(Operation::Purge { position: Some(Position(0)) }).await?;
        let target = position.unwrap_or(empty_purge_position);
        let (deadline, mut timer) = (Instant::now().checked_add(self.timeout), PollTimer::default());
        // The name and version of each row that has no change between its position and `target`.
        let mut verified_rows = HashSet::new();
        loop {
            let rows = self.scan_subscription_rows().await?;
            let mut subscriptions = rows.iter().map(Subscription::parse).collect::<Result<Vec<_>>>()?;
            subscriptions.retain(|subscription| subscription.position < target);
            let get_row_id = |subscription: &Subscription| (subscription.name.clone(), subscription.version);
            let unverified =
                Vec::from_iter(subscriptions.iter().filter(|row| !verified_rows.contains(&get_row_id(row))));
            let results = try_join_all(unverified.iter().map(|row| self.describe_missing_change(row, target))).await?;
            let mut problems = Vec::new();
            for (subscription, problem) in unverified.into_iter().zip(results) {
                match problem {
                    Some(problem) => problems.push(format!("subscription {:?} {problem}", subscription.name)),
                    None => _ = verified_rows.insert(get_row_id(subscription)),
                }
            }
            if problems.is_empty() {
                match self.set_positions(&subscriptions, target, change).await? {
                    Some(problem) => problems.push(problem),
                    None => return Ok(Some(target)),
                }
            }
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                let problems = problems.join("; ");
                let advice = "let its consumer catch up, drop it, or use --force";
                return Err(InvalidInput(format!("cannot purge up to position {target}: {problems}; {advice}")).into());
            }
            timer.wait_for_next_poll().await;
        }
    }

    /// `None` if the tables of `subscription` have no change between its position and `target`.
    async fn describe_missing_change(&self, subscription: &Subscription, target: Position) -> Result<Option<String>> {
        match self.find_first_change(subscription, target).await {
            Ok(time) => Ok(time.map(|_| format!("has acknowledged only position {}", subscription.position))),
            Err(error) if is_permanent(&error) => Ok(Some(format!("cannot continue ({error})"))),
            Err(error) => Err(error),
        }
    }

    /// Moves `subscriptions` to `target`, unless a row has changed since it was read, which the result then describes.
    async fn set_positions(
        &self,
        subscriptions: &[Subscription],
        target: Position,
        change: &mut CommittedChange,
    ) -> Result<Option<String>> {
        for chunk in subscriptions.chunks(MAX_MUTATIONS) {
            let transaction =
                chunk.iter().fold(self.transaction(), |transaction, Subscription { name, version, .. }| {
                    let transaction = transaction.check_version(SUBSCRIPTION_TABLE, &name[..], *version);
                    transaction.set_field(SUBSCRIPTION_TABLE, &name[..], "position", target)
                });
            let verdict = transaction.commit().await?;
            if let Some(check) = verdict.get_failed_check() {
                return Ok(Some(format!("subscription {} has acknowledged only an earlier position", check.key)));
            }
            let advice = format!(
                "subscriptions that had no change up to position {target} were moved there, but the purge is \
                 incomplete; purge again"
            );
            change.record_change(verdict.intent_id, advice);
        }
        Ok(None)
    }

    async fn scan_subscription_rows(&self) -> Result<Vec<Row>> {
        let database = self.with_consistency(Consistency::Strong);
        if database.list_tables().await?.iter().all(|table| &*table.name != SUBSCRIPTION_TABLE) {
            return Ok(Vec::new());
        }
        Ok(database.scan(Scan::new(SUBSCRIPTION_TABLE, KeyRange::all())).await?.rows)
    }

    async fn read_log_end(&self) -> Result<Position> {
        Ok(self.with_consistency(Consistency::StrongSnapshot).query(Query::Tables).await?.position)
    }

    /// The current log time, which advances while the database is idle, unlike the time of a snapshot.
    async fn read_log_time(&self) -> Result<Timestamp> {
        let database = self.with_consistency(Consistency::Local);
        // A node of release 0.5.0 reports the time of its checkpoint with the retention.
        Ok(database.query(Query::Retention).await?.time.max(database.query(Query::Tables).await?.time))
    }

    /// The log time of the first change after the position of `subscription`, up to `end`.
    async fn find_first_change(&self, subscription: &Subscription, end: Position) -> Result<Option<Timestamp>> {
        // A node holds a read of changes while there are none.
        let database =
            self.with_consistency(Consistency::Local).with_timeout(self.timeout.saturating_add(MAX_WATCH_WAIT));
        let mut query = subscription.create_query();
        while query.after < end {
            let response = database.query(Query::Watch(query.clone())).await?;
            let QueryResult::Watch { change_sets, .. } = response.result else { return Err(create_mismatch_error()) };
            if let Some(first) = change_sets.first() {
                return Ok((first.position <= end).then_some(first.time));
            }
            query.after = query.after.max(response.position);
        }
        Ok(None)
    }
}

/// The history is gone, a table was dropped, or the token may not read one.
fn is_permanent(error: &Error) -> bool {
    matches!(
        error,
        Error::InvalidInput(_) | Error::Refused(RefusalReason::NotRetained { .. } | RefusalReason::PermissionDenied(_))
    )
}

/// Where a new subscription starts: at `position`, or after a later purge unless the caller has requested a `start`.
fn select_start(position: Position, start: Option<Position>, purge_position: Position) -> Result<Position> {
    if let Some(start) = start.filter(|start| *start < purge_position) {
        return Err(InvalidInput(format!("position {start} precedes the purge at position {purge_position}")).into());
    }
    Ok(position.max(purge_position))
}

fn check_position(position: Position, end: Position) -> Result<()> {
    if position > end {
        return Err(InvalidInput(format!("position {position} is past the end of the log, position {end}")).into());
    }
    Ok(())
}

fn create_missing_error(name: &str) -> Error {
    InvalidInput(format!("subscription {name:?} does not exist")).into()
}
