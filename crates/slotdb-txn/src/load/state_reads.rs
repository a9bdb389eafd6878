//! Reads of the committed state that record what they lack in a [`Loader`].

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_lsm::{Run, ScanRequest};

use super::{Deferred, Loader, ValueNeed};
use crate::StateView;

impl StateView {
    /// Unless `need` applies, the record may lack its value.
    pub(crate) fn get_record(
        &self,
        key: &StateKey,
        need: ValueNeed,
        loader: &mut Loader<'_>,
    ) -> Result<Option<Record>, Deferred> {
        match self.head.get_shared_from_memory(key) {
            Some(record) => loader.resolve_record(self, key, record, need),
            None => loader.get_row(self, key, need),
        }
    }

    /// `request` is a forward scan to the end of its keyspace. A page of a replaced checkpoint is merged with the
    /// retired layers, because a load that is slower than the checkpoint interval never reads the current one.
    pub(crate) fn scan_records(&self, request: &ScanRequest, loader: &mut Loader<'_>) -> Result<Run, Deferred> {
        let (stored, stored_position) = loader.scan(self, request.keyspace, &request.range.start, request.limit)?;
        let retired_layers =
            self.retired_layers.iter().rev().take_while(|sealed| sealed.cursor.head.position > stored_position);
        let layers = self.head.get_visible_layers().iter().chain(retired_layers.map(|sealed| &sealed.layer));
        let written = layers.clone().try_fold(Run::default(), |newer, layer| {
            let older = layer.scan(&newer.narrow_request(request), self.head.position);
            let mut run = newer.merge(older.map_err(|_| loader.request_sort(layers.clone(), request.keyspace))?);
            run.truncate(request.limit);
            Ok(run)
        })?;
        Ok(written.merge(stored))
    }

    /// A key in `range` that was written after `position` and after the history start.
    /// Adds the rows and leaves that it examines to `step_count`.
    pub(crate) fn find_change(
        &self,
        (keyspace, range): (KeyspaceId, &KeyRange),
        position: Position,
        step_count: &mut usize,
        loader: &mut Loader<'_>,
    ) -> Result<Option<Bytes>, Deferred> {
        let sealed_layers = self.retired_layers.iter().chain(&self.sealed_layers);
        let newer_layers = sealed_layers.filter(|sealed| sealed.cursor.head.position > position);
        let layers = newer_layers.map(|sealed| &sealed.layer).chain([self.get_unsealed_layer()]);
        let mut results = layers.clone().map(|layer| layer.find_change(keyspace, range, position, step_count));
        results.find_map(Result::transpose).transpose().map_err(|_| loader.request_sort(layers, keyspace))
    }
}
