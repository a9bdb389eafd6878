//! Schemas.

use slotdb_format::model::json::Document;
use slotdb_format::model::{Operation, check_declared_fields};

use super::Database;
use super::polling::PollTimer;
use crate::{Consistency, DeclaredField, Error, InvalidInput, KeyRange, Result, Scan};

const MAX_LISTED_ROWS: usize = 5;

impl Database {
    /// Replaces the schema of `table`, and waits until its existing rows are checked. No fields remove the schema.
    ///
    /// From the call on, a write that does not fit is invalid. If an existing row does not fit, the error lists the
    /// first such rows, and the earlier schema stays. If the wait fails or is dropped, the check continues, and the same
    /// call waits again; a failed wait is [`Error::OutcomeUnknown`].
    pub async fn set_schema(&self, table: &str, fields: impl IntoIterator<Item = DeclaredField>) -> Result<()> {
        let fields = Vec::from_iter(fields);
        let operation = Operation::SetSchema { table: table.into(), fields: fields.clone() };
        operation.validate()?;
        self.require_cluster_version("a schema").await?;
        let intent_id = self.commit_schema_change(operation).await?.intent_id;
        let convert_error = |error| Error::OutcomeUnknown {
            intent_id: intent_id.into(),
            cause: format!("the schema is being checked, but the wait failed; set it again to wait ({error})"),
        };
        let (database, mut timer) = (self.with_consistency(Consistency::Local), PollTimer::default());
        loop {
            let info =
                database.list_tables().await.map_err(convert_error)?.into_iter().find(|info| *info.name == *table);
            if info.as_ref().is_some_and(|info| info.declared_fields == fields) {
                return Ok(());
            }
            let message = match info.and_then(|info| info.pending_schema).filter(|pending| pending.fields == fields) {
                None => format!("table {table:?} was dropped, or got another schema, during the check of its rows"),
                Some(pending) if pending.has_failed => {
                    let detail = match self.list_misfits(table, &fields).await {
                        Ok(problems) => problems.iter().map(|problem| format!("; {problem}")).collect(),
                        Err(error) => format!("; the scan for those rows failed: {error}"),
                    };
                    format!(
                        "the schema of table {table:?} is unchanged, because some rows do not fit the new one{detail}"
                    )
                }
                Some(_) => {
                    timer.wait_for_next_poll().await;
                    continue;
                }
            };
            return Err(InvalidInput(message).into());
        }
    }

    async fn list_misfits(&self, table: &str, fields: &[DeclaredField]) -> Result<Vec<InvalidInput>> {
        let (mut pages, mut problems) = (self.scan_incrementally(Scan::new(table, KeyRange::all())), Vec::new());
        while problems.len() < MAX_LISTED_ROWS
            && let Some(page) = pages.next_page().await?
        {
            let results = page
                .rows
                .iter()
                .map(|row| check_declared_fields(fields, row.key.as_bytes(), &mut Document::new(&row.value)));
            problems.extend(results.filter_map(Result::err).take(MAX_LISTED_ROWS - problems.len()));
        }
        Ok(problems)
    }
}
