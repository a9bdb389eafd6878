//! Each log time with its last position. A busy log has a thousand a second, and the sequencer gets a clone after
//! every commit, so a clone shares all but the newest.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_format::ids::Position;
use slotdb_format::time::Timestamp;

const CHUNK_LENGTH: usize = 64;

type Item = (Position, Timestamp);

#[derive(Clone)]
pub(crate) struct LogTimes {
    /// Each has `CHUNK_LENGTH` items.
    closed: Arc<VecDeque<Arc<[Item]>>>,
    /// Never empty.
    open: Vec<Item>,
}

impl LogTimes {
    pub fn new(position: Position, time: Timestamp) -> Self {
        Self { closed: Arc::default(), open: vec![(position, time)] }
    }

    /// `position` is above all earlier ones, and `time` is not below any.
    pub fn record_batch(&mut self, position: Position, time: Timestamp) {
        self.open.pop_if(|(_, last_time)| *last_time == time);
        if self.open.len() == CHUNK_LENGTH {
            Arc::make_mut(&mut self.closed).push_back(self.open.drain(..).collect());
        }
        self.open.push((position, time));
    }

    /// Removes the times that end before `position`, except perhaps those of one chunk.
    pub fn remove_most_before(&mut self, position: Position) {
        let count = self.closed.partition_point(|chunk| chunk[CHUNK_LENGTH - 1].0 < position);
        Arc::make_mut(&mut self.closed).drain(..count);
    }

    /// `None` if `position` is after the last one.
    pub fn find_time_at(&self, position: Position) -> Option<Timestamp> {
        self.get_item(self.count_leading(|(last, _)| *last < position)).map(|(_, time)| time)
    }

    /// The last position whose log time is at most `time`.
    pub fn find_position_at(&self, time: Timestamp) -> Option<Position> {
        let index = self.count_leading(|(_, batch_time)| *batch_time <= time).checked_sub(1)?;
        self.get_item(index).map(|(position, _)| position)
    }

    /// `is_leading` accepts a prefix of the items.
    fn count_leading(&self, is_leading: impl Fn(&Item) -> bool) -> usize {
        let chunk_index = match is_leading(&self.open[0]) {
            true => self.closed.len(),
            false => self.closed.partition_point(|chunk| is_leading(&chunk[CHUNK_LENGTH - 1])),
        };
        let chunk = self.closed.get(chunk_index).map_or(&self.open[..], |chunk| chunk);
        chunk_index * CHUNK_LENGTH + chunk.partition_point(is_leading)
    }

    fn get_item(&self, index: usize) -> Option<Item> {
        match self.closed.get(index / CHUNK_LENGTH) {
            Some(chunk) => Some(chunk[index % CHUNK_LENGTH]),
            None => self.open.get(index - self.closed.len() * CHUNK_LENGTH).copied(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_cross_chunks_and_a_clone_keeps_its_items() {
        // The positions 1 to 3 have time 10, those up to 6 have time 20, and so on.
        let mut times = LogTimes::new(Position(0), Timestamp(0));
        for last_position in 1..=600u64 {
            times.record_batch(Position(last_position), Timestamp(last_position.div_ceil(3) * 10));
            assert_eq!(times.find_time_at(Position(last_position + 1)), None);
        }
        let clone = times.clone();
        times.remove_most_before(Position(400));
        assert_eq!((times.closed.len(), clone.closed.len()), (1, 3));
        for (times, first_position) in [(times, 400u64), (clone, 0)] {
            for position in first_position..=600 {
                let time = position.div_ceil(3) * 10;
                assert_eq!(times.find_time_at(Position(position)), Some(Timestamp(time)));
                for time in [time, time + 9] {
                    assert_eq!(times.find_position_at(Timestamp(time)), Some(Position(position.next_multiple_of(3))));
                }
            }
        }
    }
}
