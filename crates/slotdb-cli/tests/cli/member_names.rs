//! A row may have the member name that `serde_json` reserves.

use crate::transfer::Fixture;

const VALUE: &str = r#"{"form":{"$serde_json::private::RawValue":"1"},"id":1}"#;

#[test]
fn a_reserved_member_name_passes_through_verdicts_import_and_export() {
    let fixture = Fixture::start(&["rows", "copy"]);
    fixture.run_command(&format!("put rows 1 {VALUE}")).expect_exit_code(0);
    assert!(fixture.run_command("put rows 1 {} --if-absent --json").expect_exit_code(3).stdout.contains(VALUE));
    let expected = fixture.export_table("rows").stdout;
    assert!(fixture.run_command("export rows --format csv --key id").expect_exit_code(0).stdout.contains("RawValue"));
    for format in ["jsonl", "csv"] {
        let text = fixture.run_command(&format!("export rows --format {format}")).expect_exit_code(0).stdout;
        fixture.run_with_input(&format!("import copy - --format {format}"), text.as_bytes()).expect_exit_code(0);
        assert_eq!(fixture.export_table("copy").stdout, expected);
        fixture.run_command("delete copy 1").expect_exit_code(0);
    }
    fixture.run_with_input("import copy - --format jsonl --key id", VALUE.as_bytes()).expect_exit_code(0);
    assert_eq!(fixture.export_table("copy").stdout, expected);
    fixture.run_command(r#"get rows {"$serde_json::private::RawValue":"1"}"#).expect_exit_code(2);
}
