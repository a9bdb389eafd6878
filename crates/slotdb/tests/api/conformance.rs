//! Runs `bindings/conformance/cases.json`, whose format the README beside it describes.

use std::time::Duration;

use serde_json::{Value as Json, json};
use slotdb::json::{
    JsonBound, JsonConflict, JsonFilters, JsonKey, JsonValue, JsonVerdict, parse_value_fields, select_fields,
};
use slotdb::{
    Allocation, ChangeKind, Comparison, Database, DeclaredField, Error, IndexDefinition, Key, KeyRange, Position,
    ReadWriteTransaction, Result, Route, Row, Scan, TableChangeKind, TableOptions, Value, Verdict, WatchOptions,
    create_key_range,
};

use crate::cluster::Cluster;

#[tokio::test]
async fn every_case_gives_the_expected_results() {
    let cluster = Cluster::start(2).await;
    let database = cluster.database.with_route(Route::Direct);
    let cases = Value::Json(include_str!("../../../../bindings/conformance/cases.json").into());
    let cases = slotdb::decode_json(&cases).unwrap();
    for (table, calls) in cases.as_object().unwrap() {
        let start = database.create_table(table, TableOptions { direct: true }).await.unwrap();
        let mut cursor = None;
        for call in calls.as_array().unwrap() {
            let result = match execute_call(&database, table, start, &mut cursor, call).await {
                Err(Error::InvalidInput(_)) => json!("invalid_input"),
                result => result.unwrap(),
            };
            assert_eq!(result, call["expect"], "{table}: {call}");
        }
    }
}

async fn execute_call(
    database: &Database,
    table: &str,
    start: Position,
    cursor: &mut Option<String>,
    call: &Json,
) -> Result<Json> {
    Ok(match get_text(&call["call"]) {
        "commit" => format_verdict(commit_steps(database, table, call).await?),
        "resolve_key" => format_verdict(database.resolve_key(get_text(&call["idempotency_key"])).await?),
        "lookup_key" => {
            database.lookup_key(get_text(&call["idempotency_key"])).await?.map_or(Json::Null, format_verdict)
        }
        "allocate" => format_verdict(allocate_keys(database, table, call).await?),
        "delete_range" => {
            let [prefix, start, end] =
                ["prefix", "start", "end"].map(|name| call["options"].get(name).map(parse_key).transpose());
            let range = slotdb::create_deleted_range(prefix?, start?, end?)?;
            let limit = call["options"]["limit"].as_u64().map(|limit| limit as u32);
            format_verdict(database.transaction().delete_range(table, range, limit).commit().await?)
        }
        "watch_claims" => {
            let mut watch = database.watch(&format!("{table}_claims"), KeyRange::all(), start);
            for _ in 0..call["count"].as_u64().unwrap() {
                watch.next_change_set().await?;
            }
            Json::Null
        }
        "increment_once" => {
            let (key, delta) = (parse_key(&call["key"])?, call["delta"].as_i64().unwrap());
            let increment = async |transaction: ReadWriteTransaction| {
                transaction.increment_within(table, &key, "count", delta, None, call["ceiling"].as_i64())?;
                transaction.get(table, &key).await
            };
            let run = database.run_transaction_once(get_text(&call["idempotency_key"]), increment).await?;
            json!([
                format_verdict(run.verdict),
                Vec::from_iter(run.value.flatten().map(|row| format_value(&row.value)))
            ])
        }
        "insert" => {
            database.insert(table, parse_key(&call["key"])?, parse_value(&call["value"])).await?.is_accepted().into()
        }
        "insert_with_schema" => {
            let (typed_table, fields) = (format!("{table}_typed"), call["fields"].as_object().unwrap());
            database.create_table(&typed_table, TableOptions::default()).await?;
            let fields = fields.iter().map(|(path, name)| DeclaredField::parse(path, get_text(name)).unwrap());
            database.set_schema(&typed_table, fields).await?;
            database
                .with_route(Route::Log)
                .insert(&typed_table, parse_key(&call["key"])?, parse_value(&call["value"]))
                .await?
                .is_accepted()
                .into()
        }
        "list_conflicts" => {
            let conflicts = database.read_conflict_page(start, 1000).await?.conflicts.into_iter();
            conflicts
                .map(JsonConflict::from)
                .map(|conflict| json!([conflict.key, format_value(&conflict.value.0)]))
                .collect()
        }
        "get" => database
            .get(table, parse_key(&call["key"])?)
            .await?
            .row
            .iter()
            .map(|row| format_value(&row.value))
            .collect(),
        "scan" => {
            let mut pages = database.scan_pages(parse_scan(table, &call["options"])?.page_rows(2));
            let mut rows = Vec::new();
            while let Some(page) = pages.next_page().await? {
                rows.extend(page.rows);
            }
            format_keys(rows)
        }
        "scan_values" => {
            let rows = database.scan(parse_scan(table, &call["options"])?).await?.rows;
            rows.iter().map(|row| slotdb::decode_json(&row.value).unwrap()).collect()
        }
        "count" => json!(database.count(parse_scan(table, &call["options"])?).await?.row_count),
        "split_ranges" => {
            let (scan, mut parts) = (parse_scan(table, &call["options"])?, Vec::new());
            for range in database.split_ranges(&scan, call["parts"].as_u64().unwrap() as u32).await? {
                parts.push(format_keys(database.scan(scan.clone().range(range)).await?.rows));
            }
            json!(parts)
        }
        "scan_page" => {
            let last_cursor = cursor.as_deref().filter(|_| call["continues"] == true);
            let mut database = database.clone();
            if let Some(key) = call.get("at_version_of") {
                let row = database.get(table, parse_key(key)?).await?.row.unwrap();
                database = database.with_consistency(slotdb::Consistency::AtPosition(row.version));
            }
            let result = database.scan_page(parse_scan(table, &call["options"])?, last_cursor).await?;
            *cursor = result.cursor;
            json!([format_keys(result.page.rows), cursor.is_some()])
        }
        "copy_row" => {
            let (copy_table, ttl) = (format!("{table}_copy"), Duration::from_millis(call["ttl_ms"].as_u64().unwrap()));
            database.create_table(&copy_table, TableOptions::default()).await?;
            let row = database.get(table, parse_key(&call["key"])?).await?.row.unwrap();
            format_verdict(database.transaction().put_with_ttl(&copy_table, row.key, row.value, ttl).commit().await?)
        }
        "watch_tables" => watch_tables(database, table, start, call).await?,
        "create_index" => {
            let path = get_text(&call["path"]);
            json!(database.create_index(table, IndexDefinition::new(path, [path])).await?)
        }
        "move_row" => {
            let move_row = async |transaction: ReadWriteTransaction| {
                let row = transaction.get(table, parse_key(&call["key"])?).await?.unwrap();
                transaction.put(table, parse_key(&call["target"])?, row.value)?;
                transaction.delete(table, row.key)?;
                transaction.scan(Scan::new(table, KeyRange::all())).await
            };
            format_keys(database.run_transaction(move_row).await?)
        }
        "watch" => {
            let mut watch = database.watch(table, KeyRange::prefix(parse_key(&call["prefix"])?), start);
            let mut change_sets: Vec<Json> = Vec::new();
            while change_sets.len() != call["count"] {
                let changes = watch.next_change_set().await?.changes.into_iter().map(|change| match change.kind {
                    ChangeKind::Put { value, .. } => json!([JsonKey(change.key), format_value(&value)]),
                    ChangeKind::Delete => json!([JsonKey(change.key)]),
                });
                change_sets.push(changes.collect());
            }
            change_sets.into()
        }
        name => panic!("unknown call {name}"),
    })
}

