//! The transport that clients and nodes share: frames, the handshake and TLS, and what a program with many sockets needs.
//!
//! A frame is a little-endian `u32` length followed by one postcard value. No step here has a
//! timeout; callers bound each step.

mod connection;
#[cfg(unix)]
mod descriptors;
mod dial;
mod error;
mod frame;
mod listener;
mod origin;
mod spare_buffers;
mod timer;
mod tls;
mod token_file;

pub use connection::{Connection, negotiate_protocol};
#[cfg(unix)]
pub use descriptors::reserve_descriptors;
pub use dial::{connect_to_any, open_socket};
pub use error::NetError;
pub use frame::{FrameReader, FrameWriter, append_frame};
pub use listener::accept_socket;
pub use origin::check_request_origin;
pub use timer::PreciseTimer;
pub use tls::{ClientTls, ServerTls};
pub use token_file::{parse_tokens, split_token_lines};
