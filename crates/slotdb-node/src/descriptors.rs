//! Divides the process's limit of file descriptors, so that no number of callers leaves a node without one.
//!
//! Every socket that a listener accepts counts against a share. No share covers the reserve, which is for
//! connections to the store, outbound peer links, the disk cache and the program that embeds the node. The limit
//! belongs to the process, so all its nodes and HTTP servers draw their callers and peers from the same shares.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

/// The lowest limit whose reserve holds the concurrent requests of a takeover.
const MIN_RECOMMENDED_LIMIT: usize = 1024;
const MAX_RESERVED: usize = 4096;
const MAX_HANDSHAKES: usize = 4096;
const MAX_INBOUND_PEERS: usize = 4096;
const MAX_HTTP_OVERFLOW: usize = 256;

static OPEN_CALLER_COUNT: AtomicUsize = AtomicUsize::new(0);
static OPEN_CLIENT_COUNT: AtomicUsize = AtomicUsize::new(0);
static OPEN_HTTP_COUNT: AtomicUsize = AtomicUsize::new(0);
static OPEN_PEER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// How many sockets of each kind may be open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorBudget {
    limit: usize,
    /// Client connections and HTTP connections together.
    caller_count: usize,
    peer_count: usize,
    /// Sockets of one node whose hello has not been answered.
    pub handshake_count: usize,
    /// Idle store connections, which take at most half of the reserve.
    pub(crate) warm_connection_count: usize,
    /// Connections of one HTTP server that get a single response: a health check's, or a refusal.
    pub http_overflow_count: usize,
}

/// Counts one open socket until it is dropped.
#[derive(Debug)]
pub struct DescriptorPermit(Vec<&'static AtomicUsize>);

#[derive(Debug, thiserror::Error)]
#[error("its process's limit of {limit} file descriptors (ulimit -n) allows {max_count} {kind} connections")]
pub struct DescriptorsExhausted {
    limit: usize,
    max_count: usize,
    kind: &'static str,
}

impl DescriptorBudget {
    /// Divides the present soft limit. A library must not raise it, since its host may rely on `select`.
    pub fn from_process_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
        Self::from_limit(limit.unwrap_or(usize::MAX))
    }

    fn from_limit(limit: usize) -> Self {
        let get_share = |divisor: usize, max_count: usize| (limit / divisor).clamp(1, max_count);
        let handshake_count = get_share(32, MAX_HANDSHAKES);
        let peer_count = get_share(16, MAX_INBOUND_PEERS);
        let http_overflow_count = get_share(16, MAX_HTTP_OVERFLOW);
        let other_count = get_share(2, MAX_RESERVED) + handshake_count + peer_count + http_overflow_count;
        Self {
            limit,
            caller_count: limit.saturating_sub(other_count),
            peer_count,
            handshake_count,
            warm_connection_count: get_share(2, MAX_RESERVED) / 2,
            http_overflow_count,
        }
    }

    pub(crate) fn try_admit_client(&self) -> Result<DescriptorPermit, DescriptorsExhausted> {
        self.try_admit_caller(&OPEN_CLIENT_COUNT, "client")
    }

    pub fn try_admit_http(&self) -> Result<DescriptorPermit, DescriptorsExhausted> {
        self.try_admit_caller(&OPEN_HTTP_COUNT, "HTTP")
    }

    pub(crate) fn try_admit_peer(&self) -> Result<DescriptorPermit, DescriptorsExhausted> {
        self.try_admit([(&OPEN_PEER_COUNT, self.peer_count, "peer")])
    }

    pub(crate) fn log_limits(&self, max_connections: usize) {
        let (descriptor_limit, client_count) = (self.limit, self.get_count_per_protocol());
        if descriptor_limit < MIN_RECOMMENDED_LIMIT {
            tracing::warn!(
                descriptor_limit,
                "a takeover needs {MIN_RECOMMENDED_LIMIT} file descriptors; raise ulimit -n"
            );
        } else if client_count < max_connections {
            tracing::info!(descriptor_limit, client_count, "the limit of file descriptors limits client connections");
        }
    }

    /// Watches leave an eighth of the HTTP connections to other requests.
    pub fn get_http_watch_count(&self) -> usize {
        self.get_count_per_protocol() - self.get_count_per_protocol() / 8
    }

    /// Clients and HTTP callers each leave the other an eighth of their common share.
    fn get_count_per_protocol(&self) -> usize {
        self.caller_count - self.caller_count / 8
    }

    fn try_admit_caller(
        &self,
        open_count: &'static AtomicUsize,
        kind: &'static str,
    ) -> Result<DescriptorPermit, DescriptorsExhausted> {
        self.try_admit([
            (open_count, self.get_count_per_protocol(), kind),
            (&OPEN_CALLER_COUNT, self.caller_count, "client and HTTP"),
        ])
    }

    /// Each share is a count of open sockets, its maximum and its name.
    fn try_admit(
        &self,
        shares: impl IntoIterator<Item = (&'static AtomicUsize, usize, &'static str)>,
    ) -> Result<DescriptorPermit, DescriptorsExhausted> {
        let mut permit = DescriptorPermit(Vec::new());
        for (open_count, max_count, kind) in shares {
            if open_count.fetch_update(Relaxed, Relaxed, |count| (count < max_count).then_some(count + 1)).is_err() {
                return Err(DescriptorsExhausted { limit: self.limit, max_count, kind });
            }
            permit.0.push(open_count);
        }
        Ok(permit)
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.0.iter().for_each(|open_count| _ = open_count.fetch_sub(1, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_leave_the_reserve_at_every_limit() {
        for (limit, expected_reserve) in [(64, 32), (1024, 512), (4096, 2048), (65_536, 4096), (usize::MAX, 4096)] {
            let budget = DescriptorBudget::from_limit(limit);
            let shares = [budget.caller_count, budget.peer_count, budget.handshake_count, budget.http_overflow_count];
            assert!(!shares.contains(&0), "{budget:?}");
            assert_eq!(limit - shares.iter().sum::<usize>(), expected_reserve, "{budget:?}");
        }
    }
}
