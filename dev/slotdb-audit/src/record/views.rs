//! Views, and watches with a snapshot and coalescing. What they hold is recorded as reads, which the checker knows.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use slotdb::{Consistency, Key, KeyRange, Position, Row, TableChangeKind, TableChangeSet, WatchOptions};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions};
use crate::history::{Filter, Read, Selection};
use crate::schema::FEED_TABLES;

/// Each read of a view counts as a `Local` scan of `client`, which may also write.
pub async fn run_views(client: Client, mut rng: StdRng, stop: CancellationToken) {
    let views = FEED_TABLES.map(|table| (table, client.database.view(table, KeyRange::all())));
    while !stop.is_cancelled() {
        let ((table, view), start_us) = (&views[rng.random_range(0..views.len())], client.recorder.get_time_us());
        if let Ok(page) = view.read_rows().await {
            let selection =
                Selection { table: (*table).into(), filter: Filter::Range(KeyRange::all()), rows: page.rows };
            client.recorder.add_read(client.create_read(start_us, Consistency::Local, page.position, selection));
            client.recorder.increment_count("view_reads");
        }
        sleep(Duration::from_millis(rng.random_range(1..40))).await;
    }
}

/// Builds a table from a snapshot and coalesced change sets, for a few seconds, again and again.
pub async fn run_coalesced_watches(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let table = FEED_TABLES[rng.random_range(0..FEED_TABLES.len())];
        let options = WatchOptions::new()
            .table(table, KeyRange::all())
            .coalesce(Duration::from_millis(rng.random_range(50..300)));
        let (mut watch, mut rows) = (client.database.watch_from_snapshot(options), BTreeMap::new());
        let follow = async {
            loop {
                match watch.next_change_set().await {
                    Ok(change_set) => record_change_set(&client, table, &mut rows, change_set).await,
                    Err(_) => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        stop.run_until_cancelled(tokio::time::timeout(Duration::from_millis(rng.random_range(2000..8000)), follow))
            .await;
    }
}

/// Records `rows` as a read at the change set's position. A change has no version, so those come from a real read.
async fn record_change_set(client: &Client, table: &str, rows: &mut BTreeMap<Key, Row>, change_set: TableChangeSet) {
    for change in change_set.changes {
        match change.kind {
            TableChangeKind::Put { value, expires_at } => {
                rows.insert(change.key.clone(), Row { key: change.key, value, version: Position(0), expires_at })
            }
            TableChangeKind::Delete | TableChangeKind::Expire => rows.remove(&change.key),
        };
    }
    let (filter, consistency) = (Filter::Range(KeyRange::all()), Consistency::AtPosition(change_set.position));
    let Ok(read) =
        client.scan_rows(table, filter, consistency, ScanOptions { page_rows: 1000, ..ScanOptions::default() }).await
    else {
        return;
    };
    let versions = BTreeMap::from_iter(read.selection.rows.iter().map(|row| (&row.key, row.version)));
    let live_rows = rows.values().filter(|row| row.expires_at.is_none_or(|time| time > change_set.time));
    let rows = live_rows
        .map(|row| Row { version: versions.get(&row.key).copied().unwrap_or_default(), ..row.clone() })
        .collect();
    client.recorder.add_read(Read { selection: Selection { rows, ..read.selection }, ..read });
    client.recorder.increment_count("coalesced_change_sets");
}
