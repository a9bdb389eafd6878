//! The limited links of `--link-mbit`. The proxies charge each byte to the link of its sender and of its receiver.
//!
//! A link has no packet loss, and serves the connections that wait for it in turn.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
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
pub struct ProcessLinks(Arc<Mutex<HashMap<u32, Arc<Link>>>>);

impl ProcessLinks {
    pub fn add_process(&self, process_id: u32, link: Arc<Link>) {
        let mut links = self.0.lock().expect("no thread panics while it has the links");
        links.retain(|_, other| !Arc::ptr_eq(other, &link));
        links.insert(process_id, link);
    }

    /// The link of the process that connected from `source` to `target`. It blocks, and needs Linux's `/proc`.
    pub fn find_link(&self, source: SocketAddr, target: SocketAddr) -> io::Result<Arc<Link>> {
        let ports = [source, target].map(|address| format!(":{:04X}", address.port()));
        let sockets = std::fs::read_to_string("/proc/net/tcp")?;
        let inode = sockets.lines().find_map(|line| {
            let columns: Vec<&str> = line.split_whitespace().collect();
            (columns[1].ends_with(&ports[0]) && columns[2].ends_with(&ports[1])).then(|| columns[9])
        });
        let name = format!("socket:[{}]", inode.unwrap_or_default());
        let has_socket = |process_id: u32| {
            let mut descriptors = std::fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
            descriptors.any(|descriptor| descriptor.path().read_link().is_ok_and(|path| *path == *name))
        };
        let links = self.0.lock().expect("no thread panics while it has the links").clone();
        let link = links.into_iter().find_map(|(process_id, link)| has_socket(process_id).then_some(link));
        link.ok_or_else(|| io::Error::other(format!("no node has the connection from {source} to {target}")))
    }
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
