//! The data model that applications see: keys, values, transactions, verdicts and queries.

mod consistency;
mod decimal;
mod declared_fields;
mod error;
mod index_entry;
mod index_key;
mod insert;
mod intent;
pub mod json;
mod key;
mod mirror;
mod pinned_name;
mod query;
mod retention;
mod selection;
mod subscription;
mod transaction;
mod validation;
mod value;
mod verdict;
mod watch;

pub use consistency::{Consistency, OwnInserts, ReadRules, Recency};
pub use decimal::Decimal;
pub use declared_fields::{DeclaredField, FieldType, PendingSchema, check_declared_fields, field_map};
pub use error::InvalidInput;
pub use index_entry::encode_entry_value;
pub use index_key::{encode_document_entry_key, encode_entry_key};
pub use insert::Insert;
pub use intent::{Intent, Operation, RecoverableRow, Route, Submission, TableOptions};
pub use key::split_parts;
pub use key::{Key, KeyPart, KeyPartRef, KeyRange};
pub use mirror::{MirrorMode, MirrorSetting, MirrorStatus, PrimaryStatus};
pub use query::{
    Change, ChangeKind, ChangeSet, Conflict, IndexBuildInfo, IndexInfo, Query, QueryResult, ReadRequest, ReadResponse,
    ReadTimeouts, TableInfo, WrittenHead,
};
pub use retention::{DEFAULT_HISTORY_RETENTION_MS, RetentionStatus};
pub use selection::{FieldFilter, RowSelector, ScanOutput, SelectedValue, Selection, select_fields};
pub use subscription::{SUBSCRIPTION_TABLE, parse_acknowledged_position};
pub use transaction::{
    Allocation, Check, Comparison, Condition, FieldUpdate, Mutation, MutationKind, MutationResult, RangeDeletion,
    Transaction,
};
pub use value::{Row, Value};
pub use verdict::{FailedCheck, FailureReason, Outcome, Verdict};
pub use watch::{TableChange, TableChangeKind, TableChangeSet, WatchQuery};

/// The name of a table or an index.
pub type Name = std::sync::Arc<str>;
