//! Bad input and overload, sent as raw protocol messages so that the client cannot filter them.

use std::sync::Arc;

use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::ids::{IntentId, Position, RequestId, Sequence, WriterId};
use slotdb_format::limits::{MAX_FRAME_BYTES, MAX_VALUE_BYTES};
use slotdb_format::model::{
    Consistency, Insert, Intent, MutationResult, Operation, Outcome, Query, QueryResult, ReadRequest, Route,
    Submission, Transaction,
};
use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, ClientRequest, ClientResponse, Hello, Refusal, RequestError};
use slotdb_net::{Connection, NetError};
use slotdb_node::security::{Rights, TableOperation};
use slotdb_node::{Access, Permission};
use tokio::io::AsyncReadExt;

use super::*;

pub(super) const HELLO: Hello =
    Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token: None };

pub(super) async fn open_connection(node: &NodeHandle) -> Connection {
    let mut connection = Connection::connect(&node.get_address().to_string(), None).await.unwrap();
    connection.send_hello(&HELLO).await.unwrap();
    connection
}

/// Skips rate limits, which depend on how busy the machine is.
pub(super) async fn read_response(connection: &mut Connection) -> Result<ClientResponse, NetError> {
    loop {
        let result = tokio::time::timeout(TIMEOUT, connection.reader.read_message()).await;
        match result.expect("the node answers or closes")? {
            ClientResponse::RateLimits(_) => {}
            response => return Ok(response),
        }
    }
}

/// A node that has lost the store closes the connections of all other writers, to move them.
pub(super) async fn open_pinned_connection(node: &NodeHandle) -> Connection {
    let mut connection = open_connection(node).await;
    connection.writer.send_message(&ClientRequest::Subscribe { is_movable: false }).await.unwrap();
    connection
}

/// The next response to a request of a connection from [`open_pinned_connection`].
pub(super) async fn read_result(connection: &mut Connection) -> ClientResponse {
    loop {
        match read_response(connection).await.unwrap() {
            ClientResponse::Advice(_) | ClientResponse::Pong => {}
            response => return response,
        }
    }
}

async fn send_request(connection: &mut Connection, request: &ClientRequest) -> Result<ClientResponse, NetError> {
    connection.writer.send_message(request).await?;
    read_response(connection).await
}

pub(super) fn create_insert(sequence: u64, value_bytes: usize) -> ClientRequest {
    let insert = Insert {
        table: TABLE.into(),
        table_id: None,
        key: (sequence as i64).into(),
        value: vec![7; value_bytes].into(),
    };
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(sequence) };
    let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Insert(insert) };
    ClientRequest::Submit { submission: Arc::new(Submission { unfolded: Vec::new(), intent }), route: Route::Log }
}

pub(super) fn is_committed(response: &ClientResponse) -> bool {
    matches!(response, ClientResponse::Decided { verdict, .. } if verdict.outcome == Outcome::Committed)
}

#[tokio::test]
async fn an_invalid_request_fails_alone_and_a_bad_frame_closes_only_its_connection() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    connect_client(&nodes).await;
    let mut connection = open_connection(&nodes[0]).await;
    let response = send_request(&mut connection, &create_insert(1, MAX_VALUE_BYTES + 1)).await.unwrap();
    assert!(matches!(response, ClientResponse::SubmitFailed { error: RequestError::Invalid(_), .. }), "{response:?}");

    for frame in [&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes()[..], &[1, 0, 0, 0, 0x7f]] {
        let mut bad_connection = open_connection(&nodes[0]).await;
        bad_connection.writer.queue_frames(frame);
        bad_connection.writer.flush().await.unwrap();
        assert!(read_response(&mut bad_connection).await.is_err());
    }
    assert!(is_committed(&send_request(&mut connection, &create_insert(2, MAX_VALUE_BYTES)).await.unwrap()));
}

#[tokio::test]
async fn a_read_only_connection_cannot_write() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let mut connection =
        Connection::from_stream(nodes[0].with_local_access(Access::AllTables(Permission::ReadOnly)).connect_local());
    connection.send_hello(&HELLO).await.unwrap();
    let response = send_request(&mut connection, &create_insert(1, 1)).await.unwrap();
    let expected = RequestError::Refused(Refusal::PermissionDenied("writes".into()));
    assert!(matches!(&response, ClientResponse::SubmitFailed { error, .. } if *error == expected), "{response:?}");
}

#[tokio::test]
async fn a_named_token_that_may_only_read_cannot_use_up_an_idempotency_key() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let database = connect_client(&nodes).await;
    for tables in [vec![], vec![(TABLE.to_owned(), [TableOperation::Read].into())]] {
        let rights = Arc::new(Rights { tables: tables.into_iter().collect(), may_resolve_keys: false });
        let node = nodes[0].with_local_access(Access::Named { name: "monitoring".into(), rights });
        let mut connection = Connection::from_stream(node.connect_local());
        connection.send_hello(&HELLO).await.unwrap();
        let transaction = Transaction { idempotency_key: Some("payment".to_owned()), ..Transaction::default() };
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
        let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Transaction(transaction) };
        let submission = Arc::new(Submission { unfolded: Vec::new(), intent });
        let response = send_request(&mut connection, &ClientRequest::Submit { submission, route: Route::Log }).await;
        let error = Refusal::PermissionDenied("writes".into()).into();
        assert_eq!(response.unwrap(), ClientResponse::SubmitFailed { intent_id: id, error });
    }
    assert_eq!(database.lookup_key("payment").await.unwrap(), None);
}

