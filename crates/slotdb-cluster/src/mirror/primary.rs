//! What a node of a primary knows of its mirror. Every node reads the witness, and the leader runs the copy.
use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::{MirrorSetting, PrimaryStatus};
use slotdb_format::segment::SegmentName;
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::{WitnessLocation, WitnessReading, WitnessStatus};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{MIRROR_SLOT_INTERVAL, MirrorProgress};

use crate::node::effects::Effects;
use crate::replica::Replica;
use crate::wire::PeerMessage;
use crate::{MirrorOutput, Output, PeerLink};

/// A follower asks for the progress this many times more often while a client waits for it.
const WAITING_REQUEST_FACTOR: u32 = 5;

pub(crate) struct MirrorLink {
    pub setting: MirrorSetting,
    pub progress: MirrorProgress,
    pub mode_controller: super::failover::ModeController,
    /// For each [`WitnessLocation`], the latest answer, with the time of its request.
    witnesses: [Option<(Instant, WitnessReading)>; 2],
    next_witness_read_at: Instant,
    progress_requested_at: Instant,
    /// When a leader last sent its progress.
    pub reported_at: Option<Instant>,
    /// While the copy task runs, the end of the batches that it has been given.
    queued_position: Option<Position>,
    /// The latest time for which the copy task has been asked for a proof.
    probed_at: Instant,
    /// For each follower of a synchronous primary, the time in its latest request for the progress, and when that arrived.
    subscribers: BTreeMap<PeerLink, (Instant, Instant)>,
    /// The position that they have been told.
    announced_position: Position,
    /// The log time of this node's state when it learned of the mirror.
    start_time: Timestamp,
}

impl MirrorLink {
    pub fn new(setting: MirrorSetting, start_time: Timestamp) -> Self {
        Self {
            progress: MirrorProgress { mirror_id: setting.mirror_id, ..MirrorProgress::default() },
            setting,
            mode_controller: Default::default(),
            witnesses: [None, None],
            next_witness_read_at: Instant(0),
            progress_requested_at: Instant(0),
            reported_at: None,
            queued_position: None,
            probed_at: Instant(0),
            subscribers: BTreeMap::new(),
            announced_position: Position(0),
            start_time,
        }
    }

    /// The copy task paces its slots by the mode, so it starts again after a change of that.
    pub fn update_setting(&mut self, setting: &MirrorSetting, effects: &mut Effects) {
        if setting.revision != self.setting.revision {
            if setting.is_awaited() != self.setting.is_awaited() {
                self.stop_copy(effects);
            }
            self.setting = setting.clone();
        }
    }

    pub fn read_witness_if_due(&mut self, now: Instant, effects: &mut Effects) {
        if now >= self.next_witness_read_at {
            self.next_witness_read_at = now + RENEWAL_INTERVAL;
            let third_location = self.setting.witness_url.as_ref().map(|_| WitnessLocation::ThirdBucket);
            for location in [WitnessLocation::Mirror].into_iter().chain(third_location) {
                let setting = self.setting.clone();
                effects.push(Output::Mirror(MirrorOutput::ReadWitness { setting, location, sent_at: now }));
            }
        }
    }

    pub fn record_witness(&mut self, location: WitnessLocation, sent_at: Instant, reading: WitnessReading) {
        // The revocation of a deposed leader may land at any time.
        if let WitnessReading::Found { revoked_revision, .. } = reading {
            self.mode_controller.record_revocation(revoked_revision);
        }
        if self.witnesses[location as usize].as_ref().is_none_or(|(previous_at, _)| *previous_at < sent_at) {
            let previous_error = self.find_witness_error();
            self.witnesses[location as usize] = Some((sent_at, reading));
            if let Some(error) = self.find_witness_error().filter(|error| Some(error) != previous_error.as_ref()) {
                tracing::warn!(mirror = self.setting.url, "{error}");
            }
        }
        if self.is_mirror_gone() {
            self.progress = MirrorProgress { mirror_id: self.setting.mirror_id, ..MirrorProgress::default() };
        }
    }

