//! Asks the writer of a lost segment after it has left the members, as a paused or cut-off node does within seconds.
//!
//! Invariant: while that process accepts connections and does not answer, its segments do not count as lost.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_cluster::wire::requests::{PeerClient, PeerRequest, PeerResponse};
use slotdb_format::segment::{SegmentError, SegmentName};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// Bounds the memory of a cluster whose nodes keep getting new addresses.
const MAX_WRITER_COUNT: usize = 4096;

pub struct FormerWriters {
    peer_client: Arc<dyn PeerClient>,
    /// By address, the last member that this process has known there.
    writers: Mutex<HashMap<String, Writer>>,
}

struct Writer {
    source: u64,
    /// The last conclusive probe has found its process.
    is_stalled: bool,
}

impl FormerWriters {
    pub fn new(peer_client: Arc<dyn PeerClient>) -> Arc<Self> {
        Arc::new(Self { peer_client, writers: Mutex::default() })
    }

    /// Runs until it is dropped.
    pub async fn follow_members(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            let (members, mut writers) = (self.peer_client.get_members(), self.writers.lock());
            if writers.len() > MAX_WRITER_COUNT {
                writers.retain(|_, writer| writer.is_stalled);
            }
            for member in members.iter_others() {
                let source = SegmentName::get_source(member.node_id);
                writers.insert(member.address.clone(), Writer { source, is_stalled: false });
            }
        }
    }

    /// As an item of `search_copies`, which asks the writer while it is a member.
    pub async fn read_copy(
        self: Arc<Self>,
        name: SegmentName,
        range: Range<u64>,
        request_timeout: Duration,
    ) -> Option<Result<Bytes, SegmentError>> {
        let address = self.writers.lock().iter().find(|(_, writer)| writer.source == name.source)?.0.clone();
        if self.peer_client.get_members().all.iter().any(|member| member.address == address) {
            return None;
        }
        let response = self.peer_client.send_request(&address, PeerRequest::ReadSegment { name, range });
        if let Ok(Ok(PeerResponse::Segment(bytes))) = timeout(request_timeout, response).await {
            return bytes.map(Ok);
        }
        let is_open = probe_listener(&address).await;
        let mut writers = self.writers.lock();
        let writer = writers.get_mut(&address)?;
        writer.is_stalled = is_open.unwrap_or(writer.is_stalled);
        writer.is_stalled.then(|| {
            Err(SegmentError::Unavailable(format!(
                "object {name} is missing or damaged, and its writer {address} accepts connections but does not answer; \
                 resume that process, or end it to give up the values"
            )))
        })
    }
}

/// Whether `address` accepts a connection and keeps it open, as the kernel does for a paused process. `None` without an
/// answer: the machine may be gone, or the queue of its listener full.
async fn probe_listener(address: &str) -> Option<bool> {
    match timeout(RENEWAL_INTERVAL, TcpStream::connect(address)).await.ok()? {
        Ok(mut stream) => Some(timeout(RENEWAL_INTERVAL, stream.read_u8()).await.is_err()),
        Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(false),
    }
}
