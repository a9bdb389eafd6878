//! `slotdb import` and `slotdb export` against `slotdb dev`.

use std::fmt::Write as _;
use std::io::Read;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::process::{Output, Server};

pub struct Fixture {
    pub server: Server,
    pub directory: TempDir,
}

impl Fixture {
    pub fn start(tables: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let fixture = Self { server: Server::start_dev(&directory.path().join("data")), directory };
        tables.iter().for_each(|table| drop(fixture.run_command(&format!("create-table {table}")).expect_exit_code(0)));
        fixture
    }

    pub fn create_command(&self, command_line: &str) -> Command {
        let mut command = self.server.create_client_command(&command_line.split_whitespace().collect::<Vec<_>>());
        command.current_dir(&self.directory).env("SLOTDB_STATE_DIRECTORY", "state");
        command
    }

    pub fn run_command(&self, command_line: &str) -> Output {
        self.run_with_input(command_line, b"")
    }

    pub fn run_with_input(&self, command_line: &str, input: &[u8]) -> Output {
        Output::collect(&mut self.create_command(command_line), input)
    }

    /// One for each file in the state directory.
    pub fn list_state_extensions(&self) -> Vec<std::ffi::OsString> {
        let entries = std::fs::read_dir(self.directory.path().join("state")).unwrap();
        entries.map(|entry| entry.unwrap().path().extension().unwrap_or_default().to_owned()).collect()
    }

    pub fn export_table(&self, table: &str) -> Output {
        self.run_command(&format!("export {table}")).expect_exit_code(0)
    }
}

#[test]
fn export_round_trips_in_both_formats() {
    let fixture = Fixture::start(&["source", "jsonl", "csv", "expiring"]);
    let rows = r#"{"key":[{"base64":"AP8="},true],"value_base64":"AP8="}
{"key":["42"],"value":null}
{"key":["é,\"\n"],"value":{"z":1.10,"a":[18446744073709551617," \r\n"]}}
{"key":[-9223372036854775808],"value_base64":""}
{"key":[42],"value":""}
"#;
    fixture.run_with_input("import source -", rows.as_bytes()).expect_exit_code(0);
    for format in ["jsonl", "csv"] {
        fixture.run_command(&format!("export source rows.{format}")).expect_exit_code(0);
        fixture.run_command(&format!("import {format} rows.{format}")).expect_exit_code(0);
        assert_eq!(fixture.export_table(format).stdout, rows);
    }
    fixture.run_command("export absent rows.jsonl").expect_error("absent");
    assert_eq!(std::fs::read_to_string(fixture.directory.path().join("rows.jsonl")).unwrap(), rows);

    let rows = b"key,value,expires_at_ms\n1,1,1000\n2,2,4000000000000\n";
    let summary = fixture.run_with_input("import expiring - --format csv --json", rows).parse_lines();
    assert_eq!((&summary[0]["imported_count"], &summary[0]["expired_count"]), (&json!(1), &json!(1)));
    let expires_at_ms = fixture.export_table("expiring").parse_lines()[0]["expires_at_ms"].as_u64().unwrap();
    assert!(expires_at_ms.abs_diff(4_000_000_000_000) < 60_000);
    assert_eq!(fixture.list_state_extensions(), ["archive"; 4]);
}

#[test]
fn export_keeps_the_white_space_of_values() {
    let fixture = Fixture::start(&["source", "jsonl", "csv", "edited"]);
    let texts = ["{\n \"a\": 1\n}", "[1,\r\n2]\r\n", " 1 ", "\t\"a\"\n", "[1,\r2]"];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let database = runtime.block_on(slotdb::Database::connect(fixture.server.addresses.split(','))).unwrap();
    let values = texts.map(|text| slotdb::Value::Json(text.into()));
    for (key, value) in (0..).zip(values.clone()) {
        assert!(runtime.block_on(database.transaction().put("source", key, value).commit()).unwrap().is_committed());
    }
    let read_values = |table| {
        let page = runtime.block_on(database.scan(slotdb::Scan::new(table, slotdb::KeyRange::all()))).unwrap();
        Vec::from_iter(page.rows.into_iter().map(|row| row.value))
    };
    assert_eq!(read_values("source"), values);
    for format in ["jsonl", "csv"] {
        fixture.run_command(&format!("export source rows.{format}")).expect_exit_code(0);
        fixture.run_command(&format!("import {format} rows.{format}")).expect_exit_code(0);
        assert_eq!(read_values(format), values, "{format}");
    }
    let mut edited_row = fixture.export_table("source").parse_lines().remove(0);
    edited_row["value"]["a"] = json!(2);
    fixture.run_with_input("import edited -", edited_row.to_string().as_bytes()).expect_exit_code(0);
    assert_eq!(read_values("edited"), [json!({ "a": 2 }).into()]);
}

