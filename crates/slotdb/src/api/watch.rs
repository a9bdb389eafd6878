//! An ordered feed of committed changes.
//!
//! The feed is a loop of reads, each for the changes after the position that the last one reached.
//! Nodes keep nothing for it, so failover needs no extra step and a slow consumer delays no one.

use std::collections::VecDeque;
use std::time::Duration;

use futures::Stream;
use futures::future::BoxFuture;
use slotdb_format::model::{Name, Query, QueryResult, ReadResponse, WatchQuery};

use super::{Database, create_mismatch_error};
use crate::runtime::ProcessIdentity;
use crate::{ChangeSet, Consistency, KeyRange, Position, Result, TableChange, TableChangeSet};

/// How long a node holds a read of changes while there are none.
const LONG_POLL_DURATION: Duration = Duration::from_secs(1);

/// Which rows [`Database::watch_tables`] follows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct WatchOptions {
    ranges: Vec<(Name, KeyRange)>,
    include_previous: bool,
}

impl WatchOptions {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds the rows of `table` within `range`. Ranges may overlap.
    pub fn table(mut self, table: &str, range: KeyRange) -> Self {
        self.ranges.push((table.into(), range));
        self
    }

    /// Whether each change has the row that it replaced or removed. The node then reads those rows.
    pub fn include_previous(self, include_previous: bool) -> Self {
        Self { include_previous, ..self }
    }

    /// The errors that the first read of a watch would give without any state.
    pub fn validate(&self) -> Result<()> {
        Ok(self.clone().into_query(Position(0)).validate()?)
    }

    fn into_query(self, after: Position) -> WatchQuery {
        WatchQuery { ranges: self.ranges, after, skipped_count: 0, include_previous: self.include_previous }
    }

    pub fn get_ranges(&self) -> &[(Name, KeyRange)] {
        &self.ranges
    }
}

/// A feed of [`ChangeSet`]s from [`Database::watch`], or of [`TableChangeSet`]s from [`Database::watch_tables`].
#[must_use = "nothing is read until `next_change_set` is awaited"]
pub struct Watch<T = ChangeSet> {
    database: Database,
    /// The next read. The log has been examined up to its position, and `buffered` holds what has not been returned.
    query: Query,
    buffered: VecDeque<T>,
    /// The first changes of the entry after that position, if they did not all fit one response.
    partial: Option<TableChangeSet>,
    /// An entry's position, and how many of its changes [`Self::take_partial_changes`] has removed from `partial`.
    taken_changes: (Position, usize),
    /// The read in flight and the process that started it. It outlives a dropped `next_change_set`,
    /// so that a caller with a short timeout neither multiplies reads nor misses their errors.
    pending_read: Option<(ProcessIdentity, BoxFuture<'static, Result<ReadResponse>>)>,
}

/// What a [`Watch`] returns.
pub trait WatchItem: Sized + Send + 'static {
    fn get_position(&self) -> Position;

    /// The complete change sets of `result`, which continues `partial`. `None` if it is the result of another query.
    #[doc(hidden)]
    fn assemble_result(result: QueryResult, partial: &mut Option<TableChangeSet>) -> Option<Vec<Self>>;
}

impl WatchItem for ChangeSet {
    fn get_position(&self) -> Position {
        self.position
    }

    fn assemble_result(result: QueryResult, _: &mut Option<TableChangeSet>) -> Option<Vec<Self>> {
        if let QueryResult::Changes(change_sets) = result { Some(change_sets) } else { None }
    }
}

impl WatchItem for TableChangeSet {
    fn get_position(&self) -> Position {
        self.position
    }

    fn assemble_result(result: QueryResult, partial: &mut Option<TableChangeSet>) -> Option<Vec<Self>> {
        let QueryResult::Watch { mut change_sets, is_partial } = result else { return None };
        if let Some(first) = change_sets.first_mut()
            && let Some(mut start) = partial.take()
        {
            start.changes.append(&mut first.changes);
            *first = start;
        }
        if is_partial {
            *partial = change_sets.pop();
        }
        Some(change_sets)
    }
}

impl Database {
    /// Watches the rows of `table` within `range`, starting with the first transaction after `after`.
    pub fn watch(&self, table: &str, range: KeyRange, after: Position) -> Watch {
        self.create_watch(Query::Changes { table: table.into(), range, after })
    }

