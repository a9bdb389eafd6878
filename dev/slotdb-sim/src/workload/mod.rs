//! What the simulated application does: a box office, a bank and room bookings, on few keys.
//!
//! A workload first creates the schema, then draws independent operations. A multi-step operation
//! continues from its results, and checks its application's invariant on what it reads.

mod allocations;
mod drops;
mod large_values;
mod operations;
mod refunds;
mod schema;

use std::collections::VecDeque;

pub use drops::BASKETS;
pub use large_values::{create_padded_seat, has_padding};
use operations::{create_booking, create_transfer, draw_operation};
pub use operations::{
    create_mutation, create_order, create_read, create_scan, create_transaction, create_value, create_watch,
    create_write,
};
use schema::{ACCOUNT_COUNT, INITIAL_BALANCE, ROOM_CAPACITY};
pub use schema::{ORDERS, SEATS, create_live_indexes, create_schema, list_full_scans};
use slotdb_client::{ClientError, Reply, Request};
use slotdb_format::ids::Position;
use slotdb_format::model::{Consistency, Query, QueryResult, ReadResponse};
use slotdb_format::time::Timestamp;

use crate::environment::Random;
use crate::oracle::{CheckResult, parse_document, require};

#[derive(Clone, Debug)]
pub struct Step {
    pub request: Request,
    pub continuation: Continuation,
}

impl Step {
    pub fn new(request: Request, continuation: Continuation) -> Self {
        Self { request, continuation }
    }
}

/// What follows a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    Done,
    /// Sends the request again until it succeeds.
    RequireSuccess,
    /// As `RequireSuccess`, and then starts the next step of the script.
    RunScript,
    /// Reads the next page of a scan at the same position.
    ReadNextPage,
    /// Moves money between the accounts that were read, if their versions are unchanged.
    Transfer,
    /// Adds or removes a booking of the room that was read, if its range is unchanged.
    BookRoom,
    Watch,
    /// Reads the results of the idempotency key that was looked up.
    ReadResults,
}

impl Continuation {
    pub fn is_required(self) -> bool {
        matches!(self, Self::RequireSuccess | Self::RunScript)
    }
}

#[derive(Debug)]
pub struct Workload {
    /// Requests that run one at a time before any random operation.
    script: VecDeque<Request>,
    is_script_running: bool,
    /// A request that is sent once, whatever its result.
    single_request: Option<Request>,
    is_watching: bool,
    has_large_values: bool,
    /// The share of the operations that use the table which is dropped.
    basket_share: f64,
    /// The share of the operations that use the table with a schema and included fields.
    refund_share: f64,
    has_allocations: bool,
    /// No new operation starts.
    pub is_stopped: bool,
}

impl Workload {
    pub fn new_random() -> Self {
        Self { is_stopped: false, ..Self::new_scripted(create_schema()) }
    }

    /// The random workload of a scenario. For one `seed` in 20 it also writes rows up to the size limit,
    /// for one in 5 it also drops a table, for one in 13 it also sets schemas, and for two in 7 it also allocates.
    pub fn from_seed(seed: u64) -> Self {
        let has_allocations = seed % 7 >= 5;
        let venue = allocations::create_venue().into_iter().filter(|_| has_allocations);
        Self {
            script: create_schema().into_iter().chain(venue).collect(),
            has_allocations,
            has_large_values: seed % 20 == 6,
            refund_share: if seed % 13 == 9 { 0.4 } else { 0.0 },
            basket_share: if seed % 5 == 3 { 0.3 } else { 0.0 },
            ..Self::new_random()
        }
    }

    /// Only creates, uses and drops one table.
    pub fn new_dropping() -> Self {
        Self { basket_share: 1.0, ..Self::new_random() }
    }

    /// Runs `script` in order, each request until it succeeds, and nothing else.
    pub fn new_scripted(script: Vec<Request>) -> Self {
        Self {
            script: script.into(),
            is_script_running: false,
            single_request: None,
            is_watching: false,
            has_large_values: false,
            basket_share: 0.0,
            refund_share: 0.0,
            has_allocations: false,
            is_stopped: true,
        }
    }

    /// Sends `request` once, and nothing else.
    pub fn new_single(request: Request) -> Self {
        Self { single_request: Some(request), ..Self::new_scripted(Vec::new()) }
    }

    /// Lets the operations in progress finish and starts no other.
    pub fn stop_operations(&mut self) {
        self.is_stopped = true;
        self.script.clear();
    }

