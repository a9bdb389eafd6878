//! Packs the values of this node's writes into segments, and gives the writes back once a segment has landed.
//!
//! Every attempt has a new name, so an ambiguous PUT needs no read, and a name has one content.
//! While answers wait for a mirror, an attempt stores the segment in both buckets, so the mirror's slots need no values.
//!
//! The log has the store and the link first: failures make segments fewer and larger, and PUTs that may only be queued
//! share one hedge.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{IntentId, NodeId};
use slotdb_format::latency::{LatencyEstimator, MIN_HEDGE_DELAY};
use slotdb_format::model::MirrorSetting;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::retry::RateSteps;
use slotdb_format::segment::{SEGMENT_LIFETIME_MS, SegmentName};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::WriteLimit;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_log::{Backoff, HedgeLimiter, get_transfer_time};
use slotdb_txn::{BuiltSegment, Catalog, SeparatedSubmission, build_segment};

use super::inline_budget::{InlineBudget, SegmentPolicy, SeparableValues};
use super::sweep::SWEEP_INTERVAL;
use crate::inbox::SubmissionQueue;
use crate::node::effects::Effects;
use crate::node::operation::{Operation, SegmentTag};
use crate::replica::Replica;
use crate::{MirrorOutput, NodeConfig, Output};

/// Of groups, and of their PUTs. Past it the writes wait.
const MAX_IN_FLIGHT_COUNT: usize = 128;
/// In multiples of the age of a layer, the time from a write to its checkpoint.
const USUAL_BACKLOG_AGE: f64 = 1.5;
/// One failure in 33. Deletes yield sooner, and slots only at one in 7. The rate doubles in 3.5 s without any.
const RATE_STEPS: RateSteps = RateSteps { increase: 0.2, decrease: 6.4 };

/// Compresses values and extracts their index keys. Needs only CPU time.
pub struct SegmentJob {
    group_number: u64,
    catalog: Arc<Catalog>,
    submissions: SubmissionGroup,
    min_value_bytes: usize,
}

pub struct SegmentResult(u64, BuiltSegment);

impl SegmentJob {
    pub fn execute(self) -> SegmentResult {
        SegmentResult(self.group_number, build_segment(&self.catalog, &self.submissions, self.min_value_bytes))
    }
}

/// A write whose values are in a segment that has landed.
pub(super) struct StoredValues {
    /// It has references in place of the values.
    pub submission: EncodedSubmission,
    pub expires_at: Timestamp,
}

/// The writes of one segment.
struct Group {
    intent_ids: Vec<IntentId>,
    byte_count: usize,
    /// `None` while its job runs.
    segment: Option<BuiltSegment>,
    retry: Backoff,
    attempt_count: u32,
    /// The attempts that have landed in one of two buckets.
    landed: Vec<SegmentTag>,
}

pub(crate) struct SegmentWriter {
    node_id: NodeId,
    policy: Option<SegmentPolicy>,
    /// Whether the state and the clock allowed segments in the last step.
    is_enabled: bool,
    /// That of the last step.
    pub log_time: Timestamp,
    pub(super) budget: InlineBudget,
    /// The urgent writes, and the others.
    queues: [SubmissionQueue; 2],
    max_state_bytes: usize,
    /// For each of `queues`, since when the values without a checkpoint have kept it from starting a segment.
    blocked_since: [Option<Instant>; 2],
    /// A checkpoint is due after this time.
    layer_age: Duration,
    max_unflushed_bytes: [usize; 2],
    /// What waits for a checkpoint, as a share of the size at which writes start to wait or are refused.
    /// An old backlog counts as up to a half.
    pub backlog_share: f64,
    groups: BTreeMap<u64, Group>,
    /// Numbers groups and attempts.
    last_number: u64,
    /// A full group does not wait for it.
    next_group_at: Instant,
    /// Groups a second, up to `max_group_rate`, which is that of the policy.
    group_rate: f64,
    max_group_rate: f64,
    hedges: HedgeLimiter,
    put_count: usize,
    /// Of segments alone: their size must not lengthen the timeouts of elections.
    put_latency: LatencyEstimator,
    mirror_put_latency: LatencyEstimator,
    /// As of the last step.
    is_mirror_awaited: bool,
    /// The writes to forward, each inline unless it has stored values.
    pub(super) finished: VecDeque<(IntentId, Option<Box<StoredValues>>)>,
}

