//! Nodes with a wrong bucket for the mirror, and an operator who removes the mirror and adds one in the same prefixes.
use std::time::Duration;

use slotdb_format::ids::DatabaseId;
use slotdb_format::model::{MirrorSetting, Operation};
use slotdb_format::store::ObjectName;
use slotdb_format::time::Timestamp;
use slotdb_format::wire::NodeRole;

use super::{MirrorRun, PURGE_TIMEOUT, REGION_OUTAGE, STEP};
use crate::environment::{Command, THIRD_WITNESS_PATH, join_mirror_path};
use crate::oracle::{CheckResult, MirrorModel, require};
use crate::process::{ClientSettings, OperatorCommand, PRIMARY_ID};
use crate::simulation::{Fault, NodeFault, Target};
use crate::workload::{Workload, create_write};

const NEXT_MIRROR_ID: DatabaseId = DatabaseId(3);

impl MirrorRun {
    /// Restarts a random node with a wrong bucket for the mirror, or with the right one if it had a wrong one.
    pub(super) fn toggle_configuration(&mut self) {
        let node_index = self.draw_integer(self.simulation.machines.len() as u64 - 1) as usize;
        let nodes = &mut self.simulation.context.environment.store.misconfigured_nodes;
        self.report.misconfiguration_count += usize::from(!nodes.remove(&node_index) && nodes.insert(node_index));
        self.restart_node(node_index);
    }

    fn restart_node(&mut self, node_index: usize) {
        let kill = NodeFault::Kill { downtime: STEP, closes_sockets: true };
        self.simulation.inject_fault(Fault::Node(Target::Node(node_index), kill));
    }

