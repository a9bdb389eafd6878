//! Recovery from an operator's mistakes, on real processes under load, with the leader killed during each step.

mod checker;
mod load;

use std::process::{Child, Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb::{Database, IndexDefinition, KeyRange, NodeRole, Position, Scan, TableOptions};
use slotdb_emulator::{Fault, FaultKind, Operation};

use self::checker::{Checker, Step};
use self::load::{ACCOUNTS, CUSTOMER_COUNT, CUSTOMERS, Load, commit_steps};
use crate::history::{create_secret, read_objects};
use crate::process::{Output, Server, create_command};
use crate::store::*;

const RESTORED: &str = "s3://test/restored";
const UNDONE: &str = "customers_undone";

struct Cluster<'a> {
    store: &'a Store,
    nodes: Vec<Server>,
    database: Database,
}

impl<'a> Cluster<'a> {
    fn start(store: &'a Store, url: &str, node_count: usize) -> Self {
        let flags = ["bench", "node", "--listen", "127.0.0.1:0", "--layer-age-ms", "200"];
        let nodes: Vec<_> = (0..node_count).map(|_| Server::start(&mut store.create_command(url, &flags))).collect();
        let database = store.runtime.block_on(load::connect(nodes.iter().map(|node| &node.addresses)));
        Self { store, nodes, database }
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(&[arguments, &["--json"]].concat());
        command.env("SLOTDB_NODES", Vec::from_iter(self.nodes.iter().map(|node| &*node.addresses)).join(","));
        command
    }

    /// Returns its index.
    fn find_leader(&self) -> usize {
        let is_leader = |node: &Server| {
            let read_role = async { load::connect([&node.addresses]).await.get_status().await.unwrap().role };
            self.store.runtime.block_on(read_role) == NodeRole::Leader
        };
        let index = std::cell::Cell::new(None);
        wait_until("a node leads", || {
            index.set(self.nodes.iter().position(is_leader));
            index.get().is_some()
        });
        index.get().unwrap()
    }

    /// Holds the PUTs of `key_substring`, so that the operation which `start` begins cannot end before the kill.
    fn kill_leader_during<T>(&mut self, key_substring: &str, start: impl FnOnce(&Self) -> T) -> T {
        let (index, emulator) = (self.find_leader(), &self.store.emulator);
        let fault = Fault::new(FaultKind::Hold).with_operation(Operation::Put).with_key_substring(key_substring);
        let fault_id = emulator.add_fault(fault).unwrap();
        let operation = start(self);
        wait_until("a PUT is held", || emulator.get_fault_status(fault_id).unwrap().injected_count > 0);
        self.nodes.remove(index).stop(Signal::KILL);
        emulator.clear_faults();
        operation
    }

    fn count_rows(&self, table: &str, limit: usize) -> usize {
        let page = self.store.runtime.block_on(self.database.scan(Scan::new(table, KeyRange::all()).limit(limit)));
        page.map_or(0, |page| page.rows.len())
    }
}

fn wait_for_result(child: Child) -> Value {
    Output::from(child.wait_with_output().unwrap()).expect_exit_code(0).parse_lines().remove(0)
}

/// Customer 0 has the secret. Every tenth customer expires in a day.
async fn create_tables(database: &Database, checker: &Checker) {
    for table in [ACCOUNTS, CUSTOMERS] {
        database.create_table(table, TableOptions::default()).await.unwrap();
    }
    database.create_index(CUSTOMERS, IndexDefinition::new("by_email", ["email"]).unique()).await.unwrap();
    for first_key in (0..CUSTOMER_COUNT).step_by(1000) {
        let steps = (first_key..first_key + 1000).map(|key| {
            let email = if key == 0 { create_secret("deleted") } else { format!("{key}@example.com") };
            Step::Create { table: CUSTOMERS, key, value: json!({ "email": email }), has_ttl: key % 10 == 9 }
        });
        commit_steps(database, checker, steps.collect()).await.unwrap();
    }
}

