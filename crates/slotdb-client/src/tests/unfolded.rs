//! Read-your-writes for inserts that the direct path has acknowledged.

use slotdb_format::ids::KeyspaceId;
use slotdb_format::model::{KeyRange, QueryResult, ReadResponse};

use slotdb_format::wire::Denial;

use super::*;

const TABLE_ID: KeyspaceId = KeyspaceId(20);

fn create_insert(table: &str, key: i64) -> Request {
    let insert = Insert { table: table.into(), table_id: None, key: key.into(), value: vec![0; 100].into() };
    Request::Write { operation: Operation::Insert(insert), route: Route::Direct }
}

impl Scenario {
    fn store_insert(&mut self, table: &str, key: i64) -> StartedRequest {
        let started = self.start_request(create_insert(table, key));
        assert_eq!(self.take_submissions()[0].1, Route::Direct);
        self.respond(ClientResponse::Stored { intent_id: started.intent_id.unwrap(), table_id: TABLE_ID });
        assert_eq!(self.get_result(started), Some(&Ok(Reply::Written(Acknowledgement::Stored))));
        started
    }

    /// Returns the keys that the read attaches, and its `min_position`.
    fn send_read(&mut self, query: Query, consistency: Consistency) -> (Vec<Key>, Position) {
        self.start_request(Request::Read { query, consistency, min_position: Position(0), unfolded: None });
        let Some(ClientRequest::Read { request, .. }) = self.take_messages().pop() else { panic!("no read was sent") };
        (request.unfolded.into_iter().map(|insert| insert.key).collect(), request.min_position)
    }
}

#[test]
fn stored_insert_is_attached_and_unsettled_until_it_is_decided() {
    let mut scenario = Scenario::new();
    let insert = scenario.store_insert("orders", 1);
    let (transaction, submission) = scenario.send_transaction();
    assert_eq!((Some(submission.unfolded[0].id), submission.intent.settled_below), (insert.intent_id, Sequence(0)));
    assert!(matches!(&submission.unfolded[0].operation, Operation::Insert(row) if row.table_id == Some(TABLE_ID)));
    scenario.commit_intent(insert, 5);
    scenario.commit_intent(transaction, 6);
    let (_, submission) = scenario.send_transaction();
    assert_eq!((submission.unfolded.len(), submission.intent.settled_below), (0, Sequence(2)));
}

#[test]
fn stored_insert_that_is_no_longer_permitted_is_resolved_and_blocks_no_write() {
    let create_denial = |code| Refusal::PermissionDenied(Denial::new(code, ""));
    for is_verdict_hidden in [false, true] {
        let mut scenario = Scenario::new();
        let insert = scenario.store_insert("orders", 1);
        let (transaction, _) = scenario.send_transaction();
        for started in [insert, transaction] {
            scenario.refuse_intent(started, create_denial(DenialCode::Insert));
        }
        scenario.advance_ms(50);
        let submissions = scenario.take_submissions();
        let intent = &submissions[0].0.intent;
        assert_eq!((Some(intent.id), &intent.operation), (insert.intent_id, &Operation::Abort));
        match is_verdict_hidden {
            true => scenario.refuse_intent(insert, create_denial(DenialCode::HiddenVerdict)),
            false => scenario.commit_intent(insert, 5),
        }
        scenario.refuse_intent(transaction, create_denial(DenialCode::Insert));
        scenario.advance_ms(50);
        assert_eq!(Vec::from_iter(scenario.take_submissions().iter().map(|sent| sent.0.unfolded.len())), [0]);
        scenario.refuse_intent(transaction, create_denial(DenialCode::Insert));
        assert!(matches!(scenario.get_result(transaction), Some(Err(ClientError::Refused(_)))));
    }
}

