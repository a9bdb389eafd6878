//! The limited links of `--link-mbit`. The proxies charge each byte to the link of its sender and of its receiver.
//!
//! A link has no packet loss, and serves the connections that wait for it in turn.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

/// What an idle link passes at once. It exceeds the timer's resolution, so that one connection can fill the link.
const BURST_DURATION: Duration = Duration::from_millis(2);

/// One direction of a link.
pub struct Channel {
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
}

impl Channel {
    /// When `byte_count` bytes that are offered at `now` may pass.
    pub fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let mut busy_until = self.busy_until.lock().expect("no thread panics while it reserves");
        *busy_until = now.max(*busy_until) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *busy_until - BURST_DURATION
    }
}

pub struct Link {
    pub inbound: Channel,
    pub outbound: Channel,
}

impl Link {
    pub fn new(mbit_per_second: u32) -> Self {
        let bytes_per_second = f64::from(mbit_per_second) * 1e6 / 8.0;
        let create_channel = || Channel { bytes_per_second, busy_until: Mutex::new(Instant::now()) };
        Self { inbound: create_channel(), outbound: create_channel() }
    }
}

/// The link of each node's process. Nodes connect from the same address, so only the process tells them apart.
#[derive(Clone, Default)]
pub struct ProcessLinks(Arc<Mutex<Owners>>);

#[derive(Default)]
struct Owners {
    processes: HashMap<u32, Arc<Link>>,
    /// By local and remote port, as of the last scan.
    connections: HashMap<[u16; 2], Arc<Link>>,
}

impl ProcessLinks {
    pub fn add_process(&self, process_id: u32, link: Arc<Link>) {
        let processes = &mut self.0.lock().expect("no thread panics while it has the links").processes;
        processes.retain(|_, other| !Arc::ptr_eq(other, &link));
        processes.insert(process_id, link);
    }

    /// The link of the process that connected from `source` to `target`. It blocks, and needs Linux's `/proc`.
    /// A scan is slow, so the callers that wait for one share its result.
    pub fn find_link(&self, source: SocketAddr, target: SocketAddr) -> io::Result<Arc<Link>> {
        let (mut owners, ports) =
            (self.0.lock().expect("no thread panics while it has the links"), [source.port(), target.port()]);
        if !owners.connections.contains_key(&ports) {
            owners.connections = scan_connections(&owners.processes)?;
        }
        let link = owners.connections.remove(&ports);
        link.ok_or_else(|| io::Error::other(format!("no node has the connection from {source} to {target}")))
    }
}

fn scan_connections(processes: &HashMap<u32, Arc<Link>>) -> io::Result<HashMap<[u16; 2], Arc<Link>>> {
    let mut socket_links = HashMap::new();
    for (process_id, link) in processes {
        let descriptors = std::fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
        socket_links.extend(descriptors.filter_map(|descriptor| Some((descriptor.path().read_link().ok()?, link))));
    }
    let parse_socket = |line: &str| {
        let columns: Vec<&str> = line.split_whitespace().collect();
        let parse_port = |index: usize| u16::from_str_radix(columns.get(index)?.split_once(':')?.1, 16).ok();
        let link = socket_links.get(Path::new(&format!("socket:[{}]", columns.get(9)?)))?;
        Some(([parse_port(1)?, parse_port(2)?], Arc::clone(link)))
    };
    Ok(std::fs::read_to_string("/proc/net/tcp")?.lines().filter_map(parse_socket).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_direction_passes_its_rate_and_saves_nothing_while_idle() {
        let link = Link::new(8);
        let now = Instant::now() + Duration::from_secs(60);
        let get_delay = |channel: &Channel| channel.reserve_bytes(500_000, now) + BURST_DURATION - now;
        let delays = [&link.inbound, &link.inbound, &link.outbound].map(get_delay);
        assert_eq!(delays, [500, 1_000, 500].map(Duration::from_millis));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_connection_has_the_link_of_the_process_that_opened_it() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (links, link) = (ProcessLinks::default(), Arc::new(Link::new(1)));
        let find_link = || links.find_link(stream.local_addr().unwrap(), stream.peer_addr().unwrap());
        links.add_process(std::os::unix::process::parent_id(), Arc::new(Link::new(1)));
        assert!(find_link().is_err());
        links.add_process(std::process::id(), link.clone());
        assert!(Arc::ptr_eq(&find_link().unwrap(), &link));
    }
}
