//! The hub against the walk of the log that serves one watch from the history.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use rand::prelude::*;
use slotdb_format::ids::{ConnectionId, IntentId, RequestId, Sequence, WriterId};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::*;
use slotdb_format::wire::{ClientResponse, EncodedResponse, decode_client_response};
use slotdb_txn::{Checkpoint, Sequencer, State};

use super::update::WatchPublisher;
use super::*;
use crate::node::effects::Effects;
use crate::replica::Replica;
use crate::tests::script::create_cursor;
use crate::{NodeTuning, Output, ReadJob, ReadOutcome};

struct Fixture {
    now: Instant,
    sequencer: Sequencer,
    intent_count: u64,
    replica: Replica,
    publisher: WatchPublisher,
    hub: WatchHub,
    sink: Sink,
    request_count: u64,
}

#[derive(Default)]
struct Sink {
    responses: Vec<(ConnectionId, ClientResponse)>,
    job_count: usize,
    retry_count: usize,
}

impl WatchSink for Sink {
    fn send_page(&mut self, connection_id: ConnectionId, response: EncodedResponse, _: PageKind) -> bool {
        self.responses.push((connection_id, decode_client_response(&response.bytes).unwrap()));
        true
    }

    fn send_progress(&mut self, connection_id: ConnectionId, position: Position, time: Timestamp) {
        self.responses.push((connection_id, ClientResponse::WatchProgress { position, time }));
    }

    fn start_job(&mut self, job: ReadJob) {
        self.job_count += 1;
        let mut execution = Box::pin(job.execute());
        let (connection_id, response) = loop {
            match execution.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(ReadOutcome::Respond { connection_id, response }) => break (connection_id, response),
                Poll::Ready(ReadOutcome::Retry(_)) => panic!("the job has no limit"),
                Poll::Pending => {}
            }
        };
        self.send_page(connection_id, response, PageKind { is_last: true, has_changes: true });
    }

    fn retry_read(&mut self, _: Box<ReadRetry>) {
        self.retry_count += 1;
    }
}

impl Fixture {
    /// The log creates the tables `a` and `b`.
    fn new(step_effects: usize) -> Self {
        let now = Instant(1 << 30);
        let cursor = create_cursor();
        let checkpoint = Checkpoint { cursor, ..Checkpoint::empty_at_latest_version() };
        let mut fixture = Self {
            now,
            sequencer: Sequencer::new(&State::new(checkpoint.clone())),
            intent_count: 0,
            replica: Replica::new(now, NodeTuning::default(), checkpoint),
            publisher: WatchPublisher::default(),
            hub: WatchHub::new(step_effects),
            sink: Sink::default(),
            request_count: 0,
        };
        fixture.commit_batch(
            ["a", "b"].map(|name| Operation::CreateTable { name: name.into(), options: Default::default() }),
        );
        fixture.run_step();
        fixture
    }

    fn get_time(&self) -> Timestamp {
        Timestamp(self.now.0 / 1000)
    }

    fn commit_batch(&mut self, operations: impl IntoIterator<Item = Operation>) {
        for operation in operations {
            let id = IntentId { writer_id: WriterId(1), sequence: Sequence(self.intent_count) };
            self.intent_count += 1;
            let submission =
                Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: id.sequence, operation } };
            let time = self.get_time();
            self.sequencer.sequence_submission(&submission, Default::default(), &Default::default(), time).unwrap();
        }
        let ((time, entries), cursor) = (self.sequencer.take_batch().unwrap(), self.replica.get_cursor());
        self.replica.accept_committed(SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, time, entries));
        self.replica.mark_current(self.now);
    }

    fn open_watch(&mut self, connection_id: ConnectionId, query: Query, window_bytes: Option<usize>) -> RequestId {
        self.request_count += 1;
        let (consistency, timeouts) = (Consistency::Local, Default::default());
        let request = ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts };
        let read = ReadRetry::new(connection_id, RequestId(self.request_count), request, (self.now, self.get_time()));
        let stream = window_bytes.map(|window_bytes| WatchStream { window_bytes, is_live: false });
        self.publisher.requests.opened.push(ReadRetry { stream, ..read });
        RequestId(self.request_count)
    }

    fn publish_update(&mut self) {
        let mut effects = Effects::default();
        self.publisher.publish_update((self.now, self.get_time()), &self.replica, &mut effects);
        if let Some(Output::UpdateWatches(update)) = effects.outputs.pop_front() {
            self.hub.handle_update(*update);
        }
    }

    fn run_step(&mut self) -> Vec<(ConnectionId, ClientResponse)> {
        self.publish_update();
        self.hub.run_step(self.now, &mut self.sink);
        std::mem::take(&mut self.sink.responses)
    }

    /// The change sets that one walk of the log finds for `query`, up to `position`.
    fn walk_log(&self, query: &Query, position: Position) -> Vec<TableChangeSet> {
        let (mut query, mut all_sets) = (query.clone(), Vec::new());
        while let Some(after) = query.get_watch_position().filter(|after| *after < position) {
            let batches = Vec::from_iter(self.replica.iter_batches_after(after).unwrap().cloned());
            let response =
                self.replica.state.get_snapshot().collect_changes(&query, &batches).unwrap().into_response().unwrap();
            query.advance_watch(response.position);
            all_sets.extend(get_change_sets(response).into_iter().filter(|set| set.position <= position));
        }
        all_sets
    }
}

