//! The layouts of version 3 consist of primitive types here, so no change of the messages can alter them.

use serde::Serialize;

use super::*;
use crate::ids::{Sequence, WriterId};
use crate::model::{
    Consistency, DeclaredField, FieldType, IndexInfo, MutationResult, Operation, ReadResponse, ReadTimeouts, TableInfo,
    TableOptions,
};
use crate::wire::{EncodedResponse, NodeStatus};

const ID: IntentId = IntentId { writer_id: WriterId(3), sequence: Sequence(4) };
const REQUEST_ID: RequestId = RequestId(300);

fn create_read(query: Query) -> ClientRequest {
    let (consistency, min_position, timeouts) = (Consistency::Local, Position(9), ReadTimeouts::default());
    let request = ReadRequest { query, consistency, min_position, unfolded: Vec::new(), timeouts };
    ClientRequest::Read { request_id: REQUEST_ID, request }
}

fn encode_read(query_layout: impl Serialize) -> Vec<u8> {
    encode_value(&(1u8, 300u32, query_layout, 1u8, 9u8, 0u8, ReadTimeouts::default()))
}

fn create_submission(operation: Operation) -> Arc<Submission> {
    Arc::new(Submission { unfolded: Vec::new(), intent: Intent { id: ID, settled_below: Sequence(0), operation } })
}

fn decode_request(node: &NodeAdapter, body: &[u8]) -> RequestFrame {
    node.decode_request(body, &mut BytesMut::new()).unwrap()
}

#[test]
fn queries_have_their_layouts_in_both_directions() {
    let (table, range) = (Name::from("t"), KeyRange { start: "a".into(), end: "b".into() });
    let scan = |selection| Query::Scan {
        table: table.clone(),
        index: None,
        range: range.clone(),
        is_reverse: true,
        limit: 7,
        selection,
    };
    let (node, mut client) = (NodeAdapter::default(), ClientAdapter::default());
    for (query, expected) in [
        (scan(None), encode_read((1u8, "t", 0u8, "a", "b", true, 7u8))),
        (Query::PurgeCheck { position: Position(5) }, encode_read((3u8, (1u64 << 63) + 5, 0u8))),
        (Query::Conflicts { after: Position(5), limit: 0 }, encode_read((3u8, 5u8, 0u8))),
    ] {
        assert_eq!(client.encode_request(create_read(query.clone())), Ok(expected.clone()));
        assert_eq!(decode_request(&node, &expected), RequestFrame::Other(create_read(query)));
    }
    let expected = RequestFrame::Other(create_read(Query::Get { keys: Vec::new() }));
    assert_eq!(decode_request(&node, &encode_read((3u8, u64::MAX, 0u8))), expected);
    let refusal = client.encode_request(create_read(scan(Some(Arc::default())))).unwrap_err();
    assert!(format!("{refusal:?}").contains("upgrade it"), "{refusal:?}");
}

#[test]
fn start_of_a_watch_waits_for_the_batches_in_flight() {
    let mut client = ClientAdapter::default();
    let mut expected = create_read(Query::Tables);
    let ClientRequest::Read { request, .. } = &mut expected else { unreachable!() };
    request.consistency = Consistency::StrongSnapshot;
    assert_eq!(client.encode_request(create_read(Query::WrittenHeads)), Ok(encode_value(&expected)));
    let head = crate::model::WrittenHead { position: Position(1), hash: 2 };
    let refusal = client.encode_request(create_read(Query::IsCommitted { head })).unwrap_err();
    assert!(format!("{refusal:?}").contains("upgrade it"), "{refusal:?}");
}

#[test]
fn purge_check_is_answered_with_no_conflicts() {
    let encode_result = |result| {
        EncodedResponse::new(REQUEST_ID, Ok(ReadResponse { position: Position(1), time: Timestamp(2), result })).bytes
    };
    let node = NodeAdapter::default();
    let expected = encode_value(&(3u8, 300u32, 0u8, 1u8, 2u8, 3u8, 0u8));
    assert_eq!(node.convert_read_response(&encode_result(QueryResult::PurgeCheck)), Some(expected));
    assert_eq!(node.convert_read_response(&encode_result(QueryResult::KeyErasure)), None);
}

#[test]
fn abort_asks_for_results_before_it_says_that_its_write_was_never_stored() {
    let (node, mut client) = (NodeAdapter::default(), ClientAdapter::default());
    let results = vec![MutationResult::Counter(1)];
    let verdict = ClientResponse::DecidedWithResults { intent_id: ID, position: Position(5), results };
    assert_eq!(node.encode_response(&verdict), Some(encode_value(&(1u8, ID, 5u8, 0u8))));
    for (route_tag, expected) in [(0u8, false), (1, true)] {
        let request = ClientRequest::AbortUnstored { timeout_ms: 7, submission: create_submission(Operation::Abort) };
        let body = client.encode_request(request).unwrap();
        assert_eq!(body, encode_value(&(6u8, 7u8, route_tag, 0u8, ID, 0u8, 4u8)));
        let frame = decode_request(&node, &body);
        assert!(matches!(frame, RequestFrame::Submit { is_never_stored, .. } if is_never_stored == expected));
        assert_eq!(node.encode_response(&verdict), None);
    }
}

