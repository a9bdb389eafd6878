//! One function for each endpoint. A handler runs after access is granted and the body is read.

pub mod mirror;
pub mod operations;
pub mod read;
pub mod schema;
pub mod subscriptions;
pub mod watch;
pub mod write;
