//! The task of one link between two nodes.
//!
//! A link delivers a prefix of its messages in order and then reports `PeerClosed`; it never skips
//! one. A slow receiver stops reading its socket, and its sender closes the link rather than wait.
//! Groups with a large submission are the exception; see [`super::link_frames`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_cluster::wire::{PeerMessage, v4};
use slotdb_cluster::{CloseCause, Input, PeerLink};
use slotdb_format::codec::encode_value;
use slotdb_format::limits::{HANDSHAKE_TIMEOUT, MAX_FRAME_BYTES};
use slotdb_format::wire::MIN_PEER_PROTOCOL_VERSION;
use slotdb_net::{Connection, FrameReader, FrameWriter, NetError};
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use super::STALL_TIMEOUT;
use super::dial::open_connection;
use super::link_frames::{FrameJoiner, FrameSplitter, LinkFrame, PART_BYTES};
use super::requests::serve_requests;
use super::watch::start_watch;
use crate::DescriptorPermit;
use crate::context::Context;
use crate::inputs::Event;
use crate::peer_requests::handle_peer_request;

const MAX_QUEUED_MESSAGES: usize = 65_536;
const MAX_UNSENT_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// Messages are encoded this many at a time, between writes.
const ENCODE_BATCH_MESSAGES: usize = 16;
/// The decoded size of the messages that may wait for the node's thread. A larger message takes the whole quota.
const RECEIVE_QUOTA_BYTES: usize = 16 << 20;
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// How long a link that this node closed waits for the other side to close too.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    OlderRelease(#[from] v4::OlderRelease),
    #[error("the handshake timed out")]
    HandshakeTimeout,
    #[error("the node does not read its messages")]
    SlowReceiver,
    #[error("peer links are blocked")]
    Blocked,
    #[error("the peer token was removed")]
    Revoked,
}

/// Starts connecting and returns the link's send queue.
pub fn connect_peer(context: &Arc<Context>, link: PeerLink, address: String) -> mpsc::Sender<PeerMessage> {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
    let task_context = context.clone();
    spawn_link(context, link, async move {
        let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, open_connection(&task_context, &address, None)).await;
        let connection = handshake.map_err(|_| LinkError::HandshakeTimeout)?.inspect_err(|error| {
            if error.is_connection_limit() {
                tracing::warn!(address, %error, "cannot join another node");
            } else if matches!(error, NetError::Denied(_) | NetError::Tls(_)) && task_context.older_format.lock().is_none() {
                // A leader of an older format denies every attempt, and the node has reported that once.
                tracing::warn!(address, %error, "cannot join another node; compare the releases and security directories");
            }
        })?;
        exchange_messages(&task_context, link, Some(address), connection, receiver).await
    });
    sender
}

/// The first frame shows whether `connection` is a link, or carries requests.
pub async fn accept_peer(
    context: &Arc<Context>,
    mut connection: Connection,
    permit: DescriptorPermit,
    revocation: CancellationToken,
) {
    let request_marker = encode_value(&LinkFrame::OpenRequests);
    let first_frame = connection.reader.skip_frame_if_equal(&request_marker);
    match tokio::time::timeout(STALL_TIMEOUT, first_frame).await {
        Ok(Ok(true)) => accept_requests(context, connection, permit, revocation),
        Ok(Ok(false)) => accept_link(context, connection, permit, revocation),
        // A node that watches this address sends no frame.
        Ok(Err(_)) | Err(_) => {}
    }
}

fn accept_requests(
    context: &Arc<Context>,
    connection: Connection,
    permit: DescriptorPermit,
    revocation: CancellationToken,
) {
    let (task_context, mut are_peers_blocked) = (context.clone(), context.are_peers_blocked.subscribe());
    context.spawn_essential_task(&context.runtimes.commit, "peer requests", async move {
        let _permit = permit;
        tokio::select! {
            biased;
            _ = are_peers_blocked.wait_for(|is_blocked| *is_blocked) => {}
            () = revocation.cancelled() => {}
            Err(error) = serve_requests(connection, |request| handle_peer_request(task_context.clone(), request)) => {
                tracing::debug!(%error, "a request connection closed");
            }
        }
    });
}

fn accept_link(
    context: &Arc<Context>,
    connection: Connection,
    permit: DescriptorPermit,
    revocation: CancellationToken,
) {
    let link = PeerLink::Inbound(context.allocate_connection_id());
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
    context.inputs.push_peer_event(Event::PeerAccepted { link, sender });
    context
        .inputs
        .push_peer_event(Event::Input(Input::PeerAccepted { link, protocol_version: connection.protocol_version }));
    let task_context = context.clone();
    spawn_link(context, link, async move {
        let _permit = permit;
        let exchange = exchange_messages(&task_context, link, None, connection, receiver);
        revocation.run_until_cancelled(exchange).await.unwrap_or(Err(LinkError::Revoked))
    });
}

fn spawn_link(
    context: &Arc<Context>,
    link: PeerLink,
    run_link: impl Future<Output = Result<(), LinkError>> + Send + 'static,
) {
    let task_context = context.clone();
    let task = context.output_tasks.track_future(async move {
        let mut are_peers_blocked = task_context.are_peers_blocked.subscribe();
        let result = tokio::select! {
            biased;
            _ = are_peers_blocked.wait_for(|is_blocked| *is_blocked) => Err(LinkError::Blocked),
            result = run_link => result,
        };
        if let Err(error) = result {
            tracing::debug!(?link, %error, "a peer link closed");
            let cause = match error {
                LinkError::Net(NetError::WrongDatabase(_) | NetError::Sealed(_)) => CloseCause::Refused,
                LinkError::Net(NetError::Denied(_) | NetError::ConnectionLimit(_)) => CloseCause::Denied,
                LinkError::OlderRelease(_) => CloseCause::OlderRelease,
                LinkError::Net(error) if error.is_connection_refused() => CloseCause::Refused,
                _ => CloseCause::Broken,
            };
            task_context.inputs.push_peer_event(Event::Input(Input::PeerClosed { link, cause }));
        }
    });
    context.spawn_essential_task(&context.runtimes.commit, "peer link", task);
}

