//! The Rust client of slotdb, a transactional database on object storage.
//!
//! [`Database`] is the entry point. It needs a Tokio runtime with I/O and timers enabled.

mod api;
#[cfg(feature = "json")]
pub mod json;
mod runtime;
mod value;

pub use api::subscriptions::SubscriptionStatus;
pub use api::{
    Conflicts, Count, CursorPage, Database, DuplicateGroup, IndexDefinition, IndexViolations, InsertReceipt,
    KeyVerdict, KeyedRun, Lookup, Page, Pages, ReadWriteTransaction, Scan, TransactionBuilder, Verdict, View, Watch,
    WatchItem, WatchOptions, WriteReport, create_deleted_range, create_field_updates, create_key_range,
};
pub use runtime::ConnectOptions;
#[cfg(feature = "host")]
pub use runtime::host;
pub use slotdb_client::{
    Acknowledgement, ClientError as Error, ClientLimits, RefusalReason, UnavailabilityCode, WriteId,
};
pub use slotdb_format::ids::{DatabaseId, IntentId, Position};
pub use slotdb_format::model::SUBSCRIPTION_TABLE;
pub use slotdb_format::model::{
    Allocation, Change, ChangeKind, ChangeSet, Check, Comparison, Condition, Conflict, Consistency, Decimal,
    DeclaredField, FailedCheck, FailureReason, FieldFilter, FieldType, IndexBuildInfo, IndexInfo, InvalidInput, Key,
    KeyPart, KeyRange, MutationResult, Outcome, PendingSchema, RetentionStatus, Route, Row, TableChange,
    TableChangeKind, TableChangeSet, TableInfo, TableOptions, Value,
};
pub use slotdb_format::time::Timestamp;
pub use slotdb_format::wire::{
    AccessCounts, Cause, ClientActivity, ClientUsage, ControlStatus, DenialCode, DurationHistogram, FlowStatus,
    JobStatistics, NodeControl, NodeRole, NodeStatistics, NodeStatus, RecentActivity, RowRef, StoreOperationStatistics,
    StoredSizes, WatchStatistics, WriteLimit, WriteStages, ZonalBucketStatus, ZonalNodeStatus,
};
pub use slotdb_format::{limits, model};
#[cfg(feature = "embedded")]
pub use slotdb_node::{Bucket, BucketOptions, NodeError, NodeHandle, NodeOptions, ZonalOptions};
pub use value::{decode_json, encode_json};

pub type Result<T, E = Error> = std::result::Result<T, E>;
