//! Reads the end of the log for direct inserts while no leader gives barriers.
//!
//! It works on a copy of the node's log tail, so it runs beside a takeover and delays none.

use std::time::Duration;

use bytes::Bytes;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::Position;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;
use slotdb_log::{LogReader, LogTail, ReaderEvent, ReaderTag};

use crate::effects::Effects;
use crate::operation::Operation;

/// A probe costs at least 65 GETs.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// What was committed at `started_at`: the log up to `position`, and later entries that write only `written_keys`.
pub(super) struct ProbeResult {
    pub started_at: Instant,
    pub position: Position,
    /// Of all keyspaces.
    pub written_keys: HashSet<Bytes>,
}

#[derive(Default)]
pub(super) struct LogProbe {
    /// Kept between probes, so that it ignores the responses to earlier ones.
    reader: Option<LogReader>,
    /// Incomplete while the probe runs.
    result: Option<ProbeResult>,
    next_probe_at: Instant,
}

impl LogProbe {
    /// Starts a probe unless one runs or `earliest_start` has not come.
    pub fn start_probe(&mut self, now: Instant, earliest_start: Instant, tail: &LogTail, effects: &mut Effects) {
        if self.result.is_none() && effects.poll_deadline(now, earliest_start.max(self.next_probe_at)) {
            self.next_probe_at = now + PROBE_INTERVAL;
            let cursor = tail.get_cursor();
            let reader = self.reader.get_or_insert_with(|| LogReader::new(cursor));
            reader.tail = tail.clone();
            reader.start_round(now);
            let (position, written_keys) = (cursor.head.position, HashSet::default());
            self.result = Some(ProbeResult { started_at: now, position, written_keys });
        }
    }

    /// Returns the result so far.
    pub fn stop_probe(&mut self) -> Option<ProbeResult> {
        let result = self.result.take()?;
        self.reader.iter_mut().for_each(|reader| reader.reset(reader.tail.get_cursor()));
        Some(result)
    }

    pub fn start_due_requests(&mut self, now: Instant, effects: &mut Effects) {
        let Some(reader) = &mut self.reader else { return };
        while let Some((tag, request)) = reader.poll_request(now, effects.store_latency.get.get_hedge_delay()) {
            effects.start_store_request(Operation::ProbeLog(tag), request);
        }
        effects.wake_at(reader.get_deadline());
    }

    /// A probe that meets damage or the floor ends without a result. The node's own reader handles both.
    pub fn handle_response(&mut self, now: Instant, tag: ReaderTag, response: StoreResponse) -> Option<ProbeResult> {
        let (reader, result) = self.reader.as_mut().zip(self.result.as_mut())?;
        let outcome = reader.handle_response(now, tag, response).and_then(|()| {
            while let Some(sealed) = reader.tail.poll_committed()? {
                let effects = sealed.batch.iter_entry_refs().flat_map(|(_, entry)| entry.iter_effects());
                result.written_keys.extend(effects.map(|effect| effect.to_state_key().key));
            }
            Ok(std::iter::from_fn(|| reader.poll_event()).any(|event| matches!(event, ReaderEvent::Current { .. })))
        });
        if outcome.is_ok() && reader.is_reading() {
            return None;
        }
        self.stop_probe().filter(|_| outcome == Ok(true))
    }
}
