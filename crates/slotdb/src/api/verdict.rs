//! The verdicts of writes and of idempotency keys.

use crate::{FailedCheck, IntentId, Key, MutationResult, Outcome, Position, Result};

/// What the log decided. It is durable and final.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a transaction may be rejected"]
pub struct Verdict {
    pub intent_id: IntentId,
    /// For a repeated idempotency key, the position of its first use.
    pub position: Position,
    /// [`Outcome::Invalid`] appears only when resolving; other calls return it as an error.
    pub outcome: Outcome,
    /// One for each increment and allocation of a committed transaction, in order. A retry or a resolve
    /// gets none once the transaction has left the retained history.
    pub results: Vec<MutationResult>,
    /// The commit had results, which a purge, a restore or the retention has since removed.
    pub are_results_lost: bool,
}

impl Verdict {
    pub fn is_committed(&self) -> bool {
        self.outcome == Outcome::Committed
    }

    pub fn get_failed_check(&self) -> Option<&FailedCheck> {
        match &self.outcome {
            Outcome::Rejected(failed_check) => Some(failed_check),
            _ => None,
        }
    }

    /// The first integer result: the value after an increment, or the number of rows that a range deletion removed.
    pub fn get_counter(&self) -> Option<i64> {
        self.results
            .iter()
            .find_map(|result| if let MutationResult::Counter(value) = result { Some(*value) } else { None })
    }

    /// The keys of the transaction's first allocation.
    pub fn get_allocated_keys(&self) -> Option<&[Key]> {
        self.results
            .iter()
            .find_map(|result| if let MutationResult::Keys(keys) = result { Some(&keys[..]) } else { None })
    }

    pub(super) fn check_valid(self) -> Result<Self> {
        match self.outcome {
            Outcome::Invalid(error) => Err(error.into()),
            _ => Ok(self),
        }
    }
}

/// The verdict that an idempotency key has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyVerdict {
    /// The position of the key's first use.
    pub position: Position,
    pub outcome: Outcome,
    /// As [`Verdict::results`].
    pub results: Vec<MutationResult>,
    /// As [`Verdict::are_results_lost`].
    pub are_results_lost: bool,
}

impl KeyVerdict {
    pub fn is_committed(&self) -> bool {
        self.outcome == Outcome::Committed
    }
}

impl From<Verdict> for KeyVerdict {
    fn from(Verdict { position, outcome, results, are_results_lost, .. }: Verdict) -> Self {
        Self { position, outcome, results, are_results_lost }
    }
}
