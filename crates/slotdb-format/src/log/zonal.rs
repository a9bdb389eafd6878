//! How a claim names the zonal buckets of its epoch.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Identifies a zonal bucket by the hash of its URL, which the regional bucket stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ZonalBucketId(#[serde(with = "postcard::fixint::le")] pub u64);

impl ZonalBucketId {
    pub fn from_name(bucket_name: &str) -> Self {
        Self(xxh3_64(bucket_name.as_bytes()))
    }
}

/// The buckets in which an epoch commits. No field changes within the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ZonalQuorum {
    pub bucket_ids: [ZonalBucketId; 3],
    /// A zonal slot has landed when this many of the buckets have it: 3, or 2 in epochs of earlier releases.
    pub write_quorum: u8,
    /// The window of the zonal log. A slot's header has that of the regional log.
    pub window: u32,
}
