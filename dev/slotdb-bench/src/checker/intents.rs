//! The first pass over the history and the log. It keeps one bit for each intent id of either.

use foldhash::HashMap;
use slotdb_format::ids::{IntentId, KeyspaceId, Position, WriterId};
use slotdb_format::log::LogHead;
use slotdb_format::model::Key;
use slotdb_format::time::Timestamp;
use slotdb_txn::Catalog;

use super::shards::get_event_id;
use super::{ViolationKind, Violations};
use crate::archive::Archive;
use crate::history::{History, Table, TableNames, Write, WriteRecord, WriteResult};

const WORDS_PER_CHUNK: usize = 8;
const SEQUENCES_PER_CHUNK: u64 = WORDS_PER_CHUNK as u64 * 64;

/// A bitmap for each run of consecutive sequence numbers of a writer.
#[derive(Default)]
pub struct IntentSet(HashMap<(WriterId, u64), [u64; WORDS_PER_CHUNK]>);

impl IntentSet {
    /// Returns whether `intent_id` is new.
    fn insert(&mut self, intent_id: IntentId) -> bool {
        let (chunk, word_index, mask) = Self::locate_bit(intent_id);
        let word = &mut self.0.entry(chunk).or_default()[word_index];
        std::mem::replace(word, *word | mask) & mask == 0
    }

    pub fn contains(&self, intent_id: IntentId) -> bool {
        let (chunk, word_index, mask) = Self::locate_bit(intent_id);
        self.0.get(&chunk).is_some_and(|words| words[word_index] & mask != 0)
    }

    fn locate_bit(IntentId { writer_id, sequence }: IntentId) -> ((WriterId, u64), usize, u64) {
        let chunk = (writer_id, sequence.0 / SEQUENCES_PER_CHUNK);
        (chunk, (sequence.0 % SEQUENCES_PER_CHUNK / 64) as usize, 1 << (sequence.0 % 64))
    }
}

#[derive(Default)]
pub struct RecordedIntents {
    pub intents: IntentSet,
    pub client_indexes: HashMap<WriterId, usize>,
    /// Orders whose client does not reveal the intent id, by row key.
    pub anonymous_orders: HashMap<Key, WriteRecord>,
    /// The number of transactions on each event. Those on no event count for event 0.
    pub transaction_counts: HashMap<u32, u64>,
    pub violations: Violations,
}

impl RecordedIntents {
    pub fn load(history: &History) -> anyhow::Result<Self> {
        history.fold_writes(Self::add_record, Self::merge)
    }

    /// The key of an order that may be logged although its record has no intent id.
    pub fn get_anonymous_key(record: &WriteRecord) -> Option<Key> {
        let Write::Order(order) = record.write else { return None };
        (record.intent_id.is_none() && record.result != WriteResult::Refused).then(|| order.get_key())
    }

    fn add_record(&mut self, record: WriteRecord) {
        if !record.write.is_insert() {
            *self.transaction_counts.entry(get_event_id(&record.write)).or_default() += 1;
        }
        if let Some(intent_id) = record.intent_id {
            self.client_indexes.insert(intent_id.writer_id, record.client_index);
            let is_new = self.intents.insert(intent_id);
            if !is_new {
                self.violations.add(ViolationKind::DuplicateWrite, format_args!("{record:?} reuses an intent id"));
            }
        } else if let Some(key) = Self::get_anonymous_key(&record) {
            self.anonymous_orders.insert(key, record);
        }
    }

    fn merge(mut self, other: Self) -> Self {
        for (writer_id, client_index) in other.client_indexes {
            if let Some(first_index) = self.client_indexes.insert(writer_id, client_index) {
                let description = format_args!("clients {first_index} and {client_index} share writer id {writer_id}");
                self.violations.add(ViolationKind::DuplicateWrite, description);
            }
        }
        self.intents.0.extend(other.intents.0);
        self.anonymous_orders.extend(other.anonymous_orders);
        for (event_id, count) in other.transaction_counts {
            *self.transaction_counts.entry(event_id).or_default() += count;
        }
        self.violations.merge(other.violations);
        self
    }
}

#[derive(Default)]
pub struct LogIndex {
    pub intents: IntentSet,
    pub tables: HashMap<KeyspaceId, Table>,
    /// The first position of each epoch that committed a batch.
    pub epoch_starts: Vec<Position>,
    pub last_position: Position,
    /// The first position and the log time of each batch.
    batch_times: Vec<(Position, Timestamp)>,
    pub violations: Violations,
}

impl LogIndex {
    /// Also checks that the batches form one chain.
    pub fn load(archive: &Archive, names: &TableNames) -> anyhow::Result<Self> {
        let (mut index, mut catalog) = (Self::default(), Catalog::default());
        let (mut head, mut last_epoch) = (LogHead::default(), None);
        archive.visit_batches(|batch| {
            let (header, first_position) = (&batch.header, batch.header.previous_position.next());
            if !header.extends(&head) || header.head.time < head.time || Some(header.epoch_id) < last_epoch {
                index.violations.add(ViolationKind::BrokenLog, format_args!("{header:?} follows {head:?}"));
            }
            if last_epoch != Some(header.epoch_id) {
                index.epoch_starts.push(first_position);
            }
            (head, last_epoch) = (header.head, Some(header.epoch_id));
            index.batch_times.push((first_position, head.time));
            for effect in &batch.catalog_effects {
                catalog.apply_effect(effect);
                let find_keyspace = |table: Table| {
                    let index = table.get_index_name().map(Into::into);
                    Some((catalog.find_keyspace(&names.get_name(table), index.as_ref())?, table))
                };
                index.tables.extend(Table::ALL.into_iter().chain(Table::INDEXES).filter_map(find_keyspace));
            }
            batch.visit_entries(|_, intent_id, _| {
                intent_id.into_iter().for_each(|intent_id| _ = index.intents.insert(intent_id));
                Ok(())
            })
        })?;
        index.last_position = head.position;
        Ok(index)
    }

    /// The log time of the entry at `position`.
    pub fn get_time(&self, position: Position) -> Timestamp {
        let count = self.batch_times.partition_point(|&(first_position, _)| first_position <= position);
        self.batch_times[..count].last().map_or(Timestamp(0), |&(_, time)| time)
    }
}
