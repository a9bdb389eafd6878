//! The classes that `lib/native.ts` declares. Arguments named `*_json` are JSON text.

use std::rc::Rc;
use std::time::Duration;

use napi::bindgen_prelude::{Buffer, Object};
use napi::{Env, Result};
use napi_derive::napi;
use slotdb::json::{JsonKey, JsonPage, JsonWatchRanges, estimate_row_bytes};
use slotdb::{
    ConnectOptions, CursorPage, DatabaseId, InvalidInput, KeyRange, Position, TableChange, TableChangeSet, WatchOptions,
};
use tokio::sync::{Mutex, watch};

use crate::calls::{DatabaseCall, HandleOptions, RowRead, ScanOptions, TransactionRead, TransactionWrite};
use crate::rows::{encode_change_set, encode_page};
use crate::runtime::spawn_promise;
use crate::text::{convert_error, parse_json};

type ConnectArguments =
    (Vec<String>, Option<String>, Option<String>, Option<String>, Option<String>, Option<bool>, Option<String>);

#[napi]
pub struct Database(slotdb::Database);

#[napi]
impl Database {
    #[napi(constructor)]
    pub fn new(arguments_json: String) -> Result<Self> {
        let (addresses, token, pem, tls_server_name, database_id, discover_nodes, application_name): ConnectArguments =
            parse_json(&arguments_json).map_err(convert_error)?;
        let ca_certificate_pem = pem.map(String::into_bytes);
        let database_id = database_id.as_deref().map(str::parse::<DatabaseId>).transpose();
        let database_id = database_id.map_err(|error| convert_error(InvalidInput(error.to_string()).into()))?;
        let options = ConnectOptions {
            database_id,
            token,
            ca_certificate_pem,
            tls_server_name,
            discover_nodes: discover_nodes.unwrap_or(true),
            application_name,
            ..ConnectOptions::default()
        };
        slotdb::Database::connect_lazily(addresses, options).map(Self).map_err(convert_error)
    }

    #[napi]
    pub fn with_options(&self, options_json: String) -> Result<Database> {
        Ok(Self(parse_json::<HandleOptions>(&options_json).map_err(convert_error)?.apply(self.0.clone())))
    }

    #[napi]
    pub fn execute<'env>(&self, env: &'env Env, call_json: String) -> Result<Object<'env>> {
        spawn_promise(env, parse_json::<DatabaseCall>(&call_json).map_err(convert_error)?.execute(self.0.clone()))
    }

    #[napi]
    pub fn get_last_position(&self) -> f64 {
        self.0.get_last_position().0 as f64
    }

    #[napi]
    pub fn advance_last_position(&self, position_json: String) -> Result<()> {
        parse_json(&position_json).map(|position| self.0.advance_last_position(position)).map_err(convert_error)
    }

    #[napi]
    pub fn scan_pages(&self, env: &Env, arguments_json: String, is_whole_scan: bool) -> Result<Pages> {
        let (table, options): (String, ScanOptions) = parse_json(&arguments_json).map_err(convert_error)?;
        let scan = options.into_scan(&table).map_err(convert_error)?;
        let pages = if is_whole_scan { self.0.scan_incrementally(scan) } else { self.0.scan_pages(scan) };
        Ok(Pages(Some(Reader::new(env, pages))))
    }

    #[napi]
    pub fn scan_page<'env>(&self, env: &'env Env, arguments_json: String) -> Result<Object<'env>> {
        let read = self.read_cursor_page(&arguments_json)?;
        spawn_promise(env, async move {
            let CursorPage { page, cursor } = read.await?;
            encode_page(page, cursor.is_none(), cursor)
        })
    }

    /// Gives the body, the position and the cursor.
    #[napi]
    pub fn scan_page_json<'env>(&self, env: &'env Env, arguments_json: String) -> Result<Object<'env>> {
        let read = self.read_cursor_page(&arguments_json)?;
        spawn_promise(env, async move {
            let JsonPage { body, position, cursor } = read.await?.try_into()?;
            Ok((Buffer::from(body), position.0 as f64, cursor))
        })
    }

    #[napi]
    pub fn watch(&self, env: &Env, arguments_json: String) -> Result<Watch> {
        let WatchArguments { tables, after, previous, fields, coalesce_ms } =
            parse_json(&arguments_json).map_err(convert_error)?;
        let options = fields.into_iter().fold(tables.0.include_previous(previous), WatchOptions::fields);
        let options = coalesce_ms.map(Duration::from_millis).into_iter().fold(options, WatchOptions::coalesce);
        let watch = match after {
            Some(after) => self.0.watch_tables(options, after),
            None => self.0.watch_from_snapshot(options),
        };
        Ok(Watch { watch: Some(Reader::new(env, watch)), is_closed: watch::Sender::new(false) })
    }

    #[napi]
    pub fn view(&self, arguments_json: String) -> Result<View> {
        let (table, JsonKey(prefix), fields): (String, JsonKey, Option<Vec<String>>) =
            parse_json(&arguments_json).map_err(convert_error)?;
        let view = fields.into_iter().fold(self.0.view(&table, KeyRange::prefix(prefix)), slotdb::View::fields);
        Ok(View(Some(Rc::new(view))))
    }

    #[napi]
    pub fn begin_transaction(&self) -> ReadWriteTransaction {
        ReadWriteTransaction(self.0.begin_transaction())
    }
}

impl Database {
    fn read_cursor_page(
        &self,
        arguments_json: &str,
    ) -> Result<impl Future<Output = slotdb::Result<CursorPage>> + use<>> {
        let (table, options, cursor): (String, ScanOptions, Option<String>) =
            parse_json(arguments_json).map_err(convert_error)?;
        let database = self.0.clone();
        Ok(async move { database.scan_page(options.into_scan(&table)?, cursor.as_deref()).await })
    }
}