    /// Watches several tables in one order, and tells an expiry from a deletion.
    pub fn watch_tables(&self, options: WatchOptions, after: Position) -> Watch<TableChangeSet> {
        self.create_watch(Query::Watch(options.into_query(after)))
    }

    fn create_watch<T>(&self, query: Query) -> Watch<T> {
        let timeout = self.timeout.saturating_add(LONG_POLL_DURATION);
        let database = Self { timeout, consistency: Consistency::Local, ..self.with_slow_pages() };
        Watch {
            database,
            query,
            buffered: VecDeque::new(),
            partial: None,
            taken_changes: (Position(0), 0),
            pending_read: None,
        }
    }
}

impl<T: WatchItem> Watch<T> {
    /// Waits for the next transaction. After an error or a dropped future, the next call continues
    /// without a gap or a repeat.
    pub async fn next_change_set(&mut self) -> Result<T> {
        loop {
            if let Some(change_set) = self.next_change_set_or_progress().await? {
                return Ok(change_set);
            }
        }
    }

    /// Like [`Self::next_change_set`], but returns `None` after each read that completes no change set, about
    /// once a second. The resume position may then have advanced. A caller that stores it each time
    /// can resume although the ranges were idle for longer than the history retention.
    pub async fn next_change_set_or_progress(&mut self) -> Result<Option<T>> {
        if self.buffered.is_empty() {
            self.read_changes().await?;
        }
        Ok(self.buffered.pop_front())
    }

    async fn read_changes(&mut self) -> Result<()> {
        let process = ProcessIdentity::get_current();
        self.pending_read.take_if(|(owner, _)| *owner != process);
        let (_, read) = self.pending_read.get_or_insert_with(|| {
            let (database, query) = (self.database.clone(), self.query.clone());
            (process, Box::pin(async move { database.query(query).await }))
        });
        let result = read.await;
        self.pending_read = None;
        let response = result?;
        self.buffered =
            T::assemble_result(response.result, &mut self.partial).ok_or_else(create_mismatch_error)?.into();
        self.query.advance_watch(response.position);
        if let Query::Watch(watch) = &mut self.query {
            let count_changes = |partial: &TableChangeSet| count_read_changes(partial, self.taken_changes) as u32;
            watch.skipped_count = self.partial.as_ref().map_or(0, count_changes);
        }
        Ok(())
    }

    /// The `after` with which a new watch continues where this one is.
    pub fn get_resume_position(&self) -> Position {
        let unreturned_position = self.buffered.front().map(|change_set| Position(change_set.get_position().0 - 1));
        unreturned_position.or(self.query.get_watch_position()).expect("the query is a watch")
    }

    /// Size of the changes that have been read of a transaction too large for one response.
    pub fn get_partial_bytes(&self) -> usize {
        self.partial.iter().flat_map(|partial| &partial.changes).map(TableChange::get_byte_count).sum()
    }

    /// Removes the changes that have been read of the next transaction, if that is too large for one response.
    /// Its change set then has only the others, and the resume position stays before it.
    #[doc(hidden)]
    pub fn take_partial_changes(&mut self) -> Option<TableChangeSet> {
        let partial =
            self.partial.as_mut().filter(|partial| self.buffered.is_empty() && !partial.changes.is_empty())?;
        self.taken_changes = (partial.position, count_read_changes(partial, self.taken_changes));
        Some(TableChangeSet { changes: std::mem::take(&mut partial.changes), ..*partial })
    }

    /// The change sets that have been read, and that the next calls return without waiting.
    pub fn iter_buffered(&self) -> impl Iterator<Item = &T> {
        self.buffered.iter()
    }

    /// The stream never ends. After an error it continues as [`Self::next_change_set`] does.
    pub fn into_stream(self) -> impl Stream<Item = Result<T>> + Send {
        futures::stream::unfold(self, |mut watch| async { Some((watch.next_change_set().await, watch)) })
    }
}

fn count_read_changes(partial: &TableChangeSet, (taken_position, taken_count): (Position, usize)) -> usize {
    partial.changes.len() + if taken_position == partial.position { taken_count } else { 0 }
}
