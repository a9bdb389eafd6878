//! The frames of a link between two nodes.
//!
//! Submissions above the base size class travel in parts, between the link's other messages, so they delay those by one
//! part and not by their own size. The size classes take turns of one part, and the writers of a class take turns of one
//! submission. Later messages overtake them, which the receiver cannot tell from a loss and a resend.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_cluster::wire::PeerMessage;
use slotdb_format::codec::DecodeError;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::WriterId;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::store::InboxName;
use slotdb_format::wire::{EncodedSubmission, SizeClass, SubmissionGroup};

/// 2.6 ms on a link of 200 Mbit/s.
pub(super) const PART_BYTES: usize = 64 << 10;
/// Past this size the link closes, and its node sends everything again on the next one.
const MAX_UNSENT_BYTES: usize = 8 * MAX_FRAME_BYTES;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum LinkFrame {
    Message(PeerMessage),
    /// The next bytes of a submission of `total_bytes`.
    SubmissionPart {
        class_index: usize,
        total_bytes: usize,
        timeout_ms: u32,
        bytes: Bytes,
    },
    /// The submissions of `class_index` since its previous such frame are one `PeerMessage::Forward`.
    GroupEnd {
        class_index: usize,
        inbox_name: Option<InboxName>,
    },
    /// Only as the first frame, from peer protocol 5. The connection is no link; see [`super::requests`].
    OpenRequests,
}

/// One submission, or those of an inbox object.
struct QueuedGroup {
    submissions: SubmissionGroup,
    inbox_name: Option<InboxName>,
    queued_at: Instant,
}

#[derive(Default)]
struct ClassQueue {
    groups: HashMap<WriterId, VecDeque<QueuedGroup>>,
    /// The keys of `groups`, in turn.
    writer_ids: VecDeque<WriterId>,
    /// The rest of the group that is being sent.
    parts: VecDeque<LinkFrame>,
}

#[derive(Default)]
pub(super) struct FrameSplitter {
    classes: [ClassQueue; SizeClass::COUNT],
    /// The classes that have groups or parts, in turn, and what the first has sent in its turn.
    class_indexes: VecDeque<usize>,
    turn_bytes: usize,
    unsent_bytes: usize,
}

impl FrameSplitter {
    /// Returns the frame of `message`, without the submissions that `take_part` will return.
    pub fn add_message(&mut self, message: PeerMessage) -> Option<LinkFrame> {
        let is_base_class = |submission: &EncodedSubmission| submission.get_size_class() == SizeClass::BASE;
        match message {
            PeerMessage::Forward { submissions, inbox_name } if !submissions.iter().all(is_base_class) => {
                if inbox_name.is_some() {
                    self.add_group(submissions, inbox_name);
                    return None;
                }
                let (small, large): (Vec<_>, Vec<_>) = submissions.into_iter().partition(is_base_class);
                large.into_iter().for_each(|submission| self.add_group(vec![submission].into(), None));
                (!small.is_empty())
                    .then(|| LinkFrame::Message(PeerMessage::Forward { submissions: small.into(), inbox_name }))
            }
            message => Some(LinkFrame::Message(message)),
        }
    }

    pub fn has_parts(&self) -> bool {
        !self.class_indexes.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.unsent_bytes > MAX_UNSENT_BYTES
    }

    pub fn take_part(&mut self) -> Option<LinkFrame> {
        loop {
            let class_index = *self.class_indexes.front()?;
            let class = &mut self.classes[class_index];
            if self.turn_bytes >= PART_BYTES {
                self.class_indexes.rotate_left(1);
                self.turn_bytes = 0;
            } else if let Some(frame) = class.parts.pop_front() {
                if let LinkFrame::SubmissionPart { bytes, .. } = &frame {
                    self.turn_bytes += bytes.len();
                }
                return Some(frame);
            } else if let Some(group) = class.take_group() {
                self.unsent_bytes -= group.submissions.get_byte_count();
                class.parts = group.split_into_parts(class_index);
            } else {
                self.class_indexes.pop_front();
                self.turn_bytes = 0;
            }
        }
    }

