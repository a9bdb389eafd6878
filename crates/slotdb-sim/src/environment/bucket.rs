//! The contents of the simulated object store. Each command applies atomically.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use slotdb_checkpoint::ListedObject;
use slotdb_format::store::{
    INBOX_DIRECTORY, InboxName, ObjectVersion, PutCondition, StoreRequest, StoreResponse, StoredObject,
};
use slotdb_format::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone)]
pub enum Command {
    Put { path: String, bytes: Bytes, condition: PutCondition },
    Get { path: String },
    Delete { paths: Vec<String> },
    List { directory: String, start_after: Option<String> },
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Put { path, bytes, .. } => write!(formatter, "PUT {path} of {} bytes", bytes.len()),
            Self::Get { path } => write!(formatter, "GET {path}"),
            Self::Delete { paths } => write!(formatter, "DELETE {paths:?}"),
            Self::List { directory, .. } => write!(formatter, "LIST {directory}"),
        }
    }
}

impl From<StoreRequest> for Command {
    fn from(request: StoreRequest) -> Self {
        match request {
            StoreRequest::Put { name, chunks, condition } => {
                Self::Put { path: name.to_string(), bytes: chunks.concat().into(), condition }
            }
            StoreRequest::Get(name) => Self::Get { path: name.to_string() },
            StoreRequest::Delete(name) => Self::Delete { paths: vec![name.to_string()] },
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
            Command::Get { path } => (CommandResult::Read(self.objects.get(&path).cloned()), Vec::new()),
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

    pub fn get_bytes(&self, path: &str) -> Option<&Bytes> {
        self.objects.get(path).map(|object| &object.bytes)
    }
}
