//! The simulated object store's timing and failures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::time::{Instant, StoreClockSample, Timestamp};

use super::zones::Zones;
use super::{Bucket, BucketChange, Command, CommandResult, Event, EventQueue, Random, get_true_timestamp};

const ZONAL_LATENCY_DIVISOR: u32 = 8;
/// The longest delays of the store client before its first retry and before any.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Identifies a command within its node. Numbers are not reused across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreCallId {
    pub node_index: usize,
    pub number: u64,
}

#[derive(Debug)]
pub struct StoreCall {
    /// `None` if the sender has already been told that the command failed.
    call_id: Option<StoreCallId>,
    command: Command,
}

/// What the product's store client does after a transient error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// The node's state machines see each failure.
    SingleAttempt,
    /// Loads, checkpoints and collections see none, unless it lasts for 20 s.
    Backoff,
}

/// Probabilities for each command.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreFaults {
    /// It takes up to a second longer.
    pub slow_probability: f64,
    /// It fails without effect.
    pub error_probability: f64,
    /// An attempt fails without effect and with a transient status, so a [`RetryPolicy::Backoff`] request is sent again.
    pub transient_error_probability: f64,
    /// It takes effect, and the sender sees a failure.
    pub lost_response_probability: f64,
    /// The sender sees a failure, and it takes effect up to 5 s later.
    pub late_probability: f64,
    /// A PUT gets status 409 and stores nothing.
    pub conflict_probability: f64,
}

#[derive(Debug)]
pub struct Store {
    pub bucket: Bucket,
    pub zones: Zones,
    pub faults: StoreFaults,
    /// The nodes whose commands all fail.
    pub disconnected_nodes: BTreeSet<usize>,
    /// The nodes whose commands to the mirror all fail.
    pub mirrorless_nodes: BTreeSet<usize>,
    /// The nodes whose settings resolve the mirror's URL to another bucket.
    pub misconfigured_nodes: BTreeSet<usize>,
    /// The nodes whose PUTs take effect and are reported as failed.
    pub reply_losing_nodes: BTreeSet<usize>,
    /// The nodes whose PUTs time out without effect, while their other commands work.
    pub put_losing_nodes: BTreeSet<usize>,
    /// The time that each command of a node waits on its saturated network link.
    pub link_delays: BTreeMap<usize, Duration>,
    /// The longest normal PUT. The shortest takes 3/8 of it, and a GET takes 3/8 of a PUT.
    pub put_latency_ms: u64,
    pub is_listing_ordered: bool,
    /// How far the store's clock is ahead of true time.
    pub clock_offset_ms: i64,
    /// The `Date` of each response that is on its way, by node and call number.
    pub response_dates: BTreeMap<(usize, u64), Timestamp>,
}

impl Store {
    /// As in a `Date` or `Last-Modified` header, the reading is rounded down to a second.
    pub fn read_clock(&self, true_time: Instant) -> Timestamp {
        Timestamp(get_true_timestamp(true_time).add_offset_ms(self.clock_offset_ms).0 / 1000 * 1000)
    }

    /// The result of a start-up probe that ends at `true_time`, or `answered_at` on the node's clock. One node in
    /// four has a slow probe, whose object was written at its start.
    pub fn sample_clock(&self, true_time: Instant, answered_at: Instant, node_id: NodeId) -> StoreClockSample {
        let max_duration_ms = if node_id.0.is_multiple_of(4) { 3000 } else { 1 };
        let duration =
            Duration::from_millis(node_id.0 as u64 % max_duration_ms).min(true_time.min(answered_at) - Instant(0));
        StoreClockSample {
            sent_at: answered_at - duration,
            answered_at,
            store_time: self.read_clock(true_time - duration),
        }
    }