fn get_change_sets(response: ReadResponse) -> Vec<TableChangeSet> {
    let QueryResult::Watch { change_sets, is_partial: false } = response.result else { panic!("{response:?}") };
    change_sets
}

fn create_puts(table: &str, keys: impl IntoIterator<Item = Key>, ttl_ms: Option<u64>) -> Operation {
    let kind = MutationKind::Put { value: Value::Json("1".into()), ttl_ms };
    let mutations = keys.into_iter().map(|key| Mutation { table: table.into(), key, kind: kind.clone() }).collect();
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}

fn create_query(table: &str, after: Position) -> Query {
    Query::Watch(WatchQuery::new(vec![(table.into(), KeyRange::all())], after))
}

struct Watcher {
    connection_id: ConnectionId,
    first_query: Query,
    query: Query,
    window_bytes: Option<usize>,
    is_live: bool,
    change_sets: Vec<TableChangeSet>,
}

#[test]
fn each_watch_gets_what_its_own_walk_of_the_log_finds() {
    for seed in 0..12 {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new([8, 200, 8192][seed as usize % 3]));
        let (mut watchers, mut pushed_count) = (BTreeMap::<RequestId, Watcher>::new(), 0);
        for step_index in 0..600 {
            fixture.now = fixture.now + Duration::from_millis(5);
            if step_index < 150 {
                let draw_write = |random: &mut StdRng| {
                    let row_count = if random.random_bool(0.01) { 4000 } else { random.random_range(1..4) };
                    let (prefix, first) = (random.random_range(0..4), random.random_range(0..6));
                    let keys = (first..first + row_count).map(|seat| Key::from((prefix + seat % 2, seat)));
                    create_puts(["a", "b"][random.random_range(0..2)], keys, random.random_bool(0.5).then_some(20))
                };
                fixture.commit_batch(Vec::from_iter((0..3).map(|_| draw_write(&mut random))));
                let draw_range = |random: &mut StdRng| {
                    let (table, start) = (["a", "b"][random.random_range(0..2)].into(), random.random_range(0..4));
                    (table, if random.random() { KeyRange::prefix(start) } else { KeyRange::between(start, start + 2) })
                };
                let ranges = (0..random.random_range(1..3)).map(|_| draw_range(&mut random)).collect();
                let lag = [0, 1, 10, 400][random.random_range(0..4)];
                let after = Position(fixture.replica.state.get_position().0.saturating_sub(lag).max(2));
                let (connection_id, query) =
                    (ConnectionId(step_index % 5), Query::Watch(WatchQuery::new(ranges, after)));
                let window_bytes = [None, Some(150), Some(1 << 20)][random.random_range(0..3)];
                let request_id = fixture.open_watch(connection_id, query.clone(), window_bytes);
                let (first_query, change_sets) = (query.clone(), Vec::new());
                watchers.insert(
                    request_id,
                    Watcher { connection_id, first_query, query, window_bytes, is_live: false, change_sets },
                );
            }
            if random.random_bool(0.3) {
                fixture.publish_update();
                continue;
            }
            for (connection_id, response) in fixture.run_step() {
                let (request_id, response, is_last) = match response {
                    ClientResponse::WatchPage { request_id, response } => (request_id, response, false),
                    ClientResponse::Read { request_id, result } => (request_id, result.unwrap(), true),
                    ClientResponse::WatchProgress { position, .. } => {
                        let live = watchers
                            .values_mut()
                            .filter(|watcher| watcher.is_live && watcher.connection_id == connection_id);
                        live.for_each(|watcher| watcher.query.advance_watch(position));
                        continue;
                    }
                    response => panic!("{response:?}"),
                };
                let mut watcher = watchers.remove(&request_id).unwrap();
                let (after, position) = (watcher.query.get_watch_position().unwrap(), response.position);
                let change_sets = get_change_sets(response);
                assert!(position >= after && change_sets.iter().all(|set| set.position > after), "seed {seed}");
                pushed_count += usize::from(watcher.is_live && !change_sets.is_empty());
                watcher.change_sets.extend(change_sets);
                watcher.query.advance_watch(position);
                watcher.is_live = !is_last;
                let reopen = || fixture.open_watch(connection_id, watcher.query.clone(), watcher.window_bytes);
                watchers.insert(is_last.then(reopen).unwrap_or(request_id), watcher);
            }
        }
        for watcher in watchers.values() {
            let expected = fixture.walk_log(&watcher.first_query, fixture.replica.state.get_position());
            assert!(watcher.change_sets == expected, "seed {seed}: {:?}", watcher.first_query);
        }
        assert!(pushed_count > 100 && fixture.sink.retry_count == 0, "seed {seed}: {pushed_count}");
    }
}

