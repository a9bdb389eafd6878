//! The end of a run: all faults stop, and the cluster must then make progress and lose nothing.

use std::ops::Range;
use std::time::Duration;

use slotdb_client::Request;
use slotdb_format::ids::Position;
use slotdb_format::model::Route;
use slotdb_format::store::INBOX_DIRECTORY;
use slotdb_format::time::Instant;

use super::{Fault, NodeFault, Simulation, Target};
use crate::environment::{NetworkFaults, StoreFaults};
use crate::oracle::{CheckResult, fail, require};
use crate::process::{ClientProcess, ClientSettings};
use crate::workload::{
    Workload, create_live_indexes, create_order, create_padded_seat, create_schema, list_full_scans,
};

/// How long a healthy cluster may take for one phase of the checks.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A resolve takes a PUT of the abort list, a listing and a commit, each of which may wait for the previous one.
const PUTS_PER_ROUND: u32 = 4;
/// The bound of P3.
const FOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// While faults last, each node may take over, change to its zonal buckets and fall back.
const MAX_EPOCHS_PER_NODE: u64 = 3;
/// One such row is above the smallest memory limit of a scenario.
const FILLING_ROW_BYTES: usize = 30_000;
const FILLING_INTERVAL: Duration = Duration::from_secs(1);
/// Above the order ids of the random workload.
const FIRST_PROBE_ORDER_ID: i64 = 1000;

impl Simulation {
    pub(super) fn check_recovery(&mut self) -> CheckResult {
        // A directed test's script may have thousands of requests. The scenario's own clients must finish theirs.
        self.clients[self.scenario.clients.len()..].iter_mut().for_each(|client| client.workload.stop_operations());
        self.end_faults();
        if !self.scenario.lasting_faults.is_empty() {
            self.check_degraded_progress()?;
            self.end_faults();
        }
        self.wait_for_clients(|_, _| true)?;
        let healed_position = self.context.oracle.get_position();
        self.run_scripts(0..1, |_| create_schema().into_iter().chain(create_live_indexes()).collect())?;

        let node_indexes = 0..self.machines.len();
        let create_probe = |number: usize, route| create_order(FIRST_PROBE_ORDER_ID + number as i64, 0, route);
        let started_at = self.get_time();
        self.run_scripts(node_indexes.clone(), |node_index| vec![create_probe(2 * node_index, Route::Log)])?;
        self.context.oracle.time_model.check_progress(started_at, self.context.oracle.get_log_time())?;

        let probe_time = self.get_time();
        self.run_scripts(node_indexes.clone(), |node_index| vec![create_probe(2 * node_index + 1, Route::Direct)])?;
        self.wait_until(|simulation| {
            simulation.context.oracle.check_folded(probe_time, FOLD_TIMEOUT)?;
            let inbox = simulation.context.environment.store.bucket.list_objects(INBOX_DIRECTORY, None);
            Ok(inbox.first().map(|object| format!("{} was not deleted", object.path)))
        })?;
        self.context.oracle.check_folded(Instant(0), Duration::ZERO)?;
        self.run_full_scans(node_indexes)?;

        self.wait_for_checkpoint(healed_position)?;

        // The same state must be recoverable from the bucket alone.
        self.inject_fault(Fault::Node(
            Target::AllNodes,
            NodeFault::Kill { downtime: PROGRESS_TIMEOUT * 2, closes_sockets: true },
        ));
        self.machines[0].pause_process(Duration::ZERO, &mut self.context);
        self.run_full_scans(0..1)?;
        if self.scenario.is_erasure_checked {
            self.check_erasure(self.context.oracle.get_position())?;
        }
        self.context.oracle.check_replay()
    }

    /// Every node that runs and reaches the bucket must serve writes and reads, whatever the others do. So must every
    /// client that has the address of such a node be served.
    fn check_degraded_progress(&mut self) -> CheckResult {
        let mut node_indexes: Vec<usize> = (0..self.machines.len()).collect();
        self.context.environment.store.faults.transient_error_probability = self.scenario.lasting_error_probability;
        let (started_at, epoch_count) = (self.get_time(), self.get_statistics().epoch_count);
        for (node_index, fault) in self.scenario.lasting_faults.clone() {
            self.inject_fault(Fault::Node(Target::Node(node_index), fault));
            if matches!(
                fault,
                NodeFault::Kill { .. } | NodeFault::Pause(_) | NodeFault::DisconnectStore | NodeFault::FailRequests(_)
            ) {
                node_indexes.retain(|index| *index != node_index);
            }
        }
        // The script creates one table and reads it.
        let script = vec![create_schema().remove(0), list_full_scans().remove(0)];
        // The workload has stopped, so only new clients have requests for a node with a lasting fault.
        for (faulty_index, _) in self.scenario.lasting_faults.clone() {
            let other_index = node_indexes.iter().copied().find(|index| *index != faulty_index);
            let node_indexes = [faulty_index].into_iter().chain(other_index).collect();
            let settings = ClientSettings { node_indexes, ..ClientSettings::new_pinned(faulty_index) };
            self.add_client(settings, Workload::new_scripted(script.clone()));
        }
        self.run_scripts(node_indexes.clone(), |_| script.clone())?;
        self.wait_for_clients(|_, client| {
            client.settings.node_indexes.iter().any(|index| node_indexes.contains(index))
        })?;
        if let Some(&node_index) = node_indexes.first() {
            self.check_memory_under_writes(node_index, started_at + self.scenario.min_lasting_duration)?;
        }
        let takeover_count = self.get_statistics().epoch_count - epoch_count;
        let max_count = MAX_EPOCHS_PER_NODE * self.machines.len() as u64;
        require!(takeover_count <= max_count, Progress, "{takeover_count} epochs began beside the lasting faults");
        Ok(())
    }

