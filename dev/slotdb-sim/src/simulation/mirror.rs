//! A seed's scenario with a mirror: its own bucket and nodes, outages between the regions, and an operator.
mod replacement;

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use slotdb_checkpoint::{CheckpointRecord, StorageError, get_checkpoint_path};
use slotdb_client::Request;
use slotdb_cluster::Input;
use slotdb_format::ids::{ConnectionId, DatabaseId, IntentId, Position, RequestId, Sequence, WriterId};
use slotdb_format::log::Floor;
use slotdb_format::model::{
    Consistency, Intent, MirrorMode, MirrorSetting, MirrorStatus, Operation, Outcome, Query, ReadRequest, Route,
    Submission, TableOptions,
};
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::stored::witness::{Witness, WitnessStatus};
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError};
use slotdb_mirror::{create_reservation, create_seed_cursor, get_first_slot, read_witness, restart_history};

use super::{Fault, NodeFault, RunReport, Scenario, Simulation, Target};
use crate::environment::{Command, CommandResult, join_mirror_path};
use crate::oracle::{CheckResult, LATE_READ_CONNECTION, MirrorModel, Oracle, fail, require};
use crate::process::{BucketClient, ClientSettings, MIRROR_ID, Machine, NodeSettings, OperatorCommand, PRIMARY_ID};
use crate::workload::{Workload, create_schema, create_write, list_full_scans};

const STEP: Duration = Duration::from_millis(100);
const RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Exceeds the gap after which a node needs the witness, by the slowest simulated clock, and every late request.
const REGION_OUTAGE: Duration = Duration::from_secs(7);
/// Covers two purges of a tree whose tiny compaction steps take one idle checkpoint each.
const PURGE_TIMEOUT: Duration = Duration::from_secs(900);
const MIRROR_NODE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MirrorEnding {
    /// The faults end, the mirror catches up, and a purge finishes in it.
    Recovery,
    /// The primary's nodes stop, the mirror is promoted, and they return.
    RegionLoss,
    /// The mirror is promoted during a failover of a primary that runs on, and may be cut off from it.
    LivePromotion,
    /// One operator removes the mirror while another promotes it.
    RemovalRace,
    /// The same, and the promotion starts first, by up to 400 ms. Its decisive write follows several other requests.
    LateRemovalRace,
    /// The mirror is synchronous, and is promoted beside the faults of a primary that runs on or has stopped.
    LosslessPromotion,
    /// No operator acts. The regions lose each other for a while, and the primary's nodes then stop.
    AutomaticFailover,
    /// The same, and the primary's nodes are paused for the whole outage.
    PausedAutomaticFailover,
    /// Some nodes have a wrong bucket for the mirror during the faults. The operator then removes the mirror, and adds one with
    /// the same prefixes while the old leader is paused. The run continues as in `Recovery` or `LosslessPromotion`.
    Replacement,
}

/// What a run has reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct MirrorReport {
    pub copy_epoch_count: usize,
    pub checked_read_count: usize,
    /// To segments, in the slots of the mirror.
    pub reference_count: usize,
    pub is_promoted: bool,
    pub lost_entry_count: u64,
    /// The two buckets were at different stages of a purge when the promotion began.
    pub was_purge_split: bool,
    pub has_finished_purge: bool,
    pub mode_change_count: u64,
    pub is_lossless: bool,
    /// The leader has stopped waiting for the mirror, and has later made it synchronous again.
    pub has_returned: bool,
    /// How often a node has started with a wrong bucket for the mirror.
    pub misconfiguration_count: usize,
    /// Slots of a removed mirror that have landed in the prefix of its successor.
    pub late_slot_count: usize,
    /// `mirror add` has refused what was left of a removed mirror.
    pub has_refused_add: bool,
}

