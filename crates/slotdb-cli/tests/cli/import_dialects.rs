//! Files as MySQL, PostgreSQL, spreadsheets and people write them give the right values or name the ambiguity.

use serde_json::{Value, json};

use crate::transfer::Fixture;

#[test]
fn mysql_formats_keep_nulls_and_escapes() {
    let expected = json!([
        { "id": 1, "note": null, "price": 49.5 },
        { "id": 2, "note": "", "price": null },
        { "id": 3, "note": "\"a\\b\",\0\tc\nd", "price": 10 },
    ]);
    let outfile = "1\t\\N\t49.50\n2\t\t\\N\n3\t\"a\\\\b\",\\0\\\tc\\\nd\t10\n";
    let batch = "id\tnote\tprice\n1\tNULL\t49.50\n2\t\tNULL\n3\t\"a\\\\b\",\\0\\tc\\nd\t10\n";
    let enclosed = "1,\\N,49.50\n2,\"\",\\N\n3,\"\\\"a\\\\b\\\",\\0\tc\\\nd\",10\n";
    let fixture = Fixture::start(&["t"]);
    for (options, input) in [
        ("mysql-text --columns id,note,price", outfile),
        ("mysql-text --null NULL", batch),
        ("mysql-text --null NULL", &batch.replace('\n', "\r\n")),
        ("mysql-csv --columns id,note,price", enclosed),
    ] {
        assert_eq!(fixture.import_values(&format!("--format {options}"), input.as_bytes()), expected, "{input:?}");
    }
    let input = [enclosed, "4,\"a\"b,1\n"].concat();
    let output = fixture.run_with_input("import t - --key id --format mysql-csv --columns id,a,b", input.as_bytes());
    output.expect_error("line 5: there is text after a closing quote");
}

#[test]
fn unambiguous_files_need_no_option() {
    let fixture = Fixture::start(&[]);
    let guest = json!([{ "id": 1, "name": "B, Zoë", "total": 1200.5 }]);
    for (format, input, expected) in [
        ("csv", "ID,name,total\n1,\"B, Zoë\",\"1,200.5\"\n", &guest),
        ("csv --type total=number", "Id,name,TOTAL\n1,\"B, Zoë\",1200.5\n", &guest),
        ("csv", "id, \"name\", total\n1, \"B, Zoë\",  1200.5\n", &guest),
        ("csv", "id,name,total\n1, \"B, Zoë\", 1200.5\n", &guest),
        ("csv --columns id,name,total", "1, \"B, Zoë\", 1200.5\n", &guest),
        ("csv", "\"id\",\"name\",\"total\"\n\"1\",\"B, Zoë\",\"1200.5\"\n", &guest),
        ("csv --whitespace keep", "id, n\n1, a\n", &json!([{ "id": 1, "n": " a" }])),
        ("csv", "id,n\n1,\\\\host\\share\n", &json!([{ "id": 1, "n": "\\\\host\\share" }])),
        ("postgres-csv", "id,vip\n1,f\n2,t\n", &json!([{ "id": 1, "vip": false }, { "id": 2, "vip": true }])),
        ("postgres-csv", "id,n\n1,f\n2,m\n", &json!([{ "id": 1, "n": "f" }, { "id": 2, "n": "m" }])),
    ] {
        assert_eq!(fixture.import_values(&format!("--format {format}"), input.as_bytes()), *expected, "{input:?}");
    }
}

