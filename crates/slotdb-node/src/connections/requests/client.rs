//! The side of a request connection that dials and sends requests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slotdb_cluster::wire::requests::{Members, PEER_SILENCE_TIMEOUT, PeerClient, PeerError, PeerRequest, PeerResult};
use slotdb_format::codec::{decode_shared, encode_value};
use slotdb_format::collections::HashMap;
use slotdb_format::wire::MIN_PEER_PROTOCOL_VERSION;
use slotdb_net::{Connection, NetError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};

use super::frames::{MessageJoiner, MessageSender, RequestFrame, encode_message};
use super::{MAX_OUTSTANDING_BYTES, MAX_OUTSTANDING_REQUESTS};
use crate::connections::dial::open_connection;
use crate::connections::link_frames::LinkFrame;
use crate::context::Context;

/// Silence is counted in this many intervals, so that a stall of this node counts as one. A ping follows the first.
const SILENCE_INTERVAL_COUNT: u32 = 8;
/// The id of every ping, which is an empty [`PeerRequest::Echo`]. No request has it.
const PING_ID: u64 = u64::MAX;

type ResponseSender = oneshot::Sender<Result<Bytes, PeerError>>;

pub struct RequestClient {
    context: Weak<Context>,
    members: Mutex<Arc<Members>>,
    /// By address. A connection without an entry closes after its last response.
    channels: Mutex<HashMap<String, Channel>>,
}

impl RequestClient {
    pub fn new(context: Weak<Context>) -> Self {
        Self { context, members: Mutex::default(), channels: Mutex::default() }
    }

    /// A node that joins again is dialled again, since its old connection may be stalled.
    pub fn set_members(&self, members: &Arc<Members>) {
        let mut current = self.members.lock();
        if !Arc::ptr_eq(&current, members) {
            let kept = members.all.iter().filter(|member| current.all.contains(member));
            self.channels.lock().retain(|address, _| kept.clone().any(|member| member.address == *address));
            *current = members.clone();
        }
    }

    fn find_channel(&self, address: &str) -> Result<Channel, PeerError> {
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(address).filter(|channel| !channel.commands.is_closed()) {
            return Ok(channel.clone());
        }
        let context = self.context.upgrade().ok_or(PeerError::Unreachable)?;
        let (channel, commands) = Channel::new();
        let task = dial_and_send(context.clone(), address.to_owned(), commands);
        context.spawn_essential_task(&context.runtimes.commit, "peer requests", task);
        channels.insert(address.to_owned(), channel.clone());
        Ok(channel)
    }
}

impl PeerClient for RequestClient {
    fn send_request(&self, address: &str, request: PeerRequest) -> BoxFuture<'static, PeerResult> {
        let channel = self.find_channel(address);
        async move { channel?.send_request(request).await }.boxed()
    }

    fn get_members(&self) -> Arc<Members> {
        self.members.lock().clone()
    }
}

/// The permits bound the queue of commands, because a request keeps them until its connection's task has ended it.
pub(super) enum Command {
    Send { request_id: u64, bytes: Bytes, sender: ResponseSender, permits: [OwnedSemaphorePermit; 2] },
    Cancel { request_id: u64 },
}

#[derive(Clone)]
pub(super) struct Channel {
    commands: mpsc::UnboundedSender<Command>,
    request_count: Arc<AtomicU64>,
    request_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
}

/// Cancels its request when it is dropped.
struct CancelGuard<'a>(&'a Channel, u64);

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        _ = self.0.commands.send(Command::Cancel { request_id: self.1 });
    }
}

impl Channel {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Command>) {
        let (commands, receiver) = mpsc::unbounded_channel();
        let [request_permits, byte_permits] =
            [MAX_OUTSTANDING_REQUESTS, MAX_OUTSTANDING_BYTES].map(|count| Arc::new(Semaphore::new(count)));
        (Self { commands, request_count: Arc::default(), request_permits, byte_permits }, receiver)
    }

    pub async fn send_request(&self, request: PeerRequest) -> PeerResult {
        let bytes = encode_message(&request)?;
        drop(request);
        let acquire_permits = |semaphore: &Arc<Semaphore>, count: usize| {
            semaphore.clone().try_acquire_many_owned(count as u32).map_err(|_| PeerError::Overloaded)
        };
        let permits = [acquire_permits(&self.request_permits, 1)?, acquire_permits(&self.byte_permits, bytes.len())?];
        let (request_id, (sender, receiver)) = (self.request_count.fetch_add(1, Relaxed), oneshot::channel());
        _ = self.commands.send(Command::Send { request_id, bytes, sender, permits });
        let guard = CancelGuard(self, request_id);
        let response = receiver.await;
        std::mem::forget(guard);
        decode_shared(&response.map_err(|_| PeerError::Unreachable)??).map_err(|_| PeerError::Unsupported)?
    }
}

