//! The part of a read that runs off the node's thread, on a snapshot.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::log::{Batch, LogHead};
use slotdb_format::model::{Consistency, Query, QueryResult, ReadRequest, ReadResponse, Recency, WrittenHead};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::SegmentError;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientResponse, EncodedPage, EncodedResponse, Refusal, RequestError};
use slotdb_txn::{Snapshot, WrittenKeys};

use crate::LocalSnapshot;
use crate::reads::client_clock::AwaitedProof;
use crate::watches::WatchStream;

/// A read waits for the log rather than return a row this long after its expiry. It exceeds the
/// staleness of a local read plus a usual commit, so reads wait only if the leader is late.
const MAX_EXPIRY_DELAY: Duration = Duration::from_millis(500);

/// A read that the node has accepted and not yet answered.
pub struct ReadRetry {
    pub(crate) connection_id: ConnectionId,
    pub(crate) request_id: RequestId,
    pub(crate) request: ReadRequest,
    pub(crate) received_at: Instant,
    /// The node's estimate of log time at `received_at`.
    pub(crate) received_log_time: Timestamp,
    /// The read needs a state with at least this log time.
    pub(crate) min_time: Timestamp,
    pub(crate) needs_barrier: bool,
    /// Set if the state may be past the staleness bound by a pause that the node's clock has missed.
    pub(crate) awaited_proof: Option<AwaitedProof>,
    /// The end of batches that others may already have seen. Except for `skipped_keys`, they write
    /// nothing that this read covers, but their log time could expire a row that it returns.
    pub(crate) skipped_head: Option<LogHead>,
    pub(crate) skipped_keys: Option<Arc<WrittenKeys>>,
    /// From the barrier of a `Query::WrittenHeads`.
    pub(crate) written_heads: Vec<WrittenHead>,
    /// The read has missed a segment. It waits for a checkpoint after this position, which has the value.
    /// The text is the error, which names the object.
    pub(crate) missed_segment: Option<(Position, Box<str>)>,
    pub(crate) stream: Option<WatchStream>,
    /// The driver's permits for the next [`ReadJob`] of this read. They are dropped if the read must wait.
    pub permits: Option<Box<dyn Any + Send>>,
}

impl ReadRetry {
    /// A read that needs no barrier.
    pub(crate) fn new(
        connection_id: ConnectionId,
        request_id: RequestId,
        request: ReadRequest,
        (received_at, received_log_time): (Instant, Timestamp),
    ) -> Self {
        let min_time = match request.consistency {
            _ if request.query.get_watch_position().is_some() => Timestamp(0),
            // Until the log has passed that time, another batch can get it.
            Consistency::AtTime(time) => time + Duration::from_millis(1),
            _ => Timestamp(0),
        };
        Self {
            connection_id,
            request_id,
            request,
            received_at,
            received_log_time,
            min_time,
            needs_barrier: false,
            awaited_proof: None,
            skipped_head: None,
            skipped_keys: None,
            written_heads: Vec::new(),
            missed_segment: None,
            stream: None,
            permits: None,
        }
    }

    /// Whether a row that expires at `expires_at` is too old for this read to return.
    fn is_overdue(&self, expires_at: Timestamp) -> bool {
        self.request.consistency.get_rules().recency != Recency::Unpurged && expires_at <= self.get_overdue_time()
    }

    pub(crate) fn get_overdue_time(&self) -> Timestamp {
        self.received_log_time.add_offset_ms(-(MAX_EXPIRY_DELAY.as_millis() as i64))
    }

    pub(crate) fn get_watch_id(&self) -> (ConnectionId, RequestId) {
        (self.connection_id, self.request_id)
    }

    pub(crate) fn get_watch_position(&self) -> Position {
        self.request.query.get_watch_position().expect("the read is a watch")
    }

    pub(crate) fn is_live(&self) -> bool {
        self.stream.is_some_and(|stream| stream.is_live)
    }

