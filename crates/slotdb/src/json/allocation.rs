//! The ranges of an allocation, and the results of mutations, as JSON.

use serde::{Deserialize, Serialize};

use super::{FromObject, JsonKey, deserialize_present};
use crate::{InvalidInput, KeyRange, MutationResult, create_key_range};

/// The keys under `prefix`, from `start`, inclusive, to `end`, exclusive.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct JsonRange {
    #[serde(default, deserialize_with = "deserialize_present")]
    prefix: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    start: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    end: Option<JsonKey>,
}

/// An integer for an increment, and an array of keys for an allocation.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum JsonMutationResult {
    Counter(i64),
    Keys(Vec<JsonKey>),
}

impl From<MutationResult> for JsonMutationResult {
    fn from(result: MutationResult) -> Self {
        match result {
            MutationResult::Counter(value) => Self::Counter(value),
            MutationResult::Keys(keys) => Self::Keys(keys.into_iter().map(JsonKey).collect()),
        }
    }
}

/// Converts the fields `prefix` and `ranges`. There is no default, because a forgotten prefix would take any key of the pool.
pub(super) fn parse_ranges(
    prefix: Option<JsonKey>,
    ranges: Option<Vec<FromObject<JsonRange>>>,
) -> Result<Vec<KeyRange>, InvalidInput> {
    let convert_range = |FromObject(JsonRange { prefix, start, end })| {
        let [prefix, start, end] = [prefix, start, end].map(|bound| bound.map(|JsonKey(key)| key));
        create_key_range(prefix, start, end)
    };
    match (prefix, ranges) {
        (Some(JsonKey(prefix)), None) => Ok(vec![KeyRange::prefix(prefix)]),
        (None, Some(ranges)) => Ok(ranges.into_iter().map(convert_range).collect()),
        _ => Err(InvalidInput::new("exactly one of prefix and ranges is required")),
    }
}
