//! The [`Engine`] of the checkpoint protocol.

use std::sync::Arc;

use slotdb_checkpoint::{CheckpointRecord, Engine, EngineState, StorageError};
use slotdb_format::block::Record;
use slotdb_format::log::StateKey;
use slotdb_lsm::SharedBase;
use tokio::sync::watch;

use super::TableCache;
use super::layout::Layout;
use super::session::Session;
use crate::background::BackgroundRuntime;

const MAX_THREADS: usize = 8;

pub struct SlateEngine {
    cache: Arc<TableCache>,
    newest: watch::Receiver<Arc<CheckpointRecord>>,
    running: Option<RunningSession>,
}

/// Dropping it cancels the session's flushes and compactions.
struct RunningSession {
    runtime: BackgroundRuntime,
    session: Arc<Session>,
    last_state: EngineState,
}

impl Drop for RunningSession {
    /// SlateDB panics if its tasks are cancelled before it has been told to close.
    fn drop(&mut self) {
        let session = self.session.clone();
        self.runtime.stop_after(async move { session.close().await });
    }
}

impl SlateEngine {
    /// A write is abandoned when `newest` passes its parent, since it could no longer be published.
    pub fn new(cache: Arc<TableCache>, newest: watch::Receiver<Arc<CheckpointRecord>>) -> Self {
        Self { cache, newest, running: None }
    }

    /// Continues the running session, and its compactions, only if `parent` is its last result.
    async fn take_session(&mut self, parent: &CheckpointRecord) -> Result<RunningSession, StorageError> {
        if let Some(running) = self.running.take().filter(|running| running.last_state == parent.engine) {
            return Ok(running);
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = BackgroundRuntime::new("engine", core_count.clamp(2, MAX_THREADS))?;
        let open = Session::open(self.cache.client.clone(), Layout::decode(parent)?, parent.number.next());
        let session = Arc::new(runtime.run_task(open).await?);
        Ok(RunningSession { runtime, session, last_state: parent.engine.clone() })
    }
}

impl Engine for SlateEngine {
    fn open_reader(&self, record: &CheckpointRecord) -> Result<SharedBase, StorageError> {
        Ok(self.cache.open_reader(record)?)
    }

    async fn write_changes(
        &mut self,
        parent: &CheckpointRecord,
        changes: Vec<(StateKey, Option<Record>)>,
    ) -> Result<EngineState, StorageError> {
        let mut running = self.take_session(parent).await?;
        let session = running.session.clone();
        running.last_state = tokio::select! {
            state = running.runtime.run_task(async move { session.write_changes(changes).await }) => state?,
            true = async { self.newest.wait_for(|newest| newest.number > parent.number).await.is_ok() } => {
                let number = parent.number.next();
                return Err(StorageError::Engine(format!("another node has published checkpoint {number}")));
            }
        };
        Ok(self.running.insert(running).last_state.clone())
    }
}
