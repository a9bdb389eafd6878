//! Retires a database by ending its log with a seal. It needs no node, and is safe while nodes run.
//!
//! The sealer is a candidate that writes a seal instead of a claim. The takeover rule then keeps the old leader
//! from committing, and makes every later candidate read the seal. See `journal/database-identity.md`.

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError, read_newest, require_floor};
use slotdb_format::ids::Position;
use slotdb_format::log::{DatabaseSeal, Slot};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest};
use slotdb_format::stored::abort_list::create_closing_request;
use slotdb_history::UncopiedBatches;
use slotdb_log::LogTail;

use crate::fencing::{claim_regional_epoch, execute_request, fence_log};
use crate::{LogScanner, ObjectClient};

/// A seal must fit in a handshake message.
const MAX_SUCCESSOR_BYTES: usize = 2048;

/// Seals the database with `seal` unless it has a seal. Returns the seal in effect and the log's last position.
///
/// Every write that the database has acknowledged, or ever will, is then in its log or its inbox. An interrupted call
/// leaves a working database whose inserts take the log; call it again.
pub async fn seal_database(
    client: &ObjectClient,
    seal: &DatabaseSeal,
) -> Result<(DatabaseSeal, Position), StorageError> {
    if let Some(successor) = seal.successor.as_ref().filter(|successor| successor.len() > MAX_SUCCESSOR_BYTES) {
        let message =
            format!("the successor has {} bytes, but at most {MAX_SUCCESSOR_BYTES} are allowed", successor.len());
        return Err(StorageError::InvalidArgument(message));
    }
    // A database that cannot be read is left unchanged.
    read_seal(client).await?;
    close_direct_path(client).await?;
    loop {
        // A seal counts once a reader has verified it, since a late one may be a stray below the floor.
        let mut tail = match read_to_end(client).await {
            Err(StorageError::NotRetained { .. }) => continue,
            result => result?,
        };
        if let Some((_, seal)) = tail.get_seal() {
            return Ok((seal.clone(), tail.get_cursor().head.position));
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
}

/// The seal of the database, if it had one before the call. It writes nothing.
pub async fn read_seal(client: &ObjectClient) -> Result<Option<DatabaseSeal>, StorageError> {
    require_floor(client).await?;
    loop {
        match read_to_end(client).await {
            Err(StorageError::NotRetained { .. }) => {}
            result => return Ok(result?.get_seal().map(|(_, seal)| seal.clone())),
        }
    }
}

fn is_live_epoch_zonal(tail: &LogTail) -> bool {
    tail.get_live_epoch().is_some_and(|epoch| epoch.zonal.is_some())
}

/// A node reads the abort list between storing an insert and acknowledging it. So every insert that is
/// acknowledged was in the inbox before this returns.
async fn close_direct_path(client: &ObjectClient) -> Result<(), StorageError> {
    loop {
        let object_count = count_abort_lists(client).await?;
        let path = ObjectName::AbortList(object_count.saturating_sub(1)).to_string();
        let latest = if object_count == 0 { None } else { client.get_object(&path).await? };
        if object_count > 0 && latest.is_none() {
            return Err(StorageError::Missing { path });
        }
        let request = create_closing_request(object_count, latest.as_ref());
        let Some(request) = request.map_err(|source| StorageError::Damaged { path, source })? else { return Ok(()) };
        execute_request(client, request).await?;
    }
}

/// The objects of the abort list are numbered from 0 without gaps, and are never deleted.
pub(crate) async fn count_abort_lists(client: &ObjectClient) -> Result<u64, StorageError> {
    let is_abort_list = |path: &str| {
        let number = path.strip_prefix("aborts/").and_then(|name| name.parse().ok());
        number.is_some_and(|number| ObjectName::AbortList(number).to_string() == path)
    };
    let count_object = async |count, object: ListedObject| Ok(count + u64::from(is_abort_list(&object.path)));
    client.list_objects("aborts", None).try_fold(0, count_object).await
}

async fn read_to_end(client: &ObjectClient) -> Result<LogTail, StorageError> {
    let cursor = read_newest(client).await?.record.cursor;
    let mut scanner = LogScanner::new(client.clone(), cursor, UncopiedBatches::Ignore);
    while scanner.read_batch().await?.is_some() {}
    Ok(scanner.into_tail())
}
