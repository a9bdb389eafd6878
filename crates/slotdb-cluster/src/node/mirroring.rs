//! Connects a node to [`crate::mirror`].
//!
//! Invariant: a node of a primary sends no verdict and starts no read while it is not cleared, or once it has read that
//! its mirror is promoted.
use slotdb_format::ids::{ConnectionId, DatabaseId};
use slotdb_format::log::{DatabaseSeal, EpochMode};
use slotdb_format::model::{MirrorMode, MirrorStatus, Operation, Query, ReadRequest, Recency};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::witness::{WitnessReading, WitnessStatus};
use slotdb_format::time::{Instant, Now};
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal};

use super::Role;
use super::operation::SegmentTag;
use crate::follower::Follower;
use crate::mirror::clearance::Clearance;
use crate::mirror::follower::MirrorFollower;
use crate::mirror::primary::MirrorLink;
use crate::mirror::waiters::{Waiter, Waiters};
use crate::wire::PeerMessage;
use crate::{Input, MirrorInput, MirrorOutput, Node, Output};

const AWAITING_WITNESS: &str = "it has not read its mirror's witness since its start or an outage, or within its lease, so the \
    mirror may have been promoted; if the mirror is lost, run `slotdb mirror remove --force`";
const SERVING_MIRROR: &str = "it serves a mirror, which accepts no write and only `stale` reads until `slotdb promote`";

#[derive(Default)]
pub(super) struct Mirroring {
    pub link: Option<Box<MirrorLink>>,
    pub follower: Option<MirrorFollower>,
    clearance: Clearance,
    is_awaiting_witness: bool,
    /// Set once the witness has shown a promotion.
    pub seal: Option<DatabaseSeal>,
    waiters: Waiters,
    pub synchronous: super::synchronous::Synchronous,
    /// As in the last [`MirrorOutput::AcceptDatabases`].
    accepted_ids: Vec<DatabaseId>,
}

impl Mirroring {
    pub fn get_refusal(&self) -> Option<Refusal> {
        let refusal = self.is_awaiting_witness.then(|| Refusal::Unavailable(AWAITING_WITNESS.to_owned()));
        refusal.or_else(|| self.synchronous.get_refusal())
    }

    pub fn is_withholding(&self) -> bool {
        self.is_awaiting_witness || self.seal.is_some()
    }
}

impl Node {
    /// As of the node's latest step.
    pub fn get_mirror_status(&self) -> MirrorStatus {
        let cursor = self.replica.get_cursor();
        match (&self.mirroring.link, cursor.get_role().mode) {
            (None, EpochMode::Async) => MirrorStatus::Absent,
            (Some(link), EpochMode::Async) => {
                let lag_ms = link.get_lag_ms(&self.replica, self.clock.get_time(self.ran_at));
                MirrorStatus::Primary(Box::new(link.get_status(lag_ms, self.mirroring.is_awaiting_witness)))
            }
            (_, mode) => MirrorStatus::Mirror {
                position: cursor.head.position,
                time_ms: cursor.head.time,
                is_promoting: mode == EpochMode::Promoting,
            },
        }
    }