impl SegmentWriter {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            node_id: config.node_id,
            policy: config.tuning.segment_policy,
            is_enabled: false,
            log_time: Timestamp(0),
            budget: InlineBudget::default(),
            queues: Default::default(),
            max_state_bytes: config.tuning.max_memory_state_bytes,
            blocked_since: [None; 2],
            layer_age: config.tuning.layer_age,
            max_unflushed_bytes: [0; 2],
            backlog_share: 0.0,
            groups: BTreeMap::new(),
            last_number: 0,
            next_group_at: Instant(0),
            group_rate: f64::MAX,
            max_group_rate: f64::MAX,
            hedges: HedgeLimiter::default(),
            put_count: 0,
            put_latency: LatencyEstimator::default(),
            mirror_put_latency: LatencyEstimator::default(),
            is_mirror_awaited: false,
            finished: VecDeque::new(),
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Whether a write with `values` goes to a segment.
    pub fn needs_segment(&mut self, now: Instant, values: SeparableValues) -> bool {
        self.is_enabled && self.policy.is_some_and(|policy| !self.budget.admit_values(now, values, &policy))
    }

    /// The limit that has kept segments of this urgency from starting for longer than a checkpoint should take. A further
    /// write that needs one is refused, since it would only end with an unknown outcome.
    pub fn find_stalled_limit(&self, now: Instant, is_urgent: bool) -> Option<WriteLimit> {
        let index = usize::from(!is_urgent);
        let is_stalled = self.blocked_since[index].is_some_and(|since| now - since > self.layer_age);
        is_stalled.then_some(WriteLimit::StateMemory(self.max_unflushed_bytes[index] as u64))
    }

    pub fn add_submission(&mut self, submission: EncodedSubmission, is_urgent: bool) {
        self.queues[usize::from(!is_urgent)].push(submission);
    }

    /// A provisional clock could be far ahead, and a segment with such a name would stay as long.
    pub fn update_state(&mut self, now: Instant, node_count: usize, replica: &Replica) {
        let catalog = replica.state.get_catalog();
        let is_allowed = catalog.get_cluster_version() >= ClusterVersion::V5;
        self.is_enabled = self.policy.is_some() && is_allowed && replica.log_time > Timestamp(0);
        self.log_time = replica.log_time.max(replica.get_cursor().head.time);
        self.is_mirror_awaited = replica.is_mirror_awaited();
        self.budget.update_share(now, node_count);
        let (unflushed_bytes, max_bytes) = (replica.get_unflushed_bytes(), self.get_max_unflushed_bytes(node_count));
        self.max_unflushed_bytes = [max_bytes, max_bytes / 4 * 3];
        for (since, max_bytes) in self.blocked_since.iter_mut().zip(self.max_unflushed_bytes) {
            *since = since.or(Some(now)).filter(|_| unflushed_bytes > max_bytes);
        }
        let unflushed_share = unflushed_bytes as f64 / max_bytes as f64;
        let memory_share = replica.state.get_memory_bytes() as f64 / self.max_state_bytes as f64;
        // A node that starts replays this much of the log, whatever its size.
        let oldest = replica.state.iter_batches_after(replica.state.get_checkpoint().cursor.head.position).next();
        let age_ms = oldest.map_or(0, |oldest| self.log_time.0.saturating_sub(oldest.batch.time.0));
        let age_share = (Duration::from_millis(age_ms).div_duration_f64(self.layer_age) - USUAL_BACKLOG_AGE) / 2.0;
        self.backlog_share = (unflushed_share.max(memory_share) * 4.0 / 3.0).max(age_share.min(0.5));
    }

    fn get_max_unflushed_bytes(&self, node_count: usize) -> usize {
        (self.max_state_bytes / 3).saturating_mul(node_count.max(4))
    }

