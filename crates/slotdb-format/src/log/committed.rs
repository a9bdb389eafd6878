//! Batches that are known to be committed, and points in their history.

use std::sync::Arc;

use bytes::Bytes;

use super::{Batch, BatchHeader, Entries, LogHead, SealedBatch};
use crate::codec::DecodeError;
use crate::ids::Position;
use crate::time::Timestamp;

/// A committed batch without its compressed form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedBatch {
    pub header: BatchHeader,
    pub batch: Arc<Batch>,
}

/// A point in a database's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPoint {
    Position(Position),
    /// The last position whose log time is at most this one.
    Time(Timestamp),
}

impl CommittedBatch {
    /// `bytes` are the encoded entries.
    pub fn decode(header: BatchHeader, bytes: Bytes) -> Result<Self, DecodeError> {
        Ok(Self { header, batch: Arc::new(Batch::decode(&header, bytes)?) })
    }

    pub fn get_head(&self) -> LogHead {
        self.header.head
    }

    /// The size of the encoded entries.
    pub fn get_byte_count(&self) -> usize {
        self.batch.entries.get_byte_count()
    }

    /// The entries up to `point`, if there are any. A head inside a batch has the hash of the batch.
    pub fn copy_until(&self, point: LogPoint) -> Option<Self> {
        match point {
            _ if point.is_at_or_after(&self.header.head) => Some(self.clone()),
            LogPoint::Position(position) if position > self.header.previous_position => {
                let header = BatchHeader { head: LogHead { position, ..self.header.head }, ..self.header };
                Some(self.copy_part(header))
            }
            _ => None,
        }
    }

    /// The entries after `position`, which is before the last. They extend the result of [`Self::copy_until`].
    pub fn copy_after(&self, position: Position) -> Self {
        if position <= self.header.previous_position {
            return self.clone();
        }
        self.copy_part(BatchHeader { previous_position: position, previous_hash: self.header.head.hash, ..self.header })
    }

    fn copy_part(&self, header: BatchHeader) -> Self {
        let get_index = |position: Position| (position.0 - self.header.previous_position.0) as usize;
        let entries: Entries =
            self.batch.entries.copy_range(get_index(header.previous_position)..get_index(header.head.position));
        let header = BatchHeader { uncompressed_bytes: entries.as_encoded().len() as u32, ..header };
        let batch = Batch { first_position: header.previous_position.next(), time: header.head.time, entries };
        Self { header, batch: Arc::new(batch) }
    }
}

impl From<&SealedBatch> for CommittedBatch {
    fn from(sealed: &SealedBatch) -> Self {
        Self { header: sealed.encoded.header, batch: sealed.batch.clone() }
    }
}

impl LogPoint {
    pub fn is_at_or_after(self, head: &LogHead) -> bool {
        match self {
            Self::Position(position) => head.position <= position,
            Self::Time(time) => head.time <= time,
        }
    }

    /// Whether the log up to `head` determines the state at this point. A later batch can have the time of `head`.
    pub fn is_determined_by(self, head: &LogHead) -> bool {
        match self {
            Self::Position(position) => head.position >= position,
            Self::Time(time) => head.time > time,
        }
    }
}
