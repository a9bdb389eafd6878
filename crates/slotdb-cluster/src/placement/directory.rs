//! The addresses of the cluster's nodes, which clients use once their given addresses have failed.

use std::collections::{BTreeMap, BTreeSet};

use slotdb_format::ids::ConnectionId;
use slotdb_format::time::Instant;
use slotdb_format::wire::ClientResponse;

use crate::node::effects::Effects;
use crate::wire::{LINK_TIMEOUT, STANDBY_PING_INTERVAL};

#[derive(Default)]
pub(crate) struct Directory {
    /// When a leader last listed each address.
    listed_times: BTreeMap<String, Instant>,
    watcher_ids: BTreeSet<ConnectionId>,
    next_refresh_at: Instant,
    /// At the latest refresh.
    follower_count: usize,
}

impl Directory {
    pub fn add_watcher(&mut self, connection_id: ConnectionId, effects: &mut Effects) {
        if self.watcher_ids.insert(connection_id) && !self.listed_times.is_empty() {
            effects.respond(connection_id, self.create_response());
        }
    }

    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.watcher_ids.remove(&connection_id);
    }

    /// Whether a leader should record its own list now.
    pub fn poll_refresh(&mut self, now: Instant, follower_count: usize) -> bool {
        let is_due = std::mem::replace(&mut self.follower_count, follower_count) != follower_count
            || now >= self.next_refresh_at;
        if is_due {
            self.next_refresh_at = now + STANDBY_PING_INTERVAL;
        }
        is_due
    }

    /// An address outlasts a failover, in which the new leader knows no follower yet. Without a list, none is removed.
    pub fn record_list(&mut self, now: Instant, addresses: &[String], effects: &mut Effects) {
        if addresses.is_empty() {
            return;
        }
        let old_count = self.listed_times.len();
        for address in addresses {
            match self.listed_times.get_mut(address) {
                Some(listed_at) => *listed_at = now,
                None => _ = self.listed_times.insert(address.clone(), now),
            }
        }
        let merged_count = self.listed_times.len();
        self.listed_times.retain(|_, listed_at| now - *listed_at < LINK_TIMEOUT * 2);
        if merged_count != old_count || merged_count != self.listed_times.len() {
            self.watcher_ids.iter().for_each(|id| effects.respond(*id, self.create_response()));
        }
    }

    fn create_response(&self) -> ClientResponse {
        ClientResponse::Nodes(self.listed_times.keys().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Output;

    #[test]
    fn watcher_gets_each_change_and_an_address_outlasts_a_short_absence() {
        let (mut directory, mut effects) = (Directory::default(), Effects::default());
        directory.add_watcher(ConnectionId(1), &mut effects);
        for (time_ms, addresses, expected) in [
            (0, "a b", Some("a b")),
            (10, "a b", None),
            (1000, "b", None),
            (2000, "b c", Some("a b c")),
            (4000, "b c", Some("b c")),
            (9000, "", None),
        ] {
            let split = |text: &str| Vec::from_iter(text.split_whitespace().map(str::to_owned));
            directory.record_list(Instant(0) + Duration::from_millis(time_ms), &split(addresses), &mut effects);
            let response = effects.outputs.pop_front().map(|output| match output {
                Output::Respond { response, .. } => response,
                _ => unreachable!(),
            });
            assert_eq!(response, expected.map(|text| ClientResponse::Nodes(split(text))), "at {time_ms} ms");
        }
    }
}
