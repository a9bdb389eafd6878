//! Byte budgets that all client connections of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Each direction of a connection may buffer this much outside the shared budget.
const UNMETERED_BUFFER_BYTES: usize = 16 << 10;

pub fn get_metered_bytes(buffered_bytes: usize) -> usize {
    buffered_bytes.saturating_sub(UNMETERED_BUFFER_BYTES)
}

pub struct BufferBudget {
    used_bytes: AtomicUsize,
    limit_bytes: usize,
}

impl BufferBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { used_bytes: AtomicUsize::new(0), limit_bytes })
    }

    pub fn is_half_full(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.limit_bytes / 2
    }

    /// Whether less than a quarter is free.
    pub fn is_nearly_full(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.limit_bytes / 4 * 3
    }
}

/// A part of a budget, which is returned on drop.
pub struct Reservation {
    budget: Arc<BufferBudget>,
    size_bytes: usize,
}

impl Reservation {
    pub fn new(budget: Arc<BufferBudget>) -> Self {
        Self { budget, size_bytes: 0 }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns `false` and changes nothing if growing would exceed the budget.
    pub fn resize(&mut self, size_bytes: usize) -> bool {
        let BufferBudget { used_bytes, limit_bytes } = &*self.budget;
        if size_bytes > self.size_bytes {
            let growth_bytes = size_bytes - self.size_bytes;
            let add_growth = |used_bytes: usize| Some(used_bytes + growth_bytes).filter(|sum| sum <= limit_bytes);
            if used_bytes.fetch_update(Relaxed, Relaxed, add_growth).is_err() {
                return false;
            }
        } else if size_bytes < self.size_bytes {
            used_bytes.fetch_sub(self.size_bytes - size_bytes, Relaxed);
        }
        self.size_bytes = size_bytes;
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
