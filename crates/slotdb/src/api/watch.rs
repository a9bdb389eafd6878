//! An ordered feed of committed changes.
//!
//! The feed is a series of requests, each for the changes after the position that the last one reached. A node pushes
//! the changes of a request until they fill its window. The next one starts only when the caller asks for more, so a
//! slow consumer holds one window and delays no one, and failover needs no extra step.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{FutureExt, Stream};
use slotdb_client::{Reply, WatchProgress};
use slotdb_format::limits::{MAX_PAGE_BYTES, MAX_WATCH_WAIT};
use slotdb_format::model::{Name, Query, QueryResult, ReadResponse, WatchQuery};
use tokio::time::Instant;

use super::scan::split_paths;
use super::watch_snapshot::SnapshotReader;
use super::{Database, create_mismatch_error};
use crate::runtime::{PushOptions, WatchEvent, WatchReceiver};
use crate::{ChangeSet, Consistency, KeyRange, Position, Result, TableChange, TableChangeSet};

const DEFAULT_WINDOW_BYTES: u32 = 256 << 10;
/// What the allocator adds to a change's table name, key, value and previous row.
const CHANGE_OVERHEAD_BYTES: usize = 96;

/// Which rows [`Database::watch_tables`] follows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct WatchOptions {
    ranges: Vec<(Name, KeyRange)>,
    include_previous: bool,
    fields: Option<Vec<Vec<String>>>,
    coalescing_interval: Option<Duration>,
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

    /// As [`super::Scan::fields`], for new and previous rows. A write that changes none of them is still delivered.
    pub fn fields(self, paths: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { fields: Some(split_paths(paths)), ..self }
    }

    /// Returns at most one change set in each `interval`, unless more than a page of changes is waiting. It covers whole
    /// transactions, and has the last change of each row with the previous row of its first.
    pub fn coalesce(self, interval: Duration) -> Self {
        Self { coalescing_interval: Some(interval), ..self }
    }

    /// The errors that the first read of a watch would give without any state.
    pub fn validate(&self) -> Result<()> {
        Ok(self.clone().into_query(Position(0)).validate()?)
    }

    fn into_query(self, after: Position) -> WatchQuery {
        WatchQuery {
            include_previous: self.include_previous,
            fields: self.fields,
            ..WatchQuery::new(self.ranges, after)
        }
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
    /// The request in flight. It outlives a dropped `next_change_set`, so that a caller with a short timeout neither
    /// multiplies requests nor misses their errors.
    receiver: Option<WatchReceiver>,
    push_options: PushOptions,
    /// Until it is finished.
    snapshot: Option<Box<SnapshotReader>>,
    coalescing_interval: Option<Duration>,
    /// When the last coalesced change set was returned.
    coalesced_at: Option<Instant>,
    /// See [`Self::with_coalescing_budget`].
    reserve_bytes: Option<Box<dyn Fn(usize) -> bool + Send + Sync>>,
}

