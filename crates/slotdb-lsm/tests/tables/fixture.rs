//! Builds runs in a store that logs its reads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use slotdb_format::block::{Record, RecordRef};
use slotdb_format::ids::{CheckpointNumber, KeyspaceId, Position};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{KeyRange, Value};
use slotdb_lsm::table::{
    CacheConfig, Manifest, MemoryTableStore, ReadPriority, TableBuilder, TableCache, TableCursor, TableError,
    TableInfo, TableName, TableReader, TableStore,
};
use slotdb_lsm::{BaseReader, ScanRequest, get_successor, scan_records, yield_once};

/// `None` is a removal.
pub type Entries = BTreeMap<StateKey, Option<Record>>;
pub type Run = Vec<(TableName, TableInfo)>;

#[derive(Default)]
pub struct LoggingStore {
    pub tables: MemoryTableStore,
    /// No bulk read ends while a test holds this.
    pub bulk_gate: Arc<futures::lock::Mutex<()>>,
    read_lengths: Mutex<Vec<u64>>,
}

impl TableStore for LoggingStore {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        self.read_lengths.lock().push(range.end - range.start);
        let response = self.tables.get_range(name, range, priority);
        let gate = (priority == ReadPriority::Bulk).then(|| self.bulk_gate.clone().lock_owned().map(drop));
        yield_once().then(|()| OptionFuture::from(gate)).then(|_| response).boxed()
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.tables.put(name, chunks)
    }
}

impl LoggingStore {
    /// The number of reads since the last call, and their total length.
    pub fn take_read_totals(&self) -> (usize, u64) {
        let lengths = std::mem::take(&mut *self.read_lengths.lock());
        (lengths.len(), lengths.iter().sum())
    }

    pub fn write_table(&self, builder: TableBuilder) -> (TableName, TableInfo) {
        let name = TableName { generation: CheckpointNumber(1), id: self.tables.objects.lock().len() as u128 };
        let (chunks, info) = builder.finish();
        block_on(self.put(name, chunks)).unwrap();
        (name, info)
    }

    pub fn write_run(&self, entries: &Entries, table_bytes: u64) -> Run {
        let (mut run, mut builder) = (Vec::new(), TableBuilder::new());
        for (key, record) in entries {
            if builder.get_size_bytes() >= table_bytes {
                run.push(self.write_table(std::mem::take(&mut builder)));
            }
            let record = record
                .as_ref()
                .map_or(RecordRef::Removed, |record| RecordRef::new(record.version, Some(&record.value)));
            builder.append(key.keyspace, &key.key, record);
        }
        run.push(self.write_table(builder));
        run
    }

    pub fn open_reader(self: &Arc<Self>, runs: &[Run], cache_bytes: u64) -> Arc<TableReader> {
        self.open_configured_reader(runs, CacheConfig::new(cache_bytes)).1
    }

    pub fn open_configured_reader(
        self: &Arc<Self>,
        runs: &[Run],
        config: CacheConfig,
    ) -> (Arc<TableCache>, Arc<TableReader>) {
        let manifest = Manifest::decode(&Manifest { runs: runs.to_vec() }.encode()).unwrap();
        let cache = TableCache::with_config(self.clone(), config);
        (cache.clone(), cache.open_reader(&manifest))
    }
}

pub fn create_key(keyspace: u64, index: u32) -> StateKey {
    // The keys of keyspace 2 share a long prefix.
    let width = if keyspace == 2 { 30 } else { 7 };
    let key = if index == 0 { Bytes::new() } else { format!("{index:0width$}").into() };
    StateKey { keyspace: KeyspaceId(keyspace), key }
}

pub fn draw_bytes(random: &mut StdRng, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes[..]);
    bytes.into()
}

/// Rows of keyspace 1 with the even indexes from 2 to `2 * row_count`, whose values do not compress.
pub fn draw_rows(random: &mut StdRng, row_count: u32, value_lengths: Range<usize>) -> Entries {
    let draw_row = |index: u32| {
        let length = random.random_range(value_lengths.clone());
        let value = StoredValue::Live { value: Value::Bytes(draw_bytes(random, length)), expires_at: None };
        (create_key(1, 2 * index), Some(Record { version: Position(index.into()), value }))
    };
    (1..=row_count).map(draw_row).collect()
}

pub fn create_request(indexes: Range<u32>, limit: usize) -> ScanRequest {
    let range = KeyRange { start: create_key(1, indexes.start).key, end: create_key(1, indexes.end).key };
    ScanRequest { keyspace: KeyspaceId(1), range, is_reverse: false, limit }
}

/// Reads every page of `request`.
pub fn scan_all(reader: &dyn BaseReader, mut request: ScanRequest) -> Vec<(Bytes, Record)> {
    let mut records = Vec::new();
    loop {
        let page = block_on(scan_records(reader, &request)).unwrap();
        assert!(page.records.len() <= request.limit);
        records.extend(page.records);
        match records.last().filter(|_| !page.is_complete) {
            Some((key, _)) if request.is_reverse => request.range.end = key.clone(),
            Some((key, _)) => request.range.start = get_successor(key),
            None => return records,
        }
    }
}

pub fn read_cursor(mut cursor: TableCursor) -> Vec<(StateKey, Option<Record>)> {
    let mut entries = Vec::new();
    while let Some(block) = block_on(cursor.read_block()).unwrap() {
        assert!(!block.indexes.is_empty());
        let rows = &block.rows;
        let get_key = |index| StateKey { keyspace: rows.get_keyspace(index), key: rows.share_key(index) };
        entries.extend(block.indexes.map(|index| (get_key(index), rows.get_record(index))));
    }
    entries
}
