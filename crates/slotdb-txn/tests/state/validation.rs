//! Key encoding and checks of input.

use proptest::collection::vec;
use proptest::prelude::*;
use slotdb_format::ids::Position;
use slotdb_format::limits::*;
use slotdb_format::model::*;

use crate::harness::*;

fn generate_parts() -> impl Strategy<Value = Vec<KeyPart>> {
    let part = prop_oneof![
        vec(prop_oneof![0..3u8, 254..=255u8], 0..4).prop_map(KeyPart::Bytes),
        "[\\x00\\x01aé😀]{0,3}".prop_map(KeyPart::String),
        (any::<i64>(), 0..64u32).prop_map(|(integer, shift)| KeyPart::Integer(integer >> shift)),
        any::<bool>().prop_map(KeyPart::Boolean),
    ];
    vec(part, 0..4)
}

proptest! {
    #[test]
    fn keys_round_trip_and_sort_as_tuples(left in generate_parts(), right in generate_parts()) {
        let (left_key, right_key) = (Key::from_parts(left.clone()), Key::from_parts(right.clone()));
        prop_assert_eq!(left_key.cmp(&right_key), left.cmp(&right));
        prop_assert_eq!(KeyRange::prefix(&left_key).contains(&right_key), right.starts_with(&left));
        prop_assert_eq!(left_key.to_parts(), Ok(left));
    }

    #[test]
    fn only_canonical_keys_decode(bytes in vec(prop_oneof![0..4u8, 0x12..0x17u8, any::<u8>()], 0..6)) {
        let key = Key::from_encoded(bytes.into());
        prop_assert!(key.to_parts().map_or(true, |parts| Key::from_parts(parts) == key));
    }
}

#[test]
fn input_at_the_limits_is_accepted() {
    let deepest = "[".repeat(MAX_JSON_DEPTH) + &"]".repeat(MAX_JSON_DEPTH);
    let brackets_in_string = format!(r#""\"{}""#, "[".repeat(1000));
    let many_siblings = format!("[{}[]]", "{},".repeat(1000));
    for text in [deepest, brackets_in_string, many_siblings, format!("0.{}", "1".repeat(MAX_VALUE_BYTES - 2))] {
        assert_eq!(write_rows([put_seat("x".repeat(MAX_KEY_BYTES - 2), &text)]).validate(), Ok(()));
    }
    assert_eq!(write_rows(vec![put_seat(1, "1"); MAX_MUTATIONS]).validate(), Ok(()));
}

#[test]
fn invalid_operations_name_the_cause() {
    let put_text = |text: &str| write_rows([put_seat(1, text)]);
    let put_key = |key: Key| write_rows([put_seat(key, "1")]);
    let increment = |path: &str, floor| {
        write_rows([mutate_seat(1, MutationKind::Increment { path: path.into(), delta: 1, floor, ceiling: Some(0) })])
    };
    let invalid_utf8 = Insert { value: Value::Json(b"\"\xff\"".to_vec().into()), ..create_insert("orders", 1, "1") };
    let cases = [
        (put_text("{"), "invalid JSON"),
        (put_text(""), "invalid JSON"),
        (put_text("1 2"), "invalid JSON"),
        (put_text("\"a\nb\""), "invalid JSON"),
        (put_text(&("[".repeat(MAX_JSON_DEPTH + 1) + &"]".repeat(MAX_JSON_DEPTH + 1))), "nested deeper"),
        (put_text(&"1".repeat(MAX_VALUE_BYTES + 1)), "size of a value"),
        (Operation::Insert(invalid_utf8), "not UTF-8"),
        (put_key("x".repeat(MAX_KEY_BYTES).into()), "size of a key"),
        (put_key(Key::default()), "parts in a key is 0"),
        (put_key(Key::from_parts(vec![KeyPart::Integer(1); MAX_KEY_PARTS + 1])), "parts in a key is 17"),
        (put_key(Key::from_encoded(vec![0xff].into())), "not a valid tuple encoding"),
        (write_rows(vec![put_seat(1, "1"); MAX_MUTATIONS + 1]), "number of mutations"),
        (write_rows(vec![put_seat(1, &"1".repeat(MAX_VALUE_BYTES)); 8]), "size of the transaction"),
        (create_transaction(vec![check_seat(1, Condition::Exists); MAX_CHECKS + 1], []), "number of checks"),
        (write_rows([create_seat(1, "1", Some(0))]), "ttl_ms is 0"),
        (write_rows([create_seat(1, "1", Some(u64::MAX))]), "ttl_ms is"),
        (increment("a..b", None), "empty member name"),
        (increment("a", Some(1)), "floor 1 is above ceiling 0"),
        (create_index("", "n", false), "size of a table name"),
        (create_index("a\nb", "n", false), "control character"),
        (Operation::ResolveKey(String::new()), "size of an idempotency key"),
    ];
    for (operation, expected_text) in cases {
        let error = operation.validate().expect_err(expected_text);
        assert!(error.0.contains(expected_text), "{error:?} does not contain {expected_text:?}");
    }
}

#[test]
fn invalid_submissions_and_reads_are_refused() {
    let intent = create_intent(1, 1, 1, Operation::Abort);
    assert!(Submission { unfolded: vec![intent.clone()], intent }.validate().unwrap_err().0.contains("not an insert"));
    assert!(create_intent(1, 1, 2, Operation::Abort).validate().unwrap_err().0.contains("settled_below"));
    for limit in [0, MAX_PAGE_ROWS as u32 + 1] {
        let query = Query::Scan {
            table: "seats".into(),
            index: None,
            range: KeyRange::all(),
            is_reverse: false,
            limit,
            selection: None,
        };
        let request = ReadRequest {
            query,
            consistency: Consistency::Local,
            min_position: Position(0),
            unfolded: Vec::new(),
            timeouts: Default::default(),
        };
        assert!(request.validate().unwrap_err().0.contains("row limit"));
    }
}
