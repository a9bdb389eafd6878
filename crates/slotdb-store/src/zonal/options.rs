//! The setting that names a node's zonal buckets.

use slotdb_format::ids::DatabaseId;
use slotdb_format::log::ZonalBucketId;
use slotdb_log::ZonalPolicy;

use crate::bucket::{Bucket, BucketError, parse_bucket_url};

/// Three buckets in different zones. They use the endpoint and credentials of the regional bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZonalOptions {
    /// As [`crate::BucketOptions::url`]. Each database has its own directory under these prefixes.
    pub urls: [String; 3],
    /// How many buckets must have a write before it is acknowledged. It must be 3.
    pub write_quorum: u8,
}

impl ZonalOptions {
    pub const DEFAULT_WRITE_QUORUM: u8 = 3;

    pub fn new(urls: [impl Into<String>; 3]) -> Self {
        Self { urls: urls.map(Into::into), write_quorum: Self::DEFAULT_WRITE_QUORUM }
    }

    /// Sends no request.
    pub fn validate(&self, regional: &Bucket) -> Result<(), BucketError> {
        let refuse = |message: String| Err(BucketError::InvalidZonalBuckets(message));
        let Ok(regional) = parse_bucket_url(regional.get_url()) else {
            return refuse("a database in memory cannot have any".to_owned());
        };
        let mut bucket_names = vec![regional.bucket_name.to_ascii_lowercase()];
        for url in &self.urls {
            let url = parse_bucket_url(url).map_err(|error| BucketError::InvalidZonalBuckets(error.to_string()))?;
            let name = url.bucket_name.to_ascii_lowercase();
            match bucket_names.iter().position(|earlier_name| *earlier_name == name) {
                _ if url.scheme != regional.scheme => {
                    return refuse(format!("{name} must have the regional bucket's scheme, {}", regional.scheme));
                }
                Some(0) => return refuse(format!("{name} is the regional bucket")),
                Some(_) => return refuse(format!("{name} is named twice, but each zone needs its own bucket")),
                None => bucket_names.push(name),
            }
        }
        self.create_policy(DatabaseId(0)).map(drop)
    }

    /// Opens the buckets at their prefixes, outside every database's directory.
    pub fn open_buckets(&self, regional: &Bucket) -> Result<Vec<Bucket>, BucketError> {
        self.validate(regional)?;
        self.urls.iter().map(|url| regional.open_zonal(url)).collect()
    }

    /// Where `database_id` keeps its objects in each bucket.
    pub(super) fn create_database_urls(&self, database_id: DatabaseId) -> [String; 3] {
        self.urls.each_ref().map(|url| format!("{}/{database_id}", url.trim_end_matches('/')))
    }

    pub(super) fn create_policy(&self, database_id: DatabaseId) -> Result<ZonalPolicy, BucketError> {
        let bucket_ids = self.create_database_urls(database_id).map(|url| ZonalBucketId::from_name(&url));
        ZonalPolicy::new(bucket_ids, self.write_quorum)
            .map_err(|error| BucketError::InvalidZonalBuckets(error.to_string()))
    }
}