    /// Follows the catalog and the mode of the log. Call it after they may have changed, and before any output leaves.
    pub(super) fn update_mirroring(&mut self, now: Instant) {
        let (cursor, mirroring) = (self.replica.get_cursor(), &mut self.mirroring);
        let is_mirror = cursor.get_role().mode != EpochMode::Async;
        if is_mirror {
            mirroring.follower.get_or_insert_default();
        } else if mirroring.follower.take().is_some() {
            tracing::info!(position = cursor.head.position.0, "the mirror has been promoted");
            self.role = Role::Follower(Box::new(Follower::new(now, &self.config)));
        }
        let (catalog, database_id) = (self.replica.state.get_catalog(), self.config.database_id);
        let setting = catalog.find_mirror(database_id);
        // A synchronous mirror keeps the setting in its promotion, and no other does.
        let own_setting = catalog.get_mirror().filter(|own| setting.is_none() && own.mode == MirrorMode::Sync);
        let predecessor_ids = catalog.get_predecessor_ids().iter().filter(|_| !is_mirror || own_setting.is_some());
        let accepted_ids = predecessor_ids.copied().chain(own_setting.map(|own| own.primary_id));
        if !accepted_ids.clone().eq(mirroring.accepted_ids.iter().copied()) {
            mirroring.accepted_ids = accepted_ids.collect();
            self.effects.push(Output::Mirror(MirrorOutput::AcceptDatabases(mirroring.accepted_ids.clone())));
        }
        let is_replaced =
            |link: &mut Box<MirrorLink>| setting.is_none_or(|setting| setting.mirror_id != link.setting.mirror_id);
        if let Some(mut link) = mirroring.link.take_if(is_replaced) {
            link.stop_copy(&mut self.effects);
        }
        let current_at = self.replica.get_staleness(now).map(|staleness| now - staleness);
        let Some(setting) = setting else {
            self.replica.mirror.pinned_position = None;
            current_at.into_iter().for_each(|current_at| mirroring.clearance.record_clearance(current_at));
            mirroring.is_awaiting_witness = false;
            return;
        };
        let link = mirroring.link.get_or_insert_with(|| Box::new(MirrorLink::new(setting.clone(), cursor.head.time)));
        link.update_setting(setting, &mut self.effects);
        self.replica.mirror.current_at = link.progress.current_at;
        self.replica.mirror.pinned_position =
            Some(link.get_mirrored_position()).filter(|_| !is_planted(PlantedBug::HistoryExpiresBeforeMirror));
        current_at
            .into_iter()
            .for_each(|current_at| mirroring.clearance.record_proof(current_at, setting.has_witness_lease()));
        let was_awaiting = std::mem::replace(&mut mirroring.is_awaiting_witness, !mirroring.clearance.is_cleared(now));
        if mirroring.is_awaiting_witness && !was_awaiting {
            tracing::info!("not ready until the mirror's witness has been read");
            self.refuse_waiting_reads();
        }
    }

    pub(super) fn run_mirror_work(&mut self, now: Instant) {
        let (mirroring, effects) = (&mut self.mirroring, &mut self.effects);
        if let Some(follower) = &mut mirroring.follower {
            follower.run_due_work(now, &self.config, &mut self.replica, effects);
        }
        if let Some(link) = &mut mirroring.link {
            link.read_witness_if_due(now, effects);
            match &mut self.role {
                Role::Leader(leader) if leader.is_active() => {
                    let uncommitted = leader.get_writer().filter(|_| is_planted(PlantedBug::MirrorCopiesUncommitted));
                    let uncommitted = uncommitted.into_iter().flat_map(|writer| writer.iter_uncommitted().cloned());
                    link.run_copy(now, &self.replica, uncommitted.collect(), effects);
                    link.announce_progress(now, effects);
                    let pending_times = self.replica.get_cursor().head.time.add_offset_ms(1)..=self.clock.get_time(now);
                    if let Some(min_time) = link.progress.next_due_at.filter(|due_at| pending_times.contains(due_at)) {
                        leader.handle_request(now, None, PeerMessage::AdvanceLog { min_time });
                    }
                }
                Role::Follower(follower) => {
                    let request = link.poll_progress_request(now, !mirroring.waiters.is_empty(), effects);
                    request.into_iter().for_each(|request| follower.send_to_leader(request, effects));
                }
                _ => {}
            }
        }
        self.run_failover_work(now);
        if !self.mirroring.waiters.is_empty() {
            let status = self.get_mirror_status();
            self.mirroring.waiters.run_due_work(now, &status, &self.replica, &mut self.effects);
        }
    }

    /// Tells the leader of a segment that has landed in a mirror. Without that message, the leader copies the values.
    pub(super) fn report_mirrored_segment(&mut self, tag: SegmentTag, response: &StoreResponse) {
        let has_landed = *response == StoreResponse::Done || is_planted(PlantedBug::FailedSegmentPutCountsAsMirrored);
        let Some(mirror_id) = tag.mirror_id.filter(|_| has_landed) else { return };
        match (&mut self.role, &self.mirroring.link) {
            (Role::Leader(_), Some(link)) => link.record_segment(mirror_id, tag.name, &mut self.effects),
            (Role::Follower(follower), _) => {
                follower.send_to_leader(PeerMessage::SegmentMirrored { mirror_id, name: tag.name }, &mut self.effects)
            }
            _ => {}
        }
    }

