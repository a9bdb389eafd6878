//! Merges one key range of several runs into new tables. A table or block whose key range has no entry
//! of another run, and nothing to drop, is taken over without being rewritten.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotdb_format::block::RecordRef;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::key_prefix::KeyPrefix;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::output::{JobContext, RunOutput};
use super::summary::has_pending_tombstone;
use super::{KeySpan, Table, TableRun, sum_table_bytes, to_key_ref};
use crate::table::{CursorBlock, TableCursor, TableError, TableFormat, TableInfo};
use crate::{KeyRef, ReservationKind};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Merge {
    /// For each run, newest first, the span to read and the tables that overlap it.
    pub inputs: Vec<(KeySpan, TableRun)>,
    /// The output belongs to the oldest run, in which a removal would hide nothing.
    pub is_oldest: bool,
}

/// The unread entries of one run, of which there is at least one table.
struct Input {
    run_index: usize,
    span: KeySpan,
    tables: VecDeque<Table>,
    /// For the first two of `tables`. A cursor requests its table's index when it is created.
    cursors: VecDeque<TableCursor>,
    /// The current block of the first table and the index of its next entry. `None` before that table is read.
    block: Option<(CursorBlock, usize)>,
    /// Those of [`Self::get_key`].
    keyspace: KeyspaceId,
    prefix: KeyPrefix,
}

impl Merge {
    /// A table that is uploaded, one that is built with its filter, and the responses of each input.
    fn estimate_memory_bytes(&self, context: &JobContext) -> u64 {
        let input_sizes = self.inputs.iter().map(|(_, tables)| sum_table_bytes(tables));
        let read_bytes: u64 =
            input_sizes.clone().map(|byte_count| byte_count.min(TableCursor::MAX_BUFFERED_BYTES)).sum();
        read_bytes + (2 * input_sizes.sum::<u64>()).min(3 * context.config.table_bytes)
    }

    pub async fn execute(self, context: Arc<JobContext>) -> Result<TableRun, TableError> {
        let (memory, byte_count) = (context.cache.job_memory.clone(), self.estimate_memory_bytes(&context));
        let _reservation = memory.reserve_bytes(ReservationKind::Merge, context.head.position, byte_count).await;
        let keeps_removals = !self.is_oldest && !is_planted(PlantedBug::DropRemovalAboveOlderRun);
        let input_times = self.inputs.iter().flat_map(|(_, tables)| tables).map(|(_, info)| info.summary.written_at);
        let written_at = input_times.min().filter(|_| !self.is_oldest).unwrap_or(context.head.time);
        let mut output = RunOutput::new(context.clone(), written_at);
        let is_kept = |key: KeyRef<'_>, record: RecordRef<'_>| {
            (keeps_removals || !matches!(record, RecordRef::Removed)) && !context.is_deleted(key, record)
        };

        let inputs = self.inputs.into_iter().enumerate();
        // Sorted by next key, and then newest first.
        let mut inputs: Vec<Box<Input>> =
            inputs.filter_map(|(run_index, (span, tables))| Input::open(&context, run_index, span, tables)).collect();
        inputs.sort_by(|left, right| left.compare(right));
        // The last key that was taken. An older run's entry for it is skipped.
        let (mut last_keyspace, mut last_key) = (None, Vec::new());
        while let Some((input, others)) = inputs.split_first_mut() {
            let key = input.get_key();
            let is_hidden = last_keyspace == Some(key.0) && last_key == key.1;
            match &input.block {
                None => {
                    let info = &input.tables[0].1;
                    let is_alone =
                        !is_hidden && others.first().is_none_or(|next| to_key_ref(&info.last_key) < next.get_key());
                    if is_alone && input.is_movable(info, &context, keeps_removals) {
                        output.adopt_table(input.tables[0].clone()).await?;
                        input.advance_table(&context);
                    } else {
                        input.advance_block(&context).await?;
                    }
                }
                Some((block, index)) => {
                    let get_key = |index| (block.rows.get_keyspace(index), block.rows.get_key(index));
                    let is_block_copied = *index == block.indexes.start
                        && !is_hidden
                        && others.first().is_none_or(|next| get_key(block.indexes.end - 1) < next.get_key())
                        && block.indexes.clone().all(|index| is_kept(get_key(index), block.rows.get_record_ref(index)));
                    if is_block_copied {
                        output.append_block(block);
                    } else if !is_hidden {
                        let record = block.rows.get_record_ref(*index);
                        if is_kept(key, record) {
                            output.append_entry(key, record);
                        }
                        last_keyspace = Some(key.0);
                        key.1.clone_into(&mut last_key);
                    }
                    if is_block_copied || !input.advance_entry() {
                        input.advance_block(&context).await?;
                    }
                    if output.is_table_full() {
                        output.finish_table().await?;
                    }
                }
            }
            restore_order(&mut inputs);
        }
        output.finish().await
    }
}