#[test]
fn csv_as_spreadsheets_save_it_gives_the_same_rows() {
    let clean = "id,name,price\n7,\"Zoë, B\",1234.5\n007,,\n";
    let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants: [(&[u8], &str); 6] = [
        (clean.as_bytes(), ""),
        (&utf16, ""),
        (
            "\u{feff}Prices;;\r\n;;\r\nid;name;price;\r\n7;Zoë, B;1.234,5;\r\n;;;\r\n007;;;".as_bytes(),
            "--decimal-separator ,",
        ),
        (
            b"id\tname\tprice\n7\tZo\xeb, B\t+1234.5\n007\t\tNA\nTotal\t\t1234.5\n",
            "--encoding windows-1252 --null NA --total-rows skip",
        ),
        ("id | name | price\n7 | Zoë, B | 1234.5\n007 | |\n".as_bytes(), "--whitespace trim"),
        ("id,name,price\r7,\"Zoë, B\",1234.5\rid,name,price\r007,,\r".as_bytes(), ""),
    ];
    let expected = [
        json!({ "key": ["007"], "value": { "id": "007", "name": null, "price": null } }),
        json!({ "key": [7], "value": { "id": 7, "name": "Zoë, B", "price": 1234.5 } }),
    ];
    let fixture = Fixture::start(&["0", "1", "2", "3", "4", "5"]);
    for (index, (input, options)) in variants.into_iter().enumerate() {
        let command_line = format!("import {index} - --format csv --key id --type price=number {options}");
        fixture.run_with_input(&command_line, input).expect_exit_code(0);
        assert_eq!(fixture.export_table(&index.to_string()).parse_lines(), expected, "variant {index}");
    }
}

impl Fixture {
    /// Imports `input` into a new table, and returns its values in key order.
    pub fn import_values(&self, options: &str, input: &[u8]) -> Value {
        let table = format!("t{}", rand::random::<u64>());
        self.run_command(&format!("create-table {table}")).expect_exit_code(0);
        self.run_with_input(&format!("import {table} - --key id {options}"), input).expect_exit_code(0);
        self.export_table(&table).parse_lines().into_iter().map(|mut row| row["value"].take()).collect()
    }
}

#[test]
fn postgres_formats_keep_nulls_and_escapes() {
    let text = "1\t\\N\t49.50\n2\t\t\\N\n3\t\\\\N\t10\n4\t a\\nb\\t\"c\",\\\\\\r\t-0.5\n";
    let csv = "1,,49.50\n2,\"\",\n3,\\N,10\n4,\" a\nb\t\"\"c\"\",\\\r\",-0.5\n";
    let expected = json!([
        { "id": 1, "note": null, "price": 49.5 },
        { "id": 2, "note": "", "price": null },
        { "id": 3, "note": "\\N", "price": 10 },
        { "id": 4, "note": " a\nb\t\"c\",\\\r", "price": -0.5 },
    ]);
    let fixture = Fixture::start(&[]);
    for (options, input) in [
        ("postgres-text --columns id,note,price", text.to_owned()),
        ("postgres-text", format!("id\tnote\tprice\n{text}\\.\n\n").replace('\n', "\r\n")),
        ("postgres-text --columns id,note,price", text.replace(" a", "\\40\\x61")),
        ("postgres-csv --columns id,note,price", csv.to_owned()),
        ("postgres-csv", format!("id,note,price\n{csv}")),
        (
            "postgres-csv --columns id,note,price --null NA --empty-cells string",
            csv.replace("1,,", "1,NA,").replace("\"\",\n", ",NA\n"),
        ),
        ("csv --columns id,note,price --whitespace keep --backslashes keep", csv.to_owned()),
    ] {
        assert_eq!(fixture.import_values(&format!("--format {options}"), input.as_bytes()), expected, "{options}");
    }
}

