//! Failures of one kind of store request, which uniform failures rarely combine with a rare request.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{FENCE_OBJECT, Slot};
use slotdb_format::store::LOG_DIRECTORY;
use slotdb_format::time::Instant;

use super::{
    Command, CommandResult, Event, EventQueue, Random, RetryPolicy, Store, StoreCallId, SubsetEffect, SubsetFault,
};

/// Those of the real driver, for a request of the log protocol and for any other.
pub const REQUEST_TIMEOUTS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(30)];

/// What the product can observe of a failed request. The tests of the store's client map every HTTP status to one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestFailure {
    /// Any error status, such as 403, 404, 429 or 503. A bulk delete still deletes some objects.
    Error,
    /// A PUT gets status 409 or 412 and stores nothing, whatever its condition.
    Rejection,
    LostReply,
    /// A PUT lands, and the sender sees the status 412 of a retry.
    RejectedRetry,
    /// The sender sees a failure, and the request takes effect up to 5 s later.
    LateEffect,
}

impl RequestFailure {
    pub const ALL: [Self; 5] = [Self::Error, Self::Rejection, Self::LostReply, Self::RejectedRetry, Self::LateEffect];

    /// `kind` is a result of [`describe_request`].
    pub fn applies_to(self, kind: &str) -> bool {
        match self {
            Self::Error | Self::LostReply => true,
            Self::Rejection | Self::RejectedRetry => kind.starts_with("PUT"),
            Self::LateEffect => kind.starts_with("PUT") || kind.starts_with("DELETE"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct RequestFault {
    /// A result of [`describe_request`], or `None` for every request.
    pub kind: Option<String>,
    pub failure: RequestFailure,
    pub probability: f64,
}

#[derive(Debug, Default)]
pub struct RequestFaults {
    pub fault: Option<RequestFault>,
    /// How often `fault` has struck each kind of request that was sent while it was set.
    pub failure_counts: BTreeMap<String, u64>,
    /// Each node's requests get an error if their [`describe_request`] starts with the text.
    pub node_faults: Vec<(usize, &'static str)>,
    /// The delay of a node's requests with that [`describe_request`], and the percentage of them that it applies to.
    pub node_delays: BTreeMap<(usize, &'static str), (Duration, u8)>,
    pub subset_faults: Vec<SubsetFault>,
    replaced_results: Vec<(StoreCallId, CommandResult)>,
    /// Each is sent with the first command at or after its time.
    late_commands: Vec<(Instant, StoreCallId, Command)>,
}

/// The method and the first segment of the path, such as `GET floor`. For a PUT of a slot, the kind of slot replaces the path.
fn describe_request(command: &Command) -> String {
    let (method, path) = match command {
        Command::Put { path, bytes, .. } => {
            let slot_number = path.strip_prefix(LOG_DIRECTORY).and_then(|name| name[1..].parse().ok());
            match slot_number.map(|number| Slot::decode(SlotNumber(number), bytes)) {
                Some(Ok(Slot::Fence)) => ("PUT", "fence"),
                Some(Ok(Slot::Claim { .. })) => ("PUT", "claim"),
                _ if command.get_zonal_bucket_id().is_some() && **bytes == *FENCE_OBJECT => ("PUT", "zonal-fence"),
                _ => ("PUT", path.as_str()),
            }
        }
        Command::Get { path, .. } => ("GET", path.as_str()),
        Command::Delete { paths } => ("DELETE", paths.first().map_or("", String::as_str)),
        Command::List { directory, .. } => ("LIST", directory.as_str()),
    };
    format!("{method} {}", path.split('/').next().unwrap_or_default())
}

/// The kinds of request that only a node's fault or delay can select.
fn find_subkind(command: &Command) -> Option<&'static str> {
    let is_table = |path: &str| path.starts_with("tables/0");
    match command {
        Command::Put { path, bytes, .. } if is_table(path) && bytes.len() > 4096 => Some("PUT large tables"),
        Command::Get { path, .. } if is_table(path) => Some("GET stored tables"),
        _ => None,
    }
}

impl RequestFaults {
    /// The result that the sender of `call_id` sees, if the store's is `result`.
    pub fn replace_result(&mut self, call_id: StoreCallId, result: CommandResult) -> CommandResult {
        self.replaced_results.extract_if(.., |(id, _)| *id == call_id).next().map_or(result, |(_, result)| result)
    }

    /// Passes `command` to `store`, unless `fault` strikes it.
    pub(super) fn send_command(
        &mut self,
        call_id: StoreCallId,
        (mut command, retry_policy): (Command, RetryPolicy),
        store: &Store,
        queue: &mut EventQueue<Event>,
        random: &mut Random,
    ) {
        let now = queue.get_time();
        for (_, call_id, command) in self.late_commands.extract_if(.., |(time, ..)| *time <= now) {
            store.send_command(call_id, (command, RetryPolicy::SingleAttempt), queue, random);
        }
        let subset_fault = self.subset_faults.iter().find(|fault| {
            fault.selects_command(call_id.node_index, &command, &store.bucket) && random.draw_bool(fault.probability)
        });
        let effect = (subset_fault.map(|fault| fault.effect))
            .or_else(|| self.draw_delay(call_id.node_index, &command, random).map(SubsetEffect::Delay))
            .or_else(|| self.draw_failure(call_id.node_index, &command, random).map(SubsetEffect::Failure));
        let failure = match effect {
            None => return store.send_command(call_id, (command, retry_policy), queue, random),
            Some(SubsetEffect::Delay(delay)) => return store.delay_command(call_id, command, delay, queue),
            Some(SubsetEffect::Stall) => {
                let timeout = REQUEST_TIMEOUTS[usize::from(retry_policy == RetryPolicy::Backoff)];
                return queue
                    .schedule_after(timeout, Event::CompleteCommand { call_id, result: CommandResult::Failed });
            }
            Some(SubsetEffect::Failure(failure)) => failure,
        };
        let result = match failure {
            RequestFailure::Rejection | RequestFailure::RejectedRetry => CommandResult::ConditionFailed,
            RequestFailure::Error | RequestFailure::LostReply | RequestFailure::LateEffect => CommandResult::Failed,
        };
        let is_applied = match (failure, &mut command) {
            (RequestFailure::Error, Command::Delete { paths }) => {
                paths.truncate(paths.len() / 2);
                true
            }
            _ => matches!(failure, RequestFailure::LostReply | RequestFailure::RejectedRetry),
        };
        if is_applied {
            self.replaced_results.push((call_id, result));
            return store.send_command(call_id, (command, retry_policy), queue, random);
        }
        let delay = Duration::from_millis(store.put_latency_ms / 2);
        queue.schedule_after(delay, Event::CompleteCommand { call_id, result });
        if failure == RequestFailure::LateEffect {
            // No process waits for the result of this call.
            let call_id = StoreCallId { number: u64::MAX, ..call_id };
            self.late_commands.push((now + random.draw_duration(0..=5000), call_id, command));
        }
    }

    fn draw_delay(&self, node_index: usize, command: &Command, random: &mut Random) -> Option<Duration> {
        let mut delays = self.node_delays.iter();
        let (_, (delay, percentage)) = delays.find(|((index, kind), _)| {
            *index == node_index && (describe_request(command) == *kind || find_subkind(command) == Some(kind))
        })?;
        random.draw_bool(f64::from(*percentage) / 100.0).then_some(*delay)
    }

    fn draw_failure(&mut self, node_index: usize, command: &Command, random: &mut Random) -> Option<RequestFailure> {
        if self.node_faults.iter().any(|(index, kind)| {
            *index == node_index && (describe_request(command).starts_with(kind) || find_subkind(command) == Some(kind))
        }) {
            return Some(RequestFailure::Error);
        }
        let (fault, kind) = (self.fault.as_ref()?, describe_request(command));
        let is_failing = fault.kind.as_ref().is_none_or(|failing_kind| *failing_kind == kind)
            && fault.failure.applies_to(&kind)
            && random.draw_bool(fault.probability);
        *self.failure_counts.entry(kind).or_default() += u64::from(is_failing);
        is_failing.then_some(fault.failure)
    }
}
