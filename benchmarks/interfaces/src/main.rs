//! Runs and times calls on the Rust client. `callers.py` describes the calls and the line protocol.
//!
//! The client returns values as JSON text, so parsing them is part of a call's time only with `--parse`.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use slotdb::json::{JsonKey, JsonVerdict};
use slotdb::{
    Allocation, Change, ChangeKind, Consistency, Database, IndexDefinition, KeyRange, KeyVerdict, Position,
    ReadWriteTransaction, Row, Scan, Value, Verdict, WatchOptions,
};

#[derive(Deserialize)]
struct TableCall {
    table: String,
    #[serde(flatten)]
    call: Call,
}

#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "snake_case")]
enum Call {
    Get {
        key: JsonKey,
        local: bool,
    },
    GetMany {
        keys: Vec<JsonKey>,
    },
    Scan {
        prefix: JsonKey,
        index: Option<String>,
    },
    #[serde(alias = "scan_as_json")]
    ScanByCursor {
        prefix: JsonKey,
        limit: usize,
    },
    Insert {
        key: JsonKey,
        value: Json,
    },
    InsertConcurrently {
        rows: Vec<(JsonKey, Json)>,
    },
    Create {
        rows: Vec<(JsonKey, Json)>,
    },
    Increment {
        keys: Vec<JsonKey>,
        path: String,
    },
    Update {
        key: JsonKey,
        path: String,
        value: Json,
    },
    Closure {
        keys: Vec<JsonKey>,
        path: String,
    },
    CreateIndex {
        index: String,
        path: String,
    },
    Watch {
        after: Position,
        count: usize,
    },
    WatchPrevious {
        after: Position,
        count: usize,
        other_table: String,
    },
    Allocate {
        pool: String,
        count: u32,
        value: Json,
    },
    Lookup {
        idempotency_key: String,
    },
    IncrementOnce {
        keys: Vec<JsonKey>,
        path: String,
        idempotency_key: String,
    },
    Resolve {
        idempotency_key: String,
    },
}

enum Output {
    Json(Json),
    Verdict(Verdict),
    KeyVerdict(KeyVerdict),
    Lookups(Vec<Option<Row>>),
    Changes(Vec<Change>),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let is_parse_timed = std::env::args().any(|argument| argument == "--parse");
    let database = Database::connect(std::env::args().next_back()).await?;
    for line in std::io::stdin().lines() {
        let mut outputs: Vec<(Duration, Output)> = Vec::new();
        for TableCall { table, call } in serde_json::from_str::<Vec<TableCall>>(&line?)? {
            let start = Instant::now();
            let mut output = execute_call(&database, &table, call).await?;
            if is_parse_timed {
                output = Output::Json(convert_output(output)?);
            }
            outputs.push((start.elapsed(), output));
        }
        let results =
            outputs.into_iter().map(|(duration, output)| Ok((duration.as_secs_f64(), convert_output(output)?)));
        println!("{}", serde_json::to_string(&results.collect::<anyhow::Result<Vec<_>>>()?)?);
    }
    Ok(())
}