async fn watch_tables(database: &Database, table: &str, start: Position, call: &Json) -> Result<Json> {
    let options = WatchOptions::new()
        .table(table, KeyRange::prefix(parse_key(&call["prefix"])?))
        .table(&format!("{table}_copy"), KeyRange::all())
        .include_previous(call["previous"] == true);
    let (mut watch, mut changes) = (database.watch_tables(options, start), Vec::new());
    for _ in 0..call["count"].as_u64().unwrap() {
        for change in watch.next_change_set().await?.changes {
            let (kind, values) = match &change.kind {
                TableChangeKind::Put { value, .. } => ("put", vec![format_value(value)]),
                TableChangeKind::Delete => ("delete", Vec::new()),
                TableChangeKind::Expire => ("expire", Vec::new()),
            };
            let previous = Vec::from_iter(change.previous.map(|row| format_value(&row.value)));
            let source = if *change.table == *table { "own" } else { "copy" };
            changes.push(json!([source, kind, JsonKey(change.key), values, previous]));
        }
    }
    Ok(changes.into())
}

async fn allocate_keys(database: &Database, table: &str, call: &Json) -> Result<Verdict> {
    let (claims, options) = (format!("{table}_claims"), &call["options"]);
    database.create_table(&claims, TableOptions::default()).await?;
    let allocation = Allocation {
        ranges: options["ranges"]
            .as_array()
            .map_or(vec![parse_range(options)], |ranges| ranges.iter().map(parse_range).collect()),
        is_adjacent: options["adjacent"] == true,
        ttl_ms: call["ttl_ms"].as_u64(),
        ..Allocation::new(table, options["count"].as_u64().unwrap_or(1) as u32, json!({}))
    };
    let builder = database.transaction().allocate(&claims, allocation);
    call["idempotency_key"]
        .as_str()
        .into_iter()
        .fold(builder, |builder, key| builder.idempotency_key(key))
        .commit()
        .await
}

