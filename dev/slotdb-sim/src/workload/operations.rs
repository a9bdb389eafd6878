//! Random operations on the workload's tables.

use slotdb_client::Request;
use slotdb_format::ids::Position;
use slotdb_format::model::{
    Check, Comparison, Condition, Consistency, Decimal, FieldFilter, FieldUpdate, Insert, Key, KeyPart, KeyRange,
    Mutation, MutationKind, Name, Operation, Query, Route, Row, ScanOutput, Selection, Transaction, Value, WatchQuery,
};
use slotdb_format::time::Timestamp;

use super::schema::{
    ACCOUNTS, BADGES, BOOKINGS, COUNTERS, LIVE_INDEXES, ORDERS, ROOM_CAPACITY, SEATS, create_live_indexes,
};
use super::{Continuation, Step};
use crate::environment::Random;
use crate::oracle::{encode_document, parse_document};

/// Few enough that inserts sometimes collide, and that updates and reads find rows.
const ORDER_COUNT: i64 = 150;
pub const IDEMPOTENCY_KEY_COUNT: u64 = 24;

pub fn draw_operation(last_position: Position, log_time: Timestamp, random: &mut Random) -> Step {
    let consistency = random.choose(&[
        Consistency::Strong,
        Consistency::Strong,
        Consistency::StrongSnapshot,
        Consistency::Local,
        Consistency::Local,
    ]);
    let request = match random.draw_index(100) {
        0..20 => create_order(
            random.draw_signed(0..=ORDER_COUNT),
            draw_cart(random),
            random.choose(&[Route::Auto, Route::Direct, Route::Direct, Route::Log]),
        ),
        20..32 => draw_hold(random),
        32..40 => draw_row_change(SEATS, draw_seat(random), random),
        40..44 => draw_row_change(ORDERS, random.draw_signed(0..=ORDER_COUNT).into(), random),
        44..48 => draw_increment(random),
        48..52 => draw_badge_change(random),
        52..59 => draw_idempotent_operation(random),
        59 => draw_administration(random),
        60..65 => {
            return Step::new(
                create_read(create_scan(ACCOUNTS, None, KeyRange::all()), consistency),
                Continuation::Transfer,
            );
        }
        65..70 => {
            let query = create_scan(
                BOOKINGS,
                random.choose(&[None, Some("room")]),
                KeyRange::prefix(random.draw_signed(0..=1)),
            );
            return Step::new(create_read(query, consistency), Continuation::BookRoom);
        }
        70..72 => {
            let (table, range) =
                random.choose(&[(SEATS, KeyRange::prefix(0)), (SEATS, KeyRange::all()), (ORDERS, KeyRange::all())]);
            let query = create_watch(table, range, draw_past_position(last_position, random));
            return Step::new(create_read(query, Consistency::Local), Continuation::Watch);
        }
        72..74 => {
            let time = log_time.add_offset_ms(random.draw_signed(-300..=600));
            let position = last_position + random.choose(&[0, 0, 5]);
            let consistency = random.choose(&[Consistency::AtPosition(position), Consistency::AtTime(time)]);
            create_read(Query::Conflicts { after: Position(0), limit: 100 }, consistency)
        }
        74..77 => {
            let consistency = match random.draw_bool(0.7) {
                true => Consistency::AtPosition(draw_past_position(last_position, random)),
                false => Consistency::AtTime(log_time.add_offset_ms(random.draw_signed(-2000..=0))),
            };
            let query = create_scan(random.choose(&[SEATS, ORDERS, BOOKINGS]), None, KeyRange::all());
            return Step::new(create_read(query, consistency), Continuation::Done);
        }
        77..83 => create_read(draw_query(random), Consistency::StrongPage),
        _ => return Step::new(create_read(draw_query(random), consistency), Continuation::ReadNextPage),
    };
    Step::new(request, Continuation::Done)
}

/// `after` also selects the kind of query. Most watch `table` together with a part of `SEATS`, which it may overlap.
pub fn create_watch(table: &str, range: KeyRange, after: Position) -> Query {
    if after.0.is_multiple_of(3) {
        return Query::Changes { table: table.into(), range, after };
    }
    let ranges = vec![(table.into(), range), (SEATS.into(), KeyRange::prefix(1))];
    Query::Watch(WatchQuery { include_previous: after.0 % 6 != 1, ..WatchQuery::new(ranges, after) })
}

fn draw_past_position(last_position: Position, random: &mut Random) -> Position {
    let max_distance = random.choose(&[0, 20, 150]);
    Position(last_position.0.saturating_sub(random.draw_integer(0..=max_distance)))
}

