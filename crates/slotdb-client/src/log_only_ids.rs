//! The ids to resolve whose writes never took route `direct`. No inbox object holds an acknowledged insert with such an
//! id, so a node that cannot search the inbox may still abort it.

use std::collections::VecDeque;

use slotdb_format::collections::HashSet;
use slotdb_format::ids::IntentId;

/// The resolve of an older id needs a complete search.
const MAX_ID_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct LogOnlyIds {
    members: HashSet<IntentId>,
    /// Oldest first.
    intent_ids: VecDeque<IntentId>,
}

impl LogOnlyIds {
    pub fn add_id(&mut self, intent_id: IntentId) {
        if self.members.insert(intent_id) {
            self.intent_ids.push_back(intent_id);
        }
        for oldest in self.intent_ids.drain(..self.intent_ids.len().saturating_sub(MAX_ID_COUNT)) {
            self.members.remove(&oldest);
        }
    }

    pub fn contains(&self, intent_id: IntentId) -> bool {
        self.members.contains(&intent_id)
    }
}
