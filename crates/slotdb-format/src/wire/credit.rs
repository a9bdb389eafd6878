//! What a client and a node must agree on for flow control: a write's cost, its size class, and the limits that
//! refuse it.
//!
//! A credit limit bounds the cost of the unanswered writes of one *flow*: those of one connection that have the same
//! size class and urgency. Every answer returns
//! its write's cost, so a node sends a message only when the limit changes. A write may be sent while the unanswered
//! cost is below the limit, whatever its own cost is.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ClientResponse;

/// The credit limit of a connection until its node has sent one.
pub const INITIAL_CREDIT_LIMIT: usize = 256 << 10;
/// The credit limit while nothing queues.
pub const MAX_CREDIT_LIMIT: usize = 64 << 20;
/// The cost of a write in addition to its encoded size.
pub const WRITE_OVERHEAD_COST: usize = 256;
const MAX_BASE_CLASS_COST: usize = 4 << 10;

/// The cost of a submission whose encoding has `byte_count` bytes.
pub fn get_write_cost(byte_count: usize) -> usize {
    byte_count + WRITE_OVERHEAD_COST
}

/// The writes whose costs are within a factor of four. No write waits for the credit of another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SizeClass(u8);

impl SizeClass {
    pub const BASE: Self = Self(0);
    /// The last class has no highest cost.
    pub const COUNT: usize = 7;

    #[inline]
    pub fn from_cost(cost: usize) -> Self {
        let excess_bits = usize::BITS - (cost.saturating_sub(1) / MAX_BASE_CLASS_COST).leading_zeros();
        Self(excess_bits.div_ceil(2).min(Self::COUNT as u32 - 1) as u8)
    }

    /// Only a write of the last class can cost more.
    pub fn get_max_cost(self) -> usize {
        MAX_BASE_CLASS_COST << (2 * self.0)
    }

    pub fn get_index(self) -> usize {
        self.0.into()
    }
}

/// What one write counts against the credit of its connection.
#[derive(Clone, Copy, Debug)]
pub struct WriteCharge {
    /// Of the encoded submission.
    pub byte_count: u32,
    /// See [`crate::model::Operation::is_urgent`].
    pub is_urgent: bool,
}

impl WriteCharge {
    pub const FLOW_COUNT: usize = 2 * SizeClass::COUNT;

    pub fn new(byte_count: usize, is_urgent: bool) -> Self {
        Self { byte_count: byte_count.try_into().unwrap_or(u32::MAX), is_urgent }
    }

    pub fn get_cost(self) -> usize {
        get_write_cost(self.byte_count as usize)
    }

    pub fn is_base_class(self) -> bool {
        SizeClass::from_cost(self.get_cost()) == SizeClass::BASE
    }

    /// Below [`Self::FLOW_COUNT`].
    pub fn get_flow_index(self) -> usize {
        2 * SizeClass::from_cost(self.get_cost()).get_index() + usize::from(self.is_urgent)
    }

    pub fn is_urgent_flow(flow_index: usize) -> bool {
        flow_index % 2 == 1
    }
}

/// The limit of each flow of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditLimits {
    pub bulk: usize,
    /// At least `bulk`.
    pub urgent: usize,
}

impl CreditLimits {
    pub const INITIAL: Self = Self::from_single(INITIAL_CREDIT_LIMIT);

    pub const fn from_single(limit: usize) -> Self {
        Self { bulk: limit, urgent: limit }
    }

    pub fn get_flow_limit(self, flow_index: usize) -> usize {
        if WriteCharge::is_urgent_flow(flow_index) { self.urgent } else { self.bulk }
    }

    /// The higher of each limit.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self { bulk: self.bulk.max(other.bulk), urgent: self.urgent.max(other.urgent) }
    }

    pub fn to_response(self) -> ClientResponse {
        match self.urgent == self.bulk {
            true => ClientResponse::CreditLimit(self.bulk as u64),
            false => ClientResponse::CreditLimits(self),
        }
    }
}

/// How often a connection may send the requests that can wait. Zero is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimits {
    /// The mean time between two reads that are not part of a watch.
    pub read_interval: Duration,
    /// Only nodes of 0.5.0 set it, and only their clients use it. Credit bounds bulk writes.
    pub bulk_interval: Duration,
}

impl RateLimits {
    /// No request delays the next by more, so a client soon learns of a higher rate.
    pub const MAX_INTERVAL: Duration = Duration::from_secs(2);
}

/// A limit for which a write is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
pub enum WriteLimit {
    #[error("the cluster is at its capacity: the write waited for credit for half of its timeout")]
    Credit,
    #[error("the node has reached its limit of {0} pending writes")]
    PendingCount(u64),
    #[error("the write needs over half of what is left of the node's limit of {0} pending bytes")]
    PendingBytes(u64),
    #[error("over {0} bytes of the node's state wait for a checkpoint")]
    StateMemory(u64),
    #[error("the connection has sent over {0} bytes beyond its credit")]
    ExcessCost(u64),
}

/// A node's flow control. Counts are totals of writes since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowStatus {
    /// The limit that the node gives its connections now.
    pub credit_limit: u64,
    /// Refused for each [`WriteLimit`] of a node.
    pub pending_count_refusal_count: u64,
    pub pending_bytes_refusal_count: u64,
    pub state_memory_refusal_count: u64,
    pub excess_cost_refusal_count: u64,
    /// Unanswered at the end of their timeout.
    pub expired_count: u64,
    /// Unanswered when their connection closed.
    pub abandoned_count: u64,
}

impl FlowStatus {
    pub fn record_refusal(&mut self, limit: WriteLimit) {
        match limit {
            WriteLimit::Credit => {}
            WriteLimit::PendingCount(_) => self.pending_count_refusal_count += 1,
            WriteLimit::PendingBytes(_) => self.pending_bytes_refusal_count += 1,
            WriteLimit::ExcessCost(_) => self.excess_cost_refusal_count += 1,
            WriteLimit::StateMemory(_) => self.state_memory_refusal_count += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_ends_at_four_times_the_cost_of_the_previous_one() {
        let costs = [0, 4096, 4097, 16_384, 16_385, 65_536, 65_537, 4 << 20, (4 << 20) + 1, usize::MAX];
        assert_eq!(costs.map(|cost| SizeClass::from_cost(cost).get_index()), [0, 0, 1, 1, 2, 2, 3, 5, 6, 6]);
    }
}
