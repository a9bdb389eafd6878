//! Estimates the requests for each table and key from a random sample.
//!
//! One request in an interval is sampled and counts as that many, so every estimate is unbiased. The interval of each
//! kind follows its rate, and doubles within a window when the rate jumps.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_format::model::{Check, FailedCheck, Key, Name, Operation, Query};
use slotdb_format::wire::AccessCounts;

/// A kind's interval doubles after this many samples, and a window at a steady rate takes at most about this many.
const SAMPLES_PER_INTERVAL: u64 = 1024;
/// A sample covers the first this many checks, and as many mutations or keys.
const MAX_KEYS_PER_SAMPLE: usize = 8;
/// The tables, and the keys, that one window tracks. A hot one is sampled before the limit is reached.
const MAX_TRACKED_ENTRIES: usize = 8192;

#[derive(Clone, Copy)]
pub enum RequestKind {
    Write,
    Read,
    Rejection,
}

#[derive(Default)]
pub struct SampledCounts {
    pub tables: HashMap<Name, AccessCounts>,
    /// Each with its number of samples.
    pub keys: HashMap<(Name, Key), (AccessCounts, u64)>,
    /// For each kind, the samples and the requests that they stand for.
    sample_counts: [u64; 3],
    request_counts: [u64; 3],
}

/// Each kind's interval minus one. Every request reads it, so it shares a cache line with no counter.
#[derive(Default)]
#[repr(align(128))]
struct IntervalMasks([AtomicU64; 3]);

#[derive(Default)]
pub struct AccessSamples {
    masks: IntervalMasks,
    counts: Mutex<SampledCounts>,
}

impl AccessSamples {
    pub fn take_counts(&self) -> SampledCounts {
        let mut counts = self.counts.lock();
        for (mask, request_count) in self.masks.0.iter().zip(counts.request_counts) {
            mask.store(request_count.div_ceil(SAMPLES_PER_INTERVAL).next_power_of_two() - 1, Relaxed);
        }
        std::mem::take(&mut *counts)
    }
}

/// One connection's source of sampling decisions.
pub struct Sampler {
    samples: Arc<AccessSamples>,
    random_state: u64,
}

impl Sampler {
    pub fn new(samples: Arc<AccessSamples>) -> Self {
        Self { samples, random_state: rand::random() }
    }

    #[inline]
    pub fn draw_sample(&mut self, kind: RequestKind) -> Option<Sample> {
        // A linear congruential generator, whose high bits are the random ones.
        self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let mask = self.samples.masks.0[kind as usize].load(Relaxed);
        ((self.random_state >> 32) & mask == 0).then(|| Sample {
            samples: self.samples.clone(),
            kind,
            weight: mask + 1,
        })
    }
}

/// A request that was selected.
pub struct Sample {
    samples: Arc<AccessSamples>,
    kind: RequestKind,
    weight: u64,
}

impl Sample {
    pub fn record_operation(self, operation: &Operation) {
        if let Operation::Insert(insert) = operation {
            self.record_accesses([(&insert.table, Some(&insert.key))]);
        } else if let Some(transaction) = operation.get_transaction() {
            let checks = transaction.checks.iter().take(MAX_KEYS_PER_SAMPLE).map(|check| match check {
                Check::Row { table, key, .. } => (table, Some(key)),
                Check::RangeUnchanged { table, .. } => (table, None),
            });
            let mutations = transaction.mutations.iter().take(MAX_KEYS_PER_SAMPLE);
            self.record_accesses(checks.chain(mutations.map(|mutation| (&mutation.table, Some(&mutation.key)))));
        }
    }

    pub fn record_query(self, query: &Query) {
        match query {
            Query::Get { keys } => {
                self.record_accesses(keys.iter().take(MAX_KEYS_PER_SAMPLE).map(|(table, key)| (table, Some(key))))
            }
            Query::Scan { table, .. } => self.record_accesses([(table, None)]),
            _ => {
                self.record_accesses(query.iter_watched_ranges().take(MAX_KEYS_PER_SAMPLE).map(|range| (range.0, None)))
            }
        }
    }

    pub fn record_rejection(self, check: &FailedCheck) {
        self.record_accesses([(&check.table, Some(&check.key))]);
    }

    fn record_accesses<'a>(self, accesses: impl IntoIterator<Item = (&'a Name, Option<&'a Key>)>) {
        let mut accesses: Vec<_> = accesses.into_iter().collect();
        accesses.sort_unstable();
        accesses.dedup();
        let mut increment = AccessCounts::default();
        match self.kind {
            RequestKind::Write => increment.write_count = self.weight,
            RequestKind::Read => increment.read_count = self.weight,
            RequestKind::Rejection => increment.rejection_count = self.weight,
        }
        let (counts, kind_index) = (&mut *self.samples.counts.lock(), self.kind as usize);
        for group in accesses.chunk_by(|first, second| first.0 == second.0) {
            let table = group[0].0;
            if let Some(table_counts) = find_entry(&mut counts.tables, table.clone()) {
                *table_counts += increment;
            }
            // An allocation and a range deletion have an empty key.
            for key in group.iter().filter_map(|(_, key)| *key).filter(|key| !key.as_bytes().is_empty()) {
                // The request's own key shares a buffer with its values.
                let key = Key::from_encoded(Bytes::copy_from_slice(key.as_bytes()));
                if let Some((key_counts, sample_count)) = find_entry(&mut counts.keys, (table.clone(), key)) {
                    *key_counts += increment;
                    *sample_count += 1;
                }
            }
        }
        counts.request_counts[kind_index] += self.weight;
        counts.sample_counts[kind_index] += 1;
        if counts.sample_counts[kind_index] % SAMPLES_PER_INTERVAL == 0 {
            let mask = &self.samples.masks.0[kind_index];
            mask.store(2 * mask.load(Relaxed) + 1, Relaxed);
        }
    }
}

fn find_entry<K: Eq + std::hash::Hash, V: Default>(entries: &mut HashMap<K, V>, key: K) -> Option<&mut V> {
    if entries.len() < MAX_TRACKED_ENTRIES { Some(entries.entry(key).or_default()) } else { entries.get_mut(&key) }
}

#[cfg(test)]
mod tests {
    use slotdb_format::model::Insert;

    use super::*;

    #[test]
    fn burst_is_estimated_from_a_bounded_number_of_samples_and_then_forgotten() {
        let samples = Arc::new(AccessSamples::default());
        let mut sampler = Sampler { samples: samples.clone(), random_state: 1 };
        let mut run_window = |request_count: i64| {
            for index in 0..request_count {
                if let Some(sample) = sampler.draw_sample(RequestKind::Write) {
                    let key = if index % 4 == 0 { -1 } else { index };
                    sample.record_operation(&Operation::Insert(Insert::new("seats", key, vec![0])));
                }
            }
            samples.take_counts()
        };
        for max_sample_count in [11_000, 1100] {
            let counts = run_window(1_000_000);
            assert!(counts.sample_counts[0] < max_sample_count && counts.keys.len() <= MAX_TRACKED_ENTRIES);
            assert!(counts.tables["seats"].write_count.abs_diff(1_000_000) < 100_000);
            assert!(counts.keys[&("seats".into(), Key::from(-1))].0.write_count.abs_diff(250_000) < 50_000);
        }
        assert!(run_window(0).keys.is_empty());
        assert_eq!(run_window(10).tables["seats"].write_count, 10);
    }
}
