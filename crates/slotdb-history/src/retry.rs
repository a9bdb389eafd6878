//! Starting over when garbage collection overtakes a reader.

use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord, StorageError, read_newest};

/// How often a task starts over because garbage collection deleted what it was about to read.
pub(crate) const MAX_ATTEMPTS: usize = 10;

/// Calls `attempt` with the newest checkpoint, and again if it missed an object while another checkpoint was
/// published. The object is lost if none was, or if the later attempt misses it too: garbage collection deletes nothing
/// that a later checkpoint needs. Fails with [`StorageError::NotRetained`] if it overtakes `MAX_ATTEMPTS` attempts.
pub async fn retry_if_collected<T, F: Future<Output = Result<T, StorageError>>>(
    bucket: &impl CheckpointBucket,
    attempt: impl Fn(CheckpointRecord) -> F,
) -> Result<T, StorageError> {
    let mut newest = read_newest(bucket).await?.record;
    let mut missing_paths = Vec::new();
    for _ in 0..MAX_ATTEMPTS {
        let number = newest.number;
        let result = attempt(newest).await;
        match &result {
            Err(StorageError::Missing { path }) if !missing_paths.contains(path) => missing_paths.push(path.clone()),
            Err(StorageError::NotRetained { .. }) => {}
            _ => return result,
        }
        newest = read_newest(bucket).await?.record;
        if newest.number == number {
            return result;
        }
    }
    Err(StorageError::NotRetained { oldest_position: newest.get_oldest_head().position })
}
