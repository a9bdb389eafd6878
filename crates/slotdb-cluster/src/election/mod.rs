//! The evidence by which a node judges the leader, its peers and the store, in any role.

pub(crate) mod access_watch;
pub(crate) mod leader_view;
pub(crate) mod probes;
pub(crate) mod store_access;
pub(crate) mod store_latency;
pub(crate) mod task_failures;
pub(crate) mod timeouts;
