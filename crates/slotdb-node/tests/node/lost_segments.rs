//! The store loses or damages segments that no checkpoint covers.

use std::time::Duration;

use slotdb::{Consistency, Database, KeyRange, Position, Scan};
use slotdb_backup::{back_up_database, restore_database, seal_database, verify_database};
use slotdb_checkpoint::{CheckpointBucket, SEGMENT_LOSS_TIMEOUT};
use slotdb_emulator::Emulator;
use slotdb_format::log::DatabaseSeal;
use slotdb_format::store::PutCondition;
use slotdb_node::{NodeHandle, start_node};

use crate::segments::{
    NO_CHECKPOINT_AGE, assert_round, create_segment_options, create_value, list_segments, open_client, start_database,
    start_database_with_options, start_segment_node, write_round,
};
use crate::{TABLE, TIMEOUT, connect_client, start_emulator, wait_for_leader, wait_until};

const SHORT_LAYER_AGE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Damage {
    Delete,
    FlipBit,
    Truncate,
}

async fn damage_segments(emulator: &Emulator, damage: Damage) {
    let client = open_client(emulator, "db");
    for path in list_segments(&client).await {
        let mut bytes = client.get_object(&path).await.unwrap().unwrap().bytes.to_vec();
        match damage {
            Damage::Delete => bytes.clear(),
            Damage::FlipBit => *bytes.last_mut().unwrap() ^= 1,
            Damage::Truncate => bytes.truncate(1),
        }
        match bytes.is_empty() {
            true => client.delete_objects(vec![path]).await.unwrap(),
            false => client.put_object(&path, bytes.into(), PutCondition::Overwrite).await.unwrap(),
        }
    }
}

async fn wait_for_checkpoint(node: &NodeHandle, position: Position) {
    let description = format!("a checkpoint covers position {position}");
    wait_until(&description, async || node.get_status().await.unwrap().checkpoint_position >= position).await;
}

#[track_caller]
fn assert_loss<T: std::fmt::Debug>(result: Result<T, slotdb::Error>, key: i64) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(&format!("row ({key}) of table {TABLE:?} was lost with object segments/")), "{message}");
}

async fn assert_problem(emulator: &Emulator, prefix: &str, expected_text: &str) {
    let problems = verify_database(&open_client(emulator, prefix)).await.unwrap().problems;
    assert!(matches!(&problems[..], [problem] if problem.to_string().contains(expected_text)), "{problems:?}");
}

/// Row 0 has been overwritten and row 1 deleted since the loss, and the others are lost.
async fn assert_lost_rows(database: &Database) {
    assert_eq!(database.get(TABLE, 0).await.unwrap().row.unwrap().value, create_value(0, 2));
    assert_eq!(database.get(TABLE, 1).await.unwrap().row, None);
    assert_loss(database.get(TABLE, 7).await, 7);
    assert_loss(database.scan(Scan::new(TABLE, KeyRange::all())).await, 2);
}

#[tokio::test]
async fn checkpoint_takes_the_values_from_the_memory_of_their_writer() {
    for damage in [Damage::Delete, Damage::FlipBit, Damage::Truncate] {
        let emulator = start_emulator();
        // The layer is due by its size on both nodes, since a failover gives checkpoint duty to the writer.
        let create_options = || {
            let mut options = create_segment_options(&emulator, "db", NO_CHECKPOINT_AGE);
            options.tuning.layer_bytes = 1 << 20;
            options
        };
        let (writer, database, _) = start_database_with_options(&emulator, create_options()).await;
        damage_segments(&emulator, damage).await;
        let nodes = [writer, start_node(create_options()).await.unwrap()];
        wait_for_leader(&nodes).await;
        database.create_table("filler", Default::default()).await.unwrap();
        assert!(nodes[1].get_status().await.unwrap().checkpoint_position == Position(0));
        let filler = (0..1000).fold(database.transaction(), |rows, key| rows.put("filler", key, vec![7; 1100]));
        wait_for_checkpoint(&nodes[1], filler.commit().await.unwrap().position).await;
        for node in nodes {
            node.shutdown().await.unwrap();
        }
        assert_round(&connect_client(&[start_segment_node(&emulator, "db", NO_CHECKPOINT_AGE).await]).await, 1).await;
    }
}

#[tokio::test]
async fn writer_of_a_sealed_database_stores_its_lost_segments_again_for_a_restore() {
    futures::join!(restore_sealed_database(Damage::Delete), restore_sealed_database(Damage::FlipBit));
}

