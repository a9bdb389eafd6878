//! The HTTP/1 listener.
//!
//! Each S3 request runs in its own task, so a client that disconnects cannot cancel it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Once};
use std::time::Duration;

use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use slotdb_net::check_request_origin;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;

use crate::control;
use crate::pipeline::Pipeline;
use crate::s3::error::S3Error;

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    slotdb_net::reserve_descriptors();
    socket.listen(LISTEN_BACKLOG)
}

pub async fn accept_connections(listener: TcpListener, listen_ip: IpAddr, pipeline: Arc<Pipeline>) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_connection(stream, listen_ip, pipeline.clone()))),
            Err(error) => {
                eprintln!("the emulator cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(stream: TcpStream, listen_ip: IpAddr, pipeline: Arc<Pipeline>) {
    let _ = stream.set_nodelay(true);
    let first_request = Once::new();
    let service = service_fn(|request: hyper::Request<Incoming>| {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let is_control = request.uri().path() == control::CONTROL_PATH;
        if !is_control {
            first_request.call_once(|| pipeline.counters.record_connection());
        }
        let pipeline = pipeline.clone();
        tokio::spawn(async move {
            if let Err(reason) = check_request_origin(request.headers(), listen_ip) {
                let _ = reply_sender.send(S3Error::new(StatusCode::FORBIDDEN, "AccessDenied", reason).into());
            } else if let Some(router) = &pipeline.router {
                // The control path is no bucket, so it is refused: each shard has its own faults and counters.
                let _ = reply_sender.send(router.forward_request(request).await.unwrap_or_else(Into::into));
            } else if is_control {
                let _ = reply_sender.send(control::handle_request(&pipeline, request).await);
            } else {
                pipeline.handle_request(request, reply_sender).await;
            }
        });
        // If the task drops the sender, hyper closes the connection without a response.
        reply_receiver
    });
    let mut builder = http1::Builder::new();
    // This timeout also runs while a connection waits for its next request.
    builder.timer(TokioTimer::new()).header_read_timeout(pipeline.latency.get_idle_timeout());
    // Connection errors are client disconnects and injected faults.
    let _ = builder.serve_connection(TokioIo::new(stream), service).await;
}
