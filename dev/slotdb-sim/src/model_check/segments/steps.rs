//! The steps of the model of segments, and the conditions under which the rules allow each.

use super::bounds::{Operation, SegmentBug};
use super::state::{Effect, Entry, Job, LOST_MARKER, Payload, Prefix, PurgeStage, Segment, State};
use crate::model_check::search::Model;
use crate::oracle::CheckResult;

const MAX_UNCOMMITTED_ENTRIES: usize = 2;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Acts on the segment of the insert with this index.
    Segment(usize, SegmentStep),
    /// `insert_index` is `None` for an [`Operation`].
    Append {
        entry: Entry,
        insert_index: Option<usize>,
    },
    Commit,
    /// Discards the entries in flight. An entry that the claim inherits is a `Commit` before this step.
    ReplaceLeader,
    ListDirectSegments,
    /// Flushes the entries after position `start`, up to `end`.
    RunJob {
        start: usize,
        end: usize,
    },
    PublishJob {
        job_index: usize,
    },
    DiscardJobs,
    ListForPurge,
    FinishPurge,
}

#[derive(Clone, Copy, Debug)]
pub enum SegmentStep {
    Build { name_time: u8 },
    LandPut,
    Confirm,
    SkipFold,
    SendDelete,
    LandDelete,
    LoseObject,
    LoseCopy,
    ToggleSilence,
    FindMarker,
    EvictCopy,
}

impl State {
    fn append_segment_steps(&self, insert_index: usize, steps: &mut Vec<Step>) {
        let (insert, segment) = (self.bounds.inserts[insert_index], &self.segments[insert_index]);
        if segment.name_time.is_none() {
            let name_times = (0..=self.bounds.max_name_time).filter(|_| !(insert.is_direct && self.is_recovering()));
            return steps
                .extend(name_times.map(|name_time| Step::Segment(insert_index, SegmentStep::Build { name_time })));
        }
        let is_logged = Prefix(&self.log).find_intent(insert.intent_id).is_some();
        let candidates = [
            (SegmentStep::LandPut, segment.landed_put_count < self.bounds.put_count),
            (SegmentStep::Confirm, segment.is_reserved && !segment.is_acknowledged && self.may_confirm(insert_index)),
            (SegmentStep::SkipFold, segment.awaits_fold && (is_logged || !segment.exists)),
            (SegmentStep::SendDelete, !segment.is_delete_in_flight && self.is_garbage(insert_index)),
            (SegmentStep::LandDelete, segment.is_delete_in_flight),
            (SegmentStep::LoseObject, self.bounds.has_losses && segment.exists),
            (SegmentStep::LoseCopy, segment.has_copy),
            (SegmentStep::ToggleSilence, segment.has_copy && self.bounds.has_silent_writer),
            (SegmentStep::FindMarker, segment.has_copy && self.find_checkpointed_marker(insert_index).is_some()),
            (
                SegmentStep::EvictCopy,
                segment.has_copy && self.bounds.has_silent_writer && self.may_evict_copy(insert_index),
            ),
        ];
        steps.extend(
            candidates
                .into_iter()
                .filter(|(_, is_enabled)| *is_enabled)
                .map(|(step, _)| Step::Segment(insert_index, step)),
        );
        if let Some(effect) = self.evaluate_recovery(insert_index) {
            let entries = self.iter_append_times().map(|time| Entry { time, intent_id: None, effect });
            steps.extend(entries.map(|entry| Step::Append { entry, insert_index: None }));
        }
        if is_logged || (self.is_recovering() && !segment.awaits_fold) {
            return;
        }
        // The value is inline if its node sends it again, or if a fold has loaded it.
        let may_refer = segment.is_forwarded || segment.awaits_fold;
        let reference = may_refer.then_some(Payload::Reference(insert_index as u8));
        for payload in reference.into_iter().chain([Payload::Inline(insert.value)]) {
            let Some(effect) = self.evaluate_insert(insert_index, payload) else { continue };
            let checks_expiry = Some(payload) == reference && !self.is_planted(SegmentBug::CheckExpiryOnArrival);
            let times = self.iter_append_times().filter(|&time| !(checks_expiry && segment.is_expired(time)));
            let entries = times.map(|time| Entry { time, intent_id: Some(insert.intent_id), effect });
            steps.extend(entries.map(|entry| Step::Append { entry, insert_index: Some(insert_index) }));
        }
    }