#[test]
fn ambiguous_cell_names_its_line_and_the_option_that_gives_the_right_value() {
    let fixture = Fixture::start(&["t"]);
    let cases: [(&str, &str, &str, Value); 13] = [
        ("id\tn\n1\tNULL\n2\ta\n", "\"NULL\"", "--null \"NULL\"", Value::Null),
        ("id\tn\n1\tNULL\n2\ta\n", "\"NULL\"", "--type n=string", json!("NULL")),
        ("id,n\n1,\"a\\\\b\"\n", r#""a\\\\b""#, "--format mysql-csv", json!("a\\b")),
        ("id,n\n1,\"a\\\\b\"\n", r#""a\\\\b""#, "--backslashes keep", json!("a\\\\b")),
        ("id,n\n1,\"a\\\nb\"\n", r#""a\\\nb""#, "--format mysql-csv", json!("a\nb")),
        ("id,n\r\n1,$49.50\r\n2,\"$1,200.00\"\r\n", "\"$49.50\"", "--type n=number", json!(49.5)),
        ("id,n\n1,－１２．５\n", "\"－１２．５\"", "--type n=number", json!(-12.5)),
        ("id,n\n1,15%\n", "\"15%\"", "--type n=string", json!("15%")),
        ("id,n\n1,4.00638E+12\n", "\"4.00638E+12\"", "--type n=number", json!(4.00638E+12)),
        ("id,n\n1,f\n2,t\n", "\"f\"", "--type n=boolean", json!(false)),
        ("id,n\n1,'=1+1\n", "\"'=1+1\"", "--apostrophes keep", json!("'=1+1")),
        ("id,n\n1, a\n2,b\n", "\" a\"", "--whitespace trim", json!("a")),
        ("id,n\n1,\"1,5\"\n", "\"1,5\"", "--decimal-separator ,", json!(1.5)),
    ];
    for (input, value, option, expected) in cases {
        let output = fixture.run_with_input("import t - --key id --format csv", input.as_bytes()).expect_exit_code(1);
        assert!(["line 2: column \"n\"", value, option].iter().all(|part| output.stderr.contains(part)), "{output:?}");
        let format = if option.starts_with("--format") { "" } else { "--format csv" };
        let values = fixture.import_values(&format!("{format} {}", option.replace('"', "")), input.as_bytes());
        assert_eq!(values[0]["n"], expected, "{input:?}");
    }
    for (input, expected_message) in [
        ("id,n\r\n4.00638E+12,a\r\n", "line 2: column \"id\": \"4.00638E+12\" may be a long integer"),
        ("id,n\n\"1\",a\n", "line 2: column \"id\": the key cell \"1\" may be an integer or a string"),
        ("id,n\n1e+05,a\n", "the key cell \"1e+05\" may be an integer or a string"),
        ("id,n\n1,a\n4.00638e+12,a\n", "the key cell \"4.00638e+12\" may be an integer or a string"),
        ("id,a,b\n1,x,y\nid,b,A\n2,y,x\n", "line 3: this may be a record, or the header in another"),
        ("\"id\",\"a\"\n1,\"x\"\n\"a\",\"id\"\n\"x\",2\n", "line 3: this may be a record, or the header in another"),
        ("id,n\n1E+05,a\n", "the key cell \"1E+05\" may be an integer or a string"),
        ("id,n\n1.0E7,a\n", "the key cell \"1.0E7\" may be an integer or a string"),
        ("ID,Id\n1,2\n", "\"id\" fits several of the columns"),
    ] {
        fixture.run_with_input("import t - --key id --format csv", input.as_bytes()).expect_error(expected_message);
    }
    let values = fixture.import_values("--format csv --apostrophes strip", b"id,n\n1,'=1+1\n2,'tis\n");
    assert_eq!(values, json!([{ "id": 1, "n": "=1+1" }, { "id": 2, "n": "'tis" }]));
}

#[test]
fn key_column_of_integers_gets_no_string_key_silently() {
    let fixture = Fixture::start(&["t"]);
    let (formatted, summary) = ("may be a formatted integer or a string", "may be a summary row");
    let integers = json!([999, 1001]);
    for (input, expected_message, options, expected_keys) in [
        ("id,n\n999,a\n\"1,001\",b\n", formatted, "--type id=integer --decimal-separator .", &integers),
        ("id,n\n999,1\n\"1,001\",2\n", formatted, "--type id=integer --decimal-separator .", &integers),
        ("id\n999\n\"1,001\"\n", formatted, "--type id=integer --decimal-separator .", &integers),
        ("id\n\"42\"\n\"1,001\"\n", formatted, "--type id=string", &json!(["1,001", "42"])),
        ("id;n\n999;a\n1.001;b\n", formatted, "--type id=integer --decimal-separator ,", &integers),
        ("id;n\n999;a\n1\u{a0}001;b\n", formatted, "--type id=integer", &integers),
        ("id;n\n1'001;a\n1'002;b\n", formatted, "--type id=string", &json!(["1'001", "1'002"])),
        ("n,id\na,999\nb,1001\n,Total\n", summary, "--total-rows skip", &integers),
        ("n,id\na,999\nb,1001\nall,Total\n", summary, "--total-rows skip", &integers),
        ("m,n,id\nx,a,999\nx,b,1001\n,Total,\n", summary, "--total-rows skip", &integers),
        ("m,n,id\nx,a,999\n,Sum,1001\n", summary, "--total-rows keep", &integers),
        ("id,n\n999,a\n1001,b\nSumme,c\n", summary, "--total-rows keep", &json!(["Summe", 999, 1001])),
        ("id,n\n999,a\n#N/A,b\n", "may stand for a missing key", "--type id=string", &json!(["#N/A", "999"])),
    ] {
        let output = fixture.run_with_input("import t - --key id --format csv", input.as_bytes());
        output.expect_exit_code(1).expect_error(expected_message);
        let values = fixture.import_values(&format!("--format csv {options}"), input.as_bytes());
        let keys = Value::from_iter(values.as_array().unwrap().iter().map(|value| value["id"].clone()));
        assert_eq!(keys, *expected_keys, "{input:?}");
    }
    let output = fixture.run_with_input("import t - --key id --format csv", b"id,n\n007,a\n42,b\n").expect_exit_code(0);
    assert!(
        output.stderr.contains(r#"both integers, as "42" on line 3, and strings, as "007" on line 2"#),
        "{output:?}"
    );
}

#[test]
fn record_with_a_key_and_an_inner_label_is_never_skipped() {
    let fixture = Fixture::start(&["t"]);
    let input = b"title,surname,id\nDr,Lee,1\n,Sum,2\nTotal,,\n";
    let output = fixture.run_with_input("import t - --key id --format csv --total-rows skip", input);
    output.expect_exit_code(1).expect_error(r#"line 3: "Sum" may be a summary row, but the record has a key"#);
}

#[test]
fn file_that_quotes_every_cell_gets_notices_of_the_types_that_it_cannot_show() {
    let fixture = Fixture::start(&["t"]);
    let output = fixture.run_with_input("import t - --key id --format csv", b"\"id\",\"n\"\n\"1\",\"\"\n");
    for notice in ["line 2: column \"id\": \"1\" is an integer", "line 2: column \"n\": \"\" is an empty string"] {
        assert!(output.stderr.contains(notice), "{output:?}");
    }
    assert_eq!(fixture.export_table("t").parse_lines(), [json!({ "key": [1], "value": { "id": 1, "n": "" } })]);
}

#[test]
fn exports_without_escapes_keep_their_values() {
    let fixture = Fixture::start(&["t"]);
    let input = r#""id","a","b","c","d","n"
"1","'=1+1","=1+1","a\\b","$1,200.00",5
true,"NULL","t","4.00638E+12","15%",
"#;
    let expected = json!([
        { "id": "1", "a": "'=1+1", "b": "=1+1", "c": "a\\\\b", "d": "$1,200.00", "n": 5 },
        { "id": true, "a": "NULL", "b": "t", "c": "4.00638E+12", "d": "15%", "n": null },
    ]);
    assert_eq!(fixture.import_values("--format csv", input.as_bytes()), expected);
    let input = b"key,value,value_base64,expires_at_ms\n[1],,=,\n[2],,+w==,\n";
    fixture.run_with_input("import t - --format csv", input).expect_exit_code(0);
    let expected = [json!({ "key": [1], "value_base64": "" }), json!({ "key": [2], "value_base64": "+w==" })];
    assert_eq!(fixture.export_table("t").parse_lines(), expected);
}

#[test]
fn a_further_null_text_keeps_the_nulls_of_a_dump() {
    let fixture = Fixture::start(&["t"]);
    let expected = json!([{ "id": 1, "n": 4.5, "buyer": null }, { "id": 2, "n": null, "buyer": "Ann" }]);
    let (text, csv) = ("1\t4.5\t\\N\n2\tNaN\tAnn\n", "1,4.5,\n2,NaN,Ann\n");
    for (format, input) in [
        ("mysql-text", text),
        ("postgres-text", text),
        ("mysql-csv", "1,4.5,\\N\n2,NaN,\"Ann\"\n"),
        ("postgres-csv --null=", csv),
    ] {
        let options = format!("--format {format} --columns id,n,buyer --null NaN");
        assert_eq!(fixture.import_values(&options, input.as_bytes()), expected, "{format}");
    }
    let command_line = "import t - --key id --format postgres-csv --columns id,n,buyer --null NaN";
    fixture.run_with_input(command_line, csv.as_bytes()).expect_error("may be NULL or an empty string");
}

#[test]
fn a_file_of_one_column_gets_the_checks_of_any_other() {
    let fixture = Fixture::start(&["t"]);
    let run_import = |input: &str| fixture.run_with_input("import t - --key id --format csv", input.as_bytes());
    run_import("id\r\n4.00638E+12\r\n73513537\r\n").expect_error("a spreadsheet has rounded");
    assert!(run_import("id\n\"42\"\n7\n").expect_exit_code(0).stderr.contains("\"42\" is read as that string"));
    run_import("id\n999\n\"1,001\"\n").expect_exit_code(1).expect_error("may be a formatted integer or a string");
}

#[test]
fn a_header_is_never_a_record_and_a_record_never_the_header() {
    let fixture = Fixture::start(&["t"]);
    let expected = json!([{ "id": 1, "n": 5 }, { "id": 2, "n": 6 }]);
    for (options, input) in [
        ("", "\u{feff}id,n\r\n1,5\r\n\u{feff}id,n\r\n2,6\r\n"),
        ("", "\u{feff}\"id\",\"n\"\n1,5\n\u{feff}\"id\",\"n\"\n2,6\n"),
        ("--columns id,n", "\u{feff}1,5\n\u{feff}2,6\n"),
        ("", "id,n\n1,5\nid,n,\n2,6\n"),
        ("", "Exported by,Ann\n\nid,n\n1,5\n2,6\n"),
    ] {
        assert_eq!(fixture.import_values(&format!("--format csv {options}"), input.as_bytes()), expected, "{input:?}");
    }
    let output = fixture.run_with_input("import t - --key id --format csv", b"id,n\nA,b\nID,N\n");
    output.expect_error("line 3: this may be a record, or the header");
    assert_eq!(fixture.import_values("--format csv", b"id,n\n\"ID\",N\n"), json!([{ "id": "ID", "n": "N" }]));
    let input = b"ticket_id,item\n1,Parking\n2,Ticket\n3,Drink\n";
    fixture.run_with_input("import t - --key ticket --format csv", input).expect_error("line 3 has the key columns");
}

#[test]
fn first_line_with_some_names_of_columns_is_refused() {
    let fixture = Fixture::start(&["t"]);
    for (format, input) in [
        ("csv", "id,total\n1,9800\n"),
        ("csv", "\"ID\",\"total\"\n\"1\",\"9800\"\n"),
        ("csv", "order,cents\n1,9800\n"),
        ("postgres-text", "id\ttotal\n1\t9800\n"),
    ] {
        let command_line = format!("import t - --key id --columns id,cents --format {format}");
        fixture
            .run_with_input(&command_line, input.as_bytes())
            .expect_error("line 1: this may be a record, or a header");
    }
    assert_eq!(fixture.export_table("t").stdout, "");
    let values = fixture.import_values("--format csv --columns id,name", b"id,name\nid,Ida\n");
    assert_eq!(values, json!([{ "id": "id", "name": "Ida" }]));
}

#[test]
fn header_with_no_name_of_columns_is_refused() {
    let fixture = Fixture::start(&["t"]);
    for (options, input) in [
        ("id,cents --format csv", "order,total\n1,9800\n"),
        ("id,cents --format csv", "Order No,Total 2026\nA-1,9800\nA-2,\n"),
        ("id,day --format csv", "name,date\nAda,2026-01-02\nBob,NA\n"),
        ("id --format csv", "order\n1\n2\n"),
        ("id,cents --format postgres-text", "order\ttotal\n1\t9800\n2\t\\N\n"),
    ] {
        let output = fixture.run_with_input(&format!("import t - --key id --columns {options}"), input.as_bytes());
        output.expect_exit_code(1).expect_error("line 1: this may be a record, or a header");
    }
    assert_eq!(fixture.export_table("t").stdout, "");
    for input in ["id,n\nx,y\na1,b1\n", "x,y\na,b\n", "7,none\n8,a1\n", "a1,\nb1,5\n"] {
        let values = fixture.import_values("--format csv --columns id,n", input.as_bytes());
        assert_eq!(values.as_array().unwrap().len(), 2, "{input:?}");
    }
}

#[test]
fn second_header_of_joined_dumps_is_refused() {
    let fixture = Fixture::start(&["t"]);
    for (format, delimiter) in
        [("postgres-csv", ","), ("postgres-text", "\t"), ("mysql-csv", ","), ("mysql-text", "\t")]
    {
        for (options, input, line_number) in [
            ("", "id,a,b\n1,5,6\nid,a,b\n2,7,8\n", 3),
            ("", "id,a,b\n1,5,6\nid,b,a\n2,8,7\n", 3),
            ("", "id,a,b\n1,5,6\nID,A,B\n2,7,8\n", 3),
            ("", "id\n1\nid\n2\n", 3),
            ("--columns id,a,b", "id,a,b\n1,5,6\nid,a,b\n2,7,8\n", 3),
            ("--columns id,a,b", "id,b,a\n2,8,7\n", 1),
        ] {
            let command_line = format!("import t - --key id --dry-run --format {format} {options}");
            let output = fixture.run_with_input(&command_line, input.replace(',', delimiter).as_bytes());
            output.expect_exit_code(1).expect_error(&format!("line {line_number}: this may be a record, or a header"));
        }
        let input = "a,b\nid,n\nn,id\n".replace(',', delimiter);
        let values = fixture.import_values(&format!("--format {format} --columns id,n"), input.as_bytes());
        assert_eq!(values, json!([{ "id": "a", "n": "b" }, { "id": "id", "n": "n" }, { "id": "n", "n": "id" }]));
    }
}

#[test]
fn second_header_of_joined_dumps_is_refused_after_a_byte_order_mark() {
    let fixture = Fixture::start(&["t"]);
    for (format, input) in [
        ("postgres-csv", "\u{feff}id,a\n1,x\n\u{feff}a,id\ny,2\n"),
        ("postgres-csv", "\u{feff}\"id\",\"a\"\n1,x\n\u{feff}\"id\",\"a\"\n2,y\n"),
        ("postgres-csv", "\u{feff}id, a\n1,x\n\u{feff}id, a\n2,y\n"),
        ("mysql-text", "id\ta\n1\tx\n\u{feff}id\ta\r\n2\ty\r\n"),
        ("postgres-text", "\u{feff}id\n1\n\u{feff}id\n2\n"),
        ("mysql-csv", "\u{feff}\"id\",\"a\"\n1,\"x\"\n\u{feff}\"id\",\"a\"\n2,\"y\"\n"),
        ("mysql-text", "id\ta\n1\tx\n\u{feff}ID\tA\n2\ty\n"),
    ] {
        let output = fixture.run_with_input(&format!("import t - --key id --format {format}"), input.as_bytes());
        output.expect_exit_code(1).expect_error("line 3: this may be a record, or a header");
    }
    for input in ["id,a\n1,x\n\u{feff}\u{feff}a,id\ny,2\n", "id,état\n1,a\nÉtat,Id\nb,2\n"] {
        let output = fixture.run_with_input("import t - --key id --format csv", input.as_bytes());
        output.expect_exit_code(1).expect_error("line 3: this may be a record, or the header in another order");
    }
    let values = fixture.import_values("--format postgres-csv", "a,id\n\u{feff}a,1\n".as_bytes());
    assert_eq!(values, json!([{ "id": 1, "a": "\u{feff}a" }]));
}

#[test]
fn name_of_the_only_column_is_data_in_a_file_without_a_header() {
    let fixture = Fixture::start(&[]);
    let import_ids = |input: &str| fixture.import_values("--format csv --columns id", input.as_bytes());
    assert_eq!(import_ids("en\nid\nfr\n"), json!([{ "id": "en" }, { "id": "fr" }, { "id": "id" }]));
    assert_eq!(import_ids("\nid\nen\nid\nfr\n"), json!([{ "id": "en" }, { "id": "fr" }]));
}
