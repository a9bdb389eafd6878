//! The ids to resolve whose writes never took route `direct`. No inbox object holds an acknowledged insert with such an
//! id, so a node that cannot search the inbox may still abort it.

use std::collections::VecDeque;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, IntentId};

/// The resolve of an older id needs a complete search.
const MAX_ID_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct LogOnlyIds {
    /// Each with the connection that last refused its abort.
    refusals: HashMap<IntentId, Option<ConnectionId>>,
    /// Oldest first.
    intent_ids: VecDeque<IntentId>,
}

impl LogOnlyIds {
    pub fn add_id(&mut self, intent_id: IntentId) {
        if self.refusals.insert(intent_id, None).is_none() {
            self.intent_ids.push_back(intent_id);
        }
        for oldest in self.intent_ids.drain(..self.intent_ids.len().saturating_sub(MAX_ID_COUNT)) {
            self.refusals.remove(&oldest);
        }
    }

    /// Returns whether `intent_id` is one of these ids, and was not last refused on `connection_id`.
    pub fn record_refusal(&mut self, intent_id: IntentId, connection_id: ConnectionId) -> bool {
        self.refusals.get_mut(&intent_id).is_some_and(|last| last.replace(connection_id) != Some(connection_id))
    }

    /// The first attempt on a connection needs its route for `Route::WITH_RESULTS`, so only later ones say `NEVER_STORED`.
    pub fn was_refused_on(&self, intent_id: IntentId, connection_id: ConnectionId) -> bool {
        self.refusals.get(&intent_id) == Some(&Some(connection_id))
    }
}
