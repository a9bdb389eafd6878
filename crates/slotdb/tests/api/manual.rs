//! Runs the examples of `docs/reference/rust-api.md`, and checks that the page shows exactly this code.

use std::time::Duration;

use serde_json::json;
use slotdb::{
    Allocation, Comparison, Consistency, Database, Error, FieldFilter, IndexDefinition, KeyRange, ReadWriteTransaction,
    Scan, TableOptions, WatchOptions,
};

use crate::cluster::Cluster;

#[test]
fn every_example_of_the_page_is_in_this_file() {
    let remove_whitespace = |text: &str| text.split_whitespace().collect::<String>();
    let source = remove_whitespace(include_str!("manual.rs"));
    let examples: Vec<&str> = include_str!("../../../../docs/reference/rust-api.md").split("```rust").skip(1).collect();
    assert!(!examples.is_empty());
    for example in examples.iter().filter_map(|rest| rest.split("```").next()) {
        assert!(source.contains(&remove_whitespace(example)), "this example does not run: {example}");
    }
}

#[tokio::test]
async fn run_client_examples() -> Result<(), Error> {
    let cluster = Cluster::start(1).await;
    let addresses = cluster.get_addresses();

    let db = Database::connect(addresses).await?;
    db.create_table("seats", TableOptions::default()).await?;
    db.create_table("orders", TableOptions { direct: true }).await?;

    let ttl = Duration::from_secs(600);
    let verdict = db
        .transaction()
        .idempotency_key("request-1")
        .create_with_ttl("seats", (42, "A", 11), json!({"cart": 7}), ttl)
        .create_with_ttl("seats", (42, "A", 12), json!({"cart": 7}), ttl)
        .commit()
        .await?;
    if let Some(check) = verdict.get_failed_check() {
        println!("taken: {}", check.key);
    }

    let receipt = db.insert("orders", "order-1", json!({"cart": 7, "total_cents": 9800})).await?;
    assert!(receipt.is_accepted());

    let seat = db.get("seats", (42, "A", 11)).await?;
    let confirmation = db
        .transaction()
        .check_unchanged(&seat)
        .check_field("seats", (42, "A", 11), "cart", Comparison::Equal, 7)
        .set_expiry("seats", (42, "A", 11), None);
    assert!(confirmation.commit().await?.is_committed());

    let local = db.with_consistency(Consistency::Local);
    let mut pages = local.scan_pages(Scan::new("seats", KeyRange::prefix((42, "A"))).page_rows(200));
    while let Some(page) = pages.next_page().await? {
        println!("{} seats at position {}", page.rows.len(), page.position);
    }

    db.create_index("seats", IndexDefinition::new("by_cart", ["cart"])).await?;
    let cart = db.scan(Scan::new("seats", KeyRange::prefix(7)).index("by_cart")).await?;
    assert_eq!(cart.rows.len(), 2);

    let large =
        Scan::new("orders", KeyRange::all()).filter(FieldFilter::new("total_cents", Comparison::Greater, "5000"));
    let carts = db.scan(large.clone().fields(["cart"])).await?;
    let snapshot = db.with_consistency(Consistency::AtPosition(carts.position));
    let mut row_count = 0;
    for range in snapshot.split_ranges(&large, 8).await? {
        row_count += snapshot.count(large.clone().range(range)).await?.row_count;
    }
    assert_eq!(row_count, carts.rows.len() as u64);

    let scan = Scan::new("seats", KeyRange::prefix(42)).limit(1);
    let first_page = db.scan_page(scan.clone(), None).await?;
    let next_page = db.scan_page(scan, first_page.cursor.as_deref()).await?;
    assert_eq!(next_page.page.rows[0].key, (42, "A", 12).into());

    let mut watch = db.watch("seats", KeyRange::prefix(42), cart.position);

    let is_held = db
        .run_transaction(async |transaction: ReadWriteTransaction| {
            let held = transaction.scan(Scan::new("seats", KeyRange::prefix(7)).index("by_cart")).await?;
            let is_allowed = held.len() < 4 && transaction.get("seats", (42, "A", 13)).await?.is_none();
            if is_allowed {
                transaction.put_with_ttl("seats", (42, "A", 13), json!({"cart": 7}), ttl)?;
            }
            Ok::<bool, Error>(is_allowed)
        })
        .await?;
    assert!(is_held);

    db.run_transaction(async |transaction: ReadWriteTransaction| {
        for seat in transaction.scan(Scan::new("seats", KeyRange::prefix(7)).index("by_cart")).await? {
            transaction.set_field("seats", seat.key, "cart", 8)?;
        }
        Ok::<(), Error>(())
    })
    .await?;
    assert!(db.get("seats", (42, "A", 13)).await?.row.unwrap().expires_at.is_some());

    let change_set = watch.next_change_set().await?;
    assert_eq!(change_set.changes[0].key, (42, "A", 13).into());

    let options = WatchOptions::new().table("seats", KeyRange::prefix(42)).table("orders", KeyRange::all());
    let mut watch = db.watch_tables(options.include_previous(true), watch.get_resume_position());
    let change = watch.next_change_set().await?.changes.remove(0);
    assert_eq!(change.previous.map(|row| row.value), Some(json!({"cart": 7}).into()));

    let options = WatchOptions::new().table("seats", KeyRange::prefix(42)).fields(["cart"]);
    let mut watch = db.watch_from_snapshot(options.coalesce(Duration::from_millis(100)));
    assert_eq!(watch.next_change_set().await?.changes.len(), 3);

    let view = db.view("seats", KeyRange::prefix((42, "A")));
    assert_eq!(view.read_rows().await?.rows.len(), 3);

    let seat = db.get("seats", (42, "A", 13)).await?;
    let verdict = match db.transaction().check_unchanged(&seat).delete("seats", (42, "A", 13)).commit().await {
        Err(Error::OutcomeUnknown { intent_id, .. }) => db.resolve_intent(intent_id).await?,
        result => result?,
    };
    assert!(verdict.is_committed());

    db.create_table("venue", TableOptions::default()).await?;
    let layout = (1..=20).fold(db.transaction(), |layout, seat| layout.put("venue", (43, "A", seat), json!({})));
    assert!(layout.commit().await?.is_committed());

    let sections = [KeyRange::prefix((43, "VIP")), KeyRange::prefix((43, "A"))];
    let best_two = Allocation::new("venue", 2, json!({"cart": 9})).ranges(sections).adjacent().ttl(ttl);
    let hold = db.transaction().allocate("seats", best_two).increment("orders", "totals", "holds", 1).commit().await?;
    assert_eq!(hold.get_allocated_keys().unwrap(), [(43, "A", 1).into(), (43, "A", 2).into()]);
    assert_eq!(hold.get_counter(), Some(1));

    let record_payment = async |transaction: ReadWriteTransaction| {
        transaction.put("orders", "order-3", json!({"cart": 9}))?;
        transaction.increment("orders", "totals", "cents", 19600)
    };
    assert_eq!(db.lookup_key("payment-3").await?, None);
    let first = db.run_transaction_once("payment-3", record_payment).await?;
    let second = db.run_transaction_once("payment-3", record_payment).await?;
    assert_eq!((first.value, second.value), (Some(()), None));
    assert_eq!(db.lookup_key("payment-3").await?, Some(second.verdict));
    Ok(())
}

#[tokio::test]
async fn run_embedded_example() -> Result<(), Box<dyn std::error::Error>> {
    let bucket_url = "memory";

    let db = Database::open(bucket_url).await?;
    db.create_table("seats", TableOptions::default()).await?;
    if let Some(node) = db.get_node() {
        node.shutdown().await?;
    }
    Ok(())
}
