//! The other nodes of the simulation, as the cache of tables uses them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::task::SpawnExt;
use slotdb_cluster::wire::requests::{PeerClient, read_from_owner};
use slotdb_format::time::Instant;
use slotdb_history::HistoryBucket;
use slotdb_lsm::table::{CacheNetwork, CacheOwners, RangeRequest};

use super::storage::{BucketClient, TaskQueue};

/// About twice the latency of a simulated GET.
const HEDGE_DELAY: Duration = Duration::from_millis(40);

pub struct SimulatedCacheNetwork {
    pub peer_client: Arc<dyn PeerClient>,
    pub clock: BucketClient,
    pub spawner: Arc<TaskQueue>,
}

impl CacheNetwork for SimulatedCacheNetwork {
    fn list_owners(&self) -> CacheOwners {
        self.peer_client.get_members().list_cache_owners()
    }

    fn send_request(&self, address: &str, request: RangeRequest) -> BoxFuture<'static, Option<Bytes>> {
        read_from_owner(&*self.peer_client, address, request)
    }

    fn get_hedge_delay(&self) -> Duration {
        HEDGE_DELAY
    }

    fn read_clock(&self) -> Instant {
        self.clock.read_clock()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.clock.start_timer(duration)
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.spawner.spawn(task).expect("the queue accepts every task");
    }
}
