//! Checkpoints and compactions against an in-memory store, compared with a map of the rows.

mod aging;
mod contents;
mod costs;
mod format1;
mod tree;
