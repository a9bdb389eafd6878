//! Random allocations of seats from a pool that changes, range deletions, and other uses of the idempotency keys.

use slotdb_client::Request;
use slotdb_format::model::{
    Allocation, Consistency, Key, KeyRange, Mutation, MutationKind, Operation, Query, RangeDeletion, TableOptions,
    Transaction,
};

use super::operations::{
    IDEMPOTENCY_KEY_COUNT, create_increment, create_mutation, create_read, create_transaction, create_value,
    create_write, draw_seat,
};
use super::schema::{BADGES, ORDERS, SEATS};
use super::{Continuation, Step};
use crate::environment::Random;

/// The pool of `SEATS`: `(event, seat)` to `{}`.
const VENUE: &str = "venue";

/// Idempotent, so every client runs it. Seat 6 is an aisle.
pub fn create_venue() -> [Request; 2] {
    let seats = (0..=1).flat_map(|event| (0..16).filter(|seat| *seat != 6).map(move |seat| (event, seat)));
    let mutations =
        seats.map(|key| create_mutation(VENUE, key, MutationKind::Put { value: create_value([]), ttl_ms: None }));
    let table = Operation::CreateTable { name: VENUE.into(), options: TableOptions::default() };
    [create_write(table), create_transaction(Vec::new(), mutations.collect())]
}

pub fn draw_allocation_operation(random: &mut Random) -> Step {
    let number = random.draw_integer(1..=2 * IDEMPOTENCY_KEY_COUNT);
    let idempotency_key = format!("request-{number}");
    let create_keyed =
        |mutations| Transaction { checks: Vec::new(), mutations, idempotency_key: Some(idempotency_key.clone()) };
    let request = match random.draw_index(10) {
        0..2 => {
            let consistency = random.choose(&[Consistency::Strong, Consistency::StrongSnapshot, Consistency::Local]);
            return Step::new(
                create_read(Query::KeyVerdict { idempotency_key }, consistency),
                Continuation::ReadResults,
            );
        }
        2 => create_write(Operation::Attempt(create_keyed(draw_mutations(random)))),
        3 => {
            let allocation =
                Allocation::new(VENUE, number as u32 % 3 + 1, create_value([("cart", 0.0), ("paid", 0.0)]));
            let mutations = vec![create_allocation(Allocation { ttl_ms: Some(300), ..allocation })];
            create_write(Operation::Transaction(create_keyed(mutations)))
        }
        _ => create_transaction(Vec::new(), draw_mutations(random)),
    };
    Step::new(request, Continuation::Done)
}

fn draw_mutations(random: &mut Random) -> Vec<Mutation> {
    let draw_mutation = |random: &mut Random| match random.draw_index(14) {
        0..3 => create_mutation(SEATS, draw_seat(random), MutationKind::Delete),
        3 => create_mutation(VENUE, draw_seat(random), MutationKind::Delete),
        4 | 5 => {
            let ttl_ms = random.draw_bool(0.2).then(|| random.draw_integer(1..=800));
            create_mutation(VENUE, draw_seat(random), MutationKind::Put { value: create_value([]), ttl_ms })
        }
        6 => create_increment(random.draw_signed(0..=1), random.draw_signed(-3..=3)),
        7 | 8 => draw_range_deletion(random),
        _ => create_allocation(Allocation {
            pool: VENUE.into(),
            ranges: (0..=random.draw_index(3)).map(|_| draw_range(random)).collect(),
            count: random.draw_integer(1..=3) as u32,
            is_adjacent: random.draw_bool(0.5),
            value: create_value([("cart", 1.0), ("paid", 0.0)]),
            ttl_ms: random.draw_bool(0.95).then(|| random.draw_integer(1..=600)),
        }),
    };
    (0..random.choose(&[1, 1, 2, 4])).map(|_| draw_mutation(random)).collect()
}

/// `ORDERS` is direct, and `BADGES` has a unique index.
fn draw_range_deletion(random: &mut Random) -> Mutation {
    let first_order = random.draw_signed(0..=140);
    let (table, range) = match random.draw_index(8) {
        0..4 => (SEATS, draw_range(random)),
        4 => (VENUE, KeyRange::prefix(draw_seat(random))),
        5 => (BADGES, KeyRange::between(random.draw_signed(0..=2), 4)),
        _ => (ORDERS, KeyRange::between(first_order, first_order + 15)),
    };
    let limit = random.draw_bool(0.5).then(|| random.draw_integer(1..=3) as u32);
    create_mutation(table, Key::default(), MutationKind::DeleteRange(Box::new(RangeDeletion { range, limit })))
}

fn draw_range(random: &mut Random) -> KeyRange {
    match random.draw_index(4) {
        0 => KeyRange::all(),
        1 => KeyRange::prefix(random.draw_signed(0..=1)),
        _ => KeyRange::between(draw_seat(random), (random.draw_signed(0..=1), random.draw_signed(5..=16))),
    }
}

fn create_allocation(allocation: Allocation) -> Mutation {
    create_mutation(SEATS, Key::default(), MutationKind::Allocate(Box::new(allocation)))
}
