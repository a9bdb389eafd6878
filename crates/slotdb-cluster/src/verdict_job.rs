//! Adds the row to a stored rejection, which has only the row's version.
//!
//! A small row in a memory layer is added on the node's thread. Any other is read by a job, which
//! the driver runs when the connection has room for the row. A waiting job holds no row.

use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::limits::MAX_KEY_BYTES;
use slotdb_format::log::StoredVerdict;
use slotdb_format::model::Row;
use slotdb_format::wire::ClientResponse;
use slotdb_lsm::LoadError;
use slotdb_txn::Snapshot;

use super::effects::Effects;
use super::{Output, ReadView};

/// A response is about this large anyway if its key is, so such a row needs no flow control.
const MAX_INLINE_VALUE_BYTES: usize = MAX_KEY_BYTES;

pub struct VerdictJob {
    connection_id: ConnectionId,
    intent_id: IntentId,
    verdict: StoredVerdict,
    snapshot: Snapshot,
}

impl VerdictJob {
    pub fn get_connection_id(&self) -> ConnectionId {
        self.connection_id
    }

    /// Moves a job that has waited long to `view`'s snapshot, so that it keeps no released memory layer alive.
    /// The verdict then has no row if that row has since been written.
    pub fn advance_snapshot(&mut self, view: &ReadView) {
        if view.snapshot.get_position() >= self.snapshot.get_position() {
            self.snapshot = view.snapshot.clone();
        }
    }

    /// After an error the driver closes the connection, and the client sends the intent again.
    pub async fn execute(self) -> Result<ClientResponse, LoadError> {
        let verdict = self.snapshot.complete_verdict(&self.verdict).await?;
        Ok(ClientResponse::Decided { intent_id: self.intent_id, verdict })
    }
}

/// Sends `verdict` to `connection_id`. `get_snapshot` gives the state that a rejection's row is read from.
pub(super) fn send_verdict(
    connection_id: ConnectionId,
    intent_id: IntentId,
    verdict: &StoredVerdict,
    get_snapshot: impl FnOnce() -> Snapshot,
    effects: &mut Effects,
) {
    let mut row = None;
    if verdict.outcome.find_rejection_with_row().is_some() {
        let snapshot = get_snapshot();
        let is_small = |row: &Row| row.value.as_bytes().len() <= MAX_INLINE_VALUE_BYTES;
        match snapshot.find_rejected_row_in_memory(verdict) {
            Some(found) if found.as_ref().is_none_or(is_small) => row = found,
            _ => {
                let job = VerdictJob { connection_id, intent_id, verdict: verdict.clone(), snapshot };
                return effects.push(Output::CompleteVerdict(Box::new(job)));
            }
        }
    }
    effects.respond(connection_id, ClientResponse::Decided { intent_id, verdict: verdict.to_verdict(row) });
}
