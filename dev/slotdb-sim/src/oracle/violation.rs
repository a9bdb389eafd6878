//! Failed checks.

/// The property that a run violated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// P1 and P4: whatever is acknowledged is in the bucket, and stays recoverable.
    Durability,
    /// P1: an intent has one entry, and a refused intent has none.
    ExactlyOnce,
    /// P2 and P5: the slots define one gap-free log, which only grows.
    LogOrder,
    /// P2: every reported verdict is the logged one, and the logged one is the model's. Only route `direct`
    /// is acknowledged without one.
    VerdictAgreement,
    /// A read returns the model's state at the position that it reports.
    SnapshotRead,
    Linearizability,
    /// P3, with monotonic reads.
    ReadYourWrites,
    /// P3: a local read is at most 300 ms stale, and a direct row is folded within a second.
    Freshness,
    /// An acknowledged direct insert creates its row, and precedes every write that starts after its acknowledgement.
    DirectInsertRace,
    /// An acknowledged direct insert enters no later table of the same name, and a watch does not pass a drop.
    DroppedTable,
    /// Log time advances as true time does, and no read returns a row long after its expiry.
    Expiry,
    /// A rule of the application: for example, transfers preserve the total balance.
    ApplicationInvariant,
    /// After the faults end, all work completes.
    Progress,
    /// Deleted values leave the bucket of an idle cluster.
    Erasure,
    /// A read of history is refused only if its position or time is no longer retained.
    Retention,
    /// A node of an earlier release applies nothing that follows a raise of the cluster version.
    Compatibility,
    /// A process panicked, or reported damage in an intact bucket.
    NoCrash,
    /// A mirror's log is a prefix of its primary's, and has every position that is reported as mirrored.
    MirrorPrefix,
    /// A promotion is final: the witness shows it first, and no copy follows it.
    Promotion,
    /// A primary whose mirror is promoted answers no client after an outage, or once it can read the witness.
    OldPrimary,
    /// A promotion that counts as lossless keeps all that clients have seen, and the old primary proves no later read.
    LosslessPromotion,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    pub property: Property,
    pub message: String,
}

pub type CheckResult<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named [`Property`] from the enclosing function.
macro_rules! fail {
    ($property:ident, $($message:tt)+) => {
        return Err($crate::oracle::Violation {
            property: $crate::oracle::Property::$property,
            message: format!($($message)+),
        })
    };
}

/// Calls [`fail`] unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $property:ident, $($message:tt)+) => {
        if !$condition {
            $crate::oracle::fail!($property, $($message)+);
        }
    };
}

pub(crate) use {fail, require};
