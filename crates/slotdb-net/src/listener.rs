//! Accepts connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Retries after each error, which it passes to `report_error`. The usual cause is a temporary lack of descriptors.
pub async fn accept_socket(listener: &TcpListener, report_error: impl Fn(io::Error)) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => report_error(error),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
