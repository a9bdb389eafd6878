//! The benchmark's tables and writes. A worker and the checker derive the same operation from a [`Write`].

use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;
use slotdb_format::model::{
    Check, Comparison, Condition, Insert, Key, KeyPartRef, Mutation, MutationKind, Name, Operation, Transaction, Value,
};

use super::BestAvailable;
use crate::workload::{Hold, Order, OrderFormat};

pub const ACCOUNT_COUNT: u32 = 200;
pub const OPENING_BALANCE: i64 = 100;
/// The integer field of an account and of the admission counter.
pub const BALANCE_FIELD: &str = "balance";
/// One order or hold in this many is sent again, and one order in this many is looked up and duplicated.
const WRITES_PER_CONSTRAINT_PROBE: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Orders,
    Seats,
    Counters,
    Accounts,
    /// The orders by `customer_id`.
    CustomerIndex,
    /// The orders by `reference`, which is unique.
    ReferenceIndex,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Orders, Self::Seats, Self::Counters, Self::Accounts];
    /// `--order-indexes N` creates the first N.
    pub const INDEXES: [Self; 2] = [Self::CustomerIndex, Self::ReferenceIndex];

    /// The name of an index, which is also its field. `None` for a table.
    #[inline]
    pub fn get_index_name(self) -> Option<&'static str> {
        match self {
            Self::CustomerIndex => Some("customer_id"),
            Self::ReferenceIndex => Some("reference"),
            _ => None,
        }
    }

    /// Whether it is the table of orders or one of its indexes.
    pub fn has_orders(self) -> bool {
        self == Self::Orders || Self::INDEXES.contains(&self)
    }

    /// The key that orders the row with `row_key`. An index has the key of a JSON order, and no other.
    pub fn create_sort_key(self, row_key: &Key) -> Key {
        match (self, self.get_index_name().and_then(|_| Order::from_key(row_key))) {
            (Self::CustomerIndex, Some(order)) => (order.get_customer_id(), order.id.to_be_bytes().as_slice()).into(),
            (Self::ReferenceIndex, Some(order)) => order.format_reference().into(),
            _ => row_key.clone(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct TableNames([Name; 5]);

impl TableNames {
    pub fn new(prefix: &str) -> Self {
        Self(["orders", "seats", "counters", "accounts", "stadium"].map(|name| format!("{prefix}_{name}").into()))
    }

    /// For an index, the name of its table.
    pub fn get_name(&self, table: Table) -> Name {
        self.0[if table.has_orders() { Table::Orders } else { table } as usize].clone()
    }

    /// The pool of `Seats`. It does not change during the load, so it is not one of the checked tables.
    pub fn get_pool_name(&self) -> Name {
        self.0[Table::ALL.len()].clone()
    }

    pub fn find_table(&self, name: &str) -> Option<Table> {
        Table::ALL.into_iter().find(|&table| &*self.0[table as usize] == name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Order(Order),
    /// A large row of a background import.
    Import(Order),
    Hold {
        hold: Hold,
        ttl_ms: Option<u32>,
        has_idempotency_key: bool,
    },
    /// Gives the seats a new expiry, or none to confirm the sale, if the cart still holds them.
    Renew {
        hold: Hold,
        ttl_ms: Option<u32>,
    },
    /// Frees the seats if the cart still holds them.
    Release(Hold),
    /// Adds to the admission counter, whose floor is 0.
    Admit {
        delta: i64,
    },
    OpenAccounts,
    /// Moves money with two increments; no balance may fall below 0.
    Transfer {
        accounts: [u32; 2],
        amount: i64,
    },
    /// Moves money by writing both balances, if both rows still have the versions that were read.
    SetBalances {
        accounts: [u32; 2],
        versions: [Position; 2],
        balances: [i32; 2],
    },
    BestAvailable(BestAvailable),
    /// Removes the seats' expiry and creates the order, if the cart still holds them.
    Confirm {
        hold: Hold,
        order: Order,
    },
    /// Creates consecutive orders of `--stored-rows`.
    StoredOrders {
        format: OrderFormat,
        first_index: u64,
        count: u32,
    },
}

impl Write {
    /// Whether it only creates orders.
    pub fn is_insert(&self) -> bool {
        matches!(self, Self::Order(_) | Self::Import(_) | Self::StoredOrders { .. })
    }

    /// The seats that it names.
    pub fn get_hold(&self) -> Option<Hold> {
        match *self {
            Self::Hold { hold, .. } | Self::Renew { hold, .. } | Self::Release(hold) | Self::Confirm { hold, .. } => {
                Some(hold)
            }
            _ => None,
        }
    }

    /// Whether its worker goes on to test the idempotency key and the indexes. No other order depends on an earlier write.
    pub fn is_probed(&self) -> bool {
        match self {
            Self::Order(order) => (order.id as u64).is_multiple_of(WRITES_PER_CONSTRAINT_PROBE),
            Self::Hold { hold, .. } => hold.cart_id.is_multiple_of(WRITES_PER_CONSTRAINT_PROBE),
            _ => false,
        }
    }

    /// The number from which the idempotency key is made, if the write has one.
    pub fn get_idempotency_key(&self) -> Option<u64> {
        match self {
            Self::Hold { hold, has_idempotency_key: true, .. } => Some(hold.cart_id),
            Self::BestAvailable(request) if request.has_idempotency_key => Some(request.cart_id),
            Self::Order(order) if order.has_idempotency_key => Some((order.id ^ (order.id >> 64)) as u64),
            _ => None,
        }
    }

    pub fn to_operation(self, tables: &TableNames) -> Operation {
        let idempotency_key =
            self.get_idempotency_key().map(|number| format!("{}-{number:x}", tables.get_name(Table::Seats)));
        let mut transaction = Transaction { idempotency_key, ..Default::default() };
        let mut add_mutation = |table, key, condition: Option<Condition>, kind| {
            let table: Name = tables.get_name(table);
            let check =
                condition.map(|condition| Check::Row { table: table.clone(), key: Key::clone(&key), condition });
            transaction.checks.extend(check);
            transaction.mutations.push(Mutation { table, key, kind });
        };
        match self {
            Self::Order(order) if order.has_idempotency_key => {
                add_mutation(Table::Orders, order.get_key(), None, order.to_creation());
            }
            Self::StoredOrders { format, first_index, count } => {
                for order in
                    (first_index..first_index + u64::from(count)).map(|index| format.create_stored_order(index))
                {
                    add_mutation(Table::Orders, order.get_key(), None, order.to_creation());
                }
            }
            Self::Order(order) | Self::Import(order) => {
                let (key, value) = (order.get_key(), order.to_value());
                return Operation::Insert(Insert { table: tables.get_name(Table::Orders), table_id: None, key, value });
            }
            Self::Hold { hold, ttl_ms, .. } => {
                let value = encode_cart(hold.cart_id);
                for key in hold.iter_keys() {
                    let kind = MutationKind::Create { value: value.clone(), ttl_ms: ttl_ms.map(u64::from) };
                    add_mutation(Table::Seats, key, None, kind);
                }
            }
            Self::BestAvailable(request) => {
                let allocation = request.to_allocation(tables.get_pool_name(), encode_cart(request.cart_id));
                add_mutation(Table::Seats, Key::default(), None, MutationKind::Allocate(Box::new(allocation)));
            }
            Self::Renew { hold, .. } | Self::Release(hold) | Self::Confirm { hold, .. } => {
                let kind = match self {
                    Self::Renew { ttl_ms, .. } => MutationKind::SetExpiry { ttl_ms: ttl_ms.map(u64::from) },
                    Self::Confirm { .. } => MutationKind::SetExpiry { ttl_ms: None },
                    _ => MutationKind::Delete,
                };
                let operand = format!(r#""{:x}""#, hold.cart_id).into();
                let condition = Condition::Field { path: "cart".to_owned(), comparison: Comparison::Equal, operand };
                for key in hold.iter_keys() {
                    add_mutation(Table::Seats, key, Some(condition.clone()), kind.clone());
                }
                if let Self::Confirm { order, .. } = self {
                    add_mutation(Table::Orders, order.get_key(), None, order.to_creation());
                }
            }
            Self::Admit { delta } => add_mutation(Table::Counters, "admission".into(), None, create_increment(delta)),
            Self::OpenAccounts => {
                for account in 0..ACCOUNT_COUNT {
                    let kind = MutationKind::Create { value: encode_balance(OPENING_BALANCE), ttl_ms: None };
                    add_mutation(Table::Accounts, account.into(), None, kind);
                }
            }
            Self::Transfer { accounts, amount } => {
                for (account, delta) in accounts.into_iter().zip([-amount, amount]) {
                    add_mutation(Table::Accounts, account.into(), None, create_increment(delta));
                }
            }
            Self::SetBalances { accounts, versions, balances } => {
                for ((account, version), balance) in accounts.into_iter().zip(versions).zip(balances) {
                    let kind = MutationKind::Put { value: encode_balance(balance.into()), ttl_ms: None };
                    add_mutation(Table::Accounts, account.into(), Some(Condition::Version(version)), kind);
                }
            }
        }
        Operation::Transaction(transaction)
    }
}

impl Order {
    pub(crate) fn get_key(&self) -> Key {
        self.id.to_be_bytes().as_slice().into()
    }

    /// An order with the id of `key`, and so with its indexed fields.
    fn from_key(key: &Key) -> Option<Self> {
        let KeyPartRef::Bytes(id) = key.decode_parts().next()?.ok()? else { return None };
        Some(Self::new(u128::from_be_bytes(id.as_ref().try_into().ok()?), 0))
    }

    fn to_value(self) -> Value {
        if self.is_json { Value::Json(self.generate_body()) } else { Value::Bytes(self.generate_body()) }
    }

    fn to_creation(self) -> MutationKind {
        MutationKind::Create { value: self.to_value(), ttl_ms: None }
    }
}

impl Hold {
    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.seats.get_numbers().map(|seat| (self.seats.event_id, self.seats.row, seat).into())
    }
}

fn create_increment(delta: i64) -> MutationKind {
    MutationKind::Increment { path: BALANCE_FIELD.to_owned(), delta, floor: Some(0), ceiling: None }
}

fn encode_cart(cart_id: u64) -> Value {
    Value::Json(format!(r#"{{"cart":"{cart_id:x}"}}"#).into())
}

fn encode_balance(balance: i64) -> Value {
    serde_json::json!({ BALANCE_FIELD: balance }).into()
}

pub fn parse_integer_field(json: &[u8], field: &str) -> Option<i64> {
    serde_json::from_slice::<serde_json::Value>(json).ok()?.get(field)?.as_i64()
}
