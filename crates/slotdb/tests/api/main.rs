//! The public API against real nodes on the emulator.

mod allocation;
mod closing;
mod closures;
mod cluster;
mod conformance;
mod direct;
mod discovery;
mod failover;
mod hermitage;
mod host;
mod lost_results;
mod manual;
mod operations;
mod proxy;
mod reads;
mod rejections;
mod selections;
mod slow_upload;
mod tokens;
mod transactions;
mod values;
mod views;
mod watches;
