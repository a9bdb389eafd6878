//! Backup, restore and verification.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{LogPoint, back_up_database, extend_backup, restore_database, scan_log, verify_database};
use slotdb_checkpoint::{get_checkpoint_path, read_newest};
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind};
use slotdb_format::ids::{CheckpointNumber, IntentId, Position, Sequence};
use slotdb_format::legacy::clock::{decode_time_lags, encode_time_lags};
use slotdb_format::log::{DatabaseSeal, Slot};
use slotdb_format::store::ObjectName;
use slotdb_format::stored::clock_log::InvalidTimes;
use slotdb_format::stored::lease::{ClockReading, Lease, encode_lease_without_holder};
use slotdb_format::time::Timestamp;
use slotdb_store::{Bucket, BucketOptions, ObjectClient, StorageError, recover_state};
use slotdb_test_database::{TestDatabase, WRITER_ID, list_paths, recover_restored_rows, recover_rows};
use slotdb_txn::{IntentStatus, LoadedRecords};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::interruptions::parse_inbox_number;
use crate::interruptions::write_insert;
use crate::proxy::{Failure, Proxy, open_bucket};

fn create_destination() -> (Arc<dyn ObjectStore>, ObjectClient) {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    (store.clone(), ObjectClient::new(store))
}

/// The number and the contents of the only inbox object.
async fn read_inbox_object(store: &Arc<dyn ObjectStore>) -> (u64, Bytes) {
    let [path] = list_paths(store, "inbox").await.try_into().unwrap();
    let bytes = store.get(&path.as_str().into()).await.unwrap().bytes().await.unwrap();
    (parse_inbox_number(&path), bytes)
}

