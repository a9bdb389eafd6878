//! What a process establishes before it uses a bucket: that the store passes the probe, and which database the
//! prefix holds.

use object_store::path::Path;
use slotdb_format::codec::{ObjectKind, decode_object, encode_object};
use slotdb_format::ids::DatabaseId;
use slotdb_format::store::PutCondition;

use super::options::BucketClass;
use super::probe::Cleanup;
use super::retry::{Access, Backoff, retry_request};
use super::session::parse_zone_id;
use super::{Bucket, BucketError, parse_bucket_url};

pub(crate) const DATABASE_OBJECT: &str = "database";

impl Bucket {
    /// Returns `None` if no database was created under this prefix. Fails on a newer format.
    pub async fn read_database_id(&self) -> Result<Option<DatabaseId>, BucketError> {
        retry_request(|| self.read_database_object()).await
    }

    /// Creates the `database` object unless another process does so first, and returns the id in it.
    pub async fn create_database_id(&self) -> Result<DatabaseId, BucketError> {
        let object = encode_object(ObjectKind::Database, &DatabaseId(rand::random()));
        retry_request(|| async {
            match self.put_object(&Path::from(DATABASE_OBJECT), vec![object.clone()], PutCondition::CreateOnly).await {
                Ok(()) | Err(BucketError::ConditionFailed { .. }) => {
                    self.read_database_object().await?.ok_or(BucketError::WriteNotVisible)
                }
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// Fails unless the store enforces conditional PUTs and a checksum, and answers every kind of request that slotdb
    /// sends to a bucket of this class.
    pub async fn check_requirements(&self) -> Result<(), BucketError> {
        self.repeat_probe(Cleanup::Awaited).await
    }

    /// [`Self::check_requirements`] for a process that keeps running. If the store delays the deletion of the probe's
    /// objects, as one does that accepts one write a second to a key, it returns before that.
    pub async fn probe_for_node(&self) -> Result<(), BucketError> {
        self.repeat_probe(Cleanup::DetachedIfDelayed).await
    }

    /// The collection of a database's garbage lists from a given key on, which a directory bucket does not implement.
    pub fn refuse_directory_bucket(&self) -> Result<(), BucketError> {
        match parse_bucket_url(self.get_url()) {
            Ok(url) if url.scheme == "s3" && parse_zone_id(&url.bucket_name).is_some() => {
                Err(BucketError::DirectoryBucket(url.bucket_name))
            }
            _ => Ok(()),
        }
    }

    async fn repeat_probe(&self, cleanup: Cleanup) -> Result<(), BucketError> {
        if self.class == BucketClass::Regional {
            self.refuse_directory_bucket()?;
        }
        let mut backoff = Backoff::new(Access::Read);
        loop {
            match self.run_probe(cleanup).await {
                // A retry of only the read would accept a store whose reads always lag.
                Err(error @ BucketError::WriteNotVisible) => backoff.wait_for_retry(error).await?,
                result => return result,
            }
        }
    }

    async fn read_database_object(&self) -> Result<Option<DatabaseId>, BucketError> {
        let object = self.get_object(&Path::from(DATABASE_OBJECT)).await?;
        let database_id = object.map(|object| decode_object(ObjectKind::Database, &object.bytes));
        database_id.transpose().map_err(BucketError::DatabaseObject)
    }
}
