//! A valid history is built with the database's own evaluator. Each test then corrupts the history
//! or the log in one way and requires the matching violation.

mod national;

use std::time::Duration;

use slotdb_format::ids::{EpochId, IntentId, NodeId, Position, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{Entry, LogHead, Origin, SealedBatch, StoredValue};
use slotdb_format::model::{Intent, Key, KeyRange, Operation, Outcome, Submission, TableOptions};
use slotdb_format::time::Timestamp;
use slotdb_txn::{Checkpoint, KeyProbe, LoadedRecords, Sequencer, State};
use xxhash_rust::xxh3::xxh3_64;

use super::ViolationKind::{self, *};
use super::{CheckerArgs, check_history};
use crate::archive::{Archive, ArchiveRecord, ArchivedBatch};
use crate::history::{
    ClientInfo, Event, FaultRecord, FrameFileWriter, History, Page, ReadKind, ReadRecord, ReadResult, RowsDigest,
    Schedule, StorageCondition, Table, TableNames, Timing, UnixMicros, WatchRecord, Write, WriteRecord, WriteResult,
    write_history_file,
};
use crate::workload::{Hold, Order, Seats};

const EPOCH: EpochId = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
const ARGS: CheckerArgs = CheckerArgs {
    visibility_limit_ms: 1000,
    clock_tolerance_us: 100,
    allow_other_writers: false,
    require_success: false,
};
const OBSERVER: usize = 1;

// Indexes of the fixture's writes.
const ORDER: usize = 0;
const GRANTED_HOLD: usize = 1;
const REJECTED_HOLD: usize = 2;
const REPEATED_HOLD: usize = 3;
const EXPIRING_HOLD: usize = 4;
const LAST_WRITE: usize = 13;

#[derive(Default)]
struct Records {
    clients: Vec<ClientInfo>,
    writes: Vec<WriteRecord>,
    reads: Vec<ReadRecord>,
    watches: Vec<WatchRecord>,
    faults: Vec<FaultRecord>,
}

/// Write `index` runs in second `index` and is the only entry of its batch.
struct Fixture {
    history: Records,
    log: Vec<(Timestamp, Entry)>,
    args: CheckerArgs,
}

fn create_hold(cart_id: u64, first_seat: u32) -> Hold {
    Hold { cart_id, seats: Seats { event_id: 0, row: 0, first_seat, seat_count: 2 } }
}

fn create_timing(start_ms: u64) -> Timing {
    let started_at = UnixMicros(start_ms * 1000);
    Timing { scheduled_at: started_at, started_at, completed_at: started_at + Duration::from_millis(50) }
}

fn create_fault(start_ms: u64, end_ms: u64, storage: StorageCondition) -> FaultRecord {
    let (started_at, ended_at) = (UnixMicros(start_ms * 1000), UnixMicros(end_ms * 1000));
    FaultRecord { name: "test".to_owned(), started_at, ended_at, node_address: None, storage }
}

fn get_position(write_index: usize) -> Position {
    Position((Table::ALL.len() + write_index + 1) as u64)
}

impl Fixture {
    fn new() -> Self {
        let hold = |cart_id, first_seat, ttl_ms| Write::Hold {
            hold: create_hold(cart_id, first_seat),
            ttl_ms,
            has_idempotency_key: true,
        };
        let writes = [
            Write::Order(Order::new(7, 32)),
            hold(1, 0, None),
            hold(2, 1, None),
            hold(1, 0, None),
            hold(3, 10, Some(500)),
            hold(4, 10, Some(5_000)),
            Write::Renew { hold: create_hold(3, 10), ttl_ms: None },
            Write::Renew { hold: create_hold(4, 10), ttl_ms: Some(9_000) },
            Write::Release(create_hold(4, 10)),
            Write::Admit { delta: -1 },
            Write::Admit { delta: 3 },
            Write::OpenAccounts,
            Write::Transfer { accounts: [1, 0], amount: 30 },
            Write::SetBalances { accounts: [2, 3], versions: [get_position(11); 2], balances: [90, 110] },
        ];
        Self::from_writes(&writes, &[])
    }

    fn from_writes(writes: &[Write], indexes: &[Table]) -> Self {
        let names = TableNames::new("test");
        let schedule =
            Some(Schedule { measure_end: UnixMicros(60_000_000), end: UnixMicros(60_000_000), ..Default::default() });
        let client = ClientInfo {
            table_prefix: "test".to_owned(),
            schedule,
            order_index_count: indexes.len() as u8,
            ..Default::default()
        };
        let clients = vec![client.clone(), ClientInfo { is_observer: true, ..client }];
        let mut fixture = Self { history: Records { clients, ..Default::default() }, log: Vec::new(), args: ARGS };
        let mut state = State::new(Checkpoint::empty());
        for table in Table::ALL {
            let options = TableOptions { direct: table == Table::Orders && indexes.is_empty() };
            fixture.commit_operation(&mut state, Operation::CreateTable { name: names.get_name(table), options }, 0);
        }
        for &index in indexes {
            let (name, is_unique) = (index.get_index_name().unwrap(), index == Table::ReferenceIndex);
            let (table, paths) = (names.get_name(index), vec![name.to_owned()]);
            fixture.commit_operation(
                &mut state,
                Operation::CreateIndex { table, name: name.into(), paths, is_unique },
                0,
            );
        }
        for (index, &write) in writes.iter().enumerate() {
            let start_ms = index as u64 * 1000;
            let origin = fixture.commit_operation(&mut state, write.to_operation(&names), start_ms);
            let verdict = origin.to_verdict(Position(fixture.log.len() as u64));
            let result = match verdict.outcome {
                Outcome::Committed if write.is_insert() && indexes.is_empty() => WriteResult::Stored,
                Outcome::Committed => WriteResult::Committed(verdict.position),
                _ => WriteResult::Rejected(verdict.position),
            };
            let (timing, intent_id) = (create_timing(start_ms), Some(origin.intent_id));
            fixture.history.writes.push(WriteRecord {
                client_index: 0,
                timing,
                seen_position: Position(0),
                write,
                intent_id,
                result,
            });
        }
        fixture
    }

    fn commit_operation(&mut self, state: &mut State, operation: Operation, time_ms: u64) -> Origin {
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(self.log.len() as u64) };
        let submission =
            Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
        let (mut sequencer, mut loaded) = (Sequencer::new(state), LoadedRecords::default());
        while let Err(request) =
            sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, Timestamp(time_ms))
        {
            loaded = futures::executor::block_on(request.execute()).unwrap();
        }
        let (time, entries) = sequencer.take_batch().unwrap();
        let [entry] =
            Vec::from_iter(entries.iter().map(|entry| entry.to_entry().into_inline().unwrap())).try_into().unwrap();
        self.log.push((time, entry.clone()));
        state.apply_batch(&self.seal_log().last().unwrap().batch);
        entry.origin.unwrap()
    }

    fn seal_log(&self) -> Vec<SealedBatch> {
        let batches = self.log.iter().scan(LogHead::default(), |head, (time, entry)| {
            let batch = SealedBatch::seal(EPOCH, *head, *time, vec![entry.clone()]);
            *head = batch.get_head();
            Some(batch)
        });
        batches.collect()
    }

    fn get_entry(&mut self, write_index: usize) -> &mut Entry {
        &mut self.log[get_position(write_index).0 as usize - 1].1
    }

    fn append_entry(&mut self, entry: Entry) {
        self.log.push((self.log.last().unwrap().0, entry));
    }

    /// An empty page of the seats table, which is right only before the first hold.
    fn add_page(&mut self, client_index: usize, start_ms: u64, position: Position, is_strong: bool) -> &mut Page {
        let (range, digest) = (KeyRange::all(), RowsDigest::default());
        let page =
            Page { table: Table::Seats, range, is_strong, position, digest, is_sorted: true, balance_total: None };
        let ReadResult::Page(page) = self.add_read(client_index, start_ms, ReadResult::Page(page)) else {
            unreachable!()
        };
        page
    }

    fn add_read(&mut self, client_index: usize, start_ms: u64, result: ReadResult) -> &mut ReadResult {
        &mut self
            .history
            .reads
            .push_mut(ReadRecord {
                client_index,
                timing: create_timing(start_ms),
                seen_position: Position(0),
                kind: ReadKind::Probe,
                result,
            })
            .result
    }

    fn check_batches(&self, batches: &[SealedBatch]) -> super::CheckResult {
        let (temporary_directory, Records { clients, writes, reads, watches, faults }) =
            (tempfile::tempdir().unwrap(), &self.history);
        let directory = temporary_directory.path();
        for (index, info) in clients.iter().enumerate() {
            let writes = writes.iter().filter(|record| record.client_index == index).cloned().map(Event::Write);
            let reads = reads.iter().filter(|record| record.client_index == index).cloned().map(Event::Read);
            let faults = faults.iter().filter(|_| index == 0).cloned().map(Event::Fault);
            let watches = watches.iter().filter(|_| index == 0).cloned().map(Event::Watch);
            write_history_file(
                directory,
                &index.to_string(),
                info.clone(),
                writes.chain(reads).chain(watches).chain(faults).collect(),
            )
            .unwrap();
        }
        let archive = Archive(vec![directory.join("log")]);
        let mut file = FrameFileWriter::create(&archive.0[0]).unwrap();
        batches.iter().for_each(|batch| file.append(&ArchiveRecord::Batch(ArchivedBatch::new(&batch.into()))).unwrap());
        file.finish().unwrap();
        check_history(&History::load(&[directory.to_owned()]).unwrap(), &archive, self.args, directory).unwrap()
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], corrupt: impl FnOnce(&mut Fixture)) {
    assert_violations_in(Fixture::new(), expected, corrupt);
}

