//! Whether a finished purge has left the text of a key in the history that remains.

use slotdb_format::block::RowBlock;
use slotdb_format::ids::Position;
use slotdb_format::model::{InvalidInput, KeyRange};
use slotdb_format::wire::RequestError;
use slotdb_lsm::{LoadError, ScanRequest, Scanner, break_if};

use crate::Checkpoint;
use crate::erasure::expired_keys::find_deleted_key;
use crate::keyspace::{IDEMPOTENCY_KEY_TIMES, get_key_time};

/// Invalid if the history from `oldest` to `newest` may have the text of a key that a purge at `position` must hash.
/// The last finished purge, which may be a later one, is at `erased_position`.
pub async fn check_key_erasure(
    oldest: &Checkpoint,
    newest: &Checkpoint,
    position: Position,
    erased_position: Position,
) -> Result<(), RequestError> {
    let expiry_position = newest.read_text_expiry_position().await?;
    let is_unhashed = oldest.read_hashed_position().await? < position
        || newest.read_unhashed_purge_position().await? >= Some(erased_position);
    let message = if is_unhashed {
        "release 0.3.0 has run a part of the purge, and hashes no keys; purge again without a position".to_owned()
    } else if erased_position < expiry_position
        // Only a purge confirms deletions. History that has expired since may still be in objects and caches.
        && (oldest.get_position() > erased_position || has_idempotency_key(oldest, position).await?)
    {
        format!(
            "it is possible that the later log still has the text of idempotency keys in their expiries; \
             a purge before position {expiry_position}, or a later one, erases it"
        )
    } else {
        return Ok(());
    };
    Err(InvalidInput(message).into())
}

/// Whether `checkpoint` has an idempotency key from up to `position`. One of its earliest time then is such a key.
async fn has_idempotency_key(checkpoint: &Checkpoint, position: Position) -> Result<bool, LoadError> {
    let range = KeyRange { start: find_deleted_key(&checkpoint.catalog).unwrap_or_default(), ..KeyRange::all() };
    let request = ScanRequest { keyspace: IDEMPOTENCY_KEY_TIMES, range, is_reverse: false, limit: usize::MAX };
    let (mut earliest_time, mut has_key) = (None, false);
    let visit = |block: &RowBlock, index| {
        let Some(header) = block.get_header(index) else { return break_if(false) };
        let time = get_key_time(block.get_key(index));
        has_key = header.version <= position;
        break_if(has_key || *earliest_time.get_or_insert(time) < time)
    };
    Scanner::new(&[], Position(0), &*checkpoint.reader, &request).visit_entries(visit).await?;
    Ok(has_key)
}