#[test]
fn csv_tells_null_from_an_empty_string() {
    let fixture = Fixture::start(&[]);
    for (options, expected) in [
        ("", json!([null, "", "NA", "NA"])),
        ("--null NA", json!([null, "", null, "NA"])),
        ("--empty-cells string", json!(["", "", "NA", "NA"])),
        ("--empty-cells null", json!([null, null, "NA", "NA"])),
    ] {
        let values =
            fixture.import_values(&format!("--format csv --columns id,n {options}"), b"1;\n2;\"\"\n3;NA\n4;\"NA\"");
        assert_eq!(values.as_array().unwrap().iter().map(|value| value["n"].clone()).collect::<Value>(), expected);
    }
}

#[test]
fn untyped_columns_have_one_type_in_keys_values_and_indexes() {
    let fixture = Fixture::start(&["t"]);
    let input = b"id,price,zip,phone,sold,code\n10,10,10001,+4930,true,\"1\"\nA,49.5,02134,+4940,FALSE,\"2\"\n";
    let expected = json!([
        { "id": "A", "price": 49.5, "zip": "02134", "phone": "+4940", "sold": false, "code": "2" },
        { "id": 10, "price": 10, "zip": "10001", "phone": "+4930", "sold": true, "code": "1" },
    ]);
    assert_eq!(fixture.import_values("--format csv", input), expected);
    let output = fixture.run_with_input("import t - --format csv --key id", input).expect_exit_code(0);
    assert!(output.stderr.contains("column \"zip\" holds strings, because line 3 has \"02134\""), "{output:?}");
    for field in ["id", "price"] {
        fixture.run_command(&format!("create-index t {field} {field}")).expect_exit_code(0);
        let rows = fixture.run_command(&format!("scan t --index {field} --prefix 10 --json")).expect_exit_code(0);
        assert_eq!(rows.parse_lines()[0]["key"], json!([10]));
    }
}

#[test]
fn csv_export_writes_columns_that_import_reads_back() {
    let fixture = Fixture::start(&["t"]);
    let rows = br#"{"key":[1],"value":{"zip":"10","price":1.10,"note":"","tags":["a"]}}
{"key":[2],"value":{"id":2,"note":"a,\"b\"\nc","price":null,"sold":true}}"#;
    fixture.run_with_input("import t -", rows).expect_exit_code(0);
    let text = fixture.run_command("export t --format csv --key id").expect_exit_code(0).stdout;
    let expected = json!([
        { "id": 1, "zip": "10", "price": 1.1, "note": "", "tags": ["a"], "sold": null },
        { "id": 2, "zip": null, "price": null, "note": "a,\"b\"\nc", "tags": null, "sold": true },
    ]);
    assert_eq!(fixture.import_values("--format csv", text.as_bytes()), expected);
    let output = fixture.run_command("export t --format csv --key id --columns price,zip --verbatim");
    assert_eq!(output.stdout, "\"id\",\"price\",\"zip\"\n1,1.10,\"10\"\n2,,\n");
    fixture.run_command("export t --format csv --key a,b").expect_error("row [1]: the key has 1 parts");
    fixture.run_command("export t --format csv --key zip").expect_error("row [1]: the field \"zip\" is \"10\"");
    fixture.run_command("put t 3 3").expect_exit_code(0);
    fixture.run_command("export t --format csv --key id").expect_error("row [3]: the value is not a JSON object");
}

#[test]
fn csv_export_keeps_a_field_whose_name_is_empty() {
    // The second header needs two more columns for its mark.
    for value in [json!({ "id": 1, "n": 2, "": "a" }), json!({ "id": 1, "": "" })] {
        let fixture = Fixture::start(&["t"]);
        fixture.run_with_input("import t - --key id --format jsonl", value.to_string().as_bytes()).expect_exit_code(0);
        let text = fixture.run_command("export t --format csv --key id").expect_exit_code(0).stdout;
        assert_eq!(fixture.import_values("--format csv", text.as_bytes()), json!([value]), "{text}");
    }
}

