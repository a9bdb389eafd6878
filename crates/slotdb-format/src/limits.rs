//! Limits on input. Clients check them before sending and nodes check them again.

use std::time::Duration;

/// The most slots that a leader may have started past its first unconfirmed one.
pub const MAX_WINDOW: u32 = 1024;
/// Encoded size of a row key.
pub const MAX_KEY_BYTES: usize = 2048;
pub const MAX_KEY_PARTS: usize = 16;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// Nesting depth of a JSON value.
pub const MAX_JSON_DEPTH: usize = 64;
/// Size of a table name, an index name or a field path.
pub const MAX_NAME_BYTES: usize = 128;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// An allocation counts once for each key.
pub const MAX_MUTATIONS: usize = 1000;
pub const MAX_ALLOCATIONS: usize = 16;
pub const MAX_ALLOCATION_RANGES: usize = 256;
/// The keys that one allocation passes because they are held with an expiry or are not adjacent to enough others.
/// A key, or a run of adjacent available keys, counts as its size plus 128 bytes.
pub const MAX_PASSED_KEY_BYTES: usize = 128 << 20;
pub const MAX_RANGE_DELETIONS: usize = 16;
/// The rows that all range deletions of one transaction remove.
pub const MAX_RANGE_DELETED_ROWS: usize = 10_000;
/// The keys of deleted and expired rows that one range deletion passes. A direct table keeps them for ever.
pub const MAX_RANGE_PASSED_KEYS: usize = 16 << 20;
pub const MAX_CHECKS: usize = 10_000;
/// Encoded size of one intent, and of the rows that it writes.
pub const MAX_INTENT_BYTES: usize = 8 << 20;
/// Encoded size of the unfolded rows that a client holds, and so may attach to one request.
pub const MAX_UNFOLDED_BYTES: usize = 16 << 20;
/// How far a writer's sequence number may be past its lowest unsettled one. It bounds the writer's record.
pub const MAX_UNSETTLED_INTENTS: u64 = 1 << 20;
/// A writer's unconfirmed verdicts are retained for at least this much log time after its last entry.
pub const VERDICT_RETENTION_MS: u64 = 24 * 3_600_000;
/// Size of a writer's unconfirmed verdicts other than `Committed`. Past it the oldest are discarded.
pub const MAX_RETAINED_FAILURE_BYTES: usize = 64 << 20;
/// Rows in one page of a scan, and keys in one get.
pub const MAX_PAGE_ROWS: usize = 10_000;
/// A page of a scan ends with the row that takes it past this size.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// Filters of one scan.
pub const MAX_SCAN_FILTERS: usize = 32;
/// Fields that one scan selects.
pub const MAX_SCAN_FIELDS: usize = 256;
/// The operands of all filters of one scan.
pub const MAX_SCAN_OPERAND_BYTES: usize = 64 << 10;
/// Parts into which one request splits a range.
pub const MAX_SPLIT_PARTS: usize = 256;
/// Ranges in one watch.
pub const MAX_WATCH_RANGES: usize = 64;
/// A read of changes returns empty after this long, and a client asks for the progress of its open watches this often.
pub const MAX_WATCH_WAIT: Duration = Duration::from_secs(1);
/// How long a request may take unless the caller sets a timeout.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node closes a connection whose handshake takes longer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A working leader folds every inbox object within this time.
pub const MAX_FOLD_AGE: Duration = Duration::from_secs(1);
/// One message on a connection.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The rows that one get returns.
pub const MAX_GET_BYTES: usize = 16 << 20;
/// JSON that one transaction evaluates: each row once for its field checks and updates, and its old and
/// new value if it is indexed. The fields that its checks compare have the same limit.
pub const MAX_EVALUATED_BYTES: usize = 32 << 20;
/// Stored values that one transaction reads: those whose fields it checks or updates, whose expiry it
/// sets, or whose index entries it replaces.
pub const MAX_READ_ROW_BYTES: usize = 48 << 20;
/// 100 years.
pub const MAX_TTL_MS: u64 = 100 * 365 * 86_400_000;
pub const MAX_TABLES: usize = 1024;
pub const MAX_INDEXES_PER_TABLE: usize = 16;
pub const MAX_INDEX_PATHS: usize = 8;
pub const MAX_INCLUDED_PATHS: usize = 16;
/// Of the JSON of a row's indexed and included fields. An index entry includes none above it.
pub const MAX_INCLUDED_BYTES: usize = 1024;
pub const MAX_DECLARED_FIELDS: usize = 256;
pub const MAX_DECIMAL_SCALE: u8 = 18;
pub const MAX_DECIMAL_DIGITS: u8 = 28;
