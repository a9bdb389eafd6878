//! Runs the attempts of a request on the routes that the selector gives them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use slotdb_format::store_proxy::StoreAccess;
use slotdb_format::time::Instant;

use crate::selector::{AttemptRecord, RouteSelector};
use crate::silence::FAILURE_RETENTION;
use crate::{Outcome, RequestInfo, Route};

pub trait RouteClock: Send + Sync {
    fn read_clock(&self) -> Instant;

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// Totals since the node's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RouteCounts {
    /// The attempts that callers have asked for.
    pub request_count: u64,
    /// Those that the router has added, and how many of these were answered first.
    pub repeat_count: u64,
    pub won_repeat_count: u64,
    /// Of both kinds.
    pub peer_attempt_count: u64,
}

/// One for all buckets of a node.
pub struct Router {
    selector: Mutex<RouteSelector>,
    clock: Box<dyn RouteClock>,
}

/// It counts for its route when it is dropped, so the holder of a body that is still arriving keeps it.
pub struct Attempt {
    router: Arc<Router>,
    request: RequestInfo,
    record: AttemptRecord,
    response: Option<(Outcome, Instant)>,
}

impl Router {
    pub fn new(clock: impl RouteClock + 'static) -> Arc<Self> {
        Arc::new(Self { selector: Mutex::default(), clock: Box::new(clock) })
    }

    /// Takes the addresses of the nodes that may forward requests, in order of preference.
    pub fn synchronize_node<'a>(&self, addresses: impl Iterator<Item = &'a str> + Clone) -> StoreAccess {
        let (now, mut selector) = (self.clock.read_clock(), self.selector.lock());
        selector.set_peers(now, addresses);
        selector.get_access(now)
    }

    pub fn get_counts(&self) -> RouteCounts {
        self.selector.lock().counts
    }

    /// Returns the first answer with its attempt, or else a failure, which is that of the direct route if it has one.
    ///
    /// A write of the log protocol gets exactly one attempt. Any other request is repeated on each other route while
    /// it is late or has failed, as far as the budget allows. A caller's own hedge of a bulk request waits for that budget.
    pub async fn execute_request<T, F: Future<Output = (Outcome, T)>>(
        self: &Arc<Self>,
        request: RequestInfo,
        start_attempt: impl Fn(Route) -> F,
    ) -> (T, Option<Attempt>) {
        let record = loop {
            if let Some(record) = self.selector.lock().try_start_attempt(self.clock.read_clock(), &request) {
                break record;
            }
            let delay = self.selector.lock().get_hedge_delay(&request);
            self.clock.start_timer(delay).await;
        };
        let first = Attempt { router: self.clone(), request: request.clone(), record, response: None };
        if !request.is_repeatable {
            let (value, attempt) = first.run(&start_attempt).await;
            return (value, attempt.has_answer().then_some(attempt));
        }
        let used_routes = vec![first.record.route.clone()];
        let result = self.race_attempts(&request, (Some(first), used_routes), &start_attempt).await;
        result.expect("the first attempt has a result")
    }

    fn has_peer_route(&self) -> bool {
        self.selector.lock().get_access(self.clock.read_clock()).has_peer_route
    }

    /// Without `first` it starts with a repeat, and returns `None` if none is allowed.
    async fn race_attempts<T, F: Future<Output = (Outcome, T)>>(
        self: &Arc<Self>,
        request: &RequestInfo,
        (first, mut used_routes): (Option<Attempt>, Vec<Route>),
        start_attempt: &impl Fn(Route) -> F,
    ) -> Option<(T, Option<Attempt>)> {
        let mut start_repeat = |is_late: bool, depends_on_peer: bool| {
            // A late read goes round the routes again, since each of its attempts may have met a sporadic stall. So does
            // a write that has failed directly while its first attempt waits for a peer, which may have stopped.
            let may_reuse = is_late && (request.is_read() || depends_on_peer) && used_routes.len() > 1;
            let record =
                self.selector.lock().start_repeat(self.clock.read_clock(), request, (&used_routes, may_reuse))?;
            used_routes.push(record.route.clone());
            Some(Attempt { router: self.clone(), request: request.clone(), record, response: None }.run(start_attempt))
        };
        let mut attempts = FuturesUnordered::new();
        attempts.push(first.map(|attempt| attempt.run(start_attempt)).or_else(|| start_repeat(false, false))?);
        let (mut failure, mut delay) = (None, self.selector.lock().get_hedge_delay(request));
        let (mut has_first_failed, mut has_direct_failed, mut has_repeated) = (false, false, false);
        loop {
            let (is_repeat_due, is_late) = match select(attempts.next(), self.clock.start_timer(delay)).await {
                Either::Left((Some((value, attempt)), _)) if attempt.has_answer() => {
                    return Some((value, Some(attempt)));
                }
                Either::Left((result, _)) => {
                    let (value, attempt) = result.expect("an attempt is running");
                    has_first_failed |= !attempt.record.is_own_repeat;
                    has_direct_failed |= attempt.record.route == Route::Direct;
                    if failure.is_none() || attempt.record.route == Route::Direct {
                        failure = Some(value);
                    }
                    if !attempts.is_empty() {
                        continue;
                    }
                    (attempt.response.is_some_and(|(outcome, _)| outcome != Outcome::Throttled), false)
                }
                Either::Right(_) => (true, true),
            };
            let depends_on_peer = has_direct_failed && !has_first_failed;
            if is_late && (attempts.len() > 1 || depends_on_peer) {
                delay = delay.max((delay * 2).min(FAILURE_RETENTION / 4));
            }
            let mut repeat = is_repeat_due.then(|| start_repeat(is_late, depends_on_peer)).flatten();
            // The caller of a bulk request cancels its others at the first failure. Those on a working route must be
            // answered before that, or the budget is never refunded and no detour begins.
            let is_untried = is_repeat_due && repeat.is_none() && has_first_failed && !has_repeated;
            if is_untried && request.is_bulk && self.has_peer_route() {
                self.clock.start_timer(delay).await;
                repeat = start_repeat(false, false);
            }
            has_repeated |= repeat.is_some();
            match repeat {
                Some(attempt) => attempts.push(attempt),
                // The caller's next attempt must not wait for a silent peer.
                None if has_first_failed || attempts.is_empty() => return failure.map(|value| (value, None)),
                None => delay = delay.max((delay * 2).min(FAILURE_RETENTION / 4)),
            }
        }
    }
}