#[track_caller]
fn assert_violations_in(mut fixture: Fixture, expected: &[ViolationKind], corrupt: impl FnOnce(&mut Fixture)) {
    corrupt(&mut fixture);
    let violations = fixture.check_batches(&fixture.seal_log()).violations;
    assert_eq!(violations.counts.keys().copied().collect::<Vec<_>>(), expected, "{:#?}", violations.examples);
}

#[test]
fn the_model_agrees_with_the_database() {
    assert_violations(&[], |fixture| {
        let rejected = fixture.history.writes.iter().map(|record| matches!(record.result, WriteResult::Rejected(_)));
        let indexes: Vec<usize> =
            rejected.enumerate().filter_map(|(index, is_rejected)| is_rejected.then_some(index)).collect();
        assert_eq!(indexes, [REJECTED_HOLD, 6, 9]);
    });
}

#[test]
fn an_acknowledged_write_must_be_logged() {
    assert_violations(&[LostWrite], |fixture| drop(fixture.log.pop()));
    assert_violations(&[LostWrite], |fixture| *fixture.get_entry(ORDER) = Entry { origin: None, effects: Vec::new() });
}

#[test]
fn an_unknown_outcome_may_be_logged_or_not() {
    assert_violations(&[], |fixture| fixture.history.writes[GRANTED_HOLD].result = WriteResult::Unknown);
    assert_violations(&[], |fixture| {
        fixture.history.writes[LAST_WRITE].result = WriteResult::Unknown;
        fixture.log.pop();
    });
}

