//! Publication and garbage collection with processes that crash or pause at every request.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use slotdb_checkpoint::{
    CheckpointBucket, Collector, JobConfig, ListedObject, StorageError, ZonalCollector, read_newest,
};
use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
use slotdb_format::log::{EpochHeader, LiveEpoch, LogCursor, Slot, ZonalBucketId};
use slotdb_format::store::{ObjectName, PutCondition, StoredObject};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{LogScanner, ObjectClient, UncopiedBatches};
use slotdb_test_database::{RETENTION, TestDatabase, create_checkpointer, list_paths};
use tokio::sync::Notify;

/// Stops before one request until it is resumed. A process that is never resumed has crashed.
/// Listings are in reverse order.
struct PausingBucket {
    client: ObjectClient,
    remaining_request_count: Cell<i64>,
    paused: Notify,
    resumed: Notify,
    /// An object whose deletion fails.
    locked_path: Option<String>,
    deleted_paths: RefCell<Vec<String>>,
}

impl PausingBucket {
    fn new(client: &ObjectClient, request_index: i64) -> Self {
        let remaining_request_count = Cell::new(request_index);
        Self {
            client: client.clone(),
            remaining_request_count,
            paused: Notify::new(),
            resumed: Notify::new(),
            locked_path: None,
            deleted_paths: RefCell::default(),
        }
    }

    async fn acquire_permit(&self) {
        if self.remaining_request_count.replace(self.remaining_request_count.get() - 1) == 0 {
            self.paused.notify_one();
            self.resumed.notified().await;
        }
    }
}

impl CheckpointBucket for PausingBucket {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        self.acquire_permit().await;
        self.client.get_object(path).await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        self.acquire_permit().await;
        self.client.put_object(path, bytes, condition).await
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        let list = async {
            self.acquire_permit().await;
            stream::iter(self.client.list_objects(directory, start_after).collect::<Vec<_>>().await.into_iter().rev())
        };
        stream::once(list).flatten()
    }

    async fn delete_objects(&self, mut paths: Vec<String>) -> Result<(), StorageError> {
        self.acquire_permit().await;
        let locked_path = paths.extract_if(.., |path| Some(&*path) == self.locked_path.as_ref()).next();
        self.deleted_paths.borrow_mut().extend(paths.clone());
        self.client.delete_objects(paths).await?;
        locked_path.map_or(Ok(()), |path| Err(StorageError::Unavailable(format!("{path} is locked"))))
    }
}

#[tokio::test]
async fn a_checkpointer_and_collector_may_crash_or_resume_at_every_request() {
    for (resumes, request_index) in
        [false, true].into_iter().flat_map(|resumes| (0..17).map(move |index| (resumes, index)))
    {
        let mut database = TestDatabase::create().await;
        database.run_rounds(4).await;
        database.write_fence().await;
        database.write_batches(3).await;
        database.state.seal_layer(database.cursor);

        let bucket = PausingBucket::new(&database.client, request_index);
        let mut checkpointer = create_checkpointer(&database.client, TreeConfig::default(), RETENTION);
        let layers = database.state.get_sealed_layers();
        let mut stale_process = Box::pin(async {
            let publication = checkpointer.write_checkpoint(&bucket, &layers).await?;
            let Some(publication) = publication else { return Ok(()) };
            Collector::default().collect_garbage(&bucket, &publication).await.map(drop)
        });
        let is_paused = tokio::select! {
            result = &mut stale_process => result.map(|()| false).unwrap(),
            () = bucket.paused.notified() => true,
        };
        assert!(is_paused || request_index > 8, "the process made only {request_index} requests");
        assert!(!is_paused || request_index < 16, "the process makes more requests than the test covers");
        database.assert_recoverable().await;
        database.run_rounds(6).await;

        let floor = read_newest(&database.client).await.unwrap().record.to_floor();
        if is_paused && resumes {
            bucket.resumed.notify_one();
            // It may fail on an object that has been deleted.
            let _: Result<(), StorageError> = stale_process.await;
        }
        assert_eq!(read_newest(&database.client).await.unwrap().record.to_floor(), floor);
        database.assert_recoverable().await;
        database.run_rounds(4).await;
        database.assert_recoverable().await;
        let newest = read_newest(&database.client).await.unwrap().record;
        let checkpoint_count = newest.iter_retained().count() as u64;
        assert_eq!(list_paths(&database.store, "checkpoints").await.len() as u64, checkpoint_count);
    }
}

