//! The simulated zonal buckets. Each is a directory of the one [`super::Bucket`], with its own latency and outages.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::log::ZonalBucketId;
use slotdb_format::store::StoredObject;

pub const ZONES_DIRECTORY: &str = "zones";
/// Three for a quorum, and one that replaces one of them.
pub const ZONAL_BUCKET_IDS: [ZonalBucketId; 4] =
    [ZonalBucketId(0), ZonalBucketId(1), ZonalBucketId(2), ZonalBucketId(3)];

/// The path in the simulated bucket of `path` in a zonal bucket.
pub fn join_zone_path(bucket_id: ZonalBucketId, path: &str) -> String {
    format!("{ZONES_DIRECTORY}/{}/{path}", bucket_id.0)
}

/// The inverse of [`join_zone_path`]. `None` for an object of the regional bucket.
pub fn split_zone_path(path: &str) -> Option<(ZonalBucketId, &str)> {
    let (bucket_id, path) = path.strip_prefix(ZONES_DIRECTORY)?.strip_prefix('/')?.split_once('/')?;
    Some((ZonalBucketId(bucket_id.parse().ok()?), path))
}

/// A bucket that does not answer one node, or any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outage {
    /// `None` is the regional bucket.
    pub bucket_id: Option<ZonalBucketId>,
    pub node_index: Option<usize>,
}

#[derive(Debug, Default)]
pub struct Zones {
    pub outages: BTreeSet<Outage>,
    /// It never answers again.
    pub destroyed_bucket: Option<ZonalBucketId>,
    /// What a rollback restores. A bucket without a snapshot is emptied.
    pub snapshots: BTreeMap<ZonalBucketId, Vec<(String, StoredObject)>>,
}

impl Zones {
    pub fn is_reachable(&self, bucket_id: Option<ZonalBucketId>, node_index: usize) -> bool {
        let has_outage = |node_index| self.outages.contains(&Outage { bucket_id, node_index });
        !has_outage(None) && !has_outage(Some(node_index)) && !self.is_destroyed(bucket_id)
    }

    pub fn is_destroyed(&self, bucket_id: Option<ZonalBucketId>) -> bool {
        bucket_id.is_some() && bucket_id == self.destroyed_bucket
    }
}
