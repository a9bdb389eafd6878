//! The tables that the recorder creates and the reference model assumes.
//!
//! Every value is a JSON object whose `tag` field identifies the request that wrote it.

use slotdb::Value;

/// Accepts the direct path.
pub const ORDERS: &str = "orders";
pub const SEATS: &str = "seats";
pub const COUNTERS: &str = "counters";
pub const ACCOUNTS: &str = "accounts";
pub const USERS: &str = "users";
/// Spans many blocks of a checkpoint, is overwritten throughout, and gets new indexes during the run.
pub const DOCUMENTS: &str = "documents";
/// The keys that allocations in `HOLDS` take.
pub const POOL: &str = "pool";
pub const HOLDS: &str = "holds";
pub const TABLES: [&str; 8] = [ORDERS, SEATS, COUNTERS, ACCOUNTS, USERS, DOCUMENTS, POOL, HOLDS];
/// What a watch of several tables covers.
pub const FEED_TABLES: [&str; 5] = [SEATS, COUNTERS, ACCOUNTS, USERS, HOLDS];

/// Has a row for each applied transaction of an overload wave or on the pool. It is not in `TABLES`, since nothing watches it.
pub const RECEIPTS: &str = "receipts";

/// A direct table that is dropped and created again, so the model does not have it.
pub const DRAFTS: &str = "drafts";

pub const TAG_FIELD: &str = "tag";
/// The integer field of every index, and the name of the indexes of `ORDERS` and `USERS`. It is unique in `USERS`.
pub const INDEXED_FIELD: &str = "reference";

pub fn parse_value(value: &Value) -> serde_json::Value {
    serde_json::from_slice(value.as_bytes()).unwrap_or_default()
}

pub fn get_integer(value: &Value, field: &str) -> Option<i64> {
    parse_value(value)[field].as_i64()
}
