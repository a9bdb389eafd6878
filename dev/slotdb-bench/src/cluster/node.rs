//! One node of a temporary cluster. It keeps its address across restarts.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use slotdb_format::model::Route;
use slotdb_format::wire::NodeStatus;
use slotdb_testkit::{ChildProcess, Signal, create_node_command, get_running_binary, set_credentials};
use tokio::net::TcpSocket;

use super::link::{Link, ProcessLinks};
use super::proxy::{Blocking, Links, Proxy};
use super::{BUCKET_PREFIX, BUCKET_URL, ClusterOptions, ZONAL_BUCKETS};
use crate::worker::{Target, run_on_cores};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const LOG_TAIL_LINE_COUNT: usize = 12;

pub struct Node {
    /// Also the access key id by which the emulator recognizes the node.
    pub name: String,
    listen_address: SocketAddr,
    http_address: SocketAddr,
    has_disk_cache: bool,
    core_indexes: Option<Range<usize>>,
    /// In front of `listen_address`. With a limited link it is only for other nodes.
    proxy: Option<Proxy>,
    limited_link: Option<LimitedLink>,
    binary: Option<PathBuf>,
    arguments: Vec<String>,
    directory: PathBuf,
    /// Selects the cache directory of the next start.
    pub disk_number: Cell<u32>,
    process: RefCell<Option<ChildProcess>>,
    crashes: RefCell<Vec<String>>,
    _port_reservations: Option<[TcpSocket; 2]>,
}

/// A node's link, and the proxies that put its other connections on it.
struct LimitedLink {
    link: Arc<Link>,
    process_links: ProcessLinks,
    client_proxy: Proxy,
    http_proxy: Proxy,
    store_proxy: Proxy,
}

impl Node {
    pub async fn create(
        index: usize,
        endpoint: &str,
        directory: &Path,
        options: &ClusterOptions,
        process_links: &ProcessLinks,
    ) -> anyhow::Result<Self> {
        let sockets = [reserve_port()?, reserve_port()?];
        let (listen_address, http_address) = (sockets[0].local_addr()?, sockets[1].local_addr()?);
        let name = format!("node{index}");
        let directory = directory.join(&name);
        std::fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let (mut limited_link, mut links, mut endpoint) = (None, Links::None, endpoint.to_owned());
        if let Some(link) = options.link_mbit.map(Link::new).map(Arc::new) {
            let store_address = endpoint.trim_start_matches("http://").parse()?;
            links = Links::BetweenNodes { sources: process_links.clone(), target: link.clone() };
            let limited_link = limited_link.insert(LimitedLink {
                client_proxy: Proxy::start(listen_address, Links::ToNode(link.clone())).await?,
                http_proxy: Proxy::start(http_address, Links::ToNode(link.clone())).await?,
                store_proxy: Proxy::start(store_address, Links::FromNode(link.clone())).await?,
                process_links: process_links.clone(),
                link,
            });
            endpoint = format!("http://{}", limited_link.store_proxy.get_address());
        }
        let has_proxy = options.has_proxies || limited_link.is_some();
        let mut arguments = ["--bucket", BUCKET_URL, "--endpoint", &endpoint].map(String::from).to_vec();
        arguments.push(if options.has_http { format!("--http-listen={http_address}") } else { "--no-http".to_owned() });
        if options.storage_profile.has_zonal_buckets() {
            let urls = ZONAL_BUCKETS.map(|bucket| format!("s3://{bucket}/{BUCKET_PREFIX}"));
            arguments.push(format!("--zonal-buckets={}", urls.join(",")));
        }
        if options.clock_skew_ms != 0 {
            arguments.push(format!("--clock-offset-ms={}", (index as i64 % 3 - 1) * options.clock_skew_ms));
        }
        arguments.extend(options.node_arguments.iter().cloned());
        Ok(Self {
            name,
            listen_address,
            http_address,
            has_disk_cache: options.has_disk_cache,
            core_indexes: options.node_core_count.map(|count| index * count..(index + 1) * count),
            proxy: if has_proxy { Some(Proxy::start(listen_address, links).await?) } else { None },
            limited_link,
            binary: options.node_binary.clone(),
            arguments,
            directory,
            disk_number: Cell::new(0),
            process: RefCell::new(None),
            crashes: RefCell::default(),
            // Linux lets the node listen beside these sockets, which keep the ports from other processes.
            _port_reservations: cfg!(target_os = "linux").then_some(sockets),
        })
    }

    /// Makes the node serve the database at `url`, without zonal buckets.
    pub fn set_bucket(&mut self, url: &str) {
        self.arguments.retain(|argument| !argument.starts_with("--zonal-buckets"));
        self.arguments
            .iter_mut()
            .filter(|argument| *argument == BUCKET_URL)
            .for_each(|argument| *argument = url.to_owned());
    }

    /// Where clients connect.
    pub fn get_client_address(&self) -> String {
        self.limited_link
            .as_ref()
            .map_or_else(|| self.get_address(), |link| link.client_proxy.get_address().to_string())
    }

    /// The address that the node advertises, where other nodes connect.
    pub fn get_address(&self) -> String {
        self.proxy.as_ref().map_or(self.listen_address, Proxy::get_address).to_string()
    }

    /// It is served if the cluster's options have `has_http`.
    pub fn get_http_url(&self) -> String {
        format!("http://{}", self.limited_link.as_ref().map_or(self.http_address, |link| link.http_proxy.get_address()))
    }

