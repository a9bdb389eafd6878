//! Large rows, on the keys that other operations check, change and are rejected by.
//!
//! A row is large through the name of one field, so it is still a flat object of integers.

use slotdb_client::Request;
use slotdb_format::limits::MAX_VALUE_BYTES;
use slotdb_format::model::{Key, MutationKind};

use super::operations::{create_mutation, create_transaction, create_value, draw_seat};
use super::schema::{COUNTERS, SEATS};
use crate::environment::Random;

const PADDING_MARKER: &str = "padding-padding-";
/// Leaves room for the other fields, so that no update passes the limit.
const MAX_PADDING_BYTES: usize = MAX_VALUE_BYTES - 64;

pub fn draw_large_write(random: &mut Random) -> Request {
    let padding_bytes = random.choose(&[1500, 3000, 3000, 70_000, 70_000, MAX_PADDING_BYTES]);
    let padding = PADDING_MARKER.repeat(padding_bytes / PADDING_MARKER.len());
    let (table, key, value) = if random.draw_bool(0.3) {
        let count = random.choose(&[0.0, 10.0]);
        (COUNTERS, Key::from(random.draw_signed(0..=1)), create_value([("count", count), (&padding, 0.0)]))
    } else {
        (SEATS, draw_seat(random), create_value([("cart", 0.0), ("paid", 0.0), (&padding, 0.0)]))
    };
    let ttl_ms = Some(random.draw_integer(1..=1500));
    create_transaction(Vec::new(), vec![create_mutation(table, key, MutationKind::Put { value, ttl_ms })])
}

/// Puts a seat of about `padding_bytes`, which no other operation uses.
pub fn create_padded_seat(padding_bytes: usize) -> Request {
    let padding = PADDING_MARKER.repeat(padding_bytes / PADDING_MARKER.len());
    let value = create_value([("cart", 0.0), ("paid", 0.0), (&padding, 0.0)]);
    create_transaction(Vec::new(), vec![create_mutation(SEATS, (8, 0), MutationKind::Put { value, ttl_ms: None })])
}

/// Whether `bytes` include a part of a large row.
pub fn has_padding(bytes: &[u8]) -> bool {
    bytes.windows(PADDING_MARKER.len()).any(|window| window == PADDING_MARKER.as_bytes())
}
