//! Generators of the steps of a random history. Few keys and values make collisions frequent.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::{option, sample};
use slotdb_format::ids::Position;
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;

use crate::harness::{create_index, create_json};

#[derive(Clone, Debug)]
pub enum Step {
    /// Positions in checks are offsets back from the committed position, and expiries are offsets from 10 ms ago.
    Submit {
        writer: u128,
        skipped_count: u64,
        unsettled_count: u64,
        operation: Operation,
    },
    /// Sends an earlier intent again, under its own id or under a new one.
    Repeat {
        intent: sample::Index,
        has_new_id: bool,
    },
    /// Submits an id that was skipped or used earlier.
    SubmitOldId {
        writer: u128,
        offset: u64,
        operation: Operation,
    },
    CloseBatch,
    CommitBatch,
    CommitAll,
    SealLayer {
        is_leader: bool,
    },
    WriteCheckpoint {
        is_leader: bool,
    },
    InstallCheckpoint,
    AdvanceTime {
        duration_ms: u64,
    },
    RunBackgroundWork,
    ReplaceLeader,
    HoldSnapshot {
        offset: u64,
    },
    Read {
        query: Query,
        unfolded: Vec<Insert>,
    },
}

pub fn generate_step() -> impl Strategy<Value = Step> {
    let submit = (1..4u128, 0..2u64, 0..12u64, generate_operation()).prop_map(
        |(writer, skipped_count, unsettled_count, operation)| Step::Submit {
            writer,
            skipped_count,
            unsettled_count,
            operation,
        },
    );
    prop_oneof![
        30 => submit,
        6 => any::<(sample::Index, bool)>().prop_map(|(intent, has_new_id)| Step::Repeat { intent, has_new_id }),
        4 => (1..4u128, 0..8u64, generate_operation())
            .prop_map(|(writer, offset, operation)| Step::SubmitOldId { writer, offset, operation }),
        8 => Just(Step::CloseBatch),
        6 => Just(Step::CommitBatch),
        6 => Just(Step::CommitAll),
        8 => any::<bool>().prop_map(|is_leader| Step::SealLayer { is_leader }),
        6 => any::<bool>().prop_map(|is_leader| Step::WriteCheckpoint { is_leader }),
        4 => Just(Step::InstallCheckpoint),
        8 => prop_oneof![10 => 1..20u64, 1 => Just(40_000)].prop_map(|duration_ms| Step::AdvanceTime { duration_ms }),
        4 => Just(Step::RunBackgroundWork),
        1 => Just(Step::ReplaceLeader),
        2 => (0..6u64).prop_map(|offset| Step::HoldSnapshot { offset }),
        14 => (generate_query(), vec(generate_insert(), 0..3)).prop_map(|(query, unfolded)| Step::Read { query, unfolded }),
    ]
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let generate_idempotency_key = || (0..6u8).prop_map(|number| number.to_string());
    let transaction = (
        option::weighted(0.3, generate_range_check()),
        option::weighted(0.3, generate_row_check()),
        prop_oneof![20 => vec(generate_mutation(), 0..4), 1 => vec(generate_mutation(), 17..20)],
        option::weighted(0.15, generate_idempotency_key()),
    );
    prop_oneof![
        30 => transaction.prop_map(|(range_check, row_check, mutations, idempotency_key)| {
            let checks = range_check.into_iter().chain(row_check).collect();
            Operation::Transaction(Transaction { checks, mutations, idempotency_key })
        }),
        8 => generate_insert().prop_map(Operation::Insert),
        1 => generate_table().prop_map(|table| create_index(&table, "n", false)),
        1 => Just(Operation::Abort),
        1 => generate_idempotency_key().prop_map(Operation::ResolveKey),
    ]
}

fn generate_range_check() -> impl Strategy<Value = Check> {
    (generate_table(), any::<bool>(), generate_range(), 0..4u64).prop_map(|(table, is_index, range, offset)| {
        let index = (is_index && &*table == "seats").then(|| "u".into());
        Check::RangeUnchanged { table, index, range, position: Position(offset) }
    })
}

