//! One machine and the node process on it, which can be paused, killed and restarted.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use slotdb_checkpoint::Retention;
use slotdb_cluster::wire::requests::{PeerError, PeerResponse};
use slotdb_cluster::wire::v4;
use slotdb_cluster::{ClientClock, CloseCause, Input, Node, NodeConfig, NodeTuning, Output, PeerLink, ReadOutcome};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::get_format_version;
use slotdb_format::ids::{ConnectionId, NodeId};
use slotdb_format::legacy::clock::LegacyClock;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreRequest};
use slotdb_format::store_proxy::{ProxyResponse, ProxyResult};
use slotdb_format::stored::lease::decode_renewed_at;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientRequest, ClientResponse, ControlStatus, NodeControl, NodeRole, NodeStatus};
use slotdb_log::ZonalPolicy;
use slotdb_routes::RouteCounts;

use super::peer_requests::PeerExchanges;
use super::scheduler::SchedulerThread;
use super::tasks::{TaskResult, Tasks};
use super::watch_hub::{WatchOutput, WatchThread};
use super::{CommandKind, Context, EngineSettings, Interruption};
use crate::environment::{Clock, CommandResult, Host, Packet, Random, SocketId, StoreCallId, Timer};
use crate::oracle::{CheckResult, fail, require};

/// The unfinished pass of a candidate that has stepped down, the reader's next pass, and as many fences and void slots.
const MAX_HELD_SLOTS: usize = 3 * 512;
const MAX_WORK_DELAY: Duration = Duration::from_micros(300);

#[derive(Clone, Debug)]
pub struct NodeSettings {
    pub tuning: NodeTuning,
    pub retention: Retention,
    /// How often the driver looks for a checkpoint that another node has published.
    pub checkpoint_poll_interval: Duration,
    pub engine: EngineSettings,
    /// Whether any node of the run has a zonal policy at any time, so that there are zonal slots to collect.
    pub has_zones: bool,
    /// The machine is in the mirror's region, and its nodes run on the mirror.
    pub serves_mirror: bool,
}

pub struct Machine {
    index: usize,
    settings: NodeSettings,
    pub clock: Clock,
    timer: Timer,
    /// The machine does nothing before this true time. It then resumes or restarts its process.
    inactive_until: Instant,
    call_count: u64,
    process: Option<Process>,
}

struct Process {
    /// `None` until the newest checkpoint is open.
    node: Option<Box<Node>>,
    tasks: Tasks,
    next_poll_time: Instant,
    endpoints: BTreeMap<SocketId, Endpoint>,
    client_clocks: BTreeMap<SocketId, ClientClock>,
    exchanges: PeerExchanges,
    /// By call number.
    waiters: BTreeMap<u64, oneshot::Sender<(CommandResult, Option<Timestamp>)>>,
    /// Results that arrived during a pause.
    unread_results: Vec<(u64, CommandResult)>,
    scheduler: Option<SchedulerThread>,
    mirror_tasks: super::mirror::MirrorTasks,
    serves_mirror: bool,
    watches: WatchThread,
    /// Below the latest version, the process stands for an earlier release.
    max_version: ClusterVersion,
}

/// An accepted connection has its socket's number as its [`ConnectionId`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Endpoint {
    Client(ConnectionId),
    Peer(PeerLink),
}

impl Machine {
    pub fn new(index: usize, settings: NodeSettings, context: &mut Context) -> Self {
        let random = &mut context.environment.random;
        let clock = Clock::new(Instant(random.choose(&[0, 1 << 40]) + ((index as u64) << 32)));
        let start_delay = random.draw_duration(0..=50);
        let timer = Timer::new(Host::Node(index));
        let mut machine =
            Self { index, settings, clock, timer, inactive_until: Instant(0), call_count: 0, process: None };
        machine.pause_process(start_delay, context);
        machine
    }

    pub fn get_status(&self, true_time: Instant) -> Option<NodeStatus> {
        Some(self.process.as_ref()?.node.as_ref()?.get_status(self.clock.read(true_time)))
    }

    pub fn get_route_counts(&self) -> Option<RouteCounts> {
        Some(self.process.as_ref()?.tasks.store_routes.get_counts())
    }

