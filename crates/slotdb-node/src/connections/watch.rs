//! Watches the address of a peer whose link has closed.
//!
//! Clients and load balancers still have that address. If a node of another database starts there, the hello
//! tells it that this cluster is running, and it refuses clients for as long as the hellos continue.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use slotdb_net::NetError;
use tokio::time::Instant;

use super::HANDSHAKE_TIMEOUT;
use super::dial::open_connection;
use crate::context::Context;
use crate::identity::NOTICE_INTERVAL;

/// Between attempts while nothing answers at the address.
pub const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// An address without a node for this long counts as removed from the cluster.
const MAX_ABSENCE: Duration = Duration::from_secs(3600);

/// Only the leader and the standbys watch, which bounds the traffic in a large cluster.
pub fn start_watch(context: &Arc<Context>, address: String) {
    if context.is_potential_standby.load(Ordering::Relaxed) && context.watched_addresses.lock().insert(address.clone())
    {
        let task_context = context.clone();
        context.spawn_task(&context.runtimes.client, async move {
            watch_address(&task_context, &address).await;
            task_context.watched_addresses.lock().remove(&address);
        });
    }
}

async fn watch_address(context: &Context, address: &str) {
    let (mut answered_at, mut was_member) = (Instant::now(), false);
    let mut interval = WATCH_INTERVAL;
    while answered_at.elapsed() < MAX_ABSENCE {
        tokio::time::sleep(interval).await;
        if context.identity.seal.get().is_some() {
            return;
        }
        // Its database may have been sealed, and the node at `address` may be the successor's.
        if context.store_access.is_isolated() {
            continue;
        }
        let handshake = open_connection(context, address, Some(context.identity.database_id));
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
        // A node that is shutting down may still answer once.
        match (&result, std::mem::replace(&mut was_member, matches!(result, Ok(Ok(_))))) {
            (Ok(Ok(_)), true) | (Ok(Err(NetError::Sealed(_))), _) => return,
            (Ok(Ok(_) | Err(NetError::WrongDatabase(_))), _) => {
                (answered_at, interval) = (Instant::now(), NOTICE_INTERVAL)
            }
            _ => interval = WATCH_INTERVAL,
        }
    }
}
