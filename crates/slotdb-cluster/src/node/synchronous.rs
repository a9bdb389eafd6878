//! Connects a node of a synchronous primary to its [`Gate`].
//!
//! Invariant: while the applied log says that the mirror is awaited, no output or view reveals a position that the mirror
//! is not known to have.
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::model::MirrorSetting;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal, RequestError};

use super::Role;
use crate::mirror::clearance::MAX_PROOF_GAP;
use crate::mirror::failover::{HEARTBEAT_COUNT, MirrorHealth, ModeAction};
use crate::mirror::gate::{Gate, cancel_output, reveals_state};
use crate::wire::PeerMessage;
use crate::{MirrorOutput, Node, Output, ReadView};

const STALLED: &str =
    "it cannot confirm that its synchronous mirror follows; if that is lost, run `slotdb mirror remove`";

#[derive(Default)]
pub(super) struct Synchronous {
    gate: Gate,
    /// When the node first found the mirror awaited.
    awaited_at: Option<Instant>,
    /// The mirror has lacked a position, or a proof, for [`MAX_PROOF_GAP`].
    is_stalled: bool,
    /// When that lack began.
    waiting_since: Instant,
}

impl Synchronous {
    pub fn get_refusal(&self) -> Option<Refusal> {
        self.is_stalled.then(create_refusal)
    }
}

fn create_refusal() -> Refusal {
    Refusal::Unavailable(STALLED.to_owned())
}

impl Node {
    /// The last position that a client may see. `None` if it may see all.
    fn get_released_position(&self) -> Option<Position> {
        let setting = self.replica.find_mirror().filter(|setting| setting.is_awaited())?;
        let link = self.mirroring.link.as_ref().filter(|link| link.setting.mirror_id == setting.mirror_id);
        Some(link.map_or(Position(0), |link| link.get_mirrored_position()))
    }

    /// Call it at the end of each step.
    pub(super) fn run_synchronous_work(&mut self, now: Instant) {
        if let (Role::Leader(leader), Some(link)) = (&self.role, &mut self.mirroring.link) {
            link.follow_probe(leader.get_probe_time(), &mut self.effects);
        }
        let Some(released_position) = self.get_released_position() else {
            let synchronous = &mut self.mirroring.synchronous;
            if synchronous.awaited_at.take().is_some() {
                synchronous.gate.release_views(Position(u64::MAX), &mut Vec::new());
                synchronous.gate.discard_views();
                synchronous.is_stalled = false;
            }
            return;
        };
        let (view, mut replaced) = (self.create_read_view(), Vec::new());
        let Synchronous { gate, awaited_at, is_stalled, waiting_since } = &mut self.mirroring.synchronous;
        gate.hold_view(now, self.replica.state.get_position(), view);
        gate.release_views(released_position, &mut replaced);
        // Only a view from before a checkpoint has a layer that the state lacks.
        let checkpoint_position = self.replica.state.get_checkpoint().cursor.head.position;
        if replaced.iter().any(|view| view.checkpoint_position < checkpoint_position) {
            self.effects.push(Output::Release(Box::new(replaced)));
        }
        let proved_at = self.replica.mirror.current_at.unwrap_or_default().max(*awaited_at.get_or_insert(now));
        *waiting_since = proved_at.min(gate.get_waiting_time().unwrap_or(now));
        let was_stalled = std::mem::replace(is_stalled, now - *waiting_since >= MAX_PROOF_GAP);
        if *is_stalled {
            gate.discard_views();
        }
        if *is_stalled && !was_stalled {
            tracing::warn!("not ready: {STALLED}");
            self.refuse_waiting_reads();
        }
    }

