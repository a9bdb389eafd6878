//! Gives a new mirror its id and its prefixes.
//!
//! Invariants:
//! - The id in a witness never changes.
//! - An id that the primary's setting does not name is taken up only while the mirror's floor is [`RESERVATION`]. The seed
//!   replaces that first, so such an id has had no checkpoint, slot, node or revocation.
use slotdb_checkpoint::{CheckpointBucket, INCOMPLETE_COPY, StorageError, read_floor};
use slotdb_format::ids::{DatabaseId, Position, SlotNumber};
use slotdb_format::log::Floor;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::stored::witness::{Witness, WitnessLocation, WitnessStatus};

use crate::identity::require_location;
use crate::witness::{create_witness, read_witness};

/// The floor of a mirror whose seed has not started. That of any other unfinished copy has a random position.
pub const RESERVATION: Floor =
    Floor { slot: SlotNumber(0), checkpoint_position: Position(0), checkpoint_number: INCOMPLETE_COPY };

/// Creates `witness` in `mirror` and in `third_bucket`, or continues a call that was interrupted before the seed. Returns the
/// mirror's id, which is that call's in the second case. `require_empty` fails for a prefix that has an object.
pub async fn create_reservation<B: CheckpointBucket>(
    witness: Witness,
    (mirror, third_bucket): (&B, Option<&B>),
    require_empty: impl AsyncFn(&B) -> Result<(), StorageError>,
) -> Result<DatabaseId, StorageError> {
    let is_resumed = read_floor(mirror).await?.0 == RESERVATION
        || (is_planted(PlantedBug::AdoptWitnessOfRemovedMirror) && read_witness(mirror).await?.is_some());
    if !is_resumed {
        for bucket in [mirror].into_iter().chain(third_bucket) {
            require_empty(bucket).await?;
        }
        let result =
            mirror.put_object(&ObjectName::Floor.to_string(), RESERVATION.encode(), PutCondition::CreateOnly).await;
        // The retry of a PUT whose reply was lost fails its condition.
        if read_floor(mirror).await?.0 != RESERVATION {
            return result.and(Err(create_used_error("mirror")));
        }
    }
    let stored = create_witness(mirror, &witness).await?;
    let expected = Witness { mirror_id: stored.mirror_id, ..witness };
    check_arguments(&stored, &expected)?;
    if let Some(bucket) = third_bucket {
        if is_resumed && read_witness(bucket).await?.is_none() {
            require_empty(bucket).await?;
        }
        if create_witness(bucket, &expected).await? != expected {
            return Err(create_used_error("witness"));
        }
    }
    Ok(expected.mirror_id)
}

/// Fails unless `mirror` and `third_bucket` have the attached witnesses of the mirror `expected.mirror_id`, which the primary's
/// setting names. It creates none, since a lost one may have recorded a removal or a revocation.
pub async fn check_reservation<B: CheckpointBucket>(
    expected: &Witness,
    (mirror, third_bucket): (&B, Option<&B>),
) -> Result<(), StorageError> {
    for (bucket, subject) in [(mirror, "mirror")].into_iter().chain(third_bucket.map(|bucket| (bucket, "witness"))) {
        let Some((stored, _)) =
            read_witness(bucket).await?.filter(|(stored, _)| stored.mirror_id == expected.mirror_id)
        else {
            return Err(StorageError::InvalidArgument(format!(
                "the database has the mirror {}, but the prefix of the {subject} has no witness of it; check the endpoint, \
                 or if that prefix is lost, run `slotdb mirror remove --force`",
                expected.mirror_id
            )));
        };
        check_arguments(&stored, expected)?;
    }
    match third_bucket {
        Some(bucket) => require_location(bucket, expected.mirror_id, WitnessLocation::ThirdBucket).await,
        None => Ok(()),
    }
}

fn check_arguments(stored: &Witness, expected: &Witness) -> Result<(), StorageError> {
    if (stored.primary_id, stored.status) != (expected.primary_id, WitnessStatus::Attached) {
        return Err(create_used_error("mirror"));
    }
    if stored.third_url != expected.third_url {
        let flag = stored.third_url.as_ref().map_or("no --witness".to_owned(), |url| format!("--witness {url}"));
        return Err(StorageError::InvalidArgument(format!("the mirror in this prefix was added with {flag}")));
    }
    Ok(())
}

fn create_used_error(subject: &str) -> StorageError {
    StorageError::InvalidArgument(format!(
        "the prefix of the {subject} is not empty: it belongs to another database, or to a removed or promoted mirror; \
         use a new prefix"
    ))
}
