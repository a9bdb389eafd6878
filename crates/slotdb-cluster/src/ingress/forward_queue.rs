//! The submissions that leave for the leader next. No group mixes small and large ones, so that a link can send the
//! large ones between its other messages.

use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};

use crate::inbox::SubmissionQueue;

#[derive(Default)]
pub(super) struct ForwardQueue {
    small: SubmissionQueue,
    large: SubmissionQueue,
}

impl ForwardQueue {
    pub fn push(&mut self, submission: EncodedSubmission) {
        if submission.is_large() { &mut self.large } else { &mut self.small }.push(submission);
    }

    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    pub fn take_group(&mut self) -> Option<SubmissionGroup> {
        self.small.take_group().or_else(|| self.large.take_group())
    }
}
