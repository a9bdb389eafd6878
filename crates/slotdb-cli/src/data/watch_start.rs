//! Where a watch without `--after` starts, and how it outlasts a stall of writes.
//!
//! Invariant: it prints no change that a client had read before its start, and every change that is sent afterwards.
//! A follower can read a batch from the bucket before the leader knows of its commit, so the start is after the last
//! batch in flight that commits. Those batches are listed at once, although they may stall.

use slotdb::model::{InvalidInput, MirrorStatus, Query, QueryResult, ReadResponse, WrittenHead};
use slotdb::{Consistency, Database, Error, Position, RefusalReason, TableChangeSet, Watch};

use super::output::print_message;

pub struct WatchStart {
    pub committed_position: Position,
    /// The ends of the batches that were in flight, in ascending order.
    heads: Vec<WrittenHead>,
}

impl WatchStart {
    /// `after` replaces the end of the log.
    pub async fn read(database: &Database, after: Option<Position>) -> slotdb::Result<Self> {
        let Some(committed_position) = after else {
            let response = repeat_query(database, Query::WrittenHeads).await?;
            let heads = if let QueryResult::WrittenHeads(heads) = response.result { heads } else { Vec::new() };
            return Ok(Self { committed_position: response.position, heads });
        };
        Ok(Self { committed_position, heads: Vec::new() })
    }

    /// The start, unless a successor discards a batch in flight.
    pub fn get_expected_position(&self) -> Position {
        self.heads.last().map_or(self.committed_position, |head| head.position)
    }

    /// Waits until the batches in flight are decided. Later writes may have the positions of the discarded ones.
    pub async fn wait_for_position(&self, database: &Database) -> slotdb::Result<Position> {
        let snapshot = database.with_consistency(Consistency::StrongSnapshot);
        for &head in self.heads.iter().rev() {
            if repeat_query(&snapshot, Query::IsCommitted { head }).await?.result == QueryResult::IsCommitted(true) {
                return Ok(head.position);
            }
        }
        Ok(self.committed_position)
    }
}

/// The next change set. While writes stall, a node cannot confirm that a watch has missed nothing, and refuses its
/// reads. They are repeated for as long as no strong read shows a commit after the watch's position.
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
                has_seen_commit = repeat_query(database, Query::Tables).await?.position > watch.get_resume_position();
            }
            result => return result,
        }
    }
}

/// Repeats `query` for as long as a node answers but is unavailable. A leader whose window of slots is full serves no
/// strong read. A mirror serves none at all, so its own position stands for the end of the log, but not for a start.
async fn repeat_query(database: &Database, query: Query) -> slotdb::Result<ReadResponse> {
    let mut reader = database.clone();
    loop {
        match reader.query(query.clone()).await {
            Err(Error::Refused(RefusalReason::Unavailable(cause))) => {
                database.get_status().await?;
                reader = match database.get_mirror_status().await {
                    Ok(MirrorStatus::Mirror { .. }) if query == Query::Tables => {
                        database.with_consistency(Consistency::Stale)
                    }
                    Ok(MirrorStatus::Mirror { position, .. }) => {
                        return Err(Error::InvalidInput(InvalidInput(format!(
                            "the node serves a mirror, which does not know the primary's position; pass --after, such as \
                             the mirror's position {position}"
                        ))));
                    }
                    _ => database.clone(),
                };
                print_message(format!("the watch waits for the database: {cause}"));
            }
            result => return result,
        }
    }
}
