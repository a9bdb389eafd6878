//! Lowers the rate of a bucket's requests while the store refuses them with status 503 or 429.
//!
//! Each rate settles where the store refuses a given share: see [`RateSteps`]. Work with a lower share thus yields to work
//! with a higher one. The log's requests never wait here: they only report. `journal/request-rates.md` has measurements.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_format::latency::MIN_HEDGE_DELAY;
use slotdb_format::retry::RateSteps;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::BucketError;

/// Requests per second. The high end means no limit.
const RATE_RANGE: RangeInclusive<f64> = 100.0..=UNLIMITED_RATE;
pub(crate) const UNLIMITED_RATE: f64 = 20_000.0;

/// One refusal in 4, so that these requests are not limited while client reads keep the store at one in 8.
const URGENT_STEPS: RateSteps = RateSteps { increase: 8.0, decrease: 24.0 };
/// One refusal in 6, for the same reason. If client reads could take these requests, they would stop all writes.
const MAINTENANCE_STEPS: RateSteps = RateSteps { increase: 6.0, decrease: 30.0 };
/// One refusal in 8 is more than a store's sporadic errors, which a lower rate would not prevent.
const FOREGROUND_STEPS: RateSteps = RateSteps { increase: 4.0, decrease: 28.0 };
/// One refusal in 64.
const BACKGROUND_STEPS: RateSteps = RateSteps { increase: 1.0, decrease: 63.0 };

#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestClass {
    /// A read that a small write or the node's progress waits for.
    Urgent,
    /// A node's read for a flush, a merge or its caches. They are few, and writes or many other reads depend on them.
    Maintenance,
    /// Any other read that a client waits for.
    Foreground,
    /// An upload of a table or a checkpoint, and the bulk reads of a process that is not a node.
    Background,
}

#[derive(Debug)]
pub(crate) struct RateLimits {
    urgent: RateLimiter,
    maintenance: RateLimiter,
    foreground: RateLimiter,
    background: RateLimiter,
    /// No background or maintenance request starts before this time.
    paused_until: watch::Sender<Option<Instant>>,
}

impl Default for RateLimits {
    fn default() -> Self {
        Self {
            urgent: RateLimiter::new(RATE_RANGE, URGENT_STEPS),
            maintenance: RateLimiter::new(RATE_RANGE, MAINTENANCE_STEPS),
            foreground: RateLimiter::new(RATE_RANGE, FOREGROUND_STEPS),
            background: RateLimiter::new(RATE_RANGE, BACKGROUND_STEPS),
            paused_until: watch::Sender::default(),
        }
    }
}

impl RateLimits {
    pub fn get_limiter(&self, class: RequestClass) -> &RateLimiter {
        match class {
            RequestClass::Urgent => &self.urgent,
            RequestClass::Maintenance => &self.maintenance,
            RequestClass::Foreground => &self.foreground,
            RequestClass::Background => &self.background,
        }
    }

    /// Starts `attempt` when the rate of `class` allows it.
    pub async fn run_attempt<T, E: Into<BucketError>>(
        &self,
        class: RequestClass,
        attempt: impl Future<Output = Result<T, E>>,
    ) -> Result<T, BucketError> {
        if let RequestClass::Maintenance | RequestClass::Background = class {
            self.wait_until_resumed().await;
        }
        self.get_limiter(class).acquire_permit().await;
        let result = attempt.await.map_err(Into::into);
        let is_refused = result.as_ref().is_err_and(BucketError::is_throttled);
        match class {
            RequestClass::Urgent | RequestClass::Maintenance => [self.get_limiter(class), &self.foreground]
                .iter()
                .for_each(|limiter| limiter.record_response(is_refused)),
            RequestClass::Foreground => self.foreground.record_response(is_refused),
            RequestClass::Background => {}
        }
        self.record_result(&result);
        result
    }

    /// Delays the background requests that have not started for `duration`. `None` ends that delay.
    pub fn set_background_pause(&self, duration: Option<Duration>) {
        self.paused_until.send_replace(duration.map(|duration| Instant::now() + duration));
    }

    async fn wait_until_resumed(&self) {
        let mut receiver = self.paused_until.subscribe();
        let Some(deadline) = *receiver.borrow_and_update() else { return };
        _ = timeout_at(deadline, receiver.changed()).await;
    }

    /// The rate of background work as a fraction of the unlimited one.
    pub fn get_background_share(&self) -> f64 {
        *self.background.rate.lock() / UNLIMITED_RATE
    }

    /// Background work yields to every other request.
    pub fn record_result<T>(&self, result: &Result<T, BucketError>) {
        self.background.record_response(result.as_ref().is_err_and(BucketError::is_throttled));
    }
}

