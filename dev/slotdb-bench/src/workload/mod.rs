//! The seeded on-sale generator. It knows nothing of the client, so peer benchmarks share it.
//!
//! Each worker draws an independent Poisson stream, so their sum is a Poisson stream too. Buyers
//! aim at the best seats still on sale: a short window that moves through each venue in proportion
//! to that venue's demand. The share of rejected holds is therefore steady for any run length.
//!
//! With `--section-count`, each venue has one event that never sells out, and each of its sections has its own window.

mod order;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

pub use order::{CUSTOMER_COUNT, Order, OrderFormat};

pub const VENUE_COUNT: u32 = 3_000;
pub const ROWS_PER_EVENT: u32 = 200;
pub const SEATS_PER_ROW: u32 = 100;
pub const MAX_SEATS_PER_HOLD: u32 = 8;
/// How many consecutive seats of a venue buyers choose from at one time.
const WINDOW_SEAT_COUNT: u32 = 32;
/// The exponent of Zipf's law with sections. It gives the first event a third of the demand.
const SECTIONED_EXPONENT: f64 = 1.4;
/// The time to live of a hold that has a [`FollowUp`].
pub const CHECKOUT_TTL_MS: u32 = 5_000;
const CHECKOUT_THINK_TIME_MS: Range<u64> = 500..3_000;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct WorkloadArgs {
    /// Writes per second, over all workers.
    #[arg(long, default_value_t = 15_000, value_name = "WRITES_PER_SECOND")]
    pub rate: u32,
    /// Seed of the workload, the faults and the storage latencies.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Share of the writes that are checked; the others are orders. The default is 2 in 15.
    #[arg(long, default_value_t = 2.0 / 15.0, hide_default_value = true, value_name = "FRACTION", value_parser = parse_fraction)]
    pub hold_share: f64,
    // `None`, which only a preset sets, draws each size from the distribution of real orders.
    /// Size of an order; half of it is incompressible.
    #[arg(long, default_value = "256", value_name = "BYTES")]
    pub order_bytes: Option<u32>,
    /// Make the orders JSON documents. --order-indexes does so too.
    #[arg(long)]
    pub json_orders: bool,
    /// Indexes on the orders. The first is ordinary, and the second unique.
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = clap::value_parser!(u8).range(..=2))]
    pub order_indexes: u8,
    /// Give every order an idempotency key, which makes it a transaction.
    #[arg(long)]
    pub order_idempotency_keys: bool,
    /// Seats released per hold attempt. 4 grants about half of the holds; 0 is a sold-out event.
    #[arg(long, default_value_t = 4.0, value_name = "SEATS", value_parser = parse_factor)]
    pub seat_supply: f64,
    /// Sections of the largest event; the event of rank R has N / R. With 0, events have no sections and sell out.
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub section_count: u32,
    /// Reads per second, over all workers.
    #[arg(long, default_value_t = 0, value_name = "READS_PER_SECOND")]
    pub read_rate: u32,
    /// Share of the reads that get an order; the others scan a seat map.
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION", value_parser = parse_fraction)]
    pub order_read_share: f64,
}

impl Default for WorkloadArgs {
    fn default() -> Self {
        Self {
            rate: 15_000,
            seed: 1,
            hold_share: 2.0 / 15.0,
            order_bytes: Some(256),
            json_orders: false,
            order_indexes: 0,
            order_idempotency_keys: false,
            seat_supply: 4.0,
            section_count: 0,
            read_rate: 0,
            order_read_share: 0.0,
        }
    }
}

impl WorkloadArgs {
    /// The requests of `--preset national`, with every rate and count multiplied by `scale`.
    pub fn create_national(scale: f64) -> Self {
        Self {
            rate: scale_count(90_000, scale),
            hold_share: 1.0 / 3.0,
            order_bytes: None,
            json_orders: true,
            order_indexes: 2,
            seat_supply: 0.86,
            section_count: scale_count(1_000, scale),
            read_rate: scale_count(50_000, scale),
            order_read_share: 0.25,
            ..Self::default()
        }
    }

    pub fn get_order_format(&self) -> OrderFormat {
        OrderFormat {
            fixed_bytes: self.order_bytes,
            is_json: self.json_orders || self.order_indexes > 0,
            has_idempotency_key: self.order_idempotency_keys,
        }
    }
}

/// At least 1.
pub fn scale_count(count: u32, scale: f64) -> u32 {
    ((f64::from(count) * scale).round() as u32).max(1)
}

pub fn parse_factor(text: &str) -> Result<f64, String> {
    let factor = text.parse().ok().filter(|factor| (0.0..=1e6).contains(factor));
    factor.ok_or_else(|| format!("{text:?} is not a number from 0 to 1000000"))
}

