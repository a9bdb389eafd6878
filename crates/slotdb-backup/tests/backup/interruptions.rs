//! Pauses, kills and delays each write of a backup, an increment, a restore and a seal, and runs the command again.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::{
    LogPoint, PrefixKind, back_up_database, classify_prefix, cut_over_database, extend_backup, restore_database,
    verify_database,
};
use slotdb_backup::{check_sealable, seal_database};
use slotdb_checkpoint::{CheckpointBucket, get_checkpoint_path, read_newest};
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::ids::{IntentId, NodeId, Position, Sequence, SlotNumber, WriterId};
use slotdb_format::log::DatabaseSeal;
use slotdb_format::model::{Insert, Intent, Operation, Submission};
use slotdb_format::store::{InboxName, ObjectName};
use slotdb_format::stored::inbox::{decode_inbox_object, get_fold_order};
use slotdb_store::{ObjectClient, StorageError, recover_state};
use slotdb_test_database::{Rows, TestDatabase, list_paths, recover_rows};

use crate::interrupting_store::InterruptingStore;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Interruption {
    /// The process continues later.
    Pause,
    /// The write never lands.
    Kill,
    /// The process is killed, and the write lands later.
    Delay,
}

const INTERRUPTIONS: [Interruption; 3] = [Interruption::Pause, Interruption::Kill, Interruption::Delay];

type Store = Arc<dyn ObjectStore>;

struct InterruptedRun<'a> {
    store: InterruptingStore,
    interruption: Interruption,
    command: Option<LocalBoxFuture<'a, Result<(), StorageError>>>,
}

impl<'a> InterruptedRun<'a> {
    /// Runs `command` up to its write `write_index` to `store`. Returns `None` if it succeeds with fewer writes.
    async fn start<T>(
        store: &Store,
        write_index: usize,
        interruption: Interruption,
        command: impl AsyncFnOnce(&ObjectClient) -> Result<T, StorageError> + 'a,
    ) -> Option<Self> {
        let store = InterruptingStore::new(store.clone(), write_index);
        let client = ObjectClient::new(Arc::new(store.clone()));
        let mut command = async move { command(&client).await.map(drop) }.boxed_local();
        tokio::select! {
            result = &mut command => result.map(|()| None).unwrap(),
            () = store.wait_for_held_write() => {
                Some(Self { store, interruption, command: (interruption == Interruption::Pause).then_some(command) })
            }
        }
    }

    /// Returns the result of a paused command.
    async fn resume_run(self) -> Option<Result<(), StorageError>> {
        if self.interruption != Interruption::Kill {
            self.store.release_writes().await;
        }
        Some(self.command?.await)
    }
}

/// Writes an inbox object with one insert. The node ids descend, so the fold order is not the order of the names.
pub async fn write_insert(store: &Store, number: u64) -> String {
    write_named_insert(store, InboxName { node_id: NodeId(u128::from(100 - number)), number }).await
}

pub async fn write_named_insert(store: &Store, name: InboxName) -> String {
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(name.number) };
    let insert = Insert { table: "orders".into(), table_id: None, key: 1.into(), value: vec![1].into() };
    let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Insert(insert) };
    let bytes = encode_object(ObjectKind::Inbox, &vec![Submission { unfolded: Vec::new(), intent }]);
    let path = ObjectName::Inbox(name).to_string();
    store.put(&path.as_str().into(), bytes.into()).await.unwrap();
    path
}

/// The part of an inbox object's path that every copy keeps.
pub fn parse_inbox_number(path: &str) -> u64 {
    parse_inbox_name(path).number
}

fn parse_inbox_name(path: &str) -> InboxName {
    InboxName::parse(path.strip_prefix("inbox/").unwrap()).unwrap()
}

