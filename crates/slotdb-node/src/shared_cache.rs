//! Connects the cache of tables to the requests between nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_cluster::wire::requests::{PeerClient, read_from_owner};
use slotdb_format::time::Instant;
use slotdb_lsm::table::{CacheNetwork, CacheOwners, RangeRequest};
use slotdb_store::{ObjectClient, read_monotonic_clock};
use tokio::runtime::Handle;

pub struct PeerCacheNetwork {
    pub peer_client: Arc<dyn PeerClient>,
    pub object_client: ObjectClient,
    pub runtime: Handle,
}

impl CacheNetwork for PeerCacheNetwork {
    fn list_owners(&self) -> CacheOwners {
        self.peer_client.get_members().list_cache_owners()
    }

    fn send_request(&self, address: &str, request: RangeRequest) -> BoxFuture<'static, Option<Bytes>> {
        read_from_owner(&*self.peer_client, address, request)
    }

    fn get_hedge_delay(&self) -> Duration {
        self.object_client.get_hedge_delay()
    }

    fn read_clock(&self) -> Instant {
        read_monotonic_clock()
    }

    /// A read may be polled on a thread without timers.
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _runtime = self.runtime.enter();
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }
}
