//! What a watch of one section's seats delivered.

use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;

use super::{RowsDigest, UnixMicros};

/// A part of one watch. It claims to have every change of the section after `after`, up to `end`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WatchRecord {
    pub event_id: u32,
    pub is_http: bool,
    pub after: Position,
    pub end: Position,
    /// In the order of their arrival.
    pub deliveries: Vec<Delivery>,
    /// Refusals and lost streams. The watch resumes after each.
    pub error_count: u32,
    /// Set in the watch's last record.
    pub closed_at: Option<UnixMicros>,
}

/// The changes of one log entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub position: Position,
    /// The sum of [`RowsDigest::from_change`].
    pub digest: RowsDigest,
    pub received_at: UnixMicros,
}
