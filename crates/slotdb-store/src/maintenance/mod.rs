//! Operator tasks that work on the bucket alone. They only read their source, which may be live.

mod backup;
mod copy;
mod log;
mod restore;
mod verify;

pub use backup::back_up_database;
pub use copy::CopySummary;
pub use log::{LogEntry, scan_log};
pub use restore::restore_database;
pub use verify::{VerifyReport, verify_database};

use slotdb_checkpoint::{CheckpointRecord, StorageError, find_checkpoint, read_newest};
use slotdb_format::ids::Position;
use slotdb_format::log::LogHead;
use slotdb_format::time::Timestamp;

use crate::ObjectClient;

/// How often a task starts over because garbage collection deleted what it was about to read.
const MAX_ATTEMPTS: usize = 10;

/// A point in a database's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPoint {
    Position(Position),
    /// The last position whose log time is at most this one.
    Time(Timestamp),
}

impl LogPoint {
    pub(crate) fn is_at_or_after(self, head: &LogHead) -> bool {
        match self {
            Self::Position(position) => head.position <= position,
            Self::Time(time) => head.time <= time,
        }
    }
}

/// The last retained checkpoint from which the log reaches `point`.
pub async fn find_checkpoint_before(client: &ObjectClient, point: LogPoint) -> Result<CheckpointRecord, StorageError> {
    retry_if_collected(client, |newest| async move {
        if !point.is_at_or_after(&newest.oldest_cursor.head) {
            return Err(StorageError::NotRetained { oldest_position: newest.oldest_cursor.head.position });
        }
        find_checkpoint(client, &newest, |head| point.is_at_or_after(head)).await
    })
    .await
}

/// Calls `attempt` with the newest checkpoint, and again if it missed an object while the oldest
/// retained checkpoint changed. Without such a change, a missing object is damage. Fails with
/// [`StorageError::NotRetained`] if garbage collection overtakes `MAX_ATTEMPTS` attempts.
async fn retry_if_collected<T, F: Future<Output = Result<T, StorageError>>>(
    client: &ObjectClient,
    attempt: impl Fn(CheckpointRecord) -> F,
) -> Result<T, StorageError> {
    let mut newest = read_newest(client).await?.record;
    for _ in 0..MAX_ATTEMPTS {
        let oldest_number = newest.oldest_number;
        let result = attempt(newest).await;
        let Err(StorageError::Missing { .. } | StorageError::NotRetained { .. }) = result else { return result };
        newest = read_newest(client).await?.record;
        if newest.oldest_number == oldest_number {
            return result;
        }
    }
    Err(StorageError::NotRetained { oldest_position: newest.oldest_cursor.head.position })
}