#[test]
fn invalid_file_names_the_line_and_imports_nothing() {
    let fixture = Fixture::start(&["t"]);
    let long_record = format!("id,n\n1,1\n2,\"{}", "x".repeat(5 << 20));
    let cases: [(&str, &[u8], &str); 34] = [
        ("csv", b"id,n\n1,1\n2,(7.75)\n", "line 3: column \"n\": \"(7.75)\" is not a number"),
        ("csv", b"id,n\n1,1\n2,#DIV/0!\n", "line 3: column \"n\": \"#DIV/0!\" is not a number"),
        ("csv --encoding shift_jis", b"id,n\n1,1\n2,a\x81 \n", "line 3: \"a\u{fffd} \" has bytes that are invalid"),
        ("csv", b"\xff\xfei\0d\0\n\0a\0\0\xd8b\0", "line 2: \"a\u{fffd}b\" has bytes"),
        ("csv", b"\xff\xfei\0d\0\n\0a\0b", "line 2: \"a\u{fffd}\" has bytes"),
        ("csv", b"\xef\xbb\xbfid\na\xeb\n", "line 2: \"a\u{fffd}\" has bytes"),
        ("jsonl --encoding euc-kr", b"{\"id\":\"\xff\"}", "has bytes that are invalid"),
        ("csv", b"id\tn\n1\t\\N\n", "--format postgres-text"),
        ("csv", b"id\tn\n1\ta\\nb\n", "line 2: column \"n\": \"a\\\\nb\" may be escaped"),
        ("csv", b"id,n\n1,\"5\" disk\"\n", "line 2: a quote is not closed"),
        ("csv", b"id,n\n1,1\n2,NA\n", "line 3: column \"n\": \"NA\" is not a number; --null"),
        ("csv", b"id;n\n1;1\n2;1,5\n", "line 3: column \"n\": \"1,5\" depends on the decimal separator"),
        ("postgres-text", b"1\ta\n", "--columns"),
        ("postgres-text --columns id,n", b"1\ta\n\\N\tb\n", "line 2: column \"id\": the key cell is NULL"),
        ("postgres-text --columns id,n", b"1\ta\n\\.\n2\tb\n", "line 3: there is text after"),
        ("postgres-text --columns id,n", b"1\t\\377\n", "line 1: \"\u{fffd}\" has bytes"),
        ("csv", b"id,n\n1,1\n2.0,2\n", "line 3: column \"id\": the key cell \"2.0\" may be an integer"),
        ("jsonl", b"{\"id\":1}\r{\"id\":2}\r", "line 1: the lines end in CR alone"),
        ("jsonl", b"{\"id\":1,\"n\":NaN}\n", "at \"NaN}\""),
        ("csv", b"id,n\n1,1\n\n2,\"2\n3,3\n", "line 4: a quote is not closed"),
        ("csv", b"id,n\r\n1,1\r\n\r\n2\r\n", "line 4: the record has 1 cells"),
        ("csv", b"id,n\n1,\"a\nb\"\n2,2,2\n", "line 4: cell 3"),
        ("csv", b"id,n\n1,1\n2,\xeb\n", "line 3: \"\u{fffd}\" has bytes that are invalid"),
        ("csv", b"id,n\n1,1\n 2,2\n", "--whitespace"),
        ("csv", b"id,n\n1,1\n,2\n", "line 3: column \"id\": the key cell is empty"),
        ("csv", b"id,n\n1,1\nTotal,1\n", "--total-rows"),
        ("csv", b"id,n,n\n1,1,1\n", "twice"),
        ("csv", b"name,n\n1,1\n", "The first line is \"name,n\""),
        ("csv", long_record.as_bytes(), "line 3: the record exceeds"),
        ("csv --type n=number", b"id;n\n1;1\n2;1.234\n", "--decimal-separator"),
        ("jsonl", b"{\"id\":1}\n\n{\"id\":2}\n{\"id\":1}\n", "lines 1 and 4 have the same key [1]"),
        ("jsonl", b"{\"id\":1}\n{\"id\":2.5}\n", "line 2: the key field \"id\" is 2.5"),
        ("jsonl", b"{\"id\":1}\n{\"id\":2", "line 2: EOF"),
        ("jsonl", b"[{\"id\":1}]", "found an array"),
    ];
    for (format, input, expected_message) in cases {
        fixture.run_with_input(&format!("import t - --key id --format {format}"), input).expect_error(expected_message);
    }
    assert_eq!(fixture.export_table("t").stdout, "");
}

