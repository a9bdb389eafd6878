//! Buffered frame input and output. Every `async` method is cancel-safe.
//!
//! The read buffer grows with the bytes that have arrived, not with the announced length, and both
//! buffers shrink after a large frame.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_format::codec::{DecodeError, append_value, decode_value};
use slotdb_format::limits::MAX_FRAME_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::NetError;
use crate::spare_buffers::{acquire_spare_buffer, release_spare_buffer};

const LENGTH_BYTES: usize = size_of::<u32>();
const MIN_READ_BYTES: usize = 4 << 10;
/// An empty buffer with a larger capacity is released.
const RETAINED_CAPACITY_BYTES: usize = 512 << 10;
/// A connection keeps the small buffer of shorter frames.
const MIN_SPARE_FRAME_BYTES: usize = 1 << 10;
/// Shorter trailing bytes are copied, which costs less than the system call that sharing them adds.
const MIN_SHARED_BYTES: usize = 64 << 10;

pub struct FrameReader {
    source: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: Vec<u8>,
    /// The start of the first frame in `buffer` that is not decoded yet.
    offset: usize,
    limit_bytes: usize,
    /// With TLS, set by each read of the socket under `source`.
    has_new_ciphertext: Option<Arc<AtomicBool>>,
    /// The last bytes that arrived did not complete a TLS record.
    has_partial_record: bool,
}

impl FrameReader {
    pub(crate) fn new(source: impl AsyncRead + Send + Sync + Unpin + 'static) -> Self {
        Self {
            source: Box::new(source),
            buffer: Vec::new(),
            offset: 0,
            limit_bytes: MAX_FRAME_BYTES,
            has_new_ciphertext: None,
            has_partial_record: false,
        }
    }

    pub(crate) fn with_ciphertext_flag(self, has_new_ciphertext: Arc<AtomicBool>) -> Self {
        Self { has_new_ciphertext: Some(has_new_ciphertext), ..self }
    }

    /// Sets the largest frame that is accepted. The default is [`MAX_FRAME_BYTES`].
    pub fn set_frame_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes;
    }

    /// Returns the next message, or [`NetError::Closed`] at the end of the stream.
    pub async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        loop {
            match self.decode_buffered()? {
                Some(message) => return Ok(message),
                None => self.fill_buffer().await?,
            }
        }
    }

    /// Consumes the next frame only if its body is `expected_body`, and returns whether it is.
    pub async fn skip_frame_if_equal(&mut self, expected_body: &[u8]) -> Result<bool, NetError> {
        let expected = [&(expected_body.len() as u32).to_le_bytes(), expected_body].concat();
        while self.get_buffered_bytes() < expected.len() && expected.starts_with(&self.buffer[self.offset..]) {
            self.fill_buffer().await?;
        }
        let is_equal = self.buffer[self.offset..].starts_with(&expected);
        self.offset += if is_equal { expected.len() } else { 0 };
        Ok(is_equal)
    }

    /// Returns the next message if all of it has arrived. Performs no I/O.
    pub fn decode_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, NetError> {
        self.decode_buffered_with(decode_value)
    }

    /// As [`Self::decode_buffered`], with a decoder of the frame's body.
    pub fn decode_buffered_with<T>(
        &mut self,
        decode_body: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, NetError> {
        let Some((length, rest)) = self.buffer[self.offset..].split_first_chunk() else { return Ok(None) };
        let size_bytes = u32::from_le_bytes(*length) as usize;
        if size_bytes > self.limit_bytes {
            return Err(NetError::FrameTooLarge { size_bytes, limit_bytes: self.limit_bytes });
        }
        let Some(body) = rest.get(..size_bytes) else { return Ok(None) };
        let message = decode_body(body)?;
        self.offset += LENGTH_BYTES + size_bytes;
        Ok(Some(message))
    }

    /// Bytes that have arrived and are not decoded yet.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.len() - self.offset
    }

    /// Whether a frame has begun to arrive. Call it only after [`Self::decode_buffered`] returned `None`.
    pub fn has_partial_frame(&self) -> bool {
        self.get_buffered_bytes() > 0 || self.has_partial_record
    }

    /// Waits for more bytes. Call it only after [`Self::decode_buffered`] returned `None`.
    /// A part of a TLS record counts, although it buffers nothing: a slow link needs a long time for a whole record.
    pub async fn fill_buffer(&mut self) -> Result<(), NetError> {
        std::future::poll_fn(|context| self.poll_fill_buffer(context)).await
    }

    pub fn poll_fill_buffer(&mut self, context: &mut Context<'_>) -> Poll<Result<(), NetError>> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        release_if_oversized(&mut self.buffer);
        acquire_spare_buffer(&mut self.buffer);
        self.buffer.reserve(MIN_READ_BYTES);
        let poll = pin!(self.source.read_buf(&mut self.buffer)).poll(context);
        release_spare_buffer(&mut self.buffer);
        if self.has_new_ciphertext.as_ref().is_some_and(|flag| flag.swap(false, Ordering::Relaxed)) && poll.is_pending()
        {
            self.has_partial_record = true;
            return Poll::Ready(Ok(()));
        }
        let result = ready!(poll);
        self.has_partial_record = false;
        if !self.buffer.is_empty()
            && self.buffer.len() == self.buffer.capacity()
            && self.buffer.len() < RETAINED_CAPACITY_BYTES / 4
        {
            // The read was limited by the buffer, so the next one gets a larger buffer.
            self.buffer.reserve(self.buffer.len());
        }
        Poll::Ready(match result {
            Ok(0) => Err(NetError::Closed),
            Ok(_) => Ok(()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(NetError::Closed),
            Err(error) => Err(error.into()),
        })
    }
}

