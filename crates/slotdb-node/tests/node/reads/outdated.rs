//! Reads on a node that cannot renew its proof, because the store answers no request.

use std::sync::Arc;

use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::{Consistency, Query, ReadRequest};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_net::Connection;
use slotdb_node::Access;
use slotdb_node::security::{Rights, TableOperation};

use crate::limits::{HELLO, open_pinned_connection, read_result};
use crate::*;

async fn read_row(connection: &mut Connection, consistency: Consistency) -> Result<(), String> {
    let (query, timeouts) = (Query::Get { keys: vec![(TABLE.into(), 1.into())] }, Default::default());
    let request = ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts };
    connection.writer.send_message(&ClientRequest::Read { request_id: RequestId(1), request }).await.unwrap();
    let ClientResponse::Read { result, .. } = read_result(connection).await else { panic!("it is not a read") };
    result.map(drop).map_err(|error| format!("{error:?}"))
}

#[tokio::test]
async fn token_reads_no_state_from_before_its_grant() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let position = connect_client(&nodes).await.query(Query::Tables).await.unwrap().position;
    emulator.add_fault(Fault::new(FaultKind::Hang)).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let tables = [(TABLE.to_owned(), [TableOperation::Read].into())].into();
    let rights = Arc::new(Rights { tables, may_resolve_keys: false });
    let node = nodes[0].with_local_access(Access::Named { name: "partner".into(), rights });
    let mut connection = Connection::from_stream(node.connect_local());
    connection.send_hello(&HELLO).await.unwrap();
    for consistency in [Consistency::Stale, Consistency::AtPosition(position), Consistency::AtTime(Timestamp(0))] {
        let error = read_row(&mut connection, consistency).await.unwrap_err();
        assert!(error.contains("since it loaded the token"), "{consistency:?}: {error}");
    }
}

#[tokio::test]
async fn pause_that_only_the_clients_clock_shows_ends_local_reads() {
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    options.tuning.max_staleness = TIMEOUT;
    let nodes = [start_node(options).await.unwrap()];
    let mut connection = open_pinned_connection(&nodes[0]).await;
    connection.writer.send_message(&ClientRequest::ReportClock(Instant(0))).await.unwrap();
    connect_client(&nodes).await;
    read_row(&mut connection, Consistency::Strong).await.unwrap();
    emulator.add_fault(Fault::new(FaultKind::Hang)).unwrap();
    read_row(&mut connection, Consistency::Local).await.unwrap();
    connection.writer.send_message(&ClientRequest::ReportClock(Instant(0) + TIMEOUT * 10)).await.unwrap();
    for consistency in [Consistency::Local, Consistency::Stale] {
        read_row(&mut connection, consistency).await.unwrap_err();
    }
}