pub fn run_mirror_scenario(seed: u64, ending: MirrorEnding) -> CheckResult<(RunReport, MirrorReport)> {
    let scenario = Scenario::new_regional(seed);
    let scenario = if seed % 7 < 2 { scenario.add_zonal_buckets() } else { scenario };
    let mut scenario = match seed % 5 {
        0 => scenario.add_segments(),
        1 => scenario.add_mixed_segments(),
        _ => scenario,
    };
    scenario.is_erasure_checked = false;
    let is_automatic = matches!(ending, MirrorEnding::AutomaticFailover | MirrorEnding::PausedAutomaticFailover);
    let changes_mode =
        is_automatic || matches!(ending, MirrorEnding::LosslessPromotion | MirrorEnding::Replacement) || seed % 4 == 3;
    if changes_mode {
        // A node of a synchronous primary serves only while it reaches the leader.
        scenario.lasting_faults.clear();
    }
    let faults = std::mem::take(&mut scenario.faults);
    let mut run = MirrorRun {
        simulation: Simulation::new(scenario),
        report: MirrorReport::default(),
        request_count: 0,
        setting: MirrorSetting::new(PRIMARY_ID, "mirror".to_owned(), MIRROR_ID),
        changes_mode,
        misconfigures_nodes: ending == MirrorEnding::Replacement,
    };
    run.simulation.context.oracle.mirror = MirrorModel::new(seed % 3 == 1 || is_automatic);
    run.add_mirror()?;
    run.run_faults(faults)?;
    match ending {
        MirrorEnding::Recovery => run.check_recovery()?,
        MirrorEnding::LosslessPromotion => run.check_lossless_promotion()?,
        MirrorEnding::AutomaticFailover => run.check_automatic_failover(false)?,
        MirrorEnding::PausedAutomaticFailover => run.check_automatic_failover(true)?,
        MirrorEnding::Replacement => run.check_replacement()?,
        ending => run.check_promotion(ending)?,
    }
    let MirrorRun { simulation, report, .. } = run;
    let mirror = &simulation.context.oracle.mirror;
    let (copy_epoch_count, reference_count) = (mirror.count_epochs(), mirror.reference_count);
    Ok((
        RunReport { statistics: simulation.get_statistics(), digest: simulation.hasher.digest() },
        MirrorReport { copy_epoch_count, reference_count, late_slot_count: mirror.late_slot_count, ..report },
    ))
}

struct MirrorRun {
    simulation: Simulation,
    report: MirrorReport,
    request_count: u64,
    /// The latest that a client has been told to log.
    setting: MirrorSetting,
    /// The operator changes the mode during the faults.
    changes_mode: bool,
    /// The operator restarts nodes with a wrong bucket for the mirror during the faults.
    misconfigures_nodes: bool,
}

impl Simulation {
    fn read_primary_checkpoint(&self) -> Option<CheckpointRecord> {
        let bucket = &self.context.environment.store.bucket;
        let number = Floor::decode(bucket.get_bytes(&ObjectName::Floor.to_string())?).ok()?.checkpoint_number;
        CheckpointRecord::decode(number, bucket.get_bytes(&get_checkpoint_path(number))?).ok()
    }

    /// Copies the primary's newest checkpoint in one step.
    fn seed_mirror(&mut self, mut record: CheckpointRecord) -> CheckResult {
        let erased_position = record.history.purge.finished_position;
        restart_history(&mut record, erased_position);
        record.cursor = create_seed_cursor(&record.cursor, get_first_slot(record.cursor.head.time));
        record.history.floor_cursor = record.cursor;
        let bucket = &self.context.environment.store.bucket;
        let paths = record.engine.tables.iter().map(ToString::to_string);
        let mut objects: Vec<_> =
            paths.map(|path| (bucket.get_bytes(&path).expect("the table is retained").clone(), path)).collect();
        objects.extend([
            (record.encode(), get_checkpoint_path(record.number)),
            (record.to_floor().encode(), ObjectName::Floor.to_string()),
        ]);
        objects.into_iter().try_for_each(|(bytes, path)| {
            let command = Command::Put { path, bytes, condition: PutCondition::Overwrite };
            self.apply_command(command.redirect_to_mirror()).map(drop)
        })
    }

    fn get_third_url(&self) -> Option<String> {
        self.context.oracle.mirror.has_third_witness.then(|| "third".to_owned())
    }

