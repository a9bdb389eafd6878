//! A purge leaves no text of users but the live rows and the schema that exists. Every string that a request can carry
//! is a marker that starts with `erased-`, and the whole bucket is searched for those.

use std::collections::BTreeSet;

use serde_json::json;
use slotdb_format::model::*;
use slotdb_test_database::TestDatabase;

use crate::archive::{create_database, decode_objects, run_purge};

/// More than one step of an expiry or of an index build passes.
const ROW_COUNT: usize = 5000;

async fn find_markers(database: &TestDatabase) -> BTreeSet<String> {
    let text = decode_objects(&database.client, &database.store).await;
    let words = text.split(|character: char| !character.is_ascii_lowercase() && character != '-');
    words.filter_map(|word| Some(word[word.find("erased-")?..].to_owned())).collect()
}

async fn commit_all(database: &mut TestDatabase, operations: impl IntoIterator<Item = Operation>) {
    for operation in operations {
        database.commit_operation(operation).await;
    }
}

async fn assert_purged(mut database: TestDatabase, is_at_earlier_position: bool) {
    let position = database.cursor.head.position;
    if !is_at_earlier_position {
        database.commit_operation(Operation::Purge { position: Some(position) }).await;
    }
    database.commit_background_work(usize::MAX).await;
    run_purge(&mut database, position, usize::MAX).await;
    assert_eq!(find_markers(&database).await, BTreeSet::new());
}

fn create_table(name: &str, direct: bool) -> Operation {
    Operation::CreateTable { name: name.into(), options: TableOptions { direct } }
}

fn create_index(table: &str, name: &str, path: &str, is_unique: bool) -> Operation {
    Operation::CreateIndex { table: table.into(), name: name.into(), paths: vec![path.into()], is_unique }
}

fn create_mutation(table: &str, key: impl Into<Key>, kind: MutationKind) -> Mutation {
    Mutation { table: table.into(), key: key.into(), kind }
}

fn write_rows(mutations: impl IntoIterator<Item = Mutation>) -> Operation {
    Operation::Transaction(Transaction { mutations: Vec::from_iter(mutations), ..Transaction::default() })
}

fn delete_rows(table: &str) -> Operation {
    let deletion = RangeDeletion { range: KeyRange::all(), limit: None };
    write_rows([create_mutation(table, Key::default(), MutationKind::DeleteRange(deletion.into()))])
}

/// Two rows of `table` under a unique index, and a transaction for each outcome, with and without an idempotency key.
fn create_verdicts(table: &str) -> Vec<Operation> {
    let put_row = |key: &str, unique_value: &str| {
        let value = json!({ "erased-indexed-path": unique_value, "erased-path": 0 }).into();
        create_mutation(table, key, MutationKind::Put { value, ttl_ms: Some(1 << 30) })
    };
    let increment = |floor, ceiling| {
        let kind = MutationKind::Increment { path: "erased-path".into(), delta: 1, floor, ceiling };
        create_mutation(table, "erased-key", kind)
    };
    let check_row = |key: &str, condition| Check::Row { table: table.into(), key: key.into(), condition };
    let operand = r#""erased-operand""#.into();
    let range = KeyRange::all();
    let checks = [
        check_row("erased-key", Condition::Absent),
        check_row("erased-absent-key", Condition::Exists),
        check_row("erased-key", Condition::Version(Default::default())),
        check_row(
            "erased-key",
            Condition::Field { path: "erased-path".into(), comparison: Comparison::Equal, operand },
        ),
        Check::RangeUnchanged { table: table.into(), index: None, range, position: Default::default() },
    ];
    let allocate_keys = |count| {
        let allocation = Allocation::new(table, count, json!("erased-allocated-value"));
        create_mutation("holds", Key::default(), MutationKind::Allocate(allocation.into()))
    };
    let mutations = [
        increment(Some(5), None),
        increment(None, Some(0)),
        put_row("erased-duplicate-key", "erased-value"),
        create_mutation("erased-absent-table", 1, MutationKind::Delete),
        allocate_keys(3),
        allocate_keys(1),
    ];
    let transactions = (checks.into_iter().map(|check| Transaction { checks: vec![check], ..Transaction::default() }))
        .chain(mutations.map(|mutation| Transaction { mutations: vec![mutation], ..Transaction::default() }));
    let mut operations = vec![
        create_table(table, false),
        create_table("holds", false),
        create_index(table, "erased-index", "erased-indexed-path", true),
        write_rows([put_row("erased-key", "erased-value"), put_row("erased-other-key", "erased-other-value")]),
        create_index(table, "erased-failed-index", "erased-path", true),
    ];
    for (number, transaction) in transactions.enumerate() {
        let idempotency_key = Some(format!("erased-idempotency-key{number}{table}"));
        operations
            .extend([Transaction { idempotency_key, ..transaction.clone() }, transaction].map(Operation::Transaction));
    }
    operations.push(delete_rows("holds"));
    operations
}

