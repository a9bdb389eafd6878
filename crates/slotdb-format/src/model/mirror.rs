//! A database's mirror in another bucket: its setting, and how far it has followed.
use serde::{Deserialize, Serialize};

use super::InvalidInput;
use crate::ids::{DatabaseId, Position};
use crate::stored::witness::WitnessLocation;
use crate::time::Timestamp;

/// A seal names the URL, and must fit in a handshake message.
const MAX_URL_BYTES: usize = 2048;
/// A healthy mirror is a few hundred ms behind, so a lower limit would stop writes.
const MIN_LAG_LIMIT_MS: u64 = 1000;

/// Part of the catalog, and so of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorSetting {
    /// Its endpoint and credentials are each node's own settings.
    pub url: String,
    /// The id of the database at `url`, which differs from the primary's.
    pub mirror_id: DatabaseId,
    /// Nodes accept no write while the mirror lacks a commit of this age.
    pub max_lag_ms: Option<u64>,
    /// A prefix in a third bucket with a second witness. A promotion must raise both, so a node needs only one.
    pub witness_url: Option<String>,
    pub primary_id: DatabaseId,
    pub mode: MirrorMode,
    /// The leader changes `mode` as the mirror fails and returns, and the mirror's nodes promote it if the primary fails.
    /// It needs `witness_url`.
    pub is_automatic: bool,
    /// 0 for a new mirror. A change is valid only if it adds 1, so it follows the setting that its sender has read.
    pub revision: u64,
}

/// A change passes `Transition`, and leaves that only once the mirror has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorMode {
    /// Nothing waits for the mirror.
    #[default]
    Async,
    /// Answers wait for the mirror, but a promotion cannot rely on that.
    Transition,
    /// Answers wait for the mirror, so a promotion loses nothing that a client has seen.
    Sync,
}

/// What one node knows of the mirror.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorStatus {
    /// The database has no mirror, and is none.
    #[default]
    Absent,
    Primary(Box<PrimaryStatus>),
    /// The node serves a mirror.
    Mirror {
        /// The end of the log that the node has applied, and its log time.
        position: Position,
        time_ms: Timestamp,
        /// A promotion has ended the log, and has not finished.
        is_promoting: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrimaryStatus {
    pub setting: MirrorSetting,
    /// A promotion keeps every entry up to this one. 0 until a leader has reached the mirror.
    pub mirrored_position: Position,
    /// The age of the oldest commit that the mirror is not known to have. 0 if it has all.
    pub lag_ms: u64,
    /// That of the mirror's newest checkpoint. It advances only while a node runs there.
    pub checkpoint_position: Position,
    /// The purges up to this position have finished in the mirror's bucket.
    pub erased_position: Position,
    /// Why the leader cannot copy, or this node cannot read the witness.
    pub error: Option<String>,
    /// The node serves no request until it has read the witness.
    pub is_awaiting_witness: bool,
}

impl MirrorStatus {
    /// Whether a client may see the entries up to `position`.
    pub fn is_released(&self, position: Position) -> bool {
        !matches!(self, Self::Primary(status) if status.setting.is_awaited() && position > status.mirrored_position)
    }
}

impl MirrorSetting {
    /// A setting for a new mirror.
    pub fn new(primary_id: DatabaseId, url: String, mirror_id: DatabaseId) -> Self {
        Self {
            url,
            mirror_id,
            max_lag_ms: None,
            witness_url: None,
            primary_id,
            mode: MirrorMode::Async,
            is_automatic: false,
            revision: 0,
        }
    }

    /// The next setting, before its changes.
    pub fn to_next_revision(&self) -> Self {
        Self { revision: self.revision + 1, ..self.clone() }
    }

    /// Whether the primary's answers wait for the mirror.
    pub fn is_awaited(&self) -> bool {
        self.mode != MirrorMode::Async
    }

    /// The witness that a promotion, a removal and a revocation change first.
    pub fn get_deciding_witness(&self) -> WitnessLocation {
        if self.witness_url.is_some() { WitnessLocation::ThirdBucket } else { WitnessLocation::Mirror }
    }

    /// Whether the primary's nodes answer only within [`crate::stored::witness::WITNESS_LEASE`] of a read of a witness.
    /// `mirror add` logs revision 1 once the leader has reached the mirror, so nodes that lack access to it keep serving.
    pub fn has_witness_lease(&self) -> bool {
        self.witness_url.is_some() && self.revision > 0
    }

    pub fn validate(&self) -> Result<(), InvalidInput> {
        for (name, url) in [("mirror", Some(&self.url)), ("witness", self.witness_url.as_ref())] {
            if let Some(byte_count) = url.map(String::len).filter(|count| !(1..=MAX_URL_BYTES).contains(count)) {
                return Err(InvalidInput(format!(
                    "the {name}'s URL has {byte_count} bytes, but must have 1 to {MAX_URL_BYTES}"
                )));
            }
        }
        if self.is_automatic && self.witness_url.is_none() {
            return Err(InvalidInput::new("automatic failover needs a mirror that was added with --witness"));
        }
        match self.max_lag_ms.filter(|max_lag_ms| *max_lag_ms < MIN_LAG_LIMIT_MS) {
            Some(max_lag_ms) => Err(InvalidInput(format!(
                "the maximum lag is {max_lag_ms} ms, but must be at least {MIN_LAG_LIMIT_MS} ms"
            ))),
            None => Ok(()),
        }
    }
}
