//! The evidence by which a node judges the leader, its peers and the store, in any role.

pub(crate) mod leader_view;
pub(crate) mod store_latency;
pub(crate) mod store_silence;
pub(crate) mod timeouts;
