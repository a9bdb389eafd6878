//! A node whose log was last claimed by a release with an older format.
//!
//! That release cannot read what this one stores. So the node follows the log from the bucket, refuses every read and
//! write, and stores nothing but its own takeover. The takeover cannot be undone, and starts only once the old leader
//! has stopped.

use slotdb_format::codec::FORMAT_VERSION;
use slotdb_format::log::LogCursor;

/// The format version of the last valid claim. `Display` gives the reason for which the node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the leader is a release that writes format {0} or older, and this node writes format {FORMAT_VERSION}; \
     it serves once every other node is replaced and that leader is stopped, which upgrades the database"
)]
pub struct OlderFormat(u16);

impl OlderFormat {
    pub(crate) fn from_cursor(cursor: &LogCursor) -> Option<Self> {
        cursor.get_claim_format_version().filter(|version| *version < FORMAT_VERSION).map(Self)
    }
}
