//! The zonal buckets of one database: which they are, and how a request reaches one.
//!
//! A claim names a bucket by the hash of its URL. A configured node stores that URL in the regional bucket before it
//! starts, so every process finds the buckets of any claim, whatever its own setting is.

mod client;
mod options;
mod router;
#[cfg(test)]
mod tests;

pub use options::ZonalOptions;
pub use router::ZonalBuckets;
pub use router::parse_url_path;