/// The address of a link's other node, which is watched once the link has ended.
struct PeerAddress<'a> {
    context: &'a Arc<Context>,
    address: Option<String>,
}

impl Drop for PeerAddress<'_> {
    fn drop(&mut self) {
        self.address.take().into_iter().for_each(|address| start_watch(self.context, address));
    }
}

/// Returns `Ok` after this node has closed the link. `address` is `None` for an inbound link, whose pings give it.
async fn exchange_messages(
    context: &Arc<Context>,
    link: PeerLink,
    address: Option<String>,
    Connection { reader, writer, protocol_version }: Connection,
    receiver: mpsc::Receiver<PeerMessage>,
) -> Result<(), LinkError> {
    let is_v4 = protocol_version == MIN_PEER_PROTOCOL_VERSION;
    let mut receiving = std::pin::pin!(receive_messages(PeerAddress { context, address }, link, reader, is_v4));
    let send_result = tokio::select! {
        result = &mut receiving => return result,
        result = send_messages(receiver, writer, is_v4) => result,
    };
    if !matches!(send_result, Err(LinkError::SlowReceiver)) {
        // Closing a socket with unread input resets it, and either side could lose its last messages.
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, receiving).await;
    }
    send_result
}

async fn receive_messages(
    mut peer: PeerAddress<'_>,
    link: PeerLink,
    mut reader: FrameReader,
    is_v4: bool,
) -> Result<(), LinkError> {
    let context = peer.context;
    let quota = Arc::new(Semaphore::new(RECEIVE_QUOTA_BYTES));
    let mut joiner = FrameJoiner::default();
    loop {
        let buffered_bytes = reader.get_buffered_bytes();
        let Some(frame) = reader.decode_buffered()? else {
            reader.fill_buffer().await?;
            continue;
        };
        let frame_bytes = buffered_bytes - reader.get_buffered_bytes();
        context.statistics.peer_received_bytes.fetch_add(frame_bytes as u64, Relaxed);
        let Some((message, message_bytes)) = joiner.add_frame(frame, frame_bytes).map_err(NetError::from)? else {
            continue;
        };
        let message = if is_v4 { v4::decode_message(message)? } else { message };
        if let PeerMessage::Ping { address, .. } = &message {
            peer.address.get_or_insert_with(|| address.clone());
        }
        let size_bytes = MESSAGE_OVERHEAD_BYTES
            + match &message {
                PeerMessage::Committed { batch, .. } | PeerMessage::Uncommitted { batch, .. } => {
                    batch.get_memory_bytes()
                }
                _ => message_bytes,
            };
        let permit = quota.clone().acquire_many_owned(size_bytes.min(RECEIVE_QUOTA_BYTES) as u32).await;
        let quota = permit.expect("the semaphore is never closed");
        // Only a later message or a takeover uses an announced batch. The quota holds many that are this small.
        let needs_wake = !matches!(message, PeerMessage::Uncommitted { .. }) || size_bytes > RECEIVE_QUOTA_BYTES / 128;
        context.inputs.push_peer_message(Event::PeerMessage { link, message, quota }, needs_wake);
    }
}

async fn send_messages(
    mut receiver: mpsc::Receiver<PeerMessage>,
    mut writer: FrameWriter,
    is_v4: bool,
) -> Result<(), LinkError> {
    let mut messages = Vec::new();
    let mut splitter = FrameSplitter::default();
    let mut is_flushed = true;
    loop {
        tokio::select! {
            biased;
            result = writer.flush(), if !is_flushed => {
                result?;
                is_flushed = true;
            }
            message_count = receiver.recv_many(&mut messages, ENCODE_BATCH_MESSAGES) => {
                if message_count == 0 {
                    let shutdown = tokio::time::timeout(STALL_TIMEOUT, writer.shutdown()).await;
                    return Ok(shutdown.map_err(|_| LinkError::SlowReceiver)??);
                }
                let translate = |message| if is_v4 { v4::encode_message(message) } else { Some(message) };
                for frame in messages.drain(..).filter_map(translate).filter_map(|message| splitter.add_message(message)) {
                    queue_frame(&mut writer, frame)?;
                    if writer.get_queued_bytes() > MAX_UNSENT_BYTES {
                        return Err(LinkError::SlowReceiver);
                    }
                }
                if splitter.is_full() {
                    return Err(LinkError::SlowReceiver);
                }
                is_flushed = false;
            }
            // Only into an idle link, so that small submissions keep the whole of a saturated one.
            () = tokio::task::yield_now(), if is_flushed && splitter.has_parts() => {
                while writer.get_queued_bytes() < PART_BYTES && let Some(part) = splitter.take_part() {
                    writer.queue_message(&part)?;
                }
                is_flushed = false;
            }
        }
    }
}

/// Does not copy the payload of a batch, which all links share.
fn queue_frame(writer: &mut FrameWriter, mut frame: LinkFrame) -> Result<(), NetError> {
    let LinkFrame::Message(PeerMessage::Committed { batch, .. } | PeerMessage::Uncommitted { batch, .. }) = &mut frame
    else {
        return writer.queue_message(&frame);
    };
    let payload = std::mem::take(&mut batch.encoded.payload);
    writer.queue_message_with_trailing_bytes(&frame, payload)
}
