//! A prepared statement, and what the client has been told about it.
//!
//! It keeps only its syntax. Each execution is planned anew, so it reads a current snapshot, whose sample can give the
//! result other columns. Rows are sent only if every description that the client could decode them by is theirs.

use std::sync::{Mutex, MutexGuard};

use pgwire::api::Type;
use pgwire::api::results::FieldInfo;
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};

use crate::engine::ParsedStatement;
use crate::error::ErrorKind;

pub struct PreparedStatement {
    pub parsed: ParsedStatement,
    description: Mutex<Description>,
}

#[derive(Default)]
struct Description {
    /// `None` until the statement itself, and not just a portal, is described.
    parameter_types: Option<Vec<Type>>,
    /// Of the first description or execution.
    columns: Option<Vec<(String, Type)>>,
    /// A portal has been described with other columns.
    has_changed: bool,
}

impl PreparedStatement {
    pub fn new(parsed: ParsedStatement) -> Self {
        Self { parsed, description: Mutex::default() }
    }

    pub fn get_parameter_types(&self) -> Option<Vec<Type>> {
        self.lock_description().parameter_types.clone()
    }

    pub fn record_statement_description(&self, parameter_types: &[Type], columns: &[FieldInfo]) -> PgWireResult<()> {
        self.check_columns(columns)?;
        self.lock_description().parameter_types = Some(parameter_types.to_vec());
        Ok(())
    }

    /// A client that describes every portal, as libpq does, and never the statement, can follow a change.
    pub fn record_portal_description(&self, columns: &[FieldInfo]) -> PgWireResult<()> {
        let result = self.check_columns(columns);
        let mut description = self.lock_description();
        if description.parameter_types.is_some() {
            return result;
        }
        description.has_changed = result.is_err();
        Ok(())
    }

    /// Fails unless the statement has always had these columns.
    pub fn check_columns(&self, columns: &[FieldInfo]) -> PgWireResult<()> {
        let columns =
            Vec::from_iter(columns.iter().map(|column| (column.name().to_owned(), column.datatype().clone())));
        let mut description = self.lock_description();
        if !description.has_changed && *description.columns.get_or_insert_with(|| columns.clone()) == columns {
            return Ok(());
        }
        // By PostgreSQL's message and routine, drivers know to prepare the statement again.
        let error = ErrorKind::Unsupported.with_message("cached plan must not change result type");
        let mut error = ErrorInfo::from(PgWireError::from(error));
        error.routine = Some("RevalidateCachedQuery".to_owned());
        error.hint = Some("The statement's columns have changed since it was described; prepare it again.".to_owned());
        Err(PgWireError::UserError(Box::new(error)))
    }

    fn lock_description(&self) -> MutexGuard<'_, Description> {
        self.description.lock().expect("no holder panics")
    }
}
