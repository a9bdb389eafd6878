//! Version 3 of the client protocol, which release 0.4.0 speaks. No other module knows it.
//!
//! Its messages have the bytes of version 4, with these exceptions:
//!
//! | Version 4 | Version 3 |
//! |---|---|
//! | Every commit has its results | They are sent once a write other than an insert has had route `Auto` |
//! | `AbortUnstored` | An abort with route `Direct` |
//! | `CreatePinnedIndex` | A position in the table's name |
//! | `CreditLimits` | The limit of bulk writes, for all |
//! | `PurgeCheck` | A listing of no conflicts |
//! | The `selection` of a scan, the `fields` of a watch, the `code` of a denial, the `cluster_version` of a status, the `watches`, `jobs` and `segments` of the statistics, schemas, included fields | Absent |
//! | `WrittenHeads`, `IsCommitted`, `SplitKeys`, `WatchNodes`, `CloseWatch`, `SetApplicationName`, `Control` | Absent |
//! | `OpenWatch` | A `Read`, whose only response ends it |
//! | `WatchProgress` | A get of no keys |

mod tables;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::BytesMut;

use super::{
    ClientRequest, ClientResponse, Denial, DenialCode, EncodedSubmission, JobStatistics, Refusal, RequestError,
    RequestFrame, SegmentStatistics, WatchStatistics, decode_client_response, decode_request_frame,
};
use crate::cluster_version::ClusterVersion;
use crate::codec::{DecodeError, append_value, decode_value, encode_value, get_encoded_size, take_value};
use crate::ids::{IntentId, Position, RequestId};
use crate::model::{
    Consistency, Intent, KeyRange, Name, Outcome, Query, QueryResult, ReadRequest, ReadResponse, Route, Submission,
    Verdict, WatchQuery,
};
use crate::time::Timestamp;

const VERSION: u32 = 3;

/// Variant indexes.
const READ_REQUEST_TAG: u32 = 1;
const SCAN_TAG: u32 = 1;
const WATCH_TAG: u32 = 6;
const SUBMIT_FAILED_TAG: u32 = 2;
const READ_RESPONSE_TAG: u32 = 3;
const STATUS_RESPONSE_TAG: u32 = 4;
const STATISTICS_RESPONSE_TAG: u32 = 10;
const RESULT_OK_TAG: u32 = 0;
const TABLES_TAG: u32 = 2;
const PURGE_CHECK_TAG: u32 = 13;
const RESULT_ERROR_TAG: u32 = 1;
/// Of `RequestError::Refused` and `Refusal::PermissionDenied`.
const DENIAL_TAGS: [u32; 2] = [1, 2];

/// The `after` of a listing of no conflicts is this plus the position of a purge, or `FEATURE_PROBE_POSITION`.
const PURGE_PROBE_FLAG: u64 = 1 << 63;
/// A client asks with it whether the node has release 0.3.0 or later, and accepts any result.
const FEATURE_PROBE_POSITION: Position = Position(u64::MAX);

/// The start of each denial that a client recognizes.
const DENIAL_MESSAGES: [(DenialCode, &str); 4] = [
    (DenialCode::KeyResolution, "resolving idempotency keys"),
    (DenialCode::IdResolution, "resolving an outcome by its id"),
    (DenialCode::Insert, "the operation insert"),
    (DenialCode::HiddenVerdict, "reading this verdict, which concerns a dropped table or one outside its rights"),
];

/// A node's side of one connection.
#[derive(Default)]
pub struct NodeAdapter {
    accepts_results: AtomicBool,
}

impl NodeAdapter {
    /// `None` unless `protocol_version` is 3.
    pub fn for_version(protocol_version: u32) -> Option<Arc<Self>> {
        (protocol_version == VERSION).then(Arc::default)
    }

    /// As [`decode_request_frame`].
    pub fn decode_request(&self, body: &[u8], arena: &mut BytesMut) -> Result<RequestFrame, DecodeError> {
        let mut frame = match find_selection_offset(body) {
            Some(offset) => {
                decode_request_frame(&[&body[..offset], &encode_value(&None::<()>), &body[offset..]].concat(), arena)?
            }
            None => decode_request_frame(body, arena)?,
        };
        match &mut frame {
            RequestFrame::Submit { submission, route, is_never_stored, .. } if !submission.is_insert() => {
                self.accepts_results.fetch_or(*route == Route::Auto, Relaxed);
                *is_never_stored = std::mem::replace(route, Route::Log) == Route::Direct;
            }
            RequestFrame::Other(ClientRequest::Read { request: ReadRequest { query, .. }, .. }) => match *query {
                Query::Conflicts { after: FEATURE_PROBE_POSITION, limit: 0 } => {
                    *query = Query::Get { keys: Vec::new() }
                }
                Query::Conflicts { after: Position(after @ PURGE_PROBE_FLAG..), limit: 0 } => {
                    *query = Query::PurgeCheck { position: Position(after - PURGE_PROBE_FLAG) };
                }
                _ => {}
            },
            _ => {}
        }
        Ok(frame)
    }

