//! Finds the node that caches a table, and reads from it. See `docs/design/shared-cache.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use slotdb_format::collections::HashMap;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{ReadPriority, TableError, TableName, TableStore};

/// A silent owner is not asked for this many hedge delays.
const BYPASS_FACTOR: u32 = 32;

/// A request to the owner of table `name`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub name: TableName,
    #[serde(deserialize_with = "slotdb_format::codec::deserialize_byte_range")]
    pub range: Range<u64>,
    pub is_bulk: bool,
}

/// The nodes that own tables.
#[derive(Clone, Debug, Default)]
pub struct CacheOwners {
    /// Empty for a node that is alone.
    pub addresses: Vec<String>,
    pub own_address: String,
}

/// The other nodes, as the cache uses them.
pub trait CacheNetwork: Send + Sync {
    fn list_owners(&self) -> CacheOwners;

    /// The result of [`super::TableCache::serve_range`] on that node, or `None` if the request failed.
    /// It has no timeout. Dropping the future cancels the request.
    fn send_request(&self, address: &str, request: RangeRequest) -> BoxFuture<'static, Option<Bytes>>;

    /// The time after which a GET of the bucket is late.
    fn get_hedge_delay(&self) -> Duration;

    fn read_clock(&self) -> Instant;

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;

    fn spawn_task(&self, task: BoxFuture<'static, ()>);
}

pub enum Owner {
    Local,
    Remote(String),
}

pub struct OwnerClient {
    pub network: Arc<dyn CacheNetwork>,
    /// By address.
    activities: Mutex<HashMap<String, Activity>>,
}

#[derive(Clone, Copy, Default)]
struct Activity {
    answered_at: Instant,
    bypassed_until: Instant,
}

impl CacheOwners {
    /// By rendezvous hashing, so a change of members moves only the tables of those members.
    pub(super) fn find_address(&self, name: TableName) -> Option<&String> {
        let seed = xxh3_64(&name.id.to_le_bytes());
        self.addresses.iter().max_by_key(|address| xxh3_64_with_seed(address.as_bytes(), seed))
    }
}

impl OwnerClient {
    pub fn new(network: Arc<dyn CacheNetwork>) -> Self {
        Self { network, activities: Mutex::default() }
    }

    /// `None` if the node is alone, or the owner is silent.
    pub fn find_owner(&self, name: TableName) -> Option<Owner> {
        let owners = self.network.list_owners();
        let mut activities = self.activities.lock();
        if activities.len() > owners.addresses.len() {
            activities.retain(|address, _| owners.addresses.contains(address));
        }
        let address = owners.find_address(name)?.clone();
        let is_bypassed = |activity: &Activity| self.network.read_clock() < activity.bypassed_until;
        match address == owners.own_address {
            true => Some(Owner::Local),
            false => (!activities.get(&address).is_some_and(is_bypassed)).then_some(Owner::Remote(address)),
        }
    }

    /// Reads `store` too if the owner at `address` has no answer after the hedge delay, and returns the first result.
    pub async fn read_range(
        self: Arc<Self>,
        address: String,
        store: Arc<dyn TableStore>,
        request: RangeRequest,
    ) -> Result<Bytes, TableError> {
        let RangeRequest { name, ref range, is_bulk } = request;
        let read_store = || store.get_range(name, range.clone(), get_priority(is_bulk));
        let (sent_at, delay) = (self.network.read_clock(), self.network.get_hedge_delay());
        let response = self.network.send_request(&address, request.clone());
        let (bytes, hedge) = match select(response, self.network.start_timer(delay)).await {
            Either::Left((bytes, _)) => (bytes, None),
            Either::Right(((), response)) if is_planted(PlantedBug::WaitForSilentOwner) => (response.await, None),
            Either::Right(((), response)) => match select(response, read_store()).await {
                Either::Left((bytes, hedge)) => (bytes, Some(hedge)),
                Either::Right((result, _)) => {
                    let mut activities = self.activities.lock();
                    let activity = activities.entry(address).or_default();
                    // An owner that answers other requests has only met a slow GET.
                    if activity.answered_at <= sent_at && result.is_ok() {
                        activity.bypassed_until = self.network.read_clock() + delay * BYPASS_FACTOR;
                    }
                    return result;
                }
            },
        };
        match bytes.filter(|bytes| bytes.len() as u64 == range.end - range.start) {
            Some(bytes) => {
                let activity = Activity { answered_at: self.network.read_clock(), ..Activity::default() };
                self.activities.lock().insert(address, activity);
                Ok(bytes)
            }
            None => hedge.unwrap_or_else(read_store).await,
        }
    }
}

pub fn get_priority(is_bulk: bool) -> ReadPriority {
    if is_bulk { ReadPriority::Bulk } else { ReadPriority::Interactive }
}
