//! The check that a purge passes no subscription.

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::StateKey;
use slotdb_format::model::{InvalidInput, SUBSCRIPTION_TABLE, parse_acknowledged_position};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_lsm::get_successor;

use super::view::{Stop, View};

const PAGE_ROW_COUNT: usize = 1024;

/// Invalid unless every subscription has acknowledged `position`.
pub(super) fn check_subscriptions(view: &mut View<'_, '_>, position: Position) -> Result<(), Stop> {
    let table = view.catalog.get_table(SUBSCRIPTION_TABLE).ok();
    let Some(table) = table.filter(|_| !is_planted(PlantedBug::PurgePassesSubscription)) else { return Ok(()) };
    let mut start = Some(Bytes::new());
    while let Some(page_start) = start {
        let run = view.scan(table.keyspace, &page_start, PAGE_ROW_COUNT)?;
        start = run.last_key.as_ref().map(|key| get_successor(key));
        // One load requests all the rows of the page.
        let records = Vec::from_iter(
            run.into_present_records()
                .map(|(key, _)| (view.get(&StateKey { keyspace: table.keyspace, key: key.clone() }), key)),
        );
        for (record, key) in records {
            let Some(row) = record?.and_then(|record| record.into_row(key, view.time)) else { continue };
            let problem = match parse_acknowledged_position(&row.value) {
                Some(acknowledged) if acknowledged >= position => continue,
                Some(acknowledged) => format!("has acknowledged only position {acknowledged}"),
                None => format!("of table {SUBSCRIPTION_TABLE:?} has no valid position"),
            };
            return Err(InvalidInput(format!(
                "cannot purge up to position {position}: subscription {} {problem}; let its consumer catch up and \
                 purge again, or drop it, or use --force. The command of release 0.4.0 can do only the first, with \
                 --before-position",
                row.key
            ))
            .into());
        }
    }
    Ok(())
}
