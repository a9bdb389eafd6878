//! The requests that the TypeScript layer sends, and their results.

use std::time::Duration;

use serde::Deserialize;
use slotdb::json::{
    JsonBound, JsonConflict, JsonFilters, JsonKey, JsonMembers, JsonText, JsonTransaction, JsonVerdict,
    deserialize_present, parse_update_fields, parse_value_fields, select_fields,
};
use slotdb::{
    Check, Consistency, Database, IndexDefinition, Key, Lookup, Position, ReadWriteTransaction, Result, Route, Row,
    Scan, TableOptions, Timestamp, Value, create_key_range,
};

use crate::rows::{encode_row_parts, encode_rows};
use crate::text::{encode_json, parse_json};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseCall {
    Commit { transaction: JsonTransaction, range_checks: Vec<(usize, String)>, unfolded_reads: Vec<RowWrite> },
    Insert(RowWrite),
    GetMany(Vec<(String, JsonKey)>),
    Count(String, Box<ScanOptions>),
    FindSplitKeys(String, Box<ScanOptions>, u32),
    ResolveIntent(String),
    ResolveKey(String),
    LookupKey(String),
    WaitUntilFolded,
    WaitUntilMirrored(Position),
    CreateTable { table: String, direct: bool },
    CreateIndex { table: String, name: String, paths: Vec<String>, unique: bool, include: Vec<String> },
    SetSchema { table: String, fields: Vec<(String, String)> },
    OpenSubscription { name: String, tables: Vec<String>, start: Option<Position> },
    AcknowledgeSubscription { name: String, position: Position },
    DropSubscription { name: String },
    ListSubscriptions,
    DropTable { table: String },
    DropIndex { table: String, name: String },
    ListTables,
    ListConflicts { after: Position, limit: u32 },
    SetRetention { history_ms: Option<u64>, idempotency_key_ms: Option<u64> },
    GetRetention,
    GetStatus,
    Close,
}

