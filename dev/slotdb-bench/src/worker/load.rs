//! Issues a worker's requests at their scheduled times, whether or not earlier ones have completed.

use std::cell::RefCell;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use slotdb_format::model::KeyRange;
use slotdb_net::PreciseTimer;

use super::session::{Scan, Session, get_balance};
use super::tasks::TaskSpawner;
use super::{LoadArgs, ReadConsistency, Role, TransactionKind};
use crate::history::{ACCOUNT_COUNT, BestAvailable, ReadKind, Schedule, Table, UnixMicros, Write, WriteResult};
use crate::workload::{Action, CHECKOUT_TTL_MS, FollowUp, Hold, Order, Request, Seats};

/// One write in this many is followed by a read that is only checked.
const WRITES_PER_PROBE: u64 = 64;
/// A generator that is behind lets the connection's task run after this many requests.
const MAX_BURST_LENGTH: usize = 256;
const SEAT_MAP_ROW_COUNT: u32 = 200;
const HOLD_TTL_MS: u32 = 2_000;
/// Longer than the hold's time to live, so that some buyers race its expiry.
const MAX_THINK_TIME_MS: u64 = 2_500;
/// A sleep on the runtime's timer ends up to this much late, even on an idle machine.
const SLEEP_RESOLUTION: Duration = Duration::from_millis(1);

pub struct Load<'a> {
    /// One for each connection.
    pub sessions: &'a [Session],
    pub args: &'a LoadArgs,
    pub schedule: Schedule,
    pub role: Role,
    /// Each with the index of its session, if the load reads orders.
    pub acknowledged_orders: RefCell<Vec<(Order, usize)>>,
}

impl Load<'static> {
    /// Returns when every request has started. The client's queue limit bounds those in flight.
    pub async fn start_requests(
        &'static self,
        workload: impl Iterator<Item = Request>,
        spawner: TaskSpawner,
    ) -> anyhow::Result<()> {
        // Tokio's timer rounds up to 1 ms, which would be added to every latency.
        let (clock, mut timer) = (self.sessions[0].clock, PreciseTimer::create());
        let mut random: SmallRng = rand::make_rng();
        let resolution_us = (u64::from(self.args.timer_resolution_ms) * 1000).max(1);
        // Workers do not wake in step.
        let phase_us = rand::random_range(0..resolution_us);
        // The requests up to `due_until` start in one burst, without a look at the clock or at the answers.
        let (mut due_until, mut burst_length) = (UnixMicros::default(), 0);
        for request in workload {
            let mut scheduled_at = self.schedule.load_start + request.scheduled_at;
            if self.args.blocking {
                scheduled_at = scheduled_at.max(clock.now());
            }
            if scheduled_at >= self.schedule.end {
                break;
            }
            let is_behind = scheduled_at <= due_until;
            if !is_behind || burst_length == MAX_BURST_LENGTH {
                let wake_at = UnixMicros((scheduled_at.0 + phase_us).next_multiple_of(resolution_us) - phase_us);
                let mut now = clock.now();
                while now < scheduled_at {
                    timer.sleep(wake_at - now).await;
                    now = clock.now();
                }
                if is_behind {
                    tokio::task::yield_now().await;
                }
                (due_until, burst_length) = (now, 0);
            }
            burst_length += 1;
            let session_index = random.random_range(0..self.sessions.len());
            let client = Client {
                load: self,
                session_index,
                session: &self.sessions[session_index],
                args: self.args,
                schedule: self.schedule,
            };
            if due_until - scheduled_at > self.args.get_timeout() {
                client.record_unsent_action(request.action, scheduled_at)?;
                continue;
            }
            let execution = async move { client.execute_action(request.action, scheduled_at).await };
            if self.args.blocking { execution.await? } else { spawner.spawn_task(execution) }
        }
        Ok(())
    }
}

/// The requests of one connection.
#[derive(Clone, Copy)]
struct Client<'a> {
    load: &'a Load<'a>,
    session_index: usize,
    session: &'a Session,
    args: &'a LoadArgs,
    schedule: Schedule,
}