    pub fn get_role(&self, true_time: Instant) -> Option<NodeRole> {
        Some(self.get_status(true_time)?.role)
    }

    /// Replaces the remainder of any earlier pause or downtime.
    pub fn pause_process(&mut self, duration: Duration, context: &mut Context) {
        self.inactive_until = context.environment.get_time() + duration;
        self.timer.set_deadline(self.inactive_until, &mut context.environment);
    }

    /// As [`Self::pause_process`]. With `stops_monotonic_clock`, only the wall clock shows the suspension.
    pub fn suspend_machine(&mut self, duration: Duration, stops_monotonic_clock: bool, context: &mut Context) {
        self.pause_process(duration, context);
        if stops_monotonic_clock || is_planted(PlantedBug::ClockStopsInSuspension) {
            self.clock.stop_until(context.environment.get_time(), self.inactive_until);
        }
    }

    /// Without `closes_sockets`, as in a power loss, a peer learns nothing until the machine is back.
    pub fn kill_process(&mut self, downtime: Duration, closes_sockets: bool, context: &mut Context) {
        if closes_sockets {
            for socket_id in self.list_sockets() {
                context.environment.send_packet(socket_id, Packet::Closed { is_refused: false });
            }
            self.process = None;
        } else if let Some(process) = &mut self.process {
            *process = Process::new(&self.settings, &mut context.environment.random);
            self.clock.reboot();
        }
        self.pause_process(downtime, context);
    }

    /// Applies from the next start of the process.
    pub fn set_zonal_policy(&mut self, policy: Option<ZonalPolicy>) {
        self.settings.tuning.zonal_policy = policy;
    }

    /// Applies from the next start of the process.
    pub fn set_max_cluster_version(&mut self, version: ClusterVersion) {
        self.settings.tuning.max_cluster_version = version;
    }

