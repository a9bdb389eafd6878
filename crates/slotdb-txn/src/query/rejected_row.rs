//! Finds the row that a rejection shows.
//!
//! It is the snapshot's live row, if that was written before the verdict. At the verdict's position
//! this is the committed row that the check saw. A later snapshot gives the same row or none.
//! A row whose value is lost is omitted.

use slotdb_format::block::Record;
use slotdb_format::log::{StateKey, StoredVerdict};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::model::{Row, Verdict};
use slotdb_lsm::LoadError;

use crate::Snapshot;

impl Snapshot {
    /// `verdict` with its row. The snapshot's position is at least the verdict's.
    pub async fn complete_verdict(&self, verdict: &StoredVerdict) -> Result<Verdict, LoadError> {
        let Some(key) = self.create_rejected_key(verdict) else { return Ok(verdict.to_verdict(None)) };
        let record = self.get_record(&key).await?;
        Ok(verdict.to_verdict(self.select_rejected_row(verdict, key, record)))
    }

    /// The row of [`Self::complete_verdict`], or `None` if no memory layer has its key and its value.
    pub fn find_rejected_row_in_memory(&self, verdict: &StoredVerdict) -> Option<Option<Row>> {
        let key = self.create_rejected_key(verdict)?;
        let record = self.get_from_memory(&key)?.map(Record::into_inline).transpose().ok()?;
        Some(self.select_rejected_row(verdict, key, record))
    }

    fn create_rejected_key(&self, verdict: &StoredVerdict) -> Option<StateKey> {
        let rejection = verdict.outcome.find_rejection_with_row()?;
        Some(self.catalog.get_table(&rejection.table).ok()?.create_row_key(&rejection.key))
    }

    fn select_rejected_row(&self, verdict: &StoredVerdict, key: StateKey, record: Option<Record>) -> Option<Row> {
        let row = record.filter(|record| record.version < verdict.position)?.into_row(key.key, self.time);
        row.filter(|row| !is_lost_value(&row.value))
    }
}
