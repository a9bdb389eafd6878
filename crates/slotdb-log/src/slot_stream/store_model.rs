//! Runs a [`SlotStream`] in simulated time, between a source of writes and a model of a store.
//! It tests the slot policy, and predicts its latency on a measured store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use super::{SlotStream, StreamEvent, StreamTag};
use crate::policy::SlotPolicy;

const STEP: Duration = Duration::from_micros(50);
const BATCH_HEADER_BYTES: usize = 200;

#[derive(Clone, Copy)]
pub enum Load {
    /// Independent writes a second.
    Open(f64),
    /// Callers that each wait for their last write.
    Closed(usize),
}

#[derive(Clone, Copy)]
pub struct Scenario<L = fn(&mut StdRng, f64, f64) -> f64, F = fn(f64) -> f64> {
    pub policy: SlotPolicy,
    pub load: Load,
    pub entry_bytes: usize,
    /// Takes the time in seconds and the PUT's size in kB.
    pub sample_latency_ms: L,
    pub link_bytes_per_second: f64,
    pub reports_link_queue: bool,
    /// Takes the time in seconds. PUTs above this rate fail.
    pub get_max_put_rate: fn(f64) -> f64,
    /// Takes the time in seconds. The share of the other PUTs that fail.
    pub get_failure_share: F,
    /// The size of a bulk writer's entries, and their bytes a second. Their latency is not reported.
    pub bulk_load: Option<(usize, f64)>,
    /// A second PUT of a slot within a second fails.
    pub limits_keys: bool,
    /// The report covers the time from the first of these to the second.
    pub measured_seconds: (u64, u64),
}

#[derive(Debug, Default)]
pub struct Report {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub write_rate: f64,
    pub put_rate: f64,
    pub failure_rate: f64,
    /// The bytes of all PUTs for each byte of new batches.
    pub copy_count: f64,
}

struct Batch {
    sent_at: Instant,
    byte_count: usize,
    arrivals: Vec<Instant>,
    is_durable: bool,
}

pub struct Model<L, F> {
    scenario: Scenario<L, F>,
    random: StdRng,
    stream: SlotStream,
    now: Instant,
    next_arrival_seconds: f64,
    next_bulk_seconds: f64,
    arrivals: Vec<Instant>,
    is_batch_requested: bool,
    /// By the slot that introduced each.
    uncommitted: BTreeMap<SlotNumber, Batch>,
    slot_batches: BTreeMap<SlotNumber, Vec<SlotNumber>>,
    responses: BTreeMap<Instant, Vec<(StreamTag, StoreResponse)>>,
    link_free_at: Instant,
    store_free_at: Instant,
    recent_puts: VecDeque<(Instant, SlotNumber)>,
    zeros: Bytes,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    latencies: Vec<Duration>,
    put_count: usize,
    failure_count: usize,
    put_bytes: usize,
    new_bytes: usize,
}