#[test]
fn a_bad_deploy_and_a_drop_are_undone_and_a_row_is_erased_under_load() {
    let (store, checker) = (Store::start(), Checker::default());
    let runtime = &store.runtime;
    let mut cluster = Cluster::start(&store, LIVE, 3);
    runtime.block_on(create_tables(&cluster.database, &checker));
    let load = Load::start(runtime, &cluster.database, &checker);
    load.wait_for_progress();

    // A bad deploy deletes customers and corrupts a balance.
    let commit_bad_steps = |cluster: &Cluster| {
        let (database, checker) = (cluster.database.clone(), checker.clone());
        let steps = vec![
            Step::DeleteFirst { table: CUSTOMERS, limit: 5000 },
            Step::Add { table: ACCOUNTS, key: 0, delta: 1000 },
        ];
        runtime.spawn(async move { commit_steps(&database, &checker, steps).await.unwrap() })
    };
    let good_position = Position(runtime.block_on(commit_bad_steps(&cluster)).unwrap().0 - 1);
    runtime.block_on(cluster.kill_leader_during("live/log/", commit_bad_steps)).unwrap();
    load.wait_for_progress();

    // The database is restored to the position before it, and the old one is sealed.
    let arguments = ["restore", "--to", RESTORED, "--position", &good_position.to_string(), "--json"];
    wait_for_result(
        cluster.kill_leader_during("restored/", |_| store.create_command(LIVE, &arguments).spawn().unwrap()),
    );
    load.wait_for_progress();
    load.stop(runtime);
    assert_eq!(runtime.block_on(checker.check_tables(&cluster.database, None)).sum_balances(), 2000);
    store.run_command(LIVE, &["seal", "--successor", RESTORED]).expect_exit_code(0);
    drop(cluster);
    assert!(read_objects(&store, LIVE).0.contains("deleted"));
    checker.discard_commits_after(good_position);
    let mut cluster = Cluster::start(&store, RESTORED, 4);
    let tables = runtime.block_on(checker.check_tables(&cluster.database, None));
    assert_eq!((tables.sum_balances(), tables.count_rows(CUSTOMERS)), (0, CUSTOMER_COUNT as usize));
    let load = Load::start(runtime, &cluster.database, &checker);
    load.wait_for_progress();

    // A table that the load writes is dropped.
    let dropping = cluster.kill_leader_during("restored/log/", |cluster| {
        let database = cluster.database.clone();
        runtime.spawn(async move { database.drop_table(CUSTOMERS).await.unwrap() })
    });
    let drop_position = runtime.block_on(dropping).unwrap();
    let undo_position = Position(drop_position.0 - 1);
    checker.record_commit(drop_position, vec![Step::Drop { table: CUSTOMERS }], Vec::new());
    load.wait_for_progress();

    // Its undo is killed, and the leader is killed during the run that continues it.
    let read_checkpoint_position = || runtime.block_on(cluster.database.get_status()).unwrap().checkpoint_position;
    wait_until("the table is only in the history", || read_checkpoint_position() >= drop_position);
    let position = undo_position.to_string();
    let arguments = ["restore-table", CUSTOMERS, "--as", UNDONE, "--at-position", &position, "--concurrency", "1"];
    let delay =
        Fault::new(FaultKind::Delay { delay_ms: 200 }).with_operation(Operation::Put).with_key_substring("/log/");
    store.emulator.add_fault(delay).unwrap();
    let mut undo = cluster.create_command(&arguments).spawn().unwrap();
    wait_until("the undo has written a row", || cluster.count_rows(UNDONE, 1) > 0);
    undo.kill().and_then(|()| undo.wait()).unwrap();
    let first_count = cluster.count_rows(UNDONE, usize::MAX);
    let undo = cluster.create_command(&arguments).spawn().unwrap();
    wait_until("the undo continues", || cluster.count_rows(UNDONE, first_count + 1001) > first_count + 1000);
    let summary = wait_for_result(cluster.kill_leader_during("restored/log/", |_| undo));
    assert_eq!(summary["row_count"], CUSTOMER_COUNT);
    assert!((1000..CUSTOMER_COUNT).contains(&summary["resumed_count"].as_i64().unwrap()), "{summary}");
    load.wait_for_progress();
    let copy_position = runtime.block_on(checker::compare_copy(&cluster.database, (CUSTOMERS, undo_position), UNDONE));
    let copy = Step::Copy { table: CUSTOMERS, position: undo_position, destination: UNDONE };
    checker.record_commit(copy_position, vec![copy], Vec::new());

    // The customer with the secret is deleted and purged.
    let steps = vec![Step::DeleteFirst { table: UNDONE, limit: 1 }];
    let deletion_position = runtime.block_on(commit_steps(&cluster.database, &checker, steps)).unwrap();
    load.wait_for_progress();
    let purge = cluster.kill_leader_during("restored/checkpoints/", |cluster| {
        let purge = cluster.create_command(&["purge", "--timeout-ms", "15000"]).spawn().unwrap();
        let read_purge_position = || runtime.block_on(cluster.database.get_retention()).unwrap().purge_position;
        wait_until("the purge has started", || read_purge_position() > deletion_position);
        purge
    });
    let purge_position = Position(wait_for_result(purge)["position"].as_u64().unwrap());
    load.wait_for_progress();
    load.stop(runtime);
    for position in [Some(purge_position), None] {
        let tables = runtime.block_on(checker.check_tables(&cluster.database, position));
        assert_eq!((tables.sum_balances(), tables.count_rows(UNDONE)), (0, CUSTOMER_COUNT as usize - 1));
    }
    Output::collect(&mut cluster.create_command(&arguments), b"").expect_error("no longer retained");
    drop(cluster);
    assert_eq!(read_objects(&store, RESTORED).0, [].into());
    store.run_command(RESTORED, &["verify"]).expect_exit_code(0);
    runtime.block_on(checker.check_tables(&Cluster::start(&store, RESTORED, 1).database, None));
}
