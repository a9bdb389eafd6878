//! Pairs each log entry with its client's record, and compares the two.
//!
//! Each task scans the whole archive for the entries of some clients. A client's file is in the order of
//! completion, which is close to the log's, so only the records that were in flight together are buffered.
//! The last task takes the entries whose intent id is in no record.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use slotdb_format::ids::{IntentId, Position};
use slotdb_format::model::Key;
use slotdb_format::time::Timestamp;

use super::clients::{check_write_record, get_sale};
use super::intents::{LogIndex, RecordedIntents};
use super::model::RowChange;
use super::pages::ExpectedPages;
use super::replay::{Replay, convert_outcome};
use super::shards::{Author, ShardEntry, ShardRecord, Shards};
use super::visibility::Visibility;
use super::{CheckerArgs, ViolationKind, Violations, get_real_time_bound};
use crate::archive::{Archive, ArchivedEntry};
use crate::history::{History, RowsDigest, Schedule, Table, TableNames, Write, WriteReader, WriteRecord, WriteResult};
use crate::report::Distribution;

/// Records that a task appends to a shard at once.
const SHARD_BUFFER_LENGTH: usize = 64;

pub struct Join<'a> {
    pub history: &'a History,
    pub archive: &'a Archive,
    pub args: CheckerArgs,
    pub names: &'a TableNames,
    pub recorded: &'a RecordedIntents,
    pub log: &'a LogIndex,
    pub pages: &'a ExpectedPages<'a>,
    pub shards: &'a Shards,
    pub visibility: &'a Visibility,
}

#[derive(Default)]
pub struct JoinResult {
    pub violations: Violations,
    /// By page index, the digest of the logged orders in the page.
    pub page_digests: Vec<RowsDigest>,
    /// The lowest and the highest position of a measured write.
    pub measured_positions: Option<[Position; 2]>,
    pub visibility_delays: Distribution,
}

impl JoinResult {
    fn add_measured_position(&mut self, position: Position) {
        let [first, last] = self.measured_positions.get_or_insert([position; 2]);
        (*first, *last) = (position.min(*first), position.max(*last));
    }
}

impl Join<'_> {
    pub fn check_entries(&self) -> anyhow::Result<JoinResult> {
        let task_count = rayon::current_num_threads().saturating_sub(1).clamp(1, self.history.clients.len());
        let tasks = (0..=task_count).into_par_iter().map(|task_index| {
            let mut task = Task::new(self);
            if task_index < task_count { task.join_clients(task_index, task_count) } else { task.join_unrecorded() }?;
            task.finish()
        });
        let mut total =
            JoinResult { page_digests: vec![RowsDigest::default(); self.pages.pages.len()], ..Default::default() };
        for (result, order_digests) in tasks.collect::<anyhow::Result<Vec<_>>>()? {
            total.violations.merge(result.violations);
            total.visibility_delays.merge(result.visibility_delays);
            result.measured_positions.into_iter().flatten().for_each(|position| total.add_measured_position(position));
            order_digests.into_iter().for_each(|(page_index, digest)| total.page_digests[page_index] += digest);
        }
        Ok(total)
    }
}

struct Task<'a> {
    join: &'a Join<'a>,
    schedule: Schedule,
    /// Records that have been read and whose entry is later in the log.
    buffered_records: HashMap<IntentId, WriteRecord>,
    /// Order ids are unique and orders never change, so each that is not probed is decided against an empty model.
    order_replay: Replay<'a>,
    order_digests: HashMap<usize, RowsDigest>,
    shard_buffers: Vec<Vec<ShardRecord>>,
    result: JoinResult,
}

impl<'a> Task<'a> {
    fn new(join: &'a Join<'a>) -> Self {
        Self {
            join,
            schedule: join.history.get_schedule(),
            buffered_records: HashMap::default(),
            order_replay: Replay::new(join.names, join.history.get_indexes()),
            order_digests: HashMap::default(),
            shard_buffers: std::iter::repeat_with(Vec::new).take(join.shards.get_count()).collect(),
            result: JoinResult::default(),
        }
    }

