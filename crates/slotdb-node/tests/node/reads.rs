//! Local reads that bypass the node's thread, and more reads than a node can execute.

mod outdated;
mod turns;

use slotdb::{Consistency, Error, KeyRange, RefusalReason, Route, Scan};
use slotdb_emulator::{Fault, FaultKind, Operation};
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinSet;

use super::*;

const ROW_COUNT: i64 = 50;
/// A node's permits for executing reads, without those that only light reads may take.
const HEAVY_PERMIT_COUNT: u64 = 1536;

/// A node whose rows are only in a checkpoint, and which caches none of them.
/// One test at a time has the result, since the held GETs of each take thousands of the process's file descriptors.
async fn start_uncached_node(emulator: &Emulator) -> ([NodeHandle; 1], MutexGuard<'static, ()>) {
    start_uncached_node_with_options(emulator, create_options(emulator)).await
}

async fn start_uncached_node_with_options(
    emulator: &Emulator,
    mut node_options: NodeOptions,
) -> ([NodeHandle; 1], MutexGuard<'static, ()>) {
    static DESCRIPTOR_LOCK: Mutex<()> = Mutex::const_new(());
    let guard = DESCRIPTOR_LOCK.lock().await;
    let mut options = create_options(emulator);
    options.tuning.layer_age = Duration::from_millis(100);
    let nodes = [start_node(options).await.unwrap()];
    let database = connect_client(&nodes).await;
    let transaction = (0..ROW_COUNT).fold(database.transaction(), |rows, key| rows.put(TABLE, key, vec![7]));
    let position = transaction.commit().await.unwrap().position;
    wait_until("a checkpoint holds the rows", async || {
        nodes[0].get_status().await.unwrap().checkpoint_position >= position
    })
    .await;
    nodes[0].shutdown().await.unwrap();

    // No block fits, so every scan needs a GET.
    node_options.storage.cache_bytes = 2;
    ([start_node(node_options).await.unwrap()], guard)
}

fn block_table_reads(emulator: &Emulator) {
    let fault = Fault::new(FaultKind::Hold).with_operation(Operation::Get).with_key_substring("tables/");
    emulator.add_fault(fault).unwrap();
}

async fn count_rows(database: Database) -> slotdb::Result<usize> {
    Ok(database.scan(Scan::new(TABLE, KeyRange::between(0, ROW_COUNT))).await?.rows.len())
}