    fn find_checkpointed_marker(&self, insert_index: usize) -> Option<usize> {
        self.find_marked_version(self.get_prefix(self.checkpoint.position), insert_index)
    }

    /// The writer keeps its copy until a checkpoint covers the insert, and after a marker until it has a committed verdict.
    fn may_evict_copy(&self, insert_index: usize) -> bool {
        let intent_id = self.bounds.inserts[insert_index].intent_id;
        let is_marked = self.find_marked_version(self.get_prefix(self.committed_position), insert_index).is_some();
        self.get_prefix(self.checkpoint.position).find_intent(intent_id).is_some()
            && (!is_marked || self.is_planted(SegmentBug::EvictLateCopy))
    }

    /// The effect of the write with which a writer replaces a marker by its copy.
    fn evaluate_recovery(&self, insert_index: usize) -> Option<Effect> {
        let (insert, log) = (self.bounds.inserts[insert_index], Prefix(&self.log));
        let version = usize::from(self.segments[insert_index].recovered_version?);
        let is_current =
            log.find_last_write(insert.key)?.0 == version || self.is_planted(SegmentBug::RecoverWithoutVersion);
        let payload = Payload::Inline(insert.value);
        is_current.then_some(Effect::Write { key: insert.key as u8, payload, is_indexed: log.has_index() })
    }

    /// Log time may step at any entry, up to a time at which every segment has expired.
    fn iter_append_times(&self) -> impl Iterator<Item = u8> {
        let max_count = self.bounds.entry_count.min(self.committed_position + MAX_UNCOMMITTED_ENTRIES);
        (Prefix(&self.log).get_time()..=self.bounds.max_name_time + 2).filter(move |_| self.log.len() < max_count)
    }

    /// `None` if a value that the verdict needs cannot be loaded.
    fn evaluate_insert(&self, insert_index: usize, payload: Payload) -> Option<Effect> {
        let (key, log) = (self.bounds.inserts[insert_index].key, Prefix(&self.log));
        let Some(current_value) = self.read_leader_row(key).ok()? else {
            let lacks_index_keys = log.has_index() && !self.segments[insert_index].has_index_keys;
            let skips_load =
                matches!(payload, Payload::Reference(_)) && self.is_planted(SegmentBug::TrustStaleIndexKeys);
            if lacks_index_keys && !skips_load {
                self.load_value(payload).ok()?;
            }
            let is_indexed = log.has_index() && !(lacks_index_keys && skips_load);
            return Some(Effect::Write { key: key as u8, payload, is_indexed });
        };
        let value = self.load_value(payload).ok()?;
        let is_equal = match self.is_planted(SegmentBug::CompareReferences) {
            true => log.find_row(key) == Some(payload),
            false => current_value == value,
        };
        let stored = if self.is_planted(SegmentBug::ReferenceInConflict) { payload } else { Payload::Inline(value) };
        Some(if is_equal { Effect::None } else { Effect::Conflict(stored) })
    }

    /// `None` if `operation` must wait, or has no effect.
    fn evaluate_operation(&self, operation: Operation) -> Option<Effect> {
        let bug = match operation {
            Operation::SetUnfoldedFrom(_) => SegmentBug::RaiseRecordBeforeSearch,
            _ => SegmentBug::AppendBeforeSearch,
        };
        let log = Prefix(&self.log);
        if self.is_recovering() && !self.is_planted(bug) {
            return None;
        }
        if operation != Operation::SetExpiry {
            return log.find_operation_effect(operation);
        }
        let payload = match self.is_planted(SegmentBug::CopyReference) {
            true => log.find_row(0)?,
            false => Payload::Inline(self.read_leader_row(0).ok()??),
        };
        Some(Effect::Write { key: 0, payload, is_indexed: log.has_index() })
    }

