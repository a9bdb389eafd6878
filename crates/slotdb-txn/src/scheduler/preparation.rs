//! Decodes arrived submissions, probes their rows and prepares the entries of the base class, on any thread.

use slotdb_format::log::{InsertRef, SeparatedInsertRef};
use slotdb_format::model::{Mutation, Operation};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_lsm::prefetch_bytes;

use super::cost::{CostClock, KEY_COST, MAX_BASE_CHARGE_FACTOR};
use super::direct_order::FinishedSearch;
use super::queued::QueuedSubmission;
use crate::sequencer::{EntryPreparer, KeyProber, PreparedEntries, ProbeGroup};
use crate::{KeyProbe, Sequencer};

/// A job takes arrivals until it has this many bytes, which is 0.25 ms of work for plain inserts and 2.5 ms for an on-sale.
pub(super) const JOB_BYTES: usize = 96 << 10;
/// The rows of a longer transaction do not stay in the cache until it runs.
const MAX_PREFETCHED_MUTATIONS: usize = 32;

pub(super) enum Arrival {
    Forwarded {
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
        received_at: Instant,
    },
    Found(Vec<(InboxName, SubmissionGroup)>),
    /// Takes effect once everything that arrived before it has had its turn.
    SearchFinished(FinishedSearch),
}