/// What a [`Watch`] returns.
pub trait WatchItem: Sized + Send + 'static {
    fn get_position(&self) -> Position;

    /// The complete change sets of `result`, which continues `partial`. `None` if it is the result of another query.
    #[doc(hidden)]
    fn assemble_result(result: QueryResult, partial: &mut Option<TableChangeSet>) -> Option<Vec<Self>>;

    /// Only a watch with [`WatchOptions::coalesce`] uses this and the next method.
    #[doc(hidden)]
    fn coalesce_items(_: &mut VecDeque<Self>) {}

    /// The memory that it holds.
    #[doc(hidden)]
    fn get_byte_count(&self) -> usize {
        0
    }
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

    fn coalesce_items(items: &mut VecDeque<Self>) {
        *items = Self::coalesce_change_sets(std::mem::take(items)).into_iter().collect();
    }

    fn get_byte_count(&self) -> usize {
        let content_bytes = self.changes.iter().map(|change| CHANGE_OVERHEAD_BYTES + change.get_byte_count());
        size_of::<Self>() + self.changes.capacity() * size_of::<TableChange>() + content_bytes.sum::<usize>()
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
        Watch {
            coalescing_interval: options.coalescing_interval,
            ..self.create_watch(Query::Watch(options.into_query(after)))
        }
    }

    /// As [`Self::watch_tables`], but the first change set has a put for each row of the ranges, and may be empty. It is
    /// read with this handle's consistency. The resume position is 0 until it has been returned.
    pub fn watch_from_snapshot(&self, options: WatchOptions) -> Watch<TableChangeSet> {
        let snapshot = Some(Box::new(SnapshotReader::new(self, options.clone().into_query(Position(0)))));
        Watch { snapshot, ..self.watch_tables(options, Position(0)) }
    }

    fn create_watch<T>(&self, query: Query) -> Watch<T> {
        let timeout = self.timeout.saturating_add(MAX_WATCH_WAIT);
        let database = Self { timeout, consistency: Consistency::Local, ..self.with_slow_pages() };
        Watch {
            database,
            query,
            buffered: VecDeque::new(),
            partial: None,
            taken_changes: (Position(0), 0),
            receiver: None,
            push_options: PushOptions { window_bytes: DEFAULT_WINDOW_BYTES, is_view: false },
            snapshot: None,
            coalescing_interval: None,
            coalesced_at: None,
            reserve_bytes: None,
        }
    }
}

impl<T: WatchItem> Watch<T> {
    /// Waits for the next transaction. After an error or a dropped future, the next call continues
    /// without a gap or a repeat.
    pub async fn next_change_set(&mut self) -> Result<T> {
        loop {
            if let Some(change_set) = self.read_change_set(false).await? {
                return Ok(change_set);
            }
        }
    }

    /// Like [`Self::next_change_set`], but also returns `None`, about once a second while there are no
    /// changes. The resume position may then have advanced. A caller that stores it each time
    /// can resume although the ranges were idle for longer than the history retention.
    pub async fn next_change_set_or_progress(&mut self) -> Result<Option<T>> {
        self.read_change_set(true).await
    }

    async fn read_change_set(&mut self, returns_progress: bool) -> Result<Option<T>> {
        if self.buffered.is_empty() {
            self.read_changes(returns_progress).await?;
        }
        // The rest of a transaction whose start was taken must keep its position.
        let is_whole = self.buffered.front().is_some_and(|first| first.get_position() != self.taken_changes.0);
        if let Some(interval) = self.coalescing_interval.filter(|_| is_whole) {
            Box::pin(self.coalesce_changes(interval)).await?;
        }
        Ok(self.buffered.pop_front())
    }

    /// Reads until `interval` has passed since the last change set. The first one, which may be a snapshot, does not wait.
    async fn coalesce_changes(&mut self, interval: Duration) -> Result<()> {
        let (mut byte_count, mut counted_length) = (0, 0);
        while let Some(coalesced_at) = self.coalesced_at {
            byte_count += self.buffered.range(counted_length..).map(T::get_byte_count).sum::<usize>();
            counted_length = self.buffered.len();
            let held_bytes = byte_count + self.get_partial_memory_bytes();
            if held_bytes > MAX_PAGE_BYTES || self.reserve_bytes.as_ref().is_some_and(|reserve| !reserve(held_bytes)) {
                break;
            }
            match tokio::time::timeout(interval.saturating_sub(coalesced_at.elapsed()), self.read_changes(false)).await
            {
                Ok(result) => result?,
                Err(_) => break,
            }
        }
        T::coalesce_items(&mut self.buffered);
        self.coalesced_at = Some(Instant::now());
        Ok(())
    }

    pub(super) fn into_view_watch(self) -> Self {
        Self { push_options: PushOptions { is_view: true, ..self.push_options }, ..self }
    }

    /// As [`Self::next_change_set`], without waiting.
    pub(super) fn take_received_change_set(&mut self) -> Result<Option<T>> {
        while self.buffered.is_empty() && self.read_changes(false).now_or_never().transpose()?.is_some() {}
        Ok(self.buffered.pop_front())
    }