/// The rows, and the numbers of the inbox objects that have an insert, in fold order.
async fn read_contents(store: &Store) -> (Rows, Vec<u64>) {
    let (client, mut insert_numbers) = (ObjectClient::new(store.clone()), Vec::new());
    let mut paths = list_paths(store, "inbox").await;
    paths.sort_by_key(|path| get_fold_order(parse_inbox_name(path)));
    for path in paths {
        let bytes = client.get_object(&path).await.unwrap().unwrap().bytes;
        insert_numbers.extend(decode_inbox_object(&bytes).unwrap().iter().next().map(|_| parse_inbox_number(&path)));
    }
    assert_eq!(verify_database(&client).await.unwrap().problems, []);
    (recover_rows(store).await.1, insert_numbers)
}

async fn delete_only_inbox_object(store: &Store) {
    let [path] = list_paths(store, "inbox").await.try_into().unwrap();
    store.delete(&path.into()).await.unwrap();
}

async fn create_source() -> TestDatabase {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    // The checkpoint names no epoch, so only a later claim shows the format.
    database.write_fence().await;
    database.write_batches(2).await;
    write_insert(&database.store, 1).await;
    database
}

/// Interrupts each write of `first_run`, deletes the prefix, and lets the first run continue before each write of
/// `rerun` but the first, and after the last. The prefix must then hold `expected`.
async fn interrupt_each_write<T>(
    first_run: impl AsyncFn(&ObjectClient) -> Result<T, StorageError>,
    rerun: impl AsyncFn(&ObjectClient) -> Result<T, StorageError>,
    expected: (Rows, Vec<u64>),
) {
    for interruption in INTERRUPTIONS {
        'first_run: for write_index in 0.. {
            for rerun_index in 1.. {
                let case = format!("{interruption:?} at write {write_index}, until write {rerun_index} of the rerun");
                let store: Store = Arc::new(InMemory::new());
                let Some(first) = InterruptedRun::start(&store, write_index, interruption, &first_run).await else {
                    assert!(write_index >= 6, "{case}");
                    break 'first_run;
                };
                let error = recover_state(store.clone()).await.err();
                assert_eq!(error, (write_index > 0).then_some(StorageError::IncompleteCopy), "{case}");
                for path in list_paths(&store, "").await {
                    store.delete(&path.into()).await.unwrap();
                }
                let second = InterruptedRun::start(&store, rerun_index, Interruption::Pause, &rerun).await;
                let is_last_case = second.is_none() || interruption == Interruption::Kill;
                assert!(first.resume_run().await.is_none_or(|result| result.is_err()), "{case}");
                if let Some(second) = second {
                    second.resume_run().await.unwrap().expect(&case);
                }
                assert_eq!(read_contents(&store).await, expected, "{case}");
                // A database would adopt this object as its next checkpoint.
                let client = ObjectClient::new(store);
                let next_path = get_checkpoint_path(read_newest(&client).await.unwrap().record.number.next());
                assert_eq!(client.get_object(&next_path).await.unwrap(), None, "{case}");
                if is_last_case {
                    break;
                }
            }
        }
    }
}

#[tokio::test]
async fn an_interrupted_backup_changes_nothing_for_its_rerun() {
    let earlier = create_source().await;
    let mut later = TestDatabase::create().await;
    later.run_rounds(1).await;
    later.write_batches(4).await;
    write_insert(&later.store, 2).await;
    interrupt_each_write(
        async |destination| back_up_database(&earlier.client, destination, None, &drop).await,
        async |destination| back_up_database(&later.client, destination, None, &drop).await,
        read_contents(&later.store).await,
    )
    .await;
}

async fn interrupt_restore() {
    let database = create_source().await;
    let restore = async |destination: &ObjectClient| restore_database(&database.client, destination, None, &drop).await;
    interrupt_each_write(restore, restore, read_contents(&database.store).await).await;
}

#[tokio::test]
async fn an_interrupted_restore_changes_nothing_for_its_rerun() {
    interrupt_restore().await;
}

#[cfg(debug_assertions)]
#[tokio::test]
#[should_panic(expected = "Pause at write")]
async fn a_copy_that_publishes_over_any_floor_is_caught() {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};
    set_planted_bug(Some(PlantedBug::PublishCopyOverAnyFloor));
    interrupt_restore().await;
}

