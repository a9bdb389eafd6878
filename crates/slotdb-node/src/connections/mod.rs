//! Accepts connections and runs their handshakes.
//!
//! Handshakes, clients and peers have separate limits, so clients cannot lock other nodes out. A connection
//! past a limit is refused in its handshake, before it can have sent a request.

mod client;
mod dial;
mod link_frames;
mod movable_socket;
mod named_filter;
mod peer;
mod rare_events;
mod read_dispatcher;
mod read_turns;
mod requests;
mod responses;
mod submissions;
mod verdicts;
mod watch;

use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_format::wire::Hello;
use slotdb_net::{Connection, NetError, accept_socket};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

pub use peer::connect_peer;
pub use requests::RequestClient;
pub use responses::ResponseBatcher;
pub use verdicts::start_verdict_job;
pub use watch::WATCH_INTERVAL;

use self::movable_socket::{Destination, MovableSocket};
use crate::context::Context;
use crate::security::Grant;
use crate::{Access, ClientLabel, DescriptorBudget, DescriptorPermit, NodeError, Security};
use slotdb_format::limits::HANDSHAKE_TIMEOUT;

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// Finds connections whose other end has lost power.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
/// A connection is closed if an incomplete frame is stalled, or its output stays blocked, for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const LOCAL_BUFFER_BYTES: usize = 1 << 20;

struct ConnectionLimits {
    clients: Arc<Semaphore>,
    descriptors: DescriptorBudget,
}

/// One of the handshakes that may run at once.
struct HandshakeSlot {
    _permit: OwnedSemaphorePermit,
    /// Cancelled when another socket waits for a slot.
    eviction: CancellationToken,
}

impl HandshakeSlot {
    /// Fails if the slot is needed before `stream` has sent a byte, so idle sockets cannot keep clients and peers out.
    async fn wait_for_input(&self, stream: &TcpStream) -> std::io::Result<()> {
        match self.eviction.run_until_cancelled(stream.readable()).await {
            Some(result) => result,
            // The runtime may not have noticed input that has arrived. Without input, this fails with `WouldBlock`.
            None => SockRef::from(stream).peek(&mut [MaybeUninit::uninit()]).map(drop),
        }
    }
}

/// An accepted connection's rights, and what it counts against.
struct Admission {
    is_peer: bool,
    grant: Grant,
    descriptor: DescriptorPermit,
    _client_permit: Option<OwnedSemaphorePermit>,
}

/// Returns the listener and its bound address. It must be called within a runtime.
pub fn bind_listener(address: SocketAddr) -> Result<(TcpListener, SocketAddr), NodeError> {
    let bind_socket = || -> std::io::Result<(TcpListener, SocketAddr)> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit it.
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        socket.bind(address)?;
        let bound_address = socket.local_addr()?;
        Ok((socket.listen(LISTEN_BACKLOG)?, bound_address))
    };
    bind_socket().map_err(|error| NodeError::Listen { address, cause: error.to_string() })
}

pub async fn accept_connections(context: Arc<Context>, listener: TcpListener) {
    let (descriptors, max_connections) = (DescriptorBudget::from_process_limit(), context.options.max_connections);
    descriptors.log_limits(max_connections);
    let handshakes = Arc::new(Semaphore::new(descriptors.handshake_count));
    let limits = Arc::new(ConnectionLimits { clients: Arc::new(Semaphore::new(max_connections)), descriptors });
    let mut eviction = CancellationToken::new();
    loop {
        let (stream, remote_address) =
            accept_socket(&listener, |error| tracing::warn!(%error, "cannot accept a connection")).await;
        if handshakes.available_permits() == 0 {
            std::mem::take(&mut eviction).cancel();
        }
        let permit = handshakes.clone().acquire_owned().await.expect("the semaphore is never closed");
        let slot = HandshakeSlot { _permit: permit, eviction: eviction.clone() };
        let task = serve_socket(context.clone(), limits.clone(), slot, stream, remote_address);
        context.spawn_client_task(task);
    }
}

/// The client's end of an in-process connection.
pub fn connect_local(context: &Arc<Context>, grant: Grant, label: Arc<ClientLabel>) -> DuplexStream {
    let (client_end, node_end) = tokio::io::duplex(LOCAL_BUFFER_BYTES);
    context.spawn_client_task(serve_local(context.clone(), node_end, grant, label));
    client_end
}

