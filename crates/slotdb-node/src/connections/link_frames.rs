//! The frames of a link between two nodes. A group with a large submission travels in parts, between the link's other
//! messages, so it delays them by one part and not by its own size. Later messages overtake it, which its
//! receiver cannot tell from a loss and a resend.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_cluster::wire::PeerMessage;
use slotdb_format::codec::DecodeError;
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::store::InboxName;
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};

/// 2.6 ms on a link of 200 Mbit/s.
pub(super) const PART_BYTES: usize = 64 << 10;
/// Past this size, further groups are dropped. Their node sends them again.
const MAX_UNSENT_BYTES: usize = 8 * MAX_FRAME_BYTES;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum LinkFrame {
    Message(PeerMessage),
    /// The next bytes of a submission of `total_bytes`.
    SubmissionPart {
        total_bytes: usize,
        bytes: Bytes,
    },
    /// The submissions since the previous such frame are one `PeerMessage::Forward`.
    GroupEnd {
        inbox_name: Option<InboxName>,
    },
}

#[derive(Default)]
pub(super) struct FrameSplitter {
    parts: VecDeque<LinkFrame>,
    unsent_bytes: usize,
}

impl FrameSplitter {
    /// Returns the frame of `message`, unless `take_part` will return it in parts.
    pub fn add_message(&mut self, message: PeerMessage) -> Option<LinkFrame> {
        match message {
            PeerMessage::Forward { submissions, inbox_name } if submissions.iter().any(EncodedSubmission::is_large) => {
                if self.unsent_bytes + submissions.get_byte_count() <= MAX_UNSENT_BYTES {
                    self.unsent_bytes += submissions.get_byte_count();
                    for bytes in submissions.iter().map(EncodedSubmission::as_bytes) {
                        let parts = bytes.chunks(PART_BYTES).map(|part| bytes.slice_ref(part));
                        let total_bytes = bytes.len();
                        self.parts.extend(parts.map(|bytes| LinkFrame::SubmissionPart { total_bytes, bytes }));
                    }
                    self.parts.push_back(LinkFrame::GroupEnd { inbox_name });
                }
                None
            }
            message => Some(LinkFrame::Message(message)),
        }
    }

    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    pub fn take_part(&mut self) -> Option<LinkFrame> {
        let frame = self.parts.pop_front()?;
        if let LinkFrame::SubmissionPart { bytes, .. } = &frame {
            self.unsent_bytes -= bytes.len();
        }
        Some(frame)
    }
}

#[derive(Default)]
pub(super) struct FrameJoiner {
    group: SubmissionGroup,
    submission_bytes: Vec<u8>,
}

impl FrameJoiner {
    /// Returns the message that `frame`, of `frame_bytes`, completes, and the message's size.
    pub fn add_frame(
        &mut self,
        frame: LinkFrame,
        frame_bytes: usize,
    ) -> Result<Option<(PeerMessage, usize)>, DecodeError> {
        match frame {
            LinkFrame::Message(message) => Ok(Some((message, frame_bytes))),
            LinkFrame::SubmissionPart { total_bytes, bytes } => {
                let is_too_large = total_bytes > MAX_FRAME_BYTES.saturating_sub(self.group.get_byte_count());
                if is_too_large || self.submission_bytes.len() + bytes.len() > total_bytes {
                    return Err(DecodeError::Malformed(format!(
                        "a part exceeds its group or total_bytes {total_bytes}"
                    )));
                }
                self.submission_bytes.reserve_exact(total_bytes - self.submission_bytes.len());
                self.submission_bytes.extend_from_slice(&bytes);
                if self.submission_bytes.len() == total_bytes {
                    self.group.push(EncodedSubmission::from_bytes(std::mem::take(&mut self.submission_bytes).into())?);
                }
                Ok(None)
            }
            LinkFrame::GroupEnd { inbox_name } => {
                let (byte_count, submissions) = (self.group.get_byte_count(), std::mem::take(&mut self.group));
                Ok(Some((PeerMessage::Forward { submissions, inbox_name }, byte_count)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::codec::get_encoded_size;
    use slotdb_format::ids::{IntentId, NodeId, Sequence, WriterId};
    use slotdb_format::model::{Insert, Intent, Operation, Submission};

    use super::*;

    fn create_forward(value_sizes: &[usize], inbox_name: Option<InboxName>) -> PeerMessage {
        let create_submission = |&size_bytes: &usize| {
            let id = IntentId { writer_id: WriterId(1), sequence: Sequence(size_bytes as u64) };
            let insert = Insert::new("orders", 1, vec![7; size_bytes]);
            let intent = Intent { id, settled_below: Sequence(0), operation: Operation::Insert(insert) };
            EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })
        };
        PeerMessage::Forward { submissions: value_sizes.iter().map(create_submission).collect(), inbox_name }
    }

    #[test]
    fn small_messages_pass_between_the_parts_of_large_ones() {
        let inbox_name = Some(InboxName { node_id: NodeId(1), number: 2 });
        let large = [create_forward(&[10, 1 << 20, 20], inbox_name), create_forward(&[PART_BYTES], None)];
        let small = create_forward(&[300, 400], None);
        let (mut splitter, mut joiner, mut received) = (FrameSplitter::default(), FrameJoiner::default(), Vec::new());
        large.iter().for_each(|message| assert_eq!(splitter.add_message(message.clone()), None));
        while let Some(part) = splitter.take_part() {
            assert!(get_encoded_size(&part) < PART_BYTES + 32);
            received.extend(joiner.add_frame(part, 0).unwrap().map(|(message, _)| message));
            let frame = splitter.add_message(small.clone()).unwrap();
            assert_eq!(joiner.add_frame(frame, 9), Ok(Some((small.clone(), 9))));
        }
        assert_eq!(received, large);
        assert_eq!(splitter.unsent_bytes, 0);
    }

    #[test]
    fn part_beyond_its_announced_size_or_the_frame_limit_is_malformed() {
        for total_bytes in [3, MAX_FRAME_BYTES + 1, usize::MAX] {
            let part = LinkFrame::SubmissionPart { total_bytes, bytes: vec![0; 4].into() };
            assert!(FrameJoiner::default().add_frame(part, 0).is_err(), "total_bytes is {total_bytes}");
        }
    }
}
