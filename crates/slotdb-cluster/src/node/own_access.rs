//! What a node does without the store: it sends its clients away, gives up its duty and rank, and bounds its memory.

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::CheckpointTask;
use slotdb_format::time::Instant;
use slotdb_format::wire::NodeRole;

use super::Role;
use crate::election::access_watch::get_max_log_stall;
use crate::wire::AccessReport;
use crate::{Node, Output};

impl Node {
    /// While this is set, the node is not ready.
    pub fn is_store_lost(&self) -> bool {
        self.is_store_lost
    }

    /// While this is set, the driver refuses the reads that wait for the store.
    pub fn are_tables_lost(&self) -> bool {
        self.access_watch.are_tables_lost()
    }

    /// Also if only requests fail that few clients need. Such a node stays ready, since the fault may be every node's.
    pub(crate) fn is_access_impaired(&self) -> bool {
        self.is_store_lost || self.is_abort_list_lost || self.access_watch.has_lost_kind()
    }

    /// Whether the node has neither the store nor a leader or follower, and so cannot know if its database is sealed.
    pub fn is_isolated(&self) -> bool {
        self.is_store_lost
            && match &self.role {
                Role::Leader(leader) => leader.get_follower_count() == 0,
                _ => self.get_role().0 == NodeRole::Detached,
            }
    }

    /// The driver calls this while a read takes long.
    pub fn request_access_check(&mut self) {
        self.access_watch.request_check(None);
    }

    pub(crate) fn handle_task_result(&mut self, now: Instant, task: CheckpointTask, is_success: bool) {
        if !is_success {
            self.access_watch.request_check(None);
        }
        if self.task_failures.record_result(now, task, is_success) {
            tracing::warn!(?task, "giving up checkpoint duty, because this task keeps failing");
            match &mut self.role {
                Role::Leader(leader) => leader.decline_duty(),
                Role::Follower(follower) => follower.send_access_report(AccessReport::DutyFailed, &mut self.effects),
                Role::Stopped => {}
            }
        }
    }

    pub(crate) fn update_store_access(&mut self, now: Instant) {
        let limit_bytes = self.config.tuning.max_memory_state_bytes;
        // The driver's request for the checkpoint that releases this memory may take long to fail.
        if self.replica.is_memory_above(limit_bytes / 2) {
            self.access_watch.request_check(None);
        }
        let cursor = self.replica.get_cursor();
        self.access_watch.run_due_work(now, (self.config.node_id, &cursor), &self.timeouts, &mut self.effects);
        let is_full = self.replica.is_memory_above(limit_bytes);
        let is_log_stalled = matches!(&self.role, Role::Leader(leader)
            if leader.get_log_stall(now) >= get_max_log_stall(&self.timeouts));
        let needs_new_checkpoint = is_full
            || self.replica.state.get_checkpoint().reader.has_missing_table()
            || self.replica.state.has_missing_segment();
        let is_open_blocked = needs_new_checkpoint && self.task_failures.is_open_failing(now);
        let is_lost = self.access_watch.is_store_lost() || is_log_stalled || is_open_blocked;
        match (std::mem::replace(&mut self.is_store_lost, is_lost), is_lost) {
            (false, true) => tracing::warn!("not ready: this node cannot use the store, and sends its clients away"),
            (true, false) => {
                tracing::info!("this node can use the store again");
                self.effects.push(Output::ReloadCheckpoint);
            }
            _ => {}
        }
        // A leader is replaced instead. A follower behind a slow checkpoint must keep applying.
        self.replica.is_suspended = is_lost
            && is_full
            && matches!(self.role, Role::Follower(_))
            && !is_planted(PlantedBug::ApplyPastMemoryLimit);
        let list_silence =
            self.ingress.resolver.measure_put_silence(now).max(self.ingress.retirements.measure_put_silence(now));
        self.is_abort_list_lost = list_silence >= get_max_log_stall(&self.timeouts);
        let is_impaired = self.is_access_impaired();
        match &mut self.role {
            Role::Follower(follower) => follower.report_store_loss(is_impaired, &mut self.effects),
            Role::Leader(leader) => leader.record_own_access(now, is_open_blocked, &self.access_watch),
            Role::Stopped => {}
        }
    }
}
