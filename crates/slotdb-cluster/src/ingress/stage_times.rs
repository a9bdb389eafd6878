//! Times the stages of a sampled write on the node that received it.

use std::collections::VecDeque;

use slotdb_format::time::Instant;
use slotdb_format::write_stage::{StageSample, WriteStage};

use super::pending::Pending;
use crate::Output;
use crate::node::effects::Effects;

/// A write that was forwarded earlier than all of these counts as sent at the oldest.
const MAX_FORWARD_COUNT: usize = 4096;

/// When the latest runs of submissions left for the leader, oldest first.
#[derive(Default)]
pub(super) struct ForwardTimes(VecDeque<Instant>);

impl ForwardTimes {
    pub fn get_latest(&self) -> Instant {
        self.0.back().copied().unwrap_or_default()
    }

    pub fn record_forward(&mut self, now: Instant) {
        if self.0.len() == MAX_FORWARD_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(now);
    }

    /// The entry of `pending` has just been applied.
    pub fn report_stages(&self, now: Instant, pending: &Pending, effects: &mut Effects) {
        let queued_at = pending.renewed_at;
        let sent_at = self.0.get(self.0.partition_point(|sent_at| *sent_at < queued_at)).copied().unwrap_or(now);
        let is_insert = Some(pending.submission.is_insert());
        for (stage, duration) in [
            (WriteStage::Admission, queued_at - pending.received_at),
            (WriteStage::Forwarding, sent_at - queued_at),
            (WriteStage::Remote, now - sent_at),
            (WriteStage::ReceiverTotal, now - pending.received_at),
        ] {
            effects.push(Output::RecordStage(StageSample { stage, is_insert, duration }));
        }
    }
}
