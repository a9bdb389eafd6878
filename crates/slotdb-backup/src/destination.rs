//! Where a copy may be written, and how a prefix shows that it holds a backup or an unfinished copy.

use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use slotdb_checkpoint::{CheckpointBucket, INCOMPLETE_COPY, StorageError, read_floor, read_newest, require_floor};
use slotdb_format::codec::{ObjectKind, decode_object};
use slotdb_format::ids::{DatabaseId, NodeId, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::segment::SegmentName;
use slotdb_format::store::{ObjectName, PutCondition, StoredObject};
use slotdb_format::stored::lease::Lease;

use slotdb_store::parse_bucket_url;
use slotdb_store::{BucketOptions, ObjectClient};

/// The object is empty, or has the path of the first segment whose values the backup has given up by itself.
pub(super) const BACKUP_MARKER_PATH: &str = "backup";
pub const DATABASE_PATH: &str = "database";
/// A copy of the object `database` of the source that a cut-over has sealed. A seal is final, so it stays true.
pub(super) const PREDECESSOR_PATH: &str = "predecessor";

/// Fails unless the requests for `destination` reach the bucket that its URL names. Sends no request.
pub fn validate_destination(source: &BucketOptions, destination: &BucketOptions) -> Result<(), StorageError> {
    // This refuses `memory`, which would end with the process.
    let parse_url = |url| parse_bucket_url(url).map_err(|error| StorageError::InvalidArgument(error.to_string()));
    let (source_url, url) = (parse_url(&source.url)?, parse_url(&destination.url)?);
    let settings = AmazonS3Builder::from_env();
    let get_endpoint = |options: &BucketOptions| {
        let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let endpoint = options.endpoint.clone().or_else(|| keys.iter().find_map(|key| settings.get_config_value(key)));
        endpoint.map(|endpoint| endpoint.trim_end_matches('/').to_ascii_lowercase())
    };
    // These are the spellings that `object_store` reads as true.
    let is_virtual_hosted = settings
        .get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest)
        .is_some_and(|value| matches!(&*value.to_ascii_lowercase(), "1" | "true" | "on" | "yes" | "y"));
    let has_same_endpoint = get_endpoint(source).is_some_and(|endpoint| Some(endpoint) == get_endpoint(destination));
    let is_s3 = source_url.scheme == "s3" && url.scheme == "s3";
    if is_s3 && is_virtual_hosted && has_same_endpoint && url.bucket_name != source_url.bucket_name {
        return Err(StorageError::InvalidArgument(format!(
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST the endpoint names the source's bucket {}; pass the endpoint of \
             bucket {} as --to-endpoint",
            source_url.bucket_name, url.bucket_name
        )));
    }
    Ok(())
}

/// Whether the prefix has the marker of a backup, which may be unfinished.
pub async fn is_backup(client: &ObjectClient) -> Result<bool, StorageError> {
    Ok(client.get_object(BACKUP_MARKER_PATH).await?.is_some())
}

/// The segment that a backup has given up, and whose values its source may have got back. `None` for a database.
pub(super) async fn read_lost_segment(client: &ObjectClient) -> Result<Option<SegmentName>, StorageError> {
    let marker = client.get_object(BACKUP_MARKER_PATH).await?;
    Ok(marker.and_then(|object| SegmentName::parse_path(str::from_utf8(&object.bytes).ok()?)))
}

/// Whether the prefix has a first slot or a floor. That slot is collected only after a floor exists.
pub async fn has_log(client: &ObjectClient) -> Result<bool, StorageError> {
    let has_object = async |name: ObjectName| client.get_object(&name.to_string()).await.map(|object| object.is_some());
    Ok(has_object(ObjectName::Slot(SlotNumber(0))).await? || has_object(ObjectName::Floor).await?)
}

/// Fails with [`StorageError::Missing`] if a node has run in the prefix and the object `database` is gone. A node creates
/// that object before any slot, so it is read last.
pub async fn refuse_lost_id(client: &ObjectClient) -> Result<(), StorageError> {
    let is_lost = has_log(client).await?
        && classify_prefix(client).await? == PrefixKind::Database
        && client.get_object(DATABASE_PATH).await?.is_none();
    if is_lost { Err(StorageError::Missing { path: DATABASE_PATH.to_owned() }) } else { Ok(()) }
}

