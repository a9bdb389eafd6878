//! Inbox objects. The body is a list of submissions, each in the encoding that its client sent.
//!
//! A node stores those bytes without decoding them again, so the client protocol and the inbox share one layout.
//! Both may only gain variants, and the tests here spell out the existing ones.

use crate::codec::{DecodeError, ObjectKind, decode_object, get_format_version};
use crate::ids::NodeId;
use crate::model::Submission;
use crate::store::InboxName;
use crate::wire::{EncodedSubmission, SubmissionGroup};

/// Reserved objects come first, in the order of their names. Each other object follows those that its node had listed
/// before writing it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FoldOrder {
    Reserved(InboxName),
    Unreserved(u64, NodeId),
}

pub fn get_fold_order(name: InboxName) -> FoldOrder {
    if name.is_reserved() { FoldOrder::Reserved(name) } else { FoldOrder::Unreserved(name.number, name.node_id) }
}

impl FoldOrder {
    pub fn get_name(self) -> InboxName {
        match self {
            Self::Reserved(name) => name,
            Self::Unreserved(number, node_id) => InboxName { node_id, number },
        }
    }
}

/// Omits the aborts of a format 1 object. Its writer took later formats for empty objects, so it may have missed
/// an acknowledged insert. No abort is acknowledged before it is logged, so none is lost.
pub fn decode_inbox_object(bytes: &[u8]) -> Result<SubmissionGroup, DecodeError> {
    let submissions: Vec<Submission> = decode_object(ObjectKind::Inbox, bytes)?;
    let has_valid_aborts = get_format_version(bytes)? > 1;
    let encoded = submissions.iter().map(EncodedSubmission::from);
    Ok(encoded.filter(|submission| has_valid_aborts || !submission.is_abort()).collect())
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::codec::{encode_object, encode_value};
    use crate::ids::{IntentId, KeyspaceId, Position};
    use crate::ids::{Sequence, WriterId};
    use crate::model::{self, *};

    #[test]
    fn abort_in_a_format_1_object_is_omitted() {
        let insert = model::Operation::Insert(Insert {
            table: "orders".into(),
            table_id: None,
            key: 1.into(),
            value: vec![1].into(),
        });
        let operations = [model::Operation::Abort, insert];
        let submissions = operations.clone().map(|operation| {
            let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
            Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } }
        });
        for (version, expected) in [(1, &operations[1..]), (2, &operations[..])] {
            let mut bytes = encode_object(ObjectKind::Inbox, &submissions.to_vec()).to_vec();
            bytes.truncate(bytes.len() - 8);
            bytes[4] = version;
            bytes.extend(xxh3_64(&bytes).to_le_bytes());
            let decoded = decode_inbox_object(&bytes).unwrap();
            let operations = decoded.iter().map(|submission| submission.decode().unwrap().intent.operation);
            assert_eq!(Vec::from_iter(operations), expected, "format {version}");
        }
    }

    const KEY_BYTES: &[u8] = b"k";
    const VALUE_LAYOUT: (u8, &[u8]) = (1, &[7]);

    /// `layout` consists of primitive types, so no change of the model can alter it.
    #[track_caller]
    fn assert_layout(value: impl serde::Serialize, layout: impl serde::Serialize) {
        assert_eq!(encode_value(&value), encode_value(&layout));
    }

    fn create_range() -> KeyRange {
        KeyRange { start: KEY_BYTES.into(), end: KEY_BYTES.into() }
    }

    #[test]
    fn operations_keep_their_stored_layout() {
        use model::Operation::*;
        let (table, name, key) = (|| Name::from("t"), || Name::from("n"), Key::from(1));
        let id = IntentId { writer_id: WriterId(3), sequence: Sequence(4) };
        let intent = Intent { id, settled_below: Sequence(2), operation: Abort };
        assert_layout(Submission { unfolded: Vec::new(), intent }, (0u8, WriterId(3), 4u8, 2u8, 4u8));
        let transaction = model::Transaction { idempotency_key: Some("i".into()), ..Default::default() };
        assert_layout(Transaction(transaction.clone()), (0u8, 0u8, 0u8, Some("i")));
        let insert = model::Insert { table_id: Some(KeyspaceId(5)), ..model::Insert::new("t", 1, vec![7]) };
        assert_layout(Insert(insert), (1u8, "", Some(5u8), "t", &key.as_bytes()[..], VALUE_LAYOUT));
        assert_layout(CreateTable { name: table(), options: TableOptions { direct: true } }, (2u8, "t", true));
        let create_index = CreateIndex { table: table(), name: name(), paths: vec!["p".into()], is_unique: true };
        assert_layout(create_index, (3u8, "t", "n", vec!["p"], true));
        assert_layout(ResolveKey("i".into()), (5u8, "i"));
        assert_layout(SetRetention { history_ms: Some(1), idempotency_key_ms: None }, (6u8, Some(1u8), None::<u8>));
        assert_layout(DropTable { name: table() }, (7u8, "t"));
        assert_layout(DropIndex { table: table(), name: name() }, (8u8, "t", "n"));
        assert_layout(Attempt(transaction), (9u8, 0u8, 0u8, Some("i")));
        assert_layout(Purge { position: Some(Position(1)) }, (10u8, Some(1u8)));
    }

    #[test]
    fn checks_keep_their_stored_layout() {
        use Comparison::*;
        let key = Key::from(1);
        let row_check = Check::Row { table: "t".into(), key: key.clone(), condition: Condition::Absent };
        assert_layout(row_check, (0u8, "t", &key.as_bytes()[..], 0u8));
        let (index, range, position) = (Some("n".into()), create_range(), Position(2));
        let range_check = Check::RangeUnchanged { table: "t".into(), index, range, position };
        assert_layout(range_check, (1u8, "t", Some("n"), KEY_BYTES, KEY_BYTES, 2u8));
        assert_layout((Condition::Exists, Condition::Version(position)), (1u8, 2u8, 2u8));
        assert_layout(
            Condition::Field { path: "p".into(), comparison: Less, operand: "1".into() },
            (3u8, "p", 2u8, "1"),
        );
        assert_layout([Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual], [0u8, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn mutations_keep_their_stored_layout() {
        use MutationKind::*;
        let (key, value) = (Key::from(1), || Value::from(vec![7]));
        assert_layout(Mutation { table: "t".into(), key: key.clone(), kind: Delete }, ("t", &key.as_bytes()[..], 2u8));
        assert_layout(Value::Json("1".into()), (0u8, "1"));
        assert_layout(Create { value: value(), ttl_ms: Some(9) }, (0u8, VALUE_LAYOUT, Some(9u8)));
        assert_layout(Put { value: value(), ttl_ms: Some(9) }, (1u8, VALUE_LAYOUT, Some(9u8)));
        let update = Update(vec![FieldUpdate { path: "p".into(), value: Some("1".into()) }]);
        assert_layout(update, (3u8, vec![("p", Some("1"))]));
        let increment = Increment { path: "p".into(), delta: -1, floor: Some(2), ceiling: Some(3) };
        assert_layout(increment, (4u8, "p", -1i64, Some(2i64), Some(3i64)));
        assert_layout(SetExpiry { ttl_ms: Some(9) }, (5u8, Some(9u8)));
        assert_layout(Replace { value: value() }, (6u8, VALUE_LAYOUT));
        let allocation = Allocation::new("t", 2, value()).ranges([create_range()]).adjacent();
        assert_layout(
            Allocate(allocation.into()),
            (7u8, "t", vec![[KEY_BYTES; 2]], 2u8, true, VALUE_LAYOUT, None::<u8>),
        );
    }
}
