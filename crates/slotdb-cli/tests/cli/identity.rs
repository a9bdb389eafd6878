//! A client, a cluster and a load balancer keep to one database, and a seal retires it.

use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use slotdb::{ConnectOptions, Database, Error, RefusalReason, Route, TableOptions};
use slotdb_backup::check_sealable;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, StorageProfile};
use slotdb_format::store::StoreResponse;
use slotdb_format::stored::abort_list::create_closing_request;
use slotdb_store::{Bucket, BucketOptions, ObjectClient};

use crate::process::{Output, SECRET_ACCESS_KEY, Server, create_command};

const OLD: &str = "s3://test/old";
const NEW: &str = "s3://test/new";
const ANY_PORT: &str = "127.0.0.1:0";

struct Store(Emulator);

impl Store {
    fn start() -> Self {
        Self(Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap())
    }

    fn create_command(&self, url: &str, arguments: &[&str]) -> Command {
        create_command(&[arguments, &["--bucket", url, "--endpoint", &self.0.get_endpoint()]].concat())
    }

    fn run_command(&self, url: &str, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_command(url, arguments), b"")
    }

    fn start_node(&self, url: &str, address: &str, arguments: &[&str]) -> Server {
        Server::start(
            self.create_command(url, &["serve", "--listen", address, "--http-listen", ANY_PORT]).args(arguments),
        )
    }

    /// Returns once the node has the table `seats`.
    fn start_ready_node(&self, url: &str) -> Server {
        let node = self.start_node(url, ANY_PORT, &[]);
        node.run_client(&["create-table", "seats"]).expect_exit_code(0);
        node
    }
}

fn run_client(nodes: &[&Server], arguments: &[&str]) -> Output {
    let addresses: Vec<&str> = nodes.iter().map(|node| node.addresses.as_str()).collect();
    Output::collect(create_command(arguments).env("SLOTDB_NODES", addresses.join(",")), b"")
}

fn get_status(node: &Server) -> Value {
    node.run_client(&["status", "--json", "--sample-ms", "10"]).parse_lines()[0]["nodes"][0]["status"].clone()
}

fn get_database_id(node: &Server) -> String {
    get_status(node)["database_id"].as_str().unwrap().to_owned()
}

fn connect_lazily(nodes: &[&Server]) -> Database {
    let options = ConnectOptions { timeout: Duration::from_secs(60), ..Default::default() };
    Database::connect_lazily(nodes.iter().map(|node| &node.addresses), options).unwrap()
}