#[tokio::test]
async fn an_interrupted_restore_adds_no_write_to_a_rerun_for_an_earlier_position() {
    let database = create_source().await;
    let position = read_newest(&database.client).await.unwrap().record.cursor.head.position;
    let point = Some(LogPoint::Position(position));
    interrupt_each_write(
        async |destination| restore_database(&database.client, destination, None, &drop).await,
        async |destination| restore_database(&database.client, destination, point, &drop).await,
        (database.history[position.0 as usize].clone(), Vec::new()),
    )
    .await;
}

#[tokio::test]
async fn an_interrupted_cut_over_changes_nothing_for_its_rerun() {
    let (database, seal) = (create_source().await, DatabaseSeal { successor: None });
    let seal_source = async || seal_database(&database.client, &seal).await.map(drop);
    let cut_over =
        async |destination: &ObjectClient| cut_over_database(&database.client, destination, seal_source, &drop).await;
    interrupt_each_write(cut_over, cut_over, read_contents(&database.store).await).await;
}

#[tokio::test]
async fn the_late_marker_of_a_copy_changes_nothing_for_a_new_database() {
    let source = create_source().await;
    for interruption in [Interruption::Pause, Interruption::Delay] {
        let store: Store = Arc::new(InMemory::new());
        let restore = async |client: &ObjectClient| restore_database(&source.client, client, None, &drop).await;
        let copy = InterruptedRun::start(&store, 0, interruption, restore).await.unwrap();
        let database_object = encode_object(ObjectKind::Database, &slotdb_format::ids::DatabaseId(1));
        store.put(&"database".into(), database_object.into()).await.unwrap();
        let mut database = TestDatabase::create_in(store.clone()).await;
        database.write_batches(2).await;
        assert!(copy.resume_run().await.is_none_or(|result| result.is_err()));
        assert_eq!(list_paths(&store, "").await.iter().filter(|path| *path == "floor").count(), 1);

        assert_eq!(classify_prefix(&database.client).await, Ok(PrefixKind::Database));
        database.assert_recoverable().await;
        database.run_rounds(1).await;
        assert_eq!(read_newest(&database.client).await.unwrap().record.cursor.head, database.cursor.head);
        database.assert_recoverable().await;
    }
}

#[tokio::test]
async fn an_interrupted_increment_leaves_a_state_that_the_source_had() {
    for interruption in INTERRUPTIONS {
        for write_index in 0.. {
            let case = format!("{interruption:?} at write {write_index}");
            let (mut database, store) = (create_source().await, Arc::new(InMemory::new()) as Store);
            let (source, backup) = (database.client.clone(), ObjectClient::new(store.clone()));
            back_up_database(&source, &backup, None, &drop).await.unwrap();
            let previous = read_contents(&store).await;
            database.write_batches(30).await;
            database.publish_through(&source).await.unwrap();
            delete_only_inbox_object(&database.store).await;
            write_insert(&database.store, 2).await;
            write_insert(&database.store, 3).await;
            write_named_insert(&database.store, InboxName::new_reserved(SlotNumber(1), 1, 5)).await;
            write_named_insert(&database.store, InboxName::new_reserved(SlotNumber(1), 2, 6)).await;
            let inserts = [6, 5, 2, 3];

            let extend = async |backup: &ObjectClient| extend_backup(&source, backup, None, &drop).await;
            let Some(first) = InterruptedRun::start(&store, write_index, interruption, extend).await else {
                assert!(write_index >= 9, "{case}");
                break;
            };
            let (rows, mut insert_numbers) = read_contents(&store).await;
            if (&rows, &insert_numbers) != (&previous.0, &previous.1) {
                assert_eq!(Some(&rows), database.history.last(), "{case}");
                // The log has this insert by now.
                insert_numbers.retain(|path| *path != previous.1[0]);
                assert!(inserts.starts_with(&insert_numbers), "{case}: {insert_numbers:?}");
            }

            database.write_batches(1).await;
            write_insert(&database.store, 4).await;
            extend(&backup).await.expect(&case);
            first.resume_run().await;
            assert_eq!(read_contents(&store).await, read_contents(&database.store).await, "{case}");
        }
    }
}

