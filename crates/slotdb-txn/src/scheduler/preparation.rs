//! Decodes arrived submissions, probes their rows and encodes the entries of new inserts, on any thread.

use slotdb_format::log::{Entries, EntriesBuilder};
use slotdb_format::model::{Mutation, Operation};
use slotdb_format::store::InboxName;
use slotdb_format::time::Instant;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};
use slotdb_lsm::prefetch_bytes;

use super::cost::KEY_COST;
use super::queued::QueuedSubmission;
use crate::{Probe, Prober, Sequencer};

/// A job takes arrivals until it has this many bytes, about a quarter of a millisecond of work.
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
    SearchFinished {
        covered_until: Instant,
    },
}

pub(super) struct PreparedGroup {
    pub items: Vec<(Item, Probe)>,
    pub next_index: usize,
    pub entries: Entries,
    /// When the last of the submissions was received.
    pub received_at: Option<Instant>,
}

pub(super) enum Item {
    /// A forwarded insert of the base class whose entry is in [`PreparedGroup::entries`].
    Insert { submission: EncodedSubmission, entry_index: usize },
    /// `None` once it has been taken.
    Decoded(Option<Box<QueuedSubmission>>),
    /// No node has validated these bytes. They are ignored.
    Malformed { byte_count: usize, inbox_name: Option<InboxName> },
}

impl PreparedGroup {
    pub fn new(prober: &Prober, arrivals: Vec<Arrival>, base_class_cost: usize) -> Self {
        let byte_count = arrivals.iter().map(Arrival::count_bytes).sum::<usize>().min(JOB_BYTES);
        let submissions = flatten_arrivals(arrivals);
        let decoded: Vec<_> = submissions.iter().map(|(submission, ..)| submission.decode().ok()).collect();
        let mut probes = prober.probe_rows(decoded.iter().flatten()).into_iter();
        let received_at = submissions.iter().filter_map(|(_, _, received_at)| *received_at).max();
        let mut entries = EntriesBuilder::with_capacity(submissions.len(), byte_count);
        let prepare_item = |((submission, inbox_name, received_at), decoded): (Received, Option<_>)| {
            let byte_count = submission.get_byte_count();
            let Some(decoded) = decoded else { return (Item::Malformed { byte_count, inbox_name }, Probe::default()) };
            let probe = probes.next().expect("each decoded submission has a probe");
            let is_base_class = byte_count + KEY_COST <= base_class_cost;
            if inbox_name.is_none() && is_base_class && prober.prepare_insert(&decoded, probe, &mut entries) {
                return (Item::Insert { submission, entry_index: entries.len() - 1 }, probe);
            }
            (Item::Decoded(Some(Box::new(QueuedSubmission::new(decoded, byte_count, inbox_name, received_at)))), probe)
        };
        let items: Vec<_> = submissions.into_iter().zip(decoded).map(prepare_item).collect();
        Self { items, next_index: 0, entries: entries.finish(), received_at }
    }

    /// Loads what sequencing the group reads into the cache. Short loops of independent loads overlap their misses.
    pub fn prefetch(&self, sequencer: &Sequencer) {
        sequencer.prefetch_entries(&self.entries);
        let get_mutations = |item| match item {
            &(Item::Decoded(Some(ref queued)), _) => match &queued.submission.intent.operation {
                Operation::Transaction(transaction) => &transaction.mutations[..],
                _ => &[],
            },
            _ => &[],
        };
        let is_prefetched = |mutations: &&[Mutation]| (1..=MAX_PREFETCHED_MUTATIONS).contains(&mutations.len());
        let mutations: Vec<&[Mutation]> = self.items.iter().map(get_mutations).filter(is_prefetched).collect();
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
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Forwarded { submissions, .. } => submissions.get_byte_count(),
            Self::Found(objects) => objects.iter().map(|(_, submissions)| submissions.get_byte_count()).sum(),
            Self::SearchFinished { .. } => 0,
        }
    }
}

/// A submission with its inbox object and the time of its receipt.
type Received = (EncodedSubmission, Option<InboxName>, Option<Instant>);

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
            Arrival::SearchFinished { .. } => unreachable!("the end of a search is a stage of its own"),
        }
    }
    received
}
