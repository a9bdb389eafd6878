//! The store's clock, read from the `Date` header of its responses.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use object_store::client::HttpResponse;
use parking_lot::Mutex;
use slotdb_format::time::{Instant, STORE_RESOLUTION, StoreClockSample, Timestamp};

use super::Bucket;
use super::options::BucketClass;
use crate::{read_monotonic_clock, read_wall_clock};

/// The latest sample of a regional bucket and its zonal buckets, with the class of the bucket that gave it.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreClock {
    latest: Arc<Mutex<Option<(StoreClockSample, bool)>>>,
    is_zonal: bool,
}

impl StoreClock {
    pub fn with_class(&self, class: BucketClass) -> Self {
        Self { latest: self.latest.clone(), is_zonal: class == BucketClass::Zonal }
    }

    /// Also adds the sample to the extensions of `response`. Ignores a status that a gateway may have produced instead of the store.
    pub fn record_response(&self, sent_at: Instant, response: &mut HttpResponse) {
        if (response.status().is_success() || matches!(response.status().as_u16(), 404 | 409 | 412))
            && let Some(store_time) = response.headers().get("date").and_then(|date| parse_date(date.to_str().ok()?))
        {
            let sample = StoreClockSample { sent_at, answered_at: read_monotonic_clock(), store_time };
            response.extensions_mut().insert(sample);
            self.record_sample(sample);
        }
    }

    /// A zonal bucket has another clock, so it counts only while the regional one is silent.
    pub fn record_sample(&self, sample: StoreClockSample) {
        let mut latest = self.latest.lock();
        let is_preferred = |(previous, was_zonal): (StoreClockSample, bool)| {
            self.is_zonal && !was_zonal && sample.answered_at - previous.answered_at < STORE_RESOLUTION
        };
        if !latest.is_some_and(is_preferred) {
            *latest = Some((sample, self.is_zonal));
        }
    }
}

impl Bucket {
    /// The `Date` of the latest response that had one. The store `memory` has this machine's wall clock.
    pub fn get_clock_sample(&self) -> Option<StoreClockSample> {
        if self.get_url() == "memory" {
            let sent_at = read_monotonic_clock();
            let store_time = read_wall_clock();
            return Some(StoreClockSample { sent_at, answered_at: read_monotonic_clock(), store_time });
        }
        self.clock.latest.lock().map(|(sample, _)| sample)
    }
}

fn parse_date(text: &str) -> Option<Timestamp> {
    Some(Timestamp(0) + httpdate::parse_http_date(text).ok()?.duration_since(UNIX_EPOCH).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_valid_date_in_an_answer_of_the_store_is_a_sample() {
        const DATE: &str = "Sun, 06 Nov 1994 08:49:37 GMT";
        for (status, date, is_sample) in
            [(200, DATE, true), (404, DATE, true), (412, DATE, true), (502, DATE, false), (200, "yesterday", false)]
        {
            let (clock, mut response) = (StoreClock::default(), HttpResponse::new(String::new().into()));
            *response.status_mut() = u16::try_into(status).unwrap();
            response.headers_mut().insert("date", date.parse().unwrap());
            clock.record_response(Instant(0), &mut response);
            let store_time = clock.latest.lock().map(|(sample, _)| sample.store_time);
            assert_eq!(store_time, is_sample.then_some(Timestamp(784_111_777_000)), "{status} {date}");
        }
    }

    #[test]
    fn zonal_bucket_counts_only_while_the_regional_one_is_silent() {
        let regional = StoreClock::default();
        let zonal = regional.with_class(BucketClass::Zonal);
        for (clock, time_ms, expected_ms) in
            [(&regional, 1, 1), (&zonal, 900, 1), (&zonal, 1100, 1100), (&zonal, 1200, 1200), (&regional, 1300, 1300)]
        {
            let instant = Instant(time_ms * 1000);
            clock.record_sample(StoreClockSample {
                sent_at: instant,
                answered_at: instant,
                store_time: Timestamp(time_ms),
            });
            assert_eq!(regional.latest.lock().unwrap().0.store_time, Timestamp(expected_ms));
        }
    }
}
