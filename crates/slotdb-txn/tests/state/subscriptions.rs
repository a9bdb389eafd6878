//! The leader's check of the subscriptions before a purge.

use slotdb_format::ids::Position;
use slotdb_format::model::{Mutation, MutationKind, Operation, SUBSCRIPTION_TABLE};

use crate::harness::*;

fn write_subscription(key: i64, kind: MutationKind) -> Mutation {
    Mutation { table: SUBSCRIPTION_TABLE.into(), ..mutate_seat(key, kind) }
}

fn put_subscription(key: i64, position: Position) -> Mutation {
    let value = create_json(&format!(r#"{{"tables":["seats"],"position":{position}}}"#));
    write_subscription(key, MutationKind::Put { value, ttl_ms: None })
}

#[test]
fn purge_passes_no_stored_or_uncommitted_subscription_unless_forced() {
    let mut database = TestDatabase::new();
    let first =
        database.commit(Operation::CreateTable { name: SUBSCRIPTION_TABLE.into(), options: Default::default() });
    let purge = |position| Operation::Purge { position: Some(position) };
    let second = first.next();
    database.commit(write_rows((0..40).map(|key| put_subscription(key, second))));
    database.commit(write_rows([put_subscription(39, first)]));
    database.flush_to_checkpoint();
    assert_invalid(database.execute(purge(second)), &format!("(39) has acknowledged only position {first}"));
    assert_invalid(database.execute(Operation::Purge { position: None }), "has acknowledged only");
    database.commit(purge(first));

    database.commit(write_rows([write_subscription(39, MutationKind::Delete)]));
    database.submit(write_rows([put_subscription(-1, first)]));
    assert_invalid(database.execute(purge(second)), "(-1) has acknowledged only");
    database.commit(write_rows([write_subscription(-1, MutationKind::Put { value: create_json("1"), ttl_ms: None })]));
    assert_invalid(database.execute(purge(second)), "has no valid position");
    database.submit(write_rows([put_subscription(-1, second)]));
    database.commit(purge(second));
    assert_eq!(database.state.get_catalog().get_purge_position(), second);

    let position = database.commit(Operation::ForcePurge { position: None });
    assert_eq!(database.state.get_catalog().get_purge_position(), position);
}
