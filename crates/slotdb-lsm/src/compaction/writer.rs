//! Derives each checkpoint's manifest from its parent's, and runs compactions between checkpoints.
//!
//! A compaction starts from a published manifest and owns its input runs until a published manifest
//! lacks them. Its result applies to any manifest that has those runs, so it outlives a failed publication.

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{MaybeDone, RemoteHandle, maybe_done, select_all};
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;

use super::flush::flush_rows;
use super::job::Compaction;
use super::output::JobContext;
use super::reclaim::{find_aged_span, find_dense_span, find_newest_due_run, iter_due_times};
use super::summary::get_weight;
use super::tiers::select_tier;
use super::{ALL_KEYS, MergeDispatcher, RowSource, RunWriter, Spawner, TableRun, TreeConfig, TreeHead, get_span};
use crate::RangeTombstones;
use crate::table::{Manifest, TableCache, TableError, TableName};

/// Bounds the memory of compactions. Sustained load keeps one running in each tier. One for due garbage may be added.
const MAX_JOB_COUNT: usize = 4;

pub struct WrittenTree {
    pub manifest: Manifest,
    /// No later manifest adds a table of a lower generation.
    pub settled_below: CheckpointNumber,
    /// When compaction needs another checkpoint, even if that has no change. Possibly in the past.
    pub compaction_due_at: Option<Timestamp>,
    /// A table may have garbage from up to [`TreeHead::erased_time`], or is of format 1.
    pub has_due_garbage: bool,
}

/// Dropping it cancels its compactions.
pub struct TreeWriter {
    run_writer: RunWriter,
    dispatcher: Option<Arc<dyn MergeDispatcher>>,
    jobs: Vec<Job>,
    next_reclaim_at: Timestamp,
    /// Alternates, so that neither old nor dense garbage waits for all of the other kind.
    prefers_aged: bool,
    /// The last runs and tombstones in which a search found nothing to reclaim.
    searched: (Vec<TableName>, RangeTombstones),
}

/// `None` if a search found nothing to reclaim.
type JobResult = Result<Option<Vec<TableRun>>, TableError>;

struct Job {
    /// The tables of consecutive runs.
    input_names: Vec<Vec<TableName>>,
    context: Arc<JobContext>,
    task: MaybeDone<RemoteHandle<JobResult>>,
}

impl TreeWriter {
    /// `first_table_id` is random. With separate spawners, no compaction delays a checkpoint.
    pub fn new(config: TreeConfig, cache: Arc<TableCache>, spawners: [Spawner; 2], first_table_id: u128) -> Self {
        Self::from_run_writer(RunWriter::new(config, cache, spawners, first_table_id), None)
    }

    /// Its compactions give their merges to `dispatcher`, if there is one.
    pub fn from_run_writer(run_writer: RunWriter, dispatcher: Option<Arc<dyn MergeDispatcher>>) -> Self {
        Self {
            run_writer,
            dispatcher,
            jobs: Vec::new(),
            next_reclaim_at: Timestamp(0),
            prefers_aged: false,
            searched: Default::default(),
        }
    }

    /// The tree at `head`: `parent` with the finished compactions, then `changes`, and then `flushed_runs`. In each, a
    /// later element overrides an earlier one. `parent` is published, with `parent_settled_below`. All tables are durable on return.
    pub async fn write_tree(
        &mut self,
        mut parent: Manifest,
        parent_settled_below: CheckpointNumber,
        changes: Vec<Box<dyn RowSource>>,
        flushed_runs: Vec<TableRun>,
        head: TreeHead,
    ) -> Result<WrittenTree, TableError> {
        self.discard_obsolete_jobs(&parent, parent_settled_below);
        let context = self.run_writer.create_context(&self.run_writer.flush_spawner, head.number, head);
        let own_run = flush_rows(context.clone(), changes, Some(self.run_writer.cache.open_reader(&parent))).await?;

        let is_any_finished = self.jobs.iter_mut().fold(false, |is_any, job| job.poll_result().is_some() | is_any);
        if parent.runs.len() >= self.run_writer.config.max_run_count && !self.jobs.is_empty() && !is_any_finished {
            select_all(self.jobs.iter_mut().map(|job| &mut job.task)).await;
        }
        let (mut settled_below, mut has_pending_job) = (context.head.number.next(), false);
        for job in &mut self.jobs {
            let indexes = job.find_inputs(&parent).expect("jobs have distinct runs of the parent");
            match job.poll_result() {
                Some(Ok(Some(runs))) => drop(parent.runs.splice(indexes, runs.iter().cloned())),
                Some(Ok(None)) => self.searched = (job.input_names.concat(), job.context.head.tombstones.clone()),
                Some(Err(_)) => has_pending_job = true,
                None if is_planted(PlantedBug::CollectCompactionOutput) => {}
                None => (settled_below, has_pending_job) = (settled_below.min(job.context.generation), true),
            }
        }
        let runs: Vec<_> = stack_runs(own_run, flushed_runs).into_iter().chain(parent.runs).collect();
        let compaction_due_at =
            if has_pending_job { Some(Timestamp(0)) } else { self.get_due_time(&runs, &context.head) };
        let has_due_garbage =
            iter_due_times(&runs, &context.head, &self.run_writer.config).any(|(due_at, ..)| due_at.0 == 0);
        Ok(WrittenTree { manifest: Manifest { runs }, settled_below, compaction_due_at, has_due_garbage })
    }