    /// Call it when the role ends.
    pub(super) fn stop_mirror_copy(&mut self) {
        if is_planted(PlantedBug::MirrorCopyIgnoresView) && self.mirroring.seal.is_some() {
            return;
        }
        self.mirroring.link.iter_mut().for_each(|link| link.stop_copy(&mut self.effects));
    }

    pub(super) fn refuse_mirror_waiters(&mut self, seal: &DatabaseSeal) {
        self.mirroring.waiters.refuse_all(&Refusal::Sealed(seal.clone()), &mut self.effects);
    }

    /// Answers `input` and returns `true` if it concerns only the mirror, or if it must be refused because of that.
    pub(super) fn handle_mirror_input(&mut self, now: Now, input: &Input) -> bool {
        let instant = now.instant;
        if matches!(self.role, Role::Stopped) {
            return false;
        }
        if self.mirroring.link.is_some() {
            self.update_mirroring(instant);
        }
        let mirroring = &mut self.mirroring;
        match input {
            Input::Mirror(input) => match (&**input, &mut mirroring.link) {
                (MirrorInput::PromotionEnded, _) => {
                    mirroring.follower.iter_mut().for_each(|follower| follower.promotion_timer.is_running = false)
                }
                (MirrorInput::Revoked { mirror_id, revision }, Some(link)) if *mirror_id == link.setting.mirror_id => {
                    link.mode_controller.record_revocation(*revision)
                }
                (MirrorInput::Progress(progress), Some(link)) => link.record_progress(*progress.clone()),
                (MirrorInput::Witness { mirror_id, location, sent_at, reading }, Some(link))
                    if *mirror_id == link.setting.mirror_id =>
                {
                    link.record_witness(*location, *sent_at, reading.clone());
                    match reading {
                        WitnessReading::Found { status: WitnessStatus::Promoted, .. } => {
                            let seal = DatabaseSeal { successor: Some(link.setting.url.clone()) };
                            self.handle_promotion(seal)
                        }
                        WitnessReading::Found { .. } => mirroring.clearance.record_clearance(*sent_at),
                        WitnessReading::Foreign(_) | WitnessReading::Unavailable(_) => {}
                    }
                }
                _ => {}
            },
            &Input::Peer { link, message: PeerMessage::RequestMirrorProgress { requested_at } } => {
                if let (Role::Leader(_), Some(mirror)) = (&self.role, &mut mirroring.link) {
                    let times = (requested_at, instant);
                    self.effects.send(link, mirror.create_report(times, mirroring.clearance.get_cleared_time()));
                    mirror.add_subscriber(link, times);
                }
            }
            &Input::Peer { message: PeerMessage::SegmentMirrored { mirror_id, name }, .. } => {
                mirroring.link.iter().for_each(|link| link.record_segment(mirror_id, name, &mut self.effects))
            }
            Input::Peer { message: PeerMessage::MirrorProgress { cleared_at, progress }, .. } => {
                if let Some(link) = mirroring.link.as_mut().filter(|link| link.setting.mirror_id == progress.mirror_id)
                {
                    link.record_progress(*progress.clone());
                    link.reported_at = Some(instant);
                    cleared_at.iter().for_each(|cleared_at| mirroring.clearance.extend_clearance(*cleared_at));
                }
            }
            &Input::Client { connection_id, request: ClientRequest::Read { request_id, ref request } }
                if let Query::Mirror { position } = request.query =>
            {
                let (min_position, deadline) = (request.min_position, instant + request.timeouts.catch_up);
                let waiter =
                    Waiter { connection_id, request_id, position, min_position, received_at: instant, deadline };
                self.update_mirroring(instant);
                let status = self.get_mirror_status();
                self.mirroring.waiters.add_waiter(instant, waiter, &status, &self.replica, &mut self.effects);
            }
            input => {
                return self
                    .find_mirror_refusal(instant, input)
                    .is_some_and(|refusal| self.send_refusal(input, refusal));
            }
        }
        true
    }

