//! Charges reads to their connection, and gives the node's permits to the connections that have used the least.
//!
//! A read costs the time for which it executes, which covers both its CPU time and its wait for the bucket. A connection's
//! *load* is the mean number of its reads that were executing recently, plus a part for each that is executing or waiting now.
//!
//! While the store throttles, the permits of heavy reads shrink with the rate of background work. So scrapers cannot
//! hold the store at the share of refusals that stops checkpoints and delays the loads of writes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The time constant of the mean, in seconds.
const LOAD_WINDOW_SECONDS: f64 = 0.5;
/// A read whose connection has less load is *light*.
const MAX_LIGHT_LOAD: f64 = 1.0;
/// What an unfinished read adds to the load. A slow read or two must not put a connection among the scrapers.
const ACTIVE_READ_LOAD: f64 = 0.25;
/// One permit in this many is only for light reads.
const RESERVE_DIVISOR: usize = 4;
/// Heavy reads keep this many permits, however much the store throttles.
const MIN_HEAVY_PERMITS: usize = 16;

/// See [`slotdb_store::Bucket::get_background_share`].
pub type StoreShare = Box<dyn Fn() -> f64 + Send + Sync>;

pub struct ReadAccount(Mutex<Usage>);

struct Usage {
    /// As of `updated_at`.
    mean_count: f64,
    updated_at: Instant,
    active_count: u32,
}

/// One read that is executing or waiting. Dropping it charges the account.
pub struct ReadCharge {
    account: Arc<ReadAccount>,
    /// Before this read.
    load: f64,
    started_at: Option<Instant>,
}

pub struct FairPermits {
    reserved_count: usize,
    max_heavy_count: usize,
    get_store_share: StoreShare,
    state: Mutex<PermitState>,
}

struct PermitState {
    free_count: usize,
    /// The permits of reads that are not light.
    heavy_count: usize,
    /// By the bits of the load, which sort as it does, and then by arrival.
    waiters: BTreeMap<(u64, u64), oneshot::Sender<FairPermit>>,
    arrival_count: u64,
}

pub struct FairPermit {
    permits: Arc<FairPermits>,
    is_heavy: bool,
}

/// Removes a waiter whose read is cancelled.
struct WaiterGuard<'a>(&'a FairPermits, (u64, u64));

impl Default for ReadAccount {
    fn default() -> Self {
        Self(Mutex::new(Usage { mean_count: 0.0, updated_at: Instant::now(), active_count: 0 }))
    }
}

impl ReadAccount {
    pub fn is_light(&self, now: Instant) -> bool {
        self.0.lock().get_load(now) < MAX_LIGHT_LOAD
    }

    pub fn create_charge(self: &Arc<Self>) -> ReadCharge {
        let mut usage = self.0.lock();
        let load = usage.get_load(Instant::now());
        usage.active_count += 1;
        ReadCharge { account: self.clone(), load, started_at: None }
    }
}

impl Usage {
    fn get_mean_count(&self, now: Instant) -> f64 {
        self.mean_count * (-(now - self.updated_at).as_secs_f64() / LOAD_WINDOW_SECONDS).exp()
    }

    fn get_load(&self, now: Instant) -> f64 {
        self.get_mean_count(now) + f64::from(self.active_count) * ACTIVE_READ_LOAD
    }
}

impl ReadCharge {
    pub fn is_light(&self) -> bool {
        self.load < MAX_LIGHT_LOAD
    }

    pub fn start_execution(self) -> Self {
        let mut charge = self;
        charge.started_at = Some(Instant::now());
        charge
    }
}

impl Drop for ReadCharge {
    fn drop(&mut self) {
        let (mut usage, now) = (self.account.0.lock(), Instant::now());
        let duration = now - self.started_at.unwrap_or(now);
        usage.mean_count = usage.get_mean_count(now) + duration.as_secs_f64() / LOAD_WINDOW_SECONDS;
        (usage.updated_at, usage.active_count) = (now, usage.active_count - 1);
    }
}

impl FairPermits {
    pub fn new(permit_count: usize, get_store_share: StoreShare) -> Arc<Self> {
        let state =
            PermitState { free_count: permit_count, heavy_count: 0, waiters: BTreeMap::new(), arrival_count: 0 };
        let reserved_count = permit_count / RESERVE_DIVISOR;
        let max_heavy_count = permit_count - reserved_count;
        Arc::new(Self { reserved_count, max_heavy_count, get_store_share, state: Mutex::new(state) })
    }

    pub fn try_acquire(self: &Arc<Self>, charge: &ReadCharge) -> Option<FairPermit> {
        self.take_permit(&mut self.state.lock(), charge.load)
    }

    /// The budget for unanswered reads bounds those that wait.
    pub async fn acquire(self: &Arc<Self>, charge: &ReadCharge) -> FairPermit {
        let (receiver, _guard) = {
            let mut state = self.state.lock();
            if let Some(permit) = self.take_permit(&mut state, charge.load) {
                return permit;
            }
            let ((sender, receiver), key) = (oneshot::channel(), (charge.load.to_bits(), state.arrival_count));
            state.arrival_count += 1;
            state.waiters.insert(key, sender);
            (receiver, WaiterGuard(self, key))
        };
        receiver.await.expect("a waiter leaves the queue only with a permit")
    }

