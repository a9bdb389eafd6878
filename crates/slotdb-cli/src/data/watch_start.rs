//! Where a watch without `--after` starts, and how it outlasts a stall of writes.
//!
//! Invariant: it prints no change that a client had read before its start, and every change that is sent afterwards.
//! A follower can read a batch from the bucket before the leader knows of its commit, so the start is after all
//! batches in flight. It is fixed at once, although those may stall.

use slotdb::model::{Query, QueryResult, WrittenHead};
use slotdb::{Consistency, Database, Error, Position, RefusalReason, TableChangeSet, Watch};

pub struct WatchStart {
    pub committed_position: Position,
    /// The end of the batches that were in flight.
    head: Option<WrittenHead>,
}

impl WatchStart {
    /// `after` replaces the end of the log.
    pub async fn read(database: &Database, after: Option<Position>) -> slotdb::Result<Self> {
        let Some(committed_position) = after else {
            let response = database.query(Query::WrittenHead).await?;
            let head = if let QueryResult::WrittenHead(head) = response.result { Some(head) } else { None };
            let head = head.filter(|head| head.position > response.position);
            return Ok(Self { committed_position: response.position, head });
        };
        Ok(Self { committed_position, head: None })
    }

    /// The start, unless a successor discards a batch in flight.
    pub fn get_expected_position(&self) -> Position {
        self.head.map_or(self.committed_position, |head| head.position)
    }

    /// Waits until the batches in flight are decided, for as long as the nodes answer reads.
    pub async fn wait_for_position(&self, database: &Database) -> slotdb::Result<Position> {
        let Some(head) = self.head else { return Ok(self.committed_position) };
        let snapshot = database.with_consistency(Consistency::StrongSnapshot);
        loop {
            match snapshot.query(Query::IsCommitted { head }).await {
                Ok(response) if response.result == QueryResult::IsCommitted(true) => return Ok(head.position),
                // Later writes may have the positions of the discarded batches.
                Ok(_) => return Ok(self.committed_position),
                Err(Error::Refused(RefusalReason::Unavailable(_))) => _ = database.query(Query::WrittenHead).await?,
                Err(error) => return Err(error),
            }
        }
    }
}

/// The next change set. While writes stall, a node cannot confirm that a watch has missed nothing, and refuses its
/// reads. They are repeated for as long as a strong read shows no commit after the watch's position.
pub async fn wait_for_change_set(
    database: &Database,
    watch: &mut Watch<TableChangeSet>,
) -> slotdb::Result<TableChangeSet> {
    let mut has_seen_commit = false;
    loop {
        let position = watch.get_resume_position();
        match watch.next_change_set().await {
            Err(Error::Refused(RefusalReason::Unavailable(_)))
                if !has_seen_commit || watch.get_resume_position() > position =>
            {
                // If the stall has just ended, one more read gets the commit.
                has_seen_commit = database.query(Query::WrittenHead).await?.position > watch.get_resume_position();
            }
            result => return result,
        }
    }
}