#[test]
fn an_intent_is_logged_once() {
    assert_violations(&[DuplicateWrite], |fixture| {
        let entry = fixture.get_entry(ORDER).clone();
        fixture.append_entry(entry);
    });
}

#[test]
fn an_idempotency_key_takes_effect_once() {
    assert_violations(&[DuplicateWrite], |fixture| {
        fixture.get_entry(REPEATED_HOLD).effects = fixture.get_entry(GRANTED_HOLD).effects.clone();
    });
    assert_violations(&[DuplicateWrite], |fixture| {
        fixture.get_entry(REPEATED_HOLD).origin.as_mut().unwrap().first_position = None;
        fixture.history.writes[REPEATED_HOLD].result = WriteResult::Committed(get_position(REPEATED_HOLD));
    });
}

#[test]
fn the_log_has_no_refused_or_unsent_write() {
    assert_violations(&[UnexpectedWrite], |fixture| fixture.history.writes[ORDER].result = WriteResult::Refused);
    assert_violations(&[UnexpectedWrite], |fixture| fixture.history.writes.truncate(LAST_WRITE));
    assert_violations(&[], |fixture| {
        fixture.history.writes.truncate(LAST_WRITE);
        fixture.args.allow_other_writers = true;
    });
}

#[test]
fn the_leader_may_not_reclaim_a_live_row() {
    assert_violations(&[UnexpectedWrite], |fixture| {
        let mut effects = fixture.get_entry(GRANTED_HOLD).effects.clone();
        effects.iter_mut().for_each(|effect| effect.value = None);
        fixture.append_entry(Entry { origin: None, effects });
    });
}

