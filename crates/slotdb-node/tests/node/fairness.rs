//! One connection's share of a node, and large submissions beside small ones.

use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::limits::MAX_VALUE_BYTES;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError};

use super::limits::{create_insert, is_committed, open_connection, read_response};
use super::*;

async fn wait_for_pending_count(node: &NodeHandle, expected: u64) {
    let description = format!("{expected} submissions are pending");
    wait_until(&description, async || node.get_status().await.unwrap().pending_intent_count == expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flooding_connection_is_refused_alone_and_its_work_ends_when_it_closes() {
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    options.tuning.max_pending_intents = 10_000;
    let nodes = [start_node(options).await.unwrap()];
    connect_client(&nodes).await.wait_until_folded().await.unwrap();
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();

    let mut flooding = open_connection(&nodes[0]).await;
    (0..12_000).for_each(|sequence| flooding.writer.queue_message(&create_insert(sequence, 8)).unwrap());
    flooding.writer.flush().await.unwrap();
    for _ in 8000..12_000 {
        let response = read_response(&mut flooding).await.unwrap();
        let overloaded = RequestError::Refused(Refusal::Overloaded);
        assert!(
            matches!(&response, ClientResponse::SubmitFailed { error, .. } if *error == overloaded),
            "{response:?}"
        );
    }
    let mut other = open_connection(&nodes[0]).await;
    (20_000..21_000).for_each(|sequence| other.writer.queue_message(&create_insert(sequence, 8)).unwrap());
    other.writer.flush().await.unwrap();
    wait_for_pending_count(&nodes[0], 9000).await;
    drop(flooding);
    wait_for_pending_count(&nodes[0], 1000).await;

    emulator.clear_faults();
    for _ in 0..1000 {
        let response = read_response(&mut other).await.unwrap();
        assert!(is_committed(&response), "{response:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_forwards_large_and_small_submissions_of_one_connection_whole() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 2).await;
    let database = connect_client(&nodes).await;
    let mut connection = open_connection(&nodes[1 - wait_for_leader(&nodes).await]).await;
    let value_sizes = [MAX_VALUE_BYTES, 8, 20_000, 300, 200_000].repeat(8);
    let requests: Vec<ClientRequest> = (0..).zip(&value_sizes).map(|(key, size)| create_insert(key, *size)).collect();
    requests.iter().for_each(|request| connection.writer.queue_message(request).unwrap());
    connection.writer.flush().await.unwrap();
    for _ in &requests {
        let response = read_response(&mut connection).await.unwrap();
        assert!(is_committed(&response), "{response:?}");
    }
    let rows = database.scan(slotdb::Scan::new(TABLE, slotdb::KeyRange::all())).await.unwrap().rows;
    let expected = value_sizes.iter().map(|size_bytes| vec![7; *size_bytes]);
    assert!(rows.iter().map(|row| row.value.as_bytes()).eq(expected.collect::<Vec<_>>().iter()));
}
