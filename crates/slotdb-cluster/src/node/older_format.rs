//! A node whose log was last claimed by release 0.4.0 or an earlier one, and that has reached no leader.
//!
//! The bucket does not tell release 0.4.0 from 0.3.0, beside which no node may run. So until the node hears a leader, it
//! stores nothing but its own takeover, which starts only once the old leader has stopped.

use slotdb_format::codec::{FORMAT_VERSION, SEGMENTS_VERSION};
use slotdb_format::log::LogCursor;

/// The format version of the last valid claim. `Display` gives the reason for which the node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the last leader was of an earlier release, with format {0}, and this node has not reached it; it serves once it \
     reaches a leader of release 0.4.0 or later, or that leader has stopped. Upgrade nodes of 0.3.0 or older to 0.4.0 first"
)]
pub struct OlderFormat(u16);

impl OlderFormat {
    pub(crate) fn from_cursor(cursor: &LogCursor) -> Option<Self> {
        cursor.get_claim_format_version().filter(|version| *version < SEGMENTS_VERSION).map(Self)
    }

    pub(crate) fn may_be_supported(self) -> bool {
        self.0 >= FORMAT_VERSION
    }
}
