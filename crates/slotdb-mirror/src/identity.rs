//! Shows that a prefix holds a given mirror. The log has only the mirror's URL, which each process resolves with its own
//! settings, and a later mirror may have the same URL.
use slotdb_checkpoint::{CheckpointBucket, Newest, StorageError, read_newest};
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::EpochMode;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::ObjectName;
use slotdb_format::stored::witness::WitnessLocation;

use crate::witness::read_witness;

/// Fails unless `bucket` is the prefix of the mirror `mirror_id`, or that of its third bucket, as `location` says. A process
/// calls this before it sends any other request there, and `bucket` must have no routes through other nodes.
pub async fn require_location(
    bucket: &impl CheckpointBucket,
    mirror_id: DatabaseId,
    location: WitnessLocation,
) -> Result<(), StorageError> {
    let floor_path = ObjectName::Floor.to_string();
    let (witness, floor) = futures::try_join!(read_witness(bucket), bucket.get_object(&floor_path))?;
    // The two witnesses of a mirror may be equal, but only the mirror's prefix has a floor.
    let cause = match (witness.map(|(witness, _)| witness.mirror_id), location, floor) {
        _ if is_planted(PlantedBug::UseUnidentifiedMirror) => return Ok(()),
        (None, ..) => "the prefix has no witness of that mirror".to_owned(),
        (Some(id), ..) if id != mirror_id => {
            format!("the prefix has no witness of that mirror, but one of mirror {id}")
        }
        (_, WitnessLocation::Mirror, None) => {
            "the prefix has only a witness, so it is that of --witness, or `slotdb mirror add` is unfinished".to_owned()
        }
        (_, WitnessLocation::ThirdBucket, Some(_)) => "the prefix of --witness resolves to the mirror's own".to_owned(),
        _ => return Ok(()),
    };
    Err(StorageError::InvalidArgument(format!(
        "{cause}; check the endpoint and the credentials for mirror {mirror_id}"
    )))
}

/// The newest checkpoint in `bucket`. Fails if it is that of another mirror than `mirror_id`, whose cursor would let the
/// caller write to that mirror's log.
pub async fn read_mirror_checkpoint(
    bucket: &impl CheckpointBucket,
    mirror_id: DatabaseId,
) -> Result<Newest, StorageError> {
    let newest = read_newest(bucket).await?;
    // After a promotion, the setting may be that of the promoted database's own mirror.
    let is_copy = newest.record.cursor.get_role().mode == EpochMode::Copy;
    match newest.record.catalog.get_mirror().map(|setting| setting.mirror_id) {
        Some(id) if is_copy && id != mirror_id => {
            Err(StorageError::InvalidArgument(format!("the prefix holds mirror {id}, not mirror {mirror_id}")))
        }
        _ => Ok(newest),
    }
}
