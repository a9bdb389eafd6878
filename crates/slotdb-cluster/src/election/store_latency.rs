//! The latency of the regional bucket as this node sees it, from the responses to its requests.
//!
//! A failed request is no sample: an error can come at once or after the request timeout. A rejected PUT stores
//! nothing, so its latency is a lower bound, and a sample only above the high estimate. Most PUTs of a slow leader are such.
//!
//! Only as many requests of a kind are timed at once as the estimator ignores as outliers. Responses arrive in order of
//! latency, so the newest samples of a burst would all be its slowest, and one outage would delay a sample of every
//! request in flight. Either would leave an estimate that is many times too high until more requests follow.

use slotdb_format::collections::HashMap;
use slotdb_format::latency::{LatencyEstimator, MAX_OUTLIER_COUNT};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use crate::node::io::OperationId;

/// Until the first PUT or listing, each is assumed to take as long as this many GETs.
const INITIAL_GET_FACTOR: u32 = 3;

#[derive(Default)]
pub(crate) struct StoreLatency {
    pub get: LatencyEstimator,
    pub put: LatencyEstimator,
    pub list: LatencyEstimator,
    sent_at: HashMap<OperationId, (Instant, RequestKind)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Get,
    Put,
    List,
}

impl StoreLatency {
    pub fn record_request(&mut self, now: Instant, operation_id: OperationId, request: &StoreRequest) {
        let kind = match request {
            StoreRequest::Get(ObjectName::Zonal { .. })
            | StoreRequest::Put { name: ObjectName::Zonal { .. } | ObjectName::Segment(_), .. } => {
                return;
            }
            StoreRequest::Get(_) | StoreRequest::GetPrefix { .. } => RequestKind::Get,
            StoreRequest::Put { .. } => RequestKind::Put,
            StoreRequest::ListInbox => RequestKind::List,
            StoreRequest::Delete(_) => return,
        };
        if self.sent_at.values().filter(|(_, timed_kind)| *timed_kind == kind).count() < MAX_OUTLIER_COUNT {
            self.sent_at.insert(operation_id, (now, kind));
        }
    }

    /// The requests in flight give no sample, since their responses have waited for this node.
    pub fn discard_requests(&mut self) {
        self.sent_at.clear();
    }

    pub fn record_response(&mut self, now: Instant, operation_id: OperationId, response: &StoreResponse) {
        let Some((sent_at, kind)) = self.sent_at.remove(&operation_id) else { return };
        match response {
            StoreResponse::Failed => return,
            StoreResponse::ConditionFailed if now - sent_at <= self.put.get_high() => return,
            _ => {}
        }
        let estimator = match kind {
            RequestKind::Get => &mut self.get,
            RequestKind::Put => &mut self.put,
            RequestKind::List => &mut self.list,
        };
        estimator.record_sample(now - sent_at);
        for estimator in [&mut self.put, &mut self.list].into_iter().filter(|estimator| !estimator.has_samples()) {
            *estimator = LatencyEstimator::new(self.get.get_typical() * INITIAL_GET_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::store::PutCondition;

    use super::*;

    /// Sends one GET for each of `latencies_ms` at once, and returns the typical and the high estimate after the last.
    fn run_burst(latency: &mut StoreLatency, latencies_ms: impl IntoIterator<Item = u64>) -> [u128; 2] {
        let mut requests: Vec<_> = latencies_ms.into_iter().zip((0..).map(OperationId)).collect();
        for (_, operation_id) in &requests {
            latency.record_request(Instant(0), *operation_id, &StoreRequest::Get(ObjectName::Lease));
        }
        requests.sort_by_key(|(latency_ms, _)| *latency_ms);
        for (latency_ms, operation_id) in requests {
            latency.record_response(Instant(latency_ms * 1000), operation_id, &StoreResponse::NotFound);
        }
        [latency.get.get_typical(), latency.get.get_high()].map(|estimate| estimate.as_millis())
    }

    #[test]
    fn slow_tail_of_a_burst_does_not_become_the_typical_latency() {
        let latencies_ms = (0..256).map(|index| if index % 8 == 0 { 600 } else { 20 });
        assert_eq!(run_burst(&mut StoreLatency::default(), latencies_ms)[0], 20);
    }

    #[test]
    fn outage_that_delays_every_request_in_flight_changes_no_estimate_but_a_lasting_slowdown_does() {
        let mut latency = StoreLatency::default();
        (0..32).for_each(|_| _ = run_burst(&mut latency, [20]));
        assert_eq!(run_burst(&mut latency, [2500; 64]), [20, 20]);
        assert_eq!(run_burst(&mut latency, [2500; 64]), [20, 2500]);
    }

    #[test]
    fn rejected_put_raises_the_estimate_but_never_lowers_it() {
        let put = StoreRequest::Put { name: ObjectName::Lease, chunks: Vec::new(), condition: PutCondition::Overwrite };
        let mut latency = StoreLatency::default();
        let estimates_ms = [5, 900, 5].map(|latency_ms| {
            latency.record_request(Instant(0), OperationId(1), &put);
            latency.record_response(Instant(latency_ms * 1000), OperationId(1), &StoreResponse::ConditionFailed);
            latency.put.get_typical().as_millis()
        });
        assert_eq!(estimates_ms, [125, 900, 900]);
    }

    #[test]
    fn put_latency_follows_the_gets_until_a_put_succeeds() {
        let put = StoreRequest::Put { name: ObjectName::Lease, chunks: Vec::new(), condition: PutCondition::Overwrite };
        let get = StoreRequest::Get(ObjectName::Lease);
        let mut latency = StoreLatency::default();
        let estimates_ms = [
            (&get, StoreResponse::NotFound, 20),
            (&put, StoreResponse::Failed, 3000),
            (&put, StoreResponse::Done, 40),
            (&get, StoreResponse::NotFound, 30),
        ]
        .map(|(request, response, latency_ms)| {
            latency.record_request(Instant(0), OperationId(1), request);
            latency.record_response(Instant(latency_ms * 1000), OperationId(1), &response);
            [latency.get, latency.put].map(|estimator| estimator.get_typical().as_millis())
        });
        assert_eq!(estimates_ms, [[20, 60], [20, 60], [20, 40], [30, 40]]);
    }
}
