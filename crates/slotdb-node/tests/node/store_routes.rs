//! Requests to the store that work only through another node.

use slotdb::{KeyRange, Route, Scan};
use slotdb_emulator::{Fault, FaultKind, Operation};

use super::*;

/// Node `index` has the access key `node-INDEX`, and no row stays in its memory for long.
async fn start_named_nodes(emulator: &Emulator, indexes: std::ops::Range<usize>) -> Vec<NodeHandle> {
    let start_named_node = |index| {
        let options = BucketOptions::new("s3://test/db").with_endpoint(emulator.get_endpoint());
        let mut options =
            NodeOptions::new(Bucket::open(&options.with_credentials(format!("node-{index}"), "test")).unwrap());
        options.tuning.layer_age = Duration::from_millis(100);
        start_node(options)
    };
    futures::future::try_join_all(indexes.map(start_named_node)).await.unwrap()
}

async fn wait_for_members(nodes: &[NodeHandle]) -> usize {
    let is_complete = |node: &NodeHandle| node.get_peer_client().get_members().all.len() == nodes.len();
    wait_until("every node lists all members", async || nodes.iter().all(is_complete)).await;
    wait_for_leader(nodes).await
}

/// The client knows only the faulty node, and the faults never end.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_without_the_store_writes_reads_lists_and_deletes_through_its_peer() {
    for (kind, is_leader_faulty) in
        [(FaultKind::Hang, true), (FaultKind::InternalError, false), (FaultKind::Refuse, true)]
    {
        let emulator = start_emulator();
        let nodes = start_named_nodes(&emulator, 0..2).await;
        let faulty_index = (wait_for_members(&nodes).await + usize::from(!is_leader_faulty)) % 2;
        let faulty_node = &nodes[faulty_index];
        let database = connect_client(std::slice::from_ref(faulty_node)).await;
        emulator.add_fault(Fault::new(kind).with_client(format!("node-{faulty_index}"))).unwrap();
        for key in 0..20 {
            let database = database.clone().with_route(if key % 2 == 0 { Route::Log } else { Route::Direct });
            assert!(database.insert(TABLE, key, vec![7; 10_000]).await.unwrap().is_accepted(), "{kind:?}");
        }
        database.wait_until_folded().await.unwrap();
        let position = faulty_node.get_status().await.unwrap().position;
        wait_until("the faulty node has opened a checkpoint of the rows", async || {
            faulty_node.get_status().await.unwrap().checkpoint_position >= position
        })
        .await;
        assert_eq!(database.scan(Scan::new(TABLE, KeyRange::all())).await.unwrap().rows.len(), 20, "{kind:?}");
        let bucket = create_options(&emulator).bucket;
        wait_until("the inbox is empty", async || {
            let response = bucket.execute(slotdb_format::store::StoreRequest::ListInbox).await;
            response == slotdb_format::store::StoreResponse::Listed(Vec::new())
        })
        .await;
        assert!(!faulty_node.is_store_lost(), "{kind:?}");
    }
}

/// Only the `Date` of the peer's responses keeps the leader's clock current, without which it sequences no write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_without_the_store_still_commits_once_its_own_clock_samples_are_too_old() {
    let emulator = start_emulator();
    let nodes = start_named_nodes(&emulator, 0..2).await;
    let leader_index = wait_for_members(&nodes).await;
    let database = connect_client(&nodes[leader_index..=leader_index]).await.with_route(Route::Log);
    for operation in [Operation::Get, Operation::Head, Operation::Put, Operation::List, Operation::Delete] {
        let fault = Fault::new(FaultKind::InternalError).with_operation(operation);
        emulator.add_fault(fault.with_client(format!("node-{leader_index}"))).unwrap();
    }
    for key in 0..12 {
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert!(database.insert(TABLE, key, vec![7]).await.unwrap().is_accepted());
    }
}
