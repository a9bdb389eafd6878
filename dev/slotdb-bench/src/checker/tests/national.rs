//! Indexes, the idempotency keys of orders, confirmations and watches.

use slotdb_txn::keyspace::FIRST_USER_KEYSPACE;

use super::*;
use crate::history::Delivery;
use crate::workload::OrderFormat;

const FORMAT: OrderFormat = OrderFormat { fixed_bytes: Some(400), is_json: true, has_idempotency_key: true };
const PROBED: Order = Order { id: (1 << 100) + 1024, body_bytes: 400, is_json: true, has_idempotency_key: true };
const UNPROBED: Order = Order { id: (2 << 100) + 1, ..PROBED };
const CONFIRMED: Order = Order { id: (3 << 100) + 1, ..PROBED };

// Indexes of the fixture's writes.
const PROBED_ORDER: usize = 0;
const UNPROBED_ORDER: usize = 1;
const REPEATED_ORDER: usize = 2;
const DUPLICATE_ORDER: usize = 3;
const HOLD: usize = 4;
const CONFIRMATION: usize = 5;
const FOREIGN_CONFIRMATION: usize = 6;
const SECOND_HOLD: usize = 7;
const STORED_ORDERS: usize = 8;

fn create_fixture() -> Fixture {
    let hold = |cart_id, first_seat| Write::Hold {
        hold: create_hold(cart_id, first_seat),
        ttl_ms: Some(9_000),
        has_idempotency_key: true,
    };
    let writes = [
        Write::Order(PROBED),
        Write::Order(UNPROBED),
        Write::Order(PROBED),
        Write::Order(PROBED.create_duplicate()),
        hold(1, 0),
        Write::Confirm { hold: create_hold(1, 0), order: CONFIRMED },
        Write::Confirm { hold: create_hold(2, 0), order: Order { id: (4 << 100) + 1, ..PROBED } },
        hold(3, 10),
        Write::StoredOrders { format: FORMAT, first_index: 0, count: 3 },
    ];
    Fixture::from_writes(&writes, &Table::INDEXES)
}

fn locate_write(write_index: usize) -> Position {
    get_position(Table::INDEXES.len() + write_index)
}

fn get_entry(fixture: &mut Fixture, write_index: usize) -> &mut Entry {
    fixture.get_entry(Table::INDEXES.len() + write_index)
}

/// Makes the log and the client agree that the write was committed at its own position.
fn force_commit(fixture: &mut Fixture, write_index: usize) {
    let origin = get_entry(fixture, write_index).origin.as_mut().unwrap();
    (origin.outcome, origin.first_position) = (Outcome::Committed.into(), None);
    fixture.history.writes[write_index].result = WriteResult::Committed(locate_write(write_index));
}

/// Removes the effects on the table or index that the entry at `creation_position` created.
fn remove_effects(fixture: &mut Fixture, write_index: usize, creation_position: u64) {
    get_entry(fixture, write_index)
        .effects
        .retain(|effect| effect.key.keyspace != FIRST_USER_KEYSPACE + creation_position);
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], corrupt: impl FnOnce(&mut Fixture)) {
    assert_violations_in(create_fixture(), expected, corrupt);
}

#[test]
fn the_model_agrees_with_the_database() {
    assert_violations(&[], |fixture| {
        let get_result = |write_index: usize| fixture.history.writes[write_index].result;
        assert_eq!(get_result(REPEATED_ORDER), WriteResult::Committed(locate_write(PROBED_ORDER)));
        assert_eq!(get_result(CONFIRMATION), WriteResult::Committed(locate_write(CONFIRMATION)));
        for write_index in [DUPLICATE_ORDER, FOREIGN_CONFIRMATION] {
            assert_eq!(get_result(write_index), WriteResult::Rejected(locate_write(write_index)));
        }
    });
}

#[test]
fn every_order_has_an_entry_in_each_index() {
    for write_index in [PROBED_ORDER, UNPROBED_ORDER, CONFIRMATION, STORED_ORDERS] {
        for index_position in [5, 6] {
            assert_violations(&[WrongDecision], |fixture| remove_effects(fixture, write_index, index_position));
        }
    }
}

#[test]
fn the_unique_index_rejects_a_second_order_with_the_same_reference() {
    assert_violations(&[WrongDecision], |fixture| {
        let mut alone = Fixture::from_writes(&[Write::Order(PROBED.create_duplicate())], &Table::INDEXES);
        get_entry(fixture, DUPLICATE_ORDER).effects = get_entry(&mut alone, 0).effects.clone();
        force_commit(fixture, DUPLICATE_ORDER);
    });
}

