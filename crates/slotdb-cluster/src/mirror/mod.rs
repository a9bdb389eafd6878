//! A node's part in mirroring. `docs/design/mirror.md` has the rules.
//!
//! A node of a primary with a mirror has a [`primary::MirrorLink`], and a node of a mirror a [`follower::MirrorFollower`].
//! `node/mirroring.rs` connects both to the node.
pub(crate) mod clearance;
pub(crate) mod failover;
pub(crate) mod follower;
pub(crate) mod gate;
pub(crate) mod io;
pub(crate) mod limits;
pub(crate) mod primary;
pub(crate) mod waiters;
