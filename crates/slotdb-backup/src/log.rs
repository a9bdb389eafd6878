//! Reads the retained log entry by entry.

use slotdb_checkpoint::{BatchFilter, StorageError, read_checkpoint_before, require_floor};
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, Entry, LogPoint};
use slotdb_history::{UncopiedBatches, apply_catalog_effects, retry_if_collected};
use slotdb_txn::Catalog;
use slotdb_txn::keyspace::CATALOG;

use super::scan::create_scanner;
use slotdb_store::ObjectClient;

pub struct LogEntry<'a> {
    pub position: Position,
    pub entry: &'a Entry,
    pub batch: &'a CommittedBatch,
    /// Includes the effects of `entry`.
    pub catalog: &'a Catalog,
}

/// Calls `on_entry` for at most `limit` consecutive entries after `after`, or after the oldest
/// retained position. Fails with [`StorageError::NotRetained`] if the next entry leaves the history.
pub async fn scan_log<E: From<StorageError>>(
    client: &ObjectClient,
    after: Option<Position>,
    limit: u64,
    mut on_entry: impl FnMut(LogEntry<'_>) -> Result<(), E>,
) -> Result<(), E> {
    require_floor(client).await?;
    let (mut catalog, mut scanner, mut next_batch) = retry_if_collected(client, |newest| async move {
        let point = LogPoint::Position(after.unwrap_or(newest.get_oldest_head().position));
        let record = read_checkpoint_before(client, &newest, point).await?;
        let filter = BatchFilter { keyspaces: Some(vec![CATALOG]), end: Some(point), ..BatchFilter::default() };
        let mut scanner =
            create_scanner(client, newest.clone(), record.cursor.head, UncopiedBatches::Await).with_filter(filter);
        let mut catalog = record.catalog.clone();
        while let Some(batch) = scanner.read_batch().await? {
            apply_catalog_effects(&mut catalog, &batch.batch);
        }
        let mut rest = create_scanner(client, newest, scanner.get_head(), UncopiedBatches::Await);
        let first_batch = if scanner.has_reached_end() { rest.read_batch().await? } else { None };
        Ok((Catalog::clone(&catalog), rest, first_batch))
    })
    .await?;
    let mut remaining_count = limit;
    while let Some(batch) = next_batch {
        for (position, entry) in
            batch.batch.iter_inline_entries().take(remaining_count.try_into().unwrap_or(usize::MAX))
        {
            entry.effects.iter().for_each(|effect| catalog.apply_effect(effect));
            on_entry(LogEntry { position, entry: &entry, batch: &batch, catalog: &catalog })?;
            remaining_count -= 1;
        }
        next_batch = if remaining_count > 0 { scanner.read_batch().await? } else { None };
    }
    Ok(())
}