async fn serve_local(context: Arc<Context>, stream: DuplexStream, grant: Grant, label: Arc<ClientLabel>) {
    let mut connection = Connection::from_stream(stream);
    let admit_hello = |_: &Hello| match grant.revocation.is_cancelled() {
        true => Err(NetError::Denied("the token was removed, or its rights changed".to_owned())),
        false => context.identity.check_serving(),
    };
    if connection.receive_hello(context.identity.database_id, admit_hello).await.is_ok() {
        client::serve_client(&context, context.clients.allocate_client_id(), connection, grant, label, false).await;
    }
}

async fn serve_socket(
    context: Arc<Context>,
    limits: Arc<ConnectionLimits>,
    slot: HandshakeSlot,
    stream: TcpStream,
    remote_address: SocketAddr,
) {
    let destination = Destination::default();
    let handshake = async {
        slot.wait_for_input(&stream).await?;
        stream.set_nodelay(true)?;
        run_handshake(&context, &limits, MovableSocket::new(stream, destination.clone())).await
    };
    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await;
    drop(slot);
    match handshake {
        Ok(Ok((connection, Admission { is_peer: true, grant, descriptor, .. }))) => {
            peer::accept_peer(&context, connection, descriptor, grant.revocation).await;
        }
        Ok(Ok((connection, admission))) => {
            let label = ClientLabel::new(remote_address.to_string(), admission.grant.access.get_name());
            let connection_id = context.clients.allocate_client_id();
            let runtime = destination.get_or_init(|| context.clients.get_runtime(connection_id).clone());
            runtime.spawn(async move {
                let Admission { grant, descriptor: _descriptor, _client_permit, .. } = admission;
                let shard_index = context.clients.get_shard_index(connection_id);
                // Overloaded clients reconnect by the thousand.
                let permit = context.clients.start_permits[shard_index].acquire().await;
                tokio::task::yield_now().await;
                drop(permit);
                client::serve_client(&context, connection_id, connection, grant, label, true).await;
            });
        }
        // Anyone who reaches the port can cause these, so they must not fill the log by default.
        Ok(Err(error)) => tracing::debug!(%remote_address, %error, "a handshake failed"),
        Err(_) => tracing::debug!(%remote_address, "a handshake timed out"),
    }
}

async fn run_handshake(
    context: &Context,
    limits: &ConnectionLimits,
    stream: MovableSocket,
) -> Result<(Connection, Admission), NetError> {
    let security = context.options.security.as_ref();
    let mut connection = Connection::accept_over(stream, security.map(Security::get_server_tls).as_ref()).await?;
    let identity = &context.identity;
    let admit_hello = |hello: &Hello| {
        let grant = authorize_hello(security, hello).map_err(NetError::Denied)?;
        match hello.is_peer {
            false => identity.check_serving()?,
            true => {
                identity.seal.get().map_or(Ok(()), |seal| Err(NetError::Sealed(seal.clone())))?;
                hello.database_id.into_iter().for_each(|expected_id| identity.record_notice(expected_id));
            }
        }
        admit_connection(context, limits, hello.is_peer, grant).inspect_err(|_| {
            context.clients.refusal_count.fetch_add(1, Relaxed);
            context.statistics.outcomes.record_refused_connection();
        })
    };
    let mut selected_id = identity.database_id;
    let select_id = |hello: &Hello| {
        selected_id = identity.select_id(hello);
        selected_id
    };
    let admission = connection.receive_hello_as(select_id, admit_hello).await?;
    // The handshake keeps a client of the primary from giving up.
    if !context.serves_database(selected_id) {
        return Err(NetError::Io(std::io::ErrorKind::ConnectionAborted.into()));
    }
    Ok((connection, admission))
}

fn admit_connection(
    context: &Context,
    limits: &ConnectionLimits,
    is_peer: bool,
    grant: Grant,
) -> Result<Admission, NetError> {
    let (descriptor, _client_permit) = match is_peer {
        true => (limits.descriptors.try_admit_peer(), None),
        false => {
            let permit = limits.clients.clone().try_acquire_owned().map_err(|_| {
                NetError::for_connection_limit(format_args!("max_connections is {}", context.options.max_connections))
            })?;
            (limits.descriptors.try_admit_client(), Some(permit))
        }
    };
    Ok(Admission { is_peer, grant, descriptor: descriptor.map_err(NetError::for_connection_limit)?, _client_permit })
}

fn authorize_hello(security: Option<&Security>, hello: &Hello) -> Result<Grant, String> {
    let token = hello.token.as_deref();
    let grant = match (security, hello.is_peer) {
        (None, _) => Some(Access::ADMIN.into()),
        (Some(security), true) => security.find_peer_grant(token),
        (Some(security), false) => security.find_client_grant(token),
    };
    grant.ok_or_else(|| if token.is_some() { "the token is not valid" } else { "a token is required" }.to_owned())
}
