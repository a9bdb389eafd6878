//! One compaction: the entries of consecutive runs in a key span move into the oldest of those runs.
//!
//! A table of a newer run that crosses an end of the span is replaced by its part outside the span.

use std::sync::Arc;

use futures::FutureExt;
use slotdb_format::log::StateKey;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::merge::Merge;
use super::output::JobContext;
use super::summary::limit_samples;
use super::{ALL_KEYS, KeySpan, MergeDispatcher, MergeJob, TableRun, get_next_key, get_overlapping, sum_table_bytes};
use crate::table::{TableError, TableInfo};

/// For each node. A task holds the read buffers of its runs and two tables.
const PARALLELISM: usize = 3;
/// A task's last table is half full on average.
const TABLES_PER_TASK: u64 = 8;

pub(super) struct Compaction {
    /// Newest first.
    pub runs: Vec<TableRun>,
    pub span: KeySpan,
    pub includes_oldest_run: bool,
    /// If the span is more than one step, the newer runs are marked so that the next step follows.
    pub is_tier_merge: bool,
}

impl Compaction {
    /// Executes the first step, and returns the runs that replace `self.runs`.
    /// `dispatcher` gets each merge of more than one table's size.
    pub async fn execute(
        mut self,
        context: Arc<JobContext>,
        dispatcher: Option<Arc<dyn MergeDispatcher>>,
    ) -> Result<Vec<TableRun>, TableError> {
        if let Some(step_end) = self.find_step_end(context.config.step_bytes) {
            self.span.end = step_end;
        }
        let (run_indexes, merges): (Vec<usize>, Vec<Merge>) =
            self.plan_merges(context.config.table_bytes * TABLES_PER_TASK).into_iter().unzip();
        let create_task = |merge: Merge| {
            let input_bytes = sum_table_bytes(merge.inputs.iter().flat_map(|(_, tables)| tables));
            match dispatcher.clone().filter(|_| input_bytes > context.config.table_bytes) {
                Some(dispatcher) => dispatcher.dispatch_merge(MergeJob {
                    merge,
                    generation: context.generation,
                    head: context.head.clone(),
                }),
                None => merge.execute(context.clone()).boxed(),
            }
        };
        let tasks = merges.into_iter().map(create_task).collect();
        let node_count = dispatcher.map_or(1, |dispatcher| dispatcher.get_node_count());
        let outputs = context.run_tasks(tasks, PARALLELISM * node_count).await?;

        let Self { mut runs, span, is_tier_merge, .. } = self;
        let new_tables = outputs.iter().flatten().filter(|(name, _)| name.generation == context.generation);
        let (written_bytes, keyspaces) = (sum_table_bytes(new_tables), span.start.keyspace..span.end.keyspace);
        tracing::debug!(
            is_tier_merge,
            run_count = runs.len(),
            written_bytes,
            ?keyspaces,
            "a compaction step has finished"
        );
        for run in &mut runs {
            run.retain(|(_, info)| info.last_key < span.start || info.first_key >= span.end);
        }
        for (run_index, tables) in run_indexes.into_iter().zip(outputs) {
            runs[run_index].extend(tables);
        }
        let target_index = runs.len() - 1;
        for (run_index, run) in runs.iter_mut().enumerate() {
            run.sort_by(|(_, left), (_, right)| left.first_key.cmp(&right.first_key));
            run.iter_mut().for_each(|(_, info)| info.summary.is_draining = is_tier_merge && run_index < target_index);
            limit_samples(run);
        }
        runs.retain(|run| !run.is_empty());
        Ok(runs)
    }

    /// Each merge with the index of the run that gets its output.
    fn plan_merges(&self, task_bytes: u64) -> Vec<(usize, Merge)> {
        let target_index = self.runs.len() - 1;
        let tables: Vec<_> = self.runs.iter().map(|run| get_overlapping(run, &self.span)).collect();
        let create_input = |run_index: usize, span: KeySpan| {
            let tables = get_overlapping(tables[run_index], &span).to_vec();
            (span, tables)
        };
        let mut merges = Vec::new();
        // The target's tables are rewritten whole, so its first and last partitions reach past the span.
        let bounds = [vec![ALL_KEYS.start], self.find_split_keys(task_bytes), vec![ALL_KEYS.end]].concat();
        for [start, end] in bounds.array_windows() {
            let inner_span = start.max(&self.span.start).clone()..end.min(&self.span.end).clone();
            let mut inputs: Vec<_> = (0..target_index).map(|index| create_input(index, inner_span.clone())).collect();
            inputs.push(create_input(target_index, start.clone()..end.clone()));
            merges.push((target_index, Merge { inputs, is_oldest: self.includes_oldest_run }));
        }
        for run_index in (0..target_index).filter(|_| !is_planted(PlantedBug::DropEntriesOutsideSpan)) {
            for outer_span in [ALL_KEYS.start..self.span.start.clone(), self.span.end.clone()..ALL_KEYS.end] {
                merges.push((run_index, Merge { inputs: vec![create_input(run_index, outer_span)], is_oldest: false }));
            }
        }
        merges
    }

    /// The lowest key inside the span before which tables of `step_bytes` end. The tables that cross it do not count,
    /// since a step may take only one entry of each.
    fn find_step_end(&self, step_bytes: u64) -> Option<StateKey> {
        let mut tables = self.list_tables();
        tables.sort_by_key(|info| &info.last_key);
        let (mut byte_count, (_, leading_tables)) = (0, tables.split_last()?);
        let last_table = leading_tables.iter().find(|info| {
            byte_count += info.byte_count;
            byte_count >= step_bytes
        })?;
        Some(get_next_key(&last_table.last_key)).filter(|key| *key < self.span.end)
    }

    fn list_tables(&self) -> Vec<&TableInfo> {
        self.runs.iter().flat_map(|run| get_overlapping(run, &self.span)).map(|(_, info)| info).collect()
    }

    /// Ascending keys inside the span that divide its tables into parts of about `part_bytes`.
    fn find_split_keys(&self, part_bytes: u64) -> Vec<StateKey> {
        let mut tables = self.list_tables();
        tables.sort_by_key(|info| &info.first_key);
        let (mut split_keys, mut byte_count) = (Vec::new(), 0);
        for info in tables {
            if byte_count >= part_bytes && info.first_key > *split_keys.last().unwrap_or(&self.span.start) {
                split_keys.push(info.first_key.clone());
                byte_count = 0;
            }
            byte_count += info.byte_count;
        }
        split_keys
    }
}
