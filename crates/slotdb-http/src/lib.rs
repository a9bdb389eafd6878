//! The HTTP/JSON API, metrics and health checks of one node.
//!
//! Layers: `server` accepts and limits connections. `endpoints` lists the routes and runs the steps
//! that all share: `access`, then `call`. `handlers` turn a call into requests of one embedded
//! client, which owns retries and deduplication. The server keeps no state for a caller.

mod access;
mod budget;
mod call;
mod endpoints;
mod error;
mod handlers;
mod identity;
mod metrics;
mod server;

pub use server::{HttpOptions, HttpServer};