#[test]
fn a_page_of_an_index_has_exactly_the_orders_of_its_range() {
    for (order, write_index) in [(PROBED, PROBED_ORDER), (UNPROBED, UNPROBED_ORDER), (CONFIRMED, CONFIRMATION)] {
        let (value_hash, position) = (xxh3_64(&order.generate_body()), locate_write(write_index));
        let row = RowsDigest::from_row(order.get_key().as_bytes(), value_hash, position, None);
        let ranges = [KeyRange::prefix(order.get_customer_id()), KeyRange::prefix(order.format_reference())];
        for (table, range) in Table::INDEXES.into_iter().zip(ranges) {
            for (digest, expected) in [(row, &[][..]), (RowsDigest::default(), &[WrongRead])] {
                assert_violations(expected, |fixture| {
                    let page = fixture.add_page(0, 20_000, locate_write(STORED_ORDERS), false);
                    *page = Page { table, range: range.clone(), digest, ..page.clone() };
                });
            }
        }
    }
}

#[test]
fn the_idempotency_key_of_an_order_gives_its_first_verdict() {
    assert_violations(&[DuplicateWrite], |fixture| force_commit(fixture, REPEATED_ORDER));
    assert_violations(&[WrongDecision], |fixture| {
        get_entry(fixture, UNPROBED_ORDER).origin.as_mut().unwrap().first_position = Some(locate_write(PROBED_ORDER));
        fixture.history.writes[UNPROBED_ORDER].result = WriteResult::Committed(locate_write(PROBED_ORDER));
    });
}

#[test]
fn a_confirmation_writes_both_its_seats_and_its_order() {
    for table_position in [1, 2] {
        assert_violations(&[WrongDecision], |fixture| remove_effects(fixture, CONFIRMATION, table_position));
    }
}

#[test]
fn only_the_cart_that_holds_the_seats_confirms_them() {
    assert_violations(&[WrongDecision, DoubleBooking], |fixture| force_commit(fixture, FOREIGN_CONFIRMATION));
}

/// A correct watch of the whole log. Each delivery is 7 ms after its verdict.
fn add_watch(fixture: &mut Fixture) -> &mut WatchRecord {
    let changes = [(HOLD, 1, 0, Some(13_000)), (CONFIRMATION, 1, 0, None), (SECOND_HOLD, 3, 10, Some(16_000))];
    let deliveries = changes.map(|(write_index, cart_id, first_seat, expires_at_ms)| {
        let content = Some((xxh3_64(format!(r#"{{"cart":"{cart_id}"}}"#).as_bytes()), expires_at_ms.map(Timestamp)));
        let hold = create_hold(cart_id, first_seat);
        let digest = hold.iter_keys().map(|key| RowsDigest::from_change(key.as_bytes(), content)).sum();
        let received_at = fixture.history.writes[write_index].timing.completed_at + Duration::from_millis(7);
        Delivery { position: locate_write(write_index), digest, received_at }
    });
    let (end, closed_at) = (locate_write(STORED_ORDERS), Some(UnixMicros(9_050_000)));
    fixture.history.watches.push_mut(WatchRecord {
        end,
        deliveries: deliveries.into(),
        closed_at,
        ..Default::default()
    })
}

#[test]
fn a_watch_delivers_each_change_of_its_section_once_and_in_order() {
    assert_violations(&[], |fixture| _ = add_watch(fixture));
    let corruptions: [fn(&mut WatchRecord); 8] = [
        |watch| _ = watch.deliveries.remove(1),
        |watch| _ = watch.deliveries.pop(),
        |watch| watch.deliveries.insert(1, watch.deliveries[0]),
        |watch| watch.deliveries.swap(0, 1),
        |watch| watch.deliveries[1].digest = watch.deliveries[0].digest,
        |watch| watch.event_id = 1,
        |watch| watch.after = locate_write(HOLD),
        |watch| watch.end = watch.end.next(),
    ];
    for corrupt in corruptions {
        assert_violations(&[WrongWatch], |fixture| corrupt(add_watch(fixture)));
    }
}

#[test]
fn a_hold_that_a_watch_never_reached_counts_until_the_watch_was_closed() {
    let mut fixture = create_fixture();
    let watch = add_watch(&mut fixture);
    watch.deliveries.pop();
    watch.end = locate_write(CONFIRMATION);
    let result = fixture.check_batches(&fixture.seal_log());
    let summary = result.watches.delays.summarize();
    assert_eq!(result.violations.get_total_count(), 0);
    assert_eq!((summary.count, summary.p50_ms, summary.max_ms, result.watches.undelivered_count), (2, 7.0, 2_000.0, 1));
}
