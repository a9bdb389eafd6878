//! Loads data into the cache ahead of its use.
//!
//! A busy node mostly waits for memory that other cores wrote. A short loop of independent loads lets
//! the processor overlap those misses. See `journal/sequencer-throughput.md`.

use std::hint::black_box;

const CACHE_LINE_BYTES: usize = 64;

/// Loads the first and the last cache line of `bytes`, which is all of a typical key or name.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    black_box((bytes.first().copied(), bytes.last().copied()));
}

/// Loads every cache line of `bytes`.
#[inline]
pub fn prefetch_all_bytes(bytes: &[u8]) {
    black_box(bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()).fold(0, |sum, byte| sum ^ byte));
}
