//! Reads every row of the benchmark's tables into a history, so that the checker compares them with the log.

use std::cell::RefCell;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::model::{Key, KeyRange, Route};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_store::Bucket;
use tokio_util::sync::CancellationToken;

use crate::cluster::wait_until;
use crate::history::{ClientInfo, Table};
use crate::worker::{Scan, Session, Target};
use crate::workload::CUSTOMER_COUNT;

const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Each has its own thread and connection.
const READER_COUNT: usize = 4;
const CONCURRENT_SCANS_PER_READER: usize = 16;
/// Keeps the concurrent pages below a node's limit on one connection's queued responses.
const PAGE_BYTES: usize = 400_000;
/// Each row of an index is a random read of the table, so a large index is sampled.
const MAX_INDEX_ROWS_PER_PARTITION: usize = 500;

/// Waits until every direct row is in the log, then records scans of every table in history files in `directory`.
pub async fn record_final_state(
    target: &Target,
    bucket: &Bucket,
    directory: &Path,
    info: &ClientInfo,
) -> anyhow::Result<()> {
    let session = open_session(target, directory, "final-state", info).await?;
    // A strong read needs a leader, whose fold task then empties the inbox.
    scan_range(&session, Table::Counters, KeyRange::all()).await?;
    wait_until("the inbox is empty", async || {
        let response = bucket.execute(StoreRequest::ListInbox).await;
        Ok(matches!(response, StoreResponse::Listed(names) if names.is_empty()).then_some(()))
    })
    .await?;
    session.finish()?;
    let stop = CancellationToken::new();
    let _stop_on_drop = stop.clone().drop_guard();
    let readers = (0..READER_COUNT).map(|reader_index| {
        let (target, directory, info, stop) = (target.clone(), directory.to_owned(), info.clone(), stop.clone());
        tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let scans = scan_partitions(reader_index, &target, &directory, &info);
            runtime.block_on(stop.run_until_cancelled(scans)).context("interrupted")?
        })
    });
    try_join_all(readers).await?.into_iter().collect()
}

async fn open_session(target: &Target, directory: &Path, name: &str, info: &ClientInfo) -> anyhow::Result<Session> {
    Session::create(target.open_database(Route::Log, READ_TIMEOUT).await?, directory, name, info.clone())
}

async fn scan_partitions(
    reader_index: usize,
    target: &Target,
    directory: &Path,
    info: &ClientInfo,
) -> anyhow::Result<()> {
    let session = open_session(target, directory, &format!("final-state-{reader_index}"), info).await?;
    let partitions = RefCell::new(list_partitions(info).into_iter().skip(reader_index).step_by(READER_COUNT));
    let take_partition = || partitions.borrow_mut().next();
    let scans = (0..CONCURRENT_SCANS_PER_READER).map(|_| async {
        while let Some((table, range)) = take_partition() {
            scan_range(&session, table, range).await?;
        }
        anyhow::Ok(())
    });
    try_join_all(scans).await?;
    session.finish()
}

/// Ranges that cover every table and index. Order ids are uniform, and an event's demand falls with its id.
fn list_partitions(info: &ClientInfo) -> Vec<(Table, KeyRange)> {
    let order_splits = (4..=u8::MAX).step_by(4).map(|byte| Key::from(vec![byte])).collect();
    let seat_splits = std::iter::successors(Some(1_u32), |id| id.checked_add(id.div_ceil(4))).map(Key::from).collect();
    let customer_splits = (1..64).map(|index| Key::from(index * (CUSTOMER_COUNT / 64))).collect();
    let reference_splits = (4..=u8::MAX).step_by(4).map(|byte| Key::from(format!("{byte:02x}"))).collect();
    let indexes = Table::INDEXES.into_iter().zip([customer_splits, reference_splits]);
    let tables: [(Table, Vec<Key>); 4] = [
        (Table::Seats, seat_splits),
        (Table::Orders, order_splits),
        (Table::Counters, Vec::new()),
        (Table::Accounts, Vec::new()),
    ];
    let mut partitions = Vec::new();
    for (table, splits) in tables.into_iter().chain(indexes.take(info.order_index_count.into())) {
        let KeyRange { mut start, end } = KeyRange::all();
        for end in splits.iter().map(|key| key.as_bytes().clone()).chain([end]) {
            partitions.push((table, KeyRange { start: std::mem::replace(&mut start, end.clone()), end }));
        }
    }
    partitions
}

async fn scan_range(session: &Session, table: Table, range: KeyRange) -> anyhow::Result<()> {
    let (mut remaining, mut limit) = (Some(range), 1);
    let mut row_budget = if table.get_index_name().is_some() { MAX_INDEX_ROWS_PER_PARTITION } else { usize::MAX };
    while let Some(range) = remaining.filter(|_| row_budget > 0) {
        let page = session.execute_scan(Scan { limit, ..Scan::new(table, range) }).await?;
        let page = page.with_context(|| format!("cannot read the final state of {table:?}"))?;
        limit = (PAGE_BYTES / page.max_row_bytes.unwrap_or(PAGE_BYTES))
            .clamp(1, (limit as usize * 8).min(MAX_PAGE_ROWS)) as u32;
        row_budget = row_budget.saturating_sub(page.row_count);
        remaining = page.remaining;
    }
    Ok(())
}
