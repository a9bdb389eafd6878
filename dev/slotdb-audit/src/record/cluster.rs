//! The emulator and the node processes. Each node has its own access key id, which storage faults select.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use slotdb::{Bucket, BucketOptions, ConnectOptions, Database, NodeOptions, NodeRole, Position, ZonalOptions};
use slotdb_emulator::{Emulator, EmulatorConfig, create_s3_builder};
use slotdb_testkit::{SECRET_ACCESS_KEY, ServerProcess, Signal, create_command, create_node_command, set_credentials};

use super::client::Recorder;
use super::{HEALTHY_TIMEOUT, RecordOptions};

const BUCKET: &str = "audit";
pub const ZONAL_BUCKETS: [&str; 3] = ["audit--az1--x-s3", "audit--az2--x-s3", "audit--az3--x-s3"];
pub const LIVE_PREFIX: &str = "db";
const SECURITY_DIRECTORY_NAME: &str = "security";
/// Keeps the end of a restored log readable.
const RESTORED_RETENTION_MS: u64 = 3_600_000;
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// For a question to a node that may be paused.
pub const QUERY_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Cluster {
    pub emulator: Emulator,
    /// That of the database which the nodes serve. A promotion without loss changes it.
    pub live_prefix: Mutex<&'static str>,
    options: RecordOptions,
    directory: PathBuf,
    recorder: Arc<Recorder>,
    nodes: Vec<Mutex<Node>>,
}

struct Node {
    /// Has port 0 until the first process has bound it.
    address: String,
    /// The same for HTTP.
    http_address: String,
    clock_offset_ms: i64,
    process: Option<ServerProcess>,
}

/// With `options.tls`, creates the certificates and tokens in `directory`. Returns what clients connect with.
pub fn prepare_security(options: &RecordOptions, directory: &Path) -> anyhow::Result<ConnectOptions> {
    // A client of one node must keep sending to it through its faults.
    let connect_options = ConnectOptions { discover_nodes: false, ..ConnectOptions::default() };
    if !options.tls {
        return Ok(connect_options);
    }
    let (path, mut command) = (directory.join(SECURITY_DIRECTORY_NAME), create_command(&options.binary));
    let output = command.args(["security", "init"]).arg(&path).args(["--host", &get_host()]).output()?;
    anyhow::ensure!(output.status.success(), "security init failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(ConnectOptions {
        token: Some(std::fs::read_to_string(path.join("admin.token"))?.trim().to_owned()),
        ca_certificate_pem: Some(std::fs::read(path.join("ca.pem"))?),
        ..connect_options
    })
}

/// A copy has at `last_position` the state that its source has at `source_position`.
#[derive(serde::Deserialize)]
pub struct CopyPositions {
    pub source_position: Position,
    pub last_position: Position,
}

impl Cluster {
    pub async fn start(options: &RecordOptions, directory: &Path, recorder: Arc<Recorder>) -> anyhow::Result<Self> {
        let config = EmulatorConfig { profile: options.storage_profile, seed: options.seed, ..Default::default() };
        let address = format!("{}:0", get_host());
        let create_node = |_| {
            Mutex::new(Node {
                address: address.clone(),
                http_address: address.clone(),
                clock_offset_ms: 0,
                process: None,
            })
        };
        let cluster = Self {
            emulator: Emulator::start(config)?,
            live_prefix: Mutex::new(LIVE_PREFIX),
            options: options.clone(),
            directory: directory.to_owned(),
            recorder,
            nodes: (0..options.nodes).map(create_node).collect(),
        };
        cluster.start_missing_nodes()?;
        for index in 0..cluster.nodes.len() {
            cluster.wait_until_listening(index).await?;
        }
        Ok(cluster)
    }

    /// `None` unless the storage profile has zonal buckets.
    pub fn get_zonal_options(&self) -> Option<ZonalOptions> {
        let options = ZonalOptions::new(ZONAL_BUCKETS.map(|bucket| format!("s3://{bucket}")));
        self.options.storage_profile.has_zonal_buckets().then_some(options)
    }

