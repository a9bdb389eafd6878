//! An emulator with one database, and commands that use it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use serde_json::Value;
use slotdb_checkpoint::{CheckpointBucket, read_newest};
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile};
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::ids::{DatabaseId, IntentId, NodeId, Sequence, WriterId};
use slotdb_format::model::{Insert, Intent, Operation, Submission};
use slotdb_format::store::{InboxName, ObjectName, PutCondition};
use slotdb_store::{Bucket, BucketOptions, ObjectClient};

use crate::process::{Output, SECRET_ACCESS_KEY, Server, create_command};

pub const LIVE: &str = "s3://test/live";
/// A node would otherwise connect to the leader's address in a fixture, which any process may have by now.
pub const ISOLATION: [&str; 4] = ["--listen", "127.0.0.1:0", "--block-peers-while-exists", env!("CARGO_MANIFEST_DIR")];

pub struct Store {
    pub emulator: Emulator,
    pub runtime: tokio::runtime::Runtime,
    /// Reaches the database at `LIVE`.
    pub client: ObjectClient,
}

impl Store {
    pub fn start() -> Self {
        let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let options = BucketOptions::new(LIVE)
            .with_endpoint(emulator.get_endpoint())
            .with_credentials("dummy", SECRET_ACCESS_KEY);
        let client = runtime.block_on(async { ObjectClient::new(Bucket::open(&options).unwrap().get_object_store()) });
        Self { emulator, runtime, client }
    }

    pub fn open_client(&self, url: &str) -> ObjectClient {
        let options = BucketOptions::new(url).with_endpoint(self.emulator.get_endpoint()).with_credentials("a", "b");
        self.runtime.block_on(async { ObjectClient::new(Bucket::open(&options).unwrap().get_object_store()) })
    }

    pub fn create_command(&self, url: &str, arguments: &[&str]) -> std::process::Command {
        create_command(&[arguments, &["--bucket", url, "--endpoint", &self.emulator.get_endpoint()]].concat())
    }

    pub fn run_command(&self, url: &str, arguments: &[&str]) -> Output {
        Output::collect(&mut self.create_command(url, arguments), b"")
    }

    pub fn start_node(&self, url: &str, layer_age_ms: &str) -> Server {
        Server::start(self.create_command(url, &["bench", "node", "--layer-age-ms", layer_age_ms]).args(ISOLATION))
    }

    /// The store's clock stays `lag_ms` behind. A node would not create the database then, but earlier releases did.
    pub fn start_node_with_lagging_log_time(&self, lag_ms: i64) -> Server {
        self.write_object("database", encode_object(ObjectKind::Database, &DatabaseId(1)).into());
        self.emulator.set_clock_offset_ms(-lag_ms).unwrap();
        self.start_node(LIVE, "100")
    }

    pub fn read_object(&self, path: &str) -> Vec<u8> {
        self.runtime.block_on(self.client.get_object(path)).unwrap().unwrap().bytes.into()
    }

    pub fn write_object(&self, path: &str, bytes: Vec<u8>) {
        self.runtime.block_on(self.client.put_object(path, bytes.into(), PutCondition::Overwrite)).unwrap();
    }

    pub fn delete_object(&self, path: &str) {
        self.runtime.block_on(self.client.delete_objects(vec![path.to_owned()])).unwrap();
    }

    pub fn download_directory(&self, directory: &Path) {
        for path in self.list_paths("") {
            std::fs::create_dir_all(directory.join(&path).parent().unwrap()).unwrap();
            std::fs::write(directory.join(&path), self.read_object(&path)).unwrap();
        }
    }

    pub fn list_paths(&self, directory: &str) -> Vec<String> {
        let paths = self.client.list_objects(directory, None).map_ok(|object| object.path);
        self.runtime.block_on(paths.try_collect()).unwrap()
    }

    pub fn wait_for_checkpoint(&self, position: &Value) {
        let read_position = || self.runtime.block_on(read_newest(&self.client)).unwrap().record.cursor.head.position.0;
        wait_until("a checkpoint is published", || read_position() >= position.as_u64().unwrap());
    }

    pub fn upload_directory(&self, root: &Path, directory: &Path) {
        for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            match path.is_dir() {
                true => self.upload_directory(root, &path),
                false => {
                    self.write_object(path.strip_prefix(root).unwrap().to_str().unwrap(), std::fs::read(&path).unwrap())
                }
            }
        }
    }

    /// Writes an acknowledged direct insert into the table `orders`, as a node would.
    pub fn write_inbox_object(&self, number: u64, key: &str, value: Value) {
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(number) };
        let operation =
            Operation::Insert(Insert { table: "orders".into(), table_id: None, key: key.into(), value: value.into() });
        let submission =
            Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
        let name = ObjectName::Inbox(InboxName { node_id: NodeId(1), number });
        self.write_object(&name.to_string(), encode_object(ObjectKind::Inbox, &vec![submission]).into());
    }

    pub fn wait_for_fold(&self) {
        wait_until("the inbox is empty", || self.list_paths("inbox").is_empty());
    }
}

pub fn wait_until(condition: &str, is_met: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_met() {
        assert!(Instant::now() < deadline, "timed out waiting until {condition}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn run_client(node: &Server, arguments: &[&str]) -> Vec<Value> {
    node.run_client(&[arguments, &["--json"]].concat()).expect_exit_code(0).parse_lines()
}

#[track_caller]
pub fn put_row(node: &Server, arguments: &[&str]) -> Value {
    run_client(node, &[&["put"], arguments].concat())[0]["position"].clone()
}

#[track_caller]
pub fn scan_values(node: &Server, arguments: &[&str]) -> Value {
    run_client(node, &[&["scan"], arguments].concat()).iter().map(|row| row["value"].clone()).collect()
}

pub fn get_fixture_directory(format_version: u16) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format_version}"))
}