#[derive(Debug)]
pub(crate) struct RateLimiter {
    rate_range: RangeInclusive<f64>,
    steps: RateSteps,
    rate: Mutex<f64>,
    /// Its queue is that of the waiting requests, so a change of the rate applies to them too.
    next_allowed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl RateLimiter {
    /// The rate starts at the high end of `rate_range`.
    pub fn new(rate_range: RangeInclusive<f64>, steps: RateSteps) -> Self {
        Self { rate: Mutex::new(*rate_range.end()), rate_range, steps, next_allowed_at: tokio::sync::Mutex::default() }
    }

    pub fn with_fixed_rate(rate: f64) -> Self {
        Self::new(rate..=rate, RateSteps { increase: 0.0, decrease: 0.0 })
    }

    pub async fn acquire_permit(&self) {
        if *self.rate.lock() >= UNLIMITED_RATE {
            return;
        }
        let mut next_allowed_at = self.next_allowed_at.lock().await;
        let now = Instant::now();
        // A request keeps its turn for as long as a thread can be left unscheduled, so that this does not lower the rate.
        let allowed_at = next_allowed_at.filter(|allowed_at| now < *allowed_at + MIN_HEDGE_DELAY).unwrap_or(now);
        if allowed_at > now {
            sleep_until(allowed_at).await;
        }
        *next_allowed_at = Some(allowed_at + Duration::from_secs_f64(self.rate.lock().recip()));
    }

    pub fn record_response(&self, is_refused: bool) {
        let mut rate = self.rate.lock();
        *rate = self.steps.adjust_rate(*rate, is_refused, &self.rate_range);
    }

    pub fn lower_rate(&self, max_rate: f64) {
        let mut rate = self.rate.lock();
        *rate = rate.min(max_rate).max(*self.rate_range.start());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const LATENCY: Duration = Duration::from_millis(20);

    /// Runs 512 concurrent loops for each of `limiters` for 5 s. Returns the accepted and the refused requests per
    /// second of each, without the first second.
    async fn run_load<const N: usize>(limiters: [&RateLimiter; N], is_refused: impl Fn() -> bool) -> [[u32; 2]; N] {
        let (started_at, counts) = (Instant::now(), [(); N].map(|()| [Cell::new(0), Cell::new(0)]));
        let run_loop = async |index: usize| loop {
            limiters[index].acquire_permit().await;
            let is_refused = is_refused();
            sleep(LATENCY).await;
            limiters[index..].iter().for_each(|limiter| limiter.record_response(is_refused));
            if started_at.elapsed() >= Duration::from_secs(1) {
                counts[index][usize::from(is_refused)].update(|count| count + 1);
            }
        };
        let loops = join_all((0..512 * N).map(|index| run_loop(index % N)));
        let _: Result<Vec<()>, _> = tokio::time::timeout(Duration::from_secs(5), loops).await;
        counts.map(|counts| counts.map(|count| count.get() / 4))
    }

    /// Refuses what exceeds 5,500 requests a second, after a burst of 100 ms.
    fn create_limited_store() -> impl Fn() -> bool {
        let busy_until = Cell::new(Instant::now());
        move || {
            let now = Instant::now();
            let is_refused = busy_until.get() >= now + Duration::from_millis(100);
            if !is_refused {
                busy_until.set(busy_until.get().max(now) + Duration::from_secs(1) / 5500);
            }
            is_refused
        }
    }

    #[tokio::test(start_paused = true)]
    async fn background_work_uses_the_limit_and_yields_it_to_foreground_reads() {
        let RateLimits { foreground, background, .. } = &RateLimits::default();
        // The first refusals lower the rate too far.
        run_load([background], create_limited_store()).await;
        let [[accepted, refused]] = run_load([background], create_limited_store()).await;
        assert!(accepted > 5300 && refused < 150, "alone: {accepted} accepted and {refused} refused");
        let [[accepted, refused], [background_count, _]] =
            run_load([foreground, background], create_limited_store()).await;
        assert!(accepted > 5200 && refused < 900, "foreground: {accepted} accepted and {refused} refused");
        assert!((50..200).contains(&background_count), "background_count is {background_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn client_reads_yield_the_limit_to_urgent_reads() {
        let RateLimits { urgent, foreground, .. } = &RateLimits::default();
        run_load([urgent, foreground], create_limited_store()).await;
        let [[accepted, _], [foreground_count, _]] = run_load([urgent, foreground], create_limited_store()).await;
        assert!(accepted > 5000 && foreground_count < 300, "urgent: {accepted}; foreground: {foreground_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn client_reads_yield_the_limit_to_flushes_and_merges() {
        let limits = RateLimits::default();
        let limiters = [RequestClass::Maintenance, RequestClass::Foreground].map(|class| limits.get_limiter(class));
        run_load(limiters, create_limited_store()).await;
        let [[accepted, _], [foreground_count, _]] = run_load(limiters, create_limited_store()).await;
        assert!(accepted > 5000 && foreground_count < 300, "maintenance: {accepted}; foreground: {foreground_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn pause_delays_only_background_requests_until_it_is_ended_or_expires() {
        let limits = RateLimits::default();
        for (resume_ms, expected_ms) in [(100, 100), (5000, 3000)] {
            let started_at = Instant::now();
            let measure_delay = async |class| {
                let attempt = async { Ok::<_, BucketError>(started_at.elapsed().as_millis()) };
                limits.run_attempt(class, attempt).await.unwrap()
            };
            let resume = async {
                sleep(Duration::from_millis(resume_ms)).await;
                limits.set_background_pause(None);
            };
            limits.set_background_pause(Some(Duration::from_secs(3)));
            let delays_ms =
                tokio::join!(measure_delay(RequestClass::Foreground), measure_delay(RequestClass::Background), resume);
            assert_eq!(delays_ms, (0, expected_ms, ()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_back_off_in_an_outage_and_recover_despite_sporadic_errors() {
        let RateLimits { foreground, .. } = &RateLimits::default();
        let [[_, refused]] = run_load([foreground], || true).await;
        assert!(refused <= 100, "refused is {refused}");
        run_load([foreground], || false).await;
        let request_count = Cell::new(0);
        let [[accepted, _]] = run_load([foreground], || request_count.replace(request_count.get() + 1) % 10 == 0).await;
        assert!(accepted > 17_000, "accepted is {accepted}");
    }
}
