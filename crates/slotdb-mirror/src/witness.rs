//! Reads and raises the witness.
use slotdb_checkpoint::{CheckpointBucket, StorageError};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::witness::{Witness, WitnessReading, WitnessStatus};

use crate::MirrorBucket;

/// The witness with the fork of a promotion without loss. Some stores accept one write a second to a key, and the promoter
/// has just raised the witness itself.
const FORK_PATH: &str = "fork";

/// `None` if the prefix was never a mirror.
pub async fn read_witness(mirror: &impl CheckpointBucket) -> Result<Option<(Witness, ObjectVersion)>, StorageError> {
    read_witness_at(mirror, ObjectName::Witness.to_string()).await
}

/// As [`read_witness`], with [`Witness::lossless_fork`] once a promoter has recorded that.
pub async fn read_witness_with_fork(mirror: &impl CheckpointBucket) -> Result<Option<Witness>, StorageError> {
    let (witness, fork) = futures::try_join!(read_witness(mirror), read_witness_at(mirror, FORK_PATH.to_owned()))?;
    let Some((witness, _)) = witness else { return Ok(None) };
    Ok(Some(fork.map(|(fork, _)| fork).filter(|fork| fork.mirror_id == witness.mirror_id).unwrap_or(witness)))
}

/// Records the `fork_position` of the mirror `mirror_id`, whose witness is `Promoted`. Release 0.5.0 finds it only in the
/// witness itself.
pub(crate) async fn record_lossless_fork(
    mirror: &impl CheckpointBucket,
    mirror_id: DatabaseId,
    (fork_position, cluster_version): (Position, ClusterVersion),
) -> Result<(), StorageError> {
    let add_fork = |witness: &Witness| Witness { lossless_fork: Some(fork_position), ..witness.clone() };
    if cluster_version < ClusterVersion::V6 {
        return update_witness(mirror, mirror_id, |witness| Ok(add_fork(witness))).await.map(drop);
    }
    let witness = update_witness(mirror, mirror_id, |witness| Ok(witness.clone())).await?;
    // Every promoter finds the same fork.
    mirror.put_object(FORK_PATH, add_fork(&witness).encode(), PutCondition::Overwrite).await
}

async fn read_witness_at(
    mirror: &impl CheckpointBucket,
    path: String,
) -> Result<Option<(Witness, ObjectVersion)>, StorageError> {
    let Some(object) = mirror.get_object(&path).await? else { return Ok(None) };
    let witness = Witness::decode(&object.bytes).map_err(|source| StorageError::Damaged { path, source })?;
    Ok(Some((witness, object.version)))
}

/// Makes one attempt to read the witness of the databases `primary_id` and `mirror_id`.
pub async fn check_witness(
    mirror: &impl MirrorBucket,
    primary_id: DatabaseId,
    mirror_id: DatabaseId,
) -> WitnessReading {
    let cause = match mirror.start_request(StoreRequest::Get(ObjectName::Witness)).await {
        StoreResponse::Found(object) => match Witness::decode(&object.bytes) {
            Ok(witness) if (witness.primary_id, witness.mirror_id) == (primary_id, mirror_id) => {
                return WitnessReading::Found { status: witness.status, revoked_revision: witness.revoked_revision };
            }
            Ok(witness) => format!("its prefix holds mirror {} of database {}", witness.mirror_id, witness.primary_id),
            Err(error) => format!("its object witness cannot be read: {error}"),
        },
        StoreResponse::NotFound => "its prefix has no object witness".to_owned(),
        _ => return WitnessReading::Unavailable("its bucket does not answer, or refuses the credentials".to_owned()),
    };
    WitnessReading::Foreign(cause)
}

/// Creates `witness` in `bucket`, unless that has a witness. Returns the one that it has afterwards.
pub(crate) async fn create_witness(bucket: &impl CheckpointBucket, witness: &Witness) -> Result<Witness, StorageError> {
    let path = ObjectName::Witness.to_string();
    let result = bucket.put_object(&path, witness.encode(), PutCondition::CreateOnly).await;
    // The retry of a PUT whose reply was lost fails its condition.
    match read_witness(bucket).await? {
        Some((stored, _)) => Ok(stored),
        None => result.and(Err(StorageError::Missing { path })),
    }
}

/// Records that the mirror `mirror_id` must not be promoted. Fails if it has been. `bucket` is the third bucket if the
/// mirror has one.
pub async fn detach_mirror(bucket: &impl CheckpointBucket, mirror_id: DatabaseId) -> Result<(), StorageError> {
    update_witness(bucket, mirror_id, |witness| raise_status(witness, WitnessStatus::Detached)).await.map(drop)
}

/// Records in the witness of `third_bucket` that no setting up to `revision` makes a promotion lossless. Fails if the mirror
/// has been promoted or removed.
pub async fn revoke_settings(
    third_bucket: &impl CheckpointBucket,
    mirror_id: DatabaseId,
    revision: u64,
) -> Result<(), StorageError> {
    let revoke = |witness: &Witness| {
        let revoked_revision = witness.revoked_revision.max(revision);
        raise_status(&Witness { revoked_revision, ..witness.clone() }, WitnessStatus::Attached)
    };
    update_witness(third_bucket, mirror_id, revoke).await.map(drop)
}

/// `witness` with `status`. Fails unless it is `Attached` or has that.
pub(crate) fn raise_status(witness: &Witness, status: WitnessStatus) -> Result<Witness, StorageError> {
    let problem = match witness.status {
        current if current == status || current == WitnessStatus::Attached => {
            return Ok(Witness { status, ..witness.clone() });
        }
        WitnessStatus::Promoted => "the mirror has been promoted",
        _ => "the mirror has been removed from its primary; `slotdb restore` makes a database from it",
    };
    Err(StorageError::InvalidArgument(problem.to_owned()))
}

/// Replaces the witness of the mirror `mirror_id` by the result of `update`, until that changes nothing. Returns the last.
pub(crate) async fn update_witness(
    bucket: &impl CheckpointBucket,
    mirror_id: DatabaseId,
    update: impl Fn(&Witness) -> Result<Witness, StorageError>,
) -> Result<Witness, StorageError> {
    let mut last_attempt = None;
    loop {
        let Some((witness, version)) =
            read_witness(bucket).await?.filter(|(witness, _)| witness.mirror_id == mirror_id)
        else {
            return Err(StorageError::InvalidArgument("the prefix has no witness of that mirror".to_owned()));
        };
        let updated = update(&witness)?;
        if updated == witness {
            return Ok(witness);
        }
        // If no other process has changed the witness, the store has rejected the last attempt.
        last_attempt.take().filter(|(replaced, _)| *replaced == witness).map_or(Ok(()), |(_, result)| result)?;
        let condition = match is_planted(PlantedBug::WitnessOverwritten) {
            true => PutCondition::Overwrite,
            false => PutCondition::IfMatch(version),
        };
        last_attempt =
            Some((witness, bucket.put_object(&ObjectName::Witness.to_string(), updated.encode(), condition).await));
    }
}
