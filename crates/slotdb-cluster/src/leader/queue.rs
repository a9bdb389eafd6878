//! Submissions on their way into the open batch. One that needs a load steps aside, so the
//! sequencer never waits for I/O. If that is an insert from the inbox, which may have been acknowledged,
//! later writes of its key wait for it.
//!
//! Their rows are probed first: here if few are waiting, otherwise by jobs on other threads. Either way
//! they reach the sequencer in arrival order.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::model::{self, Key, Name, Submission};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::EncodedSubmission;
use slotdb_txn::{LoadedRecords, Probe, Prober, Sequencer, State};

use super::compute::{ComputeJob, Computed};
use super::fold::FoldTask;
use crate::NodeTuning;
use crate::effects::{Effects, Operation};

/// Past this size, forwarded submissions are dropped; their nodes send them again.
const MAX_QUEUED_BYTES: usize = 192 << 20;
/// A batch ends with the submission that takes it past this size.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// About a millisecond of work, so that a backlog delays neither slots, verdicts nor heartbeats.
pub(super) const MAX_STEP_SUBMISSIONS: usize = 512;
/// Submissions whose rows are looked up together. Their data stays in the nearest caches.
const PROBED_SUBMISSIONS: usize = 64;
const MAX_JOB_SUBMISSIONS: usize = 256;
const MAX_PROBE_JOBS: usize = 4;
/// No job starts while this many probed submissions wait, since a probe loses value as the state advances.
const MAX_READY_SUBMISSIONS: usize = 4 * MAX_STEP_SUBMISSIONS;
const BACKGROUND_INTERVAL: Duration = Duration::from_millis(10);
/// While an index is being built, a step follows the last one after this time, plus a delay for each
/// submission in between, up to `BACKGROUND_INTERVAL`. See `journal/index-build.md`.
const INDEX_STEP_INTERVAL: Duration = Duration::from_millis(1);
const INDEX_DELAY_PER_SUBMISSION: Duration = Duration::from_micros(100);
const LOAD_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Work {
    submission: Box<Submission>,
    byte_count: usize,
    inbox_name: Option<InboxName>,
    /// Its key is in `WorkQueue::reserved_keys`.
    has_reserved_key: bool,
}

impl Work {
    fn get_stored_key(&self) -> Option<(Name, Key)> {
        match (&self.submission.intent.operation, self.inbox_name) {
            (model::Operation::Insert(insert), Some(_)) => Some((insert.table.clone(), insert.key.clone())),
            _ => None,
        }
    }
}

pub(super) struct ProbedWork {
    work: Work,
    probe: Probe,
    loaded: LoadedRecords,
}

enum BackgroundStep {
    DueAt(Instant),
    /// An index is being built, and the last step started at `last_step_at`.
    Building {
        last_step_at: Instant,
        submission_count: u32,
    },
    Loading,
    Loaded(LoadedRecords),
}

pub(super) struct WorkQueue {
    unprobed: VecDeque<Work>,
    /// The result of each job from `first_job_number` on, once it has arrived.
    jobs: VecDeque<Option<Vec<ProbedWork>>>,
    first_job_number: u64,
    min_job_submissions: usize,
    ready: VecDeque<ProbedWork>,
    /// Sequenced submissions, which the next job frees.
    sequenced: Vec<Submission>,
    failed: VecDeque<(Instant, Work)>,
    /// The keys of inbox inserts that wait for a load, each with the later work that writes it.
    reserved_keys: HashMap<(Name, Key), Vec<Work>>,
    /// Includes work that waits for a load.
    byte_count: usize,
    background_step: BackgroundStep,
    /// With more state than this in memory, an index build slows down so that checkpoints catch up.
    max_build_state_bytes: usize,
}