fn draw_query(random: &mut Random) -> Query {
    let first_order = random.draw_signed(0..=ORDER_COUNT);
    let (table, index, range) = match random.draw_index(10) {
        0..3 => {
            let keys = [
                (SEATS, draw_seat(random)),
                (COUNTERS, random.draw_signed(0..=1).into()),
                (ORDERS, first_order.into()),
            ];
            let keys = keys.into_iter().skip(random.draw_index(3)).map(|(table, key)| (table.into(), key));
            return Query::Get { keys: keys.collect() };
        }
        3 => return Query::Conflicts { after: Position(random.draw_integer(0..=200)), limit: 5 },
        4 | 5 => (SEATS, None, KeyRange::prefix(random.draw_signed(0..=1))),
        6 | 7 => (ORDERS, None, KeyRange::between(first_order, first_order + 40)),
        8 => (BADGES, Some("owner"), KeyRange::all()),
        _ => {
            let (table, path, _) = random.choose(&LIVE_INDEXES);
            (table, Some(path), KeyRange::prefix(Decimal::try_from(draw_cart(random)).expect("a cart is finite")))
        }
    };
    Query::Scan {
        table: table.into(),
        index: index.map(Name::from),
        range,
        is_reverse: random.draw_bool(0.3),
        limit: random.choose(&[3, 100, 100]),
        selection: create_selection(first_order),
    }
}

/// Half of all `variant` numbers select nothing. The others give each output with and without a filter.
fn create_selection(variant: i64) -> Option<std::sync::Arc<Selection>> {
    let output = match variant % 8 {
        0 => ScanOutput::Rows,
        1 => ScanOutput::Fields(vec![vec!["cart".to_owned()], vec!["paid".to_owned()]]),
        2 => ScanOutput::Fields(Vec::new()),
        3 => ScanOutput::Count,
        _ => return None,
    };
    let comparisons = [Comparison::Less, Comparison::GreaterOrEqual, Comparison::NotEqual];
    let filter =
        comparisons.get((variant / 8 % 4) as usize).map(|comparison| FieldFilter::new("cart", *comparison, "0.5"));
    Some(Selection { filters: Vec::from_iter(filter), output }.into())
}

fn draw_hold(random: &mut Random) -> Request {
    let (event, first_seat) = (random.draw_signed(0..=1), random.draw_signed(0..=7));
    let value = create_value([("cart", draw_cart(random)), ("paid", 0.0)]);
    let kind = MutationKind::Create { value, ttl_ms: Some(random.draw_integer(1..=1500)) };
    let seats = first_seat..=first_seat + random.draw_signed(0..=2);
    create_transaction(Vec::new(), seats.map(|seat| create_mutation(SEATS, (event, seat), kind.clone())).collect())
}

/// Extends, confirms, changes or releases a row, under a random condition.
fn draw_row_change(table: &str, key: Key, random: &mut Random) -> Request {
    let comparison = random.choose(&[
        Comparison::Equal,
        Comparison::NotEqual,
        Comparison::Less,
        Comparison::LessOrEqual,
        Comparison::Greater,
        Comparison::GreaterOrEqual,
    ]);
    let field = Condition::Field { path: "cart".to_owned(), comparison, operand: draw_cart(random).to_string().into() };
    let condition = random.choose(&[None, None, Some(Condition::Exists), Some(Condition::Absent), Some(field)]);
    let ttl_ms = random.draw_bool(0.8).then(|| random.draw_integer(1..=1500));
    let kinds = match random.draw_index(5) {
        0 => vec![MutationKind::SetExpiry { ttl_ms }],
        1 => vec![create_update("paid", 1.0), MutationKind::SetExpiry { ttl_ms: None }],
        2 => vec![create_update("cart", draw_cart(random))],
        3 => vec![MutationKind::Put { value: create_value([("cart", draw_cart(random)), ("paid", 0.0)]), ttl_ms }],
        _ => vec![MutationKind::Delete],
    };
    let check = condition.map(|condition| Check::Row { table: table.into(), key: key.clone(), condition });
    create_transaction(
        check.into_iter().collect(),
        kinds.into_iter().map(|kind| create_mutation(table, &key, kind)).collect(),
    )
}

fn draw_increment(random: &mut Random) -> Request {
    let mutation = create_increment(random.draw_signed(0..=1), random.draw_signed(-3..=4));
    create_transaction(Vec::new(), vec![mutation])
}

fn draw_badge_change(random: &mut Random) -> Request {
    let first_badge = random.draw_signed(0..=3);
    let mutations = (first_badge..=first_badge + random.draw_signed(0..=1)).map(|badge| {
        let ttl_ms = random.draw_bool(0.5).then(|| random.draw_integer(1..=800));
        let put =
            MutationKind::Put { value: create_value([("owner", random.draw_signed(-2..=2) as f64 / 2.0)]), ttl_ms };
        create_mutation(BADGES, badge, if random.draw_bool(0.8) { put } else { MutationKind::Delete })
    });
    create_transaction(Vec::new(), mutations.collect())
}

