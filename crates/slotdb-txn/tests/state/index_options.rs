//! Schemas, and indexes that include fields.

use slotdb_format::model::*;

use crate::harness::*;

/// More than the entry that starts a build reads.
const ROW_COUNT: i64 = 2000;

fn set_schema(type_text: Option<&str>) -> Operation {
    let fields = Vec::from_iter(type_text.map(|text| DeclaredField::parse("cents", text).unwrap()));
    Operation::SetSchema { table: "seats".into(), fields }
}

fn get_table_info(database: &TestDatabase) -> TableInfo {
    database.state.get_catalog().list_tables().into_iter().find(|table| &*table.name == "seats").unwrap()
}

fn create_filled_database() -> TestDatabase {
    let mut database = TestDatabase::new();
    for first in (0..ROW_COUNT).step_by(500) {
        let create_row = |key| put_seat(key, &format!(r#"{{"n":{},"cents":{key},"note":"x"}}"#, key % 7));
        database.commit(write_rows((first..first + 500).map(create_row)));
    }
    database
}

#[test]
fn a_schema_applies_once_every_row_fits_and_a_failed_one_leaves_the_last() {
    let mut database = create_filled_database();
    database.commit(write_rows([put_seat(ROW_COUNT, r#"{"cents":0.5}"#)]));
    database.commit(set_schema(Some("number")));
    assert_eq!(get_table_info(&database).declared_fields, []);
    assert_invalid(database.execute(write_rows([put_seat(1, r#"{"cents":"9800"}"#)])), "must have the type number");
    database.finish_background_work();
    database.commit(set_schema(Some("integer")));
    database.flush_to_checkpoint();
    database.replace_leader();
    assert_invalid(database.execute(write_rows([put_seat(1, r#"{"cents":1.5}"#)])), "must have the type integer");
    database.finish_background_work();
    let info = get_table_info(&database);
    assert_eq!((info.declared_fields[0].format_type(), info.indexes), ("number".to_owned(), Vec::new()));
    assert!(info.pending_schema.unwrap().has_failed);
    database.commit(write_rows([put_seat(1, r#"{"cents":1.5}"#)]));

    database.commit(set_schema(Some("decimal(1)?")));
    database.finish_background_work();
    database.commit(write_rows([put_seat(1, "{}")]));
    assert_invalid(database.execute(Operation::Insert(create_insert("seats", -1, r#"{"cents":0.25}"#))), "decimal(1)");
    database.commit(set_schema(None));
    database.commit(write_rows([put_seat(1, r#"{"cents":"9800"}"#)]));
    assert_eq!(get_table_info(&database).pending_schema, None);
}

#[test]
fn included_fields_give_the_result_of_an_ordinary_index() {
    let mut database = create_filled_database();
    database.commit(create_index("seats", "n", false));
    let (table, paths, included_paths) = ("seats".into(), vec!["n".to_owned()], vec!["cents".to_owned()]);
    let name = "covering".into();
    database.commit(Operation::CreateCoveringIndex { table, table_position: None, name, paths, included_paths });
    let large_row = format!(r#"{{"n":3,"cents":"{}"}}"#, "9".repeat(2000));
    let changes =
        [put_seat(1999, r#"{"n":1}"#), put_seat(3, &large_row), create_seat(-1, r#"{"n":2,"cents":1}"#, Some(5))];
    database.commit(write_rows(changes));
    database.finish_background_work();
    database.flush_to_checkpoint();
    database.time.0 += 5;
    database.commit(write_rows([mutate_seat(8, MutationKind::Delete), put_seat(9, r#"{"n":2,"cents":-9}"#)]));
    let scan_rows = |database: &TestDatabase, index: &str, filter_path: &str, field: &str| {
        let filters = vec![FieldFilter::new(filter_path, Comparison::NotEqual, "4")];
        let selection = Some(Selection { filters, output: ScanOutput::Fields(vec![vec![field.to_owned()]]) }.into());
        let (table, index) = ("seats".into(), Some(index.into()));
        let query = Query::Scan { table, index, range: KeyRange::all(), is_reverse: false, limit: 300, selection };
        scan_all_pages(&database.state.get_snapshot(), query, &[])
    };
    for (filter_path, field) in [("n", "cents"), ("cents", "n"), ("note", "cents"), ("n", "note")] {
        let expected = scan_rows(&database, "n", filter_path, field).unwrap();
        assert!(expected.len() > 1000);
        assert_eq!(scan_rows(&database, "covering", filter_path, field).unwrap(), expected);
    }

    // Without the stored rows, only a scan that reads none can succeed.
    database.commit(write_rows([mutate_seat(3, MutationKind::Delete)]));
    let expected = scan_rows(&database, "n", "n", "cents").unwrap();
    let keyspace = database.state.get_catalog().find_keyspace(&"seats".into(), None).unwrap();
    database.flush_to_checkpoint();
    database.base.records.retain(|key, _| key.keyspace != keyspace);
    database.reopen_checkpoint();
    assert!(scan_rows(&database, "n", "n", "cents").is_err());
    assert_eq!(scan_rows(&database, "covering", "n", "cents").unwrap(), expected);
}