fn parse_fraction(text: &str) -> Result<f64, String> {
    let fraction = text.parse().ok().filter(|fraction| (0.0..=1.0).contains(fraction));
    fraction.ok_or_else(|| format!("{text:?} is not a number from 0 to 1"))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Counts from the start of the load.
    pub scheduled_at: Duration,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Order(Order),
    Hold(Hold),
    /// Reads the seat map around these seats.
    Read(Seats),
    /// Reads the newest order, or else the earlier one that `choice` selects.
    ReadOrder {
        is_fresh: bool,
        choice: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub cart_id: u64,
    pub seats: Seats,
}

/// What the buyer does with a granted hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowUp {
    /// Keeps the seats and stores this order, in one transaction.
    Confirm(Order),
    Release,
    Expire,
}

impl Hold {
    /// The time from the verdict to the follow-up, and the follow-up. Both are functions of the cart's id.
    pub fn choose_follow_up(&self, format: OrderFormat) -> (Duration, FollowUp) {
        let mut random = SmallRng::seed_from_u64(self.cart_id);
        let think_time = Duration::from_millis(random.random_range(CHECKOUT_THINK_TIME_MS));
        let follow_up = match random.random_range(0..100) {
            0..57 => FollowUp::Confirm(format.create_order(random.random())),
            57..77 => FollowUp::Release,
            _ => FollowUp::Expire,
        };
        (think_time, follow_up)
    }
}

/// Adjacent seats of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// The venue is `event_id % VENUE_COUNT`. Its next event goes on sale when one sells out.
    /// With `--section-count` it identifies a section, and the venue is `event_id / section_count`.
    pub event_id: u32,
    pub row: u32,
    pub first_seat: u32,
    pub seat_count: u32,
}

impl Seats {
    pub fn get_numbers(&self) -> Range<u32> {
        self.first_seat..self.first_seat + self.seat_count
    }
}

/// One worker's requests in order of scheduled start. It is endless unless both rates are 0.
pub struct Workload {
    args: WorkloadArgs,
    random: SmallRng,
    venues: Zipf<f64>,
    exponent: f64,
    /// The normalizing constant of the Zipf distribution.
    harmonic_sum: f64,
    worker_count: u32,
    clock: Duration,
}

impl Workload {
    /// The share of worker `worker_index` out of `worker_count`. A single process passes 0 and 1.
    pub fn new(args: &WorkloadArgs, worker_index: u32, worker_count: u32) -> Self {
        let seed = SmallRng::seed_from_u64(args.seed).random::<u64>() ^ u64::from(worker_index);
        let exponent = if args.section_count > 0 { SECTIONED_EXPONENT } else { 1.0 };
        Self {
            args: args.clone(),
            exponent,
            random: SmallRng::seed_from_u64(seed),
            venues: Zipf::new(VENUE_COUNT.into(), exponent).expect("the parameters are positive"),
            harmonic_sum: (1..=VENUE_COUNT).map(|rank| 1.0 / f64::from(rank).powf(exponent)).sum(),
            worker_count,
            clock: Duration::ZERO,
        }
    }

    /// Seats that a buyer would ask for now.
    pub fn choose_seats(&mut self) -> Seats {
        let rank = self.random.sample(self.venues);
        let (venue_index, section_count) = (rank as u32 - 1, self.args.section_count.div_ceil(rank as u32));
        let divisor = rank.powf(self.exponent) * self.harmonic_sum * f64::from(section_count.max(1));
        let hold_rate = f64::from(self.args.rate) * self.args.hold_share / divisor;
        let window_start = (hold_rate * self.clock.as_secs_f64() * self.args.seat_supply) as u64;
        let seat_index = window_start + u64::from(self.random.random_range(0..WINDOW_SEAT_COUNT));
        let row_index = (seat_index / u64::from(SEATS_PER_ROW)) as u32;
        let seat_count = self.random.random_range(1..=MAX_SEATS_PER_HOLD);
        let (event_id, row) = match section_count {
            0 => (row_index / ROWS_PER_EVENT * VENUE_COUNT + venue_index, row_index % ROWS_PER_EVENT),
            _ => (venue_index * self.args.section_count + self.random.random_range(0..section_count), row_index),
        };
        Seats {
            event_id,
            row,
            first_seat: ((seat_index % u64::from(SEATS_PER_ROW)) as u32).min(SEATS_PER_ROW - seat_count),
            seat_count,
        }
    }
}

impl Iterator for Workload {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let total_rate = f64::from(self.args.rate) + f64::from(self.args.read_rate);
        if total_rate == 0.0 {
            return None;
        }
        let mean_interval_s = f64::from(self.worker_count) / total_rate;
        self.clock += Duration::from_secs_f64(self.random.sample::<f64, _>(Exp1) * mean_interval_s);
        let action = if self.random.random_bool(f64::from(self.args.read_rate) / total_rate) {
            // Without order reads nothing is drawn here, so that each seed keeps its requests.
            if self.args.order_read_share > 0.0 && self.random.random_bool(self.args.order_read_share) {
                Action::ReadOrder { is_fresh: self.random.random(), choice: self.random.random() }
            } else {
                Action::Read(self.choose_seats())
            }
        } else if self.random.random_bool(self.args.hold_share) {
            Action::Hold(Hold { cart_id: self.random.random(), seats: self.choose_seats() })
        } else {
            Action::Order(self.args.get_order_format().create_order(self.random.random()))
        };
        Some(Request { scheduled_at: self.clock, action })
    }
}
