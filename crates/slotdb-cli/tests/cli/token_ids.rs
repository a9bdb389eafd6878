//! A named token gets the verdicts of its own writes, and gains nothing from another client's ids or a node that lags.

use futures::future::join_all;
use serde_json::json;
use slotdb::model::{Insert, Intent, Mutation, MutationKind, Operation, Query, QueryResult, Transaction};
use slotdb::{Consistency, Error, IntentId, KeyRange, Outcome, RefusalReason, TableOptions, WriteId};
use slotdb_emulator::{Fault, FaultKind};
use slotdb_format::ids::{Sequence, WriterId};
use slotdb_format::wire::{ClientResponse, Refusal, RequestError};
use slotdb_format::writer_day::WriterDay;

use crate::access::add_token;
use crate::identity::wait_until;
use crate::process::{Server, create_command};
use crate::security::run_with_token;
use crate::token_rights::{SecureNode, create_submit, is_denied};

fn create_increment(table: &str) -> Operation {
    let kind = MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None };
    let mutations = vec![Mutation { table: table.into(), key: 1.into(), kind }];
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}

fn create_untagged_id(sequence: u64) -> IntentId {
    IntentId { writer_id: WriterId::new_dated(WriterDay(20_000), 1), sequence: Sequence(sequence) }
}

#[track_caller]
fn assert_denied(response: ClientResponse, expected_id: IntentId) {
    assert!(
        matches!(&response, ClientResponse::SubmitFailed { intent_id, error: RequestError::Refused(Refusal::PermissionDenied(_)) }
            if *intent_id == expected_id),
        "{response:?}"
    );
}

/// More than the responses that may wait for their log entry.
const BURST_SIZE: u64 = 3000;

#[tokio::test]
async fn committed_writes_are_not_refused_after_a_burst_of_key_resolves() {
    let node = SecureNode::start(&["shop --allow own=write --allow-resolve"]).await;
    let shop = &node.connect("shop").await.with_timeout(std::time::Duration::from_secs(60));
    join_all((0..BURST_SIZE).map(async |index| shop.resolve_key(&index.to_string()).await)).await;
    let results = join_all((0..BURST_SIZE).map(|_| shop.transaction().increment("own", 1, "n", 1).commit())).await;
    let unrefused_count = results.iter().filter(|result| !matches!(result, Err(Error::Refused(_)))).count();
    let verdict = node.connect("admin").await.transaction().increment("own", 1, "n", 1).commit().await.unwrap();
    assert_eq!(verdict.results, [slotdb::MutationResult::Counter(unrefused_count as i64 + 1)]);
}

#[tokio::test]
async fn committed_writes_are_not_refused_after_a_burst_of_id_resolves() {
    let node = SecureNode::start(&["shop --allow own=write"]).await;
    let mut connection = node.connect_raw("shop").await;
    let mut committed_count = 0;
    let first_id = node.create_own_id("shop", 0);
    for (start, operation) in [(0, Operation::Abort), (BURST_SIZE, create_increment("own"))] {
        for offset in start..start + BURST_SIZE {
            let id = IntentId { sequence: first_id.sequence + offset, ..first_id };
            let settled_below = if start == 0 { Sequence(0) } else { first_id.sequence };
            let intent = Intent { id, settled_below, operation: operation.clone() };
            connection.writer.queue_message(&create_submit(Vec::new(), intent)).unwrap();
        }
        connection.writer.flush().await.unwrap();
        for _ in 0..BURST_SIZE {
            let response = connection.reader.read_message().await.unwrap();
            committed_count += i64::from(matches!(response, ClientResponse::DecidedWithResults { .. }));
        }
    }
    let verdict = node.connect("admin").await.transaction().increment("own", 1, "n", 1).commit().await.unwrap();
    assert_eq!(verdict.results, [slotdb::MutationResult::Counter(committed_count + 1)]);
}

