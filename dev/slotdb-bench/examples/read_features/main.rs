//! Times each read feature through the Rust client against a running cluster, and checks every answer.
//!
//! `read_features ADDRESS load` writes the tables. `read_features ADDRESS read` times them; against
//! a node that has just started, its first lines measure a cold cache. `read_features ADDRESS overload`
//! offers more reads than the node can serve.

mod overload;

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::random_range;
use slotdb::{ConnectOptions, Consistency, Database, IndexDefinition, Key, KeyRange, Scan, TableOptions};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_COUNT: u32 = 1_000_000;
const CUSTOMER_COUNT: u32 = 10_000;
/// Rows of the tables `deleted` and `expired`. One in `SURVIVOR_INTERVAL` remains.
const SPARSE_ROW_COUNT: u32 = 200_000;
const SURVIVOR_INTERVAL: u32 = 1000;
const BLOB_COUNT: u32 = 200;
const BLOB_BYTES: usize = 256 << 10;
const TRANSACTION_ROWS: u32 = 500;
const CASE_DURATION: Duration = Duration::from_millis(400);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [address, command] = &arguments[..] else { bail!("usage: read_features ADDRESS load|read|overload") };
    let database = connect_client(address).await?;
    match command.as_str() {
        "load" => load_tables(&database).await,
        "read" => measure_reads(&database.with_consistency(Consistency::Local)).await,
        "overload" => overload::measure_overload(address).await,
        _ => bail!("the command is {command:?}, but must be load, read or overload"),
    }
}

async fn connect_client(address: &str) -> Result<Database> {
    let options = ConnectOptions { timeout: Duration::from_secs(120), ..ConnectOptions::default() };
    Ok(Database::connect_with_options([address], options).await?)
}

async fn load_tables(database: &Database) -> Result<()> {
    for table in ["orders", "archive", "deleted", "expired", "blobs", "events"] {
        database.create_table(table, TableOptions::default()).await?;
    }
    database.create_index("orders", IndexDefinition::new("customer", ["customer"])).await?;
    for table in ["orders", "archive"] {
        write_rows(database, ROW_COUNT, |rows, number| rows.put(table, create_key(number), create_order(number)))
            .await?;
    }
    let is_survivor = |number: u32| number.is_multiple_of(SURVIVOR_INTERVAL);
    write_rows(database, SPARSE_ROW_COUNT, |rows, number| rows.put("deleted", number, create_order(number))).await?;
    for number in 0..BLOB_COUNT {
        ensure!(
            database.transaction().put("blobs", number, vec![number as u8; BLOB_BYTES]).commit().await?.is_committed()
        );
    }
    write_rows(database, SPARSE_ROW_COUNT, |rows, number| match is_survivor(number) {
        true => rows.put("expired", number, create_order(number)),
        false => rows.delete("deleted", number).put_with_ttl("expired", number, vec![1], Duration::from_millis(500)),
    })
    .await
}

async fn measure_reads(database: &Database) -> Result<()> {
    let all = |table| Scan::new(table, KeyRange::all());
    let read_scan = async |scan: Scan, expected_count: u32| {
        let (mut pages, mut row_count) = (database.scan_pages(scan), 0);
        while let Some(page) = pages.next_page().await? {
            row_count += page.rows.len() as u32;
        }
        ensure!(row_count == expected_count, "the scan returned {row_count} rows, not {expected_count}");
        Ok(row_count)
    };
    measure_once("first scan, pages of 10,000", read_scan(all("orders").page_rows(10_000), ROW_COUNT)).await?;
    measure_once("first reverse scan, 200,000", read_scan(all("archive").reverse().limit(200_000), 200_000)).await?;
    measure_case("scan, pages of 10,000", async || read_scan(all("orders").page_rows(10_000), ROW_COUNT).await).await?;
    measure_case("scan, pages of 100", async || read_scan(all("orders").page_rows(100).limit(9999), 9999).await)
        .await?;
    for limit in [1, 10, 1000] {
        let create_scan = || {
            let start = create_key(random_range(0..ROW_COUNT / 10));
            Scan::new("orders", KeyRange::between(start, "z")).limit(limit as usize)
        };
        measure_case(&format!("scan of {limit}"), async || read_scan(create_scan(), limit).await).await?;
        measure_case(&format!("reverse scan of {limit}"), async || read_scan(create_scan().reverse(), limit).await)
            .await?;
    }
    for key_count in [1, 100, 10_000] {
        measure_case(&format!("get of {key_count}"), async || get_orders(database, key_count).await).await?;
    }
    measure_case("1,000 concurrent gets", async || {
        Ok(futures::future::try_join_all((0..1000).map(|_| get_orders(database, 1))).await?.len() as u32)
    })
    .await?;
    for customer_count in [1, 100] {
        measure_case(&format!("index query of {} rows", customer_count * ROW_COUNT / CUSTOMER_COUNT), async || {
            let first = random_range(0..CUSTOMER_COUNT - customer_count);
            let scan = Scan::new("orders", KeyRange::between(first, first + customer_count)).index("customer");
            read_scan(scan, customer_count * ROW_COUNT / CUSTOMER_COUNT).await
        })
        .await?;
    }
    for table in ["deleted", "expired"] {
        let name = format!("scan past {SPARSE_ROW_COUNT} {table} rows");
        measure_case(&name, async || read_scan(all(table), SPARSE_ROW_COUNT / SURVIVOR_INTERVAL).await).await?;
    }
    measure_case("scan of 256 KiB rows", async || read_scan(all("blobs"), BLOB_COUNT).await).await?;
    measure_watches(database).await
}

