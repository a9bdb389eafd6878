//! What all requests of one server share.

use std::time::Duration;

use slotdb_node::NodeHandle;
use tokio_util::sync::CancellationToken;

use crate::callers::Callers;
use crate::connection_permit::WatchLimit;
use crate::metrics::Metrics;
use crate::request_log::RequestLog;

pub(crate) struct Context {
    pub node: NodeHandle,
    pub callers: Callers,
    pub stall_timeout: Duration,
    pub keep_alive_interval: Duration,
    pub watches: WatchLimit,
    pub metrics: Metrics,
    pub request_log: RequestLog,
    pub shutdown: CancellationToken,
}
