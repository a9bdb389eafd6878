//! An ordered feed of committed changes.
//!
//! The feed is a loop of reads, each for the changes after the position that the last one reached.
//! Nodes keep nothing for it, so failover needs no extra step and a slow consumer delays no one.

use std::collections::VecDeque;
use std::time::Duration;

use futures::Stream;
use futures::future::BoxFuture;
use slotdb_format::model::{Name, Query, QueryResult, ReadResponse};

use super::{Database, create_mismatch_error};
use crate::{ChangeSet, Consistency, KeyRange, Position, Result};

/// How long a node holds a read of changes while there are none.
const LONG_POLL_DURATION: Duration = Duration::from_secs(1);

#[must_use = "nothing is read until `next_change_set` is awaited"]
pub struct Watch {
    database: Database,
    table: Name,
    range: KeyRange,
    /// The log has been examined up to here, and `buffered` holds what has not been returned.
    examined_position: Position,
    buffered: VecDeque<ChangeSet>,
    /// The read in flight and the process that started it. It outlives a dropped `next_change_set`,
    /// so that a caller with a short timeout neither multiplies reads nor misses their errors.
    pending_read: Option<(u32, BoxFuture<'static, Result<ReadResponse>>)>,
}

impl Database {
    /// Watches the rows of `table` within `range`, starting with the first transaction after `after`.
    pub fn watch(&self, table: &str, range: KeyRange, after: Position) -> Watch {
        let timeout = self.timeout.saturating_add(LONG_POLL_DURATION);
        let database = Self { timeout, consistency: Consistency::Local, ..self.clone() };
        Watch {
            database,
            table: table.into(),
            range,
            examined_position: after,
            buffered: VecDeque::new(),
            pending_read: None,
        }
    }
}

impl Watch {
    /// Waits for the next transaction. After an error or a dropped future, the next call continues
    /// without a gap or a repeat.
    pub async fn next_change_set(&mut self) -> Result<ChangeSet> {
        loop {
            if let Some(change_set) = self.next_change_set_or_progress().await? {
                return Ok(change_set);
            }
        }
    }

    /// Like [`Self::next_change_set`], but returns `None` after each read that finds no change, about
    /// once a second. The resume position may then have advanced. A caller that stores it each time
    /// can resume although `table` was idle for longer than the history retention.
    pub async fn next_change_set_or_progress(&mut self) -> Result<Option<ChangeSet>> {
        if self.buffered.is_empty() {
            self.read_changes().await?;
        }
        Ok(self.buffered.pop_front())
    }

    async fn read_changes(&mut self) -> Result<()> {
        let (after, process_id) = (self.examined_position, std::process::id());
        self.pending_read.take_if(|(owner_id, _)| *owner_id != process_id);
        let (_, read) = self.pending_read.get_or_insert_with(|| {
            let query = Query::Changes { table: self.table.clone(), range: self.range.clone(), after };
            let database = self.database.clone();
            (process_id, Box::pin(async move { database.query(query).await }))
        });
        let result = read.await;
        self.pending_read = None;
        let response = result?;
        let QueryResult::Changes(change_sets) = response.result else { return Err(create_mismatch_error()) };
        self.buffered = change_sets.into();
        self.examined_position = after.max(response.position);
        Ok(())
    }

    /// The `after` with which a new watch continues where this one is.
    pub fn get_resume_position(&self) -> Position {
        self.buffered.front().map_or(self.examined_position, |change_set| Position(change_set.position.0 - 1))
    }

    /// The change sets that have been read, and that the next calls return without waiting.
    pub fn iter_buffered(&self) -> impl Iterator<Item = &ChangeSet> {
        self.buffered.iter()
    }

    /// The stream ends after its first error.
    pub fn into_stream(self) -> impl Stream<Item = Result<ChangeSet>> + Send {
        futures::stream::try_unfold(self, |mut watch| async { Ok(Some((watch.next_change_set().await?, watch))) })
    }
}