    /// Whether the leader may acknowledge the direct insert before its entry commits.
    fn may_confirm(&self, insert_index: usize) -> bool {
        let entry_index = Prefix(&self.log).find_intent(self.bounds.inserts[insert_index].intent_id);
        let Some(entry_index) = entry_index.filter(|&index| index >= self.committed_position) else { return false };
        let Effect::Write { payload, .. } = self.log[entry_index].effect else { return false };
        let first =
            if self.is_planted(SegmentBug::ConfirmByUncommittedRecord) { entry_index } else { self.committed_position };
        let last = if self.is_planted(SegmentBug::ConfirmByCommittedRecord) { first } else { entry_index };
        (payload == Payload::Reference(insert_index as u8) || self.is_planted(SegmentBug::ConfirmResentInsert))
            && (first..=last).all(|position| self.get_prefix(position).includes_in_search(&self.segments[insert_index]))
    }

    /// The collector may have read any floor up to the newest checkpoint.
    fn is_garbage(&self, insert_index: usize) -> bool {
        let (insert, segment) = (self.bounds.inserts[insert_index], &self.segments[insert_index]);
        let is_garbage_at = |position| {
            let floor = self.get_prefix(position);
            let may_be_unfolded = insert.is_direct && floor.includes_in_search(segment);
            segment.is_expired(floor.get_time() + u8::from(self.is_planted(SegmentBug::CollectAtEqualTime)))
                && (!may_be_unfolded || self.is_planted(SegmentBug::CollectUnfolded))
        };
        let reference = Payload::Reference(insert_index as u8);
        let has_reference =
            |entry: &Entry| matches!(entry.effect, Effect::Write { payload, .. } if payload == reference);
        segment.exists
            && match self.bounds.bug {
                Some(SegmentBug::CollectUnreferenced) => {
                    !self.log[self.checkpoint.position..].iter().any(has_reference)
                }
                Some(SegmentBug::CollectByLogHead) => (0..=self.committed_position).any(is_garbage_at),
                _ => (0..=self.checkpoint.position).any(is_garbage_at),
            }
    }

    fn may_finish_purge(&self) -> bool {
        if !self.is_planted(SegmentBug::FinishPurgeByTime) {
            return self.segments.iter().all(|segment| !segment.is_listed_by_purge);
        }
        let floor = self.get_prefix(self.checkpoint.position);
        let is_late = floor.find_effect(Effect::Purge).is_some_and(|index| floor.get_time() > self.log[index].time + 1);
        is_late && !(0..self.segments.len()).any(|insert_index| self.is_garbage(insert_index))
    }

    /// The position up to which a job's node has entries.
    fn get_flushable_position(&self) -> usize {
        if self.is_planted(SegmentBug::FlushUncommitted) { self.log.len() } else { self.committed_position }
    }

    /// The value as a job finds it. The job cannot tell why a segment is missing, and no timeout decides safety.
    fn inline_payload(&self, payload: Payload) -> Option<Payload> {
        let skips_copy = self.find_segment(payload).is_some_and(|segment| match segment.exists {
            true => self.is_planted(SegmentBug::MarkUnavailableSegment),
            false => segment.is_writer_silent || self.is_planted(SegmentBug::IgnoreWriterCopy),
        });
        let value = self.load_value(payload).ok().filter(|_| !skips_copy);
        value.map(Payload::Inline).or(self.bounds.has_losses.then_some(LOST_MARKER))
    }

