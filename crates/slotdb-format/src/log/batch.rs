//! Batches: runs of entries, each compressed once and chained by a running hash.
//!
//! A batch's hash covers its epoch and its predecessor's hash. A batch that a successor discarded
//! therefore never chains onto the committed log, and the hash doubles as the batch's checksum.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::payload::{PayloadCodec, compress_payload, decompress_payload};
use super::{Entries, Entry, EntryRef, LoggedValue};
use crate::codec::{DecodeError, encode_value};
use crate::ids::{EpochId, Position, SlotNumber};
use crate::model::MutationResult;
use crate::time::Timestamp;

/// Bounds the allocation made for a batch read from the bucket or the network.
const MAX_UNCOMPRESSED_BYTES: u32 = 128 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunningHash(#[serde(with = "postcard::fixint::le")] pub u64);

/// The end of a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHead {
    pub position: Position,
    pub hash: RunningHash,
    pub time: Timestamp,
}

impl From<LogHead> for crate::model::WrittenHead {
    fn from(head: LogHead) -> Self {
        Self { position: head.position, hash: head.hash.0 }
    }
}

/// A decoded batch. It has at least one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub first_position: Position,
    pub time: Timestamp,
    pub entries: Entries,
}

impl Batch {
    /// The results in the entry at `position`, or `None` if this batch does not have that position.
    pub fn find_results(&self, position: Position) -> Option<Vec<MutationResult>> {
        let entry_index = position.0.checked_sub(self.first_position.0)? as usize;
        let entry = (entry_index < self.entries.len()).then(|| self.entries.get_entry(entry_index))?;
        Some(entry.get_origin().map(|origin| origin.to_verdict(position).results).unwrap_or_default())
    }

    /// `bytes` are the encoded entries of the batch with `header`.
    pub(super) fn decode(header: &BatchHeader, bytes: Bytes) -> Result<Self, DecodeError> {
        let entries = Entries::decode(bytes)?;
        if entries.is_empty()
            || header.previous_position.0.checked_add(entries.len() as u64) != Some(header.head.position.0)
        {
            return Err(DecodeError::Malformed("a batch's entry count does not match its positions".to_owned()));
        }
        Ok(Self { first_position: header.previous_position.next(), time: header.head.time, entries })
    }

    pub fn get_last_position(&self) -> Position {
        Position(self.first_position.0 + self.entries.len() as u64 - 1)
    }

    /// Copies every key and value, which suits tools and checkers. A node uses [`Self::iter_entry_refs`].
    pub fn iter_entries(&self) -> impl Iterator<Item = (Position, Entry<LoggedValue>)> {
        self.iter_entry_refs().map(|(position, entry)| (position, entry.to_entry()))
    }

    /// As [`Self::iter_entries`], for an inlined batch, such as one of the history. Panics on a reference.
    pub fn iter_inline_entries(&self) -> impl Iterator<Item = (Position, Entry)> {
        self.iter_entries().map(|(position, entry)| (position, entry.into_inline().expect("the batch is inlined")))
    }

    pub fn iter_entry_refs(&self) -> impl Iterator<Item = (Position, EntryRef<'_>)> {
        (self.first_position.0..).map(Position).zip(self.entries.iter())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchHeader {
    pub epoch_id: EpochId,
    pub previous_position: Position,
    pub previous_hash: RunningHash,
    pub uncompressed_bytes: u32,
    /// The end of the log once this batch is applied.
    pub head: LogHead,
    /// The slot of its epoch's zonal log that introduced the batch. `None` in an epoch without zonal buckets.
    pub zonal_slot: Option<SlotNumber>,
}

impl BatchHeader {
    pub fn extends(&self, head: &LogHead) -> bool {
        self.previous_position == head.position && self.previous_hash == head.hash
    }

    /// As [`Self::extends`], and log time does not decrease. Only a damaged log has a batch for which the two differ.
    pub fn is_valid_successor(&self, head: &LogHead) -> bool {
        self.extends(head) && self.head.time >= head.time
    }

    fn compute_hash(&self, payload: &[u8]) -> RunningHash {
        let unhashed = Self { head: LogHead { hash: RunningHash::default(), ..self.head }, ..*self };
        let encoded = encode_value(&unhashed);
        // Formats 1 and 2 have no `zonal_slot`, so the final byte that encodes `None` is not hashed.
        let hashed_length = encoded.len() - usize::from(self.zonal_slot.is_none());
        RunningHash(xxh3_64_with_seed(payload, xxh3_64(&encoded[..hashed_length])))
    }
}

/// A batch as it is stored and streamed: `payload` holds the encoded entries in either [`PayloadCodec`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedBatch {
    pub header: BatchHeader,
    pub payload: Bytes,
}

impl EncodedBatch {
    pub fn verify_checksum(&self) -> Result<(), DecodeError> {
        if self.header.compute_hash(&self.payload) == self.header.head.hash {
            Ok(())
        } else {
            Err(DecodeError::ChecksumMismatch)
        }
    }

