//! The consistencies of a read, and the rules that nodes and clients apply to each.

use serde::{Deserialize, Serialize};

use crate::ids::Position;
use crate::time::Timestamp;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Linearizable.
    #[default]
    Strong,
    /// The node's own state, if it was current within the last 300 ms.
    Local,
    AtPosition(Position),
    /// The last position whose log time is at most this one.
    AtTime(Timestamp),
    /// As `Strong`, and the snapshot is current for every row, not only for those of the query, so
    /// its position can be reused with `AtPosition`. It always waits for the batches in flight.
    StrongSnapshot,
    /// As `Strong`, for a scan whose caller wants only `limit` rows. A page with that many is current
    /// for the keys that it covers, not for its `remaining` range, so it does not wait for writes there.
    StrongPage,
    /// The node's own state, unless a purge could have finished since it was current. A mirror's nodes serve no other
    /// current state, and theirs may be any distance behind the primary's.
    Stale,
}

/// How a node shows that its state is recent enough for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// By a barrier that was requested after the read arrived.
    Barrier,
    /// By a proof within the staleness bound.
    Bounded,
    /// Only by excluding a finished purge. The state may precede the grant of the reader's token, and have overdue rows.
    Unpurged,
}

/// What a read does about its client's acknowledged inserts that are not in the log yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnInserts {
    AwaitFold,
    Merge,
    Omit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRules {
    pub recency: Recency,
    pub own_inserts: OwnInserts,
    /// The reader chooses the snapshot, in which a table's name may belong to a table that was dropped since.
    pub is_past: bool,
    /// The consistency of a first read whose position is reused for other rows, since that one's rules hold only for
    /// the rows that it covers.
    pub snapshot_consistency: Consistency,
}

impl Consistency {
    pub const fn get_rules(self) -> ReadRules {
        let (recency, own_inserts, is_past, snapshot_consistency) = match self {
            Self::Strong | Self::StrongSnapshot | Self::StrongPage => {
                (Recency::Barrier, OwnInserts::AwaitFold, false, Self::StrongSnapshot)
            }
            Self::Local => (Recency::Bounded, OwnInserts::Merge, false, Self::StrongSnapshot),
            Self::Stale => (Recency::Unpurged, OwnInserts::Merge, false, self),
            Self::AtPosition(_) | Self::AtTime(_) => (Recency::Unpurged, OwnInserts::Omit, true, self),
        };
        ReadRules { recency, own_inserts, is_past, snapshot_consistency }
    }
}
