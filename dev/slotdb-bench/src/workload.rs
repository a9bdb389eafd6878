//! The seeded on-sale generator. It knows nothing of the client, so peer benchmarks share it.
//!
//! Each worker draws an independent Poisson stream, so their sum is a Poisson stream too. Buyers
//! aim at the best seats still on sale: a short window that moves through each venue in proportion
//! to that venue's demand. The share of rejected holds is therefore steady for any run length.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

pub const VENUE_COUNT: u32 = 3_000;
pub const ROWS_PER_EVENT: u32 = 200;
pub const SEATS_PER_ROW: u32 = 100;
pub const MAX_SEATS_PER_HOLD: u32 = 8;
/// How many consecutive seats of a venue buyers choose from at one time.
const WINDOW_SEAT_COUNT: u32 = 32;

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
    /// Size of an order; half of it is incompressible.
    #[arg(long, default_value_t = 256, value_name = "BYTES")]
    pub order_bytes: u32,
    /// Seats released per hold attempt. 4 grants about half of the holds; 0 is a sold-out event.
    #[arg(long, default_value_t = 4, value_name = "SEATS")]
    pub seat_supply: u32,
    /// Range reads per second, over all workers.
    #[arg(long, default_value_t = 0, value_name = "READS_PER_SECOND")]
    pub read_rate: u32,
}

impl Default for WorkloadArgs {
    fn default() -> Self {
        Self { rate: 15_000, seed: 1, hold_share: 2.0 / 15.0, order_bytes: 256, seat_supply: 4, read_rate: 0 }
    }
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub id: u128,
    pub body_bytes: u32,
}

impl Order {
    /// The body is a function of the id, so a checker can recompute it.
    pub fn generate_body(&self) -> Bytes {
        let mut body = vec![b' '; self.body_bytes as usize];
        let random_length = body.len() / 2;
        SmallRng::seed_from_u64(self.id as u64).fill(&mut body[..random_length]);
        body.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub cart_id: u64,
    pub seats: Seats,
}

/// Adjacent seats of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// The venue is `event_id % VENUE_COUNT`. Its next event goes on sale when one sells out.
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
    /// The normalizing constant of the Zipf distribution.
    harmonic_sum: f64,
    worker_count: u32,
    clock: Duration,
}

impl Workload {
    /// The share of worker `worker_index` out of `worker_count`. A single process passes 0 and 1.
    pub fn new(args: &WorkloadArgs, worker_index: u32, worker_count: u32) -> Self {
        let seed = SmallRng::seed_from_u64(args.seed).random::<u64>() ^ u64::from(worker_index);
        Self {
            args: args.clone(),
            random: SmallRng::seed_from_u64(seed),
            venues: Zipf::new(VENUE_COUNT.into(), 1.0).expect("the parameters are positive"),
            harmonic_sum: (1..=VENUE_COUNT).map(|rank| 1.0 / f64::from(rank)).sum(),
            worker_count,
            clock: Duration::ZERO,
        }
    }

    fn choose_seats(&mut self) -> Seats {
        let rank = self.random.sample(self.venues);
        let hold_rate = f64::from(self.args.rate) * self.args.hold_share / (rank * self.harmonic_sum);
        let window_start = (hold_rate * self.clock.as_secs_f64() * f64::from(self.args.seat_supply)) as u64;
        let seat_index = window_start + u64::from(self.random.random_range(0..WINDOW_SEAT_COUNT));
        let row_index = (seat_index / u64::from(SEATS_PER_ROW)) as u32;
        let seat_count = self.random.random_range(1..=MAX_SEATS_PER_HOLD);
        Seats {
            event_id: row_index / ROWS_PER_EVENT * VENUE_COUNT + rank as u32 - 1,
            row: row_index % ROWS_PER_EVENT,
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
            Action::Read(self.choose_seats())
        } else if self.random.random_bool(self.args.hold_share) {
            Action::Hold(Hold { cart_id: self.random.random(), seats: self.choose_seats() })
        } else {
            Action::Order(Order { id: self.random.random(), body_bytes: self.args.order_bytes })
        };
        Some(Request { scheduled_at: self.clock, action })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn streams_depend_only_on_seed_and_worker_index() {
        let generate_requests = |seed, worker_index| -> Vec<Request> {
            Workload::new(&WorkloadArgs { seed, ..Default::default() }, worker_index, 4).take(100).collect()
        };
        assert_eq!(generate_requests(1, 0), generate_requests(1, 0));
        assert_ne!(generate_requests(1, 0), generate_requests(1, 1));
        assert_ne!(generate_requests(1, 1), generate_requests(2, 1));
    }

    #[test]
    fn holds_are_both_granted_and_rejected_throughout_a_run() {
        let mut taken_seats = HashSet::new();
        let mut intervals = [(0_u32, 0_u32); 6];
        let requests = Workload::new(&WorkloadArgs::default(), 0, 1);
        for request in requests.take_while(|request| request.scheduled_at.as_secs() < 60) {
            let Action::Hold(Hold { seats, .. }) = request.action else { continue };
            let keys = || seats.get_numbers().map(|seat| (seats.event_id, seats.row, seat));
            let (hold_count, granted_count) = &mut intervals[request.scheduled_at.as_secs() as usize / 10];
            *hold_count += 1;
            if keys().all(|key| !taken_seats.contains(&key)) {
                taken_seats.extend(keys());
                *granted_count += 1;
            }
        }
        for (hold_count, granted_count) in intervals {
            assert!((19_000..21_000).contains(&hold_count), "{intervals:?}");
            assert!((35..70).contains(&(granted_count * 100 / hold_count)), "{intervals:?}");
        }
    }
}
