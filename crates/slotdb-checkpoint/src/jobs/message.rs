//! Jobs and their results, and their encoding between nodes. It is part of the peer protocol.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use slotdb_format::codec::{BorrowedBytes, DecodeError, decode_value, encode_value};
use slotdb_format::log::{BatchHeader, CommittedBatch, LogHead};
use slotdb_lsm::compaction::{MergeJob, TableRun, TreeHead};
use slotdb_txn::decode_committed_batch;

use crate::archive::Span;

/// Bounds the allocation for a request.
const MAX_REQUEST_BYTES: usize = 1 << 30;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Job {
    Flush(FlushJob),
    Merge(MergeJob),
}

/// Writes the rows of tables and indexes that `batches` leave, and archives `batches`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FlushJob {
    pub start: LogHead,
    #[serde(serialize_with = "serialize_batches", deserialize_with = "deserialize_batches")]
    pub batches: Vec<CommittedBatch>,
    /// The state after `batches`. Its number is the generation of the new tables.
    pub head: TreeHead,
}

/// Every object that it names is durable.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JobOutput {
    pub run: TableRun,
    /// Empty for a merge.
    pub spans: Vec<Span>,
}

/// The error is the worker's message.
pub(super) type JobResponse = Result<JobOutput, String>;

impl Job {
    pub fn encode(&self) -> Bytes {
        lz4_flex::block::compress_prepend_size(&encode_value(self)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let to_error = |error: lz4_flex::block::DecompressError| DecodeError::Malformed(error.to_string());
        let (byte_count, payload) = lz4_flex::block::uncompressed_size(bytes).map_err(to_error)?;
        if byte_count > MAX_REQUEST_BYTES {
            return Err(DecodeError::Malformed(format!("a job claims {byte_count} bytes")));
        }
        decode_value(&lz4_flex::block::decompress(payload, byte_count).map_err(to_error)?)
    }
}

fn serialize_batches<S: Serializer>(batches: &[CommittedBatch], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(batches.iter().map(|batch| (batch.header, BorrowedBytes(batch.batch.entries.as_encoded()))))
}

fn deserialize_batches<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<CommittedBatch>, D::Error> {
    let batches = Vec::<(BatchHeader, Bytes)>::deserialize(deserializer)?.into_iter();
    batches.map(|(header, entries)| decode_committed_batch(header, entries).map_err(D::Error::custom)).collect()
}