#[tokio::test]
async fn a_restore_beside_an_increment_has_no_insert_without_the_earlier_ones() {
    // More than a restore reads ahead of its writes.
    const INSERT_COUNT: u64 = 200;
    let (database, [store, restored]) = (create_source().await, [(); 2].map(|()| Arc::new(InMemory::new()) as Store));
    let backup = ObjectClient::new(store.clone());
    back_up_database(&database.client, &backup, None, &drop).await.unwrap();
    for number in 2..=INSERT_COUNT {
        write_named_insert(&database.store, InboxName { node_id: NodeId(1), number }).await;
    }
    let extend = async |backup: &ObjectClient| extend_backup(&database.client, backup, None, &drop).await;
    // It has reserved every name, and has written the first inserts.
    let increment = InterruptedRun::start(&store, INSERT_COUNT as usize + 20, Interruption::Pause, extend).await;
    let restore = async |destination: &ObjectClient| restore_database(&backup, destination, None, &drop).await;
    let restore = InterruptedRun::start(&restored, 10, Interruption::Pause, restore).await;
    for run in [increment, restore] {
        run.unwrap().resume_run().await.unwrap().unwrap();
    }
    let (_, insert_numbers) = read_contents(&restored).await;
    assert_eq!(insert_numbers, Vec::from_iter(1..=*insert_numbers.last().unwrap()));
}

#[tokio::test]
async fn an_interrupted_increment_changes_nothing_for_an_older_copy_in_its_prefix() {
    let (mut database, older_store) = (create_source().await, Arc::new(InMemory::new()) as Store);
    let (source, older) = (database.client.clone(), ObjectClient::new(older_store.clone()));
    back_up_database(&source, &older, None, &drop).await.unwrap();
    database.write_batches(2).await;
    delete_only_inbox_object(&database.store).await;
    write_insert(&database.store, 2).await;
    let expected = read_contents(&older_store).await;
    for interruption in [Interruption::Pause, Interruption::Delay] {
        for write_index in 0.. {
            let case = format!("{interruption:?} at write {write_index}");
            let store: Store = Arc::new(InMemory::new());
            let destination = ObjectClient::new(store.clone());
            back_up_database(&older, &destination, None, &drop).await.unwrap();
            let extend = async |backup: &ObjectClient| extend_backup(&source, backup, None, &drop).await;
            let Some(first) = InterruptedRun::start(&store, write_index, interruption, extend).await else {
                assert!(write_index >= 8, "{case}");
                break;
            };
            for path in list_paths(&store, "").await {
                store.delete(&path.into()).await.unwrap();
            }
            restore_database(&older, &destination, None, &drop).await.unwrap();
            first.resume_run().await;
            assert_eq!(read_contents(&store).await, expected, "{case}");
        }
    }
}

#[tokio::test]
async fn an_interrupted_seal_changes_nothing_for_its_rerun() {
    let [first_seal, second_seal] = ["first", "second"].map(|url| DatabaseSeal { successor: Some(url.to_owned()) });
    for interruption in INTERRUPTIONS {
        for write_index in 0.. {
            let case = format!("{interruption:?} at write {write_index}");
            let database = create_source().await;
            let expected = read_contents(&database.store).await;
            let seal = async |client: &ObjectClient| seal_database(client, &first_seal).await;
            let Some(first) = InterruptedRun::start(&database.store, write_index, interruption, seal).await else {
                assert!(write_index >= 3, "{case}");
                break;
            };
            let (seal, position): (_, Position) = seal_database(&database.client, &second_seal).await.expect(&case);
            assert_eq!(position, database.cursor.head.position, "{case}");
            first.resume_run().await.transpose().expect(&case);
            assert_eq!(check_sealable(&database.client).await.unwrap(), Some(seal), "{case}");
            assert_eq!(read_contents(&database.store).await, expected, "{case}");
        }
    }
}
