//! Checks that a promotion has lost exactly the entries after its fork. The ordinary checks cover the primary's log.
use std::collections::BTreeSet;

use foldhash::HashMap;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use slotdb::{Consistency, Database, KeyRange, Position, Scan, Timestamp};
use slotdb_format::ids::KeyspaceId;
use slotdb_txn::Catalog;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{Fork, MirrorResult};
use crate::archive::{Archive, ArchivedEntry};
use crate::checker::{ViolationKind, Violations};
use crate::history::{History, RowsDigest, Table, TableNames, WriteRecord};
use crate::report::Report;

const SCAN_PART_COUNT: u32 = 16;

/// A line of `slotdb lost-writes`. A stored insert has no position.
#[derive(Deserialize)]
pub(super) struct LostWrite {
    position: Option<Position>,
}

pub struct PromotedState {
    fork: Fork,
    listed_positions: BTreeSet<Position>,
    /// For each of `Table::ALL`, its rows at the promoted database's first position.
    digests: Vec<RowsDigest>,
}

/// What the primary's log has on each side of the fork.
#[derive(Default)]
struct SplitLog {
    catalog: Catalog,
    /// By keyspace and the hash of the key, with the expiry.
    rows: HashMap<(KeyspaceId, u128), (RowsDigest, Option<Timestamp>)>,
    lost_positions: BTreeSet<Position>,
    fork_time: Timestamp,
    last_lost_time: Timestamp,
}

impl PromotedState {
    pub(super) async fn read(
        database: &Database,
        table_prefix: &str,
        fork: Fork,
        lost_writes: Vec<LostWrite>,
    ) -> anyhow::Result<Self> {
        let (snapshot, names) =
            (database.with_consistency(Consistency::AtPosition(fork.start_position)), TableNames::new(table_prefix));
        let mut digests = Vec::new();
        for table in Table::ALL {
            let scan = Scan::new(&names.get_name(table), KeyRange::all());
            let parts = snapshot.split_ranges(&scan, SCAN_PART_COUNT).await?.into_iter().map(async |range| {
                let (mut pages, mut digest) = (snapshot.scan_pages(scan.clone().range(range)), RowsDigest::default());
                while let Some(page) = pages.next_page().await? {
                    for row in page.rows {
                        digest += RowsDigest::from_row(
                            row.key.as_bytes(),
                            xxh3_64(row.value.as_bytes()),
                            row.version,
                            row.expires_at,
                        );
                    }
                }
                anyhow::Ok(digest)
            });
            digests.push(try_join_all(parts).await?.into_iter().sum());
        }
        Ok(Self {
            fork,
            listed_positions: lost_writes.into_iter().filter_map(|write| write.position).collect(),
            digests,
        })
    }

    pub fn check_history(
        &self,
        result: &MirrorResult,
        history: &History,
        archive: &Archive,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let (Fork { fork_position, fork_time_ms, .. }, log) = (self.fork, self.split_log(archive)?);
        let fork_time_ms = fork_time_ms.unwrap_or(log.fork_time);
        let mut add_violation =
            |description: std::fmt::Arguments<'_>| report.violations.add(ViolationKind::WrongPromotion, description);
        for (table, found) in Table::ALL.into_iter().zip(&self.digests) {
            let keyspace =
                log.catalog.find_keyspace(&TableNames::new(history.get_table_prefix()).get_name(table), None);
            let rows = log.rows.iter().filter(|((own, _), (_, expiry))| {
                Some(*own) == keyspace && expiry.is_none_or(|time| time > fork_time_ms)
            });
            let expected: RowsDigest = rows.map(|(_, (digest, _))| *digest).sum();
            if *found != expected {
                add_violation(format_args!(
                    "the promoted {table:?} has {found:?}, but the log at {fork_position} has {expected:?}"
                ));
            }
        }
        if let Some(position) = self.listed_positions.symmetric_difference(&log.lost_positions).next() {
            add_violation(format_args!("lost-writes and the log after {fork_position} differ at {position}"));
        }
        if result.confirmed_position > fork_position {
            add_violation(format_args!(
                "position {} was reported as mirrored, but the fork is {fork_position}",
                result.confirmed_position
            ));
        }
        let Some(promotion) = &result.promotion else { return Ok(()) };
        let check_write = |(lost_count, violations): &mut (u64, Violations), record: WriteRecord| {
            let is_lost = record.result.get_position() > Some(fork_position);
            *lost_count += u64::from(is_lost);
            if is_lost && result.is_synchronous {
                violations
                    .add(ViolationKind::WrongPromotion, format_args!("the fork is {fork_position}, before {record:?}"));
            }
            if record.result.is_acknowledged() && record.timing.started_at > promotion.stopped_at {
                violations.add(ViolationKind::AcknowledgedAfterPromotion, format_args!("{record:?}"));
            }
        };
        let (lost_count, violations) =
            history.fold_writes(check_write, |(count, mut violations), (other_count, others)| {
                violations.merge(others);
                (count + other_count, violations)
            })?;
        report.violations.merge(violations);
        // Without a lost verdict, no client has seen the entries after the fork.
        let lost_ms = u64::from(lost_count > 0) * log.last_lost_time.0.saturating_sub(fork_time_ms.0);
        report.add_figures([("lost_write_count", json!(lost_count)), ("lost_write_ms", json!(lost_ms))]);
        Ok(())
    }

    fn split_log(&self, archive: &Archive) -> anyhow::Result<SplitLog> {
        let mut log = SplitLog::default();
        archive.visit_batches(|batch| {
            let is_lost = batch.header.head.position > self.fork.fork_position;
            if !is_lost {
                log.fork_time = batch.header.head.time;
            }
            batch.catalog_effects.iter().filter(|_| !is_lost).for_each(|effect| log.catalog.apply_effect(effect));
            batch.visit_entries(|position, intent_id, body| {
                if is_lost && intent_id.is_some() {
                    log.lost_positions.insert(position);
                    log.last_lost_time = batch.header.head.time;
                }
                for effect in ArchivedEntry::decode(body)?.effects.into_iter().filter(|_| !is_lost) {
                    let key = (effect.keyspace, xxh3_128(effect.key));
                    match effect.content {
                        Some((value, expiry)) => log
                            .rows
                            .insert(key, (RowsDigest::from_row(effect.key, value.hash, position, expiry), expiry)),
                        None => log.rows.remove(&key),
                    };
                }
                Ok(())
            })
        })?;
        Ok(log)
    }
}