    /// Starts the compactions that the published `manifest` needs. An error is that of an earlier one, which is thus retried.
    pub fn start_compactions(
        &mut self,
        manifest: &Manifest,
        settled_below: CheckpointNumber,
        head: TreeHead,
    ) -> Result<(), TableError> {
        let mut errors = Vec::new();
        self.jobs.retain_mut(|job| match job.poll_result() {
            None => true,
            // Every later manifest has the inputs of a step that changed nothing, so none would make it obsolete.
            Some(Ok(runs)) => runs.as_deref().map(list_names).is_some_and(|names| names != job.input_names),
            Some(Err(error)) => {
                errors.push(error.clone());
                false
            }
        });
        self.discard_obsolete_jobs(manifest, settled_below);
        let (runs, context) = (&manifest.runs, self.create_compaction_context(head));
        let mut is_busy = vec![false; runs.len()];
        self.jobs.iter().filter_map(|job| job.find_inputs(manifest)).for_each(|indexes| is_busy[indexes].fill(true));

        // Due garbage takes its runs from the tiers, unless they are so many that newer runs could form no tier within the limit.
        let config = self.run_writer.config;
        let due_index = find_newest_due_run(runs, &context.head, &config);
        let has_room = |index: &usize| runs.len() - index + config.merge_width <= config.max_run_count;
        let tier_run_count = due_index.filter(has_room).unwrap_or(runs.len());
        while self.jobs.len() < MAX_JOB_COUNT
            && let Some(indexes) = select_tier(runs, &is_busy, tier_run_count, &config)
        {
            is_busy[indexes.clone()].fill(true);
            let newer_tables = runs[indexes.start..indexes.end - 1].iter().flatten();
            let compaction = Compaction {
                runs: runs[indexes.clone()].to_vec(),
                span: get_span(newer_tables.map(|(_, info)| info)).expect("a tier has two runs"),
                includes_oldest_run: indexes.end == runs.len(),
                is_tier_merge: true,
            };
            let task = compaction.execute(context.clone(), self.dispatcher.clone()).map(|result| result.map(Some));
            self.jobs.push(Job::start(&runs[indexes], &context, task));
        }

        let oldest_runs = &runs[is_busy.iter().rposition(|is_busy| *is_busy).map_or(0, |index| index + 1)..];
        let time = context.head.time;
        // Dense garbage leaves the last job for a tier, which would otherwise grow until a long step ends.
        if (due_index.is_some() || self.jobs.len() + 1 < MAX_JOB_COUNT)
            && self.get_reclaim_time(oldest_runs, &context.head).is_some_and(|due_at| due_at <= time)
        {
            self.next_reclaim_at = Timestamp(time.0.saturating_add(self.run_writer.config.reclaim_interval_ms));
            self.prefers_aged = !self.prefers_aged;
            let (cache, dispatcher) = (self.run_writer.cache.clone(), self.dispatcher.clone());
            let task = reclaim_garbage(oldest_runs.to_vec(), self.prefers_aged, cache, context.clone(), dispatcher);
            self.jobs.push(Job::start(oldest_runs, &context, task));
        }
        errors.pop().map_or(Ok(()), Err)
    }

    /// The records of `manifest` as one run without garbage, in a single step. The running compactions are cancelled.
    pub async fn merge_all_runs(mut self, manifest: Manifest, head: TreeHead) -> Result<Manifest, TableError> {
        if manifest.runs.is_empty() {
            return Ok(manifest);
        }
        (self.jobs, self.run_writer.config.step_bytes) = (Vec::new(), u64::MAX);
        let context = self.create_compaction_context(head);
        let compaction =
            Compaction { runs: manifest.runs, span: ALL_KEYS, includes_oldest_run: true, is_tier_merge: false };
        Ok(Manifest { runs: compaction.execute(context, self.dispatcher).await? })
    }

    /// A writer for another tree, which does all its work on the spawner of compactions.
    pub fn fork(&self) -> Self {
        let mut run_writer = self.run_writer.clone();
        run_writer.flush_spawner = run_writer.compaction_spawner.clone();
        Self::from_run_writer(run_writer, self.dispatcher.clone())
    }

    pub fn get_run_writer(&self) -> &RunWriter {
        &self.run_writer
    }

    pub fn get_cache(&self) -> &Arc<TableCache> {
        &self.run_writer.cache
    }

    /// Returns once every started compaction has ended. The next tree includes their results.
    pub async fn wait_for_compactions(&mut self) {
        for job in &mut self.jobs {
            (&mut job.task).await;
        }
    }

