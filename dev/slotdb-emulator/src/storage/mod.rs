//! The object store: an ordered in-memory index over bodies in memory or on disk.
//!
//! A path is `BUCKET/KEY`. Every operation is linearizable: a write checks its condition and
//! publishes the object under the index's write lock, and a read opens the body under the read lock.

mod clock;
mod disk;
pub mod listing;
pub mod multipart;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use self::clock::StoreClock;
use self::disk::{DataDirectory, StagedFile};
use self::multipart::UploadTable;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("the request's precondition does not hold")]
    PreconditionFailed,
    #[error("the upload id does not exist for this key")]
    NoSuchUpload,
    #[error("part {0} was not uploaded or has a different ETag")]
    InvalidPart(u32),
    #[error("the part list is empty or not in ascending order")]
    InvalidPartOrder,
    #[error("part {0} is smaller than 5 MiB and is not the last part")]
    PartTooSmall(u32),
    #[error("the limit of open multipart uploads is reached")]
    TooManyUploads,
    #[error("data directory I/O failed: {0}")]
    Io(#[from] io::Error),
}

/// Headers that are stored with an object and returned by GET and HEAD.
pub type StoredHeaders = Vec<(String, Vec<u8>)>;

#[derive(Clone, Serialize, Deserialize)]
pub struct ObjectMetadata {
    pub size_bytes: u64,
    /// Includes the surrounding quotes.
    pub etag: String,
    /// Seconds since the Unix epoch; S3 has no finer resolution.
    pub modified_seconds: u64,
    pub headers: StoredHeaders,
}

impl ObjectMetadata {
    /// Evaluates the value of an `If-Match` or `If-None-Match` header. Quotes are optional.
    pub fn matches_etag(&self, etag_list: &str) -> bool {
        etag_list
            .split(',')
            .map(str::trim)
            .any(|etag| etag == "*" || etag.trim_matches('"') == self.etag.trim_matches('"'))
    }
}

pub enum WriteCondition {
    Unconditional,
    Absent,
    MatchesEtag(String),
}

/// The body of an object. It stays readable after the object is overwritten or deleted.
pub enum Content {
    Memory(Bytes),
    /// The body is the first `size_bytes` bytes of the file.
    File(File),
}

/// A body that is written but not yet visible.
pub struct StagedBody {
    size_bytes: u64,
    pub etag: String,
    location: StagedLocation,
}

enum StagedLocation {
    Memory(Bytes),
    File(StagedFile),
}

struct Object {
    metadata: Arc<ObjectMetadata>,
    /// Empty if the store is on disk.
    body: Bytes,
}

#[derive(Default)]
struct Index {
    objects: BTreeMap<String, Object>,
    total_bytes: u64,
}

impl Index {
    fn insert_object(&mut self, path: String, object: Object) -> Option<Object> {
        self.total_bytes += object.metadata.size_bytes;
        let replaced = self.objects.insert(path, object)?;
        self.total_bytes -= replaced.metadata.size_bytes;
        Some(replaced)
    }
}

#[derive(Default)]
pub struct Storage {
    pub clock: StoreClock,
    index: RwLock<Index>,
    uploads: UploadTable,
    directory: Option<DataDirectory>,
}

impl Storage {
    pub fn open(directory_path: &Path) -> io::Result<Self> {
        let directory = DataDirectory::open(directory_path)?;
        let mut index = Index::default();
        directory.scan_objects(|path, metadata| {
            index.insert_object(path, Object { metadata: Arc::new(metadata), body: Bytes::new() });
        })?;
        Ok(Self { index: RwLock::new(index), directory: Some(directory), ..Self::default() })
    }

    pub fn is_on_disk(&self) -> bool {
        self.directory.is_some()
    }

    /// Returns the object count and the total size in bytes.
    pub fn get_usage(&self) -> (u64, u64) {
        let index = self.index.read();
        (index.objects.len() as u64, index.total_bytes)
    }

    pub fn get_object(&self, path: &str) -> Result<(Arc<ObjectMetadata>, Content), StorageError> {
        let index = self.index.read();
        let object = index.objects.get(path).ok_or(StorageError::NoSuchKey)?;
        let content = match &self.directory {
            None => Content::Memory(object.body.clone()),
            Some(directory) => Content::File(directory.open_object(path)?),
        };
        Ok((object.metadata.clone(), content))
    }

