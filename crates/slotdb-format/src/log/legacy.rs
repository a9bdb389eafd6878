//! The slots and cursors of formats 1 and 2.

use serde::Deserialize;

use super::{BatchHeader, DatabaseSeal, EpochHeader, LogCursor, LogHead, RunningHash, Slot};
use crate::ids::{EpochId, Position, SlotNumber};
use crate::time::Instant;

/// A slot of format 1 or 2.
#[derive(Deserialize)]
pub(super) enum Format2Slot {
    Fence,
    Claim { header: Format2Header, start: LogHead, leader_address: String, batches: Vec<Format2Descriptor> },
    Data { header: Format2Header, batches: Vec<Format2Descriptor> },
    Seal(DatabaseSeal),
}

/// A time for elections followed the header.
type Format2Header = (EpochHeader, Instant);

#[derive(Deserialize)]
pub(super) struct Format2Descriptor {
    epoch_id: EpochId,
    previous_position: Position,
    previous_hash: RunningHash,
    uncompressed_bytes: u32,
    head: LogHead,
    payload_length: usize,
}

impl Format2Slot {
    /// `format_version` is that of the slot's envelope.
    pub fn convert(self, format_version: u16) -> Slot<(BatchHeader, usize)> {
        let convert_batches = |batches: Vec<Format2Descriptor>| batches.into_iter().map(Into::into).collect();
        match self {
            Self::Fence => Slot::Fence,
            Self::Claim { header: (header, _), start, leader_address, batches } => {
                let batches = convert_batches(batches);
                Slot::Claim {
                    header,
                    start,
                    leader_address,
                    format_version,
                    predecessor: None,
                    zonal: None,
                    role: Default::default(),
                    batches,
                }
            }
            Self::Data { header: (header, _), batches } => Slot::Data { header, batches: convert_batches(batches) },
            Self::Seal(seal) => Slot::Seal(seal),
        }
    }
}

impl From<Format2Descriptor> for (BatchHeader, usize) {
    fn from(descriptor: Format2Descriptor) -> Self {
        let Format2Descriptor { epoch_id, previous_position, previous_hash, uncompressed_bytes, head, payload_length } =
            descriptor;
        let header =
            BatchHeader { epoch_id, previous_position, previous_hash, uncompressed_bytes, head, zonal_slot: None };
        (header, payload_length)
    }
}

/// A cursor that names no epoch, as formats 1 and 2 store it.
#[derive(Deserialize)]
pub struct Format2Cursor {
    head: LogHead,
    resume_slot: SlotNumber,
    window: u32,
}

impl From<Format2Cursor> for LogCursor {
    fn from(Format2Cursor { head, resume_slot, window }: Format2Cursor) -> Self {
        Self { head, resume_slot, window, epoch: None }
    }
}