async fn is_applied(store: &Arc<dyn ObjectStore>, sequence: u64) -> bool {
    let (mut state, mut loaded) = (recover_state(store.clone()).await.unwrap(), LoadedRecords::default());
    loop {
        match state.get_intent_status(IntentId { writer_id: WRITER_ID, sequence: Sequence(sequence) }, &loaded) {
            Ok(status) => return matches!(status, IntentStatus::Decided(_)),
            Err(request) => loaded = request.execute().await.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_backup_restores_to_every_position_that_it_covers() {
    for round_count in [0, 5] {
        let mut database = TestDatabase::create().await;
        database.run_rounds(round_count).await;
        database.write_fence().await;
        database.write_batches(2).await;
        write_insert(&database.store, 1).await;
        let oldest_position = read_newest(&database.client).await.unwrap().record.get_oldest_head().position;

        let (backup_store, backup) = create_destination();
        let history_start = Some(LogPoint::Position(oldest_position));
        let summary = back_up_database(&database.client, &backup, history_start, &drop).await.unwrap();
        assert_eq!((summary.first_position, summary.last_position), (oldest_position, database.cursor.head.position));
        assert_eq!(read_inbox_object(&backup_store).await, read_inbox_object(&database.store).await);
        assert_eq!(recover_rows(&backup_store).await, recover_rows(&database.store).await);

        for position in oldest_position.0.max(1)..=summary.last_position.0 {
            let (store, destination) = create_destination();
            let restored = restore_database(&backup, &destination, Some(LogPoint::Position(Position(position))), &drop)
                .await
                .unwrap();
            assert_eq!(
                recover_restored_rows(&store, restored).await,
                (Position(position), database.history[position as usize].clone())
            );
            assert!(is_applied(&store, position).await && !is_applied(&store, position + 1).await);
            assert_eq!(verify_database(&destination).await.unwrap().problems, []);
        }
        let (store, destination) = create_destination();
        let result =
            restore_database(&backup, &destination, Some(LogPoint::Time(database.cursor.head.time)), &drop).await;
        assert!(result.is_err_and(|error| error.to_string().contains("has not passed time")));
        let time = LogPoint::Time(Timestamp(database.cursor.head.time.0 - 1));
        let restored = restore_database(&backup, &destination, Some(time), &drop).await.unwrap();
        assert_eq!(recover_restored_rows(&store, restored).await.0.0, summary.last_position.0 - 3);
    }
}

#[tokio::test]
async fn restore_refuses_a_time_within_a_recorded_lag_also_from_a_backup() {
    let mut database = TestDatabase::create().await;
    database.write_batches(2).await;
    let [incremental_backup, full_backup] = [create_destination().1, create_destination().1];
    back_up_database(&database.client, &incremental_backup, None, &drop).await.unwrap();
    let time = database.cursor.head.time;
    database.write_batches(3).await;
    let mut lags = InvalidTimes::default();
    lags.add_ranges([time..=time]);
    database.store.put(&"time-lags".into(), encode_time_lags(&lags).into()).await.unwrap();
    extend_backup(&database.client, &incremental_backup, None, &drop).await.unwrap();
    back_up_database(&database.client, &full_backup, None, &drop).await.unwrap();
    let restore_time =
        async |source, time| restore_database(source, &create_destination().1, Some(LogPoint::Time(time)), &drop).await;
    for source in [&database.client, &incremental_backup, &full_backup] {
        assert!(restore_time(source, time).await.unwrap_err().to_string().contains("could select a later write"));
        restore_time(source, time.add_offset_ms(1)).await.unwrap();
    }

    database.store.put(&"time-lags".into(), "damaged".into()).await.unwrap();
    assert!(restore_time(&database.client, time).await.unwrap_err().to_string().contains("could select a later write"));
    let problems = verify_database(&database.client).await.unwrap().problems;
    assert!(matches!(&problems[..], [StorageError::Damaged { path, .. }] if path == "time-lags"), "{problems:?}");
}

#[tokio::test]
async fn restore_refuses_a_time_while_only_the_clock_reading_shows_a_lag_also_from_a_backup() {
    let mut database = TestDatabase::create().await;
    database.write_batches(2).await;
    let time = database.cursor.head.time;
    database.write_batches(3).await;
    let mut lease = Lease::new_without_holder(database.cursor.resume_slot);
    lease.node_id.0 = 1;
    for (path, lag_ms) in [("lease", 0), ("clock-reading", 5000)] {
        lease.renewed_at.0 += 1_000_000;
        let reading = ClockReading { log_time: time, wall_clock: time, store_time: time.add_offset_ms(lag_ms) };
        database.store.put(&path.into(), lease.encode(Some(reading)).into()).await.unwrap();
    }
    let backup = create_destination().1;
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    for source in [&database.client, &backup] {
        let result = restore_database(source, &create_destination().1, Some(LogPoint::Time(time)), &drop).await;
        assert!(result.unwrap_err().to_string().contains("could select a later write"));
    }
}

#[tokio::test]
async fn restore_refuses_a_time_long_after_the_last_reading() {
    let mut database = TestDatabase::create().await;
    database.write_batches(20).await;
    let time = database.cursor.head.time;
    database.write_batches(3).await;
    let mut lease = Lease::new_without_holder(database.cursor.resume_slot);
    lease.node_id.0 = 1;
    for (age_ms, is_refused) in [(15_000, false), (17_000, true)] {
        let log_time = time.add_offset_ms(-age_ms);
        let reading = ClockReading { log_time, wall_clock: log_time, store_time: log_time };
        database.store.put(&"lease".into(), lease.encode(Some(reading)).into()).await.unwrap();
        let result =
            restore_database(&database.client, &create_destination().1, Some(LogPoint::Time(time)), &drop).await;
        let has_message = result.err().map(|error| error.to_string().contains("could select a later write"));
        assert_eq!(has_message, is_refused.then_some(true), "age_ms is {age_ms}");
    }
}

#[tokio::test]
async fn backup_refuses_a_time_long_after_the_last_reading_of_its_source() {
    for (age_ms, is_refused) in [(1000, false), (17_000, true)] {
        let mut database = TestDatabase::create().await;
        database.write_batches(20).await;
        let [incremental_backup, full_backup] = [create_destination().1, create_destination().1];
        back_up_database(&database.client, &incremental_backup, None, &drop).await.unwrap();
        let time = database.cursor.head.time;
        database.write_batches(3).await;
        let mut lease = Lease::new_without_holder(database.cursor.resume_slot);
        lease.node_id.0 = 1;
        let log_time = time.add_offset_ms(-age_ms);
        let reading = ClockReading { log_time, wall_clock: log_time, store_time: log_time };
        database.store.put(&"lease".into(), lease.encode(Some(reading)).into()).await.unwrap();
        extend_backup(&database.client, &incremental_backup, None, &drop).await.unwrap();
        back_up_database(&database.client, &full_backup, None, &drop).await.unwrap();
        for source in [&incremental_backup, &full_backup] {
            let result = restore_database(source, &create_destination().1, Some(LogPoint::Time(time)), &drop).await;
            let has_message = result.err().map(|error| error.to_string().contains("could select a later write"));
            assert_eq!(has_message, is_refused.then_some(true), "age_ms is {age_ms}");
        }
    }
}

/// The lease is stored 50 s after its reading, like a renewal of release 0.3.0.
#[tokio::test]
async fn restore_refuses_a_time_after_a_repeated_reading_only_if_the_last_slot_is_late() {
    for (lag_ms, is_refused) in [(-10_000, false), (4000, true)] {
        let mut database = TestDatabase::create().await;
        let now = Timestamp(0) + std::time::UNIX_EPOCH.elapsed().unwrap();
        database.outage_ms = now.add_offset_ms(-lag_ms - 23_000).0 - database.cursor.head.time.0;
        database.write_batches(20).await;
        let time = database.cursor.head.time;
        database.write_batches(3).await;
        database.write_fence().await;
        let mut lease = Lease::new_without_holder(database.cursor.resume_slot);
        lease.node_id.0 = 1;
        let log_time = now.add_offset_ms(-50_000);
        let reading = ClockReading { log_time, wall_clock: log_time, store_time: log_time };
        database.store.put(&"lease".into(), lease.encode(Some(reading)).into()).await.unwrap();
        let backup = create_destination().1;
        back_up_database(&database.client, &backup, None, &drop).await.unwrap();
        for source in [&database.client, &backup] {
            let result = restore_database(source, &create_destination().1, Some(LogPoint::Time(time)), &drop).await;
            let has_message = result.err().map(|error| error.to_string().contains("could select a later write"));
            assert_eq!(has_message, is_refused.then_some(true), "lag_ms is {lag_ms}");
        }
    }
}

/// The last lease precedes a downtime of an hour.
#[tokio::test]
async fn backup_after_a_term_without_a_stored_reading_invalidates_no_future_time() {
    let mut database = TestDatabase::create().await;
    let now = Timestamp(0) + std::time::UNIX_EPOCH.elapsed().unwrap();
    database.outage_ms = now.add_offset_ms(-3000).0 - database.cursor.head.time.0;
    database.write_batches(3).await;
    let mut lease = Lease::new_without_holder(database.cursor.resume_slot);
    lease.node_id.0 = 1;
    let log_time = now.add_offset_ms(-3_600_000);
    let reading = ClockReading { log_time, wall_clock: log_time, store_time: log_time };
    database.store.put(&"lease".into(), lease.encode(Some(reading)).into()).await.unwrap();
    let (store, backup) = create_destination();
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let bytes = store.get(&"time-lags".into()).await.unwrap().bytes().await.unwrap();
    let end = *decode_time_lags(&bytes).unwrap().get_ranges().last().unwrap().end();
    assert!(end <= slotdb_store::read_wall_clock(), "a future time is invalid");
}

#[tokio::test]
async fn verify_names_a_damaged_record_of_the_direct_path() {
    let database = TestDatabase::create().await;
    database.store.put(&"direct-path".into(), "damaged".into()).await.unwrap();
    let problems = verify_database(&database.client).await.unwrap().problems;
    assert!(matches!(&problems[..], [StorageError::Damaged { path, .. }] if path == "direct-path"), "{problems:?}");
}

#[tokio::test]
async fn a_restore_of_the_end_has_the_inbox_and_shares_no_later_position() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(2).await;
    database.write_batches(2).await;
    write_insert(&database.store, 1).await;
    let (mut source, mut source_position) = (database.client.clone(), database.cursor.head.position);
    for _ in 0..3 {
        let (store, destination) = create_destination();
        let summary = restore_database(&source, &destination, None, &drop).await.unwrap();
        assert_eq!(
            recover_restored_rows(&store, summary).await,
            (source_position, database.history.last().unwrap().clone())
        );
        assert_eq!(read_inbox_object(&store).await, read_inbox_object(&database.store).await);
        assert!((source_position.0 + (1 << 39)..1 << 53).contains(&summary.first_position.0), "{summary:?}");
        let sibling = restore_database(&source, &create_destination().1, None, &drop).await.unwrap();
        assert_ne!(sibling.first_position, summary.first_position);
        (source, source_position) = (destination, summary.last_position);
    }
}

#[tokio::test]
async fn a_backup_starts_over_when_collection_deletes_its_source() {
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut database =
        TestDatabase::create_in(open_bucket(&emulator.get_endpoint(), "source").get_object_store()).await;
    database.run_rounds(3).await;
    // The backup can read no table until the collection has run.
    let is_collected = Arc::new(AtomicBool::new(false));
    let is_readable = is_collected.clone();
    let proxy = Proxy::start(&emulator, move |_, request| {
        (request.path.contains("/tables/") && !is_readable.load(Ordering::SeqCst)).then_some(Failure::Status(503))
    })
    .await;
    let source = ObjectClient::from_bucket(&proxy.open_bucket("source"));
    let (store, destination) = create_destination();
    let (first_position, has_copied) = (database.cursor.head.position, tokio::sync::Notify::new());
    database.write_batches(1).await;
    let on_progress = |_| has_copied.notify_one();
    let mut backup = Box::pin(back_up_database(&source, &destination, None, &on_progress));
    tokio::select! {
        _ = &mut backup => panic!("the backup finished before it reported progress"),
        () = has_copied.notified() => {}
    }
    assert_eq!(recover_state(store.clone()).await.err(), Some(StorageError::IncompleteCopy));
    database.run_rounds(12).await;
    is_collected.store(true, Ordering::SeqCst);

    assert!(backup.await.unwrap().first_position > first_position);
    assert_eq!(recover_rows(&store).await, recover_rows(&database.store).await);
    // The source's newest checkpoint is at the end of its log, so any other object is from the first attempt.
    assert_eq!(list_paths(&store, "archive").await, [""; 0]);
    let tables = read_newest(&destination).await.unwrap().record.engine.tables;
    assert_eq!(list_paths(&store, "tables").await.len(), tables.len());
}

#[tokio::test]
async fn a_backup_omits_a_seal_that_fills_a_hole_during_the_copy() {
    let mut database = TestDatabase::create().await;
    database.write_batches(100).await;
    let seal_number = database.cursor.resume_slot;
    let put_slot = async |slot_number, slot: Slot| {
        let path = ObjectName::Slot(slot_number).to_string();
        database.store.put(&path.into(), slot.encode().into_iter().collect()).await.unwrap();
    };
    put_slot(seal_number.next(), Slot::Fence).await;
    let (store, destination) = create_destination();
    let seal = Slot::Seal(DatabaseSeal { successor: None });
    let on_progress = |_| put_slot(seal_number, seal.clone()).now_or_never().unwrap();
    back_up_database(&database.client, &destination, None, &on_progress).await.unwrap();

    assert!(list_paths(&database.store, "log").await.contains(&ObjectName::Slot(seal_number).to_string()));
    assert_eq!(list_paths(&store, "log").await, [""; 0]);
    assert_eq!(recover_rows(&store).await, recover_rows(&database.store).await);
}

#[tokio::test]
async fn a_bad_position_or_destination_is_refused_before_any_write() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(5).await;
    let (source, (store, destination)) = (&database.client, create_destination());
    let (too_early, too_late) =
        (LogPoint::Position(Position(1)), LogPoint::Position(database.cursor.head.position.next()));
    let result = restore_database(source, &destination, Some(too_early), &drop).await;
    assert!(matches!(result, Err(StorageError::NotRetained { .. })), "{result:?}");
    let result = back_up_database(source, &destination, Some(too_early), &drop).await;
    assert!(matches!(result, Err(StorageError::NotRetained { .. })), "{result:?}");
    let error = restore_database(source, &destination, Some(too_late), &drop).await.unwrap_err();
    assert!(error.to_string().contains("past the end of the log"), "{error}");
    assert_eq!(list_paths(&store, "").await, [""; 0]);

    let error = back_up_database(source, source, None, &drop).await.unwrap_err();
    assert!(error.to_string().contains("not empty"), "{error}");
    database.assert_recoverable().await;
}

#[tokio::test]
async fn verification_names_each_damaged_or_missing_object() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(4).await;
    database.write_batches(2).await;
    let newest = read_newest(&database.client).await.unwrap().record;
    let paths = [
        ObjectName::Slot(newest.cursor.resume_slot).to_string(),
        newest.history.archive.iter_roots().next().unwrap().name.to_string(),
        get_checkpoint_path(CheckpointNumber(newest.number.0 - 1)),
        newest.engine.tables[0].to_string(),
    ];
    for path in paths {
        let assert_reported = async || {
            let problems = verify_database(&database.client).await.unwrap().problems;
            assert!(problems.len() == 1 && problems[0].to_string().contains(&path), "{path}: {problems:?}");
        };
        database.flip_bit(&path, 20).await;
        assert_reported().await;
        database.store.rename(&path.as_str().into(), &"moved".into()).await.unwrap();
        assert_reported().await;
        database.store.rename(&"moved".into(), &path.as_str().into()).await.unwrap();
        database.flip_bit(&path, 20).await;
        database.assert_recoverable().await;
    }
}

