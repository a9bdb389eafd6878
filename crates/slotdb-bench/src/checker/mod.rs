//! Checks a recorded history against the committed log.
//!
//! `replay` feeds the log through the reference `model` and compares every verdict, effect and
//! read with it. `order` supplies the real-time and session bounds on positions, `visibility`
//! times direct rows, and `clients` holds the checks that need no log.

mod clients;
mod model;
mod order;
mod replay;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use slotdb_format::ids::Position;

pub use replay::Checker;

use crate::history::UnixMicros;

const MAX_EXAMPLES_PER_KIND: usize = 5;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CheckerArgs {
    /// How late an acknowledged order may become visible to other clients.
    #[arg(long, default_value_t = 1000, value_name = "MS")]
    pub visibility_limit_ms: u32,
    /// Largest difference between the clocks of the machines that recorded the history.
    #[arg(long, default_value_t = 100, value_name = "MICROSECONDS")]
    pub clock_tolerance_us: u32,
    /// Accept log entries that write the benchmark's tables but are in no history.
    #[arg(long)]
    pub allow_other_writers: bool,
    /// Count every refused request and unknown outcome as a violation.
    #[arg(long)]
    pub require_success: bool,
}

impl CheckerArgs {
    fn get_clock_tolerance(&self) -> Duration {
        Duration::from_micros(self.clock_tolerance_us.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// P1: an acknowledged write is not in the log.
    LostWrite,
    /// P1: an intent id or an idempotency key took effect twice.
    DuplicateWrite,
    /// P1: the log has a write that was refused, or that no client sent.
    UnexpectedWrite,
    /// P2: a client was told a position or outcome that the log does not have.
    VerdictMismatch,
    /// P2: a logged outcome or effect does not follow from the entries before it.
    WrongDecision,
    /// P2: a read does not match the log at its position.
    WrongRead,
    /// P2, P3: a request was ordered before one that had already completed.
    OrderViolation,
    /// P3: a client did not see its own acknowledged order.
    OwnWriteMissing,
    /// P3: another client saw an acknowledged order too late.
    LateVisibility,
    /// P4: a write was sent and acknowledged while storage was unreachable.
    AcknowledgedInOutage,
    /// P5: the log has a gap, a broken hash chain or a decreasing time.
    BrokenLog,
    DoubleBooking,
    /// A scan of all accounts did not sum to the opening total.
    WrongTotal,
    /// A request failed under `--require-success`.
    FailedRequest,
    /// A node exited without being told to.
    NodeCrash,
}

#[derive(Clone, Debug, Default)]
pub struct Violations {
    pub counts: BTreeMap<ViolationKind, u64>,
    pub examples: Vec<(ViolationKind, String)>,
}

impl Violations {
    pub fn get_total_count(&self) -> u64 {
        self.counts.values().sum()
    }

    pub fn add(&mut self, kind: ViolationKind, description: std::fmt::Arguments<'_>) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND as u64 {
            self.examples.push((kind, description.to_string()));
        }
    }
}

pub struct CheckResult {
    pub violations: Violations,
    pub last_position: Position,
    /// Changes of epoch between the first and the last measured write.
    pub leader_change_count: u64,
    /// For each order and observer: when the order was acknowledged, and how much later the observer saw it.
    pub visibility_delays: Vec<(UnixMicros, Duration)>,
}
