//! Stops the old primary of a promotion that loses writes. A synchronous one stops by itself.
//!
//! Invariant: once [`fence_primary`] has returned, the old primary commits or acknowledges no later request.
use std::time::Duration;

use futures::future::BoxFuture;
use slotdb_checkpoint::StorageError;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::DatabaseId;
use slotdb_format::model::MirrorSetting;
use slotdb_format::stored::witness::WITNESS_LEASE;
use slotdb_format::wire::MIRROR_SLOT_INTERVAL;
use slotdb_txn::Catalog;

use crate::epoch::{MirrorBucket, read_log, wait_for_later_slot};
use crate::identity::read_mirror_checkpoint;

/// The promoter's clock may be faster than a node's by one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 10;
const GROWTH_INTERVAL: Duration = MIRROR_SLOT_INTERVAL.saturating_mul(3);
const GROWTH_INTERVAL_COUNT: u32 = 3;

/// What a promoter can do about the mirror's primary. Both methods fail with [`StorageError::InvalidArgument`] if the
/// mirror must not replace it, and with another error if it cannot be reached.
pub trait OldPrimary: Sync {
    /// Fails if [`Self::stop_commits`] would. It changes nothing.
    fn check_stoppable(&self) -> BoxFuture<'_, Result<(), StorageError>>;
    /// Returns once the primary can commit nothing more. The future may be dropped.
    fn stop_commits(&self) -> BoxFuture<'_, Result<(), StorageError>>;
}

/// A primary of which the operator states that no node runs. Each reads a witness when it starts again.
pub struct StoppedPrimary;

impl OldPrimary for StoppedPrimary {
    fn check_stoppable(&self) -> BoxFuture<'_, Result<(), StorageError>> {
        Box::pin(async { Ok(()) })
    }

    fn stop_commits(&self) -> BoxFuture<'_, Result<(), StorageError>> {
        self.check_stoppable()
    }
}

/// Whether a leader of the primary is copying to `mirror`. Its last slots may land after it has stopped, so the log must
/// grow during several consecutive intervals.
pub async fn is_log_growing(mirror: &impl MirrorBucket, mirror_id: DatabaseId) -> Result<bool, StorageError> {
    let mut cursor = read_mirror_checkpoint(mirror, mirror_id).await?.record.cursor;
    for read_index in 0..=GROWTH_INTERVAL_COUNT {
        if read_index > 0 {
            mirror.start_timer(GROWTH_INTERVAL).await;
        }
        let tail = tokio::select! {
            biased;
            tail = read_log(mirror, cursor, drop) => tail?,
            _ = wait_for_later_slot(mirror) => return Ok(true),
        };
        let Some(tail) = tail else { return Ok(false) };
        if std::mem::replace(&mut cursor, tail.get_cursor()).head == cursor.head && read_index > 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether every node of the primary keeps to the lease. `catalog` is the mirror's. Nodes of version 5 have no lease.
pub(crate) fn has_witness_lease(catalog: &Catalog) -> bool {
    catalog.get_cluster_version() >= ClusterVersion::V6
        && catalog.get_mirror().is_some_and(MirrorSetting::has_witness_lease)
}

/// Call it once every witness is `Promoted`, so that no read renews a lease.
pub(crate) async fn fence_primary(
    primary: &dyn OldPrimary,
    has_witness_lease: bool,
    clock: &impl MirrorBucket,
) -> Result<(), StorageError> {
    if !has_witness_lease {
        return primary.stop_commits().await;
    }
    tokio::select! {
        biased;
        result @ (Ok(()) | Err(StorageError::InvalidArgument(_))) = primary.stop_commits() => result,
        () = clock.start_timer(WITNESS_LEASE + WITNESS_LEASE / CLOCK_RATE_DIVISOR) => Ok(()),
    }
}
