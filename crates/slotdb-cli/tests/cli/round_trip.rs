//! Random tables come back from every export format with the same keys and types, and no CSV cell is a formula.

use std::collections::BTreeMap;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, TestRunner};
use serde_json::{Value, json};

use crate::transfer::Fixture;

/// Texts that some rule of the import, or a spreadsheet, treats specially.
const FRAGMENTS: &[&str] = &[
    "1",
    "007",
    "-5",
    "2.0",
    "1,5",
    "true",
    "null",
    "NULL",
    "NA",
    "t",
    "$5",
    "4.00638E+12",
    "Total",
    "id",
    "=1+1",
    "+",
    "@a",
    "'",
    "'=",
    "[1]",
    "{}",
    "\"",
    ",",
    ";",
    "|",
    " ",
    "\t",
    "\r",
    "\n",
    "\\",
    "\\N",
    "\0",
    "é",
    "\u{feff}",
    "a",
];
const KEY_NAMES: [&[&str]; 5] = [&["id"], &["order id"], &["=id"], &["id", "part"], &["order id", "seat no"]];

fn generate_text() -> impl Strategy<Value = String> {
    prop_oneof![vec(select(FRAGMENTS), 1), vec(select(FRAGMENTS), 0..4)].prop_map(|fragments| fragments.concat())
}

fn generate_key_part() -> impl Strategy<Value = Value> {
    prop_oneof![
        4 => generate_text().prop_map(Value::from),
        1 => prop_oneof![-2..3i64, any::<i64>()].prop_map(Value::from),
        1 => any::<bool>().prop_map(Value::from),
        1 => select(&["", "AP8=", "+w=="][..]).prop_map(|text| json!({ "base64": text })),
    ]
}

fn generate_field() -> impl Strategy<Value = Value> {
    prop_oneof![
        4 => generate_key_part(),
        1 => select(vec![Value::Null, json!(-0.5), json!(1e300), json!(u64::MAX)]),
        1 => vec(generate_key_part(), 0..2).prop_map(Value::from),
    ]
}

/// Key names, and rows whose values have the key parts and the same fields, as a file of columns requires.
fn generate_table() -> impl Strategy<Value = (&'static [&'static str], Vec<Value>)> {
    let field_names = btree_set(generate_text().prop_filter("a column needs a name", |name| !name.is_empty()), 0..4);
    let rows = vec((vec(generate_key_part(), 2), vec(generate_field(), 4)), 1..12);
    (select(&KEY_NAMES[..]), field_names, rows).prop_map(|(key_names, field_names, rows)| {
        let rows = rows.into_iter().map(|(mut key, fields)| {
            key.truncate(key_names.len());
            let key_fields = key_names.iter().map(|name| name.to_string()).zip(key.clone());
            let value: serde_json::Map<_, _> = field_names.iter().cloned().zip(fields).chain(key_fields).collect();
            (json!(key).to_string(), json!({ "key": key, "value": value }))
        });
        (key_names, rows.collect::<BTreeMap<_, _>>().into_values().collect())
    })
}

fn assert_no_formula(text: &str) {
    for record in csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes()).records() {
        for cell in record.unwrap().iter().filter(|cell| cell.parse::<f64>().is_err()) {
            let is_formula = cell.starts_with(['\t', '\r']) || cell.trim_start().starts_with(['=', '+', '-', '@']);
            assert!(!is_formula, "{cell:?} in {text:?}");
        }
    }
}

/// Exports the table `source` with `options`, imports the text into a new table, and compares the two.
fn assert_round_trip(fixture: &Fixture, source: &str, options: &[&str]) {
    let export = fixture.server.run_client(&[&["export", source], options].concat()).expect_exit_code(0);
    if options.contains(&"csv") {
        assert_no_formula(&export.stdout);
    }
    let copy = format!("t{}", rand::random::<u64>());
    fixture.run_command(&format!("create-table {copy}")).expect_exit_code(0);
    let mut import = fixture.create_command(&format!("import {copy} -"));
    let output = crate::process::Output::collect(import.args(options), export.stdout.as_bytes());
    // A header of one name cannot show that the file is an export, so the reading of an ambiguous key is named.
    let has_one_column = export.stdout.lines().next().is_some_and(|header| !header.contains(','));
    let is_expected = |line: &str| has_one_column && line.ends_with("that string, as in an export");
    let messages = Vec::from_iter(output.stderr.lines().filter(|line| !is_expected(line)));
    assert_eq!((output.exit_code, messages), (Some(0), Vec::new()), "{:?}", export.stdout);
    let [actual, expected] = [&copy, source].map(|table| fixture.export_table(table).parse_lines());
    assert_eq!(actual, expected, "{:?}", export.stdout);
    fixture.run_command(&format!("drop-table {copy}")).expect_exit_code(0);
}

#[test]
fn every_format_keeps_keys_and_types() {
    let fixture = Fixture::start(&[]);
    let case_count = std::env::var("PROPTEST_CASES").map_or(16, |text| text.parse().unwrap());
    let config = Config { cases: case_count, max_shrink_iters: 50, failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&generate_table(), |(key_names, rows)| {
        let source = format!("t{}", rand::random::<u64>());
        fixture.run_command(&format!("create-table {source}")).expect_exit_code(0);
        let import_rows = |rows: &[Value]| {
            let text: String = rows.iter().map(|row| format!("{row}\n")).collect();
            fixture.run_with_input(&format!("import {source} -"), text.as_bytes()).expect_exit_code(0);
        };
        import_rows(&rows);
        assert_round_trip(&fixture, &source, &["--format", "csv", "--key", &key_names.join(",")]);
        import_rows(&[
            json!({ "key": [0, 0, 0], "value_base64": "" }),
            json!({ "key": [0, 0, 1], "value_base64": "+w==" }),
            json!({ "key": [0, 0, 2], "value": "=1+1" }),
        ]);
        assert_round_trip(&fixture, &source, &["--format", "csv"]);
        assert_round_trip(&fixture, &source, &["--format", "jsonl"]);
        fixture.run_command(&format!("drop-table {source}")).expect_exit_code(0);
        Ok(())
    });
    result.unwrap();
}