    /// `None` if `response` has the same bytes in both versions.
    pub fn encode_response(&self, response: &ClientResponse) -> Option<Vec<u8>> {
        match response {
            &ClientResponse::DecidedWithResults { intent_id, position, .. } if !self.accepts_results.load(Relaxed) => {
                let verdict = Verdict::new(position, Outcome::Committed);
                Some(encode_value(&ClientResponse::Decided { intent_id, verdict }))
            }
            ClientResponse::CreditLimits(limits) => {
                Some(encode_value(&ClientResponse::CreditLimit(limits.bulk as u64)))
            }
            ClientResponse::Read { result: Ok(ReadResponse { result: QueryResult::Tables(_), .. }), .. } => {
                self.convert_read_response(&encode_value(response))
            }
            ClientResponse::Status { status, .. } => {
                Some(remove_suffix(encode_value(response), &status.cluster_version))
            }
            ClientResponse::Statistics { statistics, .. } => Some(remove_suffix(
                encode_value(response),
                &(&statistics.watches, statistics.jobs, statistics.segments),
            )),
            ClientResponse::SubmitFailed { error, .. } | ClientResponse::Read { result: Err(error), .. } => {
                let RequestError::Refused(Refusal::PermissionDenied(denial)) = error else { return None };
                let message = match DENIAL_MESSAGES.iter().find(|(code, _)| *code == denial.code) {
                    Some((_, message)) if denial.code != DenialCode::Insert || !denial.starts_with(message) => message,
                    _ => &denial.message[..],
                };
                Some(append_value(message, remove_suffix(encode_value(response), denial)))
            }
            _ => None,
        }
    }

    /// As [`Self::encode_response`], for the encoding of a read's response.
    pub fn convert_read_response(&self, body: &[u8]) -> Option<Vec<u8>> {
        if let Some((head, fields)) = split_tables_response(body) {
            return tables::convert_tables(head, fields);
        }
        let ((_, _, RESULT_OK_TAG, _, _, PURGE_CHECK_TAG), _) =
            take_value::<(u32, RequestId, u32, Position, Timestamp, u32)>(body).ok()?
        else {
            return None;
        };
        let head = remove_suffix(body.to_vec(), &QueryResult::PurgeCheck);
        Some(append_value(&QueryResult::Conflicts(Vec::new()), head))
    }
}

/// A client's side of one connection.
#[derive(Default)]
pub struct ClientAdapter {
    has_requested_results: bool,
}

impl ClientAdapter {
    /// `None` unless `protocol_version` is 3.
    pub fn for_version(protocol_version: u32) -> Option<Self> {
        (protocol_version == VERSION).then(Self::default)
    }

    /// The error is the response to a request that the node could not decode. An empty body is not sent.
    pub fn encode_request(&mut self, mut request: ClientRequest) -> Result<Vec<u8>, Box<ClientResponse>> {
        if let ClientRequest::OpenWatch { request_id, request, .. } = request {
            return self.encode_request(ClientRequest::Read { request_id, request });
        }
        match &mut request {
            ClientRequest::WatchNodes
            | ClientRequest::Control { .. }
            | ClientRequest::CloseWatch { .. }
            | ClientRequest::SetApplicationName(_) => {
                return Ok(Vec::new());
            }
            ClientRequest::AbortUnstored { timeout_ms, submission } => {
                // The first attempt on a connection needs its route to ask for results. If it is refused, it is repeated.
                let had_requested_results = std::mem::replace(&mut self.has_requested_results, true);
                let route = if had_requested_results { Route::Direct } else { Route::Auto };
                request =
                    ClientRequest::SubmitWithTimeout { timeout_ms: *timeout_ms, route, submission: submission.clone() };
            }
            ClientRequest::Submit { submission, route }
            | ClientRequest::SubmitWithTimeout { submission, route, .. } => {
                if submission.intent.operation.may_have_results() {
                    (self.has_requested_results, *route) = (true, Route::Auto);
                } else if let Some(converted) = convert_pinned_index(submission) {
                    *submission = Arc::new(converted);
                }
            }
            ClientRequest::Read { request_id, request: ReadRequest { query, consistency, .. } } => match *query {
                Query::Mirror { .. } => {
                    let result =
                        Err(Refusal::Unavailable("it has release 0.4.0, which has no mirror; upgrade it".to_owned())
                            .into());
                    return Err(Box::new(ClientResponse::Read { request_id: *request_id, result }));
                }
                Query::Scan { selection: Some(_), .. }
                | Query::SplitKeys { .. }
                | Query::IsCommitted { .. }
                | Query::Watch(WatchQuery { fields: Some(_), .. }) => {
                    let cause = match query {
                        Query::Watch(_) => {
                            "it has release 0.4.0, which cannot select the fields of a watch; upgrade it"
                        }
                        Query::IsCommitted { .. } => "it has release 0.4.0, which cannot confirm a batch; upgrade it",
                        _ => "it has release 0.4.0, which cannot filter, project, count or split a scan; upgrade it",
                    };
                    let result = Err(Refusal::Unavailable(cause.to_owned()).into());
                    return Err(Box::new(ClientResponse::Read { request_id: *request_id, result }));
                }
                Query::PurgeCheck { position } => {
                    let after = position.0.saturating_add(PURGE_PROBE_FLAG).min(FEATURE_PROBE_POSITION.0 - 1);
                    *query = Query::Conflicts { after: Position(after), limit: 0 };
                }
                Query::WatchProgress => *query = Query::Get { keys: Vec::new() },
                // The position of the result is then after all batches in flight.
                Query::WrittenHeads => (*query, *consistency) = (Query::Tables, Consistency::StrongSnapshot),
                _ if *consistency == Consistency::Stale => *consistency = Consistency::Local,
                _ => {}
            },
            _ => {}
        }
        let mut body = encode_value(&request);
        find_selection_offset(&body).into_iter().for_each(|offset| _ = body.remove(offset));
        Ok(body)
    }

