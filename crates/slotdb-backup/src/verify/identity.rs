//! Checks the objects that say which database a prefix holds, which one it follows, and whether it can be promoted.

use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord, StorageError};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::EpochMode;
use slotdb_format::store::ObjectName;
use slotdb_format::stored::witness::{Witness, WitnessLocation, WitnessStatus};
use slotdb_mirror::{read_witness_with_fork, require_location};
use slotdb_store::{ObjectClient, parse_bucket_url};

use super::VerifyReport;
use crate::destination::{DATABASE_PATH, PREDECESSOR_PATH, read_database_id};
use crate::mirror::PRIMARY_URL_PATH;

impl VerifyReport {
    /// `newest` is the checkpoint of `client`.
    pub(super) async fn verify_identity(
        &mut self,
        client: &ObjectClient,
        newest: &CheckpointRecord,
    ) -> Result<(), StorageError> {
        let database_id = self.record_result(read_database_id(client, DATABASE_PATH).await)?.flatten();
        self.record_result(read_database_id(client, PREDECESSOR_PATH).await)?;
        self.record_result(verify_primary_url(client).await)?;
        let is_mirror = newest.cursor.get_role().mode != EpochMode::Async;
        let witness = self.record_result(verify_witness(client, database_id, is_mirror).await)?.flatten();
        let witness = witness.filter(|witness| witness.status == WitnessStatus::Attached);
        self.third_witness = witness.and_then(|witness| Some((witness.third_url?, witness.mirror_id)));
        Ok(())
    }

    /// Checks [`Self::third_witness`] in `third_bucket`. Any failure is a problem, so that the rest is still reported.
    pub async fn verify_third_witness(&mut self, third_bucket: &ObjectClient) {
        let Some((url, mirror_id)) = &self.third_witness else { return };
        let result = async {
            verify_witness(third_bucket, Some(*mirror_id), true).await?;
            require_location(third_bucket, *mirror_id, WitnessLocation::ThirdBucket).await
        };
        let problem = result.await.err().map(|error| format!("in {url}, which a promotion needs: {error}"));
        self.problems.extend(problem.map(StorageError::InvalidArgument));
    }
}

async fn verify_primary_url(client: &ObjectClient) -> Result<(), StorageError> {
    let Some(object) = client.get_object(PRIMARY_URL_PATH).await? else { return Ok(()) };
    if std::str::from_utf8(&object.bytes).is_ok_and(|url| parse_bucket_url(url).is_ok()) {
        return Ok(());
    }
    let source = DecodeError::Malformed("it is not the URL of a bucket".to_owned());
    Err(StorageError::Damaged { path: PRIMARY_URL_PATH.to_owned(), source })
}

async fn verify_witness(
    client: &ObjectClient,
    database_id: Option<DatabaseId>,
    is_required: bool,
) -> Result<Option<Witness>, StorageError> {
    let path = ObjectName::Witness.to_string();
    match read_witness_with_fork(client).await? {
        None if is_required => Err(StorageError::Missing { path }),
        Some(witness) if database_id.is_some_and(|id| id != witness.mirror_id) => {
            let source = DecodeError::Malformed(format!("it is that of another mirror, {}", witness.mirror_id));
            Err(StorageError::Damaged { path, source })
        }
        Some(witness) if witness.status == WitnessStatus::Detached => Err(StorageError::InvalidArgument(format!(
            "object {path} says that the mirror has been removed, so it can be restored but not promoted"
        ))),
        witness => Ok(witness),
    }
}