#[test]
fn stored_insert_of_a_token_without_any_write_right_holds_snapshot_reads_only_until_its_fold() {
    let mut scenario = Scenario::new();
    let insert = scenario.store_insert("orders", 1);
    let (query, consistency) = (Query::Get { keys: vec![("other".into(), 2.into())] }, Consistency::StrongSnapshot);
    scenario.start_request(Request::Read { query, consistency, min_position: Position(0), unfolded: None });
    let take_reads = |scenario: &mut Scenario| {
        scenario.advance_ms(50);
        let to_read = |message| if let ClientRequest::Read { request, .. } = message { Some(request) } else { None };
        Vec::from_iter(scenario.take_messages().into_iter().filter_map(to_read))
    };
    for is_decided in [false, true] {
        for code in [DenialCode::Other, DenialCode::KeyResolution, DenialCode::IdResolution] {
            assert_eq!(take_reads(&mut scenario), []);
            scenario.refuse_intent(insert, Refusal::PermissionDenied(Denial::new(code, "")));
        }
        let queries = Vec::from_iter(take_reads(&mut scenario).into_iter().map(|request| request.query));
        assert_eq!(queries, [Query::IsDecided { intent_id: insert.intent_id.unwrap() }]);
        let result = QueryResult::IsDecided(is_decided);
        let response = ReadResponse { position: Position(7), time: Default::default(), result };
        scenario.respond(ClientResponse::Read { request_id: insert.request_id, result: Ok(response) });
    }
    assert_eq!(Vec::from_iter(take_reads(&mut scenario).iter().map(|request| request.min_position)), [Position(7)]);
}

#[test]
fn reads_attach_the_relevant_inserts_or_a_position_that_covers_them() {
    let mut scenario = Scenario::new();
    let inserts = [("orders", 1), ("orders", 2), ("orders", 3), ("other", 2)]
        .map(|(table, key)| scenario.store_insert(table, key));
    let get = Query::Get { keys: vec![("orders".into(), 2.into()), ("orders".into(), 0.into())] };
    let create_scan = |index: Option<&str>| {
        let range = KeyRange::between(2, 3);
        Query::Scan {
            table: "orders".into(),
            index: index.map(Into::into),
            range,
            is_reverse: false,
            limit: 10,
            selection: None,
        }
    };
    assert_eq!(scenario.send_read(get.clone(), Consistency::Local).0, [Key::from(2)]);
    assert_eq!(scenario.send_read(create_scan(None), Consistency::Local).0, [Key::from(2)]);
    assert_eq!(scenario.send_read(create_scan(Some("by_cart")), Consistency::Local).0, [1, 2, 3].map(Key::from));
    assert_eq!(scenario.send_read(get.clone(), Consistency::AtPosition(Position(0))).0, []);
    scenario.commit_intent(inserts[1], 8);
    assert_eq!(scenario.send_read(get, Consistency::Local), (Vec::new(), Position(8)));
}

#[test]
fn strong_read_waits_for_the_fold_of_the_earlier_inserts_that_it_covers() {
    for consistency in [Consistency::Strong, Consistency::StrongPage] {
        let mut scenario = Scenario::new();
        let covered = scenario.store_insert("orders", 1);
        scenario.store_insert("orders", 9);
        let other_key = Query::Get { keys: vec![("orders".into(), 2.into())] };
        assert_eq!(scenario.send_read(other_key, consistency).0, []);
        let range = KeyRange::between(0, 5);
        let query =
            Query::Scan { table: "orders".into(), index: None, range, is_reverse: false, limit: 10, selection: None };
        scenario.start_request(Request::Read { query, consistency, min_position: Position(0), unfolded: None });
        assert_eq!(scenario.take_messages(), []);
        scenario.store_insert("orders", 3);
        scenario.commit_intent(covered, 7);
        let Some(ClientRequest::Read { request, .. }) = scenario.take_messages().pop() else {
            panic!("no read was sent")
        };
        assert_eq!((request.unfolded, request.min_position), (Vec::new(), Position(7)));
    }
}

#[test]
fn strong_snapshot_waits_for_the_fold_of_every_earlier_insert() {
    let mut scenario = Scenario::new();
    let insert = scenario.store_insert("orders", 1);
    let (query, consistency) = (Query::Get { keys: vec![("other".into(), 2.into())] }, Consistency::StrongSnapshot);
    scenario.start_request(Request::Read { query, consistency, min_position: Position(0), unfolded: None });
    assert_eq!(scenario.take_messages(), []);
    scenario.store_insert("orders", 3);
    scenario.commit_intent(insert, 7);
    let Some(ClientRequest::Read { request, .. }) = scenario.take_messages().pop() else { panic!("no read was sent") };
    assert_eq!(request.min_position, Position(7));
}

