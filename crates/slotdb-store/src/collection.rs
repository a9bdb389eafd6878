//! The tasks that collect garbage after each checkpoint that this node publishes.
//!
//! Each bucket has its own task, so a zonal bucket that does not answer delays only its own collection.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use slotdb_checkpoint::{
    CheckpointBucket, CheckpointRecord, CollectionProgress, Collector, ListedObject, Publication, StorageError,
    ZonalCollector, is_full_listing_due,
};
use slotdb_format::log::ZonalBucketId;
use slotdb_format::store::{PutCondition, StoredObject};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::bucket::Bucket;
use crate::deletion::DELETION_DURATION;
use crate::object_client::{ObjectClient, to_storage_error};
use crate::ownership::OwnedPrefix;
use crate::zonal::ZonalBuckets;

const MIN_COLLECTION_INTERVAL: Duration = Duration::from_secs(10);
/// A process that has just started may end as soon, so its first deletion in a zonal bucket takes only this long.
/// Such a bucket allows 100 times the requests of a busy log.
const FIRST_ZONAL_DELETION_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Publications {
    /// The last checkpoint that this node has published.
    pub own: watch::Receiver<Option<Publication>>,
    /// The last that any node has.
    pub newest: watch::Receiver<Arc<CheckpointRecord>>,
}

/// Yields the newest publication at most once in `MIN_COLLECTION_INTERVAL`.
struct Schedule {
    publications: Publications,
    next_start: Instant,
}

impl Schedule {
    fn new(mut publications: Publications) -> Self {
        publications.own.mark_changed();
        Self { publications, next_start: Instant::now() }
    }

    /// `None` once the node has stopped.
    async fn wait_for_publication(&mut self) -> Option<Publication> {
        sleep_until(self.next_start).await;
        loop {
            self.publications.own.changed().await.ok()?;
            if let Some(publication) = self.publications.own.borrow_and_update().clone() {
                self.next_start = Instant::now() + MIN_COLLECTION_INTERVAL;
                return Some(publication);
            }
        }
    }

    /// Returns at the first checkpoint after `duty_lost`, whose writer collects the same garbage at a rate of its own.
    /// This node's publications up to then are not collected.
    async fn wait_for_successor(&mut self, duty_lost: &Notify) {
        duty_lost.notified().await;
        let Publications { own, newest } = &mut self.publications;
        let is_successor = |record: &Arc<CheckpointRecord>| {
            Some(record.number) > own.borrow().as_ref().map(|publication| publication.record.number)
        };
        drop(newest.wait_for(is_successor).await);
        // If the duty has returned and that checkpoint is this node's own, its publication still follows.
        own.mark_unchanged();
    }

    /// Repeats the collection, since an idle database publishes its next checkpoint only after minutes. The writer of
    /// a later checkpoint collects for that one, and may have deleted what this collection reads.
    fn record_failure(&mut self, error: &StorageError) {
        tracing::warn!(%error, "cannot collect garbage");
        let Publications { own, newest } = &mut self.publications;
        let own_number = own.borrow().as_ref().map(|publication| publication.record.number);
        if own_number >= Some(newest.borrow().number) {
            own.mark_changed();
        }
    }
}

/// Collects the regional bucket. The progress of a purge also covers the zonal buckets.
pub(crate) async fn run_collector(
    prefix: OwnedPrefix,
    publications: Publications,
    collected: watch::Sender<CollectionProgress>,
    duty_lost: Arc<Notify>,
) {
    let (mut schedule, mut collector) = (Schedule::new(publications), Collector::default());
    let client = &prefix.client;
    while let Some(publication) = schedule.wait_for_publication().await {
        let collect = async {
            let progress = collector.collect_garbage(&prefix, &publication).await?;
            if let Some(buckets) = client.get_zonal_buckets()
                && publication.record.history.purge.is_collecting()
            {
                for bucket_id in client.list_zonal_bucket_ids().await? {
                    let mut collector = ZonalCollector::new(bucket_id);
                    collect_zone((buckets, bucket_id), &mut collector, &publication, DELETION_DURATION).await?;
                }
            }
            Ok(collected.send_replace(progress))
        };
        let result = tokio::select! {
            result = collect => result,
            () = schedule.wait_for_successor(&duty_lost) => continue,
        };
        if let Err(error) = result {
            schedule.record_failure(&error);
        }
    }
}

