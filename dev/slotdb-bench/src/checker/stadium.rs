//! A reference model of the search for the best available seats. It shares no code with the database's.

use foldhash::HashMap;
use slotdb_format::model::KeyPart;
use slotdb_format::time::Timestamp;

use super::model::RowChange;
use crate::history::{BestAvailable, STADIUM_ROW_COUNT, Table};
use crate::workload::{MAX_SEATS_PER_HOLD, SEATS_PER_ROW};

/// The rows of each event that has had a [`BestAvailable`] request. No other kind of write takes its seats.
#[derive(Default)]
pub struct Stadiums(HashMap<u32, Vec<SeatRow>>);

#[derive(Clone)]
struct SeatRow {
    /// The log time from which each seat is available.
    seats: [u64; SEATS_PER_ROW as usize],
    /// At index N - 1, the time from which any N adjacent seats are.
    groups: [u64; MAX_SEATS_PER_HOLD as usize],
}

impl Stadiums {
    /// The row and the first seat that `request` gets at log time `time`.
    pub fn find_seats(&mut self, request: &BestAvailable, time: Timestamp) -> Option<[u32; 2]> {
        let create_rows = || vec![SeatRow { seats: [0; _], groups: [0; _] }; STADIUM_ROW_COUNT as usize];
        let (rows, count) = (self.0.entry(request.event_id).or_insert_with(create_rows), request.seat_count as usize);
        let row_index = rows.iter().position(|row| row.groups[count - 1] <= time.0)?;
        let first_seat = rows[row_index].iter_group_times(count).position(|group_time| group_time <= time.0)?;
        Some([row_index as u32, first_seat as u32])
    }

    pub fn apply_change(&mut self, change: &RowChange) {
        if change.table == Table::Seats
            && !self.0.is_empty()
            && let Ok(&[KeyPart::Integer(event_id), KeyPart::Integer(row), KeyPart::Integer(seat)]) =
                change.key.to_parts().as_deref()
            && let Some(row) = self.0.get_mut(&(event_id as u32)).and_then(|rows| rows.get_mut(row as usize))
            && let Some(time) = row.seats.get_mut(seat as usize)
        {
            *time = change.content.as_ref().map_or(0, |(_, expires_at)| expires_at.map_or(u64::MAX, |time| time.0));
            row.groups = std::array::from_fn(|index| row.iter_group_times(index + 1).min().unwrap_or(u64::MAX));
        }
    }
}

impl SeatRow {
    /// For each first seat, the time from which it and the next `count - 1` are available.
    fn iter_group_times(&self, count: usize) -> impl Iterator<Item = u64> {
        self.seats.windows(count).map(|group| group.iter().copied().fold(0, u64::max))
    }
}