    /// Whether it has been started and not stopped. It may have crashed.
    pub fn is_started(&self) -> bool {
        self.process.borrow().is_some()
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.process.borrow().as_ref()?.get_id()
    }

    pub async fn start(&self) -> anyhow::Result<()> {
        let mut command = create_node_command(&self.binary.clone().map_or_else(get_running_binary, Ok)?)?;
        command.args(["--listen", &self.listen_address.to_string(), "--advertise", &self.get_address()]);
        if self.has_disk_cache {
            command.arg("--cache-directory").arg(self.get_disk_path());
        }
        command.arg("--block-peers-while-exists").arg(self.get_block_path()).args(&self.arguments);
        set_credentials(&mut command, &self.name);
        command.stderr(File::options().create(true).append(true).open(self.get_log_path())?);
        let spawn_process = || ChildProcess::spawn(self.name.clone(), command);
        let mut process = match self.core_indexes.clone() {
            Some(indexes) => run_on_cores(indexes, spawn_process).context("cannot apply --node-cores")??,
            None => spawn_process()?,
        };
        if let Some((limited, process_id)) = self.limited_link.as_ref().zip(process.get_id()) {
            limited.process_links.add_process(process_id, limited.link.clone());
        }
        let result = process.wait_for_line("listening on ", START_TIMEOUT).await;
        result.with_context(|| format!("{} did not start; its log ends with:\n{}", self.name, self.read_log_tail()))?;
        self.process.replace(Some(process));
        Ok(())
    }

    /// Does nothing if the node is not running.
    pub async fn kill(&self) -> anyhow::Result<()> {
        match self.take_live_process()? {
            Some(process) => process.kill().await,
            None => Ok(()),
        }
    }

    /// Asks for a graceful shutdown and waits for it.
    pub async fn terminate(&self) -> anyhow::Result<()> {
        let Some(process) = self.take_live_process()? else { return Ok(()) };
        process.send_signal(Signal::TERM)?;
        let status = process.wait_for_exit(START_TIMEOUT).await?;
        ensure!(status.success(), "{}", self.describe_exit(status));
        Ok(())
    }

    pub fn set_paused(&self, is_paused: bool) -> anyhow::Result<()> {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        self.process.borrow().as_ref().map_or(Ok(()), |process| process.send_signal(signal))
    }

    /// Cuts or restores the node's links to other nodes, in both directions.
    pub fn set_peers_blocked(&self, is_blocked: bool) -> anyhow::Result<()> {
        let path = self.get_block_path();
        Ok(if is_blocked { std::fs::write(path, "") } else { std::fs::remove_file(path) }?)
    }

    /// Cuts or restores the node's links to other nodes and to clients.
    pub fn set_network_blocked(&self, is_blocked: bool) -> anyhow::Result<()> {
        self.set_proxy_blocking(if is_blocked { Blocking::Both } else { Blocking::None })?;
        self.set_peers_blocked(is_blocked)
    }

    /// Applies to the connections that clients and other nodes open to this node.
    pub fn set_proxy_blocking(&self, blocking: Blocking) -> anyhow::Result<()> {
        self.proxy.as_ref().context("the node has no proxy")?.set_blocking(blocking);
        self.limited_link.iter().for_each(|link| link.client_proxy.set_blocking(blocking));
        Ok(())
    }

    pub fn wipe_disk(&self) -> anyhow::Result<()> {
        let path = self.get_disk_path();
        Ok(if path.exists() { std::fs::remove_dir_all(path) } else { Ok(()) }?)
    }

    /// Bypasses the proxy. `None` if the node does not answer promptly.
    pub async fn get_status(&self) -> Option<NodeStatus> {
        self.is_started().then_some(())?;
        self.connect_directly().await?.get_status().await.ok()
    }

    pub async fn is_committing_zonally(&self) -> bool {
        let get_status = async { self.connect_directly().await?.get_zonal_status().await.ok() };
        get_status.await.is_some_and(|status| status.is_committing)
    }

    /// A client that finds no other node may keep a drained node from completing, so only the role is checked.
    pub async fn run_control(&self, control: slotdb::NodeControl) -> anyhow::Result<()> {
        let database = self.connect_directly().await.context("the node does not answer")?;
        let status = database.control_node(control).await?;
        anyhow::ensure!(
            status.role != slotdb::NodeRole::Leader,
            "{control:?} has left the node the leader: {status:?}"
        );
        Ok(())
    }

    async fn connect_directly(&self) -> Option<slotdb::Database> {
        let target = Target::from_addresses(vec![self.listen_address.to_string()]);
        target.open_database(Route::Log, STATUS_TIMEOUT).await.ok()
    }

    /// Describes each exit that nobody asked for.
    pub fn take_crashes(&self) -> Vec<String> {
        self.crashes.take()
    }

    fn take_live_process(&self) -> anyhow::Result<Option<ChildProcess>> {
        let Some(mut process) = self.process.take() else { return Ok(None) };
        let Some(status) = process.get_exit_status()? else { return Ok(Some(process)) };
        self.crashes.borrow_mut().push(self.describe_exit(status));
        Ok(None)
    }

    fn describe_exit(&self, status: std::process::ExitStatus) -> String {
        format!("{} ended with {status}; its log ends with:\n{}", self.name, self.read_log_tail())
    }

    fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn get_disk_path(&self) -> PathBuf {
        self.directory.join(format!("disk{}", self.disk_number.get()))
    }

    fn get_block_path(&self) -> PathBuf {
        self.directory.join("block-peers")
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.join("stderr.log")
    }
}

fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    Ok(socket)
}
