//! Inserts: the first row with a key wins.
//!
//! A node of an earlier release may have acknowledged an insert into a direct table before it is evaluated, so one that is
//! not applied is kept in the conflicts keyspace, for as long as a table of that name exists.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{IntentId, KeyspaceId};
use slotdb_format::log::{EffectValue, LoggedValue, StateKey, StoredValue};
use slotdb_format::lost_value::require_intact_value;
use slotdb_format::model::{FailureReason, Insert, Outcome};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::state::StoredConflict;

use super::rows::{RowWrite, create_effects, is_indexed};
use super::transaction::Commit;
use super::view::{Stop, View};
use super::{Decision, Sequencer};
use crate::catalog::{Catalog, Table};
use crate::keyspace::{CONFLICTS, create_effect, create_ordered_key};
use crate::load::{Deferred, ValueNeed};

impl Catalog {
    /// Whether the table `name` may have acknowledged inserts in the inbox. An unknown table may exist later in the log.
    pub fn may_be_direct(&self, name: &str) -> bool {
        self.get_table(name).map_or(true, |table| table.options.direct)
    }

    pub fn has_direct_table(&self) -> bool {
        self.iter_direct_keyspaces().next().is_some()
    }

    /// Whether a node of release 0.3.0 may have acknowledged an insert that a state with this catalog lacks.
    pub fn may_lack_legacy_insert(&self) -> bool {
        self.get_cluster_version() < ClusterVersion::V5 && self.has_direct_table()
    }

    pub fn iter_direct_keyspaces(&self) -> impl Iterator<Item = KeyspaceId> {
        self.iter_tables().filter(|table| table.options.direct).map(|table| table.keyspace)
    }
}

impl Sequencer {
    /// Whether an entry in this sequencer's memory writes the row of `insert`. `None` if its table does not exist, or
    /// if the catalog has an uncommitted change, which a successor may discard.
    pub(crate) fn find_row_write(&self, insert: &Insert) -> Option<bool> {
        let is_catalog_committed = self.catalog_position <= self.get_committed_position();
        let key =
            self.catalog.get_insert_table(insert).ok().filter(|_| is_catalog_committed)?.create_row_key(&insert.key);
        Some(self.overlay.get(key.keyspace, &key.key).is_some())
    }
}

pub(super) fn evaluate_insert(
    view: &mut View<'_, '_>,
    intent_id: IntentId,
    insert: &Insert,
) -> Result<Decision, Deferred> {
    let (mut decision, may_be_acknowledged) = match view.catalog.get_insert_table(insert) {
        Ok(table) => (Decision::from_transaction(create_row(view, table, insert))?, table.options.direct),
        Err(error) => (Outcome::Invalid(error).into(), view.catalog.get_table(&insert.table).is_ok()),
    };
    if may_be_acknowledged && !matches!(decision.outcome, Outcome::Committed) {
        let key = StateKey { keyspace: CONFLICTS, key: create_ordered_key(view.position.0, &[]) };
        let mut conflict = StoredConflict::new(view.position, intent_id, insert.clone());
        if !is_planted(PlantedBug::ReferenceInConflict) {
            conflict.value = view.load_written_value(view.get_written_value(0, &insert.value))?;
        }
        decision.effects.push(create_effect(key, &conflict).into_logged());
    }
    Ok(decision)
}

/// An insert compares its value with a live row's. Only outside a direct table can it replace an expired row.
pub(super) fn get_insert_need(view: &View<'_, '_>, table: &Table, value: &LoggedValue) -> ValueNeed {
    if is_indexed(table) && !table.options.direct {
        ValueNeed::ALWAYS
    } else {
        ValueNeed::if_same_size(value.get_byte_count(), view.time)
    }
}

fn create_row(view: &mut View<'_, '_>, table: &Table, insert: &Insert) -> Result<Commit, Stop> {
    let (key, value) = (table.create_row_key(&insert.key), view.get_written_value(0, &insert.value));
    let current = view.get_written_row(&key, get_insert_need(view, table, &value))?;
    if let Some(record) = &current {
        let live_value = record.value.get_live_value(view.time);
        let is_comparable = live_value.is_some_and(|live_value| live_value.get_byte_count() == value.get_byte_count())
            && !(is_planted(PlantedBug::CompareReferences) && value.as_inline().is_err());
        if let Some(live_value) = live_value.filter(|_| is_comparable) {
            require_intact_value(&table.name, &key.key, live_value)?;
        }
        if is_comparable && live_value == Some(&view.load_written_value(value.clone())?) {
            return Ok(Commit::default());
        } else if live_value.is_some() || table.options.direct {
            return Err(view.create_rejection(table, &key.key, FailureReason::RowExists, current));
        }
    }
    let new = Some(StoredValue::Live { value, expires_at: None });
    let effects = create_effects(view, [RowWrite { table, key, old: current.map(|record| record.value), new }])?;
    Ok(Commit { effects, results: Vec::new() })
}
