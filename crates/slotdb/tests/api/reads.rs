//! Snapshots, paging and consistency levels.

use std::sync::mpsc;
use std::time::Duration;

use serde_json::json;
use slotdb::limits::MAX_PAGE_BYTES;
use slotdb::{ConnectOptions, Consistency, Database, IndexDefinition, KeyRange, Scan};
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::model::{Query, QueryResult, ReadResponse};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_net::{Connection, NetError};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, TIMEOUT, connect_to, get_integer_keys, parse_json};

async fn put_rows(database: &Database, keys: std::ops::Range<i64>) {
    let transaction =
        keys.fold(database.transaction(), |transaction, key| transaction.put("rows", key, json!({"rank": -key})));
    assert!(transaction.commit().await.unwrap().is_committed());
}

#[tokio::test]
async fn pages_stay_on_one_snapshot_in_every_order() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    put_rows(database, 0..25).await;
    database.create_index("rows", IndexDefinition::new("by_rank", ["rank"])).await.unwrap();
    let all = || Scan::new("rows", KeyRange::all()).page_rows(4);
    for (scan, expected_keys) in [
        (all(), (0..25).collect::<Vec<i64>>()),
        (all().reverse().limit(10), (15..25).rev().collect()),
        (all().index("by_rank"), (0..25).rev().collect()),
        (Scan::new("rows", KeyRange::between(-20, -5)).index("by_rank").reverse().page_rows(4), (6..21).collect()),
    ] {
        put_rows(database, 0..25).await;
        let (mut pages, mut keys) = (database.scan_pages(scan), Vec::new());
        while let Some(page) = pages.next_page().await.unwrap() {
            assert!(page.rows.len() <= 4);
            keys.extend(get_integer_keys(&page.rows));
            let deletes = (0..25).fold(database.transaction(), |transaction, key| transaction.delete("rows", key));
            assert!(deletes.commit().await.unwrap().is_committed());
        }
        assert_eq!(keys, expected_keys);
    }
}

#[tokio::test]
async fn visited_rows_are_those_of_the_query_also_in_a_burst() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    put_rows(database, 0..25).await;
    let create_query = |limit| Query::Scan {
        table: "rows".into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: true,
        limit,
        selection: None,
    };
    let compare_pages = async |limit| {
        let mut rows = Vec::new();
        let visit = database.query_rows(create_query(limit), |row| rows.push(row.to_row()));
        let (visited, expected) = tokio::try_join!(visit, database.query(create_query(limit))).unwrap();
        let QueryResult::Page { rows: unvisited_rows, remaining } = visited.result else { panic!("{visited:?}") };
        assert_eq!((rows.len(), unvisited_rows), (limit.min(25) as usize, Vec::new()));
        assert_eq!(QueryResult::Page { rows, remaining }, expected.result);
    };
    // The driver needs several steps for this many commands.
    futures::future::join_all((0..1500).map(|index| compare_pages(1 + index % 30))).await;
    let tables = database.query_rows(Query::Tables, |row| panic!("{row:?}")).await.unwrap();
    assert!(matches!(tables.result, QueryResult::Tables(_)));
}

#[tokio::test]
async fn page_check_covers_only_what_the_page_read() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    put_rows(database, 0..10).await;
    let forward = || Scan::new("rows", KeyRange::all()).limit(3);
    for (scan, outside_key, inside_key) in [(forward(), 8, -5), (forward().reverse(), 1, 50)] {
        assert_covered_key(database, scan, &[outside_key], inside_key).await;
    }
}

#[tokio::test]
async fn check_of_a_whole_scan_covers_all_its_pages() {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    for key in 1..=10 {
        let value = vec![0u8; MAX_PAGE_BYTES / 4];
        assert!(database.transaction().put("rows", key * 2, value).commit().await.unwrap().is_committed());
    }
    let forward = || Scan::new("rows", KeyRange::between(2, 21));
    for (scan, key) in [(forward(), 3), (forward(), 19), (forward().reverse(), 3), (forward().reverse(), 19)] {
        assert_covered_key(database, scan, &[0, 30], key).await;
    }
}

/// Asserts that the check of `scan` passes after writes of `outside_keys`, and fails after one of `inside_key`.
async fn assert_covered_key(database: &Database, scan: Scan, outside_keys: &[i64], inside_key: i64) {
    let check = database.scan(scan).await.unwrap().to_check();
    for &key in outside_keys.iter().chain([&inside_key]) {
        put_rows(database, key..key + 1).await;
        let verdict = database.transaction().add_check(check.clone()).commit().await.unwrap();
        assert_eq!(verdict.is_committed(), key != inside_key, "after a write of key {key}");
    }
}

