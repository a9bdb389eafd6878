//! Turns the matches of a group into the responses of its watches. A page is encoded once for all that start at the
//! same position.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::codec::encode_value;
use slotdb_format::ids::{ConnectionId, Position};
use slotdb_format::model::{Query, ReadResponse};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{EncodedResponse, RequestError};
use slotdb_txn::Snapshot;

use super::watch_set::{MAX_PUSHED_BYTES, Matches, WatchId};
use crate::{ReadJob, ReadRetry};

/// Where a [`super::WatchHub`] sends its results. The messages for one connection keep their order.
pub trait WatchSink {
    /// Queues `response`. Returns `false`, and queues nothing, if the connection is closed, or if the page has changes
    /// and the connection has too much unsent output.
    fn send_page(&mut self, connection_id: ConnectionId, response: EncodedResponse, page: PageKind) -> bool;

    /// Queues [`slotdb_format::wire::ClientResponse::WatchProgress`].
    fn send_progress(&mut self, connection_id: ConnectionId, position: Position, time: Timestamp);

    /// As [`crate::Output::ExecuteRead`].
    fn start_job(&mut self, job: ReadJob);

    /// Gives `read` back to the node, as [`crate::Input::RetryRead`].
    fn retry_read(&mut self, read: Box<ReadRetry>);
}

#[derive(Clone, Copy)]
pub struct PageKind {
    /// It ends its request.
    pub is_last: bool,
    pub has_changes: bool,
}

pub(super) struct Delivery<'a> {
    pub sink: &'a mut dyn WatchSink,
    pub snapshot: &'a Snapshot,
    /// The connections whose live watches have got changes in this step.
    pub pushed_connections: BTreeSet<ConnectionId>,
}

impl Delivery<'_> {
    /// `matches` has the writes after `start` or each watch's later position. They are all up to the snapshot's position,
    /// or fill a page. Returns the ids of the watches that have ended, and were removed from `watches`.
    pub fn deliver_group(
        &mut self,
        start: (Position, Timestamp),
        matches: &Matches,
        watches: &mut BTreeMap<WatchId, Box<ReadRetry>>,
    ) -> Vec<WatchId> {
        let mut pages = BTreeMap::new();
        let mut ended_ids = Vec::new();
        for (id, read) in watches.iter_mut() {
            read.request.query.advance_watch(start.0);
            if read.get_watch_position() >= matches.position {
                continue;
            }
            match self.push_page(read, matches, &mut pages) {
                Some(true) => {}
                Some(false) => ended_ids.push((*id, true)),
                None => ended_ids.push((*id, false)),
            }
        }
        for &(id, is_answered) in &ended_ids {
            let read = watches.remove(&id).expect("the id is from the map");
            match (is_answered, read.is_live()) {
                (true, _) => {}
                (false, true) => self.end_watch(&read, start),
                (false, false) => self.start_job(read, matches),
            }
        }
        ended_ids.into_iter().map(|(id, _)| id).collect()
    }

    /// Returns whether the watch continues, or `None` if it has not got the page.
    fn push_page(
        &mut self,
        read: &mut ReadRetry,
        matches: &Matches,
        pages: &mut BTreeMap<(Position, u32), Option<Vec<u8>>>,
    ) -> Option<bool> {
        let (query, is_live) = (&read.request.query, read.is_live());
        let skipped_count = match query {
            _ if matches.needs_job => return None,
            Query::Watch(watch) => watch.skipped_count,
            _ => 0,
        };
        let page = pages.entry((read.get_watch_position(), skipped_count)).or_insert_with(|| {
            let page = self.snapshot.collect_matched_changes(query, &matches.batches).ok()?;
            Some(encode_value(&page.with_cached_previous(self.snapshot, MAX_PUSHED_BYTES)?.into_response().ok()?))
        });
        let page = page.as_ref()?;
        // The client may not be reading a live watch, so nothing past its window is sent.
        let window_bytes = read.stream.and_then(|stream| stream.window_bytes.checked_sub(page.len()));
        let is_last = window_bytes.is_none();
        if is_last && is_live {
            return None;
        }
        let response = EncodedResponse::from_watch_page(read.request_id, page, is_last);
        self.sink.send_page(read.connection_id, response, PageKind { is_last, has_changes: true }).then_some(())?;
        if let Some((stream, window_bytes)) = read.stream.as_mut().zip(window_bytes) {
            (stream.window_bytes, stream.is_live) = (window_bytes, true);
            read.request.query.advance_watch(self.snapshot.get_position());
            self.pushed_connections.extend(is_live.then_some(read.connection_id));
        }
        Some(!is_last)
    }

    fn start_job(&mut self, mut read: Box<ReadRetry>, matches: &Matches) {
        let after = read.get_watch_position();
        let batches = matches.batches.iter().map(|matched| &matched.batch);
        let batches = Vec::from_iter(batches.filter(|batch| batch.get_last_position() > after).cloned());
        read.request.query.advance_watch(Position(batches[0].first_position.0 - 1));
        match read.lacks_previous_rows(self.snapshot.get_checkpoint_position()) {
            true => self.sink.retry_read(read),
            false => self.sink.start_job(ReadJob { read: *read, snapshot: self.snapshot.clone(), batches }),
        }
    }

    /// For a watch that the hub cannot continue, and that has got every change up to `end`. The client of a live one
    /// opens it again, because progress messages would overtake any later answer.
    pub fn release_watch(&mut self, mut read: Box<ReadRetry>, end: (Position, Timestamp)) {
        read.request.query.advance_watch(end.0);
        match read.is_live() && !is_planted(PlantedBug::ProgressOvertakesPage) {
            true => self.end_watch(&read, end),
            false => self.sink.retry_read(read),
        }
    }

    /// Answers a watch that has no changes up to `end`.
    pub fn end_watch(&mut self, read: &ReadRetry, end: (Position, Timestamp)) {
        self.respond(read, Ok(create_empty_page(read, end)));
    }

    pub fn respond(&mut self, read: &ReadRetry, result: Result<ReadResponse, RequestError>) {
        let response = EncodedResponse::new(read.request_id, result);
        self.sink.send_page(read.connection_id, response, PageKind { is_last: true, has_changes: false });
    }

    /// Tells the client that a stream has reached the snapshot's position. Returns `false` if its connection is closed.
    pub fn announce_stream(&mut self, read: &ReadRetry) -> bool {
        let page = encode_value(&create_empty_page(read, (self.snapshot.get_position(), self.snapshot.get_time())));
        let response = EncodedResponse::from_watch_page(read.request_id, &page, false);
        self.sink.send_page(read.connection_id, response, PageKind { is_last: false, has_changes: false })
    }
}

fn create_empty_page(read: &ReadRetry, (position, time): (Position, Timestamp)) -> ReadResponse {
    let position = position.max(read.get_watch_position());
    ReadResponse { position, time, result: read.request.query.create_empty_changes() }
}