#[test]
fn a_reported_verdict_equals_the_logged_one() {
    for result in [WriteResult::Rejected(get_position(LAST_WRITE)), WriteResult::Committed(Position(1))] {
        assert_violations(&[VerdictMismatch], |fixture| fixture.history.writes[LAST_WRITE].result = result);
    }
}

#[test]
fn a_seat_is_sold_once() {
    assert_violations(&[WrongDecision, DoubleBooking], |fixture| {
        fixture.get_entry(REJECTED_HOLD).origin.as_mut().unwrap().outcome = Outcome::Committed.into();
        fixture.history.writes[REJECTED_HOLD].result = WriteResult::Committed(get_position(REJECTED_HOLD));
    });
}

#[test]
fn a_seat_is_not_granted_before_its_hold_expires() {
    assert_violations(&[WrongDecision], |fixture| {
        let index = get_position(EXPIRING_HOLD).0 as usize;
        fixture.log[index].0 = Timestamp(fixture.log[index - 1].0.0 + 499);
    });
}

#[test]
fn logged_effects_are_complete_and_intact() {
    assert_violations(&[WrongDecision], |fixture| drop(fixture.get_entry(LAST_WRITE).effects.pop()));
    assert_violations(&[WrongDecision], |fixture| {
        fixture.get_entry(ORDER).effects[0].value =
            Some(StoredValue::Live { value: vec![0; 32].into(), expires_at: None });
    });
}