#[tokio::test]
async fn a_read_ahead_that_timed_out_while_the_caller_was_busy_is_repeated() {
    let cluster = Cluster::start(1).await;
    put_rows(&cluster.database, 0..3).await;
    let timeout = Duration::from_secs(3);
    let mut pages = cluster.database.with_timeout(timeout).scan_pages(Scan::new("rows", KeyRange::all()).page_rows(1));
    for key in 0..3 {
        if key == 2 {
            // This blocks the driver task, which has not sent the read.
            std::thread::sleep(timeout);
        }
        assert_eq!(get_integer_keys(&pages.next_page().await.unwrap().unwrap().rows), [key]);
    }
}

#[tokio::test]
async fn reads_on_another_node_see_the_latest_write_or_the_requested_one() {
    let cluster = Cluster::start(2).await;
    let addresses = cluster.get_addresses();
    let clients = [connect_to([addresses[0].clone()]).await, connect_to([addresses[1].clone()]).await];
    let mut positions = Vec::new();
    for count in 0..20 {
        let (writer, reader) = (&clients[count % 2], &clients[1 - count % 2]);
        let verdict = writer.transaction().put("rows", 1, json!(count)).commit().await.unwrap();
        positions.push(verdict.position);
        let consistency = if count % 4 < 2 { Consistency::Strong } else { Consistency::Local };
        if consistency == Consistency::Local {
            reader.advance_last_position(writer.get_last_position());
        }
        let lookups = reader.with_consistency(consistency).get_many([("rows", 2), ("rows", 1)]).await.unwrap();
        assert_eq!(
            lookups.iter().map(|lookup| lookup.row.as_ref().map(parse_json)).collect::<Vec<_>>(),
            [None, Some(json!(count))]
        );
    }
    let past = clients[0].with_consistency(Consistency::AtPosition(positions[3])).get("rows", 1).await.unwrap();
    assert_eq!((past.position, parse_json(&past.row.unwrap())), (positions[3], json!(3)));
}

#[tokio::test]
async fn a_strong_scan_of_one_page_returns_the_last_rows_in_reverse() {
    let cluster = Cluster::start(1).await;
    put_rows(&cluster.database, 0..25).await;
    let page = cluster.connect().await.scan(Scan::new("rows", KeyRange::all()).reverse().limit(3)).await.unwrap();
    assert_eq!(get_integer_keys(&page.rows), [24, 23, 22]);
}

/// Answers each scan with an empty page that leaves the prefix 1, and sends the scan's range to `scanned_ranges`.
async fn serve_empty_pages(stream: TcpStream, scanned_ranges: mpsc::Sender<KeyRange>) -> Result<(), NetError> {
    let mut connection = Connection::accept(stream, None).await?;
    connection.receive_hello(DatabaseId(1), |_| Ok(())).await?;
    loop {
        let response = match connection.reader.read_message().await? {
            ClientRequest::Ping => ClientResponse::Pong,
            ClientRequest::Read { request_id, request } => {
                let result = if let Query::Scan { range, .. } = request.query {
                    scanned_ranges.send(range).unwrap();
                    QueryResult::Page { rows: Vec::new(), remaining: Some(KeyRange::prefix(1)) }
                } else {
                    QueryResult::Rows(Vec::new())
                };
                let response = ReadResponse { position: Position(7), time: Timestamp(1), result };
                ClientResponse::Read { request_id, result: Ok(response) }
            }
            _ => continue,
        };
        connection.writer.send_message(&response).await?;
    }
}

/// A node evicts the part of a large replay that a scan has left, so a read of an earlier key would replay it again.
#[tokio::test]
async fn a_cursor_with_a_time_scans_only_its_remaining_range() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (sender, scanned_ranges)) = (listener.local_addr().unwrap().to_string(), mpsc::channel());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_empty_pages(stream, sender.clone()));
        }
    });
    let options = ConnectOptions { timeout: TIMEOUT, ..Default::default() };
    let database =
        Database::connect_lazily([address], options).unwrap().with_consistency(Consistency::AtTime(Timestamp(1)));
    let (range, position) = (KeyRange::prefix(1), Position(7));
    let check = slotdb::Check::RangeUnchanged { table: "rows".into(), index: None, range: range.clone(), position };
    let cursor = slotdb::json::encode_range_token(&check);
    database.scan_page(Scan::new("rows", KeyRange::all()), Some(&cursor)).await.unwrap();
    let mut scanned_ranges = Vec::from_iter(scanned_ranges.try_iter());
    scanned_ranges.dedup();
    assert_eq!(scanned_ranges, [range]);
}
