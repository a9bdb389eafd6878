//! The promises, and the result of checking them.

use std::collections::BTreeMap;
use std::fmt;

const MAX_PRINTED_PER_PROMISE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged write survives the loss of every node. An acknowledged insert has its row.
    Durability,
    /// A write has effects at one position only.
    ExactlyOnce,
    /// A position holds one write.
    OneLogOrder,
    /// All verdicts of an intent are equal, including those of `resolve_intent`.
    FinalVerdict,
    /// No id is both acknowledged by the direct path and aborted by a resolver.
    NoAbortAfterAcknowledgement,
    /// A refused, rejected or aborted write has no effect.
    NotApplied,
    /// Every use of a key gets its first verdict, and another payload is an error.
    IdempotencyKey,
    /// A seat is granted only if it is free or expired, and refused only if it is held.
    NoDoubleBooking,
    /// An increment is rejected exactly if it passes a bound.
    CounterBounds,
    /// A write is rejected exactly if another row has its indexed value.
    UniqueIndex,
    /// The first row with a key wins, and a transaction sees its client's unfolded inserts.
    InsertOrder,
    /// A stored insert commits before every drop, creation and index build that starts after its acknowledgement.
    SchemaOrder,
    /// A check of an unfolded row sees every later write, and its keyed retry gets the same verdict.
    UnfoldedCheck,
    /// A scan with a filter and fields, and its count, agree with the whole rows at their position.
    Selection,
    /// Every row fits the schema of its table.
    DeclaredFields,
    /// A subscription keeps its greatest acknowledged position.
    Subscription,
    /// What a read-write transaction read is the state just before its commit.
    Serializability,
    /// A read, over all its pages, is the state at its position.
    Snapshot,
    /// A write or a strong read follows everything that completed before it started.
    Linearizability,
    /// A read includes its client's acknowledged inserts.
    ReadYourWrites,
    /// A client's reads never precede a position that it has written or read.
    MonotonicReads,
    /// A local read follows everything that completed 300 ms before it started.
    LocalStaleness,
    /// A direct row is visible within 1 s of a working leader and store.
    DirectVisibility,
    /// A watch returns each change once and in order.
    Watch,
    /// A watch of several tables has one order, the replaced rows, and each expiry once.
    TableWatch,
    /// An allocation takes available keys, and is rejected exactly if there are too few.
    Allocation,
    /// Every report of a commit has the model's counters, deleted row counts and keys, while its entry is retained.
    Results,
    /// A lookup returns the key's verdict, and finds every verdict that completed before it started.
    KeyLookup,
    /// A read as of a time has the last position with at most that log time.
    AsOfTime,
    /// No position within the retention is refused.
    Retention,
    /// After a purge, no object or cache has an overwritten value.
    Purge,
    /// Log time never decreases and stays near real time, and an expiry is log time plus the TTL.
    LogTime,
    /// A restored backup has every write that was acknowledged before the backup started.
    Backup,
    /// A promotion keeps every mirrored position, `lost-writes` lists the writes after its fork, and the old primary stops.
    Mirror,
    /// The log advances while at least one node runs and reaches the bucket.
    Availability,
    /// No node crashes, and the cluster serves once the faults end.
    Recovery,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// How often each promise was evaluated.
    pub check_counts: BTreeMap<Promise, u64>,
    pub figures: BTreeMap<&'static str, u64>,
    /// The history's own counts.
    pub event_counts: BTreeMap<String, u64>,
}

impl Report {
    pub(super) fn check_promise(&mut self, promise: Promise, is_kept: bool, describe: impl FnOnce() -> String) {
        *self.check_counts.entry(promise).or_default() += 1;
        if !is_kept {
            self.violations.push(Violation { promise, message: describe() });
        }
    }

    pub(super) fn increment_figure(&mut self, name: &'static str) {
        *self.figures.entry(name).or_default() += 1;
    }

    pub(super) fn raise_figure(&mut self, name: &'static str, value: u64) {
        let figure = self.figures.entry(name).or_default();
        *figure = value.max(*figure);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "  figures: {:?}\n  checks: {:?}", self.figures, self.check_counts)?;
        writeln!(formatter, "  events: {:?}", self.event_counts)?;
        for promise in self.check_counts.keys() {
            let violations: Vec<_> = self.violations.iter().filter(|violation| violation.promise == *promise).collect();
            for violation in violations.iter().take(MAX_PRINTED_PER_PROMISE) {
                writeln!(
                    formatter,
                    "  VIOLATION {promise:?} (1 of {}): {:.2000}",
                    violations.len(),
                    violation.message
                )?;
            }
        }
        writeln!(formatter, "  violation_count: {}", self.violations.len())
    }
}