    pub fn draw_step(&mut self, last_position: Position, log_time: Timestamp, random: &mut Random) -> Option<Step> {
        if let Some(request) = self.single_request.take() {
            return Some(Step::new(request, Continuation::Done));
        }
        if self.is_script_running {
            return None;
        }
        if !self.script.is_empty() || self.is_stopped {
            return self.advance_script();
        }
        if self.has_large_values && random.draw_bool(0.03) {
            return Some(Step::new(large_values::draw_large_write(random), Continuation::Done));
        }
        if self.basket_share > 0.0 && random.draw_bool(self.basket_share) {
            return Some(drops::draw_basket_operation(last_position, random));
        }
        if self.refund_share > 0.0 && random.draw_bool(self.refund_share) {
            return Some(refunds::draw_refund_operation(last_position, random));
        }
        if self.has_allocations && random.draw_bool(0.35) {
            return Some(allocations::draw_allocation_operation(random));
        }
        let step = draw_operation(last_position, log_time, random);
        let is_second_watch =
            step.continuation == Continuation::Watch && std::mem::replace(&mut self.is_watching, true);
        (!is_second_watch).then_some(step)
    }

    /// The step that follows from `result`. `last_position` is the client's.
    pub fn continue_step(
        &mut self,
        step: Step,
        result: Result<Reply, ClientError>,
        last_position: Position,
        random: &mut Random,
    ) -> CheckResult<Option<Step>> {
        let (query, response, unfolded) = match (step.continuation, &step.request, result) {
            (continuation, _, Err(_)) if continuation.is_required() => return Ok(Some(step)),
            (Continuation::RunScript, ..) => return Ok(self.advance_script()),
            (_, Request::Read { query, .. }, Ok(Reply::Read { response, unfolded })) => {
                (query.clone(), response, unfolded)
            }
            (continuation, ..) => {
                self.is_watching &= continuation != Continuation::Watch;
                return Ok(None);
            }
        };
        let ReadResponse { position, result, .. } = response;
        Ok(match (step.continuation, query, result) {
            (Continuation::Watch, mut query, result) if !self.is_stopped => {
                query.advance_watch(position);
                if let (Query::Watch(watch), QueryResult::Watch { change_sets, is_partial: true }) =
                    (&mut query, result)
                {
                    watch.skipped_count += change_sets.last().map_or(0, |part| part.changes.len() as u32);
                }
                Some(Step::new(create_read(query, Consistency::Local), Continuation::Watch))
            }
            (
                Continuation::ReadNextPage,
                Query::Scan { table, index, is_reverse, limit, selection, .. },
                QueryResult::Page { remaining: Some(range), .. },
            ) => {
                let query = Query::Scan { table, index, range, is_reverse, limit, selection };
                let consistency = Consistency::AtPosition(position);
                let request = Request::Read {
                    query,
                    consistency,
                    min_position: last_position.min(position),
                    unfolded: Some(unfolded),
                };
                Some(Step::new(request, Continuation::ReadNextPage))
            }
            (
                Continuation::ReadResults,
                Query::KeyVerdict { idempotency_key },
                QueryResult::KeyVerdict { verdict: Some(verdict), has_results: true },
            ) => {
                let request = create_read(
                    Query::Results { position: verdict.position, idempotency_key: Some(idempotency_key) },
                    Consistency::AtPosition(verdict.position),
                );
                Some(Step::new(request, Continuation::Done))
            }
            (Continuation::Transfer, _, QueryResult::Page { rows, .. }) => {
                let total: i64 = rows.iter().map(|row| parse_document(&row.value)["balance"] as i64).sum();
                let expected = ACCOUNT_COUNT * INITIAL_BALANCE;
                require!(total == expected, ApplicationInvariant, "the balances sum to {total}; expected {expected}");
                Some(Step::new(create_transfer(rows, random), Continuation::Done))
            }
            (Continuation::BookRoom, Query::Scan { index, range, .. }, QueryResult::Page { rows, .. }) => {
                require!(rows.len() <= ROOM_CAPACITY, ApplicationInvariant, "a room is overbooked: {rows:?}");
                Some(Step::new(create_booking(index, range, position, &rows, random), Continuation::Done))
            }
            _ => None,
        })
    }

    fn advance_script(&mut self) -> Option<Step> {
        let request = self.script.pop_front();
        self.is_script_running = request.is_some();
        request.map(|request| Step::new(request, Continuation::RunScript))
    }
}
