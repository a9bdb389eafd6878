//! Exact counts for each client connection. Only that connection's work touches its meter.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use slotdb_format::ids::WriterId;
use slotdb_format::wire::{ClientActivity, ClientUsage};

const MAX_WRITERS_PER_CLIENT: usize = 8;
/// Past this many meters, a new connection is not reported. Closed connections count until their window ends.
const MAX_METERS: usize = 1 << 17;

/// How `slotdb status` names a client.
#[derive(Debug)]
pub struct ClientLabel {
    address: String,
    token_name: String,
    has_other_callers: AtomicBool,
}

impl ClientLabel {
    pub fn new(address: String, token_name: &str) -> Arc<Self> {
        Arc::new(Self { address, token_name: token_name.to_owned(), has_other_callers: AtomicBool::new(false) })
    }

    /// Records that the connection also carries the requests of another address or token.
    pub fn mark_as_shared(&self) {
        self.has_other_callers.store(true, Relaxed);
    }
}

pub struct ClientMeter {
    label: Arc<ClientLabel>,
    pub write_count: AtomicU64,
    pub read_count: AtomicU64,
    pub byte_count: AtomicU64,
    pub watch_count: AtomicU64,
    pub application_name: OnceLock<String>,
    writer_ids: Mutex<VecDeque<WriterId>>,
}

impl ClientMeter {
    pub fn record_writer(&self, writer_id: WriterId) {
        let mut writer_ids = self.writer_ids.lock();
        if !writer_ids.contains(&writer_id) {
            writer_ids.truncate(MAX_WRITERS_PER_CLIENT - 1);
            writer_ids.push_front(writer_id);
        }
    }

    fn take_activity(&self) -> ClientActivity {
        let [write_count, read_count, byte_count] =
            [&self.write_count, &self.read_count, &self.byte_count].map(|count| count.swap(0, Relaxed));
        let suffix = if self.label.has_other_callers.load(Relaxed) { " and others" } else { "" };
        let prefix = self.application_name.get().map_or(String::new(), |name| format!("{name} at "));
        ClientActivity {
            address: format!("{prefix}{}{suffix}", self.label.address),
            token_name: self.label.token_name.clone(),
            usage: ClientUsage { write_count, read_count, byte_count },
            writer_hashes: self.writer_ids.lock().iter().map(|writer_id| hash_writer(*writer_id)).collect(),
        }
    }
}

#[derive(Default)]
pub struct ClientMeters(Mutex<Vec<Arc<ClientMeter>>>);

impl ClientMeters {
    pub fn create_meter(&self, label: Arc<ClientLabel>) -> Arc<ClientMeter> {
        let (write_count, read_count, byte_count, watch_count, application_name, writer_ids) = Default::default();
        let meter = Arc::new(ClientMeter {
            label,
            write_count,
            read_count,
            byte_count,
            watch_count,
            application_name,
            writer_ids,
        });
        let mut meters = self.0.lock();
        if meters.len() < MAX_METERS {
            meters.push(meter.clone());
        }
        meter
    }

    /// The open watches, by the names of the token and of the application. The latter may be empty.
    pub fn count_watches(&self) -> HashMap<(String, String), u64> {
        let mut counts = HashMap::new();
        for meter in self.0.lock().iter() {
            if let watch_count @ 1.. = meter.watch_count.load(Relaxed) {
                let application_name = meter.application_name.get().cloned().unwrap_or_default();
                *counts.entry((meter.label.token_name.clone(), application_name)).or_default() += watch_count;
            }
        }
        counts
    }

    /// Resets every meter, and forgets those of closed connections. Idle connections are omitted.
    pub fn take_activity(&self) -> Vec<ClientActivity> {
        let mut active = Vec::new();
        self.0.lock().retain(|meter| {
            let is_open = Arc::strong_count(meter) > 1;
            active.extend((meter.byte_count.load(Relaxed) > 0).then(|| meter.clone()));
            is_open
        });
        active.iter().map(|meter| meter.take_activity()).collect()
    }
}

/// It keeps half of the id's 128 bits unknown.
pub fn hash_writer(writer_id: WriterId) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&writer_id.0.to_le_bytes())
}
