//! Committed changes as server-sent events.
//!
//! An event's id is a position up to which every change has been sent, so `Last-Event-ID` resumes
//! on any node without a gap or a repeat. Changes are read only as fast as the caller accepts them.
//! A transaction that is larger than one page is still one event, which is written as its pages arrive.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderName;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use slotdb::json::{JsonChangeSet, JsonObject, JsonWatchRanges};
use slotdb::model::Query;
use slotdb::{Consistency, Position, TableChange, TableChangeSet, Watch, WatchItem, WatchOptions};

use super::read::{parse_field_paths, parse_range};
use crate::budget::Reservation;
use crate::call::{Call, CallResult, LAST_EVENT_ID};
use crate::callers::Caller;
use crate::context::Context;
use crate::error::ApiError;

/// What the node pushes to a watch whose caller is not reading. `WATCH_BYTES` covers it.
const WINDOW_BYTES: u32 = 16 << 10;
const COMMENT: &str = ":\n\n";

struct Feed {
    context: Arc<Context>,
    caller: Arc<Caller>,
    watch: Watch<TableChangeSet>,
    /// Whether each change has its table's name.
    names_tables: bool,
    /// Covers the change sets that `watch` has read and not yet returned. `watch` grows it while it coalesces.
    buffered_reservation: Arc<Mutex<Reservation>>,
    /// The id of the last event. It must stay within the retained history, which can be as short as 5 s.
    sent_position: Position,
    /// The start of an event has been sent, so nothing but its rest can follow.
    is_event_open: bool,
    /// The next change set is the snapshot, before which no id may be sent.
    is_snapshot_pending: bool,
}

pub async fn watch_changes(call: Call) -> CallResult {
    let options = WatchOptions::new().table(call.get_table(), parse_range(&call)?);
    start_feed(call, options, false).await
}

pub async fn watch_tables(call: Call) -> CallResult {
    let JsonWatchRanges(options) = call.require_parameter("tables")?;
    start_feed(call, options, true).await
}

async fn start_feed(call: Call, options: WatchOptions, names_tables: bool) -> CallResult {
    let database = call.get_database()?;
    let options = options.include_previous(call.parse_parameter("previous")?.unwrap_or(false));
    let options = parse_field_paths(&call)?.into_iter().fold(options, WatchOptions::fields);
    let interval = call.parse_parameter("coalesce_ms")?.map(Duration::from_millis);
    let options = interval.into_iter().fold(options, WatchOptions::coalesce);
    options.validate()?;
    let has_snapshot = call.parse_parameter("snapshot")?.unwrap_or(false);
    if has_snapshot && call.get_parameter("after").is_some() {
        return Err(ApiError::for_invalid_input("after and snapshot=true exclude each other"));
    }
    let last_event_id = call.get_header(LAST_EVENT_ID)?.filter(|id| !id.is_empty()).map(str::parse).transpose();
    let last_event_id = last_event_id.map_err(|_| ApiError::for_invalid_input("Last-Event-ID must be a position"))?;
    // A reconnecting EventSource repeats the original URL, so the header takes precedence.
    let after = last_event_id.or(call.parse_parameter("after")?).map(Position);
    let is_snapshot_pending = has_snapshot && after.is_none();

    // Thousands of watches resume at once, and must not hold the permits of other requests during the reads below.
    call.connection_permit.iter().try_for_each(|permit| call.context.watches.admit_watch(permit))?;
    // These reads report an unknown table or position while a status code can still say so.
    let probe_database = match after {
        // A mirror serves no strong read, and a watch from a position needs none.
        Some(after) if call.context.node.serves_mirror() => {
            database.with_consistency(Consistency::Stale).with_min_position(after)
        }
        _ => database.clone(),
    };
    let probes = options.get_ranges().iter().cloned().map(|(table, range)| {
        probe_database.query(Query::Scan { table, index: None, range, is_reverse: false, limit: 1, selection: None })
    });
    let positions = try_join_all(probes).await?.into_iter().map(|response| response.position);
    let current_position = positions.max().unwrap_or_default();
    let after = after.unwrap_or(current_position);
    if after > current_position {
        database.with_consistency(Consistency::AtPosition(after)).query(Query::Tables).await?;
    }

    let (watch, first_event) = match is_snapshot_pending {
        true => (database.watch_from_snapshot(options), COMMENT.into()),
        false => (database.watch_tables(options, after), format_progress(after)),
    };
    let buffered_reservation = Arc::<Mutex<Reservation>>::default();
    let (caller, reservation) = (call.caller.clone(), buffered_reservation.clone());
    let reserve_bytes =
        move |size_bytes| caller.response_budget.reserve_spare_bytes(&mut reservation.lock(), size_bytes);
    let mut feed = Feed {
        context: call.context.clone(),
        caller: call.caller.clone(),
        watch: watch.with_window_bytes(WINDOW_BYTES).with_coalescing_budget(reserve_bytes),
        names_tables,
        buffered_reservation,
        sent_position: after,
        is_event_open: false,
        is_snapshot_pending,
    };
    // The first page shows whether `after` is retained. Unlike a read at that position, it shares its work with others.
    let first_result = match after < current_position {
        true => match feed.read_event().await {
            // A dropped table and full buffers end a watch with an event, whichever page meets them.
            Err(error) if !error.is_invalid_or_overloaded() => return Err(error),
            result => Some(result),
        },
        false => None,
    };
    let changes = stream::unfold(Some((feed, first_result)), async |state| {
        let (mut feed, first_result) = state?;
        let result = if let Some(result) = first_result { result } else { feed.read_event().await };
        Some(match result {
            Ok(event) => (event, Some((feed, None))),
            Err(_) if feed.is_event_open => return None,
            Err(error) => (format!("event: error\ndata: {}\n\n", serde_json::json!(error)).into(), None),
        })
    });
    let events = stream::iter([first_event]).chain(changes);
    let events = events.take_until(call.context.shutdown.child_token().cancelled_owned()).map(Ok::<_, Infallible>);
    let headers = [(CONTENT_TYPE, "text/event-stream"), (HeaderName::from_static("x-accel-buffering"), "no")];
    Ok((headers, Body::from_stream(events)).into_response())
}

