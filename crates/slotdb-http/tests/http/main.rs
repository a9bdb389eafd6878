//! Runs the HTTP API over loopback, on nodes that share an emulated bucket.

mod allocation;
mod cluster;
mod ignored_input;
mod limits;
mod polling;
mod rows;
mod schemas;
mod selections;
mod watch;
