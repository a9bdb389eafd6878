//! Keeps later writes from overtaking an insert in the inbox, which may have been acknowledged.
//!
//! A submission that uses a direct table is held until the first search of the inbox has been sequenced. Any other is
//! held until that search or a listing that started after its arrival.
//! An insert from the inbox that must wait reserves its key, and later writes of that key wait for it.
//!
//! In a takeover, log time passes no time at which an insert that is not sequenced may have been acknowledged. So a
//! read or a restore as of any later time has the insert.
//!
//! An insert in the inbox has its table's id, but a copy that was sent earlier has not. So the name of a dropped
//! direct table is used again only after a later search has read every object, and so has folded the acknowledged inserts.

use std::collections::VecDeque;

use slotdb_format::collections::HashMap;
use slotdb_format::limits::MAX_FOLD_AGE;
use slotdb_format::model::{Check, Key, Mutation, MutationKind, Name, Operation, Submission};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::{Instant, Timestamp};

use super::queued::QueuedSubmission;
use crate::Catalog;

#[derive(Clone, Copy, Default)]
pub(super) struct FinishedSearch {
    pub started_at: Instant,
    pub has_damaged_object: bool,
}

#[derive(Default)]
pub(super) struct DirectOrder {
    last_search: Option<FinishedSearch>,
    /// What was received before this time follows every insert that an earlier leader had confirmed at its arrival.
    ordered_until: Instant,
    /// Every confirmed insert of an earlier leader that is not sequenced was acknowledged at this log time or later.
    max_time: Timestamp,
    held: VecDeque<Box<QueuedSubmission>>,
    /// Each reserved key with the later submissions that write it.
    reserved_keys: HashMap<(Name, Key), VecDeque<Box<QueuedSubmission>>>,
}

/// What a submission must wait for.
pub(super) enum WaitReason {
    Search,
    ReservedKey((Name, Key)),
}

impl DirectOrder {
    /// `catalog` and `log_time` are those at the start of the epoch. A leader confirms inserts only into committed tables.
    pub fn record_start(&mut self, catalog: &Catalog, log_time: Timestamp) {
        self.raise_max_time(log_time);
        if !catalog.has_direct_table() || is_planted(PlantedBug::DecideBeforeInboxSearch) {
            (self.ordered_until, self.max_time) = (Instant::NEVER, Timestamp::MAX);
        }
    }

    pub fn get_max_time(&self) -> Timestamp {
        self.max_time
    }

    pub fn raise_max_time(&mut self, log_time: Timestamp) {
        self.max_time = self.max_time.max(log_time);
    }

    /// Whether everything that was received at `received_at` would be admitted.
    pub fn is_open(&self, received_at: Option<Instant>) -> bool {
        self.reserved_keys.is_empty() && self.is_covered(received_at)
    }

    fn is_covered(&self, received_at: Option<Instant>) -> bool {
        is_received_before(received_at, self.last_search.map_or(Instant(0), |_| Instant::NEVER))
    }

    fn may_reuse_name(&self, received_at: Option<Instant>) -> bool {
        let FinishedSearch { started_at, has_damaged_object } = self.last_search.unwrap_or_default();
        // After `MAX_FOLD_AGE`, a node that still sees the dropped table is too stale for the direct path,
        // and gives no new insert that table's id.
        !has_damaged_object && is_received_before(received_at.map(|time| time + MAX_FOLD_AGE), started_at)
    }

    pub fn find_wait_reason(&self, queued: &QueuedSubmission, catalog: &Catalog) -> Option<WaitReason> {
        if let Operation::CreateTable { name, .. } = &queued.submission.intent.operation
            && catalog.is_dropped_direct_table(name)
            && !self.may_reuse_name(queued.received_at)
            && !is_planted(PlantedBug::IgnoreTableId)
        {
            return Some(WaitReason::Search);
        }
        if self.is_open(queued.received_at) || queued.has_reserved_key {
            return None;
        }
        if !is_received_before(queued.received_at, self.ordered_until)
            || (!self.is_covered(queued.received_at) && may_use_direct_table(&queued.submission, catalog))
        {
            return Some(WaitReason::Search);
        }
        let mut keys = list_written_keys(&queued.submission).into_iter();
        let key = keys.find(|key| self.reserved_keys.contains_key(key));
        key.or_else(|| self.find_key_in_deleted_range(&queued.submission)).map(WaitReason::ReservedKey)
    }

