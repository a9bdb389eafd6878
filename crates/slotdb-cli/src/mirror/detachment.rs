//! Marks a mirror as removed in a witness, after which nothing can promote it.
use anyhow::Context;
use slotdb::DatabaseId;
use slotdb::model::MirrorSetting;
use slotdb_format::stored::witness::{WitnessLocation, WitnessStatus};
use slotdb_mirror::{detach_mirror, read_witness, require_location};
use slotdb_store::{BucketOptions, ObjectClient, StorageError};

use super::access::MirrorAccessArgs;

/// The error of a detachment that a promotion has preceded. It has changed nothing.
#[derive(Debug)]
pub struct PromotedMirror(String);

impl std::fmt::Display for PromotedMirror {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the mirror {} has been promoted, and replaces this database; `slotdb lost-writes` lists what it lacks",
            self.0
        )
    }
}

impl std::error::Error for PromotedMirror {}

pub struct Detachment {
    client: ObjectClient,
    witness_url: String,
    mirror_url: String,
    mirror_id: DatabaseId,
}

impl Detachment {
    /// Checks the witness at `location`, and changes nothing. `primary` has the defaults of `access`.
    pub async fn prepare(
        access: &MirrorAccessArgs,
        primary: &BucketOptions,
        setting: &MirrorSetting,
        location: WitnessLocation,
    ) -> anyhow::Result<Self> {
        let (bucket, witness_url) =
            match setting.witness_url.as_ref().filter(|_| location == WitnessLocation::ThirdBucket) {
                Some(url) => (access.open_witness(primary, url)?, url.clone()),
                None => (access.open_bucket(primary, &setting.url)?, setting.url.clone()),
            };
        let (client, mirror_url, mirror_id) =
            (ObjectClient::from_bucket(&bucket), setting.url.clone(), setting.mirror_id);
        let detachment = Self { client, witness_url, mirror_url, mirror_id };
        let url = &detachment.witness_url;
        require_location(&detachment.client, mirror_id, location).await.with_context(|| format!("cannot use {url}"))?;
        detachment.require_unpromoted().await?;
        bucket.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
        Ok(detachment)
    }

    async fn require_unpromoted(&self) -> anyhow::Result<()> {
        let url = &self.witness_url;
        let witness = read_witness(&self.client).await.with_context(|| format!("cannot read the witness in {url}"))?;
        match witness.is_some_and(|(witness, _)| witness.status == WitnessStatus::Promoted) {
            true => Err(PromotedMirror(self.mirror_url.clone()).into()),
            false => Ok(()),
        }
    }

    /// Any error but [`PromotedMirror`] may follow a PUT that has landed.
    pub async fn detach_mirror(&self) -> anyhow::Result<()> {
        let result = detach_mirror(&self.client, self.mirror_id).await;
        if let Err(StorageError::InvalidArgument(_)) = result {
            self.require_unpromoted().await?;
        }
        result.with_context(|| format!("cannot mark the mirror as removed in {}", self.witness_url))
    }
}
