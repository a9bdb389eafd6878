//! `slotdb status` names each cause of a slow on-sale, and shows a token only what it may read.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb::{ConnectOptions, Database, TransactionBuilder};
use slotdb_emulator::{Fault, FaultKind, Operation};
use tempfile::TempDir;
use tokio::task::AbortHandle;

use crate::access::{add_token, create_http_client};
use crate::process::Server;
use crate::security::{read_token, run_init, run_with_token};
use crate::store::{LIVE, Store, wait_until};

const CUSTOMER_COUNT: i64 = 20_000;

/// A leader and a follower. The clients use the follower.
struct Cluster {
    nodes: [Server; 2],
    directory: TempDir,
    store: Store,
}

/// Its requests end when it is dropped.
struct Workload(AbortHandle);

impl Drop for Workload {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Cluster {
    fn start() -> Self {
        let (directory, store) = (tempfile::tempdir().unwrap(), Store::start());
        run_init(directory.path()).expect_exit_code(0);
        add_token(directory.path(), &["shop", "--allow", "orders=write", "--allow", "stock=write"]);
        add_token(directory.path(), &["reports", "--allow", "reports=write"]);
        let start_node = || {
            let arguments = ["bench", "node", "--listen", "127.0.0.1:0", "--cache-mib", "2", "--layer-age-ms", "1000"];
            Server::start(store.create_command(LIVE, &arguments).arg("--security-directory").arg(directory.path()))
        };
        let leader = start_node();
        for table in ["orders", "stock", "reports", "customers"] {
            run_with_token(&leader, directory.path(), "admin", &["create-table", table]).expect_exit_code(0);
        }
        Self { nodes: [leader, start_node()], directory, store }
    }

    fn read_authority(&self) -> String {
        std::fs::read_to_string(self.directory.path().join("ca.pem")).unwrap()
    }

    fn connect(&self, token_name: &str) -> Database {
        let options = ConnectOptions {
            token: Some(read_token(self.directory.path(), token_name)),
            ca_certificate_pem: Some(self.read_authority().into_bytes()),
            timeout: Duration::from_secs(60),
            ..ConnectOptions::default()
        };
        self.store.runtime.block_on(Database::connect_with_options([&self.nodes[1].addresses], options)).unwrap()
    }

