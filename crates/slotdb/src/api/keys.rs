//! Looking up an idempotency key.

use slotdb_format::model::{Query, QueryResult};

use super::{Database, create_mismatch_error};
use crate::{Consistency, Error, KeyVerdict, MutationResult, Position, RefusalReason, Result};

impl Database {
    /// The verdict of `idempotency_key`, or `None` if it has none yet. It is a read with this handle's
    /// consistency, so a transaction with the key may still commit later.
    pub async fn lookup_key(&self, idempotency_key: &str) -> Result<Option<KeyVerdict>> {
        Ok(self.read_key_verdict(idempotency_key).await?.1)
    }

    /// Also returns the position of the snapshot.
    pub(super) async fn read_key_verdict(&self, idempotency_key: &str) -> Result<(Position, Option<KeyVerdict>)> {
        let response = self.query(Query::KeyVerdict { idempotency_key: idempotency_key.to_owned() }).await?;
        let QueryResult::KeyVerdict { verdict, has_results } = response.result else {
            return Err(create_mismatch_error());
        };
        let Some(verdict) = verdict else { return Ok((response.position, None)) };
        let results =
            if has_results { self.read_results(verdict.position, idempotency_key).await? } else { Vec::new() };
        let (position, are_results_lost) = (verdict.position, has_results && results.is_empty());
        Ok((response.position, Some(KeyVerdict { position, outcome: verdict.outcome, results, are_results_lost })))
    }

    async fn read_results(&self, position: Position, idempotency_key: &str) -> Result<Vec<MutationResult>> {
        let query = Query::Results { position, idempotency_key: Some(idempotency_key.to_owned()) };
        let response = self.with_consistency(Consistency::AtPosition(position)).query(query).await;
        match response.map(|response| response.result) {
            Ok(QueryResult::Results(results)) => Ok(results),
            Ok(_) => Err(create_mismatch_error()),
            Err(Error::Refused(RefusalReason::NotRetained { .. })) => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }
}