#[test]
fn watch_that_nobody_reads_gets_at_most_its_window_and_is_forgotten() {
    let mut fixture = Fixture::new(8);
    fixture.open_watch(ConnectionId(1), create_query("a", Position(2)), Some(500));
    let mut responses = fixture.run_step();
    for index in 0..100 {
        fixture.commit_batch([create_puts("a", [Key::from(index)], None)]);
        responses.extend(fixture.run_step());
    }
    let (mut byte_count, mut last_position) = (0, Position(0));
    for (_, response) in responses.iter().skip(1) {
        if let ClientResponse::WatchPage { response, .. } = response {
            byte_count += slotdb_format::codec::get_encoded_size(response);
            last_position = response.position;
        }
    }
    assert!((400..=500).contains(&byte_count) && fixture.hub.is_idle(), "{byte_count}");
    let Some((_, ClientResponse::Read { result: Ok(end), .. })) = responses.pop() else { panic!("{responses:?}") };
    assert_eq!((end.position, get_change_sets(end.clone())), (last_position, Vec::new()));
}

#[test]
fn idle_watches_get_no_message_and_no_deadline_and_end_with_their_connection() {
    let mut fixture = Fixture::new(8);
    for _ in 0..100 {
        fixture.open_watch(ConnectionId(1), create_query("a", Position(2)), Some(500));
    }
    assert_eq!(fixture.run_step().len(), 100);
    fixture.commit_batch([create_puts("b", [Key::from(1)], None)]);
    assert_eq!(fixture.run_step(), []);
    assert_eq!(fixture.hub.run_step(fixture.now, &mut fixture.sink), Instant::NEVER);
    fixture.publisher.requests.closed.push((ConnectionId(1), None));
    fixture.run_step();
    assert!(fixture.hub.is_idle());
}

#[test]
fn previous_rows_in_memory_are_pushed_without_a_job() {
    let mut fixture = Fixture::new(8);
    fixture.commit_batch([create_puts("a", [Key::from(1)], None)]);
    let watch =
        WatchQuery { include_previous: true, ..WatchQuery::new(vec![("a".into(), KeyRange::all())], Position(3)) };
    fixture.open_watch(ConnectionId(1), Query::Watch(watch), Some(500));
    fixture.run_step();
    fixture.commit_batch([create_puts("a", [1, 2].map(Key::from), None), create_puts("a", [Key::from(2)], None)]);
    let ClientResponse::WatchPage { response, .. } = fixture.run_step().remove(0).1 else {
        panic!("the watch has ended")
    };
    let changes = get_change_sets(response).into_iter().flat_map(|change_set| change_set.changes);
    let versions = Vec::from_iter(changes.map(|change| change.previous.map(|row| row.version.0)));
    assert_eq!((versions, fixture.sink.job_count), (vec![Some(3), None, Some(4)], 0));
}

#[test]
fn late_watch_does_not_delay_a_current_one() {
    let mut fixture = Fixture::new(8);
    for index in 0..200 {
        fixture.commit_batch([create_puts("b", [Key::from(index)], None)]);
    }
    fixture.open_watch(ConnectionId(1), create_query("a", fixture.replica.state.get_position()), Some(500));
    fixture.open_watch(ConnectionId(2), create_query("b", Position(2)), Some(1 << 20));
    fixture.run_step();
    assert_eq!(fixture.hub.measure_lag().0, 1);
    fixture.commit_batch([create_puts("a", [Key::from(1)], None)]);
    let responses = fixture.run_step();
    assert!(matches!(responses[..], [(ConnectionId(1), ClientResponse::WatchPage { .. }), (ConnectionId(1), _)]));
}

/// The responses to a live watch of `a` once `disturb` has run and the log has written a row of it.
fn list_changes_after(disturb: impl FnOnce(&mut Fixture)) -> Vec<TableChangeSet> {
    let mut fixture = Fixture::new(8);
    fixture.open_watch(ConnectionId(1), create_query("a", Position(2)), Some(500));
    fixture.run_step();
    fixture.commit_batch([create_puts("a", [Key::from(1)], None)]);
    disturb(&mut fixture);
    match fixture.run_step().remove(0).1 {
        ClientResponse::WatchPage { response, .. } => get_change_sets(response),
        ClientResponse::Read { result: Ok(response), .. } if response.position == Position(2) => {
            get_change_sets(response)
        }
        response => panic!("{response:?}"),
    }
}

#[test]
fn live_watch_ends_before_a_drop_and_before_batches_that_a_purge_may_have_erased() {
    assert_eq!(list_changes_after(|_| {}).len(), 1);
    assert_eq!(list_changes_after(|fixture| fixture.commit_batch([Operation::DropTable { name: "a".into() }])), []);
    assert_eq!(list_changes_after(|fixture| fixture.now = fixture.now + Duration::from_secs(5)), []);
}
