//! One direct attempt of a [`ProxyOperation`], for this node or for another.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectMeta, ObjectStore, PutPayload};
use slotdb_format::store::{ObjectVersion, PutCondition};
use slotdb_format::store_proxy::{ObjectMetadata, ProxyOperation, ProxyResult};
use slotdb_format::time::Timestamp;

use super::page_source::{Page, PageSource};
use super::store_errors::{is_put_conflict, is_throttled};
use super::to_put_mode;

/// One of a bucket's two clients.
#[derive(Clone)]
pub(super) struct DirectStore {
    pub store: Arc<dyn ObjectStore>,
    pub page_source: Arc<PageSource>,
}

pub(super) enum Response {
    Stored(ObjectVersion),
    /// Its body may still be arriving.
    Found(GetResult),
    /// The paths that no longer exist, and the first error for any other.
    Deleted(HashSet<Path>, Option<Error>),
    Listed(Page),
}

impl DirectStore {
    pub async fn execute_operation(&self, operation: &ProxyOperation) -> Result<Response, Error> {
        match operation {
            ProxyOperation::Put { path, chunks, condition } => {
                let (payload, mode) = (PutPayload::from_iter(chunks.iter().cloned()), to_put_mode(condition.clone()));
                let result = self.store.put_opts(&Path::parse(path)?, payload, mode.into()).await?;
                Ok(Response::Stored(ObjectVersion { etag: result.e_tag, version: result.version }))
            }
            ProxyOperation::Get { path, range } => {
                let options = GetOptions::new().with_range(range.clone());
                self.store.get_opts(&Path::parse(path)?, options).await.map(Response::Found)
            }
            ProxyOperation::Delete { paths } => {
                let paths = paths.iter().map(Path::parse).collect::<Result<Vec<_>, _>>()?;
                let mut results = self.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
                let (mut deleted_paths, mut first_error) = (HashSet::new(), None);
                while let Some(result) = results.next().await {
                    match result {
                        Ok(path) => deleted_paths.extend([path]),
                        Err(Error::NotFound { .. }) => {}
                        Err(error) => first_error = first_error.or(Some(error)),
                    }
                }
                deleted_paths.extend(paths.into_iter().filter(|_| first_error.is_none()));
                Ok(Response::Deleted(deleted_paths, first_error))
            }
            ProxyOperation::ListPage { directory, start_after, page_token } => {
                let start_after = start_after.as_ref().map(Path::parse).transpose()?;
                let directory = Path::parse(directory)?;
                let page = self.page_source.list_page(&directory, start_after.as_ref(), page_token.clone(), None);
                page.await.map(Response::Listed)
            }
        }
    }

    /// Also downloads the body. It fails for one of over `max_bytes`.
    pub async fn execute_for_peer(&self, operation: &ProxyOperation, is_bulk: bool, max_bytes: u64) -> ProxyResult {
        let error = match self.execute_operation(operation).await {
            Ok(Response::Stored(version)) => return ProxyResult::Stored(version),
            Ok(Response::Found(response)) if response.range.end - response.range.start > max_bytes => {
                create_error(format!("the response exceeds {max_bytes} bytes"))
            }
            Ok(Response::Found(response)) => {
                let metadata = to_metadata(response.meta.clone());
                match response.bytes().await {
                    Ok(bytes) => return ProxyResult::Found(metadata, bytes),
                    Err(error) => create_error(error.to_string()),
                }
            }
            Ok(Response::Deleted(_, None)) => return ProxyResult::Deleted,
            Ok(Response::Listed(Page { objects, next_token })) => {
                return ProxyResult::Listed(objects.into_iter().map(to_metadata).collect(), next_token);
            }
            Ok(Response::Deleted(_, Some(error))) | Err(error) => error,
        };
        match (operation, &error) {
            (ProxyOperation::Get { .. }, Error::NotFound { .. }) => return ProxyResult::NotFound,
            (ProxyOperation::Put { path, condition, .. }, Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
                let is_create = *condition == PutCondition::CreateOnly;
                if !is_bulk || !is_put_conflict(&*self.store, &Path::from(&**path), is_create, &error).await {
                    return ProxyResult::ConditionFailed;
                }
            }
            _ => {}
        }
        ProxyResult::Failed { message: error.to_string(), is_throttled: is_throttled(&error) }
    }
}

/// The error is transient.
pub(super) fn create_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "proxy", source: source.into() }
}

fn to_metadata(metadata: ObjectMeta) -> ObjectMetadata {
    ObjectMetadata {
        path: metadata.location.into(),
        byte_count: metadata.size,
        version: ObjectVersion { etag: metadata.e_tag, version: metadata.version },
        modified_at: Timestamp(u64::try_from(metadata.last_modified.timestamp_millis()).unwrap_or(0)),
    }
}

pub(super) fn from_metadata(metadata: ObjectMetadata) -> Result<ObjectMeta, Error> {
    Ok(ObjectMeta {
        location: Path::parse(metadata.path)?,
        last_modified: (UNIX_EPOCH + Duration::from_millis(metadata.modified_at.0)).into(),
        size: metadata.byte_count,
        e_tag: metadata.version.etag,
        version: metadata.version.version,
    })
}