#[test]
fn killed_import_resumes_and_writes_each_row_once() {
    const ROW_COUNT: u64 = 150_000;
    let fixture = Fixture::start(&["t"]);
    let text = (0..ROW_COUNT).fold(String::new(), |mut text, id| {
        writeln!(text, r#"{{"id":{id}}}"#).unwrap();
        text
    });
    std::fs::write(fixture.directory.path().join("rows.jsonl"), text).unwrap();
    // This row stops the first two runs before the end, whenever the kill arrives.
    fixture.run_command("put t 100000 0").expect_exit_code(0);
    let mut first_run = fixture.create_command("import t rows.jsonl --key id --concurrency 2").spawn().unwrap();
    fixture.run_command("watch t --after 0 --prefix 0 --limit 1").expect_exit_code(0);
    first_run.kill().and_then(|()| first_run.wait()).unwrap();
    fixture
        .run_command("import t rows.jsonl --key id --concurrency 8")
        .expect_error("line 100001: the table already has a row");

    // Neither change may be undone by sending the first batch again.
    fixture.run_command("delete t 0").expect_exit_code(0);
    fixture.run_command("put t 1 \"edited\"").expect_exit_code(0);
    let output = fixture.run_command("import t rows.jsonl --key id --replace --json").expect_exit_code(0);
    let [imported, resumed] =
        ["imported_count", "resumed_count"].map(|name| output.parse_lines()[0][name].as_u64().unwrap());
    assert!(imported + resumed == ROW_COUNT && (100_000..ROW_COUNT).contains(&resumed), "{output:?}");

    // The export has read only its first pages when the last row changes.
    let mut export = fixture.create_command("export t").spawn().unwrap();
    let (mut stdout, mut text) = (export.stdout.take().unwrap(), vec![0]);
    stdout.read_exact(&mut text).unwrap();
    fixture.run_command(&format!("delete t {}", ROW_COUNT - 1)).expect_exit_code(0);
    stdout.read_to_end(&mut text).unwrap();
    assert!(export.wait().unwrap().success());
    let rows = serde_json::Deserializer::from_slice(&text).into_iter::<Value>().map(Result::unwrap);
    let create_row = |id| json!({ "key": [id], "value": if id == 1 { json!("edited") } else { json!({ "id": id }) } });
    assert!(rows.eq((1..ROW_COUNT).map(create_row)));
    assert_eq!(fixture.list_state_extensions(), ["archive"]);
}

impl Fixture {
    pub fn write_numbered_rows(&self, row_count: usize) {
        let text: String = (0..row_count).map(|id| format!("{{\"id\":{id}}}\n")).collect();
        std::fs::write(self.directory.path().join("rows.jsonl"), text).unwrap();
    }

    pub fn recreate_table(&self, table: &str) {
        self.run_command(&format!("drop-table {table}")).expect_exit_code(0);
        self.run_command(&format!("create-table {table}")).expect_exit_code(0);
    }
}

#[test]
fn resumed_import_sends_the_batches_of_a_dropped_table_again() {
    const IMPORT: &str = "import t rows.jsonl --key id --concurrency 1 --json";
    let fixture = Fixture::start(&["t"]);
    fixture.write_numbered_rows(5000);
    for existing_id in [4000, 2000] {
        fixture.recreate_table("t");
        fixture.run_command(&format!("put t {existing_id} 0")).expect_exit_code(0);
        fixture.run_command(IMPORT).expect_error(&format!("already has a row [{existing_id}]"));
    }
    fixture.run_command("delete t 2000").expect_exit_code(0);
    assert_eq!(fixture.run_command(IMPORT).expect_exit_code(0).parse_lines()[0]["resumed_count"], 2000);
    assert_eq!(fixture.export_table("t").stdout.lines().count(), 5000);
}

#[test]
fn import_fails_if_its_table_is_replaced_while_it_runs() {
    const ROW_COUNT: usize = 100_000;
    let fixture = Fixture::start(&["t"]);
    fixture.write_numbered_rows(ROW_COUNT);
    let import = fixture.create_command("import t rows.jsonl --key id --concurrency 1").spawn().unwrap();
    fixture.run_command("watch t --after 0 --prefix 0 --limit 1").expect_exit_code(0);
    kill_process(Pid::from_child(&import), Signal::STOP).unwrap();
    fixture.recreate_table("t");
    kill_process(Pid::from_child(&import), Signal::CONT).unwrap();
    let output = import.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    // Without --replace, this also fails if it repeats a batch that went into the new table.
    fixture.run_command("import t rows.jsonl --key id").expect_exit_code(0);
    assert_eq!(fixture.export_table("t").stdout.lines().count(), ROW_COUNT);
}
