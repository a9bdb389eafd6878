//! The listener and its connections.
//!
//! Every wait on a caller has a timeout, and connections, watches and buffered bytes have limits.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::Router;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use futures::TryFutureExt;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use slotdb_format::limits::HANDSHAKE_TIMEOUT;
use slotdb_net::accept_socket;
use slotdb_node::{DescriptorBudget, NodeError, NodeHandle, bind_listener, check_listen_address};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio_io_timeout::TimeoutStream;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::callers::Callers;
use crate::connection_permit::{ConnectionPermit, WatchLimit};
use crate::context::Context;
use crate::endpoints::create_router;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::request_log::{LoggedRequest, RequestLog};
use crate::socket::EagerWriteStream;

/// How long requests in progress may delay a shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the request line and the headers.
const CONNECTION_BUFFER_BYTES: usize = 64 << 10;
const MONITORING_PATHS: [&str; 3] = ["/healthz", "/readyz", "/metrics"];

#[derive(Clone, Debug)]
pub struct HttpOptions {
    /// Any address but a loopback one requires a node with TLS and tokens.
    pub listen_address: SocketAddr,
    /// Watches do not count. A further connection gets one response, which is 503
    /// except for health checks and metrics. So does one past the process's [`DescriptorBudget`].
    pub max_connections: usize,
    /// Each watch counts as 64 KiB. The default is a quarter of the machine's or the container's memory.
    pub max_watch_bytes: usize,
    /// The limit for request bodies in memory, and the same limit for unsent results and for undecided
    /// writes. One caller may use three quarters of each.
    pub max_buffered_bytes: usize,
    /// A connection is closed if it is idle, takes to send its headers or its body, or accepts no
    /// output, for this long.
    pub stall_timeout: Duration,
    /// A watch whose position does not advance repeats it this often, which keeps proxies from closing it.
    pub keep_alive_interval: Duration,
}

impl HttpOptions {
    pub fn new(listen_address: SocketAddr) -> Self {
        let memory_bytes = slotdb_node::read_memory_bytes();
        Self {
            listen_address,
            // A watch counts here until its request has arrived, and thousands connect at once after a node has failed.
            max_connections: (memory_bytes >> 20).max(4096),
            max_watch_bytes: memory_bytes / 4,
            max_buffered_bytes: 256 << 20,
            stall_timeout: Duration::from_secs(30),
            keep_alive_interval: Duration::from_secs(15),
        }
    }
}

/// Names the limit that a connection exceeds.
#[derive(Clone)]
struct ReachedLimit(String);

type Admission = Result<ConnectionPermit, ReachedLimit>;

/// Dropping it stops the server without waiting for requests in progress.
pub struct HttpServer {
    url: String,
    tasks: TaskTracker,
    shutdown: CancellationToken,
    _shutdown_on_drop: DropGuard,
}

impl HttpServer {
    /// Serves on the current runtime, with the node's TLS settings and tokens if it has any.
    pub fn start(node: NodeHandle, options: &HttpOptions) -> Result<Self, NodeError> {
        check_listen_address(options.listen_address, node.get_security())?;
        let (listener, address) = bind_listener(options.listen_address)?;
        let url = format!("{}://{address}", if node.get_security().is_some() { "https" } else { "http" });
        let (tasks, shutdown) = (TaskTracker::new(), CancellationToken::new());
        let max_connections = options.max_connections.min(Semaphore::MAX_PERMITS);
        let context = Arc::new(Context {
            callers: Callers::new(&node, options.max_buffered_bytes),
            metrics: Metrics::new(&node),
            request_log: RequestLog::default(),
            node,
            stall_timeout: options.stall_timeout,
            keep_alive_interval: options.keep_alive_interval,
            watches: WatchLimit::new(options.max_watch_bytes),
            shutdown: shutdown.clone(),
            final_cluster_version: Default::default(),
        });
        let accept_loop = accept_connections(context, listener, max_connections, tasks.clone());
        tasks.spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self { url, tasks, _shutdown_on_drop: shutdown.clone().drop_guard(), shutdown })
    }

    /// The scheme and the bound address.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Stops accepting, ends watches, and waits up to 2 s for requests in progress. Call it before
    /// the node's shutdown, which would leave their outcomes unknown.
    pub async fn shutdown(&self) {
        self.shutdown.cancel();
        self.tasks.close();
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, self.tasks.wait()).await;
    }
}

