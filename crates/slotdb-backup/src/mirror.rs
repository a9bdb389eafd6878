//! Seeds a mirror, promotes it, and finds what the promotion has lost.
use std::collections::HashSet;
use std::future::ready;
use std::time::Instant;

use futures::TryStreamExt;
use slotdb_checkpoint::{
    CheckpointBucket, INCOMPLETE_COPY, PurgeProgress, StorageError, read_floor, read_newest, require_floor,
};
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::LogPoint;
use slotdb_format::model::{Intent, MirrorSetting};
use slotdb_format::store::PutCondition;
use slotdb_format::stored::witness::{Witness, WitnessLocation, WitnessStatus};
use slotdb_format::wire::MIRROR_SLOT_INTERVAL;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_mirror::{
    OldPrimary, Promoter, Promotion, find_promotion, finish_copy, read_witness, read_witness_with_fork,
};
use slotdb_mirror::{RESERVATION, check_reservation, create_reservation, require_location};
use slotdb_store::{ObjectClient, RETRY_TIMEOUT, StorageConfig, create_table_cache, start_engine, start_threads};

use crate::copy::{CopyKind, DatabaseCopy, create_not_empty_error, require_empty_prefix};
use crate::destination::{DATABASE_PATH, read_copy_id, require_finished_copy};
use crate::fallback::open_source;
use crate::inbox::{list_inbox, read_objects, select_unfolded_inserts};
use crate::restore::write_state;
use crate::seal::{close_direct_path, read_tail_and_catalog};

pub(super) const PRIMARY_URL_PATH: &str = "primary";

/// Creates the witnesses of a new mirror of the database `primary_id` in the empty prefixes `mirror` and `third_bucket`,
/// which has its URL. Returns the mirror's id. It continues an earlier call with the same arguments, whose result is
/// `current_id` if the primary's setting names it. It never returns the id of a mirror that was seeded and then removed.
pub async fn reserve_mirror(
    primary_id: DatabaseId,
    current_id: Option<DatabaseId>,
    mirror: &ObjectClient,
    third_bucket: Option<(&str, &ObjectClient)>,
) -> Result<DatabaseId, StorageError> {
    let (third_url, third_bucket) = third_bucket.map(|(url, client)| (url.to_owned(), client)).unzip();
    let witness = Witness::new(primary_id, current_id.unwrap_or_else(|| DatabaseId(rand::random())), third_url);
    match current_id {
        Some(mirror_id) => check_reservation(&witness, (mirror, third_bucket)).await.map(|()| mirror_id),
        None => create_reservation(witness, (mirror, third_bucket), require_empty_prefix).await,
    }
}