/// What a starting node finds in its prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefixKind {
    /// Or nothing yet.
    Database,
    Backup,
    /// Written by `backup` of format 1 or 2, or by `restore` without a position, which wrote the same objects. No node
    /// has run on it.
    EarlierCopy,
}

/// Also recognizes a backup without the marker. Fails with [`StorageError::IncompleteCopy`] for an unfinished restore,
/// and as [`require_floor`] does.
pub async fn classify_prefix(client: &ObjectClient) -> Result<PrefixKind, StorageError> {
    let lease_path = ObjectName::Lease.to_string();
    let (has_marker, lease, ()) =
        futures::try_join!(is_backup(client), client.get_object(&lease_path), require_floor(client))?;
    if has_marker {
        return Ok(PrefixKind::Backup);
    }
    // Only a copy writes a lease without a holder.
    let resume_slot = match lease.map(|object| Lease::decode_for_log(&object.bytes, &LogCursor::default())) {
        None => SlotNumber(0),
        Some(Ok(lease)) if lease.node_id == NodeId(0) => lease.resume_slot,
        Some(_) => return Ok(PrefixKind::Database),
    };
    require_finished_copy(client).await?;
    if resume_slot > SlotNumber(0) {
        return Ok(PrefixKind::EarlierCopy);
    }
    let record = read_newest(client).await?.record;
    // The log of a restore is empty, and that of a backup is in its archive.
    let is_archive_ahead =
        record.history.archive.get_end().is_some_and(|end| end.position > record.cursor.head.position);
    Ok(if is_archive_ahead { PrefixKind::Backup } else { PrefixKind::Database })
}

/// A node creates the object `database` before any floor. Earlier releases published a copy's floor first, and created
/// that object only after a successful read-back.
pub(super) async fn require_finished_copy(client: &ObjectClient) -> Result<(), StorageError> {
    match read_floor(client).await? {
        (_, PutCondition::CreateOnly) => Ok(()),
        (floor, _) if floor.checkpoint_number == INCOMPLETE_COPY => Err(StorageError::IncompleteCopy),
        _ => client.get_object(DATABASE_PATH).await?.map(drop).ok_or(StorageError::IncompleteCopy),
    }
}

pub(super) async fn read_copy_id(client: &ObjectClient) -> Result<DatabaseId, StorageError> {
    read_database_id(client, DATABASE_PATH).await?.ok_or(StorageError::IncompleteCopy)
}

/// The sealed database that this one has replaced in a cut-over. A damaged object counts as none.
pub async fn read_predecessor_id(client: &ObjectClient) -> Result<Option<DatabaseId>, StorageError> {
    match read_database_id(client, PREDECESSOR_PATH).await {
        Err(StorageError::Damaged { .. }) => Ok(None),
        result => result,
    }
}

/// Records in `successor` that it replaces `source`, which must be sealed. It keeps an earlier record.
pub async fn record_predecessor(source: &ObjectClient, successor: &ObjectClient) -> Result<(), StorageError> {
    let Some(source_id) = source.get_object(DATABASE_PATH).await? else { return Ok(()) };
    create_object(successor, PREDECESSOR_PATH, source_id.bytes).await.map(drop)
}

pub(super) async fn read_database_id(client: &ObjectClient, path: &str) -> Result<Option<DatabaseId>, StorageError> {
    let id = client.get_object(path).await?.map(|object| decode_object(ObjectKind::Database, &object.bytes));
    id.transpose().map_err(|source| StorageError::Damaged { path: path.to_owned(), source })
}

/// Creates the object unless it exists, and returns what the store holds afterwards.
pub(super) async fn create_object(
    client: &ObjectClient,
    path: &str,
    bytes: Bytes,
) -> Result<StoredObject, StorageError> {
    put_and_read_object(client, path, bytes, PutCondition::CreateOnly).await
}

/// Writes the object if `condition` holds, and returns what the store holds afterwards.
pub(super) async fn put_and_read_object(
    client: &ObjectClient,
    path: &str,
    bytes: Bytes,
    condition: PutCondition,
) -> Result<StoredObject, StorageError> {
    let error = match client.put_object(path, bytes, condition).await {
        Ok(()) => StorageError::Missing { path: path.to_owned() },
        Err(error @ StorageError::ConditionFailed { .. }) => error,
        Err(error) => return Err(error),
    };
    client.get_object(path).await?.ok_or(error)
}
