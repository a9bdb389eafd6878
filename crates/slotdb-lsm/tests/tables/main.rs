//! Tables return exactly what was written, at a bounded cost in requests and bytes.

mod contents;
mod costs;
mod fixture;
mod metadata;
mod owners;
mod sharing;