#[tokio::test]
async fn a_newer_format_is_refused_by_name() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    database.write_batches(1).await;
    let last_slot = list_paths(&database.store, "log").await.pop().unwrap();
    for path in ["floor".to_owned(), get_checkpoint_path(CheckpointNumber(1)), last_slot] {
        // The high byte of the format version, and the body, so that the checksum is not that of a known version.
        database.flip_bit(&path, 5).await;
        database.flip_bit(&path, 11).await;
        let message = recover_state(database.store.clone()).await.err().unwrap().to_string();
        assert!(message.contains(&path) && message.contains("upgrade slotdb"), "{message}");
        database.flip_bit(&path, 5).await;
        database.flip_bit(&path, 11).await;
    }
}

#[tokio::test]
async fn a_restore_reaches_every_position_before_a_damaged_or_missing_slot() {
    for is_deleted in [false, true] {
        let mut database = TestDatabase::create().await;
        database.write_batches(3).await;
        database.write_fence().await;
        database.write_batches(3).await;
        let (position, path) =
            (database.cursor.head.position, ObjectName::Slot(database.cursor.resume_slot).to_string());
        database.write_batches(2).await;
        match is_deleted {
            true => database.store.delete(&path.as_str().into()).await.unwrap(),
            false => database.flip_bit(&path, 20).await,
        }
        let (store, destination) = create_destination();
        let restored =
            restore_database(&database.client, &destination, Some(LogPoint::Position(position)), &drop).await.unwrap();
        assert_eq!(
            recover_restored_rows(&store, restored).await,
            (position, database.history[position.0 as usize].clone())
        );
        let (destination, next_point) = (create_destination().1, LogPoint::Position(position.next()));
        let error = restore_database(&database.client, &destination, Some(next_point), &drop).await.unwrap_err();
        assert!(error.to_string().contains(&path), "{error}");
    }
}

