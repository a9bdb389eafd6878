//! Random operations on few rows, so that they conflict. They judge nothing; the checker does.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{FieldUpdate, Insert, Mutation, MutationKind, Operation, Transaction};
use slotdb::{Check, Condition, Consistency, Key, KeyRange, Position, Route, Value};
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions, create_scan};
use crate::history::{Filter, Selection, WriteResult};
use crate::schema::{ACCOUNTS, COUNTERS, INDEXED_FIELD, ORDERS, RECEIPTS, SEATS, TAG_FIELD, USERS, get_integer};

pub const SEAT_COUNT: i64 = 120;
pub const COUNTER_COUNT: i64 = 3;
pub const COUNTER_CEILING: i64 = 40;
pub const USER_COUNT: i64 = 16;
const BANK_COUNT: i64 = 12;
const ACCOUNTS_PER_BANK: i64 = 5;
/// Orders are keyed and indexed by the period of this length in which they are made.
pub const ORDER_PERIOD_US: u64 = 100_000;

struct Worker {
    client: Client,
    rng: StdRng,
}

pub async fn run_writer(client: Client, rng: StdRng, stop: CancellationToken) {
    let mut worker = Worker { client, rng };
    while !stop.is_cancelled() {
        match worker.rng.random_range(0..100) {
            0..25 => worker.insert_order().await,
            25..45 => worker.hold_seats().await,
            45..55 => worker.increment_counter(None).await,
            55..63 => worker.use_idempotency_key().await,
            63..73 => worker.change_user().await,
            73..83 => _ = worker.run_transfer().await,
            83..85 => _ = worker.run_keyed_transaction().await,
            85..90 => worker.resolve_intents().await,
            _ => {
                let consistency = worker.choose_consistency();
                worker.read_rows(consistency).await;
            }
        }
        worker.sleep_randomly().await;
    }
}

pub async fn run_reader(client: Client, consistency: Consistency, rng: StdRng, stop: CancellationToken) {
    let mut worker = Worker { client, rng };
    while !stop.is_cancelled() {
        if consistency == Consistency::Strong && worker.rng.random_bool(0.3) {
            _ = worker.run_read_only_transaction().await;
        } else {
            worker.read_rows(consistency).await;
        }
        worker.sleep_randomly().await;
    }
}

impl Worker {
    /// Inserts an order, on a key that others race for in 1 of 5 cases, and then uses it at once.
    async fn insert_order(&mut self) {
        let (tag, period) = (self.client.recorder.allocate_tag(), self.get_period());
        let is_contended = self.rng.random_bool(0.2);
        let key = Key::from((period, if is_contended { -1 } else { tag }));
        let insert = create_order(key.clone(), period, tag);
        let client = self
            .client
            .with_route([Route::Direct, Route::Direct, Route::Auto, Route::Log][self.rng.random_range(0..4)]);
        if !matches!(client.submit(insert.clone()).await, WriteResult::Stored | WriteResult::Decided(_)) {
            return;
        }
        let consistency = self.choose_consistency();
        match self.rng.random_range(0..7) {
            0 => _ = client.get_rows(ORDERS, vec![key], consistency).await,
            1 => self.scan_rows(ORDERS, Filter::Range(KeyRange::prefix(period)), consistency).await,
            2 => self.scan_rows(ORDERS, Filter::Indexed(period), consistency).await,
            3 => self.increment_counter(Some(create_check(ORDERS, key, Condition::Exists))).await,
            4 if !is_contended => {
                // The order changes only once a read has revealed the position of its fold.
                _ = client.database.wait_until_folded().await;
                let rows = client.get_rows(ORDERS, vec![key.clone()], consistency).await.unwrap_or_default();
                if rows.iter().any(|row| row.version != Position(0)) {
                    let kind = if self.rng.random() { MutationKind::Delete } else { self.create_tag_update() };
                    self.commit_transaction(Vec::new(), vec![create_mutation(ORDERS, key.clone(), kind)]).await;
                    client.submit(insert).await;
                    client.get_rows(ORDERS, vec![key], consistency).await;
                }
            }
            5 => _ = client.get_rows(ORDERS, vec![key], Consistency::StrongSnapshot).await,
            _ => {}
        }
    }

    /// Holds adjacent seats, and may then extend or release the first at its version.
    async fn hold_seats(&mut self) {
        let first_seat = self.rng.random_range(0..SEAT_COUNT);
        let value = Value::from(json!({TAG_FIELD: self.client.recorder.allocate_tag()}));
        let ttl_ms = Some(self.rng.random_range(100..1500));
        let kind = MutationKind::Create { value, ttl_ms };
        let seats = first_seat..first_seat + self.rng.random_range(1..4);
        let mutations = seats.map(|seat| create_mutation(SEATS, seat, kind.clone())).collect();
        let WriteResult::Decided(verdict) = self.commit_transaction(Vec::new(), mutations).await else { return };
        let kinds = match self.rng.random_range(0..6) {
            0 => vec![MutationKind::Delete],
            1 => vec![self.create_tag_update(), MutationKind::SetExpiry { ttl_ms }],
            _ => return,
        };
        let check = create_check(SEATS, first_seat, Condition::Version(verdict.position));
        let mutations = kinds.into_iter().map(|kind| create_mutation(SEATS, first_seat, kind)).collect();
        self.commit_transaction(vec![check], mutations).await;
    }

