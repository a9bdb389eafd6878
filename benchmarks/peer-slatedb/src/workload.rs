//! Converts the requests of `slotdb bench onsale` to key-value writes.

use std::time::Duration;

use bytes::Bytes;

use crate::generator::{self, Action, Hold, Order, parse_factor};

#[derive(clap::Args)]
pub struct WorkloadArgs {
    /// Run the orders and holds of the national on-sale, with this factor on their rates.
    #[arg(long, value_name = "SCALE", value_parser = parse_factor, conflicts_with_all = ["rate", "order_bytes"])]
    national: Option<f64>,
    /// Writes per second: 13 orders to 2 holds.
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Size of an order; half of it is incompressible.
    #[arg(long, default_value_t = 256)]
    order_bytes: u16,
    /// Seed of the workload and of the built-in emulator.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    Order,
    Hold,
}

pub struct Row {
    pub key: Bytes,
    pub value: Bytes,
}

pub struct Write {
    pub kind: WriteKind,
    /// Counts from the start of the load.
    pub scheduled_at: Duration,
    pub rows: Vec<Row>,
}

pub struct Workload {
    requests: generator::Workload,
    is_national: bool,
}

impl Workload {
    pub fn new(args: &WorkloadArgs) -> Self {
        let generator_args = match args.national {
            Some(scale) => generator::WorkloadArgs::create_national(scale),
            None => generator::WorkloadArgs {
                rate: args.rate,
                order_bytes: Some(args.order_bytes.into()),
                ..Default::default()
            },
        };
        let generator_args = generator::WorkloadArgs { seed: args.seed, read_rate: 0, ..generator_args };
        Self { requests: generator::Workload::new(&generator_args, 0, 1), is_national: args.national.is_some() }
    }
}

impl Iterator for Workload {
    type Item = Write;

    fn next(&mut self) -> Option<Write> {
        let request = self.requests.next()?;
        let (kind, mut rows) = match request.action {
            Action::Order(order) => (WriteKind::Order, vec![create_order_row(order)]),
            Action::Hold(hold) => (WriteKind::Hold, create_seat_rows(hold)),
            Action::Read(_) | Action::ReadOrder { .. } => unreachable!("read_rate is 0"),
        };
        if self.is_national {
            append_derived_rows(&mut rows, &request.action);
        }
        Some(Write { kind, scheduled_at: request.scheduled_at, rows })
    }
}

/// Appends the entries of an order in both indexes, or the record of a hold's idempotency key.
fn append_derived_rows(rows: &mut Vec<Row>, action: &Action) {
    let value = rows[0].key.clone();
    let keys = match action {
        Action::Order(order) => vec![
            [&b"c"[..], &order.get_customer_id().to_be_bytes(), &value].concat(),
            format!("r{}", order.format_reference()).into_bytes(),
        ],
        Action::Hold(hold) => vec![format!("k{:x}", hold.cart_id).into_bytes()],
        Action::Read(_) | Action::ReadOrder { .. } => Vec::new(),
    };
    rows.extend(keys.into_iter().map(|key| Row { key: key.into(), value: value.clone() }));
}

fn create_order_row(order: Order) -> Row {
    Row { key: [&b"o"[..], &order.id.to_be_bytes()[..]].concat().into(), value: order.generate_body() }
}

fn create_seat_rows(Hold { cart_id, seats }: Hold) -> Vec<Row> {
    let value = Bytes::copy_from_slice(&cart_id.to_be_bytes());
    let create_row =
        |seat: u32| Row { key: format!("s{}/{}/{seat}", seats.event_id, seats.row).into(), value: value.clone() };
    seats.get_numbers().map(create_row).collect()
}

/// Returns the part of a seat's key that all seats of one hold share: the event and the row.
pub fn get_seat_row(seat_key: &[u8]) -> &[u8] {
    let length = seat_key.iter().rposition(|&byte| byte == b'/');
    &seat_key[..length.expect("a seat key has three parts")]
}
