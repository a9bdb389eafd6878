//! Submissions as bytes. A node validates a submission once, and then keeps, forwards and stores the bytes that
//! the client sent.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::separated::SEPARATED_TAG;
use super::{SizeClass, get_write_cost};
use crate::codec::{
    DecodeError, ObjectKind, append_value, decode_shared, encode_object_with, encode_value, take_value,
};
use crate::ids::{IntentId, Sequence};
use crate::log::{InsertRef, SeparatedInsertRef};
use crate::model::{Intent, Submission};
use crate::time::Instant;

const ARENA_BYTES: usize = 16 << 10;
const NO_TIMEOUT_MS: u32 = u32::MAX;

/// Variant indexes of [`crate::model::Operation`].
const INSERT_TAG: u32 = 1;
const ABORT_TAG: u32 = 4;
const RESOLVE_KEY_TAG: u32 = 5;
const RETIRE_WRITERS_TAG: u32 = 11;
const CREATE_PINNED_INDEX_TAG: u32 = 12;

/// The encoding of a [`Submission`], with the fields that route it. A clone shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedSubmission {
    bytes: Bytes,
    id: IntentId,
    operation_tag: u32,
    /// From the arrival of this attempt until nobody waits for it. It is not stored in the inbox.
    timeout_ms: u32,
}

/// The `timeout_ms` of an attempt that is sent at `now`. It ends no earlier than `deadline`.
pub fn get_timeout_ms(now: Instant, deadline: Instant) -> u32 {
    u32::try_from(deadline.0.saturating_sub(now.0).div_ceil(1000)).unwrap_or(NO_TIMEOUT_MS)
}

impl EncodedSubmission {
    /// Decodes `bytes` only up to the variant of the intent's operation.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        let (id, operation_tag) = decode_header(&bytes)?;
        Ok(Self { bytes, id, operation_tag, timeout_ms: NO_TIMEOUT_MS })
    }

    /// As [`Self::from_bytes`], with a copy of `source`. Short inserts share the buffers of `arena`, which saves two
    /// allocations for each. Any other submission may wait for seconds, and must keep no other bytes allocated.
    pub fn copy_from_slice(source: &[u8], arena: &mut BytesMut) -> Result<Self, DecodeError> {
        let (id, operation_tag) = decode_header(source)?;
        if operation_tag != INSERT_TAG || source.len() > ARENA_BYTES / 8 {
            return Ok(Self { bytes: Bytes::copy_from_slice(source), id, operation_tag, timeout_ms: NO_TIMEOUT_MS });
        }
        if arena.capacity() < source.len() {
            *arena = BytesMut::with_capacity(ARENA_BYTES);
        }
        arena.extend_from_slice(source);
        Ok(Self { bytes: arena.split().freeze(), id, operation_tag, timeout_ms: NO_TIMEOUT_MS })
    }

    /// Stops keeping the buffer of an arena allocated.
    pub fn detach_from_arena(&mut self) {
        if self.is_insert() && self.bytes.len() <= ARENA_BYTES / 8 {
            self.bytes = Bytes::copy_from_slice(&self.bytes);
        }
    }

    pub fn get_id(&self) -> IntentId {
        self.id
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_cost(&self) -> usize {
        get_write_cost(self.bytes.len())
    }

    pub fn get_size_class(&self) -> SizeClass {
        SizeClass::from_cost(self.get_cost())
    }

    /// `u32::MAX` is no timeout.
    pub fn with_timeout_ms(self, timeout_ms: u32) -> Self {
        Self { timeout_ms, ..self }
    }

    /// The end of the timeout of an attempt that arrived at `received_at`.
    pub fn get_deadline(&self, received_at: Instant) -> Instant {
        match self.timeout_ms {
            NO_TIMEOUT_MS => Instant::NEVER,
            timeout_ms => received_at + Duration::from_millis(timeout_ms.into()),
        }
    }

    pub fn get_timeout_ms(&self) -> u32 {
        self.timeout_ms
    }

    /// Whether inserts of the direct path are attached to the intent.
    pub fn has_unfolded(&self) -> bool {
        // The encoding starts with their count.
        self.bytes[0] != 0
    }

    pub fn is_insert(&self) -> bool {
        self.operation_tag == INSERT_TAG
    }

    /// `None` unless this is a lone insert without a table id.
    #[inline]
    pub fn borrow_insert(&self) -> Option<InsertRef<'_>> {
        self.is_insert().then(|| InsertRef::decode(self.as_bytes()))?
    }

    /// `None` unless this is a lone insert without a table id, whose value is in a segment.
    #[inline]
    pub fn borrow_separated_insert(&self) -> Option<SeparatedInsertRef<'_>> {
        self.is_separated().then(|| SeparatedInsertRef::decode(self.as_bytes(), INSERT_TAG))?
    }

    /// Whether its values are in a segment. Only [`Self::decode_forwarded`] decodes it then.
    pub fn is_separated(&self) -> bool {
        self.operation_tag == SEPARATED_TAG
    }

    /// Whether its header shows that it can wait: it is an insert, or has already waited for a segment.
    /// Only decoding tells whether any other [is urgent](crate::model::Operation::is_urgent).
    pub fn has_bulk_header(&self) -> bool {
        self.is_insert() || self.is_separated()
    }

    pub fn is_retirement(&self) -> bool {
        self.operation_tag == RETIRE_WRITERS_TAG
    }

    pub fn is_pinned_index(&self) -> bool {
        self.operation_tag == CREATE_PINNED_INDEX_TAG
    }

    pub fn is_key_resolve(&self) -> bool {
        self.operation_tag == RESOLVE_KEY_TAG
    }

    pub fn is_abort(&self) -> bool {
        self.operation_tag == ABORT_TAG
    }

    /// The result's keys and values are slices of the encoding, and keep its whole buffer allocated.
    /// It fails only for bytes that no node has validated.
    pub fn decode(&self) -> Result<Submission, DecodeError> {
        let mut submission: Submission = decode_shared(&self.bytes)?;
        submission.intent.operation.decode_pinned_name();
        Ok(submission)
    }
}

