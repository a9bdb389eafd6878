//! Messages travel in parts and take turns of one part, so a large one does not delay the others by its size.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_cluster::wire::requests::{MAX_PEER_MESSAGE_BYTES, PeerError};
use slotdb_format::codec::{DecodeError, append_value, get_encoded_size};
use slotdb_format::collections::HashMap;
use slotdb_net::{FrameWriter, NetError};

use super::{MAX_OUTSTANDING_BYTES, MAX_OUTSTANDING_REQUESTS};
use crate::connections::link_frames::PART_BYTES;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RequestFrame {
    /// The next bytes of a request or of its response, which has `remaining_bytes` more.
    Part { request_id: u64, remaining_bytes: usize, bytes: Bytes },
    /// The sender sends no further part with this id, and needs no response.
    Cancel { request_id: u64 },
}

pub(super) fn encode_message(message: &impl Serialize) -> Result<Bytes, PeerError> {
    match get_encoded_size(message) {
        size_bytes if size_bytes > MAX_PEER_MESSAGE_BYTES => Err(PeerError::TooLarge),
        size_bytes => Ok(append_value(message, Vec::with_capacity(size_bytes)).into()),
    }
}

pub(super) struct MessageSender {
    writer: FrameWriter,
    /// The rest of each unsent message, in turn.
    messages: VecDeque<(u64, Bytes)>,
    unsent_bytes: usize,
    is_flushed: bool,
}

impl MessageSender {
    pub fn new(writer: FrameWriter) -> Self {
        Self { writer, messages: VecDeque::new(), unsent_bytes: 0, is_flushed: false }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn has_output(&self) -> bool {
        !self.is_flushed || !self.messages.is_empty()
    }

    /// Whether the other node has stopped reading for so long that even empty messages exceed a limit.
    pub fn is_overflowing(&self) -> bool {
        self.messages.len() > 2 * MAX_OUTSTANDING_REQUESTS || self.writer.get_queued_bytes() > 4 * PART_BYTES
    }

    pub fn add_message(&mut self, request_id: u64, bytes: Bytes) {
        self.unsent_bytes += bytes.len();
        self.messages.push_back((request_id, bytes));
    }

    /// The message takes the next turn.
    pub fn add_urgent_message(&mut self, request_id: u64, bytes: Bytes) {
        self.add_message(request_id, bytes);
        self.messages.rotate_right(1);
    }

    /// Discards the rest of the message.
    pub fn remove_message(&mut self, request_id: u64) {
        let index = self.messages.iter().position(|(id, _)| *id == request_id);
        let removed = index.and_then(|index| self.messages.remove(index));
        self.unsent_bytes -= removed.map_or(0, |(_, bytes)| bytes.len());
    }

    pub fn queue_cancel(&mut self, request_id: u64) -> Result<(), NetError> {
        self.is_flushed = false;
        self.writer.queue_message(&RequestFrame::Cancel { request_id })
    }

    /// Sends about one part's worth of bytes. It is cancel-safe.
    pub async fn send_parts(&mut self) -> Result<(), NetError> {
        self.is_flushed = false;
        while self.writer.get_queued_bytes() < PART_BYTES
            && let Some((request_id, mut rest)) = self.messages.pop_front()
        {
            let part = rest.split_to(rest.len().min(PART_BYTES));
            self.unsent_bytes -= part.len();
            let frame = RequestFrame::Part { request_id, remaining_bytes: rest.len(), bytes: Bytes::new() };
            self.writer.queue_message_with_trailing_bytes(&frame, part)?;
            self.messages.extend((!rest.is_empty()).then_some((request_id, rest)));
        }
        self.writer.flush().await?;
        self.is_flushed = true;
        Ok(())
    }
}

/// The messages that have begun to arrive.
#[derive(Default)]
pub(super) struct MessageJoiner {
    buffers: HashMap<u64, Vec<u8>>,
    buffered_bytes: usize,
}

impl MessageJoiner {
    /// Returns the message that the part completes. Fails if the sender has exceeded a limit of the connection.
    pub fn add_part(
        &mut self,
        request_id: u64,
        remaining_bytes: usize,
        part: Bytes,
    ) -> Result<Option<Bytes>, NetError> {
        let mut buffer = self.remove_message(request_id);
        if buffer.is_empty() && remaining_bytes == 0 {
            return Ok(Some(part));
        }
        let total_bytes = remaining_bytes.saturating_add(buffer.len() + part.len());
        if total_bytes > MAX_PEER_MESSAGE_BYTES
            || self.buffered_bytes > MAX_OUTSTANDING_BYTES + MAX_PEER_MESSAGE_BYTES
            || self.buffers.len() > MAX_OUTSTANDING_REQUESTS
        {
            let text = format!("request {request_id} of {total_bytes} bytes exceeds a limit of its connection");
            return Err(DecodeError::Malformed(text).into());
        }
        buffer.reserve_exact(total_bytes - buffer.len());
        buffer.extend_from_slice(&part);
        if remaining_bytes == 0 {
            return Ok(Some(buffer.into()));
        }
        self.buffered_bytes += buffer.len();
        self.buffers.insert(request_id, buffer);
        Ok(None)
    }

    pub fn remove_message(&mut self, request_id: u64) -> Vec<u8> {
        let buffer = self.buffers.remove(&request_id).unwrap_or_default();
        self.buffered_bytes -= buffer.len();
        buffer
    }
}
