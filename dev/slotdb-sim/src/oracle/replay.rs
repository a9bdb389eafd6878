//! The check that a replay of the log has the model's idempotency keys, whichever checkpoints the nodes had.

use std::sync::Arc;

use futures::executor::LocalPool;
use futures::future::poll_immediate;
use futures::task::SpawnExt;
use slotdb_checkpoint::{CheckpointRecord, Engine};
use slotdb_format::model::{Query, QueryResult};
use slotdb_lsm::compaction::{TreeConfig, TreeWriter};
use slotdb_lsm::table::{MemoryTableStore, TableCache};
use slotdb_txn::State;

use super::{CheckResult, Oracle, require};
use crate::process::TaskQueue;

const CACHE_BYTES: u64 = 16 << 20;

impl Oracle {
    /// Replays the log as a restore does, in two steps. The second ends at the last expiry of a hashed key, so the
    /// replay has not hashed every key that the leader had.
    pub fn check_replay(&self) -> CheckResult {
        let Some(position) = self.hashed_expiry_position else { return Ok(()) };
        let batches = &self.batches[..self.batches.partition_point(|batch| batch.batch.first_position <= position)];
        let (cache, tasks) =
            (TableCache::new(Arc::new(MemoryTableStore::default()), CACHE_BYTES), Arc::<TaskQueue>::default());
        let spawners = [tasks.clone() as _, tasks.clone() as _];
        let mut engine = Engine::new(TreeWriter::new(TreeConfig::default(), cache.clone(), spawners, 0));
        let mut record = CheckpointRecord::default();
        for step in batches.chunks(batches.len().div_ceil(2)) {
            record = run_future(&tasks, engine.apply_batches(record, step.to_vec())).expect("memory is intact");
        }
        let reader = record.open_reader(&cache).expect("the engine encoded the manifest");
        let (snapshot, position) =
            (State::new(record.to_checkpoint(reader)).get_snapshot(), record.cursor.head.position);
        for (key, verdicts) in &self.evaluator.tables.key_verdicts {
            let query = Query::KeyVerdict { idempotency_key: key.clone() };
            let response = run_future(&tasks, snapshot.execute_query(&query, &[])).expect("memory is intact");
            let QueryResult::KeyVerdict { verdict, .. } = response.result else {
                unreachable!("the query is a lookup")
            };
            let expected = verdicts.range(..=position).next_back().and_then(|(_, verdict)| verdict.as_ref());
            require!(
                verdict.as_ref().map(|verdict| verdict.position) == expected.map(|verdict| verdict.position),
                VerdictAgreement,
                "a replay to {position} has {verdict:?} for key {key:?}, instead of {expected:?}"
            );
        }
        Ok(())
    }
}

/// Runs `future` and the `tasks` that it spawns on this thread.
fn run_future<T>(tasks: &TaskQueue, future: impl Future<Output = T>) -> T {
    let (mut pool, mut future) = (LocalPool::new(), std::pin::pin!(future));
    loop {
        if let Some(output) = pool.run_until(poll_immediate(&mut future)) {
            return output;
        }
        for task in std::mem::take(&mut *tasks.0.lock()) {
            pool.spawner().spawn(task).expect("the pool outlives its spawner");
        }
        pool.run_until_stalled();
    }
}