    pub fn get_live_prefix(&self) -> &'static str {
        *self.live_prefix.lock()
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.lock().address.clone()).collect()
    }

    pub fn get_http_urls(&self) -> Vec<String> {
        let scheme = if self.options.tls { "https" } else { "http" };
        self.nodes.iter().map(|node| format!("{scheme}://{}", node.lock().http_address)).collect()
    }

    pub fn get_access_key_id(index: usize) -> String {
        format!("node-{index}")
    }

    /// A client of that node alone, whose calls are not recorded.
    pub fn connect_node(&self, index: usize, timeout: Duration) -> slotdb::Result<Database> {
        let address = self.nodes[index].lock().address.clone();
        Database::connect_lazily([address], ConnectOptions { timeout, ..self.recorder.connect_options.clone() })
    }

    pub fn has_small_jobs(&self) -> bool {
        self.options.job_bytes.is_some()
    }

    /// The first node that answers promptly that it leads.
    pub async fn find_leader(&self) -> Option<usize> {
        let queries = (0..self.nodes.len()).map(|index| {
            Box::pin(async move {
                let status = self.connect_node(index, QUERY_TIMEOUT).map_err(drop)?.get_status().await;
                status.ok().filter(|status| status.role == NodeRole::Leader).map(|_| index).ok_or(())
            })
        });
        futures::future::select_ok(queries).await.ok().map(|(index, _)| index)
    }

    pub fn send_signal(&self, index: usize, signal: Signal) {
        if let Some(process) = &mut self.nodes[index].lock().process {
            _ = process.send_signal(signal);
        }
    }

    pub fn kill_node(&self, index: usize) {
        self.stop_process(index, false);
    }

    /// Also for a node that was sent SIGTERM, whose exit is expected.
    pub fn stop_process(&self, index: usize, is_exit_expected: bool) {
        let Some(mut process) = self.nodes[index].lock().process.take() else { return };
        let exit_status = process.get_exit_status().ok().flatten();
        let log = process.read_log();
        // A node may refuse to start during a storage fault.
        if log.contains("panicked at")
            || (exit_status.is_some() && !is_exit_expected && process.read_addresses().is_some())
        {
            let cause = log.find("panicked at").map_or(log.lines().last().unwrap_or_default(), |start| &log[start..]);
            let status = exit_status.map_or("still running".to_owned(), |status| status.to_string());
            let path = process.get_log_path().display();
            self.recorder.add_failure(format!("node crashed ({status}), see {path}: {cause:.600}"));
        }
    }

    pub fn kill_nodes(&self) {
        (0..self.nodes.len()).for_each(|index| self.kill_node(index));
    }

    pub fn delete_cache(&self, index: usize) {
        _ = std::fs::remove_dir_all(self.get_node_path(index, "cache"));
    }

    /// Applies from the node's next start.
    pub fn set_clock_offset_ms(&self, index: usize, offset_ms: i64) {
        self.nodes[index].lock().clock_offset_ms = offset_ms;
    }

    pub fn set_peers_blocked(&self, index: usize, is_blocked: bool) -> std::io::Result<()> {
        let path = self.get_node_path(index, "blocked");
        if is_blocked { std::fs::write(path, "") } else { std::fs::remove_file(path) }
    }

    /// Acts as a supervisor: replaces the processes that have exited.
    pub fn start_missing_nodes(&self) -> anyhow::Result<()> {
        for (index, node) in self.nodes.iter().enumerate() {
            if !node.lock().process.as_mut().is_some_and(|process| matches!(process.get_exit_status(), Ok(None))) {
                self.kill_node(index);
                self.start_node(index, self.get_live_prefix())?;
            }
        }
        Ok(())
    }

    /// Returns the address of a node with no cache and a correct clock.
    pub async fn start_empty_node(&self, prefix: &str) -> anyhow::Result<String> {
        self.delete_cache(0);
        self.set_clock_offset_ms(0, 0);
        self.start_node(0, prefix)?;
        self.wait_until_listening(0).await
    }

    pub fn create_embedded_options(&self) -> anyhow::Result<NodeOptions> {
        let bucket_options = BucketOptions::new(format_bucket_url(LIVE_PREFIX))
            .with_endpoint(self.emulator.get_endpoint())
            .with_credentials("embedded", SECRET_ACCESS_KEY);
        let mut options = NodeOptions::new(Bucket::open(&bucket_options)?);
        options.zonal = self.get_zonal_options();
        options.listen_address = format!("{}:0", get_host()).parse()?;
        options.security = self.get_security_directory().as_deref().map(slotdb_node::Security::load).transpose()?;
        options.storage.history_retention = Duration::from_millis(self.options.history_retention_ms);
        options.tuning.layer_age = Duration::from_millis(self.options.layer_age_ms);
        if self.options.segments {
            options.tuning.segment_policy = Some(slotdb_node::SegmentPolicy::EVERY_VALUE);
        }
        Ok(options)
    }

    /// Runs the `backup` or `restore` subcommand between two prefixes, and returns the end of the new log.
    pub async fn copy_database(
        &self,
        subcommand: &str,
        source: &str,
        destination: &str,
        arguments: &[&str],
    ) -> anyhow::Result<CopyPositions> {
        let url = format_bucket_url(destination);
        let output = self.run_subcommand(subcommand, source, &[&["--to", &url], arguments].concat()).await?;
        serde_json::from_slice(&output).with_context(|| format!("{subcommand} printed no positions"))
    }

    /// The output of `slotdb log --json` for the live database.
    pub async fn read_log(&self) -> anyhow::Result<Vec<u8>> {
        self.run_subcommand("log", LIVE_PREFIX, &[]).await
    }

    pub async fn run_subcommand(&self, subcommand: &str, prefix: &str, arguments: &[&str]) -> anyhow::Result<Vec<u8>> {
        let mut command = create_command(&self.options.binary);
        self.select_bucket(command.args(subcommand.split(' ')), &subcommand.replace(' ', "-"), prefix);
        let mut command = tokio::process::Command::from(command);
        command.arg("--json").args(arguments).kill_on_drop(true);
        let output = tokio::time::timeout(HEALTHY_TIMEOUT, command.output()).await;
        let output = output.with_context(|| format!("{subcommand} did not end"))??;
        anyhow::ensure!(output.status.success(), "{subcommand} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    pub async fn wait_until_inbox_is_empty(&self, prefix: &str) -> anyhow::Result<()> {
        let store = create_s3_builder(&self.emulator.get_endpoint(), BUCKET, "recorder").build()?;
        let poll = async {
            while store.list(Some(&format!("{prefix}/inbox").into())).next().await.is_some() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(HEALTHY_TIMEOUT, poll).await.context("the inbox is not folded after the final recovery")
    }

    /// Passes the name and the content of each object of the live database and of each file in a node's cache.
    pub async fn visit_stored_bytes(&self, mut visit: impl FnMut(String, &[u8])) -> anyhow::Result<()> {
        let zonal_buckets = ZONAL_BUCKETS.into_iter().filter(|_| self.get_zonal_options().is_some());
        for (bucket, prefix) in zonal_buckets.map(|bucket| (bucket, None)).chain([(BUCKET, Some(LIVE_PREFIX.into()))]) {
            let store = &create_s3_builder(&self.emulator.get_endpoint(), bucket, "recorder").build()?;
            let objects: Vec<_> = store.list(prefix.as_ref()).try_collect().await?;
            let reads = futures::stream::iter(objects).map(|object| async move {
                let bytes = async { store.get(&object.location).await?.bytes().await }.await;
                (object.location, bytes)
            });
            let mut reads = reads.buffer_unordered(256);
            while let Some((location, bytes)) = reads.next().await {
                if !matches!(bytes, Err(object_store::Error::NotFound { .. })) {
                    visit(format!("{bucket}/{location}"), &bytes?);
                }
            }
        }
        let mut paths: Vec<_> = (0..self.nodes.len()).map(|index| self.get_node_path(index, "cache")).collect();
        // A running node may delete any file.
        while let Some(path) = paths.pop() {
            match std::fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => visit(path.display().to_string(), &std::fs::read(&path).unwrap_or_default()),
            }
        }
        Ok(())
    }

    fn start_node(&self, index: usize, prefix: &str) -> anyhow::Result<()> {
        let mut node = self.nodes[index].lock();
        let log_path = self.get_node_path(index, &format!("{:09}us.log", self.recorder.get_time_us()));
        let mut command = create_node_command(&self.options.binary)?;
        self.select_bucket(&mut command, &Self::get_access_key_id(index), prefix);
        command.args(["--listen", &node.address, "--http-listen", &node.http_address, "--threads", "2"]);
        if let Some(path) = self.get_security_directory() {
            command.arg("--security-directory").arg(path);
        }
        if let Some(ZonalOptions { urls, .. }) = self.get_zonal_options() {
            command.args(["--zonal-buckets", &urls.join(",")]);
        }
        let retention_ms =
            if prefix == self.get_live_prefix() { self.options.history_retention_ms } else { RESTORED_RETENTION_MS };
        command.args(["--clock-offset-ms", &node.clock_offset_ms.to_string()]);
        command.args(["--history-retention-ms", &retention_ms.to_string()]);
        command.args(["--layer-age-ms", &self.options.layer_age_ms.to_string()]);
        command.arg("--cache-directory").arg(self.get_node_path(index, "cache"));
        if self.options.segments {
            command.args(["--segments", "all"]);
        }
        if let Some(job_bytes) = self.options.job_bytes {
            command.args(["--job-bytes", &job_bytes.to_string()]);
        }
        if self.options.purge {
            // The search after the purge reads the whole sparse file.
            command.args(["--disk-cache-mib", "64"]);
        }
        command.arg("--block-peers-while-exists").arg(self.get_node_path(index, "blocked"));
        node.process = Some(ServerProcess::spawn(command.args(&self.options.node_arguments), &log_path)?);
        Ok(())
    }

    pub fn select_bucket(&self, command: &mut Command, access_key_id: &str, prefix: &str) {
        command.args(["--bucket", &format_bucket_url(prefix), "--endpoint", &self.emulator.get_endpoint()]);
        set_credentials(command, access_key_id);
    }

    async fn wait_until_listening(&self, index: usize) -> anyhow::Result<String> {
        let deadline = tokio::time::Instant::now() + HEALTHY_TIMEOUT;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let mut node = self.nodes[index].lock();
            let process = node.process.as_mut().context("the node was not started")?;
            if let Some(ready) = process.poll_addresses().with_context(|| format!("node {index}"))? {
                node.http_address = ready.http_urls.rsplit('/').next().unwrap_or_default().to_owned();
                node.address.clone_from(&ready.addresses);
                return Ok(ready.addresses);
            }
            anyhow::ensure!(
                tokio::time::Instant::now() < deadline,
                "node {index} did not start: {}",
                process.read_log()
            );
        }
    }

    fn get_security_directory(&self) -> Option<PathBuf> {
        self.options.tls.then(|| self.directory.join(SECURITY_DIRECTORY_NAME))
    }

    fn get_node_path(&self, index: usize, suffix: &str) -> PathBuf {
        self.directory.join(format!("node-{index}-{suffix}"))
    }
}

/// On a loopback address of its own, no other process takes a node's port while the node is down.
pub fn get_host() -> String {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    if cfg!(target_os = "linux") { format!("127.{}.{middle}.{low}", high + 1) } else { "127.0.0.1".into() }
}

pub fn format_bucket_url(prefix: &str) -> String {
    format!("s3://{BUCKET}/{prefix}")
}
