//! One submission on its way into the open batch.

use slotdb_format::codec::get_encoded_size;
use slotdb_format::ids::WriterId;
use slotdb_format::model::{Check, Operation, Submission};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{EncodedSubmission, SeparatedValues};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cost::{CostClass, CostHistory, KEY_COST, find_level};
use super::limits::SchedulerLimits;
use crate::sequencer::ForwardedSubmission;
use crate::{KeyProbe, LoadedRecords};

/// What shares a class equally. A writer's inbox objects are a flow of their own, since others wait to read their rows.
pub(super) type FlowId = (WriterId, bool);

pub(super) struct QueuedSubmission {
    pub submission: Submission,
    /// The values that are empty in `submission`, because they are in a segment.
    pub separated: Option<SeparatedValues>,
    /// The encoded size of both.
    pub byte_count: usize,
    pub inbox_name: Option<InboxName>,
    /// `None` if a search of the inbox found it.
    pub received_at: Option<Instant>,
    /// When its first copy expires.
    pub deadline: Instant,
    /// A lower bound from the submission's size, raised when an attempt or a load exceeds it.
    pub known_cost: usize,
    /// The same without the checks, raised only when an attempt would log more.
    pub write_cost: usize,
    /// The part of `write_cost` that its node has paced; see [`SchedulerLimits::min_admitted_value_bytes`].
    pub admitted_bytes: usize,
    /// What its attempts, loads and evaluations on workers have used.
    pub measured_cost: usize,
    /// `known_cost`, or more if earlier submissions of its kind have cost more. It decides `class`.
    pub expected_cost: usize,
    pub class: CostClass,
    /// Of the writer, the operation's variant and the first tables that it names.
    pub shape_hash: u64,
    pub probe: KeyProbe,
    pub loaded: LoadedRecords,
    pub load_permit: Option<LoadPermit>,
    pub has_reserved_key: bool,
    /// For a purge, the log time of its first attempt.
    pub purge_time: Option<Timestamp>,
    /// The class against which the backlog counts it, once it has had to wait.
    pub backlog_class: Option<CostClass>,
}

pub(super) struct LoadPermit {
    pub class: CostClass,
    pub key_count: usize,
    pub byte_count: usize,
}

impl QueuedSubmission {
    /// `None` if no node has validated `encoded`.
    pub fn decode(
        encoded: &EncodedSubmission,
        inbox_name: Option<InboxName>,
        received_at: Option<Instant>,
    ) -> Option<Box<Self>> {
        let (submission, separated) = encoded.decode_forwarded().ok()?;
        let byte_count = encoded.get_byte_count();
        let known_cost = byte_count + KEY_COST * count_keys(&submission);
        let checks = submission.intent.operation.get_transaction().map_or(&[][..], |transaction| &transaction.checks);
        let write_cost = known_cost.saturating_sub(get_encoded_size(&checks) + KEY_COST * checks.len());
        Some(Box::new(Self {
            shape_hash: hash_shape(&submission),
            submission,
            separated,
            byte_count,
            inbox_name,
            received_at,
            deadline: received_at.map_or(Instant::NEVER, |received_at| encoded.get_deadline(received_at)),
            known_cost,
            write_cost,
            admitted_bytes: 0,
            measured_cost: 0,
            expected_cost: known_cost,
            class: CostClass::BASE,
            probe: KeyProbe::default(),
            loaded: LoadedRecords::default(),
            load_permit: None,
            has_reserved_key: false,
            purge_time: None,
            backlog_class: None,
        }))
    }

    pub fn as_forwarded(&self) -> ForwardedSubmission<'_> {
        (&self.submission, self.separated.as_ref())
    }

    /// `self` takes the turn of `expired`, an earlier attempt with its idempotency key.
    pub fn inherit_cost(&mut self, expired: &Self) {
        (self.known_cost, self.write_cost) =
            (self.known_cost.max(expired.known_cost), self.write_cost.max(expired.write_cost));
        (self.expected_cost, self.class) = (expired.expected_cost, expired.class);
    }

    /// Its idempotency key has a verdict, so it costs less than other submissions of its shape.
    pub fn mark_as_repeat(&mut self) {
        self.shape_hash = !hash_shape(&self.submission);
    }

    /// Call it before the first attempt, and whenever `known_cost` has risen.
    pub fn update_class(&mut self, history: &CostHistory, limits: &SchedulerLimits) {
        self.expected_cost = history.estimate_cost(self.get_kind_hash(limits), self.known_cost);
        self.class.level = find_level(self.expected_cost, limits.base_class_cost);
        self.class.is_exclusive = self.known_cost > limits.max_inline_json_bytes.max(limits.base_class_cost);
        self.class.is_paced = self.class.is_exclusive || self.write_cost > limits.base_class_cost + self.admitted_bytes;
        self.class.is_urgent =
            self.class.is_paced && !self.class.is_exclusive && self.submission.intent.operation.is_urgent();
    }

    /// The level of `known_cost`. It is part of the kind, so a writer's requests for large rows say nothing about
    /// its requests for small ones.
    pub fn get_known_level(&self, limits: &SchedulerLimits) -> usize {
        find_level(self.known_cost, limits.base_class_cost)
    }

    pub fn get_kind_hash(&self, limits: &SchedulerLimits) -> u64 {
        self.shape_hash.wrapping_add(self.get_known_level(limits) as u64)
    }

    /// The size of the encoding and of its decoded form.
    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count + size_of::<Self>() + size_of::<Check>() * count_keys(&self.submission)
    }

    pub fn get_flow_id(&self) -> FlowId {
        (self.submission.intent.id.writer_id, self.inbox_name.is_some())
    }
}

fn count_keys(submission: &Submission) -> usize {
    submission.unfolded.len()
        + match &submission.intent.operation {
            Operation::Transaction(transaction)
            | Operation::Attempt(transaction)
            | Operation::KeyedInsert(transaction) => transaction.checks.len() + transaction.mutations.len(),
            Operation::RecoverValues(rows) => rows.len(),
            _ => 1,
        }
}

fn hash_shape(submission: &Submission) -> u64 {
    let (variant, names): (u64, [Option<&str>; 2]) = match &submission.intent.operation {
        Operation::Insert(insert) => (0, [Some(&insert.table), None]),
        Operation::Transaction(transaction) | Operation::Attempt(transaction) | Operation::KeyedInsert(transaction) => {
            let checked = transaction.checks.first();
            let checked = checked.map(|(Check::Row { table, .. } | Check::RangeUnchanged { table, .. })| &**table);
            (1, [checked, transaction.mutations.first().map(|mutation| &*mutation.table)])
        }
        _ => (2, [None, None]),
    };
    let writer_hash = xxh3_64_with_seed(&submission.intent.id.writer_id.0.to_le_bytes(), variant);
    names.into_iter().flatten().fold(writer_hash, |hash, name| xxh3_64_with_seed(name.as_bytes(), hash))
}