    /// `None` if a segment is missing, without losses. A stored verdict is opaque to a job.
    fn run_job(&self, start: usize, end: usize) -> Option<Job> {
        let (mut archive, parent) = (self.log[start..end].to_vec(), &self.checkpoint);
        for entry in &mut archive {
            if let Effect::Write { payload, .. } = &mut entry.effect {
                *payload = self.inline_payload(*payload)?;
            }
        }
        let may_drop_removals = start == parent.position || self.is_planted(SegmentBug::DropRemovalByParent);
        let run = std::array::from_fn(|key| {
            let (_, payload) = Prefix(&archive).find_last_write(key)?;
            let payload =
                payload.filter(|payload| *payload != LOST_MARKER || !self.is_planted(SegmentBug::DropLostRow));
            let is_overwritten = self.is_planted(SegmentBug::FlushSharedLayer)
                && Prefix(&self.log[end..self.committed_position]).find_last_write(key).is_some();
            let removes_nothing = may_drop_removals && payload.or(parent.rows[key]).is_none();
            (!is_overwritten && !removes_nothing).then_some(payload)
        });
        let merges_writers = self.is_planted(SegmentBug::MergeWritersInJob);
        let intent_mask = merges_writers.then(|| parent.intent_mask | Prefix(&archive).get_intent_mask());
        Some(Job { start, archive, run, intent_mask })
    }

    fn may_publish(&self, job: &Job) -> bool {
        let skips_gap = self.is_planted(SegmentBug::PublishAfterGap) && job.start > self.checkpoint.position;
        (job.start == self.checkpoint.position || skips_gap) && job.start + job.archive.len() <= self.committed_position
    }

    fn publish_job(&mut self, job: Job) {
        let end = job.start + job.archive.len();
        let new_intent_mask = Prefix(&self.log[self.checkpoint.position..end]).get_intent_mask();
        let checkpoint = &mut self.checkpoint;
        checkpoint.rows = std::array::from_fn(|key| job.run[key].unwrap_or(checkpoint.rows[key]));
        checkpoint.intent_mask = job.intent_mask.unwrap_or(checkpoint.intent_mask | new_intent_mask);
        checkpoint.archive.extend(job.archive);
        checkpoint.position = end;
    }

    fn apply_segment_step(&mut self, insert_index: usize, step: SegmentStep) {
        let old = self.segments[insert_index];
        self.segments[insert_index] = match step {
            SegmentStep::Build { name_time } => Segment {
                name_time: Some(name_time),
                has_index_keys: self.get_prefix(self.committed_position).has_index(),
                is_forwarded: self.is_planted(SegmentBug::ForwardBeforePut),
                is_reserved: self.bounds.inserts[insert_index].is_direct,
                ..old
            },
            // The node forwards at once, which omits nothing, since the append may be any later step.
            SegmentStep::LandPut => {
                let is_refused =
                    self.is_planted(SegmentBug::CheckExpiryOnArrival) && old.is_expired(Prefix(&self.log).get_time());
                let (landed_put_count, is_forwarded) = (old.landed_put_count + 1, old.is_forwarded || !is_refused);
                Segment { exists: true, landed_put_count, is_forwarded, ..old }
            }
            SegmentStep::LoseObject => Segment { exists: false, is_lost: true, has_copy: true, ..old },
            SegmentStep::LoseCopy => {
                Segment { has_copy: false, is_writer_silent: false, is_copy_destroyed: true, ..old }
            }
            SegmentStep::ToggleSilence => Segment { is_writer_silent: !old.is_writer_silent, ..old },
            SegmentStep::FindMarker => Segment {
                recovered_version: self.find_checkpointed_marker(insert_index).map(|version| version as u8),
                ..old
            },
            SegmentStep::EvictCopy => Segment { has_copy: false, is_writer_silent: false, ..old },
            SegmentStep::Confirm => Segment { is_acknowledged: true, ..old },
            SegmentStep::SkipFold => Segment { awaits_fold: false, ..old },
            SegmentStep::SendDelete => Segment { is_delete_in_flight: true, ..old },
            SegmentStep::LandDelete => Segment {
                exists: false,
                is_delete_in_flight: false,
                is_listed_by_purge: false,
                predates_purge: false,
                ..old
            },
        };
    }
}

