//! The sections of archive objects. Each is an envelope, so it has its own checksum and is read by one request.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::{
    BorrowedBytes, DecodeError, ObjectKind, append_value, decode_envelope, decode_object, encode_object,
    encode_object_of_version, take_value,
};
use slotdb_format::log::{BatchHeader, CommittedBatch, LogHead};
use slotdb_txn::decode_committed_batch;

use super::span::{Span, SpanKind};

/// Bounds the allocation for a block, which ends with the batch that takes it past its size.
const MAX_BLOCK_BYTES: u32 = 256 << 20;

#[derive(Clone)]
pub(super) enum Section {
    Batches(Arc<[CommittedBatch]>),
    Spans(Arc<[Span]>),
}

/// The batches are compressed together, which finds the repetition between small ones.
pub(super) fn encode_block(batches: &[CommittedBatch]) -> Bytes {
    let append_batch = |buffer, batch: &CommittedBatch| {
        append_value(&(batch.header, BorrowedBytes(batch.batch.entries.as_encoded())), buffer)
    };
    let byte_count: usize = batches.iter().map(|batch| batch.get_byte_count() + size_of::<BatchHeader>()).sum();
    let bytes = batches.iter().fold(Vec::with_capacity(byte_count), append_batch);
    // A backup's archive continues past its checkpoint, so that checkpoint's envelope does not stop an earlier release.
    let raised_versions = batches.iter().filter_map(|batch| ClusterVersion::find_in_batch(&batch.batch));
    let marker_version =
        batches.iter().any(|batch| batch.batch.entries.has_lost_values()).then_some(ClusterVersion::V6);
    let version = raised_versions.chain(marker_version).max().unwrap_or_default();
    encode_object_of_version(
        ObjectKind::Archive,
        version.get_envelope_version(),
        &(bytes.len() as u32, BorrowedBytes(&lz4_flex::block::compress(&bytes))),
    )
}

pub(super) fn encode_spans(spans: &[Span]) -> Bytes {
    encode_object(ObjectKind::Archive, &spans)
}

/// Fails unless the contents lead from the start of `span` to its end without a gap.
pub(super) fn decode_section(span: &Span, bytes: &[u8]) -> Result<Section, DecodeError> {
    let (section, end) = if span.kind == SpanKind::Block {
        let batches = decode_block(bytes)?;
        let advance =
            |head: LogHead, batch: &CommittedBatch| batch.header.is_valid_successor(&head).then(|| batch.get_head());
        let end = batches.iter().try_fold(span.start, advance);
        (Section::Batches(batches.into()), end)
    } else {
        let spans: Vec<Span> = decode_object(ObjectKind::Archive, bytes)?;
        let end = spans.iter().try_fold(span.start, |head, child| (child.start == head).then_some(child.end));
        (Section::Spans(spans.into()), end)
    };
    let (start, expected) = (span.start.position, span.end.position);
    match end == Some(span.end) {
        true => Ok(section),
        false => Err(DecodeError::Malformed(format!("it does not hold the log from position {start} to {expected}"))),
    }
}

/// Decodes the block at the start of `bytes`.
pub fn decode_block(bytes: &[u8]) -> Result<Vec<CommittedBatch>, DecodeError> {
    decode_block_with_length(bytes).map(|(batches, _)| batches)
}

/// As [`decode_block`], and also returns the block's stored size.
pub(super) fn decode_block_with_length(bytes: &[u8]) -> Result<(Vec<CommittedBatch>, usize), DecodeError> {
    let ((byte_count, payload), length) = decode_envelope::<(u32, Bytes)>(ObjectKind::Archive, bytes)?;
    if byte_count > MAX_BLOCK_BYTES {
        return Err(DecodeError::Malformed(format!("a block claims {byte_count} bytes")));
    }
    let bytes = lz4_flex::block::decompress(&payload, byte_count as usize);
    let bytes = Bytes::from(bytes.map_err(|error| DecodeError::Malformed(error.to_string()))?);
    let (mut batches, mut remaining) = (Vec::new(), &bytes[..]);
    while !remaining.is_empty() {
        let (header, entries);
        ((header, entries), remaining) = take_value::<(BatchHeader, &[u8])>(remaining)?;
        batches.push(decode_committed_batch(header, bytes.slice_ref(entries))?);
    }
    Ok((batches, length))
}

#[cfg(test)]
mod tests {
    use slotdb_format::codec::get_format_version;
    use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
    use slotdb_format::log::{Entry, LogHead, SealedBatch};
    use slotdb_format::time::Timestamp;

    use super::*;

    #[test]
    fn block_with_a_raise_has_the_raised_version() {
        let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
        for (effects, expected) in
            [(Vec::new(), 3), (vec![ClusterVersion::V5.to_effect()], 5), (vec![ClusterVersion::V6.to_effect()], 6)]
        {
            let batch =
                SealedBatch::seal(epoch_id, LogHead::default(), Timestamp(1), vec![Entry { origin: None, effects }]);
            assert_eq!(get_format_version(&encode_block(&[(&batch).into()])), Ok(expected));
        }
    }
}
