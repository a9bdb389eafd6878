//! What each kind of token can read and change, by every route.

use std::path::Path;
use std::sync::Arc;

use serde_json::json;
use slotdb::model::{Insert, MutationKind, Operation, Query, ScanOutput, Selection, Transaction, WatchQuery};
use slotdb::{
    Allocation, Check, Condition, Consistency, Database, Error, IndexDefinition, IntentId, KeyRange, Outcome, Position,
    RefusalReason, TableOptions, Timestamp, WriteId,
};
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_format::ids::WriterId;
use slotdb_format::model::{Intent, Route, Submission};
use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, ClientRequest, ClientResponse, Hello};
use slotdb_format::writer_day::{FIRST_TAGGED_SEQUENCE, WriterDay, WriterOwner};
use slotdb_net::{ClientTls, Connection};

use crate::access::{add_token, create_http_client, run_security, try_connect};
use crate::identity::wait_until;
use crate::process::Server;
use crate::security::{read_token, run_init, start_node};

/// A node with the tables `own` and `other`.
pub struct SecureNode {
    pub server: Server,
    pub http: reqwest::Client,
    directory: tempfile::TempDir,
    pub emulator: Emulator,
}

impl SecureNode {
    /// Each element of `named_tokens` is the arguments of an `add-token`.
    pub async fn start(named_tokens: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        run_init(directory.path()).expect_exit_code(0);
        named_tokens.iter().for_each(|text| _ = add_token(directory.path(), &Vec::from_iter(text.split(' '))));
        let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
        let http = create_http_client(&std::fs::read_to_string(directory.path().join("ca.pem")).unwrap());
        let node = Self { server: start_node(&emulator, directory.path()), http, directory, emulator };
        let admin = node.connect("admin").await;
        for table in ["own", "other"] {
            admin.create_table(table, TableOptions::default()).await.unwrap();
        }
        node
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub async fn try_connect(&self, token: &str) -> slotdb::Result<Database> {
        let authorities = std::fs::read_to_string(self.get_directory().join("ca.pem")).unwrap();
        try_connect(&[&self.server], token, &authorities).await
    }

    pub async fn connect(&self, token_name: &str) -> Database {
        self.try_connect(&read_token(self.get_directory(), token_name)).await.unwrap()
    }

    pub async fn connect_raw(&self, token_name: &str) -> Connection {
        let tls = ClientTls::from_pem(&std::fs::read(self.get_directory().join("ca.pem")).unwrap()).unwrap();
        let mut connection = Connection::connect(&self.server.addresses, Some(&tls)).await.unwrap();
        let token = Some(read_token(self.get_directory(), token_name));
        let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token };
        connection.send_hello(&hello).await.unwrap();
        connection
    }

    /// Submits `operation` under any id, after `unfolded`.
    pub async fn submit_raw(
        &self,
        token_name: &str,
        unfolded: Vec<Intent>,
        id: IntentId,
        operation: Operation,
    ) -> ClientResponse {
        let mut connection = self.connect_raw(token_name).await;
        let request = create_submit(unfolded, Intent { id, settled_below: id.sequence, operation });
        connection.writer.send_message(&request).await.unwrap();
        connection.reader.read_message().await.unwrap()
    }

    /// The id with number `index` of one writer of `token_name`.
    pub fn create_own_id(&self, token_name: &str, index: u64) -> IntentId {
        let owner = WriterOwner::from_token(&read_token(self.get_directory(), token_name));
        let writer_id = owner.tag_writer(WriterId::new_dated(WriterDay(20_000), 0));
        IntentId { writer_id, sequence: FIRST_TAGGED_SEQUENCE + index }
    }

    pub fn create_request(&self, token: &str, method: &str, path: &str) -> reqwest::RequestBuilder {
        self.http.request(method.parse().unwrap(), format!("{}{path}", self.server.http_urls)).bearer_auth(token)
    }
}

pub fn create_submit(unfolded: Vec<Intent>, intent: Intent) -> ClientRequest {
    ClientRequest::Submit { submission: Arc::new(Submission { unfolded, intent }), route: Route::Log }
}

pub fn is_denied<T>(result: &slotdb::Result<T>) -> bool {
    matches!(result, Err(Error::Refused(RefusalReason::PermissionDenied(_))))
}