    pub(super) fn check_replacement(&mut self) -> CheckResult {
        let misconfigured_nodes = std::mem::take(&mut self.simulation.context.environment.store.misconfigured_nodes);
        misconfigured_nodes.into_iter().for_each(|node_index| self.restart_node(node_index));
        self.reach_synchronous_mode()?;
        self.simulation.set_store_faults(Default::default());
        let paused_index = self.pause_leader()?;
        // The simulated engine is slow, and would need longer than a recovery may take for the backlog of this whole run.
        self.simulation.clients.iter_mut().for_each(|client| client.workload.is_stopped = true);
        self.remove_mirror(paused_index)?;
        self.add_next_mirror(paused_index)?;
        (0..self.simulation.scenario.clients.len())
            .for_each(|index| self.simulation.inject_fault(Fault::RestartClient(index)));
        self.run_for_at_most(1000)?;
        self.simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(Duration::ZERO)));
        self.reach_synchronous_mode()?;
        self.run_for_at_most(2000)?;
        if self.draw_integer(1) == 0 { self.check_recovery() } else { self.check_lossless_promotion() }
    }

    /// Pauses a leader whose last slots have not reached the mirror, unless it is the only node. Returns its index.
    fn pause_leader(&mut self) -> CheckResult<Option<usize>> {
        self.simulation.set_mirror_reachable(false);
        self.run_for_at_most(500)?;
        let leaders = self.simulation.list_nodes(NodeRole::Leader);
        let node_index = leaders.first().copied().filter(|_| self.simulation.machines.len() > 1);
        if let Some(node_index) = node_index {
            self.simulation.inject_fault(Fault::Node(Target::Node(node_index), NodeFault::Pause(PURGE_TIMEOUT)));
        }
        self.simulation.set_mirror_reachable(true);
        Ok(node_index)
    }

    /// As `slotdb mirror remove`, with or without `--force`. It ends once the mirror's nodes have stopped.
    fn remove_mirror(&mut self, paused_index: Option<usize>) -> CheckResult {
        self.simulation.context.oracle.mirror.is_removed = true;
        if self.draw_integer(1) == 0 {
            self.start_command(0, OperatorCommand::Detach);
            self.run_for_at_most(1000)?;
        }
        self.log_setting(self.setting.mirror_id, None, paused_index)?;
        let simulation = &mut self.simulation;
        for machine in &mut simulation.mirror_machines {
            machine.kill_process(PURGE_TIMEOUT, true, &mut simulation.context);
        }
        self.simulation.run_for(REGION_OUTAGE)
    }

    /// Repeats the operation until the primary has `setting`, which is that of a new mirror unless it is `None`.
    fn log_setting(
        &mut self,
        mirror_id: DatabaseId,
        setting: Option<MirrorSetting>,
        paused_index: Option<usize>,
    ) -> CheckResult {
        let (expected_id, deadline) =
            (setting.as_ref().map(|_| mirror_id), self.simulation.get_time() + REGION_OUTAGE * 6);
        let operation = Operation::SetMirror { mirror_id, is_new: setting.is_some(), setting: setting.map(Box::new) };
        while self.simulation.context.oracle.get_mirror_id() != expected_id {
            require!(self.simulation.get_time() < deadline, Progress, "the primary does not log {operation:?}");
            let settings = ClientSettings::new_pinned(usize::from(paused_index == Some(0)));
            self.simulation.add_client(settings, Workload::new_single(create_write(operation.clone())));
            self.simulation.run_for(STEP * 5)?;
        }
        Ok(())
    }

    /// Deletes them without the oracle, as an operator's tool does.
    fn delete_objects(&mut self, paths: Vec<String>) {
        self.simulation.get_bucket_mut().apply_command(Command::Delete { paths }, Timestamp(0));
    }

    /// As `slotdb mirror add`, first on a part of what the removed mirror has left, and then on empty prefixes.
    fn add_next_mirror(&mut self, paused_index: Option<usize>) -> CheckResult {
        let mut paths = self.simulation.list_mirror_paths();
        let has_third_witness = self.simulation.context.oracle.mirror.has_third_witness;
        self.simulation.context.oracle.mirror = MirrorModel::new(has_third_witness);
        self.simulation.context.oracle.mirror.previous_id = Some(self.setting.mirror_id);
        let witness_path = join_mirror_path(&ObjectName::Witness.to_string());
        let (keeps_log, keeps_third_witness) = (self.draw_integer(1) == 0, self.draw_integer(1) == 0);
        paths.retain(|path| !keeps_log && *path != witness_path);
        paths.extend((!keeps_third_witness).then(|| THIRD_WITNESS_PATH.to_owned()));
        self.delete_objects(paths);
        let result = self.simulation.reserve_mirror(NEXT_MIRROR_ID)?;
        require!(result != Ok(self.setting.mirror_id), Promotion, "a second add has the id of the removed mirror");
        self.report.has_refused_add = result.is_err();

        self.delete_objects([self.simulation.list_mirror_paths(), vec![THIRD_WITNESS_PATH.to_owned()]].concat());
        let result = self.simulation.reserve_mirror(NEXT_MIRROR_ID)?;
        require!(result == Ok(NEXT_MIRROR_ID), Progress, "a second add on empty prefixes gives {result:?}");
        self.simulation.context.oracle.mirror.mirror_id = NEXT_MIRROR_ID;
        let MirrorSetting { url, witness_url, .. } = self.setting.clone();
        self.setting = MirrorSetting { witness_url, ..MirrorSetting::new(PRIMARY_ID, url, NEXT_MIRROR_ID) };
        self.log_setting(NEXT_MIRROR_ID, Some(self.setting.clone()), paused_index)?;
        let simulation = &mut self.simulation;
        simulation.wait_for_checkpoint(simulation.context.oracle.get_position())?;
        simulation.seed_mirror(simulation.read_primary_checkpoint().expect("a checkpoint exists"))?;
        for machine in &mut simulation.mirror_machines {
            machine.pause_process(Duration::ZERO, &mut simulation.context);
        }
        Ok(())
    }
}
