//! The state of a mirror.
use serde::Serialize;
use slotdb_format::model::{MirrorMode, MirrorStatus, PrimaryStatus};

use crate::{Position, Timestamp};

#[derive(Serialize)]
#[serde(tag = "role", rename_all = "snake_case")]
pub enum JsonMirrorStatus {
    Unmirrored,
    Primary {
        url: String,
        mirror_id: String,
        witness_url: Option<String>,
        mode: MirrorMode,
        is_automatic: bool,
        max_lag_ms: Option<u64>,
        mirrored_position: Position,
        lag_ms: u64,
        checkpoint_position: Position,
        erased_position: Position,
        error: Option<String>,
        is_awaiting_witness: bool,
    },
    Mirror {
        position: Position,
        time_ms: Timestamp,
        is_promoting: bool,
    },
}

impl From<MirrorStatus> for JsonMirrorStatus {
    fn from(status: MirrorStatus) -> Self {
        match status {
            MirrorStatus::Absent => Self::Unmirrored,
            MirrorStatus::Primary(status) => {
                let PrimaryStatus {
                    setting,
                    mirrored_position,
                    lag_ms,
                    checkpoint_position,
                    erased_position,
                    error,
                    is_awaiting_witness,
                } = *status;
                let (url, mirror_id, max_lag_ms) = (setting.url, setting.mirror_id.to_string(), setting.max_lag_ms);
                Self::Primary {
                    url,
                    mirror_id,
                    witness_url: setting.witness_url,
                    mode: setting.mode,
                    is_automatic: setting.is_automatic,
                    max_lag_ms,
                    mirrored_position,
                    lag_ms,
                    checkpoint_position,
                    erased_position,
                    error,
                    is_awaiting_witness,
                }
            }
            MirrorStatus::Mirror { position, time_ms, is_promoting } => {
                Self::Mirror { position, time_ms, is_promoting }
            }
        }
    }
}
