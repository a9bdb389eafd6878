//! Copies inbox objects.
//!
//! A database applies whatever its inbox holds, so a copy's PUT must not land in a later database of the same prefix.
//! A copy therefore *reserves* each name with an object that has no submission, checks that it still owns the
//! destination, and then replaces that object by `If-Match`. The deletion of the prefix makes a late PUT fail.
//!
//! A DELETE has no condition. So each copy gives the objects names of its own, which no late DELETE of another has.

use std::collections::{HashMap, HashSet};
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{CheckpointBucket, StorageError, read_newest};
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::model::{Intent, Operation, Query, QueryResult, Submission};
use slotdb_format::store::{INBOX_DIRECTORY, InboxName, ObjectName, PutCondition, StoredObject};
use slotdb_format::stored::inbox::{decode_inbox_object, get_fold_order};
use slotdb_history::UncopiedBatches;
use slotdb_txn::State;

use super::destination::create_object;
use crate::seal::{is_live_epoch_zonal, read_tail};
use slotdb_store::{HistoryScanner, ObjectClient, StorageConfig, create_table_cache};

pub(super) const CONCURRENT_INBOX_COPIES: usize = 64;

pub(super) struct InboxObject {
    pub name: InboxName,
    pub bytes: Bytes,
}

/// `current` is what the destination had under the name of `object`.
pub(super) struct Reservation {
    object: InboxObject,
    current: StoredObject,
}

/// The names of the inbox objects, in the order in which a leader folds them.
pub(super) async fn list_inbox(client: &ObjectClient) -> Result<Vec<InboxName>, StorageError> {
    let parse_name = |path: &str| InboxName::parse(path.strip_prefix(INBOX_DIRECTORY)?.strip_prefix('/')?);
    let objects = client.list_objects(INBOX_DIRECTORY, None);
    let mut names: Vec<_> = objects.try_filter_map(|object| ready(Ok(parse_name(&object.path)))).try_collect().await?;
    names.sort_by_key(|name| get_fold_order(*name));
    Ok(names)
}

/// Reads and checks the objects that have a submission. A copy does so before it reads the log: an inbox object that
/// disappears has been committed, so the log then has it.
///
/// A pass is not a snapshot: while nodes or an increment write the inbox, it can find an object and miss an earlier one.
/// Each further pass reads the possible predecessors of the found objects, and one that finds none shows that none was missed.
pub(super) fn read_inbox(client: &ObjectClient) -> impl Stream<Item = Result<InboxObject, StorageError>> {
    let found_names = Arc::new(Mutex::new(Vec::new()));
    let passes = stream::try_unfold((found_names, None), move |(found_names, previous_count)| async move {
        let found_count = found_names.lock().len();
        let is_done = match previous_count {
            // An insert may depend on the omitted commits.
            None => may_omit_commits(client).await?,
            Some(previous_count) => previous_count == found_count,
        };
        if is_done {
            return Ok::<_, StorageError>(None);
        }
        let mut names = list_inbox(client).await?;
        if let Some(previous_count) = previous_count {
            retain_predecessors(&mut names, &found_names.lock(), previous_count);
        }
        let state = (found_names.clone(), Some(found_count));
        Ok(Some((read_objects(client, names).inspect_ok(move |object| found_names.lock().push(object.name)), state)))
    });
    passes.try_flatten()
}

/// Keeps the `listed_names` that are not in `found_names` and may precede one of those. The last pass has appended to
/// `found_names` from `last_pass_index` on. Later writes get higher numbers, so the passes end under continuous inserts.
///
/// A found object that is no longer listed is in the log with its predecessors. So are the acknowledged inserts of the
/// terms before that of a reserved object.
fn retain_predecessors(listed_names: &mut Vec<InboxName>, found_names: &[InboxName], last_pass_index: usize) {
    // An unreserved object may follow any reserved one that was stored before its pass ended.
    let needs_all_reserved = found_names[last_pass_index..].iter().any(|name| !name.is_reserved());
    let found_names: HashSet<_> = found_names.iter().collect();
    let get_term = |name: &InboxName| name.is_reserved().then_some(name.node_id);
    // In fold order, the last number of each term is its highest.
    let max_numbers: HashMap<_, _> = listed_names
        .iter()
        .filter(|name| found_names.contains(name))
        .map(|name| (get_term(name), name.number))
        .collect();
    listed_names.retain(|name| {
        let has_found_successor = max_numbers.get(&get_term(name)).is_some_and(|number| name.number <= *number);
        !found_names.contains(name) && (has_found_successor || needs_all_reserved && name.is_reserved())
    });
}

