//! The object store that SlateDB sees: tables go to a [`TableStorage`], and all else stays in memory.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
};
use slotdb_checkpoint::StorageError;
use ulid::Ulid;

/// The path of the tree within an [`EngineStore`].
pub const ROOT_PATH: &str = "tree";

#[async_trait]
pub trait TableStorage: Send + Sync + 'static {
    fn get_byte_count(&self, table_id: u128) -> Result<u64, StorageError>;

    async fn read_range(&self, table_id: u128, range: Range<u64>) -> Result<Bytes, StorageError>;

    async fn write_table(&self, table_id: u128, _payload: PutPayload) -> Result<(), StorageError> {
        Err(StorageError::Engine(format!("a reader cannot write table {table_id:032x}")))
    }
}

pub struct EngineStore {
    metadata: InMemory,
    tables: Arc<dyn TableStorage>,
}

impl EngineStore {
    pub fn new(tables: Arc<dyn TableStorage>) -> Self {
        Self { metadata: InMemory::new(), tables }
    }
}

#[async_trait]
impl ObjectStore for EngineStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        match parse_table_id(path) {
            Some(table_id) => write_table(&*self.tables, table_id, payload).await,
            None => self.metadata.put_opts(path, payload, options).await,
        }
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        match parse_table_id(path) {
            Some(table_id) => Ok(Box::new(TableUpload { tables: self.tables.clone(), table_id, parts: Vec::new() })),
            None => self.metadata.put_multipart_opts(path, options).await,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let Some(table_id) = parse_table_id(path) else { return self.metadata.get_opts(path, options).await };
        let size = self.tables.get_byte_count(table_id).map_err(to_store_error)?;
        let range = match &options.range {
            Some(range) => range.as_range(size).map_err(|error| to_store_error(super::to_engine_error(error)))?,
            None => 0..size,
        };
        let bytes = match options.head {
            true => Bytes::new(),
            false => self.tables.read_range(table_id, range.clone()).await.map_err(to_store_error)?,
        };
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
            meta: ObjectMeta {
                location: path.clone(),
                last_modified: Default::default(),
                size,
                e_tag: None,
                version: None,
            },
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    /// Never reaches a table. Only the garbage collector of checkpoints deletes those.
    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.metadata.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.metadata.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.metadata.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.metadata.copy_opts(from, to, options).await
    }
}

impl fmt::Display for EngineStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EngineStore")
    }
}

impl fmt::Debug for EngineStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Collects the parts for a single PUT, which costs one request and leaves no incomplete upload after a crash.
struct TableUpload {
    tables: Arc<dyn TableStorage>,
    table_id: u128,
    parts: Vec<Bytes>,
}

#[async_trait]
impl MultipartUpload for TableUpload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        self.parts.extend(data);
        Box::pin(async { Ok(()) })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        write_table(&*self.tables, self.table_id, self.parts.iter().cloned().collect()).await
    }

    async fn abort(&mut self) -> Result<()> {
        Ok(())
    }
}

impl fmt::Debug for TableUpload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TableUpload({:032x})", self.table_id)
    }
}

async fn write_table(tables: &dyn TableStorage, table_id: u128, payload: PutPayload) -> Result<PutResult> {
    tables.write_table(table_id, payload).await.map_err(to_store_error)?;
    Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
}

/// SlateDB names a table `compacted/<ULID>.sst`. Its WAL objects have numbers instead.
fn parse_table_id(path: &Path) -> Option<u128> {
    let file_name = path.as_ref().strip_prefix(ROOT_PATH)?.strip_prefix("/compacted/")?;
    Ulid::from_string(file_name.strip_suffix(".sst")?).ok().map(u128::from)
}

/// SlateDB retries every error but `NotFound`.
fn to_store_error(error: StorageError) -> Error {
    match &error {
        StorageError::Missing { path } => Error::NotFound { path: path.clone(), source: error.into() },
        _ => Error::Generic { store: "slotdb", source: error.into() },
    }
}