    pub fn send_command(
        &self,
        call_id: StoreCallId,
        (command, retry_policy): (Command, RetryPolicy),
        queue: &mut EventQueue<Event>,
        random: &mut Random,
    ) {
        let failure = Event::CompleteCommand { call_id, result: CommandResult::Failed };
        let link_delay = self.link_delays.get(&call_id.node_index).copied().unwrap_or_default();
        let mut delay = link_delay + self.draw_one_way_latency(&command, random);
        let (probability, mut retry_delay) = (self.faults.transient_error_probability, FIRST_RETRY_DELAY);
        while probability > 0.0 && random.draw_bool(probability) {
            if retry_policy == RetryPolicy::SingleAttempt {
                return queue.schedule_after(delay, failure);
            }
            delay += retry_delay + self.draw_one_way_latency(&command, random) * 2;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
        }
        let is_reachable = self.zones.is_reachable(command.get_zonal_bucket_id(), call_id.node_index)
            && !(self.mirrorless_nodes.contains(&call_id.node_index) && command.is_for_mirror());
        if self.disconnected_nodes.contains(&call_id.node_index) || !is_reachable {
            let is_timeout = random.draw_bool(0.5);
            queue.schedule_after(if is_timeout { random.draw_duration(200..=2000) } else { delay }, failure);
        } else if matches!(command, Command::Put { .. }) && self.put_losing_nodes.contains(&call_id.node_index) {
            queue.schedule_after(random.draw_duration(2000..=6000), failure);
        } else if random.draw_bool(self.faults.error_probability) {
            queue.schedule_after(delay, failure);
        } else if random.draw_bool(self.faults.late_probability) {
            queue.schedule_after(delay, failure);
            let call = StoreCall { call_id: None, command };
            queue.schedule_after(delay + random.draw_duration(0..=5000), Event::ApplyCommand(call));
        } else if matches!(command, Command::Put { .. }) && random.draw_bool(self.faults.conflict_probability) {
            queue.schedule_after(delay, Event::CompleteCommand { call_id, result: CommandResult::ConditionFailed });
        } else {
            queue.schedule_after(delay, Event::ApplyCommand(StoreCall { call_id: Some(call_id), command }));
        }
    }

    /// Applies `command` after `delay`.
    pub fn delay_command(
        &self,
        call_id: StoreCallId,
        command: Command,
        delay: Duration,
        queue: &mut EventQueue<Event>,
    ) {
        queue.schedule_after(delay, Event::ApplyCommand(StoreCall { call_id: Some(call_id), command }));
    }

    pub fn apply_command(
        &mut self,
        call: StoreCall,
        queue: &mut EventQueue<Event>,
        random: &mut Random,
    ) -> Vec<BucketChange> {
        let delay = self.draw_one_way_latency(&call.command, random);
        let is_reply_lost = matches!(call.command, Command::Put { .. })
            && call.call_id.is_some_and(|call_id| self.reply_losing_nodes.contains(&call_id.node_index));
        let bucket_id = call.command.get_zonal_bucket_id();
        let (mut result, changes) = match self.zones.is_destroyed(bucket_id) {
            true => (CommandResult::Failed, Vec::new()),
            false => self.bucket.apply_command(call.command, self.read_clock(queue.get_time())),
        };
        result.remove_mirror_directory();
        if let CommandResult::Listed(objects) = &mut result
            && (!self.is_listing_ordered || bucket_id.is_some())
        {
            random.shuffle(objects);
        }
        if random.draw_bool(self.faults.lost_response_probability) || is_reply_lost {
            result = CommandResult::Failed;
        }
        if let Some(call_id) = call.call_id {
            self.response_dates.insert((call_id.node_index, call_id.number), self.read_clock(queue.get_time()));
            queue.schedule_after(delay, Event::CompleteCommand { call_id, result });
        }
        changes
    }

    fn draw_one_way_latency(&self, command: &Command, random: &mut Random) -> Duration {
        if random.draw_bool(self.faults.slow_probability / 2.0) {
            return random.draw_duration(0..=1000);
        }
        let mut put_latency = random.draw_duration(self.put_latency_ms * 3 / 8..=self.put_latency_ms) / 2;
        if command.get_zonal_bucket_id().is_some() {
            put_latency /= ZONAL_LATENCY_DIVISOR;
        }
        if matches!(command, Command::Get { .. }) { put_latency * 3 / 8 } else { put_latency }
    }
}
