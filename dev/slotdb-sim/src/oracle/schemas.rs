//! Schemas. How long the check of existing rows takes is the product's choice, so the model follows the logged catalog,
//! and requires that its schemas are right.

use slotdb_format::log::Effect;
use slotdb_format::model::{DeclaredField, FieldType, KeyRange, Name, Row};
use slotdb_txn::Catalog;

use super::tables::Tables;
use super::{CheckResult, parse_document, require};

#[derive(Clone, Debug, Default)]
pub struct Schemas {
    catalog: Catalog,
    /// The fields that a write must fit, of each table that has any.
    enforced_fields: Vec<(Name, Vec<DeclaredField>)>,
    /// What the current entry has asked for.
    pub requested: Option<(Name, Vec<DeclaredField>)>,
}

impl Schemas {
    pub fn admits_row(&self, table: &Name, row: &Row) -> bool {
        self.enforced_fields.iter().all(|(name, fields)| name != table || fits_fields(row, fields))
    }

    /// Call it after the model has applied the entry with `effects`.
    pub fn apply_effects(&mut self, effects: &[Effect], tables: &Tables) -> CheckResult {
        if self.requested.is_none() && !effects.iter().any(|effect| Catalog::is_stored_in(effect.key.keyspace)) {
            return Ok(());
        }
        effects.iter().for_each(|effect| self.catalog.apply_effect(effect));
        let (position, requested) = (tables.get_position(), self.requested.take());
        self.enforced_fields.clear();
        for table in self.catalog.list_tables() {
            let fits_every_row = |fields: &[DeclaredField]| {
                let list_rows =
                    || tables.scan_rows(&table.name, None, &KeyRange::all(), position, &[]).unwrap_or_default();
                fields.is_empty() || list_rows().iter().all(|row| fits_fields(row, fields))
            };
            require!(
                fits_every_row(&table.declared_fields),
                VerdictAgreement,
                "a row does not fit {table:?} at {position}"
            );
            if let Some((_, fields)) = requested.as_ref().filter(|(name, _)| *name == table.name) {
                let is_right = match &table.pending_schema {
                    Some(pending) => pending.fields == *fields && !(pending.has_failed && fits_every_row(fields)),
                    None => table.declared_fields == *fields,
                };
                require!(is_right, VerdictAgreement, "setting {fields:?} at {position} gives {table:?}");
            }
            let pending = table.pending_schema.filter(|pending| !pending.has_failed).map(|pending| pending.fields);
            let fields = [table.declared_fields, pending.unwrap_or_default()].concat();
            self.enforced_fields.extend((!fields.is_empty()).then_some((table.name, fields)));
        }
        Ok(())
    }
}

/// The workload declares only integers and numbers.
fn fits_fields(row: &Row, fields: &[DeclaredField]) -> bool {
    fields.iter().all(|field| match parse_document(&row.value).get(&field.path) {
        Some(number) => field.field_type != FieldType::Integer || number.fract() == 0.0,
        None => !field.is_required,
    })
}
