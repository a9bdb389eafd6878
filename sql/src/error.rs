//! Errors with the SQLSTATE by which PostgreSQL clients classify them.

use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use pgwire::error::{ErrorInfo, PgWireError};
use slotdb::RefusalReason;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    Unavailable,
    Protocol,
    Unsupported,
    Data,
    ReadOnly,
    ActiveTransaction,
    NoTransaction,
    FailedTransaction,
    Authentication,
    Permission,
    Syntax,
    Planning,
    UndefinedColumn,
    OutOfMemory,
    TooManyConnections,
    TooComplex,
    Cancelled,
    NotRetained,
}

impl ErrorKind {
    fn get_sqlstate(self) -> &'static str {
        match self {
            Self::Unavailable => "58000",
            Self::Protocol => "08P01",
            Self::Unsupported => "0A000",
            Self::Data => "22000",
            Self::ReadOnly => "25006",
            Self::ActiveTransaction => "25001",
            Self::NoTransaction => "25P01",
            Self::FailedTransaction => "25P02",
            Self::Authentication => "28000",
            Self::Permission => "42501",
            Self::Syntax => "42601",
            Self::Planning => "42000",
            Self::UndefinedColumn => "42703",
            Self::OutOfMemory => "53200",
            Self::TooManyConnections => "53300",
            Self::TooComplex => "54001",
            Self::Cancelled => "57014",
            Self::NotRetained => "72000",
        }
    }

    pub fn with_message(self, message: impl Into<String>) -> SqlError {
        SqlError { kind: self, message: message.into() }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct SqlError {
    pub kind: ErrorKind,
    message: String,
}

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

impl From<slotdb::Error> for SqlError {
    fn from(error: slotdb::Error) -> Self {
        let kind = match error {
            slotdb::Error::InvalidInput(_) => ErrorKind::Data,
            slotdb::Error::Refused(RefusalReason::PermissionDenied(_)) => ErrorKind::Permission,
            slotdb::Error::Refused(RefusalReason::NotRetained { .. }) => ErrorKind::NotRetained,
            _ => ErrorKind::Unavailable,
        };
        kind.with_message(error.to_string())
    }
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> Self {
        ErrorKind::Syntax.with_message(error.to_string())
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> Self {
        let root = error.find_root();
        let message = root.strip_backtrace();
        match root {
            DataFusionError::External(cause) if let Some(error) = cause.downcast_ref::<Self>() => error.clone(),
            DataFusionError::SchemaError(cause, _) if matches!(**cause, SchemaError::FieldNotFound { .. }) => {
                let hint = "Only sampled fields are columns; _value->>'name' reads any field";
                ErrorKind::UndefinedColumn.with_message(format!("{message} {hint}"))
            }
            DataFusionError::ResourcesExhausted(_) => {
                ErrorKind::OutOfMemory.with_message(format!("the running queries exceed --memory-limit-mib. {message}"))
            }
            DataFusionError::Plan(_) | DataFusionError::SchemaError(..) => ErrorKind::Planning.with_message(message),
            DataFusionError::NotImplemented(cause) => ErrorKind::Unsupported.with_message(cause),
            _ => ErrorKind::Data.with_message(message),
        }
    }
}

impl From<SqlError> for DataFusionError {
    fn from(error: SqlError) -> Self {
        Self::External(Box::new(error))
    }
}

impl From<SqlError> for PgWireError {
    fn from(SqlError { kind, message }: SqlError) -> Self {
        // A zero byte would end the protocol's string early.
        let message = message.replace('\0', "\\0");
        Self::UserError(Box::new(ErrorInfo::new("ERROR".to_owned(), kind.get_sqlstate().to_owned(), message)))
    }
}
