//! Compares a ready index with its table, through the reads of any client.

use futures::{StreamExt, TryStreamExt, stream};
use slotdb::model::Query;
use slotdb::{Consistency, Database, IndexInfo, KeyRange, Row, Scan};

const MAX_CONCURRENT_LOOKUPS: usize = 256;

/// Whether `index` is ready, and differs from `table`. An entry without a row fails the scan, whose error says so.
pub async fn is_index_damaged(database: &Database, table: &str, index: &str) -> slotdb::Result<bool> {
    let snapshot = database.with_consistency(Consistency::AtPosition(database.query(Query::Tables).await?.position));
    let tables = snapshot.list_tables().await?.into_iter().filter(|info| *info.name == *table);
    let Some(index) = tables.flat_map(|info| info.indexes).find(|info| *info.name == *index && info.is_ready) else {
        return Ok(false);
    };
    // A scan does not show an entry's key, so each row is looked up under the key that its value gives.
    let (mut pages, mut expected_count) = (snapshot.scan_incrementally(Scan::new(table, KeyRange::all())), 0);
    while let Some(page) = pages.next_page().await? {
        let lookups = stream::iter(&page.rows).map(|row| find_entry(&snapshot, table, &index, row));
        let results: Vec<Option<bool>> = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        if results.contains(&Some(false)) {
            return Ok(true);
        }
        expected_count += results.iter().flatten().count();
    }
    let mut pages = snapshot.scan_incrementally(Scan::new(table, KeyRange::all()).index(&index.name));
    let mut entry_count = 0;
    while let Some(page) = pages.next_page().await? {
        entry_count += page.rows.len();
    }
    Ok(entry_count != expected_count)
}

/// Whether `index` has the entry of `row`, or `None` if it omits that row.
async fn find_entry(snapshot: &Database, table: &str, index: &IndexInfo, row: &Row) -> slotdb::Result<Option<bool>> {
    let Some(entry_key) = index.create_entry_key(&row.key, &row.value)? else { return Ok(None) };
    let page = snapshot.scan(Scan::new(table, KeyRange::prefix(entry_key)).index(&index.name).limit(1)).await?;
    Ok(Some(page.rows.first().is_some_and(|found| found.key == row.key)))
}