    /// Whether this is a watch that needs rows from before `checkpoint_position`.
    pub(crate) fn lacks_previous_rows(&self, checkpoint_position: Position) -> bool {
        matches!(&self.request.query, Query::Watch(watch) if watch.include_previous && watch.after < checkpoint_position)
    }

    pub(crate) fn to_response(&self, result: Result<ReadResponse, RequestError>) -> ClientResponse {
        ClientResponse::Read { request_id: self.request_id, result }
    }
}

pub struct ReadJob {
    pub(crate) read: ReadRetry,
    pub(crate) snapshot: Snapshot,
    /// The batches after a watch's position that write in its ranges.
    pub(crate) batches: Vec<Arc<Batch>>,
}

pub enum ReadOutcome {
    Respond {
        connection_id: ConnectionId,
        response: EncodedResponse,
    },
    /// Give it back to the node as [`crate::Input::RetryRead`].
    Retry(Box<ReadRetry>),
}

impl ReadJob {
    /// `snapshot` is the result of [`crate::ReadView::find_snapshot`] for `request`.
    pub fn from_view(
        connection_id: ConnectionId,
        request_id: RequestId,
        request: ReadRequest,
        snapshot: LocalSnapshot,
    ) -> Self {
        let read = ReadRetry::new(connection_id, request_id, request, (snapshot.found_at, snapshot.log_time));
        Self { read, snapshot: snapshot.snapshot, batches: Vec::new() }
    }

    pub fn get_connection_id(&self) -> ConnectionId {
        self.read.connection_id
    }

    pub fn get_request_id(&self) -> RequestId {
        self.read.request_id
    }

    /// What was left of the caller's timeout when it sent the read.
    pub fn get_timeout(&self) -> std::time::Duration {
        self.read.request.timeouts.total
    }

    /// See [`ReadRetry::permits`].
    pub fn take_permits(&mut self) -> Option<Box<dyn Any + Send>> {
        self.read.permits.take()
    }

    /// Releases the snapshot, which keeps memory layers alive, for a read that has to wait.
    pub fn into_retry(self) -> Box<ReadRetry> {
        Box::new(self.read)
    }

    /// Yields at intervals, so the first poll takes a bounded time.
    pub async fn execute(self) -> ReadOutcome {
        self.execute_bounded(&mut |_| true).await
    }

