//! What a token permits.
//!
//! A rejection returns the row that failed its check, so a token may read every table that it may change. The
//! matches below have no default arm: a new operation or query must state its rule.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotdb_format::model::{Check, MutationKind, Operation, Query, Transaction};
use slotdb_format::wire::{Denial, DenialCode};

/// The levels of the tokens that apply to all tables. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permission {
    /// Reads, watches and status.
    ReadOnly,
    /// Transactions, inserts and resolving outcomes.
    ReadWrite,
    /// Tables, indexes and retention.
    Admin,
}

impl Permission {
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::ReadWrite, Self::Admin];

    /// The file of a security directory that lists the tokens of this level, one on each line.
    pub fn get_token_file_name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only.token",
            Self::ReadWrite => "read-write.token",
            Self::Admin => "admin.token",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TableOperation {
    Read,
    Insert,
    Update,
    Delete,
}

impl TableOperation {
    pub const ALL: [Self; 4] = [Self::Read, Self::Insert, Self::Update, Self::Delete];

    fn list_required(mutation: &MutationKind) -> &'static [Self] {
        match mutation {
            MutationKind::Create { .. } | MutationKind::CreateUntil { .. } | MutationKind::Allocate(_) => {
                &[Self::Insert]
            }
            MutationKind::Put { .. } | MutationKind::Increment { .. } => &[Self::Insert, Self::Update],
            MutationKind::Update(_) | MutationKind::Replace { .. } | MutationKind::SetExpiry { .. } => &[Self::Update],
            MutationKind::Delete | MutationKind::DeleteRange(_) => &[Self::Delete],
        }
    }
}

impl fmt::Display for TableOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for TableOperation {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// The rights of a named token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rights {
    /// Every listed table may be read.
    pub tables: BTreeMap<String, BTreeSet<TableOperation>>,
    /// Idempotency keys belong to no table, so this shows the outcomes, and can abort the keys, of every other token.
    pub may_resolve_keys: bool,
}

impl Rights {
    /// Whether `other` permits nothing beyond these rights.
    pub fn includes(&self, other: &Self) -> bool {
        let includes_table = |(table, operations): (&String, &BTreeSet<TableOperation>)| {
            let own_operations = self.tables.get(table);
            own_operations.is_some_and(|own| operations.difference(own).all(|missing| *missing == TableOperation::Read))
        };
        self.may_resolve_keys >= other.may_resolve_keys && other.tables.iter().all(includes_table)
    }

    /// Even a transaction without mutations adds to the log, and uses up its idempotency key.
    fn may_write(&self) -> bool {
        self.may_resolve_keys || self.tables.values().flatten().any(|operation| *operation != TableOperation::Read)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    AllTables(Permission),
    Named { name: Arc<str>, rights: Arc<Rights> },
}

impl Access {
    pub const ADMIN: Self = Self::AllTables(Permission::Admin);

    /// The name of a named token, or of the level.
    pub fn get_name(&self) -> &str {
        match self {
            Self::AllTables(permission) => permission.get_token_file_name().trim_end_matches(".token"),
            Self::Named { name, .. } => name,
        }
    }

    /// No request above this level is permitted.
    pub fn get_level(&self) -> Permission {
        match self {
            Self::AllTables(permission) => *permission,
            Self::Named { rights, .. } if rights.may_write() => Permission::ReadWrite,
            Self::Named { .. } => Permission::ReadOnly,
        }
    }