fn generate_row_check() -> impl Strategy<Value = Check> {
    let condition = prop_oneof![
        Just(Condition::Absent),
        Just(Condition::Exists),
        (0..8u64).prop_map(|offset| Condition::Version(Position(offset))),
        Just(Condition::Field { path: "u".into(), comparison: Comparison::Less, operand: "1.5".into() }),
    ];
    (generate_table(), generate_key(), condition).prop_map(|(table, key, condition)| Check::Row {
        table,
        key,
        condition,
    })
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let generate_ttl_ms = || option::of(1..40u64);
    let kind = prop_oneof![
        2 => (generate_value(), generate_ttl_ms()).prop_map(|(value, ttl_ms)| MutationKind::Create { value, ttl_ms }),
        6 => (generate_value(), generate_ttl_ms()).prop_map(|(value, ttl_ms)| MutationKind::Put { value, ttl_ms }),
        1 => (generate_value(), 0..40u64).prop_map(|(value, offset)| MutationKind::CreateUntil { value, expires_at: Timestamp(offset) }),
        3 => Just(MutationKind::Delete),
        1 => option::of(generate_number_text()).prop_map(|number| {
            MutationKind::Update(vec![FieldUpdate { path: "u".into(), value: number.map(Into::into) }])
        }),
        2 => (-1..3i64).prop_map(|delta| MutationKind::Increment { path: "n".into(), delta, floor: Some(0), ceiling: Some(3) }),
        1 => generate_ttl_ms().prop_map(|ttl_ms| MutationKind::SetExpiry { ttl_ms }),
        1 => generate_value().prop_map(|value| MutationKind::Replace { value }),
    ];
    let range_deletion = (generate_range(), option::of(1..4u32)).prop_map(|(range, limit)| {
        (Key::default(), MutationKind::DeleteRange(Box::new(RangeDeletion { range, limit })))
    });
    (generate_table(), prop_oneof![15 => (generate_key(), kind), 1 => range_deletion])
        .prop_map(|(table, (key, kind))| Mutation { table, key, kind })
}

fn generate_query() -> impl Strategy<Value = Query> {
    let index = sample::select(vec![None, None, Some(Name::from("n")), Some(Name::from("u"))]);
    prop_oneof![
        2 => vec((generate_table(), generate_key()), 0..4).prop_map(|keys| Query::Get { keys }),
        8 => (generate_table(), index, generate_range(), any::<bool>(), 1..8u32)
            .prop_map(|(table, index, range, is_reverse, limit)| Query::Scan { table, index, range, is_reverse, limit, selection: None }),
        1 => (0..50u64, 1..6u32).prop_map(|(after, limit)| Query::Conflicts { after: Position(after), limit }),
    ]
}

fn generate_insert() -> impl Strategy<Value = Insert> {
    (generate_table(), generate_key(), generate_value()).prop_map(|(table, key, value)| Insert {
        table,
        table_id: None,
        key,
        value,
    })
}

fn generate_table() -> impl Strategy<Value = Name> {
    sample::select(vec!["seats", "orders"]).prop_map(Name::from)
}

/// Includes keys that are prefixes of others, and keys that differ only after a long shared prefix.
fn generate_key() -> impl Strategy<Value = Key> {
    (0..4i64, sample::select(vec![0, 19, 20, 30])).prop_map(|(number, length)| match length {
        0 => Key::from(number),
        _ => Key::from((number, "x".repeat(length))),
    })
}

fn generate_range() -> impl Strategy<Value = KeyRange> {
    prop_oneof![
        Just(KeyRange::all()),
        generate_number().prop_map(|prefix| KeyRange::prefix((create_number(prefix),))),
        (generate_number(), generate_number())
            .prop_map(|(start, end)| KeyRange::between((create_number(start),), (create_number(end + 2.0),))),
    ]
}

fn generate_number() -> impl Strategy<Value = f64> {
    (-3..7).prop_map(|half_count| f64::from(half_count) / 2.0)
}

/// An integer is written with or without `.0`.
fn generate_number_text() -> impl Strategy<Value = String> {
    (generate_number(), any::<bool>())
        .prop_map(|(number, has_point)| if has_point { format!("{number:.1}") } else { number.to_string() })
}

pub fn create_number(number: f64) -> KeyPart {
    Decimal::try_from(number).unwrap().into()
}

fn generate_value() -> impl Strategy<Value = Value> {
    (0..3u8, option::of(generate_number_text())).prop_map(|(count, unique)| match unique {
        Some(unique) => create_json(&format!(r#"{{"n":{count},"u":{unique}}}"#)),
        None => create_json(&format!(r#"{{"n":{count}}}"#)),
    })
}