/// Whether a later scan of the log by `client` can lack a commit that preceded the call.
pub(super) async fn may_omit_commits(client: &ObjectClient) -> Result<bool, StorageError> {
    Ok(client.is_regional_only && is_live_epoch_zonal(&read_tail(client, |_| false).await?))
}

pub(super) fn read_objects(
    client: &ObjectClient,
    names: Vec<InboxName>,
) -> impl Stream<Item = Result<InboxObject, StorageError>> {
    let read_object = async |name: InboxName| {
        let path = ObjectName::Inbox(name).to_string();
        let Some(StoredObject { bytes, .. }) = client.get_object(&path).await? else { return Ok(None) };
        match decode_inbox_object(&bytes) {
            Ok(submissions) => Ok(submissions.iter().next().map(|_| InboxObject { name, bytes: bytes.clone() })),
            Err(source) => Err(StorageError::Damaged { path, source }),
        }
    };
    stream::iter(names).map(read_object).buffered(CONCURRENT_INBOX_COPIES).filter_map(async |result| result.transpose())
}

/// Returns the reservations in the order of `objects`.
pub(super) async fn reserve_names(
    destination: &ObjectClient,
    objects: Vec<InboxObject>,
) -> Result<Vec<Reservation>, StorageError> {
    let reserve_name = async |object: InboxObject| {
        let placeholder = encode_object(ObjectKind::Inbox, &Vec::<Submission>::new());
        let path = ObjectName::Inbox(object.name).to_string();
        Ok(Reservation { current: create_object(destination, &path, placeholder).await?, object })
    };
    stream::iter(objects).map(reserve_name).buffered(CONCURRENT_INBOX_COPIES).try_collect().await
}

impl Reservation {
    /// Writes the object and reads it back. The caller has owned `destination` at some time after the reservation.
    pub async fn write_object(self, destination: &ObjectClient) -> Result<(), StorageError> {
        let Self { object: InboxObject { name, bytes }, current } = self;
        let path = ObjectName::Inbox(name).to_string();
        if current.bytes == bytes {
            return Ok(());
        }
        // The retry of a PUT whose reply was lost fails its condition.
        let result = destination.put_object(&path, bytes.clone(), PutCondition::IfMatch(current.version)).await;
        if destination.get_object(&path).await?.is_some_and(|stored| stored.bytes == bytes) {
            return Ok(());
        }
        result.and(Err(StorageError::Unavailable(format!("object {path} of the copy differs from what was written"))))
    }
}

/// The inserts in `objects` that the log of `client` does not have.
pub(super) async fn select_unfolded_inserts(
    client: &ObjectClient,
    objects: Vec<InboxObject>,
) -> Result<Vec<Intent>, StorageError> {
    if objects.is_empty() {
        return Ok(Vec::new());
    }
    let record = read_newest(client).await?.record;
    let reader = record.open_reader(&create_table_cache(client.clone(), &StorageConfig::default()))?;
    let (mut state, head) = (State::new(record.to_checkpoint(reader)), record.cursor.head);
    let mut scanner =
        HistoryScanner::new(client.clone(), record.into(), head, UncopiedBatches::Ignore).keep_references();
    while let Some(batch) = scanner.read_batch().await? {
        state.apply_committed(batch);
    }
    let (snapshot, mut inserts) = (state.get_snapshot(), Vec::new());
    for object in objects {
        let to_damage = |source| StorageError::Damaged { path: ObjectName::Inbox(object.name).to_string(), source };
        for encoded in decode_inbox_object(&object.bytes).map_err(to_damage)? {
            let submission = encoded.decode().map_err(to_damage)?;
            for intent in submission.unfolded.into_iter().chain([submission.intent]) {
                if !matches!(intent.operation, Operation::Insert(_)) || state.is_decided_in_memory(intent.id) {
                    continue;
                }
                let response = snapshot.execute_query(&Query::IsDecided { intent_id: intent.id }, &[]).await;
                if response.map_err(|error| StorageError::Unavailable(error.to_string()))?.result
                    != QueryResult::IsDecided(true)
                {
                    inserts.push(intent);
                }
            }
        }
    }
    inserts.sort_by_key(|intent| intent.id);
    inserts.dedup_by_key(|intent| intent.id);
    Ok(inserts)
}
