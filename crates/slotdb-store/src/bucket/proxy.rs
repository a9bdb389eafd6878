//! Sends a bucket's requests through other nodes, and executes theirs.

use std::sync::Arc;

use slotdb_format::ids::DatabaseId;
use slotdb_format::log::ZonalBucketId;
use slotdb_format::store_proxy::{BucketId, ProxyRequest, ProxyResponse};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;

use super::Bucket;
use super::options::BucketClass;
use super::routed_store::{RoutedStore, StoreRoutes};
use super::transport::STALL_TIMEOUT_FACTOR;
use crate::prefix_guard::{OBSERVATION_INTERVAL, PrefixGuard};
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

    /// From now on, the handles with this one's routes write after an interruption only if the prefix still holds
    /// `database_id`. The caller must poll the result, which completes once the prefix holds another database.
    pub fn guard_prefix(&self, database_id: DatabaseId) -> impl Future<Output = ()> + use<> {
        let store = self.routed_log_store.clone();
        store.iter().for_each(|store| _ = store.routes.prefix_guard.set(PrefixGuard::new(database_id)));
        async move {
            let Some(store) = store else { return std::future::pending().await };
            let guard = store.routes.prefix_guard.get().expect("the guard is set");
            // The two loops are apart, so that a slow GET does not look like a pause.
            let observe_clock = async {
                while !guard.replacement.is_cancelled() {
                    tokio::time::sleep(OBSERVATION_INTERVAL).await;
                    guard.needs_check();
                }
            };
            let check_prefix = async {
                loop {
                    _ = guard.require_database(|| store.read_database_id()).await;
                    tokio::time::sleep(RENEWAL_INTERVAL).await;
                }
            };
            tokio::select! { () = observe_clock => {}, never = check_prefix => never }
        }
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
