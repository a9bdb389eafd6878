//! Checks the permissions and the validity of one connection's submissions. A very large one is checked on a blocking
//! thread, so that it delays neither other connections nor the later submissions of its own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{self, Poll};

use futures::FutureExt;
use slotdb_cluster::ReceivedSubmission;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{IntentId, WriterId};
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::model::{Intent, Route, Submission};
use slotdb_format::wire::{EncodedSubmission, Refusal, RequestError};
use slotdb_format::writer_day::WriterOwner;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::Access;
use crate::clients::{UntaggedWriters, WriterRegistration};
use crate::statistics::Sample;

/// JSON of this size takes about 0.3 ms.
const MAX_INLINE_BYTES: usize = 128 << 10;
const FOREIGN_ID: &str = "using an id that its clients did not create; use that id's token or a read-write token";

/// The outer error is a malformed encoding, which closes the connection.
type CheckResult = Result<Result<(), RequestError>, DecodeError>;

#[derive(Default)]
pub(super) struct CheckedSubmissions {
    pub valid: Vec<ReceivedSubmission>,
    pub failed: Vec<(IntentId, RequestError)>,
    /// Each untagged id under which `valid` starts or resumes writing.
    pub untagged_writer_ids: Vec<WriterId>,
}

#[derive(Clone)]
struct Caller {
    access: Access,
    owner: Option<WriterOwner>,
}

pub(super) struct SubmissionChecker {
    caller: Caller,
    /// Of the last permitted write without a tag. A client of an earlier release has no other proof that the id is its own.
    last_writer_id: Option<WriterId>,
    /// Of `last_writer_id`.
    registration: Option<WriterRegistration>,
    untagged_writers: Arc<UntaggedWriters>,
    runtime: Handle,
    checked: CheckedSubmissions,
    decode_error: Option<DecodeError>,
    /// Those above `MAX_INLINE_BYTES`. `job` checks the first.
    unchecked: VecDeque<(EncodedSubmission, Route, Option<Sample>)>,
    unchecked_bytes: usize,
    job: Option<JoinHandle<CheckResult>>,
}

impl SubmissionChecker {
    pub fn new(
        access: Access,
        owner: Option<WriterOwner>,
        untagged_writers: Arc<UntaggedWriters>,
        runtime: Handle,
    ) -> Self {
        let (checked, unchecked) = Default::default();
        Self {
            caller: Caller { access, owner },
            last_writer_id: None,
            registration: None,
            untagged_writers,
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

    pub fn add_submission(&mut self, submission: EncodedSubmission, route: Route, sample: Option<Sample>) {
        if submission.get_byte_count() > MAX_INLINE_BYTES {
            self.unchecked_bytes += submission.get_byte_count();
            self.unchecked.push_back((submission, route, sample));
        } else {
            let result = check_encoded(&submission, &self.caller, sample);
            self.record_result(submission, route, result);
        }
    }

    /// Returns the submissions checked since the last call. `task` is woken when there are more.
    pub fn poll_checked(&mut self, task: &mut task::Context<'_>) -> Result<CheckedSubmissions, DecodeError> {
        while let Some((submission, _, sample)) = self.unchecked.front_mut() {
            let job = self.job.get_or_insert_with(|| {
                let (submission, caller, sample) = (submission.clone(), self.caller.clone(), sample.take());
                self.runtime.spawn_blocking(move || check_encoded(&submission, &caller, sample))
            });
            let Poll::Ready(result) = job.poll_unpin(task) else { break };
            self.job = None;
            let (submission, route, _) = self.unchecked.pop_front().expect("the job checked the first element");
            self.unchecked_bytes -= submission.get_byte_count();
            let result = result.unwrap_or_else(|error| Ok(Err(Refusal::Unavailable(error.to_string()).into())));
            self.record_result(submission, route, result);
        }
        self.decode_error.take().map_or_else(|| Ok(std::mem::take(&mut self.checked)), Err)
    }

    fn record_result(&mut self, submission: EncodedSubmission, route: Route, result: CheckResult) {
        match result.map(|result| result.and_then(|()| self.check_untagged_writer(&submission))) {
            Ok(Ok(())) => {
                let submission = ReceivedSubmission::new(submission, route);
                self.checked.valid.push(submission.with_checked_repeats(self.caller.is_named()));
            }
            Ok(Err(error)) => self.checked.failed.push((submission.get_id(), error)),
            Err(error) => _ = self.decode_error.get_or_insert(error),
        }
    }

    /// An id without a tag may be any token's, unless its client is connected here.
    fn check_untagged_writer(&mut self, submission: &EncodedSubmission) -> Result<(), RequestError> {
        let writer_id = submission.get_id().writer_id;
        if submission.get_id().is_tagged() || self.last_writer_id == Some(writer_id) {
            return Ok(());
        }
        let Some(owner) = self.caller.owner else { return Ok(()) };
        if self.caller.is_named() && self.untagged_writers.is_foreign(writer_id, owner) {
            return Err(Refusal::PermissionDenied(FOREIGN_ID.to_owned()).into());
        }
        if !submission.is_abort() {
            self.last_writer_id = Some(writer_id);
            self.registration = Some(self.untagged_writers.register_writer(writer_id, owner));
            self.checked.untagged_writer_ids.push(writer_id);
        }
        Ok(())
    }
}

impl Caller {
    fn is_named(&self) -> bool {
        matches!(self.access, Access::Named { .. })
    }

    fn check_intent(&self, intent: &Intent) -> Result<(), String> {
        self.access.check_operation(&intent.operation)?;
        let is_own = || self.owner.is_some_and(|owner| owner.owns(intent.id.writer_id));
        if self.is_named() && intent.id.is_tagged() && !is_own() { Err(FOREIGN_ID.to_owned()) } else { Ok(()) }
    }
}

fn check_encoded(submission: &EncodedSubmission, caller: &Caller, sample: Option<Sample>) -> CheckResult {
    let decoded = submission.decode()?;
    let result = check_submission(&decoded, caller);
    if let (Ok(()), Some(sample)) = (&result, sample) {
        sample.record_operation(&decoded.intent.operation);
    }
    Ok(result)
}

fn check_submission(submission: &Submission, caller: &Caller) -> Result<(), RequestError> {
    for intent in submission.unfolded.iter().chain([&submission.intent]) {
        caller.check_intent(intent).map_err(Refusal::PermissionDenied)?;
    }
    Ok(submission.validate()?)
}
