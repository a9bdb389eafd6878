//! Runs `bindings/conformance/cases.json`, whose format the README beside it describes, over HTTP and the command line.

use serde_json::{Value, json};

use crate::conformance_interface::{CallResult, Interface, InterfaceKind, InvalidInput};

/// These interfaces have no closures, and their JSON form runs all range checks after the row checks.
const NATIVE_CASES: [&str; 3] =
    ["closure_runs_once_for_a_key", "closure_sees_its_writes", "range_and_row_checks_run_in_order"];

#[test]
fn http_gives_the_expected_results() {
    run_cases(InterfaceKind::Http);
}

#[test]
fn http_gives_the_expected_results_with_an_idempotency_key_on_every_write() {
    run_cases(InterfaceKind::KeyedHttp);
}

#[test]
fn command_line_gives_the_expected_results() {
    run_cases(InterfaceKind::CommandLine);
}

fn run_cases(kind: InterfaceKind) {
    let interface = Interface::start(kind);
    let cases = slotdb::Value::Json(include_str!("../../../../bindings/conformance/cases.json").into());
    let cases = slotdb::decode_json(&cases).unwrap();
    for (table, calls) in cases.as_object().unwrap().iter().filter(|(name, _)| !NATIVE_CASES.contains(&&name[..])) {
        let start = interface.create_table(table, true);
        let mut case = Case { interface: &interface, table, start, cursor: Value::Null };
        // A count has no limit here.
        let is_available = |call: &&Value| call["call"] != "count" || call["options"]["limit"].is_null();
        for call in calls.as_array().unwrap().iter().filter(is_available) {
            let result = case.execute_call(call).unwrap_or_else(|InvalidInput| json!("invalid_input"));
            assert_eq!(result, call["expect"], "{table}: {call}");
        }
    }
}

struct Case<'a> {
    interface: &'a Interface,
    table: &'a str,
    start: u64,
    cursor: Value,
}

