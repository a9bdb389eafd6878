//! What a node of a primary asks of its driver for the mirror, whose bucket only the driver can reach.
use bytes::Bytes;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{DatabaseSeal, LogCursor, SealedBatch};
use slotdb_format::model::MirrorSetting;
use slotdb_format::segment::SegmentName;
use slotdb_format::stored::witness::{WitnessLocation, WitnessReading};
use slotdb_format::time::Instant;
use slotdb_format::wire::MirrorProgress;

use crate::OperationId;

pub enum MirrorOutput {
    /// Answer it with [`MirrorInput::Witness`].
    ReadWitness {
        setting: MirrorSetting,
        location: WitnessLocation,
        sent_at: Instant,
    },
    /// Start the copy task, in place of any other, and give its reports as [`MirrorInput::Progress`].
    StartCopy {
        setting: MirrorSetting,
        /// The last that this node has heard of the mirror's log.
        cursor: Option<Box<LogCursor>>,
        /// The end of this node's log.
        position: Position,
    },
    /// Committed batches for the running copy task. The slot that holds them proves the mirror current at `sent_at`.
    Copy {
        batches: Vec<SealedBatch>,
        sent_at: Instant,
    },
    /// The running copy task must prove the mirror current at `sent_at`, without a slot.
    Probe {
        sent_at: Instant,
    },
    /// Store a segment in the mirror, in one attempt. Answer it with [`crate::Input::Store`].
    PutSegment {
        setting: MirrorSetting,
        operation_id: OperationId,
        name: SegmentName,
        object: Bytes,
    },
    /// The mirror of the running copy task has this segment.
    AddSegment(SegmentName),
    /// The databases whose clients this node serves besides those of its own.
    AcceptDatabases(Vec<DatabaseId>),
    StopCopy,
    /// Raise [`slotdb_format::stored::witness::Witness::revoked_revision`] in the third bucket to that of the setting.
    /// Report a success as [`MirrorInput::Revoked`].
    Revoke(MirrorSetting),
    /// Promote the mirror that this node serves, unless that could lose a write. Answer it with [`MirrorInput::PromotionEnded`].
    Promote(MirrorSetting),
    /// The mirror has been promoted. Seal this database's log, and retry until that succeeds.
    SealLog(DatabaseSeal),
}

pub enum MirrorInput {
    Witness { mirror_id: DatabaseId, location: WitnessLocation, sent_at: Instant, reading: WitnessReading },
    Progress(Box<MirrorProgress>),
    Revoked { mirror_id: DatabaseId, revision: u64 },
    PromotionEnded,
}