/// Writes the state of `primary` at `position`, the end of a committed batch, into the prefix that [`reserve_mirror`] has
/// given `mirror_id`. It keeps the tables of an interrupted call, and copies nothing after a finished one.
pub async fn seed_mirror(
    primary: &ObjectClient,
    position: Position,
    (mirror, mirror_id): (&ObjectClient, DatabaseId),
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<(), StorageError> {
    let (floor, floor_condition) = read_floor(mirror).await?;
    // The seed replaces only that floor, so a paused one cannot take the prefix from a later mirror.
    if read_witness(mirror).await?.is_none_or(|(witness, _)| witness.mirror_id != mirror_id) {
        return Err(StorageError::InvalidArgument(format!(
            "the prefix no longer has the witness of mirror {mirror_id}"
        )));
    }
    let is_resumed = floor_condition != PutCondition::CreateOnly && floor != RESERVATION;
    if is_resumed && floor.checkpoint_number != INCOMPLETE_COPY {
        return match read_copy_id(mirror).await? == mirror_id {
            true => Ok(()),
            false => Err(create_not_empty_error(DATABASE_PATH)),
        };
    }
    require_floor(primary).await?;
    let point = Some(LogPoint::Position(position));
    let (primary, checkpoint) = &open_source(primary, point).await?;
    let mut copy = DatabaseCopy::claim_prefix(primary, mirror, floor_condition, mirror_id, on_progress).await?;
    copy.kind = CopyKind::Mirror;
    copy.adopt_tables().await?;
    // The tables of an interrupted call may have values that a purge has since erased, so the mirror repeats the purge.
    let progress = if is_resumed { PurgeProgress::default() } else { checkpoint.record.history.purge };
    let attempt = |newest, choice| write_state(primary, mirror, newest, choice, point, progress, ready(Ok(&copy)));
    let (mut record, _) = checkpoint.run_attempts(primary, point, attempt).await?;
    record.engine.next_due_at = Some(record.cursor.head.time);
    copy.finish(record).await.map(drop)
}

/// Promotes the mirror `mirror_id` unless it has been.
pub async fn promote_database(
    (mirror, third_bucket): (&ObjectClient, Option<&ObjectClient>),
    mirror_id: DatabaseId,
    old_primary: Option<&dyn OldPrimary>,
) -> Result<Promotion, StorageError> {
    // An unfinished seed must not end its primary.
    let problem = match futures::try_join!(require_floor(mirror), require_finished_copy(mirror), read_copy_id(mirror)) {
        Ok(((), (), id)) if id == mirror_id => None,
        Ok(((), (), id)) => Some(format!("the prefix holds database {id}, not mirror {mirror_id}")),
        Err(StorageError::IncompleteCopy) => {
            Some("the mirror's first copy is unfinished; `slotdb mirror add` on its primary continues it".to_owned())
        }
        Err(error) => return Err(error),
    };
    problem.map_or(Ok(()), |problem| Err(StorageError::InvalidArgument(problem)))?;
    if let Some(bucket) = third_bucket {
        require_location(bucket, mirror_id, WitnessLocation::ThirdBucket).await?;
    }
    let cache = create_table_cache(mirror.clone(), &StorageConfig::default());
    let create_engine = || start_engine(cache.clone(), TreeConfig::default());
    let draw_integer = rand::random_range;
    Promoter { mirror, third_bucket, mirror_id, old_primary, create_engine, draw_integer }.promote_mirror().await
}

/// Fails unless `mirror` was a mirror of the database `primary_id`, and its promotion has finished.
pub async fn read_promotion(mirror: &ObjectClient, primary_id: DatabaseId) -> Result<Promotion, StorageError> {
    let record = read_newest(mirror).await?.record;
    let problem = match read_witness_with_fork(mirror).await?.filter(|witness| witness.primary_id == primary_id) {
        None => format!("the prefix holds no mirror of database {primary_id}"),
        Some(witness @ Witness { status: WitnessStatus::Promoted, .. }) => match find_promotion(&record, &witness) {
            Some(promotion) => return Ok(promotion),
            None => "the promotion of the mirror has not finished; run `slotdb promote` again".to_owned(),
        },
        Some(_) => "the mirror has not been promoted, so no write is lost".to_owned(),
    };
    Err(StorageError::InvalidArgument(problem))
}

/// A setting that was current during the call. It needs only what a seal needs, and ends while the log grows.
pub async fn read_mirror_setting(client: &ObjectClient) -> Result<Option<MirrorSetting>, StorageError> {
    let (_, catalog) = read_tail_and_catalog(client, |_| false).await?;
    match catalog.get_mirror() {
        Some(_) => Ok(catalog.find_mirror(read_copy_id(client).await?).cloned()),
        None => Ok(None),
    }
}

/// Records in the prefix of `mirror` where a promoter finds the primary.
pub async fn write_primary_url(mirror: &ObjectClient, url: &str) -> Result<(), StorageError> {
    mirror.put_object(PRIMARY_URL_PATH, url.to_owned().into(), PutCondition::Overwrite).await
}

/// `None` for a mirror of release 0.5.0. The object has no checksum, so the caller must check the id of that database.
pub async fn read_primary_url(mirror: &ObjectClient) -> Result<Option<String>, StorageError> {
    Ok(mirror.get_object(PRIMARY_URL_PATH).await?.and_then(|object| String::from_utf8(object.bytes.into()).ok()))
}

/// Closes the direct path, and waits until a leader has logged the stored inserts, since a mirror gets only the log.
/// Returns whether it has.
pub async fn drain_inbox(client: &ObjectClient) -> Result<bool, StorageError> {
    close_direct_path(client).await?;
    let (mut names, started_at) = (list_inbox(client).await?, Instant::now());
    while !names.is_empty() && started_at.elapsed() < RETRY_TIMEOUT {
        tokio::time::sleep(MIRROR_SLOT_INTERVAL).await;
        let remaining: HashSet<_> = list_inbox(client).await?.into_iter().collect();
        names.retain(|name| remaining.contains(name));
    }
    Ok(names.is_empty())
}

/// Copies the rest of the log of the sealed `primary`. Returns `false` if `mirror` has been promoted or removed.
pub async fn complete_mirror(
    primary: &ObjectClient,
    mirror: &ObjectClient,
    mirror_id: DatabaseId,
    last_position: Position,
) -> Result<bool, StorageError> {
    if read_witness(mirror).await?.is_some_and(|(witness, _)| witness.status != WitnessStatus::Attached) {
        return Ok(false);
    }
    let buckets = (primary.clone(), mirror.clone());
    finish_copy(buckets, mirror_id, last_position, (NodeId(rand::random()), start_threads("mirror")?), RETRY_TIMEOUT)
        .await
        .map(|()| true)
}

/// The inserts in the inbox of a sealed database that its log does not have. Any of them may have been acknowledged.
pub async fn list_unfolded_inserts(client: &ObjectClient) -> Result<Vec<Intent>, StorageError> {
    let objects: Vec<_> = read_objects(client, list_inbox(client).await?).try_collect().await?;
    select_unfolded_inserts(client, objects).await
}
