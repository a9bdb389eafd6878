//! A copy of the committed log in which values are replaced by their digests.
//!
//! It is written during a run, because garbage collection deletes slots before the check starts.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::block::RecordRef;
use slotdb_format::codec::{BorrowedBytes, DecodeError, append_value, take_value};
use slotdb_format::ids::{IntentId, KeyspaceId, Position};
use slotdb_format::log::{BatchHeader, CommittedBatch, Effect, EffectRef, LogHead, StoredOutcome};
use slotdb_format::time::Timestamp;
use slotdb_store::{Bucket, HistoryScanner, ObjectClient, UncopiedBatches};
use slotdb_txn::keyspace::{CATALOG, FIRST_USER_KEYSPACE};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{FrameFileReader, FrameFileWriter};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// No transaction of the on-sale reads a longer value.
const MAX_RETAINED_JSON_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueDigest {
    pub hash: u64,
    /// `None` for a byte value, and empty for a text longer than `MAX_RETAINED_JSON_BYTES`.
    pub json: Option<Box<[u8]>>,
}

impl ValueDigest {
    pub fn new(value: &[u8], is_json: bool) -> Self {
        let retained = if value.len() <= MAX_RETAINED_JSON_BYTES { value } else { &[] };
        Self { hash: xxh3_64(value), json: is_json.then(|| retained.into()) }
    }
}

/// A row's value and expiry.
pub type RowContent = (ValueDigest, Option<Timestamp>);

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivedEntry<'a> {
    /// The outcome, and the position of the first verdict if it repeats one. `None` for an entry of the leader's own.
    pub verdict: Option<(StoredOutcome, Option<Position>)>,
    /// Those on the keyspaces of tables and indexes.
    #[serde(borrow)]
    pub effects: Vec<ArchivedEffect<'a>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivedEffect<'a> {
    pub keyspace: KeyspaceId,
    pub key: &'a [u8],
    /// `None` deletes the row.
    pub content: Option<RowContent>,
}

#[derive(Serialize, Deserialize)]
pub struct ArchivedBatch {
    pub header: BatchHeader,
    pub catalog_effects: Vec<Effect>,
    /// For each entry, its intent id and an encoded [`ArchivedEntry`], so that a reader can skip it.
    entries: Bytes,
}

impl ArchivedBatch {
    pub fn new(committed: &CommittedBatch) -> Self {
        let (mut catalog_effects, mut entries, mut body) = (Vec::new(), Vec::new(), Vec::new());
        for (position, entry) in committed.batch.iter_entry_refs() {
            let (origin, mut effects) = (entry.get_origin(), Vec::new());
            for effect in entry.iter_effects() {
                if effect.keyspace == CATALOG {
                    catalog_effects.push(effect.to_inline_effect());
                } else if effect.keyspace >= FIRST_USER_KEYSPACE {
                    effects.push(reduce_effect(&effect, position));
                }
            }
            let intent_id = origin.as_ref().map(|origin| origin.intent_id);
            let verdict = origin.map(|origin| (origin.outcome, origin.first_position));
            body.clear();
            body = append_value(&ArchivedEntry { verdict, effects }, body);
            entries = append_value(&(intent_id, BorrowedBytes(&body)), entries);
        }
        Self { header: committed.header, catalog_effects, entries: entries.into() }
    }

    /// Calls `visit` with each entry's position, intent id and encoded [`ArchivedEntry`].
    pub fn visit_entries(
        &self,
        mut visit: impl FnMut(Position, Option<IntentId>, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut remaining, mut position) = (&self.entries[..], self.header.previous_position);
        while !remaining.is_empty() {
            let ((intent_id, body), rest) = take_value::<(Option<IntentId>, &[u8])>(remaining)?;
            (remaining, position) = (rest, position.next());
            visit(position, intent_id, body)?;
        }
        Ok(())
    }
}

impl<'a> ArchivedEntry<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        Ok(take_value(bytes)?.0)
    }
}

fn reduce_effect<'a>(effect: &EffectRef<'a>, position: Position) -> ArchivedEffect<'a> {
    let content = match effect.to_record_ref(position).expect("a batch of the history is inlined") {
        RecordRef::Json { value, expires_at, .. } => Some((ValueDigest::new(value.0, true), expires_at)),
        RecordRef::Bytes { value, expires_at, .. } => Some((ValueDigest::new(value.0, false), expires_at)),
        RecordRef::Tombstone { .. } | RecordRef::Removed => None,
    };
    ArchivedEffect { keyspace: effect.keyspace, key: effect.key, content }
}

#[derive(Serialize, Deserialize)]
pub enum ArchiveRecord {
    Batch(ArchivedBatch),
    /// Where the log continues in the bucket.
    End(LogHead),
}

/// Files that together hold the log from its first entry, in order.
pub struct Archive(pub Vec<PathBuf>);

impl Archive {
    /// The file at `path`, if any, followed by a new file in `directory` with the rest of the log.
    pub async fn complete(path: Option<PathBuf>, bucket: &Bucket, directory: &Path) -> anyhow::Result<Self> {
        let mut cursor = LogHead::default();
        if let Some(path) = &path {
            let (mut file, mut head) = (FrameFileReader::open(path)?, LogHead::default());
            while let Some(record) = file.read_next()? {
                match record {
                    ArchiveRecord::Batch(batch) => head = batch.header.head,
                    ArchiveRecord::End(end) => cursor = end,
                }
            }
            ensure!(cursor == head, "{} is incomplete; stop its writer first", path.display());
        }
        let (tail_path, stop) = (directory.join("log-tail.archive"), CancellationToken::new());
        stop.cancel();
        copy_log(bucket, cursor, UncopiedBatches::Include, &tail_path, stop).await?;
        Ok(Self(path.into_iter().chain([tail_path]).collect()))
    }

    pub fn visit_batches(&self, mut visit: impl FnMut(&ArchivedBatch) -> anyhow::Result<()>) -> anyhow::Result<()> {
        for path in &self.0 {
            let mut file = FrameFileReader::open(path)?;
            while let Some(ArchiveRecord::Batch(batch)) = file.read_next()? {
                visit(&batch)?;
            }
        }
        Ok(())
    }
}

/// Copies committed batches from the bucket to `path`. After `stop` it reads to the end of the regional log and returns.
pub async fn archive_log(bucket: Bucket, path: &Path, stop: CancellationToken) -> anyhow::Result<()> {
    copy_log(&bucket, LogHead::default(), UncopiedBatches::Ignore, path, stop).await
}

async fn copy_log(
    bucket: &Bucket,
    start: LogHead,
    uncopied_batches: UncopiedBatches,
    path: &Path,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let mut file = FrameFileWriter::create(path)?;
    let mut scanner = HistoryScanner::open(ObjectClient::from_bucket(bucket), start, uncopied_batches).await?;
    loop {
        let is_last_pass = stop.is_cancelled();
        while let Some(batch) = scanner.read_batch().await.context("cannot read the log from the bucket")? {
            file.append(&ArchiveRecord::Batch(ArchivedBatch::new(&batch)))?;
        }
        if is_last_pass {
            file.append(&ArchiveRecord::End(scanner.get_head()))?;
            return file.finish();
        }
        stop.run_until_cancelled(tokio::time::sleep(POLL_INTERVAL)).await;
    }
}
