//! The workload's tables and indexes.

use slotdb_client::Request;
use slotdb_format::model::{Consistency, KeyRange, MutationKind, Operation, TableOptions};

use super::operations::{create_mutation, create_read, create_scan, create_transaction, create_value, create_write};

/// `(event, seat)` to `{"cart", "paid"}`. A hold expires.
pub const SEATS: &str = "seats";
/// The direct table: order id to `{"cart", "paid"}`.
pub const ORDERS: &str = "orders";
/// Account to `{"balance"}`.
pub const ACCOUNTS: &str = "accounts";
/// Event to `{"count"}`, between a floor and a ceiling.
pub const COUNTERS: &str = "counters";
/// Badge to `{"owner"}`, with a unique index on the owner.
pub const BADGES: &str = "badges";
/// `(room, booking id)` to `{"room"}`, with an index on the room.
pub const BOOKINGS: &str = "bookings";
const TABLES: [&str; 6] = [SEATS, ORDERS, ACCOUNTS, COUNTERS, BADGES, BOOKINGS];

/// Each index is named after its field: the table, the field and whether it is unique.
const INITIAL_INDEXES: [(&str, &str, bool); 2] = [(BADGES, "owner", true), (BOOKINGS, "room", false)];
/// Built at a random time on tables that have rows.
pub const LIVE_INDEXES: [(&str, &str, bool); 2] = [(SEATS, "cart", false), (ORDERS, "cart", false)];

pub const ACCOUNT_COUNT: i64 = 4;
pub const INITIAL_BALANCE: i64 = 100;
pub const ROOM_CAPACITY: usize = 2;

/// Idempotent, so every client runs it.
pub fn create_schema() -> Vec<Request> {
    let tables = TABLES
        .map(|name| Operation::CreateTable { name: name.into(), options: TableOptions { direct: name == ORDERS } });
    let accounts = (0..ACCOUNT_COUNT).map(|account| {
        let value = create_value([("balance", INITIAL_BALANCE as f64)]);
        create_mutation(ACCOUNTS, account, MutationKind::Create { value, ttl_ms: None })
    });
    let indexes = INITIAL_INDEXES.map(create_index);
    tables
        .map(create_write)
        .into_iter()
        .chain(indexes)
        .chain([create_transaction(Vec::new(), accounts.collect())])
        .collect()
}

pub fn create_live_indexes() -> [Request; 2] {
    LIVE_INDEXES.map(create_index)
}

/// Strong reads of every table and index.
pub fn list_full_scans() -> Vec<Request> {
    let indexes = INITIAL_INDEXES.into_iter().chain(LIVE_INDEXES).map(|(table, path, _)| (table, Some(path)));
    let sources = TABLES.into_iter().map(|table| (table, None)).chain(indexes);
    sources.map(|(table, index)| create_read(create_scan(table, index, KeyRange::all()), Consistency::Strong)).collect()
}

fn create_index((table, path, is_unique): (&str, &str, bool)) -> Request {
    create_write(Operation::CreateIndex {
        table: table.into(),
        name: path.into(),
        paths: vec![path.to_owned()],
        is_unique,
    })
}