/// The id of an encoded submission's intent, and the variant index of its operation.
fn decode_header(bytes: &[u8]) -> Result<(IntentId, u32), DecodeError> {
    let ((_unfolded, id, _settled_below, operation_tag), _) =
        take_value::<(Vec<Intent>, IntentId, Sequence, u32)>(bytes)?;
    Ok((id, operation_tag))
}

impl From<&Submission> for EncodedSubmission {
    fn from(submission: &Submission) -> Self {
        Self::from_bytes(encode_value(submission).into()).expect("an encoded submission has a header")
    }
}

impl Serialize for EncodedSubmission {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.timeout_ms, &self.bytes).serialize(serializer)
    }
}

impl<'a> Deserialize<'a> for EncodedSubmission {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        let (timeout_ms, bytes) = Deserialize::deserialize(deserializer)?;
        Ok(Self::from_bytes(bytes).map_err(de::Error::custom)?.with_timeout_ms(timeout_ms))
    }
}

/// The submissions of one forwarded message or inbox object. It dereferences to a slice of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<EncodedSubmission>")]
pub struct SubmissionGroup {
    submissions: Vec<EncodedSubmission>,
    #[serde(skip)]
    byte_count: usize,
}

impl SubmissionGroup {
    pub fn push(&mut self, submission: EncodedSubmission) {
        self.byte_count += submission.get_byte_count();
        self.submissions.push(submission);
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Ends the timeout of each submission that `is_selected` accepts. Returns their number.
    pub fn expire_submissions(&mut self, is_selected: impl Fn(&EncodedSubmission) -> bool) -> usize {
        let selected = self.submissions.iter_mut().filter(|submission| is_selected(submission));
        selected.map(|submission| submission.timeout_ms = 0).count()
    }

    /// An inbox object whose body is a `Vec<Submission>`.
    pub fn encode_inbox_object(&self) -> Bytes {
        encode_object_with(ObjectKind::Inbox, |buffer| {
            let mut buffer = append_value(&self.len(), buffer);
            self.iter().for_each(|submission| buffer.extend_from_slice(&submission.bytes));
            buffer
        })
    }
}

impl From<Vec<EncodedSubmission>> for SubmissionGroup {
    fn from(submissions: Vec<EncodedSubmission>) -> Self {
        Self { byte_count: submissions.iter().map(EncodedSubmission::get_byte_count).sum(), submissions }
    }
}

impl FromIterator<EncodedSubmission> for SubmissionGroup {
    fn from_iter<I: IntoIterator<Item = EncodedSubmission>>(submissions: I) -> Self {
        Vec::from_iter(submissions).into()
    }
}

impl IntoIterator for SubmissionGroup {
    type Item = EncodedSubmission;
    type IntoIter = std::vec::IntoIter<EncodedSubmission>;

