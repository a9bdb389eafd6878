//! Recovers the database from the bucket alone and checks a history against it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::log::{LogCursor, SealedBatch};
use slotdb_format::model::{Key, KeyRange};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_store::{Bucket, LogScanner};
use tokio_util::sync::CancellationToken;

use crate::checker::{CheckResult, Checker, CheckerArgs};
use crate::cluster::wait_until;
use crate::history::{FrameFileReader, FrameFileWriter, History, Table};
use crate::worker::{Scan, Session};

const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Ranges of the orders table that are scanned concurrently.
const ORDER_PARTITION_COUNT: usize = 16;
/// Keeps the concurrent pages below a node's limit on one connection's queued responses.
const PAGE_BYTES: usize = 400_000;

#[derive(Serialize, Deserialize)]
enum ArchiveRecord {
    Batch(SealedBatch),
    /// Where the log continues in the bucket.
    End(LogCursor),
}

/// Copies committed batches from the bucket to `path` before garbage collection deletes their
/// slots. After `stop` it reads to the end of the log and returns.
pub async fn archive_log(bucket: Bucket, path: &Path, stop: CancellationToken) -> anyhow::Result<()> {
    let mut file = FrameFileWriter::create(path)?;
    let mut scanner = LogScanner::new(bucket.get_object_store(), LogCursor::default());
    loop {
        let is_last_pass = stop.is_cancelled();
        while let Some(batch) = scanner.read_batch().await.context("cannot archive the log")? {
            file.append(&ArchiveRecord::Batch(batch))?;
        }
        if is_last_pass {
            file.append(&ArchiveRecord::End(scanner.get_cursor()))?;
            return file.flush();
        }
        stop.run_until_cancelled(tokio::time::sleep(ARCHIVE_POLL_INTERVAL)).await;
    }
}

/// Waits until every direct row is in the log, then reads every table into the session's history.
pub async fn record_final_state(session: &Session, bucket: &Bucket) -> anyhow::Result<()> {
    // A strong read needs a leader, whose fold task then empties the inbox.
    scan_range(session, Table::Counters, KeyRange::all()).await?;
    wait_until("the inbox is empty", async || {
        let response = bucket.execute(StoreRequest::ListInbox).await;
        Ok(matches!(response, StoreResponse::Listed(names) if names.is_empty()).then_some(()))
    })
    .await?;
    let KeyRange { start, end } = KeyRange::all();
    let splits = (1..ORDER_PARTITION_COUNT).map(|index| Key::from(vec![(index * 256 / ORDER_PARTITION_COUNT) as u8]));
    let bounds: Vec<_> = [start].into_iter().chain(splits.map(|key| key.as_bytes().clone())).chain([end]).collect();
    let orders =
        bounds.windows(2).map(|pair| (Table::Orders, KeyRange { start: pair[0].clone(), end: pair[1].clone() }));
    let others = Table::ALL.into_iter().filter(|&table| table != Table::Orders).map(|table| (table, KeyRange::all()));
    try_join_all(orders.chain(others).map(|(table, range)| scan_range(session, table, range))).await?;
    session.finish()
}

async fn scan_range(session: &Session, table: Table, range: KeyRange) -> anyhow::Result<()> {
    let (mut remaining, mut limit) = (Some(range), 1);
    while let Some(range) = remaining {
        let page = session.execute_scan(Scan { limit, ..Scan::new(table, range) }).await?;
        let page = page.with_context(|| format!("cannot read the final state of {table:?}"))?;
        let row_bytes = page.rows.iter().map(|row| row.key.as_bytes().len() + row.value.as_bytes().len()).max();
        limit = (PAGE_BYTES / row_bytes.unwrap_or(PAGE_BYTES)).clamp(1, (limit as usize * 8).min(MAX_PAGE_ROWS)) as u32;
        remaining = page.remaining;
    }
    Ok(())
}

/// Checks `history` against the batches in `archive`, followed by those in the bucket.
pub async fn check_history(
    history: &History,
    bucket: &Bucket,
    archive: Option<&Path>,
    args: CheckerArgs,
) -> anyhow::Result<CheckResult> {
    let mut checker = Checker::new(history, args);
    let mut cursor = LogCursor::default();
    if let Some(path) = archive {
        let mut file = FrameFileReader::open(path)?;
        while let Some(record) = file.read_next().with_context(|| format!("cannot read {}", path.display()))? {
            match record {
                ArchiveRecord::Batch(batch) => checker.check_batch(&batch),
                ArchiveRecord::End(end) => cursor = end,
            }
        }
        ensure!(cursor.head == checker.get_head(), "{} is incomplete; stop its writer first", path.display());
    }
    let mut scanner = LogScanner::new(bucket.get_object_store(), cursor);
    while let Some(batch) = scanner.read_batch().await.context("cannot read the log from the bucket")? {
        checker.check_batch(&batch);
    }
    Ok(checker.finish())
}