/// A scan or a watch, shared by its handle and its pending read.
struct Reader<S> {
    source: S,
    env: Env,
    reported_bytes: usize,
}

/// `None` once the handle is closed.
type SharedReader<S> = Option<Rc<Mutex<Reader<S>>>>;

impl<S> Reader<S> {
    fn new(env: &Env, source: S) -> Rc<Mutex<Self>> {
        Rc::new(Mutex::new(Self { source, env: *env, reported_bytes: 0 }))
    }

    /// Tells the engine the size of the buffer of `source`, so that it collects an unreachable handle that is not closed.
    fn report_memory(&mut self, size_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.reported_bytes, size_bytes);
        _ = self.env.adjust_external_memory(size_bytes as i64 - previous_bytes as i64);
    }
}

impl<S> Drop for Reader<S> {
    fn drop(&mut self) {
        self.report_memory(0);
    }
}

fn get_open_reader<S>(reader: &SharedReader<S>) -> Result<Rc<Mutex<Reader<S>>>> {
    reader.clone().ok_or_else(|| convert_error(InvalidInput::new("the scan or watch is closed").into()))
}

#[napi]
pub struct Pages(SharedReader<slotdb::Pages>);

#[napi]
impl Pages {
    /// It must not be called after the last page.
    #[napi]
    pub fn read_page<'env>(&self, env: &'env Env) -> Result<Object<'env>> {
        let reader = get_open_reader(&self.0)?;
        spawn_promise(env, async move {
            let mut reader = reader.lock().await;
            let page =
                reader.source.next_page().await?.ok_or_else(|| InvalidInput::new("the scan has no further page"))?;
            // This page is the estimate for the one that is read ahead.
            let size_bytes = if reader.source.is_finished() { 0 } else { estimate_row_bytes(&page.rows) };
            reader.report_memory(size_bytes);
            encode_page(page, reader.source.is_finished(), None)
        })
    }

    #[napi]
    pub fn close(&mut self) {
        self.0 = None;
    }
}

#[derive(serde::Deserialize)]
struct WatchArguments {
    tables: JsonWatchRanges,
    /// Without it, the watch starts with a snapshot.
    after: Option<Position>,
    previous: bool,
    fields: Option<Vec<String>>,
    coalesce_ms: Option<u64>,
}

/// `None` once the handle is closed.
#[napi]
pub struct View(Option<Rc<slotdb::View>>);

#[napi]
impl View {
    #[napi]
    pub fn read_rows<'env>(&self, env: &'env Env) -> Result<Object<'env>> {
        let view = self.0.clone().ok_or_else(|| convert_error(InvalidInput::new("the view is closed").into()))?;
        spawn_promise(env, async move { encode_page(view.read_rows().await?, true, None) })
    }

    #[napi]
    pub fn close(&mut self) {
        self.0 = None;
    }
}

#[napi]
pub struct Watch {
    watch: SharedReader<slotdb::Watch<TableChangeSet>>,
    is_closed: watch::Sender<bool>,
}

#[napi]
impl Watch {
    /// Gives the resume position and the parts of a change set, of which there are none if the read found none, or
    /// if the watch is closed during it.
    #[napi]
    pub fn read_change_set<'env>(&self, env: &'env Env) -> Result<Object<'env>> {
        let (reader, is_closed) = (get_open_reader(&self.watch)?, self.is_closed.clone());
        spawn_promise(env, async move {
            let (mut reader, mut is_closed) = (reader.lock().await, is_closed.subscribe());
            let was_empty = reader.source.iter_buffered().next().is_none();
            let change_set = tokio::select! {
                biased;
                _ = is_closed.wait_for(|is_closed| *is_closed) => None,
                change_set = reader.source.next_change_set_or_progress() => change_set?,
            };
            if was_empty {
                let changes = reader.source.iter_buffered().flat_map(|change_set| &change_set.changes);
                let size_bytes: usize = changes.map(|change| size_of::<TableChange>() + change.get_byte_count()).sum();
                let partial_bytes = reader.source.get_partial_bytes();
                reader.report_memory(size_bytes + partial_bytes);
            }
            Ok((reader.source.get_resume_position().0 as f64, change_set.map_or(Ok(Vec::new()), encode_change_set)?))
        })
    }

    #[napi]
    pub fn close(&mut self) {
        self.watch = None;
        self.is_closed.send_replace(true);
    }
}

#[napi]
pub struct ReadWriteTransaction(slotdb::ReadWriteTransaction);

#[napi]
impl ReadWriteTransaction {
    #[napi]
    pub fn execute<'env>(&self, env: &'env Env, call_json: String) -> Result<Object<'env>> {
        spawn_promise(env, parse_json::<TransactionRead>(&call_json).map_err(convert_error)?.execute(self.0.clone()))
    }

    /// Gives consecutive parts of the rows.
    #[napi]
    pub fn read_rows<'env>(&self, env: &'env Env, call_json: String) -> Result<Object<'env>> {
        spawn_promise(env, parse_json::<RowRead>(&call_json).map_err(convert_error)?.execute(self.0.clone()))
    }

    #[napi]
    pub fn add_write(&self, write_json: String) -> Result<()> {
        parse_json::<TransactionWrite>(&write_json).and_then(|write| write.apply(&self.0)).map_err(convert_error)
    }

    /// Gives `null` if the attempt committed, or else the next attempt.
    #[napi]
    pub fn commit_or_retry<'env>(&self, env: &'env Env) -> Result<Object<'env>> {
        let transaction = self.0.clone();
        spawn_promise(env, async move { Ok(transaction.commit_or_retry().await?.map(Self)) })
    }

    #[napi]
    pub fn abort(&self) {
        self.0.abort();
    }
}