    /// Whether `other` permits nothing beyond `self`.
    pub(super) fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::AllTables(permission), _) => *permission >= other.get_level(),
            (Self::Named { rights, .. }, Self::Named { rights: other, .. }) => rights.includes(other),
            (Self::Named { .. }, Self::AllTables(_)) => false,
        }
    }

    /// What both `self` and `other` permit.
    pub(super) fn intersect_with(&self, other: &Self) -> Self {
        let (name, mut rights) = match (self, other) {
            (Self::AllTables(own), Self::AllTables(other)) => return Self::AllTables(*own.min(other)),
            (Self::AllTables(_), Self::Named { .. }) => return other.intersect_with(self),
            (Self::Named { name, rights }, _) => (name.clone(), Rights::clone(rights)),
        };
        let may_write = other.get_level() >= Permission::ReadWrite;
        rights.may_resolve_keys &= may_write && other.check_key_resolution().is_ok();
        rights.tables.retain(|table, operations| {
            operations.retain(|operation| {
                *operation == TableOperation::Read || may_write && other.check_table(table, *operation).is_ok()
            });
            other.may_read(table)
        });
        Self::Named { name, rights: Arc::new(rights) }
    }

    pub fn may_read(&self, table: &str) -> bool {
        self.check_table(table, TableOperation::Read).is_ok()
    }

    /// On failure, this and the other checks return a description of what is not permitted.
    pub(crate) fn check_operation(&self, operation: &Operation) -> Result<(), Denial> {
        match operation {
            Operation::Transaction(transaction)
            | Operation::Attempt(transaction)
            | Operation::KeyedInsert(transaction) => self.check_transaction(transaction),
            Operation::Insert(insert) => {
                self.check_level(Permission::ReadWrite, "writes")?;
                self.check_table(&insert.table, TableOperation::Insert)
            }
            // The connection checks whether a named token owns the id.
            Operation::Abort => self.check_level(
                Permission::ReadWrite,
                Denial::new(DenialCode::IdResolution, "resolving an outcome by its id"),
            ),
            Operation::ResolveKey(_) => {
                self.check_level(Permission::ReadWrite, "resolving an outcome")?;
                self.check_key_resolution()
            }
            Operation::CreateTable { .. }
            | Operation::CreateIndex { .. }
            | Operation::CreatePinnedIndex { .. }
            | Operation::CreateCoveringIndex { .. }
            | Operation::SetSchema { .. }
            | Operation::DropTable { .. }
            | Operation::DropIndex { .. } => self.check_level(Permission::Admin, "schema changes"),
            Operation::SetMirror { .. } => self.check_level(Permission::Admin, "changes of the mirror"),
            Operation::Purge { .. } | Operation::ForcePurge { .. } => self.check_level(Permission::Admin, "purges"),
            Operation::RecoverValues(_) => self.check_level(Permission::Admin, "recovering lost values"),
            Operation::RetireWriters { .. } => self.check_level(Permission::Admin, "retiring writers"),
            Operation::SetRetention { .. } => self.check_level(Permission::Admin, "retention changes"),
        }
    }

    pub(crate) fn check_query(&self, query: &Query) -> Result<(), Denial> {
        if let Self::AllTables(_) = self {
            return Ok(());
        }
        let check_read = |table: &str| self.check_table(table, TableOperation::Read);
        match query {
            Query::Get { keys } => keys.iter().try_for_each(|(table, _)| check_read(table)),
            Query::Scan { table, .. } | Query::SplitKeys { table, .. } => check_read(table),
            Query::Changes { .. } | Query::Watch { .. } => {
                query.iter_watched_ranges().try_for_each(|(table, _)| check_read(table))
            }
            Query::Results { idempotency_key: None, .. } => Err("reading results without their idempotency key".into()),
            Query::KeyVerdict { .. } | Query::Results { .. } => self.check_key_resolution(),
            Query::Tables | Query::IndexBuilds | Query::Retention | Query::TableCreation { .. } => Ok(()),
            // The connection checks whether a named token owns the id.
            Query::IsDecided { .. } => Ok(()),
            Query::Mirror { .. } => Ok(()),
            Query::KeyErasure { .. } => Err("purges".into()),
            Query::PurgeCheck { .. } | Query::WrittenHeads | Query::IsCommitted { .. } | Query::WatchProgress => Ok(()),
            Query::Conflicts { .. } => Err("listing conflicts, which holds rows of all tables".into()),
        }
    }

    fn check_transaction(&self, transaction: &Transaction) -> Result<(), Denial> {
        self.check_level(Permission::ReadWrite, "writes")?;
        if let Self::AllTables(_) = self {
            return Ok(());
        }
        for Check::Row { table, .. } | Check::RangeUnchanged { table, .. } in &transaction.checks {
            self.check_table(table, TableOperation::Read)?;
        }
        transaction.mutations.iter().try_for_each(|mutation| {
            if let MutationKind::Allocate(allocation) = &mutation.kind {
                self.check_table(&allocation.pool, TableOperation::Read)?;
            }
            let mut operations = TableOperation::list_required(&mutation.kind).iter();
            operations.try_for_each(|operation| self.check_table(&mutation.table, *operation))
        })
    }

    pub fn check_node_control(&self) -> Result<(), Denial> {
        self.check_level(Permission::Admin, "draining a node or moving the leadership")
    }

    fn check_level(&self, required: Permission, denial: impl Into<Denial>) -> Result<(), Denial> {
        if self.get_level() >= required { Ok(()) } else { Err(denial.into()) }
    }

    fn check_key_resolution(&self) -> Result<(), Denial> {
        match self {
            Self::Named { rights, .. } if !rights.may_resolve_keys => {
                Err(Denial::new(DenialCode::KeyResolution, "resolving idempotency keys"))
            }
            _ => Ok(()),
        }
    }

    fn check_table(&self, table: &str, operation: TableOperation) -> Result<(), Denial> {
        let Self::Named { name, rights } = self else { return Ok(()) };
        match rights.tables.get(table) {
            Some(operations) if operation == TableOperation::Read || operations.contains(&operation) => Ok(()),
            _ => Err(Denial::new(
                if operation == TableOperation::Insert { DenialCode::Insert } else { DenialCode::Other },
                format!("the operation {operation} on table {table:?}; its name is {name:?}"),
            )),
        }
    }
}
