//! A value arrives exactly or is invalid input.

use std::collections::BTreeMap;

use serde_json::json;
use serde_json::value::RawValue;
use slotdb::{Comparison, Error, Result, Value, decode_json, encode_json};

use crate::cluster::Cluster;

const AMOUNT: &str = "1234567890123.123456789";

fn get_message<T: std::fmt::Debug>(result: Result<T>) -> String {
    match result {
        Err(Error::InvalidInput(error)) => error.0,
        result => panic!("expected invalid input, got {result:?}"),
    }
}

fn create_value(text: &str) -> Value {
    Value::Json(text.to_owned().into())
}

#[test]
fn encoding_refuses_a_float_that_is_not_finite() {
    let value = BTreeMap::from([("prices", vec![None, Some(f32::INFINITY)])]);
    assert_eq!(get_message(encode_json(&value)), "value at prices[1]: the float inf is not a JSON number");
    assert_eq!(encode_json(&(u128::MAX, (), 0.5)).unwrap(), create_value(&format!("[{},null,0.5]", u128::MAX)));
}

#[test]
fn decoding_refuses_a_number_that_would_be_rounded() {
    for number in [AMOUNT, "18446744073709551616", "-9223372036854775809", "0.10000000000000001", "1e-400", "4e-324"] {
        let message = get_message(decode_json(&create_value(&format!(r#"{{"a": "\\", "b": [1, {number}]}}"#))));
        assert_eq!(message, format!(r#"value["b"][1] is {number}, which serde_json::Value would round"#));
    }
    let text = format!(r#"["\"{AMOUNT}", 18446744073709551615, 0.50000000000000000, 1E2, 0e-999, 0.9199999999999999]"#);
    let expected = json!([format!("\"{AMOUNT}"), u64::MAX, 0.5, 100.0, 0.0, 0.9199999999999999]);
    assert_eq!(decode_json(&create_value(&text)).unwrap(), expected);
}

#[test]
fn every_float_round_trips() {
    let floats = (1..20_000u64).map(|index| f64::from_bits(index.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let floats = floats.filter(|float| float.is_finite()).collect::<Vec<_>>();
    assert!(decode_json(&encode_json(&floats).unwrap()).unwrap() == json!(floats));
}

#[tokio::test]
async fn operands_and_fields_are_exact_or_invalid() {
    let cluster = Cluster::start(1).await;
    let start = || cluster.database.transaction();
    let amount = RawValue::from_string(AMOUNT.to_owned()).unwrap();
    let write = start().put("rows", 1, json!({"rate": 0.1f32})).set_field("rows", 1, "amount", &amount);
    assert!(write.commit().await.unwrap().is_committed());
    let check = start().check_field("rows", 1, "amount", Comparison::Equal, &amount);
    let check = check.check_field("rows", 1, "rate", Comparison::Equal, 0.1f32);
    assert!(check.commit().await.unwrap().is_committed());

    let message = get_message(start().set_field("rows", 1, "amount", f64::NAN).commit().await);
    assert_eq!(message, r#"field "amount": value: the float NaN is not a JSON number"#);
    let check = start().check_field("rows", 1, "amount", Comparison::NotEqual, [f64::NAN]).delete("rows", 1);
    assert!(get_message(check.commit().await).starts_with(r#"field "amount": operand at [0]"#));
    let row = cluster.database.get("rows", 1).await.unwrap().row.unwrap();
    assert!(String::from_utf8_lossy(row.value.as_bytes()).contains(AMOUNT));
}