    async fn increment_counter(&mut self, check: Option<Check>) {
        let (counter, delta) = (self.rng.random_range(0..COUNTER_COUNT), self.rng.random_range(-5..=5));
        let mutations = create_increment(counter, delta, self.client.recorder.allocate_tag());
        self.commit_transaction(check.into_iter().collect(), mutations).await;
    }

    /// Clients derive the same key and payload from the time. Some send another payload or resolve the key.
    async fn use_idempotency_key(&mut self) {
        let period = self.get_period() - [0, 0, 1, 50][self.rng.random_range(0..4)] + 50;
        let (key, variant) = (format!("key-{period}"), i64::from(self.rng.random_bool(0.1)));
        let operation = if self.rng.random_bool(0.1) {
            Operation::ResolveKey(key)
        } else {
            let mutations = create_increment(period % COUNTER_COUNT, period % 9 - 4, -1 - 2 * period - variant);
            Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key: Some(key) })
        };
        self.client.submit(operation).await;
    }

    async fn change_user(&mut self) {
        let (user, reference) = (self.rng.random_range(0..USER_COUNT), self.rng.random_range(0..USER_COUNT));
        let value = json!({TAG_FIELD: self.client.recorder.allocate_tag(), INDEXED_FIELD: reference}).into();
        let kind =
            if self.rng.random_bool(0.3) { MutationKind::Delete } else { MutationKind::Put { value, ttl_ms: None } };
        self.commit_transaction(Vec::new(), vec![create_mutation(USERS, user, kind)]).await;
    }

    /// Reads one account, then scans a bank, and moves money between them. An emptied account is
    /// deleted, so that phantoms occur. One in four transactions only reads.
    async fn run_transfer(&mut self) -> slotdb::Result<()> {
        let [(_, source), (bank, target)] = [(); 2].map(|()| {
            let bank = self.rng.random_range(0..BANK_COUNT);
            (bank, Key::from((bank, self.rng.random_range(0..ACCOUNTS_PER_BANK))))
        });
        let start_us = self.client.recorder.get_time_us();
        let transaction = self.client.database.begin_transaction();
        let source_rows = Vec::from_iter(transaction.get(ACCOUNTS, &source).await?);
        let filter = Filter::Range(KeyRange::prefix(bank));
        let bank_rows = transaction.scan(create_scan(ACCOUNTS, &filter)).await?;
        let mut mutations = Vec::new();
        if source != target && self.rng.random_bool(0.75) {
            let tag = self.client.recorder.allocate_tag();
            for (key, rows, delta) in [(&source, &source_rows, -1), (&target, &bank_rows, 1)] {
                let row = rows.iter().find(|row| row.key == *key);
                let balance = row.and_then(|row| get_integer(&row.value, "balance")).unwrap_or(0) + delta;
                let kind = if balance == 0 {
                    transaction.delete(ACCOUNTS, key)?;
                    MutationKind::Delete
                } else {
                    let value = Value::from(json!({TAG_FIELD: tag, "balance": balance}));
                    transaction.put(ACCOUNTS, key, value.clone())?;
                    MutationKind::Put { value, ttl_ms: None }
                };
                mutations.push(create_mutation(ACCOUNTS, key, kind));
            }
        }
        let read_set = vec![
            Selection { table: ACCOUNTS.into(), filter: Filter::Keys(vec![source]), rows: source_rows },
            Selection { table: ACCOUNTS.into(), filter, rows: bank_rows },
        ];
        self.client.record_commit(start_us, read_set, mutations, transaction.commit().await);
        Ok(())
    }

    /// Clients race for one key with different closures. Each puts the key's receipt, which the history records as a
    /// create, so the model rejects a second commit.
    async fn run_keyed_transaction(&mut self) -> slotdb::Result<()> {
        let (start_us, key) = (self.client.recorder.get_time_us(), format!("closure-{}", self.get_period()));
        let transaction = self.client.database.begin_transaction();
        if transaction.use_idempotency_key(&key).await?.is_some() {
            self.client.recorder.increment_count("keyed_closures_repeated");
            return Ok(());
        }
        let user = Key::from(self.rng.random_range(0..USER_COUNT));
        let rows = Vec::from_iter(transaction.get(USERS, &user).await?);
        let value = Value::from(json!({TAG_FIELD: self.client.recorder.allocate_tag()}));
        transaction.put(RECEIPTS, &*key, value.clone())?;
        let mutations = vec![create_mutation(RECEIPTS, &*key, MutationKind::Create { value, ttl_ms: None })];
        let read_set = vec![Selection { table: USERS.into(), filter: Filter::Keys(vec![user]), rows }];
        self.client.record_commit(start_us, read_set, mutations, transaction.commit().await);
        Ok(())
    }

    /// The first read chooses the snapshot, and does not cover the busy rows that the second returns.
    async fn run_read_only_transaction(&mut self) -> slotdb::Result<()> {
        let start_us = self.client.recorder.get_time_us();
        let transaction = self.client.database.begin_transaction();
        transaction.get(USERS, -1).await?;
        let filter = Filter::Range(KeyRange::all());
        let rows = transaction.scan(create_scan(COUNTERS, &filter)).await?;
        let read_set = vec![Selection { table: COUNTERS.into(), filter, rows }];
        self.client.record_commit(start_us, read_set, Vec::new(), transaction.commit().await);
        Ok(())
    }

    /// Resolves the newest unknown outcomes of any client, whose intents may still be in flight.
    async fn resolve_intents(&mut self) {
        let intent_ids: Vec<_> = (0..4).filter_map(|_| self.client.recorder.resolve_queue.lock().pop()).collect();
        futures::future::join_all(intent_ids.into_iter().map(|intent_id| self.client.resolve_intent(intent_id))).await;
    }

    async fn read_rows(&mut self, consistency: Consistency) {
        let first_seat = self.rng.random_range(0..SEAT_COUNT);
        let (table, filter) = match self.rng.random_range(0..9) {
            0..3 => (COUNTERS, Filter::Keys((0..COUNTER_COUNT).map(Key::from).collect())),
            3 => (SEATS, Filter::Keys((first_seat..first_seat + 8).map(Key::from).collect())),
            4 => (SEATS, Filter::Range(KeyRange::between(first_seat, first_seat + 20))),
            5 => (ACCOUNTS, Filter::Range(KeyRange::all())),
            6 => (USERS, Filter::Indexed(self.rng.random_range(0..USER_COUNT))),
            7 => (ORDERS, Filter::Range(KeyRange::prefix(self.get_period() - self.rng.random_range(0..15)))),
            _ => (ORDERS, Filter::Indexed(self.rng.random_range(0..=self.get_period()))),
        };
        // Older snapshots are read at a distance that crosses checkpoints and the retention limit.
        let old_position = self.client.database.get_last_position().0.saturating_sub(self.rng.random_range(0..5000));
        let is_historical = self.rng.random_bool(0.1);
        let consistency = if is_historical { Consistency::AtPosition(Position(old_position)) } else { consistency };
        match filter {
            Filter::Keys(keys) => _ = self.client.get_rows(table, keys, consistency).await,
            filter => self.scan_rows(table, filter, consistency).await,
        }
    }

    async fn scan_rows(&mut self, table: &str, filter: Filter, consistency: Consistency) {
        let (page_rows, is_reverse) = (self.rng.random_range(3..40), self.rng.random());
        let options = ScanOptions { page_rows, is_reverse, ..ScanOptions::default() };
        if let Ok(read) = self.client.scan_rows(table, filter, consistency, options).await {
            self.client.recorder.add_read(read);
        }
    }

    async fn commit_transaction(&self, checks: Vec<Check>, mutations: Vec<Mutation>) -> WriteResult {
        self.client.submit(Operation::Transaction(Transaction { checks, mutations, idempotency_key: None })).await
    }

    fn create_tag_update(&self) -> MutationKind {
        create_tag_update(self.client.recorder.allocate_tag())
    }

    fn choose_consistency(&mut self) -> Consistency {
        if self.rng.random() { Consistency::Strong } else { Consistency::Local }
    }

    fn get_period(&self) -> i64 {
        (self.client.recorder.get_time_us() / ORDER_PERIOD_US) as i64
    }

    async fn sleep_randomly(&mut self) {
        tokio::time::sleep(Duration::from_millis(self.rng.random_range(1..30))).await;
    }
}

pub fn create_order(key: impl Into<Key>, period: i64, tag: i64) -> Operation {
    let value = json!({TAG_FIELD: tag, INDEXED_FIELD: period}).into();
    Operation::Insert(Insert { table: ORDERS.into(), table_id: None, key: key.into(), value })
}

pub fn create_increment(counter: i64, delta: i64, tag: i64) -> Vec<Mutation> {
    let increment =
        MutationKind::Increment { path: "count".to_owned(), delta, floor: Some(0), ceiling: Some(COUNTER_CEILING) };
    [increment, create_tag_update(tag)].map(|kind| create_mutation(COUNTERS, counter, kind)).into()
}

pub fn create_tag_update(tag: i64) -> MutationKind {
    MutationKind::Update(vec![FieldUpdate { path: TAG_FIELD.to_owned(), value: Some(tag.to_string().into()) }])
}

pub fn create_mutation(table: &str, key: impl Into<Key>, kind: MutationKind) -> Mutation {
    Mutation { table: table.into(), key: key.into(), kind }
}

fn create_check(table: &str, key: impl Into<Key>, condition: Condition) -> Check {
    Check::Row { table: table.into(), key: key.into(), condition }
}
