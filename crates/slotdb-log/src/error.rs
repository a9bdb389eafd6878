//! Damage to the log. It is reported by object name and never skipped.

use slotdb_format::codec::DecodeError;
use slotdb_format::ids::Position;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::store::ObjectName;

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum LogError {
    #[error("object {name} cannot be read: {source}")]
    Damaged { name: ObjectName, source: DecodeError },
    #[error("object {name} is missing, although a later slot or the lease shows that it was written")]
    Missing { name: ObjectName },
    #[error("object {name} does not continue the log before it")]
    Disconnected { name: ObjectName },
    #[error("the leader's log differs from this node's at or before position {position}, so the store has lost slots")]
    Diverged { position: Position },
    /// Not damage: the log has ended, so a node can neither lead nor follow.
    #[error("{0}")]
    Sealed(DatabaseSeal),
    /// Not damage either: a node of that release acknowledges inserts that this one could overtake.
    #[error(
        "another node of this database has release 0.3.0, beside which this release does not run; upgrade every node \
         to 0.4.0 first, or stop them all"
    )]
    OlderRelease,
    /// Not damage: a primary, a mirror and a promotion each continue only some epochs.
    #[error("the log's last epoch has the mode {0:?}, which this process may not continue")]
    WrongMode(slotdb_format::log::EpochMode),
}