impl Attempt {
    pub fn get_route(&self) -> &Route {
        &self.record.route
    }

    fn has_answer(&self) -> bool {
        self.response.is_some_and(|(outcome, _)| outcome.is_answer())
    }

    async fn run<T, F: Future<Output = (Outcome, T)>>(mut self, start_attempt: &impl Fn(Route) -> F) -> (T, Self) {
        let (outcome, value) = start_attempt(self.record.route.clone()).await;
        let now = self.router.clock.read_clock();
        self.router.selector.lock().record_response(now, &self.request, &self.record.route, outcome);
        self.response = Some((outcome, now));
        (value, self)
    }

    /// Run it while the next part of this attempt's body is awaited. After the hedge delay it asks other routes for
    /// the rest, and it ends only with their answer.
    pub async fn repeat_stalled_body<T, F: Future<Output = (Outcome, T)>>(
        &mut self,
        start_attempt: impl Fn(Route) -> F,
    ) -> T {
        let delay = self.router.selector.lock().get_hedge_delay(&self.request);
        self.router.clock.start_timer(delay).await;
        self.repeat_body(start_attempt)
            .then(async |rest| if let Some(rest) = rest { rest } else { pending().await })
            .await
    }

    /// The same at once, for a body that has failed. `None` if no other route answers.
    pub async fn repeat_failed_body<T, F: Future<Output = (Outcome, T)>>(
        &mut self,
        start_attempt: impl Fn(Route) -> F,
    ) -> Option<T> {
        self.response = self.response.map(|(_, time)| (Outcome::Failed, time));
        self.repeat_body(start_attempt).await
    }

    async fn repeat_body<T, F: Future<Output = (Outcome, T)>>(
        &mut self,
        start_attempt: impl Fn(Route) -> F,
    ) -> Option<T> {
        let used_routes = vec![self.record.route.clone()];
        let (value, attempt) = self.router.race_attempts(&self.request, (None, used_routes), &start_attempt).await?;
        // The end of that attempt counts this one as lost.
        attempt.map(|_| value)
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let now = self.router.clock.read_clock();
        self.router.selector.lock().finish_attempt(now, (&self.request, &self.record), self.response);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::atomic::Ordering::Relaxed;
    use std::sync::atomic::{AtomicU32, AtomicU64};
    use std::task::Poll;

    use futures::future::poll_fn;
    use futures::stream::TryStreamExt;
    use slotdb_format::store::PutCondition;
    use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest};

    use super::*;