    fn find_key_in_deleted_range(&self, submission: &Submission) -> Option<(Name, Key)> {
        submission.intent.operation.get_transaction()?.mutations.iter().find_map(|Mutation { table, kind, .. }| {
            let MutationKind::DeleteRange(deletion) = kind else { return None };
            let is_deleted = |(name, key): &&(Name, Key)| name == table && deletion.range.contains(key);
            self.reserved_keys.keys().filter(is_deleted).max().cloned()
        })
    }

    pub fn hold_submission(&mut self, queued: Box<QueuedSubmission>, reason: WaitReason) {
        match reason {
            WaitReason::Search => self.held.push_back(queued),
            WaitReason::ReservedKey(key) => self.reserved_keys.entry(key).or_default().push_back(queued),
        }
    }

    /// Returns the held submissions, to be admitted again.
    pub fn finish_search(&mut self, search: FinishedSearch) -> VecDeque<Box<QueuedSubmission>> {
        self.last_search = Some(search);
        self.finish_listing(Instant::NEVER)
    }

    /// Returns the held submissions, to be admitted again.
    pub fn finish_listing(&mut self, started_at: Instant) -> VecDeque<Box<QueuedSubmission>> {
        self.ordered_until = self.ordered_until.max(started_at);
        std::mem::take(&mut self.held)
    }

    /// Call it before `queued`, which has no wait reason, waits for anything else.
    pub fn reserve_key(&mut self, queued: &mut QueuedSubmission) {
        if let Some(key) = get_stored_key(queued) {
            queued.has_reserved_key = true;
            self.reserved_keys.entry(key).or_default();
        }
    }

    /// Returns the submissions that have waited for the key of `sequenced`.
    pub fn release_key(&mut self, sequenced: &QueuedSubmission) -> VecDeque<Box<QueuedSubmission>> {
        get_stored_key(sequenced).and_then(|key| self.reserved_keys.remove(&key)).unwrap_or_default()
    }
}

/// A submission that a search has found has no `received_at`. The fold task has ordered it.
fn is_received_before(received_at: Option<Instant>, time: Instant) -> bool {
    received_at.is_none_or(|received_at| received_at < time) || is_planted(PlantedBug::DecideBeforeInboxSearch)
}

fn get_stored_key(queued: &QueuedSubmission) -> Option<(Name, Key)> {
    match (&queued.submission.intent.operation, queued.inbox_name) {
        (Operation::Insert(insert), Some(_)) => Some((insert.table.clone(), insert.key.clone())),
        _ => None,
    }
}

fn list_written_keys(submission: &Submission) -> Vec<(Name, Key)> {
    let mut keys = Vec::new();
    for intent in submission.unfolded.iter().chain([&submission.intent]) {
        match &intent.operation {
            Operation::Insert(insert) => keys.push((insert.table.clone(), insert.key.clone())),
            Operation::Transaction(transaction)
            | Operation::Attempt(transaction)
            | Operation::KeyedInsert(transaction) => {
                keys.extend(
                    transaction.mutations.iter().map(|mutation| (mutation.table.clone(), mutation.key.clone())),
                );
            }
            _ => {}
        }
    }
    keys
}

fn may_use_direct_table(submission: &Submission, catalog: &Catalog) -> bool {
    let may_be_direct = |name: &Name| catalog.may_be_direct(name);
    let is_checked = |(Check::Row { table, .. } | Check::RangeUnchanged { table, .. }): &Check| may_be_direct(table);
    let is_used = |Mutation { table, kind, .. }: &Mutation| {
        may_be_direct(table) || matches!(kind, MutationKind::Allocate(allocation) if may_be_direct(&allocation.pool))
    };
    !submission.unfolded.is_empty()
        || match &submission.intent.operation {
            Operation::Insert(insert) => may_be_direct(&insert.table),
            Operation::CreateIndex { table, .. }
            | Operation::CreatePinnedIndex { table, .. }
            | Operation::CreateCoveringIndex { table, .. } => may_be_direct(table),
            Operation::DropTable { name } => may_be_direct(name),
            Operation::Transaction(transaction)
            | Operation::Attempt(transaction)
            | Operation::KeyedInsert(transaction) => {
                transaction.checks.iter().any(is_checked) || transaction.mutations.iter().any(is_used)
            }
            _ => false,
        }
}
