//! The asynchronous work of one node process: loads, reads, checkpoints and garbage collection.
//!
//! A task only waits for the store, so tasks run on the simulation's thread in a fixed order.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use slotdb_checkpoint::{Engine, Publication, Retention, StorageError, collect_garbage, read_newest, write_checkpoint};
use slotdb_cluster::{Input, ReadOutcome};
use slotdb_format::ids::{ConnectionId, SlotNumber};
use slotdb_format::wire::ClientResponse;
use slotdb_lsm::LoadError;
use slotdb_txn::SealedLayer;

use super::storage::MemoryEngine;
use crate::oracle::{CheckResult, fail};

pub enum TaskResult {
    /// The scheduler has the result of a load.
    Wake,
    Input(Input),
    Read(ReadOutcome),
    Verdict(ConnectionId, Result<ClientResponse, LoadError>),
}

enum Completion {
    Result(TaskResult),
    Opened(Result<Input, StorageError>),
    Written(Result<Option<Box<Publication>>, StorageError>),
    Collected(Result<SlotNumber, StorageError>),
}

pub struct Tasks {
    pool: LocalPool,
    completions: Rc<RefCell<VecDeque<Completion>>>,
    pub engine: MemoryEngine,
    retention: Retention,
    collected_below: SlotNumber,
    is_opening: bool,
    is_writing: bool,
}

impl Tasks {
    pub fn new(engine: MemoryEngine, retention: Retention) -> Self {
        Self {
            pool: LocalPool::new(),
            completions: Rc::default(),
            engine,
            retention,
            collected_below: SlotNumber(0),
            is_opening: false,
            is_writing: false,
        }
    }

    pub fn start_task(&self, task: impl Future<Output = TaskResult> + 'static) {
        self.spawn_future(task.map(Completion::Result));
    }

    /// Yields the newest checkpoint as [`Input::Checkpoint`], unless the store fails.
    pub fn open_checkpoint(&mut self) {
        if std::mem::replace(&mut self.is_opening, true) {
            return;
        }
        let engine = self.engine.clone();
        let task = async move {
            let record = read_newest(&engine.bucket).await?.record;
            Ok(Input::Checkpoint(record.to_checkpoint(engine.open_reader(&record)?)))
        };
        self.spawn_future(task.map(Completion::Opened));
    }

    /// Does nothing while an earlier checkpoint is being written.
    pub fn write_checkpoint(&mut self, layers: Vec<Arc<SealedLayer>>) {
        if std::mem::replace(&mut self.is_writing, true) {
            return;
        }
        let (mut engine, retention, collected_below) = (self.engine.clone(), self.retention, self.collected_below);
        self.spawn_future(async move {
            let result =
                write_checkpoint(&engine.bucket.clone(), &mut engine, &layers, retention, collected_below).await;
            Completion::Written(result.map(|publication| publication.map(Box::new)))
        });
    }

    /// Runs the tasks until one has a result for the node or all wait for the store.
    pub fn poll_result(&mut self) -> CheckResult<Option<TaskResult>> {
        loop {
            self.pool.run_until_stalled();
            let Some(completion) = self.completions.borrow_mut().pop_front() else { return Ok(None) };
            match self.handle_completion(completion) {
                Ok(Some(result)) => return Ok(Some(result)),
                // A task that garbage collection has overtaken finds its objects missing.
                Ok(None) | Err(StorageError::Unavailable(_) | StorageError::Missing { .. } | StorageError::Load(_)) => {
                }
                Err(error) => fail!(NoCrash, "a checkpoint task failed in an intact bucket: {error}"),
            }
        }
    }

    fn handle_completion(&mut self, completion: Completion) -> Result<Option<TaskResult>, StorageError> {
        match completion {
            Completion::Result(result) => Ok(Some(result)),
            Completion::Opened(result) => {
                self.is_opening = false;
                Ok(Some(TaskResult::Input(result?)))
            }
            Completion::Written(result) => {
                self.is_writing = false;
                let Some(publication) = result? else {
                    self.open_checkpoint();
                    return Ok(None);
                };
                let checkpoint = publication.record.to_checkpoint(self.engine.open_reader(&publication.record)?);
                let bucket = self.engine.bucket.clone();
                self.spawn_future(async move { Completion::Collected(collect_garbage(&bucket, &publication).await) });
                Ok(Some(TaskResult::Input(Input::Checkpoint(checkpoint))))
            }
            Completion::Collected(result) => {
                self.collected_below = self.collected_below.max(result?);
                Ok(None)
            }
        }
    }

    fn spawn_future(&self, task: impl Future<Output = Completion> + 'static) {
        let completions = self.completions.clone();
        let task = task.map(move |completion| completions.borrow_mut().push_back(completion));
        self.pool.spawner().spawn_local(task).expect("the pool outlives its spawner");
    }
}
