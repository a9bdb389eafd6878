//! Points in the log from which reading can resume, and the floor below which it cannot.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::role::StoredEpochKind;
use super::{BatchHeader, EpochRole, LogHead, Slot, ZonalQuorum};
use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use crate::ids::{CheckpointNumber, EpochId, Position, SlotNumber};
use crate::limits::MAX_WINDOW;

/// A committed prefix and the slot from which the rest of the log is read. The default is the
/// start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogCursor {
    pub head: LogHead,
    /// Every lower slot has landed, and none holds a committed batch past `head`.
    #[serde(deserialize_with = "deserialize_resume_slot")]
    pub resume_slot: SlotNumber,
    /// The window of the last epoch claimed below `resume_slot`; 0 before the first epoch.
    #[serde(deserialize_with = "deserialize_window")]
    pub window: u32,
    /// That epoch. `None` before the first epoch, and if its claim has format 1 or 2.
    pub epoch: Option<LiveEpoch>,
}

/// A reader and a takeover send requests for each slot of a window.
pub(super) fn deserialize_window<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    let window = Some(u32::deserialize(deserializer)?).filter(|window| *window <= MAX_WINDOW);
    window.ok_or_else(|| serde::de::Error::custom(format_args!("a window exceeds {MAX_WINDOW} slots")))
}

/// A takeover needs distinct numbers for the slots after it.
fn deserialize_resume_slot<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<SlotNumber, D::Error> {
    let slot_number = Some(SlotNumber::deserialize(deserializer)?).filter(|slot_number| slot_number.0 < 1 << 63);
    slot_number.ok_or_else(|| serde::de::Error::custom("a resume slot has over 63 bits"))
}

impl LogCursor {
    /// That of the last valid claim below `resume_slot`.
    pub fn get_role(&self) -> EpochRole {
        self.epoch.map(|epoch| epoch.role).unwrap_or_default()
    }

    /// The format version of the last valid claim below `resume_slot`, with 2 for formats 1 and 2.
    /// `None` before the first epoch.
    pub fn get_claim_format_version(&self) -> Option<u16> {
        self.epoch.map(|epoch| epoch.format_version).or((self.window > 0).then_some(2))
    }
}

/// The epoch of the last valid claim below a cursor's resume slot. It outlives that claim's slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredEpoch", into = "StoredEpoch")]
pub struct LiveEpoch {
    pub id: EpochId,
    pub format_version: u16,
    pub zonal: Option<ZonalQuorum>,
    pub role: EpochRole,
    /// The end of the log in the slots below the resume slot. The cursor's head may be ahead of it.
    pub resume_head: LogHead,
    /// The zonal slot that introduced the batch that ends at `resume_head`, if that is a zonal batch of this epoch.
    pub resume_zonal_slot: Option<SlotNumber>,
}

type StoredEpoch = (EpochId, u16, StoredEpochKind, LogHead, Option<SlotNumber>);

impl From<StoredEpoch> for LiveEpoch {
    fn from((id, format_version, kind, resume_head, resume_zonal_slot): StoredEpoch) -> Self {
        let (zonal, role) = kind.into_parts();
        Self { id, format_version, zonal, role, resume_head, resume_zonal_slot }
    }
}

impl From<LiveEpoch> for StoredEpoch {
    fn from(LiveEpoch { id, format_version, zonal, role, resume_head, resume_zonal_slot }: LiveEpoch) -> Self {
        (id, format_version, StoredEpochKind::new(zonal, role), resume_head, resume_zonal_slot)
    }
}

impl LiveEpoch {
    /// The epoch of `claim`, with the resume slot just after it. `None` for another slot or a claim of format 1 or 2.
    pub fn from_claim(claim: &Slot) -> Option<Self> {
        match *claim {
            Slot::Claim { header, start, format_version: format_version @ 3.., zonal, role, .. } => {
                let mut epoch = Self {
                    id: header.epoch_id,
                    format_version,
                    zonal,
                    role,
                    resume_head: start,
                    resume_zonal_slot: None,
                };
                claim.get_batches().iter().for_each(|batch| epoch.pass_batch(&batch.header));
                Some(epoch)
            }
            _ => None,
        }
    }

    /// Records that the resume slot has passed a slot with the committed `batch`.
    pub fn pass_batch(&mut self, batch: &BatchHeader) {
        if batch.head.position > self.resume_head.position {
            (self.resume_head, self.resume_zonal_slot) = (batch.head, batch.zonal_slot);
        }
    }
}

/// The `floor` object. An absent object means the default. It is only replaced with `If-Match`,
/// and no field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floor {
    /// Lower slots may have been deleted, and may be strays from a stale process.
    pub slot: SlotNumber,
    /// The position of the newest published checkpoint, whose resume slot is at least `slot`.
    pub checkpoint_position: Position,
    /// The number of that checkpoint; 0 if there is none.
    pub checkpoint_number: CheckpointNumber,
}

impl Floor {
    pub fn encode(&self) -> Bytes {
        encode_object(ObjectKind::Floor, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::Floor, bytes)
    }
}
