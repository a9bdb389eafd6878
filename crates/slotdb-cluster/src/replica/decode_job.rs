//! Decodes a large batch off the node's thread.

use slotdb_format::codec::DecodeError;
use slotdb_format::log::{BatchHeader, EncodedBatch, SealedBatch};

/// Needs only CPU time.
pub struct DecodeJob(pub(crate) EncodedBatch);

pub struct DecodeResult(pub(crate) BatchHeader, pub(crate) Result<SealedBatch, DecodeError>);

impl DecodeJob {
    pub fn execute(self) -> DecodeResult {
        DecodeResult(self.0.header, slotdb_txn::decode_batch(self.0))
    }
}