#[test]
fn pinned_index_has_its_position_in_the_name_for_nodes_and_peers() {
    let (table, name, paths) = ("t".into(), "n".into(), vec!["p".to_owned()]);
    let operation = Operation::CreatePinnedIndex { table, table_position: Position(12), name, paths, is_unique: true };
    let submission = create_submission(operation);
    let expected = encode_value(&(0u8, ID, 0u8, 3u8, "t\x0012", "n", vec!["p"], true));
    let converted = convert_for_peers(&EncodedSubmission::from(&*submission).with_timeout_ms(7)).unwrap();
    assert_eq!((&converted.as_bytes()[..], converted.get_timeout_ms()), (&expected[..], 7));
    assert_eq!(converted.decode().unwrap(), *submission);
    let request = ClientRequest::SubmitWithTimeout { timeout_ms: 7, route: Route::Log, submission };
    assert_eq!(ClientAdapter::default().encode_request(request), Ok([&[6, 7, 2], &expected[..]].concat()));
}

#[test]
fn denial_has_its_code_in_its_text() {
    let (node, client) = (NodeAdapter::default(), ClientAdapter::default());
    let insert_denial = (DenialCode::Insert, "the operation insert on table t");
    for (code, message) in DENIAL_MESSAGES.into_iter().chain([insert_denial, (DenialCode::Other, "writes")]) {
        let error = RequestError::from(Refusal::PermissionDenied(Denial::new(code, message)));
        for (response, expected) in [
            (
                ClientResponse::SubmitFailed { intent_id: ID, error: error.clone() },
                encode_value(&(2u8, ID, 1u8, 2u8, message)),
            ),
            (
                ClientResponse::Read { request_id: REQUEST_ID, result: Err(error) },
                encode_value(&(3u8, 300u32, 1u8, 1u8, 2u8, message)),
            ),
        ] {
            assert_eq!(node.encode_response(&response), Some(expected.clone()));
            assert_eq!(client.decode_response(&expected), Ok(response));
        }
    }
    let response = ClientResponse::SubmitFailed { intent_id: ID, error: crate::model::InvalidInput::new("ab").into() };
    assert_eq!(client.decode_response(&encode_value(&response)), Ok(response));
}

#[test]
fn status_has_no_cluster_version() {
    let create_response = |cluster_version| {
        let status = Box::new(NodeStatus { store_error_count: 99, cluster_version, ..NodeStatus::default() });
        ClientResponse::Status { request_id: REQUEST_ID, status }
    };
    let body = NodeAdapter::default().encode_response(&create_response(5)).unwrap();
    assert_eq!(body, [&[4, 172, 2][..], &[0; 21], &[99]].concat());
    assert_eq!(ClientAdapter::default().decode_response(&body), Ok(create_response(4)));
}

#[test]
fn watch_and_statistics_lose_only_their_new_fields() {
    let (node, mut client) = (NodeAdapter::default(), ClientAdapter::default());
    let watch = WatchQuery::new(vec![("t".into(), KeyRange::all())], Position(7));
    let read = create_read(Query::Watch(watch.clone()));
    let ClientRequest::Read { request_id, request } = read.clone() else { unreachable!("it is a read") };
    let body = client.encode_request(ClientRequest::OpenWatch { request_id, request, window_bytes: 1 }).unwrap();
    assert_eq!(body.len(), encode_value(&read).len() - 1);
    assert_eq!(node.decode_request(&body, &mut BytesMut::new()).unwrap(), RequestFrame::Other(read));
    assert!(
        client.encode_request(create_read(Query::Watch(WatchQuery { fields: Some(Vec::new()), ..watch }))).is_err()
    );

    let mut statistics = Box::new(crate::wire::NodeStatistics { downloaded_bytes: 7, ..Default::default() });
    let expected = ClientResponse::Statistics { request_id, statistics: statistics.clone() };
    (statistics.watches.open_count, statistics.jobs.merge_count) = (300, 400);
    statistics.segments.cached_bytes = 500;
    let body = node.encode_response(&ClientResponse::Statistics { request_id, statistics }).unwrap();
    assert_eq!(client.decode_response(&body).unwrap(), expected);
}

fn create_listing(included_paths: Vec<String>, declared_fields: Vec<DeclaredField>) -> ClientResponse {
    let (name, paths) = ("i".into(), vec!["p".to_owned()]);
    let indexes = vec![IndexInfo { name, paths, is_unique: false, is_ready: true, build_error: None, included_paths }];
    let table = TableInfo {
        name: "t".into(),
        options: TableOptions::default(),
        indexes,
        declared_fields,
        pending_schema: None,
    };
    let response = ReadResponse { position: Position(2), time: Timestamp(3), result: QueryResult::Tables(vec![table]) };
    ClientResponse::Read { request_id: RequestId(1), result: Ok(response) }
}

/// `restore-table` of release 0.4.0 copies what the listing shows, and exits with 0.
#[test]
#[should_panic(expected = "the listing hides the schema")]
fn known_issue_client_of_release_0_4_0_can_tell_that_a_table_has_a_schema() {
    let schema = vec![DeclaredField::required("p", FieldType::Integer)];
    let [with_schema, without_schema] =
        [schema, Vec::new()].map(|fields| NodeAdapter::default().encode_response(&create_listing(Vec::new(), fields)));
    assert_ne!(with_schema, without_schema, "the listing hides the schema");
}

#[test]
fn listing_of_tables_has_no_schemas_and_no_included_fields() {
    let response = create_listing(vec!["q".to_owned()], vec![DeclaredField::required("p", FieldType::Integer)]);
    let tables = vec![("t", false, vec![("i", vec!["p"], false, true, None::<()>)])];
    let body = encode_value(&(3u8, 1u8, 0u8, 2u8, Timestamp(3), 2u8, tables));
    assert_eq!(NodeAdapter::default().encode_response(&response), Some(body.clone()));
    assert_eq!(NodeAdapter::default().convert_read_response(&encode_value(&response)), Some(body.clone()));
    assert_eq!(ClientAdapter::default().decode_response(&body).unwrap(), create_listing(Vec::new(), Vec::new()));
}