impl Feed {
    async fn read_event(&mut self) -> Result<Bytes, ApiError> {
        let is_drained = self.watch.iter_buffered().next().is_none();
        let result = tokio::time::timeout(self.context.keep_alive_interval, self.wait_for_advance()).await;
        let Some((change_set, is_last_part)) = result.unwrap_or(Ok(None))? else {
            self.sent_position = self.watch.get_resume_position();
            return Ok(match (self.is_event_open, self.is_snapshot_pending) {
                (true, _) => Bytes::new(),
                (false, true) => COMMENT.into(),
                (false, false) => format_progress(self.sent_position),
            });
        };
        // A page is counted when it arrives, and until its last change set is returned.
        let mut reservation = Reservation::default();
        if is_drained || self.watch.iter_buffered().next().is_none() {
            let mut buffered_reservation = self.buffered_reservation.lock();
            // The event keeps those bytes, since other watches would take them from a full budget.
            reservation = std::mem::take(&mut buffered_reservation);
            self.caller.response_budget.reserve_bytes(&mut buffered_reservation, self.watch.count_buffered_bytes())?;
        }
        self.sent_position = self.watch.get_resume_position().min(change_set.position);
        let change_bytes = count_change_bytes(&change_set);
        self.caller.response_budget.reserve_bytes(&mut reservation, change_set.get_byte_count())?;
        let (names_tables, is_first_part) = (self.names_tables, !self.is_event_open);
        let event = if std::mem::take(&mut self.is_snapshot_pending) { "snapshot" } else { "change" };
        let format_part =
            move || format_change(event, JsonChangeSet::new(change_set, names_tables), is_first_part, is_last_part);
        let part = self.caller.run_json_work(change_bytes, format_part).await?;
        let part = self.caller.response_budget.track_buffer(part, reservation)?;
        self.is_event_open = !is_last_part;
        Ok(part)
    }

    /// Returns the next changes and whether they end their transaction, or `None` once the watch has passed
    /// `sent_position` without any.
    async fn wait_for_advance(&mut self) -> Result<Option<(TableChangeSet, bool)>, ApiError> {
        loop {
            if let Some(part) = self.watch.take_partial_changes() {
                return Ok(Some((part, false)));
            } else if let Some(change_set) = self.watch.next_change_set_or_progress().await? {
                return Ok(Some((change_set, true)));
            } else if self.watch.get_partial_bytes() == 0 && self.watch.get_resume_position() > self.sent_position {
                return Ok(None);
            }
        }
    }
}

fn count_change_bytes(change_set: &TableChangeSet) -> usize {
    change_set.changes.iter().map(TableChange::get_byte_count).sum()
}

/// An event in several parts has its id last, so that no caller resumes after an event that it got only a part of.
fn format_change(
    event: &str,
    change_set: JsonChangeSet,
    is_first_part: bool,
    is_last_part: bool,
) -> serde_json::Result<Vec<u8>> {
    let JsonChangeSet { position, time_ms, changes } = change_set;
    let id_line = format!("id: {position}\n");
    let (first_line, last_line) = if is_first_part && is_last_part { (&*id_line, "") } else { ("", &*id_line) };
    let mut text = Vec::new();
    if is_first_part {
        let fields = format!(r#""position":{position},"time_ms":{time_ms},"changes":["#);
        text.extend_from_slice(format!("{first_line}event: {event}\ndata: {{{fields}").as_bytes());
    }
    for (index, change) in changes.iter().enumerate() {
        text.extend((index > 0 || !is_first_part).then_some(b','));
        change.append_to(&mut text)?;
    }
    if is_last_part {
        text.extend_from_slice(format!("]}}\n{last_line}\n").as_bytes());
    }
    Ok(text)
}

fn format_progress(position: Position) -> Bytes {
    format!("id: {position}\nevent: progress\ndata: {{\"position\":{position}}}\n\n").into()
}
