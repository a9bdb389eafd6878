//! The S3 wire protocol: the subset that `object_store` uses, with path-style addressing.

mod checksum;
pub mod error;
mod list;
pub mod operations;
mod read;
pub mod request;
pub mod response;
mod session;
