//! A node whose database is deleted and replaced in its prefix while the node is interrupted: rule I5 of the mirror's design.
//!
//! It assumes what the rule does: the node notices an interruption that is long enough for the replacement, and no PUT is in
//! flight during one. The GET of the database id may be delayed for any time, both before and after it takes effect.

use super::search::{Counterexample, Model, search_states};
use crate::oracle::{CheckResult, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum GuardBug {
    /// The node does not notice this kind of interruption.
    Ignore(Interruption),
    /// The answer to a GET that was sent before the last interruption ends the check.
    TrustEarlierRead,
    /// An absent object `database` ends the check.
    TrustMissingId,
    /// A PUT passes the guard once, and not at each of its attempts.
    CheckOnlyFirstAttempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Interruption {
    Pause,
    /// Every request fails, or is throttled.
    FailedRequests,
    /// Every write does, and reads succeed.
    FailedWrites,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Prefix {
    #[default]
    Own,
    Empty,
    Replaced,
}

#[derive(Clone, Copy, Debug, Hash)]
struct IdRead {
    /// `None` until the GET has taken effect.
    result: Option<Prefix>,
    precedes_interruption: bool,
}

#[derive(Clone, Debug, Default, Hash)]
struct State {
    bug: Option<GuardBug>,
    prefix: Prefix,
    interruption: Option<Interruption>,
    needs_check: bool,
    read: Option<IdRead>,
    /// A PUT has failed after it had passed the guard, and will be attempted again.
    has_retry: bool,
    is_stopped: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Interrupt(Interruption),
    Resume,
    ChangePrefix(Prefix),
    SendRead,
    ExecuteRead,
    ReceiveRead,
    FailWrite,
    LandWrite,
}

impl Model for State {
    type Bounds = ();
    type Step = Step;

    fn list_steps(&self, (): &()) -> Vec<Step> {
        let is_running = self.interruption.is_none() && !self.is_stopped;
        let may_read = is_running || self.interruption == Some(Interruption::FailedWrites);
        let skips_check = self.has_retry && self.bug == Some(GuardBug::CheckOnlyFirstAttempt);
        let result = self.read.map(|read| read.result);
        let steps = [
            (is_running, Step::Interrupt(Interruption::Pause)),
            (is_running, Step::Interrupt(Interruption::FailedRequests)),
            (is_running, Step::Interrupt(Interruption::FailedWrites)),
            (self.interruption.is_some(), Step::Resume),
            (self.interruption.is_some() && self.prefix == Prefix::Own, Step::ChangePrefix(Prefix::Empty)),
            (self.prefix == Prefix::Empty, Step::ChangePrefix(Prefix::Replaced)),
            (may_read && self.needs_check && result.is_none(), Step::SendRead),
            (result == Some(None), Step::ExecuteRead),
            (may_read && result.flatten().is_some(), Step::ReceiveRead),
            (is_running && !self.needs_check, Step::FailWrite),
            (is_running && (!self.needs_check || skips_check), Step::LandWrite),
        ];
        steps.into_iter().filter_map(|(is_enabled, step)| is_enabled.then_some(step)).collect()
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::Interrupt(interruption) => self.interruption = Some(interruption),
            Step::Resume => {
                self.needs_check |= self.interruption.take().map(GuardBug::Ignore) != self.bug;
                self.read.iter_mut().for_each(|read| read.precedes_interruption = true);
            }
            Step::ChangePrefix(prefix) => self.prefix = prefix,
            Step::SendRead => self.read = Some(IdRead { result: None, precedes_interruption: false }),
            Step::ExecuteRead => self.read = self.read.map(|read| IdRead { result: Some(self.prefix), ..read }),
            Step::ReceiveRead => {
                let IdRead { result, precedes_interruption } = self.read.take().expect("the step needs a read");
                let is_own = result == Some(Prefix::Own)
                    || result == Some(Prefix::Empty) && self.bug == Some(GuardBug::TrustMissingId);
                let is_recent = !precedes_interruption || self.bug == Some(GuardBug::TrustEarlierRead);
                self.needs_check &= !(is_own && is_recent);
                self.is_stopped |= result == Some(Prefix::Replaced);
            }
            Step::FailWrite => self.has_retry = true,
            Step::LandWrite => {
                require!(
                    self.prefix == Prefix::Own,
                    Durability,
                    "the node writes to a prefix that is {:?}",
                    self.prefix
                );
                self.has_retry = false;
            }
        }
        Ok(())
    }

    fn describe_step(&self, step: Step) -> String {
        format!("{step:?}")
    }
}

/// Searches any number of interruptions. Returns whether the node has found another database and stopped in some execution.
pub fn check_prefix_model(bug: Option<GuardBug>) -> Result<bool, Counterexample> {
    let mut has_stopped = false;
    search_states(State { bug, ..State::default() }, &(), |state| has_stopped |= state.is_stopped)?;
    Ok(has_stopped)
}