    fn add_group(&mut self, submissions: SubmissionGroup, inbox_name: Option<InboxName>) {
        let class_index = SizeClass::from_cost(submissions.get_byte_count()).get_index();
        if !self.class_indexes.contains(&class_index) {
            self.class_indexes.push_back(class_index);
        }
        self.unsent_bytes += submissions.get_byte_count();
        let (class, writer_id) = (&mut self.classes[class_index], submissions[0].get_id().writer_id);
        let groups = class.groups.entry(writer_id).or_default();
        class.writer_ids.extend(groups.is_empty().then_some(writer_id));
        groups.push_back(QueuedGroup { submissions, inbox_name, queued_at: Instant::now() });
    }
}

impl ClassQueue {
    fn take_group(&mut self) -> Option<QueuedGroup> {
        let writer_id = self.writer_ids.pop_front()?;
        let groups = self.groups.get_mut(&writer_id)?;
        let group = groups.pop_front();
        if groups.is_empty() {
            self.groups.remove(&writer_id);
        } else {
            self.writer_ids.push_back(writer_id);
        }
        group
    }
}

impl QueuedGroup {
    /// Empty if it is a submission whose timeout has ended in the queue.
    fn split_into_parts(self, class_index: usize) -> VecDeque<LinkFrame> {
        let waited_ms = u32::try_from(self.queued_at.elapsed().as_millis()).unwrap_or(u32::MAX);
        let mut parts = VecDeque::new();
        for submission in self.submissions.iter() {
            let timeout_ms = submission.get_timeout_ms().saturating_sub(waited_ms);
            if timeout_ms == 0 && self.inbox_name.is_none() {
                return parts;
            }
            let (source, total_bytes) = (submission.as_bytes(), submission.get_byte_count());
            let chunks = source.chunks(PART_BYTES).map(|chunk| source.slice_ref(chunk));
            parts.extend(chunks.map(|bytes| LinkFrame::SubmissionPart { class_index, total_bytes, timeout_ms, bytes }));
        }
        parts.push_back(LinkFrame::GroupEnd { class_index, inbox_name: self.inbox_name });
        parts
    }
}

#[derive(Default)]
struct PartialGroup {
    submissions: SubmissionGroup,
    submission_bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct FrameJoiner([PartialGroup; SizeClass::COUNT]);

impl FrameJoiner {
    /// Returns the message that `frame`, of `frame_bytes`, completes, and the message's size.
    pub fn add_frame(
        &mut self,
        frame: LinkFrame,
        frame_bytes: usize,
    ) -> Result<Option<(PeerMessage, usize)>, DecodeError> {
        match frame {
            LinkFrame::Message(message) => Ok(Some((message, frame_bytes))),
            LinkFrame::SubmissionPart { class_index, total_bytes, timeout_ms, bytes } => {
                let PartialGroup { submissions, submission_bytes } = self.get_group(class_index)?;
                let is_too_large = total_bytes > MAX_FRAME_BYTES.saturating_sub(submissions.get_byte_count());
                if is_too_large || submission_bytes.len() + bytes.len() > total_bytes {
                    return Err(DecodeError::Malformed(format!(
                        "a part exceeds its group or total_bytes {total_bytes}"
                    )));
                }
                submission_bytes.reserve_exact(total_bytes - submission_bytes.len());
                submission_bytes.extend_from_slice(&bytes);
                if submission_bytes.len() == total_bytes {
                    let submission = EncodedSubmission::from_bytes(std::mem::take(submission_bytes).into())?;
                    submissions.push(submission.with_timeout_ms(timeout_ms));
                }
                Ok(None)
            }
            LinkFrame::GroupEnd { class_index, inbox_name } => {
                let submissions = std::mem::take(&mut self.get_group(class_index)?.submissions);
                let byte_count = submissions.get_byte_count();
                Ok(Some((PeerMessage::Forward { submissions, inbox_name }, byte_count)))
            }
            LinkFrame::OpenRequests => Err(DecodeError::Malformed("OpenRequests is not the first frame".to_owned())),
        }
    }

