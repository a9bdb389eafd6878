//! Fault rules and their evaluation.
//!
//! Rules are evaluated in the order added. `Delay` and `IgnoreCreateOnly` combine with any other
//! rule. Of the remaining kinds, only the first that fires affects a request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::{Operation, RequestSummary};
use crate::EmulatorError;

const MAX_FAULTS: usize = 10_000;
const MAX_DELAY_MS: u64 = 3_600_000;

/// What happens to a selected request.
///
/// `Conflict`, `LostReply`, `ErrorAfterApply`, `LateApply`, `Hold` and `IgnoreCreateOnly` select
/// only object writes unless the fault names an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Status 500; the request is not applied.
    InternalError,
    /// Status 503; the request is not applied.
    SlowDown,
    /// Status 409; the request is not applied.
    Conflict,
    /// The request is applied, then the connection closes without a response.
    LostReply,
    /// The request is applied, then answered with status 500.
    ErrorAfterApply,
    /// The request starts `delay_ms` after its client disconnects or the fault is removed.
    LateApply { delay_ms: u64 },
    /// The request starts when the fault is removed, even if its client has disconnected.
    Hold,
    /// The request starts `delay_ms` late.
    Delay { delay_ms: u64 },
    /// Outage: the connection closes at once; the request is not applied.
    Refuse,
    /// Outage: no response; the request is not applied. Removing the fault closes the connection.
    Hang,
    /// `If-None-Match: *` is ignored, so a create overwrites an existing object.
    IgnoreCreateOnly,
}

/// A fault rule. A request is selected if it satisfies every filter that is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The access key id in the request's `Authorization` header.
    pub client: Option<String>,
    pub bucket: Option<String>,
    /// A substring of the object key, of the LIST prefix, or of any key of a bulk delete.
    pub key_substring: Option<String>,
    pub operation: Option<Operation>,
    /// Probability that the rule fires on a selected request; 1 if unset.
    pub probability: Option<f64>,
    /// Maximum number of times that the rule fires; unlimited if unset.
    pub count: Option<u64>,
}

impl Fault {
    pub fn new(kind: FaultKind) -> Self {
        Self { kind, client: None, bucket: None, key_substring: None, operation: None, probability: None, count: None }
    }

    pub fn with_client(mut self, access_key_id: impl Into<String>) -> Self {
        self.client = Some(access_key_id.into());
        self
    }

    pub fn with_bucket(mut self, bucket: impl Into<String>) -> Self {
        self.bucket = Some(bucket.into());
        self
    }

    pub fn with_key_substring(mut self, substring: impl Into<String>) -> Self {
        self.key_substring = Some(substring.into());
        self
    }

    pub fn with_operation(mut self, operation: Operation) -> Self {
        self.operation = Some(operation);
        self
    }

    pub fn with_probability(mut self, probability: f64) -> Self {
        self.probability = Some(probability);
        self
    }

    pub fn with_count(mut self, count: u64) -> Self {
        self.count = Some(count);
        self
    }

    pub(crate) fn validate_parameters(&self) -> Result<(), EmulatorError> {
        let message = match (self.probability, self.kind) {
            (Some(probability), _) if !(0.0..=1.0).contains(&probability) => {
                format!("probability {probability} is outside the range 0 to 1")
            }
            (_, FaultKind::Delay { delay_ms } | FaultKind::LateApply { delay_ms }) if delay_ms > MAX_DELAY_MS => {
                format!("delay_ms {delay_ms} exceeds the limit of {MAX_DELAY_MS}")
            }
            _ => return Ok(()),
        };
        Err(EmulatorError::InvalidFault(message))
    }