    pub fn record_progress(&mut self, report: MirrorProgress) {
        if report.mirror_id == self.setting.mirror_id && !self.is_mirror_gone() {
            self.progress.merge_report(report);
        }
    }

    pub fn has_recent_report(&self, now: Instant) -> bool {
        self.reported_at.is_some_and(|reported_at| now - reported_at < RENEWAL_INTERVAL)
    }

    /// Whether this node's latest read of the mirror's bucket has failed, or the next is overdue.
    pub fn is_unreachable(&self, now: Instant) -> bool {
        self.witnesses[WitnessLocation::Mirror as usize].as_ref().is_none_or(|(sent_at, reading)| {
            !matches!(reading, WitnessReading::Found { .. }) || now - *sent_at >= RENEWAL_INTERVAL * 3 / 2
        })
    }

    /// Whether the prefix holds nothing that a promotion could use.
    fn is_mirror_gone(&self) -> bool {
        matches!(self.witnesses[WitnessLocation::Mirror as usize], Some((_, WitnessReading::Foreign(_))))
            || self
                .witnesses
                .iter()
                .flatten()
                .any(|(_, reading)| matches!(reading, WitnessReading::Found { status: WitnessStatus::Detached, .. }))
    }

    fn find_witness_error(&self) -> Option<String> {
        self.witnesses.iter().zip(["the mirror", "the witness of the third bucket"]).find_map(|(witness, subject)| {
            let cause = match &witness.as_ref()?.1 {
                WitnessReading::Foreign(cause) | WitnessReading::Unavailable(cause) => cause,
                WitnessReading::Found { status: WitnessStatus::Detached, .. } => {
                    "the mirror's removal has begun, and `slotdb mirror remove` completes it"
                }
                WitnessReading::Found { .. } => return None,
            };
            Some(format!("cannot use {subject}: {cause}"))
        })
    }

    /// A follower's request to its leader.
    pub fn poll_progress_request(
        &mut self,
        now: Instant,
        has_waiters: bool,
        effects: &mut Effects,
    ) -> Option<PeerMessage> {
        let interval =
            MIRROR_SLOT_INTERVAL / if has_waiters || self.setting.is_awaited() { WAITING_REQUEST_FACTOR } else { 1 };
        effects.poll_deadline(now, self.progress_requested_at + interval).then(|| {
            self.progress_requested_at = now;
            PeerMessage::RequestMirrorProgress { requested_at: now }
        })
    }

    /// A leader's answer to a request that had `requested_at` and arrived at `received_at`.
    pub fn create_report(
        &self,
        (requested_at, received_at): (Instant, Instant),
        cleared_at: Option<Instant>,
    ) -> PeerMessage {
        let convert_time =
            |time: Option<Instant>| Some(requested_at - (received_at - time?)).filter(|time| *time > Instant(0));
        let progress = MirrorProgress { current_at: convert_time(self.progress.current_at), ..self.progress.clone() };
        PeerMessage::MirrorProgress { cleared_at: convert_time(cleared_at), progress: Box::new(progress) }
    }

    pub fn add_subscriber(&mut self, link: PeerLink, request_times: (Instant, Instant)) {
        if self.setting.is_awaited() {
            self.subscribers.insert(link, request_times);
        }
    }

    /// Call it on a leader. Its followers' answers wait for each new position, so they need not ask for it.
    pub fn announce_progress(&mut self, now: Instant, effects: &mut Effects) {
        let position = self.get_mirrored_position();
        if std::mem::replace(&mut self.announced_position, position) != position {
            self.subscribers.retain(|_, (_, received_at)| now - *received_at < RENEWAL_INTERVAL);
            self.subscribers.iter().for_each(|(link, times)| effects.send(*link, self.create_report(*times, None)));
        }
    }

    /// Asks the copy task for a proof whenever the leader has probed its own log, last at `probed_at`.
    pub fn follow_probe(&mut self, probed_at: Instant, effects: &mut Effects) {
        if self.setting.is_awaited() && self.queued_position.is_some() && probed_at > self.probed_at {
            self.probed_at = probed_at;
            effects.push(Output::Mirror(MirrorOutput::Probe { sent_at: probed_at }));
        }
    }