async fn restore_sealed_database(damage: Damage) {
    let emulator = start_emulator();
    let (_writer, ..) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    damage_segments(&emulator, damage).await;
    let [source, copy] = ["db", "copy"].map(|prefix| open_client(&emulator, prefix));
    seal_database(&source, &DatabaseSeal { successor: None }).await.unwrap();
    restore_database(&source, &copy, None, &drop).await.unwrap();
    assert_round(&connect_client(&[start_segment_node(&emulator, "copy", NO_CHECKPOINT_AGE).await]).await, 1).await;
}

/// Returns a node that has never had the lost values, and the position after their first round.
async fn lose_two_rounds(layer_age: Duration) -> (Emulator, NodeHandle, Database, Position) {
    let emulator = start_emulator();
    let (writer, _, position) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    writer.shutdown().await.unwrap();
    damage_segments(&emulator, Damage::Delete).await;
    let nodes = [start_segment_node(&emulator, "db", layer_age).await];
    wait_for_leader(&nodes).await;
    let database = connect_client(&nodes).await;
    let transaction = database.transaction().put(TABLE, 0, create_value(0, 2)).delete(TABLE, 1);
    assert!(transaction.commit().await.unwrap().is_committed());
    let [node] = nodes;
    (emulator, node, database, position)
}

#[tokio::test]
async fn checkpoints_and_a_purge_continue_and_only_the_lost_rows_fail() {
    let (emulator, node, database, position) = lose_two_rounds(SHORT_LAYER_AGE).await;
    tokio::time::sleep(SEGMENT_LOSS_TIMEOUT).await;
    wait_for_checkpoint(&node, database.get_last_position()).await;
    assert_lost_rows(&database).await;
    assert_loss(database.with_consistency(Consistency::AtPosition(position)).get(TABLE, 0).await, 0);
    assert_loss(database.watch(TABLE, KeyRange::prefix(7), Position(0)).next_change_set().await, 7);
    assert_problem(&emulator, "db", "row (2) of table").await;

    let purge_position = database.start_purge(None).await.unwrap();
    let deadline = tokio::time::Instant::now() + 3 * TIMEOUT;
    while database.get_retention().await.unwrap().erased_position < purge_position {
        assert!(tokio::time::Instant::now() < deadline, "the purge has not finished");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_lost_rows(&database).await;
    write_round(&database, 3).await;
    assert_round(&database, 3).await;
    wait_for_checkpoint(&node, database.get_last_position()).await;
    assert_eq!(verify_database(&open_client(&emulator, "db")).await.unwrap().problems, []);
}

#[tokio::test]
async fn restore_and_backup_of_a_stopped_database_have_every_later_write() {
    let (emulator, node, ..) = lose_two_rounds(NO_CHECKPOINT_AGE).await;
    node.shutdown().await.unwrap();
    let [source, backup, first, second] =
        ["db", "backup", "first", "second"].map(|prefix| open_client(&emulator, prefix));
    futures::try_join!(restore_database(&source, &first, None, &drop), back_up_database(&source, &backup, None, &drop))
        .unwrap();
    restore_database(&backup, &second, None, &drop).await.unwrap();
    assert_problem(&emulator, "backup", "has a lost value").await;
    for prefix in ["first", "second"] {
        assert_problem(&emulator, prefix, "row (2) of table").await;
        assert_lost_rows(&connect_client(&[start_segment_node(&emulator, prefix, NO_CHECKPOINT_AGE).await]).await)
            .await;
    }
}

#[tokio::test]
async fn segment_that_returns_within_the_timeout_loses_nothing() {
    let emulator = start_emulator();
    let (writer, database, _) = start_database(&emulator, NO_CHECKPOINT_AGE).await;
    writer.shutdown().await.unwrap();
    let [source, copy] = ["db", "copy"].map(|prefix| open_client(&emulator, prefix));
    damage_segments(&emulator, Damage::FlipBit).await;
    let node = start_segment_node(&emulator, "db", SHORT_LAYER_AGE).await;
    let repair_segments = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        damage_segments(&emulator, Damage::FlipBit).await;
    };
    futures::join!(restore_database(&source, &copy, None, &drop), repair_segments).0.unwrap();
    wait_for_checkpoint(&node, database.get_last_position()).await;
    for node in [node, start_segment_node(&emulator, "copy", NO_CHECKPOINT_AGE).await] {
        assert_round(&connect_client(&[node]).await, 1).await;
    }
}
