//! Random operations on a table whose schema and whose index with included fields come and go.

use slotdb_format::ids::Position;
use slotdb_format::model::{
    Comparison, Consistency, DeclaredField, FieldFilter, FieldType, FieldUpdate, Insert, KeyRange, MutationKind,
    Operation, Query, ScanOutput, Selection, TableOptions,
};

use super::operations::{create_mutation, create_read, create_transaction, create_write};
use super::{Continuation, Step};
use crate::environment::Random;
use crate::oracle::encode_document;

/// Refund id to some of `FIELDS`.
const REFUNDS: &str = "refunds";
const INDEX: &str = "event";
/// The indexed field, the included one, and another.
const FIELDS: [&str; 3] = [INDEX, "cents", "fee"];

pub fn draw_refund_operation(last_position: Position, random: &mut Random) -> Step {
    let (table, key) = (REFUNDS.into(), random.draw_signed(0..=5));
    let draw_number = |random: &mut Random| random.choose(&[0.0, 1.0, 1.0, 2.0, 3.0, 3.0, 4.0, 2.5]);
    let mut document = std::collections::BTreeMap::new();
    for name in FIELDS {
        document.extend(random.draw_bool(0.9).then(|| (name.to_owned(), draw_number(random))));
    }
    let value = encode_document(&document);
    let write_row = |kind| create_transaction(Vec::new(), vec![create_mutation(REFUNDS, key, kind)]);
    let request = match random.draw_index(40) {
        0..4 => create_write(Operation::CreateTable { name: table, options: TableOptions::default() }),
        4 => create_write(Operation::DropIndex { table, name: INDEX.into() }),
        5..8 => {
            let (name, paths, included_paths) = (INDEX.into(), vec![INDEX.to_owned()], vec![FIELDS[1].to_owned()]);
            create_write(Operation::CreateCoveringIndex { table, table_position: None, name, paths, included_paths })
        }
        8..12 => {
            let (field_type, is_required) =
                (random.choose(&[FieldType::Integer, FieldType::Number]), random.draw_bool(0.5));
            let field = DeclaredField { path: random.choose(&FIELDS).to_owned(), field_type, is_required };
            create_write(Operation::SetSchema { table, fields: Vec::from_iter(random.draw_bool(0.8).then_some(field)) })
        }
        12..14 => create_write(Operation::Insert(Insert::new(REFUNDS, key, value))),
        14..22 => {
            write_row(MutationKind::Put { value, ttl_ms: random.draw_bool(0.3).then(|| random.draw_integer(1..=800)) })
        }
        22..25 => {
            let value = random.draw_bool(0.8).then(|| draw_number(random).to_string().into());
            // An update appends a missing member, and the model's members are sorted.
            let path = if value.is_some() { FIELDS[2] } else { random.choose(&FIELDS) }.to_owned();
            write_row(MutationKind::Update(vec![FieldUpdate { path, value }]))
        }
        25 => write_row(MutationKind::SetExpiry { ttl_ms: random.draw_bool(0.5).then_some(500) }),
        26 => write_row(MutationKind::Delete),
        _ => {
            let earlier_position = Position(last_position.0.saturating_sub(random.draw_integer(0..=40)));
            let consistency = random.choose(&[Consistency::Strong, Consistency::AtPosition(earlier_position)]);
            create_read(draw_index_scan(random), consistency)
        }
    };
    Step::new(request, Continuation::Done)
}

fn draw_index_scan(random: &mut Random) -> Query {
    let filter = FieldFilter::new(random.choose(&FIELDS), Comparison::Greater, "0");
    let fields = ScanOutput::Fields(vec![vec![random.choose(&FIELDS).to_owned()]]);
    let output = random.choose(&[fields.clone(), fields, ScanOutput::Count, ScanOutput::Rows]);
    Query::Scan {
        table: REFUNDS.into(),
        index: Some(INDEX.into()),
        range: KeyRange::all(),
        is_reverse: random.draw_bool(0.3),
        limit: random.choose(&[2, 100]),
        selection: Some(Selection { filters: Vec::from_iter(random.draw_bool(0.5).then_some(filter)), output }.into()),
    }
}