    pub fn run_due_work(&mut self, now: Instant, node_count: usize, replica: &Replica, effects: &mut Effects) {
        let Some(policy) = self.policy else { return };
        while let Some(submissions) = self.take_group(now, node_count, replica, effects) {
            let min_interval = SegmentPolicy::get_segment_interval(node_count);
            self.max_group_rate = min_interval.as_secs_f64().recip();
            self.next_group_at = now + Duration::from_secs_f64(self.group_rate.recip()).max(min_interval);
            self.last_number += 1;
            let group = Group {
                intent_ids: submissions.iter().map(EncodedSubmission::get_id).collect(),
                byte_count: submissions.get_byte_count(),
                segment: None,
                retry: Backoff::default(),
                attempt_count: 0,
                landed: Vec::new(),
            };
            self.groups.insert(self.last_number, group);
            let (catalog, min_value_bytes) = (replica.state.get_catalog().clone(), policy.min_value_bytes);
            let job = SegmentJob { group_number: self.last_number, catalog, submissions, min_value_bytes };
            effects.push(Output::BuildSegment(job));
        }
        let built_groups = self.groups.iter().filter(|(_, group)| group.segment.is_some());
        let due_groups = built_groups.filter(|(_, group)| effects.poll_deadline(now, group.retry.due_at));
        let due_numbers = Vec::from_iter(due_groups.map(|(group_number, _)| *group_number));
        let mirror = replica.find_mirror().filter(|_| self.is_mirror_awaited);
        for group_number in due_numbers {
            self.start_attempt(now, group_number, (&policy, mirror), effects);
        }
    }

    /// The writes of the next segment, if one is due.
    ///
    /// Writes wait while checkpoints lag. Every node flushes, so the limit on unflushed values grows with their number.
    /// Its last quarter is for urgent writes.
    fn take_group(
        &mut self,
        now: Instant,
        node_count: usize,
        replica: &Replica,
        effects: &mut Effects,
    ) -> Option<SubmissionGroup> {
        if self.queues.iter().all(SubmissionQueue::is_empty) || self.groups.len() >= MAX_IN_FLIGHT_COUNT {
            return None;
        }
        let max_bytes = self.get_max_unflushed_bytes(node_count);
        let [urgent, other] = &mut self.queues;
        let unflushed_bytes = replica.get_unflushed_bytes();
        let other = Some(other).filter(|_| unflushed_bytes <= max_bytes / 4 * 3);
        if unflushed_bytes > max_bytes || (urgent.is_empty() && other.is_none()) {
            return None;
        }
        let queues = [Some(urgent), other];
        let is_due = queues.iter().flatten().any(|queue| queue.has_full_group())
            || effects.poll_deadline(now, self.next_group_at);
        is_due.then(|| queues.into_iter().flatten().filter_map(SubmissionQueue::take_group).flatten().collect())
    }

    fn start_attempt(
        &mut self,
        now: Instant,
        group_number: u64,
        (policy, mirror): (&SegmentPolicy, Option<&MirrorSetting>),
        effects: &mut Effects,
    ) {
        let Some(group) = self.groups.get_mut(&group_number) else { return };
        let Some(segment) = &group.segment else { return };
        // The leader then copies the values, unless the mirror's PUT lands before their entries commit.
        if let Some(&SegmentTag { name, .. }) = group.landed.iter().find(|tag| tag.mirror_id.is_none())
            && (mirror.is_none() || group.attempt_count >= policy.fallback_attempt_count)
        {
            return self.finish_group(group_number, Some(name));
        }
        if !effects.poll_deadline(now, self.hedges.get_due_time(&group.retry)) {
            return;
        }
        if segment.submissions.iter().all(Option::is_none)
            || (group.attempt_count >= policy.fallback_attempt_count
                && self.budget.admit_fallback(now, group.byte_count))
        {
            return self.finish_group(group_number, None);
        }
        if self.put_count >= MAX_IN_FLIGHT_COUNT {
            return;
        }
        // No later PUT carries these values, so the slowest tenth is hedged unless the store has no tail.
        let latencies = [&self.put_latency].into_iter().chain(mirror.map(|_| &self.mirror_put_latency));
        let hedge_delays = latencies.map(|latency| latency.get_high().max(latency.get_typical() * 3 / 2));
        let hedge_delay = hedge_delays.fold(MIN_HEDGE_DELAY, Ord::max);
        self.hedges.start_attempt(&mut group.retry, now, hedge_delay + get_transfer_time(segment.object.len()));
        effects.wake_at(group.retry.due_at);
        group.attempt_count += 1;
        (self.last_number, self.put_count) = (self.last_number + 1, self.put_count + 1);
        let time = Timestamp(self.log_time.0.saturating_sub(SEGMENT_LIFETIME_MS.saturating_sub(policy.lifetime_ms)));
        let name = SegmentName::new(time, self.node_id, self.last_number);
        let (chunks, condition) = (vec![segment.object.clone()], PutCondition::Overwrite);
        let tag = SegmentTag { group_number, attempt_count: group.attempt_count, name, mirror_id: None, sent_at: now };
        let request = StoreRequest::Put { name: ObjectName::Segment(name), chunks, condition };
        effects.start_store_request(Operation::WriteSegment(tag), request);
        if let Some(setting) = mirror.cloned() {
            let tag = SegmentTag { mirror_id: Some(setting.mirror_id), ..tag };
            let (operation_id, object) =
                (effects.start_operation(Operation::WriteSegment(tag)), segment.object.clone());
            effects.push(Output::Mirror(MirrorOutput::PutSegment { setting, operation_id, name, object }));
        }
        if is_planted(PlantedBug::ForwardBeforeSegmentPut) {
            self.finish_group(group_number, Some(name));
        }
    }