/// Moves the first of `inputs`, which has advanced, to its index in the order, or removes it at its end.
#[expect(clippy::vec_box, reason = "swapping pointers is cheaper than swapping inputs")]
fn restore_order(inputs: &mut Vec<Box<Input>>) {
    if inputs[0].tables.is_empty() {
        inputs.remove(0);
        return;
    }
    for index in 1..inputs.len() {
        if inputs[index - 1].compare(&inputs[index]).is_lt() {
            break;
        }
        inputs.swap(index - 1, index);
    }
}

impl Input {
    /// Omits the tables that range tombstones cover entirely, unless they have a removal, whose version is unknown.
    fn open(context: &JobContext, run_index: usize, span: KeySpan, mut tables: TableRun) -> Option<Box<Self>> {
        tables.retain(|(_, info)| {
            let (first, last) = (to_key_ref(&info.first_key), to_key_ref(&info.last_key));
            info.removal_count > 0 || !context.head.tombstones.is_range_deleted(first, last, info.highest_version)
        });
        let first_key = &tables.first()?.1.first_key;
        let (keyspace, prefix) = (first_key.keyspace, KeyPrefix::new(&first_key.key));
        let mut input =
            Self { run_index, span, tables: tables.into(), cursors: VecDeque::new(), block: None, keyspace, prefix };
        input.create_cursors(context);
        Some(Box::new(input))
    }

    /// The key of the next entry. Before a table is read, its first key, which may precede `span`.
    #[inline]
    fn get_key(&self) -> KeyRef<'_> {
        match &self.block {
            Some((block, index)) => (self.keyspace, block.rows.get_key(*index)),
            None => to_key_ref(&self.tables[0].1.first_key),
        }
    }

    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        let compare_keys = || self.prefix.compare(other.prefix, || self.get_key().cmp(&other.get_key()));
        self.keyspace.cmp(&other.keyspace).then_with(compare_keys).then(self.run_index.cmp(&other.run_index))
    }

    /// A small table is rewritten so that it joins its neighbours.
    fn is_movable(&self, info: &TableInfo, context: &JobContext, keeps_removals: bool) -> bool {
        self.span.contains(&info.first_key)
            && self.span.contains(&info.last_key)
            && info.format == TableFormat::Format2
            && info.byte_count >= context.config.table_bytes / 4
            && (keeps_removals || info.removal_count == 0)
            && !has_pending_tombstone(info, &context.head.tombstones)
    }

    /// Returns `false`, and does not advance, at the last entry of the block.
    #[inline]
    fn advance_entry(&mut self) -> bool {
        let Some((block, index)) = self.block.as_mut().filter(|(block, index)| index + 1 < block.indexes.end) else {
            return false;
        };
        *index += 1;
        (self.keyspace, self.prefix) = (block.rows.get_keyspace(*index), block.rows.get_key_prefix(*index));
        true
    }

    async fn advance_block(&mut self, context: &JobContext) -> Result<(), TableError> {
        match self.cursors[0].read_block().await? {
            Some(block) => {
                let index = block.indexes.start;
                (self.keyspace, self.prefix) = (block.rows.get_keyspace(index), block.rows.get_key_prefix(index));
                self.block = Some((block, index));
            }
            None => self.advance_table(context),
        }
        Ok(())
    }

    fn advance_table(&mut self, context: &JobContext) {
        self.block = None;
        self.tables.pop_front();
        self.cursors.pop_front();
        if let Some((_, info)) = self.tables.front() {
            (self.keyspace, self.prefix) = (info.first_key.keyspace, KeyPrefix::new(&info.first_key.key));
            self.create_cursors(context);
        }
    }

    fn create_cursors(&mut self, context: &JobContext) {
        for table in self.tables.iter().take(2).skip(self.cursors.len()) {
            let (start, end) = (Some(self.span.start.clone()), Some(self.span.end.clone()));
            self.cursors.push_back(TableCursor::new(
                context.cache.get_store().clone(),
                std::slice::from_ref(table),
                start,
                end,
            ));
        }
    }
}
