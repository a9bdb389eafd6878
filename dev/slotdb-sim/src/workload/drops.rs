//! Random operations on a direct table that is dropped and created again, with its index.

use slotdb_format::ids::Position;
use slotdb_format::model::{Check, Consistency, Insert, KeyRange, MutationKind, Operation, Route, TableOptions};

use super::operations::{
    create_mutation, create_read, create_scan, create_transaction, create_value, create_watch, create_write,
};
use super::{Continuation, Step};
use crate::environment::Random;

/// Basket id to `{"size"}`.
pub const BASKETS: &str = "baskets";
const INDEX: &str = "size";

pub fn draw_basket_operation(last_position: Position, random: &mut Random) -> Step {
    let (key, value) = (random.draw_signed(0..=60), create_value([(INDEX, random.draw_signed(0..=3) as f64)]));
    let earlier_position = Position(last_position.0.saturating_sub(random.draw_integer(0..=40)));
    let request = match random.draw_index(40) {
        0 => create_write(Operation::DropTable { name: BASKETS.into() }),
        1..7 => {
            let options = TableOptions { direct: random.draw_bool(0.7) };
            create_write(Operation::CreateTable { name: BASKETS.into(), options })
        }
        7 => create_write(Operation::DropIndex { table: BASKETS.into(), name: INDEX.into() }),
        8..11 => {
            let paths = vec![INDEX.to_owned()];
            create_write(Operation::CreateIndex { table: BASKETS.into(), name: INDEX.into(), paths, is_unique: false })
        }
        11..21 => {
            let operation = Operation::Insert(Insert::new(BASKETS, key, value));
            slotdb_client::Request::Write { operation, route: random.choose(&[Route::Auto, Route::Direct]) }
        }
        21..29 => {
            let kind = MutationKind::Put { value, ttl_ms: random.draw_bool(0.7).then(|| random.draw_integer(1..=800)) };
            let (range, position) = (KeyRange::between(key, key + 20), earlier_position);
            let check = Check::RangeUnchanged { table: BASKETS.into(), index: None, range, position };
            let checks = random.draw_bool(0.3).then_some(check).into_iter().collect();
            create_transaction(checks, vec![create_mutation(BASKETS, key, kind)])
        }
        29..32 => {
            let query = create_watch(BASKETS, KeyRange::all(), random.choose(&[earlier_position, last_position]));
            create_read(query, Consistency::Local)
        }
        _ => {
            let query = create_scan(BASKETS, random.choose(&[None, Some(INDEX)]), KeyRange::all());
            let choices = [Consistency::Strong, Consistency::Local, Consistency::AtPosition(earlier_position)];
            create_read(query, random.choose(&choices))
        }
    };
    Step::new(request, Continuation::Done)
}
