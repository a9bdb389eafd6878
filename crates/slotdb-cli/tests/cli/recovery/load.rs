//! Clients that transfer between accounts and count the visits of customers, and report each commit to the checker.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use slotdb::{ConnectOptions, Database, Error, KeyRange, Position};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::checker::{Checker, Step};
use crate::store::wait_until;

pub const ACCOUNTS: &str = "accounts";
pub const CUSTOMERS: &str = "customers";
pub const CUSTOMER_COUNT: i64 = 20_000;
const ACCOUNT_COUNT: i64 = 20;
const WORKER_COUNT: usize = 8;

pub struct Load {
    is_stopped: Arc<AtomicBool>,
    commit_count: Arc<AtomicUsize>,
    workers: Vec<JoinHandle<()>>,
}

pub async fn connect(addresses: impl IntoIterator<Item = &String>) -> Database {
    let options = ConnectOptions { timeout: Duration::from_secs(60), ..ConnectOptions::default() };
    Database::connect_with_options(addresses, options).await.unwrap()
}

/// The client resends across a failover, so any error but invalid input fails the test.
pub async fn commit_steps(database: &Database, checker: &Checker, steps: Vec<Step>) -> Result<Position, Error> {
    let transaction = steps.iter().fold(database.transaction(), |transaction, step| match step.clone() {
        Step::Create { table, key, value, has_ttl: false } => transaction.create(table, key, value),
        Step::Create { table, key, value, .. } => {
            transaction.create_with_ttl(table, key, value, Duration::from_secs(86_400))
        }
        Step::Add { table, key, delta } => transaction.increment(table, key, "n", delta),
        Step::DeleteFirst { table, limit } => transaction.delete_range(table, KeyRange::all(), Some(limit)),
        Step::Drop { .. } | Step::Copy { .. } => unreachable!("{step:?} is no mutation"),
    });
    let verdict = transaction.commit().await?;
    assert!(verdict.is_committed(), "{verdict:?}");
    checker.record_commit(verdict.position, steps, verdict.results);
    Ok(verdict.position)
}

impl Load {
    pub fn start(runtime: &Runtime, database: &Database, checker: &Checker) -> Self {
        let (is_stopped, commit_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
        let start_worker = |_| {
            let (database, checker) = (database.clone(), checker.clone());
            let (is_stopped, commit_count) = (is_stopped.clone(), commit_count.clone());
            runtime.spawn(async move {
                while !is_stopped.load(Relaxed) {
                    match commit_steps(&database, &checker, draw_steps()).await {
                        Ok(_) => _ = commit_count.fetch_add(1, Relaxed),
                        Err(Error::InvalidInput(error)) if error.0.contains("\"customers\" does not exist") => {}
                        Err(error) => panic!("a write failed: {error}"),
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            })
        };
        Self { workers: (0..WORKER_COUNT).map(start_worker).collect(), is_stopped, commit_count }
    }

    pub fn wait_for_progress(&self) {
        let expected_count = self.commit_count.load(Relaxed) + 200;
        wait_until("the load has made progress", || self.commit_count.load(Relaxed) >= expected_count);
    }

    pub fn stop(self, runtime: &Runtime) {
        self.is_stopped.store(true, Relaxed);
        runtime.block_on(futures::future::try_join_all(self.workers)).unwrap();
    }
}

fn draw_steps() -> Vec<Step> {
    let amount = rand::random_range(1..100);
    let add_to_account = |delta| Step::Add { table: ACCOUNTS, key: rand::random_range(0..ACCOUNT_COUNT), delta };
    let visit = Step::Add { table: CUSTOMERS, key: rand::random_range(0..CUSTOMER_COUNT), delta: 1 };
    [add_to_account(-amount), add_to_account(amount)]
        .into_iter()
        .chain(rand::random_bool(0.5).then_some(visit))
        .collect()
}
