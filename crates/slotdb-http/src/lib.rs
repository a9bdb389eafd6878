//! The HTTP/JSON API, metrics and health checks of one node.
//!
//! Layers: `server` accepts and limits connections. `endpoints` lists the routes and runs the steps
//! that all share: `access`, then `call`. `handlers` turn a call into requests of its caller's
//! embedded client, which owns retries and deduplication. A caller needs no session.

mod access;
mod body_queue;
mod budget;
mod call;
mod callers;
mod connection_permit;
mod context;
mod endpoints;
mod error;
mod handlers;
mod identity;
mod metrics;
mod representation;
mod request_log;
mod server;
mod socket;

pub use server::{HttpOptions, HttpServer};