impl DatabaseCall {
    pub async fn execute(self, database: Database) -> Result<String> {
        match self {
            Self::Commit { transaction, range_checks, unfolded_reads } => {
                let mut builder = transaction.into_builder(&database)?;
                for read in unfolded_reads {
                    let (table, key, value) = read.into_parts()?;
                    let row = Some(Row { key: key.clone(), value, version: Position(0), expires_at: None });
                    builder = builder.check_unchanged(&Lookup { table: table.into(), key, row, position: Position(0) });
                }
                for (index, text) in range_checks {
                    builder = builder.insert_check(index, parse_json::<Check>(&text)?);
                }
                encode_json(JsonVerdict::from(builder.commit().await?))
            }
            Self::Insert(write) => {
                let (table, key, value) = write.into_parts()?;
                let receipt = database.insert(&table, key, value).await?;
                encode_json(receipt.verdict.map(JsonVerdict::from))
            }
            Self::GetMany(keys) => {
                let lookups = database.get_many(keys.into_iter().map(|(table, key)| (table, key.0))).await?;
                encode_rows(lookups.into_iter().map(|lookup| lookup.row).collect())
            }
            Self::Count(table, options) => encode_json(database.count(options.into_scan(&table)?).await?.row_count),
            Self::FindSplitKeys(table, options, part_count) => {
                let keys = database.find_split_keys(&options.into_scan(&table)?, part_count).await?;
                encode_json(Vec::from_iter(keys.into_iter().map(JsonKey)))
            }
            Self::ResolveIntent(text) => {
                let intent_id = text.parse::<slotdb::WriteId>()?;
                encode_json(JsonVerdict::from(database.resolve_intent(intent_id).await?))
            }
            Self::ResolveKey(key) => encode_json(JsonVerdict::from(database.resolve_key(&key).await?)),
            Self::LookupKey(key) => encode_json(database.lookup_key(&key).await?.map(JsonVerdict::from)),
            Self::WaitUntilFolded => encode_json(database.wait_until_folded().await?),
            Self::WaitUntilMirrored(position) => database.wait_until_mirrored(position).await.and_then(encode_json),
            Self::CreateTable { table, direct } => {
                encode_json(database.create_table(&table, TableOptions { direct }).await?)
            }
            Self::CreateIndex { table, name, paths, unique, include } => {
                let index = IndexDefinition::new(&name, paths).include(include);
                database.create_index(&table, if unique { index.unique() } else { index }).await.and_then(encode_json)
            }
            Self::SetSchema { table, fields } => {
                let fields = fields.iter().map(|(path, type_text)| slotdb::DeclaredField::parse(path, type_text));
                database.set_schema(&table, fields.collect::<Result<Vec<_>, _>>()?).await.and_then(encode_json)
            }
            Self::OpenSubscription { name, tables, start } => {
                encode_json(database.open_subscription(&name, tables, start).await?)
            }
            Self::AcknowledgeSubscription { name, position } => {
                database.acknowledge_subscription(&name, position).await.and_then(encode_json)
            }
            Self::DropSubscription { name } => database.drop_subscription(&name).await.and_then(encode_json),
            Self::ListSubscriptions => encode_json(database.list_subscriptions().await?),
            Self::DropTable { table } => encode_json(database.drop_table(&table).await?),
            Self::DropIndex { table, name } => encode_json(database.drop_index(&table, &name).await?),
            Self::ListTables => encode_json(database.list_tables().await?),
            Self::ListConflicts { after, limit } => {
                let conflicts = database.read_conflict_page(after, limit).await?.conflicts;
                encode_json(conflicts.into_iter().map(JsonConflict::from).collect::<Vec<_>>())
            }
            Self::SetRetention { history_ms, idempotency_key_ms } => {
                let [history, keys] = [history_ms, idempotency_key_ms].map(|value| value.map(Duration::from_millis));
                encode_json(database.set_retention(history, keys).await?)
            }
            Self::GetRetention => encode_json(database.get_retention().await?),
            Self::GetStatus => encode_json(database.get_status().await?),
            Self::Close => {
                database.close().await;
                encode_json(())
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowRead {
    GetMany(Vec<(String, JsonKey)>),
    Scan(String, Box<ScanOptions>),
}

impl RowRead {
    pub async fn execute(self, transaction: ReadWriteTransaction) -> Result<Vec<String>> {
        encode_row_parts(match self {
            Self::GetMany(keys) => transaction.get_many(keys.into_iter().map(|(table, key)| (table, key.0))).await?,
            Self::Scan(table, options) => {
                transaction.scan(options.into_scan(&table)?).await?.into_iter().map(Some).collect()
            }
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionRead {
    UseIdempotencyKey(String),
    /// The verdict that the commit has given the idempotency key.
    GetKeyVerdict,
}

impl TransactionRead {
    pub async fn execute(self, transaction: ReadWriteTransaction) -> Result<String> {
        encode_json(match self {
            Self::UseIdempotencyKey(key) => transaction.use_idempotency_key(&key).await?.map(JsonVerdict::from),
            Self::GetKeyVerdict => transaction.get_verdict().map(JsonVerdict::from),
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionWrite {
    Put(RowWrite, Option<u64>),
    Replace(RowWrite),
    Update { table: String, key: JsonKey, set: JsonMembers, remove: Option<Vec<String>> },
    Delete(String, JsonKey),
    Increment { table: String, key: JsonKey, path: String, delta: i64, floor: Option<i64>, ceiling: Option<i64> },
}

impl TransactionWrite {
    pub fn apply(self, transaction: &ReadWriteTransaction) -> Result<()> {
        match self {
            Self::Put(write, ttl_ms) => {
                let (table, key, value) = write.into_parts()?;
                match ttl_ms {
                    Some(ttl_ms) => transaction.put_with_ttl(&table, key, value, Duration::from_millis(ttl_ms)),
                    None => transaction.put(&table, key, value),
                }
            }
            Self::Replace(write) => {
                let (table, key, value) = write.into_parts()?;
                transaction.replace(&table, key, value)
            }
            Self::Update { table, key, set, remove } => {
                transaction.update(&table, key.0, parse_update_fields(Some(set), remove)?)
            }
            Self::Increment { table, key, path, delta, floor, ceiling } => {
                transaction.increment_within(&table, key.0, &path, delta, floor, ceiling)
            }
            Self::Delete(table, key) => transaction.delete(&table, key.0),
        }
    }
}

#[derive(Deserialize)]
pub struct RowWrite {
    table: String,
    key: JsonKey,
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<JsonText>,
    value_base64: Option<String>,
    /// The exact JSON text of a row that was read before its fold.
    unfolded_text: Option<String>,
}

impl RowWrite {
    fn into_parts(self) -> Result<(String, Key, Value)> {
        let value = match self.unfolded_text {
            Some(text) => Value::Json(text.into()),
            None => parse_value_fields(self.value, self.value_base64)?,
        };
        Ok((self.table, self.key.0, value))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ScanOptions {
    prefix: Option<JsonBound>,
    start: Option<JsonBound>,
    end: Option<JsonBound>,
    index: Option<String>,
    #[serde(default)]
    reverse: bool,
    limit: Option<usize>,
    page_rows: Option<usize>,
    #[serde(default, rename = "where")]
    filters: JsonFilters,
    fields: Option<Vec<String>>,
    #[serde(default)]
    keys_only: bool,
}

impl ScanOptions {
    pub fn into_scan(self, table: &str) -> Result<Scan> {
        let [prefix, start, end] =
            [self.prefix, self.start, self.end].map(|bound| Some(bound?.into_key(self.index.is_some())));
        let mut scan = Scan::new(table, create_key_range(prefix, start, end)).limit(self.limit.unwrap_or(usize::MAX));
        scan = self.index.iter().fold(scan, |scan, index| scan.index(index));
        scan = self.page_rows.into_iter().fold(scan, Scan::page_rows);
        scan = select_fields(self.filters.0.into_iter().fold(scan, Scan::filter), self.fields, self.keys_only)?;
        Ok(if self.reverse { scan.reverse() } else { scan })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct HandleOptions {
    consistency: Option<ConsistencyOption>,
    min_position: Option<Position>,
    timeout_ms: Option<u64>,
    route: Option<RouteOption>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum ConsistencyOption {
    Strong,
    #[serde(rename = "strong_snapshot")]
    StrongSnapshot,
    Local,
    Stale,
    AtPosition(Position),
    AtTimeMs(Timestamp),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum RouteOption {
    Auto,
    Direct,
    Log,
}

impl HandleOptions {
    pub fn apply(self, mut database: Database) -> Database {
        if let Some(consistency) = self.consistency {
            database = database.with_consistency(match consistency {
                ConsistencyOption::Strong => Consistency::Strong,
                ConsistencyOption::StrongSnapshot => Consistency::StrongSnapshot,
                ConsistencyOption::Local => Consistency::Local,
                ConsistencyOption::Stale => Consistency::Stale,
                ConsistencyOption::AtPosition(position) => Consistency::AtPosition(position),
                ConsistencyOption::AtTimeMs(time) => Consistency::AtTime(time),
            });
        }
        if let Some(route) = self.route {
            database = database.with_route(match route {
                RouteOption::Auto => Route::Auto,
                RouteOption::Direct => Route::Direct,
                RouteOption::Log => Route::Log,
            });
        }
        if let Some(position) = self.min_position {
            database = database.with_min_position(position);
        }
        self.timeout_ms.map_or(database.clone(), |timeout_ms| database.with_timeout(Duration::from_millis(timeout_ms)))
    }
}
