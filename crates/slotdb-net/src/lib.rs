//! The transport that clients and nodes share: frames, the handshake and TLS.
//!
//! A frame is a little-endian `u32` length followed by one postcard value. No step here has a
//! timeout; callers bound each step.

mod connection;
mod dial;
mod error;
mod frame;
mod tls;

pub use connection::Connection;
pub use dial::{connect_to_any, open_socket};
pub use error::NetError;
pub use frame::{FrameReader, FrameWriter, append_frame};
pub use tls::{ClientTls, ServerTls};
