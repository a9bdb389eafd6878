//! Filters, fields, counts and splits of scans.

use serde_json::json;
use slotdb::{Comparison, Consistency, Database, Error, FieldFilter, IndexDefinition, Key, KeyRange, Row, Scan, Value};

use crate::cluster::Cluster;

const ROW_COUNT: i64 = 25_000;

fn get_cents(number: i64) -> i64 {
    number * 7919 % 1000
}

async fn load_orders(database: &Database) -> Result<(), Error> {
    database.create_index("rows", IndexDefinition::new("by_event", ["event"])).await?;
    for first in (0..ROW_COUNT).step_by(1000) {
        let add_row = |builder: slotdb::TransactionBuilder, number| {
            builder.put(
                "rows",
                number,
                json!({"event": number % 2, "total": {"cents": get_cents(number)}, "note": "x"}),
            )
        };
        assert!((first..first + 1000).fold(database.transaction(), add_row).commit().await?.is_committed());
    }
    Ok(())
}

fn create_cents_filter(comparison: Comparison, cents: i64) -> FieldFilter {
    FieldFilter::new("total.cents", comparison, cents.to_string())
}

fn list_contents(rows: Vec<Row>) -> Vec<(Key, Value)> {
    rows.into_iter().map(|row| (row.key, row.value)).collect()
}

#[tokio::test]
async fn selections_agree_with_a_model_on_the_table_and_its_index() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    load_orders(&cluster.database).await?;
    let position = cluster.database.get_last_position();
    assert!(cluster.database.transaction().delete("rows", 1).commit().await?.is_committed());
    let database = cluster.database.with_consistency(Consistency::AtPosition(position));
    let (table_scan, index_scan) =
        (Scan::new("rows", KeyRange::all()), Scan::new("rows", KeyRange::prefix(1)).index("by_event"));
    for (scan, step) in [(table_scan, 1), (index_scan, 2)] {
        let numbers = || (step - 1..ROW_COUNT).step_by(step as usize);
        assert_eq!(database.count(scan.clone()).await?.row_count, numbers().count() as u64);
        let keys = list_contents(database.scan(scan.clone().keys_only()).await?.rows);
        assert_eq!(keys, Vec::from_iter(numbers().map(|number| (number.into(), json!({}).into()))));
        for (low, high) in [(0, 1000), (990, 995), (5, 5)] {
            let filters =
                [create_cents_filter(Comparison::GreaterOrEqual, low), create_cents_filter(Comparison::Less, high)];
            let scan = filters.into_iter().fold(scan.clone().fields(["total.cents", "absent"]), Scan::filter);
            let matches = numbers().filter(|number| (low..high).contains(&get_cents(*number)));
            let expected = matches.map(|number| (number.into(), json!({"total": {"cents": get_cents(number)}}).into()));
            let expected: Vec<(Key, Value)> = expected.collect();
            assert_eq!(list_contents(database.scan(scan.clone()).await?.rows), expected);
            assert_eq!(database.count(scan.clone()).await?.row_count, expected.len() as u64);
            assert_eq!(database.count(scan.clone().limit(7)).await?.row_count, expected.len().min(7) as u64);
            let last_rows = list_contents(database.scan(scan.reverse().limit(7)).await?.rows);
            assert_eq!(last_rows, Vec::from_iter(expected.into_iter().rev().take(7)));
        }
    }
    Ok(())
}

#[tokio::test]
async fn page_ends_although_no_row_matches() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    database.create_index("rows", IndexDefinition::new("by_event", ["event"])).await?;
    for number in 0..80 {
        let value = json!({"event": 1, "is_last": number == 79, "note": "x".repeat(1_000_000)});
        assert!(database.transaction().put("rows", number, value).commit().await?.is_committed());
    }
    let scan =
        Scan::new("rows", KeyRange::all()).filter(FieldFilter::new("is_last", Comparison::Equal, "true")).keys_only();
    for scan in [scan.clone(), scan.index("by_event")] {
        let first = database.scan_page(scan.clone(), None).await?;
        assert!(first.page.rows.is_empty() && first.cursor.is_some(), "{first:?}");
        assert_eq!(list_contents(database.scan(scan.clone().limit(1)).await?.rows), [(79.into(), json!({}).into())]);
        assert_eq!(database.count(scan).await?.row_count, 1);
    }
    Ok(())
}

#[tokio::test]
async fn split_ranges_cover_their_range_in_similar_parts() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    assert_eq!(database.split_ranges(&Scan::new("rows", KeyRange::all()), 4).await?, [KeyRange::all()]);
    load_orders(database).await?;
    for (range, index) in
        [(KeyRange::all(), None), (KeyRange::between(100, 900), None), (KeyRange::prefix(1), Some("by_event"))]
    {
        let scan = index.into_iter().fold(Scan::new("rows", range).keys_only(), Scan::index);
        let (expected, mut rows) = (database.scan(scan.clone()).await?.rows, Vec::new());
        let ranges = database.split_ranges(&scan, 8).await?;
        assert_eq!(ranges.len(), 8);
        for range in ranges {
            let part = database.scan(scan.clone().range(range)).await?.rows;
            assert!((expected.len() / 16..expected.len() / 4).contains(&part.len()), "{} rows", part.len());
            rows.extend(part);
        }
        assert_eq!(rows, expected);
    }
    for part_count in [0, 257] {
        let result = database.split_ranges(&Scan::new("rows", KeyRange::all()), part_count).await;
        assert!(matches!(result, Err(Error::InvalidInput(_))), "{result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn closure_filters_its_own_writes_and_conflicts_with_a_row_that_starts_to_match() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let database = &cluster.database;
    database.create_index("rows", IndexDefinition::new("by_event", ["event"])).await?;
    for index in [None, Some("by_event")] {
        let put_row =
            |builder: slotdb::TransactionBuilder, number| builder.put("rows", number, json!({"event": 1, "n": number}));
        assert!((1..=4).fold(database.transaction(), put_row).commit().await?.is_committed());
        let scan =
            Scan::new("rows", KeyRange::all()).filter(FieldFilter::new("n", Comparison::Greater, "2")).fields(["n"]);
        let transaction = database.begin_transaction();
        transaction.set_field("rows", 1, "n", 9)?;
        transaction.set_field("rows", 3, "n", 0)?;
        let rows = transaction.scan(index.into_iter().fold(scan, Scan::index)).await?;
        assert_eq!(list_contents(rows), [(1.into(), json!({"n": 9}).into()), (4.into(), json!({"n": 4}).into())]);
        assert!(database.transaction().set_field("rows", 2, "n", 5).commit().await?.is_committed());
        assert!(transaction.commit_or_retry().await?.is_some(), "the attempt must be repeated");
    }
    Ok(())
}