    pub fn count_running_jobs(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.tasks.job_counters.get_statistics().running_count)
    }

    pub fn get_cluster_version(&self) -> Option<ClusterVersion> {
        Some(self.process.as_ref()?.node.as_ref()?.get_cluster_version())
    }

    /// `None` if the node does not run, or refuses.
    pub fn control_node(&mut self, control: NodeControl, context: &mut Context) -> Option<ControlStatus> {
        let process = self.process.as_mut().filter(|_| context.environment.get_time() >= self.inactive_until)?;
        let status =
            process.node.as_mut().filter(|_| process.max_version >= ClusterVersion::V5)?.handle_control(control);
        self.schedule_work(context);
        status.ok()
    }

    pub fn request_shutdown(&mut self, context: &mut Context) {
        self.handle_input(Input::Shutdown, context);
    }

    pub fn list_sockets(&self) -> Vec<SocketId> {
        self.process
            .iter()
            .flat_map(|process| process.endpoints.keys().copied().chain(process.exchanges.iter_sockets()))
            .collect()
    }

    /// A paused process and a machine without power receive nothing. A machine without a process resets connections.
    pub fn can_receive(&self, true_time: Instant) -> bool {
        self.process.is_none() || true_time >= self.inactive_until
    }

    pub fn handle_packet(&mut self, socket_id: SocketId, packet: Packet, context: &mut Context) {
        if let Packet::PeerResponse(response) = &packet
            && let Ok(PeerResponse::Store(ProxyResponse { result: ProxyResult::Found(_, bytes), .. })) = &**response
            && self.process.as_ref().is_some_and(|process| process.is_newer_format(bytes))
        {
            return self.stop_for_upgrade(context);
        }
        let environment = &mut context.environment;
        let mut process = self.process.as_mut().filter(|process| process.node.is_some());
        let packet = match &mut process {
            Some(process) => process.exchanges.handle_packet((socket_id, packet), &process.tasks, environment),
            None => Some(packet),
        };
        let Some(packet) = packet else { return self.schedule_work(context) };
        let endpoint = process.as_ref().and_then(|process| process.endpoints.get(&socket_id).copied());
        let input = match (packet, process, endpoint) {
            (Packet::Open, Some(process), _) => {
                let connection_id = ConnectionId(socket_id.0 as u64);
                let endpoint = match environment.network.get_host(socket_id.get_remote()) {
                    Host::Client(_) => Endpoint::Client(connection_id),
                    Host::Node(_) => Endpoint::Peer(PeerLink::Inbound(connection_id)),
                };
                process.endpoints.insert(socket_id, endpoint);
                environment.send_packet(socket_id, Packet::Accepted);
                match (endpoint, environment.network.get_link_version(socket_id)) {
                    (Endpoint::Peer(link), version) if version < ClusterVersion::LATEST => {
                        Input::PeerAccepted { link, protocol_version: version.to_number() }
                    }
                    _ => return,
                }
            }
            (Packet::Closed { is_refused }, Some(process), Some(endpoint)) => {
                process.endpoints.remove(&socket_id);
                match endpoint {
                    Endpoint::Client(connection_id) => Input::ClientClosed(connection_id),
                    Endpoint::Peer(link) => {
                        let cause = if is_refused { CloseCause::Refused } else { CloseCause::Broken };
                        Input::PeerClosed { link, cause }
                    }
                }
            }
            (
                Packet::Request(ClientRequest::ReportClock(time)),
                Some(process),
                Some(Endpoint::Client(connection_id)),
            ) => {
                let now = self.clock.read(environment.get_time()).instant;
                let clock = process.client_clocks.entry(socket_id).or_default();
                let Some(duration) = clock.record_report(now, time) else { return };
                Input::SuspectedPause { connection_id, duration }
            }
            (Packet::Request(request), _, Some(Endpoint::Client(connection_id))) => {
                Input::Client { connection_id, request }
            }
            (Packet::Peer(message), _, Some(Endpoint::Peer(link))) if environment.network.is_outdated(socket_id) => {
                let Some(encoded) = v4::encode_message(message) else { return };
                Input::Peer {
                    link,
                    message: v4::decode_message(encoded).expect("the adapter decodes its own messages"),
                }
            }
            (Packet::Peer(message), _, Some(Endpoint::Peer(link))) => Input::Peer { link, message },
            (Packet::Accepted | Packet::Closed { .. }, ..) => return,
            (packet, ..) => {
                return environment
                    .send_packet(socket_id, Packet::Closed { is_refused: matches!(packet, Packet::Open) });
            }
        };
        self.handle_input(input, context);
    }

    /// An earlier release stops at an object of a newer format, and its operator then upgrades it.
    fn stop_for_upgrade(&mut self, context: &mut Context) {
        self.set_max_cluster_version(ClusterVersion::LATEST);
        self.kill_process(Duration::from_millis(200), true, context);
    }

    pub fn handle_command_result(&mut self, call_number: u64, result: CommandResult, context: &mut Context) {
        let Some(process) = &mut self.process else { return };
        if context.environment.get_time() < self.inactive_until {
            return process.unread_results.push((call_number, result));
        }
        if let CommandResult::Read(Some(object)) = &result
            && process.waiters.contains_key(&call_number)
            && process.is_newer_format(&object.bytes)
        {
            return self.stop_for_upgrade(context);
        }
        let date = context.environment.store.response_dates.remove(&(self.index, call_number));
        let Some(sender) = process.waiters.remove(&call_number) else { return };
        // A failure may be a timeout, which has no `Date`.
        let date = date.filter(|_| !matches!(result, CommandResult::Failed));
        // The attempt may have been cancelled.
        _ = sender.send((result, date));
        self.schedule_work(context);
        self.run_requests(context);
    }

    /// The command ends with the machine's process.
    pub fn start_operator_command(&mut self, command: super::OperatorCommand, context: &mut Context) {
        if let Some(process) = &self.process {
            let seed = context.environment.random.draw_id() as u64;
            super::mirror::start_operator_command(
                command,
                &context.oracle.mirror,
                &process.tasks,
                self.settings.engine.tree,
                seed,
            );
            self.schedule_work(context);
        }
    }

    pub fn get_node(&self) -> Option<&Node> {
        self.process.as_ref()?.node.as_deref()
    }

    pub fn handle_input(&mut self, input: Input, context: &mut Context) {
        let true_time = context.environment.get_time();
        let node = self.process.as_mut().and_then(|process| process.node.as_mut());
        if let Some(node) = node.filter(|_| true_time >= self.inactive_until) {
            node.handle_input(self.clock.read(true_time), input);
            self.schedule_work(context);
        }
    }

    /// The delay lets several inputs precede one call of `handle_timeout`, as in the real driver.
    fn schedule_work(&mut self, context: &mut Context) {
        let delay =
            Duration::from_micros(context.environment.random.draw_integer(0..=MAX_WORK_DELAY.as_micros() as u64));
        self.timer.set_deadline(context.environment.get_time() + delay, &mut context.environment);
    }

    pub fn handle_wake(&mut self, context: &mut Context) -> CheckResult {
        let true_time = context.environment.get_time();
        if !self.timer.take_expiration(true_time) {
            return Ok(());
        }
        if true_time < self.inactive_until {
            self.timer.set_deadline(self.inactive_until, &mut context.environment);
            return Ok(());
        }
        if std::mem::take(&mut self.inactive_until) != Instant(0) {
            self.resume_process(context);
        }
        self.run_process(context)
    }

    fn resume_process(&mut self, context: &mut Context) {
        let environment = &mut context.environment;
        let process = self.process.get_or_insert_with(|| Process::new(&self.settings, &mut environment.random));
        environment.network.host_versions.insert(Host::Node(self.index), process.max_version);
        for (number, result) in process.unread_results.drain(..) {
            environment.repeat_result(StoreCallId { node_index: self.index, number }, result);
        }
        environment.release_packets();
    }

    fn run_process(&mut self, context: &mut Context) -> CheckResult {
        let true_time = context.environment.get_time();
        let now = self.clock.read(true_time);
        let Some(process) = &mut self.process else { return Ok(()) };
        process.tasks.bucket.advance_clock(now.instant);
        if true_time >= process.next_poll_time {
            process.next_poll_time = true_time + self.settings.checkpoint_poll_interval;
            process.tasks.open_checkpoint();
        }
        let mut deadline = process.next_poll_time;
        if let Some(node) = &mut process.node {
            if let Some(scheduler) = &mut process.scheduler {
                let random = &mut context.environment.random;
                let (reports, step_at) = scheduler.run_step(now.instant, true_time, &process.tasks, random);
                scheduler.add_counts(&mut context.oracle.statistics);
                reports.into_iter().for_each(|report| node.handle_input(now, report));
                deadline = deadline.min(self.clock.to_true_time(step_at.min(now.instant + Duration::from_secs(1))));
            }
            process.tasks.store_routes.synchronize_node(node);
            deadline = deadline.min(self.clock.to_true_time(node.handle_timeout(now)));
            *process.tasks.peer_client.members.lock() = node.get_members().clone();
            match process.serves_mirror {
                true => context.oracle.check_mirror_head(self.index, node.get_log_head())?,
                false => context.oracle.check_applied_head(self.index, node.get_log_head())?,
            }
            context.oracle.check_mirror_status(self.index, &node.get_mirror_status())?;
            if !process.serves_mirror {
                context.oracle.check_released(node.get_read_view().map(|view| view.get_position()))?;
            }
            let version = node.get_cluster_version();
            require!(
                version <= process.max_version,
                Compatibility,
                "node {} has applied version {version}",
                self.index
            );
            let held_count = node.count_held_slots();
            require!(held_count <= MAX_HELD_SLOTS, Progress, "node {} holds {held_count} slots", self.index);
        }
        while let Some(output) = process.node.as_mut().and_then(|node| node.poll_output()) {
            if process.handle_output(self.index, output, context)? {
                let downtime = context.environment.random.draw_duration(0..=500);
                self.kill_process(downtime, true, context);
                return Ok(());
            }
        }
        let is_open = |id| process.endpoints.values().any(|endpoint| *endpoint == Endpoint::Client(id));
        for output in process.watches.run_step(now.instant, &is_open) {
            match output {
                WatchOutput::Respond(connection_id, response) => {
                    process.send_response(connection_id, response, context)?
                }
                WatchOutput::Execute(job) => {
                    _ = process.handle_output(self.index, Output::ExecuteRead(job), context)?
                }
                WatchOutput::Retry(read) => {
                    process.tasks.start_task(async { TaskResult::Read(ReadOutcome::Retry(read)) })
                }
            }
        }
        deadline =
            deadline.min(self.clock.to_true_time(process.watches.deadline.min(now.instant + Duration::from_secs(1))));
        while let Some(result) = process.tasks.poll_result()? {
            let input = match result {
                TaskResult::Read(ReadOutcome::Respond { connection_id, response }) => {
                    let response =
                        slotdb_format::wire::decode_client_response(&response.bytes).expect("a read response decodes");
                    process.send_response(connection_id, response, context)?;
                    continue;
                }
                TaskResult::History(connection_id, mut response) => {
                    if let (ClientResponse::Read { result, .. }, Some(node)) = (&mut response, &process.node) {
                        let status = node.get_mirror_status();
                        *result = result.clone().and_then(|page| slotdb_cluster::require_released(&status, page));
                    }
                    context.oracle.statistics.count_history_read(&response);
                    process.send_response(connection_id, response, context)?;
                    continue;
                }
                TaskResult::Verdict(connection_id, Ok(response)) => {
                    let has_results = matches!(response, ClientResponse::DecidedWithResults { ref results, .. } if !results.is_empty());
                    context.oracle.statistics.history_verdict_count += u64::from(has_results);
                    process.send_response(connection_id, response, context)?;
                    continue;
                }
                TaskResult::Verdict(connection_id, Err(_)) => {
                    process.close_endpoint(Endpoint::Client(connection_id), context);
                    Input::ClientClosed(connection_id)
                }
                TaskResult::Read(ReadOutcome::Retry(retry)) => Input::RetryRead(retry),
                TaskResult::Input(input) => input,
                TaskResult::PeerResponse(socket_id, response) => {
                    context.oracle.statistics.owner_read_count +=
                        u64::from(matches!(response, Some(PeerResponse::Table(Some(_)))));
                    let result = response.ok_or(PeerError::Unreachable);
                    process.exchanges.send_response(socket_id, result, &mut context.environment);
                    continue;
                }
                TaskResult::Operator(command, result) => {
                    context.oracle.mirror.command_results.push((command, result));
                    continue;
                }
                TaskResult::Wake => {
                    deadline = true_time;
                    continue;
                }
            };
            deadline = true_time;
            match (&mut process.node, input) {
                (Some(node), input) => node.handle_input(now, input),
                (None, Input::Checkpoint(checkpoint)) => {
                    let node_id = NodeId(context.environment.random.draw_id());
                    let store_clock = context.environment.store.sample_clock(true_time, now.instant, node_id);
                    let config = NodeConfig {
                        database_id: if process.serves_mirror {
                            context.oracle.mirror.mirror_id
                        } else {
                            super::PRIMARY_ID
                        },
                        node_id,
                        address: self.index.to_string(),
                        started_at: store_clock.sent_at,
                        store_clock,
                        tuning: NodeTuning { max_cluster_version: process.max_version, ..self.settings.tuning.clone() },
                    };
                    let lease = context.environment.store.bucket.get_bytes(&ObjectName::Lease.to_string());
                    let renewed_at = lease.and_then(|bytes| decode_renewed_at(bytes));
                    if !process.serves_mirror {
                        context.oracle.time_model.record_node_start(
                            true_time,
                            self.index,
                            config.store_clock,
                            renewed_at,
                        );
                        context.oracle.record_clock_resumption();
                    }
                    let lease = context.environment.store.bucket.get_object(&ObjectName::Lease.to_string()).cloned();
                    let legacy_clock = LegacyClock { lease, ..LegacyClock::default() };
                    let node = process.node.insert(Box::new(Node::new(now, config, checkpoint, legacy_clock)));
                    node.set_segment_reader(process.tasks.segments.clone());
                }
                (None, _) => unreachable!("only a checkpoint is opened before the node starts"),
            }
        }
        deadline = process.scheduler.iter().map(SchedulerThread::get_next_arrival).fold(deadline, Instant::min);
        for (command, sender) in process.tasks.bucket.take_commands() {
            process.tasks.store_routes.start_task_request(command, sender);
        }
        super::jobs::take_job_counts(&process.tasks.job_counters, &mut context.oracle.statistics);
        self.timer.set_deadline(deadline, &mut context.environment);
        self.run_requests(context);
        Ok(())
    }

    /// Gives the node the results of its requests to the store, and sends the attempts that are due.
    fn run_requests(&mut self, context: &mut Context) {
        let Some(process) = &mut self.process else { return };
        let (environment, tasks) = (&mut context.environment, &mut process.tasks);
        let now = self.clock.read(environment.get_time());
        tasks.bucket.advance_clock(now.instant);
        let (inputs, has_task_result) = tasks.store_routes.poll_inputs();
        if !inputs.is_empty() || has_task_result {
            self.timer.set_deadline(environment.get_time() + MAX_WORK_DELAY, environment);
        }
        if let Some(node) = &mut process.node {
            inputs.into_iter().for_each(|input| node.handle_input(now, input));
        }
        if let Some(due_at) = tasks.bucket.find_next_timer() {
            self.timer
                .set_deadline(self.clock.to_true_time(due_at.min(now.instant + Duration::from_secs(1))), environment);
        }
        process.exchanges.send_requests(self.index, &tasks.peer_client, environment);
        self.send_commands(context);
    }

    fn send_commands(&mut self, context: &mut Context) {
        while let Some(process) = &mut self.process
            && let Some(attempt) = process.tasks.store_routes.take_attempt()
        {
            let is_watched = !context.triggers.is_empty() && !process.serves_mirror && !attempt.command.is_remote();
            let kind = if is_watched { CommandKind::classify_command(&attempt.command) } else { None };
            let trigger = context.triggers.extract_if(.., |trigger| Some(trigger.kind) == kind).next();
            if let Some(trigger) = trigger.filter(|trigger| trigger.interruption == Interruption::PauseBefore) {
                process.tasks.store_routes.return_attempt(attempt);
                return self.pause_process(trigger.duration, context);
            }
            self.call_count += 1;
            process.waiters.insert(self.call_count, attempt.sender);
            let call_id = StoreCallId { node_index: self.index, number: self.call_count };
            let command = if process.serves_mirror { attempt.command.redirect_to_mirror() } else { attempt.command };
            context.environment.send_command(call_id, command, attempt.retry_policy);
            match trigger {
                Some(trigger) if trigger.interruption == Interruption::Kill => {
                    return self.kill_process(trigger.duration, true, context);
                }
                Some(trigger) => return self.pause_process(trigger.duration, context),
                None => {}
            }
        }
    }
}