pub(super) struct PreparedGroup {
    /// All that the sequencer reads of a submission whose entry is valid.
    pub items: Vec<Item>,
    /// One for each item, as are `sources`.
    pub submissions: Vec<Received>,
    pub sources: Vec<(Source, KeyProbe)>,
    pub next_index: usize,
    pub entries: PreparedEntries,
    /// When the last of the submissions was received.
    pub received_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(super) struct Item {
    pub byte_count: usize,
    /// In [`PreparedGroup::entries`]. Only a forwarded submission of the base class has an entry.
    pub entry_index: Option<u32>,
}

pub(super) enum Source {
    /// A new insert, whose entry is nearly always valid.
    Encoded,
    /// `None` once it has been taken.
    Decoded(Option<Box<QueuedSubmission>>),
    /// The attempt has expired, or no node has validated its bytes.
    Ignored { inbox_name: Option<InboxName> },
}

enum Parsed<'a> {
    /// A forwarded insert of the base class.
    Insert(InsertRef<'a>),
    SeparatedInsert(SeparatedInsertRef<'a>),
    Decoded(Box<QueuedSubmission>),
    Ignored,
}

/// Evaluates the submissions of one group, unless they take longer than the base class allows.
pub(super) struct GroupEvaluator {
    time: Timestamp,
    clock: CostClock,
    /// The shape of each submission that took too long. Once a shape is here twice, the sequencer measures the rest of
    /// its submissions and gives them a class. A single one was probably preempted.
    costly_shapes: Vec<u64>,
}

impl GroupEvaluator {
    /// `time` is the log time that the group's batch is expected to have.
    pub fn new(time: Timestamp, clock: CostClock) -> Self {
        Self { time, clock, costly_shapes: Vec::new() }
    }

    fn prepare_entry(
        &mut self,
        preparer: &mut EntryPreparer<'_>,
        queued: &QueuedSubmission,
        probe: KeyProbe,
        base_class_cost: usize,
    ) -> Option<usize> {
        let costly_count = self.costly_shapes.iter().filter(|shape_hash| **shape_hash == queued.shape_hash).count();
        if queued.known_cost > base_class_cost || costly_count > 1 {
            return None;
        }
        let prepare = || preparer.prepare_evaluated(queued.as_forwarded(), probe, self.time, base_class_cost);
        let (entry_index, cost) = self.clock.measure_cost(prepare);
        let is_costly = cost > base_class_cost * MAX_BASE_CHARGE_FACTOR;
        self.costly_shapes.extend(is_costly.then_some(queued.shape_hash));
        entry_index
    }
}

impl PreparedGroup {
    /// Without `evaluator`, only new inserts get an entry.
    pub fn new(
        now: Instant,
        prober: &KeyProber,
        arrivals: Vec<Arrival>,
        base_class_cost: usize,
        mut evaluator: Option<GroupEvaluator>,
    ) -> Self {
        let byte_count = arrivals.iter().map(Arrival::count_bytes).sum::<usize>().min(JOB_BYTES);
        let submissions = flatten_arrivals(arrivals);
        let parsed: Vec<_> =
            submissions.iter().map(|received| parse_submission(now, received, base_class_cost)).collect();
        let mut probe_group = ProbeGroup::new(prober, parsed.len());
        for parsed in &parsed {
            match parsed {
                Parsed::Insert(insert) => probe_group.add_rows([(insert.table, insert.key)]),
                Parsed::SeparatedInsert(insert) => probe_group.add_separated_insert(insert),
                Parsed::Decoded(queued) => probe_group.add_submission(queued.as_forwarded()),
                Parsed::Ignored => probe_group.add_rows([]),
            }
        }
        let probes = probe_group.probe_rows();
        let mut preparer = EntryPreparer::new(prober, submissions.len(), byte_count + byte_count / 4);
        let prepare_item = |((received, parsed), probe): ((&Received, _), KeyProbe)| {
            let (byte_count, inbox_name) = (received.0.get_byte_count(), received.1);
            let create_item = |index: Option<usize>| Item { byte_count, entry_index: index.map(|index| index as u32) };
            let queued = match parsed {
                Parsed::Insert(insert) => match preparer.prepare_new_insert(insert, probe) {
                    Some(entry_index) => return (create_item(Some(entry_index)), (Source::Encoded, probe)),
                    None => decode_submission(received).expect("a borrowed insert decodes"),
                },
                Parsed::SeparatedInsert(insert) => match preparer.prepare_separated_insert(&insert, probe) {
                    Some(entry_index) => return (create_item(Some(entry_index)), (Source::Encoded, probe)),
                    None => decode_submission(received).expect("a borrowed insert decodes"),
                },
                Parsed::Decoded(queued) => queued,
                Parsed::Ignored => return (create_item(None), (Source::Ignored { inbox_name }, probe)),
            };
            let evaluator = evaluator.as_mut().filter(|_| inbox_name.is_none());
            let entry_index =
                evaluator.and_then(|evaluator| evaluator.prepare_entry(&mut preparer, &queued, probe, base_class_cost));
            (create_item(entry_index), (Source::Decoded(Some(queued)), probe))
        };
        let (items, sources) = submissions.iter().zip(parsed).zip(probes).map(prepare_item).unzip();
        let received_at = submissions.iter().filter_map(|(_, _, received_at)| *received_at).max();
        let entries = preparer.finish();
        Self { items, submissions, sources, next_index: 0, entries, received_at }
    }

    /// Loads what sequencing the group reads into the cache. Short loops of independent loads overlap their misses.
    pub fn prefetch(&self, sequencer: &Sequencer) {
        sequencer.prefetch_entries(&self.entries);
        let is_invalid =
            |index: usize| self.entries.is_evaluated(index) && sequencer.has_conflict(&self.entries, index);
        let needs_evaluation = |item: &Item| item.entry_index.is_none_or(|index| is_invalid(index as usize));
        let sources = self.items.iter().zip(&self.sources).filter(|(item, _)| needs_evaluation(item));
        let sources: Vec<&Source> = sources.map(|(_, (source, _))| source).collect();
        let get_mutations = |source| match source {
            &Source::Decoded(Some(ref queued)) => match &queued.submission.intent.operation {
                Operation::Transaction(transaction) | Operation::KeyedInsert(transaction) => &transaction.mutations[..],
                _ => &[],
            },
            _ => &[],
        };
        let is_prefetched = |mutations: &&[Mutation]| (1..=MAX_PREFETCHED_MUTATIONS).contains(&mutations.len());
        let mutations: Vec<&[Mutation]> = sources.into_iter().map(get_mutations).filter(is_prefetched).collect();
        let rows: Vec<_> = mutations
            .into_iter()
            .flatten()
            .map(|mutation| (mutation.table.as_bytes(), &mutation.key.as_bytes()[..]))
            .collect();
        for (table, key) in rows {
            prefetch_bytes(table);
            prefetch_bytes(key);
        }
    }
}

impl Arrival {
    /// The number of submissions that a worker may evaluate.
    pub fn count_forwarded(&self) -> usize {
        if let Self::Forwarded { submissions, inbox_name: None, .. } = self { submissions.len() } else { 0 }
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Forwarded { submissions, .. } => submissions.get_byte_count(),
            Self::Found(objects) => objects.iter().map(|(_, submissions)| submissions.get_byte_count()).sum(),
            Self::SearchFinished(_) => 0,
        }
    }
}

/// A submission with its inbox object and the time of its receipt.
pub(super) type Received = (EncodedSubmission, Option<InboxName>, Option<Instant>);

fn parse_submission(now: Instant, received: &Received, base_class_cost: usize) -> Parsed<'_> {
    let (submission, inbox_name, received_at) = received;
    if inbox_name.is_none() && received_at.is_some_and(|time| now >= submission.get_deadline(time)) {
        return Parsed::Ignored;
    }
    let is_preparable = inbox_name.is_none() && submission.get_byte_count() + KEY_COST <= base_class_cost;
    let borrow_separated = || submission.borrow_separated_insert().map(Parsed::SeparatedInsert);
    match is_preparable.then(|| submission.borrow_insert().map(Parsed::Insert).or_else(borrow_separated)).flatten() {
        Some(parsed) => parsed,
        None => decode_submission(received).map_or(Parsed::Ignored, |mut queued| {
            // The reuse of a table's name waits for a later search, also if a search has found the request.
            if matches!(queued.submission.intent.operation, Operation::CreateTable { .. }) {
                queued.received_at.get_or_insert(now);
            }
            Parsed::Decoded(queued)
        }),
    }
}

fn decode_submission((submission, inbox_name, received_at): &Received) -> Option<Box<QueuedSubmission>> {
    QueuedSubmission::decode(submission, *inbox_name, *received_at)
}

fn flatten_arrivals(arrivals: Vec<Arrival>) -> Vec<Received> {
    let mut received = Vec::new();
    for arrival in arrivals {
        match arrival {
            Arrival::Forwarded { submissions, inbox_name, received_at } => {
                received.extend(submissions.into_iter().map(|submission| (submission, inbox_name, Some(received_at))));
            }
            Arrival::Found(objects) => {
                let first_index = received.len();
                for (name, submissions) in objects {
                    received.extend(submissions.into_iter().map(|submission| (submission, Some(name), None)));
                }
                // Only inserts can have been acknowledged.
                received[first_index..].sort_by_key(|(submission, ..)| !submission.is_insert());
            }
            Arrival::SearchFinished(_) => unreachable!("the end of a search is a stage of its own"),
        }
    }
    received
}
