//! Readers of the history: watches of several tables that start in the past, as-of reads and key lookups.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use slotdb::{Consistency, Error, Key, KeyRange, Position, RefusalReason, Timestamp, WatchOptions};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions};
use super::workload::{COUNTER_COUNT, ORDER_PERIOD_US, SEAT_COUNT, USER_COUNT};
use crate::history::{Feed, Filter};
use crate::schema::{ACCOUNTS, COUNTERS, FEED_TABLES, HOLDS, SEATS, USERS};

/// Follows the log for a few seconds from a random earlier position, again and again.
pub async fn run_feeds(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let last_position = client.database.get_last_position().0;
        let distance = rng.random_range(0..=last_position) >> rng.random_range(0..8);
        let timeout = Duration::from_millis(rng.random_range(2000..15_000));
        let end = stop.run_until_cancelled(sleep(timeout));
        record_feed(&client, Position(last_position - distance), Position(u64::MAX), end).await;
    }
}

/// Reads from `after`, or the oldest retained position, until `end_position` or `timeout`. Returns whether it got there.
pub async fn record_feed(client: &Client, after: Position, end_position: Position, timeout: impl Future) -> bool {
    let options = FEED_TABLES.iter().fold(WatchOptions::new(), |options, table| options.table(table, KeyRange::all()));
    let options = options.table(SEATS, KeyRange::between(0, SEAT_COUNT / 2)).include_previous(true);
    let mut feed = Feed { after, end_position: after, change_sets: Vec::new() };
    let mut watch = client.database.watch_tables(options.clone(), after);
    let mut timeout = std::pin::pin!(timeout);
    while feed.end_position < end_position {
        let result = tokio::select! {
            result = watch.next_change_set_or_progress() => result,
            _ = &mut timeout => break,
        };
        match result {
            Ok(change_set) => {
                feed.change_sets.extend(change_set);
                feed.end_position = watch.get_resume_position();
            }
            Err(error @ Error::Refused(RefusalReason::NotRetained { oldest_position })) => {
                client.record_read_error(Consistency::AtPosition(feed.end_position), &error);
                let next_feed = Feed { after: oldest_position, end_position: oldest_position, change_sets: Vec::new() };
                client.recorder.update_history(|history| history.feeds.push(std::mem::replace(&mut feed, next_feed)));
                watch = client.database.watch_tables(options.clone(), oldest_position);
            }
            Err(_) => {
                sleep(Duration::from_millis(20)).await;
                watch = client.database.watch_tables(options.clone(), feed.end_position);
            }
        }
    }
    let is_complete = feed.end_position >= end_position;
    client.recorder.update_history(|history| history.feeds.push(feed));
    is_complete
}

/// Never writes, so that no last position hides a stale lookup.
pub async fn run_history_reader(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let time_us = client.recorder.get_time_us();
        let period = (time_us / ORDER_PERIOD_US) as i64;
        client.lookup_key(&format!("key-{}", period + 50 - [0, 1, 2, 3, 50][rng.random_range(0..5)])).await;
        let (last_position, shift) = (client.database.get_last_position().0, rng.random_range(0..6));
        let consistency = if rng.random() {
            Consistency::AtPosition(Position(last_position - (rng.random_range(0..=last_position) >> shift)))
        } else {
            let start_ms = client.recorder.update_history(|history| history.start_time.0);
            Consistency::AtTime(Timestamp(start_ms + (time_us - (rng.random_range(0..=time_us) >> shift)) / 1000))
        };
        let (table, filter) = match rng.random_range(0..6) {
            0 => (COUNTERS, Filter::Keys((0..COUNTER_COUNT).map(Key::from).collect())),
            1 => (SEATS, Filter::Keys((0..SEAT_COUNT / 4).map(Key::from).collect())),
            2 => (USERS, Filter::Indexed(rng.random_range(0..USER_COUNT))),
            3 => (ACCOUNTS, Filter::Range(KeyRange::all())),
            _ => (HOLDS, Filter::Range(KeyRange::all())),
        };
        let options = ScanOptions { page_rows: 100, is_reverse: rng.random(), ..ScanOptions::default() };
        if let Filter::Keys(keys) = filter {
            client.get_rows(table, keys, consistency).await;
        } else if let Ok(read) = client.scan_rows(table, filter, consistency, options).await {
            client.recorder.add_read(read);
        }
        sleep(Duration::from_millis(rng.random_range(1..30))).await;
    }
}

/// Counts how often `client` changes its node, which shows that the run covered moves.
pub async fn count_moves(client: Client, stop: CancellationToken) {
    let mut last_address = None;
    while stop.run_until_cancelled(sleep(Duration::from_millis(500))).await.is_some() {
        if let Ok(status) = client.database.get_status().await
            && last_address.replace(status.address.clone()).is_some_and(|address| address != status.address)
        {
            client.recorder.increment_count("client_node_changes");
        }
    }
}