async fn execute_call(database: &Database, table: &str, call: Call) -> anyhow::Result<Output> {
    let builder = database.transaction();
    Ok(match call {
        Call::Get { key, local } => {
            let database = database.with_consistency(if local { Consistency::Local } else { Consistency::Strong });
            Output::Lookups(vec![database.get(table, key.0).await?.row])
        }
        Call::GetMany { keys } => {
            let lookups = database.get_many(keys.into_iter().map(|key| (table, key.0))).await?;
            Output::Lookups(lookups.into_iter().map(|lookup| lookup.row).collect())
        }
        Call::Scan { prefix, index } => {
            let scan = index.iter().fold(Scan::new(table, KeyRange::prefix(prefix.0)), |scan, index| scan.index(index));
            Output::Lookups(database.scan(scan).await?.rows.into_iter().map(Some).collect())
        }
        Call::ScanByCursor { prefix, limit } => {
            let (scan, mut rows, mut cursor) =
                (Scan::new(table, KeyRange::prefix(prefix.0)).limit(limit), vec![], None);
            loop {
                let result = database.scan_page(scan.clone(), cursor.as_deref()).await?;
                rows.extend(result.page.rows.into_iter().map(Some));
                cursor = result.cursor;
                if cursor.is_none() {
                    break Output::Lookups(rows);
                }
            }
        }
        Call::WatchPrevious { after, count, other_table } => {
            let options = WatchOptions::new().table(table, KeyRange::all()).table(&other_table, KeyRange::all());
            let (mut watch, mut rows) = (database.watch_tables(options.include_previous(true), after), vec![]);
            for _ in 0..count {
                rows.extend(watch.next_change_set().await?.changes.into_iter().map(|change| change.previous));
            }
            Output::Lookups(rows)
        }
        Call::Insert { key, value } => Output::Json(database.insert(table, key.0, value).await?.is_accepted().into()),
        Call::InsertConcurrently { rows } => {
            let receipts = try_join_all(rows.into_iter().map(|(key, value)| database.insert(table, key.0, value)));
            Output::Json(receipts.await?.iter().all(|receipt| receipt.is_accepted()).into())
        }
        Call::Create { rows } => {
            let builder = rows.into_iter().fold(builder, |builder, (key, value)| builder.create(table, key.0, value));
            Output::Verdict(builder.commit().await?)
        }
        Call::Increment { keys, path } => {
            let builder = keys.into_iter().fold(builder, |builder, key| builder.increment(table, key.0, &path, 1));
            Output::Verdict(builder.commit().await?)
        }
        Call::Update { key, path, value } => {
            Output::Verdict(builder.set_field(table, key.0, &path, value).commit().await?)
        }
        Call::Closure { keys, path } => {
            Output::Json(database.run_transaction(|attempt| add_one(attempt, table, &keys, &path)).await?.into())
        }
        Call::CreateIndex { index, path } => {
            database.create_index(table, IndexDefinition::new(&index, [path])).await?;
            Output::Json(Json::Null)
        }
        Call::Watch { after, count } => {
            let (mut watch, mut changes) =
                (database.watch(table, KeyRange::prefix(slotdb::Key::default()), after), vec![]);
            for _ in 0..count {
                changes.extend(watch.next_change_set().await?.changes);
            }
            Output::Changes(changes)
        }
        Call::Allocate { pool, count, value } => {
            Output::Verdict(builder.allocate(table, Allocation::new(&pool, count, value)).commit().await?)
        }
        Call::Lookup { idempotency_key } => {
            Output::KeyVerdict(database.lookup_key(&idempotency_key).await?.context("the key is unused")?)
        }
        Call::IncrementOnce { keys, path, idempotency_key } => {
            let increment = async |attempt: ReadWriteTransaction| {
                keys.iter().try_for_each(|key| attempt.increment(table, &key.0, &path, 1))
            };
            Output::KeyVerdict(database.run_transaction_once(&idempotency_key, increment).await?.verdict)
        }
        Call::Resolve { idempotency_key } => Output::Verdict(database.resolve_key(&idempotency_key).await?),
    })
}

async fn add_one(attempt: ReadWriteTransaction, table: &str, keys: &[JsonKey], path: &str) -> anyhow::Result<i64> {
    let mut total = 0;
    for row in attempt.get_many(keys.iter().map(|key| (table, &key.0))).await? {
        let row = row.context("a row is absent")?;
        let mut value = parse_value(&row.value)?;
        let count = value[path].as_i64().context("the field is not an integer")? + 1;
        (value[path], total) = (count.into(), total + count);
        attempt.put(table, row.key, value)?;
    }
    Ok(total)
}

fn convert_output(output: Output) -> anyhow::Result<Json> {
    let convert_row = |key, value: Value| anyhow::Ok(Json::Array(vec![json!(JsonKey(key)), parse_value(&value)?]));
    match output {
        Output::Json(json) => Ok(json),
        Output::Verdict(verdict) => Ok(convert_verdict(verdict.into())),
        Output::KeyVerdict(verdict) => Ok(convert_verdict(verdict.into())),
        Output::Lookups(rows) => {
            rows.into_iter().map(|row| row.map_or(Ok(Json::Null), |row| convert_row(row.key, row.value))).collect()
        }
        Output::Changes(changes) => (changes.into_iter())
            .map(|Change { key, kind }| match kind {
                ChangeKind::Put { value, .. } => convert_row(key, value),
                ChangeKind::Delete => Ok(Json::Null),
            })
            .collect(),
    }
}

fn convert_verdict(JsonVerdict { outcome, results, .. }: JsonVerdict) -> Json {
    if results.is_empty() { outcome.into() } else { json!({ "results": results }) }
}

fn parse_value(value: &Value) -> serde_json::Result<Json> {
    serde_json::from_slice(value.as_bytes())
}