#[test]
fn stored_insert_outlives_timeouts_and_refusals() {
    let mut scenario = Scenario::new();
    let insert = scenario.store_insert("orders", 1);
    scenario.advance_ms(60_000);
    scenario.reset_connection();
    scenario.advance_ms(400);
    assert_eq!(scenario.take_submissions()[0].1, Route::Log);
    scenario.refuse_intent(insert, Refusal::Overloaded);
    scenario.advance_ms(50);
    assert_eq!(Some(scenario.take_submissions()[0].0.intent.id), insert.intent_id);
}

#[test]
fn second_insert_of_an_unfolded_key_takes_the_log_behind_the_first() {
    let mut scenario = Scenario::new();
    let first = scenario.store_insert("orders", 1);
    scenario.store_insert("orders", 2);
    scenario.start_request(create_insert("orders", 1));
    let (submission, route) = scenario.take_submissions().remove(0);
    let attached_ids: Vec<_> = submission.unfolded.iter().map(|intent| Some(intent.id)).collect();
    assert_eq!((attached_ids, route), (vec![first.intent_id], Route::Log));
}

#[test]
fn inserts_past_the_unfolded_limit_take_the_log() {
    let mut scenario = Scenario::with_config(7, 3, ClientLimits { max_unfolded_bytes: 200, ..ClientLimits::default() });
    let first = scenario.store_insert("orders", 1);
    scenario.start_request(create_insert("orders", 2));
    assert_eq!(scenario.take_submissions()[0].1, Route::Log);
    scenario.commit_intent(first, 1);
    scenario.store_insert("orders", 3);
}

#[test]
fn fold_waiter_ignores_later_inserts() {
    let mut scenario = Scenario::new();
    let earlier = scenario.store_insert("orders", 1);
    let waiter = scenario.start_request(Request::WaitUntilFolded);
    scenario.store_insert("orders", 2);
    assert_eq!(scenario.get_result(waiter), None);
    scenario.commit_intent(earlier, 4);
    assert_eq!(scenario.get_result(waiter), Some(&Ok(Reply::Folded(Position(4)))));
}

#[test]
fn transaction_waits_for_folds_instead_of_attaching_many_inserts() {
    let mut scenario = Scenario::new();
    let inserts: Vec<StartedRequest> = (0..34).map(|key| scenario.store_insert("orders", key)).collect();
    scenario.start_request(create_transaction(1));
    scenario.store_insert("orders", 100);
    scenario.commit_intent(inserts[0], 1);
    assert_eq!(scenario.take_submissions(), []);
    scenario.commit_intent(inserts[1], 2);
    let submission = scenario.take_submissions().remove(0).0;
    assert!(
        submission.unfolded.iter().map(|intent| Some(intent.id)).eq(inserts[2..].iter().map(|insert| insert.intent_id))
    );
}

#[test]
fn stored_insert_whose_verdict_is_no_longer_retained_counts_as_folded() {
    let mut scenario = Scenario::new();
    let intent_id = scenario.store_insert("orders", 1).intent_id.unwrap();
    let waiter = scenario.start_request(Request::WaitUntilFolded);
    let error = InvalidInput::new("its verdict is no longer retained").into();
    scenario.respond(ClientResponse::SubmitFailed { intent_id, error });
    assert!(matches!(scenario.get_result(waiter), Some(Ok(Reply::Folded(_)))));
}

#[test]
fn closing_settles_neither_an_unfolded_insert_nor_an_unknown_outcome() {
    for has_unknown_outcome in [false, true] {
        let mut scenario = Scenario::new();
        let (first, _) = scenario.send_transaction();
        scenario.store_insert("orders", 1);
        scenario.commit_intent(first, 5);
        if has_unknown_outcome {
            scenario.send_transaction();
        }
        scenario.client.close();
        let settled_below = scenario.client.create_settlement().map(|request| match request {
            ClientRequest::Submit { submission, .. } => submission.intent.settled_below,
            other => panic!("expected a submission, got {other:?}"),
        });
        assert_eq!(settled_below, (!has_unknown_outcome).then_some(Sequence(1)));
    }
}
