//! Flags of the commands that open a bucket.

use slotdb_node::{Bucket, BucketError, BucketOptions};

#[derive(Clone, clap::Args)]
pub struct BucketArgs {
    /// The database: s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX. Credentials
    /// come from the AWS_*, GOOGLE_* or AZURE_* environment variables.
    #[arg(long, env = "SLOTDB_BUCKET", hide_env_values = true, value_name = "URL")]
    pub bucket: String,
    /// Base URL of a compatible server, such as MinIO or `slotdb emulator`.
    #[arg(long, env = "SLOTDB_ENDPOINT", hide_env_values = true, value_name = "URL")]
    pub endpoint: Option<String>,
}

impl BucketArgs {
    pub fn open_bucket(&self) -> Result<Bucket, BucketError> {
        Bucket::open(&self.to_options())
    }

    pub fn to_options(&self) -> BucketOptions {
        BucketOptions { endpoint: self.endpoint.clone(), ..BucketOptions::new(&self.bucket) }
    }
}

impl slotdb_bench::BucketFlags for BucketArgs {
    fn load_bucket(&self) -> anyhow::Result<Bucket> {
        Ok(self.open_bucket()?)
    }
}