#[tokio::test]
async fn verification_and_backup_notice_that_the_end_of_the_log_is_missing() {
    let mut database = TestDatabase::create().await;
    database.write_batches(3).await;
    let (backup_store, backup) = create_destination();
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    let lease = encode_lease_without_holder(database.cursor.resume_slot, None);
    database.store.put(&"lease".into(), lease.into()).await.unwrap();

    for (store, client, directory) in [(&database.store, &database.client, "log"), (&backup_store, &backup, "archive")]
    {
        assert_eq!(verify_database(client).await.unwrap().problems, []);
        let path = list_paths(store, directory).await.pop().unwrap();
        store.delete(&path.as_str().into()).await.unwrap();
        let problems = verify_database(client).await.unwrap().problems;
        assert!(problems.len() == 1 && problems[0].to_string().contains(&path), "{problems:?}");
        let error = back_up_database(client, &create_destination().1, None, &drop).await.unwrap_err();
        assert!(error.to_string().contains(&path), "{error}");
    }
}

#[tokio::test]
async fn a_backup_accepts_a_directory_marker_and_survives_retried_creates() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
    let mut stream = TcpStream::connect(emulator.get_endpoint().trim_start_matches("http://")).await.unwrap();
    stream.write_all(b"PUT /test/copy/ HTTP/1.1\r\nhost: localhost\r\ncontent-length: 0\r\n\r\n").await.unwrap();
    stream.read_u8().await.unwrap();
    assert_eq!(emulator.get_counters().object_count, 1);
    for name in ["floor", "checkpoints/"] {
        emulator.add_fault(Fault::new(FaultKind::ErrorAfterApply).with_key_substring(name).with_count(1)).unwrap();
    }
    let options = BucketOptions::new("s3://test/copy").with_endpoint(emulator.get_endpoint());
    let store = Bucket::open(&options.with_credentials("test", "test")).unwrap().get_object_store();
    back_up_database(&database.client, &ObjectClient::new(store.clone()), None, &drop).await.unwrap();
    assert_eq!(recover_rows(&store).await, recover_rows(&database.store).await);
}