async fn accept_connections(context: Arc<Context>, listener: TcpListener, max_connections: usize, tasks: TaskTracker) {
    let router = create_router(&context);
    let overflow_router = router.clone().layer(from_fn(answer_overflow_request)).with_state(());
    let descriptors = DescriptorBudget::from_process_limit();
    // The oldest is closed for a new one, so idle connections cannot keep a health check out.
    let mut overflow_tasks: VecDeque<JoinHandle<()>> = VecDeque::new();
    let connections = Arc::new(Semaphore::new(max_connections));
    loop {
        let (stream, _) =
            accept_socket(&listener, |error| tracing::warn!(%error, "cannot accept an HTTP connection")).await;
        let permit = connections.clone().try_acquire_owned().map_err(|_| format!("{max_connections} HTTP connections"));
        let permits =
            permit.and_then(|permit| Ok((permit, descriptors.try_admit_http().map_err(|error| error.to_string())?)));
        let Ok((permit, descriptor)) = permits else {
            let limit = permits.err().unwrap_or_default();
            context.metrics.refused_connections.inc();
            overflow_tasks.retain(|task| !task.is_finished());
            if overflow_tasks.len() == descriptors.http_overflow_count
                && let Some(oldest_task) = overflow_tasks.pop_front()
            {
                // Its socket is open until the task has been dropped.
                oldest_task.abort();
                let _ = oldest_task.await;
            }
            let (context, router) = (context.clone(), overflow_router.clone());
            overflow_tasks.push_back(
                tasks.spawn(async move { serve_socket(&context, router, Err(ReachedLimit(limit)), stream).await }),
            );
            continue;
        };
        let (context, router) = (context.clone(), router.clone());
        tasks.spawn(async move {
            context.metrics.open_connections.inc();
            serve_socket(&context, router, Ok(ConnectionPermit::new(permit)), stream).await;
            context.metrics.open_connections.dec();
            drop(descriptor);
        });
    }
}

/// A busy node must pass its health check, or its supervisor would restart it at peak load.
async fn answer_overflow_request(
    Extension(ReachedLimit(limit)): Extension<ReachedLimit>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match MONITORING_PATHS.contains(&request.uri().path()) {
        true => next.run(request).await,
        false => ApiError::for_overload(format!("the node has reached its connection limit: {limit}")).into_response(),
    };
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

async fn serve_socket(context: &Context, router: Router, admission: Admission, stream: TcpStream) {
    let _ = stream.set_nodelay(true);
    let caller = (stream.peer_addr().ok().map(|address| address.ip()), admission);
    // Below TLS, whose writes can stay pending although the socket has taken bytes.
    let mut stream = TimeoutStream::new(EagerWriteStream(stream));
    stream.set_write_timeout(Some(context.stall_timeout));
    let stream = Box::pin(stream);
    let Some(security) = context.node.get_security() else {
        return serve_stream(context, router, caller, stream).await;
    };
    // Anyone who reaches the port can cause these failures, so they must not fill the log by default.
    match tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(security.get_server_tls().accept(stream))).await {
        Ok(Ok(stream)) => serve_stream(context, router, caller, stream).await,
        Ok(Err(error)) => tracing::debug!(%error, "an HTTPS handshake failed"),
        Err(_) => tracing::debug!("an HTTPS handshake timed out"),
    }
}

async fn serve_stream(
    context: &Context,
    router: Router,
    (source_address, admission): (Option<IpAddr>, Admission),
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(source_address);
        match admission.clone() {
            Ok(permit) => _ = request.extensions_mut().insert(permit),
            Err(reached_limit) => _ = request.extensions_mut().insert(reached_limit),
        }
        let logged_request = LoggedRequest::new(request.headers(), source_address);
        let permit = admission.clone().ok();
        router.call(request).map_ok(move |mut response| {
            if permit.is_some_and(|permit| permit.is_for_watch()) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            context.request_log.finish_request(logged_request, &mut response);
            response
        })
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(context.stall_timeout)
        .max_buf_size(CONNECTION_BUFFER_BYTES)
        // Without vectored writes, hyper would copy a response out of the buffer that the budget counts.
        .writev(true)
        .serve_connection(TokioIo::new(Box::pin(stream)), service);
    let mut connection = std::pin::pin!(connection);
    // A token of its own keeps the polls of all connections from sharing one lock.
    let result = match context.shutdown.child_token().run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}