async fn measure_watches(database: &Database) -> Result<()> {
    const CHANGE_COUNT: u32 = 50_000;
    let after = database.get_last_position();
    write_rows(database, CHANGE_COUNT, |rows, number| rows.put("events", number, create_order(number))).await?;
    for (range, expected_count) in [(KeyRange::all(), CHANGE_COUNT), (KeyRange::prefix(CHANGE_COUNT - 1), 1)] {
        measure_case(&format!("watch of {expected_count} in {CHANGE_COUNT} changes"), async || {
            let (mut watch, mut change_count) = (database.watch("events", range.clone(), after), 0);
            while change_count < expected_count {
                change_count += watch.next_change_set().await?.changes.len() as u32;
            }
            Ok(change_count)
        })
        .await?;
    }
    // Idle watches examine every batch that commits.
    for watch_count in [0, 1000] {
        let after = database.get_last_position();
        let watches = (0..watch_count).map(|number: u32| async move {
            let range = KeyRange::prefix(("idle", number));
            database.watch("events", range, after).next_change_set().await
        });
        let mut watches: stream::FuturesUnordered<_> = watches.collect();
        let write = async {
            write_rows(database, 4 * CHANGE_COUNT, |rows, number| rows.put("events", number, create_order(number)))
                .await?;
            Ok(4 * CHANGE_COUNT)
        };
        let name = format!("writes beside {watch_count} idle watches");
        tokio::select! {
            result = measure_once(&name, write) => result?,
            Some(result) = watches.next() => bail!("an idle watch returned {result:?}"),
        }
    }
    Ok(())
}

async fn get_orders(database: &Database, key_count: u32) -> Result<u32> {
    let numbers: Vec<u32> = (0..key_count).map(|_| random_range(0..ROW_COUNT)).collect();
    let lookups = database.get_many(numbers.iter().map(|number| ("orders", create_key(*number)))).await?;
    let is_correct = lookups.iter().all(|lookup| lookup.row.as_ref().is_some_and(|row| row.key == lookup.key));
    ensure!(is_correct, "a get did not return its row");
    Ok(key_count)
}

async fn write_rows(
    database: &Database,
    row_count: u32,
    add_row: impl Fn(slotdb::TransactionBuilder, u32) -> slotdb::TransactionBuilder,
) -> Result<()> {
    let commits = stream::iter((0..row_count).step_by(TRANSACTION_ROWS as usize))
        .map(|first| (first..first + TRANSACTION_ROWS).fold(database.transaction(), &add_row).commit());
    let verdicts: Vec<_> = commits.buffer_unordered(24).try_collect().await?;
    ensure!(verdicts.iter().all(slotdb::Verdict::is_committed), "a transaction was rejected");
    Ok(())
}

/// Keys arrive in random order, except that the first tenth sorts before the others.
fn create_key(number: u32) -> Key {
    let group = if number < ROW_COUNT / 10 { "a" } else { "b" };
    format!("{group}-order-{:016x}", xxh3_64(&number.to_le_bytes())).into()
}

/// About 300 bytes.
fn create_order(number: u32) -> serde_json::Value {
    let note: String = (0..16).map(|index| format!("{:016x}", xxh3_64(&(number + index / 2).to_le_bytes()))).collect();
    serde_json::json!({ "customer": number % CUSTOMER_COUNT, "note": note })
}

async fn measure_once(name: &str, read: impl Future<Output = Result<u32>>) -> Result<()> {
    let start = Instant::now();
    let row_count = read.await?;
    print_result(name, start.elapsed(), row_count);
    Ok(())
}

/// Prints the median of at least three runs.
async fn measure_case(name: &str, read: impl AsyncFn() -> Result<u32>) -> Result<()> {
    let (case_start, mut runs) = (Instant::now(), Vec::new());
    while runs.len() < 3 || case_start.elapsed() < CASE_DURATION {
        let start = Instant::now();
        let row_count = read().await?;
        runs.push((start.elapsed(), row_count));
    }
    runs.sort_unstable();
    let (duration, row_count) = runs[runs.len() / 2];
    print_result(name, duration, row_count);
    Ok(())
}

fn print_result(name: &str, duration: Duration, row_count: u32) {
    let rate = f64::from(row_count) / duration.as_secs_f64();
    println!("{name:<36}{:>12.3} ms{rate:>12.0} rows/s", duration.as_secs_f64() * 1e3);
}
