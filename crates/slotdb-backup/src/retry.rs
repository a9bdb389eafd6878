//! Chooses the checkpoint whose tables a command reads, and an older one if the command keeps losing it.
//!
//! Thinning can drop a recent checkpoint whatever the retention is. Older ones are retained longer, and the oldest is
//! never thinned, so a long retention lets every command finish. See `journal/history-archive.md`.

use std::sync::atomic::{AtomicU32, Ordering};

use slotdb_checkpoint::{CheckpointRecord, RetainedCheckpoint, StorageError, read_retained};
use slotdb_format::log::LogPoint;
use slotdb_history::retry_if_collected;

use slotdb_store::ObjectClient;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CheckpointChoice {
    /// How often an attempt halves the index of its checkpoint among the retained ones, of which 0 is the oldest.
    Halved(u32),
    /// The one with this index.
    Exact(usize),
}

impl CheckpointChoice {
    pub const LATEST: Self = Self::Halved(0);

    /// A checkpoint that `newest` retains, and from which the log reaches `point`.
    pub fn find_checkpoint(
        self,
        newest: &CheckpointRecord,
        point: Option<LogPoint>,
    ) -> Result<RetainedCheckpoint, StorageError> {
        let halving_count = match self {
            Self::Halved(count) => count,
            Self::Exact(index) => return Ok(newest.iter_retained().nth(index).expect("the index is one of `newest`")),
        };
        let latest = point.map_or(Ok(newest.to_retained()), |point| newest.find_checkpoint(point))?;
        let latest_index = newest.iter_retained().take_while(|checkpoint| *checkpoint != latest).count();
        Ok(newest.iter_retained().nth(latest_index >> halving_count).unwrap_or(latest))
    }

    /// The record of [`Self::find_checkpoint`].
    pub async fn read_checkpoint(
        self,
        source: &ObjectClient,
        newest: &CheckpointRecord,
        point: Option<LogPoint>,
    ) -> Result<CheckpointRecord, StorageError> {
        let checkpoint = self.find_checkpoint(newest, point)?;
        if checkpoint == newest.to_retained() { Ok(newest.clone()) } else { read_retained(source, &checkpoint).await }
    }
}

/// Runs [`retry_if_collected`] with the latest checkpoint, which needs the least log and outlasts a short retention
/// best. If all those attempts lose their checkpoint, runs it again with an older choice for each attempt.
pub(super) async fn retry_with_older_checkpoints<T, F: Future<Output = Result<T, StorageError>>>(
    source: &ObjectClient,
    attempt: impl Fn(CheckpointRecord, CheckpointChoice) -> F,
) -> Result<T, StorageError> {
    let result = retry_if_collected(source, |newest| attempt(newest, CheckpointChoice::LATEST)).await;
    let Err(StorageError::NotRetained { .. }) = result else { return result };
    let halving_count = AtomicU32::new(1);
    let choose_older = || CheckpointChoice::Halved(halving_count.fetch_add(1, Ordering::Relaxed));
    retry_if_collected(source, |newest| attempt(newest, choose_older())).await
}
