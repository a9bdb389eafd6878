//! The filters and fields of a scan as JSON.

use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};

use super::JsonText;
use crate::{FieldFilter, InvalidInput, Scan};

/// An array of `[path, operator, operand]` arrays.
#[derive(Clone, Debug, Default)]
pub struct JsonFilters(pub Vec<FieldFilter>);

impl<'de> Deserialize<'de> for JsonFilters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let create_filter = |(path, operator, operand): (String, String, JsonText)| {
            Ok(FieldFilter::new(&path, operator.parse().map_err(de::Error::custom)?, operand.into_inner()))
        };
        Vec::deserialize(deserializer)?.into_iter().map(create_filter).collect::<Result<_, _>>().map(Self)
    }
}

impl FromStr for JsonFilters {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        serde_json::from_str(text)
            .map_err(|error| InvalidInput(format!("expected an array of [path, operator, operand] arrays: {error}")))
    }
}

/// Applies the options `fields` and `keys_only` of a client in another language.
pub fn select_fields(scan: Scan, paths: Option<Vec<String>>, is_keys_only: bool) -> Result<Scan, InvalidInput> {
    match (paths, is_keys_only) {
        (Some(_), true) => Err(InvalidInput::new("a scan of keys only cannot also have fields")),
        (Some(paths), false) => Ok(scan.fields(paths)),
        (None, true) => Ok(scan.keys_only()),
        (None, false) => Ok(scan),
    }
}
