//! Retires a database by ending its log with a seal. It needs no node, and is safe while nodes run.
//!
//! The sealer is a candidate that writes a seal instead of a claim. The takeover rule then keeps the old leader
//! from committing, and makes every later candidate read the seal. See `journal/database-identity.md`.

use std::sync::Arc;

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord, StorageError, read_floor, read_newest, require_floor};
use slotdb_format::codec::FORMAT_VERSION;
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::{DatabaseSeal, LogCursor, Slot};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::abort_list::create_closing_request;
use slotdb_history::{UncopiedBatches, apply_catalog_effects, read_complete_below};
use slotdb_log::{LogTail, SEAL_FENCE_INTERVAL};
use slotdb_txn::Catalog;

use crate::fallback::find_readable_checkpoint;
use crate::fencing::{claim_regional_epoch, execute_request, fence_log};
use crate::find_log_goal;
use slotdb_store::{LogScanner, ObjectClient};

/// A seal must fit in a handshake message.
const MAX_SUCCESSOR_BYTES: usize = 2048;
/// How often the sealer lets nodes take the log back. Those of earlier releases do not wait for it.
const MAX_ATTEMPTS: usize = 20;

/// Seals the database with `seal` unless it has a seal. Returns the seal in effect and the log's last position.
///
/// Every write that the database has acknowledged, or ever will, is then in its log or its inbox. An interrupted call
/// leaves a working database whose inserts take the log; call it again.
pub async fn seal_database(
    client: &ObjectClient,
    seal: &DatabaseSeal,
) -> Result<(DatabaseSeal, Position), StorageError> {
    seal_and_read_catalog(client, seal).await.map(|(seal, position, _)| (seal, position))
}

/// As [`seal_database`], and also returns the catalog at the end of the log.
pub async fn seal_and_read_catalog(
    client: &ObjectClient,
    seal: &DatabaseSeal,
) -> Result<(DatabaseSeal, Position, Arc<Catalog>), StorageError> {
    validate_seal(seal)?;
    // A database that cannot be read is left unchanged.
    check_sealable(client).await?;
    close_direct_path(client).await?;
    for _ in 0..MAX_ATTEMPTS {
        // A seal counts once a reader has verified it, since a late one may be a stray below the floor.
        let (mut tail, catalog) = tokio::select! {
            result = read_log(client, |_| false) => result?,
            result = stop_leader(client) => {
                result?;
                continue;
            }
        };
        if let Some((_, seal)) = tail.get_seal() {
            return Ok((seal.clone(), tail.get_cursor().head.position, catalog));
        }
        // A seal carries no batches, so only an epoch without zonal buckets can precede it.
        if is_live_epoch_zonal(&tail) && !claim_regional_epoch(client, &mut tail).await? {
            continue;
        }
        let Some(slot_number) = fence_log(client, &mut tail).await? else { continue };
        if tail.get_seal().is_none() && !is_live_epoch_zonal(&tail) {
            let (name, chunks) = (ObjectName::Slot(slot_number), Slot::Seal(seal.clone()).encode());
            execute_request(client, StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly }).await?;
        }
    }
    Err(StorageError::InvalidArgument(format!(
        "nodes have taken the log back {MAX_ATTEMPTS} times; stop them, or run the command closer to the store"
    )))
}

/// Fails if no database can have `seal`. Sends no request.
pub fn validate_seal(seal: &DatabaseSeal) -> Result<(), StorageError> {
    if let Some(successor) = seal.successor.as_ref().filter(|successor| successor.len() > MAX_SUCCESSOR_BYTES) {
        let message =
            format!("the successor has {} bytes, but at most {MAX_SUCCESSOR_BYTES} are allowed", successor.len());
        return Err(StorageError::InvalidArgument(message));
    }
    Ok(())
}

/// Fails if the database cannot be sealed, and returns the seal that it has. It writes nothing.
pub async fn check_sealable(client: &ObjectClient) -> Result<Option<DatabaseSeal>, StorageError> {
    require_floor(client).await?;
    // A log that grows has no seal, but it may have been upgraded since its newest checkpoint.
    let tail = read_tail(client, |cursor| cursor.get_claim_format_version() >= Some(FORMAT_VERSION)).await?;
    let seal = tail.get_seal().map(|(_, seal)| seal.clone());
    if tail.get_cursor().get_role().mode != slotdb_format::log::EpochMode::Async {
        let message =
            "the database is a mirror, which accepts no writes; `slotdb mirror remove` on its primary retires it";
        return Err(StorageError::InvalidArgument(message.to_owned()));
    }
    if seal.is_none() && tail.get_cursor().get_claim_format_version().is_some_and(|version| version < FORMAT_VERSION) {
        return Err(StorageError::InvalidArgument(format!(
            "the last leader was of a release that cannot read a seal of format {FORMAT_VERSION}; upgrade the nodes \
             first, or stop them all and restore without a seal"
        )));
    }
    prepare_closing_request(client).await?;
    Ok(seal)
}