#[tokio::test]
async fn resolve_reports_no_rejection_for_a_key_whose_commit_is_hidden() {
    let node = SecureNode::start(&["shop --allow own=write --allow other=write --allow-resolve"]).await;
    let (admin, shop) = (node.connect("admin").await, node.connect("shop").await);
    let _ = admin.transaction().put("own", 1, json!({})).commit().await.unwrap();
    let checks = vec![slotdb::Check::Row { table: "own".into(), key: 1.into(), condition: slotdb::Condition::Absent }];
    let attempt = Transaction { checks, mutations: Vec::new(), idempotency_key: Some("payment".into()) };
    let intent_id = shop.submit(Operation::Attempt(attempt)).await.intent_id.unwrap();
    let retry = node.connect("shop").await.transaction().increment("other", 1, "n", 1).idempotency_key("payment");
    assert_eq!(retry.commit().await.unwrap().outcome, Outcome::Committed);
    admin.drop_table("other").await.unwrap();
    let result = shop.resolve_intent(WriteId { intent_id, idempotency_key: Some("payment".into()) }).await;
    assert!(is_denied(&result), "{result:?}");
}

#[tokio::test]
async fn named_token_neither_writes_nor_reads_under_the_id_of_another_client() {
    let node = SecureNode::start(&["scanner --allow own=write", "shop --allow other=write"]).await;
    for token_name in ["shop", "read-write"] {
        let client = node.connect(token_name).await;
        let increment = async || client.transaction().increment("other", token_name, "n", 1).commit().await.unwrap();
        let used_id = increment().await.intent_id;
        let next_id = IntentId { sequence: used_id.sequence + 1, ..used_id };
        for id in [used_id, next_id, IntentId { sequence: Sequence(u64::MAX - 1), ..used_id }] {
            for operation in [create_increment("own"), Operation::Abort] {
                assert_denied(node.submit_raw("scanner", Vec::new(), id, operation).await, id);
            }
        }
        let operation = Operation::Insert(Insert::new("own", 2, slotdb::Value::from(json!({}))));
        let unfolded = vec![Intent { id: next_id, settled_below: next_id.sequence, operation }];
        let own_id = node.create_own_id("scanner", 0);
        assert_denied(node.submit_raw("scanner", unfolded, own_id, create_increment("own")).await, own_id);
        let low_id = IntentId { sequence: Sequence(1), ..used_id };
        let response = node.submit_raw("scanner", Vec::new(), low_id, create_increment("own")).await;
        assert!(matches!(response, ClientResponse::SubmitFailed { .. }), "{response:?}");
        assert_eq!(increment().await.results, [slotdb::MutationResult::Counter(2)]);
    }
    assert_eq!(node.connect("admin").await.get("own", 1).await.unwrap().row, None);
}

#[tokio::test]
async fn named_token_gets_no_verdict_of_a_foreign_key_by_repeating_the_id_of_its_resolve() {
    let node = SecureNode::start(&["shop --allow own=write --allow-resolve"]).await;
    let (admin, shop) = (node.connect("admin").await, node.connect("shop").await);
    let _ = admin.transaction().increment("other", 1, "n", 777).idempotency_key("payment").commit().await.unwrap();
    let resolve = || Operation::ResolveKey("payment".to_owned());
    let report = shop.submit(resolve()).await;
    assert!(is_denied(&report.result));
    assert!(is_denied(&shop.resolve_intent(report.intent_id.unwrap()).await));

    let id = node.create_own_id("shop", 0);
    assert_denied(node.submit_raw("shop", Vec::new(), id, resolve()).await, id);
    for id in [id, report.intent_id.unwrap()] {
        let response = node.submit_raw("shop", Vec::new(), id, create_increment("own")).await;
        let ClientResponse::DecidedWithResults { results, .. } = response else { panic!("{response:?}") };
        assert_eq!(results, []);
    }

    let invalid = admin.transaction().put("secret", 1, json!({})).idempotency_key("invalid").commit().await;
    assert!(format!("{invalid:?}").contains("secret"));
    let id = shop.resolve_key("invalid").await.unwrap().intent_id;
    for operation in [Operation::Abort, create_increment("own")] {
        let text = format!("{:?}", node.submit_raw("shop", Vec::new(), id, operation).await);
        assert!(text.contains("was invalid") && !text.contains("secret"), "{text}");
    }
}

