//! Checks the permissions and the validity of one connection's submissions. A very large one is checked on a blocking
//! thread, so that it delays neither other connections nor the later submissions of its own.

use std::collections::VecDeque;
use std::task::{self, Poll};

use futures::FutureExt;
use slotdb_cluster::ReceivedSubmission;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::IntentId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::model::{Intent, Submission};
use slotdb_format::wire::{Denial, EncodedSubmission, Refusal, RequestError};
use slotdb_format::writer_day::WriterOwner;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::Access;
use crate::statistics::Sample;

/// JSON of this size takes about 0.3 ms.
const MAX_INLINE_BYTES: usize = 128 << 10;
const FOREIGN_ID: &str = "using an id that its clients did not create; use that id's token or a read-write token";
const UNTAGGED_ID: &str = "using an id without the tag of a token, as clients before release 0.4.0 create; \
                           upgrade the client, and resolve such an id with a read-write token";

/// Whether the submission is urgent, and its separable bytes. The outer error is a malformed encoding, which closes the connection.
type CheckResult = Result<Result<(bool, u32), RequestError>, DecodeError>;

#[derive(Default)]
pub(super) struct CheckedSubmissions {
    pub valid: Vec<ReceivedSubmission>,
    pub failed: Vec<(IntentId, RequestError)>,
}

#[derive(Clone)]
struct Caller {
    access: Access,
    owner: Option<WriterOwner>,
    min_separated_bytes: usize,
}

pub(super) struct SubmissionChecker {
    caller: Caller,
    runtime: Handle,
    checked: CheckedSubmissions,
    decode_error: Option<DecodeError>,
    /// Those above `MAX_INLINE_BYTES`. `job` checks the first.
    unchecked: VecDeque<(ReceivedSubmission, Option<Sample>)>,
    unchecked_bytes: usize,
    job: Option<JoinHandle<CheckResult>>,
}

impl SubmissionChecker {
    pub fn new(access: Access, owner: Option<WriterOwner>, min_separated_bytes: usize, runtime: Handle) -> Self {
        let (checked, unchecked) = Default::default();
        Self {
            caller: Caller { access, owner, min_separated_bytes },
            runtime,
            checked,
            decode_error: None,
            unchecked,
            unchecked_bytes: 0,
            job: None,
        }
    }

    pub fn get_unchecked_bytes(&self) -> usize {
        self.unchecked_bytes
    }

    /// Whether the connection must not be read until `poll_checked` wakes its task.
    pub fn is_full(&self) -> bool {
        self.unchecked_bytes > MAX_FRAME_BYTES
    }

    pub fn add_submission(&mut self, mut submission: ReceivedSubmission, sample: Option<Sample>) {
        submission.read_at = Some(slotdb_store::read_monotonic_clock());
        if submission.get_byte_count() > MAX_INLINE_BYTES {
            self.unchecked_bytes += submission.get_byte_count();
            self.unchecked.push_back((submission, sample));
        } else {
            let result = check_encoded(submission.get_encoded(), &self.caller, sample);
            self.record_result(submission, result);
        }
    }

    /// Returns the submissions checked since the last call. `task` is woken when there are more.
    pub fn poll_checked(&mut self, task: &mut task::Context<'_>) -> Result<CheckedSubmissions, DecodeError> {
        while let Some((submission, sample)) = self.unchecked.front_mut() {
            let job = self.job.get_or_insert_with(|| {
                let (submission, caller, sample) =
                    (submission.get_encoded().clone(), self.caller.clone(), sample.take());
                self.runtime.spawn_blocking(move || check_encoded(&submission, &caller, sample))
            });
            let Poll::Ready(result) = job.poll_unpin(task) else { break };
            self.job = None;
            let (submission, _) = self.unchecked.pop_front().expect("the job checked the first element");
            self.unchecked_bytes -= submission.get_byte_count();
            let result = result.unwrap_or_else(|error| Ok(Err(Refusal::Unavailable(error.to_string()).into())));
            self.record_result(submission, result);
        }
        self.decode_error.take().map_or_else(|| Ok(std::mem::take(&mut self.checked)), Err)
    }

    fn record_result(&mut self, mut submission: ReceivedSubmission, result: CheckResult) {
        match result {
            Ok(Ok(properties)) => {
                (submission.is_urgent, submission.separable_bytes) = properties;
                self.checked.valid.push(submission.with_checked_repeats(self.caller.is_named()));
            }
            Ok(Err(error)) => self.checked.failed.push((submission.get_encoded().get_id(), error)),
            Err(error) => _ = self.decode_error.get_or_insert(error),
        }
    }
}

impl Caller {
    fn is_named(&self) -> bool {
        matches!(self.access, Access::Named { .. })
    }

    fn check_intent(&self, intent: &Intent) -> Result<(), Denial> {
        self.access.check_operation(&intent.operation)?;
        let is_own = || self.owner.is_some_and(|owner| owner.owns(intent.id.writer_id));
        match self.is_named() {
            true if !intent.id.is_tagged() => Err(UNTAGGED_ID.into()),
            true if !is_own() => Err(FOREIGN_ID.into()),
            _ => Ok(()),
        }
    }
}

fn check_encoded(submission: &EncodedSubmission, caller: &Caller, sample: Option<Sample>) -> CheckResult {
    let decoded = submission.decode()?;
    let result = check_submission(&decoded, caller);
    if let (Ok(()), Some(sample)) = (&result, sample) {
        sample.record_operation(&decoded.intent.operation);
    }
    let operation = &decoded.intent.operation;
    Ok(result.map(|()| (operation.is_urgent(), operation.get_separable_bytes(caller.min_separated_bytes) as u32)))
}

fn check_submission(submission: &Submission, caller: &Caller) -> Result<(), RequestError> {
    for intent in submission.unfolded.iter().chain([&submission.intent]) {
        caller.check_intent(intent).map_err(Refusal::PermissionDenied)?;
    }
    Ok(submission.validate()?)
}
