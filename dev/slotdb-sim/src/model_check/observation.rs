//! What a step of a process reads from the oracle's log and the checkpoint.

use std::cell::RefCell;

use slotdb_format::ids::EpochId;
use slotdb_format::log::{LogCursor, LogHead};

use crate::oracle::{CheckResult, CommittedLog};

/// One call of an [`Observer`], with its result.
#[derive(Clone, Debug, Hash)]
pub enum Observation {
    Checkpoint(LogCursor),
    Head(LogHead),
    EpochId(Option<EpochId>),
    IsCommitted(LogHead, bool),
    IsCursorValid(LogCursor, bool),
}

impl Observation {
    pub fn is_true_of(&self, log: &CommittedLog, checkpoint: &LogCursor) -> bool {
        match self {
            Self::Checkpoint(cursor) => cursor == checkpoint,
            Self::Head(head) => log.get_head() == *head,
            Self::EpochId(epoch_id) => log.get_epoch_id() == *epoch_id,
            Self::IsCommitted(head, expected) => log.is_committed(head) == *expected,
            Self::IsCursorValid(cursor, expected) => log.check_cursor(cursor).is_ok() == *expected,
        }
    }
}

/// A process reads shared state only through this, so a step has the same result wherever its observations are true.
pub struct Observer<'a> {
    log: &'a CommittedLog,
    checkpoint: LogCursor,
    observations: Option<&'a RefCell<Vec<Observation>>>,
}

impl<'a> Observer<'a> {
    pub fn new(
        log: &'a CommittedLog,
        checkpoint: LogCursor,
        observations: Option<&'a RefCell<Vec<Observation>>>,
    ) -> Self {
        Self { log, checkpoint, observations }
    }

    fn record_observation(&self, observation: Observation) {
        self.observations.inspect(|observations| observations.borrow_mut().push(observation));
    }

    /// The cursor of the newest published checkpoint.
    pub fn get_checkpoint(&self) -> LogCursor {
        self.record_observation(Observation::Checkpoint(self.checkpoint));
        self.checkpoint
    }

    pub fn get_head(&self) -> LogHead {
        self.record_observation(Observation::Head(self.log.get_head()));
        self.log.get_head()
    }

    pub fn get_epoch_id(&self) -> Option<EpochId> {
        self.record_observation(Observation::EpochId(self.log.get_epoch_id()));
        self.log.get_epoch_id()
    }

    pub fn is_committed(&self, head: &LogHead) -> bool {
        let is_committed = self.log.is_committed(head);
        self.record_observation(Observation::IsCommitted(*head, is_committed));
        is_committed
    }

    pub fn check_cursor(&self, cursor: &LogCursor) -> CheckResult {
        let result = self.log.check_cursor(cursor);
        self.record_observation(Observation::IsCursorValid(*cursor, result.is_ok()));
        result
    }
}
