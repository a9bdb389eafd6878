//! Pauses and kills that strike at a chosen step of the protocol, which random times rarely hit.

use std::time::Duration;

use slotdb_checkpoint::{CHECKPOINT_DIRECTORY, TABLE_DIRECTORY};
use slotdb_format::log::{FENCE_OBJECT, Slot};
use slotdb_format::segment::SEGMENT_DIRECTORY;
use slotdb_format::store::{INBOX_DIRECTORY, ObjectName};

use crate::environment::Command;
use crate::oracle::parse_slot_number;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    PutFence,
    PutClaim,
    PutData,
    PutInbox,
    PutSegment,
    PutTable,
    PutCheckpoint,
    PutFloor,
    GetSlot,
    GetFloor,
    GetOther,
    List,
    Delete,
    PutZonalFence,
    PutZonalData,
    GetZonal,
}

impl CommandKind {
    pub const ZONAL: [Self; 3] = [Self::PutZonalFence, Self::PutZonalData, Self::GetZonal];
    /// Those of a database without zonal buckets or segments.
    pub const ALL: [Self; 12] = [
        Self::PutFence,
        Self::PutClaim,
        Self::PutData,
        Self::PutInbox,
        Self::PutTable,
        Self::PutCheckpoint,
        Self::PutFloor,
        Self::GetSlot,
        Self::GetFloor,
        Self::GetOther,
        Self::List,
        Self::Delete,
    ];

    /// `None` for a write of a small object other than the floor, such as the lease.
    pub fn classify_command(command: &Command) -> Option<Self> {
        let is_floor = |path: &str| path == ObjectName::Floor.to_string();
        let is_zonal = command.get_zonal_bucket_id().is_some();
        Some(match command {
            Command::Put { bytes, .. } if is_zonal && **bytes == *FENCE_OBJECT => Self::PutZonalFence,
            Command::Put { .. } if is_zonal => Self::PutZonalData,
            Command::Get { .. } if is_zonal => Self::GetZonal,
            Command::Put { path, bytes, .. } => match parse_slot_number(path) {
                Some(slot_number) => match Slot::decode(slot_number, bytes).ok()? {
                    Slot::Fence => Self::PutFence,
                    Slot::Claim { .. } | Slot::Seal(_) => Self::PutClaim,
                    Slot::Data { .. } => Self::PutData,
                },
                None if path.starts_with(INBOX_DIRECTORY) => Self::PutInbox,
                None if path.starts_with(SEGMENT_DIRECTORY) => Self::PutSegment,
                None if path.starts_with(TABLE_DIRECTORY) => Self::PutTable,
                None if path.starts_with(CHECKPOINT_DIRECTORY) => Self::PutCheckpoint,
                None => is_floor(path).then_some(Self::PutFloor)?,
            },
            Command::Get { path, .. } if parse_slot_number(path).is_some() => Self::GetSlot,
            Command::Get { path, .. } if is_floor(path) => Self::GetFloor,
            Command::Get { .. } => Self::GetOther,
            Command::List { .. } => Self::List,
            Command::Delete { .. } => Self::Delete,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// The node stops before the command leaves it, and sends it on resuming.
    PauseBefore,
    /// The command takes effect while the node is stopped.
    PauseAfter,
    /// The command takes effect after the node has died.
    Kill,
}

/// Interrupts, for `duration`, the next node that sends a command of `kind`.
#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    pub kind: CommandKind,
    pub interruption: Interruption,
    pub duration: Duration,
}
