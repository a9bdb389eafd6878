//! The kinds of slots, and what each holds.

use serde::{Deserialize, Serialize};

use super::{EncodedBatch, EpochRole, LogHead, ZonalQuorum};
use crate::ids::{EpochId, SlotNumber};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Slot<B = EncodedBatch> {
    /// Only occupies its number.
    Fence,
    /// Starts an epoch where the previous one ended, at `start`.
    Claim {
        header: EpochHeader,
        start: LogHead,
        leader_address: String,
        /// The highest format version of the release that leads the epoch. Releases 0.3.0 and 0.4.0 both write 3.
        format_version: u16,
        /// The epoch that this claim ends. Without one, the claim was sent after its fences and a floor check.
        predecessor: Option<EpochId>,
        /// `None` if the epoch commits in the regional log.
        zonal: Option<ZonalQuorum>,
        role: EpochRole,
        /// With a `predecessor`, the batches up to `start` that may be in no other slot, unchanged.
        /// In formats 1 and 2, the epoch's own first batch, if any.
        batches: Vec<B>,
    },
    Data {
        header: EpochHeader,
        batches: Vec<B>,
    },
    /// Ends the log for good. It is written where a claim would be, and no epoch starts after it.
    Seal(DatabaseSeal),
}

/// The record that a database has been retired. `Display` gives the message for its clients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseSeal {
    /// The URL of the database that replaces this one.
    pub successor: Option<String>,
}

impl std::fmt::Display for DatabaseSeal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.successor {
            Some(successor) => write!(formatter, "the database is sealed; its successor is {successor}"),
            None => formatter.write_str("the database is sealed and has no successor"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHeader {
    /// Detects an object that was copied to another name.
    pub slot_number: SlotNumber,
    pub epoch_id: EpochId,
    #[serde(deserialize_with = "super::cursor::deserialize_window")]
    pub window: u32,
    /// Every slot of this epoch below this number had landed when this one was started. It is 0 until the
    /// leader knows that its claim is valid.
    pub complete_below: SlotNumber,
}

impl EpochHeader {
    /// For a data slot, whether the header alone shows that its epoch's claim is valid.
    pub fn is_epoch_proven(&self) -> bool {
        self.complete_below > self.epoch_id.claim_slot
    }
}

impl<B> Slot<B> {
    pub fn get_header(&self) -> Option<&EpochHeader> {
        match self {
            Self::Fence | Self::Seal(_) => None,
            Self::Claim { header, .. } | Self::Data { header, .. } => Some(header),
        }
    }

    pub fn get_batches(&self) -> &[B] {
        match self {
            Self::Fence | Self::Seal(_) => &[],
            Self::Claim { batches, .. } | Self::Data { batches, .. } => batches,
        }
    }
}
