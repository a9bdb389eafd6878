//! Errors of starting and controlling an emulator.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::FaultId;

#[derive(Debug, thiserror::Error)]
pub enum EmulatorError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot open data directory {}: {cause}", path.display())]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot start the emulator's threads or signal handlers: {0}")]
    Runtime(io::Error),
    #[error("cannot delete the objects of the bucket: {0}")]
    EmptyBucket(io::Error),
    #[error("invalid fault: {0}")]
    InvalidFault(String),
    #[error("no fault has id {}", .0.0)]
    UnknownFault(FaultId),
    #[error("clock offset_ms {0} exceeds the limit of 10 years")]
    InvalidClockOffset(i64),
    #[error("invalid emulator endpoint {0:?}: expected http://HOST:PORT")]
    InvalidEndpoint(String),
    #[error("control request to {endpoint} failed: {message}")]
    Control { endpoint: String, message: String },
}
