//! Named subscriptions: the positions up to which consumers have processed the changes of some tables.
//!
//! Each is a row of an ordinary table, so tokens, backups and mirrors treat it as any other row.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use slotdb_format::limits::MAX_WATCH_WAIT;
use slotdb_format::model::{Operation, Query, QueryResult, SUBSCRIPTION_TABLE, WatchQuery};
use tokio::time::Instant;

use super::polling::PollTimer;
use super::{Database, create_mismatch_error};
use crate::{
    Comparison, Consistency, Error, InvalidInput, KeyRange, Outcome, Position, RefusalReason, Result, Row, Scan,
    TableOptions, Timestamp, Value,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SubscriptionStatus {
    pub name: String,
    pub tables: Vec<String>,
    /// The last acknowledged one.
    pub position: Position,
    /// The age of the first change that is not acknowledged, or 0. `None` if there is an `error`.
    pub lag_ms: Option<u64>,
    /// Why a watch cannot continue after `position`.
    pub error: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Subscription {
    #[serde(skip)]
    name: String,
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
            (Some(name), Ok(subscription)) => Ok(Self { name, ..subscription }),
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

impl Database {
    /// Returns the position after which a watch of `tables` continues. A subscription that does not exist is created at
    /// `start`, or at the current position. The first one creates [`SUBSCRIPTION_TABLE`], which needs an admin token.
    pub async fn open_subscription(
        &self,
        name: &str,
        tables: impl IntoIterator<Item = impl Into<String>>,
        start: Option<Position>,
    ) -> Result<Position> {
        let mut tables = Vec::from_iter(tables.into_iter().map(Into::into));
        tables.sort();
        tables.dedup();
        let (database, (end, _)) = (self.with_consistency(Consistency::Strong), self.read_log_end().await?);
        let new = Subscription { name: name.to_owned(), tables, position: start.unwrap_or(end) };
        new.create_query().validate()?;
        check_position(new.position, end)?;
        let existing_tables = database.list_tables().await?;
        let exists = |name: &str| existing_tables.iter().any(|table| *table.name == *name);
        if let Some(table) = new.tables.iter().find(|table| !exists(table) || *table == SUBSCRIPTION_TABLE) {
            return Err(InvalidInput(format!("table {table:?} does not exist, or holds the subscriptions")).into());
        }
        if !exists(SUBSCRIPTION_TABLE) {
            self.create_table(SUBSCRIPTION_TABLE, TableOptions::default()).await?;
        }
        let (value, mut is_new) = (Value::from(serde_json::json!(new)), false);
        loop {
            match database.get(SUBSCRIPTION_TABLE, name).await?.row.as_ref().map(Subscription::parse).transpose()? {
                Some(stored) if stored.tables == new.tables => {
                    // The leader checks only the subscriptions that exist when it logs a purge.
                    if is_new
                        && let purge_position = database.get_retention().await?.purge_position
                        && purge_position > stored.position
                    {
                        let Some(start) = start else {
                            return self.acknowledge_subscription(name, purge_position).await.map(|()| purge_position);
                        };
                        self.drop_subscription(name).await?;
                        let message = format!("position {start} precedes the purge at position {purge_position}");
                        return Err(InvalidInput(message).into());
                    }
                    return Ok(stored.position);
                }
                Some(stored) => {
                    return Err(InvalidInput(format!(
                        "subscription {name:?} exists for the tables {:?}",
                        stored.tables
                    ))
                    .into());
                }
                None => {
                    _ = self.transaction().create(SUBSCRIPTION_TABLE, name, value.clone()).commit().await?;
                    is_new = true;
                }
            }
        }
    }

    /// Records that every change up to `position` is processed. An earlier position than the stored one has no effect.
    pub async fn acknowledge_subscription(&self, name: &str, position: Position) -> Result<()> {
        if position > self.get_last_position() {
            check_position(position, self.read_log_end().await?.0)?;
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

    /// It reads the log after each position, up to the first change.
    pub async fn list_subscriptions(&self) -> Result<Vec<SubscriptionStatus>> {
        let subscriptions = self.load_subscriptions().await?;
        let (end, now) = self.read_log_end().await?;
        let create_status = async |subscription: Subscription| {
            let (lag_ms, error) = match self.find_first_change(&subscription, end).await {
                Ok(time) => (Some(time.map_or(0, |time| now.0.saturating_sub(time.0).max(1))), None),
                Err(error) if is_permanent(&error) => (None, Some(error.to_string())),
                Err(error) => return Err(error),
            };
            let Subscription { name, tables, position } = subscription;
            Ok(SubscriptionStatus { name, tables, position, lag_ms, error })
        };
        try_join_all(subscriptions.into_iter().map(create_status)).await
    }

    /// Waits until no subscription lacks a change up to `position`, or up to now, and moves each to that position.
    /// Returns the position that a purge may name; `None`, for its own, only if there is no subscription.
    pub(super) async fn advance_subscriptions(&self, position: Option<Position>) -> Result<Option<Position>> {
        let target = match position {
            Some(position) => check_position(position, self.read_log_end().await?.0).map(|()| position)?,
            None if self.load_subscriptions().await?.is_empty() => return Ok(None),
            // This purge erases nothing, but follows the removal of the expired rows.
            None => self.change_schema(Operation::Purge { position: Some(Position(0)) }).await?,
        };
        let deadline = Instant::now().checked_add(self.timeout);
        let mut timer = PollTimer::default();
        loop {
            let subscriptions = self.load_subscriptions().await?;
            let advance = async |subscription: &Subscription| {
                let problem = match self.find_first_change(subscription, target).await {
                    Ok(None) if subscription.position >= target => return Ok(None),
                    Ok(None) => return self.acknowledge_subscription(&subscription.name, target).await.map(|()| None),
                    Ok(Some(_)) => format!("has acknowledged only position {}", subscription.position),
                    Err(error) if is_permanent(&error) => format!("cannot continue ({error})"),
                    Err(error) => return Err(error),
                };
                Ok(Some(format!("subscription {:?} {problem}", subscription.name)))
            };
            let problems = Vec::from_iter(try_join_all(subscriptions.iter().map(advance)).await?.into_iter().flatten());
            if problems.is_empty() {
                return Ok(Some(target));
            }
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                let problems = problems.join("; ");
                let advice = "let its consumer catch up, drop it, or use --force";
                return Err(InvalidInput(format!("cannot purge up to position {target}: {problems}; {advice}")).into());
            }
            timer.wait_for_next_poll().await;
        }
    }

    async fn load_subscriptions(&self) -> Result<Vec<Subscription>> {
        let database = self.with_consistency(Consistency::Strong);
        if database.list_tables().await?.iter().all(|table| &*table.name != SUBSCRIPTION_TABLE) {
            return Ok(Vec::new());
        }
        database
            .scan(Scan::new(SUBSCRIPTION_TABLE, KeyRange::all()))
            .await?
            .rows
            .iter()
            .map(Subscription::parse)
            .collect()
    }

    async fn read_log_end(&self) -> Result<(Position, Timestamp)> {
        let response = self.with_consistency(Consistency::StrongSnapshot).query(Query::Tables).await?;
        Ok((response.position, response.time))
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

/// The history is gone, or a table was dropped.
fn is_permanent(error: &Error) -> bool {
    matches!(error, Error::InvalidInput(_) | Error::Refused(RefusalReason::NotRetained { .. }))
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