impl Process {
    fn is_newer_format(&self, object: &[u8]) -> bool {
        self.max_version < ClusterVersion::LATEST
            && get_format_version(object).is_ok_and(|version| u32::from(version) > self.max_version.to_number())
    }

    fn new(settings: &NodeSettings, random: &mut Random) -> Self {
        Self {
            node: None,
            tasks: Tasks::new(settings.engine, settings.retention, settings.has_zones, random.draw_id()),
            next_poll_time: Instant(0),
            endpoints: BTreeMap::new(),
            exchanges: PeerExchanges::default(),
            waiters: BTreeMap::new(),
            unread_results: Vec::new(),
            scheduler: None,
            mirror_tasks: super::mirror::MirrorTasks::new(settings.tuning.backlog_bytes, settings.engine.tree),
            serves_mirror: settings.serves_mirror,
            watches: WatchThread::new(),
            client_clocks: BTreeMap::new(),
            max_version: settings.tuning.max_cluster_version,
        }
    }

    /// Returns whether the node has stopped.
    fn handle_output(&mut self, node_index: usize, output: Output, context: &mut Context) -> CheckResult<bool> {
        if !self.serves_mirror {
            context.oracle.check_old_primary(node_index, &output)?;
        }
        match output {
            Output::Respond { connection_id, response } => self.send_response(connection_id, response, context)?,
            Output::RespondCommitted { connection_id, run } => {
                run.iter_responses().try_for_each(|response| self.send_response(connection_id, response, context))?
            }
            Output::RecordWriteDurations(_) | Output::RecordStage(_) => {}
            Output::Connect { link, address } => {
                let destination = address.parse().expect("an address is a node index");
                let socket_id = context.environment.open_connection(Host::Node(node_index), destination);
                self.endpoints.insert(socket_id, Endpoint::Peer(link));
            }
            Output::Send { link, message } => self.send_packet(Endpoint::Peer(link), Packet::Peer(message), context),
            Output::Disconnect(link) => self.close_endpoint(Endpoint::Peer(link), context),
            Output::DisconnectClient(connection_id) => self.close_endpoint(Endpoint::Client(connection_id), context),
            Output::Store { operation_id, request } => {
                let statistics = &mut context.oracle.statistics;
                match request {
                    StoreRequest::Get(ObjectName::Slot(_)) | StoreRequest::GetPrefix { .. } => {
                        statistics.slot_read_count += 1
                    }
                    StoreRequest::Put { name: ObjectName::Inbox(_), .. } => statistics.inbox_write_count += 1,
                    StoreRequest::Put { name: ObjectName::Segment(name), ref chunks, .. } => {
                        self.tasks.segments.insert_segment(name, chunks.concat().into())
                    }
                    StoreRequest::Get(ObjectName::Zonal { .. }) => statistics.zonal_read_count += 1,
                    _ => {}
                }
                self.tasks.store_routes.start_node_request(operation_id, request.into())
            }
            Output::Load { operation_id, request } => self.tasks.start_task(async move {
                TaskResult::Input(Input::Loaded { operation_id, result: request.execute().await })
            }),
            Output::StartScheduler { operation_id, scheduler } => {
                self.scheduler = Some(SchedulerThread::new(operation_id, scheduler));
            }
            Output::Schedule(commands) => {
                let (true_time, random) = (context.environment.get_time(), &mut context.environment.random);
                self.scheduler.as_mut().expect("a scheduler runs").send_commands(commands, true_time, random);
            }
            Output::StopScheduler => self.scheduler = None,
            Output::Decode(job) => {
                self.tasks.start_task(async move { TaskResult::Input(Input::Decoded(job.execute())) })
            }
            Output::BuildSegment(job) => {
                self.tasks.start_task(async move { TaskResult::Input(Input::SegmentBuilt(job.execute())) })
            }
            Output::ExecuteRead(job) => self.tasks.start_task(async move { TaskResult::Read(job.execute().await) }),
            Output::UpdateWatches(update) => self.watches.send_update(*update),
            Output::CompleteVerdict(job) => self.tasks.complete_verdict(*job),
            Output::ReadHistory { connection_id, request_id, request, .. } => {
                self.tasks.read_history(connection_id, request_id, request)
            }
            Output::WriteCheckpoint { layers, pinned_position } => self.tasks.write_checkpoint(layers, pinned_position),
            Output::StopCheckpoints => self.tasks.stop_checkpoints(),
            Output::ReloadCheckpoint => {
                context.oracle.statistics.reload_count += 1;
                self.tasks.open_checkpoint();
            }
            Output::Mirror(output) => {
                // It is the first output for each mirror.
                if let slotdb_cluster::MirrorOutput::ReadWitness { setting, .. } = &output {
                    self.tasks.store_routes.set_mirror_id(setting.mirror_id);
                }
                self.mirror_tasks.handle_output(output, &self.tasks, context)
            }
            Output::Release(_) => {}
            Output::Stopped(Ok(())) => return Ok(true),
            Output::Stopped(Err(error)) => fail!(NoCrash, "node {node_index} stopped: {error}"),
        }
        Ok(false)
    }

    fn send_response(
        &self,
        connection_id: ConnectionId,
        response: ClientResponse,
        context: &mut Context,
    ) -> CheckResult {
        if self.serves_mirror {
            context.oracle.mirror.responses.push(response);
            return Ok(());
        }
        context.oracle.check_response(&response)?;
        context.oracle.check_primary_response(connection_id, &response)?;
        self.send_packet(Endpoint::Client(connection_id), Packet::Response(response), context);
        Ok(())
    }

    fn close_endpoint(&mut self, endpoint: Endpoint, context: &mut Context) {
        self.send_packet(endpoint, Packet::Closed { is_refused: false }, context);
        self.endpoints.retain(|_, other| *other != endpoint);
    }

    fn send_packet(&self, endpoint: Endpoint, packet: Packet, context: &mut Context) {
        if let Some((&socket_id, _)) = self.endpoints.iter().find(|(_, other)| **other == endpoint) {
            context.environment.send_packet(socket_id, packet);
        }
    }
}