/// Polls `command` until the time `pause_at`, runs `round_count` rounds of garbage collection on
/// `database`, and then lets it finish. Returns `None` if `command` finished before `pause_at`.
async fn run_with_collection<T>(
    database: &mut TestDatabase,
    pause_at: Duration,
    round_count: usize,
    command: impl AsyncFnOnce(&ObjectClient) -> T,
) -> Option<T> {
    let throttle = ThrottleConfig { wait_get_per_call: GET_DURATION, ..ThrottleConfig::default() };
    let source = ObjectClient::new(Arc::new(ThrottledStore::new(database.store.clone(), throttle)));
    let mut command = Box::pin(command(&source));
    tokio::time::timeout(pause_at, &mut command).await.err()?;
    database.publish_through(&database.client.clone()).await.unwrap();
    database.run_rounds(round_count).await;
    Some(command.await)
}

const GET_DURATION: Duration = Duration::from_millis(10);

/// A database with three batches after its newest checkpoint, and the time by which a command has
/// waited for `step_index` consecutive GETs.
async fn create_case(step_index: u32) -> (TestDatabase, Duration) {
    let mut database = TestDatabase::create().await;
    database.run_rounds(4).await;
    database.write_batches(3).await;
    (database, GET_DURATION * step_index + GET_DURATION / 2)
}

