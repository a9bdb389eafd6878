//! The activity of one closed window, ranked once and then filtered for each caller.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use slotdb_format::ids::{Position, WriterId};
use slotdb_format::model::{Key, Name};
use slotdb_format::wire::{
    AccessCounts, ClientActivity, ClientUsage, MAX_REPORTED_WRITERS, RecentActivity, WatchStatistics,
};
use slotdb_txn::Catalog;

use super::clients::hash_writer;
use super::sampling::SampledCounts;
use crate::security::Access;

pub const MAX_REPORTED_TABLES: usize = 100;
const MAX_REPORTED_KEYS: usize = 16;
const MAX_REPORTED_CLIENTS: usize = 16;
/// A caller gets those that it may see among this many of the highest keys and clients.
const MAX_CANDIDATES: usize = 256;
/// With fewer samples, a key may have been drawn by chance.
const MIN_KEY_SAMPLES: u64 = 4;

/// Each list is in descending order.
#[derive(Default)]
pub struct Window {
    pub duration: Duration,
    /// The end of the node's log before the first sample.
    pub start_position: Position,
    pub total_usage: ClientUsage,
    pub tables: Vec<(Name, AccessCounts)>,
    pub keys: Vec<(Name, Key, AccessCounts)>,
    pub clients: Vec<ClientActivity>,
    /// By the names of the token and of the application.
    pub watch_counts: HashMap<(String, String), u64>,
    writer_costs: Vec<(u64, u64)>,
    /// The index in `clients` of each writer hash.
    client_indexes: HashMap<u64, usize>,
}

impl Window {
    pub fn new(
        duration: Duration,
        samples: SampledCounts,
        mut clients: Vec<ClientActivity>,
        writer_costs: HashMap<WriterId, u64>,
    ) -> Self {
        clients.sort_by_key(|client| Reverse(client.usage.get_cost()));
        let (mut total_usage, mut client_indexes) = (ClientUsage::default(), HashMap::new());
        for (index, client) in clients.iter().enumerate() {
            total_usage += client.usage;
            client.writer_hashes.iter().for_each(|hash| _ = client_indexes.entry(*hash).or_insert(index));
        }
        let keys = samples.keys.into_iter().filter(|(_, (_, sample_count))| *sample_count >= MIN_KEY_SAMPLES);
        let keys = keys.map(|((table, key), (counts, _))| (table, key, counts));
        let writer_costs = writer_costs.into_iter().map(|(writer_id, cost)| (hash_writer(writer_id), cost));
        Self {
            duration,
            start_position: Position(0),
            total_usage,
            tables: select_highest(samples.tables.into_iter(), MAX_REPORTED_TABLES, |table| table.1.get_total()),
            keys: select_highest(keys, MAX_CANDIDATES, |key| key.2.get_total()),
            clients,
            writer_costs: select_highest(writer_costs, MAX_REPORTED_WRITERS, |writer| writer.1),
            client_indexes,
            watch_counts: HashMap::new(),
        }
    }

    pub fn describe_watches(&self, access: &Access) -> WatchStatistics {
        let mut counts = HashMap::new();
        for ((token_name, application_name), count) in &self.watch_counts {
            if is_client_visible(access, token_name) {
                *counts.entry(application_name.clone()).or_default() += count;
            }
        }
        let application_counts = select_highest(counts.into_iter(), MAX_REPORTED_CLIENTS, |(_, count)| *count);
        WatchStatistics {
            open_count: self.watch_counts.values().sum(),
            application_counts,
            ..WatchStatistics::default()
        }
    }

    /// A sample has only its table's name. So a named token gets the keys of the tables that `catalog` has had since
    /// the window's start, and none without a `catalog`.
    pub fn describe_activity(
        &self,
        access: &Access,
        catalog: Option<&Catalog>,
        writer_hashes: &[u64],
    ) -> RecentActivity {
        let is_visible = |index: &usize| is_client_visible(access, &self.clients[*index].token_name);
        let costliest = (0..self.clients.len().min(MAX_CANDIDATES)).filter(is_visible).take(MAX_REPORTED_CLIENTS);
        let requested =
            writer_hashes.iter().take(MAX_REPORTED_WRITERS).filter_map(|hash| self.client_indexes.get(hash));
        let indexes: BTreeSet<_> = costliest.chain(requested.copied().filter(is_visible)).collect();
        let is_current =
            |table: &str| catalog.is_some_and(|catalog| catalog.has_table_since(table, self.start_position));
        let keys = self.keys.iter().filter(|(table, ..)| match access {
            Access::AllTables(_) => true,
            Access::Named { .. } => access.may_read(table) && is_current(table),
        });
        RecentActivity {
            duration: self.duration,
            total_usage: self.total_usage,
            tables: self.tables.clone(),
            keys: keys.take(MAX_REPORTED_KEYS).cloned().collect(),
            clients: indexes.into_iter().map(|index| self.clients[index].clone()).collect(),
            writer_costs: self.writer_costs.clone(),
        }
    }
}

fn is_client_visible(access: &Access, token_name: &str) -> bool {
    match access {
        Access::AllTables(_) => true,
        Access::Named { name, .. } => *token_name == **name,
    }
}

fn select_highest<T>(items: impl Iterator<Item = T>, count: usize, get_rank: impl Fn(&T) -> u64) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_by_key(|item| Reverse(get_rank(item)));
    items.truncate(count);
    items
}
