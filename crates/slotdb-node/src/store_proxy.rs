//! Connects the node's routes to the store with its requests to other nodes.

use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use slotdb_cluster::wire::requests::{MAX_PEER_MESSAGE_BYTES, PeerClient, PeerError, PeerRequest, PeerResponse};
use slotdb_format::store_proxy::{BucketId, ProxyRequest, ProxyResponse};
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_store::StoreRoutes;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::connections::RequestClient;
use crate::context::Context;

/// Of each of the two kinds. A request holds a connection to the store, and its body.
const MAX_FORWARDED_LOG_REQUESTS: usize = 512;
const MAX_FORWARDED_BULK_REQUESTS: usize = 128;

pub struct StoreProxy {
    pub routes: StoreRoutes,
    /// Unset while the node starts, when it has no peer yet.
    peer_client: Arc<OnceLock<Weak<RequestClient>>>,
    /// For the requests of other nodes, by `is_bulk`.
    permits: [Semaphore; 2],
}

impl StoreProxy {
    pub fn new() -> Self {
        let peer_client = Arc::<OnceLock<Weak<RequestClient>>>::default();
        let shared_client = peer_client.clone();
        let routes = StoreRoutes::new(move |address, request| {
            let client = shared_client.get().and_then(Weak::upgrade).ok_or(PeerError::Unreachable);
            let response = client.map(|client| client.send_request(address, PeerRequest::Store(request)));
            let response = async {
                match response?.await? {
                    PeerResponse::Store(response) => Ok(response),
                    _ => Err(PeerError::Unsupported),
                }
            };
            response.map(|result| result.map_err(|error| error.to_string())).boxed()
        });
        Self {
            routes,
            peer_client,
            permits: [MAX_FORWARDED_LOG_REQUESTS, MAX_FORWARDED_BULK_REQUESTS].map(Semaphore::new),
        }
    }

    pub fn set_peer_client(&self, client: &Arc<RequestClient>) {
        self.peer_client.get_or_init(|| Arc::downgrade(client));
    }
}

/// The connection that carries `request` bounds how many wait here.
pub async fn execute_for_peer(context: Arc<Context>, request: ProxyRequest) -> ProxyResponse {
    // A connection's task stays on the runtime that opened it.
    let runtime = if request.is_bulk { context.runtimes.background.clone() } else { context.runtimes.commit.clone() };
    let task = runtime.spawn(async move {
        let _permit = context.store_proxy.permits[usize::from(request.is_bulk)].acquire().await;
        let (max_bytes, mirror_client) = (MAX_PEER_MESSAGE_BYTES as u64 / 2, context.mirror_client.lock().clone());
        match mirror_client.filter(|client| BucketId::Mirror(client.get_mirror_id()) == request.bucket_id) {
            Some(client) => match client.open_for_writes(WitnessLocation::Mirror).await {
                Ok(opened) => opened.bucket.execute_for_peer(&request, max_bytes).await,
                Err(error) => ProxyResponse::new_failure(error),
            },
            None => context.zonal.buckets.execute_for_peer(&request, max_bytes).await,
        }
    });
    match AbortOnDropHandle::new(task).await {
        Ok(response) => response,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, which also closes the connection.
        Err(_) => std::future::pending().await,
    }
}
