//! One node: a replica of the state, its clients' requests, and its role as leader or follower.
//!
//! The node that receives a request keeps it until the verdict appears in the log that it applies.
//! That one path serves forwarded, queued and retried intents alike, so leaders never reply to
//! submissions, and a change of leader only means sending them again.

mod clock;
mod credit_control;
mod election;
mod follower;
mod inbox;
mod ingress;
mod leader;
mod mirror;
mod node;
mod placement;
mod reads;
mod replica;
#[cfg(test)]
mod tests;
mod watches;
pub mod wire;

pub use ingress::inline_budget::SegmentPolicy;
pub use ingress::segment_writer::{SegmentJob, SegmentResult};
pub use ingress::write_runs::{CommittedRun, ReceivedSubmission};
pub use mirror::gate::require_released;
pub use mirror::io::{MirrorInput, MirrorOutput};
pub use node::Node;
pub use node::config::{NodeConfig, NodeTuning};
pub use node::io::{CloseCause, Input, OperationId, Output, PeerLink};
pub use node::older_format::OlderFormat;
pub use reads::client_clock::ClientClock;
pub use reads::read_job::{ReadJob, ReadOutcome, ReadRetry};
pub use reads::read_view::{LocalSnapshot, ReadView};
pub use reads::verdict_job::{RepeatedVerdict, VerdictJob};
pub use replica::decode_job::{DecodeJob, DecodeResult};
pub use watches::update::WatchUpdate;
pub use watches::{PageKind, WatchHub, WatchSink};
