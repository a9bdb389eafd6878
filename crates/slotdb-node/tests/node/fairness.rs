//! One connection's share of a node, and large submissions beside small ones.

use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::limits::MAX_VALUE_BYTES;
use slotdb_format::wire::{ClientRequest, ClientResponse, Refusal, RequestError, WriteLimit};

use super::limits::{create_insert, is_committed, open_pinned_connection, read_result};
use super::*;

async fn wait_for_pending_count(node: &NodeHandle, expected: u64) {
    let description = format!("{expected} submissions are pending");
    wait_until(&description, async || node.get_status().await.unwrap().pending_intent_count == expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flooding_connection_that_knows_no_credit_is_refused_alone() {
    const PENDING_LIMIT: u64 = 40_000;
    const FLOOD_COUNT: u64 = PENDING_LIMIT + 2000;
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    options.tuning.max_pending_intents = PENDING_LIMIT as usize;
    let nodes = [start_node(options).await.unwrap()];
    connect_client(&nodes).await.wait_until_folded().await.unwrap();
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();

    let (mut flooding, mut other) = (open_pinned_connection(&nodes[0]).await, open_pinned_connection(&nodes[0]).await);
    (0..FLOOD_COUNT).for_each(|sequence| flooding.writer.queue_message(&create_insert(sequence, 8)).unwrap());
    flooding.writer.flush().await.unwrap();
    // The last write of the flood is refused too.
    loop {
        let response = read_result(&mut flooding).await;
        let ClientResponse::SubmitFailed { intent_id, error } = response else { panic!("{response:?}") };
        assert_eq!(error, RequestError::Refused(Refusal::Overloaded));
        if intent_id.sequence.0 == FLOOD_COUNT - 1 {
            break;
        }
    }
    // A slow machine gets this far at any step, so the test always includes it.
    wait_until("the node has lost the store", async || nodes[0].is_store_lost()).await;
    let flood_count = nodes[0].get_status().await.unwrap().pending_intent_count;
    (FLOOD_COUNT..FLOOD_COUNT + 1000).for_each(|key| other.writer.queue_message(&create_insert(key, 8)).unwrap());
    other.writer.flush().await.unwrap();
    wait_for_pending_count(&nodes[0], flood_count + 1000).await;
    drop(flooding);
    wait_for_pending_count(&nodes[0], 1000).await;

    emulator.clear_faults();
    for _ in 0..1000 {
        let response = read_result(&mut other).await;
        assert!(is_committed(&response), "{response:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_names_its_limit_and_work_ends_at_its_timeout_or_with_its_connection() {
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    // The last one is for an urgent write.
    options.tuning.max_pending_intents = 21;
    let nodes = [start_node(options).await.unwrap()];
    connect_client(&nodes).await.wait_until_folded().await.unwrap();
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();

    let mut connection = open_pinned_connection(&nodes[0]).await;
    for sequence in 0..=20 {
        let ClientRequest::Submit { submission, route } = create_insert(sequence, 8) else { unreachable!() };
        let timeout_ms = if sequence < 5 { u32::MAX } else { 1000 };
        connection.writer.queue_message(&ClientRequest::SubmitWithTimeout { timeout_ms, route, submission }).unwrap();
    }
    connection.writer.flush().await.unwrap();
    let error = loop {
        match read_result(&mut connection).await {
            ClientResponse::CreditLimit(_) | ClientResponse::CreditLimits(_) => {}
            ClientResponse::SubmitFailed { error, .. } => break error,
            response => panic!("expected a refusal, got {response:?}"),
        }
    };
    assert_eq!(error, RequestError::Refused(Refusal::LimitReached(WriteLimit::PendingCount(20))));
    wait_for_pending_count(&nodes[0], 5).await;
    drop(connection);
    wait_for_pending_count(&nodes[0], 0).await;
    wait_until("the node has counted each cause", async || {
        let status = nodes[0].get_flow_status();
        (status.pending_count_refusal_count, status.expired_count, status.abandoned_count) == (1, 15, 5)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_forwards_large_and_small_submissions_of_one_connection_whole() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 2).await;
    let follower_index = 1 - wait_for_leader(&nodes).await;
    // A client obeys the credit limit, which the leader lowers on a busy machine.
    let writer = connect_client(&nodes[follower_index..=follower_index]).await.with_route(slotdb::Route::Log);
    let value_sizes = [MAX_VALUE_BYTES, 8, 20_000, 300, 200_000].repeat(8);
    let inserts = (0i64..).zip(&value_sizes).map(|(key, size_bytes)| writer.insert(TABLE, key, vec![7; *size_bytes]));
    assert!(futures::future::try_join_all(inserts).await.unwrap().iter().all(|result| result.is_accepted()));
    let rows = writer.scan(slotdb::Scan::new(TABLE, slotdb::KeyRange::all())).await.unwrap().rows;
    let expected = value_sizes.iter().map(|size_bytes| vec![7; *size_bytes]);
    assert!(rows.iter().map(|row| row.value.as_bytes()).eq(expected.collect::<Vec<_>>().iter()));
}
