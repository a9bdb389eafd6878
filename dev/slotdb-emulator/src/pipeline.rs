//! The life cycle of one S3 request: parse, inject faults, wait, apply, wait, reply.
//!
//! Latency counts from the arrival of the request head. A request takes effect atomically at one
//! instant within its latency, whether or not the client is still connected.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use hyper::header::DATE;
use tokio::sync::{Semaphore, oneshot};

use crate::model::counters::CounterTable;
use crate::model::fault::{FaultPlan, FaultTable};
use crate::model::profile::LatencyModel;
use crate::model::rate_limits::Throttle;
use crate::model::timer::Timer;
use crate::router::Router;
use crate::s3::error::S3Error;
use crate::s3::operations::execute_request;
use crate::s3::request::S3Request;
use crate::s3::response::{Response, format_http_date};
use crate::storage::Storage;
use crate::{Counters, EmulatorConfig, EmulatorError, FaultKind, Operation};

/// Requests beyond this count, blocked ones included, are refused with 503.
const MAX_REQUESTS_IN_FLIGHT: usize = 100_000;
/// Larger bodies are hashed on the blocking pool so that they do not delay other replies.
const MAX_INLINE_BODY_BYTES: usize = 1 << 20;

pub struct Pipeline {
    pub storage: Arc<Storage>,
    pub latency: LatencyModel,
    pub faults: FaultTable,
    pub counters: CounterTable,
    pub router: Option<Router>,
    timer: Timer,
    request_permits: Semaphore,
}

impl Pipeline {
    pub fn new(config: &EmulatorConfig) -> Result<Self, EmulatorError> {
        let storage = match &config.data_directory {
            None => Storage::default(),
            Some(path) => {
                Storage::open(path).map_err(|cause| EmulatorError::DataDirectory { path: path.clone(), cause })?
            }
        };
        Ok(Self {
            storage: Arc::new(storage),
            latency: LatencyModel::new(config.profile, config.seed, Instant::now())
                .with_distant_buckets(config.distant_buckets.clone())
                .with_unlimited_client(config.unlimited_client.clone()),
            faults: FaultTable::new(config.seed),
            counters: CounterTable::default(),
            router: Router::new(config.shards.clone()),
            timer: Timer::start().map_err(EmulatorError::Runtime)?,
            request_permits: Semaphore::new(MAX_REQUESTS_IN_FLIGHT),
        })
    }

    pub fn get_counters(&self) -> Counters {
        let (object_count, object_bytes) = self.storage.get_usage();
        Counters { object_count, object_bytes, ..self.counters.get_snapshot() }
    }

    /// Dropping `reply` closes the connection; `reply.closed()` signals a client disconnect.
    pub async fn handle_request(&self, request: hyper::Request<Incoming>, mut reply: oneshot::Sender<Response>) {
        let arrival = Instant::now();
        let Ok(_permit) = self.request_permits.try_acquire() else {
            let _ = reply.send(S3Error::create_slow_down().into());
            return;
        };
        let request = match S3Request::read(request).await {
            Ok(request) => request,
            Err(error) => return drop(reply.send(error.into())),
        };
        let (operation, bucket, directory) =
            (request.operation, request.bucket.clone(), request.get_directory().to_owned());
        request.visit_summary(|summary| self.counters.record_request(summary));
        let response = self.process_request(request, arrival, &mut reply).await;
        let sent_bytes = response
            .as_ref()
            .filter(|response| response.status().is_success())
            .map(|response| response.body().size_hint().lower());
        self.counters.record_outcome(operation, &bucket, &directory, sent_bytes);
        if let Some(mut response) = response {
            let date = format_http_date(self.storage.clock.get_time_ms());
            response.headers_mut().insert(DATE, date);
            let _ = reply.send(response);
        }
    }

    /// Returns `None` if the connection must close without a response.
    async fn process_request(
        &self,
        mut request: S3Request,
        mut start: Instant,
        reply: &mut oneshot::Sender<Response>,
    ) -> Option<Response> {
        let FaultPlan { delay, ignores_create_only, outcome } =
            request.visit_summary(|summary| self.faults.plan_request(summary));
        request.ignores_create_only = ignores_create_only;
        let kind = outcome.as_ref().map(|injection| injection.kind);
        if let Some(injection) = outcome {
            match injection.kind {
                FaultKind::Refuse => return None,
                FaultKind::Hang => {
                    injection.wait_for_release_or(reply.closed()).await;
                    return None;
                }
                FaultKind::Hold => {
                    injection.wait_for_release_or(std::future::pending()).await;
                    start = Instant::now();
                }
                FaultKind::LateApply { delay_ms } => {
                    injection.wait_for_release_or(reply.closed()).await;
                    start = Instant::now() + Duration::from_millis(delay_ms);
                }
                _ => {}
            }
        }
        start += delay;

        let timing = request.visit_summary(|summary| self.latency.sample_timing(summary, Instant::now()));
        request.lists_unordered = timing.lists_unordered;
        let result = match kind {
            Some(FaultKind::InternalError) => Err(create_injected_error()),
            Some(FaultKind::SlowDown) => Err(S3Error::create_slow_down()),
            Some(FaultKind::Conflict) => Err(S3Error::new(
                StatusCode::CONFLICT,
                "ConditionalRequestConflict",
                "injected conflict; nothing was stored",
            )),
            _ if let Some(throttle) = timing.throttle => {
                self.counters.record_throttle();
                Err(match throttle {
                    Throttle::SlowDown => S3Error::create_slow_down(),
                    Throttle::TooManyRequests => {
                        S3Error::new(StatusCode::TOO_MANY_REQUESTS, "SlowDown", "the request exceeds a rate limit")
                    }
                })
            }
            _ => {
                self.timer.sleep_until(start + timing.apply_after).await;
                self.apply_request(request).await
            }
        };
        let body_bytes = result.as_ref().map_or(0, |response| response.body().size_hint().lower());
        let reply_at = start + timing.reply_after + timing.get_download_time(body_bytes);
        self.timer.sleep_until(reply_at).await;
        if !timing.reply_after.is_zero() {
            self.counters.record_reply_lag(reply_at.elapsed());
        }
        match kind {
            Some(FaultKind::LostReply) => None,
            Some(FaultKind::ErrorAfterApply) => Some(create_injected_error().into()),
            _ => Some(result.unwrap_or_else(Response::from)),
        }
    }

    async fn apply_request(&self, request: S3Request) -> Result<Response, S3Error> {
        let may_block = self.storage.is_on_disk()
            || request.body.len() > MAX_INLINE_BODY_BYTES
            || request.operation == Operation::CompleteMultipart;
        if !may_block {
            return execute_request(&self.storage, request);
        }
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || execute_request(&storage, request))
            .await
            .map_err(S3Error::create_internal)?
    }
}

fn create_injected_error() -> S3Error {
    S3Error::create_internal("injected fault")
}