async fn dial_and_send(context: Arc<Context>, address: String, mut commands: mpsc::UnboundedReceiver<Command>) {
    let exchange = async {
        let handshake = tokio::time::timeout(PEER_SILENCE_TIMEOUT, open_connection(&context, &address, None));
        let mut connection = handshake.await.map_err(std::io::Error::from)??;
        if connection.protocol_version > MIN_PEER_PROTOCOL_VERSION {
            connection.writer.queue_message(&LinkFrame::OpenRequests)?;
            return send_requests(connection, commands).await;
        }
        commands.close();
        while let Some(command) = commands.recv().await {
            if let Command::Send { sender, .. } = command {
                _ = sender.send(Err(PeerError::Unsupported));
            }
        }
        Ok(())
    };
    let mut are_peers_blocked = context.are_peers_blocked.subscribe();
    tokio::select! {
        biased;
        _ = are_peers_blocked.wait_for(|is_blocked| *is_blocked) => {}
        result = exchange => {
            if let Err(error) = result {
                tracing::debug!(address, %error, "a request connection closed");
            }
        }
    }
}

/// Returns `Ok` once the channel and all its requests have been dropped. Fails if no frame arrives within
/// [`PEER_SILENCE_TIMEOUT`] of a request, even a cancelled one. A peer whose handlers are only slow answers a ping.
pub(super) async fn send_requests(
    Connection { mut reader, writer, .. }: Connection,
    mut commands: mpsc::UnboundedReceiver<Command>,
) -> Result<(), NetError> {
    let (mut output, mut joiner) = (MessageSender::new(writer), MessageJoiner::default());
    let mut outstanding: HashMap<u64, (ResponseSender, [OwnedSemaphorePermit; 2])> = HashMap::default();
    let mut ticks = interval(PEER_SILENCE_TIMEOUT / SILENCE_INTERVAL_COUNT);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // The ticks since the latest frame. `None` if no request was outstanding then, and none has been sent since.
    let mut silent_tick_count = None;
    while !output.is_overflowing() {
        tokio::select! {
            _ = ticks.tick(), if silent_tick_count.is_some() => {
                silent_tick_count = silent_tick_count.map(|count| count + 1);
                // The first tick may follow the start of the silence at once.
                if silent_tick_count == Some(2) {
                    output.add_urgent_message(PING_ID, encode_value(&PeerRequest::Echo(Bytes::new())).into());
                } else if silent_tick_count > Some(SILENCE_INTERVAL_COUNT) {
                    let message = format!("the node has sent nothing for {PEER_SILENCE_TIMEOUT:?}");
                    return Err(std::io::Error::new(std::io::ErrorKind::TimedOut, message).into());
                }
            }
            command = commands.recv() => match command {
                Some(Command::Send { request_id, bytes, sender, permits }) => {
                    outstanding.insert(request_id, (sender, permits));
                    output.add_message(request_id, bytes);
                    silent_tick_count.get_or_insert(0);
                }
                Some(Command::Cancel { request_id }) if outstanding.remove(&request_id).is_some() => {
                    joiner.remove_message(request_id);
                    output.remove_message(request_id);
                    output.queue_cancel(request_id)?;
                }
                Some(Command::Cancel { .. }) => {}
                None => return Ok(()),
            },
            result = output.send_parts(), if output.has_output() => result?,
            frame = reader.read_message() => {
                if let RequestFrame::Part { request_id, remaining_bytes, bytes } = frame?
                    && outstanding.contains_key(&request_id)
                    && let Some(response) = joiner.add_part(request_id, remaining_bytes, bytes)?
                    && let Some((sender, _)) = outstanding.remove(&request_id)
                {
                    _ = sender.send(Ok(response));
                }
                silent_tick_count = (!outstanding.is_empty()).then_some(0);
            }
        }
    }
    Err(std::io::Error::other("the node does not read its requests").into())
}
