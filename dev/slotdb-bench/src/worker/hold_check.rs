//! A further check for each hold, on a table that does not change during the run.
//!
//! The check always passes, so the history checker need not know of it: a rejection for it shows as a wrong verdict.

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;
use slotdb_format::model::{
    Check, Comparison, Condition, KeyRange, Mutation, MutationKind, Name, Operation, TableOptions, Transaction,
};

use super::Session;
use crate::workload::{Hold, Order};

const TRANSACTION_BYTES: usize = 1 << 20;
const CONCURRENT_TRANSACTION_COUNT: usize = 8;
/// Longer than any run.
const TTL_MS: u64 = 7 * 24 * 3_600_000;
const RANGE_ROW_COUNT: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum HoldCheck {
    /// A field of one of 100 rows of 12 kB.
    EventRow,
    /// A field of one of 300,000 rows of 1 kB. Pass `-- --cache-mib 64` to the nodes.
    UncachedRow,
    /// That 100 rows with a time to live are unchanged since the worker's last answer.
    TtlRange,
}

impl HoldCheck {
    /// The number of rows, and the size of each.
    fn get_table_size(self) -> (u32, u32) {
        match self {
            Self::EventRow => (100, 12_000),
            Self::UncachedRow => (300_000, 1000),
            Self::TtlRange => (100 * RANGE_ROW_COUNT, 100),
        }
    }

    pub async fn load_rows(self, session: &Session, table: Name) -> anyhow::Result<()> {
        session.execute_setup(Operation::CreateTable { name: table.clone(), options: TableOptions::default() }).await?;
        let (row_count, row_bytes) = self.get_table_size();
        let create_put = |key: u32| {
            // The first half of an order's body is random.
            let body = Order::new(key.into(), row_bytes * 3 / 2).generate_body();
            let value = serde_json::json!({"notes": BASE64_STANDARD.encode(&body[..body.len() / 2]), "open": true});
            let kind = MutationKind::Put { value: value.into(), ttl_ms: (self == Self::TtlRange).then_some(TTL_MS) };
            Mutation { table: table.clone(), key: key.into(), kind }
        };
        let group_length = (TRANSACTION_BYTES / row_bytes as usize).min(slotdb_format::limits::MAX_MUTATIONS);
        let commit_group = |first_key| {
            let mutations = (first_key..row_count).take(group_length).map(create_put).collect();
            session.execute_setup(Operation::Transaction(Transaction { mutations, ..Default::default() }))
        };
        let groups = futures::stream::iter((0..row_count).step_by(group_length));
        groups.map(commit_group).buffer_unordered(CONCURRENT_TRANSACTION_COUNT).try_collect().await
    }

    /// `None` for a range before the worker's first answer, when `seen_position` is 0.
    pub fn create_check(self, table: Name, hold: Hold, seen_position: Position) -> Option<Check> {
        let key = hold.cart_id as u32 % self.get_table_size().0;
        if self == Self::TtlRange {
            let range = KeyRange::between(key, key + RANGE_ROW_COUNT);
            let check = Check::RangeUnchanged { table, index: None, range, position: seen_position };
            return (seen_position > Position(0)).then_some(check);
        }
        let condition =
            Condition::Field { path: "open".to_owned(), comparison: Comparison::Equal, operand: "true".into() };
        Some(Check::Row { table, key: key.into(), condition })
    }
}
