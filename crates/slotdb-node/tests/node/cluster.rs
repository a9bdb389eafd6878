//! Several nodes with a client, through failures.

use std::ops::Range;

use slotdb::{KeyRange, Route, Scan};
use slotdb_cluster::wire::requests::{PeerError, PeerRequest, PeerResponse};
use slotdb_emulator::{Fault, FaultKind, Operation};
use slotdb_node::{InjectedFaults, start_node_with_faults};

use super::*;

async fn insert_rows(database: &Database, keys: Range<i64>) {
    let inserts = keys.map(|key| database.insert(TABLE, key, key.to_le_bytes().to_vec()));
    assert!(futures::future::try_join_all(inserts).await.unwrap().iter().all(|receipt| receipt.is_accepted()));
}

async fn assert_rows(database: &Database, keys: Range<i64>) {
    let rows = database.scan(Scan::new(TABLE, KeyRange::all())).await.unwrap().rows;
    let found: Vec<_> = rows.into_iter().map(|row| (row.key, row.value)).collect();
    let expected: Vec<_> = keys.map(|key| (key.into(), key.to_le_bytes().to_vec().into())).collect();
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_node_serves_the_writes_of_the_others() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 3).await;
    for (index, route) in [Route::Log, Route::Direct, Route::Auto].into_iter().enumerate() {
        let database = connect_client(&nodes[index..=index]).await.with_route(route);
        let first_key = index as i64 * 100;
        insert_rows(&database, first_key..first_key + 100).await;
        assert_rows(&database, 0..first_key + 100).await;
        database.wait_until_folded().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_node_lists_the_live_members_and_gets_their_responses() {
    let emulator = start_emulator();
    let mut nodes = start_nodes(&emulator, 3).await;
    let bytes = bytes::Bytes::from(vec![7; 1 << 20]);
    let (mut stopped_address, request) = (None::<String>, PeerRequest::Echo(bytes.clone()));
    for member_count in [3, 2] {
        for client in nodes.iter().map(NodeHandle::get_peer_client) {
            let mut members = client.get_members();
            wait_until("the members are the running nodes", async || {
                members = client.get_members();
                members.all.len() == member_count
                    && members.all.iter().all(|member| Some(&member.address) != stopped_address.as_ref())
            })
            .await;
            assert_eq!(members.iter_others().count(), member_count - 1);
            for member in members.iter_others() {
                let response = client.send_request(&member.address, request.clone()).await;
                assert!(response == Ok(PeerResponse::Echo(bytes.clone())));
            }
            if let Some(address) = &stopped_address {
                assert_eq!(client.send_request(address, request.clone()).await, Err(PeerError::Unreachable));
            }
        }
        let leader = nodes.remove(wait_for_leader(&nodes).await);
        leader.shutdown().await.unwrap();
        stopped_address = Some(leader.get_address().to_string());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_continue_after_a_crash_and_after_a_handover() {
    let emulator = start_emulator();
    let mut nodes = start_nodes(&emulator, 3).await;
    let database = connect_client(&nodes).await.with_route(Route::Log);
    let leader = nodes.remove(wait_for_leader(&nodes).await);
    tokio::join!(insert_rows(&database, 0..300), async { drop(leader) });
    let leader = nodes.remove(wait_for_leader(&nodes).await);
    tokio::join!(insert_rows(&database, 300..600), async { leader.shutdown().await.unwrap() });
    assert_rows(&database, 0..600).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_node_recovers_from_a_checkpoint_and_the_log() {
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    options.tuning.layer_age = Duration::from_millis(100);
    let nodes = [start_node(options).await.unwrap()];
    let database = connect_client(&nodes).await.with_route(Route::Log);
    insert_rows(&database, 0..100).await;
    wait_until("a checkpoint holds the rows", async || {
        nodes[0].get_status().await.unwrap().checkpoint_position.0 > 100
    })
    .await;
    insert_rows(&database, 100..200).await;
    drop(nodes);

    let nodes = start_nodes(&emulator, 1).await;
    assert!(nodes[0].get_status().await.unwrap().checkpoint_position.0 > 100);
    assert_rows(&connect_client(&nodes).await, 0..200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_peer_links_works_through_the_bucket() {
    let emulator = start_emulator();
    let mut nodes = start_nodes(&emulator, 2).await;
    wait_for_leader(&nodes).await;
    let block_file = tempfile::NamedTempFile::new().unwrap();
    let faults = InjectedFaults { peer_block_file: Some(block_file.path().to_owned()), ..Default::default() };
    nodes.push(start_node_with_faults(create_options(&emulator), faults).await.unwrap());

    let database = connect_client(&nodes[2..]).await.with_route(Route::Log);
    insert_rows(&database, 0..50).await;
    assert_ne!(nodes[2].get_status().await.unwrap().role, NodeRole::Follower);
    assert_rows(&connect_client(&nodes[..2]).await, 0..50).await;
    drop(block_file);
    wait_for_leader(&nodes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_waits_for_one_write_leaves_a_node_without_peer_links() {
    let emulator = start_emulator();
    let mut nodes = start_nodes(&emulator, 2).await;
    wait_for_leader(&nodes).await;
    let directory = tempfile::tempdir().unwrap();
    let block_path = directory.path().join("block");
    let faults = InjectedFaults { peer_block_file: Some(block_path.clone()), ..Default::default() };
    nodes.push(start_node_with_faults(create_options(&emulator), faults).await.unwrap());
    wait_for_leader(&nodes).await;
    // A client picks its node at random.
    let mut database = connect_client(&nodes).await;
    wait_until("a client is connected to the last node", async || {
        database = connect_client(&nodes).await;
        database.get_status().await.unwrap().address == nodes[2].get_address().to_string()
    })
    .await;

    // Without the inbox, the write completes only through another node.
    emulator
        .add_fault(Fault::new(FaultKind::Hang).with_operation(Operation::Put).with_key_substring("inbox/"))
        .unwrap();
    std::fs::write(&block_path, "").unwrap();
    wait_until("the node has lost the leader", async || {
        nodes[2].get_status().await.unwrap().role != NodeRole::Follower
    })
    .await;
    insert_rows(&database.with_route(Route::Log), 0..1).await;
    assert_rows(&database, 0..1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_under_load_fails_no_request() {
    let emulator = start_emulator();
    // With latency, a stopping node still has store requests to wait for.
    emulator.set_profile(slotdb_emulator::StorageProfile::Brief);
    let mut nodes = start_nodes(&emulator, 3).await;
    let database = connect_client(&nodes).await;
    let restart_nodes = async {
        for index in (0..3).cycle().take(6) {
            wait_for_leader(&nodes).await;
            nodes[index].shutdown().await.unwrap();
            let options = NodeOptions { listen_address: nodes[index].get_address(), ..create_options(&emulator) };
            nodes[index] = start_node(options).await.unwrap();
        }
    };
    let mut inserts = tokio::task::JoinSet::new();
    let mut row_count = 0;
    let generate_load = async {
        loop {
            let database = database.clone();
            inserts.spawn(async move { insert_rows(&database, row_count..row_count + 1).await });
            row_count += 1;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = restart_nodes => {}
        () = generate_load => {}
    }
    inserts.join_all().await;
    assert_rows(&database, 0..row_count).await;
}