#[tokio::test]
async fn verdicts_conflicts_and_dropped_schema_keep_no_text() {
    // The second purge must erase more from the verdicts that the first has passed.
    for has_earlier_purge in [false, true] {
        let mut database = create_database(1).await;
        commit_all(&mut database, ["erased-table", "accounts"].into_iter().flat_map(create_verdicts)).await;
        for table in ["erased-direct-table", "orders"] {
            let insert = |value| Operation::Insert(Insert::new(table, "erased-inserted-key", json!(value)));
            let operations = [create_table(table, true), insert("erased-inserted-value"), insert("erased-conflict")];
            commit_all(&mut database, operations).await;
        }
        database.run_rounds(1).await;
        assert!(find_markers(&database).await.len() >= 17);
        if has_earlier_purge {
            let position = database.cursor.head.position;
            run_purge(&mut database, position, usize::MAX).await;
        }
        let drop_index = |name: &str| Operation::DropIndex { table: "accounts".into(), name: name.into() };
        commit_all(&mut database, ["erased-index", "erased-failed-index"].map(drop_index)).await;
        commit_all(&mut database, ["accounts", "orders"].map(delete_rows)).await;
        let drops = ["erased-table", "erased-direct-table"].map(|name| Operation::DropTable { name: name.into() });
        commit_all(&mut database, drops).await;
        assert_purged(database, true).await;
    }
}

#[tokio::test]
async fn a_verdict_that_is_repeated_during_a_purge_keeps_no_text() {
    let mut database = create_database(1).await;
    let checks = vec![Check::Row { table: "rows".into(), key: "erased-key".into(), condition: Condition::Exists }];
    let transaction = Transaction { checks, mutations: Vec::new(), idempotency_key: Some("request".into()) };
    database.commit_operation(Operation::Transaction(transaction)).await;
    let position = database.cursor.head.position;
    commit_all(&mut database, [Operation::Purge { position: None }, Operation::ResolveKey("request".into())]).await;
    run_purge(&mut database, position.next(), usize::MAX).await;
    assert_eq!(find_markers(&database).await, BTreeSet::new());
}

fn put_rows(ttl_ms: Option<u64>) -> Operation {
    write_rows((0..ROW_COUNT).map(|number| {
        let kind = MutationKind::Put { value: json!({ "number": number }).into(), ttl_ms };
        create_mutation("users", format!("erased-key{number}"), kind)
    }))
}

async fn create_rows(ttl_ms: Option<u64>) -> TestDatabase {
    let mut database = create_database(1).await;
    commit_all(&mut database, [create_table("users", false), put_rows(ttl_ms)]).await;
    database
}

#[tokio::test]
async fn the_cursor_of_an_index_build_keeps_no_deleted_key() {
    for (is_at_earlier_position, is_build_running) in [(false, true), (true, true), (true, false)] {
        let mut database = create_rows(None).await;
        commit_all(&mut database, [create_index("users", "by_number", "number", false), delete_rows("users")]).await;
        assert_eq!(database.state.get_catalog().list_index_builds().len(), 1);
        let position = database.cursor.head.position;
        match is_build_running {
            true => assert_purged(database, is_at_earlier_position).await,
            false => {
                run_purge(&mut database, position, usize::MAX).await;
                assert_eq!(find_markers(&database).await, BTreeSet::new());
            }
        }
    }
}

#[tokio::test]
async fn the_cursor_of_the_expiries_keeps_no_deleted_key() {
    for is_at_earlier_position in [false, true] {
        let mut database = create_rows(Some(1000)).await;
        database.write_batches(1).await;
        database.commit_background_work(1).await;
        assert!(database.state.get_catalog().get_range_tombstones().as_slice()[0].end.key.len() > 8);
        // The remaining expiries are removed, and a step then ends at one of those removals.
        commit_all(&mut database, [put_rows(None), delete_rows("users")]).await;
        assert_purged(database, is_at_earlier_position).await;
    }
}