    pub fn handle_built(&mut self, SegmentResult(group_number, segment): SegmentResult) {
        self.groups.entry(group_number).and_modify(|group| group.segment = Some(segment));
    }

    pub fn handle_response(&mut self, now: Instant, tag: SegmentTag, response: &StoreResponse) {
        let (is_own_bucket, has_landed) = (tag.mirror_id.is_none(), *response == StoreResponse::Done);
        self.put_count -= usize::from(is_own_bucket);
        if is_own_bucket {
            self.record_own_response(now, tag, has_landed);
        }
        if has_landed {
            let latency = if is_own_bucket { &mut self.put_latency } else { &mut self.mirror_put_latency };
            latency.record_sample(now - tag.sent_at);
        }
        let Some(group) = self.groups.get_mut(&tag.group_number) else { return };
        if !has_landed {
            if group.attempt_count == tag.attempt_count {
                group.retry.record_failure(now);
            }
        } else if (is_own_bucket && !self.is_mirror_awaited) || group.landed.iter().any(|other| other.name == tag.name)
        {
            self.finish_group(tag.group_number, Some(tag.name));
        } else {
            group.landed.push(tag);
        }
    }

    fn record_own_response(&mut self, now: Instant, tag: SegmentTag, has_landed: bool) {
        let rate_range = SWEEP_INTERVAL.as_secs_f64().recip()..=self.max_group_rate;
        self.group_rate = RATE_STEPS.adjust_rate(self.group_rate.min(self.max_group_rate), !has_landed, &rate_range);
        // PUTs share a slow link evenly and land in any order, so one that was late shows no earlier one to be lost.
        let is_on_time = |group: &Group| group.attempt_count == tag.attempt_count && now <= group.retry.due_at;
        if has_landed && self.groups.get(&tag.group_number).is_some_and(is_on_time) {
            self.hedges.record_answer(tag.sent_at);
        }
    }

    /// `name` has landed. Without one, the writes are sent inline.
    fn finish_group(&mut self, group_number: u64, name: Option<SegmentName>) {
        let Some(Group { intent_ids, segment: Some(segment), .. }) = self.groups.remove(&group_number) else { return };
        let mut stored = name.into_iter().flat_map(|name| {
            let submissions = SeparatedSubmission::complete_all(segment.submissions.iter().flatten(), name);
            submissions.map(move |submission| Box::new(StoredValues { submission, expires_at: name.get_expiry() }))
        });
        let results = segment.submissions.iter().map(|separated| separated.as_ref().and_then(|_| stored.next()));
        self.finished.extend(intent_ids.into_iter().zip(results));
    }

    /// Stops working on writes that nobody waits for, which bounds memory in an outage.
    pub fn retain_pending(&mut self, is_pending: impl Fn(&IntentId) -> bool) {
        self.groups.retain(|_, group| group.intent_ids.iter().any(&is_pending));
        self.queues.iter_mut().for_each(|queue| queue.retain_pending(&is_pending));
    }
}

#[cfg(test)]
mod tests;
