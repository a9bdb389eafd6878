//! Checks of segments: a committed reference has its value for as long as the log needs it, and no longer than a purge allows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::CommittedBatch;
use slotdb_format::model::Value;
use slotdb_format::segment::{SegmentName, ValueReference, decode_block};

use super::{CheckResult, Oracle, fail, require};

/// The segments that the bucket has.
#[derive(Debug, Default)]
pub(super) struct SegmentIndex(BTreeMap<SegmentName, Segment>);

#[derive(Debug)]
struct Segment {
    object: Bytes,
    /// The ends of the first and the last committed batch that reference it.
    positions: Option<RangeInclusive<Position>>,
}

pub(super) fn read_value(object: &Bytes, reference: ValueReference) -> CheckResult<Value> {
    let block = reference.location.block;
    let stored = object.get(block.offset as usize..(block.offset + block.length) as usize);
    match decode_block(stored.unwrap_or_default(), block).and_then(|decoded| reference.location.get_value(&decoded)) {
        Ok(value) => Ok(value),
        Err(error) => fail!(Durability, "{reference:?} cannot be read: {error}"),
    }
}

impl Oracle {
    /// `floor_position` is the end of the log below the published floor.
    pub(super) fn check_segment_change(
        &mut self,
        name: SegmentName,
        bytes: Option<Bytes>,
        floor_position: Position,
    ) -> CheckResult {
        if let Some(object) = bytes {
            self.statistics.segment_count += 1;
            let segment = self.segments.0.entry(name).or_insert(Segment { object: object.clone(), positions: None });
            require!(segment.object == object, Durability, "{name} was replaced with other contents");
            return Ok(());
        }
        self.statistics.deleted_segment_count += 1;
        match self.segments.0.remove(&name).and_then(|segment| segment.positions) {
            Some(positions) => require!(
                *positions.end() <= floor_position,
                Durability,
                "{name} was deleted, but is referenced at {positions:?}, above the floor at {floor_position}"
            ),
            None => self.statistics.unreferenced_segment_count += 1,
        }
        Ok(())
    }

    /// Replaces the references of `batch`, which has just committed, by their values.
    pub(super) fn inline_batch(&mut self, batch: CommittedBatch) -> CheckResult<CommittedBatch> {
        let (head, mut values) = (batch.get_head(), Vec::new());
        for reference in batch.batch.entries.iter_references() {
            let name = reference.segment;
            let Some(segment) = self.segments.0.get_mut(&name) else {
                fail!(Durability, "the batch that ends at {head:?} references {name}, which is not in the bucket");
            };
            require!(head.time <= name.get_expiry(), Durability, "{head:?} references the expired {name}");
            let first_position = segment.positions.as_ref().map_or(head.position, |positions| *positions.start());
            segment.positions = Some(first_position..=head.position);
            values.push(read_value(&segment.object, reference)?);
        }
        self.statistics.reference_count += values.len() as u64;
        Ok(batch.inline_values(&mut values.into_iter()))
    }

    /// The purge at `position` has finished.
    pub(super) fn check_purged_segments(&self, position: Position) -> CheckResult {
        for (name, Segment { positions, .. }) in &self.segments.0 {
            let is_purged = positions.as_ref().is_some_and(|positions| *positions.start() <= position);
            require!(!is_purged, Erasure, "the purge at {position} has left {name}, which has values of {positions:?}");
        }
        Ok(())
    }
}