    pub fn decode(self) -> Result<SealedBatch, DecodeError> {
        self.verify_checksum()?;
        let header = self.header;
        if header.uncompressed_bytes > MAX_UNCOMPRESSED_BYTES {
            return Err(DecodeError::Malformed(format!("a batch claims {} bytes", header.uncompressed_bytes)));
        }
        let bytes = decompress_payload(&self.payload, header.uncompressed_bytes as usize)?;
        let batch = Batch::decode(&header, bytes.into())?;
        Ok(SealedBatch { encoded: self, batch: Arc::new(batch) })
    }
}

/// Entries with the payload of their batch, which does not depend on its position in the log.
pub struct CompressedEntries {
    pub entries: Entries,
    payload: Bytes,
    uncompressed_bytes: u32,
}

impl<T: Into<Entries>> From<T> for CompressedEntries {
    fn from(entries: T) -> Self {
        Self::new(entries.into(), PayloadCodec::Lz4)
    }
}

impl CompressedEntries {
    pub fn new(entries: Entries, codec: PayloadCodec) -> Self {
        let bytes = entries.as_encoded();
        assert!(bytes.len() <= MAX_UNCOMPRESSED_BYTES as usize, "a batch of {} bytes cannot be read back", bytes.len());
        Self { payload: compress_payload(codec, bytes).into(), uncompressed_bytes: bytes.len() as u32, entries }
    }
}

/// One batch in both forms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedBatch {
    pub encoded: EncodedBatch,
    pub batch: Arc<Batch>,
}

impl SealedBatch {
    /// Encodes `entries` as the batch of `epoch_id` that follows `previous`.
    pub fn seal(epoch_id: EpochId, previous: LogHead, time: Timestamp, entries: impl Into<CompressedEntries>) -> Self {
        Self::seal_with_zonal_slot(epoch_id, None, previous, time, entries)
    }

    /// As [`Self::seal`], and records `zonal_slot` in the header.
    pub fn seal_with_zonal_slot(
        epoch_id: EpochId,
        zonal_slot: Option<SlotNumber>,
        previous: LogHead,
        time: Timestamp,
        entries: impl Into<CompressedEntries>,
    ) -> Self {
        let CompressedEntries { entries, payload, uncompressed_bytes } = entries.into();
        assert!(!entries.is_empty() && time >= previous.time, "a batch has entries and log time never decreases");
        let mut header = BatchHeader {
            epoch_id,
            previous_position: previous.position,
            previous_hash: previous.hash,
            uncompressed_bytes,
            head: LogHead { position: previous.position + entries.len() as u64, hash: RunningHash::default(), time },
            zonal_slot,
        };
        header.head.hash = header.compute_hash(&payload);
        let batch = Batch { first_position: previous.position.next(), time, entries };
        Self { encoded: EncodedBatch { header, payload }, batch: Arc::new(batch) }
    }

    /// The same entries as the batch of `epoch_id` that follows `previous` in another log, at the same position.
    pub fn reseal(&self, epoch_id: EpochId, previous: LogHead) -> Self {
        let EncodedBatch { header, payload } = self.encoded.clone();
        assert_eq!(header.previous_position, previous.position, "a copy keeps the positions of its batch");
        let mut header = BatchHeader { epoch_id, previous_hash: previous.hash, zonal_slot: None, ..header };
        header.head.hash = header.compute_hash(&payload);
        Self { encoded: EncodedBatch { header, payload }, batch: self.batch.clone() }
    }

    pub fn get_head(&self) -> LogHead {
        self.encoded.header.head
    }

    /// Of both forms.
    pub fn get_memory_bytes(&self) -> usize {
        self.encoded.payload.len() + self.batch.entries.get_memory_bytes()
    }
}

impl std::hash::Hash for SealedBatch {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.encoded.header.hash(hasher);
    }
}

impl Serialize for SealedBatch {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(serializer)
    }
}
