//! Checkpoints, and the snapshots and views of the layers above one.

pub(crate) mod checkpoint;
pub(crate) mod partial_state;
pub(crate) mod snapshot;
pub(crate) mod view;
pub(crate) mod written_keys;
