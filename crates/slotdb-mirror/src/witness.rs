//! Reads and raises the witness.
use slotdb_checkpoint::{CheckpointBucket, StorageError};
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::witness::{Witness, WitnessReading, WitnessStatus};

use crate::MirrorBucket;

/// `None` if the prefix was never a mirror.
pub async fn read_witness(mirror: &impl CheckpointBucket) -> Result<Option<(Witness, ObjectVersion)>, StorageError> {
    let path = ObjectName::Witness.to_string();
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
                return WitnessReading::Found(witness.status);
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
pub async fn create_witness(bucket: &impl CheckpointBucket, witness: &Witness) -> Result<Witness, StorageError> {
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
    raise_witness(bucket, mirror_id, WitnessStatus::Detached).await.map(drop)
}

/// Records in the promoted witness of `mirror` that its log continues from `fork_position`.
pub(crate) async fn record_lossless_fork(
    mirror: &impl CheckpointBucket,
    fork_position: Position,
) -> Result<(), StorageError> {
    let (path, mut put_result) = (ObjectName::Witness.to_string(), None);
    loop {
        let (witness, version) = read_witness(mirror).await?.ok_or(StorageError::Missing { path: path.clone() })?;
        if witness.lossless_fork.is_some() {
            return Ok(());
        }
        put_result.take().transpose()?;
        let witness = Witness { lossless_fork: Some(fork_position), ..witness };
        put_result = Some(mirror.put_object(&path, witness.encode(), PutCondition::IfMatch(version)).await);
    }
}

/// Changes the status from `Attached` to `status`, unless it has that.
pub(crate) async fn raise_witness(
    mirror: &impl CheckpointBucket,
    mirror_id: DatabaseId,
    status: WitnessStatus,
) -> Result<Witness, StorageError> {
    let mut put_result = None;
    loop {
        let found = read_witness(mirror).await?.filter(|(witness, _)| witness.mirror_id == mirror_id);
        let problem = match found {
            Some((witness, _)) if witness.status == status => return Ok(witness),
            Some((witness @ Witness { status: WitnessStatus::Attached, .. }, version)) => {
                // No other process has changed the witness, so the store has rejected the last attempt.
                put_result.take().transpose()?;
                let raised = Witness { status, ..witness };
                let condition = if is_planted(PlantedBug::WitnessOverwritten) {
                    PutCondition::Overwrite
                } else {
                    PutCondition::IfMatch(version)
                };
                put_result =
                    Some(mirror.put_object(&ObjectName::Witness.to_string(), raised.encode(), condition).await);
                continue;
            }
            Some((Witness { status: WitnessStatus::Promoted, .. }, _)) => "the mirror has been promoted",
            Some(_) => "the mirror has been removed from its primary; `slotdb restore` makes a database from it",
            None => "the prefix has no witness of that mirror",
        };
        return Err(StorageError::InvalidArgument(problem.to_owned()));
    }
}
