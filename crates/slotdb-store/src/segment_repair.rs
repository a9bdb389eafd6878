//! Writes this node's segments again if the store has lost them and no checkpoint takes their values, as after a seal.
//!
//! A name has one content, and a PUT may land at any time, so a repair changes no value.

use std::sync::Arc;

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointBucket, SEGMENT_LOSS_TIMEOUT, SegmentFetcher, StorageError, read_newest};
use slotdb_format::collections::HashMap;
use slotdb_format::segment::{SEGMENT_DIRECTORY, SegmentName};
use slotdb_format::store::PutCondition;

use crate::ObjectClient;

/// A segment is checked from the second round after its PUT on, which is before anyone gives it up.
const ROUNDS_PER_LOSS_TIMEOUT: u32 = 3;

/// Runs until it is dropped. It sends no request while `fetcher` has no segment that this node wrote before the last round.
pub async fn run_segment_repair(client: ObjectClient, fetcher: Arc<SegmentFetcher>) {
    let mut segments = Vec::new();
    loop {
        tokio::time::sleep(SEGMENT_LOSS_TIMEOUT / ROUNDS_PER_LOSS_TIMEOUT).await;
        let mut old_segments = std::mem::replace(&mut segments, fetcher.list_own_segments());
        old_segments.retain(|segment| segments.binary_search(segment).is_ok());
        if let Err(error) = repair_segments(&client, &fetcher, old_segments).await {
            tracing::debug!(%error, "cannot check this node's segments");
        }
    }
}

/// `segments` has the name and the size of each.
async fn repair_segments(
    client: &ObjectClient,
    fetcher: &SegmentFetcher,
    mut segments: Vec<(SegmentName, u64)>,
) -> Result<(), StorageError> {
    remove_flushed_segments(client, &mut segments).await?;
    if segments.is_empty() {
        return Ok(());
    }
    let objects = client.list_objects(SEGMENT_DIRECTORY, None).map_ok(|object| (object.path, object.byte_count));
    let sizes: HashMap<_, _> = objects.try_collect().await?;
    segments.retain(|(name, byte_count)| sizes.get(&name.to_string()) != Some(byte_count));
    // A segment may have been collected before the listing.
    remove_flushed_segments(client, &mut segments).await?;
    for (name, byte_count) in segments {
        if let Some(object) = fetcher.find_cached_range(name, 0..byte_count) {
            client.put_object(&name.to_string(), object, PutCondition::Overwrite).await?;
            tracing::warn!(segment = %name, "wrote a missing or truncated segment again");
        }
    }
    Ok(())
}

/// Keeps the segments that were written after the newest checkpoint.
async fn remove_flushed_segments(
    client: &ObjectClient,
    segments: &mut Vec<(SegmentName, u64)>,
) -> Result<(), StorageError> {
    if !segments.is_empty() {
        let checkpoint_time = read_newest(client).await?.record.cursor.head.time;
        segments.retain(|(name, _)| name.time >= checkpoint_time);
    }
    Ok(())
}