    /// The leader's part of [`crate::mirror::failover`].
    pub(super) fn run_failover_work(&mut self, now: Instant) {
        let (Role::Leader(leader), Some(link)) = (&mut self.role, &mut self.mirroring.link) else { return };
        if !link.setting.is_automatic || !leader.is_active() {
            return;
        }
        let (head, log_time) = (self.replica.get_cursor().head, self.clock.get_time(now));
        let min_time = head.time + RENEWAL_INTERVAL / HEARTBEAT_COUNT;
        if min_time <= log_time {
            leader.handle_request(now, None, PeerMessage::AdvanceLog { min_time });
        }
        let health = MirrorHealth {
            is_stalled: self.mirroring.synchronous.is_stalled,
            lag: Duration::from_millis(link.get_lag_ms(&self.replica, log_time)),
            position: head.position,
            mirrored_position: link.get_mirrored_position(),
        };
        // After a pause of its own, a leader blames the mirror only once it knows that it has not been deposed.
        let current_at = leader.get_writer().and_then(|writer| writer.get_current_at());
        let has_led_during_stall = current_at >= Some(self.mirroring.synchronous.waiting_since + RENEWAL_INTERVAL);
        match link.mode_controller.select_action(now, &link.setting, &health) {
            Some(ModeAction::Revoke) if has_led_during_stall => {
                self.effects.push(Output::Mirror(MirrorOutput::Revoke(link.setting.clone())))
            }
            Some(ModeAction::Log(mode))
                if leader.change_mirror(MirrorSetting { mode, ..link.setting.to_next_revision() }) =>
            {
                tracing::warn!(?mode, "changing the mode of the mirror")
            }
            _ => return,
        }
        link.mode_controller.record_action(now);
    }

    /// Whether a leader with `tenure` should hand over, because its answers wait for a mirror that another node may reach.
    /// Requests to the mirror have no routes. Once the answers have stalled, the mirror itself has probably failed.
    pub(super) fn lacks_mirror_access(&self, now: Instant, tenure: Duration) -> bool {
        let (Some(link), Some(awaited_at)) = (&self.mirroring.link, self.mirroring.synchronous.awaited_at) else {
            return false;
        };
        let silence = (now - link.progress.current_at.unwrap_or_default().max(awaited_at)).min(tenure);
        match self.own_access.is_degraded() {
            true => silence >= RENEWAL_INTERVAL / 2,
            false => {
                let is_due = !self.mirroring.synchronous.is_stalled || tenure >= super::handover::MIN_TENURE;
                is_due && silence >= RENEWAL_INTERVAL && link.is_unreachable(now)
            }
        }
    }

    /// Whether the clients should use another node, because this one hears nothing of the mirror.
    pub(super) fn lacks_mirror_reports(&self, now: Instant) -> bool {
        let has_report = self.mirroring.link.as_ref().is_some_and(|link| link.has_recent_report(now));
        self.mirroring.synchronous.is_stalled && !has_report && !matches!(self.role, Role::Leader(_))
    }

    /// The newest view that a client may see.
    pub(super) fn get_released_view(&self) -> Option<ReadView> {
        match self.replica.is_mirror_awaited() && !is_planted(PlantedBug::ViewAheadOfMirror) {
            true => self.mirroring.synchronous.gate.get_released_view().cloned(),
            false => self.create_read_view(),
        }
    }

    /// The next output that may leave the node.
    pub(super) fn poll_released_output(&mut self) -> Option<Output> {
        let released_position = self.get_released_position().filter(|_| !is_planted(PlantedBug::AnswerBeforeMirror));
        let Some(released_position) = released_position else {
            let held = self.mirroring.synchronous.gate.poll_output(Position(u64::MAX));
            return held.or_else(|| self.effects.outputs.pop_front());
        };
        let (position, is_stopped) = (self.replica.state.get_position(), matches!(self.role, Role::Stopped));
        let Synchronous { gate, is_stalled, .. } = &mut self.mirroring.synchronous;
        let output = loop {
            if let Some(output) = gate.poll_output(released_position) {
                return Some(output);
            }
            if (*is_stalled || is_stopped)
                && let Some(output) = gate.poll_output(Position(u64::MAX))
            {
                break cancel_output(output, create_refusal());
            }
            match self.effects.outputs.pop_front()? {
                output if reveals_state(&output) => gate.hold_output(position, output),
                // The mirror replaces this database, so its client must try the other nodes and not give up.
                Output::Respond {
                    connection_id,
                    response:
                        ClientResponse::SubmitFailed { error: RequestError::Refused(Refusal::Sealed(_)), .. }
                        | ClientResponse::Read { result: Err(RequestError::Refused(Refusal::Sealed(_))), .. },
                } => break Output::DisconnectClient(connection_id),
                output => return Some(output),
            }
        };
        if let Output::DisconnectClient(connection_id) = output {
            self.handle_client_closed(connection_id);
        }
        Some(output)
    }
}
