//! The committed state, its snapshots and its checkpoints.

pub(crate) mod checkpoint;
pub(crate) mod committed;
pub(crate) mod partial_state;
pub(crate) mod snapshot;
pub(crate) mod summary;
pub(crate) mod sweep;
pub(crate) mod view;
pub(crate) mod written_keys;