    /// See [`WatchReceiver::get_progress`]. It is also `None` while there are change sets to return.
    pub(super) fn get_progress(&self, instant: Instant) -> Option<(WatchProgress, slotdb_format::time::Instant)> {
        self.receiver
            .as_ref()
            .filter(|receiver| receiver.is_usable() && self.buffered.is_empty())?
            .get_progress(instant)
    }

    /// Limits the changes that a node sends before they are asked for.
    #[doc(hidden)]
    pub fn with_window_bytes(self, window_bytes: u32) -> Self {
        Self { push_options: PushOptions { window_bytes, ..self.push_options }, ..self }
    }

    /// `reserve_bytes` gets the memory of all changes that wait for the coalescing interval, whenever it grows. They are
    /// returned at once if it returns `false`.
    #[doc(hidden)]
    pub fn with_coalescing_budget(self, reserve_bytes: impl Fn(usize) -> bool + Send + Sync + 'static) -> Self {
        Self { reserve_bytes: Some(Box::new(reserve_bytes)), ..self }
    }

    /// The memory of the changes that have been read and not returned.
    #[doc(hidden)]
    pub fn count_buffered_bytes(&self) -> usize {
        self.buffered.iter().map(T::get_byte_count).sum::<usize>() + self.get_partial_memory_bytes()
    }

    fn get_partial_memory_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, WatchItem::get_byte_count)
    }

    /// Waits for one response, or with `returns_progress` at most for the next progress.
    async fn read_changes(&mut self, returns_progress: bool) -> Result<()> {
        if let Some(snapshot) = &mut self.snapshot {
            let response = Box::pin(snapshot.read_part()).await?;
            self.snapshot.take_if(|snapshot| snapshot.is_finished());
            return self.add_response(response);
        }
        self.receiver.take_if(|receiver| !receiver.is_usable());
        // A forked child continues from here.
        self.query.advance_watch(self.get_resume_position());
        let receiver = self.receiver.get_or_insert_with(|| {
            let request = self.database.create_read_request(self.query.clone(), Some(Vec::new()));
            self.database.sessions.open_watch(request, self.database.timeout, self.push_options)
        });
        receiver.wait_for_event(returns_progress).await;
        match receiver.take_event() {
            None => Ok(()),
            Some(WatchEvent::Page(response)) => self.add_response(response),
            Some(WatchEvent::Complete(result)) => {
                self.receiver = None;
                match result? {
                    Reply::Read { response, .. } => self.add_response(response),
                    Reply::WatchInterrupted(position) => {
                        self.query.advance_watch(position);
                        Ok(())
                    }
                    _ => Err(create_mismatch_error()),
                }
            }
        }
    }

    fn add_response(&mut self, response: ReadResponse) -> Result<()> {
        let change_sets = T::assemble_result(response.result, &mut self.partial).ok_or_else(create_mismatch_error)?;
        // Replacing an empty buffer frees the capacity that a large page has needed.
        match self.buffered.is_empty() {
            true => self.buffered = change_sets.into(),
            false => self.buffered.extend(change_sets),
        }
        self.query.advance_watch(response.position);
        if let Query::Watch(watch) = &mut self.query {
            let count_changes = |partial: &TableChangeSet| count_read_changes(partial, self.taken_changes) as u32;
            watch.skipped_count = self.partial.as_ref().map_or(0, count_changes);
        }
        Ok(())
    }

    /// The `after` with which a new watch continues where this one is.
    pub fn get_resume_position(&self) -> Position {
        if let Some(change_set) = self.buffered.front() {
            return Position(change_set.get_position().0 - 1);
        }
        let position = self.query.get_watch_position().expect("the query is a watch");
        let receiver = self.receiver.as_ref().filter(|receiver| receiver.is_usable());
        receiver.map_or(position, |receiver| receiver.get_position().max(position))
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