#[test]
fn a_read_equals_the_log_at_its_position() {
    let add_page = |fixture: &mut Fixture, version: Position, position: Position| {
        let value_hash = xxh3_64(br#"{"cart":"1"}"#);
        let digests =
            [0_u32, 1].map(|seat| RowsDigest::from_row(Key::from((0, 0, seat)).as_bytes(), value_hash, version, None));
        fixture.add_page(0, 20_000, position, true).digest = digests.into_iter().sum();
    };
    assert_violations(&[], |fixture| add_page(fixture, get_position(GRANTED_HOLD), get_position(LAST_WRITE)));
    assert_violations(&[WrongRead], |fixture| add_page(fixture, get_position(ORDER), get_position(LAST_WRITE)));
    assert_violations(&[WrongRead], |fixture| {
        add_page(fixture, get_position(GRANTED_HOLD), get_position(LAST_WRITE).next())
    });
}

#[test]
fn only_a_local_read_of_another_client_may_be_stale() {
    for (client_index, is_strong, expected) in
        [(OBSERVER, false, &[][..]), (OBSERVER, true, &[OrderViolation]), (0, false, &[OrderViolation])]
    {
        assert_violations(expected, |fixture| {
            _ = fixture.add_page(client_index, 1_100, get_position(ORDER), is_strong)
        });
    }
}

#[test]
fn a_write_is_ordered_after_completed_ones() {
    assert_violations(&[OrderViolation], |fixture| {
        fixture.history.writes[REJECTED_HOLD].timing = create_timing(30_000)
    });
}

#[test]
fn a_client_reads_its_own_order() {
    assert_violations(&[OwnWriteMissing], |fixture| {
        fixture.add_read(0, 100, ReadResult::OwnOrder { order_id: 7, is_intact: false });
    });
}

#[test]
fn an_order_is_visible_within_the_limit_unless_storage_fails() {
    let add_miss = |fixture: &mut Fixture, start_ms| _ = fixture.add_page(OBSERVER, start_ms, Position(1), false);
    assert_violations(&[], |fixture| add_miss(fixture, 1_000));
    assert_violations(&[LateVisibility], |fixture| add_miss(fixture, 1_100));
    for (start_ms, expected) in [(1_400, &[][..]), (1_600, &[LateVisibility])] {
        assert_violations(expected, |fixture| {
            add_miss(fixture, start_ms);
            fixture.history.faults.push(create_fault(100, 500, StorageCondition::Degraded));
        });
    }
}

#[test]
fn the_visibility_delay_ends_with_the_first_read_that_has_the_order() {
    let mut fixture = Fixture::new();
    for (start_ms, position) in [(60, Position(1)), (120, get_position(ORDER)), (180, get_position(ORDER))] {
        fixture.add_page(OBSERVER, start_ms, position, false);
    }
    let summary = fixture.check_batches(&fixture.seal_log()).visibility_delays.summarize();
    assert_eq!((summary.count, summary.max_ms), (1, 120.0));
}

#[test]
fn nothing_sent_in_an_outage_is_acknowledged_in_it() {
    for (start_ms, expected) in [(990, &[AcknowledgedInOutage][..]), (1_010, &[])] {
        let storage = StorageCondition::Unreachable(UnixMicros(start_ms * 1000), UnixMicros(1_500_000));
        assert_violations(expected, |fixture| fixture.history.faults.push(create_fault(start_ms, 1_500, storage)));
    }
}

#[test]
fn the_log_is_one_chain() {
    let mut fixture = Fixture::new();
    let mut batches = fixture.seal_log();
    fixture.log[0].1.origin = None;
    batches[0] = fixture.seal_log().remove(0);
    assert_eq!(fixture.check_batches(&batches).violations.counts, [(BrokenLog, 1)].into());
}

#[test]
fn accounts_keep_their_total() {
    assert_violations(&[WrongTotal], |fixture| fixture.add_page(0, 0, Position(0), true).balance_total = Some(19_999));
}

#[test]
fn a_failed_request_is_a_violation_on_request() {
    assert_violations(&[FailedRequest], |fixture| {
        fixture.args.require_success = true;
        fixture.history.writes[ORDER].result = WriteResult::Unknown;
    });
}

#[test]
fn a_page_of_orders_has_exactly_the_logged_ones_of_its_range_and_position() {
    let order = Order::new(7, 32);
    let row =
        RowsDigest::from_row(order.get_key().as_bytes(), xxh3_64(&order.generate_body()), get_position(ORDER), None);
    let before_order = KeyRange { end: order.get_key().as_bytes().clone(), ..KeyRange::all() };
    let from_order = KeyRange { start: before_order.end.clone(), ..KeyRange::all() };
    let cases = [
        (&from_order, get_position(ORDER), true),
        (&from_order, Position(1), false),
        (&before_order, get_position(ORDER), false),
    ];
    for (range, position, has_order) in cases {
        for is_returned in [true, false] {
            assert_violations(if is_returned == has_order { &[] } else { &[WrongRead] }, |fixture| {
                let digest = if is_returned { row } else { RowsDigest::default() };
                let page = fixture.add_page(0, 0, position, false);
                *page = Page { table: Table::Orders, range: range.clone(), digest, ..page.clone() };
            });
        }
    }
}

#[test]
fn a_page_is_sorted() {
    assert_violations(&[WrongRead], |fixture| fixture.add_page(0, 0, Position(0), true).is_sorted = false);
}

#[test]
fn records_may_complete_in_any_order() {
    assert_violations(&[], |fixture| fixture.history.writes.reverse());
}

#[test]
fn an_order_without_an_intent_id_is_found_by_its_key() {
    assert_violations(&[], |fixture| fixture.history.writes[ORDER].intent_id = None);
    assert_violations(&[LostWrite], |fixture| {
        fixture.history.writes[ORDER].intent_id = None;
        *fixture.get_entry(ORDER) = Entry { origin: None, effects: Vec::new() };
    });
}

#[test]
fn the_leader_may_not_delete_an_order() {
    assert_violations(&[UnexpectedWrite], |fixture| {
        let mut effects = fixture.get_entry(ORDER).effects.clone();
        effects[0].value = None;
        fixture.append_entry(Entry { origin: None, effects });
    });
}
