//! Checks a recorded history against the committed log, in parallel and without holding either in memory.
//!
//! 1. `intents` indexes which intent ids the clients recorded and which the log has.
//! 2. `join` pairs each log entry with its client's record and compares the verdicts. An order depends on
//!    no other write, so it is decided there. Every other write goes to the file of its `shards` partition.
//! 3. `replay` feeds each shard through the reference `model`, and `pages` compares the reads with the sums.
//!
//! `watches` compares each delivery with its shard's entries, `visibility` times direct rows, and `clients` holds the checks that need no log.

mod clients;
mod intents;
mod join;
mod model;
mod pages;
mod replay;
mod shards;
mod stadium;
#[cfg(test)]
mod tests;
mod visibility;
mod watches;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use slotdb_format::ids::Position;

use self::intents::{LogIndex, RecordedIntents};
use self::join::Join;
use self::pages::ExpectedPages;
use self::replay::{Replay, replay_shard};
use self::shards::Shards;
use self::visibility::Visibility;
pub use self::watches::WatchResult;
use crate::archive::Archive;
use crate::history::{History, TableNames, Timing};
use crate::report::Distribution;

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
    /// A watch omitted, repeated, reordered or altered a change of the log.
    WrongWatch,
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
    /// The neighbour got an answer that its own writes rule out.
    WrongNeighbourAnswer,
    /// A promoted mirror is not the log's state at its fork, or `lost-writes` does not list exactly the later verdicts.
    WrongPromotion,
    /// A primary has acknowledged a write although it had to stop for its promoted mirror.
    AcknowledgedAfterPromotion,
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

    pub fn merge(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(kind, count)| *self.counts.entry(kind).or_default() += count);
        for (kind, description) in other.examples {
            if self.examples.iter().filter(|example| example.0 == kind).count() < MAX_EXAMPLES_PER_KIND {
                self.examples.push((kind, description));
            }
        }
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
    /// For each measured order: from its acknowledgement until the last observer saw it.
    pub visibility_delays: Distribution,
    pub watches: WatchResult,
}

/// Checks `history` against the log in `archive`. The shards' files are made in `scratch_directory` and removed.
pub fn check_history(
    history: &History,
    archive: &Archive,
    args: CheckerArgs,
    scratch_directory: &Path,
) -> anyhow::Result<CheckResult> {
    let names = TableNames::new(history.get_table_prefix());
    let (recorded, log) = rayon::join(|| RecordedIntents::load(history), || LogIndex::load(archive, &names));
    let (mut recorded, mut log) = (recorded?, log?);
    let mut violations = std::mem::take(&mut recorded.violations);
    violations.merge(std::mem::take(&mut log.violations));
    clients::check_read_records(history, &args, &mut violations);

    let shards = Shards::create(scratch_directory, &recorded.transaction_counts)?;
    let pages = ExpectedPages::new(history, &args, &log);
    let visibility = Visibility::new(history, &args);
    let join = Join {
        history,
        archive,
        args,
        names: &names,
        recorded: &recorded,
        log: &log,
        pages: &pages,
        shards: &shards,
        visibility: &visibility,
    };
    let joined = join.check_entries()?;
    violations.merge(joined.violations);

    let mut digests = joined.page_digests;
    let page_indexes = pages.group_by_shard(&shards);
    let mut watch_groups = vec![Vec::new(); shards.get_count()];
    history.watches.iter().for_each(|watch| watch_groups[shards.locate_event(watch.event_id)].push(watch));
    let replays = page_indexes.par_iter().enumerate().map(|(shard_index, page_indexes)| {
        let (replay, records) = (Replay::new(&names, history.get_indexes()), shards.take_records(shard_index)?);
        Ok(replay_shard(replay, records, &pages, page_indexes, &watch_groups[shard_index], log.last_position))
    });
    let mut watches = WatchResult::default();
    for shard in replays.collect::<anyhow::Result<Vec<_>>>()? {
        violations.merge(shard.violations);
        watches.merge(shard.watches);
        shard.page_digests.into_iter().for_each(|(page_index, digest)| digests[page_index] += digest);
    }
    pages.check_digests(&digests, log.last_position, &mut violations);

    let leader_change_count = joined.measured_positions.map_or(0, |[first, last]| {
        log.epoch_starts.iter().filter(|&&start| first < start && start <= last).count() as u64
    });
    Ok(CheckResult {
        violations,
        last_position: log.last_position,
        leader_change_count,
        visibility_delays: joined.visibility_delays,
        watches,
    })
}

/// What any client had been told before a request started: the bound of a write and of a `strong` read.
fn get_real_time_bound(history: &History, args: &CheckerArgs, timing: &Timing, seen_position: Position) -> Position {
    history.frontier.get_position_before(timing.started_at, args.get_clock_tolerance()).max(seen_position)
}
