//! The handlers of requests from other nodes.

use std::sync::{Arc, Weak};

use slotdb_cluster::wire::requests::{PeerRequest, PeerResponse};

use crate::context::Context;
use crate::store_proxy::execute_for_peer;

/// Runs on the commit runtime, so it must move CPU work elsewhere. It is dropped when the sender cancels.
pub async fn handle_peer_request(context: Arc<Context>, request: PeerRequest) -> PeerResponse {
    match request {
        PeerRequest::Echo(bytes) => PeerResponse::Echo(bytes),
        PeerRequest::Job(job) => PeerResponse::Job(crate::jobs::handle_job(&context, job).await),
        PeerRequest::Store(request) => PeerResponse::Store(execute_for_peer(context, request).await),
        PeerRequest::ReadTable(request) => match context.checkpoint_service.get().and_then(Weak::upgrade) {
            Some(service) => PeerResponse::Table(service.get_table_cache().serve_range(request).await),
            None => PeerResponse::Table(None),
        },
        PeerRequest::ReadSegment { name, range } => {
            let service = context.checkpoint_service.get().and_then(Weak::upgrade);
            PeerResponse::Segment(
                service.and_then(|service| service.get_segment_fetcher().find_cached_range(name, range)),
            )
        }
    }
}
