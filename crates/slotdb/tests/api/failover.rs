//! Lost responses, stopped nodes and unknown outcomes.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use slotdb::{ChangeKind, ChangeSet, ConnectOptions, Database, Error, KeyRange, Outcome, RefusalReason};

use crate::cluster::{Cluster, TIMEOUT, connect_to, parse_json};
use crate::proxy::Proxy;

async fn increment_counter(database: &Database) -> slotdb::Result<slotdb::Verdict> {
    database.transaction().increment("rows", 1, "count", 1).commit().await
}

async fn get_count(database: &Database) -> i64 {
    database.get("rows", 1).await.unwrap().row.map_or(0, |row| parse_json(&row)["count"].as_i64().unwrap())
}

#[tokio::test]
async fn writes_whose_responses_are_lost_are_applied_once() {
    let cluster = Cluster::start(2).await;
    let proxies = join_all(cluster.nodes.iter().map(|node| Proxy::start(node.get_address()))).await;
    let database = connect_to(proxies.iter().map(|proxy| proxy.address.clone())).await;
    for round in 0..4 {
        proxies[round % 2].set_silent(true);
        proxies[1 - round % 2].set_silent(false);
        let verdicts = join_all((0..50).map(|_| increment_counter(&database))).await;
        assert!(verdicts.into_iter().all(|verdict| verdict.unwrap().is_committed()));
    }
    assert_eq!(get_count(&database).await, 200);
}

#[tokio::test]
async fn unknown_outcome_resolves_from_any_client_after_later_writes() {
    let cluster = Cluster::start(1).await;
    let proxy = Proxy::start(cluster.nodes[0].get_address()).await;
    let database = connect_to([proxy.address.clone()]).await;
    proxy.set_silent(true);
    let result = increment_counter(&database.with_timeout(Duration::from_secs(1))).await;
    let Err(Error::OutcomeUnknown { intent_id: slotdb::WriteId { intent_id, .. }, .. }) = result else {
        panic!("expected an unknown outcome: {result:?}")
    };
    proxy.set_silent(false);
    for _ in 0..3 {
        assert!(increment_counter(&database).await.unwrap().is_committed());
    }
    let verdict = cluster.database.resolve_intent(intent_id).await.unwrap();
    assert_eq!(database.resolve_intent(intent_id).await.unwrap(), verdict);
    assert_eq!(get_count(&database).await, 3 + i64::from(verdict.is_committed()));
    let unsent_id = slotdb::IntentId { sequence: intent_id.sequence.next(), ..intent_id };
    assert_eq!(database.resolve_intent(unsent_id).await.unwrap().outcome, Outcome::Aborted);
}

#[tokio::test]
async fn write_and_watch_without_a_connection_are_refused() {
    // Bound but not listening, so connections are refused and no other process can take the port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let options = ConnectOptions { timeout: Duration::from_secs(1), ..Default::default() };
    let database = Database::connect_lazily([&address], options).unwrap();
    let error = increment_counter(&database).await.unwrap_err();
    assert!(matches!(&error, Error::Refused(RefusalReason::Unavailable(cause)) if cause.contains(&address)), "{error}");
    let mut watch = database.watch("rows", KeyRange::all(), slotdb::Position(0));
    let read_with_short_timeouts = async {
        loop {
            if let Ok(result) = tokio::time::timeout(Duration::from_millis(50), watch.next_change_set()).await {
                break result;
            }
        }
    };
    assert!(matches!(tokio::time::timeout(TIMEOUT, read_with_short_timeouts).await, Ok(Err(Error::Refused(_)))));
    database.close().await;
    assert_eq!(increment_counter(&database).await, Err(RefusalReason::Closed.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_has_no_gap_or_repeat_while_leaders_stop() {
    const ROUND_WRITES: usize = 100;
    let mut cluster = Cluster::start(3).await;
    let (database, start) = (cluster.database.clone(), cluster.database.get_last_position());
    let mut watchers = Vec::new();
    // Between them, the watchers start on every node.
    for node_index in 0..3 {
        let proxies = join_all(cluster.nodes.iter().map(|node| Proxy::start(node.get_address()))).await;
        proxies.iter().enumerate().for_each(|(index, proxy)| proxy.set_silent(index != node_index));
        let watch =
            connect_to(proxies.iter().map(|proxy| proxy.address.clone())).await.watch("rows", KeyRange::all(), start);
        proxies.iter().for_each(|proxy| proxy.set_silent(false));
        watchers.push(tokio::spawn(watch.into_stream().take(2 * ROUND_WRITES).try_collect::<Vec<ChangeSet>>()));
    }
    for _ in 0..2 {
        let writers = (0..10).map(async |_| {
            for _ in 0..ROUND_WRITES / 10 {
                assert!(increment_counter(&database).await.unwrap().is_committed());
            }
        });
        tokio::join!(join_all(writers), async {
            assert!(database.transaction().put("orders", 1, json!(0)).commit().await.unwrap().is_committed());
            cluster.replace_leader().await
        });
    }
    let expected_kinds: Vec<_> = (1..=2 * ROUND_WRITES)
        .map(|count| ChangeKind::Put { value: json!({"count": count}).into(), expires_at: None })
        .collect();
    for watcher in watchers {
        let change_sets = tokio::time::timeout(TIMEOUT, watcher).await.unwrap().unwrap().unwrap();
        assert_eq!(change_sets.iter().map(|set| set.changes[0].kind.clone()).collect::<Vec<_>>(), expected_kinds);
    }
    let mut watch = database.watch("rows", KeyRange::all(), start);
    watch.next_change_set().await.unwrap();
    let mut resumed = database.watch("rows", KeyRange::all(), watch.get_resume_position());
    assert_eq!(resumed.next_change_set().await.unwrap().changes[0].kind, expected_kinds[1]);
}

#[tokio::test]
async fn id_of_an_unknown_repeat_or_resolve_gives_the_verdict_of_its_key() {
    let cluster = Cluster::start(1).await;
    let pay = |database: &Database, key| database.transaction().idempotency_key(key).put("rows", key, vec![1]).commit();
    let first_position = pay(&cluster.database, "paid").await.unwrap().position;
    let proxy = Proxy::start(cluster.nodes[0].get_address()).await;
    let database = connect_to([proxy.address.clone()]).await.with_timeout(Duration::from_secs(1));
    proxy.drop_requests();
    let results = tokio::join!(pay(&database, "paid"), database.resolve_key("paid"), database.resolve_key("cancelled"));
    let mut verdicts = Vec::new();
    for result in <[_; 3]>::from(results) {
        let Err(Error::OutcomeUnknown { intent_id, .. }) = result else { panic!("{result:?}") };
        let parsed_id: slotdb::WriteId = intent_id.to_string().parse().unwrap();
        verdicts.push(cluster.database.resolve_intent(parsed_id).await.unwrap());
    }
    for verdict in &verdicts[..2] {
        assert_eq!((&verdict.outcome, verdict.position), (&Outcome::Committed, first_position));
    }
    assert_eq!(verdicts[2].outcome, Outcome::Aborted);
    assert_eq!(pay(&cluster.database, "cancelled").await.unwrap().outcome, Outcome::Aborted);
}