    /// Unless the store's share has just grown, no waiter could take a free permit, so a read that can overtakes only
    /// those with a higher load.
    fn take_permit(self: &Arc<Self>, state: &mut PermitState, load: f64) -> Option<FairPermit> {
        let is_heavy = load >= MAX_LIGHT_LOAD;
        let is_within_share = || {
            state.heavy_count < MIN_HEAVY_PERMITS
                || (state.heavy_count as f64) < self.max_heavy_count as f64 * (self.get_store_share)()
        };
        let is_free =
            if is_heavy { state.free_count > self.reserved_count && is_within_share() } else { state.free_count > 0 };
        is_free.then(|| {
            state.free_count -= 1;
            state.heavy_count += usize::from(is_heavy);
            FairPermit { permits: self.clone(), is_heavy }
        })
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let (mut state, mut grants) = (self.permits.state.lock(), Vec::new());
        state.free_count += 1;
        state.heavy_count -= usize::from(self.is_heavy);
        while let Some(load) = state.waiters.first_key_value().map(|((load_bits, _), _)| f64::from_bits(*load_bits))
            && let Some(permit) = self.permits.take_permit(&mut state, load)
        {
            grants.push((state.waiters.pop_first().expect("the waiter was found").1, permit));
        }
        // If a waiter has just gone, dropping its permit takes the lock again.
        drop(state);
        grants.into_iter().for_each(|(sender, permit)| _ = sender.send(permit));
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiters.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn costly_connection_leaves_a_reserve_and_waits_behind_others() {
        let (permits, [scraper, customer]) =
            (FairPermits::new(8, Box::new(|| 1.0)), [(); 2].map(|()| Arc::<ReadAccount>::default()));
        let _earlier_charges = [(); 3].map(|()| scraper.create_charge());
        let scraper_charges = [(); 8].map(|()| scraper.create_charge());
        let mut held = Vec::from_iter(scraper_charges.iter().filter_map(|charge| permits.try_acquire(charge)));
        assert_eq!(held.len(), 6);
        let mut scraper_reads = [6, 7].map(|index| Box::pin(permits.acquire(&scraper_charges[index])));
        assert!(scraper_reads.iter_mut().all(|read| read.now_or_never().is_none()));

        let customer_charges = [(); 5].map(|()| customer.create_charge());
        drop(permits.try_acquire(&customer_charges[3]).expect("a light read takes the reserve"));
        let mut customer_read = Box::pin(permits.acquire(&customer_charges[4]));
        assert!((&mut customer_read).now_or_never().is_none());
        held.pop();
        assert!((&mut scraper_reads[0]).now_or_never().is_none());
        drop(customer_read.now_or_never().expect("the lowest load is first"));
        assert!((&mut scraper_reads[0]).now_or_never().is_some());
    }

    #[test]
    fn heavy_reads_shrink_with_the_share_of_a_throttling_store_and_light_reads_do_not() {
        let share = Arc::new(Mutex::new(0.0));
        let shared = share.clone();
        let permits = FairPermits::new(128, Box::new(move || *shared.lock()));
        let [scraper, customer] = [(); 2].map(|()| Arc::<ReadAccount>::default());
        let charges = [(); 100].map(|()| scraper.create_charge());
        let mut held = Vec::from_iter(charges[4..].iter().filter_map(|charge| permits.try_acquire(charge)));
        assert_eq!(held.len(), MIN_HEAVY_PERMITS);
        assert!(permits.try_acquire(&customer.create_charge()).is_some());

        let mut reads = Vec::from_iter(charges[4..].iter().map(|charge| Box::pin(permits.acquire(charge))));
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        *share.lock() = 0.5;
        held.pop();
        held.extend(reads.iter_mut().filter_map(|read| read.now_or_never()));
        assert_eq!(held.len(), 48);
    }

    #[test]
    fn cancelled_waiter_loses_no_permit() {
        let (permits, charge) = (FairPermits::new(1, Box::new(|| 1.0)), Arc::<ReadAccount>::default().create_charge());
        for is_granted in [false, true] {
            let (mut permit, mut read) = (permits.try_acquire(&charge), Box::pin(permits.acquire(&charge)));
            assert!(permit.is_some() && (&mut read).now_or_never().is_none());
            permit.take_if(|_| is_granted);
            drop((read, permit));
        }
        assert!(permits.try_acquire(&charge).is_some());
    }

    #[test]
    fn finished_reads_count_until_their_cost_has_decayed() {
        let (account, duration) = (Arc::<ReadAccount>::default(), Duration::from_secs(100));
        let mut charge = account.create_charge();
        charge.started_at = Some(Instant::now() - duration / 10);
        drop(charge);
        let charged_at = account.0.lock().updated_at;
        assert!(!account.is_light(charged_at) && account.is_light(charged_at + duration));
    }
}