    /// Each of 4 callers sends one request after another, 20 ms apart.
    fn start_workload<F>(&self, token_name: &str, send_request: fn(Database) -> F) -> Workload
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let database = self.connect(token_name);
        let callers = (0..4).map(|_| database.clone()).map(move |database| async move {
            loop {
                send_request(database.clone()).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
        Workload(self.store.runtime.spawn(join_all(callers)).abort_handle())
    }

    fn run_status(&self, token_name: &str, arguments: &[&str]) -> String {
        let nodes = self.nodes.each_ref().map(|node| node.addresses.as_str()).join(",");
        let arguments = [&["status", "--nodes", &nodes], arguments].concat();
        run_with_token(&self.nodes[0], self.directory.path(), token_name, &arguments).stdout
    }

    fn read_status(&self, token_name: &str) -> Value {
        serde_json::from_str(&self.run_status(token_name, &["--json"])).unwrap()
    }

    /// Waits for two successive reports with writes and with one finding for each of `expected`, which is its cause and
    /// a part of its message. Other processes can starve a node for a while, and that is then reported too.
    #[track_caller]
    fn expect_diagnosis(&self, expected: &[(&str, &str)]) -> Value {
        let (deadline, mut match_count) = (Instant::now() + Duration::from_secs(120), 0);
        loop {
            let status = self.read_status("admin");
            let findings = status["diagnosis"].as_array().unwrap();
            let is_expected = |(finding, (cause, text)): (&Value, &(&str, &str))| {
                finding["cause"] == *cause && finding["message"].as_str().unwrap().contains(text)
            };
            let has_writes = status["activity"]["writes_per_second"].as_f64() > Some(0.0)
                && status["activity"]["write_stages"].is_object();
            let is_match = findings.len() == expected.len() && findings.iter().zip(expected).all(is_expected);
            match_count = if has_writes && is_match { match_count + 1 } else { 0 };
            if match_count == 2 {
                return status;
            }
            assert!(Instant::now() < deadline, "expected {expected:?} in {status:#}");
        }
    }

    fn read_metrics(&self, node: &Server) -> String {
        let request = create_http_client(&self.read_authority()).get(format!("{}/metrics", node.http_urls));
        let request = request.bearer_auth(read_token(self.directory.path(), "read-only"));
        self.store.runtime.block_on(async { request.send().await.unwrap().text().await.unwrap() })
    }
}

async fn insert_order(database: Database) {
    static ORDER_COUNT: AtomicI64 = AtomicI64::new(0);
    let receipt = database.insert("orders", ORDER_COUNT.fetch_add(1, SeqCst), json!({"total_cents": 9800})).await;
    assert!(receipt.unwrap().is_accepted());
}

/// Three of the four attempts conflict.
async fn rewrite_stock(database: Database) {
    let stock = database.get("stock", "secret-gala").await.unwrap();
    let attempts = (0..4).map(|_| database.transaction().check_unchanged(&stock).put("stock", "secret-gala", json!(1)));
    futures::future::try_join_all(attempts.map(|attempt| attempt.commit())).await.unwrap();
}

async fn commit_transaction(transaction: TransactionBuilder) {
    assert!(transaction.commit().await.unwrap().is_committed());
}

fn find_table<'a>(status: &'a Value, name: &str) -> &'a Value {
    status["activity"]["tables"].as_array().unwrap().iter().find(|table| table["table"] == name).unwrap()
}

#[test]
fn status_names_each_of_five_causes_and_none_in_a_healthy_cluster() {
    let cluster = Cluster::start();
    let (admin, runtime) = (cluster.connect("admin"), &cluster.store.runtime);
    let create_text = |word_count| String::from_iter((0..word_count).map(|_| format!("{:x}", rand::random::<u128>())));
    for first_key in (0..CUSTOMER_COUNT).step_by(500) {
        let add_row =
            |transaction: TransactionBuilder, key| transaction.put("customers", key, json!({"notes": create_text(32)}));
        runtime.block_on(commit_transaction((first_key..first_key + 500).fold(admin.transaction(), add_row)));
    }
    let report = admin.transaction().put("reports", 1, json!({"text": "x".repeat(200_000)}));
    cluster.store.wait_for_checkpoint(&json!(runtime.block_on(report.commit()).unwrap().position));
    let _orders = cluster.start_workload("shop", insert_order);

    let status = cluster.expect_diagnosis(&[]);
    assert!(find_table(&status, "orders")["writes_per_second"].as_f64() > Some(0.0), "{status:#}");
    let size_bytes = find_table(&status, "customers")["size_bytes"].as_u64().unwrap();
    assert!((10_000_000..30_000_000).contains(&size_bytes), "{status:#}");
    for item in ["requests", "storage", "cross_zone_traffic", "machines", "nat_gateway"] {
        assert!(status["dollars_per_month"][item].as_f64() > Some(0.0), "{item} in {status:#}");
    }

    let delay = Fault::new(FaultKind::Delay { delay_ms: 300 }).with_operation(Operation::Put);
    cluster.store.emulator.add_fault(delay).unwrap();
    let status = cluster.expect_diagnosis(&[("store", "a PUT takes")]);
    assert!(status["activity"]["write_stages"]["commit_ms"].as_f64() > Some(150.0), "{status:#}");
    cluster.store.emulator.clear_faults();

    let workload = cluster.start_workload("shop", rewrite_stock);
    let status = cluster.expect_diagnosis(&[("hot_key", r#"["secret-gala"] of the table "stock""#)]);
    assert!(status["activity"]["rejections_per_second"]["version_mismatch"].as_f64() > Some(0.0), "{status:#}");
    drop(workload);

    // These requests are as small as the orders. Only the leader sees their cost, and only the follower their client.
    let workload = cluster.start_workload("reports", |database| {
        commit_transaction(database.transaction().set_field("reports", 1, "page", rand::random::<u32>()))
    });
    cluster.expect_diagnosis(&[("costly_client", r#"with the token "reports""#)]);
    drop(workload);

    let workload = cluster.start_workload("admin", |database| {
        let key = rand::random_range(0..CUSTOMER_COUNT);
        commit_transaction(database.transaction().set_field("customers", key, "has_ticket", true))
    });
    let status = cluster.expect_diagnosis(&[("cold_cache", "is cold")]);
    assert!(status["activity"]["write_stages"]["load_ms"].as_f64() > Some(0.0), "{status:#}");
    drop(workload);

    // As a container's CPU limit does.
    let is_throttled = AtomicBool::new(true);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while is_throttled.load(SeqCst) {
                for (signal, duration_ms) in [(Signal::STOP, 70), (Signal::CONT, 30)] {
                    cluster.nodes[1].send_signal(signal);
                    std::thread::sleep(Duration::from_millis(duration_ms));
                }
            }
        });
        let expect_starvation = || cluster.expect_diagnosis(&[("starved_node", &cluster.nodes[1].addresses)]);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(expect_starvation));
        is_throttled.store(false, SeqCst);
        result.unwrap();
    });

    wait_until("the text ends with no diagnosis", || {
        cluster.run_status("admin", &[]).ends_with("\ndiagnosis: No cause of slow requests was found.\n")
    });
}

#[test]
fn hot_key_is_shown_only_to_a_token_that_may_read_it_and_is_soon_forgotten() {
    let cluster = Cluster::start();
    let workload = cluster.start_workload("shop", rewrite_stock);
    for token_name in ["shop", "read-only"] {
        wait_until("the key is shown", || cluster.run_status(token_name, &[]).contains(r#"key ["secret-gala"] of"#));
    }
    wait_until("a report without the key has the key's rejections", || {
        let status = cluster.read_status("reports");
        assert!(
            !status.to_string().contains("secret-gala") && status["activity"]["clients"] == json!([]),
            "{status:#}"
        );
        status["activity"]["tables"][0]["rejections_per_second"].as_f64() > Some(5.0)
    });
    run_with_token(&cluster.nodes[1], cluster.directory.path(), "reports", &["get", "stock", "a"]).expect_exit_code(1);

    let metrics = cluster.read_metrics(&cluster.nodes[1]);
    assert!(!metrics.contains("secret-gala") && !metrics.contains("127.0.0.1"), "{metrics}");
    for series in [
        r#"slotdb_rejections_total{cause="version_mismatch"}"#,
        r#"slotdb_request_errors_total{cause="permission_denied"}"#,
        r#"slotdb_table_requests_total{kind="write",table="stock"}"#,
        r#"slotdb_table_requests_total{kind="read",table="stock"}"#,
        r#"slotdb_client_cost_bytes_total{token="shop"}"#,
    ] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.trim().parse::<f64>().ok());
        assert!(value > Some(0.0), "{series} in {metrics}");
    }
    drop(workload);
    wait_until("the key is forgotten", || cluster.read_status("admin")["activity"]["hot_keys"] == json!([]));
}

#[test]
fn hot_key_of_a_dropped_table_is_hidden_from_a_named_token() {
    let cluster = Cluster::start();
    let workload = cluster.start_workload("shop", rewrite_stock);
    let has_key = |token_name| cluster.read_status(token_name).to_string().contains("secret-gala");
    wait_until("the key is shown", || has_key("shop"));
    drop(workload);
    let admin = cluster.connect("admin");
    cluster.store.runtime.block_on(async {
        admin.drop_table("stock").await.unwrap();
        admin.create_table("stock", Default::default()).await.unwrap();
        admin.get("stock", 0).await.unwrap();
    });
    assert!(!has_key("shop"));
}

#[test]
fn http_request_id_is_returned_and_logged_as_text_without_the_key() {
    let store = Store::start();
    let arguments = ["serve", "--listen", "127.0.0.1:0", "--log", "slotdb_http=debug", "--log-format", "json"];
    let mut node = Server::start(&mut store.create_command(LIVE, &arguments));
    node.run_client(&["create-table", "rows"]).expect_exit_code(0);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let send_request = |path: &str, request_id: Option<&[u8]>| {
        let request = client.put(format!("{}{path}", node.http_urls)).body("1");
        let request = request_id.into_iter().fold(request, |request, id| request.header("X-Request-Id", id));
        let response = store.runtime.block_on(async { request.send().await }).unwrap();
        response.headers()["x-request-id"].to_str().unwrap().to_owned()
    };
    let (path, own_id) = ("/v1/tables/rows/rows/secret-key", r#"cart 7", "status": "x\n"#);
    assert_eq!(send_request(path, Some(own_id.as_bytes())), own_id);
    let unusable_ids = [None, Some(&b""[..]), Some(&[b'a'; 201]), Some(b"a\x9bb"), Some(b"a\tb")];
    let created_ids = std::collections::BTreeSet::from(unusable_ids.map(|id| send_request("/absent", id)));
    assert!(created_ids.len() == 5 && created_ids.iter().all(|id| id.len() == 32), "{created_ids:?}");
    store.emulator.add_fault(Fault::new(FaultKind::InternalError)).unwrap();
    let failed_id = send_request(&format!("{path}?timeout_ms=500"), None);
    store.emulator.clear_faults();

    node.stop(Signal::TERM);
    let log = node.read_log();
    assert!(!log.contains("secret-key"), "{log}");
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let find_event = |id: &str| events.iter().find(|event| event["request_id"] == id).expect(&log);
    assert!(find_event(own_id)["operation"] == "put_row" && find_event(own_id)["status"] == 200, "{log}");
    assert!(created_ids.iter().all(|id| find_event(id)["error"] == "unknown_path"), "{log}");
    assert!(find_event(&failed_id)["level"] == "WARN" && find_event(&failed_id)["error"].is_string(), "{log}");
}

#[test]
fn status_names_a_slow_store_although_one_request_ends_in_its_interval_at_most() {
    let store = Store::start();
    let node = store.start_node(LIVE, "600000");
    crate::store::run_client(&node, &["create-table", "seats"]);
    let database = store.runtime.block_on(Database::connect([node.addresses.clone()])).unwrap();
    store.emulator.add_fault(Fault::new(FaultKind::Delay { delay_ms: 1500 }).with_operation(Operation::Put)).unwrap();
    let write_seat = move || database.transaction().put("seats", 1, json!(1)).commit();
    assert_eq!(store.runtime.block_on(write_seat()).unwrap().outcome, slotdb::Outcome::Committed);
    let writer = store.runtime.spawn(async move {
        loop {
            _ = write_seat().await;
        }
    });
    let _workload = Workload(writer.abort_handle());
    // The store's latency is ignored on a node that lacks CPU time.
    let is_named = |status: &Value| {
        status["diagnosis"]
            .as_array()
            .unwrap()
            .iter()
            .any(|finding| finding["cause"] == "store" || finding["cause"] == "starved_node")
    };
    let statuses =
        Vec::from_iter((0..5).map(|_| crate::store::run_client(&node, &["status", "--sample-ms", "300"]).remove(0)));
    assert!(statuses.iter().all(is_named), "{statuses:#?}");
}