impl Case<'_> {
    fn execute_call(&mut self, call: &Value) -> CallResult<Value> {
        let (interface, table, options) = (self.interface, self.table, &call["options"]);
        let idempotency_key = call["idempotency_key"].as_str();
        let commit_mutation = |mutation: Value| {
            interface.commit_transaction(&[], &[mutation], idempotency_key).map(|verdict| format_verdict(&verdict))
        };
        Ok(match call["call"].as_str().unwrap() {
            "commit" => format_verdict(&self.commit_steps(call)?),
            "resolve_key" => format_verdict(&interface.resolve_key(idempotency_key.unwrap())?),
            "lookup_key" => format_verdict(&interface.lookup_key(idempotency_key.unwrap())?),
            "allocate" => {
                let claims = self.create_other_table("claims");
                let fields =
                    json!({"op": "allocate", "table": claims, "pool": table, "value": {}, "ttl_ms": call["ttl_ms"]});
                commit_mutation(merge_fields(options, fields))?
            }
            "delete_range" => commit_mutation(merge_fields(options, json!({"op": "delete_range", "table": table})))?,
            "copy_row" => {
                let value = format_value(&interface.get_row(table, &call["key"])?.unwrap());
                let copy = self.create_other_table("copy");
                let fields = json!({"op": "put", "table": copy, "key": call["key"], "ttl_ms": call["ttl_ms"]});
                commit_mutation(merge_fields(&encode_value(&value), fields))?
            }
            "insert" => self.insert_row(table, call)?,
            "insert_with_schema" => {
                let typed_table = self.create_other_table("typed");
                interface.set_schema(&typed_table, &call["fields"])?;
                self.insert_row(&typed_table, call)?
            }
            "list_conflicts" => {
                let conflicts = interface.list_conflicts().into_iter().filter(|conflict| conflict["table"] == table);
                conflicts.map(|conflict| json!([conflict["key"], format_value(&conflict)])).collect()
            }
            "get" => interface.get_row(table, &call["key"])?.iter().map(format_value).collect(),
            "scan" => format_keys(&self.scan_rows(options)?),
            "scan_values" => self.scan_rows(options)?.iter().map(format_value).collect(),
            "count" => interface.count_rows(table, options)?,
            "split_ranges" => {
                let mut range = merge_fields(options, json!({"parts": call["parts"]}));
                range.as_object_mut().unwrap().remove("where");
                let bounds = [vec![Value::Null], interface.split_range(table, &range)?, vec![Value::Null]].concat();
                let scan_part = |pair: &[Value]| {
                    let rows = self.scan_rows(&merge_fields(options, json!({"start": pair[0], "end": pair[1]})))?;
                    Ok(format_keys(&rows))
                };
                bounds.windows(2).map(scan_part).collect::<CallResult<_>>()?
            }
            "scan_page" => {
                let cursor = if call["continues"] == true { &self.cursor } else { &Value::Null };
                let row = call.get("at_version_of").map(|key| interface.get_row(table, key)).transpose()?.flatten();
                let snapshot = json!({"cursor": cursor, "at_position": row.unwrap_or_default()["version"]});
                let (rows, cursor) = interface.scan_page(table, &merge_fields(options, snapshot))?;
                self.cursor = cursor;
                json!([format_keys(&rows), !self.cursor.is_null()])
            }
            "create_index" => interface.create_index(table, call["path"].as_str().unwrap()).map(|()| Value::Null)?,
            "watch_claims" => {
                self.watch_tables(json!([format!("{table}_claims")]), call);
                Value::Null
            }
            "watch" => {
                let format_change = |change: &Value| match change["op"] == "put" {
                    true => json!([change["key"], format_value(change)]),
                    false => json!([change["key"]]),
                };
                let change_sets = self.watch_tables(json!([{"table": table, "prefix": call["prefix"]}]), call);
                change_sets.iter().map(|changes| Value::from_iter(changes.iter().map(format_change))).collect()
            }
            "watch_tables" => {
                let tables = json!([{"table": table, "prefix": call["prefix"]}, format!("{table}_copy")]);
                let format_change = |change: &Value| {
                    let source = if change["table"] == table { "own" } else { "copy" };
                    let kind = if change["expired"] == true { &json!("expire") } else { &change["op"] };
                    let values = Vec::from_iter((kind == "put").then(|| format_value(change)));
                    let previous = Vec::from_iter(change.get("previous").map(format_value));
                    json!([source, kind, change["key"], values, previous])
                };
                self.watch_tables(tables, call).iter().flatten().map(format_change).collect()
            }
            name => panic!("unknown call {name}"),
        })
    }

    fn create_other_table(&self, suffix: &str) -> String {
        let name = format!("{}_{suffix}", self.table);
        self.interface.create_table(&name, false);
        name
    }

    fn insert_row(&self, table: &str, call: &Value) -> CallResult<Value> {
        let row = merge_fields(&encode_value(&call["value"]), json!({"key": call["key"]}));
        Ok(json!(self.interface.insert_row(table, &row)?["outcome"] == "committed"))
    }

    /// Reads pages of two rows.
    fn scan_rows(&self, options: &Value) -> CallResult<Vec<Value>> {
        let (limit, mut rows, mut cursor) = (options["limit"].as_u64().unwrap_or(u64::MAX), Vec::new(), Value::Null);
        loop {
            let page_options = json!({"limit": (limit - rows.len() as u64).min(2), "cursor": cursor});
            let page = self.interface.scan_page(self.table, &merge_fields(options, page_options))?;
            rows.extend(page.0);
            cursor = page.1;
            if cursor.is_null() || rows.len() as u64 == limit {
                return Ok(rows);
            }
        }
    }

    /// The changes of each transaction.
    fn watch_tables(&self, tables: Value, call: &Value) -> Vec<Vec<Value>> {
        let options = json!({"tables": tables, "after": self.start, "previous": call["previous"]});
        let change_sets = self.interface.watch_tables(&options, call["count"].as_u64().unwrap() as usize);
        Vec::from_iter(change_sets.iter().map(|change_set| change_set["changes"].as_array().unwrap().clone()))
    }

    fn commit_steps(&self, call: &Value) -> CallResult<Value> {
        let (mut checks, mut mutations) = (Vec::new(), Vec::new());
        for step in call["steps"].as_array().unwrap() {
            let mut fields = match step[0].as_str().unwrap() {
                "check_absent" => json!({"condition": "absent"}),
                "check_exists" => json!({"condition": "exists"}),
                "check_version" => json!({"condition": "version", "version": step[2]}),
                "check_unchanged" => match self.interface.get_row(self.table, &step[1])? {
                    Some(row) => json!({"condition": "version", "version": row["version"]}),
                    None => json!({"condition": "absent"}),
                },
                "check_field" => {
                    let condition = &json!({"==": "equal", "<": "less"})[step[3].as_str().unwrap()];
                    json!({"condition": condition, "path": step[2], "value": step[4]})
                }
                name @ ("create" | "put") => merge_fields(&encode_value(&step[2]), json!({"op": name})),
                "delete" => json!({"op": "delete"}),
                "update" => json!({"op": "update", "set": [[step[2], step[3]]]}),
                "update_fields" => json!({"op": "update", "set": step[2]}),
                "increment" => merge_fields(
                    &json!({"op": "increment", "path": step[2], "delta": step[3]}),
                    json!({"floor": step[4], "ceiling": step[5]}),
                ),
                name => panic!("unknown step {name}"),
            };
            fields = merge_fields(&fields, json!({"table": self.table, "key": step[1]}));
            if fields["op"].is_null() { checks.push(fields) } else { mutations.push(fields) }
        }
        self.interface.commit_transaction(&checks, &mutations, call["idempotency_key"].as_str())
    }
}

/// `object` with those of `fields` that are not `null`.
fn merge_fields(object: &Value, fields: Value) -> Value {
    let fields = fields.as_object().unwrap().iter().filter(|(_, value)| !value.is_null());
    object.as_object().unwrap().iter().chain(fields).map(|(name, value)| (name, value.clone())).collect()
}

fn encode_value(value: &Value) -> Value {
    value.get("base64").map_or(json!({"value": value}), |text| json!({"value_base64": text}))
}

fn format_value(row: &Value) -> Value {
    row.get("value_base64").map_or(row["value"].clone(), |text| json!({"base64": text}))
}

fn format_keys(rows: &[Value]) -> Value {
    rows.iter().map(|row| row["key"].clone()).collect()
}

fn format_verdict(verdict: &Value) -> Value {
    match (&verdict["failed_check"], &verdict["results"]) {
        (Value::Null, Value::Array(results)) if !results.is_empty() => json!({"results": results}),
        (Value::Null, _) if verdict["outcome"] == "unused" => Value::Null,
        (Value::Null, _) => verdict["outcome"].clone(),
        (check, _) => json!({"reason": check["reason"], "key": check["key"], "value": format_value(&check["row"])}),
    }
}
