//! Starting and stopping.

use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest};
use slotdb_format::stored::lease::Lease;
use slotdb_node::NodeError;
use tracing_subscriber::fmt::format::debug_fn;

use super::*;

#[tokio::test]
async fn a_store_that_ignores_create_only_is_refused_before_anything_is_written() {
    let emulator = start_emulator();
    emulator.add_fault(Fault::new(FaultKind::IgnoreCreateOnly)).unwrap();
    let error = start_node(create_options(&emulator)).await.unwrap_err();
    assert!(error.to_string().contains("does not enforce create-only"), "{error}");
    assert_eq!(emulator.get_counters().object_count, 0);
}

#[tokio::test]
async fn invalid_options_are_refused() {
    let emulator = start_emulator();
    let valid = create_options(&emulator);
    for (options, expected) in [
        (NodeOptions { listen_address: "0.0.0.0:0".parse().unwrap(), ..valid.clone() }, "requires TLS and tokens"),
        (NodeOptions { advertise_address: Some("localhost".to_owned()), ..valid.clone() }, "is not HOST:PORT"),
        (NodeOptions { max_connections: 0, ..valid.clone() }, "max_connections is 0"),
    ] {
        let error = start_node(options).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn a_stopped_node_releases_its_port() {
    let emulator = start_emulator();
    let node = start_node(create_options(&emulator)).await.unwrap();
    let options = NodeOptions { listen_address: node.get_address(), ..create_options(&emulator) };
    assert!(matches!(start_node(options.clone()).await, Err(NodeError::Listen { .. })));
    node.shutdown().await.unwrap();
    assert_eq!(node.wait_stopped().await, Ok(()));
    assert_eq!(node.get_status().await, Err(NodeError::Stopped));
    wait_until("the port is free", async || start_node(options.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn a_damaged_slot_stops_the_node_and_is_named() {
    let emulator = start_emulator();
    let options = create_options(&emulator);
    let name = ObjectName::Slot(SlotNumber(0));
    let condition = PutCondition::CreateOnly;
    let chunks = vec!["not a slot of any format".into()];
    options.bucket.create_database_id().await.unwrap();
    options.bucket.try_execute(StoreRequest::Put { name, chunks, condition }).await.unwrap();
    let node = start_node(options).await.unwrap();
    let error = tokio::time::timeout(TIMEOUT, node.wait_stopped()).await.unwrap().unwrap_err();
    assert!(error.to_string().contains(&name.to_string()), "{error}");
}

#[tokio::test]
async fn a_panic_on_the_node_thread_stops_the_node() {
    // The node's thread logs the leader's address, and only this test advertises a host name.
    let format_field = debug_fn(|_, field, value| {
        assert!(field.name() != "leader" || !format!("{value:?}").contains("localhost"), "injected panic");
        Ok(())
    });
    tracing_subscriber::fmt().fmt_fields(format_field).with_writer(std::io::sink).init();
    let reserved_port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let advertise_address = Some(format!("localhost:{}", reserved_port.local_addr().unwrap().port()));
    let emulator = start_emulator();
    let node = start_node(NodeOptions { advertise_address, ..create_options(&emulator) }).await.unwrap();
    let result = tokio::time::timeout(TIMEOUT, node.wait_stopped()).await.unwrap();
    assert!(matches!(result, Err(NodeError::Internal(_))), "{result:?}");
    assert_eq!(node.get_status().await, Err(NodeError::Stopped));
}

#[tokio::test]
async fn a_log_that_the_lease_shows_to_be_incomplete_is_never_current() {
    let emulator = start_emulator();
    let options = create_options(&emulator);
    // A lease without a holder would mark a backup.
    let lease = Lease { node_id: NodeId(1), ..Lease::new_without_holder(SlotNumber(50)) };
    let (chunks, condition) = (vec![lease.encode(None)], PutCondition::CreateOnly);
    options.bucket.try_execute(StoreRequest::Put { name: ObjectName::Lease, chunks, condition }).await.unwrap();
    // The log is read long before the lease arrives.
    emulator.add_fault(Fault::new(FaultKind::Delay { delay_ms: 1000 }).with_key_substring("lease")).unwrap();
    let node = start_node(options).await.unwrap();
    wait_until("the node stops", async || {
        node.get_status().await.inspect(|status| assert_eq!(status.staleness_ms, None)).is_err()
    })
    .await;
    let error = tokio::time::timeout(TIMEOUT, node.wait_stopped()).await.unwrap().unwrap_err();
    assert!(error.to_string().contains(&format!("{} is missing", ObjectName::Slot(SlotNumber(0)))), "{error}");
}

#[tokio::test]
async fn node_that_is_still_replaying_reports_no_old_cluster_version_to_a_purge() {
    use slotdb_emulator::{Fault, FaultKind, Operation};

    let emulator = crate::start_emulator();
    let start_node = async || [slotdb_node::start_node(crate::create_options(&emulator)).await.unwrap()];
    let nodes = start_node().await;
    crate::connect_client(&nodes).await;
    nodes[0].shutdown().await.unwrap();
    emulator
        .add_fault(
            Fault::new(FaultKind::Refuse)
                .with_operation(Operation::Get)
                .with_key_substring("/log/00000000000000000001"),
        )
        .unwrap();
    let nodes = start_node().await;
    let clear_faults = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        emulator.clear_faults();
    };
    let check_purge = async {
        let database = slotdb::Database::connect([nodes[0].get_address().to_string()]).await.unwrap();
        database.with_timeout(crate::TIMEOUT).check_purge(None).await
    };
    tokio::join!(check_purge, clear_faults).0.unwrap();
}