    /// Calls `reserve_bytes` with the total that the read is about to hold. If that returns `false`, the outcome is `Retry`.
    pub async fn execute_bounded(self, reserve_bytes: &mut (dyn FnMut(usize) -> bool + Send)) -> ReadOutcome {
        let Self { mut read, snapshot, mut batches } = self;
        if batches.iter().any(|batch| batch.entries.has_references())
            && let Err(error) = Box::pin(snapshot.inline_watched_values(&read.request.query, &mut batches)).await
        {
            if let SegmentError::Missing(_) | SegmentError::Damaged(..) = error {
                read.missed_segment = Some((read.get_watch_position(), error.to_string().into()));
                return ReadOutcome::Retry(Box::new(read));
            }
            let response = EncodedResponse::new(read.request_id, Err(Refusal::Unavailable(error.to_string()).into()));
            return ReadOutcome::Respond { connection_id: read.connection_id, response };
        }
        let (mut covers_skipped_key, mut is_continued) = (false, false);
        let (request_id, unfolded) = (read.request_id, &read.request.unfolded);
        let encode_response =
            |response: ReadResponse| (get_visible_until(&response), EncodedResponse::new(request_id, Ok(response)));
        let result = match &read.request.query {
            query @ (Query::Changes { .. } | Query::Watch(_)) => match snapshot.collect_changes(query, &batches) {
                Ok(page) if !reserve_bytes(page.get_byte_count()) => Err(Refusal::Overloaded.into()),
                Ok(mut page) => {
                    let result = Box::pin(page.load_previous(&snapshot, reserve_bytes)).await;
                    result.and_then(|()| page.into_response()).map(encode_response)
                }
                Err(error) => Err(error),
            },
            query @ Query::Scan { .. } => snapshot.execute_scan(query, unfolded, reserve_bytes).await.map(|page| {
                covers_skipped_key =
                    read.skipped_keys.as_ref().is_some_and(|keys| covers_written_key(query, &page, keys));
                is_continued = is_continued_at_position(query, &page, read.request.consistency);
                (page.visible_until, page.into_response(request_id, snapshot.get_position(), snapshot.get_time()))
            }),
            // No checkpoint has followed the miss while the read waited.
            Query::KeyVerdict { idempotency_key }
                if read
                    .missed_segment
                    .as_ref()
                    .is_some_and(|(missed, _)| *missed >= snapshot.get_checkpoint_position()) =>
            {
                let (position, time) = (snapshot.get_position(), snapshot.get_time());
                let result = Box::pin(snapshot.find_key_verdict(idempotency_key, true)).await;
                result
                    .map(|result| encode_response(ReadResponse { position, time, result }))
                    .map_err(RequestError::from)
            }
            query => snapshot.execute_bounded_query(query, unfolded, reserve_bytes).await.map(encode_response),
        };
        // The caller reads more rows at this position, and no as-of read waits for an expiry.
        let may_read_further = is_continued || read.request.consistency == Consistency::StrongSnapshot;
        let result = match result {
            Ok((visible_until, response)) if may_read_further && read.is_overdue(snapshot.get_time()) => {
                let next_expiry = Box::pin(snapshot.find_next_expiry()).await;
                next_expiry.map(|time| (time.min(visible_until), response)).map_err(RequestError::from)
            }
            result => result,
        };
        let response = match result {
            Ok((visible_until, response)) => {
                let is_outdated_by = |head: &mut LogHead| {
                    // Any later log time may expire a row of a page that has not been read.
                    let may_expire_row =
                        head.time >= visible_until || (is_continued && head.time > snapshot.get_time());
                    head.position > snapshot.get_position() && (covers_skipped_key || may_expire_row)
                };
                if let Some(head) = read.skipped_head.take_if(is_outdated_by) {
                    read.request.min_position = head.position;
                    return ReadOutcome::Retry(Box::new(read));
                }
                if read.is_overdue(visible_until) {
                    read.min_time = visible_until;
                    return ReadOutcome::Retry(Box::new(read));
                }
                response
            }
            Err(RequestError::Refused(Refusal::Overloaded)) => return ReadOutcome::Retry(Box::new(read)),
            Err(RequestError::Refused(Refusal::Unavailable(cause))) if snapshot.has_missing_segment() => {
                tracing::debug!(cause, "a read waits for a newer checkpoint");
                read.missed_segment = Some((snapshot.get_checkpoint_position(), cause.into()));
                return ReadOutcome::Retry(Box::new(read));
            }
            Err(error) => EncodedResponse::new(request_id, Err(error)),
        };
        ReadOutcome::Respond { connection_id: read.connection_id, response }
    }
}

/// Whether the caller may read the rest of the range at the page's position, and rely on that being current.
fn is_continued_at_position(query: &Query, page: &EncodedPage, consistency: Consistency) -> bool {
    let is_full = matches!(query, Query::Scan { limit, .. } if page.get_row_count() == *limit as usize);
    page.remaining.is_some()
        && !(is_full && consistency == Consistency::StrongPage)
        && !is_planted(PlantedBug::StrongScanIgnoresLaterExpiries)
}

/// A page with fewer rows than its limit may be continued at its position, so it covers the whole range.
fn covers_written_key(query: &Query, page: &EncodedPage, keys: &WrittenKeys) -> bool {
    let Query::Scan { range, limit, .. } = query else { return true };
    let unread_range = page.remaining.as_ref().filter(|_| page.get_row_count() == *limit as usize);
    keys.has_key_in(range, unread_range) && !is_planted(PlantedBug::StrongPageIgnoresWrites)
}

/// The log time at which the first row of a get expires.
fn get_visible_until(response: &ReadResponse) -> Timestamp {
    let rows = if let QueryResult::Rows(rows) = &response.result { &rows[..] } else { &[] };
    rows.iter().flatten().filter_map(|row| row.expires_at).min().unwrap_or(Timestamp(u64::MAX))
}
