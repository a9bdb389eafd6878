//! The JSON form of the data model, shared by the command line, HTTP, and import and export.
//!
//! A JSON value passes through as text, so its numbers and field order are never changed. Byte
//! strings are standard base64.

mod allocation;
mod filter;
mod key;
mod mirror;
mod object;
mod page;
mod results;
mod transaction;
mod watch;
mod writer;

pub use allocation::JsonMutationResult;
pub use filter::{JsonFilters, select_fields};
pub use key::{JsonBound, JsonKey};
pub use mirror::JsonMirrorStatus;
pub use object::{FromObject, deserialize_present};
pub use page::{JsonPage, write_page_fields};
pub use results::{
    JsonConflict, JsonFailedCheck, JsonRow, JsonValue, JsonVerdict, convert_to_single_line, estimate_row_bytes,
};
pub use transaction::{JsonTransaction, parse_update_fields, parse_value_fields};
pub use watch::{JsonChange, JsonChangeSet, JsonWatchRanges};
pub use writer::{JsonObject, ObjectWriter, append_array, append_object};

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::InvalidInput;
pub use crate::api::cursor::{decode_range_token, encode_range_token};
pub use crate::value::numbers::{NumberToken, find_long_numbers};
pub use crate::value::text::{JsonMembers, JsonText};

fn encode_base64(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn decode_base64(text: &str) -> Result<Vec<u8>, InvalidInput> {
    BASE64_STANDARD.decode(text).map_err(|error| InvalidInput::new(format!("invalid base64: {error}")))
}
