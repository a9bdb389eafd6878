//! Backups during the faults. After the run, each is restored and read through a node of its own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use slotdb::{Consistency, KeyRange, Position};
use tokio::time::{Instant, sleep, sleep_until};

use super::HEALTHY_TIMEOUT;
use super::client::{Client, Recorder, ScanOptions};
use super::cluster::{Cluster, CopyPositions, LIVE_PREFIX};
use crate::history::{Backup, Filter, Read};
use crate::schema::{ORDERS, RECEIPTS, TABLES};

/// Starts `count` backups, spread evenly over `duration`. If `is_incremental`, each extends the first.
pub async fn take_backups(
    cluster: Arc<Cluster>,
    recorder: Arc<Recorder>,
    count: u32,
    duration: Duration,
    is_incremental: bool,
) -> Vec<Backup> {
    let (start, mut backups) = (Instant::now(), Vec::<Backup>::new());
    for number in 1..=count {
        sleep_until(start + duration * number / (count + 1)).await;
        let base_prefix = backups.first().filter(|_| is_incremental).map(|backup| backup.prefix.clone());
        match take_backup(&cluster, &recorder, number, base_prefix).await {
            Ok(backup) => backups.push(backup),
            Err(error) => recorder.add_failure(format!("{error:#}")),
        }
    }
    backups
}

/// An attempt may fail during a storage fault, and then promises nothing.
async fn take_backup(
    cluster: &Cluster,
    recorder: &Recorder,
    number: u32,
    base_prefix: Option<String>,
) -> anyhow::Result<Backup> {
    let deadline = Instant::now() + HEALTHY_TIMEOUT;
    loop {
        let start_us = recorder.get_time_us();
        let prefix = base_prefix.clone().unwrap_or_else(|| format!("backup-{number}-{start_us}"));
        let arguments = Vec::from_iter(base_prefix.is_some().then_some("--incremental"));
        match cluster.copy_database("backup", LIVE_PREFIX, &prefix, &arguments).await {
            Ok(CopyPositions { source_position: position, .. }) => {
                return Ok(Backup { prefix, start_us, position, ..Backup::default() });
            }
            Err(error) if Instant::now() > deadline => return Err(error),
            Err(error) => println!("  {prefix}: {error:#}"),
        }
        recorder.increment_count("backup_attempts_failed");
        sleep(Duration::from_secs(1)).await;
    }
}

/// Expects that no node runs.
pub async fn read_backup(cluster: &Cluster, recorder: &Arc<Recorder>, backup: Backup) -> anyhow::Result<()> {
    let prefix = format!("restored-{}", backup.start_us);
    let (client, position) = read_restored_tables(cluster, recorder, &backup.prefix, &prefix, &[]).await?;
    cluster.wait_until_inbox_is_empty(&prefix).await?;
    let orders = client.scan_rows(ORDERS, Filter::Range(KeyRange::all()), Consistency::Strong, ScanOptions::default());
    let orders = orders.await.with_context(|| format!("the scan of {ORDERS} in {prefix} failed"))?.selection.rows;
    recorder.add_backup(Backup { position, order_keys: orders.into_iter().map(|row| row.key).collect(), ..backup });
    Ok(())
}

/// Restores `source` as of `position`. Expects that no node runs.
pub async fn read_past_restore(
    cluster: &Cluster,
    recorder: &Arc<Recorder>,
    source: &str,
    position: Position,
) -> anyhow::Result<()> {
    let (prefix, arguments) = (format!("restored-{source}-at-{position}"), ["--position", &position.to_string()]);
    let (_, restored_position) = read_restored_tables(cluster, recorder, source, &prefix, &arguments).await?;
    anyhow::ensure!(restored_position == position, "{prefix} has the state at {restored_position}");
    recorder.increment_count("restores_at_position");
    Ok(())
}

/// Returns a client of the copy, and the position in `source` whose state it has.
async fn read_restored_tables(
    cluster: &Cluster,
    recorder: &Arc<Recorder>,
    source: &str,
    prefix: &str,
    arguments: &[&str],
) -> anyhow::Result<(Client, Position)> {
    let CopyPositions { source_position: position, last_position } =
        cluster.copy_database("restore", source, prefix, arguments).await?;
    let client = Client::connect(recorder, vec![cluster.start_empty_node(prefix).await?], HEALTHY_TIMEOUT)?;
    let scan_table = async |table, consistency| {
        let read = client.scan_rows(table, Filter::Range(KeyRange::all()), consistency, ScanOptions::default()).await;
        read.with_context(|| format!("the scan of {table} in {prefix} failed"))
    };
    // Past `last_position`, the restored log differs from the original, because it folds its copy of the inbox.
    for table in TABLES.into_iter().chain([RECEIPTS]) {
        let read = scan_table(table, Consistency::AtPosition(last_position)).await?;
        anyhow::ensure!(
            read.position == last_position,
            "{prefix} answered at {}, not at {last_position}",
            read.position
        );
        recorder.add_final_read(Read { position, consistency: Consistency::AtPosition(position), ..read });
    }
    Ok((client, position))
}
