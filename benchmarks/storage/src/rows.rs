//! The rows that a long on-sale leaves, one checkpoint at a time: three orders to each seat.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{Key, Value};

const VENUE_COUNT: u64 = 3000;
/// Above every event that `slotdb bench` sells.
const FIRST_EVENT_ID: u64 = 1 << 30;

pub type Changes = Vec<(StateKey, Option<Record>)>;

#[derive(Clone, Copy, clap::Args)]
pub struct RowArgs {
    /// Rounded up to whole checkpoints.
    #[arg(long, default_value_t = 20_000_000)]
    rows: u64,
    /// Rounded up to a multiple of 12,000.
    #[arg(long, default_value_t = 300_000, value_parser = clap::value_parser!(u64).range(1..))]
    checkpoint_rows: u64,
    /// Size of an order; half of it is incompressible.
    #[arg(long, default_value_t = 256)]
    order_bytes: usize,
}

#[derive(Clone, Copy)]
pub struct Rows {
    pub args: RowArgs,
    pub orders: KeyspaceId,
    pub seats: KeyspaceId,
}

impl Rows {
    pub fn get_rows_per_checkpoint(&self) -> u64 {
        self.args.checkpoint_rows.next_multiple_of(4 * VENUE_COUNT)
    }

    pub fn get_checkpoint_count(&self) -> u64 {
        self.args.rows.div_ceil(self.get_rows_per_checkpoint())
    }

    pub fn create_order_key(&self, id: u128) -> StateKey {
        StateKey { keyspace: self.orders, key: Key::from(&id.to_be_bytes()[..]).as_bytes().clone() }
    }

    pub fn create_seat_key(&self, venue: u64, seat_index: u64) -> StateKey {
        let key = Key::from(((FIRST_EVENT_ID + venue) as i64, (seat_index / 100) as i64, (seat_index % 100) as i64));
        StateKey { keyspace: self.seats, key: key.as_bytes().clone() }
    }

    /// Sorted by key.
    pub fn generate_checkpoint(&self, index: u64) -> Changes {
        let mut random = SmallRng::seed_from_u64(!index);
        let create_record =
            |value| Some(Record { version: Position(1), value: StoredValue::Live { value, expires_at: None } });
        let (row_count, seat_count) = (self.get_rows_per_checkpoint(), self.get_rows_per_checkpoint() / 4);
        let mut changes = Changes::with_capacity(row_count as usize);
        for _ in seat_count..row_count {
            let mut body = vec![b' '; self.args.order_bytes];
            random.fill(&mut body[..self.args.order_bytes / 2]);
            changes.push((self.create_order_key(random.random()), create_record(body.into())));
        }
        for number in 0..seat_count {
            let seat_index = (index * seat_count + number) / VENUE_COUNT;
            let value = Value::Json(format!(r#"{{"cart":"{:x}"}}"#, random.random::<u64>()).into());
            changes.push((self.create_seat_key(number % VENUE_COUNT, seat_index), create_record(value)));
        }
        changes.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        changes
    }

    /// Generates ahead of the consumer, on other threads.
    pub fn stream_checkpoints(self) -> impl futures::Stream<Item = Changes> {
        use futures::StreamExt;
        let generate = move |index| tokio::task::spawn_blocking(move || self.generate_checkpoint(index));
        futures::stream::iter(0..self.get_checkpoint_count()).map(generate).buffered(3).map(Result::unwrap)
    }
}