/// Deposes a leader that writes faster than this process reads, with a fence ahead of it. Further fences then keep the
/// nodes from taking over. Returns once another process has written past them.
async fn stop_leader(client: &ObjectClient) -> Result<(), StorageError> {
    let create_fence = async |slot_number: SlotNumber| {
        let (name, chunks) = (ObjectName::Slot(slot_number), Slot::Fence.encode());
        let request = StoreRequest::Put { name, chunks, condition: PutCondition::CreateOnly };
        execute_request(client, request).await.map(|response| response == StoreResponse::Done)
    };
    // Verifying the parent of a damaged checkpoint could take longer than nodes wait for the next fence.
    let read_resume_slot = async || match read_newest(client).await {
        Err(StorageError::Damaged { .. } | StorageError::Missing { .. }) => Ok(read_floor(client).await?.0.slot),
        newest => newest.map(|newest| newest.record.cursor.resume_slot),
    };
    let mut last_fence: Option<SlotNumber> = None;
    loop {
        tokio::time::sleep(SEAL_FENCE_INTERVAL).await;
        let (resume_slot, complete_below) = futures::try_join!(read_resume_slot(), read_complete_below(client))?;
        let landed_below = resume_slot.max(complete_below);
        if last_fence.is_some_and(|last| last < landed_below) {
            return Ok(());
        }
        let (start, mut distance) = (last_fence.map_or(landed_below, SlotNumber::next), 0_u64);
        while !create_fence(start + distance).await? {
            distance = (distance * 2).max(1);
            // No leader is this far ahead, so the store rejects every PUT.
            if distance > u64::from(u32::MAX) {
                return Err(StorageError::ConditionFailed { path: ObjectName::Slot(start).to_string() });
            }
        }
        last_fence = Some(start + distance);
    }
}

pub(crate) fn is_live_epoch_zonal(tail: &LogTail) -> bool {
    tail.get_live_epoch().is_some_and(|epoch| epoch.zonal.is_some())
}

/// A node reads the abort list between storing an insert and acknowledging it. So every insert that is
/// acknowledged was in the inbox before this returns.
pub(crate) async fn close_direct_path(client: &ObjectClient) -> Result<(), StorageError> {
    while let Some(request) = prepare_closing_request(client).await? {
        execute_request(client, request).await?;
    }
    Ok(())
}

/// Reads the abort list. Returns the PUT that closes the direct path, or `None` if it is closed.
async fn prepare_closing_request(client: &ObjectClient) -> Result<Option<StoreRequest>, StorageError> {
    let object_count = count_abort_lists(client).await?;
    let path = ObjectName::AbortList(object_count.saturating_sub(1)).to_string();
    let latest = if object_count == 0 { None } else { client.get_object(&path).await? };
    if object_count > 0 && latest.is_none() {
        return Err(StorageError::Missing { path });
    }
    create_closing_request(object_count, latest.as_ref()).map_err(|source| StorageError::Damaged { path, source })
}

/// The objects of the abort list are numbered from 0 without gaps, and are never deleted.
pub(crate) async fn count_abort_lists(client: &ObjectClient) -> Result<u64, StorageError> {
    let count_object = async |count, _| Ok(count + 1);
    client.list_objects("aborts", None).try_fold(0, count_object).await
}

/// Reads to the end. A log that grows is read until `is_sufficient`, or past every write that preceded the call.
pub(crate) async fn read_tail(
    client: &ObjectClient,
    is_sufficient: impl Fn(LogCursor) -> bool,
) -> Result<LogTail, StorageError> {
    read_tail_and_catalog(client, is_sufficient).await.map(|(tail, _)| tail)
}

/// As [`read_tail`], and also returns the catalog there.
pub(crate) async fn read_tail_and_catalog(
    client: &ObjectClient,
    is_sufficient: impl Fn(LogCursor) -> bool,
) -> Result<(LogTail, Arc<Catalog>), StorageError> {
    tokio::select! {
        result = read_log(client, |_| false) => result,
        goal = find_log_goal(client.clone()) => {
            read_log(client, |cursor| is_sufficient(cursor) || cursor.head.position >= goal).await
        }
    }
}

/// Reads to the end, or until `is_done`. Starts again from a later checkpoint if the floor overtakes it.
async fn read_log(
    client: &ObjectClient,
    is_done: impl Fn(LogCursor) -> bool,
) -> Result<(LogTail, Arc<Catalog>), StorageError> {
    loop {
        let CheckpointRecord { cursor, mut catalog, .. } = find_readable_checkpoint(client, None).await?.record;
        let mut scanner = LogScanner::new(client.clone(), cursor, UncopiedBatches::Ignore);
        loop {
            match if is_done(scanner.get_cursor()) { Ok(None) } else { scanner.read_batch().await } {
                Ok(Some(batch)) => apply_catalog_effects(&mut catalog, &batch.batch),
                Ok(None) => return Ok((scanner.into_tail(), catalog)),
                Err(StorageError::NotRetained { .. }) => break,
                Err(error) => return Err(error),
            }
        }
    }
}
