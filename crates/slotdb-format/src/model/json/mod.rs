//! Field access on JSON text. A path is member names separated by dots.
//!
//! A [`Document`] finds the members of a text's objects in one scan and decodes nothing. Unchanged
//! members are copied as text, so an update keeps member order and the exact digits of numbers. Of
//! duplicate member names, the last counts.

mod comparison;
mod document;
mod edit;
mod object;
mod prefilter;
mod recognizer;
mod tokens;
mod validation;

pub use self::comparison::evaluate_comparison;
pub(crate) use self::comparison::{ParsedValue, compare_values};
pub use self::document::{Document, EditError};
pub use self::edit::EditFailure;
pub(crate) use self::object::find_quote_or_backslash;
pub use self::object::visit_members;
pub use self::prefilter::CandidateSearch;
pub(crate) use self::prefilter::MemberFinder;
use self::tokens::decode_string;
pub use self::validation::{decode_text, validate_text};
use super::key::{encode_part, encode_string};
use super::{Decimal, KeyPart};

/// Appends `field` to the encoded key in `buffer`. `None` if it is not a string, a number or a boolean.
pub(crate) fn append_key_part(field: &str, buffer: &mut Vec<u8>) -> Option<()> {
    match field {
        "true" | "false" => encode_part(&KeyPart::Boolean(field == "true"), buffer),
        _ if let Some(content) = decode_string(field) => encode_string(&content, buffer),
        _ if let Ok(integer) = field.parse() => encode_part(&KeyPart::Integer(integer), buffer),
        _ => encode_part(&KeyPart::Decimal(Decimal::from_json(field)?), buffer),
    }
    Some(())
}

/// Accepts every spelling of an integer, such as `2.0` and `1e3`.
pub fn parse_integer(field: &str) -> Option<i64> {
    field.parse().ok().or_else(|| Decimal::from_json(field)?.to_integer())
}
