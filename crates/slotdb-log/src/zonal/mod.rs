//! Commits on three zonal buckets, in front of the regional log. `docs/design/zonal.md` states the rules.
//!
//! An epoch whose claim names a [`ZonalQuorum`] commits a batch in its own zonal log, and copies it to the regional
//! log later. Only a regional claim starts or ends an epoch.

mod bucket_check;
mod collection;
mod health;
mod predecessor;
mod quorum;
mod read;
mod regional_copy;
mod scan;
#[cfg(test)]
mod tests;
mod writer;

use std::time::Duration;

use slotdb_format::log::{ZonalBucketId, ZonalQuorum};

pub(crate) use bucket_check::{BucketCheck, BucketCheckTag};
pub use collection::ZonalGarbage;
pub(crate) use predecessor::PredecessorScan;
pub(crate) use quorum::QuorumTag;
pub(crate) use read::{ZonalRead, ZonalReadStatus};
pub(crate) use scan::ScanTag;
pub(crate) use writer::ZonalWriter;

use crate::policy::SlotPolicy;

/// The window of the regional log in an epoch with zonal buckets.
pub(crate) const COPY_WINDOW: u32 = 2;
/// More than twice the slots in flight at the default interval. A takeover fences 1.5 windows in each bucket.
const DEFAULT_WINDOW: u32 = 32;
/// A regional PUT takes about this many times as long as a zonal one. The policy's waits shrink by as much.
const LATENCY_RATIO: u32 = 6;
/// Three zonal PUTs cost this share of a regional one on S3, so the policy's bill pays for more slots.
const PRICE_PERCENT: u32 = 70;

/// How a leader uses zonal buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ZonalPolicy {
    pub quorum: ZonalQuorum,
    /// The shortest time between two regional slots. It trades request cost for the lag of the regional log.
    pub copy_interval: Duration,
}

/// What a leader with a [`ZonalPolicy`] knows of its buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZonalStatus {
    pub quorum: ZonalQuorum,
    /// False while its epoch commits in the regional log.
    pub is_committing: bool,
    /// In the order of `quorum.bucket_ids`.
    pub is_reachable: [bool; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ZonalPolicyError {
    #[error("the three zonal buckets must differ, but bucket {first} and bucket {second} are the same")]
    RepeatedBucket { first: usize, second: usize },
    #[error(
        "the zonal write quorum must be 3, but is {0}; a lower one can lose acknowledged writes, so remove the setting"
    )]
    InvalidWriteQuorum(u8),
}

impl ZonalPolicy {
    pub const DEFAULT_COPY_INTERVAL: Duration = Duration::from_millis(100);

    /// The policy of a zonal log that costs about as much as a regional log with `regional`.
    pub fn derive_slot_policy(regional: SlotPolicy) -> SlotPolicy {
        SlotPolicy {
            window: DEFAULT_WINDOW,
            slot_interval: regional.slot_interval * PRICE_PERCENT / 100,
            entries_per_slot: regional.entries_per_slot * u64::from(PRICE_PERCENT) / 100,
            max_slot_wait: regional.max_slot_wait / LATENCY_RATIO,
            initial_put_latency: regional.initial_put_latency / LATENCY_RATIO,
            ..regional
        }
    }

    pub fn new(bucket_ids: [ZonalBucketId; 3], write_quorum: u8) -> Result<Self, ZonalPolicyError> {
        if let Some((first, second)) =
            [(0, 1), (0, 2), (1, 2)].into_iter().find(|&(a, b)| bucket_ids[a] == bucket_ids[b])
        {
            return Err(ZonalPolicyError::RepeatedBucket { first: first + 1, second: second + 1 });
        }
        if write_quorum != 3 {
            return Err(ZonalPolicyError::InvalidWriteQuorum(write_quorum));
        }
        let quorum = ZonalQuorum { bucket_ids, write_quorum, window: DEFAULT_WINDOW };
        Ok(Self { quorum, copy_interval: Self::DEFAULT_COPY_INTERVAL })
    }
}