/// Starts `read_count` blocked reads on each of `client_count` connections. A write must commit meanwhile, and every read
/// must wait and then succeed.
async fn assert_blocked_reads_wait(consistency: Consistency, client_count: usize, read_count: usize) {
    let emulator = start_emulator();
    let (nodes, _guard) = start_uncached_node(&emulator).await;
    let mut clients = Vec::new();
    for _ in 0..=client_count {
        clients.push(connect_client(&nodes).await.with_consistency(consistency).with_route(Route::Log));
    }
    let writer = clients.pop().unwrap();
    assert!(writer.insert(TABLE, -1, vec![1]).await.unwrap().is_accepted());
    block_table_reads(&emulator);
    let handles = clients.iter().map(|client| client.with_timeout(Duration::from_secs(120)));
    let mut reads =
        JoinSet::from_iter(handles.flat_map(|client| (0..read_count).map(move |_| count_rows(client.clone()))));
    assert!(writer.insert(TABLE, -2, vec![1]).await.unwrap().is_accepted());
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(reads.try_join_next().is_none(), "a blocked read has ended");
    emulator.clear_faults();
    for result in reads.join_all().await {
        assert_eq!(result.unwrap(), ROW_COUNT as usize);
    }
    assert_eq!(count_rows(writer).await.unwrap(), ROW_COUNT as usize);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_beyond_the_capacity_of_the_node_wait_while_writes_commit() {
    for consistency in [Consistency::Local, Consistency::Strong] {
        assert_blocked_reads_wait(consistency, 330, 32).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_beyond_the_permits_of_one_connection_wait_for_as_long_as_their_caller() {
    assert_blocked_reads_wait(Consistency::Local, 1, 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_beyond_the_capacity_of_one_connection_are_refused_while_other_connections_are_served() {
    const READ_COUNT: usize = 16_384;
    let emulator = start_emulator();
    let (nodes, _guard) = start_uncached_node(&emulator).await;
    let (database, other) = (connect_client(&nodes).await, connect_client(&nodes).await);
    assert!(other.insert(TABLE, -1, vec![1]).await.unwrap().is_accepted());
    block_table_reads(&emulator);
    let database = database.with_consistency(Consistency::Local).with_timeout(Duration::from_secs(120));
    // Each counts as over 4 KiB of the connection's 64 MiB.
    let mut reads: JoinSet<_> = (0..READ_COUNT).map(|_| count_rows(database.clone())).collect();
    let result = reads.join_next().await.unwrap().unwrap();
    assert!(matches!(result, Err(Error::Refused(RefusalReason::Overloaded))), "{result:?}");
    assert!(other.get(TABLE, -1).await.unwrap().row.is_some());
    emulator.clear_faults();
    let success_count = reads.join_all().await.iter().filter(|result| result.is_ok()).count();
    assert!(success_count >= 15_000, "{success_count}");
    let refusal_count = nodes[0].get_status().await.unwrap().refusal_count;
    assert!(
        refusal_count as usize >= READ_COUNT - success_count,
        "{refusal_count} refusals, {success_count} successes"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_local_read_is_refused_once_the_node_is_stale() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let database = connect_client(&nodes).await.with_consistency(Consistency::Local);
    let read_count = nodes[0].get_status().await.unwrap().read_count;
    assert_eq!(count_rows(database.clone()).await.unwrap(), 0);
    assert!(nodes[0].get_status().await.unwrap().read_count > read_count);
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    wait_until("the node is stale", async || nodes[0].get_status().await.unwrap().staleness_ms > Some(400)).await;
    let result = count_rows(database.with_timeout(Duration::from_secs(2))).await;
    assert!(matches!(result, Err(Error::Refused(RefusalReason::Unavailable(_)))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_stop_when_their_caller_has_gone() {
    for (is_closed, timeout) in [(true, Duration::from_secs(3600)), (false, Duration::from_secs(2))] {
        // With one node for both cases, a GET that the first has released could answer a read of the second.
        let emulator = start_emulator();
        let (nodes, _guard) = start_uncached_node(&emulator).await;
        let other = connect_client(&nodes).await.with_consistency(Consistency::Local).with_route(Route::Log);
        assert!(other.insert(TABLE, -1, vec![1]).await.unwrap().is_accepted());
        let clients = futures::future::join_all((0..64).map(|_| connect_client(&nodes))).await;
        let read_count = nodes[0].get_status().await.unwrap().read_count;
        block_table_reads(&emulator);
        // These take every permit of the node that is not reserved, and the rest of them wait for one.
        let handles = clients.iter().map(|client| client.with_consistency(Consistency::Local).with_timeout(timeout));
        let reads: JoinSet<_> = handles.flat_map(|client| (0..32).map(move |_| count_rows(client.clone()))).collect();
        wait_until("the reads have started", async || {
            nodes[0].get_status().await.unwrap().read_count >= read_count + HEAVY_PERMIT_COUNT
        })
        .await;
        if is_closed {
            futures::future::join_all(clients.iter().map(Database::close)).await;
        }
        let success_count = reads.join_all().await.iter().filter(|result| result.is_ok()).count();
        assert_eq!(success_count, 0, "is_closed is {is_closed}");
        assert!(other.get(TABLE, -1).await.unwrap().row.is_some());
        emulator.clear_faults();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cheap_read_passes_the_costly_reads_of_its_connection() {
    const READ_COUNT: u64 = 600;
    let emulator = start_emulator();
    let (nodes, _guard) = start_uncached_node(&emulator).await;
    let database = connect_client(&nodes).await.with_consistency(Consistency::Local).with_route(Route::Log);
    assert!(database.insert(TABLE, -1, vec![1]).await.unwrap().is_accepted());
    block_table_reads(&emulator);
    let get_all_rows =
        |database: Database| async move { database.get_many((0..ROW_COUNT).map(|key| (TABLE, key))).await };
    let reads: JoinSet<_> = (0..READ_COUNT).map(|_| get_all_rows(database.with_timeout(10 * TIMEOUT))).collect();
    wait_until("the reads have arrived", async || nodes[0].get_status().await.unwrap().read_count >= READ_COUNT).await;
    assert!(database.get(TABLE, -1).await.unwrap().row.is_some());
    emulator.clear_faults();
    for lookups in reads.join_all().await {
        assert!(lookups.unwrap().iter().all(|lookup| lookup.row.is_some()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_from_history_returns_large_rows_with_a_bounded_number_of_reads() {
    const WRITE_COUNT: i64 = 60;
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    (options.tuning.backlog_bytes, options.storage.history_retention) = (1, Duration::from_secs(3600));
    let nodes = [start_node(options).await.unwrap()];
    let database = connect_client(&nodes).await.with_route(Route::Log);
    let start_position = database.get_last_position();
    for key in 0..WRITE_COUNT {
        assert!(database.insert(TABLE, key, vec![7; 1_000_000]).await.unwrap().is_accepted());
    }
    let is_archived = async || nodes[0].get_status().await.unwrap().checkpoint_position >= database.get_last_position();
    wait_until("a checkpoint holds the rows", is_archived).await;
    let count_block_reads =
        Fault::new(FaultKind::Delay { delay_ms: 0 }).with_operation(Operation::Get).with_key_substring("archive/");
    let fault_id = emulator.add_fault(count_block_reads).unwrap();
    let mut watch = database.watch(TABLE, KeyRange::all(), start_position);
    for key in 0..WRITE_COUNT {
        assert_eq!(watch.next_change_set().await.unwrap().changes[0].key, key.into());
    }
    // Each row is a block, and the last may still be in memory. A slow request is hedged.
    let read_count = emulator.get_fault_status(fault_id).unwrap().injected_count as i64;
    assert!((WRITE_COUNT - 1..3 * WRITE_COUNT).contains(&read_count), "{read_count}");
}