#[tokio::test]
async fn denial_of_an_attached_insert_has_its_code() {
    let node = SecureNode::start(&["shop --allow own=write"]).await;
    let (id, operation) =
        (node.create_own_id("shop", 0), Operation::Insert(Insert::new("other", 2, slotdb::Value::from(json!({})))));
    let unfolded = vec![Intent { id, settled_below: id.sequence, operation }];
    let response = node.submit_raw("shop", unfolded, node.create_own_id("shop", 1), create_increment("own")).await;
    assert!(format!("{response:?}").contains("code: Insert"), "{response:?}");
}

#[tokio::test]
async fn token_without_any_write_right_looks_up_only_its_own_ids() {
    let node = SecureNode::start(&["shop --allow own=write"]).await;
    let (shop, admin) = (node.connect("shop").await, node.connect("admin").await);
    let own_id = shop.submit(create_increment("own")).await.intent_id.unwrap();
    let foreign_id = admin.submit(create_increment("own")).await.intent_id.unwrap();
    add_token(node.get_directory(), &["shop", "--replace-rights", "--allow", "own=read"]);
    wait_until("the token may not resolve", async || is_denied(&shop.resolve_intent(own_id).await)).await;
    let result = shop.resolve_intent(own_id).await;
    assert!(
        matches!(result, Err(Error::Refused(RefusalReason::PermissionDenied(cause))) if cause.code == slotdb::DenialCode::IdResolution)
    );

    for (intent_id, expected) in [(own_id, true), (IntentId { sequence: own_id.sequence.next(), ..own_id }, false)] {
        assert_eq!(shop.query(Query::IsDecided { intent_id }).await.unwrap().result, QueryResult::IsDecided(expected));
    }
    for intent_id in [foreign_id, create_untagged_id(0)] {
        assert!(is_denied(&shop.query(Query::IsDecided { intent_id }).await));
    }
}

#[tokio::test]
async fn id_of_a_key_resolve_has_the_verdict_of_the_key() {
    let node = SecureNode::start(&["shop --allow own=write --allow-resolve"]).await;
    let (admin, shop) = (node.connect("admin").await, node.connect("shop").await);
    let _ = shop.transaction().increment("own", 1, "n", 1).idempotency_key("payment").commit().await.unwrap();
    let verdict = shop.resolve_key("payment").await.unwrap();
    assert_eq!(verdict.results, [slotdb::MutationResult::Counter(1)]);
    for client in [&shop, &admin] {
        assert_eq!(client.resolve_intent(verdict.intent_id).await.unwrap(), verdict);
    }
    let id = node.create_own_id("shop", 0);
    let expected = node.submit_raw("shop", Vec::new(), id, Operation::ResolveKey("payment".to_owned())).await;
    assert_eq!(node.submit_raw("shop", Vec::new(), id, Operation::Abort).await, expected);
}