/// Collects every zonal bucket that a node was ever configured with, whatever the setting of this one is.
pub(crate) async fn run_zonal_collectors(client: ObjectClient, publications: Publications) {
    let Some(buckets) = client.get_zonal_buckets() else { return };
    let mut schedule = Schedule::new(publications.clone());
    let (mut tasks, mut bucket_ids, mut listed) = (JoinSet::new(), HashSet::new(), None);
    while let Some(publication) = schedule.wait_for_publication().await {
        // A node registers its buckets before any claim names them.
        let epoch_id = publication.record.cursor.epoch.map(|epoch| epoch.id);
        if listed.is_some_and(|(id, listed_at)| id == epoch_id && !is_full_listing_due(&publication, listed_at)) {
            continue;
        }
        let result = client.list_zonal_bucket_ids().await;
        match result {
            Ok(listed_ids) => {
                listed = Some((epoch_id, publication.record.cursor.head.time));
                for bucket_id in listed_ids.into_iter().filter(|bucket_id| bucket_ids.insert(*bucket_id)) {
                    tasks.spawn(run_zonal_collector(buckets.clone(), bucket_id, publications.clone()));
                }
            }
            Err(error) => schedule.record_failure(&error),
        }
    }
}

async fn run_zonal_collector(buckets: ZonalBuckets, bucket_id: ZonalBucketId, publications: Publications) {
    let (mut schedule, mut collector) = (Schedule::new(publications), ZonalCollector::new(bucket_id));
    let mut duration = FIRST_ZONAL_DELETION_DURATION;
    while let Some(publication) = schedule.wait_for_publication().await {
        let result = collect_zone((&buckets, bucket_id), &mut collector, &publication, duration).await;
        duration = DELETION_DURATION;
        if let Err(error) = result {
            schedule.record_failure(&error);
        }
    }
}

async fn collect_zone(
    (buckets, bucket_id): (&ZonalBuckets, ZonalBucketId),
    collector: &mut ZonalCollector,
    publication: &Publication,
    deletion_duration: Duration,
) -> Result<(), StorageError> {
    let bucket = buckets.resolve_bucket(bucket_id).await.map_err(to_storage_error)?;
    collector
        .collect_slots(&ZoneClient(ObjectClient::from_bucket(&bucket), bucket, deletion_duration), publication)
        .await
}

/// As its [`ObjectClient`], but a listing is not retried. A retry would need memory for every retained slot's name.
/// A deletion is spread over the duration.
struct ZoneClient(ObjectClient, Bucket, Duration);

impl CheckpointBucket for ZoneClient {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        self.0.get_object(path).await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        self.0.put_object(path, bytes, condition).await
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        let objects = self.1.get_object_store().list(Some(&directory.into())).map_err(to_storage_error);
        let objects = objects.map_ok(|object| ListedObject { path: object.location.into(), byte_count: object.size });
        objects
            .try_filter(move |object| std::future::ready(start_after.as_ref().is_none_or(|path| object.path > *path)))
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.0.delete_within(paths, self.2).await
    }
}

#[cfg(test)]
mod tests {
    use slotdb_checkpoint::publish_record;
    use slotdb_format::ids::CheckpointNumber;

    use super::*;

    #[tokio::test]
    async fn a_collection_ends_once_the_duty_is_lost_and_another_node_has_published() {
        let create_record = |number| CheckpointRecord { number: CheckpointNumber(number), ..Default::default() };
        let client = ObjectClient::new(Arc::new(object_store::memory::InMemory::new()));
        let publication = publish_record(&client, create_record(1), PutCondition::CreateOnly).await.unwrap();
        for (is_duty_lost, newest_number, expected) in [(false, 2, false), (true, 1, false), (true, 2, true)] {
            let (_own_sender, own) = watch::channel(publication.clone());
            let (_newest_sender, newest) = watch::channel(Arc::new(create_record(newest_number)));
            let (mut schedule, duty_lost) = (Schedule::new(Publications { own, newest }), Notify::new());
            is_duty_lost.then(|| duty_lost.notify_one());
            assert_eq!(futures::FutureExt::now_or_never(schedule.wait_for_successor(&duty_lost)).is_some(), expected);
        }
    }

    #[tokio::test]
    async fn a_failed_collection_is_repeated_until_another_node_has_published() {
        let create_record = |number| CheckpointRecord { number: CheckpointNumber(number), ..Default::default() };
        let client = ObjectClient::new(Arc::new(object_store::memory::InMemory::new()));
        let publication = publish_record(&client, create_record(1), PutCondition::CreateOnly).await.unwrap();
        for (newest_number, is_repeated) in [(1, true), (2, false)] {
            let (_sender, own) = watch::channel(publication.clone());
            let newest = watch::channel(Arc::new(create_record(newest_number))).1;
            let mut schedule = Schedule::new(Publications { own, newest });
            schedule.wait_for_publication().await.unwrap();
            schedule.record_failure(&StorageError::Missing { path: "checkpoints/0".to_owned() });
            assert_eq!(schedule.publications.own.has_changed().unwrap(), is_repeated);
        }
    }
}
