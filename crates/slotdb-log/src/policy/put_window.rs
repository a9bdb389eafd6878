//! Limits repeats by the bytes of all PUTs in flight, so that they use only the bandwidth that is spare.
//!
//! The limit follows the delay on the leader's links to its followers. Unlike the latency of PUTs, that
//! delay does not rise when the store is slow, so a small rise can be acted on. See `journal/overload.md`.

/// About twice what 15,000 writes/s of 300 bytes keep in flight, repeats included.
const INITIAL_LIMIT_BYTES: usize = 3 << 20;
/// A completed PUT removes this fraction of its size from the limit while the link queues.
const DECREASE_DIVISOR: usize = 6;
/// The next `SLOW_GROWTH_PUT_COUNT` PUTs, about 2 s of a busy log, each add `SLOW_INCREASE_BYTES`.
const SLOW_GROWTH_PUT_COUNT: u32 = 512;
const SLOW_INCREASE_BYTES: usize = 1024;
/// Later ones add this fraction of their size as well.
const INCREASE_DIVISOR: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PutWindow {
    limit_bytes: usize,
    in_flight_bytes: usize,
    pub is_link_queueing: bool,
    slow_growth_put_count: u32,
}

impl Default for PutWindow {
    fn default() -> Self {
        Self { limit_bytes: INITIAL_LIMIT_BYTES, in_flight_bytes: 0, is_link_queueing: false, slow_growth_put_count: 0 }
    }
}

impl PutWindow {
    pub fn get_spare_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.in_flight_bytes)
    }

    pub fn record_put_start(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count;
    }

    pub fn record_put_end(&mut self, byte_count: usize) {
        if self.is_link_queueing {
            self.limit_bytes = self.limit_bytes.min(self.in_flight_bytes).saturating_sub(byte_count / DECREASE_DIVISOR);
            self.slow_growth_put_count = SLOW_GROWTH_PUT_COUNT;
        } else if self.limit_bytes < INITIAL_LIMIT_BYTES.max(self.in_flight_bytes * 2) {
            let proportional_bytes = if self.slow_growth_put_count == 0 { byte_count / INCREASE_DIVISOR } else { 0 };
            self.limit_bytes += SLOW_INCREASE_BYTES + proportional_bytes;
            self.slow_growth_put_count = self.slow_growth_put_count.saturating_sub(1);
        }
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(byte_count);
    }
}
