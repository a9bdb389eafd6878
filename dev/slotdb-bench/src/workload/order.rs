//! Orders. Every field and the whole body are functions of the id, so a checker can recompute them.

use std::io::Write;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// The sizes of real orders as (quantile, bytes), interpolated linearly. The mean is 2,400.
const SIZE_QUANTILES: [(f64, f64); 7] = [
    (0.0, 600.0),
    (0.5, 1_200.0),
    (0.75, 2_640.0),
    (0.9, 4_800.0),
    (0.99, 8_000.0),
    (0.999, 50_000.0),
    (1.0, 100_000.0),
];
/// The version and variant bits of a UUID, and their values in a random one.
const UUID_MASK: u128 = 0xf000_c000 << 48;
const UUID_BITS: u128 = 0x4000_8000 << 48;
pub const CUSTOMER_COUNT: u32 = 50_000_000;
/// The constant fields of a JSON order that is at least three times as long.
const DETAILS: &[u8] = br#""status":"paid","currency":"EUR","payment":{"method":"card","captured":true},"#;
/// An item of a JSON order. Each `#` becomes a random digit, and a random barcode follows.
const ITEM_START: &[u8] = br#"{"type":"ticket","seat":{"block":"upper-east","row":1#,"number":1#},"price":{"cents":1##00,"fee_cents":450,"tax":"standard"},"delivery":"mobile","barcode":""#;
const BARCODE_BYTES: usize = 120;

/// What all orders of a run have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderFormat {
    /// `None` for the sizes of real orders.
    pub fixed_bytes: Option<u32>,
    pub is_json: bool,
    pub has_idempotency_key: bool,
}

impl OrderFormat {
    pub fn create_order(self, random_bits: u128) -> Order {
        let body_bytes = self.fixed_bytes.unwrap_or_else(|| {
            let quantile: f64 = SmallRng::seed_from_u64((random_bits >> 64) as u64).random();
            let index = SIZE_QUANTILES.partition_point(|&(start, _)| start <= quantile);
            let (lower, upper) = (SIZE_QUANTILES[index - 1], SIZE_QUANTILES[index]);
            (lower.1 + (upper.1 - lower.1) * (quantile - lower.0) / (upper.0 - lower.0)) as u32
        });
        let id = random_bits & !UUID_MASK | UUID_BITS;
        Order { id, body_bytes, is_json: self.is_json, has_idempotency_key: self.has_idempotency_key }
    }

    /// The order of `--stored-rows` with this index.
    pub fn create_stored_order(self, index: u64) -> Order {
        self.create_order(SmallRng::seed_from_u64(!index).random())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "RecordedOrder", into = "RecordedOrder")]
pub struct Order {
    pub id: u128,
    /// A JSON body is never shorter than its required fields, which have about 100 bytes.
    pub body_bytes: u32,
    pub is_json: bool,
    pub has_idempotency_key: bool,
}

/// An order in a history: its id, and `body_bytes` with the flags in bits 32 and 33.
#[derive(Serialize, Deserialize)]
struct RecordedOrder(u128, u64);

impl From<Order> for RecordedOrder {
    fn from(order: Order) -> Self {
        let flags = u64::from(order.is_json) << 32 | u64::from(order.has_idempotency_key) << 33;
        Self(order.id, u64::from(order.body_bytes) | flags)
    }
}

impl From<RecordedOrder> for Order {
    fn from(RecordedOrder(id, bits): RecordedOrder) -> Self {
        Self { id, body_bytes: bits as u32, is_json: bits >> 32 & 1 == 1, has_idempotency_key: bits >> 33 & 1 == 1 }
    }
}

impl Order {
    /// An order whose body is not JSON.
    pub fn new(id: u128, body_bytes: u32) -> Self {
        Self { id, body_bytes, is_json: false, has_idempotency_key: false }
    }

    /// The field `customer_id`.
    pub fn get_customer_id(&self) -> u32 {
        (self.id >> 96) as u32 % CUSTOMER_COUNT
    }

    /// The field `reference`, which only [`Self::create_duplicate`] repeats.
    pub fn format_reference(&self) -> String {
        // The id's first bits come last, so that the index is not in the order of the table.
        format!("{:024x}", (self.id << 32 >> 64 << 32) | (self.id >> 96))
    }

    /// An order with another id and the same reference.
    pub fn create_duplicate(self) -> Self {
        Self { id: self.id ^ (1 << 31), ..self }
    }

    /// LZ4 halves it.
    pub fn generate_body(&self) -> Bytes {
        let mut random = SmallRng::seed_from_u64(self.id as u64);
        if self.is_json {
            return self.generate_json(&mut random).into();
        }
        let mut body = vec![b' '; self.body_bytes as usize];
        let random_length = body.len() / 2;
        random.fill(&mut body[..random_length]);
        body.into()
    }

    /// One indexed field is first and the other last, so that no parser gains by stopping early.
    fn generate_json(&self, random: &mut SmallRng) -> Vec<u8> {
        let (size, reference) = (self.body_bytes as usize, self.format_reference());
        let ending = [br#"","reference":""#, reference.as_bytes(), br#""}"#];
        let note_end = size.saturating_sub(ending.iter().map(|part| part.len()).sum());
        let note_start = br#"],"note":""#;
        let mut body = Vec::with_capacity(size);
        write!(body, r#"{{"customer_id":{},"#, self.get_customer_id()).expect("a vector accepts every write");
        if size >= 3 * DETAILS.len() {
            body.extend(DETAILS);
        }
        body.extend(br#""items":["#);
        while body.len() + ITEM_START.len() + BARCODE_BYTES + 3 + note_start.len() <= note_end {
            let item_index = body.len();
            body.extend(ITEM_START);
            for (offset, byte) in DIGIT_OFFSETS.into_iter().zip(random.random::<[u8; 4]>()) {
                body[item_index + offset] = b'0' + byte % 10;
            }
            append_random_text(&mut body, BARCODE_BYTES, random);
            body.extend(br#""},"#);
        }
        body.pop_if(|byte| *byte == b',');
        body.extend(note_start);
        let note_length = note_end.saturating_sub(body.len());
        append_random_text(&mut body, note_length / 2, random);
        body.resize(note_end.max(body.len()), b' ');
        ending.into_iter().for_each(|part| body.extend(part));
        body
    }
}

/// Of each `#` in `ITEM_START`.
const DIGIT_OFFSETS: [usize; 4] = {
    let (mut offsets, mut count, mut offset) = ([0; 4], 0, 0);
    while offset < ITEM_START.len() {
        if ITEM_START[offset] == b'#' {
            offsets[count] = offset;
            count += 1;
        }
        offset += 1;
    }
    offsets
};

/// Appends `length` characters of `./0-9A-Za-z`. The loop has no branch, so that it is vectorized.
fn append_random_text(body: &mut Vec<u8>, length: usize, random: &mut SmallRng) {
    let start = body.len();
    body.resize(start + length, 0);
    random.fill(&mut body[start..]);
    for byte in &mut body[start..] {
        let digit = *byte % 64;
        *byte = b'.' + digit + 7 * u8::from(digit >= 12) + 6 * u8::from(digit >= 38);
    }
}
