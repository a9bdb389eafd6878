//! Bounds the memory that loaded rows take until their submissions are sequenced, and with it the GETs in flight.
//! The classes that load share the limit equally, and writers share each class. In the base class, orders wait last.

use slotdb_format::limits::{MAX_EVALUATED_BYTES, MAX_VALUE_BYTES};

use super::cost::{CLASS_COUNT, CostClass};
use super::fair_queue::FairQueue;
use super::limits::SchedulerLimits;
use super::queued::{FlowId, LoadPermit, QueuedSubmission};
use crate::LoadedRecords;

/// From this level on, a permit covers rows of any size. Below it, a load stops at its permit.
const UNLIMITED_LEVEL: usize = 3;

#[derive(Default)]
struct Pool {
    reserved_bytes: usize,
    /// Each with the number of keys that it loads. The second queue has the forwarded bulk writes of the base class.
    waiting: [FairQueue<FlowId, (Box<QueuedSubmission>, usize)>; 2],
}

impl Pool {
    fn has_waiting(&self) -> bool {
        !self.waiting.iter().all(FairQueue::is_empty)
    }
}

pub(super) struct LoadPools {
    pools: [Pool; CLASS_COUNT],
    limits: SchedulerLimits,
}

impl LoadPools {
    pub fn new(limits: SchedulerLimits) -> Self {
        Self { pools: Default::default(), limits }
    }

    /// Returns `queued` with a permit to load `key_count` keys, or keeps it for [`Self::poll_permitted`].
    pub fn acquire_permit(
        &mut self,
        mut queued: Box<QueuedSubmission>,
        key_count: usize,
    ) -> Option<Box<QueuedSubmission>> {
        if queued.load_permit.is_some() || self.try_grant_permit(&mut queued, key_count) {
            return Some(queued);
        }
        let (index, byte_count) = (queued.class.get_index(), self.get_permit_bytes(&queued, key_count));
        let is_bulk = queued.class == CostClass::BASE
            && queued.inbox_name.is_none()
            && !queued.submission.intent.operation.is_urgent();
        self.pools[index].waiting[usize::from(is_bulk)].push(queued.get_flow_id(), (queued, key_count), byte_count);
        None
    }

    /// Whether the loads limit the rate of the base class.
    pub fn is_base_class_waiting(&self) -> bool {
        self.pools[CostClass::BASE.get_index()].has_waiting()
    }

    /// The most that the next load of `queued` may retain, if that is less than any load may.
    pub fn get_byte_limit(&self, queued: &QueuedSubmission) -> Option<usize> {
        let permit = queued.load_permit.as_ref().filter(|_| queued.get_known_level(&self.limits) < UNLIMITED_LEVEL);
        permit.map(|permit| permit.byte_count)
    }

    /// The next waiting submission whose class is below its share now.
    pub fn poll_permitted(&mut self) -> Option<Box<QueuedSubmission>> {
        let is_ready =
            |index: &usize| self.pools[*index].has_waiting() && self.has_capacity(CostClass::from_index(*index));
        let index = (0..CLASS_COUNT).find(is_ready)?;
        let ((mut queued, key_count), _) = self.pools[index].waiting.iter_mut().find_map(FairQueue::pop)?;
        self.grant_permit(&mut queued, key_count);
        Some(queued)
    }

    /// Call it when the cost of `queued` has risen. It keeps its rows only if its new class has a permit for them.
    pub fn move_permit(&mut self, queued: &mut QueuedSubmission) {
        if let Some(key_count) = self.release_permit(queued)
            && !self.try_grant_permit(queued, key_count)
        {
            queued.loaded = LoadedRecords::default();
        }
    }

    /// Returns the permit's number of keys.
    pub fn release_permit(&mut self, queued: &mut QueuedSubmission) -> Option<usize> {
        let permit = queued.load_permit.take()?;
        self.pools[permit.class.get_index()].reserved_bytes -= permit.byte_count;
        Some(permit.key_count)
    }

    fn has_capacity(&self, class: CostClass) -> bool {
        let class_count = self.pools.iter().filter(|pool| pool.reserved_bytes > 0).count();
        self.pools[class.get_index()].reserved_bytes * class_count < self.limits.max_load_bytes
    }

    fn try_grant_permit(&mut self, queued: &mut QueuedSubmission, key_count: usize) -> bool {
        let is_granted = !self.pools[queued.class.get_index()].has_waiting() && self.has_capacity(queued.class);
        if is_granted {
            self.grant_permit(queued, key_count);
        }
        is_granted
    }

    fn grant_permit(&mut self, queued: &mut QueuedSubmission, key_count: usize) {
        let byte_count = self.get_permit_bytes(queued, key_count);
        self.pools[queued.class.get_index()].reserved_bytes += byte_count;
        queued.load_permit = Some(LoadPermit { class: queued.class, key_count, byte_count });
    }

    fn get_permit_bytes(&self, queued: &QueuedSubmission, key_count: usize) -> usize {
        let bytes_per_key = self.limits.load_bytes_per_key << (2 * queued.get_known_level(&self.limits));
        (key_count.max(1) * bytes_per_key.min(MAX_VALUE_BYTES)).min(MAX_EVALUATED_BYTES)
    }
}
