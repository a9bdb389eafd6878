//! The stages between a write's arrival and its verdict, which nodes time for a sample of the log's entries.

use std::time::Duration;

use crate::ids::Position;

const SAMPLE_INTERVAL: u64 = 32;

/// The leader and the receiving node time the same entries.
#[inline]
pub fn is_sampled(position: Position) -> bool {
    position.0.is_multiple_of(SAMPLE_INTERVAL)
}

/// `docs/operations/monitoring.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStage {
    InputQueue,
    Admission,
    Forwarding,
    Remote,
    ReceiverTotal,
    OutputQueue,
    LeaderRoundTrip,
    Sequencing,
    Load,
    SlotWait,
    SlotStart,
    Commit,
    LeaderTotal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StageSample {
    pub stage: WriteStage,
    /// `None` for a stage that is timed for a whole message or batch.
    pub is_insert: Option<bool>,
    pub duration: Duration,
}

impl WriteStage {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::InputQueue => "input_queue",
            Self::Admission => "admission",
            Self::Forwarding => "forwarding",
            Self::Remote => "remote",
            Self::ReceiverTotal => "receiver_total",
            Self::OutputQueue => "output_queue",
            Self::LeaderRoundTrip => "leader_round_trip",
            Self::Sequencing => "sequencing",
            Self::Load => "load",
            Self::SlotWait => "slot_wait",
            Self::SlotStart => "slot_start",
            Self::Commit => "commit",
            Self::LeaderTotal => "leader_total",
        }
    }

    /// A sample for a whole message or batch.
    pub fn create_sample(self, duration: Duration) -> StageSample {
        StageSample { stage: self, is_insert: None, duration }
    }
}
