//! Turns a JSON Lines or CSV file into rows.
//!
//! `source` opens the file, and `decode` gives its text. `jsonl` reads that, or `csv` with `header`, `records`,
//! `inference`, `key_inference` and `cell`. [`notation`] keeps the types of exported cells.

mod cell;
mod csv;
mod csv_args;
mod decode;
mod format;
mod header;
mod header_inference;
mod inference;
mod jsonl;
mod key_inference;
mod mysql;
pub mod notation;
mod number;
mod records;
mod row;
mod source;

pub use format::{EXPORT_COLUMNS, Format, is_standard_stream};
pub use row::SourceRow;
pub use source::{Source, SourceArgs};