    fn selects_request(&self, &RequestSummary { operation, client, bucket, keys, .. }: &RequestSummary) -> bool {
        use FaultKind::{Delay, Hang, InternalError, Refuse, SlowDown};
        let selects_operation = match (self.operation, self.kind) {
            (Some(expected), _) => expected == operation,
            (None, InternalError | SlowDown | Delay { .. } | Refuse | Hang) => true,
            (None, _) => operation.is_object_write(),
        };
        selects_operation
            && self.client.as_ref().is_none_or(|expected| expected == client)
            && self.bucket.as_ref().is_none_or(|expected| expected == bucket)
            && self.key_substring.as_ref().is_none_or(|substring| keys.iter().any(|key| key.contains(substring)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FaultId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultStatus {
    /// Requests on which the rule has fired.
    pub injected_count: u64,
    /// Requests that `Hold`, `Hang` or `LateApply` currently blocks.
    pub blocked_count: u64,
}

/// The combined effect of all rules on one request.
#[derive(Default)]
pub struct FaultPlan {
    pub delay: Duration,
    pub ignores_create_only: bool,
    pub outcome: Option<Injection>,
}

pub struct Injection {
    pub kind: FaultKind,
    gate: Arc<Gate>,
}

impl Injection {
    /// Blocks until the fault is removed or `event` completes.
    pub async fn wait_for_release_or(&self, event: impl Future<Output = ()>) {
        self.gate.blocked_count.fetch_add(1, Ordering::Relaxed);
        self.gate.released.run_until_cancelled(event).await;
        self.gate.blocked_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct Gate {
    released: CancellationToken,
    blocked_count: AtomicU64,
}

struct Rule {
    fault: Fault,
    injected_count: u64,
    gate: Arc<Gate>,
}

impl Drop for Rule {
    fn drop(&mut self) {
        self.gate.released.cancel();
    }
}

pub struct FaultTable(Mutex<TableState>);

struct TableState {
    rules: BTreeMap<FaultId, Rule>,
    last_id: u64,
    random: StdRng,
}

impl FaultTable {
    pub fn new(seed: u64) -> Self {
        // The inverted seed keeps this sequence independent of the latency samples.
        Self(Mutex::new(TableState { rules: BTreeMap::new(), last_id: 0, random: StdRng::seed_from_u64(!seed) }))
    }

    pub fn add_fault(&self, fault: Fault) -> Result<FaultId, EmulatorError> {
        fault.validate_parameters()?;
        let mut state = self.0.lock();
        if state.rules.len() >= MAX_FAULTS {
            return Err(EmulatorError::InvalidFault(format!("the limit of {MAX_FAULTS} faults is reached")));
        }
        state.last_id += 1;
        let id = FaultId(state.last_id);
        state.rules.insert(id, Rule { fault, injected_count: 0, gate: Arc::default() });
        Ok(id)
    }

    pub fn remove_fault(&self, id: FaultId) -> Result<(), EmulatorError> {
        self.0.lock().rules.remove(&id).map(drop).ok_or(EmulatorError::UnknownFault(id))
    }

    pub fn clear_faults(&self) {
        self.0.lock().rules.clear();
    }

    pub fn get_status(&self, id: FaultId) -> Result<FaultStatus, EmulatorError> {
        let state = self.0.lock();
        let rule = state.rules.get(&id).ok_or(EmulatorError::UnknownFault(id))?;
        Ok(FaultStatus {
            injected_count: rule.injected_count,
            blocked_count: rule.gate.blocked_count.load(Ordering::Relaxed),
        })
    }

    pub fn plan_request(&self, request: &RequestSummary) -> FaultPlan {
        let mut plan = FaultPlan::default();
        let TableState { rules, random, .. } = &mut *self.0.lock();
        for rule in rules.values_mut() {
            let fault = &rule.fault;
            let combines = matches!(fault.kind, FaultKind::Delay { .. } | FaultKind::IgnoreCreateOnly);
            let fires = (combines || plan.outcome.is_none())
                && fault.count.is_none_or(|count| rule.injected_count < count)
                && fault.selects_request(request)
                && fault.probability.is_none_or(|probability| random.random_bool(probability));
            if !fires {
                continue;
            }
            rule.injected_count += 1;
            match fault.kind {
                FaultKind::Delay { delay_ms } => plan.delay += Duration::from_millis(delay_ms),
                FaultKind::IgnoreCreateOnly => plan.ignores_create_only = true,
                kind => plan.outcome = Some(Injection { kind, gate: rule.gate.clone() }),
            }
        }
        plan
    }
}