impl WorkQueue {
    pub fn new(tuning: &NodeTuning) -> Self {
        Self {
            unprobed: VecDeque::new(),
            jobs: VecDeque::new(),
            first_job_number: 0,
            min_job_submissions: tuning.min_offloaded_submissions.max(1),
            ready: VecDeque::new(),
            sequenced: Vec::new(),
            failed: VecDeque::new(),
            reserved_keys: HashMap::default(),
            byte_count: 0,
            background_step: BackgroundStep::DueAt(Instant(0)),
            max_build_state_bytes: tuning.max_memory_state_bytes / 4,
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.byte_count < MAX_QUEUED_BYTES
    }

    pub fn can_fill_batch(&self, sequencer: &Sequencer) -> bool {
        let has_work = !self.ready.is_empty() || (self.jobs.is_empty() && !self.unprobed.is_empty());
        has_work && sequencer.get_open_bytes() < MAX_BATCH_BYTES
    }

    pub fn push_submission(&mut self, submission: EncodedSubmission, inbox_name: Option<InboxName>) {
        let (byte_count, Ok(submission)) = (submission.get_byte_count(), submission.decode()) else { return };
        self.byte_count += byte_count;
        self.unprobed.push_back(Work {
            submission: Box::new(submission),
            byte_count,
            inbox_name,
            has_reserved_key: false,
        });
    }

    /// `work` is `None` for the background step, and `loaded` is `None` if the load failed.
    pub fn handle_loaded(&mut self, now: Instant, work: Option<Work>, loaded: Option<LoadedRecords>) {
        match (work, loaded) {
            (Some(work), Some(loaded)) => self.ready.push_front(ProbedWork { work, probe: Probe::default(), loaded }),
            (Some(work), None) => self.failed.push_back((now + LOAD_RETRY_DELAY, work)),
            (None, Some(loaded)) => self.background_step = BackgroundStep::Loaded(loaded),
            (None, None) => self.background_step = BackgroundStep::DueAt(now + LOAD_RETRY_DELAY),
        }
    }

    pub fn handle_probed(&mut self, job_number: u64, group: Vec<ProbedWork>) {
        self.jobs[(job_number - self.first_job_number) as usize] = Some(group);
        while let Some(group) = self.jobs.pop_front_if(|group| group.is_some()).flatten() {
            self.first_job_number += 1;
            if self.ready.is_empty() {
                self.ready = group.into();
            } else {
                self.ready.extend(group);
            }
        }
    }

    /// Sequences at most `max_count` submissions, then runs the background step if it is due.
    /// A `max_count` above [`MAX_STEP_SUBMISSIONS`] leaves none of them to a job.
    pub fn fill_batch(
        &mut self,
        (now, time): (Instant, Timestamp),
        max_count: usize,
        sequencer: &mut Sequencer,
        state: &mut State,
        fold: &mut FoldTask,
        effects: &mut Effects,
    ) {
        while let Some((_, work)) = self.failed.pop_front_if(|(retry_at, _)| *retry_at <= now) {
            self.unprobed.push_back(work);
        }
        let may_offload = max_count <= MAX_STEP_SUBMISSIONS;
        let mut refreshed_count = 0;
        for _ in 0..max_count {
            if !self.can_fill_batch(sequencer) {
                break;
            }
            if self.ready.is_empty() && !(may_offload && self.unprobed.len() >= self.min_job_submissions) {
                let group = self.unprobed.drain(..self.unprobed.len().min(PROBED_SUBMISSIONS)).collect();
                self.ready.extend(probe_work(&sequencer.create_prober(), group));
            }
            if refreshed_count == 0 {
                let group = self.ready.iter_mut().take(PROBED_SUBMISSIONS);
                let mut group: Vec<_> = group.map(|ready| (&*ready.work.submission, &mut ready.probe)).collect();
                sequencer.refresh_probes(&mut group);
                refreshed_count = group.len();
            }
            let Some(ProbedWork { mut work, probe, loaded }) = self.ready.pop_front() else { break };
            refreshed_count -= 1;
            if let Some(key) = self.find_reserved_key(&work) {
                self.reserved_keys.entry(key).or_default().push(work);
                continue;
            }
            if let BackgroundStep::Building { submission_count, .. } = &mut self.background_step {
                *submission_count = submission_count.saturating_add(1);
            }
            match sequencer.sequence_submission(&work.submission, probe, &loaded, time) {
                Ok(()) => {
                    self.byte_count -= work.byte_count;
                    work.inbox_name.into_iter().for_each(|name| fold.record_sequenced(name));
                    if work.has_reserved_key {
                        self.release_key(&work);
                        refreshed_count = 0;
                    }
                    self.sequenced.push(*work.submission);
                }
                Err(request) => {
                    if let Some(key) = work.get_stored_key() {
                        work.has_reserved_key = true;
                        self.reserved_keys.entry(key).or_default();
                    }
                    effects.start_load(Operation::LoadForLeader(Some(work)), request);
                }
            }
        }
        self.start_probe_jobs(sequencer, effects);
        self.run_background_step((now, time), sequencer, state, effects);
    }

    /// A key that `work` writes and must wait for.
    fn find_reserved_key(&self, work: &Work) -> Option<(Name, Key)> {
        if self.reserved_keys.is_empty() || work.has_reserved_key {
            return None;
        }
        list_written_keys(&work.submission).into_iter().find(|key| self.reserved_keys.contains_key(key))
    }

    fn release_key(&mut self, sequenced: &Work) {
        let waiting = sequenced.get_stored_key().and_then(|key| self.reserved_keys.remove(&key));
        for work in waiting.into_iter().flatten().rev() {
            self.ready.push_front(ProbedWork { work, probe: Probe::default(), loaded: LoadedRecords::default() });
        }
    }

    fn start_probe_jobs(&mut self, sequencer: &Sequencer, effects: &mut Effects) {
        while self.unprobed.len() >= self.min_job_submissions
            && self.jobs.len() < MAX_PROBE_JOBS
            && self.ready.len() < MAX_READY_SUBMISSIONS
        {
            let group = self.unprobed.drain(..self.unprobed.len().min(MAX_JOB_SUBMISSIONS)).collect();
            let (prober, sequenced) = (sequencer.create_prober(), std::mem::take(&mut self.sequenced));
            let job_number = self.first_job_number + self.jobs.len() as u64;
            self.jobs.push_back(None);
            effects.start_computation(ComputeJob::new(move || {
                drop(sequenced);
                Computed::Probed { job_number, group: probe_work(&prober, group) }
            }));
        }
        if self.jobs.is_empty() {
            self.sequenced.clear();
        }
    }

    fn run_background_step(
        &mut self,
        (now, time): (Instant, Timestamp),
        sequencer: &mut Sequencer,
        state: &mut State,
        effects: &mut Effects,
    ) {
        let loaded = match &mut self.background_step {
            _ if sequencer.get_open_bytes() >= MAX_BATCH_BYTES => return,
            BackgroundStep::DueAt(due_at) if *due_at <= now => LoadedRecords::default(),
            BackgroundStep::Building { last_step_at, submission_count } => {
                let interval = INDEX_STEP_INTERVAL + INDEX_DELAY_PER_SUBMISSION * *submission_count;
                if !effects.is_due(now, *last_step_at + interval.min(BACKGROUND_INTERVAL)) {
                    return;
                }
                LoadedRecords::default()
            }
            BackgroundStep::Loaded(loaded) => std::mem::take(loaded),
            BackgroundStep::DueAt(_) | BackgroundStep::Loading => return,
        };
        self.background_step = match sequencer.run_background_step(&loaded, time) {
            Ok(()) if sequencer.has_index_work() && state.get_memory_bytes() < self.max_build_state_bytes => {
                effects.wake_at(now + INDEX_STEP_INTERVAL);
                BackgroundStep::Building { last_step_at: now, submission_count: 0 }
            }
            Ok(()) => BackgroundStep::DueAt(now + BACKGROUND_INTERVAL),
            Err(request) => {
                effects.start_load(Operation::LoadForLeader(None), request);
                BackgroundStep::Loading
            }
        };
    }
}

fn list_written_keys(submission: &Submission) -> Vec<(Name, Key)> {
    let mut keys = Vec::new();
    for intent in submission.unfolded.iter().chain([&submission.intent]) {
        match &intent.operation {
            model::Operation::Insert(insert) => keys.push((insert.table.clone(), insert.key.clone())),
            model::Operation::Transaction(transaction) => {
                keys.extend(
                    transaction.mutations.iter().map(|mutation| (mutation.table.clone(), mutation.key.clone())),
                );
            }
            _ => {}
        }
    }
    keys
}

fn probe_work(prober: &Prober, group: Vec<Work>) -> Vec<ProbedWork> {
    let probes = prober.probe_rows(group.iter().map(|work| &*work.submission));
    let create_probed = |(work, probe)| ProbedWork { work, probe, loaded: LoadedRecords::default() };
    group.into_iter().zip(probes).map(create_probed).collect()
}