impl Model for State {
    type Bounds = ();
    type Step = Step;

    fn list_steps(&self, _: &()) -> Vec<Step> {
        let mut steps = vec![Step::ReplaceLeader];
        for effect in self.bounds.operations.iter().filter_map(|&operation| self.evaluate_operation(operation)) {
            let intent_id = (effect == Effect::Abort).then_some(0);
            let entries = self.iter_append_times().map(|time| Entry { time, intent_id, effect });
            steps.extend(entries.map(|entry| Step::Append { entry, insert_index: None }));
        }
        (0..self.segments.len()).for_each(|insert_index| self.append_segment_steps(insert_index, &mut steps));
        if self.jobs.len() < self.bounds.pending_job_count.max(1) {
            for end in 1..=self.get_flushable_position() {
                steps.extend((self.checkpoint.position..end).map(|start| Step::RunJob { start, end }));
            }
        }
        let publishable = self.jobs.iter().enumerate().filter(|(_, job)| self.may_publish(job));
        steps.extend(publishable.map(|(job_index, _)| Step::PublishJob { job_index }));
        let is_purge_flushed = self.get_prefix(self.checkpoint.position).find_effect(Effect::Purge).is_some();
        let candidates = [
            (Step::DiscardJobs, !self.jobs.is_empty()),
            (Step::Commit, self.committed_position < self.log.len()),
            (Step::ListDirectSegments, self.needs_search),
            (Step::ListForPurge, self.purge_stage == PurgeStage::NotListed && is_purge_flushed),
            (Step::FinishPurge, self.purge_stage == PurgeStage::Listed && self.may_finish_purge()),
        ];
        steps.extend(candidates.into_iter().filter_map(|(step, is_enabled)| is_enabled.then_some(step)));
        steps
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::Segment(insert_index, step) => self.apply_segment_step(insert_index, step),
            Step::Append { entry, insert_index } => {
                self.log.push(entry);
                insert_index.inspect(|&index| self.segments[index].awaits_fold = false);
            }
            Step::Commit => {
                if self.log[self.committed_position].effect == Effect::Purge {
                    self.segments.iter_mut().for_each(|segment| segment.predates_purge = segment.exists);
                }
                self.committed_position += 1;
            }
            Step::ReplaceLeader => {
                self.log.truncate(self.committed_position);
                self.needs_search = Prefix(&self.log).get_unfolded_from().is_some();
                self.segments
                    .iter_mut()
                    .for_each(|segment| (segment.is_reserved, segment.awaits_fold) = (false, false));
            }
            Step::ListDirectSegments => {
                self.needs_search = false;
                for (segment, insert) in self.segments.iter_mut().zip(&self.bounds.inserts) {
                    segment.awaits_fold =
                        insert.is_direct && segment.exists && Prefix(&self.log).includes_in_search(segment);
                }
            }
            Step::RunJob { start, end } => {
                self.segments.iter_mut().for_each(|segment| segment.has_late_copy |= segment.is_writer_silent);
                match self.run_job(start, end) {
                    Some(job) if self.bounds.pending_job_count > 0 => _ = self.jobs.insert(job),
                    Some(job) if self.may_publish(&job) => self.publish_job(job),
                    _ => {}
                }
            }
            Step::PublishJob { job_index } => {
                let job = self.jobs.iter().nth(job_index).expect("the job was listed").clone();
                self.jobs.remove(&job);
                self.publish_job(job);
            }
            Step::DiscardJobs => self.jobs.clear(),
            Step::ListForPurge => {
                self.segments.iter_mut().for_each(|segment| segment.is_listed_by_purge = segment.exists);
                self.purge_stage = PurgeStage::Listed;
            }
            Step::FinishPurge => self.purge_stage = PurgeStage::Finished,
        }
        self.check_properties()
    }

    fn describe_step(&self, step: Step) -> String {
        format!("{step:?}")
    }
}
