//! The contents of the simulated object store. Each command applies atomically.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use slotdb_checkpoint::ListedObject;
use slotdb_format::log::ZonalBucketId;
use slotdb_format::store::{
    INBOX_DIRECTORY, InboxName, ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse, StoredObject,
};
use slotdb_format::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::zones::{join_zone_path, split_zone_path};

#[derive(Clone)]
pub enum Command {
    Put { path: String, bytes: Bytes, condition: PutCondition },
    Get { path: String, max_bytes: usize },
    Delete { paths: Vec<String> },
    List { directory: String, start_after: Option<String> },
}

impl Command {
    /// `None` for a command to the regional bucket.
    pub fn get_zonal_bucket_id(&self) -> Option<ZonalBucketId> {
        split_zone_path(self.get_path()?).map(|(bucket_id, _)| bucket_id)
    }

    /// The first of its paths.
    pub(super) fn get_path(&self) -> Option<&str> {
        Some(match self {
            Self::Put { path, .. } | Self::Get { path, .. } | Self::List { directory: path, .. } => path,
            Self::Delete { paths } => paths.first()?,
        })
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Put { path, bytes, .. } => write!(formatter, "PUT {path} of {} bytes", bytes.len()),
            Self::Get { path, .. } => write!(formatter, "GET {path}"),
            Self::Delete { paths } => write!(formatter, "DELETE {paths:?}"),
            Self::List { directory, .. } => write!(formatter, "LIST {directory}"),
        }
    }
}

impl From<StoreRequest> for Command {
    fn from(request: StoreRequest) -> Self {
        let get_path = |name| match name {
            ObjectName::Zonal { bucket_id, .. } => join_zone_path(bucket_id, &name.to_string()),
            _ => name.to_string(),
        };
        match request {
            StoreRequest::Put { name, chunks, condition } => {
                Self::Put { path: get_path(name), bytes: chunks.concat().into(), condition }
            }
            StoreRequest::Get(name) => Self::Get { path: get_path(name), max_bytes: usize::MAX },
            StoreRequest::GetPrefix { name, byte_count } => {
                Self::Get { path: get_path(name), max_bytes: byte_count as usize }
            }
            StoreRequest::Delete(name) => Self::Delete { paths: vec![get_path(name)] },
            StoreRequest::ListInbox => Self::List { directory: INBOX_DIRECTORY.to_owned(), start_after: None },
        }
    }
}

#[derive(Clone, Debug)]
pub enum CommandResult {
    Done,
    ConditionFailed,
    Read(Option<StoredObject>),
    Listed(Vec<ListedObject>),
    Failed,
}

impl From<CommandResult> for StoreResponse {
    fn from(result: CommandResult) -> Self {
        match result {
            CommandResult::Done => Self::Done,
            CommandResult::ConditionFailed => Self::ConditionFailed,
            CommandResult::Read(object) => object.map_or(Self::NotFound, Self::Found),
            CommandResult::Listed(objects) => Self::Listed(
                objects.iter().filter_map(|object| InboxName::parse(object.path.split_once('/')?.1)).collect(),
            ),
            CommandResult::Failed => Self::Failed,
        }
    }
}

/// An object that was written, or deleted if `bytes` is `None`.
#[derive(Clone, Debug)]
pub struct BucketChange {
    pub path: String,
    pub bytes: Option<Bytes>,
}

#[derive(Debug, Default)]
pub struct Bucket {
    objects: BTreeMap<String, StoredObject>,
}

impl Bucket {
    pub fn apply_command(&mut self, command: Command, time: Timestamp) -> (CommandResult, Vec<BucketChange>) {
        match command {
            Command::Put { path, bytes, condition } => {
                let is_condition_met = match (&condition, self.objects.get(&path)) {
                    (PutCondition::CreateOnly, existing) => existing.is_none(),
                    (PutCondition::IfMatch(version), existing) => existing.is_some_and(|old| old.version == *version),
                    (PutCondition::Overwrite, _) => true,
                };
                if !is_condition_met {
                    return (CommandResult::ConditionFailed, Vec::new());
                }
                // As on S3, the ETag is a hash of the content, so earlier bytes restore an earlier ETag.
                let version = ObjectVersion { etag: Some(xxh3_64(&bytes).to_string()), version: None };
                self.objects.insert(path.clone(), StoredObject { bytes: bytes.clone(), version, modified_at: time });
                (CommandResult::Done, vec![BucketChange { path, bytes: Some(bytes) }])
            }
            Command::Get { path, max_bytes } => {
                let mut object = self.objects.get(&path).cloned();
                object.iter_mut().for_each(|object| object.bytes.truncate(max_bytes));
                (CommandResult::Read(object), Vec::new())
            }
            Command::Delete { paths } => {
                let deleted = paths.into_iter().filter(|path| self.objects.remove(path).is_some());
                (CommandResult::Done, deleted.map(|path| BucketChange { path, bytes: None }).collect())
            }
            Command::List { directory, start_after } => {
                (CommandResult::Listed(self.list_objects(&directory, start_after)), Vec::new())
            }
        }
    }

    pub fn list_objects(&self, directory: &str, start_after: Option<String>) -> Vec<ListedObject> {
        let prefix = format!("{directory}/");
        self.objects
            .range((Bound::Excluded(start_after.unwrap_or_else(|| prefix.clone())), Bound::Unbounded))
            .take_while(|(path, _)| path.starts_with(&prefix))
            .map(|(path, object)| ListedObject { path: path.clone(), byte_count: object.bytes.len() as u64 })
            .collect()
    }

    pub fn copy_zone(&self, bucket_id: ZonalBucketId) -> Vec<(String, StoredObject)> {
        let prefix = join_zone_path(bucket_id, "");
        let objects = self.objects.iter().filter(|(path, _)| path.starts_with(&prefix));
        objects.map(|(path, object)| (path.clone(), object.clone())).collect()
    }

    /// Replaces the contents of a zonal bucket, and returns how many objects it loses.
    pub fn replace_zone(&mut self, bucket_id: ZonalBucketId, objects: Vec<(String, StoredObject)>) -> usize {
        let prefix = join_zone_path(bucket_id, "");
        let old_objects: Vec<_> = self.objects.extract_if(.., |path, _| path.starts_with(&prefix)).collect();
        self.objects.extend(objects);
        old_objects.iter().filter(|(path, _)| !self.objects.contains_key(path)).count()
    }

    pub fn get_object(&self, path: &str) -> Option<&StoredObject> {
        self.objects.get(path)
    }

    pub fn get_bytes(&self, path: &str) -> Option<&Bytes> {
        self.objects.get(path).map(|object| &object.bytes)
    }
}