/// Returns the status code and the body.
async fn send_get(node: &Server, path: &str, database_id: Option<&str>) -> (u16, String) {
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(format!("{}{path}", node.http_urls));
    let request = database_id.into_iter().fold(request, |request, id| request.header("Slotdb-Database-Id", id));
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

pub async fn wait_until(condition: &str, mut is_met: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_met().await {
        assert!(Instant::now() < deadline, "timed out waiting until {condition}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn addresses_of_two_databases_are_refused_unless_the_client_is_pinned() {
    let store = Store::start();
    let (old, mut new) = (store.start_ready_node(OLD), store.start_ready_node(NEW));
    let (old_id, new_id) = (get_database_id(&old), get_database_id(&new));
    let status = run_client(&[&old, &new], &["status", "--sample-ms", "10"]).expect_exit_code(1);
    assert!(status.stdout.contains(&old_id) && status.stdout.contains(&new_id), "{status:?}");

    for key in ["1", "2", "3", "4"] {
        run_client(&[&old, &new], &["put", "seats", key, "{}", "--database-id", &new_id]).expect_exit_code(0);
    }
    let count_rows = |node: &Server| node.run_client(&["scan", "seats", "--json"]).parse_lines().len();
    assert_eq!((count_rows(&old), count_rows(&new)), (0, 4));
    old.run_client(&["tables", "--database-id", &new_id]).expect_error(&old_id);
    assert_eq!(send_get(&old, "/v1/tables", Some(&old_id)).await.0, 200);
    assert_eq!(send_get(&old, "/v1/tables", Some(&new_id)).await.0, 421);
    assert_eq!(send_get(&old, "/v1/tables", Some("tickets")).await.0, 400);

    // The second address answers only after the client has been served by the first.
    new.send_signal(Signal::STOP);
    let database = connect_lazily(&[&old, &new]);
    database.list_tables().await.unwrap();
    new.send_signal(Signal::CONT);
    wait_until("the client refuses requests", async || database.list_tables().await.is_err()).await;
    let Err(Error::Refused(RefusalReason::WrongDatabase(message))) = database.insert("seats", 9, json!({})).await
    else {
        panic!("the write was not refused")
    };
    assert!([&old_id, &new_id, &old.addresses, &new.addresses].iter().all(|part| message.contains(*part)), "{message}");
    new.stop(Signal::KILL);
    wait_until("the client works again", async || database.list_tables().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_another_database_at_a_peers_address_refuses_clients_until_the_seal() {
    let store = Store::start();
    let (leader, mut follower) = (store.start_ready_node(OLD), store.start_ready_node(OLD));
    wait_until("the nodes are linked", async || {
        [&leader, &follower].map(get_status).iter().any(|status| status["follower_count"] == 1)
    })
    .await;
    follower.stop(Signal::TERM);
    let foreign_node = store.start_node(NEW, &follower.addresses, &[]);
    wait_until("the node refuses HTTP requests", async || send_get(&foreign_node, "/v1/tables", None).await.0 == 421)
        .await;
    assert_eq!(send_get(&foreign_node, "/readyz", None).await.0, 503);
    foreign_node.run_client(&["create-table", "seats"]).expect_error(&get_database_id(&leader));
    run_client(&[&leader, &foreign_node], &["put", "seats", "1", "{}"]).expect_exit_code(0);
    run_client(&[&leader, &foreign_node], &["status", "--sample-ms", "10"]).expect_exit_code(1);

    store.run_command(OLD, &["seal", "--successor", NEW]).expect_exit_code(0);
    wait_until("the node is ready", async || send_get(&foreign_node, "/readyz", None).await.0 == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_the_store_is_not_ready_and_does_not_hold_back_the_successor() {
    let store = Store::start();
    let mut leader = store.start_ready_node(OLD);
    let mut command = store.create_command(OLD, &["serve", "--listen", ANY_PORT, "--http-listen", ANY_PORT]);
    let follower = Server::start(command.env("AWS_ACCESS_KEY_ID", "follower"));
    wait_until("the follower is ready", async || send_get(&follower, "/readyz", None).await.0 == 200).await;
    store.0.add_fault(Fault::new(FaultKind::Hang).with_client("follower")).unwrap();
    // The follower's requests work through the leader while that runs.
    follower.run_client(&["retention"]).expect_exit_code(0);
    assert_eq!(send_get(&follower, "/readyz", None).await.0, 200);
    leader.stop(Signal::TERM);
    wait_until("the follower has lost the store", async || {
        send_get(&follower, "/readyz", None).await.1.contains("cannot use the store")
    })
    .await;

    store.run_command(OLD, &["restore", "--to", NEW, "--seal-source"]).expect_exit_code(0);
    let successor = store.start_node(NEW, &leader.addresses, &[]);
    // A notice would arrive in this time.
    tokio::time::sleep(Duration::from_secs(1)).await;
    wait_until("the successor is ready", async || send_get(&successor, "/readyz", None).await.0 == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_follower_notices_the_loss_of_the_store_before_its_poll_fails() {
    let store = Store::start();
    let _leader = store.start_ready_node(OLD);
    let mut command = store.create_command(OLD, &["serve", "--listen", ANY_PORT, "--http-listen", ANY_PORT]);
    let follower = Server::start(command.env("AWS_ACCESS_KEY_ID", "follower"));
    wait_until("the follower is ready", async || send_get(&follower, "/readyz", None).await.0 == 200).await;
    // A hanging poll fails only after 60 s. The route through the leader hangs too.
    store.0.add_fault(Fault::new(FaultKind::Hang)).unwrap();
    let lost_at = Instant::now();
    wait_until("the follower is not ready", async || send_get(&follower, "/readyz", None).await.0 == 503).await;
    assert!(lost_at.elapsed() < Duration::from_secs(15), "the follower was ready for {:?}", lost_at.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stays_ready_while_gets_of_the_floor_are_slow() {
    let store = Store::start();
    let node = store.start_ready_node(OLD);
    store.0.add_fault(Fault::new(FaultKind::Delay { delay_ms: 4000 }).with_key_substring("/floor")).unwrap();
    // Includes a poll of the floor.
    let deadline = Instant::now() + Duration::from_secs(15);
    while Instant::now() < deadline {
        node.run_client(&["create-table", "seats"]);
        let (status, body) = send_get(&node, "/readyz", None).await;
        assert_eq!(status, 200, "{body}");
    }
}

/// Two linked nodes of `OLD` that have lost the store, and the address of a third, which they watch.
async fn start_nodes_without_store(store: &Store) -> ([Server; 2], String) {
    let old_nodes = [(); 2].map(|()| {
        let mut command = store.create_command(OLD, &["serve", "--listen", ANY_PORT, "--http-listen", ANY_PORT]);
        Server::start(command.env("AWS_ACCESS_KEY_ID", "old"))
    });
    let mut replaced_node = store.start_ready_node(OLD);
    wait_until("the nodes are linked", async || old_nodes.iter().any(|node| get_status(node)["follower_count"] == 2))
        .await;
    replaced_node.stop(Signal::TERM);
    store.0.add_fault(Fault::new(FaultKind::Hang).with_client("old")).unwrap();
    for node in &old_nodes {
        wait_until("the node is not ready", async || send_get(node, "/readyz", None).await.0 == 503).await;
    }
    (old_nodes, replaced_node.addresses.clone())
}

#[tokio::test(flavor = "multi_thread")]
async fn linked_nodes_without_the_store_do_not_hold_back_the_successor_of_a_cut_over() {
    let procedures: [&[&[&str]]; 2] =
        [&[&["restore", "--to", NEW, "--seal-source"]], &[&["restore", "--to", NEW], &["seal", "--successor", NEW]]];
    for commands in procedures {
        let store = Store::start();
        let (_old_nodes, address) = start_nodes_without_store(&store).await;
        for arguments in commands {
            store.run_command(OLD, arguments).expect_exit_code(0);
        }
        let successor = store.start_node(NEW, &address, &[]);
        // A notice arrives in this time.
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_ne!(
            send_get(&successor, "/v1/tables", None).await.0,
            421,
            "the successor of {commands:?} refuses clients"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn seal_releases_a_running_successor_beside_linked_nodes_without_the_store() {
    let store = Store::start();
    let (_old_nodes, address) = start_nodes_without_store(&store).await;
    store.run_command(OLD, &["restore", "--to", NEW]).expect_exit_code(0);
    let node = store.start_node(NEW, &address, &[]);
    wait_until("the node refuses clients", async || send_get(&node, "/v1/tables", None).await.0 == 421).await;
    store.run_command(OLD, &["seal", "--successor", NEW]).expect_exit_code(0);
    wait_until("the node serves", async || send_get(&node, "/v1/tables", None).await.0 == 200).await;
}

/// To all nodes, this is an outage in which a node starts on a test restore.
#[tokio::test(flavor = "multi_thread")]
async fn linked_nodes_without_the_store_hold_back_any_other_copy_until_a_named_remedy() {
    let store = Store::start();
    let (old_nodes, address) = start_nodes_without_store(&store).await;
    store.run_command(OLD, &["restore", "--to", NEW]).expect_exit_code(0);
    let node = store.start_node(NEW, &address, &[]);
    wait_until("the node refuses clients", async || send_get(&node, "/v1/tables", None).await.0 == 421).await;
    node.run_client(&["create-table", "seats"]).expect_error("stop that cluster, or pass --database-id");
    drop(old_nodes);
    wait_until("the node is ready", async || send_get(&node, "/readyz", None).await.0 == 200).await;
}

#[test]
fn a_node_creates_no_database_when_an_existing_one_was_meant() {
    let (store, cache) = (Store::start(), tempfile::tempdir().unwrap());
    let cache_arguments = ["--cache-directory", cache.path().to_str().unwrap()];
    let database_id = get_database_id(&store.start_node(OLD, ANY_PORT, &cache_arguments));
    let serve =
        |url, arguments: &[&str]| store.run_command(url, &[&["serve", "--listen", ANY_PORT], arguments].concat());
    serve(NEW, &cache_arguments).expect_error("last used for s3://test/old");
    serve(NEW, &["--database-id", &database_id]).expect_error("holds no database");
    store.run_command(NEW, &["verify"]).expect_error("there is no database");
    serve(OLD, &["--database-id", &"0".repeat(32)]).expect_error(&database_id);
    store.start_node(OLD, ANY_PORT, &["--database-id", &database_id]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cutover_under_load_keeps_every_acknowledged_write_and_no_refused_one() {
    let store = Store::start();
    let nodes = [(); 3].map(|()| store.start_ready_node(OLD));
    connect_lazily(&[&nodes[0]]).create_table("orders", TableOptions { direct: true }).await.unwrap();
    let writers = (0..6_i64).map(|writer_index| {
        let route = [Route::Log, Route::Direct][writer_index as usize % 2];
        let database = connect_lazily(&[&nodes[writer_index as usize % 3]]).with_route(route);
        tokio::spawn(async move {
            for row_index in 0_i64.. {
                if let Err(error) = database.insert("orders", (writer_index, row_index), json!({})).await {
                    return (writer_index, row_index, error);
                }
            }
            unreachable!("the seal ends the writes")
        })
    });
    let writers: Vec<_> = writers.collect();
    wait_until("writes flow", async || get_status(&nodes[0])["position"].as_u64() > Some(100)).await;
    store.run_command(OLD, &["restore", "--to", OLD, "--seal-source"]).expect_error("the source was not changed");
    store.run_command(OLD, &["restore", "--to", NEW, "--seal-source"]).expect_exit_code(0);

    let successor = store.start_ready_node(NEW);
    for writer in writers {
        let (writer_index, failed_index, error) = writer.await.unwrap();
        assert!(error.to_string().contains(NEW), "{error}");
        let has_row = |row_index: i64| {
            let key = json!([writer_index, row_index]);
            successor.run_client(&["scan", "orders", "--json"]).parse_lines().iter().any(|row| row["key"] == key)
        };
        let count_rows = || {
            let rows = successor.run_client(&["scan", "orders", "--json"]).parse_lines();
            rows.iter()
                .filter(|row| row["key"][0] == writer_index && row["key"][1].as_i64() < Some(failed_index))
                .count()
        };
        wait_until("every acknowledged row is folded", async || count_rows() as i64 == failed_index).await;
        assert!(matches!(error, Error::OutcomeUnknown { .. }) || !has_row(failed_index), "{error}");
    }
    for node in &nodes {
        wait_until("the node has read the seal", async || send_get(node, "/readyz", None).await.1.contains(NEW)).await;
        assert_eq!(send_get(node, "/v1/tables", None).await.0, 410);
    }
    run_client(&[&nodes[0], &nodes[1], &successor], &["put", "seats", "1", "{}"]).expect_exit_code(0);
    successor.run_client(&["get", "seats", "1"]).expect_exit_code(0);
    store.run_command(OLD, &["verify"]).expect_exit_code(0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_holds_against_a_paused_leader_and_a_restart_and_is_not_copied() {
    let store = Store::start();
    let mut node = store.start_ready_node(OLD);
    let database = connect_lazily(&[&node]);
    database.create_table("orders", TableOptions { direct: true }).await.unwrap();
    node.send_signal(Signal::STOP);
    for _ in 0..2 {
        store.run_command(OLD, &["seal", "--successor", NEW]).expect_exit_code(0);
    }
    store.run_command(OLD, &["seal", "--no-successor"]).expect_error(NEW);
    node.send_signal(Signal::CONT);
    let direct = database.with_route(Route::Direct);
    let results = tokio::join!(direct.insert("orders", 1, json!({})), database.insert("seats", 1, json!({})));
    for error in [results.0.unwrap_err(), results.1.unwrap_err()] {
        assert!(error.to_string().contains(NEW), "{error}");
    }
    let result = database.insert("seats", 2, json!({})).await;
    assert!(matches!(result, Err(Error::Refused(RefusalReason::Sealed(_)))), "{result:?}");
    assert!(matches!(database.list_tables().await, Err(Error::Refused(RefusalReason::Sealed(_)))));
    assert!(node.stop(Signal::TERM).success());

    store.start_node(OLD, ANY_PORT, &[]).run_client(&["put", "seats", "3", "{}"]).expect_error(NEW);
    store.run_command(OLD, &["backup", "--to", "s3://test/backup"]).expect_exit_code(0);
    store.run_command("s3://test/backup", &["restore", "--to", NEW]).expect_exit_code(0);
    store.start_node(NEW, ANY_PORT, &[]).run_client(&["put", "seats", "3", "{}", "--if-absent"]).expect_exit_code(0);
    let options = BucketOptions::new("s3://test/backup").with_endpoint(store.0.get_endpoint());
    let backup = ObjectClient::from_bucket(&Bucket::open(&options.with_credentials("a", "b")).unwrap());
    assert_eq!(check_sealable(&backup).await.unwrap(), None, "the backup has the source's seal");
}

#[tokio::test(flavor = "multi_thread")]
async fn direct_acknowledgements_end_before_the_log_does() {
    let store = Store::start();
    let node = store.start_ready_node(OLD);
    let database = connect_lazily(&[&node]).with_route(Route::Direct);
    database.create_table("orders", TableOptions { direct: true }).await.unwrap();
    let mut key = 0;
    let mut insert_row = async || {
        key += 1;
        database.insert("orders", key, json!({})).await.unwrap()
    };
    wait_until("an insert takes the direct path", async || insert_row().await.is_direct()).await;

    // The first step of a seal, as an interrupted command leaves it.
    let options = BucketOptions::new(OLD).with_endpoint(store.0.get_endpoint());
    let bucket = Bucket::open(&options.with_credentials("dummy", SECRET_ACCESS_KEY)).unwrap();
    let request = create_closing_request(0, None).unwrap().unwrap();
    assert_eq!(bucket.try_execute(request).await.unwrap(), StoreResponse::Done);
    for _ in 0..50 {
        assert!(insert_row().await.verdict.is_some_and(|verdict| verdict.is_committed()));
    }
    store.run_command(OLD, &["seal", "--no-successor"]).expect_exit_code(0);
    node.run_client(&["put", "seats", "1", "{}"]).expect_error("sealed and has no successor");
}

#[test]
fn a_handshake_may_take_as_long_as_the_timeout() {
    let store = Store::start();
    let node = store.start_ready_node(OLD);
    let (listener, node_address) = (TcpListener::bind(ANY_PORT).unwrap(), node.addresses.clone());
    let proxy_address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let node_address = node_address.clone();
            std::thread::spawn(move || {
                std::thread::sleep(Duration::from_millis(3500));
                let node = TcpStream::connect(node_address)?;
                let (mut source, mut sink) = (client.try_clone()?, node.try_clone()?);
                std::thread::spawn(move || std::io::copy(&mut source, &mut sink));
                std::io::copy(&mut &node, &mut &client)
            });
        }
    });
    node.run_client(&["status", "--sample-ms", "10", "--nodes", &proxy_address]).expect_exit_code(0);
}