    fn into_iter(self) -> Self::IntoIter {
        self.submissions.into_iter()
    }
}

impl std::ops::Deref for SubmissionGroup {
    type Target = [EncodedSubmission];

    fn deref(&self) -> &[EncodedSubmission] {
        &self.submissions
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_object, decode_value};
    use crate::ids::WriterId;
    use crate::model::{Insert, Operation, Route, Transaction};
    use crate::wire::{ClientRequest, RequestFrame, decode_request_frame};

    fn create_submissions() -> Vec<Submission> {
        let insert = Operation::Insert(Insert {
            table: "orders".into(),
            table_id: None,
            key: 1.into(),
            value: vec![7; 300].into(),
        });
        let create_intent = |sequence, operation| Intent {
            id: IntentId { writer_id: WriterId(9), sequence: Sequence(sequence) },
            settled_below: Sequence(1),
            operation,
        };
        vec![
            Submission { unfolded: Vec::new(), intent: create_intent(1, insert.clone()) },
            Submission { unfolded: Vec::new(), intent: create_intent(2, Operation::Abort) },
            Submission {
                unfolded: vec![create_intent(1, insert)],
                intent: create_intent(300, Operation::Transaction(Transaction::default())),
            },
        ]
    }

    #[test]
    fn header_has_the_id_and_kind_of_the_last_intent() {
        let headers = create_submissions().into_iter().map(|submission| {
            let encoded = EncodedSubmission::from(&submission);
            (encoded.get_id().sequence.0, encoded.is_insert(), encoded.is_abort())
        });
        assert_eq!(Vec::from_iter(headers), [(1, true, false), (2, false, true), (300, false, false)]);
    }

    #[test]
    fn group_survives_a_message_and_an_inbox_object() {
        let submissions = create_submissions();
        let encode_submission = |submission| EncodedSubmission::from(submission).with_timeout_ms(300);
        let group: SubmissionGroup = submissions.iter().map(encode_submission).collect();
        assert_eq!(decode_value::<SubmissionGroup>(&encode_value(&group)).unwrap(), group);
        assert_eq!(decode_object(ObjectKind::Inbox, &group.encode_inbox_object()), Ok(submissions));
    }

    #[test]
    fn request_frame_has_the_encoding_of_its_submission() {
        let mut arena = BytesMut::new();
        for (submission, route) in create_submissions().into_iter().zip([Route::Auto, Route::Direct, Route::Log]) {
            let (encoded, submission) = (EncodedSubmission::from(&submission), std::sync::Arc::new(submission));
            for (request, submission, accepts_credit) in [
                (ClientRequest::Submit { submission: submission.clone(), route }, encoded.clone(), false),
                (
                    ClientRequest::SubmitWithTimeout { timeout_ms: 300, route, submission },
                    encoded.with_timeout_ms(300),
                    true,
                ),
            ] {
                let (body, expected) = (
                    encode_value(&request),
                    RequestFrame::Submit { submission, route, accepts_credit, is_never_stored: false },
                );
                assert_eq!(decode_request_frame(&body, &mut arena), Ok(expected));
                assert!((0..20).all(|length| decode_request_frame(&body[..length], &mut arena).is_err()));
            }
        }
        let ping = decode_request_frame(&encode_value(&ClientRequest::Ping), &mut arena);
        assert_eq!(ping, Ok(RequestFrame::Other(ClientRequest::Ping)));
    }

    #[test]
    fn only_inserts_keep_an_arena_allocated_and_only_until_they_are_detached() {
        let mut arena = BytesMut::new();
        let mut copy_submission =
            |submission| EncodedSubmission::copy_from_slice(&encode_value(submission), &mut arena).unwrap();
        let submissions = create_submissions();
        let mut copies: Vec<_> = submissions.iter().map(&mut copy_submission).collect();
        assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.as_bytes().is_unique())), [false, true, true]);
        copies[0].detach_from_arena();
        assert!(copies[0].as_bytes().is_unique());
        assert_eq!(copies[0].decode().unwrap(), submissions[0]);
    }

    #[test]
    fn decoded_key_and_value_are_slices_of_the_encoding() {
        let encoded = EncodedSubmission::from(&create_submissions()[0]);
        let Operation::Insert(insert) = encoded.decode().unwrap().intent.operation else { panic!("no insert") };
        for bytes in [insert.key.as_bytes(), insert.value.as_bytes()] {
            assert!(encoded.as_bytes().as_ptr_range().contains(&bytes.as_ptr()));
        }
    }
}
