//! The candidates: slotdb's engine, SlateDB through its own API, and fjall with its files copied to the bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use fjall::config::PinningPolicy;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use slatedb::config::{CompressionCodec, FlushOptions, FlushType, ScanOptions};
use slatedb::db_cache::foyer::{FoyerCache, FoyerCacheOptions};
use slatedb::{BloomFilterPolicy, Db, DbReader, FilterPolicy, Settings, WriteBatch};
use slotdb_checkpoint::read_newest;
use slotdb_format::codec::encode_value;
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_lsm::{BaseReader, ScanRequest, scan_records};
use slotdb_lsm::table::TableReader;
use slotdb_store::create_table_cache;
use slotdb_store::{ObjectClient, StorageConfig};
use tempfile::TempDir;

use crate::load::Loader;
use crate::rows::Changes;

const CACHE_BYTES: u64 = 1 << 30;
const CONCURRENT_TRANSFERS: usize = 16;

pub trait Writer {
    async fn write_checkpoint(&mut self, changes: Changes) -> Result<()>;
    /// Stops background work and leaves the whole state in the bucket.
    async fn finish_writing(&mut self) -> Result<()>;
    async fn open_empty_node(&self) -> Result<impl Reader>;
}

pub trait Reader {
    async fn has_row(&self, key: &StateKey) -> Result<bool>;
    async fn count_rows(&self, start: &StateKey, end: &StateKey) -> Result<usize>;
    /// Selects a shorter run of lookups.
    fn has_slow_lookups(&self) -> bool {
        false
    }
}

fn encode_key(key: &StateKey) -> Vec<u8> {
    [&key.keyspace.0.to_be_bytes(), &key.key[..]].concat()
}

pub struct Slotdb(ObjectClient, Loader);

impl Slotdb {
    pub fn open(store: Arc<dyn ObjectStore>) -> Self {
        let client = ObjectClient::new(store);
        Self(client.clone(), Loader::new(client))
    }
}

impl Writer for Slotdb {
    async fn write_checkpoint(&mut self, changes: Changes) -> Result<()> {
        self.1.publish_changes(changes).await
    }

    async fn finish_writing(&mut self) -> Result<()> {
        self.1 = Loader::new(self.0.clone());
        Ok(())
    }

    async fn open_empty_node(&self) -> Result<impl Reader> {
        let record = read_newest(&self.0).await?.record;
        let reader = record.open_reader(&create_table_cache(self.0.clone(), &StorageConfig::default()))?;
        reader.warm_caches().await?;
        eprintln!("{} tables in {} runs", record.engine.tables.len(), reader.get_run_count());
        Ok(reader)
    }
}

impl Reader for Arc<TableReader> {
    async fn has_row(&self, key: &StateKey) -> Result<bool> {
        match self.get_cached(key) {
            Some(record) => Ok(record.is_some()),
            None => Ok(self.get(key).await?.is_some()),
        }
    }

    async fn count_rows(&self, start: &StateKey, end: &StateKey) -> Result<usize> {
        let range = KeyRange { start: start.key.clone(), end: end.key.clone() };
        let request = ScanRequest { keyspace: start.keyspace, range, is_reverse: false, limit: 1000 };
        Ok(scan_records(&**self, &request).await?.records.len())
    }
}

pub struct PlainSlateDb(Arc<dyn ObjectStore>, Db);

/// As many bits a key as slotdb's filters have.
fn create_filter_policies() -> Vec<Arc<dyn FilterPolicy>> {
    vec![Arc::new(BloomFilterPolicy::new(18))]
}

impl PlainSlateDb {
    pub async fn open(store: Arc<dyn ObjectStore>) -> Result<Self> {
        let mut settings = Settings {
            wal_enabled: false,
            compression_codec: Some(CompressionCodec::Lz4),
            l0_max_ssts: 48,
            l0_max_ssts_per_key: 24,
            ..Settings::default()
        };
        let worker = settings.compactor_options.as_mut().and_then(|options| options.worker.as_mut());
        worker.into_iter().for_each(|worker| worker.compression_codec = Some(CompressionCodec::Lz4));
        let builder = Db::builder("tree", store.clone()).with_settings(settings).with_db_cache_disabled();
        Ok(Self(store, builder.with_filter_policies(create_filter_policies()).build().await?))
    }
}

