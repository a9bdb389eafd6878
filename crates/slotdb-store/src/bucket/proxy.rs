//! Sends a bucket's requests through other nodes, and executes theirs.

use std::sync::Arc;

use slotdb_format::log::ZonalBucketId;
use slotdb_format::store_proxy::{BucketId, ProxyRequest, ProxyResponse};

use super::Bucket;
use super::options::BucketClass;
use super::routed_store::{RoutedStore, StoreRoutes};
use super::transport::STALL_TIMEOUT_FACTOR;
use crate::read_monotonic_clock;

impl Bucket {
    /// A handle whose requests, and those of its zonal buckets, may go through other nodes. It shares the connections.
    #[must_use]
    pub fn with_routes(&self, routes: &StoreRoutes) -> Self {
        let zonal_id = (self.class == BucketClass::Zonal).then(|| ZonalBucketId::from_name(self.get_url()));
        self.with_routes_as(zonal_id.map_or(BucketId::Regional, BucketId::Zonal), routes)
    }

    /// The same for a bucket that the other nodes know as `bucket_id`.
    #[must_use]
    pub fn with_routes_as(&self, bucket_id: BucketId, routes: &StoreRoutes) -> Self {
        let Some([log_store, bulk_store]) = self.direct_stores.clone() else { return self.clone() };
        let create_store = |direct, is_bulk| {
            let peer_timeout = self.request_timeout * if is_bulk { STALL_TIMEOUT_FACTOR } else { 1 };
            let (routes, clock) = (routes.clone(), self.clock.clone());
            Arc::new(RoutedStore { direct, routes, bucket_id, is_bulk, clock, peer_timeout })
        };
        let (log_store, bulk_store) = (create_store(log_store, false), create_store(bulk_store, true));
        Self { routed_log_store: Some(log_store.clone()), log_store, bulk_store, ..self.clone() }
    }

    /// Makes one direct attempt for another node, without a cache. A body may have `max_bytes`.
    pub async fn execute_for_peer(&self, request: &ProxyRequest, max_bytes: u64) -> ProxyResponse {
        let Some(stores) = &self.direct_stores else {
            return ProxyResponse::new_failure("the store is this node's memory");
        };
        let (store, started_at) = (&stores[usize::from(request.is_bulk)], read_monotonic_clock());
        let result = store.execute_for_peer(&request.operation, request.is_bulk, max_bytes).await;
        let sample = self.get_clock_sample().filter(|sample| sample.sent_at >= started_at);
        ProxyResponse { result, store_time: sample.map(|sample| sample.store_time) }
    }
}