    /// Another writer's checkpoint may have replaced a job's runs, or allowed the deletion of its output.
    fn discard_obsolete_jobs(&mut self, manifest: &Manifest, settled_below: CheckpointNumber) {
        self.jobs.retain(|job| {
            let is_output_kept =
                job.context.generation >= settled_below || is_planted(PlantedBug::CollectCompactionOutput);
            is_output_kept && job.find_inputs(manifest).is_some()
        });
    }

    fn get_due_time(&self, runs: &[TableRun], head: &TreeHead) -> Option<Timestamp> {
        match select_tier(runs, &vec![false; runs.len()], runs.len(), &self.run_writer.config) {
            Some(_) => Some(Timestamp(0)),
            None => self.get_reclaim_time(runs, head),
        }
    }

    /// When `runs`, which end with the oldest, are next searched for garbage.
    fn get_reclaim_time(&self, runs: &[TableRun], head: &TreeHead) -> Option<Timestamp> {
        let aged_at = iter_due_times(runs, head, &self.run_writer.config).map(|(due_at, ..)| due_at).min()?;
        let tables = runs.iter().flatten();
        let is_searched =
            tables.clone().map(|(name, _)| name).eq(&self.searched.0) && head.tombstones == self.searched.1;
        let is_negligible =
            tables.map(|(_, info)| get_weight(info)).sum::<u64>() < self.run_writer.config.get_negligible_bytes();
        Some(if is_searched || is_negligible { aged_at.max(self.next_reclaim_at) } else { self.next_reclaim_at })
    }

    fn create_compaction_context(&self, head: TreeHead) -> Arc<JobContext> {
        self.run_writer.create_context(&self.run_writer.compaction_spawner, head.number.next(), head)
    }
}

/// The runs of one checkpoint, newest first. `own_run` joins the next run if all its keys are lower, since a small
/// run between large ones would halve the bytes that a tier merges.
fn stack_runs(own_run: TableRun, flushed_runs: Vec<TableRun>) -> Vec<TableRun> {
    let mut runs: Vec<_> = std::iter::once(own_run).chain(flushed_runs).filter(|run| !run.is_empty()).collect();
    if let [oldest, next, ..] = &mut runs[..]
        && oldest[oldest.len() - 1].1.last_key < next[0].1.first_key
    {
        oldest.append(next);
        runs.remove(1);
    }
    if !is_planted(PlantedBug::StackFlushedRunsInReverse) {
        runs.reverse();
    }
    runs
}

impl Job {
    fn start(
        runs: &[TableRun],
        context: &Arc<JobContext>,
        task: impl Future<Output = JobResult> + Send + 'static,
    ) -> Self {
        Self { input_names: list_names(runs), context: context.clone(), task: maybe_done(context.spawn_task(task)) }
    }

    /// The indexes of the job's runs in `manifest`. Runs are added only as the newest, so a run that was the oldest still is.
    fn find_inputs(&self, manifest: &Manifest) -> Option<Range<usize>> {
        let is_input = |(run, names): (&TableRun, &Vec<TableName>)| run.iter().map(|(name, _)| name).eq(names);
        let mut windows = manifest.runs.windows(self.input_names.len());
        let start = windows.position(|runs| runs.iter().zip(&self.input_names).all(is_input))?;
        Some(start..start + self.input_names.len())
    }

    /// `None` while the job is running.
    fn poll_result(&mut self) -> Option<&JobResult> {
        (&mut self.task).now_or_never()?;
        Pin::new(&mut self.task).output_mut().map(|result| &*result)
    }
}

fn list_names(runs: &[TableRun]) -> Vec<Vec<TableName>> {
    runs.iter().map(|run| run.iter().map(|(name, _)| *name).collect()).collect()
}

/// Compacts the span of `runs` that is due by age or the one with the most garbage. `prefers_aged` decides if there are both.
async fn reclaim_garbage(
    runs: Vec<TableRun>,
    prefers_aged: bool,
    cache: Arc<TableCache>,
    context: Arc<JobContext>,
    dispatcher: Option<Arc<dyn MergeDispatcher>>,
) -> JobResult {
    let (config, head) = (&context.config, &context.head);
    let open_newer_runs = |run_index: usize| cache.open_reader(&Manifest { runs: runs[..run_index].to_vec() });
    // This reader keeps the filters in memory for the others.
    let reader = open_newer_runs(runs.len() - 1);
    reader.load_metadata().await?;
    let dense_span = find_dense_span(&runs, &head.tombstones, config, |run_index, keys| {
        open_newer_runs(run_index).find_in_filters(keys)
    });
    let aged_span = find_aged_span(&runs, head, config);
    let Some(span) = (if prefers_aged { aged_span.or(dense_span) } else { dense_span.or(aged_span) }) else {
        return Ok(None);
    };
    drop(reader);
    Compaction { runs, span, includes_oldest_run: true, is_tier_merge: false }
        .execute(context, dispatcher)
        .await
        .map(Some)
}
