//! What an index does besides ordering rows, from cluster version 5 on: it includes fields, or is a schema.
//!
//! A schema is an index without entries, for which a row that does not fit is invalid. So it shares an index's check of
//! every write, and its build is the check of the existing rows. It replaces the table's earlier schema once it is ready.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::limits::MAX_INCLUDED_BYTES;
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::json::Document;
use slotdb_format::model::{
    DeclaredField, InvalidInput, PendingSchema, ScanOutput, Selection, check_declared_fields,
    encode_document_entry_key, select_fields,
};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::index::{Index, IndexOptions, IndexStatus};
use super::{Catalog, Table};
use crate::keyspace::{CATALOG, create_effect};

pub(super) const INDEX_OPTIONS_KEY: &[u8] = &[0xF5];
/// No other index has it, since it starts with a control character.
pub(crate) const SCHEMA_NAME: &str = "\0schema";

/// By the keyspace of an index.
pub(super) type IndexOptionsMap = Arc<BTreeMap<KeyspaceId, Arc<IndexOptions>>>;

impl Index {
    pub fn get_included_paths(&self) -> &[String] {
        if let Some(IndexOptions::Include { paths, .. }) = self.options.as_deref() { paths } else { &[] }
    }

    pub fn get_declared_fields(&self) -> Option<&[DeclaredField]> {
        if let Some(IndexOptions::Schema(fields)) = self.options.as_deref() { Some(fields) } else { None }
    }

    pub fn is_schema(&self) -> bool {
        &*self.name == SCHEMA_NAME
    }

    /// All that a write of `row` needs for this index, which only [`Self::split_entry`] reads. `None` if it has no entry.
    pub fn compute_entry(&self, row_key: &Bytes, row: &mut Document) -> Result<Option<Bytes>, InvalidInput> {
        if let Some(fields) = self.get_declared_fields() {
            return check_declared_fields(fields, row_key, row).map(|()| None);
        }
        let key = encode_document_entry_key(&self.name, &self.paths, self.is_unique, row_key, row)?;
        let (Some(IndexOptions::Include { stored_names, .. }), Some(key)) = (self.options.as_deref(), &key) else {
            return Ok(key);
        };
        // A scan reads the row of an entry without fields.
        let fields = Some(select_fields(stored_names, row)).filter(|fields| fields.len() <= MAX_INCLUDED_BYTES);
        let fields = fields.unwrap_or_default();
        Ok(Some([&key[..], &fields, &(fields.len() as u32).to_le_bytes()].concat().into()))
    }

    /// The key of a result of [`Self::compute_entry`], and its included fields.
    pub fn split_entry(&self, mut entry: Bytes) -> (StateKey, Option<Bytes>) {
        let mut fields = None;
        if let (Some(_), Some((rest, length))) = (&self.options, entry.split_last_chunk()) {
            let range = rest.len() - u32::from_le_bytes(*length) as usize..rest.len();
            fields = (!range.is_empty()).then(|| entry.slice(range.clone()));
            entry.truncate(range.start);
        }
        (StateKey { keyspace: self.keyspace, key: entry }, fields)
    }

    /// Whether the entries have every field that `selection` reads.
    pub fn covers_selection(&self, Selection { filters, output }: &Selection) -> bool {
        let Some(IndexOptions::Include { stored_names, .. }) = self.options.as_deref() else { return false };
        let is_stored = |names: &[String]| stored_names.iter().any(|stored| names.starts_with(stored));
        let covers_filter = |path: &str| is_stored(&Vec::from_iter(path.split('.').map(str::to_owned)));
        let covers_output = match output {
            ScanOutput::Rows => false,
            ScanOutput::Fields(paths) => paths.iter().all(|names| is_stored(names)),
            ScanOutput::Count => true,
        };
        covers_output
            && filters.iter().all(|filter| covers_filter(&filter.path) || is_planted(PlantedBug::CoverEveryFilter))
    }

    /// Must precede the effect that adds the index to its table.
    pub fn create_options_effect(&self) -> Option<Effect> {
        let key = StateKey { keyspace: CATALOG, key: Bytes::from_static(INDEX_OPTIONS_KEY) };
        Some(create_effect(key, &(self.keyspace, self.options.as_ref()?)))
    }
}

impl Table {
    /// The fields of the schema that every row fits.
    pub fn get_declared_fields(&self) -> &[DeclaredField] {
        self.indexes.iter().filter(|index| index.is_ready()).find_map(Index::get_declared_fields).unwrap_or_default()
    }

    pub fn get_pending_schema(&self) -> Option<PendingSchema> {
        let index = self.indexes.iter().find(|index| index.is_schema() && !index.is_ready())?;
        let has_failed = matches!(index.status, IndexStatus::Failed(_));
        Some(PendingSchema { fields: index.get_declared_fields()?.to_vec(), has_failed })
    }
}

impl Catalog {
    /// The stored layout of a table has no options.
    pub(super) fn attach_index_options(&self, table: &mut Table) {
        for index in &mut table.indexes {
            index.options = self.extension.index_options.get(&index.keyspace).cloned();
        }
    }

    /// Forgets the options of the indexes of `old_table` that the catalog no longer has.
    pub(super) fn remove_index_options(&mut self, old_table: &Table) {
        let indexes = self.tables.get(&old_table.name).map_or(&[][..], |table| &table.indexes);
        for old_index in old_table.indexes.iter().filter(|index| index.options.is_some()) {
            if indexes.iter().all(|index| index.keyspace != old_index.keyspace) {
                Arc::make_mut(&mut self.extension.index_options).remove(&old_index.keyspace);
            }
        }
    }
}