    /// Takes the clients whose index is `task_index` modulo `task_count`.
    fn join_clients(&mut self, task_index: usize, task_count: usize) -> anyhow::Result<()> {
        let Join { history, archive, recorded, .. } = self.join;
        let client_indexes = (task_index..history.clients.len()).step_by(task_count);
        let mut readers = client_indexes.map(|index| history.open_writes(index)).collect::<anyhow::Result<Vec<_>>>()?;
        archive.visit_batches(|batch| {
            batch.visit_entries(|position, intent_id, body| {
                let Some(intent_id) = intent_id else { return Ok(()) };
                let Some(client_index) = recorded.client_indexes.get(&intent_id.writer_id) else { return Ok(()) };
                if client_index % task_count != task_index || !recorded.intents.contains(intent_id) {
                    return Ok(());
                }
                let record = self.find_record(&mut readers[client_index / task_count], Some(intent_id))?;
                self.check_recorded_entry(
                    record.as_ref(),
                    position,
                    batch.header.head.time,
                    ArchivedEntry::decode(body)?,
                )
            })
        })?;
        readers.iter_mut().try_for_each(|reader| self.find_record(reader, None).map(drop))
    }

    /// Reads up to the record of `intent_id`, or else to the end, and checks each record that it passes.
    fn find_record(
        &mut self,
        reader: &mut WriteReader,
        intent_id: Option<IntentId>,
    ) -> anyhow::Result<Option<WriteRecord>> {
        if let Some(record) = intent_id.and_then(|intent_id| self.buffered_records.remove(&intent_id)) {
            return Ok(Some(record));
        }
        while let Some(record) = reader.read_next()? {
            check_write_record(self.join.history, &self.join.args, &record, &mut self.result.violations);
            if let Some(hold) = get_sale(&record) {
                self.append_record(self.join.shards.locate_write(&record.write), ShardRecord::Sale(hold))?;
            }
            match record.intent_id {
                Some(_) if record.intent_id == intent_id => return Ok(Some(record)),
                Some(other_id) if self.join.log.intents.contains(other_id) => {
                    _ = self.buffered_records.insert(other_id, record)
                }
                _ if RecordedIntents::get_anonymous_key(&record).is_some() => {}
                _ => self.check_unlogged_record(&record),
            }
        }
        Ok(None)
    }

    fn join_unrecorded(&mut self) -> anyhow::Result<()> {
        let Join { archive, recorded, args, .. } = self.join;
        let mut logged_keys: HashSet<&Key> = HashSet::default();
        archive.visit_batches(|batch| {
            let time = batch.header.head.time;
            batch.visit_entries(|position, intent_id, body| {
                if intent_id.is_some_and(|intent_id| recorded.intents.contains(intent_id)) {
                    return Ok(());
                }
                let entry = ArchivedEntry::decode(body)?;
                let changes = self.collect_changes(&entry);
                let first_key = changes.first().filter(|_| intent_id.is_some()).map(|change| &change.key);
                if let Some((key, record)) = first_key.and_then(|key| recorded.anonymous_orders.get_key_value(key)) {
                    let is_first = logged_keys.insert(key);
                    return self.check_recorded_entry(is_first.then_some(record), position, time, entry);
                }
                self.distribute_changes(position, time, changes, intent_id.is_some() && args.allow_other_writers)
            })
        })?;
        let unlogged = recorded.anonymous_orders.iter().filter(|(key, _)| !logged_keys.contains(key));
        unlogged.for_each(|(_, record)| self.check_unlogged_record(record));
        Ok(())
    }

    fn check_unlogged_record(&mut self, record: &WriteRecord) {
        if record.result.is_acknowledged() {
            self.result.violations.add(ViolationKind::LostWrite, format_args!("{record:?}"));
        }
    }

    /// `record` is `None` if an earlier entry has been paired with it.
    fn check_recorded_entry(
        &mut self,
        record: Option<&WriteRecord>,
        position: Position,
        time: Timestamp,
        entry: ArchivedEntry<'_>,
    ) -> anyhow::Result<()> {
        let changes = self.collect_changes(&entry);
        let (Some(record), Some((outcome, first_position))) = (record, entry.verdict) else {
            let description = format_args!("position {position} repeats an earlier intent, with {changes:?}");
            self.result.violations.add(ViolationKind::DuplicateWrite, description);
            return self.distribute_changes(position, time, changes, true);
        };
        self.check_verdict(record, position, convert_outcome(&outcome, first_position.unwrap_or(position)));
        let author = Author::Client { write: record.write, outcome, first_position };
        let is_measured_hold = matches!(record.write, Write::Hold { .. } | Write::BestAvailable(_))
            && record.result.is_acknowledged()
            && self.schedule.is_measured(record.timing.scheduled_at);
        let hold_verdict_at = is_measured_hold.then_some(record.timing.completed_at);
        let mut entry = ShardEntry { position, time, author, changes, hold_verdict_at };
        if !record.write.is_insert() || record.write.is_probed() {
            entry.changes.iter().for_each(|change| self.add_to_order_pages(change, position));
            return self.append_record(self.join.shards.locate_write(&record.write), ShardRecord::Entry(entry));
        }
        self.order_replay.check_independent_entry(&mut entry);
        self.distribute_changes(position, time, entry.changes, true)
    }