    /// Runs the product's reservation in one step. Its id is `mirror_id`, unless it continues an earlier one.
    fn reserve_mirror(&mut self, mirror_id: DatabaseId) -> CheckResult<Result<DatabaseId, StorageError>> {
        let (witness, client) = (Witness::new(PRIMARY_ID, mirror_id, self.get_third_url()), BucketClient::default());
        let (mirror, third_bucket) =
            (client.to_mirror_client(), witness.third_url.as_ref().map(|_| client.to_third_client()));
        let is_mirror_empty = self.list_mirror_paths().is_empty();
        let require_empty = async |bucket: &BucketClient| match is_mirror_empty && read_witness(bucket).await?.is_none()
        {
            true => Ok(()),
            false => Err(StorageError::InvalidArgument("a prefix is not empty".to_owned())),
        };
        let mut reservation = pin!(create_reservation(witness, (&mirror, third_bucket.as_ref()), require_empty));
        loop {
            if let Some(result) = reservation.as_mut().now_or_never() {
                return Ok(result);
            }
            for (command, sender) in client.take_commands() {
                _ = sender.send(self.apply_command(command)?);
            }
        }
    }

    fn list_mirror_paths(&self) -> Vec<String> {
        let objects =
            self.context.environment.store.bucket.list_objects(join_mirror_path("").trim_end_matches('/'), None);
        objects.into_iter().map(|object| object.path).collect()
    }

    fn apply_command(&mut self, command: Command) -> CheckResult<CommandResult> {
        let (time, store) = (self.get_time(), &mut self.context.environment.store);
        let (result, changes) = store.bucket.apply_command(command, store.read_clock(time));
        changes.into_iter().try_for_each(|change| self.context.oracle.check_bucket_change(change, &store.bucket))?;
        Ok(result)
    }

    fn set_mirror_reachable(&mut self, is_reachable: bool) {
        let node_count = if is_reachable { 0 } else { self.machines.len() };
        self.context.environment.store.mirrorless_nodes = (0..node_count).collect();
    }
}

impl MirrorRun {
    fn draw_integer(&mut self, max: u64) -> u64 {
        self.simulation.context.environment.random.draw_integer(0..=max)
    }

    fn run_for_at_most(&mut self, max_ms: u64) -> CheckResult {
        let duration = Duration::from_millis(self.draw_integer(max_ms));
        self.simulation.run_for(duration)
    }

    fn add_mirror(&mut self) -> CheckResult {
        let simulation = &mut self.simulation;
        simulation.set_store_faults(Default::default());
        simulation.set_request_fault(None);
        simulation.run_scripts(0..1, |_| create_schema())?;
        simulation.context.oracle.mirror.mirror_id =
            simulation.reserve_mirror(MIRROR_ID)?.expect("the prefixes are empty");
        self.setting.witness_url = simulation.get_third_url();
        let setting = self.setting.clone();
        let operation = Operation::SetMirror { mirror_id: MIRROR_ID, is_new: true, setting: Some(Box::new(setting)) };
        simulation.run_scripts(0..1, |_| vec![create_write(operation.clone())])?;
        let position = simulation.context.oracle.get_position();
        simulation.wait_for_checkpoint(position)?;
        simulation.seed_mirror(simulation.read_primary_checkpoint().expect("a checkpoint exists"))?;
        for index in 0..MIRROR_NODE_COUNT {
            let mut settings = NodeSettings {
                serves_mirror: true,
                has_zones: false,
                ..simulation.scenario.nodes[index % simulation.machines.len()].clone()
            };
            settings.tuning.zonal_policy = None;
            // The state at the fork must stay readable until it is checked.
            settings.retention.default_ms = 600_000;
            simulation.mirror_machines.push(Machine::new(
                simulation.machines.len() + index,
                settings,
                &mut simulation.context,
            ));
        }
        Ok(())
    }