#[tokio::test]
async fn repeats_of_own_writes_keep_their_verdicts_after_a_drop() {
    let node = SecureNode::start(&["shop --allow own=write"]).await;
    let (admin, shop) = (node.connect("admin").await, node.connect("shop").await);
    let pay = async |key| {
        node.connect("shop").await.transaction().increment("own", 1, "n", 1).idempotency_key(key).commit().await
    };
    let commit = pay("payment").await.unwrap();
    let rejection = shop.transaction().create("own", 1, json!({})).commit().await.unwrap();
    assert_eq!(pay("payment").await.unwrap().results, commit.results);
    admin.drop_table("own").await.unwrap();
    let retry = pay("payment").await.unwrap();
    assert_eq!((retry.outcome, retry.position), (Outcome::Committed, commit.position));
    let verdict = shop.resolve_intent(rejection.intent_id).await.unwrap();
    assert!(matches!(verdict.outcome, Outcome::Rejected(_)) && verdict.position == rejection.position, "{verdict:?}");
    for _ in 0..2 {
        let error = pay("invalid").await.unwrap_err();
        assert!(error.to_string().contains("does not exist"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_has_not_applied_a_drop_serves_a_later_token_nothing_of_that_table() {
    let node = SecureNode::start(&[]).await;
    let (admin, directory) = (node.connect("admin").await, node.get_directory());
    let mut command = create_command(&["bench", "node", "--bucket", "s3://test/db", "--listen", "127.0.0.1:0"]);
    let block_path = directory.join("block");
    command.args(["--endpoint", &node.emulator.get_endpoint(), "--security-directory"]).arg(directory);
    let follower =
        Server::start(command.arg("--block-peers-while-exists").arg(&block_path).env("AWS_ACCESS_KEY_ID", "follower"));
    let position = admin.transaction().put("own", 1, json!("old")).commit().await.unwrap().position;
    run_with_token(&follower, directory, "admin", &["get", "own", "1"]).expect_exit_code(0);

    node.emulator.add_fault(Fault::new(FaultKind::Hang).with_client("follower")).unwrap();
    std::fs::write(&block_path, "").unwrap();
    let is_stale = async || {
        let arguments = ["get", "own", "1", "--local", "--timeout-ms", "200"];
        run_with_token(&follower, directory, "admin", &arguments).exit_code != Some(0)
    };
    wait_until("the follower is cut off", is_stale).await;
    admin.drop_table("own").await.unwrap();
    admin.create_table("own", TableOptions::default()).await.unwrap();
    let token = add_token(directory, &["partner", "--allow", "own=read"]);
    let authorities = std::fs::read_to_string(directory.join("ca.pem")).unwrap();
    let connect = async || crate::access::try_connect(&[&follower], &token, &authorities).await;
    wait_until("the follower accepts the token", async || connect().await.is_ok()).await;

    let partner = connect().await.unwrap().with_timeout(std::time::Duration::from_millis(300));
    let changes =
        Query::Changes { table: "own".into(), range: KeyRange::all(), after: slotdb::Position(position.0 - 1) };
    let get = Query::Get { keys: vec![("own".into(), 1.into())] };
    let past = partner.with_consistency(Consistency::AtPosition(position));
    for result in <[_; 2]>::from(tokio::join!(past.query(get), partner.query(changes))) {
        assert!(matches!(result, Err(Error::Refused(RefusalReason::Unavailable(_)))), "{result:?}");
    }
}

#[tokio::test]
async fn named_token_cannot_use_an_untagged_id() {
    let node = SecureNode::start(&["scanner --allow own=write"]).await;
    let [used_id, next_id] = [0, 1].map(create_untagged_id);
    node.submit_raw("read-write", Vec::new(), used_id, create_increment("other")).await;
    let operation = Operation::Insert(Insert::new("own", 2, slotdb::Value::from(json!({}))));
    let attached = vec![Intent { id: next_id, settled_below: next_id.sequence, operation }];
    for (unfolded, id, operation) in [
        (Vec::new(), next_id, Operation::Abort),
        (Vec::new(), used_id, Operation::Abort),
        (Vec::new(), next_id, create_increment("own")),
        (attached, node.create_own_id("scanner", 0), create_increment("own")),
    ] {
        let response = node.submit_raw("scanner", unfolded, id, operation).await;
        assert!(format!("{response:?}").contains("upgrade the client"), "{response:?}");
        assert_denied(response, id);
    }
    let response = node.submit_raw("read-write", Vec::new(), next_id, create_increment("other")).await;
    let ClientResponse::DecidedWithResults { results, .. } = response else { panic!("{response:?}") };
    assert_eq!(results, [slotdb::MutationResult::Counter(2)]);
}