    /// The entry at `position` gives `record` the result `logged`.
    fn check_verdict(&mut self, record: &WriteRecord, position: Position, logged: WriteResult) {
        let (Join { history, args, visibility, .. }, violations) = (self.join, &mut self.result.violations);
        let mismatch = match record.result {
            reported if reported == logged => None,
            WriteResult::Unknown => None,
            WriteResult::Stored if matches!(logged, WriteResult::Committed(_)) => None,
            WriteResult::Refused => Some(ViolationKind::UnexpectedWrite),
            _ => Some(ViolationKind::VerdictMismatch),
        };
        if let Some(kind) = mismatch {
            violations.add(kind, format_args!("{record:?} is logged as {logged:?}"));
        }
        let bound = get_real_time_bound(history, args, &record.timing, record.seen_position);
        if position <= bound {
            let description = format_args!("{record:?} is at {position}, but {bound} was reported before it started");
            violations.add(ViolationKind::OrderViolation, description);
        }
        if matches!(record.write, Write::Order(_)) && record.result.is_acknowledged() {
            let delay = visibility.check_order(record, position, violations);
            if let Some(delay) = delay.filter(|_| self.schedule.is_measured(record.timing.completed_at)) {
                self.result.visibility_delays.add_sample(delay);
            }
        }
        if self.schedule.is_measured(record.timing.scheduled_at) {
            self.result.add_measured_position(position);
        }
    }

    /// Sends each change to the pages or the shard of its row. Unless `is_accepted`, it must reclaim an expired row.
    fn distribute_changes(
        &mut self,
        position: Position,
        time: Timestamp,
        changes: Vec<RowChange>,
        is_accepted: bool,
    ) -> anyhow::Result<()> {
        for change in changes {
            if change.table.has_orders() {
                if !is_accepted {
                    let description = format_args!("no client sent {change:?} at position {position}");
                    self.result.violations.add(ViolationKind::UnexpectedWrite, description);
                }
                self.add_to_order_pages(&change, position);
            } else {
                let shard_index = self.join.shards.locate_row(change.table, &change.key);
                let author = if is_accepted { Author::Unchecked } else { Author::Unknown };
                self.append_record(
                    shard_index,
                    ShardRecord::Entry(ShardEntry {
                        position,
                        time,
                        author,
                        changes: vec![change],
                        hold_verdict_at: None,
                    }),
                )?;
            }
        }
        Ok(())
    }

    fn add_to_order_pages(&mut self, change: &RowChange, position: Position) {
        if change.table == Table::Orders {
            let add_digest = |page_index, digest| *self.order_digests.entry(page_index).or_default() += digest;
            self.join.pages.add_order(change, position, add_digest);
        }
    }

    fn collect_changes(&self, entry: &ArchivedEntry<'_>) -> Vec<RowChange> {
        let changes = entry.effects.iter().filter_map(|effect| {
            let table = *self.join.log.tables.get(&effect.keyspace)?;
            Some(RowChange {
                table,
                key: Key::from_encoded(Bytes::copy_from_slice(effect.key)),
                content: effect.content.clone(),
            })
        });
        changes.collect()
    }

    fn append_record(&mut self, shard_index: usize, record: ShardRecord) -> anyhow::Result<()> {
        let buffer = &mut self.shard_buffers[shard_index];
        buffer.push(record);
        if buffer.len() < SHARD_BUFFER_LENGTH {
            return Ok(());
        }
        self.join.shards.append_records(shard_index, std::mem::take(buffer))
    }

    /// Also returns the digest of this task's orders in each page.
    fn finish(mut self) -> anyhow::Result<(JoinResult, HashMap<usize, RowsDigest>)> {
        for (shard_index, buffer) in self.shard_buffers.into_iter().enumerate() {
            self.join.shards.append_records(shard_index, buffer)?;
        }
        self.result.violations.merge(self.order_replay.violations);
        Ok((self.result, self.order_digests))
    }
}