    /// Adds faults of the mirror's nodes and of the path to its bucket.
    fn run_faults(&mut self, mut faults: Vec<(Duration, Fault)>) -> CheckResult {
        let (start, duration) = (self.simulation.get_time(), self.simulation.scenario.duration);
        self.simulation.set_store_faults(self.simulation.scenario.store_faults);
        self.simulation.set_request_fault(self.simulation.scenario.request_fault.clone());
        faults.sort_by_key(|(time, _)| *time);
        for step_end in (1..).map(|count| STEP * count).take_while(|time| *time <= duration) {
            for (time, fault) in Vec::from_iter(faults.extract_if(.., |(time, _)| *time < step_end)) {
                self.simulation.run_until(start + time)?;
                self.simulation.inject_fault(fault);
            }
            self.simulation.run_until(start + step_end)?;
            let (kind, index) = (self.draw_integer(60), self.draw_integer(MIRROR_NODE_COUNT as u64 - 1) as usize);
            let (downtime, simulation) = (Duration::from_millis(self.draw_integer(3000)), &mut self.simulation);
            match kind {
                0 => simulation.mirror_machines[index].kill_process(downtime, true, &mut simulation.context),
                1 => simulation.mirror_machines[index].pause_process(downtime, &mut simulation.context),
                2 => simulation.set_mirror_reachable(false),
                3..=7 => simulation.set_mirror_reachable(true),
                8..=20 if self.changes_mode => {
                    self.change_mode(if kind < 12 { MirrorMode::Async } else { MirrorMode::Sync })
                }
                21..=23 if self.misconfigures_nodes => self.toggle_configuration(),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the mirror has the latest change of the mode.
    fn is_mode_settled(&self) -> bool {
        self.simulation.context.oracle.mirror.find_copied_setting().map_or(0, |copied| copied.revision)
            == self.setting.revision
    }

    /// Takes one step towards `mode`, as `slotdb mirror set` does. Until the mirror has the last step, it only repeats that.
    fn change_mode(&mut self, mode: MirrorMode) {
        if self.setting.mode != mode && self.is_mode_settled() {
            let mode = if self.setting.mode == MirrorMode::Transition { mode } else { MirrorMode::Transition };
            self.setting = MirrorSetting { mode, ..self.setting.to_next_revision() };
            self.report.mode_change_count += 1;
        }
        if !self.simulation.context.oracle.has_mirror_revision(self.setting.revision) {
            let (mirror_id, setting) = (self.setting.mirror_id, Some(Box::new(self.setting.clone())));
            let write = create_write(Operation::SetMirror { mirror_id, is_new: false, setting });
            let node_index = self.draw_integer(self.simulation.machines.len() as u64 - 1) as usize;
            self.simulation.add_client(ClientSettings::new_pinned(node_index), Workload::new_single(write));
        }
    }

    fn end_faults(&mut self) {
        let simulation = &mut self.simulation;
        simulation.end_faults();
        simulation
            .mirror_machines
            .iter_mut()
            .for_each(|machine| machine.pause_process(Duration::ZERO, &mut simulation.context));
    }

    /// Repeats the request on the mirror's node `index` until that no longer refuses it.
    fn send_request(
        &mut self,
        index: usize,
        create_request: impl Fn(u64) -> ClientRequest,
    ) -> CheckResult<ClientResponse> {
        let (deadline, mut last_response) = (self.simulation.get_time() + REGION_OUTAGE * 3, None);
        while self.simulation.get_time() < deadline {
            self.request_count += 1;
            let (simulation, request) = (&mut self.simulation, create_request(self.request_count));
            simulation.context.oracle.mirror.responses.clear();
            let input = Input::Client { connection_id: ConnectionId(u64::MAX), request };
            simulation.mirror_machines[index].handle_input(input, &mut simulation.context);
            for _ in 0..REGION_OUTAGE.div_duration_f64(RESPONSE_POLL_INTERVAL) as u32 {
                simulation.run_for(RESPONSE_POLL_INTERVAL)?;
                last_response = simulation.context.oracle.mirror.responses.pop();
                match last_response {
                    None => {}
                    Some(
                        response @ ClientResponse::Read {
                            result: Err(RequestError::Refused(Refusal::NotRetained { .. })),
                            ..
                        },
                    ) => return Ok(response),
                    Some(
                        ClientResponse::Read { result: Err(RequestError::Refused(_)), .. }
                        | ClientResponse::SubmitFailed { .. },
                    ) => break,
                    Some(response) => return Ok(response),
                }
            }
        }
        fail!(Progress, "mirror node {index} answers {:?} with {last_response:?}", create_request(0));
    }

    /// Compares every table, index and idempotency key on the mirror's node `index` with the model.
    fn check_state(&mut self, index: usize, consistency: Consistency, min_position: Position) -> CheckResult {
        let scans = list_full_scans()
            .into_iter()
            .filter_map(|request| if let Request::Read { query, .. } = request { Some(query) } else { None });
        let keys = self.simulation.context.oracle.list_idempotency_keys().into_iter();
        for query in scans.chain(keys.map(|idempotency_key| Query::KeyVerdict { idempotency_key })) {
            let request = ReadRequest {
                query: query.clone(),
                consistency,
                min_position,
                unfolded: Vec::new(),
                timeouts: Default::default(),
            };
            match self.send_request(index, |number| ClientRequest::Read {
                request_id: RequestId(number),
                request: request.clone(),
            })? {
                ClientResponse::Read { result: Ok(response), .. } => {
                    self.simulation.context.oracle.check_mirror_read(&query, response)?
                }
                // The workload may have set a retention of a few ms.
                ClientResponse::Read { result: Err(RequestError::Refused(Refusal::NotRetained { .. })), .. }
                    if self
                        .simulation
                        .context
                        .oracle
                        .mirror
                        .newest_checkpoint
                        .catalog
                        .get_history_retention_ms()
                        .is_some() =>
                {
                    continue;
                }
                // The index may not exist yet.
                _ if matches!(query, Query::Scan { index: Some(_), .. }) => continue,
                response => fail!(SnapshotRead, "the mirror answers {query:?} with {response:?}"),
            }
            self.report.checked_read_count += 1;
        }
        Ok(())
    }

    fn wait_for_purge(&mut self) -> CheckResult {
        let deadline = self.simulation.get_time() + PURGE_TIMEOUT;
        loop {
            let record = &self.simulation.context.oracle.mirror.newest_checkpoint;
            let (progress, position) = (record.history.purge, record.catalog.get_purge_position());
            if progress.finished_position >= position {
                self.report.has_finished_purge = position > Position(0);
                return Ok(());
            }
            require!(
                self.simulation.get_time() < deadline,
                Erasure,
                "the mirror's purge at {position} stays at {progress:?} in checkpoint {}, of {:?}",
                record.number,
                record.cursor.head
            );
            self.simulation.run_for(STEP)?;
        }
    }

    fn check_recovery(&mut self) -> CheckResult {
        // With a third bucket, an asynchronous primary recovers from every fault without its mirror.
        self.simulation
            .set_mirror_reachable(self.changes_mode || !self.simulation.context.oracle.mirror.has_third_witness);
        self.end_faults();
        self.simulation.check_recovery()?;
        self.simulation.set_mirror_reachable(true);
        let position = self.simulation.context.oracle.get_position();
        self.simulation.wait_until(|simulation| {
            let status = simulation.machines[0].get_node().map(|node| node.get_mirror_status());
            let is_mirrored =
                matches!(&status, Some(MirrorStatus::Primary(status)) if status.mirrored_position >= position);
            Ok((!is_mirrored).then(|| format!("the mirror lacks {position}: {status:?}")))
        })?;
        self.simulation.run_scripts(0..1, |_| vec![create_write(Operation::Purge { position: None })])?;
        let position = self.simulation.context.oracle.get_position();
        (0..MIRROR_NODE_COUNT).try_for_each(|index| self.check_state(index, Consistency::Stale, position))?;
        self.simulation.wait_until(|simulation| {
            let checkpoint_position = simulation.context.oracle.mirror.newest_checkpoint.cursor.head.position;
            Ok((checkpoint_position < position)
                .then(|| format!("the mirror's checkpoint is at {checkpoint_position}, before {position}")))
        })?;
        self.wait_for_purge()
    }

    fn start_command(&mut self, index: usize, command: OperatorCommand) {
        self.simulation.mirror_machines[index].start_operator_command(command, &mut self.simulation.context);
    }

    /// Runs one or two promoters, of which one may be killed, beside the faults that are in effect.
    fn start_promotion(&mut self, ending: MirrorEnding) -> CheckResult {
        let get_stage = |record: &CheckpointRecord| {
            let purge = record.history.purge;
            (purge.position, std::mem::discriminant(&purge.stage))
        };
        let stages = [
            &self.simulation.read_primary_checkpoint().unwrap_or_default(),
            &self.simulation.context.oracle.mirror.newest_checkpoint,
        ]
        .map(get_stage);
        self.report.was_purge_split = stages[0] != stages[1];
        if ending == MirrorEnding::RemovalRace {
            let (commands, first) =
                ([OperatorCommand::Promote, OperatorCommand::Detach], self.draw_integer(1) as usize);
            self.start_command(first, commands[first]);
            self.run_for_at_most(40)?;
            self.start_command(1 - first, commands[1 - first]);
            return self.run_for_at_most(3000);
        }
        self.start_command(0, OperatorCommand::Promote);
        if ending == MirrorEnding::LateRemovalRace {
            self.run_for_at_most(400)?;
            self.start_command(1, OperatorCommand::Detach);
            return self.run_for_at_most(3000);
        }
        self.interrupt_promotion()
    }

    /// May kill the promoter, or start a second one.
    fn interrupt_promotion(&mut self) -> CheckResult {
        self.run_for_at_most(600)?;
        match self.draw_integer(2) {
            0 => self.start_command(1, OperatorCommand::Promote),
            1 => self.simulation.mirror_machines[0].kill_process(STEP, true, &mut self.simulation.context),
            _ => {}
        }
        self.run_for_at_most(3000)
    }

    /// Repeats the command until it succeeds. Returns `false` if the mirror was removed first.
    fn finish_promotion(&mut self) -> CheckResult<bool> {
        self.simulation.set_store_faults(Default::default());
        self.simulation.set_request_fault(None);
        for _ in 0..8 {
            let mirror = &self.simulation.context.oracle.mirror;
            if mirror.command_results.contains(&(OperatorCommand::Promote, Ok(()))) {
                let is_detached = mirror.command_results.contains(&(OperatorCommand::Detach, Ok(())));
                require!(!is_detached, Promotion, "the mirror was both removed and promoted");
                return Ok(true);
            }
            if mirror.witness_statuses.contains(&Some(WitnessStatus::Detached)) {
                return self.simulation.run_for(REGION_OUTAGE).map(|()| false);
            }
            let (result_count, deadline) = (mirror.command_results.len(), self.simulation.get_time() + REGION_OUTAGE);
            self.start_command(0, OperatorCommand::Promote);
            while self.simulation.context.oracle.mirror.command_results.len() == result_count
                && self.simulation.get_time() < deadline
            {
                self.simulation.run_for(STEP)?;
            }
        }
        fail!(Progress, "no promotion succeeds: {:?}", self.simulation.context.oracle.mirror.command_results);
    }

    fn check_promotion(&mut self, ending: MirrorEnding) -> CheckResult {
        let (is_cut_off, simulation) = (self.draw_integer(1) == 0, &mut self.simulation);
        simulation
            .mirror_machines
            .iter_mut()
            .for_each(|machine| machine.pause_process(Duration::ZERO, &mut simulation.context));
        simulation.set_mirror_reachable(true);
        simulation.add_client(
            ClientSettings::new_pinned(0),
            Workload::new_single(create_write(Operation::Purge { position: None })),
        );
        self.run_for_at_most(4000)?;
        let kill = NodeFault::Kill { downtime: PURGE_TIMEOUT, closes_sockets: false };
        let fault = match (ending, self.draw_integer(2)) {
            (MirrorEnding::RegionLoss, 0) => Fault::Node(Target::AllNodes, kill),
            (MirrorEnding::RegionLoss, 1) => Fault::Node(Target::AllNodes, NodeFault::Pause(PURGE_TIMEOUT)),
            (MirrorEnding::RegionLoss, _) => Fault::Node(Target::AllNodes, NodeFault::DisconnectStore),
            _ => Fault::Node(Target::Leaders, NodeFault::Shutdown),
        };
        self.simulation.context.triggers.clear();
        self.simulation.inject_fault(fault);
        self.simulation.set_mirror_reachable(!is_cut_off);
        self.run_for_at_most(300)?;
        self.start_promotion(ending)?;
        if !self.finish_promotion()? {
            return Ok(());
        }
        self.check_promoted_database()?;
        self.simulation.run_for(REGION_OUTAGE)?;
        self.check_old_primary(ending)?;
        self.wait_for_purge()
    }

    /// Ends all faults but the store's, and leaves the clients running.
    fn reach_synchronous_mode(&mut self) -> CheckResult {
        self.simulation.set_mirror_reachable(true);
        let (store_faults, client_count) =
            (self.simulation.scenario.store_faults, self.simulation.scenario.clients.len());
        self.end_faults();
        self.simulation.clients[..client_count].iter_mut().for_each(|client| client.workload.is_stopped = false);
        let deadline = self.simulation.get_time() + REGION_OUTAGE * 6;
        while !(self.setting.mode == MirrorMode::Sync && self.is_mode_settled()) {
            require!(self.simulation.get_time() < deadline, Progress, "the mirror does not get {:?}", self.setting);
            self.change_mode(MirrorMode::Sync);
            self.simulation.run_for(STEP * 3)?;
        }
        self.simulation.context.oracle.mirror.is_promotion_lossless = true;
        self.simulation.set_store_faults(store_faults);
        Ok(())
    }

    fn run_until_true(&mut self, condition: &str, is_met: impl Fn(&Oracle) -> bool) -> CheckResult {
        let deadline = self.simulation.get_time() + REGION_OUTAGE * 6;
        while !is_met(&self.simulation.context.oracle) {
            require!(self.simulation.get_time() < deadline, Progress, "timed out waiting until {condition}");
            self.simulation.run_for(STEP)?;
        }
        Ok(())
    }

    fn check_automatic_failover(&mut self, has_long_pause: bool) -> CheckResult {
        self.reach_synchronous_mode()?;
        self.setting = MirrorSetting { is_automatic: true, ..self.setting.to_next_revision() };
        let (revision, deadline) = (self.setting.revision, self.simulation.get_time() + REGION_OUTAGE * 6);
        while !self.simulation.context.oracle.has_mirror_revision(revision) {
            require!(self.simulation.get_time() < deadline, Progress, "the primary does not log {:?}", self.setting);
            self.change_mode(MirrorMode::Sync);
            self.simulation.run_for(STEP * 3)?;
        }
        let is_promoted = |oracle: &Oracle| oracle.mirror.witness_statuses.contains(&Some(WitnessStatus::Promoted));
        self.run_for_at_most(2000)?;
        self.simulation.set_mirror_reachable(false);
        let pause = match self.draw_integer(5) {
            _ if has_long_pause => Some(REGION_OUTAGE),
            // The revocation then races with the promotion.
            0..=2 => Some(Duration::from_millis(3000 + self.draw_integer(2500))),
            // The promotion then usually precedes it.
            3 => Some(REGION_OUTAGE),
            _ => None,
        };
        if let Some(pause) = pause {
            self.simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(pause)));
        }
        self.run_until_true("the primary stops waiting", |oracle| {
            is_promoted(oracle) || oracle.has_mirror_revision(revision + 2)
        })?;
        self.run_for_at_most(8000)?;
        self.simulation.set_store_faults(Default::default());
        self.simulation.set_mirror_reachable(true);
        self.run_until_true("the mirror is synchronous", |oracle| {
            is_promoted(oracle) || oracle.mirror.is_synchronous()
        })?;
        self.report.has_returned = self.simulation.context.oracle.mirror.revoked_revision > 0;
        self.run_for_at_most(2000)?;
        let kill = NodeFault::Kill { downtime: PURGE_TIMEOUT, closes_sockets: false };
        self.simulation.inject_fault(Fault::Node(Target::AllNodes, kill));
        self.run_for_at_most(4000)?;
        if self.draw_integer(1) == 0 {
            let simulation = &mut self.simulation;
            simulation.mirror_machines[0].kill_process(STEP, true, &mut simulation.context);
        }
        self.run_until_true("the mirror is promoted", |oracle| oracle.mirror.start_position.is_some())?;
        self.check_promoted_database()?;
        require!(self.report.is_lossless, Promotion, "an automatic promotion has skipped positions");
        self.check_old_primary(MirrorEnding::RegionLoss)
    }

    fn check_lossless_promotion(&mut self) -> CheckResult {
        self.reach_synchronous_mode()?;
        self.run_for_at_most(2000)?;
        match self.draw_integer(3) {
            0 => self.simulation.inject_fault(Fault::Node(Target::AllNodes, NodeFault::Pause(REGION_OUTAGE))),
            1 => self.simulation.inject_fault(Fault::Node(Target::Leaders, NodeFault::Shutdown)),
            // Only an idle primary has no position that the mirror lacks.
            2 => self.simulation.clients.iter_mut().for_each(|client| client.workload.stop_operations()),
            _ => {}
        }
        self.run_for_at_most(1000)?;
        self.start_command(0, OperatorCommand::Promote);
        let deadline = self.simulation.get_time() + REGION_OUTAGE;
        while self.simulation.context.oracle.mirror.fork_position.is_none() && self.simulation.get_time() < deadline {
            self.simulation.run_for(RESPONSE_POLL_INTERVAL)?;
        }
        if self.simulation.context.oracle.mirror.fork_position.is_some() {
            self.send_late_reads();
        }
        self.interrupt_promotion()?;
        self.finish_promotion()?;
        self.check_promoted_database()?;
        require!(self.report.is_lossless, Promotion, "the promotion of a synchronous mirror has skipped positions");
        self.check_old_primary(MirrorEnding::LosslessPromotion)
    }

    fn send_late_reads(&mut self) {
        let (query, consistency, timeouts) = (Query::Tables, Consistency::Strong, Default::default());
        let request = ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts };
        for machine in &mut self.simulation.machines {
            let request = ClientRequest::Read { request_id: RequestId(0), request: request.clone() };
            machine.handle_input(
                Input::Client { connection_id: LATE_READ_CONNECTION, request },
                &mut self.simulation.context,
            );
        }
    }