    /// Call it on an active leader. `uncommitted` is empty except with a planted bug.
    pub fn run_copy(&mut self, now: Instant, replica: &Replica, uncommitted: Vec<SealedBatch>, effects: &mut Effects) {
        if self.is_mirror_gone() {
            return self.stop_copy(effects);
        }
        let mirrored_position = self.get_mirrored_position();
        let queued_position = self.queued_position.get_or_insert_with(|| {
            let (setting, cursor) = (self.setting.clone(), self.progress.cursor.map(Box::new));
            effects.push(Output::Mirror(MirrorOutput::StartCopy {
                setting,
                cursor,
                position: replica.state.get_position(),
            }));
            mirrored_position
        });
        let uncommitted = uncommitted.into_iter().filter(|batch| batch.get_head().position > *queued_position);
        let batches: Vec<_> = replica.iter_backlog(*queued_position).cloned().chain(uncommitted).collect();
        if let Some(last) = batches.last() {
            *queued_position = last.get_head().position;
            effects.push(Output::Mirror(MirrorOutput::Copy { batches, sent_at: now }));
        }
    }

    /// A PUT of the segment `name` to `mirror_id` has landed.
    pub fn record_segment(&self, mirror_id: DatabaseId, name: SegmentName, effects: &mut Effects) {
        if mirror_id == self.setting.mirror_id && self.queued_position.is_some() {
            effects.push(Output::Mirror(MirrorOutput::AddSegment(name)));
        }
    }

    pub fn stop_copy(&mut self, effects: &mut Effects) {
        if self.queued_position.take().is_some() {
            effects.push(Output::Mirror(MirrorOutput::StopCopy));
        }
    }

    pub fn get_mirrored_position(&self) -> Position {
        self.progress.cursor.map_or(Position(0), |cursor| cursor.head.position)
    }

    /// `log_time` is the present one. Once the first missing batch has left memory, its predecessor's time stands for it.
    /// Until a leader has reached the mirror, it is only a lower bound.
    pub fn get_lag_ms(&self, replica: &Replica, log_time: Timestamp) -> u64 {
        let missing_time = match self.progress.cursor.map(|cursor| cursor.head) {
            Some(head) if head.position >= replica.state.get_position() => return 0,
            Some(head) => replica.find_batch(head.position.next()).map_or(head.time, |batch| batch.time),
            None => self.start_time,
        };
        log_time.0.saturating_sub(missing_time.0)
    }

    /// Fails with the cause unless the mirror is known to be within its maximum lag.
    pub fn check_max_lag(
        &self,
        (now, log_time): (Instant, Timestamp),
        is_leader: bool,
        replica: &Replica,
    ) -> Result<(), String> {
        let Some(max_lag_ms) = self.setting.max_lag_ms else { return Ok(()) };
        let (lag_ms, max_lag) = (self.get_lag_ms(replica, log_time), Duration::from_millis(max_lag_ms));
        // Without a leader, the node's state may lack commits, and nothing logs its direct inserts.
        let has_leader = is_leader || self.reported_at.is_some_and(|reported_at| now - reported_at <= max_lag);
        match self.progress.cursor {
            Some(_) if has_leader && lag_ms <= max_lag_ms => Ok(()),
            _ if !is_leader && !self.has_recent_report(now) => {
                Err(format!("no leader has told it that its mirror is within the maximum lag of {max_lag_ms} ms"))
            }
            Some(_) => Err(format!("its mirror is {lag_ms} ms behind, and the maximum lag is {max_lag_ms} ms")),
            None => Err(format!(
                "the leader has not reached its mirror, which may be further behind than the maximum lag of {max_lag_ms} ms"
            )),
        }
    }

    pub fn get_status(&self, lag_ms: u64, is_awaiting_witness: bool) -> PrimaryStatus {
        PrimaryStatus {
            setting: self.setting.clone(),
            mirrored_position: self.get_mirrored_position(),
            lag_ms,
            checkpoint_position: self.progress.checkpoint_position,
            erased_position: self.progress.erased_position,
            error: self.find_witness_error().or_else(|| self.progress.error.clone()),
            is_awaiting_witness,
        }
    }
}