#[tokio::test]
async fn collection_bounds_the_bucket_and_keeps_every_fence() {
    let mut database = TestDatabase::create().await;
    for _ in 0..30 {
        database.run_rounds(2).await;
        database.write_fence().await;
    }
    database.write_batches(1).await;
    database.assert_recoverable().await;

    let newest = read_newest(&database.client).await.unwrap().record;
    assert_eq!(newest.cursor.head.time.0 - newest.get_oldest_head().time.0, 6000, "two checkpoints cover 5 s");
    let retained_slots = (newest.to_floor().slot.0..database.cursor.resume_slot.0).map(SlotNumber);
    let mut expected: Vec<String> = retained_slots.map(|number| ObjectName::Slot(number).to_string()).collect();
    expected.extend(database.fence_paths.iter().cloned());
    expected.sort();
    expected.dedup();
    assert_eq!(list_paths(&database.store, "log").await, expected);
    assert_eq!(list_paths(&database.store, "checkpoints").await.len(), 3);
    let table_count = list_paths(&database.store, "tables").await.len();
    assert!(table_count < 10, "{table_count} tables remain after 60 checkpoints");

    let oldest_position = newest.get_oldest_head().position;
    let mut scanner = LogScanner::new(database.client.clone(), LogCursor::default(), UncopiedBatches::Await);
    assert_eq!(scanner.read_batch().await, Err(StorageError::NotRetained { oldest_position }));
}

#[tokio::test]
async fn an_unordered_listing_is_read_to_its_end() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    database.write_batches(100).await;
    let bucket = PausingBucket::new(&database.client, i64::MAX);
    let publication = database.publish_through(&bucket).await.unwrap().unwrap();
    assert_eq!(Collector::default().collect_garbage(&bucket, &publication).await.unwrap().slot, SlotNumber(4));
    assert_eq!(list_paths(&database.store, "log").await[0], ObjectName::Slot(SlotNumber(4)).to_string());
}

#[tokio::test]
async fn an_object_that_cannot_be_deleted_keeps_no_other() {
    let mut database = TestDatabase::create().await;
    let client = database.client.clone();
    database.write_batches(1100).await;
    database.publish_through(&client).await.unwrap();
    database.write_batches(6).await;
    let publication = database.publish_through(&client).await.unwrap().unwrap();
    // The listing is in reverse order, so this slot is in the first of two bulk deletes.
    let locked_path = ObjectName::Slot(SlotNumber(1000)).to_string();
    let bucket = PausingBucket { locked_path: Some(locked_path.clone()), ..PausingBucket::new(&client, -1) };
    Collector::default().collect_garbage(&bucket, &publication).await.unwrap_err();
    let floor_path = ObjectName::Slot(publication.record.to_floor().slot).to_string();
    assert_eq!(list_paths(&database.store, "log").await[..2], [locked_path, floor_path]);
}

#[tokio::test]
async fn listed_zonal_slots_are_deleted_oldest_first() {
    let mut database = TestDatabase::create().await;
    database.write_batches(3).await;
    let client = database.client.clone();
    let mut publication = database.publish_through(&client).await.unwrap().unwrap();
    publication.record.history.floor_cursor = LogCursor { resume_slot: SlotNumber(3), ..LogCursor::default() };
    let bucket_id = ZonalBucketId(1);
    let paths = [(1, 9), (1, 10), (2, 1)].map(|(claim_slot, slot_number)| {
        let epoch_id = EpochId { claim_slot: SlotNumber(claim_slot), node_id: NodeId(1) };
        ObjectName::Zonal { bucket_id, epoch_id, slot_number: SlotNumber(slot_number) }.to_string()
    });
    for path in &paths {
        client.put_object(path, vec![0; 100].into(), PutCondition::Overwrite).await.unwrap();
    }
    let bucket = PausingBucket::new(&client, -1);
    ZonalCollector::new(bucket_id).collect_slots(&bucket, &publication).await.unwrap();
    assert_eq!(bucket.deleted_paths.into_inner(), paths);
}