#[tokio::test]
async fn a_named_token_reads_only_the_results_of_an_idempotency_key_that_it_knows() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let transaction = connect_client(&nodes).await.transaction().idempotency_key("payment");
    let verdict = transaction.increment(TABLE, 1, "balance", 5).commit().await.unwrap();
    let rights = Arc::new(Rights { may_resolve_keys: true, tables: [(TABLE.to_owned(), Default::default())].into() });
    let node = nodes[0].with_local_access(Access::Named { name: "shop".into(), rights });
    let mut connection = Connection::from_stream(node.connect_local());
    connection.send_hello(&HELLO).await.unwrap();
    let denial = Refusal::PermissionDenied("reading results without their idempotency key".into());
    for (idempotency_key, expected) in [
        (None, Err(denial.into())),
        (Some("other"), Ok(QueryResult::Results(Vec::new()))),
        (Some("payment"), Ok(QueryResult::Results(vec![MutationResult::Counter(5)]))),
    ] {
        let request = ReadRequest {
            query: Query::Results { position: verdict.position, idempotency_key: idempotency_key.map(str::to_owned) },
            consistency: Consistency::AtPosition(verdict.position),
            min_position: verdict.position,
            unfolded: Vec::new(),
            timeouts: Default::default(),
        };
        let response = send_request(&mut connection, &ClientRequest::Read { request_id: RequestId(1), request }).await;
        let Ok(ClientResponse::Read { result, .. }) = response else { panic!("{response:?}") };
        assert_eq!(result.map(|response| response.result), expected);
    }
}

#[tokio::test]
async fn a_connection_without_a_hello_is_closed() {
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let mut stream = tokio::net::TcpStream::connect(nodes[0].get_address()).await.unwrap();
    assert_eq!(tokio::time::timeout(TIMEOUT, stream.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn the_connection_limit_applies_to_clients_but_not_to_peers() {
    let emulator = start_emulator();
    let mut nodes = vec![start_node(NodeOptions { max_connections: 1, ..create_options(&emulator) }).await.unwrap()];
    wait_for_leader(&nodes).await;
    let mut first = open_connection(&nodes[0]).await;
    assert_eq!(send_request(&mut first, &ClientRequest::Ping).await.unwrap(), ClientResponse::Pong);
    let send_hello = async |node: &NodeHandle| {
        Connection::connect(&node.get_address().to_string(), None).await.unwrap().send_hello(&HELLO).await
    };
    let error = send_hello(&nodes[0]).await.unwrap_err();
    assert!(!error.is_permanent() && error.to_string().ends_with("max_connections is 1"), "{error}");
    nodes.extend(start_nodes(&emulator, 1).await);
    wait_for_leader(&nodes).await;
    drop(first);
    wait_until("a new client is served", async || send_hello(&nodes[0]).await.is_ok()).await;
}

#[tokio::test]
async fn excess_submissions_are_refused_in_an_outage_and_the_others_commit_after_it() {
    const PENDING_LIMIT: usize = 50;
    const SUBMISSION_COUNT: usize = 500;
    let emulator = start_emulator();
    let mut options = create_options(&emulator);
    options.tuning.max_pending_intents = PENDING_LIMIT;
    let nodes = [start_node(options).await.unwrap()];
    let database = connect_client(&nodes).await;
    emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();

    let mut connection = open_pinned_connection(&nodes[0]).await;
    for sequence in 0..SUBMISSION_COUNT {
        connection.writer.queue_message(&create_insert(sequence as u64, 8)).unwrap();
    }
    connection.writer.flush().await.unwrap();
    let is_refused = |response: &ClientResponse| {
        matches!(response, ClientResponse::SubmitFailed { error: RequestError::Refused(Refusal::Overloaded), .. })
    };
    for _ in PENDING_LIMIT..SUBMISSION_COUNT {
        let response = read_result(&mut connection).await;
        assert!(is_refused(&response), "{response:?}");
    }
    emulator.clear_faults();
    let mut committed_count = 0;
    for _ in 0..PENDING_LIMIT {
        let response = read_result(&mut connection).await;
        assert!(is_committed(&response) || is_refused(&response), "{response:?}");
        committed_count += usize::from(is_committed(&response));
    }
    assert!(committed_count > 0);
    let rows = database.scan(slotdb::Scan::new(TABLE, slotdb::KeyRange::all())).await.unwrap().rows;
    assert_eq!(rows.len(), committed_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_wait_for_a_slow_client_and_delay_no_other() {
    // The results are larger together than the output limit, so buffering them all would refuse some.
    const READ_COUNT: u64 = 400;
    let emulator = start_emulator();
    let nodes = start_nodes(&emulator, 1).await;
    let database = connect_client(&nodes).await;
    let mut connection = open_connection(&nodes[0]).await;
    assert!(is_committed(&send_request(&mut connection, &create_insert(1, MAX_VALUE_BYTES)).await.unwrap()));

    let query = Query::Get { keys: vec![(TABLE.into(), 1.into())] };
    let request = ReadRequest {
        query,
        consistency: Consistency::Strong,
        min_position: Position(0),
        unfolded: vec![],
        timeouts: Default::default(),
    };
    for request_id in (0..READ_COUNT).map(RequestId) {
        connection.writer.queue_message(&ClientRequest::Read { request_id, request: request.clone() }).unwrap();
    }
    connection.writer.flush().await.unwrap();
    wait_until("the reads have arrived", async || nodes[0].get_status().await.unwrap().read_count >= 100).await;
    let row = database.get(TABLE, 1).await.unwrap().row;
    assert!(row.is_some());
    tokio::time::sleep(Duration::from_secs(1)).await;

    let expected = QueryResult::Rows(vec![row]);
    for _ in 0..READ_COUNT {
        let response = read_response(&mut connection).await.unwrap();
        assert!(matches!(response, ClientResponse::Read { result: Ok(read), .. } if read.result == expected));
    }
}
