//! Inserts and their encoding, which inbox objects and conflicts store.
//!
//! The encoding is the table's name, the key and the value. An empty string and the table's id may precede them.
//! No table has an empty name, so an insert of format 1 decodes as one without an id.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Key, Mutation, MutationKind, Name, Transaction, Value};
use crate::ids::KeyspaceId;

const MAX_FIELD_COUNT: usize = 5;

/// A row with a client-made key. The first row with a key wins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Insert {
    pub table: Name,
    /// Set by the node that stores the insert in the inbox. It then applies to no later table with the same name.
    pub table_id: Option<KeyspaceId>,
    pub key: Key,
    pub value: Value,
}

impl Insert {
    pub fn new(table: impl Into<Name>, key: impl Into<Key>, value: impl Into<Value>) -> Self {
        Self { table: table.into(), table_id: None, key: key.into(), value: value.into() }
    }

    /// The transaction of an [`super::Operation::KeyedInsert`].
    pub fn into_transaction(self, idempotency_key: String) -> Transaction {
        let kind = MutationKind::Create { value: self.value, ttl_ms: None };
        let mutations = vec![Mutation { table: self.table, key: self.key, kind }];
        Transaction { checks: Vec::new(), mutations, idempotency_key: Some(idempotency_key) }
    }

    /// The inverse of [`Self::into_transaction`]. `None` for a transaction of any other form.
    pub fn from_transaction(transaction: &Transaction) -> Option<(Self, &str)> {
        match (&transaction.checks[..], &transaction.mutations[..]) {
            ([], [Mutation { table, key, kind: MutationKind::Create { value, ttl_ms: None } }]) => {
                Some((Self::new(table.clone(), key.clone(), value.clone()), transaction.idempotency_key.as_deref()?))
            }
            _ => None,
        }
    }
}

impl Serialize for Insert {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { table, table_id, key, value } = self;
        match table_id.is_some() || table.is_empty() {
            true => ("", table_id, table, key, value).serialize(serializer),
            false => (table, key, value).serialize(serializer),
        }
    }
}

impl<'a> Deserialize<'a> for Insert {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        // Postcard stores no length for a tuple, and reads only the fields that the visitor asks for.
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, InsertVisitor)
    }
}

struct InsertVisitor;

impl<'a> Visitor<'a> for InsertVisitor {
    type Value = Insert;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an insert")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut fields: A) -> Result<Insert, A::Error> {
        let (table_id, table) = match take_field::<&str, _>(&mut fields)? {
            "" => (take_field(&mut fields)?, take_field(&mut fields)?),
            table => (None, table.into()),
        };
        Ok(Insert { table, table_id, key: take_field(&mut fields)?, value: take_field(&mut fields)? })
    }
}

fn take_field<'a, T: Deserialize<'a>, A: SeqAccess<'a>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("an insert lacks a field"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn insert_round_trips_and_has_the_format_1_layout_without_an_id() {
        let insert = Insert::new("t", 1, vec![7]);
        assert_eq!(encode_value(&insert), encode_value(&("t", &insert.key, &insert.value)));
        for (table, table_id) in [("t", None), ("t", Some(KeyspaceId(300))), ("", None)] {
            let inserts = vec![Insert { table: table.into(), table_id, ..insert.clone() }; 2];
            assert_eq!(decode_value(&encode_value(&inserts)), Ok(inserts));
        }
    }
}