    /// The refusals that apply to only some requests.
    fn find_mirror_refusal(&self, now: Instant, input: &Input) -> Option<Refusal> {
        let is_mirror = self.mirroring.follower.is_some();
        let cause = match input {
            Input::Client {
                request: ClientRequest::Read { request, .. } | ClientRequest::OpenWatch { request, .. },
                ..
            } => (is_mirror && needs_primary(request)).then(|| SERVING_MIRROR.to_owned())?,
            Input::Client { .. } | Input::Submit { .. } if is_mirror => SERVING_MIRROR.to_owned(),
            Input::Client { .. } | Input::Submit { .. } => {
                let link = self.mirroring.link.as_ref()?;
                let is_leader = matches!(self.role, Role::Leader(_));
                let cause = link.check_max_lag((now, self.clock.get_time(now)), is_leader, &self.replica).err()?;
                (!is_mirror_change(input)).then_some(cause)?
            }
            _ => return None,
        };
        Some(Refusal::Unavailable(cause))
    }

    /// Whether `input` is served although the node waits for the witness or for its synchronous mirror.
    pub(super) fn is_exempt_from_witness(&self, input: &Input) -> bool {
        self.mirroring.get_refusal().is_some() && self.get_seal().is_none() && is_mirror_change(input)
    }

    /// A pending write may be in the mirror, so its connection is closed and the write is not refused.
    fn handle_promotion(&mut self, seal: DatabaseSeal) {
        self.mirroring.seal = Some(seal.clone());
        let output_count = self.effects.outputs.len();
        self.handle_seal(&seal);
        for output in self.effects.outputs.range_mut(output_count..) {
            if let Output::Respond { connection_id, response: ClientResponse::SubmitFailed { .. } } = *output {
                *output = Output::DisconnectClient(connection_id);
            }
        }
        self.effects.push(Output::Mirror(MirrorOutput::SealLog(seal)));
    }

    /// Closes the connection in place of a verdict. The client resends its write, and is refused while that must be.
    pub(super) fn withhold_verdict(&mut self, output: Output) -> Output {
        let Some(connection_id) = find_verdict_connection(&output) else { return output };
        self.handle_client_closed(connection_id);
        Output::DisconnectClient(connection_id)
    }
}

fn find_verdict_connection(output: &Output) -> Option<ConnectionId> {
    match output {
        Output::Respond {
            connection_id,
            response:
                ClientResponse::Decided { .. } | ClientResponse::DecidedWithResults { .. } | ClientResponse::Stored { .. },
        }
        | Output::RespondCommitted { connection_id, .. } => Some(*connection_id),
        Output::CompleteVerdict(job) => Some(job.get_connection_id()),
        _ => None,
    }
}

/// Whether `request` promises a recent state of the primary.
fn needs_primary(request: &ReadRequest) -> bool {
    let is_of_bucket = matches!(request.query, Query::Retention | Query::KeyErasure { .. });
    let is_of_past = match request.consistency.get_rules().recency {
        Recency::Unpurged => true,
        Recency::Barrier | Recency::Bounded => false,
    };
    let is_of_watch = request.query.get_watch_position().is_some() || request.query == Query::WatchProgress;
    matches!(request.query, Query::IsDecided { .. }) || !(is_of_bucket || is_of_past || is_of_watch)
}

fn is_mirror_change(input: &Input) -> bool {
    let is_change = |operation: &Operation| matches!(operation, Operation::SetMirror { .. });
    match input {
        Input::Client {
            request: ClientRequest::Submit { submission, .. } | ClientRequest::SubmitWithTimeout { submission, .. },
            ..
        } => is_change(&submission.intent.operation),
        Input::Submit { submissions, .. } => submissions.iter().all(|received| {
            received.submission.decode().is_ok_and(|submission| is_change(&submission.intent.operation))
        }),
        _ => false,
    }
}