    fn get_group(&mut self, class_index: usize) -> Result<&mut PartialGroup, DecodeError> {
        let create_error = || DecodeError::Malformed(format!("class_index {class_index} is no size class"));
        self.0.get_mut(class_index).ok_or_else(create_error)
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::codec::get_encoded_size;
    use slotdb_format::ids::{IntentId, NodeId, Sequence, WriterId};
    use slotdb_format::model::{Insert, Intent, Operation, Submission};

    use super::*;

    const TIMEOUT_MS: u32 = 3_600_000;

    fn create_submission(writer_id: u128, size_bytes: usize) -> EncodedSubmission {
        let id = IntentId { writer_id: WriterId(writer_id), sequence: Sequence(size_bytes as u64) };
        let insert = Insert::new("orders", 1, vec![7; size_bytes]);
        let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Insert(insert) };
        EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent }).with_timeout_ms(TIMEOUT_MS)
    }

    /// Returns the writer and the value's size of each submission, by message, in the order of arrival.
    fn transfer_groups(groups: Vec<(Vec<EncodedSubmission>, Option<InboxName>)>) -> Vec<Vec<(u128, u64)>> {
        let (mut splitter, mut joiner) = (FrameSplitter::default(), FrameJoiner::default());
        let messages = groups
            .into_iter()
            .map(|(group, inbox_name)| PeerMessage::Forward { submissions: group.into(), inbox_name });
        let mut frames: Vec<_> = messages.filter_map(|message| splitter.add_message(message)).collect();
        frames.extend(std::iter::from_fn(|| splitter.take_part()));
        assert!(frames.iter().all(|frame| get_encoded_size(frame) < PART_BYTES + 32));
        assert_eq!(splitter.unsent_bytes, 0);
        let describe_submission = |submission: &EncodedSubmission| {
            let IntentId { writer_id, sequence } = submission.get_id();
            assert_eq!(submission.as_bytes(), create_submission(writer_id.0, sequence.0 as usize).as_bytes());
            assert!((TIMEOUT_MS / 2..=TIMEOUT_MS).contains(&submission.get_timeout_ms()));
            (writer_id.0, sequence.0)
        };
        let describe_message = |(message, _)| match message {
            PeerMessage::Forward { submissions, .. } => submissions.iter().map(describe_submission).collect(),
            message => panic!("expected submissions, got {message:?}"),
        };
        frames.into_iter().filter_map(|frame| joiner.add_frame(frame, 0).unwrap()).map(describe_message).collect()
    }

    #[test]
    fn smaller_classes_and_other_writers_overtake_large_submissions() {
        let sizes = [(1, 1 << 20), (1, 20_000), (1, 20_001), (2, 20_000), (1, 300), (2, 400)];
        let submissions = sizes.map(|(writer_id, size_bytes)| create_submission(writer_id, size_bytes));
        let expected: [&[_]; 5] =
            [&[(1, 300), (2, 400)], &[(1, 20_000)], &[(2, 20_000)], &[(1, 20_001)], &[(1, 1 << 20)]];
        assert_eq!(transfer_groups(vec![(submissions.into(), None)]), expected);
    }

    #[test]
    fn inbox_object_arrives_whole_and_an_expired_submission_is_not_sent() {
        let object = [10, 1 << 20, 20].map(|size_bytes| create_submission(1, size_bytes));
        let inbox_name = Some(InboxName { node_id: NodeId(1), number: 2 });
        let groups = vec![(vec![create_submission(2, 20_000).with_timeout_ms(0)], None), (object.into(), inbox_name)];
        assert_eq!(transfer_groups(groups), [[(1, 10), (1, 1 << 20), (1, 20)]]);
    }

    #[test]
    fn part_beyond_its_announced_size_the_frame_limit_or_the_classes_is_malformed() {
        for (class_index, total_bytes) in [(0, 3), (0, MAX_FRAME_BYTES + 1), (0, usize::MAX), (SizeClass::COUNT, 5)] {
            let part = LinkFrame::SubmissionPart { class_index, total_bytes, timeout_ms: 1, bytes: vec![0; 4].into() };
            assert!(FrameJoiner::default().add_frame(part, 0).is_err(), "total_bytes is {total_bytes}");
        }
    }
}