    /// The ETag is a function of the body, as in S3, but uses XXH3-128 because MD5 is too slow.
    pub fn stage_bytes(&self, body: Bytes) -> io::Result<StagedBody> {
        let size_bytes = body.len() as u64;
        let etag = format!("\"{:032x}\"", xxhash_rust::xxh3::xxh3_128(&body));
        let location = match &self.directory {
            None => StagedLocation::Memory(body),
            Some(directory) => StagedLocation::File(directory.stage_file(|file| io::Write::write_all(file, &body))?),
        };
        Ok(StagedBody { size_bytes, etag, location })
    }

    pub fn stage_copy(&self, source_path: &str) -> Result<(StagedBody, StoredHeaders), StorageError> {
        let (metadata, content) = self.get_object(source_path)?;
        let body =
            self.stage_concatenation([Ok((content, metadata.size_bytes))], metadata.size_bytes, metadata.etag.clone())?;
        Ok((body, metadata.headers.clone()))
    }

    /// Concatenates `sources`, each a content and its size in bytes.
    fn stage_concatenation(
        &self,
        sources: impl IntoIterator<Item = io::Result<(Content, u64)>>,
        size_bytes: u64,
        etag: String,
    ) -> io::Result<StagedBody> {
        fn write_sources(
            sources: impl IntoIterator<Item = io::Result<(Content, u64)>>,
            output: &mut impl io::Write,
        ) -> io::Result<()> {
            sources.into_iter().try_for_each(|source| match source? {
                (Content::Memory(bytes), _) => output.write_all(&bytes),
                (Content::File(file), size_bytes) => io::copy(&mut io::Read::take(file, size_bytes), output).map(drop),
            })
        }
        let location = match &self.directory {
            None => {
                let mut buffer = Vec::with_capacity(size_bytes as usize);
                write_sources(sources, &mut buffer)?;
                StagedLocation::Memory(buffer.into())
            }
            Some(directory) => StagedLocation::File(directory.stage_file(|file| write_sources(sources, file))?),
        };
        Ok(StagedBody { size_bytes, etag, location })
    }

    /// Makes `staged` visible at `path` if `condition` holds.
    pub fn commit_object(
        &self,
        path: String,
        staged: StagedBody,
        headers: StoredHeaders,
        condition: &WriteCondition,
    ) -> Result<Arc<ObjectMetadata>, StorageError> {
        let metadata = Arc::new(ObjectMetadata {
            size_bytes: staged.size_bytes,
            etag: staged.etag,
            modified_seconds: self.clock.get_time_ms() / 1000,
            headers,
        });
        let (body, staged_file) = match staged.location {
            StagedLocation::Memory(body) => (body, None),
            StagedLocation::File(file) => {
                file.append_trailer(&path, &metadata)?;
                (Bytes::new(), Some(file))
            }
        };
        let mut index = self.index.write();
        match (condition, index.objects.get(&path)) {
            (WriteCondition::Absent, Some(_)) => return Err(StorageError::PreconditionFailed),
            (WriteCondition::MatchesEtag(_), None) => return Err(StorageError::NoSuchKey),
            (WriteCondition::MatchesEtag(etag), Some(current)) if !current.metadata.matches_etag(etag) => {
                return Err(StorageError::PreconditionFailed);
            }
            _ => {}
        }
        let _replaced_file = match self.directory.as_ref().zip(staged_file) {
            Some((directory, file)) => directory.publish_file(file, &path)?,
            None => None,
        };
        let _replaced = index.insert_object(path, Object { metadata: metadata.clone(), body });
        // The replaced body is freed after the lock is released.
        drop(index);
        Ok(metadata)
    }

    pub fn empty_bucket(&self, bucket: &str) -> io::Result<()> {
        // The character after `/` is `0`.
        let range = format!("{bucket}/")..format!("{bucket}0");
        let paths: Vec<String> = self.index.read().objects.range(range).map(|(path, _)| path.clone()).collect();
        paths.iter().try_for_each(|path| self.delete_object(path))
    }

    /// Deleting an absent object succeeds, as in S3.
    pub fn delete_object(&self, path: &str) -> io::Result<()> {
        let mut index = self.index.write();
        let Some(size_bytes) = index.objects.get(path).map(|object| object.metadata.size_bytes) else {
            return Ok(());
        };
        let _removed_file = self.directory.as_ref().map(|directory| directory.remove_object(path)).transpose()?;
        let _removed = index.objects.remove(path);
        index.total_bytes -= size_bytes;
        // The body is freed after the lock is released.
        drop(index);
        Ok(())
    }
}