fn parse_range(options: &Json) -> KeyRange {
    let [prefix, start, end] = ["prefix", "start", "end"].map(|name| options.get(name).map(parse_bound));
    create_key_range(prefix, start, end)
}

fn parse_scan(table: &str, options: &Json) -> Result<Scan> {
    let mut scan = Scan::new(table, parse_range(options));
    scan = scan.limit(options["limit"].as_u64().map_or(usize::MAX, |limit| limit as usize));
    scan = options["index"].as_str().into_iter().fold(scan, Scan::index);
    let JsonFilters(filters) =
        options.get("where").map(|json| json.to_string().parse()).transpose()?.unwrap_or_default();
    let paths = options.get("fields").map(|json| serde_json::from_value(json.clone()).unwrap());
    scan = select_fields(filters.into_iter().fold(scan, Scan::filter), paths, options["keys_only"] == true)?;
    Ok(if options["reverse"] == true { scan.reverse() } else { scan })
}

async fn commit_steps(database: &Database, table: &str, call: &Json) -> Result<Verdict> {
    let mut builder = database.transaction();
    if let Some(key) = call["idempotency_key"].as_str() {
        builder = builder.idempotency_key(key);
    }
    for step in call["steps"].as_array().unwrap() {
        let key = parse_key(&step[1])?;
        builder = match get_text(&step[0]) {
            "check_absent" => builder.check_absent(table, key),
            "check_exists" => builder.check_exists(table, key),
            "check_version" => builder.check_version(table, key, Position(step[2].as_u64().unwrap())),
            "check_unchanged" => builder.check_unchanged(&database.get(table, key).await?),
            "check_stale_range" => {
                let page = database.scan(Scan::new(table, KeyRange::prefix(key.clone()))).await?;
                assert!(database.transaction().put(table, key, parse_value(&step[2])).commit().await?.is_committed());
                builder.add_check(page.to_check())
            }
            "check_field" => {
                let comparison = match get_text(&step[3]) {
                    "==" => Comparison::Equal,
                    "<" => Comparison::Less,
                    operator => panic!("unknown operator {operator}"),
                };
                builder.check_field(table, key, get_text(&step[2]), comparison, step[4].clone())
            }
            "create" => builder.create(table, key, parse_value(&step[2])),
            "put" => builder.put(table, key, parse_value(&step[2])),
            "delete" => builder.delete(table, key),
            "update" => builder.set_field(table, key, get_text(&step[2]), step[3].clone()),
            "update_fields" => {
                let fields = step[2].as_array().unwrap().iter();
                let fields = fields.map(|pair| (get_text(&pair[0]).to_owned(), pair[1].to_string().into()));
                let updates = slotdb::create_field_updates(fields, [])?;
                builder.add_mutation(table, key, slotdb::model::MutationKind::Update(updates))
            }
            "increment" => {
                let (delta, floor, ceiling) = (step[3].as_i64().unwrap(), step[4].as_i64(), step[5].as_i64());
                builder.increment_within(table, key, get_text(&step[2]), delta, floor, ceiling)
            }
            name => panic!("unknown step {name}"),
        };
    }
    builder.commit().await
}

fn get_text(json: &Json) -> &str {
    json.as_str().unwrap()
}

fn parse_key(json: &Json) -> Result<Key> {
    Ok(JsonKey::try_from(json.clone())?.0)
}

fn parse_bound(json: &Json) -> Key {
    json.to_string().parse::<JsonBound>().unwrap().into_key(true)
}

fn parse_value(json: &Json) -> Value {
    match json["base64"].as_str() {
        Some(text) => parse_value_fields(None, Some(text.to_owned())).unwrap(),
        None => json.clone().into(),
    }
}

fn format_value(value: &Value) -> Json {
    match value {
        Value::Json(_) => slotdb::decode_json(value).unwrap(),
        Value::Bytes(_) => json!({"base64": json!(JsonValue(value.clone()))["value_base64"]}),
    }
}

fn format_keys(rows: Vec<Row>) -> Json {
    rows.into_iter().map(|row| json!(JsonKey(row.key))).collect()
}

fn format_verdict(verdict: impl Into<JsonVerdict>) -> Json {
    match verdict.into() {
        JsonVerdict { failed_check: Some(check), .. } => {
            json!({"reason": check.reason, "key": check.key, "value": check.row.map(|row| format_value(&row.value.0))})
        }
        JsonVerdict { results, .. } if !results.is_empty() => json!({"results": results}),
        verdict => verdict.outcome.into(),
    }
}