    /// As [`decode_client_response`].
    pub fn decode_response(&self, body: &[u8]) -> Result<ClientResponse, DecodeError> {
        if let Some((head, fields)) = split_tables_response(body) {
            return decode_value(&tables::restore_tables(head, fields)?);
        }
        let error = match take_value(body)? {
            (STATUS_RESPONSE_TAG, _) => {
                return decode_value(&append_value(&ClusterVersion::V4.to_number(), body.to_vec()));
            }
            (STATISTICS_RESPONSE_TAG, _) => {
                return decode_value(&append_value(
                    &<(WatchStatistics, JobStatistics, SegmentStatistics)>::default(),
                    body.to_vec(),
                ));
            }
            (SUBMIT_FAILED_TAG, fields) => take_value::<IntentId>(fields)?.1,
            (READ_RESPONSE_TAG, fields)
                if let ((_, RESULT_ERROR_TAG), error) = take_value::<(RequestId, u32)>(fields)? =>
            {
                error
            }
            _ => return decode_client_response(body),
        };
        let Ok((DENIAL_TAGS, message)) = take_value::<[u32; 2]>(error) else { return decode_value(body) };
        let message: String = decode_value(message)?;
        let code = DENIAL_MESSAGES.iter().find(|(_, start)| message.starts_with(start)).map(|(code, _)| *code);
        let head = remove_suffix(body.to_vec(), &message);
        decode_value(&append_value(&Denial::new(code.unwrap_or_default(), message), head))
    }
}

/// `submission` as a leader or an inbox reader of release 0.4.0 decodes it. `None` if that is how it is encoded.
#[inline]
pub fn convert_for_peers(submission: &EncodedSubmission) -> Option<EncodedSubmission> {
    let decoded = submission.is_pinned_index().then(|| submission.decode().ok())??;
    Some(EncodedSubmission::from(&convert_pinned_index(&decoded)?).with_timeout_ms(submission.get_timeout_ms()))
}

fn convert_pinned_index(Submission { unfolded, intent }: &Submission) -> Option<Submission> {
    let operation = intent.operation.encode_pinned_name()?;
    Some(Submission { unfolded: unfolded.clone(), intent: Intent { operation, ..*intent } })
}

/// Where version 4 has the `selection` of the scan in `body`, or the `fields` of the watch. `None` for another request.
fn find_selection_offset(body: &[u8]) -> Option<usize> {
    let (READ_REQUEST_TAG, fields) = take_value(body).ok()? else { return None };
    let rest = match take_value::<(RequestId, u32)>(fields).ok()? {
        ((_, SCAN_TAG), fields) => take_value::<(Name, Option<Name>, KeyRange, bool, u32)>(fields).ok()?.1,
        ((_, WATCH_TAG), fields) => take_value::<(Vec<(Name, KeyRange)>, Position, u32, bool)>(fields).ok()?.1,
        _ => return None,
    };
    Some(body.len() - rest.len())
}

/// The bytes before the tables of a response that lists them, and the rest.
fn split_tables_response(body: &[u8]) -> Option<(&[u8], &[u8])> {
    let (READ_RESPONSE_TAG, fields) = take_value(body).ok()? else { return None };
    let ((_, RESULT_OK_TAG), fields) = take_value::<(RequestId, u32)>(fields).ok()? else { return None };
    let ((_, _, TABLES_TAG), fields) = take_value::<(Position, Timestamp, u32)>(fields).ok()? else { return None };
    Some(body.split_at(body.len() - fields.len()))
}

/// `bytes` ends with the encoding of `last_field`.
fn remove_suffix(mut bytes: Vec<u8>, last_field: &impl serde::Serialize) -> Vec<u8> {
    bytes.truncate(bytes.len() - get_encoded_size(last_field));
    bytes
}

#[cfg(test)]
mod tests;
