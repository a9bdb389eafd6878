//! A node's worker for flush and merge jobs. It starts its threads for the first job or checkpoint.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_checkpoint::{ArchiveConfig, JobCounters, JobNetwork, JobWorker, StorageError};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::TableCache;

use crate::background::start_limited_engine;
use crate::{ObjectClient, create_worker};

/// A job has work for every core at once, and a request that wakes on a busy core waits for a time slice.
const CORES_PER_THREAD: usize = 4;

pub struct JobService {
    client: ObjectClient,
    cache: Arc<TableCache>,
    segment_reader: Arc<dyn SegmentReader>,
    tree_config: TreeConfig,
    worker: Mutex<Option<JobWorker>>,
    network: OnceLock<Arc<dyn JobNetwork>>,
    pub counters: Arc<JobCounters>,
}

impl JobService {
    pub(crate) fn new(
        client: ObjectClient,
        cache: Arc<TableCache>,
        segment_reader: Arc<dyn SegmentReader>,
        tree_config: TreeConfig,
    ) -> Self {
        Self {
            tree_config,
            client,
            cache,
            segment_reader,
            worker: Mutex::default(),
            network: OnceLock::new(),
            counters: Arc::default(),
        }
    }

    /// Call it before the first checkpoint is written. Only the first is kept.
    pub fn set_network(&self, network: Arc<dyn JobNetwork>) {
        self.network.get_or_init(|| network);
    }

    /// As [`JobWorker::handle_request`].
    pub async fn handle_request(&self, request: Bytes) -> Bytes {
        match self.get_worker() {
            Ok(worker) => worker.handle_request(request).await,
            Err(error) => JobWorker::encode_refusal(&error),
        }
    }

    pub(crate) fn get_network(&self) -> Option<Arc<dyn JobNetwork>> {
        self.network.get().cloned()
    }

    pub(crate) fn get_worker(&self) -> Result<JobWorker, StorageError> {
        let mut worker = self.worker.lock();
        if let Some(worker) = &*worker {
            return Ok(worker.clone());
        }
        let engine = start_limited_engine(self.cache.clone(), self.tree_config, CORES_PER_THREAD)?;
        let store = Arc::new(self.client.clone());
        Ok(worker
            .insert(create_worker(
                &engine,
                store,
                ArchiveConfig::default(),
                self.segment_reader.clone(),
                self.counters.clone(),
            ))
            .clone())
    }
}