#[derive(Clone, Debug)]
enum Request {
    Write(Operation),
    Read(Query),
    Resolve(IntentId),
    LookupKey(&'static str),
}

const NAMED_TOKENS: [&str; 7] = [
    "none",
    "read --allow own=read",
    "insert --allow own=insert --allow pool=read",
    "update --allow own=update",
    "delete --allow own=delete",
    "write --allow own=write --allow pool=read",
    "resolve --allow own=write --allow pool=read --allow-resolve",
];
const READERS: &str = "read insert update delete write resolve";

/// The requests that name `table`, each with the named tokens that may send it for the table `own`.
fn list_table_requests(table: &str, position: Position) -> Vec<(Request, &'static str)> {
    let selection = Some(Arc::new(Selection { filters: Vec::new(), output: ScanOutput::Count }));
    let count = Query::Scan {
        table: table.into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: false,
        limit: 1,
        selection,
    };
    let (value, range) = (slotdb::Value::from(json!({})), KeyRange::between(0, 9));
    let mutate = |key: slotdb::Key, kind| {
        let mutations = vec![slotdb::model::Mutation { table: table.into(), key, kind }];
        Request::Write(Operation::Transaction(Transaction { mutations, ..Transaction::default() }))
    };
    let mutate_row = |kind| mutate(1.into(), kind);
    let check =
        |check| Request::Write(Operation::Transaction(Transaction { checks: vec![check], ..Default::default() }));
    let increment = MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None };
    let deletion = slotdb::model::RangeDeletion { range: KeyRange::between(5, 6), limit: None };
    let ranges = vec![(table.into(), range.clone())];
    let watch = WatchQuery { ranges, after: position, skipped_count: 0, include_previous: true, fields: None };
    let mutations = vec![slotdb::model::Mutation { table: table.into(), key: 1.into(), kind: MutationKind::Delete }];
    let attempt = Transaction { checks: Vec::new(), mutations, idempotency_key: Some(format!("attempt {table}")) };
    let keyed_insert = Insert::new(table, 1, value.clone()).into_transaction(format!("insert {table}"));
    let (inserters, updaters, deleters) = ("insert write resolve", "update write resolve", "delete write resolve");
    let (putters, writers) = ("write resolve", "insert update delete write resolve");
    vec![
        (Request::Write(Operation::Insert(Insert::new(table, 1, value.clone()))), inserters),
        (Request::Write(Operation::KeyedInsert(keyed_insert)), inserters),
        (mutate_row(MutationKind::Create { value: value.clone(), ttl_ms: None }), inserters),
        (mutate_row(MutationKind::CreateUntil { value: value.clone(), expires_at: Timestamp(1) }), inserters),
        (mutate(Default::default(), MutationKind::Allocate(Allocation::new("pool", 1, json!({})).into())), inserters),
        (mutate_row(MutationKind::Put { value: value.clone(), ttl_ms: None }), putters),
        (mutate_row(increment), putters),
        (mutate_row(MutationKind::Update(Vec::new())), updaters),
        (mutate_row(MutationKind::Replace { value }), updaters),
        (mutate_row(MutationKind::SetExpiry { ttl_ms: None }), updaters),
        (mutate_row(MutationKind::Delete), deleters),
        (mutate(Default::default(), MutationKind::DeleteRange(deletion.into())), deleters),
        (check(Check::Row { table: table.into(), key: 1.into(), condition: Condition::Absent }), writers),
        (check(Check::RangeUnchanged { table: table.into(), index: None, range: range.clone(), position }), writers),
        (Request::Write(Operation::Attempt(attempt)), deleters),
        (Request::Read(Query::Get { keys: vec![(table.into(), 1.into())] }), READERS),
        (
            Request::Read(Query::SplitKeys { table: table.into(), index: None, range: range.clone(), part_count: 2 }),
            READERS,
        ),
        (Request::Read(count), READERS),
        (
            Request::Read(Query::Scan {
                table: table.into(),
                index: None,
                range: range.clone(),
                is_reverse: false,
                limit: 1,
                selection: None,
            }),
            READERS,
        ),
        (Request::Read(Query::Changes { table: table.into(), range, after: position }), READERS),
        (Request::Read(Query::Watch(watch)), READERS),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_token_is_permitted_exactly_its_operations() {
    let node = SecureNode::start(&NAMED_TOKENS).await;
    let admin = node.connect("admin").await;
    let position = admin.create_table("pool", TableOptions::default()).await.unwrap();
    admin.create_index("own", IndexDefinition::new("by_n", ["n"])).await.unwrap();
    let commit =
        async |key, transaction: slotdb::TransactionBuilder| transaction.idempotency_key(key).commit().await.unwrap();
    let increment = |table| admin.transaction().increment(table, 2, "n", 1);
    let names = NAMED_TOKENS.map(|text| text.split(' ').next().unwrap());
    let foreign_write = node.connect("read-write").await.transaction().put("other", 3, json!({}));
    let foreign_id = foreign_write.commit().await.unwrap().intent_id;
    let _ = commit("own results", increment("own")).await;
    let _ = commit("other results", increment("other")).await;
    let _ = commit("both results", increment("own").increment("other", 2, "n", 1)).await;
    let _ = admin.transaction().put("other", 7, json!({})).commit().await.unwrap();
    let _ = commit("other deletion", admin.transaction().delete_range("other", KeyRange::between(7, 8), None)).await;
    let _ = commit("own row", admin.transaction().create("own", 2, json!({}))).await;
    let _ = commit("other row", admin.transaction().create("other", 2, json!({}))).await;

    // Each request has the lowest level that may send it, and the named tokens that may.
    let levels = ["read-only", "read-write", "admin"];
    let mut cases = Vec::new();
    for table in ["own", "other"] {
        for (request, names) in list_table_requests(table, position) {
            let level_index = usize::from(matches!(request, Request::Write(_)));
            cases.push((request, level_index, if table == "own" { names } else { "" }));
        }
    }
    for key in ["own results", "own row", "other results", "both results", "other deletion", "other row"] {
        let names = if key.starts_with("own") { "resolve" } else { "" };
        cases.extend([
            (Request::LookupKey(key), 0, names),
            (Request::Write(Operation::ResolveKey(key.into())), 1, names),
        ]);
    }
    let unused_id = IntentId { sequence: foreign_id.sequence + 1000, ..foreign_id };
    cases.extend([foreign_id, unused_id].map(|intent_id| (Request::Resolve(intent_id), 1, "")));
    let allocation = MutationKind::Allocate(Allocation::new("other", 1, json!({})).into());
    let mutations = vec![slotdb::model::Mutation { table: "own".into(), key: Default::default(), kind: allocation }];
    cases.push((Request::Write(Operation::Transaction(Transaction { mutations, ..Default::default() })), 1, ""));
    let listings =
        [Query::Tables, Query::IndexBuilds, Query::Retention, Query::TableCreation { table: "other".into() }];
    cases.extend(listings.map(|query| (Request::Read(query), 0, "none read insert update delete write resolve")));
    cases.push((Request::Read(Query::Conflicts { after: position, limit: 1 }), 0, ""));
    cases.push((Request::Read(Query::Results { position, idempotency_key: None }), 0, ""));
    let admin_operations = [
        Operation::CreateTable { name: "new".into(), options: TableOptions::default() },
        Operation::CreateIndex { table: "new".into(), name: "index".into(), paths: vec!["n".into()], is_unique: false },
        Operation::DropIndex { table: "new".into(), name: "index".into() },
        Operation::DropTable { name: "new".into() },
        Operation::SetRetention { history_ms: None, idempotency_key_ms: None },
        Operation::RetireWriters { first_day: WriterDay(1) },
        Operation::RecoverValues(vec![slotdb::model::RecoverableRow {
            table: "own".into(),
            key: 1.into(),
            version: Position(1),
            value: vec![1].into(),
        }]),
        Operation::Purge { position: Some(Position(1)) },
        Operation::ForcePurge { position: Some(Position(1)) },
    ];
    cases.extend(admin_operations.map(|operation| (Request::Write(operation), 2, "")));

    let mut failures = Vec::new();
    for name in names.into_iter().chain(levels) {
        let database = node.connect(name).await;
        for (request, level_index, names) in &cases {
            let result = match request.clone() {
                Request::Write(operation) => database.submit(operation).await.result.map(drop),
                Request::Read(query) => database.query(query).await.map(drop),
                Request::Resolve(intent_id) => database.resolve_intent(intent_id).await.map(drop),
                Request::LookupKey(key) => database.lookup_key(key).await.map(drop),
            };
            let is_permitted = levels[*level_index..].contains(&name) || names.split(' ').any(|other| other == name);
            if !(if is_permitted { result.is_ok() } else { is_denied(&result) }) {
                failures.push(format!("{name}: {request:?} gave {result:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    let resolver = node.connect("resolve").await;
    let expected = admin.lookup_key("own results").await.unwrap().unwrap();
    assert_eq!(expected.results.len(), 1);
    assert_eq!(resolver.lookup_key("own results").await.unwrap().unwrap(), expected);
    assert_eq!(resolver.resolve_key("own results").await.unwrap().results, expected.results);
    let invalid = admin.transaction().put("secret", 1, json!({})).idempotency_key("invalid").commit().await;
    assert!(format!("{invalid:?}").contains("secret"));
    let texts =
        [format!("{:?}", resolver.lookup_key("invalid").await), format!("{:?}", resolver.resolve_key("invalid").await)];
    assert!(texts.iter().all(|text| text.contains("was invalid") && !text.contains("secret")), "{texts:?}");
}

#[tokio::test]
async fn named_token_settles_its_own_writes_from_any_client_and_no_others() {
    let node = SecureNode::start(&["shop --allow own=write", "scanner --allow own=write"]).await;
    let [shop_token, scanner_token] = ["shop", "scanner"].map(|name| read_token(node.get_directory(), name));
    let shop = node.connect("shop").await;
    let put = || shop.transaction().put("own", 1, json!({}));
    let verdict = put().idempotency_key("payment").commit().await.unwrap();
    let next_id = IntentId { sequence: verdict.intent_id.sequence + 1, ..verdict.intent_id };
    let resolve_over_http = async |token, intent_id: String| {
        let request = node.create_request(token, "POST", "/v1/resolve");
        request.body(json!({ "intent_id": intent_id }).to_string()).send().await.unwrap().status().as_u16()
    };
    assert!(is_denied(&node.connect("scanner").await.resolve_intent(next_id).await));
    assert_eq!(resolve_over_http(&scanner_token, next_id.to_string()).await, 403);
    assert_eq!(put().commit().await.unwrap().outcome, Outcome::Committed);

    let verdict = put().commit().await.unwrap();
    assert_eq!(node.connect("shop").await.resolve_intent(verdict.intent_id).await.unwrap(), verdict);
    assert_eq!(resolve_over_http(&shop_token, verdict.intent_id.to_string()).await, 200);
    let response = node.create_request(&shop_token, "PUT", "/v1/tables/own/rows/1").body("{}").send().await.unwrap();
    let http_verdict: serde_json::Value = serde_json::from_str(&response.text().await.unwrap()).unwrap();
    let http_id: IntentId = http_verdict["intent_id"].as_str().unwrap().parse().unwrap();
    assert_eq!(shop.resolve_intent(http_id).await.unwrap().outcome, Outcome::Committed);

    // An unapplied send does not settle its key, which this token may not resolve.
    let unused_id = IntentId { sequence: verdict.intent_id.sequence + 1000, ..verdict.intent_id };
    let result = shop.resolve_intent(WriteId { intent_id: unused_id, idempotency_key: Some("payment".into()) }).await;
    assert!(
        is_denied(&result) && result.unwrap_err().to_string().contains("repeat the write with its idempotency key")
    );
    assert_eq!(put().idempotency_key("payment").commit().await.unwrap().outcome, Outcome::Committed);
}

#[tokio::test]
async fn named_token_reads_its_results_after_an_index_and_another_table_are_dropped() {
    let node = SecureNode::start(&["shop --allow own=write --allow-resolve"]).await;
    let (admin, shop) = (node.connect("admin").await, node.connect("shop").await);
    admin.create_index("own", IndexDefinition::new("by_n", ["n"])).await.unwrap();
    let increment = || admin.transaction().increment("own", 1, "n", 1);
    let expected = increment().idempotency_key("own").commit().await.unwrap().results;
    let _ = increment().increment("other", 1, "n", 1).idempotency_key("both").commit().await.unwrap();
    admin.drop_index("own", "by_n").await.unwrap();
    admin.drop_table("other").await.unwrap();
    assert_eq!(expected.len(), 1);
    assert_eq!(shop.lookup_key("own").await.unwrap().unwrap().results, expected);
    assert_eq!(shop.resolve_key("own").await.unwrap().results, expected);
    assert!(is_denied(&shop.lookup_key("both").await) && is_denied(&shop.resolve_key("both").await));
}

#[tokio::test]
async fn named_token_reads_nothing_of_a_dropped_table_with_the_same_name() {
    let node = SecureNode::start(&["partner --allow own=read --allow-resolve"]).await;
    let (admin, partner) = (node.connect("admin").await, node.connect("partner").await);
    let increment = || admin.transaction().increment("own", 1, "n", 1);
    let old_position = increment().idempotency_key("results").commit().await.unwrap().position;
    let _ = admin.transaction().create("own", 1, json!({})).idempotency_key("row").commit().await.unwrap();
    let old_time = admin.query(Query::Tables).await.unwrap().time;
    let has_advanced =
        async || increment().commit().await.is_ok() && admin.query(Query::Tables).await.unwrap().time > old_time;
    wait_until("the log time has advanced", has_advanced).await;
    admin.drop_table("own").await.unwrap();
    assert!(is_denied(&partner.with_consistency(Consistency::AtPosition(old_position)).get("own", 1).await));
    admin.create_table("own", TableOptions::default()).await.unwrap();
    let new_position = increment().commit().await.unwrap().position;

    let scan = Query::Scan {
        table: "own".into(),
        index: None,
        range: KeyRange::between(0, 9),
        is_reverse: false,
        limit: 1,
        selection: None,
    };
    for consistency in [Consistency::AtPosition(old_position), Consistency::AtTime(old_time)] {
        assert!(admin.with_consistency(consistency).get("own", 1).await.unwrap().row.is_some());
        assert!(is_denied(&partner.with_consistency(consistency).get("own", 1).await));
        assert!(is_denied(&partner.with_consistency(consistency).query(scan.clone()).await));
    }
    for key in ["results", "row"] {
        assert!(is_denied(&partner.lookup_key(key).await) && is_denied(&partner.resolve_key(key).await), "{key}");
    }
    let lookup = partner.with_consistency(Consistency::AtPosition(new_position)).get("own", 1).await.unwrap();
    assert_eq!(lookup.row.unwrap().version, new_position);
}

#[tokio::test]
async fn named_token_with_the_name_of_a_level_sees_only_its_own_clients() {
    let node = SecureNode::start(&[]).await;
    let token = run_security("add-token", node.get_directory(), &["admin"]).expect_exit_code(0).stdout;
    wait_until("the token is accepted", async || node.try_connect(token.trim()).await.is_ok()).await;
    let (admin, named) = (node.connect("admin").await, node.try_connect(token.trim()).await.unwrap());
    wait_until("a window has both clients", async || {
        let _ = admin.transaction().put("other", 1, json!({})).commit().await.unwrap();
        named.list_tables().await.unwrap();
        let activity = named.get_statistics(Vec::new()).await.unwrap().recent;
        assert!(activity.clients.iter().all(|client| client.usage.write_count == 0), "{activity:?}");
        activity.total_usage.write_count > 0 && !activity.clients.is_empty()
    })
    .await;
}

#[test]
fn add_token_removes_rights_only_on_request() {
    let directory = tempfile::tempdir().unwrap();
    run_init(directory.path()).expect_exit_code(0);
    let add = |text: &str| run_security("add-token", directory.path(), &Vec::from_iter(text.split(' ')));
    let read_rights = || {
        let text = std::fs::read_to_string(directory.path().join("tokens.json")).unwrap();
        serde_json::from_str::<serde_json::Value>(&text).unwrap()["shop"]["rights"]["tables"].clone()
    };
    add("shop --allow orders=read").expect_exit_code(0);
    add("shop --allow orders=insert --allow seats=read").expect_exit_code(0);
    add("shop").expect_exit_code(0);
    for text in ["shop --allow-resolve", "shop --allow seats=read", "shop --allow orders=update --allow seats=read"] {
        add(text).expect_error("pass --replace-rights");
    }
    assert_eq!(read_rights(), json!({"orders": ["insert"], "seats": ["read"]}));
    add("shop --allow seats=read --replace-rights").expect_exit_code(0);
    assert_eq!(read_rights(), json!({"seats": ["read"]}));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pushed_watches_snapshots_and_views_need_the_right_to_every_table() {
    let node = SecureNode::start(&NAMED_TOKENS).await;
    let (admin, reader) = (node.connect("admin").await, node.connect("read").await);
    let writes = admin.transaction().put("own", 1, json!({})).put("other", 1, json!({}));
    let after = slotdb::Position(writes.commit().await.unwrap().position.0 - 1);
    for (table, is_permitted) in [("own", true), ("other", false)] {
        let options = slotdb::WatchOptions::new().table("own", KeyRange::all()).table(table, KeyRange::all());
        let results = [
            reader.watch_tables(options.clone(), after).next_change_set().await.map(|set| set.changes.len()),
            reader.watch_from_snapshot(options).next_change_set().await.map(|set| set.changes.len()),
            reader.view(table, KeyRange::all()).read_rows().await.map(|page| page.rows.len()),
        ];
        for result in results {
            let is_denied = matches!(result, Err(slotdb::Error::Refused(slotdb::RefusalReason::PermissionDenied(_))));
            assert!(if is_permitted { result == Ok(1) } else { is_denied }, "{table}: {result:?}");
        }
    }
}