impl<L: Fn(&mut StdRng, f64, f64) -> f64 + Copy, F: Fn(f64) -> f64 + Copy> Model<L, F> {
    pub fn run_scenario(scenario: Scenario<L, F>) -> Report {
        let mut model = Self {
            scenario,
            random: StdRng::seed_from_u64(1),
            stream: SlotStream::new(scenario.policy, SlotNumber(0)),
            now: Instant(0),
            next_arrival_seconds: 0.0,
            next_bulk_seconds: 0.0,
            arrivals: vec![Instant(0); if let Load::Closed(count) = scenario.load { count } else { 0 }],
            is_batch_requested: false,
            uncommitted: BTreeMap::new(),
            slot_batches: BTreeMap::new(),
            responses: BTreeMap::new(),
            link_free_at: Instant(0),
            store_free_at: Instant(0),
            recent_puts: VecDeque::new(),
            zeros: vec![0; 64 << 20].into(),
            totals: Totals::default(),
        };
        let (start_second, end_second) = scenario.measured_seconds;
        model.run_until(start_second);
        let mut totals = model.run_until(end_second);
        totals.latencies.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            totals
                .latencies
                .get(totals.latencies.len() * percent / 100)
                .map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3)
        };
        let get_rate = |count: usize| count as f64 / (end_second - start_second) as f64;
        Report {
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            write_rate: get_rate(totals.latencies.len()),
            put_rate: get_rate(totals.put_count),
            failure_rate: get_rate(totals.failure_count),
            copy_count: totals.put_bytes as f64 / totals.new_bytes as f64,
        }
    }

    fn run_until(&mut self, end_second: u64) -> Totals {
        while self.get_seconds() < end_second as f64 {
            self.now = self.now + STEP;
            while let Load::Open(rate) = self.scenario.load
                && self.next_arrival_seconds <= self.get_seconds()
            {
                self.arrivals.push(self.now);
                self.next_arrival_seconds += self.random.sample::<f64, _>(Exp1) / rate;
            }
            self.deliver_responses();
            // A leader sends the retries that are due while its scheduler closes the batch.
            self.execute_due_puts();
            self.start_due_slot();
            self.execute_due_puts();
        }
        std::mem::take(&mut self.totals)
    }

    fn get_seconds(&self) -> f64 {
        self.now.0 as f64 / 1e6
    }

    fn deliver_responses(&mut self) {
        while let Some(entry) = self.responses.first_entry().filter(|entry| *entry.key() <= self.now) {
            for (tag, response) in entry.remove() {
                if let Some(StreamEvent::Landed(slot_number)) = self.stream.handle_response(self.now, tag, response) {
                    for batch_number in self.slot_batches.remove(&slot_number).unwrap() {
                        self.uncommitted.entry(batch_number).and_modify(|batch| batch.is_durable = true);
                    }
                }
            }
        }
        while let Some(entry) = self.uncommitted.first_entry().filter(|entry| entry.get().is_durable) {
            for arrived_at in entry.remove().arrivals {
                self.totals.latencies.push(self.now - arrived_at);
                self.arrivals.extend(matches!(self.scenario.load, Load::Closed(_)).then_some(self.now));
            }
        }
    }

    /// As a leader does: the batch is requested when the slot is due, and closes once it has an entry.
    fn start_due_slot(&mut self) {
        let (now, is_idle) = (self.now, self.uncommitted.is_empty());
        let becomes_due = !self.is_batch_requested && self.stream.get_next_slot_time(is_idle) <= now;
        let has_tick = becomes_due && !is_idle && self.stream.needs_repeat_slot(now);
        self.is_batch_requested |= becomes_due;
        if !self.is_batch_requested || (self.arrivals.is_empty() && !has_tick) {
            return;
        }
        self.is_batch_requested = false;
        if self.scenario.reports_link_queue {
            self.stream.set_link_delay(self.link_free_at - now);
        }
        let (numbers, sizes): (Vec<SlotNumber>, Vec<_>) = (self.uncommitted.iter())
            .filter(|(_, batch)| !batch.is_durable)
            .map(|(number, batch)| (number, (batch.sent_at, batch.byte_count)))
            .unzip();
        let repeats = self.stream.select_repeats(now, &sizes);
        let (slot_number, arrivals) = (self.stream.get_next_slot(), std::mem::take(&mut self.arrivals));
        let mut byte_count = BATCH_HEADER_BYTES + arrivals.len() * self.scenario.entry_bytes;
        while let Some((entry_bytes, bytes_per_second)) = self.scenario.bulk_load
            && self.next_bulk_seconds <= self.get_seconds()
        {
            byte_count += entry_bytes;
            self.next_bulk_seconds += entry_bytes as f64 / bytes_per_second;
        }
        let slot_bytes = byte_count + repeats.iter().map(|index| sizes[*index].1).sum::<usize>();
        self.stream.start_slot(
            now,
            vec![self.zeros.slice(..slot_bytes.min(self.zeros.len()))],
            arrivals.len().max(1),
            byte_count,
        );
        self.slot_batches
            .insert(slot_number, repeats.iter().map(|index| numbers[*index]).chain([slot_number]).collect());
        self.uncommitted.insert(slot_number, Batch { sent_at: now, byte_count, arrivals, is_durable: false });
        self.totals.new_bytes += byte_count;
    }

    fn execute_due_puts(&mut self) {
        while let Some((tag, _)) = self.stream.poll_request(self.now) {
            self.execute_put(tag);
        }
    }

    /// A PUT of a slot that exists is answered as if it had created the slot, which saves the comparison.
    fn execute_put(&mut self, tag: StreamTag) {
        // The first slot counts as the claim, which is read after a failed PUT. Such a PUT stores nothing here.
        if matches!(tag, StreamTag::Compare(SlotNumber(0))) {
            self.stream.handle_response(self.now, tag, StoreResponse::NotFound);
            return;
        }
        let StreamTag::Put { slot_number, byte_count, .. } = tag else { panic!("unexpected request {tag:?}") };
        let (now, seconds, scenario) = (self.now, self.get_seconds(), self.scenario);
        while self.recent_puts.pop_front_if(|(sent_at, _)| now - *sent_at >= Duration::from_secs(1)).is_some() {}
        let is_key_limited = scenario.limits_keys && self.recent_puts.iter().any(|(_, number)| *number == slot_number);
        let max_put_rate = (scenario.get_max_put_rate)(seconds);
        let is_refused = is_key_limited || max_put_rate == 0.0 || self.store_free_at - now > Duration::from_millis(100);
        if !is_refused {
            self.store_free_at = self.store_free_at.max(now) + Duration::from_secs_f64(1.0 / max_put_rate);
            self.recent_puts.push_back((now, slot_number));
        }
        self.link_free_at =
            self.link_free_at.max(now) + Duration::from_secs_f64(byte_count as f64 / scenario.link_bytes_per_second);
        let latency_ms = (scenario.sample_latency_ms)(&mut self.random, seconds, byte_count as f64 / 1e3);
        let failure_share = (scenario.get_failure_share)(seconds);
        let is_refused = is_refused || (failure_share > 0.0 && self.random.random_bool(failure_share));
        let response = if is_refused { StoreResponse::Failed } else { StoreResponse::Done };
        let answered_at = self.link_free_at + Duration::from_secs_f64(latency_ms / 1e3);
        self.responses.entry(answered_at).or_default().push((tag, response));
        self.totals.put_count += 1;
        self.totals.failure_count += usize::from(is_refused);
        self.totals.put_bytes += byte_count;
    }
}
