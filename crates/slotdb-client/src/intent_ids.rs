//! The ids of a client's intents. Each writer id is dated, so that an operator can retire it once its day has passed.

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::writer_day::{FIRST_TAGGED_SEQUENCE, WriterDay, WriterOwner};
use xxhash_rust::xxh3::xxh3_128;

pub(super) struct IntentIds {
    /// Each writer id is derived from the next hash of the seed.
    seed: u128,
    origin_time: Timestamp,
    day: WriterDay,
    owner: Option<WriterOwner>,
    next_id: IntentId,
}

impl IntentIds {
    pub fn new(seed: u128, origin_time: Timestamp) -> Self {
        let next_id = IntentId { writer_id: WriterId(0), sequence: Sequence(0) };
        let mut ids = Self { seed, origin_time, day: WriterDay::from_time(origin_time), owner: None, next_id };
        ids.replace_writer();
        ids
    }

    pub fn get_next_id(&self) -> IntentId {
        self.next_id
    }

    pub fn advance_sequence(&mut self) {
        self.next_id.sequence = self.next_id.sequence.next();
    }

    pub fn replace_writer(&mut self) {
        self.seed = xxh3_128(&self.seed.to_le_bytes());
        let writer_id = WriterId::new_dated(self.day, self.seed);
        let writer_id = self.owner.map_or(writer_id, |owner| owner.tag_writer(writer_id));
        self.next_id = IntentId { writer_id, sequence: self.get_first_sequence() };
    }

    /// Ends the use of the writer of `intent_id`, whose next intent would confirm its verdict.
    pub fn keep_resolvable(&mut self, intent_id: IntentId) {
        if intent_id.writer_id == self.next_id.writer_id {
            self.replace_writer();
        }
    }

    pub fn get_first_sequence(&self) -> Sequence {
        self.owner.map_or(Sequence(0), |_| FIRST_TAGGED_SEQUENCE)
    }

    pub fn set_owner(&mut self, owner: WriterOwner) {
        self.owner = Some(owner);
        self.replace_writer();
    }

    pub fn advance_time(&mut self, now: Instant) {
        self.advance_day(WriterDay::from_time(Timestamp(self.origin_time.0 + (now - Instant(0)).as_millis() as u64)));
    }

    /// Takes a new writer id if the current one is dated before `day`.
    pub fn advance_day(&mut self, day: WriterDay) {
        if day > self.day {
            self.day = day;
            self.replace_writer();
        }
    }
}