/// Collects frames, so that all that are queued before a flush share one system call.
/// The caller bounds the queue with [`FrameWriter::get_queued_bytes`].
pub struct FrameWriter {
    sink: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    /// Sent before `buffer`, and their total size.
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    buffer: Vec<u8>,
    /// The first byte of `buffer` that `sink` has not accepted.
    offset: usize,
}

impl FrameWriter {
    pub(crate) fn new(sink: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self { sink: Box::new(sink), chunks: VecDeque::new(), chunk_bytes: 0, buffer: Vec::new(), offset: 0 }
    }

    /// Queues `message` and flushes. If cancelled, the message stays queued.
    pub async fn send_message<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        self.queue_message(message)?;
        self.flush().await
    }

    /// Queues nothing if the frame would exceed [`MAX_FRAME_BYTES`].
    pub fn queue_message<T: Serialize>(&mut self, message: &T) -> Result<(), NetError> {
        append_frame(message, &mut self.buffer)
    }

    /// Queues `message`, whose encoding ends with an empty byte string, as if that held `trailing_bytes`.
    /// Large ones are sent from their own buffer.
    pub fn queue_message_with_trailing_bytes<T: Serialize>(
        &mut self,
        message: &T,
        trailing_bytes: Bytes,
    ) -> Result<(), NetError> {
        let mut head = append_value(message, Vec::new());
        assert_eq!(head.pop(), Some(0), "the message ends with an empty byte string");
        let head = append_value(&trailing_bytes.len(), head);
        let size_bytes = head.len() + trailing_bytes.len();
        if size_bytes > MAX_FRAME_BYTES {
            return Err(NetError::FrameTooLarge { size_bytes, limit_bytes: MAX_FRAME_BYTES });
        }
        self.queue_frames(&(size_bytes as u32).to_le_bytes());
        self.queue_frames(&head);
        if trailing_bytes.len() < MIN_SHARED_BYTES {
            self.queue_frames(&trailing_bytes);
        } else {
            let preceding = Bytes::from(std::mem::take(&mut self.buffer)).split_off(std::mem::take(&mut self.offset));
            self.chunk_bytes += preceding.len() + trailing_bytes.len();
            self.chunks.extend([preceding, trailing_bytes]);
        }
        Ok(())
    }

    /// Until the next complete flush, frames go into a buffer that the thread's connections share, if none is queued.
    pub fn borrow_shared_buffer(&mut self) {
        acquire_spare_buffer(&mut self.buffer);
    }

    /// Queues the output of [`append_frame`].
    pub fn queue_frames(&mut self, frames: &[u8]) {
        self.buffer.extend_from_slice(frames);
    }

    /// Queues an encoded message of at most [`MAX_FRAME_BYTES`].
    pub fn queue_frame_body(&mut self, body: &[u8]) {
        assert!(body.len() <= MAX_FRAME_BYTES, "a frame body of {} bytes exceeds the limit", body.len());
        if body.len() >= MIN_SPARE_FRAME_BYTES {
            acquire_spare_buffer(&mut self.buffer);
        }
        self.queue_frames(&(body.len() as u32).to_le_bytes());
        self.queue_frames(body);
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.chunk_bytes + self.buffer.len() - self.offset
    }

    pub async fn flush(&mut self) -> Result<(), NetError> {
        std::future::poll_fn(|context| self.poll_flush(context)).await
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), NetError>> {
        while let Some(chunk) = self.chunks.front_mut() {
            match ready!(Pin::new(&mut self.sink).poll_write(context, chunk))? {
                0 => return Poll::Ready(Err(NetError::Closed)),
                written_bytes => {
                    chunk.advance(written_bytes);
                    self.chunk_bytes -= written_bytes;
                }
            }
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
        }
        if self.offset > self.buffer.len() / 2 {
            self.buffer.drain(..std::mem::take(&mut self.offset));
        }
        while self.offset < self.buffer.len() {
            match ready!(Pin::new(&mut self.sink).poll_write(context, &self.buffer[self.offset..]))? {
                0 => return Poll::Ready(Err(NetError::Closed)),
                written_bytes => self.offset += written_bytes,
            }
        }
        self.buffer.clear();
        self.offset = 0;
        release_spare_buffer(&mut self.buffer);
        release_if_oversized(&mut self.buffer);
        Pin::new(&mut self.sink).poll_flush(context).map_err(NetError::from)
    }

    /// Flushes, then closes the sending direction.
    pub async fn shutdown(&mut self) -> Result<(), NetError> {
        self.flush().await?;
        Ok(self.sink.shutdown().await?)
    }
}

/// Appends `message` to `buffer` as one frame, or nothing if it would exceed [`MAX_FRAME_BYTES`].
pub fn append_frame<T: Serialize>(message: &T, buffer: &mut Vec<u8>) -> Result<(), NetError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; LENGTH_BYTES]);
    *buffer = append_value(message, std::mem::take(buffer));
    let size_bytes = buffer.len() - start - LENGTH_BYTES;
    if size_bytes > MAX_FRAME_BYTES {
        buffer.truncate(start);
        return Err(NetError::FrameTooLarge { size_bytes, limit_bytes: MAX_FRAME_BYTES });
    }
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&(size_bytes as u32).to_le_bytes());
    Ok(())
}

fn release_if_oversized(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() > RETAINED_CAPACITY_BYTES {
        *buffer = Vec::new();
    }
}
