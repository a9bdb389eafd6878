//! The state of the model of segments, and how a node reads a row from it.

use std::collections::BTreeSet;

use super::bounds::{Operation, SegmentBounds, SegmentBug};
use crate::model_check::search::Shared;

pub const KEY_COUNT: usize = 2;
/// Replaces a lost value in a checkpoint. No insert has this value.
pub const LOST_MARKER: Payload = Payload::Inline(u8::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payload {
    Inline(u8),
    /// To the segment of the insert with this index.
    Reference(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Effect {
    None,
    Write {
        key: u8,
        payload: Payload,
        is_indexed: bool,
    },
    Remove {
        key: u8,
    },
    /// The stored verdict of a rejected insert, with that insert's value.
    Conflict(Payload),
    Abort,
    CreateIndex,
    Purge,
    SetUnfoldedFrom(Option<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub time: u8,
    pub intent_id: Option<u8>,
    pub effect: Effect,
}

/// What follows from a prefix of the log.
#[derive(Clone, Copy)]
pub struct Prefix<'a>(pub &'a [Entry]);

impl Prefix<'_> {
    pub fn get_time(self) -> u8 {
        self.0.last().map_or(0, |entry| entry.time)
    }

    pub fn find_effect(self, effect: Effect) -> Option<usize> {
        self.0.iter().position(|entry| entry.effect == effect)
    }

    pub fn has_index(self) -> bool {
        self.find_effect(Effect::CreateIndex).is_some()
    }

    pub fn find_intent(self, intent_id: u8) -> Option<usize> {
        self.0.iter().position(|entry| entry.intent_id == Some(intent_id))
    }

    /// A bit for each applied intent.
    pub fn get_intent_mask(self) -> u8 {
        self.0.iter().filter_map(|entry| entry.intent_id).map(|intent_id| 1 << intent_id).sum()
    }

    /// The position of the last entry that writes or removes the row, and what it writes.
    pub fn find_last_write(self, row_key: usize) -> Option<(usize, Option<Payload>)> {
        self.0.iter().enumerate().rev().find_map(|(entry_index, entry)| match entry.effect {
            Effect::Write { key, payload, .. } if usize::from(key) == row_key => Some((entry_index + 1, Some(payload))),
            Effect::Remove { key } if usize::from(key) == row_key => Some((entry_index + 1, None)),
            _ => None,
        })
    }

    pub fn find_row(self, key: usize) -> Option<Payload> {
        self.find_last_write(key)?.1
    }

    pub fn get_unfolded_from(self) -> Option<u8> {
        let get_record =
            |entry: &Entry| if let Effect::SetUnfoldedFrom(time) = entry.effect { Some(time) } else { None };
        self.0.iter().rev().find_map(get_record)?
    }

    /// Whether a successor that inherits this prefix lists `segment`.
    pub fn includes_in_search(self, segment: &Segment) -> bool {
        self.get_unfolded_from().is_some_and(|start_time| segment.name_time >= Some(start_time))
    }

    /// The effect of `operation`, if it has one here and reads no value.
    pub fn find_operation_effect(self, operation: Operation) -> Option<Effect> {
        let (effect, is_applicable) = match operation {
            Operation::Other => (Effect::None, true),
            Operation::SetExpiry => return None,
            Operation::Delete => (Effect::Remove { key: 0 }, self.find_row(0).is_some()),
            Operation::Abort => (Effect::Abort, self.find_intent(0).is_none()),
            Operation::CreateIndex => (Effect::CreateIndex, !self.has_index()),
            Operation::Purge => (Effect::Purge, self.find_effect(Effect::Purge).is_none()),
            Operation::SetUnfoldedFrom(time) => (Effect::SetUnfoldedFrom(time), self.get_unfolded_from() != time),
        };
        is_applicable.then_some(effect)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Segment {
    /// `None` until a node has built it.
    pub name_time: Option<u8>,
    /// That node knew the index, so it forwards the index keys.
    pub has_index_keys: bool,
    pub landed_put_count: u8,
    pub exists: bool,
    /// The store has lost it.
    pub is_lost: bool,
    /// It is lost, and its writer still has it.
    pub has_copy: bool,
    /// That writer answers no job.
    pub is_writer_silent: bool,
    /// A job has written a marker while that writer was silent. Only the oracle reads this.
    pub has_late_copy: bool,
    /// A fault, and not an eviction, has removed the copy. Only the oracle reads this.
    pub is_copy_destroyed: bool,
    /// The writer has found the marker of this position in a checkpoint. Its write may arrive at any later time.
    pub recovered_version: Option<u8>,
    /// Any leader may append its reference from now on.
    pub is_forwarded: bool,
    pub is_delete_in_flight: bool,
    /// By the live leader, for the direct path.
    pub is_reserved: bool,
    pub is_acknowledged: bool,
    /// The live leader has listed it.
    pub awaits_fold: bool,
    pub is_listed_by_purge: bool,
    /// It has existed since before the purge committed. Only the oracle reads this.
    pub predates_purge: bool,
}

impl Segment {
    pub fn is_expired(&self, log_time: u8) -> bool {
        self.name_time.is_some_and(|name_time| log_time > name_time + 1)
    }
}

/// The result of a flush job for the entries after position `start`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Job {
    pub start: usize,
    pub archive: Vec<Entry>,
    /// By key. `Some(None)` is a removal.
    pub run: [Option<Option<Payload>>; KEY_COUNT],
    /// Only [`SegmentBug::MergeWritersInJob`] sets it.
    pub intent_mask: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    pub position: usize,
    pub rows: [Option<Payload>; KEY_COUNT],
    pub archive: Vec<Entry>,
    /// Stands for the writers' records.
    pub intent_mask: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum PurgeStage {
    #[default]
    NotListed,
    Listed,
    Finished,
}

/// A node's layers have the entries after `layer_start`, which may be before its checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct Snapshot {
    pub layer_start: usize,
    pub checkpoint_position: usize,
    pub position: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingSegment;

#[derive(Clone, Debug, Default, Hash)]
pub struct State {
    pub bounds: Shared<SegmentBounds>,
    /// The committed entries, and then those of the live leader that are in flight.
    pub log: Vec<Entry>,
    pub committed_position: usize,
    /// The live leader has not listed the direct segments yet.
    pub needs_search: bool,
    /// By the index of the insert.
    pub segments: Vec<Segment>,
    pub jobs: BTreeSet<Job>,
    pub checkpoint: Checkpoint,
    pub purge_stage: PurgeStage,
}

impl State {
    pub fn new(bounds: &SegmentBounds) -> Self {
        let segments = vec![Segment::default(); bounds.inserts.len()];
        Self { bounds: Shared::new(bounds.clone()), segments, ..Self::default() }
    }

    pub fn is_planted(&self, bug: SegmentBug) -> bool {
        self.bounds.bug == Some(bug)
    }

    pub fn get_prefix(&self, position: usize) -> Prefix<'_> {
        Prefix(&self.log[..position])
    }

    /// Whether the live leader may only fold direct segments.
    pub fn is_recovering(&self) -> bool {
        self.needs_search || self.segments.iter().any(|segment| segment.awaits_fold)
    }

    /// The value, whether or not its segment exists.
    pub fn get_written_value(&self, payload: Payload) -> u8 {
        match payload {
            Payload::Inline(value) => value,
            Payload::Reference(insert_index) => self.bounds.inserts[usize::from(insert_index)].value,
        }
    }

    pub fn find_segment(&self, payload: Payload) -> Option<&Segment> {
        if let Payload::Reference(insert_index) = payload {
            Some(&self.segments[usize::from(insert_index)])
        } else {
            None
        }
    }

    /// Whether faults have destroyed every copy of the value.
    pub fn is_destroyed(&self, payload: Payload) -> bool {
        self.find_segment(payload).is_some_and(|segment| segment.is_lost && !segment.has_copy)
    }

    /// Whether a checkpoint may have a marker for the value.
    pub fn may_be_marked(&self, payload: Payload) -> bool {
        self.is_destroyed(payload) || self.find_segment(payload).is_some_and(|segment| segment.has_late_copy)
    }

    /// The position of the entry of the insert, if the row in `prefix` is still that of this entry and has a marker.
    pub fn find_marked_version(&self, prefix: Prefix<'_>, insert_index: usize) -> Option<usize> {
        let (version, payload) = prefix.find_last_write(self.bounds.inserts[insert_index].key)?;
        let is_marked =
            matches!(self.checkpoint.archive.get(version - 1)?.effect, Effect::Write { payload: LOST_MARKER, .. });
        (is_marked && payload == Some(Payload::Reference(insert_index as u8))).then_some(version)
    }

    pub fn load_value(&self, payload: Payload) -> Result<u8, MissingSegment> {
        match payload {
            _ if self.find_segment(payload).is_some_and(|segment| !segment.exists && !segment.has_copy) => {
                Err(MissingSegment)
            }
            _ => Ok(self.get_written_value(payload)),
        }
    }

    pub fn read_leader_row(&self, key: usize) -> Result<Option<u8>, MissingSegment> {
        let (checkpoint_position, position) = (self.checkpoint.position, self.log.len());
        self.read_row(Snapshot { layer_start: 0, checkpoint_position, position }, key)
    }

    pub fn read_row(&self, snapshot: Snapshot, key: usize) -> Result<Option<u8>, MissingSegment> {
        let read_archive = |position| {
            let payload = Prefix(&self.checkpoint.archive[..position]).find_row(key);
            payload.map(|payload| self.load_value(payload)).transpose()
        };
        let is_in_layers = |&(version, payload): &(usize, Option<Payload>)| match payload {
            Some(Payload::Reference(_)) if !self.is_planted(SegmentBug::IgnoreOwnCheckpoint) => {
                version > snapshot.checkpoint_position
            }
            _ => version > snapshot.layer_start,
        };
        let Some((_, payload)) = self.get_prefix(snapshot.position).find_last_write(key).filter(is_in_layers) else {
            return read_archive(snapshot.checkpoint_position);
        };
        let newest_position = self.checkpoint.position;
        payload.map(|payload| self.load_value(payload)).transpose().or_else(|error| match self.bounds.bug {
            Some(SegmentBug::TreatMissAsAbsent) => Ok(None),
            Some(SegmentBug::ReadNewerCheckpoint) => read_archive(newest_position),
            _ if newest_position == snapshot.checkpoint_position => Err(error),
            _ if newest_position > snapshot.position => read_archive(snapshot.position),
            _ => self.read_row(Snapshot { checkpoint_position: newest_position, ..snapshot }, key),
        })
    }
}