#[tokio::test]
async fn void_slots_past_the_end_of_an_idle_log_are_replaced_by_fences() {
    let mut database = TestDatabase::create().await;
    database.write_batches(3).await;
    let client = database.client.clone();
    let mut publication = database.publish_through(&client).await.unwrap().unwrap();
    let cursor = &mut publication.record.cursor;
    let (start, end) = (cursor.head, cursor.resume_slot.0);
    let create_id = |claim_slot, node_id| EpochId { claim_slot: SlotNumber(claim_slot), node_id: NodeId(node_id) };
    let (previous, live, rival) = (create_id(0, 1), create_id(2, 2), create_id(2, 3));
    let (late_rival, successor) = (create_id(end + 20, 4), create_id(end + 30, 5));
    let create_slot = |number, epoch_id: EpochId, predecessor| {
        let header =
            EpochHeader { slot_number: SlotNumber(number), epoch_id, window: 1, complete_below: SlotNumber(0) };
        let (leader_address, batches) = (String::new(), Vec::new());
        match predecessor {
            None => Slot::Data { header, batches },
            _ => Slot::Claim {
                header,
                start,
                leader_address,
                format_version: 3,
                predecessor,
                zonal: None,
                role: Default::default(),
                batches,
            },
        }
    };
    cursor.epoch = LiveEpoch::from_claim(&create_slot(2, live, Some(previous)));
    let cases = [
        (end, live, None, false),
        (end + 10, rival, None, true),
        (end + 20, late_rival, Some(previous), true),
        (end + 21, late_rival, None, true),
        (end + 30, successor, Some(live), false),
        (end + 31, successor, None, false),
        // Its claim has not landed yet.
        (end + 41, create_id(end + 40, 6), None, false),
    ];
    let get_path = |number| ObjectName::Slot(SlotNumber(number)).to_string();
    for (number, epoch_id, predecessor, _) in cases {
        let bytes = create_slot(number, epoch_id, predecessor).encode().concat().into();
        client.put_object(&get_path(number), bytes, PutCondition::CreateOnly).await.unwrap();
    }
    Collector::default().collect_garbage(&client, &publication).await.unwrap();
    for (number, epoch_id, predecessor, is_void) in cases {
        let bytes = client.get_object(&get_path(number)).await.unwrap().unwrap().bytes;
        let expected = if is_void { Slot::Fence } else { create_slot(number, epoch_id, predecessor) };
        assert_eq!(Slot::decode(SlotNumber(number), &bytes), Ok(expected), "slot {number}");
    }
}

#[tokio::test]
async fn a_large_backlog_is_published_in_several_checkpoints() {
    let mut database = TestDatabase::create().await;
    let (client, mut expected) = (database.client.clone(), Vec::new());
    for _ in 0..3 {
        database.write_batches(3).await;
        database.state.seal_layer(database.cursor);
        expected.push(database.cursor.head.position);
    }
    database.checkpointer.set_job_config(JobConfig { flush_bytes: 1, ..JobConfig::default() });
    let (layers, mut positions) = (database.state.get_sealed_layers(), Vec::new());
    while let Some(publication) = database.checkpointer.write_checkpoint(&client, &layers).await.unwrap() {
        positions.push(publication.record.cursor.head.position);
    }
    // A checkpoint includes each later layer whose job has finished.
    assert_eq!((positions.first(), positions.last()), (expected.first(), expected.last()));
    assert!(positions.iter().all(|position| expected.contains(position)), "{positions:?} are not in {expected:?}");
    database.assert_recoverable().await;
}