#[tokio::test]
async fn a_restore_that_collection_overtakes_finishes_or_names_the_retention() {
    // After two rounds `position` is still retained, but the checkpoint that the restore started from is not.
    for (round_count, is_retained) in [(2, true), (8, false)] {
        let mut refusal_count = 0;
        for step_index in 0.. {
            let (mut database, pause_at) = create_case(step_index).await;
            let (position, (store, destination)) = (database.cursor.head.position, create_destination());
            let restore = async |source: &ObjectClient| {
                restore_database(source, &destination, Some(LogPoint::Position(position)), &drop).await
            };
            match run_with_collection(&mut database, pause_at, round_count, restore).await {
                None => break,
                Some(Err(StorageError::NotRetained { .. })) => refusal_count += 1,
                Some(result) => {
                    assert_eq!(
                        recover_restored_rows(&store, result.unwrap()).await,
                        (position, database.history[position.0 as usize].clone())
                    );
                }
            }
        }
        assert_eq!(refusal_count == 0, is_retained);
    }
}

#[tokio::test]
async fn verification_that_collection_overtakes_checks_a_newer_checkpoint() {
    for step_index in 0.. {
        let (mut database, pause_at) = create_case(step_index).await;
        let Some(report) = run_with_collection(&mut database, pause_at, 8, verify_database).await else { break };
        let report = report.unwrap();
        assert_eq!(report.problems, []);
        assert!(report.checkpoint_count > 0 && report.table_count > 0, "{report:?}");
    }
}

#[tokio::test]
async fn a_log_scan_that_collection_overtakes_leaves_no_gap() {
    for step_index in 0.. {
        let ((mut database, pause_at), mut positions) = (create_case(step_index).await, Vec::new());
        let scan = async |source: &ObjectClient| {
            let scan = scan_log(source, None, u64::MAX, |entry| {
                positions.push(entry.position.0);
                Ok(())
            });
            scan.await
        };
        match run_with_collection(&mut database, pause_at, 8, scan).await {
            None => break,
            Some(Err(StorageError::NotRetained { .. })) => assert!(!positions.is_empty()),
            Some(result) => result.unwrap(),
        }
        assert!(positions.windows(2).all(|pair| pair[0] + 1 == pair[1]), "{positions:?}");
    }
}

#[tokio::test]
async fn a_restored_database_is_due_for_a_checkpoint_without_a_write() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(2).await;
    let (_, destination) = create_destination();
    restore_database(&database.client, &destination, None, &drop).await.unwrap();
    let record = slotdb_checkpoint::read_newest(&destination).await.unwrap().record;
    assert_eq!(record.engine.next_due_at, Some(record.cursor.head.time));
}
