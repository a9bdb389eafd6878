//! Field checks, partial updates and counters.

use slotdb_format::limits::{MAX_JSON_DEPTH, MAX_VALUE_BYTES};
use slotdb_format::model::Comparison::*;
use slotdb_format::model::*;

use crate::harness::*;

fn check_field(path: &str, comparison: Comparison, operand: &str) -> Check {
    check_seat(1, Condition::Field { path: path.into(), comparison, operand: operand.to_owned().into() })
}

fn update_field(path: &str, text: Option<&str>) -> Operation {
    let update = FieldUpdate { path: path.into(), value: text.map(|text| text.to_owned().into()) };
    write_rows([mutate_seat(1, MutationKind::Update(vec![update]))])
}

fn increment_field(path: &str, delta: i64, floor: Option<i64>, ceiling: Option<i64>) -> Operation {
    write_rows([mutate_seat(1, MutationKind::Increment { path: path.into(), delta, floor, ceiling })])
}

#[test]
fn comparisons_follow_json_values_not_their_spelling() {
    let mut database = TestDatabase::new();
    let cases = [
        ("1.0", Equal, " 1 ", true),
        ("100", Equal, "1e2", true),
        ("-0.0", Equal, "0", true),
        ("9007199254740993", Greater, "9007199254740992.0", true),
        ("123456789012345678901234567890", NotEqual, "123456789012345678901234567891", true),
        ("-10", Less, "-9.5", true),
        ("0.05", Less, "0.5", true),
        ("2", LessOrEqual, "10", true),
        ("2", GreaterOrEqual, "10", false),
        (r#""\u00e9""#, Equal, r#""é""#, true),
        (r#""a""#, Less, r#""b""#, true),
        (r#""1""#, Equal, "1", false),
        (r#""1""#, NotEqual, "1", true),
        (r#""1""#, LessOrEqual, "1", false),
        ("null", Equal, "null", true),
        ("true", Greater, "false", false),
        (r#"{"a":1,"b":[2]}"#, Equal, r#"{ "b": [2], "a": 1 }"#, true),
        ("[30.0]", Equal, "[3e1]", true),
        ("[-0]", Equal, "[0.0e5]", true),
        ("[100000000000000000001]", Equal, "[100000000000000000002]", false),
        (r#"{"a":[{"b":1.000000000000000001}]}"#, NotEqual, r#"{"a":[{"b":1.000000000000000002}]}"#, true),
        (r#"{"a":1,"\u0061":2}"#, Equal, r#"{"a":2.0}"#, true),
        (r#"["\"],\\", "\/"]"#, Equal, r#"["\u0022],\u005c","/"]"#, true),
        (r#"{"a":1}"#, Equal, r#"{"a":1,"b":null}"#, false),
        (r#"["a",1]"#, Equal, r#"{"a":1}"#, false),
        ("[[1],2]", Equal, "[[1,2]]", false),
        ("[1,2]", Equal, "[2,1]", false),
        ("[1]", LessOrEqual, "[1]", false),
        ("1e-9999999999", Greater, "0", true),
        ("[10e-9999999999]", Equal, "[1e-9999999998]", true),
        (r#""\ud83d\ude00""#, Greater, r#""\uffff""#, true),
    ];
    for (field, comparison, operand, is_match) in cases {
        database.commit(write_rows([put_seat(1, &format!(r#" {{"outer": {{"inner": {field} }}}}"#))]));
        let verdict = database.execute(create_transaction(vec![check_field("outer.inner", comparison, operand)], []));
        assert_eq!(verdict.outcome == Outcome::Committed, is_match, "{field} {comparison:?} {operand}");
    }
    let verdict = database.execute(create_transaction(vec![check_field("missing", NotEqual, "1")], []));
    assert_eq!(expect_rejection(verdict).reason, FailureReason::FieldMismatch { path: "missing".into() });
}

#[test]
fn an_update_keeps_other_members_exactly() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, r#"{"z":1.10,"a":1,"big":123456789012345678901234567890,"\u0061":2}"#)]));
    database.commit(update_field("new.quo\"te", Some("[1]")));
    database.commit(update_field("a", None));
    database.commit(update_field("missing.inner", None));
    let expected = r#"{"z":1.10,"big":123456789012345678901234567890,"new":{"quo\"te":[1]}}"#;
    assert_eq!(database.get_text("seats", 1).unwrap(), expected);
}

#[test]
fn an_update_cannot_produce_an_invalid_value() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, r#"{"a":1}"#)]));
    assert_invalid(database.execute(update_field("a.b", Some("1"))), "not inside a JSON object");
    let longest = format!("0.{}", "1".repeat(MAX_VALUE_BYTES - 2));
    assert_invalid(database.execute(update_field("b", Some(&longest))), "the updated value has");
    let deepest = "[".repeat(MAX_JSON_DEPTH) + &"]".repeat(MAX_JSON_DEPTH);
    assert_invalid(database.execute(update_field("b", Some(&deepest))), "nested deeper");
    database.commit(write_rows([mutate_seat(1, MutationKind::Put { value: b"{}".to_vec().into(), ttl_ms: None })]));
    assert_invalid(database.execute(increment_field("a", 1, None, None)), "not inside a JSON object");
}

#[test]
fn a_counter_stops_at_its_bounds_with_increments_in_flight() {
    let mut database = TestDatabase::new();
    database.commit(increment_field("left", 3, None, None));
    (0..5).for_each(|_| _ = database.submit(increment_field("left", -1, Some(0), None)));
    let verdict = database.execute(increment_field("left", -1, Some(0), None));
    assert_eq!(expect_rejection(verdict).reason, FailureReason::BelowFloor { path: "left".into() });
    let verdict = database.execute(increment_field("left", 2, None, Some(1)));
    assert_eq!(expect_rejection(verdict).reason, FailureReason::AboveCeiling { path: "left".into() });
    assert_eq!(database.get_text("seats", 1).unwrap(), r#"{"left":0}"#);
}

#[test]
fn a_counter_is_a_64_bit_integer() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, r#"{"a":9223372036854775807,"b":1.5,"c":2e1}"#)]));
    assert_invalid(database.execute(increment_field("a", 1, None, None)), "overflows");
    assert_invalid(database.execute(increment_field("b", 1, None, None)), "not a 64-bit integer");
    database.commit(increment_field("c", 1, Some(21), Some(21)));
}

#[test]
fn json_evaluation_is_bounded() {
    let mut database = TestDatabase::new();
    let text = format!(r#"{{"a":1,"b":"{}"}}"#, "x".repeat(1_000_000));
    (0..35).for_each(|key| _ = database.commit(write_rows([put_seat(key, &text)])));
    database.commit(create_transaction(vec![check_field("a", Equal, "1"); 10_000], []));
    let verdict = database.execute(create_transaction(vec![check_field("b", NotEqual, "1"); 35], []));
    assert_invalid(verdict, "compares more than the limit of 33554432 bytes of JSON");
    let condition = Condition::Field { path: "a".into(), comparison: Equal, operand: "1".into() };
    let check_rows =
        |row_count| create_transaction((0..row_count).map(|key| check_seat(key, condition.clone())).collect(), []);
    database.commit(check_rows(34));
    assert_invalid(database.execute(check_rows(35)), "evaluates more than the limit of 33554432 bytes of JSON");
    let increment = MutationKind::Increment { path: "a".into(), delta: 1, floor: None, ceiling: None };
    let verdict = database.execute(write_rows((0..35).map(|key| mutate_seat(key, increment.clone()))));
    assert_invalid(verdict, "writes at least 9000126 bytes of rows");
}

#[test]
fn json_that_a_client_cannot_decode_is_refused() {
    let long_integer = "9".repeat(4301);
    let cases = [
        (r#""\ud83d""#, "lone surrogate"),
        (r#""\ud83dx""#, "lone surrogate"),
        (r#""\ude00\ud83d""#, "lone surrogate"),
        (r#"{"\udc00":1}"#, "lone surrogate"),
        ("1e999999", "outside the range of a 64-bit float"),
        ("-1.8e308", "outside the range of a 64-bit float"),
        (&long_integer, "outside the range of a 64-bit float"),
        ("1e-1000000000000000000", "exponent of at most 18 digits"),
    ];
    for (text, expected_text) in cases {
        let operations = [
            write_rows([put_seat(1, text)]),
            Operation::Insert(create_insert("orders", 1, &format!(r#"{{"a":[0.0,{text}]}}"#))),
            update_field("a", Some(text)),
            create_transaction(vec![check_field("a", Equal, text)], []),
        ];
        for error in operations.map(|operation| operation.validate().expect_err(text)) {
            assert!(error.0.contains(expected_text) && error.0.len() < 200, "{error}");
        }
    }
    let text = r#"["\ud83d\ude00\\ud800", "1e-1000000000000000000", 0.0, 1e-400, 5e-324, 1.7976931348623157e308]"#;
    assert_eq!(create_json(text).validate(), Ok(()));
}

#[test]
fn values_that_only_format_1_accepted_can_be_checked_updated_and_indexed() {
    let mut database = TestDatabase::new();
    let fields = [r#""a\ud83d""#, "1e999999", "1e99999999999999999999", r#""b""#, r#""a""#, "7"];
    let rows = (0..).zip(fields).map(|(key, field)| put_seat(key, &format!(r#"{{"\udc00":0,"n":{field}}}"#)));
    let submission = Submission { unfolded: Vec::new(), intent: create_intent(1, 1, 0, write_rows(rows)) };
    database.run_with_loads(|this, loaded| {
        this.sequencer.sequence_submission(&submission, Default::default(), loaded, this.time)
    });
    database.commit(create_transaction(vec![check_field("n", Greater, "1e308")], []));
    database.commit(update_field("other", Some("1")));
    assert_eq!(database.get_text("seats", 1).unwrap(), r#"{"\udc00":0,"n":1e999999,"other":1}"#);
    assert_invalid(database.execute(increment_field("n", 1, None, None)), "not a 64-bit integer");
    database.commit(create_index("seats", "n", false));
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [2, 4, 0, 3, 5, 1].map(Key::from));
}

#[test]
fn edits_of_several_rows_apply_in_order_and_the_first_failure_decides() {
    let mut database = TestDatabase::new();
    let increment = |key: i64, delta| {
        mutate_seat(key, MutationKind::Increment { path: "n".into(), delta, floor: Some(0), ceiling: Some(9) })
    };
    let set_expiry = mutate_seat(1, MutationKind::SetExpiry { ttl_ms: Some(60_000) });
    let mutations =
        [increment(1, 5), increment(2, 1), set_expiry, increment(1, 4), put_seat(2, r#"{"n":7}"#), increment(2, 2)];
    database.commit(write_rows(mutations));
    assert_eq!([1, 2].map(|key| database.get_text("seats", key).unwrap()), [r#"{"n":9}"#; 2]);
    assert!(database.get_row("seats", 1).unwrap().expires_at.is_some());
    let mutations = [increment(1, -1), increment(2, -1), increment(2, 2), increment(1, -9), create_seat(1, "1", None)];
    let failed_check = expect_rejection(database.execute(write_rows(mutations)));
    assert_eq!((failed_check.key, failed_check.reason), (2.into(), FailureReason::AboveCeiling { path: "n".into() }));
    let mutations = [increment(1, -1), create_seat(2, "1", None), increment(1, -9)];
    assert_eq!(expect_rejection(database.execute(write_rows(mutations))).reason, FailureReason::RowExists);
}

#[test]
fn white_space_around_an_updated_field_changes_no_index_entry_or_increment() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "cart", false));
    database.finish_background_work();
    database.commit(write_rows([put_seat(1, "{}")]));
    let scan_index = |database: &TestDatabase, range| database.scan_keys("seats", Some("cart"), range);
    for (text, value) in [("5\n", Key::from(5)), (" true", true.into()), ("\t\"a\"\r\n", "a".into())] {
        database.commit(update_field("cart", Some(text)));
        assert_eq!(scan_index(&database, KeyRange::prefix(value)), [Key::from(1)], "{text:?}");
    }
    database.commit(update_field("cart", Some("null ")));
    assert_eq!(scan_index(&database, KeyRange::all()), []);
    let update = MutationKind::Update(vec![FieldUpdate { path: "cart".into(), value: Some(" 5 ".into()) }]);
    let increment = MutationKind::Increment { path: "cart".into(), delta: 1, floor: None, ceiling: None };
    database.commit(write_rows([mutate_seat(1, update), mutate_seat(1, increment)]));
    assert_eq!(scan_index(&database, KeyRange::prefix(6)), [Key::from(1)]);
}

#[test]
fn a_rejection_shows_the_committed_row_that_its_transaction_deleted_first() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, r#"{"n":5}"#)]));
    let range_deletion = MutationKind::DeleteRange(Box::new(RangeDeletion { range: KeyRange::all(), limit: None }));
    for deletion in [mutate_seat(1, MutationKind::Delete), mutate_seat(Key::default(), range_deletion)] {
        for kind in [
            MutationKind::Increment { path: "n".into(), delta: -1, floor: Some(0), ceiling: None },
            MutationKind::SetExpiry { ttl_ms: None },
        ] {
            let verdict = database.execute(write_rows([deletion.clone(), mutate_seat(1, kind)]));
            assert_eq!(expect_rejection(verdict).row, Some(database.get_row("seats", 1).unwrap()));
        }
    }
}
