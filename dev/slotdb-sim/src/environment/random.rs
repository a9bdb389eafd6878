//! The only source of randomness in a simulation.

use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Debug)]
pub struct Random(fastrand::Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        // Hashing decorrelates consecutive seeds.
        Self(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())))
    }

    /// An independent generator seeded from this one.
    pub fn fork(&mut self) -> Self {
        Self::new(self.0.u64(..))
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.f64() < probability
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn draw_signed(&mut self, range: RangeInclusive<i64>) -> i64 {
        self.0.i64(range)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.u64(..length as u64) as usize
    }

    pub fn draw_id(&mut self) -> u128 {
        self.0.u128(..)
    }

    /// Uniform over `range_ms`, with a resolution of one microsecond.
    pub fn draw_duration(&mut self, range_ms: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.0.u64(range_ms.start() * 1000..=range_ms.end() * 1000))
    }

    pub fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.draw_index(values.len())].clone()
    }

    pub fn shuffle<T>(&mut self, values: &mut [T]) {
        self.0.shuffle(values);
    }
}