    /// Writes rows that fill a small memory limit through `node_index`, at least until `min_end`. The memory of each
    /// node must fall to its limit or stop growing.
    fn check_memory_under_writes(&mut self, node_index: usize, min_end: Instant) -> CheckResult {
        let get_memory_bytes = |simulation: &Self, index| {
            simulation.get_node_status(index).map_or(0, |status| status.memory_state_bytes as usize)
        };
        let limits_bytes: Vec<_> = self.scenario.nodes.iter().map(|node| node.tuning.max_memory_state_bytes).collect();
        let mut growing_indexes: Vec<_> =
            (0..limits_bytes.len()).filter(|index| limits_bytes[*index] < FILLING_ROW_BYTES).collect();
        let deadline = self.get_time() + PROGRESS_TIMEOUT;
        while !growing_indexes.is_empty() || self.get_time() < min_end {
            require!(
                growing_indexes.is_empty() || self.get_time() < deadline,
                Progress,
                "the memory of nodes {growing_indexes:?} keeps growing past max_memory_state_bytes"
            );
            let previous_bytes: Vec<_> = (0..limits_bytes.len()).map(|index| get_memory_bytes(self, index)).collect();
            self.run_scripts([node_index], |_| vec![create_padded_seat(FILLING_ROW_BYTES)])?;
            self.run_for(FILLING_INTERVAL)?;
            growing_indexes
                .retain(|index| get_memory_bytes(self, *index) > limits_bytes[*index].max(previous_bytes[*index]));
        }
        Ok(())
    }

    /// Clocks keep their offsets and rates, and late PUTs may still land.
    pub(super) fn end_faults(&mut self) {
        self.inject_fault(Fault::HealNetwork);
        self.inject_fault(Fault::ReconnectStore);
        self.context.triggers.clear();
        self.set_request_fault(None);
        self.context.environment.store.faults = StoreFaults::default();
        self.context.environment.network_faults = NetworkFaults::default();
        for machine in &mut self.machines {
            machine.pause_process(Duration::ZERO, &mut self.context);
        }
        self.clients.iter_mut().for_each(|client| client.workload.is_stopped = true);
    }

    /// Runs a script to completion on each of the nodes, from a new client of that node alone.
    pub fn run_scripts(
        &mut self,
        node_indexes: impl IntoIterator<Item = usize>,
        create_script: impl Fn(usize) -> Vec<Request>,
    ) -> CheckResult {
        let first_client_index = self.clients.len();
        for node_index in node_indexes {
            self.add_client(ClientSettings::new_pinned(node_index), Workload::new_scripted(create_script(node_index)));
        }
        self.run_for(Duration::from_millis(1))?;
        self.wait_for_clients(|index, _| index >= first_client_index)
    }

    /// The clients have no timeout within the check's, so they do not abandon a scan that advances.
    fn run_full_scans(&mut self, node_indexes: Range<usize>) -> CheckResult {
        let first_client_index = self.clients.len();
        for node_index in node_indexes {
            let settings =
                ClientSettings { required_timeout: PROGRESS_TIMEOUT, ..ClientSettings::new_pinned(node_index) };
            self.add_client(settings, Workload::new_scripted(list_full_scans()));
        }
        self.run_for(Duration::from_millis(1))?;
        self.wait_for_clients(|index, _| index >= first_client_index)
    }

    /// How long a new client of the node waits for the verdict of a write.
    pub fn measure_write(&mut self, node_index: usize) -> CheckResult<Duration> {
        let (started_at, order_id) = (self.get_time(), -1 - self.clients.len() as i64);
        self.run_scripts([node_index], |_| vec![create_order(order_id, 0, Route::Log)])?;
        Ok(self.get_time() - started_at)
    }

    pub(super) fn wait_for_checkpoint(&mut self, expected: Position) -> CheckResult {
        self.wait_until(|simulation| {
            let position = simulation.context.oracle.get_checkpoint_position();
            Ok((position < expected).then(|| format!("the checkpoint is at {position}, before {expected}")))
        })
    }

    fn wait_for_clients(&mut self, is_selected: impl Fn(usize, &ClientProcess) -> bool) -> CheckResult {
        self.wait_until(|simulation| {
            let mut clients =
                simulation.clients.iter().enumerate().filter(|(index, client)| is_selected(*index, client));
            Ok(clients.find_map(|(index, client)| {
                Some(format!("client {index} waits for {:?}", client.find_unfinished_request()?))
            }))
        })
    }

    /// Runs until `find_wait_reason` returns `None`. A client does not even send the requests beyond its limit in flight,
    /// so each round of that queue that it finishes extends the timeout. A client that finishes none gains nothing.
    pub(super) fn wait_until(
        &mut self,
        find_wait_reason: impl Fn(&Self) -> CheckResult<Option<String>>,
    ) -> CheckResult {
        let started_at = self.get_time();
        let round_duration = Duration::from_millis(self.scenario.put_latency_ms) * PUTS_PER_ROUND;
        let round_counts: Vec<_> = self.clients.iter().map(ClientProcess::count_queued_rounds).collect();
        while let Some(wait_reason) = find_wait_reason(self)? {
            let clients = self.clients.iter().zip(&round_counts);
            let finished_counts = clients.map(|(client, count)| count.saturating_sub(client.count_queued_rounds()));
            let timeout = PROGRESS_TIMEOUT + round_duration * finished_counts.max().unwrap_or(0) as u32;
            if self.get_time() - started_at >= timeout {
                fail!(Progress, "after {timeout:?} without new faults, {wait_reason}");
            }
            self.run_for(self.poll_interval)?;
        }
        Ok(())
    }
}
