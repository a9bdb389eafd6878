//! What the two directions of one client connection record.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use slotdb_format::ids::WriterId;
use slotdb_format::model::{Outcome, Query};
use slotdb_format::wire::{ClientResponse, EncodedResponse};

use super::clients::ClientMeter;
use super::counters::OutcomeCounters;
use super::sampling::{RequestKind, Sample, Sampler};

pub struct RequestMeter {
    client: Arc<ClientMeter>,
    sampler: Sampler,
    last_writer_id: Option<WriterId>,
    /// Since the last call of `finish_frames`.
    write_count: u64,
}

impl RequestMeter {
    pub(super) fn new(client: Arc<ClientMeter>, sampler: Sampler) -> Self {
        Self { client, sampler, last_writer_id: None, write_count: 0 }
    }

    /// The caller records the sample once the write has proved valid and permitted.
    #[inline]
    pub fn record_write(&mut self, writer_id: WriterId) -> Option<Sample> {
        self.write_count += 1;
        if self.last_writer_id.replace(writer_id) != Some(writer_id) {
            self.client.record_writer(writer_id);
        }
        self.sampler.draw_sample(RequestKind::Write)
    }

    /// `valid_query` is `None` for a read that is refused.
    pub fn record_read(&mut self, valid_query: Option<&Query>) {
        self.client.read_count.fetch_add(1, Relaxed);
        if let Some(query) = valid_query
            && let Some(sample) = self.sampler.draw_sample(RequestKind::Read)
        {
            sample.record_query(query);
        }
    }

    pub fn set_application_name(&self, name: &str) {
        self.client.application_name.get_or_init(|| name.to_owned());
    }

    pub fn finish_frames(&mut self, byte_count: usize) {
        if byte_count > 0 {
            self.client.write_count.fetch_add(std::mem::take(&mut self.write_count), Relaxed);
            self.client.byte_count.fetch_add(byte_count as u64, Relaxed);
        }
    }
}

pub struct ResponseMeter {
    pub(super) client: Arc<ClientMeter>,
    pub(super) sampler: Sampler,
    pub(super) outcomes: Arc<OutcomeCounters>,
}

impl ResponseMeter {
    #[inline]
    pub fn record_response(&mut self, response: &ClientResponse) {
        match response {
            ClientResponse::Decided { verdict, .. } if !matches!(verdict.outcome, Outcome::Committed) => {
                self.outcomes.record_outcome(&verdict.outcome);
                if let Outcome::Rejected(check) = &verdict.outcome
                    && let Some(sample) = self.sampler.draw_sample(RequestKind::Rejection)
                {
                    sample.record_rejection(check);
                }
            }
            ClientResponse::SubmitFailed { error, .. } | ClientResponse::Read { result: Err(error), .. } => {
                self.outcomes.record_error(error)
            }
            _ => {}
        }
    }

    pub fn record_read_response(&self, response: &EncodedResponse) {
        response.decode_error().inspect(|error| self.outcomes.record_error(error));
    }

    /// `change` is 1 or -1.
    pub fn count_watch(&self, change: i64) {
        self.client.watch_count.fetch_add(change as u64, Relaxed);
    }

    pub fn record_sent_bytes(&self, byte_count: usize) {
        if byte_count > 0 {
            self.client.byte_count.fetch_add(byte_count as u64, Relaxed);
        }
    }
}