    /// Its first timers fire at once, and the others never.
    #[derive(Default)]
    struct EagerClock {
        timer_count: AtomicU32,
    }

    impl RouteClock for EagerClock {
        fn read_clock(&self) -> Instant {
            Instant(0)
        }

        fn start_timer(&self, _: Duration) -> BoxFuture<'static, ()> {
            if self.timer_count.fetch_add(1, Relaxed) < 20 { async {}.boxed() } else { pending().boxed() }
        }
    }

    /// The test sets its time, in microseconds.
    #[derive(Clone, Default)]
    struct ManualClock(Arc<AtomicU64>);

    impl RouteClock for ManualClock {
        fn read_clock(&self) -> Instant {
            Instant(self.0.load(Relaxed))
        }

        fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
            let (clock, due_at) = (self.clone(), self.read_clock() + duration);
            Box::pin(poll_fn(move |context| {
                context.waker().wake_by_ref();
                if clock.read_clock() >= due_at { Poll::Ready(()) } else { Poll::Pending }
            }))
        }
    }

    fn create_table_read(table_index: usize) -> RequestInfo {
        let operation = ProxyOperation::Get { path: format!("tables/{table_index}"), range: None };
        RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: true, operation })
    }

    #[test]
    fn reads_that_their_first_failure_cancels_find_the_working_route() {
        let (clock, attempt_count) = (ManualClock::default(), Cell::new(0));
        let router = Router::new(clock.clone());
        router.synchronize_node(["a"].into_iter());
        let read_table = async |table_index| {
            // A direct attempt hangs, or fails sooner than the peer answers.
            let run_attempt = async |route| {
                attempt_count.update(|count| count + 1);
                let (duration_ms, outcome) = match route {
                    Route::Direct if attempt_count.get() % 3 == 0 => (1000, Outcome::Failed),
                    Route::Direct => (2 + table_index as u64 % 7, Outcome::Failed),
                    Route::Peer(_) => (10, Outcome::Answered),
                };
                clock.start_timer(Duration::from_millis(duration_ms)).await;
                (outcome, ())
            };
            router.execute_request(create_table_read(table_index), run_attempt).await.1.map(drop).ok_or(())
        };
        let failure_count = (0..50).position(|_| {
            let mut reads = FuturesUnordered::from_iter((0..100).map(read_table)).try_collect::<()>();
            let result = (0..).find_map(|_| {
                clock.0.fetch_add(1000, Relaxed);
                (&mut reads).now_or_never()
            });
            drop(reads);
            clock.0.fetch_add(200_000, Relaxed);
            result == Some(Ok(()))
        });
        assert!(matches!(failure_count, Some(0..=1)), "failure_count is {failure_count:?}");
    }

    #[test]
    fn hedges_of_callers_and_repeats_of_the_router_share_one_budget() {
        let (router, attempt_count) = (Router::new(EagerClock::default()), Cell::new(0));
        router.synchronize_node(["a"].into_iter());
        let start_attempt = |_| {
            attempt_count.update(|count| count + 1);
            pending::<(Outcome, ())>()
        };
        // Each of 100 unanswered reads is hedged twice.
        let mut reads = Vec::from_iter(
            (0..300).map(|index| router.execute_request(create_table_read(index % 100), start_attempt).boxed_local()),
        );
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        assert!(router.get_counts().repeat_count > 0);
        assert_eq!(attempt_count.get(), 100 + 32);
    }

    #[test]
    fn upload_that_waits_for_a_silent_peer_repeats_a_failed_direct_attempt() {
        let (router, failure_count) = (Router::new(EagerClock::default()), Cell::new(0));
        let condition = PutCondition::Overwrite;
        let operation = ProxyOperation::Put { path: "tables/1".to_owned(), chunks: Vec::new(), condition };
        let request = RequestInfo::new(&ProxyRequest { bucket_id: BucketId::Regional, is_bulk: true, operation });
        let run_attempt = async |route| match route {
            Route::Peer(_) => pending().await,
            Route::Direct if failure_count.replace(failure_count.get() + 1) < 2 => (Outcome::Failed, false),
            Route::Direct => (Outcome::Answered, true),
        };
        let upload = || router.execute_request(request.clone(), run_attempt).now_or_never().map(|(is_done, _)| is_done);
        assert_eq!(upload(), Some(false));
        // The caller's repeat starts at the peer.
        router.synchronize_node(["a"].into_iter());
        assert_eq!(upload(), Some(true));
    }
}