/// All clients share the keys. A key's payload is usually the same.
fn draw_idempotent_operation(random: &mut Random) -> Request {
    let number = random.draw_integer(1..=IDEMPOTENCY_KEY_COUNT) as i64;
    let key = format!("request-{number}");
    if random.draw_bool(0.15) {
        return create_write(Operation::ResolveKey(key));
    }
    let delta = if random.draw_bool(0.9) { number % 7 - 3 } else { 9 };
    let mutations = vec![create_increment(number % 2, delta)];
    create_write(Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key: Some(key) }))
}

fn draw_administration(random: &mut Random) -> Request {
    if random.draw_bool(0.8) {
        return random.choose(&create_live_indexes());
    }
    let [history_ms, idempotency_key_ms] =
        [600, 2000].map(|max_ms| random.draw_bool(0.5).then(|| random.draw_integer(1..=max_ms)));
    create_write(match (history_ms, idempotency_key_ms) {
        (None, None) => Operation::Purge { position: None },
        (None, Some(number)) if number % 2 == 0 => Operation::Purge { position: Some(Position(number % 200)) },
        _ => Operation::SetRetention { history_ms, idempotency_key_ms },
    })
}

/// Overwrites two balances with values computed from `accounts`, so a missed conflict changes the total.
pub fn create_transfer(mut accounts: Vec<Row>, random: &mut Random) -> Request {
    random.shuffle(&mut accounts);
    let amount = random.draw_signed(1..=30);
    let (checks, mutations) = (accounts.into_iter().zip([-amount, amount]))
        .map(|(row, delta)| {
            let update = create_update("balance", parse_document(&row.value)["balance"] + delta as f64);
            let check =
                Check::Row { table: ACCOUNTS.into(), key: row.key.clone(), condition: Condition::Version(row.version) };
            (check, create_mutation(ACCOUNTS, row.key, update))
        })
        .unzip();
    create_transaction(checks, mutations)
}

/// Concurrent bookings have different keys, so only the range check keeps the room within its capacity.
pub fn create_booking(
    index: Option<Name>,
    range: KeyRange,
    position: Position,
    bookings: &[Row],
    random: &mut Random,
) -> Request {
    let Ok([KeyPart::Integer(room)]) =
        Key::from_encoded(range.start.clone()).to_parts().as_deref().map(|parts| [parts[0].clone()])
    else {
        unreachable!("a room's range starts with its number");
    };
    let mutation = if bookings.len() < ROOM_CAPACITY {
        let ttl_ms = random.draw_bool(0.5).then(|| random.draw_integer(1..=800));
        let kind = MutationKind::Create { value: create_value([("room", room as f64)]), ttl_ms };
        create_mutation(BOOKINGS, (room, random.draw_signed(0..=20)), kind)
    } else {
        create_mutation(BOOKINGS, &bookings[0].key, MutationKind::Delete)
    };
    create_transaction(vec![Check::RangeUnchanged { table: BOOKINGS.into(), index, range, position }], vec![mutation])
}

pub fn create_order(order_id: i64, cart: impl Into<f64>, route: Route) -> Request {
    let insert = Insert {
        table: ORDERS.into(),
        table_id: None,
        key: order_id.into(),
        value: create_value([("cart", cart.into()), ("paid", 0.0)]),
    };
    Request::Write { operation: Operation::Insert(insert), route }
}

pub fn create_scan(table: &str, index: Option<&str>, range: KeyRange) -> Query {
    Query::Scan {
        table: table.into(),
        index: index.map(Name::from),
        range,
        is_reverse: false,
        limit: 1000,
        selection: None,
    }
}

pub fn create_read(query: Query, consistency: Consistency) -> Request {
    Request::Read { query, consistency, min_position: Position(0), unfolded: None }
}

pub fn create_write(operation: Operation) -> Request {
    Request::Write { operation, route: Route::Log }
}

pub fn create_transaction(checks: Vec<Check>, mutations: Vec<Mutation>) -> Request {
    create_write(Operation::Transaction(Transaction { checks, mutations, idempotency_key: None }))
}

pub fn create_mutation(table: &str, key: impl Into<Key>, kind: MutationKind) -> Mutation {
    Mutation { table: table.into(), key: key.into(), kind }
}

pub fn create_value<const N: usize>(fields: [(&str, f64); N]) -> Value {
    encode_document(&fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
}

pub fn create_increment(event: i64, delta: i64) -> Mutation {
    create_mutation(
        COUNTERS,
        event,
        MutationKind::Increment { path: "count".to_owned(), delta, floor: Some(0), ceiling: Some(10) },
    )
}

fn create_update(path: &str, value: f64) -> MutationKind {
    MutationKind::Update(vec![FieldUpdate { path: path.to_owned(), value: Some(value.to_string().into()) }])
}

pub fn draw_seat(random: &mut Random) -> Key {
    (random.draw_signed(0..=1), random.draw_signed(0..=9)).into()
}

fn draw_cart(random: &mut Random) -> f64 {
    random.draw_signed(-1..=2) as f64 / 2.0
}