impl Writer for PlainSlateDb {
    async fn write_checkpoint(&mut self, changes: Changes) -> Result<()> {
        for changes in changes.chunks(4096) {
            let mut batch = WriteBatch::new();
            for (key, record) in changes {
                batch.put_bytes(encode_key(key).into(), encode_value(record).into());
            }
            self.1.write(batch).await?;
        }
        Ok(self.1.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await?)
    }

    async fn finish_writing(&mut self) -> Result<()> {
        Ok(self.1.close().await?)
    }

    async fn open_empty_node(&self) -> Result<impl Reader> {
        let cache = FoyerCache::new_with_opts(FoyerCacheOptions { max_capacity: CACHE_BYTES, shards: 8 });
        let builder = DbReader::builder("tree", self.0.clone()).with_db_cache(Arc::new(cache), 0);
        Ok(builder.with_filter_policies(create_filter_policies()).build().await?)
    }
}

impl Reader for DbReader {
    async fn has_row(&self, key: &StateKey) -> Result<bool> {
        Ok(self.get(encode_key(key)).await?.is_some())
    }

    async fn count_rows(&self, start: &StateKey, end: &StateKey) -> Result<usize> {
        let options = ScanOptions { cache_blocks: true, ..ScanOptions::default() };
        let mut rows = self.scan_with_options(encode_key(start)..encode_key(end), &options).await?;
        let mut row_count = 0;
        while rows.next().await?.is_some() {
            row_count += 1;
        }
        Ok(row_count)
    }

    fn has_slow_lookups(&self) -> bool {
        true
    }
}

/// Its ingest rate leaves out the uploads, which happen once at the end.
pub struct Fjall {
    store: Arc<dyn ObjectStore>,
    directory: TempDir,
    tree: Option<FjallTree>,
}

struct FjallTree(fjall::Keyspace, #[expect(dead_code, reason = "keeps the tree open")] fjall::Database);

impl Fjall {
    pub fn open(store: Arc<dyn ObjectStore>) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        Ok(Self { store, tree: Some(open_fjall(&directory.path().join("writer"))?), directory })
    }
}

fn open_fjall(directory: &Path) -> Result<FjallTree> {
    let database = fjall::Database::builder(directory).cache_size(CACHE_BYTES).worker_threads(8).open()?;
    let create_options =
        || fjall::KeyspaceCreateOptions::default().filter_block_pinning_policy(PinningPolicy::all(true));
    Ok(FjallTree(database.keyspace("state", create_options)?, database))
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { list_files(&path)? } else { vec![path] });
    }
    Ok(files)
}

impl Writer for Fjall {
    async fn write_checkpoint(&mut self, changes: Changes) -> Result<()> {
        let mut ingestion = self.tree.as_ref().expect("writing has not finished").0.start_ingestion()?;
        changes.iter().try_for_each(|(key, record)| ingestion.write(encode_key(key), encode_value(record)))?;
        Ok(ingestion.finish()?)
    }

    async fn finish_writing(&mut self) -> Result<()> {
        self.tree = None;
        let directory = self.directory.path().join("writer");
        let upload = async |file: PathBuf| {
            let name = file.strip_prefix(&directory)?.to_string_lossy().into_owned();
            self.store.put(&name.into(), tokio::fs::read(&file).await?.into()).await?;
            anyhow::Ok(())
        };
        stream::iter(list_files(&directory)?).map(upload).buffer_unordered(CONCURRENT_TRANSFERS).try_collect().await
    }

    async fn open_empty_node(&self) -> Result<impl Reader> {
        let directory = self.directory.path().join("reader");
        let download = async |object: object_store::ObjectMeta| {
            let file = directory.join(object.location.as_ref());
            std::fs::create_dir_all(file.parent().expect("the file is in a directory"))?;
            anyhow::Ok(tokio::fs::write(file, self.store.get(&object.location).await?.bytes().await?).await?)
        };
        self.store.list(None).err_into().try_for_each_concurrent(CONCURRENT_TRANSFERS, download).await?;
        open_fjall(&directory)
    }
}

impl Reader for FjallTree {
    async fn has_row(&self, key: &StateKey) -> Result<bool> {
        Ok(self.0.get(encode_key(key))?.is_some())
    }

    async fn count_rows(&self, start: &StateKey, end: &StateKey) -> Result<usize> {
        let rows = self.0.range(encode_key(start)..encode_key(end)).map(|row| row.into_inner());
        Ok(rows.collect::<Result<Vec<_>, _>>()?.len())
    }
}
