//! Point reads and the conflicts listing.

use slotdb_client::{Reply, Request};
use slotdb_format::model::{Insert, Name, Query, QueryResult, ReadResponse};

use super::{Database, create_mismatch_error};
use crate::{Check, Condition, Conflict, Key, Position, RefusalReason, Result, Row, RowRef};

/// The result of reading one key. [`crate::TransactionBuilder::check_unchanged`] takes it as a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    pub table: Name,
    pub key: Key,
    pub row: Option<Row>,
    /// The position of the snapshot.
    pub position: Position,
}

impl Lookup {
    pub(super) fn to_check(&self) -> Check {
        let condition = self.row.as_ref().map_or(Condition::Absent, |row| Condition::Version(row.version));
        Check::Row { table: self.table.clone(), key: self.key.clone(), condition }
    }
}

/// One page of the inserts that lost to a different row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflicts {
    pub conflicts: Vec<Conflict>,
    /// The position of the snapshot.
    pub position: Position,
}

impl Database {
    pub async fn get(&self, table: &str, key: impl Into<Key>) -> Result<Lookup> {
        self.get_rows(vec![(table.into(), key.into())]).await?.pop().ok_or_else(create_mismatch_error)
    }

    /// Reads `(table, key)` pairs from one snapshot. The results are in the same order.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = (impl Into<Name>, impl Into<Key>)>,
    ) -> Result<Vec<Lookup>> {
        self.get_rows(keys.into_iter().map(|(table, key)| (table.into(), key.into())).collect()).await
    }

    /// Up to `limit` conflicts after a position, in log order. Fewer than `limit` means that no more exist.
    pub async fn list_conflicts(&self, mut after: Position, limit: u32) -> Result<Conflicts> {
        let mut conflicts = Vec::new();
        loop {
            let page = self.read_conflict_page(after, limit - conflicts.len() as u32).await?;
            let last_position = page.conflicts.last().map(|conflict| conflict.position);
            conflicts.extend(page.conflicts);
            match last_position {
                Some(position) if conflicts.len() < limit as usize => after = position,
                _ => return Ok(Conflicts { conflicts, position: page.position }),
            }
        }
    }

    /// As [`Self::list_conflicts`], but the page also ends after 4 MiB. It is empty only if no more exist.
    #[doc(hidden)]
    pub async fn read_conflict_page(&self, after: Position, limit: u32) -> Result<Conflicts> {
        match self.query(Query::Conflicts { after, limit }).await? {
            ReadResponse { result: QueryResult::Conflicts(conflicts), position, .. } => {
                Ok(Conflicts { conflicts, position })
            }
            _ => Err(create_mismatch_error()),
        }
    }

    /// Runs any query. The other read methods are built on the same request.
    pub async fn query(&self, query: Query) -> Result<ReadResponse> {
        match self.execute_request(self.create_read_request(query, None)).await.result? {
            Reply::Read { response, .. } => Ok(response),
            _ => Err(create_mismatch_error()),
        }
    }

    /// As [`Self::query`], but each row of a page is passed to `visit_row` and is not in the response. This takes no
    /// allocation or reference count for a row.
    pub async fn query_rows(&self, query: Query, visit_row: impl FnMut(RowRef<'_>)) -> Result<ReadResponse> {
        let request = self.create_read_request(query, None);
        match self.sessions.execute_request(request, self.get_request_timeout(), true).await.result? {
            Reply::UndecodedPage(page) => page.visit_rows(visit_row).map_err(|error| {
                RefusalReason::Unavailable(format!("the node's response cannot be decoded: {error}").into()).into()
            }),
            Reply::Read { response, .. } => Ok(response),
            _ => Err(create_mismatch_error()),
        }
    }

    pub(super) async fn get_rows(&self, keys: Vec<(Name, Key)>) -> Result<Vec<Lookup>> {
        match self.query(Query::Get { keys: keys.clone() }).await? {
            ReadResponse { result: QueryResult::Rows(rows), position, .. } if rows.len() == keys.len() => {
                Ok(keys.into_iter().zip(rows).map(|((table, key), row)| Lookup { table, key, row, position }).collect())
            }
            _ => Err(create_mismatch_error()),
        }
    }

    /// `unfolded` overrides the client's own unfolded inserts.
    pub(super) fn create_read_request(&self, query: Query, unfolded: Option<Vec<Insert>>) -> Request {
        let unfolded = unfolded.or_else(|| (!self.merges_unfolded).then(Vec::new));
        Request::Read { query, consistency: self.consistency, min_position: self.min_position, unfolded }
    }
}
