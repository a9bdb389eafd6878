//! Lets a restore start from the parent of a damaged newest checkpoint.
//!
//! Invariants:
//! - A node derives checkpoint `n` from `n - 1`, and the floor of `n` keeps every slot after that parent. The object `n - 1`
//!   counts only if the hash chain runs from it through those slots to the floor's position, so its state is a committed one.
//!   A copy has no such slots, and none of its unpublished checkpoints counts.
//! - A checkpoint gives up history for a purge only if its parent has that purge unfinished.

use slotdb_checkpoint::{CheckpointRecord, StorageError, get_checkpoint_path, read_floor, read_record};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::Floor;
use slotdb_history::UncopiedBatches;

use crate::{LogScanner, ObjectClient};

/// Returns the newest checkpoint's parent if `error` is the damage of that checkpoint. Each refusal includes `error`.
pub(super) async fn read_fallback_checkpoint(
    source: &ObjectClient,
    error: StorageError,
) -> Result<CheckpointRecord, StorageError> {
    let StorageError::Damaged { path, source: decode_error } = &error else { return Err(error) };
    let (floor, _) = read_floor(source).await?;
    if *path != get_checkpoint_path(floor.checkpoint_number) || matches!(decode_error, DecodeError::NewerFormat(_)) {
        return Err(error);
    }
    match read_verified_parent(source, floor).await {
        Ok(parent) => {
            tracing::warn!(%error, "restoring from the checkpoint before the newest");
            Ok(parent)
        }
        Err(cause @ StorageError::Unavailable(_)) => Err(cause),
        Err(cause) => {
            Err(StorageError::InvalidArgument(format!("{error}; the checkpoint before it cannot replace it: {cause}")))
        }
    }
}

async fn read_verified_parent(source: &ObjectClient, floor: Floor) -> Result<CheckpointRecord, StorageError> {
    let parent = read_record(source, CheckpointNumber(floor.checkpoint_number.0 - 1)).await?;
    let purge_position = parent.catalog.get_purge_position();
    if purge_position > parent.history.purge.finished_position {
        return Err(StorageError::InvalidArgument(format!("its purge at position {purge_position} is unfinished")));
    }
    let uncopied_batches = if source.is_regional_only { UncopiedBatches::Ignore } else { UncopiedBatches::Include };
    let mut scanner = LogScanner::new(source.clone(), parent.cursor, uncopied_batches);
    let mut head = parent.cursor.head;
    while let Some(batch) = scanner.read_batch().await?.filter(|batch| batch.encoded.header.extends(&head)) {
        head = batch.get_head();
        if head.position >= floor.checkpoint_position {
            return Ok(parent);
        }
    }
    Err(StorageError::InvalidArgument(format!("no slots continue it to position {}", floor.checkpoint_position)))
}