    /// After an outage it must not answer even while it cannot reach the witness.
    fn check_old_primary(&mut self, ending: MirrorEnding) -> CheckResult {
        self.simulation.context.oracle.mirror.is_primary_ended = ending == MirrorEnding::RegionLoss;
        self.end_faults();
        for index in 0..self.simulation.machines.len() {
            let settings = ClientSettings::new_pinned(index);
            self.simulation.add_client(settings, Workload::new_single(create_schema().remove(0)));
        }
        self.run_for_at_most(3000)?;
        self.simulation.set_mirror_reachable(true);
        self.simulation.wait_until(|simulation| {
            let mut machines = simulation.machines.iter();
            let index = machines.position(|machine| machine.get_node().is_none_or(|node| node.get_seal().is_none()));
            Ok(index.map(|index| format!("node {index} of the old primary has not stopped")))
        })?;
        self.simulation.context.oracle.mirror.is_primary_ended = true;
        self.simulation.run_for(STEP)?;
        self.simulation.clients.iter_mut().for_each(|client| client.workload.stop_operations());
        Ok(())
    }

    fn check_promoted_database(&mut self) -> CheckResult {
        let oracle = &self.simulation.context.oracle;
        let Some((fork_position, start_position)) = oracle.mirror.fork_position.zip(oracle.mirror.start_position)
        else {
            fail!(Promotion, "a promotion has succeeded without a valid claim and a checkpoint");
        };
        (self.report.is_promoted, self.report.lost_entry_count) = (true, oracle.get_position().0 - fork_position.0);
        self.report.is_lossless = fork_position == start_position;
        self.check_state(0, Consistency::AtPosition(start_position), Position(0))?;
        for index in 0..MIRROR_NODE_COUNT {
            let id = IntentId { writer_id: WriterId(index as u128 + 1), sequence: Sequence(0) };
            let operation =
                Operation::CreateTable { name: format!("promoted{index}").into(), options: TableOptions::default() };
            let submission =
                Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
            let response = self.send_request(index, |_| ClientRequest::Submit {
                submission: submission.clone().into(),
                route: Route::Log,
            })?;
            let is_committed = matches!(&response, ClientResponse::Decided { verdict, .. }
                if verdict.outcome == Outcome::Committed && verdict.position > start_position);
            require!(is_committed, Promotion, "the promoted database answers a write with {response:?}");
        }
        Ok(())
    }
}