impl Client<'_> {
    /// A generator that is more than the request timeout behind fails its requests, so that the run ends.
    fn record_unsent_action(&self, action: Action, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        match action {
            Action::Order(order) => self.session.record_unsent_write(Write::Order(order), scheduled_at),
            Action::Hold(hold) => self.session.record_unsent_write(self.args.create_hold(hold, None), scheduled_at),
            Action::Read(_) => self.session.record_unsent_read(ReadKind::SeatMap, scheduled_at),
            Action::ReadOrder { is_fresh, .. } => {
                self.session.record_unsent_read(self.classify_order_read(is_fresh), scheduled_at)
            }
        }
    }

    async fn execute_action(&self, action: Action, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        match (action, self.args.transactions) {
            (Action::Order(order), _) => self.write_order(order, scheduled_at).await,
            (Action::Read(seats), _) => Box::pin(self.read_seat_map(seats, scheduled_at)).await,
            (Action::Hold(hold), TransactionKind::Hold) => self.hold_seats(hold, None, scheduled_at).await.map(drop),
            (Action::Hold(Hold { cart_id, seats }), TransactionKind::BestAvailable) => {
                let request = BestAvailable {
                    cart_id,
                    event_id: BestAvailable::get_event_id(&self.args.workload, scheduled_at - self.schedule.load_start),
                    seat_count: seats.seat_count,
                    has_idempotency_key: self.args.idempotency_keys,
                    granted: None,
                };
                self.session.execute_write(Write::BestAvailable(request), scheduled_at).await.map(drop)
            }
            (Action::ReadOrder { is_fresh, choice }, _) => {
                Box::pin(self.read_order(is_fresh, choice, scheduled_at)).await
            }
            (Action::Hold(hold), TransactionKind::Checkout) => Box::pin(self.run_checkout(hold, scheduled_at)).await,
            (Action::Hold(hold), TransactionKind::Lifecycle) => Box::pin(self.run_lifecycle(hold, scheduled_at)).await,
            (Action::Hold(hold), TransactionKind::Transfer) => Box::pin(self.transfer_money(hold, scheduled_at)).await,
            (Action::Hold(hold), TransactionKind::Counter) => {
                // Returns cover about half of the demand, which keeps the counter near its floor.
                let delta = if hold.cart_id.is_multiple_of(8) { 16 } else { -i64::from(hold.seats.seat_count) };
                self.session.execute_write(Write::Admit { delta }, scheduled_at).await.map(drop)
            }
        }
    }

    async fn write_order(&self, order: Order, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let write = if self.load.role == Role::Importer { Write::Import(order) } else { Write::Order(order) };
        let result = self.session.execute_write(write, scheduled_at).await?;
        if !result.is_acknowledged() {
            return Ok(());
        }
        if self.args.workload.order_read_share > 0.0 {
            self.load.acknowledged_orders.borrow_mut().push((order, self.session_index));
        }
        if (order.id as u64).is_multiple_of(WRITES_PER_PROBE) {
            Box::pin(self.session.read_order(order, false, ReadKind::Probe, self.session.clock.now())).await?;
        }
        if write.is_probed() && result != WriteResult::Stored && self.is_running() {
            Box::pin(self.probe_constraints(order)).await?;
        }
        Ok(())
    }

    /// Repeats the idempotency key of `order`, looks it up in each index, and violates the unique one.
    async fn probe_constraints(&self, order: Order) -> anyhow::Result<()> {
        let mut writes = Vec::from_iter(order.has_idempotency_key.then_some(order));
        for &index in self.args.get_indexes() {
            let is_unique = index == Table::ReferenceIndex;
            let range = if is_unique {
                KeyRange::prefix(order.format_reference())
            } else {
                KeyRange::prefix(order.get_customer_id())
            };
            self.session.execute_scan(Scan { is_strong: false, ..Scan::new(index, range) }).await?.ok();
            writes.extend(is_unique.then(|| order.create_duplicate()));
        }
        let writes =
            writes.into_iter().map(|order| self.session.execute_write(Write::Order(order), self.session.clock.now()));
        futures::future::try_join_all(writes).await.map(drop)
    }

    fn is_running(&self) -> bool {
        self.session.clock.now() < self.schedule.end
    }

    fn classify_order_read(&self, is_fresh: bool) -> ReadKind {
        match (self.load.role, is_fresh) {
            (Role::Scraper, _) => ReadKind::Scraper,
            (_, true) => ReadKind::FreshOrder,
            (_, false) => ReadKind::OldOrder,
        }
    }

    /// An order of this worker is read on the connection that wrote it. Before the first one, nothing is read.
    async fn read_order(&self, is_fresh: bool, choice: u64, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let kind = self.classify_order_read(is_fresh);
        if kind != ReadKind::FreshOrder && self.args.stored_rows > 0 {
            let order = self.args.workload.get_order_format().create_stored_order(choice % self.args.stored_rows);
            return self.session.read_order(order, true, kind, scheduled_at).await;
        }
        let (order, session_index) = {
            let orders = self.load.acknowledged_orders.borrow();
            let Some(&newest) = orders.last() else { return Ok(()) };
            if is_fresh { newest } else { orders[choice as usize % orders.len()] }
        };
        self.load.sessions[session_index].read_order(order, false, kind, scheduled_at).await
    }

    /// Reads the held seats nearest to the part of the venue that is on sale.
    async fn read_seat_map(&self, seats: Seats, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let range = KeyRange { end: KeyRange::prefix((seats.event_id, seats.row)).end, ..KeyRange::all() };
        let scan = Scan {
            is_reverse: true,
            limit: SEAT_MAP_ROW_COUNT,
            is_strong: self.args.read_consistency == ReadConsistency::Strong,
            scheduled_at: Some(scheduled_at),
            ..Scan::new(Table::Seats, range)
        };
        self.session.execute_scan(scan).await.map(drop)
    }

    /// Returns whether the hold was granted.
    async fn hold_seats(&self, hold: Hold, ttl_ms: Option<u32>, scheduled_at: UnixMicros) -> anyhow::Result<bool> {
        let write = self.args.create_hold(hold, ttl_ms);
        let result = self.session.execute_write(write, scheduled_at).await?;
        // The check of `--hold-check` may differ between two attempts.
        if write.is_probed() && self.args.idempotency_keys && self.args.hold_check.is_none() && self.is_running() {
            Box::pin(self.session.execute_write(write, self.session.clock.now())).await?;
        }
        if hold.cart_id.is_multiple_of(WRITES_PER_PROBE) {
            let range = KeyRange::prefix((hold.seats.event_id, hold.seats.row));
            let is_strong = !hold.cart_id.is_multiple_of(2 * WRITES_PER_PROBE);
            Box::pin(self.session.execute_scan(Scan { is_strong, ..Scan::new(Table::Seats, range) })).await?.ok();
        }
        Ok(matches!(result, WriteResult::Committed(_)))
    }

    async fn run_checkout(&self, hold: Hold, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        if !self.hold_seats(hold, Some(CHECKOUT_TTL_MS), scheduled_at).await? {
            return Ok(());
        }
        let (think_time, follow_up) = hold.choose_follow_up(self.args.workload.get_order_format());
        let due_at = self.session.clock.now() + think_time;
        let write = match follow_up {
            FollowUp::Confirm(order) if due_at < self.schedule.end => Write::Confirm { hold, order },
            FollowUp::Release if due_at < self.schedule.end => Write::Release(hold),
            _ => return Ok(()),
        };
        self.session.clock.sleep_until(due_at).await;
        self.session.execute_write(write, self.session.clock.now().min(due_at + SLEEP_RESOLUTION)).await.map(drop)
    }

    /// Of five granted holds, two are confirmed, one is extended first, one is released and one expires.
    async fn run_lifecycle(&self, hold: Hold, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        if !self.hold_seats(hold, Some(HOLD_TTL_MS), scheduled_at).await? {
            return Ok(());
        }
        let (confirm, extend) = (Write::Renew { hold, ttl_ms: None }, Write::Renew { hold, ttl_ms: Some(HOLD_TTL_MS) });
        let steps: &[Write] = match hold.cart_id % 5 {
            0 | 1 => &[confirm],
            2 => &[extend, confirm],
            3 => &[Write::Release(hold)],
            _ => &[],
        };
        let think_time = Duration::from_millis((hold.cart_id >> 32) % MAX_THINK_TIME_MS);
        for &write in steps {
            let scheduled_at = self.session.clock.now() + think_time;
            if scheduled_at >= self.schedule.end {
                break;
            }
            self.session.clock.sleep_until(scheduled_at).await;
            self.session.execute_write(write, self.session.clock.now()).await?;
        }
        Ok(())
    }

    /// One transfer in eight reads all accounts first and writes back two of them, checking their versions.
    async fn transfer_money(&self, hold: Hold, scheduled_at: UnixMicros) -> anyhow::Result<()> {
        let source = hold.seats.event_id % ACCOUNT_COUNT;
        let accounts = [source, (source + 1 + (hold.cart_id >> 32) as u32 % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT];
        let accounts = if hold.cart_id & 256 == 0 { accounts } else { [accounts[1], accounts[0]] };
        let amount = i64::from(hold.seats.seat_count) * 10;
        let mut write = Write::Transfer { accounts, amount };
        if hold.cart_id.is_multiple_of(8) {
            let scan = Scan { is_strong: hold.cart_id & 8 == 0, ..Scan::new(Table::Accounts, KeyRange::all()) };
            if let Ok(page) = self.session.execute_scan(scan).await?
                && let [Some(source), Some(target)] = accounts.map(|account| page.rows.get(account as usize))
                && get_balance(source) >= amount
            {
                let balances = [get_balance(source) - amount, get_balance(target) + amount].map(|sum| sum as i32);
                write = Write::SetBalances { accounts, versions: [source.version, target.version], balances };
            }
        }
        self.session.execute_write(write, scheduled_at).await.map(drop)
    }
}
